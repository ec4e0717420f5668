//! Describes and runs statements, for both the simple and the extended protocol.

use std::pin::pin;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::scalar::ScalarValue;
use futures::{StreamExt, TryFutureExt};
use pgwire::messages::response::TransactionStatus;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_pgcatalog::CancelSignal;
use shoal_sql::{CursorCommand, Query, Reattach, Statement};

use super::connection::Connection;
use super::rows::{create_text_result, create_text_schema};
use super::wire::{Failure, Wire};
use crate::{QueryRequest, QueryResult};

const EXPLAIN_COLUMNS: &[&str] = &["QUERY PLAN"];
/// A catalog query names up to this many of the objects that it omits.
const MAX_WARNING_COUNT: usize = 20;

pub(super) enum Outcome {
    Rows(QueryResult),
    /// The command tag of a statement that returns no rows.
    Complete(String),
}

impl Connection {
    /// Returns the types of a query's parameters, and the columns if `statement` returns rows.
    /// An assumed type is an error unless `allows_ambiguous_types`.
    pub(super) async fn describe_statement(
        &mut self,
        statement: &Statement,
        declared_types: &[Option<DataType>],
        allows_ambiguous_types: bool,
    ) -> Result<(Vec<DataType>, Option<SchemaRef>), Failure> {
        self.users.apply_changes(&mut self.transaction);
        self.end_batch(Some(statement)).await?;
        self.resolve_temporary_names(statement).await?;
        if let Some(query) =
            statement.get_query().filter(|_| !matches!(statement, Statement::CopyFrom { .. }))
        {
            let description = loop {
                let describe =
                    self.service.describe(self.transaction.get_session(), query, declared_types);
                match run_interruptibly(describe, &mut self.wire, &mut self.cancel).await {
                    Err(failure) if self.is_blocked_by_batch(&failure) => {
                        self.end_batch(None).await?
                    }
                    description => break description?,
                }
            };
            if let Some(error) = description.ambiguity_error.filter(|_| !allows_ambiguous_types) {
                return Err(error.into());
            }
            let schema = match statement {
                Statement::Query(_) if query.get_write().is_none() => Some(description.schema),
                Statement::Explain { .. } => Some(create_text_schema(EXPLAIN_COLUMNS)),
                _ => None,
            };
            return Ok((description.parameter_types, schema));
        }
        Ok(match statement {
            Statement::Cursor(CursorCommand::Fetch { name, is_move: false, .. }) => {
                (Vec::new(), Some(self.open_cursor(name).await?.schema))
            }
            Statement::Execute { name, arguments } => {
                let (statement, parameters) = self.resolve_execution(name, arguments).await?;
                let types = parameters
                    .iter()
                    .map(|it| Some(it.data_type()).filter(|it| *it != DataType::Utf8));
                let types = Vec::from_iter(types);
                (Vec::new(), Box::pin(self.describe_statement(&statement, &types, true)).await?.1)
            }
            Statement::Reattach(Reattach::Id(id)) => {
                (Vec::new(), Some(self.wait_for_result(*id).await?.schema))
            }
            Statement::Reattach(Reattach::Parameter) => {
                // The columns depend on `$1`. `check_columns` corrects a wrong description.
                (Vec::new(), Some(create_text_schema(&[])))
            }
            Statement::Show { name } => {
                (Vec::new(), Some(self.show_settings(name.as_deref())?.schema))
            }
            _ => (Vec::new(), None),
        })
    }

