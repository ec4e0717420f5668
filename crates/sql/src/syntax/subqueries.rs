//! The uses of subqueries and outer columns that DataFusion's SQL planner would refuse.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinOperator, TableFactor, TableWithJoins,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::normalize::{create_call, create_string, get_marked_subquery};
use super::rows::list_fields;
use super::tokens::get_keyword;
use crate::binder::markers;

/// Returns a call of [`markers::ROW_SUBQUERY`] if `expr` compares a row with a subquery.
pub(super) fn mark_row_subquery(expr: &Expr) -> Option<Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let (row, test, operand) = match expr {
        Expr::InSubquery { expr: row, negated: false, .. } => (row, "IN".to_owned(), expr),
        Expr::InSubquery { expr: row, negated: true, .. } => (row, "NOT IN".to_owned(), expr),
        Expr::AnyOp { left, compare_op: Eq, right, .. } => (left, "IN".to_owned(), &**right),
        Expr::AllOp { left, compare_op: NotEq, right } => (left, "NOT IN".to_owned(), &**right),
        Expr::AnyOp { left, compare_op, right, .. } => {
            (left, format!("{compare_op} ANY"), &**right)
        }
        Expr::AllOp { left, compare_op, right } => (left, format!("{compare_op} ALL"), &**right),
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } => {
            (left, op.to_string(), &**right)
        }
        _ => return None,
    };
    let fields = list_fields(row)?.into_iter().cloned();
    let subquery = match operand {
        Expr::InSubquery { subquery, .. } => subquery.clone(),
        _ => match *get_marked_subquery(operand)? {
            Expr::Subquery(subquery) => subquery,
            _ => return None,
        },
    };
    // Only `EXISTS` accepts a subquery with several columns in every position.
    let arguments = [Expr::Exists { subquery, negated: false }, create_string(test)];
    Some(create_call(markers::ROW_SUBQUERY, arguments.into_iter().chain(fields)))
}

/// DataFusion takes every `unnest` for lateral, and so refuses it as the right side of a right or
/// full join, unless it is in parentheses.
pub(super) fn parenthesize_lateral_tables(from: &mut TableWithJoins) {
    use JoinOperator::{FullOuter, Right, RightOuter};
    for join in &mut from.joins {
        if let FullOuter(_) | Right(_) | RightOuter(_) = join.join_operator
            && let TableFactor::UNNEST { .. } | TableFactor::Derived { lateral: true, .. } =
                join.relation
        {
            let table = TableWithJoins { relation: join.relation.clone(), joins: Vec::new() };
            join.relation = TableFactor::NestedJoin { table_with_joins: table.into(), alias: None };
        }
    }
}

/// The parser takes the start of `IN ((SELECT …), …)` for the subquery of `IN`. So a list that starts
/// with a subquery gets `coalesce(…)` around it.
pub(super) fn wrap_listed_subqueries(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{EXCEPT, FETCH, IN, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, WITH};
    let mut insertions = HashMap::new();
    for start in 2..tokens.len().saturating_sub(1) {
        let [keyword, list, item, first] = [0, 1, 2, 3].map(|it| &tokens[start - 2 + it].token);
        if [list, item] != [&Token::LParen; 2]
            || get_keyword(keyword) != IN
            || !matches!(get_keyword(first), SELECT | WITH)
        {
            continue;
        }
        let mut depth = 0;
        let mut rest = tokens[start..].iter().map(|it| &it.token);
        let length = rest.position(|token| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            depth == 0
        });
        if let Some((length, next)) = length.zip(rest.next())
            && *next != Token::RParen
            && !matches!(
                get_keyword(next),
                EXCEPT | FETCH | INTERSECT | LIMIT | OFFSET | ORDER | UNION
            )
        {
            insertions.insert(start, vec![Token::make_word("coalesce", None), Token::LParen]);
            insertions.insert(start + length, vec![Token::RParen]);
        }
    }
    let tokens = tokens.into_iter().enumerate().flat_map(|(index, current)| {
        let (inserted, span) = (insertions.remove(&index).unwrap_or_default(), current.span);
        inserted.into_iter().map(move |token| TokenWithSpan::new(token, span)).chain([current])
    });
    tokens.collect()
}
