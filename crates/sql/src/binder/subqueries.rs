//! Comparisons of a value or a row with a subquery.

use std::sync::Arc;

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::relations::list_columns;
use super::types::Operand;
use super::{Binder, call_builtin};
use crate::error::wrap_error;
use crate::kernels::lists::parse_comparison;

impl Binder {
    /// Converts `values` and the columns of `subquery` so that they can be compared in pairs.
    pub(super) fn unify_with_subquery(
        &self,
        values: &mut [Expr],
        subquery: &mut Subquery,
        schema: &DFSchema,
    ) -> Result<()> {
        let mut columns = list_compared_columns(subquery, values.len())?;
        for (value, column) in values.iter_mut().zip(&mut columns) {
            let operands = vec![
                Operand::new(value.clone(), schema)?,
                Operand::new(column.clone(), subquery.subquery.schema())?,
            ];
            (*value, *column) = self
                .unify_for_comparison(operands)?
                .into_iter()
                .collect_tuple()
                .unwrap_or_default();
        }
        if columns != list_columns(&subquery.subquery) {
            replace_select_list(subquery, columns)?;
        }
        Ok(())
    }

    /// Binds `(fields) <test> (subquery)`, where `test` is `IN`, `NOT IN` or a comparison operator.
    pub(super) fn bind_row_subquery(
        &self,
        mut fields: Vec<Expr>,
        test: &str,
        mut subquery: Subquery,
        schema: &DFSchema,
    ) -> Result<Expr> {
        if let "IN" | "NOT IN" = test {
            self.unify_with_subquery(&mut fields, &mut subquery, schema)?;
            let row =
                if fields.len() == 1 { fields.remove(0) } else { call_builtin("struct", fields) };
            return Ok(Expr::InSubquery(InSubquery::new(Box::new(row), subquery, test != "IN")));
        }
        if test.ends_with("ANY") || test.ends_with("ALL") {
            let message =
                format!("comparing a row constructor by {test} (subquery) is not supported");
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
        let columns = list_compared_columns(&subquery, fields.len())?;
        replace_select_list(&mut subquery, vec![call_builtin("struct", columns)])?;
        // Unnesting evaluates the copies of the subquery once.
        let compare = |index: usize, operator| {
            let arguments = vec![Expr::ScalarSubquery(subquery.clone()), lit(format!("c{index}"))];
            let column = Operand::new(call_builtin("get_field", arguments), schema)?;
            self.bind_comparison(Operand::new(fields[index].clone(), schema)?, operator, column)
        };
        let (operator, last_index) = (parse_comparison(test)?, fields.len() - 1);
        (0..last_index).try_rfold(compare(last_index, operator)?, |rest, index| {
            use Operator::{Eq, Gt, Lt, LtEq, NotEq};
            Ok(match operator {
                Eq => compare(index, Eq)?.and(rest),
                NotEq => compare(index, NotEq)?.or(rest),
                Lt | LtEq => compare(index, Lt)?.or(compare(index, Eq)?.and(rest)),
                _ => compare(index, Gt)?.or(compare(index, Eq)?.and(rest)),
            })
        })
    }
}

/// Gives each outer column in the select list of `plan` its own name, unless that is in use.
/// DataFusion calls it `outer_ref(…)`.
pub(super) fn name_outer_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !plan.schema().fields().iter().any(|field| field.name().starts_with("outer_ref(")) {
        return Ok(plan);
    }
    let mut columns = plan.schema().columns();
    for reference in plan.all_out_ref_exprs() {
        let generated_name = reference.schema_name().to_string();
        if let Expr::OuterReferenceColumn(_, outer) = reference
            && columns.iter().all(|column| column.name != outer.name)
            && let Some(column) = columns.iter_mut().find(|column| column.name == generated_name)
        {
            column.name = outer.name;
        }
    }
    if columns == plan.schema().columns() {
        return Ok(plan);
    }
    let exprs = list_columns(&plan).into_iter().zip(columns);
    let exprs = exprs.map(|(expr, column)| expr.alias_qualified(column.relation, column.name));
    LogicalPlanBuilder::from(plan).project(exprs)?.build()
}

fn list_compared_columns(subquery: &Subquery, value_count: usize) -> Result<Vec<Expr>> {
    let columns = list_columns(&subquery.subquery);
    if columns.len() != value_count || columns.is_empty() {
        let message = format!(
            "cannot compare {value_count} values with a subquery of {} columns",
            columns.len()
        );
        return Err(wrap_error(ErrorKind::Syntax, message));
    }
    Ok(columns)
}

fn replace_select_list(subquery: &mut Subquery, exprs: Vec<Expr>) -> Result<()> {
    let builder = LogicalPlanBuilder::from(Arc::clone(&subquery.subquery));
    subquery.subquery = Arc::new(builder.project(exprs)?.build()?);
    Ok(())
}
