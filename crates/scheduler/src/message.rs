//! The messages between schedulers.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{
    AttemptError, AttemptId, Fingerprint, InputOutputs, NodeId, Priority, QueryGraph, QueryId,
    StageIndex, TaskIndex, UserKey,
};
use shoal_ledger::QueryHeader;

use crate::FinishedAttempt;
use crate::costs::{CostReport, Work};
use crate::health::Measurements;
use crate::loads::Load;
use crate::warmer::WarmUp;

/// An offer that has drawn no claim for this long is repeated, because it may have been lost.
pub(crate) const OFFER_INTERVAL: Duration = Duration::from_millis(500);

/// A message. Only nodes of the same build exchange them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) subject: Subject,
    /// Of the sender.
    pub(crate) load: Load,
}

impl Message {
    /// Returns whether it shows that the sender receives this node's offers or probes.
    pub(crate) fn is_answer(&self) -> bool {
        use ToDriver::{Claim, Decline, Defer};
        matches!(
            self.subject,
            Subject::Health(ToProber::ProbeReply { .. })
                | Subject::Query(_, Body::ToDriver(Claim(_) | Decline | Defer(_)))
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Subject {
    Query(QueryId, Body),
    Health(ToProber),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToProber {
    /// Carries the time at which it was due, by the sender's uptime, and its traffic until then.
    Probe { due_after: Duration, transferred_bytes: u64 },
    /// The reply to a probe. If the sender `is_congested`, its own probes are late too.
    ProbeReply {
        due_after: Duration,
        transferred_bytes: u64,
        measurements: Measurements,
        is_congested: bool,
    },
    /// The sender is slow, draining or cut off from the store.
    Unavailable,
    /// The sender takes work, whatever was said before.
    Available,
    /// Tells a new member that the sender has a warm cache.
    Warm,
    /// The sender was wrongly suspected.
    Refutation,
    /// The node did not answer an offer of the sender.
    Suspect(NodeId),
}

/// What a worker knows of a query, other than its work.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueryLabel {
    pub(crate) priority: Priority,
    pub(crate) user: UserKey,
    pub(crate) work: Work,
    /// Of all nodes that know of the query.
    pub(crate) thread_count: u32,
    /// Whether the worker is outside the query's group, and runs too little of it to count it.
    pub(crate) is_out_of_group: bool,
    /// What the driver has added to the query's position, so that lighter ones overtake it.
    pub(crate) yield_seconds: f32,
    /// The time for which it occupies its group, by its finished batches. Zero until that is notable.
    pub(crate) measured_seconds: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    ToWorker(ToWorker),
    ToDriver(ToDriver),
    ToWatcher(ToWatcher),
    /// The query has a manifest, or its provisional ID is no longer used. The driver of a successful one adds what it cost.
    Finished(Option<CostReport>),
    /// The reply to [`ToDriver::RequestWarmUp`], once the query has succeeded.
    WarmUp(WarmUp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToWorker {
    /// A hint that a claim would succeed.
    Offer(QueryLabel, Offer),
    /// The reply to a claim.
    Grant(QueryLabel, Grant),
    /// The attempts have lost their leases, or their outputs are no longer needed.
    Revoke(Vec<AttemptId>),
    /// The query still runs, so its outputs must be kept.
    Retain(QueryLabel),
    /// A consumer waits for this worker's outputs. The reply is an empty [`ToDriver::Renew`].
    Ping,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToDriver {
    Claim(Claim),
    /// The reply to an offer from a worker that takes no work at present.
    Decline,
    /// The reply to an offer from a busy worker, which expects to claim after this time.
    Defer(Duration),
    /// The attempts are still running.
    Renew(Vec<Renewal>),
    /// The attempt ended. A standing claim is for one small batch of any of the receiver's queries.
    Report {
        attempt_id: AttemptId,
        result: Result<FinishedAttempt, AttemptError>,
        has_standing_claim: bool,
    },
    /// A watcher asks whether the receiver still drives the query.
    Ping,
    /// The sender has time for a warm-up.
    RequestWarmUp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToWatcher {
    /// The sender drives the query and chose the receiver as its standby. A successor of another
    /// driver may have a takeover deadline.
    StandBy { is_successor: bool },
    /// The sender asks the receiver to take the query over at once.
    HandOff,
    /// The sender's sweep found that no driver has written for the query recently.
    Orphaned,
    /// The reply to a ping.
    Pong { is_driving: bool },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) kind: OfferKind,
    /// The estimate for the tasks that are queued at the worker.
    pub(crate) compute_time: Duration,
}

/// Why a worker should claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OfferKind {
    /// It is the best node for some tasks.
    Preferred,
    /// There are tasks to steal, which it may claim only while it is idle.
    IfIdle,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The most batches that the worker takes.
    pub(crate) batch_count: u32,
    /// How many of them would run on idle threads.
    pub(crate) idle_thread_count: u32,
    /// The time until it could start a batch on another thread.
    pub(crate) backlog: Duration,
    /// The stages whose fragments the worker already has.
    pub(crate) known_stages: Vec<StageIndex>,
    /// Whether the worker's recent warm-ups found their data cached.
    pub(crate) is_warm: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Renewal {
    pub(crate) attempt_id: AttemptId,
    /// Whether the attempt still waits for the store or for the holders of its inputs.
    pub(crate) is_loading: bool,
    /// Whether the worker's spill disk has stalled the attempt.
    pub(crate) is_blocked: bool,
    /// The time for which the attempt has had a thread, if it has one now. Only a dashboard's is known.
    pub(crate) run_time: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) leases: Vec<GrantedLease>,
    /// The fragments that `leases` need and that the worker lacked.
    pub(crate) fragments: Vec<(StageIndex, Bytes)>,
    /// Replaces the offer that led to the claim.
    pub(crate) next_offer: Option<Offer>,
}

/// An [`Assignment`](shoal_core::Assignment), less what the worker already knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GrantedLease {
    pub(crate) attempt_id: AttemptId,
    pub(crate) stage: StageIndex,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) tasks: Vec<TaskIndex>,
    pub(crate) descriptors: Vec<Bytes>,
    pub(crate) inputs: Vec<InputOutputs>,
    pub(crate) inline_limit_bytes: Option<u64>,
    /// An estimate.
    pub(crate) compute_time: Duration,
}

/// Exceeds the error of a node's estimate of the store's clock.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);

impl QueryLabel {
    pub(crate) fn new(header: &QueryHeader, graph: &QueryGraph) -> Self {
        let (mut priority, user) = (header.priority, header.derive_user_key());
        // Positions are compared across nodes. The wall clock is the finer one, but may be far off.
        let (earliest, latest) =
            (header.accepted_at - MAX_CLOCK_SKEW, header.accepted_at + MAX_CLOCK_SKEW);
        priority.accepted_at_micros = priority.accepted_at_micros.clamp(earliest.0, latest.0);
        Self {
            priority,
            user,
            work: graph.into(),
            thread_count: 0,
            is_out_of_group: false,
            yield_seconds: 0.0,
            measured_seconds: 0.0,
        }
    }
}

impl From<ToWorker> for Body {
    fn from(message: ToWorker) -> Self {
        Self::ToWorker(message)
    }
}

impl From<ToDriver> for Body {
    fn from(message: ToDriver) -> Self {
        Self::ToDriver(message)
    }
}

impl From<ToWatcher> for Body {
    fn from(message: ToWatcher) -> Self {
        Self::ToWatcher(message)
    }
}
