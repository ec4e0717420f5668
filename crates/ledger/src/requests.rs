//! Retries, hedging and timeouts around single store requests.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, FutureExt, select};
use futures::stream::{self, Stream};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_retry::{RetryBudget, RetryPolicy, send_with_retries};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::write_fence::WriteFence;
use crate::{ListEntry, ObjectIdentity, PAGE_SIZE, RecordStore, StoreTime, StoredObject, keys};

/// An operation that has not succeeded after this time, plus its transfer time, fails.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(8);
/// A listing or a bulk delete may take many requests.
const BULK_OPERATION_TIMEOUT: Duration = Duration::from_secs(300);
/// Delete markers can delay one page of a listing by minutes.
const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(30);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const LATENCY_RESOLUTION: Duration = Duration::from_millis(10);
const INITIAL_LATENCY: Duration = Duration::from_millis(70);
/// A pessimistic rate for one connection, used to extend delays for large objects.
const TRANSFER_BYTES_PER_SECOND: f64 = 20e6;
/// A manifest has up to 1 MiB of inline rows, and its size is unknown before it is read.
const MAX_CONCURRENT_MANIFEST_READS: usize = 64;
/// Stalled reads of one key leave the remaining permits to other keys.
const MAX_CONCURRENT_READS_PER_MANIFEST: usize = 48;
/// Further permits for the manifests whose probe was answered, which stalled keys cannot take.
const MAX_CONCURRENT_PROBED_READS: usize = 8;
/// A queued read checks after this time, and then at doubling intervals, that it needs a permit.
const FIRST_QUEUE_CHECK_DELAY: Duration = Duration::from_secs(1);

/// A [`RecordStore`] whose operations survive failed, slow and unacknowledged requests.
pub(crate) struct HedgedStore {
    store: Arc<dyn RecordStore>,
    retry_budget: RetryBudget,
    read_latency: MeanLatency,
    write_latency: MeanLatency,
    manifest_permits: Semaphore,
    probed_manifest_permits: Semaphore,
    manifest_hedge_permits: Semaphore,
    manifest_retry_permits: Semaphore,
    manifest_permits_by_key: Mutex<BTreeMap<String, Arc<Semaphore>>>,
    /// The cluster record, until the store has refused to create it again.
    unverified_cluster_record: Mutex<Option<Bytes>>,
    pub(crate) is_hedging_enabled: bool,
}

impl HedgedStore {
    pub(crate) fn new(store: Arc<dyn RecordStore>, jitter_seed: u64) -> Self {
        Self {
            store,
            retry_budget: RetryBudget::new(jitter_seed),
            read_latency: MeanLatency::new(),
            write_latency: MeanLatency::new(),
            manifest_permits: Semaphore::new(MAX_CONCURRENT_MANIFEST_READS),
            probed_manifest_permits: Semaphore::new(MAX_CONCURRENT_PROBED_READS),
            manifest_hedge_permits: Semaphore::new(MAX_CONCURRENT_MANIFEST_READS),
            manifest_retry_permits: Semaphore::new(MAX_CONCURRENT_MANIFEST_READS),
            manifest_permits_by_key: Mutex::default(),
            unverified_cluster_record: Mutex::default(),
            is_hedging_enabled: true,
        }
    }

    pub(crate) async fn sleep(&self, duration: Duration) {
        self.store.sleep(duration).await;
    }

    pub(crate) fn get_uptime(&self) -> Duration {
        self.store.get_uptime()
    }

    pub(crate) fn get_wall_time(&self) -> Duration {
        self.store.get_wall_time()
    }

    pub(crate) fn get_machine_uptime(&self) -> Option<(String, Duration)> {
        self.store.get_machine_uptime()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.store.is_full()
    }

    pub(crate) fn get_url(&self, key: &str) -> String {
        self.store.get_url(key)
    }

    /// Reads an object whose size is about `expected_bytes`, or small.
    pub(crate) async fn get(&self, key: &str, expected_bytes: usize) -> Result<Option<Bytes>> {
        let get = || self.store.get(key);
        let object =
            self.create_policy().run_measured(&self.read_latency, key, expected_bytes, get).await?;
        Ok(object.map(|object| object.bytes))
    }

