//! The version of an Iceberg view that `CREATE VIEW` adds.

use arrow::datatypes::Schema;
use serde_json::{Value, json};
use shoal_commit::WRITE_ID_KEY;
use shoal_core::{DEFAULT_CATALOG_ALIAS, Error, Result, split_namespace};
use shoal_sql::{CREATION_BINDING_KEY, CreationBinding, Dialect, Session};

use crate::planning::is_system_namespace;

/// Returns all fields but `timestamp-ms`. `source` describes `sql`, and `namespace` is the view's own.
pub(crate) fn create_view_version(
    session: &Session,
    (sql, source): (&str, &Schema),
    namespace: &str,
    plan_id: u64,
) -> Result<Value> {
    let encoded = source.metadata().get(CREATION_BINDING_KEY);
    let encoded = encoded.ok_or_else(|| Error::internal("a view's query has no binding"))?;
    let binding = CreationBinding::decode(encoded, sql)?;
    let (own_catalog, own_namespace) = split_namespace(namespace);
    // Other engines resolve all unqualified names in this one.
    let first_namespace = session.get_search_path().into_iter().find(|it| !is_system_namespace(it));
    let default_namespace = (binding.as_ref().and_then(|it| it.find_default_namespace()))
        .or(first_namespace.as_deref())
        .unwrap_or(own_namespace);
    let dialect = if session.get_dialect() == Dialect::Trino { "trino" } else { "postgresql" };
    let mut version = json!({
        "version-id": 1,
        "schema-id": 0,
        "summary": {"engine-name": "shoal", WRITE_ID_KEY: plan_id.to_string(), CREATION_BINDING_KEY: encoded},
        "default-namespace": Vec::from_iter(default_namespace.split('.')),
        "representations": [{"type": "sql", "sql": sql, "dialect": dialect}],
    });
    if session.get_catalog() != own_catalog {
        let name = session.get_catalog().or(session.get_grants().get_catalogs().get_default_name());
        version["default-catalog"] = name.unwrap_or(DEFAULT_CATALOG_ALIAS).into();
    }
    Ok(version)
}
