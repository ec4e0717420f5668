//! JSON Web Tokens (RFC 7519) that are signed with a public key (RFC 7515, RFC 8725).

use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P384_SHA384_FIXED, RSA_PKCS1_2048_8192_SHA256,
    RSA_PKCS1_2048_8192_SHA384, RSA_PKCS1_2048_8192_SHA512, RSA_PSS_2048_8192_SHA256,
    RsaPublicKeyComponents, UnparsedPublicKey,
};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::Deserialize;
use serde_json::{Map, Value};

const MAX_TOKEN_BYTES: usize = 16 << 10;
/// The provider's clock may be this far ahead of the node's.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(60);
/// The first byte of an elliptic curve's point that has both coordinates.
const UNCOMPRESSED_POINT: u8 = 4;

/// A JSON Web Key (RFC 7517).
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct PublicKey {
    pub(super) kid: Option<String>,
    alg: Option<String>,
    r#use: Option<String>,
    kty: String,
    n: String,
    e: String,
    x: String,
    y: String,
}

impl PublicKey {
    /// `algorithm` is the token's choice, so it must suit the key and is never a secret's.
    fn verify_signature(&self, algorithm: &str, message: &[u8], signature: &[u8]) -> Option<()> {
        if self.alg.as_ref().is_some_and(|it| it != algorithm)
            || self.r#use.as_ref().is_some_and(|it| it != "sig")
        {
            return None;
        }
        let verify_rsa = |parameters| {
            let key = RsaPublicKeyComponents { n: decode(&self.n)?, e: decode(&self.e)? };
            key.verify(parameters, message, signature).ok()
        };
        let verify_ecdsa = |parameters| {
            let point = [vec![UNCOMPRESSED_POINT], decode(&self.x)?, decode(&self.y)?].concat();
            UnparsedPublicKey::new(parameters, point).verify(message, signature).ok()
        };
        match (self.kty.as_str(), algorithm) {
            ("RSA", "RS256") => verify_rsa(&RSA_PKCS1_2048_8192_SHA256),
            ("RSA", "RS384") => verify_rsa(&RSA_PKCS1_2048_8192_SHA384),
            ("RSA", "RS512") => verify_rsa(&RSA_PKCS1_2048_8192_SHA512),
            ("RSA", "PS256") => verify_rsa(&RSA_PSS_2048_8192_SHA256),
            ("EC", "ES256") => verify_ecdsa(&ECDSA_P256_SHA256_FIXED),
            ("EC", "ES384") => verify_ecdsa(&ECDSA_P384_SHA384_FIXED),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    /// The extensions that a verifier must implement. There are none here.
    crit: Option<Value>,
}

/// A token whose claims have not been read.
pub(super) struct SignedToken<'a> {
    header: Header,
    /// The encoded header and claims, with a dot between them.
    message: &'a str,
    signature: Vec<u8>,
}

impl<'a> SignedToken<'a> {
    pub(super) fn parse(text: &'a str) -> Option<Self> {
        let (message, signature) =
            text.rsplit_once('.').filter(|_| text.len() <= MAX_TOKEN_BYTES)?;
        let header: Header = serde_json::from_slice(&decode(message.split_once('.')?.0)?).ok()?;
        header.crit.is_none().then_some(Self { header, message, signature: decode(signature)? })
    }

    pub(super) fn get_key_id(&self) -> Option<&str> {
        self.header.kid.as_deref()
    }

    pub(super) fn verify_signature(&self, keys: &[PublicKey]) -> Option<Claims> {
        let Header { alg, kid, .. } = &self.header;
        let mut keys = keys.iter().filter(|key| kid.is_none() || key.kid == *kid);
        keys.find_map(|key| key.verify_signature(alg, self.message.as_bytes(), &self.signature))?;
        serde_json::from_slice(&decode(self.message.split_once('.')?.1)?).ok().map(Claims)
    }
}

/// The claims of a token whose signature is valid.
pub(super) struct Claims(Map<String, Value>);

impl Claims {
    pub(super) fn get(&self, name: &str) -> Option<&Value> {
        self.0.get(name)
    }

    /// Returns whether the claim `name` is `expected`, or a list that has it.
    pub(super) fn has_value(&self, name: &str, expected: &str) -> bool {
        match self.get(name) {
            Some(Value::Array(values)) => values.iter().any(|value| value == expected),
            value => value.is_some_and(|value| value == expected),
        }
    }

    /// Returns the expiry of a token that is for this `audience` and is valid `now`.
    pub(super) fn check_validity(
        &self,
        issuer: &str,
        audience: &str,
        now: SystemTime,
    ) -> Option<SystemTime> {
        let convert_time = |seconds: &Value| {
            SystemTime::UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds.as_f64()?).ok()?)
        };
        let expires_at = convert_time(self.get("exp")?)?;
        let starts_at = self.get("nbf").map_or(Some(now), convert_time)?;
        let is_valid = self.get("iss")? == issuer
            && self.has_value("aud", audience)
            && starts_at <= now + MAX_CLOCK_LEAD
            && now < expires_at;
        is_valid.then_some(expires_at)
    }
}

fn decode(text: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()
}
