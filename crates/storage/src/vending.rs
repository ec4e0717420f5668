//! Short-lived credentials that a catalog issues for one table.
//!
//! Each node asks for its own, by table name, so credentials are never part of a plan, a message
//! between nodes or a ledger record. A read for a table uses no other table's credentials. For an
//! *external* file, such as an imported one, it tries the table's and then the node's.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use parking_lot::{Mutex, RwLock};
use shoal_core::{ErrorKind, Result, qualify_namespace, split_namespace};

use crate::client::get_endpoint;
use crate::location::{Location, get_provider};
use crate::{Bucket, IssuedSecret, RenewingSecret, Storage};

/// Credentials are replaced halfway through their lifetime, and at least this often.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(600);

/// Limits the requests for a table whose credentials are rejected, or expire at once.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// How long the outcome of a search for a table's new name is used.
const NAME_SEARCH_LIFETIME: Duration = Duration::from_secs(30);

const MAX_USED_GRANT_COUNT: usize = 4;
const MAX_EXTERNAL_DIRECTORY_COUNT: usize = 16_384;

/// Issues credentials for tables.
#[async_trait]
pub trait CredentialVendor: Send + Sync {
    /// `table_name` is `<namespace>.<table>`.
    async fn vend_credentials(&self, table_name: &str) -> Result<VendedCredentials>;

    /// Returns the current name of the table with a [`VendedCredentials::table_identity`], if it finds one.
    async fn find_table_name(&self, identity: &str, former_name: &str) -> Option<String>;
}

/// The access to one table.
#[derive(Default)]
pub struct VendedCredentials {
    /// The same under every name of the table. Tables with other locations differ in it.
    pub table_identity: String,
    /// The URLs of the directories that belong to the table. Each ends with a slash.
    pub directories: Vec<String>,
    /// Prefixes of URLs, as short as a scheme. The longest that matches applies.
    pub prefixes: Vec<(String, StoreAccess)>,
    /// When the first credentials expire, if that is known.
    pub expires_at: Option<SystemTime>,
}

/// How to reach a store. Each `None` selects the node's own setting.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct StoreAccess {
    /// The secrets that sign requests.
    pub credentials: Option<Credentials>,
    /// The URL of an S3 service.
    pub s3_endpoint: Option<String>,
    /// The region of an S3 bucket.
    pub s3_region: Option<String>,
}

impl StoreAccess {
    /// Returns the endpoint and the region that the `AWS_*` variables set.
    pub fn from_environment() -> Self {
        let builder = AmazonS3Builder::from_env();
        let s3_region = builder.get_config_value(&AmazonS3ConfigKey::Region);
        Self { credentials: None, s3_endpoint: get_endpoint(&builder), s3_region }
    }
}

/// Secrets for one object store. It deliberately has no `Debug` and no `Serialize`.
#[derive(Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields have the names that the stores give them")]
pub enum Credentials {
    S3 { access_key_id: String, secret_access_key: String, session_token: Option<String> },
    Google { token: String },
    Azure { sas_token: String },
}

/// Directories are in the form of [`normalize_url`].
#[derive(Default)]
pub(crate) struct Vending {
    /// By the name of the catalog, which is empty for the default one.
    vendors: RwLock<HashMap<String, Arc<dyn CredentialVendor>>>,
    /// By `<qualified namespace>.<table>`.
    tables: Mutex<HashMap<String, Arc<VendedTable>>>,
    /// The candidate that each directory belongs to.
    owners: RwLock<HashMap<String, Candidate>>,
    /// The candidate that last read an external file in each directory.
    external_readers: RwLock<HashMap<String, Candidate>>,
}

/// A source of credentials. `None` is the node.
type Candidate = Option<Arc<VendedTable>>;

struct VendedTable {
    grant: RenewingSecret<Arc<Grant>>,
    /// The last grant that [`Storage::authorize_table`] saw for each of the locations that tables of
    /// this name had, oldest first. A query may still read a table that was renamed or dropped.
    used_grants: Mutex<Vec<Arc<Grant>>>,
    /// The current names of tables that had this one, by their identities.
    new_names: Mutex<HashMap<String, Arc<RenewingSecret<Option<String>>>>>,
}

impl VendedTable {
    /// Returns the latest used grant in whose directories `key` is, unless it has expired.
    fn find_used_grant(&self, key: &str) -> Option<Arc<Grant>> {
        let grants = self.used_grants.lock();
        let grant = grants.iter().rfind(|grant| !grant.is_external(key))?;
        (grant.issued_at.elapsed() < grant.lifetime).then(|| grant.clone())
    }

