//! Divides the rows of each task by the ranges that matter to them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::ReuseOptions;
use crate::cache::{FileKey, compute_hash};
use crate::footer::Footer;
use crate::loader::SharedScan;
use crate::projection::Projection;
use crate::ranges::ColumnRange;
use crate::{ScanContext, Split};

/// A smaller split is not worth reading twice.
const MIN_DIVIDED_ROW_COUNT: u64 = 16 << 10;
/// The bounds of an interior move in steps, of which a range and a split span at least this many.
/// Larger steps leave more rows at the edges, and smaller ones invalidate the interior more often.
const MIN_STEP_COUNT: i128 = 16;

/// The rows of one task that have one signature. Their result is cached under `key`.
pub(super) struct Unit<'a> {
    pub key: u128,
    pub splits: Vec<Cow<'a, Split>>,
}

impl Unit<'_> {
    pub(super) fn count_rows(&self) -> u64 {
        self.splits.iter().map(|split| split.row_count).fold(0, u64::saturating_add)
    }
}

/// Returns the key of a multiset of hashes, whatever their order and grouping.
pub(super) fn sum_keys(keys: impl Iterator<Item = u128>) -> u128 {
    keys.fold(0, u128::wrapping_add)
}

pub(super) struct UnitBuilder<'a> {
    context: &'a ScanContext,
    scan: &'a SharedScan,
    options: ReuseOptions,
    /// By signature. The splits whose footers are not cached have none.
    pub units: BTreeMap<Option<u128>, Vec<Unit<'a>>>,
}

impl<'a> UnitBuilder<'a> {
    pub(super) fn new(
        context: &'a ScanContext,
        scan: &'a SharedScan,
        options: ReuseOptions,
    ) -> Self {
        Self { context, scan, options, units: BTreeMap::new() }
    }

    pub(super) fn add_task(&mut self, splits: &'a [Split]) {
        let mut by_signature = BTreeMap::<_, Vec<_>>::new();
        for (signature, part) in splits.iter().flat_map(|split| self.divide_split(split)) {
            by_signature.entry(signature).or_default().push(part);
        }
        for (signature, splits) in by_signature {
            // Without a footer, no range is proven.
            let ranges_hash = signature
                .unwrap_or_else(|| self.compute_signature(&Vec::from_iter(&self.scan.ranges)));
            let splits_hash = sum_keys(splits.iter().map(|split| {
                compute_hash((hash_split(self.scan, split), self.context.get_file_key(split)))
            }));
            let key = compute_hash((ranges_hash, splits_hash));
            self.units.entry(signature).or_default().push(Unit { key, splits });
        }
    }

    /// Returns parts that together have each row of `split` that may pass the filter.
    fn divide_split(&self, split: &'a Split) -> Vec<(Option<u128>, Cow<'a, Split>)> {
        let Some((footer, projection)) = find_footer(self.context, self.scan, split) else {
            return vec![(None, Cow::Borrowed(split))];
        };
        let ranges = Vec::from_iter(
            self.scan
                .ranges
                .iter()
                .filter(|it| it.find_proven_bounds(split, &footer, &projection).is_none()),
        );
        let signature = self.compute_signature(&ranges);
        if split.row_count >= MIN_DIVIDED_ROW_COUNT
            && !ranges.is_empty()
            && !self.is_recurring(signature)
            && let Some(parts) = (0..ranges.len())
                .find_map(|index| self.separate_edges(split, &footer, &projection, &ranges, index))
        {
            return parts;
        }
        vec![(Some(signature), Cow::Borrowed(split))]
    }

