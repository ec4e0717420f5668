//! Casts, explicit and implicit.

use std::cmp::Ordering;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::utils::list_ndims;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Case, Cast, Expr, ExprSchemable, cast, ident, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::decimals::{has_declared_scale, is_inexact_type, is_wide_literal, refuse_wide_literals};
use super::keys::normalize_keys;
use super::parameters::keep_operand_type;
use super::structs::check_field_names;
use super::types::{
    BIGINT_SCALE, Category, Operand, TEXT, TIME, TIMESTAMP, TRINO_JSON, create_decimal_type,
    create_timestamptz_type, find_common_type, format_type, normalize_type, prefers_real,
};
use super::wide_parameters::get_wide_text;
use super::{
    Binder, FIELD_ID_KEY, call_builtin, create_signature_error, evaluate_constant, is_constant,
};
use crate::error::wrap_error;
use crate::kernels::interval_input::parse_interval;
use crate::kernels::json::binary::JSONB;
use crate::kernels::{
    IDENTITY, bytes, datetime, decimal, floats, json, lists, numeric, strings, text,
};

impl Binder {
    pub(super) fn bind_cast(&self, operand: Operand, target: &DataType) -> Result<Expr> {
        if *target == DataType::Float64 && is_wide_literal(&operand.expr) {
            return Ok(evaluate_constant(&operand.expr)?.map_or(operand.expr, lit));
        } else if Category::from_type(target) == Category::Text {
            refuse_wide_literals(&[&operand])?;
        }
        let operand = unquote_json(operand)?;
        let source = operand.data_type.clone();
        let expr = conceal_narrowing_cast(self.convert(operand, target)?, &source, target)?;
        Ok(name_cast(expr, target))
    }

    /// Converts `operand` to exactly `target`. A literal stays a literal where it can.
    pub(super) fn convert(&self, operand: Operand, target: &DataType) -> Result<Expr> {
        use Category::{
            Date, Decimal, Float, Integer, Interval, Null, Text, Time, Timestamp, TimestampTz,
        };
        if operand.data_type == *target {
            return keep_operand_type(operand);
        }
        if *target == JSONB
            || operand.data_type == JSONB
            || target.is_string() && is_json_column(&operand.data_type)
        {
            return self.convert_jsonb(operand, target);
        }
        if let Expr::Placeholder(placeholder) = &operand.expr {
            self.record_parameter_type(placeholder, target)?;
        }
        if operand.data_type.is_null() && operand.is_literal_or_parameter()
            || operand.expr.as_literal().is_some_and(ScalarValue::is_null)
        {
            return Ok(lit(ScalarValue::try_from(target)?));
        }
        let wide_text =
            get_wide_text(&operand.expr).filter(|_| target.is_floating() || target.is_string());
        if let Some(text) = operand.get_text().or(wide_text) {
            return self.parse_literal(text, target);
        }
        let categories = (operand.get_category(), Category::from_type(target));
        let Operand { expr, data_type } = operand;
        let expr = cast_if_needed(expr, &data_type, &normalize_type(&data_type));
        let (source, zone) = (normalize_type(&data_type), self.get_zone_literal());
        match categories {
            (Decimal, Integer) => Ok(cast(cast(expr, create_decimal_type(0)), target.clone())),
            (Float, Integer) => {
                let value = cast_if_needed(expr, &source, &DataType::Float64);
                Ok(cast(numeric::ROUND_TO_EVEN.call([value], &DataType::Float64)?, target.clone()))
            }
            (Float, Decimal) => {
                let digit_count =
                    if source == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
                let value = cast_if_needed(expr, &source, &DataType::Float64);
                let arguments = [select_policy(target), value, lit(digit_count.to_string())];
                decimal::FROM_FLOAT.call(arguments, target)
            }
            (Text, Decimal) if *target == create_decimal_type(BIGINT_SCALE) => {
                decimal::FROM_TEXT.call([select_policy(target), expr], target)
            }
            (Decimal, Text) if is_inexact_type(&source) && !has_declared_scale(&expr) => {
                Ok(cast_if_needed(decimal::FORMAT_INEXACT.call([expr], &TEXT)?, &TEXT, target))
            }
            (Float, Float) if source == DataType::Float64 && *target == DataType::Float32 => {
                floats::NARROW.call([expr], target)
            }
            // Parsing the digits gives the nearest float, which dividing by the scale may miss.
            (Decimal, Float) if expr.as_literal().is_some() => {
                Ok(cast(cast(expr, TEXT), target.clone()))
            }
            (Float | Date | Time | Timestamp | TimestampTz | Interval, Text) => {
                Ok(cast_if_needed(text::FORMAT.call([expr, zone], &TEXT)?, &TEXT, target))
            }
            (Text, Date | Time | Timestamp | TimestampTz | Interval) => {
                text::PARSE.call([expr, zone], target)
            }
            (Date | Timestamp, TimestampTz) => {
                datetime::FROM_LOCAL.call([cast_if_needed(expr, &source, &TIMESTAMP), zone], target)
            }
            (TimestampTz, Date | Timestamp | Time) => Ok(cast_if_needed(
                datetime::TO_LOCAL.call([expr, zone], &TIMESTAMP)?,
                &TIMESTAMP,
                target,
            )),
            (Time, Interval) => self.convert_to_interval(Operand { expr, data_type: source }),
            (Text, Float) => floats::PARSE.call([expr], target),
            (Text, _) if target.is_binary() => bytes::PARSE.call([expr], target),
            (_, Text) if source.is_binary() => {
                Ok(cast_if_needed(bytes::FORMAT.call([expr], &TEXT)?, &TEXT, target))
            }
            (_, Text) if matches!(source, DataType::Struct(_)) && self.dialect.is_none() => {
                Ok(cast(self.format_row(Operand { expr, data_type: source })?, target.clone()))
            }
            (Text, Integer | Decimal) => {
                Ok(cast(call_builtin("btrim", vec![expr]), target.clone()))
            }
            (Null, _) => Ok(cast(expr, target.clone())),
            (from, to) if is_forbidden_cast(from, to, &source, target) => {
                let message =
                    format!("cannot cast type {} to {}", format_type(&source), format_type(target));
                Err(wrap_error(ErrorKind::InvalidQuery, message))
            }
            _ => match (&source, target) {
                (DataType::List(from), DataType::List(to))
                    if from.data_type() != to.data_type() =>
                {
                    self.convert_array(Operand { expr, data_type: source }, to.data_type())
                }
                (DataType::Struct(_), DataType::Struct(fields)) => {
                    self.convert_struct(Operand { expr, data_type: source }, fields)
                }
                _ => check_field_names(&source, target)
                    .map(|()| cast_if_needed(expr, &source, target)),
            },
        }
    }

