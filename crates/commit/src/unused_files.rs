//! Deletes the data files of a write that its table does not have. A file in doubt stays.
//!
//! The steps only show that no request can add a file later. That no snapshot has it already, only a
//! later read of the table shows.

use std::collections::BTreeSet;

use shoal_core::{ErrorKind, Result};
use shoal_ledger::{StoreTime, WriteMarker, WrittenTable};

use crate::observation::{has_all_snapshots_from, has_snapshot_with};
use crate::steps::{History, Step, decode_files};
use crate::{CommitEnvironment, FAILURE_MARKER_NAME};

/// The caller has verified that its node allows writes, and that its ledger accepted this one.
pub(crate) async fn delete_files<E: CommitEnvironment>(
    environment: &E,
    marker: &WriteMarker,
    history: &History<'_>,
    has_expired: bool,
) -> Result<()> {
    let History { ledger, query_id, steps } = history;
    let Some((table, directory_url)) = marker.table.as_ref().zip(marker.directory_url.as_ref())
    else {
        return Ok(());
    };
    let committed_files: Vec<E::File> = match (steps.first(), steps.last()) {
        (Some(Step::Aborted(Some(_))), _) => Vec::new(),
        (Some(Step::Committing { files, .. }), Some(Step::Ended(outcome))) => match outcome {
            Ok(()) if history.list_sent_requests().is_empty() => Vec::new(),
            Ok(()) => decode_files(files)?,
            Err(error) if error.kind == ErrorKind::UnknownOutcome => return Ok(()),
            // A proxy may have repeated a request whose first copy is still in flight.
            Err(error) if error.kind.is_transient() && !history.list_sent_requests().is_empty() => {
                return Ok(());
            }
            Err(_) => Vec::new(),
        },
        _ => return Ok(()),
    };
    // The directory of a new table must not remain.
    if !has_expired && !table.is_new && history.get_outcome() != Some(Ok(())) {
        _ = environment.write_failure_marker(table, directory_url).await;
    }
    let mut names = environment.list_files(table, directory_url).await?;
    names.retain(|it| has_expired || it != FAILURE_MARKER_NAME);
    remove_names(&mut names, committed_files.iter().map(E::get_file_url));
    if !names.is_empty() {
        // Steps that replace expired ones say nothing about the requests of those.
        if !ledger.is_write_step_original(*query_id, steps.len() - 1).await? {
            return Ok(());
        }
        let Some(used_urls) = list_used_files(environment, table, marker.plan_id).await? else {
            return Ok(());
        };
        remove_names(&mut names, used_urls.iter().map(String::as_str));
    }
    environment.delete_files(table, directory_url, &names).await
}

fn remove_names<'a>(names: &mut Vec<String>, urls: impl Iterator<Item = &'a str>) {
    let removed_names = BTreeSet::from_iter(urls.filter_map(|it| it.rsplit('/').next()));
    names.retain(|it| !removed_names.contains(it.as_str()));
}

/// Reads `table`, and returns the files that the snapshot `snapshot_id` has added to it, or `None` if
/// it does not show them.
async fn list_used_files<E: CommitEnvironment>(
    environment: &E,
    table: &WrittenTable,
    snapshot_id: u64,
) -> Result<Option<BTreeSet<String>>> {
    let WrittenTable { namespace, name, uuid, .. } = table;
    let mut object = environment.load_object(namespace, name).await?;
    object.take_if(|it| E::describe_object(it).0 != uuid);
    if object.is_none()
        && (!table.is_new || environment.has_manifests(table, StoreTime::default()).await?)
    {
        object = environment.find_object(namespace, uuid).await?;
    }
    // A dropped table can be registered again.
    let Some(object) = object else { return Ok(table.is_new.then(BTreeSet::new)) };
    let metadata = E::describe_object(&object).1;
    if has_snapshot_with(metadata, "snapshot-id", snapshot_id) {
        return environment.list_added_files(table, &object, snapshot_id).await.map(Some);
    }
    // The files of an expired snapshot stay in its successors.
    Ok(has_all_snapshots_from(metadata, table.min_sequence_number).then(BTreeSet::new))
}
