//! Finds the current metadata file of a table in the Hadoop layout.
//!
//! Creating `vN.metadata.json` commits version N. `version-hint.text` is updated afterwards, if at
//! all, and cleanup may delete any version but the last. So only a listing proves that N is current.
//!
//! Keys sort as text, so `v1000` lies between `v100` and `v101`, and only a complete listing finds
//! every later version. It is made for each lookup while it fits in one page. A longer history is
//! listed from the highest known version to the end of the next thousand, and completely in the background.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, select};
use futures::{FutureExt, StreamExt, TryStreamExt, stream, try_join};
use object_store::ObjectMeta;
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{ListRange, Storage, get_e_tag, strip_byte_order_mark};
use tokio::task::JoinError;

use crate::contains_uuid;

/// Writers choose between these at each commit.
const SUFFIXES: [&str; 2] = [".metadata.json", ".gz.metadata.json"];

/// Early writers' name for compressed metadata.
const LEGACY_SUFFIX: &str = ".metadata.json.gz";

/// The number of keys in one page of a listing.
const PAGE_SIZE: usize = 1000;

/// A lookup lists this many keys of [`Naming::Foreign`] page by page, and the others concurrently.
const FOREIGN_KEY_LIMIT: usize = 2 * PAGE_SIZE;

const MAX_CONCURRENT_LISTINGS: usize = 32;

/// The number of versions that share all digits but the last three, and so a prefix.
const BLOCK_SIZE: u64 = 1000;

/// A complete listing of several pages is repeated after this time for each page.
const REFRESH_INTERVAL_PER_PAGE: Duration = Duration::from_secs(10);

/// A lookup waits for the slowest of its small requests, and every query waits for a lookup. So each
/// is repeated after this delay, which S3 Standard nearly always exceeds and faster stores do not.
const DUPLICATE_DELAY: Duration = Duration::from_millis(8);

/// One version of a `vN.metadata.json`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MetadataFile {
    pub url: String,
    version: u64,
    suffix: &'static str,
    pub size: u64,
    /// It detects a table that was dropped and recreated.
    e_tag: Option<String>,
}

/// The metadata files that were the latest at some moment during a listing.
pub(crate) struct Listing {
    /// `None` if the table does not exist.
    pub current: Option<MetadataFile>,
    pub foreign_files: ForeignFiles,
}

/// The files named `<version>-<uuid>.metadata.json`, as other catalogs write them, that have the
/// highest version. All but one of them are from commits that failed.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct ForeignFiles {
    pub urls: Vec<String>,
}

/// A way to name metadata files.
#[derive(Clone, Copy)]
enum Naming {
    /// `v<version>.metadata.json`
    Hadoop,
    /// `<version>-<uuid>.metadata.json`, with at least five digits. Manifests sort among them.
    Foreign,
}

impl Naming {
    fn parse_version(self, name: &str) -> Option<u64> {
        match self {
            Self::Hadoop => parse_file_name(name).map(|(version, _)| version),
            Self::Foreign => parse_foreign_version(name),
        }
    }

    /// Returns the range of all versions. It had `key_count` keys, if that is known.
    fn create_complete_range(self, key_count: Option<usize>) -> ListRange {
        match self {
            Self::Hadoop => ListRange { prefix: "v".into(), ..ListRange::default() },
            Self::Foreign => ListRange {
                // The character that follows the digits.
                end_before: Some(":".into()),
                first_page_size: key_count.map(|count| PAGE_SIZE.min(count + 16)),
                ..ListRange::default()
            },
        }
    }

    /// Returns the range from `version` to the end of its block.
    fn create_block_range(self, version: u64) -> ListRange {
        let block = version / BLOCK_SIZE;
        let (prefix, start) = match self {
            Self::Hadoop => (format!("v{block}"), format!("v{version}")),
            Self::Foreign => (format!("{block:02}"), format!("{version:05}")),
        };
        ListRange { prefix, start_after: Some(start), ..ListRange::default() }
    }
}

/// What is known of the files with one [`Naming`].
#[derive(Clone, Copy)]
struct History {
    highest_version: Option<u64>,
    /// The number of keys in the last complete listing, or a lower bound before the first.
    key_count: usize,
    /// The start of that listing.
    listed_at: Option<Instant>,
}

/// Objects with their keys relative to the directory.
type NamedObjects = Vec<(String, ObjectMeta)>;

/// A task that returns the highest version of [`Naming::Foreign`], and the time at which it ended.
type VersionSearch = Shared<BoxFuture<'static, Result<(Option<u64>, Instant)>>>;

