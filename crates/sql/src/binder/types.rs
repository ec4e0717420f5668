//! The Arrow types that stand for PostgreSQL's, and how a common type is chosen.

use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Field, IntervalUnit, TimeUnit,
};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable, ident, lit};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo, TimezoneInfo};
use itertools::izip;
use shoal_core::ErrorKind;

use super::joins::qualify_merged_columns;
use super::structs::has_no_names;
use crate::error::wrap_error;
use crate::kernels::bytes::UUID;
use crate::kernels::json::binary::JSONB;

pub(super) const TEXT: DataType = DataType::Utf8View;
/// JSON text from Trino's functions. It has a type of its own because a cast reads it as a scalar.
pub(super) const TRINO_JSON: DataType = DataType::LargeUtf8;
pub(super) const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
pub(super) const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub(super) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// The fractional digits of a decimal whose exact scale is unbounded. PostgreSQL gives no more to a
/// quotient of 0.0001 or greater.
pub(super) const INEXACT_SCALE: i8 = 20;
/// Replaces [`INEXACT_SCALE`] where the integer digits must hold any `bigint`.
pub(super) const BIGINT_SCALE: i8 = 19;

/// An instant is always tagged UTC. The session's zone applies only when it is converted.
pub(super) fn create_timestamptz_type() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

pub(super) fn create_decimal_type(scale: i8) -> DataType {
    DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale)
}

/// Types with the same operators. Among the numbers, and among the dates and timestamps, the
/// lesser category converts implicitly to the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Category {
    Null,
    Text,
    Integer,
    Decimal,
    Float,
    Date,
    Timestamp,
    TimestampTz,
    Time,
    Interval,
    Other,
}

impl Category {
    pub(super) fn from_type(data_type: &DataType) -> Self {
        match data_type {
            DataType::Null => Self::Null,
            DataType::Utf8 | DataType::Utf8View | DataType::LargeUtf8 => Self::Text,
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Timestamp(_, None) => Self::Timestamp,
            DataType::Timestamp(_, Some(_)) => Self::TimestampTz,
            DataType::Time32(_) | DataType::Time64(_) => Self::Time,
            DataType::Interval(_) | DataType::Duration(_) => Self::Interval,
            _ if data_type.is_integer() => Self::Integer,
            _ if data_type.is_decimal() => Self::Decimal,
            _ if data_type.is_floating() => Self::Float,
            _ => Self::Other,
        }
    }

    pub(super) fn is_number(self) -> bool {
        matches!(self, Self::Integer | Self::Decimal | Self::Float)
    }

    pub(super) fn is_datetime(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::TimestampTz)
    }
}

/// An expression and its type.
#[derive(Clone, Debug)]
pub(super) struct Operand {
    pub(super) expr: Expr,
    pub(super) data_type: DataType,
}

impl Operand {
    /// An integer literal is an `integer` if it fits, where DataFusion makes it a `bigint`.
    pub(super) fn new(expr: Expr, schema: &DFSchema) -> Result<Self> {
        let expr = match expr {
            Expr::Literal(ScalarValue::Int64(Some(value)), _) => {
                i32::try_from(value).map_or(expr, lit)
            }
            _ => expr,
        };
        if let Ok(data_type) = expr.get_type(schema) {
            return Ok(Self { data_type, expr });
        }
        let expr = qualify_merged_columns(expr, schema)?;
        Ok(Self { data_type: expr.get_type(schema)?, expr })
    }

    pub(super) fn from_list(exprs: Vec<Expr>, schema: &DFSchema) -> Result<Vec<Self>> {
        exprs.into_iter().map(|expr| Self::new(expr, schema)).collect()
    }

    pub(super) fn from_value(value: ScalarValue) -> Self {
        Self { data_type: value.data_type(), expr: lit(value) }
    }

    /// Returns a stand-in for the elements of an array, which have the type of `field`.
    pub(super) fn from_element(field: &Field) -> Self {
        Self { expr: ident("element"), data_type: field.data_type().clone() }
    }

    pub(super) fn get_category(&self) -> Category {
        Category::from_type(&self.data_type)
    }

