//! Restricts the scan of a fragment's tasks by the rows of a join's small build side, once a worker
//! has them: to its keys, or by a comparison with its only row, such as a scalar subquery's.
//!
//! The scan may then skip only rows that the join would drop, so the fragment's output is the same.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{SortOptions, sort_to_indices};
use datafusion::common::{JoinSide, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal, lit};
use datafusion::physical_expr::simplifier::PhysicalExprSimplifier;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use itertools::Itertools;
use shoal_functions::fallibility::can_physical_expr_fail;
use shoal_scan::TableScanExec;

use super::columns::{
    create_column, list_output_expressions, list_read_columns, substitute_columns,
};
use super::distribution::get_column_index;
use super::join::Join;
use crate::PlanRef;
use crate::analysis::{
    has_limit, has_volatile_expression, is_deterministic, is_reducing, list_operators, list_scans,
};
use crate::operators::Exchange;
use crate::ordering::rebuild_plan;

/// More keys restrict the scan only to their range.
pub(super) const MAX_BROADCAST_KEY_COUNT: usize = 8192;
/// The rows of a filtered dimension each match many, so that a value index pays only for a few.
const MAX_EMBEDDED_KEY_COUNT: usize = 16;

/// A join that drops the rows of the tasks' scan that match nothing in its build side.
pub struct ScanFilter {
    join: PlanRef,
    /// The only leaf of the build side: a broadcast input or an embedded scan.
    pub leaf: PlanRef,
}

impl ScanFilter {
    /// Returns the filters of `fragment`, whose tasks must read one scan and nothing else.
    pub fn list(fragment: &PlanRef) -> Vec<Self> {
        let create_filter = |join: Join| {
            let build = join.get_input(JoinSide::Left);
            let leaf = list_operators(build).find(|it| it.children().len() != 1)?;
            let is_small = match leaf.downcast_ref::<TableScanExec>() {
                Some(scan) => {
                    !scan.is_indexed()
                        && list_operators(build).any(|it| it.is::<FilterExec>() || is_reducing(it))
                }
                None => Exchange::from_plan(leaf).is_some(),
            };
            let is_usable = is_small
                && join.drops_unmatched_rows(JoinSide::Right)
                && is_deterministic(build)
                && !has_volatile_expression(join.plan);
            is_usable.then(|| Self { join: Arc::clone(join.plan), leaf: Arc::clone(leaf) })
        };
        list_operators(fragment).filter_map(Join::from_plan).filter_map(create_filter).collect()
    }

    /// Returns the build side, over the loaded form of its leaf.
    pub fn create_build(&self, loaded_leaf: PlanRef) -> Result<PlanRef> {
        let operators = list_operators(self.join.children()[0]).collect_vec();
        operators
            .into_iter()
            .rev()
            .skip(1)
            .try_fold(loaded_leaf, |input, operator| rebuild_plan(operator, vec![input]))
    }

    /// Returns `scan` restricted by `rows`, which are all those of the build side.
    pub fn restrict_scan(
        &self,
        rows: &RecordBatch,
        mut scan: TableScanExec,
    ) -> Result<TableScanExec> {
        let join = Join::from_plan(&self.join).expect("a filter belongs to a join");
        // Otherwise the bounds of hidden rows would decide whether a visible row raises its error.
        // Those of an embedded scan decide whether its filter is cheap enough to be applied.
        let has_hidden_rows =
            scan.has_hidden_rows() || list_scans(&self.leaf).any(TableScanExec::has_hidden_rows);
        if has_hidden_rows && can_probe_fail(&self.join) {
            return Ok(scan);
        }
        let (probe, schema) = (join.get_input(JoinSide::Right), scan.schema());
        let max_key_count = match self.leaf.is::<TableScanExec>() {
            true => MAX_EMBEDDED_KEY_COUNT,
            false => MAX_BROADCAST_KEY_COUNT,
        };
        let keys = std::iter::zip(join.get_keys(JoinSide::Left), join.get_keys(JoinSide::Right));
        for (build_key, probe_key) in keys {
            let Some(index) = get_column_index(&probe_key).and_then(|it| trace_column(probe, it))
            else {
                continue;
            };
            let values = build_key.evaluate(rows)?.into_array(rows.num_rows())?;
            if join.matches_nulls() && values.logical_null_count() > 0 {
                continue;
            }
            let data_type = schema.field(index).data_type();
            if values.data_type() == data_type
                && (data_type.is_integer() || data_type.is_temporal())
            {
                scan = scan.with_conditions(bound_column(create_column(&schema, index), &values)?);
            }
            if values.len() <= max_key_count {
                scan = scan.with_key_values(index, &values);
            }
        }
        if let Some(filter) = get_filter(&self.join).filter(|_| rows.num_rows() == 1) {
            let get_operand = |&ColumnIndex { side, index }| match side {
                JoinSide::Left => ScalarValue::try_from_array(rows.column(index), 0).ok().map(lit),
                _ => trace_column(probe, index).map(|index| create_column(&schema, index)),
            };
            let operands = filter.column_indices().iter().map(get_operand).collect_vec();
            let columns =
                operands.iter().map(|it| it.clone().unwrap_or_else(|| lit(false))).collect_vec();
            let conditions = (split_conjunction(filter.expression()).into_iter())
                .filter(|&it| {
                    list_read_columns([it]).iter().all(|&index| operands[index].is_some())
                })
                .filter_map(|it| substitute_columns(Arc::clone(it), &columns).ok())
                .filter_map(|it| PhysicalExprSimplifier::new(&schema).simplify(it).ok());
            scan = scan.with_conditions(conditions.map(move_literal_right).collect());
        }
        Ok(scan)
    }
}

