//! Keeps the data of the tasks whose secondary replica this node is in its cache, so that it can replace a slow or
//! dead node without a cold read.
//!
//! A *warm-up* repeats the scan tasks of a finished dashboard query that this node is a replica of
//! but ran on another. It has the lowest priority of its class, and its outputs are discarded.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{
    Assignment, AttemptId, Fingerprint, NodeId, Priority, QueryId, StageIndex, TaskIndex,
    WorkloadClass,
};

use crate::context::Context;
use crate::message::{ToDriver, ToProber};
use crate::window::SlidingWindow;
use crate::{Action, Mechanism};

const PRIORITY: Priority =
    Priority { class: WorkloadClass::Dashboard, accepted_at_micros: u64::MAX };
/// In the long run, warm-ups get one part in this many of the node's compute time. That bounds the
/// waste if the cache is too small to keep what they load.
const DUTY_CYCLE_DIVISOR: u32 = 50;
/// The compute time of each thread that may be spent ahead of that share, to fill an empty cache.
const MAX_BURST: Duration = Duration::from_secs(30);
/// A query that fails or loses its driver does not answer a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer load has read the store.
const COLD_LOAD_THRESHOLD: Duration = Duration::from_millis(20);
/// New files, and queries of old ones, make up to this share of the dashboards' input cold.
const MAX_COLD_SCAN_SHARE: f64 = 0.05;
/// A cache counts as short for this long, because the fewer copies that result end its misses.
const SHORT_CACHE_PERIOD: Duration = Duration::from_mins(10);
/// Up to this many offers are skipped before a request, or it would always meet the first panel of
/// a refresh.
const SKIP_CYCLE_LENGTH: u32 = 8;
/// Queries read different columns, so one warm-up without cache misses proves little.
const VERDICT_LENGTH: usize = 12;
/// Warm-ups run without a pause until this many in a row had no misses, to cover rarer columns.
const HISTORY_LENGTH: usize = 32;

/// The tasks of one warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WarmUp {
    pub(crate) fragments: BTreeMap<StageIndex, (Bytes, Fingerprint)>,
    pub(crate) batches: Vec<WarmUpBatch>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WarmUpBatch {
    pub(crate) stage: StageIndex,
    pub(crate) tasks: Vec<TaskIndex>,
    pub(crate) descriptors: Vec<Bytes>,
}

pub(crate) struct Warmer {
    run: Option<Run>,
    requested_query: Option<QueryId>,
    next_request_at: Instant,
    short_until: Instant,
    request_count: u32,
    skipped_offer_count: u32,
    /// When the compute time of past warm-ups will be within the duty cycle.
    budget_restored_at: Instant,
    /// Whether each recent warm-up read the store.
    history: SlidingWindow<bool, HISTORY_LENGTH>,
}

struct Run {
    query_id: QueryId,
    remaining: WarmUp,
    /// The running attempts, and when each started.
    attempts: BTreeMap<AttemptId, Instant>,
    batch_count: usize,
    cold_batch_count: usize,
}

