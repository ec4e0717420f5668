//! Retention and idempotency keys, on a store whose clocks the tests move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, NodeId, Priority, QueryId, Result, WorkloadClass};

mod leases;
mod wall_clock;
mod write_steps;

use crate::codec::encode_record;
use crate::*;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const KEY_HASH: QueryId = QueryId(0xab);

#[derive(Default)]
struct World {
    objects: BTreeMap<String, StoredObject>,
    true_time: Duration,
    /// How far the store's clock is ahead.
    store_offset: Duration,
    /// How far the wall clocks are ahead.
    wall_offset: Duration,
    /// The machine's boot, and the true time of that.
    boot: Option<(u32, Duration)>,
    is_full: bool,
    is_full_until_deletion: bool,
    are_creates_stalled: bool,
    are_deletions_refused: bool,
    /// The next reads of a manifest that find none, as if its commit and cleanup followed them.
    stale_read_count: usize,
}

#[derive(Clone)]
struct TestStore {
    world: Arc<Mutex<World>>,
    /// The time for which this node's clocks have stood still.
    suspended_time: Arc<Mutex<Duration>>,
}

#[async_trait]
impl RecordStore for TestStore {
    async fn get(&self, key: &str) -> Result<Option<StoredObject>> {
        let mut world = self.world.lock();
        if key.ends_with(".manifest") && world.stale_read_count > 0 {
            world.stale_read_count -= 1;
            if world.stale_read_count == 0 {
                world.objects.remove(&keys::format_accept(keys::parse_file_query_id(key).unwrap()));
            }
            return Ok(None);
        }
        Ok(world.objects.get(key).cloned())
    }

    async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>> {
        Ok(self.get(key).await?.map(|object| object.modified_at))
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        let mut world = self.world.lock();
        if world.is_full || world.is_full_until_deletion {
            return Err(Error::new(ErrorKind::LimitExceeded, "the store is full"));
        }
        let modified_at = StoreTime::default() + world.true_time + world.store_offset;
        world.objects.insert(key.to_owned(), StoredObject { bytes, modified_at });
        Ok(())
    }

    async fn create(&self, key: &str, value: Bytes) -> Result<()> {
        if self.world.lock().are_creates_stalled {
            return std::future::pending().await;
        }
        match self.get(key).await? {
            Some(_) => Err(Error::new(ErrorKind::AlreadyExists, key)),
            None => self.put(key, value).await,
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let mut world = self.world.lock();
        if world.are_deletions_refused {
            return Err(Error::new(ErrorKind::PermissionDenied, "deletions are refused"));
        }
        world.is_full_until_deletion = false;
        world.objects.retain(|key, _| !keys.contains(key));
        Ok(())
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let world = self.world.lock();
        let objects = world.objects.range(format!("{directory}/")..format!("{directory}0"));
        let entries = objects.map(|(key, StoredObject { bytes, modified_at })| ListEntry {
            key: key.clone(),
            size_bytes: bytes.len() as u64,
            modified_at: *modified_at,
        });
        Ok(entries.collect())
    }

    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>> {
        let entries = self.list(directory).await?.into_iter();
        Ok(entries.filter(|entry| *entry.key > *start_after).take(PAGE_SIZE).collect())
    }

    async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let entries = self.list(directory).await?;
        let names = entries.iter().filter_map(|it| it.key.split('/').nth(1).map(String::from));
        Ok(BTreeSet::from_iter(names).into_iter().collect())
    }

    async fn find_any_key(&self) -> Result<Option<String>> {
        Ok(self.world.lock().objects.keys().next().cloned())
    }

    fn is_full(&self) -> bool {
        let world = self.world.lock();
        world.is_full || world.is_full_until_deletion
    }

    fn is_out_of_space_error(&self, error: &Error) -> bool {
        error.kind == ErrorKind::LimitExceeded
    }

    fn get_url(&self, key: &str) -> String {
        key.to_owned()
    }

    fn get_uptime(&self) -> Duration {
        self.world.lock().true_time - *self.suspended_time.lock() - 1000 * DAY
    }

    fn get_machine_uptime(&self) -> Option<(String, Duration)> {
        let world = self.world.lock();
        world.boot.map(|(id, booted_at)| (id.to_string(), world.true_time - booted_at))
    }

    fn get_wall_time(&self) -> Duration {
        let wall_offset = self.world.lock().wall_offset;
        self.get_uptime() + 1000 * DAY + wall_offset
    }

    async fn sleep(&self, _: Duration) {
        std::future::pending().await
    }
}

struct TestNode {
    ledger: Ledger,
    store: TestStore,
}

