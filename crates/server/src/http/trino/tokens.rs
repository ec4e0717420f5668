//! The last segment of a `nextUri`.
//!
//! Clients send no credentials there, so the token is authenticated and expires. It may hold the
//! statement, and proxies log URLs, so it is encrypted too.

use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};

/// A client may pause for at least this long between two requests.
const MIN_LIFETIME_SECONDS: u64 = 3600;
/// Expiry times are multiples of this, so that a repeated request gets the same `nextUri`.
const EXPIRY_STEP_SECONDS: u64 = 600;

/// Change it with the fields of [`Token`], so that no build misreads the tokens of another.
const FORMAT_LABEL: &[u8] = b"shoal trino token 1";

/// All that a node needs to continue a statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Token {
    /// The authenticated user of the `POST`.
    pub(super) user: String,
    pub(super) query_id: QueryId,
    /// Whether the client accepts times with another precision than 3.
    pub(super) has_parametric_datetime: bool,
    /// The number of polls in a row that have failed.
    pub(super) failed_poll_count: u8,
    pub(super) position: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Position {
    /// The statement may not have started. It is in the ledger unless it is inline.
    Start { inline_statement: Option<Vec<u8>>, deadline_seconds: u64, is_write: bool },
    /// The query is accepted, and its rows from this part on are next.
    Rows { part_index: usize },
    /// The query of `EXPLAIN ANALYZE` is accepted.
    Report,
}

impl Token {
    pub(super) fn new(user: String, query_id: QueryId, has_parametric_datetime: bool) -> Self {
        let position = Position::Rows { part_index: 0 };
        Self { user, query_id, has_parametric_datetime, failed_poll_count: 0, position }
    }
}

/// With a constant nonce, GCM-SIV reveals only whether two tokens are equal.
pub(super) struct TokenCipher(LessSafeKey);

impl TokenCipher {
    pub(super) fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("a key of 32 bytes")))
    }

    /// `now` is a Unix time.
    pub(super) fn seal_token(&self, token: &Token, now: Duration) -> String {
        let expiry_seconds =
            (now.as_secs() + MIN_LIFETIME_SECONDS).next_multiple_of(EXPIRY_STEP_SECONDS);
        let mut sealed =
            postcard::to_stdvec(&(expiry_seconds, token)).expect("a token has a known length");
        self.0
            .seal_in_place_append_tag(create_nonce(), Aad::from(FORMAT_LABEL), &mut sealed)
            .expect("a token is far shorter than the cipher's limit");
        BASE64_URL_SAFE_NO_PAD.encode(sealed)
    }

    pub(super) fn open_token(&self, text: &str, now: Duration) -> Result<Token> {
        let decode = || {
            let mut sealed = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
            let plaintext =
                self.0.open_in_place(create_nonce(), Aad::from(FORMAT_LABEL), &mut sealed).ok()?;
            postcard::from_bytes::<(u64, Token)>(plaintext).ok()
        };
        let message = match decode() {
            Some((expiry_seconds, token)) if now.as_secs() <= expiry_seconds => return Ok(token),
            Some(_) => "this nextUri has expired",
            None => "this nextUri was not issued by this cluster",
        };
        Err(Error::new(ErrorKind::UnknownQuery, message))
    }
}

fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_opens_only_unchanged_with_its_key_and_before_its_expiry() {
        let (cipher, now) = (TokenCipher::new(&[1; 32]), Duration::from_secs(1_000_001));
        let token = Token::new("maria".to_owned(), QueryId(7), true);
        let sealed = cipher.seal_token(&token, now);
        assert_eq!(cipher.open_token(&sealed, now + Duration::from_mins(60)).unwrap(), token);
        assert!(cipher.open_token(&sealed, now + Duration::from_mins(70)).is_err());
        assert!(TokenCipher::new(&[2; 32]).open_token(&sealed, now).is_err());
        for input in shoal_fuzz::generate_inputs(std::slice::from_ref(&sealed), 2000) {
            let text = input.to_text();
            assert_eq!(cipher.open_token(&text, now).is_ok(), *text == *sealed);
        }
    }
}
