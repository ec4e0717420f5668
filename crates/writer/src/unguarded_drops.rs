//! Drops by name in a catalog without renames, and reports a drop that has hit another table.
//!
//! Such a table has replaced the statement's own during the request. It leaves up to three traces: the
//! replaced table under a new name, the reply to a lookup, and its first metadata file in the lake.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use shoal_catalog::{
    CatalogChange, CommitError, CommitResult, StoredObject, get_metadata_directory,
};
use shoal_commit::WritePlan;
use shoal_core::Result;
use shoal_storage::ListRange;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::Writer;
use crate::drops::{report_replacement, report_wrong_object};

const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
/// A table whose first metadata file exists has this long to appear in the catalog.
const CREATION_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_METADATA_PREFIX: &str = "00000-";

/// The part of the lake in which engines put a new table of one name.
struct LakeListing {
    /// The directories `<name>-<uuid>`.
    unique_urls: BTreeSet<String>,
    first_metadata_urls: BTreeSet<String>,
}

fn get_file_name(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |it| it.1)
}

impl Writer {
    pub(crate) async fn drop_by_name(&self, plan: &WritePlan, base: &StoredObject) -> CommitResult {
        let WritePlan { namespace, name, .. } = plan;
        // A user may be allowed to drop, and not to list.
        let (old_names, old_listing) =
            tokio::join!(self.catalog.list_names(namespace), self.list_lake(name, base, None));
        let current = self.committer.load_object(namespace, name).await?;
        if current.is_none_or(|it| {
            it.get_uuid() != base.get_uuid() || !plan.has_expected_fields(&it.metadata)
        }) {
            return Err(report_replacement(plan).into());
        }
        let mut metadata_urls = BTreeSet::new();
        let change = CatalogChange::Drop { base, may_purge: false };
        let reply = tokio::select! {
            reply = self.committer.apply_change(namespace, name, change) => reply,
            never = self.watch_name(plan, base, &mut metadata_urls) => match never {},
        };
        if let Err(CommitError::NotSent(_) | CommitError::Refused(_)) = reply {
            return reply;
        }
        if let Ok(old) = &old_listing
            && let Ok(new) = self.list_lake(name, base, Some(old)).await
        {
            metadata_urls.extend(&new.first_metadata_urls - &old.first_metadata_urls);
        }
        // A request without a reply may still drop the table that has the name.
        let deadline = Instant::now() + CREATION_TIMEOUT;
        while reply.is_ok() && !metadata_urls.is_empty() && Instant::now() < deadline {
            if let Ok(Some(holder)) = self.committer.load_object(namespace, name).await {
                let names = BTreeSet::from_iter(holder.list_metadata_urls().map(get_file_name));
                metadata_urls.retain(|it| !names.contains(get_file_name(it)));
            }
            sleep(5 * LOOKUP_INTERVAL).await;
        }
        if let Some(url) = metadata_urls.last() {
            return Err(report_wrong_object(plan, "dropped", &format!("the table of {url}")));
        }
        let Ok(old_names) = old_names.map(BTreeSet::from_iter) else { return reply };
        let names = self.catalog.list_names(namespace).await.map_err(CommitError::Uncertain)?;
        let new_names = names.into_iter().filter(|it| !old_names.contains(it));
        let new_names = new_names.map(|it| (namespace.clone(), it)).collect();
        let renamed = self.search_names(new_names, base.get_uuid(), "").await;
        match renamed.map_err(CommitError::Uncertain)? {
            Some(_) => Err(report_wrong_object(plan, "dropped", "that one")),
            None => reply,
        }
    }

    /// Adds the metadata file of each other table that it finds under the name of `base` to `metadata_urls`.
    async fn watch_name(
        &self,
        WritePlan { namespace, name, .. }: &WritePlan,
        base: &StoredObject,
        metadata_urls: &mut BTreeSet<String>,
    ) -> std::convert::Infallible {
        loop {
            sleep(LOOKUP_INTERVAL).await;
            if let Ok(Some(holder)) = self.committer.load_object(namespace, name).await
                && holder.get_uuid() != base.get_uuid()
            {
                metadata_urls.extend(holder.list_metadata_urls().last().map(String::from));
            }
        }
    }

    /// Lists the directory of `base`, `name` beside that, and the unique directories that `old` lacks.
    async fn list_lake(
        &self,
        name: &str,
        base: &StoredObject,
        old: Option<&LakeListing>,
    ) -> Result<LakeListing> {
        let location = base.metadata["location"].as_str().unwrap_or_default().trim_end_matches('/');
        let parent_url = location.rsplit_once('/').map_or(location, |it| it.0);
        let is_unique = |directory: &&str| {
            let suffix = directory.strip_prefix(name).and_then(|it| it.strip_prefix('-'));
            suffix.is_some_and(|it| Uuid::try_parse(it).is_ok())
        };
        let directories = self.storage.list_children(parent_url).await?.common_prefixes;
        let directories = directories.iter().filter_map(|it| it.filename()).filter(is_unique);
        let unique_urls = BTreeSet::from_iter(directories.map(|it| format!("{parent_url}/{it}")));
        let mut locations = old.map(|it| &unique_urls - &it.unique_urls).unwrap_or_default();
        locations.insert(format!("{parent_url}/{name}"));
        let directory_urls = locations.iter().map(|it| format!("{it}/metadata"));
        let directory_urls =
            BTreeSet::from_iter(directory_urls.chain([get_metadata_directory(&base.metadata)]));
        let urls =
            try_join_all(directory_urls.iter().map(|it| self.list_first_metadata(it))).await?;
        Ok(LakeListing { unique_urls, first_metadata_urls: urls.into_iter().flatten().collect() })
    }

    async fn list_first_metadata(&self, directory_url: &str) -> Result<Vec<String>> {
        let range = ListRange { prefix: FIRST_METADATA_PREFIX.into(), ..ListRange::default() };
        let objects = self.storage.list_range(directory_url, range).await?;
        let names = objects.iter().filter_map(|it| it.location.filename());
        let names = names.filter(|it| it.ends_with(".metadata.json"));
        Ok(names.map(|it| format!("{directory_url}/{it}")).collect())
    }
}
