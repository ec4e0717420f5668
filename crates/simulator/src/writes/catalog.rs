//! A catalog in the simulated store, so that its requests are lost, repeated and late like any other.
//!
//! Each version of a name is an object that is created conditionally, and is never deleted.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{Either, select};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shoal_commit::{
    Change, Cleanup, CommitEnvironment, FAILURE_MARKER_NAME, Reply, WritePlan,
    find_next_sequence_number,
};
use shoal_core::{Error, ErrorKind, Result, SnapshotEntry};
use shoal_ledger::{
    Ledger, Outcome, QueryHeader, RecordStore, SavedResult, StoreTime, WriteResolver, WrittenTable,
};

use crate::store::{StoreClient, create_error};
use crate::workload::Row;

pub(super) const CATALOG_DIRECTORY: &str = "catalog";
pub(super) const TABLE_NAMES: [&str; 2] = ["first", "second"];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const REPETITION_PROBABILITY: f64 = 0.2;
const FOREIGN_COMMIT_COUNT: usize = 6;

/// The value of one name.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Version {
    pub(super) number: u32,
    /// As Iceberg's, or null for a free name.
    pub(super) metadata: Value,
    /// Those of `metadata`, once the version is decoded.
    #[serde(skip)]
    snapshots: Vec<SnapshotEntry>,
    /// The write whose request created this version, if it is Shoal's.
    pub(super) author: Option<String>,
    /// The files that it added.
    pub(super) files: Vec<DataFile>,
    /// The file that only its request refers to.
    pub(super) manifest_url: String,
    /// Whether a proxy has repeated its request.
    pub(super) is_repeated: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DataFile {
    pub(super) url: String,
    pub(super) rows: Vec<Row>,
}

impl Version {
    pub(super) fn decode(bytes: &[u8]) -> Self {
        let version: Self = serde_json::from_slice(bytes).expect("a version is JSON");
        let snapshots = version.metadata["snapshots"].as_array().into_iter().flatten();
        let snapshots = snapshots.map(|it| SnapshotEntry {
            id: it["snapshot-id"].as_i64().expect("a snapshot has an ID"),
            parent_id: it["parent-snapshot-id"].as_i64(),
            sequence_number: it["sequence-number"].as_i64(),
            ..SnapshotEntry::default()
        });
        Self { snapshots: snapshots.collect(), ..version }
    }

    pub(super) fn find_uuid(&self) -> Option<&str> {
        self.metadata["table-uuid"].as_str()
    }

    /// Returns the metadata with one more snapshot. Unless it `keeps_history`, that is its only one.
    fn add_snapshot(&self, snapshot_id: u64, files: &[DataFile], keeps_history: bool) -> Value {
        let (mut metadata, number) =
            (self.metadata.clone(), find_next_sequence_number(&self.metadata));
        let mut snapshots = metadata["snapshots"].as_array().cloned().unwrap_or_default();
        let parent_id = snapshots.last().map(|it| it["snapshot-id"].clone());
        snapshots.retain(|_| keeps_history);
        snapshots.push(json!({"snapshot-id": snapshot_id, "parent-snapshot-id": parent_id, "sequence-number": number, "files": Vec::from_iter(files.iter().map(|it| &it.url))}));
        (metadata["snapshots"], metadata["last-sequence-number"]) =
            (snapshots.into(), number.into());
        metadata
    }
}

/// One node's client of the catalog and of the tables' files.
pub(super) struct CatalogClient {
    pub(super) ledger: Arc<Ledger>,
    pub(super) store: Arc<StoreClient>,
    pub(super) random: Mutex<SmallRng>,
    /// The author of each request that any node has sent.
    pub(super) sent_requests: Arc<Mutex<Vec<String>>>,
}

