//! Monitors of several nodes, connected in memory.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::AsArray;
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use shoal_core::{
    AttemptKind, AttemptOutcome, AttemptProfile, ErrorKind, Grants, NodeId, QueryId, QueryProfile,
    Result, StageProfile, TablePattern, WorkloadClass,
};
use shoal_ledger::{Manifest, ManifestLog, Outcome, Period, StoreTime, create_query_id};
use tokio::time::sleep;

use crate::log_files::Series;
use crate::log_rows::LogRows;
use crate::overview::QueryLists;
use crate::query_log::{MAX_SKIPPED_INTERVALS, WRITE_INTERVAL};
use crate::record::get_unix_micros;
use crate::replicas::{REPLICATION_INTERVAL, Replica};
use crate::*;

const HISTORY_BYTES: u64 = 1 << 20;

struct TestCluster {
    monitors: Vec<Arc<Monitor>>,
    /// These nodes are members, but never answer.
    paused: Mutex<BTreeSet<NodeId>>,
    /// These nodes are no longer members.
    departed: Mutex<BTreeSet<NodeId>>,
    request_count: AtomicUsize,
    reply_bytes: AtomicUsize,
    store: Arc<InMemory>,
    ledger: Arc<TestLedger>,
    started_at: StoreTime,
}

struct TestNode(Weak<TestCluster>);

#[async_trait]
impl MonitoredNode for TestNode {
    fn list_members(&self) -> Vec<(NodeId, SocketAddr)> {
        let cluster = self.0.upgrade().unwrap();
        let ids = (0..cluster.monitors.len() as u64).map(NodeId);
        let ids = ids.filter(|id| !cluster.departed.lock().contains(id));
        ids.map(|id| (id, self.get_peer_address())).collect()
    }

    fn list_zones(&self) -> HashMap<NodeId, String> {
        self.list_members().into_iter().map(|(id, _)| (id, format!("z{}", id.0 % 3))).collect()
    }

    fn get_peer_address(&self) -> SocketAddr {
        ([127, 0, 0, 1], 0).into()
    }

    async fn send_request(&self, to: NodeId, request: Bytes) -> Result<Bytes> {
        let cluster = self.0.upgrade().unwrap();
        cluster.request_count.fetch_add(1, Ordering::Relaxed);
        if cluster.paused.lock().contains(&to) {
            return std::future::pending().await;
        }
        let reply = cluster.monitors[to.0 as usize].serve_request(&request).await?;
        cluster.reply_bytes.fetch_add(reply.len(), Ordering::Relaxed);
        Ok(reply)
    }

    async fn inspect_node(&self) -> Result<(NodeStatus, Vec<DrivenQuery>)> {
        let status = NodeStatus {
            condition: NodeCondition::Active,
            version: String::new(),
            http_address: self.get_peer_address(),
            started_at_micros: 0,
            thread_count: 1,
            running_query_count: 0,
            cpu_seconds: 0.0,
            memory_bytes: 0,
            memory_limit_bytes: 0,
        };
        Ok((status, Vec::new()))
    }

    fn list_usage(&self) -> Vec<(QueryId, shoal_core::QueryUsage)> {
        Vec::new()
    }

    fn format_fragment(&self, fragment: &[u8]) -> String {
        String::from_utf8_lossy(fragment).into_owned()
    }
}

#[derive(Default)]
struct TestLedger {
    manifests: Mutex<HashMap<QueryId, Manifest>>,
    active_ids: Mutex<Vec<QueryId>>,
    read_count: AtomicUsize,
}

impl TestLedger {
    /// Commits a query that no node has a record of.
    fn commit_query(&self, age_hours: u64) -> QueryId {
        let mut manifest = create_manifest(NodeId(9), "maria");
        let started_at = StoreTime(get_unix_micros()) - Duration::from_hours(age_hours);
        let query_id = create_query_id(rand::random(), started_at, Duration::ZERO, 7);
        manifest.header.query_id = query_id;
        self.manifests.lock().insert(query_id, manifest);
        query_id
    }
}

#[async_trait]
impl LogLedger for TestLedger {
    async fn list_periods(&self) -> Result<Vec<Period>> {
        Ok(self.manifests.lock().keys().filter_map(|&id| Period::from_id(id)).unique().collect())
    }

    async fn list_active_queries(&self) -> Result<Vec<QueryId>> {
        Ok(self.active_ids.lock().clone())
    }

    async fn list_finished_queries(&self, period: Period) -> Result<Vec<QueryId>> {
        let manifests = self.manifests.lock();
        Ok(manifests.keys().copied().filter(|&id| Period::from_id(id) == Some(period)).collect())
    }

    async fn read_manifest(&self, query_id: QueryId) -> Result<Option<(Manifest, StoreTime)>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.manifests.lock().get(&query_id).map(|it| (it.clone(), StoreTime(0))))
    }
}

impl TestCluster {
    fn start(node_count: usize) -> Arc<Self> {
        Self::start_with_retentions(&vec![7; node_count])
    }

