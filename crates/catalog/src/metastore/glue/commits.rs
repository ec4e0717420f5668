//! The actions that change the Glue Data Catalog.

use async_trait::async_trait;
use serde_json::{Map, Value, json};
use shoal_core::Result;

use super::{GlueCatalog, decode_definition, decode_failure};
use crate::ObjectKind;
use crate::commit::{
    CatalogChange, CommitError, CommitResult, Pointer, PointerStore, StoredObject, refuse_change,
};
use crate::hive::create_iceberg_parameters;
use crate::metastore::iceberg_definition::{has_new_schema, list_columns, list_statistics};
use crate::metastore::retries::send_once;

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

fn encode_column((field, hive_type): (&Value, String)) -> Value {
    let parameters = json!({
        "iceberg.field.id": field["id"].to_string(),
        "iceberg.field.optional": (field["required"] != true).to_string(),
        "iceberg.field.current": "true",
    });
    json!({"Name": field["name"], "Type": hive_type, "Parameters": parameters})
}

impl GlueCatalog {
    async fn send_change(&self, action: &str, arguments: Value) -> CommitResult {
        let response =
            send_once(self.send_signed(action, self.add_catalog_id(arguments).to_string())).await;
        let response = response.map_err(CommitError::from_reply)?;
        if response.status.is_success() {
            return Ok(());
        }
        let (name, error) = decode_failure(&response);
        Err(match name.as_str() {
            "AlreadyExistsException"
            | "ConcurrentModificationException"
            | "EntityNotFoundException" => CommitError::create_conflict(),
            "ThrottlingException" => CommitError::Refused(error),
            "InternalServiceException" => CommitError::Uncertain(error),
            _ => CommitError::from_reply(error),
        })
    }
}

#[async_trait]
impl PointerStore for GlueCatalog {
    async fn find_pointer(&self, namespace: &str, name: &str) -> Result<Option<Pointer>> {
        let Some(table) = self.find_table(namespace, name).await? else { return Ok(None) };
        let (kind, url) =
            decode_definition(&table)?.get_writable_url(&format!("{namespace}.{name}"))?;
        Ok(Some(Pointer { kind, url, token: table }))
    }

    async fn find_namespace(&self, namespace: &str) -> Result<Option<Option<String>>> {
        let database =
            self.call_action::<Value>("GetDatabase", json!({"Name": namespace})).await?.entity;
        Ok(database.map(|it| it["LocationUri"].as_str().map(String::from)))
    }

    fn derive_location(&self, namespace: &str) -> Option<String> {
        Some(format!("{}/{namespace}.db", self.warehouse.as_ref()?.trim_end_matches('/')))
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
        let mut table = match base {
            Some(base) => {
                let fields = TABLE_INPUT_KEYS
                    .iter()
                    .filter_map(|&key| Some((key.to_owned(), base.token.get(key)?.clone())));
                Value::Object(Map::from_iter(fields))
            }
            None => {
                json!({"TableType": "EXTERNAL_TABLE", "StorageDescriptor": {"Location": next.metadata["location"]}})
            }
        };
        table["Name"] = name.into();
        for (key, value) in create_iceberg_parameters(base, next) {
            table["Parameters"][key] = value.into();
        }
        for (key, value) in list_statistics(next) {
            match value {
                Some(value) => table["Parameters"][key] = value.into(),
                None => _ = table["Parameters"].as_object_mut().and_then(|it| it.remove(key)),
            }
        }
        let columns = &mut table["StorageDescriptor"]["Columns"];
        if columns.get(0).is_none() || base.is_some_and(|it| has_new_schema(it, next)) {
            *columns = list_columns(next).into_iter().map(encode_column).collect();
        }
        let Some(base) = base else {
            return self
                .send_change("CreateTable", json!({"DatabaseName": namespace, "TableInput": table}))
                .await;
        };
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
