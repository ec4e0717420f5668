//! Rewrites casts, and the operators and functions that have a syntax of their own, into calls.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, CastKind, CeilFloorKind, CharacterLength,
    DataType, DateTimeField, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Query, Select, SelectItem, Subscript, TrimWhereField, TypedString,
};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::{VisitMut, visit_expressions, visit_expressions_mut};

use super::fixed_text::get_fixed_length;
use super::macros::get_function_name;
use super::normalize::{
    create_call, create_number, create_string, get_marked_subquery, list_plain_arguments, take_expr,
};
use super::rows::list_fields;
use super::{create_unsupported_error, fold_identifier, fold_object_name};
use crate::binder::markers;

const INTERVAL_FIELDS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

/// Returns `expr` itself if DataFusion plans it as PostgreSQL does.
pub(super) fn normalize_scalar(expr: Expr) -> Result<Expr> {
    const NO_UNIT: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    Ok(match expr {
        Expr::Like { negated, any, expr, pattern, escape_char } => {
            Like { is_negated: negated, ignores_case: false, has_any: any }.normalize_operands(
                *expr,
                *pattern,
                escape_char,
            )?
        }
        Expr::ILike { negated, any, expr, pattern, escape_char } => {
            Like { is_negated: negated, ignores_case: true, has_any: any }.normalize_operands(
                *expr,
                *pattern,
                escape_char,
            )?
        }
        Expr::Cast { kind: kind @ CastKind::TryCast, expr, data_type, format: None } => {
            match data_type {
                DataType::JSON | DataType::JSONB => {
                    create_call(markers::TRY, [normalize_cast(*expr, data_type)])
                }
                _ if is_unconstrained_numeric(&data_type) => {
                    create_call(markers::TRY_NUMERIC, [*expr])
                }
                _ => create_cast(kind, *expr, data_type),
            }
        }
        Expr::IsNull(_) | Expr::IsNotNull(_) => create_call(markers::BIND, [expr]),
        Expr::CompoundFieldAccess { root, mut access_chain } => {
            normalize_accesses(&mut access_chain, matches!(*root, Expr::Nested(_)));
            Expr::CompoundFieldAccess { root, access_chain }
        }
        Expr::BinaryOp { left, op: BinaryOperator::Overlaps, right } => {
            match (list_fields(&left).as_deref(), list_fields(&right).as_deref()) {
                (Some(left @ [_, _]), Some(right @ [_, _])) => {
                    create_call("$overlaps", [left, right].concat().into_iter().cloned())
                }
                _ => {
                    let message = "syntax error: each side of OVERLAPS must be a pair of values";
                    return Err(Error::new(ErrorKind::Syntax, message));
                }
            }
        }
        Expr::Ceil { expr, field } if field == NO_UNIT => create_call("ceil", [*expr]),
        Expr::Floor { expr, field } if field == NO_UNIT => create_call("floor", [*expr]),
        Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
            let arguments = [expr, overlay_what, overlay_from].into_iter().chain(overlay_for);
            create_call("overlay", arguments.map(|argument| *argument))
        }
        Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                Some(TrimWhereField::Both) | None => "btrim",
            };
            let characters =
                trim_what.map(|it| *it).into_iter().chain(trim_characters.into_iter().flatten());
            create_call(name, std::iter::once(*expr).chain(characters))
        }
        _ => expr,
    })
}

struct Like {
    is_negated: bool,
    ignores_case: bool,
    has_any: bool,
}

impl Like {
    /// `ILIKE` lowers both sides. DataFusion's folds their case, which also equates `ς` and `σ`.
    fn normalize_operands(
        &self,
        text: Expr,
        pattern: Expr,
        escape: Option<Box<Expr>>,
    ) -> Result<Expr> {
        if let Some((marker, mut patterns)) = self.find_quantifier(&pattern) {
            if escape.is_some() {
                return Err(create_unsupported_error("ESCAPE together with ANY or ALL"));
            } else if let Some(subquery) = get_marked_subquery(&patterns) {
                patterns = create_call(markers::ARRAY, [*subquery]);
            }
            let prefix = if self.is_negated { "!" } else { "" };
            let suffix = if self.ignores_case { "*" } else { "" };
            return Ok(create_call(
                marker,
                [text, patterns, create_string(format!("{prefix}~~{suffix}"))],
            ));
        }
        let pattern = match escape {
            Some(escape) => create_call("$translate_like", [pattern, *escape]),
            None => pattern,
        };
        let [expr, pattern] = [text, pattern]
            .map(|it| Box::new(if self.ignores_case { create_call("lower", [it]) } else { it }));
        Ok(Expr::Like { negated: self.is_negated, any: false, expr, pattern, escape_char: None })
    }

