//! Keeps the latest metadata of one table, and loads new snapshots before queries need them.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use shoal_core::{ErrorKind, Result, TableVersion};
use shoal_scan::WeakMap;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

use crate::create_unsupported_error;
use crate::decode_budget::ReadReservation;
use crate::dual_formats::DeltaLogDetector;
use crate::foreign_commits::{ForeignCommit, ForeignCommits};
use crate::hadoop::{ForeignFiles, Listing, MetadataDirectory, MetadataFile, report_deletion};
use crate::iceberg::{ManifestCache, TableMetadata};
use crate::peer_lookups::{LookupAnswer, LookupKind, PeerLookups};

/// A poll that has not caught up after this many steps lists the directory.
const MAX_PROBE_STEPS: usize = 4;

/// A writer on a local disk may still be filling a new metadata file, so an invalid one is read
/// again this many times before it is an error.
const MAX_PARSE_RETRIES: usize = 3;
const PARSE_RETRY_DELAY: Duration = Duration::from_millis(20);

/// A lookup waits this long for a commit of another catalog to be copied to the next version.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);
const PUBLICATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The number of versions that are searched for a commit that was published and then reverted.
const RECENT_VERSION_COUNT: usize = 8;

/// Polling slows to [`MAX_POLL_INTERVAL`] when no query has used the table for this long.
const IDLE_THRESHOLD: Duration = Duration::from_secs(60);
/// Polling stops when no query has used the table for this long. In a large cluster, minutes pass
/// between two queries of one table at one node.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The poll interval is the age of the latest version divided by this, within the limits below, so
/// that tables that seldom change cost few requests.
const POLL_INTERVAL_DIVISOR: u32 = 8;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The minimum within a second of a query. A query that finds a version before the poller does
/// takes two more round trips.
const MIN_BUSY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(8);

/// Limits the manifests that one commit makes every node read: a compaction may rewrite them all.
const MAX_PREFETCH_BYTES: u64 = 16 << 20;

#[derive(Clone)]
struct Version {
    file: MetadataFile,
    metadata: Arc<TableMetadata>,
    discovered_at: Instant,
}

pub(crate) struct TableTracker {
    pub directory: MetadataDirectory,
    pub delta_log: DeltaLogDetector,
    /// The peers that share listings, and the table's namespace and name.
    peers: Option<(Arc<PeerLookups>, String, String)>,
    manifests: Arc<ManifestCache>,
    runtime: Handle,
    state: Mutex<State>,
    /// Concurrent lookups read and parse a file once, and do not wait for the loads of other files.
    loads: WeakMap<MetadataFile, OnceCell<Result<Option<Version>>>>,
    foreign_commits: ForeignCommits,
}

#[derive(Default)]
struct State {
    /// The starting point of the next lookup. It is never used without confirmation.
    known: Option<Version>,
    /// A lookup step that began before this does not replace `known`.
    updated_at: Option<Instant>,
    /// `Some` while the poller runs.
    last_used_at: Option<Instant>,
    tasks: JoinSet<()>,
}

impl TableTracker {
    pub(crate) fn new(
        directory: MetadataDirectory,
        manifests: Arc<ManifestCache>,
        runtime: Handle,
    ) -> Self {
        Self {
            foreign_commits: ForeignCommits::new(manifests.clone()),
            directory,
            delta_log: DeltaLogDetector::default(),
            peers: None,
            manifests,
            runtime,
            state: Mutex::default(),
            loads: WeakMap::new(true),
        }
    }

    /// Shares the listings of the table `name` in `namespace` with `peers`.
    pub(crate) fn with_peers(self, peers: Arc<PeerLookups>, namespace: &str, name: &str) -> Self {
        Self { peers: Some((peers, namespace.to_owned(), name.to_owned())), ..self }
    }

    /// Returns metadata that was current at some moment during this call, or `None` if the table
    /// does not exist.
    pub(crate) async fn pin_metadata(self: &Arc<Self>) -> Result<Option<Arc<TableMetadata>>> {
        metrics::counter!("shoal_catalog_lookups_total").increment(1);
        let metadata = self.find_published().await?;
        let mut state = self.state.lock();
        if metadata.is_some() && state.last_used_at.replace(Instant::now()).is_none() {
            self.spawn_task(&mut state, poll_table(Arc::downgrade(self)));
        }
        Ok(metadata)
    }

    /// Like [`Self::pin_metadata`], but starts no polling and ignores other catalogs.
    pub(crate) async fn find_current(&self) -> Result<Option<Arc<TableMetadata>>> {
        Ok(self.find_version().await?.map(|(metadata, _)| metadata))
    }

