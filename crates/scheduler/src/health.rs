//! Judges whether this node is much slower than its peers.
//!
//! A node measures three resources in ways that do not depend on its queries, so that any two nodes
//! can be compared. The verdict is relative: if every node is slow, none is.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_core::NodeId;

use crate::peers::PARTNER_COUNT;
use crate::window::{SlidingWindow, find_percentile};

/// A measurement is the median of this many samples, so one pause or one stall changes nothing.
const SAMPLE_COUNT: usize = 5;
/// A slow node recovers below this share of each limit. The gap keeps it from alternating.
const RECOVERY_SHARE: f32 = 0.7;
/// Long enough for the probes of a slow node to replace its samples.
const MIN_SLOW_PERIOD: Duration = Duration::from_secs(2);
/// A node that turns slow again soon after it recovers is slow only under load, and each return
/// delays some queries. So its period doubles, at most this many times.
const MAX_RELAPSE_COUNT: u32 = 4;
const RELAPSE_INTERVAL: Duration = Duration::from_secs(10);
/// About half of the time for which a short CPU quota stops a process.
const THROTTLED_SECONDS: f32 = 0.007;

/// A link is saturated at this share of its peak throughput, and at least at the next value.
const SATURATION_SHARE: f64 = 0.25;
const MIN_SATURATED_BYTES_PER_SECOND: f64 = 16e6;
/// Transfers are counted when they end, so a shorter period would show more than the link can carry.
const PEAK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    /// The time that compute threads hold work, divided by the CPU time that they get for it.
    Cpu,
    /// The seconds from when a probe of a peer is due until its reply is handled.
    PeerLink,
    /// The seconds that a small read takes.
    StoreLink,
}

impl Resource {
    const ALL: [Self; 3] = [Self::Cpu, Self::PeerLink, Self::StoreLink];

    /// Returns the highest healthy measurement, given that of a typical peer. A latency below the
    /// minimum costs a query less than avoiding the node would.
    fn compute_limit(self, typical: f32) -> f32 {
        match self {
            Self::Cpu => 3.0 * typical.max(1.0),
            Self::PeerLink => (5.0 * typical).max(0.030),
            Self::StoreLink => (4.0 * typical).max(0.150),
        }
    }
}

/// One node's measurement of each [`Resource`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurements([f32; 3]);

impl Measurements {
    /// Raises the measurement of the link `resource` to `latency`.
    pub(crate) fn include_latency(&mut self, resource: Resource, latency: Duration) {
        let seconds = &mut self.0[resource as usize];
        *seconds = seconds.max(latency.as_secs_f32());
    }

    pub(crate) fn get_cpu_slowdown(&self) -> f32 {
        self.0[Resource::Cpu as usize]
    }

    pub(crate) fn get_store_seconds(&self) -> f32 {
        self.0[Resource::StoreLink as usize]
    }
}

/// Tells a busy link from a slow one: both delay probes, but only the first does work meanwhile.
pub(crate) struct Traffic {
    pub(crate) transferred_bytes: u64,
    /// The time and the total of the last sample of the peak.
    last_sample: (Instant, u64),
    peak_bytes_per_second: f64,
}

impl Traffic {
    pub(crate) fn new(now: Instant) -> Self {
        Self { transferred_bytes: 0, last_sample: (now, 0), peak_bytes_per_second: 0.0 }
    }

    pub(crate) fn update_peak(&mut self, now: Instant) {
        let (time, earlier_bytes) = self.last_sample;
        if now >= time + PEAK_PERIOD {
            self.last_sample = (now, self.transferred_bytes);
            let throughput = self.measure_throughput(earlier_bytes, now - time);
            self.peak_bytes_per_second = self.peak_bytes_per_second.max(throughput);
        }
    }

