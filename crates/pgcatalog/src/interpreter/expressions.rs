//! The expressions that the dialect cannot evaluate for us: those that name columns, hold
//! subqueries, evaluate their operands lazily, or must preserve a catalog type.

use std::cmp::Ordering;
use std::rc::Rc;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CaseWhen, CastKind, Expr, Subscript, UnaryOperator,
};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::names::fold_identifier;

use super::casts::{OPERAND_LEVEL, is_name_type, read_operand, truncate_names};
use super::{
    Compiler, Expression, Frame, Relation, cache_result, create_invalid_query_error,
    create_unsupported_error,
};
use crate::memory::check_limits;
use crate::value::{Column, SqlType, Value};

type OrderingTest = fn(Ordering) -> bool;

impl Compiler {
    pub(super) fn compile_expression(&mut self, expr: &Expr) -> Result<Expression> {
        check_limits()?;
        match expr {
            Expr::Nested(expr) | Expr::Collate { expr, .. } => self.compile_expression(expr),
            Expr::Value(literal) => self.compile_literal(expr, &literal.value),
            Expr::Identifier(name) => match self.resolve_column(&[fold_identifier(name)]) {
                // `current_schema` and its like need no parentheses.
                Err(error) if error.kind == ErrorKind::UndefinedColumn => self
                    .delegate_node(expr)
                    .map_err(|it| if it.kind.may_be_node_local() { it } else { error }),
                result => result,
            },
            Expr::CompoundIdentifier(parts) => {
                self.resolve_column(&parts.iter().map(fold_identifier).collect_vec())
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                self.compile_access(root, access_chain)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } if let Some(target) = SqlType::parse(data_type) => {
                let value = self.compile_as(expr, &target)?;
                Ok(if is_name_type(data_type) { truncate_names(value) } else { value })
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr: operand,
                data_type: ast::DataType::JSONB,
                ..
            } => {
                self.infer_jsonb_parameter(operand)?;
                self.delegate_node(expr)
            }
            Expr::BinaryOp { left, op, right } => self.compile_binary(expr, left, op, right),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                Ok(negate_if(true, self.compile_as(expr, &SqlType::Boolean)?))
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand }
                if matches!(**operand, Expr::Value(_))
                    && let Ok(value) = expr.to_string().parse::<i32>() =>
            {
                Ok(Expression::from_value(SqlType::Integer, i64::from(value)))
            }
            Expr::IsNull(operand) | Expr::IsNotNull(operand) => {
                let operands = vec![self.compile_expression(operand)?];
                // A row is NULL by its fields.
                if matches!(&operands[0].sql_type, SqlType::Other(it) if it.is_nested()) {
                    let negation = if matches!(expr, Expr::IsNull(_)) { "" } else { "NOT" };
                    return self.delegate_template(&format!("x IS {negation} NULL"), operands);
                }
                let is_null = Expression::from_call(SqlType::Boolean, operands, |it| {
                    Ok(it[0].is_null().into())
                });
                Ok(negate_if(matches!(expr, Expr::IsNotNull(_)), is_null))
            }
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                let operands = self.compile_comparands([&**left, right])?;
                let is_same = Expression::from_call(SqlType::Boolean, operands, |it| {
                    Ok((it[0] == it[1]).into())
                });
                Ok(negate_if(matches!(expr, Expr::IsDistinctFrom(..)), is_same))
            }
            Expr::InList { expr, list, negated } => {
                let operands = self.compile_comparands([&**expr].into_iter().chain(list))?;
                let is_member = Expression::from_call(SqlType::Boolean, operands, |values| {
                    Ok(compare_with_any(&values[0], &values[1..], Ordering::is_eq))
                });
                Ok(negate_if(*negated, is_member))
            }
            Expr::InSubquery { expr, subquery, negated } => {
                let array = self.compile_array_subquery(subquery)?;
                Ok(negate_if(*negated, self.compile_any(expr, Ordering::is_eq, array)?))
            }
            Expr::AnyOp { left, compare_op: operator, right, .. }
            | Expr::AllOp { left, compare_op: operator, right } => {
                let (test, inverse) = find_comparison(operator).ok_or_else(|| {
                    create_unsupported_error(format!("{operator} with ANY or ALL"))
                })?;
                let array = match &**right {
                    Expr::Subquery(query) => self.compile_array_subquery(query)?,
                    _ => self.compile_expression(right)?,
                };
                let is_all = matches!(expr, Expr::AllOp { .. });
                Ok(negate_if(
                    is_all,
                    self.compile_any(left, if is_all { inverse } else { test }, array)?,
                ))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.compile_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Exists { subquery, negated } => {
                let (Relation { produce_rows, .. }, negated) =
                    (self.compile_query(subquery)?, *negated);
                Ok(Expression::from_closure(SqlType::Boolean, move |frame| {
                    Ok((produce_rows(frame)?.is_empty() == negated).into())
                }))
            }
            Expr::Subquery(query) => self.compile_scalar_subquery(query),
            Expr::Array(array) => {
                let (elements, element_type) = self.compile_unified(&array.elem)?;
                let context = self.context.clone();
                Ok(Expression::from_call(element_type.to_array(), elements, move |values| {
                    context.charge_value(Value::Array(values.into()))
                }))
            }
            Expr::Tuple(fields) => {
                let fields = self.compile_all(fields)?;
                let columns = fields.iter().zip(1..).map(|(field, number)| Column {
                    name: format!("f{number}"),
                    sql_type: field.sql_type.resolve_unknown(),
                });
                let context = self.context.clone();
                Ok(Expression::from_call(
                    SqlType::Record(columns.collect()),
                    fields,
                    move |values| context.charge_value(pack_row(values)?),
                ))
            }
            Expr::Function(function) => match self.compile_function(function)? {
                Some(call) => Ok(call),
                None => self.delegate_node(expr),
            },
            _ => self.delegate_node(expr),
        }
    }

    pub(super) fn compile_as(&mut self, expr: &Expr, sql_type: &SqlType) -> Result<Expression> {
        let operand = self.compile_expression(expr)?;
        self.cast_operand(operand, sql_type)
    }

    pub(super) fn compile_all<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Vec<Expression>> {
        exprs.into_iter().map(|expr| self.compile_expression(expr)).collect()
    }

    pub(super) fn compile_unified<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<(Vec<Expression>, SqlType)> {
        let operands = self.compile_all(exprs)?;
        self.unify_types(operands)
    }

    pub(super) fn compile_comparands<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Vec<Expression>> {
        let operands = self.compile_all(exprs)?;
        self.unify_comparands(operands)
    }

    fn compile_literal(&mut self, expr: &Expr, literal: &ast::Value) -> Result<Expression> {
        Ok(match literal {
            ast::Value::Null => Expression::from_value(SqlType::Unknown, Value::Null),
            ast::Value::Boolean(value) => Expression::from_value(SqlType::Boolean, *value),
            ast::Value::Number(text, _) if let Ok(value) = text.parse::<i32>() => {
                Expression::from_value(SqlType::Integer, i64::from(value))
            }
            ast::Value::Placeholder(name) => {
                let number = name.strip_prefix('$').and_then(|it| it.parse::<usize>().ok());
                let parameter =
                    number.and_then(|number| self.parameters.get(number.checked_sub(1)?));
                let error =
                    || Error::new(ErrorKind::InvalidParameter, format!("{name} has no value"));
                parameter.ok_or_else(error)?.clone()
            }
            _ if let Some(text) = literal.clone().into_string() => {
                Expression::from_value(SqlType::Unknown, text)
            }
            _ => self.delegate_node(expr)?,
        })
    }

    fn compile_binary(
        &mut self,
        expr: &Expr,
        left: &Expr,
        operator: &BinaryOperator,
        right: &Expr,
    ) -> Result<Expression> {
        if let Some((test, _)) = find_comparison(operator) {
            let operands = self.compile_comparands([left, right])?;
            return Ok(create_comparison(operands, test));
        }
        let decisive = match operator {
            BinaryOperator::And => Value::Boolean(false),
            BinaryOperator::Or => Value::Boolean(true),
            // `OPERATOR(pg_catalog.~)` is `~`.
            BinaryOperator::PGCustomBinaryOperator(parts) => {
                let operands = self.compile_all([left, right])?;
                let symbol =
                    parts.last().filter(|it| it.chars().all(|it| "~!*=<>|+-".contains(it)));
                let symbol = symbol.ok_or_else(|| create_unsupported_error(operator))?;
                return self.delegate_template(&format!("x {symbol} y"), operands);
            }
            _ => return self.delegate_node(expr),
        };
        let left = self.compile_as(left, &SqlType::Boolean)?;
        let right = self.compile_as(right, &SqlType::Boolean)?;
        Ok(Expression::from_closure(SqlType::Boolean, move |frame| {
            let left = left.evaluate(frame)?;
            if left == decisive {
                return Ok(left);
            }
            let right = right.evaluate(frame)?;
            Ok(if right == decisive || !left.is_null() { right } else { left })
        }))
    }

    fn compile_any(
        &mut self,
        expr: &Expr,
        test: OrderingTest,
        array: Expression,
    ) -> Result<Expression> {
        let value = self.compile_expression(expr)?;
        let element_type = match &array.sql_type {
            SqlType::Array(element) => element,
            _ => &SqlType::Unknown,
        };
        let common = self.find_comparison_type(&[value.sql_type.clone(), element_type.clone()])?;
        let operands =
            vec![self.cast_operand(value, &common)?, self.cast_operand(array, &common.to_array())?];
        Ok(Expression::from_call(SqlType::Boolean, operands, move |values| {
            Ok(values[1].as_array().map(|array| compare_with_any(&values[0], array, test)).into())
        }))
    }

    fn compile_case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[CaseWhen],
        default: Option<&Expr>,
    ) -> Result<Expression> {
        let operand = operand.map(|operand| self.compile_expression(operand)).transpose()?;
        // A computed operand is evaluated once, into a frame that the conditions read.
        let computed = operand.clone().filter(|it| it.sql_type != SqlType::Unknown);
        let operand = computed.as_ref().map(|it| read_operand(0, &it.sql_type)).or(operand);
        let mut conditions = Vec::new();
        for CaseWhen { condition, .. } in branches {
            conditions.push(match &operand {
                Some(operand) => {
                    let operands = vec![operand.clone(), self.compile_expression(condition)?];
                    create_comparison(self.unify_comparands(operands)?, Ordering::is_eq)
                }
                None => self.compile_as(condition, &SqlType::Boolean)?,
            });
        }
        conditions.extend(default.map(|_| Expression::from_value(SqlType::Boolean, true)));
        let results = branches.iter().map(|branch| &branch.result).chain(default);
        let (results, sql_type) = self.compile_unified(results)?;
        Ok(Expression::from_closure(sql_type, move |frame| {
            let value = computed.as_ref().map(|it| it.evaluate(frame)).transpose()?;
            let slots = [value.map(|value| [value].into())];
            for (condition, result) in conditions.iter().zip(&results) {
                if condition.is_true(&frame.create_child(OPERAND_LEVEL, &slots))? {
                    return result.evaluate(frame);
                }
            }
            Ok(Value::Null)
        }))
    }

    /// The parser also puts the dots of a qualified column name in `chain`, if a subscript follows.
    fn compile_access(&mut self, root: &Expr, mut chain: &[AccessExpr]) -> Result<Expression> {
        let mut value = if let Expr::Identifier(first) = root {
            let mut parts = vec![fold_identifier(first)];
            while let [AccessExpr::Dot(Expr::Identifier(part)), rest @ ..] = chain {
                parts.push(fold_identifier(part));
                chain = rest;
            }
            self.resolve_column(&parts)?
        } else {
            self.compile_expression(root)?
        };
        for access in chain {
            let (sql_type, number) = match (&value.sql_type, access) {
                (SqlType::Array(element), AccessExpr::Subscript(Subscript::Index { index }))
                    if !matches!(**element, SqlType::Array(_)) =>
                {
                    (SqlType::clone(element), self.compile_as(index, &SqlType::BigInt)?)
                }
                (SqlType::Record(fields), AccessExpr::Dot(Expr::Identifier(name)))
                    if let Some((index, field)) =
                        fields.iter().find_position(|it| it.name == fold_identifier(name)) =>
                {
                    (
                        field.sql_type.clone(),
                        Expression::from_value(SqlType::BigInt, index as i64 + 1),
                    )
                }
                (sql_type, _) => {
                    let construct = format!("{access} on {}", sql_type.format_name());
                    return Err(create_unsupported_error(construct));
                }
            };
            value = Expression::from_call(sql_type, vec![value, number], |values| {
                let index =
                    values[1].as_integer().and_then(|it| usize::try_from(it).ok()?.checked_sub(1));
                Ok(index.and_then(|index| values[0].as_array()?.get(index).cloned()).into())
            });
        }
        Ok(value)
    }

    fn compile_scalar_subquery(&mut self, query: &ast::Query) -> Result<Expression> {
        let Relation { columns, produce_rows } = self.compile_query(query)?;
        Ok(Expression::from_closure(get_only_type(&columns)?, move |frame| {
            match &produce_rows(frame)?[..] {
                [] => Ok(Value::Null),
                [row] => Ok(row[0].clone()),
                _ => {
                    let message = "a subquery that is used as a value returned more than one row";
                    Err(Error::new(ErrorKind::CardinalityViolation, message))
                }
            }
        }))
    }

    /// Compiles `ARRAY(<query>)`. The rows of a query with several columns become records.
    pub(super) fn compile_array_subquery(&mut self, query: &ast::Query) -> Result<Expression> {
        let (Relation { columns, produce_rows }, dependencies) =
            self.track_dependencies(|compiler| compiler.compile_query(query))?;
        let context = self.context.clone();
        let evaluate = Rc::new(move |frame: &Frame| {
            context
                .charge_value(produce_rows(frame)?.iter().map(|row| pack_row(row)).try_collect()?)
        });
        let evaluate = if dependencies.is_correlated { evaluate } else { cache_result(evaluate) };
        Ok(Expression::from_closure(pack_columns(&columns).to_array(), move |frame| {
            evaluate(frame)
        }))
    }
}

