//! The protocol for one query: accept, look up, take over, checkpoint, commit, clean up.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::try_join;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_core::{Error, ErrorKind, NodeId, QueryGraph, QueryId, Result, split_namespace};

use crate::codec::{
    CATALOGS_FEATURE, LEGACY_VERSION, WRITES_FEATURE, decode_body, decode_record, encode_body,
    encode_record, encode_requiring, encode_with_version, report_corruption,
};
use crate::ids::{find_shared_id, list_manifest_ids};
use crate::{Epoch, Ledger, Manifest, Outcome, Period, QueryHeader, StoreTime, keys};

/// A replaced driver that was interrupted counts as lost unless it releases the query within this time.
pub const RELEASE_PERIOD: Duration = Duration::from_secs(5);
/// The body of a release that counts whenever it is written. Any other is empty.
const UNINTERRUPTED_RELEASE: Bytes = Bytes::from_static(b"uninterrupted");
/// A driver counts as lost after this silence, so a lookup that measures it checks the clock.
const MIN_CHECKED_SILENCE: Duration = Duration::from_secs(8);
/// A write that seems to have taken longer was dated by a wrong clock.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(15);
/// The commit of a query of this age checks that the query has not expired.
const MIN_CHECKED_COMMIT_AGE: Duration = Duration::from_secs(1);

/// What the ledger knows of a query.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a lookup is short-lived, and never in a collection")]
pub enum Lookup {
    /// The query was never accepted, or its retention period has ended.
    Unknown,
    /// The query is accepted and has no outcome.
    Running(RunningQuery),
    /// The query has an outcome.
    Finished(Arc<Manifest>),
}

/// An accepted query without an outcome. The durations were measured during the lookup.
#[derive(Clone, Debug)]
pub struct RunningQuery {
    /// The header of the accept record.
    pub header: Arc<QueryHeader>,
    /// The latest epoch.
    pub epoch: Epoch,
    /// The time since the query was accepted.
    pub age: Duration,
    /// The time since the driver of `epoch` last wrote to the ledger.
    pub driver_silence: Duration,
    /// The time since the driver of [`Epoch::last_lossless`] last wrote to the ledger.
    pub lossless_silence: Duration,
    /// The time since that driver was replaced, if it was.
    pub time_since_loss: Option<Duration>,
    /// Whether the driver of `epoch` has released the query without a successor, as at its exit.
    pub is_released: bool,
    /// The nodes that have a [crash marker](Ledger::write_crash_marker) for the query.
    pub endangered_nodes: Vec<NodeId>,
    /// The latency of the faster of two reads of the manifest.
    pub read_latency: Duration,
    /// The time by which the silences and `time_since_loss` are out of date. See [`Ledger::update_staleness`].
    pub staleness: Duration,
    /// The uptime at which those were measured.
    listed_at: Duration,
    latest_checkpoint_key: Option<String>,
    encoded_graph: Bytes,
}

impl RunningQuery {
    /// Decodes the graph. The caller must be of [`QueryHeader::engine_version`].
    pub fn decode_graph(&self) -> Result<QueryGraph> {
        decode_body(&keys::format_accept(self.header.query_id), &self.encoded_graph)
    }
}

impl Ledger {
    /// Writes the accept record of a query whose ID is random, and so has no other writer.
    pub async fn accept(&self, header: &QueryHeader, graph: &QueryGraph) -> Result<()> {
        self.create_accept_record(header, graph).await.map(|_| ())
    }

    /// Writes the accept record of a query whose ID other nodes may submit too.
    ///
    /// Returns `None` if this record defines the query, and otherwise the query that does.
    pub async fn accept_keyed(
        &self,
        header: &QueryHeader,
        graph: &QueryGraph,
    ) -> Result<Option<Lookup>> {
        if !self.create_accept_record(header, graph).await? {
            return self.look_up(header.query_id).await.map(Some);
        }
        // The create also succeeds if another node's record has come and gone with its query,
        // and after a long pause that query's manifest may be gone too.
        match self.read_manifest(header.query_id).await? {
            Some(manifest) => self.classify_manifest(manifest).await.map(Some),
            None => self.look_up_if_expired(header).await,
        }
    }

