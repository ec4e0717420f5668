//! Splits the plan of a user with a policy without knowledge of the files that survive pruning.
//!
//! Those files depend on the bounds of hidden rows, and the user can observe a plan's shape through its
//! errors and the order of its rows. So each such scan has placeholders for splits until the stages are
//! final, and no rule of the planner needs to know about policies.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use shoal_scan::{RowVisibility, Split, TableScanExec};

use crate::analysis::list_scans;
use crate::split::split_into_stages;
use crate::stages::PlannedTasks;
use crate::{JoinChoice, JoinIndexes, PlanRef, SkewHandling, SplitOptions, StagedPlan};

const ROWS_PER_PLACEHOLDER: u64 = 1 << 20;
const MAX_PLACEHOLDER_COUNT: u64 = 1024;

/// Like [`split_into_stages`], for a plan that may have scans of hidden rows.
pub(crate) fn split_with_placeholders(plan: PlanRef, options: &SplitOptions) -> Result<StagedPlan> {
    let visibility = list_scans(&plan).map(|scan| scan.get_spec().row_visibility).max();
    if visibility.is_none_or(|it| it == RowVisibility::All) {
        return split_into_stages(&plan, options);
    }
    // An index joins the rows of whole files, before any filter.
    let mut options = SplitOptions { join_indexes: JoinIndexes::Off, ..options.clone() };
    // A count or a sample below the filter's own join would include hidden rows.
    if visibility == Some(RowVisibility::BySubquery) {
        (options.join_choice, options.skew_handling) = (JoinChoice::Estimated, SkewHandling::Off);
        options.has_policy_joins = true;
    }
    // A placeholder's `generation` is an index into this list. Equal scans have equal placeholders.
    let mut split_lists: Vec<Vec<Split>> = Vec::new();
    let plan = replace_splits(plan, |scan| {
        let index = split_lists.iter().position(|it| it == scan.get_splits());
        let index = index.unwrap_or_else(|| {
            split_lists.push(scan.get_splits().to_vec());
            split_lists.len() - 1
        });
        let row_count = estimate_table_rows(scan);
        let count =
            (scan.get_table_file_count().unwrap_or(1).max(row_count / ROWS_PER_PLACEHOLDER))
                .clamp(1, MAX_PLACEHOLDER_COUNT)
                .next_power_of_two();
        let placeholder = Split::new("", 0, row_count.div_ceil(count));
        Ok(vec![Split { generation: index as u64, ..placeholder }; count as usize])
    })?;
    let mut staged = split_into_stages(&plan, &options)?;
    for stage in &mut staged.stages {
        let scans = match &mut stage.tasks {
            PlannedTasks::Scan(scans) => &mut scans[..],
            PlannedTasks::Buckets(_) => &mut [],
        };
        for plan in scans.iter_mut().chain([&mut stage.fragment.plan]) {
            *plan = replace_splits(Arc::clone(plan), |scan| {
                let splits = split_lists.get(scan.get_splits()[0].generation as usize).cloned();
                splits.ok_or_else(|| internal_datafusion_err!("a split is no placeholder"))
            })?;
        }
    }
    Ok(staged)
}

/// Returns the rows of the unsplit `scan`, by an estimate that reveals no hidden row.
pub(crate) fn estimate_scan_rows(scan: &TableScanExec) -> u64 {
    match scan.has_hidden_rows() {
        true => estimate_table_rows(scan),
        false => scan.get_splits().iter().map(|it| it.row_count).fold(0, u64::saturating_add),
    }
}

/// The statistics of a scan with hidden rows ignore its filters.
fn estimate_table_rows(scan: &TableScanExec) -> u64 {
    let scan: PlanRef = Arc::new(scan.clone());
    let statistics = StatisticsContext::new().compute_arc(&scan, &StatisticsArgs::new());
    statistics.ok().and_then(|it| it.num_rows.get_value().copied()).unwrap_or(1) as u64
}

/// Calls `get_splits` for each scan of `plan` that has splits and hidden rows.
fn replace_splits(
    plan: PlanRef,
    mut get_splits: impl FnMut(&TableScanExec) -> Result<Vec<Split>>,
) -> Result<PlanRef> {
    let replace = |operator: PlanRef| match operator.downcast_ref::<TableScanExec>() {
        Some(scan) if scan.has_hidden_rows() && !scan.get_splits().is_empty() => {
            Ok(Transformed::yes(Arc::new(scan.with_splits(get_splits(scan)?)) as PlanRef))
        }
        _ => Ok(Transformed::no(operator)),
    };
    plan.transform_up(replace).data()
}
