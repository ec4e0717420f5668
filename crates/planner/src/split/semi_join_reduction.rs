//! Filters one input of a join by a small relation within the other that has all the other's keys.
//!
//! In `part JOIN lineitem JOIN (SELECT key, avg(x) FROM lineitem GROUP BY key)`, only the groups of
//! the selected parts can match. A semi join with `part` below the aggregate drops the other rows.

use std::sync::Arc;

use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use shoal_scan::TableScanExec;

use super::Splitter;
use super::broadcast::CHEAP_BROADCAST_BYTES;
use super::columns::{
    list_columns, list_output_expressions, name_expressions, project_expressions,
};
use super::join::{Join, KeyedPlan, SIDES, create_hash_join};
use super::key_filter::{MAX_PASSED_SHARE, trace_keys};
use super::scan_filters::MAX_BROADCAST_KEY_COUNT;
use crate::analysis::{
    count_scanned_rows, has_limit, has_volatile_expression, is_deterministic, list_operators,
};
use crate::estimates::{estimate_row_bytes, estimate_scanned_bytes};
use crate::operators::Exchange;
use crate::ordering::rebuild_plan;
use crate::{JoinChoice, PlanRef};

/// The added semi joins can be reduced in turn.
const MAX_REDUCTION_COUNT: usize = 8;
/// The keys may exceed a cheap broadcast if the input that they filter reads this much more.
const SCANNED_BYTES_PER_KEY_BYTE: u64 = 32;
/// Grouping adds a stage, which pays only for many rows that each recur this often.
const MIN_DEDUPLICATED_ROW_COUNT: f64 = 100_000.0;
const MIN_REPETITIONS: f64 = 16.0;
/// A smaller table is a dimension, whose hash table is cached.
const MIN_LOOKUP_TABLE_ROW_COUNT: f64 = 500_000.0;
/// An estimate. The matches are counted before they are broadcast.
const MAX_MATCHES_PER_KEY: f64 = 8.0;

