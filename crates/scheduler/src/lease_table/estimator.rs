//! Predicts how long a batch takes, from the batches of its stage that have finished.

use std::time::Duration;

use shoal_core::Tasks;

use crate::window::{Window, find_median};

/// Assumed until a scan has finished: a filter and a partial aggregate over decoded bytes.
const SCAN_NANOS_PER_BYTE: f64 = 1.0;
/// Assumed until a batch finishes: a hash aggregate or a join over shuffled bytes.
const BUCKET_NANOS_PER_BYTE: f64 = 4.0;

/// The nanoseconds per byte of the scan stages that this node drove last. Most stages lease all
/// their tasks before any finishes, so they have nothing else to go by.
#[derive(Default)]
pub(crate) struct ScanRates(Window<f64, 15>);

/// Medians over recent batches, so that a few slow nodes do not move the estimates.
pub(super) struct Estimator {
    samples: Window<Sample, 31>,
    nanos_per_byte: f64,
    latency: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Sample {
    nanos_per_byte: f64,
    latency: Duration,
}

impl Estimator {
    pub(super) fn new(tasks: &Tasks, scan_rates: &ScanRates) -> Self {
        let nanos_per_byte = match tasks {
            Tasks::Scan(_) => find_median(scan_rates.0.iter()).unwrap_or(SCAN_NANOS_PER_BYTE),
            Tasks::Buckets(_) => BUCKET_NANOS_PER_BYTE,
        };
        Self { samples: Window::default(), nanos_per_byte, latency: None }
    }

    /// Records a batch. `latency` runs from its grant to its report.
    pub(super) fn record_batch(&mut self, cost: u64, compute_time: Duration, latency: Duration) {
        let nanos_per_byte = compute_time.as_nanos().max(1) as f64 / cost.max(1) as f64;
        self.samples.push(Sample { nanos_per_byte, latency });
        let rates = self.samples.iter().map(|sample| sample.nanos_per_byte);
        self.nanos_per_byte = find_median(rates).unwrap_or(nanos_per_byte);
        self.latency = find_median(self.samples.iter().map(|sample| sample.latency));
    }

    /// Call it when a scan stage is complete.
    pub(super) fn publish_rate(&self, scan_rates: &mut ScanRates) {
        scan_rates.0.push(self.nanos_per_byte);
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