/// Returns whether an expression of `plan`, or of an operator on its probe side, can fail for a row.
fn can_probe_fail(plan: &PlanRef) -> bool {
    std::iter::successors(Some(plan), |it| it.children().pop()).any(|operator| {
        let Some(schema) = operator.children().pop().map(|it| it.schema()) else { return false };
        let expressions = match (Join::from_plan(operator), list_output_expressions(operator)) {
            (Some(join), _) => join.get_keys(JoinSide::Right),
            (None, Some(outputs)) => outputs,
            (None, None) => return true,
        };
        let predicate = operator.downcast_ref::<FilterExec>().map(FilterExec::predicate);
        expressions.iter().chain(predicate).any(|it| can_physical_expr_fail(it, &schema))
            || get_filter(operator)
                .is_some_and(|it| can_physical_expr_fail(it.expression(), it.schema()))
    })
}

/// The scan recognises a range only in that form.
fn move_literal_right(condition: PhysicalExprRef) -> PhysicalExprRef {
    let comparison = condition.downcast_ref::<BinaryExpr>().filter(|it| it.left().is::<Literal>());
    let swapped = comparison.and_then(|it| {
        Some(BinaryExpr::new(Arc::clone(it.right()), it.op().swap()?, Arc::clone(it.left())))
    });
    swapped.map_or(condition, |it| Arc::new(it))
}

fn get_filter(join: &PlanRef) -> Option<&JoinFilter> {
    match join.downcast_ref::<HashJoinExec>() {
        Some(join) => join.filter(),
        None => join.downcast_ref::<NestedLoopJoinExec>()?.filter(),
    }
}

/// Returns the column of the tasks' scan that `column` of `plan` copies, if dropping one of the
/// scan's rows drops only the rows of `plan` that come from it.
fn trace_column(mut plan: &PlanRef, mut column: usize) -> Option<usize> {
    while !plan.is::<TableScanExec>() {
        let source = match Join::from_plan(plan) {
            _ if has_limit(plan) => return None,
            Some(join) => match join.trace_columns(&[column])? {
                (JoinSide::Left, keys) => join.find_equal_keys(JoinSide::Left, &keys)?.pop()?,
                (_, mut keys) => keys.pop()?,
            },
            None => list_output_expressions(plan)?.swap_remove(column),
        };
        (plan, column) = (plan.children().pop()?, get_column_index(&source)?);
    }
    plan.downcast_ref::<TableScanExec>()?.get_splits().is_empty().then_some(column)
}

/// Returns the comparisons that confine `column` to the range of `values`.
fn bound_column(column: PhysicalExprRef, values: &ArrayRef) -> Result<Vec<PhysicalExprRef>> {
    if values.null_count() == values.len() {
        return Ok(vec![lit(false)]);
    }
    let compare = |(operator, descending)| {
        let indices = sort_to_indices(values, Some(SortOptions::new(descending, false)), Some(1))?;
        let bound = ScalarValue::try_from_array(values, indices.value(0) as usize)?;
        Ok(Arc::new(BinaryExpr::new(Arc::clone(&column), operator, lit(bound))) as _)
    };
    [(Operator::GtEq, false), (Operator::LtEq, true)].into_iter().map(compare).collect()
}
