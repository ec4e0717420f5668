//! Gives the commit protocol its catalog, and the content of each request to that.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use shoal_catalog::{CatalogChange, CommitError, CommitResult, StoredObject};
use shoal_commit::{Change, Cleanup, CommitEnvironment, FAILURE_MARKER_NAME, Reply, WritePlan};
use shoal_core::{Error, ErrorKind, KEY_RECORD_KEY, Result, SnapshotEntry};
use shoal_ledger::{Ledger, Outcome, QueryHeader, StoreTime, WriteResolver, WrittenTable};
use shoal_storage::Storage;

use crate::columns::archive_column_rules;
use crate::conflicts::check_history;
use crate::manifests::read_partitions;
use crate::operators::{count_committed_rows, create_saved_result};
use crate::snapshots::{format_list_prefix, prepare_snapshot, read_live_manifests};
use crate::staged_files::format_staged_prefix;
use crate::written_files::DataFile;
use crate::{Writer, report_encoding_error};

const MAX_CONCURRENT_DELETIONS: usize = 16;
/// More files are deleted in the background.
const MAX_AWAITED_DELETION_COUNT: usize = 64;
/// A write's outcome waits this long for its cleanup, which then continues in the background.
const CLEANUP_WAIT: Duration = Duration::from_secs(2);

/// A request that is about to be sent.
pub struct PreparedChange {
    base: Option<StoredObject>,
    updates: Vec<Value>,
    /// The files that only this request refers to.
    urls: Vec<String>,
    storage: Storage,
}

#[async_trait]
impl CommitEnvironment for Writer {
    type Object = StoredObject;
    type File = DataFile;
    type Request = PreparedChange;

    fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    fn allows_writes(&self) -> bool {
        self.allows_writes
    }

    fn draw_random_bits(&self) -> u64 {
        rand::random()
    }

    fn describe_object(object: &StoredObject) -> (&str, &Value) {
        (object.get_uuid(), &object.metadata)
    }

    fn list_snapshots(object: &StoredObject) -> &[SnapshotEntry] {
        object.list_snapshots()
    }

    fn get_file_url(file: &DataFile) -> &str {
        &file.url
    }

    async fn load_object(&self, namespace: &str, name: &str) -> Result<Option<StoredObject>> {
        self.committer.load_object(namespace, name).await
    }

    async fn check_finality(
        &self,
        plan: &WritePlan,
        object: &StoredObject,
        can_write: bool,
    ) -> Result<()> {
        let Some(url) = object.pending_urls.first() else { return Ok(()) };
        if can_write {
            self.committer.abort_pending_commits(&plan.namespace, &plan.name, object).await?;
        }
        let message =
            format!("another writer may still rename {url} to the table's current version");
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    async fn find_object(&self, namespace: &str, uuid: &str) -> Result<Option<StoredObject>> {
        self.search_catalog(namespace, uuid, "").await
    }

    async fn find_created_table(
        &self,
        namespace: &str,
        staged: &Value,
        holder: &StoredObject,
    ) -> Result<Option<StoredObject>> {
        if self.committer.excludes_creation(namespace, staged, holder).await == Ok(true) {
            return Ok(None);
        }
        let [uuid, location] =
            ["table-uuid", "location"].map(|it| staged[it].as_str().unwrap_or_default());
        self.search_catalog(namespace, uuid, location).await
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        self.committer.has_namespace(namespace).await
    }

    async fn has_objects(&self, namespace: &str) -> Result<bool> {
        self.catalog.has_objects(namespace).await
    }

    async fn announce_commit(&self, plan: &WritePlan, table: Option<&StoredObject>) -> Result<()> {
        let metadata = table.map_or(&Value::Null, |it| &*it.metadata);
        self.committer.announce_commit(&plan.namespace, &plan.name, metadata).await
    }

    async fn release_locks(&self, plan: &WritePlan) -> Result<()> {
        self.committer.release_locks(&plan.namespace, &plan.name, plan.id).await
    }

    async fn prepare_request(
        &self,
        plan: &WritePlan,
        files: &[DataFile],
        base: Option<StoredObject>,
    ) -> Result<PreparedChange> {
        let storage = self.authorize_write(plan).await?;
        let (metadata, keeps_rows, mut updates) = match (&plan.change, &base) {
            (Change::CreateTable { staged, .. }, _) if !files.is_empty() => {
                (staged, false, Vec::new())
            }
            (Change::UpdateTable { keeps_rows, updates, .. }, Some(base)) => {
                (&*base.metadata, *keeps_rows, updates.clone())
            }
            _ => {
                return Ok(PreparedChange { base, updates: Vec::new(), urls: Vec::new(), storage });
            }
        };
        let layout =
            plan.layout.as_ref().ok_or_else(|| Error::internal("a snapshot needs a layout"))?;
        self.check_mounts(plan).await?;
        let staged = plan.staged_files.iter().flat_map(|it| &it.manifests);
        let staged_urls = staged.filter_map(|it| it["url"].as_str());
        let urls = Vec::from_iter(files.iter().map(|it| &*it.url).chain(staged_urls));
        self.check_local_files(urls.into_iter()).await?;
        self.check_planned_spec(plan, layout, metadata)?;
        let has_files = !files.is_empty();
        let (delete_files, files): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|it| it.deleted_url.is_some());
        let table = (metadata, base.as_ref().map_or(&[][..], StoredObject::list_snapshots));
        if let Some(changes) = layout.row_changes.as_ref().filter(|_| has_files) {
            check_history(plan, table, changes.read_snapshot_id)?;
        }
        if let Change::UpdateTable { read_snapshot_id: Some(id), .. } = plan.change {
            check_history(plan, table, Some(id).filter(|it| *it != -1))?;
        }
        let delete_files = self.assign_partitions(plan, metadata, delete_files).await?;
        let mut snapshot = prepare_snapshot(
            &storage,
            metadata,
            (plan, self.get_timestamp_ms()),
            layout,
            &files,
            &delete_files,
            keeps_rows,
        )
        .await?;
        if let Some(key) = &plan.key {
            snapshot.updates[0]["snapshot"]["summary"][KEY_RECORD_KEY] =
                json!(key).to_string().into();
        }
        if let (Change::UpdateTable { .. }, Some(table)) = (&plan.change, &base) {
            archive_column_rules(table, &mut updates);
        }
        updates.extend(snapshot.updates);
        Ok(PreparedChange { base, updates, urls: snapshot.urls, storage })
    }

