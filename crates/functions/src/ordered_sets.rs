//! `mode` and the hypothetical-set aggregates, as functions of the list of a group's values.

use std::cmp::Reverse;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, ListArray, UInt64Array};
use arrow::compute::{cast, take};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use itertools::Itertools;

use super::collections::{Runs, parse_sort_options};
use super::{Arguments, Kernel};

/// `(T[], literal ASC or DESC) -> T`: the first of the most frequent values that are not NULL.
pub const MODE: Kernel = Kernel::new("pg.mode", select_modes);
/// `(row[], row, literal function, literal sort options) -> bigint or float8`: the result of a
/// ranking function for the row, if it were added to the list.
pub const HYPOTHETICAL_RANK: Kernel = Kernel::new("pg.hypothetical_rank", rank_rows);

fn select_modes(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_lists(0)?;
    let options = parse_sort_options(arguments.get_literal(1));
    let runs = Runs::find(&lists, lists.values(), options, false)?;
    let indices = runs.offsets.windows(2).map(|bounds| {
        let indices = bounds[0] as usize..bounds[1] as usize;
        Some(runs.starts.value(indices.min_by_key(|index| Reverse(runs.lengths.value(*index)))?))
    });
    Ok(take(lists.values(), &indices.collect::<UInt64Array>(), None)?)
}

fn rank_rows(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_lists(0)?;
    let keys = lists.values().as_struct().columns();
    let fields = keys.iter().zip(arguments.get_literal(3).split(',')).map(|(key, options)| {
        SortField::new_with_options(key.data_type().clone(), parse_sort_options(options))
    });
    let converter = RowConverter::new(fields.collect())?;
    let rows = converter.convert_columns(keys)?;
    let added_rows = cast(&arguments.get_array(1)?, lists.values().data_type())?;
    let added_rows = converter.convert_columns(added_rows.as_struct().columns())?;
    let ranks = added_rows.iter().enumerate().map(|(index, added)| {
        let group = list_elements(&lists, index).map(|index| rows.row(index));
        let (row_count, lesser) = (group.len() as f64, group.clone().filter(|row| *row < added));
        match arguments.get_literal(2) {
            "rank" => lesser.count() as f64 + 1.0,
            "dense_rank" => lesser.unique().count() as f64 + 1.0,
            "percent_rank" => lesser.count() as f64 / row_count.max(1.0),
            _ => (group.filter(|row| *row <= added).count() as f64 + 1.0) / (row_count + 1.0),
        }
    });
    Ok(cast(&Float64Array::from_iter_values(ranks), arguments.return_type)?)
}

/// Returns the indices in `lists.values()` of the list at `row`.
pub(super) fn list_elements(lists: &ListArray, row: usize) -> Range<usize> {
    let offsets = lists.value_offsets();
    if lists.is_valid(row) { offsets[row] as usize..offsets[row + 1] as usize } else { 0..0 }
}
