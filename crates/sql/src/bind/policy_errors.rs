//! Makes the plan of a policy infallible.
//!
//! An error could quote a hidden value, and its mere occurrence tells whether a hidden row passed the
//! query's conditions. So an expression that fails on a row is NULL wherever that can only hide more.
//! Anywhere else, as below `NOT EXISTS`, NULL could show a row, and the policy is refused.

use std::mem;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchemaRef, DataFusionError, JoinType, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::expr::{
    InSubquery, SetComparison, SetQuantifier, in_subquery_tuple_values,
};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Subquery,
    WindowFrameBound, lit, when,
};
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::fallibility::can_node_fail;
use shoal_functions::fallible::{RAISE, is_data_error};
use shoal_functions::lists::SINGLE_ELEMENT;
use shoal_functions::trino::lambdas::CATCH_ALL;

use super::trino::close_body;
use crate::convert_error;
use crate::optimize::is_barrier;
use crate::optimize::plans::{
    any_node, contains_subquery, create_projection, get_subquery, get_subquery_mut, grow_stack,
    has_at_most_one_row, list_columns, simplify_expression,
};
use crate::types::{call_builtin, raise_deferred_errors};

const INFALLIBLE_AGGREGATES: [&str; 6] =
    ["array_agg", "bool_and", "bool_or", "count", "max", "min"];
const INFALLIBLE_RANKINGS: [&str; 3] = ["dense_rank", "rank", "row_number"];

/// The change of an operator's output that cannot make a row or a value visible.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tolerance {
    None,
    MissingRows,
    /// And missing rows.
    NullValues,
}

/// Returns the plan of a policy, with the same columns, such that no row can make it fail.
pub(super) fn suppress_errors(plan: LogicalPlan) -> Result<LogicalPlan> {
    protect_plan(plan, Tolerance::NullValues).data()
}

