//! Gives a planned query its identity in the ledger, and a true accept time.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{IdempotencyKey, Lookup, Period, QueryHeader};
use shoal_monitor::{PlanningTimes, StatementTrace};
use shoal_scheduler::{AcceptRule, AdmissionRequest, Event, Progress, Submission};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::control::reservation::{EarlyStart, Reservation};
use crate::control::waiters::Acceptance;
use crate::sharing::Role;
use crate::submission::service::NodeService;

const ID_REQUEST_INTERVAL: Duration = Duration::from_millis(50);

/// A query that is ready for the scheduler.
pub(crate) struct PlannedSubmission {
    pub(crate) submission: Submission,
    pub(crate) times: PlanningTimes,
    pub(crate) trace: StatementTrace,
    /// When [`QueryHeader::accepted_at`] was read.
    pub(crate) started_at: Instant,
    pub(crate) role: Role,
    pub(crate) cancellation: CancellationToken,
    pub(crate) early_start: Option<EarlyStart>,
}

/// A submission that has not yet written to the ledger.
pub(crate) enum Preparation {
    /// Its idempotency key has a query.
    Existing(Progress),
    Planned(Box<PlannedSubmission>, Option<IdempotencyKey>, Reservation),
}

impl NodeService {
    pub(crate) fn create_query_id(&self) -> QueryId {
        self.ledger.create_query_id(rand::random(), self.result_retention, self.query_log_days)
    }

    /// A forwarded query has the retention in its ID, which is that of the client's node.
    pub(crate) fn choose_retention(&self, query_id: QueryId, is_forwarded: bool) -> Duration {
        let period = Period::from_id(query_id).filter(|_| is_forwarded);
        period.map_or(self.result_retention, Period::get_retention)
    }

    /// Returns once the ledger has a durable record of the query.
    ///
    /// A suspend leaves the node's estimate of the store's clock behind, and only the time of a write
    /// shows that. If other nodes may therefore regard the query as expired, and none of them can
    /// know its ID, it is cancelled and replaced. So is the query of a node that was paused for so
    /// long that its idempotency key has got another, unless it is a write, which fails. No step of a clock replaces any other ID.
    pub(crate) async fn accept_query(
        &self,
        mut planned: PlannedSubmission,
        mut key: Option<IdempotencyKey>,
        reservation: Reservation,
    ) -> Result<Acceptance> {
        let progress = match self.submit_planned(&mut planned, key.as_mut(), reservation).await? {
            Acceptance::Durable(it) if *it.get_header() == *planned.submission.header => it,
            // It is another submission's query, or has a shared manifest, which is never late.
            acceptance => return Ok(acceptance),
        };
        let header = progress.get_header();
        let is_finished = matches!(progress, Progress::Finished(_));
        let check_binding = async {
            let Some(key) = &mut key else { return Ok(false) };
            self.ledger.follow_later_binding(key).await
        };
        let ((), is_rebound) = tokio::try_join!(
            self.ledger.read_accept_time(header.query_id, is_finished),
            check_binding
        )?;
        let corrected_time = self.ledger.get_store_time() - planned.started_at.elapsed();
        let clock_error = corrected_time.measure_since(header.accepted_at);
        let may_have_expired = clock_error > header.retention.unwrap_or_default() / 2;
        let is_keyed = planned.submission.accept_rule == AcceptRule::Keyed;
        if !is_rebound && (is_keyed || !may_have_expired) {
            return Ok(Acceptance::Durable(progress));
        }

        tracing::warn!(?clock_error, is_rebound, "a query's accept is stale, so it is repeated");
        let request =
            AdmissionRequest { class: header.priority.class, user: header.derive_user_key() };
        let retention = header.retention.unwrap_or_default();
        let is_write = header.write.is_some();
        let query_id =
            self.ledger.create_query_id(rand::random(), retention, header.query_log_days);
        planned.submission.header =
            Arc::new(QueryHeader { query_id, accepted_at: corrected_time, ..header.clone() });
        if let Progress::Accepted { header, driver } = progress {
            // This fails if the query has expired.
            _ = self.control.cancel_query(header, driver).await;
        }
        if is_write {
            // Its plan names the directory that the cancellation has emptied, so it cannot run again.
            let message = "the write stalled, and its idempotency_key now belongs to a later \
                           submission: repeat the request to get that one";
            return Err(Error::new(ErrorKind::UnknownOutcome, message));
        }
        let reservation = self.control.start_planning(request).await?;
        self.submit_planned(&mut planned, key.as_mut(), reservation).await
    }

    async fn submit_planned(
        &self,
        PlannedSubmission { submission, times, trace, role, cancellation, .. }: &mut PlannedSubmission,
        key: Option<&mut IdempotencyKey>,
        reservation: Reservation,
    ) -> Result<Acceptance> {
        if let Some(key) = key {
            // A query that is refused for its cost must not write a binding.
            self.control.check_planned_query(submission.clone()).await?;
            let lookup = self.ledger.bind_key(key, Arc::make_mut(&mut submission.header)).await?;
            if let Some(progress) = convert_lookup(lookup) {
                return Ok(Acceptance::Durable(progress));
            }
        }
        let (history, query_id) = (self.monitor.get_history(), submission.header.query_id);
        history.record_planning(query_id, *times, trace);
        let role = std::mem::take(role);
        let mut acceptance = pin!(self.control.submit_query(submission.clone(), reservation));
        let acceptance = loop {
            // The request is repeated, because the query may still be waiting for admission.
            let request_id = async {
                cancellation.cancelled().await;
                self.control.send_event(Event::IdRequested(query_id));
                sleep(ID_REQUEST_INTERVAL).await
            };
            tokio::select! {
                acceptance = &mut acceptance => break acceptance,
                () = request_id => {}
            }
        };
        let acceptance = acceptance.inspect_err(|error| {
            if error.kind == ErrorKind::Busy {
                history.discard_planning(query_id);
                role.record_refusal(error);
            }
        })?;
        if let Acceptance::Durable(progress) = &acceptance {
            role.record_submission(&submission.header, &submission.graph, progress);
        }
        Ok(acceptance)
    }
}

pub(crate) fn convert_lookup(lookup: Lookup) -> Option<Progress> {
    match lookup {
        Lookup::Unknown => None,
        Lookup::Running(query) => {
            Some(Progress::Accepted { header: query.header, driver: query.epoch.driver })
        }
        Lookup::Finished(manifest) => Some(Progress::Finished(manifest)),
    }
}
