//! Bearer tokens for a REST catalog: fixed, or from OAuth2's client credentials grant.

use std::time::{Duration, Instant};

use reqwest::{Client, Url};
use serde::Deserialize;
use serde_json::Value;
use shoal_core::Result;
use tokio::sync::Mutex;

use crate::metastore::http::send_request;
use crate::options::create_option_error;

const DEFAULT_SCOPE: &str = "catalog";

/// The lifetime of a token that states none.
const DEFAULT_LIFETIME_SECONDS: u64 = 3600;

pub(super) enum TokenSource {
    Fixed(Option<String>),
    Client { credentials: Box<ClientCredentials>, latest: Mutex<Option<Token>> },
}

pub(super) struct ClientCredentials {
    client_id: Option<String>,
    client_secret: String,
    /// `None` selects the catalog's own endpoint.
    token_url: Option<Url>,
    scope: String,
}

pub(super) struct Token {
    value: String,
    requested_at: Instant,
    lifetime: Duration,
}

#[derive(Deserialize)]
struct TokenResponse {
    access_token: String,
    expires_in: Option<u64>,
}

impl TokenSource {
    pub(super) fn from_client(credentials: ClientCredentials) -> Self {
        Self::Client { credentials: Box::new(credentials), latest: Mutex::default() }
    }

    /// Fetches a new token halfway through the lifetime of the latest, or if it is `rejected_token`.
    pub(super) async fn get_token(
        &self,
        client: &Client,
        api_url: &str,
        rejected_token: Option<String>,
    ) -> Result<Option<String>> {
        let (credentials, mut latest) = match self {
            Self::Fixed(token) => return Ok(token.clone()),
            Self::Client { credentials, latest } => (credentials, latest.lock().await),
        };
        latest.take_if(|token| {
            token.requested_at.elapsed() > token.lifetime / 2
                || rejected_token.as_ref() == Some(&token.value)
        });
        if latest.is_none() {
            *latest = Some(credentials.fetch_token(client, api_url).await?);
        }
        Ok(latest.as_ref().map(|token| token.value.clone()))
    }
}

impl ClientCredentials {
    pub(super) fn new(
        client_id: Option<String>,
        client_secret: String,
        token_url: Option<String>,
        scope: Option<String>,
    ) -> Result<Self> {
        let token_url = token_url.as_deref().map(Url::parse).transpose();
        Ok(Self {
            client_id,
            client_secret,
            token_url: token_url.map_err(|error| create_option_error("token_url", error))?,
            scope: scope.unwrap_or_else(|| DEFAULT_SCOPE.to_owned()),
        })
    }

    async fn fetch_token(&self, client: &Client, api_url: &str) -> Result<Token> {
        let request = match &self.token_url {
            Some(url) => client.post(url.clone()),
            None => client.post(format!("{api_url}/oauth/tokens")),
        };
        let mut form = vec![
            ("grant_type", "client_credentials"),
            ("client_secret", &self.client_secret),
            ("scope", &self.scope),
        ];
        form.extend(self.client_id.as_deref().map(|id| ("client_id", id)));
        let requested_at = Instant::now();
        let response = send_request(request.form(&form)).await?;
        if !response.status.is_success() {
            // Only the code is quoted: `error_description` is free text that may repeat the form.
            let body: Value = response.parse_body().unwrap_or_default();
            let code = body["error"].as_str().unwrap_or("no error code");
            return Err(
                response.create_error(&format!("No token for catalog.client_secret: {code}"))
            );
        }
        let TokenResponse { access_token, expires_in } = response.parse_body()?;
        let lifetime = Duration::from_secs(expires_in.unwrap_or(DEFAULT_LIFETIME_SECONDS));
        Ok(Token { value: access_token, requested_at, lifetime })
    }
}
