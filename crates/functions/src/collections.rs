//! The aggregates that return distinct values or a map, as functions of the list of a group's values.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListArray, MapArray, StructArray, UInt64Array,
    make_comparator,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{SortOptions, take};
use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use itertools::Itertools;

use super::json::binary::{self, JSONB};
use super::ordered_sets::list_elements;
use super::{Kernel, floats, interval, nested};
use crate::deadline::check_cancellation;
use crate::decimals;

/// The most values that are sorted or merged between two preemption points.
const MAX_UNCHECKED_VALUE_COUNT: usize = 16 << 10;

/// `(T[], literal sort options[, T[]]) -> T[]`: the distinct values, in order. The second array has their keys.
pub const DISTINCT: Kernel = Kernel::new("pg.distinct", |arguments| {
    let lists = arguments.get_lists(0)?;
    let options = parse_sort_options(arguments.get_literal(1));
    // The type marker follows the arguments.
    let keys = arguments.get_lists(if arguments.values.len() > 3 { 2 } else { 0 })?;
    let runs = Runs::find(&lists, keys.values(), options, true)?;
    let (field, _, values, nulls) = lists.into_parts();
    Ok(Arc::new(ListArray::try_new(
        field,
        runs.offsets,
        take(&values, &runs.starts, None)?,
        nulls,
    )?))
});
/// `(T[]) -> map(T, bigint)`: how often each value other than NULL occurs.
pub const HISTOGRAM: Kernel = Kernel::new("pg.histogram", |arguments| {
    let lists = arguments.get_lists(0)?;
    let runs = Runs::find(&lists, lists.values(), SortOptions::default(), false)?;
    create_maps(runs.offsets, [take(lists.values(), &runs.starts, None)?, Arc::new(runs.lengths)])
});
/// `(row(K, V)[]) -> map(K, V)`: the first value of each key other than NULL.
pub const BUILD_MAP: Kernel = Kernel::new("pg.map_agg", |arguments| {
    let lists = arguments.get_lists(0)?;
    let columns = lists.values().as_struct().columns();
    let runs = Runs::find(&lists, &columns[0], SortOptions::default(), false)?;
    let [keys, values] = [0, 1].map(|index| take(&columns[index], &runs.starts, None));
    create_maps(runs.offsets, [keys?, values?])
});

/// The runs of equal values that each list has once it is sorted.
pub(super) struct Runs {
    /// The range of runs of each list.
    pub(super) offsets: OffsetBuffer<i32>,
    /// The index of each run's first value.
    pub(super) starts: UInt64Array,
    pub(super) lengths: Int64Array,
}

impl Runs {
    /// `values` has a value for each element of `lists`.
    pub(super) fn find(
        lists: &ListArray,
        values: &ArrayRef,
        options: SortOptions,
        includes_nulls: bool,
    ) -> Result<Self> {
        Self::find_weighted(lists, values, options, includes_nulls, |_| 1)
    }

    /// As [`Self::find`], but the value at an index adds `get_weight(index)` to the length of its run.
    pub(super) fn find_weighted(
        lists: &ListArray,
        values: &ArrayRef,
        options: SortOptions,
        includes_nulls: bool,
        get_weight: impl Fn(usize) -> i64,
    ) -> Result<Self> {
        let (keys, nulls) = (create_keys(values)?, values.logical_nulls());
        let compare = make_comparator(&keys, &keys, options)?;
        let is_included =
            |index: &usize| includes_nulls || nulls.as_ref().is_none_or(|it| it.is_valid(*index));
        let mut runs: (Vec<u64>, Vec<i64>) = Default::default();
        let mut run_counts = Vec::with_capacity(lists.len());
        for row in 0..lists.len() {
            let previous_count = runs.0.len();
            let mut indices = list_elements(lists, row).filter(is_included).collect_vec();
            for chunk in indices.chunks_mut(MAX_UNCHECKED_VALUE_COUNT) {
                check_cancellation()?;
                chunk.sort_by(|left, right| compare(*left, *right));
            }
            let sorted = (indices.chunks(MAX_UNCHECKED_VALUE_COUNT))
                .kmerge_by(|left, right| compare(**left, **right).then(left.cmp(right)).is_lt());
            let mut start = None;
            for (position, &index) in sorted.enumerate() {
                if (position + 1).is_multiple_of(MAX_UNCHECKED_VALUE_COUNT) {
                    check_cancellation()?;
                }
                match (start, runs.1.last_mut()) {
                    (Some(start), Some(length)) if compare(start, index).is_eq() => {
                        *length += get_weight(index)
                    }
                    _ => {
                        start = Some(index);
                        runs.extend([(index as u64, get_weight(index))]);
                    }
                }
            }
            run_counts.push(runs.0.len() - previous_count);
        }
        let offsets = OffsetBuffer::from_lengths(run_counts);
        Ok(Self { offsets, starts: runs.0.into(), lengths: runs.1.into() })
    }
}

/// Returns values that Arrow compares as PostgreSQL compares `values`.
fn create_keys(values: &ArrayRef) -> Result<ArrayRef> {
    let (kernel, return_type) = match values.data_type() {
        &decimals::NUMERIC => (decimals::TRIM_SCALE, &decimals::NUMERIC),
        &JSONB => (binary::GET_KEY, &DataType::Binary),
        DataType::Interval(_) => (interval::TO_MICROS, &DataType::Decimal128(38, 0)),
        data_type if data_type.is_nested() => return nested::create_sort_keys(values),
        data_type if floats::contains_floats(data_type) => (floats::NORMALIZE, data_type),
        _ => return Ok(Arc::clone(values)),
    };
    kernel.evaluate_column(values, return_type)
}

/// Parses text such as `DESC NULLS FIRST`.
pub(super) fn parse_sort_options(text: &str) -> SortOptions {
    SortOptions::new(text.contains("DESC"), text.contains("FIRST"))
}

/// Returns the Arrow type of the maps that kernels build.
pub fn create_map_type(key_type: &DataType, value_type: &DataType) -> DataType {
    let fields = create_entry_fields(key_type, value_type);
    DataType::Map(Arc::new(Field::new_struct("entries", fields, false)), false)
}

fn create_entry_fields(key_type: &DataType, value_type: &DataType) -> Vec<Field> {
    vec![Field::new("key", key_type.clone(), false), Field::new("value", value_type.clone(), true)]
}

/// A map without entries is NULL.
pub(super) fn create_maps(offsets: OffsetBuffer<i32>, columns: [ArrayRef; 2]) -> Result<ArrayRef> {
    let fields = create_entry_fields(columns[0].data_type(), columns[1].data_type());
    let entries = StructArray::try_new(fields.clone().into(), columns.into(), None)?;
    let field = Arc::new(Field::new_struct("entries", fields, false));
    let nulls = NullBuffer::from_iter(offsets.lengths().map(|length| length > 0));
    Ok(Arc::new(MapArray::try_new(field, offsets, entries, Some(nulls), false)?))
}
