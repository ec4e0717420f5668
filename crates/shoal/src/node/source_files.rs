//! Detects changes to the files that a configuration was read from.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Each path that was read, with the version that it had. Only a regular file has one.
#[derive(Default, PartialEq)]
pub(super) struct SourceFiles(Vec<(PathBuf, Option<FileVersion>)>);

#[derive(PartialEq)]
struct FileVersion {
    inode: u64,
    size_bytes: u64,
    /// Seconds and nanoseconds. Unlike the modification time, it covers `chmod` and `cp -p`.
    changed_at: (i64, i64),
}

impl SourceFiles {
    pub(super) fn read_file(&mut self, path: &Path) -> io::Result<Vec<u8>> {
        // The version comes first, so that a write during the read counts as a change.
        let (version, content) = (read_version(path), fs::read(path));
        // A file that could not be read has no version, so it is tried again without a change.
        self.0.push((path.to_owned(), version.filter(|_| content.is_ok())));
        content
    }

    /// Makes the files count as changed.
    pub(super) fn forget_versions(&mut self) {
        self.0.iter_mut().for_each(|(_, version)| *version = None);
    }

    /// Returns the same paths with their current versions.
    pub(super) fn read_versions(&self) -> Self {
        Self(self.0.iter().map(|(path, _)| (path.clone(), read_version(path))).collect())
    }
}

/// Follows symbolic links, which Kubernetes and certificate managers replace.
fn read_version(path: &Path) -> Option<FileVersion> {
    let metadata = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    let changed_at = (metadata.ctime(), metadata.ctime_nsec());
    Some(FileVersion { inode: metadata.ino(), size_bytes: metadata.size(), changed_at })
}
