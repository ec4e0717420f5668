//! Decides who a request is from, and keeps web pages out.
//!
//! A node without configured users trusts whoever reaches its loopback port, and a page in a local
//! browser can reach it. A page from another site sends a foreign `Origin`, and one that rebinds
//! its DNS name to the loopback address sends a foreign `Host`. With users, any `Host` is
//! accepted: a browser has no credentials to send to a rebound name.

use std::net::IpAddr;

use axum::extract::{Extension, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use shoal_core::{Error, ErrorKind, Result};

use super::error::{ApiError, BASIC_CHALLENGE};
use super::login::{SESSION_COOKIE, find_cookie, start_login};
use crate::ServerOptions;
use crate::authorization::{IMPERSONATION_HEADER, authenticate_header};
use crate::listener::Admission;
use crate::logins::{Authorizer, Credential, Login};
use crate::reload_gate::load_current_users;
use crate::tls::report_missing_tls;

/// These need no credentials, so load balancers and scrapers may read them without TLS.
const PLAINTEXT_PATHS: [&str; 2] = ["/health/ready", "/metrics"];

/// What a browser shows when its login dialog is dismissed.
const LOGIN_ERROR_TEXT: &str =
    "Shoal needs a valid user name and password. Reload this page to enter them.\n";

/// With this query, the web UI asks for a password instead of redirecting to the provider.
const PASSWORD_LOGIN_QUERY: &str = "password";

/// Names the user of Trino's protocol, whose clients send no password unless they have one.
const USER_HEADER: &str = "x-trino-user";

/// A request extension.
#[derive(Clone)]
pub(super) struct User(pub(super) String);

pub(super) async fn identify_user(
    State(options): State<ServerOptions>,
    Extension(admission): Extension<Admission>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (users, headers) = (load_current_users(&options.users).await, request.headers());
    let header = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let target = [IMPERSONATION_HEADER, USER_HEADER].iter().find_map(|it| get_header(headers, it));
    let provider = users.get_provider().filter(|it| it.has_web_client() && header.is_none());
    let is_page = request.uri().path() == "/";
    let login = match (provider, find_cookie(headers, SESSION_COOKIE)) {
        _ if let Some(user) = target.clone().filter(|_| users.is_empty()) => {
            Ok(Login::new(user, Credential::Anonymous))
        }
        _ if is_page && request.uri().query() == Some(PASSWORD_LOGIN_QUERY) => {
            authenticate_header(&users, header, &admission.throttle).await
        }
        (Some(_), Some(cookie)) if let Some(login) = users.verify_signed_login(cookie) => Ok(login),
        (Some(provider), _) if is_page => {
            return Ok(start_login(provider, &options, headers).await?);
        }
        // With a challenge, the browser would ask for a password.
        (Some(_), Some(_)) => {
            let error =
                Error::new(ErrorKind::InvalidPassword, "The login has expired. Reload this page.");
            return Err(ApiError { status: StatusCode::FORBIDDEN, error });
        }
        _ => authenticate_header(&users, header, &admission.throttle).await,
    };
    if is_page && login.as_ref().is_err_and(|error| error.kind == ErrorKind::InvalidPassword) {
        let challenge = [(header::WWW_AUTHENTICATE, BASIC_CHALLENGE)];
        return Ok((StatusCode::UNAUTHORIZED, challenge, LOGIN_ERROR_TEXT).into_response());
    }
    let login = users.select_user(login?, target).await?;
    admission.check_user(&login.user)?;
    request.extensions_mut().insert(User(login.user.clone()));
    request.extensions_mut().insert(Authorizer::new(&options.users, login));
    request.extensions_mut().insert(options);
    Ok(next.run(request).await)
}

/// Returns `None` for an empty header too.
pub(super) fn get_header(headers: &HeaderMap, name: &str) -> Option<String> {
    let value = String::from_utf8_lossy(headers.get(name)?.as_bytes());
    Some(value.trim().to_owned()).filter(|it| !it.is_empty())
}

/// Guards the connections without TLS to a node that has a certificate.
pub(super) async fn refuse_plaintext(
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !PLAINTEXT_PATHS.contains(&request.uri().path()) {
        return Err(report_missing_tls().into());
    }
    // A reply must not confirm a password that was sent in plaintext.
    request.headers_mut().remove(header::AUTHORIZATION);
    Ok(next.run(request).await)
}

pub(super) async fn refuse_web_pages(
    State(options): State<ServerOptions>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    check_host_and_origin(request.headers(), &options)?;
    let mut response = next.run(request).await;
    // Keeps a browser from running a result as a script or a page.
    response
        .headers_mut()
        .insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Ok(response)
}

fn check_host_and_origin(headers: &HeaderMap, options: &ServerOptions) -> Result<()> {
    let host = headers.get(header::HOST).map_or(&[][..], HeaderValue::as_bytes);
    let message = if options.users.load().is_empty() && !is_loopback(host) {
        "Host must be localhost or a loopback address"
    } else if let Some(origin) = headers.get(header::ORIGIN)
        && !is_same_origin(origin.as_bytes(), host)
    {
        "Origin must be absent or equal to this node's address"
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::PermissionDenied, message))
}

/// Either scheme is accepted, because a proxy may terminate TLS.
fn is_same_origin(origin: &[u8], host: &[u8]) -> bool {
    matches!(origin.strip_suffix(host), Some(b"http://" | b"https://"))
}

pub(super) fn is_loopback(host: &[u8]) -> bool {
    let Ok(authority) = Authority::try_from(host) else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
