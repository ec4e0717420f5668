//! Derives a call's session from its headers.
//!
//! Drivers exchange Basic credentials for a bearer token in `Handshake`. The token is those same
//! credentials, so it is valid at every node and exactly as long as the password.

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::Session;
use tonic::Request;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};

use crate::ServerOptions;

pub(super) const AUTHORIZATION: &str = "authorization";

/// The header `shoal-set-<name>` changes the setting `<name>` for one call.
const SETTING_PREFIX: &str = "shoal-set-";

/// The user of a call without credentials, if no users are configured.
const DEFAULT_USER: &str = "analyst";

/// What `current_database()` returns.
const DATABASE: &str = "shoal";

pub(super) fn create_session(metadata: &MetadataMap, options: &ServerOptions) -> Result<Session> {
    let mut session = options.create_session(&identify_user(metadata, options)?, DATABASE);
    for (key, value) in metadata.as_ref() {
        if let Some(name) = key.as_str().strip_prefix(SETTING_PREFIX) {
            session.set(name, &String::from_utf8_lossy(value.as_bytes()))?;
        }
    }
    Ok(session)
}

pub(super) fn get_session<T>(request: &Request<T>) -> &Session {
    request.extensions().get().expect("the interceptor attaches a session to every call")
}

/// Returns the `authorization` header for the calls that follow a handshake.
pub(super) fn create_bearer_token(metadata: &MetadataMap) -> Option<AsciiMetadataValue> {
    format!("Bearer {}", get_encoded_credentials(metadata)?).parse().ok()
}

fn identify_user(metadata: &MetadataMap, options: &ServerOptions) -> Result<String> {
    if options.users.is_empty() && !metadata.contains_key(AUTHORIZATION) {
        return Ok(DEFAULT_USER.to_owned());
    }
    let credentials = get_encoded_credentials(metadata).and_then(decode_base64).unwrap_or_default();
    let Some((user, password)) = credentials.split_once(':').filter(|(user, _)| !user.is_empty())
    else {
        let message = "authorization must hold Basic credentials or the token from Handshake";
        return Err(Error::new(ErrorKind::InvalidPassword, message));
    };
    options.authenticate(user, password)?;
    Ok(user.to_owned())
}

fn get_encoded_credentials(metadata: &MetadataMap) -> Option<&str> {
    let (scheme, encoded) = metadata.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    (scheme.eq_ignore_ascii_case("basic") || scheme.eq_ignore_ascii_case("bearer"))
        .then(|| encoded.trim())
}

/// Arrow's Go client omits the padding, and the others send it.
fn decode_base64(encoded: &str) -> Option<String> {
    String::from_utf8(BASE64_STANDARD_NO_PAD.decode(encoded.trim_end_matches('=')).ok()?).ok()
}
