//! A warehouse in a temporary directory, and queries over its tables.

use std::path::PathBuf;
use std::sync::Arc;

use arrow::util::display::array_value_to_string;
use datafusion::error::DataFusionError;
use datafusion::prelude::{SessionConfig, SessionContext};
use object_store::ObjectStoreExt;
use shoal_catalog::{Catalog, Table};
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::{ScanContext, Split, TableScanExec};
use shoal_storage::Storage;
use shoal_store::{Profile, StoreOptions, StoreServer};
use tempfile::TempDir;
use tokio::runtime::Handle;

pub(crate) const CACHE_BYTES: u64 = 64 << 20;

pub(crate) struct Warehouse {
    pub directory: TempDir,
    pub catalog: Catalog,
    storage: Storage,
    pub server: Option<StoreServer>,
}

impl Warehouse {
    pub(crate) async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let url = format!("file://{}", directory.path().display());
        Self::open(directory, &url, Storage::new(Handle::current()), None).await
    }

    /// Creates a warehouse that is read through the S3 stand-in, at [`Self::convert_to_s3_url`].
    pub(crate) async fn with_s3() -> Self {
        let directory = tempfile::Builder::new().prefix("lake").tempdir().unwrap();
        let root = directory.path().join("store");
        std::fs::create_dir_all(root.join("lake")).unwrap();
        let server = StoreServer::start(StoreOptions::new(root, Profile::INSTANT)).unwrap();
        let storage = Storage::with_s3_endpoint(Handle::current(), &server.get_endpoint_url());
        Self::open(directory, "s3://lake", storage, Some(server)).await
    }

    async fn open(
        directory: TempDir,
        url: &str,
        storage: Storage,
        server: Option<StoreServer>,
    ) -> Self {
        let catalog = Catalog::open(url, storage.clone(), CACHE_BYTES).await.unwrap();
        Self { directory, catalog, storage, server }
    }

    /// Returns the URL that [`Self::upload_table`] gives the file at `path`.
    pub(crate) fn convert_to_s3_url(&self, path: &str) -> String {
        path.replace(self.directory.path().to_str().unwrap(), "s3://lake")
    }

    /// Uploads the changed files of the table `db.<name>` to the stand-in.
    pub(crate) async fn upload_table(&self, name: &str) {
        let directory = self.get_table_directory(name);
        for object in self.storage.list(directory.to_str().unwrap()).await.unwrap() {
            let path = format!("/{}", object.location);
            let (store, key) = self.storage.resolve(&self.convert_to_s3_url(&path)).unwrap();
            // The stand-in gives each write a new entity tag.
            let contents = std::fs::read(&path).unwrap();
            let stored = self.storage.read_optional(&self.convert_to_s3_url(&path)).await.unwrap();
            if stored.is_none_or(|stored| stored != contents) {
                store.put(&key, contents.into()).await.unwrap();
            }
        }
    }

    /// Creates a session on this warehouse's storage in which `db.<name>` is pinned as `t`.
    pub(crate) async fn pin_table(&self, name: &str) -> Result<SessionContext> {
        Ok(create_session_on(self.storage.clone(), self.load_table(name).await?))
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
        run_query(&self.pin_table(name).await?, sql).await
    }
}

/// Creates a session in which `table` is registered as `t`.
pub(crate) fn create_session(table: Arc<Table>) -> SessionContext {
    create_session_on(Storage::new(Handle::current()), table)
}

fn create_session_on(storage: Storage, table: Arc<Table>) -> SessionContext {
    let scan_context = ScanContext::new(storage, CACHE_BYTES);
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

/// Asserts that `outcome` is an error of `kind` whose message contains `text`.
#[track_caller]
pub(crate) fn assert_error(outcome: Result<Vec<String>>, kind: ErrorKind, text: &str) {
    let error = outcome.unwrap_err();
    assert!(error.kind == kind && error.message.contains(text), "{:?}: {error}", error.kind);
}

fn extract_error(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(source) => source.downcast_ref::<Error>().unwrap().clone(),
        _ => panic!("unexpected error: {error}"),
    }
}