    /// `log_retention_days` has one value for each node.
    fn start_with_retentions(log_retention_days: &[u32]) -> Arc<Self> {
        Arc::new_cyclic(|cluster| {
            let create_monitor = |(index, &days)| {
                let history = Arc::new(History::new(NodeId(index), HISTORY_BYTES, days, || {
                    StoreTime(get_unix_micros())
                }));
                Arc::new(Monitor::new(
                    history,
                    Box::new(TestNode(cluster.clone())),
                    Duration::from_secs(3),
                ))
            };
            Self {
                monitors: (0..).zip(log_retention_days).map(create_monitor).collect(),
                paused: Mutex::default(),
                departed: Mutex::default(),
                request_count: AtomicUsize::new(0),
                reply_bytes: AtomicUsize::new(0),
                store: Arc::default(),
                ledger: Arc::default(),
                started_at: StoreTime(get_unix_micros()),
            }
        })
    }

    fn finish_query(&self, node_index: usize, user: &str, elapsed_millis: u64) -> QueryId {
        let mut manifest = create_manifest(NodeId(node_index as u64), user);
        let days = self.monitors[node_index].history.log_retention_days;
        manifest.header.query_log_days = days;
        manifest.header.query_id =
            create_query_id(rand::random(), self.started_at, Duration::ZERO, days);
        let profile = QueryProfile { elapsed_micros: 1000 * elapsed_millis, ..Default::default() };
        self.monitors[node_index].history.record_outcome(&manifest, profile);
        self.ledger.manifests.lock().insert(manifest.header.query_id, manifest.clone());
        manifest.header.query_id
    }

    /// Returns the time for which the error waited.
    async fn reject_statement(&self, node_index: usize, kind: ErrorKind) -> Duration {
        let rejection = Rejection {
            user: "maria",
            grants: None,
            group: None,
            application_name: "",
            class: WorkloadClass::Dashboard,
            sql: &"x".repeat(8000),
            elapsed: Duration::ZERO,
            error: &shoal_core::Error::new(kind, "expected by the test"),
        };
        let started_at = tokio::time::Instant::now();
        self.monitors[node_index].record_rejection(&rejection, None).await;
        started_at.elapsed()
    }

    fn create_log(&self, node_index: usize) -> Arc<QueryLog> {
        self.create_log_in(node_index, self.store.clone())
    }

    fn create_throttled_log(&self, node_index: usize, config: ThrottleConfig) -> Arc<QueryLog> {
        self.create_log_in(node_index, Arc::new(ThrottledStore::new(self.store.clone(), config)))
    }

    fn create_log_in(&self, node_index: usize, store: Arc<dyn ObjectStore>) -> Arc<QueryLog> {
        let monitor = Arc::clone(&self.monitors[node_index]);
        let (history, directory) = (monitor.history.clone(), (store, Path::from("log")));
        let manifests =
            ManifestLogger::new(history, directory, self.ledger.clone(), "/dev/null/spools".into());
        Arc::new(QueryLog::new(monitor, Arc::new(manifests)))
    }

    /// Leaves out the spools and the cursor, as a reader of the table does.
    async fn list_files(&self) -> Vec<Path> {
        let paths = self.store.list(None).map_ok(|object| object.location);
        let paths: Vec<Path> = paths.try_collect().await.unwrap();
        paths.into_iter().filter(|path| !path.as_ref().contains("/_")).collect()
    }

    /// Returns the IDs in ascending order, each as often as it was written.
    async fn read_logged_ids(&self) -> Vec<QueryId> {
        let mut ids = Vec::new();
        for path in self.list_files().await {
            let file = self.store.get(&path).await.unwrap().bytes().await.unwrap();
            for batch in ParquetRecordBatchReader::try_new(file, 1024).unwrap() {
                let column = batch.unwrap()["query_id"].as_string::<i32>().clone();
                ids.extend(column.iter().map(|id| id.unwrap().parse::<QueryId>().unwrap()));
            }
        }
        ids.sort();
        ids
    }
}

/// The query starts in the future, so that its elapsed time is that of its profile.
fn create_manifest(driver: NodeId, user: &str) -> Manifest {
    serde_json::from_value(serde_json::json!({
        "driver": driver,
        "outcome": {"succeeded": {"row_count": 1, "files": []}},
        "header": {
            "query_id": QueryId(rand::random()),
            "user": user,
            "sql": "é".repeat(500),
            "parameters": [],
            "settings": {},
            "snapshots": {},
            "tables": [],
            "priority": {"class": "dashboard", "accepted_at_micros": 2 * get_unix_micros()},
            "accepted_by": driver,
            "accepted_at": get_unix_micros(),
            "engine_version": "",
        },
    }))
    .unwrap()
}

