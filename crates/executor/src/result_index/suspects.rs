//! Remembers which index nodes have failed to answer, so that queries do not wait for them.
//!
//! A backup has cold caches, so one late response moves a node's queries only briefly.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::NodeId;

/// A node is not asked for this long after a failure. Each consecutive one doubles that.
const MIN_SUSPICION_PERIOD: Duration = Duration::from_millis(250);
const MAX_SUSPICION_PERIOD: Duration = Duration::from_secs(10);
/// A node that is not asked for this long may have left.
const RETENTION_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Suspects(Mutex<FxHashMap<NodeId, Suspicion>>);

struct Suspicion {
    failed_at: Instant,
    period: Duration,
}

impl Suspects {
    pub(super) fn is_suspected(&self, node_id: NodeId, now: Instant) -> bool {
        self.0.lock().get(&node_id).is_some_and(|it| now < it.failed_at + it.period)
    }

    /// The requests that were in flight during one stall count as one failure.
    pub(super) fn record_failure(&self, node_id: NodeId, sent_at: Instant, now: Instant) {
        let mut suspicions = self.0.lock();
        suspicions.retain(|_, it| now < it.failed_at + RETENTION_PERIOD);
        let period = match suspicions.get(&node_id) {
            Some(earlier) if sent_at < earlier.failed_at + earlier.period => return,
            Some(earlier) => MAX_SUSPICION_PERIOD.min(2 * earlier.period),
            None => MIN_SUSPICION_PERIOD,
        };
        suspicions.insert(node_id, Suspicion { failed_at: now, period });
    }

    pub(super) fn record_response(&self, node_id: NodeId, sent_at: Instant) {
        let mut suspicions = self.0.lock();
        if suspicions.get(&node_id).is_some_and(|it| sent_at >= it.failed_at) {
            suspicions.remove(&node_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_failures_lengthen_a_suspicion() {
        let (suspects, node_id, start) = (Suspects::default(), NodeId(1), Instant::now());
        let get_time = |millis| start + Duration::from_millis(millis);
        let is_suspected = |millis| suspects.is_suspected(node_id, get_time(millis));
        suspects.record_failure(node_id, get_time(0), get_time(100));
        suspects.record_failure(node_id, get_time(50), get_time(300));
        assert!(is_suspected(349) && !is_suspected(350));
        suspects.record_failure(node_id, get_time(400), get_time(500));
        assert!(is_suspected(999) && !is_suspected(1000));
        suspects.record_response(node_id, get_time(1000));
        suspects.record_failure(node_id, get_time(1100), get_time(1200));
        assert!(is_suspected(1449) && !is_suspected(1450));
    }
}
