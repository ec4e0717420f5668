//! Runs the reads that other scans may wait for, independently of the scan that started them.
//!
//! The first scan to need a footer, a chunk or a peer's column reads it for all. In its compute phase
//! it is polled only when its query gets a thread, which on a busy node can take seconds for an
//! analyst or a background run. Dashboards would wait that long for bytes that have arrived.

use std::panic::resume_unwind;
use std::sync::Arc;

use shoal_core::{Error, ErrorKind, QueryAccount, Result};
use tokio::task::JoinHandle;

use crate::ScanContext;

/// Whether the caller of a load is polled as soon as it is woken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It is.
    Load,
    /// It waits for a compute thread.
    Compute,
}

struct AbortOnDrop<T>(JoinHandle<T>);

impl<T> Drop for AbortOnDrop<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs `load` on the storage's runtime, under the current account. Dropping the call cancels it.
pub(crate) async fn run_detached<T: Send + 'static>(
    context: &Arc<ScanContext>,
    load: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let account = QueryAccount::get_current();
    let mut task = AbortOnDrop(context.storage.get_runtime().spawn(async move {
        match account {
            Some(account) => account.poll_in_scope(load).await,
            None => load.await,
        }
    }));
    (&mut task.0).await.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => resume_unwind(panic),
        Err(_) => Err(Error::new(ErrorKind::Unavailable, "the node is shutting down")),
    })
}