    async fn create_accept_record(&self, header: &QueryHeader, graph: &QueryGraph) -> Result<bool> {
        count_write("accept");
        let record = encode_requiring(header.list_required_features(), header, &encode_body(graph));
        let key = keys::format_accept(header.query_id);
        let (other, ()) =
            try_join!(self.store.create(&key, record), self.write_heartbeat(header.query_id))?;
        Ok(other.is_none())
    }

    /// Corrects the clock by the record that this node has just written for the query. After a
    /// suspend, no other evidence shows that [`QueryHeader::accepted_at`] is too early.
    pub async fn read_accept_time(&self, query_id: QueryId, is_finished: bool) -> Result<()> {
        // The accept record is deleted once the manifest exists.
        let record_keys = [keys::format_accept(query_id), keys::format_manifest(query_id)];
        for key in &record_keys[usize::from(is_finished)..] {
            if let Some(modified_at) = self.store.get_modification_time(key).await? {
                self.advance_clock(modified_at);
                return Ok(());
            }
        }
        let message =
            format!("the records of query {query_id} were deleted right after its accept");
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns the state that the query had at some moment during the call.
    pub async fn look_up(&self, query_id: QueryId) -> Result<Lookup> {
        let started_at = self.store.get_uptime();
        if let Some(manifest) = self.read_manifest(query_id).await? {
            return self.classify_manifest(manifest).await;
        }
        let running =
            self.read_running_query(query_id, self.store.get_uptime() - started_at).await?;
        let reread_at = self.store.get_uptime();
        // An accept record is deleted, and may be created again, only after the manifest exists.
        // So what was just read is authoritative only if there is still no manifest.
        if let Some(manifest) = self.read_manifest(query_id).await? {
            return self.classify_manifest(manifest).await;
        }
        let Some(mut running) = running else { return self.look_up_format_1(query_id).await };
        running.read_latency = running.read_latency.min(self.store.get_uptime() - reread_at);
        self.update_staleness(&mut running);
        Ok(self.look_up_if_expired(&running.header).await?.unwrap_or(Lookup::Running(running)))
    }

    /// Sets [`RunningQuery::staleness`] of a `query` that this ledger has returned.
    pub fn update_staleness(&self, query: &mut RunningQuery) {
        query.staleness = self.store.get_uptime() - query.listed_at;
    }

    /// An ID of format 1 is random, and so may seem to have a period.
    async fn look_up_format_1(&self, query_id: QueryId) -> Result<Lookup> {
        let key = keys::format_legacy_manifest(query_id);
        if Period::from_id(query_id).is_some()
            && let Some(manifest) = self.read_manifest_at(&key, query_id).await?
        {
            return self.classify_manifest(manifest).await;
        }
        Ok(Lookup::Unknown)
    }

    /// Returns `None` until the retention period has passed since the accept. A commit after the
    /// caller's read of the manifest may have restarted the period, so the manifest is read again.
    async fn look_up_if_expired(&self, header: &QueryHeader) -> Result<Option<Lookup>> {
        if !self.is_expired(header, None).await? {
            return Ok(None);
        }
        match self.read_manifest(header.query_id).await? {
            Some(manifest) => self.classify_manifest(manifest).await.map(Some),
            None => {
                self.write_expiry_record(header).await?;
                self.discard_expired_query(header.query_id).await.map(Some)
            }
        }
    }

    async fn read_running_query(
        &self,
        query_id: QueryId,
        read_latency: Duration,
    ) -> Result<Option<RunningQuery>> {
        let accept_key = keys::format_accept(query_id);
        let progress_directory = keys::format_progress_directory(query_id);
        let (record, progress) =
            try_join!(self.store.get_object(&accept_key), self.store.list(&progress_directory))?;
        let read_at = self.store.get_uptime();
        let Some(record) = record else { return Ok(None) };
        let (header, encoded_graph) = decode_record::<QueryHeader>(&accept_key, &record.bytes)?;

        let epoch_number = progress.iter().filter_map(|entry| keys::parse_epoch(&entry.key)).max();
        let mut epoch = match epoch_number {
            None | Some(0) => Epoch::create_first(header.accepted_by),
            Some(number) => {
                let key = keys::format_epoch(query_id, number);
                // A listed epoch that is gone was cleaned up, so the manifest exists.
                let Some(record) = self.store.get(&key, 0).await? else { return Ok(None) };
                decode_record(&key, &record)?.0
            }
        };
        // Ages count up to the listing, which later writes may have followed.
        let measure_age = |time: StoreTime, is_clock_checked: bool| {
            let age = match is_clock_checked {
                true => self.measure_write_age(time),
                false => self.measure_elapsed(time),
            };
            age.saturating_sub(self.store.get_uptime() - read_at)
        };
        let list_write_times = |number: u32| {
            let writes =
                progress.iter().filter(move |entry| keys::parse_epoch(&entry.key) == Some(number));
            // `accepted_at` is the start of planning, and a restore may have changed the other.
            let accept_times = [header.accepted_at, record.modified_at];
            writes.map(|entry| entry.modified_at).chain(accept_times)
        };
        let measure_silence = |number: u32, is_clock_checked: bool| {
            let ages = list_write_times(number).map(|time| measure_age(time, is_clock_checked));
            ages.min().unwrap_or_default()
        };
        // Either may be a step of the store's clock that this node has not seen yet.
        let is_clock_suspect = measure_silence(epoch.number, false) >= MIN_CHECKED_SILENCE
            || list_write_times(epoch.number).any(|time| self.is_in_future(time));
        let is_clock_checked = is_clock_suspect && self.check_clock().await;
        let find_entry = |key: String| progress.iter().find(|entry| entry.key == key);
        let find_time = |key: String| find_entry(key).map(|entry| entry.modified_at);
        // A successor that was replaced long before its marker had no outage in common with other nodes.
        let find_outage_end = |number: u32| {
            let replaced_at = find_time(keys::format_epoch(query_id, number + 1));
            find_time(keys::format_outage_marker(query_id, number))
                .filter(|&time| replaced_at.is_none_or(|it| time <= it + RELEASE_PERIOD))
        };
        let lost_at = loop {
            let replaced_at = find_time(keys::format_epoch(query_id, epoch.last_lossless + 1));
            let outage_end = find_outage_end(epoch.last_lossless + 1);
            match replaced_at.zip(find_entry(keys::format_release(query_id, epoch.last_lossless))) {
                Some((replaced_at, release))
                    if release.size_bytes > 0
                        || release.modified_at
                            <= outage_end.unwrap_or(replaced_at) + RELEASE_PERIOD =>
                {
                    epoch.last_lossless += 1;
                }
                _ => break replaced_at,
            }
        };
        if epoch.last_lossless == epoch.number {
            epoch.released_loss_count = epoch.loss_count;
        }
        let checkpoints = progress.iter().filter(|entry| keys::is_checkpoint(&entry.key));
        Ok(Some(RunningQuery {
            epoch,
            age: self.measure_elapsed(header.accepted_at),
            driver_silence: measure_silence(epoch.number, is_clock_checked),
            lossless_silence: measure_silence(epoch.last_lossless, is_clock_checked),
            time_since_loss: lost_at.map(|time| measure_age(time, is_clock_checked)),
            is_released: find_entry(keys::format_release(query_id, epoch.number)).is_some(),
            endangered_nodes: (progress.iter())
                .filter_map(|entry| keys::parse_crash_marker(&entry.key))
                .collect(),
            latest_checkpoint_key: checkpoints
                .max_by_key(|entry| entry.modified_at)
                .map(|entry| entry.key.clone()),
            read_latency,
            staleness: Duration::ZERO,
            listed_at: read_at,
            header: Arc::new(header),
            encoded_graph,
        }))
    }

    /// Creates the record of `epoch` unless another node has, and returns the stored epoch.
    pub async fn acquire_epoch(&self, query_id: QueryId, epoch: Epoch) -> Result<Epoch> {
        count_write("epoch");
        let key = keys::format_epoch(query_id, epoch.number);
        match self.store.create(&key, encode_record(&epoch, &[])).await? {
            None => Ok(epoch),
            Some(stored) => Ok(decode_record(&key, &stored)?.0),
        }
    }

    /// Returns whether a driver has followed that of `epoch_number`. If so, it records that the
    /// caller, which is the earlier one, was still running and could reach the store.
    pub async fn release_if_replaced(
        &self,
        query_id: QueryId,
        epoch_number: u32,
        was_interrupted: bool,
    ) -> Result<bool> {
        if self.store.get(&keys::format_epoch(query_id, epoch_number + 1), 0).await?.is_none() {
            return Ok(false);
        }
        self.release_query(query_id, epoch_number, was_interrupted).await.map(|()| true)
    }

    /// Records that the driver of `epoch_number` stops by its own decision.
    pub async fn release_query(
        &self,
        query_id: QueryId,
        epoch_number: u32,
        was_interrupted: bool,
    ) -> Result<()> {
        count_write("release");
        let body = if was_interrupted { Bytes::new() } else { UNINTERRUPTED_RELEASE };
        self.store.create(&keys::format_release(query_id, epoch_number), body).await.map(drop)
    }

    /// Records that the store did not serve the driver of `epoch_number` either while its predecessor's
    /// release was due. That [`RELEASE_PERIOD`] then starts now.
    pub async fn write_outage_marker(&self, query_id: QueryId, epoch_number: u32) -> Result<()> {
        self.store.put(&keys::format_outage_marker(query_id, epoch_number), Bytes::new()).await
    }

    /// Records that the query is the cause if `node_id` dies before it deletes the marker.
    pub async fn write_crash_marker(&self, query_id: QueryId, node_id: NodeId) -> Result<()> {
        self.store.put(&keys::format_crash_marker(query_id, node_id), Bytes::new()).await
    }

    /// Undoes [`Self::write_crash_marker`].
    pub async fn delete_crash_marker(&self, query_id: QueryId, node_id: NodeId) -> Result<()> {
        self.store.delete(&[keys::format_crash_marker(query_id, node_id)]).await
    }

    /// Returns the latest checkpoint that the lookup saw, if it is still there and intact.
    pub async fn read_checkpoint<T: DeserializeOwned>(
        &self,
        query: &RunningQuery,
    ) -> Result<Option<T>> {
        let Some(key) = &query.latest_checkpoint_key else { return Ok(None) };
        let Some(record) = self.store.get(key, 0).await? else { return Ok(None) };
        // A checkpoint only saves work, so the query restarts without a corrupt one.
        Ok(decode_record::<StoreTime>(key, &record)
            .and_then(|(_, body)| decode_body(key, &body))
            .ok())
    }

    /// Returns the time since the latest checkpoint was sent. The store may have applied it seconds
    /// after its driver's death.
    pub async fn measure_checkpoint_age(&self, query: &RunningQuery) -> Option<Duration> {
        let key = keys::format_checkpoint(query.header.query_id, query.epoch.number);
        let (sent_at, _) = decode_record(&key, &self.store.get(&key, 0).await.ok()??).ok()?;
        Some(self.measure_elapsed(sent_at).min(query.driver_silence + MAX_WRITE_DELAY))
    }

    /// Writes a checkpoint. Returns whether the query may have ended: it has an outcome, such as a
    /// cancellation, or no accept record.
    pub async fn write_checkpoint(
        &self,
        query_id: QueryId,
        epoch_number: u32,
        checkpoint: &impl Serialize,
    ) -> Result<bool> {
        count_write("checkpoint");
        let key = keys::format_checkpoint(query_id, epoch_number);
        let record = encode_record(&self.get_store_time(), &encode_body(checkpoint));
        let (accept_key, manifest_key) =
            (keys::format_accept(query_id), keys::format_manifest(query_id));
        let ((), (), accepted_at, committed_at) = try_join!(
            self.store.put(&key, record),
            self.write_heartbeat(query_id),
            self.store.get_modification_time(&accept_key),
            self.store.get_modification_time(&manifest_key)
        )?;
        Ok(accepted_at.is_none() || committed_at.is_some())
    }

    /// Proposes an outcome, and returns the one that was committed: the first proposal wins.
    ///
    /// After an error the outcome is unknown, and nothing of it may reach a client.
    pub async fn commit(&self, manifest: Manifest) -> Result<Arc<Manifest>> {
        count_write("manifest");
        let manifest = self.resolve_write(manifest).await?;
        let query_id = manifest.header.query_id;
        let winner = self.observe_commit(self.write_manifest(manifest)).await?;
        let age = self.get_store_time().measure_since(winner.header.accepted_at);
        if age >= MIN_CHECKED_COMMIT_AGE && !self.is_commit_valid(&winner.header).await? {
            return Err(report_expired_query(&winner.header));
        }
        if winner.header.accepted_by != self.node_id
            || !matches!(winner.outcome, Outcome::Succeeded(_))
        {
            // A crashed node may have left files, which would take their budget until they expire.
            self.written_files.lock().entry(query_id).or_default().may_have_orphans = true;
        }
        Ok(Arc::new(winner))
    }

    /// Commits in one write the queries of one [`crate::create_shared_ids`], in its order. They must
    /// have no accept record. Any node may repeat the call, but with the same manifests only.
    pub async fn commit_shared(&self, manifests: &[Arc<Manifest>]) -> Result<()> {
        let query_ids = || manifests.iter().map(|manifest| manifest.header.query_id);
        let key_id = (query_ids().next().and_then(find_shared_id))
            .filter(|&key_id| query_ids().eq(list_manifest_ids(key_id)))
            .ok_or_else(|| Error::internal("the IDs of manifests do not share one key"))?;
        count_write("shared_manifest");
        let records: Vec<_> = manifests.iter().map(|it| it.encode()).collect();
        let sizes: Vec<_> = records.iter().map(Bytes::len).collect();
        let key = keys::format_manifest(key_id);
        let write = self.store.create(&key, encode_record(&sizes, &records.concat()));
        let other = self.observe_commit(write).await?;
        other.map_or(Ok(()), |_| Err(report_corruption(&key, "another writer has created it")))
    }

    /// Runs `write`, and keeps its error for [`Self::take_commit_error`].
    async fn observe_commit<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        let commit_count = self.commit_count.load(Ordering::Relaxed);
        let value = write.await.inspect_err(|error| {
            if !self.store.is_full() && self.commit_count.load(Ordering::Relaxed) == commit_count {
                *self.commit_error.lock() = Some(error.clone());
            }
        })?;
        self.commit_count.fetch_add(1, Ordering::Relaxed);
        Ok(value)
    }

