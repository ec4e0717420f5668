//! The driver's side of the claim protocol for one query.
//!
//! It turns the workers' messages into changes of the [`LeaseTable`], asks the [`Policy`] what to
//! offer and to grant, and decides when failures end the query.

mod claims;
mod crashes;
mod holders;
mod reports;
#[cfg(test)]
mod tests;
mod warm_ups;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{Error, NodeId, QueryGraph, QueryId};
use shoal_ledger::QueryHeader;

pub(crate) use self::crashes::{
    MAX_DRIVER_CRASHES, QUARANTINE_CRASH_COUNT, check_attributed_crashes,
};
use self::holders::Holders;
use self::reports::FailureCounts;
use crate::admission::Usage;
use crate::context::Context;
use crate::costs::{CostReport, compute_yield_seconds};
use crate::lease_table::{Checkpoint, LeaseTable};
use crate::message::{OFFER_INTERVAL, Offer, OfferKind, QueryLabel, ToWorker};
use crate::peers::count_threads;
use crate::policy::{Policy, Relocations};

/// Late work is looked for at an interval that grows with the time since the last progress.
pub(crate) const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The most output that a query's workers send to its driver with their reports. More would be
/// merged on several nodes, and so travel twice.
const INLINE_BUDGET_BYTES: u64 = 8 << 20;
/// Most nodes of a busy cluster are not idle, so each stealable queue is offered to several.
const IDLE_OFFERS_PER_QUEUE: usize = 3;
/// A query that would occupy its whole group for this long is announced to all of the group.
const MIN_ANNOUNCED_SECONDS: f64 = 0.003;
/// The same for the measured cost of a query that is running.
const MIN_MEASURED_SECONDS: f32 = 0.2;
/// What a query costs outside the compute threads: planning, messages and transfers.
const QUERY_OVERHEAD: Duration = Duration::from_millis(5);
const OUTPUT_OVERHEAD: Duration = Duration::from_micros(500);
const TRANSFER_NANOS_PER_BYTE: u64 = 4;

pub(crate) struct Dispatcher {
    query_id: QueryId,
    label: QueryLabel,
    table: LeaseTable,
    policy: Policy,
    /// Every node that may hold state for the query.
    workers: BTreeSet<NodeId>,
    /// Those in other zones than a group that is one small zone. They run only the tasks that it cannot.
    remote_workers: BTreeSet<NodeId>,
    /// The offers that their workers are believed to hold, and when each was last confirmed.
    open_offers: BTreeMap<NodeId, (OfferKind, Instant)>,
    /// The index, among the eligible nodes, of the next one to get an [`OfferKind::IfIdle`].
    idle_offer_cursor: usize,
    holders: Holders,
    failure_counts: FailureCounts,
    failure: Option<Error>,
    warm_up_requesters: BTreeSet<NodeId>,
    inline_budget_bytes: u64,
    has_started_result: bool,
    progressed_at: Instant,
    /// `None` once the dispatcher is closed.
    next_tick_at: Option<Instant>,
}

impl Dispatcher {
    /// Creates a dispatcher that offers nothing until [`Self::start`] is called.
    pub(crate) fn new(context: &mut Context, header: &QueryHeader, graph: Arc<QueryGraph>) -> Self {
        Self {
            query_id: header.query_id,
            label: QueryLabel::new(header, &graph),
            policy: Policy::new(context, header.priority.class, &graph, header.write.is_some()),
            table: LeaseTable::new(context, header.query_id, graph),
            workers: BTreeSet::new(),
            remote_workers: BTreeSet::new(),
            open_offers: BTreeMap::new(),
            idle_offer_cursor: header.query_id.0 as u16 as usize,
            holders: Holders::default(),
            failure_counts: FailureCounts::default(),
            failure: None,
            warm_up_requesters: BTreeSet::new(),
            inline_budget_bytes: INLINE_BUDGET_BYTES,
            has_started_result: false,
            progressed_at: context.now,
            next_tick_at: Some(context.now + MIN_TICK_INTERVAL),
        }
    }

    /// Adopts the outputs that survive the previous driver.
    pub(crate) fn restore_checkpoint(
        &mut self,
        context: &mut Context,
        checkpoint: Checkpoint,
        previous_driver: NodeId,
    ) {
        self.table.restore_checkpoint(
            context,
            checkpoint,
            self.label.priority.class,
            previous_driver,
        );
        let outputs = self.table.get_stages().iter().flat_map(|stage| stage.get_outputs().values());
        self.add_workers(context, outputs.map(|output| output.producer).collect::<Vec<_>>());
    }

