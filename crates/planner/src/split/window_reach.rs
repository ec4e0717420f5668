//! Finds how many rows of a window's partition one changed row can affect.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Operator, WindowFrameUnits};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;

use super::columns::list_output_expressions;
use super::distribution::get_column_index;
use super::grouping::is_partial_aggregate;
use super::join::Join;
use super::window::{WindowFunction, get_builtin, list_uniform_functions, read_offset};
use crate::PlanRef;
use crate::analysis::read_integer;
use crate::operators::{Concat, OperatorExec};

const MAX_ROW_COUNT: u64 = 1000;

/// A window whose effect on a stage's output depends, for each row, only on a few rows next to it.
pub struct WindowReach {
    /// The number of those in each direction.
    pub row_count: usize,
    /// The input column that is the first key of the order. It holds integers, dates or timestamps.
    pub order_index: usize,
    /// Whether NULL sorts next to the least values of that column.
    pub is_null_least: bool,
}

/// The columns of an operator that have ranks, which must be compared with constants and not be used
/// otherwise. Whether a rank exceeds `row_count` follows from that many preceding rows.
struct RankUses {
    columns: BTreeSet<usize>,
    row_count: u64,
}

impl WindowReach {
    /// `operators` lead from a stage's root to its shuffled input, exclusively. The window must be the
    /// only one, and be partitioned by the column at `key_index` alone.
    pub fn from_operators(operators: &[&PlanRef], key_index: usize) -> Option<Self> {
        let [readers @ .., window, sort] = operators else { return None };
        let functions = list_uniform_functions(window).filter(|_| sort.is::<SortExec>())?;
        let ([key], [order, ..]) = (functions[0].partition_by(), functions[0].order_by()) else {
            return None;
        };
        let (schema, order_index) = (sort.schema(), get_column_index(&order.expr)?);
        let order_type = schema.field(order_index).data_type();
        let mut ranks = RankUses { columns: BTreeSet::new(), row_count: 1 };
        for (function, column) in functions.iter().zip(schema.fields().len()..) {
            match get_builtin(function).map(|it| it.fun().name()) {
                Some("row_number" | "rank") => _ = ranks.columns.insert(column),
                _ => ranks.row_count = ranks.row_count.max(count_read_rows(function)?),
            }
        }
        for (index, operator) in readers.iter().enumerate().rev() {
            ranks.pass_operator(operator, index == 0)?;
        }
        let is_supported = get_column_index(key) == Some(key_index)
            && !schema.field(key_index).data_type().is_floating()
            && (order_type.is_signed_integer()
                || matches!(order_type, DataType::Date32 | DataType::Timestamp(..)))
            && ranks.columns.is_empty()
            && ranks.row_count <= MAX_ROW_COUNT;
        let is_null_least = order.options.nulls_first != order.options.descending;
        is_supported.then_some(Self {
            row_count: ranks.row_count as usize,
            order_index,
            is_null_least,
        })
    }
}

/// Returns the greatest distance from the current row at which `function` reads a row.
fn count_read_rows(function: &WindowFunction) -> Option<u64> {
    match get_builtin(function).map(|builtin| (builtin.fun().name(), builtin)) {
        Some(("lag" | "lead", builtin)) if !builtin.ignore_nulls() => match builtin.args().get(1) {
            Some(offset) => Some(read_literal(offset)?.unsigned_abs()),
            None => Some(1),
        },
        None | Some(("first_value" | "last_value" | "nth_value", _)) => {
            let frame = Some(function.get_window_frame())
                .filter(|it| it.units == WindowFrameUnits::Rows)?;
            let [start, end] = [&frame.start_bound, &frame.end_bound].map(read_offset);
            Some(start?.unsigned_abs().max(end?.unsigned_abs()))
        }
        Some(_) => None,
    }
}

fn read_literal(expression: &PhysicalExprRef) -> Option<i64> {
    read_integer(expression.downcast_ref::<Literal>()?.value())
}

impl RankUses {
    /// Continues with the output of `operator`. Returns `None` unless that follows from each row alone.
    fn pass_operator(&mut self, operator: &PlanRef, is_root: bool) -> Option<()> {
        if let Some(outputs) = list_output_expressions(operator) {
            if let Some(filter) = operator.downcast_ref::<FilterExec>() {
                self.check_expression(filter.predicate())?;
                for conjunct in split_conjunction(filter.predicate()) {
                    // The ranks that pass are exact.
                    if let Some((column, Operator::Eq | Operator::Lt | Operator::LtEq, _)) =
                        self.parse_comparison(conjunct)
                    {
                        self.columns.remove(&column);
                    }
                }
            }
            let columns =
                BTreeSet::from_iter(outputs.iter().positions(|it| self.find_rank(it).is_some()));
            let mut others =
                outputs.iter().enumerate().filter(|(index, _)| !columns.contains(index));
            others.try_for_each(|(_, it)| self.check_expression(it))?;
            self.columns = columns;
        } else if let Some(join) = operator.downcast_ref::<HashJoinExec>() {
            join.on().iter().try_for_each(|(_, key)| self.check_expression(key))?;
            let build = vec![false; join.left().schema().fields().len()];
            let probe = Vec::from_iter(
                (0..join.right().schema().fields().len()).map(|it| self.columns.contains(&it)),
            );
            (join.filter().is_none() || self.columns.is_empty()).then_some(())?;
            let is_rank = Join::from_plan(operator)?.select_columns([&build, &probe], false);
            self.columns = is_rank.into_iter().positions(|it| it).collect();
        } else if is_root && is_partial_aggregate(operator) {
            let aggregate: &AggregateExec = operator.downcast_ref()?;
            let arguments = aggregate.aggr_expr().iter().flat_map(|it| it.expressions());
            let filters = aggregate.filter_expr().iter().flatten().cloned();
            let mut expressions =
                arguments.chain(filters).chain(aggregate.group_expr().input_exprs());
            expressions.try_for_each(|it| self.check_expression(&it))?;
            self.columns.clear();
        } else if !operator.is::<OperatorExec<Concat>>() || operator.children().len() > 1 {
            return None;
        }
        Some(())
    }

    /// Returns `None` if `expression` reads a rank other than in a comparison with a constant.
    fn check_expression(&mut self, expression: &PhysicalExprRef) -> Option<()> {
        let outcome = expression.apply(|expression| {
            Ok(if let Some((.., limit)) = self.parse_comparison(expression) {
                self.row_count = self.row_count.max(limit.unsigned_abs());
                TreeNodeRecursion::Jump
            } else if self.find_rank(expression).is_some() {
                TreeNodeRecursion::Stop
            } else {
                TreeNodeRecursion::Continue
            })
        });
        (outcome.ok()? != TreeNodeRecursion::Stop).then_some(())
    }

    fn parse_comparison(&self, expression: &PhysicalExprRef) -> Option<(usize, Operator, i64)> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let comparison: &BinaryExpr = expression.downcast_ref()?;
        let operator =
            Some(*comparison.op()).filter(|it| matches!(it, Eq | NotEq | Lt | LtEq | Gt | GtEq))?;
        Some((self.find_rank(comparison.left())?, operator, read_literal(comparison.right())?))
    }

    fn find_rank(&self, expression: &PhysicalExprRef) -> Option<usize> {
        let cast =
            expression.downcast_ref::<CastExpr>().filter(|it| *it.cast_type() == DataType::Int64);
        get_column_index(cast.map_or(expression, CastExpr::expr))
            .filter(|it| self.columns.contains(it))
    }
}
