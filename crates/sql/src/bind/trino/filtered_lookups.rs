//! Finds the tests `row IN (subquery)` that Trino's optimiser makes conjuncts of a filter.
//!
//! Trino joins those by `=`, so a row that holds NULL matches none, whereas it matches an equal one in any
//! other position. Conjuncts are pushed down the bound plan as Trino pushes them.

use std::mem;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, Join, JoinType, LogicalPlan, Operator};
use itertools::Itertools;

use crate::optimize::plans::{grow_stack, simplify_expression};
use crate::types::is_constant;
use crate::types::trino::require_equality;

/// Makes each such test in `plan` compare by `=`.
pub(in crate::bind) fn rewrite_filtered_lookups(plan: LogicalPlan) -> Result<LogicalPlan> {
    push_conjuncts(plan, Vec::new())
}

/// `conjuncts` read the columns of `plan`, and are true in each row that is needed.
fn push_conjuncts(plan: LogicalPlan, mut conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
    let find_index = |it: &Expr| plan.schema().maybe_index_of_column(it.try_as_col()?);
    let indexes = conjuncts.iter().filter_map(find_index).collect_vec();
    let select_conjuncts = |exprs: &[Expr]| {
        indexes.iter().filter_map(|it| exprs.get(*it)).flat_map(list_conjuncts).collect_vec()
    };
    let mut input_conjuncts = Vec::new();
    match &plan {
        LogicalPlan::Filter(filter) => conjuncts.extend(list_conjuncts(&filter.predicate)),
        LogicalPlan::Projection(projection) => conjuncts = select_conjuncts(&projection.expr),
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
            let filter = aggregate.aggr_expr.iter().map(find_filter).all_equal_value();
            conjuncts = filter.ok().flatten().map(list_conjuncts).unwrap_or_default();
        }
        LogicalPlan::Aggregate(aggregate) => conjuncts = select_conjuncts(&aggregate.group_expr),
        LogicalPlan::Join(join) => conjuncts = list_join_conjuncts(join, conjuncts),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            for input in plan.inputs() {
                let columns = indexes.iter().map(|it| input.schema().qualified_field(*it).into());
                input_conjuncts.push(columns.collect_vec());
            }
        }
        LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::Sort(_) | LogicalPlan::Unnest(_) => {
        }
        _ => conjuncts.clear(),
    }
    let rewrite_test = |expr: Expr| match expr {
        Expr::InSubquery(test) if conjuncts.contains(&convert_to_positive(&test)) => {
            let expr = Box::new(require_equality(*test.expr));
            Ok(Transformed::yes(Expr::InSubquery(InSubquery { expr, ..test })))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let plan = match conjuncts.iter().any(|it| matches!(it, Expr::InSubquery(_))) {
        true => plan.map_expressions(|it| it.transform_down(rewrite_test))?.data,
        false => plan,
    };
    let plan = plan.map_subqueries(|it| rewrite_filtered_lookups(it).map(Transformed::yes))?.data;
    let mut input_conjuncts = input_conjuncts.iter_mut();
    plan.map_children(|input| {
        let conjuncts = input_conjuncts.next().map_or_else(|| conjuncts.clone(), mem::take);
        grow_stack(|| push_conjuncts(input, conjuncts)).map(Transformed::yes)
    })
    .data()
}

fn find_filter(call: &Expr) -> Option<&Expr> {
    match call {
        Expr::Alias(alias) => find_filter(&alias.expr),
        Expr::AggregateFunction(call) => call.params.filter.as_deref(),
        _ => None,
    }
}

/// Adds to `conjuncts`, which are above `join`, those of its condition that filter an input.
fn list_join_conjuncts(join: &Join, mut conjuncts: Vec<Expr>) -> Vec<Expr> {
    let inputs = [&join.left, &join.right].map(|it| it.schema());
    let is_rejected = |input: &DFSchema| {
        conjuncts.iter().flat_map(list_non_null_columns).any(|it| input.has_column(it))
    };
    let keeps_left = matches!(join.join_type, JoinType::Left | JoinType::Full);
    let keeps_right = matches!(join.join_type, JoinType::Right | JoinType::Full);
    let kept_inputs =
        [(keeps_left && !is_rejected(inputs[1]), 0), (keeps_right && !is_rejected(inputs[0]), 1)];
    let kept_inputs = kept_inputs.iter().filter(|it| it.0).map(|it| inputs[it.1]).collect_vec();
    let reads_kept_input = |conjunct: &Expr| {
        conjunct.column_refs().iter().any(|it| kept_inputs.iter().any(|input| input.has_column(it)))
    };
    // Trino finds too late that a comparison in `ON` rejects the NULLs of a join below.
    let is_test = |it: &Expr| matches!(it, Expr::InSubquery(_) | Expr::Column(_));
    let own_conjuncts = join.filter.iter().flat_map(list_conjuncts);
    conjuncts.extend(own_conjuncts.filter(|it| is_test(it) && !reads_kept_input(it)));
    conjuncts
}

fn list_non_null_columns(conjunct: &Expr) -> Vec<&Column> {
    let operands = match conjunct {
        Expr::BinaryExpr(it) if it.op.returns_null_on_null() => vec![&*it.left, &it.right],
        Expr::InList(test) => vec![&*test.expr],
        Expr::IsNotNull(operand) => vec![&**operand],
        _ => vec![conjunct],
    };
    operands.into_iter().filter_map(Expr::try_as_col).collect()
}

fn list_conjuncts(condition: &Expr) -> Vec<Expr> {
    find_conjuncts(condition, true).unwrap_or_default()
}

/// Returns the tests that are true if `condition` has the value `expected`, or `None` if it never has.
fn find_conjuncts(condition: &Expr, expected: bool) -> Option<Vec<Expr>> {
    grow_stack(|| match condition {
        Expr::Alias(alias) => find_conjuncts(&alias.expr, expected),
        Expr::Not(operand) => find_conjuncts(operand, !expected),
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let is_conjunction = (*op == Operator::And) == expected;
            match [left, right].map(|it| find_conjuncts(it, expected)) {
                [Some(left), Some(right)] if is_conjunction => Some([left, right].concat()),
                _ if is_conjunction => None,
                [Some(left), Some(right)] => {
                    Some(left.into_iter().filter(|it| right.contains(it)).collect())
                }
                [left, right] => left.or(right),
            }
        }
        Expr::InSubquery(test) if test.negated != expected => Some(vec![convert_to_positive(test)]),
        Expr::Case(case) if case.expr.is_none() => {
            for (test, result) in &case.when_then_expr {
                match evaluate_condition(test) {
                    Some(Some(true)) => return find_conjuncts(result, expected),
                    Some(_) => {}
                    None => return Some(Vec::new()),
                }
            }
            case.else_expr.as_ref().map_or(Some(Vec::new()), |it| find_conjuncts(it, expected))
        }
        _ if evaluate_condition(condition) == Some(Some(!expected)) => None,
        Expr::InSubquery(_) => Some(Vec::new()),
        _ => Some(Vec::from_iter(expected.then(|| condition.clone()))),
    })
}

/// Returns `None` unless `condition` is a constant.
fn evaluate_condition(condition: &Expr) -> Option<Option<bool>> {
    let constant = is_constant(condition).then(|| condition.clone())?;
    match simplify_expression(constant, &DFSchema::empty().into()) {
        Expr::Literal(ScalarValue::Boolean(value), _) => Some(value),
        _ => None,
    }
}

fn convert_to_positive(test: &InSubquery) -> Expr {
    Expr::InSubquery(InSubquery { negated: false, ..test.clone() })
}
