//! The tree of merged results above those of single units.
//!
//! Its shape follows from the keys, not from their positions, so a leaf that is added or removed
//! invalidates only its ancestors.

use super::units::sum_keys;
use super::{MAX_RESULT_BYTES, PartialResult, ResultSlot};
use crate::ScanContext;

/// A merged result has two to this power parts, on average.
const FAN_OUT_BITS: u32 = 2;

/// Returns results that together cover each of `leaves`, which are not empty, once. `create_result`
/// is called for each leaf that no cached result covers.
pub(super) fn find_results<T>(
    context: &ScanContext,
    leaves: &[(u128, T)],
    create_result: &mut impl FnMut(&T) -> PartialResult,
) -> Vec<PartialResult> {
    let key = sum_keys(leaves.iter().map(|leaf| leaf.0));
    if let Some(rows) = context.cache.get_result(key) {
        return vec![PartialResult::Cached(rows)];
    }
    let get_level = |leaf: &(u128, T)| leaf.0.trailing_zeros() / FAN_OUT_BITS;
    let Some(max_level) = leaves[1..].iter().map(get_level).max() else {
        return vec![create_result(&leaves[0].1)];
    };
    let runs = leaves.chunk_by(|_, next| get_level(next) < max_level);
    let parts = Vec::from_iter(runs.flat_map(|run| find_results(context, run, create_result)));
    // Merging pays only if the same leaves are asked for again, and if the result can be kept.
    let part_bytes: u64 = parts.iter().map(PartialResult::measure_cached_bytes).sum();
    match context.history.record_key(key) && part_bytes <= MAX_RESULT_BYTES {
        true => vec![PartialResult::Merged(parts, Some(ResultSlot::new(key)))],
        false => parts,
    }
}
