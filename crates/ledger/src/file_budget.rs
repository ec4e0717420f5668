//! Keeps the result files of the whole cluster within a number of bytes, so that the rest of the
//! store has room for every manifest.
//!
//! A node lists the files, and may then write an *allowance* without another listing. It leaves
//! room for the allowances of all other nodes, so no node has to ask another.

use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::collection::READ_CONCURRENCY;
use crate::members::REGISTRATION_LIFETIME;
use crate::{Ledger, keys};

/// The allowances of all nodes are at most this fraction of the limit.
const ALLOWANCE_DIVISOR: u64 = 4;

#[derive(Default)]
pub(crate) struct FileBudget {
    pub(crate) limit_bytes: Option<u64>,
    /// Each write holds a shared lock, so a listing under the exclusive one misses none.
    allowance_bytes: RwLock<AtomicU64>,
}

impl Ledger {
    /// Returns a guard to hold while a file of `size_bytes` is written.
    pub(crate) async fn charge_file_budget(
        &self,
        size_bytes: u64,
    ) -> Result<Option<RwLockReadGuard<'_, AtomicU64>>> {
        let Some(limit_bytes) = self.file_budget.limit_bytes else { return Ok(None) };
        let try_charge = |allowance: &AtomicU64| {
            let subtract = |bytes: u64| bytes.checked_sub(size_bytes);
            allowance.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok()
        };
        let allowance = self.file_budget.allowance_bytes.read().await;
        if try_charge(&allowance) {
            return Ok(Some(allowance));
        }
        drop(allowance);
        let mut allowance = self.file_budget.allowance_bytes.write().await;
        if !try_charge(&allowance) {
            let names = self.list_registrations(REGISTRATION_LIFETIME).await?;
            let node_count = names.len().max(1) as u64;
            let share_bytes = limit_bytes / ALLOWANCE_DIVISOR / node_count;
            let stored_bytes = self.measure_result_files().await?;
            let free_bytes =
                limit_bytes.saturating_sub(stored_bytes + (node_count - 1) * share_bytes);
            if free_bytes < size_bytes {
                let message = format!(
                    "the result does not fit in --result-storage-limit of {limit_bytes} bytes, of \
                     which result files take {stored_bytes}: narrow it, or wait until others expire"
                );
                return Err(Error::new(ErrorKind::LimitExceeded, message));
            }
            *allowance.get_mut() = free_bytes.min(share_bytes).saturating_sub(size_bytes);
        }
        Ok(Some(allowance.downgrade()))
    }

    async fn measure_result_files(&self) -> Result<u64> {
        let names = self.store.list_directories(keys::FILES).await?;
        let sizes = stream::iter(names).map(|name| async move {
            let files = self.store.list_bulk(&format!("{}/{name}", keys::FILES)).await?;
            Result::<u64>::Ok(files.iter().map(|file| file.size_bytes).sum())
        });
        sizes.buffer_unordered(READ_CONCURRENCY).try_fold(0, async |sum, it| Ok(sum + it)).await
    }
}
