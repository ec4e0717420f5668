//! Rewrites PostgreSQL's syntax into the subset that DataFusion plans.
//!
//! DataFusion lets the [binder](crate::binder) see only operators and function calls. Every other
//! construct whose meaning depends on types becomes a call to one of the binder's [`markers`].

use std::mem;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentList, FunctionArguments, Ident, LimitClause, NullTreatment, OrderBySort,
    Select, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor, UnaryOperator, Value,
    VisitorMut,
};
use datafusion::sql::sqlparser::parser::Parser;
use shoal_core::{Error, Result};
use shoal_traversal::VisitMut;

use super::joins::{JoinNumbers, mark_merging_joins, mark_unqualified_names};
use super::long_lists::get_packed_list;
use super::macros::expand_macro;
use super::operand_names::mark_unnested_arrays;
use super::relations::create_alias;
use super::scalars::{self, normalize_cast};
use super::subqueries::mark_row_subquery;
use super::whole_rows::{convert_wildcard_arguments, mark_whole_rows};
use super::windows::normalize_window_call;
use super::{
    DIALECT, aggregates, break_on_error, create_unsupported_error, ctes, fold_identifier,
    fold_object_name, get_item_name, merged_scopes, rows, sort_keys, volatile,
};
use crate::binder::{has_converted_arguments, markers};

/// The collations that order text by code point, as Shoal does.
pub(crate) const COLLATIONS: [&str; 4] = ["default", "C", "POSIX", "ucs_basic"];

/// The names that DataFusion has for functions of PostgreSQL and Trino.
const SYNONYMS: [(&str, &str); 7] = [
    ("arbitrary", "any_value"),
    ("every", "bool_and"),
    ("mean", "avg"),
    ("sign", "signum"),
    ("stddev_samp", "stddev"),
    ("var_samp", "var"),
    ("variance", "var"),
];

pub(super) static QUERY_TEMPLATE: LazyLock<ast::Query> = LazyLock::new(|| {
    let query =
        Parser::new(&DIALECT).try_with_sql("SELECT * FROM t").and_then(|mut it| it.parse_query());
    *query.expect("the template is valid SQL")
});

pub(crate) fn normalize_tree(tree: &mut impl VisitMut) -> Result<()> {
    tree.visit(&mut Normalizer::default()).break_value().map_or(Ok(()), Err)
}

