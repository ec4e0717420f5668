//! Latency and outcomes over time, in a form that can be merged across nodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_core::WorkloadClass;

use crate::causes::TimeBreakdown;
use crate::error_causes::ErrorCause;
use crate::record::RecordState;

/// The Prometheus histogram of the time from the arrival of a statement to its durable manifest.
pub const LATENCY_METRIC: &str = "shoal_query_duration_seconds";
/// The upper bounds of the buckets of [`LATENCY_METRIC`].
pub const LATENCY_BUCKETS_SECONDS: &[f64] = &[
    0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 30.0,
    60.0, 300.0, 1800.0,
];

/// The ratio of a bucket's bounds. A quantile is its bucket's upper bound, so up to 2% too high.
const BUCKET_RATIO: f64 = 1.02;

/// The resolution of a [`LatencySeries`].
pub(crate) const INTERVAL_MICROS: u64 = 10_000_000;
pub(crate) const MINUTE_MICROS: u64 = 60_000_000;
/// How long the cluster remembers a finished query, memory permitting.
pub(crate) const RETENTION_MICROS: u64 = 60 * MINUTE_MICROS;

/// The queries that ended, by the Unix time at which their interval starts and by class.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatencySeries(BTreeMap<(u64, WorkloadClass), Histogram>);

/// A histogram of the latencies that clients saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Latencies {
    /// The number of successful queries, by the logarithm of their latency in microseconds.
    counts: BTreeMap<u16, u32>,
    /// The same for the queries that failed, or that were cancelled or abandoned.
    error_counts: BTreeMap<u16, u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Histogram {
    latencies: Latencies,
    breakdown: TimeBreakdown,
    cause_counts: BTreeMap<ErrorCause, u32>,
    abandonment_count: u32,
    failure_count: u32,
    refusal_count: u32,
    cancellation_count: u32,
    takeover_count: u32,
}

/// The queries of one class that ended in one period.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct PeriodSummary {
    /// Unix time.
    pub(crate) start_micros: u64,
    pub(crate) workload_class: WorkloadClass,
    pub(crate) success_count: u32,
    /// Includes the statements that were rejected.
    pub(crate) failure_count: u32,
    /// The number of busy errors.
    pub(crate) refusal_count: u32,
    pub(crate) cancellation_count: u32,
    /// The statements whose clients disconnected before the outcome.
    pub(crate) abandonment_count: u32,
    /// The successful queries that had several drivers. The clients of a dead one got an error.
    pub(crate) takeover_count: u32,
    /// Errors after a long wait raise the quantiles, and quick ones do not lower them.
    pub(crate) p50_micros: Option<u64>,
    pub(crate) p99_micros: Option<u64>,
    /// The failed, refused and cancelled statements.
    #[serde(skip)]
    pub(crate) cause_counts: BTreeMap<ErrorCause, u32>,
}

impl PeriodSummary {
    pub(crate) fn count_queries(&self) -> u32 {
        let error_count = self.failure_count + self.refusal_count + self.cancellation_count;
        self.success_count + error_count + self.abandonment_count
    }
}

impl Latencies {
    /// A refusal or a running query has no latency.
    pub(crate) fn add_latency(&mut self, state: RecordState, elapsed_micros: u64) {
        let counts = match state {
            RecordState::Succeeded => &mut self.counts,
            RecordState::Refused | RecordState::Running => return,
            _ => &mut self.error_counts,
        };
        let bucket = (elapsed_micros as f64).log(BUCKET_RATIO).ceil() as u16;
        *counts.entry(bucket).or_default() += 1;
    }

    pub(crate) fn add_latencies(&mut self, other: &Self) {
        add_counts(&mut self.counts, &other.counts);
        add_counts(&mut self.error_counts, &other.error_counts);
    }

    /// Errors after a long wait raise the result, and quick ones do not lower it.
    pub(crate) fn find_quantile(&self, percent: u64) -> Option<u64> {
        let mut all_counts = self.counts.clone();
        add_counts(&mut all_counts, &self.error_counts);
        let buckets = [&self.counts, &all_counts].into_iter().filter_map(|counts| {
            find_percentile(counts.iter().map(|(&bucket, &count)| (bucket.into(), count)), percent)
        });
        buckets.max().map(|bucket| BUCKET_RATIO.powi(bucket as i32).round() as u64)
    }
}

