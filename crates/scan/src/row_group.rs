//! A row group on its way through the load phase.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::file::metadata::RowGroupMetaData;

use crate::cache::{CachedVectors, ColumnKey, FileKey, RowGroupKey};
use crate::deletes::RowFilter;
use crate::footer::{Footer, get_chunk_range};
use crate::projection::{ProjectedColumn, Projection};

/// A row group that a scan will decode.
#[derive(Clone)]
pub(crate) struct SelectedRowGroup {
    pub(crate) split_index: usize,
    pub(crate) file: FileKey,
    /// The whole file, if it was read together with its footer.
    pub(crate) file_contents: Option<Bytes>,
    pub(crate) footer: Arc<Footer>,
    pub(crate) key: RowGroupKey,
    pub(crate) projection: Arc<Projection>,
    /// `None` if the split has no deletes.
    pub(crate) row_filter: Option<Arc<RowFilter>>,
    /// The vectors of each of the projection's columns, if they were cached.
    pub(crate) cached_columns: Vec<Option<CachedVectors>>,
}

impl SelectedRowGroup {
    pub(crate) fn get_metadata(&self) -> &RowGroupMetaData {
        self.footer.metadata.row_group(self.key.row_group_index)
    }

    pub(crate) fn get_column_key(&self, column: &ProjectedColumn) -> ColumnKey {
        ColumnKey { row_group: self.key, definition: column.definition }
    }

    /// Returns the index and the byte range of each Parquet column that `column` is decoded from.
    pub(crate) fn list_chunks(
        &self,
        column: &ProjectedColumn,
    ) -> impl Iterator<Item = (usize, Range<u64>)> {
        let indices = column.column_indices.iter();
        indices.map(|&index| (index, get_chunk_range(self.get_metadata().column(index))))
    }

    /// Returns the chunks of the columns that were not cached.
    pub(crate) fn list_required_chunks(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        let columns = self.projection.columns.iter().zip(&self.cached_columns);
        columns
            .filter(|(_, cached)| cached.is_none())
            .flat_map(|(column, _)| self.list_chunks(column))
    }

    /// Returns the memory that the row group holds once it is loaded.
    pub(crate) fn get_loaded_bytes(&self) -> u64 {
        let vectors = self.cached_columns.iter().flatten().map(|column| column.memory_bytes as u64);
        let chunks = self.list_required_chunks().map(|(_, range)| range.end - range.start);
        vectors.chain(chunks).fold(0, u64::saturating_add)
    }
}

/// A row group that can be decoded without I/O.
#[derive(Clone)]
pub(crate) struct LoadedRowGroup {
    pub(crate) row_group: SelectedRowGroup,
    /// The compressed chunks of the columns that were not cached, by Parquet column index.
    pub(crate) chunks: Vec<(usize, Bytes)>,
}