/// A table's `metadata` directory.
pub(crate) struct MetadataDirectory {
    storage: Storage,
    url: String,
    /// By [`Naming`].
    histories: Mutex<[Option<History>; 2]>,
    version_search: Mutex<Option<VersionSearch>>,
}

impl MetadataDirectory {
    pub(crate) fn new(storage: Storage, table_url: &str) -> Self {
        let url = format!("{table_url}/metadata");
        Self { storage, url, histories: Mutex::default(), version_search: Mutex::default() }
    }

    /// Lists the directory. `is_recent` says that its current version was known moments ago.
    pub(crate) async fn list_latest_files(&self, is_recent: bool) -> Result<Listing> {
        if let Some(names) = self.storage.list_local_names(&self.url).await? {
            let current = self.find_local_file(&names).await?;
            return Ok(Listing { current, foreign_files: self.select_foreign_files(&names) });
        }
        let (objects, foreign_objects) = try_join!(
            self.list_latest_objects(Naming::Hadoop, is_recent),
            self.list_latest_objects(Naming::Foreign, is_recent)
        )?;
        let files = objects.iter().filter_map(|(name, it)| Some((parse_file_name(name)?, it)));
        let current = (files.max_by_key(|(name, _)| *name))
            .map(|((version, suffix), object)| self.describe_object(version, suffix, object));
        let names = Vec::from_iter(foreign_objects.into_iter().map(|(name, _)| name));
        Ok(Listing { current, foreign_files: self.select_foreign_files(&names) })
    }

    /// Repeats the complete listings of long histories that are due.
    pub(crate) async fn refresh_histories(&self) -> Result<()> {
        for naming in [Naming::Hadoop, Naming::Foreign] {
            let is_due = |history: &&mut History| {
                let page_count = history.key_count.div_ceil(PAGE_SIZE) as u32;
                let interval = REFRESH_INTERVAL_PER_PAGE * page_count;
                page_count > 1 && history.listed_at.is_none_or(|time| time.elapsed() > interval)
            };
            match self.histories.lock()[naming as usize].as_mut().filter(is_due) {
                Some(history) => history.listed_at = Some(Instant::now()),
                None => continue,
            }
            self.list_all_objects(naming, None).await?;
        }
        Ok(())
    }

    /// Reads the file that `listed` names, which may have been replaced or deleted since.
    pub(crate) async fn read_file(
        &self,
        listed: &MetadataFile,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        self.read_version(listed.version, listed.suffix).await
    }

    /// Reads the successor of `known`, with one request. `None` proves nothing.
    pub(crate) async fn read_successor(
        &self,
        known: &MetadataFile,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        self.read_version(known.version + 1, known.suffix).await
    }

    /// Returns the URLs of the `count` highest versions, highest first.
    pub(crate) async fn list_recent_urls(&self, count: usize) -> Result<Vec<String>> {
        let objects = self.list_objects(Naming::Hadoop.create_complete_range(None)).await?;
        let mut files =
            Vec::from_iter(objects.iter().filter_map(|(name, _)| parse_file_name(name)));
        files.sort_unstable();
        let recent_files = files.into_iter().rev().take(count);
        Ok(recent_files.map(|(version, suffix)| self.format_url(version, suffix)).collect())
    }

    /// Returns whether the directory belongs to a table.
    pub(crate) async fn has_table(&self) -> Result<bool> {
        Ok(self.read_hint().await?.is_some()
            || self.list_latest_files(false).await?.current.is_some())
    }

    async fn find_local_file(&self, names: &[String]) -> Result<Option<MetadataFile>> {
        let highest = names.iter().filter_map(|name| parse_file_name(name)).max();
        let Some((version, suffix)) = highest else { return Ok(None) };
        let url = self.format_url(version, suffix);
        let object =
            self.storage.head_optional(&url).await?.ok_or_else(|| report_deletion(&url))?;
        Ok(Some(self.describe_object(version, suffix, &object)))
    }