    /// Returns whether the context decides the type: NULL, a string literal or an untyped `$n`.
    pub(super) fn is_untyped(&self) -> bool {
        self.data_type.is_null()
            || self.expr.as_literal().is_some_and(|value| value.try_as_str().is_some())
    }

    /// As [`Self::is_untyped`], without the constants that were declared as text. Those convert
    /// implicitly too, but not where PostgreSQL has an operator for text.
    pub(super) fn is_unknown(&self) -> bool {
        self.is_untyped() && matches!(self.data_type, DataType::Null | DataType::Utf8)
    }

    pub(super) fn is_bytea(&self) -> bool {
        self.data_type.is_binary() && ![UUID, JSONB].contains(&self.data_type)
    }

    pub(super) fn is_literal_or_parameter(&self) -> bool {
        matches!(self.expr, Expr::Literal(..) | Expr::Placeholder(_))
    }

    pub(super) fn get_text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }
}

/// Returns the type that all `operands` convert to, or `None` if they have none.
pub(super) fn find_common_type<'a>(
    operands: impl IntoIterator<Item = &'a Operand>,
) -> Option<DataType> {
    let mut types = operands.into_iter().filter(|it| !it.is_untyped()).map(|it| &it.data_type);
    let first = normalize_type(types.next()?);
    types.try_fold(first, |common, next| widen_type(&common, &normalize_type(next)))
}

/// An operator computes `real` and an exact number in `float8`, but a list of both is `real`.
pub(super) fn prefers_real(operands: &[Operand]) -> bool {
    let is_real = |it: &Operand| it.data_type == DataType::Float32;
    let is_exact = |it: &Operand| it.data_type.is_integer() || it.data_type.is_decimal();
    operands.iter().any(is_real)
        && operands.iter().all(|it| is_real(it) || is_exact(it) || it.is_untyped())
}

/// Returns the type of an array of all `operands`.
pub(super) fn find_element_type(operands: &[Operand]) -> Option<DataType> {
    if prefers_real(operands) { Some(DataType::Float32) } else { find_common_type(operands) }
}

fn widen_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let (left_category, right_category) = (Category::from_type(left), Category::from_type(right));
    let greater = if left_category >= right_category { left } else { right };
    if left == right {
        Some(left.clone())
    } else if let (DataType::List(left), DataType::List(right)) = (left, right)
        && ([left, right].iter().all(|it| it.data_type().is_numeric())
            || is_text_with_decimal(left.data_type(), right.data_type()))
    {
        let elements = [left, right].map(|it| Operand::from_element(it));
        Some(DataType::new_list(find_element_type(&elements)?, true))
    } else if let (DataType::List(left), DataType::List(right)) = (left, right)
        && [left, right].iter().all(|it| {
            Category::from_type(it.data_type()).is_datetime() || it.data_type().is_nested()
        })
    {
        Some(DataType::new_list(widen_type(left.data_type(), right.data_type())?, true))
    } else if let (DataType::Struct(left), DataType::Struct(right)) = (left, right)
        && left.len() == right.len()
    {
        let names = if has_no_names(left) { right } else { left };
        let fields = izip!(names, left, right).map(|(named, left, right)| {
            let [left, right] = [left, right].map(|field| normalize_type(field.data_type()));
            Some(Field::new(named.name(), widen_type(&left, &right)?, true))
        });
        fields.collect::<Option<_>>().map(DataType::Struct)
    } else if left_category.is_number() && right_category.is_number() && greater.is_floating() {
        Some(DataType::Float64)
    } else if Category::from_type(greater).is_datetime()
        && [left_category, right_category].iter().all(|it| !it.is_number())
    {
        Some(greater.clone())
    } else if is_text_with_decimal(left, right) {
        // The text converts as in a cast to plain `numeric`, and is not rounded to the other's scale.
        match *greater {
            DataType::Decimal128(precision, scale)
                if precision as i8 - scale + BIGINT_SCALE > DECIMAL128_MAX_PRECISION as i8 =>
            {
                Some(DataType::Decimal256(DECIMAL256_MAX_PRECISION, BIGINT_SCALE))
            }
            _ => comparison_coercion(&create_decimal_type(BIGINT_SCALE), greater),
        }
    } else {
        comparison_coercion(left, right)
    }
}