    /// Judges the last `duration`, at whose start the total was `earlier_bytes`.
    pub(crate) fn was_saturated(&self, earlier_bytes: u64, duration: Duration) -> bool {
        self.measure_throughput(earlier_bytes, duration)
            > MIN_SATURATED_BYTES_PER_SECOND.max(SATURATION_SHARE * self.peak_bytes_per_second)
    }

    fn measure_throughput(&self, earlier_bytes: u64, duration: Duration) -> f64 {
        self.transferred_bytes.saturating_sub(earlier_bytes) as f64 / duration.as_secs_f64()
    }
}

#[derive(Clone, Copy)]
struct ProbeReply {
    peer: NodeId,
    round_trip_seconds: f32,
    /// Whether that was over the limit at its time. The limit falls when congestion ends.
    was_late: bool,
    measurements: Measurements,
}

#[derive(Default)]
pub(crate) struct Health {
    slowdowns: SlidingWindow<f32, SAMPLE_COUNT>,
    store_latencies: SlidingWindow<f32, SAMPLE_COUNT>,
    /// As few as possible of each peer, so that a slow peer does not look like a slow link.
    replies: SlidingWindow<ProbeReply, PARTNER_COUNT>,
    measurements: Measurements,
    slow_since: Option<Instant>,
    /// See [`Self::is_confirmed_slow`].
    is_confirmed: bool,
    recovered_at: Option<Instant>,
    relapse_count: u32,
    /// Set while many peers are excluded. The cause is then hardly this node, and it must not add
    /// its own tasks to theirs.
    pub(crate) is_needed: bool,
    /// The number of peers that are probed in turn.
    pub(crate) peer_count: usize,
    /// The number of their failure domains.
    pub(crate) domain_count: usize,
}

impl Health {
    pub(crate) fn get_measurements(&self) -> Measurements {
        self.measurements
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.slow_since.is_some()
    }

    /// Like [`Self::is_slow`], once the cause cannot be a slowdown of the store for all nodes. The
    /// first nodes to measure one find their peers' last measurements still normal.
    pub(crate) fn is_confirmed_slow(&self) -> bool {
        self.is_slow() && self.is_confirmed
    }

    pub(crate) fn is_peer_link_slow(&self) -> bool {
        self.exceeds_limit(Resource::PeerLink, 1.0)
    }

    pub(crate) fn is_store_link_slow(&self) -> bool {
        self.exceeds_limit(Resource::StoreLink, 1.0)
    }

    pub(crate) fn record_slowdown(&mut self, now: Instant, slowdown: f32) {
        self.slowdowns.push(slowdown);
        self.update_verdict(now);
    }

    pub(crate) fn record_store_latency(&mut self, now: Instant, latency: Duration) {
        self.store_latencies.push(latency.as_secs_f32());
        self.update_verdict(now);
    }

    pub(crate) fn record_reply(
        &mut self,
        now: Instant,
        peer: NodeId,
        round_trip: Duration,
        measurements: Measurements,
    ) {
        // With one peer, a slow link cannot be attributed to either end.
        let max_count =
            if self.peer_count > 1 { SAMPLE_COUNT.div_ceil(self.peer_count) } else { 1 };
        let mut count = self.replies.iter().filter(|reply| reply.peer == peer).count() + 1;
        self.replies.retain(|reply| {
            let is_excess = reply.peer == peer && count > max_count;
            count -= usize::from(is_excess);
            !is_excess
        });
        let limit = self.compute_latency_limit(Resource::PeerLink);
        self.replies.push(ProbeReply {
            peer,
            round_trip_seconds: round_trip.as_secs_f32(),
            was_late: round_trip > limit.mul_f32(self.get_limit_share()),
            measurements,
        });
        self.update_verdict(now);
    }

    /// Notes a late reply that congestion explains. The late ones around it probably have that cause too.
    pub(crate) fn record_congestion(&mut self) {
        if !self.is_slow() {
            self.replies.retain(|reply| !reply.was_late);
        }
    }

