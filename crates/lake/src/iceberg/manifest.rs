//! Manifests and manifest lists: their records, Avro schemas and encoding.

use anyhow::Result;
use apache_avro::{Codec, DeflateSettings, Reader, Schema, Writer};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::data_file::DataFile;
use super::metadata::{PARTITION_FIELD_ID, PARTITION_FIELD_NAME, Snapshot, TableMetadata};
use crate::lake::Lake;

pub(super) const STATUS_EXISTING: i32 = 0;
pub(super) const STATUS_ADDED: i32 = 1;
pub(super) const STATUS_DELETED: i32 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ManifestEntry {
    pub(super) status: i32,
    pub(super) snapshot_id: Option<i64>,
    pub(super) sequence_number: Option<i64>,
    pub(super) file_sequence_number: Option<i64>,
    pub(super) data_file: DataFile,
}

/// An entry of a manifest list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ManifestFile {
    pub(super) manifest_path: String,
    manifest_length: i64,
    partition_spec_id: i32,
    content: i32,
    sequence_number: i64,
    min_sequence_number: i64,
    pub(super) added_snapshot_id: i64,
    added_files_count: i32,
    existing_files_count: i32,
    pub(super) deleted_files_count: i32,
    added_rows_count: i64,
    existing_rows_count: i64,
    deleted_rows_count: i64,
    partitions: Option<Vec<FieldSummary>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct FieldSummary {
    contains_null: bool,
    contains_nan: Option<bool>,
    lower_bound: Option<Bytes>,
    upper_bound: Option<Bytes>,
}

impl ManifestEntry {
    pub(super) fn is_live(&self) -> bool {
        self.status != STATUS_DELETED
    }
}

impl ManifestFile {
    /// Writes `entries` to `path` as a manifest of `snapshot`. Either all or none are data files.
    pub(super) fn write(
        lake: &Lake,
        path: &str,
        table: &TableMetadata,
        snapshot: &Snapshot,
        entries: &[ManifestEntry],
    ) -> Result<Self> {
        let partition_fields = &table.partition_specs[0].fields;
        let is_data = entries.iter().all(|entry| entry.data_file.is_data());
        let header = [
            ("schema", table.schemas[0].to_string()),
            ("schema-id", "0".to_owned()),
            ("partition-spec", serde_json::to_string(partition_fields)?),
            ("partition-spec-id", "0".to_owned()),
            ("content", if is_data { "data" } else { "deletes" }.to_owned()),
        ];
        let schema = build_manifest_schema(!partition_fields.is_empty(), is_data);
        let content = encode_avro(schema, &header, entries)?;
        let filter_entries = |status| entries.iter().filter(move |entry| entry.status == status);
        let count_files = |status| filter_entries(status).count() as i32;
        let count_rows =
            |status| filter_entries(status).map(|entry| entry.data_file.record_count).sum();
        let min_sequence_number =
            filter_entries(STATUS_EXISTING).filter_map(|entry| entry.sequence_number).min();
        Ok(Self {
            manifest_path: lake.write_file(path, &content)?,
            manifest_length: content.len() as i64,
            partition_spec_id: 0,
            content: (!is_data).into(),
            sequence_number: snapshot.sequence_number,
            min_sequence_number: min_sequence_number.unwrap_or(snapshot.sequence_number),
            added_snapshot_id: snapshot.snapshot_id,
            added_files_count: count_files(STATUS_ADDED),
            existing_files_count: count_files(STATUS_EXISTING),
            deleted_files_count: count_files(STATUS_DELETED),
            added_rows_count: count_rows(STATUS_ADDED),
            existing_rows_count: count_rows(STATUS_EXISTING),
            deleted_rows_count: count_rows(STATUS_DELETED),
            partitions: Some(summarize_partitions(entries).into_iter().collect()),
        })
    }

    /// Reads the entries, with inherited sequence numbers filled in.
    pub(super) fn read_entries(&self, lake: &Lake) -> Result<Vec<ManifestEntry>> {
        let mut entries: Vec<ManifestEntry> = decode_avro(&lake.read_file(&self.manifest_path)?)?;
        for entry in &mut entries {
            entry.sequence_number.get_or_insert(self.sequence_number);
            entry.file_sequence_number.get_or_insert(self.sequence_number);
        }
        Ok(entries)
    }

    pub(super) fn is_data(&self) -> bool {
        self.content == 0
    }

    pub(super) fn get_live_file_count(&self) -> usize {
        (self.added_files_count + self.existing_files_count) as usize
    }

    pub(super) fn get_live_row_count(&self) -> i64 {
        self.added_rows_count + self.existing_rows_count
    }

    /// Returns whether the partition bounds include `day`. `None` is the only partition of an
    /// unpartitioned table.
    pub(super) fn may_contain_day(&self, day: Option<i32>) -> bool {
        let decode =
            |bound: &Option<Bytes>| Some(i32::from_le_bytes(bound.as_deref()?.try_into().ok()?));
        self.partitions.iter().flatten().all(|summary| {
            (decode(&summary.lower_bound)..=decode(&summary.upper_bound)).contains(&day)
        })
    }
}

impl Snapshot {
    pub(super) fn read_manifests(&self, lake: &Lake) -> Result<Vec<ManifestFile>> {
        decode_avro(&lake.read_file(&self.manifest_list)?)
    }