impl TestNode {
    fn start_first() -> Self {
        Self::start(&Arc::new(Mutex::new(World { true_time: 2000 * DAY, ..World::default() })))
    }

    fn start_peer(&self) -> Self {
        Self::start(&self.store.world)
    }

    fn start(world: &Arc<Mutex<World>>) -> Self {
        let store = TestStore { world: Arc::clone(world), suspended_time: Arc::default() };
        let node = Self { ledger: Ledger::new(NodeId(1), Arc::new(store.clone())), store };
        node.register_node();
        node
    }

    fn register_node(&self) {
        block_on(self.ledger.register_member(&format!("{}_test", NodeId(1)))).unwrap();
    }

    fn advance_time(&self, duration: Duration) {
        self.store.world.lock().true_time += duration;
    }

    /// With `retention` of `None` it is a header of format 1.
    fn create_header(&self, number: u128, retention: Option<Duration>) -> QueryHeader {
        let accepted_at_micros = self.store.get_wall_time().as_micros() as u64;
        QueryHeader {
            query_id: retention
                .map_or(QueryId(number), |it| self.ledger.create_query_id(number as u64, it, 7)),
            user: String::new(),
            membership: Default::default(),
            sql: String::new(),
            parameters: Vec::new(),
            settings: BTreeMap::new(),
            snapshots: Default::default(),
            tables: Default::default(),
            listing_grants: Default::default(),
            priority: Priority { class: WorkloadClass::Analyst, accepted_at_micros },
            accepted_by: NodeId(1),
            accepted_at: self.ledger.get_store_time(),
            retention,
            query_log_days: 0,
            engine_version: String::new(),
            statement_timeout: None,
            takeover_timeout: None,
            followed_key: None,
            write: None,
        }
    }

    fn accept_query(&self, header: &QueryHeader) {
        let key = keys::format_accept(header.query_id);
        block_on(self.store.put(&key, encode_record(header, &[]))).unwrap();
    }

    fn commit_query(&self, header: &QueryHeader) -> Result<QueryId> {
        let outcome = Outcome::Succeeded(SavedResult::default());
        let manifest = Manifest { header: header.clone(), driver: NodeId(1), outcome };
        block_on(self.ledger.commit(manifest))?;
        block_on(self.ledger.clean_up(header.query_id, false))?;
        Ok(header.query_id)
    }

    fn run_query(&self, number: u128, retention: Option<Duration>) -> QueryId {
        self.commit_query(&self.create_header(number, retention)).unwrap()
    }

    /// Returns the ID of the key's query, which is a new one with `number` if the key is free.
    fn run_keyed_query(&self, number: u128) -> QueryId {
        let (mut key, lookup) = block_on(self.ledger.look_up_key(KEY_HASH)).unwrap();
        if let Lookup::Finished(manifest) = lookup {
            return manifest.header.query_id;
        }
        let mut header = self.create_header(number, Some(MINUTE));
        block_on(self.ledger.bind_key(&mut key, &mut header)).unwrap();
        self.commit_query(&header).unwrap()
    }

    /// Collects garbage with the shortest retention, and then looks the query up.
    fn is_readable(&self, query_id: QueryId) -> bool {
        block_on(self.ledger.collect_garbage(MINUTE, &())).unwrap();
        matches!(block_on(self.ledger.look_up(query_id)).unwrap(), Lookup::Finished(_))
    }

    fn write_file(&self, query_id: QueryId) -> Result<ResultFile> {
        block_on(self.ledger.write_result_file(query_id, ResultChunk::new(vec![0; 10].into(), 1)))
    }

    fn count_objects(&self, directory: &str) -> usize {
        block_on(self.store.list(directory)).unwrap().len()
    }
}

#[test]
fn each_result_is_kept_for_its_own_retention_from_its_commit() {
    let node = TestNode::start_first();
    let (short_id, header) = (node.run_query(1, Some(MINUTE)), node.create_header(2, Some(DAY)));
    node.advance_time(HOUR);
    let long_id = node.commit_query(&header).unwrap();
    node.advance_time(DAY);
    assert!(node.is_readable(long_id) && !node.is_readable(short_id));
    assert_eq!(node.count_objects("results"), 1);
    node.advance_time(MINUTE);
    assert!(!node.is_readable(long_id));
    assert_eq!(node.count_objects("results"), 0);
}

/// Returns a query whose period has passed since its accept, but not since its commit.
fn commit_slow_query(node: &TestNode) -> QueryHeader {
    let header = node.create_header(1, Some(HOUR));
    node.accept_query(&header);
    let file_key = keys::format_result_file(header.query_id, NodeId(1), 0);
    block_on(node.store.put(&file_key, Bytes::new())).unwrap();
    node.advance_time(HOUR);
    let outcome = Outcome::Succeeded(SavedResult::default());
    let manifest = Manifest { header: header.clone(), driver: NodeId(1), outcome };
    block_on(node.ledger.commit(manifest)).unwrap();
    node.advance_time(10 * MINUTE);
    header
}

