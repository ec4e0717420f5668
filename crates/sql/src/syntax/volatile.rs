//! Numbers the calls of volatile functions before any rewrite can copy them.
//!
//! Calls with one number are one call: see [`crate::optimize`]. Until the tree is normalised, the
//! number is in a clause that the parser never fills, so that the call keeps its name and arguments.

use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    GroupByExpr, OrderBy, OrderByKind, Select, WindowType,
};
use shoal_traversal::{VisitMut, visit_expressions, visit_expressions_mut};

use super::grouping::{find_select_item, get_expression, list_keys};
use super::macros::get_function_name;
use super::normalize::{create_function, create_number};
use super::scope::visit_own_expressions;
use super::sort_keys::fold_spelling;
use crate::context::get_shared_state;

/// Returns whether `expr` itself is a call of a volatile function.
pub(super) fn is_volatile_call(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    let name = get_function_name(call);
    let function = get_shared_state().scalar_functions().get(&name);
    name == "gen_random_uuid"
        || function.is_some_and(|it| it.signature().volatility == Volatility::Volatile)
}

/// Gives the next number after `call_count` to each volatile call in `tree` that has none.
pub(super) fn number_calls(tree: &mut ast::Query, call_count: &mut u64) {
    visit_number_clauses(tree, |clause| {
        if *clause == FunctionArguments::None {
            *call_count += 1;
            *clause = create_function("", [create_number(*call_count)]).args;
        }
    });
}

/// Removes and returns the number of `expr`, if it is a volatile call.
pub(super) fn take_number(expr: &mut Expr) -> Option<Expr> {
    if let Expr::Function(call) = expr
        && let FunctionArguments::List(list) = &mut call.parameters
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(number))) = list.args.pop()
    {
        call.parameters = FunctionArguments::None;
        return Some(number);
    }
    None
}

fn visit_number_clauses(root: &mut impl VisitMut, mut visit: impl FnMut(&mut FunctionArguments)) {
    let _: ControlFlow<()> = visit_expressions_mut(root, |expr| {
        if is_volatile_call(expr)
            && let Expr::Function(call) = expr
        {
            visit(&mut call.parameters);
        }
        ControlFlow::Continue(())
    });
}

/// Gives the same numbers to the expressions of `select` that PostgreSQL evaluates as one: a group
/// key and its repetitions, and a sort, window or `DISTINCT ON` key and an equal select item or key.
pub(super) fn share_numbers(select: &mut Select, order_by: &mut Option<OrderBy>) {
    share_group_keys(select, order_by);
    let mut keys = Keys::default();
    select.projection.iter().filter_map(get_expression).for_each(|item| keys.add_key(item));
    let mut share_call_keys = |expr: &mut Expr| {
        let Expr::Function(call) = expr else { return Ok(()) };
        if let Some(WindowType::WindowSpec(window)) = &mut call.over {
            let sort_keys = window.order_by.iter_mut().map(|key| &mut key.expr);
            window.partition_by.iter_mut().chain(sort_keys).for_each(|key| keys.share_key(key));
        }
        if let FunctionArguments::List(list) = &mut call.args
            && let [FunctionArgumentClause::OrderBy(sort_keys), ..] = &mut list.clauses[..]
        {
            let mut arguments = Keys::default();
            for argument in &list.args {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument {
                    arguments.add_key(argument);
                }
            }
            sort_keys.iter_mut().for_each(|key| arguments.share_key(&mut key.expr));
        }
        Ok::<_, Infallible>(())
    };
    let Ok(()) = visit_own_expressions(select, &mut share_call_keys);
    let Ok(()) = visit_own_expressions(order_by, share_call_keys);
    if let Some(OrderBy { kind: OrderByKind::Expressions(sort_keys), .. }) = order_by {
        sort_keys.iter_mut().for_each(|key| keys.share_key(&mut key.expr));
    }
    if let Some(Distinct::On(distinct_keys)) = &mut select.distinct {
        distinct_keys.iter_mut().for_each(|key| keys.share_key(key));
    }
}

fn share_group_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    let GroupByExpr::Expressions(items, _) = &mut select.group_by else { return };
    let (mut keys, mut key_indexes) = (Keys::default(), Vec::new());
    let (mut alias_indexes, mut computed_keys) = (Vec::new(), Vec::new());
    for key in list_keys(items) {
        match find_select_item(&select.projection, key) {
            Some((index, item)) => {
                key_indexes.push(index);
                alias_indexes.extend(matches!(key, Expr::Identifier(_)).then_some(index));
                keys.add_key(item);
            }
            None => computed_keys.push(key),
        }
    }
    let item_key_count = keys.0.len();
    computed_keys.into_iter().for_each(|key| keys.share_key(key));
    if keys.0.is_empty() {
        return;
    }
    // A key that has the name of an item may mean an input column. The item then reads the other keys.
    let mut keys = Keys(keys.0.split_off(item_key_count));
    for index in alias_indexes {
        let Ok(()) = visit_own_expressions(&mut select.projection[index], |expr| {
            keys.copy_numbers(expr);
            Ok::<_, Infallible>(())
        });
    }
    let items = key_indexes.iter().filter_map(|index| get_expression(&select.projection[*index]));
    items.for_each(|item| keys.add_key(item));
    let share = |expr: &mut Expr| {
        keys.copy_numbers(expr);
        Ok::<_, Infallible>(())
    };
    // Two select items that are keys by position or name stay independent, even if they are equal.
    for (index, item) in select.projection.iter_mut().enumerate() {
        if !key_indexes.contains(&index) {
            let Ok(()) = visit_own_expressions(item, share);
        }
    }
    let Ok(()) = visit_own_expressions(&mut select.having, share);
    let Ok(()) = visit_own_expressions(&mut select.qualify, share);
    let Ok(()) = visit_own_expressions(&mut select.distinct, share);
    let Ok(()) = visit_own_expressions(order_by, share);
}

/// Volatile expressions, each in the form of [`split_numbers`].
#[derive(Default)]
struct Keys(Vec<(Expr, Vec<FunctionArguments>)>);

impl Keys {
    fn add_key(&mut self, expr: &Expr) {
        self.0.extend(split_numbers(expr));
    }

    /// Gives `expr` the numbers of the first equal key, or else makes it a key.
    fn share_key(&mut self, expr: &mut Expr) {
        if !self.copy_numbers(expr) {
            self.add_key(expr);
        }
    }

    /// Gives `expr` the numbers of the first equal key, and returns whether there is one.
    fn copy_numbers(&self, expr: &mut Expr) -> bool {
        let key = split_numbers(expr).and_then(|(form, _)| self.0.iter().find(|it| it.0 == form));
        let Some((_, numbers)) = key else { return false };
        let mut numbers = numbers.iter().cloned();
        visit_number_clauses(expr, |clause| *clause = numbers.next().unwrap_or(clause.clone()));
        true
    }
}

/// Returns a volatile `expr` without its numbers and in one spelling, and the numbers.
fn split_numbers(expr: &Expr) -> Option<(Expr, Vec<FunctionArguments>)> {
    let find_call = |node: &Expr| match is_volatile_call(node) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_expressions(expr, find_call).break_value()?;
    let (mut form, mut numbers) = (expr.clone(), Vec::new());
    visit_number_clauses(&mut form, |it| numbers.push(mem::replace(it, FunctionArguments::None)));
    Some((fold_spelling(form), numbers))
}
