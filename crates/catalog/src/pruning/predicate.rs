//! A filter in the form that a [`BoundsIndex`] can evaluate.

use arrow::buffer::BooleanBuffer;

use super::{Bounds, BoundsIndex, Dimension, Key, KeyRange};

/// A condition that every row that matches the original filter satisfies.
#[derive(Debug, PartialEq)]
pub(crate) enum Predicate {
    And(Vec<Predicate>),
    Or(Vec<Predicate>),
    /// The column with this field ID is NULL.
    IsNull(i32),
    /// The dimension is in one of the ranges, which are sorted and do not overlap.
    InRanges(Dimension, Vec<KeyRange>),
}

impl Predicate {
    pub(crate) const TRUE: Self = Self::And(Vec::new());
    pub(crate) const FALSE: Self = Self::Or(Vec::new());

    /// Creates the test for membership in `ranges`, which may be in any order and overlap.
    pub(crate) fn from_ranges(dimension: Dimension, mut ranges: Vec<KeyRange>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let overlaps = next.lower <= previous.upper;
            if overlaps {
                previous.upper = previous.upper.max(next.upper);
            }
            overlaps
        });
        if ranges.is_empty() { Self::FALSE } else { Self::InRanges(dimension, ranges) }
    }

    /// Returns a bit for each container of `index`. A container whose bit is clear has no match.
    pub(crate) fn select_containers(&self, index: &BoundsIndex) -> BooleanBuffer {
        let container_count = index.get_container_count();
        match self {
            Self::And(terms) => (terms.iter().map(|term| term.select_containers(index)))
                .reduce(|left, right| &left & &right)
                .unwrap_or_else(|| BooleanBuffer::new_set(container_count)),
            Self::Or(terms) => (terms.iter().map(|term| term.select_containers(index)))
                .reduce(|left, right| &left | &right)
                .unwrap_or_else(|| BooleanBuffer::new_unset(container_count)),
            Self::IsNull(field_id) => {
                select_by_bounds(index, Dimension::Value(*field_id), |bounds| {
                    bounds.may_contain_null
                })
            }
            Self::InRanges(dimension, ranges) => {
                // NaN sorts before or after all numbers, depending on its sign bit.
                let matches_nan = ranges.first().is_some_and(|range| range.lower == Key::MIN)
                    || ranges.last().is_some_and(|range| range.upper == Key::MAX);
                select_by_bounds(index, *dimension, |bounds| {
                    (matches_nan && bounds.may_contain_nan) || has_overlap(ranges, bounds.range)
                })
            }
        }
    }

    /// Returns whether a comparison of the column `field_id` excludes a container of `index`.
    pub(crate) fn prunes_by_column(&self, index: &BoundsIndex, field_id: i32) -> bool {
        match self {
            Self::And(terms) | Self::Or(terms) => {
                terms.iter().any(|term| term.prunes_by_column(index, field_id))
            }
            Self::IsNull(_) => false,
            Self::InRanges(dimension, _) => {
                *dimension == Dimension::Value(field_id)
                    && self.select_containers(index).count_set_bits() < index.get_container_count()
            }
        }
    }
}

fn select_by_bounds(
    index: &BoundsIndex,
    dimension: Dimension,
    may_match: impl Fn(Bounds) -> bool,
) -> BooleanBuffer {
    let container_count = index.get_container_count();
    match index.get_column(dimension) {
        Some(column) if !may_match(column.union) => BooleanBuffer::new_unset(container_count),
        Some(column) => BooleanBuffer::collect_bool(container_count, |container| {
            may_match(column.get_bounds(container))
        }),
        None => BooleanBuffer::new_set(container_count),
    }
}

fn has_overlap(sorted_ranges: &[KeyRange], target: KeyRange) -> bool {
    let index = sorted_ranges.partition_point(|range| range.upper < target.lower);
    !target.is_empty() && sorted_ranges.get(index).is_some_and(|range| range.lower <= target.upper)
}
