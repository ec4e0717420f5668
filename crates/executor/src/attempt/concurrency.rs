//! Decides whether the attempts of one query run side by side on a node, or one at a time.
//!
//! Each holds buffers that no budget counts, in proportion to the width of its rows. So a query that
//! takes too much of the node may well finish if its attempts start again in turn.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use itertools::Either;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The longest wait for interrupted attempts to free their memory. No other one starts meanwhile.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The time after that in which the memory guard measures the node again.
const RESTART_DELAY: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct AttemptConcurrency {
    /// An attempt writes it if it needs all memory of the query, and otherwise reads it.
    lock: RwLock<()>,
    /// Cloned for each attempt that has started to load before an interruption, until its work is dropped.
    activity: Arc<()>,
    /// Both are set by [`Self::serialize_attempts`].
    interrupted_at: OnceLock<Instant>,
    interruption: CancellationToken,
    /// When the interrupted attempts had ended.
    freed_at: OnceLock<Instant>,
}

impl AttemptConcurrency {
    /// Makes the attempts start again one at a time, if several are active. Returns whether the query
    /// is about to free memory in that way.
    pub(crate) fn serialize_attempts(&self) -> bool {
        if self.count_active_attempts() > 1 {
            self.interrupted_at.get_or_init(Instant::now);
            self.interruption.cancel();
        }
        // The caller may have measured the memory just before the last attempt freed it.
        self.is_interrupting() || self.freed_at.get().is_some_and(|it| it.elapsed() < RESTART_DELAY)
    }

    fn count_active_attempts(&self) -> usize {
        Arc::strong_count(&self.activity) - 1
    }

    fn is_interrupting(&self) -> bool {
        let is_recent =
            self.interrupted_at.get().is_some_and(|it| it.elapsed() < INTERRUPTION_TIMEOUT);
        is_recent && self.freed_at.get().is_none()
    }

    /// Waits for an attempt's turn, which is exclusive if it `is_alone` or the attempts are serialised.
    pub(super) async fn acquire_turn(
        &self,
        is_alone: bool,
    ) -> Either<RwLockWriteGuard<'_, ()>, RwLockReadGuard<'_, ()>> {
        if self.interruption.is_cancelled() {
            while self.is_interrupting() && self.count_active_attempts() > 0 {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            tokio::time::sleep_until(*self.freed_at.get_or_init(Instant::now) + RESTART_DELAY)
                .await;
        } else if !is_alone {
            return Either::Right(self.lock.read().await);
        }
        Either::Left(self.lock.write().await)
    }

    /// Completes when an attempt whose turn is not exclusive must start again.
    pub(super) async fn wait_for_interruption(&self) {
        self.interruption.cancelled().await;
    }

    /// Counts an attempt as active until the result drops.
    pub(super) fn activate_attempt(&self) -> Option<Arc<()>> {
        (!self.interruption.is_cancelled()).then(|| Arc::clone(&self.activity))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn several_attempts_are_interrupted_once_and_then_take_turns() {
        let concurrency = AttemptConcurrency::default();
        let first = (concurrency.acquire_turn(false).await, concurrency.activate_attempt());
        assert!(!concurrency.serialize_attempts());
        let second = (concurrency.acquire_turn(false).await, concurrency.activate_attempt());
        assert!(concurrency.wait_for_interruption().now_or_never().is_none());

        assert!(concurrency.serialize_attempts());
        concurrency.wait_for_interruption().await;
        drop((first, second));
        assert!(concurrency.acquire_turn(false).now_or_never().is_none());

        let _turn = concurrency.acquire_turn(false).await;
        assert!(concurrency.acquire_turn(false).now_or_never().is_none());
        assert!(!concurrency.serialize_attempts());
    }
}
