//! The event loop that gives the scheduler its clock and performs its actions.
//!
//! It runs on the control thread, and hands everything that takes longer than a few microseconds
//! to the main runtime.

pub(crate) mod query_counts;
pub(crate) mod reservation;
pub(crate) mod unconfirmed_commits;
pub(crate) mod waiters;

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use arc_swap::ArcSwap;
use bytes::Bytes;
use shoal_catalog::FailureReporter;
use shoal_cluster::{Cluster, ClusterEvent, Member};
use shoal_core::{
    Assignment, AttemptError, AttemptId, Error, ErrorKind, NodeId, OutputLocation, QueryGraph,
    QueryId, Result, TestSwitch, WorkloadClass,
};
use shoal_executor::Executor;
use shoal_ledger::{Ledger, Manifest, Outcome, QueryHeader, RunningQuery};
use shoal_monitor::History;
use shoal_scheduler::{
    AcceptRule, Action, AdmissionRequest, Event, FinishedAttempt, Peer, Progress, Scheduler,
    SchedulerOptions, Submission,
};
use shoal_storage::get_read_bytes;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet};

use crate::ENGINE_VERSION;
use crate::control::reservation::{EarlyStart, Reservation};
use crate::control::unconfirmed_commits::record_unconfirmed_commit;
use crate::control::waiters::{AcceptSender, Acceptance, OutcomeSender, RecentManifests, Waiters};
use crate::membership::labels::convert_member;
use crate::memory::plans::PlanMemory;

/// Callers wait while this many commands are queued.
const COMMAND_QUEUE_LENGTH: usize = 1024;

/// What the rest of the node may know of the scheduler without asking it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NodeState {
    pub(crate) member_count: usize,
    /// The nodes and the compute threads on which each class runs.
    pub(crate) pool_sizes: [(usize, usize); 2],
    /// Whether this node drives new queries of each class itself.
    pub(crate) drives_class: [bool; 2],
    pub(crate) is_available: bool,
    /// See [`Scheduler::has_local_fault`].
    pub(crate) has_local_fault: bool,
    pub(crate) is_idle: bool,
    /// See [`Scheduler::has_cache_sources`].
    pub(crate) has_cache_sources: bool,
}

impl NodeState {
    fn new(scheduler: &Scheduler, member_count: usize) -> Self {
        let measure_pool = |class| {
            let members = scheduler.get_pool_members(class);
            (members.len(), members.iter().map(|peer| peer.thread_count as usize).sum())
        };
        Self {
            member_count,
            pool_sizes: WorkloadClass::ALL.map(measure_pool),
            drives_class: WorkloadClass::ALL.map(|class| scheduler.drives_class(class)),
            is_available: scheduler.is_available(),
            has_local_fault: scheduler.has_local_fault(),
            is_idle: scheduler.is_idle(),
            has_cache_sources: scheduler.has_cache_sources(),
        }
    }
}

/// An [`Action::AwaitSharedOutcome`], to be answered with [`Event::SharedOutcome`].
pub(crate) struct Follower {
    pub(crate) query_id: QueryId,
    pub(crate) key: u128,
    pub(crate) graph: Arc<QueryGraph>,
    /// Completes when the query ends, for whatever cause, and is closed once it has another driver.
    pub(crate) own_outcome: oneshot::Receiver<Result<Arc<Manifest>>>,
}

type AdmissionWaiter = Box<dyn FnOnce(&mut ControlLoop, Result<()>) + Send>;

enum Command {
    StartPlanning(AdmissionRequest, oneshot::Sender<Result<Reservation>>),
    CheckPlannedQuery(Submission, oneshot::Sender<Result<()>>),
    StartEarly(Submission, oneshot::Sender<Result<Option<EarlyStart>>>),
    Submit(Submission, Reservation, AcceptSender),
    WaitForOutcome(QueryId, OutcomeSender),
    Cancel(Arc<QueryHeader>, NodeId, OutcomeSender),
    Inspect(Box<dyn FnOnce(&Scheduler) + Send>),
}

