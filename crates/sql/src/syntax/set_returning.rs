//! `ORDER BY` and `DISTINCT ON` in a `SELECT` whose select list returns sets.
//!
//! DataFusion loses a key that is no output column when it unnests, and does not unnest below
//! `DISTINCT ON`. So such keys become hidden columns, which the binder removes above the sort.

use std::collections::HashSet;
use std::convert::Infallible;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Distinct, Expr, Function, Ident, OrderByExpr, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, WindowSpec, WindowType,
};

use super::grouping::find_select_item;
use super::normalize::{
    create_call, create_function, create_marked_query, create_number, create_string,
    list_plain_arguments, select_all_from,
};
use super::operand_names::{is_set_returning, returns_sets};
use super::relations::create_alias;
use super::rows::combine;
use super::scope::visit_own_expressions;
use super::sort_keys::{collect_names, get_sorted_select};
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// Rewrites the keys of `query`. `finish` receives the query that has the original `SELECT`.
pub(super) fn project_keys(query: &mut ast::Query, finish: impl FnOnce(&mut ast::Query)) {
    let Some((select, sort_keys)) = get_sorted_select(query) else { return finish(query) };
    let has_sets = returns_sets(&mut select.projection)
        || returns_sets(&mut select.distinct)
        || sort_keys.iter_mut().any(|key| returns_sets(&mut key.expr));
    let mut distinct_keys = match &select.distinct {
        _ if !has_sets => return finish(query),
        Some(Distinct::Distinct) => return finish(query),
        Some(Distinct::On(keys)) => keys.clone(),
        _ => Vec::new(),
    };
    let is_unknown_position = |key: &Expr| {
        matches!(key, Expr::Value(_)) && find_select_item(&select.projection, key).is_none()
    };
    // Whether such a key returns sets decides when `DISTINCT ON` applies.
    if !distinct_keys.is_empty() && sort_keys.iter().any(|key| is_unknown_position(&key.expr)) {
        return finish(query);
    }
    select.distinct = None;
    if !distinct_keys.is_empty() && filter_first_rows(select, &distinct_keys, sort_keys) {
        distinct_keys.clear();
    }
    let (mut hidden_items, is_nested) = (Vec::new(), !distinct_keys.is_empty());
    for key in sort_keys.iter_mut().map(|key| &mut key.expr).chain(&mut distinct_keys) {
        let item = find_select_item(&select.projection, key).map(|(_, item)| item);
        if matches!(key, Expr::Value(_)) && item.is_none()
            || !is_nested && (item.is_some() || reads_alias(key, &select.projection))
        {
            continue;
        }
        let expr = resolve_key(&select.projection, key);
        let index = hidden_items.iter().position(|it| *it == expr).unwrap_or_else(|| {
            hidden_items.push(expr);
            hidden_items.len() - 1
        });
        *key = Expr::Identifier(create_hidden_name(index));
    }
    hidden_items.extend(list_nested_arguments(&mut select.projection));
    if hidden_items.is_empty() && !is_nested {
        return finish(query);
    }
    let items = hidden_items.into_iter().enumerate();
    select.projection.extend(
        items.map(|(index, expr)| SelectItem::ExprWithAlias {
            expr,
            alias: create_hidden_name(index),
        }),
    );
    if is_nested {
        let clauses = (query.with.take(), query.order_by.take(), query.limit_clause.take());
        let fetch = query.fetch.take();
        finish(query);
        let (subquery, alias) = (Box::new(query.clone()), Some(create_alias("unnested")));
        *query =
            select_all_from(TableFactor::Derived { lateral: false, subquery, alias, sample: None });
        ((query.with, query.order_by, query.limit_clause), query.fetch) = (clauses, fetch);
        if let SetExpr::Select(select) = &mut *query.body {
            select.distinct = Some(Distinct::On(distinct_keys));
        }
    } else {
        finish(query);
    }
    *query = create_marked_query(markers::REMOVE_HIDDEN, query.clone());
}

/// Returns what `key` means, as an expression of input columns. A name means the output column first,
/// which may be one that `table.*` selects.
pub(super) fn resolve_key(items: &[SelectItem], key: &Expr) -> Expr {
    let tables = items.iter().filter_map(|item| match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            fold_object_name(table).pop().map(create_string)
        }
        _ => None,
    });
    let tables: Vec<_> = tables.collect();
    match (find_select_item(items, key), key) {
        (Some((_, item)), _) => item.clone(),
        (None, Expr::Identifier(name)) if !tables.is_empty() => {
            let arguments = [create_string(fold_identifier(name)), key.clone()];
            create_call(markers::WILDCARD_COLUMN, arguments.into_iter().chain(tables))
        }
        _ => key.clone(),
    }
}

/// Returns the arguments, as a row, of each set-returning call that has another one among its operands.
/// DataFusion keeps the columns beside the inner call only if some other item reads them.
fn list_nested_arguments(items: &mut Vec<SelectItem>) -> Vec<Expr> {
    let mut rows = Vec::new();
    let Ok(()) = visit_own_expressions::<Infallible>(items, |expr| {
        if let Expr::Function(call) = expr
            && is_set_returning(call)
            && returns_sets(&mut call.args)
        {
            let arguments = list_plain_arguments(call).unwrap_or_default();
            rows.push(create_call("row", arguments.into_iter().cloned()));
        }
        Ok(())
    });
    rows
}

fn create_hidden_name(index: usize) -> Ident {
    Ident::with_quote('"', format!("{}{index}", markers::HIDDEN_PREFIX))
}

/// Returns whether an operand of `key` may be an alias, which the select list cannot read. A name that
/// the list itself reads is that of an input column.
fn reads_alias(key: &Expr, items: &[SelectItem]) -> bool {
    let (mut names, mut input_names) = (HashSet::new(), HashSet::new());
    collect_names(key, &mut names);
    items.iter().for_each(|item| collect_names(item, &mut input_names));
    let names = &names - &input_names;
    !matches!(key, Expr::CompoundIdentifier(_))
        && items.iter().any(|item| {
            matches!(item, SelectItem::ExprWithAlias { alias, .. }
                if names.contains(&fold_identifier(alias)))
        })
}

/// If a query is sorted and no key returns sets, PostgreSQL applies `DISTINCT ON` before it expands the
/// sets. This does so with `QUALIFY`, and returns whether the query is such a one.
fn filter_first_rows(select: &mut Select, keys: &[Expr], sort_keys: &[OrderByExpr]) -> bool {
    let resolve = |key: &Expr| resolve_key(&select.projection, key);
    let mut window = WindowSpec {
        window_name: None,
        partition_by: keys.iter().map(resolve).collect(),
        order_by: sort_keys
            .iter()
            .map(|it| OrderByExpr { expr: resolve(&it.expr), ..it.clone() })
            .collect(),
        window_frame: None,
    };
    if sort_keys.is_empty() || select.qualify.is_some() || returns_sets(&mut window) {
        return false;
    }
    let over = Some(WindowType::WindowSpec(window));
    let row_number = Expr::Function(Function { over, ..create_function("row_number", []) });
    select.qualify = Some(combine(row_number, BinaryOperator::Eq, create_number(1)));
    true
}
