//! Which rows of a partition are in each row's frame.

use std::ops::Range;

use arrow::array::{ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::WindowFrameUnits;
use itertools::Itertools;
use shoal_core::ErrorKind;

use crate::error::wrap_error;
use crate::interval::count_micros;

/// The kind of one end of a window frame.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
#[expect(missing_docs, reason = "the variants are SQL keywords")]
pub enum BoundKind {
    UnboundedPreceding,
    Preceding,
    CurrentRow,
    Following,
    UnboundedFollowing,
}

impl BoundKind {
    /// Returns whether the bound is `n PRECEDING` or `n FOLLOWING`.
    pub fn has_offset(self) -> bool {
        matches!(self, Self::Preceding | Self::Following)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "the variants are SQL keywords")]
pub enum Exclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

const UNITS: [(&str, WindowFrameUnits); 3] = [
    ("ROWS", WindowFrameUnits::Rows),
    ("RANGE", WindowFrameUnits::Range),
    ("GROUPS", WindowFrameUnits::Groups),
];
/// The units of a `RANGE` frame that has [`FrameOptions::may_move_back`].
const UNORDERED_RANGE: &str = "UNORDERED RANGE";
const BOUND_KINDS: [(&str, BoundKind); 5] = [
    ("UNBOUNDED PRECEDING", BoundKind::UnboundedPreceding),
    ("PRECEDING", BoundKind::Preceding),
    ("CURRENT ROW", BoundKind::CurrentRow),
    ("FOLLOWING", BoundKind::Following),
    ("UNBOUNDED FOLLOWING", BoundKind::UnboundedFollowing),
];
const EXCLUSIONS: [(&str, Exclusion); 4] = [
    ("NO OTHERS", Exclusion::NoOthers),
    ("CURRENT ROW", Exclusion::CurrentRow),
    ("GROUP", Exclusion::Group),
    ("TIES", Exclusion::Ties),
];

/// A frame clause without its offsets.
#[derive(Clone, Copy, Debug)]
pub struct FrameOptions {
    /// `ROWS`, `RANGE` or `GROUPS`.
    pub units: WindowFrameUnits,
    /// The start and the end.
    pub bounds: [BoundKind; 2],
    /// The `EXCLUDE` clause.
    pub exclusion: Exclusion,
    /// Whether a limit of a `RANGE` frame may precede that of the row before, as in Trino. A month
    /// before 31 March at 01:00 is earlier than one before 30 March at 23:00.
    pub may_move_back: bool,
}

/// A frame's rows before the excluded ones, the current row if only its ties are excluded, and the
/// rows after.
pub(super) type FrameRows = [Range<usize>; 3];

impl FrameOptions {
    /// The frame of a window without a frame clause.
    pub const DEFAULT: Self = Self {
        units: WindowFrameUnits::Range,
        bounds: [BoundKind::UnboundedPreceding, BoundKind::CurrentRow],
        exclusion: Exclusion::NoOthers,
        may_move_back: false,
    };

    /// Parses the keywords of the units, the start, the end and the exclusion.
    pub fn parse([units, start, end, exclusion]: [&str; 4]) -> Result<Self> {
        fn find_value<T: Copy>(table: &[(&str, T)], keywords: &str) -> Option<T> {
            table.iter().find(|(other, _)| *other == keywords).map(|(_, value)| *value)
        }
        let may_move_back = units == UNORDERED_RANGE;
        let units = if may_move_back { "RANGE" } else { units };
        let parse_keywords = || {
            let bounds =
                [find_value(&BOUND_KINDS[..4], start)?, find_value(&BOUND_KINDS[1..], end)?];
            let (units, exclusion) =
                (find_value(&UNITS, units)?, find_value(&EXCLUSIONS, exclusion)?);
            (bounds[0] <= bounds[1]).then_some(Self { units, bounds, exclusion, may_move_back })
        };
        parse_keywords().ok_or_else(|| {
            let message = format!("a frame cannot start at {start} and end at {end}");
            wrap_error(ErrorKind::InvalidQuery, message)
        })
    }

    /// The inverse of [`Self::parse`].
    pub(super) fn list_keywords(self) -> [&'static str; 4] {
        fn find_keywords<T: PartialEq>(table: &[(&'static str, T)], value: T) -> &'static str {
            table.iter().find(|(_, other)| *other == value).map_or("", |(keywords, _)| keywords)
        }
        let [start, end] = self.bounds.map(|kind| find_keywords(&BOUND_KINDS, kind));
        let units =
            if self.may_move_back { UNORDERED_RANGE } else { find_keywords(&UNITS, self.units) };
        [units, start, end, find_keywords(&EXCLUSIONS, self.exclusion)]
    }

    /// Returns whether this is a `RANGE` frame with an offset.
    pub fn has_range_offset(self) -> bool {
        self.units == WindowFrameUnits::Range && self.bounds.iter().any(|kind| kind.has_offset())
    }
}

/// Returns `offset` unless it is NULL, negative or NaN.
pub fn check_offset(offset: ScalarValue) -> Result<ScalarValue> {
    let is_valid = match &offset {
        ScalarValue::Float64(Some(value)) => *value >= 0.0,
        ScalarValue::IntervalMonthDayNano(Some(value)) => count_micros(*value) >= 0,
        _ => !offset.is_null() && offset >= ScalarValue::new_zero(&offset.data_type())?,
    };
    if !is_valid {
        let message = "the offset of a frame must not be NULL, negative or NaN";
        return Err(wrap_error(ErrorKind::InvalidParameter, message));
    }
    Ok(offset)
}

/// The columns that decide the frames of one partition.
pub(super) struct Partition<'a> {
    pub(super) options: FrameOptions,
    /// For each row, the rows that have its sort keys.
    pub(super) peers: &'a [Range<usize>],
    /// The sort key of a `RANGE` frame with an offset.
    pub(super) key: &'a ArrayRef,
    pub(super) key_order: SortOptions,
    /// For the start and the end: the key's value there in a `RANGE` frame, or else the offset.
    pub(super) bounds: [&'a ArrayRef; 2],
}

impl Partition<'_> {
    pub(super) fn list_frames(&self) -> Result<impl Iterator<Item = FrameRows>> {
        let limits = self.find_limits(false)?.into_iter().zip(self.find_limits(true)?);
        Ok(limits.zip(self.peers).enumerate().map(|(row, ((start, end), peers))| {
            let end = end.max(start);
            let excluded = match self.options.exclusion {
                Exclusion::NoOthers => end..end,
                Exclusion::CurrentRow => row..row + 1,
                Exclusion::Group | Exclusion::Ties => peers.clone(),
            };
            let keeps_row =
                self.options.exclusion == Exclusion::Ties && (start..end).contains(&row);
            [
                start..excluded.start.clamp(start, end),
                row..row + usize::from(keeps_row),
                excluded.end.clamp(start, end)..end,
            ]
        }))
    }

    /// Returns the index of each frame's first row or, if `is_end`, of the row after its last.
    fn find_limits(&self, is_end: bool) -> Result<Vec<usize>> {
        let (kind, bound) =
            (self.options.bounds[usize::from(is_end)], self.bounds[usize::from(is_end)]);
        let row_count = self.peers.len();
        let offset = match kind {
            BoundKind::UnboundedPreceding => return Ok(vec![0; row_count]),
            BoundKind::UnboundedFollowing => return Ok(vec![row_count; row_count]),
            BoundKind::CurrentRow => 0,
            _ if self.options.units == WindowFrameUnits::Range => {
                return self.search_key(bound, is_end);
            }
            _ => i64::try_from(check_offset(ScalarValue::try_from_array(bound, 0)?)?)? as isize,
        };
        let offset = if kind == BoundKind::Preceding { -offset } else { offset };
        let groups = match self.options.units {
            WindowFrameUnits::Rows => (0..row_count).map(|row| row..row + 1).collect_vec(),
            _ => self.peers.iter().dedup().cloned().collect(),
        };
        let limits = groups.iter().enumerate().flat_map(|(index, group)| {
            let target = (index + usize::from(is_end)).saturating_add_signed(offset);
            std::iter::repeat_n(groups.get(target).map_or(row_count, |it| it.start), group.len())
        });
        Ok(limits.collect())
    }

    /// As in PostgreSQL, a limit only advances, even where a change of the clocks moves its value back.
    fn search_key(&self, values: &ArrayRef, is_end: bool) -> Result<Vec<usize>> {
        let compare = make_comparator(self.key, values, self.key_order)?;
        let (row_count, mut limit) = (self.peers.len(), 0);
        let is_before = |index, row| {
            if is_end { compare(index, row).is_le() } else { compare(index, row).is_lt() }
        };
        let limits = (0..row_count).map(|row| {
            // Consecutive limits can be days apart in either direction, so this is a binary search.
            if self.options.may_move_back {
                let (mut low, mut high) = (0, row_count);
                while low < high {
                    let middle = low.midpoint(high);
                    (low, high) =
                        if is_before(middle, row) { (middle + 1, high) } else { (low, middle) };
                }
                return low;
            }
            while limit < row_count && is_before(limit, row) {
                limit += 1;
            }
            limit
        });
        Ok(limits.collect())
    }
}
