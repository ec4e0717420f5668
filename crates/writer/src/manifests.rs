//! Encodes the manifests and manifest lists of Iceberg's format 2.

use apache_avro::types::Value as Avro;
use arrow::datatypes::DataType;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::Constant;
use shoal_storage::Storage;
use uuid::Uuid;

use crate::containers::{Container, Header, write_container};
use crate::partitions::{PartitionField, Partitioner};
use crate::row_changes::FILE_PATH_FIELD_ID;
use crate::run_blocking;
use crate::schemas::parse_fields;
use crate::statistics::{decode_decimal, encode_bound, find_extremes, is_nan};
use crate::written_files::{ColumnMetrics, DataFile};

/// The name, ID and type of each integer field of a manifest list, and its name in format 1 if that differs.
const LIST_FIELDS: [(&str, i32, &str, &str); 12] = [
    ("manifest_length", 501, "long", ""),
    ("partition_spec_id", 502, "int", ""),
    ("content", 517, "int", ""),
    ("sequence_number", 515, "long", ""),
    ("min_sequence_number", 516, "long", ""),
    ("added_snapshot_id", 503, "long", ""),
    ("added_files_count", 504, "int", "added_data_files_count"),
    ("existing_files_count", 505, "int", "existing_data_files_count"),
    ("deleted_files_count", 506, "int", "deleted_data_files_count"),
    ("added_rows_count", 512, "long", ""),
    ("existing_rows_count", 513, "long", ""),
    ("deleted_rows_count", 514, "long", ""),
];
const ADDED_STATUS: i32 = 1;
pub(crate) const DELETED_STATUS: i32 = 2;

/// One entry of a manifest list.
#[derive(Serialize, Deserialize)]
pub(crate) struct ManifestFile {
    pub url: String,
    /// The values of [`LIST_FIELDS`].
    numbers: [i64; LIST_FIELDS.len()],
    pub partitions: Option<Vec<PartitionSummary>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PartitionSummary {
    contains_null: bool,
    contains_nan: Option<bool>,
    lower_bound: Option<Vec<u8>>,
    upper_bound: Option<Vec<u8>>,
}

fn find_field_index(name: &str) -> usize {
    LIST_FIELDS.iter().position(|it| it.0 == name).expect("a manifest has the field")
}

impl ManifestFile {
    /// Returns the field `name`, which must be among [`LIST_FIELDS`].
    pub(crate) fn get_number(&self, name: &str) -> i64 {
        self.numbers[find_field_index(name)]
    }

    /// Replaces the field `name`, which must be among [`LIST_FIELDS`].
    pub(crate) fn set_number(&mut self, name: &str, value: i64) {
        self.numbers[find_field_index(name)] = value;
    }

    fn into_record(self) -> Avro {
        let numbers = LIST_FIELDS.iter().zip(self.numbers).map(|(&(name, _, kind, _), value)| {
            (name, if kind == "int" { Avro::Int(value as i32) } else { Avro::Long(value) })
        });
        let convert_summary = |it: PartitionSummary| {
            create_record([
                ("contains_null", it.contains_null.into()),
                ("contains_nan", create_option(it.contains_nan.map(Avro::Boolean))),
                ("lower_bound", create_option(it.lower_bound.map(Avro::Bytes))),
                ("upper_bound", create_option(it.upper_bound.map(Avro::Bytes))),
            ])
        };
        let partitions =
            self.partitions.map(|it| Avro::Array(it.into_iter().map(convert_summary).collect()));
        let fields = [("manifest_path", self.url.into())].into_iter().chain(numbers);
        let fields = fields.chain([("partitions", create_option(partitions))]);
        Avro::Record(fields.map(|(name, value)| (name.to_owned(), value)).collect())
    }

    fn has_live_files(&self) -> bool {
        self.get_number("added_files_count") + self.get_number("existing_files_count") > 0
    }
}

/// The ID and the sequence number of a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotVersion {
    pub id: i64,
    pub sequence_number: i64,
}