/// The other threads' access to the control loop.
#[derive(Clone)]
pub(crate) struct ControlHandle {
    commands: mpsc::Sender<Command>,
    /// Holds at most one event for each attempt and each [`Reservation`], which the scheduler limits.
    events: mpsc::UnboundedSender<Event>,
    pub(crate) recent_manifests: Arc<RecentManifests>,
    pub(crate) members: Arc<ArcSwap<Vec<Peer>>>,
    pub(crate) state: watch::Receiver<NodeState>,
    /// Apart from `state`, whose frequent changes would wake every waiting client.
    is_isolated: watch::Receiver<bool>,
}

impl ControlHandle {
    /// See [`Scheduler::start_planning`].
    pub(crate) async fn start_planning(&self, request: AdmissionRequest) -> Result<Reservation> {
        self.call(|sender| Command::StartPlanning(request, sender)).await
    }

    /// See [`Scheduler::check_planned_query`].
    pub(crate) async fn check_planned_query(&self, submission: Submission) -> Result<()> {
        self.call(|sender| Command::CheckPlannedQuery(submission, sender)).await
    }

    /// Admits and starts a query whose snapshots are unconfirmed, unless it must first be accepted.
    /// [`Self::submit_query`] confirms them.
    pub(crate) async fn start_early(&self, submission: Submission) -> Result<Option<EarlyStart>> {
        self.call(|sender| Command::StartEarly(submission, sender)).await
    }

    /// Returns once the ledger has a durable record of the query, or with the busy error.
    pub(crate) async fn submit_query(
        &self,
        submission: Submission,
        reservation: Reservation,
    ) -> Result<Acceptance> {
        self.call(|sender| Command::Submit(submission, reservation, sender)).await
    }

    pub(crate) async fn wait_for_outcome(&self, query_id: QueryId) -> Result<Arc<Manifest>> {
        match self.recent_manifests.find_manifest(query_id) {
            Some(manifest) => Ok(manifest),
            None => self.call(|sender| Command::WaitForOutcome(query_id, sender)).await,
        }
    }

    /// Returns the committed outcome, which is not the cancellation if another came first.
    pub(crate) async fn cancel_query(
        &self,
        header: Arc<QueryHeader>,
        driver: NodeId,
    ) -> Result<Arc<Manifest>> {
        self.call(|sender| Command::Cancel(header, driver, sender)).await
    }

    /// Runs `inspect` on the control thread, so it must be short.
    pub(crate) async fn inspect_scheduler<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Scheduler) -> T + Send + 'static,
    ) -> Result<T> {
        self.call(|sender| Command::Inspect(Box::new(|it| drop(sender.send(Ok(inspect(it)))))))
            .await
    }

    /// Returns whether [`Self::fail_when_isolated`] fails its requests.
    pub(crate) fn is_isolated(&self) -> bool {
        *self.is_isolated.borrow()
    }

    /// Runs a client's `request`, but fails it as soon as this node is isolated.
    pub(crate) async fn fail_when_isolated<T>(
        &self,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut is_isolated = self.is_isolated.clone();
        // The channel's read lock must be released before `request` is dropped, which locks it again.
        let wait_for_isolation = async { is_isolated.wait_for(|&it| it).await.is_ok() };
        tokio::select! {
            biased;
            true = wait_for_isolation => {
                let message = "this node has lost its peers and the store: connect to another node";
                Err(Error::new(ErrorKind::Unavailable, message))
            }
            result = request => result,
        }
    }

    /// Does nothing once the loop has stopped.
    pub(crate) fn send_event(&self, event: Event) {
        let _ = self.events.send(event);
    }

    async fn call<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<Result<T>>) -> Command,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which the next line reports.
        let _ = self.commands.send(create_command(sender)).await;
        receiver.await.map_err(|_| report_shutdown())?
    }
}

pub(crate) fn report_shutdown() -> Error {
    Error::new(ErrorKind::Unavailable, "the node is shutting down")
}

