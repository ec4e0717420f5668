//! Keeps what was cached of a damaged file from outliving its repair.
//!
//! A restored Iceberg file has the URL, size and commit of the damaged one. Other columns than the
//! one that failed may have been decoded to wrong values, and cached, at any node. So each time that
//! a file proves corrupt it gets a new *epoch*, which nodes exchange. The epoch is part of the file's
//! cache key, and planning adds it to the file's generation, and so to the keys of all derived results.
//!
//! Wrong values may also be read after the last error. So each query of the file's table asks the store for the
//! file's *version*, which a restoration changes, and planning adds that to the generation too.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, stream};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use shoal_core::{Error, ErrorKind};
use shoal_storage::Storage;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_128;

use crate::cache::{FileKey, compute_hash};
use crate::{DeleteFile, Deletes, ScanContext, ScanSpec, Split};

/// The hash of each damaged file's URL, and its epoch.
pub type FileEpochs = Vec<(u128, u64)>;

/// The table and the URL of each damaged file for which those are known.
pub type FileLocations = Vec<(Arc<str>, Arc<str>)>;

const MAX_CONCURRENT_CHECKS: usize = 32;

/// By URL, a hash of what the store last said about a file, and the start of that request.
type FileVersions = FxHashMap<Arc<str>, Option<(u64, Instant)>>;

/// The files that have proved corrupt at any node of the cluster.
#[derive(Default)]
pub struct DamagedFiles {
    epochs: RwLock<FxHashMap<u128, u64>>,
    /// By table.
    versions: RwLock<FxHashMap<Arc<str>, FileVersions>>,
    detections: watch::Sender<()>,
}

impl DamagedFiles {
    /// Returns what another node passes to [`ScanContext::merge_epochs`].
    pub fn list_epochs(&self) -> FileEpochs {
        self.epochs.read().iter().map(|(&url_hash, &epoch)| (url_hash, epoch)).collect()
    }

    /// Returns what another node passes to [`ScanContext::merge_locations`].
    pub fn list_locations(&self) -> FileLocations {
        let versions = self.versions.read();
        versions
            .iter()
            .flat_map(|(table, files)| files.keys().map(|url| (table.clone(), url.clone())))
            .collect()
    }

    /// Makes [`Self::check_versions`] of `table_name` include the file at `url`. Returns its last known version.
    fn add_location(&self, table_name: Arc<str>, url: Arc<str>) -> u64 {
        self.versions
            .write()
            .entry(table_name)
            .or_default()
            .entry(url)
            .or_default()
            .map_or(0, |it| it.0)
    }

    /// Asks `storage` for the version of each damaged file of the table.
    pub async fn check_versions(&self, table_name: &str, storage: &Storage) {
        let list_urls = |files: &FileVersions| Vec::from_iter(files.keys().cloned());
        let Some(urls) = self.versions.read().get(table_name).map(list_urls) else { return };
        let storage = &storage.for_table(Some(table_name.into()));
        let check_version = |url: Arc<str>| async move {
            let started_at = Instant::now();
            let hash = match storage.head_optional(&url).await {
                Ok(object) => {
                    let change_time = find_change_time(storage, &url).await;
                    compute_hash((object.map(|it| (it.e_tag, it.last_modified)), change_time))
                }
                // Nothing that was cached is used.
                Err(_) => compute_hash(started_at),
            };
            let mut versions = self.versions.write();
            let version = versions.get_mut(table_name).and_then(|it| it.get_mut(&url));
            if let Some(version) = version.filter(|it| it.is_none_or(|it| it.1 < started_at)) {
                *version = Some((hash as u64, started_at));
            }
        };
        Box::pin(stream::iter(urls).for_each_concurrent(MAX_CONCURRENT_CHECKS, check_version))
            .await;
    }

    /// Returns a digest that each new epoch changes, as does each new version of a file of the table, for
    /// results that are reused before their files are known.
    pub fn compute_digest(&self, table_name: &str) -> u128 {
        let versions = self
            .versions
            .read()
            .get(table_name)
            .map_or(0, |files| files.values().flatten().map(|it| u128::from(it.0)).sum());
        let hash_epoch = |(&url_hash, &epoch): (&u128, &u64)| url_hash.wrapping_mul(epoch.into());
        self.epochs.read().iter().map(hash_epoch).fold(versions, u128::wrapping_add)
    }

