//! Keeps a key of grouping sets that reads no column apart from the equal constants of its `SELECT`.
//!
//! In PostgreSQL such a key is NULL in a total row only as its own select item and as a sort, window or
//! `DISTINCT ON` key. DataFusion would replace every equal expression.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Distinct, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
    GroupByExpr, OrderBy, OrderByKind, Select, Value, WindowType,
};
use shoal_traversal::visit_expressions;

use super::column_names::rewrite_item;
use super::field_names::list_own_tables;
use super::fixed_text::get_fixed_length;
use super::fold_identifier;
use super::grouping::{
    find_select_item, get_expression, has_grouping_sets, is_distinct_marker, list_keys,
};
use super::macros::get_function_name;
use super::normalize::{create_call, create_number, is_function_keyword};
use super::operand_names::is_set_returning;
use super::scope::visit_own_expressions;
use super::sort_keys::get_column_name;
use super::spelling::Spelling;
use super::volatile::is_volatile_call;
use crate::binder::markers;

struct ConstantKey {
    /// The index of the key's select item, or a greater number if it has none.
    number: usize,
    spelling: Spelling,
    /// As `spelling`, but a string literal is cast to `text`.
    typed_spelling: Spelling,
    marked_expr: Expr,
}

/// Wraps each such key, and each reference to it, in a [`markers::CONSTANT_KEY`].
pub(super) fn mark_constant_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let keys = mark_group_keys(select);
    if keys.is_empty() {
        return;
    }
    let mark_reference = |expr: &mut Expr| {
        if let Some(key) = find_key(&keys, expr) {
            *expr = key.marked_expr.clone();
        }
    };
    // PostgreSQL resolves `ORDER BY`, then casts each string literal that is a key to `text`, and then
    // resolves the other references.
    let mark_typed_reference = |expr: &mut Expr| {
        let spelling = Spelling::new(expr);
        let is_key = |key: &&ConstantKey| key.typed_spelling.is_same(&spelling, |_, _| false);
        if let Some(key) = keys.iter().find(is_key) {
            *expr = key.marked_expr.clone();
        }
    };
    let mark_call = |expr: &mut Expr| {
        let Expr::Function(call) = expr else { return Ok(()) };
        if let Some(WindowType::WindowSpec(window)) = &mut call.over {
            let sort_keys = window.order_by.iter_mut().map(|key| &mut key.expr);
            window.partition_by.iter_mut().chain(sort_keys).for_each(mark_typed_reference);
        } else if get_function_name(call) == "grouping"
            && let FunctionArguments::List(list) = &mut call.args
        {
            for argument in &mut list.args {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument {
                    mark_typed_reference(argument);
                    mark_reference(argument);
                }
            }
        }
        Ok::<_, Infallible>(())
    };
    let Ok(()) = visit_own_expressions(select, mark_call);
    let Ok(()) = visit_own_expressions(order_by, mark_call);
    let mut sort_spellings = Vec::new();
    if let Some(OrderBy { kind: OrderByKind::Expressions(sort_keys), .. }) = order_by {
        sort_spellings.extend(sort_keys.iter().map(|key| Spelling::new(&key.expr)));
        let sort_keys = sort_keys.iter_mut().map(|key| &mut key.expr);
        sort_keys.filter(|it| !is_position(it)).for_each(mark_reference);
    }
    if let Some(Distinct::On(distinct_keys)) = &mut select.distinct {
        for key in distinct_keys.iter_mut().filter(|it| !is_position(it)) {
            // `DISTINCT ON` must have the same keys as `ORDER BY`.
            let spelling = Spelling::new(key);
            if sort_spellings.iter().any(|it| it.is_same(&spelling, |_, _| false)) {
                mark_reference(key);
            } else {
                mark_typed_reference(key);
            }
        }
    }
    for key in keys {
        if let Some(item) = select.projection.get_mut(key.number) {
            rewrite_item(item, |expr| *expr = key.marked_expr);
        }
    }
}

