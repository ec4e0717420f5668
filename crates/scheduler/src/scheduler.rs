//! Routes events to the roles, and decides which role a query has on this node.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use shoal_core::{
    AttemptError, Error, ErrorKind, NodeId, QueryId, QueryProfile, Result, Tasks, WorkloadClass,
};
use shoal_ledger::{
    Lookup, Manifest, Outcome, QueryHeader, SavedResult, SweepScope, report_unknown_query,
};

use crate::admission::{
    Probation, check_follower_count, check_unplanned_query, count_refusal, request_admission,
    retry_waiting_queries,
};
use crate::context::Context;
use crate::deadline::Escalations;
use crate::driver::Driver;
use crate::durable::{Request, Response, Takeover};
use crate::message::{Body, Offer, OfferKind, Subject, ToDriver, ToProber, ToWatcher, ToWorker};
use crate::peers::{Group, Peers};
use crate::prober::HealthProber;
use crate::short_path::{PathChoice, ShortPath};
use crate::sweeper::Sweeper;
use crate::trials::Trials;
use crate::warmer::Warmer;
use crate::watcher::Watcher;
use crate::worker::Worker;
use crate::{
    AcceptRule, Action, AdmissionRequest, Event, Mechanism, Message, Peer, Progress,
    SchedulerOptions, Submission,
};

/// An event that comes this long after a timeout was due shows that the process was stopped.
const LOCAL_PAUSE_THRESHOLD: Duration = Duration::from_millis(200);

/// The state machine of one node. The [crate documentation](crate) gives the calling order.
pub struct Scheduler {
    context: Context,
    engine_version: String,
    /// A query has a driver or a watcher here, never both.
    drivers: BTreeMap<QueryId, Driver>,
    watchers: BTreeMap<QueryId, Watcher>,
    short_path: ShortPath,
    trials: Trials,
    are_trials_forced: bool,
    escalations: Escalations,
    worker: Worker,
    warmer: Warmer,
    sweepers: [Sweeper; 2],
    prober: HealthProber,
    /// The queries whose accept record is being written, each with its deferred clean-up.
    pending_accepts: BTreeMap<QueryId, Option<Request>>,
    next_timeout: Option<Instant>,
    is_store_unreachable: bool,
    has_store_access: bool,
    is_draining: bool,
}

impl Scheduler {
    /// Creates the scheduler of `local`. It runs only graphs that `engine_version` planned.
    pub fn new(
        local: Peer,
        engine_version: String,
        options: SchedulerOptions,
        now: Instant,
    ) -> Self {
        let context = Context::new(Peers::new(local), options, now);
        Self {
            engine_version,
            drivers: BTreeMap::new(),
            watchers: BTreeMap::new(),
            short_path: ShortPath::default(),
            trials: Trials::default(),
            are_trials_forced: false,
            escalations: Escalations::default(),
            worker: Worker::new(&context),
            warmer: Warmer::new(now),
            sweepers: [SweepScope::Recent, SweepScope::Complete]
                .map(|it| Sweeper::new(&context, it)),
            prober: HealthProber::new(now),
            pending_accepts: BTreeMap::new(),
            next_timeout: Some(now),
            is_store_unreachable: false,
            has_store_access: true,
            is_draining: false,
            context,
        }
    }

    /// Gives every keyed dashboard query a trial, for simulations with too few queries to need one.
    pub fn force_trials(&mut self) {
        self.are_trials_forced = true;
    }

    /// Skips the first warm-ups, for simulations with too few queries to complete them.
    pub fn assume_warm_cache(&mut self) {
        self.context.peers.set_warm(self.context.node_id, true);
    }

    /// Returns whether this node takes work from other nodes, and should take new queries.
    pub fn is_available(&self) -> bool {
        !self.has_store_fault() && !self.is_draining && !self.is_slow() && !self.is_isolated()
    }

    /// Returns whether another node would serve clients better. That excludes [`Self::has_store_fault`],
    /// which may hold at all nodes.
    pub fn has_local_fault(&self) -> bool {
        self.is_draining || self.prober.is_confirmed_slow() || self.is_isolated()
    }

    /// Returns whether this node has lost the store and every peer outside its zone.
    pub fn is_isolated(&self) -> bool {
        self.prober.is_isolated()
    }

    /// Returns whether the store fails or refuses this node's requests.
    pub fn has_store_fault(&self) -> bool {
        self.is_store_unreachable || !self.has_store_access
    }

    /// Returns the busy error if a new query would be late, or would make the admitted ones late.
    /// Otherwise the query may be planned, and an [`Event::PlanningEnded`] must follow.
    pub fn start_planning(&mut self, now: Instant, request: &AdmissionRequest) -> Result<()> {
        self.advance_clock(now);
        check_unplanned_query(&self.context, self.worker.get_queues(), request)?;
        self.worker.get_queues()[request.class as usize].planning_count += 1;
        self.update_planning_load();
        self.prober.mark_active(&mut self.context);
        self.next_timeout = self
            .next_timeout
            .into_iter()
            .chain(self.prober.poll_timeout(now).map(|due| due.max(now)))
            .min();
        Ok(())
    }

    fn update_planning_load(&mut self) {
        let planning_count = self.worker.get_queue(WorkloadClass::Dashboard).planning_count;
        let thread_count = self.context.peers.get_thread_count(self.context.node_id);
        self.context.loads.set_planning_count(planning_count, thread_count);
    }

