//! A shuffled hash join whose hot keys are divided among buckets.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, is_not_null, lit};
use datafusion::physical_expr::{PhysicalExprRef, conjunction};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};

use super::columns::{ComputedColumns, create_column, select_columns};
use super::distribution::{Distribution, get_key_columns};
use super::grouping::is_partial_aggregate;
use super::join::{Join, SIDES};
use super::sampling::{Density, RoutedInput, append_route, can_route_join};
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::is_deterministic;
use crate::operators::OperatorExec;
use crate::ordering::rebuild_plan;
use crate::skew::{RouteJoin, SampledInput, SkewOperator};

impl Splitter<'_> {
    /// Returns whether the join of the split `inputs` should be routed by cells.
    pub(super) fn should_route_join(&self, join: &Join, inputs: &[Subplan; 2]) -> bool {
        let larger = self.find_larger_side(join);
        let (input, keys) = (&inputs[larger as usize], join.get_keys(larger));
        // An input that is already partitioned was grouped by the keys, or is too small to matter.
        // A partial aggregate has absorbed its hot keys, and was the larger input before.
        !input.is_single()
            && !join.plan.children().into_iter().any(is_partial_aggregate)
            && input.distribution.find_hashed_subset(&keys).is_none()
            && can_route_join(&input.plan.schema(), &keys)
            && self.should_handle_skew(join.get_input(larger))
    }

    /// Returns false if this plan is for the case that one of `inputs` can stay in its buckets, because
    /// a sample of the other has no hot key. Routing would compute it again and shuffle it.
    pub(super) fn may_have_hot_keys(&mut self, join: &Join, inputs: &[Subplan; 2]) -> Result<bool> {
        let side = self.find_larger_side(join);
        let (input, other) = (&inputs[side as usize], &inputs[side.negate() as usize]);
        let key_indexes = other.distribution.find_hashed_subset(&join.get_keys(side.negate()));
        let is_scan = matches!(input.distribution, Distribution::Scan(_));
        let Some(key_indexes) = key_indexes.filter(|_| is_scan && self.assumptions.can_measure())
        else {
            return Ok(true);
        };
        let keys = join.get_keys(side);
        let keys: Vec<_> = key_indexes.iter().map(|&index| Arc::clone(&keys[index])).collect();
        self.sample_hot_keys(input, &keys)
    }

    pub(super) fn split_routed_join(
        &mut self,
        join: &Join,
        inputs: [Subplan; 2],
    ) -> Result<Subplan> {
        let larger = self.find_larger_side(join);
        if let Distribution::Routed { keys, cells } = &inputs[larger as usize].distribution
            && get_key_columns(&join.get_keys(larger))
                .is_some_and(|columns| keys.contains(&columns))
            && join.is_driven_by(larger)
            && !join.matches_nulls()
        {
            let cells = Arc::clone(cells);
            return self.join_in_place(join, inputs, larger, cells);
        }
        let [left, right] = inputs;
        let inputs = [
            self.add_key_columns(join, JoinSide::Left, left)?,
            self.add_key_columns(join, JoinSide::Right, right)?,
        ];
        let roles = SIDES.map(|side| describe_role(join, side, &inputs[side as usize].rows));
        // A sample of a single task would take as long as the task.
        let sampled_sides: Vec<_> = (0..2).filter(|&side| !inputs[side].rows.is_single()).collect();
        let sampled: Vec<_> =
            sampled_sides.iter().map(|&side| (&inputs[side], roles[side])).collect();
        let cells = self.add_cell_stages(&sampled, !join.matches_nulls(), Density::Sparse)?;

        let mut tagged = Vec::new();
        for (side, input) in std::iter::zip(SIDES, inputs) {
            let index = sampled_sides.iter().position(|&sampled| sampled == side as usize);
            tagged.push(self.shuffle_join_input(join, side, input, index, &cells));
        }
        let copies_preserved_rows =
            SIDES.iter().any(|&side| roles[side as usize].can_divide && !join.is_driven_by(side));
        let plan = if copies_preserved_rows {
            join_with_tags(join, tagged)?
        } else {
            rebuild_plan(join.plan, tagged.into_iter().map(drop_tag).collect::<Result<_>>()?)?
        };
        Ok(Subplan { plan, distribution: describe_output(join, cells) })
    }

    /// Leaves the input on `side` where an earlier join on the same keys put it, and copies the
    /// other input's rows of that join's hot keys.
    fn join_in_place(
        &mut self,
        join: &Join,
        inputs: [Subplan; 2],
        side: JoinSide,
        cells: PlanRef,
    ) -> Result<Subplan> {
        let mut children = Vec::new();
        for (input_side, input) in std::iter::zip(SIDES, inputs) {
            children.push(if input_side == side {
                input.plan
            } else {
                let input = self.add_key_columns(join, input_side, input)?;
                drop_tag(self.shuffle_join_input(join, input_side, input, None, &cells))?
            });
        }
        Ok(Subplan {
            plan: rebuild_plan(join.plan, children)?,
            distribution: describe_output(join, cells),
        })
    }

    fn find_larger_side(&self, join: &Join) -> JoinSide {
        let [left, right] = SIDES.map(|side| self.estimator.estimate_bytes(join.get_input(side)));
        if left > right { JoinSide::Left } else { JoinSide::Right }
    }

    fn add_key_columns(&self, join: &Join, side: JoinSide, input: Subplan) -> Result<RoutedInput> {
        let mut columns = ComputedColumns::new(&input.plan);
        let layout = self.create_layout(&mut columns, &join.get_keys(side), &[]);
        Ok(RoutedInput { rows: Subplan { plan: columns.into_plan()?, ..input }, layout })
    }

    /// Returns the rows of `input` in their buckets, with the tag as their last column.
    fn shuffle_join_input(
        &mut self,
        join: &Join,
        side: JoinSide,
        input: RoutedInput,
        sample_index: Option<usize>,
        cells: &PlanRef,
    ) -> PlanRef {
        let route = RouteJoin {
            side: sample_index.map(|index| index as u32),
            is_deduplicated: is_deduplicated(join, side),
            spreads_nulls: !join.matches_nulls(),
        };
        let route = SkewOperator::RouteJoin(input.layout.clone(), route);
        let tag = Field::new("replica", DataType::UInt32, false);
        let rows =
            self.shuffle_by_last_column(append_route(input, Arc::clone(cells), route, &[tag]));
        OperatorExec::create_plan(
            SkewOperator::DropReplicas,
            vec![Arc::clone(&rows)],
            rows.schema(),
        )
    }
}

