//! Lists directories, and reads the footers of the files that are new since the previous listing.

use std::sync::Arc;

use arrow::datatypes::Fields;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_core::Result;
use shoal_scan::{FileSummary, ScanContext, WeakMap, get_field_id};
use shoal_storage::Storage;

use super::commit_markers::CommitReader;
use super::listing::{has_data_children, list_directory};
use super::table_formats::detect_enclosing_format;
use super::{Directory, ListedFile};
use crate::decode_budget::DecodeBudget;
use crate::format::TableSource;
use crate::iceberg::ManifestCache;
use crate::index_memory::IndexMemory;
use crate::memory::TableCache;
use crate::shared_lookup::SharedLookup;
use crate::{create_unsupported_error, run_decoder};

pub(super) const MAX_CONCURRENT_FOOTER_READS: usize = 64;
/// Commit markers get one part in this many of the memory.
pub(super) const MARKER_MEMORY_DIVISOR: u64 = 8;

pub(crate) struct DirectoryLoader {
    storage: Storage,
    budget: DecodeBudget,
    memory: Arc<IndexMemory>,
    /// Has no cache: `previous` keeps all that is needed of a footer.
    footers: ScanContext,
    commits: CommitReader,
    /// Whether each URL is `<warehouse>/<namespace>/<table>`.
    is_warehouse: bool,
    /// The latest listing of each directory, by URL.
    previous: TableCache<String, Directory>,
    /// By URL. Concurrent listings of a large directory would each take its whole size in memory.
    lookups: WeakMap<String, SharedLookup<Option<Arc<Directory>>>>,
}

impl DirectoryLoader {
    pub(crate) fn new(
        storage: Storage,
        manifests: &ManifestCache,
        memory_bytes: u64,
        is_warehouse: bool,
    ) -> Result<Self> {
        let footers = ScanContext::new(storage.clone(), 0);
        let marker_bytes = memory_bytes / MARKER_MEMORY_DIVISOR;
        let commits = CommitReader::new(storage.clone(), marker_bytes)?;
        Ok(Self {
            storage,
            budget: manifests.budget.clone(),
            memory: manifests.index_memory.clone(),
            lookups: WeakMap::new(true),
            footers,
            commits,
            is_warehouse,
            previous: TableCache::new(memory_bytes - marker_bytes)?
                .with_eviction(&manifests.index_memory),
        })
    }

    /// Returns what the latest lookup of `url` found. It may be stale.
    pub(crate) fn get_previous_directory(&self, url: &str) -> Option<Arc<Directory>> {
        self.previous.find_value(&url.to_owned())
    }

    /// Returns whether `url` looks like a directory of Parquet files.
    pub(crate) async fn has_table(&self, url: &str) -> Result<bool> {
        Ok(has_data_children(&self.storage.list_children(url).await?))
    }

    /// Pins the files below `url`. Returns `None` if there are none.
    pub(crate) async fn load_directory(&self, url: &str) -> Result<Option<Arc<Directory>>> {
        let key = url.to_owned();
        self.lookups.get_or_create(key.clone()).run_lookup(|_| self.update_directory(key)).await
    }

    async fn update_directory(&self, key: String) -> Result<Option<Arc<Directory>>> {
        let outcome = self.refresh_directory(&key, self.previous.find_value(&key)).await;
        match &outcome {
            Ok(Some(directory)) => {
                self.previous.insert_value(key, directory.clone(), directory.get_index_bytes())
            }
            _ => self.previous.remove_value(&key),
        }
        outcome
    }

    async fn refresh_directory(
        &self,
        url: &str,
        previous: Option<Arc<Directory>>,
    ) -> Result<Option<Arc<Directory>>> {
        let listing = list_directory(&self.storage, &self.memory, url, false).await?;
        let charge = Arc::clone(&listing.charge);
        let listed = self.commits.select_committed_files(listing).await?;
        if listed.is_empty() {
            return Ok(None);
        }
        let previous_files = previous.as_ref().map_or(&[][..], |directory| &directory.files);
        if previous_files.iter().map(|file| &file.listed).eq(&listed) {
            return Ok(previous);
        }
        if self.is_warehouse {
            self.check_ancestors(url).await?;
        }
        let known: FxHashMap<_, _> =
            previous_files.iter().map(|file| (&file.listed, &file.summary)).collect();
        let summarize_file = |file: ListedFile| {
            let known_summary = known.get(&file).map(|&summary| summary.clone());
            async move {
                let summary = match known_summary {
                    Some(summary) => summary,
                    None => self.read_summary(url, &file).await?,
                };
                Result::<_>::Ok((file, summary))
            }
        };
        let files = stream::iter(listed).map(summarize_file).buffered(MAX_CONCURRENT_FOOTER_READS);
        // Each footer has a copy of the schema, which may be far larger than the rest of its summary.
        let (mut schemas, mut schema_bytes) = (FxHashSet::<Fields>::default(), 0);
        let mut last_schema = Fields::empty();
        let mut share_schema = |(file, mut summary): (ListedFile, FileSummary)| {
            if summary.fields != last_schema {
                if !schemas.contains(&summary.fields) {
                    let size_bytes = summary.fields.size();
                    charge.try_grow(url, size_bytes)?;
                    schema_bytes += size_bytes;
                    schemas.insert(summary.fields.clone());
                }
                last_schema = schemas.get(&summary.fields).expect("it has been inserted").clone();
            }
            summary.fields = last_schema.clone();
            Ok((file, summary))
        };
        let files = files.map(|file| file.and_then(&mut share_schema)).try_collect().await?;
        let (url, memory) = (url.to_owned(), self.memory.clone());
        run_decoder(self.storage.get_runtime(), move || {
            let _charge = charge;
            Directory::new(&url, files, schema_bytes, &memory).map(Arc::new).map(Some)
        })
        .await
    }

    /// Fails if the namespace or the warehouse of the table at `url` is itself a table.
    async fn check_ancestors(&self, url: &str) -> Result<()> {
        let check_ancestor = async |ancestor: &str| {
            let format = detect_enclosing_format(&self.storage, ancestor).await?;
            format.map_or(Ok(()), |format| {
                Err(create_unsupported_error(url, format!("{format} in the enclosing {ancestor}")))
            })
        };
        let (namespace_url, _) = url.rsplit_once('/').unwrap_or_default();
        let (warehouse_url, _) = namespace_url.rsplit_once('/').unwrap_or_default();
        try_join(check_ancestor(namespace_url), check_ancestor(warehouse_url)).await.map(drop)
    }

    async fn read_summary(&self, url: &str, file: &ListedFile) -> Result<FileSummary> {
        let summary = file.read_summary(url, &self.footers, &self.budget).await?;
        // These remain of a dropped table, or precede the first commit of a new one.
        if file.url[url.len()..].starts_with("/data/")
            && summary.fields.iter().any(|field| get_field_id(field).is_some())
        {
            return Err(create_unsupported_error(url, "Iceberg data files without metadata"));
        }
        Ok(summary)
    }
}
