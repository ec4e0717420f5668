//! Names in the ledger the query that may be about to crash this node, so that its later drivers
//! can attribute the crash.

use std::sync::Arc;
use std::time::Duration;

use shoal_core::{NodeId, QueryId};
use shoal_ledger::Ledger;
use tokio::runtime::Handle;

/// A node that is alive this long after it stopped a query has survived it.
const MARKER_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct CrashMarkers {
    node_id: NodeId,
    ledger: Arc<Ledger>,
    runtime: Handle,
}

impl CrashMarkers {
    /// Call it on the runtime that will make the requests.
    pub(crate) fn new(node_id: NodeId, ledger: Arc<Ledger>) -> Self {
        Self { node_id, ledger, runtime: Handle::current() }
    }

    /// Returns at once, on any thread.
    pub(crate) fn mark_query(&self, query_id: QueryId) {
        let (node_id, ledger) = (self.node_id, Arc::clone(&self.ledger));
        self.runtime.spawn(async move {
            let written = ledger.write_crash_marker(query_id, node_id).await;
            tokio::time::sleep(MARKER_LIFETIME).await;
            if let Err(error) = written.and(ledger.delete_crash_marker(query_id, node_id).await) {
                tracing::warn!(%query_id, %error, "cannot write or delete a crash marker");
            }
        });
    }
}