    /// Converts each element of `array` as a value of its type would be converted.
    fn convert_array(&self, array: Operand, element_type: &DataType) -> Result<Expr> {
        let target = DataType::new_list(element_type.clone(), true);
        let DataType::List(field) = &array.data_type else { return Ok(cast(array.expr, target)) };
        match array.expr {
            Expr::ScalarFunction(call) if call.name() == "make_array" && !call.args.is_empty() => {
                let create_operand = |expr| Operand { expr, data_type: field.data_type().clone() };
                let elements =
                    call.args.into_iter().map(|it| self.convert(create_operand(it), element_type));
                Ok(call_builtin("make_array", elements.try_collect()?))
            }
            expr if Category::from_type(field.data_type()) == Category::Text
                && element_type.is_numeric()
                && *element_type != create_decimal_type(BIGINT_SCALE) =>
            {
                Ok(cast(expr, target))
            }
            // The text of a row is no chain of kernels.
            _ if matches!(field.data_type(), DataType::Struct(_))
                && element_type.is_string()
                && !is_json_column(field.data_type()) =>
            {
                Err(wrap_error(
                    ErrorKind::Unsupported,
                    "a cast of record[] to text[] is not supported",
                ))
            }
            expr => {
                let element =
                    Operand { expr: ident("element"), data_type: field.data_type().clone() };
                Ok(cast(lift_conversion(self.convert(element, element_type)?, expr)?, target))
            }
        }
    }

    fn parse_literal(&self, text: &str, target: &DataType) -> Result<Expr> {
        self.parse_value(text, target).map(lit)
    }

