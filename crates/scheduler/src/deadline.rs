//! When a query that has lost a driver must fail.
//!
//! The takeover timeout runs from the first loss, so every later driver inherits it. It does not
//! apply while the driver that was presumed lost still writes, so a wrong suspicion fails nothing.
//!
//! Every replaced driver counts as lost until it releases the query in the ledger. One that drains,
//! is slow or has paused briefly does so, and one that is dead or cut off from the store cannot.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{QueryHeader, RELEASE_PERIOD, RunningQuery};

use crate::context::Context;
use crate::driver::STALE_DRIVER_SILENCE;
use crate::message::ToWatcher;

/// A query is failed this long before its takeover timeout, to leave time for the commit.
const COMMIT_MARGIN: Duration = Duration::from_secs(4);
/// From the deadline to the reply, a lookup and a commit take as long as this many reads.
const COMMIT_READ_COUNT: u32 = 12;
/// The part of [`COMMIT_MARGIN`] that the driver and its watchers have for their own commit.
const ESCALATION_DELAY: Duration = Duration::from_millis(1500);

/// When to ask the whole group to fail each query whose deadline this node knows.
///
/// The few nodes that keep a deadline may all lose the store just before it, too late for a sweep.
/// So an entry outlasts this node's driver or watcher, which ends at an error of the store.
#[derive(Default)]
pub(crate) struct Escalations(BTreeMap<QueryId, Instant>);

impl Escalations {
    /// A deadline that has passed adds no entry, so that the asked nodes do not ask each other.
    pub(crate) fn record_deadline(&mut self, now: Instant, query: &RunningQuery) {
        let Ok(remaining) = check_takeover_deadline(query) else { return };
        match remaining.and_then(|it| (now + ESCALATION_DELAY).checked_add(it)) {
            Some(due) => _ = self.0.insert(query.header.query_id, due),
            None => self.remove_query(query.header.query_id),
        }
    }

    pub(crate) fn remove_query(&mut self, query_id: QueryId) {
        self.0.remove(&query_id);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.0.values().min().copied()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        for (query_id, _) in self.0.extract_if(.., |_, due| *due <= now) {
            for node_id in context.peers.list_nearby_nodes(0) {
                context.send(node_id, query_id, ToWatcher::Orphaned);
            }
        }
    }
}

/// Returns the time from a deadline to the reply at this `read_latency`, if it exceeds [`COMMIT_MARGIN`].
pub(crate) fn estimate_slow_commit(read_latency: Duration) -> Option<Duration> {
    Some(COMMIT_READ_COUNT * read_latency).filter(|&it| it > COMMIT_MARGIN)
}

/// Returns the query's error if its deadline has passed, and otherwise the least time until it does.
pub(crate) fn check_takeover_deadline(query: &RunningQuery) -> Result<Option<Duration>> {
    let Some((timeout, time_since_loss)) = query.header.takeover_timeout.zip(query.time_since_loss)
    else {
        return Ok(None);
    };
    let margin = match estimate_slow_commit(query.read_latency) {
        Some(commit_time) => commit_time.min(timeout - timeout / 4),
        None => COMMIT_MARGIN.min(timeout / 4),
    };
    let allowed = timeout - margin;
    // Any more is a pause of this node, in which the lost driver may have written again.
    let staleness = query.staleness.min(COMMIT_READ_COUNT * query.read_latency);
    let until_timeout =
        allowed.saturating_sub(time_since_loss.max(query.lossless_silence) + staleness);
    let until_stale = STALE_DRIVER_SILENCE.min(allowed).saturating_sub(query.lossless_silence);
    // However short the timeout, a driver that asked to be replaced has time for its release.
    let is_hand_off = query.epoch.loss_count == query.epoch.released_loss_count;
    let release_period = if is_hand_off { RELEASE_PERIOD } else { Duration::ZERO };
    let remaining =
        until_timeout.max(until_stale).max(release_period.saturating_sub(time_since_loss));
    if remaining.is_zero() {
        let message = format!(
            "the query did not finish within shoal.takeover_timeout ({timeout:?}) of losing its driver"
        );
        return Err(Error::new(ErrorKind::DriverLost, message));
    }
    Ok(Some(remaining))
}

/// Like [`check_takeover_deadline`], for a query whose takeover is deferred. No epoch records its loss,
/// so that counts from the driver's last write, and no driver enforces its statement timeout.
pub(crate) fn check_deferred_takeover(query: &mut RunningQuery) -> Result<Option<Duration>> {
    let until_timeout = query.header.statement_timeout.map(|it| it.saturating_sub(query.age));
    if until_timeout == Some(Duration::ZERO) {
        return Err(report_statement_timeout(&query.header));
    }
    if !query.is_released {
        query.time_since_loss.get_or_insert(query.driver_silence);
    }
    Ok(check_takeover_deadline(query)?.into_iter().chain(until_timeout).min())
}

pub(crate) fn report_statement_timeout(header: &QueryHeader) -> Error {
    let message = match header.statement_timeout == header.retention {
        true => "canceling statement because it has run for --result-retention",
        false => "canceling statement due to statement timeout",
    };
    Error::new(ErrorKind::Cancelled, message)
}
