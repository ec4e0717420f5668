//! Passes the new queries of a slow, draining or cut-off node to a peer, before they are planned.
//!
//! The peer becomes the query's first driver and sends back what it committed, so the client's node
//! needs neither CPU time nor the store. If the peer fails, the node continues as it would have.
//! Such a node also asks a peer for the outcomes and result files that its clients wait for, and
//! to cancel queries.

use std::convert::Infallible;
use std::future::pending;
use std::io::Cursor;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::error::Result as DataFusionResult;
use datafusion::scalar::ScalarValue;
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use quick_cache::sync::Cache;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_cluster::Cluster;
use shoal_core::{Error, ErrorKind, Grants, NodeId, QueryGraph, QueryId, Result, WorkloadClass};
use shoal_ledger::{Ledger, Manifest, QueryHeader, ResultFile, report_unknown_query};
use shoal_monitor::StatementTrace;
use shoal_scheduler::{Event, Progress, Submission};
use shoal_server::QueryRequest;
use shoal_sql::{
    Session, StartTimes, Statement, TemporaryObjects, convert_error, parse_in_dialect,
};
use shoal_storage::FailedRead;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::control::ControlHandle;
use crate::control::waiters::{Acceptance, UnconfirmedCommit};
use crate::forwarding::store_requests::{RelayedStore, StoreRequest};
use crate::peers::requests::{RequestKind, send_request};
use crate::readiness::store_access::may_be_local_fault;
use crate::submission::acceptance::{Preparation, convert_lookup};
use crate::submission::service::NodeService;

/// After this time the node also plans the query itself. The accept record decides whose plan runs.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time the node also watches the query through the ledger, in case the peer is lost.
const WATCH_DELAY: Duration = Duration::from_secs(1);
/// After this time another peer is asked, in case the first is paused.
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);
/// A majority of these decides whether a failed read is this node's own fault.
const PROBED_PEER_COUNT: usize = 5;
/// Exceeds the peer's own timeout, so that a peer whose probe times out has a vote.
const PROBE_TIMEOUT: Duration = shoal_storage::PROBE_TIMEOUT.saturating_add(Duration::from_secs(1));
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// The most peers that are asked in turn to make a ledger request.
const ASKED_PEER_COUNT: usize = 3;
const FENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Clients ask for a result soon after they submit. A miss costs a ledger lookup.
const REMEMBERED_QUERY_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
enum Request {
    Submit { query_id: QueryId, request: EncodedRequest },
    ConfirmAccept { header: Bytes, graph: Arc<QueryGraph> },
    CommitShared(Vec<Bytes>),
    FindQuery(QueryId),
    FindOrAbortWrite(QueryId),
    WaitForOutcome(QueryId),
    Cancel(QueryId),
    CancelPlanning(QueryId),
    ReadResultFile(ResultFile),
    FenceResult(QueryId),
    ProbeAccess { url: String, table_name: Option<String> },
    ProbeLedger,
    Store(StoreRequest),
}

/// A [`QueryRequest`] with the grants and policies that the client's node gave it. The receiver's own
/// users may differ, and supply only the limits on resources.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedRequest {
    user: String,
    grants: Grants,
    database: String,
    settings: Vec<(String, String)>,
    transaction_start: SystemTime,
    statement_start: SystemTime,
    /// For how long the client has waited.
    elapsed: Duration,
    sql: String,
    /// An Arrow IPC stream of one row.
    parameters: Vec<u8>,
    idempotency_key: Option<String>,
    temporary_objects: Option<TemporaryObjects>,
    shadowed_names: Vec<String>,
}

/// Records are in the ledger's encoding.
#[derive(Serialize, Deserialize)]
enum EncodedProgress {
    Accepted { header: Bytes, driver: NodeId },
    Finished(Bytes),
}

pub(crate) struct Forwarder {
    cluster: Cluster,
    control: ControlHandle,
    ledger: Arc<Ledger>,
    store: Arc<RelayedStore>,
    /// The peer that received each forwarded query.
    substitutes: Cache<QueryId, NodeId>,
    /// Of the queries that peers have forwarded.
    cancellations: Cache<QueryId, CancellationToken>,
}

