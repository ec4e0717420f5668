//! The scheduler's inputs and outputs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{
    Assignment, AttemptError, AttemptId, NodeId, OutputLocation, OutputSummary, QueryGraph,
    QueryId, QueryProfile, Result, WorkloadClass,
};
use shoal_ledger::{Manifest, Outcome, QueryHeader, SavedResult};

use crate::{LedgerRequest, LedgerResponse, Message, Peer};

/// Something that happened to this node.
#[derive(Debug)]
pub enum Event {
    /// A client submitted a query, and this node planned it.
    Submitted(Submission),
    /// A query of [`Scheduler::start_planning`](crate::Scheduler::start_planning) was submitted, or
    /// never will be.
    PlanningEnded(WorkloadClass),
    /// The catalog has answered for a query of [`AcceptRule::Unchecked`]. Only the first answer counts.
    SnapshotsChecked {
        /// The query.
        query_id: QueryId,
        /// If false, the query is discarded, and its client is told nothing.
        are_current: bool,
    },
    /// The client of a submitted query needs its ID to cancel it, so it may no longer be refused.
    IdRequested(QueryId),
    /// A client waits for the outcome of a query, which any node may have accepted.
    OutcomeRequested(QueryId),
    /// A client cancelled a query that the ledger shows as running.
    Cancelled {
        /// The query.
        header: Arc<QueryHeader>,
        /// Its latest driver.
        driver: NodeId,
    },
    /// This node deleted result files of a running query, which must therefore fail.
    ResultDiscarded {
        /// The query.
        header: Arc<QueryHeader>,
        /// Its latest driver.
        driver: NodeId,
        /// The cause.
        error: shoal_core::Error,
    },
    /// The node began to shut down: it claims no more work and hands its queries over.
    DrainStarted,
    /// The node is about to release its queries and exit, so it takes over no more.
    DrainEnded,
    /// A ledger call that the scheduler did not request failed, perhaps at this node alone.
    LedgerFailed,
    /// False once this node cannot read a table's file that its peers can, or may not write to the
    /// ledger, and true when that ends.
    StoreAccessChanged(bool),
    /// Gossip changed the list of live nodes, which includes this one.
    MembersChanged(Vec<Peer>),
    /// A connection to the node was refused or reset.
    PeerUnreachable(NodeId),
    /// A connection to the node timed out, which is no evidence that it died.
    PeerSilent(NodeId),
    /// A peer sent a message.
    MessageReceived {
        /// The sender.
        from: NodeId,
        /// The message.
        message: Message,
    },
    /// An attempt has its inputs and now needs a compute thread.
    AttemptLoaded(AttemptId),
    /// A scan attempt that had its first inputs started (`true`) or stopped waiting for further ones.
    AttemptWaiting(AttemptId, bool),
    /// An attempt makes no progress, because this node's spill disk does not respond.
    AttemptBlocked(AttemptId),
    /// An attempt ended.
    AttemptFinished(AttemptId, Result<FinishedAttempt, AttemptError>),
    /// The compute threads held work for this multiple of the CPU time that they got.
    SlowdownMeasured(f32),
    /// The same, without the CPU time that the node's other threads got on spare cores.
    ThreadSlowdownMeasured(f32),
    /// The node has measured how quickly its table cache replaces its contents.
    CacheTurnoverMeasured {
        /// Whether an entry stays for minutes at most, unless it is in constant use.
        is_fast: bool,
    },
    /// An [`Action::SaveResult`] ended.
    ResultSaved(QueryId, Result<SavedResult, AttemptError>),
    /// An [`Action::AwaitSharedOutcome`] ended. Without an outcome, the query must run its own graph.
    SharedOutcome(QueryId, Option<Outcome>),
    /// An [`Action::CallLedger`] ended.
    LedgerResponded(LedgerResponse),
    /// The time of [`Scheduler::poll_timeout`](crate::Scheduler::poll_timeout) has come.
    Timeout,
}

/// A planned query.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Who asked for what, on which snapshots.
    pub header: Arc<QueryHeader>,
    /// The stages and tasks.
    pub graph: Arc<QueryGraph>,
    /// When it gets its accept record.
    pub accept_rule: AcceptRule,
    /// The time that its planning took, which counts against its statement timeout.
    pub planning_time: Duration,
}

/// When a query gets its accept record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AcceptRule {
    /// Before it starts under its ID, because other nodes may submit the same one. See [`Action::StartTrial`].
    Keyed,
    /// As it starts, or when a dashboard query's probation ends.
    Immediate,
    /// Unless it succeeds quickly. It then gets another ID, by [`Action::RenameQuery`].
    IfSlow,
    /// Like [`Self::IfSlow`] after [`Event::SnapshotsChecked`]. Until then it runs, but has no record
    /// and no outcome.
    Unchecked,
}

