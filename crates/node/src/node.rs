//! Starting and stopping a node.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use metrics_exporter_prometheus::PrometheusHandle;
use serde::Serialize;
use shoal_catalog::Catalog;
use shoal_cluster::{Cluster, ClusterEvent, ClusterOptions};
use shoal_core::{Error, NodeId, Result};
use shoal_executor::{Executor, ExecutorOptions, ResultIndex, lower_thread_priority};
use shoal_ledger::{Ledger, MIN_RETENTION, RunningQuery};
use shoal_monitor::{History, ManifestLogger, Monitor, QueryLog};
use shoal_pgcatalog::Backends;
use shoal_scan::{DamagedFiles, DiskCache, ScanContext};
use shoal_scheduler::{Event, Mechanism};
use shoal_server::{Drain, RequestMemory, Users, serve_flight, serve_http, serve_postgres};
use shoal_storage::Storage;
use shoal_writer::Writer;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::control::query_counts::QueryCounter;
use crate::control::{ControlHandle, ControlLoop, NodeState};
use crate::forwarding::catalog::CatalogRouter;
use crate::forwarding::queries::Forwarder;
use crate::forwarding::store_requests::{RelayedStore, allow_relay};
use crate::grant_history::{GrantHistory, GrantMode};
use crate::ledger_store::LedgerStore;
use crate::listeners::{bind_listener, check_peer_secret};
use crate::membership::labels::encode_labels;
use crate::membership::other_versions::OtherVersions;
use crate::membership::registration::{
    collect_garbage, join_or_collect, join_when_writable, leave_cluster, maintain_registration,
};
use crate::membership::seeds::SeedVerifier;
use crate::memory::cache_turnover::report_cache_turnover;
use crate::memory::crash_markers::CrashMarkers;
use crate::memory::fluctuation::start_memory_fluctuation;
use crate::memory::guard::start_memory_guard;
use crate::memory::plans::PlanMemory;
use crate::monitoring::inspector::NodeInspector;
use crate::monitoring::sampling::ResourceSampler;
use crate::monitoring::system_tables::{create_system_tables, format_query_log_url};
use crate::peers::columns::ColumnClient;
use crate::peers::damaged_files::{broadcast_epochs, load_damaged_files, record_damaged_files};
use crate::peers::fetch::FetchClient;
use crate::peers::requests::{BackendPeers, RequestRouter};
use crate::peers::result_index::IndexClient;
use crate::peers::table_lookups::LookupClient;
use crate::planning::QueryPlanner;
use crate::planning::dotted_grants::resolve_dotted_grants;
use crate::planning::limiter::NodeLimiter;
use crate::planning::new_files::prefetch_new_files;
use crate::planning::saved_relations::SavedRelations;
use crate::process::update_metrics;
use crate::readiness::store_access::StoreAccessChecker;
use crate::sharing::QuerySharing;
use crate::submission::owners::QueryOwners;
use crate::submission::pages::TokenKey;
use crate::submission::rejections::RejectionRecorder;
use crate::submission::results::ResultReader;
use crate::submission::service::{MAX_PLANNED_MIB, NodeService};
use crate::version::derive_peer_cluster_id;
use crate::{ENGINE_VERSION, NodeOptions};

/// Plans are built and dropped on runtime threads, recursively. Only touched pages use memory.
pub const RUNTIME_STACK_BYTES: usize = 16 << 20;
const COMPUTE_THREADS_PER_TRANSFER_THREAD: usize = 4;
/// Shorter than the 30 s that Kubernetes allows between SIGTERM and SIGKILL by default.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// After [`DRAIN_TIMEOUT`], clients get this long to read the errors that end their requests.
const DRAIN_ERROR_TIMEOUT: Duration = Duration::from_secs(2);
const DRAIN_RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Peers get this long to fetch the last outputs of a draining node, and clients its last results.
const DRAIN_IDLE_PERIOD: Duration = Duration::from_secs(1);

/// A running node. Dropping it stops the node as a crash would.
pub struct Node {
    addresses: NodeAddresses,
    cluster: Cluster,
    ledger: Arc<Ledger>,
    writer: Arc<Writer>,
    grant_history: GrantHistory,
    control: ControlHandle,
    query_log: Arc<QueryLog>,
    clients: Drain,
    /// The servers accept no connection until this is cancelled.
    serving_signal: CancellationToken,
    /// None of these ends while the node is healthy.
    tasks: Mutex<JoinSet<Result<()>>>,
    _runtimes: [DedicatedRuntime; 4],
}

