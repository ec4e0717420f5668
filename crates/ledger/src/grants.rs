//! The permanent marks that grants have been configured, and of the tables and columns that policies have named.

use std::collections::BTreeSet;

use bytes::Bytes;
use shoal_core::{Result, derive_name_id};

use crate::Ledger;
use crate::keys::MASKED_COLUMNS;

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

    /// Records that a policy on `name` has applied to the table with `uuid_hash`.
    pub async fn record_policy_table(&self, name: &str, uuid_hash: u64) -> Result<()> {
        if self.was_policy_table(name, uuid_hash).await? {
            return Ok(());
        }
        self.store.put(&format_policy_key(name, uuid_hash), Bytes::new()).await
    }

    /// Returns whether any node has called [`Self::record_policy_table`] with these arguments.
    pub async fn was_policy_table(&self, name: &str, uuid_hash: u64) -> Result<bool> {
        Ok(self.store.get(&format_policy_key(name, uuid_hash), 0).await?.is_some())
    }

    /// Records that the columns `column_ids` of the table with `uuid_hash` have had the masked name
    /// `column_name`. Returns them with all that any node has recorded.
    pub async fn record_masked_columns(
        &self,
        uuid_hash: u64,
        column_name: &str,
        column_ids: &BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>> {
        let directory =
            format!("{MASKED_COLUMNS}/{uuid_hash:016x}-{:016x}", derive_name_id(column_name));
        let parse_id = |key: &str| key.rsplit('/').next()?.parse().ok();
        let entries = self.store.list(&directory).await?;
        let mut recorded_ids =
            BTreeSet::from_iter(entries.iter().filter_map(|it| parse_id(&it.key)));
        for &id in column_ids {
            if recorded_ids.insert(id) {
                self.store.put(&format!("{directory}/{id}"), Bytes::new()).await?;
            }
        }
        Ok(recorded_ids)
    }
}

fn format_policy_key(name: &str, uuid_hash: u64) -> String {
    format!("policy-tables/{:016x}-{uuid_hash:016x}", derive_name_id(name))
}
