//! The tables that `pg_catalog`, `information_schema` and Flight SQL's listings show.

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use shoal_catalog::Catalog;
use shoal_core::Result;
use shoal_pgcatalog::{MetadataSource, TableEntry};

use crate::VirtualTables;

/// Every table that a query can name.
pub(crate) struct Tables {
    pub(crate) catalog: Catalog,
    pub(crate) virtual_tables: VirtualTables,
}

#[async_trait]
impl MetadataSource for Tables {
    async fn list_namespaces(&self) -> Result<Vec<String>> {
        self.catalog.list_namespaces().await
    }

    async fn list_tables(&self) -> Result<Vec<(String, String)>> {
        self.catalog.list_tables().await
    }

    fn list_virtual_tables(&self) -> Vec<(String, String)> {
        self.virtual_tables.list_names()
    }

    async fn load_schema(
        &self,
        TableEntry { namespace, name, .. }: &TableEntry,
    ) -> Result<Option<SchemaRef>> {
        match self.virtual_tables.find_schema(namespace, name) {
            None => self.catalog.load_schema(namespace, name).await,
            schema => Ok(schema),
        }
    }
}
