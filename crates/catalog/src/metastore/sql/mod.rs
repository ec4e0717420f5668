//! The tables that Iceberg's `JdbcCatalog` and pyiceberg's `SqlCatalog` keep in a database.

mod commits;
mod postgres;
mod sqlite;

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use shoal_core::Result;

use self::postgres::PostgresDatabase;
use self::sqlite::SqliteDatabase;
use super::{Lookup, Metastore, PreviousLookup, RetryPolicy};
use crate::commit::MetadataFiles;
use crate::commit::{Committer, PointerCommitter};
use crate::options::create_option_error;
use crate::{CatalogOptions, ObjectKind};

/// The text values of a row, by column name, without NULLs.
type Row = HashMap<String, String>;

#[async_trait]
trait Database: Send + Sync {
    /// The placeholders in `sql` are `$1`, `$2` and so on, in that order.
    async fn query_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>>;

    /// Like [`Self::query_rows`], for a statement that writes.
    async fn change_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        self.query_rows(sql, parameters).await
    }
}

pub(crate) struct SqlCatalog {
    database: Box<dyn Database>,
    /// One database may hold several catalogs. `None` merges them.
    name: Option<String>,
    /// The directory for the tables of a namespace that has no location.
    warehouse: Option<String>,
    /// It sends no hedge, which would occupy another of the few connections.
    policy: RetryPolicy,
}

impl SqlCatalog {
    /// `address` follows `sqlite://`.
    pub(crate) fn open_sqlite(address: &str, options: &CatalogOptions) -> Result<Self> {
        let [name, warehouse] = options.get_options("SQLite", ["name", "warehouse"])?;
        Ok(Self {
            database: Box::new(SqliteDatabase::new(address)?),
            name,
            warehouse,
            policy: RetryPolicy::without_hedging(),
        })
    }

    /// `address` follows `postgres://`.
    pub(crate) fn open_postgres(address: &str, options: &CatalogOptions) -> Result<Self> {
        let [name, password, ca_file, warehouse] =
            options.get_options("PostgreSQL", ["name", "password", "ca_file", "warehouse"])?;
        Ok(Self {
            database: Box::new(PostgresDatabase::new(address, password, ca_file)?),
            name,
            warehouse,
            policy: RetryPolicy::without_hedging(),
        })
    }

    /// Leaves out other catalogs.
    async fn select_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        let mut rows =
            self.policy.send_with_retries(|| self.database.query_rows(sql, parameters)).await?;
        rows.retain(|row| self.name.is_none() || row.get("catalog_name") == self.name.as_ref());
        Ok(rows)
    }
}

#[async_trait]
impl Metastore for SqlCatalog {
    async fn check_access(&self) -> Result<()> {
        self.select_rows("SELECT * FROM iceberg_tables LIMIT 1", &[]).await.map(drop)
    }

    fn create_committer(self: Arc<Self>, files: MetadataFiles) -> Arc<dyn Committer> {
        Arc::new(PointerCommitter { store: self, files })
    }

    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        _: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let sql = "SELECT * FROM iceberg_tables WHERE table_namespace = $1 AND table_name = $2";
        let rows = self.select_rows(sql, &[namespace, name]).await?;
        let mut urls = take_objects(rows, "metadata_location");
        if urls.len() > 1 {
            let cause = format!("missing key, and several catalogs have \"{namespace}.{name}\"");
            return Err(create_option_error("name", cause));
        }
        Ok(urls.pop().map_or(Lookup::Absent, |(url, kind)| Lookup::Location(kind, url)))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let sql = "SELECT catalog_name, namespace FROM iceberg_namespace_properties \
                   UNION SELECT catalog_name, table_namespace FROM iceberg_tables";
        let rows = self.select_rows(sql, &[]).await?;
        Ok(rows.into_iter().filter_map(|mut row| row.remove("namespace")).collect())
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        let sql = "SELECT * FROM iceberg_tables WHERE table_namespace = $1";
        Ok(take_objects(self.select_rows(sql, &[namespace]).await?, "table_name"))
    }
}

/// Returns `column` and the kind of each row. The first version of the schema has no `iceberg_type`.
fn take_objects(rows: Vec<Row>, column: &str) -> Vec<(String, ObjectKind)> {
    let take_object = |mut row: Row| {
        let kind = match row.get("iceberg_type").map(String::as_str) {
            None | Some("TABLE") => ObjectKind::Table,
            Some("VIEW") => ObjectKind::View,
            Some(_) => return None,
        };
        Some((row.remove(column)?, kind))
    };
    rows.into_iter().filter_map(take_object).collect()
}
