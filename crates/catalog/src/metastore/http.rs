//! JSON over HTTP, for the REST and Glue catalogs. No error quotes a URL or a successful response,
//! which may hold credentials.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use bytes::{Bytes, BytesMut};
use chrono::DateTime;
use reqwest::header::{ETAG, HeaderMap, RETRY_AFTER};
use reqwest::redirect::Policy;
use reqwest::{Client, RequestBuilder, StatusCode};
use serde::Deserialize;
use shoal_core::{Error, ErrorKind, Result};

use super::{create_service_error, describe_error};

/// Fits the metadata of a table with a hundred thousand snapshots.
const MAX_RESPONSE_BYTES: usize = 256 << 20;

const MAX_QUOTED_CHARACTERS: usize = 300;

pub(super) struct Response {
    pub(super) status: StatusCode,
    pub(super) e_tag: Option<String>,
    /// Zero without a valid `Retry-After` header.
    pub(super) retry_delay: Duration,
    pub(super) body: Bytes,
}

impl Response {
    pub(super) fn parse_body<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        serde_json::from_slice(&self.body).map_err(|error| {
            let (line, column) = (error.line(), error.column());
            let cause = format!("unexpected JSON in the response, at line {line} column {column}");
            create_service_error(ErrorKind::Corrupt, cause)
        })
    }

    /// Creates the error for this status. `detail` is the server's explanation.
    pub(super) fn create_error(&self, detail: &str) -> Error {
        let kind = match self.status.as_u16() {
            401 | 403 => ErrorKind::PermissionDenied,
            501 => ErrorKind::Unsupported,
            408 | 429 | 500.. => ErrorKind::Unavailable,
            _ => ErrorKind::InvalidParameter,
        };
        let detail = String::from_iter(detail.chars().take(MAX_QUOTED_CHARACTERS));
        create_service_error(kind, format!("HTTP {}. {detail}", self.status).trim_end())
    }
}

/// The client follows no redirect, which could carry a request's credentials to another host.
pub(super) fn create_client(headers: HeaderMap) -> Result<Client> {
    let builder = Client::builder().user_agent(concat!("shoal/", env!("CARGO_PKG_VERSION")));
    builder.default_headers(headers).redirect(Policy::none()).build().map_err(convert_error)
}

/// Returns a response of any status.
pub(super) async fn send_request(request: RequestBuilder) -> Result<Response> {
    send_limited_request(request, MAX_RESPONSE_BYTES).await
}

/// Like [`send_request`], but also fails for a body of over `max_bytes`.
pub(super) async fn send_limited_request(
    request: RequestBuilder,
    max_bytes: usize,
) -> Result<Response> {
    let max_bytes = max_bytes.min(MAX_RESPONSE_BYTES);
    let mut response = request.send().await.map_err(convert_error)?;
    let get_header = |name| response.headers().get(name)?.to_str().ok();
    let e_tag = get_header(ETAG).map(String::from);
    let retry_delay = get_header(RETRY_AFTER).and_then(parse_retry_delay).unwrap_or_default();
    let mut body = BytesMut::new();
    while let Some(chunk) = response.chunk().await.map_err(convert_error)? {
        if body.len() + chunk.len() > max_bytes {
            let cause = format!("the response exceeds {max_bytes} bytes");
            return Err(create_service_error(ErrorKind::LimitExceeded, cause));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(Response { status: response.status(), e_tag, retry_delay, body: body.freeze() })
}

/// `text` is a number of seconds or a date.
fn parse_retry_delay(text: &str) -> Option<Duration> {
    text.parse().ok().map(Duration::from_secs).or_else(|| {
        let time = SystemTime::from(DateTime::parse_from_rfc2822(text).ok()?);
        time.duration_since(SystemTime::now()).ok()
    })
}

/// Concatenates a listing. `fetch_page` takes a page's token, and returns its items and the token of
/// the next page.
pub(super) async fn collect_pages<T, F>(fetch_page: impl Fn(Option<String>) -> F) -> Result<Vec<T>>
where
    F: Future<Output = Result<(Vec<T>, Option<String>)>>,
{
    let (mut items, mut seen_tokens, mut token) = (Vec::new(), HashSet::new(), None);
    loop {
        let (page, next_token) = fetch_page(token).await?;
        items.extend(page);
        token = next_token.filter(|token| !token.is_empty());
        match &token {
            None => return Ok(items),
            Some(token) if seen_tokens.insert(token.clone()) => {}
            Some(_) => {
                return Err(create_service_error(ErrorKind::Corrupt, "a page token was repeated"));
            }
        }
    }
}

pub(super) fn convert_error(error: reqwest::Error) -> Error {
    let kind =
        if error.is_builder() { ErrorKind::InvalidParameter } else { ErrorKind::Unavailable };
    create_service_error(kind, describe_error(&error.without_url()))
}
