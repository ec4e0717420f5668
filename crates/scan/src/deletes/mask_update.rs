//! Extends a cached mask by the deletes of a few commits, without reading the row group.
//!
//! The new keys of equality deletes are looked up in a value index of a key column, so the cost is in
//! proportion to the keys and not to the rows.

use shoal_vector::Codes;

use super::decoded::{DataRows, DecodedDeletes};
use super::equality::EqualityDeletes;
use super::mask::{LiveRows, RowFilter, copy_live_rows, finish_live_rows};
use crate::decoder::{choose_segment_row_count, list_segment_row_counts};
use crate::loader::SharedScan;
use crate::projection::ProjectedColumn;
use crate::row_group::SelectedRowGroup;
use crate::value_lookup::find_index;
use crate::{ScanContext, Split, get_field_id};

/// If a lookup finds more rows, it is left to a compute thread, which tests all rows.
const MAX_CANDIDATE_COUNT: usize = 32 << 10;

/// Returns the live rows of each segment of `row_group`, or `None` if a decoder must find them. That
/// also reports any error.
pub(super) fn update_mask(
    context: &ScanContext,
    scan: &SharedScan,
    split: &Split,
    row_group: &mut SelectedRowGroup,
    filter: &RowFilter,
) -> Option<Vec<LiveRows>> {
    let mut segments = filter.list_known_rows()?.to_vec();
    let projection =
        scan.get_projection(split, &row_group.footer.schema, filter.reads_keys()).ok()?;
    let key_columns = &projection.columns[scan.spec.schema.fields().len()..];
    let row_counts = Vec::from_iter(list_segment_row_counts(row_group.get_metadata()));
    let step = choose_segment_row_count(row_group.get_metadata());
    let first_position = row_group.footer.row_group_positions[row_group.key.row_group_index];
    let key_fields = scan.spec.key_columns.fields();
    for (deletes, first_file_index) in filter.list_deletes() {
        let DecodedDeletes::Equality(deletes) = deletes else {
            for (index, live_rows) in segments.iter_mut().enumerate() {
                let start = first_position + (index * step) as u64;
                let positions = start..start + row_counts[index] as u64;
                let rows = DataRows { url: &split.url, positions, key_fields, keys: Vec::new() };
                let mut is_live = copy_live_rows(live_rows.as_ref(), row_counts[index]);
                deletes.clear_deleted_rows(first_file_index, &rows, &mut is_live).ok()?;
                *live_rows = finish_live_rows(is_live);
            }
            continue;
        };
        let candidates =
            find_candidates(context, row_group, key_columns, deletes, first_file_index)?;
        context.counters.delete_tests.increment(candidates.len() as u64);
        for rows in
            candidates.chunk_by(|&left, &right| left as usize / step == right as usize / step)
        {
            let index = rows[0] as usize / step;
            let rows = Vec::from_iter(rows.iter().map(|row| row % step as u32));
            let indices = Codes::from(rows.clone());
            let read_keys = |column| {
                let column = context.cache.get_column(row_group.get_column_key(column))?;
                column.vectors[index].take_rows(&indices).ok()?.to_array().ok()
            };
            let keys = key_columns.iter().map(read_keys).collect::<Option<Vec<_>>>()?;
            let mut survives = copy_live_rows(None, rows.len());
            deletes.clear_deleted_rows(first_file_index, key_fields, &keys, &mut survives).ok()?;
            let mut is_live = copy_live_rows(segments[index].as_ref(), row_counts[index]);
            for (_, &row) in rows.iter().enumerate().filter(|it| !survives.get_bit(it.0)) {
                is_live.set_bit(row as usize, false);
            }
            segments[index] = finish_live_rows(is_live);
        }
    }
    Some(segments)
}

/// Returns, in ascending order, a superset of the rows that the files from `first_file_index` on delete.
fn find_candidates(
    context: &ScanContext,
    row_group: &mut SelectedRowGroup,
    key_columns: &[ProjectedColumn],
    deletes: &EqualityDeletes,
    first_file_index: usize,
) -> Option<Vec<u32>> {
    key_columns.iter().find_map(|column| {
        let keys =
            deletes.get_recent_keys().list_keys(get_field_id(&column.field)?, first_file_index)?;
        let column_key = row_group.get_column_key(column);
        find_index(context, column_key, &mut row_group.missing_indexes)?
            .find_rows(&keys, MAX_CANDIDATE_COUNT)
    })
}
