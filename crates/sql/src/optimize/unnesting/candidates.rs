//! Reduces the rows of a subquery that a join would pair with each outer row that they match.
//!
//! A semi join stops at the first match. A mark join and a null-aware join list all matches, and a
//! join on an inequality tests all pairs.

use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::{max, min};
use datafusion::logical_expr::{Aggregate, LogicalPlan, Operator};

use super::outer_rows::JoinInput;
use crate::optimize::plans::{list_columns, rename_columns};
use shoal_functions::floats;

/// Keeps the rows of `input` that can decide `value <operator> ANY (input)`, or `EXISTS`. Those are its
/// distinct rows or, for an ordering, one NULL and the extreme among those equal in all other columns.
pub(super) fn reduce_candidates(input: &mut JoinInput, operator: Operator) -> Result<()> {
    let schema = Arc::clone(input.plan.schema());
    let (compared_fields, other_fields) = schema.fields().split_at(input.columns.len());
    let is_read = |column| schema.has_column(column);
    let is_correlated = input.conditions.iter().flat_map(|it| it.column_refs()).any(is_read);
    // A condition could tell the zeros apart, which form one group.
    if compared_fields.is_empty() && !is_correlated
        || other_fields.iter().any(|field| floats::contains_floats(field.data_type()))
    {
        return Ok(());
    }
    let (mut keys, data_type) = (list_columns(&schema), schema.field(0).data_type());
    let extreme = match operator {
        _ if data_type.is_nested() || data_type.is_null() => None,
        Operator::Lt | Operator::LtEq => Some(max(keys[0].clone())),
        Operator::Gt | Operator::GtEq => Some(min(keys[0].clone())),
        _ => None,
    };
    if extreme.is_some() {
        keys[0] = keys[0].clone().is_null();
    }
    let rows = Arc::new(mem::take(&mut input.plan));
    let groups = Aggregate::try_new(rows, keys, Vec::from_iter(extreme))?;
    let mut columns = list_columns(&groups.schema);
    if !groups.aggr_expr.is_empty() {
        columns.swap_remove(0);
    }
    input.plan = rename_columns(LogicalPlan::Aggregate(groups), columns, &schema, &[])?;
    Ok(())
}