/// Returns a manifest that adds `files`, and its entry in a list if it is stored at `url`. They are all
/// data files or all delete files.
pub(crate) fn encode_manifest(
    url: &str,
    (schema, spec): (&Value, &Value),
    files: &[DataFile],
    snapshot: SnapshotVersion,
) -> Result<(Bytes, ManifestFile)> {
    let fields = Partitioner::new(spec, &parse_fields(schema)?)?.fields;
    let has_deletes = files.iter().any(|it| it.deleted_url.is_some());
    let header = [
        ("schema", schema.to_string()),
        ("schema-id", schema["schema-id"].to_string()),
        ("partition-spec", spec["fields"].to_string()),
        ("partition-spec-id", spec["spec-id"].to_string()),
        ("content", if has_deletes { "deletes" } else { "data" }.to_owned()),
    ];
    let partitions = Vec::from_iter(files.iter().map(|file| {
        let values = file.partition.iter().zip(&fields);
        Vec::from_iter(values.map(|(value, field)| apply_logical_type(value, &field.result_type)))
    }));
    let names = list_avro_names(&fields);
    let mut entries = files.iter().zip(&partitions).map(|(file, values)| {
        let values = values.iter().zip(&fields).map(|(value, field)| {
            create_option(convert_partition_value(value, &field.result_type))
        });
        create_entry(file, Avro::Record(names.iter().cloned().zip(values).collect()), snapshot.id)
    });
    let content = write_container(
        create_header(&create_entry_schema(&fields, &names), &header),
        |append_record| entries.try_for_each(append_record),
    )?;
    let summarize = |(index, field): (usize, &PartitionField)| {
        let mut values = partitions.iter().map(|values| &values[index]);
        let (lower, upper) = find_extremes(values.clone()).unzip();
        let encode =
            |bound: Option<Constant>| bound.map(|it| encode_bound(&it, &field.result_type));
        PartitionSummary {
            contains_null: values.clone().any(|it| *it == Constant::Null),
            contains_nan: Some(values.any(is_nan)),
            lower_bound: encode(lower),
            upper_bound: encode(upper),
        }
    };
    let partitions = Some(fields.iter().enumerate().map(summarize).collect());
    let mut manifest =
        ManifestFile { url: url.to_owned(), numbers: Default::default(), partitions };
    for (name, value) in [
        ("manifest_length", content.len() as i64),
        ("partition_spec_id", spec["spec-id"].as_i64().unwrap_or_default()),
        ("content", has_deletes.into()),
        ("sequence_number", snapshot.sequence_number),
        ("min_sequence_number", snapshot.sequence_number),
        ("added_snapshot_id", snapshot.id),
        ("added_files_count", files.len() as i64),
        ("added_rows_count", files.iter().map(|it| it.row_count).sum()),
    ] {
        manifest.set_number(name, value);
    }
    Ok((content, manifest))
}

/// Returns a list of `manifests`, and of those with live files in `inherited`, the URL and the content of
/// another list. It holds one entry of that at a time.
pub(crate) fn encode_manifest_list(
    manifests: Vec<ManifestFile>,
    inherited: Option<(String, Bytes)>,
    snapshot: SnapshotVersion,
    parent_id: Option<i64>,
) -> Result<Bytes> {
    let summary = [
        define_field("contains_null", 509, "boolean".into()),
        define_optional("contains_nan", 518, "boolean".into()),
        define_optional("lower_bound", 510, "bytes".into()),
        define_optional("upper_bound", 511, "bytes".into()),
    ];
    let mut fields = vec![define_field("manifest_path", 500, "string".into())];
    fields
        .extend(LIST_FIELDS.iter().map(|&(name, id, kind, _)| define_field(name, id, kind.into())));
    fields.push(define_optional(
        "partitions",
        507,
        json!({"type": "array", "element-id": 508, "items": define_record("r508", &summary)}),
    ));
    let header = [
        ("snapshot-id", snapshot.id.to_string()),
        ("parent-snapshot-id", json!(parent_id).to_string()),
        ("sequence-number", snapshot.sequence_number.to_string()),
    ];
    let header = create_header(&define_record("manifest_file", &fields), &header);
    write_container(header, |append_record| {
        let mut append = |manifest: ManifestFile| append_record(manifest.into_record());
        manifests.into_iter().try_for_each(&mut append)?;
        inherited.map_or(Ok(()), |(url, content)| visit_live_manifests(&url, &content, append))
    })
}

