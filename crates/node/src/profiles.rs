//! Finds the node that has a query's profile.

use shoal_core::{NodeId, QueryId, Result};
use shoal_ledger::{Lookup, report_unknown_query};

use crate::service::NodeService;

impl NodeService {
    /// Returns the latest driver of a query that `user` may see.
    pub(crate) async fn locate_profile(&self, user: &str, query_id: QueryId) -> Result<NodeId> {
        self.owners.check_owner(&self.ledger, user, query_id).await?;
        if self.monitor.has_finished_query(query_id) {
            return Ok(self.node_id);
        }
        match self.ledger.look_up(query_id).await? {
            Lookup::Unknown => Err(report_unknown_query(query_id)),
            Lookup::Running(query) => Ok(query.epoch.driver),
            Lookup::Finished(manifest) => Ok(manifest.driver),
        }
    }
}
