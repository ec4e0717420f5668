//! Adds a [`KeyFilter`] to one input of a join, below the shuffles that it can relieve.

use std::sync::Arc;

use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;

use super::columns::{
    ComputedColumns, create_column, list_output_expressions, project_expressions,
};
use super::distribution::get_key_columns;
use super::join::{Join, SIDES};
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::{has_limit, is_deterministic};
use crate::estimates::estimate_scanned_bytes;
use crate::nesting::run_with_stack;
use crate::operators::key_filter::{KeyFilter, MAX_KEY_COUNT};
use crate::ordering::{has_order, rebuild_plan};

/// A filter reads its source twice and delays the other input, so it must be expected to drop most rows.
const MAX_PASSED_SHARE: f64 = 0.35;
/// How many times more a filter's source may read from tables than the input that it filters.
const MAX_SOURCE_COST_RATIO: u64 = 4;
/// An aggregate with fewer groups costs less than a filter, which would keep it from being fused.
const MIN_FILTERED_GROUP_COUNT: f64 = 500_000.0;

/// Returns a plan whose rows are filtered by the given keys.
type ApplyFilter<'a> = &'a dyn Fn(&PlanRef, &[PhysicalExprRef]) -> Result<PlanRef>;

impl Splitter<'_> {
    /// Splits the `inputs` of a shuffled `join`, and filters one by the other if that should pay.
    pub(super) fn split_filtered_inputs(
        &mut self,
        join: &Join,
        inputs: [PlanRef; 2],
    ) -> Result<[Subplan; 2]> {
        let side = SIDES.into_iter().rfind(|&side| self.should_filter_by_keys(join, side));
        let [left, right] = inputs;
        let (source, mut target) =
            if side == Some(JoinSide::Left) { (right, left) } else { (left, right) };
        let source = self.split(&source, false)?;
        // The source runs twice, and must give the same keys.
        if let Some(side) = side.filter(|_| is_deterministic(&source.plan)) {
            target = self.add_key_filter(join, side, &target, source.clone())?;
        }
        let target = self.split(&target, false)?;
        Ok(if side == Some(JoinSide::Left) { [target, source] } else { [source, target] })
    }

    pub(super) fn should_filter_by_keys(&self, join: &Join, side: JoinSide) -> bool {
        let (target, source) = (join.get_input(side), join.get_input(side.negate()));
        // Estimates err upwards, and a source that is too large gives no filter.
        let is_profitable = || {
            self.estimator.estimate_matched_share(join, side) <= MAX_PASSED_SHARE
                && self.estimator.estimate_rows(source) <= 2.0 * MAX_KEY_COUNT as f64
                && estimate_scanned_bytes(source) / MAX_SOURCE_COST_RATIO
                    <= estimate_scanned_bytes(target)
        };
        join.drops_unmatched_rows(side)
            && join.can_shuffle()
            && (self.options.forces_join_rewrites || is_profitable())
    }

    /// Returns whether a filter of the input on `side` would precede a shuffle within that input.
    pub(super) fn can_push_key_filter(&self, join: &Join, side: JoinSide) -> Result<bool> {
        let pushed =
            self.push_key_filter(join.get_input(side), &join.get_keys(side), &|plan, _| {
                Ok(Arc::clone(plan))
            })?;
        Ok(pushed.is_some())
    }

    /// Returns `target`, the unsplit input on `side` of `join`, filtered by the keys of `source`.
    pub(super) fn add_key_filter(
        &mut self,
        join: &Join,
        side: JoinSide,
        target: &PlanRef,
        source: Subplan,
    ) -> Result<PlanRef> {
        let keys = project_expressions(source.plan, join.get_keys(side.negate()))?;
        let hashes = self
            .gather_rows(Subplan { plan: KeyFilter::HashKeys.create_plan(vec![keys]), ..source });
        let filter = self
            .broadcast_rows(Subplan::in_single_task(KeyFilter::Build.create_plan(vec![hashes])));
        self.apply_key_filter(target, &join.get_keys(side), &|plan, keys| {
            let mut columns = ComputedColumns::new(plan);
            let keys = keys.iter().map(|key| columns.add_column(key)).collect();
            let apply = KeyFilter::Apply { keys, column_count: plan.schema().fields().len() };
            Ok(apply.create_plan(vec![columns.into_plan()?, Arc::clone(&filter)]))
        })
    }

    pub(super) fn split_key_filter(&mut self, plan: &PlanRef) -> Result<Subplan> {
        let input = self.split(plan.children()[0], false)?;
        Ok(Subplan {
            plan: rebuild_plan(plan, vec![input.plan, Arc::clone(plan.children()[1])])?,
            ..input
        })
    }

    fn apply_key_filter(
        &self,
        plan: &PlanRef,
        keys: &[PhysicalExprRef],
        apply: ApplyFilter,
    ) -> Result<PlanRef> {
        run_with_stack(|| self.push_key_filter(plan, keys, apply))?
            .map_or_else(|| apply(plan, keys), Ok)
    }

    /// Applies the filter below an aggregate or a shuffled join in `plan`, if `keys` pass through one.
    fn push_key_filter(
        &self,
        plan: &PlanRef,
        keys: &[PhysicalExprRef],
        apply: ApplyFilter,
    ) -> Result<Option<PlanRef>> {
        let mut children = plan.children().into_iter().cloned().collect_vec();
        let Some(columns) =
            get_key_columns(keys).filter(|_| !has_limit(plan) && !children.iter().any(has_order))
        else {
            return Ok(None);
        };
        let select_keys = |outputs: Vec<PhysicalExprRef>| {
            let keys: Vec<_> = columns
                .iter()
                .map(|&column| outputs.get(column).cloned())
                .collect::<Option<_>>()?;
            get_key_columns(&keys).and(Some(keys))
        };
        if let Some(keys) = list_output_expressions(plan).and_then(select_keys) {
            let Some(input) = self.push_key_filter(&children[0], &keys, apply)? else {
                return Ok(None);
            };
            children[0] = input;
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
            && !aggregate.group_expr().has_grouping_set()
            && aggregate.limit_options().is_none()
            && (self.options.forces_join_rewrites
                || self.estimator.estimate_rows(plan) >= MIN_FILTERED_GROUP_COUNT)
            && let Some(keys) = select_keys(aggregate.group_expr().input_exprs())
        {
            children[0] = self.apply_key_filter(&children[0], &keys, apply)?;
        } else if let Some(join) =
            Join::from_plan(plan).filter(|join| self.choose_broadcast_side(join).is_none())
            && let Some((side, keys)) = trace_through_join(&join, &columns)
        {
            children[side as usize] = self.apply_key_filter(join.get_input(side), &keys, apply)?;
            if join.join_type == JoinType::Inner
                && join.can_shuffle()
                && get_key_columns(&join.get_keys(side)) == get_key_columns(&keys)
            {
                let other = side.negate();
                children[other as usize] =
                    self.apply_key_filter(join.get_input(other), &join.get_keys(other), apply)?;
            }
        } else {
            return Ok(None);
        }
        rebuild_plan(plan, children).map(Some)
    }
}

/// If the output `columns` of `join` are all from one input and never padded, returns them in its terms.
fn trace_through_join(join: &Join, columns: &[usize]) -> Option<(JoinSide, Vec<PhysicalExprRef>)> {
    let [left, right] = SIDES.map(|side| {
        (0..join.get_input(side).schema().fields().len())
            .map(|index| Some((side, index)))
            .collect_vec()
    });
    let origins = join.select_columns([&left, &right], None);
    let origins: Vec<_> = columns.iter().map(|&column| origins[column]).collect::<Option<_>>()?;
    let side = origins
        .iter()
        .map(|&(side, _)| side)
        .all_equal_value()
        .ok()
        .filter(|&side| join.is_driven_by(side))?;
    let schema = join.get_input(side).schema();
    Some((side, origins.iter().map(|&(_, index)| create_column(&schema, index)).collect()))
}