fn protect_plan(plan: LogicalPlan, tolerance: Tolerance) -> Result<Transformed<LogicalPlan>> {
    let input_tolerance = tolerance.min(get_input_tolerance(&plan)?);
    let plan = plan.map_children(|it| grow_stack(|| protect_plan(it, input_tolerance)))?;
    let plan = plan.transform_data(|operator| {
        let schema = match &operator.inputs()[..] {
            [input] => Arc::clone(input.schema()),
            inputs => Arc::new(merge_schema(inputs)),
        };
        let is_filter = matches!(operator, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        let can_catch = match operator {
            LogicalPlan::Projection(_) => tolerance == Tolerance::NullValues,
            _ => is_filter && input_tolerance != Tolerance::None,
        };
        let (protector, names) = (Protector { schema, can_catch }, NamePreserver::new(&operator));
        operator.map_expressions(|expr| {
            if !protector.can_fail(&expr) && !contains_subquery(&expr) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            let expr = match is_filter {
                true => protector.protect_condition(expr.unalias_nested().data)?,
                false => protector.protect_value(expr.unalias())?,
            };
            Ok(Transformed::yes(name.restore(expr)))
        })
    })?;
    match plan.transformed {
        true => plan.map_data(LogicalPlan::recompute_schema),
        false => Ok(plan),
    }
}

/// Returns the greatest change of its inputs that `operator` passes on as the same kind of change.
fn get_input_tolerance(operator: &LogicalPlan) -> Result<Tolerance> {
    Ok(match operator {
        LogicalPlan::Projection(it)
            if it.expr.iter().all(|expr| propagates_null(expr, it.input.schema())) =>
        {
            Tolerance::NullValues
        }
        LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Unnest(_) => Tolerance::NullValues,
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => Tolerance::MissingRows,
        LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() => Tolerance::MissingRows,
        LogicalPlan::Join(it) if it.join_type == JoinType::Inner => Tolerance::MissingRows,
        LogicalPlan::Limit(it) if is_barrier(it)? => Tolerance::MissingRows,
        _ => Tolerance::None,
    })
}

/// Returns whether `expr` is NULL if any of its columns is, as a cast or a sum of columns is.
fn propagates_null(expr: &Expr, schema: &DFSchemaRef) -> bool {
    if !any_node(expr, |it| !matches!(it, Expr::Column(_) | Expr::Alias(_))) {
        return true;
    }
    let is_null_without = |column: &Column| -> Result<bool> {
        let (_, field) = schema.qualified_field_from_column(column)?;
        let null = lit(ScalarValue::try_from(field.data_type())?);
        let replace = |node: Expr| match node.try_as_col() == Some(column) {
            true => Ok(Transformed::yes(null.clone())),
            false => Ok(Transformed::no(node)),
        };
        let value = simplify_expression(expr.clone().transform_up(replace)?.data, schema);
        Ok(value.as_literal().is_some_and(ScalarValue::is_null))
    };
    !contains_subquery(expr)
        && expr.column_refs().into_iter().all(|it| is_null_without(it).unwrap_or(false))
}

/// Rewrites the expressions of one operator.
struct Protector {
    /// The columns of the operator's inputs.
    schema: DFSchemaRef,
    /// Whether an expression may be NULL in place of an error.
    can_catch: bool,
}

impl Protector {
    /// Ignores the plans of subqueries.
    fn can_fail(&self, expr: &Expr) -> bool {
        any_node(expr, |node| match node {
            Expr::AggregateFunction(call) => !INFALLIBLE_AGGREGATES.contains(&call.func.name()),
            Expr::WindowFunction(call) => {
                let (name, frame) = (call.fun.name(), &call.params.window_frame);
                // A sort key plus an offset can overflow.
                let has_offset = [&frame.start_bound, &frame.end_bound]
                    .iter()
                    .any(|it| !it.is_unbounded() && **it != WindowFrameBound::CurrentRow);
                has_offset
                    || !INFALLIBLE_RANKINGS
                        .iter()
                        .chain(&INFALLIBLE_AGGREGATES)
                        .any(|it| *it == name)
            }
            Expr::OuterReferenceColumn(..) => false,
            // The planner raises the error of a constant's cast, as for an invalid attribute, whatever the rows.
            _ if RAISE.is_called_by(node) => {
                !raise_deferred_errors(node).is_err_and(|it| is_data_error(&convert_error(it)))
            }
            _ => get_subquery(node).is_none() && can_node_fail(node, &*self.schema),
        })
    }

    /// Protects each term by itself, so that those that cannot fail still prune and join.
    fn protect_condition(&self, mut condition: Expr) -> Result<Expr> {
        if matches!(
            condition,
            Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. })
        ) {
            return condition
                .map_children(|it| self.protect_condition(it).map(Transformed::yes))
                .data();
        }
        let (test, mut is_negated) = match &mut condition {
            Expr::Not(operand) => (&mut **operand, true),
            test => (test, false),
        };
        match test {
            Expr::Exists(it) => {
                is_negated ^= it.negated;
                remove_unused_calls(&mut it.subquery)?;
            }
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                is_negated ^= *negated;
                let is_tuple = in_subquery_tuple_values(expr, &subquery.subquery)?.is_some();
                let operand = mem::take(&mut **expr);
                **expr = match is_tuple {
                    true => {
                        operand
                            .map_children(|it| self.protect_value(it).map(Transformed::yes))?
                            .data
                    }
                    false => self.protect_value(operand)?,
                };
            }
            Expr::SetComparison(SetComparison { expr, quantifier, .. }) => {
                is_negated ^= *quantifier == SetQuantifier::All;
                **expr = self.protect_value(mem::take(expr))?;
            }
            // NULL for either operand drops the row, and the comparison remains a join's key.
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if op.returns_null_on_null()
                    && op.negate().is_some()
                    && op.swap().is_some()
                    && [&left, &right].iter().any(|it| contains_subquery(it)) =>
            {
                for operand in [left, right] {
                    **operand = self.protect_value(mem::take(operand))?;
                }
                return Ok(condition);
            }
            _ => return self.protect_value(condition),
        }
        let tolerance =
            if self.can_catch && !is_negated { Tolerance::NullValues } else { Tolerance::None };
        get_subquery_mut(test).map(|it| protect_subquery(it, tolerance)).transpose()?;
        Ok(condition)
    }

    /// Returns `value`, or NULL for a row on which any part of it fails.
    fn protect_value(&self, mut value: Expr) -> Result<Expr> {
        if matches!(&value, Expr::Cast(it) if matches!(*it.expr, Expr::ScalarSubquery(_)))
            && !self.can_fail(&value)
        {
            return value.map_children(|it| self.protect_value(it).map(Transformed::yes)).data();
        } else if let (Expr::ScalarSubquery(subquery), true) = (&mut value, self.can_catch) {
            protect_subquery(subquery, Tolerance::NullValues)?;
            if let Some(data_type) = collect_rows(subquery)? {
                let plan = Arc::unwrap_or_clone(mem::take(&mut subquery.subquery));
                let rows = list_columns(plan.schema()).remove(0);
                let is_single = call_builtin("array_length", vec![rows.clone()]).eq(lit(1_u64));
                let element = SINGLE_ELEMENT.call([when(is_single, rows).end()?], &data_type)?;
                subquery.subquery = create_projection(plan, vec![element.alias("element")])?.into();
            }
            return Ok(value);
        }
        let data_type = value.get_type(&self.schema)?;
        if contains_subquery(&value) {
            value = value.transform_up(|it| self.protect_nested_subquery(it)).data()?;
        } else if self.can_fail(&value) {
            // This folds constants, and moves casts from columns to constants.
            let simplified = simplify_expression(value.clone(), &self.schema);
            if simplified.get_type(&self.schema)? == data_type {
                value = simplified;
            }
        }
        if !self.can_fail(&value) {
            return Ok(value);
        } else if !self.can_catch {
            return Err(report_fallible_expression());
        }
        let find_column_type = |it: &Column| Expr::Column(it.clone()).get_type(&self.schema).ok();
        let (body, captures) = close_body(value, &[], find_column_type)?;
        CATCH_ALL.call([body].into_iter().chain(captures), &data_type)
    }

    /// The enclosing expression may turn NULL into anything, and its subqueries and their operands are
    /// evaluated outside of it. Only the test for a second row can move into it.
    fn protect_nested_subquery(&self, mut node: Expr) -> Result<Transformed<Expr>> {
        if get_subquery(&node).is_some() && self.can_fail(&node) {
            return Err(report_fallible_expression());
        }
        let Some(subquery) = get_subquery_mut(&mut node) else { return Ok(Transformed::no(node)) };
        protect_subquery(subquery, Tolerance::None)?;
        if let Expr::ScalarSubquery(subquery) = &mut node
            && let Some(data_type) = collect_rows(subquery)?
        {
            node = SINGLE_ELEMENT.call([node], &data_type)?;
        }
        Ok(Transformed::yes(node))
    }
}

