//! Divides the work on one record batch into steps of a few milliseconds.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::compute::concat;
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::check_preemption;
use shoal_planner::measure_column;

use crate::memory::check_allocation;
use crate::pool::{get_compute_time, get_current_job};
use crate::wrap_error;

/// The time that one step should take. Ordinary operators need less for a full batch.
const STEP_TIME: Duration = Duration::from_millis(5);
/// The size of a step whose cost is not known yet.
const FIRST_STEP_ROW_COUNT: usize = 16;
/// The first rows may be cheaper than the others.
const MAX_STEP_GROWTH: usize = 32;

/// The number of rows that some code processes in [`STEP_TIME`], by its last measurement.
#[derive(Debug)]
pub(crate) struct StepSize(AtomicUsize);

impl Default for StepSize {
    fn default() -> Self {
        Self(FIRST_STEP_ROW_COUNT.into())
    }
}

impl StepSize {
    pub(crate) fn copy_from(&self, other: &Self) {
        self.0.store(other.get_row_count(), Relaxed);
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub(crate) fn record_step(&self, row_count: usize, elapsed: Duration) {
        let factor = STEP_TIME.div_duration_f64(elapsed).min(MAX_STEP_GROWTH as f64);
        let estimate = ((row_count as f64 * factor) as usize).max(1);
        // A short step over few rows is mostly overhead, so it is no reason for smaller ones.
        if elapsed > STEP_TIME || estimate > self.get_row_count() {
            self.0.store(estimate, Relaxed);
        }
    }

    fn run_steps(
        &self,
        row_count: usize,
        evaluate: impl Fn(usize, usize) -> Result<ColumnarValue>,
    ) -> Result<ColumnarValue> {
        let (mut parts, mut offset, mut size_bytes) = (Vec::new(), 0, 0);
        loop {
            check_preemption().map_err(wrap_error)?;
            let (count, start_time) =
                (self.get_row_count().min(row_count - offset), get_compute_time());
            let values = evaluate(offset, count)?;
            self.record_step(count, get_compute_time() - start_time);
            if count == row_count {
                return Ok(values);
            }
            let part = values.into_array(count)?;
            (offset, size_bytes) = (offset + count, size_bytes + measure_column(&part));
            check_allocation("a function's result for one batch", 2 * size_bytes)?;
            parts.push(part);
            if offset == row_count {
                return Ok(concat(&parts.iter().map(AsRef::as_ref).collect_vec())?.into());
            }
        }
    }
}

/// The step sizes of one attempt's expressions. Another attempt may have much cheaper rows.
#[derive(Default)]
pub(crate) struct StepSizes(Mutex<FxHashMap<usize, Arc<StepSize>>>);

/// Returns the values for `row_count` rows, which `evaluate` computes from the offset and the row
/// count of each step. There is a preemption point before each. The address of `expression`
/// distinguishes it from the others in its plan.
pub(crate) fn evaluate_in_steps<T>(
    expression: &T,
    row_count: usize,
    evaluate: impl Fn(usize, usize) -> Result<ColumnarValue>,
) -> Result<ColumnarValue> {
    let Some(job) = get_current_job() else { return evaluate(0, row_count) };
    let key = std::ptr::from_ref(expression).addr();
    let step_size = Arc::clone(job.step_sizes.0.lock().entry(key).or_default());
    step_size.run_steps(row_count, evaluate)
}
