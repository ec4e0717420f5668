//! The life of a query on the node that drives it: run, checkpoint, save, commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{AttemptError, Error, NodeId, QueryId, QueryProfile, WorkloadClass};
use shoal_ledger::{
    Epoch, Manifest, Outcome, QueryHeader, RELEASE_PERIOD, RunningQuery, SavedResult,
};

use crate::admission::Usage;
use crate::context::Context;
use crate::costs::CostReport;
use crate::deadline::{check_takeover_deadline, estimate_slow_commit, report_statement_timeout};
use crate::dispatcher::{Dispatcher, QUARANTINE_CRASH_COUNT, check_attributed_crashes};
use crate::durable::{Inheritance, Request};
use crate::message::{QueryLabel, ToDriver, ToWatcher, ToWorker};
use crate::{Action, Submission};

/// Most dashboard queries end before their first checkpoint.
const FIRST_CHECKPOINT_DELAY: Duration = Duration::from_secs(1);
/// A node that has written a crash marker may be dead before this one learns of it.
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Checkpoints are also the driver's heartbeat in the ledger, so they never stop.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(3);
/// A checkpoint that takes this long has met an outage of the store.
const MIN_OUTAGE: Duration = Duration::from_secs(1);
/// A driver that has written nothing for this long is presumed dead.
pub(crate) const STALE_DRIVER_SILENCE: Duration = Duration::from_secs(8);
/// A driver that has written nothing for this long has missed a checkpoint.
pub(crate) const OVERDUE_DRIVER_SILENCE: Duration = Duration::from_secs(4);

pub(crate) struct Driver {
    /// Since when the accept record is known to exist.
    pub(crate) durable_since: Option<Instant>,
    header: Arc<QueryHeader>,
    epoch: Epoch,
    dispatcher: Dispatcher,
    phase: Phase,
    /// Whether the query may still take the [short path](crate::short_path). It then has no record in
    /// the ledger and no standby.
    is_provisional: bool,
    /// The outcome of a provisional query.
    held_outcome: Option<Outcome>,
    awaits_trial: bool,
    /// Set if a [trial](crate::trials) ran in this driver's stead.
    trial_profile: Option<QueryProfile>,
    /// The standby and the other nodes that watch this driver.
    watchers: BTreeSet<NodeId>,
    checkpoint_interval: Duration,
    /// `None` while a checkpoint is being written.
    next_checkpoint_at: Option<Instant>,
    /// The start of the latest checkpoint.
    checkpoint_started_at: Option<Instant>,
    predecessor_release: PredecessorRelease,
    has_handed_off: bool,
    /// Whether this driver has handed off, been paused or been cut off. It then stops once it finds
    /// a successor. Any other driver continues, because the successor may be the node at fault.
    is_replaceable: bool,
    /// Whether it has been paused for long or cut off from the store. If not, it was never lost, however
    /// long it has worked beside a successor.
    was_interrupted: bool,
    /// Whether the process was paused during the checkpoint that is being written.
    is_checkpoint_outdated: bool,
    has_result_files: bool,
    statement_deadline: Option<Instant>,
    /// When to check the limits on losses. `None` before any loss, and while the ledger is asked.
    next_lookup_at: Option<Instant>,
}

/// Whether the store has worked for the [`RELEASE_PERIOD`] of the previous driver.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PredecessorRelease {
    /// That period ends at this time, and no checkpoint has followed it yet.
    Due(Instant),
    /// A checkpoint has met an outage, which the next one records in the ledger.
    Delayed,
    Settled,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It waits for the outcome of an identical query or of its trial, and offers no task.
    Following,
    Running,
    Saving,
    Committing,
}

impl Driver {
    /// Starts a query that this node accepted. If it `has_trial`, it waits for [`Self::adopt_trial`].
    pub(crate) fn start(
        context: &mut Context,
        submission: Submission,
        is_provisional: bool,
        has_trial: bool,
    ) -> Self {
        let Submission { header, graph, planning_time, .. } = submission;
        let class = header.priority.class.get_name();
        metrics::counter!("shoal_queries_driven_total", "class" => class)
            .increment((!has_trial).into());
        let dispatcher = Dispatcher::new(context, &header, graph);
        let mut driver =
            Self::new(context, header, Epoch::create_first(context.node_id), dispatcher);
        driver.is_provisional = is_provisional;
        driver.set_statement_deadline(context, planning_time);
        if has_trial {
            (driver.phase, driver.awaits_trial) = (Phase::Following, true);
            driver.appoint_standby(context);
        }
        driver.begin_driving(context);
        driver
    }

