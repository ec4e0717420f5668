//! The table metadata document, `vN.metadata.json`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use arrow::datatypes::{DataType, Schema, TimeUnit};
use chrono::Utc;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::commit_log::Operation;

pub(super) const PARTITION_FIELD_ID: i32 = 1000;
pub(super) const PARTITION_FIELD_NAME: &str = "day";

/// The source of a table's partition field, by column name.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Partitioning {
    Unpartitioned,
    DayOfTimestamp(&'static str),
    IdentityOfDate(&'static str),
}

/// Has exactly one schema and one partition spec. `snapshots` is a linear history, oldest first.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct TableMetadata {
    format_version: i32,
    table_uuid: Uuid,
    location: String,
    pub(super) last_sequence_number: i64,
    last_updated_ms: i64,
    last_column_id: usize,
    current_schema_id: i32,
    pub(super) schemas: [Value; 1],
    default_spec_id: i32,
    pub(super) partition_specs: [PartitionSpec; 1],
    last_partition_id: i32,
    default_sort_order_id: i32,
    sort_orders: Value,
    pub(super) properties: Value,
    pub(super) current_snapshot_id: Option<i64>,
    refs: Value,
    pub(super) snapshots: Vec<Snapshot>,
    snapshot_log: Vec<Value>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct PartitionSpec {
    spec_id: i32,
    pub(super) fields: Vec<Value>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Snapshot {
    pub(super) snapshot_id: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) parent_snapshot_id: Option<i64>,
    pub(super) sequence_number: i64,
    pub(super) timestamp_ms: i64,
    pub(super) manifest_list: String,
    pub(super) summary: Summary,
    pub(super) schema_id: i32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) operation: Operation,
    #[serde(flatten)]
    pub(super) counters: BTreeMap<String, String>,
}

impl TableMetadata {
    /// Describes an empty table. A column's field ID is its index plus one.
    pub(super) fn new(
        location: String,
        schema: &Schema,
        partitioning: Partitioning,
    ) -> Result<Self> {
        let fields = build_partition_fields(schema, partitioning)?;
        Ok(Self {
            format_version: 2,
            table_uuid: Uuid::new_v4(),
            location,
            last_sequence_number: 0,
            last_updated_ms: Utc::now().timestamp_millis(),
            last_column_id: schema.fields().len(),
            current_schema_id: 0,
            schemas: [convert_schema(schema)?],
            default_spec_id: 0,
            last_partition_id: PARTITION_FIELD_ID - 1 + fields.len() as i32,
            partition_specs: [PartitionSpec { spec_id: 0, fields }],
            default_sort_order_id: 0,
            sort_orders: json!([{"order-id": 0, "fields": []}]),
            properties: json!({"write.parquet.compression-codec": "zstd"}),
            current_snapshot_id: None,
            refs: json!({}),
            snapshots: Vec::new(),
            snapshot_log: Vec::new(),
        })
    }

    /// Makes `snapshot` the current snapshot.
    pub(super) fn add_snapshot(&mut self, snapshot: Snapshot) {
        let Snapshot { snapshot_id, timestamp_ms, .. } = snapshot;
        self.last_sequence_number = snapshot.sequence_number;
        self.last_updated_ms = timestamp_ms;
        self.current_snapshot_id = Some(snapshot_id);
        self.refs = json!({"main": {"snapshot-id": snapshot_id, "type": "branch"}});
        self.snapshot_log.push(json!({"snapshot-id": snapshot_id, "timestamp-ms": timestamp_ms}));
        self.snapshots.push(snapshot);
    }

    /// Removes and returns the oldest `count` snapshots.
    pub(super) fn remove_snapshots(&mut self, count: usize) -> Vec<Snapshot> {
        self.last_updated_ms = Utc::now().timestamp_millis();
        self.snapshot_log.drain(..count);
        self.snapshots.drain(..count).collect()
    }
}

fn build_partition_fields(schema: &Schema, partitioning: Partitioning) -> Result<Vec<Value>> {
    let (column, transform) = match partitioning {
        Partitioning::Unpartitioned => return Ok(Vec::new()),
        Partitioning::DayOfTimestamp(column) => (column, "day"),
        Partitioning::IdentityOfDate(column) => (column, "identity"),
    };
    Ok(vec![json!({
        "name": PARTITION_FIELD_NAME,
        "transform": transform,
        "source-id": schema.index_of(column)? + 1,
        "field-id": PARTITION_FIELD_ID,
    })])
}

fn convert_schema(schema: &Schema) -> Result<Value> {
    let mut fields = Vec::new();
    for (field, id) in schema.fields().iter().zip(1..) {
        fields.push(json!({
            "id": id,
            "name": field.name(),
            "required": !field.is_nullable(),
            "type": convert_type(field.data_type())?,
        }));
    }
    Ok(json!({"type": "struct", "schema-id": 0, "fields": fields}))
}

fn convert_type(data_type: &DataType) -> Result<String> {
    let name = match data_type {
        DataType::Boolean => "boolean",
        DataType::Int32 => "int",
        DataType::Int64 => "long",
        DataType::Float64 => "double",
        DataType::Date32 => "date",
        DataType::Timestamp(TimeUnit::Microsecond, None) => "timestamp",
        DataType::Utf8 => "string",
        DataType::Decimal128(precision, scale) => &format!("decimal({precision}, {scale})"),
        other => bail!("cannot convert type {other} to an Iceberg type"),
    };
    Ok(name.to_owned())
}
