//! Decides what idle nodes may steal or copy, and wakes a few of them when there is any.
//!
//! A node that finds nothing does not ask again. It sleeps until a driver sends it an offer, so
//! claim traffic follows the work, and not the number of idle nodes.

use std::time::{Duration, Instant};

use shoal_core::{NodeId, Tasks, WorkloadClass};

use super::stage::HomeQueue;
use super::{Batch, BatchKey, LeaseTable};
use crate::context::Context;
use crate::message::OfferKind;
use crate::worker::RENEWAL_INTERVAL;

/// What a thief loses by reading a scan task's file from the store instead of the home's cache.
const COLD_READ_PENALTY: Duration = Duration::from_millis(60);
/// A bucket's inputs are as near to a thief as to its home, so a steal costs only its messages.
const BUCKET_STEAL_PENALTY: Duration = Duration::from_millis(20);

/// An attempt is late after this multiple of its expected time, plus the slack of its class.
const LATENESS_FACTOR: u32 = 3;
/// The multiple that applies while no batch of the stage has finished.
const UNCALIBRATED_LATENESS_FACTOR: u32 = 20;
const DASHBOARD_SLACK: Duration = Duration::from_millis(50);
/// Also the slack of an uncalibrated stage, whose first batches may all be reading cold files.
const ANALYST_SLACK: Duration = Duration::from_millis(300);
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

    pub(super) fn earn(&mut self) {
        self.credit = Self::MAX_CREDIT.min(self.credit + 1);
    }

    fn can_spend(&self) -> bool {
        self.credit >= Self::LEASES_PER_COPY
    }

    fn spend(&mut self) {
        self.credit = self.credit.saturating_sub(Self::LEASES_PER_COPY);
    }
}

impl LeaseTable {
    /// Offers stealable tasks and late batches to nodes that may be idle.
    pub(super) fn request_help(&mut self, context: &mut Context) {
        let now = context.now;
        self.open_offers.retain(|_, (_, confirmed_at)| now < *confirmed_at + OFFER_TIMEOUT);
        let waiting_homes: Vec<_> =
            self.list_stealable_queues(context).map(|(_, home, _)| home).collect();
        for &home in &waiting_homes {
            if !self.open_offers.contains_key(&home) {
                self.send_offer(context, home, OfferKind::Home);
            }
        }

        let late_workers =
            self.list_late_batches(context).map(|(_, batch, _)| batch.leases[0].worker);
        let victims: Vec<_> = late_workers.chain(waiting_homes).collect();
        self.needs_help = !victims.is_empty();
        let open_count =
            self.open_offers.values().filter(|(kind, _)| *kind == OfferKind::Help).count();
        let offer_count =
            (victims.len() * OFFERS_PER_VICTIM).min(MAX_HELP_OFFERS).saturating_sub(open_count);

        let eligible = context.peers.get_eligible();
        let backups = victims.iter().filter_map(|&victim| context.peers.find_backup(victim));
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
        let is_stalled = self.needs_help && now > self.progressed_at + 2 * OFFER_TIMEOUT;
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
        self.stages.iter().enumerate().flat_map(move |(index, stage)| {
            let penalty = match self.graph.stages[index].tasks {
                Tasks::Scan(_) => COLD_READ_PENALTY,
                Tasks::Buckets(_) => BUCKET_STEAL_PENALTY,
            };
            stage.queues.iter().filter_map(move |(&home, HomeQueue { cost, served_at, .. })| {
                let backlog =
                    stage.estimator.estimate_time(*cost) / context.peers.get_thread_count(home);
                // A home that has not claimed for some time is expected to take as long again.
                let wait = backlog.max(context.now - *served_at);
                (wait > penalty).then_some((index, home, wait))
            })
        })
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
            context.copy_budget.spend();
        }
        Some(key)
    }

    /// Returns the batches that may be copied now, each with the time at which it became late.
    fn list_late_batches(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (BatchKey, &Batch, Instant)> + use<'_> {
        let (now, can_spend) = (context.now, context.copy_budget.can_spend());
        self.batches.iter().filter_map(move |(&key, batch)| {
            let stage = &self.stages[key.0 as usize];
            let estimate = stage.estimator.estimate_time(batch.cost);
            let allowed = match (stage.estimator.get_latency(), self.priority.class) {
                (None, _) => UNCALIBRATED_LATENESS_FACTOR * estimate + ANALYST_SLACK,
                (Some(latency), WorkloadClass::Analyst) => {
                    LATENESS_FACTOR * estimate.max(latency) + ANALYST_SLACK
                }
                (Some(latency), WorkloadClass::Dashboard) => {
                    LATENESS_FACTOR * estimate.max(latency) + DASHBOARD_SLACK
                }
            };
            let overdue_at = batch.leases.last()?.granted_at + allowed * batch.leases.len() as u32;
            let silent_at = compute_silent_at(batch);
            let late_at = if can_spend { silent_at.min(overdue_at) } else { silent_at };
            let can_copy = stage.is_runnable && batch.leases.len() < MAX_LEASES_PER_BATCH;
            (can_copy && late_at <= now).then_some((key, batch, late_at))
        })
    }
}

/// Returns when all of the batch's workers will have been silent for too long.
fn compute_silent_at(batch: &Batch) -> Instant {
    let renewals = batch.leases.iter().map(|lease| lease.renewed_at);
    renewals.max().expect("a batch has a lease") + SILENCE_THRESHOLD
}
