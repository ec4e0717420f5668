//! The configured users and the checks of their passwords and tokens.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use sha2::Sha256;
use shoal_core::{Error, ErrorKind, Grants, Result, WorkloadClass};

/// The salt length that PostgreSQL uses.
const SALT_BYTES: usize = 16;

/// A token names its user as well, so it must be too long to guess or to collide.
const MIN_TOKEN_BYTES: usize = 16;

/// An HMAC-SHA-256 value under the key of a [`Users`].
type Tag = [u8; 32];

/// The users who may log in. An empty set turns authentication off. Cheap to clone.
///
/// It keeps only values derived from the secrets. An unknown user goes through the same steps
/// as a known one and receives the same error, so a client cannot list the names.
#[derive(Clone)]
pub struct Users {
    /// Random for each process. It derives the salts and the tags.
    key: [u8; 32],
    accounts: Arc<HashMap<String, Account>>,
    /// The user of each token. A client cannot compute a tag, so a lookup's timing tells it nothing.
    token_users: Arc<HashMap<Tag, String>>,
}

/// The arguments of [`Users::add_user`]. It holds secrets, and so has no `Debug`.
#[derive(Default)]
pub struct UserOptions<'a> {
    /// Valid on every protocol.
    pub password: Option<&'a str>,
    /// Bearer tokens, valid for HTTP and Flight SQL.
    pub tokens: Vec<&'a str>,
    /// The class that the user's sessions start in.
    pub workload_class: Option<WorkloadClass>,
    /// What the user may read and manage.
    pub grants: Grants,
}

#[derive(Clone)]
struct Account {
    password: Option<Password>,
    workload_class: Option<WorkloadClass>,
    grants: Grants,
}

#[derive(Clone)]
struct Password {
    /// SCRAM's `SaltedPassword`.
    salted: Vec<u8>,
    /// Verifies a plaintext password with one HMAC, since HTTP sends it with every request.
    tag: Tag,
}

impl Default for Users {
    fn default() -> Self {
        Self { key: rand::random(), accounts: Arc::default(), token_users: Arc::default() }
    }
}

impl fmt::Debug for Users {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.accounts.keys()).finish()
    }
}

impl Users {
    /// Adds a user. Errors never quote a secret.
    pub fn add_user(&mut self, name: &str, options: UserOptions<'_>) -> Result<()> {
        let UserOptions { password, tokens, workload_class, grants } = options;
        // Basic authentication ends the name at the first colon.
        if name.is_empty() || name.contains([':', '\0']) {
            return reject_option("the name must not be empty or contain a colon or NUL");
        }
        if password.is_none() && tokens.is_empty() {
            return reject_option("a password or tokens are required");
        }
        let password = password.map(|password| self.derive_password(name, password)).transpose()?;
        tokens.into_iter().try_for_each(|token| self.add_token(name, token))?;
        let account = Account { password, workload_class, grants };
        Arc::make_mut(&mut self.accounts).insert(name.to_owned(), account);
        Ok(())
    }

    fn derive_password(&self, name: &str, password: &str) -> Result<Password> {
        if password.is_empty() || password.contains('\0') {
            return reject_option("the password must not be empty or contain NUL");
        }
        let salted = gen_salted_password(password, &self.derive_salt(name), SCRAM_ITERATIONS)
            .expect("SCRAM_ITERATIONS is a valid iteration count");
        Ok(Password { salted, tag: self.compute_tag("password", password) })
    }

    fn add_token(&mut self, name: &str, token: &str) -> Result<()> {
        if token.len() < MIN_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return reject_option(format!(
                "each of tokens must have at least {MIN_TOKEN_BYTES} ASCII characters and no space"
            ));
        }
        let tag = self.compute_tag("token", token);
        match Arc::make_mut(&mut self.token_users).insert(tag, name.to_owned()) {
            Some(other) => reject_option(format!("one of tokens already belongs to {other:?}")),
            None => Ok(()),
        }
    }

    /// Returns whether no user is configured, in which case any name and password are accepted.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    /// Returns the rights of `name`: all if no user is configured, and none if it is unknown.
    pub fn get_grants(&self, name: &str) -> Grants {
        match self.accounts.get(name) {
            Some(account) => account.grants.clone(),
            None if self.is_empty() => Grants::default(),
            None => Grants::new(name, Vec::new(), WorkloadClass::Analyst),
        }
    }

    pub(crate) fn get_workload_class(&self, name: &str) -> Option<WorkloadClass> {
        self.accounts.get(name)?.workload_class
    }

    /// Compares in constant time.
    pub(crate) fn is_password_valid(&self, name: &str, password: &str) -> bool {
        let expected_tag = self.find_password(name).map(|password| password.tag);
        let mac = self.create_mac("password", password);
        mac.verify_slice(&expected_tag.unwrap_or_default()).is_ok() && expected_tag.is_some()
    }

    pub(crate) fn find_token_user(&self, token: &str) -> Option<&str> {
        self.token_users.get(&self.compute_tag("token", token)).map(String::as_str)
    }

    /// For a `name` without a password, returns a secret that matches none.
    pub(crate) fn create_scram_secret(&self, name: &str) -> ScramSecret {
        let salted_password = match self.find_password(name) {
            Some(password) => password.salted.clone(),
            None => rand::random::<[u8; 32]>().to_vec(),
        };
        let salt = self.derive_salt(name);
        ScramSecret::verifier_from_salted_password(salt, salted_password, SCRAM_ITERATIONS)
    }

    fn find_password(&self, name: &str) -> Option<&Password> {
        self.accounts.get(name)?.password.as_ref()
    }

    fn derive_salt(&self, name: &str) -> Vec<u8> {
        self.compute_tag("salt", name)[..SALT_BYTES].to_vec()
    }

    fn compute_tag(&self, label: &str, text: &str) -> Tag {
        self.create_mac(label, text).finalize().into_bytes().into()
    }

    /// No `label` may be a prefix of another.
    fn create_mac(&self, label: &str, text: &str) -> Hmac<Sha256> {
        Hmac::<Sha256>::new_from_slice(&self.key)
            .expect("HMAC accepts a key of any length")
            .chain_update(label)
            .chain_update(text)
    }
}

fn reject_option<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(ErrorKind::InvalidParameter, message))
}

/// The one error for both an unknown user and a wrong password.
pub(crate) fn report_failed_login(user: &str) -> Error {
    report_failed_authentication(format!("password authentication failed for user {user:?}"))
}

pub(crate) fn report_failed_authentication(message: impl Into<String>) -> Error {
    metrics::counter!("shoal_server_authentication_failures_total").increment(1);
    Error::new(ErrorKind::InvalidPassword, message)
}