impl CatalogClient {
    /// Commits as another engine does: it appends, expires all earlier snapshots, or replaces the table.
    pub(super) async fn run_foreign_writer(&self) {
        for _ in 0..FOREIGN_COMMIT_COUNT {
            let bits = self.draw_random_bits();
            self.store.sleep(Duration::from_millis(bits % 5000)).await;
            let name = TABLE_NAMES[(bits >> 32) as usize % TABLE_NAMES.len()];
            let Ok(base) = self.load_version(name).await else { continue };
            let metadata = match (bits >> 40) % 8 {
                kind if kind == 0 || base.find_uuid().is_none() => {
                    json!({"table-uuid": bits.to_string()})
                }
                kind => base.add_snapshot(bits >> 1, &[], kind > 2),
            };
            let version = Version { number: base.number + 1, metadata, ..Version::default() };
            self.create_version(name, &version).await;
        }
    }

    pub(super) async fn write_file(&self, url: &str) -> Result<()> {
        self.apply_timeout(self.store.put(url, Default::default())).await
    }

    async fn apply_timeout<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        match select(pin!(request), self.store.sleep(REQUEST_TIMEOUT)).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => Err(create_error("timeout")),
        }
    }

    async fn load_version(&self, name: &str) -> Result<Version> {
        let entries =
            self.apply_timeout(self.store.list(&format!("{CATALOG_DIRECTORY}/{name}"))).await?;
        let Some(entry) = entries.last() else { return Ok(Version::default()) };
        let object = self.apply_timeout(self.store.get(&entry.key)).await?;
        Ok(Version::decode(&object.expect("no version is deleted").bytes))
    }

    async fn create_version(&self, name: &str, version: &Version) -> Reply {
        let key = format!("{CATALOG_DIRECTORY}/{name}/{:05}", version.number);
        let content = serde_json::to_vec(version).expect("a version is JSON").into();
        match self.apply_timeout(self.store.create(&key, content)).await {
            Ok(()) => Reply::Applied,
            Err(error) if error.message == "412" => {
                Reply::Refused(Error::new(ErrorKind::WriteConflict, "another commit came first"))
            }
            Err(error) if self.store.is_out_of_space_error(&error) => Reply::Refused(error),
            Err(error) => Reply::Uncertain(error),
        }
    }
}

#[async_trait]
impl CommitEnvironment for CatalogClient {
    type Object = Version;
    type File = DataFile;
    type Request = Version;

    fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    fn allows_writes(&self) -> bool {
        true
    }

    fn draw_random_bits(&self) -> u64 {
        self.random.lock().random()
    }

    fn describe_object(version: &Version) -> (&str, &Value) {
        (version.find_uuid().unwrap_or_default(), &version.metadata)
    }

    fn list_snapshots(version: &Version) -> &[SnapshotEntry] {
        &version.snapshots
    }

    fn get_file_url(file: &DataFile) -> &str {
        &file.url
    }

    async fn load_object(&self, _namespace: &str, name: &str) -> Result<Option<Version>> {
        Ok(Some(self.load_version(name).await?).filter(|it| it.find_uuid().is_some()))
    }

    /// No simulated write renames.
    async fn find_object(&self, _namespace: &str, _uuid: &str) -> Result<Option<Version>> {
        Ok(None)
    }

    async fn has_namespace(&self, _namespace: &str) -> Result<bool> {
        unreachable!("no simulated write changes a namespace")
    }

    async fn has_objects(&self, _namespace: &str) -> Result<bool> {
        unreachable!("no simulated write changes a namespace")
    }

    async fn announce_commit(&self, _: &WritePlan, _: Option<&Self::Object>) -> Result<()> {
        Ok(())
    }

