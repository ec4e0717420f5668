//! Limits on the size of a statement, which bound the time and the stack that it can use.
//!
//! The parser builds `a OR b OR …` in a loop, as a tree that is as deep as the chain is long, and
//! nearly everything else that touches a tree recurses, `Drop` included. So parsing runs on a
//! stack that is sized by the token count, and only trees of bounded depth leave it.

use std::collections::HashSet;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, SetExpr, TableFactor, Value, ValueWithSpan, VisitorMut,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::VisitMut;

use super::expansion::check_expanded_size;
use super::{break_on_error, fold_object_name};

/// The longest SQL text, in bytes.
pub const MAX_SQL_BYTES: usize = 1 << 20;
/// The deepest nesting of parentheses, expressions and subqueries.
pub const MAX_NESTING_DEPTH: usize = 128;
/// The most operands in one chain of `AND` or of `OR`. Optimising a chain takes quadratic time.
const MAX_CHAIN_LENGTH: usize = 4096;
/// The most `SELECT`s and `FROM` items in one query. Each may add a level to the plan.
const MAX_RELATION_COUNT: usize = 512;
/// As in PostgreSQL. Planning a select list takes quadratic time.
const MAX_SELECT_ITEM_COUNT: usize = 1664;
/// The protocol counts parameters in 16 bits.
const MAX_PARAMETER_COUNT: usize = u16::MAX as usize;
/// Shorter chains keep their shape.
const MIN_BALANCED_CHAIN_LENGTH: usize = 32;

/// The parser enters up to two of its counted functions per level of nesting.
pub(super) const PARSER_RECURSION_LIMIT: usize = 2 * MAX_NESTING_DEPTH;

/// Frame sizes are those of an unoptimised build, with a margin.
const BASE_STACK_BYTES: usize = 256 << 10;
const STACK_BYTES_PER_TOKEN: usize = 512;
const STACK_BYTES_PER_RECURSION: usize = 128 << 10;
/// Binding may turn one level into several, as for a cast to `varchar(n)`.
const STACK_BYTES_PER_LEVEL: usize = if cfg!(debug_assertions) { 512 << 10 } else { 64 << 10 };

pub(super) fn check_length(sql: &str) -> Result<()> {
    if sql.len() > MAX_SQL_BYTES {
        let message =
            format!("SQL text of {} bytes exceeds the limit of {MAX_SQL_BYTES}", sql.len());
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(())
}

pub(super) fn check_bracket_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    // Each dimension in `int[][]…` nests the type, though the brackets are not nested.
    let dimensions =
        tokens.windows(2).filter(|pair| pair[0] == Token::RBracket && pair[1] == Token::LBracket);
    let mut depth = dimensions.count().saturating_sub(MAX_NESTING_DEPTH);
    for token in tokens {
        match token.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
            _ => {}
        }
        if depth > MAX_NESTING_DEPTH {
            return Err(create_nesting_error());
        }
    }
    Ok(())
}

/// The parser grows its own stack for expressions and subqueries, but not where it recurses for a
/// `JOIN` without a condition, or for a statement inside another, as in `EXPLAIN`.
pub(super) fn estimate_parser_stack_bytes(tokens: &[TokenWithSpan]) -> Result<usize> {
    let mut keywords = tokens.iter().map(|token| match &token.token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    });
    let is_query = matches!(keywords.next(), Some(Keyword::SELECT | Keyword::WITH));
    let statement_depth = if is_query { 0 } else { tokens.len().min(PARSER_RECURSION_LIMIT) };
    let join_count = keywords
        .filter(|keyword| matches!(keyword, Keyword::JOIN | Keyword::STRAIGHT_JOIN))
        .count();
    TreeSize::default().add_relations(join_count)?;
    let recursion_bytes = (statement_depth + join_count) * STACK_BYTES_PER_RECURSION;
    Ok(BASE_STACK_BYTES + tokens.len() * STACK_BYTES_PER_TOKEN + recursion_bytes)
}

pub(super) fn create_nesting_error() -> Error {
    let message = format!("the statement is nested more than {MAX_NESTING_DEPTH} levels deep");
    Error::new(ErrorKind::LimitExceeded, message)
}

/// Balances long `AND` and `OR` chains, then measures `tree` against the limits.
pub(super) fn check_tree(tree: &mut ast::Query) -> Result<TreeSize> {
    let mut size = TreeSize::default();
    tree.visit(&mut size).break_value().map_or_else(|| check_expanded_size(tree), Err)?;
    Ok(size)
}

#[derive(Default)]
pub(super) struct TreeSize {
    depth: usize,
    max_depth: usize,
    relation_count: usize,
    pub(super) parameter_count: usize,
    pub(super) has_repeated_parameter: bool,
    parameter_numbers: HashSet<usize>,
}

impl TreeSize {
    pub(super) fn estimate_planner_stack_bytes(&self) -> usize {
        BASE_STACK_BYTES + (self.max_depth + self.relation_count) * STACK_BYTES_PER_LEVEL
    }

