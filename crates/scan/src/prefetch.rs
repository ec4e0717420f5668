//! Opens the data and delete files of several scans in one round of requests.

use std::future::ready;

use shoal_core::Result;

use crate::footer::{OpenFile, open_file};
use crate::{DeleteFile, Deletes, ScanContext, Split, TableScanExec};

/// Keeps a small file in memory, so that scans read its columns from there even if the cache is full.
pub struct PrefetchedFile {
    _file: Option<OpenFile>,
}

impl TableScanExec {
    /// Returns the Parquet delete files of the splits and of the table's groups.
    pub fn list_delete_files(&self) -> impl Iterator<Item = &DeleteFile> {
        let deletes = self.get_splits().iter().flat_map(|split| &split.deletes);
        let own_files = deletes.filter_map(|deletes| match deletes {
            Deletes::Positions(file) => Some(file),
            Deletes::Vector { .. } | Deletes::InlineVector(_) | Deletes::Group { .. } => None,
        });
        self.get_spec().delete_groups.iter().flat_map(|group| &group.files).chain(own_files)
    }
}

impl ScanContext {
    /// Reads the footer of `split`, and all of it if it is small, unless the footer is cached.
    pub async fn prefetch_file(&self, table_name: &str, split: Split) -> Result<PrefetchedFile> {
        if self.cache.has_footer(self.get_file_key(&split)) {
            return Ok(PrefetchedFile { _file: None });
        }
        self.storage.authorize_table(table_name, &split.url).await?;
        let split = Split { table_name: Some(table_name.into()), ..split };
        Ok(PrefetchedFile { _file: open_file(self, &split, |_| ready(true)).await? })
    }
}
