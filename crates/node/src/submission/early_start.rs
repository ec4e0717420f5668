//! Plans and starts a query while the catalog confirms its snapshots.

use std::sync::Arc;
use std::time::Instant;

use shoal_core::{QueryId, Result};
use shoal_server::QueryRequest;

use crate::planning::predictions::Predictions;
use crate::submission::acceptance::PlannedSubmission;
use crate::submission::service::NodeService;

impl NodeService {
    /// Returns a query without a key, or its error, for snapshots that were current during the call.
    /// No plan runs under `query_id` before the call has returned.
    pub(crate) async fn plan_during_check(
        &self,
        request: QueryRequest,
        query_id: QueryId,
    ) -> Result<PlannedSubmission> {
        let predictions = Arc::new(Predictions::new(Arc::clone(&self.planner.tables.catalog)));
        let started_at = Instant::now();
        let plan = |request, predictions| {
            let retention = self.result_retention;
            self.plan_submission(request, query_id, false, retention, Some(predictions), started_at)
        };
        let start_early = async {
            let mut planned = plan(request.clone(), Arc::clone(&predictions)).await?;
            if planned.submission.header.followed_key.is_none() && predictions.is_pending() {
                // Workers would mix the outputs of two plans that have one ID.
                Arc::make_mut(&mut planned.submission.header).query_id = self.create_query_id();
                let early_start = self.control.start_early(planned.submission.clone()).await;
                planned.early_start =
                    early_start.inspect_err(|it| planned.role.record_refusal(it))?;
            }
            Ok((planned, predictions.is_pending()))
        };
        // A refuted attempt is dropped first: its role may hold the lock for which the next plan waits.
        if let Some(outcome) = predictions.run_with_check(Box::pin(start_early)).await {
            return outcome.map(|(mut planned, has_waited)| {
                if has_waited {
                    planned.times.extend_catalog_time(started_at.elapsed());
                }
                planned
            });
        }
        let refuted_time = started_at.elapsed();
        let mut planned = plan(request, Arc::new(predictions.create_exact_copy())).await?;
        planned.times.record_refuted_attempt(refuted_time);
        Ok(planned)
    }
}
