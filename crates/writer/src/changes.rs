//! For each kind of write: whether the catalog shows that it has applied, and else its next request.

use serde_json::Value;
use shoal_catalog::{CatalogChange, CommitError, CommitResult, StoredObject, find_item};
use shoal_core::{Error, ErrorKind, Result};

use crate::conflicts::check_history;
use crate::plan::{Change, DataFile, WritePlan};
use crate::snapshots::{find_next_sequence_number, prepare_snapshot};
use crate::{Writer, list_items};

/// Marks the version of a view that a write created.
pub(crate) const WRITE_ID_KEY: &str = "shoal.write-id";

/// What the catalog shows of a write.
pub(crate) enum Observation {
    Applied,
    /// It cannot apply to this state, whatever has become of the earlier requests.
    Invalid(Error),
    /// It can apply to this object, or to a free name.
    Possible(Option<StoredObject>),
}

/// A request that is about to be sent.
pub(crate) struct PreparedChange {
    base: Option<StoredObject>,
    updates: Vec<Value>,
    /// The files that only this request refers to.
    urls: Vec<String>,
}

impl PreparedChange {
    /// Returns the sequence number of the new snapshot, if the request updates a table. Of all requests
    /// with one number, at most one applies.
    pub(crate) fn get_sequence_number(&self) -> Option<i64> {
        self.base
            .as_ref()
            .filter(|_| !self.updates.is_empty())
            .map(|it| find_next_sequence_number(&it.metadata))
    }
}

/// What became of a request that would have added a snapshot, which the table does not have.
#[derive(PartialEq, Eq)]
pub(crate) enum RequestState {
    /// It may still apply, but only instead of a new request.
    Open,
    /// Another snapshot has its sequence number.
    Overtaken,
    /// The evidence has expired.
    Unknown,
}

pub(crate) fn find_request_state(table: &StoredObject, sequence_number: i64) -> RequestState {
    if find_item(&table.metadata["snapshots"], "sequence-number", &sequence_number.into()).is_some()
    {
        RequestState::Overtaken
    } else if find_next_sequence_number(&table.metadata) == sequence_number {
        RequestState::Open
    } else {
        RequestState::Unknown
    }
}

impl Writer {
    /// `has_sent` is whether a request of the write may have reached the catalog. Also returns the table
    /// that `plan` updates, if it still exists.
    pub(crate) async fn observe_catalog(
        &self,
        plan: &WritePlan,
        has_sent: bool,
    ) -> Result<(Observation, Option<StoredObject>)> {
        let WritePlan { namespace, name, .. } = plan;
        let create_error = |kind, text: &str| {
            Observation::Invalid(Error::new(kind, format!("{} {text}", plan.format_name())))
        };
        let report_change = || {
            create_error(
                ErrorKind::WriteConflict,
                "was dropped, replaced or altered during the statement",
            )
        };
        let object = match &plan.change {
            Change::Nothing => return Ok((Observation::Applied, None)),
            Change::CreateNamespace { .. } | Change::DropNamespace => None,
            _ => self.committer.load_object(namespace, name).await?,
        };
        let has_uuid = |uuid: &str| object.as_ref().is_some_and(|it| it.get_uuid() == uuid);
        let mut table = None;
        let observation = match &plan.change {
            Change::CreateTable { staged, .. }
                if has_uuid(staged["table-uuid"].as_str().unwrap_or_default()) =>
            {
                Observation::Applied
            }
            Change::UpdateTable { uuid, expected_fields, .. } => {
                table = object.clone().filter(|_| has_uuid(uuid));
                let has_snapshot = |it: &StoredObject| {
                    let find = |key| find_item(&it.metadata["snapshots"], key, &plan.id.into());
                    find("snapshot-id").or(find("parent-snapshot-id")).is_some()
                };
                let is_unchanged = |it: &StoredObject| {
                    expected_fields
                        .as_object()
                        .into_iter()
                        .flatten()
                        .all(|(key, value)| it.metadata[key] == *value)
                };
                match &table {
                    Some(table) if has_snapshot(table) => Observation::Applied,
                    Some(table) if is_unchanged(table) => Observation::Possible(object),
                    _ => report_change(),
                }
            }
            Change::PutView { uuid, .. } => {
                let write_id = plan.id.to_string();
                let versions = object.iter().flat_map(|it| list_items(&it.metadata["versions"]));
                if versions.into_iter().any(|it| it["summary"][WRITE_ID_KEY] == write_id) {
                    Observation::Applied
                } else if object.as_ref().map(StoredObject::get_uuid) == uuid.as_deref() {
                    Observation::Possible(object)
                } else {
                    report_change()
                }
            }
            Change::Drop { uuid, .. } | Change::Rename { uuid, .. } if has_uuid(uuid) => {
                match &plan.change {
                    Change::Rename { namespace, name, .. }
                        if self.committer.load_object(namespace, name).await?.is_some() =>
                    {
                        create_error(
                            ErrorKind::DuplicateTable,
                            &format!("cannot become \"{namespace}.{name}\", which already exists"),
                        )
                    }
                    _ => Observation::Possible(object),
                }
            }
            Change::Drop { .. } if has_sent => Observation::Applied,
            Change::Rename { uuid, namespace, name } if has_sent => {
                match self.committer.load_object(namespace, name).await? {
                    Some(renamed) if renamed.get_uuid() == uuid => Observation::Applied,
                    _ => report_change(),
                }
            }
            Change::Drop { .. } | Change::Rename { .. } => report_change(),
            Change::CreateNamespace { may_exist } => {
                match self.committer.has_namespace(namespace).await? {
                    true if has_sent || *may_exist => Observation::Applied,
                    true => Observation::Invalid(Error::new(
                        ErrorKind::DuplicateSchema,
                        format!("schema \"{namespace}\" already exists"),
                    )),
                    false => Observation::Possible(None),
                }
            }
            Change::DropNamespace if !self.committer.has_namespace(namespace).await? => {
                Observation::Applied
            }
            Change::DropNamespace if self.catalog.has_objects(namespace).await? => {
                let message =
                    format!("schema \"{namespace}\" is not empty; drop its tables and views first");
                Observation::Invalid(Error::new(ErrorKind::InvalidQuery, message))
            }
            _ if object.is_some() => create_error(ErrorKind::DuplicateTable, "already exists"),
            _ => Observation::Possible(None),
        };
        Ok((observation, table))
    }

