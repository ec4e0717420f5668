//! Deletes the objects of expired queries, and all other garbage.
//!
//! A key and its modification time show whether it has expired, so no manifest is read. Each page
//! of a listing is deleted before the next is requested, so the store itself holds the progress.
//! Only a manifest without a row in the query log needs a write first. If the store is too full for
//! that, the row waits in memory, so collection frees any store that is full of expired results.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::UnloggedAction::{AppendOrBufferRow, AppendRow, KeepManifest};
use crate::idempotency::BINDING_MARGIN;
use crate::members::REGISTRATION_LIFETIME;
use crate::{Ledger, ListEntry, Lookup, MIN_RETENTION, PAGE_SIZE, Period, StoreTime, keys};

/// Objects are deleted this long after their retention, so that they have expired for every node.
pub(crate) const DELETION_DELAY: Duration = Duration::from_secs(20);
/// In a full store, rows that have not been appended after this time are buffered.
const FULL_STORE_APPEND_TIMEOUT: Duration = Duration::from_secs(5);
const DIRECTORY_CONCURRENCY: usize = 4;
pub(crate) const READ_CONCURRENCY: usize = 16;
/// A sampling ends at a full page with less garbage than this.
const MIN_SAMPLED_GARBAGE: usize = PAGE_SIZE / 20;

/// The query log, which gets each query before its manifest is deleted.
#[async_trait]
pub trait ManifestLog: Sync {
    /// Returns those of `query_ids` that need a row and have none. It writes nothing.
    async fn list_unlogged(&self, query_ids: Vec<QueryId>) -> Result<Vec<QueryId>>;

    /// Succeeds once the log has the row of each of `query_ids` that has a manifest.
    async fn log_queries(&self, query_ids: Vec<QueryId>) -> Result<()>;

    /// Keeps the rows of `query_ids` in memory until the log can be written, and returns the IDs whose
    /// rows it could not keep. It writes nothing.
    async fn buffer_rows(&self, query_ids: Vec<QueryId>) -> Vec<QueryId>;
}

/// What a collection does with an expired manifest that has no row in the query log.
#[derive(Clone, Copy, PartialEq)]
enum UnloggedAction {
    KeepManifest,
    AppendRow,
    AppendOrBufferRow,
}

/// No log.
#[async_trait]
impl ManifestLog for () {
    async fn list_unlogged(&self, _: Vec<QueryId>) -> Result<Vec<QueryId>> {
        Ok(Vec::new())
    }

    async fn log_queries(&self, _: Vec<QueryId>) -> Result<()> {
        Ok(())
    }

    async fn buffer_rows(&self, _: Vec<QueryId>) -> Vec<QueryId> {
        Vec::new()
    }
}

impl Ledger {
    /// Deletes all garbage. Nodes that do so at once take the directories in different orders, and
    /// an error in one directory stops no other. `local_retention` selects the bindings to examine.
    pub async fn collect_garbage(
        &self,
        local_retention: Duration,
        log: &dyn ManifestLog,
    ) -> Result<()> {
        // A collection outlasts the time for which a refused write marks the store as full.
        let was_full = self.store.is_full();
        let action = if was_full { KeepManifest } else { AppendRow };
        let mut manifests = self.collect_periods(keys::RESULTS, log, action).await;
        let files = self.collect_periods(keys::FILES, log, KeepManifest).await;
        if manifests.is_err() && (was_full || self.store.is_full()) {
            // Rows are smaller than their manifests, so this space suffices to start freeing more.
            _ = self.store.delete(&[keys::RESERVED_SPACE.to_owned()]).await;
            manifests = self.collect_periods(keys::RESULTS, log, AppendOrBufferRow).await;
            self.reserve_space().await;
        }
        let bindings = self.collect_by_sampling(keys::BINDINGS, |entry| async move {
            let lifetime = local_retention.saturating_add(BINDING_MARGIN);
            Ok(self.measure_elapsed(entry.modified_at) >= lifetime
                && self.is_binding_obsolete(&entry.key).await?)
        });
        let result = manifests.and(files).and(bindings.await);
        let result = result.and(self.collect_session_markers().await);
        result.and(self.collect_remnants(local_retention).await)
    }

