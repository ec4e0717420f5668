//! Keeps a name that several tables of a subquery have from meaning a column of an outer query.
//!
//! DataFusion treats an ambiguous name like a missing one, and looks for it in the next scope.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Select, SetExpr, VisitMut, VisitorMut};

use super::joins::has_several_tables;
use super::sort_keys::{mark_own_column, visit_names};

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
