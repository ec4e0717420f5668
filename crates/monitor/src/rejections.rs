//! The errors that clients get without the ledger recording them, with their metric and log lines.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, WorkloadClass};

/// The minimum interval between two log lines for one SQLSTATE.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A statement that was not accepted, or a request for a result that was not served.
pub struct Rejection<'a> {
    /// Who sent it.
    pub user: &'a str,
    /// The session's `application_name`.
    pub application_name: &'a str,
    /// The session's workload class.
    pub class: WorkloadClass,
    /// The statement.
    pub sql: &'a str,
    /// How long the client waited for `error`.
    pub elapsed: Duration,
    /// What the client got.
    pub error: &'a Error,
}

pub(crate) fn get_rejection_counter(class: WorkloadClass, kind: ErrorKind) -> metrics::Counter {
    let (class, sqlstate) = (class.get_name(), kind.get_sqlstate());
    metrics::counter!("shoal_queries_rejected_total", "class" => class, "sqlstate" => sqlstate)
}

/// By SQLSTATE, so that frequent mistakes in SQL do not hide an outage.
#[derive(Default)]
pub(crate) struct RejectionLog(Mutex<HashMap<&'static str, LogState>>);

#[derive(Default)]
struct LogState {
    logged_at: Option<Instant>,
    suppressed_count: u64,
}

impl RejectionLog {
    pub(crate) fn report_rejection(&self, &Rejection { user, class, error, .. }: &Rejection<'_>) {
        get_rejection_counter(class, error.kind).increment(1);
        let (class, sqlstate) = (class.get_name(), error.kind.get_sqlstate());
        let Some(suppressed_count) = self.reserve_line(sqlstate) else { return };
        // Other messages may quote the query's literals.
        let is_loggable = error.kind.is_transient() || error.kind == ErrorKind::PermissionDenied;
        let cause = is_loggable.then_some(error.message.as_str());
        tracing::warn!(?user, class, sqlstate, cause, suppressed_count, "a query was rejected");
    }

    /// Returns the number of rejections since the previous line, or `None` if that is too recent.
    fn reserve_line(&self, sqlstate: &'static str) -> Option<u64> {
        let mut states = self.0.lock();
        let state = states.entry(sqlstate).or_default();
        if state.logged_at.is_some_and(|time| time.elapsed() < LOG_INTERVAL) {
            state.suppressed_count += 1;
            return None;
        }
        state.logged_at = Some(Instant::now());
        Some(std::mem::take(&mut state.suppressed_count))
    }
}
