//! Keeps the types of an operator's expressions while DataFusion simplifies them.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use shoal_functions::simplify::{add_type_casts, has_identity_rule, remove_type_casts};

use crate::optimize::function_rule::ApplyRule;
use crate::optimize::plans::{any_expression, any_node};

pub(crate) fn simplify_expressions(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    if !any_expression(&plan, |it| any_node(it, has_identity_rule)) {
        return apply_rule(plan);
    }
    // If the rule puts a projection above an aggregate, the next pass removes the aggregate's casts.
    apply_rule(map_expressions(plan, add_type_casts)?)?
        .map_data(|plan| map_expressions(plan, remove_type_casts))
}

/// A cast is no part of an expression's name, so the schema of `plan` stays valid.
fn map_expressions(
    plan: LogicalPlan,
    rewrite: fn(Expr, &dyn ExprSchema) -> Result<Transformed<Expr>>,
) -> Result<LogicalPlan> {
    let schema = get_input_schema(&plan)?;
    Ok(plan.map_expressions(|expr| rewrite(expr, &schema))?.data)
}

/// Returns the columns that the expressions of `operator` read.
pub(in crate::optimize) fn get_input_schema(operator: &LogicalPlan) -> Result<DFSchema> {
    match operator {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())
        }
        _ => Ok(merge_schema(&operator.inputs())),
    }
}
