//! Binds the operands of each kind of expression, and hands them to its [rule](crate::types).

mod accesses;
mod aggregates;
pub(super) mod functions;
pub(super) mod operators;
mod predicates;

use arrow::datatypes::Field;
use datafusion::common::Result;
use datafusion::logical_expr::expr::Exists;
use datafusion::logical_expr::{Expr, Operator, ident};
use datafusion::sql::sqlparser::ast::{
    self, CastKind, CeilFloorKind, DateTimeField, Expr as Syntax, TrimWhereField,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::deadline::check_deadline;
use shoal_functions::error::wrap_error;

use super::scope::FromItem;
use super::{Binder, OutputColumn};
use crate::dialects::Dialect;
use crate::parse::{COLLATIONS, fold_object_name};
use crate::types::{
    Bound, Kind, SqlType, check_type_size, create_unsupported_error, get_element_name,
};

const NO_UNIT: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);

impl Binder<'_> {
    pub(crate) fn bind_expr(&mut self, expr: &Syntax) -> Result<Bound> {
        check_deadline()?;
        let value = self.bind_dialect_expr(expr)?;
        if !matches!(expr, Syntax::Identifier(_) | Syntax::CompoundIdentifier(_)) {
            check_type_size(value.get_type())?;
        }
        Ok(value)
    }

    fn bind_dialect_expr(&mut self, expr: &Syntax) -> Result<Bound> {
        if self.template_arguments.is_some() {
            return self.bind_standard_expr(expr);
        }
        let value = match self.typer.dialect {
            Dialect::Postgres => self.bind_standard_expr(expr)?,
            Dialect::Trino if self.environment.is_in_definition => {
                return self.bind_trino_expr(expr);
            }
            Dialect::Trino => self.bind_trino_expr(expr)?,
            Dialect::Spark => self.bind_spark_expr(expr)?,
        };
        Ok(self.attach_spelling(expr, value))
    }

    /// Binds `expr` outside any query. It may name the `columns` of one row.
    pub(crate) fn bind_row_expr(&mut self, expr: &Syntax, columns: &[Field]) -> Result<Bound> {
        let columns = columns.iter().map(|it| {
            OutputColumn::new(it.name(), Bound::new(ident(it.name()), it.data_type().clone()))
        });
        self.get_scope_mut()
            .items
            .push(FromItem { columns: columns.collect(), ..FromItem::default() });
        self.bind_expr(expr)
    }

    /// Binds `expr`, which must be a boolean. `construct` names its use in errors.
    pub(crate) fn bind_condition(&mut self, expr: &Syntax, construct: &str) -> Result<Expr> {
        // `IS` distinguishes NULL from false, and so may the construct around an `OR`.
        let value = if matches!(construct, "IS" | "OR") {
            self.bind_expr(expr)?
        } else {
            self.bind_filter_operand(expr)?
        };
        self.expect_boolean(value, construct)
    }

    pub(super) fn expect_boolean(&self, value: Bound, construct: &str) -> Result<Expr> {
        if !matches!(value.get_kind(), Kind::Boolean | Kind::Unknown) {
            let message = format!(
                "the argument of {construct} must have type boolean, not {}",
                value.sql_type
            );
            return Err(wrap_error(ErrorKind::TypeMismatch, message));
        }
        Ok(self.typer.coerce(value, &SqlType::BOOLEAN)?.expr)
    }

    pub(super) fn bind_exprs<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Syntax>,
    ) -> Result<Vec<Bound>> {
        exprs.into_iter().map(|expr| self.bind_expr(expr)).collect()
    }

    /// Gives the outermost node of `expr` the meaning that it has in PostgreSQL.
    pub(super) fn bind_standard_expr(&mut self, expr: &Syntax) -> Result<Bound> {
        match expr {
            Syntax::Value(literal) => self.typer.bind_literal(&literal.value),
            Syntax::Identifier(name) => self.bind_identifier(name),
            Syntax::CompoundIdentifier(parts) => self.bind_name(parts),
            Syntax::QualifiedWildcard(name, _) => self.bind_whole_row(name),
            Syntax::CompoundFieldAccess { root, access_chain } => {
                self.bind_accesses(root, access_chain)
            }
            Syntax::Nested(inner) => self.bind_expr(inner),
            Syntax::Collate { expr, collation } => match fold_object_name(collation).pop() {
                Some(name) if COLLATIONS.contains(&name.as_str()) => self.bind_expr(expr),
                _ => Err(create_unsupported_error(format!("collation {collation}"))),
            },
            Syntax::TypedString(literal) => self.typer.bind_named_cast(
                self.typer.bind_literal(&literal.value.value)?,
                &literal.data_type,
                false,
            ),
            Syntax::Interval(interval) => self.bind_interval(interval),
            Syntax::Cast { kind, expr, data_type, format: None } => self.bind_cast_syntax(
                expr,
                data_type,
                matches!(kind, CastKind::TryCast | CastKind::SafeCast),
            ),
            Syntax::UnaryOp { op, expr } => self.bind_unary_operator(*op, expr),
            Syntax::BinaryOp { left, op, right } => self.bind_binary_syntax(left, op, right),
            Syntax::Case { operand, conditions, else_result, .. } => {
                self.bind_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Syntax::Array(array) => self.bind_call_syntax("make_array", &array.elem),
            Syntax::Subquery(query) => self.bind_scalar_subquery(query).map(|it| it.value),
            _ if let Some(fields) = self.bind_row_fields(expr)? => {
                self.bind_scalar_call("struct", fields)
            }
            Syntax::Function(call) => self.bind_function(call),
            Syntax::AtTimeZone { timestamp, time_zone } => {
                self.bind_call_syntax("timezone", [&**time_zone, timestamp])
            }
            Syntax::Extract { field, expr, .. } => {
                let field = Bound::from_value(field.to_string().trim_matches('\'').into());
                let value = self.bind_expr(expr)?;
                self.bind_scalar_call("$extract", vec![field, value])
            }
            Syntax::Ceil { expr, field } if *field == NO_UNIT => {
                self.bind_call_syntax("ceil", [&**expr])
            }
            Syntax::Floor { expr, field } if *field == NO_UNIT => {
                self.bind_call_syntax("floor", [&**expr])
            }
            Syntax::Position { expr, r#in } => self.bind_call_syntax("strpos", [&**r#in, expr]),
            Syntax::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let first_position = Syntax::value(ast::Value::Number("1".to_owned(), false));
                let start = substring_from.as_deref().unwrap_or(&first_position);
                let arguments = [&**expr, start].into_iter().chain(substring_for.as_deref());
                self.bind_call_syntax(if *shorthand { "substr" } else { "substring" }, arguments)
            }
            Syntax::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                let arguments =
                    [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref());
                self.bind_call_syntax("overlay", arguments)
            }
            Syntax::Trim { expr, trim_where, trim_what, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                let characters =
                    trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.bind_call_syntax(name, [&**expr].into_iter().chain(characters))
            }
            _ => self.bind_predicate(expr).map(Bound::from_condition),
        }
    }

    fn bind_predicate(&mut self, expr: &Syntax) -> Result<Expr> {
        match expr {
            Syntax::IsNull(operand) | Syntax::IsNotNull(operand) => {
                let value = self.bind_expr(operand)?;
                self.typer.bind_null_test(value, matches!(expr, Syntax::IsNotNull(_)))
            }
            Syntax::IsTrue(operand) => self.bind_condition(operand, "IS").map(Expr::is_true),
            Syntax::IsNotTrue(operand) => self.bind_condition(operand, "IS").map(Expr::is_not_true),
            Syntax::IsFalse(operand) => self.bind_condition(operand, "IS").map(Expr::is_false),
            Syntax::IsNotFalse(operand) => {
                self.bind_condition(operand, "IS").map(Expr::is_not_false)
            }
            Syntax::IsUnknown(operand) => self.bind_condition(operand, "IS").map(Expr::is_null),
            Syntax::IsNotUnknown(operand) => {
                self.bind_condition(operand, "IS").map(Expr::is_not_null)
            }
            Syntax::IsDistinctFrom(left, right) => {
                self.bind_comparison_syntax(left, Operator::IsDistinctFrom, right)
            }
            Syntax::IsNotDistinctFrom(left, right) => {
                self.bind_comparison_syntax(left, Operator::IsNotDistinctFrom, right)
            }
            Syntax::Between { expr, negated, low, high } => {
                self.bind_between(expr, low, high).map(|it| negate_if(*negated, it))
            }
            Syntax::InList { expr, list, negated } => self.bind_in_list(expr, list, *negated),
            Syntax::InSubquery { expr, subquery, negated: false } => {
                self.bind_quantified_subquery(expr, Operator::Eq, subquery, false)
            }
            Syntax::InSubquery { expr, subquery, .. } => {
                self.bind_quantified_subquery(expr, Operator::NotEq, subquery, true)
            }
            Syntax::AnyOp { left, compare_op, right, .. } => {
                self.bind_quantifier(left, &compare_op.to_string(), right, false)
            }
            Syntax::AllOp { left, compare_op, right } => {
                self.bind_quantifier(left, &compare_op.to_string(), right, true)
            }
            Syntax::Exists { subquery, negated } => Ok(Expr::Exists(Exists::new(
                self.bind_subquery(subquery)?.into_subquery(),
                *negated,
            ))),
            Syntax::Like { negated, any, expr: text, pattern, escape_char }
            | Syntax::ILike { negated, any, expr: text, pattern, escape_char } => {
                let suffix = if matches!(expr, Syntax::ILike { .. }) { "*" } else { "" };
                let operator = format!("{}~~{suffix}", if *negated { "!" } else { "" });
                self.bind_like(text, &operator, pattern, escape_char.as_deref(), *any)
            }
            Syntax::SimilarTo { negated, expr, pattern, escape_char } => {
                let text = self.bind_expr(expr)?;
                let pattern = self.bind_call_syntax(
                    "$translate_similar",
                    [&**pattern].into_iter().chain(escape_char.as_deref()),
                )?;
                Ok(self.typer.bind_match(if *negated { "!~" } else { "~" }, [text, pattern])?.expr)
            }
            _ => Err(create_unsupported_error(format!("the expression {expr}"))),
        }
    }

    fn bind_cast_syntax(
        &mut self,
        operand: &Syntax,
        name: &ast::DataType,
        is_try: bool,
    ) -> Result<Bound> {
        let mut inner = operand;
        while let Syntax::Nested(nested) = inner {
            inner = nested;
        }
        if let Syntax::Cast { expr, data_type: ast::DataType::Bit(length), .. } = inner
            && !is_try
        {
            let value = self.bind_expr(expr)?;
            return self.typer.bind_cast_through_bits(value, length.unwrap_or(1), name);
        }
        let value = match (operand, get_element_name(name)) {
            // Each element is cast on its own, and not first to the type that all have in common.
            (Syntax::Array(array), Some(element_name)) if !is_try => {
                let elements = array
                    .elem
                    .iter()
                    .map(|it| self.bind_cast_syntax(it, element_name, false))
                    .try_collect()?;
                self.typer.bind_array(elements)?
            }
            _ => self.bind_expr(operand)?,
        };
        self.typer.bind_named_cast(value, name, is_try)
    }

    /// A unit after the literal also truncates the value, so it is accepted only after a whole number.
    fn bind_interval(&mut self, interval: &ast::Interval) -> Result<Bound> {
        let amount =
            interval.leading_field.as_ref().map(|_| interval.value.to_string()).unwrap_or_default();
        let amount = amount.trim_matches(['\'', ' ']);
        let text = match (&interval.leading_field, &interval.last_field, interval.leading_precision)
        {
            (None, ..) => self.bind_expr(&interval.value)?,
            (Some(unit), None, None)
                if amount.parse::<i64>().is_ok()
                    || unit.to_string().starts_with("SECOND") && amount.parse::<f64>().is_ok() =>
            {
                Bound::from_value(format!("{amount} {unit}").into())
            }
            _ => return Err(create_unsupported_error(format!("the unit in {interval}"))),
        };
        self.typer.bind_named_cast(
            text,
            &ast::DataType::Interval { fields: None, precision: None },
            false,
        )
    }

    fn bind_case(
        &mut self,
        subject: Option<&Syntax>,
        branches: &[ast::CaseWhen],
        default: Option<&Syntax>,
    ) -> Result<Bound> {
        let subject = subject.map(|it| self.bind_expr(it)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for branch in branches {
            let condition = self.bind_expr(&branch.condition)?;
            conditions.push(match &subject {
                // The comparison decides the type of a parameter before the result uses it.
                Some(subject) if matches!(condition.expr, Expr::Placeholder(_)) => {
                    self.typer.convert_like(condition, &subject.sql_type)?
                }
                Some(_) => condition,
                None => Bound::from_condition(self.expect_boolean(condition, "WHEN")?),
            });
            results.push(self.bind_expr(&branch.result)?);
        }
        results.extend(self.bind_exprs(default)?);
        self.typer.bind_case(subject, conditions, results)
    }

    pub(super) fn bind_scalar_subquery(&mut self, query: &ast::Query) -> Result<OutputColumn> {
        let query = self.bind_subquery(query)?;
        let [column] = &query.columns[..] else {
            return Err(wrap_error(ErrorKind::Syntax, "the subquery must return only one column"));
        };
        let mut column = column.clone();
        column.value.expr = Expr::ScalarSubquery(query.into_subquery());
        Ok(column)
    }
}

fn negate_if(is_negated: bool, test: Expr) -> Expr {
    if is_negated { !test } else { test }
}

pub(super) fn skip_parentheses(mut expr: &Syntax) -> &Syntax {
    while let Syntax::Nested(inner) = expr {
        expr = inner;
    }
    expr
}
