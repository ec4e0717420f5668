//! Decodes the Flight calls and passes their Flight SQL commands to [`FlightHandlers`].
//!
//! arrow-flight's `FlightSqlService` would do this, but cannot answer `GetSchema`, and lists
//! actions whether or not they are implemented.

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{
    ActionCancelQueryRequest, ActionCancelQueryResult, ActionClosePreparedStatementRequest, Any,
    Command, CommandPreparedStatementQuery, CommandStatementQuery, CommandStatementUpdate,
    DoPutPreparedStatementResult, DoPutUpdateResult, ProstMessageExt,
};
use arrow_flight::{
    Action, ActionType, CancelFlightInfoRequest, CancelFlightInfoResult, Criteria, Empty,
    FlightData, FlightDescriptor, FlightInfo, HandshakeRequest, HandshakeResponse, PollInfo,
    PutResult, SchemaResult, Ticket,
};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use prost::Message;
use shoal_core::Result;
use shoal_sql::Session;
use tokio::time::timeout;
use tonic::{Request, Response, Status, Streaming};

use super::access::{
    AUTHORIZATION, create_bearer_token, get_authorizer, get_session, refresh_session,
};
use super::error::{convert_error, report_malformed, report_unsupported};
use super::handlers::FlightHandlers;
use super::prepared::StatementHandle;
use super::results::stream_result;
use super::sessions::SessionState;
use crate::logins::Authorizer;

/// The client of a failed `DoPut` that sends nothing for this long is waiting for the reply.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

const CREATE_PREPARED_STATEMENT: &str = "CreatePreparedStatement";
const CLOSE_PREPARED_STATEMENT: &str = "ClosePreparedStatement";
const CANCEL_FLIGHT_INFO: &str = "CancelFlightInfo";
const CANCEL_QUERY: &str = "CancelQuery";

const ACTIONS: [(&str, &str); 4] = [
    (CREATE_PREPARED_STATEMENT, "Describes a query and returns its handle"),
    (CLOSE_PREPARED_STATEMENT, "Does nothing, because a node keeps no state for a handle"),
    (CANCEL_FLIGHT_INFO, "Cancels a query"),
    (CANCEL_QUERY, "The deprecated predecessor of CancelFlightInfo"),
];

type Reply<T> = Result<Response<T>, Status>;
type Messages<T> = BoxStream<'static, Result<T, Status>>;

#[tonic::async_trait]
impl FlightService for FlightHandlers {
    type HandshakeStream = Messages<HandshakeResponse>;
    type ListFlightsStream = Messages<FlightInfo>;
    type DoGetStream = Messages<FlightData>;
    type DoPutStream = Messages<PutResult>;
    type DoActionStream = Messages<arrow_flight::Result>;
    type ListActionsStream = Messages<ActionType>;
    type DoExchangeStream = Messages<FlightData>;

    async fn handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        get_state(&request).issue_token(&*self.service);
        let mut response = send_messages([HandshakeResponse::default()]);
        if let Some(token) = create_bearer_token(request.metadata()) {
            response.metadata_mut().insert(AUTHORIZATION, token);
        }
        Ok(response)
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let session = refresh_session(&request).await?;
        let command = decode_command(&request.get_ref().cmd)?;
        let info = self.start_command((&session, &get_state(&request)), command).await;
        Ok(Response::new(info.map_err(convert_error)?.with_descriptor(request.into_inner())))
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        let session = refresh_session(&request).await?;
        let command = decode_command(&request.get_ref().cmd)?;
        let schema = self.describe_command((&session, &get_state(&request)), command).await;
        Ok(Response::new(SchemaResult { schema: schema.map_err(convert_error)? }))
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let session = refresh_session(&request).await?;
        let command = decode_command(&request.get_ref().ticket)?;
        let client = (&session, &get_state(&request));
        let result = self.read_ticket(client, get_authorizer(&request), command).await;
        Ok(Response::new(stream_result(result.map_err(convert_error)?)))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let (session, state) = (get_session(&request).clone(), get_state(&request));
        let authorizer = get_authorizer(&request).clone();
        let mut messages = request.into_inner();
        let first = messages.message().await?.unwrap_or_default();
        if first.flight_descriptor.is_none() {
            let cause = "it has no descriptor, as when ADBC ingests a table without a record batch";
            return Err(convert_error(report_malformed("DoPut stream", cause)));
        }
        let command = decode_command(&first.flight_descriptor.clone().unwrap_or_default().cmd)?;
        let messages = Arc::new(Mutex::new(messages.fuse()));
        let share_messages = || {
            let messages = Arc::clone(&messages);
            stream::poll_fn(move |context| messages.lock().poll_next_unpin(context))
        };
        let messages = stream::iter([Ok(first)]).chain(share_messages()).boxed();
        let metadata = run_put(self, (&session, &state), &authorizer, command, messages).await;
        if metadata.is_err() {
            // A client that is still sending would report its failed write instead of this error.
            let mut rest = share_messages();
            while let Ok(Some(Ok(_))) = timeout(DISCARD_TIMEOUT, rest.next()).await {}
        }
        Ok(send_messages([PutResult { app_metadata: metadata.map_err(convert_error)?.into() }]))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let session = refresh_session(&request).await?;
        let body = run_action(self, (&session, &get_state(&request)), request.get_ref()).await;
        Ok(send_messages(body.map_err(convert_error)?.map(arrow_flight::Result::new)))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        Ok(send_messages(ACTIONS.map(|(name, description)| ActionType {
            r#type: name.to_owned(),
            description: description.to_owned(),
        })))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        Err(convert_error(report_unsupported("ListFlights")))
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        Err(convert_error(report_unsupported("PollFlightInfo")))
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        Err(convert_error(report_unsupported("DoExchange")))
    }
}

