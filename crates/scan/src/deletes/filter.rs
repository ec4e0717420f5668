//! Finds the live rows of a row group, from a cached mask and the deletes that the mask lacks.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, BooleanArray, BooleanBufferBuilder};
use arrow::datatypes::Fields;
use arrow::error::ArrowError;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use shoal_core::Result;
use shoal_vector::Vector;

use super::Deletes;
use super::decoded::{DataRows, DecodedDeletes, SharedDeletes};
use crate::cache::{RowGroupKey, compute_hash};
use crate::loader::SharedScan;
use crate::row_group::SelectedRowGroup;
use crate::{ScanContext, ScanSpec, Split, contains_field_id};

/// Queries that pinned an earlier snapshot still run after a later one has extended a mask.
const MAX_MASKS_PER_ROW_GROUP: usize = 3;

/// For each delete group of a scan, a hash of each prefix of its files and of how its keys are read.
pub(crate) struct GroupKeys(Vec<OnceLock<Vec<u128>>>);

/// Identifies [`Deletes`] in every scan, whereas a group's index is valid in only one.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct DeletesId {
    /// For a group, the hash of its files up to the end of `file_indices`.
    hash: u128,
    file_indices: Range<usize>,
}

impl GroupKeys {
    pub(crate) fn new(spec: &ScanSpec) -> Self {
        Self(vec![OnceLock::new(); spec.delete_groups.len()])
    }

    fn get_prefix_hashes(&self, spec: &ScanSpec, group_index: usize) -> &[u128] {
        self.0[group_index].get_or_init(|| {
            let group = &spec.delete_groups[group_index];
            let hash_key = |&id: &i32| {
                let column = spec.key_columns.fields().iter().find(|it| contains_field_id(it, id));
                (id, column.map(|column| spec.hash_column(column)))
            };
            let mut hashes = vec![compute_hash(Vec::from_iter(group.key_ids.iter().map(hash_key)))];
            for file in &group.files {
                hashes.push(compute_hash((hashes.last(), file)));
            }
            hashes
        })
    }

    pub(crate) fn identify_deletes(&self, spec: &ScanSpec, deletes: &Deletes) -> DeletesId {
        let &Deletes::Group { group_index, first_file_index } = deletes else {
            return DeletesId { hash: compute_hash(deletes), file_indices: 0..1 };
        };
        let end = spec.delete_groups[group_index].files.len();
        DeletesId {
            hash: self.get_prefix_hashes(spec, group_index)[end],
            file_indices: first_file_index..end,
        }
    }

    /// Returns the longest cached prefix of a group of equality deletes.
    fn find_cached_prefix(
        &self,
        context: &ScanContext,
        spec: &ScanSpec,
        group_index: usize,
    ) -> Option<Arc<DecodedDeletes>> {
        if spec.delete_groups[group_index].key_ids.is_empty() {
            return None;
        }
        self.get_prefix_hashes(spec, group_index).iter().enumerate().rev().find_map(
            |(end, &hash)| {
                context.cache.get_deletes(compute_hash(DeletesId { hash, file_indices: 0..end }))
            },
        )
    }

    /// Returns what must be applied after `applied` to reach `deletes`, or `None` if `applied` has
    /// a delete that they do not, as after a rollback.
    fn subtract_deletes(
        &self,
        spec: &ScanSpec,
        deletes: &[Deletes],
        applied: &[DeletesId],
        mut find_cached_prefix: impl FnMut(usize) -> Option<Arc<DecodedDeletes>>,
    ) -> Option<Vec<PendingDeletes>> {
        let (mut unmatched, mut pending) = (Vec::from_iter(applied), Vec::new());
        for deletes in deletes {
            let id = self.identify_deletes(spec, deletes);
            let is_prefix = |other: &&DeletesId| match *deletes {
                Deletes::Group { group_index, first_file_index } => {
                    let hashes = self.get_prefix_hashes(spec, group_index);
                    other.file_indices.start == first_file_index
                        && hashes.get(other.file_indices.end) == Some(&other.hash)
                }
                _ => **other == id,
            };
            let prefix = unmatched.iter().position(is_prefix).map(|index| unmatched.remove(index));
            if prefix == Some(&id) {
                continue;
            }
            // Data files of any age share the whole group. If no part of it is cached, those that
            // have a mask share its new files.
            let (mut source, mut skipped_file_count, mut cached_prefix) =
                (deletes.clone(), 0, None);
            if let Deletes::Group { group_index, first_file_index } = &mut source {
                cached_prefix = find_cached_prefix(*group_index);
                let start_index =
                    prefix.map_or(*first_file_index, |prefix| prefix.file_indices.end);
                let is_whole = prefix.is_none() || cached_prefix.is_some();
                (*first_file_index, skipped_file_count) =
                    if is_whole { (0, start_index) } else { (start_index, 0) };
            }
            let cache_key = compute_hash(self.identify_deletes(spec, &source));
            pending.push(PendingDeletes { source, cache_key, skipped_file_count, cached_prefix });
        }
        unmatched.is_empty().then_some(pending)
    }
}

/// Deletes to decode, of whose files the first `skipped_file_count` do not apply.
struct PendingDeletes {
    source: Deletes,
    cache_key: u128,
    skipped_file_count: usize,
    cached_prefix: Option<Arc<DecodedDeletes>>,
}