/// Calls `visit` for each manifest with live files in the list of any writer. A list of format 1 has no
/// sequence numbers, which are then 0.
pub(crate) fn visit_live_manifests(
    url: &str,
    content: &[u8],
    mut visit: impl FnMut(ManifestFile) -> Result<()>,
) -> Result<()> {
    let report_absence = |name: &str| {
        let message = format!("cannot extend the manifest list {url}: an entry has no {name}");
        Error::new(ErrorKind::Corrupt, message)
    };
    let convert_summary = |summary: &Avro| {
        let find_flag = |name| find_value(summary, name).map(|it| *it != false.into());
        let find_bytes = |name| match find_value(summary, name) {
            Some(Avro::Bytes(bytes)) => Some(bytes.clone()),
            _ => None,
        };
        PartitionSummary {
            contains_null: find_flag("contains_null").unwrap_or(true),
            contains_nan: find_flag("contains_nan"),
            lower_bound: find_bytes("lower_bound"),
            upper_bound: find_bytes("upper_bound"),
        }
    };
    Container::open(url, content)?.visit_records(|entry| {
        let Some(Avro::String(url)) = find_value(&entry, "manifest_path") else {
            return Err(report_absence("manifest_path"));
        };
        let mut numbers = [0; LIST_FIELDS.len()];
        for (number, &(name, .., old_name)) in numbers.iter_mut().zip(&LIST_FIELDS) {
            *number =
                match (find_value(&entry, name).or_else(|| find_value(&entry, old_name)), name) {
                    (Some(&Avro::Int(value)), _) => value.into(),
                    (Some(&Avro::Long(value)), _) => value,
                    (None, "content" | "sequence_number" | "min_sequence_number") => 0,
                    _ => return Err(report_absence(name)),
                };
        }
        let partitions = match find_value(&entry, "partitions") {
            Some(Avro::Array(summaries)) => Some(summaries.iter().map(convert_summary).collect()),
            _ => None,
        };
        let manifest = ManifestFile { url: url.clone(), numbers, partitions };
        if manifest.has_live_files() { visit(manifest) } else { Ok(()) }
    })
}

/// Returns the URL and the partition of each live file in the manifest of any writer. The values lack
/// their logical types.
pub(crate) async fn read_partitions(
    storage: &Storage,
    url: String,
) -> Result<Vec<(String, Vec<Constant>)>> {
    let content = storage.read(&url).await?;
    run_blocking(move || decode_partitions(&url, &content)).await
}

fn decode_partitions(url: &str, content: &[u8]) -> Result<Vec<(String, Vec<Constant>)>> {
    let report_error = |cause: &dyn std::fmt::Display| {
        Error::new(ErrorKind::Corrupt, format!("cannot read the partitions in {url}: {cause}"))
    };
    let mut partitions = Vec::new();
    Container::open(url, content)?.visit_records(|entry| {
        let find_field = |name| find_value(find_value(&entry, "data_file")?, name);
        let (Some(Avro::String(path)), Some(Avro::Record(fields))) =
            (find_field("file_path"), find_field("partition"))
        else {
            return Err(report_error(&"an entry has no file_path or no partition"));
        };
        if find_value(&entry, "status") != Some(&DELETED_STATUS.into()) {
            let values = fields.iter().map(|(name, value)| {
                read_partition_value(value)
                    .ok_or_else(|| report_error(&format!("{name} has an unknown type")))
            });
            partitions.push((path.clone(), values.collect::<Result<_>>()?));
        }
        Ok(())
    })?;
    Ok(partitions)
}

fn read_partition_value(value: &Avro) -> Option<Constant> {
    Some(match value {
        Avro::Union(_, value) => return read_partition_value(value),
        Avro::Null => Constant::Null,
        &Avro::Boolean(value) => Constant::Boolean(value),
        &Avro::Int(value) => Constant::Integer(value.into()),
        &Avro::Long(value) => Constant::Integer(value),
        &Avro::Float(value) => Constant::Float(value.into()),
        &Avro::Double(value) => Constant::Float(value),
        Avro::String(text) => Constant::String(text.clone()),
        Avro::Bytes(bytes) | Avro::Fixed(_, bytes) => Constant::Binary(bytes.clone()),
        _ => return None,
    })
}

/// Converts a `value` of [`decode_partitions`] to `data_type`, and keeps one that has that type.
fn apply_logical_type(value: &Constant, data_type: &DataType) -> Constant {
    match (value, data_type) {
        (Constant::Binary(bytes), DataType::Decimal128(..)) => decode_decimal(bytes),
        (Constant::String(text), DataType::FixedSizeBinary(_))
            if let Ok(uuid) = Uuid::parse_str(text) =>
        {
            Constant::Binary(uuid.as_bytes().into())
        }
        _ => value.clone(),
    }
}

