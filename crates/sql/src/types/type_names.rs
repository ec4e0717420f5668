//! Casts to the types that a statement names, which may have a length or lack a precision.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, CharacterLength, ExactNumberInfo, TimezoneInfo,
};
use shoal_functions::{bits, characters, datetime, interval};

use super::arrays::map_elements;
use super::numeric::NUMERIC;
use super::{
    Bound, CharType, INTERVAL, JSON, JSONB, Kind, Modifier, SqlType, TEXT, TIME, TIMESTAMP, Typer,
    UUID, call_kernel, create_list_type, create_timestamptz_type, create_unsupported_error,
};
use crate::ColumnRule;

const MAX_NAME_BYTES: u64 = 63;
const MAX_NUMERIC_PRECISION: u64 = 1000;
pub(crate) const MAX_TIME_PRECISION: u64 = 6;
const MAX_BIT_COUNT: u64 = 64;

impl Typer {
    /// Binds `CAST(value AS name)`, or `TRY_CAST` if `is_try`.
    pub(crate) fn bind_named_cast(
        &self,
        value: Bound,
        name: &ast::DataType,
        is_try: bool,
    ) -> Result<Bound> {
        let (value, target) = (value.trim_char()?, SqlType::new(self.resolve_type_name(name)?));
        let is_exact = value.get_kind() == Kind::Integer || value.get_kind().is_numeric();
        let value = match target.data_type {
            NUMERIC if is_exact => self.convert_to_decimal(value)?,
            _ if is_try => self.bind_try_cast(value, &target.data_type)?,
            NUMERIC => self.defer_cast_error(value, &NUMERIC, |it| {
                self.convert_to_decimal(self.unquote_json(it)?)
            })?,
            _ if target.data_type == create_list_type(NUMERIC) => {
                self.convert_to_decimals(value)?
            }
            _ => {
                self.defer_cast_error(value, &target.data_type, |it| self.bind_cast(it, &target))?
            }
        };
        let value = self.apply_length(value.with_modifier(Modifier::None), name)?;
        Ok(match ColumnRule::from_type_name(name) {
            Some(ColumnRule::Varchar) => value.with_modifier(Modifier::Varchar),
            _ => value,
        })
    }

    /// Binds `value::bit(length)::name`, the only use of a bit string that needs no type of its own.
    pub(crate) fn bind_cast_through_bits(
        &self,
        value: Bound,
        length: u64,
        name: &ast::DataType,
    ) -> Result<Bound> {
        let target = self.resolve_type_name(name)?;
        if !(1..=MAX_BIT_COUNT).contains(&length)
            || !matches!(target, DataType::Int32 | DataType::Int64 | TEXT)
        {
            return Err(create_unsupported_error(format!("a cast from bit({length}) to {name}")));
        }
        let (kernel, operand) = match value.get_kind() {
            Kind::Integer => (bits::FROM_INTEGER, self.convert(value, &DataType::Int64)?),
            _ => (bits::FROM_TEXT, self.expect_text("a cast to bit", value)?),
        };
        let text = call_kernel(kernel, [operand, lit(length as i32)], &TEXT)?;
        match target {
            TEXT => self.apply_length(text, name),
            _ => call_kernel(bits::TO_INTEGER, [text.expr], &target),
        }
    }

    /// Cuts or rounds `value` to the length or the precision of `name`, which its Arrow type lacks.
    fn apply_length(&self, value: Bound, name: &ast::DataType) -> Result<Bound> {
        use ast::DataType as Name;
        let truncate = |kernel, value: Bound, length: u64| {
            call_kernel(kernel, [value.expr, lit(length.to_string())], &TEXT)
        };
        let get_length = |length: &Option<CharacterLength>| match length {
            Some(CharacterLength::IntegerLength { length, .. }) => Some(*length),
            _ => None,
        };
        match name {
            _ if let Some(name) = get_element_name(name) => {
                map_elements(value, |element| self.apply_length(element, name))
            }
            Name::Varchar(length) | Name::CharVarying(length) | Name::CharacterVarying(length)
                if let Some(length) = get_length(length) =>
            {
                truncate(characters::TRUNCATE, value, length)
            }
            Name::Char(length) | Name::Character(length) => {
                let length = get_length(length).unwrap_or(1);
                let text = truncate(characters::TRUNCATE, value, length)?;
                let text = call_kernel(characters::TRIM_SPACES, [text.expr], &TEXT)?;
                let char_type = CharType {
                    length: Some(length),
                    is_trimmed: true,
                    is_foreign: false,
                    has_typmod: true,
                };
                Ok(text.with_char_type(Some(char_type).filter(|_| !self.is_in_catalog_query)))
            }
            &(Name::Interval { precision: Some(precision @ ..MAX_TIME_PRECISION), .. }
            | Name::Time(Some(precision @ ..MAX_TIME_PRECISION), _)
            | Name::Timestamp(Some(precision @ ..MAX_TIME_PRECISION), _)) => {
                round_fraction(value, precision)
            }
            Name::Numeric(digits) | Name::Decimal(digits) | Name::Dec(digits)
                if let Some((precision, scale)) = get_precision_and_scale(digits)
                    && precision > DECIMAL128_MAX_PRECISION.into() =>
            {
                self.apply_wide_precision(value, precision, scale)
            }
            Name::Custom(name, _) if fold_type_name(name) == "name" => {
                truncate(characters::TRUNCATE_BYTES, value, MAX_NAME_BYTES)
            }
            _ => Ok(value),
        }
    }

