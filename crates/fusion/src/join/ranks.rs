//! Maps the operands of an inequality to integers that compare as they do.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::compute::sort;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use shoal_vector::has_integer_form;

use super::key_bytes::encode_bytes;
use super::key_ids::{encode_floats, widen_integers};
use crate::check_preemption;

/// No rank has a greater magnitude, and that of a build value is less.
pub(super) const MAX_RANK: i64 = i64::MAX - 2;
/// The values that are searched for between two preemption points.
const STEP_VALUE_COUNT: usize = 8192;

/// The rank of any value compares with that of a build value exactly as the two values do.
pub(super) enum Ranks {
    /// A rank is the integer that represents the value.
    Integers,
    /// A rank is twice the number of lesser build values, plus 1 if one is equal.
    Searched { sorted: BinaryViewArray, data_type: DataType },
}

impl Ranks {
    pub(super) fn new(build_values: &ArrayRef) -> Result<Self> {
        let is_in_range = |value: &Option<i128>| {
            value.is_none_or(|value| value.unsigned_abs() < MAX_RANK as u128)
        };
        if list_integers(build_values).is_some_and(|it| it.iter().all(is_in_range)) {
            return Ok(Self::Integers);
        }
        let data_type = build_values.data_type().clone();
        let sorted = sort(&encode_bytes(build_values, &data_type)?, None)?;
        let null_count = sorted.null_count();
        let sorted = sorted.as_binary_view().slice(null_count, sorted.len() - null_count);
        Ok(Self::Searched { sorted, data_type })
    }

    /// `values` have the type of the build values.
    pub(super) fn rank_values(&self, values: &ArrayRef) -> Result<Vec<Option<i64>>> {
        let Self::Searched { sorted, data_type } = self else {
            let clamp = |value: i128| value.clamp((-MAX_RANK).into(), MAX_RANK.into()) as i64;
            let integers = list_integers(values).expect("the build values are integers");
            return Ok(integers.into_iter().map(|value| value.map(clamp)).collect());
        };
        let find_rank = |value: &[u8]| {
            let (mut start, mut end) = (0, sorted.len());
            while start < end {
                let middle = start.midpoint(end);
                if sorted.value(middle) < value { start = middle + 1 } else { end = middle }
            }
            2 * start as i64 + i64::from(start < sorted.len() && sorted.value(start) == value)
        };
        let mut ranks = Vec::with_capacity(values.len());
        for value in &encode_bytes(values, data_type)? {
            if ranks.len().is_multiple_of(STEP_VALUE_COUNT) {
                check_preemption()?;
            }
            ranks.push(value.map(find_rank));
        }
        Ok(ranks)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Integers => 0,
            Self::Searched { sorted, .. } => sorted.get_array_memory_size(),
        }
    }
}

/// Returns `None` unless integers represent the type of `values`.
fn list_integers(values: &ArrayRef) -> Option<Vec<Option<i128>>> {
    let values = &encode_floats(values).unwrap_or_else(|| values.clone());
    has_integer_form(values.data_type()).then(|| {
        let integers = widen_integers(values).into_iter().enumerate();
        integers.map(|(row, value)| values.is_valid(row).then_some(value)).collect()
    })
}
