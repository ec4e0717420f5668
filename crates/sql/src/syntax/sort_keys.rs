//! Name resolution in `ORDER BY`.
//!
//! In PostgreSQL only a bare name may mean an output column. Inside an expression a name means an
//! input column, while DataFusion prefers the output column there too. So an alias that a sort
//! expression names is given a suffix, which the binder removes above the sort.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Distinct, Expr, Ident, OrderByExpr, OrderByKind, Select, SelectItem, SetExpr, Value,
    VisitMut, VisitorMut,
};
use itertools::Itertools;

use super::fold_identifier;
use super::normalize::{create_call, create_marked_query, create_string};
use crate::binder::markers;

/// Replaces each sort expression that repeats or names a select item with that item's position.
///
/// If two input columns have the item's name too, DataFusion would look for it in an outer query.
pub(super) fn resolve_sort_keys(query: &mut ast::Query) {
    let Some((select, keys)) = get_sorted_select(query) else { return };
    // Positions are unknown after a wildcard.
    let items = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    for key in keys {
        while let Expr::Nested(inner) = &key.expr {
            key.expr = (**inner).clone();
        }
        let index = match &key.expr {
            Expr::Identifier(name) => find_output_column(select, name),
            Expr::Value(_) => None,
            expr => items.clone().position(|item| item == expr),
        };
        if let Some(index) = index {
            key.expr = Expr::value(Value::Number((index + 1).to_string(), false));
        }
    }
}

/// Returns the index of the select item called `name`, if there is only one and no wildcard.
fn find_output_column(select: &Select, name: &Ident) -> Option<usize> {
    let names = select.projection.iter().map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(Some(alias)),
        SelectItem::UnnamedExpr(expr) => Some(get_column_name(expr)),
        _ => None,
    });
    let (names, name) = (names.collect::<Option<Vec<_>>>()?, fold_identifier(name));
    let is_match = |other: Option<&Ident>| other.is_some_and(|it| fold_identifier(it) == name);
    names.into_iter().positions(is_match).exactly_one().ok()
}

pub(super) fn get_column_name(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    }
}

/// Replaces each position or output name in `DISTINCT ON` with that item's alias or expression.
pub(super) fn resolve_distinct_positions(select: &mut Select) {
    let Some(Distinct::On(mut keys)) = select.distinct.clone() else { return };
    for key in &mut keys {
        let index = match key {
            Expr::Value(it) => {
                it.to_string().parse::<usize>().ok().and_then(|it| it.checked_sub(1))
            }
            Expr::Identifier(name) => find_output_column(select, name),
            _ => None,
        };
        let mut items = select.projection.iter().map_while(|item| match item {
            SelectItem::UnnamedExpr(expr) => Some(expr.clone()),
            SelectItem::ExprWithAlias { alias, .. } => Some(Expr::Identifier(alias.clone())),
            _ => None,
        });
        if let Some(expr) = index.and_then(|index| items.nth(index)) {
            *key = expr;
        }
    }
    select.distinct = Some(Distinct::On(keys));
}

/// Renames the aliases that could hide an input column from a sort expression, and those that
/// `DISTINCT ON` names, which DataFusion could take for a column of an outer query.
pub(super) fn rename_hiding_aliases(query: &mut ast::Query) {
    let Some((select, keys)) = get_sorted_select(query) else { return };
    let mut sort_names = HashSet::new();
    if let Some(Distinct::On(keys)) = &select.distinct {
        let names = keys.iter().filter(|key| matches!(key, Expr::Identifier(_)));
        sort_names.extend(names.filter_map(get_column_name).map(fold_identifier));
    }
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        visit_names(&mut key.expr, |name, _| sort_names.extend([name]));
    }
    let mut renamed = HashSet::new();
    for item in &mut select.projection {
        if let SelectItem::ExprWithAlias { alias, .. } = item
            && let Some(name) = sort_names.take(&fold_identifier(alias))
        {
            *alias = create_renamed_alias(&name);
            renamed.insert(name);
        }
    }
    if renamed.is_empty() {
        return;
    }
    let prefer_input = |name: String, expr: &mut Expr| {
        if renamed.contains(&name) && matches!(expr, Expr::Identifier(_)) {
            *expr = create_call(markers::INPUT_OR_ALIAS, [create_string(name)]);
        }
    };
    let distinct_keys = match &mut select.distinct {
        Some(Distinct::On(keys)) => &mut keys[..],
        _ => &mut [],
    };
    for key in keys.iter_mut().map(|key| &mut key.expr).chain(distinct_keys) {
        match key {
            Expr::Identifier(name) if renamed.contains(&fold_identifier(name)) => {
                *name = create_renamed_alias(&fold_identifier(name));
            }
            _ => visit_names(key, prefer_input),
        }
    }
    visit_names(&mut select.group_by, prefer_input);
    visit_names(&mut select.having, prefer_input);
    visit_names(&mut select.qualify, prefer_input);
    *query = create_marked_query(markers::RESTORE_ALIASES, query.clone());
}

fn get_sorted_select(query: &mut ast::Query) -> Option<(&mut Select, &mut [OrderByExpr])> {
    match (&mut *query.body, query.order_by.as_mut().map(|it| &mut it.kind)) {
        (SetExpr::Select(select), Some(OrderByKind::Expressions(keys))) => Some((select, keys)),
        (SetExpr::Select(select), None) => Some((select, &mut [])),
        _ => None,
    }
}

fn create_renamed_alias(name: &str) -> Ident {
    Ident::with_quote('"', format!("{name}{}", markers::ALIAS_SUFFIX))
}

/// Calls `visit` with the name and the node of each column reference outside of subqueries and
/// subscripts.
pub(super) fn visit_names(root: &mut impl VisitMut, visit: impl FnMut(String, &mut Expr)) {
    let ControlFlow::Continue(()) = root.visit(&mut NameVisitor { visit, skipped_depth: 0 });
}

struct NameVisitor<F> {
    visit: F,
    skipped_depth: usize,
}

impl<F: FnMut(String, &mut Expr)> VisitorMut for NameVisitor<F> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.skipped_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.skipped_depth -= 1;
        ControlFlow::Continue(())
    }

    /// The identifiers in `table.column[1].field` are parts of one name.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.skipped_depth += usize::from(matches!(expr, Expr::CompoundFieldAccess { .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.skipped_depth -= usize::from(matches!(expr, Expr::CompoundFieldAccess { .. }));
        let identifier = get_column_name(expr);
        if let Some(name) = identifier.filter(|_| self.skipped_depth == 0).map(fold_identifier) {
            (self.visit)(name, expr);
        }
        ControlFlow::Continue(())
    }
}