impl Forwarder {
    /// `store` is that of `ledger`.
    pub(crate) fn new(
        cluster: Cluster,
        control: ControlHandle,
        (ledger, store): (Arc<Ledger>, Arc<RelayedStore>),
    ) -> Arc<Self> {
        let forwarder = Arc::new(Self {
            cluster,
            control,
            ledger,
            store,
            substitutes: Cache::new(REMEMBERED_QUERY_COUNT),
            cancellations: Cache::new(REMEMBERED_QUERY_COUNT),
        });
        _ = forwarder.store.forwarder.set(Arc::downgrade(&forwarder));
        forwarder
    }

    /// Returns false while this node is slow, draining, cut off or withdrawn.
    pub(crate) fn is_available(&self) -> bool {
        self.control.state.borrow().is_available
    }

    /// Returns up to `max_count` different eligible peers, in random order.
    pub(crate) async fn list_substitutes(&self, max_count: usize) -> Vec<NodeId> {
        let key = rand::random();
        let peers = self.control.inspect_scheduler(move |it| it.list_substitutes(key)).await;
        peers.into_iter().flatten().take(max_count).collect()
    }

    /// Returns the answer of `peer` to an encoded `CatalogRequest`.
    pub(crate) async fn send_catalog_request(&self, peer: NodeId, request: Bytes) -> Result<Bytes> {
        send_request(&self.cluster, peer, RequestKind::Catalog, &request).await
    }

