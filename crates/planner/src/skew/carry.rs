//! The partial aggregates that cross the boundary between two cells of a window.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray, PrimitiveArray,
    downcast_primitive_array, make_comparator, new_null_array,
};
use arrow::compute::{SortOptions, concat, interleave, sort_limit, sum};
use datafusion::common::{Result, internal_err};
use serde::{Deserialize, Serialize};

/// A window function that can be corrected for rows that it did not see.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Carry {
    /// In the producer, what each row contributes. In the consumer, the result of the function.
    /// Both have the same type.
    pub(crate) column: usize,
    pub(crate) merge: Merge,
}

/// How two partial results combine. NULL is the result of no rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Merge {
    Sum,
    Min,
    Max,
}

impl Merge {
    /// Returns an array of one value, which merges all values of `parts`. There must be a part.
    pub(super) fn reduce_values(self, parts: &[&dyn Array]) -> Result<ArrayRef> {
        let values = &concat(parts)?;
        if values.logical_null_count() == values.len() {
            return Ok(new_null_array(values.data_type(), 1));
        }
        if self != Self::Sum {
            return Ok(sort_limit(values, Some(self.get_sort_options()), Some(1))?);
        }
        downcast_primitive_array!(
            values => Ok(create_array(values, [sum(values)])),
            other => internal_err!("cannot add values of type {other}")
        )
    }

    /// Merges the one value of `carried` into each of `values`.
    pub(super) fn apply_value(self, values: &ArrayRef, carried: &ArrayRef) -> Result<ArrayRef> {
        if carried.logical_null_count() > 0 {
            return Ok(Arc::clone(values));
        }
        if self != Self::Sum {
            let compare = make_comparator(values, carried, self.get_sort_options())?;
            let select = |row| if compare(row, 0).is_le() { (0, row) } else { (1, 0) };
            let sources: Vec<_> = (0..values.len()).map(select).collect();
            return Ok(interleave(&[values, carried], &sources)?);
        }
        downcast_primitive_array!(
            values => Ok(add_value(values, carried.as_primitive())),
            other => internal_err!("cannot add values of type {other}")
        )
    }

    /// Returns the order in which an extremum comes first.
    fn get_sort_options(self) -> SortOptions {
        SortOptions::new(self == Self::Max, false)
    }
}

/// It wraps, as DataFusion's `sum` does. The binder chooses types that are wide enough.
fn add_value<T: ArrowPrimitiveType>(
    values: &PrimitiveArray<T>,
    carried: &PrimitiveArray<T>,
) -> ArrayRef {
    let carried = carried.value(0);
    let add =
        |value: Option<T::Native>| Some(value.map_or(carried, |value| value.add_wrapping(carried)));
    create_array(values, values.iter().map(add))
}

/// Returns `values` with the precision and the time zone of `model`.
pub(super) fn create_array<T: ArrowPrimitiveType>(
    model: &PrimitiveArray<T>,
    values: impl IntoIterator<Item = Option<T::Native>>,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter(values).with_data_type(model.data_type().clone()))
}
