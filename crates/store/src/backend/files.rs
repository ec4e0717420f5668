//! Maps buckets and keys to files, and changes those files atomically.
//!
//! An object is written to a staging file and renamed into place, so a reader sees all of one
//! version. There is no index or sidecar, so other programs may read and write the same files.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::{Mutex, MutexGuard};
use s3s::dto::{ETag, ETagCondition};
use s3s::validation::NameValidation;
use s3s::{S3Error, S3Result, s3_error};
use tempfile::{NamedTempFile, TempDir};
use xxhash_rust::xxh3::xxh3_64;

/// The file that holds an object whose key ends in `/`.
pub(super) const DIRECTORY_MARKER: &str = ".shoal-directory-marker";

const LOCK_COUNT: usize = 256;

/// A delete may remove an empty directory between its creation and the rename into it.
const MAX_RENAME_ATTEMPTS: usize = 100;

/// Accepts any directory name that cannot be confused with a staging or admin path.
pub(crate) struct BucketNameValidation;

impl NameValidation for BucketNameValidation {
    fn validate_bucket_name(&self, name: &str) -> bool {
        !name.is_empty() && !name.starts_with(['.', '_']) && !name.contains('/')
    }
}

/// The `If-Match` and `If-None-Match` headers of a write.
#[derive(Default)]
pub(super) struct WriteCondition {
    pub(super) if_match: Option<ETagCondition>,
    pub(super) if_none_match: Option<ETagCondition>,
}

pub(super) struct Files {
    root: PathBuf,
    has_aliases: bool,
    /// Inside `root`, because a rename cannot cross file systems.
    staging_directory: TempDir,
    /// Each makes the check of a condition and the following change atomic for some of the keys.
    locks: [Mutex<()>; LOCK_COUNT],
    last_write_nanoseconds: AtomicU64,
}

impl Files {
    pub(super) fn open(root: PathBuf, has_aliases: bool) -> io::Result<Self> {
        fs::create_dir_all(&root)?;
        Ok(Self {
            staging_directory: TempDir::with_prefix_in(".staging-", &root)?,
            root,
            has_aliases,
            locks: [const { Mutex::new(()) }; LOCK_COUNT],
            last_write_nanoseconds: AtomicU64::new(0),
        })
    }

    pub(super) fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the directory of a bucket that exists.
    pub(super) fn find_bucket(&self, bucket: &str) -> S3Result<PathBuf> {
        Some(self.root.join(bucket))
            .filter(|directory| directory.is_dir())
            .ok_or_else(|| s3_error!(NoSuchBucket, "bucket {bucket} does not exist"))
    }

    pub(super) fn open_object(&self, bucket: &str, key: &str) -> S3Result<(File, Metadata)> {
        let target = self.has_aliases.then(|| resolve_alias(key)).flatten();
        let key = target.as_deref().unwrap_or(key);
        let open = |path| File::open(path).and_then(|file| Ok((file.metadata()?, file)));
        match ignore_missing(open(self.get_object_path(bucket, key)?))? {
            Some((metadata, file)) if metadata.is_file() => Ok((file, metadata)),
            _ => self.find_bucket(bucket).and(Err(s3_error!(NoSuchKey, "the key does not exist"))),
        }
    }

    /// Creates a staging file with the content that `write` produces.
    pub(super) fn stage_file(
        &self,
        write: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> S3Result<NamedTempFile> {
        let mut staged = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(&self.staging_directory)
            .map_err(convert_io_error)?;
        write(staged.as_file_mut()).map_err(convert_io_error)?;
        Ok(staged)
    }

    /// Makes `staged` the object's content if `condition` holds, and returns its metadata.
    pub(super) fn commit(
        &self,
        bucket: &str,
        key: &str,
        staged: NamedTempFile,
        condition: &WriteCondition,
    ) -> S3Result<Metadata> {
        let path = self.get_object_path(bucket, key)?;
        self.find_bucket(bucket)?;
        let _guard = self.lock_path(&path);
        condition.check_path(&path)?;
        staged.as_file().set_modified(self.allocate_write_time()).map_err(convert_io_error)?;
        let metadata = staged.as_file().metadata().map_err(convert_io_error)?;
        rename_creating_parents(staged, &path).map_err(convert_io_error)?;
        Ok(metadata)
    }

    /// Deletes an object if it exists, and the directories that this leaves empty.
    pub(super) fn delete(
        &self,
        bucket: &str,
        key: &str,
        condition: &WriteCondition,
    ) -> S3Result<()> {
        let path = self.get_object_path(bucket, key)?;
        let bucket_directory = self.find_bucket(bucket)?;
        let _guard = self.lock_path(&path);
        condition.check_path(&path)?;
        if !path.is_dir() && ignore_missing(fs::remove_file(&path))?.is_some() {
            let mut parents = path.ancestors().skip(1);
            parents.all(|parent| parent != bucket_directory && fs::remove_dir(parent).is_ok());
        }
        Ok(())
    }

    fn get_object_path(&self, bucket: &str, key: &str) -> S3Result<PathBuf> {
        let directory_key = key.strip_suffix('/');
        if !is_valid_relative_path(directory_key.unwrap_or(key)) {
            return Err(s3_error!(
                InvalidArgument,
                "key {key:?} has a segment that is not a file name"
            ));
        }
        let path = self.root.join(bucket).join(key);
        Ok(if directory_key.is_some() { path.join(DIRECTORY_MARKER) } else { path })
    }

    fn lock_path(&self, path: &Path) -> MutexGuard<'_, ()> {
        self.locks[xxh3_64(path.as_os_str().as_encoded_bytes()) as usize % LOCK_COUNT].lock()
    }

