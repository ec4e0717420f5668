//! Finds the live rows of a row group, from a cached mask and the deletes that the mask lacks.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, BooleanArray, BooleanBufferBuilder};
use arrow::datatypes::Fields;
use arrow::error::ArrowError;
use shoal_vector::PackedVector;

use super::decoded::{DataRows, DecodedDeletes, SharedDeletes};
use super::ids::DeletesId;
use crate::ScanContext;
use crate::cache::RowGroupKey;

/// Queries that pinned an earlier snapshot still run after a later one has extended a mask.
const MAX_MASKS_PER_ROW_GROUP: usize = 3;

/// Whether each row of a segment is live. `None` if all are.
pub(crate) type LiveRows = Option<BooleanArray>;

/// The rows of a row group that some deletes leave.
pub(crate) struct DeleteMask {
    pub(super) applied: Vec<DeletesId>,
    segments: Vec<LiveRows>,
}

impl DeleteMask {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        let bitmap_bytes: usize =
            self.segments.iter().flatten().map(Array::get_buffer_memory_size).sum();
        size_of_val(&*self.applied) + size_of_val(&*self.segments) + bitmap_bytes
    }
}

/// Decides which rows of one row group are not deleted.
pub(crate) struct RowFilter {
    pub(super) url: Arc<str>,
    pub(super) ids: Vec<DeletesId>,
    pub(super) mask: Option<Arc<DeleteMask>>,
    /// What `mask` lacks, each with the index of its first file that applies.
    pub(super) deletes: Vec<(Arc<SharedDeletes>, usize)>,
}

impl RowFilter {
    /// Returns a filter that leaves the given rows of each segment of a row group of the file at `url`.
    pub(crate) fn from_live_rows(url: Arc<str>, segments: Vec<LiveRows>) -> Self {
        let mask = Some(Arc::new(DeleteMask { applied: Vec::new(), segments }));
        Self { url, ids: Vec::new(), mask, deletes: Vec::new() }
    }

    pub(super) fn list_deletes(&self) -> impl Iterator<Item = (&DecodedDeletes, usize)> {
        self.deletes
            .iter()
            .map(|(cell, index)| (&**cell.get().expect("the deletes are loaded"), *index))
    }

    /// Returns whether the filter needs the spec's key columns.
    pub(crate) fn reads_keys(&self) -> bool {
        self.list_deletes().any(|(deletes, _)| matches!(deletes, DecodedDeletes::Equality(_)))
    }

    /// Returns whether a cached mask has all the deletes.
    pub(crate) fn is_known(&self) -> bool {
        self.deletes.is_empty()
    }

    /// Returns the rows of a segment that the cached mask leaves, unless it leaves all.
    pub(crate) fn get_known_rows(&self, segment_index: usize) -> Option<&BooleanArray> {
        self.list_known_rows()?[segment_index].as_ref()
    }

    pub(super) fn list_known_rows(&self) -> Option<&[LiveRows]> {
        Some(&self.mask.as_ref()?.segments)
    }

    /// Returns the live rows of the segment at `positions`, counted from the start of the file.
    /// `keys` are the values of `key_fields` in those rows.
    pub(crate) fn select_live_rows(
        &self,
        segment_index: usize,
        positions: Range<u64>,
        key_fields: &Fields,
        keys: &[PackedVector],
    ) -> Result<LiveRows, ArrowError> {
        let known = self.get_known_rows(segment_index);
        if self.is_known() {
            return Ok(known.cloned());
        }
        let row_count = (positions.end - positions.start) as usize;
        let mut is_live = copy_live_rows(known, row_count);
        let keys = keys.iter().map(|key| key.unpack()?.to_array()).collect::<Result<_, _>>()?;
        let rows = DataRows { url: &self.url, positions, key_fields, keys };
        for (deletes, first_file_index) in self.list_deletes() {
            deletes.clear_deleted_rows(first_file_index, &rows, &mut is_live)?;
        }
        Ok(finish_live_rows(is_live))
    }

    /// Caches the results of [`Self::select_live_rows`] for all `segments` of the row group.
    pub(crate) fn publish_mask(
        &self,
        context: &ScanContext,
        key: RowGroupKey,
        segments: Vec<LiveRows>,
    ) -> Arc<DeleteMask> {
        let mask = Arc::new(DeleteMask { applied: self.ids.clone(), segments });
        if !self.is_known() {
            let mut masks = context.cache.get_masks(key);
            masks.retain(|mask| mask.applied != self.ids);
            masks.insert(0, mask.clone());
            masks.truncate(MAX_MASKS_PER_ROW_GROUP);
            context.cache.insert_masks(key, masks);
        }
        mask
    }
}

/// Returns a bit for each of `row_count` rows. All are set unless there are `known` ones.
pub(super) fn copy_live_rows(
    known: Option<&BooleanArray>,
    row_count: usize,
) -> BooleanBufferBuilder {
    let mut is_live = BooleanBufferBuilder::new(row_count);
    match known {
        Some(known) => is_live.append_buffer(known.values()),
        None => is_live.append_n(row_count, true),
    }
    is_live
}

pub(super) fn finish_live_rows(mut is_live: BooleanBufferBuilder) -> LiveRows {
    Some(BooleanArray::from(is_live.finish())).filter(|it| it.false_count() > 0)
}
