//! Joins: broadcast one input, shuffle both, or run in one task.

use std::sync::Arc;

use datafusion::common::{JoinSide, JoinType, NullEquality, Result, internal_err};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode,
};
use itertools::Itertools;

use super::columns::{create_column, list_columns, rename_columns};
use super::distribution::{Distribution, get_column_index, get_key_columns, project_column};
use super::key_ranges::restrict_key_ranges;
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::{has_volatile_expression, list_operators};
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{has_order, rebuild_plan, requires_child_order};

pub(crate) const SIDES: [JoinSide; 2] = [JoinSide::Left, JoinSide::Right];

/// What hash, nested-loop and cross joins have in common. The left input is the build side.
pub(crate) struct Join<'a> {
    pub(crate) plan: &'a PlanRef,
    pub(crate) join_type: JoinType,
    keys: &'a [(PhysicalExprRef, PhysicalExprRef)],
    projection: Option<&'a [usize]>,
    /// `NOT IN`: a NULL anywhere in the subquery affects every row.
    is_null_aware: bool,
}

impl<'a> Join<'a> {
    pub(crate) fn from_plan(plan: &'a PlanRef) -> Option<Self> {
        let join_type = JoinType::Inner;
        let cross = Self { plan, join_type, keys: &[], projection: None, is_null_aware: false };
        if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            Some(Self {
                plan,
                join_type: join.join_type,
                keys: join.on(),
                projection: join.projection.as_deref(),
                is_null_aware: join.null_aware,
            })
        } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            let projection = join.projection().as_deref();
            Some(Self { join_type: *join.join_type(), projection, ..cross })
        } else {
            plan.is::<CrossJoinExec>().then_some(cross)
        }
    }

    pub(crate) fn get_input(&self, side: JoinSide) -> &'a PlanRef {
        self.plan.children()[usize::from(side == JoinSide::Right)]
    }

    pub(crate) fn get_keys(&self, side: JoinSide) -> Vec<PhysicalExprRef> {
        let keys = self.keys.iter();
        keys.map(|(left, right)| if side == JoinSide::Left { left } else { right })
            .cloned()
            .collect()
    }

    /// Returns the type of the equivalent join whose left input is the one on `side`.
    pub(super) fn get_type_from(&self, side: JoinSide) -> JoinType {
        if side == JoinSide::Left { self.join_type } else { self.join_type.swap() }
    }

    /// Returns whether each row of `side` produces its output from the whole other input alone,
    /// and the other input produces none by itself. Only then may `side` be divided arbitrarily,
    /// and only then are its columns never padded with NULL.
    pub(super) fn is_driven_by(&self, side: JoinSide) -> bool {
        use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
        matches!(self.get_type_from(side), Inner | Left | LeftSemi | LeftAnti | LeftMark)
    }

    pub(super) fn can_broadcast(&self, side: JoinSide) -> bool {
        // DataFusion does not support every null-aware join with its sides swapped.
        self.is_driven_by(side.negate()) && (side == JoinSide::Left || !self.is_null_aware)
    }

    /// Returns whether a row of `side` that matches no other has no effect.
    pub(super) fn drops_unmatched_rows(&self, side: JoinSide) -> bool {
        use JoinType::{Full, Left, LeftAnti, LeftMark};
        !matches!(self.get_type_from(side), Full | Left | LeftAnti | LeftMark)
            && !self.is_null_aware
    }

    /// Returns whether a NULL key matches another.
    pub(super) fn matches_nulls(&self) -> bool {
        self.get_null_equality() == NullEquality::NullEqualsNull
    }

    pub(super) fn get_null_equality(&self) -> NullEquality {
        let join = self.plan.downcast_ref::<HashJoinExec>();
        join.map_or(NullEquality::NullEqualsNothing, |join| join.null_equality)
    }

    /// Given a value for each column of each input, returns one for each column of the output.
    pub(crate) fn select_columns<T: Copy>(&self, [left, right]: [&[T]; 2], mark: T) -> Vec<T> {
        use JoinType::*;
        let columns = match self.join_type {
            Inner | Left | Right | Full => [left, right].concat(),
            LeftSemi | LeftAnti => left.to_vec(),
            RightSemi | RightAnti => right.to_vec(),
            LeftMark => [left, &[mark]].concat(),
            RightMark => [right, &[mark]].concat(),
        };
        match self.projection {
            Some(projection) => projection.iter().map(|&index| columns[index]).collect(),
            None => columns,
        }
    }

    /// If the output `columns` are all from one input and never padded, returns them in its terms.
    pub(super) fn trace_columns(
        &self,
        columns: &[usize],
    ) -> Option<(JoinSide, Vec<PhysicalExprRef>)> {
        let [left, right] = SIDES.map(|side| {
            let indexes = 0..self.get_input(side).schema().fields().len();
            indexes.map(|index| Some((side, index))).collect_vec()
        });
        let origins = self.select_columns([&left, &right], None);
        let origins: Vec<_> = columns.iter().map(|&it| origins[it]).collect::<Option<_>>()?;
        let side = origins.iter().map(|&(side, _)| side).all_equal_value().ok()?;
        let schema = self.get_input(side).schema();
        let columns = origins.iter().map(|&(_, index)| create_column(&schema, index));
        self.is_driven_by(side).then(|| (side, columns.collect()))
    }

    /// Returns the keys of the other input that equal the `columns` of `side` in every joined row.
    pub(super) fn find_equal_keys(
        &self,
        side: JoinSide,
        columns: &[PhysicalExprRef],
    ) -> Option<Vec<PhysicalExprRef>> {
        let (keys, other_keys) = (self.get_keys(side), self.get_keys(side.negate()));
        let find_key = |column| {
            let index = keys.iter().position(|key| get_column_index(key) == Some(column))?;
            Some(Arc::clone(&other_keys[index]))
        };
        let needs_match = SIDES.into_iter().all(|side| self.drops_unmatched_rows(side));
        get_key_columns(columns)
            .filter(|_| needs_match && self.can_shuffle())?
            .into_iter()
            .map(find_key)
            .collect()
    }

    /// Returns whether rows that match have the same hash.
    pub(super) fn can_shuffle(&self) -> bool {
        let schemas = SIDES.map(|side| self.get_input(side).schema());
        let has_equal_types = self.keys.iter().all(|(left, right)| {
            left.data_type(&schemas[0]).ok() == right.data_type(&schemas[1]).ok()
        });
        has_equal_types
            && !self.keys.is_empty()
            && !self.is_null_aware
            && !has_volatile_expression(self.plan)
    }

    /// Returns the output's distribution, given that of the input on `side`.
    pub(super) fn map_distribution(
        &self,
        side: JoinSide,
        distribution: Distribution,
    ) -> Distribution {
        let has_both_sides = matches!(self.join_type, JoinType::Inner | JoinType::Right);
        let offset = match side {
            JoinSide::Right if has_both_sides => {
                self.get_input(side.negate()).schema().fields().len()
            }
            _ => 0,
        };
        distribution.map_columns(|column| {
            project_column(self.projection, offset + column).filter(|_| self.is_driven_by(side))
        })
    }

    /// Returns the join with `build` in place of its input on `build_side`, as the build side.
    pub(super) fn replace_inputs(
        &self,
        build_side: JoinSide,
        build: PlanRef,
        probe: PlanRef,
    ) -> Result<PlanRef> {
        if build_side == JoinSide::Left {
            return rebuild_plan(self.plan, vec![build, probe]);
        }
        let plan = rebuild_plan(self.plan, vec![probe, build])?;
        if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            join.swap_inputs(PartitionMode::CollectLeft)
        } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            join.swap_inputs()
        } else if let Some(join) = plan.downcast_ref::<CrossJoinExec>() {
            join.swap_inputs()
        } else {
            internal_err!("{} is not a join", plan.name())
        }
    }
}