    /// Returns the Arrow type of the values of the type `name`.
    pub(crate) fn resolve_type_name(&self, name: &ast::DataType) -> Result<DataType> {
        use TimezoneInfo::WithoutTimeZone;
        use ast::DataType as Name;
        let create_error = || create_unsupported_error(format!("type {name}"));
        Ok(match name {
            _ if let Some(name) = get_element_name(name) => {
                create_list_type(self.resolve_type_name(name)?)
            }
            Name::Boolean | Name::Bool => DataType::Boolean,
            Name::TinyInt(_) => DataType::Int8,
            Name::SmallInt(_) | Name::Int2(_) => DataType::Int16,
            Name::Int(_) | Name::Integer(_) | Name::Int4(_) => DataType::Int32,
            Name::BigInt(_) | Name::Int8(_) => DataType::Int64,
            Name::Real | Name::Float4 | Name::Float(ExactNumberInfo::Precision(..=24)) => {
                DataType::Float32
            }
            Name::Float(_)
            | Name::Float8
            | Name::DoublePrecision
            | Name::Double(ExactNumberInfo::None) => DataType::Float64,
            Name::Numeric(digits) | Name::Decimal(digits) | Name::Dec(digits) => {
                let Some((precision, scale)) = get_precision_and_scale(digits) else {
                    return Ok(NUMERIC);
                };
                if !(1..=MAX_NUMERIC_PRECISION).contains(&precision)
                    || !(0..=precision as i64).contains(&scale)
                {
                    return Err(create_error());
                } else if precision > DECIMAL128_MAX_PRECISION.into() {
                    return Ok(NUMERIC);
                }
                DataType::Decimal128(precision as u8, scale as i8)
            }
            Name::Text
            | Name::String(None)
            | Name::Varchar(_)
            | Name::CharVarying(_)
            | Name::CharacterVarying(_)
            | Name::Char(_)
            | Name::Character(_) => TEXT,
            Name::Bytea => DataType::Binary,
            Name::Uuid => UUID,
            Name::JSON => JSON,
            Name::JSONB => JSONB,
            Name::Date => DataType::Date32,
            Name::Time(_, TimezoneInfo::None | WithoutTimeZone) => TIME,
            Name::Timestamp(_, TimezoneInfo::None | WithoutTimeZone) => TIMESTAMP,
            Name::Timestamp(..) => create_timestamptz_type(),
            Name::Interval { fields: None, .. } => INTERVAL,
            Name::Custom(name, modifiers) if modifiers.is_empty() => match fold_type_name(name)
                .as_str()
            {
                "bpchar" if !self.is_in_catalog_query => {
                    return Err(create_unsupported_error("char(n) where its padding could matter"));
                }
                "text" | "varchar" | "name" | "bpchar" => TEXT,
                "int2" => DataType::Int16,
                "int4" => DataType::Int32,
                "int8" => DataType::Int64,
                "float4" => DataType::Float32,
                "float8" => DataType::Float64,
                "bool" => DataType::Boolean,
                _ => return Err(create_error()),
            },
            _ => return Err(create_error()),
        })
    }
}

/// Rounds an interval, a time or a timestamp to `precision` fractional digits.
pub(super) fn round_fraction(value: Bound, precision: u64) -> Result<Bound> {
    if value.get_kind() == Kind::Interval {
        return call_kernel(
            interval::ROUND_SECONDS,
            [value.expr, lit(precision.to_string())],
            &INTERVAL,
        );
    }
    let unit_micros = lit(10_i64.pow((MAX_TIME_PRECISION - precision) as u32));
    call_kernel(datetime::ROUND_FRACTION, [value.expr, unit_micros], &value.sql_type.data_type)
}

/// Returns the element type of `name`, if that is an array type.
pub(crate) fn get_element_name(name: &ast::DataType) -> Option<&ast::DataType> {
    match name {
        ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(name, _)
            | ArrayElemTypeDef::Qualified(name, _)
            | ArrayElemTypeDef::AngleBracket(name),
        ) => Some(name),
        _ => None,
    }
}

fn get_precision_and_scale(digits: &ExactNumberInfo) -> Option<(u64, i64)> {
    match *digits {
        ExactNumberInfo::None => None,
        ExactNumberInfo::Precision(precision) => Some((precision, 0)),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => Some((precision, scale)),
    }
}

fn fold_type_name(name: &ast::ObjectName) -> String {
    name.to_string().to_lowercase().trim_start_matches("pg_catalog.").to_owned()
}
