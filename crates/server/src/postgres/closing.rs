//! Chooses the moment at which a draining node ends a session.
//!
//! The protocol cannot ask a client to reconnect. But a pool validates a connection with a *ping*
//! before it lends it out, and silently replaces one that fails. So a session is best ended at a
//! ping or while it lies idle in its pool, and never between a ping and the query that follows.

use std::time::Duration;

use shoal_core::{Error, ErrorKind};
use tokio::time::{Instant, sleep};

use crate::drain::CloseSignal;

/// A session that is silent this long is taken to be in its pool. HikariCP validates a connection
/// only if it has been unused for 500 ms.
const POOLED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies instead if the application is known to hold the session. It also ends one that is
/// neither idle nor validated.
const BORROWED_TIMEOUT: Duration = Duration::from_secs(5);

/// What a session keeps from one exchange to the next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    Idle,
    InTransaction,
    /// A cursor is open.
    Fetching,
}

/// What the first message of an exchange is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Ping,
    /// `SELECT 1`, which is the application's own query if a ping precedes it.
    LikelyPing,
    Query,
}

impl Purpose {
    pub(super) fn from_sql(sql: &str) -> Self {
        match sql.trim().trim_end_matches(';') {
            "" | "-- ping" => Self::Ping,
            text if text.eq_ignore_ascii_case("select 1") => Self::LikelyPing,
            _ => Self::Query,
        }
    }
}

pub(super) struct SessionCloser {
    signal: CloseSignal,
    requested_at: Option<Instant>,
    /// Whether the last exchange was a ping or the start-up, so that a query is about to follow.
    is_validated: bool,
}

impl SessionCloser {
    pub(super) fn new(signal: CloseSignal) -> Self {
        Self { signal, requested_at: None, is_validated: true }
    }

    /// Completes when a session that awaits its next exchange should end.
    pub(super) async fn wait_for_timeout(&mut self, state: SessionState) {
        self.signal.wait_for_request().await;
        self.requested_at.get_or_insert_with(Instant::now);
        let timeout = match state {
            SessionState::Fetching => return self.signal.expiry.cancelled().await,
            SessionState::Idle if !self.is_validated => POOLED_IDLE_TIMEOUT,
            SessionState::Idle | SessionState::InTransaction => BORROWED_TIMEOUT,
        };
        self.signal.expiry.run_until_cancelled(sleep(timeout)).await;
    }

    /// Returns whether an exchange may start. Otherwise the session should end.
    pub(super) fn admit_exchange(&mut self, purpose: Purpose, state: SessionState) -> bool {
        let was_validated = std::mem::replace(&mut self.is_validated, purpose != Purpose::Query);
        let is_ping =
            purpose == Purpose::Ping || (purpose == Purpose::LikelyPing && !was_validated);
        // A busy session gets the error as a reply: libpq ignores one that trails the previous reply.
        let is_overdue =
            !was_validated && self.requested_at.is_some_and(|it| it.elapsed() >= BORROWED_TIMEOUT);
        !((is_ping || is_overdue) && state == SessionState::Idle && self.signal.is_requested())
    }
}

pub(super) fn report_shutdown() -> Error {
    let message =
        "terminating connection because the node is shutting down: connect to another node";
    Error::new(ErrorKind::Shutdown, message)
}
