//! Arrow Flight SQL.
//!
//! A node keeps no state between calls: a ticket is a query ID or a write's row count, a prepared statement's handle holds
//! its text and parameters, and every call carries its credentials and the token of its temporary objects. Any call may go to any node.

mod access;
mod error;
mod handlers;
mod metadata;
mod parameters;
mod prepared;
mod results;
mod rounding;
mod service;
mod sessions;
mod writes;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use axum::extract::{self, State};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use axum::{Extension, Router};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use shoal_sql::Session;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::error::convert_error;
use self::handlers::FlightHandlers;
use crate::drain::CloseSignal;
use crate::listener::{Admission, accept_connections, discard_input};
use crate::request_body::run_with_charged_body;
use crate::tls::accept_stream;
use crate::{QueryService, ServerOptions};

/// Fits a handle with the longest SQL text and the largest parameters.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Applies to `DoPut`. It is twice what ADBC sends by default.
const MAX_UPLOAD_MESSAGE_BYTES: usize = 32 << 20;
const UPLOAD_PATH: &str = "/arrow.flight.protocol.FlightService/DoPut";

/// A connection whose client does not answer an HTTP/2 ping is closed.
const PING_INTERVAL: Duration = Duration::from_secs(60);

/// A connection is closed unless one of its calls has authenticated by then.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
/// What is left of [`LOGIN_TIMEOUT`] once a drain asks the connection to end.
const DRAIN_LOGIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves Flight SQL clients. Dropping the future closes the listener and every connection.
pub async fn serve_flight(
    listener: TcpListener,
    service: Arc<dyn QueryService>,
    options: ServerOptions,
) -> io::Result<()> {
    let server = FlightServiceServer::new(FlightHandlers { service: service.clone() });
    let server = Router::new()
        .route_service(
            UPLOAD_PATH,
            server.clone().max_decoding_message_size(MAX_UPLOAD_MESSAGE_BYTES),
        )
        .fallback_service(server.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .layer(from_fn_with_state(service.clone(), charge_body))
        .layer(from_fn_with_state(service, access::apply_settings));
    accept_connections(listener, &options, |stream, admission, close| {
        let (server, options) = (server.clone(), options.clone());
        async move {
            let login = CancellationToken::new();
            tokio::select! {
                result = serve_connection(stream, admission, &close, login.clone(), server, options) => result,
                Some(()) = login.run_until_cancelled(wait_for_login_timeout(&close)) => {
                    Err(io::ErrorKind::TimedOut.into())
                }
            }
        }
    })
    .await
}

async fn charge_body(
    State(service): State<Arc<dyn QueryService>>,
    Extension(session): Extension<Session>,
    request: extract::Request,
    next: Next,
) -> Response {
    let user = session.get_user().to_owned();
    let max_bytes = if request.uri().path() == UPLOAD_PATH {
        MAX_UPLOAD_MESSAGE_BYTES
    } else {
        MAX_MESSAGE_BYTES
    };
    let response = run_with_charged_body(service, user, max_bytes, request, next).await;
    response.unwrap_or_else(|error| convert_error(error).into_http())
}

async fn wait_for_login_timeout(close: &CloseSignal) {
    let drain = async {
        close.wait_for_request().await;
        sleep(DRAIN_LOGIN_TIMEOUT).await;
    };
    _ = timeout(LOGIN_TIMEOUT, drain).await;
}

/// Cancels `login` at the first call that has valid credentials.
async fn serve_connection(
    stream: TcpStream,
    admission: Admission,
    close: &CloseSignal,
    login: CancellationToken,
    server: Router,
    options: ServerOptions,
) -> io::Result<()> {
    let (mut stream, encryption) =
        accept_stream(stream, options.get_tls().as_ref().map(|tls| &tls.flight)).await?;
    // It runs before any message is decoded, so no handler can be reached without a session.
    let attach_session = move |mut request: extract::Request, next: Next| {
        let check = admission.check_capacity().and(encryption.clone());
        let (admission, options, login) = (admission.clone(), options.clone(), login.clone());
        async move {
            let headers = request.headers();
            let create_session = async {
                check?;
                access::create_session(headers, &options, &admission).await
            };
            match create_session.await {
                Ok((session, authorizer)) => {
                    request.extensions_mut().insert(session);
                    request.extensions_mut().insert(authorizer);
                }
                Err(error) => return convert_error(error).into_http(),
            }
            login.cancel();
            next.run(request).await
        }
    };
    let server = server.layer(from_fn(attach_session)).layer(from_fn(sessions::exchange_token));
    let service = TowerToHyperService::new(server);
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .serve_connection(TokioIo::new(&mut stream), service);
    close
        .run_connection(connection, |it| it.graceful_shutdown())
        .await
        .map_err(io::Error::other)?;
    // The client goes on acknowledging the last rows.
    discard_input(&mut stream).await;
    Ok(())
}