fn get_hash_join<'a>(join: &Join<'a>) -> &'a HashJoinExec {
    join.plan.downcast_ref().expect("only a hash join has keys")
}

fn is_outer(join: &Join) -> bool {
    matches!(get_hash_join(join).join_type, JoinType::Left | JoinType::Right | JoinType::Full)
}

/// Returns whether the input on `side` is the subquery of an `EXISTS` that compares only keys.
fn is_deduplicated(join: &Join, side: JoinSide) -> bool {
    get_hash_join(join).filter.is_none() && !is_outer(join) && !join.is_driven_by(side)
}

/// Rows that an outer join preserves may be copied only if they are certain to have a match in some
/// cell. The sample proves that, if keys alone decide and if the sampled rows are produced again.
fn describe_role(join: &Join, side: JoinSide, input: &Subplan) -> SampledInput {
    let proves_matches =
        is_outer(join) && get_hash_join(join).filter.is_none() && is_deterministic(&input.plan);
    SampledInput {
        scale: 1.0,
        can_divide: join.is_driven_by(side) || proves_matches,
        is_deduplicated: is_deduplicated(join, side),
    }
}

fn drop_tag(input: PlanRef) -> Result<PlanRef> {
    let column_count = input.schema().fields().len() - 1;
    select_columns(input, 0..column_count)
}

/// Returns the outer join of `inputs` without the replicas that found no match in their own cell.
fn join_with_tags(join: &Join, mut inputs: Vec<PlanRef>) -> Result<PlanRef> {
    let original = get_hash_join(join);
    let left_tag = inputs[0].schema().fields().len() - 1;
    let joined: PlanRef = Arc::new(HashJoinExec::try_new(
        inputs.remove(0),
        inputs.remove(0),
        original.on.clone(),
        None,
        &original.join_type,
        None,
        PartitionMode::CollectLeft,
        original.null_equality,
        false,
    )?);
    let schema = joined.schema();
    let right_tag = schema.fields().len() - 1;
    let is_kept = |(tag, other_tag)| -> Result<PhysicalExprRef> {
        let is_original =
            BinaryExpr::new(create_column(&schema, tag), Operator::IsNotDistinctFrom, lit(0_u32));
        let is_matched = is_not_null(create_column(&schema, other_tag))?;
        Ok(Arc::new(BinaryExpr::new(is_matched, Operator::Or, Arc::new(is_original))))
    };
    let predicate = conjunction([is_kept((left_tag, right_tag))?, is_kept((right_tag, left_tag))?]);
    let columns =
        original.projection.as_deref().map_or_else(|| (0..right_tag - 1).collect(), <[_]>::to_vec);
    let skip_tag = |column| column + usize::from(column >= left_tag);
    select_columns(
        Arc::new(FilterExec::try_new(predicate, joined)?),
        columns.into_iter().map(skip_tag),
    )
}

fn describe_output(join: &Join, cells: PlanRef) -> Distribution {
    let trace_keys = |side| {
        let keys =
            Distribution::Buckets(get_key_columns(&join.get_keys(side)).into_iter().collect());
        join.map_distribution(side, keys).get_keys().to_vec()
    };
    Distribution::Routed { keys: SIDES.map(trace_keys).concat(), cells }
}
