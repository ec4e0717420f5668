//! What stages and whole queries of each shape have cost recently.
//!
//! A driver sends its measurements to every node that took part in the query. So a node knows the
//! cost of a dashboard's panels before it first drives one of them.
//!
//! Each *size class* of a shape has a rate of its own. A refresh whose results are cached reads little,
//! so its time is mostly fixed costs, and its rate would overstate a query that reads all files.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_core::{QueryGraph, ScanTask, Tasks};

use crate::peers::mix_bits;

/// The fixed cost of opening a range of a file, expressed as bytes of scanning.
const TASK_OVERHEAD_BYTES: u64 = 32 << 10;
/// The same for planning a query and recording it in the ledger.
pub(crate) const QUERY_OVERHEAD_BYTES: u64 = 2 << 20;
/// Assumed until queries have finished: for an aggregate of partly cached columns, and for a shuffle of rows.
const INITIAL_QUERY_NANOS_PER_BYTE: [f64; 2] = [2.0, 12.0];
/// Twice the fixed cost of a query.
const MAX_TRIVIAL_SECONDS: f64 = 0.01;
/// The first query of a shape also fills the caches, so the next is expected to cost this share.
const FIRST_QUERY_SHARE: f64 = 0.3;
/// The weight that the earlier samples of a shape keep when one is added.
const SHAPE_DECAY: f64 = 0.75;
/// The same for the mean of all queries.
const MEAN_DECAY: f64 = 0.98;
/// A rate is forgotten after between this many others and twice as many.
const GENERATION_LENGTH: usize = 8192;
const HEAVY_SHAPE_LIFETIME: Duration = Duration::from_secs(60);

const YIELD_FACTOR: f64 = 2.5;
const LOGARITHMIC_YIELD_SECONDS: f64 = 0.15;
const LIGHT_QUERY_SECONDS: f64 = 0.002;
const MAX_YIELD_SECONDS: f64 = 1.0;

/// A quantity of work of one shape.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Work {
    pub(crate) shape: u64,
    pub(crate) input_bytes: u64,
    /// Whether most of those bytes are scanned by stages that pass all their rows on.
    pub(crate) has_row_shuffle: bool,
}

/// A shape and a size class.
type RateKey = (u64, u32);

impl Work {
    /// The sizes of a class differ by a factor of four at most.
    fn get_rate_key(self) -> RateKey {
        (self.shape, (self.input_bytes / QUERY_OVERHEAD_BYTES).max(1).ilog(4))
    }
}

impl From<&QueryGraph> for Work {
    /// Only the scans have a known size. The cost of later stages is assumed to follow it.
    fn from(graph: &QueryGraph) -> Self {
        let mut scanned_bytes = [QUERY_OVERHEAD_BYTES, 0];
        for stage in graph.list_expected_stages() {
            if let Tasks::Scan(tasks) = &stage.tasks {
                let total = &mut scanned_bytes[usize::from(!stage.is_reducing)];
                *total = tasks.iter().map(measure_task).fold(*total, u64::saturating_add);
            }
        }
        Self {
            shape: graph.stages.iter().fold(1, |hash, stage| mix_bits(hash ^ stage.shape)),
            input_bytes: scanned_bytes[0].saturating_add(scanned_bytes[1]),
            has_row_shuffle: scanned_bytes[1] > scanned_bytes[0],
        }
    }
}

/// What the driver of a successful query measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CostReport {
    /// With the CPU time of all threads on all nodes.
    pub(crate) query: (Work, Duration),
    /// With the compute time of the winning attempts.
    pub(crate) stages: Vec<(Work, Duration)>,
    pub(crate) has_result_files: bool,
}

/// A ratio of decaying sums, so that large inputs have the most weight.
#[derive(Clone, Copy, Default)]
struct Rate {
    nanos: f64,
    bytes: f64,
    /// The least of the recent samples' rates. It doubles at most with each sample.
    min_nanos_per_byte: f64,
    /// Whether the query of any sample had.
    has_result_files: bool,
}