    pub(crate) fn awaits_trial(&self) -> bool {
        self.awaits_trial
    }

    /// Commits the outcome of this query's [trial](crate::trials), or else runs the graph.
    pub(crate) fn adopt_trial(&mut self, context: &mut Context, mut trial: Option<Self>) {
        let outcome = trial.as_mut().and_then(|it| it.held_outcome.take());
        let outcome = outcome
            .filter(|it| !matches!(it, Outcome::Succeeded(result) if !result.files.is_empty()));
        self.awaits_trial = false;
        self.trial_profile = outcome.as_ref().and(trial).map(|it| it.create_profile(context.now));
        self.handle_shared_outcome(context, outcome);
    }

    /// Continues a query that another node accepted, with the outputs that survive.
    pub(crate) fn resume(context: &mut Context, inheritance: Inheritance) -> Self {
        let Inheritance { query, epoch, graph, checkpoint } = inheritance;
        let header = Arc::clone(&query.header);
        tracing::info!(query_id = %header.query_id, epoch = epoch.number, "took over a query");
        metrics::counter!("shoal_takeovers_total").increment(1);
        context.emit(Action::RecordTakeover(header.query_id, query.epoch.driver));
        context.peers.exclude(query.epoch.driver, context.now);

        let mut dispatcher = Dispatcher::new(context, &header, graph);
        if let Some(checkpoint) = checkpoint {
            dispatcher.restore_checkpoint(context, checkpoint, query.epoch.driver);
        }
        if epoch.crash_count >= QUARANTINE_CRASH_COUNT {
            dispatcher.quarantine_query(context.node_id);
        }
        let mut driver = Self::new(context, header, epoch, dispatcher);
        driver.watchers.insert(query.epoch.driver);
        if query.time_since_loss.is_some() {
            driver.predecessor_release = PredecessorRelease::Due(context.now + RELEASE_PERIOD);
        }
        driver.set_statement_deadline(context, query.age);
        driver.apply_loss_limits(context, &query);
        driver.begin_driving(context);
        driver
    }

    fn new(
        context: &Context,
        header: Arc<QueryHeader>,
        epoch: Epoch,
        dispatcher: Dispatcher,
    ) -> Self {
        Self {
            durable_since: (epoch.number > 0).then_some(context.now),
            header,
            epoch,
            dispatcher,
            phase: Phase::Running,
            is_provisional: false,
            held_outcome: None,
            awaits_trial: false,
            trial_profile: None,
            watchers: BTreeSet::new(),
            checkpoint_interval: FIRST_CHECKPOINT_DELAY,
            next_checkpoint_at: Some(context.now + FIRST_CHECKPOINT_DELAY),
            checkpoint_started_at: None,
            predecessor_release: PredecessorRelease::Settled,
            has_handed_off: false,
            is_replaceable: false,
            was_interrupted: false,
            is_checkpoint_outdated: false,
            has_result_files: false,
            statement_deadline: None,
            next_lookup_at: None,
        }
    }

    fn begin_driving(&mut self, context: &mut Context) {
        if self.phase != Phase::Running {
            return;
        }
        // A follower whose checkpoint has outputs has begun to run.
        if let Some(key) = self.header.followed_key.map(u128::from_be_bytes)
            && self.dispatcher.list_workers().next().is_none()
        {
            self.phase = Phase::Following;
            let graph = Arc::clone(self.dispatcher.get_table().get_graph());
            context.emit(Action::AwaitSharedOutcome(self.get_query_id(), key, graph));
        } else {
            self.dispatcher.start(context);
        }
        self.appoint_standby(context);
        self.advance(context);
    }

    pub(crate) fn handle_shared_outcome(
        &mut self,
        context: &mut Context,
        outcome: Option<Outcome>,
    ) {
        match outcome {
            _ if self.phase != Phase::Following => {}
            Some(outcome) => self.commit(context, outcome),
            None => {
                self.phase = Phase::Running;
                self.dispatcher.start(context);
                self.advance(context);
            }
        }
    }

    fn set_statement_deadline(&mut self, context: &Context, age: Duration) {
        let timeout = self.header.statement_timeout;
        self.statement_deadline =
            timeout.and_then(|timeout| context.now.checked_add(timeout.saturating_sub(age)));
    }