    /// Fails if another catalog has a later commit that changes the table and does not become a `vN.metadata.json`.
    async fn find_published(&self) -> Result<Option<Arc<TableMetadata>>> {
        let Some((mut metadata, mut foreign_files)) = self.find_version().await? else {
            return Ok(None);
        };
        let mut started_at = Instant::now();
        let mut commits = self.foreign_commits.load_commits(&foreign_files, &metadata).await?;
        // It is measured before a listing, which may itself take longer than the timeout.
        let mut waited_time = Duration::ZERO;
        while let Some(commit) = commits.first().filter(|it| it.is_unpublished(&metadata)) {
            if waited_time > PUBLICATION_TIMEOUT {
                if self.was_published(commit).await? {
                    // Another commit with the same version number may have followed the revert.
                    self.foreign_commits.discard_commit(&commits.remove(0));
                    (started_at, waited_time) = (Instant::now(), Duration::ZERO);
                    continue;
                }
                let feature = format!(
                    "a later commit by another catalog, {}; if that commit succeeded, copy the file \
                     to the next vN.metadata.json or read the table through that catalog, and \
                     otherwise delete the file",
                    commit.url
                );
                return Err(create_unsupported_error(&metadata.url, feature));
            }
            let is_abandoned = self.foreign_commits.is_manifest_list_deleted(commit).await?;
            if !is_abandoned {
                tokio::time::sleep(PUBLICATION_POLL_INTERVAL).await;
            }
            waited_time = started_at.elapsed();
            let Some((latest, latest_files)) = self.find_version().await? else { return Ok(None) };
            metadata = latest;
            // After a later commit, an expiry may have deleted the list.
            if is_abandoned && latest_files == foreign_files {
                self.foreign_commits.discard_commit(&commits.remove(0));
            } else if is_abandoned {
                foreign_files = latest_files;
                commits = self.foreign_commits.load_commits(&foreign_files, &metadata).await?;
            }
        }
        Ok(Some(metadata))
    }

