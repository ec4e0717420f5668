//! The Flight SQL calls. Those that are absent return `UNIMPLEMENTED`.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow::record_batch::RecordBatch;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{
    ActionCancelQueryRequest, ActionCancelQueryResult, ActionClosePreparedStatementRequest,
    ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, CommandGetCatalogs,
    CommandGetDbSchemas, CommandGetSqlInfo, CommandGetTableTypes, CommandGetTables,
    CommandPreparedStatementQuery, CommandStatementQuery, DoPutPreparedStatementResult,
    ProstMessageExt, SqlInfo, SqlSupportedTransaction, TicketStatementQuery,
};
use arrow_flight::{
    Action, CancelFlightInfoRequest, CancelFlightInfoResult, CancelStatus, FlightDescriptor,
    FlightInfo, HandshakeRequest, HandshakeResponse, IpcMessage, SchemaAsIpc, Ticket,
};
use bytes::Bytes;
use datafusion::scalar::ScalarValue;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use prost::Message;
use shoal_core::{Error, ErrorKind, QueryState, Result};
use shoal_sql::{Query, Reattach, Session, Statement};
use tonic::{Request, Response, Status, Streaming};

use super::access::{AUTHORIZATION, create_bearer_token, get_session};
use super::error::{convert_error, report_malformed};
use super::metadata;
use super::prepared::StatementHandle;
use super::results::{
    FlightDataStream, convert_schema, create_flight_info, create_ticket, find_query_id,
    parse_ticket, stream_result,
};
use crate::encoding::convert_encoding_error;
use crate::{QueryRequest, QueryService};

const CANCEL_FLIGHT_INFO: &str = "CancelFlightInfo";

type Reply<T> = Result<Response<T>, Status>;
type StreamReply<T> = Reply<BoxStream<'static, Result<T, Status>>>;

pub(super) struct FlightHandlers {
    service: Arc<dyn QueryService>,
    sql_info: SqlInfoData,
}

/// The statements that return a query's rows.
enum RowSource {
    Query(Query),
    Reattach(Reattach),
}

impl FlightHandlers {
    pub(super) fn new(service: Arc<dyn QueryService>) -> Self {
        Self { service, sql_info: create_sql_info() }
    }

    /// Returns once the query is accepted. `DoGet` waits for its outcome.
    async fn submit_query(
        &self,
        request: Request<FlightDescriptor>,
        sql: &str,
        parameters: Vec<ScalarValue>,
    ) -> Result<FlightInfo> {
        let session = get_session(&request).clone();
        let status = match parse_statement(sql)? {
            RowSource::Query(query) => {
                let request = QueryRequest { session, query, parameters, idempotency_key: None };
                self.service.submit(request).await?
            }
            RowSource::Reattach(reattach) => {
                let query_id = reattach.get_query_id(&parameters)?;
                self.service.get_status(session.get_user(), query_id).await?
            }
        };
        let info = create_flight_info(request.into_inner(), &create_ticket(status.query_id));
        Ok(info.with_app_metadata(status.query_id.to_string()))
    }

    async fn prepare_statement(
        &self,
        session: &Session,
        sql: String,
    ) -> Result<ActionCreatePreparedStatementResult> {
        let (parameter_types, dataset_schema) = match parse_statement(&sql)? {
            RowSource::Query(query) => {
                let description = self.service.describe(session, &query, &[]).await?;
                (description.parameter_types, encode_schema(&convert_schema(&description.schema))?)
            }
            // The columns are unknown until the query has finished.
            RowSource::Reattach(Reattach::Id(_)) => (Vec::new(), Bytes::new()),
            RowSource::Reattach(Reattach::Parameter) => (vec![DataType::Utf8], Bytes::new()),
        };
        let parameters: Vec<_> = (parameter_types.into_iter().zip(1..))
            .map(|(data_type, number)| Field::new(format!("${number}"), data_type, true))
            .collect();
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: StatementHandle::new(sql).encode_to_vec().into(),
            dataset_schema,
            parameter_schema: encode_schema(&convert_schema(&Schema::new(parameters)))?,
        })
    }

    async fn cancel_query(&self, session: &Session, info: &FlightInfo) -> Result<CancelStatus> {
        Ok(match self.service.cancel(session.get_user(), find_query_id(info)?).await?.state {
            QueryState::Cancelled(_) => CancelStatus::Cancelled,
            QueryState::Running => CancelStatus::Cancelling,
            QueryState::Succeeded | QueryState::Failed(_) => CancelStatus::NotCancellable,
        })
    }
}

