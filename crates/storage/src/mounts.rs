//! Detects a missing mount before a write, which would create its directories below the mount point.

use std::path::{Path, PathBuf};

use futures::future::BoxFuture;
use shoal_core::{Error, ErrorKind, Result};

use crate::Storage;

/// Begins the name of a file that only tests whether other nodes see it.
pub(crate) const MOUNT_PROBE_PREFIX: &str = "_shoal-mount-probe-";

/// What a [`MountVerifier`] compares with other nodes.
pub enum MountCheck {
    /// Fails if they have files in the directory with this URL, which is absent or empty here.
    VacantDirectory(String),
    /// Fails if they lack the file with this URL, which this node has created.
    ProbeFile(String),
}

/// Runs a [`MountCheck`], once its result is polled.
pub type MountVerifier = Box<dyn Fn(MountCheck) -> BoxFuture<'static, Result<()>> + Send + Sync>;

impl Storage {
    /// Sets the verifier of [`Self::check_mount`] for all clones. Only the first call has an effect.
    pub fn set_mount_verifier(&self, verifier: MountVerifier) {
        _ = self.inner.mount_verifier.set(verifier);
    }

    /// Fails if the directory `url` is on a local file system that this node has not mounted.
    pub async fn check_mount(&self, url: &str) -> Result<()> {
        match self.find_vacant_directory(url).await? {
            Some((directory, verify)) => {
                verify(MountCheck::VacantDirectory(format_url(&directory))).await
            }
            None => Ok(()),
        }
    }

    /// Like [`Self::check_mount`], before the first file in `url` is written. It also fails if no node has a
    /// file there, and the others would not see this node's.
    pub async fn check_shared_mount(&self, url: &str) -> Result<()> {
        let Some((directory, verify)) = self.find_vacant_directory(url).await? else {
            return Ok(());
        };
        verify(MountCheck::VacantDirectory(format_url(&directory))).await?;
        let exists = self.list_local_names(&format_url(&directory)).await?.is_some();
        // The lake has files beside it, by which a node without the mount notices that itself.
        if !exists && self.find_local_path(url).as_ref() == Some(&directory) {
            return Ok(());
        }
        // An NFS client caches the absence of the names that it has looked up, so the probe's path has none.
        let parent = directory.parent().filter(|_| !exists).unwrap_or(&directory);
        let probe_url = format_url(
            &parent.join(format!("{MOUNT_PROBE_PREFIX}{:032x}", rand::random::<u128>())),
        );
        let (storage, check) = (self.clone(), verify(MountCheck::ProbeFile(probe_url.clone())));
        // The task deletes the file also if this call is dropped.
        let task = self.inner.runtime.spawn(async move {
            storage.write_object(&probe_url, "1".into()).await?;
            let outcome = check.await;
            _ = storage.delete_object(&probe_url).await;
            outcome
        });
        task.await.map_err(|it| Error::new(ErrorKind::Unavailable, it.to_string()))?
    }

    async fn find_vacant_directory(&self, url: &str) -> Result<Option<(PathBuf, &MountVerifier)>> {
        let Some((path, verify)) = self.find_local_path(url).zip(self.inner.mount_verifier.get())
        else {
            return Ok(None);
        };
        let directory = self.inner.runtime.spawn_blocking(move || find_vacant_root(&path)).await;
        let directory =
            directory.map_err(|it| Error::new(ErrorKind::Unavailable, it.to_string()))?;
        Ok(directory.map(|it| (it, verify)))
    }
}

fn format_url(path: &Path) -> String {
    format!("file://{}", path.display())
}

/// Returns the outermost directory that is absent or empty among `path` and its ancestors. It blocks.
fn find_vacant_root(path: &Path) -> Option<PathBuf> {
    let is_vacant = |path: &&Path| match std::fs::read_dir(path) {
        Ok(mut entries) => entries.all(|entry| {
            entry.is_ok_and(|it| it.file_name().to_string_lossy().starts_with(MOUNT_PROBE_PREFIX))
        }),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    };
    path.ancestors().take_while(is_vacant).last().map(Path::to_owned)
}
