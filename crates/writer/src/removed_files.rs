//! Lists the files that `TRUNCATE` or a replacement removes, as entries with the status `DELETED`.
//! Iceberg's Java library finds the conflicts of a concurrent `UPDATE` or compaction by those.

use apache_avro::types::Value as Avro;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;
use tokio::sync::Semaphore;

use crate::containers::{Container, write_container};
use crate::manifests::{DELETED_STATUS, ManifestFile, SnapshotVersion, find_value};
use crate::run_blocking;

const MAX_CONCURRENT_REWRITES: usize = 64;
/// The size of the manifests that are rewritten at one time, unless there is only one.
const MAX_REWRITTEN_BYTES: i64 = 16 << 20;
const STATISTICS_FIELDS: [&str; 6] = [
    "column_sizes",
    "value_counts",
    "null_value_counts",
    "nan_value_counts",
    "lower_bounds",
    "upper_bounds",
];

/// For each of `manifests`, writes one in which `snapshot` removes all live files, and returns those.
pub(crate) async fn write_removals(
    storage: &Storage,
    manifests: Vec<ManifestFile>,
    url_prefix: &str,
    snapshot: SnapshotVersion,
) -> Result<Vec<ManifestFile>> {
    let budget = &Semaphore::new(MAX_REWRITTEN_BYTES as usize);
    let rewrites =
        stream::iter(manifests.into_iter().enumerate()).map(|(index, mut manifest)| async move {
            let size_bytes = manifest.get_number("manifest_length").clamp(0, MAX_REWRITTEN_BYTES);
            let _permits = budget.acquire_many(size_bytes as u32).await;
            let content = match rewrite_manifest(storage, &manifest, snapshot.id).await {
                Err(error) if is_unreadable(&error) => {
                    tracing::warn!(%error, "a replacement omits the entries of an unreadable manifest");
                    return Ok(None);
                }
                result => result?,
            };
            let url = format!("{url_prefix}{index}.avro");
            let count_live = |unit| {
                ["added", "existing"]
                    .map(|it| manifest.get_number(&format!("{it}_{unit}_count")))
                    .iter()
                    .sum::<i64>()
            };
            let (file_count, row_count) = (count_live("files"), count_live("rows"));
            for (name, value) in [
                ("manifest_length", content.len() as i64),
                ("sequence_number", snapshot.sequence_number),
                ("min_sequence_number", snapshot.sequence_number),
                ("added_snapshot_id", snapshot.id),
                ("added_files_count", 0),
                ("existing_files_count", 0),
                ("deleted_files_count", file_count),
                ("added_rows_count", 0),
                ("existing_rows_count", 0),
                ("deleted_rows_count", row_count),
            ] {
                manifest.set_number(name, value);
            }
            // A replacement may change the type of a partition column, and so that of its bounds.
            (manifest.url, manifest.partitions) = (url.clone(), None);
            storage.write_object(&url, content).await.map(|()| Some(manifest))
        });
    let manifests: Vec<_> = rewrites.buffered(MAX_CONCURRENT_REWRITES).try_collect().await?;
    Ok(manifests.into_iter().flatten().collect())
}

/// Returns whether `error` shows a manifest or a list that no retry can read. The table must stay
/// replaceable, so the files of such a manifest are removed without entries.
pub(crate) fn is_unreadable(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::MissingFile | ErrorKind::Corrupt | ErrorKind::Unsupported)
}

/// Holds one decoded entry at a time, since all of them take about 85 times the manifest's size.
async fn rewrite_manifest(
    storage: &Storage,
    manifest: &ManifestFile,
    snapshot_id: i64,
) -> Result<Bytes> {
    let (url, sequence_number) = (manifest.url.clone(), manifest.get_number("sequence_number"));
    let content = storage.read(&url).await?;
    let rewrite = move || {
        let container = Container::open(&url, &content)?;
        write_container(container.header.clone(), |append_record| {
            container.visit_records(|mut entry| {
                if find_value(&entry, "status") == Some(&DELETED_STATUS.into()) {
                    return Ok(());
                }
                mark_deleted(&mut entry, snapshot_id, sequence_number);
                append_record(entry)
            })
        })
    };
    run_blocking(rewrite).await
}

fn mark_deleted(entry: &mut Avro, snapshot_id: i64, manifest_sequence_number: i64) {
    let Avro::Record(fields) = entry else { return };
    for (name, value) in fields {
        // Only an added entry inherits its sequence numbers from its manifest.
        let number = match (name.as_str(), &mut *value) {
            ("status", _) => DELETED_STATUS.into(),
            ("snapshot_id", _) => snapshot_id.into(),
            (
                "sequence_number" | "data_sequence_number" | "file_sequence_number",
                Avro::Union(_, it),
            ) if **it == Avro::Null => manifest_sequence_number.into(),
            ("data_file", Avro::Record(file)) => {
                remove_statistics(file);
                continue;
            }
            _ => continue,
        };
        *value = match value {
            Avro::Union(index, it) if **it == Avro::Null => {
                Avro::Union(1 - *index, Box::new(number))
            }
            Avro::Union(index, _) => Avro::Union(*index, Box::new(number)),
            _ => number,
        };
    }
}

/// The statistics are most of an entry, and a file without them conflicts with every filter.
fn remove_statistics(file: &mut [(String, Avro)]) {
    for (name, value) in file {
        if STATISTICS_FIELDS.contains(&name.as_str())
            && let Avro::Union(_, it) = value
            && let Avro::Array(entries) = &mut **it
        {
            // PyIceberg's `entries` table fails on a null map.
            entries.clear();
        }
    }
}

/// Returns the entries of a snapshot's summary for the result of [`write_removals`].
pub(crate) fn sum_removals(manifests: &[ManifestFile]) -> Vec<(&'static str, i64)> {
    let totals = [
        ("deleted-data-files", 0, "deleted_files_count"),
        ("deleted-records", 0, "deleted_rows_count"),
        ("removed-delete-files", 1, "deleted_files_count"),
    ];
    let sum_field = |(key, content, field)| {
        let selected = manifests.iter().filter(|it| it.get_number("content") == content);
        (key, selected.map(|it| it.get_number(field)).sum())
    };
    totals.into_iter().map(sum_field).filter(|it| it.1 > 0).collect()
}
