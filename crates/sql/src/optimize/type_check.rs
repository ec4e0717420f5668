//! Checks, under the test switch `check-claims`, that no rule changes the type of an expression.

use std::iter::zip;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;
use shoal_core::TestSwitch;

use super::function_rule::{FunctionRule, LogicalRule};
use super::guards::simplified_types::get_input_schema;

pub(super) fn add_type_check(rule: LogicalRule) -> LogicalRule {
    if !TestSwitch::CheckClaims.is_enabled() {
        return rule;
    }
    let name = rule.name().to_owned();
    FunctionRule::create(&name, rule.apply_order(), move |plan, config| {
        let schema = plan.schema().clone();
        let result = rule.rewrite(plan, config)?;
        if result.transformed {
            let [before, after] = [&schema, result.data.schema()]
                .map(|it| it.fields().iter().map(|it| it.data_type()).collect_vec());
            if !zip(&before, &after).all(|(before, after)| before.equals_datatype(after)) {
                return internal_err!("the column types {before:?} have become {after:?}");
            }
            result.data.apply(check_operator)?;
        }
        Ok(result)
    })
}

/// The binder gives one type to the branches of a `CASE`, and a projection keeps its first schema.
fn check_operator(operator: &LogicalPlan) -> Result<TreeNodeRecursion> {
    let schema = get_input_schema(operator)?;
    let check_type = |expr: &Expr, expected: &_| match expr.get_type(&schema)? {
        actual if actual.is_null() || actual.equals_datatype(expected) => Ok(()),
        actual => internal_err!("{expr} has the type {actual} instead of {expected}"),
    };
    if let LogicalPlan::Projection(projection) = operator {
        for (expr, field) in zip(&projection.expr, projection.schema.fields()) {
            check_type(expr, field.data_type())?;
        }
    }
    operator.apply_expressions(|expr| {
        expr.apply(|node| {
            if let Expr::Case(case) = node {
                let data_type = node.get_type(&schema)?;
                for branch in case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr) {
                    check_type(branch, &data_type)?;
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })
}
