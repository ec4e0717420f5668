//! Null tests, comparisons and conversions of structs, which are PostgreSQL's rows.

use arrow::datatypes::{DataType, Fields};
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit, when};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::types::{Category, Operand, TEXT};
use super::{Binder, call_builtin};
use crate::error::wrap_error;
use crate::kernels::{lists, strings};
use crate::syntax::{ROW_OPERATORS, expand_field_comparisons};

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

    /// Converts `row` to a struct with the fields `targets`. A row constructor has no names of its own.
    pub(super) fn convert_struct(&self, row: Operand, targets: &Fields) -> Result<Expr> {
        let (target, values) =
            (DataType::Struct(targets.clone()), list_fields(&row).unwrap_or_default());
        let is_unnamed = matches!(&row.data_type, DataType::Struct(fields) if has_no_names(fields));
        if !is_unnamed || values.len() != targets.len() {
            check_field_names(&row.data_type, &target)?;
        }
        let is_simple = values.iter().zip(targets).all(|(value, field)| {
            value.data_type == *field.data_type()
                || value.get_category() != Category::Other
                    && value.get_category() == Category::from_type(field.data_type())
        });
        if is_simple && is_unnamed == has_no_names(targets) {
            return Ok(cast(row.expr, target));
        }
        let mut arguments = Vec::new();
        for (value, field) in values.into_iter().zip(targets) {
            arguments.extend([lit(field.name()), self.convert(value, field.data_type())?]);
        }
        Ok(cast(
            when(row.expr.is_not_null(), call_builtin("named_struct", arguments)).end()?,
            target,
        ))
    }

    /// Returns the text of `row`, such as `(1,"a b",)`.
    pub(super) fn format_row(&self, row: Operand) -> Result<Expr> {
        let mut parts = vec![lit("(")];
        for (index, field) in list_fields(&row).unwrap_or_default().into_iter().enumerate() {
            parts.extend((index > 0).then(|| lit(",")));
            parts.push(strings::QUOTE_FIELD.call([self.convert_to_output_text(field)?], &TEXT)?);
        }
        parts.push(lit(")"));
        let text = call_builtin("concat", parts);
        match get_constructor_arguments(&row.expr) {
            Some(_) => Ok(text),
            None => when(row.expr.is_not_null(), text).end(),
        }
    }

    /// Binds [`markers::ROW_COMPARISON`](super::markers::ROW_COMPARISON).
    pub(super) fn bind_row_comparison(
        &self,
        rows: [&Expr; 2],
        symbol: &str,
        schema: &DFSchema,
    ) -> Result<Expr> {
        let [left, right] = rows.map(|row| get_constructor_arguments(row).unwrap_or_default());
        let compare = |index: usize, op| {
            let (left, right) = (left[index].clone(), right[index].clone());
            match self.plan_binary_op(RawBinaryExpr { op, left, right }, schema)? {
                PlannerResult::Planned(test) => Ok(test),
                PlannerResult::Original(_) => internal_err!("a comparison was not bound"),
            }
        };
        let join = |left: Result<Expr>, connective, right: Result<Expr>| {
            Ok(if connective == BinaryOperator::And { left?.and(right?) } else { left?.or(right?) })
        };
        match ROW_OPERATORS.iter().find(|operator| operator.to_string() == symbol) {
            Some(operator) if left.len() == right.len() && !left.is_empty() => {
                expand_field_comparisons(0..left.len(), operator, &compare, &join)
            }
            _ => Err(wrap_error(
                ErrorKind::Syntax,
                "the compared rows have unequal numbers of fields",
            )),
        }
    }
}

/// Returns whether `fields` are those of a row constructor.
pub(super) fn has_no_names(fields: &Fields) -> bool {
    fields.iter().enumerate().all(|(index, field)| *field.name() == format!("c{index}"))
}

/// Returns `row` with the field names of a row constructor, if its own conflict with those of `target`.
pub(super) fn remove_field_names(row: &Operand, target: &DataType) -> Result<Option<Expr>> {
    let (DataType::Struct(targets), Some(values)) = (target, list_fields(row)) else {
        return Ok(None);
    };
    if has_no_names(targets)
        || values.len() != targets.len()
        || check_field_names(&row.data_type, target).is_ok()
    {
        return Ok(None);
    }
    let values = values.into_iter().zip(targets).map(|(value, field)| {
        Ok(remove_field_names(&value, field.data_type())?.unwrap_or(value.expr))
    });
    let unnamed = call_builtin("struct", values.collect::<Result<_>>()?);
    when(row.expr.clone().is_not_null(), unnamed).end().map(Some)
}

/// Refuses to convert between structs whose fields have other names, at any depth. DataFusion would
/// match them by name and fill in NULL. In PostgreSQL each row keeps its names, which a column can't.
pub(super) fn check_field_names(source: &DataType, target: &DataType) -> Result<()> {
    match (source, target) {
        (DataType::Struct(sources), DataType::Struct(targets)) => {
            let [left, right] =
                [sources, targets].map(|it| it.iter().map(|field| field.name()).collect_vec());
            if left != right {
                let message = format!(
                    "combining rows with the fields {left:?} and {right:?} is not supported; give the \
                     fields the same names and order"
                );
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
            let mut pairs = sources.iter().zip(targets);
            pairs.try_for_each(|(left, right)| {
                check_field_names(left.data_type(), right.data_type())
            })
        }
        (DataType::List(element), other) | (other, DataType::List(element)) => {
            let other = if let DataType::List(field) = other { field.data_type() } else { other };
            check_field_names(element.data_type(), other)
        }
        (DataType::Map(left, _), DataType::Map(right, _)) => {
            match (left.data_type(), right.data_type()) {
                (DataType::Struct(left), DataType::Struct(right)) => {
                    check_field_names(left[1].data_type(), right[1].data_type())
                }
                _ => Ok(()),
            }
        }
        _ => Ok(()),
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