    /// Waits for a grant that was requested at or after `time`. A request in flight may be older.
    async fn renew_grant_after(&self, time: Instant) -> Result<()> {
        let is_older = |grant: &Arc<Grant>| grant.requested_at < time;
        while is_older(&self.grant.replace_value_if(is_older).await?) {}
        Ok(())
    }

    /// Returns whether `grant` was not recorded before.
    fn record_grant(&self, grant: &Arc<Grant>) -> bool {
        let mut grants = self.used_grants.lock();
        if grants.last().is_some_and(|last| Arc::ptr_eq(last, grant)) {
            return false;
        }
        grants.retain(|other| other.directories != grant.directories);
        if grants.len() == MAX_USED_GRANT_COUNT {
            grants.remove(0);
        }
        grants.push(grant.clone());
        true
    }
}

/// One reply of the vendor, with its URLs in the form of [`normalize_url`].
struct Grant {
    table_identity: String,
    directories: Vec<String>,
    prefixes: Vec<(String, StoreAccess)>,
    requested_at: Instant,
    issued_at: Instant,
    lifetime: Duration,
    /// Whether it was requested anew for a file that is nevertheless outside its directories.
    has_external_files: AtomicBool,
    /// By the index in `prefixes` and the bucket's name.
    buckets: Mutex<HashMap<(usize, String), Arc<Bucket>>>,
}

impl Grant {
    async fn request(
        vendor: Arc<dyn CredentialVendor>,
        table_name: String,
    ) -> Result<IssuedSecret<Arc<Self>>> {
        let requested_at = Instant::now();
        let VendedCredentials { table_identity, directories, prefixes, expires_at } =
            vendor.vend_credentials(&table_name).await?;
        let lifetime = expires_at.map_or(Duration::MAX, |time| {
            time.duration_since(SystemTime::now()).unwrap_or_default().max(MIN_RENEWAL_INTERVAL)
        });
        let value = Arc::new(Self {
            table_identity,
            directories: directories.iter().map(|url| normalize_url(url)).collect(),
            prefixes: prefixes.into_iter().map(|(url, it)| (normalize_url(&url), it)).collect(),
            requested_at,
            issued_at: Instant::now(),
            lifetime,
            has_external_files: false.into(),
            buckets: Mutex::default(),
        });
        Ok(IssuedSecret { value, renewal_delay: MAX_RENEWAL_INTERVAL.min(lifetime / 2), lifetime })
    }

    fn is_external(&self, key: &str) -> bool {
        !self.directories.iter().any(|directory| key.starts_with(directory))
    }

    fn find_prefix(&self, key: &str) -> Option<usize> {
        let indexes = (0..self.prefixes.len()).filter(|&it| key.starts_with(&self.prefixes[it].0));
        indexes.max_by_key(|&index| self.prefixes[index].0.len())
    }

    fn get_bucket(&self, storage: &Storage, location: &Location, key: &str) -> Result<Arc<Bucket>> {
        let Some(index) = self.find_prefix(key) else {
            return storage.get_bucket(location, &StoreAccess::default());
        };
        let access = &self.prefixes[index].1;
        if access.credentials.is_none() {
            return storage.get_bucket(location, access);
        }
        let (mut buckets, bucket_key) =
            (self.buckets.lock(), (index, location.authority.to_owned()));
        if let Some(bucket) = buckets.get(&bucket_key) {
            return Ok(bucket.clone());
        }
        Ok(buckets.entry(bucket_key).or_insert(storage.create_bucket(location, access)?).clone())
    }
}

impl Vending {
    /// Returns the owner of the innermost directory that holds `key`.
    fn find_owner(&self, key: &str) -> Option<Candidate> {
        let owners = self.owners.read();
        key.rmatch_indices('/').find_map(|(index, _)| owners.get(&key[..=index]).cloned())
    }

    fn record_external_reader(&self, directory: &str, reader: Candidate) {
        let mut readers = self.external_readers.write();
        if readers.len() >= MAX_EXTERNAL_DIRECTORY_COUNT {
            readers.clear();
        }
        readers.insert(directory.to_owned(), reader);
    }
}

impl Storage {
    /// Returns a clone that uses no credentials of another catalog. `None` is the default catalog.
    pub fn for_catalog(&self, name: Option<&str>) -> Self {
        Self { catalog: Some(name.unwrap_or_default().into()), ..self.clone() }
    }

    /// Makes [`Self::authorize_table`] ask `vendor` about the tables of this clone's catalog.
    pub fn set_credential_vendor(&self, vendor: Arc<dyn CredentialVendor>) {
        let catalog = self.catalog.as_deref().unwrap_or_default();
        self.inner.vending.vendors.write().insert(catalog.to_owned(), vendor);
    }

    /// Returns a clone whose reads may use the vended credentials of this table, and of no other.
    pub fn for_table(&self, table_name: Option<Arc<str>>) -> Self {
        self.for_scan(table_name, None)
    }