    pub(super) async fn run_statement(
        &mut self,
        statement: Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome, Failure> {
        if self.is_exchange_cancelled {
            return Err(create_cancellation_error().into());
        }
        self.users.apply_changes(&mut self.transaction);
        self.transaction.check_statement(Some(&statement))?;
        self.end_batch(Some(&statement)).await?;
        self.transaction.start_statement(statement.get_query().is_some());
        (self.result_query_id, self.result_grants) = (None, None);
        self.resolve_temporary_names(&statement).await?;
        let tag = match statement {
            Statement::Query(query) if query.get_write().is_some() => {
                return Box::pin(self.run_or_batch_write(query, parameters)).await;
            }
            Statement::Query(query) => {
                return Ok(Outcome::Rows(self.run_query(query, parameters).await?));
            }
            Statement::Copy { query, options } => {
                let rows = self.run_query(query, parameters).await?;
                let row_count = self.copy_rows(rows, &options).await?;
                return Ok(Outcome::Complete(format!("COPY {row_count}")));
            }
            Statement::CopyFrom { query, options } => {
                return Box::pin(self.run_upload(query, options)).await;
            }
            Statement::Execute { name, arguments } => {
                let (statement, parameters) = self.resolve_execution(&name, &arguments).await?;
                return Box::pin(self.run_statement(statement, parameters)).await;
            }
            Statement::Prepare { name, sql, parameter_types } => {
                self.run_prepare(name, sql, &parameter_types).await?;
                "PREPARE"
            }
            Statement::DescribePrepared { .. } => {
                let message = "DESCRIBE INPUT and DESCRIBE OUTPUT need Trino's protocol";
                return Err(Error::new(ErrorKind::Unsupported, message).into());
            }
            Statement::Use { database, namespace } => {
                self.transaction.change_settings(false, |session| {
                    database.iter().try_for_each(|name| session.use_catalog(name))?;
                    session.use_namespace(Some(&namespace))
                })?;
                "SET"
            }
            Statement::Cursor(command) => {
                return self.run_cursor_command(command, parameters).await;
            }
            Statement::Reattach(reattach) => {
                let id = reattach.get_query_id(&parameters)?;
                return Ok(Outcome::Rows(self.wait_for_result(id).await?));
            }
            Statement::Explain { query, analyze: true, .. } => {
                let id = self.submit_query(query, parameters).await?;
                self.wait_for_result(id).await?;
                let user = self.transaction.get_session().get_user();
                return Ok(create_plan_rows(&self.service.get_report(user, id).await?.to_string()));
            }
            Statement::Explain { query, verbose, .. } => {
                let plan = self.service.explain(self.create_request(query, parameters), verbose);
                let plan = run_interruptibly(plan, &mut self.wire, &mut self.cancel).await?;
                return Ok(create_plan_rows(&plan));
            }
            Statement::Show { name } => {
                return Ok(Outcome::Rows(self.show_settings(name.as_deref())?));
            }
            Statement::Set { name, value, is_local } => {
                self.transaction.change_settings(is_local, |session| session.set(&name, &value))?;
                "SET"
            }
            Statement::Reset { name } => {
                self.transaction
                    .change_settings(false, |session| session.reset(name.as_deref()))?;
                "RESET"
            }
            Statement::ResetLocal { name } => {
                self.transaction.change_settings(true, |session| session.reset(Some(&name)))?;
                "SET"
            }
            Statement::Savepoint { name } => {
                self.transaction.create_savepoint(&name)?;
                "SAVEPOINT"
            }
            Statement::ReleaseSavepoint { name } => {
                self.transaction.release_savepoint(&name)?;
                "RELEASE"
            }
            Statement::RollbackToSavepoint { name } => {
                let number = self.transaction.restore_savepoint(&name)?;
                self.portals.retain(|_, portal| portal.savepoint_count < number);
                "ROLLBACK"
            }
            Statement::Begin(modes) => self.transaction.begin_block(&modes).map(|()| "BEGIN")?,
            Statement::SetTransaction { modes, is_default } => {
                self.transaction.set_modes(&modes, is_default).map(|()| "SET")?
            }
            Statement::Commit => self.end_transaction(true).await?,
            Statement::Rollback => self.finish_transaction(false),
            Statement::ChainTransaction { is_commit } => {
                self.transaction.check_explicit("AND CHAIN")?;
                let modes = self.transaction.get_session().get_transaction_modes();
                let tag = self.end_transaction(is_commit).await?;
                self.transaction.begin_block(&modes)?;
                self.transaction.start_statement(false);
                tag
            }
            Statement::Deallocate { name } => self.deallocate_statements(name.as_deref())?,
            Statement::Discard => {
                self.transaction.change_settings(false, |session| session.reset(None))?;
                self.deallocate_statements(None)?;
                self.portals.clear();
                self.discard_temporary_objects()?;
                "DISCARD ALL"
            }
            Statement::DiscardTemporary => {
                self.discard_temporary_objects().map(|()| "DISCARD TEMP")?
            }
            Statement::NoOp { tag } => tag,
        };
        Ok(Outcome::Complete(tag.to_owned()))
    }

    /// Handles an error: an explicit transaction stays aborted until the client ends it.
    pub(super) fn abort_transaction(&mut self) {
        match self.transaction.status {
            TransactionStatus::Idle => _ = self.finish_transaction(false),
            _ => self.transaction.status = TransactionStatus::Error,
        }
    }

    /// An aborted transaction rolls back even if `is_commit`.
    async fn end_transaction(&mut self, is_commit: bool) -> Result<&'static str, Failure> {
        let is_commit = is_commit && self.transaction.status != TransactionStatus::Error;
        if is_commit {
            Box::pin(self.commit_staged_write()).await?;
        }
        Ok(self.finish_transaction(is_commit))
    }