    pub(crate) async fn prepare_change(
        &self,
        plan: &WritePlan,
        files: &[DataFile],
        base: Option<StoredObject>,
    ) -> Result<PreparedChange> {
        let (metadata, keeps_rows, mut updates) = match (&plan.change, &base) {
            (Change::CreateTable { staged, .. }, _) if !files.is_empty() => {
                (staged, false, Vec::new())
            }
            (Change::UpdateTable { keeps_rows, updates, .. }, Some(base)) => {
                (&base.metadata, *keeps_rows, updates.clone())
            }
            _ => return Ok(PreparedChange { base, updates: Vec::new(), urls: Vec::new() }),
        };
        let layout =
            plan.layout.as_ref().ok_or_else(|| Error::internal("a snapshot needs a layout"))?;
        let (delete_files, files): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|it| it.deleted_url.is_some());
        if let Some(changes) = &layout.row_changes {
            check_history(plan, metadata, changes.read_snapshot_id)?;
        }
        let delete_files = self.assign_partitions(plan, metadata, delete_files).await?;
        let snapshot = prepare_snapshot(
            &self.storage,
            metadata,
            plan.id as i64,
            layout,
            &files,
            &delete_files,
            keeps_rows,
        )
        .await?;
        updates.extend(snapshot.updates);
        Ok(PreparedChange { base, updates, urls: snapshot.urls })
    }

    pub(crate) async fn send_change(
        &self,
        plan: &WritePlan,
        prepared: PreparedChange,
    ) -> CommitResult {
        let updates = prepared.updates.clone();
        let change = match (&plan.change, prepared.base.as_ref()) {
            (Change::CreateTable { staged, .. }, _) => {
                CatalogChange::CreateTable { staged, updates }
            }
            (Change::UpdateTable { .. }, Some(base)) => {
                CatalogChange::UpdateTable { base, updates }
            }
            (Change::PutView { schema, version, .. }, base) => {
                CatalogChange::PutView { base, schema, version }
            }
            (Change::Drop { .. }, Some(base)) => CatalogChange::Drop { base },
            (Change::Rename { namespace, name, .. }, Some(base)) => {
                CatalogChange::Rename { base, namespace, name }
            }
            (Change::CreateNamespace { .. }, _) => CatalogChange::CreateNamespace,
            (Change::DropNamespace, _) => CatalogChange::DropNamespace,
            _ => return Err(Error::internal("the write has no request to send").into()),
        };
        let outcome = self.committer.apply_change(&plan.namespace, &plan.name, change).await;
        if let Err(CommitError::Rejected(_)) = outcome {
            self.discard_change(prepared).await;
        }
        outcome
    }

    pub(crate) async fn discard_change(&self, prepared: PreparedChange) {
        for url in prepared.urls {
            _ = self.storage.delete_object(&url).await;
        }
    }
}
