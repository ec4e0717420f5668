//! Finds the current metadata file of a table in the Hadoop layout.
//!
//! Creating `vN.metadata.json` commits version N. `version-hint.text` is updated afterwards, if at
//! all, and cleanup may delete any version but the last. So only a listing proves that N is
//! current. The absence of N + 1 stands in for a listing while the hint agrees and N was current
//! moments ago.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{select, try_join_all};
use futures::try_join;
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{Storage, get_e_tag};

/// Writers choose between these at each commit.
const SUFFIXES: [&str; 2] = [".metadata.json", ".gz.metadata.json"];

/// Early writers' name for compressed metadata. It is probed only for a table that already has it.
const LEGACY_SUFFIX: &str = ".metadata.json.gz";

/// Sorts before the metadata files, and after the manifests and manifest lists of all writers.
const LISTING_START: &str = "v";

/// A check waits for the slowest of four small requests, and every query waits for a check. So each
/// is repeated after this delay, which S3 Standard nearly always exceeds and faster stores do not.
const DUPLICATE_DELAY: Duration = Duration::from_millis(8);

/// A metadata file that was read.
#[derive(Clone, Debug)]
pub(crate) struct MetadataFile {
    pub url: String,
    version: u64,
    suffix: &'static str,
    size: u64,
    /// Of the bytes that were read. It detects a table that was dropped and recreated.
    e_tag: Option<String>,
    has_current_hint: bool,
}

impl MetadataFile {
    fn is_same_object(&self, object: &ObjectMeta) -> bool {
        object.size == self.size && get_e_tag(object) == self.e_tag.as_deref()
    }
}

/// The outcome of one step of a lookup.
pub(crate) enum Discovery {
    /// The known file was current during the step.
    Confirmed(MetadataFile),
    /// A newer file, which may have a successor.
    Candidate(MetadataFile, Bytes),
    /// The file that was current during the step.
    Listed(MetadataFile, Bytes),
    /// The table does not exist.
    Absent,
}

/// A table's `metadata` directory.
pub(crate) struct MetadataDirectory {
    storage: Storage,
    url: String,
}

impl MetadataDirectory {
    pub(crate) fn new(storage: Storage, table_url: &str) -> Self {
        Self { storage, url: format!("{table_url}/metadata") }
    }

    /// Checks whether `known`, which was current moments ago, still is. That takes one round trip
    /// unless it is several versions behind or the hint is wrong.
    pub(crate) async fn check_file(&self, known: &MetadataFile) -> Result<Discovery> {
        if !known.has_current_hint {
            return self.find_by_listing(Some(known)).await;
        }
        let next_version = known.version + 1;
        let (hint, object, next) = try_join!(
            self.read_hint(),
            self.send_twice(
                &known.url,
                |storage, url| async move { storage.head_optional(&url).await }
            ),
            self.read_version(next_version, known.suffix == LEGACY_SUFFIX),
        )?;
        let is_unchanged = object.is_some_and(|object| known.is_same_object(&object));
        let discovery = match (hint, next) {
            (Some(hint), None) if hint == known.version && is_unchanged => {
                Some(Discovery::Confirmed(known.clone()))
            }
            (Some(hint), next) if hint == next_version => next,
            (Some(hint), _) if hint > next_version => self.read_version(hint, false).await?,
            _ => None,
        };
        match discovery {
            Some(discovery) => Ok(discovery),
            None => self.find_by_listing(Some(known)).await,
        }
    }

    /// Reads the successor of `known`, with one request. `None` proves nothing.
    pub(crate) async fn read_successor(
        &self,
        known: &MetadataFile,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        let (version, suffix) = (known.version + 1, known.suffix);
        let reply = self.storage.read_with_e_tag(&self.format_url(version, suffix)).await?;
        Ok(reply.map(|reply| self.describe_file(version, suffix, reply)))
    }

