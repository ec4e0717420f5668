//! Predicts how long a batch of one stage takes, from its shape and from the finished batches.

use std::time::Duration;

use shoal_core::{OutputSummary, Stage, Tasks};

use crate::costs::{CostModel, Work, measure_task};
use crate::window::{SlidingWindow, find_percentile};

/// Assumed for a new shape: a filter and a partial aggregate over decoded bytes.
const SCAN_NANOS_PER_BYTE: f64 = 1.0;
/// Assumed for a new shape: a hash aggregate or a join over shuffled bytes.
const BUCKET_NANOS_PER_BYTE: f64 = 4.0;
/// The fixed cost of a pipeline and its output, expressed as bytes of input.
const BATCH_OVERHEAD_BYTES: u64 = 128 << 10;
/// What a node waits for a scan task that is not in its cache: the footer, then the columns.
const COLD_READ_LATENCY: Duration = Duration::from_millis(150);
const COLD_READ_NANOS_PER_BYTE: u64 = 5;
/// With fewer finished batches, the spread of a stage's rates is unknown.
const MIN_SPREAD_SAMPLE_COUNT: usize = 4;

/// It uses percentiles, so that a few slow nodes do not move the estimates.
pub(super) struct Estimator {
    is_scan: bool,
    samples: SlidingWindow<Sample, 31>,
    /// Whether `nanos_per_byte` has been measured, in this query or in another.
    is_calibrated: bool,
    nanos_per_byte: f64,
    /// The ratio of the slower batches' rate to that.
    rate_spread: f64,
    /// What reads, fetches and the wait for a thread typically add to the compute time.
    delay: Duration,
    /// How much more they add to the slower batches.
    deviation: Duration,
    finished_work: Work,
    compute_time: Duration,
    /// The cost of all tasks of a scan.
    scan_cost: Option<u64>,
    finished_cost: u64,
    output_bytes: u64,
    /// Whether the stage ends once it has enough rows.
    has_row_limit: bool,
}

#[derive(Clone, Copy)]
struct Sample {
    cost: u64,
    nanos_per_byte: f64,
    latency: Duration,
}

impl Estimator {
    pub(super) fn new(stage: &Stage, costs: &CostModel) -> Self {
        let is_scan = matches!(stage.tasks, Tasks::Scan(_));
        // The size of buckets is not known yet, and their rate matters most when they are large.
        let input_bytes = match &stage.tasks {
            Tasks::Scan(tasks) => tasks.iter().map(measure_task).sum(),
            Tasks::Buckets(_) => u64::MAX,
        };
        let work = Work { shape: stage.shape, input_bytes, ..Work::default() };
        let measured_rate = costs.find_nanos_per_byte(work);
        let default_rate = if is_scan { SCAN_NANOS_PER_BYTE } else { BUCKET_NANOS_PER_BYTE };
        Self {
            is_scan,
            samples: SlidingWindow::default(),
            is_calibrated: measured_rate.is_some(),
            nanos_per_byte: measured_rate.unwrap_or(default_rate),
            rate_spread: 1.0,
            delay: Duration::ZERO,
            deviation: Duration::ZERO,
            finished_work: Work { input_bytes: 0, ..work },
            compute_time: Duration::ZERO,
            scan_cost: is_scan.then_some(input_bytes),
            finished_cost: 0,
            output_bytes: 0,
            has_row_limit: false,
        }
    }

    /// Records a batch. `latency` runs from its grant to its report.
    pub(super) fn record_batch(&mut self, cost: u64, compute_time: Duration, latency: Duration) {
        let input_bytes = cost + BATCH_OVERHEAD_BYTES;
        self.finished_work.input_bytes += input_bytes;
        self.compute_time += compute_time;
        let nanos_per_byte = compute_time.as_nanos().max(1) as f64 / input_bytes as f64;
        self.samples.push(Sample { cost, nanos_per_byte, latency });
        let [typical_rate, high_rate] = [50, 85].map(|percent| {
            let rates = self.samples.iter().map(|sample| sample.nanos_per_byte);
            find_percentile(rates, percent).unwrap_or(nanos_per_byte)
        });
        (self.nanos_per_byte, self.rate_spread) = (typical_rate, high_rate / typical_rate);
        self.is_calibrated = true;

        let [typical, long] = [50, 85].map(|percent| {
            let measure_delay =
                |it: Sample| it.latency.saturating_sub(self.estimate_compute_time(it.cost));
            find_percentile(self.samples.iter().map(measure_delay), percent).unwrap_or_default()
        });
        (self.delay, self.deviation) = (typical, long - typical);
    }

    pub(super) fn record_output(&mut self, cost: u64, summary: &OutputSummary) {
        self.finished_cost += cost;
        self.output_bytes += summary.bucket_bytes.iter().sum::<u64>();
        self.has_row_limit |= summary.row_limit.is_some();
    }

    /// Returns the cost of all tasks, given the bytes of the stage's inputs, and the bytes of its output.
    /// Both are zero where the query's own batches show nothing yet.
    pub(super) fn extrapolate_sizes(&self, input_bytes: u64) -> (u64, u64) {
        if self.has_row_limit || self.is_scan && self.finished_cost == 0 {
            return (0, self.output_bytes);
        }
        let cost = self.scan_cost.unwrap_or(input_bytes);
        let factor = (cost as f64 / self.finished_cost.max(1) as f64).max(1.0);
        (cost, (factor * self.output_bytes as f64) as u64)
    }

    pub(super) fn is_calibrated(&self) -> bool {
        self.is_calibrated
    }

    pub(super) fn has_rate_spread(&self) -> bool {
        self.samples.iter().len() >= MIN_SPREAD_SAMPLE_COUNT
    }

    /// Returns the compute time that few batches of `cost` exceed.
    pub(super) fn estimate_max_cpu_time(&self, cost: u64, is_cold: bool) -> Duration {
        self.estimate_cpu_time(cost, is_cold).mul_f64(self.rate_spread)
    }

    pub(super) fn get_deviation(&self) -> Duration {
        self.deviation
    }

    /// Returns the totals of the recorded batches, if there are any.
    pub(super) fn get_totals(&self) -> Option<(Work, Duration)> {
        (self.finished_work.input_bytes > 0).then_some((self.finished_work, self.compute_time))
    }

    pub(super) fn estimate_compute_time(&self, cost: u64) -> Duration {
        Duration::from_nanos((cost as f64 * self.nanos_per_byte) as u64)
    }

    /// Returns the cost of a batch that computes for `duration`. It is never zero.
    pub(super) fn estimate_cost(&self, duration: Duration) -> u64 {
        ((duration.as_nanos() as f64 / self.nanos_per_byte) as u64).max(1)
    }

    /// Returns the compute time of a batch, with the decoding of its input if it `is_cold`.
    pub(super) fn estimate_cpu_time(&self, cost: u64, is_cold: bool) -> Duration {
        let decoded_bytes = if is_cold && self.is_scan { cost } else { 0 };
        self.estimate_compute_time(cost)
            .max(Duration::from_nanos(COLD_READ_NANOS_PER_BYTE * decoded_bytes))
    }

    /// Returns the time from a batch's grant to its report.
    pub(super) fn estimate_latency(&self, cost: u64, is_cold: bool) -> Duration {
        let read_latency = if is_cold && self.is_scan { COLD_READ_LATENCY } else { Duration::ZERO };
        self.delay.max(read_latency) + self.estimate_cpu_time(cost, is_cold)
    }
}
