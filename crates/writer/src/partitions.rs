//! Computes the partition of each row.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Decimal128Array, Int32Array, RecordBatch,
    StringViewArray, new_null_array,
};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Fields, Int32Type, Int64Type, TimestampMicrosecondType,
};
use arrow::row::{RowConverter, Rows, SortField};
use chrono::{Datelike, NaiveDate};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use serde_json::Value;
use shoal_catalog::{Transform, compute_bucket};
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::calendar::{MICROS_PER_DAY, MICROS_PER_HOUR};
use shoal_scan::{Constant, get_field_id};
use shoal_sql::convert_error;

use crate::schemas::UUID_EXTENSION;
use crate::{create_unsupported_error, list_items};

pub(crate) struct PartitionField {
    pub id: i64,
    pub name: String,
    pub result_type: DataType,
    pub is_uuid: bool,
    column_index: usize,
    transform: Transform,
}

pub(crate) struct Partitioner {
    pub fields: Vec<PartitionField>,
}

impl Partitioner {
    /// Fails if a field of `spec` cannot be computed from `columns`.
    pub(crate) fn new(spec: &Value, columns: &Fields) -> Result<Self> {
        let parse_field = |field: &Value| {
            let name = field["transform"].as_str().unwrap_or_default();
            let transform = Transform::from(name.to_owned());
            let column_index = columns
                .iter()
                .position(|it| get_field_id(it).is_some_and(|id| field["source-id"] == id));
            let column_index = column_index.ok_or_else(|| {
                create_unsupported_error("a table that is partitioned by a field of a struct")
            })?;
            let column = &columns[column_index];
            let result_type = find_result_type(transform, column.data_type()).ok_or_else(|| {
                let message = format!(
                    "the partition transform {name} does not apply to column {:?}",
                    column.name()
                );
                Error::new(ErrorKind::InvalidParameter, message)
            })?;
            Ok(PartitionField {
                id: field["field-id"].as_i64().unwrap_or_default(),
                name: field["name"].as_str().unwrap_or_default().to_owned(),
                result_type,
                is_uuid: column.extension_type_name() == Some(UUID_EXTENSION),
                column_index,
                transform,
            })
        };
        Ok(Self {
            fields: list_items(&spec["fields"]).iter().map(parse_field).collect::<Result<_>>()?,
        })
    }

    /// Returns the values of each field, and a key of each row's partition. There must be a field.
    pub(crate) fn compute_partitions(&self, batch: &RecordBatch) -> Result<(Vec<ArrayRef>, Rows)> {
        let compute = || {
            let values =
                self.fields.iter().map(|it| apply_transform(it, batch.column(it.column_index)));
            let values = values.collect::<DataFusionResult<Vec<_>>>()?;
            let fields = values.iter().map(|it| SortField::new(it.data_type().clone())).collect();
            let keys = RowConverter::new(fields)?.convert_columns(&values)?;
            Ok((values, keys))
        };
        compute().map_err(convert_error)
    }
}

pub(crate) fn get_constant(array: &ArrayRef, row: usize) -> Result<Constant> {
    Constant::try_from(ScalarValue::try_from_array(array, row).map_err(convert_error)?)
}

fn find_result_type(transform: Transform, source: &DataType) -> Option<DataType> {
    use DataType::*;
    match (transform, source) {
        _ if source.is_nested() => None,
        (Transform::Identity | Transform::Void, _) => Some(source.clone()),
        (Transform::Bucket(_), Boolean | Float32 | Float64) => None,
        (Transform::Day, Date32 | Timestamp(..)) => Some(Date32),
        (Transform::Bucket(1..), _)
        | (Transform::Year | Transform::Month, Date32 | Timestamp(..))
        | (Transform::Hour, Timestamp(..)) => Some(Int32),
        (Transform::Truncate(1..), Int32 | Int64 | Decimal128(..) | Utf8View | BinaryView) => {
            Some(source.clone())
        }
        _ => None,
    }
}

fn apply_transform(field: &PartitionField, array: &ArrayRef) -> DataFusionResult<ArrayRef> {
    let divide_micros = |unit: i64| -> Int32Array {
        array.as_primitive::<TimestampMicrosecondType>().unary(|it| it.div_euclid(unit) as i32)
    };
    let compute_days = || match array.as_primitive_opt::<Date32Type>() {
        Some(dates) => dates.reinterpret_cast(),
        None => divide_micros(MICROS_PER_DAY),
    };
    let count_months = |days| {
        NaiveDate::from_epoch_days(days).map(|it| (it.year() - 1970) * 12 + it.month0() as i32)
    };
    Ok(match field.transform {
        Transform::Identity => array.clone(),
        Transform::Void | Transform::Opaque => new_null_array(&field.result_type, array.len()),
        Transform::Hour => Arc::new(divide_micros(MICROS_PER_HOUR)),
        Transform::Day => Arc::new(compute_days().reinterpret_cast::<Date32Type>()),
        Transform::Month | Transform::Year => {
            let month_count = if field.transform == Transform::Year { 12 } else { 1 };
            let convert = |days| {
                count_months(days)
                    .map(|it: i32| it.div_euclid(month_count))
                    .ok_or_else(report_range_error)
            };
            Arc::new(compute_days().try_unary::<_, Int32Type, _>(convert)?)
        }
        Transform::Bucket(count) => {
            let hash_row = |row| {
                Ok(compute_bucket(&get_constant(array, row).map_err(wrap_error)?, count)
                    .map(|it| it as i32))
            };
            Arc::new((0..array.len()).map(hash_row).collect::<DataFusionResult<Int32Array>>()?)
        }
        Transform::Truncate(width) => truncate_values(array, width)?,
    })
}

fn truncate_values(array: &ArrayRef, width: u32) -> DataFusionResult<ArrayRef> {
    macro_rules! round_down {
        ($kind:ty) => {{
            let round = |it| {
                <_ as TryFrom<i128>>::try_from(
                    i128::from(it) - i128::from(it).rem_euclid(width.into()),
                )
                .map_err(|_| report_range_error())
            };
            Arc::new(
                array
                    .as_primitive::<$kind>()
                    .try_unary::<_, $kind, _>(round)?
                    .with_data_type(array.data_type().clone()),
            )
        }};
    }
    let length = width as usize;
    Ok(match array.data_type() {
        DataType::Int32 => round_down!(Int32Type),
        DataType::Int64 => round_down!(Int64Type),
        &DataType::Decimal128(precision, _) => {
            let values: Arc<Decimal128Array> = round_down!(Decimal128Type);
            values.validate_decimal_precision(precision).map_err(|_| report_range_error())?;
            values
        }
        DataType::BinaryView => Arc::new(BinaryViewArray::from_iter(
            array.as_binary_view().iter().map(|it| it.map(|it| &it[..it.len().min(length)])),
        )),
        _ => {
            let texts = array.as_string_view().iter();
            let prefixes = texts.map(|it| {
                it.map(|it| it.char_indices().nth(length).map_or(it, |(end, _)| &it[..end]))
            });
            Arc::new(StringViewArray::from_iter(prefixes))
        }
    })
}

fn report_range_error() -> datafusion::common::DataFusionError {
    wrap_error(Error::new(ErrorKind::NumericOverflow, "a partition value is out of range"))
}

pub(crate) fn wrap_error(error: Error) -> datafusion::common::DataFusionError {
    datafusion::common::DataFusionError::External(error.into())
}
