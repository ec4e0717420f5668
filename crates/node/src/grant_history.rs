//! Keeps the deletion of the last `tables` key from granting every table to every user.
//!
//! Users without any `tables` key read everything. The ledger remembers that grants were in use,
//! so such a configuration is then refused, also after a restart and at a new node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::Ledger;
use tokio_util::task::AbortOnDropHandle;

const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Which tables a configuration lets its users read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GrantMode {
    /// There is no `tables` key, and no user but admins.
    #[default]
    Unused,
    /// There is no `tables` key, so users who are not admins read every table.
    Implicit,
    /// `tables` keys decide.
    Explicit,
}

pub(crate) struct GrantHistory {
    ledger: Arc<Ledger>,
    /// Set by the first explicit configuration. A node serves while the ledger refuses writes.
    writer: OnceLock<AbortOnDropHandle<()>>,
}

impl GrantHistory {
    pub(crate) fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, writer: OnceLock::new() }
    }

    /// Fails for [`GrantMode::Implicit`] after [`GrantMode::Explicit`] at any node of the ledger.
    pub(crate) async fn set_mode(&self, mode: GrantMode) -> Result<()> {
        if mode == GrantMode::Explicit {
            let write = || tokio::spawn(record_until_written(Arc::clone(&self.ledger)));
            self.writer.get_or_init(|| AbortOnDropHandle::new(write()));
        } else if mode == GrantMode::Implicit
            && (self.writer.get().is_some() || self.ledger.has_used_grants().await?)
        {
            let message = "no user or group in --config has a tables key, but this cluster has \
                used grants; give each user one: [] is no table and [\"*\"] is every table";
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        Ok(())
    }
}

async fn record_until_written(ledger: Arc<Ledger>) {
    while let Err(error) = ledger.record_use_of_grants().await {
        tracing::warn!(%error, "cannot record in the ledger that grants are in use");
        tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
    }
}
