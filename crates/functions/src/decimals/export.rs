//! Converts [`NUMERIC`] values for clients.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, Field, FieldRef, i256,
};
use datafusion::common::Result;
use itertools::Itertools;
use num_bigint::BigInt;
use shoal_core::ErrorKind;

use super::digits::Digits;
use super::rows::{FixedOutput, Output};
use super::value::{BigDecimal, Decimal};
use super::{NUMERIC, contains_numeric};
use crate::Kernel;
use crate::error::wrap_error;

/// The metadata key of a result column of [`NUMERIC`] values. Its value is the scale of the
/// `Decimal128` that Arrow clients get.
pub const ARROW_SCALE_KEY: &str = "shoal.arrow_scale";
/// The scale without [`ARROW_SCALE_KEY`]. PostgreSQL gives no more to a quotient of 0.0001 or greater.
pub const DEFAULT_ARROW_SCALE: u8 = 20;

/// A value that is rounded for an Arrow client must keep this many.
const MIN_SIGNIFICANT_DIGITS: i32 = 9;

/// `(numeric, literal scale, literal column name) -> numeric`: fails if `scale` would round the value.
pub const CHECK_SCALE: Kernel = Kernel::new("pg.check_scale", |arguments| {
    let max_scale: i16 = arguments.get_literal(1).parse().unwrap_or(i16::MAX);
    let values = arguments.get_array(0)?;
    let mut is_exact = true;
    for bits in values.as_primitive::<Decimal256Type>().iter().flatten() {
        visit_digits(bits, |digits, scale| {
            let excess_count = (scale - max_scale).max(0) as usize;
            is_exact &= digits.bytes().rev().take(excess_count).all(|digit| digit == b'0');
        });
    }
    if is_exact {
        return Ok(values);
    }
    let message = format!(
        "a value of column {:?} has over {max_scale} decimal places, the most that its Iceberg type \
         stores; round the value, or create the column as numeric(p, s)",
        arguments.get_literal(2)
    );
    Err(wrap_error(ErrorKind::NumericOverflow, message))
});

/// Calls `visit` with the unscaled value of `bits` in decimal digits, and with its scale.
pub fn visit_digits(bits: i256, visit: impl FnOnce(&str, i16)) {
    if let Some(value) = Decimal::<i128>::decode_bits(bits) {
        return visit(itoa::Buffer::new().format(value.digits), value.scale as i16);
    }
    let value = BigDecimal::decode_bits(bits).expect("the exponent and the scale are bounded");
    visit(&value.digits.to_string(), value.scale as i16);
}

/// Returns the scale of the `Decimal128` that Arrow clients get for the [`NUMERIC`] `field`.
pub fn get_arrow_scale(field: &Field) -> i8 {
    let scale = field.metadata().get(ARROW_SCALE_KEY).and_then(|it| it.parse().ok());
    scale.unwrap_or(DEFAULT_ARROW_SCALE as i8)
}

/// Replaces each [`NUMERIC`] in `field` with a `Decimal128`.
pub fn export_field(field: &FieldRef) -> FieldRef {
    let mut metadata = field.metadata().clone();
    let data_type = match field.data_type() {
        &NUMERIC => {
            metadata.remove(ARROW_SCALE_KEY);
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, get_arrow_scale(field))
        }
        DataType::List(item) => DataType::List(export_field(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(export_field(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(export_field).collect()),
        _ => return Arc::clone(field),
    };
    Arc::new(Field::clone(field).with_data_type(data_type).with_metadata(metadata))
}

/// Converts `values` to `target`, their type after [`export_field`].
pub fn export_values(values: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    let fields = match target {
        _ if !contains_numeric(values.data_type()) => return Ok(Arc::clone(values)),
        &DataType::Decimal128(precision, scale) => {
            let export = |bits| export_value(bits, FixedOutput(precision, scale));
            let results = values
                .as_primitive::<Decimal256Type>()
                .try_unary::<_, Decimal128Type, _>(export)?;
            return Ok(Arc::new(results.with_data_type(target.clone())));
        }
        DataType::List(field) | DataType::Map(field, _) => std::slice::from_ref(field),
        DataType::Struct(fields) => fields,
        _ => &[],
    };
    let data = values.to_data();
    let children = (data.child_data().iter().zip(fields)).map(|(child, field)| {
        export_values(&make_array(child.clone()), field.data_type()).map(|it| it.to_data())
    });
    let children = children.try_collect()?;
    Ok(make_array(data.into_builder().data_type(target.clone()).child_data(children).build()?))
}

fn export_value(bits: i256, output: FixedOutput) -> Result<i128> {
    round_value::<i128>(bits, output).or_else(|| round_value::<BigInt>(bits, output)).ok_or_else(|| {
        let FixedOutput(precision, scale) = output;
        let message = format!(
            "a numeric value is too large or too small for its Arrow type decimal128({precision}, \
             {scale}); round the column, or cast it to text or float8"
        );
        wrap_error(ErrorKind::NumericOverflow, message)
    })
}

fn round_value<D: Digits>(bits: i256, output: FixedOutput) -> Option<i128> {
    let value = Decimal::<D>::decode_bits(bits)?;
    let digits = output.encode_value(value.clone())?;
    let is_precise = digits.count_digits() >= MIN_SIGNIFICANT_DIGITS
        || value.truncate_to(output.1.into())?.1 == D::ZERO;
    is_precise.then_some(digits)
}
