//! Who may log in, with which credentials and rights.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use aws_lc_rs::constant_time::verify_slices_are_equal;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use shoal_core::{
    CatalogNames, Error, ErrorKind, Grants, Policies, Result, WorkloadClass, join_user_names,
    split_user_name,
};
use shoal_sql::Session;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::external_users::{ExternalOptions, ExternalUsers};
use crate::ldap::{Directory, LdapOptions};
use crate::logins::{Credential, Login};
use crate::oidc::{OAUTH_USER, OIDC_USER, OidcOptions, Provider};
use crate::password::{PasswordHash, SALT_BYTES, compute_fingerprint, compute_hmac};
use crate::reload_gate::ReloadGate;

/// A token names its user as well, so it must be too long to guess or to collide.
const MIN_TOKEN_BYTES: usize = 16;

/// How often [`Users::maintain_signing_keys`] looks whether the keys are stale.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Wrong passwords occupy at most this many threads, and none that serves other clients.
static KEY_DERIVATIONS: Semaphore = Semaphore::const_new(2);

/// An HMAC-SHA-256 value under the key of a [`Users`].
type Tag = [u8; 32];

/// The users who may log in. An empty set turns authentication off.
///
/// It keeps only values derived from the secrets. An unknown user goes through the same steps
/// as a known one and receives the same error, so a client cannot list the names.
pub struct Users {
    /// Derives the salts and the tags.
    key: [u8; 32],
    accounts: HashMap<String, Account>,
    /// The user of each token. A client cannot compute a tag, so a lookup's timing tells it nothing.
    token_users: HashMap<Tag, String>,
    provider: Option<Provider>,
    directory: Option<Directory>,
    /// A user who has the row filters and the masks of all users and groups.
    all_policies: Grants,
    catalogs: Arc<CatalogNames>,
    pub(crate) reload_gate: ReloadGate,
}

/// What one user may do. Cheap to clone.
#[derive(Clone, Default)]
pub struct UserRights {
    /// What the user may read and manage.
    pub grants: Grants,
    /// The class that the user's sessions start in.
    pub workload_class: Option<WorkloadClass>,
    /// The user may act as any member of these groups who is no administrator.
    pub impersonated_groups: Arc<[String]>,
}

/// The arguments of [`Users::add_user`]. It holds secrets, and so has no `Debug`.
#[derive(Default)]
pub struct UserOptions<'a> {
    /// Valid on every protocol.
    pub password: Option<&'a str>,
    /// The alternative to `password`.
    pub password_hash: Option<PasswordHash>,
    /// Bearer tokens, valid for HTTP and Flight SQL.
    pub tokens: Vec<&'a str>,
    /// What the user may do.
    pub rights: UserRights,
    /// Whether another user may act as this one, who then needs no credentials.
    pub is_impersonated: bool,
}

struct Account {
    /// Differs from that of every earlier account with the same name.
    id: u64,
    password: Option<Password>,
    token_fingerprints: Vec<u64>,
    rights: UserRights,
}

struct Password {
    hash: PasswordHash,
    /// Unlike the salt of a plaintext password, it does not depend on the cluster's secret.
    fingerprint: u64,
    /// Set once the plaintext has been seen. HTTP sends it with every request, and checking the tag
    /// takes one HMAC instead of thousands.
    tag: OnceLock<Tag>,
}

impl Default for Users {
    fn default() -> Self {
        Self::new(None)
    }
}

impl fmt::Debug for Users {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.accounts.keys()).finish()
    }
}

impl Users {
    /// Creates an empty set. Nodes with the same `cluster_secret` report the same salt for an unknown
    /// user, as they do for a user with a `password_hash`.
    pub fn new(cluster_secret: Option<&str>) -> Self {
        static PROCESS_SECRET: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
        let secret = cluster_secret.map_or(&PROCESS_SECRET[..], str::as_bytes);
        let key = compute_hmac(secret, b"shoal users");
        Self {
            key,
            accounts: HashMap::new(),
            token_users: HashMap::new(),
            provider: None,
            directory: None,
            all_policies: Grants::default(),
            catalogs: Arc::default(),
            reload_gate: ReloadGate::default(),
        }
    }

