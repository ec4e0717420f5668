//! Matches a sort or group key with the other spellings of its expression.

use std::convert::Infallible;
use std::mem;

use datafusion::sql::sqlparser::ast::{Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Select};
use itertools::Itertools;

use super::column_names::rewrite_item;
use super::field_names::list_own_tables;
use super::grouping::{find_select_item, get_expression, has_grouping_sets, list_keys};
use super::joins::has_merging_join;
use super::normalize::{create_call, create_number, take_expr};
use super::scope::visit_own_expressions;
use super::sort_keys::{get_column_name, may_be_output_column, remove_parentheses};
use super::spelling::Spelling;
use crate::binder::markers;

/// Makes each sort key of `SELECT DISTINCT` denote the select item of which it is another spelling.
pub(super) fn match_sort_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let (Some(Distinct::Distinct), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&select.distinct, order_by)
    else {
        return;
    };
    let tables = list_own_tables(select);
    // Positions are unknown after a wildcard.
    let items = select.projection.iter().map_while(get_expression).collect_vec();
    let spellings = items.iter().map(|it| Spelling::new(it)).collect_vec();
    for key in keys.iter_mut().map(|key| &mut key.expr) {
        remove_parentheses(key);
        if is_output_reference(select, key) {
            continue;
        }
        let spelling = Spelling::new(key);
        let is_same = |it: &Spelling| it.is_same_in(&spelling, &select.from, &tables);
        let exact_index = items.iter().position(|item| *item == key);
        if let Some(index) = exact_index.or_else(|| spellings.iter().position(is_same)) {
            *key = create_number(index as u64 + 1);
        } else if select.from.iter().any(has_merging_join) {
            let indexes = spellings.iter().positions(|it| it.form == spelling.form);
            let candidates = indexes.flat_map(|index| {
                let position = create_number(index as u64 + 1);
                [items[index].clone(), create_call(markers::OUTPUT_COLUMN, [position])]
            });
            mark_candidates(key, candidates);
        }
    }
}

/// Returns whether `key` is a position, or may be the name of an output column.
fn is_output_reference(select: &Select, key: &Expr) -> bool {
    match key {
        Expr::Identifier(name) => may_be_output_column(select, name),
        _ => matches!(key, Expr::Value(_)),
    }
}

/// Lets the binder match a computed group key with the expressions that differ from it only in the
/// tables of their columns. Only the binder knows which table's column a merged column copies.
pub(super) fn match_group_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let keys = match &mut select.group_by {
        // In grouping sets, `super::joins` replaces each copied column with the merged one.
        GroupByExpr::Expressions(items, _)
            if !has_grouping_sets(items) && select.from.iter().any(has_merging_join) =>
        {
            list_keys(items)
        }
        _ => return,
    };
    let keys = keys
        .into_iter()
        .map(|key| find_select_item(&select.projection, key).map_or(&*key, |it| it.1))
        .map(|key| (key.clone(), Spelling::new(key)))
        .filter(|(_, spelling)| get_column_name(&spelling.form).is_none())
        .collect_vec();
    let (tables, from) = (list_own_tables(select), &select.from);
    let mark = |expr: &mut Expr| {
        if keys.iter().any(|it| mem::discriminant(&it.1.form) == mem::discriminant(expr)) {
            let spelling = Spelling::new(expr);
            let similar_keys = keys.iter().filter(|it| it.1.form == spelling.form).collect_vec();
            if !similar_keys.is_empty()
                && !similar_keys.iter().any(|it| it.1.is_same_in(&spelling, from, &tables))
            {
                mark_candidates(expr, similar_keys.iter().flat_map(|it| [&it.0; 2]).cloned());
            }
        }
        Ok::<_, Infallible>(())
    };
    for item in &mut select.projection {
        rewrite_item(item, |expr| {
            let Ok(()) = visit_own_expressions(expr, mark);
        });
    }
    let Ok(()) = visit_own_expressions(&mut select.group_by, mark);
    let Ok(()) = visit_own_expressions(&mut select.having, mark);
    let Ok(()) = visit_own_expressions(&mut select.qualify, mark);
    let Ok(()) = visit_own_expressions(&mut select.distinct, mark);
    let Ok(()) = visit_own_expressions(order_by, mark);
}

fn mark_candidates(expr: &mut Expr, candidates: impl Iterator<Item = Expr>) {
    *expr = create_call(markers::EQUAL_KEY, [take_expr(expr)].into_iter().chain(candidates));
}
