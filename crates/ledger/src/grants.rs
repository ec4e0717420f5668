//! The permanent mark that a node of this ledger has been configured with table grants.

use bytes::Bytes;
use shoal_core::Result;

use crate::Ledger;

const KEY: &str = "shoal-grants-in-use";

impl Ledger {
    /// Makes [`Self::has_used_grants`] true at every node.
    pub async fn record_use_of_grants(&self) -> Result<()> {
        if self.has_used_grants().await? {
            return Ok(());
        }
        self.store.put(KEY, Bytes::new()).await
    }

    /// Returns whether any node has called [`Self::record_use_of_grants`].
    pub async fn has_used_grants(&self) -> Result<bool> {
        Ok(self.store.get(KEY, 0).await?.is_some())
    }
}
