//! Decides who a request is from, and keeps web pages out.
//!
//! A node without configured users trusts whoever reaches its loopback port, and a page in a local
//! browser can reach it. A page from another site sends a foreign `Origin`, and one that rebinds
//! its DNS name to the loopback address sends a foreign `Host`.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use shoal_core::{Error, ErrorKind, Result};

use super::error::ApiError;

/// The user of a request without credentials.
const DEFAULT_USER: &str = "analyst";

/// A request extension.
#[derive(Clone)]
pub(super) struct User(pub(super) String);

pub(super) async fn identify_user(mut request: Request, next: Next) -> Result<Response, ApiError> {
    refuse_web_pages(request.headers())?;
    let user = match request.headers().get(header::AUTHORIZATION) {
        Some(credentials) => parse_basic_user(credentials).ok_or_else(|| {
            Error::new(ErrorKind::InvalidPassword, "Authorization does not hold Basic credentials")
        })?,
        None => DEFAULT_USER.to_owned(),
    };
    request.extensions_mut().insert(User(user));
    let mut response = next.run(request).await;
    // Keeps a browser from running a result as a script or a page.
    response
        .headers_mut()
        .insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Ok(response)
}

fn refuse_web_pages(headers: &HeaderMap) -> Result<()> {
    let host = headers.get(header::HOST).map_or(&[][..], HeaderValue::as_bytes);
    let message = if !is_loopback(host) {
        "Host must be localhost or a loopback address"
    } else if let Some(origin) = headers.get(header::ORIGIN)
        && origin.as_bytes().strip_prefix(b"http://") != Some(host)
    {
        "Origin must be absent or equal to this node's address"
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::PermissionDenied, message))
}

fn is_loopback(host: &[u8]) -> bool {
    let Ok(authority) = Authority::try_from(host) else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn parse_basic_user(credentials: &HeaderValue) -> Option<String> {
    let (scheme, encoded) = credentials.to_str().ok()?.split_once(' ')?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    let (user, _password) = decoded.split_once(':')?;
    (scheme.eq_ignore_ascii_case("basic") && !user.is_empty()).then(|| user.to_owned())
}
