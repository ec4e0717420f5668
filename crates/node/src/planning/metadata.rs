//! The tables that `pg_catalog`, `information_schema` and Flight SQL's listings show.

use std::sync::Arc;

use std::time::Duration;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use shoal_catalog::{Catalog, CatalogObject, MetadataTableKind, ObjectKind};
use shoal_core::{ErrorKind, Result, TableVersion};
use shoal_pgcatalog::{MetadataSource, TableEntry, TableKind};
use shoal_scan::ScanContext;
use tokio::time::timeout;

use super::policy_tables::PolicyTables;
use super::repeatable_read::ObservedStates;
use super::saved_relations::SavedRelations;
use super::view_bindings::ViewBindings;
use crate::VirtualTables;
use crate::forwarding::catalog::{CatalogRequest, CatalogRouter, EncodedSchema};

/// After this time a namespace counts as this node found it. A paused peer delays the check of this
/// node's access for seconds, and drivers need `has_tables` to connect.
const NAMESPACE_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Every table that a query can name.
pub(crate) struct Tables {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) scan: Arc<ScanContext>,
    pub(crate) virtual_tables: VirtualTables,
    pub(crate) view_bindings: ViewBindings,
    pub(crate) policy_tables: PolicyTables,
    pub(crate) observed_states: ObservedStates,
    pub(crate) router: CatalogRouter,
    pub(crate) saved_relations: SavedRelations,
}

#[async_trait]
impl MetadataSource for Tables {
    async fn list_namespaces(&self, catalog: Option<&str>) -> Result<Vec<String>> {
        let create_request = || Ok(CatalogRequest::ListNamespaces(catalog.map(str::to_owned)));
        self.router.read_catalog(self.list_local_namespaces(catalog), create_request, Ok).await
    }

    async fn has_tables(&self, namespace: &str) -> Result<bool> {
        let create_request = || Ok(CatalogRequest::HasTables(namespace.to_owned()));
        self.router.read_catalog(self.has_local_tables(namespace), create_request, Ok).await
    }

    async fn list_tables(&self, catalog: Option<&str>) -> Result<Vec<TableEntry>> {
        let create_request = || Ok(CatalogRequest::ListTables(catalog.map(str::to_owned)));
        self.router.read_catalog(self.list_local_tables(catalog), create_request, Ok).await
    }

    fn list_metadata_suffixes(&self) -> Vec<&'static str> {
        MetadataTableKind::SUFFIXES.map(|(_, suffix)| suffix).into()
    }

    fn list_virtual_tables(&self) -> Vec<(String, String)> {
        self.virtual_tables.list_names()
    }

    async fn load_schema(&self, table: &TableEntry) -> Result<Option<SchemaRef>> {
        if table.kind == TableKind::Virtual {
            return Ok(self.virtual_tables.find_schema(&table.namespace, &table.name));
        }
        let create_request = || Ok(CatalogRequest::LoadSchema(table.clone()));
        let local_read = self.load_local_schema(table);
        self.router.read_catalog(local_read, create_request, EncodedSchema::decode).await.map(Some)
    }

    async fn load_view_text(&self, view: &TableEntry) -> Result<Option<String>> {
        let create_request = || Ok(CatalogRequest::LoadViewText(view.clone()));
        self.router.read_catalog(self.load_local_view_text(view), create_request, Ok).await
    }
}

impl Tables {
    pub(crate) async fn list_local_namespaces(&self, catalog: Option<&str>) -> Result<Vec<String>> {
        let namespaces = self.catalog.list_namespaces(catalog).await;
        self.router.store_access.observe_catalog(namespaces, Vec::is_empty).await
    }

    pub(crate) async fn has_local_tables(&self, namespace: &str) -> Result<bool> {
        let (has_objects, store_access) =
            (self.catalog.has_objects(namespace).await, &self.router.store_access);
        let check = store_access.observe_catalog(has_objects.clone(), |it| !it);
        let answer = timeout(NAMESPACE_CHECK_TIMEOUT, check).await;
        answer.unwrap_or_else(|_| store_access.replace_after_fault(has_objects))
    }

    pub(crate) async fn list_local_tables(&self, catalog: Option<&str>) -> Result<Vec<TableEntry>> {
        let listings = self.catalog.list_objects_by_namespace(catalog).await;
        // A fault of this node can make a namespace look empty, so any listing may lack tables.
        let listings = self.router.store_access.observe_catalog(listings, |_| true).await?;
        let mut entries = Vec::new();
        for (namespace, objects) in listings {
            let create_entry = |name, kind| TableEntry {
                catalog: catalog.map(str::to_owned),
                namespace: namespace.clone(),
                name,
                kind,
            };
            entries.extend(
                objects.is_none().then(|| create_entry(String::new(), TableKind::Unlisted)),
            );
            entries.extend(objects.into_iter().flatten().map(|(name, kind)| {
                create_entry(
                    name,
                    if kind == ObjectKind::View { TableKind::View } else { TableKind::Table },
                )
            }));
        }
        Ok(entries)
    }

    pub(crate) async fn load_local_schema(
        &self,
        table @ TableEntry { name, kind, .. }: &TableEntry,
    ) -> Result<SchemaRef> {
        let (name, metadata_kind) = match (kind, MetadataTableKind::split_name(name)) {
            (TableKind::Metadata, Some((name, kind))) => (name, Some(kind)),
            _ => (name.as_str(), None),
        };
        let namespace = table.qualify_namespace();
        let object = match self.inspect_object(&namespace, name).await {
            Err(error) if error.kind == ErrorKind::Unsupported && metadata_kind.is_none() => {
                return self.catalog.find_declared_schema(&namespace, name).await?.ok_or(error);
            }
            object => object?,
        };
        Ok(match (object, metadata_kind) {
            (CatalogObject::Table(versions), Some(kind)) => {
                versions.load_metadata_table(kind, &TableVersion::Current).await?.schema()
            }
            (CatalogObject::Table(versions), None) => versions.get_schema()?,
            (CatalogObject::View(view), _) => view.schema.clone(),
        })
    }

    pub(crate) async fn load_local_view_text(&self, view: &TableEntry) -> Result<Option<String>> {
        Ok(match self.inspect_object(&view.qualify_namespace(), &view.name).await? {
            CatalogObject::View(view) => {
                view.list_preferred_texts().next().map(|it| it.sql.clone())
            }
            CatalogObject::Table(_) => None,
        })
    }

    async fn inspect_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let object = self.catalog.inspect_object(namespace, name).await;
        self.router.store_access.observe_catalog(object, |_| false).await
    }
}
