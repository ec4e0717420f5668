//! Keeps the rules that merge equal expressions from merging a `timestamp` with a `timestamptz`.
//!
//! DataFusion's equality of two such constants compares only their stored values.

use std::collections::HashMap;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::LogicalPlan;

use crate::optimize::function_rule::ApplyRule;
use crate::optimize::plans::{any_expression, any_node, any_operator};

/// For a rule that rewrites one operator.
pub(crate) fn merge_keys(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    if has_equal_timestamps(&plan) { Ok(Transformed::no(plan)) } else { apply_rule(plan) }
}

/// For a rule that rewrites a whole plan.
pub(crate) fn merge_subexpressions(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    if any_operator(&plan, has_equal_timestamps) {
        Ok(Transformed::no(plan))
    } else {
        apply_rule(plan)
    }
}

fn has_equal_timestamps(operator: &LogicalPlan) -> bool {
    let mut is_zoned_by_value = HashMap::new();
    any_expression(operator, |expr| {
        any_node(expr, |node| match node.as_literal() {
            Some(ScalarValue::TimestampMicrosecond(Some(value), zone)) => {
                *is_zoned_by_value.entry(*value).or_insert(zone.is_some()) != zone.is_some()
            }
            _ => false,
        })
    })
}