    /// Returns the latest error of a manifest's write since the last call, unless the store was full
    /// or another commit succeeded meanwhile, as when the store throttles only some prefixes.
    pub fn take_commit_error(&self) -> Option<Error> {
        self.commit_error.lock().take()
    }

    /// After a long pause, a commit may have replaced a collected manifest. After a suspend, only
    /// the missing accept record shows that.
    async fn is_commit_valid(&self, header: &QueryHeader) -> Result<bool> {
        let key = keys::format_manifest(header.query_id);
        let committed_at = self.store.get_modification_time(&key).await?;
        let Some(committed_at) = committed_at else { return Ok(false) };
        if header.is_commit_late(committed_at) {
            let accept_key = keys::format_accept(header.query_id);
            if self.store.get_modification_time(&accept_key).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(!self.is_expired(header, Some(committed_at)).await?)
    }

    /// Deletes the accept record, epochs and checkpoints of a query that has a manifest.
    ///
    /// With `has_progress` false it saves a listing; retention deletes what that overlooks.
    pub async fn clean_up(&self, query_id: QueryId, has_progress: bool) -> Result<()> {
        let mut garbage = vec![keys::format_accept(query_id)];
        garbage.extend(self.list_heartbeat_keys(query_id));
        if !has_progress {
            return self.store.delete(&garbage).await;
        }
        let directory = keys::format_progress_directory(query_id);
        garbage.extend(self.store.list(&directory).await?.into_iter().map(|entry| entry.key));
        self.store.delete(&garbage).await?;
        self.store.remove_directory(&directory).await;
        Ok(())
    }

    /// Returns the URL at which the query's manifest is, or will be, stored.
    pub fn get_manifest_url(&self, query_id: QueryId) -> String {
        self.store.get_url(&keys::format_manifest(query_id))
    }

    /// Returns the manifest, even if it has expired, with its modification time.
    pub async fn read_manifest(&self, query_id: QueryId) -> Result<Option<(Manifest, StoreTime)>> {
        self.read_manifest_at(&keys::format_manifest(query_id), query_id).await
    }

    pub(crate) async fn read_manifest_at(
        &self,
        key: &str,
        query_id: QueryId,
    ) -> Result<Option<(Manifest, StoreTime)>> {
        let Some(object) = self.store.get_manifest_object(key).await? else { return Ok(None) };
        self.result_fences.lock().remove(&query_id);
        let mut record = object.bytes;
        if let Some(key_id) = find_shared_id(query_id)
            // An ID of format 1 may seem to be shared, and has a plain manifest.
            && let Ok((sizes, body)) = decode_record::<Vec<u32>>(key, &record)
        {
            let index = list_manifest_ids(key_id).take_while(|&id| id != query_id).count();
            let Some(&size) = sizes.get(index) else { return Ok(None) };
            let start: usize = sizes[..index].iter().map(|&size| size as usize).sum();
            record = body.slice_ref(body.get(start..start + size as usize).unwrap_or_default());
        }
        Ok(Some((decode_manifest(key, &record)?, object.modified_at)))
    }

    async fn classify_manifest(
        &self,
        (manifest, committed_at): (Manifest, StoreTime),
    ) -> Result<Lookup> {
        if self.is_expired(&manifest.header, Some(committed_at)).await? {
            return match self.discard_expired_query(manifest.header.query_id).await {
                // A lookup needs no permission to delete.
                Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(Lookup::Unknown),
                lookup => lookup,
            };
        }
        Ok(Lookup::Finished(Arc::new(manifest)))
    }

    /// An accept record that a long-paused node wrote looks new to garbage collection, so it is
    /// deleted here. Otherwise every sweep would find it for another retention period.
    async fn discard_expired_query(&self, query_id: QueryId) -> Result<Lookup> {
        self.clean_up(query_id, false).await.map(|()| Lookup::Unknown)
    }
}

/// Returns the error that a client gets for [`Lookup::Unknown`].
pub fn report_unknown_query(query_id: QueryId) -> Error {
    let message = format!("query {query_id} was never accepted, or its retention period has ended");
    Error::new(ErrorKind::UnknownQuery, message)
}

/// A write may have committed although its query has expired.
fn report_expired_query(header: &QueryHeader) -> Error {
    let Some(write) = &header.write else { return report_unknown_query(header.query_id) };
    let message = format!(
        "it is unknown whether the write has committed, so check before you repeat it. Its query {} has expired. Its snapshot would have the ID {}",
        header.query_id, write.plan_id
    );
    Error::new(ErrorKind::UnknownOutcome, message)
}

impl QueryHeader {
    /// A build without writes would cancel one that is committing.
    fn list_required_features(&self) -> Vec<String> {
        Vec::from_iter(
            self.write
                .as_ref()
                .map(|_| WRITES_FEATURE.to_owned())
                .into_iter()
                .chain(self.find_read_feature()),
        )
    }

