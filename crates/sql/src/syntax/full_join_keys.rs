//! Matches the merged column of `a FULL JOIN b USING (k)` with `coalesce(a.k, b.k)` in a grouped `SELECT`.
//!
//! In PostgreSQL they are one expression. To DataFusion the merged column is unrelated to `a.k` and `b.k`.

use std::convert::Infallible;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, JoinConstraint, JoinOperator, OrderBy, Select,
};
use itertools::Itertools;

use super::column_names::rewrite_item;
use super::grouping::{find_select_item, get_expression, has_grouping_sets, list_keys};
use super::normalize::create_call;
use super::scope::visit_own_expressions;
use super::spelling::Spelling;
use super::{field_names, fold_object_name, get_item_name};

/// Gives both forms the spelling that the group keys of `select` determine.
pub(super) fn match_full_join_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    if let [from] = &mut select.from[..]
        && let [join] = &mut from.joins[..]
        && let JoinOperator::FullOuter(JoinConstraint::Using(names)) = &join.join_operator
        && let Some(left) = field_names::get_item_name(&mut from.relation)
        && let Some(right) = field_names::get_item_name(&mut join.relation)
    {
        for name in names.iter().map(fold_object_name).collect_vec() {
            if let [name] = &name[..] {
                match_key(select, order_by, [&left, &right], name);
            }
        }
    }
}

fn match_key(select: &mut Select, order_by: &mut Option<OrderBy>, tables: [&str; 2], name: &str) {
    let quote = |name: &str| Ident::with_quote('"', name);
    let operands = tables.map(|table| Expr::CompoundIdentifier(vec![quote(table), quote(name)]));
    let (column, call) = (Expr::Identifier(quote(name)), create_call("coalesce", operands.clone()));
    // As a sort key, `name` would mean such an output column.
    let has_other_output = select.projection.iter().any(|item| {
        get_item_name(item).is_none_or(|it| it == name)
            && !get_expression(item).is_some_and(|it| is_same(it, &column) || is_same(it, &call))
    });
    let (has_sets, keys) = match &mut select.group_by {
        GroupByExpr::Expressions(items, _) if !has_other_output => {
            (has_grouping_sets(items), list_keys(items))
        }
        _ => return,
    };
    let is_key = |expr: &Expr| {
        keys.iter().any(|key| {
            let item = find_select_item(&select.projection, key).filter(|_| !is_same(key, &column));
            is_same(item.map_or(key, |it| it.1), expr)
        })
    };
    let (original, replacement) = match (is_key(&column), is_key(&call)) {
        (true, false) => (call, column),
        (false, true) => (column, call),
        (false, false) if has_sets && operands.iter().all(is_key) => (column, call),
        _ => return,
    };
    let replace = |expr: &mut Expr| {
        if matches!(expr, Expr::Function(_) | Expr::Identifier(_)) && is_same(expr, &original) {
            *expr = replacement.clone();
        }
        Ok::<_, Infallible>(())
    };
    for item in &mut select.projection {
        rewrite_item(item, |expr| {
            let Ok(()) = visit_own_expressions(expr, replace);
        });
    }
    let Ok(()) = visit_own_expressions(&mut select.group_by, replace);
    let Ok(()) = visit_own_expressions(&mut select.having, replace);
    let Ok(()) = visit_own_expressions(&mut select.qualify, replace);
    let Ok(()) = visit_own_expressions(&mut select.distinct, replace);
    let Ok(()) = visit_own_expressions(order_by, replace);
}

fn is_same(left: &Expr, right: &Expr) -> bool {
    Spelling::new(left).is_same(&Spelling::new(right), |_, _| false)
}
