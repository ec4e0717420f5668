//! The requests that change a REST catalog.

use async_trait::async_trait;
use reqwest::Method;
use serde_json::{Value, json};
use shoal_core::{ErrorKind, Result};

use super::{RestCatalog, encode_namespace};
use crate::ObjectKind;
use crate::commit::{CatalogChange, CommitError, CommitResult, Committer, StoredObject, find_item};
use crate::metastore::{Lookup, Metastore, PreviousLookup, create_service_error};

#[async_trait]
impl Committer for RestCatalog {
    async fn load_object(&self, namespace: &str, name: &str) -> Result<Option<StoredObject>> {
        let Lookup::Content { kind, url, json, .. } =
            self.look_up_object(namespace, name, PreviousLookup::default()).await?
        else {
            return Ok(None);
        };
        let metadata = serde_json::from_slice(&json)
            .map_err(|error| create_service_error(ErrorKind::Corrupt, error))?;
        Ok(Some(StoredObject { kind, metadata, url, token: Value::Null }))
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        let path = ["namespaces", &encode_namespace(namespace)];
        Ok(self.client.get_resource(&self.client.default_policy, &path, &[], None).await?.is_some())
    }

    fn replaces_metadata_file(&self, _: &str) -> bool {
        false
    }

    async fn stage_table(&self, namespace: &str, name: &str, draft: Value) -> Result<Value> {
        let mut properties = draft["properties"].clone();
        properties["format-version"] = "2".into();
        let body = json!({
            "name": name,
            "schema": draft["schemas"][0],
            "partition-spec": draft["partition-specs"][0],
            "properties": properties,
            "stage-create": true,
        });
        let path = ["namespaces", &encode_namespace(namespace), "tables"];
        let send = || async {
            let reply = self.client.send_change(Method::POST, &path, Some(&body)).await;
            reply.map_err(CommitError::into_error)
        };
        let response = self.client.default_policy.send_with_retries(send).await?;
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
        let is_update = matches!(change, CatalogChange::UpdateTable { .. });
        let (path, body) = match change {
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
                version["schema-id"] = (-1).into();
                let body = json!({
                    "requirements": [{"type": "assert-view-uuid", "uuid": base.get_uuid()}],
                    "updates": [
                        {"action": "add-schema", "schema": schema},
                        {"action": "add-view-version", "view-version": version},
                        {"action": "set-current-view-version", "view-version-id": -1},
                    ],
                });
                (format_path(ObjectKind::View), Some(body))
            }
            CatalogChange::Drop { base } => (format_path(base.kind), None),
            CatalogChange::Rename { base, namespace: new_namespace, name: new_name } => {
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
        let response = self.client.send_change(method, &path, body.as_ref()).await?;
        // The reply to a commit has the new metadata, which that of a faulty proxy lacks.
        if is_update && !response.parse_body::<Value>().is_ok_and(|it| it["metadata"].is_object()) {
            let cause = "the reply to a commit has no metadata";
            return Err(CommitError::Uncertain(create_service_error(
                ErrorKind::Unavailable,
                cause,
            )));
        }
        Ok(())
    }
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
