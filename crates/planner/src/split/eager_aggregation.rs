//! Aggregates one input of a join before the join (Yan and Larson, "Eager Aggregation and Lazy
//! Aggregation", 1995).
//!
//! The input is grouped by the columns that the joins and the group keys read, and its partial states
//! pass through the joins as ordinary columns. A join that repeats a row repeats its state, which is
//! then merged as often as the original rows would have been added.

use std::sync::Arc;

use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;
use shoal_functions::fallibility::{can_physical_expr_fail, is_plain_physical_expr};

use super::Splitter;
use super::columns::{
    create_column, inline_columns, list_columns, list_output_expressions, list_read_columns,
    name_expressions, project_expressions, reindex_columns, rename_columns,
};
use super::join::{Join, SIDES, create_hash_join, list_joined_columns};
use crate::PlanRef;
use crate::analysis::{has_limit, has_volatile_expression, is_order_independent};

/// The least expected number of rows in a group.
const MIN_REDUCTION: f64 = 4.0;
/// With more rows in a group, many tasks produce each group, and a merge before the join pays.
const MIN_MERGED_REDUCTION: f64 = 8.0;

/// What the aggregate needs from a subplan, in terms of that subplan's columns.
struct Demand {
    keys: Vec<PhysicalExprRef>,
    /// The arguments and then the `FILTER`, if any, of each function.
    arguments: Vec<PhysicalExprRef>,
    /// If set, it replaces the least reduction that each join's strategy would require.
    min_reduction: Option<f64>,
}

/// A replacement for a subplan. Its columns are the demanded keys, and then the states.
pub(super) struct States {
    pub(super) plan: PlanRef,
    pub(super) partial: Arc<AggregateExec>,
    /// The other input of the highest join and its columns that the keys read, unless the keys read
    /// all that the join compares.
    pub(super) dimension_keys: Option<(PlanRef, Vec<PhysicalExprRef>)>,
}

