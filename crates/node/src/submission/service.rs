//! What the client protocols call: submit, look up, wait for and cancel a query.

use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use arrow::datatypes::{DataType, Schema};
use async_trait::async_trait;
use datafusion::scalar::ScalarValue;
use futures::{FutureExt, StreamExt, TryStreamExt};
use metrics_exporter_prometheus::PrometheusHandle;
use sha2::{Digest, Sha256};
use shoal_core::{
    AccountLease, Error, ErrorKind, NodeId, Priority, QueryAccount, QueryId, QueryState,
    QueryStatus, RequiredGrants, Result,
};
use shoal_executor::{EncodedGraph, Executor, ResultIndex};
use shoal_ledger::{IdempotencyKey, Ledger, Manifest, Outcome, QueryHeader, parse_log_days};
use shoal_monitor::{
    CostRanking, CostSelection, Monitor, Overview, PlanningTimes, QueryRecord, QueryReport,
    StatementTrace,
};
use shoal_pgcatalog::{Backends, QueryLimiter, SystemCatalog};
use shoal_planner::SplitOptions;
use shoal_scheduler::{AcceptRule, AdmissionRequest, Progress, Submission};
use shoal_server::{
    GuardedResult, Permit, PollingService, QueryRequest, QueryResult, QueryService, RequestMemory,
    WriteService,
};
use shoal_sql::{COMMAND_METADATA_KEY, Description, Query, Session};
use shoal_storage::Storage;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::ENGINE_VERSION;
use crate::control::query_counts::QueryCounter;
use crate::control::waiters::Acceptance;
use crate::control::{ControlHandle, report_shutdown};
use crate::forwarding::queries::Forwarder;
use crate::memory::guard::is_memory_short;
use crate::memory::plans::{PlanMemory, PlanningAccount};
use crate::monitoring::unpruned_scans::find_unpruned_scan;
use crate::planning::limiter::NodeLimiter;
use crate::planning::predictions::Predictions;
use crate::planning::{PinnedPlan, PlanSource, QueryPlanner, describe_recurrence};
use crate::readiness::store_access::StoreAccessChecker;
use crate::sharing::{QuerySharing, Role, derive_sharing_key};
use crate::submission::acceptance::{PlannedSubmission, Preparation, convert_lookup};
use crate::submission::owners::{QueryOwners, is_own_write};
use crate::submission::pages::TokenKey;
use crate::submission::rejections::RejectionRecorder;
use crate::submission::results::{ResultReader, estimate_transfer_bytes};
use crate::submission::write_outcomes::PendingWrites;

/// Planning is ranked as if it had begun this much earlier, so that it precedes the tasks of every
/// dashboard that is not late. Planning that takes long loses the lead.
const PLANNING_LEAD: Duration = Duration::from_secs(5);
/// Planning takes tens of times a statement's size in memory, so a node plans statements of only
/// this many MiB at once. Those under 1 MiB never wait.
pub(crate) const MAX_PLANNED_MIB: usize = 16;

pub(crate) struct NodeService {
    pub(crate) node_id: NodeId,
    pub(crate) planner: Arc<QueryPlanner>,
    pub(crate) executor: Arc<Executor>,
    /// It has [`MAX_PLANNED_MIB`] permits.
    pub(crate) planning_permits: Arc<Semaphore>,
    pub(crate) plan_memory: Arc<PlanMemory>,
    /// All but the cluster's size, which changes.
    pub(crate) split_options: SplitOptions,
    pub(crate) limiter: Arc<NodeLimiter>,
    pub(crate) request_memory: RequestMemory,
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) result_retention: Duration,
    pub(crate) temporary_limit_bytes: u64,
    pub(crate) query_log_days: u32,
    pub(crate) results: ResultReader,
    pub(crate) result_index: Arc<ResultIndex>,
    pub(crate) sharing: Arc<QuerySharing>,
    pub(crate) owners: Arc<QueryOwners>,
    pub(crate) pending_writes: PendingWrites,
    pub(crate) query_counter: QueryCounter,
    pub(crate) token_key: TokenKey,
    pub(crate) control: ControlHandle,
    pub(crate) forwarder: Arc<Forwarder>,
    pub(crate) store_access: Arc<StoreAccessChecker>,
    /// Cancelled when the grace period of a drain ends.
    pub(crate) drain_expiry: CancellationToken,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) rejections: Arc<RejectionRecorder>,
    pub(crate) storage: Storage,
    pub(crate) backends: Arc<Backends>,
    pub(crate) metrics: PrometheusHandle,
}

