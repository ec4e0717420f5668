//! What all roles of one node share.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shoal_core::{AttemptId, NodeId, QueryId};

use crate::costs::CostModel;
use crate::durable::Request;
use crate::liveness::Liveness;
use crate::loads::Loads;
use crate::message::{Body, Subject, ToProber};
use crate::peers::Peers;
use crate::policy::RepeatBudget;
use crate::{Action, LedgerRequest, Message, SchedulerOptions};

pub(crate) struct Context {
    pub(crate) node_id: NodeId,
    /// The time of the event that is being handled.
    pub(crate) now: Instant,
    pub(crate) started_at: Instant,
    /// The total duration of this process's pauses.
    pub(crate) paused_time: Duration,
    pub(crate) peers: Peers,
    pub(crate) liveness: Liveness,
    pub(crate) options: SchedulerOptions,
    /// The number of queries that this node drives.
    pub(crate) driver_count: usize,
    /// Whether the node takes over no more queries, because it could not release them.
    pub(crate) is_exiting: bool,
    /// What congestion currently adds to every timeout for a peer's message.
    pub(crate) congestion_delay: Duration,
    pub(crate) costs: CostModel,
    pub(crate) loads: Loads,
    pub(crate) repeat_budget: RepeatBudget,
    pub(crate) actions: VecDeque<Action>,
    /// Messages between the roles of this node.
    pub(crate) loopback: VecDeque<Message>,
    attempt_count: u64,
}

impl Context {
    pub(crate) fn new(peers: Peers, options: SchedulerOptions, now: Instant) -> Self {
        Self {
            node_id: peers.get_local().id,
            now,
            started_at: now,
            paused_time: Duration::ZERO,
            peers,
            liveness: Liveness::default(),
            options,
            driver_count: 0,
            is_exiting: false,
            congestion_delay: Duration::ZERO,
            costs: CostModel::new(),
            loads: Loads::default(),
            repeat_budget: RepeatBudget::new(),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            attempt_count: 0,
        }
    }

    pub(crate) fn send(&mut self, to: NodeId, query_id: QueryId, body: impl Into<Body>) {
        self.send_message(to, Subject::Query(query_id, body.into()));
    }

    pub(crate) fn send_to_prober(&mut self, to: NodeId, message: ToProber) {
        self.send_message(to, Subject::Health(message));
    }

    pub(crate) fn send_to_neighbours(&mut self, message: ToProber) {
        for neighbour in self.peers.list_notice_receivers(self.now) {
            self.send_to_prober(neighbour, message);
        }
    }

    fn send_message(&mut self, to: NodeId, subject: Subject) {
        let message = Message { subject, load: self.loads.get_local_load() };
        if to == self.node_id {
            self.loopback.push_back(message);
        } else {
            self.emit(Action::Send { to, message });
        }
    }

    pub(crate) fn emit(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub(crate) fn call_ledger(&mut self, request: Request) {
        self.emit(Action::CallLedger(LedgerRequest(request)));
    }

    pub(crate) fn look_up_query(&mut self, query_id: QueryId) {
        self.call_ledger(Request::LookUp(query_id, self.now));
    }

    /// Returns an ID whose sequence number exceeds that of every earlier one.
    pub(crate) fn create_attempt_id(&mut self) -> AttemptId {
        self.attempt_count += 1;
        AttemptId { driver: self.node_id, sequence: self.attempt_count }
    }
}