impl Splitter<'_> {
    /// Returns an equivalent of `aggregate` that starts below its joins, if that should pay.
    pub(super) fn push_aggregate_below_joins(
        &self,
        aggregate: &AggregateExec,
    ) -> Result<Option<PlanRef>> {
        let Some(States { plan, partial, .. }) = self.create_pushed_states(aggregate, None)? else {
            return Ok(None);
        };
        let names =
            aggregate.group_expr().expr().iter().map(|(_, name)| name.clone()).collect_vec();
        let reduced = merge_states(AggregateMode::PartialReduce, plan, &names, &partial)?;
        merge_states(AggregateMode::Final, reduced, &names, &partial).map(Some)
    }

    /// Returns the input of `aggregate` with partial states instead of its arguments.
    pub(super) fn create_pushed_states(
        &self,
        aggregate: &AggregateExec,
        min_reduction: Option<f64>,
    ) -> Result<Option<States>> {
        let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
        let has_small_states = functions.iter().all(|function| {
            is_order_independent(function)
                && !function.is_distinct()
                && function.order_bys().is_empty()
        });
        // An incremental run joins only the changed rows, but would join all groups.
        if *aggregate.mode() != AggregateMode::Single
            || self.options.is_incremental
            || group_by.has_grouping_set()
            || !has_small_states
        {
            return Ok(None);
        }
        let arguments =
            std::iter::zip(functions, aggregate.filter_expr()).flat_map(|(function, filter)| {
                function.expressions().into_iter().chain(filter.clone())
            });
        let (keys, arguments) = (group_by.input_exprs(), arguments.collect());
        self.push_down(aggregate, aggregate.input(), Demand { keys, arguments, min_reduction })
    }

    fn push_down(
        &self,
        aggregate: &AggregateExec,
        plan: &PlanRef,
        demand: Demand,
    ) -> Result<Option<States>> {
        if has_limit(plan) || has_volatile_expression(plan) {
            Ok(None)
        } else if let Some(columns) =
            list_output_expressions(plan).filter(|_| plan.is::<ProjectionExec>())
        {
            let demand = demand.substitute_columns(&columns);
            demand.map_or(Ok(None), |it| self.push_down(aggregate, plan.children()[0], it))
        } else if let Some(join) = plan.downcast_ref::<HashJoinExec>()
            && matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right)
            && join.filter.is_none()
        {
            let demand = demand.substitute_columns(&list_joined_columns(join));
            demand.map_or(Ok(None), |it| self.push_below_join(aggregate, plan, join, it))
        } else {
            Ok(None)
        }
    }

    /// `demand` refers to the columns of the left input followed by those of the right.
    fn push_below_join(
        &self,
        aggregate: &AggregateExec,
        plan: &PlanRef,
        original: &HashJoinExec,
        demand: Demand,
    ) -> Result<Option<States>> {
        let join = Join::from_plan(plan).expect("a hash join is a join");
        // Grouping by a key of a large table costs more than a join through its index.
        if demand.min_reduction.is_none() && self.find_indexed_side(&join).is_some() {
            return Ok(None);
        }
        let left_count = original.left.schema().fields().len();
        let get_range =
            |side| if side == JoinSide::Left { 0..left_count } else { left_count..usize::MAX };
        let argument_columns = list_read_columns(&demand.arguments);
        let can_aggregate = |&side: &JoinSide| {
            join.is_driven_by(side)
                && argument_columns.iter().all(|column| get_range(side).contains(column))
        };
        let count_rows =
            |&side: &JoinSide| self.estimator.estimate_rows(join.get_input(side)) as u64;
        let Some(side) = SIDES.into_iter().filter(can_aggregate).max_by_key(count_rows) else {
            return Ok(None);
        };

        let (input, range) = (join.get_input(side), get_range(side));
        let schema = input.schema();
        let key_columns = list_read_columns(&demand.keys);
        let mut kept = list_read_columns(&join.get_keys(side));
        kept.extend(key_columns.range(range.clone()).map(|column| column - range.start));
        let input_demand = || {
            let keys = kept.iter().map(|&column| create_column(&schema, column)).collect();
            let arguments = demand
                .arguments
                .iter()
                .map(|it| reindex_columns(it, |column| column - range.start));
            Result::<_>::Ok(Demand { keys, arguments: arguments.try_collect()?, ..demand })
        };
        // Probing a broadcast table costs less than grouping, unless the groups are as many anyway.
        let is_grouped_by_join_key = SIDES.into_iter().any(|side| {
            list_read_columns(&join.get_keys(side))
                .iter()
                .all(|column| key_columns.contains(&(get_range(side).start + column)))
        });
        let min_reduction = if let Some(min_reduction) = demand.min_reduction {
            min_reduction
        } else if self.options.forces_join_rewrites {
            0.0
        } else if self.choose_broadcast_side(&join).is_none()
            || (is_grouped_by_join_key && key_columns.len() > 1)
        {
            MIN_REDUCTION
        } else if self.find_small_side(&join).is_none() {
            MIN_MERGED_REDUCTION
        } else {
            f64::INFINITY
        };
        let list_dimension_keys = || {
            let (dimension, range) = (join.get_input(side.negate()), get_range(side.negate()));
            let columns = key_columns.range(range.clone());
            let keys = columns.map(|it| create_column(&dimension.schema(), it - range.start));
            (Arc::clone(dimension), keys.collect())
        };
        let dimension_keys = (!is_grouped_by_join_key).then(list_dimension_keys);
        let states = match self.push_down(aggregate, input, input_demand()?)? {
            None => self.aggregate_partially(aggregate, input, input_demand()?, min_reduction)?,
            states => states,
        };
        let Some(States { plan: states, partial, .. }) = states else { return Ok(None) };

        let find_kept = |column| kept.range(..column).count();
        let mut inputs = SIDES.map(|side| (Arc::clone(join.get_input(side)), join.get_keys(side)));
        let keys =
            join.get_keys(side).iter().map(|key| reindex_columns(key, find_kept)).try_collect()?;
        let state_columns = kept.len()..states.schema().fields().len();
        inputs[side as usize] = (states, keys);
        let starts = [0, inputs[0].0.schema().fields().len()];
        let joined = create_hash_join(inputs, original.join_type, original.null_equality, None)?;

        let find_column = |column| match range.contains(&column) {
            true => starts[side as usize] + find_kept(column - range.start),
            false => starts[side.negate() as usize] + column - get_range(side.negate()).start,
        };
        let keys = demand.keys.iter().map(|key| reindex_columns(key, find_column));
        let states = state_columns
            .map(|column| Ok(create_column(&joined.schema(), starts[side as usize] + column)));
        let columns = rename_columns(keys.chain(states).try_collect()?, &joined)?;
        Ok(Some(States { plan: project_expressions(joined, columns)?, partial, dimension_keys }))
    }

    fn aggregate_partially(
        &self,
        aggregate: &AggregateExec,
        input: &PlanRef,
        demand: Demand,
        min_reduction: f64,
    ) -> Result<Option<States>> {
        let reduction = self.estimator.estimate_rows(input)
            / self.estimator.bound_group_count(input, &demand.keys);
        // The arguments are now also evaluated for the rows that a join drops.
        if reduction < min_reduction
            || demand.arguments.iter().any(|it| can_physical_expr_fail(it, &input.schema()))
            || self.options.has_policy_joins
                && !(demand.arguments.iter().chain(&demand.keys))
                    .all(|it| is_plain_physical_expr(it, &input.schema()))
        {
            return Ok(None);
        }
        let mut arguments = demand.arguments.into_iter();
        let (mut functions, mut filters) = (Vec::new(), Vec::new());
        for (function, filter) in std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            let own_arguments = arguments.by_ref().take(function.expressions().len()).collect();
            let Some(function) = function.with_new_expressions(own_arguments, Vec::new()) else {
                return Ok(None);
            };
            functions.push(Arc::new(function));
            filters.push(filter.as_ref().and_then(|_| arguments.next()));
        }
        let keys = name_expressions(demand.keys);
        let names = keys.iter().map(|(_, name)| name.clone()).collect_vec();
        let (mode, group_by) = (AggregateMode::Partial, PhysicalGroupBy::new_single(keys));
        let partial = Arc::new(AggregateExec::try_new(
            mode,
            group_by,
            functions,
            filters,
            Arc::clone(input),
            input.schema(),
        )?);
        let mut plan: PlanRef = partial.clone();
        if reduction >= MIN_MERGED_REDUCTION {
            plan = merge_states(AggregateMode::PartialReduce, plan, &names, &partial)?;
        }
        Ok(Some(States { plan, partial, dimension_keys: None }))
    }
}

impl Demand {
    fn substitute_columns(self, columns: &[PhysicalExprRef]) -> Option<Self> {
        let substitute = |expressions: Vec<_>| {
            expressions.into_iter().map(|it| inline_columns(it, columns)).collect::<Option<_>>()
        };
        Some(Self { keys: substitute(self.keys)?, arguments: substitute(self.arguments)?, ..self })
    }
}

/// Merges the states of `partial`, which follow one key for each of `key_names` in `input`.
pub(super) fn merge_states(
    mode: AggregateMode,
    input: PlanRef,
    key_names: &[String],
    partial: &AggregateExec,
) -> Result<PlanRef> {
    let keys = std::iter::zip(list_columns(&input.schema()), key_names.to_vec()).collect();
    let (group_by, functions) = (PhysicalGroupBy::new_single(keys), partial.aggr_expr().to_vec());
    let filters = vec![None; functions.len()];
    Ok(Arc::new(AggregateExec::try_new(
        mode,
        group_by,
        functions,
        filters,
        input,
        partial.input_schema(),
    )?))
}
