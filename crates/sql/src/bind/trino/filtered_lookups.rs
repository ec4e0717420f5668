//! Finds the tests `row IN (subquery)` that Trino's optimiser makes conjuncts of a filter.
//!
//! Trino joins those by `=`, so a row that holds NULL matches none, whereas it matches an equal one in any
//! other position. Conjuncts are pushed down the bound plan as Trino pushes them.

use std::collections::HashSet;
use std::mem;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, lit,
};
use itertools::Itertools;
use shoal_functions::lazy_coalesce;
use shoal_functions::trino::lambdas;

use crate::bind::expression::functions::count_nodes;
use crate::optimize::plans::{
    contains_subquery, grow_stack, list_columns, replace_columns, simplify_expression,
};
use crate::types::is_constant;
use crate::types::trino::require_equality;

/// Nested projections can double a conjunct at each level.
const MAX_SUBSTITUTED_NODE_COUNT: usize = 1024;
/// Trino's optimiser takes any other function, unless it has a lambda, to be NULL if an argument is.
const NULL_ACCEPTING_FUNCTIONS: [&str; 6] = [
    "coalesce",
    lazy_coalesce::NAME,
    "make_array",
    "pg.trino_concat_ws",
    "pg.trino_format",
    "struct",
];

/// Makes each such test in `plan` compare by `=`.
pub(in crate::bind) fn rewrite_filtered_lookups(plan: LogicalPlan) -> Result<LogicalPlan> {
    push_conjuncts(plan, Vec::new(), None)
}

/// `conjuncts` read the columns of `plan`, and are true in each row that is needed. `read_columns` are those
/// that the operators above read, if they are known.
fn push_conjuncts(
    plan: LogicalPlan,
    mut conjuncts: Vec<Expr>,
    read_columns: Option<&HashSet<Column>>,
) -> Result<LogicalPlan> {
    let is_read = |index| {
        read_columns
            .is_none_or(|it| it.contains(&Column::from(plan.schema().qualified_field(index))))
    };
    let input_columns = list_read_columns(&plan, is_read);
    let select_conjuncts = |exprs: &[Expr]| substitute_columns(&conjuncts, plan.schema(), exprs);
    let mut input_conjuncts = Vec::new();
    match &plan {
        LogicalPlan::Filter(filter) => conjuncts.extend(list_conjuncts(&filter.predicate)),
        LogicalPlan::Projection(projection) => conjuncts = select_conjuncts(&projection.expr),
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
            // Trino first removes the unused aggregates.
            let calls = aggregate.aggr_expr.iter().enumerate().filter(|it| is_read(it.0));
            let filter = calls.map(|it| find_filter(it.1)).all_equal_value();
            conjuncts = filter.ok().flatten().map(list_conjuncts).unwrap_or_default();
        }
        LogicalPlan::Aggregate(aggregate) => conjuncts = select_conjuncts(&aggregate.group_expr),
        LogicalPlan::Join(join) => conjuncts = list_join_conjuncts(join, conjuncts),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            for input in plan.inputs() {
                input_conjuncts.push(select_conjuncts(&list_columns(input.schema())));
            }
        }
        LogicalPlan::Window(window) => conjuncts.retain(|conjunct| {
            window.window_expr.iter().all(|call| is_partition_condition(conjunct, call))
        }),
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
        grow_stack(|| push_conjuncts(input, conjuncts, input_columns.as_ref()))
            .map(Transformed::yes)
    })
    .data()
}

/// Returns the input columns that `plan` reads, or `None` if they are unknown. `is_read` tests the index of one of
/// its own columns.
fn list_read_columns(
    plan: &LogicalPlan,
    is_read: impl Fn(usize) -> bool,
) -> Option<HashSet<Column>> {
    let (outputs, others) = match plan {
        LogicalPlan::Projection(projection) => (projection.expr.clone(), Vec::new()),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            let columns = plan
                .inputs()
                .into_iter()
                .flat_map(|it| it.schema().columns().into_iter().enumerate());
            return Some(columns.filter(|it| is_read(it.0)).map(|it| it.1).collect());
        }
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => (list_columns(plan.schema()), plan.expressions()),
        LogicalPlan::Aggregate(_) => (Vec::new(), plan.expressions()),
        _ => return None,
    };
    let outputs = outputs.iter().enumerate().filter(|it| is_read(it.0)).map(|it| it.1);
    let exprs = outputs.chain(&others).collect_vec();
    // A subquery may read any column.
    let has_subquery = exprs.iter().any(|it| contains_subquery(it))
        || plan.inputs().iter().any(|it| matches!(it, LogicalPlan::Subquery(_)));
    (!has_subquery).then(|| exprs.iter().flat_map(|it| it.column_refs()).cloned().collect())
}