#[async_trait]
impl QueryService for NodeService {
    async fn describe(
        &self,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
    ) -> Result<Description> {
        let request = QueryRequest::new(session.clone(), query.clone(), Vec::new());
        let _planning = self.rejections.track_planning(&request);
        let describe =
            |it| self.control.fail_when_isolated(self.describe_or_forward(it, declared_types));
        self.observe_statement(request, describe).await
    }

    async fn explain(&self, request: QueryRequest, _is_verbose: bool) -> Result<String> {
        request.session.get_grants().check_statistics("EXPLAIN")?;
        let explain = |it| self.control.fail_when_isolated(self.explain_or_forward(it));
        self.observe_statement(request, explain).await
    }

    async fn submit(&self, request: QueryRequest) -> Result<QueryStatus> {
        let session = request.session.clone();
        let status = self.observe_statement(request, |it| self.route_query(it)).await?;
        self.rejections.record_accept(&session, &status);
        Ok(status)
    }

    async fn get_status(&self, user: &str, query_id: QueryId) -> Result<QueryStatus> {
        let request = async {
            self.owners.check_owner(&self.forwarder, user, query_id).await?;
            match self.control.recent_manifests.find_manifest(query_id) {
                Some(manifest) => Ok(self.describe_manifest(user, &manifest)),
                None => {
                    Ok(self.describe_progress(user, &self.forwarder.find_query(query_id).await?))
                }
            }
        };
        let status = self.control.fail_when_isolated(request).await;
        status.map_err(|error| self.pending_writes.convert_error(user, query_id, error))
    }

    async fn wait_for_result(&self, user: &str, query_id: QueryId) -> Result<GuardedResult> {
        let record_error = {
            let (rejections, user, start) =
                (self.rejections.clone(), user.to_owned(), Instant::now());
            move |error: Error| {
                let (rejections, user) = (rejections.clone(), user.clone());
                async move {
                    rejections
                        .record_delivery_error(&user, query_id, start.elapsed(), &error)
                        .await;
                    error
                }
            }
        };
        let expiry = self.drain_expiry.clone();
        let result = self.control.fail_when_isolated(self.open_result(user, query_id));
        let result = expiry.run_until_cancelled(result).await;
        let result = result.unwrap_or_else(|| Err(report_drain_expiry(query_id)));
        let (QueryResult { schema, batches }, required_grants) = match result {
            Ok(outcome) => {
                self.pending_writes.record_delivery(user, query_id);
                outcome?
            }
            Err(error) => {
                let error = self.pending_writes.convert_error(user, query_id, error);
                return Err(record_error(error).await);
            }
        };
        if is_write_result(&schema) {
            // Its one row is in the manifest, and a drain must not withhold it.
            return Ok(GuardedResult::new(QueryResult { schema, batches }, required_grants));
        }
        let batches = batches.map(move |batch| {
            if expiry.is_cancelled() { Err(report_drain_expiry(query_id)) } else { batch }
        });
        let batches = batches.or_else(move |error| record_error(error).map(Err));
        Ok(GuardedResult::new(QueryResult { schema, batches: batches.boxed() }, required_grants))
    }

    async fn cancel(&self, user: &str, query_id: QueryId) -> Result<QueryStatus> {
        let request = async {
            self.owners.check_owner(&self.forwarder, user, query_id).await?;
            let manifest = self.forwarder.cancel_query(query_id).await?;
            Ok(self.describe_manifest(user, &manifest))
        };
        let status = self.control.fail_when_isolated(request).await;
        status.map_err(|error| self.pending_writes.convert_error(user, query_id, error))
    }

    async fn record_rejection(&self, session: &Session, sql: &str, error: &Error) {
        self.rejections.record_statement_error(session, sql, None, error).await;
    }

    fn get_request_memory(&self) -> &RequestMemory {
        &self.request_memory
    }

    fn open_account(&self, session: &Session) -> AccountLease {
        self.limiter.open_account(session)
    }

    fn admit_catalog_rows(&self, user: &str, size_bytes: usize) -> Result<Option<Permit>> {
        self.results.admit_catalog_rows(user, size_bytes)
    }

    async fn get_progress(&self, user: &str, query_id: QueryId) -> Result<QueryRecord> {
        self.fetch_record(user, query_id).await
    }

