//! A warehouse in a temporary directory, and queries over its tables.

use std::path::PathBuf;
use std::sync::Arc;

use arrow::util::display::array_value_to_string;
use datafusion::error::DataFusionError;
use datafusion::prelude::{SessionConfig, SessionContext};
use shoal_catalog::{Catalog, Table, TableVersion};
use shoal_core::{Error, Result};
use shoal_scan::{ScanContext, Split, TableScanExec};
use shoal_storage::Storage;
use tempfile::TempDir;
use tokio::runtime::Handle;

pub(crate) const CACHE_BYTES: u64 = 64 << 20;

pub(crate) struct Warehouse {
    pub directory: TempDir,
    pub catalog: Catalog,
}

impl Warehouse {
    pub(crate) async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let url = format!("file://{}", directory.path().display());
        let catalog = Catalog::open(&url, Storage::new(Handle::current()), CACHE_BYTES).await;
        Self { directory, catalog: catalog.unwrap() }
    }

    /// Returns the directory of the table `db.<name>`.
    pub(crate) fn get_table_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join("db").join(name)
    }

    pub(crate) async fn load_table(&self, name: &str) -> Result<Arc<Table>> {
        self.catalog.load_table("db", name, TableVersion::Current).await
    }

    /// Runs `sql` with the table `db.<name>` registered as `t`.
    pub(crate) async fn run_query(&self, name: &str, sql: &str) -> Result<Vec<String>> {
        run_query(&create_session(self.load_table(name).await?), sql).await
    }
}

/// Creates a session in which `table` is registered as `t`.
pub(crate) fn create_session(table: Arc<Table>) -> SessionContext {
    let scan_context = ScanContext::new(Storage::new(Handle::current()), CACHE_BYTES);
    let config = SessionConfig::new().with_target_partitions(1);
    let session = SessionContext::new_with_config(config.with_extension(Arc::new(scan_context)));
    session.register_table("t", table).unwrap();
    session
}

/// Returns the rows of `sql`, each as its values separated by `|`. NULL is the empty string.
pub(crate) async fn run_query(session: &SessionContext, sql: &str) -> Result<Vec<String>> {
    let batches = session.sql(sql).await.unwrap().collect().await.map_err(extract_error)?;
    let rows = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| {
            let values = batch.columns().iter().map(|it| array_value_to_string(it, row).unwrap());
            values.collect::<Vec<_>>().join("|")
        })
    });
    Ok(rows.collect())
}

/// Returns the splits that `sql` would read. The plan has no scan if its filter is always false.
pub(crate) async fn plan_splits(session: &SessionContext, sql: &str) -> Vec<Split> {
    let mut plan = session.sql(sql).await.unwrap().create_physical_plan().await.unwrap();
    while let Some(&child) = plan.children().first() {
        plan = child.clone();
    }
    plan.downcast_ref::<TableScanExec>().map_or(Vec::new(), |scan| scan.get_splits().to_vec())
}

/// Returns the URL of each split that `sql` would read.
pub(crate) async fn plan_files(session: &SessionContext, sql: &str) -> Vec<String> {
    plan_splits(session, sql).await.iter().map(|split| split.url.to_string()).collect()
}

fn extract_error(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(source) => source.downcast_ref::<Error>().unwrap().clone(),
        _ => panic!("unexpected error: {error}"),
    }
}