    /// Reads a small object with its modification time.
    pub(crate) async fn get_object(&self, key: &str) -> Result<Option<StoredObject>> {
        self.create_policy().run_measured(&self.read_latency, key, 0, || self.store.get(key)).await
    }

    /// Like [`Self::get_object`], but waits while [`MAX_CONCURRENT_MANIFEST_READS`] are in flight.
    /// The wait counts towards neither the hedge delay nor the timeout.
    ///
    /// The first error releases the read's permits, so that its backoff delays no other read. Each
    /// later request holds a retry permit while it is in flight.
    pub(crate) async fn get_manifest_object(&self, key: &str) -> Result<Option<StoredObject>> {
        let key_semaphore = self.get_key_semaphore(key);
        let permits = async {
            (key_semaphore.acquire().await.ok(), self.manifest_permits.acquire().await.ok())
        };
        let permits = match select(pin!(permits), pin!(self.acquire_after_probe(key))).await {
            Either::Left((permits, _)) => Mutex::new(Some(permits)),
            Either::Right((Ok(Some(permit)), _)) => Mutex::new(Some((None, Some(permit)))),
            Either::Right((absence, _)) => return absence.map(|_| None),
        };
        let hedge_budget = Some(HedgeBudget {
            semaphore: &self.manifest_hedge_permits,
            permits: Vec::new(),
            expires_at: self.get_uptime() + OPERATION_TIMEOUT / 2,
        });
        let policy = RequestPolicy { hedge_budget, ..self.create_policy() };
        let get = || async {
            let is_retry = permits.lock().is_none();
            let _permit =
                if is_retry { Some(self.manifest_retry_permits.acquire().await) } else { None };
            self.store.get(key).await.inspect_err(|_| *permits.lock() = None)
        };
        policy.run_measured(&self.read_latency, key, 0, get).await
    }

    /// Returns the semaphore that the current reads of `key` share.
    fn get_key_semaphore(&self, key: &str) -> Arc<Semaphore> {
        let mut semaphores = self.manifest_permits_by_key.lock();
        semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        let create_semaphore = || Semaphore::new(MAX_CONCURRENT_READS_PER_MANIFEST).into();
        Arc::clone(semaphores.entry(key.to_owned()).or_insert_with(create_semaphore))
    }