    async fn get_report(&self, user: &str, query_id: QueryId) -> Result<QueryReport> {
        self.fetch_report(user, query_id).await
    }

    async fn get_overview(&self, user: &str) -> Result<Overview> {
        self.owners.get_grants(user).check_statistics("the list of queries")?;
        Ok(self.monitor.get_overview(&self.owners.get_grants(user)).await)
    }

    async fn rank_costs(&self, user: &str, selection: CostSelection) -> Result<CostRanking> {
        let grants = self.owners.get_grants(user);
        grants.check_statistics("the costs of queries")?;
        Ok(self.monitor.rank_costs(&grants, selection).await)
    }

    async fn cancel_planning(&self, user: &str, node_id: NodeId, id: QueryId) -> Result<()> {
        self.monitor.cancel_planning(&self.owners.get_grants(user), node_id, id).await
    }

    fn get_polling_service(&self) -> Result<&dyn PollingService> {
        Ok(self)
    }

    fn get_write_service(&self) -> Result<&dyn WriteService> {
        Ok(self)
    }

    fn get_system_catalog(&self) -> &Arc<SystemCatalog> {
        &self.planner.system_catalog
    }

    fn get_backends(&self) -> &Arc<Backends> {
        &self.backends
    }

    fn is_ready(&self) -> bool {
        !self.control.state.borrow().has_local_fault && !self.store_access.has_local_fault()
    }

    fn render_metrics(&self) -> String {
        metrics::gauge!("shoal_node_ready").set(u8::from(self.is_ready()));
        self.metrics.render()
    }
}

