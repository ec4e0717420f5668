//! Finds the current metadata file of a table in the Hadoop layout.
//!
//! Creating `vN.metadata.json` commits version N. `version-hint.text` is updated afterwards, if at
//! all, so only the absence of version N + 1 proves that N is current.

use bytes::Bytes;
use futures::future::try_join_all;
use futures::try_join;
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;

/// Writers choose between these at each commit.
const SUFFIXES: [&str; 2] = [".metadata.json", ".gz.metadata.json"];

/// Early writers' name for compressed metadata. It is probed only for a table that already has it.
const LEGACY_SUFFIX: &str = ".metadata.json.gz";

/// The version and the suffix of a metadata file.
type FileName = (u64, &'static str);

/// A metadata file that was read.
#[derive(Clone, Debug)]
pub(crate) struct MetadataFile {
    pub url: String,
    version: u64,
    suffix: &'static str,
    size: u64,
    /// Detects a table that was dropped and recreated. A candidate has none until it is confirmed,
    /// one round trip after it was read.
    e_tag: Option<String>,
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

    /// Starts a lookup of a table that is not known yet.
    pub(crate) async fn follow_hint(&self) -> Result<Discovery> {
        match self.read_hint().await? {
            Some(version) => self.read_version_or_list(version).await,
            None => self.find_by_listing().await,
        }
    }

    /// Checks whether `known` is current, in one round trip unless it is several versions behind.
    pub(crate) async fn check_file(&self, known: &MetadataFile) -> Result<Discovery> {
        let next_version = known.version + 1;
        let (hint, object, next) = try_join!(
            self.read_hint(),
            self.storage.head_optional(&known.url),
            self.read_version(next_version, known.suffix == LEGACY_SUFFIX),
        )?;
        let e_tag = object.as_ref().and_then(get_e_tag);
        let is_unchanged = object.is_some_and(|object| object.size == known.size)
            && (known.e_tag.is_none() || known.e_tag == e_tag);
        match (hint.unwrap_or(0), next) {
            (hint, Some(next)) if hint <= next_version => Ok(next),
            // Cleanup may have deleted the versions in between and left the known one.
            (hint, _) if hint > known.version => self.read_version_or_list(hint).await,
            _ if is_unchanged => Ok(Discovery::Confirmed(MetadataFile { e_tag, ..known.clone() })),
            _ => self.find_by_listing().await,
        }
    }

    /// Returns whether `known` has a successor, with one request. `false` proves nothing.
    pub(crate) async fn probe_successor(&self, known: &MetadataFile) -> Result<bool> {
        let url = self.format_url(known.version + 1, known.suffix);
        Ok(self.storage.head_optional(&url).await?.is_some())
    }

    /// Reads the highest version. The cost grows with the directory, which also holds manifests.
    pub(crate) async fn find_by_listing(&self) -> Result<Discovery> {
        let Some(((version, suffix), e_tag)) = self.list_highest_version().await? else {
            return Ok(Discovery::Absent);
        };
        if let Some((file, bytes)) = self.read_file(version, suffix).await? {
            return Ok(Discovery::Listed(MetadataFile { e_tag, ..file }, bytes));
        }
        if self.list_highest_version().await?.is_none() {
            return Ok(Discovery::Absent);
        }
        let message = format!("{} was deleted while it was read", self.format_url(version, suffix));
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns whether the directory belongs to a table.
    pub(crate) async fn has_table(&self) -> Result<bool> {
        Ok(self.read_hint().await?.is_some() || self.list_highest_version().await?.is_some())
    }

    /// Returns the name and the entity tag of the highest version.
    async fn list_highest_version(&self) -> Result<Option<(FileName, Option<String>)>> {
        metrics::counter!("shoal_catalog_listings_total").increment(1);
        let objects = self.storage.list_children(&self.url).await?.objects;
        let parse =
            |it: &ObjectMeta| Some((parse_file_name(it.location.filename()?)?, get_e_tag(it)));
        Ok(objects.iter().filter_map(parse).max())
    }

    async fn read_hint(&self) -> Result<Option<u64>> {
        let url = format!("{}/version-hint.text", self.url);
        let hint = match self.storage.read_optional(&url).await {
            // A writer on a local disk truncated the hint during the read.
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            hint => hint?,
        };
        Ok(hint.and_then(|bytes| parse_version(str::from_utf8(&bytes).ok()?.trim())))
    }

    async fn read_version_or_list(&self, version: u64) -> Result<Discovery> {
        match self.read_version(version, false).await? {
            Some(candidate) => Ok(candidate),
            None => self.find_by_listing().await,
        }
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
        let url = self.format_url(version, suffix);
        let Some(bytes) = self.storage.read_optional(&url).await? else { return Ok(None) };
        let size = bytes.len() as u64;
        Ok(Some((MetadataFile { url, version, suffix, size, e_tag: None }, bytes)))
    }

    fn format_url(&self, version: u64, suffix: &str) -> String {
        format!("{}/v{version}{suffix}", self.url)
    }
}

/// Some stores quote the entity tag in a response header and not in a listing.
fn get_e_tag(object: &ObjectMeta) -> Option<String> {
    Some(object.e_tag.as_ref()?.trim_matches('"').to_owned())
}

fn parse_file_name(name: &str) -> Option<FileName> {
    let mut suffixes = SUFFIXES.into_iter().chain([LEGACY_SUFFIX]);
    suffixes.find_map(|it| Some((parse_version(name.strip_prefix('v')?.strip_suffix(it)?)?, it)))
}

/// Accepts only the spelling that [`MetadataDirectory::format_url`] produces.
fn parse_version(text: &str) -> Option<u64> {
    text.parse::<u64>().ok().filter(|&version| version < u64::MAX && version.to_string() == text)
}
