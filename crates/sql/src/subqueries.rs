//! Moves subqueries to the operators in which DataFusion turns them into joins.
//!
//! It does that only in a projection or a filter. Elsewhere it evaluates a scalar subquery through
//! state that all operators of a plan share, which fragments cannot do.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Projection, Union, Values, ident,
};
use itertools::Itertools;

const NAME_PREFIX: &str = "subquery#";

/// Computes each subquery of an aggregate, window, sort or join in a projection below it.
pub(crate) fn hoist_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Values(values) if values.values.iter().flatten().any(contains_subquery) => {
            convert_values(values).map(Transformed::yes)
        }
        LogicalPlan::Aggregate(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Distinct(Distinct::On(_))
            if has_subquery(&node) =>
        {
            hoist_from_operator(node).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    })
    .data()
}

fn is_subquery(expr: &Expr) -> bool {
    matches!(
        expr,
        Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)
    )
}

/// Returns whether an expression of the root operator of `plan` contains a subquery.
pub(crate) fn has_subquery(plan: &LogicalPlan) -> bool {
    let recursion = plan.apply_expressions(|expr| {
        Ok(if contains_subquery(expr) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    matches!(recursion, Ok(TreeNodeRecursion::Stop))
}

fn contains_subquery(expr: &Expr) -> bool {
    expr.exists(|node| Ok(is_subquery(node))).unwrap_or(false)
}

fn hoist_from_operator(operator: LogicalPlan) -> Result<LogicalPlan> {
    let schema = Arc::clone(operator.schema());
    let input_schemas = operator.inputs().iter().map(|it| Arc::clone(it.schema())).collect_vec();
    // Each subquery, with the index of the input that computes it.
    let mut hoisted: Vec<(Expr, usize)> = Vec::new();
    let mut replace_subquery = |node: Expr| {
        let input_index = match (&node, &input_schemas[..]) {
            (_, [_]) if is_subquery(&node) => Some(0),
            // DataFusion handles the other subqueries of a join condition itself.
            (Expr::ScalarSubquery(subquery), inputs) => {
                inputs.iter().position(|input| has_columns(input, &subquery.outer_ref_columns))
            }
            _ => None,
        };
        let Some(input_index) = input_index else { return Ok(Transformed::no(node)) };
        let index = hoisted.iter().position(|(other, _)| *other == node).unwrap_or_else(|| {
            hoisted.push((node, input_index));
            hoisted.len() - 1
        });
        Ok(Transformed::yes(ident(format!("{NAME_PREFIX}{index}"))))
    };
    let operator =
        operator.map_expressions(|it| it.transform_down(&mut replace_subquery)).data()?;

    let mut input_indexes = 0..;
    let add_columns = |input: LogicalPlan| {
        let input_index = input_indexes.next();
        let added = hoisted.iter().enumerate().filter(|(_, (_, it))| Some(*it) == input_index);
        let added = added.map(|(index, (it, _))| it.clone().alias(format!("{NAME_PREFIX}{index}")));
        let exprs = input.schema().columns().into_iter().map(Expr::Column).chain(added).collect();
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(exprs, input.into())?)))
    };
    let operator = operator.map_children(add_columns).data()?.recompute_schema()?;
    let mut columns = operator.schema().columns();
    if columns.len() > schema.fields().len() {
        columns.retain(|column| !column.name.starts_with(NAME_PREFIX));
    }
    rename_columns(operator, columns.into_iter().map(Expr::Column), &schema)
}

fn has_columns(schema: &DFSchema, outer_references: &[Expr]) -> bool {
    outer_references
        .iter()
        .all(|expr| matches!(expr, Expr::OuterReferenceColumn(_, it) if schema.has_column(it)))
}

fn convert_values(Values { schema, values }: Values) -> Result<LogicalPlan> {
    let create_row = |row| rename_columns(LogicalPlanBuilder::empty(true).build()?, row, &schema);
    let mut rows: Vec<_> = values.into_iter().map(create_row).map_ok(Arc::new).try_collect()?;
    match rows.len() {
        1 => Ok(Arc::unwrap_or_clone(rows.remove(0))),
        _ => Union::try_new_with_loose_types(rows).map(LogicalPlan::Union),
    }
}

/// Projects `exprs` of `input` under the names of the columns of `schema`.
pub(crate) fn rename_columns(
    input: LogicalPlan,
    exprs: impl IntoIterator<Item = Expr>,
    schema: &DFSchema,
) -> Result<LogicalPlan> {
    let rename = |(expr, column): (Expr, _)| match &expr {
        Expr::Column(current) if *current == column => expr,
        _ => expr.alias_qualified(column.relation, column.name),
    };
    let exprs = exprs.into_iter().zip(schema.columns()).map(rename).collect();
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}
