//! Decides what idle nodes may steal or copy, and wakes a few of them when there is any.
//!
//! A node that finds nothing does not ask again. It sleeps until a driver sends it an offer, so
//! claim traffic follows the work, and not the number of idle nodes.

use std::time::{Duration, Instant};

use shoal_core::{NodeId, Tasks, TestSwitch, WorkloadClass};

use super::{Batch, BatchKey, Lease, LeaseTable};
use crate::Mechanism;
use crate::context::Context;
use crate::message::OfferKind;
use crate::worker::RENEWAL_INTERVAL;

/// What a node waits for a scan task that is not in its cache: the footer, then the columns.
const COLD_READ_PENALTY: Duration = Duration::from_millis(150);
/// Decoding a file multiplies the compute time of a scan by about this much.
const COLD_COMPUTE_FACTOR: u32 = 5;
/// Warm second homes take over at no cost, so a cold node helps only if they have failed to.
const LAST_RESORT_PENALTY: Duration = Duration::from_millis(750);
/// A bucket's inputs are as near to a helper as to its home, so help costs only its messages.
const BUCKET_PENALTY: Duration = Duration::from_millis(30);
/// A steal must promise to be this many times faster than waiting, because both are estimates and
/// a cold read also costs CPU time and cache space.
const STEAL_MARGIN: u32 = 2;

/// An attempt is late after this multiple of its expected time, plus what a copy would lose.
const LATENESS_FACTOR: u32 = 3;
/// The multiple that applies while no batch of the stage has finished.
const UNCALIBRATED_LATENESS_FACTOR: u32 = 20;
/// Applies to analysts, and to batches that may be reading the store. Those reads are hedged
/// already, and a copy would have to repeat them.
const LONG_SLACK: Duration = Duration::from_millis(400);
/// A worker that has missed two renewals is probably stopped. Copies of its attempts are free.
const SILENCE_THRESHOLD: Duration = RENEWAL_INTERVAL.saturating_mul(3);
const MAX_LEASES_PER_BATCH: usize = 3;

/// An offer that has drawn no claim for this long may have been lost.
const OFFER_TIMEOUT: Duration = Duration::from_millis(500);
/// Most nodes of a busy cluster are not idle, so each piece of work is offered to several.
const OFFERS_PER_VICTIM: usize = 3;
const MAX_HELP_OFFERS: usize = 32;

/// Limits speculative copies to a share of all leases, so that a slow store or a busy cluster,
/// which makes everything late, cannot start a storm of copies. One node's queries share it.
pub(crate) struct CopyBudget {
    credit: u32,
}

impl CopyBudget {
    const LEASES_PER_COPY: u32 = 10;
    const MAX_CREDIT: u32 = 32 * Self::LEASES_PER_COPY;

    pub(crate) fn new() -> Self {
        Self { credit: Self::MAX_CREDIT }
    }

    pub(super) fn add_credit(&mut self) {
        self.credit = Self::MAX_CREDIT.min(self.credit + 1);
    }

    fn has_credit(&self) -> bool {
        self.credit >= Self::LEASES_PER_COPY
    }

    fn charge_copy(&mut self) {
        self.credit = self.credit.saturating_sub(Self::LEASES_PER_COPY);
    }
}

impl LeaseTable {
    /// Offers stealable tasks and late batches to nodes that may be idle.
    pub(super) fn request_help(&mut self, context: &mut Context) {
        let now = context.now;
        self.open_offers.retain(|_, (_, confirmed_at)| now < *confirmed_at + OFFER_TIMEOUT);
        let homes = self.stages.iter().flat_map(|stage| stage.queues.keys().copied());
        for home in homes.collect::<Vec<_>>() {
            if !self.open_offers.contains_key(&home) {
                self.send_offer(context, home, OfferKind::Home);
            }
        }

        let waiting_homes = self.list_stealable_queues(context).map(|(_, home, _)| home);
        let late_workers =
            self.list_late_batches(context).map(|(_, batch, _)| batch.leases[0].worker);
        let victims: Vec<_> = late_workers.chain(waiting_homes).collect();
        self.needs_help = !victims.is_empty();
        if !self.needs_help {
            return;
        }
        let open_count =
            self.open_offers.values().filter(|(kind, _)| *kind == OfferKind::Help).count();
        let offer_count =
            (victims.len() * OFFERS_PER_VICTIM).min(MAX_HELP_OFFERS).saturating_sub(open_count);

        let eligible = context.peers.get_eligible(self.group);
        let backups =
            victims.iter().filter_map(|&victim| context.peers.find_backup(self.group, victim));
        let others =
            eligible.iter().cycle().skip(self.help_cursor % eligible.len()).take(eligible.len());
        let mut helpers = Vec::new();
        for node_id in backups.chain(others.map(|peer| peer.id)) {
            if helpers.len() == offer_count {
                break;
            }
            if !self.open_offers.contains_key(&node_id) && !helpers.contains(&node_id) {
                helpers.push(node_id);
            }
        }
        self.help_cursor += helpers.len();
        // An unavailable driver is the last resort of its own query, in case no peer can reach it.
        let is_stalled = now > self.progressed_at + 2 * OFFER_TIMEOUT;
        if is_stalled
            && !self.open_offers.contains_key(&context.node_id)
            && !context.peers.is_eligible(context.node_id)
        {
            helpers.push(context.node_id);
        }
        for helper in helpers {
            self.send_offer(context, helper, OfferKind::Help);
        }
    }

