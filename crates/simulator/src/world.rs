//! The event loop, the network and the path of a store request.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_core::NodeId;
use shoal_ledger::MIN_RETENTION;
use shoal_scheduler::{Action, Event, Message, Peer};

use crate::checker::{Checker, Statistics};
use crate::clients::{ClientStep, Query};
use crate::faults::Outages;
use crate::node::{LedgerClients, Node, Step};
use crate::scenario::{FAULTS_END, FaultKind, Scenario, draw_duration, draw_log_millis};
use crate::store::{Objects, Operation, Reply, ReplySender, create_error};
use crate::timeline::{Time, Timeline};
use crate::writes::Writes;

/// One seed in this many has enough nodes to form groups, and takes far longer than the others.
const SEEDS_PER_GROUPED_SEED: u64 = 200;
/// The share of the messages into a partition at which the connection times out.
const CONNECTION_TIMEOUT_RATE: f64 = 0.05;
const BURST_QUERY_COUNT: usize = 6;
const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(4);
/// Once all queries have ended, the cluster must be idle and the ledger clean within this time.
const SETTLING_PERIOD: Duration = Duration::from_secs(60);

pub(crate) enum Occurrence {
    Node(NodeId, Box<Step>),
    /// A request reaches the store. The sender is absent if its reply is lost.
    Store(NodeId, Operation, Option<ReplySender>),
    Client(usize, ClientStep),
    Fault(FaultKind),
    StartProcess {
        machine: usize,
    },
    CollectGarbage,
    CheckProgress,
}

pub(crate) struct World {
    pub(crate) random: SmallRng,
    pub(crate) scenario: Scenario,
    pub(crate) timeline: Timeline<Occurrence>,
    /// The live processes.
    pub(crate) nodes: BTreeMap<NodeId, Node>,
    pub(crate) objects: Objects,
    pub(crate) outages: Outages,
    pub(crate) queries: Vec<Query>,
    pub(crate) burst_node: Option<NodeId>,
    pub(crate) checker: Checker,
    /// `None` if the queries only read.
    pub(crate) writes: Option<Writes>,
    /// The file that stands for the rows of an output, wherever that is held.
    pub(crate) uploaded_files: BTreeMap<shoal_core::AttemptId, (NodeId, shoal_ledger::ResultFile)>,
    ledgers: LedgerClients,
    /// Before this time, no node has memory for the graph of a takeover.
    pub(crate) takeovers_deferred_until: Time,
    /// The time at which the last message on each link arrives, which keeps links in order.
    link_arrivals: BTreeMap<(NodeId, NodeId), Time>,
    all_ended_at: Option<Time>,
    is_traced: bool,
}

impl World {
    pub(crate) fn new(seed: u64, is_traced: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let scenario =
            Scenario::generate(&mut random, (seed + 1).is_multiple_of(SEEDS_PER_GROUPED_SEED));
        let mut timeline = Timeline::new();
        for machine in 0..scenario.node_count {
            timeline.schedule_at(Time::ZERO, Occurrence::StartProcess { machine });
        }
        for &(time, kind) in &scenario.faults {
            timeline.schedule_at(time, Occurrence::Fault(kind));
        }
        if scenario.has_fault(FaultKind::LongPause) {
            timeline.schedule_at(MIN_RETENTION, Occurrence::CollectGarbage);
        }
        timeline.schedule_at(FAULTS_END, Occurrence::CheckProgress);
        // A burst of short queries begins just before a fault.
        let fault_time = scenario.faults.first().map_or(Duration::from_secs(1), |&(time, _)| time);
        let burst_start = fault_time.saturating_sub(Duration::from_millis(120));
        let queries = (0..scenario.query_count + BURST_QUERY_COUNT)
            .map(|index| {
                let burst_start = (index >= scenario.query_count).then_some(burst_start);
                let retention = scenario.get_retention();
                Query::generate(&mut random, &mut timeline, index, retention, burst_start)
            })
            .collect();
        Self {
            random,
            scenario,
            timeline,
            nodes: BTreeMap::new(),
            objects: Objects::default(),
            outages: Outages::default(),
            queries,
            burst_node: None,
            checker: Checker::default(),
            writes: None,
            ledgers: LedgerClients::default(),
            uploaded_files: BTreeMap::new(),
            takeovers_deferred_until: Time::ZERO,
            link_arrivals: BTreeMap::new(),
            all_ended_at: None,
            is_traced,
        }
    }