impl LatencySeries {
    /// Counts a query that ended in `state` at the Unix time `now_micros`.
    pub(crate) fn add_query(
        &mut self,
        now_micros: u64,
        class: WorkloadClass,
        state: RecordState,
        elapsed_micros: u64,
    ) {
        let histogram = self.get_histogram(now_micros, class);
        histogram.latencies.add_latency(state, elapsed_micros);
        match state {
            RecordState::Failed | RecordState::Rejected => histogram.failure_count += 1,
            RecordState::Refused => histogram.refusal_count += 1,
            RecordState::Cancelled => histogram.cancellation_count += 1,
            RecordState::Abandoned => histogram.abandonment_count += 1,
            RecordState::Succeeded | RecordState::Running | RecordState::Planning => {}
        }
    }

    /// Adds the `cause` of an error that [`Self::add_query`] has counted.
    pub(crate) fn add_cause(&mut self, now_micros: u64, class: WorkloadClass, cause: ErrorCause) {
        *self.get_histogram(now_micros, class).cause_counts.entry(cause).or_default() += 1;
    }

    /// Adds the critical path of a query that ended at the Unix time `now_micros`.
    pub(crate) fn add_breakdown(
        &mut self,
        now_micros: u64,
        class: WorkloadClass,
        breakdown: TimeBreakdown,
    ) {
        self.get_histogram(now_micros, class).breakdown += breakdown;
    }

    /// Returns the sum over the intervals from the Unix time `start_micros`.
    pub(crate) fn sum_breakdowns(&self, start_micros: u64, class: WorkloadClass) -> TimeBreakdown {
        let mut sum = TimeBreakdown::default();
        for (&(start, interval_class), histogram) in &self.0 {
            if start >= start_micros && interval_class == class {
                sum += histogram.breakdown;
            }
        }
        sum
    }

    /// Notes that a query which succeeded at the Unix time `now_micros` had several drivers.
    pub(crate) fn add_takeover(&mut self, now_micros: u64, class: WorkloadClass) {
        self.get_histogram(now_micros, class).takeover_count += 1;
    }

    fn get_histogram(&mut self, unix_micros: u64, class: WorkloadClass) -> &mut Histogram {
        self.0.entry((round_down(unix_micros, INTERVAL_MICROS), class)).or_default()
    }

    pub(crate) fn remove_expired(&mut self, now_micros: u64) {
        let is_expired = |&(start, _): &(u64, _)| start + RETENTION_MICROS < now_micros;
        while self.0.keys().next().is_some_and(is_expired) {
            self.0.pop_first();
        }
    }

    /// Returns the interval that contains `unix_micros`, and the later ones.
    pub(crate) fn copy_since(&self, unix_micros: u64) -> Self {
        let intervals = self.0.iter().rev();
        let recent = intervals.take_while(|((start, _), _)| start + INTERVAL_MICROS > unix_micros);
        Self(recent.map(|(&key, histogram)| (key, histogram.clone())).collect())
    }

    /// Adds the queries of another node.
    pub(crate) fn add_series(&mut self, other: &Self) {
        for (&key, histogram) in &other.0 {
            self.0.entry(key).or_default().add_histogram(histogram);
        }
    }

    /// Merges an older or a newer copy of the same node's series.
    pub(crate) fn merge_copy(&mut self, copy: Self) {
        for (key, histogram) in copy.0 {
            let current = self.0.entry(key).or_default();
            if histogram.count_queries() > current.count_queries() {
                *current = histogram;
            }
        }
    }

    /// `get_period_start` maps the start of each interval to that of the period which it belongs to.
    pub(crate) fn summarize_periods(
        &self,
        get_period_start: impl Fn(u64) -> Option<u64>,
    ) -> Vec<PeriodSummary> {
        let mut periods = BTreeMap::<_, Histogram>::new();
        for (&(start, class), histogram) in &self.0 {
            if let Some(period_start) = get_period_start(start) {
                periods.entry((period_start, class)).or_default().add_histogram(histogram);
            }
        }
        periods.iter().map(|(&(start, class), it)| it.create_summary(start, class)).collect()
    }
}

