//! Detects that this node has lost both the store and every peer outside its zone.
//!
//! It can then neither finish a query nor forward one, so its clients should go elsewhere.

use std::time::{Duration, Instant};

use crate::liveness::SILENCE_TIMEOUT;

/// Since when the probes of one kind have gone unanswered.
#[derive(Default)]
pub(crate) struct Silence(Option<Instant>);

impl Silence {
    pub(crate) fn record_probe(&mut self, now: Instant) {
        self.0.get_or_insert(now);
    }

    pub(crate) fn record_answer(&mut self) {
        self.0 = None;
    }

    pub(crate) fn has_lasted(&self, now: Instant, duration: Duration) -> bool {
        self.0.is_some_and(|since| now >= since + duration)
    }
}

#[derive(Default)]
pub(crate) struct Isolation {
    pub(crate) peers: Silence,
    pub(crate) store: Silence,
    is_isolated: bool,
}

impl Isolation {
    pub(crate) fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub(crate) fn check_timeouts(&mut self, now: Instant) {
        if [&self.peers, &self.store].iter().all(|it| it.has_lasted(now, SILENCE_TIMEOUT))
            && !std::mem::replace(&mut self.is_isolated, true)
        {
            tracing::warn!("this node has lost its peers and the store");
        }
    }

    /// Notes that the store answers this node or a peer that it reaches. Nothing else ends an
    /// isolation: once gossip has removed the other zones, the remaining peers do answer.
    pub(crate) fn record_store_access(&mut self) {
        if std::mem::take(&mut self.is_isolated) {
            tracing::info!("this node is no longer isolated");
        }
    }
}
