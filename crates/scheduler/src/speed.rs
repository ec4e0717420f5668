//! Measures how much longer this node takes for a dashboard's batch than the batch's estimate says.

use std::time::Duration;

use crate::window::{SlidingWindow, find_median};

/// The time of a smaller batch is mostly fixed costs.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(2);
/// A sample is limited to this factor in either direction, because an estimate may be far off.
const MAX_SAMPLE_RATIO: f32 = 4.0;
/// The weight of one sample.
const SAMPLE_WEIGHT: f32 = 0.01;
/// The time constant of the measure of contention.
const CONTENTION_MEMORY: Duration = Duration::from_millis(500);
/// That measure includes this much uncontended time, so it returns to 1 on a node without batches.
const PRIOR_SECONDS: f32 = 0.02;
/// With the median of this many samples, one pause changes nothing.
const THREAD_SAMPLE_COUNT: usize = 5;
/// A smaller slowdown may be noise, and is not worth moving tasks for.
pub(crate) const MIN_SLOWDOWN: f32 = 1.2;

#[derive(Default)]
pub(crate) struct SpeedMeter {
    /// A moving average of the logarithms of compute time over estimate. It shows a slower processor.
    log_slowdown: f32,
    /// The measurement of [`Resource::Cpu`](crate::health::Resource::Cpu). It shows a shared or
    /// throttled processor within a few samples, and needs no estimate.
    pub(crate) cpu_slowdown: f32,
    /// Samples of the same that planning and clients' requests cannot hide. Any other program that takes
    /// a core for a moment raises them, so they move no tasks.
    pub(crate) thread_slowdowns: SlidingWindow<f32, THREAD_SAMPLE_COUNT>,
    /// Decaying sums, for each thread, of the time for which batches were due to run, and did run.
    /// They differ by the work that has no lease, such as an incremental query's.
    due_seconds: f32,
    compute_seconds: f32,
}

impl SpeedMeter {
    pub(crate) fn record_estimate(&mut self, estimated_time: Duration, compute_time: Duration) {
        if estimated_time >= MIN_SAMPLE_TIME {
            let ratio = compute_time.div_duration_f32(estimated_time);
            let sample = ratio.clamp(MAX_SAMPLE_RATIO.recip(), MAX_SAMPLE_RATIO).ln();
            self.log_slowdown += SAMPLE_WEIGHT * (sample - self.log_slowdown);
        }
    }

    /// Records a dashboard's batch. Divide both times by the node's thread count.
    pub(crate) fn record_contention(&mut self, due_time: Duration, compute_time: Duration) {
        self.due_seconds += due_time.as_secs_f32();
        self.compute_seconds += compute_time.as_secs_f32();
    }

    pub(crate) fn advance_clock(&mut self, elapsed: Duration) {
        let weight = (-elapsed.div_duration_f32(CONTENTION_MEMORY)).exp();
        self.due_seconds *= weight;
        self.compute_seconds *= weight;
    }

    pub(crate) fn compute_slowdown(&self) -> f32 {
        let contention =
            (self.due_seconds + PRIOR_SECONDS) / (self.compute_seconds + PRIOR_SECONDS);
        self.compute_processor_slowdown() * contention.max(1.0)
    }

    /// Returns whether the node is slow for another reason than a burst of work.
    pub(crate) fn has_slow_processor(&self) -> bool {
        let thread_slowdown = find_median(self.thread_slowdowns.iter()).unwrap_or(1.0);
        self.compute_processor_slowdown().max(thread_slowdown) > MIN_SLOWDOWN
    }

    /// Returns the part of the slowdown that a burst of work does not cause.
    fn compute_processor_slowdown(&self) -> f32 {
        let cpu_slowdown = if self.cpu_slowdown > MIN_SLOWDOWN { self.cpu_slowdown } else { 0.0 };
        self.log_slowdown.exp().max(cpu_slowdown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_without_a_lease_slows_a_node_only_while_it_lasts() {
        let mut meter = SpeedMeter::default();
        for _ in 0..5 {
            meter.advance_clock(Duration::from_millis(50));
            meter.record_contention(Duration::from_millis(50), Duration::from_millis(5));
        }
        assert!(meter.compute_slowdown() > 4.0);
        meter.advance_clock(Duration::from_secs(3));
        assert!(meter.compute_slowdown() < MIN_SLOWDOWN);
    }
}