    /// Adds a user. Errors never quote a secret.
    pub fn add_user(&mut self, name: &str, options: UserOptions<'_>) -> Result<()> {
        let UserOptions { password, password_hash, tokens, rights, is_impersonated } = options;
        // Basic authentication ends the name at the first colon.
        if name.is_empty() || name.contains([':', '\0']) {
            return reject_option("the name must not be empty or contain a colon or NUL");
        }
        let password = match (password, password_hash) {
            (Some(_), Some(_)) => return reject_option("give password or password_hash, not both"),
            (Some(password), None) => Some(Password {
                hash: PasswordHash::with_salt(password, self.derive_salt(name))?,
                fingerprint: PasswordHash::with_salt(password, derive_public_salt(name))?
                    .compute_fingerprint(),
                tag: self.compute_tag("password", password).into(),
            }),
            (None, hash) => hash.map(|hash| Password {
                fingerprint: hash.compute_fingerprint(),
                hash,
                tag: OnceLock::new(),
            }),
        };
        if password.is_none() && tokens.is_empty() && !is_impersonated {
            return reject_option("a password or tokens are required");
        }
        tokens.iter().try_for_each(|token| self.add_token(name, token))?;
        let token_fingerprints =
            tokens.iter().map(|it| compute_fingerprint(it.as_bytes())).collect();
        let account = Account { id: rand::random(), password, token_fingerprints, rights };
        self.accounts.insert(name.to_owned(), account);
        Ok(())
    }

    /// Also admits the users of an OpenID Connect provider. Call it after [`Self::add_user`].
    pub fn set_provider(&mut self, options: OidcOptions, external: ExternalOptions) -> Result<()> {
        if let Some(name) =
            [OIDC_USER, OAUTH_USER].iter().find(|it| self.accounts.contains_key(**it))
        {
            return reject_option(format!("no user may then have the name {name:?}"));
        }
        self.provider = Some(Provider::new(options, external)?);
        Ok(())
    }

    /// Also admits the users of an LDAP directory.
    pub fn set_directory(&mut self, options: LdapOptions, external: ExternalOptions) -> Result<()> {
        self.directory = Some(Directory::new(options, external)?);
        Ok(())
    }

    /// Keeps the provider's keys in `users` current, so that they are at hand during an outage.
    pub async fn maintain_signing_keys(users: Arc<ArcSwap<Self>>) {
        loop {
            if let Some(provider) = &users.load_full().provider {
                provider.refresh_stale_keys().await;
            }
            tokio::time::sleep(KEY_CHECK_INTERVAL).await;
        }
    }

    /// Records that these users match their files, or stay in effect although they do not. From the first
    /// call on, requests wait while the last one is over 2 s old.
    pub fn record_file_check(&self) {
        self.reload_gate.record_check();
    }

    /// Lets requests use these users for another 2 s while a change is applied, unless they already wait.
    pub fn extend_file_check(&self) {
        self.reload_gate.extend_check();
    }

    /// Sets the union of the row filters and the masks of all users and groups.
    pub fn set_all_policies(&mut self, policies: Policies) {
        self.all_policies =
            Grants::new("", Vec::new(), WorkloadClass::Analyst).with_policies(policies);
    }

    /// Returns grants that have the policies of [`Self::set_all_policies`], and no table.
    pub fn get_all_policies(&self) -> Grants {
        self.all_policies.clone()
    }

    pub(crate) fn has_policies(&self) -> bool {
        self.all_policies.list_policy_tables().next().is_some()
    }

    pub(crate) fn get_provider(&self) -> Option<&Provider> {
        self.provider.as_ref()
    }

    /// Returns whether a client that gives `name` must send its password, and not only a proof of it.
    /// With a directory all must, or a client could list the configured names.
    pub(crate) fn needs_plaintext_password(&self, name: &str) -> bool {
        self.directory.is_some() || self.provider.is_some() && name == OIDC_USER
    }

    /// Checks the password of a configured user or of the directory's, or the provider's token.
    pub(crate) async fn verify_password(&self, name: &str, password: &str) -> Result<Login> {
        if let Some(provider) = self.provider.as_ref().filter(|_| name == OIDC_USER) {
            return provider.verify_token(password).await.ok_or_else(|| report_failed_login(name));
        }
        let user = match &self.directory {
            Some(it) if let Some(user) = it.find_recent_user(name, Some(password)) => Some(user),
            _ if self.is_empty() || self.is_password_valid(name, password).await => {
                return Ok(self.create_password_login(name));
            }
            Some(directory) => directory.find_user(name, Some(password)).await?,
            None => None,
        };
        let user = user.ok_or_else(|| report_failed_login(name))?;
        let directory_account = Some((name.to_owned(), password.to_owned()));
        let credential = Credential::DirectoryPassword(user.password_version);
        Ok(Login { user: user.name, credential, directory_account })
    }

