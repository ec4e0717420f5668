//! Gives a planned query its identity in the ledger, and a true accept time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{QueryId, Result};
use shoal_ledger::{IdempotencyKey, Lookup, QueryHeader, create_query_id, parse_retention_hint};
use shoal_monitor::PlanningTimes;
use shoal_scheduler::{AdmissionRequest, Progress, Submission};

use crate::control::reservation::Reservation;
use crate::submission::service::NodeService;

/// A query is submitted again if its accept time turns out to be earlier than the store's by this.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(10);

/// A query that is ready for the scheduler.
pub(crate) struct PlannedSubmission {
    pub(crate) submission: Submission,
    pub(crate) times: PlanningTimes,
    /// When [`QueryHeader::accepted_at`] was read.
    pub(crate) started_at: Instant,
}

/// A submission that has not yet written to the ledger.
pub(crate) enum Preparation {
    /// Its idempotency key has a query.
    Existing(Progress),
    Planned(Box<PlannedSubmission>, Option<IdempotencyKey>, Reservation),
}

impl NodeService {
    pub(crate) fn create_query_id(&self) -> QueryId {
        create_query_id(rand::random(), self.result_retention)
    }

    /// A forwarded query's ID holds the retention of the client's node, which may be longer.
    pub(crate) fn choose_retention(&self, query_id: QueryId) -> Duration {
        let local_hint = parse_retention_hint(create_query_id(0, self.result_retention));
        let hint = parse_retention_hint(query_id).filter(|&hint| Some(hint) > local_hint);
        hint.unwrap_or(self.result_retention)
    }

    /// Returns once the ledger has a durable record of the query.
    ///
    /// A suspend leaves the node's estimate of the store's clock behind, and only the time of a write
    /// shows that. Other nodes may then regard the query as expired, so no client learns of it, and
    /// its plan is submitted again under a new ID. So is that of a node that was paused for so
    /// long that its idempotency key has got another query.
    pub(crate) async fn accept_query(
        &self,
        mut planned: PlannedSubmission,
        mut key: Option<IdempotencyKey>,
        reservation: Reservation,
    ) -> Result<Progress> {
        let accepted_at = planned.submission.header.accepted_at;
        let progress = self.submit_planned(&mut planned, key.as_mut(), reservation).await?;
        let header = progress.get_header();
        if *header != *planned.submission.header {
            return Ok(progress);
        }
        let is_finished = matches!(progress, Progress::Finished(_));
        let check_binding = async {
            let Some(key) = &key else { return Ok(false) };
            self.ledger.has_later_binding(key).await
        };
        let ((), is_rebound) = tokio::try_join!(
            self.ledger.read_accept_time(header.query_id, is_finished),
            check_binding
        )?;
        let corrected_time = self.ledger.get_store_time() - planned.started_at.elapsed();
        let clock_error = corrected_time.measure_since(accepted_at);
        // Another submission of the key may have confirmed the ID, so it changes only if it must.
        let max_clock_error = match key {
            Some(_) => header.retention.unwrap_or_default() / 2,
            None => MAX_CLOCK_ERROR,
        };
        if clock_error <= max_clock_error && !is_rebound {
            return Ok(progress);
        }

        tracing::warn!(?clock_error, is_rebound, "a query's accept is stale, so it is repeated");
        if let Some(key) = &mut key {
            key.withdraw_query(header.query_id);
        }
        let request = AdmissionRequest { class: header.priority.class, user: header.user.clone() };
        let query_id = create_query_id(rand::random(), header.retention.unwrap_or_default());
        planned.submission.header =
            Arc::new(QueryHeader { query_id, accepted_at: corrected_time, ..header.clone() });
        if let Progress::Accepted { header, driver } = progress {
            // This fails if the query has expired.
            _ = self.control.cancel_query(header, driver).await;
        }
        let reservation = self.control.start_planning(request).await?;
        self.submit_planned(&mut planned, key.as_mut(), reservation).await
    }

    async fn submit_planned(
        &self,
        PlannedSubmission { submission, times, .. }: &mut PlannedSubmission,
        key: Option<&mut IdempotencyKey>,
        reservation: Reservation,
    ) -> Result<Progress> {
        if let Some(key) = key {
            // A query that is refused for its cost must not write a binding.
            self.control.check_planned_query(submission.clone()).await?;
            let lookup = self.ledger.bind_key(key, Arc::make_mut(&mut submission.header)).await?;
            if let Some(progress) = convert_lookup(lookup) {
                return Ok(progress);
            }
        }
        self.monitor.get_history().record_planning(submission.header.query_id, *times);
        self.control.submit_query(submission.clone(), reservation).await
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
