//! Metadata that has only the snapshots of its branches and tags, and loads the others on demand.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use shoal_core::Result;
use tokio::sync::OnceCell;

use super::{ManifestCache, TableMetadata};

#[async_trait]
pub(crate) trait HistorySource: Send + Sync {
    /// Returns the metadata of the table of `partial` with all snapshots.
    async fn load_history(
        &self,
        partial: &TableMetadata,
        cache: &ManifestCache,
    ) -> Result<Arc<TableMetadata>>;
}

pub(super) struct OmittedHistory {
    source: Box<dyn HistorySource>,
    pub(super) complete: OnceCell<Arc<TableMetadata>>,
}

impl fmt::Debug for OmittedHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("OmittedHistory").finish_non_exhaustive()
    }
}

impl TableMetadata {
    /// For the response to a request without history, whose version has `digest`.
    pub(crate) fn with_history(self, source: impl HistorySource + 'static, digest: u128) -> Self {
        // A server may ignore that request.
        let is_referenced = |id: &i64| self.refs.values().any(|it| it.snapshot_id == *id);
        let omitted_history = (self.snapshots.keys().all(is_referenced))
            .then(|| OmittedHistory { source: Box::new(source), complete: OnceCell::new() });
        Self { omitted_history, content_digest: digest, ..self }
    }
}

impl ManifestCache {
    /// Returns `metadata` with all its snapshots.
    pub(crate) async fn complete_metadata<'a>(
        &self,
        metadata: &'a Arc<TableMetadata>,
    ) -> Result<&'a Arc<TableMetadata>> {
        let Some(OmittedHistory { source, complete }) = &metadata.omitted_history else {
            return Ok(metadata);
        };
        complete.get_or_try_init(|| source.load_history(metadata, self)).await
    }
}
