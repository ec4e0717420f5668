//! The frame of each row, and the reduction of values over those frames.

use std::cmp::Ordering;
use std::iter::zip;
use std::ops::Range;

use arrow::array::{RecordBatch, make_comparator};
use arrow::compute::kernels::numeric::{add, sub};
use arrow::compute::partition;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::window::WindowExpr;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;

/// Two divisions of the same rows into consecutive ranges.
pub(super) struct Partitions {
    pub(super) ranges: Vec<Range<usize>>,
    /// The rows of one partition that tie in its order.
    pub(super) peers: Vec<Range<usize>>,
}

/// Returns the ranges of consecutive `rows` that agree on `keys`.
pub(super) fn find_runs(keys: &[PhysicalExprRef], rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
    if keys.is_empty() {
        return Ok(std::iter::once(0..rows.num_rows()).collect());
    }
    Ok(partition(&evaluate_expressions_to_arrays(keys, rows)?)?.ranges())
}

/// The first or the last row of a frame.
#[derive(Clone)]
pub(super) enum Bound {
    Partition,
    Peers,
    /// The distance from the current row.
    RowOffset(isize),
    /// The bound is where `key` reaches that of the current row, plus or minus `offset`.
    ValueOffset {
        key: PhysicalSortExpr,
        offset: ScalarValue,
        is_added: bool,
    },
}

impl Bound {
    /// Returns the bounds of the frame of `call`, if they are supported.
    pub(super) fn from_call(call: &dyn WindowExpr) -> Option<[Self; 2]> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        use WindowFrameUnits::{Range, Rows};
        let frame = call.get_window_frame();
        let convert_bound = |bound: &WindowFrameBound| {
            let is_following = matches!(bound, Following(_));
            Some(match (bound, frame.units) {
                _ if bound.is_unbounded() => Self::Partition,
                (CurrentRow, Rows) => Self::RowOffset(0),
                (CurrentRow, _) => Self::Peers,
                (
                    Preceding(ScalarValue::UInt64(count)) | Following(ScalarValue::UInt64(count)),
                    Rows,
                ) => Self::RowOffset(
                    isize::try_from((*count)?).ok()? * if is_following { 1 } else { -1 },
                ),
                (Preceding(offset) | Following(offset), Range) if preserves_order(offset) => {
                    let key = call.order_by().first()?.clone();
                    let is_added = is_following != key.options.descending;
                    Self::ValueOffset { key, offset: offset.clone(), is_added }
                }
                _ => return None,
            })
        };
        Some([convert_bound(&frame.start_bound)?, convert_bound(&frame.end_bound)?])
    }
}

/// Adding a month does not preserve the order of times, and floats have special values.
fn preserves_order(offset: &ScalarValue) -> bool {
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(interval)) if interval.months == 0)
        || offset.data_type().is_integer()
}

impl Partitions {
    /// Returns the frame of each of `rows`, unless a key overflows. Neither the starts nor the ends
    /// ever decrease.
    pub(super) fn list_frames(
        &self,
        [first, last]: &[Bound; 2],
        rows: &RecordBatch,
    ) -> Option<Vec<Range<usize>>> {
        let edges = zip(self.list_edges(first, false, rows)?, self.list_edges(last, true, rows)?);
        Some(edges.map(|(start, end)| start..end.max(start)).collect())
    }

    /// Returns where the frame of each of `rows` starts, or where it ends if `is_end`.
    fn list_edges(&self, bound: &Bound, is_end: bool, rows: &RecordBatch) -> Option<Vec<usize>> {
        let mut edges = Vec::with_capacity(rows.num_rows());
        match bound {
            Bound::Partition | Bound::Peers => {
                for run in if matches!(bound, Bound::Peers) { &self.peers } else { &self.ranges } {
                    edges.resize(run.end, if is_end { run.end } else { run.start });
                }
            }
            &Bound::RowOffset(offset) => {
                for &Range { start, end } in &self.ranges {
                    let shift =
                        |row: usize| (row + usize::from(is_end)).saturating_add_signed(offset);
                    edges.extend((start..end).map(|row| shift(row).clamp(start, end)));
                }
            }
            Bound::ValueOffset { key, offset, is_added } => {
                let (keys, offset) =
                    (key.evaluate_to_sort_column(rows).ok()?.values, offset.to_scalar().ok()?);
                let targets = if *is_added { add(&keys, &offset) } else { sub(&keys, &offset) };
                let compare = make_comparator(&keys, &targets.ok()?, key.options).ok()?;
                let last_order = if is_end { Ordering::Equal } else { Ordering::Less };
                for partition in &self.ranges {
                    let mut edge = partition.start;
                    for row in partition.clone() {
                        while edge < partition.end && compare(edge, row) <= last_order {
                            edge += 1;
                        }
                        edges.push(edge);
                    }
                }
            }
        }
        Some(edges)
    }
}

/// Combines the `values` in each of `frames`, in amortised constant time and without an inverse.
///
/// The current frame is divided at `middle`. Each value before it has been replaced by its combination
/// with the later ones up to `middle`, and `tail` combines the values from `middle` to `end`.
pub(super) fn reduce_frames<T: Copy>(
    mut values: Vec<T>,
    frames: &[Range<usize>],
    identity: T,
    combine: impl Fn(T, T) -> T,
) -> Vec<T> {
    let (mut middle, mut end, mut tail) = (0, 0, identity);
    let reduce_frame = |frame: &Range<usize>| {
        if frame.start >= end {
            (middle, end, tail) = (frame.start, frame.start, identity);
        } else if frame.start > middle {
            for index in (frame.start..end - 1).rev() {
                values[index] = combine(values[index], values[index + 1]);
            }
            (middle, tail) = (end, identity);
        }
        tail = values[end..frame.end].iter().copied().fold(tail, &combine);
        end = frame.end;
        if frame.start < middle { combine(values[frame.start], tail) } else { tail }
    };
    frames.iter().map(reduce_frame).collect()
}
