//! The schemas of data files, shared by all files that have the same one.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, IntervalUnit, TimeUnit};
use parking_lot::Mutex;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::Result;
use parquet::schema::types::{ColumnDescriptor, SchemaDescPtr, SchemaDescriptor};

use crate::intervals::remove_interval_annotations;
use crate::julian::HybridCalendar;
use crate::legacy_lists::add_list_levels;

/// The number of recently seen schemas that a new footer is compared with.
const MAX_INTERNED_SCHEMA_COUNT: usize = 128;

/// A file's schema in its Parquet and Arrow forms.
pub(crate) struct FileSchema {
    pub(crate) descriptor: SchemaDescPtr,
    /// The form of `descriptor` from which the `parquet` crate builds its decoders.
    pub(crate) decoder_descriptor: SchemaDescriptor,
    /// The types that columns are decoded to. The n-th primitive field in depth-first order is the
    /// n-th Parquet column. An Arrow schema embedded in the file is ignored.
    pub(crate) fields: Fields,
    pub(crate) calendar: HybridCalendar,
}

impl FileSchema {
    fn new(descriptor: SchemaDescPtr, calendar: HybridCalendar) -> Result<Self> {
        let root = add_list_levels(&descriptor.root_schema_ptr())?;
        let default_schema = parquet_to_arrow_schema(&SchemaDescriptor::new(root.clone()), None)?;
        let fields =
            map_primitive_fields(default_schema.fields(), &descriptor, choose_decoded_type);
        let root = remove_interval_annotations(&root)?;
        Ok(Self { descriptor, decoder_descriptor: SchemaDescriptor::new(root), fields, calendar })
    }
}

/// Replaces each primitive field in `fields` by the result of `map` for it and its Parquet column.
pub(crate) fn map_primitive_fields(
    fields: &Fields,
    descriptor: &SchemaDescriptor,
    mut map: impl FnMut(&Field, &ColumnDescriptor) -> Field,
) -> Fields {
    fn map_field(field: &Field, map: &mut impl FnMut(&Field) -> Field) -> FieldRef {
        let data_type = match field.data_type() {
            DataType::Struct(children) => {
                DataType::Struct(children.iter().map(|child| map_field(child, map)).collect())
            }
            DataType::List(element) => DataType::List(map_field(element, map)),
            DataType::Map(entries, is_sorted) => DataType::Map(map_field(entries, map), *is_sorted),
            _ => return Arc::new(map(field)),
        };
        Arc::new(field.clone().with_data_type(data_type))
    }
    let mut columns = descriptor.columns().iter();
    let mut map_next =
        |field: &Field| columns.next().map_or_else(|| field.clone(), |column| map(field, column));
    fields.iter().map(|field| map_field(field, &mut map_next)).collect()
}

fn choose_decoded_type(field: &Field, column: &ColumnDescriptor) -> Field {
    let mut field = field.clone().with_data_type(match field.data_type() {
        DataType::Utf8 => DataType::Utf8View,
        // The symbols of Avro, Protobuf and Thrift enums are text.
        DataType::Binary if column.converted_type() == ConvertedType::ENUM => DataType::Utf8View,
        DataType::Binary => DataType::BinaryView,
        DataType::Interval(_) => DataType::Interval(IntervalUnit::MonthDayNano),
        // Nanoseconds, the default, overflow outside the years 1677 to 2262.
        _ if column.physical_type() == PhysicalType::INT96 => {
            DataType::Timestamp(TimeUnit::Microsecond, None)
        }
        other => other.clone(),
    });
    if column.logical_type_ref() == Some(&LogicalType::Uuid) {
        field.metadata_mut().insert("ARROW:extension:name", "arrow.uuid");
    }
    field
}

/// Gives equal schemas one address, by which a scan finds what it has derived from them.
#[derive(Default)]
pub(crate) struct FileSchemaInterner {
    most_recent_first: Mutex<VecDeque<Arc<FileSchema>>>,
}

impl FileSchemaInterner {
    pub(crate) fn intern_schema(
        &self,
        descriptor: SchemaDescPtr,
        calendar: HybridCalendar,
    ) -> Result<Arc<FileSchema>> {
        let mut schemas = self.most_recent_first.lock();
        let root = descriptor.root_schema();
        let index = schemas.iter().position(|schema| {
            schema.calendar == calendar && schema.descriptor.root_schema() == root
        });
        let schema = match index.and_then(|index| schemas.remove(index)) {
            Some(schema) => schema,
            None => Arc::new(FileSchema::new(descriptor, calendar)?),
        };
        schemas.push_front(schema.clone());
        schemas.truncate(MAX_INTERNED_SCHEMA_COUNT);
        Ok(schema)
    }
}
