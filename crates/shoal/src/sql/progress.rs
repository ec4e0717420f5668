//! The status line and the notices on standard error.

use std::fmt::Display;
use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

/// A query that finishes within this time shows no status line.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);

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
