//! Restores the sign of a zero that is a group's key.
//!
//! DataFusion turns `-0.0` into `0.0` to group them together. PostgreSQL returns one of the group's
//! own values, so here a key is `-0.0` if all of them are.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::bool_and;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, LogicalPlan, Projection, ident, lit};

use super::relations::list_columns;
use crate::kernels::floats;

/// Rewrites `plan` if it is an aggregate or a `DISTINCT` with a float key.
pub(super) fn restore_signed_zeros(plan: LogicalPlan) -> Result<LogicalPlan> {
    let fields = plan.schema().fields();
    if !fields.iter().any(|it| it.data_type().is_floating()) {
        return Ok(plan);
    }
    let (input, keys, mut aggregates) = match &plan {
        LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) => {
            (input, group_expr.clone(), aggr_expr.clone())
        }
        LogicalPlan::Distinct(Distinct::All(input)) => (input, list_columns(input), Vec::new()),
        _ => return Ok(plan),
    };
    let (mut columns, aggregate_count) = (list_columns(&plan), aggregates.len());
    for (index, key) in grouping_set_to_exprlist(&keys)?.into_iter().enumerate() {
        let (qualifier, field) = plan.schema().qualified_field(index);
        if field.data_type().is_floating() {
            let name = format!("negative#{index}");
            let is_negative = floats::HAS_SIGN.call([key.clone().unalias()], &DataType::Boolean)?;
            aggregates.push(bool_and(is_negative).alias(&name));
            let arguments: [Expr; 2] = [columns[index].clone(), ident(name)];
            let value = floats::SIGN_ZERO.call(arguments, field.data_type())?;
            columns[index] = value.alias_qualified(qualifier.cloned(), field.name());
        }
    }
    if aggregates.len() == aggregate_count {
        return Ok(plan);
    }
    // The analyser removes this column from an aggregate that calls `grouping`.
    let is_grouping = |call: &Expr| matches!(call.clone().unalias(), Expr::AggregateFunction(it) if it.func.name() == "grouping");
    let id_name = Aggregate::INTERNAL_GROUPING_ID;
    if aggregates.iter().any(is_grouping)
        && let Some(column) = columns.iter_mut().find(|column| **column == ident(id_name))
    {
        *column = lit(0_u8).alias(id_name);
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(input), keys, aggregates)?);
    Projection::try_new(columns, Arc::new(grouped)).map(LogicalPlan::Projection)
}
