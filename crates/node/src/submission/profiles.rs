//! Fetches a query's profile from the node that has it.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use shoal_core::{NodeId, QueryId, Result};
use shoal_ledger::Manifest;
use shoal_monitor::{QueryRecord, QueryReport};
use shoal_scheduler::Progress;
use shoal_storage::classify_error;

use crate::submission::service::NodeService;

impl NodeService {
    pub(crate) async fn fetch_record(&self, user: &str, query_id: QueryId) -> Result<QueryRecord> {
        let (driver, _) = self.locate_profile(user, query_id).await?;
        let mut record = self.monitor.fetch_record(driver, query_id).await?;
        record.redact_error(&self.owners.get_grants(user));
        Ok(record)
    }

    /// If the driver of a finished query has stopped or forgotten it, the report has only its outcome.
    pub(crate) async fn fetch_report(&self, user: &str, query_id: QueryId) -> Result<QueryReport> {
        let (driver, manifest) = self.locate_profile(user, query_id).await?;
        let mut report = match (self.monitor.fetch_report(driver, query_id).await, manifest) {
            (Err(cause), Some(manifest)) => {
                let (store, path) =
                    self.storage.resolve(&self.ledger.get_manifest_url(query_id))?;
                let written_at = store.head(&path).await.map_err(classify_error)?.last_modified;
                let written_at_micros = written_at.timestamp_micros() as u64;
                self.monitor.create_outcome_report(&manifest, written_at_micros, cause).await
            }
            (report, _) => report?,
        };
        report.query.redact_error(&self.owners.get_grants(user));
        Ok(report)
    }

    /// Returns the latest driver of a query that `user` may see, and its manifest if that was read.
    async fn locate_profile(
        &self,
        user: &str,
        query_id: QueryId,
    ) -> Result<(NodeId, Option<Arc<Manifest>>)> {
        self.owners.get_grants(user).check_statistics("a query's profile")?;
        self.owners.check_owner(&self.forwarder, user, query_id).await?;
        if self.monitor.has_finished_query(query_id) {
            return Ok((self.node_id, None));
        }
        match self.forwarder.find_query(query_id).await? {
            Progress::Accepted { driver, .. } => Ok((driver, None)),
            Progress::Finished(manifest) => Ok((manifest.driver, Some(manifest))),
        }
    }
}
