//! Keeps a name that is invalid in a subquery from meaning a column of an outer query.
//!
//! DataFusion looks in the next scope for a name that is ambiguous, or that its table lacks.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Select, SetExpr, VisitorMut};
use shoal_traversal::VisitMut;

use super::fold_identifier;
use super::joins::has_several_tables;
use super::normalize::{create_call, take_expr};
use super::sort_keys::{mark_own_column, visit_names};
use super::whole_rows::list_from_items;
use crate::binder::markers;

/// Marks the unqualified names of each subquery in the normalised `tree` that reads several tables.
pub(super) fn mark_ambiguous_names(tree: &mut ast::Query) {
    let ControlFlow::Continue(()) = tree.visit(&mut NameMarker { query_depth: 0 });
}

struct NameMarker {
    query_depth: usize,
}

impl VisitorMut for NameMarker {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        if matches!(&*query.body, SetExpr::Select(select) if self.may_be_ambiguous(select)) {
            visit_names(&mut query.order_by, |_, expr| mark_own_column(expr));
        }
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if self.may_be_ambiguous(select) {
            visit_names(select, |_, expr| mark_own_column(expr));
        }
        ControlFlow::Continue(())
    }
}

impl NameMarker {
    fn may_be_ambiguous(&self, select: &Select) -> bool {
        self.query_depth > 1 && has_several_tables(select)
    }
}

/// Marks each `table.column` in the normalised `tree` if its own and an enclosing `SELECT` have that table.
pub(super) fn mark_shadowing_tables(tree: &mut ast::Query) {
    let ControlFlow::Continue(()) = tree.visit(&mut TableMarker::default());
}

#[derive(Default)]
struct TableMarker {
    /// The names of the `FROM` items of each enclosing `SELECT`.
    scopes: Vec<Vec<String>>,
}

impl TableMarker {
    fn mark_columns(&self, root: &mut impl VisitMut, mut table_names: Vec<String>) {
        table_names.retain(|name| self.scopes.iter().any(|scope| scope.contains(name)));
        if table_names.is_empty() {
            return;
        }
        visit_names(root, |_, expr| {
            if let Expr::CompoundIdentifier(parts) = expr
                && let [table, _] = &parts[..]
                && table_names.contains(&fold_identifier(table))
            {
                *expr = create_call(markers::OWN_TABLE, [take_expr(expr)]);
            }
        });
    }
}

impl VisitorMut for TableMarker {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        if let SetExpr::Select(select) = &mut *query.body {
            self.mark_columns(&mut query.order_by, list_item_names(select));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.scopes.push(list_item_names(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let table_names = self.scopes.pop().unwrap_or_default();
        self.mark_columns(select, table_names);
        ControlFlow::Continue(())
    }
}

fn list_item_names(select: &mut Select) -> Vec<String> {
    list_from_items(select).into_iter().map(|item| item.name).collect()
}
