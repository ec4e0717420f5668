//! Once a write may have been submitted, its client gets the ledger's outcome or
//! [`ErrorKind::UnknownOutcome`]. Any other error means that the write can never commit.

use std::time::Duration;

use quick_cache::sync::Cache;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{QueryHeader, create_write_id, is_write_id, report_unknown_query};
use shoal_scheduler::Progress;
use shoal_server::{QueryRequest, report_unknown_outcome};
use tokio::time::timeout;

use crate::submission::acceptance::convert_lookup;
use crate::submission::service::{NodeService, hash_idempotency_key};

/// For how long a node tries to learn the outcome of a write whose submission has failed.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(8);
/// Exceeds the number of writes that a node accepts while one runs.
const PENDING_WRITE_COUNT: usize = 65_536;

/// The writes that this node's clients have submitted, and whose outcome it has not delivered. The key has
/// the user, since no other may learn that the ID exists.
pub(crate) struct PendingWrites(Cache<(QueryId, String), ()>);

impl Default for PendingWrites {
    fn default() -> Self {
        Self(Cache::new(PENDING_WRITE_COUNT))
    }
}

impl PendingWrites {
    pub(crate) fn record_accept(&self, header: &QueryHeader) {
        if header.write.is_some() {
            self.0.insert((header.query_id, header.user.clone()), ());
        }
    }

    pub(crate) fn record_delivery(&self, user: &str, query_id: QueryId) {
        self.0.remove(&(query_id, user.to_owned()));
    }

    /// Returns what `user` is told if `error` keeps this node from delivering the outcome of `query_id`.
    pub(crate) fn convert_error(&self, user: &str, query_id: QueryId, error: Error) -> Error {
        // The client may have reattached here, and the ledger may be unreadable.
        let is_reattached =
            is_write_id(query_id) && error.kind != report_unknown_query(query_id).kind;
        match is_reattached || self.0.contains_key(&(query_id, user.to_owned())) {
            true => report_unknown_outcome(query_id, &error),
            false => error,
        }
    }
}

impl NodeService {
    /// Submits a write to a catalog, for every protocol.
    pub(crate) async fn submit_write(&self, request: QueryRequest) -> Result<Progress> {
        let query_id = create_write_id(self.create_query_id());
        let key = request.idempotency_key.as_ref();
        let key_hash = key.map(|it| hash_idempotency_key(request.session.get_user(), it));
        let trace = request.trace.clone();
        let submission = self.submit_or_forward(request, query_id);
        let error = match self.control.fail_when_isolated(submission).await {
            Ok(progress) => return Ok(progress),
            Err(error) => error,
        };
        let Some(key_hash) = key_hash else {
            if !trace.may_be_accepted() {
                return Err(error);
            }
            return match self.resolve_submission(query_id).await {
                Ok(progress) => progress.ok_or(error),
                Err(_) => Err(report_unknown_outcome(query_id, &error)),
            };
        };
        if error.kind == ErrorKind::UnknownOutcome {
            return Err(error);
        }
        // An abort would become the key's outcome, and so fail the client's repetition too.
        let refused_id = (!trace.may_be_accepted()).then_some(query_id);
        let refusal = self.ledger.refuse_key(key_hash, self.create_query_id(), refused_id);
        match self.limit_resolution(refusal).await.map(|it| it.map(convert_lookup)) {
            Ok(Some(Some(progress))) => Ok(progress),
            Ok(Some(None)) if !trace.may_be_accepted() => Err(error),
            _ => {
                let message = format!(
                    "it is unknown whether the write has been accepted: repeat the request with the same idempotency_key. The last error was: {error}"
                );
                Err(Error::new(ErrorKind::UnknownOutcome, message))
            }
        }
    }

    /// Returns the write of `query_id`, or `None` once no write can commit under that ID.
    pub(crate) async fn resolve_submission(&self, query_id: QueryId) -> Result<Option<Progress>> {
        self.limit_resolution(self.forwarder.find_or_abort_write(query_id)).await
    }

    async fn limit_resolution<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = timeout(RESOLUTION_TIMEOUT, self.control.fail_when_isolated(request)).await;
        outcome.map_err(|_| Error::new(ErrorKind::Unavailable, "the ledger did not reply"))?
    }
}