/// Normalises the body of a macro, in which no name is that of a macro.
pub(super) fn normalize_definition(body: &mut Expr) -> Result<()> {
    let mut normalizer = Normalizer { is_in_definition: true, ..Normalizer::default() };
    body.visit(&mut normalizer).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Normalizer {
    is_in_definition: bool,
    join_numbers: JoinNumbers,
    row_source_count: usize,
}

impl VisitorMut for Normalizer {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.join_numbers.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.join_numbers.query_depth -= 1;
        if let SetExpr::Select(select) = &mut *query.body {
            merged_scopes::add_sort_scopes(select, &mut query.order_by);
            sort_keys::mark_ambiguous_keys(select, &mut query.order_by);
        }
        ctes::move_column_lists(query);
        ctes::materialize_shared_ctes(query);
        // A recursive CTE must stay a plain UNION. Its first operand decides its types.
        for cte in query
            .with
            .iter_mut()
            .filter(|with| with.recursive)
            .flat_map(|with| &mut with.cte_tables)
            .filter(|cte| ctes::is_recursive(cte))
        {
            ctes::inline_recursive_readers(cte);
            if let Some(body) = get_marked_body(&mut cte.query.body) {
                *cte.query.body = body.clone();
            }
            if let SetExpr::SetOperation { left, right, .. } = &mut *cte.query.body {
                mark_body(left, markers::RECURSIVE_TERM);
                mark_body(right, markers::RECURSIVE_TERM);
            }
        }
        mark_bodies(&mut query.body, true);
        break_on_error(convert_fetch(query))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for item in &mut select.projection {
            if let SelectItem::ExprWithAlias { expr: expr @ Expr::Value(_), .. } = item {
                *expr = create_call(markers::BIND, [take_expr(expr)]);
            }
        }
        let mark = |from| mark_merging_joins(from, &mut self.join_numbers);
        select.from = mem::take(&mut select.from).into_iter().map(mark).collect();
        sort_keys::prefer_wildcard_columns(select);
        mark_unqualified_names(select);
        mark_whole_rows(select, &mut self.row_source_count);
        merged_scopes::add_merged_scopes(select);
        sort_keys::mark_distinct_keys(select);
        ControlFlow::Continue(())
    }

    fn pre_visit_order_by_expr(&mut self, key: &mut ast::OrderByExpr) -> ControlFlow<Error> {
        if let Some(OrderBySort::Using(operator)) = &key.options.sort {
            key.options.sort = Some(match operator.to_string().as_str() {
                "<" => OrderBySort::Asc,
                ">" => OrderBySort::Desc,
                _ => {
                    return ControlFlow::Break(create_unsupported_error(&format!(
                        "USING {operator}"
                    )));
                }
            });
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        mark_unnested_arrays(factor);
        if let TableFactor::NestedJoin { table_with_joins: from, .. } = factor {
            **from = mark_merging_joins((**from).clone(), &mut self.join_numbers);
        }
        ControlFlow::Continue(())
    }

    /// The binder converts a literal as soon as it meets its cast, which is before it meets `try`.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Some(chain) = super::long_chains::conceal_long_chain(expr) {
            *expr = chain;
        }
        convert_wildcard_arguments(expr);
        if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
            && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &mut list.args[..]
            && let Expr::Cast { kind, expr: operand, data_type, .. } = argument
            && !matches!(data_type, DataType::Array(_) | DataType::JSON | DataType::JSONB)
            && matches!(**operand, Expr::Value(_))
            && fold_object_name(name) == [markers::TRY]
        {
            *kind = CastKind::TryCast;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let number = volatile::take_number(expr);
        let expansion = if self.is_in_definition { None } else { expand_macro(expr).transpose() };
        let normalized = expansion.unwrap_or_else(|| normalize_expr(take_expr(expr)));
        let add_number = |call| match number {
            Some(number) => create_call(markers::VOLATILE, [call, number]),
            None => call,
        };
        break_on_error(normalized.map(|normalized| *expr = add_number(normalized)))
    }
}

/// Wraps each `VALUES`, and each set operation that is no operand of `UNION`, in a derived table that the binder plans.
fn mark_bodies(body: &mut SetExpr, is_outermost: bool) {
    let is_marked = match body {
        SetExpr::SetOperation { left, right, op, set_quantifier } => {
            let is_join = *op != SetOperator::Union;
            mark_bodies(left, is_join);
            mark_bodies(right, is_join);
            // The binder takes a `DISTINCT` directly below such a join for that of the operation.
            let may_be_distinct = left.as_select().is_none_or(|select| select.distinct.is_some());
            // The binder must number repeated names before DataFusion does.
            let has_only_wildcards = left.as_select().is_some_and(|select| {
                ctes::may_repeat_names(select)
                    && select.projection.iter().all(|item| get_item_name(item).is_none())
            });
            if is_join
                && (*set_quantifier == SetQuantifier::All && may_be_distinct || has_only_wildcards)
            {
                mark_body(left, markers::UNIFY);
            }
            is_outermost
        }
        SetExpr::Values(_) => true,
        _ => false,
    };
    if is_marked {
        mark_body(body, markers::UNIFY);
    }
}

pub(super) fn mark_body(body: &mut SetExpr, marker: &str) {
    let mut query = QUERY_TEMPLATE.clone();
    mem::swap(body, &mut query.body);
    *body = *create_marked_query(marker, query).body;
}

/// Returns `SELECT * FROM (<query>) AS <marker>`.
pub(super) fn create_marked_query(marker: &str, query: ast::Query) -> ast::Query {
    let (subquery, alias) = (Box::new(query), Some(create_alias(marker)));
    select_all_from(TableFactor::Derived { lateral: false, subquery, alias, sample: None })
}

