//! Null tests and comparisons of structs, which are PostgreSQL's rows.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, lit, when};
use itertools::Itertools;

use super::types::Operand;
use super::{Binder, call_builtin};
use crate::kernels::lists;

impl Binder {
    /// Converts the fields at each position so that they can be compared. Returns `None` unless all
    /// `operands` are structs with the same number of fields, and their types differ.
    pub(super) fn unify_fields(&self, operands: &[Operand]) -> Result<Option<Vec<Expr>>> {
        let rows: Option<Vec<_>> = operands.iter().map(list_fields).collect();
        let Some(rows) = rows.filter(|rows| {
            rows.iter().map(Vec::len).all_equal()
                && !operands.iter().map(|it| &it.data_type).all_equal()
        }) else {
            return Ok(None);
        };
        let unify_column = |index: usize| {
            self.unify_for_comparison(rows.iter().map(|row| row[index].clone()).collect())
        };
        let columns: Vec<_> = (0..rows[0].len()).map(unify_column).try_collect()?;
        let rows = operands.iter().enumerate().map(|(index, operand)| {
            let row = call_builtin("struct", columns.iter().map(|it| it[index].clone()).collect());
            match get_constructor_arguments(&operand.expr) {
                Some(_) => Ok(row),
                None => when(operand.expr.clone().is_not_null(), row).end(),
            }
        });
        rows.try_collect().map(Some)
    }
}

/// A row is NULL only if all of its fields are, and is not NULL only if none of them is.
pub(super) fn bind_null_test(value: Expr, is_negated: bool, schema: &DFSchema) -> Result<Expr> {
    match (value.get_type(schema), is_negated) {
        (Ok(DataType::Struct(fields)), _) => {
            let expected_count = if is_negated { fields.len() as i32 } else { 0 };
            Ok(lists::COUNT_FIELDS.call([value], &DataType::Int32)?.eq(lit(expected_count)))
        }
        (_, true) => Ok(value.is_not_null()),
        (_, false) => Ok(value.is_null()),
    }
}

fn list_fields(row: &Operand) -> Option<Vec<Operand>> {
    let DataType::Struct(fields) = &row.data_type else { return None };
    let arguments = get_constructor_arguments(&row.expr);
    let operands = fields.iter().enumerate().map(|(index, field)| {
        let expr = match arguments {
            Some(arguments) => arguments[index].clone(),
            None => call_builtin("get_field", vec![row.expr.clone(), lit(field.name())]),
        };
        Operand { expr, data_type: field.data_type().clone() }
    });
    Some(operands.collect())
}

fn get_constructor_arguments(row: &Expr) -> Option<&[Expr]> {
    match row {
        Expr::Alias(alias) => get_constructor_arguments(&alias.expr),
        Expr::ScalarFunction(call) if call.name() == "struct" => Some(&call.args),
        _ => None,
    }
}
