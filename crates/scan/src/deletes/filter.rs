//! Combines the deletes of a split into a filter of its rows.

use std::ops::Range;
use std::slice;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder};
use arrow::datatypes::Fields;
use arrow::error::ArrowError;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;
use shoal_core::Result;

use super::Deletes;
use super::equality::EqualityDeletes;
use super::position::{PositionDeletes, load_vector};
use crate::cache::compute_hash;
use crate::loader::SharedScan;
use crate::{ScanContext, ScanSpec, Split};

/// The cached form of a deletion vector, of one position delete file or of a group.
pub(crate) enum DecodedDeletes {
    Vector(RoaringTreemap),
    Positions(PositionDeletes),
    Equality(EqualityDeletes),
}

impl DecodedDeletes {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Vector(bitmap) => bitmap.serialized_size(),
            Self::Positions(deletes) => deletes.memory_bytes,
            Self::Equality(deletes) => deletes.memory_bytes,
        }
    }
}

/// The cache key of each delete group of a scan, computed on first use.
pub(crate) struct GroupKeys(Vec<OnceLock<u128>>);

impl GroupKeys {
    pub(crate) fn new(spec: &ScanSpec) -> Self {
        Self(vec![OnceLock::new(); spec.delete_groups.len()])
    }

    fn get_cache_key(&self, spec: &ScanSpec, deletes: &Deletes) -> u128 {
        let &Deletes::Group { group_index, .. } = deletes else { return compute_hash(deletes) };
        let inputs = (&spec.delete_groups[group_index], &spec.key_columns, &spec.name_mapping);
        *self.0[group_index].get_or_init(|| compute_hash(inputs))
    }
}

/// Decides which rows of one data file are not deleted.
pub(crate) struct RowFilter {
    /// A hash of the deletes, and of how their keys are read.
    pub(crate) definition: u128,
    url: Arc<str>,
    /// Each with the index of its first file that applies.
    deletes: Vec<(Arc<DecodedDeletes>, usize)>,
}

impl RowFilter {
    /// Returns whether the filter needs the spec's key columns.
    pub(crate) fn reads_keys(&self) -> bool {
        self.deletes.iter().any(|(deletes, _)| matches!(**deletes, DecodedDeletes::Equality(_)))
    }

    /// Returns whether each row at `positions`, counted from the start of the file, is live.
    /// `keys` are the values of `key_fields` in those rows.
    pub(crate) fn select_live_rows(
        &self,
        positions: Range<u64>,
        key_fields: &Fields,
        keys: &[ArrayRef],
    ) -> Result<BooleanArray, ArrowError> {
        let row_count = (positions.end - positions.start) as usize;
        let mut is_live = BooleanBufferBuilder::new(row_count);
        is_live.append_n(row_count, true);
        for &(ref deletes, first_file_index) in &self.deletes {
            match &**deletes {
                DecodedDeletes::Vector(bitmap) => clear_positions(bitmap, &positions, &mut is_live),
                DecodedDeletes::Positions(deletes) => {
                    for bitmap in deletes.get_bitmaps(&self.url, first_file_index) {
                        clear_positions(bitmap, &positions, &mut is_live);
                    }
                }
                DecodedDeletes::Equality(deletes) => {
                    deletes.clear_deleted_rows(first_file_index, key_fields, keys, &mut is_live)?;
                }
            }
        }
        Ok(is_live.finish().into())
    }
}

fn clear_positions(
    bitmap: &RoaringTreemap,
    range: &Range<u64>,
    is_live: &mut BooleanBufferBuilder,
) {
    let mut positions = bitmap.iter();
    positions.advance_to(range.start);
    for position in positions.take_while(|&position| position < range.end) {
        is_live.set_bit((position - range.start) as usize, false);
    }
}

/// Returns a filter for each of `splits` that has deletes. It does not wait if all are cached.
pub(crate) async fn load_row_filters(
    context: &ScanContext,
    scan: &SharedScan,
    splits: &[Split],
) -> Result<Vec<Arc<RowFilter>>> {
    let get_key = |deletes: &Deletes| scan.group_keys.get_cache_key(&scan.spec, deletes);
    // Splits share one copy even of a group that is too large for the cache.
    let mut loads = FxHashMap::default();
    for deletes in splits.iter().flat_map(|split| &split.deletes) {
        let key = get_key(deletes);
        loads.entry(key).or_insert_with(|| load_deletes(context, &scan.spec, deletes, key));
    }
    let (keys, loads): (Vec<_>, Vec<_>) = loads.into_iter().unzip();
    let decoded: FxHashMap<_, _> = keys.into_iter().zip(try_join_all(loads).await?).collect();
    let identify_deletes = |deletes: &Deletes| {
        let first_file_index = match *deletes {
            Deletes::Group { first_file_index, .. } => first_file_index,
            Deletes::Vector { .. } | Deletes::Positions(_) => 0,
        };
        (get_key(deletes), first_file_index)
    };
    let create_filter = |split: &Split| {
        let keys: Vec<_> = split.deletes.iter().map(identify_deletes).collect();
        let deletes = keys.iter().map(|(key, index)| (decoded[key].clone(), *index)).collect();
        Arc::new(RowFilter {
            definition: compute_hash((&keys, &scan.spec.defaults)),
            url: split.url.clone(),
            deletes,
        })
    };
    Ok(splits.iter().filter(|split| !split.deletes.is_empty()).map(create_filter).collect())
}

/// The future is boxed because it runs a loader, and a loader calls this function.
fn load_deletes<'a>(
    context: &'a ScanContext,
    spec: &'a ScanSpec,
    deletes: &'a Deletes,
    cache_key: u128,
) -> BoxFuture<'a, Result<Arc<DecodedDeletes>>> {
    let load = async move {
        let position_files = match deletes {
            Deletes::Vector { file, range } => {
                return load_vector(context, &file.url, range.clone())
                    .await
                    .map(DecodedDeletes::Vector);
            }
            Deletes::Positions(file) => slice::from_ref(file),
            Deletes::Group { group_index, .. } => {
                let group = &spec.delete_groups[*group_index];
                if !group.key_ids.is_empty() {
                    let deletes = EqualityDeletes::load(context, spec, group).await;
                    return deletes.map(DecodedDeletes::Equality);
                }
                &group.files
            }
        };
        let deletes = PositionDeletes::load(context, &spec.table_name, position_files).await;
        deletes.map(DecodedDeletes::Positions)
    };
    context.cache.get_or_load_deletes(cache_key, load).boxed()
}
