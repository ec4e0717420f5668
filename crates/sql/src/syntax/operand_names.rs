//! Marks the expressions that DataFusion will look up by name: see [`markers::NAMED`].

use std::convert::Infallible;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, GroupByExpr, OrderBy, OrderByKind, Select, SelectItem, TableFactor,
};
use shoal_traversal::VisitMut;

use super::grouping::{find_select_item, list_keys};
use super::macros::{get_function_name, list_result_columns};
use super::normalize::{create_call, create_number, take_expr};
use super::scope::visit_own_expressions;
use super::sort_keys::get_column_name;
use crate::binder::markers;

/// Marks the computed group keys and all that may repeat them, and the operands of `unnest`.
pub(super) fn mark_named_expressions(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let is_computed = |key: &Expr| get_column_name(key).is_none();
    let has_computed_key = match &mut select.group_by {
        GroupByExpr::Expressions(items, _) => list_keys(items).into_iter().any(|key| {
            is_computed(find_select_item(&select.projection, key).map_or(key, |(_, item)| item))
        }),
        GroupByExpr::All(_) => true,
    };
    let has_computed_key =
        has_computed_key || matches!(&select.distinct, Some(Distinct::On(keys)) if keys.len() > 1);
    if !has_computed_key && !returns_sets(&mut select.projection) && !returns_sets(order_by) {
        return;
    }
    let mut exprs: Vec<_> = select.having.iter_mut().chain(&mut select.qualify).collect();
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
            exprs.push(expr);
        }
    }
    if let GroupByExpr::Expressions(items, _) = &mut select.group_by {
        exprs.extend(list_keys(items));
    }
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        exprs.extend(keys);
    }
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order_by {
        exprs.extend(keys.iter_mut().map(|key| &mut key.expr));
    }
    exprs.into_iter().for_each(mark_expression);
}

pub(super) fn mark_unnested_arrays(factor: &mut TableFactor) {
    if let TableFactor::UNNEST { array_exprs, .. } = factor {
        array_exprs.iter_mut().take(1).for_each(mark_expression);
        // Equal arrays need different names too.
        for (array, number) in array_exprs.iter_mut().zip(0..).skip(1) {
            *array = create_call(markers::NAMED, [take_expr(array), create_number(number)]);
        }
    }
}

fn mark_expression(expr: &mut Expr) {
    if get_column_name(expr).is_none() && !matches!(expr, Expr::Value(_)) {
        *expr = create_call(markers::NAMED, [take_expr(expr)]);
    }
}

/// Returns whether an expression of `root`, outside of subqueries, is a function that returns rows.
pub(super) fn returns_sets(root: &mut impl VisitMut) -> bool {
    let mut is_found = false;
    let Ok(()) = visit_own_expressions::<Infallible>(root, |expr| {
        is_found |= matches!(expr, Expr::Function(call) if is_set_returning(call));
        Ok(())
    });
    is_found
}

pub(super) fn is_set_returning(call: &Function) -> bool {
    let name = get_function_name(call);
    matches!(&*name, "generate_series" | "unnest") || !list_result_columns(&name).is_empty()
}
