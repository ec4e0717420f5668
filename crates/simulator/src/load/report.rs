//! What a run under load measured.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::workload::LOOKUP_TEMPLATE;

/// The figures of the queries that arrived after the warm-up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LoadReport {
    /// Of the admitted dashboard queries.
    pub(super) dashboard_latencies: Vec<Duration>,
    /// Of those without a large shuffle.
    pub(super) light_latencies: Vec<Duration>,
    pub(super) analyst_latencies: Vec<Duration>,
    pub(super) refused_dashboard_count: usize,
    /// The time from the arrival of each of those to its refusal.
    pub(super) refusal_latencies: Vec<Duration>,
    pub(super) lookup_latencies: Vec<Duration>,
    /// The heavy panel's share of `refused_dashboard_count`.
    pub(super) refused_heavy_count: usize,
    /// Of the admitted dashboard queries other than the heavy panel.
    pub(super) ordinary_latencies: Vec<Duration>,
    /// The time from the start of the measurement to the last refusal of a dashboard query.
    pub(super) last_refusal_after: Duration,
    /// The refused and the offered dashboard queries of each template.
    pub(super) template_counts: BTreeMap<u64, (u32, u32)>,
    /// The bytes between nodes.
    pub(super) peer_bytes: u64,
    pub(super) cross_zone_bytes: u64,
    /// The time from the start of the measurement until the last node found itself isolated.
    pub(super) last_withdrawal_after: Duration,
    /// The sum of the nodes' estimates when the arrivals ended, as a share of all threads.
    pub(super) demand: f64,
    pub(super) failed_count: usize,
    /// The warm compute time of the queries that finished before the arrivals ended.
    pub(super) useful_time: Duration,
    pub(super) cpu_time: Duration,
    /// The time of all compute threads while queries arrived.
    pub(super) provisioned_time: Duration,
    pub(super) missed_bytes: u64,
    /// The bytes that each machine has scanned.
    pub(super) scanned_bytes: BTreeMap<usize, u64>,
    pub(super) message_count: usize,
    /// The queries that their client's node passed to a peer.
    pub(super) forwarded_count: usize,
    pub(super) slow_verdict_count: usize,
    /// The verdicts of nodes that had no fault.
    pub(super) false_verdict_count: usize,
}

impl LoadReport {
    pub(super) fn compute_dashboard_p99(&self) -> Duration {
        find_percentile(&self.dashboard_latencies, 99)
    }

    pub(super) fn compute_ordinary_p99(&self) -> Duration {
        find_percentile(&self.ordinary_latencies, 99)
    }

    pub(super) fn compute_cross_zone_share(&self) -> f64 {
        self.cross_zone_bytes as f64 / self.peer_bytes as f64
    }

    /// Returns the highest share of one template's queries that was refused.
    pub(super) fn compute_worst_refused_share(&self) -> f64 {
        let shares = self
            .template_counts
            .values()
            .map(|&(refused, offered)| f64::from(refused) / f64::from(offered.max(1)));
        shares.fold(0.0, f64::max)
    }

    pub(super) fn compute_refused_share(&self, template: u64) -> f64 {
        let (refused, offered) = self.template_counts.get(&template).copied().unwrap_or_default();
        f64::from(refused) / f64::from(offered.max(1))
    }

    /// Returns the most bytes that one machine has scanned, as a multiple of the mean.
    pub(super) fn compute_scan_skew(&self) -> f64 {
        let max_bytes = self.scanned_bytes.values().copied().max().unwrap_or_default();
        (max_bytes * self.scanned_bytes.len() as u64) as f64
            / self.scanned_bytes.values().sum::<u64>() as f64
    }

    pub(super) fn compute_answered_share(&self) -> f64 {
        let answered_count = self.dashboard_latencies.len();
        answered_count as f64 / (answered_count + self.refused_dashboard_count) as f64
    }

    pub(super) fn count_heavy_answers(&self) -> usize {
        self.dashboard_latencies.len() - self.ordinary_latencies.len()
    }

    pub(super) fn compute_goodput(&self) -> f64 {
        self.useful_time.div_duration_f64(self.provisioned_time)
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let admitted_count = self.dashboard_latencies.len();
        write!(
            formatter,
            "p50_ms={} p99_ms={} light_p99_ms={} analyst_p99_ms={} refused_percent={:.1} failed={} \
             goodput_percent={:.0} cpu_percent={:.1} missed_gigabytes={:.1} messages_per_query={} \
             slow_verdicts={} false_verdicts={} ordinary_p99_ms={} ordinary_refused={} heavy_refused={} \
             last_refusal_ms={} worst_template_refused_percent={:.0} cross_zone_percent={:.1} last_withdrawal_ms={} \
             demand_percent={:.0} lookup_refused_percent={:.1} scan_skew={:.2} \
             lookup_p50_ms={} refusal_p50_ms={} heavy_answered={} forwarded_percent={:.1}",
            find_percentile(&self.dashboard_latencies, 50).as_millis(),
            self.compute_dashboard_p99().as_millis(),
            find_percentile(&self.light_latencies, 99).as_millis(),
            find_percentile(&self.analyst_latencies, 99).as_millis(),
            100.0 * (1.0 - self.compute_answered_share()),
            self.failed_count,
            100.0 * self.compute_goodput(),
            100.0 * self.cpu_time.div_duration_f64(self.provisioned_time),
            self.missed_bytes as f64 / 1e9,
            self.message_count / (admitted_count + self.analyst_latencies.len()).max(1),
            self.slow_verdict_count,
            self.false_verdict_count,
            self.compute_ordinary_p99().as_millis(),
            self.refused_dashboard_count - self.refused_heavy_count,
            self.refused_heavy_count,
            self.last_refusal_after.as_millis(),
            100.0 * self.compute_worst_refused_share(),
            100.0 * self.compute_cross_zone_share(),
            self.last_withdrawal_after.as_millis(),
            100.0 * self.demand,
            100.0 * self.compute_refused_share(LOOKUP_TEMPLATE),
            self.compute_scan_skew(),
            find_percentile(&self.lookup_latencies, 50).as_millis(),
            find_percentile(&self.refusal_latencies, 50).as_millis(),
            self.count_heavy_answers(),
            100.0 * self.forwarded_count as f64
                / (admitted_count + self.refused_dashboard_count + self.analyst_latencies.len())
                    as f64,
        )
    }
}

pub(super) fn find_percentile(latencies: &[Duration], percent: usize) -> Duration {
    let mut sorted = latencies.to_vec();
    sorted.sort_unstable();
    sorted.get(sorted.len() * percent / 100).copied().unwrap_or_default()
}
