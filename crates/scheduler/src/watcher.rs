//! Follows a query that another node drives, and takes it over if that driver is lost.
//!
//! A takeover is safe at any time: each driver's result is right by itself, and one manifest wins.
//! The rules here only keep needless takeovers rare.

use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, NodeId, QueryId};
use shoal_ledger::{Manifest, Outcome, RunningQuery, TakeoverReason};

use crate::context::Context;
use crate::deadline::{check_deferred_takeover, check_takeover_deadline};
use crate::dispatcher::{MAX_DRIVER_CRASHES, check_attributed_crashes};
use crate::driver::{OVERDUE_DRIVER_SILENCE, STALE_DRIVER_SILENCE};
use crate::durable::Request;
use crate::liveness::SILENCE_TIMEOUT;
use crate::message::{ToDriver, ToWatcher};

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// Most queries that change their driver end within this time, and need no further lookup.
const SUCCESSOR_CHECK_DELAY: Duration = Duration::from_secs(1);
/// Each attempt at a takeover reads the accept record, so a deferred one is not repeated sooner.
const TAKEOVER_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this many silent drivers, unanswered pings no longer justify a takeover by themselves, so
/// that the two sides of a partition do not take a query from each other in turn.
const MAX_FAST_TAKEOVERS: u32 = 2;

pub(crate) struct Watcher {
    query_id: QueryId,
    /// When the latest client began to wait here for the outcome, if any has.
    pub(crate) requested_at: Option<Instant>,
    state: State,
    /// When to check the takeover deadline. A driver that answers pings may be unable to commit.
    deadline_check_at: Option<Instant>,
    /// Whether a lookup has shown a takeover, and so any deadline.
    has_seen_successor: bool,
    foreign_silence: ForeignSilence,
}

#[derive(Clone, Copy)]
enum State {
    Pinging {
        driver: NodeId,
        heard_at: Instant,
        pinged_at: Instant,
    },
    LookingUp {
        suspicion: Option<(NodeId, Cause)>,
    },
    TakingOver,
    /// The watcher is committing a failure, because no node may drive the query again.
    Failing,
}

/// Why a driver may need replacing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// It answers no ping, which may be this node's own fault.
    Silent,
    /// Its process is gone, or it says that it no longer drives the query.
    Gone,
    /// It asked to be replaced.
    HandOff,
}

impl Watcher {
    /// Starts to watch a known driver.
    pub(crate) fn follow(context: &Context, query_id: QueryId, driver: NodeId) -> Self {
        let state = create_pinging_state(context, driver);
        Self {
            query_id,
            requested_at: None,
            state,
            deadline_check_at: None,
            has_seen_successor: false,
            foreign_silence: ForeignSilence::default(),
        }
    }

    /// Starts to watch whichever driver the ledger names.
    pub(crate) fn discover(context: &mut Context, query_id: QueryId) -> Self {
        context.look_up_query(query_id);
        let state = State::LookingUp { suspicion: None };
        Self {
            query_id,
            requested_at: None,
            state,
            deadline_check_at: None,
            has_seen_successor: false,
            foreign_silence: ForeignSilence::default(),
        }
    }