/// Returns `SELECT * FROM <relation>`.
pub(super) fn select_all_from(relation: TableFactor) -> ast::Query {
    let mut query = QUERY_TEMPLATE.clone();
    if let SetExpr::Select(select) = &mut *query.body {
        select.from[0].relation = relation;
    }
    query
}

fn get_marked_body(body: &mut SetExpr) -> Option<&mut SetExpr> {
    let SetExpr::Select(select) = body else { return None };
    match &mut select.from.first_mut()?.relation {
        TableFactor::Derived { subquery, alias: Some(alias), .. }
            if alias.name.value == markers::UNIFY =>
        {
            Some(&mut subquery.body)
        }
        _ => None,
    }
}

fn convert_fetch(query: &mut ast::Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    if fetch.with_ties || fetch.percent {
        return Err(create_unsupported_error("FETCH with PERCENT or WITH TIES"));
    }
    let offset = match query.limit_clause.take() {
        None => None,
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
        Some(_) => return Err(create_unsupported_error("FETCH together with LIMIT")),
    };
    let limit = Some(fetch.quantity.unwrap_or_else(|| create_number(1)));
    query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    Ok(())
}

fn normalize_expr(expr: Expr) -> Result<Expr> {
    if let Expr::Between { expr, negated, low, high } = &expr
        && let Expr::Prior(low) = &**low
    {
        let [ascending, descending] = [(low, high), (high, low)].map(|(low, high)| {
            let (expr, low, high) = (expr.clone(), low.clone(), high.clone());
            normalize_expr(Expr::Between { expr, negated: *negated, low, high })
        });
        let connective = if *negated { BinaryOperator::And } else { BinaryOperator::Or };
        return Ok(rows::combine(ascending?, connective, descending?));
    }
    if let Some(expansion) = rows::expand_row_comparison(&expr).or_else(|| mark_row_subquery(&expr))
    {
        return Ok(expansion);
    }
    Ok(match expr {
        Expr::Value(value) => match value.value {
            Value::Placeholder(_) => create_call(markers::BIND, [Expr::Value(value)]),
            // DataFusion would make these unsigned, or give them a negative scale or 76 digits.
            Value::Number(text, _)
                if text.contains(['e', 'E']) || text.len() > 18 && text.parse::<i64>().is_err() =>
            {
                create_call(markers::NUMBER, [create_string(text.replace('_', ""))])
            }
            Value::NationalStringLiteral(text) | Value::UnicodeStringLiteral(text) => {
                create_string(text)
            }
            _ => Expr::Value(value),
        },
        Expr::Identifier(name) if is_function_keyword(&name) => {
            create_call(&fold_identifier(&name), [])
        }
        Expr::Interval(interval) => normalize_interval(interval)?,
        // DataFusion would resolve the elements without the outer query's columns.
        Expr::Array(array) if !array.elem.is_empty() => create_call("make_array", array.elem),
        // DataFusion refuses a tuple that starts with anything but a name or a literal.
        Expr::Tuple(fields) if !fields.is_empty() => create_call("row", fields),
        Expr::TypedString(literal) => normalize_cast(Expr::Value(literal.value), literal.data_type),
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            format: None,
        } => normalize_cast(*expr, data_type),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: ref operand }
            if matches!(**operand, Expr::Value(_)) =>
        {
            expr
        }
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => create_call(markers::NEGATE, [*expr]),
        // -1 has the narrowest type, so that the result has the type of the operand.
        Expr::UnaryOp { op: UnaryOperator::BitwiseNot, expr } => {
            let mask = normalize_cast(create_string("-1"), DataType::SmallInt(None));
            Expr::BinaryOp { left: expr, op: BinaryOperator::PGBitwiseXor, right: Box::new(mask) }
        }
        Expr::InList { expr, ref list, negated } if let Some(json) = get_packed_list(list) => {
            let test = create_call(markers::IN_LIST, [*expr, create_string(json)]);
            if negated {
                Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) }
            } else {
                test
            }
        }
        Expr::Between { .. }
        | Expr::Case { .. }
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Exists { .. }
        | Expr::Subquery(_)
        | Expr::IsDistinctFrom(..)
        | Expr::IsNotDistinctFrom(..) => create_call(markers::BIND, [expr]),
        Expr::AnyOp { left, compare_op, right, is_some } => match get_marked_subquery(&right) {
            Some(right) => {
                create_call(markers::BIND, [Expr::AnyOp { left, compare_op, right, is_some }])
            }
            None => create_call(markers::ANY, [*left, *right, create_string(compare_op)]),
        },
        Expr::AllOp { left, compare_op, right } => match get_marked_subquery(&right) {
            Some(right) => create_call(markers::BIND, [Expr::AllOp { left, compare_op, right }]),
            None => create_call(markers::ALL, [*left, *right, create_string(compare_op)]),
        },
        Expr::BinaryOp { left, op: BinaryOperator::PGExp, right } => {
            create_call("power", [*left, *right])
        }
        Expr::AtTimeZone { timestamp, time_zone } => {
            create_call("timezone", [*time_zone, *timestamp])
        }
        Expr::Extract { field, expr, .. } => {
            create_call("extract", [create_string(field.to_string().trim_matches('\'')), *expr])
        }
        Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
            let start = substring_from.map_or_else(|| create_number(1), |start| *start);
            create_call(
                if shorthand { markers::SUBSTR } else { "substring" },
                [*expr, start].into_iter().chain(substring_for.map(|length| *length)),
            )
        }
        Expr::Collate { expr, collation } => match fold_object_name(&collation).pop() {
            Some(name) if COLLATIONS.contains(&name.as_str()) => *expr,
            _ => return Err(create_unsupported_error(&format!("collation {collation}"))),
        },
        Expr::Function(call) => normalize_window_call(call, normalize_function)?,
        _ => scalars::normalize_scalar(expr)?,
    })
}