/// Returns a distinct name for each of `fields`. Some readers match partition values by name, so it is
/// the field's own, with the escapes of Iceberg's Java library.
fn list_avro_names(fields: &[PartitionField]) -> Vec<String> {
    let escape = |(index, character): (usize, char)| match character {
        '0'..='9' if index == 0 => format!("_{character}"),
        _ if character == '_' || character.is_ascii_alphanumeric() => character.into(),
        _ => format!("_x{:X}", u32::from(character)),
    };
    let mut names = Vec::new();
    for field in fields {
        let mut name = String::from_iter(field.name.char_indices().map(escape));
        while name.is_empty() || names.contains(&name) {
            name.push('_');
        }
        names.push(name);
    }
    names
}

/// Returns the field `name` of `record`, unless it is absent or NULL.
pub(crate) fn find_value<'a>(record: &'a Avro, name: &str) -> Option<&'a Avro> {
    let Avro::Record(fields) = record else { return None };
    match &fields.iter().find(|it| it.0 == name)?.1 {
        Avro::Union(_, value) => Some(&**value).filter(|it| **it != Avro::Null),
        value => Some(value),
    }
}

fn create_entry_schema(partition: &[PartitionField], names: &[String]) -> Value {
    let define_map = |name, id, key_id: i32, kind: &str| {
        let entry = [
            define_field("key", key_id, "int".into()),
            define_field("value", key_id + 1, kind.into()),
        ];
        let items = define_record(&format!("k{key_id}_v{}", key_id + 1), &entry);
        define_optional(name, id, json!({"type": "array", "logicalType": "map", "items": items}))
    };
    let partition = partition.iter().zip(names).map(|(field, name)| {
        let mut definition = define_optional(name, field.id as i32, define_partition_type(field));
        if *name != field.name {
            definition["iceberg-field-name"] = field.name.as_str().into();
        }
        definition
    });
    let file = [
        define_field("content", 134, "int".into()),
        define_field("file_path", 100, "string".into()),
        define_field("file_format", 101, "string".into()),
        define_field("partition", 102, define_record("r102", &Vec::from_iter(partition))),
        define_field("record_count", 103, "long".into()),
        define_field("file_size_in_bytes", 104, "long".into()),
        define_map("column_sizes", 108, 117, "long"),
        define_map("value_counts", 109, 119, "long"),
        define_map("null_value_counts", 110, 121, "long"),
        define_map("nan_value_counts", 137, 138, "long"),
        define_map("lower_bounds", 125, 126, "bytes"),
        define_map("upper_bounds", 128, 129, "bytes"),
        define_optional(
            "split_offsets",
            132,
            json!({"type": "array", "element-id": 133, "items": "long"}),
        ),
        define_optional("referenced_data_file", 143, "string".into()),
    ];
    let entry = [
        define_field("status", 0, "int".into()),
        define_optional("snapshot_id", 1, "long".into()),
        define_optional("sequence_number", 3, "long".into()),
        define_optional("file_sequence_number", 4, "long".into()),
        define_field("data_file", 2, define_record("r2", &file)),
    ];
    define_record("manifest_entry", &entry)
}

fn create_entry(file: &DataFile, partition: Avro, snapshot_id: i64) -> Avro {
    let create_map = |get_value: &dyn Fn(&ColumnMetrics) -> Option<Avro>| {
        let create_pair = |it: &ColumnMetrics| {
            Some(create_record([("key", it.field_id.into()), ("value", get_value(it)?)]))
        };
        create_option(Some(Avro::Array(file.columns.iter().filter_map(create_pair).collect())))
    };
    // Equal bounds, which are not truncated, tell readers that a delete file belongs to one data file.
    let get_bounds = |column: &ColumnMetrics| match &file.deleted_url {
        Some(url) if column.field_id == FILE_PATH_FIELD_ID => {
            Some((url.clone().into(), url.clone().into()))
        }
        _ => column.bounds.clone(),
    };
    let data_file = create_record([
        ("content", Avro::Int(file.deleted_url.is_some().into())),
        ("file_path", file.url.as_str().into()),
        ("file_format", "PARQUET".into()),
        ("partition", partition),
        ("record_count", file.row_count.into()),
        ("file_size_in_bytes", file.size_bytes.into()),
        ("column_sizes", create_map(&|it| Some(it.size_bytes.into()))),
        ("value_counts", create_map(&|it| Some(it.value_count.into()))),
        ("null_value_counts", create_map(&|it| it.null_count.map(Avro::Long))),
        ("nan_value_counts", create_map(&|it| it.nan_count.map(Avro::Long))),
        ("lower_bounds", create_map(&|it| Some(Avro::Bytes(get_bounds(it)?.0)))),
        ("upper_bounds", create_map(&|it| Some(Avro::Bytes(get_bounds(it)?.1)))),
        (
            "split_offsets",
            create_option(Some(Avro::Array(
                file.split_offsets.iter().map(|&it| it.into()).collect(),
            ))),
        ),
        ("referenced_data_file", create_option(file.deleted_url.clone().map(Avro::String))),
    ]);
    create_record([
        ("status", ADDED_STATUS.into()),
        ("snapshot_id", create_option(Some(snapshot_id.into()))),
        ("sequence_number", create_option(None)),
        ("file_sequence_number", create_option(None)),
        ("data_file", data_file),
    ])
}

