//! Commits the outcome of a query whose own result files have filled the store.
//!
//! The files may be deleted only once no manifest can name them, and a full store refuses the
//! manifest of a failure too. There are two ways to end that. The ledger has an object of *reserved
//! space*, whose deletion makes room for the manifest in a store that counts bytes exactly. In any
//! store, the drivers of the query can *fence* its result, if they are all alive.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{Either, select};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};

use crate::codec::decode_record;
use crate::queries::decode_manifest;
use crate::unused_files::report_full_store;
use crate::{Epoch, Ledger, Manifest, Outcome, RunningQuery, keys, report_unknown_query};

const RESERVED_BYTES: usize = 128 << 10;
const RESERVATION_INTERVAL: Duration = Duration::from_secs(60);
const FULL_STORE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

impl Ledger {
    /// Completes if the store still refuses writes for lack of space some seconds after the call.
    pub async fn wait_for_full_store(&self) -> Error {
        loop {
            self.store.sleep(FULL_STORE_CHECK_INTERVAL).await;
            if self.store.is_full() {
                return Error::new(ErrorKind::Unavailable, "the ledger's store has no space left");
            }
        }
    }

    /// Writes the object of reserved space whenever it is missing. It runs until it is dropped.
    pub async fn maintain_reserved_space(self: Arc<Self>) {
        loop {
            self.reserve_space().await;
            self.store.sleep(RESERVATION_INTERVAL).await;
        }
    }

    pub(crate) async fn reserve_space(&self) {
        if self.store.get_modification_time(keys::RESERVED_SPACE).await == Ok(None) {
            self.store.try_put(keys::RESERVED_SPACE, vec![0; RESERVED_BYTES].into()).await;
        }
    }

    /// Keeps this node from committing a result with files for the query. Returns `true` unless an
    /// earlier write of such a manifest may still be applied. The manifest may exist already.
    pub fn fence_result(&self, query_id: QueryId) -> bool {
        self.result_fences.lock().entry(query_id).or_default().stop_writes()
    }

    /// Returns all nodes that had driven `query` at its lookup.
    pub(crate) async fn list_drivers(&self, query: &RunningQuery) -> Result<Vec<NodeId>> {
        let (query_id, mut drivers) = (query.header.query_id, vec![query.header.accepted_by]);
        for number in 1..=query.epoch.number {
            let key = keys::format_epoch(query_id, number);
            let record = self.store.get(&key, 0).await?;
            let record = record.ok_or_else(|| report_unknown_query(query_id))?;
            drivers.push(decode_record::<Epoch>(&key, &record)?.0.driver);
        }
        Ok(drivers)
    }

    /// Proposes `manifest`, and returns the stored one. If the store is full and the query has result
    /// files, it also proposes a failure instead of a success, and deletes the files after that.
    pub(crate) async fn write_manifest(&self, manifest: Manifest) -> Result<Manifest> {
        let wait_for_blocking_files = async {
            self.wait_for_full_store().await;
            match self.list_result_files(manifest.header.query_id).await {
                Ok(file_keys) if !file_keys.is_empty() => file_keys,
                _ => pending().await,
            }
        };
        let mut proposal = pin!(self.create_manifest(&manifest));
        let file_keys = match select(&mut proposal, pin!(wait_for_blocking_files)).await {
            Either::Left((winner, _)) => return winner,
            Either::Right((file_keys, _)) => file_keys,
        };
        let mut failure = manifest.clone();
        if let Outcome::Succeeded(_) = failure.outcome {
            failure.outcome = Outcome::Failed(report_full_store());
        }
        let propose_failure = async {
            self.store.delete(&[keys::RESERVED_SPACE.to_owned()]).await?;
            self.create_manifest(&failure).await
        };
        // The first proposal continues, because a request that is abandoned cannot be fenced.
        let winner = match select(proposal, pin!(propose_failure)).await {
            Either::Left((Ok(winner), _)) | Either::Right((Ok(winner), _)) => winner,
            Either::Left((Err(_), other)) => other.await?,
            Either::Right((Err(_), other)) => other.await?,
        };
        if !matches!(winner.outcome, Outcome::Succeeded(_)) {
            // The files that a failed deletion leaves expire with the query.
            _ = self.delete_keys(file_keys).await;
        }
        self.reserve_space().await;
        Ok(winner)
    }

    async fn create_manifest(&self, manifest: &Manifest) -> Result<Manifest> {
        let query_id = manifest.header.query_id;
        let fence = match &manifest.outcome {
            Outcome::Succeeded(result) if !result.files.is_empty() => {
                Arc::clone(self.result_fences.lock().entry(query_id).or_default())
            }
            _ => Arc::default(),
        };
        let key = keys::format_manifest(query_id);
        let other = self.store.create_unless_fenced(&key, manifest.encode(), &fence).await?;
        self.result_fences.lock().remove(&query_id);
        other.map_or_else(|| Ok(manifest.clone()), |stored| decode_manifest(&key, &stored))
    }

    /// Returns the keys of the query's result files, of all writers.
    pub(crate) async fn list_result_files(&self, query_id: QueryId) -> Result<Vec<String>> {
        let stem = keys::format_file_stem(query_id);
        let directory = stem.rsplit_once('/').map_or("", |it| it.0);
        let mut pages = pin!(self.store.list_pages(directory, stem.clone()));
        let mut file_keys = Vec::<String>::new();
        while file_keys.last().is_none_or(|key| key.starts_with(&stem))
            && let Some(page) = pages.try_next().await?
        {
            file_keys.extend(page.into_iter().map(|entry| entry.key));
        }
        file_keys.retain(|key| key.starts_with(&stem) && key.contains(".arrows"));
        Ok(file_keys)
    }
}
