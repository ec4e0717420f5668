//! The status line and the notices on standard error.

use std::cell::Cell;
use std::fmt::{self, Display};
use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

use shoal_core::QueryId;

use super::client::{Client, TaskCounts};

/// A query that finishes within this time shows no status line.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
const TASK_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct QueryLabel {
    query_id: QueryId,
    counts: Cell<Option<TaskCounts>>,
}

impl Display for QueryLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "query {} running", self.query_id)?;
        self.counts.get().map_or(Ok(()), |TaskCounts { finished_task_count, task_count }| {
            write!(formatter, ", {finished_task_count}/{task_count} tasks")
        })
    }
}

/// Like [`show_progress`], with the number of the query's tasks that have finished.
pub(super) async fn show_query_progress<T>(
    client: &Client,
    query_id: QueryId,
    future: impl Future<Output = T>,
) -> T {
    let label = QueryLabel { query_id, counts: Cell::new(None) };
    let poll_counts = async {
        loop {
            tokio::time::sleep(TASK_POLL_INTERVAL).await;
            label.counts.set(client.fetch_task_counts(query_id).await);
        }
    };
    tokio::select! {
        value = show_progress(&label, future) => value,
        never = poll_counts, if stderr().is_terminal() => never,
    }
}

/// Awaits `future`. On a terminal, shows `label` and the elapsed time meanwhile.
pub(super) async fn show_progress<T>(label: impl Display, future: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let mut future = std::pin::pin!(future);
    loop {
        let result = tokio::time::timeout(REFRESH_INTERVAL, &mut future).await;
        clear_status_line();
        match result {
            Ok(value) => return value,
            Err(_) if stderr().is_terminal() => {
                eprint!("{label}, {:.1} s", started_at.elapsed().as_secs_f64());
            }
            Err(_) => {}
        }
    }
}

/// Prints a line that replaces the status line.
pub(super) fn print_notice(message: impl Display) {
    clear_status_line();
    eprintln!("{message}");
}

fn clear_status_line() {
    if stderr().is_terminal() {
        eprint!("\r\x1b[K");
    }
}
