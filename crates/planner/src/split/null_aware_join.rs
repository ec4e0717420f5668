//! Makes the join of `NOT IN` an ordinary one if the files' null counts or filters exclude NULL keys.
//!
//! A null-aware join can neither shuffle nor spill. The counts are those by which `IS NULL` prunes.

use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{CastExpr, IsNotNullExpr};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use shoal_core::TestSwitch;
use shoal_scan::TableScanExec;

use super::columns::list_output_expressions;
use super::distribution::get_column_index;
use super::join::Join;
use crate::PlanRef;
use crate::nesting::run_with_stack;
use crate::operators::{Concat, OperatorExec};

/// Returns `plan`, as an ordinary hash join if it is a null-aware one whose keys are never NULL.
pub(crate) fn remove_null_awareness(plan: PlanRef) -> Result<PlanRef> {
    let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|it| it.null_aware) else {
        return Ok(plan);
    };
    let has_no_nulls = join.on().iter().all(|(left, right)| {
        is_never_null(left, join.left()) && is_never_null(right, join.right())
    });
    if !has_no_nulls || TestSwitch::NoPruning.is_enabled() {
        return Ok(plan);
    }
    let builder = join.builder().with_null_aware(false).with_null_aware_value_keys(0);
    builder.recompute_properties().build_exec()
}

/// Returns whether `expression` is known to be non-NULL for all rows of `plan`.
fn is_never_null(expression: &PhysicalExprRef, plan: &PlanRef) -> bool {
    run_with_stack(|| match expression.downcast_ref::<CastExpr>() {
        Some(cast) => !cast.cast_options().safe && is_never_null(cast.expr(), plan),
        None => get_column_index(expression).is_some_and(|index| has_no_nulls(plan, index)),
    })
}

/// Returns whether the column of `plan` at `index` is known to have no NULL.
fn has_no_nulls(plan: &PlanRef, index: usize) -> bool {
    if plan.is::<TableScanExec>() {
        let statistics = StatisticsContext::new().compute_arc(plan, &StatisticsArgs::new());
        statistics.is_ok_and(|it| it.column_statistics[index].null_count.get_value() == Some(&0))
    } else if let Some(outputs) = list_output_expressions(plan) {
        is_filtered_as_not_null(&outputs[index], plan)
            || is_never_null(&outputs[index], plan.children()[0])
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        // Grouping sets replace keys with NULL.
        let group_by = aggregate.group_expr();
        let key = group_by.expr().get(index).filter(|_| !group_by.has_grouping_set());
        key.is_some_and(|(key, _)| is_never_null(key, aggregate.input()))
    } else if let Some(join) = Join::from_plan(plan) {
        (join.trace_columns(&[index]))
            .is_some_and(|(side, columns)| is_never_null(&columns[0], join.get_input(side)))
    } else {
        let copies_rows = plan.is::<EmptyExec>()
            || plan.is::<GlobalLimitExec>()
            || plan.is::<OperatorExec<Concat>>()
            || plan.is::<SortExec>();
        copies_rows
            && plan.children().into_iter().all(|it| run_with_stack(|| has_no_nulls(it, index)))
    }
}

/// Returns whether `plan` is a filter that requires `column` of its input to be non-NULL.
fn is_filtered_as_not_null(column: &PhysicalExprRef, plan: &PlanRef) -> bool {
    plan.downcast_ref::<FilterExec>().is_some_and(|filter| {
        (split_conjunction(filter.predicate()).into_iter())
            .filter_map(|condition| condition.downcast_ref::<IsNotNullExpr>())
            .any(|condition| get_column_index(condition.arg()) == get_column_index(column))
    })
}
