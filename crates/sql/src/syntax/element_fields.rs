//! Lets an unqualified name mean a field of the struct that `unnest(items) i` leaves whole.

use std::collections::HashSet;
use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, DataType, Expr, GroupByExpr, Ident, OrderBy, Select, SelectItem, SetExpr, TableFactor,
    Value, VisitorMut,
};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::VisitMut;

use super::field_names::list_own_tables;
use super::normalize::{create_call, create_string, list_plain_arguments, take_expr};
use super::scope::visit_own_expressions;
use super::sort_keys::{collect_names, visit_names};
use super::whole_rows::list_from_items;
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// Each marker lists the aliases and tables in its scope, so their total size is quadratic.
const MAX_MARKER_BYTES: usize = 64 << 20;

/// Wraps each such name of the normalised `tree` in a [`markers::ELEMENT_FIELD`].
pub(super) fn mark_element_fields(tree: &mut ast::Query) -> Result<()> {
    tree.visit(&mut FieldMarker::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct FieldMarker {
    /// One for each enclosing `SELECT`.
    scopes: Vec<Scope>,
    /// The `ORDER BY` of each enclosing query, which is visited in the scope of the query's body.
    orderings: Vec<Option<OrderBy>>,
    marker_bytes: usize,
}

#[derive(Default)]
struct Scope {
    tables: Vec<String>,
    element_aliases: Vec<String>,
}

impl Scope {
    fn new(select: &mut Select) -> Self {
        let elements = list_from_items(select).into_iter().filter(|it| is_whole_element(it.factor));
        let element_aliases = elements.map(|it| it.name).collect();
        Self { tables: list_own_tables(select), element_aliases }
    }
}

fn is_whole_element(factor: &TableFactor) -> bool {
    let TableFactor::UNNEST { alias: Some(alias), .. } = factor else { return false };
    matches!(alias.columns.first().and_then(|it| it.data_type.as_ref()),
        Some(DataType::Custom(path, _)) if fold_object_name(path)[0] == markers::WHOLE_ELEMENT)
}

#[derive(Clone, Copy, PartialEq)]
enum NameKind {
    /// That of a select item without an alias.
    Output,
    /// That of an alias, in a clause that prefers input columns.
    ShadowedAlias,
    Other,
}

impl FieldMarker {
    fn mark_names(
        &mut self,
        root: &mut impl VisitMut,
        get_kind: impl Fn(&str) -> NameKind,
    ) -> ControlFlow<Error> {
        let Some(start) = self.scopes.iter().position(|it| !it.element_aliases.is_empty()) else {
            return ControlFlow::Continue(());
        };
        let (mut sources, mut size_bytes) = (Vec::new(), 0);
        for scope in self.scopes[start..].iter().rev() {
            let tables = scope.tables.join("\0");
            size_bytes += tables.len() + scope.element_aliases.concat().len();
            sources.push(create_string(tables));
            let aliases = scope.element_aliases.iter();
            sources.extend(aliases.map(|alias| Expr::Identifier(Ident::with_quote('"', alias))));
        }
        size_bytes += sources.len() * size_of::<ast::FunctionArg>();
        let mut mark_name = |name: String, expr: &mut Expr| {
            if !matches!(expr, Expr::CompoundIdentifier(_)) && self.marker_bytes <= MAX_MARKER_BYTES
            {
                self.marker_bytes += size_bytes;
                let kind = match expr {
                    Expr::Identifier(_) => get_kind(&name),
                    _ => NameKind::ShadowedAlias,
                };
                let flags = [NameKind::Output, NameKind::ShadowedAlias]
                    .map(|it| Expr::value(Value::Boolean(it == kind)));
                let arguments = [take_expr(expr), create_string(name)].into_iter().chain(flags);
                *expr = create_call(markers::ELEMENT_FIELD, arguments.chain(sources.clone()));
            }
        };
        visit_names(root, &mut mark_name);
        let Ok(()) = visit_own_expressions::<Infallible>(root, |expr| {
            if let Expr::Function(call) = expr
                && fold_object_name(&call.name) == [markers::INPUT_OR_ALIAS]
            {
                visit_names(&mut call.args, &mut mark_name);
                // A group key has only the name as an argument.
                if let Some([Expr::Value(name)]) = list_plain_arguments(call).as_deref()
                    && let Some(name) = name.clone().into_string()
                {
                    mark_name(name, expr);
                }
            }
            Ok(())
        });
        if self.marker_bytes > MAX_MARKER_BYTES {
            let message = "the query has too many unqualified names beside functions in FROM";
            return ControlFlow::Break(Error::new(ErrorKind::LimitExceeded, message));
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for FieldMarker {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.orderings.push(query.order_by.take());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        query.order_by = self.orderings.pop().flatten();
        if let SetExpr::Values(values) = &mut *query.body {
            self.mark_names(values, |_| NameKind::Other)?;
        }
        self.scopes.push(match &mut *query.body {
            SetExpr::Select(select) => Scope::new(select),
            _ => Scope::default(),
        });
        query.order_by.visit(self)?;
        let mut output_names = HashSet::new();
        for item in query.body.as_select().into_iter().flat_map(|it| &it.projection) {
            if let SelectItem::UnnamedExpr(column) = item {
                collect_names(column, &mut output_names);
            }
        }
        self.mark_names(&mut query.order_by, |name| {
            if output_names.contains(name) { NameKind::Output } else { NameKind::Other }
        })?;
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        self.scopes.push(Scope::new(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let mut items = mem::take(&mut select.projection);
        let mut aliases = HashSet::new();
        for item in &mut items {
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                aliases.insert(fold_identifier(alias));
            }
            let is_output = matches!(item, SelectItem::UnnamedExpr(_));
            self.mark_names(item, |_| if is_output { NameKind::Output } else { NameKind::Other })?;
        }
        let mut group_by = mem::replace(&mut select.group_by, GroupByExpr::All(Vec::new()));
        let mut having = select.having.take();
        let get_kind = |name: &str| {
            if aliases.contains(name) { NameKind::ShadowedAlias } else { NameKind::Other }
        };
        self.mark_names(&mut group_by, get_kind)?;
        self.mark_names(&mut having, get_kind)?;
        self.mark_names(select, |_| NameKind::Other)?;
        (select.group_by, select.having) = (group_by, having);
        select.projection = items;
        self.scopes.pop();
        ControlFlow::Continue(())
    }
}
