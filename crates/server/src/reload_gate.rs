//! Delays requests while the users may be outdated, as after a pause of the process.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Users;

/// A change of the configuration applies within this time.
const MAX_CHECK_AGE: Duration = Duration::from_secs(2);
/// A reload that takes longer, such as one that waits for the ledger, counts as failed for now.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// The time at which the users were last compared with their files, if they have any.
#[derive(Clone, Default)]
pub(crate) struct ReloadGate(watch::Sender<Option<Instant>>);

impl ReloadGate {
    pub(crate) fn record_check(&self) {
        self.0.send_replace(Some(Instant::now()));
    }

    async fn wait_for_check(&self) {
        let is_recent = |time: &Option<Instant>| time.is_none_or(|it| it.elapsed() < MAX_CHECK_AGE);
        if timeout(RELOAD_TIMEOUT, self.0.subscribe().wait_for(is_recent)).await.is_err() {
            self.record_check();
        }
    }
}

/// Returns the users with which to authorize a request that has just arrived.
pub(crate) async fn load_current_users(users: &ArcSwap<Users>) -> Arc<Users> {
    users.load_full().reload_gate.wait_for_check().await;
    users.load_full()
}