    /// Returns a permit once a probe has found the object, or `None` if it does not exist. The probes
    /// read no body, and continue during the wait, so that an outage ends it.
    async fn acquire_after_probe(&self, key: &str) -> Result<Option<SemaphorePermit<'_>>> {
        let mut delay = FIRST_QUEUE_CHECK_DELAY;
        let mut permit = pin!(self.probed_manifest_permits.acquire());
        self.store.sleep(delay).await;
        let probe = || self.store.get_modification_time(key);
        while self.run(key, OPERATION_TIMEOUT / 4, OPERATION_TIMEOUT, probe).await?.is_some() {
            delay = OPERATION_TIMEOUT.min(2 * delay);
            if let Either::Left((permit, _)) = select(&mut permit, self.store.sleep(delay)).await {
                return Ok(permit.ok());
            }
        }
        Ok(None)
    }

    pub(crate) async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>> {
        self.create_policy()
            .run_measured(&self.read_latency, key, 0, || self.store.get_modification_time(key))
            .await
    }

    pub(crate) async fn get_identity(&self, key: &str) -> Result<Option<ObjectIdentity>> {
        let get = || self.store.get_identity(key);
        self.create_policy().run_measured(&self.read_latency, key, 0, get).await
    }

    /// Returns the latency of one read, or `timeout` if it fails or takes longer.
    ///
    /// It counts completed sleeps, which leaves out the time in which this process is too busy to
    /// handle the reply.
    pub(crate) async fn measure_read(&self, key: &str, timeout: Duration) -> Duration {
        let mut read = self.store.get(key).fuse();
        let mut latency = LATENCY_RESOLUTION;
        while latency < timeout {
            // A failed read is waited out, which keeps the caller from repeating it at once.
            if let Either::Left((Ok(_), _)) =
                select(&mut read, self.store.sleep(LATENCY_RESOLUTION)).await
            {
                return latency;
            }
            latency += LATENCY_RESOLUTION;
        }
        timeout
    }

    pub(crate) async fn put(&self, key: &str, value: Bytes) -> Result<()> {
        let put = || self.store.put(key, value.clone());
        self.create_policy().run_measured(&self.write_latency, key, value.len(), put).await
    }

    /// Sends one write, and ignores its result.
    pub(crate) async fn try_put(&self, key: &str, value: Bytes) {
        select(self.store.put(key, value), self.store.sleep(OPERATION_TIMEOUT)).await;
    }

    /// Writes `value` unless the object exists. Returns the other writer's value if it did.
    ///
    /// No error of a conditional write proves anything: a conflict may be this call's own earlier
    /// request, and a timeout may have been applied. So the object is read back after any error.
    /// Records name their writer, which makes equal bytes this writer's own write.
    pub(crate) async fn create(&self, key: &str, value: Bytes) -> Result<Option<Bytes>> {
        self.create_unless_fenced(key, value, &WriteFence::default()).await
    }

    /// Like [`Self::create`], but sends no write once `fence` is closed.
    pub(crate) async fn create_unless_fenced(
        &self,
        key: &str,
        value: Bytes,
        fence: &WriteFence,
    ) -> Result<Option<Bytes>> {
        self.verify_conditional_writes(key).await?;
        let write = || async {
            fence.begin_write()?;
            let result = self.store.create(key, value.clone()).await;
            if result.as_ref().is_err_and(|error| self.store.is_out_of_space_error(error)) {
                fence.record_refusal();
            }
            result
        };
        let create = || async {
            let Err(error) = write().await else { return Ok(None) };
            let stored = self.store.get(key).await?.ok_or(match error.kind {
                // The object has been deleted since, so a retry may succeed.
                ErrorKind::AlreadyExists => Error::new(ErrorKind::Unavailable, error.message),
                _ => error,
            })?;
            Ok((stored.bytes != value).then_some(stored.bytes))
        };
        self.create_policy().run_measured(&self.write_latency, key, value.len(), create).await
    }

    /// Makes each [`Self::create`] fail until [`Self::verify_conditional_writes`] succeeds.
    pub(crate) fn require_verification(&self, cluster_record: Bytes) {
        *self.unverified_cluster_record.lock() = Some(cluster_record);
    }

    /// Fails unless the store refuses to create the cluster record again, or has done so before.
    /// Only a failed precondition counts as a refusal, and throttling or a conflict does not.
    pub(crate) async fn verify_conditional_writes(&self, key: &str) -> Result<()> {
        let Some(record) = self.unverified_cluster_record.lock().clone() else { return Ok(()) };
        let create = || async {
            match self.store.create(keys::CLUSTER, record.clone()).await {
                Err(error) if error.kind == ErrorKind::AlreadyExists => Ok(true),
                result => result.map(|()| false),
            }
        };
        if !self.run(key, OPERATION_TIMEOUT / 4, 2 * OPERATION_TIMEOUT, create).await? {
            let message = format!(
                "the store of {} overwrote an object despite If-None-Match, so it cannot hold a ledger",
                self.get_url(keys::CLUSTER)
            );
            return Err(Error::new(ErrorKind::Unsupported, message));
        }
        *self.unverified_cluster_record.lock() = None;
        Ok(())
    }

    pub(crate) async fn find_any_key(&self) -> Result<Option<String>> {
        let find = || self.store.find_any_key();
        // A prefix that was emptied in a versioned bucket still has its delete markers.
        self.run("", OPERATION_TIMEOUT / 2, BULK_OPERATION_TIMEOUT, find).await
    }

    /// Deletes a few objects.
    pub(crate) async fn delete(&self, keys: &[String]) -> Result<()> {
        let Some(first_key) = keys.first() else { return Ok(()) };
        let delete = || self.store.delete(keys);
        let mut policy = RequestPolicy { is_deletion: true, ..self.create_policy() };
        policy.send_requests(first_key, OPERATION_TIMEOUT / 4, OPERATION_TIMEOUT, delete).await
    }

    /// Lists a directory that holds up to a few thousand objects.
    pub(crate) async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let hedge_delay = 2 * self.read_latency.get_hedge_delay();
        self.run(directory, hedge_delay, OPERATION_TIMEOUT, || self.list_once(directory)).await
    }

    /// Like [`Self::list`], for a listing that all nodes may request at once. Early hedges would
    /// multiply the load that delays it.
    pub(crate) async fn list_contended(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let list = || self.list_once(directory);
        self.run(directory, OPERATION_TIMEOUT / 2, 2 * OPERATION_TIMEOUT, list).await
    }

    /// Lists a directory of any size.
    pub(crate) async fn list_bulk(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let list = || self.list_once(directory);
        self.run(directory, BULK_OPERATION_TIMEOUT / 2, BULK_OPERATION_TIMEOUT, list).await
    }

    /// Lists the keys after `start_after`. Each page is retried by itself.
    pub(crate) fn list_pages(
        &self,
        directory: &str,
        start_after: String,
    ) -> impl Stream<Item = Result<Vec<ListEntry>>> {
        stream::try_unfold(Some(start_after), move |start_after| async move {
            let Some(start_after) = start_after else { return Ok(None) };
            let list = || self.store.list_page(directory, &start_after);
            let mut page =
                self.run(directory, PAGE_HEDGE_DELAY, BULK_OPERATION_TIMEOUT, list).await?;
            let last_key = page.get(PAGE_SIZE - 1).map(|entry| entry.key.clone());
            page.retain(keys::is_ledger_object);
            Ok(Some((page, last_key)))
        })
    }

    pub(crate) async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let list = || self.store.list_directories(directory);
        self.run(directory, PAGE_HEDGE_DELAY, BULK_OPERATION_TIMEOUT, list).await
    }

    /// Lists a directory that has few objects, but whose delete markers may delay the reply by
    /// minutes. Also returns the latency of the request that succeeded.
    pub(crate) async fn list_measured(
        &self,
        directory: &str,
        expected_latency: Duration,
    ) -> Result<(Vec<ListEntry>, Duration)> {
        let list = || async {
            let started_at = self.get_uptime();
            Ok((self.list_once(directory).await?, self.get_uptime() - started_at))
        };
        let hedge_delay = 2 * expected_latency.max(self.read_latency.get_hedge_delay());
        self.run(directory, hedge_delay, BULK_OPERATION_TIMEOUT, list).await
    }

    /// Returns whether `directory` can be listed within `timeout`.
    pub(crate) async fn is_listed_within(&self, directory: &str, timeout: Duration) -> bool {
        self.run(directory, timeout / 3, timeout, || self.list_once(directory)).await.is_ok()
    }

    /// See [`RecordStore::remove_directory`].
    pub(crate) async fn remove_directory(&self, directory: &str) {
        select(self.store.remove_directory(directory), self.store.sleep(OPERATION_TIMEOUT)).await;
    }

    /// See [`RecordStore::remove_partial_writes`].
    pub(crate) async fn remove_partial_writes(
        &self,
        directory: &str,
        is_garbage: impl Fn(&ListEntry) -> bool + Sync,
    ) {
        let is_own_garbage = |entry: &ListEntry| keys::is_ledger_object(entry) && is_garbage(entry);
        let removal = self.store.remove_partial_writes(directory, &is_own_garbage);
        select(removal, self.store.sleep(BULK_OPERATION_TIMEOUT)).await;
    }

    /// Like [`Self::list_pages`], it lets no other code see an object of another writer.
    async fn list_once(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let mut entries = self.store.list(directory).await?;
        entries.retain(keys::is_ledger_object);
        Ok(entries)
    }

    async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        key: &str,
        hedge_delay: Duration,
        timeout: Duration,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        self.create_policy().send_requests(key, hedge_delay, timeout, send_request).await
    }

    fn create_policy(&self) -> RequestPolicy<'_> {
        let is_hedging_enabled = self.is_hedging_enabled;
        RequestPolicy {
            store: &*self.store,
            is_hedging_enabled,
            retry_budget: &self.retry_budget,
            is_deletion: false,
            hedge_budget: None,
        }
    }
}

