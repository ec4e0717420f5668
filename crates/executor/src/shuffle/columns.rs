//! The form in which an output stores each column: as codes if any slice of them is cheap to send.

use arrow::array::{Array, MAX_INLINE_VIEW_LEN};
use datafusion::common::Result;
use shoal_planner::{compact_column, measure_column};
use shoal_vector::{CodedVector, Values, Vector, VectorBatch, has_integer_form};

use crate::batches::trim_column;

/// Fewer rows are not worth encoding. This many first rows show whether strings repeat.
const MIN_ENCODED_ROW_COUNT: usize = 256;
/// Every slice of a chunk refers to the whole dictionary, which a consumer merges with the others.
const MAX_DICTIONARY_LENGTH: usize = 64;
const MAX_DICTIONARY_BYTES: usize = 16 << 10;

/// Returns `rows` with codes for integers and for few distinct strings, or without any codes.
pub(super) fn choose_forms(rows: &VectorBatch, keeps_codes: bool) -> Result<VectorBatch> {
    let should_encode = |column: &Vector| {
        let encode_sample = || column.slice_rows(0, MIN_ENCODED_ROW_COUNT).encode_values();
        let data_type = column.get_data_type();
        rows.get_row_count() >= MIN_ENCODED_ROW_COUNT
            && (has_integer_form(data_type)
                || data_type.is_string() && is_compact(&encode_sample()))
    };
    rows.map_columns(|column| {
        if keeps_codes && (is_compact(column) || should_encode(column)) {
            let encoded = column.encode_values();
            if is_compact(&encoded) {
                return Ok(encoded);
            }
        }
        Ok(Vector::Plain(trim_column(&column.to_array()?)))
    })
}

/// Returns `rows` without the strings that only other rows refer to.
pub(super) fn compact_rows(rows: &VectorBatch) -> Result<VectorBatch> {
    rows.map_columns(|column| match is_compact(column) {
        true => Ok(column.clone()),
        false => Ok(Vector::Plain(compact_column(&column.to_array()?)?)),
    })
}

fn is_compact(column: &Vector) -> bool {
    match column.as_coded().map(|vector| &vector.values) {
        Some(Values::Integers { .. }) => true,
        Some(Values::Strings(strings)) => {
            strings.len() <= MAX_DICTIONARY_LENGTH
                && strings.get_array_memory_size() <= MAX_DICTIONARY_BYTES
        }
        _ => false,
    }
}

/// Returns the size of `rows` as Arrow arrays. For strings with a small dictionary it is a bound.
pub(super) fn measure_decoded_rows(rows: &VectorBatch) -> usize {
    let measure_vector = |column: &Vector| match column {
        Vector::Plain(array) => measure_column(array),
        Vector::Coded(CodedVector { values: Values::Strings(strings), codes, .. }) => {
            let count_bytes = |view: &u128| match *view as u32 {
                0..=MAX_INLINE_VIEW_LEN => size_of::<u128>(),
                length => size_of::<u128>() + length as usize,
            };
            let views = strings.views();
            if views.len() <= MAX_DICTIONARY_LENGTH {
                return codes.get_count() * views.iter().map(count_bytes).max().unwrap_or(0);
            }
            codes.gather_from(views).iter().map(count_bytes).sum()
        }
        Vector::Coded(CodedVector { data_type, codes, .. }) => {
            codes.get_count() * data_type.primitive_width().unwrap_or(1)
        }
    };
    rows.get_columns().iter().map(measure_vector).sum()
}
