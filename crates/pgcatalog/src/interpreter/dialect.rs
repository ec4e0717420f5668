//! Hands one operator, cast or function call to Shoal's SQL dialect.

use std::cell::RefCell;
use std::collections::HashMap;
use std::mem;
use std::ops::ControlFlow;
use std::rc::Rc;

use arrow::datatypes::Field;
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use shoal_core::{Error, Result};
use shoal_sql::ScalarExpression;
use shoal_traversal::VisitMut;

use super::{Compiler, Expression, ExpressionKind, Frame, evaluate_all};
use crate::value::{SqlType, Value, create_array, reserve_copies};

/// An expression that the dialect evaluates.
pub(super) struct Delegation {
    /// Its syntax, in which each of `leaves` is the first of [`create_operand`].
    tree: Expr,
    leaves: Vec<Expression>,
    pub(super) result: Expression,
}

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

    /// An operand of a type that only the dialect knows joins `node` as its own syntax, because the
    /// dialect also reads an expression's meaning from that: `json` and `jsonb` have one type.
    fn delegate_operands(
        &mut self,
        mut node: Expr,
        operands: Vec<Expression>,
    ) -> Result<Expression> {
        let (mut operands, mut leaves, mut subtrees) = (operands.into_iter(), vec![], vec![]);
        replace_operands(&mut node, |target| {
            let operand = operands.next().ok_or_else(|| Error::internal("too few operands"))?;
            *target = create_operand(0);
            subtrees.push(match &operand.kind {
                ExpressionKind::Delegated(it) if it.result.sql_type == operand.sql_type => {
                    leaves.extend_from_slice(&it.leaves);
                    Expr::Nested(Box::new(it.tree.clone()))
                }
                _ => {
                    leaves.push(operand);
                    create_operand(0)
                }
            });
            Ok(())
        })?;
        let mut subtrees = subtrees.into_iter();
        replace_leaves(&mut node, || subtrees.next().ok_or_else(|| Error::internal("no operand")))?;
        let volatile_call_count = self.volatile_call_count;
        let result = self.compile_tree(node.clone(), &leaves)?;
        // The dialect may copy an operand's syntax, and would then call a volatile function twice.
        let is_volatile = self.volatile_call_count > volatile_call_count;
        if is_volatile || result.sql_type.get_other_type().is_none() {
            return Ok(result);
        }
        let sql_type = result.sql_type.clone();
        let kind = ExpressionKind::Delegated(Rc::new(Delegation { tree: node, leaves, result }));
        Ok(Expression { sql_type, kind })
    }

    /// Constants become literals or parameters, because the dialect types a string literal by its
    /// position. The other leaves become columns.
    fn compile_tree(&mut self, mut tree: Expr, leaves: &[Expression]) -> Result<Expression> {
        let (mut parameters, mut fields, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
        let mut leaves = leaves.iter().cloned();
        replace_leaves(&mut tree, || {
            let operand = leaves.next().ok_or_else(|| Error::internal("too few operands"))?;
            let external_type = operand.sql_type.get_external_type();
            let is_untyped = operand.sql_type == SqlType::Unknown;
            let operand = self.cast_operand(operand, &external_type)?;
            let data_type = external_type.create_field("").data_type().clone();
            reserve_copies(operand.get_constant())?;
            Ok(match operand.get_constant() {
                Some(Value::Null) if is_untyped => Expr::value(ast::Value::Null),
                Some(Value::Text(text)) if external_type.is_text() => {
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
            })
        })?;
        let scalar =
            ScalarExpression::compile(&self.context.session, tree, fields.clone(), &parameters)?;
        let (sql_type, is_constant) = (SqlType::from_arrow(scalar.get_type()), inputs.is_empty());
        let is_volatile = scalar.is_volatile();
        // A call costs microseconds, and most columns of a system table have few distinct values.
        // Values of the dialect's own types can be equal and still have different results.
        let is_cached =
            !is_volatile && inputs.iter().all(|it| it.sql_type.get_other_type().is_none());
        let results = RefCell::new(HashMap::<Vec<Value>, Value>::new());
        let context = self.context.clone();
        let evaluate = move |values: &[Value]| {
            if let Some(result) = results.borrow().get(values) {
                return Ok(result.clone());
            }
            let columns = values.iter().zip(&fields);
            let columns = columns.map(|(value, field)| create_array(&[value], field.data_type()));
            let result = Value::from_scalar(scalar.evaluate(columns.try_collect()?)?)?;
            context.charge_bytes(values.iter().chain([&result]).map(Value::count_bytes).sum())?;
            if is_cached {
                results.borrow_mut().insert(values.to_vec(), result.clone());
            }
            Ok(result)
        };
        if is_volatile {
            self.volatile_call_count += 1;
            let evaluate = move |frame: &Frame| evaluate(&evaluate_all(&inputs, frame)?);
            return Ok(Expression::from_closure(sql_type, evaluate));
        }
        let call = Expression::from_call(sql_type, inputs, evaluate);
        Ok(match is_constant.then(|| call.evaluate(&Frame::ROOT)) {
            Some(Ok(value)) => Expression::from_value(call.sql_type, value),
            _ => call,
        })
    }
}

/// Replaces each leaf of a [`Delegation::tree`], in order.
fn replace_leaves(tree: &mut Expr, mut create: impl FnMut() -> Result<Expr>) -> Result<()> {
    let leaf = create_operand(0);
    // It visits an expression after its operands, and so never what it has put in place.
    let outcome = shoal_traversal::visit_expressions_mut(tree, |expr| {
        match (*expr == leaf).then(&mut create) {
            Some(Ok(replacement)) => *expr = replacement,
            Some(Err(error)) => return ControlFlow::Break(error),
            None => {}
        }
        ControlFlow::Continue(())
    });
    outcome.break_value().map_or(Ok(()), Err)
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
            // `Prior` marks the lower bound of `BETWEEN SYMMETRIC`, and so is part of the root.
            if mem::take(&mut self.is_root) || matches!(expr, Expr::Prior(_)) {
                return ControlFlow::Continue(());
            }
            (self.replace)(expr).err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
        }
    }

    node.visit(&mut Replacer { is_root: true, replace }).break_value().map_or(Ok(()), Err)
}
