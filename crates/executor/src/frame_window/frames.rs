//! The frame of each row, and the reduction of values over those frames.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::partition;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExprRef;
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
#[derive(Clone, Copy)]
pub(super) enum Bound {
    Partition,
    Peers,
    /// The distance from the current row.
    Offset(isize),
}

impl Bound {
    /// Returns the bounds of `frame`, unless one is an offset in values or in peer groups.
    pub(super) fn from_frame(frame: &WindowFrame) -> Option<[Self; 2]> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let convert_bound =
            |bound: &WindowFrameBound| match (bound, frame.units == WindowFrameUnits::Rows) {
                _ if bound.is_unbounded() => Some(Self::Partition),
                (CurrentRow, false) => Some(Self::Peers),
                (CurrentRow, true) => Some(Self::Offset(0)),
                (&Preceding(ScalarValue::UInt64(count)), true) => {
                    Some(Self::Offset(-isize::try_from(count?).ok()?))
                }
                (&Following(ScalarValue::UInt64(count)), true) => {
                    Some(Self::Offset(isize::try_from(count?).ok()?))
                }
                _ => None,
            };
        Some([convert_bound(&frame.start_bound)?, convert_bound(&frame.end_bound)?])
    }
}

impl Partitions {
    /// Returns the frame of each row. Neither their starts nor their ends ever decrease.
    pub(super) fn list_frames(&self, [first, last]: [Bound; 2]) -> Vec<Range<usize>> {
        let mut frames = Vec::with_capacity(self.ranges.last().map_or(0, |range| range.end));
        let mut partition_index = 0;
        for peers in &self.peers {
            let partition = &self.ranges[partition_index];
            partition_index += usize::from(peers.end == partition.end);
            let locate_bound = |bound, row: usize, peer_edge, partition_edge| match bound {
                Bound::Partition => partition_edge,
                Bound::Peers => peer_edge,
                Bound::Offset(offset) => {
                    row.saturating_add_signed(offset).clamp(partition.start, partition.end)
                }
            };
            frames.extend(peers.clone().map(|row| {
                let start = locate_bound(first, row, peers.start, partition.start);
                start..locate_bound(last, row + 1, peers.end, partition.end).max(start)
            }));
        }
        frames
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