    /// Sends the first offers. The nodes without one must know of a heavy query too, because each
    /// admits by the queries that it knows.
    pub(crate) fn start(&mut self, context: &mut Context) {
        (self.progressed_at, self.next_tick_at) =
            (context.now, Some(context.now + MIN_TICK_INTERVAL));
        let group = context.peers.get_eligible(self.policy.group);
        let group_seconds =
            context.costs.estimate_query_seconds(self.label.work) / count_threads(group) as f64;
        let yield_seconds = compute_yield_seconds(group_seconds);
        let position = &mut self.label.priority.accepted_at_micros;
        *position = position.saturating_add((1e6 * yield_seconds) as u64);
        self.label.yield_seconds = yield_seconds as f32;
        let announced = if group_seconds >= MIN_ANNOUNCED_SECONDS { group } else { &[] };
        self.add_workers(context, announced.iter().map(|peer| peer.id).chain([context.node_id]));
        self.policy.is_sampling = context.costs.may_be_heavy(context.now, self.label.work);
        self.policy.update_eligibility(context);
        let receivers = self.policy.place_tasks(context, &self.table);
        self.offer_tasks(context, &receivers);
        for &worker in self.workers.difference(&receivers) {
            context.send(worker, self.query_id, ToWorker::Retain(self.create_label(worker)));
        }
    }

    /// Returns what the query has used and will need. Each doubling of that is announced to its group.
    pub(crate) fn measure_usage(&mut self, context: &mut Context) -> Usage {
        let group = context.peers.get_eligible(self.policy.group);
        let used_time = self.policy.list_stage_totals().into_iter().map(|(_, time)| time).sum();
        let [used_seconds, remaining_seconds] =
            [used_time, self.policy.extrapolate_remaining_time(&self.table)]
                .map(|time: Duration| time.as_secs_f64() / count_threads(group) as f64);
        let total_seconds = (used_seconds + remaining_seconds) as f32;
        if total_seconds > MIN_MEASURED_SECONDS {
            let earlier_seconds =
                std::mem::replace(&mut self.label.measured_seconds, total_seconds);
            if total_seconds > 2.0 * earlier_seconds {
                self.add_workers(context, group.iter().map(|peer| peer.id));
                for &worker in &self.workers {
                    let label = self.create_label(worker);
                    context.send(worker, self.query_id, ToWorker::Retain(label));
                }
            }
        }
        let is_waiting = self.table.list_leases().next().is_none();
        Usage { used_seconds, remaining_seconds, is_waiting }
    }

    /// Returns whether a task of the last stage has been leased, which may have written a result file.
    pub(crate) fn has_started_result(&self) -> bool {
        self.has_started_result
    }

    pub(crate) fn get_table(&self) -> &LeaseTable {
        &self.table
    }

    /// An out-of-group worker runs its few tasks first, or the query would wait in two groups' queues.
    pub(crate) fn create_label(&self, worker: NodeId) -> QueryLabel {
        let mut label = self.label;
        if self.remote_workers.contains(&worker) {
            label.is_out_of_group = true;
        }
        if self.policy.is_out_of_group(worker) {
            (label.is_out_of_group, label.priority.accepted_at_micros) = (true, 0);
        }
        label
    }

    pub(crate) fn create_cost_report(&self, has_result_files: bool) -> CostReport {
        let stages = self.policy.list_stage_totals();
        let outputs = self.table.get_stages().iter().flat_map(|stage| stage.get_outputs().values());
        let overheads = outputs.map(|output| {
            let size_bytes: u64 = output.bucket_bytes.iter().sum();
            OUTPUT_OVERHEAD + Duration::from_nanos(TRANSFER_NANOS_PER_BYTE * size_bytes)
        });
        let cpu_time = stages.iter().map(|&(_, time)| time).chain(overheads).sum::<Duration>();
        CostReport { query: (self.label.work, QUERY_OVERHEAD + cpu_time), stages, has_result_files }
    }

    pub(crate) fn get_failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    pub(crate) fn list_workers(&self) -> impl Iterator<Item = NodeId> {
        self.workers.iter().copied()
    }