    pub(crate) fn forget_peer(&mut self, now: Instant, peer: NodeId) {
        self.replies.retain(|reply| reply.peer != peer);
        self.update_verdict(now);
    }

    /// Returns whether probes are late by less than a slow link would explain. A process that is
    /// throttled but has little work shows no other symptom.
    pub(crate) fn may_be_throttled(&self) -> bool {
        self.find_typical(Resource::PeerLink).is_some_and(|typical| {
            summarize_samples(self.list_round_trips(), 50) > THROTTLED_SECONDS.max(5.0 * typical)
        })
    }

    /// Returns the highest healthy latency of a link.
    pub(crate) fn compute_latency_limit(&self, resource: Resource) -> Duration {
        let typical = self.find_typical(resource).unwrap_or_default();
        Duration::from_secs_f32(resource.compute_limit(typical))
    }

    fn find_typical(&self, resource: Resource) -> Option<f32> {
        let measurements = self.replies.iter().map(|reply| reply.measurements.0[resource as usize]);
        // A peer that has too few samples reports zero, which for a link says nothing.
        let known = measurements.filter(|&value| value > 0.0 || resource == Resource::Cpu);
        // Above the median, so that a slowdown of the whole cluster is recognised early.
        find_percentile(known, 67)
    }

    /// Returns the value by which this node judges itself. Congestion delays some probes of many
    /// nodes at once, whereas a slow link delays every probe of one.
    fn find_evidence(&self, resource: Resource) -> f32 {
        match resource {
            Resource::PeerLink => {
                let late_replies = self.replies.iter().take_while(|reply| reply.was_late);
                summarize_samples(late_replies.map(|reply| reply.round_trip_seconds), 0)
            }
            Resource::Cpu | Resource::StoreLink => self.measurements.0[resource as usize],
        }
    }

    fn list_round_trips(&self) -> impl Iterator<Item = f32> {
        self.replies.iter().map(|reply| reply.round_trip_seconds)
    }

    fn get_limit_share(&self) -> f32 {
        if self.is_slow() { RECOVERY_SHARE } else { 1.0 }
    }

    fn exceeds_limit(&self, resource: Resource, share: f32) -> bool {
        self.find_typical(resource).is_some_and(|typical| {
            self.find_evidence(resource) > share * resource.compute_limit(typical)
        })
    }

    fn update_verdict(&mut self, now: Instant) {
        self.measurements = Measurements([
            summarize_samples(self.slowdowns.iter(), 50),
            // One slow peer or zone of two would move the median.
            summarize_samples(
                self.list_round_trips(),
                if self.domain_count == 2 { 25 } else { 50 },
            ),
            summarize_samples(self.store_latencies.iter(), 50),
        ]);
        let share = self.get_limit_share();
        let slow_resource =
            Resource::ALL.into_iter().find(|&resource| self.exceeds_limit(resource, share));
        let has_lasted = self.slow_since.is_some_and(|since| now >= since + MIN_SLOW_PERIOD);
        self.is_confirmed = self.is_confirmed_slow()
            || slow_resource.is_some_and(|it| it != Resource::StoreLink || has_lasted);
        match (slow_resource, self.slow_since) {
            (Some(resource), None) if !self.is_needed => {
                let measurement = self.find_evidence(resource);
                tracing::warn!(?resource, measurement, "this node is much slower than its peers");
                metrics::counter!("shoal_node_slow_periods_total").increment(1);
                self.slow_since = Some(now);
                let is_relapse =
                    self.recovered_at.is_some_and(|time| now < time + RELAPSE_INTERVAL);
                self.relapse_count =
                    if is_relapse { MAX_RELAPSE_COUNT.min(self.relapse_count + 1) } else { 0 };
            }
            (None, Some(since)) if now >= since + MIN_SLOW_PERIOD * (1 << self.relapse_count) => {
                tracing::info!("this node is no longer slow");
                (self.slow_since, self.recovered_at) = (None, Some(now));
            }
            _ => return,
        }
        metrics::gauge!("shoal_node_slow").set(u8::from(self.is_slow()));
    }
}

