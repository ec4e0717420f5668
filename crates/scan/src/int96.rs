//! The meaning of `INT96` timestamps. Parquet does not say whether they are instants or local times,
//! so only the keys that a writer adds to the footer do.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Fields, TimeUnit, TimestampMicrosecondType};
use arrow::error::{ArrowError, Result};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::FileMetaData;

use crate::durations::read_arrow_schema;
use crate::file_schema::map_primitive_fields;
use crate::footer::{Footer, get_footer_value};
use crate::legacy_zones::{convert_seconds, find_java_zone};

const UNDECLARED_ZONE_KEY: &str = "shoal:undeclared_zone";
const MICROS_PER_SECOND: i64 = 1_000_000;

/// Spark writes only its `timestamp`, which is an instant, as `INT96`.
const SPARK_KEYS: [&str; 2] =
    ["org.apache.spark.version", "org.apache.spark.sql.parquet.row.metadata"];

/// Returns whether `field` of a [`FileSummary`](crate::FileSummary) is a timestamp of which the file
/// does not say whether it has a time zone.
pub fn has_undeclared_zone(field: &Field) -> bool {
    field.metadata().contains_key(UNDECLARED_ZONE_KEY)
}

/// Returns the columns of `footer`, in which each `INT96` that is declared an instant has a zone.
pub(crate) fn declare_zones(url: &str, footer: &Footer) -> Fields {
    let (schema, metadata) = (&footer.schema, footer.metadata.file_metadata());
    let has_int96 =
        schema.descriptor.columns().iter().any(|it| it.physical_type() == PhysicalType::INT96);
    if !has_int96 || get_writer_zone(metadata).is_some() {
        return schema.fields.clone();
    }
    let is_from_spark = SPARK_KEYS.iter().any(|key| get_footer_value(metadata, key).is_some());
    let mut arrow_types = Vec::new();
    if let Some(arrow_schema) = read_arrow_schema(url, metadata) {
        collect_primitive_types(&DataType::Struct(arrow_schema.fields), &mut arrow_types);
    }
    let mut arrow_types = arrow_types.into_iter();
    map_primitive_fields(&schema.fields, &schema.descriptor, |field, column| {
        let mut field = field.clone();
        match (arrow_types.next(), is_from_spark) {
            _ if column.physical_type() != PhysicalType::INT96 => {}
            (Some(DataType::Timestamp(_, Some(_))), _) | (_, true) => {
                field.set_data_type(DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())));
            }
            (Some(_), _) => {}
            (None, _) => drop(field.metadata_mut().insert(UNDECLARED_ZONE_KEY, "")),
        }
        field
    })
}

/// Adds one entry to `output` for each Parquet column.
fn collect_primitive_types(data_type: &DataType, output: &mut Vec<DataType>) {
    use DataType::*;
    match data_type {
        Dictionary(_, values) => collect_primitive_types(values, output),
        List(child)
        | LargeList(child)
        | ListView(child)
        | LargeListView(child)
        | FixedSizeList(child, _)
        | Map(child, _) => collect_primitive_types(child.data_type(), output),
        Struct(fields) => {
            fields.iter().for_each(|it| collect_primitive_types(it.data_type(), output))
        }
        other => output.push(other.clone()),
    }
}

/// Returns the zone from which Hive or Trino converted local times to UTC, unless that is UTC.
pub(crate) fn get_writer_zone(metadata: &FileMetaData) -> Option<&str> {
    get_footer_value(metadata, "writer.time.zone")
        .filter(|&name| !matches!(name, "" | "Z" | "UTC" | "Etc/UTC" | "GMT"))
}

/// Returns the local times in the zone `zone_name` of the microsecond instants in `array`.
pub(crate) fn convert_to_local_times(array: &ArrayRef, zone_name: &str) -> Result<ArrayRef> {
    let zone = find_java_zone(zone_name).ok_or_else(|| {
        ArrowError::NotYetImplemented(format!("writer.time.zone is the unknown zone {zone_name:?}"))
    })?;
    let add_offset = |micros: i64| {
        let offset = zone.to_offset(convert_seconds(micros.div_euclid(MICROS_PER_SECOND)));
        micros.saturating_add(i64::from(offset.seconds()) * MICROS_PER_SECOND)
    };
    let instants = array.as_primitive::<TimestampMicrosecondType>();
    let local_times = instants.unary::<_, TimestampMicrosecondType>(add_offset);
    Ok(Arc::new(local_times.with_data_type(array.data_type().clone())))
}
