//! Changes a catalog. Each change is one atomic request, which is sent once: only the caller can know
//! whether repeating it is safe.

mod abort_markers;
mod documents;
mod hadoop;
mod history;
mod metadata_cleanup;
mod metadata_files;
mod pending_renames;
mod pointers;
mod router;
mod version_hint;

use std::sync::Arc;

use async_trait::async_trait;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result, SnapshotEntry};

use self::abort_markers::AbortMarker;
pub(crate) use self::documents::find_current_schema;
pub use self::documents::{find_equal_item, find_item, is_shadowed_partition_field};
pub(crate) use self::hadoop::HadoopCommitter;
use self::metadata_files::History;
pub(crate) use self::metadata_files::MetadataFiles;
pub(crate) use self::pointers::{Pointer, PointerCommitter, PointerStore};
pub(crate) use self::router::{CommitRouter, report_missing_catalog};
use crate::ObjectKind;

/// The current version of an Iceberg table or view, read without any cache.
#[derive(Clone, Debug)]
pub struct StoredObject {
    /// Whether it is a table or a view.
    pub kind: ObjectKind,
    /// Its metadata file. Of the history, that has only the current snapshot.
    pub metadata: Arc<Value>,
    history: Arc<History>,
    /// The temporary files of other writers' commits that may still overwrite this version or the next,
    /// and the markers of such files.
    pub pending_urls: Vec<String>,
    pub(crate) abort_markers: Vec<AbortMarker>,
    pub(crate) url: String,
    /// What the catalog needs in order to replace exactly this version.
    pub(crate) token: Value,
}

impl StoredObject {
    fn new(kind: ObjectKind, metadata: Arc<Value>, url: String) -> Self {
        let (history, pending_urls, abort_markers, token) = Default::default();
        Self { kind, metadata, history, pending_urls, abort_markers, url, token }
    }

    /// Returns all snapshots of a table.
    pub fn list_snapshots(&self) -> &[SnapshotEntry] {
        &self.history.snapshots
    }

    /// Returns the column rules of a table's current snapshot.
    pub fn get_column_rules(&self) -> Option<&str> {
        self.history.column_rules.as_deref()
    }

    /// Returns the URLs of its logged metadata files and of its current one, which is last.
    pub fn list_metadata_urls(&self) -> impl Iterator<Item = &str> {
        metadata_cleanup::list_logged_urls(&self.metadata).chain([&*self.url])
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.history.size_bytes
    }

    /// Returns what tells it from another object of the same name.
    pub fn get_uuid(&self) -> &str {
        let key = if self.kind == ObjectKind::View { "view-uuid" } else { "table-uuid" };
        self.metadata[key].as_str().unwrap_or_default()
    }
}

