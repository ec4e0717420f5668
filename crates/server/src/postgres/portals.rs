//! Portals: statements with their parameters, and a position in their rows.
//!
//! Bind and `DECLARE` create them in one namespace, and Execute, `FETCH` and `MOVE` advance any.

use std::mem;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::scalar::ScalarValue;
use pgwire::messages::extendedquery::{Execute, MESSAGE_TYPE_BYTE_EXECUTE, PortalSuspended};
use pgwire::messages::response::EmptyQueryResponse;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::Statement;

use super::connection::Connection;
use super::cursors::Cursor;
use super::descriptions::Descriptions;
use super::extended::{expand_formats, reserve_name};
use super::statements::Outcome;
use super::stored_statement::{RowSource, StoredStatement};
use super::wire::{Failure, RESULT_TYPE_CHANGED};
use crate::Permit;

/// An open portal holds a few batches of its result.
const MAX_PORTALS_PER_CONNECTION: usize = 256;

#[derive(Default)]
pub(super) struct Portal {
    /// The prepared statement that was bound. `DECLARE` has none.
    pub(super) statement_name: Option<String>,
    /// `None` for the empty query.
    pub(super) statement: Option<Arc<StoredStatement>>,
    pub(super) parameters: Vec<ScalarValue>,
    pub(super) format_codes: Vec<i16>,
    /// Covers all but the parameters.
    pub(super) _permit: Option<Permit>,
    pub(super) parameter_permit: Option<Permit>,
    /// The descriptions by which the client may decode the rows.
    pub(super) descriptions: Descriptions,
    pub(super) state: PortalState,
    pub(super) lifetime: Lifetime,
    /// The number of savepoints that the session had created before it.
    pub(super) savepoint_count: u64,
}

#[derive(Default)]
pub(super) enum PortalState {
    #[default]
    Unstarted,
    Open(Cursor),
    /// Its statement returned no rows, or failed, which may have lost some.
    Spent,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Lifetime {
    #[default]
    Transaction,
    /// `WITH HOLD`, until the transaction that declared it ends.
    SessionIfCommitted,
    Session,
}

impl Connection {
    pub(super) fn reserve_portal_name(&mut self, name: &str) -> Result<()> {
        let (kind, limit) = (ErrorKind::DuplicatePortal, MAX_PORTALS_PER_CONNECTION);
        reserve_name(&mut self.portals, name, "portal", kind, limit)
    }

    pub(super) fn get_portal(&mut self, name: &str) -> Result<&mut Portal> {
        self.portals.get_mut(name).ok_or_else(|| {
            let message = format!("portal or cursor {name:?} does not exist");
            Error::new(ErrorKind::UndefinedPortal, message)
        })
    }

    /// Removes the portals that end with the transaction.
    pub(super) fn close_portals(&mut self, is_commit: bool) {
        self.portals.retain(|_, portal| {
            if is_commit && portal.lifetime == Lifetime::SessionIfCommitted {
                portal.lifetime = Lifetime::Session;
            }
            portal.lifetime == Lifetime::Session
        });
    }

    /// Adds a portal whose name is reserved.
    pub(super) fn add_portal(&mut self, name: String, portal: Portal) {
        let savepoint_count = self.transaction.get_savepoint_count();
        self.portals.insert(name, Portal { savepoint_count, ..portal });
    }

    /// Returns the columns, if the portal returns rows.
    pub(super) async fn describe_portal(
        &mut self,
        name: &str,
    ) -> Result<Option<SchemaRef>, Failure> {
        let is_execute_next = self.wire.peek_message_type() == Some(MESSAGE_TYPE_BYTE_EXECUTE);
        let should_run = match self.resolve_row_source(name)? {
            RowSource::Query | RowSource::Explain => is_execute_next,
            RowSource::Reattach => true,
            _ => false,
        };
        let portal = self.get_portal(name)?;
        portal.descriptions = Descriptions::default();
        let schema = match (&portal.state, portal.statement.clone()) {
            (PortalState::Open(cursor), _) => Some(cursor.schema.clone()),
            (PortalState::Unstarted, _) if should_run => Some(self.open_cursor(name).await?.schema),
            (_, Some(statement)) => {
                let types: Vec<Option<DataType>> =
                    portal.parameters.iter().map(|value| Some(value.data_type())).collect();
                match self.load_statement(&statement).await? {
                    Some(statement) => self.describe_statement(&statement, &types, false).await?.1,
                    None => None,
                }
            }
            (_, None) => None,
        };
        let portal = self.get_portal(name)?;
        portal.descriptions.add_schema(schema.as_ref());
        let statement_name = portal.statement_name.clone();
        if let Some(prepared) = statement_name.and_then(|name| self.statements.get_mut(&name)) {
            prepared.descriptions.add_schema(schema.as_ref());
        }
        Ok(schema)
    }