    async fn collect_periods(
        &self,
        root: &str,
        log: &dyn ManifestLog,
        action: UnloggedAction,
    ) -> Result<()> {
        let mut names = self.store.list_directories(root).await?;
        names.sort_by_cached_key(|name| xxh3_64_with_seed(name.as_bytes(), self.node_id.0));
        let collections = stream::iter(names).map(|name| async move {
            let directory = format!("{root}/{name}");
            match Period::parse_name(&name) {
                Some(period) if self.has_period_expired(period, period.get_end()) => {
                    self.collect_period(&directory, period, log, action).await
                }
                None if root == keys::RESULTS && name.len() == 1 => {
                    self.collect_legacy_results(&directory).await
                }
                _ => Ok(()),
            }
        });
        let results = collections.buffer_unordered(DIRECTORY_CONCURRENCY);
        results.fold(Ok(()), async |first, next| first.and(next)).await
    }

    /// Returns whether the retention has passed since `start` by the store's clock, and since the
    /// end of `period` by the wall clock, so that an error of either only delays a deletion.
    fn has_period_expired(&self, period: Period, start: StoreTime) -> bool {
        self.measure_elapsed(start) >= period.get_retention() + DELETION_DELAY
            && self.measure_wall_elapsed(period.get_end()) >= period.get_retention()
    }

    async fn collect_period(
        &self,
        directory: &str,
        period: Period,
        log: &dyn ManifestLog,
        action: UnloggedAction,
    ) -> Result<()> {
        let is_expired = |entry: &ListEntry| self.has_period_expired(period, entry.modified_at);
        let is_marked = !self.store.is_full() && self.write_deletion_mark(period).await.is_ok();
        self.store.remove_partial_writes(directory, is_expired).await;
        let mut pages = pin!(self.store.list_pages(directory, String::new()));
        let mut result = Ok(());
        while let Some(mut page) = pages.try_next().await? {
            page.retain(is_expired);
            if directory.starts_with(keys::FILES) {
                self.retain_unused_files(&mut page, period).await;
            } else {
                self.delete_files_of_writes(&page).await;
                result = result.and(self.retain_logged_manifests(&mut page, log, action).await);
            }
            self.delete_keys(page.into_iter().map(|entry| entry.key).collect()).await?;
        }
        self.store.remove_directory(directory).await;
        if !is_marked && !self.store.is_full() {
            _ = self.write_deletion_mark(period).await;
        }
        result
    }

    /// The accept record is read first, because it is deleted only after the manifest exists.
    async fn retain_unused_files(&self, files: &mut Vec<ListEntry>, period: Period) {
        let parse_id = |file: &ListEntry| keys::parse_file_query_id(&file.key);
        let query_ids: BTreeSet<_> = files.iter().filter_map(parse_id).collect();
        // Each result has the number of the first session state that is in use, if any file is.
        let checks = stream::iter(&query_ids - &self.list_held_ids()).map(|query_id| async move {
            if let Some(lease) = self.read_lease(query_id, period).await.ok()? {
                return Some((query_id, Some(lease.first_state)));
            }
            if self.store.get_modification_time(&keys::format_accept(query_id)).await != Ok(None) {
                return None;
            }
            let manifest_key = keys::format_manifest(query_id);
            let committed_at = self.store.get_modification_time(&manifest_key).await.ok()?;
            let is_unused = committed_at.is_none_or(|it| self.has_period_expired(period, it));
            is_unused.then_some((query_id, None))
        });
        let checks = checks.buffered(READ_CONCURRENCY).filter_map(std::future::ready);
        let first_states: BTreeMap<_, _> = checks.collect().await;
        files.retain(|file| match parse_id(file).and_then(|it| first_states.get(&it)) {
            Some(Some(first)) => keys::parse_state_number(&file.key).is_some_and(|it| it < *first),
            check => check.is_some(),
        });
    }

    /// Deletes the garbage of a `directory` whose keys are random and show no expiry. It starts at a
    /// random key and continues while that pays, so its cost follows the amount of garbage.
    pub(crate) async fn collect_by_sampling<F: Future<Output = Result<bool>>>(
        &self,
        directory: &str,
        is_garbage: impl Fn(ListEntry) -> F,
    ) -> Result<()> {
        let uptime = self.store.get_uptime().as_nanos().to_le_bytes();
        let shard = directory.split_once('/').map_or("", |(_, digit)| digit);
        let offset = format!("{shard}{:016x}", xxh3_64_with_seed(&uptime, self.node_id.0));
        let pages = self.store.list_pages(directory, format!("{directory}/{offset}"));
        let mut pages = pin!(pages.chain(self.store.list_pages(directory, String::new())));
        while let Some(page) = pages.try_next().await? {
            let is_full_page = page.len() == PAGE_SIZE;
            if self.delete_selected(page, &is_garbage).await? < MIN_SAMPLED_GARBAGE && is_full_page
            {
                return Ok(());
            }
        }
        self.store.remove_directory(directory).await;
        Ok(())
    }