    pub(crate) fn is_taking_over(&self) -> bool {
        matches!(self.state, State::TakingOver)
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        match self.state {
            State::Pinging { pinged_at, .. } => Some(pinged_at + PING_INTERVAL),
            State::LookingUp { .. } | State::TakingOver | State::Failing => None,
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let State::Pinging { driver, heard_at, pinged_at } = &mut self.state else { return };
        if context.now >= *heard_at + SILENCE_TIMEOUT {
            let driver = *driver;
            self.look_up(context, Some((driver, Cause::Silent)));
        } else if self.deadline_check_at.is_some_and(|due| due <= context.now) {
            self.look_up(context, None);
        } else if context.now >= *pinged_at + PING_INTERVAL {
            *pinged_at = context.now;
            context.send(*driver, self.query_id, ToDriver::Ping);
        }
    }

    /// Restarts the ping timeout after a pause of this node, in which it could hear nothing.
    pub(crate) fn handle_local_pause(&mut self, context: &Context) {
        if let State::Pinging { heard_at, .. } = &mut self.state {
            *heard_at = context.now;
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: ToWatcher,
    ) {
        let State::Pinging { driver, heard_at, .. } = &mut self.state else { return };
        match message {
            ToWatcher::StandBy { is_successor: true } if !self.has_seen_successor => {
                self.look_up(context, None)
            }
            ToWatcher::Pong { is_driving: true } if from == *driver => *heard_at = context.now,
            ToWatcher::Pong { is_driving: false } => self.handle_driver_gone(context, from),
            ToWatcher::HandOff => self.look_up(context, Some((from, Cause::HandOff))),
            ToWatcher::Orphaned => self.look_up(context, None),
            ToWatcher::Pong { .. } | ToWatcher::StandBy { .. } => {}
        }
    }

    pub(crate) fn handle_driver_gone(&mut self, context: &mut Context, node_id: NodeId) {
        if matches!(self.state, State::Pinging { driver, .. } if driver == node_id) {
            self.look_up(context, Some((node_id, Cause::Gone)));
        }
    }

    pub(crate) fn restart_lookup(&mut self, context: &mut Context) {
        self.look_up(context, None);
    }

    fn look_up(&mut self, context: &mut Context, suspicion: Option<(NodeId, Cause)>) {
        self.state = State::LookingUp { suspicion };
        context.look_up_query(self.query_id);
    }

    /// Decides what to do about a query that the ledger shows without an outcome.
    pub(crate) fn handle_running(
        &mut self,
        context: &mut Context,
        query: RunningQuery,
        engine_version: &str,
    ) {
        let State::LookingUp { suspicion } = self.state else { return };
        self.has_seen_successor = query.epoch.number > 0;
        let crash_verdict = check_attributed_crashes(&context.peers, &query);
        match crash_verdict.and(check_takeover_deadline(&query)) {
            Ok(remaining) => {
                self.deadline_check_at = remaining.and_then(|it| context.now.checked_add(it));
            }
            Err(error) => return self.fail_query(context, &query, error),
        }
        let driver = query.epoch.driver;
        let cause = match suspicion {
            Some((suspect, cause)) if suspect == driver => Some(cause),
            _ if driver == context.node_id || context.peers.is_unreachable(driver) => {
                Some(Cause::Gone)
            }
            _ => None,
        };
        let is_runnable = query.header.engine_version == engine_version;
        let is_presumed_lost = match cause {
            Some(Cause::Gone) => true,
            // A node that is cut off sees few members, and judges the rest by their checkpoints.
            Some(Cause::Silent) => {
                let silent_count = query.epoch.loss_count - query.epoch.crash_count;
                (context.peers.is_member(driver) && silent_count < MAX_FAST_TAKEOVERS)
                    || query.driver_silence >= OVERDUE_DRIVER_SILENCE
            }
            Some(Cause::HandOff) | None => false,
        };
        let is_stale = query.driver_silence >= STALE_DRIVER_SILENCE;
        let is_lost = match is_runnable {
            true => is_stale || is_presumed_lost,
            false if query.header.statement_timeout.is_some_and(|it| query.age >= it) => is_stale,
            false => self.foreign_silence.record_lookup(context.now, is_stale),
        };
        if context.is_exiting || !is_lost && cause != Some(Cause::HandOff) {
            return self.follow_driver(context, driver);
        }

        let reason = match cause {
            _ if query.is_released => TakeoverReason::HandedOff,
            Some(Cause::HandOff) => TakeoverReason::HandedOff,
            Some(Cause::Silent) | None if context.peers.is_member(driver) => TakeoverReason::Silent,
            Some(Cause::Gone | Cause::Silent) | None => TakeoverReason::Crashed,
        };
        let epoch = query.epoch.create_next(context.node_id, reason);
        if !is_runnable {
            let version = &query.header.engine_version;
            let reason = format!("version {version} planned it, and this is {engine_version}");
            self.fail_query(context, &query, report_unresumable(&reason));
        } else if epoch.crash_count < MAX_DRIVER_CRASHES {
            self.state = State::TakingOver;
            context.call_ledger(Request::TakeOver { query: Box::new(query), epoch });
        } else if query.driver_silence >= STALE_DRIVER_SILENCE {
            self.fail_query(
                context,
                &query,
                report_unresumable(&format!("{} of its drivers have died", epoch.crash_count)),
            );
        } else {
            // The suspicion may be wrong, and one more takeover may crash one more node.
            self.follow_driver(context, driver);
        }
    }

    /// Follows a driver whose takeover the last lookup did not show, nor the deadline that it began.
    pub(crate) fn follow_successor(&mut self, context: &Context, driver: NodeId) {
        self.deadline_check_at.get_or_insert(context.now + SUCCESSOR_CHECK_DELAY);
        self.follow_driver(context, driver);
    }

    /// Fails `query` if one of its timeouts has passed. Otherwise it resumes the pings of the driver
    /// after a delay. If that is lost, they lead to another takeover.
    pub(crate) fn defer_takeover(&mut self, context: &mut Context, mut query: RunningQuery) {
        let remaining = match check_deferred_takeover(&mut query) {
            Ok(remaining) => remaining,
            Err(error) => return self.fail_query(context, &query, error),
        };
        self.deadline_check_at = remaining.and_then(|it| context.now.checked_add(it));
        let delay = TAKEOVER_RETRY_DELAY.min(remaining.unwrap_or(Duration::MAX));
        let (driver, resumed_at) = (query.epoch.driver, context.now + delay);
        self.state = State::Pinging { driver, heard_at: resumed_at, pinged_at: resumed_at };
    }

    fn follow_driver(&mut self, context: &Context, driver: NodeId) {
        self.state = create_pinging_state(context, driver);
    }

    fn fail_query(&mut self, context: &mut Context, query: &RunningQuery, error: Error) {
        self.state = State::Failing;
        context.call_ledger(Request::Commit(Box::new(Manifest {
            header: (*query.header).clone(),
            driver: query.epoch.driver,
            outcome: Outcome::Failed(error),
        })));
    }
}

/// How long a watcher has seen no write by a driver of another version while the store answered.
///
/// Such a driver answers no ping, and its query is failed instead of taken over. So the age of its
/// last write is not enough: that includes outages of the store.
#[derive(Default)]
struct ForeignSilence {
    observed_time: Duration,
    looked_up_at: Option<Instant>,
}

impl ForeignSilence {
    /// Exceeds the timeout of a checkpoint plus the interval to the next.
    const LIMIT: Duration = Duration::from_secs(12);
    /// A longer interval between two lookups may have been an outage.
    const MAX_INTERVAL: Duration = Duration::from_secs(3);

    /// Returns whether the driver is presumed lost.
    fn record_lookup(&mut self, now: Instant, is_stale: bool) -> bool {
        if !is_stale {
            *self = Self::default();
        } else if let Some(previous) = self.looked_up_at.replace(now) {
            self.observed_time += Self::MAX_INTERVAL.min(now - previous);
        }
        self.observed_time >= Self::LIMIT
    }
}

fn report_unresumable(reason: &str) -> Error {
    let message = format!("the query lost its driver and cannot be resumed: {reason}");
    Error::new(ErrorKind::DriverLost, message)
}

fn create_pinging_state(context: &Context, driver: NodeId) -> State {
    State::Pinging { driver, heard_at: context.now, pinged_at: context.now }
}
