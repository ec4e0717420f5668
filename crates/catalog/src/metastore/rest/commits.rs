//! The requests that change a REST catalog.

use std::sync::Arc;

use async_trait::async_trait;
use reqwest::Method;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use shoal_core::{ErrorKind, Result};

use super::{RestCatalog, encode_namespace};
use crate::commit::{
    CatalogChange, CommitError, CommitResult, Committer, MetadataFiles, StoredObject,
    find_equal_item, find_item,
};
use crate::metastore::{Lookup, Metastore, PreviousLookup, create_service_error};
use crate::{ObjectKind, get_metadata_directory};

/// A server's reply exceeds the previous metadata and the updates by at most this.
const MAX_REPLY_OVERHEAD_BYTES: u64 = 64 << 10;

/// With more metadata files in its directory, a creation is searched for in the catalog instead.
const MAX_COMPARED_FILE_COUNT: usize = 16;

/// Part of the refusal of a drop that would keep the files.
const PURGE_REQUIREMENT: &str = "with purge";

pub(super) struct RestCommitter {
    pub catalog: Arc<RestCatalog>,
    pub files: MetadataFiles,
}

#[derive(Deserialize)]
struct CommitReply<'a> {
    #[serde(borrow)]
    metadata: &'a RawValue,
}

#[async_trait]
impl Committer for RestCommitter {
    async fn load_object_below(
        &self,
        namespace: &str,
        name: &str,
        _: &str,
    ) -> Result<Option<StoredObject>> {
        let Lookup::Content { kind, url, json, permit: _permit, .. } =
            self.catalog.look_up_object(namespace, name, PreviousLookup::default()).await?
        else {
            return Ok(None);
        };
        self.files.decode_object(kind, url, json, None).await.map(Some)
    }

    /// A server that keeps the metadata file of `holder` in that table's directory would have written one for `staged`.
    async fn excludes_creation(
        &self,
        _: &str,
        staged: &Value,
        holder: &StoredObject,
    ) -> Result<bool> {
        let [directory, holder_directory] = [staged, &holder.metadata].map(get_metadata_directory);
        let objects = self.files.storage.list_children(&directory).await?.objects;
        let names = objects.iter().filter_map(|it| it.location.filename());
        let names = Vec::from_iter(names.filter(|it| it.contains(".metadata.json")));
        if names.len() > MAX_COMPARED_FILE_COUNT
            || !holder.url.starts_with(&format!("{holder_directory}/"))
        {
            return Ok(false);
        }
        for name in names {
            let table = self
                .files
                .load_object(ObjectKind::Table, &format!("{directory}/{name}"), None)
                .await?;
            if table.is_none_or(|it| it.get_uuid() == staged["table-uuid"]) {
                return Ok(false);
            }
        }
        // A node without access to the lake may find each directory empty.
        Ok(self.files.storage.head_optional(&holder.url).await?.is_some())
    }

    async fn read_snapshot(&self, _: &str, table: &StoredObject, id: i64) -> Result<Value> {
        self.files.read_snapshot(table, id).await
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        let path = ["namespaces", &encode_namespace(namespace)];
        Ok(self
            .catalog
            .client
            .get_resource(&self.catalog.client.default_policy, &path, &[], None)
            .await?
            .is_some())
    }

    fn replaces_metadata_file(&self, _: &str) -> bool {
        false
    }

    async fn stage_table(&self, namespace: &str, name: &str, draft: Value) -> Result<Value> {
        let mut body = format_creation(name, &draft);
        body["stage-create"] = true.into();
        let path = ["namespaces", &encode_namespace(namespace), "tables"];
        let send = || async {
            let reply =
                self.catalog.client.send_change(Method::POST, &path, &[], Some(&body)).await;
            reply.map_err(CommitError::into_error)
        };
        let response = self.catalog.client.default_policy.send_with_retries(send).await?;
        Ok(response.parse_body::<Value>()?["metadata"].take())
    }