/// A node's ID and the addresses that it listens on.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeAddresses {
    /// The ID of this incarnation.
    pub id: NodeId,
    /// The port for the PostgreSQL protocol.
    pub pg: SocketAddr,
    /// The port for Arrow Flight SQL.
    pub flight: SocketAddr,
    /// The port for the HTTP API.
    pub http: SocketAddr,
    /// The address that peers connect to.
    pub peer: SocketAddr,
}

impl Node {
    /// Joins the cluster of `options.ledger_url`. Clients wait for [`Self::serve_clients`].
    pub async fn start(
        options: NodeOptions,
        storage: Storage,
        metrics: PrometheusHandle,
    ) -> Result<Self> {
        let id = NodeId(rand::random());
        let [postgres, flight, http] = options
            .list_client_ports()
            .map(|(flag, address)| bind_listener(flag, address, &options));
        let ((postgres_listener, pg), (flight_listener, flight)) = (postgres?, flight?);
        let (http_listener, http) = http?;
        check_peer_secret(options.peer_listen, options.peer_secret.is_some())?;
        let is_hedging_enabled = options.scheduler.is_enabled(Mechanism::Hedging);
        storage.set_hedging(is_hedging_enabled);
        let query_log_url = format_query_log_url(&options.ledger_url);
        let catalog = Catalog::open_all(
            &options.catalogs,
            // The ledger may lie in the warehouse, whose tables need only a grant.
            storage.hide_directory(&query_log_url),
            options.get_file_index_bytes(),
        )
        .await?;
        let ledger_store = LedgerStore::open(&storage, &options.ledger_url)?;
        if options.allows_writes {
            ledger_store.check_parent_directory().await?;
        }
        let slow_write = ledger_store.get_slow_write_signal();
        let ledger_store =
            Arc::new(RelayedStore { direct: ledger_store, forwarder: Default::default() });
        let ledger = Ledger::new(id, ledger_store.clone()).with_hedging(is_hedging_enabled);
        let ledger = Arc::new(ledger.with_file_limit(options.result_storage_limit_bytes));

        let result_retention = options.result_retention.max(MIN_RETENTION);
        let cluster_id = ledger.get_cluster_id().await?;
        let grant_history = GrantHistory::new(Arc::clone(&ledger));
        grant_history.set_mode(options.grant_mode).await?;
        let query_log_directory = storage.resolve(&query_log_url)?;

        let control_thread = DedicatedRuntime::start("control", 1, || ())?;
        let transfer_thread_count =
            options.thread_count.div_ceil(COMPUTE_THREADS_PER_TRANSFER_THREAD);
        let transfer_threads = DedicatedRuntime::start("transfer", transfer_thread_count, || ())?;
        // Analysts' attempts decode footers and shuffled rows here, and so delay no client.
        let analyst_threads = DedicatedRuntime::start(
            "analyst-io",
            1 + transfer_thread_count,
            lower_thread_priority,
        )?;
        let (cluster, cluster_events) = bind_cluster(
            id,
            &options,
            cluster_id,
            control_thread.get_handle(),
            transfer_threads.get_handle(),
        )
        .await?;
        let members = cluster.clone();
        ledger.set_membership_test(move |id| members.list_members().iter().any(|it| it.id == id));
        let catalog = Arc::new(catalog);
        resolve_dotted_grants(&catalog, &options.catalog_names).await;
        catalog.set_peers(Arc::new(LookupClient { node_id: id, cluster: cluster.clone() }));
        let scan =
            create_scan_context(&options, storage.clone(), catalog.get_damaged_files(), cluster_id);
        if options.get_disk_cache_directory().is_some() {
            load_damaged_files(&scan, &ledger).await?;
        }
        let executor = create_executor(id, &options, scan.clone(), &cluster, Arc::clone(&ledger))?;
        let upload_runtime = analyst_threads.get_handle().clone();
        let writer = Writer::new(
            catalog.clone(),
            ledger.clone(),
            storage.clone(),
            upload_runtime,
            options.allows_writes,
        );
        executor.set_write_runner(writer.clone().create_runner());
        let crash_markers = CrashMarkers::new(id, Arc::clone(&ledger));
        let memory_guard = start_memory_guard(&options, &scan, &executor, crash_markers)
            .map_err(report_failure)?;
        start_memory_fluctuation(&scan, options.get_scan_cache_bytes()).map_err(report_failure)?;
        if let ((), Err(error)) = tokio::join!(ledger.measure_listings(), ledger.load_wall_steps())
        {
            tracing::warn!(%error, "cannot read the steps of other nodes' clocks from the ledger");
        }
        let seeds = Arc::new(SeedVerifier::new(Arc::clone(&ledger)));
        cluster.set_introduction_handler(seeds.clone());
        let clock = Arc::clone(&ledger);
        let history = Arc::new(History::new(
            id,
            options.get_history_bytes(),
            options.query_log_days,
            move || clock.get_store_time(),
        ));
        let spool_directory =
            options.get_spill_directory().join(format!("shoal-query-log-{cluster_id:016x}"));
        let manifest_log = Arc::new(ManifestLogger::new(
            history.clone(),
            query_log_directory,
            ledger.clone(),
            spool_directory,
        ));
        let has_joined =
            join_or_collect(&ledger, &cluster, &seeds, &*manifest_log, result_retention).await?;
        let plan_memory = Arc::new(PlanMemory::new(options.memory_limit_bytes));
        let (follower_sender, followers) = tokio::sync::mpsc::unbounded_channel();
        let control_loop = ControlLoop::new(
            cluster.clone(),
            executor.clone(),
            ledger.clone(),
            history.clone(),
            plan_memory.clone(),
            catalog.create_failure_reporter(),
            follower_sender,
            options.scheduler.clone(),
            analyst_threads.get_handle().clone(),
        );
        let control = control_loop.get_handle();
        let shared_bytes = options.get_shared_result_bytes();
        let sharing = Arc::new(QuerySharing::new(cluster.clone(), control.clone(), shared_bytes));
        scan.set_column_peers(Arc::new(ColumnClient::new(cluster.clone(), control.clone())));
        let result_index = Arc::new_cyclic(|index| {
            let (cluster, control) = (cluster.clone(), control.clone());
            let client = IndexClient { node_id: id, cluster, control, local_index: index.clone() };
            ResultIndex::new(executor.clone(), Arc::new(client))
        });
        let inspector =
            NodeInspector::new(cluster.clone(), control.clone(), executor.clone(), http, &options);
        let objective = options.scheduler.dashboard_latency_objective;
        let monitor = Arc::new(Monitor::new(history, Box::new(inspector), objective));
        let query_log = Arc::new(QueryLog::new(monitor.clone(), manifest_log.clone()));
        let weak_service = Arc::new(OnceLock::new());
        let peers = BackendPeers {
            id,
            cluster: cluster.clone(),
            other_versions: OtherVersions::new(ledger.clone(), cluster_id),
            service: weak_service.clone(),
        };
        let backends = Arc::new(Backends::with_peers(peers));
        let forwarder =
            Forwarder::new(cluster.clone(), control.clone(), (Arc::clone(&ledger), ledger_store));
        let store_access = Arc::new(StoreAccessChecker::new(
            storage.clone(),
            ledger.clone(),
            forwarder.clone(),
            control.clone(),
            slow_write,
            options.catalog_names.clone(),
        ));
        store_access.install_mount_verifier();
        let limiter =
            Arc::new(NodeLimiter { executor: executor.clone(), limits: options.limits.clone() });
        let owners = Arc::new(QueryOwners::new(options.server.users.clone()));
        let service = Arc::new(NodeService {
            node_id: id,
            executor: executor.clone(),
            plan_memory,
            planning_permits: Semaphore::new(MAX_PLANNED_MIB).into(),
            planner: Arc::new(
                QueryPlanner::new(
                    options.get_plan_template_bytes(),
                    (catalog.clone(), scan.clone()),
                    create_system_tables(&monitor, storage.clone(), &options).await?,
                    backends.clone(),
                    limiter.clone(),
                    CatalogRouter {
                        forwarder: forwarder.clone(),
                        store_access: store_access.clone(),
                    },
                    SavedRelations {
                        ledger: ledger.clone(),
                        forwarder: forwarder.clone(),
                        owners: owners.clone(),
                    },
                )
                .with_writer(options.allows_writes.then(|| writer.clone())),
            ),
            backends,
            split_options: options.create_split_options(),
            limiter,
            request_memory: RequestMemory::new(options.memory_limit_bytes),
            ledger: Arc::clone(&ledger),
            result_retention,
            query_log_days: options.query_log_days,
            results: ResultReader::new(options.get_read_ahead_bytes()),
            result_index: result_index.clone(),
            sharing: sharing.clone(),
            query_counter: QueryCounter::new(cluster.clone(), control.clone()),
            owners,
            temporary_limit_bytes: options.temporary_limit_bytes,
            pending_writes: Default::default(),
            token_key: TokenKey::new(options.peer_secret.clone()),
            control: control.clone(),
            drain_expiry: options.server.drain.expiry.clone(),
            forwarder: forwarder.clone(),
            store_access: store_access.clone(),
            monitor: monitor.clone(),
            rejections: Arc::new(RejectionRecorder::new(monitor.clone(), forwarder.clone())),
            storage,
            metrics: metrics.clone(),
        });
        weak_service.get_or_init(|| Arc::downgrade(&service));
        cluster.set_request_handler(Arc::new(RequestRouter {
            executor: Arc::downgrade(&executor),
            result_index: Arc::downgrade(&result_index),
            catalog: Arc::downgrade(&catalog),
            scan: Arc::downgrade(&scan),
            monitor: Arc::downgrade(&monitor),
            service: Arc::downgrade(&service),
            runtime: Handle::current(),
            analyst_runtime: analyst_threads.get_handle().clone(),
        }));

        // A backup without this key could not tell a Trino client that its write's outcome is unknown.
        if options.allows_writes
            && has_joined
            && let Err(error) = ledger.get_or_create_token_key(rand::random()).await
        {
            tracing::warn!(%error, "cannot create the ledger's token key");
        }

        let mut tasks = JoinSet::new();
        tasks.spawn(broadcast_epochs(catalog.get_damaged_files(), cluster.clone()).map(Ok));
        tasks.spawn(record_damaged_files(catalog.get_damaged_files(), ledger.clone()).map(Ok));
        tasks.spawn_on(control_loop.run(cluster_events).map(Ok), control_thread.get_handle());
        let failure_control = control.clone();
        let fail_query = move |query: RunningQuery, error| {
            let (header, driver) = (query.header, query.epoch.driver);
            failure_control.send_event(Event::ResultDiscarded { header, driver, error });
        };
        let fence_driver =
            move |driver, query_id| Arc::clone(&forwarder).fence_result(driver, query_id);
        tasks.spawn(Arc::clone(&ledger).delete_unused_files(fail_query, fence_driver).map(Ok));
        tasks.spawn(Arc::clone(&ledger).maintain_reserved_space().map(Ok));
        tasks.spawn(allow_relay(Arc::clone(&ledger).maintain_leases()).map(Ok));
        tasks.spawn(Arc::clone(&ledger).record_wall_steps().map(Ok));
        tasks.spawn(result_index.run_replication().map(Ok));
        tasks.spawn(sharing.serve_followers(followers).map(Ok));
        tasks.spawn(store_access.run_checks().map(Ok));
        tasks.spawn(prefetch_new_files(&catalog, scan.clone(), control.clone()).map(Ok));
        let tables = Arc::clone(&service.planner.tables);
        tasks.spawn(async move { tables.policy_tables.record_configured_tables().map(Ok).await });
        tasks.spawn(memory_guard.map(|()| Err(report_failure("the memory guard panicked"))));
        tasks.spawn(report_cache_turnover(scan.clone(), control.clone()).map(Ok));
        let sampler = ResourceSampler {
            monitor: monitor.clone(),
            control: control.clone(),
            scan: scan.clone(),
            thread_count: options.thread_count as u32,
            refused_connection_count: options.server.refused_connection_count.clone(),
        };
        tasks.spawn(sampler.run_sampling().map(Ok));
        tasks.spawn(update_metrics(metrics).map(Ok));
        tasks.spawn(monitor.clone().run_usage_sampling().map(Ok));
        tasks.spawn(monitor.run_replication().map(Ok));
        // Its retries on a hung mount must not exhaust the blocking threads of the main runtime.
        let query_log_thread = DedicatedRuntime::start("query-log", 1, || ())?;
        tasks.spawn_on(Arc::clone(&query_log).run_writer().map(Ok), query_log_thread.get_handle());
        tasks.spawn({
            let (ledger, cluster) = (Arc::clone(&ledger), cluster.clone());
            async move {
                if !has_joined {
                    join_when_writable(&ledger, &cluster, &seeds, &*manifest_log, result_retention)
                        .await?;
                }
                maintain_registration(ledger, cluster, seeds).map(Ok).await
            }
        });
        tasks.spawn(
            collect_garbage(
                Arc::clone(&ledger),
                Arc::clone(&query_log),
                result_retention,
                control.state.clone(),
            )
            .map(Ok),
        );
        let server_options = options.server;
        let clients = server_options.drain.clone();
        tasks.spawn(Users::maintain_signing_keys(server_options.users.clone()).map(Ok));
        let servers = [
            serve_postgres(postgres_listener, service.clone(), server_options.clone())
                .map_err(report_failure)
                .boxed(),
            serve_flight(flight_listener, service.clone(), server_options.clone())
                .map_err(report_failure)
                .boxed(),
            serve_http(http_listener, service, server_options).map_err(report_failure).boxed(),
        ];
        let serving_signal = CancellationToken::new();
        for server in servers {
            tasks.spawn(serving_signal.clone().cancelled_owned().then(|()| server));
        }

        let addresses =
            NodeAddresses { id, pg, flight, http, peer: cluster.get_local_member().address };
        Ok(Self {
            addresses,
            cluster,
            ledger,
            writer,
            grant_history,
            control,
            query_log,
            clients,
            serving_signal,
            tasks: tasks.into(),
            _runtimes: [control_thread, transfer_threads, analyst_threads, query_log_thread],
        })
    }

