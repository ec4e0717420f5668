//! The errors that clients get without the ledger recording them, with their metric and log lines.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Grants, WorkloadClass};
use tokio::time::sleep;

use crate::monitor::Request;
use crate::replicas::list_successors;
use crate::{Monitor, StatementTrace};

/// The longest that an error waits for a second copy of its record.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// If neither a peer nor the store has the record after this time, it is written to the local disk.
const LOCAL_SPOOL_DELAY: Duration = Duration::from_millis(400);
/// If no peer has the record after this time, it is also written to the store.
const SPOOL_DELAY: Duration = Duration::from_millis(10);
/// The same for a refusal, so that an overload, which delays peers, causes few writes.
const REFUSAL_SPOOL_DELAY: Duration = Duration::from_millis(200);
/// The minimum interval between two log lines for one SQLSTATE.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A statement that was not accepted, or a request for a result that was not served.
pub struct Rejection<'a> {
    /// Who sent it.
    pub user: &'a str,
    /// See [`shoal_core::Membership::get_primary_group`].
    pub group: Option<&'a String>,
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
    /// The user's rights, if `error` may quote a table's value. A reader of its message needs them all.
    pub grants: Option<&'a Grants>,
}

impl Monitor {
    /// Adds a statement that has just failed at this node. It returns once a peer or the store has
    /// the record, or after a second.
    pub async fn record_rejection(
        &self,
        rejection: &Rejection<'_>,
        trace: Option<&StatementTrace>,
    ) {
        let record = self.history.add_rejection(rejection, trace);
        if record.log_retention_days == 0 {
            return;
        }
        let (peer_count, spool_delay) = match rejection.error.kind {
            ErrorKind::Busy => (1, REFUSAL_SPOOL_DELAY),
            _ => (usize::MAX, SPOOL_DELAY),
        };
        let (request, members) = (Request::StoreUnlogged(Arc::new(record)), self.list_member_ids());
        let copies: FuturesUnordered<_> = list_successors(&members, self.history.get_node_id())
            .take(peer_count)
            .map(|peer| self.ask_member::<()>(peer, &request))
            .collect();
        let (has_peers, (_, end_sequence)) =
            (!copies.is_empty(), self.history.list_unlogged(u64::MAX));
        let write_spool = async {
            if has_peers {
                sleep(spool_delay).await;
            }
            self.history.spool_request.notify_one();
            _ = self.history.spooled_end.subscribe().wait_for(|&end| end >= end_sequence).await;
        };
        let write_local_spool = async {
            sleep(LOCAL_SPOOL_DELAY).await;
            self.history.local_spool_request.notify_one();
            sleep(COPY_TIMEOUT - LOCAL_SPOOL_DELAY).await;
        };
        tokio::select! {
            true = copies.any(|reply| std::future::ready(reply.is_some())) => {}
            () = write_spool => {}
            () = write_local_spool => {}
        }
    }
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