    pub(super) async fn send_store_request<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: StoreRequest,
    ) -> Result<T> {
        self.call_peer(peer, &Request::Store(request)).await
    }

    /// Returns the peer that should run a new query, or `None` if this node must.
    async fn choose_substitute(&self, class: WorkloadClass) -> Option<NodeId> {
        if self.control.state.borrow().drives_class[class as usize] {
            return None;
        }
        let key = rand::random();
        self.control.inspect_scheduler(move |it| it.choose_driver(class, key)).await.ok()?
    }

    pub(super) async fn has_store_fault(&self) -> bool {
        !self.is_available()
            && self.control.inspect_scheduler(|it| it.has_store_fault()).await.unwrap_or(false)
    }

    /// Completes with an available peer once the store fails this node's requests.
    pub(crate) async fn wait_for_store_fault(&self) -> NodeId {
        loop {
            sleep(WATCH_DELAY).await;
            if self.has_store_fault().await
                && let Some(peer) = self.find_substitute().await
            {
                return peer;
            }
        }
    }

    /// Ends the planning of `query_id` at `substitute`, whose answer then tells if it was accepted.
    async fn relay_cancellation(
        &self,
        substitute: NodeId,
        query_id: QueryId,
        cancellation: CancellationToken,
    ) -> Infallible {
        cancellation.cancelled().await;
        _ = self.call_peer::<()>(substitute, &Request::CancelPlanning(query_id)).await;
        pending().await
    }

    /// A cancellation may arrive before its submission.
    fn get_cancellation(&self, query_id: QueryId) -> CancellationToken {
        let create_token = || Ok::<_, Infallible>(CancellationToken::new());
        let Ok(token) = self.cancellations.get_or_insert_with(&query_id, create_token);
        token
    }

    async fn forward_query(&self, substitute: NodeId, request: Request) -> Result<Progress> {
        let progress = EncodedProgress::decode(self.call_peer(substitute, &request).await?)?;
        metrics::counter!("shoal_queries_forwarded_total").increment(1);
        if let Progress::Accepted { header, .. } = &progress {
            self.substitutes.insert(header.query_id, substitute);
        }
        Ok(progress)
    }

    /// Returns the committed outcome of any query, from its substitute if it was forwarded.
    pub(crate) async fn wait_for_outcome(&self, query_id: QueryId) -> Result<Arc<Manifest>> {
        let request = Request::WaitForOutcome(query_id);
        let decode = |manifest: Bytes| Manifest::decode(&manifest).map(Arc::new);
        let watch_ledger =
            || self.read_ledger(self.control.wait_for_outcome(query_id), &request, decode);
        let Some((_, substitute)) = self.substitutes.remove(&query_id) else {
            return watch_ledger().await;
        };
        let ask_substitute = async {
            match self.call_peer(substitute, &request).await {
                Ok(manifest) => decode(manifest),
                Err(_) => watch_ledger().await,
            }
        };
        let watch_later = sleep(WATCH_DELAY).then(|()| watch_ledger());
        Ok(select_ok([ask_substitute.boxed(), watch_later.boxed()]).await?.0)
    }

    /// Cancels a query unless it has finished, and returns its outcome.
    pub(crate) async fn cancel_query(&self, query_id: QueryId) -> Result<Arc<Manifest>> {
        let local_cancel = self.cancel_locally(self.find_query(query_id).await?);
        let decode = |manifest: Bytes| Manifest::decode(&manifest).map(Arc::new);
        self.read_ledger(local_cancel, &Request::Cancel(query_id), decode).await
    }

    async fn cancel_locally(&self, progress: Progress) -> Result<Arc<Manifest>> {
        match progress {
            Progress::Accepted { header, driver } => {
                self.control.cancel_query(header, driver).await
            }
            Progress::Finished(manifest) => Ok(manifest),
        }
    }

    /// Returns the verified content of `file`.
    pub(crate) async fn read_result_file(&self, file: ResultFile) -> Result<Bytes> {
        let request = Request::ReadResultFile(file.clone());
        self.read_ledger(self.ledger.read_result_file(&file), &request, Ok).await
    }

    /// Returns the result of [`Ledger::fence_result`] at `driver`, or `false` if that does not reply.
    pub(crate) async fn fence_result(self: Arc<Self>, driver: NodeId, query_id: QueryId) -> bool {
        if driver == self.cluster.get_local_member().id {
            return self.ledger.fence_result(query_id);
        }
        let request = Request::FenceResult(query_id);
        timeout(FENCE_TIMEOUT, self.call_peer(driver, &request)).await == Ok(Ok(true))
    }

    /// Returns the state of any query that the ledger knows.
    pub(crate) async fn find_query(&self, query_id: QueryId) -> Result<Progress> {
        let local_read = read_progress(&self.ledger, query_id);
        self.read_ledger(local_read, &Request::FindQuery(query_id), EncodedProgress::decode).await
    }

    /// Returns the write of `query_id`, or `None` once no write can commit under that ID.
    pub(crate) async fn find_or_abort_write(&self, query_id: QueryId) -> Result<Option<Progress>> {
        let local_read = find_or_abort_write(&self.ledger, query_id);
        let decode = |it: Option<EncodedProgress>| it.map(EncodedProgress::decode).transpose();
        self.read_ledger(local_read, &Request::FindOrAbortWrite(query_id), decode).await
    }

    /// Returns the outcomes of some peers' repetitions of `read`.
    pub(crate) async fn probe_at_peers(&self, read: &FailedRead) -> Vec<Result<()>> {
        let table_name = read.table_name.as_deref().map(String::from);
        self.send_probes(Request::ProbeAccess { url: read.url.clone(), table_name }).await
    }

    /// Returns the outcomes of some peers' test writes to the ledger.
    pub(crate) async fn probe_ledger_at_peers(&self) -> Vec<Result<()>> {
        self.send_probes(Request::ProbeLedger).await
    }

    /// Peers that have withdrawn are asked too.
    async fn send_probes(&self, request: Request) -> Vec<Result<()>> {
        let local_id = self.cluster.get_local_member().id;
        let members = self.cluster.list_members();
        let peers = members.iter().map(|member| member.id).filter(|&id| id != local_id);
        let peers = peers.sample(&mut rand::rng(), PROBED_PEER_COUNT).into_iter();
        let probes = peers.map(|peer| timeout(PROBE_TIMEOUT, self.call_peer(peer, &request)));
        join_all(probes).await.into_iter().flatten().flatten().collect()
    }

    /// Returns the result of `local_read`, or a peer's answer to `request` if this node is cut off
    /// from the store or refused by it.
    async fn read_ledger<T, Answer: DeserializeOwned>(
        &self,
        local_read: impl Future<Output = Result<T>>,
        request: &Request,
        decode: impl Fn(Answer) -> Result<T>,
    ) -> Result<T> {
        let error = tokio::select! {
            result = local_read => match result {
                Err(error) if error.kind.may_be_node_local() => {
                    self.control.send_event(Event::LedgerFailed);
                    error
                }
                // A faulty endpoint may report every key as absent.
                Err(error) if self.has_store_fault().await => error,
                result => return result,
            },
            answer = self.ask_peers_while_unavailable(request) => return decode(answer),
        };
        // The query may run for long, so this request has no timeout.
        tokio::select! {
            answer = self.ask_substitutes(request) => decode(answer.unwrap_or(Err(error))?),
            answer = self.ask_peers_while_unavailable(request) => decode(answer),
        }
    }

    /// Returns the first answer that is not a transient error. After a slow error, which suggests an
    /// outage of the store, it asks no further peer.
    async fn ask_substitutes<T: DeserializeOwned>(&self, request: &Request) -> Option<Result<T>> {
        for peer in self.list_substitutes(ASKED_PEER_COUNT).await {
            let started_at = Instant::now();
            match self.call_peer(peer, request).await {
                Err(error)
                    if error.kind.is_transient() && started_at.elapsed() >= RELAY_TIMEOUT =>
                {
                    break;
                }
                Err(error) if error.kind.is_transient() => {}
                answer => return Some(answer),
            }
        }
        None
    }

    /// Completes with a peer's answer. It asks only while this node may be cut off from the store.
    async fn ask_peers_while_unavailable<T: DeserializeOwned>(&self, request: &Request) -> T {
        loop {
            sleep(WATCH_DELAY).await;
            if !self.is_available()
                && let Some(peer) = self.find_substitute().await
                && let Ok(Ok(answer)) = timeout(RELAY_TIMEOUT, self.call_peer(peer, request)).await
            {
                return answer;
            }
        }
    }

    pub(super) async fn find_substitute(&self) -> Option<NodeId> {
        let key = rand::random();
        self.control.inspect_scheduler(move |it| it.find_substitute(key)).await.ok()?
    }

    async fn call_peer<T: DeserializeOwned>(&self, peer: NodeId, request: &Request) -> Result<T> {
        let request = encode_value(request);
        decode_value(&send_request(&self.cluster, peer, RequestKind::Forward, &request).await?)
    }
}

