//! Reorders inner joins, greedily by the size of their results (Fegaras, "A New Heuristic for
//! Optimizing Large Queries", 1998).

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::physical_expr::{PhysicalExprRef, conjunction_opt, split_conjunction};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;
use shoal_functions::fallibility::{can_physical_expr_fail, is_plain_physical_expr};

use super::Splitter;
use super::columns::{
    list_columns, list_output_expressions, list_read_columns, name_expressions, reindex_columns,
    select_columns, substitute_columns,
};
use super::distribution::get_key_columns;
use super::join::{Join, create_hash_join, list_joined_columns};
use crate::PlanRef;
use crate::analysis::{has_limit, has_volatile_expression};
use crate::nesting::run_with_stack;

/// Estimates are rough, so the written order stays unless another is expected to cost this much less.
const MIN_GAIN: f64 = 2.0;
/// The search builds a number of joins that is quadratic in this.
const MAX_INPUT_COUNT: usize = 16;

type Equality = [PhysicalExprRef; 2];

/// A tree of inner joins that each have an equality. Each column of each input has an ID, which the conditions
/// use as its index.
#[derive(Default)]
struct JoinGraph {
    inputs: Vec<Relation>,
    conditions: Conditions,
    joins: Vec<PlanRef>,
    /// See [`crate::SplitOptions::has_policy_joins`].
    has_policy_joins: bool,
}

/// What no join of the graph tests yet.
#[derive(Default)]
struct Conditions {
    equalities: Vec<Equality>,
    /// Any other condition, and whether it can fail. If so the last join tests it, on no row that the
    /// written order would have dropped.
    filters: Vec<(PhysicalExprRef, bool)>,
}

struct Relation {
    plan: PlanRef,
    column_ids: Vec<usize>,
}

impl Splitter<'_> {
    /// If `plan` is the root of joins that have a much cheaper order, returns them in that order.
    pub(super) fn reorder_joins(&mut self, plan: &PlanRef) -> Result<Option<PlanRef>> {
        if self.ordered_joins.iter().any(|join| Arc::ptr_eq(join, plan)) {
            return Ok(None);
        }
        let has_policy_joins = self.options.has_policy_joins;
        let mut graph = JoinGraph { has_policy_joins, ..JoinGraph::default() };
        let output_ids = graph.add_plan(plan)?;
        let written = std::mem::take(&mut graph.joins);
        self.ordered_joins.extend_from_slice(&written);
        if !(3..=MAX_INPUT_COUNT).contains(&graph.inputs.len()) {
            return Ok(None);
        }
        while graph.inputs.len() > 1 {
            let pairs = (0..graph.inputs.len()).array_combinations();
            let candidates: Vec<_> = pairs
                .filter_map(|pair| {
                    graph.join_pair(pair, &output_ids).transpose().map(|it| it.map(|it| (pair, it)))
                })
                .try_collect()?;
            // A table that has been joined to another cannot be the build side of an index.
            let best = candidates.into_iter().min_by_key(|(_, (Relation { plan, .. }, _))| {
                (!self.is_indexed(plan), self.estimator.estimate_rows(plan) as u64)
            });
            let Some(([first, second], (joined, conditions))) = best else { return Ok(None) };
            graph.joins.push(Arc::clone(&joined.plan));
            (graph.inputs[first], graph.conditions) = (joined, conditions);
            graph.inputs.remove(second);
        }
        // The last result is the same in any order.
        let estimate_cost = |joins: &[PlanRef]| {
            let results = joins.iter().rev().skip(1);
            results.map(|join| self.estimator.estimate_rows(join)).sum::<f64>()
        };
        let count_indexes =
            |joins: &[PlanRef]| joins.iter().filter(|it| self.is_indexed(it)).count();
        let is_cheaper = MIN_GAIN * estimate_cost(&graph.joins) < estimate_cost(&written)
            || count_indexes(&graph.joins) > count_indexes(&written);
        if !graph.conditions.equalities.is_empty()
            || !(is_cheaper || self.options.forces_join_rewrites)
        {
            return Ok(None);
        }
        self.ordered_joins.append(&mut graph.joins);
        let root = &graph.inputs[0];
        select_columns(Arc::clone(&root.plan), output_ids.iter().map(|&id| root.find_column(id)))
            .map(Some)
    }

    fn is_indexed(&self, join: &PlanRef) -> bool {
        Join::from_plan(join).is_some_and(|join| self.find_indexed_side(&join).is_some())
    }
}

