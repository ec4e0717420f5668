//! Named windows, and the operators that evaluate the window functions of a `SELECT`.

use std::cmp::Ordering;
use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::utils::{compare_sort_expr, generate_sort_key};
use datafusion::logical_expr::{Expr, LogicalPlan, Window};
use datafusion::sql::sqlparser::ast::{
    NamedWindowDefinition, NamedWindowExpr, WindowSpec, WindowType,
};

use super::keys::Targets;
use super::scope::PendingCall;
use super::{Binder, create_invalid_error};
use crate::optimize::plans::name_expression;
use crate::parse::{fold_identifier, get_exclusion};

impl Binder<'_> {
    pub(super) fn define_windows(&mut self, definitions: &[NamedWindowDefinition]) -> Result<()> {
        for NamedWindowDefinition(name, definition) in definitions {
            let window = self.resolve_window(&match definition.clone() {
                NamedWindowExpr::NamedWindow(base) => WindowType::NamedWindow(base),
                NamedWindowExpr::WindowSpec(window) => WindowType::WindowSpec(window),
            })?;
            let name = fold_identifier(name);
            if self.get_scope_mut().named_windows.insert(name.clone(), window).is_some() {
                return Err(create_invalid_error(format!("window {name:?} is defined twice")));
            }
        }
        Ok(())
    }

    /// Returns `window` with the clauses of the named window that it refers to.
    pub(crate) fn resolve_window(&self, window: &WindowType) -> Result<WindowSpec> {
        let (name, additions) = match window {
            WindowType::NamedWindow(name) => (fold_identifier(name), None),
            WindowType::WindowSpec(window) => match &window.window_name {
                Some(name) => (fold_identifier(name), Some(window.clone())),
                None => return Ok(window.clone()),
            },
        };
        let create_error = |problem| create_invalid_error(format!("window {name:?} {problem}"));
        let definition = self.get_scope().named_windows.get(&name).cloned();
        let mut window = definition.ok_or_else(|| create_error("does not exist"))?;
        let Some(WindowSpec { partition_by, order_by, window_frame, .. }) = additions else {
            return Ok(window);
        };
        if !partition_by.is_empty()
            || order_by.iter().any(|key| get_exclusion(key).is_none())
                && !window.order_by.is_empty()
            || window_frame.is_some() && window.window_frame.is_some()
        {
            return Err(create_error("has a clause that its reference overrides"));
        }
        window.order_by.extend(order_by);
        Ok(WindowSpec { window_frame: window_frame.or(window.window_frame), ..window })
    }

    /// Adds one operator for the pending window functions of each sort order. A longer order comes
    /// before its prefixes, which can then reuse its sort.
    pub(super) fn plan_windows(
        &mut self,
        input: LogicalPlan,
        targets: &Targets,
    ) -> Result<LogicalPlan> {
        let mut calls = mem::take(&mut self.get_scope_mut().windows);
        let input = self.expand_sets_in(input, calls.iter().map(|call| &call.expr))?;
        let keys = list_window_keys(&mut calls);
        self.share_volatile_keys(keys, targets.columns.iter().map(|it| &it.value.expr))?;

        let mut groups = Vec::<(_, Vec<Expr>)>::new();
        for call in calls {
            let Expr::WindowFunction(window) = &call.expr else { continue };
            let order = generate_sort_key(&window.params.partition_by, &window.params.order_by)?;
            let call = name_expression(call.expr, call.column);
            match groups.iter_mut().find(|group| group.0 == order) {
                Some(group) => group.1.push(call),
                None => groups.push((order, vec![call])),
            }
        }
        groups.sort_by(|(left, _), (right, _)| {
            let keys = left.iter().zip(right);
            let orderings = keys.map(|(a, b)| compare_sort_expr(&a.0, &b.0, input.schema()));
            orderings.fold(Ordering::Equal, Ordering::then).then(right.len().cmp(&left.len()))
        });
        groups.into_iter().try_fold(input, |input, (_, calls)| {
            Window::try_new(calls, Arc::new(input)).map(LogicalPlan::Window)
        })
    }
}

pub(super) fn list_window_keys(calls: &mut [PendingCall]) -> impl Iterator<Item = &mut Expr> {
    let windows = calls.iter_mut().filter_map(|call| match &mut call.expr {
        Expr::WindowFunction(call) => Some(&mut call.params),
        _ => None,
    });
    windows.flat_map(|window| {
        window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|it| &mut it.expr))
    })
}
