//! The sizes of subplans, before they run.

use arrow::datatypes::{DataType, Schema};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};

use crate::PlanRef;
use crate::analysis::{list_scans, read_integer};
use crate::nesting::run_with_stack;

/// The assumed size of a value of variable length.
const VARIABLE_WIDTH_BYTES: usize = 32;
/// The assumed number of values of a grouping key that has no bounds.
const TYPICAL_KEY_COUNT: usize = 100;

/// Returns the decoded size of all that `plan` reads from tables.
pub(crate) fn estimate_scanned_bytes(plan: &PlanRef) -> u64 {
    list_scans(plan)
        .flat_map(|scan| scan.get_splits().iter().map(|split| scan.estimate_cost_bytes(split)))
        .sum()
}

/// Returns the decoded size of the rows that `plan` produces. An aggregate is assumed to have as
/// many groups as it can, which is the safe error for a broadcast.
pub(crate) fn estimate_output_bytes(plan: &PlanRef, statistics: &StatisticsContext) -> u64 {
    let estimate = statistics.compute_arc(plan, &StatisticsArgs::new()).ok();
    let row_count = estimate.and_then(|estimate| estimate.num_rows.get_value().copied());
    // DataFusion expects no rows from an anti join whose keys have the same range.
    let row_count = row_count.filter(|&row_count| row_count > 0);
    match row_count.into_iter().chain(bound_group_count(plan, statistics)).min() {
        Some(row_count) => estimate_bytes(row_count, &plan.schema()),
        None if plan.children().is_empty() => estimate_scanned_bytes(plan),
        None => (plan.children().into_iter())
            .map(|child| estimate_output_bytes(child, statistics))
            .fold(0, u64::saturating_add),
    }
}

/// Like [`estimate_output_bytes`], but an aggregate is assumed to have few groups, as those of
/// dashboards do. That is the safe error for a decision to add stages.
pub(crate) fn estimate_typical_bytes(plan: &PlanRef, statistics: &StatisticsContext) -> u64 {
    let bytes = estimate_bytes(guess_group_count(plan, statistics), &plan.schema());
    bytes.min(estimate_output_bytes(plan, statistics))
}

/// Returns `usize::MAX` if some rows of `plan` have passed through no aggregate.
fn guess_group_count(plan: &PlanRef, statistics: &StatisticsContext) -> usize {
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        let counts = bound_key_counts(aggregate, statistics).into_iter();
        return counts
            .map(|count| count.unwrap_or(TYPICAL_KEY_COUNT))
            .fold(1, usize::saturating_mul);
    }
    let guess_child = |child| run_with_stack(|| guess_group_count(child, statistics));
    plan.children().into_iter().map(guess_child).max().unwrap_or(usize::MAX)
}

/// If `plan` returns groups by integer columns, returns how many their bounds allow. DataFusion
/// assumes a group for each input row, and would shuffle a fact table to join it with them.
fn bound_group_count(mut plan: &PlanRef, statistics: &StatisticsContext) -> Option<usize> {
    while plan.is::<ProjectionExec>() || plan.is::<FilterExec>() {
        plan = plan.children()[0];
    }
    let aggregate =
        plan.downcast_ref::<AggregateExec>().filter(|it| !it.group_expr().has_grouping_set())?;
    bound_key_counts(aggregate, statistics)
        .into_iter()
        .try_fold(1_usize, |product, count| product.checked_mul(count?))
}

/// Returns, for each key that is an integer column with bounds, its most values. NULL is one.
fn bound_key_counts(
    aggregate: &AggregateExec,
    statistics: &StatisticsContext,
) -> Vec<Option<usize>> {
    let input = statistics.compute_arc(aggregate.input(), &StatisticsArgs::new()).ok();
    let bound_column = |column: &Column| {
        let column = &input.as_ref()?.column_statistics[column.index()];
        let [lower, upper] =
            [&column.min_value, &column.max_value].map(|bound| read_integer(bound.get_value()?));
        usize::try_from(upper?.abs_diff(lower?)).ok()?.checked_add(2)
    };
    aggregate.group_expr().expr().iter().map(|(key, _)| bound_column(key.downcast_ref()?)).collect()
}

fn estimate_bytes(row_count: usize, schema: &Schema) -> u64 {
    let estimate_width = |data_type: &DataType| match data_type {
        DataType::Boolean => 1,
        other => other.primitive_width().unwrap_or(VARIABLE_WIDTH_BYTES),
    };
    let row_bytes: usize =
        schema.fields().iter().map(|field| estimate_width(field.data_type())).sum();
    row_count.saturating_mul(row_bytes.max(1)) as u64
}
