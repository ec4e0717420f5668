//! Bearer tokens for a REST catalog: fixed, or from OAuth2's client credentials grant.

use std::time::{Duration, Instant};

use reqwest::{Client, Url};
use serde::Deserialize;
use serde_json::Value;
use shoal_core::Result;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::metastore::http::send_request;
use crate::options::create_option_error;

const DEFAULT_SCOPE: &str = "catalog";

/// The lifetime of a token that states none.
const DEFAULT_LIFETIME_SECONDS: u32 = 3600;

/// How long requests wait for a new token while the current one is valid.
const EARLY_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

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
    refresh_at: Instant,
    expires_at: Instant,
}

#[derive(Deserialize)]
struct TokenResponse {
    access_token: String,
    /// A number of seconds, which Entra ID's version 1 endpoint sends as a string.
    #[serde(default)]
    expires_in: Value,
}

impl TokenSource {
    pub(super) fn from_client(credentials: ClientCredentials) -> Self {
        Self::Client { credentials: Box::new(credentials), latest: Mutex::default() }
    }

    /// Fetches a new token halfway through the lifetime of the latest, or if it is `rejected_token`.
    /// If that fails, a valid token stays in use for half of its remaining lifetime.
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
        let now = Instant::now();
        latest.take_if(|token| {
            token.expires_at <= now || rejected_token.as_ref() == Some(&token.value)
        });
        match &mut *latest {
            None => *latest = Some(credentials.fetch_token(client, api_url).await?),
            Some(token) if token.refresh_at <= now => {
                token.refresh_at = now + (token.expires_at - now) / 2;
                match timeout(EARLY_REFRESH_TIMEOUT, credentials.fetch_token(client, api_url)).await
                {
                    Ok(Ok(new_token)) => *token = new_token,
                    Ok(Err(error)) => tracing::warn!(%error, "cannot refresh the catalog token"),
                    Err(_) => tracing::warn!("the refresh of the catalog token timed out"),
                }
            }
            Some(_) => {}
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
        let seconds = expires_in.to_string().trim_matches('"').parse();
        let lifetime = Duration::from_secs(seconds.unwrap_or(DEFAULT_LIFETIME_SECONDS).into());
        Ok(Token {
            value: access_token,
            refresh_at: requested_at + lifetime / 2,
            expires_at: requested_at + lifetime,
        })
    }
}
