//! Short-lived credentials that a catalog issues for one table.
//!
//! Each node asks for its own, by table name, so credentials are never part of a plan, a message
//! between nodes or a ledger record.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::path::Path;
use parking_lot::{Mutex, RwLock};
use shoal_core::{Error, Result};

use crate::location::Location;
use crate::{Bucket, Storage};

/// Credentials are replaced halfway through their lifetime, and at least this often.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(600);

/// Limits the requests for a table whose renewal fails, or that has files outside its directories.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Issues credentials for tables.
#[async_trait]
pub trait CredentialVendor: Send + Sync {
    /// `table_name` is `<namespace>.<table>`.
    async fn vend_credentials(&self, table_name: &str) -> Result<VendedCredentials>;
}

/// The access to one table. Outside its directories, the node's own credentials apply.
#[derive(Default)]
pub struct VendedCredentials {
    /// URLs, and the credentials for the objects below each.
    pub directories: Vec<(String, Credentials)>,
    /// When the first of them expires, if that is known.
    pub expires_at: Option<SystemTime>,
}

/// Secrets for one object store. It deliberately has no `Debug` and no `Serialize`.
#[derive(Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields have the names that the stores give them")]
pub enum Credentials {
    S3 {
        access_key_id: String,
        secret_access_key: String,
        session_token: Option<String>,
        endpoint: Option<String>,
        region: Option<String>,
    },
    Google {
        token: String,
    },
    Azure {
        sas_token: String,
    },
}

#[derive(Default)]
pub(crate) struct Vending {
    vendor: RwLock<Option<Arc<dyn CredentialVendor>>>,
    /// By table name.
    leases: Mutex<HashMap<String, Lease>>,
    scopes: RwLock<Vec<Scope>>,
}

type Outcome = Shared<BoxFuture<'static, Result<()>>>;

#[derive(Default)]
struct Lease {
    /// `None` until a request has succeeded.
    term: Option<Term>,
    /// The latest request, finished or not.
    renewal: Option<Renewal>,
}

struct Renewal {
    outcome: Outcome,
    started_at: Instant,
    /// The file that was about to be read.
    file_url: String,
}

struct Term {
    has_credentials: bool,
    renew_at: Instant,
    expires_at: Option<SystemTime>,
}

/// A directory, and the client that holds its credentials.
struct Scope {
    directory: Path,
    credentials: Credentials,
    bucket: Arc<Bucket>,
}

impl Vending {
    /// Returns the client of the innermost directory that has credentials and holds `location`.
    pub(crate) fn find_bucket(&self, location: &Location<'_>) -> Option<Arc<Bucket>> {
        let scopes = self.scopes.read();
        let matches = scopes.iter().filter(|scope| {
            scope.bucket.is_match(location) && location.path.prefix_matches(&scope.directory)
        });
        Some(matches.max_by_key(|scope| scope.directory.as_ref().len())?.bucket.clone())
    }
}

impl Storage {
    /// Makes [`Self::authorize_table`] ask `vendor`.
    pub fn set_credential_vendor(&self, vendor: Arc<dyn CredentialVendor>) {
        *self.inner.vending.vendor.write() = Some(vendor);
    }

    /// Prepares for reads of a table, one of whose files is `file_url`. It waits only if there is a
    /// vendor and the table's credentials are missing or expired.
    pub async fn authorize_table(&self, table_name: &str, file_url: &str) -> Result<()> {
        match self.check_lease(table_name, file_url) {
            Some(outcome) => outcome.await,
            None => Ok(()),
        }
    }

    /// Starts a renewal if one is due, and returns it if reads must wait for it.
    fn check_lease(&self, table_name: &str, file_url: &str) -> Option<Outcome> {
        let vending = &self.inner.vending;
        let vendor = vending.vendor.read().clone()?;
        let is_in_scope =
            |url: &str| Location::parse(url).is_ok_and(|it| vending.find_bucket(&it).is_some());
        let is_covered = is_in_scope(file_url);
        let mut leases = vending.leases.lock();
        let lease = leases.entry(table_name.to_owned()).or_default();
        let usable_term = lease.term.as_ref().filter(|term| {
            (is_covered || !term.has_credentials)
                && term.expires_at.is_none_or(|time| SystemTime::now() < time)
        });
        let may_renew = lease.renewal.as_ref().is_none_or(|latest| {
            // A table that was dropped and created again may be in another directory.
            let has_moved = !is_covered && is_in_scope(&latest.file_url);
            latest.outcome.clone().now_or_never().is_some()
                && (has_moved || latest.started_at.elapsed() >= MIN_RENEWAL_INTERVAL)
        });
        if may_renew && usable_term.is_none_or(|term| term.renew_at <= Instant::now()) {
            let renewal = self.clone().renew_lease(vendor, table_name.to_owned());
            let task = self.inner.runtime.spawn(renewal);
            let outcome = task.map(|it| it.map_err(|error| Error::internal(error.to_string()))?);
            lease.renewal = Some(Renewal {
                outcome: outcome.boxed().shared(),
                started_at: Instant::now(),
                file_url: file_url.to_owned(),
            });
        }
        let renewal = lease.renewal.as_ref().filter(|_| usable_term.is_none());
        renewal.map(|renewal| renewal.outcome.clone())
    }

    async fn renew_lease(
        self,
        vendor: Arc<dyn CredentialVendor>,
        table_name: String,
    ) -> Result<()> {
        let VendedCredentials { directories, expires_at } =
            vendor.vend_credentials(&table_name).await?;
        let lifetime = expires_at.map_or(Duration::MAX, |time| {
            time.duration_since(SystemTime::now()).unwrap_or_default()
        });
        let renew_at = Instant::now() + MAX_RENEWAL_INTERVAL.min(lifetime / 2);
        let term = Term { has_credentials: !directories.is_empty(), renew_at, expires_at };
        for (url, credentials) in directories {
            self.set_scope(&url, credentials)?;
        }
        self.inner.vending.leases.lock().entry(table_name).or_default().term = Some(term);
        Ok(())
    }

    fn set_scope(&self, url: &str, credentials: Credentials) -> Result<()> {
        let (location, scopes) = (Location::parse(url)?, &self.inner.vending.scopes);
        let is_same =
            |scope: &Scope| scope.bucket.is_match(&location) && scope.directory == location.path;
        if scopes.read().iter().any(|scope| is_same(scope) && scope.credentials == credentials) {
            return Ok(());
        }
        let bucket = self.create_bucket(&location, Some(&credentials))?;
        let mut scopes = scopes.write();
        scopes.retain(|scope| !is_same(scope));
        scopes.push(Scope { directory: location.path, credentials, bucket });
        Ok(())
    }
}
