//! The simulated object store, and the client through which a node's ledger reaches it.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{ListEntry, ObjectIdentity, PAGE_SIZE, RecordStore, StoreTime, StoredObject};

use crate::timeline::Time;

/// The store's clock reads this when the simulation begins.
pub(crate) const STORE_EPOCH: StoreTime = StoreTime(1_800_000_000_000_000);

const NO_SPACE_STATUS: &str = "507";
/// The store counts as full for this long after a refusal.
const FULL_STORE_PERIOD: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(crate) enum Operation {
    Get(String),
    Put(String, Bytes),
    Create(String, Bytes),
    Delete(Vec<String>),
    List(String),
    /// Not a request: it completes after a time by the node's own clock.
    Sleep(Duration),
}

#[derive(Debug, Default)]
pub(crate) struct Reply {
    object: Option<StoredObject>,
    entries: Vec<ListEntry>,
}

pub(crate) type ReplySender = oneshot::Sender<Result<Reply>>;

#[derive(Default)]
pub(crate) struct Objects {
    by_key: BTreeMap<String, (Bytes, StoreTime)>,
    capacity_bytes: usize,
    /// The capacity is unlimited from this time.
    limited_until: Time,
}

impl Objects {
    pub(crate) fn apply_operation(&mut self, now: Time, operation: &Operation) -> Result<Reply> {
        // Like S3, the store keeps whole seconds.
        let modified_at = STORE_EPOCH + Duration::from_secs(now.as_secs());
        let mut reply = Reply::default();
        match operation {
            Operation::Get(key) => {
                let object = self.by_key.get(key).cloned();
                reply.object =
                    object.map(|(bytes, modified_at)| StoredObject { bytes, modified_at });
            }
            Operation::Create(key, _) if self.by_key.contains_key(key) => {
                return Err(create_error("412"));
            }
            Operation::Put(_, value) | Operation::Create(_, value)
                if now < self.limited_until
                    && self.measure_bytes() + value.len() > self.capacity_bytes =>
            {
                return Err(create_error(NO_SPACE_STATUS));
            }
            Operation::Put(key, value) | Operation::Create(key, value) => {
                self.by_key.insert(key.clone(), (value.clone(), modified_at));
            }
            Operation::Delete(keys) => keys.iter().for_each(|key| drop(self.by_key.remove(key))),
            Operation::List(directory) => reply.entries = self.list_directory(directory),
            Operation::Sleep(_) => {}
        }
        Ok(reply)
    }

    /// A negative `free_bytes` is an exceeded quota.
    pub(crate) fn limit_capacity(&mut self, free_bytes: i32, until: Time) {
        self.capacity_bytes = self.measure_bytes().saturating_add_signed(free_bytes as isize);
        self.limited_until = until;
    }

    fn measure_bytes(&self) -> usize {
        self.by_key.values().map(|(value, _)| value.len()).sum()
    }

    pub(crate) fn get_object(&self, key: &str) -> Option<&Bytes> {
        self.by_key.get(key).map(|(value, _)| value)
    }

    pub(crate) fn list_directory(&self, directory: &str) -> Vec<ListEntry> {
        // `0` follows `/` in ASCII.
        let objects = self.by_key.range(format!("{directory}/")..format!("{directory}0"));
        objects
            .map(|(key, (value, modified_at))| ListEntry {
                key: key.clone(),
                size_bytes: value.len() as u64,
                modified_at: *modified_at,
            })
            .collect()
    }
}

pub(crate) fn create_error(cause: &str) -> Error {
    Error::new(ErrorKind::Unavailable, cause)
}

/// Collects a node's requests for the world to delay, fail or apply.
#[derive(Default)]
pub(crate) struct StoreClient {
    pub(crate) requests: Mutex<Vec<(Operation, ReplySender)>>,
    pub(crate) uptime: Mutex<Duration>,
    full_until: Mutex<Duration>,
}

impl StoreClient {
    async fn send_request(&self, operation: Operation) -> Result<Reply> {
        let (sender, receiver) = oneshot::channel();
        self.requests.lock().push((operation, sender));
        match receiver.await {
            Ok(Err(error)) if self.is_out_of_space_error(&error) => {
                *self.full_until.lock() = self.get_uptime() + FULL_STORE_PERIOD;
                Err(error)
            }
            Ok(result) => result,
            // The world drops the sender of a request that is never answered.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}

/// The simulated ledger has the `version` `original`.
pub(crate) fn create_ledger_identity(version: &str) -> ObjectIdentity {
    ObjectIdentity { location: String::new(), version: version.to_owned() }
}

#[async_trait]
impl RecordStore for StoreClient {
    async fn get(&self, key: &str) -> Result<Option<StoredObject>> {
        Ok(self.send_request(Operation::Get(key.to_owned())).await?.object)
    }

    async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>> {
        Ok(self.get(key).await?.map(|object| object.modified_at))
    }

    async fn get_identity(&self, key: &str) -> Result<Option<ObjectIdentity>> {
        self.get(key).await.map(|_| Some(create_ledger_identity("original")))
    }

    async fn put(&self, key: &str, value: Bytes) -> Result<()> {
        self.send_request(Operation::Put(key.to_owned(), value)).await.map(drop)
    }

    async fn create(&self, key: &str, value: Bytes) -> Result<()> {
        self.send_request(Operation::Create(key.to_owned(), value)).await.map(drop)
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.send_request(Operation::Delete(keys.to_vec())).await.map(drop)
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        Ok(self.send_request(Operation::List(directory.to_owned())).await?.entries)
    }

    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>> {
        let entries = self.list(directory).await?.into_iter();
        Ok(entries.filter(|entry| *entry.key > *start_after).take(PAGE_SIZE).collect())
    }

    async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let entries = self.list(directory).await?;
        let mut names: Vec<_> = entries.iter().filter_map(|it| it.key.split('/').nth(1)).collect();
        names.dedup();
        Ok(names.into_iter().map(String::from).collect())
    }

    async fn find_any_key(&self) -> Result<Option<String>> {
        unreachable!("simulated nodes need no cluster ID")
    }

    fn is_full(&self) -> bool {
        self.get_uptime() < *self.full_until.lock()
    }

    fn is_out_of_space_error(&self, error: &Error) -> bool {
        error.message == NO_SPACE_STATUS
    }

    fn get_url(&self, key: &str) -> String {
        key.to_owned()
    }

    fn get_uptime(&self) -> Duration {
        *self.uptime.lock()
    }

    /// It is always ahead, so the store's clock alone protects a result.
    fn get_wall_time(&self) -> Duration {
        Duration::MAX
    }

    async fn sleep(&self, duration: Duration) {
        self.send_request(Operation::Sleep(duration)).await.expect("a sleep cannot fail");
    }
}
