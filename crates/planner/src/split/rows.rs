//! Filters, projections and `unnest`: operators that look at one row at a time.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::columns::{inline_columns, list_output_expressions};
use super::distribution::{get_column_index, trace_column};
use super::percentile::PercentileQuery;
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::has_volatile_expression;
use crate::ordering::requires_child_order;

impl Splitter<'_> {
    /// Runs `plan` in the tasks of its input, unless it drops a column of an order that matters.
    /// That order must first be restored in one task.
    ///
    /// `later_predicate` is a filter that will be applied to the output of `plan`. It is also
    /// applied before such a gather, so that `WHERE rank <= 3` does not send all rows to one task.
    pub(super) fn split_row_operator(
        &mut self,
        plan: &PlanRef,
        is_ordered: bool,
        later_predicate: Option<PhysicalExprRef>,
    ) -> Result<Subplan> {
        let child = plan.children()[0];
        if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            self.record_rank_limit(filter);
        }
        if let Some(separated) = self.separate_undivided_percentiles(plan)? {
            return self.split(&separated, false);
        } else if let Some(query) = PercentileQuery::from_plan(plan)
            && self.should_handle_skew(query.get_input())
        {
            return self.split_percentiles(&query);
        }
        if !requires_child_order(plan, 0, is_ordered) {
            return self.split(child, false)?.append(plan);
        }
        let predicate = derive_input_predicate(plan, later_predicate);
        let mut input = if child.is::<ProjectionExec>() {
            self.split_row_operator(child, true, predicate.clone())?
        } else {
            self.split(child, true)?
        };
        if input.is_single() || keeps_sort_columns(plan) {
            return input.append(plan);
        }
        if let Some(predicate) = predicate {
            input.plan = Arc::new(FilterExec::try_new(predicate, input.plan)?);
        }
        Subplan::in_single_task(self.gather_in_order(input, child)).append(plan)
    }
}

/// Returns a condition on the input of `plan` that every row of the final result satisfies.
fn derive_input_predicate(
    plan: &PlanRef,
    later_predicate: Option<PhysicalExprRef>,
) -> Option<PhysicalExprRef> {
    if has_volatile_expression(plan) {
        return None;
    }
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        return Some(Arc::clone(filter.predicate()));
    }
    let substitute = |(predicate, columns): (_, Vec<_>)| inline_columns(predicate, &columns);
    later_predicate.zip(list_output_expressions(plan)).and_then(substitute)
}

/// Returns whether the output of a unary operator still has every column of its input's order.
fn keeps_sort_columns(plan: &PlanRef) -> bool {
    plan.children()[0].output_ordering().into_iter().flatten().all(|key| {
        get_column_index(&key.expr).and_then(|column| trace_column(plan, column)).is_some()
    })
}
