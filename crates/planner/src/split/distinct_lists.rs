//! Partitions `count` and `sum` of `DISTINCT` values by group and value, without a row for each pair.
//!
//! The partial phase lists the distinct values of each group, and its shuffle divides those lists.
//! The final phase thus gives a group several rows, with the results for disjoint sets. Only one of
//! them has seen the states of the other functions, whose results are NULL or 0 in the rest.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use itertools::Itertools;
use shoal_core::InputMode;
use shoal_fusion::create_list_accumulator;
use shoal_vector::has_integer_form;

use super::columns::{create_aggregate, list_columns, name_expressions};
use super::distribution::Distribution;
use super::grouping::has_whole_groups;
use super::{Splitter, Subplan};
use crate::operators::{Concat, OperatorExec};
use crate::{BucketRule, PlanRef, SkewHandling};

/// An argument with fewer values is cheaper as a group key, which indexes an array.
const MIN_VALUE_COUNT: f64 = 4096.0;
/// The result of each for no rows is NULL, or the least that it can have.
const PLAIN_FUNCTIONS: [&str; 9] =
    ["avg", "bool_and", "bool_or", "count", "max", "min", "stddev", "sum", "var"];

impl Splitter<'_> {
    /// Returns whether a `DISTINCT` argument of `aggregate` is known to have many values. How many a
    /// string has is unknown, and as a group key it is cheap if they are few and no dearer otherwise.
    pub(super) fn has_many_distinct_values(&self, aggregate: &AggregateExec) -> bool {
        let input = aggregate.input();
        let functions = aggregate.aggr_expr().iter().filter(|function| function.is_distinct());
        functions.flat_map(|function| function.expressions()).any(|argument| {
            argument.data_type(&input.schema()).is_ok_and(|it| it.is_primitive())
                && (self.options.skew_handling == SkewHandling::Forced
                    || self.estimator.bound_group_count(input, &[argument]) >= MIN_VALUE_COUNT)
        })
    }

    /// `aggregate` is `plan` or its partial phase, and `keys` are those that all its groups have.
    pub(super) fn split_distinct_lists(
        &mut self,
        plan: &PlanRef,
        aggregate: &AggregateExec,
        keys: &[PhysicalExprRef],
    ) -> Result<Subplan> {
        let input = self.split(aggregate.input(), false)?;
        if input.is_single() && *aggregate.mode() == AggregateMode::Partial {
            return Self::create_phases(aggregate, input, |states| states);
        } else if has_whole_groups(&input, keys) {
            return input.append(plan);
        }
        let (rows, functions) = (aggregate.input(), aggregate.aggr_expr().iter());
        let has_fixed_width = (functions
            .filter(|it| it.is_distinct())
            .flat_map(|it| it.expressions()))
        .all(|argument| argument.data_type(&rows.schema()).is_ok_and(|it| has_integer_form(&it)));
        if !keys.is_empty() && has_fixed_width && self.has_few_values(rows) {
            return self.aggregate_in_two_phases(aggregate, input);
        }
        let parts = Self::create_phases(aggregate, input, |states| {
            let plan =
                self.add_exchange(states, Vec::new(), self.bucket_count, InputMode::Partitioned);
            self.get_last_fragment().bucket_rule = BucketRule::DistinctValues;
            Subplan { plan, distribution: Distribution::Buckets(Vec::new()) }
        })?;
        let groups = self.aggregate_in_two_phases(&merge_parts(aggregate, &parts.plan)?, parts)?;
        // It restores the names, and that a count is not nullable.
        Ok(Subplan {
            plan: OperatorExec::create_plan(Concat, vec![groups.plan], plan.schema()),
            ..groups
        })
    }
}

/// Returns whether [`Splitter::split_distinct_lists`] supports `aggregate`.
pub(super) fn can_divide_lists(aggregate: &AggregateExec) -> bool {
    let is_supported = |function: &Arc<AggregateFunctionExpr>| {
        if function.is_distinct() {
            return create_list_accumulator(function).is_some();
        }
        let result = function.field();
        let data_type = result.data_type();
        PLAIN_FUNCTIONS.contains(&function.fun().name())
            && function.order_bys().is_empty()
            && (has_integer_form(data_type) || data_type.is_numeric() || data_type.is_string())
    };
    let functions = aggregate.aggr_expr();
    functions.iter().any(|function| function.is_distinct()) && functions.iter().all(is_supported)
}

/// Returns the aggregate that reduces the rows that `parts` has for each group of `aggregate` to one.
fn merge_parts(aggregate: &AggregateExec, parts: &PlanRef) -> Result<AggregateExec> {
    let mut keys = list_columns(&parts.schema());
    let results = keys.split_off(aggregate.group_expr().num_group_exprs());
    let filters = vec![None; results.len()];
    let functions = std::iter::zip(aggregate.aggr_expr(), results).map(|(function, result)| {
        let merge = if function.is_distinct() { sum_udaf() } else { max_udaf() };
        create_aggregate(merge, result, parts)
    });
    AggregateExec::try_new(
        AggregateMode::Single,
        PhysicalGroupBy::new_single(name_expressions(keys)),
        functions.try_collect()?,
        filters,
        Arc::clone(parts),
        parts.schema(),
    )
}
