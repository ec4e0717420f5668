//! Requests the files that are new to a query at the start of its run.
//!
//! The run needs them one scan after another, and a scan's deletes after its footers. Each of those
//! rounds waits for the store several times longer than the run computes.

use std::future::pending;

use datafusion::common::Result;
use futures::future::join_all;
use itertools::Itertools;
use shoal_core::{QueryGraph, Tasks};
use shoal_planner::TaskDescriptor;
use shoal_scan::{DeleteFile, ReadCounter, Split};

use super::file_sets::{FileSet, hash_file, visit_scans};
use crate::Executor;
use crate::attempt::assign_splits;
use crate::attempt::stage::{LeafScope, list_leaves};

/// Each may hold 1 MiB until the run ends.
const MAX_FILE_COUNT: usize = 64;

/// Returns the table and a split of each file of `graph` that is among `new_files`.
pub(super) fn find_new_files(
    executor: &Executor,
    graph: &QueryGraph,
    new_files: &FileSet,
) -> Result<Vec<(String, Split)>> {
    let mut files = Vec::new();
    for stage in graph.list_expected_stages().filter(|_| !new_files.is_empty()) {
        let Tasks::Scan(tasks) = &stage.tasks else { continue };
        let tasks = tasks.iter().map(|it| TaskDescriptor::decode(&it.descriptor)).try_collect()?;
        let plan = executor.fragments.decode_generic(&stage.fragment)?.plan;
        let leaves = list_leaves(&plan, LeafScope::Attempt);
        for plan in assign_splits(leaves, tasks, &ReadCounter::default()).iter().chain([&plan]) {
            visit_scans(plan, |scan| {
                let is_new =
                    |url: &str, generation| new_files.has_file(&hash_file(url, generation));
                let splits = scan.get_splits().iter().filter(|it| is_new(&it.url, it.generation));
                let deletes = scan.list_delete_files().filter(|it| is_new(&it.url, it.generation));
                let splits = splits.cloned().chain(deletes.map(DeleteFile::create_split));
                files.extend(splits.map(|split| (scan.get_spec().table_name.clone(), split)));
            });
        }
    }
    Ok(files.into_iter().unique_by(|(_, it)| it.url.clone()).take(MAX_FILE_COUNT).collect())
}

/// Opens `files`, and holds them until it is dropped. The run reports any error, when it meets it too.
pub(super) async fn hold_files<T>(executor: &Executor, files: Vec<(String, Split)>) -> T {
    let open_file = async |(table_name, split): (String, Split)| {
        executor.scan.prefetch_file(&table_name, split).await
    };
    let _files = join_all(files.into_iter().map(open_file)).await;
    pending().await
}
