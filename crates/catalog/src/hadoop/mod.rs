//! Finds the current metadata file of a table in the Hadoop layout.
//!
//! Creating `vN.metadata.json` commits version N. `version-hint.text` is updated afterwards, if at
//! all, and cleanup may delete any version but the last. So only a listing proves that N is current.

mod file_names;
mod listing;

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{ListRange, Storage, get_e_tag, strip_byte_order_mark};

use self::file_names::parse_version;
pub(crate) use self::file_names::{parse_file_name, parse_foreign_version};
use self::listing::MetadataLister;
use crate::shared_lookup::SharedLookup;

/// One version of a `vN.metadata.json`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MetadataFile {
    pub url: String,
    pub version: u64,
    pub suffix: String,
    pub size: u64,
    /// It detects a table that was dropped and recreated.
    e_tag: Option<String>,
}

/// The metadata files that were the latest at some moment during a listing.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// `None` if the table does not exist.
    pub current: Option<MetadataFile>,
    pub foreign_files: ForeignFiles,
}

/// The files named `<version>-<uuid>.metadata.json`, as other catalogs write them, that have the
/// highest version. All but one of them are from commits that failed.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ForeignFiles {
    pub urls: Vec<String>,
}

/// A table's `metadata` directory.
pub(crate) struct MetadataDirectory {
    storage: Storage,
    url: String,
    lister: Arc<MetadataLister>,
    listings: SharedLookup<Listing>,
}

impl MetadataDirectory {
    pub(crate) fn new(storage: Storage, table_url: &str) -> Self {
        let url = format!("{table_url}/metadata");
        let lister = Arc::new(MetadataLister::new(storage.clone(), url.clone()));
        Self { storage, url, lister, listings: SharedLookup::with_overlap() }
    }

    /// Returns the result of a listing that began during this call.
    pub(crate) async fn list_latest_files(&self) -> Result<Listing> {
        self.listings.run_lookup(|_| self.list_files()).await
    }

    async fn list_files(&self) -> Result<Listing> {
        if let Some(names) = self.storage.list_local_names(&self.url).await? {
            let current = self.find_local_file(&names).await?;
            return Ok(Listing { current, foreign_files: self.select_foreign_files(&names) });
        }
        // The first listing of a long history is slow. It continues if its query is cancelled, so that
        // the next one can use its keys.
        let lister = self.lister.clone();
        let task = tokio::spawn(async move { lister.list_latest_objects().await });
        let objects =
            task.await.map_err(|error| Error::new(ErrorKind::Unavailable, error.to_string()))??;
        let files = objects.iter().filter_map(|(name, it)| Some((parse_file_name(name)?, it)));
        let current = (files.max_by_key(|(name, _)| *name))
            .map(|((version, suffix), object)| self.describe_object(version, suffix, object));
        let names = Vec::from_iter(objects.into_iter().map(|(name, _)| name));
        Ok(Listing { current, foreign_files: self.select_foreign_files(&names) })
    }

    /// Reads the file that `listed` names, which may have been replaced or deleted since.
    pub(crate) async fn read_file(
        &self,
        listed: &MetadataFile,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        self.read_version(listed.version, &listed.suffix).await
    }

    /// Reads the successor of `known`, with one request. `None` proves nothing.
    pub(crate) async fn read_successor(
        &self,
        known: &MetadataFile,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        self.read_version(known.version + 1, &known.suffix).await
    }

    /// Returns the URLs of the `count` highest versions, highest first.
    pub(crate) async fn list_recent_urls(&self, count: usize) -> Result<Vec<String>> {
        let objects = self
            .lister
            .list_objects(ListRange { prefix: "v".into(), ..ListRange::default() })
            .await?;
        let mut files =
            Vec::from_iter(objects.iter().filter_map(|(name, _)| parse_file_name(name)));
        files.sort_unstable();
        let recent_files = files.into_iter().rev().take(count);
        Ok(recent_files.map(|(version, suffix)| self.format_url(version, suffix)).collect())
    }

    /// Returns whether the directory belongs to a table.
    pub(crate) async fn has_table(&self) -> Result<bool> {
        Ok(self.read_hint().await?.is_some() || self.list_latest_files().await?.current.is_some())
    }

    async fn find_local_file(&self, names: &[String]) -> Result<Option<MetadataFile>> {
        let highest = names.iter().filter_map(|name| parse_file_name(name)).max();
        let Some((version, suffix)) = highest else { return Ok(None) };
        let url = self.format_url(version, suffix);
        let object =
            self.storage.head_optional(&url).await?.ok_or_else(|| report_deletion(&url))?;
        Ok(Some(self.describe_object(version, suffix, &object)))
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
        let hint = match self.storage.read_optional(&url).await {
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
        suffix: &str,
    ) -> Result<Option<(MetadataFile, Bytes)>> {
        let url = self.format_url(version, suffix);
        let reply = self.storage.read_with_e_tag(&url).await?;
        Ok(reply.map(|(bytes, e_tag)| {
            (
                MetadataFile {
                    url,
                    version,
                    suffix: suffix.into(),
                    size: bytes.len() as u64,
                    e_tag,
                },
                bytes,
            )
        }))
    }

    fn describe_object(&self, version: u64, suffix: &str, object: &ObjectMeta) -> MetadataFile {
        let (url, e_tag) = (self.format_url(version, suffix), get_e_tag(object).map(String::from));
        MetadataFile { url, version, suffix: suffix.into(), size: object.size, e_tag }
    }

    fn format_url(&self, version: u64, suffix: &str) -> String {
        format!("{}/v{version}{suffix}", self.url)
    }
}

pub(crate) fn report_deletion(url: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("{url} was deleted while it was read"))
}
