//! The unit in which a scan produces rows.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use shoal_vector::{Selection, Vector};

use crate::ScanContext;
use crate::cache::{ColumnKey, DerivedKey, RowGroupKey};

/// Consecutive rows of one row group. Every query sees the same boundaries.
pub struct Segment {
    /// `None` if nothing is cached for these rows.
    pub(crate) row_group: Option<RowGroupKey>,
    pub(crate) index: usize,
    /// The index among the splits of the scan.
    pub(crate) split_index: usize,
    /// The position of the first row in its file.
    pub(crate) first_position: u64,
    /// The scan's columns, with the rows that are not selected.
    pub(crate) columns: Vec<Vector>,
    /// The rows that no delete or filter has removed.
    pub selection: Selection,
}

impl Segment {
    /// Returns `compute`, a function of all rows of this segment, through the cache. `definition`
    /// is a hash of everything else that it depends on.
    pub(crate) fn get_or_derive_vector<E>(
        &self,
        context: &ScanContext,
        definition: u128,
        compute: impl FnOnce() -> Result<Vector, E>,
    ) -> Result<Vector, E> {
        let Some(row_group) = self.row_group else { return compute() };
        let column = ColumnKey { row_group, definition };
        context
            .cache
            .get_or_derive_vector(DerivedKey { column, segment_index: self.index }, compute)
    }

    /// Decodes the selected rows.
    pub(crate) fn to_batch(&self, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
        if self.selection.is_empty() {
            return Ok(RecordBatch::new_empty(schema.clone()));
        }
        let indices = (!self.selection.is_full()).then(|| self.selection.list_indices());
        let decode_column = |column: &Vector| match &indices {
            Some(indices) => column.take_rows(indices)?.to_array(),
            None => column.to_array(),
        };
        let columns = self.columns.iter().map(decode_column).collect::<Result<_, _>>()?;
        let row_count = Some(self.selection.get_selected_count());
        let options = RecordBatchOptions::new().with_row_count(row_count);
        RecordBatch::try_new_with_options(schema.clone(), columns, &options)
    }
}
