//! Turns a join that selects the last or first rows of each key of a table into `rank() = 1` over one scan.
//!
//! The join is with the table's own grouped `max` or `min`, or is a `NOT EXISTS` of a later or an
//! earlier row. The rewrite follows pruning because it needs estimates: with few keys, a broadcast
//! of the groups costs less than a shuffle of the rows.

use std::iter::zip;
use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::functions_window::rank::rank_udwf;
use datafusion::logical_expr::{Operator, WindowFrame};
use datafusion::physical_expr::expressions::{BinaryExpr, is_not_null, lit};
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr::{
    PhysicalExprRef, PhysicalSortExpr, conjunction, split_conjunction,
};
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::ColumnIndex;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, create_udwf_window_expr};
use itertools::Itertools;

use super::columns::{
    apply_filter, create_column, inline_columns, list_columns, list_output_expressions,
    list_read_columns, reindex_columns, select_columns, substitute_columns,
};
use super::distribution::{get_column_index, get_key_columns};
use super::filtered_scan::{RowOperators, filter_rows, has_exact_order, project_to_schema};
use super::join::{Join, SIDES};
use crate::analysis::{has_limit, has_volatile_expression};
use crate::estimates::Estimator;
use crate::nesting::run_with_stack;
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{has_order, rebuild_plan, sort_plan};
use crate::{PlanRef, SplitOptions};

/// With more rows for each group, a broadcast of the groups costs less.
pub(super) const MAX_ROWS_PER_GROUP: f64 = 256.0;
/// If the outer rows are a smaller share of the ranked ones, their keys restrict the aggregate instead.
const MIN_OUTER_SHARE: f64 = 1.0 / 16.0;

/// The rows of a table whose `order` key is first among those of `inner` with the same `keys`.
struct Ranking<'a> {
    inner: RowOperators<'a>,
    /// The partition keys and then the order key, on the columns of the inner scan.
    keys: Vec<PhysicalExprRef>,
    is_descending: bool,
    null_keys: NullKeys,
}

/// What the join does with a row in which one of the keys of a [`Ranking`] is NULL.
#[derive(PartialEq)]
enum NullKeys {
    Ranked,
    Dropped,
    Kept,
}

struct Rewriter<'a> {
    estimator: Estimator,
    options: &'a SplitOptions,
}

pub(super) fn rewrite_self_joins(plan: PlanRef, options: &SplitOptions) -> Result<PlanRef> {
    let rewriter = Rewriter { estimator: Estimator::new(&plan), options };
    let rewrite_operator = |operator: PlanRef| {
        let rewritten = rewriter.rewrite_join(&operator).transpose()?;
        Ok(rewritten.map_or(Transformed::no(operator), Transformed::yes))
    };
    run_with_stack(|| plan.transform_up(rewrite_operator)).data()
}

