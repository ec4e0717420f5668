//! Translates the operators of a fragment into [`VectorStep`]s.

use arrow::compute::SortOptions;
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;
use shoal_fusion::VectorStep;

use super::packed_sort::PackedSort;
use super::positional_window::PositionalWindow;
use super::{Concat, OperatorExec};
use crate::PlanRef;
use crate::skew::{Layout, SkewOperator, TopPerKey};
use crate::split::list_columns;

/// Returns the equivalent of the unary operator `plan`, if it has one.
pub fn compile_vector_step(plan: &PlanRef) -> Option<VectorStep> {
    let (input, schema) = (plan.children().into_iter().exactly_one().ok()?.schema(), plan.schema());
    let step = if let Some(layout) = find_first_rows_layout(plan) {
        let columns = list_columns(&input);
        let keys = layout.keys.iter().map(|&key| columns[key].clone()).collect_vec();
        let order = layout.order.iter().map(|key| {
            let options = SortOptions::new(key.descending, key.nulls_first);
            PhysicalSortExpr::new(columns[key.column].clone(), options)
        });
        VectorStep::compile_first_rows(&keys, &order.collect_vec(), &input, schema)
    } else if let Some(sort) = OperatorExec::<PackedSort>::find_operator(plan) {
        VectorStep::compile_sort(&sort.ordering, schema)
    } else if let Some(window) = OperatorExec::<PositionalWindow>::find_operator(plan) {
        let keys = [&window.partition_keys[..], &window.order_keys];
        VectorStep::compile_window(keys, &window.functions, &input, schema)
    } else if plan.is::<OperatorExec<Concat>>() {
        VectorStep::compile_projection(&list_columns(&input), &input, schema)
    } else {
        VectorStep::compile(plan)
    };
    step.ok()
}

/// If `plan` keeps the first rows of each key, returns its input. It may keep any other rows too, and
/// its columns are the leading ones of that input.
pub fn get_first_rows_input(plan: &PlanRef) -> Option<&PlanRef> {
    find_first_rows_layout(plan).map(|_| plan.children()[0])
}

fn find_first_rows_layout(plan: &PlanRef) -> Option<&Layout> {
    match OperatorExec::find_operator(plan)? {
        SkewOperator::TopPerKey(layout, TopPerKey { rank_limit: 1, .. }) => Some(layout),
        _ => None,
    }
}