/// The limits of one operation. The ledger's requests are few, and each decides a query's latency,
/// so only the reads of manifests have a budget for hedges.
struct RequestPolicy<'a> {
    store: &'a dyn RecordStore,
    retry_budget: &'a RetryBudget,
    is_hedging_enabled: bool,
    is_deletion: bool,
    hedge_budget: Option<HedgeBudget<'a>>,
}

/// Each hedge holds a permit until its operation ends.
struct HedgeBudget<'a> {
    semaphore: &'a Semaphore,
    permits: Vec<SemaphorePermit<'a>>,
    /// From this uptime a hedge needs no permit, so that one stalled request fails no operation.
    expires_at: Duration,
}

impl HedgeBudget<'_> {
    fn try_acquire_permit(&mut self, uptime: Duration) -> bool {
        uptime >= self.expires_at
            || self.semaphore.try_acquire().map(|it| self.permits.push(it)).is_ok()
    }
}

impl RequestPolicy<'_> {
    /// A client would take the store's refusal of this node for its query's fault. No client waits
    /// for a deletion, or for the requests of a starting node, which exits after a refusal.
    fn hides_refusal(&self, key: &str, error: &Error) -> bool {
        let is_startup = key.is_empty() || key == keys::CLUSTER || key.starts_with(keys::MEMBERS);
        error.kind.may_be_node_local() && !is_startup && !self.is_deletion
    }

    async fn run_measured<T, F: Future<Output = Result<T>>>(
        mut self,
        latency: &MeanLatency,
        key: &str,
        byte_count: usize,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / TRANSFER_BYTES_PER_SECOND);
        let hedge_delay = latency.get_hedge_delay() + transfer_time;
        let started_at = self.get_uptime();
        let timeout = OPERATION_TIMEOUT + 4 * transfer_time;
        let value = self.send_requests(key, hedge_delay, timeout, send_request).await?;
        latency.record((self.get_uptime() - started_at).saturating_sub(transfer_time));
        Ok(value)
    }

    async fn send_requests<T, F: Future<Output = Result<T>>>(
        &mut self,
        key: &str,
        hedge_delay: Duration,
        timeout: Duration,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        match send_with_retries(self, hedge_delay, timeout, send_request).await {
            Err(error) if error.kind.is_transient() || self.hides_refusal(key, &error) => {
                let message =
                    format!("ledger request for {} failed: {error}", self.store.get_url(key));
                Err(Error::new(ErrorKind::Unavailable, message))
            }
            result => result,
        }
    }
}

