//! Ends client connections without failing a request.
//!
//! A client whose connection ends may reconnect before its load balancer has noticed the drain. So
//! connections end in two generations: first those that predate the drain, while the listeners
//! still accept, and then the rest.

use std::pin::{Pin, pin};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

/// A new connection gets this long to send its first requests.
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);

/// Shuts down the listeners that share it. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Drain {
    early: Generation,
    late: Generation,
    /// Cancel it when the grace period ends. Requests that are still open then fail.
    pub expiry: CancellationToken,
}

#[derive(Clone, Debug, Default)]
struct Generation {
    closing: CancellationToken,
    members: TaskTracker,
}

/// Tells its holder when to end. The drain waits until it is dropped.
pub(crate) struct CloseSignal {
    closing: CancellationToken,
    pub(crate) expiry: CancellationToken,
    created_at: Instant,
    _membership: TaskTrackerToken,
}

impl Drain {
    /// Asks the open connections to end between two requests, and waits until they have.
    pub async fn close_connections(&self) {
        self.early.close().await;
    }

    /// Closes the listeners, and ends the connections that followed [`Self::close_connections`].
    pub async fn close_all(&self) {
        tokio::join!(self.early.close(), self.late.close());
    }

    pub(crate) fn register_listener(&self) -> CloseSignal {
        self.register_member(&self.late)
    }

    pub(crate) fn register_connection(&self) -> CloseSignal {
        self.register_member(if self.early.closing.is_cancelled() {
            &self.late
        } else {
            &self.early
        })
    }

    fn register_member(&self, generation: &Generation) -> CloseSignal {
        CloseSignal {
            closing: generation.closing.clone(),
            expiry: self.expiry.clone(),
            created_at: Instant::now(),
            _membership: generation.members.token(),
        }
    }
}

impl Generation {
    async fn close(&self) {
        self.closing.cancel();
        self.members.close();
        self.members.wait().await;
    }
}

impl CloseSignal {
    pub(crate) fn is_requested(&self) -> bool {
        self.closing.is_cancelled() && self.created_at.elapsed() >= MIN_CONNECTION_LIFETIME
    }

    pub(crate) async fn wait_for_request(&self) {
        self.closing.cancelled().await;
        sleep_until(self.created_at + MIN_CONNECTION_LIFETIME).await;
    }

    /// Runs one of hyper's connections, and calls `shut_down` on it when it should end.
    pub(crate) async fn run_connection<C: Future>(
        &self,
        connection: C,
        shut_down: impl FnOnce(Pin<&mut C>),
    ) -> C::Output {
        let mut connection = pin!(connection);
        tokio::select! {
            output = &mut connection => return output,
            () = self.wait_for_request() => shut_down(connection.as_mut()),
        }
        connection.await
    }
}