/// The subquery of `ANY` or `ALL` is visited first, and so has been marked as a scalar subquery.
/// `ARRAY(subquery)` means the same there, and the subquery becomes a join instead of one large value.
pub(super) fn get_marked_subquery(expr: &Expr) -> Option<Box<Expr>> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    match &list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(subquery @ Expr::Subquery(_)))]
            if [markers::BIND, markers::ARRAY].contains(&&*fold_object_name(name).concat()) =>
        {
            Some(Box::new(subquery.clone()))
        }
        _ => None,
    }
}

/// A unit after the literal also truncates the value, so it is accepted only after a whole number.
fn normalize_interval(interval: ast::Interval) -> Result<Expr> {
    let description = format!("the unit in {interval}");
    let text = match (&interval.leading_field, &interval.last_field) {
        (None, _) => *interval.value,
        (Some(unit), None) if interval.leading_precision.is_none() => {
            let amount = interval.value.to_string();
            let amount = amount.trim_matches(['\'', ' ']);
            let is_seconds = unit.to_string().starts_with("SECOND");
            if amount.parse::<i64>().is_err() && !(is_seconds && amount.parse::<f64>().is_ok()) {
                return Err(create_unsupported_error(&description));
            }
            create_string(format!("{amount} {unit}"))
        }
        _ => return Err(create_unsupported_error(&description)),
    };
    Ok(normalize_cast(text, DataType::Interval { fields: None, precision: None }))
}