    /// Like [`Self::for_table`]. If [`Self::authorize_scan`] has found `table_identity` under another name,
    /// the reads use the credentials of that name.
    pub fn for_scan(&self, table_name: Option<Arc<str>>, table_identity: Option<Arc<str>>) -> Self {
        Self { table_name, table_identity, ..self.clone() }
    }

    /// Makes reads below the directory `url` use only the node's own credentials.
    pub fn exclude_from_vending(&self, url: &str) {
        let directory = format!("{}/", normalize_url(url).trim_end_matches('/'));
        self.inner.vending.owners.write().insert(directory, None);
    }

    /// Prepares for reads of a table, one of whose files is `file_url`. It waits only if there is a
    /// vendor and the table's credentials are missing or expired. Returns `false` if they are for other
    /// directories than that of the file.
    pub async fn authorize_table(&self, table_name: &str, file_url: &str) -> Result<bool> {
        let Some(table) = self.get_vended_table(table_name) else { return Ok(true) };
        let key = normalize_url(file_url);
        // A table that was dropped and created again may be in another directory.
        let has_moved = |it: &Arc<Grant>| {
            it.is_external(&key)
                && !it.has_external_files.load(Relaxed)
                && table.find_used_grant(&key).is_none()
        };
        let grant = table.grant.replace_value_if(has_moved).await?;
        // A grant without directories is that of an absent table.
        grant
            .has_external_files
            .fetch_or(has_moved(&grant) && !grant.directories.is_empty(), Relaxed);
        if table.record_grant(&grant) {
            let entries = grant.directories.iter().map(|it| (it.clone(), Some(table.clone())));
            self.inner.vending.owners.write().extend(entries);
        }
        Ok(table.find_used_grant(&key).is_some())
    }

    /// Like [`Self::authorize_table`], for a table that may have been renamed since its query was planned. If
    /// the name no longer has `identity`, it asks for the credentials under the table's new name.
    pub async fn authorize_scan(
        &self,
        table_name: &str,
        identity: Option<&str>,
        file_url: &str,
    ) -> Result<()> {
        if self.authorize_table(table_name, file_url).await? {
            return Ok(());
        }
        let Some((identity, table)) = identity.zip(self.get_vended_table(table_name)) else {
            return Ok(());
        };
        let is_other = |grant: &Arc<Grant>| grant.table_identity != identity;
        if is_other(&table.grant.get_value().await?)
            && let Some(name) = self.find_new_name(&table, table_name, identity).await
            && let Some(renamed) = self.get_vended_table(&name)
            && let Ok(grant) = renamed.grant.replace_value_if(is_other).await
            && !is_other(&grant)
        {
            table.record_grant(&grant);
            renamed.record_grant(&grant);
        }
        Ok(())
    }

    /// `table` is that of `table_name`. All its tasks share one search.
    async fn find_new_name(
        &self,
        table: &VendedTable,
        table_name: &str,
        identity: &str,
    ) -> Option<String> {
        let (catalog, former_name) = split_namespace(table_name);
        let vendor = self.inner.vending.vendors.read().get(catalog.unwrap_or_default())?.clone();
        let arguments = (vendor, identity.to_owned(), former_name.to_owned());
        let find_name = move || {
            let (vendor, identity, former_name) = arguments.clone();
            async move {
                let value = vendor.find_table_name(&identity, &former_name).await;
                let (renewal_delay, lifetime) = (NAME_SEARCH_LIFETIME, NAME_SEARCH_LIFETIME);
                Ok(IssuedSecret { value, renewal_delay, lifetime })
            }
        };
        let search = {
            let mut searches = table.new_names.lock();
            if searches.len() > MAX_USED_GRANT_COUNT {
                searches.retain(|it, _| it == identity);
            }
            let create_search =
                || Arc::new(RenewingSecret::new(self.inner.runtime.clone(), find_name));
            searches.entry(identity.to_owned()).or_insert_with(create_search).clone()
        };
        Some(qualify_namespace(catalog, &search.get_value().await.ok()??))
    }

    /// Returns the source of the credentials for this clone's reads of `table_name`.
    async fn find_scanned_table(&self, table_name: &str) -> Option<Arc<VendedTable>> {
        let table = self.get_vended_table(table_name)?;
        if let Some(identity) = self.table_identity.as_deref()
            && table.new_names.lock().contains_key(identity)
            && let Some(name) = self.find_new_name(&table, table_name, identity).await
            && let Some(renamed) = self.get_vended_table(&name)
            && renamed.grant.get_value().await.is_ok_and(|it| it.table_identity == identity)
        {
            return Some(renamed);
        }
        Some(table)
    }

