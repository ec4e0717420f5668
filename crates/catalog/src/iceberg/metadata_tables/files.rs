//! `$files`. It decodes the manifests again, because the file index keeps few of their fields.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, Int32Array, MapArray, RecordBatch, StringArray, StructArray, new_null_array,
};
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type, Schema, SchemaRef};
use arrow::util::display::array_value_to_string;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Result, TableVersion};
use shoal_scan::{convert_primitive, get_field_id};

use super::columns::{create_batch, create_struct_column, decode_value};
use crate::iceberg::avro::{DecodeError, DecodeResult, Records, get_value};
use crate::iceberg::manifest::{LiveEntries, find_spec_id, locate_partition_fields};
use crate::iceberg::{
    ManifestCache, ManifestFile, PartitionField, TableMetadata, TableSchema, Transform,
};
use crate::query_types::derive_query_type;

const MAX_CONCURRENT_MANIFEST_LOADS: usize = 8;

/// Format 1 numbers the fields of a partition spec from this, if they have no IDs.
const FIRST_PARTITION_FIELD_ID: i64 = 1000;

/// The manifests of one snapshot.
pub(super) struct SnapshotFiles {
    pub metadata: Arc<TableMetadata>,
    pub table_schema: TableSchema,
    /// The fields of all partition specs, by ID.
    pub partition_fields: BTreeMap<i64, Field>,
    manifests: Vec<ManifestFile>,
    cache: Arc<ManifestCache>,
}

/// The live files of one manifest.
pub(super) struct FileRecords {
    pub records: Records,
    /// A column for each field of [`SnapshotFiles::create_partition_field`].
    pub partitions: Vec<ArrayRef>,
    pub has_deletes: bool,
    spec_id: i32,
}

impl SnapshotFiles {
    pub(super) async fn open(
        metadata: Arc<TableMetadata>,
        version: &TableVersion,
        cache: Arc<ManifestCache>,
    ) -> Result<Arc<Self>> {
        let version = &cache.resolve_time(&metadata, version).await?;
        let table_schema = metadata.select_schema(version)?;
        let manifests = match metadata.select_snapshot(version)? {
            Some(it) => cache.load_manifest_list(&metadata, it).await?.manifests.clone(),
            None => Vec::new(),
        };
        let partition_fields = merge_partition_specs(&metadata, &table_schema);
        Ok(Arc::new(Self { metadata, table_schema, partition_fields, manifests, cache }))
    }

    /// Returns the column `partition`, unless the table was never partitioned.
    pub(super) fn create_partition_field(&self) -> Option<Field> {
        let fields = Vec::from_iter(self.partition_fields.values().cloned());
        (!fields.is_empty()).then(|| Field::new_struct("partition", fields, true))
    }

    pub(super) fn create_schema(&self) -> SchemaRef {
        use DataType::{Int32, Int64, Utf8};
        let create_field = |name, data_type| Field::new(name, data_type, true);
        let create_map = |name, value_type| {
            let (key, value) = (Field::new("key", Int32, false), create_field("value", value_type));
            Field::new_map(name, "key_value", key, value, false, true)
        };
        let mut fields = vec![
            create_field("content", Int32),
            create_field("file_path", Utf8),
            create_field("file_format", Utf8),
            create_field("spec_id", Int32),
        ];
        fields.extend(self.create_partition_field());
        fields.extend([
            create_field("record_count", Int64),
            create_field("file_size_in_bytes", Int64),
            create_map("column_sizes", Int64),
            create_map("value_counts", Int64),
            create_map("null_value_counts", Int64),
            create_map("nan_value_counts", Int64),
            create_map("lower_bounds", Utf8),
            create_map("upper_bounds", Utf8),
            create_field("split_offsets", DataType::new_list(Int64, true)),
            create_field("equality_ids", DataType::new_list(Int32, true)),
            create_field("sort_order_id", Int32),
        ]);
        Arc::new(Schema::new(fields))
    }

