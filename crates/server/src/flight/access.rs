//! Derives a call's session from its headers.

use shoal_core::Result;
use shoal_sql::Session;
use tonic::Request;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};

use crate::ServerOptions;
use crate::authorization::{authenticate_header, get_credentials};

pub(super) const AUTHORIZATION: &str = "authorization";

/// The header `shoal-set-<name>` changes the setting `<name>` for one call.
const SETTING_PREFIX: &str = "shoal-set-";

/// What `current_database()` returns.
const DATABASE: &str = "shoal";

pub(super) fn create_session(metadata: &MetadataMap, options: &ServerOptions) -> Result<Session> {
    let header = metadata.get(AUTHORIZATION).map(AsciiMetadataValue::as_bytes);
    let user = authenticate_header(&options.users.load(), header)?;
    let mut session = options.create_session(&user, DATABASE);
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
    format!("Bearer {}", get_credentials(metadata.get(AUTHORIZATION)?.as_bytes())?).parse().ok()
}
