//! Keeps the deletion of the last `tables` key from granting every table to every user.
//!
//! Users without any `tables` key read everything. The ledger remembers that grants were in use,
//! so such a configuration is then refused, also after a restart and at a new node.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::Ledger;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

/// How long the first explicit configuration waits for its record before it takes effect.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// Whether the configuration in effect is implicit. The next such one then needs no ledger, since its
    /// refusal would only keep removed users.
    is_implicit: AtomicBool,
}

impl GrantHistory {
    pub(crate) fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, writer: OnceLock::new(), is_implicit: AtomicBool::new(false) }
    }

    /// Fails for [`GrantMode::Implicit`] after [`GrantMode::Explicit`] at any node of the ledger.
    pub(crate) async fn set_mode(&self, mode: GrantMode) -> Result<()> {
        if mode == GrantMode::Explicit && self.writer.get().is_none() {
            let write = record_until_written(Arc::clone(&self.ledger));
            let mut writer = AbortOnDropHandle::new(tokio::spawn(write));
            _ = timeout(WRITE_TIMEOUT, &mut writer).await;
            _ = self.writer.set(writer);
        } else if mode == GrantMode::Implicit
            && !self.is_implicit.load(Ordering::Relaxed)
            && (self.writer.get().is_some() || self.ledger.has_used_grants().await?)
        {
            let message = "no user or group in --config has a tables key, but this cluster has \
                used grants; give each user one: [] is no table and [\"*\"] is every table";
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        self.is_implicit.store(mode == GrantMode::Implicit, Ordering::Relaxed);
        Ok(())
    }
}

async fn record_until_written(ledger: Arc<Ledger>) {
    while let Err(error) = ledger.record_use_of_grants().await {
        tracing::warn!(%error, "cannot record in the ledger that grants are in use");
        tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
    }
}
