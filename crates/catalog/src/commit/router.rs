//! Passes each change to the catalog of its qualified namespace.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result, split_namespace};

use super::{CatalogChange, CommitResult, Committer, StoredObject};

/// By the name of the catalog, which is `None` for the default one.
pub(crate) struct CommitRouter(pub HashMap<Option<String>, Arc<dyn Committer>>);

impl CommitRouter {
    fn route_namespace<'a>(&self, qualified: &'a str) -> Result<(&dyn Committer, &'a str)> {
        let (catalog, namespace) = split_namespace(qualified);
        let committer = self.0.get(&catalog.map(str::to_owned));
        Ok((&**committer.ok_or_else(|| report_missing_catalog(catalog))?, namespace))
    }
}

#[async_trait]
impl Committer for CommitRouter {
    async fn load_object_below(
        &self,
        namespace: &str,
        name: &str,
        location: &str,
    ) -> Result<Option<StoredObject>> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.load_object_below(namespace, name, location).await
    }

    async fn excludes_creation(
        &self,
        namespace: &str,
        staged: &Value,
        holder: &StoredObject,
    ) -> Result<bool> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.excludes_creation(namespace, staged, holder).await
    }

    async fn read_snapshot(&self, namespace: &str, table: &StoredObject, id: i64) -> Result<Value> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.read_snapshot(namespace, table, id).await
    }

    async fn abort_pending_commits(
        &self,
        namespace: &str,
        name: &str,
        table: &StoredObject,
    ) -> Result<()> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.abort_pending_commits(namespace, name, table).await
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.has_namespace(namespace).await
    }

    async fn stage_table(&self, namespace: &str, name: &str, draft: Value) -> Result<Value> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.stage_table(namespace, name, draft).await
    }

    fn reads_directories(&self, namespace: &str) -> bool {
        self.route_namespace(namespace).is_ok_and(|(it, namespace)| it.reads_directories(namespace))
    }

    fn replaces_metadata_file(&self, namespace: &str) -> bool {
        self.route_namespace(namespace)
            .is_ok_and(|(it, namespace)| it.replaces_metadata_file(namespace))
    }

    fn drops_unconditionally(&self, namespace: &str) -> bool {
        self.route_namespace(namespace)
            .is_ok_and(|(it, namespace)| it.drops_unconditionally(namespace))
    }

    async fn revoke_stray_commit(
        &self,
        namespace: &str,
        name: &str,
        snapshot_id: u64,
    ) -> Result<bool> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.revoke_stray_commit(namespace, name, snapshot_id).await
    }

    async fn announce_commit(&self, namespace: &str, name: &str, metadata: &Value) -> Result<()> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.announce_commit(namespace, name, metadata).await
    }

    async fn release_locks(&self, namespace: &str, name: &str, write_id: u64) -> Result<()> {
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.release_locks(namespace, name, write_id).await
    }

    async fn apply_change(
        &self,
        namespace: &str,
        name: &str,
        mut change: CatalogChange<'_>,
    ) -> CommitResult {
        if let CatalogChange::Rename { namespace: new_namespace, .. } = &mut change {
            let (new_catalog, local_namespace) = split_namespace(new_namespace);
            if new_catalog != split_namespace(namespace).0 {
                let message = "a table or a view cannot be moved to another catalog";
                return Err(Error::new(ErrorKind::Unsupported, message).into());
            }
            *new_namespace = local_namespace;
        }
        let (committer, namespace) = self.route_namespace(namespace)?;
        committer.apply_change(namespace, name, change).await
    }
}

/// The error is transient, because the request comes from a node that has the catalog.
pub(crate) fn report_missing_catalog(catalog: Option<&str>) -> Error {
    let message = format!("this node has no catalog {:?}", catalog.unwrap_or_default());
    Error::new(ErrorKind::Unavailable, message)
}
