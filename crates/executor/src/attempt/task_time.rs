//! The histogram of the CPU time of tasks.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use shoal_core::Assignment;

/// Returns `compute`, extended to record its CPU time. A batch runs as one pipeline, so each of the
/// tasks of `assignment` is recorded with an equal share.
pub(crate) fn record_task_cpu_time<F: Future>(
    assignment: &Assignment,
    compute: F,
) -> impl Future<Output = F::Output> + use<F> {
    let kind = if assignment.descriptors.is_empty() { "bucket" } else { "scan" };
    let task_count = assignment.tasks.len();
    async move {
        let (output, cpu_time) = measure_cpu_time(compute).await;
        metrics::histogram!("shoal_task_cpu_seconds", "kind" => kind)
            .record_many(cpu_time.as_secs_f64() / task_count as f64, task_count);
        output
    }
}

/// Returns the output of `future` and the CPU time of its polls, which leaves out any time in which
/// the kernel ran another thread.
pub(crate) async fn measure_cpu_time<F: Future>(future: F) -> (F::Output, Duration) {
    let mut total = Duration::ZERO;
    (observe_cpu_time(future, |cpu_time| total += cpu_time).await, total)
}

/// Returns the output of `future`, and passes the CPU time of each poll to `record_time`.
pub(crate) async fn observe_cpu_time<F: Future>(
    future: F,
    mut record_time: impl FnMut(Duration),
) -> F::Output {
    let mut future = pin!(future);
    poll_fn(|context| {
        let start = read_thread_cpu_time();
        let poll = future.as_mut().poll(context);
        record_time(read_thread_cpu_time() - start);
        poll
    })
    .await
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("POSIX defines this clock").into()
}
