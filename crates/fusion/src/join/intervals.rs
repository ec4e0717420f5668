//! Finds the candidate pairs of a join whose condition bounds a build value from both sides, such as
//! `time BETWEEN start AND end` or an overlap of two intervals. The join still tests its condition.
//!
//! Build rows are sorted by their lower value, and a tree has the greatest upper value of each range
//! of them, so a probe row costs a logarithm for each candidate.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{JoinSide, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::joins::utils::JoinFilter;
use itertools::Itertools;
use shoal_scan::RowExpression;

use super::key_ids::{KeyIds, widen_integers};
use crate::pipeline::{create_columns, substitute_columns};

/// A pair can match only if `build[0] <= probe[0]` and `build[1] >= probe[1]`. Each expression refers
/// to the columns of its own input.
pub(super) struct IntervalBounds {
    pub(super) build: [PhysicalExprRef; 2],
    pub(super) probe: [PhysicalExprRef; 2],
}

impl IntervalBounds {
    /// `condition` is equivalent to that of `filter`.
    pub(super) fn find(filter: &JoinFilter, condition: &PhysicalExprRef) -> Option<Self> {
        let inputs = create_columns(filter.column_indices().iter().map(|column| column.index));
        let get_side = |expression: &PhysicalExprRef| {
            let columns = collect_columns(expression).into_iter();
            columns.map(|it| filter.column_indices()[it.index()].side).all_equal_value().ok()
        };
        let parse_comparison = |conjunct: &PhysicalExprRef| {
            let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
            let (left, right) = (comparison.left(), comparison.right());
            let is_less = match comparison.op() {
                Operator::Lt | Operator::LtEq => true,
                Operator::Gt | Operator::GtEq => false,
                _ => return None,
            };
            let data_type = left.data_type(filter.schema()).ok()?;
            let is_ranked = data_type == right.data_type(filter.schema()).ok()?
                && (data_type == DataType::Float64 || KeyIds::supports_type(&data_type))
                && RowExpression::check_support(conjunct).is_ok();
            let (is_lower, operands) = match (get_side(left)?, get_side(right)?) {
                (JoinSide::Left, JoinSide::Right) => (is_less, [left, right]),
                (JoinSide::Right, JoinSide::Left) => (!is_less, [right, left]),
                _ => return None,
            };
            let [build, probe] = operands.map(|it| substitute_columns(it, &inputs).ok());
            is_ranked.then_some((is_lower, build?, probe?))
        };
        let comparisons = split_conjunction(condition).into_iter().filter_map(parse_comparison);
        let comparisons = comparisons.collect_vec();
        let [lower, upper] =
            [true, false].map(|is_lower| comparisons.iter().find(|it| it.0 == is_lower));
        let (lower, upper) = (lower?.clone(), upper?.clone());
        Some(Self { build: [lower.1, upper.1], probe: [lower.2, upper.2] })
    }
}

pub(super) struct IntervalIndex {
    /// The lower value and the number of each build row that has no NULL, in ascending order.
    entries: Vec<(i64, u32)>,
    /// Node `i` has the greatest upper value of nodes `2 * i` and `2 * i + 1`. The second half has
    /// those of `entries`.
    maximums: Vec<i64>,
}

impl IntervalIndex {
    pub(super) const MAX_BYTES_PER_ROW: usize = 80;

    /// The arrays have the values of [`IntervalBounds::build`] for each row number.
    pub(super) fn build([lower, upper]: [&ArrayRef; 2]) -> Self {
        let (lower, upper) = (rank_values(lower), rank_values(upper));
        let entries = (1..lower.len())
            .filter_map(|row| upper[row].and(lower[row]).map(|it| (it, row as u32)));
        let entries = entries.sorted_unstable().collect_vec();
        let leaf_count = entries.len().next_power_of_two();
        let mut maximums = vec![i64::MIN; 2 * leaf_count];
        for (maximum, &(_, row)) in maximums[leaf_count..].iter_mut().zip(&entries) {
            *maximum = upper[row as usize].unwrap_or(i64::MIN);
        }
        for node in (1..leaf_count).rev() {
            maximums[node] = maximums[2 * node].max(maximums[2 * node + 1]);
        }
        Self { entries, maximums }
    }

