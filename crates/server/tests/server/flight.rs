//! Flight SQL under the faults that only the test service can inject.

use arrow::record_batch::RecordBatch;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{CommandPreparedStatementQuery, CommandStatementQuery, ProstMessageExt};
use arrow_flight::{FlightClient, FlightDescriptor};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use shoal_server::{ServerOptions, serve_flight};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;
use tonic::Code;
use tonic::transport::Endpoint;

use crate::service::{BUSY, ENDLESS, TRUNCATED, TestServer, run_with_timeout};

struct Connection {
    client: FlightClient,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

impl Connection {
    async fn open(options: ServerOptions) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let service = TestServer::start().await.service;
        let server = AbortOnDropHandle::new(tokio::spawn(serve_flight(listener, service, options)));
        let channel = Endpoint::from_shared(url).unwrap().connect().await.unwrap();
        Self { client: FlightClient::new(channel), _server: server }
    }

    async fn run_command(
        &mut self,
        command: impl ProstMessageExt,
    ) -> Result<BoxStream<'static, Result<RecordBatch, FlightError>>, FlightError> {
        let descriptor = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
        let info = self.client.get_flight_info(descriptor).await?;
        Ok(self.client.do_get(info.endpoint[0].ticket.clone().unwrap()).await?.boxed())
    }
}

fn create_query(fault: &str) -> CommandStatementQuery {
    CommandStatementQuery { query: format!("SELECT {fault} * FROM numbers"), transaction_id: None }
}

fn get_error_code<T>(result: Result<T, FlightError>) -> Option<Code> {
    result.err().map(|error| tonic::Status::from(error).code())
}

#[tokio::test]
async fn busy_is_resource_exhausted() {
    let mut connection = Connection::open(ServerOptions::default()).await;
    let result = connection.run_command(create_query(BUSY)).await;
    assert_eq!(get_error_code(result), Some(Code::ResourceExhausted));
}

#[tokio::test]
async fn connection_beyond_the_limit_is_unavailable() {
    let options = ServerOptions { max_connections: 0, ..ServerOptions::default() };
    let result = Connection::open(options).await.run_command(create_query("")).await;
    assert_eq!(get_error_code(result), Some(Code::Unavailable));
}

#[tokio::test]
async fn truncated_result_ends_with_an_error() {
    let mut connection = Connection::open(ServerOptions::default()).await;
    let batches = connection.run_command(create_query(TRUNCATED)).await.unwrap();
    assert_eq!(get_error_code(batches.try_collect::<Vec<_>>().await), Some(Code::DataLoss));
}

#[tokio::test]
async fn rows_arrive_before_the_result_ends() {
    let mut connection = Connection::open(ServerOptions::default()).await;
    let batches = run_with_timeout(connection.run_command(create_query(ENDLESS))).await.unwrap();
    let batches: Vec<_> = run_with_timeout(batches.take(10).try_collect()).await.unwrap();
    assert_eq!(batches.len(), 10);
}

#[tokio::test]
async fn malformed_handle_is_refused() {
    let mut connection = Connection::open(ServerOptions::default()).await;
    // The second has a parameter message whose header is not a FlatBuffer.
    for handle in [&b"\xff"[..], b"\x0a\x08SELECT 1\x12\x03\x12\x01\xff"] {
        let command = CommandPreparedStatementQuery { prepared_statement_handle: handle.into() };
        let result = connection.run_command(command).await;
        assert_eq!(get_error_code(result), Some(Code::InvalidArgument));
    }
}
