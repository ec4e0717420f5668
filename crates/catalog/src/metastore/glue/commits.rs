//! The actions that change the Glue Data Catalog.

use async_trait::async_trait;
use serde_json::{Map, Value, json};
use shoal_core::{Error, ErrorKind, Result};

use super::{Entity, Failure, GlueCatalog, get_first_line};
use crate::commit::{
    CatalogChange, CommitError, CommitResult, Pointer, PointerStore, StoredObject, refuse_change,
};
use crate::metastore::retries::send_once;
use crate::{ObjectKind, create_unsupported_error};

/// `UpdateTable` replaces the whole table, and refuses its other fields.
const TABLE_INPUT_KEYS: [&str; 7] = [
    "Description",
    "Owner",
    "Retention",
    "StorageDescriptor",
    "PartitionKeys",
    "TableType",
    "Parameters",
];

impl GlueCatalog {
    async fn send_change(&self, action: &str, arguments: Value) -> CommitResult {
        let response =
            send_once(self.send_signed(action, self.add_catalog_id(arguments).to_string())).await;
        let response = response.map_err(CommitError::from_reply)?;
        if response.status.is_success() {
            return Ok(());
        }
        let Failure { kind, message } = response.parse_body().unwrap_or_default();
        let error = response.create_error(&format!("{kind} {}", get_first_line(&message)));
        Err(match kind.rsplit('#').next().unwrap_or_default() {
            "AlreadyExistsException"
            | "ConcurrentModificationException"
            | "EntityNotFoundException" => CommitError::create_conflict(),
            "AccessDeniedException" => Error { kind: ErrorKind::PermissionDenied, ..error }.into(),
            "ThrottlingException" => Error { kind: ErrorKind::Unavailable, ..error }.into(),
            "OperationTimeoutException" | "InternalServiceException" => {
                CommitError::Uncertain(error)
            }
            _ => CommitError::from_reply(error),
        })
    }
}

#[async_trait]
impl PointerStore for GlueCatalog {
    async fn find_pointer(&self, namespace: &str, name: &str) -> Result<Option<Pointer>> {
        let reply =
            self.call_action("GetTable", json!({"DatabaseName": namespace, "Name": name})).await?;
        let create_pointer = |table: Entity| {
            let url = table.get_metadata_url().map(String::from).ok_or_else(|| {
                create_unsupported_error(
                    &format!("{namespace}.{name}"),
                    "a format other than Iceberg",
                )
            })?;
            let mut token = Value::Object(table.other_fields);
            token["Parameters"] = json!(table.parameters);
            Ok(Pointer { kind: ObjectKind::Table, url, token })
        };
        reply.table.map(create_pointer).transpose()
    }

    async fn find_namespace(&self, namespace: &str) -> Result<Option<Option<String>>> {
        let database = self.call_action("GetDatabase", json!({"Name": namespace})).await?.table;
        let default = self
            .warehouse
            .as_ref()
            .map(|it| format!("{}/{namespace}.db", it.trim_end_matches('/')));
        let get_location = |it: Entity| {
            it.other_fields
                .get("LocationUri")?
                .as_str()
                .filter(|it| !it.is_empty())
                .map(String::from)
        };
        Ok(database.map(|it| get_location(it).or(default)))
    }

    async fn swap_pointer(
        &self,
        namespace: &str,
        name: &str,
        base: Option<&StoredObject>,
        next: &StoredObject,
    ) -> CommitResult {
        if next.kind == ObjectKind::View {
            return Err(refuse_change("Glue", "store an Iceberg view"));
        }
        let Some(base) = base else {
            let table = json!({
                "Name": name,
                "TableType": "EXTERNAL_TABLE",
                "Parameters": {"table_type": "ICEBERG", "metadata_location": next.url},
                "StorageDescriptor": {"Location": next.metadata["location"]},
            });
            return self
                .send_change("CreateTable", json!({"DatabaseName": namespace, "TableInput": table}))
                .await;
        };
        let fields = TABLE_INPUT_KEYS
            .iter()
            .filter_map(|&key| Some((key.to_owned(), base.token.get(key)?.clone())));
        let mut table = Value::Object(Map::from_iter(fields));
        table["Name"] = name.into();
        table["Parameters"]["metadata_location"] = next.url.as_str().into();
        table["Parameters"]["previous_metadata_location"] = base.url.as_str().into();
        let version_id = base
            .token
            .get("VersionId")
            .ok_or_else(|| refuse_change("Glue", "update a table without a VersionId"))?;
        let arguments = json!({"DatabaseName": namespace, "TableInput": table, "VersionId": version_id, "SkipArchive": true});
        self.send_change("UpdateTable", arguments).await
    }

    async fn change_name(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        match change {
            CatalogChange::Drop { .. } => {
                self.send_change("DeleteTable", json!({"DatabaseName": namespace, "Name": name}))
                    .await
            }
            CatalogChange::CreateNamespace => {
                self.send_change("CreateDatabase", json!({"DatabaseInput": {"Name": namespace}}))
                    .await
            }
            // `DeleteDatabase` would also drop a table that is created meanwhile.
            _ => Err(refuse_change("Glue", "rename a table or drop only an empty schema")),
        }
    }
}