#[test]
fn lookup_that_is_paused_across_a_commit_finds_the_result() {
    let node = TestNode::start_first();
    let header = commit_slow_query(&node);
    node.store.world.lock().stale_read_count = 2;
    assert!(matches!(block_on(node.ledger.look_up(header.query_id)), Ok(Lookup::Finished(_))));
}

#[test]
fn collection_that_is_paused_across_a_commit_keeps_the_result() {
    let node = TestNode::start_first();
    commit_slow_query(&node);
    node.store.world.lock().stale_read_count = 1;
    block_on(node.ledger.collect_garbage(MINUTE, &())).unwrap();
    assert_eq!((node.count_objects("results"), node.count_objects("files")), (1, 1));
}

/// A query log in the ledger's store, which cannot read the manifests of `unreadable_ids`.
struct TestLog<'a> {
    node: &'a TestNode,
    unreadable_ids: Vec<QueryId>,
}

#[async_trait]
impl ManifestLog for TestLog<'_> {
    async fn list_unlogged(&self, mut query_ids: Vec<QueryId>) -> Result<Vec<QueryId>> {
        let world = self.node.store.world.lock();
        query_ids.retain(|id| !world.objects.contains_key(&format!("log/{id}")));
        Ok(query_ids)
    }

    async fn log_queries(&self, query_ids: Vec<QueryId>) -> Result<()> {
        let mut result = Ok(());
        for query_id in self.list_unlogged(query_ids).await? {
            result = result.and(match self.unreadable_ids.contains(&query_id) {
                true => Err(Error::new(ErrorKind::PermissionDenied, "the read is refused")),
                false => self.node.store.put(&format!("log/{query_id}"), Bytes::new()).await,
            });
        }
        result
    }

    /// It has no buffer.
    async fn buffer_rows(&self, query_ids: Vec<QueryId>) -> Vec<QueryId> {
        query_ids
    }
}

#[test]
fn manifest_that_cannot_be_logged_is_kept_and_keeps_no_other() {
    let node = TestNode::start_first();
    let query_ids = [1, 2, 3].map(|number| node.run_query(number, Some(MINUTE)));
    let log = TestLog { node: &node, unreadable_ids: vec![query_ids[1]] };
    node.advance_time(5 * DAY);

    assert!(block_on(node.ledger.collect_garbage(MINUTE, &log)).is_err());
    assert_eq!((node.count_objects("results"), node.count_objects("log")), (1, 2));
    assert!(matches!(block_on(node.ledger.look_up(query_ids[1])), Ok(Lookup::Unknown)));

    let log = TestLog { node: &node, unreadable_ids: Vec::new() };
    block_on(node.ledger.collect_garbage(MINUTE, &log)).unwrap();
    assert_eq!((node.count_objects("results"), node.count_objects("log")), (0, 3));
}

#[test]
fn full_store_keeps_only_the_manifests_without_a_row() {
    let node = TestNode::start_first();
    let log = TestLog { node: &node, unreadable_ids: Vec::new() };
    let query_ids = [1, 2].map(|number| node.run_query(number, Some(MINUTE)));
    query_ids.iter().for_each(|&id| _ = node.write_file(id).unwrap());
    block_on(log.log_queries(vec![query_ids[0]])).unwrap();
    node.advance_time(5 * DAY);

    for (is_full, expected_counts) in [(true, [1, 0, 1]), (false, [0, 0, 2])] {
        node.store.world.lock().is_full = is_full;
        assert_eq!(block_on(node.ledger.collect_garbage(MINUTE, &log)).is_err(), is_full);
        assert_eq!(["results", "files", "log"].map(|it| node.count_objects(it)), expected_counts);
    }
}

#[test]
fn store_that_is_full_of_unlogged_manifests_is_freed_through_its_reserved_space() {
    let node = TestNode::start_first();
    let log = TestLog { node: &node, unreadable_ids: Vec::new() };
    node.run_query(1, Some(MINUTE));
    node.advance_time(HOUR);
    node.store.world.lock().is_full_until_deletion = true;

    block_on(node.ledger.collect_garbage(MINUTE, &log)).unwrap();

    assert_eq!((node.count_objects("results"), node.count_objects("log")), (0, 1));
    assert!(node.store.world.lock().objects.contains_key(keys::RESERVED_SPACE));
}

