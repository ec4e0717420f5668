//! Conversions of a value to a given type.

use arrow::datatypes::{DataType, Fields};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, cast, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::{IDENTITY, bytes, datetime, floats, numeric, text};

use super::arrays::map_elements;
use super::numeric::NUMERIC;
use super::rows::check_field_names;
use super::{
    Bound, Kind, SqlType, TEXT, TIMESTAMP, Typer, call_builtin, call_kernel, create_list_type,
    create_signature_error, is_constant, is_stored,
};

impl Typer {
    /// Binds `CAST(value AS target)`.
    pub(crate) fn bind_cast(&self, value: Bound, target: &SqlType) -> Result<Bound> {
        let (value, target) = (self.unquote_json(value)?, &target.data_type);
        let source = value.get_type().clone();
        conceal_narrowing_cast(self.convert_operand(value, target.clone())?, &source)
    }

    pub(crate) fn convert_operand(&self, value: Bound, target: DataType) -> Result<Bound> {
        Ok(Bound::new(self.convert(value, &target)?, target))
    }

    /// Converts `value` to exactly `target`, as a cast does. A literal stays a literal where it can.
    pub(crate) fn convert(&self, value: Bound, target: &DataType) -> Result<Expr> {
        use Kind::*;
        let value = value.trim_char()?;
        if value.get_type() == target {
            return Ok(value.expr);
        }
        if let Expr::Placeholder(placeholder) = &value.expr {
            self.record_parameter_type(placeholder, target)?;
            return ScalarValue::try_from(target).map(lit);
        } else if value.expr.as_literal().is_some_and(ScalarValue::is_null) {
            return ScalarValue::try_from(target).map(lit);
        } else if value.get_type().is_null() {
            return Ok(cast(value.expr, target.clone()));
        } else if let Some(converted) = self.convert_in_dialect(&value, target) {
            return converted;
        }
        let (source, zone) = (value.sql_type.normalize(), self.get_zone_literal());
        let value = if source.data_type == *value.get_type() {
            value
        } else {
            value.cast_to(&source.data_type)
        };
        let converted = match (source.kind, Kind::from_type(target)) {
            (Jsonb, _) | (_, Json | Jsonb) => return self.convert_json(value, target),
            (_, Text) if is_reported_as_json(&source) => return self.convert_json(value, target),
            (Json, _) => return self.convert_json(value, target),
            (from, to) if is_forbidden_cast(from, to) => {
                let message =
                    format!("cannot cast type {source} to {}", SqlType::new(target.clone()));
                return Err(wrap_error(ErrorKind::InvalidQuery, message));
            }
            (Decimal | Numeric, _) | (_, Decimal | Numeric) => {
                return self.convert_numeric(value, &SqlType::new(target.clone()));
            }
            _ if let Some(text) = self.get_literal_text(&value) => {
                return self.parse_value(text, target).map(lit);
            }
            (Text, Array | Map | Row | Struct) => {
                let message = format!("cannot cast type text to {}", SqlType::new(target.clone()));
                return Err(wrap_error(ErrorKind::InvalidQuery, message));
            }
            (Float, Integer) => {
                let value = value.cast_to(&DataType::Float64);
                call_kernel(numeric::ROUND_TO_EVEN, [value.expr], &DataType::Float64)?
            }
            (Float, Float) if source == SqlType::DOUBLE => {
                call_kernel(floats::NARROW, [value.expr], target)?
            }
            (from, Text) if from == Float || from.is_temporal() => {
                call_kernel(text::FORMAT, [value.expr, zone], &TEXT)?
            }
            (Text, to) if to.is_temporal() => call_kernel(text::PARSE, [value.expr, zone], target)?,
            (Date | Timestamp, TimestampTz) => {
                call_kernel(datetime::FROM_LOCAL, [value.cast_to(&TIMESTAMP).expr, zone], target)?
            }
            (TimestampTz, Date | Timestamp | Time) => {
                call_kernel(datetime::TO_LOCAL, [value.expr, zone], &TIMESTAMP)?
            }
            (Time, Interval) => self.measure_time(value)?,
            (Text, Float) => call_kernel(floats::PARSE, [value.expr], target)?,
            (Text, Bytea | Uuid) => call_kernel(bytes::PARSE, [value.expr], target)?,
            (Bytea | Uuid, Text) => call_kernel(bytes::FORMAT, [value.expr], &TEXT)?,
            (Text, Integer) => value.map_expr(|text| call_builtin("btrim", vec![text])),
            (Row, Text) => self.format_row(value)?,
            (Array, Array) => self.convert_array(value, target)?,
            (Row | Struct, _) if let DataType::Struct(fields) = target => {
                self.convert_row(value, fields)?
            }
            _ => check_field_names(&source.data_type, target).map(|()| value)?,
        };
        Ok(converted.cast_to(target).expr)
    }

