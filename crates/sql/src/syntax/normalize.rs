//! Rewrites PostgreSQL's syntax into the subset that DataFusion plans.
//!
//! DataFusion lets the [binder](crate::binder) see only operators and function calls. Every other
//! construct whose meaning depends on types becomes a call to one of the binder's [`markers`].

use std::mem;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, CharacterLength, DataType, ExactNumberInfo, Expr, Function,
    FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident, LimitClause,
    OrderBySort, Select, SelectItem, SetExpr, TableFactor, UnaryOperator, Value, VisitMut,
    VisitorMut,
};
use datafusion::sql::sqlparser::parser::Parser;
use shoal_core::{Error, Result};

use super::{
    DIALECT, break_on_error, create_unsupported_error, fold_identifier, fold_object_name, rows,
};
use crate::binder::markers;

/// The collations that order text by code point, as Shoal does.
const COLLATIONS: [&str; 4] = ["default", "C", "POSIX", "ucs_basic"];

pub(super) fn normalize_tree(tree: &mut impl VisitMut) -> Result<()> {
    tree.visit(&mut Normalizer).break_value().map_or(Ok(()), Err)
}

struct Normalizer;

impl VisitorMut for Normalizer {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        // A recursive CTE must stay a plain UNION. Its first operand decides its types.
        for cte in query
            .with
            .iter_mut()
            .filter(|with| with.recursive)
            .flat_map(|with| &mut with.cte_tables)
        {
            if let Some(body) = get_marked_body(&mut cte.query.body) {
                *cte.query.body = body.clone();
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
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        break_on_error(normalize_expr(take_expr(expr)).map(|normalized| *expr = normalized))
    }
}

/// Wraps each `VALUES` and the outermost set operation in a derived table that the binder plans.
fn mark_bodies(body: &mut SetExpr, is_outermost: bool) {
    static TEMPLATE: LazyLock<SetExpr> = LazyLock::new(|| {
        let sql = format!("SELECT * FROM (SELECT 1) AS \"{}\"", markers::UNIFY);
        let query = Parser::new(&DIALECT).try_with_sql(&sql).and_then(|mut it| it.parse_query());
        *query.expect("the template is valid SQL").body
    });
    let is_marked = match body {
        SetExpr::SetOperation { left, right, .. } => {
            mark_bodies(left, false);
            mark_bodies(right, false);
            is_outermost
        }
        SetExpr::Values(_) => true,
        _ => false,
    };
    if is_marked {
        let original = mem::replace(body, TEMPLATE.clone());
        *get_marked_body(body).expect("the template is marked") = original;
    }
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
    if let Some(expansion) = rows::expand_row_comparison(&expr) {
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
        Expr::Identifier(name)
            if name.quote_style.is_none() && fold_identifier(&name) == "current_schema" =>
        {
            create_call("current_schema", [])
        }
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
        Expr::UnaryOp { op: UnaryOperator::Minus, .. }
        | Expr::Between { .. }
        | Expr::Case { .. }
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Subquery(_)
        | Expr::IsDistinctFrom(..)
        | Expr::IsNotDistinctFrom(..) => create_call(markers::BIND, [expr]),
        Expr::AnyOp { left, compare_op, right, is_some } => match get_marked_subquery(&right) {
            Some(right) => Expr::AnyOp { left, compare_op, right, is_some },
            None => create_call(markers::ANY, [*left, *right, create_string(compare_op)]),
        },
        Expr::AllOp { left, compare_op, right } => match get_marked_subquery(&right) {
            Some(right) => Expr::AllOp { left, compare_op, right },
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
        Expr::Substring { expr, substring_from, substring_for, .. } => {
            let start = substring_from.map_or_else(|| create_number(1), |start| *start);
            create_call(
                "substring",
                [*expr, start].into_iter().chain(substring_for.map(|length| *length)),
            )
        }
        Expr::Collate { expr, collation } => match fold_object_name(&collation).pop() {
            Some(name) if COLLATIONS.contains(&name.as_str()) => *expr,
            _ => return Err(create_unsupported_error(&format!("collation {collation}"))),
        },
        Expr::Function(function) => normalize_function(function)?,
        _ => expr,
    })
}

/// The subquery of `ANY` or `ALL` is visited first, and so has been marked as a scalar subquery.
fn get_marked_subquery(expr: &Expr) -> Option<Box<Expr>> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    match &list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(subquery @ Expr::Subquery(_)))]
            if fold_object_name(name) == [markers::BIND] =>
        {
            Some(Box::new(subquery.clone()))
        }
        _ => None,
    }
}

fn normalize_cast(operand: Expr, data_type: DataType) -> Expr {
    let max_length = match &data_type {
        DataType::Numeric(ExactNumberInfo::None) | DataType::Decimal(ExactNumberInfo::None) => {
            return create_call(markers::NUMERIC, [operand]);
        }
        DataType::Char(None) | DataType::Character(None) => Some(1),
        DataType::Varchar(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::Char(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::Character(Some(CharacterLength::IntegerLength { length, .. })) => Some(*length),
        _ => None,
    };
    let data_type = if max_length.is_some() { DataType::Text } else { data_type };
    let cast =
        Expr::Cast { kind: CastKind::Cast, expr: Box::new(operand), data_type, format: None };
    let cast = create_call(markers::BIND, [cast]);
    match max_length {
        Some(length) => create_call("left", [cast, create_number(length)]),
        None => cast,
    }
}

fn normalize_function(mut function: Function) -> Result<Expr> {
    let mut parts = fold_object_name(&function.name);
    if parts.len() == 2 && parts[0] == "pg_catalog" {
        parts.remove(0);
        function.name.0.remove(0);
    }
    match parts.join(".").as_str() {
        "sum" | "avg" => Ok(create_call(markers::BIND, [Expr::Function(function)])),
        "sign" => Ok(Expr::Function(Function { name: Ident::new("signum").into(), ..function })),
        "variance" => Ok(Expr::Function(Function { name: Ident::new("var").into(), ..function })),
        "percentile_cont" => normalize_percentile(function, markers::PERCENTILE_CONTINUOUS),
        "percentile_disc" => normalize_percentile(function, markers::PERCENTILE_DISCRETE),
        _ => Ok(Expr::Function(function)),
    }
}

/// `percentile(f) WITHIN GROUP (ORDER BY x)` becomes `marker(array_agg(x), f, direction)`.
fn normalize_percentile(function: Function, marker: &str) -> Result<Expr> {
    let (FunctionArguments::List(list), [key], None) =
        (&function.args, &function.within_group[..], &function.over)
    else {
        return Err(create_unsupported_error("a percentile with OVER or without WITHIN GROUP"));
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(fraction))] = &list.args[..] else {
        return Err(create_unsupported_error("a percentile without exactly one argument"));
    };
    let direction = match &key.options.sort {
        None | Some(OrderBySort::Asc) => "ASC",
        Some(OrderBySort::Desc) => "DESC",
        Some(_) => return Err(create_unsupported_error("ORDER BY with USING")),
    };
    let values = Function {
        filter: function.filter.clone(),
        ..create_function("array_agg", [key.expr.clone()])
    };
    Ok(create_call(marker, [Expr::Function(values), fraction.clone(), create_string(direction)]))
}

fn take_expr(expr: &mut Expr) -> Expr {
    mem::replace(expr, Expr::value(Value::Null))
}

fn create_string(text: impl ToString) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_string()))
}

fn create_number(number: u64) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

fn create_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Function(create_function(name, arguments))
}

fn create_function(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Function {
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
