//! The clauses and names that mean something else in Spark.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
    GroupByExpr, JoinConstraint, Select, SelectItem, Subscript, UnaryOperator,
};

use crate::binder::markers;
use crate::syntax::column_names::rewrite_item;
use crate::syntax::fold_identifier;
use crate::syntax::grouping::{find_select_item, list_keys};
use crate::syntax::joins::get_constraint;
use crate::syntax::normalize::{create_call, create_number, create_string, take_expr};
use crate::syntax::rows::combine;
use crate::syntax::sort_keys::{fold_spelling, get_column_name, visit_names};

pub(super) fn translate_grouping(select: &mut Select) {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return };
    if let Some(having) = &mut select.having {
        let mut key_forms = Vec::new();
        for key in list_keys(keys) {
            let item = find_select_item(&select.projection, key).map(|it| it.1);
            key_forms.extend(item.into_iter().chain([&*key]).map(create_key_form));
        }
        replace_aliases(having, &select.projection, &key_forms);
    }
    // Unless there is no key at all, no grouping set has a row if the input has none.
    let has_keys = |item: &Expr| match item {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter().flatten().any(|key| !matches!(key, Expr::Tuple(keys) if keys.is_empty()))
        }
        _ => false,
    };
    if keys.iter().any(has_keys) {
        let row_count = create_call("count", [create_number(1)]);
        let has_rows = combine(row_count, BinaryOperator::Gt, create_number(0));
        let conditions = select.having.take().into_iter().chain([has_rows]);
        select.having = conditions.reduce(|left, right| combine(left, BinaryOperator::And, right));
    }
}

/// Outside of calls, a name in `HAVING` is part of a grouping key or else an alias, before it is an input.
/// `keys` are results of [`create_key_form`].
fn replace_aliases(expr: &mut Expr, projection: &[SelectItem], keys: &[Expr]) {
    match expr {
        _ if keys.contains(&create_key_form(expr)) => {}
        Expr::Identifier(name) => {
            let aliased = projection.iter().find_map(|item| match item {
                SelectItem::ExprWithAlias { expr, alias } => {
                    alias.value.eq_ignore_ascii_case(&name.value).then_some(expr)
                }
                _ => None,
            });
            if let Some(aliased) = aliased {
                *expr = Expr::Nested(Box::new(aliased.clone()));
            }
        }
        Expr::BinaryOp { left, right, .. } => {
            replace_aliases(left, projection, keys);
            replace_aliases(right, projection, keys);
        }
        Expr::Nested(operand)
        | Expr::UnaryOp { expr: operand, .. }
        | Expr::IsNull(operand)
        | Expr::IsNotNull(operand)
        | Expr::Between { expr: operand, .. }
        | Expr::InList { expr: operand, .. }
        | Expr::Like { expr: operand, .. } => replace_aliases(operand, projection, keys),
        _ => {}
    }
}

/// Returns `expr` in one spelling. Quotes do not make a name case-sensitive.
fn create_key_form(expr: &Expr) -> Expr {
    let mut form = fold_spelling(expr.clone());
    visit_names(&mut form, |name, column| *column = Expr::Identifier(name.as_str().into()));
    form
}

/// Marks each name that an earlier select item has as its alias, which Spark prefers to an outer column.
pub(in crate::syntax) fn mark_lateral_aliases(select: &mut Select) {
    let mut aliases = HashSet::new();
    for item in &mut select.projection {
        let alias = match item {
            SelectItem::ExprWithAlias { expr, alias } => Some(fold_identifier(alias))
                .filter(|it| get_column_name(expr).map(fold_identifier).as_ref() != Some(it)),
            _ => None,
        };
        rewrite_item(item, |expr| {
            visit_names(expr, |name, column| {
                if matches!(column, Expr::Identifier(_)) && aliases.contains(&name) {
                    *column = create_call(markers::LATERAL_ALIAS, [take_expr(column)]);
                }
            });
        });
        aliases.extend(alias);
    }
}

/// Makes each `.name` after a subscript a subscript, because it may be a map's case-sensitive key.
pub(super) fn keep_key_case(access_chain: &mut [AccessExpr]) {
    let after_subscript = access_chain.iter_mut().skip_while(|it| matches!(it, AccessExpr::Dot(_)));
    for access in after_subscript {
        if let AccessExpr::Dot(Expr::Identifier(name)) = access {
            *access = AccessExpr::Subscript(Subscript::Index { index: create_string(&name.value) });
        }
    }
}

/// Returns the conditions of `select`, in which NULL has the effect of false.
pub(super) fn list_conditions(select: &Select) -> impl Iterator<Item = &Expr> {
    let joins = select.from.iter().flat_map(|from| &from.joins);
    let constraints = joins.filter_map(|join| match get_constraint(join)? {
        JoinConstraint::On(condition) => Some(condition),
        _ => None,
    });
    constraints.chain(&select.selection).chain(&select.having)
}

/// Returns the conditions of `call`, in which NULL has the effect of false.
pub(super) fn list_call_conditions(call: &Function) -> impl Iterator<Item = &Expr> {
    let name = call.name.to_string().to_lowercase();
    let argument = match (name.as_str(), &call.args) {
        ("if" | "count_if", FunctionArguments::List(list)) => match list.args.first() {
            Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(condition))) => Some(condition),
            _ => None,
        },
        _ => None,
    };
    argument.into_iter().chain(call.filter.as_deref())
}

/// Adds to `found` each `IN` with a subquery in `condition` whose NULL has the effect of false.
/// Elsewhere Spark may turn its NULL into false.
pub(super) fn find_subquery_tests(
    condition: &Expr,
    is_negated: bool,
    found: &mut HashSet<*const Expr>,
) {
    match condition {
        Expr::InSubquery { .. } => {
            found.insert(condition);
        }
        Expr::Nested(operand) => find_subquery_tests(operand, is_negated, found),
        Expr::UnaryOp { op: UnaryOperator::Not, expr } if !is_negated => {
            find_subquery_tests(expr, true, found)
        }
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right }
            if !is_negated =>
        {
            find_subquery_tests(left, false, found);
            find_subquery_tests(right, false, found);
        }
        _ => {}
    }
}
