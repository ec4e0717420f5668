//! The Flight SQL commands and actions.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::sql::{
    ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Command,
};
use arrow_flight::{CancelStatus, FlightInfo, IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use datafusion::scalar::ScalarValue;
use prost::Message;
use shoal_core::{Error, ErrorKind, QueryState, Result};
use shoal_sql::{JSONB_PARAMETER_TYPE, Query, Reattach, Session, Statement};

use super::error::report_unsupported;
use super::metadata::{describe_listing, read_listing};
use super::prepared::StatementHandle;
use super::results::{
    StatementTicket, convert_schema, create_count_result, create_count_ticket, create_flight_info,
    create_ticket, find_ticket, parse_ticket,
};
use super::sessions::SessionState;
use crate::encoding::convert_encoding_error;
use crate::logins::Authorizer;
use crate::parsing::parse_script;
use crate::service::needs_values;
use crate::writes::find_shadowed_names;
use crate::{Permit, QueryRequest, QueryResult, QueryService};

pub(super) struct FlightHandlers {
    pub(super) service: Arc<dyn QueryService>,
}

/// The statements that return a query's rows.
enum RowSource {
    /// The permit covers the query's tree.
    Query(Query, Option<Permit>),
    Reattach(Reattach),
}

impl FlightHandlers {
    /// Returns once a query is accepted, or has changed a temporary object. `DoGet` waits for its outcome.
    pub(super) async fn start_command(
        &self,
        (session, state): (&Session, &SessionState),
        command: Command,
    ) -> Result<FlightInfo> {
        let status = match self.parse_command(session, &command).await? {
            Some((RowSource::Query(query, _permit), parameters)) => {
                let session = self.attach_objects((session, state), &query).await?;
                let parameters = self.type_jsonb_parameters(&session, &query, parameters).await?;
                let request = QueryRequest::new(session, query, parameters);
                if request.check_temporary_write()?.is_some() {
                    // Nothing that can fail may follow the change, so the ticket has the result.
                    let row_count = self.run_write(request, state).await?;
                    return Ok(create_flight_info(create_count_ticket(row_count)));
                }
                self.service.submit(request).await?
            }
            Some((RowSource::Reattach(reattach), parameters)) => {
                let query_id = reattach.get_query_id(&parameters)?;
                self.service.get_status(session.get_user(), query_id).await?
            }
            // A listing's ticket is its command.
            None => {
                // ADBC sends it as it connects. It reliably adopts the headers of only a unary reply.
                if matches!(command, Command::CommandGetSqlInfo(_)) {
                    state.issue_token(&*self.service);
                }
                let schema = encode_schema(&*describe_listing(command.clone())?)?;
                return Ok(FlightInfo { schema, ..create_flight_info(command) });
            }
        };
        let info = create_flight_info(create_ticket(status.query_id));
        Ok(info.with_app_metadata(status.query_id.to_string()))
    }

    /// Runs the write of `command` to its end, and returns its number of rows.
    pub(super) async fn run_update(
        &self,
        (session, state): (&Session, &SessionState),
        command: Command,
    ) -> Result<u64> {
        match self.parse_command(session, &command).await? {
            Some((RowSource::Query(query, _permit), parameters)) if query.get_write().is_some() => {
                let session = self.attach_objects((session, state), &query).await?;
                let parameters = self.type_jsonb_parameters(&session, &query, parameters).await?;
                self.run_write(QueryRequest::new(session, query, parameters), state).await
            }
            _ => Err(report_unsupported("an update whose statement does not write")),
        }
    }

    /// Returns the encoded schema of the rows of `command`, without submitting a query.
    pub(super) async fn describe_command(
        &self,
        (session, state): (&Session, &SessionState),
        command: Command,
    ) -> Result<Bytes> {
        let schema = match self.parse_command(session, &command).await? {
            Some((RowSource::Query(query, _permit), parameters)) => {
                let types: Vec<_> = parameters.iter().map(get_declared_type).collect();
                let session = self.attach_objects((session, state), &query).await?;
                self.service.describe(&session, &query, &types).await?.schema
            }
            Some((RowSource::Reattach(reattach), parameters)) => {
                let query_id = reattach.get_query_id(&parameters)?;
                self.service.wait_for_result(session.get_user(), query_id).await?.get_schema()
            }
            None => describe_listing(command)?,
        };
        encode_schema(&schema)
    }

    pub(super) async fn read_ticket(
        &self,
        (session, state): (&Session, &SessionState),
        authorizer: &Authorizer,
        ticket: Command,
    ) -> Result<QueryResult> {
        match ticket {
            Command::TicketStatementQuery(ticket) => match parse_ticket(&ticket)? {
                StatementTicket::Query(query_id) => {
                    let result = self.service.wait_for_result(session.get_user(), query_id).await?;
                    Ok(authorizer.release_rows(result))
                }
                StatementTicket::RowCount(row_count) => Ok(create_count_result(row_count)),
            },
            listing => {
                let are_needed = !matches!(listing, Command::CommandGetSqlInfo(_));
                let session = state.attach_objects(&*self.service, session, are_needed).await?;
                Ok(read_listing(&*self.service, &session, listing).await?.into())
            }
        }
    }

    pub(super) async fn prepare_statement(
        &self,
        (session, state): (&Session, &SessionState),
        request: ActionCreatePreparedStatementRequest,
    ) -> Result<ActionCreatePreparedStatementResult> {
        refuse_transaction(request.transaction_id.as_deref())?;
        let (parameter_types, dataset_schema) = match self
            .parse_statement(session, &request.query)
            .await?
        {
            RowSource::Query(query, _permit) => {
                let session = &self.attach_objects((session, state), &query).await?;
                // JDBC prepares every statement, and calls `Handshake` only if it has a password.
                if query.get_write().is_some_and(|it| session.find_temporary_target(it).is_some()) {
                    state.issue_token(&*self.service);
                }
                let parameter_count = query.get_parameter_count();
                match self.service.describe(session, &query, &[]).await {
                    Ok(description) => {
                        (description.parameter_types, encode_schema(&description.schema)?)
                    }
                    // Planning with the bound values reports the error again if it remains.
                    Err(error) if parameter_count > 0 && needs_bound_parameters(&error) => {
                        (vec![DataType::Utf8; parameter_count], Bytes::new())
                    }
                    Err(error) => return Err(error),
                }
            }
            // The columns are unknown until the query has finished.
            RowSource::Reattach(Reattach::Id(_)) => (Vec::new(), Bytes::new()),
            RowSource::Reattach(Reattach::Parameter) => (vec![DataType::Utf8], Bytes::new()),
        };
        let parameters: Vec<_> = (parameter_types.into_iter().zip(1..))
            .map(|(data_type, number)| {
                let is_text = matches!(data_type, JSONB_PARAMETER_TYPE | DataType::Utf8View);
                Field::new(
                    format!("${number}"),
                    if is_text { DataType::Utf8 } else { data_type },
                    true,
                )
            })
            .collect();
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: StatementHandle::new(request.query).encode_to_vec().into(),
            dataset_schema,
            parameter_schema: encode_schema(&Schema::new(parameters))?,
        })
    }

    pub(super) async fn cancel_query(
        &self,
        session: &Session,
        info: &FlightInfo,
    ) -> Result<CancelStatus> {
        let StatementTicket::Query(query_id) = find_ticket(info)? else {
            return Ok(CancelStatus::NotCancellable);
        };
        Ok(match self.service.cancel(session.get_user(), query_id).await?.state {
            QueryState::Cancelled(_) => CancelStatus::Cancelled,
            QueryState::Running => CancelStatus::Cancelling,
            QueryState::Succeeded | QueryState::Failed(_) => CancelStatus::NotCancellable,
        })
    }

    /// Returns `session` with the temporary objects that `query` may use.
    async fn attach_objects(
        &self,
        (session, state): (&Session, &SessionState),
        query: &Query,
    ) -> Result<Session> {
        let are_needed = query.may_use_temporary_objects();
        let mut session = state.attach_objects(&*self.service, session, are_needed).await?;
        session.set_shadowed_names(find_shadowed_names(&*self.service, &session, query).await?);
        Ok(session)
    }

    /// Converts each string in `parameters` that `query` infers as `jsonb`, which Arrow has no type for.
    async fn type_jsonb_parameters(
        &self,
        session: &Session,
        query: &Query,
        mut parameters: Vec<ScalarValue>,
    ) -> Result<Vec<ScalarValue>> {
        let types: Vec<_> = parameters.iter().map(get_declared_type).collect();
        if !(types.contains(&None) && query.may_have_jsonb() && query.has_repeated_parameter()) {
            return Ok(parameters);
        }
        let inferred_types = match self.service.describe(session, query, &types).await {
            Err(error) if needs_values(&error) => return Ok(parameters),
            description => description?.parameter_types,
        };
        for (value, data_type) in parameters.iter_mut().zip(inferred_types) {
            if data_type == JSONB_PARAMETER_TYPE {
                *value = value.cast_to(&data_type).map_err(shoal_sql::convert_error)?;
            }
        }
        Ok(parameters)
    }

    /// Returns the statement of `command` and its parameters, if it has SQL text.
    async fn parse_command(
        &self,
        session: &Session,
        command: &Command,
    ) -> Result<Option<(RowSource, Vec<ScalarValue>)>> {
        Ok(match command {
            Command::CommandStatementQuery(command) => {
                refuse_transaction(command.transaction_id.as_deref())?;
                Some((self.parse_statement(session, &command.query).await?, Vec::new()))
            }
            Command::CommandPreparedStatementQuery(command) => {
                let handle = StatementHandle::parse(command.prepared_statement_handle.clone())?;
                Some((
                    self.parse_statement(session, &handle.sql).await?,
                    handle.decode_parameters().await?,
                ))
            }
            _ => None,
        })
    }

    async fn parse_statement(&self, session: &Session, sql: &str) -> Result<RowSource> {
        let script = parse_script(&*self.service, session, sql).await?;
        match script.get_only_statement() {
            Some(Statement::Query(query)) => Ok(RowSource::Query(query.clone(), script.permit)),
            Some(Statement::Reattach(reattach)) => Ok(RowSource::Reattach(*reattach)),
            _ => {
                let error =
                    Error::new(ErrorKind::Unsupported, "the SQL text must be exactly one query");
                self.service.record_rejection(session, sql, &error).await;
                Err(error)
            }
        }
    }
}

/// The planner converts a string like a literal, to the type that its position needs.
fn get_declared_type(value: &ScalarValue) -> Option<DataType> {
    Some(value.data_type()).filter(|data_type| !data_type.is_string() && !data_type.is_null())
}

/// Returns whether describing may have failed only for lack of the bound values or their types.
fn needs_bound_parameters(error: &Error) -> bool {
    needs_values(error)
        || matches!(error.kind, ErrorKind::TypeMismatch | ErrorKind::UndefinedFunction)
}

pub(super) fn refuse_transaction(transaction_id: Option<&[u8]>) -> Result<()> {
    match transaction_id {
        None | Some([]) => Ok(()),
        Some(_) => Err(report_unsupported("a transaction_id")),
    }
}

/// Encodes the schema that a stream with the columns of `schema` has.
fn encode_schema(schema: &Schema) -> Result<Bytes> {
    let (schema, options) = (convert_schema(schema), IpcWriteOptions::default());
    let message = IpcMessage::try_from(SchemaAsIpc::new(&schema, &options));
    Ok(message.map_err(convert_encoding_error)?.0)
}
