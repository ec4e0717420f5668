//! The `Authorization` header of HTTP and Flight SQL.
//!
//! Flight drivers exchange Basic credentials for a bearer token in `Handshake`. That token is those
//! same credentials, so it is valid at every node and exactly as long as the password.

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use shoal_core::Result;

use crate::login_throttle::LoginThrottle;
use crate::logins::{Credential, Login};
use crate::oidc::OIDC_USER;
use crate::users::{Users, report_failed_authentication};

/// Names the user whom a request [impersonates](Users::select_user).
pub(crate) const IMPERSONATION_HEADER: &str = "shoal-user";

/// The user of a request without credentials, if no users are configured.
const DEFAULT_USER: &str = "analyst";

/// Returns the user whom `header` authenticates. Without users, any password is accepted.
pub(crate) async fn authenticate_header(
    users: &Users,
    header: Option<&[u8]>,
    throttle: &LoginThrottle,
) -> Result<Login> {
    if header.is_none() && users.is_empty() {
        return Ok(Login::new(DEFAULT_USER, Credential::Anonymous));
    }
    let credentials = header.and_then(get_credentials).unwrap_or_default();
    if let Some(login) = users.verify_token(credentials) {
        return Ok(login);
    }
    if let Some(provider) = users.get_provider()
        && let Some(login) = provider.verify_token(credentials).await
    {
        return Ok(login);
    }
    let decoded = decode_base64(credentials).unwrap_or_default();
    let Some((user, password)) = decoded.split_once(':').filter(|(user, _)| !user.is_empty())
    else {
        let message = "Authorization must hold Basic credentials or a valid bearer token";
        return Err(report_failed_authentication(message));
    };
    authenticate_password(users, user, password, throttle).await
}

/// Verifies a password in plaintext, of any protocol.
pub(crate) async fn authenticate_password(
    users: &Users,
    name: &str,
    password: &str,
    throttle: &LoginThrottle,
) -> Result<Login> {
    let verification = users.verify_password(name, password);
    // A token cannot be guessed, and all of the provider's users share this name.
    if users.get_provider().is_some() && name == OIDC_USER {
        return verification.await;
    }
    throttle.throttle_attempt(name, Some(password), verification).await
}

/// Returns what follows the scheme `Basic` or `Bearer`.
pub(crate) fn get_credentials(header: &[u8]) -> Option<&str> {
    let (scheme, credentials) = str::from_utf8(header).ok()?.split_once(' ')?;
    (scheme.eq_ignore_ascii_case("basic") || scheme.eq_ignore_ascii_case("bearer"))
        .then(|| credentials.trim())
}

/// Arrow's Go client omits the padding, and the others send it.
fn decode_base64(encoded: &str) -> Option<String> {
    String::from_utf8(BASE64_STANDARD_NO_PAD.decode(encoded.trim_end_matches('=')).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UserOptions;

    #[tokio::test(start_paused = true)]
    async fn fuzz_headers() {
        let (mut users, token) = (Users::default(), "0123456789abcdef");
        let options =
            UserOptions { password: Some("pw"), tokens: vec![token], ..UserOptions::default() };
        users.add_user("maria", options).unwrap();
        let corpus = [format!("Bearer {token}"), "Basic bWFyaWE6cHc=".to_owned()];
        let throttle = LoginThrottle::new(Default::default(), [127, 0, 0, 1].into());
        for input in shoal_fuzz::generate_inputs(&corpus, 5000) {
            if let Ok(login) = authenticate_header(&users, Some(&input), &throttle).await {
                assert_eq!(login.user, "maria");
                assert!(
                    [token, "bWFyaWE6cHc"].iter().any(|secret| input.to_text().contains(secret))
                );
            }
        }
    }
}
