//! `$snapshots`, `$history` and `$refs`, which need only the metadata file.

use std::collections::{BTreeMap, HashSet};
use std::iter::successors;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, Int32Array, Int64Array, MapBuilder, RecordBatch,
    StringViewArray, StringViewBuilder, TimestampMicrosecondArray,
};
use serde::Deserialize;
use serde_json::Value;
use shoal_core::{Error, Result, TableVersion};

use crate::iceberg::TableMetadata;

#[derive(Deserialize)]
struct Document {
    snapshots: Option<Vec<Snapshot>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Snapshot {
    snapshot_id: i128,
    parent_snapshot_id: Option<i128>,
    timestamp_ms: i64,
    manifest_list: Option<String>,
    summary: Option<BTreeMap<String, Value>>,
}

const OPERATION_KEY: &str = "operation";

pub(super) fn list_snapshots(metadata: &TableMetadata) -> Result<RecordBatch> {
    let snapshots = metadata.parse_content::<Document>()?.snapshots.unwrap_or_default();
    let mut summaries = MapBuilder::new(None, StringViewBuilder::new(), StringViewBuilder::new());
    for snapshot in &snapshots {
        for (key, value) in snapshot.summary.iter().flatten().filter(|it| it.0 != OPERATION_KEY) {
            summaries.keys().append_value(key);
            summaries.values().append_value(value.as_str().map_or(value.to_string(), String::from));
        }
        summaries.append(true).expect("each key has a value");
    }
    let rows = || snapshots.iter();
    let operations = rows().map(|it| it.summary.as_ref()?.get(OPERATION_KEY)?.as_str());
    let parent_ids = rows().map(|it| Some(it.parent_snapshot_id? as i64));
    combine_columns([
        ("committed_at", collect_times(rows().map(|it| it.timestamp_ms))),
        ("snapshot_id", collect_column::<Int64Array, _>(rows().map(|it| it.snapshot_id as i64))),
        ("parent_id", collect_column::<Int64Array, _>(parent_ids)),
        ("operation", collect_column::<StringViewArray, _>(operations)),
        (
            "manifest_list",
            collect_column::<StringViewArray, _>(rows().map(|it| it.manifest_list.as_deref())),
        ),
        ("summary", Arc::new(summaries.finish())),
    ])
}

pub(super) fn list_history(metadata: &TableMetadata) -> Result<RecordBatch> {
    let current = metadata.select_snapshot(&TableVersion::Current)?;
    let ancestors = successors(current, |snapshot| metadata.find_parent(snapshot));
    // The parents in a corrupt file may form a cycle.
    let ancestor_ids: HashSet<_> =
        ancestors.take(metadata.snapshots.len()).map(|it| it.snapshot_id).collect();
    let ids = || metadata.snapshot_log.iter().map(|entry| entry.snapshot_id);
    let parent_ids = ids().map(|id| Some(metadata.snapshots.get(&id)?.parent_snapshot_id? as i64));
    let ancestor_flags = ids().map(|id| Some(ancestor_ids.contains(&id)));
    combine_columns([
        ("made_current_at", collect_times(metadata.snapshot_log.iter().map(|it| it.timestamp_ms))),
        ("snapshot_id", collect_column::<Int64Array, _>(ids())),
        ("parent_id", collect_column::<Int64Array, _>(parent_ids)),
        ("is_current_ancestor", collect_column::<BooleanArray, _>(ancestor_flags)),
    ])
}

pub(super) fn list_refs(metadata: &TableMetadata) -> Result<RecordBatch> {
    let refs = || metadata.refs.values();
    combine_columns([
        ("name", collect_column::<StringViewArray, _>(metadata.refs.keys().map(Some))),
        (
            "type",
            collect_column::<StringViewArray, _>(refs().map(|it| Some(it.r#type.to_uppercase()))),
        ),
        ("snapshot_id", collect_column::<Int64Array, _>(refs().map(|it| it.snapshot_id))),
        (
            "max_reference_age_in_ms",
            collect_column::<Int64Array, _>(refs().map(|it| it.max_ref_age_ms)),
        ),
        (
            "min_snapshots_to_keep",
            collect_column::<Int32Array, _>(refs().map(|it| it.min_snapshots_to_keep)),
        ),
        (
            "max_snapshot_age_in_ms",
            collect_column::<Int64Array, _>(refs().map(|it| it.max_snapshot_age_ms)),
        ),
    ])
}

fn collect_column<A: Array + FromIterator<T> + 'static, T>(
    values: impl Iterator<Item = T>,
) -> ArrayRef {
    Arc::new(A::from_iter(values))
}

fn collect_times(milliseconds: impl Iterator<Item = i64>) -> ArrayRef {
    let microseconds = milliseconds.map(|time| time.checked_mul(1000));
    Arc::new(TimestampMicrosecondArray::from_iter(microseconds).with_timezone("UTC"))
}

fn combine_columns<const N: usize>(columns: [(&str, ArrayRef); N]) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))
        .map_err(|error| Error::internal(error.to_string()))
}