#[test]
fn files_are_kept_for_as_long_as_their_manifest() {
    let node = TestNode::start_first();
    let query_id = commit_slow_query(&node).query_id;
    for (delay, expected_count) in [(MINUTE, 1), (MINUTE, 1), (HOUR, 0)] {
        node.advance_time(delay);
        assert_eq!(node.is_readable(query_id), expected_count == 1);
        assert_eq!(node.count_objects("files"), expected_count);
    }
}

#[test]
fn restore_that_changes_modification_times_expires_nothing() {
    for modified_at in [StoreTime(0), StoreTime::default() + 9000 * DAY] {
        let node = TestNode::start_first();
        let query_ids = [node.run_query(1, Some(DAY)), node.run_query(2, None)];
        node.advance_time(23 * HOUR);
        node.store.world.lock().objects.values_mut().for_each(|it| it.modified_at = modified_at);
        assert!(query_ids.iter().all(|&id| node.start_peer().is_readable(id)));
    }
}

#[test]
fn step_of_the_stores_clock_expires_nothing() {
    for (offset_before, offset_after) in [(Duration::ZERO, 30 * DAY), (30 * DAY, Duration::ZERO)] {
        let node = TestNode::start_first();
        let set_offset = |offset| node.store.world.lock().store_offset = offset;
        set_offset(offset_before);
        let (node, stale_node) = (node.start_peer(), node.start_peer());
        let earlier_id = node.run_query(1, Some(HOUR));
        set_offset(offset_after);
        node.register_node();
        let later_id = node.run_query(2, Some(HOUR));
        node.advance_time(HOUR - MINUTE);
        for reader in [&node, &stale_node, &node.start_peer()] {
            assert!(reader.is_readable(earlier_id) && reader.is_readable(later_id));
        }
    }
}

#[test]
fn running_node_ignores_a_step_of_all_clocks_but_its_monotonic_one() {
    let node = TestNode::start_first();
    let mut header = node.create_header(1, Some(HOUR));
    header.priority.accepted_at_micros = 0;
    let query_id = node.commit_query(&header).unwrap();
    node.store.world.lock().store_offset = DAY;
    node.register_node();
    assert!(node.is_readable(query_id));
    node.advance_time(HOUR + MINUTE);
    assert!(!node.is_readable(query_id));
}

#[test]
fn paused_or_suspended_driver_does_not_revive_a_collected_query() {
    for suspended_time in [Duration::ZERO, HOUR] {
        let driver = TestNode::start_first();
        let (peer, header) = (driver.start_peer(), driver.create_header(1, Some(MINUTE)));
        driver.accept_query(&header);
        peer.commit_query(&header).unwrap();
        peer.advance_time(HOUR + Duration::from_secs(2));
        *driver.store.suspended_time.lock() = suspended_time;
        assert!(!peer.is_readable(header.query_id));

        assert_eq!(driver.commit_query(&header).unwrap_err().kind, ErrorKind::UnknownQuery);
        assert!(!peer.is_readable(header.query_id));
    }
}

#[test]
fn node_with_a_slow_wall_clock_sees_no_record_that_follows_a_collection() {
    for is_full in [false, true] {
        let driver = TestNode::start_first();
        let mut header = driver.create_header(1, Some(MINUTE));
        driver.commit_query(&header).unwrap();
        driver.advance_time(3 * MINUTE);
        driver.store.world.lock().is_full_until_deletion = is_full;
        assert!(!driver.is_readable(header.query_id));

        // Only the difference between the wall clocks matters.
        header.priority.accepted_at_micros += (10 * MINUTE).as_micros() as u64;
        let reader = driver.start_peer();
        driver.accept_query(&header);
        assert!(matches!(block_on(reader.ledger.look_up(header.query_id)), Ok(Lookup::Unknown)));
        driver.accept_query(&header);
        assert_eq!(driver.commit_query(&header).unwrap_err().kind, ErrorKind::UnknownQuery);
        assert!(!reader.is_readable(header.query_id));
    }
}

#[test]
fn deletions_of_other_queries_do_not_expire_one_that_ran_across_a_step_of_the_stores_clock() {
    let node = TestNode::start_first();
    let earlier_id = node.run_query(1, Some(HOUR));
    node.advance_time(HOUR / 2);
    let header = node.create_header(2, Some(HOUR));
    node.accept_query(&header);
    node.store.world.lock().store_offset = DAY;
    node.register_node();
    let (query_id, shorter_id) =
        (node.commit_query(&header).unwrap(), node.run_query(3, Some(MINUTE)));
    node.advance_time(HOUR - MINUTE);
    assert!(!node.is_readable(earlier_id) && !node.is_readable(shorter_id));
    assert!(node.is_readable(query_id) && node.start_peer().is_readable(query_id));
}