    async fn apply_change(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        let encoded = encode_namespace(namespace);
        let format_path = |kind| vec!["namespaces", &encoded, get_collection(kind), name];
        let identify = |namespace: &str, name| json!({"namespace": Vec::from_iter(namespace.split('.')), "name": name});
        let (mut is_update, mut _reply_reservation) = (false, None);
        if let CatalogChange::UpdateTable { base, updates } = &change {
            let added_bytes = json!(updates).to_string().len() as u64 + MAX_REPLY_OVERHEAD_BYTES;
            self.files.check_size(base, base.get_size_bytes() + added_bytes)?;
            (is_update, _reply_reservation) = (true, self.files.reserve_text(base).await);
        }
        let (path, body) = match change {
            CatalogChange::CreateTable { staged, .. } if staged["location"].is_null() => {
                (vec!["namespaces", &encoded, "tables"], Some(format_creation(name, staged)))
            }
            CatalogChange::CreateTable { staged, updates } => {
                let updates = [list_creation_updates(staged), updates].concat();
                (
                    format_path(ObjectKind::Table),
                    Some(json!({"requirements": [{"type": "assert-create"}], "updates": updates})),
                )
            }
            CatalogChange::UpdateTable { base, updates } => (
                format_path(ObjectKind::Table),
                Some(
                    json!({"requirements": list_requirements(base, &updates), "updates": updates}),
                ),
            ),
            CatalogChange::PutView { base: None, schema, version } => {
                let body = json!({"name": name, "schema": schema, "view-version": version, "properties": {}});
                (vec!["namespaces", &encoded, "views"], Some(body))
            }
            CatalogChange::PutView { base: Some(base), schema, version } => {
                let mut version = version.clone();
                // Java's server refuses the ID -1 after it has ignored a repeated schema.
                let equal = find_equal_item(&base.metadata["schemas"], schema);
                version["schema-id"] = equal.map_or(json!(-1), |it| it["schema-id"].clone());
                let mut updates = Vec::from_iter(
                    equal.is_none().then(|| json!({"action": "add-schema", "schema": schema})),
                );
                updates.extend([
                    json!({"action": "add-view-version", "view-version": version}),
                    json!({"action": "set-current-view-version", "view-version-id": -1}),
                ]);
                let body = json!({
                    "requirements": [{"type": "assert-view-uuid", "uuid": base.get_uuid()}],
                    "updates": updates,
                });
                (format_path(ObjectKind::View), Some(body))
            }
            CatalogChange::Drop { base, may_purge } => {
                let path = format_path(base.kind);
                let send =
                    |query| self.catalog.client.send_change(Method::DELETE, &path, query, None);
                return match send(&[]).await {
                    // S3 Tables drops a table only together with its files.
                    Err(CommitError::Refused(error))
                        if may_purge
                            && error.kind == ErrorKind::InvalidParameter
                            && error.message.contains(PURGE_REQUIREMENT) =>
                    {
                        send(&[("purgeRequested", "true")]).await.map(drop)
                    }
                    reply => reply.map(drop),
                };
            }
            CatalogChange::Rename { base, namespace: new_namespace, name: new_name, .. } => {
                let body = json!({"source": identify(namespace, name), "destination": identify(new_namespace, new_name)});
                (vec![get_collection(base.kind), "rename"], Some(body))
            }
            CatalogChange::CreateNamespace => (
                vec!["namespaces"],
                Some(json!({"namespace": Vec::from_iter(namespace.split('.')), "properties": {}})),
            ),
            CatalogChange::DropNamespace => (vec!["namespaces", &encoded], None),
        };
        let method = if body.is_some() { Method::POST } else { Method::DELETE };
        let response = self.catalog.client.send_change(method, &path, &[], body.as_ref()).await?;
        // The reply to a commit has the new metadata, which that of a faulty proxy lacks.
        if is_update
            && !response
                .parse_body()
                .is_ok_and(|it: CommitReply| it.metadata.get().starts_with('{'))
        {
            let cause = "the reply to a commit has no metadata";
            return Err(CommitError::Uncertain(create_service_error(
                ErrorKind::Unavailable,
                cause,
            )));
        }
        Ok(())
    }
}

fn format_creation(name: &str, draft: &Value) -> Value {
    let mut properties = draft["properties"].clone();
    properties["format-version"] = "2".into();
    json!({
        "name": name,
        "schema": draft["schemas"][0],
        "partition-spec": draft["partition-specs"][0],
        "properties": properties,
    })
}

fn get_collection(kind: ObjectKind) -> &'static str {
    if kind == ObjectKind::View { "views" } else { "tables" }
}

fn list_requirements(base: &StoredObject, updates: &[Value]) -> Vec<Value> {
    let metadata = &base.metadata;
    let snapshot_id = Some(&metadata["current-snapshot-id"]).filter(|id| **id != -1);
    let mut requirements = vec![
        json!({"type": "assert-table-uuid", "uuid": base.get_uuid()}),
        json!({"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": snapshot_id}),
        json!({"type": "assert-current-schema-id", "current-schema-id": metadata["current-schema-id"]}),
        json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": metadata["last-column-id"]}),
        json!({"type": "assert-default-spec-id", "default-spec-id": metadata["default-spec-id"]}),
    ];
    // The server numbers a new spec and its fields, and the manifests have the predicted IDs.
    if updates.iter().any(|it| it["action"] == "add-spec") {
        requirements.push(json!({"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": metadata["last-partition-id"]}));
    }
    requirements
}

/// The server builds a new table from nothing, so these repeat all of `staged`.
fn list_creation_updates(staged: &Value) -> Vec<Value> {
    let schema = find_item(&staged["schemas"], "schema-id", &staged["current-schema-id"]);
    let spec = find_item(&staged["partition-specs"], "spec-id", &staged["default-spec-id"]);
    vec![
        json!({"action": "assign-uuid", "uuid": staged["table-uuid"]}),
        json!({"action": "upgrade-format-version", "format-version": staged["format-version"]}),
        json!({"action": "add-schema", "schema": schema, "last-column-id": staged["last-column-id"]}),
        json!({"action": "set-current-schema", "schema-id": -1}),
        json!({"action": "add-spec", "spec": spec}),
        json!({"action": "set-default-spec", "spec-id": -1}),
        json!({"action": "add-sort-order", "sort-order": {"order-id": 0, "fields": []}}),
        json!({"action": "set-default-sort-order", "sort-order-id": -1}),
        json!({"action": "set-location", "location": staged["location"]}),
        json!({"action": "set-properties", "updates": staged["properties"].as_object().cloned().unwrap_or_default()}),
    ]
}
