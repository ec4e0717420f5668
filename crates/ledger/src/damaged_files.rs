//! The permanent marks of the lake's files that have proved corrupt, for the disk caches of stopped nodes.

use std::collections::BTreeSet;

use bytes::Bytes;
use shoal_core::Result;

use crate::Ledger;
use crate::keys::DAMAGED_FILES;

impl Ledger {
    /// Returns all hashes that any node has passed to [`Self::record_damaged_files`].
    pub async fn list_damaged_files(&self) -> Result<BTreeSet<u128>> {
        let entries = self.store.list(DAMAGED_FILES).await?;
        Ok(entries.iter().filter_map(|it| it.key.rsplit('/').next()?.parse().ok()).collect())
    }

    /// Records that the files whose URLs have `url_hashes` have proved corrupt.
    pub async fn record_damaged_files(&self, url_hashes: &BTreeSet<u128>) -> Result<()> {
        for url_hash in url_hashes.difference(&self.list_damaged_files().await?) {
            self.store.put(&format!("{DAMAGED_FILES}/{url_hash}"), Bytes::new()).await?;
        }
        Ok(())
    }
}