pub(crate) struct ControlLoop {
    scheduler: Scheduler,
    cluster: Cluster,
    executor: Arc<Executor>,
    ledger: Arc<Ledger>,
    history: Arc<History>,
    plan_memory: Arc<PlanMemory>,
    report_failure: FailureReporter,
    /// Holds at most one entry for each driver.
    followers: mpsc::UnboundedSender<Follower>,
    runtime: Handle,
    analyst_runtime: Handle,
    handle: ControlHandle,
    commands: mpsc::Receiver<Command>,
    events: mpsc::UnboundedReceiver<Event>,
    state: watch::Sender<NodeState>,
    is_isolated: watch::Sender<bool>,
    waiters: Waiters,
    admission_waiters: HashMap<QueryId, Vec<AdmissionWaiter>>,
    /// Attempts, ledger calls and result saves. Each ends with the event that reports it.
    tasks: JoinSet<Event>,
    attempts: HashMap<AttemptId, AbortHandle>,
}

impl ControlLoop {
    /// Call it on the main runtime, which will run the loop's tasks except analysts' attempts.
    #[expect(clippy::too_many_arguments, reason = "each is a separate part of the node")]
    pub(crate) fn new(
        cluster: Cluster,
        executor: Arc<Executor>,
        ledger: Arc<Ledger>,
        history: Arc<History>,
        plan_memory: Arc<PlanMemory>,
        report_failure: FailureReporter,
        followers: mpsc::UnboundedSender<Follower>,
        options: SchedulerOptions,
        analyst_runtime: Handle,
    ) -> Self {
        let local = convert_member(&cluster.get_local_member());
        let scheduler = Scheduler::new(local, ENGINE_VERSION.to_owned(), options, Instant::now());
        let (state, state_receiver) = watch::channel(NodeState::new(&scheduler, 1));
        let is_isolated = watch::Sender::new(false);
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let (event_sender, events) = mpsc::unbounded_channel();
        let waiters = Waiters::new();
        Self {
            scheduler,
            cluster,
            executor,
            ledger,
            history,
            plan_memory,
            report_failure,
            followers,
            runtime: Handle::current(),
            analyst_runtime,
            handle: ControlHandle {
                commands: command_sender,
                events: event_sender,
                recent_manifests: Arc::clone(&waiters.recent_manifests),
                members: Arc::new(ArcSwap::from_pointee(vec![local])),
                state: state_receiver,
                is_isolated: is_isolated.subscribe(),
            },
            commands,
            events,
            state,
            is_isolated,
            waiters,
            admission_waiters: HashMap::new(),
            tasks: JoinSet::new(),
            attempts: HashMap::new(),
        }
    }

    pub(crate) fn get_handle(&self) -> ControlHandle {
        self.handle.clone()
    }

