//! Gives a query that succeeds quickly one ledger write, which it shares with others.
//!
//! A query starts under a *provisional* ID that no client knows, and writes no record. It then takes
//! one of two paths, irrevocably and before any write, because a write can land late:
//!
//! - It gets an accept record under that ID, and continues like any other.
//! - It gets a new ID, which names a shared manifest. No other node learns that ID before the commit,
//!   so no other outcome can compete.
//!
//! A query on [`Probation`] defers that choice, and may be refused instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{Error, QueryId};
use shoal_ledger::{MAX_INLINE_BYTES, MAX_SHARED_MANIFESTS, Manifest, Outcome, create_shared_ids};

use crate::admission::{Probation, QueryQueue, Verdict};
use crate::context::Context;
use crate::driver::Driver;
use crate::durable::Request;
use crate::{AcceptRule, Action, Submission};

/// A query that runs for longer gets its accept record.
const ACCEPT_DELAY: Duration = Duration::from_millis(100);
/// Of a query on probation.
const REVIEW_INTERVAL: Duration = Duration::from_millis(25);
/// A manifest waits for others for at most the latency of a write divided by this.
/// That suffices for the queries that one lookup has confirmed.
const COMMIT_DELAY_DIVISOR: u32 = 16;
/// The divisor while [`BUSY_WRITE_COUNT`] writes are in flight. At a lower rate, few waits would save a write.
const BUSY_COMMIT_DELAY_DIVISOR: u32 = 4;
const BUSY_WRITE_COUNT: usize = 3;
/// A slower write counts as this latency.
const MAX_WRITE_LATENCY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ShortPath {
    /// The queries that have not chosen their path.
    provisional: BTreeMap<QueryId, ProvisionalQuery>,
    /// The manifests of the next write, with their drivers, and when the first was added.
    queued: Vec<(Manifest, Driver)>,
    queued_at: Option<Instant>,
    /// By the first ID of each write in flight: its start, and the drivers of its queries.
    writes: BTreeMap<QueryId, (Instant, Vec<Driver>)>,
    /// Of the latest write.
    write_latency: Option<Duration>,
}

struct ProvisionalQuery {
    submission: Submission,
    /// When it gets its accept record, unless its probation continues.
    accept_due: Instant,
    probation: Option<Probation>,
    /// Whether it had [`AcceptRule::Immediate`], and so needs its record before any result file.
    needs_record: bool,
}

/// The path that a provisional query takes.
pub(crate) enum PathChoice {
    Accept(Submission),
    Share(QueryId),
    Refuse(QueryId, Error),
}

impl PathChoice {
    pub(crate) fn get_query_id(&self) -> QueryId {
        match self {
            Self::Accept(submission) => submission.header.query_id,
            Self::Share(query_id) | Self::Refuse(query_id, _) => *query_id,
        }
    }
}

impl ShortPath {
    pub(crate) fn add_query(
        &mut self,
        now: Instant,
        mut submission: Submission,
        probation: Option<Probation>,
    ) {
        let needs_record = submission.accept_rule == AcceptRule::Immediate;
        let accept_due = if needs_record { now } else { now + ACCEPT_DELAY };
        if needs_record {
            submission.accept_rule = AcceptRule::IfSlow;
        }
        let query = ProvisionalQuery { submission, accept_due, probation, needs_record };
        self.provisional.insert(query.submission.header.query_id, query);
    }

    pub(crate) fn confirm_snapshots(&mut self, query_id: QueryId) {
        if let Some(query) = self.provisional.get_mut(&query_id) {
            query.submission.accept_rule = AcceptRule::IfSlow;
        }
    }

    pub(crate) fn end_probation(&mut self, query_id: QueryId) {
        self.provisional.entry(query_id).and_modify(|query| query.probation = None);
    }

    pub(crate) fn has_query(&self, query_id: QueryId) -> bool {
        self.provisional.contains_key(&query_id)
    }

    pub(crate) fn is_unchecked(&self, query_id: QueryId) -> bool {
        self.provisional
            .get(&query_id)
            .is_some_and(|it| it.submission.accept_rule == AcceptRule::Unchecked)
    }

    /// Returns whether the query was provisional.
    pub(crate) fn remove_query(&mut self, query_id: QueryId) -> bool {
        self.provisional.remove(&query_id).is_some()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.writes.is_empty()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        let confirmed = (self.provisional.values())
            .filter(|it| it.submission.accept_rule != AcceptRule::Unchecked);
        let write_due = self.queued_at.map(|time| time + self.get_commit_delay());
        confirmed.map(|it| it.accept_due).chain(write_due).min()
    }