impl NodeService {
    /// Submits a query at this node, or at a peer if this one is slow.
    async fn route_query(&self, request: QueryRequest) -> Result<QueryStatus> {
        if self.drain_expiry.is_cancelled() {
            return Err(report_shutdown());
        }
        let keyed_query = request.idempotency_key.is_some().then(|| request.query.clone());
        // The requests that share an ID may retry it, so their protocol calls `find_or_abort_write` itself.
        let progress = if request.is_catalog_write() && request.query_id.is_none() {
            self.submit_write(request).boxed().await?
        } else {
            let query_id = request.query_id.unwrap_or_else(|| self.create_query_id());
            self.control.fail_when_isolated(self.submit_or_forward(request, query_id)).await?
        };
        let header = progress.get_header();
        if keyed_query.is_some_and(|query| query.get_text() != header.sql) {
            let message = format!(
                "idempotency_key belongs to query {}, which has other SQL",
                header.query_id
            );
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        self.owners.record_owner(header);
        self.pending_writes.record_accept(header);
        Ok(self.describe_progress(&header.user, &progress))
    }

    pub(crate) async fn describe_locally(
        &self,
        request: QueryRequest,
        declared_types: Vec<Option<DataType>>,
    ) -> Result<Description> {
        let planner = Arc::clone(&self.planner);
        let describe = |QueryRequest { session, query, .. }| async move {
            planner.describe_query(&session, &query, &declared_types).await
        };
        let description = self.run_planning(request, describe).await;
        self.store_access.observe_catalog(description, |_| false).await
    }

    pub(crate) async fn explain_locally(&self, request: QueryRequest) -> Result<String> {
        let (planner, options) = (Arc::clone(&self.planner), self.create_split_options(&request));
        let explain = |request| async move {
            match planner.plan_query(&request, None, None, |_| ready(None)).await?.source {
                PlanSource::Planned(plan, _) => {
                    Ok(shoal_planner::plan_stages(plan, &options)?.to_string())
                }
                PlanSource::Reused(_) => Err(Error::internal("EXPLAIN reused a graph")),
            }
        };
        let plan = self.run_planning(request, explain).await;
        self.store_access.observe_catalog(plan, |_| false).await
    }

    /// Runs `work` on `request`. It records an error as a rejection, and a disconnect as an abandonment.
    async fn observe_statement<T, F: Future<Output = Result<T>>>(
        &self,
        mut request: QueryRequest,
        work: impl FnOnce(QueryRequest) -> F,
    ) -> Result<T> {
        request.trace = StatementTrace::default();
        let statement = self.rejections.watch_statement(&request);
        statement.observe_work(work(request)).await
    }

    /// Admits and plans a query whose `query_id` another node may submit too, and makes this node its
    /// driver. An idempotency key takes precedence over that ID.
    pub(crate) async fn submit_forwarded(
        &self,
        request: QueryRequest,
        query_id: QueryId,
    ) -> Result<Progress> {
        self.submit_prepared(self.prepare_submission(request, query_id, true).await?).await
    }

    /// The part of a submission that writes nothing.
    pub(crate) async fn prepare_submission(
        &self,
        request: QueryRequest,
        query_id: QueryId,
        is_forwarded: bool,
    ) -> Result<Preparation> {
        request.session.get_grants().check_workload_class(request.session.get_workload_class())?;
        let _planning = self.rejections.track_planning(&request);
        let Some(text) = &request.idempotency_key else {
            return self.admit_and_plan(request, query_id, is_forwarded, None).await;
        };
        let hash = hash_idempotency_key(request.session.get_user(), text);
        let lookup = self.ledger.look_up_key(hash).await;
        let (key, lookup) = self.store_access.observe_ledger(lookup).await?;
        match convert_lookup(lookup) {
            Some(existing) => Ok(Preparation::Existing(existing)),
            None => self.admit_and_plan(request, query_id, is_forwarded, Some(key)).await,
        }
    }

    async fn admit_and_plan(
        &self,
        request: QueryRequest,
        query_id: QueryId,
        is_forwarded: bool,
        key: Option<IdempotencyKey>,
    ) -> Result<Preparation> {
        let session = &request.session;
        let (class, user) = (session.get_workload_class(), session.derive_user_key());
        let mut reservation = self.control.start_planning(AdmissionRequest { class, user }).await?;
        reservation.count_claim = self.query_counter.claim_query(session, query_id).await?;
        let is_keyed = key.is_some() || is_forwarded || request.is_catalog_write();
        let retention = self.choose_retention(query_id, is_forwarded);
        // A transaction keeps the objects that its queries pin.
        let mut planned = if is_keyed || session.get_pinned_objects().is_some() {
            self.plan_submission(request, query_id, is_keyed, retention, None, Instant::now())
                .await?
        } else {
            self.plan_during_check(request, query_id).await?
        };
        // A peer may store this header.
        if planned.submission.header.write.is_some() {
            let reads =
                tokio::try_join!(self.ledger.read_identity(), self.ledger.open_write_generation());
            let (identity, generation) = self.store_access.observe_ledger(reads).await?;
            if let Some(write) = &mut Arc::make_mut(&mut planned.submission.header).write {
                (write.ledger_identity, write.generation) = (Some(identity), generation);
            }
        }
        Ok(Preparation::Planned(Box::new(planned), key, reservation))
    }

    pub(crate) async fn submit_prepared(&self, preparation: Preparation) -> Result<Progress> {
        let acceptance = self.submit_to_scheduler(preparation).await?;
        self.confirm_acceptance(acceptance).await
    }

    pub(crate) async fn submit_to_scheduler(&self, preparation: Preparation) -> Result<Acceptance> {
        match preparation {
            Preparation::Existing(progress) => Ok(Acceptance::Durable(progress)),
            Preparation::Planned(planned, key, reservation) => {
                let trace = planned.trace.clone();
                trace.begin_accept_attempt();
                let outcome = self.accept_query(*planned, key, reservation).await;
                // The second is the error of a write whose idempotency key has got a refusal.
                if let Err(Error { kind: ErrorKind::Busy | ErrorKind::WriteConflict, .. }) = outcome
                {
                    trace.record_refused_attempt();
                }
                self.store_access.observe_ledger(outcome).await
            }
        }
    }

    /// Also returns the second argument of [`GuardedResult::new`]. The inner error is the query's saved outcome.
    async fn open_result(
        &self,
        user: &str,
        query_id: QueryId,
    ) -> Result<Result<(QueryResult, Option<RequiredGrants>)>> {
        let mut awaited_permit = None;
        loop {
            self.owners.check_owner(&self.forwarder, user, query_id).await?;
            let outcome = self.forwarder.wait_for_outcome(query_id);
            let is_interrupted = || self.control.is_isolated() || self.drain_expiry.is_cancelled();
            let manifest =
                self.rejections.observe_wait(user, query_id, outcome, &is_interrupted).await?;
            let result = match self.owners.check_outcome(user, &manifest)? {
                Ok(result) => result,
                Err(error) => return Ok(Err(error)),
            };
            let size_bytes = estimate_transfer_bytes(result);
            let permit =
                awaited_permit.or_else(|| self.results.try_admit_transfer(user, size_bytes));
            if let Some(permit) = permit {
                let header = &manifest.header;
                let required = (!is_own_write(user, header)).then(|| header.get_required_grants());
                let rows =
                    self.results.read_result(permit, result.clone(), &self.forwarder).await?;
                return Ok(Ok((rows, required)));
            }
            // No quota counts the inline rows of a waiting client, so they are read again afterwards.
            drop(manifest);
            awaited_permit = Some(self.results.admit_transfer(user, size_bytes).await?);
        }
    }

    fn create_split_options(&self, request: &QueryRequest) -> SplitOptions {
        let class = request.session.get_workload_class();
        let (node_count, thread_count) = self.control.state.borrow().pool_sizes[class as usize];
        SplitOptions {
            node_count,
            thread_count,
            is_fragment_cache_enabled: request.session.is_fragment_cache_enabled(),
            ..self.split_options
        }
    }

    /// Runs `plan` on the compute threads, where it can be preempted, cancelled and stopped for its
    /// memory. Catalog queries have limits of their own.
    pub(super) async fn run_planning<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        request: QueryRequest,
        plan: impl FnOnce(QueryRequest) -> F + Clone,
    ) -> Result<T> {
        let QueryRequest { session, query, parameters, .. } = &request;
        let (class, user) = (session.get_workload_class(), session.derive_user_key());
        let size_bytes =
            query.get_text().len() + parameters.iter().map(ScalarValue::size).sum::<usize>();
        if query.is_catalog_query() {
            return plan(request).await;
        }
        let priority = Priority {
            class,
            accepted_at_micros: (self.ledger.get_store_time() - PLANNING_LEAD).0,
        };
        let permit_count = (size_bytes >> 20).min(MAX_PLANNED_MIB) as u32;
        let start_planning = |account: Arc<PlanningAccount>| {
            let permit = Arc::clone(&self.planning_permits).acquire_many_owned(permit_count);
            let plan_memory = Arc::clone(&self.plan_memory);
            let planning = plan.clone()(request.clone());
            self.executor.run_planning(QueryId(rand::random()), priority, user, async move {
                account.get_or_init(QueryAccount::get_current);
                let _permit = permit.await;
                plan_memory.throttle_planning(class, planning).await
            })
        };
        let planning = self.plan_memory.limit_planning(class, start_planning);
        (request.cancellation.run_until_cancelled(planning).await)
            .ok_or_else(report_cancellation)?
    }