#[test]
fn superseded_deletion_marks_are_collected() {
    let node = TestNode::start_first();
    for number in 0..10 {
        let query_id = node.run_query(number, Some(MINUTE));
        node.advance_time(HOUR);
        assert!(!node.is_readable(query_id));
    }
    assert_eq!(node.count_objects("deletions"), 1);
}

#[test]
fn accept_record_corrects_the_clock_after_a_suspend() {
    let node = TestNode::start_first();
    node.advance_time(DAY);
    *node.store.suspended_time.lock() = DAY;
    let header = node.create_header(1, Some(MINUTE));
    node.accept_query(&header);
    block_on(node.ledger.read_accept_time(header.query_id, false)).unwrap();
    assert_eq!(node.ledger.get_store_time(), header.accepted_at + DAY);
}

#[test]
fn drivers_silence_is_measured_across_a_backward_step_of_the_stores_clock() {
    for is_driver_alive in [true, false] {
        let node = TestNode::start_first();
        node.store.world.lock().store_offset = HOUR;
        let node = node.start_peer();
        let header = node.create_header(1, Some(DAY));
        node.accept_query(&header);
        node.advance_time(MINUTE);
        node.store.world.lock().store_offset = Duration::ZERO;
        for _ in 0..2 {
            node.advance_time(MINUTE);
            if is_driver_alive {
                block_on(node.ledger.write_checkpoint(header.query_id, 0, &())).unwrap();
            }
            block_on(node.ledger.look_up(header.query_id)).unwrap();
        }

        let Ok(Lookup::Running(query)) = block_on(node.ledger.look_up(header.query_id)) else {
            panic!("the query is not running");
        };
        // The corrected clock may be a second ahead, because modification times are rounded.
        let expected_seconds = if is_driver_alive { 0..=1 } else { 60..=61 };
        assert!(expected_seconds.contains(&query.driver_silence.as_secs()));
        let orphans = block_on(node.ledger.find_orphans(SweepScope::Complete, MINUTE)).unwrap();
        assert_eq!(orphans.is_empty(), is_driver_alive);
    }
}

#[test]
fn full_store_is_collected() {
    let node = TestNode::start_first();
    let query_ids = [node.run_query(1, Some(MINUTE)), node.run_query(2, Some(HOUR))];
    node.store.world.lock().is_full = true;
    node.advance_time(DAY + MINUTE);
    assert!(!query_ids.iter().any(|&id| node.is_readable(id)));
    assert_eq!(node.count_objects("results"), 0);
}

#[test]
fn result_of_format_1_is_kept_for_the_longest_recorded_retention() {
    let node = TestNode::start_first();
    // The ID seems to be of format 3.
    let query_id = node.run_query(create_query_id(1, StoreTime(0), MINUTE, 0).0, None);
    let mut world = node.store.world.lock();
    let manifest = world.objects.remove(&keys::format_manifest(query_id)).unwrap();
    world.objects.insert(keys::format_legacy_manifest(query_id), manifest);
    drop(world);
    for key in ["retentions/2592000", "retentions/60"] {
        block_on(node.store.put(key, Bytes::new())).unwrap();
    }
    node.advance_time(30 * DAY);
    assert!(node.is_readable(query_id));
    node.advance_time(MINUTE);
    assert!(!node.is_readable(query_id));
    assert_eq!(node.count_objects("results"), 0);
}

#[test]
fn results_of_formats_1_and_2_expire_by_their_own_rules_also_in_a_full_store() {
    let node = TestNode::start_first();
    let checksum = xxhash_rust::xxh3::xxh3_64([2u64, 60].map(u64::to_le_bytes).as_flattened());
    let format_2_bits = u128::from(checksum as u32) << 84 | 60 << 64 | 2;
    let [format_1_id, format_2_id] = [1, format_2_bits].map(|bits| node.run_query(bits, None));
    node.store.world.lock().is_full = true;

    node.advance_time(HOUR - MINUTE);
    assert!(node.is_readable(format_1_id) && node.is_readable(format_2_id));
    node.advance_time(2 * MINUTE);
    assert!(!node.is_readable(format_2_id) && node.count_objects("results") == 1);
    node.advance_time(1000 * DAY);
    assert!(node.is_readable(format_1_id), "no node has recorded a retention");

    let record = StoredObject { bytes: Bytes::new(), modified_at: StoreTime(0) };
    node.store.world.lock().objects.insert("retentions/60".to_owned(), record);
    assert!(!node.is_readable(format_1_id) && node.count_objects("results") == 0);
}