impl Histogram {
    fn add_histogram(&mut self, other: &Self) {
        self.failure_count += other.failure_count;
        self.refusal_count += other.refusal_count;
        self.cancellation_count += other.cancellation_count;
        self.takeover_count += other.takeover_count;
        self.abandonment_count += other.abandonment_count;
        self.breakdown += other.breakdown;
        add_counts(&mut self.cause_counts, &other.cause_counts);
        self.latencies.add_latencies(&other.latencies);
    }

    fn count_queries(&self) -> u32 {
        let error_count = self.failure_count + self.refusal_count + self.cancellation_count;
        self.latencies.counts.values().sum::<u32>() + error_count + self.abandonment_count
    }

    fn create_summary(&self, start_micros: u64, workload_class: WorkloadClass) -> PeriodSummary {
        PeriodSummary {
            start_micros,
            workload_class,
            success_count: self.latencies.counts.values().sum(),
            failure_count: self.failure_count,
            refusal_count: self.refusal_count,
            cancellation_count: self.cancellation_count,
            takeover_count: self.takeover_count,
            abandonment_count: self.abandonment_count,
            p50_micros: self.latencies.find_quantile(50),
            p99_micros: self.latencies.find_quantile(99),
            cause_counts: self.cause_counts.clone(),
        }
    }
}

fn add_counts<K: Clone + Ord>(counts: &mut BTreeMap<K, u32>, other: &BTreeMap<K, u32>) {
    for (key, count) in other {
        *counts.entry(key.clone()).or_default() += count;
    }
}

pub(crate) fn round_down(micros: u64, period_micros: u64) -> u64 {
    micros - micros % period_micros
}

/// Returns the nearest-rank percentile of `samples`: values in ascending order, with their counts.
pub(crate) fn find_percentile(
    mut samples: impl Iterator<Item = (u64, u32)> + Clone,
    percent: u64,
) -> Option<u64> {
    let total: u64 = samples.clone().map(|(_, count)| u64::from(count)).sum();
    let rank = (total * percent).div_ceil(100);
    let mut seen_count = 0;
    samples.find_map(|(value, count)| {
        seen_count += u64::from(count);
        (seen_count >= rank).then_some(value)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_errors_raise_the_quantiles_and_quick_ones_do_not_lower_them() {
        for (error_micros, expected_micros) in [(6_000_000, 6_000_000), (1, 100_000)] {
            let (class, mut series) = (WorkloadClass::Dashboard, LatencySeries::default());
            series.add_query(0, class, RecordState::Succeeded, 100_000);
            (0..200).for_each(|_| series.add_query(0, class, RecordState::Cancelled, error_micros));
            let p99_micros = series.summarize_periods(Some)[0].p99_micros.unwrap();
            assert!((expected_micros..expected_micros / 50 * 51).contains(&p99_micros));
        }
    }

    #[test]
    fn merged_quantiles_are_those_of_all_nodes_together() {
        let (class, now_micros) = (WorkloadClass::Dashboard, 2 * RETENTION_MICROS);
        let mut nodes = vec![LatencySeries::default(); 7];
        for millis in 1..=1000 {
            // The last node has the slowest queries, so no mean of quantiles would be right.
            let node = &mut nodes[millis as usize / 143];
            node.add_query(now_micros, class, RecordState::Succeeded, 1000 * millis);
        }
        nodes[0].add_query(now_micros, class, RecordState::Failed, 1);
        nodes[0].add_query(0, class, RecordState::Succeeded, 1);

        let mut merged = LatencySeries::default();
        nodes.iter().for_each(|series| merged.add_series(series));
        merged.remove_expired(now_micros);

        let [period] = &merged.summarize_periods(Some)[..] else { panic!("expected one period") };
        assert_eq!((period.success_count, period.failure_count), (1000, 1));
        assert!((500_000..510_000).contains(&period.p50_micros.unwrap()));
        assert!((990_000..1_009_800).contains(&period.p99_micros.unwrap()));
    }
}
