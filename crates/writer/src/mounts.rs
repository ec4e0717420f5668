//! Keeps a write to a `file://` lake off the own disk of a node that lacks the lake's mount.

use futures::{StreamExt, TryStreamExt, stream};
use shoal_commit::{Change, WritePlan};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::WrittenTable;

use crate::Writer;

const MAX_CONCURRENT_CHECKS: usize = 16;

impl Writer {
    /// Fails with a transient error if this node lacks a mount that `plan` writes to. It avoids the
    /// directories that concurrent tasks create, whose absence an NFS client would cache.
    pub(crate) async fn check_mounts(&self, plan: &WritePlan) -> Result<()> {
        let Some(layout) = &plan.layout else { return Ok(()) };
        if let Change::CreateTable { staged, .. } = &plan.change {
            let location = staged["location"].as_str().unwrap_or_default();
            return self.storage.check_shared_mount(get_parent_url(location)).await;
        }
        let data_url = get_parent_url(&layout.directory_url);
        if get_parent_url(data_url) != get_parent_url(&layout.metadata_url) {
            self.storage.check_mount(data_url).await?;
        }
        self.storage.check_mount(&layout.metadata_url).await
    }

    /// Like [`Self::check_mounts`], without the plan.
    pub(crate) async fn check_table_mount(&self, table: &WrittenTable) -> Result<()> {
        match table.is_new {
            true => {
                self.storage
                    .check_shared_mount(get_parent_url(get_parent_url(&table.metadata_url)))
                    .await
            }
            false => self.storage.check_mount(&table.metadata_url).await,
        }
    }

    /// Fails unless each local file among `urls` exists at this node, which has read their table.
    pub(crate) async fn check_local_files(&self, urls: impl Iterator<Item = &str>) -> Result<()> {
        let urls = urls.filter(|it| self.storage.find_local_path(it).is_some());
        let urls = Vec::from_iter(urls.map(String::from));
        let checks = stream::iter(urls).map(|url| async move {
            self.storage.head_optional(&url).await?.map(drop).ok_or_else(|| {
                let message =
                    format!("the written file {url} is absent: does a node lack its mount?");
                Error::new(ErrorKind::MissingFile, message)
            })
        });
        checks.buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect().await
    }
}

fn get_parent_url(url: &str) -> &str {
    url.trim_end_matches('/').rsplit_once('/').map_or(url, |it| it.0)
}
