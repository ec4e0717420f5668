//! Finds the peers that do not answer.
//!
//! A live node answers every probe and every offer of its own tasks at once, even when it is busy.
//! So a paused, cut-off or dead one stands out within a tenth of a second, long before gossip
//! reports it. Other messages prove nothing, because a link may be cut in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::NodeId;

use crate::dispatcher::MIN_TICK_INTERVAL;
use crate::peers::Peers;
use crate::window::{SlidingWindow, find_percentile};

/// An answer is overdue after this time, plus a multiple of the time that the slower of the
/// other answers took. A wrong suspicion costs a cold read, so it is worth waiting about as long.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const ANSWER_DELAY_FACTOR: u32 = 4;
/// Each recent wrong suspicion in the group multiplies the timeout by this. Without it, the cold
/// reads after one make other nodes late, and a busy cluster never settles.
const REFUTATION_BACKOFF: f64 = 1.5;
/// A peer or a store that has not answered for this long is unusable, whichever end is at fault.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Liveness {
    awaited: BTreeMap<NodeId, AwaitedAnswer>,
    /// When each answer arrived, and how long it took.
    answers: SlidingWindow<(Instant, Duration), 63>,
    suspended_until: Option<Instant>,
}

struct AwaitedAnswer {
    since: Instant,
    is_suspected: bool,
}

impl Liveness {
    pub(crate) fn record_request(&mut self, now: Instant, peer: NodeId) {
        self.awaited.entry(peer).or_insert(AwaitedAnswer { since: now, is_suspected: false });
    }

    pub(crate) fn record_answer(&mut self, now: Instant, peer: NodeId) {
        if let Some(AwaitedAnswer { since, is_suspected: false }) = self.awaited.remove(&peer) {
            self.answers.push((now, now - since));
        }
    }

    pub(crate) fn forget_peer(&mut self, peer: NodeId) {
        self.awaited.remove(&peer);
    }

    /// Notes that a timer is `delay` late. After a pause, the answers may be waiting in the sockets.
    pub(crate) fn record_timer_delay(&mut self, now: Instant, delay: Duration) {
        if delay >= MIN_TICK_INTERVAL {
            self.suspended_until = Some(now + delay.min(MIN_ANSWER_TIMEOUT));
        }
    }

    /// Returns whether a missing answer may be due to a pause of this process.
    pub(crate) fn is_suspended(&self, now: Instant) -> bool {
        Some(now) < self.suspended_until
    }

    /// Returns the peers whose answers have become overdue. There are none until twice as many other
    /// answers have arrived, because this node's own link may be at fault. One zone counts as one peer.
    pub(crate) fn take_suspects(
        &mut self,
        now: Instant,
        peers: &Peers,
        congestion_delay: Duration,
    ) -> Vec<NodeId> {
        let list_silent = |timeout| {
            self.awaited.iter().filter(move |(_, it)| !it.is_suspected && now >= it.since + timeout)
        };
        if list_silent(MIN_ANSWER_TIMEOUT).next().is_none() {
            return Vec::new();
        }
        let silent =
            list_silent(MIN_ANSWER_TIMEOUT / 2).filter_map(|(&id, _)| peers.get_member(id));
        let domains: BTreeSet<_> = silent.clone().map(|peer| peer.get_failure_domain()).collect();
        let fault_count = if domains.len() == 1 { 1 } else { silent.count() };

        let typical = find_percentile(self.answers.iter().map(|(_, delay)| delay), 85);
        let backoff = REFUTATION_BACKOFF.powi(peers.count_refutations(now) as i32);
        let timeout = MIN_ANSWER_TIMEOUT.mul_f64(backoff)
            + congestion_delay.max(ANSWER_DELAY_FACTOR * typical.unwrap_or_default());
        let mut suspects = Vec::new();
        for (&peer, it) in self.awaited.iter_mut().filter(|(_, it)| now >= it.since + timeout) {
            let answer_count = self.answers.iter().filter(|&(time, _)| time > it.since).count();
            if answer_count >= 2 * fault_count && !std::mem::replace(&mut it.is_suspected, true) {
                suspects.push(peer);
            }
        }
        suspects
    }

    /// Returns the peers that have been silent for another [`SILENCE_TIMEOUT`].
    pub(crate) fn take_unusable(
        &mut self,
        now: Instant,
        congestion_delay: Duration,
    ) -> Vec<NodeId> {
        let timeout = SILENCE_TIMEOUT + congestion_delay;
        let mut unusable = Vec::new();
        for (&peer, it) in self.awaited.iter_mut().filter(|(_, it)| now >= it.since + timeout) {
            *it = AwaitedAnswer { since: now, is_suspected: true };
            unusable.push(peer);
        }
        unusable
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_peers, get_start_time};

    /// Node 1 asks the nodes 2 to 6, of which all but `silent` answer after 1 ms.
    fn find_suspects(peers: &Peers, silent: &[u64], elapsed_millis: u64) -> Vec<u64> {
        let (mut liveness, start) = (Liveness::default(), get_start_time());
        for index in 2..=6 {
            liveness.record_request(start, NodeId(index));
            if !silent.contains(&index) {
                liveness.record_answer(start + Duration::from_millis(1), NodeId(index));
            }
        }
        let now = start + Duration::from_millis(elapsed_millis);
        liveness.take_suspects(now, peers, Duration::ZERO).iter().map(|id| id.0).collect()
    }

    #[test]
    fn peer_is_suspected_only_if_most_others_answered() {
        let peers = create_peers(6, 0);
        assert!(find_suspects(&peers, &[6], 90).is_empty());
        assert_eq!(find_suspects(&peers, &[6], 110), [6]);
        assert!(find_suspects(&peers, &[3, 6], 900).is_empty());
    }

    #[test]
    fn silence_of_one_zone_is_evidence_against_that_zone() {
        let peers = create_peers(6, 3);
        assert_eq!(find_suspects(&peers, &[3, 6], 110), [3, 6]);
        assert!(find_suspects(&peers, &[5, 6], 900).is_empty());
    }

    #[test]
    fn wrong_suspicions_lengthen_the_timeout() {
        let mut peers = create_peers(6, 0);
        for _ in 0..2 {
            peers.exclude(NodeId(2), get_start_time());
            peers.refute_suspicion(NodeId(2), get_start_time());
        }
        assert!(find_suspects(&peers, &[6], 200).is_empty());
        assert_eq!(find_suspects(&peers, &[6], 250), [6]);
    }
}
