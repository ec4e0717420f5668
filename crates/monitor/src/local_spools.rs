//! Keeps on the local disk the rows of the query log that neither a peer nor the store has taken.
//!
//! Any node of the cluster that has the same directory moves them to the store, also after a crash. An
//! append is idempotent, so a row may be moved twice.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shoal_core::{Error, ErrorKind, Result};

use crate::QueryRecord;
use crate::log_files::{LogFiles, SPOOL_DIRECTORY, format_spool_name, parse_retention};
use crate::query_log::group_by_retention;

/// A directory with more gets no further file.
const MAX_DIRECTORY_BYTES: u64 = 256 << 20;

/// A directory that exists only while it has spools, and that only this process's user can read.
pub(crate) struct LocalSpools(pub PathBuf);

impl LocalSpools {
    /// Succeeds once `records` are on the disk.
    pub(crate) async fn write_records(&self, records: Vec<Arc<QueryRecord>>) -> Result<()> {
        for (retention_days, rows) in group_by_retention(records) {
            let content = rows.encode().await?;
            self.run_blocking(move |directory| {
                DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
                let sizes = list_files(directory)?.into_iter().filter_map(|it| it.metadata().ok());
                if sizes.map(|it| it.len()).sum::<u64>() > MAX_DIRECTORY_BYTES {
                    return Err(io::ErrorKind::QuotaExceeded.into());
                }
                let path = directory.join(format_spool_name(retention_days));
                let partial_path = path.with_extension("partial");
                let mut file = File::create_new(&partial_path)?;
                let written = file.write_all(&content).and_then(|()| file.sync_all());
                written.inspect_err(|_| _ = fs::remove_file(&partial_path))?;
                fs::rename(partial_path, path)?;
                File::open(directory)?.sync_all()
            })
            .await?;
        }
        Ok(())
    }

    /// Moves each spool to those of `files`.
    pub(crate) async fn upload_spools(&self, files: &LogFiles) -> Result<()> {
        let paths = self.run_blocking(list_files).await?;
        let names = paths.iter().filter_map(|it| it.file_name()?.to_str());
        for name in Vec::from_iter(names.filter(|it| parse_retention(it).is_some())) {
            let (path, target) = (self.0.join(name), files.directory.clone().join(SPOOL_DIRECTORY));
            let source = path.clone();
            let content = self.run_blocking(move |_| fs::read(source)).await?;
            files.put_object(&target.join(name), content.into()).await?;
            self.run_blocking(move |_| fs::remove_file(path)).await?;
        }
        if !paths.is_empty() {
            _ = self.run_blocking(|directory| fs::remove_dir(directory)).await;
        }
        Ok(())
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.0.clone();
        let result = tokio::task::spawn_blocking(move || work(&directory)).await;
        result.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            Error::new(ErrorKind::Unavailable, format!("{}: {error}", self.0.display()))
        })
    }
}

/// Refuses a directory that another user has created, as anyone can in the system's temporary one.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let metadata = match fs::symlink_metadata(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        metadata => metadata?,
    };
    if !metadata.is_dir() || metadata.uid() != fs::metadata("/proc/self")?.uid() {
        return Err(io::Error::other("it is not a directory of this process's user"));
    }
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}
