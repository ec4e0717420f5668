//! The tables that Iceberg's `JdbcCatalog` and pyiceberg's `SqlCatalog` keep in a database.

mod postgres;
mod sqlite;

use std::collections::HashMap;

use async_trait::async_trait;
use shoal_core::Result;

use self::postgres::PostgresDatabase;
use self::sqlite::SqliteDatabase;
use super::{Lookup, Metastore, RetryPolicy};
use crate::CatalogOptions;
use crate::options::create_option_error;

/// The text values of a row, by column name, without NULLs.
type Row = HashMap<String, String>;

#[async_trait]
trait Database: Send + Sync {
    /// The placeholders in `sql` are `$1`, `$2` and so on, in that order.
    async fn query_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>>;
}

pub(crate) struct SqlCatalog {
    database: Box<dyn Database>,
    /// One database may hold several catalogs. `None` merges them.
    name: Option<String>,
    /// It sends no hedge, which would occupy another of the few connections.
    policy: RetryPolicy,
}

impl SqlCatalog {
    /// `address` follows `sqlite://`.
    pub(crate) fn open_sqlite(address: &str, options: &CatalogOptions) -> Result<Self> {
        let [name] = options.get_options("SQLite", ["name"])?;
        Ok(Self {
            database: Box::new(SqliteDatabase::new(address)?),
            name,
            policy: RetryPolicy::without_hedging(),
        })
    }

    /// `address` follows `postgres://`.
    pub(crate) fn open_postgres(address: &str, options: &CatalogOptions) -> Result<Self> {
        let [name, password] = options.get_options("PostgreSQL", ["name", "password"])?;
        Ok(Self {
            database: Box::new(PostgresDatabase::new(address, password)?),
            name,
            policy: RetryPolicy::without_hedging(),
        })
    }

    /// Leaves out views and other catalogs. `iceberg_type` is tested here, not in `sql`, because
    /// the first version of the schema lacks it.
    async fn select_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        let mut rows =
            self.policy.send_with_retries(|| self.database.query_rows(sql, parameters)).await?;
        rows.retain(|row| {
            row.get("iceberg_type").is_none_or(|kind| kind == "TABLE")
                && (self.name.is_none() || row.get("catalog_name") == self.name.as_ref())
        });
        Ok(rows)
    }
}

#[async_trait]
impl Metastore for SqlCatalog {
    async fn check_access(&self) -> Result<()> {
        self.select_rows("SELECT * FROM iceberg_tables LIMIT 1", &[]).await.map(drop)
    }

    async fn look_up_table(&self, namespace: &str, name: &str, _: Option<&str>) -> Result<Lookup> {
        let sql = "SELECT * FROM iceberg_tables WHERE table_namespace = $1 AND table_name = $2";
        let rows = self.select_rows(sql, &[namespace, name]).await?;
        let mut urls = take_column(rows, "metadata_location");
        if urls.len() > 1 {
            let cause = format!("missing key, and several catalogs have \"{namespace}.{name}\"");
            return Err(create_option_error("name", cause));
        }
        Ok(urls.pop().map_or(Lookup::Absent, Lookup::Location))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let sql = "SELECT catalog_name, namespace FROM iceberg_namespace_properties \
                   UNION SELECT catalog_name, table_namespace FROM iceberg_tables";
        Ok(take_column(self.select_rows(sql, &[]).await?, "namespace"))
    }

    async fn list_tables(&self, namespace: &str) -> Result<Vec<String>> {
        let sql = "SELECT * FROM iceberg_tables WHERE table_namespace = $1";
        Ok(take_column(self.select_rows(sql, &[namespace]).await?, "table_name"))
    }
}

fn take_column(rows: Vec<Row>, column: &str) -> Vec<String> {
    rows.into_iter().filter_map(|mut row| row.remove(column)).collect()
}
