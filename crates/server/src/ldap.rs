//! Checks passwords and finds groups in an LDAP directory, over TLS.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use ldap3::{Ldap, LdapConnAsync, LdapConnSettings, LdapError, Scope, SearchEntry, ldap_escape};
use quick_cache::sync::Cache;
use reqwest::Url;
use rustls_platform_verifier::BuilderVerifierExt;
use sha2::{Digest, Sha256};
use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_util::task::AbortOnDropHandle;

use crate::external_users::{ExternalOptions, ExternalUsers};
use crate::password::compute_fingerprint;

/// HTTP sends the password with every request, so a success is reused for this long.
const LOGIN_LIFETIME: Duration = Duration::from_secs(60);
/// For this long, the sessions of one user share any outcome of a lookup.
const SHARED_OUTCOME_LIFETIME: Duration = Duration::from_secs(1);
const CACHED_LOGIN_COUNT: usize = 8192;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTIONS: usize = 32;
const GROUP_NAME_ATTRIBUTE: &str = "cn";
/// The first of these that an entry has gives its password's version: Active Directory's, that of the password
/// policy's draft, and then two that any modification changes.
const VERSION_ATTRIBUTES: [&str; 4] =
    ["pwdLastSet", "pwdChangedTime", "entryCSN", "modifyTimestamp"];
const REFERRAL_CODE: u32 = 10;
/// The result codes of a bind that say nothing of the password: `operationsError`, `timeLimitExceeded`,
/// `adminLimitExceeded`, `busy`, `unavailable` and `other`.
const SERVER_FAILURE_CODES: [u32; 6] = [1, 3, 11, 51, 52, 80];

/// The table `[ldap]` of the configuration. It holds a secret, and so has no `Debug`.
pub struct LdapOptions {
    /// `ldaps://`, or `ldap://` for StartTLS.
    pub url: String,
    /// The certificates to trust instead of the system's, in PEM.
    pub ca_certificates: Option<Vec<u8>>,
    /// The DN and the password with which to search. Without them, searches are anonymous.
    pub service_account: Option<(String, String)>,
    /// The subtree that holds the users.
    pub user_base_dn: String,
    /// The attribute that holds a user's name.
    pub user_attribute: String,
    /// The subtree that holds the groups.
    pub group_base_dn: String,
    /// Selects the groups of the user with the DN `{dn}` and the name `{user}`.
    pub group_filter: String,
}

/// What the directory says of one entry.
#[derive(Clone)]
pub(crate) struct DirectoryUser {
    /// The external name, which has the groups and the attributes.
    pub(crate) name: String,
    /// Changes with the password, and perhaps without.
    pub(crate) password_version: u64,
}

/// The expected name and password version, and the key of [`Directory::logins`].
type ConfirmationKey = (String, Option<u64>, [u8; 32]);

/// The outcome of a lookup for open sessions, and until when it applies.
type Confirmation = Option<(Result<bool>, Instant)>;

pub(crate) struct Directory {
    options: LdapOptions,
    settings: LdapConnSettings,
    pub(crate) users: ExternalUsers,
    connections: Semaphore,
    /// The users whom the directory has confirmed, by a salted hash of the credentials.
    logins: Cache<[u8; 32], (DirectoryUser, Instant)>,
    /// A pool's sessions must not each bind with an outdated password, for which the directory may lock the account.
    confirmations: Cache<ConfirmationKey, Arc<Mutex<Confirmation>>>,
    salt: [u8; 32],
}

impl Directory {
    pub(crate) fn new(options: LdapOptions, external: ExternalOptions) -> Result<Self> {
        let reject = |message: &str| Error::new(ErrorKind::InvalidParameter, message);
        let url = Url::parse(&options.url).ok();
        let url = (url.filter(|it| matches!(it.scheme(), "ldap" | "ldaps") && it.has_host()))
            .ok_or_else(|| reject("url must be ldaps://<host> or ldap://<host>"))?;
        let filter = format_group_filter(&options.group_filter, "dn", "user");
        if filter == options.group_filter || ldap3::parse_filter(&filter).is_err() {
            return Err(reject("group_filter must be a search filter with {dn} or {user}"));
        }
        let config = create_tls_config(options.ca_certificates.as_deref()).ok_or_else(|| {
            reject("ca_certificate, or else the system, has no valid certificate")
        })?;
        let settings = LdapConnSettings::new().set_config(Arc::new(config));
        Ok(Self {
            settings: settings.set_starttls(url.scheme() == "ldap"),
            options,
            users: ExternalUsers::new("ldap", external),
            connections: Semaphore::new(MAX_CONNECTIONS),
            logins: Cache::new(CACHED_LOGIN_COUNT),
            confirmations: Cache::new(CACHED_LOGIN_COUNT),
            salt: rand::random(),
        })
    }