impl Warmer {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            run: None,
            requested_query: None,
            next_request_at: now,
            short_until: now,
            request_count: 0,
            skipped_offer_count: 0,
            budget_restored_at: now,
            history: SlidingWindow::default(),
        }
    }

    /// Asks the driver of a dashboard query for a warm-up, if one is due.
    pub(crate) fn handle_offer(
        &mut self,
        context: &mut Context,
        driver: NodeId,
        query_id: QueryId,
    ) {
        if context.peers.get_member_count() < 2 {
            // It is the primary replica of every task, so it has no secondary cache to fill.
            return metrics::gauge!("shoal_node_warm").set(1);
        }
        if self.run.is_some()
            || context.loads.is_local_cache_short
            || context.now < self.next_request_at
            || !context.options.is_enabled(Mechanism::Warming)
        {
            return;
        }
        self.skipped_offer_count += 1;
        if self.skipped_offer_count < SKIP_CYCLE_LENGTH - self.request_count % SKIP_CYCLE_LENGTH {
            return;
        }
        self.skipped_offer_count = 0;
        self.request_count = self.request_count.wrapping_add(1);
        self.requested_query = Some(query_id);
        self.next_request_at = context.now + REQUEST_TIMEOUT;
        context.send(driver, query_id, ToDriver::RequestWarmUp);
    }

    /// Second copies would evict first ones from a cache that is short. A fast turnover alone may be
    /// due to incremental runs, which fewer copies of the tasks would not relieve.
    pub(crate) fn handle_cache_turnover(&mut self, context: &mut Context, is_fast: bool) {
        let cold_scan_share = context.loads.compute_cold_scan_share();
        if is_fast && cold_scan_share > MAX_COLD_SCAN_SHARE {
            self.short_until = context.now + SHORT_CACHE_PERIOD;
        }
        let is_short = context.now < self.short_until;
        metrics::gauge!("shoal_node_cache_short").set(u8::from(is_short));
        if std::mem::replace(&mut context.loads.is_local_cache_short, is_short) != is_short {
            tracing::info!(is_short, cold_scan_share, "the cache's room for second copies changed");
        }
        if is_short {
            // It will get no warmer, and a cold node would get no tasks.
            context.peers.set_warm(context.node_id, true);
            metrics::gauge!("shoal_node_warm").set(1);
        }
    }

    pub(crate) fn start_warm_up(
        &mut self,
        context: &mut Context,
        query_id: QueryId,
        warm_up: WarmUp,
    ) {
        if self.requested_query.take_if(|requested| *requested == query_id).is_none() {
            return;
        }
        self.next_request_at = context.now;
        let batch_count = warm_up.batches.len();
        if batch_count > 0 {
            let attempts = BTreeMap::new();
            let run =
                Run { query_id, remaining: warm_up, attempts, batch_count, cold_batch_count: 0 };
            self.run.insert(run).start_attempts(context);
        } else if let group = context.peers.get_local_group(WorkloadClass::Dashboard)
            && context.peers.find_small_zone(group).is_some()
            && context.peers.is_warm(context.node_id)
        {
            // It has no secondary replicas, so most replies are empty.
            self.next_request_at += REQUEST_TIMEOUT;
        }
    }

    pub(crate) fn has_attempt(&self, attempt_id: AttemptId) -> bool {
        self.run.as_ref().is_some_and(|run| run.attempts.contains_key(&attempt_id))
    }

    /// Ignores the attempts of the worker, like the next method.
    pub(crate) fn handle_attempt_loaded(&mut self, now: Instant, attempt_id: AttemptId) {
        if let Some(run) = &mut self.run
            && let Some(&started_at) = run.attempts.get(&attempt_id)
        {
            run.cold_batch_count += usize::from(now > started_at + COLD_LOAD_THRESHOLD);
        }
    }

    /// `compute_time` is `None` if the attempt failed.
    pub(crate) fn handle_attempt_finished(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        compute_time: Option<Duration>,
    ) {
        let Some(run) = &mut self.run else { return };
        if run.attempts.remove(&attempt_id).is_none() {
            return;
        }
        context.emit(Action::AbortAttempt(run.query_id, attempt_id));
        if let Some(compute_time) = compute_time {
            let thread_count = context.peers.get_thread_count(context.node_id);
            let period = DUTY_CYCLE_DIVISOR * compute_time / thread_count;
            self.budget_restored_at = self.budget_restored_at.max(context.now) + period;
            // A warm node uses half of its share, so that it regains the budget for a burst.
            self.next_request_at = self.next_request_at.max(context.now) + 2 * period;
        } else {
            run.remaining.batches.clear();
            run.cold_batch_count = run.batch_count;
        }
        run.start_attempts(context);
        if let Some(run) = self.run.take_if(|run| run.attempts.is_empty()) {
            self.finish_run(context, &run);
        }
    }

    fn finish_run(&mut self, context: &mut Context, run: &Run) {
        context.emit(Action::ReleaseQuery(run.query_id));
        // A newly committed file makes one batch cold, and a missing column all of them.
        let is_cold = 2 * run.cold_batch_count > run.batch_count;
        let cache = if is_cold { "cold" } else { "warm" };
        metrics::counter!("shoal_warm_ups_total", "cache" => cache).increment(1);
        self.history.push(is_cold);

        let warm_count =
            self.history.iter().take(VERDICT_LENGTH).filter(|is_cold| !is_cold).count();
        let was_warm = context.peers.is_warm(context.node_id);
        let is_warm = warm_count >= if was_warm { VERDICT_LENGTH / 2 } else { VERDICT_LENGTH - 2 };
        context.peers.set_warm(context.node_id, is_warm);
        metrics::gauge!("shoal_node_warm").set(u8::from(is_warm));
        if is_warm != was_warm {
            tracing::info!(is_warm, "the state of the secondary cache changed");
            if is_warm {
                context.send_to_neighbours(ToProber::Warm);
            }
        }

        if self.history.iter().filter(|is_cold| !is_cold).count() < HISTORY_LENGTH {
            let deficit = self.budget_restored_at - context.now;
            self.next_request_at =
                context.now + deficit.saturating_sub(DUTY_CYCLE_DIVISOR * MAX_BURST);
        }
    }
}

