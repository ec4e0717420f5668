//! Gives the `FROM` list of a subquery a scope of its own, if it has a lateral item.
//!
//! For a lateral item, DataFusion merges the preceding items with those of the enclosing query, so a
//! name that both have is ambiguous, or is taken from a query further out. Such a list is therefore
//! planned inside a query that has no columns to merge, from which the binder takes it out again.

use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Ident, Select, SelectItem, SetExpr, TableFactor, TableWithJoins, VisitorMut,
};
use shoal_traversal::VisitMut;

use super::normalize::{QUERY_TEMPLATE, create_number};
use super::relations::create_alias;
use crate::binder::markers;

/// Must be the last rewrite of `tree`, because it hides the `FROM` items from their `SELECT`.
pub(super) fn isolate_lateral_scopes(tree: &mut ast::Query) {
    let ControlFlow::Continue(()) = tree.visit(&mut ScopeIsolator { select_depth: 0 });
}

struct ScopeIsolator {
    select_depth: usize,
}

impl VisitorMut for ScopeIsolator {
    type Break = Infallible;

    /// `ORDER BY` is in the scope of its `SELECT`, but is visited after it.
    fn pre_visit_order_by_expr(&mut self, _: &mut ast::OrderByExpr) -> ControlFlow<Infallible> {
        self.select_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_order_by_expr(&mut self, _: &mut ast::OrderByExpr) -> ControlFlow<Infallible> {
        self.select_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.select_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.select_depth -= 1;
        let mut factors = Vec::new();
        select.from.iter().for_each(|from| list_factors(from, &mut factors));
        if self.select_depth > 0 && factors.into_iter().skip(1).any(is_lateral) {
            // The first item replaces the items of the enclosing `FROM` list in DataFusion's context.
            let items = [Vec::new(), mem::take(&mut select.from)].map(create_derived_table);
            let table_with_joins = Box::new(create_derived_table(items.into()));
            let alias = Some(create_alias(markers::LATERAL_SCOPE));
            let relation = TableFactor::NestedJoin { table_with_joins, alias };
            select.from = vec![TableWithJoins { relation, joins: Vec::new() }];
        }
        ControlFlow::Continue(())
    }
}

/// Returns `(SELECT 1 FROM <from>)`, whose column has a name that depends on the length of `from`.
fn create_derived_table(from: Vec<TableWithJoins>) -> TableWithJoins {
    let mut subquery = Box::new(QUERY_TEMPLATE.clone());
    if let SetExpr::Select(select) = &mut *subquery.body {
        let alias = Ident::with_quote('"', format!("{}#{}", markers::LATERAL_SCOPE, from.len()));
        select.projection = vec![SelectItem::ExprWithAlias { expr: create_number(1), alias }];
        select.from = from;
    }
    let relation = TableFactor::Derived { lateral: false, subquery, alias: None, sample: None };
    TableWithJoins { relation, joins: Vec::new() }
}

/// Returns whether `factor` is from [`create_derived_table`], so that its `FROM` list is that of the
/// enclosing `SELECT`.
pub(crate) fn is_lateral_scope(factor: &TableFactor) -> bool {
    let TableFactor::Derived { subquery, .. } = factor else { return false };
    matches!(subquery.body.as_select().map(|select| &select.projection[..]),
        Some([SelectItem::ExprWithAlias { alias, .. }])
            if alias.value.starts_with(markers::LATERAL_SCOPE))
}

fn list_factors<'a>(from: &'a TableWithJoins, factors: &mut Vec<&'a TableFactor>) {
    for factor in [&from.relation].into_iter().chain(from.joins.iter().map(|it| &it.relation)) {
        match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                list_factors(table_with_joins, factors);
            }
            _ => factors.push(factor),
        }
    }
}

fn is_lateral(factor: &TableFactor) -> bool {
    matches!(factor, TableFactor::UNNEST { .. } | TableFactor::Derived { lateral: true, .. })
}