    pub(crate) fn has_file(&self, url: &str) -> bool {
        self.epochs.read().contains_key(&hash_url(url))
    }

    /// Returns a receiver that is notified when a file proves corrupt at this node.
    pub fn watch_detections(&self) -> watch::Receiver<()> {
        self.detections.subscribe()
    }

    /// Adds its epoch and its version to the generation of each data and delete file of a scan that is being planned.
    pub fn apply_epochs(&self, spec: &mut ScanSpec, splits: &mut [Split]) {
        let epochs = self.epochs.read().clone();
        if epochs.is_empty() {
            return;
        }
        let table_name = Arc::<str>::from(&*spec.table_name);
        let apply_epoch = |url: &str, generation: &mut u64| {
            if let Some(&epoch) = epochs.get(&hash_url(url)) {
                let version = self.add_location(table_name.clone(), url.into());
                *generation = generation.wrapping_add(epoch).wrapping_add(version);
            }
        };
        let update_file = |file: &mut DeleteFile| apply_epoch(&file.url, &mut file.generation);
        spec.delete_groups.iter_mut().flat_map(|group| &mut group.files).for_each(update_file);
        for split in splits {
            apply_epoch(&split.url, &mut split.generation);
            for deletes in &mut split.deletes {
                if let Deletes::Vector { file, .. } | Deletes::Positions(file) = deletes {
                    update_file(file);
                }
            }
        }
    }
}

impl ScanContext {
    /// Abandons the cache entries of the files whose epoch is higher in `peer_epochs`.
    pub fn merge_epochs(&self, peer_epochs: FileEpochs) {
        for (url_hash, peer_epoch) in peer_epochs {
            self.update_epoch(url_hash, |epoch| epoch.max(peer_epoch));
        }
    }

    /// Adds the result of a peer's [`DamagedFiles::list_locations`].
    pub fn merge_locations(&self, locations: FileLocations) {
        for (table_name, url) in locations {
            self.damaged_files.add_location(table_name, url);
        }
    }

    /// Returns the key of the cache entries for the file of `split`.
    pub(crate) fn get_file_key(&self, split: &Split) -> FileKey {
        let (key, url_hash) = (FileKey::new(split), hash_url(&split.url));
        let epoch = self.damaged_files.epochs.read().get(&url_hash).copied();
        // The disk cache remembers the damage that an earlier process knew of, but not its epoch.
        let is_damaged = epoch.is_some()
            || self.disk_cache.as_ref().is_some_and(|it| it.is_abandoned(FileKey(url_hash)));
        if is_damaged { FileKey(compute_hash((key, epoch, self.instance_id))) } else { key }
    }

    /// Abandons the cache entries for the file of `split` if `error` says that it is corrupt.
    pub(crate) fn abandon_if_corrupt(&self, split: &Split, error: &Error) {
        if error.kind == ErrorKind::Corrupt {
            self.update_epoch(hash_url(&split.url), |epoch| epoch.wrapping_add(1));
            if let Some(table_name) = split.table_name.clone() {
                self.damaged_files.add_location(table_name, split.url.clone());
            }
            self.damaged_files.detections.send_replace(());
        }
    }

    fn update_epoch(&self, url_hash: u128, update: impl FnOnce(u64) -> u64) {
        let mut epochs = self.damaged_files.epochs.write();
        let epoch = epochs.entry(url_hash).or_insert_with(|| {
            self.disk_cache.iter().for_each(|cache| cache.mark_abandoned(FileKey(url_hash)));
            0
        });
        *epoch = update(*epoch);
    }
}

/// Returns the `ctime` of a local file. `cp -p` keeps its inode, its size and its modification time.
async fn find_change_time(storage: &Storage, url: &str) -> Option<(i64, i64)> {
    let path = storage.find_local_path(url)?;
    let metadata = storage.get_runtime().spawn_blocking(|| std::fs::metadata(path));
    metadata.await.ok()?.ok().map(|it| (it.ctime(), it.ctime_nsec()))
}

fn hash_url(url: &str) -> u128 {
    xxh3_128(url.as_bytes())
}