    /// Derives the takeover deadline from the ledger, and fails the query if it has passed or if
    /// the query has crashed too many nodes.
    pub(crate) fn apply_loss_limits(&mut self, context: &mut Context, query: &RunningQuery) {
        match check_attributed_crashes(&context.peers, query).and(check_takeover_deadline(query)) {
            Ok(remaining) => {
                let recheck = (query.endangered_nodes.len() > 1).then_some(MARKER_CHECK_INTERVAL);
                let delay = remaining.into_iter().chain(recheck).min();
                self.next_lookup_at = delay.and_then(|it| context.now.checked_add(it));
            }
            Err(error) => self.fail(context, error),
        }
    }

    pub(crate) fn retry_lookup(&mut self, context: &Context) {
        self.next_lookup_at = Some(context.now + LOOKUP_RETRY_DELAY);
    }

    fn get_query_id(&self) -> QueryId {
        self.header.query_id
    }

    pub(crate) fn get_header(&self) -> &Arc<QueryHeader> {
        &self.header
    }

    pub(crate) fn create_profile(&self, now: Instant) -> QueryProfile {
        (self.trial_profile.clone())
            .unwrap_or_else(|| self.dispatcher.get_table().create_profile(now, self.epoch.number))
    }

    pub(crate) fn is_first(&self) -> bool {
        self.epoch.number == 0
    }

    /// Returns whether a write of its manifest is in flight.
    pub(crate) fn is_committing(&self) -> bool {
        self.phase == Phase::Committing && !self.is_provisional
    }

    pub(crate) fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Returns whether a provisional query has written nothing, and needs no standby yet.
    pub(crate) fn is_refusable(&self) -> bool {
        self.phase == Phase::Running
            && !self.has_handed_off
            && !self.dispatcher.has_started_result()
    }

    /// See [`Dispatcher::measure_usage`].
    pub(crate) fn measure_usage(&mut self, context: &mut Context) -> Usage {
        self.dispatcher.measure_usage(context)
    }

    pub(crate) fn get_held_outcome(&self) -> Option<&Outcome> {
        self.held_outcome.as_ref()
    }

    /// Returns the manifest of the held outcome.
    pub(crate) fn take_manifest(&mut self, context: &Context) -> Option<Manifest> {
        let outcome = self.held_outcome.take()?;
        Some(Manifest { header: (*self.header).clone(), driver: context.node_id, outcome })
    }

    /// Notes that the accept record is durable. Before that, no standby could take the query over.
    pub(crate) fn record_accept(&mut self, context: &mut Context) {
        self.durable_since.get_or_insert(context.now);
        if self.has_handed_off {
            self.hand_off(context);
        }
    }

    /// Call it when the write of the accept record starts.
    pub(crate) fn end_provisional_period(&mut self, context: &mut Context) {
        self.is_provisional = false;
        self.appoint_standby(context);
        self.commit_held_outcome(context);
    }

    /// Returns whether the query has epoch or checkpoint records.
    pub(crate) fn has_progress_records(&self) -> bool {
        self.checkpoint_started_at.is_some() || self.epoch.number > 0
    }

    /// Returns the nodes that hold state for the query.
    pub(crate) fn list_participants(&self) -> impl Iterator<Item = NodeId> {
        self.dispatcher.list_workers().chain(self.watchers.iter().copied())
    }

    pub(crate) fn create_label(&self, worker: NodeId) -> QueryLabel {
        self.dispatcher.create_label(worker)
    }

    /// Returns `None` after a takeover and for a follower, which may have seen only a part of the work.
    pub(crate) fn create_cost_report(&self) -> Option<CostReport> {
        (self.is_first() && self.header.followed_key.is_none() && self.trial_profile.is_none())
            .then(|| self.dispatcher.create_cost_report(self.has_result_files))
    }

    /// See [`Dispatcher::send_warm_ups`].
    pub(crate) fn send_warm_ups(&self, context: &mut Context) {
        if self.header.followed_key.is_none() && self.trial_profile.is_none() {
            self.dispatcher.send_warm_ups(context);
        }
    }

    /// Asks the standby to take over. This driver continues until its next checkpoint.
    pub(crate) fn hand_off(&mut self, context: &mut Context) {
        (self.is_replaceable, self.has_handed_off) = (true, true);
        self.message_standby(context, ToWatcher::HandOff);
    }

