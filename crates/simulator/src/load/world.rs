//! The event loop of a run under load: clients, the network, the store and the faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_core::{ErrorKind, Membership, NodeId, Priority, QueryId, WorkloadClass};
use shoal_ledger::{Manifest, Outcome, QueryHeader, SavedResult, create_query_id};
use shoal_scheduler::{
    AcceptRule, Action, AdmissionRequest, Event, Message, Peer, Progress, SchedulerOptions,
    Submission,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::machine::Machine;
use super::workload::{LOOKUP_TEMPLATE, PlannedQuery, Workload};
use super::{LoadOptions, LoadReport, SlowKind};
use crate::node::{Node, Step};
use crate::scenario::draw_log_millis;
use crate::store::STORE_EPOCH;
use crate::store::{Objects, Operation, ReplySender};
use crate::timeline::{Time, Timeline};

const WARM_UP_LOAD: f64 = 0.3;
/// A query that is unfinished this long after the last arrival is recorded with its age.
const DRAIN_PERIOD: Duration = Duration::from_secs(60);
const SLOW_SET_LIFETIME: Duration = Duration::from_secs(20);
const REPLACEMENT_DELAY: Duration = Duration::from_secs(3);
const NETWORK_LATENCY: Duration = Duration::from_micros(250);
/// For each end.
const MESSAGE_CPU_TIME: Duration = Duration::from_micros(60);
/// For the node that passes a query on, and relays its result.
const FORWARDING_CPU_TIME: Duration = Duration::from_millis(1);
const PLANNING_CPU_TIME: Duration = Duration::from_millis(5);
const SLOWDOWN_PROBE_TIME: Duration = Duration::from_millis(60);

pub(super) enum Occurrence {
    Node(NodeId, Box<NodeStep>),
    Refresh,
    StartMeasurement,
    MeasureDemand,
    MoveSlowSet,
    KillNode,
    AnnounceMembers,
    ReplaceNode { machine: usize },
}

pub(super) enum NodeStep {
    Event(Event),
    /// A message reaches the node, and waits for its control thread.
    Receive(Event),
    Timer(Time),
    Store(Operation, ReplySender),
    Fetch(shoal_core::AttemptId),
    EndSlice(shoal_core::AttemptId),
    /// The catalog has answered.
    Plan(QueryId),
    /// See [`LoadOptions::driver_millis`].
    QueueDriverWork(QueryId),
    EndDriverWork(QueryId),
    Submit(QueryId),
    /// This many bytes have passed through the link.
    CountTraffic(u64),
}

struct Client {
    query: PlannedQuery,
    arrived_at: Time,
    node_id: NodeId,
    /// Set while the query waits for admission.
    submission: Option<Submission>,
    is_accepted: bool,
    is_keyed: bool,
}

pub(super) struct LoadWorld {
    pub(super) options: LoadOptions,
    pub(super) random: SmallRng,
    pub(super) machines: BTreeMap<NodeId, Box<Machine>>,
    pub(super) report: LoadReport,
    /// Apart from `random`, so that every policy meets the same clients and faults.
    scenario_random: SmallRng,
    workload: Workload,
    timeline: Timeline<Occurrence>,
    objects: Objects,
    clients: BTreeMap<QueryId, Client>,
}

impl LoadWorld {
    pub(super) fn new(options: LoadOptions) -> Self {
        Self {
            random: SmallRng::seed_from_u64(options.seed),
            machines: BTreeMap::new(),
            report: LoadReport::default(),
            scenario_random: SmallRng::seed_from_u64(!options.seed),
            workload: Workload::new(&options),
            timeline: Timeline::new(),
            objects: Objects::default(),
            clients: BTreeMap::new(),
            options,
        }
    }

    pub(super) fn run(mut self) -> LoadReport {
        (0..self.options.nodes).for_each(|machine| self.start_node(machine));
        self.announce_members();
        self.schedule_after(Duration::ZERO, Occurrence::Refresh);
        self.schedule_after(self.get_measured_period().start, Occurrence::StartMeasurement);
        let end = self.get_measured_period().end;
        self.schedule_after(end - NETWORK_LATENCY, Occurrence::MeasureDemand);
        let mut cpu_time = Duration::ZERO;
        while let Some(occurrence) = self.timeline.advance()
            && self.get_now() < if self.clients.is_empty() { end } else { end + DRAIN_PERIOD }
        {
            if self.get_now() < end {
                cpu_time = self.report.cpu_time;
            }
            match occurrence {
                Occurrence::Node(node_id, step) => self.run_step(node_id, *step),
                _ if self.get_now() >= end => {}
                Occurrence::Refresh => self.refresh_dashboard(),
                Occurrence::StartMeasurement => self.start_measurement(),
                Occurrence::MeasureDemand => self.measure_demand(),
                Occurrence::MoveSlowSet => self.move_slow_set(),
                Occurrence::KillNode => self.kill_node(),
                Occurrence::AnnounceMembers => self.announce_members(),
                Occurrence::ReplaceNode { machine } => {
                    self.start_node(machine);
                    self.announce_members();
                }
            }
        }
        std::mem::take(&mut self.clients).values().for_each(|client| self.record_latency(client));
        let thread_count = self.options.nodes as u32 * self.options.threads;
        let provisioned_time = Duration::from_secs(self.options.duration) * thread_count;
        LoadReport { provisioned_time, cpu_time, ..self.report }
    }

    pub(super) fn get_now(&self) -> Time {
        self.timeline.get_now()
    }

    pub(super) fn get_machine(&mut self, node_id: NodeId) -> &mut Machine {
        self.machines.get_mut(&node_id).expect("the node is alive")
    }

    fn get_measured_period(&self) -> std::ops::Range<Time> {
        let LoadOptions { warm_up, duration, .. } = self.options;
        Duration::from_secs(warm_up)..Duration::from_secs(warm_up + duration)
    }

    pub(super) fn schedule_step(&mut self, node_id: NodeId, time: Time, step: NodeStep) {
        self.timeline.schedule_at(time, Occurrence::Node(node_id, Box::new(step)));
    }

    pub(super) fn schedule_after(&mut self, delay: Duration, occurrence: Occurrence) {
        self.timeline.schedule_after(delay, occurrence);
    }

    fn start_node(&mut self, machine: usize) {
        let peer = Peer {
            allows_writes: true,
            id: NodeId(self.scenario_random.random()),
            placement_key: xxh3_64_with_seed(&machine.to_le_bytes(), self.options.seed),
            thread_count: self.options.threads,
            zone: (!self.options.hide_zones).then_some((machine % self.options.zones) as u64),
            dedicated_class: self
                .options
                .analyst_nodes
                .map(|count| WorkloadClass::ALL[usize::from(machine < count)]),
        };
        let disabled_mechanisms = self.options.disable.iter().copied().collect();
        let options = SchedulerOptions { disabled_mechanisms, ..Default::default() };
        let node = Node::new(peer, machine, options, self.get_now(), 1.0);
        node.spawn_task(|ledger| async move {
            Step::Registered(ledger.register_member(&peer.id.to_string()).await.map(drop))
        });
        self.machines.insert(peer.id, Box::new(Machine::new(node, &self.options)));
        self.run_tasks(peer.id);
    }

    fn announce_members(&mut self) {
        let members: Vec<_> = self.machines.values().map(|machine| machine.node.peer).collect();
        for peer in &members {
            let is_connected = |other: &&Peer| {
                !self.is_link_cut(peer.id, other.id) && !self.is_link_cut(other.id, peer.id)
            };
            let connected = members.iter().filter(is_connected).copied().collect();
            self.handle_event(peer.id, Event::MembersChanged(connected));
        }
    }

    fn choose_node(&mut self) -> NodeId {
        let machines: Vec<_> = self.machines.iter().filter(|(_, it)| it.has_clients()).collect();
        *machines[self.scenario_random.random_range(0..machines.len())].0
    }

    fn start_measurement(&mut self) {
        self.report = LoadReport::default();
        match self.options.zone_fault {
            Some(fault) => self.start_zone_fault(fault),
            None => self.move_slow_set(),
        }
        let stalled_until = self.get_now() + Duration::from_secs_f64(self.options.stall_seconds);
        let healthy = self.machines.values_mut().filter(|it| it.zone_fault.is_none());
        healthy.take(self.options.stalled_nodes).for_each(|it| it.stalled_until = stalled_until);
        if let Some(seconds) = self.options.kill_every {
            self.schedule_after(Duration::from_secs(seconds) / 2, Occurrence::KillNode);
        }
    }

    fn measure_demand(&mut self) {
        let estimates = self.machines.values().flat_map(|it| {
            WorkloadClass::ALL.map(|class| {
                it.node.scheduler.estimate_demand(it.node.read_clock(self.get_now()), class)
            })
        });
        self.report.demand =
            estimates.sum::<f64>() / (self.options.nodes as f64 * f64::from(self.options.threads));
    }

    fn move_slow_set(&mut self) {
        let mut machines: Vec<_> = self.machines.values_mut().collect();
        machines.shuffle(&mut self.scenario_random);
        for (index, machine) in machines.into_iter().enumerate() {
            machine.slow_kind = (index < self.options.slow_nodes).then_some(self.options.slow_kind);
        }
        self.schedule_after(SLOW_SET_LIFETIME, Occurrence::MoveSlowSet);
    }

    fn kill_node(&mut self) {
        let victim = self.choose_node();
        let machine = self.get_machine(victim).node.machine;
        self.kill_nodes(&[victim]);
        self.schedule_after(REPLACEMENT_DELAY, Occurrence::ReplaceNode { machine });
        let interval = Duration::from_secs(self.options.kill_every.unwrap_or_default());
        self.schedule_after(interval, Occurrence::KillNode);
    }

    /// The victims' clients reattach at other nodes, or submit again if they have no query ID.
    pub(super) fn kill_nodes(&mut self, victims: &[NodeId]) {
        self.machines.retain(|node_id, _| !victims.contains(node_id));
        for node_id in self.machines.keys().copied().collect::<Vec<_>>() {
            for &victim in victims {
                self.handle_event(node_id, Event::PeerUnreachable(victim));
            }
        }
        let clients: Vec<_> =
            self.clients.extract_if(.., |_, it| victims.contains(&it.node_id)).collect();
        for (query_id, client) in clients {
            let index = self.random.random_range(0..self.machines.len());
            let node_id = *self.machines.keys().nth(index).expect("the index is in range");
            if client.is_accepted {
                self.clients.insert(query_id, Client { node_id, ..client });
                self.handle_event(node_id, Event::OutcomeRequested(query_id));
            } else {
                self.connect_client(Client { node_id, ..client });
            }
        }
    }

    fn refresh_dashboard(&mut self) {
        let (arrived_at, start) = (self.get_now(), self.get_measured_period().start);
        let (load, cost_factor) = if arrived_at < start {
            let ramp = (0.1 + 2.0 * arrived_at.div_duration_f64(start)).min(1.0);
            (ramp * self.options.load.min(WARM_UP_LOAD), 1.0)
        } else {
            (self.options.load, self.options.cost_factor)
        };
        for mut query in self.workload.draw_refresh(arrived_at, cost_factor) {
            if arrived_at >= start {
                query.replace_files(self.options.compacted_share);
            }
            if query.class == WorkloadClass::Dashboard {
                self.report.template_counts.entry(query.template).or_default().1 += 1;
            }
            let node_id = self.choose_node();
            self.connect_client(Client {
                query,
                arrived_at,
                node_id,
                submission: None,
                is_accepted: false,
                is_keyed: self.options.keyed,
            });
        }
        let interval = self.workload.draw_interval(load);
        self.schedule_after(interval, Occurrence::Refresh);
    }

    fn connect_client(&mut self, mut client: Client) {
        let (now, random_bits) = (self.get_now(), self.random.random::<u128>() as u64);
        let query_id = create_query_id(random_bits, STORE_EPOCH + now, Duration::from_hours(24), 0);
        let scheduler = &self.get_machine(client.node_id).node.scheduler;
        let driver = scheduler.choose_driver(client.query.class, query_id.0 as u64);
        if let Some(driver) = driver.filter(|&it| !self.is_link_cut(client.node_id, it)) {
            if self.options.driver_millis > 0 {
                self.get_machine(client.node_id).charge_overhead(FORWARDING_CPU_TIME);
                self.report.cpu_time += FORWARDING_CPU_TIME;
                client.is_keyed = true;
            }
            self.report.forwarded_count += 1;
            client.node_id = driver;
        }
        let catalog_latency = draw_log_millis(&mut self.random, 15.0, 50.0);
        let machine = self.get_machine(client.node_id);
        let pinned_at = now + catalog_latency + 2 * machine.get_link_delay(SlowKind::StoreLink);
        let request = AdmissionRequest {
            class: client.query.class,
            user: Membership::default().derive_user_key(&client.query.user),
        };
        let (node_id, local_now) = (client.node_id, machine.node.read_clock(now));
        match machine.node.scheduler.start_planning(local_now, &request) {
            Ok(()) => {
                self.clients.insert(query_id, client);
                self.schedule_step(node_id, pinned_at, NodeStep::Plan(query_id));
                self.perform_actions(node_id);
            }
            Err(_) => self.record_refusal(&client),
        }
    }

    fn submit_query(&mut self, node_id: NodeId, query_id: QueryId) {
        let now = self.get_now();
        let client = self.clients.get_mut(&query_id).expect("the client waits");
        let node = &mut self.machines.get_mut(&node_id).expect("the node is alive").node;
        let PlannedQuery { class, user, graph, .. } = &client.query;
        let priority =
            Priority { class: *class, accepted_at_micros: (STORE_EPOCH + client.arrived_at).0 };
        let header = node.create_header(now, query_id, priority);
        // Unlike a real node, this one may not have set its clock yet.
        let header = QueryHeader { user: user.clone(), retention: None, ..header };
        let submission = Submission {
            header: Arc::new(header),
            graph: Arc::new(graph.clone()),
            accept_rule: if client.is_keyed { AcceptRule::Keyed } else { AcceptRule::IfSlow },
            planning_time: now - client.arrived_at,
        };
        let admission = node.scheduler.check_planned_query(node.read_clock(now), &submission);
        client.submission = Some(submission);
        match admission {
            Poll::Ready(result) => self.end_admission(node_id, query_id, result.is_ok()),
            Poll::Pending => self.perform_actions(node_id),
        }
    }

    fn end_admission(&mut self, node_id: NodeId, query_id: QueryId, is_admitted: bool) {
        let mut client = self.clients.remove(&query_id).expect("the client waits");
        let class = client.query.class;
        if let Some(submission) = client.submission.take().filter(|_| is_admitted) {
            self.clients.insert(query_id, client);
            self.handle_event(node_id, Event::Submitted(submission));
        } else {
            self.record_refusal(&client);
        }
        self.handle_event(node_id, Event::PlanningEnded(class));
    }

    fn has_zone_fault(&self, node_id: NodeId) -> bool {
        self.machines[&node_id].zone_fault.is_some()
    }

    fn get_measured_time(&self) -> Duration {
        self.get_now().saturating_sub(self.get_measured_period().start)
    }

    fn record_refusal(&mut self, client: &Client) {
        if client.query.class != WorkloadClass::Dashboard || self.has_zone_fault(client.node_id) {
            return;
        }
        self.report.refused_dashboard_count += 1;
        self.report.refusal_latencies.push(self.get_now() - client.arrived_at);
        self.report.template_counts.entry(client.query.template).or_default().0 += 1;
        self.report.last_refusal_after = self.get_measured_time();
        self.report.refused_heavy_count += usize::from(client.query.is_heavy_panel);
    }

    fn record_outcome(&mut self, manifest: &Manifest) {
        if let Some(client) = self.clients.remove(&manifest.header.query_id) {
            self.report.failed_count +=
                usize::from(!matches!(manifest.outcome, Outcome::Succeeded(_)));
            self.record_latency(&client);
        }
    }

    fn record_latency(&mut self, Client { query, arrived_at, node_id, .. }: &Client) {
        let (latency, period) = (self.get_now() - *arrived_at, self.get_measured_period());
        if period.contains(&self.get_now()) {
            self.report.useful_time += query.compute_time;
        }
        match query.class {
            _ if !period.contains(arrived_at) || self.has_zone_fault(*node_id) => {}
            WorkloadClass::Analyst => self.report.analyst_latencies.push(latency),
            WorkloadClass::Dashboard => {
                self.report.dashboard_latencies.push(latency);
                let is_lookup = query.template == LOOKUP_TEMPLATE;
                self.report.lookup_latencies.extend(is_lookup.then_some(latency));
                self.report.ordinary_latencies.extend((!query.is_heavy_panel).then_some(latency));
                self.report.light_latencies.extend((!query.has_large_shuffle).then_some(latency));
            }
        }
    }

    fn run_step(&mut self, node_id: NodeId, step: NodeStep) {
        let now = self.get_now();
        let Some(machine) = self.machines.get_mut(&node_id) else { return };
        match step {
            NodeStep::Event(event) => self.handle_event(node_id, event),
            NodeStep::Receive(event) => {
                let handled_at = machine.run_on_control_thread(now, MESSAGE_CPU_TIME);
                self.schedule_step(node_id, handled_at, NodeStep::Event(event));
            }
            NodeStep::Timer(time) => {
                if machine.node.timer_at.take_if(|due| *due == time).is_some() {
                    self.handle_event(node_id, Event::Timeout);
                }
            }
            NodeStep::Store(operation, sender) => {
                // The ledger no longer waits for a request that it has hedged.
                let _ = sender.send(self.objects.apply_operation(now, &operation));
                self.run_tasks(node_id);
            }
            NodeStep::Fetch(attempt_id) => self.fetch_inputs(node_id, attempt_id),
            NodeStep::EndSlice(attempt_id) => self.end_slice(node_id, attempt_id),
            NodeStep::Plan(_) if !machine.can_reach_store() => {}
            NodeStep::Plan(query_id) => {
                let duration = machine.charge_overhead(PLANNING_CPU_TIME);
                let planner_count = 1 + self.options.threads / 4;
                let planned_at = machine.planner.enqueue_work(now, duration / planner_count);
                self.report.cpu_time += PLANNING_CPU_TIME;
                let step = match self.options.driver_millis {
                    0 => NodeStep::Submit(query_id),
                    _ => NodeStep::QueueDriverWork(query_id),
                };
                self.schedule_step(node_id, planned_at, step);
            }
            NodeStep::QueueDriverWork(query_id) => {
                machine.driver_queue.push_back(query_id);
                self.start_slices(node_id);
            }
            NodeStep::EndDriverWork(query_id) => {
                machine.busy_thread_count -= 1;
                self.start_slices(node_id);
                self.submit_query(node_id, query_id);
            }
            NodeStep::CountTraffic(size_bytes) => {
                machine.transferred_bytes += size_bytes;
                machine.node.scheduler.record_traffic(machine.transferred_bytes);
            }
            NodeStep::Submit(query_id) => self.submit_query(node_id, query_id),
        }
    }

    pub(super) fn handle_event(&mut self, node_id: NodeId, event: Event) {
        let now = self.get_now();
        let node = &mut self.get_machine(node_id).node;
        let (was_slow, was_isolated) = (node.scheduler.is_slow(), node.scheduler.is_isolated());
        node.scheduler.handle_event(node.read_clock(now), event);
        let has_turned_slow = node.scheduler.is_slow() && !was_slow;
        if node.scheduler.is_isolated() && !was_isolated {
            self.report.last_withdrawal_after = self.get_measured_time();
        }
        self.report.slow_verdict_count += usize::from(has_turned_slow);
        let is_healthy = self.get_machine(node_id).slow_kind.is_none();
        self.report.false_verdict_count += usize::from(has_turned_slow && is_healthy);
        self.perform_actions(node_id);
    }

    fn perform_actions(&mut self, node_id: NodeId) {
        let now = self.get_now();
        if let Some(due) = self.get_machine(node_id).node.advance_timer(now) {
            self.schedule_step(node_id, due, NodeStep::Timer(due));
        }
        while let Some(action) = self.get_machine(node_id).node.scheduler.poll_action() {
            self.perform_action(node_id, action);
        }
    }

    fn perform_action(&mut self, node_id: NodeId, action: Action) {
        let now = self.get_now();
        let machine = self.get_machine(node_id);
        match action {
            Action::Send { to, message } => self.send_message(node_id, to, message),
            Action::StartAttempt { assignment, inline_limit_bytes } => {
                self.start_attempt(node_id, assignment, inline_limit_bytes);
            }
            Action::AbortAttempt(_, attempt_id) => {
                machine.attempts.remove(&attempt_id);
                machine.runnable.remove(&attempt_id);
            }
            Action::ReleaseQuery(query_id) => drop(machine.service.remove(&query_id)),
            Action::SaveResult { query_id, .. } => {
                let event = Event::ResultSaved(query_id, Ok(SavedResult::default()));
                self.schedule_step(node_id, now, NodeStep::Event(event));
            }
            Action::EndAdmissionWait(query_id, result) => {
                self.end_admission(node_id, query_id, result.is_ok())
            }
            Action::ProbeSlowdown => {
                let event = Event::SlowdownMeasured(machine.get_cpu_slowdown() as f32);
                self.schedule_step(node_id, now + SLOWDOWN_PROBE_TIME, NodeStep::Event(event));
            }
            Action::CallLedger(request) => {
                machine.node.spawn_task(|ledger| async move {
                    let response = request
                        .execute(&ledger, async |it| Ok(Some(it.decode_graph()?.into())))
                        .await;
                    Step::Event(Event::LedgerResponded(response))
                });
                self.run_tasks(node_id);
            }
            Action::Notify(query_id, Ok(progress)) => {
                let client = self.clients.get_mut(&query_id).filter(|it| it.node_id == node_id);
                match (client, progress) {
                    (Some(client), Progress::Accepted { .. }) => client.is_accepted = true,
                    (Some(_), Progress::Finished(manifest)) => self.record_outcome(&manifest),
                    (None, _) => {}
                }
            }
            Action::RenameQuery { from, to } => {
                if let Some(client) = self.clients.remove(&from) {
                    self.clients.insert(to, client);
                }
            }
            Action::Notify(query_id, Err(error)) if error.kind == ErrorKind::Busy => {
                let client = self.clients.remove(&query_id).expect("the client waits");
                assert!(!client.is_accepted, "query {query_id} was refused after its accept");
                self.record_refusal(&client);
            }
            Action::Notify(_, Err(_))
            | Action::NotifyUnconfirmed(..)
            | Action::StartTrial { .. }
            | Action::ImportOutput(..)
            | Action::RecordProfile(..)
            | Action::RecordTakeover(..)
            | Action::AwaitSharedOutcome(..)
            | Action::StopFollowing(_)
            | Action::RecordUnconfirmedCommit(..) => {}
        }
    }

    fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        let now = self.get_now();
        if !self.machines.contains_key(&to) {
            let step = NodeStep::Event(Event::PeerUnreachable(to));
            return self.schedule_step(from, now + 2 * NETWORK_LATENCY, step);
        }
        if self.is_link_cut(from, to) {
            return self.drop_message(from, to);
        }
        let size_bytes = postcard::experimental::serialized_size(&message);
        let size_bytes = size_bytes.expect("messages have a known length") as u64;
        let sent_at = self.get_machine(from).run_on_control_thread(now, MESSAGE_CPU_TIME);
        let arrival = self.transfer_bytes(from, to, size_bytes).max(sent_at + NETWORK_LATENCY)
            + self.get_machine(to).get_link_delay(SlowKind::PeerLink);
        self.report.message_count += 1;
        self.report.cpu_time += 2 * MESSAGE_CPU_TIME;
        self.schedule_step(
            to,
            arrival,
            NodeStep::Receive(Event::MessageReceived { from, message }),
        );
    }

    /// Queues bytes on the links of both nodes, and returns when they have arrived.
    pub(super) fn transfer_bytes(&mut self, from: NodeId, to: NodeId, size_bytes: u64) -> Time {
        let megabytes_per_second = self.options.link_megabytes * u64::from(self.options.threads);
        let duration = Duration::from_nanos(1000 * size_bytes / megabytes_per_second);
        let now = self.get_now();
        let [from_zone, to_zone] =
            [from, to].map(|it| self.machines[&it].node.machine % self.options.zones);
        self.report.peer_bytes += size_bytes;
        self.report.cross_zone_bytes += if from_zone == to_zone { 0 } else { size_bytes };
        let sent_at = self.get_machine(from).egress.enqueue_work(now, duration);
        let received_at = self.get_machine(to).ingress.enqueue_work(now, duration);
        // Small transfers are counted only on a busy link, which saves events.
        if sent_at.max(received_at) > now + NETWORK_LATENCY {
            self.schedule_step(from, sent_at, NodeStep::CountTraffic(size_bytes));
            self.schedule_step(to, received_at, NodeStep::CountTraffic(size_bytes));
        }
        sent_at.max(received_at) + NETWORK_LATENCY
    }

    /// Polls the node's ledger calls, and sends the store requests that they make.
    fn run_tasks(&mut self, node_id: NodeId) {
        let now = self.get_now();
        let machine = self.get_machine(node_id);
        let link_delay = 2 * machine.get_link_delay(SlowKind::StoreLink);
        let can_reach_store = machine.can_reach_store();
        let (steps, requests) = machine.node.run_tasks(now);
        for (operation, sender) in requests {
            let delay = match operation {
                Operation::Sleep(duration) => duration,
                _ if !can_reach_store => self.get_measured_period().end + DRAIN_PERIOD,
                Operation::Get(_) => link_delay + draw_log_millis(&mut self.random, 15.0, 50.0),
                _ => link_delay + draw_log_millis(&mut self.random, 30.0, 90.0),
            };
            self.schedule_step(node_id, now + delay, NodeStep::Store(operation, sender));
        }
        for step in steps {
            if let Step::Event(event) = step {
                self.schedule_step(node_id, now, NodeStep::Event(event));
            }
        }
    }
}