impl NodeService {
    /// Submits a query at a peer if this node is unavailable, and here if that peer fails or is late.
    ///
    /// After an error, [`StatementTrace::may_be_accepted`] tells whether the query may run nevertheless.
    pub(crate) async fn submit_or_forward(
        &self,
        request: QueryRequest,
        query_id: QueryId,
    ) -> Result<Progress> {
        // Other nodes may submit an ID that the client knows, as they may a forwarded one.
        let is_id_known = request.query_id.is_some();
        if !self.may_forward(&request) {
            return self
                .submit_prepared(self.prepare_submission(request, query_id, is_id_known).await?)
                .await;
        }
        let substitute = match self
            .forwarder
            .choose_substitute(request.session.get_workload_class())
            .await
        {
            Some(substitute) => substitute,
            None => tokio::select! {
                preparation = self.prepare_submission(request.clone(), query_id, is_id_known) => {
                    let started_at = Instant::now();
                    let error = match preparation {
                        Ok(Preparation::Planned(planned, None, reservation)) => {
                            let submission = planned.submission.clone();
                            let preparation = Preparation::Planned(planned, None, reservation);
                            return self.submit_or_confirm(preparation, submission).await;
                        }
                        // An idempotency key leads a peer to the same query.
                        Ok(preparation) => match self.submit_prepared(preparation).await {
                            Err(error) if started_at.elapsed() < RELAY_TIMEOUT => error,
                            outcome => return outcome,
                        },
                        Err(error) => error,
                    };
                    self.find_substitute_after(&error).await.ok_or(error)?
                }
                substitute = self.forwarder.wait_for_store_fault() => substitute,
            },
        };
        let submission = Request::Submit { query_id, request: EncodedRequest::new(&request)? };
        let (cancellation, trace) = (request.cancellation.clone(), request.trace.clone());
        trace.record_forwarding(substitute, query_id);
        trace.begin_accept_attempt();
        let answer = self.forwarder.forward_query(substitute, submission).inspect(|outcome| {
            if outcome.is_err() && is_definite(outcome) {
                trace.record_refused_attempt();
            }
        });
        let answer = async {
            let relay = self.forwarder.relay_cancellation(substitute, query_id, cancellation);
            tokio::select! {
                outcome = answer => outcome,
                never = relay => match never {},
            }
        };
        let answer = answer.shared();
        match timeout(SUBMIT_TIMEOUT, answer.clone()).await {
            // This node allows the write, but the peer does not.
            Ok(Err(error)) if error.kind == ErrorKind::ReadOnly => {
                return self.submit_forwarded(request, query_id).await;
            }
            Ok(outcome) if is_definite(&outcome) => return outcome,
            _ => {}
        }
        let local_error = tokio::select! {
            outcome = self.submit_forwarded(request, query_id) => match outcome {
                Ok(progress) => return Ok(progress),
                Err(error) => error,
            },
            // The peer's error would hide that this node has accepted the query.
            Ok(progress) = answer.clone() => return Ok(progress),
        };
        // These two promise that nothing was written, but the peer may have accepted the query.
        let is_refusal = matches!(local_error.kind, ErrorKind::Busy | ErrorKind::Cancelled);
        let outcome = if is_refusal {
            timeout(SUBMIT_TIMEOUT, answer).await.ok()
        } else if may_be_local_fault(&local_error) {
            Some(answer.await)
        } else {
            return Err(local_error);
        };
        match outcome {
            Some(Ok(progress)) => return Ok(progress),
            // This node may have accepted the query.
            _ if local_error.kind == ErrorKind::Unavailable => return Err(local_error),
            Some(outcome) if is_definite(&outcome) => return outcome,
            _ if !is_refusal && self.store_access.check_access().await => return Err(local_error),
            _ => {}
        }
        let message = format!(
            "query {query_id} was forwarded to node {substitute}, which may have accepted it but \
             did not confirm that, and this node could not run it: {local_error}"
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Only this node has a transaction's snapshots, and no peer may run a write that this node refuses.
    pub(crate) fn may_forward(&self, request: &QueryRequest) -> bool {
        let QueryRequest { session, query, .. } = request;
        session.get_pinned_objects().is_none()
            && query.get_write().is_none_or(|it| self.planner.check_write(session, it).is_ok())
    }

    /// A failed write may have been applied, and its query has begun to run. So a peer repeats the
    /// same accept record, and neither plans the statement nor gives it another ID.
    async fn submit_or_confirm(
        &self,
        preparation: Preparation,
        submission: Submission,
    ) -> Result<Progress> {
        let error = match self.submit_to_scheduler(preparation).await {
            Err(error) if error.kind == ErrorKind::Unavailable => error,
            outcome => return self.confirm_acceptance(outcome?).await,
        };
        let request =
            Request::ConfirmAccept { header: submission.header.encode(), graph: submission.graph };
        match timeout(CONFIRMATION_TIMEOUT, self.forwarder.ask_substitutes(&request)).await {
            Ok(Some(Ok(progress))) => EncodedProgress::decode(progress),
            _ => Err(error),
        }
    }

    /// Has a peer repeat the write of shared manifests if it failed here. Their queries must never get
    /// an accept record, because the failed write may still be applied.
    pub(crate) async fn confirm_acceptance(&self, acceptance: Acceptance) -> Result<Progress> {
        let UnconfirmedCommit { manifests, index, error } = match acceptance {
            Acceptance::Durable(progress) => return Ok(progress),
            Acceptance::Unconfirmed(commit) => commit,
        };
        let failure = self.store_access.observe_ledger(Err(error)).await;
        let request = Request::CommitShared(manifests.iter().map(|it| it.encode()).collect());
        match timeout(CONFIRMATION_TIMEOUT, self.forwarder.ask_substitutes(&request)).await {
            Ok(Some(Ok(()))) => Ok(Progress::Finished(Arc::clone(&manifests[index]))),
            _ => failure,
        }
    }

    /// Returns the peer that should repeat a submission which failed with `error`, if the store
    /// fails or refuses this node alone.
    async fn find_substitute_after(&self, error: &Error) -> Option<NodeId> {
        if !may_be_local_fault(error) {
            return None;
        }
        let is_available = self.store_access.check_access().await
            && self.control.inspect_scheduler(|it| it.is_available()).await.ok()?;
        if is_available { None } else { self.forwarder.find_substitute().await }
    }

    /// Answers a peer's [`Forwarder`]. A query is never forwarded twice.
    pub(crate) async fn serve_forwarded(&self, request: &[u8]) -> Result<Bytes> {
        Ok(match decode_value(request)? {
            Request::Submit { query_id, request } => {
                let mut request = request.decode()?;
                request.cancellation = self.forwarder.get_cancellation(query_id);
                // Like the other limits on resources, `max_queries` is that of the query's driver.
                let own_grants = self.owners.get_grants(request.session.get_user());
                let grants = request.session.get_grants().clone();
                let (membership, limits) =
                    (grants.get_membership().clone(), own_grants.get_count_limits());
                request.session = request
                    .session
                    .with_grants(grants.with_membership(membership, limits.to_vec()));
                let (is_write, trace) = (request.is_catalog_write(), request.trace.clone());
                let progress = match self.submit_forwarded(request, query_id).await {
                    // The client's node takes any other kind for a refusal.
                    Err(error) if is_write && trace.may_be_accepted() => {
                        return Err(Error { kind: ErrorKind::Unavailable, ..error });
                    }
                    outcome => outcome?,
                };
                encode_value(&EncodedProgress::new(progress))
            }
            Request::ConfirmAccept { header, graph } => {
                let header = QueryHeader::decode(&header)?;
                self.ledger.accept_keyed(&header, &graph).await?;
                // This node takes the query over, because its first driver has stopped.
                self.control.send_event(Event::OutcomeRequested(header.query_id));
                encode_value(&EncodedProgress::new(
                    read_progress(&self.ledger, header.query_id).await?,
                ))
            }
            Request::CommitShared(records) => {
                let manifests = records.iter().map(|it| Manifest::decode(it).map(Arc::new));
                let manifests = manifests.collect::<Result<Vec<_>>>()?;
                encode_value(&self.ledger.commit_shared(&manifests).await?)
            }
            Request::FindQuery(query_id) => {
                encode_value(&EncodedProgress::new(read_progress(&self.ledger, query_id).await?))
            }
            Request::FindOrAbortWrite(query_id) => encode_value(
                &find_or_abort_write(&self.ledger, query_id).await?.map(EncodedProgress::new),
            ),
            Request::WaitForOutcome(query_id) => {
                encode_value(&self.control.wait_for_outcome(query_id).await?.encode())
            }
            Request::Cancel(query_id) => {
                let progress = read_progress(&self.ledger, query_id).await?;
                encode_value(&self.forwarder.cancel_locally(progress).await?.encode())
            }
            Request::CancelPlanning(query_id) => {
                self.forwarder.get_cancellation(query_id).cancel();
                encode_value(&())
            }
            Request::ReadResultFile(file) => {
                encode_value(&self.ledger.read_result_file(&file).await?)
            }
            Request::FenceResult(query_id) => encode_value(&self.ledger.fence_result(query_id)),
            Request::Store(request) => self.forwarder.store.serve_request(request).await?,
            Request::ProbeLedger => encode_value(&self.store_access.probe_ledger_briefly().await),
            Request::ProbeAccess { url, table_name } => encode_value(
                &self.storage.for_table(table_name.map(Arc::from)).probe_access(&url).await,
            ),
        })
    }
}

/// Returns whether the answer to a submission tells if the query was accepted.
fn is_definite(outcome: &Result<Progress>) -> bool {
    !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable)
}

async fn read_progress(ledger: &Ledger, query_id: QueryId) -> Result<Progress> {
    convert_lookup(ledger.look_up(query_id).await?).ok_or_else(|| report_unknown_query(query_id))
}

/// A write begins to commit only after its accept, so the second lookup finds one that the abort has missed.
async fn find_or_abort_write(ledger: &Ledger, query_id: QueryId) -> Result<Option<Progress>> {
    if let Some(progress) = convert_lookup(ledger.look_up(query_id).await?) {
        return Ok(Some(progress));
    }
    shoal_commit::abort_write(ledger, query_id).await?;
    Ok(convert_lookup(ledger.look_up(query_id).await?))
}

impl EncodedProgress {
    fn new(progress: Progress) -> Self {
        match progress {
            Progress::Accepted { header, driver } => {
                Self::Accepted { header: header.encode(), driver }
            }
            Progress::Finished(manifest) => Self::Finished(manifest.encode()),
        }
    }

