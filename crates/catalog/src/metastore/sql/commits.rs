//! The statements that change a SQL catalog. Each returns a row if it applied.

use async_trait::async_trait;
use shoal_core::{Error, ErrorKind, Result};

use super::{SqlCatalog, take_objects};
use crate::ObjectKind;
use crate::commit::{
    CatalogChange, CommitError, CommitResult, Pointer, PointerStore, StoredObject,
};
use crate::metastore::retries::send_once;
use crate::options::create_option_error;

impl SqlCatalog {
    /// Without the option `name`, the database must have exactly one catalog.
    async fn find_catalog_name(&self) -> Result<String> {
        if let Some(name) = &self.name {
            return Ok(name.clone());
        }
        let sql = "SELECT catalog_name FROM iceberg_namespace_properties UNION SELECT catalog_name FROM iceberg_tables";
        match &mut self.select_rows(sql, &[]).await?[..] {
            [row] => Ok(row.remove("catalog_name").unwrap_or_default()),
            _ => Err(create_option_error(
                "name",
                "missing key, which a write needs unless the database has one catalog",
            )),
        }
    }

    /// `$1` is the catalog's name, and `parameters` follow.
    async fn execute_change(&self, sql: &'static str, parameters: &[&str]) -> CommitResult {
        let catalog_name = self.find_catalog_name().await?;
        let parameters = [&[catalog_name.as_str()], parameters].concat();
        let rows = send_once(self.database.change_rows(sql, &parameters)).await;
        if rows.map_err(CommitError::from_reply)?.is_empty() {
            Err(CommitError::create_conflict())
        } else {
            Ok(())
        }
    }
}

#[async_trait]
impl PointerStore for SqlCatalog {
    async fn find_pointer(&self, namespace: &str, name: &str) -> Result<Option<Pointer>> {
        let sql = "SELECT * FROM iceberg_tables WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3";
        let rows =
            self.select_rows(sql, &[&self.find_catalog_name().await?, namespace, name]).await?;
        Ok(take_objects(rows, "metadata_location").pop().map(|(url, kind)| Pointer {
            kind,
            url,
            token: ().into(),
        }))
    }

    async fn find_namespace(&self, namespace: &str) -> Result<Option<Option<String>>> {
        let sql = "SELECT catalog_name, property_key, property_value FROM iceberg_namespace_properties WHERE namespace = $1 \
                   UNION SELECT catalog_name, '', '' FROM iceberg_tables WHERE table_namespace = $1";
        let mut rows = self.select_rows(sql, &[namespace]).await?;
        if rows.is_empty() {
            return Ok(None);
        }
        rows.retain(|row| row.get("property_key").is_some_and(|it| it == "location"));
        Ok(Some(rows.pop().and_then(|mut row| row.remove("property_value"))))
    }

    fn derive_location(&self, namespace: &str) -> Option<String> {
        Some(format!("{}/{namespace}", self.warehouse.as_ref()?.trim_end_matches('/')))
    }

    fn drops_unconditionally(&self) -> bool {
        false
    }

    async fn swap_pointer(
        &self,
        namespace: &str,
        name: &str,
        base: Option<&StoredObject>,
        next: &StoredObject,
    ) -> CommitResult {
        // SQLite numbers parameters in the order of their first use.
        let sql = match (base, next.kind) {
            (Some(base), _) => {
                let sql = "UPDATE iceberg_tables SET catalog_name = $1, metadata_location = $2, previous_metadata_location = $3 \
                    WHERE catalog_name = $1 AND table_namespace = $4 AND table_name = $5 AND metadata_location = $3 RETURNING table_name";
                return self.execute_change(sql, &[&next.url, &base.url, namespace, name]).await;
            }
            (None, ObjectKind::Table) => {
                "INSERT INTO iceberg_tables (catalog_name, table_namespace, table_name, metadata_location) \
                VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING table_name"
            }
            (None, ObjectKind::View) => {
                "INSERT INTO iceberg_tables (catalog_name, table_namespace, table_name, metadata_location, iceberg_type) \
                VALUES ($1, $2, $3, $4, 'VIEW') ON CONFLICT DO NOTHING RETURNING table_name"
            }
        };
        self.execute_change(sql, &[namespace, name, &next.url]).await
    }

    async fn change_name(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        let (sql, parameters) = match change {
            CatalogChange::Drop { base, .. } => (
                "DELETE FROM iceberg_tables WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3 \
                 AND metadata_location = $4 RETURNING table_name",
                vec![namespace, name, &base.url],
            ),
            CatalogChange::Rename { base, namespace: new_namespace, name: new_name, .. } => (
                "UPDATE iceberg_tables SET catalog_name = $1, table_namespace = $2, table_name = $3 WHERE catalog_name = $1 \
                 AND table_namespace = $4 AND table_name = $5 AND metadata_location = $6 RETURNING table_name",
                vec![new_namespace, new_name, namespace, name, &base.url],
            ),
            CatalogChange::CreateNamespace => (
                "INSERT INTO iceberg_namespace_properties (catalog_name, namespace, property_key, property_value) \
                 VALUES ($1, $2, 'exists', 'true') ON CONFLICT DO NOTHING RETURNING namespace",
                vec![namespace],
            ),
            CatalogChange::DropNamespace => (
                "DELETE FROM iceberg_namespace_properties WHERE catalog_name = $1 AND namespace = $2 AND NOT EXISTS \
                 (SELECT 1 FROM iceberg_tables WHERE catalog_name = $1 AND table_namespace = $2) RETURNING namespace",
                vec![namespace],
            ),
            _ => {
                return Err(
                    Error::new(ErrorKind::Internal, "the change needs a metadata file").into()
                );
            }
        };
        self.execute_change(sql, &parameters).await
    }
}
