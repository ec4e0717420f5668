//! The operators that expand set-returning calls.
//!
//! Calls at one level of nesting advance together, and the shorter sets are padded with NULL.

use std::mem;

use datafusion::common::{Result, UnnestOptions};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, ident};
use itertools::Itertools;

use super::Binder;
use super::scope::{PendingCall, any_reference, reads_calls};
use crate::optimize::plans::{create_projection, list_columns, name_expression};

impl Binder<'_> {
    pub(super) fn expand_all_sets(&mut self, input: LogicalPlan) -> Result<LogicalPlan> {
        expand_calls(input, mem::take(&mut self.get_scope_mut().set_returning_calls))
    }

    /// Expands the pending calls that `exprs` read, directly or through another call.
    pub(super) fn expand_sets_in<'e>(
        &mut self,
        input: LogicalPlan,
        exprs: impl Iterator<Item = &'e Expr> + Clone,
    ) -> Result<LogicalPlan> {
        let (pending, mut needed) = (&mut self.get_scope_mut().set_returning_calls, Vec::new());
        // A call is registered after those in its arguments.
        for index in (0..pending.len()).rev() {
            let is_reader = |expr: &Expr| any_reference(expr, |it| *it == pending[index].column);
            if exprs.clone().any(is_reader)
                || needed.iter().any(|it: &PendingCall| is_reader(&it.expr))
            {
                needed.insert(0, pending.remove(index));
            }
        }
        expand_calls(input, needed)
    }
}

fn expand_calls(mut plan: LogicalPlan, mut calls: Vec<PendingCall>) -> Result<LogicalPlan> {
    while !calls.is_empty() {
        let innermost = calls.iter().filter(|call| !reads_calls(&call.expr, &calls));
        let columns = innermost.map(|call| call.column.clone()).collect_vec();
        let arrays = calls.extract_if(.., |call| columns.contains(&call.column));
        let mut exprs = list_columns(plan.schema());
        exprs.extend(arrays.map(|call| name_expression(call.expr, call.column)));
        // No query can read the ID of a grouping set, and the analyser may remove it.
        exprs.retain(|it| *it != ident(Aggregate::INTERNAL_GROUPING_ID));
        let options = UnnestOptions::new().with_preserve_nulls(false);
        plan = unnest_with_options(create_projection(plan, exprs)?, columns, options)?;
    }
    Ok(plan)
}