    /// Repeats the check of [`Self::start_planning`] with the query's estimated cost. A pending result
    /// follows as [`Action::EndAdmissionWait`].
    pub fn check_planned_query(
        &mut self,
        now: Instant,
        submission: &Submission,
    ) -> Poll<Result<()>> {
        self.advance_clock(now);
        let Submission { header, graph, .. } = submission;
        if self.trials.find_trial_id(header.query_id).is_some() {
            return Poll::Ready(Ok(()));
        } else if header.followed_key.is_some() {
            return Poll::Ready(check_follower_count(self.drivers.len()));
        }
        let request =
            AdmissionRequest { class: header.priority.class, user: header.derive_user_key() };
        // A probation ends with the first lease of the last stage, before it could see the cost of a scan there.
        let ends_with_scan =
            graph.stages.last().is_some_and(|it| matches!(it.tasks, Tasks::Scan(_)));
        let is_refusable = self.needs_probation(submission) && !ends_with_scan;
        let (queues, work) = (self.worker.get_queues(), (&**graph).into());
        let result = request_admission(
            &mut self.context,
            queues,
            header.query_id,
            request,
            work,
            is_refusable,
        );
        self.next_timeout =
            self.next_timeout.into_iter().chain(self.poll_admission_timeout()).min();
        result
    }

    fn needs_probation(&self, submission: &Submission) -> bool {
        let Submission { header, accept_rule, .. } = submission;
        let query_id = header.query_id;
        let allows_trial = || {
            // A trial's result files are of no use.
            let is_shared =
                self.worker.get_queue(WorkloadClass::Dashboard).is_shared(self.context.now);
            (is_shared && !self.context.costs.expects_result_files((&*submission.graph).into())
                || self.are_trials_forced)
                && !self.has_role(query_id)
                && self.trials.find_trial_id(query_id).is_none()
        };
        header.priority.class == WorkloadClass::Dashboard
            && (*accept_rule != AcceptRule::Keyed || allows_trial())
            && header.followed_key.is_none()
            && header.write.is_none()
            && self.context.options.is_enabled(Mechanism::Admission)
    }

    fn has_role(&self, query_id: QueryId) -> bool {
        self.drivers.contains_key(&query_id) || self.watchers.contains_key(&query_id)
    }

    fn poll_admission_timeout(&self) -> Option<Instant> {
        self.worker.get_queue(WorkloadClass::Dashboard).waiting.poll_timeout()
    }

    /// Returns whether `submission` may have [`AcceptRule::IfSlow`]. The files of a large result
    /// could fill the store, and leave no room for a later accept record.
    pub fn expects_small_result(&self, Submission { header, graph, .. }: &Submission) -> bool {
        header.followed_key.is_some() || self.context.costs.expects_small_result((&**graph).into())
    }

    /// Returns whether the query waits for [`Event::SnapshotsChecked`].
    pub fn is_unchecked(&self, query_id: QueryId) -> bool {
        self.short_path.is_unchecked(query_id)
    }

    /// Returns whether this node is available, in the pool on which `class` currently runs, and knows
    /// no peer or zone that has the room which it or its own lacks.
    pub fn drives_class(&self, class: WorkloadClass) -> bool {
        self.is_available()
            && self.context.peers.is_in_pool(class)
            && self.worker.get_queue(class).find_spare_driver(&self.context, 0).is_none()
    }

    /// Returns the peer that should drive a new query, chosen by `key`, unless [`Self::drives_class`].
    pub fn choose_driver(&self, class: WorkloadClass, key: u64) -> Option<NodeId> {
        let spare_driver = self.worker.get_queue(class).find_spare_driver(&self.context, key);
        spare_driver
            .or_else(|| self.context.peers.find_substitute(class, key))
            .filter(|_| !self.drives_class(class))
    }

    /// Returns the nodes on which queries of `class` currently run, excluded ones included.
    pub fn get_pool_members(&self, class: WorkloadClass) -> &[Peer] {
        self.context.peers.get_members(Group::cover_pool(class))
    }

    /// Returns the first of [`Self::list_substitutes`].
    pub fn find_substitute(&self, key: u64) -> Option<NodeId> {
        self.list_substitutes(key).first().copied()
    }

    /// Returns the peers that can read the ledger or the catalog for this node, ranked by `key`.
    pub fn list_substitutes(&self, key: u64) -> Vec<NodeId> {
        let mut node_ids = self.context.peers.list_nearby_nodes(key);
        node_ids.retain(|&node_id| node_id != self.context.node_id);
        node_ids
    }

    /// Returns whether this node has new tasks whose data a peer has cached.
    pub fn has_cache_sources(&self) -> bool {
        self.context.peers.has_cache_sources(self.context.now)
    }

    /// Returns that peer for the tasks of `locality_key`.
    pub fn find_cache_source(&self, locality_key: u64) -> Option<NodeId> {
        self.context.peers.find_cache_source(locality_key)
    }

    /// Returns the peer in this zone that loads the data of `locality_key` for this node, if any.
    pub fn find_loading_replica(&self, locality_key: u64) -> Option<NodeId> {
        self.context.peers.find_loading_replica(locality_key)
    }

    /// Returns whether `node_id` is a member that is not known to be slow, silent or draining.
    pub fn is_eligible(&self, node_id: NodeId) -> bool {
        self.context.peers.is_eligible(node_id)
    }

    /// Returns whether this node drives no query, runs no attempt and awaits no outcome for a client.
    pub fn is_idle(&self) -> bool {
        self.drivers.is_empty()
            && self.short_path.is_idle()
            && !self.worker.has_attempts()
            && self.watchers.values().all(|watcher| watcher.requested_at.is_none())
    }

    /// Returns the queries that this node drives under their final IDs, each with its profile up to `now`.
    pub fn list_driven_queries(&self, now: Instant) -> Vec<(Arc<QueryHeader>, QueryProfile)> {
        let drivers = self.drivers.values().filter(|driver| !driver.is_provisional());
        drivers.map(|it| (Arc::clone(it.get_header()), self.create_profile(it, now))).collect()
    }

    fn create_profile(&self, driver: &Driver, now: Instant) -> QueryProfile {
        let trial_id = self.trials.find_trial_id(driver.get_header().query_id);
        let trial = trial_id.filter(|_| driver.awaits_trial()).and_then(|it| self.drivers.get(&it));
        trial.unwrap_or(driver).create_profile(now)
    }

