//! Casts to the types that a statement names, which may have a length or lack a precision.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, CharacterLength, ExactNumberInfo, TimezoneInfo,
};
use shoal_functions::characters;

use super::arrays::map_elements;
use super::numeric::NUMERIC;
use super::{
    Bound, INTERVAL, JSON, JSONB, Kind, Modifier, SqlType, TEXT, TIME, TIMESTAMP, Typer, UUID,
    call_function, call_kernel, create_list_type, create_timestamptz_type,
    create_unsupported_error,
};

const MAX_NAME_BYTES: u64 = 63;

impl Typer {
    /// Binds `CAST(value AS name)`, or `TRY_CAST` if `is_try`.
    pub(crate) fn bind_named_cast(
        &self,
        value: Bound,
        name: &ast::DataType,
        is_try: bool,
    ) -> Result<Bound> {
        let target = SqlType::new(self.resolve_type_name(name)?);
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
        self.apply_length(value.with_modifier(Modifier::None), name)
    }

    /// Cuts `value` to the length that the text type `name` has.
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
            _ if let Some(name) = get_element_name(name) => map_elements(value, |element| {
                let element = self.apply_length(element, name)?;
                element.refuse_padding().map(|()| element)
            }),
            Name::Varchar(length) | Name::CharVarying(length) | Name::CharacterVarying(length)
                if let Some(length) = get_length(length) =>
            {
                truncate(characters::TRUNCATE, value, length)
            }
            Name::Char(length) | Name::Character(length) => {
                let length = get_length(length).unwrap_or(1);
                let text =
                    call_function("rtrim", vec![truncate(characters::TRUNCATE, value, length)?])?;
                Ok(if self.is_in_catalog_query {
                    text
                } else {
                    text.with_modifier(Modifier::Padded(length))
                })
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
                let (precision, scale) = match *digits {
                    ExactNumberInfo::None => return Ok(NUMERIC),
                    ExactNumberInfo::Precision(precision) => (precision, 0),
                    ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
                };
                if !(1..=DECIMAL128_MAX_PRECISION.into()).contains(&precision)
                    || !(0..=precision as i64).contains(&scale)
                {
                    return Err(create_error());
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
            Name::Time(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => TIME,
            Name::Timestamp(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => TIMESTAMP,
            Name::Timestamp(None | Some(6), _) => create_timestamptz_type(),
            Name::Interval { fields: None, precision: None } => INTERVAL,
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

/// Returns the element type of `name`, if that is an array type.
pub(crate) fn get_element_name(name: &ast::DataType) -> Option<&ast::DataType> {
    match name {
        ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(name, _) | ArrayElemTypeDef::AngleBracket(name),
        ) => Some(name),
        _ => None,
    }
}

fn fold_type_name(name: &ast::ObjectName) -> String {
    name.to_string().to_lowercase().trim_start_matches("pg_catalog.").to_owned()
}
