//! A provider's public keys. The last ones that it published stay valid while it is down.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::tokens::PublicKey;

/// A key that the provider withdraws is accepted for at most this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// Tokens with unknown keys cause at most one fetch in this time.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
}

#[derive(Deserialize)]
struct KeyDocument {
    keys: Vec<PublicKey>,
}

/// When the latest fetch ended, and whether it succeeded.
type LastFetch = Option<(Instant, bool)>;

pub(super) struct KeySet {
    issuer: String,
    client: Client,
    keys: ArcSwap<Vec<PublicKey>>,
    /// Locked during a fetch.
    last_fetch: Mutex<LastFetch>,
}

impl KeySet {
    pub(super) fn new(issuer: &str) -> Result<Self> {
        parse_secure_url(issuer)?;
        let client = Client::builder().redirect(Policy::none()).timeout(REQUEST_TIMEOUT).build();
        let (keys, last_fetch) = Default::default();
        Ok(Self {
            issuer: issuer.to_owned(),
            client: client.map_err(convert_error)?,
            keys,
            last_fetch,
        })
    }

    pub(super) fn get_keys(&self) -> Arc<Vec<PublicKey>> {
        self.keys.load_full()
    }

    pub(super) async fn refresh_if_stale(&self) {
        let mut last_fetch = self.last_fetch.lock().await;
        if last_fetch
            .is_none_or(|(time, is_success)| !is_success || time.elapsed() > REFRESH_INTERVAL)
        {
            self.refresh_keys(&mut last_fetch).await;
        }
    }

    /// Concurrent calls share one fetch.
    pub(super) async fn load_key(&self, key_id: Option<&str>) {
        let has_key =
            || self.keys.load().iter().any(|it| key_id.is_none() || it.kid.as_deref() == key_id);
        if has_key() {
            return;
        }
        let requested_at = Instant::now();
        let mut last_fetch = self.last_fetch.lock().await;
        match *last_fetch {
            Some((time, _)) if time >= requested_at => return,
            Some((time, _)) => tokio::time::sleep_until(time + MIN_FETCH_INTERVAL).await,
            None => {}
        }
        self.refresh_keys(&mut last_fetch).await;
    }

    async fn refresh_keys(&self, last_fetch: &mut LastFetch) {
        let keys = self.fetch_keys().await.map(|keys| self.keys.store(Arc::new(keys)));
        if let Err(error) = &keys {
            tracing::warn!(%error, "cannot fetch the keys of oidc.issuer");
        }
        *last_fetch = Some((Instant::now(), keys.is_ok()));
    }

    async fn fetch_keys(&self) -> Result<Vec<PublicKey>> {
        let url = format!("{}/.well-known/openid-configuration", self.issuer.trim_end_matches('/'));
        let Discovery { issuer, jwks_uri } = self.fetch_document(&url).await?;
        if issuer != self.issuer {
            let message = format!("the provider calls itself {issuer:?}");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        Ok(self.fetch_document::<KeyDocument>(&jwks_uri).await?.keys)
    }

    async fn fetch_document<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        let response = self.client.get(parse_secure_url(url)?).send().await;
        let mut response = response.and_then(|it| it.error_for_status()).map_err(convert_error)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(convert_error)? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_DOCUMENT_BYTES {
                return Err(convert_error(format!("{url} exceeds {MAX_DOCUMENT_BYTES} bytes")));
            }
        }
        serde_json::from_slice(&body).map_err(convert_error)
    }
}

fn parse_secure_url(text: &str) -> Result<Url> {
    let is_secure = |url: &Url| {
        let is_loopback = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
        url.scheme() == "https" || url.scheme() == "http" && is_loopback
    };
    Url::parse(text).ok().filter(is_secure).ok_or_else(|| {
        Error::new(ErrorKind::InvalidParameter, "expected an https URL, or an http URL on loopback")
    })
}

fn convert_error(cause: impl ToString) -> Error {
    Error::new(ErrorKind::Unavailable, cause.to_string())
}