    pub(crate) async fn run(mut self, mut cluster_events: mpsc::Receiver<ClusterEvent>) {
        let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now().into()));
        let mut is_timer_set = true;
        loop {
            tokio::select! {
                Some(command) = self.commands.recv() => self.handle_command(command),
                Some(event) = self.events.recv() => self.handle_event(event),
                Some(event) = cluster_events.recv() => self.handle_cluster_event(event),
                Some(result) = self.tasks.join_next() => match result {
                    Ok(event) => self.handle_event(event),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_aborted) => {}
                },
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    self.handle_event(Event::Timeout);
                }
            }
            // A timeout that comes early is harmless, so the timer is only ever moved forward.
            if let Some(due) = self.scheduler.poll_timeout()
                && (!is_timer_set || timer.deadline() > due.into())
            {
                timer.as_mut().reset(due.into());
                is_timer_set = true;
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::StartPlanning(request, sender) => {
                drop(sender.send(self.start_planning(&request)))
            }
            Command::CheckPlannedQuery(submission, sender) => {
                self.admit_query(submission, |_, admitted| drop(sender.send(admitted.map(drop))))
            }
            Command::StartEarly(submission, sender) => self.start_early(submission, sender),
            Command::Submit(submission, reservation, sender) => {
                self.submit_query(submission, reservation, sender)
            }
            Command::WaitForOutcome(query_id, sender) => {
                match self.waiters.recent_manifests.find_manifest(query_id) {
                    Some(manifest) => drop(sender.send(Ok(manifest))),
                    None => {
                        self.waiters.add_outcome_waiter(query_id, sender);
                        self.handle_event(Event::OutcomeRequested(query_id));
                    }
                }
            }
            Command::Cancel(header, driver, sender) => {
                self.waiters.add_outcome_waiter(header.query_id, sender);
                self.handle_event(Event::Cancelled { header, driver });
            }
            Command::Inspect(inspect) => inspect(&self.scheduler),
        }
    }

    fn start_planning(&mut self, request: &AdmissionRequest) -> Result<Reservation> {
        self.scheduler.start_planning(Instant::now(), request)?;
        Ok(Reservation { class: request.class, control: self.get_handle(), count_claim: None })
    }

    /// Passes `submission`, or the busy error, to `continuation` once the scheduler has decided.
    fn admit_query(
        &mut self,
        submission: Submission,
        continuation: impl FnOnce(&mut Self, Result<Submission>) + Send + 'static,
    ) {
        match self.scheduler.check_planned_query(Instant::now(), &submission) {
            Poll::Ready(result) => continuation(self, result.map(|()| submission)),
            Poll::Pending => {
                let waiters = self.admission_waiters.entry(submission.header.query_id).or_default();
                waiters.push(Box::new(|it, result| continuation(it, result.map(|()| submission))));
            }
        }
    }

    fn start_early(
        &mut self,
        submission: Submission,
        sender: oneshot::Sender<Result<Option<EarlyStart>>>,
    ) {
        if !self.scheduler.expects_small_result(&submission) {
            return drop(sender.send(Ok(None)));
        }
        self.admit_query(submission, |control, admitted| {
            drop(sender.send(admitted.map(|submission| {
                let (query_id, accept_rule) = (submission.header.query_id, AcceptRule::Unchecked);
                control.handle_event(Event::Submitted(Submission { accept_rule, ..submission }));
                Some(EarlyStart { query_id, control: control.get_handle() })
            })))
        });
    }

    fn submit_query(
        &mut self,
        submission: Submission,
        reservation: Reservation,
        sender: AcceptSender,
    ) {
        let query_id = submission.header.query_id;
        if self.scheduler.is_unchecked(query_id) {
            self.waiters.add_accept_waiter(query_id, sender);
            return self.handle_event(Event::SnapshotsChecked { query_id, are_current: true });
        }
        self.admit_query(submission, move |control, admitted| {
            let mut submission = match admitted {
                Ok(submission) => submission,
                Err(error) => return drop(sender.send(Err(error))),
            };
            if submission.accept_rule == AcceptRule::IfSlow
                && !control.scheduler.expects_small_result(&submission)
            {
                submission.accept_rule = AcceptRule::Immediate;
            }
            control.waiters.add_accept_waiter(query_id, sender);
            control.handle_event(Event::Submitted(submission));
            // The slot is released after the offers, so that the query is always counted.
            drop(reservation);
        });
    }

    fn handle_cluster_event(&mut self, event: ClusterEvent) {
        self.scheduler.record_traffic(self.cluster.get_transferred_bytes() + get_read_bytes());
        match event {
            ClusterEvent::MembersChanged(members) => self.handle_members(&members),
            ClusterEvent::PeerUnreachable(node_id) => {
                self.handle_event(Event::PeerUnreachable(node_id))
            }
            ClusterEvent::PeerSilent(node_id) => self.handle_event(Event::PeerSilent(node_id)),
            ClusterEvent::Message { from, payload } => match postcard::from_bytes(&payload) {
                Ok(message) => self.handle_event(Event::MessageReceived { from, message }),
                Err(error) => tracing::warn!(%from, %error, "ignored a malformed peer message"),
            },
        }
    }

    fn handle_members(&mut self, members: &[Member]) {
        let peers: Vec<_> = members.iter().map(convert_member).collect();
        self.ledger.record_members(members.iter().map(|it| it.id));
        self.handle.members.store(Arc::new(peers.clone()));
        self.handle_event(Event::MembersChanged(peers));
        self.state.send_modify(|state| state.member_count = members.len().max(1));
        metrics::gauge!("shoal_cluster_members").set(members.len() as f64);
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::AttemptFinished(attempt_id, _) = &event {
            self.attempts.remove(attempt_id);
        }
        self.scheduler.handle_event(Instant::now(), event);
        if let Some(slowdown) = self.executor.sample_slowdown() {
            self.scheduler.handle_event(Instant::now(), Event::SlowdownMeasured(slowdown.process));
            self.scheduler
                .handle_event(Instant::now(), Event::ThreadSlowdownMeasured(slowdown.threads));
        }
        self.perform_actions();

        let is_isolated = self.scheduler.is_isolated();
        self.is_isolated.send_if_modified(|it| std::mem::replace(it, is_isolated) != is_isolated);
        self.state.send_if_modified(|state| {
            let updated = NodeState::new(&self.scheduler, state.member_count);
            std::mem::replace(state, updated) != updated
        });
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action() {
            self.perform_action(action);
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send { to, message } => {
                let payload = postcard::to_stdvec(&message).expect("messages have a known length");
                self.cluster.send(to, payload.into());
            }
            Action::StartAttempt { assignment, inline_limit_bytes } => {
                self.start_attempt(assignment, inline_limit_bytes);
            }
            Action::AbortAttempt(query_id, attempt_id) => {
                if let Some(attempt) = self.attempts.remove(&attempt_id) {
                    attempt.abort();
                }
                self.executor.remove_output(query_id, attempt_id);
            }
            Action::ImportOutput(query_id, attempt_id, encoded) => {
                self.executor.import_output(query_id, attempt_id, encoded);
            }
            Action::ReleaseQuery(query_id) => self.executor.release_query(query_id),
            Action::SaveResult { .. } if TestSwitch::StallDriver.is_enabled() => {}
            Action::SaveResult { header, schema, outputs, .. } => {
                self.save_result(header, schema, outputs)
            }
            Action::AwaitSharedOutcome(query_id, key, graph) => {
                let (sender, own_outcome) = oneshot::channel();
                self.waiters.followers.insert(query_id, sender);
                _ = self.followers.send(Follower { query_id, key, graph, own_outcome });
            }
            Action::StopFollowing(query_id) => drop(self.waiters.followers.remove(&query_id)),
            Action::EndAdmissionWait(query_id, result) => {
                let waiters = self.admission_waiters.remove(&query_id).unwrap_or_default();
                waiters.into_iter().for_each(|waiter| waiter(self, result.clone()));
            }
            Action::ProbeSlowdown => {
                let executor = Arc::clone(&self.executor);
                let probe = move || Event::SlowdownMeasured(executor.probe_slowdown());
                self.tasks.spawn_blocking_on(probe, &self.runtime);
            }
            Action::CallLedger(request) => {
                let (ledger, memory) = (Arc::clone(&self.ledger), Arc::clone(&self.plan_memory));
                self.spawn_task(async move {
                    let admit_graph =
                        async move |query: &RunningQuery| memory.admit_takeover(query).await;
                    Event::LedgerResponded(request.execute(&ledger, admit_graph).await)
                });
            }
            Action::RecordTakeover(query_id, previous_driver) => {
                self.history.record_takeover(query_id, previous_driver)
            }
            Action::RecordProfile(manifest, profile) => {
                if !matches!(manifest.outcome, Outcome::Succeeded(_)) {
                    self.sample_local_account(manifest.header.query_id);
                }
                self.history.record_outcome(&manifest, profile)
            }
            Action::Notify(query_id, progress) => {
                // The node that planned a query need not be the one that returns its error.
                if let Ok(Progress::Finished(manifest)) = &progress
                    && let Outcome::Failed(error) = &manifest.outcome
                {
                    (self.report_failure)(error);
                }
                self.waiters.notify(query_id, progress);
            }
            Action::StartTrial { query_id, trial_id } => {
                tracing::debug!(%query_id, %trial_id, "a keyed query runs on probation")
            }
            Action::RenameQuery { from, to } => {
                self.history.rename_query(from, to);
                self.waiters.rename_query(from, to);
            }
            Action::NotifyUnconfirmed(manifests, error) => {
                self.waiters.notify_unconfirmed(&manifests, &error)
            }
            Action::RecordUnconfirmedCommit(query_id, profile) => {
                let (ledger, history) = (Arc::clone(&self.ledger), Arc::clone(&self.history));
                self.runtime.spawn(record_unconfirmed_commit(ledger, history, query_id, profile));
            }
        }
    }

    fn sample_local_account(&self, query_id: QueryId) {
        if let Some((_, account)) = self.executor.list_accounts().iter().find(|it| it.0 == query_id)
        {
            let (node_id, usage) = (self.cluster.get_local_member().id, account.get_usage());
            self.history.record_compute_time(query_id, node_id, usage.compute_micros);
        }
    }

    fn start_attempt(&mut self, assignment: Assignment, inline_limit_bytes: Option<u64>) {
        let attempt_id = assignment.attempt_id;
        let runtime = match assignment.priority.class {
            WorkloadClass::Dashboard => &self.runtime,
            WorkloadClass::Analyst => &self.analyst_runtime,
        };
        let attempt =
            run_attempt(&self.executor, self.handle.clone(), assignment, inline_limit_bytes);
        let task = async move { Event::AttemptFinished(attempt_id, attempt.await) };
        self.attempts.insert(attempt_id, self.tasks.spawn_on(task, runtime));
    }

    fn save_result(
        &mut self,
        header: Arc<QueryHeader>,
        schema: Bytes,
        outputs: Vec<OutputLocation>,
    ) {
        let (executor, ledger) = (Arc::clone(&self.executor), Arc::clone(&self.ledger));
        self.spawn_task(async move {
            let (query_id, user) = (header.query_id, header.derive_user_key());
            let parts = executor.read_result(query_id, schema, outputs);
            let parts = executor.limit_result(query_id, header.priority.class, user, parts);
            Event::ResultSaved(query_id, ledger.save_result(query_id, parts).await)
        });
    }

    fn spawn_task(&mut self, task: impl Future<Output = Event> + Send + 'static) -> AbortHandle {
        self.tasks.spawn_on(task, &self.runtime)
    }
}