/// A change of one name. Each of `updates` is in the form of the REST catalog's protocol.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are the same in each variant")]
pub enum CatalogChange<'a> {
    /// Creates the table that [`Committer::stage_table`] returned, or in a REST catalog an empty one from its draft.
    CreateTable { staged: &'a Value, updates: Vec<Value> },
    /// Applies only if the main branch, the schema and the partitioning are those of `base`.
    UpdateTable { base: &'a StoredObject, updates: Vec<Value> },
    /// Creates a view, or adds a version to `base`.
    PutView { base: Option<&'a StoredObject>, schema: &'a Value, version: &'a Value },
    /// Removes the name. With `may_purge`, a catalog that refuses to keep the files deletes them.
    Drop { base: &'a StoredObject, may_purge: bool },
    /// Gives the object a name that is free. `write_id` is that of [`Committer::release_locks`].
    Rename { base: &'a StoredObject, namespace: &'a str, name: &'a str, write_id: u64 },
    /// The object's name is ignored.
    CreateNamespace,
    /// Applies only to an empty namespace. The object's name is ignored.
    DropNamespace,
}

/// Why a change is not known to have applied.
#[derive(Debug)]
pub enum CommitError {
    /// It has failed before the catalog got it.
    NotSent(Error),
    /// The catalog has refused it. A proxy may have repeated it, so it may have applied before.
    /// [`ErrorKind::WriteConflict`] means that its base is outdated.
    Refused(Error),
    /// It may have applied, or may still.
    Uncertain(Error),
}

/// For an error before the request is sent.
impl From<Error> for CommitError {
    fn from(error: Error) -> Self {
        Self::NotSent(error)
    }
}

impl CommitError {
    /// For the error of the request itself.
    pub(crate) fn from_reply(error: Error) -> Self {
        if error.kind.is_transient() { Self::Uncertain(error) } else { Self::Refused(error) }
    }

    pub(crate) fn create_conflict() -> Self {
        Self::Refused(report_outdated_base())
    }

    /// Returns the error, whatever it means for the change.
    pub fn into_error(self) -> Error {
        let (Self::NotSent(error) | Self::Refused(error) | Self::Uncertain(error)) = self;
        error
    }
}

pub(crate) fn report_outdated_base() -> Error {
    Error::new(ErrorKind::WriteConflict, "another commit came first")
}

/// The outcome of [`Committer::apply_change`].
pub type CommitResult = std::result::Result<(), CommitError>;

/// The writing side of a catalog. Names satisfy [`crate::is_valid_name`].
#[async_trait]
pub trait Committer: Send + Sync {
    /// Returns a version that was current at some moment during this call.
    async fn load_object(&self, namespace: &str, name: &str) -> Result<Option<StoredObject>> {
        self.load_object_below(namespace, name, "").await
    }

    /// Like [`Self::load_object`], but may skip an object whose metadata file is not below `location`.
    async fn load_object_below(
        &self,
        namespace: &str,
        name: &str,
        location: &str,
    ) -> Result<Option<StoredObject>>;

    /// Returns whether the lake shows that a refused creation of `staged` has not applied before. `holder`
    /// has its name.
    async fn excludes_creation(
        &self,
        _namespace: &str,
        _staged: &Value,
        _holder: &StoredObject,
    ) -> Result<bool> {
        Ok(false)
    }

    /// Returns the snapshot `id` of `table`, which is in `namespace`.
    async fn read_snapshot(&self, namespace: &str, table: &StoredObject, id: i64) -> Result<Value>;

    /// Makes the commits of [`StoredObject::pending_urls`] fail, unless they have applied. `table` must then be
    /// loaded again.
    async fn abort_pending_commits(
        &self,
        _namespace: &str,
        _name: &str,
        _table: &StoredObject,
    ) -> Result<()> {
        Ok(())
    }

    /// Returns whether tables can be created in `namespace`.
    async fn has_namespace(&self, namespace: &str) -> Result<bool>;

    /// Completes `draft`, the metadata of a new table, with a location. The catalog may also replace
    /// its IDs. Nothing becomes visible.
    async fn stage_table(&self, namespace: &str, name: &str, draft: Value) -> Result<Value>;

    /// Returns whether each file in a new table's directory would be read as a table of its own.
    fn reads_directories(&self, _namespace: &str) -> bool {
        false
    }

    /// Returns whether a commit replaces exactly the metadata file of its base by one that this node writes.
    fn replaces_metadata_file(&self, _namespace: &str) -> bool {
        true
    }

    /// Returns whether [`CatalogChange::Drop`] can remove an object that has taken the name of its base.
    fn drops_unconditionally(&self, _namespace: &str) -> bool {
        true
    }

    /// Removes the current version if it has the snapshot `snapshot_id`, and was stored after its
    /// table had been deleted. Returns whether it did.
    async fn revoke_stray_commit(
        &self,
        _namespace: &str,
        _name: &str,
        _snapshot_id: u64,
    ) -> Result<bool> {
        Ok(false)
    }

    /// Tells other engines of a write that is known to have applied. `metadata` is the table's since
    /// then, or NULL for a new table.
    async fn announce_commit(
        &self,
        _namespace: &str,
        _name: &str,
        _metadata: &Value,
    ) -> Result<()> {
        Ok(())
    }

    /// Releases the locks that a lost node took for the write `write_id`, which has ended.
    async fn release_locks(&self, _namespace: &str, _name: &str, _write_id: u64) -> Result<()> {
        Ok(())
    }

    /// Sends `change`, at most once.
    async fn apply_change(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult;
}

pub(crate) fn refuse_change(catalog: &str, change: &str) -> CommitError {
    let message = format!("{catalog} cannot {change} atomically; use a REST or SQL catalog");
    Error::new(ErrorKind::Unsupported, message).into()
}

pub(crate) fn report_missing_namespace(namespace: &str) -> Error {
    Error::new(ErrorKind::UndefinedSchema, format!("schema \"{namespace}\" does not exist"))
}