    fn decode(self) -> Result<Progress> {
        Ok(match self {
            Self::Accepted { header, driver } => {
                Progress::Accepted { header: Arc::new(QueryHeader::decode(&header)?), driver }
            }
            Self::Finished(manifest) => Progress::Finished(Arc::new(Manifest::decode(&manifest)?)),
        })
    }
}

impl EncodedRequest {
    pub(crate) fn new(
        QueryRequest { session, query, parameters, idempotency_key, trace, .. }: &QueryRequest,
    ) -> Result<Self> {
        let start_times = session.get_start_times();
        Ok(Self {
            transaction_start: start_times.transaction,
            statement_start: start_times.statement,
            elapsed: trace.get_arrival_time().elapsed(),
            user: session.get_user().to_owned(),
            grants: session.get_grants().clone(),
            database: session.get_requested_database().to_owned(),
            settings: session.get_settings_for(query).into_iter().collect(),
            sql: query.get_text().to_owned(),
            parameters: encode_parameters(parameters).map_err(convert_error)?,
            idempotency_key: idempotency_key.clone(),
            temporary_objects: session.get_temporary_objects().ok().cloned(),
            shadowed_names: session.get_shadowed_names().iter().cloned().collect(),
        })
    }

    pub(crate) fn decode(self) -> Result<QueryRequest> {
        let mut session = Session::new(self.user, self.database).with_grants(self.grants);
        let (transaction, statement) = (self.transaction_start, self.statement_start);
        session.set_start_times(Some(StartTimes { transaction, statement }));
        if let Some(objects) = self.temporary_objects {
            session.set_temporary_objects(objects);
            session.set_shadowed_names(self.shadowed_names.into_iter().collect());
        }
        for (name, value) in &self.settings {
            session.set(name, value)?;
        }
        let statements = parse_in_dialect(&self.sql, session.get_dialect())?;
        let query = match statements.last() {
            Some(Statement::Commit) => session.create_commit_query()?,
            statement => (statement.and_then(Statement::get_query).cloned())
                .ok_or_else(|| Error::internal("a forwarded statement is not a query"))?,
        };
        let parameters = decode_parameters(&self.parameters).map_err(convert_error)?;
        Ok(QueryRequest {
            idempotency_key: self.idempotency_key,
            trace: StatementTrace::new(self.elapsed),
            ..QueryRequest::new(session, query, parameters)
        })
    }
}

pub(crate) fn encode_parameters(parameters: &[ScalarValue]) -> DataFusionResult<Vec<u8>> {
    let fields = parameters.iter().map(|value| Field::new("", value.data_type(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let columns = parameters.iter().map(ScalarValue::to_array).collect::<DataFusionResult<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(1));
    let mut writer = StreamWriter::try_new(Vec::new(), &schema)?;
    writer.write(&RecordBatch::try_new_with_options(schema, columns, &options)?)?;
    Ok(writer.into_inner()?)
}

fn decode_parameters(encoded: &[u8]) -> DataFusionResult<Vec<ScalarValue>> {
    let batches =
        StreamReader::try_new(Cursor::new(encoded), None)?.collect::<Result<Vec<_>, _>>()?;
    let columns = batches.iter().flat_map(RecordBatch::columns);
    columns.map(|column| ScalarValue::try_from_array(column, 0)).collect()
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("messages have a known length").into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(encoded: &[u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|error| {
        Error::new(ErrorKind::ProtocolViolation, format!("malformed peer message: {error}"))
    })
}