    /// Converts each element of `array` as a value of its type would be converted.
    fn convert_array(&self, array: Bound, target: &DataType) -> Result<Bound> {
        let (Some(source), DataType::List(field)) = (array.sql_type.get_element_type(), target)
        else {
            return Ok(array);
        };
        let element_type = field.data_type();
        match &array.expr {
            _ if source.data_type == *element_type => Ok(array),
            Expr::ScalarFunction(call) if call.name() == "make_array" && !call.args.is_empty() => {
                let elements = call.args.iter().map(|element| {
                    self.convert(
                        Bound { expr: element.clone(), sql_type: source.clone() },
                        element_type,
                    )
                });
                let expr = call_builtin("make_array", elements.try_collect()?);
                Ok(Bound::new(expr, create_list_type(element_type.clone())))
            }
            // The cast of one text is no chain of kernels, because it trims the text.
            _ if source.kind == Kind::Text && element_type.is_integer() => Ok(array),
            // The cast of one row may construct another row, which is no chain of kernels either.
            _ if matches!(source.kind, Kind::Row | Kind::Struct)
                && has_arrow_cast(&source.data_type, element_type) =>
            {
                Ok(array)
            }
            _ => map_elements(array, |element| self.convert_operand(element, element_type.clone())),
        }
    }

    /// Binds a cast to `numeric[]` without a precision.
    pub(super) fn convert_to_decimals(&self, array: Bound) -> Result<Bound> {
        let elements =
            match (array.sql_type.get_element_type(), self.list_constant_elements(&array)?) {
                (Some(sql_type), _) if sql_type.kind.is_number() => {
                    vec![Bound::create_element(sql_type)]
                }
                (_, elements) => elements.unwrap_or_default(),
            };
        let is_known = |it: &Bound| it.expr.as_literal().is_none_or(|value| !value.is_null());
        let elements: Vec<_> = elements
            .into_iter()
            .filter(is_known)
            .map(|it| self.convert_to_decimal(it))
            .try_collect()?;
        let element_type = match elements.is_empty() {
            true => NUMERIC,
            false => self.find_common_type(&elements.iter().collect_vec(), "an array")?.data_type,
        };
        self.convert_operand(array, create_list_type(element_type))
    }

    /// Converts the operand `value` of `construct`, unless it is text that needs an explicit cast.
    pub(super) fn convert_implicitly(
        &self,
        construct: &str,
        value: Bound,
        target: &DataType,
    ) -> Result<Expr> {
        if !self.converts_implicitly(&value) {
            return Err(create_signature_error(construct, [&value]));
        }
        self.convert(value, target)
    }

    pub(crate) fn convert_to_text(&self, value: Bound) -> Result<Bound> {
        let target = match value.get_kind() {
            Kind::Text => value.get_type().clone(),
            Kind::Unknown => DataType::Utf8,
            _ => TEXT,
        };
        self.convert_operand(value, target)
    }

