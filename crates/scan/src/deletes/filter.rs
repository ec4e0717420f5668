//! Loads the deletes that the cached masks of some row groups lack.

use std::sync::Arc;

use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use shoal_core::Result;

use super::decoded::DecodedDeletes;
use super::ids::PendingDeletes;
use super::mask::{DeleteMask, RowFilter};
use super::mask_update::update_mask;
use crate::loader::SharedScan;
use crate::row_group::SelectedRowGroup;
use crate::{ScanContext, Split};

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
        let mut filter = RowFilter {
            url: split.url.clone(),
            ids: split.deletes.iter().map(|it| group_keys.identify_deletes(spec, it)).collect(),
            mask,
            deletes: pending
                .iter()
                .map(|it| (decoded[&it.cache_key].clone(), it.skipped_file_count))
                .collect(),
        };
        if !filter.is_known()
            && let Some(segments) = update_mask(context, scan, split, row_group, &filter)
        {
            filter.mask = Some(filter.publish_mask(context, row_group.key, segments));
            filter.deletes.clear();
        }
        row_group.row_filter = Some(Arc::new(filter));
    }
    Ok(())
}
