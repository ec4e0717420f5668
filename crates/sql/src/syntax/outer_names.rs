//! Tells the binder which `FROM` items of the enclosing queries a name may read.
//!
//! DataFusion takes `t.x` for a field of any nearer column `t`. It also skips an enclosing query in
//! which a name is ambiguous, or whose table `t` lacks `x`.

use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, Ident, OrderBy, Select, SetExpr, TableFactor, TableWithJoins, Value,
    VisitorMut,
};
use itertools::Itertools;
use shoal_traversal::VisitMut;

use super::field_names::{get_item_name, list_using_aliases};
use super::fold_identifier;
use super::normalize::{QUERY_TEMPLATE, create_call, create_string, take_expr};
use super::scope::visit_own_expressions;
use super::sort_keys::visit_names;
use super::whole_rows::{list_from_items, mark_row_source};
use crate::binder::markers;

/// Wraps the names of the normalised `tree` in [`markers::OUTER_COLUMN`] and [`markers::OUTER_NAME`].
pub(super) fn mark_outer_names(tree: &mut ast::Query) {
    NameMarker::default().visit_query(tree);
}

#[derive(Default)]
struct NameMarker {
    /// One for each enclosing `SELECT`.
    scopes: Vec<Scope>,
    scope_count: usize,
}

#[derive(Default)]
struct Scope {
    number: usize,
    /// The items that the current clause may read.
    items: Vec<Item>,
    /// The names of the items that no outer join pads.
    unpadded_names: Vec<String>,
    source_count: usize,
    /// Whether a marker needs the schema of an item.
    is_read: bool,
}

struct Item {
    name: String,
    /// The binder's key for a schema that has its columns.
    source: String,
}

