//! Converts decoded arrays to the table's types.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListArray, MapArray, StringViewArray, StructArray,
    new_null_array,
};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type,
    Field, FieldRef, Fields, Float32Type, Float64Type, Int64Type, TimeUnit,
};
use arrow::error::{ArrowError, Result};
use parquet::errors::ParquetError;

use crate::Constant;
use crate::int96::convert_to_local_times;
use crate::intervals::decode_intervals;
use crate::julian::HybridCalendar;

/// Where the values of a table field come from.
pub(crate) enum Source {
    /// From a field of the file.
    File {
        /// The index of the field among its decoded siblings.
        array_index: usize,
        /// The index of the field's first Parquet column.
        column_index: usize,
        file_field: FieldRef,
        conversion: Conversion,
    },
    /// From the split's constant or the table's default; NULL if there is neither.
    Absent { field_id: Option<i32> },
}

/// The shape of a field that the file and the table both have.
pub(crate) enum Conversion {
    Primitive,
    /// A date or a timestamp in the hybrid calendar.
    Julian(HybridCalendar),
    /// An instant that stands for its local time in the zone of this name.
    LocalTime(Arc<str>),
    /// Text without its trailing spaces.
    Trimmed,
    Struct(Vec<Source>),
    List(Box<Conversion>),
    /// The conversions of the key and of the value.
    Map(Box<[Conversion; 2]>),
}

/// Builds table columns for one split.
pub(crate) struct Converter<'a> {
    pub(crate) constants: &'a [(i32, Constant)],
    pub(crate) defaults: &'a BTreeMap<i32, Constant>,
}

impl Converter<'_> {
    fn convert_fields(
        &self,
        targets: &Fields,
        sources: &[Source],
        decoded: &[ArrayRef],
        row_count: usize,
    ) -> Result<Vec<ArrayRef>> {
        let fields = targets.iter().zip(sources);
        fields
            .map(|(target, source)| self.convert_field(target, source, decoded, row_count))
            .collect()
    }

    /// Returns an array of `row_count` values for `target`, from the `decoded` fields.
    pub(crate) fn convert_field(
        &self,
        target: &Field,
        source: &Source,
        decoded: &[ArrayRef],
        row_count: usize,
    ) -> Result<ArrayRef> {
        match source {
            Source::File { array_index, conversion, .. } => {
                self.convert_array(&decoded[*array_index], conversion, target.data_type())
            }
            Source::Absent { field_id } => self.fill_field(target, *field_id, row_count),
        }
    }

    fn convert_array(
        &self,
        array: &ArrayRef,
        conversion: &Conversion,
        target: &DataType,
    ) -> Result<ArrayRef> {
        let (nulls, length) = (|| array.nulls().cloned(), array.len());
        Ok(match (conversion, target) {
            (Conversion::Struct(sources), DataType::Struct(fields)) => {
                let decoded = array.as_struct().columns();
                let children = self.convert_fields(fields, sources, decoded, length)?;
                let fields = fields.clone();
                Arc::new(StructArray::try_new_with_length(fields, children, nulls(), length)?)
            }
            (Conversion::List(conversion), DataType::List(element)) => {
                let list = array.as_list::<i32>();
                let values = self.convert_array(list.values(), conversion, element.data_type())?;
                let offsets = list.offsets().clone();
                Arc::new(ListArray::try_new(element.clone(), offsets, values, nulls())?)
            }
            (Conversion::Map(conversions), DataType::Map(field, is_sorted)) => {
                let DataType::Struct(fields) = field.data_type() else {
                    unreachable!("the projection has checked the type of the map's entries")
                };
                let map = array.as_map();
                let keys =
                    self.convert_array(map.keys(), &conversions[0], fields[0].data_type())?;
                let values =
                    self.convert_array(map.values(), &conversions[1], fields[1].data_type())?;
                let entries = StructArray::try_new(fields.clone(), vec![keys, values], None)?;
                let offsets = map.offsets().clone();
                Arc::new(MapArray::try_new(field.clone(), offsets, entries, nulls(), *is_sorted)?)
            }
            (Conversion::Trimmed, DataType::Utf8View) => {
                let texts = convert_primitive(array, target)?;
                let texts = texts.as_string_view().iter();
                Arc::new(StringViewArray::from_iter(
                    texts.map(|it| Some(it?.trim_end_matches(' '))),
                ))
            }
            (Conversion::LocalTime(zone_name), _) => {
                convert_to_local_times(&convert_primitive(array, target)?, zone_name)?
            }
            (Conversion::Julian(calendar), _) if array.data_type() == &DataType::Date32 => {
                convert_primitive(&calendar.convert_array(array)?, target)?
            }
            (Conversion::Julian(calendar), _) => {
                calendar.convert_array(&convert_primitive(array, target)?)?
            }
            _ => clear_nan_signs(convert_primitive(array, target)?),
        })
    }

    fn fill_field(&self, target: &Field, id: Option<i32>, row_count: usize) -> Result<ArrayRef> {
        let data_type = target.data_type();
        let constant = id.and_then(|id| {
            let entry = self.constants.iter().find(|(constant_id, _)| *constant_id == id);
            entry.map(|(_, constant)| constant).or(self.defaults.get(&id))
        });
        let Some(constant) = constant else {
            return Ok(new_null_array(data_type, row_count));
        };
        let scalar = constant.to_scalar(data_type).ok_or_else(|| {
            ArrowError::CastError(format!(
                "the partition or default value {constant:?} of field \"{}\" is not of type \
                 {data_type}",
                target.name()
            ))
        })?;
        Ok(scalar.to_array_of_size(row_count)?)
    }
}

