//! Latency for each minute, in a form that can be merged across nodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_core::WorkloadClass;

/// The Prometheus histogram of the time from the start of planning to the durable manifest.
pub const LATENCY_METRIC: &str = "shoal_query_duration_seconds";
/// The upper bounds of the buckets of [`LATENCY_METRIC`].
pub const LATENCY_BUCKETS_SECONDS: &[f64] = &[
    0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 30.0,
    60.0, 300.0, 1800.0,
];

/// The ratio of a bucket's bounds. A quantile is its bucket's upper bound, so up to 2% too high.
const BUCKET_RATIO: f64 = 1.02;

/// The queries that finished in each Unix minute and class.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatencySeries(BTreeMap<(u64, WorkloadClass), Histogram>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Histogram {
    /// The number of successful queries, by the logarithm of their latency in microseconds.
    counts: BTreeMap<u16, u32>,
    failure_count: u32,
    refusal_count: u32,
}

/// The queries of one class that finished in one minute.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct MinuteSummary {
    pub(crate) unix_minute: u64,
    pub(crate) workload_class: WorkloadClass,
    pub(crate) success_count: u32,
    /// Includes the queries that failed before they were accepted, apart from refusals.
    pub(crate) failure_count: u32,
    /// The number of busy errors.
    pub(crate) refusal_count: u32,
    pub(crate) p50_micros: Option<u64>,
    pub(crate) p99_micros: Option<u64>,
}

impl LatencySeries {
    pub(crate) fn add_success(&mut self, minute: u64, class: WorkloadClass, micros: u64) {
        let bucket = (micros as f64).log(BUCKET_RATIO).ceil() as u16;
        *self.0.entry((minute, class)).or_default().counts.entry(bucket).or_default() += 1;
    }

    pub(crate) fn add_failure(&mut self, minute: u64, class: WorkloadClass) {
        self.0.entry((minute, class)).or_default().failure_count += 1;
    }

    pub(crate) fn add_refusal(&mut self, minute: u64, class: WorkloadClass) {
        self.0.entry((minute, class)).or_default().refusal_count += 1;
    }

    pub(crate) fn remove_before(&mut self, first_minute: u64) {
        while self.0.first_key_value().is_some_and(|(&(minute, _), _)| minute < first_minute) {
            self.0.pop_first();
        }
    }

    pub(crate) fn merge_series(&mut self, other: Self) {
        for (key, histogram) in other.0 {
            let merged = self.0.entry(key).or_default();
            merged.failure_count += histogram.failure_count;
            merged.refusal_count += histogram.refusal_count;
            for (bucket, count) in histogram.counts {
                *merged.counts.entry(bucket).or_default() += count;
            }
        }
    }

    pub(crate) fn summarize_minutes(&self) -> Vec<MinuteSummary> {
        let summaries = self.0.iter().map(|(&(unix_minute, workload_class), histogram)| {
            let samples = || {
                let bound = |bucket: u16| BUCKET_RATIO.powi(bucket.into()).round() as u64;
                histogram.counts.iter().map(move |(&bucket, &count)| (bound(bucket), count))
            };
            MinuteSummary {
                unix_minute,
                workload_class,
                success_count: histogram.counts.values().sum(),
                failure_count: histogram.failure_count,
                refusal_count: histogram.refusal_count,
                p50_micros: find_percentile(samples(), 50),
                p99_micros: find_percentile(samples(), 99),
            }
        });
        summaries.collect()
    }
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
    fn merged_quantiles_are_those_of_all_nodes_together() {
        let mut nodes = vec![LatencySeries::default(); 7];
        for millis in 1..=1000 {
            // The last node has the slowest queries, so no mean of quantiles would be right.
            nodes[millis / 143].add_success(5, WorkloadClass::Dashboard, 1000 * millis as u64);
        }
        nodes[0].add_failure(5, WorkloadClass::Dashboard);
        nodes[0].add_success(4, WorkloadClass::Dashboard, 1);

        let mut merged = LatencySeries::default();
        nodes.into_iter().for_each(|series| merged.merge_series(series));
        merged.remove_before(5);

        let [minute] = &merged.summarize_minutes()[..] else { panic!("expected one minute") };
        assert_eq!((minute.success_count, minute.failure_count), (1000, 1));
        assert!((500_000..510_000).contains(&minute.p50_micros.unwrap()));
        assert!((990_000..1_009_800).contains(&minute.p99_micros.unwrap()));
    }
}