    fn get_vended_table(&self, table_name: &str) -> Option<Arc<VendedTable>> {
        let (catalog, local_name) = split_namespace(table_name);
        let vendor = self.inner.vending.vendors.read().get(catalog.unwrap_or_default())?.clone();
        let mut tables = self.inner.vending.tables.lock();
        let table = tables.entry(table_name.to_owned()).or_insert_with(|| {
            let name = local_name.to_owned();
            let request_grant = move || Grant::request(vendor.clone(), name.clone());
            Arc::new(VendedTable {
                grant: RenewingSecret::new(self.inner.runtime.clone(), request_grant),
                used_grants: Mutex::default(),
                new_names: Mutex::default(),
            })
        });
        Some(table.clone())
    }

    /// Calls `read` with each client that may have access to `url`, until one has.
    pub(crate) async fn read_authorized<T, F: Future<Output = Result<T>>>(
        &self,
        url: &str,
        location: &Location<'_>,
        read: impl Fn(Arc<Bucket>) -> F,
    ) -> Result<T> {
        let vending = &self.inner.vending;
        let has_vendor = match &self.catalog {
            Some(name) => vending.vendors.read().contains_key(&**name),
            None => !vending.vendors.read().is_empty(),
        };
        if !has_vendor {
            return self.read_as(&None, location, url, &read).await;
        }
        let key = &normalize_url(url);
        let directory = key.rsplit_once('/').unwrap_or_default().0;
        let (owner, last_reader) =
            (vending.find_owner(key), vending.external_readers.read().get(directory).cloned());
        // A read that is for no table, such as a probe, repeats the access that a table had.
        let table = match &self.table_name {
            Some(name) => self.find_scanned_table(name).await,
            None => owner.clone().or(last_reader.clone()).flatten(),
        };
        let is_internal = |table: &Arc<VendedTable>| table.find_used_grant(key).is_some();
        if table.is_none() || matches!(owner, Some(None)) {
            return self.read_as(&None, location, key, &read).await;
        } else if table.as_ref().is_some_and(is_internal) {
            return self.read_as(&table, location, key, &read).await;
        }
        let (mut best_error, started_at) = (None, Instant::now());
        let mut attempts = vec![(table.clone(), false), (None, false)];
        if matches!(last_reader, Some(None)) {
            attempts.reverse();
        }
        // Even a recent grant may be from before another table took the name.
        attempts.extend(self.table_name.is_some().then_some((table, true)));
        for (candidate, needs_new_grant) in attempts {
            if needs_new_grant && let Some(table) = &candidate {
                table.renew_grant_after(started_at).await?;
            }
            match self.read_as(&candidate, location, key, &read).await {
                Ok(value) => {
                    vending.record_external_reader(directory, candidate);
                    return Ok(value);
                }
                Err(error) if error.kind == ErrorKind::MissingFile => best_error = Some(error),
                Err(error) if !error.kind.is_transient() => {
                    best_error.get_or_insert(error);
                }
                // A node need not have credentials of its own.
                Err(error) if candidate.is_none() => {
                    best_error.get_or_insert(error);
                }
                Err(error) => return Err(error),
            }
        }
        Err(best_error.expect("the node is always a candidate"))
    }

    /// Vended credentials need not state their expiry, so a rejection renews them.
    async fn read_as<T, F: Future<Output = Result<T>>>(
        &self,
        candidate: &Candidate,
        location: &Location<'_>,
        key: &str,
        read: &impl Fn(Arc<Bucket>) -> F,
    ) -> Result<T> {
        let Some(table) = candidate else {
            return read(self.get_bucket(location, &StoreAccess::default())?).await;
        };
        let grant = table.grant.get_value().await?;
        let is_outside = grant.is_external(key);
        if let Some(former) = is_outside.then(|| table.find_used_grant(key)).flatten() {
            match read(former.get_bucket(self, location, key)?).await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => {}
                result => return result,
            }
        }
        match read(grant.get_bucket(self, location, key)?).await {
            // A table that has moved may be at another endpoint.
            Err(error)
                if (error.kind == ErrorKind::PermissionDenied
                    || is_outside && error.kind == ErrorKind::MissingFile)
                    && grant.issued_at.elapsed() >= MIN_RENEWAL_INTERVAL => {}
            result => return result,
        }
        let grant = table.grant.replace_value_if(|current| Arc::ptr_eq(current, &grant)).await?;
        read(grant.get_bucket(self, location, key)?).await
    }
}

/// Gives all schemes of one provider the same spelling. `url` may be only a scheme.
fn normalize_url(url: &str) -> String {
    let (scheme, rest) = url.split_once(':').unwrap_or((url, ""));
    format!("{:?}/{}", get_provider(scheme), rest.trim_start_matches('/'))
}