    pub(crate) async fn plan_submission(
        &self,
        request: QueryRequest,
        query_id: QueryId,
        is_keyed: bool,
        retention: Duration,
        predictions: Option<Arc<Predictions>>,
        started_at: Instant,
    ) -> Result<PlannedSubmission> {
        let accepted_at_micros = get_unix_micros() - started_at.elapsed().as_micros() as u64;
        let accepted_at = self.ledger.get_store_time() - started_at.elapsed();
        let (session, query) = (request.session.clone(), request.query.clone());
        let (trace, cancellation) = (request.trace.clone(), request.cancellation.clone());
        let (planner, options) = (Arc::clone(&self.planner), self.create_split_options(&request));
        let (class, user) = (session.get_workload_class(), session.derive_user_key());
        let result_index = Arc::clone(&self.result_index);
        let sharing = Arc::clone(&self.sharing);
        let limits = self.limiter.limits.load().get_limits(class, user);
        let run_time = self.limiter.get_run_time(&session).min(retention);
        let plan = |request: QueryRequest| async move {
            let mut role = Role::Independent;
            let find_graph = |digest| {
                let (key, role) = (derive_sharing_key(&request, digest, limits), &mut role);
                async move { sharing.join_queries(key?, role).await }
            };
            let PinnedPlan { source, catalog_time, snapshots, tables, listing_grants, write } =
                planner
                    .plan_query(&request, limits.scan_bytes, predictions.as_deref(), find_graph)
                    .await?;
            let parameters = request.parameters.iter().map(ToString::to_string).collect();
            let graph = match source {
                PlanSource::Planned(plan, schema) => {
                    if let Some(scan) = find_unpruned_scan(&plan) {
                        request.trace.record_unpruned_scan(scan);
                    }
                    let recurrence = describe_recurrence(&request, &plan);
                    let graph = result_index.encode_graph(
                        plan,
                        &options,
                        &schema,
                        recurrence,
                        (class, user),
                        started_at + run_time,
                    );
                    match graph.await? {
                        EncodedGraph::Tasks(graph) => graph,
                        EncodedGraph::Answer(graph, compute_time) => {
                            request.trace.record_evaluation(compute_time);
                            role.publish_constant_graph(&graph);
                            graph
                        }
                    }
                }
                PlanSource::Reused(graph) => graph,
            };
            Ok((graph, role, parameters, catalog_time, snapshots, tables, listing_grants, write))
        };
        let (graph, role, parameters, catalog_time, snapshots, tables, listing_grants, write) =
            self.run_planning(request, plan).await?;
        let graph = self.plan_memory.admit_graph(graph, class, is_memory_short())?;
        let deferral = role.defer_to_peers(&graph, started_at + run_time);
        let role =
            cancellation.run_until_cancelled(deferral).await.ok_or_else(report_cancellation)?;
        if let Role::Refused(error) = role {
            shoal_scheduler::count_refusal(class);
            return Err(error);
        }
        let header = QueryHeader {
            query_id,
            user: session.get_user().to_owned(),
            membership: session.get_grants().get_membership().clone(),
            sql: query.get_text().to_owned(),
            parameters,
            settings: session.get_settings(),
            snapshots,
            tables,
            listing_grants,
            priority: Priority { class: session.get_workload_class(), accepted_at_micros },
            accepted_by: self.node_id,
            accepted_at,
            retention: Some(retention),
            query_log_days: parse_log_days(query_id).unwrap_or_default(),
            engine_version: ENGINE_VERSION.to_owned(),
            // A query that ran for longer would expire without an outcome.
            statement_timeout: Some(run_time),
            takeover_timeout: session.get_takeover_timeout(),
            write,
            followed_key: role.get_followed_key(),
        };
        let planning_time = started_at.elapsed();
        let queue_time = started_at.saturating_duration_since(trace.get_arrival_time());
        let times = PlanningTimes::new(queue_time, catalog_time, planning_time);
        let accept_rule = if is_keyed { AcceptRule::Keyed } else { AcceptRule::IfSlow };
        let submission = Submission { header: Arc::new(header), graph, accept_rule, planning_time };
        Ok(PlannedSubmission {
            submission,
            times,
            trace,
            started_at,
            role,
            cancellation,
            early_start: None,
        })
    }

