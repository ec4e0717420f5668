//! Finds `DISTINCT ON`, and filters such as `rank <= 3` above a window. Their inputs can be reduced
//! before the shuffle.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr, split_conjunction};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::columns::ComputedColumns;
use super::distribution::get_column_index;
use super::grouping::has_whole_groups;
use super::window::{get_builtin, list_uniform_functions};
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::read_integer;
use crate::operators::OperatorExec;
use crate::skew::{SkewOperator, TopPerKey};

/// The filter keeps a sorted list of this many values for each key.
const MAX_RANK_LIMIT: i64 = 1000;

/// A window of which the plan above keeps only the first rows of each partition.
pub(super) struct RankLimit {
    window: PlanRef,
    top: TopPerKey,
}

impl Splitter<'_> {
    /// Records the limit that `filter` puts on a window below it, if any.
    pub(super) fn record_rank_limit(&mut self, filter: &FilterExec) {
        let conditions = split_conjunction(filter.predicate()).into_iter();
        self.rank_limits
            .extend(conditions.filter_map(|condition| find_rank_limit(filter.input(), condition)));
    }

    /// The limit applies to this one reader of `window`, which a plan may share between several.
    pub(super) fn take_rank_limit(&mut self, window: &PlanRef) -> Option<TopPerKey> {
        let limits = self.rank_limits.extract_if(.., |limit| Arc::ptr_eq(&limit.window, window));
        limits.map(|limit| limit.top).min_by_key(|top| top.rank_limit)
    }

    pub(super) fn append_top_per_key(
        &self,
        window: &PlanRef,
        top: TopPerKey,
        input: Subplan,
    ) -> Result<Subplan> {
        let function = &list_uniform_functions(window).expect("the window has a rank limit")[0];
        self.append_top_filter(top, function.partition_by(), function.order_by(), input)
    }

    /// Splits an aggregate that reads only the first row of each group by `order`.
    pub(super) fn split_first_values(
        &mut self,
        plan: &PlanRef,
        keys: Vec<PhysicalExprRef>,
        order: &[PhysicalSortExpr],
    ) -> Result<Subplan> {
        let top = TopPerKey { rank_limit: 1, is_dense: false };
        let mut input = self.split(plan.children()[0], false)?;
        if !has_whole_groups(&input, &keys) {
            let reduced = self.append_top_filter(top, &keys, order, input)?;
            input = self.collect_groups(reduced, keys.clone());
        }
        self.append_top_filter(top, &keys, order, input)?.append(plan)
    }

    fn append_top_filter(
        &self,
        top: TopPerKey,
        keys: &[PhysicalExprRef],
        order: &[PhysicalSortExpr],
        input: Subplan,
    ) -> Result<Subplan> {
        let mut columns = ComputedColumns::new(&input.plan);
        let layout = self.create_layout(&mut columns, keys, order);
        let operator = SkewOperator::TopPerKey(layout, top);
        let plan =
            OperatorExec::create_plan(operator, vec![columns.into_plan()?], input.plan.schema());
        Ok(Subplan { plan, ..input })
    }
}

/// Returns the order of `aggregate` if all its functions are `first_value` by it, as for `DISTINCT ON`.
pub(super) fn find_first_value_order(aggregate: &AggregateExec) -> Option<&[PhysicalSortExpr]> {
    let order = aggregate.aggr_expr().first()?.order_bys();
    let has_only_first_values = aggregate.aggr_expr().iter().all(|function| {
        function.fun().name() == "first_value"
            && !function.ignore_nulls()
            && function.order_bys() == order
    });
    let is_unfiltered = aggregate.filter_expr().iter().all(Option::is_none);
    (has_only_first_values
        && is_unfiltered
        && !order.is_empty()
        && !aggregate.group_expr().has_grouping_set())
    .then_some(order)
}

fn find_rank_limit(mut plan: &PlanRef, condition: &PhysicalExprRef) -> Option<RankLimit> {
    let comparison = condition.downcast_ref::<BinaryExpr>()?;
    let bound = read_integer(comparison.right().downcast_ref::<Literal>()?.value())?;
    let rank_limit = match comparison.op() {
        Operator::LtEq | Operator::Eq => bound,
        Operator::Lt => bound.checked_sub(1)?,
        _ => return None,
    };
    let mut column = find_rank_column(comparison.left())?;
    while let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        column = find_rank_column(&projection.expr()[column].expr)?;
        plan = projection.input();
    }
    let functions = list_uniform_functions(plan)?;
    let names = functions.iter().map(|function| Some(get_builtin(function)?.fun().name()));
    let names: Vec<_> = names.collect::<Option<_>>()?;
    let name = names[column.checked_sub(plan.children()[0].schema().fields().len())?];
    // These depend only on the rows that come earlier, all of which are kept.
    let are_ranks = names.iter().all(|name| matches!(*name, "row_number" | "rank" | "dense_rank"));
    let top = TopPerKey { rank_limit: rank_limit as usize, is_dense: name == "dense_rank" };
    (are_ranks && !functions[0].order_by().is_empty() && (1..=MAX_RANK_LIMIT).contains(&rank_limit))
        .then(|| RankLimit { window: Arc::clone(plan), top })
}

fn find_rank_column(expression: &PhysicalExprRef) -> Option<usize> {
    match expression.downcast_ref::<CastExpr>() {
        Some(cast) if cast.cast_type().is_integer() => get_column_index(cast.expr()),
        _ => get_column_index(expression),
    }
}
