//! Bounds the time that planning one query takes.
//!
//! Planning is mostly synchronous, so a timer cannot interrupt it. The binder, the optimiser and
//! the functions that it evaluates call [`check_deadline`] instead. DataFusion passes no state of a
//! query to most of those, so the deadline is a thread-local that is set while planning is polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use datafusion::common::Result as DataFusionResult;
use datafusion::error::DataFusionError;
use nix::time::ClockId;
use shoal_core::{Error, ErrorKind, Result, check_preemption};

/// It is CPU time, so neither a wait for the catalog nor a pause of the process counts.
const MAX_CPU_TIME: Duration = Duration::from_secs(if cfg!(debug_assertions) { 300 } else { 30 });

#[derive(Clone, Copy)]
struct Deadline {
    started_at: Instant,
    statement_timeout: Duration,
    /// The limit on [`read_thread_cpu_time`].
    max_thread_cpu_time: Duration,
}

thread_local! {
    static DEADLINE: Cell<Option<Deadline>> = const { Cell::new(None) };
}

/// Restores the thread's previous deadline when it is dropped, also after a panic.
struct DeadlineGuard(Option<Deadline>);

impl Drop for DeadlineGuard {
    fn drop(&mut self) {
        DEADLINE.set(self.0);
    }
}

/// Runs `planning` until it ends, or exceeds `statement_timeout` or [`MAX_CPU_TIME`].
pub async fn run_with_timeout<T>(
    statement_timeout: Option<Duration>,
    planning: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (started_at, statement_timeout) =
        (Instant::now(), statement_timeout.unwrap_or(Duration::MAX));
    let (mut planning, mut remaining_time) = (pin!(planning), MAX_CPU_TIME);
    let checked_planning = poll_fn(|task| {
        let max_thread_cpu_time = read_thread_cpu_time() + remaining_time;
        let deadline = Deadline { started_at, statement_timeout, max_thread_cpu_time };
        let _guard = DeadlineGuard(DEADLINE.replace(Some(deadline)));
        let outcome = planning.as_mut().poll(task);
        remaining_time = max_thread_cpu_time.saturating_sub(read_thread_cpu_time());
        outcome
    });
    let outcome = tokio::time::timeout(statement_timeout, checked_planning).await;
    outcome.map_err(|_| report_timeout(statement_timeout))?
}

/// Fails if this thread is planning a query and has passed its deadline. During planning, it is
/// also a preemption point.
pub fn check_deadline() -> DataFusionResult<()> {
    let Some(deadline) = DEADLINE.get() else { return Ok(()) };
    let outcome =
        check_preemption().and_then(|()| deadline.check_after(deadline.started_at.elapsed()));
    outcome.map_err(|error| DataFusionError::External(error.into()))
}

/// A preemption point for a function, which may run in planning or in a task. Once it has failed,
/// it always does.
pub fn check_cancellation() -> DataFusionResult<()> {
    check_deadline()?;
    check_preemption().map_err(|error| DataFusionError::External(error.into()))
}

impl Deadline {
    /// The CPU clock takes a system call, so it is read only once `elapsed` exceeds its limit.
    fn check_after(self, elapsed: Duration) -> Result<()> {
        if elapsed >= self.statement_timeout {
            return Err(report_timeout(self.statement_timeout));
        }
        if elapsed >= MAX_CPU_TIME && read_thread_cpu_time() >= self.max_thread_cpu_time {
            let message = format!("planning the query exceeded the limit of {MAX_CPU_TIME:?}");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok(())
    }
}

fn report_timeout(timeout: Duration) -> Error {
    let message = format!("planning the query exceeded statement_timeout ({timeout:?})");
    Error::new(ErrorKind::Cancelled, message)
}

fn read_thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_does_not_count_as_planning_time() {
        let check_limit = |max_thread_cpu_time| {
            Deadline {
                started_at: Instant::now(),
                statement_timeout: Duration::MAX,
                max_thread_cpu_time,
            }
            .check_after(2 * MAX_CPU_TIME)
        };
        assert!(check_limit(MAX_CPU_TIME).is_ok());
        assert_eq!(check_limit(Duration::ZERO).unwrap_err().kind, ErrorKind::LimitExceeded);
    }
}
