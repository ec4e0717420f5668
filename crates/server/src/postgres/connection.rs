//! The message loop of one connection, and the simple query protocol.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::extendedquery::{Describe, Execute, TARGET_TYPE_BYTE_STATEMENT};
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};
use shoal_core::{Error, ErrorKind, QueryId, RequiredGrants, Result};
use shoal_pgcatalog::CancelSignal;
use shoal_sql::{Session, Setting, StagedWrite, Statement};

use super::closing::{Purpose, SessionCloser, SessionState, report_shutdown};
use super::extended::PreparedStatement;
use super::portals::{Portal, PortalState};
use super::rows::describe_rows;
use super::statements::{Outcome, run_cancellably};
use super::stored_statement::RowSource;
use super::transaction::Transaction;
use super::user_watcher::UserWatcher;
use super::wire::{
    CheckedMessage, Failure, MAX_MESSAGE_BYTES, Wire, create_protocol_error, escape_nul,
};
use crate::encoding::Format;
use crate::parsing::{Script, parse_script};
use crate::request_memory::{MIN_CHARGED_BYTES, SessionMemory};
use crate::{Permit, QueryService};

/// libpq, like pgwire, treats a `ParameterStatus` of over 30,000 bytes as a broken connection.
const MAX_REPORTED_BYTES: usize = 1024;

pub(super) struct Connection {
    pub(super) wire: Wire,
    pub(super) service: Arc<dyn QueryService>,
    pub(super) cancel: CancelSignal,
    /// Whether a cancel request reached a query of this exchange. If that query had already
    /// succeeded, the next statement fails instead.
    pub(super) is_exchange_cancelled: bool,
    /// Whether the current statement is a write that may begin a batch.
    pub(super) is_batched: bool,
    /// The open batch's writes to other tables than that of the session's staged write, oldest first.
    pub(super) suspended_writes: Vec<Arc<StagedWrite>>,
    /// The writes to a catalog that have committed in this exchange.
    pub(super) committed_write_count: usize,
    pub(super) transaction: Transaction,
    pub(super) users: UserWatcher,
    /// The unnamed statement and the unnamed portal have the empty name.
    pub(super) statements: HashMap<String, PreparedStatement>,
    pub(super) portals: HashMap<String, Portal>,
    /// A statement whose columns depend on its parameters, and the columns of the result that it
    /// last failed to return because the client expected others. Its next description takes them.
    pub(super) corrected_schema: Option<(String, SchemaRef)>,
    /// The query whose saved result the current statement reads.
    pub(super) result_query_id: Option<QueryId>,
    /// What a reader of that result needs.
    pub(super) result_grants: Option<Arc<RequiredGrants>>,
    pub(super) memory: SessionMemory,
    /// Covers the current message, if that is large.
    pub(super) message_permit: Option<Permit>,
    /// Covers the tree of the current statement, if that is long, until its query is accepted.
    pub(super) tree_permit: Option<Permit>,
    /// Covers the parameters of the current statement for as long.
    pub(super) parameter_permit: Option<Permit>,
    reported_settings: Vec<Setting>,
}

impl Connection {
    pub(super) fn new(
        wire: Wire,
        session: Session,
        users: UserWatcher,
        service: Arc<dyn QueryService>,
        cancel: CancelSignal,
    ) -> Self {
        let memory = service.get_request_memory().open_session(session.get_user());
        Self {
            wire,
            service,
            cancel,
            is_exchange_cancelled: false,
            is_batched: false,
            suspended_writes: Vec::new(),
            committed_write_count: 0,
            transaction: Transaction::new(session, memory.clone()),
            memory,
            message_permit: None,
            tree_permit: None,
            parameter_permit: None,
            users,
            statements: HashMap::new(),
            portals: HashMap::new(),
            corrected_schema: None,
            result_query_id: None,
            result_grants: None,
            reported_settings: Vec::new(),
        }
    }