    /// Fails with [`ErrorKind::InvalidPassword`] if the credentials of `login` would no longer give its user,
    /// unless they have only expired.
    pub(crate) async fn check_revocation(&self, login: &Login) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        } else if self.get_account_id(&login.user).is_none() {
            return Err(report_removed_user(&login.user));
        }
        let (authenticated, effective) = split_user_name(&login.user);
        let mut is_valid = match login.credential {
            Credential::Name
            | Credential::ProviderToken { .. }
            | Credential::DirectoryPassword(_) => true,
            Credential::Anonymous => false,
            Credential::Password(fingerprint) => {
                self.find_password(authenticated).is_some_and(|it| it.fingerprint == fingerprint)
            }
            Credential::Token(fingerprint) => (self.accounts.get(authenticated))
                .is_some_and(|it| it.token_fingerprints.contains(&fingerprint)),
        };
        if let Some(directory) = &self.directory {
            let account = login.directory_account.as_ref();
            let version = match login.credential {
                Credential::DirectoryPassword(version) if account.is_none() => Some(version),
                _ => None,
            };
            is_valid = is_valid
                && directory.confirm_user(authenticated, account, version).await?
                && (effective == authenticated
                    || directory.confirm_user(effective, None, None).await?);
        }
        is_valid.then_some(()).ok_or_else(|| {
            let message = format!(
                "the password, the token or the LDAP entry of user {:?} has changed: log in again",
                login.user
            );
            Error::new(ErrorKind::InvalidPassword, message)
        })
    }

    /// Returns a credential for `login` that any node with the same cluster secret accepts.
    pub(crate) fn sign_login(&self, Login { user, credential, .. }: &Login) -> String {
        let expiry = match credential {
            Credential::ProviderToken { expires_at } => {
                expires_at.duration_since(SystemTime::UNIX_EPOCH).ok()
            }
            _ => None,
        };
        let payload = format!("{} {user}", expiry.unwrap_or_default().as_secs());
        BASE64_URL_SAFE_NO_PAD
            .encode([&self.compute_tag("login", &payload), payload.as_bytes()].concat())
    }

    /// Returns the user of a result of [`Self::sign_login`] that has not expired.
    pub(crate) fn verify_signed_login(&self, credential: &str) -> Option<Login> {
        let content = BASE64_URL_SAFE_NO_PAD.decode(credential).ok()?;
        let (tag, payload) = content.split_at_checked(size_of::<Tag>())?;
        let payload = str::from_utf8(payload).ok()?;
        verify_slices_are_equal(tag, &self.compute_tag("login", payload)).ok()?;
        let (expiry_seconds, user) = payload.split_once(' ')?;
        let expires_at = SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds.parse().ok()?);
        (SystemTime::now() < expires_at && self.find_rights(user).is_some())
            .then(|| Login::new(user, Credential::ProviderToken { expires_at }))
    }

    /// Returns `login` with the name under which it runs queries if it asks to be `target`. The error is the
    /// same whether or not `target` exists.
    pub(crate) async fn select_user(&self, login: Login, target: Option<String>) -> Result<Login> {
        Ok(Login { user: self.resolve_target(login.user, target).await?, ..login })
    }

    async fn resolve_target(&self, user: String, target: Option<String>) -> Result<String> {
        let Some(target) = target.filter(|it| *it != user) else { return Ok(user) };
        let can_impersonate =
            self.find_rights(&user).is_some_and(|it| !it.impersonated_groups.is_empty());
        let resolved = match &self.directory {
            _ if self.is_empty() => return Ok(target),
            _ if self.accounts.contains_key(&target) => Some(target.clone()),
            Some(directory) if can_impersonate && target != OIDC_USER => {
                directory.find_user(&target, None).await?.map(|it| it.name)
            }
            // An entry may have further names.
            Some(directory)
                if directory.users.parse_name(&user).is_some()
                    && !self.is_name_of(&target, &user) =>
            {
                directory.find_user(&target, None).await?.map(|it| it.name)
            }
            _ => None,
        };
        // An impersonator who names another user must not keep their own rights, whatever their own name is.
        let is_other_user = can_impersonate && resolved.as_ref().is_some_and(|it| *it != user);
        if !is_other_user && (resolved.as_ref() == Some(&user) || self.is_name_of(&target, &user)) {
            return Ok(user);
        }
        let name = resolved.map(|it| join_user_names(&user, &it));
        name.filter(|it| self.find_rights(it).is_some()).ok_or_else(|| {
            let message = format!("user {user:?} cannot impersonate user {target:?}");
            Error::new(ErrorKind::PermissionDenied, message)
        })
    }

    /// Returns whether a client that is authenticated as `user` means itself by `name`.
    fn is_name_of(&self, name: &str, user: &str) -> bool {
        let identity = self.list_external_users().find_map(|it| it.parse_name(user));
        identity.is_some_and(|it| name.eq_ignore_ascii_case(&it.subject) || name == OIDC_USER)
    }

    fn list_external_users(&self) -> impl Iterator<Item = &ExternalUsers> {
        self.provider.iter().map(|it| &it.users).chain(self.directory.iter().map(|it| &it.users))
    }

    fn add_token(&mut self, name: &str, token: &str) -> Result<()> {
        if token.len() < MIN_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return reject_option(format!(
                "each of tokens must have at least {MIN_TOKEN_BYTES} ASCII characters and no space"
            ));
        }
        let tag = self.compute_tag("token", token);
        match self.token_users.insert(tag, name.to_owned()) {
            Some(other) => reject_option(format!("one of tokens already belongs to {other:?}")),
            None => Ok(()),
        }
    }

    /// Returns whether no user is configured, in which case any name and password are accepted.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.list_external_users().next().is_none()
    }

    /// Returns the rights of `name`: all if no user is configured, and none if it is unknown.
    pub fn get_grants(&self, name: &str) -> Grants {
        let grants = match self.find_rights(name) {
            Some(rights) => rights.grants,
            None if self.is_empty() => Grants::default(),
            None => Grants::new(name, Vec::new(), WorkloadClass::Analyst),
        };
        grants.with_catalogs(self.catalogs.clone())
    }

    /// Sets the catalogs that grants and sessions may name.
    pub fn with_catalogs(self, catalogs: Arc<CatalogNames>) -> Self {
        Self { all_policies: self.all_policies.with_catalogs(catalogs.clone()), catalogs, ..self }
    }

    /// Makes each user who is also in `previous` the same account, whose sessions continue.
    pub fn with_accounts_of(mut self, previous: &Self) -> Self {
        self = self.with_catalogs(previous.catalogs.clone());
        self.reload_gate = previous.reload_gate.clone();
        for (name, account) in &mut self.accounts {
            account.id = previous.get_account_id(name).unwrap_or(account.id);
        }
        if let (Some(provider), Some(previous)) = (&mut self.provider, &previous.provider) {
            provider.keep_keys_of(previous);
        }
        self
    }

    /// Returns `None` for an unknown user, and for an impersonation that is not granted.
    fn find_rights(&self, name: &str) -> Option<UserRights> {
        let find_own_rights = |name: &str| match self.accounts.get(name) {
            Some(account) => Some(account.rights.clone()),
            None => self.list_external_users().find_map(|it| it.find_rights(name)),
        };
        let (authenticated, effective) = split_user_name(name);
        let rights = find_own_rights(effective)?;
        if effective == name {
            return Some(rights);
        }
        let allowed_groups = find_own_rights(authenticated)?.impersonated_groups;
        let is_allowed = rights.grants.get_visible_owner().is_some()
            && rights.grants.get_membership().groups.iter().any(|it| allowed_groups.contains(it));
        is_allowed.then(|| UserRights { grants: rights.grants.with_owner(name), ..rights })
    }

    /// The ID of an impersonation changes with that of either user.
    pub(crate) fn get_account_id(&self, name: &str) -> Option<u64> {
        let get_id = |name| self.accounts.get(name).map_or(0, |account| account.id);
        let (authenticated, effective) = split_user_name(name);
        match self.accounts.get(name) {
            Some(account) => Some(account.id),
            None => self.find_rights(name).map(|_| get_id(authenticated) ^ get_id(effective)),
        }
    }

    /// Creates the session of an authenticated user, with the user's grants and workload class.
    pub(crate) fn create_session(&self, name: &str, database: &str) -> Session {
        let mut session = Session::new(name, database).with_grants(self.get_grants(name));
        if let Some(class) = self.get_workload_class(name) {
            set_default_class(&mut session, class);
        }
        session
    }

    /// Applies to `session` what has changed for its user since `previous`.
    pub(crate) fn update_session(&self, session: &mut Session, previous: &Self) {
        *session = session.clone().with_grants(self.get_grants(session.get_user()));
        let name = session.get_user();
        if self.get_workload_class(name) != previous.get_workload_class(name) {
            let class =
                self.create_session(name, session.get_requested_database()).get_workload_class();
            set_default_class(session, class);
        }
    }

    fn get_workload_class(&self, name: &str) -> Option<WorkloadClass> {
        self.find_rights(name)?.workload_class
    }

    /// A failure takes the time of one key derivation, whether or not the user exists.
    async fn is_password_valid(&self, name: &str, password: &str) -> bool {
        let tag = self.compute_tag("password", password);
        let known_tag = self.find_password(name).map(|password| &password.tag);
        if known_tag.and_then(OnceLock::get) == Some(&tag) {
            return true;
        }
        let (hash, password) = (self.get_password_hash(name), password.to_owned());
        let permit = KEY_DERIVATIONS.acquire().await;
        let derivation = spawn_blocking(move || {
            let _permit = permit;
            hash.matches_password(&password)
        });
        let is_valid = derivation.await.unwrap_or(false);
        if is_valid && let Some(known_tag) = known_tag {
            known_tag.get_or_init(|| tag);
        }
        is_valid
    }

    pub(crate) fn verify_token(&self, token: &str) -> Option<Login> {
        let user = self.token_users.get(&self.compute_tag("token", token))?;
        Some(Login::new(user, Credential::Token(compute_fingerprint(token.as_bytes()))))
    }

    /// Returns the login of a client that has proven the configured password of `name`, if one is needed.
    pub(crate) fn create_password_login(&self, name: &str) -> Login {
        let credential = self.find_password(name).map(|it| Credential::Password(it.fingerprint));
        Login::new(name, credential.unwrap_or(Credential::Anonymous))
    }

    /// For a `name` without a password, returns a hash that matches none.
    pub(crate) fn get_password_hash(&self, name: &str) -> PasswordHash {
        let unmatchable = PasswordHash::create_unmatchable(self.derive_salt(name));
        self.find_password(name).map_or(unmatchable, |password| password.hash.clone())
    }

    fn find_password(&self, name: &str) -> Option<&Password> {
        self.accounts.get(name)?.password.as_ref()
    }

    fn derive_salt(&self, name: &str) -> [u8; SALT_BYTES] {
        *self.compute_tag("salt", name).first_chunk().expect("a tag is longer than a salt")
    }

    fn compute_tag(&self, label: &str, text: &str) -> Tag {
        compute_hmac(&self.key, format!("{label}:{text}").as_bytes())
    }
}

fn derive_public_salt(name: &str) -> [u8; SALT_BYTES] {
    let digest = compute_hmac(b"shoal salt", name.as_bytes());
    *digest.first_chunk().expect("a digest is longer than a salt")
}

fn set_default_class(session: &mut Session, class: WorkloadClass) {
    session
        .set_default("shoal.workload_class", class.get_name())
        .expect("every workload class is a valid value of the setting");
}

fn reject_option<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(ErrorKind::InvalidParameter, message))
}

pub(crate) fn report_removed_user(user: &str) -> Error {
    Error::new(ErrorKind::InvalidPassword, format!("user {user:?} has been removed"))
}

/// The one error for both an unknown user and a wrong password.
pub(crate) fn report_failed_login(user: &str) -> Error {
    report_failed_authentication(format!("password authentication failed for user {user:?}"))
}

pub(crate) fn report_failed_authentication(message: impl Into<String>) -> Error {
    metrics::counter!("shoal_server_authentication_failures_total").increment(1);
    Error::new(ErrorKind::InvalidPassword, message)
}
