//! The types and values of `$n`.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Fills the `None`s of `types` from how `plan` uses each parameter. The first use decides.
pub(crate) fn infer_types(plan: &LogicalPlan, types: &mut [Option<DataType>]) -> Result<()> {
    let mut record_type = |expr: &Expr, data_type: &DataType| {
        if let Expr::Placeholder(placeholder) = expr
            && let Some(slot) = get_index(placeholder).and_then(|index| types.get_mut(index))
            && !data_type.is_null()
        {
            slot.get_or_insert_with(|| data_type.clone());
        }
    };
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            if matches!(node, LogicalPlan::Limit(_)) {
                record_type(expr, &DataType::Int64);
            }
            expr.apply(|expr| {
                match expr {
                    Expr::Cast(cast) => record_type(&cast.expr, cast.field.data_type()),
                    Expr::Placeholder(Placeholder { field: Some(field), .. }) => {
                        record_type(expr, field.data_type());
                    }
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(())
}

fn get_index(placeholder: &Placeholder) -> Option<usize> {
    placeholder.id.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}
