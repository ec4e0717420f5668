//! Collects the rows that a statement removes, and writes one position delete file for each data file.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{Int32Type, Int64Type, Schema};
use roaring::RoaringTreemap;
use serde_json::json;
use shoal_commit::RowClause;
use shoal_core::{Error, ErrorKind, Result};

use crate::report_encoding_error;
use crate::schemas::parse_fields;

/// The number of columns before a statement's values: a row's file and position, and its clause.
pub(crate) const LEADING_COLUMN_COUNT: usize = 3;
pub(crate) const FILE_PATH_FIELD_ID: i32 = 2147483546;
const POSITION_FIELD_ID: i32 = 2147483545;
const BATCH_ROW_COUNT: usize = 8192;

/// The positions of some rows, by the URL of their file.
type RowSet = BTreeMap<String, RoaringTreemap>;

/// The removed rows, and the rows that a `MERGE` in Trino's dialect has matched without changing them.
#[derive(Default)]
pub(crate) struct RemovedRows(pub RowSet, RowSet);

/// Returns whether the row is new.
fn insert_row(rows: &mut RowSet, url: &str, position: u64) -> bool {
    match rows.get_mut(url) {
        Some(positions) => positions.insert(position),
        None => rows.entry(url.to_owned()).or_default().insert(position),
    }
}

impl RemovedRows {
    /// Records the rows of `batch` that their clause removes. Returns which rows each clause applies to:
    /// a join can give a row twice, which is an error if `is_merge`, and otherwise counts once.
    pub(crate) fn add_rows(
        &mut self,
        batch: &RecordBatch,
        clauses: &[RowClause],
        is_merge: bool,
    ) -> Result<Vec<BooleanArray>> {
        let (urls, positions) =
            (batch.column(0).as_string_view(), batch.column(1).as_primitive::<Int64Type>());
        let mut masks = vec![vec![false; batch.num_rows()]; clauses.len()];
        for (row, &index) in batch.column(2).as_primitive::<Int32Type>().values().iter().enumerate()
        {
            // The index is negative for an unchanged row.
            let index = usize::try_from(index).ok();
            let is_first = index.is_some_and(|it| !clauses[it].removes_row) || {
                let rows = if index.is_some() { &mut self.0 } else { &mut self.1 };
                insert_row(rows, urls.value(row), positions.value(row) as u64)
            };
            if !is_first && is_merge {
                let message = "MERGE cannot change a row twice: several rows of its source match one of its table";
                return Err(Error::new(ErrorKind::CardinalityViolation, message));
            }
            if let Some(index) = index {
                masks[index][row] = is_first;
            }
        }
        Ok(masks.into_iter().map(BooleanArray::from).collect())
    }
}

/// Returns the rows of the position delete file for the data file at `url`.
pub(crate) fn create_delete_batches(
    url: &str,
    positions: &RoaringTreemap,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut positions = positions.iter().map(|it| it as i64).peekable();
    std::iter::from_fn(move || {
        positions.peek()?;
        let positions =
            Int64Array::from_iter_values(Vec::from_iter(positions.by_ref().take(BATCH_ROW_COUNT)));
        let urls = StringViewArray::from_iter_values(std::iter::repeat_n(url, positions.len()));
        let fields = parse_fields(&json!({"fields": [
            {"id": FILE_PATH_FIELD_ID, "name": "file_path", "type": "string", "required": true},
            {"id": POSITION_FIELD_ID, "name": "pos", "type": "long", "required": true},
        ]}));
        Some(fields.and_then(|it| {
            RecordBatch::try_new(
                Arc::new(Schema::new(it)),
                vec![Arc::new(urls), Arc::new(positions)],
            )
            .map_err(report_encoding_error)
        }))
    })
}