    pub(crate) fn run(mut self) -> Result<Statistics, String> {
        self.trace(format_args!("{:?}", self.scenario));
        while let Some(occurrence) = self.timeline.advance() {
            match occurrence {
                Occurrence::Node(node_id, step) => self.run_step(node_id, *step)?,
                Occurrence::Store(node_id, operation, sender) => {
                    self.serve_request(node_id, &operation, sender)?
                }
                Occurrence::Client(index, step) => self.run_client(index, step)?,
                Occurrence::Fault(kind) => self.inject_fault(kind),
                Occurrence::StartProcess { machine } => self.start_process(machine)?,
                Occurrence::CollectGarbage => self.collect_garbage()?,
                Occurrence::CheckProgress if self.is_settled()? => break,
                Occurrence::CheckProgress => {
                    self.timeline.schedule_after(GOSSIP_INTERVAL, Occurrence::CheckProgress)
                }
            }
        }
        self.verify_saved_results()
    }

    /// Returns whether every query has ended and left nothing behind.
    fn is_settled(&mut self) -> Result<bool, String> {
        let now = self.get_now();
        let is_any_paused =
            self.nodes.values().any(|node| node.paused_until + GOSSIP_TIMEOUT > now);
        if !self.verify_progress()? || is_any_paused {
            self.all_ended_at = None;
            return Ok(false);
        }
        let is_busy = |node: &&Node| !node.scheduler.is_idle() || !node.outputs.is_empty();
        let leftover = match (
            self.nodes.values().find(is_busy),
            self.objects.list_directory("active").first(),
        ) {
            (Some(node), _) => format!("node {} still has work or outputs", node.peer.id),
            (None, Some(entry)) => format!("{} is still in the ledger", entry.key),
            (None, None) => return Ok(true),
        };
        if now > *self.all_ended_at.get_or_insert(now) + SETTLING_PERIOD {
            return Err(format!("{leftover}, long after all queries ended"));
        }
        Ok(false)
    }

    pub(crate) fn get_now(&self) -> Time {
        self.timeline.get_now()
    }

    /// Returns true with probability `rate`, until the faults end.
    pub(crate) fn draw_fault(&mut self, rate: f64) -> bool {
        self.get_now() < FAULTS_END && self.random.random_bool(rate)
    }