    /// Returns the result of a recent [`Self::find_user`] that found one.
    pub(crate) fn find_recent_user(
        &self,
        name: &str,
        password: Option<&str>,
    ) -> Option<DirectoryUser> {
        let (user, found_at) = self.logins.get(&self.hash_credentials(name, password))?;
        (found_at.elapsed() < LOGIN_LIFETIME).then_some(user)
    }

    /// Returns the directory's user `name`, unless `password` is wrong or the user
    /// has none of the groups. Only an impersonation has no `password`.
    pub(crate) async fn find_user(
        &self,
        name: &str,
        password: Option<&str>,
    ) -> Result<Option<DirectoryUser>> {
        // A bind with an empty password succeeds, as an anonymous one.
        if password == Some("") {
            return Ok(None);
        }
        match self.find_recent_user(name, password) {
            Some(user) => Ok(Some(user)),
            None => self.refresh_user(name, password).await,
        }
    }

    /// Returns false if `user` is one of the directory's, which no longer has it with those groups and
    /// attributes. With `account` it must also accept that name and password, and with `password_version` still
    /// have that one.
    pub(crate) async fn confirm_user(
        &self,
        user: &str,
        account: Option<&(String, String)>,
        password_version: Option<u64>,
    ) -> Result<bool> {
        let Some(identity) = self.users.parse_name(user) else { return Ok(true) };
        let (name, password) =
            account.map_or((&identity.subject, None), |it| (&it.0, Some(it.1.as_str())));
        let is_expected = |found: Option<DirectoryUser>| {
            found.is_some_and(|it| {
                it.name == user
                    && password_version.is_none_or(|version| version == it.password_version)
            })
        };
        if is_expected(self.find_recent_user(name, password)) {
            return Ok(true);
        }
        let key = (user.to_owned(), password_version, self.hash_credentials(name, password));
        let Ok(confirmation) =
            self.confirmations.get_or_insert_with(&key, || Ok::<_, Infallible>(Arc::default()));
        let mut confirmation = confirmation.lock().await;
        if let Some((outcome, _)) = confirmation.as_ref().filter(|it| Instant::now() < it.1) {
            return outcome.clone();
        }
        let outcome = self.refresh_user(name, password).await.map(is_expected);
        let lifetime = if outcome == Ok(false) { LOGIN_LIFETIME } else { SHARED_OUTCOME_LIFETIME };
        *confirmation = Some((outcome.clone(), Instant::now() + lifetime));
        outcome
    }

    async fn refresh_user(
        &self,
        name: &str,
        password: Option<&str>,
    ) -> Result<Option<DirectoryUser>> {
        let lookup = timeout(LOGIN_TIMEOUT, self.look_up_user(name, password)).await;
        let user = lookup.map_err(LdapError::from).flatten().map_err(|error| {
            tracing::warn!(%error, "cannot look up a user at ldap.url");
            Error::new(ErrorKind::Unavailable, "the LDAP directory is unavailable")
        })?;
        if let Some(user) = &user
            && let Some(identity) = self.users.parse_name(&user.name)
        {
            // The second confirms a `nextUri`, which has no password.
            for (name, password) in [(name, password), (&identity.subject, None)] {
                let key = self.hash_credentials(name, password);
                self.logins.insert(key, (user.clone(), Instant::now()));
            }
        }
        Ok(user)
    }

    fn hash_credentials(&self, name: &str, password: Option<&str>) -> [u8; 32] {
        Sha256::new()
            .chain_update(self.salt)
            .chain_update(format!("{name:?}{password:?}"))
            .finalize()
            .into()
    }

