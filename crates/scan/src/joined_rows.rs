//! What a join index needs from scans: rows by their position in a file, and the identity of those rows.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, Statistics};
use shoal_vector::{PackedVector, Selection};

use crate::cache::{CachedVectors, ColumnKey, FileKey, RowGroupKey, compute_hash};
use crate::chunks::MAX_CONCURRENT_REQUESTS;
use crate::footer::open_files;
use crate::fragment_cache::hash_split;
use crate::segment::SegmentKey;
use crate::{ColumnRange, RowOrigin, ScanContext, ScanSpec, Segment, Split, TableScanExec};

impl Segment {
    /// Creates a segment that no scan has read. Expressions over it are cached under `cache_key`,
    /// which must determine the values that each column of the table has in it.
    pub fn from_columns(
        columns: Vec<impl Into<PackedVector>>,
        selection: Selection,
        cache_key: Option<u128>,
    ) -> Self {
        Self::new(cache_key.map(SegmentKey::Computed), RowOrigin::default(), columns, selection)
    }
}

impl ScanContext {
    /// Writes the vectors that `key` determines to the disk cache, if there is one.
    pub fn save_vectors(
        &self,
        key: u128,
        memory_bytes: usize,
        create_vectors: impl FnOnce() -> Vec<PackedVector>,
    ) {
        if let Some(disk_cache) = &self.disk_cache {
            let column = CachedVectors { vectors: create_vectors().into(), memory_bytes };
            disk_cache.insert_column(self, create_column_key(key), &column);
        }
    }

    /// Reads what [`Self::save_vectors`] has written.
    pub async fn load_vectors(&self, key: u128, data_type: &DataType) -> Option<Vec<PackedVector>> {
        let column = self.disk_cache.as_ref()?.load_column(self, create_column_key(key), data_type);
        Some(column.await?.vectors.to_vec())
    }
}

fn create_column_key(key: u128) -> ColumnKey {
    ColumnKey { row_group: RowGroupKey { file: FileKey(key), row_group_index: 0 }, definition: 0 }
}

impl TableScanExec {
    /// Marks this scan as the build side of a join that reads it through a join index. A node then
    /// needs only the splits that match its own probe rows, so it prefetches none.
    pub fn into_indexed(mut self) -> Self {
        self.is_indexed = true;
        self
    }

    /// Returns whether this is a result of [`Self::into_indexed`].
    pub fn is_indexed(&self) -> bool {
        self.is_indexed
    }

    /// Returns a scan without a predicate, of the stored rows of `splits` whether they are deleted or
    /// not.
    pub fn scan_stored_rows<'a>(
        &self,
        column_indices: &[usize],
        splits: impl IntoIterator<Item = &'a Split>,
    ) -> Result<Self> {
        let copy_split = |split: &Split| Split {
            deletes: Vec::new(),
            restriction: None,
            row_mask: None,
            ..split.clone()
        };
        let spec = ScanSpec {
            schema: Arc::new(self.get_spec().schema.project(column_indices)?),
            ..ScanSpec::clone(self.get_spec())
        };
        Ok(create_scan(spec, splits.into_iter().map(copy_split).collect()))
    }

    /// Returns the indices of the splits whose footers allow a value of the first column in `bounds`.
    pub async fn find_overlapping_splits(
        &self,
        context: &Arc<ScanContext>,
        bounds: RangeInclusive<i128>,
    ) -> shoal_core::Result<Vec<usize>> {
        let range = ColumnRange { column_index: 0, bounds, is_only_use: false };
        let (splits, mut indices, mut opened_count) = (self.get_splits(), Vec::new(), 0);
        while let Some(first) = splits.get(opened_count) {
            context.authorize_scan(self.get_spec(), first).await?;
            let round =
                &splits[opened_count..splits.len().min(opened_count + MAX_CONCURRENT_REQUESTS)];
            for (split, file) in round.iter().zip(open_files(context, round, 1).await?) {
                let (scan, footer) = (self.get_shared_scan(), &file.footer);
                let projection = scan.get_projection(split, &footer.schema, false)?;
                if footer.list_row_groups(split).any(|it| range.may_match(footer, it, &projection))
                {
                    indices.push(opened_count);
                }
                opened_count += 1;
            }
        }
        Ok(indices)
    }

    /// Returns a scan without columns, which selects the rows of `split` that are not deleted.
    pub fn scan_live_rows(&self, split: &Split) -> Self {
        let spec =
            ScanSpec { schema: Arc::new(Schema::empty()), ..ScanSpec::clone(self.get_spec()) };
        create_scan(spec, vec![split.clone()])
    }

    /// Returns a hash of all that decides the stored rows of `split`.
    pub fn hash_stored_rows(context: &ScanContext, split: &Split) -> u128 {
        compute_hash((context.get_file_key(split), &split.range, &split.constants))
    }

    /// Returns a hash of all that decides which rows of `split` are deleted.
    pub fn hash_live_rows(&self, context: &ScanContext, split: &Split) -> u128 {
        compute_hash((context.get_file_key(split), hash_split(self.get_shared_scan(), split)))
    }

    /// Returns a hash of all that decides which values a column takes from a given split.
    pub fn hash_column(&self, index: usize) -> u128 {
        self.get_spec().hash_column(self.get_spec().schema.field(index))
    }
}

fn create_scan(spec: ScanSpec, splits: Vec<Split>) -> TableScanExec {
    let statistics = Statistics::new_unknown(&spec.schema);
    TableScanExec::new(Arc::new(spec), None, splits, statistics)
}
