//! The aggregates that are written in terms of DataFusion's.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, JoinOperator, OrderByExpr, OrderByOptions,
    OrderBySort, Select, TableFactor, Value, visit_expressions,
};
use shoal_core::Result;

use super::create_unsupported_error;
use super::normalize::{create_call, create_function, create_string, list_plain_arguments};
use crate::binder::markers;

/// Returns whether the binder computes the aggregate `name` from several others.
pub(super) fn is_copying_aggregate(name: &str) -> bool {
    matches!(name, "avg" | "corr" | "regr_r2" | "var" | "variance")
        || name.starts_with("stddev")
        || name.starts_with("var_")
}

/// `percentile(f) WITHIN GROUP (ORDER BY x)` becomes `marker(array_agg(x), f, direction)`.
pub(super) fn normalize_percentile(function: Function, marker: &str) -> Result<Expr> {
    let [fraction] = expect_arguments(&function)?;
    let [key] = &function.within_group[..] else {
        return Err(create_unsupported_error("a percentile without WITHIN GROUP"));
    };
    let direction = match &key.options.sort {
        None | Some(OrderBySort::Asc) => "ASC",
        Some(OrderBySort::Desc) => "DESC",
        Some(_) => return Err(create_unsupported_error("ORDER BY with USING")),
    };
    let values =
        Function { filter: function.filter, ..create_function("array_agg", [key.expr.clone()]) };
    Ok(create_call(marker, [Expr::Function(values), fraction, create_string(direction)]))
}

/// Trino's `approx_percentile(x, f)` is exact here, so it doesn't depend on the split into tasks.
pub(super) fn normalize_approximate_percentile(function: Function) -> Result<Expr> {
    let [value, fraction] = expect_arguments(&function)?;
    let values = Function { filter: function.filter, ..create_function("array_agg", [value]) };
    let arguments = [Expr::Function(values), fraction, create_string("ASC")];
    Ok(create_call(markers::PERCENTILE_DISCRETE, arguments))
}

/// Trino's `max_by(x, key)` is the first `x` by descending `key`, among the rows that have a `key`.
pub(super) fn normalize_extremum(function: Function, direction: OrderBySort) -> Result<Expr> {
    let [value, key] = expect_arguments(&function)?;
    let has_key = Box::new(Expr::IsNotNull(Box::new(key.clone())));
    let filter = match function.filter {
        Some(left) => Box::new(Expr::BinaryOp { left, op: BinaryOperator::And, right: has_key }),
        None => has_key,
    };
    let mut first = Function { filter: Some(filter), ..create_function("first_value", [value]) };
    if let FunctionArguments::List(list) = &mut first.args {
        let options = OrderByOptions { sort: Some(direction), nulls_first: None };
        let key = OrderByExpr { expr: key, options, with_fill: None };
        list.clauses.push(FunctionArgumentClause::OrderBy(vec![key]));
    }
    Ok(Expr::Function(first))
}

/// Trino's `count_if(condition)` counts the rows in which `nullif(condition, false)` is not NULL.
pub(super) fn normalize_count_if(function: Function) -> Result<Expr> {
    let [condition] = expect_arguments(&Function { over: None, ..function.clone() })?;
    let value = create_call("nullif", [condition, Expr::value(Value::Boolean(false))]);
    let count = create_function("count", [value]);
    let count = Function { filter: function.filter, over: function.over, ..count };
    Ok(create_call(markers::BIND, [Expr::Function(count)]))
}

/// Drops Trino's bound on the standard error. DataFusion's sketch has one of 0.8%.
pub(super) fn normalize_approximate_distinct(mut function: Function) -> Expr {
    if let FunctionArguments::List(list) = &mut function.args {
        list.args.truncate(1);
    }
    Expr::Function(function)
}

/// PostgreSQL removes duplicates by sorting, and queries rely on the order that results.
pub(super) fn order_distinct_values(function: &mut Function) {
    if let FunctionArguments::List(list) = &mut function.args
        && list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        && list.clauses.is_empty()
        && function.over.is_none()
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(value))) = list.args.first()
    {
        let key = OrderByExpr {
            expr: value.clone(),
            options: OrderByOptions::default(),
            with_fill: None,
        };
        list.clauses.push(FunctionArgumentClause::OrderBy(vec![key]));
    }
}

/// DataFusion reads `count(t.*)` as `count(*)`, which also counts the rows that an outer join pads.
pub(super) fn check_row_counts(select: &Select) -> Result<()> {
    let has_outer_join = select.from.iter().any(|from| {
        matches!(from.relation, TableFactor::NestedJoin { .. })
            || from.joins.iter().any(|join| {
                use JoinOperator::{CrossJoin, Inner, Join};
                !matches!(join.join_operator, Join(_) | Inner(_) | CrossJoin(_))
                    || matches!(join.relation, TableFactor::NestedJoin { .. })
            })
    });
    let find_row_argument = |expr: &Expr| match expr {
        Expr::Function(Function { args: FunctionArguments::List(list), .. })
            if matches!(
                list.args[..],
                [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_))]
            ) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    if has_outer_join && visit_expressions(select, find_row_argument).is_break() {
        return Err(create_unsupported_error("count(table.*) above an outer join"));
    }
    Ok(())
}

fn expect_arguments<const N: usize>(function: &Function) -> Result<[Expr; N]> {
    let arguments = list_plain_arguments(function).filter(|_| function.over.is_none());
    let arguments = arguments.and_then(|list| <[&Expr; N]>::try_from(list).ok());
    arguments.map(|list| list.map(Expr::clone)).ok_or_else(|| {
        let name = &function.name;
        create_unsupported_error(&format!(
            "{name} with OVER, DISTINCT or an argument count other than {N}"
        ))
    })
}