impl Splitter<'_> {
    /// Returns `join` with a semi join within one input, if that should pay.
    pub(super) fn reduce_join_input(&mut self, join: &Join) -> Result<Option<PlanRef>> {
        for side in
            SIDES.into_iter().filter(|&it| join.drops_unmatched_rows(it) && join.can_shuffle())
        {
            let (target, other) = (join.get_input(side), join.get_input(side.negate()));
            let (keys, other_keys) = (join.get_keys(side), join.get_keys(side.negate()));
            for index in self.list_passing_keys(target, &keys)? {
                let keys = [Arc::clone(&keys[index])];
                let input = (Arc::clone(other), vec![Arc::clone(&other_keys[index])]);
                if let Some(source) = self.find_key_source(input, target, &keys)?
                    && let Some(reduced) = self.push_semi_join(join, &source, target, &keys)?
                {
                    let mut children = vec![Arc::clone(other); 2];
                    children[side as usize] = reduced;
                    return rebuild_plan(join.plan, children).map(Some);
                }
            }
        }
        Ok(None)
    }

    /// If `join` preserves a few rows and so cannot broadcast them, returns it with the table on its
    /// other side filtered by their keys. A [`super::ScanFilter`] then looks those up.
    pub(super) fn look_up_preserved_keys(&mut self, join: &Join) -> Result<Option<PlanRef>> {
        let is_forced =
            self.options.forces_join_rewrites || self.options.join_choice == JoinChoice::Forced;
        let has_few_rows =
            |plan| Exchange::from_plan(plan).is_some() || list_operators(plan).any(has_limit);
        for side in SIDES {
            let (source, target) = (join.get_input(side), join.get_input(side.negate()));
            let is_profitable = || {
                self.estimator.estimate_rows(source) <= MAX_BROADCAST_KEY_COUNT as f64
                    && count_scanned_rows(target) >= MIN_LOOKUP_TABLE_ROW_COUNT
                    && self.estimator.bound_rows(source) <= MAX_BROADCAST_KEY_COUNT as f64
            };
            let is_lookup = !join.can_broadcast(side)
                && join.drops_unmatched_rows(side.negate())
                && join.can_shuffle()
                && !self.is_reduced_by(target, source)
                && (is_forced && has_few_rows(source) || is_profitable());
            if is_lookup && let Some(filtered) = self.look_up_keys(join, side)? {
                return Ok(Some(filtered));
            }
        }
        Ok(None)
    }

    /// Filters the other input of `join` by the keys on `side`, if it is a table or they pass into it.
    fn look_up_keys(&mut self, join: &Join, side: JoinSide) -> Result<Option<PlanRef>> {
        let (source, target) = (join.get_input(side), join.get_input(side.negate()));
        let (mut source_keys, mut keys) = (join.get_keys(side), join.get_keys(side.negate()));
        let is_table = list_operators(target).all(|it| {
            it.is::<TableScanExec>() || list_output_expressions(it).is_some() && !has_limit(it)
        });
        if !is_table {
            let Some(index) = self.list_passing_keys(target, &keys)?.pop() else { return Ok(None) };
            (source_keys, keys) = (vec![source_keys.remove(index)], vec![keys.remove(index)]);
        }
        let rows = match Exchange::from_plan(source) {
            Some(_) => Arc::clone(source),
            None => self.broadcast_input(source)?,
        };
        self.estimator.copy_estimate(source, &rows);
        self.key_sources.push(Arc::clone(&rows));
        let source = (Arc::clone(&rows), source_keys);
        let max_row_count = MAX_MATCHES_PER_KEY * self.estimator.estimate_rows(&rows);
        let look_up = |plan: &PlanRef, keys: &[PhysicalExprRef]| {
            let matches = create_semi_join(&source, plan, keys, join.get_null_equality())?;
            self.estimator.clamp_rows(&matches, 0.0, max_row_count);
            Ok(matches)
        };
        let pushed = self.push_key_filter(target, &keys, &look_up)?;
        let mut inputs = vec![pushed.map_or_else(|| look_up(target, &keys), Ok)?; 2];
        inputs[side as usize] = rows;
        rebuild_plan(join.plan, inputs).map(Some)
    }

    /// Returns the indexes of the `keys` by which a filter would relieve an operator within `target`.
    fn list_passing_keys(&self, target: &PlanRef, keys: &[PhysicalExprRef]) -> Result<Vec<usize>> {
        let test_key = |index| {
            let pushed =
                self.push_key_filter(target, &keys[index..=index], &|plan, _| Ok(Arc::clone(plan)));
            pushed.map(|pushed| pushed.map(|_| index)).transpose()
        };
        (0..keys.len()).filter_map(test_key).collect()
    }

    /// Returns whether `target` has a semi join with a part of `source` that has about as few rows.
    pub(super) fn is_reduced_by(&self, target: &PlanRef, source: &PlanRef) -> bool {
        self.key_sources.iter().any(|part| {
            [target, source].iter().all(|plan| list_operators(plan).any(|it| Arc::ptr_eq(it, part)))
                && MAX_PASSED_SHARE * self.estimator.estimate_rows(part)
                    <= self.estimator.estimate_rows(source)
        })
    }

    /// If `join` tests the existence of rows that mostly repeat each other, returns it with those grouped.
    pub(super) fn deduplicate_join_input(&self, join: &Join) -> Result<Option<PlanRef>> {
        let side = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => JoinSide::Right,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => JoinSide::Left,
            _ => return Ok(None),
        };
        let (input, schema) = (join.get_input(side), join.get_input(side).schema());
        let (keys, row_count) = (list_columns(&schema), self.estimator.estimate_rows(input));
        let is_profitable = row_count >= MIN_DEDUPLICATED_ROW_COUNT
            && MIN_REPETITIONS * self.estimator.bound_group_count(input, &keys) <= row_count;
        let has_integers = schema
            .fields()
            .iter()
            .all(|it| it.data_type().is_integer() || it.data_type().is_temporal());
        if !is_profitable || !has_integers || keys.is_empty() || has_volatile_expression(join.plan)
        {
            return Ok(None);
        }
        let group_by = PhysicalGroupBy::new_single(name_expressions(keys));
        let distinct = AggregateExec::try_new(
            AggregateMode::Single,
            group_by,
            Vec::new(),
            Vec::new(),
            Arc::clone(input),
            schema,
        )?;
        let mut children = Vec::from(SIDES.map(|side| Arc::clone(join.get_input(side))));
        children[side as usize] = Arc::new(distinct);
        rebuild_plan(join.plan, children).map(Some)
    }

    /// Returns whether `target` may gain a semi join with `source`.
    pub(super) fn can_reduce_input(&self, target: &PlanRef, source: &PlanRef) -> bool {
        self.key_sources.len() < MAX_REDUCTION_COUNT
            && !list_operators(target).any(|operator| Arc::ptr_eq(operator, source))
    }

    /// Like [`Self::push_key_filter`], with a semi join that compares keys as `join` does.
    pub(super) fn push_semi_join(
        &mut self,
        join: &Join,
        source: &KeyedPlan,
        target: &PlanRef,
        keys: &[PhysicalExprRef],
    ) -> Result<Option<PlanRef>> {
        self.key_sources.push(Arc::clone(&source.0));
        // A small source is broadcast whole, so that `join` can share its stage.
        let source = match self.estimator.estimate_bytes(&source.0) < CHEAP_BROADCAST_BYTES {
            true => source.clone(),
            false => {
                let keys = project_expressions(Arc::clone(&source.0), source.1.clone())?;
                (Arc::clone(&keys), list_columns(&keys.schema()))
            }
        };
        self.push_key_filter(target, keys, &|plan, keys| {
            create_semi_join(&source, plan, keys, join.get_null_equality())
        })
    }

    /// Returns the cheapest part of `input` that has all its keys, and few of those of `target`.
    fn find_key_source(
        &self,
        input: KeyedPlan,
        target: &PlanRef,
        keys: &[PhysicalExprRef],
    ) -> Result<Option<KeyedPlan>> {
        let (mut pending, mut sources) = (vec![input], Vec::new());
        let limit_bytes = (estimate_scanned_bytes(target) / SCANNED_BYTES_PER_KEY_BYTE)
            .max(CHEAP_BROADCAST_BYTES)
            .min(self.options.broadcast_limit_bytes);
        while let Some(source) = pending.pop() {
            let plan = &source.0;
            // Below the join of a policy, the keys of hidden rows would decide which errors `target` raises.
            let inputs = trace_keys(plan, &source.1).into_iter();
            let inputs = inputs.filter(|_| !self.options.has_policy_joins);
            pending.extend(inputs.map(|(index, keys)| (Arc::clone(plan.children()[index]), keys)));
            let semi_join =
                create_semi_join(&source, target, keys, NullEquality::NullEqualsNothing)?;
            let semi_join = Join::from_plan(&semi_join).expect("a hash join is a join");
            let key_bytes = self.estimator.estimate_rows(plan)
                * estimate_row_bytes(
                    &project_expressions(Arc::clone(plan), source.1.clone())?.schema(),
                );
            let is_profitable = (key_bytes as u64) < limit_bytes
                && (estimate_scanned_bytes(plan) <= estimate_scanned_bytes(target)
                    || count_scanned_rows(plan) < count_scanned_rows(target))
                && self.estimator.estimate_matched_share(&semi_join, JoinSide::Right)
                    <= MAX_PASSED_SHARE;
            if (is_profitable || self.options.forces_join_rewrites) && is_deterministic(plan) {
                sources.push(source);
            }
        }
        // One of them has already dropped most of the rows that another would.
        let is_first = sources.iter().all(|(source, _)| self.can_reduce_input(target, source));
        Ok(sources
            .into_iter()
            .min_by_key(|(plan, _)| estimate_scanned_bytes(plan))
            .filter(|_| is_first))
    }
}

fn create_semi_join(
    source: &KeyedPlan,
    target: &PlanRef,
    keys: &[PhysicalExprRef],
    nulls: NullEquality,
) -> Result<PlanRef> {
    create_hash_join(
        [source.clone(), (Arc::clone(target), keys.to_vec())],
        JoinType::RightSemi,
        nulls,
        None,
    )
}
