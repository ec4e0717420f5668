//! Wakes the attempts of a stage when one of them ends.
//!
//! DataFusion's joins build in a shared future. If that is woken while one attempt polls it, another
//! finds it busy and goes back to sleep, relying on the first to poll it again. The first may be
//! cancelled instead, and nothing would then continue the build.

use std::pin::pin;
use std::sync::Arc;

use tokio::sync::Notify;

/// The attempts of one stage on a node.
#[derive(Clone, Default)]
pub(crate) struct WakeGroup(Arc<Notify>);

impl WakeGroup {
    /// Runs `attempt`, and also polls it whenever another of the group finishes or is dropped.
    pub(crate) async fn run_attempt<T>(self, attempt: impl Future<Output = T>) -> T {
        let mut attempt = pin!(attempt);
        loop {
            tokio::select! {
                biased;
                output = &mut attempt => return output,
                () = self.0.notified() => {}
            }
        }
    }
}

impl Drop for WakeGroup {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn};
    use std::task::Poll;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn cancelled_attempt_wakes_one_whose_wakeup_it_consumed() {
        let (group, mut was_polled) = (WakeGroup::default(), false);
        let build = poll_fn(move |_| match std::mem::replace(&mut was_polled, true) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        });
        let cancelled = group.clone().run_attempt(pending::<()>());
        let waiting = tokio::spawn(group.clone().run_attempt(build));
        tokio::task::yield_now().await;
        assert!(!waiting.is_finished());
        drop(cancelled);
        tokio::time::timeout(Duration::from_secs(60), waiting).await.unwrap().unwrap();
    }
}
