//! Keeps apart the keys of grouping sets that the binder could reduce to one expression.
//!
//! `code::varchar` binds to `code`, and `n % $1` equals `n % $2` if the parameters have equal values.
//! DataFusion would take such keys for one, and a subtotal would show a value in place of NULL. So the
//! binder compares each computed key with the earlier keys that read the same columns.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, GroupByExpr, OrderBy, Select,
};
use itertools::Itertools;
use shoal_traversal::visit_expressions_mut;

use super::column_names::rewrite_item;
use super::fixed_text;
use super::grouping::{find_select_item, get_expression, has_grouping_sets, list_keys};
use super::macros::get_function_name;
use super::normalize::{create_call, create_number, list_plain_arguments, take_expr};
use super::scope::visit_own_expressions;
use super::sort_keys::{collect_names, fold_spelling, get_column_name};
use crate::binder::markers;

struct Key {
    expr: Expr,
    form: Expr,
    names: HashSet<String>,
    /// The select item that `GROUP BY` denotes by its position or name.
    item_index: Option<usize>,
}

/// Wraps each such key, and each of its repetitions, in a [`markers::DISTINCT_KEY`].
pub(super) fn distinguish_similar_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let keys = list_distinct_keys(select);
    let (mut keys_by_form, mut keys_by_item) = (Vec::new(), HashMap::new());
    for (index, key) in keys.iter().enumerate().filter(|(_, key)| !is_column(key)) {
        let earlier_keys = keys[..index].iter().filter(|other| {
            other.names == key.names
                && !is_operand(&key.form, &other.form)
                && !is_operand(&other.form, &key.form)
        });
        // PostgreSQL removes a cast that changes nothing before it compares expressions. Such a key
        // differs only as a select item.
        let (mut similar, different): (Vec<_>, Vec<_>) =
            earlier_keys.partition(|other| remove_casts(&key.form) == remove_casts(&other.form));
        // A key that is spelled out denotes the first select item that it equals.
        let earlier_items = &select.projection[..key.item_index.unwrap_or(0)];
        similar.retain(|other| {
            other.item_index.is_some()
                || !is_removable_cast(&key.form, &other.form)
                || earlier_items
                    .iter()
                    .filter_map(get_expression)
                    .map(create_form)
                    .any(|item| item == other.form || item == key.form)
        });
        keys_by_form.extend((!different.is_empty()).then_some((&key.form, different)));
        keys_by_item.extend(key.item_index.filter(|_| !similar.is_empty()).zip(Some(similar)));
    }
    if keys_by_form.is_empty() && keys_by_item.is_empty() {
        return;
    }
    let mark = |expr: &mut Expr| {
        if keys_by_form.iter().any(|it| mem::discriminant(it.0) == mem::discriminant(expr))
            && let form = create_form(expr)
            && let Some(index) = keys_by_form.iter().position(|it| *it.0 == form)
        {
            mark_key(expr, index, &keys_by_form[index].1);
        }
        Ok::<_, Infallible>(())
    };
    for (index, item) in select.projection.iter_mut().enumerate() {
        rewrite_item(item, |expr| {
            let Ok(()) = visit_own_expressions(expr, mark);
            if let Some(earlier_keys) = keys_by_item.get(&index) {
                mark_key(expr, keys_by_form.len() + index, earlier_keys);
            }
        });
    }
    let Ok(()) = visit_own_expressions(&mut select.group_by, mark);
    let Ok(()) = visit_own_expressions(&mut select.having, mark);
    let Ok(()) = visit_own_expressions(&mut select.qualify, mark);
    let Ok(()) = visit_own_expressions(&mut select.distinct, mark);
    let Ok(()) = visit_own_expressions(order_by, mark);
}

fn mark_key(expr: &mut Expr, number: usize, earlier_keys: &[&Key]) {
    let arguments = [take_expr(expr), create_number(number as u64)];
    let earlier_keys = earlier_keys.iter().map(|key| key.expr.clone());
    *expr = create_call(markers::DISTINCT_KEY, arguments.into_iter().chain(earlier_keys));
}

/// Returns the keys of the grouping sets of `select`, the plain columns first.
fn list_distinct_keys(select: &mut Select) -> Vec<Key> {
    let GroupByExpr::Expressions(items, _) = &mut select.group_by else { return Vec::new() };
    if !has_grouping_sets(items) {
        return Vec::new();
    }
    let keys = list_keys(items).into_iter().map(|key| {
        let item = find_select_item(&select.projection, key);
        // A name that the item itself reads is that of an input column, which takes precedence.
        let item = item.filter(|(_, item)| list_names(item).is_disjoint(&list_names(key)));
        let (item_index, expr) = (item.map(|it| it.0), item.map_or(&*key, |it| it.1).clone());
        Key { form: create_form(&expr), names: list_names(&expr), item_index, expr }
    });
    // `super::grouping` distinguishes the literals, and `char(n)` is refused as an argument.
    let keys = keys.filter(|key| match &key.form {
        Expr::Cast { data_type, .. } => fixed_text::get_fixed_length(data_type).is_none(),
        form => !matches!(form, Expr::Value(_)),
    });
    let keys = keys.unique_by(|key| if is_column(key) { &key.expr } else { &key.form }.clone());
    keys.sorted_by_key(|key| !is_column(key)).collect()
}

/// Returns whether arithmetic computes `form` from `operand`, so that the binder keeps them apart.
fn is_operand(operand: &Expr, form: &Expr) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    matches!(form, Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right }
        if [left, right].into_iter().any(|it| **it == *operand || is_operand(operand, it)))
}

/// Returns whether `form` is a cast that PostgreSQL removes if `operand` already has its type.
fn is_removable_cast(form: &Expr, operand: &Expr) -> bool {
    use DataType::{
        BigInt, Boolean, Date, DoublePrecision, Integer, Real, SmallInt, Text, Timestamp,
    };
    matches!(form, Expr::Cast { expr, data_type: BigInt(_) | Boolean | Date | DoublePrecision | Integer(_)
        | Real | SmallInt(_) | Text | Timestamp(None, _), .. } if **expr == *operand)
}

fn is_column(key: &Key) -> bool {
    get_column_name(&key.form).is_some()
}

fn list_names(expr: &Expr) -> HashSet<String> {
    let mut names = HashSet::new();
    collect_names(expr, &mut names);
    names
}

/// Returns `expr` in one spelling, without the markers that its operands already have.
fn create_form(expr: &Expr) -> Expr {
    let mut form = expr.clone();
    let _: ControlFlow<()> = visit_expressions_mut(&mut form, |node| {
        if let Expr::Function(call) = node
            && get_function_name(call) == markers::DISTINCT_KEY
            && let Some([value, ..]) = list_plain_arguments(call).as_deref()
        {
            *node = (*value).clone();
        }
        ControlFlow::Continue(())
    });
    fold_spelling(form)
}

/// Keeps the casts to `varchar`, which PostgreSQL tells from `text`.
fn remove_casts(form: &Expr) -> Expr {
    let mut form = form.clone();
    let _: ControlFlow<()> = visit_expressions_mut(&mut form, |node| {
        if let Expr::Cast { expr, data_type, .. } = node
            && !matches!(data_type, DataType::Varchar(_) | DataType::CharacterVarying(_))
        {
            *node = take_expr(expr);
        }
        ControlFlow::Continue(())
    });
    form
}
