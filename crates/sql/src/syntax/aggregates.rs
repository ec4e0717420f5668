//! The aggregates that are written in terms of DataFusion's `array_agg` and `first_value`.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArgumentClause, FunctionArguments, OrderByExpr,
    OrderByOptions, OrderBySort,
};
use shoal_core::Result;

use super::create_unsupported_error;
use super::normalize::{create_call, create_function, create_string, list_plain_arguments};
use crate::binder::markers;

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
