//! `numeric` with a scale for each value, as in PostgreSQL.
//!
//! `numeric` has two representations: a `Decimal128` where all values have one scale, and otherwise
//! [`NUMERIC`]. The kernels read both, and write the one that their return type names. They compute
//! in 128 bits, then in 256, and allocate only for a row that overflows those.

mod aggregates;
mod arithmetic;
mod conversions;
mod digits;
mod encoding;
mod export;
mod powers;
mod rows;
#[cfg(test)]
mod tests;
mod value;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, ListArray};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Int32Type, i256};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use shoal_core::ErrorKind;

pub(crate) use self::aggregates::create_aggregates;
pub use self::aggregates::{AGGREGATE_PREFIX, VARIANCE_FROM_SUMS, find_decimal_subtraction};
pub use self::arithmetic::{
    ABSOLUTE_VALUE, ADD, CEILING, CHECK_MAGNITUDE, CONVERT, DIVIDE, DIVIDE_TO_INTEGER, FLOOR,
    FROM_FIXED, GCD, LCM, MULTIPLY, NEGATE, REMAINDER, ROUND, SIGN, SUBTRACT, TRUNCATE,
    WIDTH_BUCKET,
};
pub use self::conversions::{
    FROM_FLOAT, FROM_TEXT, TO_FLOAT, TO_TEXT, format_values, narrow_constant, parse_constant,
};
use self::encoding::{MAX_DIGIT_COUNT, MAX_SCALE, canonicalize_bits};
pub use self::export::{
    ARROW_SCALE_KEY, CHECK_SCALE, DEFAULT_ARROW_SCALE, export_field, export_values,
    get_arrow_scale, visit_digits,
};
pub use self::powers::{EXPONENTIAL, FACTORIAL, LOGARITHM, NATURAL_LOGARITHM, POWER, SQUARE_ROOT};
use self::rows::DecimalColumn;
use crate::Kernel;
use crate::error::wrap_error;

/// The type of a `numeric` that has up to 69 significant digits and a scale for each value.
///
/// Its bits are opaque, so Arrow's casts and arithmetic must not get it. They sort as the numbers
/// do, with the scale as a tie-break. No table column has a negative scale, so the type is
/// unambiguous, and as a primitive type it has the fast paths of sorts, joins and extrema.
pub const NUMERIC: DataType = DataType::Decimal256(DECIMAL256_MAX_PRECISION, TAG_SCALE);

const TAG_SCALE: i8 = -50;

/// `(NUMERIC) -> NUMERIC`: removes trailing zeros, which makes equal numbers identical.
pub const TRIM_SCALE: Kernel = Kernel::new_null_preserving("pg.trim_scale", |arguments| {
    Ok(trim_scales(&arguments.get_primitives(0)?))
});
/// `(NUMERIC[], NUMERIC) -> NUMERIC[]`: makes the elements that equal the second argument identical to it.
pub const MATCH_SCALES: Kernel = Kernel::new("pg.match_scales", |arguments| {
    let (field, offsets, elements, nulls) = arguments.get_lists(0)?.into_parts();
    let (elements, targets) =
        (elements.as_primitive::<Decimal256Type>(), arguments.get_primitives::<Decimal256Type>(1)?);
    let targets = targets
        .iter()
        .zip(offsets.lengths())
        .flat_map(|(it, length)| std::iter::repeat_n(it, length));
    let matched = elements.values().iter().zip(targets).map(|(&element, target)| {
        target.filter(|it| canonicalize_bits(*it) == canonicalize_bits(element)).unwrap_or(element)
    });
    let matched =
        Decimal256Array::new(matched.collect(), elements.nulls().cloned()).with_data_type(NUMERIC);
    Ok(Arc::new(ListArray::try_new(field, offsets, Arc::new(matched), nulls)?))
});
/// `(integer, integer) -> integer`: the scale of a sum. Unlike `greatest`, it propagates NULL.
pub const GREATER_SCALE: Kernel = Kernel::new_null_preserving("pg.greater_scale", |arguments| {
    arguments.map_pairs::<Int32Type, Int32Type, Int32Type>(|left, right| Ok(left.max(right)))
});

pub(crate) const KERNELS: &[Kernel] = &[
    ABSOLUTE_VALUE,
    ADD,
    CEILING,
    CHECK_MAGNITUDE,
    CONVERT,
    DIVIDE,
    DIVIDE_TO_INTEGER,
    EXPONENTIAL,
    FACTORIAL,
    FLOOR,
    FROM_FIXED,
    FROM_FLOAT,
    FROM_TEXT,
    GCD,
    GREATER_SCALE,
    LCM,
    LOGARITHM,
    MATCH_SCALES,
    MULTIPLY,
    NATURAL_LOGARITHM,
    NEGATE,
    POWER,
    REMAINDER,
    ROUND,
    SIGN,
    SQUARE_ROOT,
    SUBTRACT,
    TO_FLOAT,
    TO_TEXT,
    TRIM_SCALE,
    TRUNCATE,
    VARIANCE_FROM_SUMS,
    WIDTH_BUCKET,
];

/// Returns whether `data_type` is [`NUMERIC`] or has a part of that type.
pub fn contains_numeric(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field) | DataType::Map(field, _) => contains_numeric(field.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| contains_numeric(field.data_type())),
        _ => *data_type == NUMERIC,
    }
}

/// Evaluates [`TRIM_SCALE`].
pub(crate) fn trim_scales(values: &Decimal256Array) -> ArrayRef {
    Arc::new(values.unary::<_, Decimal256Type>(canonicalize_bits).with_data_type(NUMERIC))
}

/// Returns the text of the number at `row`, rounded to `scale`.
pub(crate) fn format_rounded(values: &dyn Array, row: usize, scale: usize) -> Result<String> {
    let (column, scale) = (DecimalColumn::new(values)?, scale as i32);
    if let Some(value) = column.get_value::<i128>(row).and_then(|it| it.round_to(scale)) {
        return Ok(value.to_string());
    }
    let value = column.get_big_value(row)?.round_to(scale);
    Ok(value.ok_or_else(|| create_overflow_error(&NUMERIC))?.to_string())
}

fn create_scalar(bits: Option<i256>) -> ScalarValue {
    ScalarValue::Decimal256(bits, DECIMAL256_MAX_PRECISION, TAG_SCALE)
}

fn create_overflow_error(data_type: &DataType) -> DataFusionError {
    let limit = match data_type {
        DataType::Decimal128(precision, scale) => format!("numeric({precision}, {scale})"),
        _ => format!(
            "{MAX_DIGIT_COUNT} significant digits, and {MAX_SCALE} on each side of the decimal point"
        ),
    };
    wrap_error(
        ErrorKind::NumericOverflow,
        format!("numeric overflow: a value does not fit in {limit}"),
    )
}
