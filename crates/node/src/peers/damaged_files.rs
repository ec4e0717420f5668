//! Tells every member, and the ledger, which data files have proved corrupt, so that none uses what it cached of them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shoal_cluster::Cluster;
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::Ledger;
use shoal_scan::{DamagedFiles, ScanContext};
use tokio::time::{sleep, timeout};

use crate::peers::requests::{RequestKind, send_request};

/// The time after which a member that is new, or has not acknowledged the epochs, is sent them.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the messages that a dashboard causes by repeating a failing query.
const MIN_BROADCAST_INTERVAL: Duration = Duration::from_millis(20);
/// The time after which a file is recorded again if that failed, or if a peer has found it corrupt.
const RECORD_INTERVAL: Duration = Duration::from_secs(5);

/// Keeps the ledger's list of damaged files complete, for [`load_damaged_files`].
pub(crate) async fn record_damaged_files(damaged_files: Arc<DamagedFiles>, ledger: Arc<Ledger>) {
    let (mut detections, mut recorded_count) = (damaged_files.watch_detections(), 0);
    loop {
        timeout(RECORD_INTERVAL, detections.changed()).await.ok();
        let url_hashes = BTreeSet::from_iter(damaged_files.list_epochs().iter().map(|it| it.0));
        if url_hashes.len() > recorded_count {
            match ledger.record_damaged_files(&url_hashes).await {
                Ok(()) => recorded_count = url_hashes.len(),
                Err(error) => {
                    tracing::warn!(%error, "cannot record a corrupt file in the ledger");
                    sleep(RECORD_INTERVAL).await;
                }
            }
        }
    }
}

/// Abandons what the disk cache holds of the files that proved corrupt while the node was stopped.
pub(crate) async fn load_damaged_files(scan: &ScanContext, ledger: &Ledger) -> Result<()> {
    scan.merge_epochs(ledger.list_damaged_files().await?.into_iter().map(|it| (it, 0)).collect());
    Ok(())
}

/// Sends the epochs to each member once, and again after each detection at this node.
pub(crate) async fn broadcast_epochs(damaged_files: Arc<DamagedFiles>, cluster: Cluster) {
    let (mut detections, local_id) =
        (damaged_files.watch_detections(), cluster.get_local_member().id);
    let mut acknowledged_ids = HashSet::new();
    loop {
        if timeout(RETRY_INTERVAL, detections.changed()).await.is_ok() {
            acknowledged_ids.clear();
        }
        let epochs = damaged_files.list_epochs();
        if epochs.is_empty() {
            continue;
        }
        let body = postcard::to_stdvec(&(epochs, damaged_files.list_locations()))
            .expect("integers and strings are serialisable");
        let member_ids = HashSet::from_iter(cluster.list_members().iter().map(|member| member.id));
        acknowledged_ids.retain(|id| member_ids.contains(id));
        acknowledged_ids.insert(local_id);
        let requests = Vec::from_iter(member_ids.difference(&acknowledged_ids).map(|&id| {
            let response = send_request(&cluster, id, RequestKind::DamagedFiles, &body);
            async move { timeout(RETRY_INTERVAL, response).await.ok()?.ok().map(|_| id) }
        }));
        acknowledged_ids.extend(join_all(requests).await.into_iter().flatten());
        sleep(MIN_BROADCAST_INTERVAL).await;
    }
}

/// Serves a request of [`broadcast_epochs`].
pub(crate) fn receive_epochs(scan: &ScanContext, body: &[u8]) -> Result<Bytes> {
    let (epochs, locations) = postcard::from_bytes(body).map_err(|error| {
        Error::new(ErrorKind::ProtocolViolation, format!("malformed file epochs: {error}"))
    })?;
    scan.merge_locations(locations);
    scan.merge_epochs(epochs);
    Ok(Bytes::new())
}
