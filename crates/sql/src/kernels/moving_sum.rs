//! The sum of floats over a moving window frame.
//!
//! DataFusion subtracts the values that leave the frame, so a NaN or a large value spoils every
//! later sum. This keeps the frame as a queue of two stacks, which only adds and takes amortised
//! constant time per row.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

/// `(float8) -> float8`, only as a window function.
pub(crate) static MOVING_SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(create_udaf(
        "pg.moving_sum",
        vec![DataType::Float64],
        Arc::new(DataType::Float64),
        Volatility::Immutable,
        Arc::new(|_| Ok(Box::<MovingSum>::default())),
        Arc::default(),
    ))
});

#[derive(Debug, Default)]
struct MovingSum {
    /// For each of the older values, the oldest last: its sum with the entries before it.
    older_sums: Vec<f64>,
    newer_values: Vec<f64>,
    newer_sum: f64,
}

impl Accumulator for MovingSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<Float64Type>().iter().flatten() {
            self.newer_values.push(value);
            self.newer_sum += value;
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() - values[0].null_count() {
            if self.older_sums.is_empty() {
                let mut sum = 0.0;
                self.older_sums.extend(self.newer_values.drain(..).rev().map(|value| {
                    sum += value;
                    sum
                }));
                self.newer_sum = 0.0;
            }
            self.older_sums.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let newer_sum = (!self.newer_values.is_empty()).then_some(self.newer_sum);
        let sums = self.older_sums.last().copied().into_iter().chain(newer_sum);
        Ok(ScalarValue::Float64(sums.reduce(|older, newer| older + newer)))
    }

    fn size(&self) -> usize {
        let capacity = self.older_sums.capacity() + self.newer_values.capacity();
        size_of::<Self>() + capacity * size_of::<f64>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("pg.moving_sum has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("pg.moving_sum has no partial state")
    }
}
