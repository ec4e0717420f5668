//! Decides who a request is from, and keeps web pages out.
//!
//! A node without configured users trusts whoever reaches its loopback port, and a page in a local
//! browser can reach it. A page from another site sends a foreign `Origin`, and one that rebinds
//! its DNS name to the loopback address sends a foreign `Host`. With users, any `Host` is
//! accepted: a browser has no credentials to send to a rebound name.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use shoal_core::{Error, ErrorKind, Result};

use super::error::ApiError;
use crate::ServerOptions;

/// The user of a request without credentials, if no users are configured.
const DEFAULT_USER: &str = "analyst";

/// A request extension.
#[derive(Clone)]
pub(super) struct User(pub(super) String);

pub(super) async fn identify_user(
    State(options): State<ServerOptions>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let user = match request.headers().get(header::AUTHORIZATION) {
        None if options.users.is_empty() => DEFAULT_USER.to_owned(),
        authorization => {
            let (user, password) =
                authorization.and_then(parse_basic_credentials).ok_or_else(|| {
                    Error::new(
                        ErrorKind::InvalidPassword,
                        "Authorization must hold Basic credentials",
                    )
                })?;
            options.authenticate(&user, &password)?;
            user
        }
    };
    request.extensions_mut().insert(User(user));
    request.extensions_mut().insert(options);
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
    let message = if options.users.is_empty() && !is_loopback(host) {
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

/// The scheme is `https` behind a proxy that terminates TLS.
fn is_same_origin(origin: &[u8], host: &[u8]) -> bool {
    matches!(origin.strip_suffix(host), Some(b"http://" | b"https://"))
}

fn is_loopback(host: &[u8]) -> bool {
    let Ok(authority) = Authority::try_from(host) else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Returns the user and the password.
fn parse_basic_credentials(credentials: &HeaderValue) -> Option<(String, String)> {
    let (scheme, encoded) = credentials.to_str().ok()?.split_once(' ')?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    let (user, password) = decoded.split_once(':')?;
    (scheme.eq_ignore_ascii_case("basic") && !user.is_empty())
        .then(|| (user.to_owned(), password.to_owned()))
}