    /// Converts `value` to text, unless it has another type. `construct` names its use in errors.
    pub(crate) fn expect_text(&self, construct: &str, value: Bound) -> Result<Expr> {
        match value.is_textual() {
            true => Ok(self.convert_to_text(value)?.expr),
            false => Err(create_signature_error(construct, [&value])),
        }
    }

    /// A boolean is printed as `t` or `f`, although its cast to text is `true` or `false`.
    pub(super) fn convert_to_output_text(&self, value: Bound) -> Result<Bound> {
        match value.get_kind() {
            Kind::Boolean => call_kernel(text::FORMAT, [value.expr, lit("UTC")], &TEXT),
            _ => self.convert_to_text(self.pad_char(value)?),
        }
    }
}

/// Returns whether `source` and `target` have the same structure, field names and kinds of scalars.
fn has_arrow_cast(source: &DataType, target: &DataType) -> bool {
    use DataType::{Binary, BinaryView, List, Map, Struct};
    let match_fields = |sources: &Fields, targets: &Fields, ignores_names: bool| {
        sources.len() == targets.len()
            && sources.iter().zip(targets).all(|(source, target)| {
                (ignores_names || source.name() == target.name())
                    && has_arrow_cast(source.data_type(), target.data_type())
            })
    };
    match (source, target) {
        _ if source == target => true,
        (Binary | BinaryView, Binary | BinaryView) => true,
        (List(source), List(target)) => has_arrow_cast(source.data_type(), target.data_type()),
        (Map(source, _), Map(target, _)) => match (source.data_type(), target.data_type()) {
            (Struct(sources), Struct(targets)) => match_fields(sources, targets, true),
            _ => false,
        },
        _ => match [source, target].map(Kind::from_type) {
            [Kind::Row | Kind::Struct, Kind::Row | Kind::Struct]
                if let (Struct(sources), Struct(targets)) = (source, target) =>
            {
                match_fields(sources, targets, false)
            }
            [from, to] => from == to && from <= Kind::Interval,
        },
    }
}

/// Returns whether the catalog reports a column of `sql_type` as `json`.
fn is_reported_as_json(sql_type: &SqlType) -> bool {
    match &sql_type.data_type {
        DataType::List(element) if element.data_type().is_list() => is_stored(element),
        DataType::List(element) => is_reported_as_json(&SqlType::from_field(element)),
        _ => matches!(sql_type.kind, Kind::Struct | Kind::Map),
    }
}

/// Arrow would reinterpret or wrap these, where PostgreSQL has no cast.
fn is_forbidden_cast(from: Kind, to: Kind) -> bool {
    let is_binary = |kind| matches!(kind, Kind::Bytea | Kind::Uuid);
    match (from, to) {
        (Kind::Array, Kind::Text) => true,
        (Kind::Text, _) | (_, Kind::Text) => false,
        _ => {
            from.is_temporal() != to.is_temporal()
                || is_binary(from) != is_binary(to)
                || (from >= Kind::Array) != (to >= Kind::Array)
        }
    }
}

/// DataFusion drops a cast to a decimal from a comparison with a constant, even if `source` has more
/// integer digits than the result `value`. It does not look into a kernel.
pub(super) fn conceal_narrowing_cast(value: Bound, source: &DataType) -> Result<Bound> {
    let count_integer_digits = |data_type: &DataType| match *data_type {
        DataType::Decimal128(precision, scale) => Some(precision as i8 - scale),
        DataType::Int8 | DataType::Int16 => Some(5),
        DataType::Int32 => Some(10),
        _ => data_type.is_integer().then_some(19),
    };
    if value.get_kind() == Kind::Decimal
        && count_integer_digits(source) > count_integer_digits(value.get_type())
        && !is_constant(&value.expr)
    {
        return call_kernel(IDENTITY, [value.expr], &value.sql_type.data_type);
    }
    Ok(value)
}