impl Rewriter<'_> {
    fn rewrite_join(&self, plan: &PlanRef) -> Option<Result<PlanRef>> {
        let (join, hash_join) = Join::from_plan(plan).zip(plan.downcast_ref::<HashJoinExec>())?;
        if !join.can_shuffle() || has_limit(plan) || has_order(plan) {
            return None;
        }
        SIDES.into_iter().find_map(|side| match join.get_type_from(side) {
            JoinType::Inner | JoinType::LeftSemi => self.rewrite_group_join(&join, hash_join, side),
            JoinType::LeftAnti => self.rewrite_anti_join(&join, hash_join, side),
            _ => None,
        })
    }

    /// Rewrites a join of the input on `side` with groups, on all their keys and their only aggregate.
    fn rewrite_group_join(
        &self,
        join: &Join,
        hash_join: &HashJoinExec,
        side: JoinSide,
    ) -> Option<Result<PlanRef>> {
        let groups = RowOperators::from_plan(join.get_input(side.negate()))?;
        let aggregate: &AggregateExec = groups.source.downcast_ref()?;
        let ([function], [None]) = (aggregate.aggr_expr(), aggregate.filter_expr()) else {
            return None;
        };
        let is_descending = ["min", "max"].iter().position(|&it| it == function.fun().name())? == 1;
        let is_supported = *aggregate.mode() == AggregateMode::Single
            && !aggregate.group_expr().has_grouping_set()
            && !aggregate.group_expr().is_empty()
            && aggregate.limit_options().is_none()
            && !has_volatile_expression(groups.source);
        let inner = RowOperators::from_plan(aggregate.input()).filter(|_| is_supported)?;
        let keys = aggregate.group_expr().input_exprs().into_iter().chain(function.expressions());
        let keys: Vec<_> = keys.map(|key| inner.inline_outputs(&key)).collect::<Option<_>>()?;

        // The outer key that equals each column of the aggregate.
        let group_keys = join.get_keys(side.negate()).into_iter();
        let group_keys = group_keys.map(|key| get_column_index(&groups.inline_outputs(&key)?));
        let group_keys: Vec<_> = group_keys.collect::<Option<_>>()?;
        let pairs = zip(group_keys, join.get_keys(side)).sorted_by_key(|it| it.0);
        let (indexes, outer_keys): (Vec<_>, Vec<_>) = pairs.unzip();
        if !indexes.into_iter().eq(0..keys.len()) {
            return None;
        }
        let null_keys = if join.matches_nulls() { NullKeys::Ranked } else { NullKeys::Dropped };
        let ranking = Ranking { inner, keys, is_descending, null_keys };
        let rows =
            self.rank_rows(join.get_input(side), &get_key_columns(&outer_keys)?, &ranking)?;

        let convert = |it: &PhysicalExprRef| inline_columns(Arc::clone(it), &outer_keys);
        let conditions: Vec<_> = groups.conditions.iter().map(convert).collect::<Option<_>>()?;
        let mut columns = [Vec::new(), Vec::new()];
        columns[side as usize] = list_columns(&join.get_input(side).schema());
        columns[side.negate() as usize] =
            groups.outputs.iter().map(convert).collect::<Option<_>>()?;
        Some(rows.and_then(|rows| {
            let filter = hash_join.filter().map(|filter| {
                let get_column =
                    |it: &ColumnIndex| Arc::clone(&columns[it.side as usize][it.index]);
                let operands = filter.column_indices().iter().map(get_column).collect_vec();
                substitute_columns(Arc::clone(filter.expression()), &operands)
            });
            let rows = filter_rows(filter_rows(rows, conditions)?, filter.transpose()?)?;
            project_join_output(join, rows, &columns)
        }))
    }

    /// Rewrites an anti join that drops each row on `side` for which a greater or a lesser one exists.
    fn rewrite_anti_join(
        &self,
        join: &Join,
        hash_join: &HashJoinExec,
        side: JoinSide,
    ) -> Option<Result<PlanRef>> {
        let filter = hash_join.filter()?;
        let comparison = split_conjunction(filter.expression()).into_iter().exactly_one().ok()?;
        let comparison: &BinaryExpr = comparison.downcast_ref()?;
        let [left, right] = [comparison.left(), comparison.right()]
            .map(|it| Some(&filter.column_indices()[get_column_index(it)?]));
        let (outer_value, inner_value, operator) = match left.zip(right)? {
            (left, right) if left.side == right.side => return None,
            (left, right) if left.side == side => (left, right, *comparison.op()),
            (left, right) => (right, left, comparison.op().swap()?),
        };
        let is_descending =
            [Operator::Gt, Operator::Lt].iter().position(|&it| it == operator)? == 1;
        let inner = RowOperators::from_plan(join.get_input(side.negate()))?;
        let keys = join.get_keys(side.negate()).into_iter().map(|key| inner.inline_outputs(&key));
        let keys = keys.chain([Some(Arc::clone(&inner.outputs[inner_value.index]))]);
        let keys: Vec<_> = keys.collect::<Option<_>>()?;

        // A row whose value is NULL matches nothing, and so is kept whatever its rank.
        if !inner.conditions.iter().any(|it| rejects_null(it, &inner.outputs[inner_value.index])) {
            return None;
        }
        let outer_columns = [get_key_columns(&join.get_keys(side))?, vec![outer_value.index]];
        let null_keys = if join.matches_nulls() { NullKeys::Ranked } else { NullKeys::Kept };
        let ranking = Ranking { inner, keys, is_descending, null_keys };
        let rows = self.rank_rows(join.get_input(side), &outer_columns.concat(), &ranking)?;
        let columns = SIDES.map(|side| list_columns(&join.get_input(side).schema()));
        Some(rows.and_then(|rows| project_join_output(join, rows, &columns)))
    }

    /// Returns the rows of `plan` that derive from a row of `ranking`, if its `columns` are the keys of
    /// `ranking` for a subset of the inner rows.
    fn rank_rows(
        &self,
        plan: &PlanRef,
        columns: &[usize],
        ranking: &Ranking,
    ) -> Option<Result<PlanRef>> {
        let outer = RowOperators::from_plan(plan)?;
        if outer.source.children().is_empty() {
            return self.rank_scan(plan, &outer, columns, ranking);
        }
        let (index, keys) = match Join::from_plan(plan).filter(|_| !has_limit(plan)) {
            Some(join) => join.trace_columns(columns).map(|(side, keys)| (side as usize, keys))?,
            None => {
                let outputs = list_output_expressions(plan)?;
                (0, columns.iter().map(|&it| Arc::clone(&outputs[it])).collect())
            }
        };
        let mut children = plan.children().into_iter().cloned().collect_vec();
        let columns = get_key_columns(&keys)?;
        let ranked = run_with_stack(|| self.rank_rows(&children[index], &columns, ranking))?;
        Some(ranked.and_then(|ranked| {
            children[index] = ranked;
            rebuild_plan(plan, children)
        }))
    }

    /// Like [`Self::rank_rows`], for a `plan` that consists of `outer` and a leaf.
    fn rank_scan(
        &self,
        plan: &PlanRef,
        outer: &RowOperators,
        columns: &[usize],
        ranking: &Ranking,
    ) -> Option<Result<PlanRef>> {
        let scan_columns = outer.map_scan_columns(&ranking.inner)?;
        let convert = |expressions: &[PhysicalExprRef]| {
            let converted = expressions.iter().map(|it| inline_columns(it.clone(), &scan_columns));
            converted.collect::<Option<Vec<_>>>()
        };
        let (keys, conditions) = (convert(&ranking.keys)?, convert(&ranking.inner.conditions)?);
        let schema = outer.source.schema();
        let is_subset = conditions.iter().all(|it| outer.conditions.contains(it))
            && keys.iter().eq(columns.iter().map(|&it| &outer.outputs[it]))
            && keys.iter().all(|key| key.data_type(&schema).is_ok_and(|it| has_exact_order(&it)));
        let scan =
            is_subset.then(|| outer.replace_scan_predicate(&ranking.inner, &scan_columns))?;
        let mut residual = outer.conditions.clone();
        residual.retain(|it| !conditions.contains(it));
        let create_plan = || {
            let mut rows = filter_rows(scan?, conditions)?;
            if !self.is_profitable(plan, &rows, &keys[..keys.len() - 1]) {
                return Ok(None);
            }
            let tests: Vec<_> = keys.iter().cloned().map(is_not_null).try_collect()?;
            let mut keys = keys.clone();
            if ranking.null_keys == NullKeys::Dropped {
                rows = filter_rows(rows, tests)?;
            } else if ranking.null_keys == NullKeys::Kept {
                // The rows of a partition with a NULL key all tie.
                let value = keys.pop().expect("a ranking has an order key");
                keys.push(apply_filter(value, Some(&conjunction(tests[..keys.len()].to_vec())))?);
            }
            // Only the columns that are read later are shuffled.
            let kept = list_read_columns(residual.iter().chain(&outer.outputs));
            let reindex = |expressions: &[PhysicalExprRef]| -> Result<Vec<_>> {
                let get_index = |column| kept.range(..column).count();
                expressions.iter().map(|it| reindex_columns(it, get_index)).collect()
            };
            let rows = select_columns(rows, kept.iter().copied())?;
            let rows = select_first_rows(rows, &reindex(&keys)?, ranking.is_descending)?;
            let rows = filter_rows(rows, reindex(&residual)?)?;
            let rows = project_to_schema(rows, reindex(&outer.outputs)?, &plan.schema())?;
            // The operators above must not rely on the order of the window's sort.
            Ok(Some(OperatorExec::create_plan(Concat, vec![rows], plan.schema())))
        };
        create_plan().transpose()
    }

    fn is_profitable(&self, outer: &PlanRef, inner: &PlanRef, keys: &[PhysicalExprRef]) -> bool {
        let [outer_count, inner_count] =
            [outer, inner].map(|it| self.estimator.estimate_selective_rows(it));
        self.options.forces_join_rewrites
            || MAX_ROWS_PER_GROUP * self.estimator.guess_key_count(inner, keys)
                >= self.estimator.estimate_rows(inner)
                && (self.options.is_incremental || outer_count >= MIN_OUTER_SHARE * inner_count)
    }
}

