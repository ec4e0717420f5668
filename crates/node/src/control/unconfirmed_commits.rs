//! Records the outcome of a query whose driver got no confirmation of its commit.

use std::sync::Arc;
use std::time::Duration;

use shoal_core::{QueryId, QueryProfile};
use shoal_ledger::{Ledger, Lookup};
use shoal_monitor::History;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

/// Waits until the ledger shows the query's outcome, or that it has expired.
pub(crate) async fn record_unconfirmed_commit(
    ledger: Arc<Ledger>,
    history: Arc<History>,
    query_id: QueryId,
    profile: QueryProfile,
) {
    loop {
        tokio::time::sleep(LOOKUP_INTERVAL).await;
        match ledger.look_up(query_id).await {
            Ok(Lookup::Finished(manifest)) => {
                return history.record_late_outcome(&manifest, profile);
            }
            Ok(Lookup::Running(_)) => {}
            Err(error) if error.kind.may_be_node_local() => {}
            Ok(Lookup::Unknown) | Err(_) => return,
        }
    }
}
