//! What the protocols with sessions need for temporary objects and uploads.

use std::collections::BTreeSet;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::sql::sqlparser::ast::SetExpr;
use futures::stream::BoxStream;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_sql::{
    Query, Session, TemporaryObject, TemporaryObjects, UPLOAD_TABLE, WriteAction, WriteEffect,
};
use tokio::sync::OwnedSemaphorePermit;

use crate::request_memory::CodecMemory;
use crate::{QueryRequest, QueryService};

/// An upload is saved in files of about this size.
pub(crate) const UPLOAD_BATCH_BYTES: usize = 2 << 20;

/// The most values in one batch of an upload, unless one row has more.
pub(crate) const UPLOAD_BATCH_VALUE_COUNT: usize = 128 << 10;
/// An upload's own share of memory covers batches that need no more than this.
const MAX_UNRESERVED_BYTES: usize = 8 << 20;

/// Rows of an upload, and the memory that they hold until they have been encoded.
pub type UploadBatch = (RecordBatch, Option<OwnedSemaphorePermit>);

/// Waits for the memory to convert and encode a batch, if `size_bytes` is more than usual.
pub(crate) async fn reserve_upload_batch(
    memory: &CodecMemory,
    size_bytes: usize,
) -> Result<Option<OwnedSemaphorePermit>> {
    if size_bytes <= MAX_UNRESERVED_BYTES {
        return Ok(None);
    }
    memory.reserve_buffers("an uploaded row", size_bytes).await.map(Some)
}

/// Changes temporary objects, and saves uploads. The caller keeps each session's objects.
#[async_trait]
pub trait WriteService: Send + Sync {
    /// Returns whether a statement may change a catalog at this node.
    fn allows_catalog_writes(&self) -> bool;

    /// Returns the session's objects after the write of `request` to one of them, and the number of new
    /// rows. Those are the result of `query_id`, or else of the statement's `VALUES`, which this node evaluates.
    async fn change_temporary_objects(
        &self,
        request: QueryRequest,
        query_id: Option<QueryId>,
    ) -> Result<(TemporaryObjects, u64)>;

    /// Checks the write of `request` to a catalog, and returns the session's objects with it as their
    /// [`StagedWrite`](shoal_sql::StagedWrite), which has none of its rows yet. `is_batched` is
    /// false in a transaction block.
    async fn stage_write(
        &self,
        request: QueryRequest,
        is_batched: bool,
    ) -> Result<TemporaryObjects>;

    /// Returns those names of [`Session::list_shadowing_names`] that a table or view has.
    async fn find_shadowed_names(&self, request: QueryRequest) -> Result<BTreeSet<String>>;

    /// Returns the columns that the `INSERT` of `request` fills.
    async fn describe_upload(&self, request: QueryRequest) -> Result<SchemaRef>;

    /// Returns a table with the rows of `batches`.
    async fn save_upload(
        &self,
        schema: SchemaRef,
        batches: BoxStream<'_, Result<UploadBatch>>,
    ) -> Result<TemporaryObject>;

    /// Deletes the files of a result of [`Self::save_upload`].
    async fn delete_upload(&self, upload: &TemporaryObject);

    /// Returns the token of a new session. Nothing is stored until [`Self::save_session`].
    fn create_session_token(&self) -> String;

    /// Returns whether the session of `token` is so recent that its objects need no renewal.
    fn is_recent_session(&self, token: &str) -> bool;

    /// Stores the objects of `session` in place of those of `token`, which must be the latest. Returns the
    /// token by which any node loads them.
    async fn save_session(&self, session: &Session, token: &str) -> Result<String>;

    /// Returns the latest token of the session of `token`, which must be that of `user`, and its objects.
    /// It renews those unless the session is recent.
    async fn load_session(&self, user: &str, token: &str) -> Result<(String, TemporaryObjects)>;
}

/// Returns the error for a write that may commit, although `cause` keeps its client from the outcome.
pub fn report_unknown_outcome(query_id: QueryId, cause: &Error) -> Error {
    let message = format!(
        "it is unknown whether the write has committed, so check with SELECT * FROM query_result('{query_id}') before you repeat it. The last error was: {cause}"
    );
    Error::new(ErrorKind::UnknownOutcome, message)
}

/// Returns whether `query` is an `INSERT … VALUES`.
pub(crate) fn is_values_insert(query: &Query) -> bool {
    query.get_write().is_some_and(|it| matches!(it.action, WriteAction::Insert))
        && query.inspect_tree(|it| matches!(*it.body, SetExpr::Values(_)))
}

/// Returns whether `query` is an `INSERT … VALUES` without a subquery.
pub(crate) fn is_constant_insert(query: &Query) -> bool {
    is_values_insert(query) && !query.has_tables() && !query.has_subquery()
}

impl QueryRequest {
    /// Returns whether the statement changes a catalog, and not only its session.
    pub fn is_catalog_write(&self) -> bool {
        self.query.get_write().is_some_and(|it| self.session.find_temporary_target(it).is_none())
    }

    /// Returns `None` unless the statement writes a temporary object.
    pub(crate) fn check_temporary_write(&self) -> Result<Option<WriteEffect>> {
        let Some(write) = self.query.get_write() else { return Ok(None) };
        let Some(name) = self.session.find_temporary_target(write) else { return Ok(None) };
        self.session.check_write_access(write)?;
        let effect = self.session.get_temporary_objects()?.check_write(name, write)?;
        // pandas and Ibis send one statement for each row, which must not cost a write to the ledger.
        Ok(Some(if is_constant_insert(&self.query) { WriteEffect::Definition } else { effect }))
    }

    /// Lets the statement read `upload` as [`UPLOAD_TABLE`].
    pub(crate) fn with_upload(mut self, upload: &TemporaryObject) -> Result<Self> {
        let mut objects = self.session.get_temporary_objects()?.clone();
        objects.insert_object(UPLOAD_TABLE, upload.clone());
        self.session.set_temporary_objects(objects);
        Ok(self)
    }
}

/// Returns the value for [`Session::set_shadowed_names`].
pub(crate) async fn find_shadowed_names(
    service: &dyn QueryService,
    session: &Session,
    query: &Query,
) -> Result<BTreeSet<String>> {
    if session.list_shadowing_names(query).is_empty() {
        return Ok(BTreeSet::new());
    }
    let request = QueryRequest::new(session.clone(), query.clone(), Vec::new());
    service.get_write_service()?.find_shadowed_names(request).await
}

/// Deletes `upload` after its statement, unless an `error` leaves it open whether that still runs.
pub(crate) async fn release_upload(
    service: &dyn QueryService,
    upload: &TemporaryObject,
    error: Option<&Error>,
) {
    let may_run =
        error.is_some_and(|it| it.kind.is_transient() || it.kind == ErrorKind::UnknownOutcome);
    if let (Ok(writes), false) = (service.get_write_service(), may_run) {
        writes.delete_upload(upload).await;
    }
}
