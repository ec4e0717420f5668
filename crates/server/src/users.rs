//! The configured users and the checks of their passwords.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use sha2::Sha256;
use shoal_core::{Error, ErrorKind, Result, WorkloadClass};

/// The salt length that PostgreSQL uses.
const SALT_BYTES: usize = 16;

/// The users who may log in. An empty set turns authentication off. Cheap to clone.
///
/// It keeps only values derived from the passwords. An unknown user goes through the same steps
/// as a known one and receives the same error, so a client cannot list the names.
#[derive(Clone)]
pub struct Users {
    /// Random for each process. It derives the salts and the password tags.
    key: [u8; 32],
    accounts: Arc<HashMap<String, Account>>,
}

#[derive(Clone)]
struct Account {
    /// SCRAM's `SaltedPassword`.
    salted_password: Vec<u8>,
    /// Verifies a plaintext password with one HMAC, since HTTP sends it with every request.
    password_tag: [u8; 32],
    workload_class: Option<WorkloadClass>,
}

impl Default for Users {
    fn default() -> Self {
        Self { key: rand::random(), accounts: Arc::default() }
    }
}

impl fmt::Debug for Users {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.accounts.keys()).finish()
    }
}

impl Users {
    /// Adds or replaces a user, whose sessions start in `workload_class`.
    pub fn add_user(
        &mut self,
        name: &str,
        password: &str,
        workload_class: Option<WorkloadClass>,
    ) -> Result<()> {
        let create_error = |message| Err(Error::new(ErrorKind::InvalidParameter, message));
        // Basic authentication ends the name at the first colon.
        if name.is_empty() || name.contains([':', '\0']) {
            return create_error("the name must not be empty or contain a colon or NUL");
        }
        if password.is_empty() || password.contains('\0') {
            return create_error("the password must not be empty or contain NUL");
        }
        let account = Account {
            salted_password: gen_salted_password(
                password,
                &self.derive_salt(name),
                SCRAM_ITERATIONS,
            )
            .expect("SCRAM_ITERATIONS is a valid iteration count"),
            password_tag: self.create_mac("password", password).finalize().into_bytes().into(),
            workload_class,
        };
        Arc::make_mut(&mut self.accounts).insert(name.to_owned(), account);
        Ok(())
    }

    /// Returns whether no user is configured, in which case any name and password are accepted.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub(crate) fn get_workload_class(&self, name: &str) -> Option<WorkloadClass> {
        self.accounts.get(name)?.workload_class
    }

    /// Compares in constant time.
    pub(crate) fn is_password_valid(&self, name: &str, password: &str) -> bool {
        let expected_tag = self.accounts.get(name).map(|account| account.password_tag);
        let mac = self.create_mac("password", password);
        mac.verify_slice(&expected_tag.unwrap_or_default()).is_ok() && expected_tag.is_some()
    }

    /// For an unknown `name`, returns a secret that matches no password.
    pub(crate) fn create_scram_secret(&self, name: &str) -> ScramSecret {
        let salted_password = match self.accounts.get(name) {
            Some(account) => account.salted_password.clone(),
            None => rand::random::<[u8; 32]>().to_vec(),
        };
        let salt = self.derive_salt(name);
        ScramSecret::verifier_from_salted_password(salt, salted_password, SCRAM_ITERATIONS)
    }

    fn derive_salt(&self, name: &str) -> Vec<u8> {
        self.create_mac("salt", name).finalize().into_bytes()[..SALT_BYTES].to_vec()
    }

    /// No `label` may be a prefix of another.
    fn create_mac(&self, label: &str, text: &str) -> Hmac<Sha256> {
        Hmac::<Sha256>::new_from_slice(&self.key)
            .expect("HMAC accepts a key of any length")
            .chain_update(label)
            .chain_update(text)
    }
}

/// The one error for both an unknown user and a wrong password.
pub(crate) fn report_failed_login(user: &str) -> Error {
    metrics::counter!("shoal_server_authentication_failures_total").increment(1);
    let message = format!("password authentication failed for user {user:?}");
    Error::new(ErrorKind::InvalidPassword, message)
}