    /// Accepts connections from now on, including those that were opened during the start.
    pub fn serve_clients(&self) {
        self.serving_signal.cancel();
    }

    /// Returns the node's ID and addresses.
    pub fn get_addresses(&self) -> NodeAddresses {
        self.addresses
    }

    /// Must succeed before the users of a new configuration replace the current ones.
    pub async fn set_grant_mode(&self, mode: GrantMode) -> Result<()> {
        self.grant_history.set_mode(mode).await
    }

    /// Waits until a part of the node fails. The node must then be dropped: a node that lives on
    /// without its scheduler would harm the cluster more than a dead one.
    pub async fn wait_for_failure(&self) -> Error {
        match self.tasks.lock().await.join_next().await {
            Some(Ok(Err(error))) => error,
            Some(Err(error)) => report_failure(error),
            Some(Ok(Ok(()))) | None => report_failure("a task ended"),
        }
    }

    /// Hands the node's queries over, finishes its work and its clients' requests, and leaves
    /// the cluster. The node must then be dropped.
    pub async fn drain(&self) {
        self.control.send_event(Event::DrainStarted);
        let close_clients = async {
            _ = timeout(DRAIN_TIMEOUT / 2, self.clients.close_connections()).await;
            sleep(DRAIN_IDLE_PERIOD).await;
            self.clients.close_all().await;
        };
        let state = &mut self.control.state.clone();
        let finish_work = async {
            tokio::join!(close_clients, wait_until_idle(state));
            // The last clients may have left queries behind.
            _ = state.wait_for(|state| state.is_idle).await;
            self.writer.wait_for_commits().await;
        };
        if timeout(DRAIN_TIMEOUT, finish_work).await.is_err() {
            tracing::info!("other nodes finish the queries that are still running");
            self.clients.expiry.cancel();
            _ = timeout(DRAIN_ERROR_TIMEOUT, self.clients.close_all()).await;
        }
        tokio::join!(
            leave_cluster(&self.ledger, &self.cluster),
            self.query_log.write_last_records(),
            timeout(DRAIN_RELEASE_TIMEOUT, self.release_queries()).map(drop),
        );
    }

