//! `ORDER BY`, `LIMIT` and `OFFSET` after a query in parentheses, which in PostgreSQL are clauses of
//! that query: `(SELECT … LIMIT 50) OFFSET 45` skips 45 rows and then returns 50.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, LimitClause, SetExpr, VisitorMut};
use shoal_traversal::VisitMut;

/// Clauses stay outside if the inner query has one of the same kind, which PostgreSQL refuses.
pub(super) fn merge_outer_clauses(tree: &mut ast::Query) {
    let ControlFlow::Continue(()) = tree.visit(&mut ClauseMerger);
}

struct ClauseMerger;

impl VisitorMut for ClauseMerger {
    type Break = Infallible;

    fn post_visit_query(&mut self, outer: &mut ast::Query) -> ControlFlow<Infallible> {
        let outer_clauses = list_clauses(outer);
        let SetExpr::Query(inner) = &mut *outer.body else { return ControlFlow::Continue(()) };
        let inner = skip_parentheses(inner);
        if list_clauses(inner).into_iter().zip(outer_clauses).any(|it| it == (true, true)) {
            return ControlFlow::Continue(());
        }
        inner.order_by = inner.order_by.take().or(outer.order_by.take());
        inner.fetch = inner.fetch.take().or(outer.fetch.take());
        match (&mut inner.limit_clause, outer.limit_clause.take()) {
            (
                Some(LimitClause::LimitOffset { limit, offset, .. }),
                Some(LimitClause::LimitOffset { limit: outer_limit, offset: outer_offset, .. }),
            ) => {
                *limit = limit.take().or(outer_limit);
                *offset = offset.take().or(outer_offset);
            }
            (clause, outer_clause) => *clause = clause.take().or(outer_clause),
        }
        ControlFlow::Continue(())
    }
}

/// Returns whether `query` has an `ORDER BY`, a `LIMIT` or `FETCH`, and an `OFFSET`.
fn list_clauses(query: &ast::Query) -> [bool; 3] {
    let (has_limit, has_offset) = match &query.limit_clause {
        Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.is_some(), offset.is_some()),
        other => (other.is_some(), other.is_some()),
    };
    [query.order_by.is_some(), has_limit || query.fetch.is_some(), has_offset]
}

/// Returns the outermost query in `query` that has a clause or is not only parentheses.
fn skip_parentheses(query: &mut ast::Query) -> &mut ast::Query {
    if list_clauses(query).contains(&true) || !matches!(*query.body, SetExpr::Query(_)) {
        return query;
    }
    let SetExpr::Query(inner) = &mut *query.body else { unreachable!("the body was just tested") };
    skip_parentheses(inner)
}
