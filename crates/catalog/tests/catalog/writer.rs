//! Writes Iceberg metadata with full control over each field.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use apache_avro::types::Value as Avro;
use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::file::properties::WriterProperties;
use serde_json::{Value as Json, json};

use crate::warehouse::Warehouse;

/// A manifest entry. The statistics are pairs of a field ID and a value.
#[derive(Clone, Default)]
pub(crate) struct Entry {
    pub path: String,
    pub size: i64,
    pub row_count: i64,
    pub is_deleted: bool,
    pub partition: Vec<Avro>,
    pub lower_bounds: Vec<(i32, Avro)>,
    pub upper_bounds: Vec<(i32, Avro)>,
    pub null_counts: Vec<(i32, Avro)>,
    pub nan_counts: Vec<(i32, Avro)>,
    pub split_offsets: Vec<i64>,
    pub key_metadata: Option<Vec<u8>>,
    /// 0 for data, 1 for position deletes and 2 for equality deletes.
    pub content: i32,
    /// `None` inherits the manifest's, which is the ID of the snapshot that added it.
    pub sequence_number: Option<i64>,
    pub equality_ids: Vec<i32>,
    pub referenced_data_file: Option<String>,
    /// The offset and the length of a deletion vector.
    pub content_range: Option<(i64, i64)>,
}

impl Entry {
    /// Creates the entry of a file that does not exist. The extension of `path` is its format.
    pub(crate) fn new(path: &str) -> Self {
        Self { path: path.into(), size: 1000, row_count: 10, ..Self::default() }
    }
}

#[derive(Default)]
pub(crate) struct NewManifest {
    pub spec_id: i32,
    pub partition_types: Vec<Json>,
    pub summaries: Vec<Summary>,
    pub entries: Vec<Entry>,
}

pub(crate) struct Summary {
    pub contains_null: bool,
    pub contains_nan: Option<bool>,
    pub bounds: Option<(Vec<u8>, Vec<u8>)>,
}

pub(crate) struct TableWriter {
    /// The table's `metadata` directory.
    pub directory: PathBuf,
    pub document: Json,
    /// The entries of the next manifest list.
    pub manifests: Vec<Avro>,
    pub next_snapshot_id: i64,
    version: u32,
}

