//! Reports to the monitor how statements end for this node's clients, other than by saved outcomes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use shoal_core::{Error, ErrorKind, NodeId, QueryId, QueryStatus, Result, WorkloadClass};
use shoal_monitor::{
    Monitor, PlanningGuard, Rejection, Statement, StatementTrace, truncate_application_name,
};
use shoal_scheduler::Progress;
use shoal_server::QueryRequest;
use shoal_sql::Session;
use tokio::runtime::Handle;

use crate::forwarding::queries::Forwarder;

/// Exceeds the number of results that one node's clients wait for at a time.
const REMEMBERED_QUERY_COUNT: usize = 8192;

pub(crate) struct RejectionRecorder {
    monitor: Arc<Monitor>,
    forwarder: Arc<Forwarder>,
    /// The class, the application name and the first driver of the queries that were submitted here.
    /// They are needed when the ledger cannot be read. The key has the owner, who alone may see them.
    origins: Cache<(QueryId, String), (WorkloadClass, String, NodeId)>,
}

/// A statement that is not accepted yet. If it is dropped before its work ends, its client has
/// disconnected.
pub(crate) struct WatchedStatement<'a> {
    recorder: &'a RejectionRecorder,
    request: QueryRequest,
    has_ended: bool,
}

/// Like [`WatchedStatement`], for a client that waits for the outcome of an accepted query.
struct WatchedWait<'a> {
    recorder: &'a Arc<RejectionRecorder>,
    user: &'a str,
    query_id: QueryId,
    started_at: Instant,
    is_interrupted: &'a (dyn Fn() -> bool + Sync),
    has_ended: bool,
}

impl RejectionRecorder {
    pub(crate) fn new(monitor: Arc<Monitor>, forwarder: Arc<Forwarder>) -> Self {
        Self { monitor, forwarder, origins: Cache::new(REMEMBERED_QUERY_COUNT) }
    }

    pub(crate) fn record_accept(&self, session: &Session, status: &QueryStatus) {
        let (class, application_name) = get_origin(session);
        let key = (status.query_id, session.get_user().to_owned());
        self.origins.insert(key, (class, application_name, status.driver));
    }

    /// Lists the statement as running until the result is dropped.
    pub(crate) fn track_planning(&self, request: &QueryRequest) -> PlanningGuard<'_> {
        let (user, sql) = (request.session.get_user(), request.query.get_text());
        let (class, ref application_name) = get_origin(&request.session);
        let (statement, cancellation) =
            (Statement { user, application_name, class, sql }, request.cancellation.clone());
        self.monitor.track_planning(&statement, move || cancellation.cancel())
    }

    pub(crate) fn watch_statement(&self, request: &QueryRequest) -> WatchedStatement<'_> {
        // The parameters may be large.
        let request = QueryRequest {
            disconnection: request.disconnection.clone(),
            trace: request.trace.clone(),
            ..QueryRequest::new(request.session.clone(), request.query.clone(), Vec::new())
        };
        WatchedStatement { recorder: self, request, has_ended: false }
    }

    /// Awaits `outcome`. If the call is dropped first, the query counts as abandoned by `user`, unless
    /// `is_interrupted` shows that this node has ended the wait with an error.
    pub(crate) async fn observe_wait<T>(
        self: &Arc<Self>,
        user: &str,
        query_id: QueryId,
        outcome: impl Future<Output = T>,
        is_interrupted: &(dyn Fn() -> bool + Sync),
    ) -> T {
        let started_at = Instant::now();
        let mut wait = WatchedWait {
            recorder: self,
            user,
            query_id,
            started_at,
            is_interrupted,
            has_ended: false,
        };
        let outcome = outcome.await;
        wait.has_ended = true;
        drop(wait);
        outcome
    }

    /// An admin who stops watching another user's query has not abandoned it.
    async fn abandon_query(self: Arc<Self>, user: String, query_id: QueryId, elapsed: Duration) {
        let (class, driver) = match self.origins.get(&(query_id, user.clone())) {
            Some((class, _, driver)) => (class, driver),
            None => match self.forwarder.find_query(query_id).await {
                Ok(Progress::Accepted { header, driver }) if header.user == user => {
                    (header.priority.class, driver)
                }
                _ => return,
            },
        };
        self.monitor.abandon_query(driver, query_id, class, elapsed).await;
    }

    /// A statement without a `trace` failed at once.
    pub(crate) async fn record_statement_error(
        &self,
        session: &Session,
        sql: &str,
        trace: Option<&StatementTrace>,
        error: &Error,
    ) {
        let (_, application_name) = get_origin(session);
        let rejection = create_rejection(session, &application_name, sql, trace, error);
        self.monitor.record_rejection(&rejection, trace).await;
    }

    /// Records that `user` got `error` instead of the outcome of `query_id`.
    pub(crate) async fn record_delivery_error(
        &self,
        user: &str,
        query_id: QueryId,
        elapsed: Duration,
        error: &Error,
    ) {
        let origin = self.origins.get(&(query_id, user.to_owned()));
        let (class, ref application_name) = origin
            .map_or((WorkloadClass::Analyst, String::new()), |(class, name, _)| (class, name));
        let sql = &format!("SELECT * FROM query_result('{query_id}')");
        let rejection = Rejection {
            user,
            group: None,
            application_name,
            class,
            sql,
            elapsed,
            error,
            grants: None,
        };
        self.monitor.record_rejection(&rejection, None).await;
    }
}

