//! Parquet's `INTERVAL`, of which the `parquet` crate returns either the months or the rest.

use std::sync::Arc;

use arrow::array::{FixedSizeBinaryArray, IntervalMonthDayNanoArray};
use arrow::datatypes::IntervalMonthDayNano;
use bytes::Buf;
use parquet::basic::ConvertedType;
use parquet::errors::Result;
use parquet::schema::types::{Type, TypePtr};

/// Returns `field` without `INTERVAL` annotations, so that such columns are decoded as bytes.
pub(crate) fn remove_interval_annotations(field: &TypePtr) -> Result<TypePtr> {
    let info = field.get_basic_info();
    Ok(Arc::new(match field.as_ref() {
        Type::GroupType { fields, .. } => Type::GroupType {
            basic_info: info.clone(),
            fields: fields.iter().map(remove_interval_annotations).collect::<Result<_>>()?,
        },
        _ if info.converted_type() != ConvertedType::INTERVAL => return Ok(field.clone()),
        &Type::PrimitiveType { physical_type, type_length, .. } => {
            Type::primitive_type_builder(info.name(), physical_type)
                .with_length(type_length)
                .with_repetition(info.repetition())
                .with_id(info.has_id().then(|| info.id()))
                .build()?
        }
    }))
}

pub(crate) fn decode_intervals(array: &FixedSizeBinaryArray) -> IntervalMonthDayNanoArray {
    IntervalMonthDayNanoArray::from_unary(array, |mut bytes| {
        let (months, days, millis) = (bytes.get_i32_le(), bytes.get_i32_le(), bytes.get_u32_le());
        IntervalMonthDayNano::new(months, days, i64::from(millis) * 1_000_000)
    })
}
