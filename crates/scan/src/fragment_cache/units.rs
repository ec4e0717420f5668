//! Divides the rows of each task by the ranges that matter to them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::cache::{ColumnKey, FileKey, RowGroupKey, compute_hash};
use crate::decoder::list_segment_row_counts;
use crate::footer::Footer;
use crate::loader::SharedScan;
use crate::projection::Projection;
use crate::ranges::{ColumnRange, Coverage};
use crate::{ScanContext, Split};

/// A smaller split has too few segments to be worth dividing.
const MIN_DIVIDED_ROW_COUNT: u64 = 64 << 10;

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
    fragment_key: u128,
    /// The columns whose ranges differ between queries.
    sliding_indices: Vec<usize>,
    /// By signature. The splits whose footers are not cached have none.
    pub units: BTreeMap<Option<u128>, Vec<Unit<'a>>>,
}

impl<'a> UnitBuilder<'a> {
    pub(super) fn new(context: &'a ScanContext, scan: &'a SharedScan, fragment_key: u128) -> Self {
        let sliding =
            scan.ranges.iter().filter(|it| context.history.record_range(fragment_key, it));
        let sliding_indices = sliding.map(|range| range.column_index).collect();
        Self { context, scan, fragment_key, sliding_indices, units: BTreeMap::new() }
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
            let splits_hash = sum_keys(splits.iter().map(|split| hash_split(self.scan, split)));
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
        if split.row_count < MIN_DIVIDED_ROW_COUNT || !ranges.iter().any(|it| self.is_sliding(it)) {
            return vec![(Some(self.compute_signature(&ranges)), Cow::Borrowed(split))];
        }
        let create_part = |(signature, (segments, row_count))| {
            (
                Some(signature),
                Cow::Owned(Split { segments: Some(segments), row_count, ..split.clone() }),
            )
        };
        self.classify_segments(split, &footer, &projection, &ranges)
            .into_iter()
            .map(create_part)
            .collect()
    }

    /// Returns the segments of each signature and their row count. Rows are usually written in order
    /// of time, so a bound of a time range cuts only one segment of the file at its edge.
    fn classify_segments(
        &self,
        split: &Split,
        footer: &Footer,
        projection: &Projection,
        ranges: &[&ColumnRange],
    ) -> BTreeMap<u128, (Vec<(usize, usize)>, u64)> {
        let (file, mut classes) = (
            FileKey::new(split).with_constants(&split.constants),
            BTreeMap::<_, (Vec<_>, u64)>::new(),
        );
        for row_group_index in footer.list_row_groups(split) {
            let list_coverages = |range: &&ColumnRange| {
                let definition = projection.columns[range.column_index].definition;
                let key =
                    ColumnKey { row_group: RowGroupKey { file, row_group_index }, definition };
                self.is_sliding(range)
                    .then(|| range.list_coverages(self.context, footer, projection, key))
            };
            let coverages = Vec::from_iter(ranges.iter().map(list_coverages));
            for (index, row_count) in
                list_segment_row_counts(footer.metadata.row_group(row_group_index)).enumerate()
            {
                let coverages = coverages
                    .iter()
                    .map(|it| it.as_ref().map_or(Coverage::Unknown, |it| it[index]));
                if coverages.clone().any(|coverage| coverage == Coverage::NoRow) {
                    continue;
                }
                let unproven = ranges.iter().zip(coverages).filter(|it| it.1 == Coverage::Unknown);
                let class = classes
                    .entry(self.compute_signature(&Vec::from_iter(unproven.map(|it| *it.0))))
                    .or_default();
                class.0.push((row_group_index, index));
                class.1 += row_count as u64;
            }
        }
        classes
    }

    fn is_sliding(&self, range: &ColumnRange) -> bool {
        self.sliding_indices.contains(&range.column_index)
    }

    fn compute_signature(&self, unproven_ranges: &[&ColumnRange]) -> u128 {
        compute_hash((self.fragment_key, unproven_ranges))
    }
}

/// Returns the footer of the file of `split`, if it is cached, and where it has the scan's columns.
pub(super) fn find_footer(
    context: &ScanContext,
    scan: &SharedScan,
    split: &Split,
) -> Option<(Arc<Footer>, Arc<Projection>)> {
    let footer = context.cache.get_footer(FileKey::new(split))?;
    let projection = scan.get_projection(split, &footer.schema, false).ok()?;
    Some((footer, projection))
}

/// Returns a hash of all that decides which rows `scan` reads from `split`.
pub(super) fn hash_split(scan: &SharedScan, split: &Split) -> u128 {
    let SharedScan { spec, group_keys, .. } = scan;
    let deletes =
        Vec::from_iter(split.deletes.iter().map(|it| group_keys.identify_deletes(spec, it)));
    compute_hash((FileKey::new(split), &split.range, &split.segments, &split.constants, deletes))
}
