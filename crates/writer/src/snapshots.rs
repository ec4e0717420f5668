//! Writes the manifests of a new snapshot.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use shoal_catalog::find_item;
use shoal_commit::{FileLayout, find_next_sequence_number};
use shoal_core::Result;
use shoal_storage::Storage;
use uuid::Uuid;

use crate::create_unsupported_error;
use crate::manifests::{
    ManifestFile, SnapshotVersion, decode_manifest_list, encode_manifest, encode_manifest_list,
};
use crate::partition_specs::find_spec_schema;
use crate::removed_files::{is_unreadable, sum_removals, write_removals};
use crate::written_files::DataFile;

/// Readers plan with one manifest in a task or in memory.
const MAX_MANIFEST_FILE_COUNT: usize = 4096;

/// The updates that make a snapshot current, and the files that were written for it.
pub(crate) struct PreparedSnapshot {
    pub updates: Vec<Value>,
    pub urls: Vec<String>,
}

/// Prepares the snapshot `id`, which adds `files` to the table with `metadata`, or replaces its rows.
pub(crate) async fn prepare_snapshot(
    storage: &Storage,
    metadata: &Value,
    (id, timestamp_ms): (i64, i64),
    layout: &FileLayout,
    files: &[DataFile],
    delete_files: &BTreeMap<i32, Vec<DataFile>>,
    keeps_rows: bool,
) -> Result<PreparedSnapshot> {
    let version = SnapshotVersion { id, sequence_number: find_next_sequence_number(metadata) };
    let parent = find_item(&metadata["snapshots"], "snapshot-id", &metadata["current-snapshot-id"]);
    let parent_id = parent.and_then(|it| it["snapshot-id"].as_i64());
    let (mut manifests, mut urls, attempt_id) = (Vec::new(), Vec::new(), Uuid::new_v4());
    let mut groups = vec![(&layout.spec, files)];
    for (&spec_id, files) in delete_files {
        let spec = find_item(&metadata["partition-specs"], "spec-id", &spec_id.into());
        groups.push((
            spec.ok_or_else(|| {
                create_unsupported_error("deletes for a file whose partition spec is missing")
            })?,
            files,
        ));
    }
    let chunks = groups
        .iter()
        .flat_map(|&(spec, files)| files.chunks(MAX_MANIFEST_FILE_COUNT).map(move |it| (spec, it)));
    for (index, (spec, files)) in Vec::from_iter(chunks).into_iter().enumerate() {
        let url = format!("{}/{attempt_id}-m{index}.avro", layout.metadata_url);
        let schema = find_spec_schema(metadata, &layout.schema, spec);
        let (content, manifest) = encode_manifest(&url, (schema, spec), files, version)?;
        storage.write_object(&url, content).await?;
        manifests.push(manifest);
        urls.push(url);
    }
    if parent.is_some()
        != metadata["current-snapshot-id"].as_number().is_some_and(|it| it.as_i64() != Some(-1))
    {
        return Err(create_unsupported_error("a table whose current snapshot is missing"));
    }
    let kept_parent = parent.filter(|_| keeps_rows);
    let mut removed_totals = Vec::new();
    if let Some(parent) = parent {
        let mut inherited = match read_live_manifests(storage, parent).await {
            Err(error) if !keeps_rows && is_unreadable(&error) => Vec::new(),
            result => result?,
        };
        if !keeps_rows {
            // SeaweedFS's table buckets accept only the names that Java gives its manifests.
            let url_prefix = format!("{}/{}-m", layout.metadata_url, Uuid::new_v4());
            inherited = write_removals(storage, inherited, &url_prefix, version).await?;
            urls.extend(inherited.iter().map(|it| it.get_url().to_owned()));
            removed_totals = sum_removals(&inherited);
        }
        manifests.extend(inherited);
    }
    let list_url = format!("{}/{}1-{attempt_id}.avro", layout.metadata_url, format_list_prefix(id));
    storage.write_object(&list_url, encode_manifest_list(manifests, version, parent_id)?).await?;

    let delete_files = Vec::from_iter(delete_files.values().flatten().cloned());
    let operation = match (delete_files.is_empty(), files.is_empty()) {
        (true, _) if keeps_rows || parent.is_none() => "append",
        (_, true) => "delete",
        _ => "overwrite",
    };
    let mut snapshot = json!({
        "snapshot-id": id,
        "sequence-number": version.sequence_number,
        // Time travel needs the times in order, and another writer's clock may be ahead.
        "timestamp-ms": timestamp_ms.max(metadata["last-updated-ms"].as_i64().unwrap_or_default()),
        "manifest-list": list_url,
        "schema-id": layout.schema["schema-id"],
        "summary": create_summary(operation, kept_parent, files, &delete_files),
    });
    for (key, total) in removed_totals {
        snapshot["summary"][key] = total.to_string().into();
    }
    if let Some(parent_id) = parent_id {
        snapshot["parent-snapshot-id"] = parent_id.into();
    }
    let mut reference =
        metadata["refs"]["main"].as_object().cloned().map_or(json!({}), Value::Object);
    for (key, value) in [
        ("action", json!("set-snapshot-ref")),
        ("ref-name", json!("main")),
        ("type", json!("branch")),
        ("snapshot-id", json!(id)),
    ] {
        reference[key] = value;
    }
    urls.push(list_url);
    Ok(PreparedSnapshot {
        updates: vec![json!({"action": "add-snapshot", "snapshot": snapshot}), reference],
        urls,
    })
}

/// Returns the start of the file name of each manifest list that is written for `snapshot_id`.
pub(crate) fn format_list_prefix(snapshot_id: i64) -> String {
    format!("snap-{snapshot_id}-")
}

async fn read_live_manifests(storage: &Storage, snapshot: &Value) -> Result<Vec<ManifestFile>> {
    let url = snapshot["manifest-list"]
        .as_str()
        .ok_or_else(|| create_unsupported_error("after a snapshot without a manifest list"))?;
    let mut manifests = decode_manifest_list(url, &storage.read(url).await?)?;
    manifests.retain(ManifestFile::has_live_files);
    Ok(manifests)
}

/// A total that `kept_parent` lacks is omitted.
fn create_summary(
    operation: &str,
    kept_parent: Option<&Value>,
    files: &[DataFile],
    delete_files: &[DataFile],
) -> Value {
    let mut summary = json!({"operation": operation, "engine-name": "shoal"});
    for (name, added) in [
        ("data-files", files.len() as i64),
        ("records", files.iter().map(|it| it.row_count).sum()),
        ("files-size", files.iter().chain(delete_files).map(|it| it.size_bytes).sum()),
        ("delete-files", delete_files.len() as i64),
        ("position-deletes", delete_files.iter().map(|it| it.row_count).sum()),
        ("equality-deletes", 0),
    ] {
        let key = format!("total-{name}");
        if let Some(total) =
            kept_parent.map_or(Some(0), |it| it["summary"][&key].as_str()?.parse::<i64>().ok())
        {
            summary[key] = (total + added).to_string().into();
        }
        if added > 0 {
            summary[format!("added-{name}")] = added.to_string().into();
        }
    }
    summary
}