/// Returns those `conjuncts` that read only the first columns of `schema`, as conditions on their `values`.
fn substitute_columns(conjuncts: &[Expr], schema: &DFSchema, values: &[Expr]) -> Vec<Expr> {
    let has_value =
        |it: &Column| schema.maybe_index_of_column(it).is_some_and(|it| it < values.len());
    let substitute = |conjunct: &Expr| {
        let condition = replace_columns(conjunct.clone(), schema, values).ok()?;
        match conjunct {
            Expr::Column(_) => Some(list_conjuncts(&condition)),
            _ => (count_nodes(&condition) <= MAX_SUBSTITUTED_NODE_COUNT).then(|| vec![condition]),
        }
    };
    let conjuncts = conjuncts.iter().filter(|it| it.column_refs().into_iter().all(has_value));
    conjuncts.filter_map(substitute).flatten().collect()
}

/// Returns whether `conjunct` reads only keys by which the window function `call` is partitioned.
fn is_partition_condition(conjunct: &Expr, call: &Expr) -> bool {
    match call {
        Expr::Alias(alias) => is_partition_condition(conjunct, &alias.expr),
        Expr::WindowFunction(call) => (conjunct.column_refs().into_iter()).all(|column| {
            call.params.partition_by.iter().any(|it| it.try_as_col() == Some(column))
        }),
        _ => false,
    }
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
    let is_rejected =
        |input: &DFSchema| conjuncts.iter().any(|it| rejects_nulls(it, &join.schema, input));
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
    // Trino filters both operands of `INTERSECT` and `EXCEPT`.
    if join.null_equality == NullEquality::NullEqualsNull {
        let keys = join.on.iter().filter(|it| conjuncts.contains(&it.0)).map(|it| it.1.clone());
        conjuncts.extend(keys.collect_vec());
    }
    conjuncts
}

/// Returns whether `condition` is false or NULL if all columns of `input` are NULL.
fn rejects_nulls(condition: &Expr, schema: &DFSchemaRef, input: &DFSchema) -> bool {
    let replace_null = |node: Expr| match propagates_nulls(&node, input) {
        true => Ok(Transformed::yes(lit(ScalarValue::try_from(node.get_type(schema)?)?))),
        false => Ok(Transformed::no(node)),
    };
    grow_stack(|| match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            rejects_nulls(left, schema, input) && rejects_nulls(right, schema, input)
        }
        _ if !condition.column_refs().iter().any(|it| input.has_column(it)) => false,
        _ if propagates_nulls(condition, input) => true,
        _ => {
            let value = condition.clone().transform_down(replace_null);
            let value = value.map(|it| simplify_expression(it.data, schema));
            matches!(value, Ok(Expr::Literal(it, _)) if it != ScalarValue::from(true))
        }
    })
}

/// Returns whether `expr` is NULL if all columns of `input` are, by the rules of operators and functions alone.
fn propagates_nulls(expr: &Expr, input: &DFSchema) -> bool {
    let operands = match expr {
        Expr::Column(column) => return input.has_column(column),
        Expr::BinaryExpr(it) if it.op.returns_null_on_null() => vec![&*it.left, &it.right],
        Expr::Case(case) if case.expr.is_none() => {
            let is_null = |it: &Expr| grow_stack(|| propagates_nulls(it, input));
            return case
                .when_then_expr
                .iter()
                .all(|(test, result)| is_null(test) || is_null(result))
                && case.else_expr.as_deref().is_none_or(is_null);
        }
        Expr::Cast(cast) => vec![&*cast.expr],
        Expr::InSubquery(test) if !test.negated => vec![&*test.expr],
        Expr::Not(operand) if !matches!(**operand, Expr::InSubquery(_)) => vec![&**operand],
        Expr::Like(like) => vec![&*like.expr, &like.pattern],
        Expr::Negative(operand) => vec![&**operand],
        Expr::ScalarFunction(call) if call.name() == "nullif" => vec![&call.args[0]],
        Expr::ScalarFunction(call)
            if !NULL_ACCEPTING_FUNCTIONS.contains(&call.name()) && !lambdas::is_call(expr) =>
        {
            call.args.iter().collect()
        }
        _ => Vec::new(),
    };
    operands.into_iter().any(|it| grow_stack(|| propagates_nulls(it, input)))
}

fn list_conjuncts(condition: &Expr) -> Vec<Expr> {
    let is_disjunction =
        |it: &&Expr| matches!(it, Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }));
    let disjunctions = split_conjunction(condition).into_iter().filter(is_disjunction).cloned();
    find_conjuncts(condition, true).into_iter().flatten().chain(disjunctions).collect()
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
        Expr::ScalarFunction(call)
            if call.name() == "coalesce"
                && let Ok(value) = call
                    .args
                    .iter()
                    .filter(|it| evaluate_condition(it) != Some(None))
                    .exactly_one() =>
        {
            find_conjuncts(value, expected)
        }
        _ if evaluate_condition(condition) == Some(Some(!expected)) => None,
        Expr::InSubquery(_) => Some(Vec::new()),
        _ => Some(vec![if expected { condition.clone() } else { !condition.clone() }]),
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