    pub(super) async fn run(mut self, mut closer: SessionCloser) -> io::Result<()> {
        self.wire.write_message(Authentication::Ok)?;
        self.report_settings()?;
        let (process_id, secret) = self.cancel.get_key();
        self.wire.write_message(BackendKeyData::new(process_id, SecretKey::I32(secret)))?;
        self.finish_exchange()?;

        // After an error in the extended protocol, messages are discarded until Sync.
        let mut is_discarding = false;
        let mut ends_exchange = true;
        while let Some((request, check)) = match ends_exchange {
            true => self.start_exchange(&mut closer).await?,
            false => self.continue_exchange().await?,
        } {
            let login = match request {
                // These only end a statement that has run, whose write may have committed.
                Request::Sync(_)
                | Request::Flush(_)
                | Request::Close(_)
                | Request::Terminate(_) => Ok(()),
                _ if is_discarding => Ok(()),
                _ => match self.users.check_request().await {
                    // Clients assume that even a failed `COMMIT` or `ROLLBACK` ends their transaction.
                    Err(error)
                        if error.kind != ErrorKind::InvalidPassword
                            && self.ends_transaction(&request).await =>
                    {
                        Ok(())
                    }
                    login => login,
                },
            };
            if let Err(error @ Error { kind: ErrorKind::InvalidPassword, .. }) = login {
                let error = self.add_committed_writes(error);
                return self.wire.close_with_error(&error).await;
            }
            ends_exchange = match request {
                Request::Terminate(_) => break,
                Request::Sync(_) => true,
                _ if is_discarding => {
                    self.message_permit = None;
                    continue;
                }
                Request::Query(_) => true,
                _ => false,
            };
            let mut result = match login.and(check) {
                Ok(()) => self.handle_request(request).await,
                Err(error) => Err(error.into()),
            };
            if ends_exchange && result.is_ok() {
                result = self.end_batch(None).await;
            }
            (self.message_permit, self.tree_permit, self.parameter_permit) = (None, None, None);
            match result {
                Ok(()) => {}
                Err(Failure::Connection(error)) => return Err(error),
                Err(Failure::Statement(error)) => {
                    self.abort_transaction();
                    self.wire.write_error(&self.add_committed_writes(error))?;
                    is_discarding = true;
                }
            }
            if ends_exchange {
                is_discarding = false;
                self.finish_exchange()?;
            }
        }
        self.wire.flush().await
    }

    /// Returns the first message of an exchange, unless the client or a drain ends the session.
    async fn start_exchange(
        &mut self,
        closer: &mut SessionCloser,
    ) -> io::Result<Option<CheckedMessage>> {
        let state = self.get_session_state();
        if self.wire.wait_for_input(closer.wait_for_timeout(state)).await? {
            // A cancellation that arrived between exchanges applies to none.
            self.cancel.take_request();
            self.is_exchange_cancelled = false;
            let Some((request, check)) = self.read_message().await? else {
                return Ok(None);
            };
            if closer.admit_exchange(self.get_purpose(&request), state) {
                return Ok(Some((request, check)));
            }
        }
        self.wire.close_with_error(&self.report_drain()).await.map(|()| None)
    }

    async fn continue_exchange(&mut self) -> io::Result<Option<CheckedMessage>> {
        // A client may leave an exchange open while it is idle, and then has nothing to cancel.
        if self.wire.is_awaiting_client() {
            self.wire.wait_for_input(std::future::pending()).await?;
            self.cancel.take_request();
            self.is_exchange_cancelled = false;
        }
        self.read_message().await
    }

    /// Reads a large message only once the node has room for it.
    async fn read_message(&mut self) -> io::Result<Option<CheckedMessage>> {
        let Some(length) = self.wire.read_length().await? else { return Ok(None) };
        if (MIN_CHARGED_BYTES..=MAX_MESSAGE_BYTES).contains(&length) {
            let user = self.transaction.get_session().get_user();
            let admission = self.service.get_request_memory().admit_message(user, length);
            match run_cancellably(admission, &mut self.cancel).await {
                Ok(permit) => self.message_permit = Some(permit),
                Err(error) => return self.wire.refuse_message(length, error).await,
            }
        }
        self.wire.read_message(MAX_MESSAGE_BYTES).await
    }

    /// Returns the error with which a drain ends the session. It says how to get unread rows.
    fn report_drain(&self) -> Error {
        let unread_ids = self.portals.values().filter_map(|portal| match &portal.state {
            PortalState::Open(cursor) => cursor.get_unread_query_id(),
            _ => None,
        });
        let statements = unread_ids.map(|id| format!("SELECT * FROM query_result('{id}')"));
        match statements.sorted().join(" and ") {
            statements if statements.is_empty() => report_shutdown(),
            statements => Error::new(
                ErrorKind::Unavailable,
                format!("the node is shutting down: reattach at another node with {statements}"),
            ),
        }
    }

    fn get_session_state(&self) -> SessionState {
        if self.portals.values().any(|portal| matches!(portal.state, PortalState::Open(_))) {
            SessionState::Fetching
        } else if self.transaction.status == TransactionStatus::Idle {
            SessionState::Idle
        } else {
            SessionState::InTransaction
        }
    }

    fn get_purpose(&self, request: &Request) -> Purpose {
        match request {
            Request::Query(query) => Purpose::from_sql(&query.query),
            Request::Parse(parse) => Purpose::from_sql(&parse.query),
            Request::Bind(bind) => {
                (self.statements.get(bind.statement_name.as_deref().unwrap_or_default()))
                    .map_or(Purpose::Query, |prepared| prepared.purpose)
            }
            _ => Purpose::Query,
        }
    }

