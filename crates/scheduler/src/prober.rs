//! Takes the samples that [`Health`] judges, and tells the node's group which nodes to avoid.
//!
//! Each driver could find a slow node by itself, but only by making one query late. In a large
//! cluster that is more queries than p99 allows, so the verdict is sent to all of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_core::NodeId;

use crate::context::Context;
use crate::durable::Request;
use crate::health::{Health, Resource, Traffic};
use crate::isolation::Isolation;
use crate::liveness::{Liveness, SILENCE_TIMEOUT};
use crate::message::ToProber;
use crate::peers::mix_bits;
use crate::window::{SlidingWindow, find_median, find_percentile};
use crate::{Action, Mechanism};

/// A healthy node stops probing this long after its last query, so an idle cluster is silent.
const ACTIVE_PERIOD: Duration = Duration::from_secs(10);
const MEAN_PEER_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has had no timely reply for this long has had about two late ones in a row.
const CONGESTION_TIMEOUT: Duration = Duration::from_millis(250);
/// After a slow read the next probe starts at once.
const STORE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_STORE_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A slow node gets no work that would show its recovery, so it occupies a thread this often.
const CPU_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// An unavailable node repeats its notice well within the period for which it is excluded.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// Under congestion, the slowest links take this multiple of the median round trip.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 8;
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct HealthProber {
    health: Health,
    traffic: Traffic,
    isolation: Isolation,
    /// Of the latest probe of the store.
    store_probe_timeout: Duration,
    /// Of the last one that ended, or [`MAX_STORE_PROBE_TIMEOUT`] if it timed out.
    store_latency: Duration,
    /// The total of [`Traffic`] when the latest probe of the store started.
    store_probe_bytes: u64,
    /// Unlike the samples of `health`, these include those on a saturated link.
    round_trips: SlidingWindow<Duration, 8>,
    /// When a reply was last within the limit, or else when probing started.
    timely_reply_at: Instant,
    started_at: Instant,
    active_until: Instant,
    next_peer_probe_at: Instant,
    /// `None` while a probe is running, like the next field.
    next_store_probe_at: Option<Instant>,
    next_cpu_probe_at: Option<Instant>,
    /// `None` while the group knows this node as available.
    next_notice_at: Option<Instant>,
    /// The nodes that said that this one did not answer. They are told otherwise after a fast probe.
    suspecting_nodes: BTreeSet<NodeId>,
    probe_count: u64,
}

