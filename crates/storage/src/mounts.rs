//! Detects a missing mount before a write, which would create its directories below the mount point.

use std::path::{Path, PathBuf};

use futures::future::BoxFuture;
use shoal_core::{Error, ErrorKind, Result};

use crate::Storage;

/// Fails if other nodes have files in the directory with this URL, which is absent or empty here.
pub type MountVerifier = Box<dyn Fn(String) -> BoxFuture<'static, Result<()>> + Send + Sync>;

impl Storage {
    /// Sets the verifier of [`Self::check_mount`] for all clones. Only the first call has an effect.
    pub fn set_mount_verifier(&self, verifier: MountVerifier) {
        _ = self.inner.mount_verifier.set(verifier);
    }

    /// Fails if the directory `url` is on a local file system that this node has not mounted.
    pub async fn check_mount(&self, url: &str) -> Result<()> {
        let Some((path, verify)) = self.find_local_path(url).zip(self.inner.mount_verifier.get())
        else {
            return Ok(());
        };
        let directory = self.inner.runtime.spawn_blocking(move || find_vacant_root(&path)).await;
        match directory.map_err(|it| Error::new(ErrorKind::Unavailable, it.to_string()))? {
            Some(directory) => verify(format!("file://{}", directory.display())).await,
            None => Ok(()),
        }
    }
}

/// Returns the outermost directory that is absent or empty among `path` and its ancestors. It blocks.
fn find_vacant_root(path: &Path) -> Option<PathBuf> {
    let is_vacant = |path: &&Path| match std::fs::read_dir(path) {
        Ok(mut entries) => entries.next().is_none(),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    };
    path.ancestors().take_while(is_vacant).last().map(Path::to_owned)
}