    /// Finds the highest version. The cost grows with the number of versions that are retained.
    pub(crate) async fn find_by_listing(&self, known: Option<&MetadataFile>) -> Result<Discovery> {
        let (hint, highest) = try_join!(self.read_hint(), self.list_highest_version())?;
        let Some((version, suffix, object)) = highest else { return Ok(Discovery::Absent) };
        let has_current_hint = hint == Some(version);
        let is_highest = |known: &&MetadataFile| {
            (known.version, known.suffix) == (version, suffix) && known.is_same_object(&object)
        };
        if let Some(known) = known.filter(is_highest) {
            return Ok(Discovery::Confirmed(MetadataFile { has_current_hint, ..known.clone() }));
        }
        if let Some((file, bytes)) = self.read_file(version, suffix).await? {
            return Ok(Discovery::Listed(MetadataFile { has_current_hint, ..file }, bytes));
        }
        if self.list_highest_version().await?.is_none() {
            return Ok(Discovery::Absent);
        }
        Err(report_deletion(&self.format_url(version, suffix)))
    }

    /// Returns whether the directory belongs to a table.
    pub(crate) async fn has_table(&self) -> Result<bool> {
        Ok(self.read_hint().await?.is_some() || self.list_highest_version().await?.is_some())
    }

    /// Returns the highest version, its suffix and its object.
    async fn list_highest_version(&self) -> Result<Option<(u64, &'static str, ObjectMeta)>> {
        metrics::counter!("shoal_catalog_listings_total").increment(1);
        if let Some(names) = self.storage.list_local_names(&self.url).await? {
            let highest = names.iter().filter_map(|name| parse_file_name(name)).max();
            let Some((version, suffix)) = highest else { return Ok(None) };
            let url = self.format_url(version, suffix);
            let object = self.storage.head_optional(&url).await?;
            return Ok(Some((version, suffix, object.ok_or_else(|| report_deletion(&url))?)));
        }
        let (_, directory) = self.storage.resolve(&self.url)?;
        let objects = self.storage.list_after(&self.url, Some(LISTING_START)).await?;
        let parse = |object: ObjectMeta| {
            let name = object.location.as_ref().strip_prefix(directory.as_ref())?;
            let (version, suffix) = parse_file_name(name.strip_prefix('/')?)?;
            Some((version, suffix, object))
        };
        Ok(objects.into_iter().filter_map(parse).max_by_key(|&(version, ..)| version))
    }

    async fn read_hint(&self) -> Result<Option<u64>> {
        let url = format!("{}/version-hint.text", self.url);
        let read = |storage: Storage, url: String| async move { storage.read_optional(&url).await };
        let hint = match self.send_twice(&url, read).await {
            // A writer on a local disk truncated the hint during the read.
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            hint => hint?,
        };
        Ok(hint.and_then(|bytes| parse_version(str::from_utf8(&bytes).ok()?.trim())))
    }

    async fn read_version(&self, version: u64, is_legacy: bool) -> Result<Option<Discovery>> {
        let suffixes = SUFFIXES.into_iter().chain(is_legacy.then_some(LEGACY_SUFFIX));
        let reads: Vec<_> = suffixes.map(|suffix| self.read_file(version, suffix)).collect();
        let file = try_join_all(reads).await?.into_iter().flatten().next();
        Ok(file.map(|(file, bytes)| Discovery::Candidate(file, bytes)))
    }

    async fn read_file(
        &self,
        version: u64,
        suffix: &'static str,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        let read =
            |storage: Storage, url: String| async move { storage.read_with_e_tag(&url).await };
        let reply = self.send_twice(&self.format_url(version, suffix), read).await?;
        Ok(reply.map(|reply| self.describe_file(version, suffix, reply)))
    }

    fn describe_file(
        &self,
        version: u64,
        suffix: &'static str,
        (bytes, e_tag): (Bytes, Option<String>),
    ) -> (MetadataFile, Bytes) {
        let (url, size) = (self.format_url(version, suffix), bytes.len() as u64);
        (MetadataFile { url, version, suffix, size, e_tag, has_current_hint: true }, bytes)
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
        outcome.map_err(|error| Error::new(ErrorKind::Unavailable, error.to_string()))?
    }

    fn format_url(&self, version: u64, suffix: &str) -> String {
        format!("{}/v{version}{suffix}", self.url)
    }
}

fn report_deletion(url: &str) -> Error {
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