    pub(super) fn finish_transaction(&mut self, is_commit: bool) -> &'static str {
        self.transaction.finish(is_commit);
        self.suspended_writes.clear();
        self.close_portals(is_commit);
        if is_commit { "COMMIT" } else { "ROLLBACK" }
    }

    pub(super) fn create_request(
        &self,
        query: Query,
        parameters: Vec<ScalarValue>,
    ) -> QueryRequest {
        let session = self.transaction.get_session().clone();
        QueryRequest::new(session, query, parameters)
    }

    pub(super) async fn run_query(
        &mut self,
        query: Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<QueryResult, Failure> {
        if query.is_catalog_query() {
            return self.run_catalog_query(&query, parameters).await;
        }
        let id = self.submit_query(query, parameters).await?;
        self.wait_for_result(id).await
    }

    /// A catalog query is neither admitted nor recorded, and so has no ID.
    async fn run_catalog_query(
        &mut self,
        query: &Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<QueryResult, Failure> {
        let (catalog, session) =
            (self.service.get_system_catalog(), self.transaction.get_session());
        let (process_id, _) = self.cancel.get_key();
        let run = catalog.run_query(session, query, parameters, Some(process_id));
        let run = run.or_else(|error| async {
            self.service.record_rejection(session, query.get_text(), &error).await;
            Err(error)
        });
        let result = run_interruptibly(run, &mut self.wire, &mut self.cancel).await?;
        for change in result.setting_changes {
            self.transaction
                .change_settings(change.is_local, |session| change.apply_to(session))?;
        }
        if self.transaction.get_session().accepts_warnings() {
            for message in result.omissions.iter().take(MAX_WARNING_COUNT) {
                self.wire.write_warning(message)?;
            }
            if let count @ 1.. = result.omissions.len().saturating_sub(MAX_WARNING_COUNT) {
                self.wire
                    .write_warning(&format!("{count} further tables or schemas are omitted"))?;
            }
        }
        // Rows are held twice: as they are, and in the client's encoding.
        let size_bytes = 2 * result.rows.get_array_memory_size();
        let user = self.transaction.get_session().get_user();
        let permit = self.service.admit_catalog_rows(user, size_bytes)?;
        let QueryResult { schema, batches } = result.rows.into();
        let batches = batches.inspect(move |_| {
            let _held_until_the_stream_drops = &permit;
        });
        Ok(QueryResult { schema, batches: batches.boxed() })
    }

    async fn submit_query(
        &mut self,
        query: Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<QueryId, Failure> {
        self.submit_request(self.create_request(query, parameters)).await
    }

    pub(super) async fn submit_request(
        &mut self,
        request: QueryRequest,
    ) -> Result<QueryId, Failure> {
        let (cancellation, disconnection) =
            (request.cancellation.clone(), request.disconnection.clone());
        let mut submission = self.service.submit(request);
        let watch_connection = async {
            self.wire.wait_for_disconnect().await;
            disconnection.cancel();
            std::future::pending::<std::convert::Infallible>().await
        };
        let status = tokio::select! {
            status = &mut submission => status?,
            never = watch_connection => match never {},
            () = self.cancel.wait_for_request() => {
                cancellation.cancel();
                self.is_exchange_cancelled = true;
                let user = self.transaction.get_session().get_user();
                self.service.cancel(user, submission.await?.query_id).await?
            }
        };
        (self.tree_permit, self.parameter_permit) = (None, None);
        // The client needs the ID to reattach if this node dies before the result.
        if self.transaction.get_session().accepts_notices() {
            self.wire.write_notice(&format!("query_id={}", status.query_id))?;
        }
        Ok(status.query_id)
    }

    /// A cancellation goes to the ledger and the wait continues, so that the client sees the
    /// query's one outcome even if the query finished first.
    pub(super) async fn wait_for_result(&mut self, id: QueryId) -> Result<QueryResult, Failure> {
        self.wire.flush().await?;
        self.result_query_id = Some(id);
        let user = self.transaction.get_session().get_user();
        let mut result = pin!(self.service.wait_for_result(user, id));
        loop {
            tokio::select! {
                result = &mut result => {
                    let result = result?;
                    self.result_grants = result.get_required_grants();
                    return Ok(self.users.authorizer.release_rows(result));
                }
                error = self.wire.wait_for_disconnect() => return Err(error.into()),
                () = self.cancel.wait_for_request() => {
                    self.is_exchange_cancelled = true;
                    self.service.cancel(user, id).await?;
                }
            }
        }
    }

    fn show_settings(&self, name: Option<&str>) -> Result<QueryResult> {
        let session = self.transaction.get_session();
        if let Some(name) = name {
            let setting = session.show(name)?;
            let schema = create_text_schema(&[setting.name]);
            return Ok(create_text_result(schema, &[vec![&setting.value]]));
        }
        let settings = session.show_all();
        let (names, values) = settings.iter().map(|entry| (entry.name, &*entry.value)).unzip();
        Ok(create_text_result(create_text_schema(&["name", "setting"]), &[names, values]))
    }
}

/// Runs `work` until it ends, or the client cancels it or disconnects.
pub(super) async fn run_interruptibly<T>(
    work: impl Future<Output = Result<T>>,
    wire: &mut Wire,
    cancel: &mut CancelSignal,
) -> Result<T, Failure> {
    tokio::select! {
        result = run_cancellably(work, cancel) => Ok(result?),
        error = wire.wait_for_disconnect() => Err(error.into()),
    }
}

/// Runs `work` until it ends or the client cancels it.
pub(super) async fn run_cancellably<T>(
    work: impl Future<Output = Result<T>>,
    cancel: &mut CancelSignal,
) -> Result<T> {
    tokio::select! {
        result = work => result,
        () = cancel.wait_for_request() => Err(create_cancellation_error()),
    }
}

fn create_cancellation_error() -> Error {
    Error::new(ErrorKind::Cancelled, "the query was cancelled")
}

fn create_plan_rows(plan: &str) -> Outcome {
    let schema = create_text_schema(EXPLAIN_COLUMNS);
    Outcome::Rows(create_text_result(schema, &[plan.lines().collect()]))
}