    /// Returns objects that include those with the highest version.
    async fn list_latest_objects(&self, naming: Naming, is_recent: bool) -> Result<NamedObjects> {
        let history = self.histories.lock()[naming as usize];
        let known_version = history.and_then(|it| it.highest_version);
        if history.is_some_and(|it| is_recent && it.key_count > PAGE_SIZE)
            && let Some(objects) = self.list_from_version(naming, known_version).await?
        {
            return Ok(objects);
        }
        let key_limit = matches!(naming, Naming::Foreign).then_some(FOREIGN_KEY_LIMIT);
        let objects = self.list_all_objects(naming, key_limit).await?;
        if key_limit.is_none_or(|limit| objects.len() < limit) {
            return Ok(objects);
        }
        let highest_version = self.search_foreign_version().await?.max(known_version);
        let Some(latest_objects) = self.list_from_version(naming, highest_version).await? else {
            return self.list_all_objects(naming, None).await;
        };
        // Without `listed_at`, the next poll starts a complete listing.
        let history = &mut self.histories.lock()[naming as usize];
        if history.is_none_or(|it| it.key_count <= PAGE_SIZE) {
            let highest_version = find_highest_version(naming, &latest_objects);
            *history = Some(History { highest_version, key_count: objects.len(), listed_at: None });
        }
        Ok(latest_objects)
    }

    /// Returns a version that was recently the highest of [`Naming::Foreign`]. Lookups share one
    /// search, which continues if they are cancelled.
    async fn search_foreign_version(&self) -> Result<Option<u64>> {
        let start_search = || {
            let (storage, url) = (self.storage.clone(), self.url.clone());
            let task = tokio::spawn(async move {
                Ok((list_highest_foreign_version(&storage, &url).await?, Instant::now()))
            });
            task.map(|outcome| outcome.map_err(convert_join_error)?).boxed().shared()
        };
        loop {
            let search = self.version_search.lock().get_or_insert_with(start_search).clone();
            let outcome = search.clone().await;
            self.version_search.lock().take_if(|current| current.ptr_eq(&search));
            let (version, finished_at) = outcome?;
            if finished_at.elapsed() < REFRESH_INTERVAL_PER_PAGE {
                return Ok(version);
            }
        }
    }

    /// Lists `known_version` and its successors. Returns `None` if it, or the hint's version, is missing.
    async fn list_from_version(
        &self,
        naming: Naming,
        mut known_version: Option<u64>,
    ) -> Result<Option<NamedObjects>> {
        loop {
            let start = known_version.unwrap_or(0);
            let next_start = (start / BLOCK_SIZE + 1).saturating_mul(BLOCK_SIZE);
            let read_hint = async {
                match naming {
                    Naming::Hadoop => self.read_hint().await,
                    Naming::Foreign => Ok(None),
                }
            };
            let (hint, mut objects, next_objects) = try_join!(
                read_hint,
                self.list_objects(naming.create_block_range(start)),
                self.list_objects(naming.create_block_range(next_start))
            )?;
            objects.extend(next_objects);
            let highest_version = find_highest_version(naming, &objects);
            if highest_version < known_version.max(hint) {
                return Ok(None);
            }
            if highest_version <= Some(next_start - 1).max(known_version) {
                if let Some(history) = &mut self.histories.lock()[naming as usize] {
                    history.highest_version = history.highest_version.max(highest_version);
                }
                return Ok(Some(objects));
            }
            known_version = highest_version;
        }
    }

    /// The result may be incomplete if it has at least `key_limit` objects.
    async fn list_all_objects(
        &self,
        naming: Naming,
        key_limit: Option<usize>,
    ) -> Result<NamedObjects> {
        metrics::counter!("shoal_catalog_listings_total").increment(1);
        let listed_at = Some(Instant::now());
        let key_count = self.histories.lock()[naming as usize].map(|it| it.key_count);
        let range = ListRange { key_limit, ..naming.create_complete_range(key_count) };
        let objects = self.list_objects(range).await?;
        if key_limit.is_none_or(|limit| objects.len() < limit) {
            let highest_version = find_highest_version(naming, &objects);
            self.histories.lock()[naming as usize] =
                Some(History { highest_version, key_count: objects.len(), listed_at });
        }
        Ok(objects)
    }

    async fn list_objects(&self, range: ListRange) -> Result<NamedObjects> {
        let (_, directory) = self.storage.resolve(&self.url)?;
        let list = |storage: Storage, url: String| {
            let range = range.clone();
            async move { storage.list_range(&url, range).await }
        };
        let add_name = |object: ObjectMeta| {
            let name =
                object.location.as_ref().strip_prefix(directory.as_ref())?.strip_prefix('/')?;
            Some((name.to_owned(), object))
        };
        Ok(self.send_twice(&self.url, list).await?.into_iter().filter_map(add_name).collect())
    }

    fn select_foreign_files(&self, names: &[String]) -> ForeignFiles {
        let files = || names.iter().filter_map(|name| Some((parse_foreign_version(name)?, name)));
        let version = files().map(|(version, _)| version).max().unwrap_or_default();
        let latest = files().filter(|file| file.0 == version);
        let mut urls = Vec::from_iter(latest.map(|(_, name)| format!("{}/{name}", self.url)));
        urls.sort_unstable();
        ForeignFiles { urls }
    }

