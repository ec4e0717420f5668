//! The handlers that show the cluster and where a query's time went.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use shoal_core::{Error, ErrorKind, NodeId};
use shoal_monitor::{CostRanking, CostSelection, Overview, QueryRecord};

use super::Service;
use super::access::User;
use super::error::ApiError;

pub(super) async fn get_overview(
    State(service): Service,
    Extension(User(user)): Extension<User>,
) -> Result<Json<Overview>, ApiError> {
    Ok(Json(service.get_overview(&user).await?))
}

pub(super) async fn get_costs(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    selection: Result<Query<CostSelection>, QueryRejection>,
) -> Result<Json<CostRanking>, ApiError> {
    let Query(selection) =
        selection.map_err(|it| Error::new(ErrorKind::InvalidParameter, it.body_text()))?;
    Ok(Json(service.rank_costs(&user, selection).await?))
}

pub(super) async fn cancel_planning(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Path((node_id, id)): Path<(NodeId, String)>,
) -> Result<Json<()>, ApiError> {
    Ok(Json(service.cancel_planning(&user, node_id, id.parse()?).await?))
}

pub(super) async fn get_progress(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<QueryRecord>, ApiError> {
    Ok(Json(service.get_progress(&user, id.parse()?).await?))
}

/// Replies with JSON, or with the text of `EXPLAIN ANALYZE` if the client prefers that.
pub(super) async fn get_profile(
    State(service): Service,
    Extension(User(user)): Extension<User>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let report = service.get_report(&user, id.parse()?).await?;
    let accept = headers.get(header::ACCEPT);
    if accept.is_some_and(|value| value.as_bytes().starts_with(b"text/plain")) {
        return Ok(report.to_string().into_response());
    }
    Ok(Json(report).into_response())
}
