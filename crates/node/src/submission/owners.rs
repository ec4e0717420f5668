//! Restricts each query to the user who submitted it, and to administrators.

use std::sync::Arc;

use arc_swap::ArcSwap;
use quick_cache::sync::Cache;
use shoal_core::{Grants, QueryId, Result};
use shoal_ledger::{Manifest, Outcome, QueryHeader, SavedResult, report_unknown_query};
use shoal_server::Users;

use crate::forwarding::queries::Forwarder;

/// A miss costs one ledger lookup.
const CACHED_OWNER_COUNT: usize = 65_536;

/// A query's owner never changes, so it is cached: a client that submits a query and waits for it
/// on the same node causes no ledger read.
pub(crate) struct QueryOwners {
    users: Arc<ArcSwap<Users>>,
    owners: Cache<QueryId, Arc<str>>,
}

impl QueryOwners {
    pub(crate) fn new(users: Arc<ArcSwap<Users>>) -> Self {
        Self { users, owners: Cache::new(CACHED_OWNER_COUNT) }
    }

    pub(crate) fn record_owner(&self, header: &QueryHeader) {
        if !self.users.load().is_empty() {
            self.owners.insert(header.query_id, header.user.as_str().into());
        }
    }

    pub(crate) fn get_users(&self) -> Arc<ArcSwap<Users>> {
        Arc::clone(&self.users)
    }

    pub(crate) fn get_grants(&self, user: &str) -> Grants {
        self.users.load().get_grants(user)
    }

    /// Reports another user's query exactly like one that does not exist. Call it before any wait
    /// for the outcome, whose duration would reveal the query.
    pub(crate) async fn check_owner(
        &self,
        forwarder: &Forwarder,
        user: &str,
        query_id: QueryId,
    ) -> Result<()> {
        self.check_access(forwarder, &self.get_grants(user), query_id).await
    }

    /// Like [`Self::check_owner`], for a statement that has its own `grants`.
    pub(crate) async fn check_access(
        &self,
        forwarder: &Forwarder,
        grants: &Grants,
        query_id: QueryId,
    ) -> Result<()> {
        // Without authentication, a user's name proves nothing.
        if self.users.load().is_empty() && grants.get_visible_owner().is_none() {
            return Ok(());
        }
        let read_owner = async {
            forwarder.find_query(query_id).await.map(|it| it.get_header().user.as_str().into())
        };
        let owner = self.owners.get_or_insert_async(&query_id, read_owner).await?;
        let is_allowed = grants.can_manage_query(&owner);
        if is_allowed { Ok(()) } else { Err(report_unknown_query(query_id)) }
    }

    /// Returns the saved result or error of `manifest`. The outer error keeps it from `user` once a right
    /// that its query used is withdrawn. That would misreport a write, which loses only its error's message.
    pub(crate) fn check_outcome<'a>(
        &self,
        user: &str,
        Manifest { header, outcome, .. }: &'a Manifest,
    ) -> Result<Result<&'a SavedResult>> {
        let (grants, required) = (self.get_grants(user), header.get_required_grants());
        if !is_own_write(user, header) {
            grants.check_required(&required)?;
        }
        Ok(match outcome {
            Outcome::Succeeded(result) => Ok(result),
            Outcome::Failed(error) | Outcome::Cancelled(error) => {
                Err(grants.redact_error(error, &required))
            }
        })
    }
}

/// Returns whether `user` gets the outcome of the query whatever rights they have lost.
pub(crate) fn is_own_write(user: &str, header: &QueryHeader) -> bool {
    header.write.is_some() && header.user == user
}
