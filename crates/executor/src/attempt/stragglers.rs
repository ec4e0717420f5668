//! Injects stragglers, in a build with the `stragglers` feature.
//!
//! The feature only makes a node slower, so it is off. Turn it on to measure how well the scheduler
//! masks stragglers, as in `journal/tail-latency.md`.

use std::future::poll_fn;
use std::task::Poll;

use shoal_core::AttemptId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::attempt::task_time::measure_cpu_time;
use crate::pool::is_time_slice_over;

const ATTEMPTS_PER_STRAGGLER: u64 = 100;
const SLOWDOWN_FACTOR: u32 = 10;

/// Runs `compute`. One attempt in `ATTEMPTS_PER_STRAGGLER` then spins until it has used
/// `SLOWDOWN_FACTOR` times its CPU time.
pub(crate) async fn inject_straggler<F: Future>(attempt_id: AttemptId, compute: F) -> F::Output {
    let hash = xxh3_64_with_seed(&attempt_id.sequence.to_le_bytes(), attempt_id.driver.0);
    if !hash.is_multiple_of(ATTEMPTS_PER_STRAGGLER) {
        return compute.await;
    }
    let (output, mut cpu_time) = measure_cpu_time(compute).await;
    let expected_cpu_time = SLOWDOWN_FACTOR * cpu_time;
    metrics::counter!("shoal_injected_stragglers_total").increment(1);
    while cpu_time < expected_cpu_time {
        cpu_time += measure_cpu_time(spin_for_time_slice()).await.1;
    }
    output
}

/// Yields after the slice, as a pipeline does.
fn spin_for_time_slice() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        while !is_time_slice_over() {
            std::hint::spin_loop();
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}
