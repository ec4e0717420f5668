//! Writes to a catalog. A write is a query whose last stages write files and commit them.
//!
//! - `planning` turns a statement into a plan, which the query's graph carries. `view_versions` has a view's.
//!   `staged_targets` keeps that of a transaction on the table that its first statement found.
//! - `data_files` divides rows by their `partitions` and writes them with `statistics`, as `written_files`.
//!   `partition_order` sorts the rows of many partitions first.
//!   `row_changes` has the rows that a statement removes, and `conflicts` checks that it still may.
//! - [`shoal_commit`] commits the winning attempts' files exactly once. `staged_files` collects them.
//!   `changes` gives it each request to the catalog, and `snapshots` and `manifests` the content.
//!   `removed_files` lists what a replacement removes, and `containers` rewrites other engines' Avro files.
//!   `drops` and `unguarded_drops` serve the catalogs that drop by name alone, and `object_search` finds a renamed object.
//!   `mounts` and `partition_specs` check that readers will find its files and can bind its specs.
//! - `temporary` has the tables whose rows are in the ledger instead.
//! - `operators` connects them to the executor, and `schemas` converts types.

mod changes;
mod columns;
mod conflicts;
mod containers;
mod data_files;
mod drops;
mod manifests;
mod mounts;
mod object_search;
mod operators;
mod partition_order;
mod partition_specs;
mod partitions;
mod planning;
mod removed_files;
mod row_changes;
mod schemas;
mod snapshots;
mod staged_files;
mod staged_targets;
mod statistics;
mod temporary;
mod unguarded_drops;
mod view_versions;
mod written_files;

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use chrono::Utc;
use shoal_catalog::{Catalog, Committer};
use shoal_commit::{Change, KeyRecord, WritePlan};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{Ledger, WriteResolver, WrittenTable};
use shoal_storage::Storage;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use operators::create_result_schema;
pub use planning::{PreparedWrite, SourceColumns};
pub use temporary::{
    BatchedRows, BatchedTable, ChangeShape, InsertionShape, RowSource, SavedRows, SavedTable,
    apply_temporary_write, define_columns, limit_inline_rows, remove_computed_scales,
};

/// How far a correct clock can be ahead of the estimate of the store's, which counts whole seconds.
const CLOCK_OFFSET_RANGE_MS: RangeInclusive<i64> = -1000..=2000;

/// One node's part in all writes.
pub struct Writer {
    /// For the tasks that it spawns.
    handle: Weak<Self>,
    catalog: Arc<Catalog>,
    committer: Arc<dyn Committer>,
    ledger: Arc<Ledger>,
    storage: Storage,
    /// Signing a data file takes tens of milliseconds, which must delay no client.
    upload_runtime: Handle,
    /// Without it, this node only learns and records the outcomes of writes.
    allows_writes: bool,
    /// Each commit at this node holds a receiver.
    running_commits: watch::Sender<()>,
}

/// Returns the Unix time for metadata: the node's, which is more precise, if the store's confirms it.
pub fn get_metadata_time_ms(ledger: &Ledger) -> i64 {
    let store_ms = (ledger.get_store_time().0 / 1000) as i64;
    let node_ms = Utc::now().timestamp_millis();
    if CLOCK_OFFSET_RANGE_MS.contains(&(node_ms - store_ms)) { node_ms } else { store_ms }
}

impl Writer {
    /// Creates the writer, and lets `ledger` end writes through it.
    pub fn new(
        catalog: Arc<Catalog>,
        ledger: Arc<Ledger>,
        storage: Storage,
        upload_runtime: Handle,
        allows_writes: bool,
    ) -> Arc<Self> {
        let writer = Arc::new_cyclic(|handle| Self {
            handle: handle.clone(),
            committer: catalog.create_committer(),
            catalog,
            ledger,
            storage,
            upload_runtime,
            allows_writes,
            running_commits: watch::Sender::new(()),
        });
        writer
            .ledger
            .set_write_resolver(Arc::downgrade(&(writer.clone() as Arc<dyn WriteResolver>)));
        writer
    }

    /// Completes once this node runs no commit. An exit could leave a request unanswered, or a lock.
    pub async fn wait_for_commits(&self) {
        self.running_commits.closed().await;
    }

    /// Returns the record by which a write that is planned now finds its earlier commit.
    pub fn create_key_record(&self, key: QueryId, sql: &str, parameters: &[String]) -> KeyRecord {
        let now = self.ledger.get_store_time();
        KeyRecord::new(key, sql, parameters, (now, now))
    }

    fn get_timestamp_ms(&self) -> i64 {
        get_metadata_time_ms(&self.ledger)
    }

    /// Returns the access to the files of `plan`. A catalog vends credentials only for a table that exists.
    async fn authorize_write(&self, plan: &WritePlan) -> Result<Storage> {
        let (Change::UpdateTable { .. }, Some(layout)) = (&plan.change, &plan.layout) else {
            return Ok(self.storage.clone());
        };
        self.authorize_table(&plan.namespace, &plan.name, &layout.metadata_url).await
    }

    async fn authorize_files(&self, table: &WrittenTable) -> Result<Storage> {
        match table.is_new {
            true => Ok(self.storage.clone()),
            false => self.authorize_table(&table.namespace, &table.name, &table.metadata_url).await,
        }
    }

    async fn authorize_table(
        &self,
        namespace: &str,
        name: &str,
        metadata_url: &str,
    ) -> Result<Storage> {
        let table_name = format!("{namespace}.{name}");
        self.storage.authorize_table(&table_name, &format!("{metadata_url}/")).await?;
        Ok(self.storage.for_table(Some(table_name.into())))
    }
}

fn create_unsupported_error(feature: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Unsupported, format!("writing {feature} is not supported"))
}

fn report_encoding_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("cannot encode or decode a part of a write: {error}"))
}

/// Runs `work` outside the asynchronous workers, which also serve clients.
async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(report_encoding_error)?
}

/// Returns the elements of a JSON array, and none of any other value.
fn list_items(list: &serde_json::Value) -> &[serde_json::Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}