#[tokio::test(start_paused = true)]
async fn overview_of_400_nodes_takes_one_small_reply_from_each() {
    let cluster = TestCluster::start(400);
    for index in 0..400 * 30 {
        cluster.finish_query(index % 400, "maria", 100);
    }
    let slowest_id = cluster.finish_query(77, "maria", 9000);
    cluster.paused.lock().insert(NodeId(9));

    let overview = cluster.monitors[5].get_overview(&Grants::default()).await;

    assert_eq!(cluster.request_count.load(Ordering::Relaxed), 399);
    assert!(cluster.reply_bytes.load(Ordering::Relaxed) < 400 * 3000);
    let unreachable = overview.nodes.iter().filter(|node| node.status.is_none());
    assert_eq!(Vec::from_iter(unreachable.map(|node| node.node_id)), [NodeId(9)]);
    let success_count: u32 = overview.minutes.iter().map(|minute| minute.success_count).sum();
    assert_eq!(success_count, 399 * 30 + 1);
    let QueryLists { recent, slowest, .. } = overview.queries;
    assert_eq!((recent.len(), slowest[0].query_id), (50, slowest_id));
    assert!(cluster.monitors[5].list_queries(&Grants::default()).await.len() <= 5200);
}

#[tokio::test]
async fn owner_sees_no_query_of_another_user() {
    let cluster = TestCluster::start(2);
    cluster.finish_query(1, "omar", 5);
    let own_id = cluster.finish_query(1, "maria", 1);

    let QueryLists { recent, slowest, .. } =
        cluster.monitors[0].get_overview(&create_grants("maria")).await.queries;

    for records in
        [recent, slowest, cluster.monitors[0].list_queries(&create_grants("maria")).await]
    {
        assert_eq!(Vec::from_iter(records.iter().map(|record| record.query_id)), [own_id]);
    }
}

#[tokio::test]
async fn slowest_dashboard_query_of_each_user_outlasts_the_memory_limit() {
    let cluster = TestCluster::start(1);
    let slow_id = cluster.finish_query(0, "maria", 900);
    cluster.finish_query(0, "omar", 1000);
    let fast_id = cluster.finish_query(0, "maria", 1);
    (0..HISTORY_BYTES / 1000).for_each(|_| _ = cluster.finish_query(0, "maria", 2));

    let monitor = &cluster.monitors[0];
    assert_eq!(monitor.fetch_record(NodeId(0), slow_id).await.unwrap().elapsed_micros, 900_000);
    assert!(
        monitor
            .list_queries(&Grants::default())
            .await
            .iter()
            .all(|record| record.query_id != fast_id)
    );
}

#[tokio::test(start_paused = true)]
async fn log_has_one_file_for_each_interval_and_each_query_once() {
    let cluster = TestCluster::start(20);
    (0..20).for_each(|index| drop(tokio::spawn(cluster.create_log(index).run_writer())));
    sleep(WRITE_INTERVAL / 2).await;

    let mut ids = Vec::new();
    for _ in 0..5 {
        ids.extend((0..20).map(|index| cluster.finish_query(index, "maria", 1)));
        sleep(WRITE_INTERVAL).await;
    }
    sleep(5 * WRITE_INTERVAL).await;

    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids);
    assert_eq!(cluster.list_files().await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn member_writes_its_own_records_when_the_collector_does_not() {
    let cluster = TestCluster::start(2);
    tokio::spawn(cluster.create_log(1).run_writer());
    let query_id = cluster.finish_query(1, "maria", 1);

    sleep((MAX_SKIPPED_INTERVALS + 1) * WRITE_INTERVAL + Duration::from_secs(1)).await;

    assert_eq!(cluster.read_logged_ids().await, [query_id]);
}

#[tokio::test(start_paused = true)]
async fn history_and_log_rows_outlast_the_crashes_of_a_node_and_all_its_successors() {
    let cluster = TestCluster::start(5);
    let start_node = |index: usize| {
        let replication = Arc::clone(&cluster.monitors[index]).run_replication();
        tokio::spawn(futures::future::join(replication, cluster.create_log(index).run_writer()))
    };
    let nodes = Vec::from_iter((0..5).map(start_node));

    let mut ids = Vec::new();
    for (index, node) in nodes.iter().enumerate().take(4) {
        for user in ["maria", "omar"] {
            ids.push(cluster.finish_query(index, user, 1));
            sleep(2 * REPLICATION_INTERVAL).await;
        }
        node.abort();
        cluster.departed.lock().insert(NodeId(index as u64));
    }
    sleep(3 * WRITE_INTERVAL).await;

    let overview = cluster.monitors[4].get_overview(&create_grants("maria")).await;
    assert_eq!((overview.departures.len(), overview.last_hour[0].success_count), (4, 8));
    assert_eq!(overview.queries.recent.len(), 4);
    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids);
}

#[tokio::test(start_paused = true)]
async fn own_queries_of_a_departed_node_outlast_those_of_other_users() {
    let cluster = TestCluster::start(2);
    tokio::spawn(Arc::clone(&cluster.monitors[0]).run_replication());
    (0..3).for_each(|_| _ = cluster.finish_query(0, "maria", 1));
    (0..115).for_each(|_| _ = cluster.finish_query(0, "omar", 1000));
    sleep(2 * REPLICATION_INTERVAL).await;
    cluster.departed.lock().insert(NodeId(0));

    let overview = cluster.monitors[1].get_overview(&create_grants("maria")).await;
    assert_eq!((overview.queries.recent.len(), overview.queries.slowest.len()), (3, 3));
}

