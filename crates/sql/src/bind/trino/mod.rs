//! The expressions of Trino's dialect. A construct that is not listed here is refused.

mod calls;
mod filtered_lookups;
mod json;
mod lambdas;
mod subqueries;

use std::slice;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Expr as Syntax,
    FunctionArg, Ident, Subscript, TrimWhereField, UnaryOperator, Value,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

pub(super) use self::filtered_lookups::rewrite_filtered_lookups;
pub(super) use self::lambdas::Environment;
pub(super) use self::lambdas::close_body;
use super::expression::functions::count_nodes;
use super::resolution::list_visible_columns;
use super::scope::Clause;
use super::{Binder, OutputColumn};
use crate::dialects::Dialect;
use crate::parse::{get_packed_list, get_type_text};
use crate::types::Bound;
use crate::types::trino::{TrinoType, create_operand_error, erase_chars};

/// The most nodes of one expression, with all copies of its operands.
const MAX_NODE_COUNT: usize = 1 << 17;
const NO_UNIT: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);

impl Binder<'_> {
    /// Many constructs repeat an operand, so nesting them grows an expression exponentially.
    pub(super) fn bind_trino_expr(&mut self, expr: &Syntax) -> Result<Bound> {
        let value = self.bind_trino_node(expr)?;
        if count_nodes(&value.expr) > MAX_NODE_COUNT {
            let message = format!("an expression expands to over {MAX_NODE_COUNT} operations");
            return Err(wrap_error(ErrorKind::LimitExceeded, message));
        }
        Ok(value)
    }

    /// Gives the outermost node of `expr` the meaning that it has in Trino.
    fn bind_trino_node(&mut self, expr: &Syntax) -> Result<Bound> {
        match expr {
            Syntax::Value(literal) => self.typer.bind_trino_literal(&literal.value),
            Syntax::TypedString(literal)
                if let Value::SingleQuotedString(text) = &literal.value.value =>
            {
                self.typer
                    .bind_typed_literal(&get_type_text(&literal.data_type).to_lowercase(), text)
            }
            Syntax::Interval(ast::Interval {
                value,
                leading_field: Some(first),
                last_field,
                ..
            }) => {
                let (sign, literal) = match &**value {
                    Syntax::UnaryOp { op: UnaryOperator::Minus, expr } => {
                        (Operator::Minus, &**expr)
                    }
                    other => (Operator::Plus, other),
                };
                let last = last_field.as_ref().unwrap_or(first).to_string();
                let interval = self.typer.bind_trino_interval(
                    literal.to_string().trim_matches('\''),
                    &first.to_string(),
                    &last,
                )?;
                self.typer.bind_trino_sign(sign, interval)
            }
            Syntax::Identifier(name)
                if name.value == "current_schema" && name.quote_style.is_none() =>
            {
                self.call_trino_function(&name.value, Vec::new())
            }
            Syntax::Identifier(name) => self.bind_trino_name(slice::from_ref(name)),
            Syntax::CompoundIdentifier(parts) => self.bind_trino_name(parts),
            Syntax::CompoundFieldAccess { root, access_chain } => {
                self.bind_trino_accesses(root, access_chain)
            }
            Syntax::Cast {
                kind: kind @ (CastKind::Cast | CastKind::TryCast),
                expr,
                data_type,
                format: None,
            } => {
                let value = self.bind_expr(expr)?;
                self.typer.bind_trino_cast(
                    value,
                    TrinoType::parse(&get_type_text(data_type))?,
                    *kind == CastKind::TryCast,
                )
            }
            Syntax::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
                match (op, &**expr) {
                    (_, Syntax::Value(literal))
                        if let Value::Number(digits, _) = &literal.value =>
                    {
                        self.typer.bind_trino_number(&format!("{op}{digits}"))
                    }
                    _ => {
                        let operand = self.bind_expr(expr)?;
                        self.typer.bind_trino_sign(
                            if *op == UnaryOperator::Minus {
                                Operator::Minus
                            } else {
                                Operator::Plus
                            },
                            operand,
                        )
                    }
                }
            }
            Syntax::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
                self.bind_special_call("concat", [&**left, right])
            }
            Syntax::BinaryOp { left, op, right } if let Some(operator) = find_operator(op) => {
                self.bind_trino_operator(left, operator, right)
            }
            Syntax::IsDistinctFrom(left, right) => {
                self.bind_trino_operator(left, Operator::IsDistinctFrom, right)
            }
            Syntax::IsNotDistinctFrom(left, right) => {
                self.bind_trino_operator(left, Operator::IsNotDistinctFrom, right)
            }
            Syntax::Between { expr, negated, low, high } => {
                let operands = self.bind_exprs([&**expr, low, high])?;
                let operands = self.typer.unify_floats(operands)?.into_iter().collect_array();
                let [value, low, high] = operands.expect("each operand has one result");
                let is_above =
                    self.typer.compare_trino_values(value.clone(), Operator::GtEq, low)?;
                Ok(negate_if(
                    *negated,
                    is_above.and(self.typer.compare_trino_values(value, Operator::LtEq, high)?),
                ))
            }
            Syntax::InList { expr, list, negated } if let Some(json) = get_packed_list(list) => {
                let value = self.bind_expr(expr)?;
                let has_strings = json.starts_with("[\"");
                if has_strings
                    != matches!(erase_chars(value.get_trino_type()), TrinoType::Varchar(_))
                {
                    return Err(create_operand_error(
                        &format!("IN with {}", if has_strings { "strings" } else { "integers" }),
                        [&value],
                    ));
                }
                Ok(negate_if(*negated, self.typer.bind_packed_list(value, json)?))
            }
            Syntax::InList { expr, list, negated } => {
                let (value, list) = (self.bind_expr(expr)?, self.bind_exprs(list)?);
                self.typer.bind_trino_in_list(value, list, *negated).map(Bound::from_condition)
            }
            Syntax::Like { negated, any: false, expr, pattern, escape_char } => {
                let test = self.bind_special_call(
                    "$like",
                    [&**expr, pattern].into_iter().chain(escape_char.as_deref()),
                )?;
                Ok(negate_if(*negated, test.expr))
            }
            Syntax::Case { operand, conditions, else_result, .. } => {
                self.bind_trino_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Syntax::Array(array) => {
                self.bind_exprs(&array.elem).and_then(|it| self.typer.bind_trino_array(it))
            }
            Syntax::Tuple(fields) => self.bind_special_call("row", fields),
            Syntax::Function(call) => self.bind_trino_call(call),
            Syntax::AtTimeZone { timestamp, time_zone } => {
                self.bind_special_call("at_timezone", [&**timestamp, time_zone])
            }
            Syntax::Extract { field, expr, .. } => {
                self.bind_special_call(&field.to_string().to_lowercase(), [&**expr])
            }
            Syntax::Ceil { expr, field } if *field == NO_UNIT => {
                self.bind_special_call("ceil", [&**expr])
            }
            Syntax::Floor { expr, field } if *field == NO_UNIT => {
                self.bind_special_call("floor", [&**expr])
            }
            Syntax::Position { expr, r#in } => self.bind_special_call("strpos", [&**r#in, expr]),
            Syntax::Substring { expr, substring_from: Some(start), substring_for, .. } => self
                .bind_special_call(
                    "substr",
                    [&**expr, start].into_iter().chain(substring_for.as_deref()),
                ),
            Syntax::Trim { expr, trim_where, trim_what, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "trim",
                };
                self.bind_special_call(
                    name,
                    [&**expr]
                        .into_iter()
                        .chain(trim_what.as_deref())
                        .chain(trim_characters.iter().flatten()),
                )
            }
            Syntax::Subquery(query) => self.bind_trino_subquery(query),
            Syntax::InSubquery { expr: value, subquery, negated } => {
                self.bind_trino_membership(expr, value, subquery, *negated)
            }
            Syntax::AnyOp { left, compare_op, right, .. }
            | Syntax::AllOp { left, compare_op, right }
                if let Syntax::Subquery(query) = &**right =>
            {
                let is_all = matches!(expr, Syntax::AllOp { .. });
                self.bind_trino_quantifier(expr, (left, compare_op, query), is_all)
            }
            // These mean what they mean in PostgreSQL.
            Syntax::Nested(_)
            | Syntax::Exists { .. }
            | Syntax::IsNull(_)
            | Syntax::IsNotNull(_)
            | Syntax::IsTrue(_)
            | Syntax::IsNotTrue(_)
            | Syntax::IsFalse(_)
            | Syntax::IsNotFalse(_)
            | Syntax::UnaryOp { op: UnaryOperator::Not, .. }
            | Syntax::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => {
                self.bind_standard_expr(expr)
            }
            _ => Err(Dialect::Trino.wrap_refusal(format!("`{expr}`"))),
        }
    }

    /// Binds the function `name`, which has a syntax of its own.
    fn bind_special_call<'e>(
        &mut self,
        name: &str,
        arguments: impl IntoIterator<Item = &'e Syntax>,
    ) -> Result<Bound> {
        let arguments = self.bind_exprs(arguments)?;
        self.call_trino_function(name, arguments)
    }

    fn bind_trino_operator(
        &mut self,
        left: &Syntax,
        operator: Operator,
        right: &Syntax,
    ) -> Result<Bound> {
        let (left, right) = (self.bind_expr(left)?, self.bind_expr(right)?);
        match operator.is_numerical_operators() {
            true => self.typer.bind_trino_arithmetic(left, operator, right),
            false => self.typer.compare_in_dialect(left, operator, right),
        }
    }

    fn bind_trino_case(
        &mut self,
        subject: Option<&Syntax>,
        branches: &[ast::CaseWhen],
        default: Option<&Syntax>,
    ) -> Result<Bound> {
        let operands = branches.iter().map(|it| &it.condition).chain(subject);
        let operands = self.bind_exprs(operands)?;
        let mut operands = self.typer.unify_floats(operands)?;
        let subject = subject.and_then(|_| operands.pop());
        let conditions = operands.into_iter().map(|operand| match &subject {
            Some(it) => self.typer.compare_trino_values(it.clone(), Operator::Eq, operand),
            None => self.expect_boolean(operand, "WHEN"),
        });
        let conditions = conditions.try_collect()?;
        let results = self.bind_exprs(branches.iter().map(|it| &it.result).chain(default))?;
        self.typer.bind_trino_case(conditions, results)
    }

    /// Binds a variable or a column, and the names of any fields after it.
    fn bind_trino_name(&mut self, parts: &[Ident]) -> Result<Bound> {
        let (value, part_count) = match self.environment.find_value(&parts[0].value) {
            Some(value) => (value.clone(), 1),
            None if let Some(output) = self.find_sorted_output(parts)? => (output, 1),
            None => self.resolve_name(parts)?,
        };
        parts[part_count..]
            .iter()
            .try_fold(value, |row, name| self.typer.bind_trino_field(row, &name.value))
    }

    /// In `ORDER BY` and its subqueries, a select item hides an input column, except in the argument
    /// of an aggregate.
    fn find_sorted_output(&self, parts: &[Ident]) -> Result<Option<Bound>> {
        let is_named = |name: &str| self.is_same_name(name, &parts[0].value);
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            if scope.clause == Clause::OrderBy
                && !scope.is_in_aggregate
                && let Some(index) = self.find_output_index(&scope.outputs, &parts[0].value)?
                && let output = &scope.outputs[index].value
                && (parts.len() == 1 || matches!(output.get_trino_type(), TrinoType::Row(_)))
            {
                return self.read_from_level(level, output.clone()).map(Some);
            }
            let mut item_names = scope.items.iter().filter_map(|it| it.name.as_deref());
            if list_visible_columns(&scope.items).any(|it| is_named(&it.name))
                || parts.len() > 1 && item_names.any(is_named)
            {
                break;
            }
        }
        Ok(None)
    }

    /// Binds one row of `VALUES`. A single value that is a row has the columns, unless it is written
    /// to one column that could not hold its fields.
    pub(super) fn bind_trino_values_row(
        &mut self,
        cells: &[Syntax],
        has_one_target: bool,
    ) -> Result<Vec<Bound>> {
        let [cell] = cells else { return self.bind_exprs(cells) };
        let (value, fields) = match self.bind_row_fields(cell)? {
            Some(fields) => (self.typer.bind_trino_row(fields.clone())?, fields),
            None => {
                let value = self.bind_expr(cell)?;
                let columns = expand_unnested_row(OutputColumn::new("", value.clone()));
                (value, columns.into_iter().map(|it| it.value).collect())
            }
        };
        Ok(if has_one_target && fields.len() > 1 { vec![value] } else { fields })
    }

    fn bind_trino_accesses(&mut self, root: &Syntax, accesses: &[AccessExpr]) -> Result<Bound> {
        // In `t.a[1]`, the parser makes only `t` the root.
        let names = accesses.iter().map_while(|it| {
            if let AccessExpr::Dot(Syntax::Identifier(name)) = it { Some(name) } else { None }
        });
        let (mut value, access_count) = match root {
            Syntax::Identifier(first) => (
                self.bind_trino_name(
                    &[first].into_iter().chain(names.clone()).cloned().collect_vec(),
                )?,
                names.count(),
            ),
            _ => (self.bind_expr(root)?, 0),
        };
        for access in &accesses[access_count..] {
            value = match access {
                AccessExpr::Dot(Syntax::Identifier(name)) => {
                    self.typer.bind_trino_field(value, &name.value)?
                }
                AccessExpr::Subscript(Subscript::Index { index }) => {
                    let index = self.bind_expr(index)?;
                    self.call_trino_function("$subscript", vec![value, index])?
                }
                _ => return Err(Dialect::Trino.wrap_refusal(format!("the access {access}"))),
            };
        }
        Ok(value)
    }

    /// Returns the arrays that the table function `name` expands together. A map has two.
    pub(super) fn bind_unnested_arrays(
        &mut self,
        name: &str,
        arguments: &[FunctionArg],
    ) -> Result<Option<Vec<(&'static str, Bound)>>> {
        if name != "unnest" {
            return Err(Dialect::Trino.wrap_refusal(format!("the table function {name}")));
        }
        let mut arrays = Vec::new();
        for collection in self.bind_arguments(arguments)? {
            match collection.get_trino_type() {
                TrinoType::Array(_) => arrays.push(("", collection)),
                TrinoType::Map(_, value_type) => {
                    arrays.push((
                        "key",
                        self.call_trino_function("map_keys", vec![collection.clone()])?,
                    ));
                    let mut values = self.call_trino_function("map_values", vec![collection])?;
                    // A row stays one column here, so it is wrapped in the row that is expanded.
                    if let TrinoType::Row(_) = *value_type {
                        values = self.bind_definition(
                            "transform(x1, value -> ROW(value))",
                            vec![values.into()],
                        )?;
                    }
                    arrays.push(("value", values));
                }
                _ => return Err(create_operand_error("UNNEST", [&collection])),
            }
        }
        Ok(Some(arrays))
    }
}

/// Returns a column for each field if `column` of `UNNEST` is a row, and otherwise `column`.
pub(super) fn expand_unnested_row(column: OutputColumn) -> Vec<OutputColumn> {
    match (column.value.get_trino_type(), column.value.list_fields()) {
        (TrinoType::Row(names), Some(fields)) => names
            .into_iter()
            .zip(fields)
            .map(|(name, field)| OutputColumn::new(name.0.unwrap_or_default(), field.1))
            .collect(),
        _ => vec![column],
    }
}

fn find_operator(operator: &BinaryOperator) -> Option<Operator> {
    use Operator::{Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Modulo, Multiply, NotEq, Plus};
    let known = super::expression::operators::find_operator(operator);
    known.filter(|it| {
        matches!(it, Plus | Minus | Multiply | Divide | Modulo | Eq | NotEq | Lt | LtEq | Gt | GtEq)
    })
}

fn negate_if(is_negated: bool, test: Expr) -> Bound {
    Bound::from_condition(if is_negated { !test } else { test })
}