    /// Returns a time that no other write has. The kernel's timestamps are coarse and it reuses
    /// inodes, so two quick overwrites could otherwise restore an old ETag.
    fn allocate_write_time(&self) -> SystemTime {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let advance = |last: u64| now.max(last + 1);
        let last = self.last_write_nanoseconds.update(Relaxed, Relaxed, advance);
        UNIX_EPOCH + Duration::from_nanos(advance(last))
    }
}

impl WriteCondition {
    fn check_path(&self, path: &Path) -> S3Result<()> {
        if self.if_match.is_none() && self.if_none_match.is_none() {
            return Ok(());
        }
        let Some(metadata) = ignore_missing(fs::metadata(path))?.filter(Metadata::is_file) else {
            return match self.if_match {
                Some(_) => Err(s3_error!(NoSuchKey, "If-Match names a key that does not exist")),
                None => Ok(()),
            };
        };
        let etag = compute_etag(&metadata);
        if self.if_match.as_ref().is_some_and(|condition| !is_match(condition, &etag))
            || self.if_none_match.as_ref().is_some_and(|condition| is_match(condition, &etag))
        {
            return Err(s3_error!(PreconditionFailed, "If-Match or If-None-Match is false"));
        }
        Ok(())
    }
}

/// Returns `NAME.EXT` if `key` is `NAME~NUMBER.EXT`.
fn resolve_alias(key: &str) -> Option<String> {
    let (name, suffix) = key.rsplit_once('~')?;
    let (number, extension) = suffix.split_once('.')?;
    number.parse::<u32>().is_ok().then(|| format!("{name}.{extension}"))
}

/// Derives an ETag without reading the file. The multipart suffix tells clients that it is not
/// an MD5 digest.
pub(super) fn compute_etag(metadata: &Metadata) -> ETag {
    let fields =
        [metadata.ino(), metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64];
    ETag::Strong(format!("{:016x}-1", xxh3_64(fields.map(u64::to_le_bytes).as_flattened())))
}

pub(super) fn is_match(condition: &ETagCondition, etag: &ETag) -> bool {
    condition.as_etag().is_none_or(|expected| expected.value() == etag.value())
}

/// Returns whether `path` stays inside its bucket, and no other key maps to the same file.
pub(crate) fn is_valid_relative_path(path: &str) -> bool {
    path.split('/').all(|segment| !matches!(segment, "" | "." | ".." | DIRECTORY_MARKER))
}

pub(super) fn ignore_missing<T>(result: io::Result<T>) -> S3Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some).map_err(convert_io_error),
    }
}

pub(super) fn convert_io_error(error: io::Error) -> S3Error {
    match error.kind() {
        ErrorKind::InvalidFilename => {
            s3_error!(KeyTooLongError, "a key segment is too long: {error}")
        }
        ErrorKind::InvalidInput => s3_error!(InvalidArgument, "{error}"),
        ErrorKind::IsADirectory | ErrorKind::NotADirectory => {
            s3_error!(InvalidArgument, "a key cannot be both an object and a directory: {error}")
        }
        ErrorKind::PermissionDenied => s3_error!(AccessDenied, "{error}"),
        _ => s3_error!(InternalError, "{error}"),
    }
}

fn rename_creating_parents(mut staged: NamedTempFile, path: &Path) -> io::Result<()> {
    for _ in 0..MAX_RENAME_ATTEMPTS {
        staged = match staged.persist(path) {
            Ok(_) => return Ok(()),
            Err(failure) if failure.error.kind() == ErrorKind::NotFound => failure.file,
            Err(failure) => return Err(failure.error),
        };
        match fs::create_dir_all(path.parent().expect("an object is inside a bucket")) {
            Err(error)
                if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) =>
            {
                return Err(error);
            }
            _ => {}
        }
    }
    Err(io::Error::other("concurrent deletes keep removing the object's directory"))
}