    /// Returns the quantifier's marker and its operand. The parser takes `ALL` and `SOME` for functions.
    fn find_quantifier(&self, pattern: &Expr) -> Option<(&'static str, Expr)> {
        match pattern {
            _ if self.has_any => Some((markers::ANY, pattern.clone())),
            Expr::Function(call) => match (
                fold_object_name(&call.name).concat().as_str(),
                &list_plain_arguments(call)?[..],
            ) {
                ("all", &[patterns]) => Some((markers::ALL, patterns.clone())),
                ("some", &[patterns]) => Some((markers::ANY, patterns.clone())),
                _ => None,
            },
            _ => None,
        }
    }
}

/// DataFusion needs both bounds of a slice. After a parenthesis or a subscript, it accepts the name
/// of a field only as a string.
fn normalize_accesses(accesses: &mut [AccessExpr], mut is_after_column: bool) {
    for access in accesses {
        is_after_column |= matches!(access, AccessExpr::Subscript(_));
        match access {
            AccessExpr::Dot(Expr::Identifier(name)) if is_after_column => {
                *access = AccessExpr::Dot(create_string(fold_identifier(name)));
            }
            AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, .. }) => {
                lower_bound.get_or_insert_with(|| create_number(1));
                upper_bound.get_or_insert_with(|| create_number(i32::MAX as u64));
            }
            _ => {}
        }
    }
}

pub(super) fn normalize_cast(operand: Expr, data_type: DataType) -> Expr {
    match data_type {
        _ if is_unconstrained_numeric(&data_type) => create_call(markers::NUMERIC, [operand]),
        DataType::Array(ArrayElemTypeDef::SquareBracket(ref element, _))
            if is_unconstrained_numeric(element) =>
        {
            create_call(markers::NUMERIC_ARRAY, [operand])
        }
        _ if is_array_of(&data_type, &DataType::JSONB) => {
            let texts =
                DataType::Array(ArrayElemTypeDef::SquareBracket(DataType::Text.into(), None));
            create_call("$jsonb_encode_all", [create_cast(CastKind::Cast, operand, texts)])
        }
        DataType::JSONB => create_call("$jsonb", [operand]),
        DataType::JSON => create_call("$json", [operand]),
        _ => create_cast(CastKind::Cast, operand, data_type),
    }
}

fn is_array_of(data_type: &DataType, element_type: &DataType) -> bool {
    matches!(data_type, DataType::Array(ArrayElemTypeDef::SquareBracket(it, _)) if **it == *element_type)
}

fn is_unconstrained_numeric(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Numeric(ExactNumberInfo::None) | DataType::Decimal(ExactNumberInfo::None)
    )
}

fn create_cast(kind: CastKind, operand: Expr, mut data_type: DataType) -> Expr {
    let is_padded = get_fixed_length(&data_type).is_some();
    let is_name = is_name_type(&data_type);
    let max_length = take_max_length(&mut data_type);
    let cast = Expr::Cast { kind, expr: Box::new(operand), data_type, format: None };
    let cast = create_call(markers::BIND, [cast]);
    if is_name {
        return create_call("$truncate_name", [cast]);
    }
    let Some(max_length) = max_length else { return cast };
    let text = create_call("$truncate", [cast, create_string(max_length)]);
    if is_padded { create_call("rtrim", [text]) } else { text }
}

fn is_name_type(data_type: &DataType) -> bool {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => is_name_type(element),
        DataType::Custom(name, _) => fold_object_name(name).last().is_some_and(|it| it == "name"),
        _ => false,
    }
}

