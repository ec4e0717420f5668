//! Keeps the latest metadata of one table in the Hadoop layout.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_core::{ErrorKind, Result};
use shoal_scan::WeakMap;
use tokio::sync::OnceCell;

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

#[derive(Clone)]
struct Version {
    file: MetadataFile,
    metadata: Arc<TableMetadata>,
}

pub(crate) struct TableTracker {
    pub directory: MetadataDirectory,
    pub delta_log: DeltaLogDetector,
    /// The peers that share listings, and the table's namespace and name.
    peers: Option<(Arc<PeerLookups>, String, String)>,
    manifests: Arc<ManifestCache>,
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
    /// What `known` has replaced. A listing that began earlier may still name it.
    previous: Option<(MetadataFile, Weak<TableMetadata>)>,
}

impl State {
    fn set_known(&mut self, version: Option<Version>, updated_at: Instant) {
        let replaced = std::mem::replace(&mut self.known, version);
        if let Some(Version { file, metadata }) = replaced
            && self.known.as_ref().is_none_or(|it| it.file != file)
        {
            self.previous = Some((file, Arc::downgrade(&metadata)));
        }
        self.updated_at = Some(updated_at);
    }

    fn find_version(&self, file: &MetadataFile) -> Option<Version> {
        self.known.clone().filter(|it| it.file == *file).or_else(|| {
            let (file, metadata) = self.previous.as_ref().filter(|it| it.0 == *file)?;
            Some(Version { file: file.clone(), metadata: metadata.upgrade()? })
        })
    }
}

impl TableTracker {
    pub(crate) fn new(directory: MetadataDirectory, manifests: Arc<ManifestCache>) -> Self {
        Self {
            foreign_commits: ForeignCommits::new(manifests.clone()),
            directory,
            delta_log: DeltaLogDetector::default(),
            peers: None,
            manifests,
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
    pub(crate) async fn pin_metadata(&self) -> Result<Option<Arc<TableMetadata>>> {
        metrics::counter!("shoal_catalog_lookups_total").increment(1);
        self.find_published().await
    }

    /// Like [`Self::pin_metadata`], but ignores other catalogs.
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
        if let Some(version) = self.state.lock().find_version(file) {
            return Ok(Some(version));
        }
        let load = || async {
            if let Some(bytes) = content {
                return self.parse_version(file.clone(), bytes, None).await.map(Some);
            }
            // The memory is reserved before the read: one query may load many tables at once.
            let reservation = self.manifests.budget.reserve_for_read(file.size).await;
            let Some((file, bytes)) = self.directory.read_file(file).await? else {
                return Ok(None);
            };
            self.parse_version(file, bytes, Some(reservation)).await.map(Some)
        };
        self.loads.get_or_create(file.clone()).get_or_init(load).await.clone()
    }

    async fn parse_version(
        &self,
        file: MetadataFile,
        bytes: Bytes,
        reservation: Option<ReadReservation>,
    ) -> Result<Version> {
        let (url, max_bytes) = (file.url.clone(), self.manifests.storage.get_max_metadata_bytes());
        let parse = move |bytes| TableMetadata::parse(&url, bytes, max_bytes).map(Arc::new);
        let metadata = self.manifests.budget.decode_bytes(reservation, bytes, parse).await?;
        Ok(Version { file, metadata })
    }

    fn publish_version(&self, version: &Option<Version>, started_at: Instant) {
        let mut state = self.state.lock();
        if state.updated_at <= Some(started_at) {
            state.set_known(version.clone(), started_at);
        }
    }

    /// Returns metadata that is probably current, or `None` if the last lookup found no table.
    pub(crate) async fn poll_metadata(&self) -> Result<Option<Arc<TableMetadata>>> {
        let Some(known) = self.state.lock().known.clone() else { return Ok(None) };
        self.follow_successor(&known).await?;
        Ok(self.state.lock().known.clone().map(|it| it.metadata))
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
                state.set_known(successor, Instant::now());
            }
            return Ok(());
        }
        self.find_current().await.map(drop)
    }
}
