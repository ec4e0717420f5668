//! What the client protocols call for temporary objects and uploads.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use bytesize::ByteSize;
use futures::stream::BoxStream;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{MAX_CLOCK_SKEW, Period, SessionVersion};
use shoal_server::{QueryRequest, UploadBatch, WriteService};
use shoal_sql::{OnCommit, Session, TemporaryObject, TemporaryObjects, WriteAction};
use shoal_writer::{
    SavedRows, apply_temporary_write, define_columns, limit_inline_rows, remove_computed_scales,
};

use crate::forwarding::queries::{decode_value, encode_value};
use crate::forwarding::store_requests::allow_relay;
use crate::submission::service::NodeService;

#[async_trait]
impl WriteService for NodeService {
    fn allows_catalog_writes(&self) -> bool {
        self.planner.allows_writes()
    }

    async fn change_temporary_objects(
        &self,
        request: QueryRequest,
        query_id: Option<QueryId>,
    ) -> Result<(TemporaryObjects, u64)> {
        let QueryRequest { session, query, .. } = &request;
        let target =
            query.get_write().and_then(|it| Some((session.find_temporary_target(it)?, it)));
        let target =
            target.ok_or_else(|| Error::internal("the statement has no temporary target"))?;
        let rows = match query_id {
            Some(id) => self.planner.tables.saved_relations.wait_for_rows(session, id).await?,
            None if matches!(target.1.action, WriteAction::Insert) => {
                let planner = Arc::clone(&self.planner);
                let evaluate = |request| async move { planner.evaluate_insertion(&request).await };
                self.run_planning(request.clone(), evaluate).await?
            }
            None => SavedRows::default(),
        };
        let source = match target.1.action {
            WriteAction::CreateTable { .. } if query_id.is_some() => {
                allow_relay(rows.read_schema(&self.ledger)).await?
            }
            WriteAction::CreateTable { .. } | WriteAction::CreateView { .. } => {
                let planner = Arc::clone(&self.planner);
                let describe = |request| async move { planner.describe_new_object(&request).await };
                remove_computed_scales(
                    self.run_planning(request.clone(), describe).await?,
                    target.1,
                )
            }
            _ => Arc::new(Schema::empty()),
        };
        let (row_count, files) = (rows.get_row_count(), (&*self.ledger, self.create_query_id()));
        let objects =
            allow_relay(apply_temporary_write(session, target, (&source, rows), files)).await?;
        let stored_bytes = objects.measure_stored_bytes();
        if row_count > 0 && stored_bytes > self.temporary_limit_bytes {
            let message = format!(
                "the session's temporary tables would take {}, which exceeds --temporary-limit ({}): drop some",
                ByteSize(stored_bytes),
                ByteSize(self.temporary_limit_bytes)
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok((objects, row_count))
    }

    async fn stage_write(
        &self,
        request: QueryRequest,
        is_batched: bool,
    ) -> Result<TemporaryObjects> {
        let planner = Arc::clone(&self.planner);
        self.run_planning(request, |request| async move {
            planner.stage_write(&request, is_batched).await
        })
        .await
    }

    async fn find_shadowed_names(&self, request: QueryRequest) -> Result<BTreeSet<String>> {
        let planner = Arc::clone(&self.planner);
        let find = |request| async move { planner.find_shadowed_names(&request).await };
        self.run_planning(request, find).await
    }

    async fn describe_upload(&self, request: QueryRequest) -> Result<SchemaRef> {
        let planner = Arc::clone(&self.planner);
        let describe = |QueryRequest { session, query, .. }| async move {
            let columns = planner.find_target_columns(&session, &query).await?;
            columns.ok_or_else(|| Error::internal("the upload's statement is not an INSERT"))
        };
        self.run_planning(request, describe).await
    }

    async fn save_upload(
        &self,
        schema: SchemaRef,
        batches: BoxStream<'_, Result<UploadBatch>>,
    ) -> Result<TemporaryObject> {
        let (limit_bytes, file_id) = (self.temporary_limit_bytes, self.create_query_id());
        let schema = define_columns(&schema, None)?;
        let rows = allow_relay(SavedRows::save_upload(batches, limit_bytes, &self.ledger, file_id))
            .await?;
        rows.create_object(schema, OnCommit::default())
    }

    async fn delete_upload(&self, upload: &TemporaryObject) {
        if let Ok(rows) = SavedRows::from_object(upload) {
            allow_relay(rows.delete_files(&self.ledger)).await;
        }
    }

    fn create_session_token(&self) -> String {
        format_token(SessionVersion { session_id: self.create_query_id(), state_count: 0 })
    }

    fn is_recent_session(&self, token: &str) -> bool {
        parse_token(token).is_ok_and(|it| self.ledger.is_recent_id(it.session_id))
    }

    async fn save_session(&self, session: &Session, token: &str) -> Result<String> {
        let version = parse_token(token)?.create_next();
        // A first token is not stored, so a client could choose an ID that expires years later.
        let latest_expiry =
            self.ledger.get_store_time() + self.result_retention * 2 + MAX_CLOCK_SKEW;
        let is_valid = |it: Period| it.get_start() + it.get_retention() <= latest_expiry;
        if version.state_count == 1 && !Period::from_id(version.session_id).is_some_and(is_valid) {
            let message = format!("session {token} outlasts --result-retention: connect again");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        // Each change stores the whole state, and the earlier ones stay until they expire.
        let mut objects = session.get_temporary_objects()?.clone();
        allow_relay(limit_inline_rows(&mut objects, &self.ledger, self.create_query_id())).await?;
        // The ID distinguishes equal changes of concurrent calls. Readers decode only `objects`.
        let state = encode_value(&(&objects, self.create_query_id()));
        let content = (&state[..], list_owner_ids(&objects)?);
        let write = self.ledger.create_session_state(version, session.get_user(), content);
        if !allow_relay(write).await? {
            let message = "another call has changed the session's temporary objects meanwhile";
            return Err(Error::new(ErrorKind::WriteConflict, message));
        }
        Ok(format_token(version))
    }

    async fn load_session(&self, user: &str, token: &str) -> Result<(String, TemporaryObjects)> {
        let state = allow_relay(self.ledger.read_session_state(parse_token(token)?, user)).await?;
        let (version, state) = state.ok_or_else(|| {
            let message = format!(
                "user {user:?} has no session {token}, or its temporary objects have expired: connect again"
            );
            Error::new(ErrorKind::UnknownQuery, message)
        })?;
        let Some(state) = state else { return Ok((format_token(version), Default::default())) };
        let objects = decode_value(&state)?;
        if !self.ledger.is_recent_id(version.session_id) {
            let (ledger, owner_ids) = (Arc::clone(&self.ledger), list_owner_ids(&objects)?);
            // No statement waits for the renewal, and the next call repeats one that has failed.
            tokio::spawn(allow_relay(
                async move { ledger.renew_session(version, owner_ids).await },
            ));
        }
        Ok((format_token(version), objects))
    }
}

/// Returns the IDs of the files of all `objects`.
fn list_owner_ids(objects: &TemporaryObjects) -> Result<BTreeSet<QueryId>> {
    let mut owner_ids = BTreeSet::new();
    for (_, object) in objects.list_objects() {
        owner_ids.extend(SavedRows::from_object(object)?.list_owner_ids());
    }
    Ok(owner_ids)
}

fn format_token(SessionVersion { session_id, state_count }: SessionVersion) -> String {
    format!("{session_id}-{state_count}")
}

fn parse_token(token: &str) -> Result<SessionVersion> {
    let parse = |(session_id, count): (&str, &str)| {
        Some(SessionVersion {
            session_id: session_id.parse().ok()?,
            state_count: count.parse().ok()?,
        })
    };
    token.rsplit_once('-').and_then(parse).ok_or_else(|| {
        Error::new(ErrorKind::InvalidParameter, format!("invalid session token {token:?}"))
    })
}