    pub(crate) fn parse_value(&self, text: &str, target: &DataType) -> Result<ScalarValue> {
        let category = Category::from_type(target);
        if let DataType::List(field) = target {
            let elements = text::parse_array(text)?.into_iter().map(|element| match element {
                Some(text) => self.parse_value(&text, field.data_type()),
                None => ScalarValue::try_from(field.data_type()),
            });
            let elements: Vec<_> = elements.try_collect()?;
            Ok(ScalarValue::List(ScalarValue::new_list_nullable(&elements, field.data_type())))
        } else if category == Category::TimestampTz {
            let micros = text::parse_timestamp(text, Some(&self.zone))?;
            Ok(ScalarValue::TimestampMicrosecond(Some(micros), Some("UTC".into())))
        } else if category == Category::Interval {
            Ok(ScalarValue::IntervalMonthDayNano(Some(parse_interval(text)?)))
        } else if category == Category::Float {
            ScalarValue::from(floats::parse_float(text, target)?).cast_to(target)
        } else if target.is_binary() {
            ScalarValue::Binary(Some(bytes::parse_bytes(text, target)?)).cast_to(target)
        } else if *target == TIME {
            Ok(ScalarValue::Time64Microsecond(Some(text::parse_time_of_day(text)?)))
        } else if *target == DataType::Date32 {
            Ok(ScalarValue::Date32(Some(text::parse_days(text)?)))
        } else if category.is_datetime() {
            ScalarValue::TimestampMicrosecond(Some(text::parse_timestamp(text, None)?), None)
                .cast_to(target)
        } else {
            ScalarValue::from(if category.is_number() { text.trim() } else { text }).cast_to(target)
        }
    }

    /// Converts to a decimal whose scale suits `operand`.
    pub(super) fn convert_to_decimal(&self, operand: Operand) -> Result<Operand> {
        let literal = match operand.expr.as_literal() {
            Some(value) if operand.data_type.is_integer() || operand.is_untyped() => {
                numeric::parse_decimal(&value.to_string())
            }
            _ => None,
        };
        if let Some((digits, precision, scale)) = literal {
            return Ok(Operand::from_value(ScalarValue::Decimal128(
                Some(digits),
                precision,
                scale,
            )));
        }
        let target = match operand.data_type {
            DataType::Decimal128(..) => return Ok(operand),
            DataType::Int8 | DataType::Int16 | DataType::Int32 => DataType::Decimal128(10, 0),
            _ if operand.data_type.is_integer() => DataType::Decimal128(19, 0),
            _ => create_decimal_type(BIGINT_SCALE),
        };
        self.convert_operand(operand, target)
    }

    pub(super) fn convert_operand(&self, operand: Operand, data_type: DataType) -> Result<Operand> {
        Ok(Operand { expr: self.convert(operand, &data_type)?, data_type })
    }

    pub(super) fn convert_to_text(&self, operand: Operand) -> Result<Expr> {
        if operand.get_category() == Category::Text && operand.data_type != TRINO_JSON {
            return keep_operand_type(operand);
        }
        self.convert(operand, &DataType::Utf8)
    }

    /// A boolean is printed as `t` or `f`, although its cast to text is `true` or `false`.
    pub(super) fn convert_to_output_text(&self, operand: Operand) -> Result<Expr> {
        match operand.data_type {
            DataType::Boolean => text::FORMAT.call([operand.expr, lit("UTC")], &TEXT),
            _ => self.convert_to_text(operand),
        }
    }

    /// Applies [`Self::convert_to_output_text`] to each element of `array`.
    pub(super) fn convert_to_output_texts(&self, array: Operand) -> Result<Operand> {
        match &array.data_type {
            DataType::List(field) if !field.data_type().is_nested() => {
                let element =
                    Operand { expr: ident("element"), data_type: field.data_type().clone() };
                let expr = lift_conversion(self.convert_to_output_text(element)?, array.expr)?;
                Ok(Operand { expr, data_type: DataType::new_list(TEXT, true) })
            }
            _ => Ok(array),
        }
    }

    /// Binds `||`, which joins arrays, bytes or text.
    pub(super) fn bind_concatenation(&self, left: Operand, right: Operand) -> Result<Expr> {
        let is_text = |it: &Operand| it.get_category() == Category::Text && !it.is_unknown();
        let operands = [&left, &right];
        let is_row = |it: &&Operand| matches!(it.data_type, DataType::Struct(_));
        let joins_row_text =
            operands.iter().any(is_row) && operands.iter().any(|it| it.data_type.is_string());
        if operands.iter().any(|it| it.data_type.is_nested()) && !joins_row_text {
            // PostgreSQL reads a string literal as an array here, and DataFusion as an element.
            let has_text = is_text(&left) || is_text(&right);
            let (left, right) =
                if has_text { (left, right) } else { self.convert_alike(left, right)? };
            let name = match list_ndims(&left.data_type).cmp(&list_ndims(&right.data_type)) {
                Ordering::Less => "array_prepend",
                Ordering::Equal => "array_concat",
                Ordering::Greater => "array_append",
            };
            Ok(call_builtin(name, self.unify_elements(vec![left, right])?))
        } else if self.concatenates_jsonb(operands) && !operands.into_iter().any(is_text) {
            self.bind_jsonb_concatenation([left, right])
        } else if operands.into_iter().any(Operand::is_bytea) && !operands.into_iter().any(is_text)
        {
            let bytea = DataType::Binary;
            strings::CONCATENATE
                .call([self.convert(left, &bytea)?, self.convert(right, &bytea)?], &bytea)
        } else {
            strings::CONCATENATE
                .call([self.convert_to_text(left)?, self.convert_to_text(right)?], &TEXT)
        }
    }