/// Returns a percentile of the newest samples. Missing samples count as healthy.
fn summarize_samples(samples: impl Iterator<Item = f32>, percent: usize) -> f32 {
    let samples = samples.chain(std::iter::repeat(0.0)).take(SAMPLE_COUNT);
    find_percentile(samples, percent).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::get_start_time;

    const HEALTHY: Measurements = Measurements([1.0, 0.001, 0.030]);
    const FAST: Duration = Duration::from_millis(1);
    const SLOW: Duration = Duration::from_millis(300);

    fn create_health(peer_measurements: Measurements) -> Health {
        let mut health = Health::default();
        for index in 0..6 {
            health.record_reply(get_start_time(), NodeId(index), FAST, peer_measurements);
        }
        health
    }

    /// The samples are a second apart.
    fn judge_cpu(peer_slowdown: f32, slowdowns: &[f32]) -> bool {
        let mut health = create_health(Measurements([peer_slowdown, 0.001, 0.030]));
        for (&slowdown, seconds) in slowdowns.iter().zip(0..) {
            health.record_slowdown(get_start_time() + Duration::from_secs(seconds), slowdown);
        }
        health.is_slow()
    }

    #[test]
    fn node_is_slow_only_against_faster_peers() {
        assert!(judge_cpu(1.0, &[10.0; 3]));
        assert!(!judge_cpu(8.0, &[10.0; 3]));
    }

    #[test]
    fn two_pauses_do_not_make_a_node_slow() {
        assert!(!judge_cpu(1.0, &[50.0, 1.0, 50.0, 1.0]));
    }

    #[test]
    fn slow_node_recovers_below_a_lower_threshold() {
        assert!(judge_cpu(1.0, &[10.0, 10.0, 10.0, 2.5, 2.5, 2.5]));
        assert!(!judge_cpu(1.0, &[10.0, 10.0, 10.0, 1.5, 1.5, 1.5]));
    }

    #[test]
    fn relapse_doubles_the_slow_period() {
        let slowdowns = [[10.0; 3], [1.0; 3], [10.0; 3], [1.0; 3], [1.0; 3]].concat();
        assert!(judge_cpu(1.0, &slowdowns[..12]));
        assert!(!judge_cpu(1.0, &slowdowns[..13]));
    }

    #[test]
    fn peer_link_is_slow_only_if_five_peers_answer_late() {
        let mut health = create_health(HEALTHY);
        (0..5).for_each(|_| health.record_reply(get_start_time(), NodeId(0), SLOW, HEALTHY));
        assert!(!health.is_slow());
        (1..4)
            .for_each(|index| health.record_reply(get_start_time(), NodeId(index), SLOW, HEALTHY));
        assert!(!health.is_slow());
        health.record_reply(get_start_time(), NodeId(4), SLOW, HEALTHY);
        assert!(health.is_slow());
    }

    #[test]
    fn node_with_two_peers_finds_its_link_slow_only_if_both_answer_late() {
        for (round_trips, expected) in [([SLOW, SLOW], true), ([SLOW, FAST], false)] {
            let mut health = Health { peer_count: 2, ..Health::default() };
            for index in [0, 1].repeat(4) {
                health.record_reply(
                    get_start_time(),
                    NodeId(index as u64),
                    round_trips[index],
                    HEALTHY,
                );
            }
            assert_eq!(health.is_slow(), expected);
        }
    }

    #[test]
    fn store_link_is_not_slow_if_the_store_is() {
        for (peer_latency, expected) in [(0.030, true), (0.250, false)] {
            let mut health = create_health(Measurements([1.0, 0.001, peer_latency]));
            (0..3).for_each(|_| health.record_store_latency(get_start_time(), SLOW));
            assert_eq!(health.is_slow(), expected);
        }
    }
}
