//! Detects a spill disk that blocks the compute threads of a query, or the reads of stored outputs.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::pool::get_current_job;

/// Polls are counted, so that a pause of the process is no stall.
const STALLED_POLL_COUNT: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The outputs on a disk that takes longer for one page are computed again.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// The reads that have exceeded [`READ_TIMEOUT`] and have not returned.
static OVERDUE_READ_COUNT: AtomicU64 = AtomicU64::new(0);

/// Fails while a read is overdue, so that no output is stored where it could not be read.
pub(crate) fn check_disk_responds() -> io::Result<()> {
    if OVERDUE_READ_COUNT.load(Relaxed) == 0 { Ok(()) } else { Err(create_timeout_error()) }
}

/// Awaits `read`, which waits for the disk on other threads, for at most [`READ_TIMEOUT`].
pub(crate) async fn await_read<T>(read: impl Future<Output = T> + Send + 'static) -> io::Result<T> {
    check_disk_responds()?;
    let mut read = Box::pin(read);
    tokio::time::timeout(READ_TIMEOUT, &mut read).await.map_err(|_| {
        OVERDUE_READ_COUNT.fetch_add(1, Relaxed);
        // It is also released if the runtime drops the task.
        let guard = OverdueRead;
        tokio::spawn(async move { drop((read.await, guard)) });
        create_timeout_error()
    })
}

struct OverdueRead;

impl Drop for OverdueRead {
    fn drop(&mut self) {
        OVERDUE_READ_COUNT.fetch_sub(1, Relaxed);
    }
}

fn create_timeout_error() -> io::Error {
    let message = format!("the spill disk has not answered a read for {READ_TIMEOUT:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

/// The calls to the disk that one query has made on compute threads.
#[derive(Default)]
pub(crate) struct DiskCalls {
    started_count: AtomicU64,
    finished_count: AtomicU64,
}

impl DiskCalls {
    fn run_call<T>(&self, call: impl FnOnce() -> T) -> T {
        self.started_count.fetch_add(1, Relaxed);
        let result = call();
        self.finished_count.fetch_add(1, Relaxed);
        result
    }

    /// Returns the number of finished calls, if another is in progress.
    fn sample_progress(&self) -> Option<u64> {
        let finished_count = self.finished_count.load(Relaxed);
        (self.started_count.load(Relaxed) > finished_count).then_some(finished_count)
    }
}

/// Runs `call`, which must have no preemption point, and counts it for the current query.
pub(crate) fn run_disk_call<T>(call: impl FnOnce() -> T) -> T {
    match get_current_job() {
        Some(job) => job.query.disk_calls.run_call(call),
        None => call(),
    }
}

/// Completes once a call has been in progress, and none has finished, for about 2 s.
pub(crate) async fn wait_for_stall<'a>(get_calls: impl Fn() -> Option<&'a DiskCalls>) {
    let (mut previous, mut poll_count) = (None, 0);
    while poll_count < STALLED_POLL_COUNT {
        tokio::time::sleep(POLL_INTERVAL).await;
        let progress = get_calls().and_then(DiskCalls::sample_progress);
        poll_count = if progress.is_some() && progress == previous { poll_count + 1 } else { 0 };
        previous = progress;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_call_without_any_progress_is_a_stall() {
        let calls = DiskCalls::default();
        let detect_stall = || timeout(60 * POLL_INTERVAL, wait_for_stall(|| Some(&calls)));
        calls.run_call(|| ());
        assert!(detect_stall().await.is_err());

        calls.started_count.fetch_add(1, Relaxed);
        let make_progress = async {
            loop {
                tokio::time::sleep(2 * POLL_INTERVAL).await;
                calls.run_call(|| ());
            }
        };
        tokio::select! {
            outcome = detect_stall() => assert!(outcome.is_err()),
            () = make_progress => {}
        }
        assert!(detect_stall().await.is_ok());
    }
}
