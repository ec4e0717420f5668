//! The steps by which a write commits to its catalog. They are numbered and created conditionally, so
//! all nodes see one sequence.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};

use crate::codec::{decode_record, encode_requiring};
use crate::idempotency::BindingName;
use crate::{Ledger, ListEntry, Manifest, ObjectIdentity, Outcome, Period, QueryHeader, keys};

/// Marks a query as a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteMarker {
    /// Differs between two plans of one query.
    pub plan_id: u64,
    /// The directory that has only this plan's files.
    pub directory_url: Option<String>,
    /// [`Ledger::bind_key`] sets it, if the write has an idempotency key.
    #[serde(default)]
    pub binding: Option<BindingName>,
    /// [`Ledger::read_identity`] at the node that planned the write.
    #[serde(default)]
    pub ledger_identity: Option<ObjectIdentity>,
    /// [`Ledger::open_write_generation`] at that node.
    #[serde(default)]
    pub generation: Option<String>,
    /// The table that the files in `directory_url` are for.
    #[serde(default)]
    pub table: Option<WrittenTable>,
}

/// What a node needs in order to check whether a table has the files of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenTable {
    /// Qualified by its catalog.
    pub namespace: String,
    /// Its name when the write was planned.
    pub name: String,
    /// Iceberg's `table-uuid`.
    pub uuid: String,
    /// The directory of the write's manifests.
    pub metadata_url: String,
    /// The least sequence number that the write's snapshot can have.
    pub min_sequence_number: i64,
    /// Whether the write creates the table.
    pub is_new: bool,
}

/// What the ledger needs of the engine for writes.
#[async_trait]
pub trait WriteResolver: Send + Sync {
    /// Returns `failure` once the write can no longer commit, and otherwise the outcome of its commit.
    async fn resolve_failure(&self, header: &QueryHeader, failure: Outcome) -> Result<Outcome>;

    /// Deletes the files that the write's attempts have left, and that its table does not have.
    async fn delete_unused_files(&self, header: &QueryHeader) -> Result<()>;
}

impl Ledger {
    /// Without a resolver, no write can fail or be cancelled.
    pub fn set_write_resolver(&self, resolver: Weak<dyn WriteResolver>) {
        _ = self.write_resolver.set(resolver);
    }

    /// Returns the monotonic time since an arbitrary origin.
    pub fn get_uptime(&self) -> Duration {
        self.store.get_uptime()
    }

    /// Completes after `duration`, by that clock.
    pub async fn sleep(&self, duration: Duration) {
        self.store.sleep(duration).await;
    }

    /// Returns step `index` of a write.
    pub async fn read_write_step<T: DeserializeOwned>(
        &self,
        query_id: QueryId,
        index: usize,
    ) -> Result<Option<T>> {
        let key = keys::format_write_step(query_id, index);
        self.store.get(&key, 0).await?.map(|it| Ok(decode_record(&key, &it)?.0)).transpose()
    }

    /// Stores `step` as JSON, unless `index` has one. Returns that one if it is different. Only a build
    /// that has `features` can read it.
    pub async fn create_write_step<T: Serialize + DeserializeOwned>(
        &self,
        query_id: QueryId,
        index: usize,
        step: &T,
        features: Vec<String>,
    ) -> Result<Option<T>> {
        let key = keys::format_write_step(query_id, index);
        let other = self.store.create(&key, encode_requiring(features, step, &[])).await?;
        other.map(|it| Ok(decode_record(&key, &it)?.0)).transpose()
    }

    /// Returns whether step `index` was stored before collection could delete any step of its write. A node
    /// that was paused for longer may have stored it in place of another.
    pub async fn is_write_step_original(&self, query_id: QueryId, index: usize) -> Result<bool> {
        let stored_at =
            self.store.get_modification_time(&keys::format_write_step(query_id, index)).await?;
        let expires_at = Period::from_id(query_id).map(|it| it.get_end() + it.get_retention());
        Ok(stored_at.zip(expires_at).is_some_and(|(stored_at, expires_at)| stored_at <= expires_at))
    }

    /// A write that has begun to commit has the outcome of that commit, whatever else ends its query.
    pub(crate) async fn resolve_write(&self, mut manifest: Manifest) -> Result<Manifest> {
        if manifest.header.write.is_some() && !matches!(manifest.outcome, Outcome::Succeeded(_)) {
            let resolver = self.get_write_resolver().ok_or_else(|| {
                Error::new(ErrorKind::Unavailable, "this node cannot end a write yet")
            })?;
            manifest.outcome = resolver.resolve_failure(&manifest.header, manifest.outcome).await?;
        }
        Ok(manifest)
    }

    /// An attempt at a paused node may have written files since its write ended.
    pub(crate) async fn delete_files_of_writes(&self, expired: &[ListEntry]) {
        let first_steps =
            expired.iter().filter(|entry| entry.key.ends_with(keys::FIRST_WRITE_STEP_SUFFIX));
        for query_id in first_steps.filter_map(|entry| keys::parse_file_query_id(&entry.key)) {
            if let Some(resolver) = self.get_write_resolver()
                && let Ok(Some((manifest, _))) = self.read_manifest(query_id).await
            {
                _ = resolver.delete_unused_files(&manifest.header).await;
            }
        }
    }

    fn get_write_resolver(&self) -> Option<Arc<dyn WriteResolver>> {
        self.write_resolver.get()?.upgrade()
    }
}
