//! Drops the files of one input of a join whose keys are outside the range of the other input's files.
//!
//! IDs usually grow with time, so a filter on the time of one table also bounds the IDs that it joins.
//! This precedes all estimates, and passes aggregates, windows and other joins.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::stats::Precision;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{binary, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use itertools::Itertools;
use shoal_core::TestSwitch;
use shoal_scan::{ScanSpec, Split, TableScanExec, get_field_id};

use super::columns::create_column;
use super::distribution::get_column_index;
use super::filtered_scan::filter_rows;
use super::join::{Join, SIDES};
use super::key_filter::trace_key_values;
use super::window::list_window_functions;
use crate::analysis::{count_scanned_rows, has_limit, list_operators};
use crate::nesting::run_with_stack;
use crate::ordering::rebuild_plan;
use crate::{PlanRef, SplitOptions};

/// The hash table of a smaller table is cached, and should not depend on the other input.
const MIN_TABLE_ROW_COUNT: f64 = 500_000.0;
/// A scan keeps its files, and so its cached results, unless at most this share of its rows remains.
const MAX_KEPT_SHARE: f64 = 0.7;

/// An integer column of a scan that has the values of a join key.
struct KeyColumn<'a> {
    plan: &'a PlanRef,
    scan: &'a TableScanExec,
    index: usize,
    field_id: i32,
    /// Whether an aggregate or a window lies between the scan and the join.
    is_grouped: bool,
}

pub(super) fn prune_by_join_keys(plan: PlanRef, options: &SplitOptions) -> Result<PlanRef> {
    // The state of an incremental run would change with the files of the other input.
    if options.is_incremental || TestSwitch::NoPruning.is_enabled() {
        return Ok(plan);
    }
    let prune_inputs = |mut operator: PlanRef| {
        let mut is_changed = false;
        for side in SIDES {
            let join = Join::from_plan(&operator);
            let pruned = join.map(|join| prune_input(&join, side, options)).transpose()?;
            if let Some(pruned) = pruned.flatten() {
                (operator, is_changed) = (pruned, true);
            }
        }
        Ok(Transformed::new_transformed(operator, is_changed))
    };
    run_with_stack(|| plan.transform_up(prune_inputs)).data()
}

/// Returns `join` with fewer files on `side`, if the keys of the other side allow that.
fn prune_input(join: &Join, side: JoinSide, options: &SplitOptions) -> Result<Option<PlanRef>> {
    // Bounds do not describe NULL.
    if !join.drops_unmatched_rows(side) || !join.can_shuffle() || join.matches_nulls() {
        return Ok(None);
    }
    let mut inputs = SIDES.map(|side| Arc::clone(join.get_input(side)));
    let (target, source) = (join.get_input(side), join.get_input(side.negate()));
    for (key, source_key) in std::iter::zip(join.get_keys(side), join.get_keys(side.negate())) {
        let sources = list_key_columns(source, source_key, true).into_iter();
        let ranges = sources.filter_map(|it| Some((it.merge_bounds(it.scan.get_splits())?, it)));
        let narrowest = ranges.min_by_key(|(range, _)| range.end().abs_diff(*range.start()));
        let Some((range, source_column)) = narrowest else { continue };
        let mut replacements = Vec::new();
        for column in list_key_columns(target, key, false) {
            let splits = column.scan.get_splits().iter().filter(|split| {
                (column.get_bounds(split))
                    .is_none_or(|it| it.start() <= range.end() && range.start() <= it.end())
            });
            let splits = splits.cloned().collect_vec();
            let kept_count: f64 = splits.iter().map(|split| split.row_count as f64).sum();
            let row_count = count_scanned_rows(column.plan);
            let is_profitable =
                row_count >= MIN_TABLE_ROW_COUNT && kept_count <= MAX_KEPT_SHARE * row_count;
            if (is_profitable || options.forces_join_rewrites && kept_count < row_count)
                // Another reader of the same operator may need all its files.
                && list_operators(target).filter(|it| Arc::ptr_eq(it, column.plan)).count() == 1
            {
                let scan = column.replace_splits(splits)?;
                replacements.push((column.plan, column.drop_partial_groups(scan, &range)?));
            }
        }
        if !replacements.is_empty() {
            let checked = source_column.replace_splits(source_column.scan.get_splits().to_vec())?;
            inputs[side as usize] = replace_scans(target, &replacements)?;
            inputs[side.negate() as usize] =
                replace_scans(source, &[(source_column.plan, checked)])?;
            return rebuild_plan(join.plan, inputs.into()).map(Some);
        }
    }
    Ok(None)
}

