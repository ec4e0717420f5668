//! Authenticated requests to a REST catalog, below the prefix that the server assigns.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Client, Method, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;
use tokio::sync::OnceCell;

use super::oauth::TokenSource;
use crate::metastore::http::{Response, create_client, send_limited_request};
use crate::metastore::retries::send_once;
use crate::metastore::signing::RequestSigner;
use crate::metastore::{RetryPolicy, create_service_error};
use crate::options::{create_option_error, create_url_error};
use crate::{CatalogOptions, CommitError};

const RESERVED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Sent by servers that follow an early version of the specification, instead of 401.
const TOKEN_EXPIRED_STATUS: u16 = 419;

pub(super) struct RestClient {
    client: Client,
    /// Ends in `/v1`.
    api_url: String,
    warehouse: Option<String>,
    tokens: TokenSource,
    signer: Option<RequestSigner>,
    /// The values of the options `header.<name>`, which errors must not repeat.
    header_values: Vec<String>,
    config: OnceCell<ServerConfig>,
    pub(super) max_response_bytes: usize,
    pub(super) lookup_policy: RetryPolicy,
    /// For all requests but table lookups.
    pub(super) default_policy: RetryPolicy,
}

#[derive(Deserialize)]
pub(super) struct ServerConfig {
    pub(super) defaults: Option<HashMap<String, Value>>,
    pub(super) overrides: Option<HashMap<String, Value>>,
    endpoints: Option<Vec<String>>,
}

impl ServerConfig {
    /// A server that lists no endpoints may be older than that list, and still have views.
    pub(super) fn may_have_views(&self) -> bool {
        self.endpoints.as_ref().is_none_or(|all| all.iter().any(|it| it.contains("/views")))
    }

    pub(super) fn get_property(&self, key: &str) -> Option<&str> {
        let mut properties = self.overrides.iter().chain(&self.defaults);
        properties.find_map(|properties| properties.get(key)?.as_str())
    }

    /// Nessie moves a branch from the path of `uri` to `prefix`. A `uri` on another origin is
    /// ignored, so that credentials go only to the configured one.
    fn derive_root_url(&self, api_url: &str) -> String {
        let parse_origin = |url| Url::parse(url).map(|url| url.origin());
        let uri = self.overrides.as_ref().and_then(|overrides| overrides.get("uri")?.as_str());
        let api_url = match uri.filter(|uri| parse_origin(uri) == parse_origin(api_url)) {
            Some(uri) => &format!("{}/v1", uri.trim_end_matches('/')),
            None => api_url,
        };
        let prefix = self.get_property("prefix");
        format!("{api_url}/{}", prefix.unwrap_or_default()).trim_end_matches('/').to_owned()
    }
}

impl RestClient {
    /// `url` may have a `warehouse` parameter, which takes precedence.
    pub(super) fn new(
        url: &str,
        options: &CatalogOptions,
        headers: HeaderMap,
        storage: &Storage,
    ) -> Result<Self> {
        let mut url = Url::parse(url).map_err(create_url_error)?;
        let has_other_parameter = url.query_pairs().any(|(key, _)| key != "warehouse");
        if has_other_parameter || !url.username().is_empty() || url.password().is_some() {
            let cause =
                "credentials, and options other than warehouse, belong in [catalog] of --config";
            return Err(create_url_error(cause));
        }
        let warehouse = url.query_pairs().next().map(|(_, value)| value.into_owned());
        url.set_query(None);
        url.set_fragment(None);
        let api_url = format!("{}/v1", url.as_str().trim_end_matches('/'));
        let header_values =
            headers.values().map(|it| String::from_utf8_lossy(it.as_bytes()).into()).collect();
        let client = create_client(headers)?;
        let lookup_policy = RetryPolicy::for_lookups(storage);
        Ok(Self {
            signer: create_signer(options)?,
            tokens: TokenSource::new(options, client.clone(), &api_url)?,
            client,
            api_url,
            header_values,
            warehouse: warehouse.or(options.get_option("warehouse")),
            config: OnceCell::new(),
            max_response_bytes: storage.get_max_metadata_bytes() as usize,
            default_policy: lookup_policy.derive_without_hedging(),
            lookup_policy,
        })
    }

