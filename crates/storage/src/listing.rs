//! Lists directories. Each page is timed, hedged and retried by itself, so the chance that a
//! listing succeeds does not fall with its length.

use futures::TryStreamExt;
use object_store::ListResult;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::{DELIMITER, Path};
use shoal_core::Result;

use crate::client::is_directory_bucket;
use crate::policy::RequestClass;
use crate::request::apply_timeout;
use crate::{Bucket, classify_error};

/// Which entries of a directory a listing returns.
#[derive(Clone, Copy)]
pub(crate) enum ListScope {
    /// The objects and subdirectories directly in it.
    Children,
    /// The objects at any depth whose keys sort after this name in it.
    Descendants { start_after: Option<&'static str> },
}

impl Bucket {
    /// Returns the entries in key order.
    pub(crate) async fn list_directory(&self, path: &Path, scope: ListScope) -> Result<ListResult> {
        let (is_delimited, offset) = match scope {
            ListScope::Children => (true, None),
            ListScope::Descendants { start_after } => {
                (false, start_after.map(|name| path.clone().join(name)))
            }
        };
        let mut listing = match &self.client.paginator {
            Some(paginator) => {
                let offset = offset.as_ref().filter(|_| !is_directory_bucket(&self.authority));
                let options = PaginatedListOptions {
                    offset: offset.map(Path::to_string),
                    delimiter: is_delimited.then_some(DELIMITER.into()),
                    ..PaginatedListOptions::default()
                };
                self.collect_pages(paginator.as_ref(), path, options).await?
            }
            None => {
                let list = || self.list_local_directory(path, is_delimited);
                self.policy.run(RequestClass::List, list).await?
            }
        };
        listing.objects.retain(|object| Some(&object.location) > offset.as_ref());
        listing.objects.sort_unstable_by(|left, right| left.location.cmp(&right.location));
        listing.common_prefixes.sort_unstable();
        listing.common_prefixes.dedup();
        Ok(listing)
    }

    async fn collect_pages(
        &self,
        paginator: &dyn PaginatedListStore,
        path: &Path,
        mut options: PaginatedListOptions,
    ) -> Result<ListResult> {
        let prefix = (!path.is_root()).then(|| format!("{path}{DELIMITER}"));
        let mut listing = create_empty_listing();
        loop {
            let send =
                || apply_timeout(paginator.list_paginated(prefix.as_deref(), options.clone()));
            let page = self.policy.run(RequestClass::List, send).await?;
            listing.objects.extend(page.result.objects);
            listing.common_prefixes.extend(page.result.common_prefixes);
            // A page before the last may be empty, so only the token ends a listing.
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok(listing);
            }
        }
    }

    async fn list_local_directory(&self, path: &Path, is_delimited: bool) -> Result<ListResult> {
        let store = &self.client.store;
        if is_delimited {
            return store.list_with_delimiter(Some(path)).await.map_err(classify_error);
        }
        let objects = store.list(Some(path)).try_collect().await.map_err(classify_error)?;
        Ok(ListResult { objects, ..create_empty_listing() })
    }
}

fn create_empty_listing() -> ListResult {
    ListResult { common_prefixes: Vec::new(), objects: Vec::new(), extensions: Default::default() }
}