    pub(super) fn read_manifests(self: &Arc<Self>) -> BoxStream<'_, Result<Arc<FileRecords>>> {
        let load_manifest = |index: usize| {
            let files = Arc::clone(self);
            let decode = move |bytes: &[u8]| files.decode_manifest(bytes, &files.manifests[index]);
            let ManifestFile { url, size, .. } = &self.manifests[index];
            self.cache.load_file(&self.metadata, url, *size, decode)
        };
        let loads = stream::iter(0..self.manifests.len()).map(load_manifest);
        loads.buffered(MAX_CONCURRENT_MANIFEST_LOADS).boxed()
    }

    /// Returns a batch for each manifest. `schema` is a projection of [`Self::create_schema`].
    pub(super) fn read_batches(
        self: &Arc<Self>,
        schema: SchemaRef,
    ) -> BoxStream<'_, Result<RecordBatch>> {
        let convert_files = move |files: Arc<FileRecords>| {
            let row_count = files.records.get_row_count();
            let batch = create_batch(&schema, row_count, |field| self.create_column(&files, field));
            std::future::ready(batch.map_err(|error| error.attach_url(&self.metadata.url)))
        };
        self.read_manifests().and_then(convert_files).boxed()
    }

    fn decode_manifest(&self, bytes: &[u8], manifest: &ManifestFile) -> DecodeResult<FileRecords> {
        let entries = LiveEntries::decode(bytes, manifest)?;
        let records = entries.records.take_rows(&entries.rows)?;
        let spec_id = find_spec_id(bytes, manifest)?;
        let spec = self.metadata.get_partition_fields(spec_id).map_err(DecodeError::Corrupt)?;
        let field_ids = identify_fields(spec).map(|(id, _)| id);
        let indexes = BTreeMap::from_iter(field_ids.zip(locate_partition_fields(bytes, spec)?));
        let read_partition_column = |(id, field): (&i64, &Field)| {
            let Some(&index) = indexes.get(id) else {
                return Ok(new_null_array(field.data_type(), records.get_row_count()));
            };
            match records.get_records("partition")?.get_columns().get(index) {
                Some(values) => Ok(convert_primitive(values, field.data_type())?),
                None => Err(DecodeError::Corrupt(format!("partition field {id} is missing"))),
            }
        };
        let partitions =
            self.partition_fields.iter().map(read_partition_column).collect::<DecodeResult<_>>()?;
        Ok(FileRecords { records, partitions, has_deletes: manifest.has_deletes, spec_id })
    }

    fn create_column(&self, files: &FileRecords, field: &Field) -> DecodeResult<ArrayRef> {
        let (name, records) = (field.name().as_str(), &files.records);
        Ok(match (name, field.data_type()) {
            // Format 1 has only data files.
            ("content", _) => {
                let contents = records.get_numbers::<Int32Type>(name)?;
                Arc::new(Int32Array::from_iter(contents.iter().map(Option::unwrap_or_default)))
            }
            ("spec_id", _) => {
                Arc::new(Int32Array::from_value(files.spec_id, records.get_row_count()))
            }
            ("partition", _) => {
                create_struct_column(field, |index, _| Ok(files.partitions[index].clone()))?
            }
            (_, DataType::Map(entry_field, _)) => {
                self.create_map_column(records, field, entry_field)?
            }
            (_, data_type) => records.get_column(name, data_type)?,
        })
    }

    /// Converts a statistic by field ID, which Avro stores as an array of records.
    fn create_map_column(
        &self,
        records: &Records,
        field: &Field,
        entry_field: &FieldRef,
    ) -> DecodeResult<ArrayRef> {
        let name = field.name();
        let Some((lists, (entries, _))) =
            records.get_lists(name).zip(records.get_record_lists(name))
        else {
            return Ok(new_null_array(field.data_type(), records.get_row_count()));
        };
        let entries = create_struct_column(entry_field, |_, child| match child.data_type() {
            DataType::Utf8 => self.format_bounds(&entries),
            data_type => entries.get_column(child.name(), data_type),
        })?;
        let (offsets, nulls) = (lists.offsets().clone(), lists.nulls().cloned());
        let entries = StructArray::from(entries.to_data());
        Ok(Arc::new(MapArray::try_new(entry_field.clone(), offsets, entries, nulls, false)?))
    }

    fn format_bounds(&self, entries: &Records) -> DecodeResult<ArrayRef> {
        let (field_ids, bounds) =
            (entries.get_numbers::<Int32Type>("key")?, entries.get_bytes("value")?);
        let mut types = BTreeMap::new();
        let format_bound = |index| {
            let data_type = types
                .entry(field_ids.value(index))
                .or_insert_with_key(|&id| find_field_type(&self.metadata, &self.table_schema, id));
            let value = decode_value(get_value(&bounds, index)?, data_type.as_ref()?)?;
            array_value_to_string(&value.to_array().ok()?, 0).ok()
        };
        Ok(Arc::new(StringArray::from_iter((0..bounds.len()).map(format_bound))))
    }
}

fn identify_fields(spec: &[PartitionField]) -> impl Iterator<Item = (i64, &PartitionField)> {
    (FIRST_PARTITION_FIELD_ID..).zip(spec).map(|(id, field)| (field.field_id.unwrap_or(id), field))
}

/// A field has its latest name, followed by its ID if a later field has taken that name.
fn merge_partition_specs(metadata: &TableMetadata, schema: &TableSchema) -> BTreeMap<i64, Field> {
    let mut merged = BTreeMap::<i64, Field>::new();
    let specs = metadata.partition_specs.iter().rev();
    for (id, field) in specs.flat_map(|spec| identify_fields(&spec.fields)) {
        let data_type = match field.transform {
            Transform::Identity | Transform::Truncate(_) => {
                find_field_type(metadata, schema, field.source_id)
            }
            Transform::Day => Some(DataType::Date32),
            Transform::Bucket(_) | Transform::Year | Transform::Month | Transform::Hour => {
                Some(DataType::Int32)
            }
            Transform::Void | Transform::Opaque => None,
        };
        let Some(data_type) = data_type else { continue };
        let is_taken = merged.values().any(|other| *other.name() == field.name);
        let name = if is_taken { format!("{}_{id}", field.name) } else { field.name.clone() };
        merged.entry(id).or_insert(Field::new(name, derive_query_type(&data_type), true));
    }
    merged
}

/// Returns the type of a column or of a field in its structs, even if it was dropped.
fn find_field_type(metadata: &TableMetadata, schema: &TableSchema, id: i32) -> Option<DataType> {
    fn search_field(field: &Field, id: i32) -> Option<DataType> {
        match field.data_type() {
            DataType::Struct(children) => children.iter().find_map(|it| search_field(it, id)),
            data_type => (get_field_id(field) == Some(id)).then(|| data_type.clone()),
        }
    }
    search_field(metadata.find_column(schema, id)?.0, id)
}
