//! JSON Web Tokens that are signed with a provider's public key.

use std::time::{Duration, SystemTime};

use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Header, Validation, decode, decode_header};
use serde_json::{Map, Value};

pub(crate) const MAX_TOKEN_BYTES: usize = 16 << 10;
/// The provider's clock may be this far ahead of the node's.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(60);

pub(super) struct PublicKey {
    pub(super) id: Option<String>,
    /// Without one, a token chooses among those of the key's type.
    algorithm: Option<Algorithm>,
    key: DecodingKey,
}

impl PublicKey {
    /// Returns `None` unless `document` is a public JSON Web Key for signatures.
    pub(super) fn parse(document: Value) -> Option<Self> {
        let algorithm =
            document.get("alg").cloned().map(serde_json::from_value).transpose().ok()?;
        let jwk: Jwk = serde_json::from_value(document).ok()?;
        let is_usable = !matches!(jwk.algorithm, AlgorithmParameters::OctetKey(_))
            && matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature));
        let key = DecodingKey::from_jwk(&jwk).ok().filter(|_| is_usable)?;
        Some(Self { id: jwk.common.key_id, algorithm, key })
    }
}

/// A token whose claims have not been read.
pub(super) struct SignedToken<'a> {
    header: Header,
    text: &'a str,
}

impl<'a> SignedToken<'a> {
    pub(super) fn parse(text: &'a str) -> Option<Self> {
        let header = (text.len() <= MAX_TOKEN_BYTES).then(|| decode_header(text))?.ok()?;
        Some(Self { header, text })
    }

    pub(super) fn get_key_id(&self) -> Option<&str> {
        self.header.kid.as_deref()
    }

    /// Returns the claims of a token that is valid now, and its expiry.
    pub(super) fn verify_claims(
        &self,
        keys: &[PublicKey],
        issuer: &str,
        audience: &str,
    ) -> Option<(Map<String, Value>, SystemTime)> {
        let Header { alg, kid, .. } = &self.header;
        let mut validation = Validation::new(*alg);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        validation.set_issuer(&[issuer]);
        validation.set_audience(&[audience]);
        (validation.validate_nbf, validation.leeway) = (true, MAX_CLOCK_LEAD.as_secs());
        let mut keys = (keys.iter())
            .filter(|key| kid.is_none() || key.id == *kid)
            .filter(|key| key.algorithm.is_none_or(|it| it == *alg));
        let claims: Map<String, Value> =
            keys.find_map(|it| decode(self.text, &it.key, &validation).ok())?.claims;
        // The library also accepts an array that contains the issuer.
        claims.get("iss")?.as_str()?;
        let expiry = Duration::try_from_secs_f64(claims.get("exp")?.as_f64()?).ok()?;
        // The leeway is only for `nbf`.
        let expires_at = SystemTime::UNIX_EPOCH.checked_add(expiry)?;
        (SystemTime::now() < expires_at).then_some((claims, expires_at))
    }
}