    /// Returns whether `request` prepares or runs `COMMIT` or `ROLLBACK`.
    async fn ends_transaction(&mut self, request: &Request) -> bool {
        let get_name = |name: &Option<String>| name.clone().unwrap_or_default();
        let find_prepared = |name| self.statements.get(&get_name(name))?.statement.clone();
        let find_bound = |name| self.portals.get(&get_name(name))?.statement.clone();
        let sql = match request {
            Request::Query(query) => Some(query.query.clone()),
            Request::Parse(parse) => Some(parse.query.clone()),
            Request::Bind(bind) => find_prepared(&bind.statement_name).map(|it| it.sql.clone()),
            Request::Describe(it) if it.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                find_prepared(&it.name).map(|it| it.sql.clone())
            }
            Request::Describe(Describe { name, .. }) | Request::Execute(Execute { name, .. }) => {
                find_bound(name).map(|it| it.sql.clone())
            }
            _ => None,
        };
        let Some(sql) = sql else { return false };
        matches!(
            self.parse_script(&sql).await,
            Ok((Some(Statement::Commit | Statement::Rollback), _))
        )
    }

    async fn handle_request(&mut self, request: Request) -> Result<(), Failure> {
        match request {
            Request::Query(query) => self.run_simple_query(&query.query).await,
            Request::Parse(parse) => self.prepare_statement(parse).await,
            Request::Bind(bind) => self.bind_portal(bind).await,
            Request::Describe(describe) => self.describe_target(describe).await,
            Request::Execute(execute) => self.execute_portal(execute).await,
            Request::Close(close) => self.close_target(close),
            Request::Flush(_) => Ok(self.wire.flush().await?),
            // A client may still be sending the data of a `COPY` that was refused.
            Request::Sync(_)
            | Request::CopyData(_)
            | Request::CopyDone(_)
            | Request::CopyFail(_) => Ok(()),
            _ => Err(create_protocol_error("unexpected password message").into()),
        }
    }

    async fn run_simple_query(&mut self, sql: &str) -> Result<(), Failure> {
        // A simple query uses, and so replaces, the unnamed statement and portal.
        self.statements.remove("");
        self.portals.remove("");
        let (first, rest) = self.parse_script(sql).await?;
        // Only the text is kept while the queries run.
        if let Some(permit) = &mut self.message_permit {
            permit.shrink_to(sql.len() + rest.iter().map(String::len).sum::<usize>());
        }
        let Some(first) = first else {
            return Ok(self.wire.write_message(EmptyQueryResponse::new())?);
        };
        self.run_simple_statement(first, rest.first()).await?;
        for (index, sql) in rest.iter().enumerate() {
            self.users.authorizer.check_revocation().await?;
            if let (Some(statement), _) = self.parse_script(sql).await? {
                self.run_simple_statement(statement, rest.get(index + 1)).await?;
            }
        }
        Ok(())
    }

    async fn run_simple_statement(
        &mut self,
        statement: Statement,
        next_sql: Option<&String>,
    ) -> Result<(), Failure> {
        let source = RowSource::new(&statement);
        self.is_batched = self.may_begin_script_batch(&statement, next_sql).await?;
        let outcome = self.run_statement(statement, Vec::new()).await;
        self.is_batched = false;
        let tag = match outcome? {
            Outcome::Complete(tag) if next_sql.is_none() => {
                self.end_batch(None).await.map(|()| tag)?
            }
            Outcome::Complete(tag) => tag,
            Outcome::Rows(result) => {
                let formats = vec![Format::Text; result.schema.fields().len()];
                self.wire.write_message(describe_rows(&result.schema, &formats)?)?;
                source.format_tag(self.send_rows(&source, result, formats).await?)
            }
        };
        Ok(self.write_completion(tag)?)
    }

    /// Returns the first statement of `sql`, and the text of each other one.
    pub(super) async fn parse_script(
        &mut self,
        sql: &str,
    ) -> Result<(Option<Statement>, Vec<String>)> {
        self.tree_permit = None;
        let parsing = parse_script(&*self.service, self.transaction.get_session(), sql);
        let Script { first, rest, permit } = run_cancellably(parsing, &mut self.cancel).await?;
        self.tree_permit = permit;
        Ok((first, rest))
    }

    /// Commits the implicit transaction, if any, and tells the client that it may send again.
    fn finish_exchange(&mut self) -> io::Result<()> {
        if self.transaction.status == TransactionStatus::Idle {
            self.finish_transaction(true);
        }
        self.committed_write_count = 0;
        self.report_settings()?;
        self.wire.write_message(ReadyForQuery::new(self.transaction.status))
    }

    fn report_settings(&mut self) -> io::Result<()> {
        if !self.transaction.take_unreported_changes() {
            return Ok(());
        }
        let mut settings = self.transaction.get_session().show_all();
        settings.retain(|setting| setting.is_reported);
        for setting in settings.iter().filter(|setting| !self.reported_settings.contains(setting)) {
            let value = &setting.value[..setting.value.floor_char_boundary(MAX_REPORTED_BYTES)];
            let status = ParameterStatus::new(setting.name.to_owned(), escape_nul(value));
            self.wire.write_message(status)?;
        }
        self.reported_settings = settings;
        Ok(())
    }

    pub(super) fn write_completion(&mut self, tag: impl Into<String>) -> io::Result<()> {
        self.wire.write_message(CommandComplete::new(tag.into()))
    }
}