    /// Removes a query whose path is decided, if there is one. `queue` is that of the dashboards.
    pub(crate) fn choose_path(
        &mut self,
        context: &mut Context,
        queue: &mut QueryQueue,
        drivers: &mut BTreeMap<QueryId, Driver>,
    ) -> Option<PathChoice> {
        let mut refusal = None;
        let is_decided = |query_id: &QueryId, query: &mut ProvisionalQuery| {
            let ProvisionalQuery { submission, accept_due, probation, needs_record } = query;
            let driver = drivers.get_mut(query_id).expect("the query has a driver");
            let is_due = submission.accept_rule == AcceptRule::IfSlow
                && (*accept_due <= context.now
                    || driver.get_held_outcome().is_some()
                    || *needs_record && !driver.is_refusable());
            let Some(probation) = probation.filter(|_| is_due && driver.is_refusable()) else {
                return is_due;
            };
            let usage = driver.measure_usage(context);
            let label = driver.create_label(context.node_id);
            match probation.review_query(context, queue, &label, usage) {
                Verdict::Continue => {
                    *accept_due = context.now + REVIEW_INTERVAL;
                    return false;
                }
                Verdict::Accept => {}
                Verdict::Refuse(error) => refusal = Some(error),
            }
            true
        };
        let (query_id, query) = self.provisional.extract_if(.., is_decided).next()?;
        Some(match (refusal, drivers[&query_id].get_held_outcome()) {
            (Some(error), _) => PathChoice::Refuse(query_id, error),
            // The keys of result files have the provisional ID, and a failure may have left some.
            (None, Some(Outcome::Succeeded(result))) if result.files.is_empty() => {
                PathChoice::Share(query_id)
            }
            _ => PathChoice::Accept(query.submission),
        })
    }

    /// Adds the held outcome of `driver` to the next write.
    pub(crate) fn queue_manifest(&mut self, context: &mut Context, mut driver: Driver) {
        let manifest = driver.take_manifest(context).expect("the driver holds an outcome");
        let queued_bytes: usize = self.queued.iter().map(|(it, _)| measure_manifest(it)).sum();
        // The reader of one manifest reads them all.
        if self.queued.len() == MAX_SHARED_MANIFESTS
            || queued_bytes + measure_manifest(&manifest) > MAX_INLINE_BYTES
        {
            self.write_manifests(context);
        }
        self.queued.push((manifest, driver));
        self.queued_at.get_or_insert(context.now);
    }

    /// Starts the next write, unless it should wait for a query that is provisional or being planned.
    pub(crate) fn write_if_due(&mut self, context: &mut Context, planning_count: usize) {
        let is_alone = self.provisional.is_empty() && planning_count == 0;
        if self
            .queued_at
            .is_some_and(|time| is_alone || time + self.get_commit_delay() <= context.now)
        {
            self.write_manifests(context);
        }
    }

    fn get_commit_delay(&self) -> Duration {
        let is_busy = self.writes.len() >= BUSY_WRITE_COUNT;
        let divisor = if is_busy { BUSY_COMMIT_DELAY_DIVISOR } else { COMMIT_DELAY_DIVISOR };
        MAX_WRITE_LATENCY.min(self.write_latency.unwrap_or(Duration::MAX)) / divisor
    }

    fn write_manifests(&mut self, context: &mut Context) {
        self.queued_at = None;
        let (mut manifests, drivers): (Vec<_>, Vec<_>) = self.queued.drain(..).unzip();
        let Some(first) = manifests.first() else { return };
        let query_ids = create_shared_ids(first.header.query_id, manifests.len());
        self.writes.insert(query_ids[0], (context.now, drivers));
        for (manifest, to) in manifests.iter_mut().zip(query_ids) {
            let from = std::mem::replace(&mut manifest.header.query_id, to);
            context.emit(Action::RenameQuery { from, to });
        }
        context.call_ledger(Request::CommitShared(manifests.into_iter().map(Arc::new).collect()));
    }

    /// Returns the drivers of the write whose first query is `query_id`.
    pub(crate) fn finish_write(&mut self, now: Instant, query_id: QueryId) -> Vec<Driver> {
        let (started_at, drivers) = self.writes.remove(&query_id).expect("a write ends once");
        self.write_latency = Some(now - started_at);
        drivers
    }
}

/// Returns the size of the parts that can be large.
fn measure_manifest(Manifest { header, outcome, .. }: &Manifest) -> usize {
    let result_bytes = if let Outcome::Succeeded(it) = outcome { it.inline.len() } else { 0 };
    result_bytes + header.sql.len() + header.parameters.iter().map(String::len).sum::<usize>()
}
