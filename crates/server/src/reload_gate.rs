//! Delays requests while the users may be outdated, as after a pause of the process.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Users;

/// A change of the configuration is noticed within this time.
const CHECK_VALIDITY: Duration = Duration::from_secs(2);
/// A reload that takes longer, such as one that waits for the ledger, counts as failed for now.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// The time at which the last comparison of the users with their files expires, if they have any.
#[derive(Clone, Default)]
pub(crate) struct ReloadGate(watch::Sender<Option<Instant>>);

impl ReloadGate {
    pub(crate) fn record_check(&self) {
        self.0.send_replace(Some(Instant::now() + CHECK_VALIDITY));
    }

    pub(crate) fn extend_check(&self) {
        self.0.send_modify(|expiry| {
            if is_valid(expiry) {
                *expiry = Some(Instant::now() + CHECK_VALIDITY);
            }
        });
    }

    async fn wait_for_check(&self) {
        if timeout(RELOAD_TIMEOUT, self.0.subscribe().wait_for(is_valid)).await.is_err() {
            self.record_check();
        }
    }
}

fn is_valid(expiry: &Option<Instant>) -> bool {
    expiry.is_none_or(|it| Instant::now() < it)
}

/// Returns the users with which to authorize a request that has just arrived.
pub(crate) async fn load_current_users(users: &ArcSwap<Users>) -> Arc<Users> {
    users.load_full().reload_gate.wait_for_check().await;
    users.load_full()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_an_expired_check_holds_requests() {
        let gate = ReloadGate::default();
        let is_open = || gate.wait_for_check().now_or_never().is_some();
        gate.extend_check();
        assert!(is_open());
        gate.0.send_replace(Some(Instant::now()));
        assert!(!is_open());
        gate.extend_check();
        assert!(!is_open(), "a reload that follows a pause must end first");
        gate.record_check();
        assert!(is_open());
    }
}
