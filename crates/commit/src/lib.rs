//! Commits a write to its catalog exactly once. It performs no I/O but through the ledger and a
//! [`CommitEnvironment`], so the simulator runs the same code as a node.
//!
//! - `plan` says what a write does.
//! - `protocol` has the steps that the nodes agree on.
//! - `observation` decides what the catalog shows of a write and of its requests.
//! - `authority` decides whether a node may change the lake.
//! - `keys` recognises a write that has committed although the ledger lacks it.
//! - `steps` reads and extends the steps, and `unused_files` deletes the files that no snapshot has.

mod authority;
mod keys;
mod observation;
mod plan;
mod protocol;
mod steps;
mod unused_files;

use std::collections::BTreeSet;

use async_trait::async_trait;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use shoal_core::{Error, Result, SnapshotEntry};
use shoal_ledger::{Ledger, StoreTime, WrittenTable};

pub use authority::FAILURE_MARKER_NAME;
pub use keys::KeyRecord;
pub use observation::{WRITE_ID_KEY, find_next_sequence_number};
pub use plan::{Change, FileLayout, RowChanges, RowClause, StagedFiles, WritePlan};
pub use protocol::{CommittedWrite, abort_write, commit_files, delete_unused_files, end_write};
pub use unused_files::Cleanup;

/// What a node knows after it has sent a request to the catalog.
#[derive(Debug)]
pub enum Reply {
    /// It has applied.
    Applied,
    /// It has failed before the catalog got it.
    NotSent(Error),
    /// The catalog has refused it. A proxy may have repeated it, so it may have applied before.
    /// [`shoal_core::ErrorKind::WriteConflict`] means an outdated base.
    Refused(Error),
    /// It may have applied, or may still.
    Uncertain(Error),
}

/// One node's access to the ledger, the catalog and the tables' files.
#[async_trait]
pub trait CommitEnvironment: Send + Sync {
    /// One version of a table or a view.
    type Object: Clone + Send + Sync;
    /// A file that an attempt has written.
    type File: Serialize + DeserializeOwned + Send + Sync;
    /// A request to the catalog that has not been sent.
    type Request: Send + Sync;

    /// Returns the ledger, which also has the clock.
    fn get_ledger(&self) -> &Ledger;

    /// Returns whether this node may change catalogs and the tables' files.
    fn allows_writes(&self) -> bool;

    /// Returns random bits.
    fn draw_random_bits(&self) -> u64;

    /// Returns the UUID and Iceberg's metadata of `object`, which may lack its history.
    fn describe_object(object: &Self::Object) -> (&str, &Value);

    /// Returns all snapshots of `object`.
    fn list_snapshots(object: &Self::Object) -> &[SnapshotEntry];

    /// Returns where `file` is.
    fn get_file_url(file: &Self::File) -> &str;

    /// Returns a version that was current at some moment during this call.
    async fn load_object(&self, namespace: &str, name: &str) -> Result<Option<Self::Object>>;

    /// Fails if another writer can still overwrite the version `object`. If `can_write`, it first makes that
    /// writer fail, so that the next version that is loaded is final.
    async fn check_finality(
        &self,
        _plan: &WritePlan,
        _object: &Self::Object,
        _can_write: bool,
    ) -> Result<()> {
        Ok(())
    }

    /// Returns the object with `uuid`, under any name in the catalog of `namespace`.
    async fn find_object(&self, namespace: &str, uuid: &str) -> Result<Option<Self::Object>>;

    /// Like [`Self::find_object`], for the new table with the metadata `staged`, whose name `holder` has.
    async fn find_created_table(
        &self,
        namespace: &str,
        staged: &Value,
        _holder: &Self::Object,
    ) -> Result<Option<Self::Object>> {
        self.find_object(namespace, staged["table-uuid"].as_str().unwrap_or_default()).await
    }

    /// Returns whether `namespace` exists.
    async fn has_namespace(&self, namespace: &str) -> Result<bool>;

    /// Returns whether `namespace` has a table or a view.
    async fn has_objects(&self, namespace: &str) -> Result<bool>;

    /// Tells other engines that `plan` has applied. `table` is the one that it has updated, since then.
    async fn announce_commit(&self, plan: &WritePlan, table: Option<&Self::Object>) -> Result<()>;

    /// Releases the locks that a lost node took in the catalog for `plan`, which has ended.
    async fn release_locks(&self, _plan: &WritePlan) -> Result<()> {
        Ok(())
    }

    /// Returns the request that applies `plan` with `files`, only if the object is still `base`.
    async fn prepare_request(
        &self,
        plan: &WritePlan,
        files: &[Self::File],
        base: Option<Self::Object>,
    ) -> Result<Self::Request>;

    /// Sends `request`, at most once.
    async fn send_request(&self, plan: &WritePlan, request: &Self::Request) -> Reply;

    /// Completes or undoes a request of `plan` that the catalog could not make conditional. Any node
    /// may repeat the call. Returns the request's outcome if this call has decided it. With `is_late`, no call follows.
    async fn settle_request(
        &self,
        _plan: &WritePlan,
        _is_late: bool,
    ) -> Result<Option<Result<()>>> {
        Ok(None)
    }

    /// Deletes what only `request` refers to. It was not sent, or the table shows that it cannot apply.
    async fn discard_request(&self, request: Self::Request);

    /// Returns the names of the data files in `directory_url`, and [`FAILURE_MARKER_NAME`] if it is there.
    async fn list_files(&self, table: &WrittenTable, directory_url: &str) -> Result<Vec<String>>;

    /// Returns whether the metadata directory of `table` has any manifest that was written after `since`,
    /// other than those of the [`StagedFiles`] of the write `plan_id`.
    async fn has_manifests(
        &self,
        table: &WrittenTable,
        plan_id: u64,
        since: StoreTime,
    ) -> Result<bool>;

    /// Returns whether the metadata directory of `table` has a manifest list of the snapshot `snapshot_id`.
    async fn has_manifest_list(&self, table: &WrittenTable, snapshot_id: u64) -> Result<bool>;

    /// Returns the URLs of the files and manifests that the snapshot `snapshot_id` of `object` has added.
    async fn list_added_files(
        &self,
        table: &WrittenTable,
        object: &Self::Object,
        snapshot_id: u64,
    ) -> Result<BTreeSet<String>>;

    /// Creates [`FAILURE_MARKER_NAME`] in `directory_url`.
    async fn write_failure_marker(&self, table: &WrittenTable, directory_url: &str) -> Result<()>;

    /// Runs `cleanup`. It may return earlier, so that the write's outcome does not wait.
    async fn run_cleanup(&self, cleanup: Cleanup);

    /// Deletes the manifests that the attempts of the write `plan_id` have staged, except `used_urls`.
    async fn delete_staged_manifests(
        &self,
        _table: &WrittenTable,
        _plan_id: u64,
        _used_urls: &BTreeSet<String>,
    ) -> Result<()> {
        Ok(())
    }

    /// Deletes the files in `directory_url` that have `names`. It may return before they are deleted.
    async fn delete_files(
        &self,
        table: &WrittenTable,
        directory_url: &str,
        names: Vec<String>,
    ) -> Result<()>;
}
