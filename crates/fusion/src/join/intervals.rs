//! Finds the candidate pairs of a join whose condition has inequalities between its inputs, such as
//! `a.time > b.time`, `time BETWEEN start AND end` or an overlap of two intervals. The join still tests
//! its condition.
//!
//! The build rows of each key are sorted by the operand of one inequality, and a tree has the extreme
//! operand of a second for each range of them, so a probe row costs a logarithm for each candidate.

use std::cmp::Reverse;
use std::collections::VecDeque;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::{JoinSide, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::joins::utils::JoinFilter;
use itertools::Itertools;
use shoal_scan::RowExpression;

use super::index::RowIndex;
use super::ranks::{MAX_RANK, Ranks};
use crate::check_preemption;
use crate::pipeline::{create_columns, substitute_columns};

/// Each pair of this many is considered.
const MAX_INEQUALITY_COUNT: usize = 16;
/// The value of a leaf without a row. It exceeds every limit.
const ABSENT: i64 = i64::MAX;

/// A conjunct of a join's condition that compares a build value with a probe value.
pub(super) struct Inequality {
    /// It refers to the columns of the join's filter.
    pub(super) build: RowExpression,
    /// It refers to the columns of the probe side.
    probe: PhysicalExprRef,
    direction: Direction,
}

#[derive(Clone, Copy)]
struct Direction {
    /// 1 if the build value must be the lesser, and otherwise -1.
    sign: i64,
    is_strict: bool,
}

impl Inequality {
    /// Returns up to two, which are likely to be the most selective. `condition` is equivalent to that of `filter`.
    pub(super) fn find_all(filter: &JoinFilter, condition: &PhysicalExprRef) -> Vec<Self> {
        let conjuncts = split_conjunction(condition).into_iter();
        let found = conjuncts.filter_map(|it| Self::parse(filter, it));
        let found = found.take(MAX_INEQUALITY_COUNT).collect_vec();
        // Two bounds on one value form a range.
        let score_pair = |&[first, second]: &[usize; 2]| {
            let (first, second) = (&found[first], &found[second]);
            let is_opposite = first.direction.sign != second.direction.sign;
            let has_common_operand = first.build.get_input_indices()
                == second.build.get_input_indices()
                || collect_columns(&first.probe) == collect_columns(&second.probe);
            Reverse((is_opposite, has_common_operand))
        };
        let pair = (0..found.len()).array_combinations().min_by_key(score_pair);
        let is_chosen = |index| pair.is_none_or(|pair| pair.contains(&index));
        found.into_iter().enumerate().filter(|it| is_chosen(it.0)).map(|it| it.1).collect()
    }

    fn parse(filter: &JoinFilter, conjunct: &PhysicalExprRef) -> Option<Self> {
        let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
        let (left, right) = (comparison.left(), comparison.right());
        let (sign, is_strict) = match comparison.op() {
            Operator::Lt => (1, true),
            Operator::LtEq => (1, false),
            Operator::Gt => (-1, true),
            Operator::GtEq => (-1, false),
            _ => return None,
        };
        let data_type = left.data_type(filter.schema()).ok()?;
        if data_type.is_nested() || data_type != right.data_type(filter.schema()).ok()? {
            return None;
        }
        let get_side = |expression: &PhysicalExprRef| {
            let columns = collect_columns(expression).into_iter();
            columns.map(|it| filter.column_indices()[it.index()].side).all_equal_value().ok()
        };
        let (sign, build, probe) = match (get_side(left)?, get_side(right)?) {
            (JoinSide::Left, JoinSide::Right) => (sign, left, right),
            (JoinSide::Right, JoinSide::Left) => (-sign, right, left),
            _ => return None,
        };
        let inputs = create_columns(filter.column_indices().iter().map(|column| column.index));
        Some(Self {
            build: RowExpression::new(build, filter.schema().fields()).ok()?,
            probe: substitute_columns(probe, &inputs).ok()?,
            direction: Direction { sign, is_strict },
        })
    }
}

/// A pair can match only if the build row's signed rank is at most the probe row's *limit*, for each
/// inequality.
pub(super) struct IntervalIndex {
    ranks: Vec<Ranks>,
    /// The first signed rank and the number of each build row that has no NULL, by key and then in
    /// ascending order.
    entries: Vec<(i64, u32)>,
    /// The entries of the key whose last row is `i` are those from `starts[i]` to `starts[i + 1]`.
    starts: Vec<u32>,
    /// The second signed ranks of `entries`, or zeros.
    minimums: MinimumTree,
}

impl IntervalIndex {
    /// What [`Self::build`] needs at its peak.
    const MAX_BYTES_PER_ROW: usize = 96;

    /// `operands` are the values of each [`Inequality::build`] for each row number of `index`.
    pub(super) fn build(
        inequalities: &[Inequality],
        operands: &[ArrayRef],
        index: &RowIndex,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let row_count = operands[0].len();
        reservation.try_grow(Self::MAX_BYTES_PER_ROW * row_count)?;
        let ranks: Vec<_> = operands.iter().map(Ranks::new).try_collect()?;
        reservation.try_grow(ranks.iter().map(Ranks::get_memory_bytes).sum())?;
        let values: Vec<_> = std::iter::zip(&ranks, operands)
            .map(|(it, values)| it.rank_values(values))
            .try_collect()?;
        let get_rank = |index: usize, row: usize| match inequalities.get(index) {
            Some(inequality) => values[index][row].map(|rank| inequality.direction.sign * rank),
            None => Some(0),
        };
        let last_rows = index.list_last_rows(row_count);
        let entries = (1..row_count)
            .filter_map(|row| Some((get_rank(1, row).and(get_rank(0, row))?, row as u32)));
        let entries =
            entries.sorted_unstable_by_key(|&(rank, row)| (last_rows[row as usize], rank));
        let entries = entries.collect_vec();
        check_preemption()?;
        let mut starts = vec![0; row_count + 1];
        entries.iter().for_each(|&(_, row)| starts[last_rows[row as usize] as usize + 1] += 1);
        (1..starts.len()).for_each(|row| starts[row] += starts[row - 1]);
        let leaves = entries.iter().map(|&(_, row)| get_rank(1, row as usize).unwrap_or(ABSENT));
        Ok(Self { minimums: MinimumTree::new(leaves), ranks, entries, starts })
    }

    /// If an operand fails, every pair is a candidate, because the condition may guard it.
    fn compute_limits(
        &self,
        inequalities: &[Inequality],
        index: usize,
        batch: &RecordBatch,
    ) -> Result<Vec<Option<i64>>> {
        let row_count = batch.num_rows();
        let operand = inequalities.get(index).and_then(|inequality| {
            let values = inequality.probe.evaluate(batch).ok()?.into_array(row_count).ok()?;
            Some((values, inequality.direction))
        });
        let Some((values, Direction { sign, is_strict })) = operand else {
            return Ok(vec![Some(MAX_RANK); row_count]);
        };
        let ranks = self.ranks[index].rank_values(&values)?.into_iter();
        Ok(ranks.map(|rank| Some(sign * rank? - i64::from(is_strict))).collect())
    }
}

/// Node `i` has the least value of nodes `2 * i` and `2 * i + 1`. The second half are the leaves.
#[derive(Clone)]
struct MinimumTree(Vec<i64>);

impl MinimumTree {
    fn new(leaves: impl ExactSizeIterator<Item = i64>) -> Self {
        let leaf_count = leaves.len().next_power_of_two();
        let mut nodes = vec![ABSENT; 2 * leaf_count];
        nodes[leaf_count..].iter_mut().zip(leaves).for_each(|(node, leaf)| *node = leaf);
        (1..leaf_count)
            .rev()
            .for_each(|node| nodes[node] = nodes[2 * node].min(nodes[2 * node + 1]));
        Self(nodes)
    }

    /// Returns the last leaf before `end` whose value is at most `limit`.
    fn find_previous(&self, end: usize, limit: i64) -> Option<usize> {
        let leaf_count = self.0.len() / 2;
        let mut node = leaf_count + end.checked_sub(1)?;
        while self.0[node] > limit {
            node >>= node.trailing_zeros();
            node = Some(node - 1).filter(|&node| node != 0)?;
        }
        while node < leaf_count {
            node = 2 * node + usize::from(self.0[2 * node + 1] <= limit);
        }
        Some(node - leaf_count)
    }

    fn remove_leaf(&mut self, leaf: usize) {
        let mut node = self.0.len() / 2 + leaf;
        self.0[node] = ABSENT;
        while node > 1 {
            node /= 2;
            self.0[node] = self.0[2 * node].min(self.0[2 * node + 1]);
        }
    }
}

/// A probe row, the entries that it has not passed yet, and its second limit.
struct Search {
    row: u32,
    start: u32,
    end: u32,
    limit: i64,
}

/// The candidate pairs of a probe batch that have not been returned yet.
#[derive(Default)]
pub(super) struct Candidates {
    searches: VecDeque<Search>,
    /// [`IntervalIndex::minimums`] without the finished build rows, once one has been met.
    unfinished: Option<MinimumTree>,
}

impl Candidates {
    /// `last_rows` is the result of [`RowIndex::find_rows`] for `batch`.
    pub(super) fn start_batch(
        &mut self,
        index: &IntervalIndex,
        inequalities: &[Inequality],
        batch: &RecordBatch,
        last_rows: &[u32],
    ) -> Result<()> {
        let first_limits = index.compute_limits(inequalities, 0, batch)?;
        let second_limits = index.compute_limits(inequalities, 1, batch)?;
        let start_search = |(row, &last_row): (usize, &u32)| {
            let (first_limit, limit) = first_limits[row].zip(second_limits[row])?;
            let [start, end] = [0, 1].map(|offset| index.starts[last_row as usize + offset]);
            let entries = &index.entries[start as usize..end as usize];
            let end = start + entries.partition_point(|entry| entry.0 <= first_limit) as u32;
            (start < end).then_some(Search { row: row as u32, start, end, limit })
        };
        self.searches = last_rows.iter().enumerate().filter_map(start_search).collect();
        Ok(())
    }

    /// Returns up to `max_count` probe rows and their build rows, or `None` at the end. The rows that
    /// are true in the slice of their side, which may be empty, get no further pairs.
    pub(super) fn take_pairs(
        &mut self,
        index: &IntervalIndex,
        max_count: usize,
        is_probe_row_finished: &[bool],
        is_build_row_finished: &[bool],
    ) -> Option<[Vec<u32>; 2]> {
        let (mut probe_rows, mut build_rows) = (Vec::new(), Vec::new());
        while probe_rows.len() < max_count
            && let Some(search) = self.searches.front_mut()
        {
            let minimums = self.unfinished.as_ref().unwrap_or(&index.minimums);
            let entry = minimums.find_previous(search.end as usize, search.limit).filter(|&it| {
                it >= search.start as usize
                    && is_probe_row_finished.get(search.row as usize) != Some(&true)
            });
            let Some(entry) = entry else {
                self.searches.pop_front();
                continue;
            };
            search.end = entry as u32;
            let build_row = index.entries[entry].1;
            if is_build_row_finished.get(build_row as usize) == Some(&true) {
                self.unfinished.get_or_insert_with(|| index.minimums.clone()).remove_leaf(entry);
                continue;
            }
            probe_rows.push(search.row);
            build_rows.push(build_row);
            // Probe rows take turns, because one pair may finish each.
            if !is_probe_row_finished.is_empty() {
                self.searches.rotate_left(1);
            }
        }
        (!probe_rows.is_empty()).then_some([probe_rows, build_rows])
    }
}
