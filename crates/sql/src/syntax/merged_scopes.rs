//! Lets a subquery or a lateral item read a merged column of `USING` or `NATURAL` by its bare name.
//!
//! DataFusion finds that name ambiguous, and would go on to the queries further out. So such a subquery
//! is planned inside one more scope, which has only the merged columns.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, JoinConstraint, Select, TableAlias, TableAliasColumnDef, TableFactor,
    TableWithJoins, VisitorMut,
};
use shoal_traversal::{Visit, VisitMut, visit_expressions};

use super::joins::get_constraint;
use super::normalize::select_all_from;
use super::relations::{create_alias, get_alias};
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// A join that [`super::joins::mark_merging_joins`] has marked.
#[derive(Clone)]
struct MergingJoin {
    marker: Ident,
    /// The names in `USING`, or `None` for `NATURAL`.
    names: Option<HashSet<String>>,
}

/// Adds the scope to the subqueries and lateral items of `select`.
pub(super) fn add_merged_scopes(select: &mut Select) {
    let mut joins = Vec::new();
    select.from.iter_mut().for_each(|from| visit_table(from, &mut joins));
    if !joins.is_empty() {
        let from = std::mem::take(&mut select.from);
        wrap_subqueries(select, &joins);
        select.from = from;
    }
}

/// Adds the scope to the subqueries in `order_by`, which belongs to `select`.
pub(super) fn add_sort_scopes(select: &Select, order_by: &mut Option<ast::OrderBy>) {
    let mut joins = Vec::new();
    select.from.iter().for_each(|from| list_joins(from, &mut joins));
    wrap_subqueries(order_by, &joins);
}

/// Appends the joins of `from` whose merged columns are visible above it, the innermost first.
fn list_joins(from: &TableWithJoins, joins: &mut Vec<MergingJoin>) {
    list_factor_joins(&from.relation, joins);
    from.joins.iter().for_each(|join| list_factor_joins(&join.relation, joins));
}

fn list_factor_joins(factor: &TableFactor, joins: &mut Vec<MergingJoin>) {
    match factor {
        TableFactor::NestedJoin { table_with_joins, alias: None } => {
            list_joins(table_with_joins, joins);
        }
        TableFactor::NestedJoin { table_with_joins, alias: Some(alias) }
            if alias.name.value.starts_with(markers::USING) =>
        {
            list_joins(table_with_joins, joins);
            let names = match table_with_joins.joins.last().and_then(get_constraint) {
                Some(JoinConstraint::Using(names)) => {
                    Some(names.iter().flat_map(fold_object_name).collect())
                }
                _ => None,
            };
            joins.push(MergingJoin { marker: alias.name.clone(), names });
        }
        _ => {}
    }
}

/// `joins` are those that precede `from`, and get its own. A join condition sees only the latter.
fn visit_table(from: &mut TableWithJoins, joins: &mut Vec<MergingJoin>) {
    let first_index = joins.len();
    visit_factor(&mut from.relation, joins);
    for join in &mut from.joins {
        visit_factor(&mut join.relation, joins);
        wrap_subqueries(&mut join.join_operator, &joins[first_index..]);
    }
}

fn visit_factor(factor: &mut TableFactor, joins: &mut Vec<MergingJoin>) {
    match factor {
        TableFactor::NestedJoin { table_with_joins, .. } => {
            visit_table(table_with_joins, &mut joins.clone());
        }
        TableFactor::Derived { lateral: true, subquery, .. } => wrap_query(subquery, joins),
        TableFactor::UNNEST { array_exprs, .. } if reads_merged_column(array_exprs, joins) => {
            let alias = get_alias(factor).and_then(|it| it.clone());
            let alias = alias.map(|it| TableAlias { columns: Vec::new(), ..it });
            let mut subquery = Box::new(select_all_from(factor.clone()));
            wrap_query(&mut subquery, joins);
            *factor = TableFactor::Derived { lateral: true, subquery, alias, sample: None };
        }
        _ => {}
    }
    list_factor_joins(factor, joins);
}

fn reads_merged_column(root: &impl Visit, joins: &[MergingJoin]) -> bool {
    let is_merged = |name: String| {
        joins.iter().any(|join| join.names.as_ref().is_none_or(|names| names.contains(&name)))
    };
    let find_name = |expr: &Expr| match expr {
        Expr::Identifier(name) if is_merged(fold_identifier(name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    !joins.is_empty() && visit_expressions(root, find_name).is_break()
}

fn wrap_query(query: &mut ast::Query, joins: &[MergingJoin]) {
    if reads_merged_column(query, joins) {
        let columns = joins.iter().map(|join| TableAliasColumnDef::from_name(&join.marker.value));
        let alias =
            TableAlias { columns: columns.collect(), ..create_alias(markers::MERGED_SCOPE) };
        let (subquery, alias) = (Box::new(query.clone()), Some(alias));
        *query =
            select_all_from(TableFactor::Derived { lateral: false, subquery, alias, sample: None });
    }
}

fn wrap_subqueries(root: &mut impl VisitMut, joins: &[MergingJoin]) {
    if !joins.is_empty() {
        let ControlFlow::Continue(()) = root.visit(&mut SubqueryWrapper { joins, query_depth: 0 });
    }
}

struct SubqueryWrapper<'a> {
    joins: &'a [MergingJoin],
    query_depth: usize,
}

impl VisitorMut for SubqueryWrapper<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        self.query_depth -= 1;
        if self.query_depth == 0 {
            wrap_query(query, self.joins);
        }
        ControlFlow::Continue(())
    }
}
