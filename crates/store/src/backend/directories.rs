//! The sorted entries of directories, cached for as long as a directory is unmodified.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quick_cache::sync::Cache;
use s3s::S3Result;

use super::files::{DIRECTORY_MARKER, convert_io_error, ignore_missing};

const MAX_CACHED_DIRECTORIES: usize = 64;
const MIN_CACHED_ENTRIES: usize = 256;
/// Exceeds the resolution of the kernel's timestamps. A directory that was modified more recently
/// can change again and keep its modification time.
const MIN_CACHED_AGE: Duration = Duration::from_millis(50);

/// A file or directory.
pub(super) struct Entry {
    /// What follows the parent's key in this entry's key. For a directory it ends in `/`, which
    /// sorts it where its objects belong.
    pub(super) key_suffix: String,
}

impl Entry {
    pub(super) fn is_directory(&self) -> bool {
        self.key_suffix.ends_with('/')
    }

    pub(super) fn get_file_name(&self) -> &str {
        if self.key_suffix.is_empty() { DIRECTORY_MARKER } else { &self.key_suffix }
    }
}

/// Without it, each page of a listing would read and sort the whole directory.
pub(super) struct DirectoryCache(Cache<PathBuf, (SystemTime, Arc<[Entry]>)>);

impl DirectoryCache {
    pub(super) fn new() -> Self {
        Self(Cache::new(MAX_CACHED_DIRECTORIES))
    }

    /// Returns the current entries in the order of their keys, and none if `directory` is missing.
    pub(super) fn list_entries(&self, directory: &Path) -> S3Result<Arc<[Entry]>> {
        let Some(metadata) = ignore_missing(fs::metadata(directory))? else {
            return Ok(Arc::default());
        };
        let modified_time = metadata.modified().map_err(convert_io_error)?;
        if let Some((_, entries)) = self.0.get(directory).filter(|it| it.0 == modified_time) {
            return Ok(entries);
        }
        // Whole seconds indicate a file system with coarser timestamps than the kernel's.
        let is_cacheable = metadata.mtime_nsec() != 0
            && modified_time.elapsed().is_ok_and(|age| age > MIN_CACHED_AGE);
        let entries = read_entries(directory)?;
        if is_cacheable && entries.len() >= MIN_CACHED_ENTRIES {
            self.0.insert(directory.to_owned(), (modified_time, entries.clone()));
        }
        Ok(entries)
    }
}

/// Skips names that are not UTF-8, and entries that a concurrent delete has removed.
fn read_entries(directory: &Path) -> S3Result<Arc<[Entry]>> {
    let mut entries = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry.map_err(convert_io_error)?;
        let Ok(mut key_suffix) = entry.file_name().into_string() else { continue };
        let Some(file_type) = ignore_missing(entry.file_type())? else { continue };
        if file_type.is_dir() || (file_type.is_symlink() && entry.path().is_dir()) {
            key_suffix.push('/');
        } else if key_suffix == DIRECTORY_MARKER {
            key_suffix.clear();
        }
        entries.push(Entry { key_suffix });
    }
    entries.sort_unstable_by(|left, right| left.key_suffix.cmp(&right.key_suffix));
    Ok(entries.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_a_large_directory_until_it_is_modified() {
        let (directory, cache) = (tempfile::tempdir().unwrap(), DirectoryCache::new());
        let create_file = |index: usize| fs::write(directory.path().join(index.to_string()), "");
        (0..MIN_CACHED_ENTRIES).try_for_each(create_file).unwrap();
        let past_time = SystemTime::UNIX_EPOCH + Duration::from_millis(1500);
        fs::File::open(directory.path()).unwrap().set_modified(past_time).unwrap();
        let list_entries = || cache.list_entries(directory.path()).unwrap();
        assert!(Arc::ptr_eq(&list_entries(), &list_entries()));

        for index in MIN_CACHED_ENTRIES..MIN_CACHED_ENTRIES + 20 {
            create_file(index).unwrap();
            assert_eq!(list_entries().len(), index + 1);
        }
    }
}