    /// Revokes all leases and returns true, unless only the result remains to be saved.
    pub(crate) fn stop_if_running(&mut self, context: &mut Context) -> bool {
        let is_running = matches!(self.phase, Phase::Following | Phase::Running);
        if is_running {
            self.dispatcher.close(context);
            if self.header.followed_key.is_some() {
                context.emit(Action::StopFollowing(self.get_query_id()));
            }
        }
        is_running
    }

    fn appoint_standby(&mut self, context: &mut Context) {
        self.message_standby(context, ToWatcher::StandBy { is_successor: !self.is_first() });
    }

    fn message_standby(&mut self, context: &mut Context, message: ToWatcher) {
        let query_id = self.get_query_id();
        if !self.is_provisional
            && let Some(standby) =
                context.peers.find_substitute(self.header.priority.class, query_id.0 as u64)
        {
            self.watchers.insert(standby);
            context.send(standby, query_id, message);
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: ToDriver,
    ) {
        self.dispatcher.mark_heard(from);
        match message {
            ToDriver::Claim(claim) => {
                context.peers.set_warm(from, claim.is_warm);
                self.dispatcher.handle_claim(context, from, claim);
            }
            ToDriver::Decline => self.dispatcher.handle_decline(context, from),
            ToDriver::Defer(wait) => self.dispatcher.handle_deferral(context, from, wait),
            ToDriver::Renew(renewals) => self.dispatcher.handle_renewals(context, from, renewals),
            ToDriver::Report { attempt_id, result, .. } => {
                self.dispatcher.handle_report(context, attempt_id, result)
            }
            ToDriver::RequestWarmUp => self.dispatcher.handle_warm_up_request(from),
            ToDriver::Ping => {
                self.watchers.insert(from);
                context.send(from, self.get_query_id(), ToWatcher::Pong { is_driving: true });
            }
        }
        self.advance(context);
    }

    pub(crate) fn handle_node_lost(&mut self, context: &mut Context, node_id: NodeId) {
        if self.dispatcher.handle_node_lost(context, node_id) {
            // The node may have left a crash marker.
            self.next_lookup_at = Some(context.now);
        }
        let lost_count =
            self.dispatcher.list_workers().filter(|&id| !context.peers.is_eligible(id)).count();
        self.is_replaceable |= 2 * lost_count >= self.dispatcher.list_workers().count();
        if self.watchers.remove(&node_id) {
            self.appoint_standby(context);
        }
        self.advance(context);
    }

    pub(crate) fn handle_local_pause(&mut self, context: &Context, duration: Duration) {
        self.is_replaceable = true;
        self.was_interrupted |= duration >= RELEASE_PERIOD;
        self.is_checkpoint_outdated = self.next_checkpoint_at.is_none();
        self.next_checkpoint_at = self.next_checkpoint_at.min(Some(context.now));
        self.dispatcher.handle_local_pause(context.now);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        if self.phase == Phase::Committing {
            return None;
        }
        let deadlines = [self.next_checkpoint_at, self.statement_deadline, self.next_lookup_at];
        let tick = self.dispatcher.poll_timeout().filter(|_| self.phase != Phase::Following);
        deadlines.into_iter().chain([tick]).flatten().min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        if self.poll_timeout().is_none_or(|due| due > now) {
            return;
        }
        if self.statement_deadline.is_some_and(|due| due <= now) {
            return self.fail(context, report_statement_timeout(&self.header));
        }
        if self.next_lookup_at.take_if(|due| *due <= now).is_some() {
            context.look_up_query(self.get_query_id());
        }
        if self.next_checkpoint_at.take_if(|due| *due <= now).is_some() {
            self.write_checkpoint(context);
        }
        if self.phase != Phase::Following {
            self.dispatcher.handle_timeout(context);
            // The admission of later queries depends on what an accepted one turns out to cost.
            if self.durable_since.is_some()
                && self.header.priority.class == WorkloadClass::Dashboard
            {
                self.measure_usage(context);
            }
        }
        self.advance(context);
    }

    fn write_checkpoint(&mut self, context: &mut Context) {
        let query_id = self.get_query_id();
        if self.is_provisional {
            self.next_checkpoint_at = Some(context.now + FIRST_CHECKPOINT_DELAY);
        } else {
            self.checkpoint_started_at = Some(context.now);
            context.call_ledger(Request::Checkpoint {
                query_id,
                epoch_number: self.epoch.number,
                is_replaceable: self.is_replaceable,
                was_interrupted: self.was_interrupted,
                reports_outage: self.predecessor_release == PredecessorRelease::Delayed,
                checkpoint: self.dispatcher.get_table().create_checkpoint(),
            });
        }
        for worker in self.dispatcher.list_workers() {
            context.send(worker, query_id, ToWorker::Retain(self.dispatcher.create_label(worker)));
        }
        self.appoint_standby(context);
    }

    pub(crate) fn handle_checkpoint_ended(&mut self, context: &Context, has_succeeded: bool) {
        self.was_interrupted |= !has_succeeded;
        self.checkpoint_interval = MAX_CHECKPOINT_INTERVAL.min(2 * self.checkpoint_interval);
        // A successor may have taken over during the pause, and the release must not wait.
        let is_due = std::mem::take(&mut self.is_checkpoint_outdated);
        // Nor does the time of such a checkpoint show the store's latency.
        let latency = self.checkpoint_started_at.filter(|_| !is_due).map(|it| context.now - it);
        let latency = latency.unwrap_or_default();
        let has_met_outage = !has_succeeded || latency >= MIN_OUTAGE;
        self.predecessor_release = match self.predecessor_release {
            PredecessorRelease::Due(_) if has_met_outage => PredecessorRelease::Delayed,
            PredecessorRelease::Due(end) if context.now >= end => PredecessorRelease::Settled,
            PredecessorRelease::Delayed if !has_met_outage => {
                PredecessorRelease::Due(context.now + RELEASE_PERIOD)
            }
            // A store that is always slow must not prolong the period for ever.
            PredecessorRelease::Delayed if has_succeeded => PredecessorRelease::Settled,
            unchanged => unchanged,
        };
        let is_due =
            is_due || has_succeeded && self.predecessor_release == PredecessorRelease::Delayed;
        let delay = if is_due { Duration::ZERO } else { self.checkpoint_interval };
        self.next_checkpoint_at = Some(context.now + delay);
        // The last lookup may have set the takeover deadline for a faster ledger.
        if let Some(commit_time) = estimate_slow_commit(latency)
            && let Some(due) = &mut self.next_lookup_at
            && *due < context.now + delay + commit_time
        {
            *due = context.now;
        }
    }

    pub(crate) fn handle_result_saved(
        &mut self,
        context: &mut Context,
        result: Result<SavedResult, AttemptError>,
    ) {
        match result {
            Ok(result) => {
                self.has_result_files = !result.files.is_empty();
                self.commit(context, Outcome::Succeeded(result))
            }
            Err(AttemptError::Failed(error)) => self.fail(context, error),
            Err(AttemptError::InputsLost(locations)) if self.phase == Phase::Saving => {
                self.phase = Phase::Running;
                self.dispatcher.handle_inputs_lost(context, context.node_id, &locations);
                self.advance(context);
            }
            Err(AttemptError::InputsLost(_)) => {}
        }
    }

    /// Moves to the next phase if the lease table has failed or finished.
    fn advance(&mut self, context: &mut Context) {
        if self.phase != Phase::Running {
            return;
        }
        if let Some(error) = self.dispatcher.get_failure() {
            self.fail(context, error.clone());
        } else if let Some(outputs) = self.dispatcher.get_table().find_result_outputs() {
            self.phase = Phase::Saving;
            let schema = self.dispatcher.get_table().get_graph().result_schema.clone();
            let (query_id, header) = (self.get_query_id(), Arc::clone(&self.header));
            context.emit(Action::SaveResult { query_id, header, schema, outputs });
        }
    }

    fn fail(&mut self, context: &mut Context, error: Error) {
        self.commit(context, Outcome::Failed(error));
    }

    fn commit(&mut self, context: &mut Context, outcome: Outcome) {
        if self.phase != Phase::Committing {
            self.phase = Phase::Committing;
            self.dispatcher.close(context);
            self.held_outcome = Some(outcome);
            self.commit_held_outcome(context);
        }
    }

    fn commit_held_outcome(&mut self, context: &mut Context) {
        if !self.is_provisional
            && let Some(manifest) = self.take_manifest(context)
        {
            context.call_ledger(Request::Commit(Box::new(manifest)));
        }
    }
}
