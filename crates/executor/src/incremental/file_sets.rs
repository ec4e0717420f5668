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

/// After this time, a removed file can be read only because of a rollback.
const RETIREMENT_PERIOD: Duration = Duration::from_secs(10);

/// The sorted hashes of the files that a query reads. A collision only sends a query to the cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileSet(Vec<u64>);

/// The files of a query's last run, and those that its recent catch-ups have removed.
#[derive(Default)]
pub(super) struct FileHistory {
    current: FileSet,
    retired: Vec<(Instant, FileSet)>,
}

impl FileSet {
    pub(crate) fn from_plan(plan: &PlanRef) -> Self {
        let mut hashes = Vec::new();
        _ = plan.apply(|operator| {
            let splits = operator.downcast_ref().map_or(&[][..], TableScanExec::get_splits);
            let splits = splits.iter();
            hashes.extend(splits.map(|it| xxh3_64_with_seed(it.url.as_bytes(), it.generation)));
            Ok(TreeNodeRecursion::Continue)
        });
        hashes.sort_unstable();
        hashes.dedup();
        Self(hashes)
    }

    fn has_file(&self, hash: &u64) -> bool {
        self.0.binary_search(hash).is_ok()
    }
}

impl FileHistory {
    pub(super) fn record_run(&mut self, files: FileSet, is_catch_up: bool) {
        let mut earlier = std::mem::replace(&mut self.current, files);
        self.retired.retain(|(time, _)| time.elapsed() < RETIREMENT_PERIOD);
        if is_catch_up {
            earlier.0.retain(|hash| !self.current.has_file(hash));
            self.retired.push((Instant::now(), earlier));
        }
    }

    /// Returns whether `files` has some that a recent catch-up removed, and lacks some of the last run.
    /// A request that only has an earlier start of its range lacks none.
    pub(super) fn is_outdated(&self, files: &FileSet) -> bool {
        let has_retired_file = |(time, retired): &(Instant, FileSet)| {
            time.elapsed() < RETIREMENT_PERIOD && retired.0.iter().any(|it| files.has_file(it))
        };
        self.retired.iter().any(has_retired_file)
            && !self.current.0.iter().all(|hash| files.has_file(hash))
    }
}