/// Returns the error for a `cause` of [`Converter::convert_field`]. Those quote the value, which a policy may
/// hide, and users with different policies share the loading of a column.
pub(crate) fn report_failed_conversion(field: &Field, cause: &ArrowError) -> ParquetError {
    let (name, data_type) = (field.name(), field.data_type());
    match cause {
        // These quote no value.
        ArrowError::NotYetImplemented(cause) => {
            ParquetError::NYI(format!("column \"{name}\": {cause}"))
        }
        _ => ParquetError::General(format!(
            "a stored, partition or default value of column \"{name}\" is not valid for type {data_type}"
        )),
    }
}

/// Returns whether a table field of type `to` may read a primitive file field of type `from`.
///
/// Each of these conversions preserves order, so it also applies to minimum and maximum values.
/// A value that does not fit `to` is an error.
pub(crate) fn is_convertible(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        _ if from == to => true,
        _ if from.is_integer() => to.is_integer() || matches!(to, Decimal128(_, 0)),
        (Decimal128(_, from_scale) | Decimal256(_, from_scale), Decimal128(_, to_scale)) => {
            from_scale == to_scale
        }
        (Null, _)
        | (Float16, Float32)
        | (Float16 | Float32, Float64)
        | (Utf8View | FixedSizeBinary(_), BinaryView)
        | (BinaryView, Utf8View)
        | (Date32, Timestamp(_, None))
        | (Time32(_) | Time64(_), Time64(_))
        | (Timestamp(..), Timestamp(..)) => true,
        _ => false,
    }
}

/// Like [`is_convertible`], for the further conversions that merging a directory's schemas needs.
pub(crate) fn is_mergeable(from: &DataType, to: &DataType) -> bool {
    use DataType::{Decimal128, Float64};
    match (from, to) {
        (Decimal128(_, from_scale), Decimal128(_, to_scale)) => from_scale <= to_scale,
        (Decimal128(..), Float64) => true,
        (_, Decimal128(..) | Float64) => from.is_integer(),
        _ => false,
    }
}

/// Converts a primitive `array` to the type `target` of a table's field. Timestamps round down.
pub fn convert_primitive(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    match (array.data_type(), target) {
        (source, _) if source == target => Ok(array.clone()),
        (DataType::Null, _) => Ok(new_null_array(target, array.len())),
        // Arrow's cast would round towards 1970 and interpret values without a zone as local.
        (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) => {
            rescale_ticks(array, get_ticks_per_day(from), get_ticks_per_day(to), target)
        }
        (DataType::Date32, DataType::Timestamp(to, _)) => {
            rescale_ticks(array, 1, get_ticks_per_day(to), target)
        }
        (DataType::FixedSizeBinary(_), DataType::Interval(_)) => {
            Ok(Arc::new(decode_intervals(array.as_fixed_size_binary())))
        }
        (DataType::Int64 | DataType::UInt64 | DataType::Decimal128(_, 0), DataType::Float64) => {
            check_exact_doubles(array)?;
            cast_checked(array, target)
        }
        _ => cast_checked(array, target),
    }
}

/// Fails if a double would round one of `integers`, so that two keys could become one.
fn check_exact_doubles(integers: &ArrayRef) -> Result<()> {
    let integers = cast_checked(integers, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))?;
    let mut values = integers.as_primitive::<Decimal128Type>().iter().flatten();
    match values.find(|&value| value as f64 as i128 != value) {
        Some(_) => Err(ArrowError::NotYetImplemented(
            "an integer has no exact value as a double, which it is in other files".to_owned(),
        )),
        None => Ok(()),
    }
}

/// SQL has one NaN, which is greater than any number. Arrow sorts one with a sign bit first.
fn clear_nan_signs(array: ArrayRef) -> ArrayRef {
    fn replace_nans<T: ArrowPrimitiveType>(array: &ArrayRef, nan: T::Native) -> ArrayRef {
        let replace = |value: T::Native| value.partial_cmp(&value).map_or(nan, |_| value);
        Arc::new(array.as_primitive::<T>().unary::<_, T>(replace))
    }
    match array.data_type() {
        DataType::Float32 => replace_nans::<Float32Type>(&array, f32::NAN.abs()),
        DataType::Float64 => replace_nans::<Float64Type>(&array, f64::NAN.abs()),
        _ => array,
    }
}

fn cast_checked(array: &dyn Array, target: &DataType) -> Result<ArrayRef> {
    cast_with_options(array, target, &CastOptions { safe: false, ..CastOptions::default() })
}

/// Converts counts of ticks since the epoch from `from` to `to` ticks per day, rounding down.
fn rescale_ticks(array: &ArrayRef, from: i64, to: i64, target: &DataType) -> Result<ArrayRef> {
    let ticks = cast_checked(array, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    let rescaled: Int64Array = match (from / to, to / from) {
        (1, 1) => ticks.clone(),
        (0, factor) => ticks.try_unary(|value| value.mul_checked(factor))?,
        (divisor, _) => ticks.unary(|value| value.div_euclid(divisor)),
    };
    cast_checked(&rescaled, target)
}

fn get_ticks_per_day(unit: &TimeUnit) -> i64 {
    const SECONDS_PER_DAY: i64 = 86_400;
    match unit {
        TimeUnit::Second => SECONDS_PER_DAY,
        TimeUnit::Millisecond => SECONDS_PER_DAY * 1_000,
        TimeUnit::Microsecond => SECONDS_PER_DAY * 1_000_000,
        TimeUnit::Nanosecond => SECONDS_PER_DAY * 1_000_000_000,
    }
}