    /// Returns the stage and the home of the queue whose tasks would wait longest.
    pub(super) fn find_steal_victim(&self, context: &Context) -> Option<(usize, NodeId)> {
        let (index, home, _) =
            self.list_stealable_queues(context).max_by_key(|&(.., wait)| wait)?;
        Some((index, home))
    }

    /// Returns the queues in which waiting costs more than a steal, each with its expected wait.
    fn list_stealable_queues(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (usize, NodeId, Duration)> {
        let is_enabled = context.options.is_enabled(Mechanism::Stealing);
        let stages = self.stages.iter().enumerate().filter(move |_| is_enabled);
        stages.flat_map(move |(index, stage)| {
            stage.queues.iter().filter_map(move |(&home, queue)| {
                let compute_time = stage.estimator.estimate_time(queue.cost);
                let claim_delay = queue.estimate_claim_delay(context.now);
                let wait = claim_delay + compute_time / context.peers.get_thread_count(home);
                let stolen_time = compute_time.min(self.get_max_batch_time()) / 2;
                let threshold = STEAL_MARGIN * self.estimate_help_time(index, stolen_time);
                (wait > threshold).then_some((index, home, wait))
            })
        })
    }

    /// Returns how long another node takes for work that its home computes in `compute_time`.
    fn estimate_help_time(&self, index: usize, compute_time: Duration) -> Duration {
        match self.graph.stages[index].tasks {
            Tasks::Scan(_) if self.is_group_warm => LAST_RESORT_PENALTY,
            Tasks::Scan(_) => COLD_READ_PENALTY + COLD_COMPUTE_FACTOR * compute_time,
            Tasks::Buckets(_) => BUCKET_PENALTY + compute_time,
        }
    }

    /// Returns the batch that has been late longest among those that `worker` is not running.
    pub(super) fn choose_batch_to_copy(
        &self,
        context: &mut Context,
        worker: NodeId,
    ) -> Option<BatchKey> {
        let (key, batch, _) = self
            .list_late_batches(context)
            .filter(|(_, batch, _)| batch.leases.iter().all(|lease| lease.worker != worker))
            .min_by_key(|&(.., late_at)| late_at)?;
        if compute_silent_at(batch) > context.now {
            context.copy_budget.charge_copy();
        }
        Some(key)
    }

    /// Returns the batches that may be copied now, each with the time at which it became late.
    fn list_late_batches(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (BatchKey, &Batch, Instant)> + use<'_> {
        let (now, has_credit) = (context.now, context.copy_budget.has_credit());
        let is_enabled = context.options.is_enabled(Mechanism::Speculation);
        self.batches.iter().filter(move |_| is_enabled).filter_map(move |(&key, batch)| {
            let (index, lease) = (key.0 as usize, batch.leases.last()?);
            let allowed = self.compute_allowed_time(index, batch.cost, lease);
            let overdue_at = lease.granted_at + allowed * batch.leases.len() as u32;
            let silent_at = compute_silent_at(batch);
            let late_at = if has_credit { silent_at.min(overdue_at) } else { silent_at };
            let can_copy =
                self.stages[index].is_runnable && batch.leases.len() < MAX_LEASES_PER_BATCH;
            let is_late = late_at <= now || TestSwitch::DuplicateTasks.is_enabled();
            (can_copy && is_late).then_some((key, batch, late_at))
        })
    }

    /// Returns the time after which an attempt is slow, rather than large or cold.
    fn compute_allowed_time(&self, index: usize, cost: u64, lease: &Lease) -> Duration {
        let estimator = &self.stages[index].estimator;
        let estimate = estimator.estimate_time(cost);
        let Some(latency) = estimator.get_latency() else {
            return UNCALIBRATED_LATENESS_FACTOR * estimate + LONG_SLACK;
        };
        if lease.is_cold {
            LATENESS_FACTOR * latency.max(COLD_COMPUTE_FACTOR * estimate) + LONG_SLACK
        } else if self.priority.class == WorkloadClass::Analyst {
            LATENESS_FACTOR * latency.max(estimate) + LONG_SLACK
        } else {
            LATENESS_FACTOR * latency.max(estimate) + self.estimate_help_time(index, Duration::ZERO)
        }
    }
}

/// Returns when all of the batch's workers will have been silent for too long.
fn compute_silent_at(batch: &Batch) -> Instant {
    let renewals = batch.leases.iter().map(|lease| lease.renewed_at);
    renewals.max().expect("a batch has a lease") + SILENCE_THRESHOLD
}
