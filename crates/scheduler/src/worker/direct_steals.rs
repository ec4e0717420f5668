//! An experiment: steals directly from peers.
//!
//! A worker claims all of a dashboard's home tasks at once, and keeps the batches in a backlog. An
//! idle worker polls its neighbours, and one whose backlog is long passes it a lease. The driver
//! learns the new holder from its renewals. A peer that does not reply is left to the lease table.

use super::*;
use crate::Mechanism;
use crate::message::ToPeer;
use crate::peers::mix_bits;

/// More batches than a home has of one stage.
pub(super) const EAGER_BATCH_COUNT: u32 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// As in the lease table: twice a cold read, plus the decoding.
const STEAL_THRESHOLD: Duration = Duration::from_millis(300);
const COLD_COMPUTE_FACTOR: u32 = 5;

#[derive(Default)]
pub(super) struct Backlog {
    pub(super) leases: BTreeMap<(OfferKey, AttemptId), (GrantedLease, Instant)>,
    pub(super) next_poll_at: Option<Instant>,
    poll_count: u64,
}

pub(super) fn is_eager(context: &Context, class: WorkloadClass) -> bool {
    class == WorkloadClass::Dashboard && context.options.is_enabled(Mechanism::DirectStealing)
}

impl Worker {
    pub(super) fn start_backlog(&mut self, context: &mut Context) {
        while let Some((&(key, _), _)) = self.backlog.leases.first_key_value() {
            let occupancy = self.measure_occupancy(context.now);
            if compute_room(self.thread_count, &occupancy, key.priority, OfferKind::Home).0 == 0 {
                return;
            }
            let (_, (lease, _)) = self.backlog.leases.pop_first().expect("it has a first entry");
            self.start_attempt(context, key, lease);
        }
    }

    fn is_idle_for_dashboards(&self) -> bool {
        let attempts = self.attempts.values();
        let count = attempts.filter(|it| it.priority.class == WorkloadClass::Dashboard).count();
        self.backlog.leases.is_empty() && count < self.thread_count as usize
    }

    pub(super) fn maintain_backlog(&mut self, context: &mut Context) {
        let now = context.now;
        if self.backlog.next_poll_at.take_if(|due| *due <= now).is_none() {
            return;
        }
        self.backlog.next_poll_at = (!self.queries.is_empty()).then_some(now + POLL_INTERVAL);
        for (&(key, attempt_id), (_, renewed_at)) in &mut self.backlog.leases {
            if now >= *renewed_at + RENEWAL_INTERVAL {
                *renewed_at = now;
                let renewal = Renewal { attempt_id, is_loading: false, is_queued: true };
                context.send(key.driver, key.query_id, ToDriver::Renew(vec![renewal]));
            }
        }
        let neighbours = context.peers.list_neighbours();
        if self.is_idle_for_dashboards()
            && context.peers.is_eligible(context.node_id)
            && !neighbours.is_empty()
        {
            self.backlog.poll_count += 1;
            let index = mix_bits(context.node_id.0 ^ self.backlog.poll_count) as usize;
            metrics::counter!("shoal_direct_steal_requests_total").increment(1);
            context.send_to_peer(neighbours[index % neighbours.len()], ToPeer::RequestSteal);
        }
    }

    pub(crate) fn handle_peer_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: ToPeer,
    ) {
        match message {
            ToPeer::RequestSteal => self.transfer_lease(context, from),
            ToPeer::Transfer { query_id, label, fragment, lease } => {
                let (attempt_id, driver) = (lease.attempt_id, lease.attempt_id.driver);
                // Without the query, the lease expires.
                let Some(query) = self.queries.get_mut(&query_id) else { return };
                if query.stolen_attempts.contains(&attempt_id) {
                    return;
                }
                query.stolen_attempts.push(attempt_id);
                query.fragments.insert(lease.stage, fragment);
                let renewal = Renewal { attempt_id, is_loading: true, is_queued: true };
                context.send(driver, query_id, ToDriver::Renew(vec![renewal]));
                let key = OfferKey { priority: label.priority, query_id, driver };
                self.start_attempt(context, key, *lease);
            }
        }
    }

    /// Gives `thief` the first batch that would wait longer than a steal takes.
    fn transfer_lease(&mut self, context: &mut Context, thief: NodeId) {
        let query_time = self.get_dashboard_queue().estimate_compute_time(1);
        let threshold = STEAL_THRESHOLD + COLD_COMPUTE_FACTOR * query_time;
        let (mut wait, mut previous) = (Duration::ZERO, None);
        let chosen = self.backlog.leases.keys().copied().find(|(key, _)| {
            if previous.replace(key.query_id) != Some(key.query_id) {
                wait += query_time;
            }
            wait > threshold
        });
        let Some(((key, _), (lease, _))) =
            chosen.and_then(|it| self.backlog.leases.remove_entry(&it))
        else {
            return;
        };
        let query = &self.queries[&key.query_id];
        let (label, fragment) = (query.label, query.fragments[&lease.stage].clone());
        let lease = Box::new(lease);
        context.send_to_peer(
            thief,
            ToPeer::Transfer { query_id: key.query_id, label, fragment, lease },
        );
    }
}