/// `EXISTS` reads no column of `subquery`, whose `*` may parse a `jsonb` column and so can fail.
fn remove_unused_calls(subquery: &mut Subquery) -> Result<()> {
    let has_call = |expr: &Expr| any_node(expr, |it| matches!(it, Expr::ScalarFunction(_)));
    if let LogicalPlan::Projection(projection) = &*subquery.subquery
        && projection.expr.iter().any(has_call)
    {
        let input = LogicalPlan::clone(&projection.input);
        subquery.subquery = create_projection(input, vec![lit(true).alias("exists")])?.into();
        subquery.outer_ref_columns = subquery.subquery.all_out_ref_exprs();
    }
    Ok(())
}

fn protect_subquery(subquery: &mut Subquery, tolerance: Tolerance) -> Result<()> {
    let plan = Arc::unwrap_or_clone(mem::take(&mut subquery.subquery));
    subquery.subquery = protect_plan(plan, tolerance)?.data.into();
    Ok(())
}

/// If the scalar `subquery` may have several rows, makes it return the list of their values, and returns
/// the type of those.
fn collect_rows(subquery: &mut Subquery) -> Result<Option<DataType>> {
    let plan = &subquery.subquery;
    if has_at_most_one_row(plan) {
        return Ok(None);
    }
    let data_type = plan.schema().field(0).data_type().clone();
    let rows = array_agg(list_columns(plan.schema()).remove(0)).alias("rows");
    let mut builder = LogicalPlanBuilder::from(Arc::clone(plan));
    if subquery.outer_ref_columns.is_empty() {
        builder = builder.limit(0, Some(2))?;
    }
    subquery.subquery = builder.aggregate(Vec::<Expr>::new(), [rows])?.build()?.into();
    Ok(Some(data_type))
}

fn report_fallible_expression() -> DataFusionError {
    let message = "it has an expression that can fail on a row where NULL could show more rows, as in a \
                   negated or aggregated subquery; compare plain columns there, or use TRY_CAST";
    wrap_error(ErrorKind::Unsupported, message)
}
