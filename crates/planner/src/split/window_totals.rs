//! Turns aggregates over a few large partitions, such as `count(*) OVER ()`, into a join with their groups.
//!
//! The input is then read twice, but is neither shuffled nor sorted.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::PhysicalGroupBy;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec};
use datafusion::physical_plan::sorts::sort::SortExec;
use shoal_scan::TableScanExec;

use super::columns::{list_columns, list_output_expressions, name_expressions};
use super::distinct::create_single_phase;
use super::distribution::get_key_columns;
use super::exchange::restore_order;
use super::filtered_scan::{has_exact_order, project_to_schema};
use super::join::create_hash_join;
use super::self_joins::MAX_ROWS_PER_GROUP;
use super::window::{WindowFunction, get_aggregate, list_window_functions};
use crate::analysis::{count_scanned_rows, is_deterministic, is_order_independent, list_operators};
use crate::estimates::Estimator;
use crate::nesting::run_with_stack;
use crate::ordering::{has_order, strip_sort};
use crate::{PlanRef, SplitOptions};

/// A window over fewer rows costs less than the stages of the aggregate.
const MIN_ROW_COUNT: f64 = 100_000.0;

pub(super) fn rewrite_window_totals(plan: PlanRef, options: &SplitOptions) -> Result<PlanRef> {
    // In an incremental run, each change of a group would change all its joined rows.
    if options.is_incremental {
        return Ok(plan);
    }
    let estimator = Estimator::new(&plan);
    let rewrite_operator = |operator: PlanRef| {
        let Some(functions) = list_window_functions(&operator) else {
            return Ok(Transformed::no(operator));
        };
        let (keys, input) = (functions[0].partition_by(), get_unsorted_input(&operator, functions));
        let is_profitable = || {
            let row_count = estimator.estimate_rows(&input);
            count_scanned_rows(&input).min(row_count) >= MIN_ROW_COUNT
                && MAX_ROWS_PER_GROUP * estimator.guess_key_count(&input, keys) < row_count
        };
        let is_rewritten = functions.iter().all(|it| is_partition_total(it, keys))
            && can_join_groups(&input, keys)
            && (options.forces_join_rewrites || is_profitable());
        match is_rewritten {
            true => join_groups(&operator, functions, input).map(Transformed::yes),
            false => Ok(Transformed::no(operator)),
        }
    };
    run_with_stack(|| plan.transform_up(rewrite_operator)).data()
}

/// Without partition keys, a sort below `window` is one of the query.
fn get_unsorted_input(window: &PlanRef, functions: &[WindowFunction]) -> PlanRef {
    let input = window.children()[0];
    if functions[0].partition_by().is_empty() { Arc::clone(input) } else { strip_sort(input) }
}

fn is_partition_total(function: &WindowFunction, keys: &[PhysicalExprRef]) -> bool {
    let frame = function.get_window_frame();
    get_aggregate(function).is_some_and(|(call, _)| is_order_independent(call))
        && function.partition_by() == keys
        && function.order_by().is_empty()
        && frame.start_bound.is_unbounded()
        && frame.end_bound.is_unbounded()
}

/// Returns whether `input` is cheap to repeat with the same rows, and a join on `keys` finds their groups.
fn can_join_groups(input: &PlanRef, keys: &[PhysicalExprRef]) -> bool {
    let is_cheap = |it: &PlanRef| {
        it.is::<TableScanExec>() || it.is::<HashJoinExec>() || list_output_expressions(it).is_some()
    };
    let schema = input.schema();
    get_key_columns(keys).is_some_and(|columns| {
        columns.iter().all(|&column| has_exact_order(schema.field(column).data_type()))
    }) && list_operators(input).all(is_cheap)
        && is_deterministic(input)
        && !has_order(input)
}

fn join_groups(window: &PlanRef, functions: &[WindowFunction], input: PlanRef) -> Result<PlanRef> {
    let keys = functions[0].partition_by().to_vec();
    let (calls, filters) = (functions.iter().filter_map(get_aggregate))
        .map(|(call, filter)| (Arc::new(call.clone()), filter.cloned()))
        .unzip();
    let group_by = PhysicalGroupBy::new_single(name_expressions(keys.clone()));
    let groups = create_single_phase(group_by, calls, filters, Arc::clone(&input))?;
    let (key_count, group_columns) = (keys.len(), list_columns(&groups.schema()));
    let joined: PlanRef = match key_count {
        0 => Arc::new(CrossJoinExec::new(groups, input)),
        _ => create_hash_join(
            [(groups, group_columns[..key_count].to_vec()), (input, keys)],
            JoinType::Inner,
            NullEquality::NullEqualsNull,
            None,
        )?,
    };
    let columns = list_columns(&joined.schema());
    let (totals, rows) = columns.split_at(group_columns.len());
    let rows = project_to_schema(joined, [rows, &totals[key_count..]].concat(), &window.schema())?;
    // An operator above may rely on the window's sort. Otherwise the splitter drops it.
    if !window.children()[0].is::<SortExec>() {
        return Ok(rows);
    }
    Ok(restore_order(rows, window.children()[0]))
}
