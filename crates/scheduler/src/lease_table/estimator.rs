//! Predicts how long a batch takes, from the batches of its stage that have finished.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_core::Tasks;

/// Assumed until a batch finishes: a filter and a partial aggregate over decoded bytes.
const SCAN_NANOS_PER_BYTE: f64 = 1.0;
/// Assumed until a batch finishes: a hash aggregate or a join over shuffled bytes.
const BUCKET_NANOS_PER_BYTE: f64 = 4.0;
const SAMPLE_COUNT: usize = 31;

/// Medians over recent batches, so that a few slow nodes do not move the estimates.
pub(super) struct Estimator {
    samples: VecDeque<Sample>,
    nanos_per_byte: f64,
    latency: Option<Duration>,
}

struct Sample {
    nanos_per_byte: f64,
    latency: Duration,
}

impl Estimator {
    pub(super) fn new(tasks: &Tasks) -> Self {
        let nanos_per_byte = match tasks {
            Tasks::Scan(_) => SCAN_NANOS_PER_BYTE,
            Tasks::Buckets(_) => BUCKET_NANOS_PER_BYTE,
        };
        Self { samples: VecDeque::new(), nanos_per_byte, latency: None }
    }

    /// Records a batch. `latency` runs from its grant to its report.
    pub(super) fn record_batch(&mut self, cost: u64, compute_time: Duration, latency: Duration) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let nanos_per_byte = compute_time.as_nanos().max(1) as f64 / cost.max(1) as f64;
        self.samples.push_back(Sample { nanos_per_byte, latency });

        let middle = (self.samples.len() - 1) / 2;
        let mut rates: Vec<_> = self.samples.iter().map(|sample| sample.nanos_per_byte).collect();
        self.nanos_per_byte = *rates.select_nth_unstable_by(middle, f64::total_cmp).1;
        let mut latencies: Vec<_> = self.samples.iter().map(|sample| sample.latency).collect();
        self.latency = Some(*latencies.select_nth_unstable(middle).1);
    }

    /// Returns the compute time of a batch that costs `cost` bytes.
    pub(super) fn estimate_time(&self, cost: u64) -> Duration {
        Duration::from_nanos((cost as f64 * self.nanos_per_byte) as u64)
    }

    /// Returns the cost of a batch that computes for `duration`.
    pub(super) fn estimate_cost(&self, duration: Duration) -> u64 {
        (duration.as_nanos() as f64 / self.nanos_per_byte) as u64
    }

    /// Returns the median time from grant to report, which includes reads and queueing.
    pub(super) fn get_latency(&self) -> Option<Duration> {
        self.latency
    }
}
