//! Dates and timestamps that Spark or Hive wrote in the hybrid calendar, which is Julian before
//! 1582-10-15.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Date32Type, TimestampMicrosecondType};
use arrow::error::{ArrowError, Result};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::FileMetaData;

use crate::footer::get_footer_value;
use crate::int96::get_writer_zone;
use crate::legacy_zones::LegacyZone;

/// 1582-10-15, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1900-01-01. Before it, the hybrid calendar's time zones have other offsets.
const FIRST_STANDARD_TIME_DAY: i64 = -25_567;
/// 0000-03-01 in the Julian calendar.
const JULIAN_ERA_START_DAY: i64 = -719_470;
/// Earlier versions of Spark support no Java after 21.
const FIRST_SPARK_AFTER_JAVA_21: [u32; 2] = [4, 2];
const MICROS_PER_SECOND: i64 = 1_000_000;
const SECONDS_PER_DAY: i64 = 86_400;
const MICROS_PER_DAY: i64 = SECONDS_PER_DAY * MICROS_PER_SECOND;

/// Which values of a file its footer marks as being in the hybrid calendar.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct HybridCalendar {
    has_dates: bool,
    has_int64_timestamps: bool,
    has_int96_timestamps: bool,
    /// The time zone in which timestamps were converted. UTC is assumed if the footer names none.
    zone_name: Option<Arc<str>>,
    /// Whether the writer's version shows this. A footer does not record Java's version.
    is_before_java_24: bool,
    /// See [`get_writer_zone`].
    pub(crate) int96_zone_name: Option<Arc<str>>,
}

impl HybridCalendar {
    pub(crate) fn from_metadata(metadata: &FileMetaData) -> Self {
        let get_value = |key: &str| get_footer_value(metadata, key);
        let is_spark_before = |other_version: [u32; 2]| {
            let numbers = get_value("org.apache.spark.version")?.split('.');
            Some(numbers.map_while(|number| number.parse::<u32>().ok()).lt(other_version))
        };
        let is_spark_legacy = |first_gregorian_version, key| {
            is_spark_before(first_gregorian_version)
                .is_some_and(|it| it || get_value(key).is_some())
        };
        let has_int64_timestamps = is_spark_legacy([3, 0], "org.apache.spark.legacyDateTime");
        // Hive before 3.1 adds no key, and has only the hybrid calendar.
        let is_early_hive = metadata.schema().name() == "hive_schema"
            && metadata.created_by().is_some_and(|it| it.starts_with("parquet-mr version "))
            && metadata.key_value_metadata().is_none_or(Vec::is_empty);
        Self {
            has_dates: has_int64_timestamps
                || is_early_hive
                || get_value("writer.date.proleptic") == Some("false"),
            has_int64_timestamps,
            has_int96_timestamps: is_early_hive
                || is_spark_legacy([3, 1], "org.apache.spark.legacyINT96"),
            zone_name: get_value("org.apache.spark.timeZone").map(Arc::from),
            is_before_java_24: is_spark_before(FIRST_SPARK_AFTER_JAVA_21) == Some(true),
            int96_zone_name: get_writer_zone(metadata).map(Arc::from),
        }
    }

    /// Returns whether a column that is stored as `physical_type` and decoded to `data_type` needs
    /// [`Self::convert_array`]. Spark never converts its `timestamp_ntz`.
    pub(crate) fn is_used_by(&self, physical_type: PhysicalType, data_type: &DataType) -> bool {
        match data_type {
            DataType::Date32 => self.has_dates,
            _ if physical_type == PhysicalType::INT96 => self.has_int96_timestamps,
            DataType::Timestamp(_, Some(_)) => self.has_int64_timestamps,
            _ => false,
        }
    }

    /// Returns the Gregorian dates or microsecond timestamps that are written like those of `array`.
    pub(crate) fn convert_array(&self, array: &ArrayRef) -> Result<ArrayRef> {
        if let Some(dates) = array.as_primitive_opt::<Date32Type>() {
            let convert_date = |day: i32| day.saturating_add(compute_day_shift(day.into()) as i32);
            return Ok(Arc::new(dates.unary::<_, Date32Type>(convert_date)));
        }
        let zone_name = self.zone_name.as_deref().unwrap_or("UTC");
        let zone = LazyCell::new(|| LegacyZone::find(zone_name, self.is_before_java_24));
        let convert_timestamp = |micros: i64| {
            if micros >= FIRST_STANDARD_TIME_DAY * MICROS_PER_DAY {
                return Ok(micros);
            }
            let zone = zone.as_ref().ok_or_else(|| {
                ArrowError::NotYetImplemented(format!(
                    "a timestamp before 1900 in Spark's legacy calendar and the zone {zone_name:?}"
                ))
            })?;
            let seconds = micros.div_euclid(MICROS_PER_SECOND);
            let mut local_seconds = seconds + zone.standard_offset_seconds;
            local_seconds +=
                compute_day_shift(local_seconds.div_euclid(SECONDS_PER_DAY)) * SECONDS_PER_DAY;
            let shift = local_seconds - zone.get_historical_offset_seconds(local_seconds) - seconds;
            Result::Ok(micros.saturating_add(shift * MICROS_PER_SECOND))
        };
        let timestamps = array.as_primitive::<TimestampMicrosecondType>();
        let converted =
            timestamps.try_unary::<_, TimestampMicrosecondType, _>(convert_timestamp)?;
        Ok(Arc::new(converted.with_data_type(array.data_type().clone())))
    }

    /// Returns the bounds of the converted values. Timestamps lose their order, because a Julian leap
    /// day and the day after it become one, and offsets change. So their bounds up to 1900 are NULL.
    pub(crate) fn convert_bounds(&self, bounds: &ArrayRef) -> Result<ArrayRef> {
        let Some(timestamps) = bounds.as_primitive_opt::<TimestampMicrosecondType>() else {
            return self.convert_array(bounds);
        };
        // Two offsets of one zone differ by less than two days.
        let is_early = |micros| micros < (FIRST_STANDARD_TIME_DAY + 2) * MICROS_PER_DAY;
        nullif(bounds, &BooleanArray::from_unary(timestamps, is_early))
    }
}

/// Returns the days from the hybrid calendar's `day` to the Gregorian day that is written like it.
/// A February 29 that only the Julian calendar has becomes March 1.
fn compute_day_shift(day: i64) -> i64 {
    if day >= FIRST_GREGORIAN_DAY {
        return 0;
    }
    // Years start in March here, so that a leap day is the last of its year.
    let year = (4 * (day - JULIAN_ERA_START_DAY) + 3).div_euclid(1461);
    2 - year.div_euclid(100) + year.div_euclid(400)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn julian_day_becomes_the_gregorian_day_with_the_same_fields() {
        for (julian_day, expected) in [
            (-719_164, "0001-01-01"),
            (-171_597, "1500-02-28"),
            (-171_596, "1500-03-01"),
            (-171_595, "1500-03-01"),
            (-141_428, "1582-10-04"),
            (-141_427, "1582-10-15"),
        ] {
            let day = (julian_day + compute_day_shift(julian_day)) as i32;
            assert_eq!(
                arrow::temporal_conversions::date32_to_datetime(day).unwrap().date().to_string(),
                expected
            );
        }
    }
}
