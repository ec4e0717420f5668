//! Decides whether this node accepts another query.
//!
//! A driver tells its whole group of any query that is not trivial, as soon as it has admitted it
//! and again when it finishes. So each node knows the group's backlog, and decides alone.
//!
//! `queue` lets a query start, or leaves it in `waiting`. A dashboard's then runs on `probation`.
//! Only one that has none, or whose cost arises after it, is judged by estimates alone.

mod arrivals;
mod demand;
mod late_budget;
mod probation;
mod queue;
mod spare_drivers;
#[cfg(test)]
mod tests;
mod waiting;

use std::task::Poll;

use shoal_core::{Error, ErrorKind, Priority, QueryId, Result, UserKey, WorkloadClass};

pub(crate) use self::probation::{Probation, Usage, Verdict};
pub(crate) use self::queue::QueryQueue;
use self::waiting::WaitingQuery;
use crate::context::Context;
use crate::costs::Work;
use crate::message::QueryLabel;
use crate::peers::count_threads;
use crate::{Action, Mechanism};

/// Bounds the memory of the queries that wait for identical ones.
const MAX_DRIVER_COUNT: usize = 2048;

/// A query that asks to be admitted.
#[derive(Clone, Debug)]
pub struct AdmissionRequest {
    /// Its class.
    pub class: WorkloadClass,
    /// Its user.
    pub user: UserKey,
}

/// Indexed by class.
pub(crate) type QueryQueues = [QueryQueue; 2];

/// Returns the busy error if not even the lightest query would be admitted.
pub(crate) fn check_unplanned_query(
    context: &Context,
    queues: &mut QueryQueues,
    request: &AdmissionRequest,
) -> Result<()> {
    if !context.options.is_enabled(Mechanism::Admission) {
        return Ok(());
    }
    let queue = &mut queues[request.class as usize];
    let result = queue.check_room(context, request.user, None, true, context.now);
    result.map(drop).inspect_err(|_| {
        queue.record_refusal(context, None);
        queue.demand.record_query(context.now, None);
        count_refusal(request.class);
    })
}

/// Admits or refuses a query, or lets it wait until [`retry_waiting_queries`] does.
pub(crate) fn request_admission(
    context: &mut Context,
    queues: &mut QueryQueues,
    query_id: QueryId,
    request: AdmissionRequest,
    work: Work,
    is_refusable: bool,
) -> Poll<Result<()>> {
    if queues[request.class as usize].find_arrival(query_id).is_some() {
        return Poll::Ready(Ok(()));
    }
    admit_or_enqueue(
        context,
        queues,
        WaitingQuery { query_id, request, work, is_refusable, since: context.now },
    )
}

/// Emits [`Action::EndAdmissionWait`] for each waiting query that now fits, or has waited too long.
pub(crate) fn retry_waiting_queries(context: &mut Context, queues: &mut QueryQueues) {
    let class = WorkloadClass::Dashboard;
    for _ in 0..queues[class as usize].waiting.start_retry(context.now) {
        let Some(query) = queues[class as usize].waiting.pop_query() else { break };
        let WaitingQuery { query_id, request: AdmissionRequest { user, .. }, work, since, .. } =
            query;
        if let Poll::Ready(result) = admit_or_enqueue(context, queues, query) {
            if result.is_ok() {
                // The next decision must count it, although its submission comes later.
                let label = QueryLabel {
                    priority: Priority { class, accepted_at_micros: 0 },
                    user,
                    work,
                    thread_count: count_group_threads(context, class) as u32,
                    is_out_of_group: false,
                    yield_seconds: 0.0,
                    measured_seconds: 0.0,
                };
                queues[class as usize].add_waited_query(context, query_id, label, since);
            }
            context.emit(Action::EndAdmissionWait(query_id, result));
        }
    }
}

fn admit_or_enqueue(
    context: &mut Context,
    queues: &mut QueryQueues,
    query: WaitingQuery,
) -> Poll<Result<()>> {
    if check_query(context, queues, &query)? {
        return Poll::Ready(Ok(()));
    }
    if query.since == context.now {
        metrics::counter!("shoal_admission_waits_total").increment(1);
    }
    queues[query.request.class as usize].waiting.add_query(context, query);
    Poll::Pending
}

/// Returns whether a query may start, or the busy error if it may not wait for that.
fn check_query(
    context: &mut Context,
    queues: &mut QueryQueues,
    query: &WaitingQuery,
) -> Result<bool> {
    let WaitingQuery { query_id, ref request, work, is_refusable, since } = *query;
    if !context.options.is_enabled(Mechanism::Admission) || context.costs.is_trivial(work) {
        return Ok(true);
    }
    let cpu_seconds = context.costs.estimate_query_seconds(work);
    let thread_count = count_group_threads(context, request.class) as f64;
    let seconds = cpu_seconds / thread_count;
    let queue = &mut queues[request.class as usize];
    let result = match is_refusable {
        true => {
            queue.check_heavy_slot(context, context.costs.estimate_min_seconds(work) / thread_count)
        }
        false => queue.check_heavy_estimate(context, query_id, work, seconds),
    };
    let result = result.inspect_err(|_| context.costs.record_heavy_query(context.now, work));
    let result = result.and_then(|()| {
        let result = queue.check_room(context, request.user, Some(seconds), is_refusable, since);
        result.inspect_err(|_| queue.record_refusal(context, Some(work)))
    });
    result.inspect_err(|_| {
        queue.demand.record_query(context.now, Some(cpu_seconds));
        count_refusal(request.class);
    })
}

/// Counts a query of `class` that gets the busy error.
pub fn count_refusal(class: WorkloadClass) {
    metrics::counter!("shoal_queries_refused_total", "class" => class.get_name()).increment(1);
}

fn count_group_threads(context: &Context, class: WorkloadClass) -> u64 {
    count_threads(context.peers.get_eligible(context.peers.get_local_group(class)))
}

/// Returns the busy error if a node that drives `driver_count` queries has no room for a follower.
pub(crate) fn check_follower_count(driver_count: usize) -> Result<()> {
    if driver_count < MAX_DRIVER_COUNT {
        return Ok(());
    }
    let message = format!("the node is busy: it drives {driver_count} queries");
    Err(Error::new(ErrorKind::Busy, message))
}
