//! The result index: the small results of all units of a fragment, gathered on one node.
//!
//! A driver asks that node first, and creates tasks only for the splits that it does not cover.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::scope::SplitCover;
use super::tree::find_results;
use super::{CachedResult, PartialResult, ResultScope, ScanScope, measure_result};
use crate::ScanContext;
use crate::cache::compute_hash;

/// A result that no query has used for this long is dropped when its fragment gets new ones.
const RETENTION: Duration = Duration::from_secs(15 * 60);
/// The same for a fragment that has reached its memory limit.
const MIN_RETENTION: Duration = Duration::from_secs(60);
/// The memory that a result takes in addition to its scope and its rows.
const RESULT_OVERHEAD_BYTES: usize = 256;

/// The output of a fragment for the rows in `scope`.
#[derive(Clone)]
pub struct ScopedResult {
    /// What the result was computed from.
    pub scope: ResultScope,
    /// Its rows, in buffers of their own.
    pub rows: CachedResult,
}

/// The answer of [`ScanContext::look_up_results`].
pub enum IndexLookup {
    /// No result covers any split.
    Miss,
    /// The fragment's results are too large for the index.
    Excluded,
    /// The fragment's output for some of the splits.
    Hit {
        /// The encoded fragment.
        fragment: Bytes,
        /// For each split of the scan, whether `results` cover it.
        is_covered: Vec<bool>,
        /// Cached and merged results.
        results: Vec<PartialResult>,
    },
}

/// The part of the index that belongs to one index key. It is one entry of the memory cache.
#[derive(Default)]
pub(crate) struct FragmentIndex {
    fragment: Bytes,
    /// In order of arrival, which keeps the tree above them stable.
    entries: Vec<IndexEntry>,
    excluded_until: Option<Instant>,
}

pub(crate) type SharedIndex = Arc<Mutex<FragmentIndex>>;

struct IndexEntry {
    key: u128,
    result: ScopedResult,
    memory_bytes: usize,
    used_at: Instant,
}

impl FragmentIndex {
    fn is_excluded(&self) -> bool {
        self.excluded_until.is_some_and(|deadline| Instant::now() < deadline)
    }

    fn get_memory_bytes(&self) -> usize {
        self.fragment.len() + self.entries.iter().map(|entry| entry.memory_bytes).sum::<usize>()
    }

    fn exclude_fragment(&mut self) {
        *self = Self { excluded_until: Some(Instant::now() + RETENTION), ..Self::default() };
    }
}

impl ScanContext {
    /// Returns the indexed results of the fragment that are valid for `scan`.
    pub fn look_up_results(&self, index_key: u128, scan: &ScanScope) -> IndexLookup {
        let Some(index) = self.cache.get_index(index_key) else { return IndexLookup::Miss };
        let mut index = index.lock();
        if index.is_excluded() {
            return IndexLookup::Excluded;
        }
        let (mut cover, mut leaves, now) = (SplitCover::new(scan), Vec::new(), Instant::now());
        let fragment = index.fragment.clone();
        for entry in index.entries.iter_mut().filter(|it| cover.add_result(&it.result.scope)) {
            entry.used_at = now;
            leaves.push((entry.key, &entry.result.rows));
        }
        if leaves.is_empty() {
            return IndexLookup::Miss;
        }
        let results = find_results(self, &leaves, &mut |&rows| PartialResult::Cached(rows.clone()));
        IndexLookup::Hit { fragment, is_covered: cover.is_covered, results }
    }

    /// Adds `results` of the encoded `fragment` to the index.
    pub fn index_results(&self, index_key: u128, fragment: Bytes, results: Vec<ScopedResult>) {
        self.update_index(index_key, |index| {
            if index.is_excluded() {
                return;
            }
            index.fragment = fragment;
            let mut keys = FxHashSet::from_iter(index.entries.iter().map(|entry| entry.key));
            let used_at = Instant::now();
            for result in results {
                let key = compute_hash((index_key, &result.scope));
                let memory_bytes = RESULT_OVERHEAD_BYTES
                    + result.scope.get_memory_bytes()
                    + measure_result(&result.rows);
                if keys.insert(key) {
                    index.entries.push(IndexEntry { key, result, memory_bytes, used_at });
                }
            }
            for retention in [RETENTION, MIN_RETENTION] {
                index.entries.retain(|entry| used_at - entry.used_at < retention);
                if index.get_memory_bytes() <= self.cache.get_max_retained_bytes() {
                    return;
                }
            }
            index.exclude_fragment();
        });
    }

    /// Drops the fragment's results from the index, and refuses new ones for some time.
    pub fn exclude_from_index(&self, index_key: u128) {
        self.update_index(index_key, FragmentIndex::exclude_fragment);
    }

    /// Returns the encoded fragment, and the results that were used after `start`, with their keys.
    pub fn list_used_results(
        &self,
        index_key: u128,
        start: Instant,
    ) -> Option<(Bytes, Vec<(u128, ScopedResult)>)> {
        let index = self.cache.get_index(index_key)?;
        let index = index.lock();
        let used = index.entries.iter().filter(|entry| entry.used_at >= start);
        Some((index.fragment.clone(), used.map(|it| (it.key, it.result.clone())).collect()))
    }

    /// Marks the results with `keys` as used, and returns those of `keys` that the index lacks.
    pub fn renew_results(&self, index_key: u128, mut keys: FxHashSet<u128>) -> FxHashSet<u128> {
        if let Some(index) = self.cache.get_index(index_key) {
            let (mut index, now) = (index.lock(), Instant::now());
            for entry in index.entries.iter_mut().filter(|entry| keys.remove(&entry.key)) {
                entry.used_at = now;
            }
        }
        keys
    }

    fn update_index(&self, index_key: u128, update: impl FnOnce(&mut FragmentIndex)) {
        let shared = self.cache.get_or_create_index(index_key);
        let mut index = shared.lock();
        update(&mut index);
        self.cache.insert_index(index_key, Arc::clone(&shared), index.get_memory_bytes());
    }
}
