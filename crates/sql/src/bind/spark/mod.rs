//! The expressions of Spark.
//!
//! The same text often has another meaning in PostgreSQL. So a construct is accepted only if it is
//! listed here as equivalent or has a rule of its own, and any other is refused.

mod functions;
mod math;
mod operands;
mod operators;

use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, ExactNumberInfo,
    Expr, Ident, Interval, Subscript, TimezoneInfo, TypedString, UnaryOperator, Value,
};

use self::operands::OperandRule;
pub(super) use self::operands::PendingOperands;
use super::Binder;
use crate::dialects::Dialect::Spark;
use crate::types::{Bound, Kind, SqlType};

impl Binder<'_> {
    /// Gives the outermost node of `expr` the meaning that it has in Spark.
    fn translate_expr(&mut self, expr: &Expr) -> Result<Bound> {
        use DateTimeField::{Day, Hour, Minute, Month, NoDateTime, Quarter, Week, Year};
        let create_refusal = || Spark.wrap_refusal(format!("`{expr}`"));
        let mut rules: Vec<(&Expr, OperandRule)> = Vec::new();
        match expr {
            Expr::Identifier(_)
            | Expr::Nested(_)
            | Expr::Exists { .. }
            | Expr::Subquery(_)
            | Expr::IsTrue(_)
            | Expr::IsNotTrue(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsNull(_)
            | Expr::IsNotNull(_)
            | Expr::UnaryOp { op: UnaryOperator::Not | UnaryOperator::Plus, .. }
            | Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => {}
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } => {
                let value = self.bind_expr(operand)?;
                return self.typer.bind_sign(Operator::Minus, value);
            }

            Expr::CompoundIdentifier(parts) => return self.translate_name(parts),
            Expr::BinaryOp { left, op, right } => {
                let (left, right) = (self.bind_expr(left)?, self.bind_expr(right)?);
                return self.translate_operator(left, op, right);
            }
            Expr::Between { expr: operand, low, high, .. } => {
                rules = list_comparison_rules(operand, [&**low, high])
            }
            Expr::InList { expr: operand, list, .. } => {
                rules = list_comparison_rules(operand, list)
            }
            Expr::Case { operand, conditions, .. } => {
                let tests = conditions.iter().map(|branch| &branch.condition);
                rules = match operand {
                    Some(operand) => list_comparison_rules(operand, tests),
                    None => tests.flat_map(list_condition_rules).collect(),
                };
            }
            Expr::InSubquery { expr: operand, .. } => rules.push((operand, OperandRule::Compared)),
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                rules.extend([&**left, right].map(|it| (it, OperandRule::Compared)));
            }
            // An invalid escape is an error in Spark.
            Expr::Like { any: false, pattern, escape_char, .. }
                if escape_char.is_some()
                    || get_string(pattern).is_some_and(|it| !it.contains('\\')) => {}
            // Spark's arrays start at 0.
            Expr::CompoundFieldAccess { access_chain, .. }
                if access_chain.iter().all(is_access_by_name) => {}
            Expr::Ceil { expr: operand, field: CeilFloorKind::DateTimeField(NoDateTime) }
            | Expr::Floor { expr: operand, field: CeilFloorKind::DateTimeField(NoDateTime) } => {
                rules.push((operand, OperandRule::NonInteger("ceil or floor")));
            }
            // A negative start counts from the end.
            Expr::Substring { substring_from: Some(start), substring_for: length, .. }
                if get_count(start) > Some(0)
                    && length.as_deref().is_none_or(|it| get_count(it).is_some()) => {}
            Expr::Trim { trim_characters: None, .. } => {}
            Expr::Extract {
                field: Year | Quarter | Month | Week(None) | Day | Hour | Minute,
                ..
            } => {
                let value = self.bind_standard_expr(expr)?;
                return self.typer.bind_cast(value, &SqlType::BIGINT);
            }
            Expr::Interval(interval) => {
                let text = format_interval(interval).ok_or_else(create_refusal)?;
                return self.typer.bind_cast(Bound::from_value(text.into()), &SqlType::INTERVAL);
            }
            // The engines' `TRY_CAST`s differ in which texts they accept.
            Expr::Cast {
                expr: operand,
                data_type,
                kind: CastKind::Cast | CastKind::DoubleColon,
                format: None,
            } => {
                let target = translate_type(data_type).ok_or_else(create_refusal)?;
                let value = self.bind_expr(operand)?;
                let value = self.prepare_cast_operand(
                    value,
                    &SqlType::new(self.typer.resolve_type_name(&target)?),
                )?;
                return self.typer.bind_named_cast(value, &target, false);
            }
            Expr::TypedString(literal) => {
                let data_type = translate_type(&literal.data_type)
                    .filter(|it| matches!(it, DataType::Date | DataType::Timestamp(..)))
                    .ok_or_else(create_refusal)?;
                return self.bind_standard_expr(&Expr::TypedString(TypedString {
                    data_type,
                    ..literal.clone()
                }));
            }
            Expr::Value(literal) => match &literal.value {
                Value::Number(digits, _) if digits.contains(['e', 'E']) => {
                    return self
                        .typer
                        .bind_cast(Bound::from_value(digits.as_str().into()), &SqlType::DOUBLE);
                }
                Value::Number(_, false)
                | Value::SingleQuotedString(_)
                | Value::Boolean(_)
                | Value::Null => {}
                _ => return Err(create_refusal()),
            },
            Expr::Function(call) => return self.translate_call(expr, call),
            _ => return Err(create_refusal()),
        }
        self.run_with_rules(&rules, |binder| binder.bind_standard_expr(expr))
    }

    /// The names are in lower case, so none can be a map's key.
    fn translate_name(&mut self, parts: &[Ident]) -> Result<Bound> {
        let (column, part_count) = self.resolve_name(parts)?;
        parts[part_count..].iter().try_fold(column, |value, name| match value.get_kind() {
            Kind::Map => Err(self.typer.dialect.wrap_refusal("a map key after a dot")),
            _ => self.typer.bind_field(value, &name.value),
        })
    }

    /// Binds `condition`, whose NULL has the effect of false.
    pub(super) fn bind_filter_operand(&mut self, condition: &Expr) -> Result<Bound> {
        let rules =
            if self.typer.dialect == Spark { list_condition_rules(condition) } else { Vec::new() };
        self.run_with_rules(&rules, |binder| binder.bind_expr(condition))
    }
}