    /// Returns the feature that a build needs in order to check a reader's grants.
    fn find_read_feature(&self) -> Option<String> {
        let has_named_table = self.tables.iter().any(|it| split_namespace(&it.0).0.is_some());
        (has_named_table || self.listing_grants.has_named_catalog())
            .then(|| CATALOGS_FEATURE.to_owned())
    }

    /// Returns the header as a record, for another node.
    pub fn encode(&self) -> Bytes {
        encode_record(self, &[])
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(record: &Bytes) -> Result<Self> {
        Ok(decode_record("header", record)?.0)
    }
}

impl Manifest {
    /// Returns the manifest as it is stored.
    pub fn encode(&self) -> Bytes {
        let body = match &self.outcome {
            Outcome::Succeeded(result) => &result.inline[..],
            Outcome::Failed(_) | Outcome::Cancelled(_) => &[],
        };
        match Period::from_id(self.header.query_id) {
            Some(_) => {
                encode_requiring(Vec::from_iter(self.header.find_read_feature()), self, body)
            }
            // The query's driver is of an earlier format, and must learn of a cancellation.
            None => encode_with_version(LEGACY_VERSION, self, body),
        }
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(record: &Bytes) -> Result<Self> {
        decode_manifest("manifest", record)
    }
}

pub(crate) fn decode_manifest(key: &str, record: &Bytes) -> Result<Manifest> {
    let (mut manifest, body) = decode_record::<Manifest>(key, record)?;
    if let Outcome::Succeeded(result) = &mut manifest.outcome {
        result.inline = body;
    }
    Ok(manifest)
}

pub(crate) fn count_write(record: &'static str) {
    metrics::counter!("shoal_ledger_writes_total", "record" => record).increment(1);
}