    /// Returns the last entry before `end` whose upper value is at least `minimum`.
    fn find_previous(&self, end: usize, minimum: i64) -> Option<usize> {
        let leaf_count = self.maximums.len() / 2;
        let mut node = leaf_count + end.checked_sub(1)?;
        while self.maximums[node] < minimum {
            node >>= node.trailing_zeros();
            node = Some(node - 1).filter(|&node| node != 0)?;
        }
        while node < leaf_count {
            node = 2 * node + usize::from(self.maximums[2 * node + 1] >= minimum);
        }
        Some(node - leaf_count)
    }
}

/// The probe rows that may have further candidates, each with the end of its entries and its least
/// upper value.
#[derive(Default)]
pub(super) struct Candidates(Vec<(u32, usize, i64)>);

impl Candidates {
    /// `bounds` are the values of [`IntervalBounds::probe`]. If they failed, every pair is a candidate,
    /// because the condition may guard them.
    pub(super) fn new(
        index: &IntervalIndex,
        bounds: Result<[ArrayRef; 2]>,
        row_count: usize,
    ) -> Self {
        let [maximums, minimums] = match bounds {
            Ok(bounds) => bounds.each_ref().map(rank_values),
            Err(_) => [i64::MAX, i64::MIN].map(|bound| vec![Some(bound); row_count]),
        };
        let start_row = |row: usize| {
            let (maximum, minimum) = maximums[row].zip(minimums[row])?;
            Some((row as u32, index.entries.partition_point(|entry| entry.0 <= maximum), minimum))
        };
        Self((0..row_count).rev().filter_map(start_row).collect())
    }

    /// See [`super::Matches::take_pairs`].
    pub(super) fn take_pairs(
        &mut self,
        index: &IntervalIndex,
        max_count: usize,
        is_finished: &[bool],
    ) -> Option<[Vec<u32>; 2]> {
        let (mut probe_rows, mut build_rows) = (Vec::new(), Vec::new());
        while probe_rows.len() < max_count
            && let Some((row, end, minimum)) = self.0.last_mut()
        {
            match index
                .find_previous(*end, *minimum)
                .filter(|_| is_finished.get(*row as usize) != Some(&true))
            {
                Some(entry) => {
                    probe_rows.push(*row);
                    build_rows.push(index.entries[entry].1);
                    *end = entry;
                }
                None => drop(self.0.pop()),
            }
        }
        (!probe_rows.is_empty()).then_some([probe_rows, build_rows])
    }
}

/// Returns integers that never decrease as the values increase. Different values may share one.
fn rank_values(values: &ArrayRef) -> Vec<Option<i64>> {
    let rank_string = |string: &str| {
        let prefix =
            std::array::from_fn(|index| string.as_bytes().get(index).copied().unwrap_or(0));
        (u64::from_be_bytes(prefix) >> 1) as i64
    };
    let rank_float = |float: f64| {
        let magnitude = float.abs().to_bits() as i64;
        if float.is_sign_negative() { -magnitude } else { magnitude }
    };
    match values.data_type() {
        DataType::Float64 => {
            values.as_primitive::<Float64Type>().iter().map(|it| it.map(rank_float)).collect()
        }
        DataType::Utf8 => values.as_string::<i32>().iter().map(|it| it.map(rank_string)).collect(),
        DataType::Utf8View => {
            values.as_string_view().iter().map(|it| it.map(rank_string)).collect()
        }
        _ => {
            let clamp = |value: i128| value.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            let integers = widen_integers(values).into_iter().enumerate();
            integers.map(|(row, value)| values.is_valid(row).then(|| clamp(value))).collect()
        }
    }
}