/// The executor learns of the attempt before this returns, and so before any later release.
fn run_attempt(
    executor: &Arc<Executor>,
    control: ControlHandle,
    assignment: Assignment,
    inline_limit_bytes: Option<u64>,
) -> impl Future<Output = Result<FinishedAttempt, AttemptError>> + use<> {
    let (query_id, attempt_id) = (assignment.query_id, assignment.attempt_id);
    let report_loaded = {
        let control = control.clone();
        move || control.send_event(Event::AttemptLoaded(attempt_id))
    };
    let report_wait = {
        let control = control.clone();
        move |is_waiting| control.send_event(Event::AttemptWaiting(attempt_id, is_waiting))
    };
    let attempt = executor.run_observed_attempt(assignment, report_loaded, report_wait);
    let (stall, executor) = (executor.wait_for_disk_stall(query_id), Arc::clone(executor));
    async move {
        let report_stall = async {
            stall.await;
            tracing::warn!(%query_id, "the spill disk blocks an attempt");
            control.send_event(Event::AttemptBlocked(attempt_id));
            std::future::pending().await
        };
        let summary = tokio::select! {
            biased;
            outcome = attempt => outcome?,
            never = report_stall => never,
        };
        let inline_output = inline_limit_bytes
            .and_then(|limit_bytes| executor.export_output(query_id, attempt_id, limit_bytes));
        Ok(FinishedAttempt { summary, inline_output })
    }
}
