//! Collection keeps up with 60,000 queries a minute and seven days' retention, through 503s and kills.
//!
//! The 605 million keys are computed instead of stored, and time is simulated.
//! `SHOAL_COLLECTION_MINUTES` sets the length of the run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_core::{Error, ErrorKind, NodeId, Result};
use shoal_ledger::{
    Ledger, ListEntry, PAGE_SIZE, Period, RecordStore, StoreTime, StoredObject, create_query_id,
};
use tokio::time::{Instant, sleep, timeout};

const QUERIES_PER_MINUTE: u64 = 60_000;
const RETENTION_MINUTES: u64 = 7 * 24 * 60;
const RETENTION: Duration = Duration::from_mins(RETENTION_MINUTES);
const PAGE_LATENCY: Duration = Duration::from_millis(82);
const DELETE_LATENCY: Duration = Duration::from_millis(500);
const ERROR_RATE: f64 = 0.1;
const NODE_COUNT: u64 = 3;

struct ComputedStore {
    /// The first query is one retention old at this time.
    started_at: Instant,
    /// By start minute. Pages are deleted in key order.
    deleted_counts: Mutex<BTreeMap<u64, u64>>,
    random: Mutex<SmallRng>,
}

impl ComputedStore {
    async fn send_request(&self, latency: Duration) -> Result<()> {
        sleep(latency).await;
        match self.random.lock().random_bool(ERROR_RATE) {
            true => Err(Error::new(ErrorKind::Unavailable, "503")),
            false => Ok(()),
        }
    }

    fn get_deleted_count(&self, minute: u64) -> u64 {
        self.deleted_counts.lock().get(&minute).copied().unwrap_or(0)
    }

    fn list_minutes(&self) -> impl Iterator<Item = u64> {
        let minutes = 0..self.get_wall_time().as_secs() / 60;
        minutes.filter(|&minute| self.get_deleted_count(minute) < QUERIES_PER_MINUTE)
    }
}

fn create_entry(minute: u64, index: u64) -> ListEntry {
    let modified_at = StoreTime::default() + Duration::from_mins(minute);
    let query_id = create_query_id(index << 32, modified_at, RETENTION, 0);
    let period = Period::from_id(query_id).expect("the ID is of format 3");
    ListEntry { key: format!("results/{period}/{query_id}.manifest"), size_bytes: 1, modified_at }
}

/// Returns the arguments of [`create_entry`], with an index of 0 for a directory.
fn parse_key(key: &str) -> Option<(u64, u64)> {
    let mut parts = key.split(['/', '-']);
    let minute = parts.nth(1)?.parse::<u64>().ok()? - RETENTION_MINUTES - 1;
    Some((minute, parts.nth(1).map_or(Ok(0), |name| u64::from_str_radix(&name[..8], 16)).ok()?))
}

#[async_trait]
impl RecordStore for ComputedStore {
    async fn get(&self, key: &str) -> Result<Option<StoredObject>> {
        panic!("collection read {key}")
    }

    async fn get_modification_time(&self, _: &str) -> Result<Option<StoreTime>> {
        Ok(Some(StoreTime::default() + self.get_wall_time()))
    }

    async fn put(&self, _: &str, _: Bytes) -> Result<()> {
        self.send_request(PAGE_LATENCY).await
    }

    async fn create(&self, key: &str, _: Bytes) -> Result<()> {
        panic!("collection created {key}")
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.send_request(DELETE_LATENCY).await?;
        let (minute, first_index) = parse_key(&keys[0]).expect("it is a manifest's key");
        let deleted_count = self.get_deleted_count(minute);
        assert!(first_index <= deleted_count && keys.len() <= PAGE_SIZE);
        self.deleted_counts
            .lock()
            .insert(minute, deleted_count.max(first_index + keys.len() as u64));
        Ok(())
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        assert!(!directory.starts_with("results"), "collection listed all of {directory}");
        self.send_request(PAGE_LATENCY).await.map(|()| Vec::new())
    }

    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>> {
        self.send_request(PAGE_LATENCY).await?;
        let Some((minute, _)) = parse_key(directory) else { return Ok(Vec::new()) };
        let start = parse_key(start_after).map_or(0, |(_, index)| index + 1);
        let indexes = start.max(self.get_deleted_count(minute))..QUERIES_PER_MINUTE;
        Ok(indexes.take(PAGE_SIZE).map(|index| create_entry(minute, index)).collect())
    }

    async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        self.send_request(11 * PAGE_LATENCY).await?;
        let minutes = self.list_minutes().filter(|_| directory == "results");
        Ok(minutes
            .map(|it| format!("{:09}-{RETENTION_MINUTES}", it + RETENTION_MINUTES + 1))
            .collect())
    }

    async fn find_any_key(&self) -> Result<Option<String>> {
        unreachable!("collection needs no cluster ID")
    }

    fn get_url(&self, key: &str) -> String {
        key.to_owned()
    }

    fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn get_wall_time(&self) -> Duration {
        RETENTION + self.get_uptime()
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }
}

/// The cluster starts one collection a minute, and every second one is killed within 20 s.
async fn run_node(store: Arc<ComputedStore>, node_index: u64) {
    sleep(Duration::from_mins(node_index)).await;
    for turn in node_index.. {
        let ledger = Ledger::new(NodeId(turn * NODE_COUNT + node_index), store.clone());
        assert_eq!(ledger.estimate_clock().await, Ok(true));
        let seconds = if turn % 2 == 0 { store.random.lock().random_range(1..20) } else { 86_400 };
        _ = timeout(Duration::from_secs(seconds), ledger.collect_garbage(RETENTION, &())).await;
        sleep(Duration::from_mins(NODE_COUNT)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn collection_keeps_up_through_errors_and_kills() {
    let minutes = std::env::var("SHOAL_COLLECTION_MINUTES").map_or(16, |it| it.parse().unwrap());
    let store = Arc::new(ComputedStore {
        started_at: Instant::now(),
        deleted_counts: Mutex::default(),
        random: SmallRng::seed_from_u64(0).into(),
    });
    let nodes = Vec::from_iter((0..NODE_COUNT).map(|it| tokio::spawn(run_node(store.clone(), it))));
    let mut max_delay_minutes = 0;
    for minute in 1..=minutes {
        sleep(Duration::from_mins(1)).await;
        max_delay_minutes = max_delay_minutes.max(minute - store.list_minutes().next().unwrap());
    }
    let deleted_count: u64 = store.deleted_counts.lock().values().sum();
    println!("{deleted_count} keys deleted, at most {max_delay_minutes} min after their expiry");
    assert!(max_delay_minutes <= 12 && !nodes.iter().any(|node| node.is_finished()));
}