    async fn send_request(&self, plan: &WritePlan, prepared: &PreparedChange) -> Reply {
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
            (Change::Drop { .. }, Some(base))
                if self.committer.drops_unconditionally(&plan.namespace) =>
            {
                return convert_reply(self.send_guarded_drop(plan, base).await);
            }
            (Change::Drop { .. }, Some(base)) => CatalogChange::Drop { base, may_purge: false },
            (Change::Rename { namespace, name, .. }, Some(base)) => {
                return convert_reply(self.send_rename(plan, base, (namespace, name)).await);
            }
            (Change::CreateNamespace { .. }, _) => CatalogChange::CreateNamespace,
            (Change::DropNamespace, _) => CatalogChange::DropNamespace,
            _ => return Reply::NotSent(Error::internal("the write has no request to send")),
        };
        convert_reply(self.committer.apply_change(&plan.namespace, &plan.name, change).await)
    }

    async fn settle_request(&self, plan: &WritePlan, is_late: bool) -> Result<Option<Result<()>>> {
        let WritePlan { namespace, name, .. } = plan;
        match &plan.change {
            Change::Drop { uuid, .. } if self.committer.drops_unconditionally(namespace) => {
                self.finish_guarded_drop(plan, uuid, is_late).await
            }
            Change::UpdateTable { .. }
                if self.committer.revoke_stray_commit(namespace, name, plan.id).await? =>
            {
                let message = format!("{} was dropped during the statement", plan.format_name());
                Ok(Some(Err(Error::new(ErrorKind::WriteConflict, message))))
            }
            _ => Ok(None),
        }
    }

    async fn discard_request(&self, prepared: PreparedChange) {
        for url in prepared.urls {
            _ = prepared.storage.delete_object(&url).await;
        }
    }

    async fn list_files(&self, table: &WrittenTable, directory_url: &str) -> Result<Vec<String>> {
        list_names(
            &self.authorize_files(table).await?,
            directory_url,
            &[".parquet", FAILURE_MARKER_NAME],
        )
        .await
    }

    async fn has_manifests(
        &self,
        table: &WrittenTable,
        plan_id: u64,
        since: StoreTime,
    ) -> Result<bool> {
        let prefix = format_staged_prefix(plan_id);
        let listing = self.authorize_files(table).await?.list_children(&table.metadata_url).await?;
        Ok(listing.objects.iter().any(|it| {
            it.location
                .filename()
                .is_some_and(|it| it.ends_with(".avro") && !it.starts_with(&prefix))
                && it.last_modified.timestamp_micros() >= since.0 as i64
        }))
    }

    async fn has_manifest_list(&self, table: &WrittenTable, snapshot_id: u64) -> Result<bool> {
        let storage = self.authorize_files(table).await?;
        let prefix = format_list_prefix(snapshot_id as i64);
        let names = list_names(&storage, &table.metadata_url, &[".avro"]).await?;
        Ok(names.iter().any(|it| it.starts_with(&prefix)))
    }

    async fn list_added_files(
        &self,
        table: &WrittenTable,
        object: &StoredObject,
        snapshot_id: u64,
    ) -> Result<BTreeSet<String>> {
        let storage = self.authorize_files(table).await?;
        let snapshot =
            self.committer.read_snapshot(&table.namespace, object, snapshot_id as i64).await?;
        let mut manifests = read_live_manifests(&storage, &snapshot).await?;
        manifests.retain(|it| it.get_number("added_snapshot_id") == snapshot_id as i64);
        let mut urls = BTreeSet::new();
        for manifest in manifests {
            urls.insert(manifest.url.clone());
            urls.extend(read_partitions(&storage, manifest.url).await?.into_iter().map(|it| it.0));
        }
        Ok(urls)
    }

    async fn write_failure_marker(&self, table: &WrittenTable, directory_url: &str) -> Result<()> {
        self.check_table_mount(table).await?;
        let url = format!("{directory_url}/{FAILURE_MARKER_NAME}");
        self.authorize_files(table).await?.write_object(&url, Default::default()).await
    }

    async fn run_cleanup(&self, cleanup: Cleanup) {
        let Some(writer) = self.handle.upgrade() else { return };
        let task =
            self.storage.get_runtime().spawn(async move { cleanup.delete_files(&*writer).await });
        _ = tokio::time::timeout(CLEANUP_WAIT, task).await;
    }

    async fn delete_staged_manifests(
        &self,
        table: &WrittenTable,
        plan_id: u64,
        used_urls: &BTreeSet<String>,
    ) -> Result<()> {
        let urls = self.list_unused_manifests(table, plan_id, used_urls).await?;
        delete_objects(&self.authorize_files(table).await?, urls.into_iter()).await
    }

    async fn delete_files(
        &self,
        table: &WrittenTable,
        directory_url: &str,
        names: Vec<String>,
    ) -> Result<()> {
        let (storage, directory_url) =
            (self.authorize_files(table).await?, directory_url.to_owned());
        let is_awaited = names.len() <= MAX_AWAITED_DELETION_COUNT;
        let task = self.storage.get_runtime().spawn(async move {
            let prefix = directory_url.clone();
            delete_objects(&storage, names.into_iter().map(move |name| format!("{prefix}/{name}")))
                .await?;
            storage.remove_empty_directory(&directory_url).await;
            Ok(())
        });
        if is_awaited { task.await.map_err(report_encoding_error)? } else { Ok(()) }
    }
}