#[tonic::async_trait]
impl FlightSqlService for FlightHandlers {
    type FlightService = Self;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> StreamReply<HandshakeResponse> {
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        if let Some(token) = create_bearer_token(request.metadata()) {
            response.metadata_mut().insert(AUTHORIZATION, token);
        }
        Ok(response)
    }

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let info = self.submit_query(request, &command.query, Vec::new()).await;
        Ok(Response::new(info.map_err(convert_error)?))
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let handle =
            StatementHandle::parse(command.prepared_statement_handle).map_err(convert_error)?;
        let parameters = handle.decode_parameters().await.map_err(convert_error)?;
        let info = self.submit_query(request, &handle.sql, parameters).await;
        Ok(Response::new(info.map_err(convert_error)?))
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        let query_id = parse_ticket(&ticket).map_err(convert_error)?;
        let result = self.service.wait_for_result(get_session(&request).get_user(), query_id).await;
        Ok(Response::new(stream_result(result.map_err(convert_error)?)))
    }

    async fn do_action_create_prepared_statement(
        &self,
        action: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        self.prepare_statement(get_session(&request), action.query).await.map_err(convert_error)
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<PeekableFlightDataStream>,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let mut handle =
            StatementHandle::parse(command.prepared_statement_handle).map_err(convert_error)?;
        handle.bind_parameters(request.into_inner()).await.map_err(convert_error)?;
        let prepared_statement_handle = Some(handle.encode_to_vec().into());
        Ok(DoPutPreparedStatementResult { prepared_statement_handle })
    }

    /// The node holds nothing to release.
    async fn do_action_close_prepared_statement(
        &self,
        _action: ActionClosePreparedStatementRequest,
        _request: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    /// The predecessor of `CancelFlightInfo`. Their result enumerations have the same numbers.
    async fn do_action_cancel_query(
        &self,
        action: ActionCancelQueryRequest,
        request: Request<Action>,
    ) -> Result<ActionCancelQueryResult, Status> {
        let info = decode_action(action.info)?;
        let status = self.cancel_query(get_session(&request), &info).await;
        Ok(ActionCancelQueryResult { result: status.map_err(convert_error)?.into() })
    }

    async fn do_action_fallback(
        &self,
        request: Request<Action>,
    ) -> StreamReply<arrow_flight::Result> {
        let Action { r#type: name, body } = request.get_ref();
        if name != CANCEL_FLIGHT_INFO {
            let message = format!("the action {name:?} is not supported");
            return Err(convert_error(Error::new(ErrorKind::Unsupported, message)));
        }
        let CancelFlightInfoRequest { info } = decode_action(body.clone())?;
        let status = self.cancel_query(get_session(&request), &info.unwrap_or_default()).await;
        let body = CancelFlightInfoResult::new(status.map_err(convert_error)?).encode_to_vec();
        Ok(Response::new(stream::iter([Ok(arrow_flight::Result::new(body))]).boxed()))
    }

    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe_listing(request, &command, &self.sql_info.schema())
    }

    async fn do_get_sql_info(
        &self,
        command: CommandGetSqlInfo,
        _request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        Ok(Response::new(stream_result(command.into_builder(&self.sql_info).build()?.into())))
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe_listing(request, &command, &command.into_builder().schema())
    }

    async fn do_get_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        send_listing(metadata::list_catalogs(get_session(&request), command))
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe_listing(request, &command, &command.clone().into_builder().schema())
    }

    async fn do_get_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        let catalog = self.service.get_system_catalog();
        send_listing(metadata::list_namespaces(catalog, get_session(&request), command).await)
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe_listing(request, &command, &command.clone().into_builder().schema())
    }

    async fn do_get_tables(
        &self,
        command: CommandGetTables,
        request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        let catalog = self.service.get_system_catalog();
        send_listing(metadata::list_tables(catalog, get_session(&request), command).await)
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe_listing(request, &command, &command.into_builder().schema())
    }

    async fn do_get_table_types(
        &self,
        command: CommandGetTableTypes,
        _request: Request<Ticket>,
    ) -> Reply<FlightDataStream> {
        send_listing(metadata::list_table_types(command))
    }
}

/// A listing's ticket is its command.
fn describe_listing(
    request: Request<FlightDescriptor>,
    command: &impl ProstMessageExt,
    schema: &Schema,
) -> Reply<FlightInfo> {
    let schema = encode_schema(schema).map_err(convert_error)?;
    Ok(Response::new(FlightInfo { schema, ..create_flight_info(request.into_inner(), command) }))
}

fn send_listing(rows: Result<RecordBatch>) -> Reply<FlightDataStream> {
    Ok(Response::new(stream_result(rows.map_err(convert_error)?.into())))
}

fn parse_statement(sql: &str) -> Result<RowSource> {
    match shoal_sql::parse(sql)?.as_slice() {
        [Statement::Query(query)] => Ok(RowSource::Query(query.clone())),
        [Statement::Reattach(reattach)] => Ok(RowSource::Reattach(*reattach)),
        _ => Err(Error::new(ErrorKind::Unsupported, "the SQL text must be exactly one query")),
    }
}

fn decode_action<T: Message + Default>(body: Bytes) -> Result<T, Status> {
    T::decode(body).map_err(|error| convert_error(report_malformed("action", error)))
}

fn encode_schema(schema: &Schema) -> Result<Bytes> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    Ok(message.map_err(convert_encoding_error)?.0)
}

fn create_sql_info() -> SqlInfoData {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "Shoal");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(SqlInfo::FlightSqlServerReadOnly, true);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    builder.append(SqlInfo::FlightSqlServerCancel, true);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    builder.build().expect("every value has a type of the SqlInfo union")
}
