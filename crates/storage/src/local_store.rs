//! The store of a local disk. The recursive listing of `LocalFileSystem` omits each file whose `stat`
//! fails, so this one has its own.

use std::fmt;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result,
};
use walkdir::{DirEntry, WalkDir};

use crate::numbered_files::is_numbered;

/// The number of files that one blocking call lists.
const PAGE_SIZE: usize = 1024;

#[derive(Debug)]
pub(crate) struct LocalStore(LocalFileSystem);

impl LocalStore {
    pub(crate) fn new() -> Self {
        Self(LocalFileSystem::new().with_fsync(true))
    }
}

impl fmt::Display for LocalStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for LocalStore {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let files = walk_files(&prefix.cloned().unwrap_or_default(), FileSelection::Objects);
        let pages = stream::try_unfold(files, async |mut files| {
            let read_page = move || {
                let page = files.by_ref().take(PAGE_SIZE).collect::<Vec<_>>();
                (!page.is_empty()).then(|| (stream::iter(page), files))
            };
            tokio::task::spawn_blocking(read_page).await.map_err(Error::from)
        });
        pages.try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.0.get_opts(path, options).await
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.0.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        self.0.rename_opts(from, to, options).await
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FileSelection {
    /// The files that `object_store` can read.
    Objects,
    /// The rest: [`crate::numbered_files`], and an error for each symbolic link without a target.
    Others,
}

/// Lists the files below `directory`, at any depth. It blocks. A file that is deleted meanwhile is
/// omitted, and one that cannot be examined is an error.
pub(crate) fn walk_files(
    directory: &Path,
    selection: FileSelection,
) -> impl Iterator<Item = Result<ObjectMeta>> + use<> {
    let selects_others = selection == FileSelection::Others;
    let describe_entry = move |entry: walkdir::Result<DirEntry>| {
        let entry = match entry {
            Ok(entry) => entry,
            Err(error) if selects_others && is_visible_link(&error) => {
                return Err(wrap_error(error));
            }
            Err(error) if is_not_found(&error) => return Ok(None),
            Err(error) => return Err(wrap_error(error)),
        };
        let has_numbered_name = entry.file_name().to_str().is_some_and(is_numbered);
        if !entry.file_type().is_file() || has_numbered_name != selects_others {
            return Ok(None);
        }
        match entry.metadata() {
            Ok(metadata) => describe_file(&entry, &metadata, !has_numbered_name).map(Some),
            Err(error) if is_not_found(&error) => Ok(None),
            Err(error) => Err(wrap_error(error)),
        }
    };
    let entries = WalkDir::new(format!("/{directory}")).min_depth(1).follow_links(true);
    entries.into_iter().map(describe_entry).filter_map(Result::transpose)
}

/// The entity tag has the format in which `LocalFileSystem` returns it for a read.
fn describe_file(entry: &DirEntry, metadata: &Metadata, has_e_tag: bool) -> Result<ObjectMeta> {
    let (modified_at, size) = (metadata.modified().map_err(wrap_error)?, metadata.len());
    let micros = modified_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    Ok(ObjectMeta {
        location: Path::from_absolute_path(entry.path())?,
        last_modified: modified_at.into(),
        size,
        e_tag: has_e_tag.then(|| format!("\"{:x}-{micros:x}-{size:x}\"", metadata.ino())),
        version: None,
    })
}

/// Returns whether `error` is about a symbolic link below the listed directory whose target could be
/// data. Lock files, such as an editor's `.#name`, are links without a target.
fn is_visible_link(error: &walkdir::Error) -> bool {
    error.path().is_some_and(|path| {
        let mut names = path.iter().rev().take(error.depth()).map(|it| it.to_string_lossy());
        error.depth() > 0 && !names.any(|name| is_hidden_name(&name)) && path.is_symlink()
    })
}

/// Returns whether, by Hadoop's convention, a file or directory of this `name` holds no table data.
/// A partition column's name may start with an underscore.
pub fn is_hidden_name(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

fn is_not_found(error: &walkdir::Error) -> bool {
    error.io_error().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn wrap_error(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "LocalFileSystem", source: Box::new(error) }
}