/// Returns the rows of `input` that have rank 1 by the last of `keys`, among those that agree on the
/// others. NULL ranks last. The rank is appended.
fn select_first_rows(
    input: PlanRef,
    keys: &[PhysicalExprRef],
    is_descending: bool,
) -> Result<PlanRef> {
    let (value, keys) = keys.split_last().expect("a ranking has an order key");
    let order = [PhysicalSortExpr::new(Arc::clone(value), SortOptions::new(is_descending, false))];
    let rank = create_udwf_window_expr(&rank_udwf(), &[], &input.schema(), "rank".into(), false)?;
    let rank = StandardWindowExpr::new(rank, keys, &order, WindowFrame::new(Some(false)).into());
    let ordering = keys.iter().cloned().map(PhysicalSortExpr::new_default).chain(order);
    let (functions, sorted) = (vec![Arc::new(rank) as _], sort_plan(input, ordering, None));
    let window: PlanRef =
        Arc::new(BoundedWindowAggExec::try_new(functions, sorted, InputOrderMode::Sorted, false)?);
    let rank = create_column(&window.schema(), window.schema().fields().len() - 1);
    filter_rows(window, [Arc::new(BinaryExpr::new(rank, Operator::Eq, lit(1_u64))) as _])
}

/// Returns the output of `join`, given the `columns` of its two inputs as expressions on `rows`.
fn project_join_output(
    join: &Join,
    rows: PlanRef,
    columns: &[Vec<PhysicalExprRef>; 2],
) -> Result<PlanRef> {
    let [left, right] = columns.each_ref().map(|it| it.iter().map(Some).collect_vec());
    let outputs = join.select_columns([&left, &right], None).into_iter().flatten().cloned();
    project_to_schema(rows, outputs.collect(), &join.plan.schema())
}

/// Returns whether `condition` compares `value`, and so is not true where that is NULL.
fn rejects_null(condition: &PhysicalExprRef, value: &PhysicalExprRef) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    condition.downcast_ref::<BinaryExpr>().is_some_and(|it| {
        matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq) && it.left() == value
    })
}