/// Whether each row of a segment is live. `None` if all are.
pub(crate) type LiveRows = Option<BooleanArray>;

/// The rows of a row group that some deletes leave.
pub(crate) struct DeleteMask {
    applied: Vec<DeletesId>,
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
    url: Arc<str>,
    ids: Vec<DeletesId>,
    mask: Option<Arc<DeleteMask>>,
    /// What `mask` lacks, each with the index of its first file that applies.
    deletes: Vec<(Arc<SharedDeletes>, usize)>,
}

impl RowFilter {
    fn list_deletes(&self) -> impl Iterator<Item = (&DecodedDeletes, usize)> {
        self.deletes
            .iter()
            .map(|(cell, index)| (&**cell.get().expect("the deletes are loaded"), *index))
    }

    /// Returns whether the filter needs the spec's key columns.
    pub(crate) fn reads_keys(&self) -> bool {
        self.list_deletes().any(|(deletes, _)| matches!(deletes, DecodedDeletes::Equality(_)))
    }

    /// Returns the live rows of the segment at `positions`, counted from the start of the file.
    /// `keys` are the values of `key_fields` in those rows.
    pub(crate) fn select_live_rows(
        &self,
        segment_index: usize,
        positions: Range<u64>,
        key_fields: &Fields,
        keys: &[Vector],
    ) -> Result<LiveRows, ArrowError> {
        let known = self.mask.as_ref().and_then(|mask| mask.segments[segment_index].as_ref());
        if self.deletes.is_empty() {
            return Ok(known.cloned());
        }
        let row_count = (positions.end - positions.start) as usize;
        let mut is_live = BooleanBufferBuilder::new(row_count);
        match known {
            Some(known) => is_live.append_buffer(known.values()),
            None => is_live.append_n(row_count, true),
        }
        let keys = keys.iter().map(Vector::to_array).collect::<Result<_, _>>()?;
        let rows = DataRows { url: &self.url, positions, key_fields, keys };
        for (deletes, first_file_index) in self.list_deletes() {
            deletes.clear_deleted_rows(first_file_index, &rows, &mut is_live)?;
        }
        Ok(Some(BooleanArray::from(is_live.finish())).filter(|it| it.true_count() < row_count))
    }

    /// Caches the results of [`Self::select_live_rows`] for all `segments` of the row group.
    pub(crate) fn publish_mask(
        &self,
        context: &ScanContext,
        key: RowGroupKey,
        segments: Vec<LiveRows>,
    ) {
        if !self.deletes.is_empty() {
            let mut masks = context.cache.get_masks(key);
            masks.retain(|mask| mask.applied != self.ids);
            masks.insert(0, Arc::new(DeleteMask { applied: self.ids.clone(), segments }));
            masks.truncate(MAX_MASKS_PER_ROW_GROUP);
            context.cache.insert_masks(key, masks);
        }
    }
}

/// Gives a filter to each of `row_groups` that has deletes. It does not wait if all are cached.
pub(crate) async fn add_row_filters(
    context: &Arc<ScanContext>,
    scan: &SharedScan,
    splits: &[Split],
    row_groups: &mut [SelectedRowGroup],
) -> Result<()> {
    let SharedScan { spec, group_keys, .. } = scan;
    let (mut plans, mut loads) = (Vec::new(), FxHashMap::default());
    let mut cached_prefixes = FxHashMap::default();
    let mut find_cached_prefix = |group_index| {
        let find_prefix = || group_keys.find_cached_prefix(context, spec, group_index);
        cached_prefixes.entry(group_index).or_insert_with(find_prefix).clone()
    };
    for row_group in row_groups {
        let split = &splits[row_group.split_index];
        if split.deletes.is_empty() {
            continue;
        }
        let extend_mask = |mask: Option<Arc<DeleteMask>>| {
            let applied = mask.as_ref().map_or(&[][..], |mask| &mask.applied);
            Some((
                group_keys.subtract_deletes(
                    spec,
                    &split.deletes,
                    applied,
                    &mut find_cached_prefix,
                )?,
                mask,
            ))
        };
        let mut masks = context.cache.get_masks(row_group.key).into_iter().map(Some).chain([None]);
        let (pending, mask) = masks.find_map(extend_mask).expect("any deletes extend no mask");
        for &PendingDeletes { ref source, cache_key, ref cached_prefix, .. } in &pending {
            let load = || {
                DecodedDeletes::load_shared(
                    context,
                    spec,
                    source.clone(),
                    cache_key,
                    cached_prefix.clone(),
                )
            };
            loads.entry(cache_key).or_insert_with(load);
        }
        plans.push((row_group, split, pending, mask));
    }
    let (keys, loads): (Vec<_>, Vec<_>) = loads.into_iter().unzip();
    let decoded: FxHashMap<_, _> = keys.into_iter().zip(try_join_all(loads).await?).collect();
    for (row_group, split, pending, mask) in plans {
        row_group.row_filter = Some(Arc::new(RowFilter {
            url: split.url.clone(),
            ids: split.deletes.iter().map(|it| group_keys.identify_deletes(spec, it)).collect(),
            mask,
            deletes: pending
                .iter()
                .map(|it| (decoded[&it.cache_key].clone(), it.skipped_file_count))
                .collect(),
        }));
    }
    Ok(())
}
