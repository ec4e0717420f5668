//! The HTTP API.

mod access;
mod error;
mod login;
mod monitoring;
mod queries;
mod results;
mod trino;
mod ui;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::middleware::{from_fn, from_fn_with_state, map_request};
use axum::response::IntoResponse;
use axum::routing::{any_service, get, post};
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::Deserialize;
use tokio::net::TcpListener;
use tower_http::compression::predicate::SizeAbove;
use tower_http::compression::{CompressionLayer, CompressionLevel};

use self::error::ApiError;
use crate::authorization::authenticate_header;
use crate::drain::CloseSignal;
use crate::listener::{Admission, accept_connections};
use crate::tls::{ClientStream, accept_stream};
use crate::{QueryService, ServerOptions};

/// What `current_database()` returns if a request names no database.
const DATABASE: &str = "shoal";

/// Leaves room for the longest SQL text after JSON escaping.
const MAX_BODY_BYTES: usize = 8 * shoal_sql::MAX_SQL_BYTES;

/// Closes a connection that sends no request. It exceeds the idle timeouts of common client pools.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// A shorter body of known size fits in one packet.
const MIN_COMPRESSED_BYTES: u64 = 1024;

/// The prefixes of the metrics that tell a client nothing about the work of its query beyond its outcome
/// and duration. They include those of the alert rules.
const PUBLIC_METRIC_PREFIXES: [&str; 11] = [
    "shoal_build_info",
    "shoal_cluster_members",
    "shoal_cluster_other_version_members",
    "shoal_config_",
    "shoal_credential_",
    "shoal_node_ready",
    "shoal_queries_refused_total",
    "shoal_queries_rejected_total",
    "shoal_queries_total",
    "shoal_query_duration_seconds",
    "shoal_server_",
];

type Service = State<Arc<dyn QueryService>>;

/// Serves HTTP clients. Dropping the future closes the listener and every connection.
pub async fn serve_http(
    listener: TcpListener,
    service: Arc<dyn QueryService>,
    options: ServerOptions,
) -> io::Result<()> {
    let router = create_router(service, &options);
    let probe_router = router.clone().layer(from_fn(access::refuse_plaintext));
    accept_connections(listener, &options, |stream, admission, close| {
        let (router, probe_router, tls) = (router.clone(), probe_router.clone(), options.get_tls());
        async move {
            let (stream, encryption) =
                accept_stream(stream, tls.as_ref().map(|tls| &tls.http)).await?;
            serve_connection(stream, admission, close, encryption.map_or(probe_router, |()| router))
                .await
        }
    })
    .await
}

/// A layer applies only to the routes above it.
fn create_router(service: Arc<dyn QueryService>, options: &ServerOptions) -> Router {
    // The token is the credential.
    let token_routes = get(trino::get_page)
        .head(trino::acknowledge_request)
        .delete(trino::cancel_statement)
        .layer((Extension(options.clone()), Extension(trino::ReadAhead::default())));
    Router::new()
        .route("/v1/queries", post(queries::submit_query))
        .route("/v1/queries/{id}", get(queries::get_status).delete(queries::cancel_query))
        .route("/v1/queries/{id}/result", get(queries::get_result))
        .route("/v1/queries/{id}/progress", get(monitoring::get_progress))
        .route("/v1/queries/{id}/profile", get(monitoring::get_profile))
        .route("/v1/explain", post(queries::explain_query))
        .route("/v1/overview", get(monitoring::get_overview))
        .route("/v1/costs", get(monitoring::get_costs))
        .route(
            "/v1/nodes/{node_id}/statements/{id}",
            axum::routing::delete(monitoring::cancel_planning),
        )
        .route("/v1/statement", post(trino::post_statement).head(trino::acknowledge_request))
        .layer(from_fn_with_state(service.clone(), queries::charge_body))
        .merge(ui::create_ui_router())
        .layer(from_fn_with_state(options.clone(), access::identify_user))
        .route(login::CALLBACK_PATH, get(login::finish_login).with_state(options.clone()))
        .route("/v1/info", get(trino::get_server_info))
        .route("/v1/statement/{id}/{token}", token_routes)
        .route("/metrics", get(get_metrics).layer(Extension(options.clone())))
        .layer(from_fn_with_state(options.clone(), access::refuse_web_pages))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(
            CompressionLayer::new()
                .quality(CompressionLevel::Fastest)
                .compress_when(SizeAbove::new(MIN_COMPRESSED_BYTES)),
        )
        .layer(map_request(disable_http_10_compression))
        // A load balancer's probe may have any `Host`.
        .route("/health/ready", get(get_readiness))
        .with_state(service)
}

/// A compressed body has no `Content-Length`, without which HTTP/1.0 cannot detect its truncation.
async fn disable_http_10_compression(mut request: Request) -> Request {
    if request.version() < Version::HTTP_11 {
        request.headers_mut().remove(header::ACCEPT_ENCODING);
    }
    request
}

async fn serve_connection(
    stream: ClientStream,
    admission: Admission,
    close: CloseSignal,
    api: Router,
) -> io::Result<()> {
    let capacity = admission.check_capacity();
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).keep_alive(capacity.is_ok());
    let router = match capacity {
        Ok(()) => Router::new().fallback_service(api).layer(Extension(admission)),
        // A load balancer would take a node that refuses its probe for dead.
        Err(error) => Router::new()
            .route("/health/ready", any_service(api))
            .fallback(async move || ApiError::from(error)),
    };
    let connection =
        builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    close.run_connection(connection, |it| it.graceful_shutdown()).await.map_err(io::Error::other)
}

#[derive(Deserialize)]
struct ReadinessParameters {
    /// Some load balancers keep a server's sessions only for a particular status.
    not_ready_status: Option<u16>,
}

async fn get_readiness(
    State(service): Service,
    Query(parameters): Query<ReadinessParameters>,
) -> impl IntoResponse {
    match parameters
        .not_ready_status
        .map_or(Ok(StatusCode::SERVICE_UNAVAILABLE), StatusCode::from_u16)
    {
        Ok(status) if status.is_client_error() || status.is_server_error() => {
            match service.is_ready() {
                true => (StatusCode::OK, "ready\n"),
                false => (status, "not ready\n"),
            }
        }
        _ => (StatusCode::BAD_REQUEST, "not_ready_status must be between 400 and 599\n"),
    }
}

async fn get_metrics(
    State(service): Service,
    Extension(options): Extension<ServerOptions>,
    Extension(admission): Extension<Admission>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let (users, mut text) = (options.users.load_full(), service.render_metrics());
    let may_see_all = async {
        let header = headers.get(header::AUTHORIZATION)?.as_bytes();
        let login = authenticate_header(&users, Some(header), &admission.throttle).await.ok()?;
        users.get_grants(&login.user).check_statistics("metrics").ok()
    };
    // On a quiet node, any count of work tells which files a condition pruned by the bounds of hidden rows.
    if users.has_policies() && may_see_all.await.is_none() {
        let is_public = |line: &&str| {
            let name = line.trim_start_matches("# TYPE ").trim_start_matches("# HELP ");
            PUBLIC_METRIC_PREFIXES.iter().any(|it| name.starts_with(it))
        };
        text = text.split_inclusive('\n').filter(is_public).collect();
    }
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}