    /// Returns the submitted queries that this node drives. One may be listed twice.
    pub fn list_unfinished_headers(&self) -> impl Iterator<Item = &Arc<QueryHeader>> {
        let headers = self.drivers.values().map(Driver::get_header);
        headers
            .filter(|header| !self.is_unchecked(header.query_id))
            .map(|header| self.trials.find_header(header.query_id).unwrap_or(header))
    }

    /// Returns whether [`Event::DrainStarted`] has happened.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Returns whether [`Event::DrainEnded`] has happened, and every earlier takeover has ended.
    pub fn have_takeovers_ended(&self) -> bool {
        self.context.is_exiting && !self.watchers.values().any(Watcher::is_taking_over)
    }

    /// Returns whether this node judges itself much slower than its peers.
    pub fn is_slow(&self) -> bool {
        self.prober.is_slow()
    }

    /// Returns the compute threads that this node's recent queries of `class` need, refused ones included.
    pub fn estimate_demand(&self, now: Instant, class: WorkloadClass) -> f64 {
        self.worker.get_queue(class).demand.estimate_threads(now)
    }

    /// Notes the total of the bytes that this node has exchanged with its peers and read from the store.
    pub fn record_traffic(&mut self, transferred_bytes: u64) {
        self.prober.record_traffic(transferred_bytes);
    }

