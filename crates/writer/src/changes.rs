//! Gives the commit protocol its catalog, and the content of each request to that.

use std::collections::BTreeSet;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use shoal_catalog::{CatalogChange, CommitError, CommitResult, StoredObject, find_item};
use shoal_commit::{
    Change, CommitEnvironment, FAILURE_MARKER_NAME, KEY_RECORD_KEY, Reply, WritePlan,
};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{Ledger, Outcome, QueryHeader, StoreTime, WriteResolver, WrittenTable};
use shoal_storage::Storage;

use crate::Writer;
use crate::columns::archive_column_rules;
use crate::conflicts::check_history;
use crate::manifests::{decode_manifest_list, decode_partitions};
use crate::operators::{count_affected_rows, create_saved_result};
use crate::snapshots::{format_list_prefix, prepare_snapshot};
use crate::written_files::DataFile;

const MAX_CONCURRENT_DELETIONS: usize = 16;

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

    fn get_file_url(file: &DataFile) -> &str {
        &file.url
    }

    async fn load_object(&self, namespace: &str, name: &str) -> Result<Option<StoredObject>> {
        self.committer.load_object(namespace, name).await
    }

    async fn find_object(&self, namespace: &str, uuid: &str) -> Result<Option<StoredObject>> {
        self.search_catalog(namespace, uuid).await
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        self.committer.has_namespace(namespace).await
    }

    async fn has_objects(&self, namespace: &str) -> Result<bool> {
        self.catalog.has_objects(namespace).await
    }

    async fn announce_commit(&self, plan: &WritePlan, table: Option<&StoredObject>) -> Result<()> {
        let metadata = table.map_or(&Value::Null, |it| &it.metadata);
        self.committer.announce_commit(&plan.namespace, &plan.name, metadata).await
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
                (&base.metadata, *keeps_rows, updates.clone())
            }
            _ => {
                return Ok(PreparedChange { base, updates: Vec::new(), urls: Vec::new(), storage });
            }
        };
        let layout =
            plan.layout.as_ref().ok_or_else(|| Error::internal("a snapshot needs a layout"))?;
        self.check_mounts(plan).await?;
        self.check_local_files(files).await?;
        self.check_planned_spec(plan, layout, metadata)?;
        let (delete_files, files): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|it| it.deleted_url.is_some());
        if let Some(changes) = &layout.row_changes {
            check_history(plan, metadata, changes.read_snapshot_id)?;
        }
        if let Change::UpdateTable { read_snapshot_id: Some(id), .. } = plan.change {
            check_history(plan, metadata, Some(id).filter(|it| *it != -1))?;
        }
        let delete_files = self.assign_partitions(plan, metadata, delete_files).await?;
        let mut snapshot = prepare_snapshot(
            &storage,
            metadata,
            (plan.id as i64, self.get_timestamp_ms()),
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
        archive_column_rules(metadata, &mut updates);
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
            (Change::Drop { .. }, Some(base)) => CatalogChange::Drop { base },
            (Change::Rename { namespace, name, .. }, Some(base)) => {
                return convert_reply(self.send_rename(plan, base, (namespace, name)).await);
            }
            (Change::CreateNamespace { .. }, _) => CatalogChange::CreateNamespace,
            (Change::DropNamespace, _) => CatalogChange::DropNamespace,
            _ => return Reply::NotSent(Error::internal("the write has no request to send")),
        };
        convert_reply(self.committer.apply_change(&plan.namespace, &plan.name, change).await)
    }

    async fn settle_request(&self, plan: &WritePlan) -> Result<Option<Result<()>>> {
        let WritePlan { namespace, name, .. } = plan;
        match &plan.change {
            Change::Drop { uuid } if self.committer.drops_unconditionally(namespace) => {
                self.finish_guarded_drop(plan, uuid).await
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

    async fn has_manifests(&self, table: &WrittenTable, since: StoreTime) -> Result<bool> {
        let listing = self.authorize_files(table).await?.list_children(&table.metadata_url).await?;
        Ok(listing.objects.iter().any(|it| {
            it.location.extension() == Some("avro")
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
        let snapshot = find_item(&object.metadata["snapshots"], "snapshot-id", &snapshot_id.into());
        let list_url = snapshot.and_then(|it| it["manifest-list"].as_str());
        let list_url =
            list_url.ok_or_else(|| Error::internal("a write's snapshot has no manifest list"))?;
        let mut urls = BTreeSet::new();
        for manifest in decode_manifest_list(list_url, &storage.read(list_url).await?)? {
            if manifest.get_number("added_snapshot_id") == snapshot_id as i64
                && manifest.has_live_files()
            {
                let url = manifest.get_url();
                urls.extend(
                    decode_partitions(url, &storage.read(url).await?)?.into_iter().map(|it| it.0),
                );
            }
        }
        Ok(urls)
    }

    async fn write_failure_marker(&self, table: &WrittenTable, directory_url: &str) -> Result<()> {
        let url = format!("{directory_url}/{FAILURE_MARKER_NAME}");
        self.authorize_files(table).await?.write_object(&url, Default::default()).await
    }

    async fn delete_files(
        &self,
        table: &WrittenTable,
        directory_url: &str,
        names: &[String],
    ) -> Result<()> {
        let storage = &self.authorize_files(table).await?;
        let urls = Vec::from_iter(names.iter().map(|name| format!("{directory_url}/{name}")));
        let deletions =
            stream::iter(urls).map(|url| async move { storage.delete_object(&url).await });
        deletions.buffer_unordered(MAX_CONCURRENT_DELETIONS).try_collect::<()>().await?;
        self.storage.remove_empty_directory(directory_url).await;
        Ok(())
    }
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
                count_affected_rows(&write.files),
            )?),
            Some(Err(error)) => Outcome::Failed(error),
        })
    }

    async fn delete_unused_files(&self, header: &QueryHeader) -> Result<()> {
        shoal_commit::delete_unused_files(self, header).await
    }
}