/// Returns the metadata of the call's only result.
async fn run_put(
    handlers: &FlightHandlers,
    client @ (session, state): (&Session, &SessionState),
    authorizer: &Authorizer,
    command: Command,
    messages: Messages<FlightData>,
) -> Result<Vec<u8>> {
    let run_update = async |command| {
        handlers.run_update((&authorizer.refresh_session(session).await?, state), command).await
    };
    let row_count = match command {
        Command::CommandPreparedStatementQuery(command) => {
            let mut handle = StatementHandle::parse(command.prepared_statement_handle)?;
            handle.bind_parameters(messages).await?;
            let prepared_statement_handle = Some(handle.encode_to_vec().into());
            return Ok(DoPutPreparedStatementResult { prepared_statement_handle }.encode_to_vec());
        }
        Command::CommandPreparedStatementUpdate(command) => {
            let mut handle = StatementHandle::parse(command.prepared_statement_handle)?;
            handle.bind_parameters(messages).await?;
            let prepared_statement_handle = handle.encode_to_vec().into();
            let query = CommandPreparedStatementQuery { prepared_statement_handle };
            run_update(Command::CommandPreparedStatementQuery(query)).await?
        }
        Command::CommandStatementUpdate(CommandStatementUpdate { query, transaction_id }) => {
            let query = CommandStatementQuery { query, transaction_id };
            run_update(Command::CommandStatementQuery(query)).await?
        }
        Command::CommandStatementIngest(command) => {
            handlers.ingest_rows(client, authorizer, command, messages).await?
        }
        other => return Err(report_unsupported(other.type_url())),
    };
    Ok(DoPutUpdateResult { record_count: row_count as i64 }.encode_to_vec())
}

fn get_state<T>(request: &Request<T>) -> SessionState {
    request.extensions().get().cloned().unwrap_or_default()
}

/// Returns the body of the action's result, if it has one.
async fn run_action(
    handlers: &FlightHandlers,
    client @ (session, _): (&Session, &SessionState),
    Action { r#type: name, body }: &Action,
) -> Result<Option<Vec<u8>>> {
    Ok(match name.as_str() {
        CREATE_PREPARED_STATEMENT => {
            let result = handlers.prepare_statement(client, unpack_action(body)?).await?;
            Some(result.as_any().encode_to_vec())
        }
        CLOSE_PREPARED_STATEMENT => {
            unpack_action::<ActionClosePreparedStatementRequest>(body)?;
            None
        }
        CANCEL_FLIGHT_INFO => {
            let CancelFlightInfoRequest { info } = decode_message(body)?;
            let status = handlers.cancel_query(session, &info.unwrap_or_default()).await?;
            Some(CancelFlightInfoResult::new(status).encode_to_vec())
        }
        CANCEL_QUERY => {
            let ActionCancelQueryRequest { info } = unpack_action(body)?;
            // The result enumerations of the two actions have the same numbers.
            let result = handlers.cancel_query(session, &decode_message(&info)?).await?.into();
            Some(ActionCancelQueryResult { result }.as_any().encode_to_vec())
        }
        _ => return Err(report_unsupported(&format!("the action {name:?}"))),
    })
}

fn send_messages<T: 'static>(
    messages: impl IntoIterator<Item = T, IntoIter: Send + 'static>,
) -> Response<Messages<T>> {
    Response::new(stream::iter(messages).map(Ok).boxed())
}

fn decode_command(encoded: &[u8]) -> Result<Command, Status> {
    let command = decode_message(encoded).and_then(|any: Any| match any.type_url.is_empty() {
        true => Err(report_malformed("command", "it has no type")),
        false => any.try_into().map_err(|error| report_malformed("command", error)),
    });
    command.map_err(convert_error)
}

/// The actions of Flight SQL are wrapped in an [`Any`]. Those of Flight itself are not.
fn unpack_action<T: ProstMessageExt>(body: &[u8]) -> Result<T> {
    let action = decode_message::<Any>(body)?.unpack().ok().flatten();
    action.ok_or_else(|| report_malformed("action", format!("expected {}", T::type_url())))
}

fn decode_message<T: Message + Default>(encoded: &[u8]) -> Result<T> {
    T::decode(encoded).map_err(|error| report_malformed("message", error))
}
