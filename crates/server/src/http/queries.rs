//! The handlers of `/v1/queries`.

use std::collections::BTreeMap;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::TryFutureExt;
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, QueryState, QueryStatus, WorkloadClass};
use shoal_sql::{Query, Session, Statement};

use super::access::User;
use super::error::{ApiError, format_error};
use super::results::{ResultFormat, stream_result};
use super::{DATABASE, MAX_BODY_BYTES, Service};
use crate::logins::Authorizer;
use crate::parsing::parse_script;
use crate::request_body::run_with_charged_body;
use crate::{QueryRequest, QueryService, ServerOptions};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;

/// Unknown fields are refused: a misspelt `idempotency_key` would otherwise go unnoticed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Submission {
    sql: String,
    workload_class: Option<WorkloadClass>,
    idempotency_key: Option<String>,
    #[serde(default)]
    settings: BTreeMap<String, String>,
}

impl Submission {
    /// Records an error as a rejection.
    async fn create_session(
        &self,
        service: &dyn QueryService,
        options: &ServerOptions,
        authorizer: &Authorizer,
    ) -> Result<Session, ApiError> {
        // The body may have arrived long after the headers.
        authorizer.check_revocation().await?;
        let mut session = options.create_session(&authorizer.get_login().user, DATABASE);
        match self.apply_settings(&mut session) {
            Ok(()) => Ok(session),
            Err(error) => Err(self.record_rejection(service, &session, error).await),
        }
    }

    async fn record_rejection(
        &self,
        service: &dyn QueryService,
        session: &Session,
        error: Error,
    ) -> ApiError {
        service.record_rejection(session, &self.sql, &error).await;
        error.into()
    }

    fn apply_settings(&self, session: &mut Session) -> Result<(), Error> {
        for (name, value) in &self.settings {
            session.set(name, value)?;
        }
        if let Some(class) = self.workload_class {
            session.set("shoal.workload_class", class.get_name())?;
        }
        Ok(())
    }

    fn create_request(self, session: Session, query: &Query) -> QueryRequest {
        let idempotency_key = self.idempotency_key;
        QueryRequest { idempotency_key, ..QueryRequest::new(session, query.clone(), Vec::new()) }
    }
}

/// Admits a large request body within the node's memory.
pub(super) async fn charge_body(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    Ok(run_with_charged_body(service, user, MAX_BODY_BYTES, request, next).await?)
}

pub(super) async fn submit_query(
    State(service): Service,
    Extension(authorizer): Extension<Authorizer>,
    Extension(options): Extension<ServerOptions>,
    submission: Result<Json<Submission>, JsonRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Json(submission) = submission?;
    let session = submission.create_session(&*service, &options, &authorizer).await?;
    if submission.idempotency_key.as_ref().is_some_and(|key| key.len() > MAX_IDEMPOTENCY_KEY_BYTES)
    {
        let message = format!("idempotency_key is longer than {MAX_IDEMPOTENCY_KEY_BYTES} bytes");
        let error = Error::new(ErrorKind::LimitExceeded, message);
        return Err(submission.record_rejection(&*service, &session, error).await);
    }
    let script = parse_script(&*service, &session, &submission.sql).await?;
    let status = match script.get_only_statement() {
        Some(Statement::Query(query)) => {
            service.submit(submission.create_request(session, query)).await?
        }
        Some(Statement::Reattach(reattach)) => {
            service.get_status(session.get_user(), reattach.get_query_id(&[])?).await?
        }
        _ => {
            return Err(submission
                .record_rejection(&*service, &session, report_other_statement())
                .await);
        }
    };
    let location = [(header::LOCATION, format!("/v1/queries/{}", status.query_id))];
    Ok((StatusCode::ACCEPTED, location, format_status(&status)))
}

/// Replies with the text of `EXPLAIN`, and accepts no query.
pub(super) async fn explain_query(
    State(service): Service,
    Extension(authorizer): Extension<Authorizer>,
    Extension(options): Extension<ServerOptions>,
    submission: Result<Json<Submission>, JsonRejection>,
) -> Result<String, ApiError> {
    let Json(submission) = submission?;
    let session = submission.create_session(&*service, &options, &authorizer).await?;
    let script = parse_script(&*service, &session, &submission.sql).await?;
    let Some(Statement::Query(query)) = script.get_only_statement() else {
        return Err(submission
            .record_rejection(&*service, &session, report_other_statement())
            .await);
    };
    Ok(service.explain(submission.create_request(session, query), false).await?)
}

fn report_other_statement() -> Error {
    Error::new(ErrorKind::Unsupported, "sql must be exactly one query")
}

pub(super) async fn get_status(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    Ok(format_status(&service.get_status(&user, id.parse()?).await?))
}

pub(super) async fn cancel_query(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    Ok(format_status(&service.cancel(&user, id.parse()?).await?))
}

pub(super) async fn get_result(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Extension(authorizer): Extension<Authorizer>,
    Path(id): Path<String>,
    version: Version,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let format = ResultFormat::negotiate(&headers)?;
    let id = id.parse()?;
    let memory = service.get_request_memory().open_codec(&user);
    let open_result =
        || service.wait_for_result(&user, id).map_ok(|it| authorizer.release_rows(it));
    Ok(stream_result(open_result, format, version, &memory).await?)
}

fn format_status(status: &QueryStatus) -> Json<Value> {
    let (state, error) = match &status.state {
        QueryState::Running => ("running", None),
        QueryState::Succeeded => ("succeeded", None),
        QueryState::Failed(error) => ("failed", Some(error)),
        QueryState::Cancelled(error) => ("cancelled", Some(error)),
    };
    Json(json!({
        "query_id": status.query_id.to_string(),
        "state": state,
        "driver": status.driver.to_string(),
        "snapshots": status.snapshots,
        "manifest_url": status.manifest_url,
        "error": error.map(format_error),
    }))
}