    fn describe_progress(&self, user: &str, progress: &Progress) -> QueryStatus {
        match progress {
            Progress::Accepted { header, driver } => describe_running(header, *driver),
            Progress::Finished(manifest) => self.describe_manifest(user, manifest),
        }
    }

    fn describe_manifest(&self, user: &str, manifest: &Manifest) -> QueryStatus {
        let required = manifest.header.get_required_grants();
        let state = match &manifest.outcome {
            Outcome::Succeeded(_) => QueryState::Succeeded,
            Outcome::Failed(error) => {
                QueryState::Failed(self.owners.get_grants(user).redact_error(error, &required))
            }
            Outcome::Cancelled(error) => QueryState::Cancelled(error.clone()),
        };
        let manifest_url = Some(self.ledger.get_manifest_url(manifest.header.query_id));
        QueryStatus { state, manifest_url, ..describe_running(&manifest.header, manifest.driver) }
    }
}

fn report_cancellation() -> Error {
    Error::new(ErrorKind::Cancelled, "the query was cancelled in planning")
}

fn is_write_result(schema: &Schema) -> bool {
    schema.fields().first().is_some_and(|it| it.metadata().contains_key(COMMAND_METADATA_KEY))
}

fn get_unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn report_drain_expiry(query_id: QueryId) -> Error {
    let message = format!(
        "{}: reattach at another node with SELECT * FROM query_result('{query_id}')",
        report_shutdown()
    );
    Error::new(ErrorKind::Unavailable, message)
}

fn describe_running(header: &QueryHeader, driver: NodeId) -> QueryStatus {
    QueryStatus {
        query_id: header.query_id,
        state: QueryState::Running,
        driver,
        snapshots: header.snapshots.clone(),
        manifest_url: None,
    }
}

/// The hash is cryptographic, so that no user can choose a key that names another user's query.
pub(crate) fn hash_idempotency_key(user: &str, idempotency_key: &str) -> QueryId {
    let digest = Sha256::new()
        .chain_update((user.len() as u64).to_le_bytes())
        .chain_update(user)
        .chain_update(idempotency_key)
        .finalize();
    QueryId(u128::from_be_bytes(*digest.first_chunk().expect("SHA-256 has 32 bytes")))
}