fn is_text_with_decimal(left: &DataType, right: &DataType) -> bool {
    left.is_string() && right.is_decimal() || left.is_decimal() && right.is_string()
}

/// Maps the types that only DataFusion's own functions return to PostgreSQL's.
pub(super) fn normalize_type(data_type: &DataType) -> DataType {
    match Category::from_type(data_type) {
        Category::Integer if data_type.is_unsigned_integer() => DataType::Int64,
        Category::Date => DataType::Date32,
        Category::Timestamp => TIMESTAMP,
        Category::TimestampTz => create_timestamptz_type(),
        Category::Time => TIME,
        Category::Interval => INTERVAL,
        _ => data_type.clone(),
    }
}

/// Returns the Arrow type for the SQL types that DataFusion lacks or maps differently.
pub(super) fn map_sql_type(sql_type: &ast::DataType) -> Result<Option<DataType>> {
    use ast::DataType as Sql;
    Ok(Some(match sql_type {
        Sql::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            TIMESTAMP
        }
        Sql::Timestamp(None | Some(6), _) => create_timestamptz_type(),
        Sql::Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIME,
        Sql::Float(ExactNumberInfo::Precision(..=24)) => DataType::Float32,
        Sql::Float(_) => DataType::Float64,
        Sql::CharacterVarying(None) | Sql::CharVarying(None) | Sql::JSON => TEXT,
        Sql::Numeric(ExactNumberInfo::None) => create_decimal_type(BIGINT_SCALE),
        // DataFusion would ignore or misread these modifiers.
        Sql::Timestamp(..)
        | Sql::Varchar(Some(_))
        | Sql::CharVarying(Some(_))
        | Sql::CharacterVarying(Some(_))
        | Sql::Char(_)
        | Sql::Character(_)
        | Sql::String(Some(_))
        | Sql::Interval { fields: Some(_), .. }
        | Sql::Interval { precision: Some(_), .. }
        | Sql::Numeric(ExactNumberInfo::PrecisionAndScale(_, ..0))
        | Sql::Decimal(ExactNumberInfo::PrecisionAndScale(_, ..0))
        | Sql::Time(..)
        | Sql::Numeric(
            ExactNumberInfo::Precision(39..) | ExactNumberInfo::PrecisionAndScale(39.., _),
        )
        | Sql::Decimal(
            ExactNumberInfo::Precision(39..) | ExactNumberInfo::PrecisionAndScale(39.., _),
        ) => {
            return Err(wrap_error(
                ErrorKind::Unsupported,
                format!("type {sql_type} is not supported"),
            ));
        }
        Sql::Custom(name, modifiers) if modifiers.is_empty() => {
            match name.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
                "text" | "varchar" | "name" | "bpchar" => TEXT,
                "int2" => DataType::Int16,
                "int4" => DataType::Int32,
                "int8" => DataType::Int64,
                "float4" => DataType::Float32,
                "float8" => DataType::Float64,
                "bool" => DataType::Boolean,
                _ => return Ok(None),
            }
        }
        _ => return Ok(None),
    }))
}

/// Returns PostgreSQL's name for `data_type`, for error messages.
pub(super) fn format_type(data_type: &DataType) -> String {
    let name = match (Category::from_type(data_type), data_type) {
        (Category::Null, _) => "unknown",
        (Category::Text, _) => "text",
        (_, DataType::Int8 | DataType::Int16) => "smallint",
        (_, DataType::Int32) => "integer",
        (Category::Integer, _) => "bigint",
        (Category::Decimal, _) => "numeric",
        (_, DataType::Float32) => "real",
        (Category::Float, _) => "double precision",
        (Category::Date, _) => "date",
        (Category::Timestamp, _) => "timestamp",
        (Category::TimestampTz, _) => "timestamp with time zone",
        (Category::Time, _) => "time",
        (Category::Interval, _) => "interval",
        (_, DataType::Binary | DataType::BinaryView) => "bytea",
        (_, DataType::LargeBinary) => "jsonb",
        (_, DataType::Map(..)) => "map",
        (_, DataType::Struct(_)) => "record",
        (_, DataType::List(element)) => return format!("{}[]", format_type(element.data_type())),
        (Category::Other, _) => return data_type.to_string().to_lowercase(),
    };
    name.to_owned()
}
