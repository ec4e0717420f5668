//! Tells computed columns from those of a table. A field's metadata cannot, because `coalesce`,
//! `UNION` and others inherit it from one operand.

use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

/// Returns whether the column of `plan` at `index` has values that are not a table's.
pub(super) fn is_computed_column(plan: &LogicalPlan, index: usize) -> bool {
    let inputs = plan.inputs();
    match plan {
        LogicalPlan::Projection(node) => is_computed_expr(&node.expr[index], &inputs),
        LogicalPlan::Distinct(Distinct::On(node)) => {
            is_computed_expr(&node.select_expr[index], &inputs)
        }
        LogicalPlan::Aggregate(node)
            if let Some(key) = node.group_expr.get(index)
                && !matches!(key, Expr::GroupingSet(_)) =>
        {
            is_computed_expr(key, &inputs)
        }
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            inputs.iter().any(|input| is_computed_column(input, index))
        }
        _ if inputs.is_empty() => false,
        _ => {
            let column = Column::from(plan.schema().qualified_field(index));
            is_computed_expr(&Expr::Column(column), &inputs)
        }
    }
}

fn is_computed_expr(expr: &Expr, inputs: &[&LogicalPlan]) -> bool {
    match expr {
        Expr::Column(column) => (inputs.iter())
            .find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
            .is_none_or(|(input, index)| is_computed_column(input, index)),
        Expr::Alias(alias) => is_computed_expr(&alias.expr, inputs),
        // The binder adds such casts and calls to change a column's representation.
        Expr::Cast(cast) if !cast.field.data_type().is_numeric() => {
            is_computed_expr(&cast.expr, inputs)
        }
        Expr::ScalarFunction(call) if call.args.len() == 1 || call.name() == "get_field" => {
            is_computed_expr(&call.args[0], inputs)
        }
        _ => true,
    }
}
