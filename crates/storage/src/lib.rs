//! Reads from S3, Google Cloud Storage, Azure and local disk by URL, with the timeouts, retries
//! and hedging that keep an object store's tail latency out of a query's.

mod client;
mod credentials;
mod error;
mod listing;
mod listing_check;
mod local_store;
mod location;
mod mounts;
mod numbered_files;
mod permits;
mod policy;
mod renewal;
mod request;
mod text;
mod vending;
mod writes;

use std::collections::HashMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use object_store::aws::AmazonS3ConfigKey;
use object_store::list::PaginatedListOptions;
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetRange, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt,
};
use parking_lot::{Mutex, RwLock};
use shoal_core::{Error, ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use crate::client::is_directory_bucket;
use crate::client::{Client, SharedConnector};
pub use crate::credentials::create_aws_provider;
pub use crate::error::{
    attribute_to_store, classify_error, is_failed_precondition, is_out_of_space, is_throttled,
};
use crate::listing::ListScope;
pub use crate::listing::{ListRange, PageCheck};
pub use crate::local_store::is_hidden_name;
pub use crate::location::is_valid_url;
use crate::location::{Location, Provider};
pub use crate::mounts::{MountCheck, MountVerifier};
pub use crate::policy::{Policy, RETRY_DURATION, RequestClass, ServiceProfile};
pub use crate::renewal::{IssuedSecret, RenewingSecret};
pub use crate::request::{get_e_tag, get_read_bytes};
pub use crate::text::strip_byte_order_mark;
use crate::vending::Vending;
pub use crate::vending::{CredentialVendor, Credentials, StoreAccess, VendedCredentials};

/// A read that takes longer is reported while its retries go on.
const STALLED_READ_DURATION: Duration = Duration::from_secs(2);
/// Includes the retries of [`Storage::probe_access`].
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The object stores that a process reads. Clones share connections and limits.
///
/// Keys are never percent-decoded. Errors name the URL, and their kind is
/// [`ErrorKind::MissingFile`] for an absent object, [`ErrorKind::PermissionDenied`] for rejected
/// credentials and [`ErrorKind::Unavailable`] for another rejection or once retries are exhausted.
#[derive(Clone)]
pub struct Storage {
    inner: Arc<Inner>,
    /// See [`Self::hide_directory`].
    hidden_url: Option<Arc<str>>,
    /// See [`Self::for_catalog`].
    catalog: Option<Arc<str>>,
    /// See [`Self::for_table`].
    table_name: Option<Arc<str>>,
    /// See [`Self::for_scan`].
    table_identity: Option<Arc<str>>,
    /// See [`Self::limit_metadata_size`].
    max_metadata_bytes: u64,
}

struct Inner {
    is_hedging_enabled: AtomicBool,
    runtime: Handle,
    s3_options: Vec<(AmazonS3ConfigKey, String)>,
    connector: SharedConnector,
    /// The clients with the node's credentials. Searched linearly: a process uses a handful.
    buckets: RwLock<Vec<Arc<Bucket>>>,
    /// By bucket name. All clients of a bucket share its limits and latency history.
    policies: Mutex<HashMap<(Provider, String), Arc<Policy>>>,
    vending: Vending,
    /// See [`Storage::watch_failures`].
    last_failed_read: watch::Sender<FailedRead>,
    mount_verifier: OnceLock<MountVerifier>,
}

/// A read that another node can repeat with the same credentials.
#[derive(Clone, Default)]
pub struct FailedRead {
    /// The object or directory. It ends with `/` if the read was a listing.
    pub url: String,
    /// See [`Storage::for_table`].
    pub table_name: Option<Arc<str>>,
}

struct Bucket {
    provider: Provider,
    authority: String,
    access: StoreAccess,
    client: Client,
    policy: Arc<Policy>,
}

impl Bucket {
    fn is_match(&self, location: &Location<'_>, access: &StoreAccess) -> bool {
        (self.provider, &*self.authority, &self.access)
            == (location.provider, location.authority, access)
    }
}

impl Storage {
    /// Creates a storage layer configured by the `AWS_*`, `GOOGLE_*` and `AZURE_*` variables.
    ///
    /// All I/O and timers run on `runtime`, so the returned futures may be polled on any thread.
    pub fn new(runtime: Handle) -> Self {
        Self::with_s3_options(runtime, Vec::new())
    }

    /// Creates a storage layer that sends S3 requests to `endpoint_url` with placeholder
    /// credentials, whatever the environment says. This suits the S3 stand-in.
    pub fn with_s3_endpoint(runtime: Handle, endpoint_url: &str) -> Self {
        let options = [
            (AmazonS3ConfigKey::S3Endpoint, endpoint_url),
            (AmazonS3ConfigKey::AccessKeyId, "shoal"),
            (AmazonS3ConfigKey::SecretAccessKey, "shoal"),
            (AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true"),
        ];
        Self::with_s3_options(runtime, options.map(|(key, value)| (key, value.to_owned())).into())
    }

    fn with_s3_options(runtime: Handle, s3_options: Vec<(AmazonS3ConfigKey, String)>) -> Self {
        Self {
            hidden_url: None,
            catalog: None,
            table_name: None,
            table_identity: None,
            max_metadata_bytes: u64::MAX,
            inner: Arc::new(Inner {
                is_hedging_enabled: true.into(),
                connector: SharedConnector::new(runtime.clone()),
                runtime,
                policies: Mutex::default(),
                s3_options,
                buckets: RwLock::default(),
                vending: Vending::default(),
                last_failed_read: watch::Sender::default(),
                mount_verifier: OnceLock::new(),
            }),
        }
    }

    /// Returns a clone whose listings omit the directory `url` and all that is below it.
    pub fn hide_directory(&self, url: &str) -> Self {
        Self { hidden_url: Some(url.into()), ..self.clone() }
    }

    /// Returns a clone that refuses to read a whole object of over `max_metadata_bytes`.
    pub fn limit_metadata_size(&self, max_metadata_bytes: u64) -> Self {
        Self { max_metadata_bytes, ..self.clone() }
    }

    /// Returns the value of [`Self::limit_metadata_size`].
    pub fn get_max_metadata_bytes(&self) -> u64 {
        self.max_metadata_bytes
    }

    /// Sets whether a late read is sent again, which it is by default. Call it before any request.
    pub fn set_hedging(&self, is_enabled: bool) {
        self.inner.is_hedging_enabled.store(is_enabled, Ordering::Relaxed);
    }

    /// Returns the value of [`Self::set_hedging`].
    pub fn is_hedging_enabled(&self) -> bool {
        self.inner.is_hedging_enabled.load(Ordering::Relaxed)
    }

    /// Returns the client and key for `url`. The client sends one request per call, without
    /// retries or hedging, so the caller can reason about writes with an unknown outcome.
    ///
    /// Fails for a key with an empty segment, which can be read but not listed.
    pub fn resolve(&self, url: &str) -> Result<(Arc<dyn ObjectStore>, Path)> {
        let location = Location::parse(url)?;
        if location.path.as_ref().contains("//") {
            let message = format!("invalid storage URL {url}: its key has an empty segment");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        Ok((
            self.get_bucket(&location, &StoreAccess::default())?.client.store.clone(),
            location.path,
        ))
    }

    /// Reads a whole object.
    pub async fn read(&self, url: &str) -> Result<Bytes> {
        Ok(self.get(url, RequestClass::Metadata, None).await?.0)
    }

    /// Reads a whole object, or returns `None` if it does not exist.
    pub async fn read_optional(&self, url: &str) -> Result<Option<Bytes>> {
        ignore_missing(self.read(url).await)
    }

    /// Like [`Self::read_optional`], and also returns the entity tag of the bytes that were read.
    pub async fn read_with_e_tag(&self, url: &str) -> Result<Option<(Bytes, Option<String>)>> {
        ignore_missing(self.get(url, RequestClass::Metadata, None).await)
    }

    /// Reads exactly `range`. An object that ends before `range.end` is [`ErrorKind::Corrupt`].
    pub async fn read_range(&self, url: &str, range: Range<u64>) -> Result<Bytes> {
        self.read_range_if_match(url, range, None).await
    }

    /// Like [`Self::read_range`], but an object whose entity tag differs from a given `e_tag` is
    /// [`ErrorKind::MissingFile`].
    pub async fn read_range_if_match(
        &self,
        url: &str,
        range: Range<u64>,
        e_tag: Option<&str>,
    ) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let byte_count = range.end - range.start;
        let bounds = GetRange::Bounded(range.clone());
        let bytes = self.get_if_match(url, byte_count, bounds, e_tag).await?;
        if bytes.len() as u64 != byte_count {
            let size = range.start + bytes.len() as u64;
            let message = format!("cannot read bytes {range:?} of {url}: its size is {size}");
            return Err(Error::new(ErrorKind::Corrupt, message));
        }
        Ok(bytes)
    }

    /// Reads the last `byte_count` bytes of an object, or all of a shorter one.
    /// `e_tag` is as in [`Self::read_range_if_match`]. A wrong `expected_size` only costs time.
    pub async fn read_suffix_if_match(
        &self,
        url: &str,
        byte_count: u64,
        expected_size: u64,
        e_tag: Option<&str>,
    ) -> Result<Bytes> {
        // Azure has no suffix ranges.
        if byte_count == 0 || Location::parse(url)?.provider == Provider::Azure {
            // The reply to a range with one byte too many shows whether the object ends there.
            let start = expected_size.saturating_sub(byte_count);
            let range = GetRange::Bounded(start..expected_size.saturating_add(1));
            match self.get_if_match(url, byte_count, range, e_tag).await {
                Ok(bytes) if start + bytes.len() as u64 == expected_size => return Ok(bytes),
                Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
                _ => {}
            }
            let size = self.head(url).await?.size;
            return self
                .read_range_if_match(url, size.saturating_sub(byte_count)..size, e_tag)
                .await;
        }
        self.get_if_match(url, byte_count, GetRange::Suffix(byte_count), e_tag).await
    }

    /// Returns a receiver of each read that stalls, or fails with an error that may be this node's
    /// alone. An absent object counts only if a range of it was read.
    pub fn watch_failures(&self) -> watch::Receiver<FailedRead> {
        self.inner.last_failed_read.subscribe()
    }

    fn report_failure(&self, url: &str) {
        let read = FailedRead { url: url.to_owned(), table_name: self.table_name.clone() };
        self.inner.last_failed_read.send_replace(read);
    }

    /// Reports the directory `url` to [`Self::watch_failures`] if it is on a local disk, where a
    /// missing mount looks like an absent directory.
    pub fn report_absent_directory(&self, url: &str) {
        if self.find_local_path(url).is_some() {
            self.report_failure(url);
        }
    }

    /// Reads the first byte or key of a [`FailedRead::url`], without reporting to
    /// [`Self::watch_failures`]. It also succeeds for a local directory that is not empty.
    pub async fn probe_access(&self, url: &str) -> Result<()> {
        let is_listing = url.ends_with('/');
        let read = |bucket: Arc<Bucket>, path: Path| async move {
            // The bucket's own policy would queue the probe behind other reads.
            let policy = Policy::new(true);
            if let Some(paginator) = bucket.client.paginator.as_ref().filter(|_| is_listing) {
                let prefix = (!path.is_root()).then(|| format!("{path}/"));
                let options = PaginatedListOptions { max_keys: Some(1), ..Default::default() };
                let list = || paginator.list_paginated(prefix.as_deref(), options.clone());
                let send = || request::apply_timeout(list());
                return policy.run(RequestClass::List, send).await.map(drop);
            }
            let send = || request::get(&*bucket.client.store, &path, Some((0..1).into()), u64::MAX);
            policy.run(RequestClass::Metadata, send).await.map(drop)
        };
        let outcome =
            timeout(PROBE_TIMEOUT, self.spawn_unreported(url, read)).await.map_err(|_| {
                Error::new(
                    ErrorKind::Unavailable,
                    format!("cannot read {url} within {PROBE_TIMEOUT:?}"),
                )
            })?;
        if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::MissingFile)
            && self.list_local_names(url).await?.is_some_and(|names| {
                names.iter().any(|it| !it.starts_with(mounts::MOUNT_PROBE_PREFIX))
            })
        {
            return Ok(());
        }
        outcome
    }

    /// Returns the runtime on which requests run.
    pub fn get_runtime(&self) -> &Handle {
        &self.inner.runtime
    }

    /// Returns an object's metadata, or `None` if it does not exist.
    pub async fn head_optional(&self, url: &str) -> Result<Option<ObjectMeta>> {
        ignore_missing(self.head(url).await)
    }

    /// Lists all objects below the directory `url`, at any depth, in key order.
    pub async fn list(&self, url: &str) -> Result<Vec<ObjectMeta>> {
        self.list_range(url, ListRange::default()).await
    }

    /// Like [`Self::list`], for the keys in `range`.
    pub async fn list_range(&self, url: &str, range: ListRange) -> Result<Vec<ObjectMeta>> {
        Ok(self.list_visible(url, ListScope::Descendants(range)).await?.objects)
    }

    /// Lists the files that [`Self::list`] omits on a local disk: those named `<name>#<digits>`.
    /// It fails for a symbolic link without a target, which that method omits too, unless it is hidden.
    pub async fn list_numbered_files(&self, url: &str) -> Result<Vec<ObjectMeta>> {
        Ok(self.list_visible(url, ListScope::NumberedFiles).await?.objects)
    }

    /// Lists the objects and subdirectories directly in the directory `url`, in key order.
    pub async fn list_children(&self, url: &str) -> Result<ListResult> {
        self.list_visible(url, ListScope::Children).await
    }

    async fn list_visible(&self, url: &str, scope: ListScope) -> Result<ListResult> {
        let list = |bucket: Arc<Bucket>, path| {
            let scope = scope.clone();
            async move { bucket.list_directory(&path, scope).await }
        };
        let directory_url = format!("{}/", url.trim_end_matches('/'));
        let mut listing =
            self.observe_read(&directory_url, self.spawn_unreported(url, list)).await?;
        if let Some(hidden_url) = &self.hidden_url
            && let Some(hidden) = Location::parse(url)?.find_overlap(&Location::parse(hidden_url)?)
        {
            listing.objects.retain(|object| !object.location.prefix_matches(&hidden));
            listing.common_prefixes.retain(|prefix| !prefix.prefix_matches(&hidden));
        }
        Ok(listing)
    }

    /// Returns the names in the directory `url`, or `None` if it is not on a local disk or cannot
    /// be read.
    ///
    /// [`Self::list`] reads a local file's metadata after the directory and omits a file that is gone
    /// by then. So unlike this, it can miss both a file and the successor that was created first.
    pub async fn list_local_names(&self, url: &str) -> Result<Option<Vec<String>>> {
        let location = Location::parse(url)?;
        if location.provider != Provider::Local {
            return Ok(None);
        }
        let directory = format!("/{}", location.path);
        let read_names = move || {
            let entries = std::fs::read_dir(directory).ok()?;
            entries
                .map(|entry| Some(entry.ok()?.file_name().to_string_lossy().into_owned()))
                .collect()
        };
        let names = self.inner.runtime.spawn_blocking(read_names).await;
        names.map_err(|error| Error::new(ErrorKind::Unavailable, error.to_string()))
    }

    /// Tries to remove the directory `url` if it is empty. Only a local disk and Azure's
    /// hierarchical namespace have directories.
    pub async fn remove_empty_directory(&self, url: &str) {
        let (Ok(location), Ok((store, path))) = (Location::parse(url), self.resolve(url)) else {
            return;
        };
        match location.provider {
            Provider::Local => {
                let remove = move || std::fs::remove_dir(format!("/{path}"));
                drop(self.inner.runtime.spawn_blocking(remove).await);
            }
            Provider::Azure => drop(store.delete(&path).await),
            Provider::S3 | Provider::Google => {}
        }
    }

    /// Returns the path of `url` if it is on the local disk.
    pub fn find_local_path(&self, url: &str) -> Option<std::path::PathBuf> {
        let location = Location::parse(url).ok().filter(|it| it.provider == Provider::Local)?;
        Some(format!("/{}", location.path).into())
    }

    /// Returns whether [`Self::list_range`] at `url` reads less than the whole directory.
    pub fn can_list_ranges(&self, url: &str) -> bool {
        Location::parse(url).is_ok_and(|it| !client::is_directory_bucket(it.authority))
    }

    /// Returns the size and version of the object at `url`.
    pub async fn head(&self, url: &str) -> Result<ObjectMeta> {
        self.spawn(url, |bucket, path| {
            let scope = self.get_permit_scope(&path);
            async move {
                let send = || request::head(&*bucket.client.store, &path);
                bucket.policy.run_in_scope(&scope, RequestClass::Metadata, send).await
            }
        })
        .await
    }

    /// Returns the table for which the object `path` is read, or else its directory.
    fn get_permit_scope(&self, path: &Path) -> Arc<str> {
        let get_directory = || path.as_ref().rsplit_once('/').unwrap_or_default().0.into();
        self.table_name.clone().unwrap_or_else(get_directory)
    }

    async fn get_if_match(
        &self,
        url: &str,
        byte_count: u64,
        range: GetRange,
        e_tag: Option<&str>,
    ) -> Result<Bytes> {
        let result = self.get(url, RequestClass::Range(byte_count), Some(range)).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::MissingFile) {
            self.report_failure(url);
        }
        let (bytes, actual) = result?;
        if e_tag.zip(actual).is_some_and(|(expected, actual)| expected != actual) {
            let message = format!("{url} was overwritten after it was listed");
            return Err(Error::new(ErrorKind::MissingFile, message));
        }
        Ok(bytes)
    }

    async fn get(
        &self,
        url: &str,
        class: RequestClass,
        range: Option<GetRange>,
    ) -> Result<(Bytes, Option<String>)> {
        let max_bytes = if range.is_none() { self.max_metadata_bytes } else { u64::MAX };
        self.spawn(url, |bucket, path| {
            let (range, scope) = (range.clone(), self.get_permit_scope(&path));
            async move {
                if bucket.provider == Provider::Local
                    && path.filename().is_some_and(numbered_files::is_numbered)
                {
                    return Ok((numbered_files::read_file(path, range).await?, None));
                }
                let send = || request::get(&*bucket.client.store, &path, range.clone(), max_bytes);
                bucket.policy.run_in_scope(&scope, class, send).await
            }
        })
        .await
    }

    /// Runs `operation` on the I/O runtime. Dropping the returned future cancels it.
    async fn spawn<T, F>(&self, url: &str, operation: impl Fn(Arc<Bucket>, Path) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.observe_read(url, self.spawn_unreported(url, operation)).await
    }

    /// Reports `url` to [`Self::watch_failures`] if `read` stalls or fails.
    async fn observe_read<T>(&self, url: &str, read: impl Future<Output = Result<T>>) -> Result<T> {
        let mut read = pin!(read);
        let first_wait = {
            // The caller's thread may have no runtime.
            let _context = self.inner.runtime.enter();
            timeout(STALLED_READ_DURATION, &mut read)
        };
        let result = match first_wait.await {
            Ok(result) => result,
            Err(_) => {
                self.report_failure(url);
                read.await
            }
        };
        result.inspect_err(|error| {
            if error.kind.may_be_node_local() && error.kind != ErrorKind::MissingFile {
                self.report_failure(url);
            }
        })
    }

    async fn spawn_unreported<T, F>(
        &self,
        url: &str,
        operation: impl Fn(Arc<Bucket>, Path) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let location = Location::parse(url)?;
        let read = |bucket| {
            let task = self.inner.runtime.spawn(operation(bucket, location.path.clone()));
            AbortOnDropHandle::new(task).unwrap_or_else(|error| {
                let kind =
                    if error.is_panic() { ErrorKind::Internal } else { ErrorKind::Unavailable };
                Err(Error::new(kind, error.to_string()))
            })
        };
        // Boxed, so that the futures of all callers stay small.
        let result = Box::pin(self.read_authorized(url, &location, read)).await;
        result.map_err(attribute_to_store).map_err(|error| match error.kind {
            ErrorKind::MissingFile => Error::new(error.kind, format!("{url} does not exist")),
            _ => Error::new(error.kind, format!("cannot read {url}: {error}")),
        })
    }

    /// `access` has no credentials.
    fn get_bucket(&self, location: &Location<'_>, access: &StoreAccess) -> Result<Arc<Bucket>> {
        let find_bucket = |buckets: &[Arc<Bucket>]| {
            buckets.iter().find(|it| it.is_match(location, access)).cloned()
        };
        if let Some(bucket) = find_bucket(&self.inner.buckets.read()) {
            return Ok(bucket);
        }
        let mut buckets = self.inner.buckets.write();
        if let Some(bucket) = find_bucket(&buckets) {
            return Ok(bucket);
        }
        let bucket = self.create_bucket(location, access)?;
        buckets.push(bucket.clone());
        Ok(bucket)
    }

    fn create_bucket(&self, location: &Location<'_>, access: &StoreAccess) -> Result<Arc<Bucket>> {
        let Inner { s3_options, connector, policies, .. } = &*self.inner;
        let (provider, authority) = (location.provider, location.authority.to_owned());
        // A second read of a slow disk only makes it slower.
        let create_policy =
            || Arc::new(Policy::new(provider != Provider::Local && self.is_hedging_enabled()));
        let policy = policies
            .lock()
            .entry((provider, authority.clone()))
            .or_insert_with(create_policy)
            .clone();
        let client = client::create_client(location, s3_options, access, connector.clone())?;
        Ok(Arc::new(Bucket { provider, authority, access: access.clone(), client, policy }))
    }
}

impl std::fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Storage").finish_non_exhaustive()
    }
}

fn ignore_missing<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::MissingFile => Ok(None),
        result => result.map(Some),
    }
}
