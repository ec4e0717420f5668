//! Bearer tokens for a REST catalog: fixed, or from OAuth2's client credentials grant.

use std::time::Duration;

use reqwest::{Client, RequestBuilder, Url};
use serde::Deserialize;
use serde_json::Value;
use shoal_core::Result;
use shoal_storage::{IssuedSecret, RenewingSecret};
use tokio::runtime::Handle;

use crate::CatalogOptions;
use crate::metastore::http::send_request;
use crate::options::create_option_error;

/// The options that become fields of the token request.
const FORM_KEYS: [&str; 5] = ["client_id", "client_secret", "scope", "audience", "resource"];
const DEFAULT_SCOPE: &str = "catalog";

/// The lifetime of a token that states none.
const DEFAULT_LIFETIME_SECONDS: u32 = 3600;

const TOKEN_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) enum TokenSource {
    Fixed(Option<String>),
    Client(RenewingSecret<String>),
}

#[derive(Deserialize)]
struct TokenResponse {
    access_token: String,
    /// A number of seconds, which Entra ID's version 1 endpoint sends as a string.
    #[serde(default)]
    expires_in: Value,
}

impl TokenSource {
    /// `api_url` is the catalog's, which has the default token endpoint.
    pub(super) fn new(options: &CatalogOptions, client: Client, api_url: &str) -> Result<Self> {
        let has_option = |key| options.get_option(key).is_some();
        if !has_option("client_secret") {
            if FORM_KEYS.into_iter().any(has_option) || has_option("token_url") {
                return Err(create_option_error("client_secret", "missing key"));
            }
            return Ok(Self::Fixed(options.get_option("token")));
        }
        if has_option("token") {
            return Err(create_option_error("token", "conflicts with client_secret"));
        }
        let url = options.get_option("token_url").unwrap_or(format!("{api_url}/oauth/tokens"));
        let url = Url::parse(&url).map_err(|error| create_option_error("token_url", error))?;
        let mut form = vec![("grant_type", "client_credentials".to_owned())];
        form.extend(FORM_KEYS.into_iter().filter_map(|key| Some((key, options.get_option(key)?))));
        form.extend((!has_option("scope")).then(|| ("scope", DEFAULT_SCOPE.to_owned())));
        let issue = move || fetch_token(client.post(url.clone()).form(&form));
        Ok(Self::Client(RenewingSecret::new(Handle::current(), issue)))
    }

    /// Returns a token, which is not `rejected_token` if another can be had.
    pub(super) async fn get_token(&self, rejected_token: Option<String>) -> Result<Option<String>> {
        match self {
            Self::Fixed(token) => Ok(token.clone()),
            Self::Client(token) => {
                token.replace_value_if(|it| Some(it) == rejected_token.as_ref()).await.map(Some)
            }
        }
    }
}

async fn fetch_token(request: RequestBuilder) -> Result<IssuedSecret<String>> {
    let response = send_request(request.timeout(TOKEN_REQUEST_TIMEOUT)).await?;
    if !response.status.is_success() {
        // Only the code is quoted: `error_description` is free text that may repeat the form.
        let body: Value = response.parse_body().unwrap_or_default();
        let code = body["error"].as_str().unwrap_or("no error code");
        return Err(response.create_error(&format!("No token for catalog.client_secret: {code}")));
    }
    let TokenResponse { access_token, expires_in } = response.parse_body()?;
    let seconds = expires_in.to_string().trim_matches('"').parse();
    let lifetime = Duration::from_secs(seconds.unwrap_or(DEFAULT_LIFETIME_SECONDS).into());
    Ok(IssuedSecret { value: access_token, renewal_delay: lifetime / 2, lifetime })
}
