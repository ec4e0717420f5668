//! The last segments of a `nextUri`.
//!
//! Clients need no credentials there, so the token is authenticated and expires. It may hold the
//! statement, and proxies log URLs, so it is encrypted too.
//!
//! The segment before it has the query's ID and a *recovery token*: a copy without the statement, under a key
//! that does not depend on the peer secret. So a query continues while that secret changes.

use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};

use crate::logins::Credential;
use crate::{TokenKeys, report_unknown_outcome};

/// A client may pause for at least this long between two requests.
const MIN_LIFETIME_SECONDS: u64 = 3600;
/// Expiry times are multiples of this, so that a repeated request gets the same `nextUri`.
const EXPIRY_STEP_SECONDS: u64 = 600;

/// Change it with the fields of [`Token`], so that no build misreads the tokens of another.
const FORMAT_LABEL: &[u8] = b"shoal trino token 1";
const RECOVERY_SEPARATOR: char = '.';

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
    /// Only the recovery token has it.
    #[serde(skip)]
    pub(super) is_write: bool,
    /// Identifies the result from which the client has pages. Only the recovery token has it.
    #[serde(skip)]
    pub(super) result_digest: Option<u64>,
    /// What authenticated `user`. It follows the other fields in both tokens.
    #[serde(skip)]
    pub(super) credential: Credential,
    /// The node that answered the `POST` of a write whose repetition no snapshot would reveal. Only the recovery
    /// token has it.
    #[serde(skip)]
    pub(super) issuer: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Position {
    /// The statement may not have started. It is in the ledger unless it is inline.
    Start { inline_statement: Option<Vec<u8>>, deadline_seconds: u64, is_write: bool },
    /// The query is accepted, and its rows from this part on are next.
    Rows { part_index: usize },
    /// The query of `EXPLAIN ANALYZE` is accepted.
    Report,
    /// Like `Start`, but the statement was sealed under another peer secret, and cannot be started here.
    UnreadableStart,
    /// Like `Rows`, but the client already has `row_offset` of those rows.
    RemainingRows { part_index: usize, row_offset: usize },
}

impl Token {
    pub(super) fn new(user: String, query_id: QueryId, has_parametric_datetime: bool) -> Self {
        let position = Position::Rows { part_index: 0 };
        Self {
            user,
            query_id,
            has_parametric_datetime,
            failed_poll_count: 0,
            position,
            is_write: false,
            result_digest: None,
            credential: Credential::Name,
            issuer: None,
        }
    }
}

/// With a constant nonce, GCM-SIV reveals only whether two tokens are equal.
pub(super) struct TokenCipher {
    statement_key: LessSafeKey,
    recovery_key: LessSafeKey,
}

impl TokenCipher {
    pub(super) fn new(keys: &TokenKeys) -> Self {
        let [statement_key, recovery_key] = [&keys.statement_key, &keys.recovery_key].map(|key| {
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("a key of 32 bytes"))
        });
        Self { statement_key, recovery_key }
    }

    /// Returns the two segments. `now` is a Unix time.
    pub(super) fn seal_token(&self, token: &Token, now: Duration) -> [String; 2] {
        let expiry_seconds =
            (now.as_secs() + MIN_LIFETIME_SECONDS).next_multiple_of(EXPIRY_STEP_SECONDS);
        let sealed = seal_value(
            &self.statement_key,
            FORMAT_LABEL,
            &(expiry_seconds, token, token.credential),
        );
        let recovery = (
            expiry_seconds,
            remove_statement(token.clone()),
            token.is_write,
            token.result_digest,
            token.issuer,
        );
        let recovery = seal_value(
            &self.recovery_key,
            &create_recovery_label(&sealed),
            &(recovery, token.credential),
        );
        [format!("{}{RECOVERY_SEPARATOR}{recovery}", token.query_id), sealed]
    }

    pub(super) fn open_token(&self, [id, sealed]: &[String; 2], now: Duration) -> Result<Token> {
        let recovery = id.split_once(RECOVERY_SEPARATOR).and_then(|(_, text)| {
            open_value::<(u64, Token, bool, Option<u64>, Option<NodeId>)>(
                &self.recovery_key,
                &create_recovery_label(sealed),
                text,
            )
        });
        let (is_write, result_digest, issuer) =
            recovery.as_ref().map(|(it, _)| (it.2, it.3, it.4)).unwrap_or_default();
        let opened = open_value::<(u64, Token)>(&self.statement_key, FORMAT_LABEL, sealed).or(
            recovery.map(|((expiry_seconds, token, ..), credential)| {
                ((expiry_seconds, remove_statement(token)), credential)
            }),
        );
        let Some(((expiry_seconds, mut token), credential)) = opened else {
            let message = "this nextUri was not issued by this cluster";
            return Err(Error::new(ErrorKind::UnknownQuery, message));
        };
        (token.result_digest, token.credential) = (result_digest, credential);
        token.issuer = issuer;
        token.is_write =
            is_write || matches!(token.position, Position::Start { is_write: true, .. });
        let error = Error::new(ErrorKind::UnknownQuery, "this nextUri has expired");
        match now.as_secs() <= expiry_seconds {
            true => Ok(token),
            false if token.is_write => Err(report_unknown_outcome(token.query_id, &error)),
            false => Err(error),
        }
    }
}

