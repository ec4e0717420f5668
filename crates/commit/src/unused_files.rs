//! Deletes the data files of a write that its table does not have. A file in doubt stays.
//!
//! The steps only show that no request can add a file later. That no snapshot has it already, only a
//! later read of the table shows.

use std::collections::BTreeSet;

use shoal_core::{ErrorKind, QueryId, Result};
use shoal_ledger::{StoreTime, WriteMarker, WrittenTable};

use crate::observation::{has_all_snapshots_from, has_snapshot};
use crate::steps::{History, Step, decode_files};
use crate::{CommitEnvironment, FAILURE_MARKER_NAME};

/// The files of a write that has ended. Its node allows writes, and its ledger accepted the write.
pub struct Cleanup {
    query_id: QueryId,
    plan_id: u64,
    table: WrittenTable,
    directory_url: String,
    last_step_index: usize,
    /// The names of the committed files that the first step has, and the number of the others.
    committed_names: BTreeSet<String>,
    staged_file_count: usize,
    has_sent_request: bool,
    has_expired: bool,
}

/// Returns `None` if all files must stay.
pub(crate) fn prepare_cleanup<E: CommitEnvironment>(
    marker: &WriteMarker,
    history: &History<'_>,
    has_expired: bool,
) -> Result<Option<Cleanup>> {
    let History { query_id, steps, .. } = history;
    let Some((table, directory_url)) = marker.table.clone().zip(marker.directory_url.clone())
    else {
        return Ok(None);
    };
    let (committed_files, staged_file_count): (Vec<E::File>, _) =
        match (steps.first(), steps.last()) {
            (Some(Step::Aborted(Some(_))), _) => Default::default(),
            (Some(Step::Committing { files, plan, .. }), Some(Step::Ended(outcome))) => {
                match outcome {
                    Ok(()) if history.list_sent_requests().is_empty() => Default::default(),
                    Ok(()) => (
                        decode_files(files)?,
                        plan.staged_files.as_ref().map_or(0, |it| it.file_count),
                    ),
                    Err(error) if error.kind == ErrorKind::UnknownOutcome => return Ok(None),
                    // A proxy may have repeated a request whose first copy is still in flight.
                    Err(error)
                        if error.kind.is_transient()
                            && !history.list_sent_requests().is_empty() =>
                    {
                        return Ok(None);
                    }
                    Err(_) => Default::default(),
                }
            }
            _ => return Ok(None),
        };
    let names = committed_files.iter().map(|it| get_file_name(E::get_file_url(it)).to_owned());
    Ok(Some(Cleanup {
        query_id: *query_id,
        plan_id: marker.plan_id,
        table,
        directory_url,
        last_step_index: steps.len() - 1,
        committed_names: names.collect(),
        staged_file_count,
        has_sent_request: !history.list_sent_requests().is_empty(),
        has_expired,
    }))
}

impl Cleanup {
    /// Deletes the files that the table does not have. Any delay is safe.
    pub async fn delete_files(self, environment: &impl CommitEnvironment) -> Result<()> {
        let Self { query_id, plan_id, table, directory_url, last_step_index, .. } = &self;
        let ledger = environment.get_ledger();
        let mut names = environment.list_files(table, directory_url).await?;
        names.retain(|it| self.has_expired || it != FAILURE_MARKER_NAME);
        names.retain(|it| !self.committed_names.contains(it));
        if names.len() == self.staged_file_count {
            names.clear();
        }
        if !names.is_empty() {
            // Steps that replace expired ones say nothing about the requests of those.
            if !ledger.is_write_step_original(*query_id, *last_step_index).await? {
                return Ok(());
            }
            let Some(used_urls) = list_used_files(environment, &self).await? else {
                return Ok(());
            };
            let used_names = BTreeSet::from_iter(used_urls.iter().map(|it| get_file_name(it)));
            names.retain(|it| !used_names.contains(it.as_str()));
            environment.delete_staged_manifests(table, *plan_id, &used_urls).await?;
        }
        environment.delete_files(table, directory_url, names).await
    }
}

fn get_file_name(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |it| it.1)
}

/// Reads the table, and returns the files that the write's snapshot has added to it, or `None` if
/// it does not show them.
async fn list_used_files<E: CommitEnvironment>(
    environment: &E,
    cleanup: &Cleanup,
) -> Result<Option<BTreeSet<String>>> {
    let (table, snapshot_id) = (&cleanup.table, cleanup.plan_id);
    let WrittenTable { namespace, name, uuid, .. } = table;
    let mut object = environment.load_object(namespace, name).await?;
    object.take_if(|it| E::describe_object(it).0 != uuid);
    if object.is_none()
        && (!table.is_new
            || environment.has_manifests(table, snapshot_id, StoreTime::default()).await?)
    {
        object = environment.find_object(namespace, uuid).await?;
    }
    // A table that is not found may be unreadable, or in another catalog, or be registered again.
    let Some(object) = object else {
        return Ok((table.is_new && !cleanup.has_sent_request).then(BTreeSet::new));
    };
    if has_snapshot::<E>(&object, snapshot_id) {
        return environment.list_added_files(table, &object, snapshot_id).await.map(Some);
    }
    // The files of an expired snapshot stay in its successors.
    Ok(has_all_snapshots_from::<E>(&object, table.min_sequence_number).then(BTreeSet::new))
}