impl JoinGraph {
    /// Adds the joins and inputs of `plan`, and returns the IDs of its columns.
    fn add_plan(&mut self, plan: &PlanRef) -> Result<Vec<usize>> {
        let join = plan.downcast_ref::<HashJoinExec>().filter(|join| {
            join.join_type == JoinType::Inner
                && join.null_equality == NullEquality::NullEqualsNothing
                && !has_limit(plan)
                && !has_volatile_expression(plan)
                && (!self.has_policy_joins || has_plain_conditions(join))
        });
        let outputs = match join {
            Some(join) => Some(list_joined_columns(join)),
            None => list_output_expressions(plan)
                .filter(|_| plan.is::<ProjectionExec>() && plan.children()[0].is::<HashJoinExec>()),
        };
        // A projection that renames a column is an input, so that the result keeps its names.
        let keeps_names = |outputs: &Vec<PhysicalExprRef>| {
            name_expressions(outputs.clone()).iter().map(|(_, name)| name).eq(plan
                .schema()
                .fields()
                .iter()
                .map(|field| field.name()))
        };
        let Some(columns) =
            outputs.filter(keeps_names).and_then(|outputs| get_key_columns(&outputs))
        else {
            let first_id = self.inputs.iter().map(|input| input.column_ids.len()).sum();
            let column_ids = (first_id..).take(plan.schema().fields().len()).collect_vec();
            self.inputs.push(Relation { plan: Arc::clone(plan), column_ids: column_ids.clone() });
            return Ok(column_ids);
        };
        let children = plan.children().into_iter();
        let ids: Vec<_> =
            children.map(|child| run_with_stack(|| self.add_plan(child))).try_collect()?;
        if let Some(join) = join {
            for (left, right) in join.on() {
                self.conditions.equalities.push([
                    reindex_columns(left, |it| ids[0][it])?,
                    reindex_columns(right, |it| ids[1][it])?,
                ]);
            }
            for (filter, condition) in join.filter.iter().flat_map(|filter| {
                split_conjunction(filter.expression()).into_iter().map(move |it| (filter, it))
            }) {
                let find_id = |index: usize| {
                    let ColumnIndex { side, index } = filter.column_indices()[index];
                    ids[side as usize][index]
                };
                let can_fail = can_physical_expr_fail(condition, filter.schema());
                self.conditions.filters.push((reindex_columns(condition, find_id)?, can_fail));
            }
            self.joins.push(Arc::clone(plan));
        }
        let ids = ids.concat();
        Ok(columns.into_iter().map(|column| ids[column]).collect())
    }

    /// If an equality connects the two inputs, returns their join and the remaining conditions.
    fn join_pair(
        &self,
        pair: [usize; 2],
        output_ids: &[usize],
    ) -> Result<Option<(Relation, Conditions)>> {
        let [left, right] = pair.map(|index| &self.inputs[index]);
        let (mut inputs, mut remaining) =
            ([left, right].map(|it| (Arc::clone(&it.plan), Vec::new())), Vec::new());
        for [first, second] in &self.conditions.equalities {
            let mut orientations = [(first, second), (second, first)].into_iter();
            match orientations
                .find(|(first, second)| left.can_evaluate(first) && right.can_evaluate(second))
            {
                Some((first, second)) => {
                    inputs[0].1.push(reindex_columns(first, |id| left.find_column(id))?);
                    inputs[1].1.push(reindex_columns(second, |id| right.find_column(id))?);
                }
                None => remaining.push([Arc::clone(first), Arc::clone(second)]),
            }
        }
        if remaining.len() == self.conditions.equalities.len() {
            return Ok(None);
        }
        let (tested, filters): (Vec<_>, Vec<_>) =
            self.conditions.filters.iter().cloned().partition(|(it, can_fail)| {
                let has_column =
                    |id| left.column_ids.contains(&id) || right.column_ids.contains(&id);
                self.inputs.len() == 2
                    || !can_fail && list_read_columns([it]).into_iter().all(has_column)
            });
        let later_conditions = remaining.iter().flatten().chain(filters.iter().map(|(it, _)| it));
        let mut needed_ids: BTreeSet<_> = list_read_columns(later_conditions);
        needed_ids.extend(output_ids);
        let columns = left.column_ids.iter().chain(&right.column_ids).copied().enumerate();
        let (projection, column_ids) = columns.filter(|(_, id)| needed_ids.contains(id)).unzip();
        let mut plan = create_hash_join(
            inputs,
            JoinType::Inner,
            NullEquality::NullEqualsNothing,
            Some(projection),
        )?;
        if let Some(condition) = conjunction_opt(tested.into_iter().map(|(it, _)| it)) {
            let join: &HashJoinExec = plan.downcast_ref().expect("a hash join was created");
            plan = join
                .builder()
                .with_filter(Some(create_filter(&condition, [left, right])?))
                .build_exec()?;
        }
        Ok(Some((Relation { plan, column_ids }, Conditions { equalities: remaining, filters })))
    }
}

fn has_plain_conditions(join: &HashJoinExec) -> bool {
    let [left, right] = [join.left(), join.right()].map(|it| it.schema());
    (join.on().iter())
        .all(|it| is_plain_physical_expr(&it.0, &left) && is_plain_physical_expr(&it.1, &right))
        && join.filter.iter().all(|it| is_plain_physical_expr(it.expression(), it.schema()))
}

/// `condition` refers to the columns of `inputs` by their IDs.
fn create_filter(condition: &PhysicalExprRef, inputs: [&Relation; 2]) -> Result<JoinFilter> {
    let ids = list_read_columns([condition]);
    let find_column = |&id: &usize| {
        let side =
            if inputs[0].column_ids.contains(&id) { JoinSide::Left } else { JoinSide::Right };
        let (input, index) = (inputs[side as usize], inputs[side as usize].find_column(id));
        (ColumnIndex { index, side }, Arc::clone(&input.plan.schema().fields()[index]))
    };
    let (columns, fields): (Vec<_>, Vec<_>) = ids.iter().map(find_column).unzip();
    let schema = Schema::new(fields);
    let condition = reindex_columns(condition, |id| ids.range(..id).count())?;
    Ok(JoinFilter::new(
        substitute_columns(condition, &list_columns(&schema))?,
        columns,
        schema.into(),
    ))
}

impl Relation {
    fn can_evaluate(&self, expression: &PhysicalExprRef) -> bool {
        list_read_columns([expression]).iter().all(|id| self.column_ids.contains(id))
    }

    fn find_column(&self, id: usize) -> usize {
        self.column_ids
            .iter()
            .position(|&other| other == id)
            .expect("a join keeps the columns that are needed")
    }
}
