//! The messages between schedulers.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{
    AttemptError, AttemptId, Fingerprint, InputOutputs, NodeId, Priority, QueryId, StageIndex,
    TaskIndex,
};
use shoal_ledger::QueryHeader;

use crate::FinishedAttempt;
use crate::admission::{QueueReport, ReservationId, UserKey, derive_user_key};
use crate::health::Measurements;
use crate::warmer::WarmUp;

/// A message. Only nodes of the same build exchange them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Subject);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Subject {
    Query(QueryId, Body),
    Health(ToMonitor),
    Admission(ReservationId, ToAdmission),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToAdmission {
    /// Asks the grantor for a slot, for a query of this user.
    Reserve(UserKey),
    /// The slot, or the busy error.
    Reply(shoal_core::Result<()>),
    /// The query has been offered to its workers, or never will be.
    Release,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToMonitor {
    /// Carries the time at which it was due, by the sender's uptime.
    Probe { due_after: Duration },
    /// The reply to a probe.
    Echo { due_after: Duration, measurements: Measurements, dashboards: QueueReport },
    /// The sender is slow, draining or cut off from the store.
    Unavailable,
    /// The sender takes work, whatever was said before.
    Available,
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
    /// Whether the worker is outside the query's group, and runs too little of it to count it.
    pub(crate) is_foreign: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    ToWorker(ToWorker),
    ToDriver(ToDriver),
    ToWatcher(ToWatcher),
    /// The query has a manifest.
    Finished,
    /// The reply to [`ToDriver::RequestWarmUp`], once the query has succeeded.
    WarmUp(WarmUp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToWorker {
    /// A hint that a claim would succeed.
    Offer(QueryLabel, OfferKind),
    /// The reply to a claim.
    Grant(Grant),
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
    /// The attempt ended.
    Report(AttemptId, Result<FinishedAttempt, AttemptError>),
    /// A watcher asks whether the receiver still drives the query.
    Ping,
    /// The sender has time for a warm-up.
    RequestWarmUp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToWatcher {
    /// The sender drives the query and chose the receiver as its standby.
    StandBy,
    /// The sender asks the receiver to take the query over at once.
    HandOff,
    /// The sender's sweep found that no driver has written for the query recently.
    Orphaned,
    /// The reply to a ping.
    Pong { is_driving: bool },
}

/// Why a worker should claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OfferKind {
    /// Tasks are homed on it.
    Home,
    /// There are tasks to steal or to copy, which it may claim only while it is idle.
    Help,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The most batches that the worker takes.
    pub(crate) batch_count: u32,
    /// How many of them may be stolen or speculative.
    pub(crate) idle_thread_count: u32,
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) leases: Vec<GrantedLease>,
    /// The fragments that `leases` need and that the worker lacked.
    pub(crate) fragments: Vec<(StageIndex, Bytes)>,
    /// Replaces the offer that led to the claim.
    pub(crate) next_offer: Option<OfferKind>,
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
}

impl From<&QueryHeader> for QueryLabel {
    fn from(header: &QueryHeader) -> Self {
        Self { priority: header.priority, user: derive_user_key(&header.user), is_foreign: false }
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