impl RetryPolicy for RequestPolicy<'_> {
    fn get_budget(&self) -> &RetryBudget {
        self.retry_budget
    }

    fn get_uptime(&self) -> Duration {
        self.store.get_uptime()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send {
        self.store.sleep(duration)
    }

    fn permit_hedge(&mut self) -> bool {
        let uptime = self.get_uptime();
        let is_permitted = self.is_hedging_enabled
            && self.hedge_budget.as_mut().is_none_or(|budget| budget.try_acquire_permit(uptime));
        metrics::counter!("shoal_ledger_hedges_total").increment(is_permitted.into());
        is_permitted
    }

    fn plan_retry(&mut self, backoff: Duration, _: usize) -> Option<Duration> {
        Some(backoff)
    }
}

/// An exponentially weighted mean of request latency.
struct MeanLatency(Mutex<Duration>);

impl MeanLatency {
    fn new() -> Self {
        Self(Mutex::new(INITIAL_LATENCY))
    }

    /// Twice the mean is about the 92nd percentile of S3's reads and the 99th of its writes. It
    /// rises when the whole store is slow, which keeps the share of hedged requests small.
    fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(2 * *self.0.lock())
    }

    fn record(&self, latency: Duration) {
        let mut mean = self.0.lock();
        *mean = (*mean * 7 + latency.min(*mean * 4 + MIN_HEDGE_DELAY)) / 8;
    }
}
