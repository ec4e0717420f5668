//! A row group on its way through the load phase.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::file::metadata::RowGroupMetaData;

use crate::ScanContext;
use crate::cache::{CachedVectors, ColumnKey, FileKey, RowGroupKey};
use crate::deletes::RowFilter;
use crate::footer::{Footer, get_chunk_range};
use crate::projection::{ProjectedColumn, Projection};
use crate::sharing::{SharedColumn, SmallFile};

/// A waiting scan has counted only the chunks of a column against its memory limit. So it is not
/// given vectors that exceed their size by more than this factor.
const MAX_SHARED_EXPANSION: u64 = 4;

/// A row group that a scan will decode.
#[derive(Clone)]
pub(crate) struct SelectedRowGroup {
    pub(crate) split_index: usize,
    pub(crate) file: FileKey,
    /// `None` if the file is large or no column needs it.
    pub(crate) small_file: Option<Arc<SmallFile>>,
    /// The size of `small_file` in the last row group of a split that holds it, and otherwise 0.
    pub(crate) small_file_bytes: u64,
    pub(crate) footer: Arc<Footer>,
    pub(crate) key: RowGroupKey,
    pub(crate) projection: Arc<Projection>,
    /// `None` if the split has no deletes.
    pub(crate) row_filter: Option<Arc<RowFilter>>,
    /// The vectors of each of the projection's columns, if they were cached.
    pub(crate) cached_columns: Vec<Option<CachedVectors>>,
    /// The columns that the cache lacked, with their indices in the projection.
    pub(crate) shared_columns: Vec<(usize, Arc<SharedColumn>)>,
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

    pub(crate) fn is_cached(&self) -> bool {
        self.cached_columns.iter().all(Option::is_some)
    }

    /// Takes the columns that concurrent scans have decoded, and joins them in waiting for the rest.
    pub(crate) fn share_columns(&mut self, context: &ScanContext) {
        for (index, column) in self.projection.columns.iter().enumerate() {
            if self.cached_columns[index].is_none() {
                let shared = context.shared_columns.get_or_create(self.get_column_key(column));
                shared.register_scan();
                self.cached_columns[index] = shared.get_vectors();
                self.shared_columns.push((index, shared));
            }
        }
    }

    pub(crate) fn get_shared_column(&self, column_index: usize) -> Option<&SharedColumn> {
        let entry = self.shared_columns.iter().find(|(index, _)| *index == column_index);
        entry.map(|(_, shared)| &**shared)
    }

    /// Passes a decoded column to the other scans that wait for it.
    pub(crate) fn publish_column(&self, column_index: usize, vectors: &CachedVectors) {
        let chunks = self.list_chunks(&self.projection.columns[column_index]);
        let chunk_bytes: u64 = chunks.map(|(_, range)| range.end - range.start).sum();
        if vectors.memory_bytes as u64 <= MAX_SHARED_EXPANSION * chunk_bytes
            && let Some(shared) = self.get_shared_column(column_index)
        {
            shared.publish_vectors(vectors);
        }
    }

    /// Returns the memory that the row group holds once it is loaded.
    pub(crate) fn get_loaded_bytes(&self) -> u64 {
        self.get_input_bytes().saturating_add(self.small_file_bytes)
    }

    /// Returns the size of the vectors and chunks that the row group's columns come from.
    pub(crate) fn get_input_bytes(&self) -> u64 {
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