    /// Deletes what crashes and late writes leave in the directories of short-lived objects.
    async fn collect_remnants(&self, local_retention: Duration) -> Result<()> {
        let list_older = async |directory, min_age| {
            let mut entries = self.store.list_bulk(directory).await?;
            entries.retain(|entry| self.measure_elapsed(entry.modified_at) > min_age);
            Result::<_>::Ok(entries)
        };
        let select_all = async |_| Ok(true);
        for directory in [keys::MEMBERS, keys::CHALLENGES] {
            let entries = list_older(directory, REGISTRATION_LIFETIME).await?;
            self.delete_selected(entries, select_all).await?;
        }
        let heartbeats = list_older(keys::HEARTBEATS, local_retention).await?;
        self.delete_selected(heartbeats, select_all).await?;

        // These come last, because their listings may time out in a versioned bucket.
        let mut progress = list_older(keys::PROGRESS, MIN_RETENTION).await?;
        let mut active = self.store.list_bulk(keys::ACTIVE).await?;
        let active_ids: BTreeSet<_> =
            active.iter().map(|it| keys::parse_query_id(&it.key)).collect();
        progress.retain(|entry| !active_ids.contains(&keys::parse_query_id(&entry.key)));
        self.delete_selected(progress, select_all).await?;
        active.retain(|entry| self.measure_elapsed(entry.modified_at) > local_retention);
        let has_ended = |entry: ListEntry| async move {
            let Some(query_id) = keys::parse_query_id(&entry.key) else { return Ok(false) };
            Ok(!matches!(self.look_up(query_id).await?, Lookup::Running(_)))
        };
        self.delete_selected(active, has_ended).await.map(drop)
    }

    /// Deletes the `entries` that are garbage or corrupt, and the subdirectories that become empty.
    /// Returns their number. One that cannot be read, as from a later version, keeps no other.
    async fn delete_selected<F: Future<Output = Result<bool>>>(
        &self,
        entries: Vec<ListEntry>,
        is_garbage: impl Fn(ListEntry) -> F,
    ) -> Result<usize> {
        let checks = stream::iter(entries).map(|entry| {
            let (key, check) = (entry.key.clone(), is_garbage(entry));
            async { check.await.unwrap_or_else(|it| it.kind == ErrorKind::Corrupt).then_some(key) }
        });
        let garbage: Vec<_> = checks.buffered(READ_CONCURRENCY).collect().await;
        let garbage: Vec<_> = garbage.into_iter().flatten().collect();
        self.delete_keys(garbage.clone()).await?;
        let parents = garbage.iter().filter_map(|key| Some(key.rsplit_once('/')?.0));
        let subdirectories: BTreeSet<_> = parents.filter(|it| it.contains('/')).collect();
        for directory in subdirectories {
            self.store.remove_directory(directory).await;
        }
        Ok(garbage.len())
    }

    pub(crate) async fn delete_keys(&self, keys: Vec<String>) -> Result<()> {
        for batch in keys.chunks(PAGE_SIZE) {
            self.store.delete(batch).await?;
        }
        Ok(())
    }

    /// Removes from `page` the manifests that have no row in `log` after `action`. Returns an error if
    /// it removed any.
    async fn retain_logged_manifests(
        &self,
        page: &mut Vec<ListEntry>,
        log: &dyn ManifestLog,
        action: UnloggedAction,
    ) -> Result<()> {
        let query_ids = keys::parse_manifest_ids(page);
        let no_space =
            Error::new(ErrorKind::Unavailable, "the query log's store has no space left");
        let result = match action {
            KeepManifest => Err(no_space),
            AppendRow => log.log_queries(query_ids.clone()).await,
            AppendOrBufferRow => {
                let timeout = pin!(self.store.sleep(FULL_STORE_APPEND_TIMEOUT));
                match select(log.log_queries(query_ids.clone()), timeout).await {
                    Either::Left((result, _)) => result,
                    Either::Right(_) => Err(no_space),
                }
            }
        };
        if result.is_ok() {
            return result;
        }
        let mut unlogged_ids = log.list_unlogged(query_ids.clone()).await.unwrap_or(query_ids);
        if action == AppendOrBufferRow {
            unlogged_ids = log.buffer_rows(unlogged_ids).await;
        }
        let list_keys = |id| [keys::format_manifest(id), keys::format_expiry_record(id)];
        let kept_keys: BTreeSet<_> = unlogged_ids.into_iter().flat_map(list_keys).collect();
        page.retain(|entry| !kept_keys.contains(&entry.key));
        if kept_keys.is_empty() { Ok(()) } else { result }
    }
}
