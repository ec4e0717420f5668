//! Loads the snapshots that a catalog was asked to omit.
//!
//! A long history is most of a table's metadata, and every node would load it again after each commit.
//! Only time travel, metadata tables, the binding of views and the check of a doubtful manifest list need it.

use std::sync::Arc;

use async_trait::async_trait;
use shoal_core::{Error, ErrorKind, Result};

use super::{Lookup, Metastore, PreviousLookup};
use crate::ObjectKind;
use crate::iceberg::{HistorySource, ManifestCache, TableMetadata};

pub(super) struct CatalogHistory {
    pub(super) metastore: Arc<dyn Metastore>,
    pub(super) namespace: String,
    pub(super) name: String,
}

impl CatalogHistory {
    /// Returns the current metadata with all snapshots, if the name still refers to a table.
    async fn load_latest(&self, cache: &ManifestCache) -> Result<Option<TableMetadata>> {
        let Self { metastore, namespace, name } = self;
        let Lookup::Content { kind: ObjectKind::Table, url, json, permit: _permit, .. } =
            metastore.look_up_object(namespace, name, PreviousLookup::default()).await?
        else {
            return Ok(None);
        };
        let (table_name, max_bytes) =
            (format!("{namespace}.{name}").into(), cache.storage.get_max_metadata_bytes());
        let parse = move |json| TableMetadata::parse(&url, json, max_bytes);
        Ok(Some(cache.budget.decode_bytes(None, json, parse).await?.with_table_name(table_name)))
    }
}

#[async_trait]
impl HistorySource for CatalogHistory {
    /// After a later commit, only the metadata file has the same version. A catalog need not let its
    /// clients read that file, and the later version is then the nearest.
    async fn load_history(
        &self,
        partial: &TableMetadata,
        cache: &ManifestCache,
    ) -> Result<Arc<TableMetadata>> {
        let latest = self.load_latest(cache).await?.filter(|it| it.table_id == partial.table_id);
        if latest.as_ref().is_none_or(|it| it.url != partial.url) {
            match cache.load_metadata(partial.table_name.clone(), &partial.url).await {
                Ok(stored) if stored.table_id == partial.table_id => return Ok(stored),
                Err(error) if error.kind.is_transient() => return Err(error),
                _ => {}
            }
        }
        latest.map(Arc::new).ok_or_else(|| {
            let Self { namespace, name, .. } = self;
            let message = format!("table \"{namespace}.{name}\" was dropped during the query");
            Error::new(ErrorKind::UndefinedTable, message)
        })
    }
}
