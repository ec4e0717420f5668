//! Hands one operator, cast or function call to Shoal's SQL dialect.

use std::cell::RefCell;
use std::collections::HashMap;
use std::mem;
use std::ops::ControlFlow;

use arrow::datatypes::Field;
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, VisitMut, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use shoal_core::{Error, Result};
use shoal_sql::ScalarExpression;

use super::{Compiler, Expression, Frame};
use crate::value::{SqlType, Value, create_array};

impl Compiler {
    /// Compiles the operands of `expr` here, and its outermost node in the dialect.
    pub(super) fn delegate_node(&mut self, expr: &Expr) -> Result<Expression> {
        let (mut node, mut operands) = (expr.clone(), Vec::new());
        replace_operands(&mut node, |operand| {
            operands.push(self.compile_expression(&mem::replace(operand, create_operand(0)))?);
            Ok(())
        })?;
        self.delegate_operands(node, operands)
    }

    /// `template` is one operator or call, whose operands stand for `operands`, in order.
    pub(super) fn delegate_template(
        &mut self,
        template: &str,
        operands: Vec<Expression>,
    ) -> Result<Expression> {
        let node = Parser::new(&PostgreSqlDialect {}).try_with_sql(template);
        let node = node.and_then(|mut parser| parser.parse_expr());
        let node = node.map_err(|error| Error::internal(format!("{template}: {error}")))?;
        self.delegate_operands(node, operands)
    }

    /// Constants become literals or parameters, because the dialect types a string literal by its
    /// position. The other operands become columns.
    fn delegate_operands(
        &mut self,
        mut node: Expr,
        operands: Vec<Expression>,
    ) -> Result<Expression> {
        let (mut parameters, mut fields, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
        let mut operands = operands.into_iter();
        replace_operands(&mut node, |target| {
            let operand = operands.next().ok_or_else(|| Error::internal("too few operands"))?;
            let external_type = operand.sql_type.get_external_type();
            let is_untyped = operand.sql_type == SqlType::Unknown;
            let operand = self.cast_operand(operand, &external_type)?;
            let data_type = external_type.create_field("").data_type().clone();
            *target = match operand.get_constant() {
                Some(Value::Null) if is_untyped => Expr::value(ast::Value::Null),
                Some(Value::Text(text)) => {
                    Expr::value(ast::Value::SingleQuotedString(text.to_string()))
                }
                Some(value) => {
                    parameters.push(value.to_scalar(&data_type)?);
                    Expr::value(ast::Value::Placeholder(format!("${}", parameters.len())))
                }
                None => {
                    let column = create_operand(fields.len());
                    fields.push(Field::new(column.to_string(), data_type, true));
                    inputs.push(operand);
                    column
                }
            };
            Ok(())
        })?;
        let scalar =
            ScalarExpression::compile(&self.context.session, node, fields.clone(), &parameters)?;
        let (sql_type, is_constant) = (SqlType::from_arrow(scalar.get_type()), inputs.is_empty());

        // A call costs microseconds, and most columns of a system table have few distinct values.
        let results = RefCell::new(HashMap::<Vec<Value>, Value>::new());
        let context = self.context.clone();
        let call = Expression::from_call(sql_type, inputs, move |values| {
            if let Some(result) = results.borrow().get(values) {
                return Ok(result.clone());
            }
            let columns = values.iter().zip(&fields);
            let columns = columns.map(|(value, field)| create_array(&[value], field.data_type()));
            let result = Value::from_scalar(scalar.evaluate(columns.try_collect()?)?)?;
            context.charge_bytes(values.iter().chain([&result]).map(Value::count_bytes).sum())?;
            results.borrow_mut().insert(values.to_vec(), result.clone());
            Ok(result)
        });
        Ok(match is_constant.then(|| call.evaluate(&Frame::ROOT)) {
            Some(Ok(value)) => Expression::from_value(call.sql_type, value),
            _ => call,
        })
    }
}

fn create_operand(index: usize) -> Expr {
    Expr::Identifier(Ident::new(format!("operand{index}")))
}

/// Calls `replace` on each direct operand of `node`. It must leave an expression without operands.
fn replace_operands(node: &mut Expr, replace: impl FnMut(&mut Expr) -> Result<()>) -> Result<()> {
    struct Replacer<F> {
        is_root: bool,
        replace: F,
    }

    impl<F: FnMut(&mut Expr) -> Result<()>> VisitorMut for Replacer<F> {
        type Break = Error;

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
            if mem::take(&mut self.is_root) {
                return ControlFlow::Continue(());
            }
            (self.replace)(expr).err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
        }
    }

    node.visit(&mut Replacer { is_root: true, replace }).break_value().map_or(Ok(()), Err)
}
