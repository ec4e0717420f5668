//! Caches the small files of each commit at the nodes that will scan them.

use std::sync::Arc;

use futures::{StreamExt, stream};
use shoal_catalog::{Catalog, NewFile};
use shoal_core::WorkloadClass;
use shoal_scan::ScanContext;
use shoal_scheduler::Scheduler;
use tokio::sync::mpsc::channel;

use crate::control::ControlHandle;

/// Further files, as of a bulk load, are left to the queries that need them.
const MAX_QUEUED_FILES: usize = 64;
const MAX_CONCURRENT_READS: usize = 8;

/// Returns the task that reads the new files that `catalog` finds.
pub(crate) fn prefetch_new_files(
    catalog: &Catalog,
    scan: Arc<ScanContext>,
    control: ControlHandle,
) -> impl Future<Output = ()> + use<> {
    let (sender, mut receiver) = channel(MAX_QUEUED_FILES);
    catalog.set_new_file_sender(sender);
    async move {
        let files = stream::poll_fn(|context| receiver.poll_recv(context));
        files
            .for_each_concurrent(MAX_CONCURRENT_READS, |it| prefetch_file(&scan, &control, it))
            .await
    }
}

async fn prefetch_file(scan: &ScanContext, control: &ControlHandle, file: NewFile) {
    let NewFile { split, is_delete_file } = file;
    // A scan of few files does not group them.
    let locality_keys = [Some(split.get_locality_key()), split.group_id.map(u64::from)];
    let is_needed = move |scheduler: &Scheduler| {
        let is_replica = |key| scheduler.find_loading_replica(key).is_none();
        scheduler.drives_class(WorkloadClass::Dashboard)
            && (is_delete_file || locality_keys.into_iter().flatten().any(is_replica))
    };
    // A query that needs the file repeats the read and reports the error.
    if control.inspect_scheduler(is_needed).await.unwrap_or(false)
        && let Err(error) = scan.prefetch_small_file(&split).await
    {
        tracing::debug!(%error, "the prefetch of a new file failed");
    }
}