    /// Returns the next action to perform.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns when [`Event::Timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_timeout
    }

    /// Applies an event that happened at `now`, which never decreases.
    pub fn handle_event(&mut self, now: Instant, event: Event) {
        self.advance_clock(now);
        let was_slow = self.is_slow();
        self.dispatch_event(event);
        self.context.peers.set_local_available(self.is_available());
        let is_available = self.is_available();
        self.prober.publish_availability(&mut self.context, is_available);
        if self.is_slow() && !was_slow {
            self.hand_off_when_slow();
        }
        loop {
            while let Some(message) = self.context.loopback.pop_front() {
                self.handle_message(self.context.node_id, message);
            }
            self.advance_short_path();
            self.advance_trials();
            if !is_available {
                self.worker.decline_offers(&mut self.context);
            }
            self.worker.answer_offers(&mut self.context);
            if self.context.loopback.is_empty() {
                break;
            }
        }
        self.next_timeout = self.compute_timeout();
    }

    /// A query that has moved once is itself the likelier cause, and so is an analyst's shuffle of a
    /// slow peer link. Those would only take the problem with them. Without the store, no query ends.
    fn hand_off_when_slow(&mut self) {
        for driver in self.drivers.values_mut() {
            let is_dashboard = driver.get_header().priority.class == WorkloadClass::Dashboard;
            if self.prober.is_store_link_slow()
                || driver.is_first() && (is_dashboard || !self.prober.is_peer_link_slow())
            {
                driver.hand_off(&mut self.context);
            }
        }
    }

    fn advance_clock(&mut self, now: Instant) {
        let context = &mut self.context;
        let previous_time = std::mem::replace(&mut context.now, now);
        context.peers.expire_suspicions(now);
        self.worker.advance_attempts(context);
        context.liveness.record_timer_delay(now, now - self.next_timeout.unwrap_or(now));
        if let Some(due) = self.next_timeout.filter(|&due| now > due + LOCAL_PAUSE_THRESHOLD) {
            // The peers' silence was this node's fault, so it must not count against them.
            self.drivers
                .values_mut()
                .for_each(|driver| driver.handle_local_pause(context, now - due));
            self.watchers.values_mut().for_each(|watcher| watcher.handle_local_pause(context));
            self.prober.handle_local_pause();
            // Several calls may precede the next change of `next_timeout`.
            let duration = now - due.max(previous_time);
            context.paused_time += duration;
            self.worker.handle_local_pause(duration);
        }
    }

    fn compute_timeout(&self) -> Option<Instant> {
        let now = self.context.now;
        let drivers = self.drivers.values().map(Driver::poll_timeout);
        let watchers = self.watchers.values().map(Watcher::poll_timeout);
        let sweeper = (self.sweepers.iter())
            .filter_map(|it| it.poll_timeout(&self.context, self.is_store_unreachable))
            .min();
        let due = drivers
            .chain(watchers)
            .chain([self.escalations.poll_timeout(), self.short_path.poll_timeout()])
            .chain([sweeper, self.worker.poll_timeout(), self.prober.poll_timeout(now)])
            .chain([self.poll_admission_timeout()])
            .flatten()
            .min();
        due.map(|due| due.max(now))
    }

    fn dispatch_event(&mut self, event: Event) {
        let context = &mut self.context;
        match event {
            Event::Submitted(submission) => self.handle_submission(submission),
            Event::PlanningEnded(class) => {
                self.worker.get_queues()[class as usize].planning_count -= 1;
                self.update_planning_load();
            }
            Event::SnapshotsChecked { query_id, are_current: true } => {
                self.short_path.confirm_snapshots(query_id)
            }
            Event::SnapshotsChecked { query_id, are_current: false } => {
                if self.is_unchecked(query_id) {
                    self.discard_provisional_query(query_id);
                }
            }
            Event::IdRequested(query_id) => self
                .short_path
                .end_probation(self.trials.find_trial_id(query_id).unwrap_or(query_id)),
            Event::OutcomeRequested(query_id) => self.watch_for_manifest(query_id),
            Event::Cancelled { header, driver } => self.cancel_query(&header, driver),
            Event::ResultDiscarded { header, driver, error } => {
                self.commit_outcome(&header, driver, Outcome::Failed(error))
            }
            Event::DrainStarted => {
                self.is_draining = true;
                self.drivers.values_mut().for_each(|driver| driver.hand_off(context));
            }
            Event::DrainEnded => context.is_exiting = true,
            Event::LedgerFailed => self.is_store_unreachable = true,
            Event::StoreAccessChanged(has_access) => self.has_store_access = has_access,
            Event::MembersChanged(members) => self.handle_members(members),
            Event::PeerUnreachable(node_id) => {
                context.peers.mark_unreachable(node_id, context.now);
                self.watchers
                    .values_mut()
                    .for_each(|watcher| watcher.handle_driver_gone(context, node_id));
                self.handle_node_lost(node_id);
            }
            Event::PeerSilent(node_id) => {
                context.peers.exclude(node_id, context.now);
                context.liveness.record_request(context.now, node_id);
                self.handle_node_lost(node_id);
            }
            Event::MessageReceived { from, message } => {
                context.peers.mark_heard(from);
                if message.is_answer() {
                    context.liveness.record_answer(context.now, from);
                }
                self.handle_message(from, message);
            }
            Event::AttemptLoaded(attempt_id) => {
                self.warmer.handle_attempt_loaded(context.now, attempt_id);
                self.worker.handle_attempt_loaded(attempt_id)
            }
            Event::AttemptWaiting(attempt_id, is_waiting) => {
                self.worker.handle_attempt_waiting(attempt_id, is_waiting)
            }
            Event::AttemptBlocked(attempt_id) => self.worker.handle_attempt_blocked(attempt_id),
            Event::AttemptFinished(attempt_id, result) => {
                let compute_time = result.as_ref().ok().map(|it| it.summary.compute_time);
                if let Ok(finished) = &result
                    && self.warmer.has_attempt(attempt_id)
                {
                    metrics::counter!("shoal_warm_up_store_bytes_total")
                        .increment(finished.summary.reads.store_bytes);
                }
                self.warmer.handle_attempt_finished(context, attempt_id, compute_time);
                self.worker.handle_attempt_finished(context, attempt_id, result);
            }
            Event::SlowdownMeasured(slowdown) => self.prober.handle_slowdown(context, slowdown),
            Event::ThreadSlowdownMeasured(slowdown) => {
                context.loads.local_speed.thread_slowdowns.push(slowdown)
            }
            Event::CacheTurnoverMeasured { is_fast } => {
                self.warmer.handle_cache_turnover(context, is_fast)
            }
            Event::ResultSaved(query_id, result) => self.handle_result_saved(query_id, result),
            Event::SharedOutcome(query_id, outcome) => {
                if let Some(driver) = self.drivers.get_mut(&query_id) {
                    driver.handle_shared_outcome(context, outcome);
                }
            }
            Event::LedgerResponded(response) => self.handle_ledger_response(response.0),
            Event::Timeout => {
                self.drivers.values_mut().for_each(|driver| driver.handle_timeout(context));
                self.watchers.values_mut().for_each(|watcher| watcher.handle_timeout(context));
                self.escalations.handle_timeout(context);
                self.worker.handle_timeout(context);
                retry_waiting_queries(context, self.worker.get_queues());
                self.prober.handle_timeout(context, self.worker.has_attempts());
                for sweeper in &mut self.sweepers {
                    sweeper.handle_timeout(context, self.is_store_unreachable);
                }
            }
        }
    }

    fn handle_members(&mut self, members: Vec<Peer>) {
        let context = &mut self.context;
        let joined: BTreeSet<_> =
            members.iter().map(|peer| peer.id).filter(|&id| !context.peers.is_member(id)).collect();
        context.peers.record_departures(context.now, |id| members.iter().any(|it| it.id == id));
        let departed = context.peers.set_members(members);
        if !departed.is_empty() {
            // An idle node has no other sign that it is isolated.
            self.prober.mark_active(context);
        }
        // Otherwise a new node would take a full share of its first queries, on an empty cache.
        if context.peers.is_warm(context.node_id) {
            let receivers = context.peers.list_notice_receivers(context.now).into_iter();
            receivers
                .filter(|id| joined.contains(id))
                .for_each(|id| context.send_to_prober(id, ToProber::Warm));
        }
        self.sweepers.iter_mut().for_each(|sweeper| sweeper.record_departures(departed.len()));
        departed.into_iter().for_each(|node_id| self.handle_node_lost(node_id));
    }

    fn handle_submission(&mut self, submission: Submission) {
        // A second submission of one key shares the notification of the first.
        let query_id = submission.header.query_id;
        if self.pending_accepts.contains_key(&query_id) || self.trials.is_on_probation(query_id) {
            return;
        }
        let cpu_seconds = self.context.costs.estimate_query_seconds((&*submission.graph).into());
        let queue = &mut self.worker.get_queues()[submission.header.priority.class as usize];
        if submission.header.followed_key.is_none() {
            queue.demand.record_query(self.context.now, Some(cpu_seconds));
        }
        let probation = self.needs_probation(&submission).then(|| {
            let queue = self.worker.get_queue(WorkloadClass::Dashboard);
            Probation::start(&self.context, queue, query_id, submission.planning_time)
        });
        let is_provisional = match submission.accept_rule {
            AcceptRule::Keyed if let Some(probation) = probation => {
                return self.start_trial(submission, probation);
            }
            // Another node's plan may win the ID, so the query runs only after the write.
            AcceptRule::Keyed => return self.write_accept_record(submission),
            AcceptRule::Immediate => probation.is_some(),
            AcceptRule::IfSlow | AcceptRule::Unchecked => true,
        };
        match is_provisional {
            true => self.short_path.add_query(self.context.now, submission.clone(), probation),
            false => self.write_accept_record(submission.clone()),
        }
        self.start_driver(submission, is_provisional);
    }

    fn start_trial(&mut self, submission: Submission, mut probation: Probation) {
        let query_id = submission.header.query_id;
        let trial = self.trials.add_trial(&mut self.context, submission);
        let trial_id = trial.header.query_id;
        probation.query_id = trial_id;
        self.worker.get_queues()[WorkloadClass::Dashboard as usize]
            .rename_query(query_id, trial_id);
        self.context.emit(Action::StartTrial { query_id, trial_id });
        self.short_path.add_query(self.context.now, trial.clone(), Some(probation));
        self.start_driver(trial, true);
    }

    /// Passes the outcomes of finished trials on, and stops those that no driver here waits for.
    fn advance_trials(&mut self) {
        for (query_id, trial_id) in self.trials.list_trials() {
            if !self.short_path.has_query(trial_id)
                && let Some(submission) = self.trials.end_probation(self.context.now, trial_id)
            {
                self.write_accept_record(submission);
            }
            let is_running =
                self.drivers.get(&trial_id).is_some_and(|it| it.get_held_outcome().is_none());
            let is_pending = self.trials.is_on_probation(query_id)
                || match self.drivers.get(&query_id) {
                    Some(driver) => driver.awaits_trial() && is_running,
                    None => self.pending_accepts.contains_key(&query_id),
                };
            if is_pending {
                continue;
            }
            self.trials.remove_trial(trial_id);
            self.short_path.remove_query(trial_id);
            let trial = self.drivers.remove(&trial_id);
            let outcome = trial.as_ref().and_then(Driver::get_held_outcome);
            let has_succeeded = matches!(outcome, Some(Outcome::Succeeded(_)));
            self.release_participants(trial_id, trial.as_ref(), has_succeeded, []);
            if let Some(driver) = self.drivers.get_mut(&query_id).filter(|it| it.awaits_trial()) {
                driver.adopt_trial(&mut self.context, trial);
            }
        }
    }

    fn write_accept_record(&mut self, submission: Submission) {
        self.pending_accepts.insert(submission.header.query_id, None);
        self.context.call_ledger(Request::Accept(submission));
    }

    fn advance_short_path(&mut self) {
        let class = WorkloadClass::Dashboard;
        while let queue = &mut self.worker.get_queues()[class as usize]
            && let Some(choice) =
                self.short_path.choose_path(&mut self.context, queue, &mut self.drivers)
        {
            match choice {
                PathChoice::Refuse(query_id, error) => {
                    let driver = self.drivers.remove(&query_id);
                    self.release_participants(query_id, driver.as_ref(), false, []);
                    // Another node has probably accepted the query of this trial. The accept record decides.
                    if self
                        .trials
                        .find_header(query_id)
                        .is_some_and(|it| self.has_role(it.query_id))
                    {
                        continue;
                    }
                    count_refusal(class);
                    let query_id = self.trials.remove_trial(query_id).unwrap_or(query_id);
                    self.context.emit(Action::Notify(query_id, Err(error)));
                }
                // The record is that of the trial's query.
                _ if self.trials.find_header(choice.get_query_id()).is_some() => {}
                PathChoice::Accept(submission) => {
                    let query_id = submission.header.query_id;
                    self.write_accept_record(submission);
                    let driver = self.drivers.get_mut(&query_id).expect("the query has a driver");
                    driver.end_provisional_period(&mut self.context);
                }
                PathChoice::Share(query_id) => {
                    let driver = self.drivers.remove(&query_id).expect("the query has a driver");
                    self.release_participants(query_id, Some(&driver), true, []);
                    self.short_path.queue_manifest(&mut self.context, driver);
                }
            }
        }
        let planning_count = self.worker.get_queues().iter().map(|it| it.planning_count).sum();
        self.short_path.write_if_due(&mut self.context, planning_count);
    }

    fn discard_provisional_query(&mut self, query_id: QueryId) {
        if self.short_path.remove_query(query_id) {
            let driver = self.drivers.remove(&query_id);
            self.release_participants(query_id, driver.as_ref(), false, []);
        }
    }

    fn handle_shared_commit(&mut self, manifests: Arc<[Arc<Manifest>]>, result: Result<()>) {
        let context = &mut self.context;
        let drivers = self.short_path.finish_write(context.now, manifests[0].header.query_id);
        for (manifest, driver) in manifests.iter().zip(drivers) {
            let (query_id, profile) =
                (manifest.header.query_id, driver.create_profile(context.now));
            if result.is_ok() {
                context.emit(Action::RecordProfile(Arc::clone(manifest), profile));
                context
                    .emit(Action::Notify(query_id, Ok(Progress::Finished(Arc::clone(manifest)))));
            } else {
                context.emit(Action::RecordUnconfirmedCommit(query_id, profile));
            }
        }
        if let Err(error) = result {
            context.emit(Action::NotifyUnconfirmed(manifests, error));
        }
    }

    fn start_driver(&mut self, submission: Submission, is_provisional: bool) {
        let query_id = submission.header.query_id;
        let has_trial = self.trials.has_trial(&submission);
        self.install_driver(query_id, |context| {
            Driver::start(context, submission, is_provisional, has_trial)
        });
    }

    fn install_driver(
        &mut self,
        query_id: QueryId,
        create_driver: impl FnOnce(&mut Context) -> Driver,
    ) {
        self.watchers.remove(&query_id);
        self.prober.mark_active(&mut self.context);
        self.context.driver_count = self.drivers.len();
        self.drivers.entry(query_id).or_insert_with(|| create_driver(&mut self.context));
    }

    fn watch_for_manifest(&mut self, query_id: QueryId) {
        if !self.drivers.contains_key(&query_id) {
            let now = self.context.now;
            let discover = || Watcher::discover(&mut self.context, query_id);
            self.watchers.entry(query_id).or_insert_with(discover).requested_at = Some(now);
        }
    }

    fn cancel_query(&mut self, header: &QueryHeader, driver: NodeId) {
        let error = Error::new(ErrorKind::Cancelled, "canceling statement due to user request");
        self.commit_outcome(header, driver, Outcome::Cancelled(error));
    }

    fn commit_outcome(&mut self, header: &QueryHeader, driver: NodeId, outcome: Outcome) {
        let manifest = Manifest { header: header.clone(), driver, outcome };
        self.context.call_ledger(Request::Commit(Box::new(manifest)));
    }

    fn handle_node_lost(&mut self, node_id: NodeId) {
        self.context.loads.forget_node(node_id);
        self.prober.handle_node_lost(self.context.now, node_id);
        self.worker.handle_node_lost(&mut self.context, node_id);
        for driver in self.drivers.values_mut() {
            driver.handle_node_lost(&mut self.context, node_id);
        }
    }

    fn handle_result_saved(
        &mut self,
        query_id: QueryId,
        result: Result<SavedResult, AttemptError>,
    ) {
        match (result, self.drivers.get_mut(&query_id)) {
            // This node cannot write, but another may, so the query has not failed.
            (Err(AttemptError::Failed(error)), Some(_)) if error.kind.may_be_node_local() => {
                self.abandon_query(query_id, error);
            }
            (result, Some(driver)) => driver.handle_result_saved(&mut self.context, result),
            (_, None) => {}
        }
    }

    fn handle_message(&mut self, from: NodeId, Message { subject, load }: Message) {
        self.context.loads.record_load(self.context.now, from, load);
        let is_available = self.is_available();
        let context = &mut self.context;
        let (query_id, body) = match subject {
            Subject::Query(query_id, body) => (query_id, body),
            Subject::Health(message) => return self.prober.handle_message(context, from, message),
        };
        match body {
            Body::ToWorker(message) => {
                self.prober.mark_active(context);
                if let ToWorker::Offer(label, Offer { kind: OfferKind::Preferred, .. })
                | ToWorker::Grant(label, _) = &message
                    && label.priority.class == WorkloadClass::Dashboard
                {
                    context.peers.record_driver(from, context.now);
                    if is_available {
                        self.warmer.handle_offer(context, from, query_id);
                    }
                }
                self.worker.handle_message(context, from, query_id, message);
            }
            Body::ToDriver(message) => match self.drivers.get_mut(&query_id) {
                Some(driver) => {
                    // A long pause may have released the query, and nothing would then free an
                    // output that comes with a report.
                    if let ToDriver::Report { has_standing_claim, .. } = message {
                        let label = driver.create_label(context.node_id);
                        self.worker.retain_query(context, query_id, label, context.node_id);
                        if has_standing_claim {
                            context.peers.add_standing_claim(from);
                        }
                    }
                    driver.handle_message(context, from, message);
                }
                None => self.reply_without_driver(from, query_id, message),
            },
            Body::ToWatcher(message) => self.handle_watcher_message(from, query_id, message),
            Body::WarmUp(warm_up) => self.warmer.start_warm_up(context, query_id, warm_up),
            Body::Finished(report) => {
                report.inspect(|report| context.costs.record_report(report));
                self.handle_finished_hint(query_id);
            }
        }
    }

    fn reply_without_driver(&mut self, from: NodeId, query_id: QueryId, message: ToDriver) {
        let reply: Body = match message {
            ToDriver::Renew(renewals) => {
                ToWorker::Revoke(renewals.iter().map(|renewal| renewal.attempt_id).collect()).into()
            }
            ToDriver::Ping => {
                let is_driving = self.pending_accepts.contains_key(&query_id)
                    || self.watchers.get(&query_id).is_some_and(Watcher::is_taking_over);
                ToWatcher::Pong { is_driving }.into()
            }
            ToDriver::Claim(_)
            | ToDriver::Decline
            | ToDriver::Defer(_)
            | ToDriver::RequestWarmUp
            | ToDriver::Report { .. } => {
                return;
            }
        };
        self.context.send(from, query_id, reply);
    }

    fn handle_watcher_message(&mut self, from: NodeId, query_id: QueryId, message: ToWatcher) {
        if self.drivers.contains_key(&query_id) {
            return;
        }
        let context = &mut self.context;
        let watcher = match (self.watchers.entry(query_id), message) {
            (Entry::Occupied(entry), _) => entry.into_mut(),
            (Entry::Vacant(_), ToWatcher::Pong { .. }) => return,
            (Entry::Vacant(_), _) if self.is_draining => return,
            (Entry::Vacant(entry), ToWatcher::Orphaned) => {
                entry.insert(Watcher::discover(context, query_id))
            }
            (Entry::Vacant(entry), ToWatcher::StandBy { .. } | ToWatcher::HandOff) => {
                entry.insert(Watcher::follow(context, query_id, from))
            }
        };
        watcher.handle_message(context, from, message);
    }

    /// Reacts to word that a manifest exists. Clients are told only what the ledger then shows.
    fn handle_finished_hint(&mut self, query_id: QueryId) {
        let needs_manifest = self.drivers.contains_key(&query_id)
            || self.watchers.get(&query_id).is_some_and(|watcher| watcher.requested_at.is_some());
        if needs_manifest {
            self.context.look_up_query(query_id);
        } else {
            self.watchers.remove(&query_id);
            self.escalations.remove_query(query_id);
            self.worker.release_query(&mut self.context, query_id);
        }
    }

    fn handle_ledger_response(&mut self, response: Response) {
        self.is_store_unreachable =
            response.is_store_failure().unwrap_or(self.is_store_unreachable);
        match response {
            Response::Accepted(submission, result) => self.handle_accept_ended(submission, result),
            Response::LookedUp(query_id, started_at, Ok(Lookup::Unknown)) => {
                self.handle_unknown_query(query_id, started_at)
            }
            Response::LookedUp(query_id, _, Ok(lookup)) => self.handle_lookup(query_id, lookup),
            Response::TookOver(query_id, Ok(Takeover::Won(mut inheritance))) => {
                if !inheritance.query.is_released {
                    inheritance.query.time_since_loss.get_or_insert_default();
                }
                self.escalations.record_deadline(self.context.now, &inheritance.query);
                let is_draining = self.is_draining;
                self.install_driver(query_id, |context| {
                    let mut driver = Driver::resume(context, *inheritance);
                    if is_draining {
                        driver.hand_off(context);
                    }
                    driver
                });
            }
            Response::TookOver(query_id, Ok(Takeover::Lost(epoch))) => {
                if let Some(watcher) = self.watchers.get_mut(&query_id) {
                    watcher.follow_successor(&self.context, epoch.driver);
                }
            }
            Response::TookOver(query_id, Ok(Takeover::Deferred(query))) => {
                if let Some(watcher) = self.watchers.get_mut(&query_id) {
                    watcher.defer_takeover(&mut self.context, *query);
                }
            }
            Response::Checkpointed(query_id, result) => {
                self.handle_checkpoint_ended(query_id, result)
            }
            Response::Replaced(query_id) => self.handle_replacement(query_id),
            Response::Committed(_, Ok(manifest)) => self.finish_query(manifest, true),
            Response::LookedUp(query_id, _, Err(error)) => match self.drivers.get_mut(&query_id) {
                // A driver that stopped could not release the query, and would count as lost.
                Some(driver) if error.kind.may_be_node_local() => {
                    driver.retry_lookup(&self.context)
                }
                _ => self.abandon_query(query_id, error),
            },
            Response::TookOver(query_id, Err(error)) => self.abandon_query(query_id, error),
            Response::Committed(query_id, Err(error)) => {
                if let Some(driver) = self.drivers.get(&query_id) {
                    let profile = driver.create_profile(self.context.now);
                    self.context.emit(Action::RecordUnconfirmedCommit(query_id, profile));
                }
                self.stop_driver(query_id, &error);
                self.abandon_query(query_id, error)
            }
            Response::CommittedShared(manifests, result) => {
                self.handle_shared_commit(manifests, result)
            }
            // The sweep finds whatever a failed clean-up leaves.
            Response::CleanedUp(_) => {}
            Response::Probed(latency) => {
                self.prober.handle_store_latency(self.context.now, latency)
            }
            Response::Swept(scope, orphans) => {
                self.sweepers[scope as usize]
                    .handle_orphans(&mut self.context, orphans.unwrap_or_default());
            }
        }
    }

    fn handle_accept_ended(&mut self, submission: Submission, result: Result<Option<Lookup>>) {
        let query_id = submission.header.query_id;
        let is_keyed = submission.accept_rule == AcceptRule::Keyed;
        if let Some(clean_up) = self.pending_accepts.remove(&query_id).flatten() {
            self.context.call_ledger(clean_up);
            if !is_keyed {
                return;
            }
        }
        let (header, driver) = match result {
            Ok(None) => {
                let header = Arc::clone(&submission.header);
                if is_keyed {
                    self.start_driver(submission, false);
                }
                if let Some(driver) = self.drivers.get_mut(&query_id) {
                    driver.record_accept(&mut self.context);
                }
                (header, self.context.node_id)
            }
            Ok(Some(Lookup::Running(query))) => (query.header, query.epoch.driver),
            Ok(Some(lookup)) => return self.handle_lookup(query_id, lookup),
            Err(error) => return self.abandon_query(query_id, error),
        };
        self.context.emit(Action::Notify(query_id, Ok(Progress::Accepted { header, driver })));
    }

    fn handle_lookup(&mut self, query_id: QueryId, lookup: Lookup) {
        match lookup {
            Lookup::Finished(manifest) => self.finish_query(manifest, false),
            Lookup::Running(query) => {
                self.escalations.record_deadline(self.context.now, &query);
                if let Some(driver) = self.drivers.get_mut(&query_id) {
                    driver.apply_loss_limits(&mut self.context, &query);
                } else if let Some(watcher) = self.watchers.get_mut(&query_id) {
                    watcher.handle_running(&mut self.context, query, &self.engine_version);
                }
            }
            Lookup::Unknown => self.abandon_query(query_id, report_unknown_query(query_id)),
        }
    }

    /// A lookup may miss an accept record that is still being written, so its "unknown" holds only
    /// for a record that was durable, or a client that was here, when it began.
    fn handle_unknown_query(&mut self, query_id: QueryId, started_at: Instant) {
        let durable_since = self.drivers.get(&query_id).and_then(|driver| driver.durable_since);
        if durable_since.is_some_and(|time| time <= started_at) {
            return self.abandon_query(query_id, report_unknown_query(query_id));
        }
        let Some(watcher) = self.watchers.get_mut(&query_id) else { return };
        let has_later_client = watcher.requested_at.is_some_and(|time| time > started_at);
        if has_later_client
            || self.pending_accepts.contains_key(&query_id)
            || self.trials.is_on_probation(query_id)
        {
            watcher.restart_lookup(&mut self.context);
        } else {
            self.abandon_query(query_id, report_unknown_query(query_id));
        }
    }

    fn handle_checkpoint_ended(&mut self, query_id: QueryId, result: Result<bool>) {
        let Some(driver) = self.drivers.get_mut(&query_id) else { return };
        driver.handle_checkpoint_ended(&self.context, result.is_ok());
        match result {
            // The query may have begun after the drain did, or the drain may have found no standby.
            Ok(false) if self.is_draining => driver.hand_off(&mut self.context),
            Ok(false) => {}
            Ok(true) => self.handle_finished_hint(query_id),
            Err(_) => driver.hand_off(&mut self.context),
        }
    }

    /// Leaves a query to a later driver, and watches that one for the clients that wait here.
    fn handle_replacement(&mut self, query_id: QueryId) {
        let Some(driver) = self.drivers.get_mut(&query_id) else { return };
        driver.handle_checkpoint_ended(&self.context, true);
        if driver.stop_if_running(&mut self.context) {
            self.drivers.remove(&query_id);
            self.watch_for_manifest(query_id);
        }
    }

    /// Ends this node's part in a query that has a durable manifest.
    fn finish_query(&mut self, manifest: Arc<Manifest>, is_own_commit: bool) {
        let query_id = manifest.header.query_id;
        self.short_path.remove_query(query_id);
        let driver = self.drivers.remove(&query_id);
        let watcher = self.watchers.remove(&query_id);
        self.escalations.remove_query(query_id);
        let has_no_driver = is_own_commit
            && match manifest.outcome {
                Outcome::Succeeded(_) => false,
                // A watcher commits the failure of a query that no node may drive.
                Outcome::Failed(_) => true,
                Outcome::Cancelled(_) => {
                    let peers = &self.context.peers;
                    manifest.header.engine_version == self.engine_version
                        && (!peers.is_member(manifest.driver)
                            || peers.is_unreachable(manifest.driver))
                }
            };
        let profile = driver.as_ref().map(|driver| self.create_profile(driver, self.context.now));
        if let Some(profile) = profile.or_else(|| has_no_driver.then(QueryProfile::default)) {
            self.context.emit(Action::RecordProfile(Arc::clone(&manifest), profile));
        }
        self.context.emit(Action::Notify(query_id, Ok(Progress::Finished(Arc::clone(&manifest)))));

        let has_succeeded = matches!(manifest.outcome, Outcome::Succeeded(_));
        let drivers = [manifest.driver, manifest.header.accepted_by];
        let other_nodes = drivers.into_iter().filter(|_| is_own_commit);
        self.release_participants(query_id, driver.as_ref(), has_succeeded, other_nodes);

        // A watcher without clients reads the manifest only if the driver may not have cleaned up.
        let is_reader = watcher.is_none_or(|watcher| watcher.requested_at.is_some());
        if is_own_commit || driver.is_some() || !is_reader {
            let has_progress = driver.is_none_or(|driver| driver.has_progress_records());
            let clean_up = Request::CleanUp { query_id, has_progress };
            match self.pending_accepts.get_mut(&query_id) {
                Some(deferred) => *deferred = Some(clean_up),
                None => self.context.call_ledger(clean_up),
            }
        }
    }

    /// Tells the nodes that `driver` has used, and `other_nodes`, that the query has ended.
    fn release_participants(
        &mut self,
        query_id: QueryId,
        driver: Option<&Driver>,
        has_succeeded: bool,
        other_nodes: impl IntoIterator<Item = NodeId>,
    ) {
        let mut participants: BTreeSet<_> =
            driver.into_iter().flat_map(Driver::list_participants).chain(other_nodes).collect();
        participants.remove(&self.context.node_id);
        let successful_driver = driver.filter(|_| has_succeeded);
        let report = successful_driver.and_then(Driver::create_cost_report);
        let report = report.inspect(|report| self.context.costs.record_report(report));
        for node_id in participants {
            self.context.send(node_id, query_id, Body::Finished(report.clone()));
        }
        self.worker.release_query(&mut self.context, query_id);
        if let Some(driver) = successful_driver {
            driver.send_warm_ups(&mut self.context);
        }
    }

    /// Ends this node's part in a query whose outcome it cannot learn. If the query is in the
    /// ledger, the standby or a sweep gives it another driver.
    fn abandon_query(&mut self, query_id: QueryId, error: Error) {
        self.discard_provisional_query(query_id);
        self.watchers.remove(&query_id);
        // A commit in progress may be applied, and only its driver can record that outcome.
        if !self.drivers.get(&query_id).is_some_and(Driver::is_committing) {
            self.stop_driver(query_id, &error);
        }
        self.context.emit(Action::Notify(query_id, Err(error)));
    }

    fn stop_driver(&mut self, query_id: QueryId, error: &Error) {
        if let Some(mut driver) = self.drivers.remove(&query_id) {
            tracing::warn!(%query_id, %error, "stopped driving a query");
            driver.hand_off(&mut self.context);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_peer, get_start_time};
    use crate::{LedgerRequest, LedgerResponse};

    #[test]
    fn survivor_of_a_mass_failure_sweeps_before_gossip_has_removed_the_dead() {
        for local_id in 0..20 {
            let start = get_start_time();
            let mut scheduler =
                Scheduler::new(create_peer(local_id), String::new(), Default::default(), start);
            let mut has_swept = false;
            // Gossip removes one member a second.
            for seconds in 0..15 {
                let now = start + Duration::from_secs(seconds);
                let members = (0..400 - seconds).map(create_peer).collect();
                scheduler.handle_event(now, Event::MembersChanged(members));
                scheduler.handle_event(now, Event::Timeout);
                while let Some(action) = scheduler.poll_action() {
                    has_swept |= matches!(
                        action,
                        Action::CallLedger(LedgerRequest(Request::Sweep {
                            scope: SweepScope::Complete,
                            ..
                        }))
                    );
                }
            }
            assert!(has_swept, "node {local_id} did not sweep");
        }
    }

    #[test]
    fn client_is_not_answered_by_a_lookup_that_began_before_it_arrived() {
        let (start, query_id) = (get_start_time(), QueryId(1));
        let later = start + Duration::from_millis(1);
        let mut scheduler =
            Scheduler::new(create_peer(1), String::new(), Default::default(), start);
        let mut apply_event = |now, event| {
            scheduler.handle_event(now, event);
            std::iter::from_fn(|| scheduler.poll_action()).collect::<Vec<_>>()
        };
        let report_unknown = |started_at| {
            let response = Response::LookedUp(query_id, started_at, Ok(Lookup::Unknown));
            Event::LedgerResponded(LedgerResponse(response))
        };

        let message = Message {
            subject: Subject::Query(query_id, ToWatcher::HandOff.into()),
            load: Default::default(),
        };
        apply_event(start, Event::MessageReceived { from: NodeId(2), message });
        apply_event(later, Event::OutcomeRequested(query_id));

        let actions = apply_event(later, report_unknown(start));
        assert!(matches!(actions[..], [Action::CallLedger(LedgerRequest(Request::LookUp(..)))]));
        let actions = apply_event(later, report_unknown(later));
        assert!(matches!(actions[..], [Action::Notify(_, Err(_))]));
    }
}