/// Returns the only value of `row`, or else a record. Records are compared like arrays, which is
/// right only if no field is NULL.
pub(super) fn pack_row(row: &[Value]) -> Result<Value> {
    match row {
        [value] => Ok(value.clone()),
        _ if row.iter().any(Value::is_null) => {
            Err(create_unsupported_error("a row that holds NULL"))
        }
        _ => Ok(Value::Array(row.into())),
    }
}

/// Returns the type of [`pack_row`]'s result.
pub(super) fn pack_columns(columns: &[Column]) -> SqlType {
    get_only_type(columns).unwrap_or_else(|_| SqlType::Record(columns.to_vec()))
}

fn get_only_type(columns: &[Column]) -> Result<SqlType> {
    match columns {
        [column] => Ok(column.sql_type.resolve_unknown()),
        _ => Err(create_invalid_query_error("the subquery must return exactly one column")),
    }
}

/// Returns the test of a comparison operator, and its inverse.
fn find_comparison(operator: &BinaryOperator) -> Option<(OrderingTest, OrderingTest)> {
    Some(match operator {
        BinaryOperator::Eq => (Ordering::is_eq, Ordering::is_ne),
        BinaryOperator::NotEq => (Ordering::is_ne, Ordering::is_eq),
        BinaryOperator::Lt => (Ordering::is_lt, Ordering::is_ge),
        BinaryOperator::LtEq => (Ordering::is_le, Ordering::is_gt),
        BinaryOperator::Gt => (Ordering::is_gt, Ordering::is_le),
        BinaryOperator::GtEq => (Ordering::is_ge, Ordering::is_lt),
        _ => return None,
    })
}

/// `operands` are two expressions of one type.
pub(super) fn create_comparison(operands: Vec<Expression>, test: OrderingTest) -> Expression {
    Expression::from_call(SqlType::Boolean, operands, move |values| {
        Ok(compare_with_any(&values[0], &values[1..], test))
    })
}

/// Evaluates `value <test> ANY (candidates)` in three-valued logic.
fn compare_with_any(value: &Value, candidates: &[Value], test: OrderingTest) -> Value {
    let mut result = Value::Boolean(false);
    for candidate in candidates {
        if value.is_null() || candidate.is_null() {
            result = Value::Null;
        } else if value.partial_cmp(candidate).is_some_and(test) {
            return Value::Boolean(true);
        }
    }
    result
}

fn negate_if(is_negated: bool, condition: Expression) -> Expression {
    if !is_negated {
        return condition;
    }
    Expression::from_closure(SqlType::Boolean, move |frame| {
        Ok(condition.evaluate(frame)?.as_boolean().map(|value| !value).into())
    })
}
