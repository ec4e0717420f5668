//! Derives a call's session from its headers.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{self, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use shoal_core::Result;
use shoal_sql::Session;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::{Request, Status};

use super::error::convert_error;
use crate::authorization::{IMPERSONATION_HEADER, authenticate_header, get_credentials};
use crate::listener::Admission;
use crate::logins::Authorizer;
use crate::reload_gate::load_current_users;
use crate::{QueryService, ServerOptions};

pub(super) const AUTHORIZATION: &str = "authorization";

/// The header `shoal-set-<name>` changes the setting `<name>` for one call.
const SETTING_PREFIX: &str = "shoal-set-";

/// What `current_database()` returns.
const DATABASE: &str = "shoal";

pub(super) async fn create_session(
    headers: &HeaderMap,
    options: &ServerOptions,
    admission: &Admission,
) -> Result<(Session, Authorizer)> {
    let (users, header) = (load_current_users(&options.users).await, headers.get(AUTHORIZATION));
    let login =
        authenticate_header(&users, header.map(|it| it.as_bytes()), &admission.throttle).await?;
    let target =
        headers.get(IMPERSONATION_HEADER).map(|it| String::from_utf8_lossy(it.as_bytes()).into());
    let login = users.select_user(login, target).await?;
    admission.check_user(&login.user)?;
    Ok((options.create_session(&login.user, DATABASE), Authorizer::new(&options.users, login)))
}

/// A layer that applies the settings in a call's headers. The query log gets an invalid one as a `SET`.
pub(super) async fn apply_settings(
    State(service): State<Arc<dyn QueryService>>,
    Extension(mut session): Extension<Session>,
    mut request: extract::Request,
    next: Next,
) -> Response {
    for (key, value) in request.headers() {
        let Some(name) = key.as_str().strip_prefix(SETTING_PREFIX) else { continue };
        let value = String::from_utf8_lossy(value.as_bytes());
        if let Err(error) = session.set(name, &value) {
            let sql = format!("SET {name} = '{}'", value.replace('\'', "''"));
            service.record_rejection(&session, &sql, &error).await;
            return convert_error(error).into_http();
        }
    }
    request.extensions_mut().insert(session);
    next.run(request).await
}

pub(super) fn get_session<T>(request: &Request<T>) -> &Session {
    request.extensions().get().expect("a layer attaches a session to every call")
}

pub(super) fn get_authorizer<T>(request: &Request<T>) -> &Authorizer {
    request.extensions().get().expect("a layer attaches an authorizer to every call")
}

/// Returns the session of a unary call, whose message may have arrived long after its headers.
pub(super) async fn refresh_session<T>(request: &Request<T>) -> Result<Session, Status> {
    get_authorizer(request).refresh_session(get_session(request)).await.map_err(convert_error)
}

/// Returns the `authorization` header for the calls that follow a handshake.
pub(super) fn create_bearer_token(metadata: &MetadataMap) -> Option<AsciiMetadataValue> {
    format!("Bearer {}", get_credentials(metadata.get(AUTHORIZATION)?.as_bytes())?).parse().ok()
}
