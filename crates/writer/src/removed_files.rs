//! Lists the files that `TRUNCATE` or a replacement removes, as entries with the status `DELETED`.
//! Iceberg's Java library finds the conflicts of a concurrent `UPDATE` or compaction by those.

use apache_avro::types::Value as Avro;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::Result;
use shoal_storage::Storage;

use crate::containers::Container;
use crate::manifests::{DELETED_STATUS, ManifestFile, SnapshotVersion, find_value};

const MAX_CONCURRENT_REWRITES: usize = 4;

/// For each of `manifests`, writes one in which `snapshot` removes all live files, and returns those.
pub(crate) async fn write_removals(
    storage: &Storage,
    manifests: Vec<ManifestFile>,
    url_prefix: &str,
    snapshot: SnapshotVersion,
) -> Result<Vec<ManifestFile>> {
    let rewrites =
        stream::iter(manifests.into_iter().enumerate()).map(|(index, mut manifest)| async move {
            let old_content = storage.read(manifest.get_url()).await?;
            let content = remove_entries(&manifest, &old_content, snapshot.id)?.encode()?;
            let url = format!("{url_prefix}{index}.avro");
            let count_live = |unit| {
                ["added", "existing"]
                    .map(|it| manifest.get_number(&format!("{it}_{unit}_count")))
                    .iter()
                    .sum::<i64>()
            };
            let (file_count, row_count) = (count_live("files"), count_live("rows"));
            for (name, value) in [
                ("manifest_path", Avro::from(url.as_str())),
                ("manifest_length", Avro::Long(content.len() as i64)),
                ("sequence_number", snapshot.sequence_number.into()),
                ("min_sequence_number", snapshot.sequence_number.into()),
                ("added_snapshot_id", snapshot.id.into()),
                ("added_files_count", Avro::Int(0)),
                ("existing_files_count", Avro::Int(0)),
                ("deleted_files_count", Avro::Int(file_count as i32)),
                ("added_rows_count", Avro::Long(0)),
                ("existing_rows_count", Avro::Long(0)),
                ("deleted_rows_count", row_count.into()),
                // A replacement may change the type of a partition column, and so that of its bounds.
                ("partitions", Avro::Union(0, Avro::Null.into())),
            ] {
                manifest.set_field(name, value);
            }
            storage.write_object(&url, content).await.map(|()| manifest)
        });
    rewrites.buffered(MAX_CONCURRENT_REWRITES).try_collect().await
}

fn remove_entries(manifest: &ManifestFile, content: &[u8], snapshot_id: i64) -> Result<Container> {
    let mut container = Container::decode(manifest.get_url(), content)?;
    container.records.retain(|it| find_value(it, "status") != Some(&DELETED_STATUS.into()));
    for record in &mut container.records {
        let Avro::Record(fields) = record else { continue };
        for (name, value) in fields {
            // Only an added entry inherits its sequence numbers from its manifest.
            let number = match (name.as_str(), &*value) {
                ("status", _) => DELETED_STATUS.into(),
                ("snapshot_id", _) => snapshot_id.into(),
                (
                    "sequence_number" | "data_sequence_number" | "file_sequence_number",
                    Avro::Union(_, it),
                ) if **it == Avro::Null => manifest.get_number("sequence_number").into(),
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
    Ok(container)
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