#[test]
fn reused_key_gets_a_new_id_and_its_bindings_are_collected() {
    let node = TestNode::start_first();
    let mut query_ids = Vec::new();
    for (number, idle_time) in [(1, 2 * MINUTE), (2, HOUR), (3, HOUR)] {
        let query_id = node.run_keyed_query(number);
        assert!(!query_ids.contains(&query_id) && node.is_readable(query_id));
        node.advance_time(MINUTE);
        assert_eq!(node.start_peer().run_keyed_query(9), query_id);
        node.advance_time(idle_time);
        assert!(!node.is_readable(query_id));
        query_ids.push(query_id);
    }
    assert_eq!(node.count_objects("bindings"), 0);
}

#[test]
fn restored_binding_of_a_higher_generation_does_not_free_a_key() {
    let node = TestNode::start_first();
    node.run_keyed_query(1);
    node.advance_time(2 * MINUTE);
    let expired_id = node.run_keyed_query(2);
    let object_key = keys::format_binding(KEY_HASH, 1);
    let backup = node.store.world.lock().objects[&object_key].clone();
    node.advance_time(HOUR);
    assert!(!node.is_readable(expired_id));
    let query_id = node.run_keyed_query(3);
    node.store.world.lock().objects.insert(object_key, backup);

    assert_eq!(node.run_keyed_query(4), query_id);
    node.advance_time(2 * MINUTE);
    let later_id = node.run_keyed_query(5);
    assert!(later_id != query_id && node.run_keyed_query(6) == later_id);
}

#[test]
fn corrupt_binding_fails_its_key_only_if_it_may_be_the_latest() {
    let node = TestNode::start_first();
    let corrupt_binding = |generation| {
        let key = keys::format_binding(KEY_HASH, generation);
        node.store.world.lock().objects.get_mut(&key).unwrap().bytes.clear();
    };
    let find_error_kind = || block_on(node.ledger.look_up_key(KEY_HASH)).err().map(|it| it.kind);
    node.run_keyed_query(1);
    node.advance_time(2 * MINUTE);
    let query_id = node.run_keyed_query(2);

    corrupt_binding(0);
    assert_eq!(node.run_keyed_query(3), query_id);
    node.advance_time(2 * MINUTE);
    assert_ne!(node.run_keyed_query(4), query_id);

    let intact_objects = node.store.world.lock().objects.clone();
    corrupt_binding(2);
    assert_eq!(find_error_kind(), Some(ErrorKind::Corrupt));

    // After a restore, the binding of the lowest generation may be the newest.
    node.store.world.lock().objects = intact_objects;
    node.advance_time(2 * MINUTE);
    block_on(node.store.put(&keys::format_binding(KEY_HASH, 0), Bytes::new())).unwrap();
    assert_eq!(find_error_kind(), Some(ErrorKind::Corrupt));
}

#[test]
fn expired_query_frees_its_key_while_deletions_are_refused() {
    let node = TestNode::start_first();
    let query_id = node.run_keyed_query(1);
    node.advance_time(2 * MINUTE);
    node.store.world.lock().are_deletions_refused = true;

    assert!(matches!(block_on(node.ledger.look_up(query_id)), Ok(Lookup::Unknown)));
    assert!(matches!(block_on(node.ledger.look_up_key(KEY_HASH)), Ok((_, Lookup::Unknown))));
}

#[test]
fn concurrent_submissions_of_a_key_get_one_id_across_a_step_of_the_stores_clock() {
    let node = TestNode::start_first();
    let keys =
        [1, 2].map(|number| (number, block_on(node.ledger.look_up_key(KEY_HASH)).unwrap().0));
    let [first_id, second_id] = keys.map(|(number, mut key)| {
        node.store.world.lock().store_offset += DAY;
        let node = node.start_peer();
        let mut header = node.create_header(number, Some(MINUTE));
        block_on(node.ledger.bind_key(&mut key, &mut header)).unwrap();
        header.query_id
    });
    assert_eq!(first_id, second_id);
}