fn define_partition_type(field: &PartitionField) -> Value {
    let define_fixed =
        |size: usize| json!({"type": "fixed", "name": format!("fixed_{}", field.id), "size": size});
    match &field.result_type {
        DataType::Boolean => "boolean".into(),
        DataType::Int32 => "int".into(),
        DataType::Float32 => "float".into(),
        DataType::Float64 => "double".into(),
        DataType::Date32 => json!({"type": "int", "logicalType": "date"}),
        DataType::Time64(_) => json!({"type": "long", "logicalType": "time-micros"}),
        DataType::Timestamp(_, zone) => {
            json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": zone.is_some()})
        }
        DataType::Utf8View => "string".into(),
        DataType::BinaryView => "bytes".into(),
        DataType::FixedSizeBinary(_) if field.is_uuid => {
            let mut fixed = define_fixed(16);
            fixed["logicalType"] = "uuid".into();
            fixed
        }
        &DataType::FixedSizeBinary(size) => define_fixed(size as usize),
        &DataType::Decimal128(precision, scale) => {
            let mut fixed = define_fixed(count_decimal_bytes(precision));
            (fixed["logicalType"], fixed["precision"], fixed["scale"]) =
                ("decimal".into(), precision.into(), scale.into());
            fixed
        }
        _ => "long".into(),
    }
}

fn convert_partition_value(value: &Constant, data_type: &DataType) -> Option<Avro> {
    Some(match (value.clone(), data_type) {
        (Constant::Boolean(value), _) => value.into(),
        (Constant::Integer(value), DataType::Int32 | DataType::Date32) => Avro::Int(value as i32),
        (Constant::Integer(value), _) => Avro::Long(value),
        (Constant::Float(value), DataType::Float32) => Avro::Float(value as f32),
        (Constant::Float(value), _) => Avro::Double(value),
        (Constant::String(text), _) => Avro::String(text),
        (Constant::Binary(bytes), DataType::FixedSizeBinary(_)) => Avro::Fixed(bytes.len(), bytes),
        (Constant::Binary(bytes), _) => Avro::Bytes(bytes),
        (Constant::Decimal(value), &DataType::Decimal128(precision, _)) => {
            let size = count_decimal_bytes(precision);
            Avro::Fixed(size, value.to_be_bytes()[16 - size..].to_vec())
        }
        _ => return None,
    })
}

fn count_decimal_bytes(precision: u8) -> usize {
    (10u128.pow(precision.into()).ilog2() as usize + 2).div_ceil(8)
}

fn define_field(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "field-id": id, "type": kind})
}

fn define_optional(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "field-id": id, "type": ["null", kind], "default": null})
}

fn define_record(name: &str, fields: &[Value]) -> Value {
    json!({"type": "record", "name": name, "fields": fields})
}

fn create_record<const N: usize>(fields: [(&str, Avro); N]) -> Avro {
    Avro::Record(fields.map(|(name, value)| (name.to_owned(), value)).into())
}

fn create_option(value: Option<Avro>) -> Avro {
    Avro::Union(value.is_some().into(), value.unwrap_or(Avro::Null).into())
}

fn create_header(schema: &Value, entries: &[(&str, String)]) -> Header {
    let fixed = [("avro.schema", schema.to_string()), ("format-version", "2".to_owned())];
    let entries = entries.iter().chain(&fixed);
    entries.map(|(key, value)| ((*key).to_owned(), Avro::Bytes(value.clone().into()))).collect()
}