    pub(super) async fn load_config(&self) -> Result<&ServerConfig> {
        self.config.get_or_try_init(|| self.fetch_config()).await
    }

    async fn fetch_config(&self) -> Result<ServerConfig> {
        let query = Vec::from_iter(self.warehouse.as_deref().map(|name| ("warehouse", name)));
        let url = format!("{}/config", self.api_url);
        let response = self
            .get_url(&self.default_policy, &url, &query, None, self.max_response_bytes)
            .await?
            .ok_or_else(|| {
                let cause = format!("{url} was not found; check the URL and catalog.warehouse");
                create_service_error(ErrorKind::InvalidParameter, cause)
            })?;
        response.parse_body()
    }

    /// Returns a response with status 200 or 304, or `None` for 404.
    pub(super) async fn get_resource(
        &self,
        policy: &RetryPolicy,
        path: &[&str],
        query: &[(&str, &str)],
        header: Option<(&str, &str)>,
    ) -> Result<Option<Response>> {
        self.get_limited_resource(policy, path, query, header, self.max_response_bytes).await
    }

    /// Like [`Self::get_resource`], but fails for a body of over `max_bytes`.
    pub(super) async fn get_limited_resource(
        &self,
        policy: &RetryPolicy,
        path: &[&str],
        query: &[(&str, &str)],
        header: Option<(&str, &str)>,
        max_bytes: usize,
    ) -> Result<Option<Response>> {
        self.get_url(policy, &self.format_url(path).await?, query, header, max_bytes).await
    }

    /// Sends a request that changes the catalog, without retries.
    pub(super) async fn send_change(
        &self,
        method: Method,
        path: &[&str],
        query: &[(&str, &str)],
        body: Option<&Value>,
    ) -> std::result::Result<Response, CommitError> {
        let url = self.format_url(path).await?;
        // Without a token nothing is sent, so that failure is no uncertain outcome.
        self.tokens.get_token(None).await?;
        let create_request = || {
            let request = self.client.request(method.clone(), &url).query(query);
            body.into_iter().fold(request, RequestBuilder::json)
        };
        let reply =
            send_once(self.send_authenticated(create_request, self.max_response_bytes)).await;
        let (response, token) = reply.map_err(CommitError::Uncertain)?;
        let status = response.status.as_u16();
        if response.status.is_success() {
            return Ok(response);
        }
        let error = create_status_error(&response, token.as_deref(), &self.header_values);
        Err(match status {
            409 => CommitError::Refused(Error { kind: ErrorKind::WriteConflict, ..error }),
            // The specification calls the state of a commit unknown after 500, 502 and 504.
            // Proxies report a dropped request with codes such as 460 and 499.
            408 | 440..=500 | 502.. => {
                CommitError::Uncertain(Error { kind: ErrorKind::Unavailable, ..error })
            }
            _ => CommitError::Refused(error),
        })
    }

    async fn format_url(&self, path: &[&str]) -> Result<String> {
        let mut url = self.load_config().await?.derive_root_url(&self.api_url);
        for segment in path {
            url.push('/');
            url.extend(utf8_percent_encode(segment, RESERVED_CHARACTERS));
        }
        Ok(url)
    }

    async fn get_url(
        &self,
        policy: &RetryPolicy,
        url: &str,
        query: &[(&str, &str)],
        header: Option<(&str, &str)>,
        max_bytes: usize,
    ) -> Result<Option<Response>> {
        let create_request = || {
            let request = self.client.get(url).query(query);
            header.into_iter().fold(request, |request, (name, value)| request.header(name, value))
        };
        let retry_delay = Mutex::new(Duration::ZERO);
        let send = || async {
            let (response, token) = self.send_authenticated(create_request, max_bytes).await?;
            *retry_delay.lock() = response.retry_delay;
            check_status(response, token.as_deref(), &self.header_values)
        };
        policy.send_with_delay(send, || std::mem::take(&mut *retry_delay.lock())).await
    }