/// Replaces a text type that has a length with `text`, also as the element type of an array.
fn take_max_length(data_type: &mut DataType) -> Option<u64> {
    let length = match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => {
            return take_max_length(element);
        }
        DataType::Varchar(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::CharVarying(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length, .. })) => {
            *length
        }
        _ => get_fixed_length(data_type)?,
    };
    *data_type = DataType::Text;
    Some(length)
}

/// The parser reads `name 'text'`, a literal of a type that it lacks, as a column with an alias.
pub(super) fn refuse_unknown_literals(select: &Select) -> Result<()> {
    for item in &select.projection {
        if let SelectItem::ExprWithAlias { expr, alias } = item
            && alias.quote_style == Some('\'')
            && matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        {
            let message = format!(
                "{expr} {alias} is not supported: cast the string, or put an alias in double quotes"
            );
            return Err(Error::new(ErrorKind::Unsupported, message));
        }
    }
    Ok(())
}

/// Rewrites `make_map(key, value, …)` to `map` of two arrays, whose elements the binder converts.
pub(super) fn split_map_arguments(function: Function) -> Expr {
    match list_plain_arguments(&function) {
        Some(arguments) if !arguments.is_empty() && arguments.len().is_multiple_of(2) => {
            let create_array = |start| {
                create_call("make_array", arguments[start..].iter().step_by(2).copied().cloned())
            };
            create_call("map", [0, 1].map(create_array))
        }
        _ => Expr::Function(function),
    }
}

/// Gives `make_interval` all of its arguments, by position.
pub(super) fn order_interval_fields(function: Function) -> Result<Expr> {
    let mut values = INTERVAL_FIELDS.map(|_| None);
    let FunctionArguments::List(list) = function.args else { return Ok(Expr::Function(function)) };
    for (position, argument) in list.args.into_iter().enumerate() {
        let (index, value) = match argument {
            FunctionArg::Unnamed(value) => (Some(position), value),
            FunctionArg::Named { name, arg, .. }
            | FunctionArg::ExprNamed { name: Expr::Identifier(name), arg, .. } => {
                (INTERVAL_FIELDS.iter().position(|field| *field == fold_identifier(&name)), arg)
            }
            FunctionArg::ExprNamed { arg, .. } => (None, arg),
        };
        let (Some(slot @ None), FunctionArgExpr::Expr(value)) =
            (index.and_then(|index| values.get_mut(index)), value)
        else {
            let message = format!(
                "function make_interval takes each of {} at most once",
                INTERVAL_FIELDS.join(", ")
            );
            return Err(Error::new(ErrorKind::UndefinedFunction, message));
        };
        *slot = Some(value);
    }
    Ok(create_call("make_interval", values.map(|value| value.unwrap_or_else(|| create_number(0)))))
}

/// `json` is plain text, which a function that builds JSON would quote. If `query` calls such a
/// function, this gives each of its `json` values a type that tells it from text.
pub(super) fn mark_json_values(query: &mut Query) {
    let find_builder = |expr: &Expr| match expr {
        Expr::Function(call) if is_json_builder(&get_function_name(call)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    if visit_expressions(query, find_builder).is_break() {
        mark_json_expressions(query);
    }
}

/// Does the work of [`mark_json_values`], also where a builder may be outside `tree`.
pub(crate) fn mark_json_expressions(tree: &mut impl VisitMut) {
    let _: ControlFlow<()> = visit_expressions_mut(tree, |expr| {
        if let Expr::Cast { data_type: DataType::JSON, .. }
        | Expr::TypedString(TypedString { data_type: DataType::JSON, .. })
        | Expr::BinaryOp { op: BinaryOperator::Arrow, .. } = expr
        {
            *expr = create_call("$typed_json", [take_expr(expr)]);
        } else if matches!(expr, Expr::Cast { data_type, .. } if is_array_of(data_type, &DataType::JSON))
        {
            *expr = create_call("$json_encode_all", [take_expr(expr)]);
        }
        ControlFlow::Continue(())
    });
}

fn is_json_builder(name: &str) -> bool {
    name.contains("to_json")
        || name.starts_with("json") && (name.contains("_build_") || name.ends_with("_agg"))
}