impl Rate {
    fn add_sample(self, decay: f64, (work, time): (Work, Duration)) -> Self {
        let sample = time.as_nanos().max(1) as f64 / work.input_bytes.max(1) as f64;
        let limit = if self.bytes > 0.0 { 2.0 * self.min_nanos_per_byte } else { sample };
        Self {
            min_nanos_per_byte: sample.min(limit),
            nanos: decay * self.nanos + time.as_nanos().max(1) as f64,
            bytes: decay * self.bytes + work.input_bytes.max(1) as f64,
            ..self
        }
    }

    fn get_nanos_per_byte(self) -> f64 {
        self.nanos / self.bytes
    }
}

pub(crate) struct CostModel {
    /// The newer generation is first.
    rates: [BTreeMap<RateKey, Rate>; 2],
    /// Indexed by [`Work::has_row_shuffle`].
    mean_query_rates: [Rate; 2],
    /// When a query of each shape was last refused for its measured cost.
    heavy_shapes: BTreeMap<u64, Instant>,
}

impl CostModel {
    pub(crate) fn new() -> Self {
        // A few trivial queries must not outweigh the initial rate.
        let bytes = f64::from(1 << 30);
        let mean_query_rates = INITIAL_QUERY_NANOS_PER_BYTE.map(|rate| Rate {
            nanos: rate * bytes,
            bytes,
            ..Rate::default()
        });
        Self { rates: Default::default(), mean_query_rates, heavy_shapes: BTreeMap::new() }
    }

    pub(crate) fn record_heavy_query(&mut self, now: Instant, work: Work) {
        self.heavy_shapes.retain(|_, time| now < *time + HEAVY_SHAPE_LIFETIME);
        self.heavy_shapes.insert(work.shape, now);
    }

    /// Returns whether a query may cost far more than its estimate, which only successful ones form.
    pub(crate) fn may_be_heavy(&self, now: Instant, work: Work) -> bool {
        self.heavy_shapes.get(&work.shape).is_some_and(|&time| now < time + HEAVY_SHAPE_LIFETIME)
    }

    pub(crate) fn record_report(&mut self, report: &CostReport) {
        let (mut work, mut cpu_time) = report.query;
        let query_key = work.get_rate_key();
        if self.find_rate(query_key).is_none() {
            // Its weight is reduced too, so that the second query of the shape prevails.
            work.input_bytes = (FIRST_QUERY_SHARE * work.input_bytes as f64) as u64;
            cpu_time = cpu_time.mul_f64(FIRST_QUERY_SHARE.powi(2));
        }
        let mean_rate = &mut self.mean_query_rates[usize::from(work.has_row_shuffle)];
        *mean_rate = mean_rate.add_sample(MEAN_DECAY, (work, cpu_time));
        let stage_samples = report.stages.iter().map(|&sample| (sample.0.get_rate_key(), sample));
        for (key, sample) in stage_samples.chain([(query_key, (work, cpu_time))]) {
            let mut rate = self.find_rate(key).unwrap_or_default().add_sample(SHAPE_DECAY, sample);
            rate.has_result_files |= report.has_result_files;
            if self.rates[0].len() == GENERATION_LENGTH {
                self.rates[1] = std::mem::take(&mut self.rates[0]);
            }
            self.rates[0].insert(key, rate);
        }
    }

    /// Returns the rate of a stage, from the nearest size class that has one.
    pub(crate) fn find_nanos_per_byte(&self, work: Work) -> Option<f64> {
        self.find_nearest_rate(work, 0).map(Rate::get_nanos_per_byte)
    }

    /// Returns whether the estimate of a query is more than a guess.
    pub(crate) fn is_query_known(&self, work: Work) -> bool {
        self.find_query_rate(work).is_some()
    }

    /// Returns whether similar queries have succeeded, all with results that fit their manifests.
    pub(crate) fn expects_small_result(&self, work: Work) -> bool {
        self.find_query_rate(work).is_some_and(|rate| !rate.has_result_files)
    }