    /// Stops all work, for good.
    pub(crate) fn close(&mut self, context: &mut Context) {
        self.next_tick_at = None;
        self.table.close(context);
        self.place_tasks(context);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick_at
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        let Some(due) = self.next_tick_at.filter(|&due| due <= now) else { return };
        let stalled_for = now - self.progressed_at;
        self.next_tick_at =
            Some(now + (stalled_for / 8).clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL));
        // After a pause of this process, the answers may be waiting in its sockets.
        if now < due + MIN_TICK_INTERVAL {
            self.replace_silent_holders(context);
        }
        self.ping_holders(context);
        self.expire_leases(context);
        self.replace_excluded_holders(context);
        self.replace_tasks(context);

        let Relocations { mut preferred_nodes, stealable_queue_count } =
            self.policy.relocate_late_work(context, &self.table);
        self.open_offers.retain(|_, (_, confirmed_at)| now < *confirmed_at + OFFER_INTERVAL);
        preferred_nodes.extend(
            self.policy.list_preferred_nodes().filter(|id| !self.open_offers.contains_key(id)),
        );
        self.offer_tasks(context, &preferred_nodes);
        self.wake_idle_nodes(context, IDLE_OFFERS_PER_QUEUE * stealable_queue_count);
    }

    /// Like [`Self::place_tasks`], after a node may have become ineligible.
    fn replace_tasks(&mut self, context: &mut Context) {
        self.policy.update_eligibility(context);
        self.place_tasks(context);
    }

    /// Offers the tasks that have become pending or runnable.
    fn place_tasks(&mut self, context: &mut Context) {
        let receivers = self.policy.place_tasks(context, &self.table);
        self.offer_tasks(context, &receivers);
    }

    fn offer_tasks(&mut self, context: &mut Context, receivers: &BTreeSet<NodeId>) {
        self.add_workers(context, receivers.iter().copied());
        for &worker in receivers {
            if !self.answer_standing_claim(context, worker) {
                if worker != context.node_id {
                    context.liveness.record_request(context.now, worker);
                }
                self.send_offer(context, worker, OfferKind::Preferred);
            }
        }
    }

    /// Keeps `offer_count` offers open at nodes that may be idle. A node that finds nothing does not
    /// ask again, so claim traffic follows the work, and not the number of idle nodes.
    fn wake_idle_nodes(&mut self, context: &mut Context, offer_count: usize) {
        if offer_count == 0 {
            return;
        }
        let open_count =
            self.open_offers.values().filter(|(kind, _)| *kind == OfferKind::IfIdle).count();
        let eligible = context.peers.get_eligible(self.policy.group);
        let rotated = eligible.iter().cycle().skip(self.idle_offer_cursor % eligible.len());
        // An unavailable driver is the last resort of its own query, in case no peer can reach it.
        let is_stalled = context.now > self.progressed_at + 2 * OFFER_INTERVAL;
        let last_resort =
            Some(context.node_id).filter(|&id| is_stalled && !context.peers.is_eligible(id));
        let has_no_offer = |id: &NodeId| !self.open_offers.contains_key(id);
        let receivers: Vec<_> =
            (rotated.take(eligible.len()).map(|peer| peer.id).filter(has_no_offer))
                .take(offer_count.saturating_sub(open_count))
                .chain(last_resort.filter(has_no_offer))
                .collect();
        self.idle_offer_cursor += receivers.len();
        self.add_workers(context, receivers.iter().copied());
        receivers.into_iter().for_each(|id| self.send_offer(context, id, OfferKind::IfIdle));
    }

    fn send_offer(&mut self, context: &mut Context, worker: NodeId, kind: OfferKind) {
        let offer = self.open_offer(context.now, worker, kind);
        context.send(worker, self.query_id, ToWorker::Offer(self.create_label(worker), offer));
    }

    fn open_offer(&mut self, now: Instant, worker: NodeId, kind: OfferKind) -> Offer {
        self.open_offers.insert(worker, (kind, now));
        Offer { kind, compute_time: self.policy.estimate_queued_time(worker).unwrap_or_default() }
    }

    fn add_workers(&mut self, context: &Context, workers: impl IntoIterator<Item = NodeId>) {
        let group = context.peers.get_members(self.policy.group);
        for worker in workers.into_iter().filter(|&worker| self.workers.insert(worker)) {
            if self.policy.has_remote_replicas
                && worker != context.node_id
                && group.iter().all(|peer| peer.id != worker)
            {
                self.remote_workers.insert(worker);
            } else {
                self.label.thread_count += context.peers.get_thread_count(worker);
            }
        }
    }
}
