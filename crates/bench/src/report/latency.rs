//! Latency quantiles over sliding windows.

use serde::Serialize;

const WINDOW_SECONDS: usize = 60;
/// The fewest samples from which a window's p99 is taken without a remark.
pub(super) const MIN_WINDOW_SAMPLES: usize = 1000;

/// Quantiles in milliseconds. A request without an answer is infinite, which JSON shows as null.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    /// The number of samples. Without any, the quantiles are zero.
    pub count: usize,
    /// The median.
    pub p50_millis: f64,
    /// The 99th percentile.
    pub p99_millis: f64,
    /// The largest sample.
    pub max_millis: f64,
}

impl Quantiles {
    /// Computes nearest-rank quantiles, so that each is a latency that occurred.
    pub fn compute(samples_millis: impl IntoIterator<Item = f64>) -> Self {
        let mut samples: Vec<f64> = samples_millis.into_iter().collect();
        samples.sort_unstable_by(f64::total_cmp);
        let get_percentile = |percent: usize| match (samples.len() * percent).div_ceil(100) {
            0 => 0.0,
            rank => samples[rank - 1],
        };
        Self {
            count: samples.len(),
            p50_millis: get_percentile(50),
            p99_millis: get_percentile(99),
            max_millis: get_percentile(100),
        }
    }
}

/// Formats a latency for people.
pub fn format_millis(millis: f64) -> String {
    if millis.is_finite() { format!("{millis:.1} ms") } else { "inf ms".to_owned() }
}

/// The latencies of the requests that were scheduled in each second of a run.
pub(super) struct Timeline(Vec<Vec<f64>>);

impl Timeline {
    /// Takes pairs of a scheduled time, in microseconds from the start, and a latency.
    pub(super) fn new(duration_micros: i64, samples: impl Iterator<Item = (i64, f64)>) -> Self {
        let second_count = (duration_micros.max(1) as usize).div_ceil(1_000_000);
        let mut seconds = vec![Vec::new(); second_count];
        for (time_micros, latency_millis) in samples {
            seconds[(time_micros as usize / 1_000_000).min(second_count - 1)].push(latency_millis);
        }
        Self(seconds)
    }

    /// Returns 60 s, lengthened until every window has enough samples, and at most the whole run.
    /// A run with faults is never lengthened: that would dilute them.
    pub(super) fn choose_window_seconds(&self, has_faults: bool) -> usize {
        let is_full =
            |window: &[Vec<f64>]| window.iter().map(Vec::len).sum::<usize>() >= MIN_WINDOW_SAMPLES;
        (WINDOW_SECONDS..self.0.len())
            .find(|&length| has_faults || self.0.windows(length).all(is_full))
            .unwrap_or(self.0.len())
    }

    /// Returns the quantiles of the windows that start at second 0, 1, 2 and so on.
    pub(super) fn compute_windows(&self, window_seconds: usize) -> Vec<Quantiles> {
        let windows = self.0.windows(window_seconds);
        windows.map(|window| Quantiles::compute(window.iter().flatten().copied())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_timeline(seconds: i64, per_second: i64) -> Timeline {
        let samples = (0..seconds * per_second).map(|index| (index * 1_000_000 / per_second, 1.0));
        Timeline::new(seconds * 1_000_000, samples)
    }

    #[test]
    fn p99_allows_one_miss_in_a_hundred() {
        let compute_p99 = |miss_count| {
            Quantiles::compute((0..1000).map(|index| match index < miss_count {
                true => f64::INFINITY,
                false => 5.0,
            }))
            .p99_millis
        };
        assert_eq!(compute_p99(10), 5.0);
        assert_eq!(compute_p99(11), f64::INFINITY);
    }

    #[test]
    fn lengthens_windows_only_for_healthy_runs_at_a_low_rate() {
        assert_eq!(create_timeline(300, 20).choose_window_seconds(false), 60);
        assert_eq!(create_timeline(300, 10).choose_window_seconds(false), 100);
        assert_eq!(create_timeline(300, 10).choose_window_seconds(true), 60);
        assert_eq!(create_timeline(300, 1).choose_window_seconds(false), 300);
        assert_eq!(create_timeline(20, 100).choose_window_seconds(true), 20);
    }

    #[test]
    fn a_burst_shows_in_exactly_the_windows_that_contain_it() {
        let mut timeline = create_timeline(200, 20);
        timeline.0[100].fill(900.0);
        let windows = timeline.compute_windows(60);
        let affected = (0..windows.len()).filter(|&start| windows[start].p99_millis == 900.0);
        assert_eq!(affected.collect::<Vec<_>>(), (41..=100).collect::<Vec<_>>());
    }
}
