//! Describes the rows that a scan reads and those that a result covers, so that a node that has
//! opened none of the files can match the two.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::units::{find_footer, hash_split};
use crate::cache::compute_hash;
use crate::loader::SharedScan;
use crate::ranges::{ColumnRange, contains_range};
use crate::{ScanContext, Split, TableScanExec};

/// The splits of a scan, and the range of each column that its filter compares with literals.
#[derive(Serialize, Deserialize)]
pub struct ScanScope {
    split_keys: Vec<u128>,
    ranges: Vec<(usize, RangeInclusive<i128>)>,
}

/// The splits that a result was computed from, and the ranges under which it is the same.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub struct ResultScope {
    split_keys: Vec<u128>,
    conditions: Vec<(usize, RangeCondition)>,
}

#[derive(Clone, Hash, Serialize, Deserialize)]
enum RangeCondition {
    /// The range must contain these bounds of all the splits' values, of which none is NULL.
    Contains(RangeInclusive<i128>),
    /// The range may have excluded rows, so it must be this one.
    Equals(RangeInclusive<i128>),
}

impl TableScanExec {
    /// Returns the key under which the result index holds this scan's results. It adds the ranges of
    /// decimals, which do not slide, so that dashboards that differ only in those share no entry.
    pub fn derive_index_key(&self, fragment_key: u128) -> u128 {
        let scan = self.get_shared_scan();
        let ranges = scan.ranges.iter().filter(|range| !range.can_slide(&scan.spec));
        compute_hash((Vec::from_iter(ranges), fragment_key))
    }

    /// Returns the scope of this scan over `splits`. Its ranges must have been
    /// [declared](crate::declare_ranges).
    pub fn describe_scope(&self, splits: &[Split]) -> ScanScope {
        let scan = self.get_shared_scan();
        ScanScope {
            split_keys: splits.iter().map(|split| hash_split(scan, split)).collect(),
            ranges: scan.ranges.iter().map(|it| (it.column_index, it.bounds.clone())).collect(),
        }
    }
}

impl ResultScope {
    pub(super) fn new(context: &ScanContext, scan: &SharedScan, splits: &[Split]) -> Self {
        let footers = Vec::from_iter(splits.iter().map(|split| find_footer(context, scan, split)));
        let find_condition = |range: &ColumnRange| {
            let bounds = splits.iter().zip(&footers).map(|(split, footer)| {
                let (footer, projection) = footer.as_ref()?;
                range.find_proven_bounds(split, footer, projection).map(RangeInclusive::into_inner)
            });
            let union = bounds.reduce(|left, right| {
                left.zip(right).map(|(left, right)| (left.0.min(right.0), left.1.max(right.1)))
            });
            let condition = match union.flatten() {
                Some((min, max)) => RangeCondition::Contains(min..=max),
                None => RangeCondition::Equals(range.bounds.clone()),
            };
            (range.column_index, condition)
        };
        Self {
            split_keys: splits.iter().map(|split| hash_split(scan, split)).collect(),
            conditions: scan.ranges.iter().map(find_condition).collect(),
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.split_keys) + size_of_val(&*self.conditions)
    }

    fn is_valid_for(&self, scan: &ScanScope) -> bool {
        self.conditions.len() == scan.ranges.len()
            && self.conditions.iter().zip(&scan.ranges).all(|(condition, (column_index, range))| {
                condition.0 == *column_index
                    && match &condition.1 {
                        RangeCondition::Contains(bounds) => contains_range(range, bounds),
                        RangeCondition::Equals(bounds) => range == bounds,
                    }
            })
    }
}

/// Selects results that cover no split of a scan twice, and nothing outside it.
pub(super) struct SplitCover<'a> {
    scan: &'a ScanScope,
    /// If a table lists one file twice, only one of the two is ever covered.
    indices: FxHashMap<u128, usize>,
    pub(super) is_covered: Vec<bool>,
}

impl<'a> SplitCover<'a> {
    pub(super) fn new(scan: &'a ScanScope) -> Self {
        let indices = scan.split_keys.iter().copied().zip(0..).collect();
        Self { scan, indices, is_covered: vec![false; scan.split_keys.len()] }
    }

    /// Returns whether `result` was added to the cover.
    pub(super) fn add_result(&mut self, result: &ResultScope) -> bool {
        if !result.is_valid_for(self.scan) {
            return false;
        }
        let Self { indices, is_covered, .. } = self;
        let is_conflict = |key| {
            indices.get(key).is_none_or(|&index| std::mem::replace(&mut is_covered[index], true))
        };
        let Some(marked_count) = result.split_keys.iter().position(is_conflict) else {
            return true;
        };
        result.split_keys[..marked_count].iter().for_each(|key| is_covered[indices[key]] = false);
        false
    }
}

#[cfg(test)]
mod tests {
    use super::RangeCondition::{Contains, Equals};
    use super::*;

    #[test]
    fn cover_has_each_split_of_the_scan_at_most_once() {
        let scan = ScanScope { split_keys: vec![1, 2, 3, 4, 4], ranges: Vec::new() };
        let mut cover = SplitCover::new(&scan);
        let is_added = [vec![1, 9], vec![1, 2], vec![3, 2], vec![4, 4], vec![4], vec![4]]
            .map(|split_keys| cover.add_result(&ResultScope { split_keys, conditions: vec![] }));
        assert_eq!(is_added, [false, true, false, false, true, false]);
        assert_eq!(cover.is_covered, [true, true, false, false, true]);
    }

    #[test]
    fn result_is_valid_only_if_every_range_selects_the_same_rows() {
        let scan = ScanScope { split_keys: Vec::new(), ranges: vec![(3, 10..=20)] };
        for (conditions, expected) in [
            (vec![(3, Contains(10..=20))], true),
            (vec![(3, Contains(9..=20))], false),
            (vec![(3, Contains(10..=21))], false),
            (vec![(3, Equals(10..=20))], true),
            (vec![(3, Equals(11..=19))], false),
            (vec![(4, Contains(12..=13))], false),
            (vec![(3, Contains(12..=13)), (4, Equals(0..=1))], false),
            (vec![], false),
        ] {
            let result = ResultScope { split_keys: Vec::new(), conditions };
            assert_eq!(result.is_valid_for(&scan), expected);
        }
    }
}