fn normalize_function(mut function: Function) -> Result<Expr> {
    let mut parts = fold_object_name(&function.name);
    if parts.len() == 2 && parts[0] == "pg_catalog" {
        parts.remove(0);
        function.name.0.remove(0);
    }
    // DataFusion renames such an aggregate when it answers it from statistics.
    function.filter.take_if(|condition| **condition == Expr::value(Value::Boolean(true)));
    let name = parts.join(".");
    if let Some((_, new_name)) = SYNONYMS.iter().find(|(synonym, _)| *synonym == name) {
        return normalize_function(Function { name: Ident::new(*new_name).into(), ..function });
    }
    if matches!(name.as_str(), "array_agg" | "string_agg") {
        aggregates::order_distinct_values(&mut function);
    }
    match name.as_str() {
        "array" => match function.args {
            FunctionArguments::Subquery(query) => {
                Ok(create_call(markers::ARRAY, [Expr::Subquery(query)]))
            }
            _ => Ok(Expr::Function(function)),
        },
        // DataFusion's own can't remove a row from a moving frame.
        name @ ("bool_and" | "bool_or") if function.over.is_some() => {
            let name = Ident::new(if name == "bool_and" { "min" } else { "max" }).into();
            normalize_function(Function { name, ..function })
        }
        // DataFusion's `any_value` ignores its `ORDER BY`.
        "any_value" if function.over.is_none() && has_argument_clause(&function) => {
            let (name, null_treatment) =
                (Ident::new("first_value").into(), Some(NullTreatment::IgnoreNulls));
            normalize_function(Function { name, null_treatment, ..function })
        }
        "approx_distinct" => {
            Ok(create_call(markers::BIND, [aggregates::normalize_approximate_distinct(function)]))
        }
        name @ ("histogram" | "json_agg" | "json_object_agg" | "map_agg") => {
            if matches!(name, "json_object_agg" | "map_agg") {
                aggregates::pair_arguments(&mut function);
            }
            let values = Function { name: Ident::new("array_agg").into(), ..function };
            Ok(create_call(&format!("${name}"), [normalize_function(values)?]))
        }
        name @ ("jsonb_agg" | "jsonb_object_agg") => {
            let name = Ident::new(name.replace("jsonb", "json")).into();
            Ok(create_call("$jsonb", [normalize_function(Function { name, ..function })?]))
        }
        "listagg" => normalize_function(aggregates::convert_listagg(function)?),
        "make_map" => Ok(scalars::split_map_arguments(function)),
        "make_interval" => scalars::order_interval_fields(function),
        "count_if" => aggregates::normalize_count_if(function),
        "approx_percentile" => aggregates::normalize_approximate_percentile(function),
        "max_by" => aggregates::normalize_extremum(function, OrderBySort::Desc),
        "min_by" => aggregates::normalize_extremum(function, OrderBySort::Asc),
        "mode" => aggregates::normalize_ordered_set::<0>(function, markers::MODE),
        "rank" | "dense_rank" | "percent_rank" | "cume_dist"
            if !function.within_group.is_empty() =>
        {
            aggregates::normalize_hypothetical_rank(function, &name)
        }
        "percentile_cont" => {
            aggregates::normalize_ordered_set::<1>(function, markers::PERCENTILE_CONTINUOUS)
        }
        "percentile_disc" => {
            aggregates::normalize_ordered_set::<1>(function, markers::PERCENTILE_DISCRETE)
        }
        _ if function.over.is_some()
            || aggregates::is_copying_aggregate(&name)
            || has_converted_arguments(&name)
            || matches!(name.as_str(), "array_agg" | "max" | "min" | "string_agg" | "sum") =>
        {
            Ok(create_call(markers::BIND, [Expr::Function(function)]))
        }
        _ => Ok(Expr::Function(function)),
    }
}

fn has_argument_clause(function: &Function) -> bool {
    matches!(&function.args, FunctionArguments::List(list) if !list.clauses.is_empty())
}

/// Returns `None` if the call has `DISTINCT`, `ORDER BY`, or a named or wildcard argument.
pub(super) fn list_plain_arguments(function: &Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &function.args else { return None };
    if list.duplicate_treatment.is_some() || !list.clauses.is_empty() {
        return None;
    }
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    arguments.collect()
}

pub(super) fn take_expr(expr: &mut Expr) -> Expr {
    mem::replace(expr, Expr::value(Value::Null))
}

pub(super) fn create_string(text: impl ToString) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_string()))
}

pub(super) fn create_number(number: u64) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

pub(super) fn create_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Function(create_function(name, arguments))
}

pub(super) fn create_function(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Function {
    let args =
        arguments.into_iter().map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it))).collect();
    Function {
        name: Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    }
}

/// Returns whether `name` calls a function without parentheses, although it is parsed as a column.
pub(super) fn is_function_keyword(name: &ast::Ident) -> bool {
    name.quote_style.is_none()
        && matches!(&*fold_identifier(name), "current_role" | "current_schema")
}
