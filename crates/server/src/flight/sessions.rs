//! The temporary objects of a Flight client, which are in the ledger under the ID in its session token.
//! The client repeats the token: JDBC as a cookie, and ADBC as a suffix of its `authorization` header.
//!
//! A client may ignore the headers of any reply, or adopt them late. So only a call that already
//! carries a token may change an object, and every token of a session leads to its latest state.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, COOKIE, SET_COOKIE};
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{Session, TemporaryObjects};

use crate::QueryService;

const TOKEN_PREFIX: &str = "shoal-session=";
/// Every call of a session loads its objects.
const MAX_STATE_BYTES: usize = 8 << 20;

/// The tokens of one call.
#[derive(Clone, Default)]
pub(super) struct SessionState {
    /// Whether the request had a token, which proves that the client repeats it.
    has_sent_token: bool,
    /// Clones share it.
    latest_token: Arc<Mutex<Option<String>>>,
}

impl SessionState {
    /// Makes the reply carry a token, unless the client has one.
    pub(super) fn issue_token(&self, service: &dyn QueryService) {
        if let Ok(writes) = service.get_write_service() {
            self.latest_token.lock().get_or_insert_with(|| writes.create_session_token());
        }
    }

    /// Returns the latest token. Fails if the client's next call might not find a changed object.
    pub(super) fn require_token(&self) -> Result<String> {
        self.get_token().filter(|_| self.has_sent_token).ok_or_else(|| {
            let message = "a temporary object needs a session token: call Handshake or GetSqlInfo, and repeat the cookie shoal-session or the authorization header of its reply in every call";
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }

    /// Makes `objects` those of the client's next calls.
    pub(super) async fn save_objects(
        &self,
        service: &dyn QueryService,
        session: &Session,
        objects: TemporaryObjects,
    ) -> Result<()> {
        if objects.measure_bytes() > MAX_STATE_BYTES {
            let message = format!(
                "the definitions and small tables of a Flight SQL session exceed {MAX_STATE_BYTES} bytes: drop some"
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        let (mut session, token) = (session.clone(), self.require_token()?);
        session.set_temporary_objects(objects);
        let token = service.get_write_service()?.save_session(&session, &token).await?;
        *self.latest_token.lock() = Some(token);
        Ok(())
    }

    /// Returns `session` with its objects. Unless those `are_needed`, it reads the ledger only if
    /// they may be due for renewal, and an error of that read has no effect.
    pub(super) async fn attach_objects(
        &self,
        service: &dyn QueryService,
        session: &Session,
        are_needed: bool,
    ) -> Result<Session> {
        let objects = match (self.get_token(), service.get_write_service()) {
            (Some(token), Ok(writes)) if are_needed || !writes.is_recent_session(&token) => {
                match writes.load_session(session.get_user(), &token).await {
                    Ok((token, objects)) => {
                        *self.latest_token.lock() = Some(token);
                        objects
                    }
                    Err(error) if are_needed => return Err(error),
                    Err(_) => TemporaryObjects::default(),
                }
            }
            _ => TemporaryObjects::default(),
        };
        let mut session = session.clone();
        session.set_temporary_objects(objects);
        Ok(session)
    }

    fn get_token(&self) -> Option<String> {
        self.latest_token.lock().clone()
    }
}

/// A layer that precedes authentication. It moves the token from the request's headers to a
/// [`SessionState`], and a new one from there to the response's.
pub(super) async fn exchange_token(mut request: Request, next: Next) -> Response {
    let headers = request.headers_mut();
    let (credentials, suffix) = split_authorization(headers);
    match &credentials {
        Some(credentials) => headers.insert(AUTHORIZATION, credentials.clone()),
        None => headers.remove(AUTHORIZATION),
    };
    let cookies = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
    let cookie =
        cookies.flat_map(|it| it.split(';')).find_map(|it| it.trim().strip_prefix(TOKEN_PREFIX));
    let sent_token = cookie.map(str::to_owned).or(suffix);
    let state = SessionState {
        has_sent_token: sent_token.is_some(),
        latest_token: Arc::new(Mutex::new(sent_token.clone())),
    };
    request.extensions_mut().insert(state.clone());

    let mut response = next.run(request).await;
    // The reply to a handshake has new credentials, which replace the suffix too.
    let new_credentials = response.headers().get(AUTHORIZATION).cloned();
    let is_needed = |it: &String| new_credentials.is_some() || Some(it) != sent_token.as_ref();
    if let Some(token) = state.get_token().filter(is_needed) {
        let (cookie, credentials) =
            (format!("{TOKEN_PREFIX}{token}"), new_credentials.or(credentials));
        let credentials = credentials.as_ref().map_or(&[][..], HeaderValue::as_bytes);
        let authorization = [credentials, b";", cookie.as_bytes()].concat();
        let headers = [(SET_COOKIE, cookie.as_bytes()), (AUTHORIZATION, &authorization)];
        let headers =
            headers.map(|(name, value)| Some((name, HeaderValue::from_bytes(value).ok()?)));
        for (name, value) in headers.into_iter().flatten() {
            response.headers_mut().insert(name, value);
        }
    }
    response
}

/// Returns the first credentials, and the suffix of any. ADBC sends a token of OAuth in a header of its own.
fn split_authorization(headers: &HeaderMap) -> (Option<HeaderValue>, Option<String>) {
    let (mut first_credentials, mut token) = (None, None);
    for value in headers.get_all(AUTHORIZATION) {
        let parts = value.to_str().ok().and_then(|it| it.rsplit_once(&format!(";{TOKEN_PREFIX}")));
        let credentials = parts.and_then(|it| it.0.parse().ok()).unwrap_or_else(|| value.clone());
        first_credentials.get_or_insert(credentials);
        token = token.or(parts.map(|it| it.1.to_owned()));
    }
    (first_credentials.filter(|it| !it.is_empty()), token)
}
