//! The columnar index of what a set of containers may hold.

use rustc_hash::FxHashMap;

use super::{Key, KeyRange};

/// A quantity that the index has bounds for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Dimension {
    /// The value of the column with this field ID.
    Value(i32),
    /// The hash bucket of a column's value.
    Bucket { field_id: i32, bucket_count: u32 },
}

/// A superset of the values of one dimension in one container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bounds {
    /// Covers the values other than NULL and NaN.
    pub range: KeyRange,
    pub may_contain_null: bool,
    pub may_contain_nan: bool,
}

impl Bounds {
    pub(crate) const UNKNOWN: Self =
        Self { range: KeyRange::FULL, may_contain_null: true, may_contain_nan: true };
    pub(crate) const ALL_NULL: Self =
        Self { range: KeyRange::EMPTY, may_contain_null: true, may_contain_nan: false };

    /// Combines two descriptions of the same values.
    fn intersect(self, other: Self) -> Self {
        let (left, right) = (self.range, other.range);
        let range = KeyRange::new(left.lower.max(right.lower), left.upper.min(right.upper));
        if range.is_empty() && !left.is_empty() && !right.is_empty() {
            // The descriptions contradict each other, so one of them is wrong.
            return Self::UNKNOWN;
        }
        Self {
            range,
            may_contain_null: self.may_contain_null && other.may_contain_null,
            may_contain_nan: self.may_contain_nan && other.may_contain_nan,
        }
    }
}

/// Collects bounds from partition values, partition summaries and column statistics.
pub(crate) struct BoundsIndexBuilder {
    container_count: usize,
    columns: FxHashMap<Dimension, Vec<Bounds>>,
}

impl BoundsIndexBuilder {
    pub(crate) fn new(container_count: usize) -> Self {
        Self { container_count, columns: FxHashMap::default() }
    }

    /// Records that the values of `dimension` in `container` are within `bounds`.
    pub(crate) fn restrict_bounds(
        &mut self,
        container: usize,
        dimension: Dimension,
        bounds: Bounds,
    ) {
        let column = self.columns.entry(dimension);
        let column = column.or_insert_with(|| vec![Bounds::UNKNOWN; self.container_count]);
        column[container] = column[container].intersect(bounds);
    }

    pub(crate) fn build(self) -> BoundsIndex {
        let columns = self.columns.into_iter();
        let columns = columns.map(|(dimension, bounds)| (dimension, BoundsColumn::new(&bounds)));
        BoundsIndex { container_count: self.container_count, columns: columns.collect() }
    }
}

/// The bounds of each dimension in each container. An absent dimension may hold any value.
#[derive(Debug)]
pub(crate) struct BoundsIndex {
    container_count: usize,
    columns: FxHashMap<Dimension, BoundsColumn>,
}

impl BoundsIndex {
    pub(crate) fn get_container_count(&self) -> usize {
        self.container_count
    }

    pub(crate) fn get_column(&self, dimension: Dimension) -> Option<&BoundsColumn> {
        self.columns.get(&dimension)
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let entry_bytes = self.columns.capacity() * size_of::<(Dimension, BoundsColumn)>();
        entry_bytes + self.columns.values().map(BoundsColumn::get_memory_bytes).sum::<usize>()
    }
}

/// The bounds of one dimension in each container.
#[derive(Debug)]
pub(crate) struct BoundsColumn {
    ranges: Ranges,
    /// `may_contain_null` and `may_contain_nan`.
    flags: Box<[(bool, bool)]>,
}

/// Most columns have 64-bit keys, which halves the index.
#[derive(Debug)]
enum Ranges {
    /// `i64::MIN` as a lower bound and `i64::MAX` as an upper bound mean unbounded.
    Narrow(Box<[(i64, i64)]>),
    Wide(Box<[KeyRange]>),
}

impl BoundsColumn {
    fn new(bounds: &[Bounds]) -> Self {
        let narrow_key = |key| match key {
            Key::MIN => Some(i64::MIN),
            Key::MAX => Some(i64::MAX),
            _ => i64::try_from(key).ok(),
        };
        let ranges = bounds.iter().map(|bounds| bounds.range);
        let narrow_ranges =
            ranges.clone().map(|range| Some((narrow_key(range.lower)?, narrow_key(range.upper)?)));
        let ranges = match narrow_ranges.collect() {
            Some(narrow_ranges) => Ranges::Narrow(narrow_ranges),
            None => Ranges::Wide(ranges.collect()),
        };
        let flags = bounds.iter().map(|bounds| (bounds.may_contain_null, bounds.may_contain_nan));
        Self { ranges, flags: flags.collect() }
    }

    #[inline]
    pub(crate) fn get_bounds(&self, container: usize) -> Bounds {
        let range = match &self.ranges {
            Ranges::Wide(ranges) => ranges[container],
            Ranges::Narrow(ranges) => {
                let (lower, upper) = ranges[container];
                KeyRange::new(
                    if lower == i64::MIN { Key::MIN } else { lower.into() },
                    if upper == i64::MAX { Key::MAX } else { upper.into() },
                )
            }
        };
        let (may_contain_null, may_contain_nan) = self.flags[container];
        Bounds { range, may_contain_null, may_contain_nan }
    }

    fn get_memory_bytes(&self) -> usize {
        let range_bytes = match &self.ranges {
            Ranges::Narrow(ranges) => size_of_val(&**ranges),
            Ranges::Wide(ranges) => size_of_val(&**ranges),
        };
        range_bytes + size_of_val(&*self.flags)
    }
}