#[test]
fn only_one_write_of_a_key_may_commit_after_a_stalled_submission() {
    for is_stalled_write_first in [false, true] {
        let node = TestNode::start_first();
        let look_up_key = || block_on(node.ledger.look_up_key(KEY_HASH)).unwrap().0;
        let bind_write = |number, key: &mut IdempotencyKey| {
            let write = Some(WriteMarker { plan_id: 1, ..WriteMarker::default() });
            let mut header = QueryHeader { write, ..node.create_header(number, Some(HOUR)) };
            let lookup = block_on(node.ledger.bind_key(key, &mut header)).unwrap();
            (header, lookup)
        };
        let confirm_binding = |header| block_on(node.ledger.confirm_binding(header)).unwrap();
        let mut stalled_key = look_up_key();
        let (stalled, _) = bind_write(1, &mut stalled_key);
        node.advance_time(40 * MINUTE);

        if is_stalled_write_first {
            node.commit_query(&stalled).unwrap();
            assert!(confirm_binding(&stalled) && confirm_binding(&stalled));
            assert!(!block_on(node.ledger.follow_later_binding(&mut stalled_key)).unwrap());
            let (_, lookup) = bind_write(2, &mut look_up_key());
            assert!(matches!(lookup, Lookup::Finished(it) if it.header == stalled));
        } else {
            let (repeated, _) = bind_write(2, &mut look_up_key());
            assert_ne!(repeated.query_id, stalled.query_id);
            assert!(!confirm_binding(&stalled) && confirm_binding(&repeated));
        }
    }
}

#[test]
fn shared_manifest_serves_each_of_its_queries_until_it_expires() {
    let node = TestNode::start_first();
    let header = node.create_header(1, Some(HOUR));
    let query_ids = create_shared_ids(header.query_id, MAX_SHARED_MANIFESTS);
    let manifests = Vec::from_iter(query_ids.iter().zip(0..).map(|(&query_id, size)| Manifest {
        header: QueryHeader { query_id, ..header.clone() },
        driver: NodeId(1),
        outcome: Outcome::Succeeded(SavedResult {
            inline: vec![7; size].into(),
            ..Default::default()
        }),
    }));
    let manifests = Vec::from_iter(manifests.into_iter().map(Arc::new));
    assert!(block_on(node.ledger.commit_shared(&manifests[1..])).is_err());
    block_on(node.ledger.commit_shared(&manifests)).unwrap();

    let period = Period::from_id(header.query_id).unwrap();
    assert_eq!(block_on(node.ledger.list_finished_queries(period)).unwrap(), query_ids);
    for manifest in manifests {
        let lookup = block_on(node.ledger.look_up(manifest.header.query_id));
        assert!(matches!(lookup, Ok(Lookup::Finished(stored)) if stored == manifest));
    }
    assert_eq!(node.count_objects("results"), 1);
    node.advance_time(2 * HOUR);
    assert!(!node.is_readable(query_ids[3]) && node.count_objects("results") == 0);
}

#[test]
fn files_of_all_nodes_stay_within_their_limit_and_expiry_frees_it() {
    let first = TestNode::start_first();
    let nodes = [1, 2, 3].map(|id| {
        let ledger = Ledger::new(NodeId(id), Arc::new(first.store.clone()));
        block_on(ledger.register_member(&format!("{}_test", NodeId(id)))).unwrap();
        TestNode { ledger: ledger.with_file_limit(Some(10_000)), store: first.store.clone() }
    });
    for _ in 0..2 {
        let query_id = first.run_query(1, Some(MINUTE));
        let files = nodes.iter().cycle().take(1000).flat_map(|node| node.write_file(query_id));
        assert!((7500..=10_000).contains(&files.map(|file| file.byte_count).sum::<u64>()));
        assert_eq!(nodes[0].write_file(query_id).unwrap_err().kind, ErrorKind::LimitExceeded);
        first.advance_time(MINUTE * 5 / 2);
        assert!(!first.is_readable(query_id));
        for node in &nodes {
            block_on(node.ledger.register_member(&format!("{}_test", node.ledger.node_id)))
                .unwrap();
        }
    }
}

#[test]
fn query_id_holds_its_retention_rounded_up() {
    for (retention, expected) in
        [(MINUTE * 3 / 2, 2 * MINUTE), (DAY + MINUTE, DAY + HOUR), (18_000 * DAY, 18_048 * DAY)]
    {
        let query_id = create_query_id(u64::MAX, StoreTime(61_000_000), retention, 90);
        let period = Period::from_id(query_id).unwrap();
        assert_eq!((period.get_start(), period.get_retention()), (StoreTime(60_000_000), expected));
        assert_eq!(parse_log_days(query_id), Some(90));
    }
}

