//! Local files whose names end in `#` and digits.
//!
//! `object_store` reserves such names for its unfinished uploads, and neither lists nor reads them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetRange, ObjectMeta};
use shoal_core::{Error, ErrorKind, Result};

use crate::classify_error;
use crate::local_store::{FileSelection, walk_files};

pub(crate) fn is_numbered(file_name: &str) -> bool {
    let suffix = file_name.split_once('#').map_or("", |(_, suffix)| suffix);
    !suffix.is_empty() && suffix.bytes().all(|byte| byte.is_ascii_digit())
}

/// Lists those below `directory`, at any depth. They have no entity tags.
pub(crate) async fn list_files(directory: &Path) -> Result<Vec<ObjectMeta>> {
    let files = walk_files(directory, FileSelection::Others);
    // The message of a missing file would be replaced by one that names only `directory`.
    let convert_error = |error| match classify_error(error) {
        Error { kind: ErrorKind::MissingFile, message, .. } => {
            Error::new(ErrorKind::Corrupt, format!("a symbolic link has no target: {message}"))
        }
        error => error,
    };
    run_blocking(move || Ok(files.map(|file| file.map_err(convert_error)).collect())).await?
}

pub(crate) async fn read_file(path: Path, range: Option<GetRange>) -> Result<Bytes> {
    let read = move || {
        let file = File::open(format!("/{path}"))?;
        let size = file.metadata()?.len();
        let range = range.map_or(Ok(0..size), |range| range.as_range(size)).unwrap_or(size..size);
        let mut contents = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut contents, range.start).map(|()| contents.into())
    };
    run_blocking(read).await
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(operation).await.map_err(io::Error::from).flatten().map_err(
        |error| {
            let is_missing = error.kind() == io::ErrorKind::NotFound;
            Error::new(
                if is_missing { ErrorKind::MissingFile } else { ErrorKind::Unavailable },
                error.to_string(),
            )
        },
    )
}