/// Returns the rules of a construct that compares `subject` with each of `values`.
fn list_comparison_rules<'a>(
    subject: &'a Expr,
    values: impl IntoIterator<Item = &'a Expr>,
) -> Vec<(&'a Expr, OperandRule)> {
    let values = values.into_iter().filter(|value| !matches!(value, Expr::Value(_)));
    values.chain([subject]).map(|value| (value, OperandRule::Compared)).collect()
}

/// Returns a rule for each `IN` with a subquery whose NULL has the effect of false in `condition`.
fn list_condition_rules(condition: &Expr) -> Vec<(&Expr, OperandRule)> {
    let (mut pending, mut rules) = (vec![(condition, false)], Vec::new());
    while let Some((expr, is_negated)) = pending.pop() {
        match expr {
            Expr::InSubquery { .. } => rules.push((expr, OperandRule::Condition)),
            Expr::Nested(operand) => pending.push((operand, is_negated)),
            _ if is_negated => {}
            Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => {
                pending.push((operand, true))
            }
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                pending.extend([(&**left, false), (right, false)]);
            }
            _ => {}
        }
    }
    rules
}

fn translate_type(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match data_type {
        Boolean
        | SmallInt(None)
        | Int(None)
        | Integer(None)
        | BigInt(None)
        | Date
        | Decimal(ExactNumberInfo::Precision(_) | ExactNumberInfo::PrecisionAndScale(..)) => {
            data_type.clone()
        }
        Double(ExactNumberInfo::None) | DoublePrecision => DoublePrecision,
        String(None) => Text,
        Timestamp(None, TimezoneInfo::None) => Timestamp(None, TimezoneInfo::WithTimeZone),
        _ => return None,
    })
}

/// Returns the text of `interval` if it is a whole number of one unit.
fn format_interval(interval: &Interval) -> Option<String> {
    let value = get_string(&interval.value).map_or(interval.value.to_string(), String::from);
    let unit = interval.leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
    let text = format!("{value} {unit}").trim().to_lowercase();
    let (count, unit) = text.split_once(' ')?;
    let is_simple = count.parse::<i32>().is_ok() && unit.chars().all(char::is_alphabetic);
    (is_simple && interval.last_field.is_none()).then_some(text)
}

fn is_access_by_name(access: &AccessExpr) -> bool {
    match access {
        AccessExpr::Dot(_) => true,
        AccessExpr::Subscript(Subscript::Index { index }) => get_string(index).is_some(),
        AccessExpr::Subscript(Subscript::Slice { .. }) => false,
    }
}

/// Returns the value of a string literal.
fn get_string(expr: &Expr) -> Option<&str> {
    let Expr::Value(literal) = expr else { return None };
    let Value::SingleQuotedString(text) = &literal.value else { return None };
    Some(text)
}

/// Returns the value of an integer literal without a sign.
fn get_count(expr: &Expr) -> Option<u32> {
    let Expr::Value(literal) = expr else { return None };
    literal.to_string().parse().ok()
}