    fn enter_levels(&mut self, count: usize) -> Result<()> {
        self.depth += count;
        self.max_depth = self.max_depth.max(self.depth);
        if self.depth > MAX_NESTING_DEPTH { Err(create_nesting_error()) } else { Ok(()) }
    }

    fn leave_levels(&mut self, count: usize) -> ControlFlow<Error> {
        self.depth -= count;
        ControlFlow::Continue(())
    }

    fn add_relations(&mut self, count: usize) -> Result<()> {
        self.relation_count += count;
        if self.relation_count > MAX_RELATION_COUNT {
            let message = format!("the query has over {MAX_RELATION_COUNT} SELECTs and FROM items");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok(())
    }
}

impl VisitorMut for TreeSize {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        break_on_error(self.add_relations(count_set_operands(&query.body)))?;
        break_on_error(self.enter_levels(1))
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.leave_levels(1)
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        if select.projection.len() > MAX_SELECT_ITEM_COUNT {
            let message = format!("a select list has over {MAX_SELECT_ITEM_COUNT} items");
            return ControlFlow::Break(Error::new(ErrorKind::LimitExceeded, message));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<Error> {
        break_on_error(self.add_relations(1))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        // `BETWEEN` compares its operand twice.
        self.has_repeated_parameter |= matches!(expr, Expr::Between { expr, .. }
            if matches!(&**expr, Expr::Value(it) if matches!(it.value, Value::Placeholder(_))));
        break_on_error(balance_chain(expr).and_then(|()| self.enter_levels(count_levels(expr))))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.leave_levels(count_levels(expr))
    }

    fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<Error> {
        if let Value::Placeholder(name) = &value.value {
            let number = name.strip_prefix('$').and_then(|digits| digits.parse().ok());
            let Some(number @ 1..=MAX_PARAMETER_COUNT) = number else {
                let message =
                    format!("parameter {name} is not one of $1 to ${MAX_PARAMETER_COUNT}");
                return ControlFlow::Break(Error::new(ErrorKind::Syntax, message));
            };
            self.parameter_count = self.parameter_count.max(number);
            self.has_repeated_parameter |= !self.parameter_numbers.insert(number);
        }
        ControlFlow::Continue(())
    }
}

/// Some constructs expand to copies of an operand, so nesting them grows the plan exponentially.
fn count_levels(expr: &Expr) -> usize {
    let is_copying = match expr {
        Expr::Between { .. }
        | Expr::AnyOp { .. }
        | Expr::AllOp { .. }
        | Expr::Tuple(_)
        | Expr::Like { any: true, .. }
        | Expr::ILike { any: true, .. }
        | Expr::BinaryOp {
            op: BinaryOperator::AtArrow | BinaryOperator::ArrowAt | BinaryOperator::PGOverlap,
            ..
        }
        | Expr::CompoundFieldAccess { .. } => true,
        // The binder limits the copies that any other function makes.
        Expr::Function(call) => fold_object_name(&call.name) == ["row"],
        _ => false,
    };
    if is_copying { MAX_NESTING_DEPTH / 8 } else { 1 }
}

fn count_set_operands(body: &SetExpr) -> usize {
    let (mut pending, mut count) = (vec![body], 0);
    while let Some(operand) = pending.pop() {
        match operand {
            SetExpr::SetOperation { left, right, .. } => pending.extend([&**left, &**right]),
            _ => count += 1,
        }
    }
    count
}

/// Rebuilds a long chain of `AND` or of `OR` with logarithmic depth, keeping its operand order.
fn balance_chain(expr: &mut Expr) -> Result<()> {
    let Expr::BinaryOp { op: operator @ (BinaryOperator::And | BinaryOperator::Or), .. } = &*expr
    else {
        return Ok(());
    };
    let operator = operator.clone();
    let length = std::iter::successors(Some(&*expr), |link| match link {
        Expr::BinaryOp { left, op, .. } if *op == operator => Some(left),
        _ => None,
    })
    .count();
    if length > MAX_CHAIN_LENGTH {
        let message = format!("a chain of {operator} has over {MAX_CHAIN_LENGTH} operands: use IN");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    if length >= MIN_BALANCED_CHAIN_LENGTH {
        let mut operands = Vec::with_capacity(length);
        let mut rest = mem::replace(expr, Expr::value(Value::Null));
        for _ in 1..length {
            let Expr::BinaryOp { left, right, .. } = rest else { unreachable!("counted above") };
            operands.push(*right);
            rest = *left;
        }
        operands.push(rest);
        *expr = build_balanced_tree(&mut operands, length, &operator);
    }
    Ok(())
}

/// Combines the last `count` of `reversed_operands`.
fn build_balanced_tree(
    reversed_operands: &mut Vec<Expr>,
    count: usize,
    operator: &BinaryOperator,
) -> Expr {
    if count == 1 {
        return reversed_operands.pop().expect("count is at most the number of operands");
    }
    let left = Box::new(build_balanced_tree(reversed_operands, count / 2, operator));
    let right = Box::new(build_balanced_tree(reversed_operands, count - count / 2, operator));
    Expr::BinaryOp { left, op: operator.clone(), right }
}