    /// Repeats a request whose token is rejected, once. Also returns the secret that it sent.
    async fn send_authenticated(
        &self,
        create_request: impl Fn() -> RequestBuilder,
        max_bytes: usize,
    ) -> Result<(Response, Option<String>)> {
        let mut rejected_token = None;
        for is_last in [false, true] {
            let mut token = self.tokens.get_token(rejected_token).await?;
            let mut request = token.iter().fold(create_request(), RequestBuilder::bearer_auth);
            if let Some(signer) = &self.signer {
                (request, token) = signer.sign_request(request).await?;
            }
            let response = send_limited_request(request, max_bytes).await?;
            if is_last || !matches!(response.status.as_u16(), 401 | TOKEN_EXPIRED_STATUS) {
                return Ok((response, token));
            }
            rejected_token = token;
        }
        unreachable!("the last iteration returns")
    }
}

fn create_signer(options: &CatalogOptions) -> Result<Option<RequestSigner>> {
    let region = options.get_option("region");
    let has_token = ["token", "client_secret"].iter().any(|key| options.get_option(key).is_some());
    match options.get_option("signing_name") {
        Some(_) if has_token => {
            Err(create_option_error("signing_name", "conflicts with token and client_secret"))
        }
        Some(service) => RequestSigner::new(service, region).map(Some),
        None if region.is_some() => Err(create_option_error("region", "requires signing_name")),
        None => Ok(None),
    }
}

/// Removes the options `header.<name>` from `options`, and returns them as headers.
pub(super) fn take_headers(options: &mut CatalogOptions) -> Result<HeaderMap> {
    const PREFIX: &str = "header.";
    let parse_header = |(key, value): (String, String)| {
        let name = HeaderName::try_from(&key[PREFIX.len()..]);
        let mut value = HeaderValue::try_from(value).map_err(|it| create_option_error(&key, it))?;
        value.set_sensitive(true);
        Ok((name.map_err(|error| create_option_error(&key, error))?, value))
    };
    options.take_prefixed(PREFIX).into_iter().map(parse_header).collect()
}

fn check_status(
    response: Response,
    token: Option<&str>,
    header_values: &[String],
) -> Result<Option<Response>> {
    match response.status {
        StatusCode::OK | StatusCode::NOT_MODIFIED => Ok(Some(response)),
        StatusCode::NOT_FOUND => Ok(None),
        _ => Err(create_status_error(&response, token, header_values)),
    }
}

fn create_status_error(
    response: &Response,
    token: Option<&str>,
    header_values: &[String],
) -> Error {
    let body: Value = response.parse_body().unwrap_or_default();
    let message = body["error"]["message"].as_str().unwrap_or_default();
    let message = token.map_or(message.to_owned(), |token| message.replace(token, "<token>"));
    response.create_error(&redact_header_values(message, header_values))
}

/// Also removes the last word of a value by itself, which is the secret of `Basic <secret>`.
fn redact_header_values(message: String, values: &[String]) -> String {
    let last_words = values.iter().filter_map(|value| value.split_whitespace().last());
    let mut secrets = Vec::from_iter(values.iter().map(|value| value.trim()).chain(last_words));
    secrets.retain(|secret| !secret.is_empty());
    secrets.sort_unstable_by_key(|secret| Reverse(secret.len()));
    secrets.into_iter().fold(message, |message, secret| message.replace(secret, "***"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_repeats_no_header_value() {
        let body = r#"{"error": {"message": "key k-1, k-12 and c2VjcmV0 are invalid"}}"#.into();
        let response = Response {
            status: StatusCode::FORBIDDEN,
            e_tag: None,
            retry_delay: Duration::ZERO,
            body,
        };
        let values = ["k-1", "k-12", "Basic c2VjcmV0", ""].map(String::from);
        let error = check_status(response, None, &values).err().unwrap();
        assert!(error.message.ends_with("key ***, *** and *** are invalid"), "{error}");
    }

    #[test]
    fn server_may_override_the_path_but_not_the_origin() {
        let derive_url = |uri| {
            let config =
                serde_json::json!({"overrides": {"uri": uri}, "defaults": {"prefix": "dev"}});
            ServerConfig::deserialize(config)
                .unwrap()
                .derive_root_url("https://a.test/iceberg/dev/v1")
        };
        assert_eq!(derive_url("https://a.test/iceberg/"), "https://a.test/iceberg/v1/dev");
        assert_eq!(derive_url("https://b.test/iceberg/"), "https://a.test/iceberg/dev/v1/dev");
    }
}