/// An input of a join, with its keys.
pub(super) type KeyedPlan = (PlanRef, Vec<PhysicalExprRef>);

pub(super) fn create_hash_join(
    [(left, left_keys), (right, right_keys)]: [KeyedPlan; 2],
    join_type: JoinType,
    null_equality: NullEquality,
    projection: Option<Vec<usize>>,
) -> Result<PlanRef> {
    let keys =
        std::iter::zip(rename_columns(left_keys, &left)?, rename_columns(right_keys, &right)?)
            .collect();
    HashJoinExecBuilder::new(left, right, keys, join_type)
        .with_partition_mode(PartitionMode::CollectLeft)
        .with_null_equality(null_equality)
        .with_projection(projection)
        .build_exec()
}

/// Returns the output of an inner or outer join in terms of its left and then its right columns.
pub(super) fn list_joined_columns(join: &HashJoinExec) -> Vec<PhysicalExprRef> {
    let columns = list_columns(join.join_schema());
    match join.projection.as_deref() {
        Some(projection) => projection.iter().map(|&index| Arc::clone(&columns[index])).collect(),
        None => columns,
    }
}

impl Splitter<'_> {
    pub(super) fn split_join(&mut self, join: &Join, is_ordered: bool) -> Result<Subplan> {
        if (0..2).any(|index| requires_child_order(join.plan, index, is_ordered)) {
            self.split_into_single_task(join.plan, is_ordered)
        } else if let Some(reordered) = self.reorder_joins(join.plan)? {
            self.split(&reordered, false)
        } else if let Some(indexed) = self.split_indexed_join(join, false)? {
            Ok(indexed)
        } else if let Some(filtered) = self.look_up_preserved_keys(join)? {
            self.split(&filtered, false)
        } else if let Some(deduplicated) = self.deduplicate_join_input(join)? {
            self.split(&deduplicated, false)
        } else if let Some(reduced) = self.reduce_join_input(join)? {
            self.ordered_joins.push(Arc::clone(&reduced));
            self.split(&reduced, false)
        } else if let Some(broadcast) = self.choose_broadcast(join)? {
            self.split_broadcast_join(join, broadcast)
        } else if let Some(indexed) = self.split_indexed_join(join, true)? {
            Ok(indexed)
        } else if join.can_shuffle() {
            self.split_shuffle_join(join)
        } else {
            self.split_into_single_task(join.plan, is_ordered)
        }
    }

    /// Splits an input of a join, unless it has been split to be measured or to filter another.
    pub(super) fn split_input(&mut self, input: &PlanRef) -> Result<Subplan> {
        if let Some(subplan) = self.find_split_input(input) {
            return Ok(subplan.clone());
        }
        let mut subplan = self.split(input, false)?;
        if has_order(&subplan.plan) {
            // A join that must keep an order cannot spill, so this one is hidden.
            let schema = subplan.plan.schema();
            subplan.plan = OperatorExec::create_plan(Concat, vec![subplan.plan], schema);
        }
        self.split_inputs.push((Arc::clone(input), subplan.clone()));
        Ok(subplan)
    }

    pub(super) fn find_split_input(&self, input: &PlanRef) -> Option<&Subplan> {
        self.split_inputs.iter().find(|(plan, _)| Arc::ptr_eq(plan, input)).map(|(_, it)| it)
    }

    fn split_shuffle_join(&mut self, join: &Join) -> Result<Subplan> {
        let [build, probe] = SIDES.map(|side| Arc::clone(join.get_input(side)));
        if self.estimator.estimate_rows(&build) > self.estimator.estimate_rows(&probe) {
            let swapped = join.replace_inputs(JoinSide::Right, probe, build)?;
            // A projection above the swapped join may restore the order of the columns.
            let inner =
                list_operators(&swapped).find_map(Join::from_plan).expect("a join was swapped");
            let output = self.split_shuffle_join(&inner)?;
            return if swapped.is::<HashJoinExec>() { Ok(output) } else { output.append(&swapped) };
        }
        let [left, right] =
            self.split_filtered_inputs(join, restrict_key_ranges(join, self.options)?)?;
        if left.is_single() && right.is_single() {
            let plan = rebuild_plan(join.plan, vec![left.plan, right.plan])?;
            return Ok(Subplan::in_single_task(plan));
        }
        let inputs = [left, right];
        if self.should_route_join(join, &inputs) && self.may_have_hot_keys(join, &inputs)? {
            return self.split_routed_join(join, inputs);
        }
        let [left, right] = inputs;
        let left_keys = join.get_keys(JoinSide::Left);
        let right_keys = join.get_keys(JoinSide::Right);
        // An input that is already partitioned by some of the keys stays where it is.
        let key_indexes = (right.distribution.find_hashed_subset(&right_keys))
            .or_else(|| left.distribution.find_hashed_subset(&left_keys))
            .unwrap_or_else(|| (0..join.keys.len()).collect());
        let left = self.ensure_partitioned(left, &left_keys, &key_indexes);
        let right = self.ensure_partitioned(right, &right_keys, &key_indexes);
        let keys = [
            join.map_distribution(JoinSide::Left, left.distribution).get_keys(),
            join.map_distribution(JoinSide::Right, right.distribution).get_keys(),
        ]
        .concat();
        let plan = rebuild_plan(join.plan, vec![left.plan, right.plan])?;
        Ok(Subplan { plan, distribution: Distribution::Buckets(keys) })
    }

    fn ensure_partitioned(
        &mut self,
        input: Subplan,
        keys: &[PhysicalExprRef],
        key_indexes: &[usize],
    ) -> Subplan {
        let keys: Vec<_> = key_indexes.iter().map(|&index| Arc::clone(&keys[index])).collect();
        match get_key_columns(&keys) {
            Some(columns) if input.distribution.get_keys().contains(&columns) => input,
            _ => self.shuffle_rows(input, keys),
        }
    }
}
