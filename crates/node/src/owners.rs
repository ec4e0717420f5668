//! Restricts each query to the user who submitted it.

use quick_cache::sync::Cache;
use shoal_core::{QueryId, Result};
use shoal_ledger::{Ledger, Lookup, QueryHeader, report_unknown_query};

/// A miss costs one ledger lookup.
const CACHED_OWNER_COUNT: usize = 65_536;

/// A query's owner never changes, so it is cached: a client that submits a query and waits for it
/// on the same node causes no ledger read.
pub(crate) struct QueryOwners {
    /// `None` if clients are not authenticated, since a user's name then proves nothing.
    users: Option<Cache<QueryId, String>>,
}

impl QueryOwners {
    pub(crate) fn new(is_enforced: bool) -> Self {
        Self { users: is_enforced.then(|| Cache::new(CACHED_OWNER_COUNT)) }
    }

    pub(crate) fn record_owner(&self, header: &QueryHeader) {
        if let Some(users) = &self.users {
            users.insert(header.query_id, header.user.clone());
        }
    }

    /// Reports another user's query exactly like one that does not exist. Call it before any wait
    /// for the outcome, whose duration would reveal the query.
    pub(crate) async fn check_owner(
        &self,
        ledger: &Ledger,
        user: &str,
        query_id: QueryId,
    ) -> Result<()> {
        let Some(users) = &self.users else { return Ok(()) };
        let owner = users.get_or_insert_async(&query_id, read_owner(ledger, query_id)).await?;
        if owner == user { Ok(()) } else { Err(report_unknown_query(query_id)) }
    }
}

async fn read_owner(ledger: &Ledger, query_id: QueryId) -> Result<String> {
    match ledger.look_up(query_id).await? {
        Lookup::Unknown => Err(report_unknown_query(query_id)),
        Lookup::Running(query) => Ok(query.header.user.clone()),
        Lookup::Finished(manifest) => Ok(manifest.header.user.clone()),
    }
}