    /// Returns whether a similar query has had a result that did not fit its manifest.
    pub(crate) fn expects_result_files(&self, work: Work) -> bool {
        self.find_query_rate(work).is_some_and(|rate| rate.has_result_files)
    }

    /// Returns whether a query scans nothing and is known to cost less than its planning, like an
    /// evaluator's answer. Its refusal would save no work.
    pub(crate) fn is_trivial(&self, work: Work) -> bool {
        work.input_bytes == QUERY_OVERHEAD_BYTES
            && self.is_query_known(work)
            && self.estimate_query_seconds(work) < MAX_TRIVIAL_SECONDS
    }

    /// Returns the CPU seconds of a whole query.
    pub(crate) fn estimate_query_seconds(&self, work: Work) -> f64 {
        let rate = self
            .find_query_rate(work)
            .unwrap_or(self.mean_query_rates[usize::from(work.has_row_shuffle)]);
        rate.get_nanos_per_byte() * work.input_bytes as f64 / 1e9
    }

    /// Returns the CPU seconds of a query that is as cheap as the cheapest recent one of its shape. Unlike
    /// the mean, that is not raised by a few queries whose literals select many rows.
    pub(crate) fn estimate_min_seconds(&self, work: Work) -> f64 {
        let rate = self.find_query_rate(work).map_or(0.0, |it| it.min_nanos_per_byte);
        rate * work.input_bytes as f64 / 1e9
    }

    fn find_rate(&self, key: RateKey) -> Option<Rate> {
        self.rates.iter().find_map(|generation| generation.get(&key).copied())
    }

    fn find_query_rate(&self, work: Work) -> Option<Rate> {
        self.find_nearest_rate(work, work.get_rate_key().1.saturating_sub(1))
    }

    /// Searches the size classes from `min_class`, and prefers the larger of two that are equally near.
    fn find_nearest_rate(&self, work: Work, min_class: u32) -> Option<Rate> {
        let key @ (shape, class) = work.get_rate_key();
        self.find_rate(key).or_else(|| {
            let keys = (shape, min_class)..=(shape, u32::MAX);
            let rates = self.rates.iter().flat_map(|generation| generation.range(keys.clone()));
            let nearest =
                rates.min_by_key(|&(&(_, other), _)| (other.abs_diff(class), other < class));
            nearest.map(|(_, &rate)| rate)
        })
    }
}

/// Returns for how long after its arrival a query lets lighter ones overtake it, if it occupies its
/// group for `group_seconds`. The logarithm orders queries of a millisecond before those of ten,
/// which a burst would otherwise mix. The limit bounds the harm of an estimate that is too high.
pub(crate) fn compute_yield_seconds(group_seconds: f64) -> f64 {
    let logarithm = (group_seconds / LIGHT_QUERY_SECONDS).ln_1p();
    (YIELD_FACTOR * group_seconds + LOGARITHMIC_YIELD_SECONDS * logarithm).min(MAX_YIELD_SECONDS)
}

/// Returns the cost of a task, in bytes.
pub(crate) fn measure_task(task: &ScanTask) -> u64 {
    task.cost_bytes + TASK_OVERHEAD_BYTES
}

pub(crate) fn list_scan_tasks(graph: &QueryGraph) -> impl Iterator<Item = &ScanTask> {
    graph.list_expected_stages().flat_map(|stage| match &stage.tasks {
        Tasks::Scan(tasks) => &tasks[..],
        Tasks::Buckets(_) => &[],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_refreshes_do_not_change_the_estimate_of_a_full_scan() {
        let mut costs = CostModel::new();
        let [full, cached] =
            [1 << 30, 3 << 20].map(|input_bytes| Work { input_bytes, ..Work::default() });
        for (work, millis) in [(full, 100), (cached, 10)] {
            let query = (work, Duration::from_millis(millis));
            (0..30).for_each(|_| costs.record_report(&CostReport { query, ..Default::default() }));
        }
        let millis = [full, cached].map(|it| (1e3 * costs.estimate_query_seconds(it)).round());
        assert_eq!(millis, [100.0, 10.0]);
    }
}