    pub(super) async fn execute_portal(&mut self, execute: Execute) -> Result<(), Failure> {
        let name = execute.name.unwrap_or_default();
        let Some(statement) = self.get_portal(&name)?.statement.clone() else {
            return Ok(self.wire.write_message(EmptyQueryResponse::new())?);
        };
        self.transaction.check_statement(statement.parsed.as_ref())?;
        let Some(cursor) = self.run_portal(&name, &statement).await? else { return Ok(()) };
        let portal = self.get_portal(&name)?;
        let formats = expand_formats(&portal.format_codes, cursor.schema.fields().len())?;
        let max_rows = if execute.max_rows > 0 { execute.max_rows as u64 } else { u64::MAX };
        let outcome =
            self.send_rows(&statement.row_source, cursor.fetch_rows(max_rows), formats).await;
        let row_count = outcome.inspect_err(|_| self.fail_portal(&name))?;
        if row_count == max_rows {
            Ok(self.wire.write_message(PortalSuspended::new())?)
        } else {
            Ok(self.write_completion(statement.row_source.format_tag(row_count))?)
        }
    }

    /// Returns the cursor of a portal whose statement is a query, and runs that if necessary.
    pub(super) async fn open_cursor(&mut self, name: &str) -> Result<Cursor, Failure> {
        let cursor =
            match (self.resolve_row_source(name)?, self.get_portal(name)?.statement.clone()) {
                (RowSource::Query | RowSource::Explain | RowSource::Reattach, Some(query)) => {
                    Box::pin(self.run_portal(name, &query)).await?
                }
                _ => None,
            };
        Ok(cursor.ok_or_else(|| create_state_error(name, "is not a query"))?)
    }

    /// Returns how the portal `name` returns rows. An `EXECUTE` that has not run returns none if its
    /// prepared statement is a write.
    fn resolve_row_source(&mut self, name: &str) -> Result<RowSource> {
        let portal = self.get_portal(name)?;
        let is_unstarted = matches!(portal.state, PortalState::Unstarted);
        let mut statement = portal.statement.clone().unwrap_or_default();
        if is_unstarted && let Some(Statement::Execute { name, .. }) = &statement.parsed {
            statement = self.get_statement(name)?.statement.clone().unwrap_or_default();
        }
        Ok(statement.row_source.clone())
    }

    /// Keeps a client that recovers from an error from reading on past rows that it never received.
    pub(super) fn fail_portal(&mut self, name: &str) {
        if let Some(portal) = self.portals.get_mut(name) {
            portal.state = PortalState::Spent;
        }
    }

    /// Returns the portal's cursor, or completes its `statement` if that returns no rows.
    async fn run_portal(
        &mut self,
        name: &str,
        statement: &StoredStatement,
    ) -> Result<Option<Cursor>, Failure> {
        let portal = self.get_portal(name)?;
        match &portal.state {
            PortalState::Unstarted => portal.state = PortalState::Spent,
            PortalState::Open(cursor) => return Ok(Some(cursor.clone())),
            PortalState::Spent => return Err(create_state_error(name, "cannot be run").into()),
        }
        let (parameters, described) = (mem::take(&mut portal.parameters), portal.descriptions);
        self.parameter_permit = portal.parameter_permit.take();
        let parsed = self.load_statement(statement).await?;
        let parsed = parsed.ok_or_else(|| create_state_error(name, "cannot be run"))?;
        self.is_batched = self.may_begin_batch(&parsed).await?;
        let outcome = self.run_statement(parsed, parameters).await;
        self.is_batched = false;
        let result = match outcome? {
            Outcome::Complete(tag) => {
                self.end_batch_before_sync().await?;
                return Ok(self.write_completion(tag).map(|()| None)?);
            }
            Outcome::Rows(result) => result,
        };
        self.check_columns(statement, described, &result.schema)?;
        let cursor = self.create_cursor(result);
        self.get_portal(name)?.state = PortalState::Open(cursor.clone());
        Ok(Some(cursor))
    }

    /// Fails if the client would decode the rows by an outdated description: a table's schema may
    /// evolve, and the columns of some statements depend on their parameters. Drivers respond to
    /// the error by preparing the statement again.
    fn check_columns(
        &mut self,
        statement: &StoredStatement,
        described: Descriptions,
        actual: &SchemaRef,
    ) -> Result<()> {
        if described.matches_schema(actual) {
            return Ok(());
        }
        let mut message = RESULT_TYPE_CHANGED.to_owned();
        if statement.has_late_columns {
            self.corrected_schema = Some((statement.sql.clone(), actual.clone()));
            message += match statement.row_source {
                RowSource::Reattach => {
                    ": the columns of query_result($1) depend on $1, so prepare the statement \
                     again or write the query ID as a literal"
                }
                _ => {
                    ": the columns depend on the table's version, so prepare the statement again \
                     or write the version as a literal"
                }
            };
        }
        Err(Error::new(ErrorKind::Unsupported, message))
    }

    /// Returns the columns with which `statement` last failed [`Self::check_columns`], once.
    pub(super) fn take_corrected_schema(
        &mut self,
        statement: &StoredStatement,
    ) -> Option<SchemaRef> {
        self.corrected_schema.take_if(|(sql, _)| *sql == statement.sql).map(|(_, schema)| schema)
    }
}

fn create_state_error(name: &str, reason: &str) -> Error {
    Error::new(ErrorKind::InvalidPortalState, format!("portal {name:?} {reason}"))
}
