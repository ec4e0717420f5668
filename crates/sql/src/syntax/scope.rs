//! Traversals that stay within one `SELECT`, and the traversal of all `SELECT`s.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, OrderBy, Query, Select, SetExpr, VisitorMut};
use shoal_core::{Error, Result};
use shoal_traversal::VisitMut;

use super::break_on_error;

/// Applies `rewrite` to each `SELECT` in `tree` and its `ORDER BY`, from the innermost outwards.
pub(super) fn rewrite_selects(
    tree: &mut Query,
    rewrite: impl Fn(&mut Select, &mut Option<OrderBy>) -> Result<()>,
) -> Result<()> {
    tree.visit(&mut SelectVisitor(rewrite)).break_value().map_or(Ok(()), Err)
}

struct SelectVisitor<F>(F);

impl<F: Fn(&mut Select, &mut Option<OrderBy>) -> Result<()>> SelectVisitor<F> {
    fn visit_body(&self, body: &mut SetExpr, order_by: &mut Option<OrderBy>) -> Result<()> {
        match body {
            SetExpr::Select(select) => (self.0)(select, order_by),
            SetExpr::SetOperation { left, right, .. } => {
                self.visit_body(left, &mut None)?;
                self.visit_body(right, &mut None)
            }
            _ => Ok(()),
        }
    }
}

impl<F: Fn(&mut Select, &mut Option<OrderBy>) -> Result<()>> VisitorMut for SelectVisitor<F> {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        break_on_error(self.visit_body(&mut query.body, &mut query.order_by))
    }
}

/// Calls `visit` for each expression in `root` outside of subqueries, operands first.
pub(super) fn visit_own_expressions<E>(
    root: &mut impl VisitMut,
    visit: impl FnMut(&mut Expr) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    root.visit(&mut ExpressionVisitor { visit, query_depth: 0 }).break_value().map_or(Ok(()), Err)
}

struct ExpressionVisitor<F> {
    visit: F,
    query_depth: usize,
}

impl<E, F: FnMut(&mut Expr) -> std::result::Result<(), E>> VisitorMut for ExpressionVisitor<F> {
    type Break = E;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<E> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<E> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<E> {
        let result = if self.query_depth == 0 { (self.visit)(expr) } else { Ok(()) };
        result.err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}
