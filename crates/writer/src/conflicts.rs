//! Checks that a statement which has read its table can still commit, and finds the partitions of the
//! files that it removes rows from.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::Value;
use shoal_catalog::find_item;
use shoal_commit::WritePlan;
use shoal_core::{Error, ErrorKind, Result, SnapshotEntry, SnapshotOperation, TableVersion};

use crate::Writer;
use crate::manifests::read_partitions;
use crate::written_files::DataFile;

/// Fails if a snapshot after `read_snapshot_id` may have changed what the statement should do.
///
/// A compaction changes no row. An append changes no row that was read, so it is allowed if the table's
/// property for this command says `snapshot`.
pub(crate) fn check_history(
    plan: &WritePlan,
    (metadata, snapshots): (&Value, &[SnapshotEntry]),
    read_snapshot_id: Option<i64>,
) -> Result<()> {
    let level =
        &metadata["properties"][format!("write.{}.isolation-level", plan.command.to_lowercase())];
    let mut id = metadata["current-snapshot-id"].as_i64().filter(|it| *it != -1);
    // The table had no rows and has none, as after a keyed write of no rows.
    let current =
        find_item(&metadata["snapshots"], "snapshot-id", &metadata["current-snapshot-id"]);
    if read_snapshot_id.is_none()
        && current.is_some_and(|it| it["summary"]["total-data-files"] == "0")
    {
        return Ok(());
    }
    let mut unvisited = HashMap::<_, _>::from_iter(snapshots.iter().map(|it| (it.id, it)));
    loop {
        if id == read_snapshot_id {
            return Ok(());
        }
        let Some(snapshot) = id.and_then(|it| unvisited.remove(&it)) else {
            break;
        };
        match snapshot.operation {
            // An expiry has removed the parent of a compaction that has none.
            SnapshotOperation::Replace if snapshot.parent_id.is_some() => {}
            SnapshotOperation::Append
                if level.as_str().is_some_and(|it| it.eq_ignore_ascii_case("snapshot")) => {}
            _ => break,
        }
        id = snapshot.parent_id;
    }
    Err(report_conflict(plan, "another commit has changed its rows"))
}

pub(crate) fn report_conflict(plan: &WritePlan, cause: &str) -> Error {
    Error::new(
        ErrorKind::WriteConflict,
        format!("{} of {} has not committed, because {cause}", plan.command, plan.format_name()),
    )
}

impl Writer {
    /// Gives each of `delete_files` the partition of its data file, and groups them by its spec. Fails if
    /// the current snapshot of `metadata` no longer has such a file.
    pub(crate) async fn assign_partitions(
        &self,
        plan: &WritePlan,
        metadata: &Value,
        delete_files: Vec<DataFile>,
    ) -> Result<BTreeMap<i32, Vec<DataFile>>> {
        let mut unassigned = BTreeMap::from_iter(
            delete_files.into_iter().filter_map(|it| Some((it.deleted_url.clone()?, it))),
        );
        let mut by_spec = BTreeMap::<_, Vec<_>>::new();
        if let Some(snapshot_id) =
            metadata["current-snapshot-id"].as_i64().filter(|_| !unassigned.is_empty())
        {
            let table = self
                .catalog
                .load_table(&plan.namespace, &plan.name, TableVersion::Snapshot(snapshot_id))
                .await?;
            let manifests = table
                .find_manifests(&HashSet::from_iter(unassigned.keys().map(String::as_str)))
                .await?;
            for (url, spec_id) in manifests {
                for (data_url, partition) in
                    read_partitions(&self.authorize_write(plan).await?, url).await?
                {
                    by_spec.entry(spec_id).or_default().extend(
                        unassigned.remove(&data_url).map(|it| DataFile { partition, ..it }),
                    );
                }
            }
        }
        match unassigned.is_empty() {
            true => Ok(by_spec),
            false => {
                Err(report_conflict(plan, "a file that it removes rows from has been rewritten"))
            }
        }
    }
}
