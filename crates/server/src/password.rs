//! Password hashes, in the format of PostgreSQL's `pg_authid.rolpassword` (RFC 5803).

use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use sha2::digest::CtOutput;
use sha2::{Digest, Sha256};
use shoal_core::{Error, ErrorKind, Result};

const PREFIX: &str = "SCRAM-SHA-256$";
/// The salt length that PostgreSQL uses.
pub(crate) const SALT_BYTES: usize = 16;
/// Bounds the time for which checking one password occupies a thread.
const MAX_ITERATIONS: usize = 100_000;

/// A SCRAM-SHA-256 verifier. It checks a login, and does not suffice for one.
#[derive(Clone)]
pub struct PasswordHash {
    iteration_count: usize,
    salt: Vec<u8>,
    stored_key: [u8; 32],
    server_key: [u8; 32],
}

impl PasswordHash {
    /// Hashes `password` with a random salt.
    pub fn new(password: &str) -> Result<Self> {
        Self::with_salt(password, rand::random())
    }

    pub(crate) fn with_salt(password: &str, salt: [u8; SALT_BYTES]) -> Result<Self> {
        Self::derive_keys(password, salt.into(), SCRAM_ITERATIONS)
    }

    /// Returns a hash that no password matches.
    pub(crate) fn create_unmatchable(salt: [u8; SALT_BYTES]) -> Self {
        let (stored_key, server_key) = rand::random();
        Self { iteration_count: SCRAM_ITERATIONS, salt: salt.into(), stored_key, server_key }
    }

    fn derive_keys(password: &str, salt: Vec<u8>, iteration_count: usize) -> Result<Self> {
        if password.is_empty() || password.contains('\0') {
            let message = "the password must not be empty or contain NUL";
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        let salted_password = gen_salted_password(password, &salt, iteration_count)
            .expect("iteration_count is between 1 and MAX_ITERATIONS");
        let stored_key = Sha256::digest(compute_hmac(&salted_password, b"Client Key")).into();
        let server_key = compute_hmac(&salted_password, b"Server Key");
        Ok(Self { iteration_count, salt, stored_key, server_key })
    }

    /// Compares in constant time.
    pub(crate) fn matches_password(&self, password: &str) -> bool {
        let get_key = |hash: &Self| CtOutput::<Sha256>::new(hash.stored_key.into());
        Self::derive_keys(password, self.salt.clone(), self.iteration_count)
            .is_ok_and(|actual| get_key(&actual) == get_key(self))
    }

    /// Differs for every other password and salt.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        compute_fingerprint(&self.stored_key)
    }

    pub(crate) fn into_scram_secret(self) -> ScramSecret {
        ScramSecret::Verifier {
            salt: self.salt,
            iterations: self.iteration_count,
            stored_key: self.stored_key.into(),
            server_key: self.server_key.into(),
        }
    }

    /// Returns the text that [`FromStr`] parses.
    pub fn encode_text(&self) -> String {
        let [salt, stored_key, server_key] = [&self.salt[..], &self.stored_key, &self.server_key]
            .map(|bytes| BASE64_STANDARD.encode(bytes));
        format!("{PREFIX}{}:{salt}${stored_key}:{server_key}", self.iteration_count)
    }
}

impl FromStr for PasswordHash {
    type Err = Error;

    /// The error does not quote `text`, which could be a plaintext password.
    fn from_str(text: &str) -> Result<Self> {
        let hash = parse_fields(text);
        hash.filter(|hash| (1..=MAX_ITERATIONS).contains(&hash.iteration_count)).ok_or_else(|| {
            let message = format!(
                "expected the output of `shoal hash-password`, or another SCRAM-SHA-256 verifier \
                 with at most {MAX_ITERATIONS} iterations"
            );
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }
}

fn parse_fields(text: &str) -> Option<PasswordHash> {
    let decode = |field| BASE64_STANDARD.decode(field).ok().filter(|bytes| !bytes.is_empty());
    let (parameters, keys) = text.strip_prefix(PREFIX)?.split_once('$')?;
    let (iteration_count, salt) = parameters.split_once(':')?;
    let (stored_key, server_key) = keys.split_once(':')?;
    Some(PasswordHash {
        iteration_count: iteration_count.parse().ok()?,
        salt: decode(salt)?,
        stored_key: decode(stored_key)?.try_into().ok()?,
        server_key: decode(server_key)?.try_into().ok()?,
    })
}

/// Identifies `value`. A secret one must be slow or impossible to guess.
pub(crate) fn compute_fingerprint(value: &[u8]) -> u64 {
    let digest = compute_hmac(value, b"shoal fingerprint");
    u64::from_le_bytes(*digest.first_chunk().expect("SHA-256 has 32 bytes"))
}

pub(crate) fn compute_hmac(key: &[u8], message: &[u8]) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length");
    mac.chain_update(message).finalize().into_bytes().into()
}
