//! Trino's client protocol.
//!
//! A node keeps nothing between two requests: the client holds its session in headers, and its
//! position in a sealed [`Token`] in `nextUri`. So any node can continue any statement.
//!
//! Clients repeat a `POST` whose reply is lost, and the protocol has no idempotency key. So a `POST`
//! only chooses the query's ID, and the first `GET` starts it by a conditional create under that ID.
//! The exception is a dashboard's query, which only reads: it starts at once, without a known ID,
//! and so may finish with one write.

mod client_session;
mod columns;
mod commands;
mod errors;
mod execution;
mod pages;
mod read_ahead;
mod responses;
mod tokens;
mod transactions;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::StringRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result, WorkloadClass};
use shoal_sql::{Query, Statement, WriteAction};
use tokio::time::sleep;

use self::client_session::{ClientSession, has_parametric_datetime};
use self::commands::{Decision, interpret_statement};
use self::execution::{Execution, PendingStatement, is_poll_failure};
pub(super) use self::read_ahead::ReadAhead;
use self::responses::{Reply, Responder};
use self::tokens::{Position, Token};
use self::transactions::check_transaction;
use super::Service;
use super::error::ApiError;
use crate::listener::Admission;
use crate::logins::Authorizer;
use crate::{QueryRequest, QueryService, ServerOptions};

/// The version of Trino whose behaviour the dialect follows. Clients select features by it.
const TRINO_VERSION: &str = "434";

/// A longer statement is stored in the ledger, since proxies limit a URL to about 8 KiB.
const MAX_INLINE_STATEMENT_BYTES: usize = 4 << 10;

/// A query fails after this many polls in a row that a fault of the node or the store has failed.
const MAX_FAILED_POLL_COUNT: u8 = 30;
const FAILED_POLL_DELAY: Duration = Duration::from_millis(500);

pub(super) async fn get_server_info(State(service): Service) -> Json<Value> {
    Json(json!({
        "nodeVersion": {"version": TRINO_VERSION},
        "environment": "shoal",
        "coordinator": true,
        "starting": !service.is_ready(),
    }))
}

/// Answers `POST /v1/statement`. The reply never has rows, which some clients would drop.
pub(super) async fn post_statement(
    State(service): Service,
    Extension(authorizer): Extension<Authorizer>,
    Extension(options): Extension<ServerOptions>,
    headers: HeaderMap,
    sql: Result<String, StringRejection>,
) -> Result<Response, ApiError> {
    let sql = sql.map_err(|rejection| ApiError {
        status: rejection.status(),
        error: Error::new(ErrorKind::ProtocolViolation, rejection.body_text()),
    })?;
    let responder = Responder::new(&*service, &options, &headers).await?;
    let (query_id, retention) = responder.polling.allocate_query_id(false);
    // The body may have arrived long after the headers.
    authorizer.check_revocation().await?;
    let login = authorizer.get_login();
    let mut token = Token::new(login.user.clone(), query_id, has_parametric_datetime(&headers));
    token.credential = login.credential;
    let reply = open_statement(&service, &options, &headers, sql, &mut token, retention).await;
    Ok(responder.create_response(token, reply.unwrap_or_else(Reply::Failed)))
}