/// Whoever can read the ledger can forge a recovery token, which must therefore start no statement.
fn remove_statement(token: Token) -> Token {
    match token.position {
        Position::Start { .. } => Token { position: Position::UnreadableStart, ..token },
        _ => token,
    }
}

/// A recovery token is valid only beside the token that it copies.
fn create_recovery_label(sealed_token: &str) -> Vec<u8> {
    [FORMAT_LABEL, sealed_token.as_bytes()].concat()
}

fn seal_value(key: &LessSafeKey, label: &[u8], value: &impl Serialize) -> String {
    let mut sealed = postcard::to_stdvec(value).expect("a token has a known length");
    key.seal_in_place_append_tag(create_nonce(), Aad::from(label), &mut sealed)
        .expect("a token is far shorter than the cipher's limit");
    BASE64_URL_SAFE_NO_PAD.encode(sealed)
}

/// Returns the value and the credential that follows it, or the default if none does.
fn open_value<T: DeserializeOwned>(
    key: &LessSafeKey,
    label: &[u8],
    text: &str,
) -> Option<(T, Credential)> {
    let mut sealed = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let content = key.open_in_place(create_nonce(), Aad::from(label), &mut sealed).ok()?;
    let (value, rest) = postcard::take_from_bytes(content).ok()?;
    Some((
        value,
        if rest.is_empty() { Credential::default() } else { postcard::from_bytes(rest).ok()? },
    ))
}

fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher(statement_byte: u8, recovery_byte: u8) -> TokenCipher {
        let (statement_key, recovery_key) = ([statement_byte; 32], [recovery_byte; 32]);
        TokenCipher::new(&TokenKeys { statement_key, recovery_key })
    }

    #[test]
    fn token_opens_only_unchanged_with_its_key_and_before_its_expiry() {
        let (cipher, now) = (create_cipher(1, 2), Duration::from_secs(1_000_001));
        let credential = Credential::Password(5);
        let token = Token { credential, ..Token::new("maria".to_owned(), QueryId(7), true) };
        let sealed = cipher.seal_token(&token, now);
        assert_eq!(create_cipher(3, 2).open_token(&sealed, now).unwrap(), token);
        assert_eq!(cipher.open_token(&["7".to_owned(), sealed[1].clone()], now).unwrap(), token);
        assert_eq!(cipher.open_token(&sealed, now + Duration::from_mins(60)).unwrap(), token);
        assert!(cipher.open_token(&sealed, now + Duration::from_mins(70)).is_err());
        assert!(create_cipher(3, 4).open_token(&sealed, now).is_err());
        for input in shoal_fuzz::generate_inputs(&sealed[1..], 2000) {
            let segments = [sealed[0].clone(), input.to_text().to_string()];
            assert_eq!(cipher.open_token(&segments, now).is_ok(), segments == sealed);
        }
    }

    #[test]
    fn forged_recovery_token_starts_no_statement() {
        let (cipher, inline_statement) = (create_cipher(1, 2), Some(vec![1]));
        let position = Position::Start { inline_statement, deadline_seconds: 9, is_write: true };
        let token = Token { position, ..Token::new("admin".to_owned(), QueryId(7), true) };
        let forged = seal_value(
            &cipher.recovery_key,
            &create_recovery_label("x"),
            &(9_u64, token, true, None::<u64>, None::<NodeId>),
        );
        let opened = cipher.open_token(&[format!("7.{forged}"), "x".to_owned()], Duration::ZERO);
        assert_eq!(opened.unwrap().position, Position::UnreadableStart);
    }
}