    /// Converts a date, or text, to `timestamptz`, which PostgreSQL's functions prefer.
    pub(super) fn convert_to_timestamp(&self, function: &str, operand: Operand) -> Result<Operand> {
        match operand.get_category() {
            Category::Timestamp => self.convert_operand(operand, TIMESTAMP),
            category if category.is_datetime() || operand.is_untyped() => {
                self.convert_operand(operand, create_timestamptz_type())
            }
            _ => Err(create_signature_error(function, [&operand])),
        }
    }

    /// Converts the alternatives of one value, as of `CASE` or `UNION`, to their common type.
    pub(super) fn unify(&self, operands: Vec<Operand>) -> Result<Vec<Expr>> {
        if self.are_plain_json(&operands) {
            return operands.into_iter().map(|it| self.convert_to_json(it)).collect();
        } else if prefers_real(&operands) {
            return operands.into_iter().map(|it| self.convert(it, &DataType::Float32)).collect();
        }
        self.unify_operands(operands)
    }

    /// Converts an operator's operands to their common type. If there is none, DataFusion reports it.
    pub(super) fn unify_operands(&self, mut operands: Vec<Operand>) -> Result<Vec<Expr>> {
        self.refuse_text_with_number(&operands, ErrorKind::TypeMismatch)?;
        self.keep_literal_scales(&mut operands)?;
        match find_common_type(&operands) {
            Some(common) => {
                operands.into_iter().map(|operand| self.convert(operand, &common)).collect()
            }
            None => {
                self.record_text_parameters(&operands)?;
                Ok(operands.into_iter().map(|operand| operand.expr).collect())
            }
        }
    }

    pub(super) fn bind_case(&self, case: Case, schema: &DFSchema) -> Result<Expr> {
        let (mut conditions, mut results): (Vec<_>, Vec<_>) = case
            .when_then_expr
            .into_iter()
            .map(|(condition, result)| (*condition, *result))
            .unzip();
        let mut subject = None;
        if let Some(expr) = case.expr {
            conditions.push(*expr);
            conditions = self.unify_for_comparison(Operand::from_list(conditions, schema)?)?;
            normalize_keys(&mut conditions, schema)?;
            subject = conditions.pop().map(Box::new);
        }
        results.extend(case.else_expr.map(|expr| *expr));
        let results = Operand::from_list(results, schema)?;
        let uuid_field = find_uuid_field(&results, schema);
        let mut results = self.unify(results)?.into_iter().map(Box::new);
        let branches = conditions.into_iter().map(Box::new).zip(&mut results).collect();
        Ok(restore_uuid_type(Expr::Case(Case::new(subject, branches, results.next())), uuid_field))
    }
}

/// Returns the field of a value that is one of `alternatives`, if their common type is `uuid`.
pub(super) fn find_uuid_field(alternatives: &[Operand], schema: &DFSchema) -> Option<FieldRef> {
    if !alternatives.iter().all(|it| it.data_type == bytes::UUID || it.is_untyped()) {
        return None;
    }
    let mut fields = alternatives.iter().filter_map(|it| Some(it.expr.to_field(schema).ok()?.1));
    let mut metadata = fields.find(|it| it.extension_type_name().is_some())?.metadata().clone();
    metadata.remove(FIELD_ID_KEY);
    Some(Field::new("", bytes::UUID, true).with_metadata(metadata).into())
}

/// Only the field tells `uuid` from other bytes, and DataFusion's conditional expressions drop it.
pub(super) fn restore_uuid_type(expr: Expr, uuid_field: Option<FieldRef>) -> Expr {
    match uuid_field {
        Some(field) => Expr::Cast(Cast { expr: Box::new(expr), field }),
        None => expr,
    }
}

