//! Refuses the uses of a multidimensional array in which it differs from a list of lists.
//!
//! PostgreSQL searches and unnests the innermost elements, and has no value for a single subscript.
//! A table's list of lists has no counterpart there, and keeps DataFusion's meaning.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use shoal_core::ErrorKind;

use crate::error::wrap_error;

const SUBSCRIPT: &str = "array_element";
const FUNCTIONS_OF_ELEMENTS: &str = "array_element array_compact array_has_all array_has_any \
    array_position array_positions array_remove_all array_replace_all array_slice";

pub(crate) fn check_dimensions(plan: &LogicalPlan) -> Result<()> {
    if !creates_dimensions(plan)? {
        return Ok(());
    }
    let check_operator = |plan: &LogicalPlan| {
        if let LogicalPlan::Unnest(unnest) = plan {
            for column in &unnest.exec_columns {
                check_operand("unnest", &Expr::Column(column.clone()), plan)?;
            }
        }
        plan.apply_expressions(|expr| check_calls(expr, false, plan))
    };
    plan.apply_with_subqueries(check_operator).map(drop)
}

/// Returns whether `plan` makes an array of arrays.
fn creates_dimensions(plan: &LogicalPlan) -> Result<bool> {
    let outcome = plan.apply_with_subqueries(|plan| {
        let is_constructor = |expr: &Expr| {
            let element = match expr {
                Expr::ScalarFunction(call) if call.name() == "make_array" => call.args.first(),
                Expr::AggregateFunction(call) if call.func.name() == "array_agg" => {
                    call.params.args.first()
                }
                Expr::WindowFunction(call) if call.fun.name() == "array_agg" => {
                    call.params.args.first()
                }
                _ => None,
            };
            let data_type = element.and_then(|it| it.get_type(&merge_schema(&plan.inputs())).ok());
            Ok(match data_type {
                Some(DataType::List(_)) => TreeNodeRecursion::Stop,
                _ => TreeNodeRecursion::Continue,
            })
        };
        plan.apply_expressions(|expr| expr.apply(is_constructor))
    })?;
    Ok(outcome == TreeNodeRecursion::Stop)
}

fn check_calls(expr: &Expr, is_subscripted: bool, plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
    let Expr::ScalarFunction(call) = expr else {
        return expr.apply_children(|child| check_calls(child, false, plan));
    };
    let is_subscript = call.name() == SUBSCRIPT;
    if FUNCTIONS_OF_ELEMENTS.split(' ').any(|name| name == call.name())
        && !(is_subscript && is_subscripted)
        && let Some(array) = call.args.first()
    {
        check_operand(call.name(), array, plan)?;
    }
    expr.apply_children(|child| check_calls(child, is_subscript, plan))
}

fn check_operand(function_name: &str, array: &Expr, plan: &LogicalPlan) -> Result<()> {
    // The elements of an Iceberg column have a field ID.
    if let Ok(DataType::List(element)) = array.get_type(&merge_schema(&plan.inputs()))
        && element.data_type().is_list()
        && element.metadata().is_empty()
    {
        let message = format!("{function_name} of a multidimensional array is not supported");
        return Err(wrap_error(ErrorKind::Unsupported, message));
    }
    Ok(())
}