impl Run {
    /// Uses at most half of the threads, because analysts rank below even a warm-up.
    fn start_attempts(&mut self, context: &mut Context) {
        let attempt_limit = context.peers.get_thread_count(context.node_id).div_ceil(2) as usize;
        while self.attempts.len() < attempt_limit
            && let Some(WarmUpBatch { stage, tasks, descriptors }) = self.remaining.batches.pop()
        {
            let attempt_id = context.create_attempt_id();
            self.attempts.insert(attempt_id, context.now);
            let (fragment, fingerprint) = self.remaining.fragments[&stage].clone();
            let assignment = Assignment {
                query_id: self.query_id,
                attempt_id,
                priority: PRIORITY,
                user: Default::default(),
                stage,
                fragment,
                fingerprint,
                tasks,
                descriptors,
                inputs: Vec::new(),
            };
            context.emit(Action::StartAttempt { assignment, inline_limit_bytes: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_core::ReadCounts;

    use super::*;
    use crate::peers::Peers;
    use crate::testing::{create_peer, get_start_time};

    const OFFER_INTERVAL: Duration = Duration::from_millis(100);
    const COMPUTE_TIME: Duration = Duration::from_millis(200);
    const COLD_LOAD_TIME: Duration = Duration::from_millis(100);

    struct TestNode {
        context: Context,
        warmer: Warmer,
    }

    impl TestNode {
        fn new() -> Self {
            let mut peers = Peers::new(create_peer(1));
            peers.set_members(vec![create_peer(2)]);
            let context = Context::new(peers, Default::default(), get_start_time());
            Self { warmer: Warmer::new(context.now), context }
        }

        /// Offers queries for `seconds`, and returns the compute time of the warm-ups.
        fn run_queries(&mut self, seconds: u64, load_time: Duration) -> Duration {
            let Self { context, warmer } = self;
            let (end, mut total) = (context.now + Duration::from_secs(seconds), Duration::ZERO);
            while context.now < end {
                context.now += OFFER_INTERVAL;
                warmer.handle_offer(context, NodeId(2), QueryId(1));
                let warm_up = WarmUp {
                    fragments: [(0, (Bytes::new(), Fingerprint(0)))].into(),
                    batches: vec![WarmUpBatch {
                        stage: 0,
                        tasks: vec![0],
                        descriptors: Vec::new(),
                    }],
                };
                warmer.start_warm_up(context, QueryId(1), warm_up);
                if let Some(Action::StartAttempt { assignment, .. }) = context.actions.pop_back() {
                    warmer.handle_attempt_loaded(context.now + load_time, assignment.attempt_id);
                    context.now += load_time + COMPUTE_TIME;
                    warmer.handle_attempt_finished(
                        context,
                        assignment.attempt_id,
                        Some(COMPUTE_TIME),
                    );
                    assert!(context.actions.iter().any(|it| matches!(it, Action::ReleaseQuery(_))));
                    total += COMPUTE_TIME;
                }
                context.actions.clear();
            }
            total
        }

        fn is_warm(&self) -> bool {
            self.context.peers.is_warm(NodeId(1))
        }
    }

    #[test]
    fn node_is_warm_while_its_warm_ups_do_not_read_the_store() {
        let mut node = TestNode::new();
        for (load_time, expected) in
            [(COLD_LOAD_TIME, false), (Duration::ZERO, true), (COLD_LOAD_TIME, false)]
        {
            node.run_queries(30, load_time);
            assert_eq!(node.is_warm(), expected);
        }
    }

    #[test]
    fn warm_ups_stop_only_while_dashboards_miss_in_a_cache_with_a_fast_turnover() {
        let mut node = TestNode::new();
        for (is_fast, is_cold, expected) in
            [(true, true, false), (false, true, true), (true, false, true)]
        {
            let reads = ReadCounts {
                memory_bytes: 100,
                store_bytes: if is_cold { 10 } else { 1 },
                ..ReadCounts::default()
            };
            (0..10_000).for_each(|_| node.context.loads.record_scan(reads));
            node.context.now += SHORT_CACHE_PERIOD;
            node.warmer.handle_cache_turnover(&mut node.context, is_fast);
            assert_eq!(!node.run_queries(60, Duration::ZERO).is_zero(), expected);
            assert!(node.is_warm());
        }
    }

    #[test]
    fn cache_that_keeps_nothing_costs_a_bounded_share_of_time() {
        let mut node = TestNode::new();
        assert!(node.run_queries(200, COLD_LOAD_TIME) > MAX_BURST);
        assert!(node.run_queries(1000, COLD_LOAD_TIME) < Duration::from_secs(21));
    }
}