/// Returns whether clients see a table's column of `data_type` as `json`. Its fields have field IDs.
fn is_json_column(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().all(|field| !field.metadata().is_empty()),
        DataType::List(element) => is_json_column(element.data_type()),
        _ => matches!(data_type, DataType::Map(..)),
    }
}

/// A cast of Trino's JSON applies to a string without its quotes, and to NULL for `null`.
pub(super) fn unquote_json(operand: Operand) -> Result<Operand> {
    if operand.data_type != TRINO_JSON || operand.is_literal_or_parameter() {
        return Ok(operand);
    }
    Ok(Operand { expr: json::UNQUOTE.call([operand.expr], &TEXT)?, data_type: TEXT })
}

/// DataFusion drops a cast to a decimal from a comparison with a constant, even if `source` has more
/// integer digits than `target`. It does not look into a kernel.
pub(super) fn conceal_narrowing_cast(
    expr: Expr,
    source: &DataType,
    target: &DataType,
) -> Result<Expr> {
    let count_integer_digits = |data_type: &DataType| match *data_type {
        DataType::Decimal128(precision, scale) => Some(precision as i8 - scale),
        DataType::Int8 | DataType::Int16 => Some(5),
        DataType::Int32 => Some(10),
        _ => data_type.is_integer().then_some(19),
    };
    if target.is_decimal()
        && count_integer_digits(source) > count_integer_digits(target)
        && !is_constant(&expr)
    {
        return IDENTITY.call([expr], target);
    }
    Ok(expr)
}

/// Returns the underflow policy of a cast. One that names a scale asks for rounding.
fn select_policy(target: &DataType) -> Expr {
    let has_scale = *target != create_decimal_type(BIGINT_SCALE);
    lit(if has_scale { decimal::ALLOW_UNDERFLOW } else { decimal::REFUSE_UNDERFLOW })
}

/// Applies `conversion`, a chain of casts and kernels around one column, to the elements of `array`.
pub(super) fn lift_conversion(conversion: Expr, array: Expr) -> Result<Expr> {
    let create_list_type = |element_type| DataType::new_list(element_type, true);
    match conversion {
        Expr::Cast(step) => Ok(cast(
            lift_conversion(*step.expr, array)?,
            create_list_type(step.field.data_type().clone()),
        )),
        Expr::ScalarFunction(ScalarFunction { func, mut args }) => {
            let element_type = args.pop().unwrap_or_default().get_type(&DFSchema::empty())?;
            let index = args.iter().position(|it| it.as_literal().is_none()).unwrap_or(0);
            args[index] = lift_conversion(std::mem::take(&mut args[index]), array)?;
            args.push(lit(func.name()));
            lists::MAP_ELEMENTS.call(args, &create_list_type(element_type))
        }
        _ => Ok(array),
    }
}

/// DataFusion identifies an aggregate or a group key by its name, and leaves casts out of names.
pub(super) fn name_cast(expr: Expr, target: &DataType) -> Expr {
    match expr {
        Expr::Cast(_) | Expr::TryCast(_) | Expr::ScalarFunction(_) if !is_constant(&expr) => {
            let name = format!("{}::{target}", expr.schema_name());
            expr.alias(name)
        }
        _ => protect_bigint(expr),
    }
}

/// Keeps a `bigint` value from being taken for an integer literal, which [`Operand::new`] narrows.
pub(super) fn protect_bigint(expr: Expr) -> Expr {
    match expr {
        Expr::Literal(ScalarValue::Int64(_), _) => cast(expr, DataType::Int64),
        _ => expr,
    }
}

fn cast_if_needed(expr: Expr, source: &DataType, target: &DataType) -> Expr {
    match expr.as_literal().map(|value| value.cast_to(target)) {
        _ if source == target => expr,
        Some(Ok(value)) => lit(value),
        _ => cast(expr, target.clone()),
    }
}

/// Arrow would reinterpret or wrap these, where PostgreSQL has no cast or parses the text.
fn is_forbidden_cast(from: Category, to: Category, source: &DataType, target: &DataType) -> bool {
    let is_temporal =
        |category: Category| (Category::Date..=Category::Interval).contains(&category);
    from.is_number() && is_temporal(to)
        || is_temporal(from) && to.is_number()
        || source.is_binary() != target.is_binary()
        || source.is_nested() != target.is_nested()
}
