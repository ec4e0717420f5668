//! Writes the manifests of a new snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_catalog::find_item;
use shoal_commit::{FileLayout, WritePlan, find_next_sequence_number};
use shoal_core::Result;
use shoal_storage::Storage;
use uuid::Uuid;

use crate::manifests::{
    ManifestFile, SnapshotVersion, encode_manifest, encode_manifest_list, visit_live_manifests,
};
use crate::partition_specs::find_spec_schema;
use crate::removed_files::{is_unreadable, sum_removals, write_removals};
use crate::written_files::DataFile;
use crate::{create_unsupported_error, report_encoding_error, run_blocking};

/// Readers plan with one manifest in a task or in memory.
pub(crate) const MAX_MANIFEST_FILE_COUNT: usize = 4096;

/// The updates that make a snapshot current, and the files that were written for it.
pub(crate) struct PreparedSnapshot {
    pub updates: Vec<Value>,
    pub urls: Vec<String>,
}

/// Prepares the snapshot of `plan`, which adds `files` to the table with `metadata`, or replaces its rows.
pub(crate) async fn prepare_snapshot(
    storage: &Storage,
    metadata: &Value,
    (plan, timestamp_ms): (&WritePlan, i64),
    layout: &FileLayout,
    files: &[DataFile],
    delete_files: &BTreeMap<i32, Vec<DataFile>>,
    keeps_rows: bool,
) -> Result<PreparedSnapshot> {
    let (id, staged) = (plan.id as i64, plan.staged_files.as_ref());
    let version = SnapshotVersion { id, sequence_number: find_next_sequence_number(metadata) };
    let parent = find_item(&metadata["snapshots"], "snapshot-id", &metadata["current-snapshot-id"]);
    let parent_id = parent.and_then(|it| it["snapshot-id"].as_i64());
    let (mut manifests, mut urls, attempt_id) = (Vec::new(), Vec::new(), Uuid::new_v4());
    let mut added = FileTotals::from_files(files.iter());
    for encoded in staged.iter().flat_map(|it| &it.manifests) {
        let mut manifest = ManifestFile::deserialize(encoded).map_err(report_encoding_error)?;
        manifest.set_number("sequence_number", version.sequence_number);
        manifest.set_number("min_sequence_number", version.sequence_number);
        added.file_count += manifest.get_number("added_files_count");
        added.row_count += manifest.get_number("added_rows_count");
        manifests.push(manifest);
    }
    added.size_bytes += staged.map_or(0, |it| it.size_bytes);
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
        let (own_url, schema, spec, files) =
            (url.clone(), schema.clone(), spec.clone(), files.to_vec());
        let (content, manifest) =
            run_blocking(move || encode_manifest(&own_url, (&schema, &spec), &files, version))
                .await?;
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
    let (mut removed_totals, mut inherited) = (Vec::new(), None);
    if let Some(parent) = kept_parent {
        inherited = Some(read_manifest_list(storage, parent).await?);
    } else if let Some(parent) = parent {
        let live = match read_live_manifests(storage, parent).await {
            Err(error) if is_unreadable(&error) => Vec::new(),
            result => result?,
        };
        // SeaweedFS's table buckets accept only the names that Java gives its manifests.
        let url_prefix = format!("{}/{}-m", layout.metadata_url, Uuid::new_v4());
        let removals = write_removals(storage, live, &url_prefix, version).await?;
        urls.extend(removals.iter().map(|it| it.url.clone()));
        removed_totals = sum_removals(&removals);
        manifests.extend(removals);
    }
    let list_url = format!("{}/{}1-{attempt_id}.avro", layout.metadata_url, format_list_prefix(id));
    let encode_list = move || encode_manifest_list(manifests, inherited, version, parent_id);
    storage.write_object(&list_url, run_blocking(encode_list).await?).await?;

    let deletes = FileTotals::from_files(delete_files.values().flatten());
    let operation = match (deletes.file_count == 0, added.file_count == 0) {
        // Other writers' conflict checks skip this operation, which changes no row.
        (true, true) if keeps_rows => "replace",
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
        "summary": create_summary(operation, kept_parent, &added, &deletes),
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

/// Returns its URL and its content.
async fn read_manifest_list(storage: &Storage, snapshot: &Value) -> Result<(String, Bytes)> {
    let url = snapshot["manifest-list"]
        .as_str()
        .ok_or_else(|| create_unsupported_error("after a snapshot without a manifest list"))?;
    Ok((url.to_owned(), storage.read(url).await?))
}

pub(crate) async fn read_live_manifests(
    storage: &Storage,
    snapshot: &Value,
) -> Result<Vec<ManifestFile>> {
    let (url, content) = read_manifest_list(storage, snapshot).await?;
    run_blocking(move || {
        let mut manifests = Vec::new();
        visit_live_manifests(&url, &content, |it| {
            manifests.push(it);
            Ok(())
        })?;
        Ok(manifests)
    })
    .await
}

struct FileTotals {
    file_count: i64,
    row_count: i64,
    size_bytes: i64,
}

impl FileTotals {
    fn from_files<'a>(files: impl Iterator<Item = &'a DataFile> + Clone) -> Self {
        Self {
            file_count: files.clone().count() as i64,
            row_count: files.clone().map(|it| it.row_count).sum(),
            size_bytes: files.map(|it| it.size_bytes).sum(),
        }
    }
}

/// A total that `kept_parent` lacks is omitted.
fn create_summary(
    operation: &str,
    kept_parent: Option<&Value>,
    files: &FileTotals,
    deletes: &FileTotals,
) -> Value {
    let mut summary = json!({"operation": operation, "engine-name": "shoal"});
    for (name, added) in [
        ("data-files", files.file_count),
        ("records", files.row_count),
        ("files-size", files.size_bytes + deletes.size_bytes),
        ("delete-files", deletes.file_count),
        ("position-deletes", deletes.row_count),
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