impl WatchedStatement<'_> {
    pub(crate) async fn observe_work<T>(
        mut self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let QueryRequest { session, query, disconnection, trace, .. } = &self.request;
        let watch_connection = async {
            disconnection.cancelled().await;
            self.recorder.monitor.abandon_statement(trace, session.get_workload_class());
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = work => result,
            never = watch_connection => never,
        };
        self.has_ended = true;
        if let Err(error) = &result {
            self.recorder
                .record_statement_error(session, query.get_text(), Some(trace), error)
                .await;
        }
        result
    }
}

impl Drop for WatchedStatement<'_> {
    fn drop(&mut self) {
        if self.has_ended {
            return;
        }
        let (QueryRequest { session, query, trace, .. }, monitor) =
            (&self.request, &self.recorder.monitor);
        let (class, application_name) = get_origin(session);
        monitor.abandon_statement(trace, class);
        if !trace.has_recipient() {
            let message = "the client disconnected before the statement was accepted";
            let (sql, error) = (query.get_text(), Error::new(ErrorKind::Cancelled, message));
            let rejection = create_rejection(session, &application_name, sql, Some(trace), &error);
            monitor.get_history().record_dropped_statement(&rejection, trace);
        }
    }
}

impl Drop for WatchedWait<'_> {
    fn drop(&mut self) {
        if !self.has_ended
            && !(self.is_interrupted)()
            && let Ok(runtime) = Handle::try_current()
        {
            let (recorder, user) = (Arc::clone(self.recorder), self.user.to_owned());
            runtime.spawn(recorder.abandon_query(user, self.query_id, self.started_at.elapsed()));
        }
    }
}

fn create_rejection<'a>(
    session: &'a Session,
    application_name: &'a str,
    sql: &'a str,
    trace: Option<&StatementTrace>,
    error: &'a Error,
) -> Rejection<'a> {
    Rejection {
        user: session.get_user(),
        group: session.get_grants().get_membership().get_primary_group(),
        application_name,
        class: session.get_workload_class(),
        sql,
        elapsed: trace.map_or(Duration::ZERO, |trace| trace.get_arrival_time().elapsed()),
        error,
        grants: Some(session.get_grants()),
    }
}

fn get_origin(session: &Session) -> (WorkloadClass, String) {
    let name = session.show("application_name").map(|setting| setting.value).unwrap_or_default();
    (session.get_workload_class(), truncate_application_name(&name))
}