    pub(super) fn write_manifests(&self, lake: &Lake, manifests: &[ManifestFile]) -> Result<()> {
        let header = [
            ("snapshot-id", self.snapshot_id.to_string()),
            ("parent-snapshot-id", json!(self.parent_snapshot_id).to_string()),
            ("sequence-number", self.sequence_number.to_string()),
        ];
        let content = encode_avro(build_manifest_list_schema(), &header, manifests)?;
        lake.write_file(lake.get_relative_path(&self.manifest_list)?, &content)?;
        Ok(())
    }
}

fn summarize_partitions(entries: &[ManifestEntry]) -> Option<FieldSummary> {
    let days = entries.iter().filter_map(|entry| entry.data_file.partition.day);
    let encode = |day: i32| Some(Bytes::copy_from_slice(&day.to_le_bytes()));
    Some(FieldSummary {
        contains_null: false,
        contains_nan: Some(false),
        lower_bound: encode(days.clone().min()?),
        upper_bound: encode(days.max()?),
    })
}

fn encode_avro<T: Serialize>(
    schema: Value,
    header: &[(&str, String)],
    records: &[T],
) -> Result<Vec<u8>> {
    let schema = Schema::parse(schema)?;
    let codec = Codec::Deflate(DeflateSettings::default());
    let mut writer = Writer::with_codec(&schema, Vec::new(), codec)?;
    writer.add_user_metadata("format-version".to_owned(), "2")?;
    for (key, value) in header {
        writer.add_user_metadata((*key).to_owned(), value)?;
    }
    for record in records {
        writer.append_value(apache_avro::to_value(record)?.resolve(&schema)?)?;
    }
    Ok(writer.into_inner()?)
}

fn decode_avro<T: DeserializeOwned>(content: &[u8]) -> Result<Vec<T>> {
    Reader::new(content)?.map(|value| Ok(apache_avro::from_value(&value?)?)).collect()
}

fn build_required(id: i32, name: &str, avro_type: impl Serialize) -> Value {
    json!({"name": name, "type": avro_type, "field-id": id})
}

fn build_optional(id: i32, name: &str, avro_type: impl Serialize) -> Value {
    json!({"name": name, "type": ["null", avro_type], "default": null, "field-id": id})
}

fn build_record(name: &str, fields: &[Value]) -> Value {
    json!({"type": "record", "name": name, "fields": fields})
}

fn build_list(element_id: i32, element_type: impl Serialize) -> Value {
    json!({"type": "array", "items": element_type, "element-id": element_id})
}

/// Builds a map from field ID to `value_type`. The value's ID is `key_id + 1`.
fn build_metric_map(key_id: i32, value_type: &str) -> Value {
    let value_id = key_id + 1;
    let fields =
        [build_required(key_id, "key", "int"), build_required(value_id, "value", value_type)];
    let entry = build_record(&format!("k{key_id}_v{value_id}"), &fields);
    json!({"type": "array", "logicalType": "map", "items": entry})
}

fn build_manifest_schema(is_partitioned: bool, is_data: bool) -> Value {
    let date_type = json!({"type": "int", "logicalType": "date"});
    let day_field =
        is_partitioned.then(|| build_optional(PARTITION_FIELD_ID, PARTITION_FIELD_NAME, date_type));
    let mut data_file_fields = vec![
        build_required(134, "content", "int"),
        build_required(100, "file_path", "string"),
        build_required(101, "file_format", "string"),
        build_required(102, "partition", build_record("r102", day_field.as_slice())),
        build_required(103, "record_count", "long"),
        build_required(104, "file_size_in_bytes", "long"),
        build_optional(108, "column_sizes", build_metric_map(117, "long")),
        build_optional(109, "value_counts", build_metric_map(119, "long")),
        build_optional(110, "null_value_counts", build_metric_map(121, "long")),
        build_optional(137, "nan_value_counts", build_metric_map(138, "long")),
        build_optional(125, "lower_bounds", build_metric_map(126, "bytes")),
        build_optional(128, "upper_bounds", build_metric_map(129, "bytes")),
        build_optional(132, "split_offsets", build_list(133, "long")),
    ];
    if !is_data {
        data_file_fields.push(build_optional(135, "equality_ids", build_list(136, "int")));
    }
    let fields = [
        build_required(0, "status", "int"),
        build_optional(1, "snapshot_id", "long"),
        build_optional(3, "sequence_number", "long"),
        build_optional(4, "file_sequence_number", "long"),
        build_required(2, "data_file", build_record("r2", &data_file_fields)),
    ];
    build_record("manifest_entry", &fields)
}

fn build_manifest_list_schema() -> Value {
    let summary_fields = [
        build_required(509, "contains_null", "boolean"),
        build_optional(518, "contains_nan", "boolean"),
        build_optional(510, "lower_bound", "bytes"),
        build_optional(511, "upper_bound", "bytes"),
    ];
    let fields = [
        build_required(500, "manifest_path", "string"),
        build_required(501, "manifest_length", "long"),
        build_required(502, "partition_spec_id", "int"),
        build_required(517, "content", "int"),
        build_required(515, "sequence_number", "long"),
        build_required(516, "min_sequence_number", "long"),
        build_required(503, "added_snapshot_id", "long"),
        build_required(504, "added_files_count", "int"),
        build_required(505, "existing_files_count", "int"),
        build_required(506, "deleted_files_count", "int"),
        build_required(512, "added_rows_count", "long"),
        build_required(513, "existing_rows_count", "long"),
        build_required(514, "deleted_rows_count", "long"),
        build_optional(507, "partitions", build_list(508, build_record("r508", &summary_fields))),
    ];
    build_record("manifest_file", &fields)
}
