//! `[catalog.]namespace.table.column` in a query that has another `FROM` item called `table`.
//!
//! DataFusion matches such a name with any item that has no namespace. In PostgreSQL it means only
//! that table, without an alias.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, ObjectNamePart, Select, SetExpr, TableFactor, VisitorMut,
};
use shoal_traversal::VisitMut;

use super::normalize::{create_call, create_string, take_expr};
use super::relations::get_alias;
use super::whole_rows::{list_from_items, mark_row_source};
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// Stands for the namespace of a table that is named without one, beside a namesake that has one.
pub(super) const SEARCH_PATH_MARKER: &str = "$search_path";

/// Wraps each such name in a [`markers::QUALIFIED_COLUMN`]. `tree` must have its tables as written.
pub(super) fn mark_qualified_columns(tree: &mut ast::Query) {
    let ControlFlow::Continue(()) = tree.visit(&mut ColumnMarker::default());
}

#[derive(Default)]
struct ColumnMarker {
    queries: Vec<EnclosingQuery>,
    /// The `FROM` items of each enclosing `SELECT`.
    scopes: Vec<Vec<Item>>,
    source_count: usize,
}

struct EnclosingQuery {
    cte_names: Vec<String>,
    is_select: bool,
}

struct Item {
    name: String,
    /// The parts of the name of a table without an alias. Empty for any other item.
    path: Vec<String>,
    /// Whether the table's name has been given [`SEARCH_PATH_MARKER`], which `path` omits.
    has_marker: bool,
    /// The alias of its [`markers::ROW_SOURCE`], once a marked name reads it.
    source: Option<String>,
}

impl ColumnMarker {
    fn mark_column(&mut self, expr: &mut Expr, [namespace, table, column]: [String; 3]) {
        let own_item_count =
            self.scopes.last().into_iter().flatten().filter(|it| it.name == table).count();
        let items = self.scopes.iter_mut().rev().flatten();
        let mut items: Vec<_> = items.filter(|it| it.name == table).collect();
        let path = [namespace, table];
        let index = items.iter().position(|item| item.path.ends_with(&path));
        let index = index.or_else(|| items.iter().position(|item| item.path.len() == 1));
        let Some(index) = index else { return };
        let is_outer = index >= own_item_count.max(1);
        let candidates = &items[if is_outer { 0 } else { index }..=index];
        if candidates.iter().find(|item| item.path.len() == 1).is_some_and(|item| item.has_marker)
            && let Expr::CompoundIdentifier(parts) = expr
        {
            parts.splice(..parts.len() - 2, [Ident::with_quote('"', SEARCH_PATH_MARKER)]);
        }
        if !is_outer {
            return;
        }
        // `search_path` decides whether a table without a namespace is the same one.
        let has_bare_table = items[..index].iter().any(|item| item.path.len() == 1);
        let source = items[index].source.get_or_insert_with(|| {
            self.source_count += 1;
            format!("{}table#{}", markers::ROW_SOURCE, self.source_count)
        });
        let namespace = if has_bare_table { &path[0] } else { "" };
        let arguments = [source, namespace, &path[1], &column].map(create_string);
        *expr =
            create_call(markers::QUALIFIED_COLUMN, arguments.into_iter().chain([take_expr(expr)]));
    }

    fn leave_select(&mut self, select: &mut Select) {
        let items = self.scopes.pop().unwrap_or_default();
        for (from_item, item) in list_from_items(select).into_iter().zip(items) {
            if let Some(source) = item.source {
                mark_row_source(from_item.factor, &source);
            }
        }
    }

    fn describe_item(&self, name: String, factor: &mut TableFactor) -> Item {
        let has_alias = get_alias(factor).is_some_and(|alias| alias.is_some());
        let mut path = match factor {
            TableFactor::Table { name, .. } if !has_alias => fold_object_name(name),
            _ => Vec::new(),
        };
        if path.len() == 1 && self.queries.iter().any(|query| query.cte_names.contains(&name)) {
            path.clear();
        }
        Item { name, path, has_marker: false, source: None }
    }
}

/// Gives [`SEARCH_PATH_MARKER`] to each table of `select` that would match the columns of another.
fn mark_bare_namesakes(select: &mut Select, items: &mut [Item]) {
    let qualified_items = items.iter().filter(|item| item.path.len() > 1);
    let qualified_names: Vec<_> = qualified_items.map(|item| item.name.clone()).collect();
    for (from_item, item) in list_from_items(select).into_iter().zip(items) {
        if let TableFactor::Table { name, args: None, .. } = from_item.factor
            && item.path.len() == 1
            && qualified_names.contains(&item.name)
        {
            name.0
                .insert(0, ObjectNamePart::Identifier(Ident::with_quote('"', SEARCH_PATH_MARKER)));
            item.has_marker = true;
        }
    }
}

impl VisitorMut for ColumnMarker {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.queries.push(EnclosingQuery {
            cte_names: ctes.map(|cte| fold_identifier(&cte.alias.name)).collect(),
            is_select: matches!(*query.body, SetExpr::Select(_)),
        });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        if let SetExpr::Select(select) = &mut *query.body {
            self.leave_select(select);
        }
        self.queries.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let items = list_from_items(select).into_iter();
        let mut items: Vec<_> = items.map(|it| self.describe_item(it.name, it.factor)).collect();
        mark_bare_namesakes(select, &mut items);
        self.scopes.push(items);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        // The items of the body of a query stay in scope for its `ORDER BY`, which is visited later.
        if self.queries.last().is_none_or(|query| !query.is_select) {
            self.leave_select(select);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [namespace, table, column] | [_, namespace, table, column] = &parts[..]
        {
            let names = [namespace, table, column].map(fold_identifier);
            self.mark_column(expr, names);
        }
        ControlFlow::Continue(())
    }
}