    /// Keeps the exit from starting the takeover timeout of the queries that no peer has taken.
    async fn release_queries(&self) {
        self.control.send_event(Event::DrainEnded);
        loop {
            let is_final = self.control.inspect_scheduler(|it| it.have_takeovers_ended()).await;
            self.release_driven_queries().await;
            if is_final.unwrap_or(true) {
                return;
            }
            sleep(TAKEOVER_POLL_INTERVAL).await;
        }
    }

    async fn release_driven_queries(&self) {
        let queries = self.control.inspect_scheduler(|it| it.list_driven_queries(Instant::now()));
        let releases = queries.await.into_iter().flatten().map(|(header, profile)| {
            // A release that precedes its replacement counts even after an interruption.
            self.ledger.release_query(header.query_id, profile.takeover_count, true)
        });
        join_all(releases).await;
    }
}

async fn wait_until_idle(state: &mut watch::Receiver<NodeState>) {
    while state.wait_for(|state| state.is_idle).await.is_ok() {
        if timeout(DRAIN_IDLE_PERIOD, state.wait_for(|state| !state.is_idle)).await.is_err() {
            break;
        }
    }
}

/// A runtime that, unlike a bare one, may be dropped inside another runtime.
struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    fn start(name: &str, thread_count: usize, on_thread_start: fn()) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.on_thread_start(on_thread_start).thread_stack_size(RUNTIME_STACK_BYTES);
        let runtime = builder.worker_threads(thread_count).thread_name(name).enable_all().build();
        Ok(Self(Some(runtime.map_err(report_failure)?)))
    }

    fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("the runtime is taken only on drop").handle()
    }
}