    /// Returns whether a recent `vN.metadata.json` has `commit`, so that a later one reverted it.
    async fn was_published(&self, commit: &ForeignCommit) -> Result<bool> {
        for url in self.directory.list_recent_urls(RECENT_VERSION_COUNT).await? {
            if self.foreign_commits.is_copy_of_commit(&url, commit).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the highest `vN.metadata.json`, and the files of other catalogs beside it.
    async fn find_version(&self) -> Result<Option<(Arc<TableMetadata>, ForeignFiles)>> {
        let mut retry_count = 0;
        loop {
            let started_at = Instant::now();
            let Listing { current, foreign_files } = self.list_latest_files().await?;
            let version = match current {
                None => None,
                Some(file) => match self.load_version(&file, None).await {
                    Err(error)
                        if error.kind == ErrorKind::Corrupt && retry_count < MAX_PARSE_RETRIES =>
                    {
                        retry_count += 1;
                        tokio::time::sleep(PARSE_RETRY_DELAY).await;
                        continue;
                    }
                    Ok(None) if retry_count < MAX_PARSE_RETRIES => {
                        retry_count += 1;
                        continue;
                    }
                    version => Some(version?.ok_or_else(|| report_deletion(&file.url))?),
                },
            };
            self.publish_version(&version, started_at);
            return Ok(version.map(|version| (version.metadata, foreign_files)));
        }
    }

    async fn list_latest_files(&self) -> Result<Listing> {
        let own_lookup = self.directory.list_latest_files();
        let Some((peers, namespace, name)) = &self.peers else { return own_lookup.await };
        let accept = |answer| match answer {
            LookupAnswer::MetadataFiles(listing) => Some(listing),
            LookupAnswer::Digest(_) => None,
        };
        peers.share_lookup((LookupKind::MetadataFiles, namespace, name), accept, own_lookup).await
    }

    /// Reads `file` unless it is known or its `content` is given. Returns `None` if it has been deleted.
    async fn load_version(
        &self,
        file: &MetadataFile,
        content: Option<Bytes>,
    ) -> Result<Option<Version>> {
        let known = self.state.lock().known.clone();
        if known.as_ref().is_some_and(|version| version.file == *file) {
            return Ok(known);
        }
        let load = || async {
            if let Some(bytes) = content {
                return self
                    .open_version(file.clone(), bytes, None, known.as_ref())
                    .await
                    .map(Some);
            }
            // The memory is reserved before the read: one query may load many tables at once.
            let reservation = self.manifests.budget.reserve_for_read(file.size).await;
            let Some((file, bytes)) = self.directory.read_file(file).await? else {
                return Ok(None);
            };
            self.open_version(file, bytes, Some(reservation), known.as_ref()).await.map(Some)
        };
        self.loads.get_or_create(file.clone()).get_or_init(load).await.clone()
    }

    /// Parses a new version and starts to load its manifests.
    async fn open_version(
        &self,
        file: MetadataFile,
        bytes: Bytes,
        reservation: Option<ReadReservation>,
        previous: Option<&Version>,
    ) -> Result<Version> {
        let (url, max_bytes) = (file.url.clone(), self.manifests.storage.get_max_metadata_bytes());
        let parse = move |bytes| TableMetadata::parse(&url, bytes, max_bytes).map(Arc::new);
        let metadata = self.manifests.budget.decode_bytes(reservation, bytes, parse).await?;
        let (manifests, current) = (self.manifests.clone(), metadata.clone());
        let previous = previous.map(|version| version.metadata.clone());
        self.spawn_task(&mut self.state.lock(), async move {
            // A query that needs the same file repeats the load and reports the error.
            if let Err(error) = prefetch_snapshot(&manifests, &current, previous.as_deref()).await {
                tracing::debug!(%error, "manifest prefetch failed");
            }
        });
        Ok(Version { file, metadata, discovered_at: Instant::now() })
    }

    fn publish_version(&self, version: &Option<Version>, started_at: Instant) {
        let mut state = self.state.lock();
        if state.updated_at <= Some(started_at) {
            state.known = version.clone();
            state.updated_at = Some(started_at);
        }
    }

    fn spawn_task(&self, state: &mut State, task: impl Future<Output = ()> + Send + 'static) {
        while state.tasks.try_join_next().is_some() {}
        state.tasks.spawn_on(task, &self.runtime);
    }

    /// Polls once. Returns the time until the next poll, or `None` if polling has stopped.
    async fn poll_once(&self) -> Option<Duration> {
        let (known, idle_time) = {
            let mut state = self.state.lock();
            let idle_time = state.last_used_at?.elapsed();
            if state.known.is_none() || idle_time > IDLE_TIMEOUT {
                state.last_used_at = None;
                return None;
            }
            (state.known.clone()?, idle_time)
        };
        metrics::counter!("shoal_catalog_polls_total").increment(1);
        if let Err(error) = self.follow_successor(&known).await {
            tracing::debug!(%error, "table refresh failed");
        }
        let min_interval = match idle_time {
            _ if idle_time > IDLE_THRESHOLD => MAX_POLL_INTERVAL,
            _ if idle_time.as_secs() == 0 => MIN_BUSY_POLL_INTERVAL,
            _ => MIN_POLL_INTERVAL,
        };
        let age = self.state.lock().known.as_ref().unwrap_or(&known).discovered_at.elapsed();
        Some((age / POLL_INTERVAL_DIVISOR).clamp(min_interval, MAX_POLL_INTERVAL))
    }

    /// Makes the last successor of `known`, if there is one, the starting point of lookups. Every
    /// node does this at every commit, so it costs only one request for each version and one more.
    async fn follow_successor(&self, known: &Version) -> Result<()> {
        let Some(mut last) = self.directory.read_successor(&known.file).await? else {
            return Ok(());
        };
        for _ in 0..MAX_PROBE_STEPS {
            if let Some(next) = self.directory.read_successor(&last.0).await? {
                last = next;
                continue;
            }
            let successor = self.load_version(&last.0, Some(last.1)).await?;
            let mut state = self.state.lock();
            if successor.is_some()
                && state.known.as_ref().is_some_and(|it| Arc::ptr_eq(&it.metadata, &known.metadata))
            {
                (state.known, state.updated_at) = (successor, Some(Instant::now()));
            }
            return Ok(());
        }
        self.find_current().await.map(drop)
    }
}

/// Holds `tracker` weakly between polls, because the tracker owns this task.
async fn poll_table(tracker: Weak<TableTracker>) {
    let mut next_interval = Some(MIN_POLL_INTERVAL);
    while let Some(interval) = next_interval {
        tokio::time::sleep(interval).await;
        let Some(tracker) = tracker.upgrade() else { return };
        next_interval = tracker.poll_once().await;
    }
}

/// Loads the current manifest list, and the manifests that were added since `previous`.
async fn prefetch_snapshot(
    cache: &ManifestCache,
    metadata: &Arc<TableMetadata>,
    previous: Option<&TableMetadata>,
) -> Result<()> {
    let Some(snapshot) = metadata.select_snapshot(&TableVersion::Current)? else { return Ok(()) };
    let list = cache.load_manifest_list(metadata, snapshot).await?;
    let Some(previous) = previous else { return Ok(()) };
    // An expired snapshot is in neither version.
    let is_new =
        |snapshot_id| metadata.has_snapshot(snapshot_id) && !previous.has_snapshot(snapshot_id);
    let mut total_bytes = 0_u64;
    let loads: Vec<_> = (list.manifests.iter())
        .filter(|manifest| manifest.added_snapshot_id.is_some_and(is_new))
        .take_while(|manifest| {
            total_bytes = total_bytes.saturating_add(manifest.size);
            total_bytes <= MAX_PREFETCH_BYTES
        })
        .map(|manifest| cache.load_manifest(metadata, &list, manifest))
        .collect();
    join_all(loads).await.into_iter().try_for_each(|manifest| manifest.map(drop))
}