#[test]
fn full_store_loses_only_the_unpinned_files_of_the_largest_result() {
    let node = TestNode::start_first();
    let [small_id, large_id] = [1, 2].map(|number| {
        let header = node.create_header(number, Some(HOUR));
        node.accept_query(&header);
        header.query_id
    });
    let ledger = &node.ledger;
    let [small, pinned, unpinned] =
        [small_id, large_id, large_id].map(|id| node.write_file(id).unwrap());
    ledger.pin_result_file(large_id, &pinned).unwrap();

    ledger.discard_largest_result();
    let failed_ids = Mutex::new(Vec::new());
    let fail_query = |query: RunningQuery, _| failed_ids.lock().push(query.header.query_id);
    let written_files = ledger.written_files.lock().clone();
    for (query_id, files) in written_files {
        block_on(ledger.check_query_files(query_id, files, &fail_query, &|_, _| async { false }))
            .unwrap();
    }

    assert_eq!(*failed_ids.lock(), [large_id]);
    for (query_id, file, is_kept) in
        [(small_id, small, true), (large_id, pinned, true), (large_id, unpinned, false)]
    {
        assert_eq!(block_on(ledger.read_result_file(&file)).is_ok(), is_kept);
        // No further driver may get a key of a discarded result, even one that is pinned.
        assert_eq!(ledger.pin_result_file(query_id, &file).is_ok(), query_id == small_id);
    }
    assert!(node.write_file(large_id).is_err());
}

/// Returns the proposal of a driver to which `writer` has sent the key of its only file.
fn pin_result(writer: &TestNode) -> (Manifest, ResultFile) {
    let header = writer.create_header(1, Some(HOUR));
    writer.accept_query(&header);
    let file = writer.write_file(header.query_id).unwrap();
    writer.ledger.pin_result_file(header.query_id, &file).unwrap();
    let result = SavedResult { row_count: 1, files: vec![file.clone()], inline: Bytes::new() };
    (Manifest { header, driver: NodeId(1), outcome: Outcome::Succeeded(result) }, file)
}

fn discard_result(writer: &TestNode, fence_driver: impl Fn(NodeId, QueryId) -> bool) {
    writer.ledger.discard_largest_result();
    let (query_id, files) = writer.ledger.written_files.lock().clone().pop_first().unwrap();
    let fence_driver = |driver, query_id| std::future::ready(fence_driver(driver, query_id));
    block_on(writer.ledger.check_query_files(query_id, files, &|_, _| (), &fence_driver)).unwrap();
}

#[test]
fn pinned_file_of_a_refused_commit_is_deleted_and_never_committed() {
    let writer = TestNode::start_first();
    let (driver, (manifest, file)) = (writer.start_peer(), pin_result(&writer));
    writer.store.world.lock().is_full = true;
    assert!(block_on(driver.ledger.commit(manifest.clone())).is_err());

    discard_result(&writer, |_, query_id| driver.ledger.fence_result(query_id));

    writer.store.world.lock().is_full = false;
    assert!(writer.ledger.pin_result_file(manifest.header.query_id, &file).is_err());
    assert!(driver.ledger.commit(manifest).now_or_never().is_none());
    assert_eq!(writer.count_objects("results") + writer.count_objects("files"), 0);
}

#[test]
fn pinned_file_is_kept_after_a_commit_without_a_reply() {
    let writer = TestNode::start_first();
    let (driver, (manifest, file)) = (writer.start_peer(), pin_result(&writer));
    writer.store.world.lock().are_creates_stalled = true;
    assert!(driver.ledger.commit(manifest).now_or_never().is_none());

    discard_result(&writer, |_, query_id| driver.ledger.fence_result(query_id));

    assert!(block_on(writer.ledger.read_result_file(&file)).is_ok());
}

#[test]
fn pinned_file_is_kept_after_a_commit_just_before_the_fence() {
    let writer = TestNode::start_first();
    let (driver, (manifest, file)) = (writer.start_peer(), pin_result(&writer));

    discard_result(&writer, |_, query_id| {
        driver.ledger.commit(manifest.clone()).now_or_never().unwrap().unwrap();
        driver.ledger.fence_result(query_id)
    });

    assert!(block_on(writer.ledger.read_result_file(&file)).is_ok());
}

#[test]
fn pinned_file_is_kept_while_any_driver_is_not_fenced() {
    for silent_id in [1, 2, 3].map(NodeId) {
        let writer = TestNode::start_first();
        let (manifest, file) = pin_result(&writer);
        let mut epoch = Epoch::create_first(NodeId(1));
        for driver in [2, 3].map(NodeId) {
            epoch = epoch.create_next(driver, TakeoverReason::Silent);
            block_on(writer.ledger.acquire_epoch(manifest.header.query_id, epoch)).unwrap();
        }

        discard_result(&writer, |driver, _| driver != silent_id);

        assert!(block_on(writer.ledger.read_result_file(&file)).is_ok());
    }
}

#[test]
fn failure_of_format_2_has_its_exact_sqlstate() {
    let stored = r#"{"failed": {"kind": "22P02", "exact_kind": "22007", "message": ""}}"#;
    let expected = Outcome::Failed(Error::new("22007".to_owned().into(), ""));
    assert_eq!(serde_json::from_str::<Outcome>(stored).unwrap(), expected);
}