    /// Divides `split` into the interior and the edges of `ranges[index]`, if that interior recurs.
    fn separate_edges(
        &self,
        split: &Split,
        footer: &Footer,
        projection: &Projection,
        ranges: &[&ColumnRange],
        index: usize,
    ) -> Option<Vec<(Option<u128>, Cow<'a, Split>)>> {
        let range = ranges[index];
        if !range.can_slide(&self.scan.spec) {
            return None;
        }
        let (mut min, mut max) = (i64::MAX, i64::MIN);
        for row_group_index in footer.list_row_groups(split) {
            let bounds = range.find_bounds(footer, row_group_index, projection)?;
            (min, max) = (min.min(bounds.0), max.max(bounds.1));
        }
        let restrict_range = |bounds| {
            let restriction = ColumnRange { bounds, ..*range };
            let mut ranges = ranges.to_vec();
            ranges[index] = &restriction;
            (self.compute_signature(&ranges), restriction)
        };
        let parts = divide_range(&range.bounds, min.into()..=max.into())?;
        let parts = Vec::from_iter(parts.into_iter().map(restrict_range));
        let create_part = |(signature, restriction)| {
            let part = Split { restriction: Some(Arc::new(restriction)), ..split.clone() };
            (Some(signature), Cow::Owned(part))
        };
        self.is_recurring(parts[0].0).then(|| parts.into_iter().map(create_part).collect())
    }

    fn is_recurring(&self, signature: u128) -> bool {
        self.context.history.record_signature(signature, self.options.query_id)
    }

    fn compute_signature(&self, unproven_ranges: &[&ColumnRange]) -> u128 {
        compute_hash((self.options.fragment_key, unproven_ranges))
    }
}

/// Returns an interior and up to two edges, which together have each of `values` in `range` once,
/// and no other of `values`. The interior stays the same while the bounds of `range` move a little.
fn divide_range(
    range: &RangeInclusive<i128>,
    values: RangeInclusive<i128>,
) -> Option<Vec<RangeInclusive<i128>>> {
    let ((first, last), (min, max)) = (range.clone().into_inner(), values.into_inner());
    let width = last.saturating_sub(first).min(max - min);
    let step_mask = (1 << (width / MIN_STEP_COUNT).checked_ilog2()?) - 1;
    let (mut interior, mut edges) = (i128::MIN..=i128::MAX, Vec::new());
    if first > min {
        let edge_end = (first - 1) | step_mask;
        interior = edge_end + 1..=*interior.end();
        edges.push(first..=edge_end);
    }
    if last < max {
        let edge_start = (last + 1) & !step_mask;
        interior = *interior.start()..=edge_start - 1;
        edges.push(edge_start..=last);
    }
    edges.retain(|edge| !edge.is_empty());
    let has_values = min.max(*interior.start()) <= max.min(*interior.end());
    has_values.then(|| [vec![interior], edges].concat())
}

/// Returns the footer of the file of `split`, if it is cached, and where it has the scan's columns.
pub(super) fn find_footer(
    context: &ScanContext,
    scan: &SharedScan,
    split: &Split,
) -> Option<(Arc<Footer>, Arc<Projection>)> {
    let footer = context.cache.get_footer(context.get_file_key(split))?;
    let projection = scan.get_projection(split, &footer.schema, false).ok()?;
    Some((footer, projection))
}

/// Returns a hash of all that decides which rows `scan` reads from `split`.
pub(crate) fn hash_split(scan: &SharedScan, split: &Split) -> u128 {
    let SharedScan { spec, group_keys, .. } = scan;
    let deletes =
        Vec::from_iter(split.deletes.iter().map(|it| group_keys.identify_deletes(spec, it)));
    let deletes = (!deletes.is_empty()).then_some((deletes, &spec.table_directories));
    let rows = (&split.range, &split.restriction, &split.row_mask);
    compute_hash((FileKey::new(split), rows, &split.constants, deletes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_a_range_have_each_of_its_values_once() {
        let bounds = Vec::from_iter((-90..90).step_by(7).chain([i128::MIN, i128::MAX]));
        let ranges = bounds.iter().flat_map(|&first| bounds.iter().map(move |&last| first..=last));
        for range in ranges {
            let Some(parts) = divide_range(&range, -69..=71) else { continue };
            for value in -69..=71 {
                let part_count = parts.iter().filter(|part| part.contains(&value)).count();
                assert_eq!(part_count, usize::from(range.contains(&value)), "{value} in {range:?}");
            }
        }
        assert_eq!(
            divide_range(&(-61..=i128::MAX), -69..=71),
            Some(vec![-56..=i128::MAX, -61..=-57])
        );
    }
}