/// Creates a schema from the ID, name and type of each column.
pub(crate) fn create_schema(schema_id: i32, columns: &[(i32, &str, &str)]) -> Json {
    let create_field = |(id, name, r#type): &(i32, &str, &str)| json!({"id": id, "name": name, "type": r#type, "required": false});
    json!({"schema-id": schema_id, "fields": Vec::from_iter(columns.iter().map(create_field))})
}

impl TableWriter {
    pub(crate) fn new(warehouse: &Warehouse, name: &str, columns: &[(i32, &str, &str)]) -> Self {
        let directory = warehouse.get_table_directory(name).join("metadata");
        fs::create_dir_all(&directory).unwrap();
        let document = json!({
            "format-version": 2,
            "current-schema-id": 0,
            "schemas": [create_schema(0, columns)],
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "current-snapshot-id": -1,
            "snapshots": [],
            "snapshot-log": [],
        });
        Self { directory, document, manifests: Vec::new(), next_snapshot_id: 1, version: 0 }
    }

    /// Adds a spec with the source ID and transform of each field, and returns its ID.
    pub(crate) fn add_spec(&mut self, fields: &[(i32, &str)]) -> i32 {
        let fields = fields.iter().map(|it| json!({"source-id": it.0, "transform": it.1}));
        let specs = self.document["partition-specs"].as_array_mut().unwrap();
        specs.push(json!({"spec-id": specs.len(), "fields": Vec::from_iter(fields)}));
        specs.len() as i32 - 1
    }

    pub(crate) fn write_data_file(&self, name: &str, batch: &RecordBatch) -> Entry {
        let path = self.directory.with_file_name(name);
        let (size, row_count) = (write_parquet(&path, batch) as i64, batch.num_rows() as i64);
        Entry { size, row_count, ..Entry::new(path.to_str().unwrap()) }
    }

    /// Writes a manifest for the next snapshot and returns its path.
    pub(crate) fn add_manifest(&mut self, manifest: NewManifest) -> PathBuf {
        let NewManifest { spec_id, partition_types, summaries, entries } = manifest;
        let name = format!("m-{}-{}.avro", self.next_snapshot_id, self.manifests.len());
        let path = self.directory.join(name);
        let bytes =
            encode_avro(&create_entry_schema(&partition_types), entries.iter().map(encode_entry));
        fs::write(&path, &bytes).unwrap();
        let live_entries = entries.iter().filter(|entry| !entry.is_deleted);
        self.manifests.push(create_record([
            ("manifest_path", path.to_str().unwrap().into()),
            ("manifest_length", Avro::Long(bytes.len() as i64)),
            ("partition_spec_id", spec_id.into()),
            ("content", i32::from(entries.iter().any(|entry| entry.content != 0)).into()),
            ("sequence_number", self.next_snapshot_id.into()),
            ("added_snapshot_id", self.next_snapshot_id.into()),
            ("added_files_count", Avro::Int(live_entries.clone().count() as i32)),
            ("existing_files_count", Avro::Int(0)),
            ("added_rows_count", Avro::Long(live_entries.map(|it| it.row_count).sum())),
            ("existing_rows_count", Avro::Long(0)),
            ("partitions", Avro::Array(summaries.into_iter().map(encode_summary).collect())),
        ]));
        path
    }

    /// Commits a snapshot that adds the unpartitioned `entries`, and returns the manifest's path.
    pub(crate) fn append_files(&mut self, entries: Vec<Entry>) -> PathBuf {
        let path = self.add_manifest(NewManifest { entries, ..NewManifest::default() });
        self.commit_snapshot();
        path
    }

    /// Commits a snapshot of `manifests`. Its timestamp is its ID in seconds.
    pub(crate) fn commit_snapshot(&mut self) {
        let id = self.next_snapshot_id;
        self.next_snapshot_id += 1;
        let path = self.directory.join(format!("snap-{id}.avro"));
        fs::write(&path, encode_avro(&create_list_schema(), self.manifests.clone())).unwrap();
        let snapshot = json!({
            "snapshot-id": id,
            "timestamp-ms": id * 1000,
            "manifest-list": path,
            "schema-id": self.document["current-schema-id"],
        });
        for list in ["snapshots", "snapshot-log"] {
            self.document[list].as_array_mut().unwrap().push(snapshot.clone());
        }
        self.document["current-snapshot-id"] = id.into();
        self.commit_document();
    }

    /// Commits a new current schema.
    pub(crate) fn commit_schema(&mut self, columns: &[(i32, &str, &str)]) {
        let schemas = self.document["schemas"].as_array_mut().unwrap();
        let schema_id = schemas.len() as i32;
        schemas.push(create_schema(schema_id, columns));
        self.document["current-schema-id"] = schema_id.into();
        self.commit_document();
    }

    /// Writes the next metadata file, and leaves the hint as it is.
    pub(crate) fn commit_document(&mut self) {
        self.version += 1;
        let staged_path = self.directory.join("staged");
        fs::write(&staged_path, self.document.to_string()).unwrap();
        fs::rename(staged_path, self.get_version_path(self.version)).unwrap();
    }

    pub(crate) fn get_version_path(&self, version: u32) -> PathBuf {
        self.directory.join(format!("v{version}.metadata.json"))
    }

    pub(crate) fn write_hint(&self, text: &str) {
        fs::write(self.directory.join("version-hint.text"), text).unwrap();
    }
}

pub(crate) fn create_field(id: i32, name: &str, data_type: DataType) -> Field {
    Field::new(name, data_type, true).with_metadata([("PARQUET:field_id", id.to_string())])
}

/// Creates a batch from the field ID and the values of each column.
pub(crate) fn create_batch(columns: Vec<(i32, ArrayRef)>) -> RecordBatch {
    let fields =
        columns.iter().map(|(id, it)| create_field(*id, &format!("c{id}"), it.data_type().clone()));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    RecordBatch::try_new(schema, columns.into_iter().map(|(_, values)| values).collect()).unwrap()
}

/// Writes a file with row groups of 10,000 rows, and returns its size.
pub(crate) fn write_parquet(path: &Path, batch: &RecordBatch) -> usize {
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10_000)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    let bytes = writer.into_inner().unwrap();
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, &bytes).unwrap();
    bytes.len()
}

/// Writes each record as a block of its own.
fn encode_avro(schema: &Json, records: impl IntoIterator<Item = Avro>) -> Vec<u8> {
    let schema = apache_avro::Schema::parse(schema.clone()).unwrap();
    let mut writer = apache_avro::Writer::new(&schema, Vec::new()).unwrap();
    for record in records {
        writer.append_value(record).unwrap();
        writer.flush().unwrap();
    }
    writer.into_inner().unwrap()
}

