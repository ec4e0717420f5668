//! Signs users in with the tokens of an OpenID Connect provider.

mod keys;
mod tokens;

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use shoal_core::{Error, ErrorKind, Result, derive_name_id};

use self::keys::KeySet;
pub(crate) use self::tokens::MAX_TOKEN_BYTES;
use self::tokens::SignedToken;
use crate::external_users::{ExternalOptions, ExternalUsers};
use crate::logins::{Credential, Login};
use crate::users::report_failed_authentication;

/// The user name with which a client sends a token as its password.
pub(crate) const OIDC_USER: &str = "oidc";
/// The user name with which a PostgreSQL client asks for OAUTHBEARER.
pub(crate) const OAUTH_USER: &str = "oauth";

/// The table `[oidc]` of the configuration. It holds a secret, and so has no `Debug`.
pub struct OidcOptions {
    /// The claim `iss`, and the URL under which the provider publishes its keys.
    pub issuer: String,
    /// A value that the claim `aud` must have.
    pub audience: String,
    /// The claim that lists a user's groups.
    pub groups_claim: String,
    /// What the web UI and OAUTHBEARER's clients request.
    pub scope: String,
    /// The web UI's registration at the provider. Without it, the UI asks for a password.
    pub client_id: Option<String>,
    /// `None` for a public client.
    pub client_secret: Option<String>,
}

pub(crate) struct Provider {
    options: OidcOptions,
    pub(crate) users: ExternalUsers,
    keys: Arc<KeySet>,
}

/// One authorization code flow with PKCE (RFC 7636).
pub(crate) struct CodeFlow<'a> {
    /// A random secret that only the browser keeps.
    pub(crate) verifier: &'a str,
    pub(crate) redirect_uri: String,
}

impl CodeFlow<'_> {
    /// It is the state and the nonce too, since it binds a reply to the browser.
    pub(crate) fn compute_challenge(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(self.verifier))
    }
}

impl Provider {
    pub(crate) fn new(options: OidcOptions, external: ExternalOptions) -> Result<Self> {
        let source = format!("{OIDC_USER}-{:08x}", derive_name_id(&options.issuer) as u32);
        let users = ExternalUsers::new(&source, external);
        Ok(Self { keys: Arc::new(KeySet::new(&options.issuer)?), users, options })
    }

    /// A reload must not lose the keys, since the provider may be down.
    pub(crate) fn keep_keys_of(&mut self, previous: &Self) {
        if self.options.issuer == previous.options.issuer {
            self.keys = Arc::clone(&previous.keys);
        }
    }

    pub(crate) async fn refresh_stale_keys(&self) {
        self.keys.refresh_if_stale().await;
    }

    /// Returns the user of a valid `token`. It fetches the provider's keys if that names a new one.
    pub(crate) async fn verify_token(&self, token: &str) -> Option<Login> {
        self.verify_claims(token, &self.options.audience, None).await
    }

    async fn verify_claims(
        &self,
        token: &str,
        audience: &str,
        nonce: Option<&str>,
    ) -> Option<Login> {
        let token = SignedToken::parse(token)?;
        let keys = self.keys.load_keys(token.get_key_id()).await;
        let (claims, expires_at) = token.verify_claims(&keys, &self.options.issuer, audience)?;
        if nonce.is_some() && claims.get("nonce")?.as_str() != nonce {
            return None;
        }
        let is_member = |group: &str| match claims.get(&self.options.groups_claim) {
            Some(Value::Array(values)) => values.iter().any(|value| value == group),
            value => value.is_some_and(|value| value == group),
        };
        let find_attribute = |name: &str| match claims.get(name)? {
            Value::String(text) => Some(text.clone()),
            value @ (Value::Number(_) | Value::Bool(_)) => Some(value.to_string()),
            _ => None,
        };
        let user =
            self.users.format_name(claims.get("sub")?.as_str()?, is_member, find_attribute)?;
        Some(Login::new(user, Credential::ProviderToken { expires_at }))
    }

    /// Returns OAUTHBEARER's error, which tells a client where to get a token (RFC 7628).
    pub(crate) fn format_bearer_challenge(&self) -> String {
        let (url, scope) = (self.keys.format_discovery_url(), &self.options.scope);
        json!({"status": "invalid_token", "openid-configuration": url, "scope": scope}).to_string()
    }

    pub(crate) fn has_web_client(&self) -> bool {
        self.options.client_id.is_some()
    }

    /// Returns the provider's login page.
    pub(crate) async fn format_login_url(&self, flow: &CodeFlow<'_>) -> Result<Url> {
        let mut url = self.keys.load_endpoints().await?.authorization;
        let challenge = flow.compute_challenge();
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", self.options.client_id.as_deref().unwrap_or_default()),
            ("redirect_uri", &flow.redirect_uri),
            ("scope", &self.options.scope),
            ("state", &challenge),
            ("nonce", &challenge),
            ("code_challenge", &challenge),
            ("code_challenge_method", "S256"),
        ]);
        Ok(url)
    }

    /// Exchanges `code` for an ID token, and returns that token's user.
    pub(crate) async fn redeem_code(&self, flow: &CodeFlow<'_>, code: &str) -> Result<Login> {
        #[derive(Deserialize)]
        struct Tokens {
            id_token: String,
        }
        let client_id = self.options.client_id.as_deref().unwrap_or_default();
        let mut fields = vec![
            ("grant_type", "authorization_code"),
            ("code", code),
            ("redirect_uri", &flow.redirect_uri),
            ("code_verifier", flow.verifier),
        ];
        // RFC 6749, 4.1.3: only a client that does not authenticate names itself in the body.
        fields.extend(self.options.client_secret.is_none().then_some(("client_id", client_id)));
        let mut request =
            self.keys.client.post(self.keys.load_endpoints().await?.token).form(&fields);
        if let Some(secret) = &self.options.client_secret {
            // RFC 6749 encodes both before Basic does.
            request =
                request.basic_auth(encode_form_value(client_id), Some(encode_form_value(secret)));
        }
        let Tokens { id_token } = keys::fetch_document(request).await.map_err(|error| {
            Error::new(ErrorKind::Unavailable, format!("the provider gave no ID token: {error}"))
        })?;
        let login = self.verify_claims(&id_token, client_id, Some(&flow.compute_challenge())).await;
        login.ok_or_else(|| {
            report_failed_authentication("the ID token is invalid, or has none of oidc.groups")
        })
    }
}

fn encode_form_value(text: &str) -> String {
    const ENCODED_BYTES: &percent_encoding::AsciiSet =
        &percent_encoding::NON_ALPHANUMERIC.remove(b'_').remove(b'.').remove(b'-');
    percent_encoding::utf8_percent_encode(text, ENCODED_BYTES).to_string()
}
