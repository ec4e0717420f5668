//! Encodes the manifests and manifest lists of Iceberg's format 2.

use apache_avro::types::Value as Avro;
use arrow::datatypes::DataType;
use bytes::Bytes;
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::Constant;
use uuid::Uuid;

use crate::containers::{Container, write_container};
use crate::partitions::{PartitionField, Partitioner};
use crate::schemas::parse_fields;
use crate::statistics::{decode_decimal, encode_bound, find_extremes, is_nan};
use crate::written_files::{ColumnMetrics, DataFile};

/// The name, ID and type of each field of a manifest list, and its name in format 1 if that differs.
const LIST_FIELDS: [(&str, i32, &str, &str); 13] = [
    ("manifest_path", 500, "string", ""),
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
pub(crate) struct ManifestFile(Vec<(String, Avro)>);

impl ManifestFile {
    pub(crate) fn get_url(&self) -> &str {
        match &self.0[0].1 {
            Avro::String(url) => url,
            _ => "",
        }
    }

    /// Returns the integer field `name`, which must be among [`LIST_FIELDS`].
    pub(crate) fn get_number(&self, name: &str) -> i64 {
        match self.0.iter().find(|it| it.0 == name).map(|it| &it.1) {
            Some(&Avro::Int(value)) => value.into(),
            Some(&Avro::Long(value)) => value,
            _ => 0,
        }
    }

    /// Replaces the field `name`, which must be `partitions` or among [`LIST_FIELDS`].
    pub(crate) fn set_field(&mut self, name: &str, value: impl Into<Avro>) {
        self.0.iter_mut().find(|it| it.0 == name).expect("a manifest has the field").1 =
            value.into();
    }

    pub(crate) fn has_live_files(&self) -> bool {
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
    let entries = files.iter().zip(&partitions).map(|(file, values)| {
        let values = values.iter().zip(&fields).map(|(value, field)| {
            create_option(convert_partition_value(value, &field.result_type))
        });
        create_entry(file, Avro::Record(names.iter().cloned().zip(values).collect()), snapshot.id)
    });
    let content = encode_container(&create_entry_schema(&fields, &names), &header, entries)?;
    let summarize = |(index, field): (usize, &PartitionField)| {
        let mut values = partitions.iter().map(|values| &values[index]);
        let (lower, upper) = find_extremes(values.clone()).unzip();
        let encode = |bound: Option<Constant>| {
            create_option(bound.map(|it| Avro::Bytes(encode_bound(&it, &field.result_type))))
        };
        create_record([
            ("contains_null", values.clone().any(|it| *it == Constant::Null).into()),
            ("contains_nan", create_option(Some(values.any(is_nan).into()))),
            ("lower_bound", encode(lower)),
            ("upper_bound", encode(upper)),
        ])
    };
    let values = [
        url.into(),
        Avro::Long(content.len() as i64),
        Avro::Int(spec["spec-id"].as_i64().unwrap_or_default() as i32),
        Avro::Int(has_deletes.into()),
        snapshot.sequence_number.into(),
        snapshot.sequence_number.into(),
        snapshot.id.into(),
        Avro::Int(files.len() as i32),
        Avro::Int(0),
        Avro::Int(0),
        Avro::Long(files.iter().map(|it| it.row_count).sum()),
        Avro::Long(0),
        Avro::Long(0),
    ];
    let mut entry = Vec::from_iter(LIST_FIELDS.iter().map(|it| it.0.to_owned()).zip(values));
    entry.push((
        "partitions".to_owned(),
        create_option(Some(Avro::Array(fields.iter().enumerate().map(summarize).collect()))),
    ));
    Ok((content, ManifestFile(entry)))
}

pub(crate) fn encode_manifest_list(
    manifests: Vec<ManifestFile>,
    snapshot: SnapshotVersion,
    parent_id: Option<i64>,
) -> Result<Bytes> {
    let summary = [
        define_field("contains_null", 509, "boolean".into()),
        define_optional("contains_nan", 518, "boolean".into()),
        define_optional("lower_bound", 510, "bytes".into()),
        define_optional("upper_bound", 511, "bytes".into()),
    ];
    let mut fields = Vec::from_iter(
        LIST_FIELDS.iter().map(|&(name, id, kind, _)| define_field(name, id, kind.into())),
    );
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
    encode_container(
        &define_record("manifest_file", &fields),
        &header,
        manifests.into_iter().map(|it| Avro::Record(it.0)),
    )
}

/// Reads the list of any writer. A list of format 1 has no sequence numbers, which are then 0.
pub(crate) fn decode_manifest_list(url: &str, content: &[u8]) -> Result<Vec<ManifestFile>> {
    let report_error = |cause: &dyn std::fmt::Display| {
        Error::new(ErrorKind::Corrupt, format!("cannot extend the manifest list {url}: {cause}"))
    };
    let convert_entry = |entry: Avro| {
        let convert_field = |&(name, _, kind, old_name): &(&str, i32, &str, &str)| {
            let value = match (find_value(&entry, name).or(find_value(&entry, old_name)), name) {
                (Some(Avro::Int(value)), _) if kind == "long" => Avro::Long((*value).into()),
                (Some(value), _) => value.clone(),
                (None, "content") => Avro::Int(0),
                (None, "sequence_number" | "min_sequence_number") => Avro::Long(0),
                (None, _) => return Err(report_error(&format!("an entry has no {name}"))),
            };
            Ok((name.to_owned(), value))
        };
        let mut fields = LIST_FIELDS.iter().map(convert_field).collect::<Result<Vec<_>>>()?;
        let convert_summary = |summary: &Avro| {
            let copy_optional = |name| (name, create_option(find_value(summary, name).cloned()));
            let contains_null = (
                "contains_null",
                find_value(summary, "contains_null").cloned().unwrap_or(true.into()),
            );
            create_record([
                contains_null,
                copy_optional("contains_nan"),
                copy_optional("lower_bound"),
                copy_optional("upper_bound"),
            ])
        };
        let summaries = match find_value(&entry, "partitions") {
            Some(Avro::Array(summaries)) => {
                Some(Avro::Array(summaries.iter().map(convert_summary).collect()))
            }
            _ => None,
        };
        fields.push(("partitions".to_owned(), create_option(summaries)));
        Ok(ManifestFile(fields))
    };
    let mut manifests = Vec::new();
    Container::open(url, content)?
        .visit_records(|entry| convert_entry(entry).map(|it| manifests.push(it)))?;
    Ok(manifests)
}

/// Returns the URL and the partition of each live file in the manifest of any writer. The values lack
/// their logical types.
pub(crate) fn decode_partitions(url: &str, content: &[u8]) -> Result<Vec<(String, Vec<Constant>)>> {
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
    let create_map = |get_value: fn(&ColumnMetrics) -> Option<Avro>| {
        let create_pair = |it: &ColumnMetrics| {
            Some(create_record([("key", it.field_id.into()), ("value", get_value(it)?)]))
        };
        create_option(Some(Avro::Array(file.columns.iter().filter_map(create_pair).collect())))
    };
    let data_file = create_record([
        ("content", Avro::Int(file.deleted_url.is_some().into())),
        ("file_path", file.url.as_str().into()),
        ("file_format", "PARQUET".into()),
        ("partition", partition),
        ("record_count", file.row_count.into()),
        ("file_size_in_bytes", file.size_bytes.into()),
        ("column_sizes", create_map(|it| Some(it.size_bytes.into()))),
        ("value_counts", create_map(|it| Some(it.value_count.into()))),
        ("null_value_counts", create_map(|it| it.null_count.map(Avro::Long))),
        ("nan_value_counts", create_map(|it| it.nan_count.map(Avro::Long))),
        ("lower_bounds", create_map(|it| Some(Avro::Bytes(it.bounds.clone()?.0)))),
        ("upper_bounds", create_map(|it| Some(Avro::Bytes(it.bounds.clone()?.1)))),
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

fn encode_container(
    schema: &Value,
    header: &[(&str, String)],
    mut records: impl Iterator<Item = Avro>,
) -> Result<Bytes> {
    let fixed = [("avro.schema", schema.to_string()), ("format-version", "2".to_owned())];
    let entries = header.iter().chain(&fixed);
    let header = entries.map(|(key, value)| ((*key).to_owned(), Avro::Bytes(value.clone().into())));
    write_container(header.collect(), |append_record| records.try_for_each(append_record))
}