    async fn look_up_user(
        &self,
        name: &str,
        password: Option<&str>,
    ) -> Result<Option<DirectoryUser>, LdapError> {
        let LdapOptions { url, service_account, user_attribute, .. } = &self.options;
        let _permit = self.connections.acquire().await;
        let (connection, mut ldap) =
            LdapConnAsync::with_settings(self.settings.clone(), url).await?;
        let _driver = AbortOnDropHandle::new(tokio::spawn(connection.drive()));
        if let Some((dn, password)) = service_account {
            ldap.simple_bind(dn, password).await?.success()?;
        }
        let attributes = self.users.options.attributes.iter().chain([user_attribute]);
        let attributes = attributes.map(String::as_str).chain(VERSION_ATTRIBUTES).collect_vec();
        let Some(entry) = self.find_entry(&mut ldap, name, &attributes).await? else {
            return Ok(None);
        };
        // The directory matches a name in any case, and an entry may have several, some shared with other
        // entries. One user must have one name, which is no other user's.
        let names = get_values(&entry, user_attribute).iter().sorted().collect_vec();
        let mut subject = names.first().filter(|_| names.len() == 1);
        for name in &names {
            if subject.is_none()
                && self
                    .find_entry(&mut ldap, name, &[user_attribute.as_str()])
                    .await?
                    .is_some_and(|it| it.dn == entry.dn)
            {
                subject = Some(name);
            }
        }
        let Some(subject) = subject else { return Ok(None) };
        let groups = self.list_groups(&mut ldap, &entry.dn, &names).await?;
        if let Some(password) = password {
            let result = ldap.simple_bind(&entry.dn, password).await?;
            if SERVER_FAILURE_CODES.contains(&result.rc) {
                return Err(LdapError::LdapResult { result });
            } else if result.success().is_err() {
                return Ok(None);
            }
        }
        let version = VERSION_ATTRIBUTES.iter().find_map(|it| get_values(&entry, it).first());
        let password_version = version.map_or(0, |it| compute_fingerprint(it.as_bytes()));
        let name = self.users.format_name(
            subject,
            |group| groups.iter().any(|it| it.to_lowercase() == group.to_lowercase()),
            |attribute| get_values(&entry, attribute).iter().exactly_one().ok().cloned(),
        );
        Ok(name.map(|name| DirectoryUser { name, password_version }))
    }

    /// Returns `None` unless exactly one user has `name`.
    async fn find_entry(
        &self,
        ldap: &mut Ldap,
        name: &str,
        attributes: &[&str],
    ) -> Result<Option<SearchEntry>, LdapError> {
        let filter = format!("({}={})", self.options.user_attribute, ldap_escape(name));
        let entries = search_subtree(ldap, &self.options.user_base_dn, &filter, attributes).await?;
        Ok(entries.into_iter().exactly_one().ok())
    }

    /// A group may list the user by any of `user_names`.
    async fn list_groups(
        &self,
        ldap: &mut Ldap,
        dn: &str,
        user_names: &[&String],
    ) -> Result<Vec<String>, LdapError> {
        let LdapOptions { group_base_dn, group_filter, .. } = &self.options;
        let format_term =
            |group: &String| format!("({GROUP_NAME_ATTRIBUTE}={})", ldap_escape(group));
        let names = self.users.options.groups.iter().map(format_term).join("");
        let memberships =
            user_names.iter().map(|it| format_group_filter(group_filter, dn, it)).join("");
        let filter = format!("(&(|{memberships})(|{names}))");
        let entries = search_subtree(ldap, group_base_dn, &filter, &[GROUP_NAME_ATTRIBUTE]).await?;
        Ok(entries.iter().flat_map(|it| get_values(it, GROUP_NAME_ATTRIBUTE)).cloned().collect())
    }
}

/// Fails for a partial answer, which could lack a group with a row filter.
async fn search_subtree(
    ldap: &mut Ldap,
    base_dn: &str,
    filter: &str,
    attributes: &[impl AsRef<str> + Send + Sync],
) -> Result<Vec<SearchEntry>, LdapError> {
    let (entries, mut result) =
        ldap.search(base_dn, Scope::Subtree, filter, attributes).await?.success()?;
    // A search that continues at another server has the result code of a success (RFC 4511, 4.5.3).
    if !result.refs.is_empty() {
        result.rc = REFERRAL_CODE;
        result.text = format!(
            "a part of {base_dn:?} is at {}, which is not searched; choose a base DN without it",
            result.refs.join(", ")
        );
        return Err(LdapError::LdapResult { result });
    }
    Ok(entries.into_iter().map(SearchEntry::construct).collect())
}

fn get_values<'a>(entry: &'a SearchEntry, attribute: &str) -> &'a [String] {
    let values = entry.attrs.iter().find(|(name, _)| name.eq_ignore_ascii_case(attribute));
    values.map_or(&[], |(_, values)| values)
}

fn format_group_filter(template: &str, dn: &str, user: &str) -> String {
    template.split("{dn}").map(|it| it.replace("{user}", &ldap_escape(user))).join(&ldap_escape(dn))
}

fn create_tls_config(ca_certificates: Option<&[u8]>) -> Option<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
    let builder = builder.with_safe_default_protocol_versions().ok()?;
    let builder = match ca_certificates {
        None => builder.with_platform_verifier().ok()?,
        Some(pem) => {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
            (!roots.is_empty()).then(|| builder.with_root_certificates(roots))?
        }
    };
    Some(builder.with_no_client_auth())
}