    async fn read_hint(&self) -> Result<Option<u64>> {
        let url = format!("{}/version-hint.text", self.url);
        let read = |storage: Storage, url: String| async move { storage.read_optional(&url).await };
        let hint = match self.send_twice(&url, read).await {
            // A writer on a local disk truncated the hint during the read.
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            hint => hint?,
        };
        Ok(hint.and_then(|bytes| {
            parse_version(str::from_utf8(strip_byte_order_mark(&bytes)).ok()?.trim())
        }))
    }

    async fn read_version(
        &self,
        version: u64,
        suffix: &'static str,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        let url = self.format_url(version, suffix);
        let reply = self.storage.read_with_e_tag(&url).await?;
        Ok(reply.map(|(bytes, e_tag)| {
            (MetadataFile { url, version, suffix, size: bytes.len() as u64, e_tag }, bytes)
        }))
    }

    fn describe_object(
        &self,
        version: u64,
        suffix: &'static str,
        object: &ObjectMeta,
    ) -> MetadataFile {
        let (url, e_tag) = (self.format_url(version, suffix), get_e_tag(object).map(String::from));
        MetadataFile { url, version, suffix, size: object.size, e_tag }
    }

    /// Returns the first reply to a request and its duplicate. The other request is not cancelled,
    /// because that would close its connection.
    async fn send_twice<T, F>(&self, url: &str, send: impl Fn(Storage, String) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        if !self.storage.is_hedging_enabled() {
            return send(self.storage.clone(), url.to_owned()).await;
        }
        let start_request = || tokio::spawn(send(self.storage.clone(), url.to_owned()));
        let mut first = start_request();
        let outcome = match tokio::time::timeout(DUPLICATE_DELAY, &mut first).await {
            Ok(outcome) => outcome,
            Err(_) => select(first, start_request()).await.factor_first().0,
        };
        outcome.map_err(convert_join_error)?
    }

    fn format_url(&self, version: u64, suffix: &str) -> String {
        format!("{}/v{version}{suffix}", self.url)
    }
}

/// Lists each prefix of two digits in the directory `url`. One has a 256th of the manifests.
async fn list_highest_foreign_version(storage: &Storage, url: &str) -> Result<Option<u64>> {
    let list_prefix = |number: u32| async move {
        let range = ListRange { prefix: format!("{number:02}"), ..ListRange::default() };
        let objects = storage.list_range(url, range).await?;
        let names = objects.iter().filter_map(|object| object.location.filename());
        Result::<_>::Ok(names.filter_map(parse_foreign_version).max())
    };
    let listings = stream::iter(0..100).map(list_prefix).buffer_unordered(MAX_CONCURRENT_LISTINGS);
    Ok(listings.try_collect::<Vec<_>>().await?.into_iter().flatten().max())
}

fn convert_join_error(error: JoinError) -> Error {
    Error::new(ErrorKind::Unavailable, error.to_string())
}

fn find_highest_version(naming: Naming, objects: &NamedObjects) -> Option<u64> {
    objects.iter().filter_map(|(name, _)| naming.parse_version(name)).max()
}

fn parse_foreign_version(name: &str) -> Option<u64> {
    // A Hadoop commit's temporary file is `<uuid>.metadata.json`, which may start with eight digits.
    let (version, rest) = name.split_once('-')?;
    let is_metadata = rest.ends_with(SUFFIXES[0]) && contains_uuid(rest);
    version.parse::<u32>().ok().filter(|_| is_metadata).map(u64::from)
}

pub(crate) fn report_deletion(url: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("{url} was deleted while it was read"))
}

fn parse_file_name(name: &str) -> Option<(u64, &'static str)> {
    let mut suffixes = SUFFIXES.into_iter().chain([LEGACY_SUFFIX]);
    suffixes.find_map(|it| Some((parse_version(name.strip_prefix('v')?.strip_suffix(it)?)?, it)))
}

/// Accepts only the spelling that [`MetadataDirectory::format_url`] produces.
fn parse_version(text: &str) -> Option<u64> {
    text.parse::<u64>().ok().filter(|&version| version < u64::MAX && version.to_string() == text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_file_names() {
        let corpus = ["v1.metadata.json", "v907.gz.metadata.json"];
        for input in shoal_fuzz::generate_inputs(&corpus, 5000) {
            let name = input.to_text();
            if let Some((version, suffix)) = parse_file_name(&name) {
                assert_eq!(format!("v{version}{suffix}"), name);
            }
        }
    }
}