async fn delete_objects(storage: &Storage, urls: impl Iterator<Item = String>) -> Result<()> {
    let deletions = stream::iter(urls).map(|url| async move { storage.delete_object(&url).await });
    deletions.buffer_unordered(MAX_CONCURRENT_DELETIONS).try_collect().await
}

async fn list_names(
    storage: &Storage,
    directory_url: &str,
    suffixes: &[&str],
) -> Result<Vec<String>> {
    let objects = storage.list_children(directory_url).await?.objects;
    let names = objects.iter().filter_map(|it| it.location.filename());
    Ok(names
        .filter(|name| suffixes.iter().any(|it| name.ends_with(it)))
        .map(String::from)
        .collect())
}

fn convert_reply(result: CommitResult) -> Reply {
    match result {
        Ok(()) => Reply::Applied,
        Err(CommitError::NotSent(error)) => Reply::NotSent(error),
        Err(CommitError::Refused(error)) => Reply::Refused(error),
        Err(CommitError::Uncertain(error)) => Reply::Uncertain(error),
    }
}

#[async_trait]
impl WriteResolver for Writer {
    async fn resolve_failure(&self, header: &QueryHeader, failure: Outcome) -> Result<Outcome> {
        let _registration = self.running_commits.subscribe();
        Ok(match shoal_commit::end_write(self, header).await? {
            None => failure,
            Some(Ok(write)) => Outcome::Succeeded(create_saved_result(
                &write.command,
                count_committed_rows(&write),
            )?),
            Some(Err(error)) => Outcome::Failed(error),
        })
    }

    async fn delete_unused_files(&self, header: &QueryHeader) -> Result<()> {
        shoal_commit::delete_unused_files(self, header).await
    }
}
