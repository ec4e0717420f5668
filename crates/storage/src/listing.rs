//! Lists directories. Each page is timed, hedged and retried by itself, so the chance that a
//! listing succeeds does not fall with its length.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::{DELIMITER, Path};
use object_store::{ListResult, ObjectMeta};
use shoal_core::Result;

use crate::client::is_directory_bucket;
use crate::policy::RequestClass;
use crate::request::apply_timeout;
use crate::{Bucket, classify_error, numbered_files};

/// Selects objects by their keys, relative to a directory. The default selects all.
#[derive(Clone, Default)]
pub struct ListRange {
    /// The start of each key.
    pub prefix: String,
    /// An exclusive lower bound.
    pub start_after: Option<String>,
    /// An exclusive upper bound.
    pub end_before: Option<String>,
    /// Stores have no upper bound, so this limits the keys that are transferred in vain.
    pub first_page_size: Option<usize>,
    /// With `end_before`, the listing may end after the page that reaches this number of keys.
    pub key_limit: Option<usize>,
    /// Sees each page before it is kept. Its error ends the listing.
    pub check_page: Option<PageCheck>,
}

/// See [`ListRange::check_page`].
pub type PageCheck = Arc<dyn Fn(&[ObjectMeta]) -> Result<()> + Send + Sync>;

/// The number of a local disk's files that count as a page.
const LOCAL_PAGE_LENGTH: usize = 1000;

/// Which entries of a directory a listing returns.
#[derive(Clone)]
pub(crate) enum ListScope {
    /// The objects and subdirectories directly in it.
    Children,
    /// The objects at any depth in a range.
    Descendants(ListRange),
    /// See [`numbered_files`].
    NumberedFiles,
}

impl Bucket {
    /// Returns the entries in key order.
    pub(crate) async fn list_directory(&self, path: &Path, scope: ListScope) -> Result<ListResult> {
        let directory = if path.is_root() { String::new() } else { format!("{path}{DELIMITER}") };
        let (is_delimited, range) = match scope {
            ListScope::NumberedFiles if self.client.paginator.is_some() => {
                return Ok(create_empty_listing());
            }
            ListScope::NumberedFiles => {
                let list = || numbered_files::list_files(path);
                let objects = self.policy.run(RequestClass::List, list).await?;
                return Ok(ListResult { objects, ..create_empty_listing() });
            }
            ListScope::Children => (true, ListRange::default()),
            ListScope::Descendants(range) => (false, range),
        };
        let prefix = format!("{directory}{}", range.prefix);
        let [offset, end] =
            [range.start_after, range.end_before].map(|it| Some(format!("{directory}{}", it?)));
        let check_page = |objects: &[ObjectMeta]| {
            range.check_page.as_ref().map_or(Ok(()), |check| check(objects))
        };
        let mut listing = match &self.client.paginator {
            Some(paginator) => {
                // A directory bucket does not sort, and accepts only a directory as the prefix.
                let (prefix, offset, end) = match is_directory_bucket(&self.authority) {
                    true => (&directory, None, None),
                    false => (&prefix, offset.clone(), end.as_deref()),
                };
                let options = PaginatedListOptions {
                    offset,
                    delimiter: is_delimited.then_some(DELIMITER.into()),
                    max_keys: end.and(range.first_page_size),
                    ..PaginatedListOptions::default()
                };
                let key_limit = end.and(range.key_limit).unwrap_or(usize::MAX);
                self.collect_pages(paginator.as_ref(), prefix, end, key_limit, options, &check_page)
                    .await?
            }
            None => {
                let list = || self.list_local_directory(path, is_delimited, &check_page);
                self.policy.run_in_scope(path.as_ref(), RequestClass::List, list).await?
            }
        };
        listing.objects.retain(|object| {
            let key = object.location.as_ref();
            (prefix == directory || key.starts_with(&prefix))
                && Some(key) > offset.as_deref()
                && is_before(object, end.as_deref())
        });
        listing.objects.sort_unstable_by(|left, right| left.location.cmp(&right.location));
        listing.common_prefixes.sort_unstable();
        listing.common_prefixes.dedup();
        Ok(listing)
    }

    async fn collect_pages(
        &self,
        paginator: &dyn PaginatedListStore,
        prefix: &str,
        end: Option<&str>,
        key_limit: usize,
        mut options: PaginatedListOptions,
        check_page: &(impl Fn(&[ObjectMeta]) -> Result<()> + Sync),
    ) -> Result<ListResult> {
        let (directory, _) = prefix.rsplit_once(DELIMITER).unwrap_or_default();
        let prefix = Some(prefix).filter(|prefix| !prefix.is_empty());
        let mut listing = create_empty_listing();
        loop {
            let send = || apply_timeout(paginator.list_paginated(prefix, options.clone()));
            let page = self.policy.run_in_scope(directory, RequestClass::List, send).await?;
            check_page(&page.result.objects)?;
            listing.objects.extend(page.result.objects);
            listing.common_prefixes.extend(page.result.common_prefixes);
            // A page before the last may be empty, so only the token ends a listing.
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            options.max_keys = None;
            let is_past_end = listing.objects.last().is_some_and(|it| !is_before(it, end));
            if options.page_token.is_none() || is_past_end || listing.objects.len() >= key_limit {
                return Ok(listing);
            }
        }
    }

    async fn list_local_directory(
        &self,
        path: &Path,
        is_delimited: bool,
        check_page: &(impl Fn(&[ObjectMeta]) -> Result<()> + Sync),
    ) -> Result<ListResult> {
        let store = &self.client.store;
        if is_delimited {
            return store.list_with_delimiter(Some(path)).await.map_err(classify_error);
        }
        let (mut pages, mut objects) =
            (store.list(Some(path)).try_chunks(LOCAL_PAGE_LENGTH), Vec::new());
        while let Some(page) = pages.try_next().await.map_err(|error| classify_error(error.1))? {
            check_page(&page)?;
            objects.extend(page);
        }
        Ok(ListResult { objects, ..create_empty_listing() })
    }
}

fn is_before(object: &ObjectMeta, end: Option<&str>) -> bool {
    end.is_none_or(|end| object.location.as_ref() < end)
}

fn create_empty_listing() -> ListResult {
    ListResult { common_prefixes: Vec::new(), objects: Vec::new(), extensions: Default::default() }
}