/// Returns the columns that have all values of `key`. Unless the search `passes_limits`, dropping a
/// value from one of them drops only the rows of `plan` with that value.
fn list_key_columns(
    plan: &PlanRef,
    key: PhysicalExprRef,
    passes_limits: bool,
) -> Vec<KeyColumn<'_>> {
    let (mut pending, mut columns) = (vec![(plan, vec![key], false)], Vec::new());
    while let Some((plan, keys, is_grouped)) = pending.pop() {
        if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
            let index = get_column_index(&keys[0]);
            columns.extend(index.and_then(|it| KeyColumn::new(plan, scan, it, is_grouped)));
        } else if passes_limits || !has_limit(plan) {
            let is_grouped =
                is_grouped || plan.is::<AggregateExec>() || list_window_functions(plan).is_some();
            let inputs = trace_key_values(plan, &keys).into_iter();
            pending.extend(inputs.map(|(index, keys)| (plan.children()[index], keys, is_grouped)));
        }
    }
    columns
}

fn replace_scans(plan: &PlanRef, replacements: &[(&PlanRef, PlanRef)]) -> Result<PlanRef> {
    let replace = |operator: PlanRef| {
        Ok(match replacements.iter().find(|(scan, _)| Arc::ptr_eq(scan, &operator)) {
            Some((_, replacement)) => Transformed::yes(Arc::clone(replacement)),
            None => Transformed::no(operator),
        })
    };
    Arc::clone(plan).transform_up(replace).data()
}

impl<'a> KeyColumn<'a> {
    fn new(
        plan: &'a PlanRef,
        scan: &'a TableScanExec,
        index: usize,
        is_grouped: bool,
    ) -> Option<Self> {
        let field = scan.get_spec().schema.field(index);
        let is_usable = field.data_type().is_signed_integer() && !scan.has_hidden_rows();
        get_field_id(field).filter(|_| is_usable).map(|field_id| Self {
            plan,
            scan,
            index,
            field_id,
            is_grouped,
        })
    }

    fn get_bounds(&self, split: &Split) -> Option<RangeInclusive<i64>> {
        let bounds = split.column_bounds.iter().find(|it| it.0 == self.field_id && it.1 <= it.2);
        bounds.map(|&(_, min, max)| min..=max)
    }

    /// Returns `None` unless all `splits` have bounds.
    fn merge_bounds(&self, splits: &[Split]) -> Option<RangeInclusive<i64>> {
        let bounds: Vec<_> = splits.iter().map(|it| self.get_bounds(it)).collect::<Option<_>>()?;
        Some(*bounds.iter().map(|it| it.start()).min()?..=*bounds.iter().map(|it| it.end()).max()?)
    }

    /// A key outside `range` may have rows in both a kept and a dropped file. Filters those from the
    /// pruned `scan`, since an expression could fail on the aggregates of such a partial group.
    fn drop_partial_groups(&self, scan: PlanRef, range: &RangeInclusive<i64>) -> Result<PlanRef> {
        if !self.is_grouped || scan.is::<EmptyExec>() {
            return Ok(scan);
        }
        let schema = scan.schema();
        let compare_key = |operator, bound: i64| {
            let bound = ScalarValue::from(bound).cast_to(schema.field(self.index).data_type())?;
            binary(create_column(&schema, self.index), operator, lit(bound), &schema)
        };
        let lower_condition = compare_key(Operator::GtEq, *range.start())?;
        filter_rows(scan, [lower_condition, compare_key(Operator::LtEq, *range.end())?])
    }

    /// Returns a scan of `splits` that fails if a file contradicts its bounds of this column.
    fn replace_splits(&self, splits: Vec<Split>) -> Result<PlanRef> {
        let schema = self.scan.schema();
        if splits.is_empty() {
            return Ok(Arc::new(EmptyExec::new(schema)));
        }
        let statistics = StatisticsContext::new().compute_arc(self.plan, &StatisticsArgs::new())?;
        let mut statistics = Arc::unwrap_or_clone(statistics);
        if splits.len() < self.scan.get_splits().len() {
            let row_count =
                splits.iter().map(|it| it.row_count as usize).fold(0, usize::saturating_add);
            statistics = statistics.to_inexact().with_num_rows(Precision::Inexact(row_count));
            let data_type = schema.field(self.index).data_type();
            let convert = |bound: &i64| ScalarValue::from(*bound).cast_to(data_type).ok();
            if let Some(range) = self.merge_bounds(&splits)
                && let Some((min, max)) = convert(range.start()).zip(convert(range.end()))
            {
                let column = &mut statistics.column_statistics[self.index];
                (column.min_value, column.max_value) =
                    (Precision::Inexact(min), Precision::Inexact(max));
            }
        }
        let mut spec = ScanSpec::clone(self.scan.get_spec());
        spec.pruning_field_ids.insert(self.field_id);
        let scan =
            TableScanExec::new(spec.into(), self.scan.get_predicate().cloned(), splits, statistics);
        Ok(Arc::new(scan.with_table_file_count(self.scan.get_table_file_count())))
    }
}
