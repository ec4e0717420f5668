//! The OAUTHBEARER exchange (RFC 7628).

use pgwire::messages::startup::Authentication;

use super::scram::read_response;
use super::wire::{Failure, Wire, create_protocol_error};
use crate::logins::Login;
use crate::oidc::{MAX_TOKEN_BYTES, OAUTH_USER, Provider};
use crate::users::report_failed_login;

const MECHANISM: &str = "OAUTHBEARER";
const FIELD_SEPARATOR: char = '\x01';

/// A client without a valid token learns the provider's address, and then connects again.
pub(super) async fn authenticate_bearer(
    wire: &mut Wire,
    provider: &Provider,
) -> Result<Login, Failure> {
    wire.write_message(Authentication::SASL(vec![MECHANISM.to_owned()]))?;
    let response = read_response(wire, MAX_TOKEN_BYTES).await?.into_sasl_initial_response().ok();
    let message = (response.filter(|it| it.auth_method == MECHANISM).and_then(|it| it.data))
        .ok_or_else(|| create_protocol_error("expected a valid OAUTHBEARER message"))?;
    if let Some(login) = provider.verify_token(find_token(&message).unwrap_or_default()).await {
        return Ok(login);
    }
    wire.write_message(Authentication::SASLContinue(provider.format_bearer_challenge().into()))?;
    read_response(wire, MAX_TOKEN_BYTES).await?;
    Err(report_failed_login(OAUTH_USER).into())
}

fn find_token(message: &[u8]) -> Option<&str> {
    let mut fields = str::from_utf8(message).ok()?.split(FIELD_SEPARATOR).skip(1);
    let (scheme, token) = fields.find_map(|field| field.strip_prefix("auth="))?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