impl Drop for DedicatedRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

async fn bind_cluster(
    id: NodeId,
    options: &NodeOptions,
    ledger_cluster_id: u64,
    control_thread: &Handle,
    transfer_threads: &Handle,
) -> Result<(Cluster, mpsc::Receiver<ClusterEvent>)> {
    let cluster_options = ClusterOptions {
        id,
        listen: options.peer_listen,
        advertise_host: options.advertise_host.clone(),
        thread_count: options.thread_count as u32,
        metadata: encode_labels(options),
        cluster_id: derive_peer_cluster_id(&ENGINE_VERSION, ledger_cluster_id),
        secret: options.peer_secret.clone(),
        transfer_runtime: Some(transfer_threads.clone()),
    };
    control_thread.spawn(Cluster::bind(cluster_options)).await.map_err(report_failure)?
}

/// A node needs no disk cache, so one that cannot be opened is only reported.
fn create_scan_context(
    options: &NodeOptions,
    storage: Storage,
    damaged_files: Arc<DamagedFiles>,
    cluster_id: u64,
) -> Arc<ScanContext> {
    let mut disk_cache = None;
    if let Some(directory) = options.get_disk_cache_directory() {
        disk_cache = DiskCache::open(&directory, options.disk_cache_bytes, cluster_id)
            .inspect_err(|error| tracing::warn!(?directory, %error, "the disk cache is off"))
            .ok();
    }
    let context = ScanContext::new(storage, options.get_scan_cache_bytes());
    Arc::new(
        context
            .with_load_limit(options.get_scan_load_bytes())
            .with_damaged_files(damaged_files)
            .with_disk_cache(disk_cache),
    )
}

fn create_executor(
    id: NodeId,
    options: &NodeOptions,
    scan: Arc<ScanContext>,
    cluster: &Cluster,
    ledger: Arc<Ledger>,
) -> Result<Arc<Executor>> {
    let executor_options = ExecutorOptions {
        thread_count: options.thread_count,
        memory_limit_bytes: options.get_query_memory_bytes(),
        spill_directory: options.get_spill_directory(),
        spill_limit_bytes: Some(options.spill_limit_bytes),
        result_limit_bytes: options.result_limit_bytes,
        limits: options.limits.clone(),
    };
    let executor = Arc::new(Executor::new(
        id,
        executor_options,
        scan,
        Arc::new(FetchClient(cluster.clone())),
        ledger,
    )?);
    Ok(executor)
}

fn report_failure(cause: impl std::fmt::Display) -> Error {
    Error::internal(format!("the node failed: {cause}"))
}
