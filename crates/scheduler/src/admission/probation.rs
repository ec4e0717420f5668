//! Decides about a dashboard query that has started, from what it has used.
//!
//! No estimate sees a literal's selectivity, a cold cache or a slow link. So beside other queries, one
//! runs on *probation*: it has no record and no public ID, and can still be refused. The probation ends
//! when its last stage starts, because that may write result files.

use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, QueryId};

use super::late_budget::LateQuery;
use super::queue::{CONTENTION_FACTOR, MAX_WAIT_SHARE, QueryQueue};
use crate::context::Context;
use crate::message::QueryLabel;

/// The rest of the objective is for the last stage, the commit and the reply.
pub(super) const DEADLINE_SHARE: f64 = 0.9;
/// A query that still waits for leases at this share of the objective would not end in time.
const LAST_START_SHARE: f64 = 2.0 / 3.0;
/// A slow catalog delays a query by at most this share of the objective, as far as refusals go.
const MAX_PLANNING_SHARE: f64 = 1.0 / 3.0;
/// Lighter queries arrive while the work that precedes a heavy one runs.
const QUEUE_FACTOR: f64 = 1.5;
/// A query that has run beside fewer others is never refused.
const MIN_COMPETITOR_COUNT: u64 = 4;
/// The probation of such a query ends after this time. Until then a burst may still be arriving.
const UNCONTENDED_PROBATION: Duration = Duration::from_secs(1);
/// Bounds the time without an ID and a standby, whatever the objective.
const MAX_PROBATION: Duration = Duration::from_secs(3);
/// Unless a node is this busy, or the next delay shows congested links, a late query waits for the store
/// or for a fault. Its refusal would relieve nothing.
pub(super) const SATURATED_BUSY_SHARE: f64 = 0.8;
const SATURATED_CONGESTION_DELAY: Duration = Duration::from_millis(200);

/// What the driver has measured of a query. Times are those for which it occupies all of its group.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) used_seconds: f64,
    /// Of the tasks without a lease, extrapolated from the finished ones.
    pub(crate) remaining_seconds: f64,
    /// Whether it has no lease.
    pub(crate) is_waiting: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Continue,
    Accept,
    Refuse(Error),
}

#[derive(Clone, Copy)]
pub(crate) struct Probation {
    pub(crate) query_id: QueryId,
    started_at: Instant,
    /// The time in planning and in the wait for admission.
    initial_age: Duration,
    /// [`Context::paused_time`] at the start.
    earlier_paused_time: Duration,
    /// [`QueryQueue::arrival_count`] before the queries that were unfinished at the start, and this one.
    earlier_count: u64,
    has_started_in_overload: bool,
}

impl Probation {
    pub(crate) fn start(
        context: &Context,
        queue: &QueryQueue,
        query_id: QueryId,
        planning_time: Duration,
    ) -> Self {
        let objective = context.options.dashboard_latency_objective;
        let wait_time = queue.find_arrival(query_id).map(|time| context.now - time);
        Self {
            query_id,
            started_at: context.now,
            initial_age: planning_time.min(objective.mul_f64(MAX_PLANNING_SHARE))
                + wait_time.unwrap_or_default(),
            earlier_paused_time: context.paused_time,
            earlier_count: queue.arrival_count - queue.count_queries() as u64 + 1,
            has_started_in_overload: queue.is_overloaded(context.now),
        }
    }

    pub(crate) fn review_query(
        &self,
        context: &mut Context,
        queue: &mut QueryQueue,
        label: &QueryLabel,
        usage: Usage,
    ) -> Verdict {
        let run_time = context.now - self.started_at;
        let competitor_count = queue.arrival_count.saturating_sub(self.earlier_count);
        let is_shared = queue.is_shared(context.now);
        if !is_shared || competitor_count < MIN_COMPETITOR_COUNT {
            let is_alone = !is_shared && competitor_count == 0;
            let is_over = is_alone || run_time >= UNCONTENDED_PROBATION;
            return if is_over { Verdict::Accept } else { Verdict::Continue };
        }

        let objective_seconds = context.options.dashboard_latency_objective.as_secs_f64();
        // A pause of this process is no evidence of load.
        let paused_time = context.paused_time - self.earlier_paused_time;
        let age_seconds = (self.initial_age + run_time.saturating_sub(paused_time)).as_secs_f64();
        let slack_seconds = DEADLINE_SHARE * objective_seconds - age_seconds;
        let Usage { used_seconds, remaining_seconds, is_waiting } = usage;
        let is_heavy = queue.is_heavy(used_seconds + remaining_seconds);
        let is_half_done = used_seconds > remaining_seconds;
        let earlier_seconds =
            queue.sum_earlier_heavy_work(label, self.query_id, used_seconds + remaining_seconds);
        let wait_seconds = queue.measure_wait(context);
        // The backlog that began an overload would keep even lookups from starting.
        let is_in_backlog = !self.has_started_in_overload && queue.is_overloaded(context.now);
        let last_start_share =
            if is_in_backlog && !is_heavy { MAX_WAIT_SHARE } else { LAST_START_SHARE };

        // Heavy queries get the threads in their order, and only while the light ones are not behind.
        let queue_seconds = if is_half_done { 0.0 } else { earlier_seconds + wait_seconds };
        let exceeds_share = !is_half_done
            && queue.is_overloaded(context.now)
            && (earlier_seconds > 0.0 || !queue.is_heavy_share_free(context.now));
        let is_too_heavy = is_heavy
            && (exceeds_share || remaining_seconds + QUEUE_FACTOR * queue_seconds > slack_seconds);
        let is_overdue = slack_seconds <= 0.0
            || is_waiting && !is_half_done && age_seconds > last_start_share * objective_seconds;
        if !is_too_heavy && !is_overdue {
            return if run_time < MAX_PROBATION { Verdict::Continue } else { Verdict::Accept };
        }

        let is_nearly_finished =
            remaining_seconds == 0.0 || is_half_done && !queue.is_heavy(remaining_seconds);
        let allows_late_query = |kind| queue.allows_late_query(context, self.query_id, kind);
        let is_exempt = if !is_heavy {
            let is_saturated = is_waiting
                || queue.is_overloaded(context.now)
                || queue.measure_busy_share(context) >= SATURATED_BUSY_SHARE
                || context.congestion_delay >= SATURATED_CONGESTION_DELAY;
            !is_saturated
                || queue.is_below_fair_share(label.user)
                || is_nearly_finished && allows_late_query(LateQuery::Light)
        } else if CONTENTION_FACTOR * (used_seconds + remaining_seconds) > objective_seconds {
            earlier_seconds == 0.0 && allows_late_query(LateQuery::Oversized)
        } else {
            // A burst has delayed it. If that recurs, the panel is too frequent.
            age_seconds > LAST_START_SHARE * objective_seconds
                && !context.costs.may_be_heavy(context.now, label.work)
                && allows_late_query(LateQuery::Heavy)
        };
        if is_exempt {
            return Verdict::Accept;
        }
        match is_heavy {
            true => context.costs.record_heavy_query(context.now, label.work),
            false => queue.record_refusal(context, Some(label.work)),
        }
        Verdict::Refuse(report_late_query(
            used_seconds + remaining_seconds,
            age_seconds + queue_seconds,
        ))
    }
}

pub(super) fn report_late_query(own_seconds: f64, delay_seconds: f64) -> Error {
    let message = format!(
        "the cluster is busy: this query would miss --dashboard-latency-objective, with about \
         {own_seconds:.1} s of work for all threads and {delay_seconds:.1} s of delay"
    );
    Error::new(ErrorKind::Busy, message)
}
