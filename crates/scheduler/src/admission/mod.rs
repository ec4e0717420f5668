//! Decides whether this node accepts another query.
//!
//! A driver tells its whole group of any query that is not trivial, as soon as it has admitted it
//! and again when it finishes. So each node knows the group's backlog, and decides alone.

mod demand;
mod heavy_panels;
mod late_shapes;
mod queue;
#[cfg(test)]
mod tests;
mod waiting;

use std::task::Poll;
use std::time::Instant;

use shoal_core::{Error, ErrorKind, Priority, QueryId, Result, UserKey, WorkloadClass};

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
    check_query(context, queues, request, None, context.now).map(drop)
}

/// Admits or refuses a query, or lets it wait until [`retry_waiting_queries`] does.
pub(crate) fn request_admission(
    context: &Context,
    queues: &mut QueryQueues,
    query_id: QueryId,
    request: AdmissionRequest,
    work: Work,
) -> Poll<Result<()>> {
    if queues[request.class as usize].has_query(query_id) {
        return Poll::Ready(Ok(()));
    }
    admit_or_enqueue(context, queues, WaitingQuery { query_id, request, work, since: context.now })
}

/// Emits [`Action::EndAdmissionWait`] for each waiting query that now fits, or has waited too long.
pub(crate) fn retry_waiting_queries(context: &mut Context, queues: &mut QueryQueues) {
    let class = WorkloadClass::Dashboard;
    for _ in 0..queues[class as usize].waiting.start_retry(context.now) {
        let Some(query) = queues[class as usize].waiting.pop_query() else { break };
        let (query_id, user, work) = (query.query_id, query.request.user, query.work);
        if let Poll::Ready(result) = admit_or_enqueue(context, queues, query) {
            if result.is_ok() {
                // The next decision must count it, although its submission comes later.
                let label = QueryLabel {
                    priority: Priority { class, accepted_at_micros: 0 },
                    user,
                    work,
                    thread_count: count_group_threads(context, class) as u32,
                    is_out_of_group: false,
                };
                queues[class as usize].add_query(context, query_id, label, context.node_id);
            }
            context.emit(Action::EndAdmissionWait(query_id, result));
        }
    }
}

fn admit_or_enqueue(
    context: &Context,
    queues: &mut QueryQueues,
    query: WaitingQuery,
) -> Poll<Result<()>> {
    if check_query(context, queues, &query.request, Some(query.work), query.since)? {
        return Poll::Ready(Ok(()));
    }
    if query.since == context.now {
        metrics::counter!("shoal_admission_waits_total").increment(1);
    }
    queues[query.request.class as usize].waiting.add_query(context, query);
    Poll::Pending
}

/// Returns whether a query that has waited `since` then fits, or the busy error if it may not wait
/// for that. `work` is `None` before it is planned.
fn check_query(
    context: &Context,
    queues: &mut QueryQueues,
    request: &AdmissionRequest,
    work: Option<Work>,
    since: Instant,
) -> Result<bool> {
    if !context.options.is_enabled(Mechanism::Admission) {
        return Ok(true);
    }
    if work.is_some_and(|work| context.costs.is_trivial(work)) {
        return Ok(true);
    }
    let cpu_seconds = work.map(|work| context.costs.estimate_query_seconds(work));
    let seconds = cpu_seconds.map(|it| it / count_group_threads(context, request.class) as f64);
    let queue = &mut queues[request.class as usize];
    let is_starved = work.is_some_and(|work| queue.is_starved(context, work, seconds));
    let judged_seconds = if is_starved { Some(0.0) } else { seconds };
    (work.zip(seconds))
        .map_or(Ok(()), |(work, seconds)| queue.check_heavy_panel(context, work, seconds))
        .and_then(|()| {
            let result = queue.check_room(context, request.user, judged_seconds, since);
            result.inspect_err(|_| queue.record_refusal(context, work))
        })
        .inspect_err(|_| {
            queue.demand.record_query(context.now, cpu_seconds);
            let class = request.class.get_name();
            metrics::counter!("shoal_queries_refused_total", "class" => class).increment(1);
        })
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
