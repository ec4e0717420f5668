//! Makes float sums and moments reproducible in a query that may compare two of them.
//!
//! Tasks add their rows in no fixed order, so two plain sums of the same rows can differ, and
//! `HAVING sum(x) = (SELECT max(total) …)` would lose its row. Other queries keep the faster sum.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, LogicalPlan, MaterializedCtePlan,
};
use itertools::Itertools;

use crate::kernels::reproducible_moments::find_reproducible_moment;
use crate::kernels::reproducible_sums::find_reproducible_variant;

/// Returns the reproducible variant of each function of one family.
type FindVariant = fn(&Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>>;

/// Rewrites an optimised `plan`, whose subqueries are joins. It replaces all sums or none, so that
/// the copies of a `WITH` query stay equal.
pub(crate) fn replace_compared_sums(plan: LogicalPlan) -> Result<LogicalPlan> {
    replace_functions(replace_functions(plan, find_reproducible_variant)?, find_reproducible_moment)
}

fn replace_functions(plan: LogicalPlan, find_variant: FindVariant) -> Result<LogicalPlan> {
    let may_compare_sums = |node: &LogicalPlan| {
        Ok(has_float_comparison(node)?
            && has_several_nodes(node, |it| may_emit_sum(it, find_variant))?)
    };
    if !has_several_nodes(&plan, |it| has_float_sum(it, find_variant))?
        || !plan.exists(may_compare_sums)?
    {
        return Ok(plan);
    }
    let replace_sums = |node: LogicalPlan| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let (schema, names) = (aggregate.input.schema().clone(), NamePreserver::new(&node));
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let replaced = expr.transform_up(|expr| {
                Ok(find_replacement(&expr, &schema, find_variant)
                    .map_or(Transformed::no(expr), Transformed::yes))
            })?;
            Ok(replaced.update_data(|expr| name.restore(expr)))
        })
    };
    plan.transform_up(replace_sums).data()
}

fn find_replacement(expr: &Expr, schema: &DFSchema, find_variant: FindVariant) -> Option<Expr> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = expr else { return None };
    let func = find_variant(func)?;
    (!params.distinct
        && params.args.iter().all(|it| matches!(it.get_type(schema), Ok(DataType::Float64))))
    .then(|| Expr::AggregateFunction(AggregateFunction { func, params: params.clone() }))
}

fn has_several_nodes(
    plan: &LogicalPlan,
    predicate: impl Fn(&LogicalPlan) -> Result<bool>,
) -> Result<bool> {
    let mut node_count = 0;
    plan.exists(|node| {
        node_count += usize::from(predicate(node)?);
        Ok(node_count > 1)
    })
}

fn may_emit_sum(node: &LogicalPlan, find_variant: FindVariant) -> Result<bool> {
    Ok(matches!(node, LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(_)))
        || has_float_sum(node, find_variant)?)
}

fn has_float_sum(node: &LogicalPlan, find_variant: FindVariant) -> Result<bool> {
    let LogicalPlan::Aggregate(aggregate) = node else { return Ok(false) };
    has_expression(node, |expr| {
        find_replacement(expr, aggregate.input.schema(), find_variant).is_some()
    })
}

/// Returns whether `node` groups by a float, or an expression or a pair of join keys reads several
/// float columns. Any such expression counts, because a later node may compare it with a constant.
fn has_float_comparison(node: &LogicalPlan) -> Result<bool> {
    let inputs = node.inputs();
    let count_float_columns = |expr: &Expr| {
        (expr.column_refs().into_iter().cartesian_product(&inputs))
            .filter_map(|(column, input)| input.schema().qualified_field_from_column(column).ok())
            .filter(|(_, field)| field.data_type().is_floating())
            .count()
    };
    let has_floats =
        |left: &Expr, right: &Expr| count_float_columns(left) + count_float_columns(right) > 1;
    if let LogicalPlan::Join(join) = node
        && join.on.iter().any(|(left, right)| has_floats(left, right))
    {
        return Ok(true);
    }
    if let LogicalPlan::Aggregate(aggregate) = node
        && aggregate.group_expr.iter().any(|key| count_float_columns(key) > 0)
    {
        return Ok(true);
    }
    Ok(node.expressions().iter().any(|expr| count_float_columns(expr) > 1))
}

fn has_expression(node: &LogicalPlan, predicate: impl Fn(&Expr) -> bool) -> Result<bool> {
    let visit = |expr: &Expr| {
        Ok(if predicate(expr) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    Ok(node.apply_expressions(|expr| expr.apply(visit))? == TreeNodeRecursion::Stop)
}
