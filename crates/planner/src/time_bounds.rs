//! Finds and replaces the timestamps that a plan compares columns with, which move between refreshes.
//!
//! Moving such a bound changes the plan's output only for the rows between its two values.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal, lit};
use datafusion::physical_expr::projection::ProjectionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, PhysicalGroupBy};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;
use shoal_scan::TableScanExec;

use crate::PlanRef;

/// A comparison of a column with a timestamp.
pub struct TimeBound<'a> {
    /// The plan that produces the column, and the column's index. It is `None` in an aggregate that
    /// only merges states, and so does not evaluate the comparison.
    pub column: Option<(&'a PlanRef, usize)>,
    /// The timestamp, in the unit of the column.
    pub value: i64,
}

/// Returns `plan` with the value that `replace_bound` returns for each bound of its scans, filters,
/// projections and aggregates. Plans that differ only in those values have them in the same order.
pub fn replace_time_bounds(
    plan: &PlanRef,
    mut replace_bound: impl FnMut(TimeBound) -> i64,
) -> Result<PlanRef> {
    // The display text of an aggregate may also show a bound of its input.
    let mut is_changed = false;
    let visit = |operator: PlanRef| {
        let is_merge = (operator.downcast_ref::<AggregateExec>())
            .is_some_and(|it| it.mode().input_mode() == AggregateInputMode::Partial);
        let input = operator.children().pop().unwrap_or(&operator);
        let mut rewrite = |expression: &PhysicalExprRef| {
            let rewritten = replace_in_expression(expression, |index, value| {
                replace_bound(TimeBound { column: (!is_merge).then_some((input, index)), value })
            })?;
            is_changed |= rewritten.transformed;
            Ok(rewritten.data)
        };
        let create_operator = rewrite_expressions(&operator, &mut rewrite)?;
        Ok(match create_operator.filter(|_| is_changed) {
            Some(create_operator) => Transformed::yes(create_operator()?),
            None => Transformed::no(Arc::clone(&operator)),
        })
    };
    Arc::clone(plan).transform_up(visit).data()
}

/// Returns whether `plan` has a bound.
pub(crate) fn has_time_bounds(plan: &PlanRef) -> bool {
    let mut has_bounds = false;
    let outcome = replace_time_bounds(plan, |bound| {
        has_bounds = true;
        bound.value
    });
    outcome.is_ok() && has_bounds
}

/// `replace_bound` takes the index of a column, and the timestamp that it is compared with.
fn replace_in_expression(
    expression: &PhysicalExprRef,
    mut replace_bound: impl FnMut(usize, i64) -> i64,
) -> Result<Transformed<PhysicalExprRef>> {
    let mut replace_comparison = |expression: &PhysicalExprRef| {
        let comparison: &BinaryExpr = expression.downcast_ref()?;
        let mut operands = [comparison.left(), comparison.right()].map(Arc::clone);
        let column_side = operands.iter().position(|it| it.is::<Column>())?;
        let column_index = operands[column_side].downcast_ref::<Column>()?.index();
        let mut bound = operands[1 - column_side].downcast_ref::<Literal>()?.value().clone();
        let (ScalarValue::TimestampMicrosecond(Some(value), _)
        | ScalarValue::TimestampNanosecond(Some(value), _)) = &mut bound
        else {
            return None;
        };
        let is_inequality = matches!(comparison.op(), Lt | LtEq | Gt | GtEq);
        let replacement = is_inequality.then(|| replace_bound(column_index, *value));
        *value = replacement.filter(|it| it != value)?;
        operands[1 - column_side] = lit(bound);
        let [left, right] = operands;
        Some(Arc::new(BinaryExpr::new(left, *comparison.op(), right)) as PhysicalExprRef)
    };
    Arc::clone(expression).transform_up(|expression| {
        Ok(replace_comparison(&expression).map_or(Transformed::no(expression), Transformed::yes))
    })
}

type OperatorFactory<'a> = Box<dyn FnOnce() -> Result<PlanRef> + 'a>;

/// Calls `rewrite` for each expression of `operator`, and returns a function that creates the
/// operator with the results. Returns `None` for other kinds of operators.
fn rewrite_expressions<'a>(
    operator: &'a PlanRef,
    rewrite: &mut impl FnMut(&PhysicalExprRef) -> Result<PhysicalExprRef>,
) -> Result<Option<OperatorFactory<'a>>> {
    Ok(Some(if let Some(scan) = operator.downcast_ref::<TableScanExec>() {
        let predicate = scan.get_predicate().map(rewrite).transpose()?;
        Box::new(move || Ok(Arc::new(scan.with_predicate(predicate))))
    } else if let Some(filter) = operator.downcast_ref::<FilterExec>() {
        let predicate = rewrite(filter.predicate())?;
        Box::new(|| {
            Ok(Arc::new(FilterExecBuilder::from(&*filter).with_predicate(predicate).build()?))
        })
    } else if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        let rewrite_item =
            |it: &ProjectionExpr| Ok(ProjectionExpr::new(rewrite(&it.expr)?, it.alias.clone()));
        let items = projection.expr().iter().map(rewrite_item).collect::<Result<Vec<_>>>()?;
        Box::new(|| Ok(Arc::new(ProjectionExec::try_new(items, Arc::clone(projection.input()))?)))
    } else if let Some(aggregate) = operator.downcast_ref::<AggregateExec>()
        && aggregate.limit_options().is_none()
        && aggregate.aggr_expr().iter().all(|it| it.order_bys().is_empty())
    {
        let group_by = aggregate.group_expr();
        let keys = group_by.expr().iter().map(|(key, name)| Ok((rewrite(key)?, name.clone())));
        let group_by = PhysicalGroupBy::new(
            keys.collect::<Result<_>>()?,
            group_by.null_expr().to_vec(),
            group_by.groups().to_vec(),
            group_by.has_grouping_set(),
        );
        let filters = aggregate.filter_expr().iter();
        let filters = filters.map(|it| it.as_ref().map(&mut *rewrite).transpose()).try_collect()?;
        let functions = aggregate.aggr_expr().iter();
        let arguments: Vec<Vec<_>> = functions
            .map(|it| it.expressions().iter().map(&mut *rewrite).try_collect())
            .try_collect()?;
        Box::new(move || {
            let schema = aggregate.input_schema();
            let functions = std::iter::zip(aggregate.aggr_expr(), arguments);
            let functions = functions
                .map(|(it, arguments)| replace_arguments(it, arguments, aggregate.input_schema()));
            let (mode, input) = (*aggregate.mode(), Arc::clone(aggregate.input()));
            let copy = AggregateExec::try_new(
                mode,
                group_by,
                functions.try_collect()?,
                filters,
                input,
                schema,
            )?;
            Ok(Arc::new(copy))
        })
    } else {
        return Ok(None);
    }))
}

/// The copy has no display text, which would show the original's bounds.
fn replace_arguments(
    function: &AggregateFunctionExpr,
    arguments: Vec<PhysicalExprRef>,
    schema: SchemaRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    let builder = AggregateExprBuilder::new(Arc::new(function.fun().clone()), arguments);
    let builder = builder.with_distinct(function.is_distinct());
    let builder = builder.with_ignore_nulls(function.ignore_nulls());
    builder.schema(schema).alias(function.name()).build().map(Arc::new)
}
