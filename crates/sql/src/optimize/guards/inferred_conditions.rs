//! Keeps a condition that parses a join key, or divides by it, away from the other input of the join.
//!
//! DataFusion copies each condition on a key to the other key, where it can fail on a value that has
//! no match. It does so only if both keys are bare columns.

use std::mem;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use itertools::Itertools;

use crate::kernels::{decimal, floats, interval};
use crate::optimize::plans::any_node;

/// Applies DataFusion's rule to the root of `plan`, with an alias around each such key.
pub(super) fn push_down_conditions(
    mut plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    let key_indexes = find_fallible_keys(&plan);
    let map_keys = |plan: &mut LogicalPlan, map: fn(Expr) -> Expr| {
        for index in &key_indexes {
            if let Some((key, _)) = get_filtered_join(plan).and_then(|it| it.on.get_mut(*index)) {
                *key = map(mem::take(key));
            }
        }
    };
    map_keys(&mut plan, |key| key.alias("key"));
    let mut result = PushDownFilter::new().rewrite(plan, config)?;
    map_keys(&mut result.data, Expr::unalias);
    Ok(result)
}

fn get_filtered_join(plan: &mut LogicalPlan) -> Option<&mut Join> {
    match plan {
        LogicalPlan::Filter(filter) => get_filtered_join(Arc::make_mut(&mut filter.input)),
        LogicalPlan::Join(join) => Some(join),
        _ => None,
    }
}

/// Returns the indexes of the keys on which a condition may fail, if `plan` is a join below any filters.
fn find_fallible_keys(mut plan: &LogicalPlan) -> Vec<usize> {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = plan {
        conditions.push(&filter.predicate);
        plan = &filter.input;
    }
    let LogicalPlan::Join(join) = plan else { return Vec::new() };
    conditions.extend(&join.filter);
    let is_fallible = |key: &Expr, input: &LogicalPlan| {
        key.try_as_col().is_some()
            && conditions
                .iter()
                .any(|it| any_node(it, |node| may_fail_on(node, key, input.schema())))
    };
    let keys = join.on.iter();
    keys.positions(|(left, right)| is_fallible(left, &join.left) || is_fallible(right, &join.right))
        .collect()
}

/// Returns whether `node` divides by a value of `key`, a column of `schema`, or converts it from text.
fn may_fail_on(node: &Expr, key: &Expr, schema: &DFSchema) -> bool {
    let reads_key = |operand: &Expr| any_node(operand, |it| it == key);
    let is_text_of_key = |operand: &Expr| {
        reads_key(operand) && operand.get_type(schema).is_ok_and(|it| it.is_string())
    };
    let divisions = [decimal::DIVIDE.kernel, floats::DIVIDE, interval::DIVIDE];
    match node {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => {
            reads_key(right)
        }
        Expr::ScalarFunction(call) if divisions.iter().any(|it| it.is_called_by(node)) => {
            // The last argument of a kernel is its result type.
            call.args.iter().nth_back(1).is_some_and(reads_key)
        }
        Expr::ScalarFunction(call) => {
            call.args.iter().any(is_text_of_key)
                && node.get_type(schema).is_ok_and(|it| !it.is_string() && it != DataType::Boolean)
        }
        Expr::Cast(cast) => !cast.field.data_type().is_string() && is_text_of_key(&cast.expr),
        _ => false,
    }
}