/// Runs a command, or moves `token` to where the first `GET` continues.
async fn open_statement(
    service: &Arc<dyn QueryService>,
    options: &ServerOptions,
    headers: &HeaderMap,
    sql: String,
    token: &mut Token,
    retention: Duration,
) -> Result<Reply> {
    let client = ClientSession::from_headers(headers)?;
    let session = client.create_session(options, &token.user)?;
    let decision = interpret_statement(&**service, &session, headers, sql).await?;
    let (task, sql, script) = match decision {
        Decision::Complete(update) => return Ok(Reply::Updated(update)),
        Decision::Defer { task, sql, script } => (task, sql, script),
    };
    let write =
        script.get_only_statement().and_then(Statement::get_query).and_then(Query::get_write);
    if let Err(error) = check_transaction(&session, headers, write) {
        service.record_rejection(&session, &sql, &error).await;
        return Err(error);
    }
    let is_write = write.is_some();
    token.is_write = is_write;
    if is_write {
        token.query_id = service.get_polling_service()?.allocate_query_id(true).0;
    }
    if write.is_some_and(|it| {
        !matches!(
            it.action,
            WriteAction::Insert | WriteAction::ChangeRows { .. } | WriteAction::Truncate
        )
    }) {
        token.issuer = Some(service.get_polling_service()?.get_node_id());
    }
    if let Some(Statement::Query(query)) = script.get_only_statement()
        && !is_write
        && session.get_workload_class() == WorkloadClass::Dashboard
    {
        match service.submit(QueryRequest::new(session, query.clone(), Vec::new())).await {
            Ok(status) => {
                token.query_id = status.query_id;
                return Ok(Reply::Pending);
            }
            Err(error) if is_poll_failure(&error) => {}
            Err(error) => return Err(error),
        }
    }
    drop(script);
    let polling = service.get_polling_service()?;
    let statement = PendingStatement { client, task, sql }.encode();
    let inline_statement = if statement.len() <= MAX_INLINE_STATEMENT_BYTES {
        Some(statement)
    } else {
        polling.save_statement(token.query_id, statement.into()).await?;
        None
    };
    // A later start could follow the deletion of the records that exclude a second one.
    let deadline_seconds = (polling.get_cluster_time() + retention).as_secs();
    token.position = Position::Start { inline_statement, deadline_seconds, is_write };
    Ok(Reply::Pending)
}

/// Answers `GET nextUri`.
pub(super) async fn get_page(
    State(service): Service,
    Extension(options): Extension<ServerOptions>,
    Extension(admission): Extension<Admission>,
    Extension(read_ahead): Extension<ReadAhead>,
    Path(segments): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let responder = Responder::new(&*service, &options, &headers).await?;
    let mut token = responder.open_token(&segments.into())?;
    let failed_poll_count = std::mem::take(&mut token.failed_poll_count);
    let login = responder.check_login(&mut token, &headers, &admission).await;
    if let Err(error) = &login
        && !token.is_write
        && !is_poll_failure(error)
    {
        return Err(error.clone().into());
    }
    admission.check_user(&token.user)?;
    let poll = async {
        login?;
        match read_ahead.take_page(&token, &options.users.load_full()).await {
            Some((reply, next_token)) => {
                token = next_token;
                Ok(reply)
            }
            None => Execution::new(&*service, &options)?.poll_statement(&mut token).await,
        }
    };
    let outcome = poll.await;
    if let Ok(Reply::Rows { is_last: false, .. }) = outcome {
        let (service, options, mut next_token) = (service.clone(), options.clone(), token.clone());
        read_ahead.start_page(token.clone(), options.users.load_full(), async move {
            let reply =
                Execution::new(&*service, &options)?.poll_statement(&mut next_token).await?;
            Ok((reply, next_token))
        });
    }
    let reply = match outcome {
        Ok(reply) => reply,
        // Clients repeat an error status only a few times, and without a delay.
        Err(error) if is_poll_failure(&error) && failed_poll_count < MAX_FAILED_POLL_COUNT => {
            sleep(FAILED_POLL_DELAY).await;
            token.failed_poll_count = failed_poll_count + 1;
            Reply::Pending
        }
        Err(error) => Execution::new(&*service, &options)?.report_failure(&mut token, error).await,
    };
    Ok(responder.create_response(token, reply))
}

/// Answers `HEAD`: a test of the credentials, or a heartbeat, which no query needs.
pub(super) async fn acknowledge_request() -> StatusCode {
    StatusCode::OK
}

/// Answers `DELETE nextUri`.
pub(super) async fn cancel_statement(
    State(service): Service,
    Extension(options): Extension<ServerOptions>,
    Extension(admission): Extension<Admission>,
    Path(segments): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let responder = Responder::new(&*service, &options, &headers).await?;
    let mut token = responder.open_token(&segments.into())?;
    // A client must be able to stop its own write, which that does not start.
    if !token.is_write {
        responder.check_login(&mut token, &headers, &admission).await?;
    }
    admission.check_user(&token.user)?;
    Execution::new(&*service, &options)?.cancel_statement(token).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}