/// Marks the constant keys that `GROUP BY` spells out. Returns all constant keys, in the order of
/// their numbers.
fn mark_group_keys(select: &mut Select) -> Vec<ConstantKey> {
    let tables = list_own_tables(select);
    let (mut keys, items) = (Vec::new(), &select.projection);
    let mut group_keys = match &mut select.group_by {
        GroupByExpr::Expressions(list, _) if has_grouping_sets(list) => list_keys(list),
        _ => return keys,
    };
    group_keys.retain(|key| !is_distinct_marker(key));
    group_keys.sort_by_cached_key(|key| find_select_item(items, key).map(|it| it.0));
    for key in group_keys {
        let is_call = matches!(key, Expr::Identifier(name) if is_function_keyword(name));
        let item = find_select_item(items, key).filter(|_| !is_call);
        let mut expr = item.map_or(&*key, |it| it.1).clone();
        let spelling = Spelling::new(&expr);
        // `char(n)` is refused as an argument.
        let is_padded = matches!(&spelling.form, Expr::Cast { data_type, .. }
            if get_fixed_length(data_type).is_some());
        if is_padded
            || get_column_name(&spelling.form).is_some_and(|it| !is_function_keyword(it))
            || item.is_none() && is_position(key)
            || !may_be_constant(&mut expr, &tables)
        {
            continue;
        }
        let is_key = |other: &Expr| Spelling::new(other).is_same(&spelling, |_, _| false);
        let number = (item.map(|it| it.0))
            .or_else(|| items.iter().position(|it| get_expression(it).is_some_and(is_key)))
            .or_else(|| find_key(&keys, &expr).map(|it| it.number))
            .unwrap_or(items.len() + keys.len());
        // Two select items are different keys even if they read a column.
        let is_repeated = find_key(&keys, &expr).is_some();
        let marker = if is_repeated { markers::KEY } else { markers::CONSTANT_KEY };
        let typed_spelling = match &spelling.form {
            Expr::Value(value) if value.clone().into_string().is_some() => {
                Spelling::new(&Expr::Cast {
                    kind: CastKind::Cast,
                    expr: Box::new(expr.clone()),
                    data_type: DataType::Text,
                    format: None,
                })
            }
            _ => Spelling::new(&expr),
        };
        let marked_expr = create_call(marker, [expr, create_number(number as u64)]);
        let index = keys.iter().position(|it| it.number == number).unwrap_or_else(|| {
            keys.push(ConstantKey { number, spelling, typed_spelling, marked_expr });
            keys.len() - 1
        });
        if item.is_none() {
            *key = keys[index].marked_expr.clone();
        }
    }
    keys.sort_by_key(|key| key.number);
    keys
}

fn find_key<'a>(keys: &'a [ConstantKey], expr: &Expr) -> Option<&'a ConstantKey> {
    let spelling = Spelling::new(expr);
    keys.iter().find(|key| key.spelling.is_same(&spelling, |_, _| false))
}

fn is_position(key: &Expr) -> bool {
    match key {
        Expr::Nested(inner) => is_position(inner),
        _ => matches!(key, Expr::Value(value) if matches!(value.value, Value::Number(..))),
    }
}

/// Only the binder knows whether a subquery, or a qualified name that has none of this query's
/// `tables`, reads a column of this query.
fn may_be_constant(expr: &mut Expr, tables: &[String]) -> bool {
    let find_volatile_call = |node: &Expr| match is_volatile_call(node) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    let find_variable = |node: &mut Expr| match node {
        Expr::Identifier(name) if !is_function_keyword(name) => Err(()),
        Expr::CompoundIdentifier(parts)
            if parts.iter().any(|it| tables.contains(&fold_identifier(it))) =>
        {
            Err(())
        }
        Expr::QualifiedWildcard(..) => Err(()),
        Expr::Function(call) if is_set_returning(call) => Err(()),
        _ => Ok(()),
    };
    visit_own_expressions(expr, find_variable).is_ok()
        && visit_expressions(expr, find_volatile_call).is_continue()
}