#[tokio::test(start_paused = true)]
async fn departure_with_an_old_replica_or_none_is_marked() {
    let cluster = TestCluster::start(4);
    let (monitor, now_micros) = (&cluster.monitors[3], get_unix_micros());
    for (node_id, age_micros) in [(NodeId(0), 1_000_000), (NodeId(1), 150_000_000)] {
        let mut history = cluster.monitors[0].history.copy_since(Default::default());
        history.position.unix_micros = now_micros - age_micros;
        let peer_address = monitor.node.get_peer_address();
        monitor.replicas.store_replica(Replica {
            zone: None,
            node_id,
            peer_address,
            has_drained: false,
            history,
        });
    }
    tokio::spawn(Arc::clone(monitor).run_replication());
    sleep(2 * REPLICATION_INTERVAL).await;
    cluster.departed.lock().extend((0..3).map(NodeId));

    let mut departures = monitor.get_overview(&Grants::default()).await.departures;
    departures.sort_by_key(|departure| departure.node_id);
    assert_eq!(
        Vec::from_iter(departures.iter().map(|it| it.has_lost_history)),
        [false, true, true]
    );
    assert!(departures[1].last_seen_micros >= now_micros);
}

#[tokio::test]
async fn successful_query_with_several_drivers_is_counted() {
    let cluster = TestCluster::start(1);
    let profile = QueryProfile { takeover_count: 1, ..Default::default() };
    cluster.monitors[0].history.record_outcome(&create_manifest(NodeId(0), "maria"), profile);
    cluster.finish_query(0, "maria", 1);

    let minute = &cluster.monitors[0].get_overview(&Grants::default()).await.last_minute[0];
    assert_eq!((minute.success_count, minute.takeover_count), (2, 1));
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_paused_member_count_once_during_and_after_the_pause() {
    let cluster = TestCluster::start(5);
    tokio::spawn(Arc::clone(&cluster.monitors[0]).run_replication());
    cluster.finish_query(0, "maria", 1);
    sleep(2 * REPLICATION_INTERVAL).await;

    for paused in [BTreeSet::from([NodeId(0)]), BTreeSet::new()] {
        *cluster.paused.lock() = paused;
        let overview = cluster.monitors[4].get_overview(&Grants::default()).await;
        assert_eq!((overview.departures.len(), overview.last_hour[0].success_count), (0, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn records_of_a_drained_node_are_logged_once() {
    let cluster = TestCluster::start(2);
    let replication = tokio::spawn(Arc::clone(&cluster.monitors[0]).run_replication());
    tokio::spawn(cluster.create_log(1).run_writer());
    let query_id = cluster.finish_query(0, "maria", 1);
    sleep(WRITE_INTERVAL - Duration::from_secs(1)).await;

    replication.abort();
    cluster.departed.lock().insert(NodeId(0));
    sleep(Duration::from_secs(2)).await;
    cluster.create_log(0).write_last_records().await;
    sleep(3 * WRITE_INTERVAL).await;

    assert_eq!(cluster.read_logged_ids().await, [query_id]);
    assert!(cluster.monitors[1].get_overview(&Grants::default()).await.departures[0].has_drained);
}

#[tokio::test]
async fn failure_counts_once_whichever_nodes_learn_of_it() {
    for (informed_indexes, is_driver_dead) in [([0, 2], false), ([1, 2], false), ([1, 2], true)] {
        let cluster = TestCluster::start(3);
        cluster.departed.lock().extend(is_driver_dead.then_some(NodeId(0)));
        let outcome = Outcome::Failed(shoal_core::Error::internal("expected by the test"));
        let manifest = Manifest { outcome, ..create_manifest(NodeId(0), "maria") };
        for monitor in informed_indexes.map(|index| &cluster.monitors[index]) {
            monitor.history.record_outcome(&manifest, QueryProfile::default());
            monitor.send_foreign_outcomes().await;
        }

        assert_eq!(
            cluster.monitors[2].get_overview(&Grants::default()).await.last_hour[0].failure_count,
            1
        );
    }
}

#[tokio::test]
async fn log_with_a_retention_of_zero_writes_nothing() {
    let cluster = TestCluster::start_with_retentions(&[0]);
    cluster.finish_query(0, "maria", 1);

    cluster.create_log(0).write_last_records().await;

    assert_eq!(cluster.list_files().await, []);
    assert_eq!(cluster.monitors[0].history.find_first_unlogged(), None);
}

#[tokio::test]
async fn only_whole_expired_days_are_deleted() {
    let cluster = TestCluster::start(1);
    let log = cluster.create_log(0);
    let format_path = |time: &str, retention_days| {
        log.manifests.files.format_path(Series { minute: time.parse().unwrap(), retention_days }, 1)
    };
    let expired = format_path("2030-02-26T23:59:59Z", 2);
    let kept = [
        Path::from("log/log_date=2020-01-01/other.parquet"),
        format_path("2030-02-01T00:00:00Z", 90),
        format_path("2030-02-27T00:00:00Z", 2),
        Path::from("log/other/file"),
    ];
    for path in kept.iter().chain([&expired]) {
        cluster.store.put(path, "".into()).await.unwrap();
    }

    log.manifests.files.delete_expired_files("2030-03-01".parse().unwrap(), 2).await.unwrap();

    assert_eq!(cluster.list_files().await, kept);
}

#[tokio::test]
async fn files_of_format_1_are_kept_for_the_days_that_they_span() {
    let cluster = TestCluster::start(1);
    for day in ["2030-01-01", "2030-01-31"] {
        let path = Path::from(format!("log/log_date={day}/120000-00000000000000ab.parquet"));
        cluster.store.put(&path, "".into()).await.unwrap();
    }
    let log = cluster.create_log(0);

    for (today, min_days, expected_count) in
        [("2030-03-02", 7, 2), ("2030-03-03", 0, 2), ("2030-03-03", 7, 0)]
    {
        log.manifests.files.delete_expired_files(today.parse().unwrap(), min_days).await.unwrap();
        assert_eq!(cluster.list_files().await.len(), expected_count, "{today}");
    }
}

#[tokio::test(start_paused = true)]
async fn collector_writes_each_record_with_the_retention_of_its_node() {
    let cluster = TestCluster::start_with_retentions(&[0, 1, 90]);
    tokio::spawn(cluster.create_log(0).run_writer());
    (0..3).for_each(|index| _ = cluster.finish_query(index, "maria", 1));

    sleep(WRITE_INTERVAL + Duration::from_secs(1)).await;

    let paths = cluster.list_files().await;
    let suffixes = paths.iter().map(|path| path.as_ref().rsplit('-').next().unwrap());
    assert_eq!(BTreeSet::from_iter(suffixes), ["1d.parquet", "90d.parquet"].into());
}

#[tokio::test(start_paused = true)]
async fn drain_logs_the_records_of_a_node_that_has_just_crashed() {
    let cluster = TestCluster::start(2);
    let replication = tokio::spawn(Arc::clone(&cluster.monitors[0]).run_replication());
    let query_id = cluster.finish_query(0, "maria", 1);
    sleep(2 * REPLICATION_INTERVAL).await;

    replication.abort();
    cluster.paused.lock().insert(NodeId(0));
    cluster.create_log(1).write_last_records().await;

    assert_eq!(cluster.read_logged_ids().await, [query_id]);
}

#[tokio::test(start_paused = true)]
async fn records_that_would_overflow_the_buffer_are_written_early() {
    let cluster = TestCluster::start(2);
    (0..2).for_each(|index| drop(tokio::spawn(cluster.create_log(index).run_writer())));

    let mut ids = Vec::new();
    for _ in 0..20 {
        ids.extend((0..1000).map(|_| cluster.finish_query(1, "maria", 1)));
        sleep(Duration::from_secs(1)).await;
    }
    sleep(WRITE_INTERVAL).await;

    ids.sort();
    assert!(cluster.read_logged_ids().await == ids);
}

#[tokio::test(start_paused = true)]
async fn concurrent_recoveries_log_each_manifest_once_and_read_only_the_unlogged() {
    let cluster = TestCluster::start(3);
    let mut ids = vec![cluster.finish_query(1, "maria", 1)];
    cluster.create_log(0).log_queries(ids.clone()).await.unwrap();
    assert_eq!(cluster.ledger.read_count.load(Ordering::Relaxed), 0);

    ids.extend((0..3000).map(|index| cluster.ledger.commit_query(index % 2 * 50)));
    let all_ids = [&ids[..], &[cluster.ledger.commit_query(9 * 24)]].concat();
    let logs = [0, 1, 2].map(|index| {
        let wait_put_per_call = Duration::from_secs(4 * index as u64 + 1);
        cluster
            .create_throttled_log(index, ThrottleConfig { wait_put_per_call, ..Default::default() })
    });
    futures::future::try_join_all(logs.iter().map(|log| log.log_queries(all_ids.clone())))
        .await
        .unwrap();

    ids.sort();
    assert!(cluster.read_logged_ids().await == ids);
}

#[tokio::test]
async fn spool_of_format_2_adds_only_the_rows_that_no_file_has() {
    let cluster = TestCluster::start(1);
    let mut ids = [0, 1].map(|_| cluster.finish_query(0, "maria", 1));
    let (records, _) = cluster.monitors[0].history.list_unlogged(0);
    let day = LogRows::new(records.clone()).list_start_times().next().unwrap();
    let file_name = day.format("log/log_date=%F/%H%M59-00000000000000ab-7d.parquet").to_string();
    for (path, records) in
        [(file_name.as_str(), &records[..1]), ("log/_spool/00000000000000ab-7d", &records[..])]
    {
        let content = LogRows::new(records.to_vec()).encode().await.unwrap();
        cluster.store.put(&Path::from(path), content.into()).await.unwrap();
    }
    let log = cluster.create_log(0);
    let now = StoreTime(get_unix_micros());

    log.recover_format_2_spools(now).await.unwrap();
    assert_eq!(cluster.read_logged_ids().await, ids[..1], "its writer may still be running");
    log.recover_format_2_spools(now + Duration::from_mins(6)).await.unwrap();

    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids);
    assert!(log.manifests.files.list_spools("_spool").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn rejected_statement_survives_a_crash_right_after_its_error() {
    let kinds = [(ErrorKind::Unsupported, 100), (ErrorKind::Busy, 300)];
    for (has_peer, (kind, max_millis)) in
        [true, false].into_iter().flat_map(|it| kinds.map(|kind| (it, kind)))
    {
        let cluster = TestCluster::start(2);
        cluster.paused.lock().extend((!has_peer).then_some(NodeId(1)));
        let writer = tokio::spawn(cluster.create_log(0).run_writer());
        assert!(cluster.reject_statement(0, kind).await.as_millis() < max_millis);

        writer.abort();
        *cluster.departed.lock() = [NodeId(0)].into();
        tokio::spawn(cluster.create_log(1).run_writer());
        sleep(3 * WRITE_INTERVAL).await;
        assert_eq!(cluster.read_logged_ids().await.len(), 1);
        cluster.paused.lock().insert(NodeId(1));
        assert_eq!(cluster.reject_statement(0, kind).await.as_millis(), 1000);
    }
}

#[tokio::test]
async fn elapsed_time_ignores_the_first_drivers_wall_clock() {
    let cluster = TestCluster::start(1);
    for skew_micros in [-600_000_000, 600_000_000] {
        let mut manifest = create_manifest(NodeId(1), "maria");
        let accepted_at = get_unix_micros() - 8_000_000;
        manifest.header.accepted_at = StoreTime(accepted_at);
        manifest.header.priority.accepted_at_micros = accepted_at.strict_add_signed(skew_micros);

        let history = &cluster.monitors[0].history;
        let resumed = history.summarize_query(&manifest.header, &QueryProfile::default());
        let recovered = QueryRecord::from_manifest(&manifest, get_unix_micros());

        for QueryRecord { elapsed_micros, .. } in [resumed, recovered] {
            assert!((8_000_000..60_000_000).contains(&elapsed_micros), "{elapsed_micros}");
        }
    }
}

#[tokio::test]
async fn elapsed_time_ignores_a_step_of_either_clock_at_the_accepting_node() {
    const HOUR_MICROS: u64 = 3_600_000_000;
    let cluster = TestCluster::start(1);
    let history = &cluster.monitors[0].history;
    for (wall_step_micros, store_step_micros) in [(2 * HOUR_MICROS, 0), (0, 2 * HOUR_MICROS)] {
        let mut header = create_manifest(NodeId(0), "maria").header;
        // A start in the future keeps the real time of the test out of the result.
        let start_micros = get_unix_micros() + HOUR_MICROS;
        header.priority.accepted_at_micros = start_micros - wall_step_micros;
        header.accepted_at = StoreTime(start_micros - store_step_micros);
        history.record_planning(
            header.query_id,
            PlanningTimes::new(Duration::ZERO, Duration::ZERO, Duration::ZERO),
            &StatementTrace::default(),
        );
        let profile = QueryProfile { elapsed_micros: 5_000_000, ..Default::default() };

        assert_eq!(history.summarize_query(&header, &profile).elapsed_micros, 5_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn manifest_that_follows_the_comparison_of_its_period_is_logged_after_a_restart() {
    let cluster = TestCluster::start(1);
    let mut ids = [3, 2].map(|age_hours| cluster.ledger.commit_query(age_hours));
    let manifest = cluster.ledger.manifests.lock().remove(&ids[0]).unwrap();
    cluster.ledger.active_ids.lock().push(ids[0]);
    let writer = tokio::spawn(cluster.create_log(0).run_writer());
    sleep(2 * WRITE_INTERVAL).await;
    assert_eq!(cluster.read_logged_ids().await, [ids[1]]);

    writer.abort();
    cluster.ledger.manifests.lock().insert(ids[0], manifest);
    cluster.ledger.active_ids.lock().clear();
    tokio::spawn(cluster.create_log(0).run_writer());
    sleep(WRITE_INTERVAL).await;

    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids);
}

#[tokio::test(start_paused = true)]
async fn records_that_a_peer_adopted_during_a_pause_are_logged_once() {
    let cluster = TestCluster::start(2);
    tokio::spawn(Arc::clone(&cluster.monitors[1]).run_replication());
    tokio::spawn(cluster.create_log(0).run_writer());
    let query_id = cluster.finish_query(1, "maria", 1);
    sleep(2 * REPLICATION_INTERVAL).await;

    cluster.departed.lock().insert(NodeId(1));
    cluster.paused.lock().insert(NodeId(0));
    sleep(WRITE_INTERVAL).await;
    assert_eq!(cluster.read_logged_ids().await, [query_id]);
    cluster.departed.lock().clear();
    cluster.paused.lock().clear();
    sleep(2 * WRITE_INTERVAL).await;

    assert_eq!(cluster.monitors[1].history.find_first_unlogged(), None);
    assert_eq!(cluster.read_logged_ids().await, [query_id]);
}

#[tokio::test(start_paused = true)]
async fn logged_record_is_not_repeated_while_the_log_cannot_be_read() {
    let cluster = TestCluster::start(1);
    let query_id = cluster.finish_query(0, "maria", 1);
    let history = &cluster.monitors[0].history;
    let (records, _) = history.list_unlogged(0);
    cluster.create_log(0).write_last_records().await;
    history.adopt_unlogged(records);

    let config = ThrottleConfig { wait_get_per_call: WRITE_INTERVAL, ..Default::default() };
    tokio::spawn(cluster.create_throttled_log(0, config).run_writer());
    sleep(3 * WRITE_INTERVAL).await;

    assert_eq!(cluster.read_logged_ids().await, [query_id], "the row is repeated");
}

#[tokio::test(start_paused = true)]
async fn drain_during_a_slow_write_of_the_collector_repeats_no_record() {
    let cluster = TestCluster::start(2);
    let config = ThrottleConfig { wait_put_per_call: Duration::from_secs(8), ..Default::default() };
    tokio::spawn(cluster.create_throttled_log(0, config).run_writer());
    let mut ids = [0, 1].map(|index| cluster.finish_query(index, "maria", 1));
    sleep(WRITE_INTERVAL + Duration::from_secs(1)).await;

    cluster.create_log(1).write_last_records().await;
    assert_eq!(cluster.read_logged_ids().await, [ids[1]]);
    sleep(WRITE_INTERVAL).await;

    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids, "the row is repeated");
}

#[tokio::test(start_paused = true)]
async fn record_that_several_draining_nodes_adopted_is_logged_once() {
    let cluster = TestCluster::start(4);
    let mut ids = [0, 1, 2, 3].map(|index| cluster.finish_query(index, "maria", 1));
    let config =
        ThrottleConfig { wait_put_per_call: Duration::from_millis(100), ..Default::default() };
    let logs = [1, 2, 3].map(|index| cluster.create_throttled_log(index, config));
    for log in &logs {
        log.monitor.history.adopt_unlogged(cluster.monitors[0].history.list_unlogged(0).0);
    }

    futures::future::join_all(logs.iter().map(|log| log.write_last_records())).await;

    ids.sort();
    assert_eq!(cluster.read_logged_ids().await, ids);
}

#[tokio::test(start_paused = true)]
async fn flood_of_refused_statements_is_logged() {
    let cluster = TestCluster::start(2);
    (0..2).for_each(|index| drop(tokio::spawn(cluster.create_log(index).run_writer())));
    for _ in 0..10 {
        for _ in 0..200 {
            assert!(cluster.reject_statement(1, ErrorKind::Busy).await.is_zero());
        }
        sleep(Duration::from_secs(1)).await;
    }
    sleep(WRITE_INTERVAL).await;

    assert_eq!(cluster.read_logged_ids().await.len(), 2000);
}

#[test]
fn critical_path_passes_through_the_copy_that_won() {
    use AttemptKind::{Claimed, Speculative, Stolen};
    use AttemptOutcome::{Revoked, Won};
    let create_stage = |fragment: &'static str, task_count, inputs: &[u32]| StageProfile {
        fragment: fragment.into(),
        is_scan: inputs.is_empty(),
        task_count,
        inputs: inputs.into(),
    };
    let attempts = [
        // Stage, node, kind, outcome, start and end in milliseconds, tasks.
        (0, 1, Claimed, Won, 0, 10, 8),
        (0, 2, Claimed, Revoked, 0, 90, 1),
        (1, 1, Claimed, Won, 1, 5, 1),
        (0, 3, Stolen, Won, 20, 40, 1),
        (0, 3, Speculative, Won, 60, 90, 1),
        (2, 1, Claimed, Won, 92, 100, 1),
    ];
    let attempts =
        attempts.map(|(stage, node, kind, outcome, start, end, task_count)| AttemptProfile {
            stage,
            node: NodeId(node),
            kind,
            outcome,
            start_micros: 1000 * start,
            end_micros: 1000 * end,
            task_count,
            input_bytes: 2048,
            output_bytes: 100,
            output_row_count: 10,
            compute_micros: 4000,
            input_micros: 1000,
            spilled_bytes: 4096 * u64::from(stage == 2),
            peak_memory_bytes: 0,
            reads: Default::default(),
            hot_key_count: 2 * u32::from(stage == 0),
            hot_row_count: 3,
        });
    let profile = QueryProfile {
        takeover_count: 0,
        stages: vec![
            create_stage("Facts", 10, &[]),
            create_stage("Dimension", 1, &[]),
            create_stage("Join\n  Exchange", 1, &[0, 1]),
        ],
        attempts: attempts.into(),
        elapsed_micros: 130_000,
    };
    let manifest = create_manifest(NodeId(1), "maria");
    let planning =
        PlanningTimes::new(Duration::ZERO, Duration::from_millis(50), Duration::from_millis(70));
    let mut record = QueryRecord::new(&manifest.header, NodeId(1), Some(planning), &profile);
    record.set_outcome(&manifest.outcome, &profile);
    (record.query_id, record.elapsed_micros) = (QueryId(7), 200_000);
    let plans = profile.stages.iter().map(|it| String::from_utf8_lossy(&it.fragment).into_owned());

    insta::assert_snapshot!(QueryReport::new(record, &profile, plans.collect()));
}

fn create_grants(user: &str) -> Grants {
    Grants::new(user, vec![TablePattern::ALL], WorkloadClass::Dashboard)
}

#[tokio::test]
async fn abandoned_query_is_counted_once_in_either_order() {
    let cluster = TestCluster::start(2);
    let (class, elapsed) = (WorkloadClass::Dashboard, Duration::from_secs(3));
    let abandon_query = |id| cluster.monitors[0].abandon_query(NodeId(1), id, class, elapsed);
    let manifest = create_manifest(NodeId(1), "maria");

    abandon_query(manifest.header.query_id).await;
    abandon_query(manifest.header.query_id).await;
    cluster.monitors[1].history.record_outcome(&manifest, QueryProfile::default());
    abandon_query(manifest.header.query_id).await;
    abandon_query(cluster.finish_query(1, "maria", 1)).await;

    let overview = cluster.monitors[0].get_overview(&Grants::default()).await;
    let [hour] = &overview.last_hour[..] else { panic!("expected one class") };
    assert_eq!((hour.success_count, hour.abandonment_count), (1, 1));
    assert!(hour.p99_micros >= Some(3_000_000));
    assert!(overview.queries.errors[0].abandoned_after_micros >= Some(3_000_000));
}

#[tokio::test]
async fn costs_keep_their_totals_and_the_costly_panel_among_many_cheap_ones() {
    let cluster = TestCluster::start(2);
    for index in 0..5000 {
        let is_costly = index % 1000 == 1;
        let mut manifest =
            create_manifest(NodeId(index % 2), if is_costly { "omar" } else { "maria" });
        manifest.header.sql =
            if is_costly { format!("SELECT {index} FROM big") } else { format!("SELECT c{index}") };
        let elapsed_micros = if is_costly { 9_000_000 } else { 1000 };
        let profile = QueryProfile { elapsed_micros, ..Default::default() };
        cluster.monitors[index as usize % 2].history.record_outcome(&manifest, profile);
    }

    let monitor = &cluster.monitors[0];
    let rows = monitor.rank_costs(&Grants::default(), CostSelection::default()).await.rows;
    assert!(rows.len() <= 2 * 2 * 64 + 1);
    assert_eq!(rows.iter().map(|row| row.query_count).sum::<u64>(), 5000);
    let costly = rows.iter().find(|row| row.sql.as_deref() == Some("select ? from big")).unwrap();
    assert_eq!(costly.query_count, 5);
    let rows = monitor.rank_costs(&create_grants("omar"), CostSelection::default()).await.rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.query_count)), [5]);
}

#[tokio::test(start_paused = true)]
async fn lost_zone_keeps_its_samples_and_a_pause_is_recorded() {
    let cluster = TestCluster::start(3);
    let started_at = std::time::Instant::now();
    for seconds in [0, 1, 15] {
        cluster.monitors[1].history.record_sample(ResourceSample {
            taken_at: started_at + Duration::from_secs(seconds),
            condition: NodeCondition::Active,
            thread_count: 4,
            demand_thread_count: 0.0,
            cached_bytes: 0,
            cache_capacity_bytes: 0,
            cpu_time: Duration::from_secs(2 * seconds),
            reads: Default::default(),
            reloaded_bytes: 0,
            refused_connection_count: 0,
        });
    }
    tokio::spawn(Arc::clone(&cluster.monitors[1]).run_replication());
    sleep(2 * REPLICATION_INTERVAL).await;
    cluster.paused.lock().insert(NodeId(1));

    let overview = cluster.monitors[0].get_overview(&Grants::default()).await;

    assert!(overview.capacity.summary.starts_with("Zone \"z1\" is lost"));
    let periods = overview.impaired_periods.iter().map(|it| (it.node_id, it.impairment));
    assert_eq!(Vec::from_iter(periods), [(NodeId(1), crate::resources::Impairment::Paused)]);
}

#[tokio::test(start_paused = true)]
async fn costs_outlast_the_replacement_of_every_node() {
    let cluster = TestCluster::start(8);
    *cluster.departed.lock() = (4..8).map(NodeId).collect();
    let start_replication =
        |index: usize| tokio::spawn(cluster.monitors[index].clone().run_replication());
    let mut replications = Vec::from_iter((0..4).map(start_replication));
    let mut expected_count = 0;
    for index in 0..4 {
        // The second round evicts entries that the successors have.
        for round in 0..2 {
            for column in 0..50 {
                let mut manifest = create_manifest(NodeId(index as u64), "maria");
                manifest.header.sql = format!("SELECT c{}", 40 * round + column);
                cluster.monitors[index].history.record_outcome(&manifest, Default::default());
                expected_count += 1;
            }
            sleep(2 * REPLICATION_INTERVAL).await;
        }
        replications[index].abort();
        cluster.departed.lock().insert(NodeId(index as u64));
        cluster.departed.lock().remove(&NodeId(index as u64 + 4));
        replications.push(start_replication(index + 4));
        sleep(2 * REPLICATION_INTERVAL).await;

        let monitor = &cluster.monitors[index + 4];
        let ranking = monitor.rank_costs(&Grants::default(), CostSelection::default()).await;
        assert_eq!(ranking.rows.iter().map(|row| row.query_count).sum::<u64>(), expected_count);
        let ranking = monitor.rank_costs(&create_grants("omar"), CostSelection::default()).await;
        assert!(ranking.rows.is_empty());
    }
}
