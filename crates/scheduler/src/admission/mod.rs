//! Decides whether this node accepts another query.
//!
//! A query is offered to most nodes of its group, and they all hear when it finishes. So each node
//! can count the group's `queue`, and refuses most of an overload without asking anyone.
//!
//! That count lags by the time of planning, in which every node of a group may admit a burst into
//! the same free capacity. So a node also reserves a slot in the queue of one peer, the group's
//! *grantor*, while it plans. A reservation is a hint like an offer: without a reply, the node goes
//! by its own count.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, Result, WorkloadClass};
pub(crate) use shoal_core::{UserKey, derive_user_key};

pub(crate) use self::queue::{QueryQueue, QueueReport};
use crate::context::Context;
use crate::message::ToAdmission;
use crate::{Action, Mechanism};

/// How long a query waits for the grantor, for each query that this node is planning. A lone query
/// is hardly delayed by a lost grantor, and a burst, which delays the replies, waits for them.
const REPLY_TIMEOUT_PER_QUERY: Duration = Duration::from_millis(100);
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(400);
/// A node repeats the grantor's refusal for this long, which bounds the grantor's load.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(200);
/// The grantor frees a slot after this time, in case its release was lost.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(2);

/// A query that asks to be admitted.
#[derive(Clone, Debug)]
pub struct AdmissionRequest {
    /// Its class.
    pub class: WorkloadClass,
    /// Its user.
    pub user: String,
}

/// Identifies a query from its arrival until it is submitted.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReservationId {
    node_id: NodeId,
    class: WorkloadClass,
    sequence: u64,
}

/// Indexed by class.
pub(crate) type QueryQueues = [QueryQueue; 2];

#[derive(Default)]
pub(crate) struct Admission {
    /// Of the queries that this node is planning.
    reservations: BTreeMap<ReservationId, Reservation>,
    reservation_count: u64,
    /// The grantor's latest one, and its expiry time. That of an analyst would depend on the user.
    dashboard_refusal: Option<(Error, Instant)>,
}

struct Reservation {
    /// `None` if no other node holds a slot for the query.
    grantor: Option<NodeId>,
    /// `None` once the reservation is confirmed or refused.
    reply_deadline: Option<Instant>,
}

impl Admission {
    /// Takes a slot in this node's queue, and asks the grantor for one.
    pub(crate) fn reserve_slot(
        &mut self,
        context: &mut Context,
        queues: &mut QueryQueues,
        request: &AdmissionRequest,
    ) -> Result<ReservationId> {
        let (now, node_id) = (context.now, context.node_id);
        let (class, user) = (request.class, derive_user_key(&request.user));
        check_user_limit(context, queues, request)?;
        if let Some((error, expires_at)) = &self.dashboard_refusal
            && class == WorkloadClass::Dashboard
            && now < *expires_at
        {
            return Err(error.clone());
        }
        self.reservation_count += 1;
        let id = ReservationId { node_id, class, sequence: self.reservation_count };
        let mut grantor = None;
        if context.options.is_enabled(Mechanism::Admission) {
            queues[class as usize].reserve_slot(now, id, user, None)?;
            grantor = Some(context.peers.find_grantor()).filter(|&grantor| grantor != node_id);
        }

        let timeout = REPLY_TIMEOUT_PER_QUERY * (1 + self.reservations.len() as u32);
        let reply_deadline = Some(now + timeout.min(MAX_REPLY_TIMEOUT));
        self.reservations.insert(id, Reservation { grantor, reply_deadline });
        match grantor {
            Some(grantor) => context.send_to_admission(grantor, id, ToAdmission::Reserve(user)),
            None => self.handle_reply(context, id, Ok(())),
        }
        Ok(id)
    }

    pub(crate) fn release_slot(
        &mut self,
        context: &mut Context,
        queues: &mut QueryQueues,
        id: ReservationId,
    ) {
        queues[id.class as usize].release_slot(id);
        // Every reservation is resolved once, even if its client has left.
        self.handle_reply(context, id, Ok(()));
        if let Some(Reservation { grantor: Some(grantor), .. }) = self.reservations.remove(&id) {
            context.send_to_admission(grantor, id, ToAdmission::Release);
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        queues: &mut QueryQueues,
        id: ReservationId,
        message: ToAdmission,
    ) {
        let queue = &mut queues[id.class as usize];
        match message {
            ToAdmission::Reserve(user) => {
                let expires_at = Some(context.now + RESERVATION_LIFETIME);
                let result = queue.reserve_slot(context.now, id, user, expires_at);
                context.send_to_admission(id.node_id, id, ToAdmission::Reply(result));
            }
            ToAdmission::Reply(result) => self.handle_reply(context, id, result),
            ToAdmission::Release => queue.release_slot(id),
        }
    }

    fn handle_reply(&mut self, context: &mut Context, id: ReservationId, result: Result<()>) {
        let Some(reservation) = self.reservations.get_mut(&id) else { return };
        if let Err(error) = &result {
            reservation.grantor = None;
            if id.class == WorkloadClass::Dashboard {
                self.dashboard_refusal = Some((error.clone(), context.now + REFUSAL_LIFETIME));
            }
        }
        if reservation.reply_deadline.take().is_some() {
            let result = result.inspect_err(|_| count_refusal(id.class));
            context.emit(Action::ResolveReservation(id, result));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.reservations.values().filter_map(|reservation| reservation.reply_deadline).min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        for (&id, reservation) in &mut self.reservations {
            if reservation.reply_deadline.take_if(|due| *due <= context.now).is_some() {
                metrics::counter!("shoal_reservation_timeouts_total").increment(1);
                context.emit(Action::ResolveReservation(id, Ok(())));
            }
        }
    }
}

/// Checks a planned query against those that were admitted meanwhile, in case its reservation had
/// no reply or has expired.
pub(crate) fn check_planned_query(
    context: &Context,
    queues: &mut QueryQueues,
    request: &AdmissionRequest,
) -> Result<()> {
    check_user_limit(context, queues, request)?;
    if !context.options.is_enabled(Mechanism::Admission) {
        return Ok(());
    }
    queues[request.class as usize].check_planned_query(context.now, derive_user_key(&request.user))
}

fn check_user_limit(
    context: &Context,
    queues: &QueryQueues,
    AdmissionRequest { user, .. }: &AdmissionRequest,
) -> Result<()> {
    let Some(&limit) = context.options.user_query_limits.get(user) else { return Ok(()) };
    let counts = queues.iter().map(|queue| queue.count_user_queries(derive_user_key(user)));
    if counts.sum::<usize>() < limit {
        return Ok(());
    }
    let message = format!("user {user:?} already has max_queries ({limit}) unfinished queries");
    Err(Error::new(ErrorKind::Busy, message))
}

pub(crate) fn count_refusal(class: WorkloadClass) {
    metrics::counter!("shoal_queries_refused_total", "class" => class.get_name()).increment(1);
}