fn create_record<'a>(fields: impl IntoIterator<Item = (&'a str, Avro)>) -> Avro {
    Avro::Record(fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
}

fn create_record_type<'a>(name: &str, fields: impl IntoIterator<Item = (&'a str, Json)>) -> Json {
    let fields = fields.into_iter().map(|(name, r#type)| json!({"name": name, "type": r#type}));
    json!({"type": "record", "name": name, "fields": Vec::from_iter(fields)})
}

const PARTITION_NAMES: [&str; 2] = ["p0", "p1"];

fn create_entry_schema(partition_types: &[Json]) -> Json {
    let create_map = |name, value_type: &str| {
        let items = create_record_type(
            &format!("{name}_entry"),
            [("key", json!("int")), ("value", json!(value_type))],
        );
        (name, json!({"type": "array", "logicalType": "map", "items": items}))
    };
    let partition_types = partition_types.iter().map(|r#type| json!(["null", r#type]));
    let file = [
        ("file_path", json!("string")),
        ("file_format", json!("string")),
        ("partition", create_record_type("r102", PARTITION_NAMES.into_iter().zip(partition_types))),
        ("record_count", json!("long")),
        ("file_size_in_bytes", json!("long")),
        create_map("value_counts", "long"),
        create_map("null_value_counts", "long"),
        create_map("nan_value_counts", "long"),
        create_map("lower_bounds", "bytes"),
        create_map("upper_bounds", "bytes"),
        ("key_metadata", json!(["null", "bytes"])),
        ("split_offsets", json!({"type": "array", "items": "long"})),
        ("content", json!("int")),
        ("equality_ids", json!({"type": "array", "items": "int"})),
        ("referenced_data_file", json!(["null", "string"])),
        ("content_offset", json!(["null", "long"])),
        ("content_size_in_bytes", json!(["null", "long"])),
    ];
    create_record_type(
        "entry",
        [
            ("status", json!("int")),
            ("sequence_number", json!(["null", "long"])),
            ("data_file", create_record_type("r2", file)),
        ],
    )
}

fn encode_entry(entry: &Entry) -> Avro {
    let encode_map = |pairs: &[(i32, Avro)]| {
        let encode_pair = |(key, value): &(i32, Avro)| {
            create_record([("key", Avro::Int(*key)), ("value", value.clone())])
        };
        Avro::Array(pairs.iter().map(encode_pair).collect())
    };
    let value_counts =
        Vec::from_iter(entry.null_counts.iter().map(|(id, _)| (*id, entry.row_count.into())));
    let partition =
        entry.partition.iter().map(|it| Some(it.clone()).filter(|it| *it != Avro::Null).into());
    let file = create_record([
        ("file_path", entry.path.as_str().into()),
        ("file_format", entry.path.rsplit('.').next().unwrap().into()),
        ("partition", create_record(PARTITION_NAMES.into_iter().zip(partition))),
        ("record_count", entry.row_count.into()),
        ("file_size_in_bytes", entry.size.into()),
        ("value_counts", encode_map(&value_counts)),
        ("null_value_counts", encode_map(&entry.null_counts)),
        ("nan_value_counts", encode_map(&entry.nan_counts)),
        ("lower_bounds", encode_map(&entry.lower_bounds)),
        ("upper_bounds", encode_map(&entry.upper_bounds)),
        ("key_metadata", entry.key_metadata.clone().map(Avro::Bytes).into()),
        ("split_offsets", Avro::Array(entry.split_offsets.iter().map(|&it| it.into()).collect())),
        ("content", entry.content.into()),
        ("equality_ids", Avro::Array(entry.equality_ids.iter().map(|&it| it.into()).collect())),
        ("referenced_data_file", entry.referenced_data_file.clone().into()),
        ("content_offset", entry.content_range.map(|range| range.0).into()),
        ("content_size_in_bytes", entry.content_range.map(|range| range.1).into()),
    ]);
    create_record([
        ("status", Avro::Int(if entry.is_deleted { 2 } else { 1 })),
        ("sequence_number", entry.sequence_number.into()),
        ("data_file", file),
    ])
}

fn create_list_schema() -> Json {
    let summary = [
        ("contains_null", json!("boolean")),
        ("contains_nan", json!(["null", "boolean"])),
        ("lower_bound", json!(["null", "bytes"])),
        ("upper_bound", json!(["null", "bytes"])),
    ];
    let fields = [
        ("manifest_path", json!("string")),
        ("manifest_length", json!("long")),
        ("partition_spec_id", json!("int")),
        ("content", json!("int")),
        ("sequence_number", json!("long")),
        ("added_snapshot_id", json!("long")),
        ("added_files_count", json!("int")),
        ("existing_files_count", json!("int")),
        ("added_rows_count", json!("long")),
        ("existing_rows_count", json!("long")),
        ("partitions", json!({"type": "array", "items": create_record_type("r508", summary)})),
    ];
    create_record_type("manifest_file", fields)
}

fn encode_summary(summary: Summary) -> Avro {
    let (lower, upper) = summary.bounds.unzip();
    create_record([
        ("contains_null", summary.contains_null.into()),
        ("contains_nan", summary.contains_nan.into()),
        ("lower_bound", lower.map(Avro::Bytes).into()),
        ("upper_bound", upper.map(Avro::Bytes).into()),
    ])
}