impl HealthProber {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            health: Health::default(),
            traffic: Traffic::new(now),
            isolation: Isolation::default(),
            store_probe_timeout: Duration::ZERO,
            store_latency: Duration::ZERO,
            store_probe_bytes: 0,
            round_trips: SlidingWindow::default(),
            timely_reply_at: now,
            started_at: now,
            active_until: now,
            next_peer_probe_at: now,
            next_store_probe_at: Some(now),
            next_cpu_probe_at: Some(now),
            next_notice_at: None,
            suspecting_nodes: BTreeSet::new(),
            probe_count: 0,
        }
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.health.is_slow()
    }

    pub(crate) fn is_confirmed_slow(&self) -> bool {
        self.health.is_confirmed_slow()
    }

    pub(crate) fn is_isolated(&self) -> bool {
        self.isolation.is_isolated()
    }

    /// Restarts the timeouts after a pause of this node, in which it could hear nothing.
    pub(crate) fn handle_local_pause(&mut self) {
        self.isolation.peers.record_answer();
    }

    pub(crate) fn is_peer_link_slow(&self) -> bool {
        self.health.is_peer_link_slow()
    }

    pub(crate) fn is_store_link_slow(&self) -> bool {
        self.health.is_store_link_slow()
    }

    pub(crate) fn record_traffic(&mut self, transferred_bytes: u64) {
        self.traffic.transferred_bytes = transferred_bytes;
    }

    /// Starts or prolongs probing, because the node has a query.
    pub(crate) fn mark_active(&mut self, context: &mut Context) {
        if !self.is_probing(context.now) {
            context.liveness = Liveness::default();
            self.isolation = Isolation::default();
            (self.next_peer_probe_at, self.timely_reply_at) = (context.now, context.now);
        }
        if context.options.is_enabled(Mechanism::Avoidance) && context.peers.get_member_count() > 1
        {
            self.active_until = context.now + ACTIVE_PERIOD;
        }
    }

    fn is_probing(&self, now: Instant) -> bool {
        now < self.active_until || self.is_slow() || self.is_isolated()
    }

    pub(crate) fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let probe_times = [Some(self.next_peer_probe_at), self.next_store_probe_at];
        let next_probe_at = probe_times.into_iter().flatten().filter(|_| self.is_probing(now));
        next_probe_at.chain(self.next_notice_at).min()
    }

    /// `has_attempts` tells whether the compute threads are being measured already.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context, has_attempts: bool) {
        let now = context.now;
        if !self.is_probing(now) {
            return;
        }
        if self.next_peer_probe_at <= now {
            self.probe_peer(context);
        }
        self.probe_store_if_due(context);
        if !context.liveness.is_suspended(now) {
            self.exclude_silent_peers(context);
            self.isolation.check_timeouts(now);
        }
        let needs_cpu_probe = self.is_slow() || (!has_attempts && self.health.may_be_throttled());
        if needs_cpu_probe && self.next_cpu_probe_at.take_if(|due| *due <= now).is_some() {
            context.emit(Action::ProbeSlowdown);
        }
    }

    /// While the peers are silent, a probe must tell a lost store from a slow one, and soon.
    fn probe_store_if_due(&mut self, context: &mut Context) {
        let now = context.now;
        let are_peers_silent = self.isolation.peers.has_lasted(now, SILENCE_TIMEOUT / 3);
        let min_timeout = if are_peers_silent { SILENCE_TIMEOUT } else { Duration::ZERO };
        let is_urgent = self.store_probe_timeout < min_timeout;
        if self.next_store_probe_at.take_if(|due| *due <= now || is_urgent).is_some() {
            let timeout = self.health.compute_latency_limit(Resource::StoreLink).mul_f32(1.2);
            self.store_probe_timeout = timeout.clamp(min_timeout, MAX_STORE_PROBE_TIMEOUT);
            self.isolation.store.record_probe(now);
            self.store_probe_bytes = self.traffic.transferred_bytes;
            context.call_ledger(Request::Probe { timeout: self.store_probe_timeout });
        }
    }

    /// The group hears of a suspect once. This node excludes it for as long as it is silent.
    fn exclude_silent_peers(&mut self, context: &mut Context) {
        let (now, congestion_delay) = (context.now, context.congestion_delay);
        for peer in context.liveness.take_suspects(now, &context.peers, congestion_delay) {
            if context.peers.is_eligible(peer) && context.peers.suspect(peer, now) {
                metrics::counter!("shoal_suspicions_total").increment(1);
                context.send_to_neighbours(ToProber::Suspect(peer));
                context.send_to_prober(peer, ToProber::Suspect(peer));
            }
        }
        for peer in context.liveness.take_unusable(now, congestion_delay) {
            if context.peers.is_member(peer) {
                context.peers.exclude(peer, now);
                self.send_probe(context, peer, now);
            } else {
                context.liveness.forget_peer(peer);
            }
        }
    }

    fn send_probe(&mut self, context: &mut Context, peer: NodeId, due: Instant) {
        context.liveness.record_request(context.now, peer);
        if !context.peers.is_in_local_zone(peer) {
            self.isolation.peers.record_probe(context.now);
        }
        let (due_after, transferred_bytes) =
            (due - self.started_at, self.traffic.transferred_bytes);
        context.send_to_prober(peer, ToProber::Probe { due_after, transferred_bytes });
    }

    /// The round trip counts from when the probe was due, which includes any time in which the
    /// process was not running. The interval is random so that it matches no CPU quota's period.
    fn probe_peer(&mut self, context: &mut Context) {
        self.probe_count += 1;
        self.traffic.update_peak(context.now);
        self.health.is_needed = !context.peers.can_spare_node(context.node_id);
        let partners = context.peers.list_partners();
        self.health.peer_count = partners.len();
        self.health.domain_count = context.peers.count_partner_domains();
        let index = (context.node_id.0 >> 1) + self.probe_count;
        if let Some(index) = index.checked_rem(partners.len() as u64) {
            self.send_probe(context, partners[index as usize], self.next_peer_probe_at);
        } else {
            self.isolation.peers.record_answer();
        }
        let jitter = 0.5 + mix_bits(index) as f64 / u64::MAX as f64;
        self.next_peer_probe_at = context.now + MEAN_PEER_PROBE_INTERVAL.mul_f64(jitter);
    }

    pub(crate) fn handle_slowdown(&mut self, context: &mut Context, slowdown: f32) {
        self.health.record_slowdown(context.now, slowdown);
        context.loads.local_speed.cpu_slowdown = self.health.get_measurements().get_cpu_slowdown();
        self.next_cpu_probe_at = Some(context.now + CPU_PROBE_INTERVAL);
    }

    pub(crate) fn handle_store_latency(&mut self, now: Instant, latency: Duration) {
        self.store_latency = MAX_STORE_PROBE_TIMEOUT;
        if latency < self.store_probe_timeout {
            self.store_latency = latency;
            self.isolation.store.record_answer();
            self.isolation.record_store_access();
        }
        let is_suspicious = latency > self.health.compute_latency_limit(Resource::StoreLink);
        if !is_suspicious || !self.traffic.was_saturated(self.store_probe_bytes, latency) {
            self.health.record_store_latency(now, latency);
        }
        let is_urgent = is_suspicious && !self.is_slow();
        self.next_store_probe_at = Some(if is_urgent { now } else { now + STORE_PROBE_INTERVAL });
    }

    pub(crate) fn handle_node_lost(&mut self, now: Instant, node_id: NodeId) {
        self.health.forget_peer(now, node_id);
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: ToProber,
    ) {
        let now = context.now;
        match message {
            ToProber::Probe { due_after, transferred_bytes } => {
                let mut measurements = self.health.get_measurements();
                // The sender meets the delay of a saturated link, which this node does not count against
                // itself. It is below the median, because one of two peers may be slow.
                let round_trip = find_percentile(self.round_trips.iter(), 40);
                measurements.include_latency(Resource::PeerLink, round_trip.unwrap_or_default());
                measurements.include_latency(Resource::StoreLink, self.store_latency);
                let is_congested =
                    self.is_probing(now) && now > self.timely_reply_at + CONGESTION_TIMEOUT;
                let reply = ToProber::ProbeReply {
                    due_after,
                    transferred_bytes,
                    measurements,
                    is_congested,
                };
                context.send_to_prober(from, reply);
                // A partner in another group gets no notices.
                if self.next_notice_at.is_some() {
                    context.send_to_prober(from, ToProber::Unavailable);
                }
            }
            ToProber::ProbeReply { due_after, transferred_bytes, measurements, is_congested } => {
                if !context.peers.is_in_local_zone(from) {
                    self.isolation.peers.record_answer();
                    if measurements.get_store_seconds() < MAX_STORE_PROBE_TIMEOUT.as_secs_f32() {
                        self.isolation.record_store_access();
                    }
                }
                let round_trip = (now - self.started_at).saturating_sub(due_after);
                if !context.peers.is_excluded(from) {
                    self.round_trips.push(round_trip);
                }
                let typical = find_median(self.round_trips.iter()).unwrap_or_default();
                context.congestion_delay =
                    (ROUND_TRIPS_PER_TIMEOUT * typical).min(MAX_CONGESTION_DELAY);
                let is_late = round_trip > self.health.compute_latency_limit(Resource::PeerLink);
                let is_busy = is_late && self.traffic.was_saturated(transferred_bytes, round_trip);
                if !is_late {
                    self.timely_reply_at = now;
                }
                // The peer's link explains a late reply as well as this node's would.
                if is_busy || is_late && is_congested {
                    self.health.record_congestion();
                } else {
                    self.health.record_reply(now, from, round_trip, measurements);
                }
                if is_busy || !is_late {
                    self.refute_suspicions(context);
                }
            }
            ToProber::Unavailable => context.peers.exclude(from, now),
            ToProber::Available => context.peers.end_exclusion(from),
            ToProber::Warm => context.peers.set_warm(from, true),
            ToProber::Refutation => context.peers.refute_suspicion(from, now),
            ToProber::Suspect(suspect) if suspect != context.node_id => {
                // A node that can only send finds all others silent.
                if !context.peers.is_excluded(from) {
                    context.peers.suspect(suspect, now);
                }
            }
            ToProber::Suspect(_) => {
                self.mark_active(context);
                if self.suspecting_nodes.is_empty() {
                    self.next_peer_probe_at = now;
                }
                self.suspecting_nodes.insert(from);
            }
        }
    }

    fn refute_suspicions(&mut self, context: &mut Context) {
        let mut receivers = std::mem::take(&mut self.suspecting_nodes);
        if !receivers.is_empty() && self.next_notice_at.is_none() {
            receivers.extend(context.peers.list_notice_receivers(context.now));
            for receiver in receivers {
                context.send_to_prober(receiver, ToProber::Refutation);
            }
        }
    }

    /// Tells the group when this node stops or resumes taking work.
    pub(crate) fn publish_availability(&mut self, context: &mut Context, is_available: bool) {
        if is_available {
            if self.next_notice_at.take().is_some() {
                context.send_to_neighbours(ToProber::Available);
            }
        } else if self.next_notice_at.is_none_or(|due| due <= context.now) {
            self.next_notice_at = Some(context.now + NOTICE_INTERVAL);
            context.send_to_neighbours(ToProber::Unavailable);
        }
    }
}
