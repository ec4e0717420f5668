//! The uses of subqueries and outer columns that DataFusion's SQL planner would refuse.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinOperator, TableFactor, TableWithJoins,
};

use super::normalize::{create_call, create_string, get_marked_subquery};
use super::rows::list_fields;
use crate::binder::markers;

/// Returns a call of [`markers::ROW_SUBQUERY`] if `expr` compares a row with a subquery.
pub(super) fn mark_row_subquery(expr: &Expr) -> Option<Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let (row, test, operand) = match expr {
        Expr::InSubquery { expr: row, negated: false, .. } => (row, "IN".to_owned(), expr),
        Expr::InSubquery { expr: row, negated: true, .. } => (row, "NOT IN".to_owned(), expr),
        Expr::AnyOp { left, compare_op: Eq, right, .. } => (left, "IN".to_owned(), &**right),
        Expr::AllOp { left, compare_op: NotEq, right } => (left, "NOT IN".to_owned(), &**right),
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