    pub(crate) fn trace(&self, line: std::fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:10.4} {line}", self.get_now().as_secs_f64());
        }
    }

    pub(crate) fn schedule_step(&mut self, node_id: NodeId, delay: Duration, step: Step) {
        self.timeline.schedule_after(delay, Occurrence::Node(node_id, step.into()));
    }

    fn start_process(&mut self, machine: usize) -> Result<(), String> {
        let id = NodeId(self.random.random());
        let peer = Peer {
            allows_writes: true,
            id,
            placement_key: machine as u64 * 0x9e37_79b9,
            thread_count: self.random.random_range(1..=3),
            zone: (machine as u64).checked_rem(self.scenario.get_zone_count()),
            dedicated_class: self.scenario.get_dedicated_class(machine),
        };
        let clock_rate = 1.0 + self.scenario.max_clock_drift * self.random.random_range(-1.0..1.0);
        let mut node = Node::new(peer, machine, Default::default(), self.get_now(), clock_rate);
        if self.scenario.has_trials(machine) {
            node.scheduler.force_trials();
        }
        if self.scenario.starts_warm(machine) {
            node.scheduler.assume_warm_cache();
        }
        self.trace(format_args!("{id} starts on machine {machine}"));
        node.spawn_task(|ledger| async move {
            Step::Registered(ledger.register_member(&id.to_string()).await.map(drop))
        });
        self.nodes.insert(id, node);
        self.start_writer(id);
        self.run_tasks(id)
    }

    fn collect_garbage(&mut self) -> Result<(), String> {
        self.timeline.schedule_after(MIN_RETENTION / 4, Occurrence::CollectGarbage);
        let Some(node_id) = self.choose_serving_node() else { return Ok(()) };
        self.nodes[&node_id].spawn_task(|ledger| async move {
            // A failure only postpones the collection.
            let _ = ledger.collect_garbage(MIN_RETENTION, &()).await;
            Step::CollectedGarbage
        });
        self.run_tasks(node_id)
    }

    /// Returns a node that a client could connect to now.
    pub(crate) fn choose_serving_node(&mut self) -> Option<NodeId> {
        let serving: Vec<_> =
            self.nodes.keys().copied().filter(|&it| self.is_serving(it)).collect();
        (!serving.is_empty()).then(|| serving[self.random.random_range(0..serving.len())])
    }

    pub(crate) fn is_serving(&self, node_id: NodeId) -> bool {
        self.nodes
            .get(&node_id)
            .is_some_and(|it| it.is_serving && it.paused_until <= self.get_now())
    }

    pub(crate) fn run_step(&mut self, node_id: NodeId, step: Step) -> Result<(), String> {
        let now = self.get_now();
        let Some(node) = self.nodes.get_mut(&node_id) else { return Ok(()) };
        if node.paused_until > now {
            self.timeline.schedule_at(node.paused_until, Occurrence::Node(node_id, step.into()));
            return Ok(());
        }
        match step {
            Step::Event(event) => self.handle_event(node_id, event)?,
            Step::Registered(Ok(())) => {
                node.is_serving = true;
                node.start_file_deletion(&self.ledgers);
                self.handle_event(node_id, Event::Timeout)?;
                self.exchange_gossip(node_id)?;
            }
            Step::Registered(Err(_)) => self.stop_process(node_id, false),
            Step::Timer(time) if node.timer_at == Some(time) => {
                node.timer_at = None;
                self.handle_event(node_id, Event::Timeout)?;
            }
            Step::Timer(_) | Step::CollectedGarbage => return Ok(()),
            Step::Gossip => self.exchange_gossip(node_id)?,
            // The ledger no longer waits for a request that it has hedged or timed out.
            Step::StoreReply(sender, reply) => drop(sender.send(reply)),
            Step::LoadInputs(attempt_id) => self.load_inputs(node_id, attempt_id)?,
            Step::FinishAttempt(attempt_id, buckets) => {
                self.finish_attempt(node_id, attempt_id, buckets)?
            }
            Step::Uploaded(attempt_id, buckets, file) => {
                self.finish_upload(node_id, attempt_id, buckets, file)?
            }
            Step::LookedUp(query_id, lookup, purpose) => {
                self.handle_lookup(node_id, query_id, lookup, purpose)?
            }
            Step::Confirmed(manifests) => {
                manifests.into_iter().try_for_each(|it| self.receive_outcome(node_id, it))?
            }
            Step::ResultRead(query_id, rows) => self.verify_result(query_id, rows)?,
        }
        self.run_tasks(node_id)
    }

    /// Polls the node's asynchronous tasks, and sends the store requests that they make.
    pub(crate) fn run_tasks(&mut self, node_id: NodeId) -> Result<(), String> {
        let now = self.get_now();
        let Some(node) = self.nodes.get_mut(&node_id) else { return Ok(()) };
        let (steps, requests) = node.run_tasks(now);
        for (operation, sender) in requests {
            self.send_request(node_id, operation, sender);
        }
        steps.into_iter().try_for_each(|step| self.run_step(node_id, step))
    }

    pub(crate) fn handle_event(&mut self, node_id: NodeId, event: Event) -> Result<(), String> {
        if !matches!(event, Event::Timeout) {
            self.trace(format_args!("{node_id} <- {event:?}"));
        }
        let now = self.get_now();
        let Some(node) = self.nodes.get_mut(&node_id) else { return Ok(()) };
        node.scheduler.handle_event(node.read_clock(now), event);
        if let Some(due) = node.advance_timer(now) {
            self.timeline.schedule_at(due, Occurrence::Node(node_id, Step::Timer(due).into()));
        }
        while let Some(node) = self.nodes.get_mut(&node_id)
            && let Some(action) = node.scheduler.poll_action()
        {
            match &mut node.actions_until_crash {
                Some(0) if now < FAULTS_END => self.stop_process(node_id, true),
                remaining => {
                    *remaining = remaining.and_then(|count| count.checked_sub(1));
                    self.perform_action(node_id, action)?;
                }
            }
        }
        Ok(())
    }

    fn perform_action(&mut self, node_id: NodeId, action: Action) -> Result<(), String> {
        self.trace(format_args!("{node_id} -> {action:?}"));
        let has_memory = self.get_now() >= self.takeovers_deferred_until;
        let node = self.nodes.get_mut(&node_id).expect("the acting node is alive");
        match action {
            Action::Send { to, message } => self.send_message(node_id, to, &message),
            Action::StartAttempt { assignment, inline_limit_bytes } => {
                self.start_attempt(node_id, assignment, inline_limit_bytes)?;
            }
            Action::AbortAttempt(query_id, attempt_id) => {
                node.attempts.remove(&attempt_id);
                node.outputs.remove(&(query_id, attempt_id));
            }
            Action::ImportOutput(query_id, attempt_id, encoded) => {
                let buckets =
                    postcard::from_bytes(&encoded).expect("inline outputs are encoded buckets");
                node.outputs.insert((query_id, attempt_id), buckets);
            }
            Action::ReleaseQuery(query_id) => {
                node.outputs.retain(|&(other, _), _| other != query_id)
            }
            Action::SaveResult { query_id, outputs, .. } => {
                self.save_result(node_id, query_id, &outputs)
            }
            Action::AwaitSharedOutcome(..) | Action::StopFollowing(_) => {
                unreachable!("no simulated query has a followed_key")
            }
            Action::EndAdmissionWait(..) => unreachable!("no scenario has enough queries to wait"),
            Action::RecordTakeover(..) => {}
            Action::ProbeSlowdown => self.report_slowdown(node_id),
            Action::CallLedger(request) => node.spawn_task(|ledger| async move {
                let response = request
                    .execute(
                        &ledger,
                        async |it| Ok(has_memory.then_some(it.decode_graph()?.into())),
                    )
                    .await;
                Step::Event(Event::LedgerResponded(response))
            }),
            Action::RecordProfile(..) | Action::RecordUnconfirmedCommit(..) => {}
            Action::StartTrial { query_id, trial_id } => {
                let index = self.find_query_index(query_id);
                self.queries[index].trial_ids.push(trial_id);
            }
            Action::RenameQuery { from, to } => {
                let index = self.find_query_index(from);
                self.queries[index].id = to;
            }
            Action::NotifyUnconfirmed(manifests, _) => self.confirm_commit(manifests)?,
            Action::Notify(query_id, progress) => {
                self.notify_client(node_id, query_id, progress)?
            }
        }
        Ok(())
    }

    fn send_message(&mut self, from: NodeId, to: NodeId, message: &Message) {
        if self.outages.is_refusing(to) {
            return self.schedule_step(
                from,
                Duration::from_millis(1),
                Step::Event(Event::PeerUnreachable(to)),
            );
        }
        if !self.can_send(from, to) && self.draw_fault(CONNECTION_TIMEOUT_RATE) {
            return self.schedule_step(from, Duration::ZERO, Step::Event(Event::PeerSilent(to)));
        }
        if !self.can_send(from, to) || self.draw_fault(self.scenario.message_loss_rate) {
            return;
        }
        let encoded = postcard::to_stdvec(message).expect("messages have a known length");
        let now = self.get_now();
        for _ in 0..=u32::from(self.draw_fault(self.scenario.message_duplication_rate)) {
            let arrival = if self.draw_fault(self.scenario.message_delay_rate) {
                now + draw_log_millis(&mut self.random, 1.0, 5000.0)
            } else {
                let in_order = self.link_arrivals.entry((from, to)).or_default();
                *in_order = (*in_order).max(now + draw_log_millis(&mut self.random, 0.1, 3.0));
                *in_order
            };
            let message = postcard::from_bytes(&encoded).expect("a message survives its encoding");
            let step = Step::Event(Event::MessageReceived { from, message });
            self.timeline.schedule_at(arrival, Occurrence::Node(to, step.into()));
        }
    }

    /// Models gossip by its effect: a node drops a peer some seconds after losing contact.
    fn exchange_gossip(&mut self, node_id: NodeId) -> Result<(), String> {
        let now = self.get_now();
        let peers = self.nodes.values().filter(|node| self.can_fetch(node_id, node.peer.id));
        let reached: Vec<_> = peers.map(|node| (node.peer.id, (node.peer, now))).collect();
        let Some(node) = self.nodes.get_mut(&node_id) else { return Ok(()) };
        if node.is_draining && (node.scheduler.is_idle() || self.random.random_bool(0.2)) {
            self.stop_process(node_id, true);
            return Ok(());
        }
        let previous: Vec<_> = node.contacts.keys().copied().collect();
        node.contacts.extend(reached);
        node.contacts.retain(|_, (_, reached_at)| now < *reached_at + GOSSIP_TIMEOUT);
        let members = node.contacts.values().map(|&(peer, _)| peer).collect();
        let has_changed = !node.contacts.keys().eq(&previous);
        let delay = GOSSIP_INTERVAL / 2 + draw_duration(&mut self.random, GOSSIP_INTERVAL);
        self.schedule_step(node_id, delay, Step::Gossip);
        if has_changed {
            self.handle_event(node_id, Event::MembersChanged(members))
        } else {
            Ok(())
        }
    }

    fn send_request(&mut self, node_id: NodeId, operation: Operation, sender: ReplySender) {
        let latency = draw_log_millis(&mut self.random, 5.0, 60.0);
        if let Operation::Sleep(duration) = operation {
            let delay = self.nodes[&node_id].convert_duration(duration);
            return self.schedule_step(
                node_id,
                delay,
                Step::StoreReply(sender, Ok(Reply::default())),
            );
        }
        let is_cut_off = !self.can_reach_store(node_id);
        if !is_cut_off && !self.draw_fault(self.scenario.store_fault_rate) {
            return self
                .timeline
                .schedule_after(latency, Occurrence::Store(node_id, operation, Some(sender)));
        }
        // The request may be applied, early or late, whatever its sender hears.
        let apply_delay = draw_log_millis(&mut self.random, 5.0, 12_000.0);
        let is_applied = !is_cut_off && self.random.random_bool(0.6);
        let sender = match self.random.random_range(0..3) {
            0 => {
                self.schedule_step(
                    node_id,
                    latency,
                    Step::StoreReply(sender, Err(create_error("500"))),
                );
                None
            }
            1 => None,
            _ => Some(sender),
        };
        if is_applied {
            self.timeline
                .schedule_after(apply_delay, Occurrence::Store(node_id, operation, sender));
        }
    }

    fn serve_request(
        &mut self,
        node_id: NodeId,
        operation: &Operation,
        sender: Option<ReplySender>,
    ) -> Result<(), String> {
        let now = self.get_now();
        let reply = self.objects.apply_operation(now, operation);
        if let (Operation::Put(key, value) | Operation::Create(key, value), Ok(_)) =
            (operation, &reply)
        {
            self.trace(format_args!("store writes {key} for {node_id}"));
            self.checker.record_write(self.get_now(), key, value);
            self.verify_paths()?;
        }
        if let Some(sender) = sender {
            let latency = draw_log_millis(&mut self.random, 5.0, 60.0);
            self.schedule_step(node_id, latency, Step::StoreReply(sender, reply));
        }
        Ok(())
    }
}
