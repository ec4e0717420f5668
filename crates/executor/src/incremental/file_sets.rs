//! Recognises a request for a snapshot that precedes the last catch-up of its query.
//!
//! A driver plans on the last snapshot that it knows, while the catalog confirms it. Such a request
//! would take the state back across the compaction, and the next one forward again.

use std::time::{Duration, Instant};

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use serde::{Deserialize, Serialize};
use shoal_planner::PlanRef;
use shoal_scan::TableScanExec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// After this time, a request for the earlier files is taken for a rollback.
const TRANSITION_PERIOD: Duration = Duration::from_secs(10);

/// The sorted hashes of the data and delete files that a query reads. A collision only sends a query to the cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileSet(Vec<u64>);

/// The files of a query's last run, and the changes of its recent catch-ups.
#[derive(Default)]
pub(super) struct FileHistory {
    current: FileSet,
    transitions: Vec<Transition>,
}

struct Transition {
    ended_at: Instant,
    added: FileSet,
    removed: FileSet,
}

pub(super) fn hash_file(url: &str, generation: u64) -> u64 {
    xxh3_64_with_seed(url.as_bytes(), generation)
}

pub(super) fn visit_scans(plan: &PlanRef, mut visit: impl FnMut(&TableScanExec)) {
    _ = plan.apply(|operator| {
        operator.downcast_ref().into_iter().for_each(&mut visit);
        Ok(TreeNodeRecursion::Continue)
    });
}

impl FileSet {
    pub(crate) fn from_plan(plan: &PlanRef) -> Self {
        let mut hashes = Vec::new();
        visit_scans(plan, |scan| {
            hashes.extend(scan.get_splits().iter().map(|it| hash_file(&it.url, it.generation)));
            hashes.extend(scan.list_delete_files().map(|it| hash_file(&it.url, it.generation)));
        });
        hashes.sort_unstable();
        hashes.dedup();
        Self(hashes)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_file(&self, hash: &u64) -> bool {
        self.0.binary_search(hash).is_ok()
    }

    fn has_all_files(&self, other: &Self) -> bool {
        other.0.iter().all(|hash| self.has_file(hash))
    }

    fn subtract_files(&self, other: &Self) -> Self {
        Self(self.0.iter().copied().filter(|hash| !other.has_file(hash)).collect())
    }
}

impl FileHistory {
    /// Returns those of `files` that the last run did not have.
    pub(super) fn find_new_files(&self, files: &FileSet) -> FileSet {
        files.subtract_files(&self.current)
    }

    pub(super) fn record_run(&mut self, files: FileSet, is_catch_up: bool) {
        self.transitions.retain(|it| it.ended_at.elapsed() < TRANSITION_PERIOD);
        if is_catch_up {
            let (added, removed) =
                (files.subtract_files(&self.current), self.current.subtract_files(&files));
            self.transitions.push(Transition { ended_at: Instant::now(), added, removed });
        }
        self.current = files;
    }

    /// Returns whether `files` lacks some that a recent catch-up added, unless a later commit may have
    /// replaced those: `files` then has a new one, and none that the catch-up removed.
    pub(super) fn is_outdated(&self, files: &FileSet) -> bool {
        self.transitions.iter().any(|Transition { ended_at, added, removed }| {
            ended_at.elapsed() < TRANSITION_PERIOD
                && added.0.iter().any(|it| self.current.has_file(it) && !files.has_file(it))
                && (removed.0.iter().any(|it| files.has_file(it))
                    || self.current.has_all_files(files))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_snapshots_before_a_catch_up_are_outdated() {
        let is_outdated = |earlier: &[u64], later: &[u64], requested: &[u64]| {
            let mut history = FileHistory::default();
            history.record_run(FileSet(earlier.to_vec()), false);
            history.record_run(FileSet(later.to_vec()), true);
            history.is_outdated(&FileSet(requested.to_vec()))
        };
        // File 5 replaces files 2 and 3, and file 4, which no run has read.
        assert!(is_outdated(&[1, 2, 3], &[1, 5], &[1, 2, 3, 4]));
        assert!(!is_outdated(&[1, 2, 3], &[1, 5], &[1, 5, 6]));
        assert!(!is_outdated(&[1, 2, 3], &[1, 5], &[1, 6]));
        // File 3 is appended while file 1 leaves the range.
        assert!(is_outdated(&[1, 2], &[2, 3], &[2]));
        assert!(!is_outdated(&[1, 2], &[2, 3], &[1, 2, 3]));
    }
}