impl NameMarker {
    fn visit_query(&mut self, query: &mut ast::Query) {
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            self.visit_query(&mut cte.query);
        }
        self.visit_body(&mut query.body, &mut query.order_by);
    }

    fn visit_body(&mut self, body: &mut SetExpr, order_by: &mut Option<OrderBy>) {
        match body {
            SetExpr::Select(select) => self.visit_select(select, order_by),
            SetExpr::Query(query) => self.visit_query(query),
            SetExpr::SetOperation { left, right, .. } => {
                self.visit_body(left, &mut None);
                self.visit_body(right, &mut None);
            }
            _ => self.visit_without_columns(body),
        }
    }

    fn visit_select(&mut self, select: &mut Select, order_by: &mut Option<OrderBy>) {
        self.scope_count += 1;
        let items = list_from_items(select).into_iter();
        let unpadded_names = items.filter(|it| !it.may_be_padded).map(|it| it.name).collect();
        self.scopes.push(Scope { number: self.scope_count, unpadded_names, ..Scope::default() });
        let mut from = mem::take(&mut select.from);
        from.iter_mut().for_each(|table| self.visit_table(table));
        self.visit_clause(select);
        self.visit_clause(order_by);
        if let Some(mut scope) = self.scopes.pop().filter(|scope| scope.is_read) {
            scope.source_count = 0;
            from.iter_mut().for_each(|table| scope.mark_sources(table));
        }
        select.from = from;
    }

    fn get_scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a FROM item is in a SELECT")
    }

    fn visit_table(&mut self, table: &mut TableWithJoins) {
        let first_index = self.get_scope().items.len();
        self.visit_factor(&mut table.relation);
        for join in &mut table.joins {
            self.visit_factor(&mut join.relation);
            self.hide_items(first_index, |it| it.visit_clause(&mut join.join_operator));
        }
    }

    fn visit_factor(&mut self, factor: &mut TableFactor) {
        let first_index = self.get_scope().items.len();
        match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => self.visit_table(table_with_joins),
            TableFactor::Derived { lateral: false, subquery, .. } => {
                self.hide_items(first_index, |it| it.visit_query(subquery));
            }
            _ => self.visit_without_columns(factor),
        }
        let scope = self.get_scope();
        match get_item_name(factor) {
            Some(name) if name.starts_with(markers::USING) => {
                let TableFactor::NestedJoin { table_with_joins, .. } = factor else { return };
                let aliases = table_with_joins.joins.iter().flat_map(list_using_aliases);
                let names = aliases.chain([name.clone()]);
                scope.items.extend(names.map(|it| Item { name: it, source: name.clone() }));
            }
            Some(name) if !name.starts_with(markers::ROW_SOURCE) => {
                // The alias of a join hides the items in it.
                scope.items.truncate(first_index);
                let source = scope.create_source();
                scope.items.push(Item { name, source });
            }
            _ => {}
        }
    }

    /// Calls `visit` without the first `item_count` items of the innermost scope.
    fn hide_items(&mut self, item_count: usize, visit: impl FnOnce(&mut Self)) {
        let hidden_items = self.get_scope().items.drain(..item_count).collect_vec();
        visit(self);
        self.get_scope().items.splice(..0, hidden_items);
    }

    /// Visits `VALUES` or a lateral item, in which every column is an outer one.
    fn visit_without_columns(&mut self, root: &mut impl VisitMut) {
        self.scopes.push(Scope::default());
        self.visit_clause(root);
        self.scopes.pop();
    }

    fn visit_clause(&mut self, root: &mut impl VisitMut) {
        let ControlFlow::Continue(()) =
            root.visit(&mut SubqueryVisitor { marker: self, subquery: None });
        if self.scopes.iter().rev().skip(1).all(|scope| scope.items.is_empty()) {
            return;
        }
        visit_names(root, |_, expr| match expr {
            Expr::CompoundIdentifier(parts) => {
                if let [table, column] = &parts[..]
                    && let Some(call) = self.create_outer_column(table, column)
                {
                    *expr = call;
                }
            }
            _ => self.mark_bare_name(expr),
        });
        // In `t.x[1]`, the parser makes only `t` the root.
        let Ok(()) = visit_own_expressions::<Infallible>(root, |expr| {
            if let Expr::CompoundFieldAccess { root, access_chain } = expr
                && let Expr::Identifier(table) = &**root
                && let [AccessExpr::Dot(Expr::Identifier(column)), _, ..] = &access_chain[..]
                && let Some(call) = self.create_outer_column(table, column)
            {
                **root = call;
                access_chain.remove(0);
            }
            Ok(())
        });
    }

    /// Returns `None` unless `table` is the name of one item of an enclosing query.
    fn create_outer_column(&mut self, table: &Ident, column: &Ident) -> Option<Expr> {
        let name = fold_identifier(table);
        let mut scopes = self.scopes.iter_mut().rev().enumerate();
        let (1.., scope) = scopes.find(|it| it.1.items.iter().any(|item| item.name == name))?
        else {
            return None;
        };
        let item = scope.items.iter().filter(|item| item.name == name).exactly_one().ok()?;
        let names = [&item.source, &name, &fold_identifier(column)].map(create_string);
        scope.is_read = true;
        let may_be_padded = Expr::value(Value::Boolean(!scope.unpadded_names.contains(&name)));
        let arguments = names.into_iter().chain([may_be_padded, Expr::Identifier(table.clone())]);
        Some(create_call(markers::OUTER_COLUMN, arguments))
    }

    /// Marks `name` if an enclosing query other than the outermost has several items.
    fn mark_bare_name(&mut self, name: &mut Expr) {
        let scopes = self.scopes.iter_mut().dropping_back(1).filter(|it| !it.items.is_empty());
        let scopes = scopes.skip(1).skip_while(|scope| scope.items.len() == 1);
        let source_lists = scopes.map(|scope| {
            scope.is_read = true;
            create_string(scope.items.iter().map(|item| &item.source).join(" "))
        });
        let source_lists = source_lists.collect_vec();
        if !source_lists.is_empty() {
            let arguments = [take_expr(name)].into_iter().chain(source_lists.into_iter().rev());
            *name = create_call(markers::OUTER_NAME, arguments);
        }
    }
}

impl Scope {
    fn create_source(&mut self) -> String {
        self.source_count += 1;
        format!("{}scope#{}#{}", markers::ROW_SOURCE, self.number, self.source_count)
    }

    /// Numbers the items in the same order as [`NameMarker::visit_factor`].
    fn mark_sources(&mut self, table: &mut TableWithJoins) {
        let joined_factors = table.joins.iter_mut().map(|join| &mut join.relation);
        for factor in [&mut table.relation].into_iter().chain(joined_factors) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.mark_sources(table_with_joins);
            }
            if get_item_name(factor).is_some_and(|name| {
                !name.starts_with(markers::USING) && !name.starts_with(markers::ROW_SOURCE)
            }) {
                mark_row_source(factor, &self.create_source());
            }
        }
    }
}

/// Hands each outermost subquery to `marker`. A placeholder keeps the traversal out of it.
struct SubqueryVisitor<'a> {
    marker: &'a mut NameMarker,
    subquery: Option<ast::Query>,
}

impl VisitorMut for SubqueryVisitor<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        self.marker.visit_query(query);
        self.subquery = Some(mem::replace(query, QUERY_TEMPLATE.clone()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        if let Some(subquery) = self.subquery.take() {
            *query = subquery;
        }
        ControlFlow::Continue(())
    }
}