    async fn prepare_request(
        &self,
        plan: &WritePlan,
        files: &[DataFile],
        base: Option<Version>,
    ) -> Result<Version> {
        let (number, metadata) = match (&plan.change, base) {
            (Change::UpdateTable { .. }, Some(base)) => {
                (base.number, base.add_snapshot(plan.id, files, true))
            }
            (Change::Drop { .. }, Some(base)) => (base.number, Value::Null),
            (Change::CreateTable { staged, .. }, None) => {
                match self.load_version(&plan.name).await? {
                    base if base.find_uuid().is_none() => {
                        let table = Version { metadata: staged.clone(), ..Version::default() };
                        (base.number, table.add_snapshot(plan.id, files, true))
                    }
                    _ => return Err(Error::new(ErrorKind::DuplicateTable, "the name is taken")),
                }
            }
            _ => unreachable!("the protocol has observed the base of this change"),
        };
        let (author, files) = (Some(plan.command.clone()), files.to_vec());
        let manifest_url = format!("manifests/{}", self.draw_random_bits());
        self.write_file(&manifest_url).await?;
        let is_repeated = matches!(plan.change, Change::UpdateTable { .. })
            && self.random.lock().random_bool(REPETITION_PROBABILITY);
        Ok(Version {
            number: number + 1,
            metadata,
            author,
            files,
            manifest_url,
            is_repeated,
            ..Version::default()
        })
    }

    async fn send_request(&self, plan: &WritePlan, version: &Version) -> Reply {
        self.sent_requests.lock().push(plan.command.clone());
        match self.create_version(&plan.name, version).await {
            Reply::Applied if version.is_repeated => self.create_version(&plan.name, version).await,
            reply => reply,
        }
    }

    async fn discard_request(&self, version: Version) {
        _ = self.apply_timeout(self.store.delete(&[version.manifest_url])).await;
    }

    async fn list_files(&self, _table: &WrittenTable, directory_url: &str) -> Result<Vec<String>> {
        let entries = self.apply_timeout(self.store.list(directory_url)).await?;
        Ok(entries.iter().filter_map(|it| it.key.rsplit('/').next().map(String::from)).collect())
    }

    async fn has_manifests(
        &self,
        table: &WrittenTable,
        _plan_id: u64,
        _since: StoreTime,
    ) -> Result<bool> {
        Ok(self.load_version(&table.name).await?.find_uuid() == Some(&table.uuid))
    }

    async fn has_manifest_list(&self, table: &WrittenTable, snapshot_id: u64) -> Result<bool> {
        self.has_manifests(table, snapshot_id, StoreTime::default()).await
    }

    async fn list_added_files(
        &self,
        _table: &WrittenTable,
        version: &Version,
        snapshot_id: u64,
    ) -> Result<BTreeSet<String>> {
        let mut snapshots = version.metadata["snapshots"].as_array().into_iter().flatten();
        let snapshot = snapshots
            .find(|it| it["snapshot-id"] == snapshot_id)
            .expect("the table has the snapshot");
        Ok(BTreeSet::deserialize(&snapshot["files"]).expect("a snapshot lists its files"))
    }

    async fn write_failure_marker(&self, _table: &WrittenTable, directory_url: &str) -> Result<()> {
        self.write_file(&format!("{directory_url}/{FAILURE_MARKER_NAME}")).await
    }

    async fn run_cleanup(&self, cleanup: Cleanup) {
        _ = cleanup.delete_files(self).await;
    }

    async fn delete_files(
        &self,
        _table: &WrittenTable,
        directory_url: &str,
        names: Vec<String>,
    ) -> Result<()> {
        let keys = Vec::from_iter(names.iter().map(|name| format!("{directory_url}/{name}")));
        self.apply_timeout(self.store.delete(&keys)).await
    }
}

#[async_trait]
impl WriteResolver for CatalogClient {
    async fn resolve_failure(&self, header: &QueryHeader, failure: Outcome) -> Result<Outcome> {
        Ok(match shoal_commit::end_write(self, header).await? {
            None => failure,
            Some(Ok(write)) => {
                let rows = list_rows(&write.files);
                let inline = postcard::to_stdvec(&rows).expect("rows have a known length").into();
                Outcome::Succeeded(SavedResult {
                    row_count: rows.len() as u64,
                    files: Vec::new(),
                    inline,
                })
            }
            Some(Err(error)) => Outcome::Failed(error),
        })
    }

    async fn delete_unused_files(&self, header: &QueryHeader) -> Result<()> {
        shoal_commit::delete_unused_files(self, header).await
    }
}

pub(super) fn list_rows(files: &[DataFile]) -> Vec<Row> {
    files.iter().flat_map(|it| it.rows.clone()).collect()
}
