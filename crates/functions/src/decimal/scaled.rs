//! Intermediate results that carry a scale of their own, as every `numeric` does in PostgreSQL.
//!
//! Such a value is a `Decimal256` with the digits in its low half and their scale in its high half.
//! The scale of its type is the one that the result would have as a column.

use arrow::array::{Array, ArrayRef, Decimal128Array, Decimal256Array};
use arrow::datatypes::{
    DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, Int32Type, i256,
};
use datafusion::common::Result;

use super::arithmetic::{GROUP_DIGIT_COUNT, LeadingGroup};
use super::{Decimal, Format, TARGET_SIGNIFICANT_DIGITS, map_rows};
use crate::numeric::rescale;
use crate::{Arguments, Kernel, create_range_error};

/// `(literal underflow policy, numeric) -> scaled value`, for a column of casts of floats or text.
pub const TRIM_ZEROS: Kernel = Kernel::new("pg.decimal_trim_zeros", |arguments| {
    map_rows(arguments, |[value], _| Ok(value.trim_zeros(0)))
});
/// As [`TRIM_ZEROS`], for a column that is computed from quotients. A third argument means that each
/// value is one quotient multiplied by that factor.
pub const ESTIMATE_SCALE: Kernel =
    Kernel::new("pg.decimal_estimate_scale", |arguments| match arguments.values {
        [_policy, _value, _factor, _type_marker] => {
            map_rows(arguments, |[value, factor], _| Ok(trim_quotient(value, factor)))
        }
        _ => map_rows(arguments, |[value], _| Ok(trim_rounded_value(value))),
    });

/// `(literal underflow policy, numeric, integer scale) -> scaled value`. It removes only zeros.
pub const SET_SCALE: Kernel = Kernel::new("pg.decimal_set_scale", |arguments| {
    let values = arguments.get_primitives::<Decimal128Type>(1)?;
    let scales = arguments.get_primitives::<Int32Type>(2)?;
    let results = values.iter().zip(&scales).map(|(digits, scale)| {
        let value = digits.map(|digits| Decimal { digits, scale: values.scale().into() });
        Ok(value.map(|it| it.trim_zeros(scale.unwrap_or(it.scale).max(0))))
    });
    collect_scaled_values(arguments, results)
});
/// `(scaled value) -> integer`.
pub const GET_SCALE: Kernel = Kernel::new("pg.get_scale", |arguments| {
    let values = arguments.get_primitives::<Decimal256Type>(0)?;
    arguments.finish(values.unary::<_, Int32Type>(|value| value.to_parts().1 as i32))
});
/// `(numeric, integer scale) -> PACKED_TYPE`: a number that sorts as the first argument, with the
/// scale in its low byte.
pub const PACK_SCALE: Kernel = Kernel::new("pg.pack_scale", |arguments| {
    arguments.map_pairs::<Decimal128Type, Int32Type, Decimal256Type>(|digits, scale| {
        Ok(i256::from_i128(digits) << 8 | i256::from(scale.clamp(0, u8::MAX.into())))
    })
});
/// `(PACKED_TYPE) -> integer`: the scale that [`PACK_SCALE`] was given.
pub const UNPACK_SCALE: Kernel = Kernel::new("pg.unpack_scale", |arguments| {
    let values = arguments.get_primitives::<Decimal256Type>(0)?;
    arguments.finish(values.unary::<_, Int32Type>(|value| (value.to_parts().0 as u8).into()))
});
/// A value with its scale.
pub const PACKED_TYPE: DataType = DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0);

/// PostgreSQL's scale for a quotient from 0.0001 to 1.
const FRACTION_SCALE: i32 = TARGET_SIGNIFICANT_DIGITS + GROUP_DIGIT_COUNT;

/// Returns the type of the scaled values that stand for a column with `column_scale`.
pub fn create_scaled_type(column_scale: i8) -> DataType {
    DataType::Decimal256(DECIMAL256_MAX_PRECISION, column_scale)
}

/// An argument of a kernel.
pub(super) enum DecimalColumn {
    Fixed(Decimal128Array),
    Scaled(Decimal256Array),
}

impl DecimalColumn {
    pub(super) fn from_argument(arguments: &Arguments, index: usize) -> Result<Self> {
        match arguments.values[index].data_type() {
            DataType::Decimal256(..) => arguments.get_primitives(index).map(Self::Scaled),
            _ => arguments.get_primitives(index).map(Self::Fixed),
        }
    }

    pub(super) fn is_valid(&self, row: usize) -> bool {
        match self {
            Self::Fixed(values) => values.is_valid(row),
            Self::Scaled(values) => values.is_valid(row),
        }
    }

    pub(super) fn get_value(&self, row: usize) -> Decimal {
        let (digits, scale) = match self {
            Self::Fixed(values) => (values.value(row), values.scale().into()),
            Self::Scaled(values) => {
                let (low, high) = values.value(row).to_parts();
                (low as i128, high as i32)
            }
        };
        Decimal { digits, scale }
    }
}

pub(super) fn collect_scaled_values(
    arguments: &Arguments,
    results: impl Iterator<Item = Result<Option<Decimal>>>,
) -> Result<ArrayRef> {
    let encode = |Decimal { digits, scale }| {
        let digits = rescale(digits, (-scale).max(0));
        let digits = digits.ok_or_else(|| create_range_error("numeric"))?;
        Ok(i256::from_parts(digits as u128, scale.max(0).into()))
    };
    let values = results.map(|result| result?.map(encode).transpose());
    arguments.finish(values.collect::<Result<Decimal256Array>>()?)
}

/// Rounds `value` to the scale of `format`, for a query that rounds it further. An inexact result
/// does not end in a group of zeros, so that `floor` of 0.99…9 stays 0.
pub(super) fn narrow_extended_value(value: Decimal, format: Format) -> Decimal {
    let excess_count = value.scale - format.max_scale;
    let Some(mut digits) = rescale(value.digits, -excess_count).filter(|_| excess_count > 0) else {
        return value;
    };
    if digits % 10_i128.pow(GROUP_DIGIT_COUNT as u32) == 0 {
        digits += rescale(digits, excess_count).map_or(0, |it| (value.digits - it).signum());
    }
    Decimal { digits, scale: format.max_scale }
}

/// Removes the zeros after the digit at which `value` was rounded. The magnitude of a sum or a product
/// does not decide its scale, so a terminating `value` keeps the scale of its column.
fn trim_rounded_value(value: Decimal) -> Decimal {
    let trimmed = trim_quotient(value, Decimal { digits: 1, scale: 0 });
    if trimmed.digits % 10_i128.pow(GROUP_DIGIT_COUNT as u32) == 0 { value } else { trimmed }
}

/// Removes whole groups of zeros, down to the scale of the quotient `value / factor`. A factor's
/// fractional digits add to that scale, as they do to the column's.
fn trim_quotient(value: Decimal, factor: Decimal) -> Decimal {
    let Some(digits @ 2..) = value.digits.checked_div(factor.digits).map(i128::abs) else {
        return value;
    };
    let factor_scale = (value.scale - FRACTION_SCALE).max(factor.scale);
    // A quotient of exactly 1 has the scale of those below it.
    let quotient = Decimal { digits: digits - 1, scale: value.scale - factor.scale };
    let weight = LeadingGroup::from_decimal(quotient).weight;
    let mut scale = TARGET_SIGNIFICANT_DIGITS - weight * GROUP_DIGIT_COUNT + factor_scale;
    let min_scale = value.trim_zeros(scale.max(0)).scale;
    while scale < min_scale {
        scale += GROUP_DIGIT_COUNT;
    }
    value.trim_zeros(scale)
}
