//! The SCRAM-SHA-256 exchange. pgwire parses its messages and verifies the proof.

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::error::PgWireError;
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::startup::{Authentication, PasswordMessageFamily};
use shoal_core::Error;

use super::wire::{Failure, Wire, create_protocol_error};
use crate::login_throttle::LoginThrottle;
use crate::users::report_failed_login;
use crate::{PasswordHash, Tls};

/// Bounds what an unauthenticated client can make the node buffer.
const MAX_RESPONSE_BYTES: usize = 4 << 10;

/// Succeeds if the client proves that it knows the password of `user`. As in PostgreSQL, the name
/// inside the SCRAM messages is ignored.
pub(super) async fn authenticate_client(
    wire: &mut Wire,
    tls: Option<&Tls>,
    user: &str,
    password_hash: PasswordHash,
    throttle: &LoginThrottle,
) -> Result<(), Failure> {
    let convert_error = |error| match error {
        PgWireError::InvalidPassword(_) => report_failed_login(user),
        _ => report_malformed_exchange(),
    };
    let bound_scram = tls.and_then(|tls| tls.bound_scram.as_deref());
    let methods = bound_scram.map(|_| SCRAM_SHA_256_PLUS_METHOD).into_iter();
    let methods: Vec<_> = methods.chain([SCRAM_SHA_256_METHOD]).map(String::from).collect();
    wire.write_message(Authentication::SASL(methods.clone()))?;
    let initial = read_response(wire, MAX_RESPONSE_BYTES)
        .await?
        .into_sasl_initial_response()
        .map_err(convert_error)?;
    let client_first = (initial.data)
        .filter(|_| methods.contains(&initial.auth_method))
        .ok_or_else(report_malformed_exchange)?;
    let (server_first, exchange) = bound_scram
        .unwrap_or(&ScramServerAuth::new())
        .on_client_first_message_with_secret(&client_first, password_hash.into_scram_secret())
        .map_err(convert_error)?;

    wire.write_message(Authentication::SASLContinue(server_first.into()))?;
    let client_final = read_response(wire, MAX_RESPONSE_BYTES)
        .await?
        .into_sasl_response()
        .map_err(convert_error)?;
    let verification =
        async { exchange.on_client_final_message(&client_final.data).map_err(convert_error) };
    let server_final = throttle.throttle_attempt(user, None, verification).await?;
    Ok(wire.write_message(Authentication::SASLFinal(server_final.into()))?)
}

pub(super) async fn read_response(
    wire: &mut Wire,
    max_bytes: usize,
) -> Result<PasswordMessageFamily, Failure> {
    match wire.read_message(max_bytes).await? {
        Some((PgWireFrontendMessage::PasswordMessageFamily(response), _)) => Ok(response),
        Some(_) => Err(report_malformed_exchange().into()),
        None => Err(Failure::Connection(std::io::ErrorKind::UnexpectedEof.into())),
    }
}

/// Quotes nothing that the client sent, which could be a plaintext password.
fn report_malformed_exchange() -> Error {
    create_protocol_error("expected a valid SCRAM-SHA-256 message")
}