/// A successful attempt, whose output its worker now stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedAttempt {
    /// The size and cost of the output.
    pub summary: OutputSummary,
    /// A copy of the output for the driver, if it is within the attempt's `inline_limit_bytes`.
    pub inline_output: Option<Bytes>,
}

/// Something that this node must do.
#[derive(Debug)]
pub enum Action {
    /// Nothing needs to be done. A query of [`AcceptRule::Keyed`] runs on probation under a private ID,
    /// which its attempts and its [`Action::SaveResult`] have.
    StartTrial {
        /// The query.
        query_id: QueryId,
        /// The private ID, which gets no record in the ledger.
        trial_id: QueryId,
    },
    /// The result that [`Scheduler::check_planned_query`](crate::Scheduler::check_planned_query) left pending.
    EndAdmissionWait(QueryId, Result<()>),
    /// Send a message to another node.
    Send {
        /// The receiver.
        to: NodeId,
        /// The message.
        message: Message,
    },
    /// Run a batch and store its output, reporting [`Event::AttemptLoaded`] and then
    /// [`Event::AttemptFinished`].
    StartAttempt {
        /// The batch.
        assignment: Assignment,
        /// An output of up to this size travels to the driver with the report.
        inline_limit_bytes: Option<u64>,
    },
    /// Stop the attempt if it is running, and discard its output.
    AbortAttempt(QueryId, AttemptId),
    /// Store a [`FinishedAttempt::inline_output`].
    ImportOutput(QueryId, AttemptId, Bytes),
    /// Discard every output of the query.
    ReleaseQuery(QueryId),
    /// Read the outputs, save their rows in the ledger and report [`Event::ResultSaved`].
    SaveResult {
        /// The query.
        query_id: QueryId,
        /// Its header, whose user and class select the limit on the result's size.
        header: Arc<QueryHeader>,
        /// The [`QueryGraph::result_schema`].
        schema: Bytes,
        /// The outputs of the last stage, in the order of their tasks.
        outputs: Vec<OutputLocation>,
    },
    /// Wait for the outcome of another query with this key, and report [`Event::SharedOutcome`].
    AwaitSharedOutcome(QueryId, u128, Arc<QueryGraph>),
    /// The query of an [`Action::AwaitSharedOutcome`] has another driver. This node must not run its key
    /// any longer, because that driver could wait for it.
    StopFollowing(QueryId),
    /// Keep a thread busy for a moment, and report [`Event::SlowdownMeasured`].
    ProbeSlowdown,
    /// Run [`LedgerRequest::execute`] and report [`Event::LedgerResponded`].
    CallLedger(LedgerRequest),
    /// This node has taken the query over from that one.
    RecordTakeover(QueryId, NodeId),
    /// Keep the profile of a finished query that this node drove. It precedes the
    /// [`Action::Notify`] of the same manifest.
    RecordProfile(Arc<Manifest>, QueryProfile),
    /// This node drove the query, and its commit failed but may have been applied. No other node
    /// would record that outcome.
    RecordUnconfirmedCommit(QueryId, QueryProfile),
    /// The query has finished without an accept record, and all later actions use its new ID.
    RenameQuery {
        /// The ID of its [`Submission`].
        from: QueryId,
        /// The ID in its manifest.
        to: QueryId,
    },
    /// The write of these shared manifests failed but may have been applied. Their clients may be
    /// given them only after a peer has repeated that write, and otherwise get the error.
    NotifyUnconfirmed(Arc<[Arc<Manifest>]>, shoal_core::Error),
    /// Tell the clients that wait for the query on this node. An error ends their wait but is not
    /// the query's outcome. The busy error ends a query on probation, which has written nothing.
    Notify(QueryId, Result<Progress>),
}

/// A state of a query that is durable in the ledger, and may therefore be shown to clients.
#[derive(Clone, Debug)]
pub enum Progress {
    /// The accept record is durable.
    Accepted {
        /// Its header.
        header: Arc<QueryHeader>,
        /// The latest driver.
        driver: NodeId,
    },
    /// The manifest is durable.
    Finished(Arc<Manifest>),
}

impl Progress {
    /// Returns the header of the query.
    pub fn get_header(&self) -> &QueryHeader {
        match self {
            Self::Accepted { header, .. } => header,
            Self::Finished(manifest) => &manifest.header,
        }
    }
}
