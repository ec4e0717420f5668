//! The *domain* of a subquery: the distinct values that the outer rows give its parameters.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use super::{NAME_PREFIX, Unnester, create_unsupported_error};
use crate::optimize::plans::{convert_columns, create_projection, name_expression};
use shoal_functions::floats::contains_floats;
use shoal_functions::lists::ENCODE_KEY;

/// The columns by which a row states the parameter values that it was computed for.
#[derive(Clone)]
pub(super) struct Bindings {
    /// The result of [`encode_key`] for `values`.
    pub(super) key: Column,
    pub(super) values: Vec<Column>,
}

/// Returns a key that is equal exactly if all of `values` are identical.
///
/// `IS NOT DISTINCT FROM` would confuse `0.0` with `-0.0`, and a hash join cannot mix it with `=`.
pub(super) fn encode_key(values: Vec<Expr>) -> Result<Expr> {
    ENCODE_KEY.call(values, &DataType::Binary)
}

/// Returns the distinct values of `columns` in `outer_rows`, under new names.
pub(super) fn create_domain(
    outer_rows: &LogicalPlan,
    columns: &[Column],
    unnester: &Unnester,
) -> Result<(LogicalPlan, Bindings)> {
    if reads_work_table(outer_rows)? {
        let construct = "this kind of correlated subquery in the recursive term of a WITH query";
        return Err(create_unsupported_error(construct));
    }
    let key = unnester.create_column();
    let values: Vec<_> = columns.iter().map(|_| unnester.create_column()).collect();
    let mut exprs = vec![name_expression(encode_key(convert_columns(columns))?, key.clone())];
    let (mut group_keys, mut calls) = (vec![Expr::Column(key.clone())], Vec::new());
    for (column, value) in columns.iter().zip(&values) {
        exprs.push(name_expression(Expr::Column(column.clone()), value.clone()));
        let data_type = outer_rows.schema().qualified_field_from_column(column)?.1.data_type();
        // Grouping drops the sign of a zero.
        if contains_floats(data_type) {
            calls.push(select_value(value));
        } else {
            group_keys.push(Expr::Column(value.clone()));
        }
    }
    let input = Arc::new(create_projection(outer_rows.clone(), exprs)?);
    let domain = LogicalPlan::Aggregate(Aggregate::try_new(input, group_keys, calls)?);
    Ok((domain, Bindings { key, values }))
}

/// Returns whether `call` is an aggregate of [`create_domain`]. Its group's values are identical, so
/// it does not depend on their order.
pub(super) fn is_domain_value(call: &Expr) -> bool {
    matches!(call, Expr::Alias(alias)
        if alias.name.starts_with(NAME_PREFIX) && *call == select_value(&Column::new_unqualified(&alias.name)))
}

fn select_value(column: &Column) -> Expr {
    first_value(Expr::Column(column.clone()), Vec::new()).alias(&column.name)
}

/// An iteration of a recursive query can read the rows of the previous one only once.
fn reads_work_table(plan: &LogicalPlan) -> Result<bool> {
    let outcome = plan.apply(|operator| {
        Ok(match operator {
            LogicalPlan::RecursiveQuery(_) => TreeNodeRecursion::Jump,
            _ if is_work_table(operator) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    })?;
    Ok(outcome == TreeNodeRecursion::Stop)
}

pub(super) fn is_work_table(operator: &LogicalPlan) -> bool {
    get_work_table_name(operator).is_some()
}

/// Returns the name of the recursive query whose previous iteration `operator` scans.
pub(super) fn get_work_table_name(operator: &LogicalPlan) -> Option<String> {
    let LogicalPlan::TableScan(scan) = operator else { return None };
    let table = source_as_provider(&scan.source).ok()?;
    Some(table.downcast_ref::<CteWorkTable>()?.name().to_owned())
}
