//! `count` and `sum` of the `DISTINCT` values of a group whose set does not fit in memory.
//!
//! DataFusion cannot spill a part of a group, so each value becomes a group of its own.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, PhysicalGroupBy};
use itertools::Itertools;
use shoal_fusion::create_list_accumulator;
use shoal_planner::{PlanRef, create_aggregate, create_single_phase, list_columns};

use crate::operators::aggregate::counts_distinct_strings;

/// Returns the indexes of the `DISTINCT` functions of `aggregate` whose state is a list of their values.
pub(super) fn list_distinct_functions(aggregate: &AggregateExec) -> Vec<usize> {
    let has_list = |it: &AggregateFunctionExpr| {
        create_list_accumulator(it).is_some() || counts_distinct_strings(it)
    };
    aggregate.aggr_expr().iter().positions(|it| it.is_distinct() && has_list(it)).collect()
}

/// Returns the keys of each group and the result of `function`. `values` has the keys and then a value.
pub(super) fn aggregate_distinct_values(
    function: &AggregateFunctionExpr,
    values: PlanRef,
    key_count: usize,
) -> Result<PlanRef> {
    let schema = values.schema();
    let group_by_columns = |column_count| {
        let names = schema.fields().iter().map(|field| field.name().clone());
        PhysicalGroupBy::new_single(
            list_columns(&schema).into_iter().zip(names).take(column_count).collect(),
        )
    };
    let values = create_single_phase(group_by_columns(key_count + 1), vec![], vec![], values)?;
    let value = list_columns(&values.schema()).swap_remove(key_count);
    let function = create_aggregate(Arc::new(function.fun().clone()), value, &values)?;
    create_single_phase(group_by_columns(key_count), vec![function], vec![None], values)
}
