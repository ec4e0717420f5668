//! Lists a `metadata` directory on an object store, in one round trip however long its history is.
//!
//! Keys sort as text, so `v1000` lies between `v100` and `v101`, and only a complete listing finds
//! every later version. A small directory takes one request. In a large one, the keys of the previous
//! listing divide the next into pages that are requested concurrently.
//!
//! Another catalog's files only show that a commit has not been published, and most manifests sort
//! among them. So if they exceed a page, a lookup lists from their highest known version to the end
//! of the next thousand, and the rest is listed in the background.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream, try_join};
use object_store::ObjectMeta;
use parking_lot::Mutex;
use shoal_core::Result;
use shoal_storage::{ListRange, Storage};

use super::file_names::parse_foreign_version;

/// The most keys in one page of a listing.
const PAGE_SIZE: usize = 1000;
/// The known keys in one range. The rest of its page is left for new ones.
const RANGE_KEY_COUNT: usize = 900;
/// A directory of up to this many keys is listed whole. A listing's latency grows with its keys.
const SMALL_DIRECTORY_KEY_COUNT: usize = 500;
/// The first lookup lists this many keys of [`Naming::Foreign`] page by page, and the others by prefix.
const FOREIGN_KEY_LIMIT: usize = 2 * PAGE_SIZE - KEY_LIMIT_MARGIN;
/// A listing that stopped at its key limit may return this many fewer, since markers are omitted.
const KEY_LIMIT_MARGIN: usize = 10;

const MAX_CONCURRENT_LISTINGS: usize = 32;

/// The number of versions that share all digits but the last three, and so a prefix.
const BLOCK_SIZE: u64 = 1000;
/// No writer commits [`BLOCK_SIZE`] versions in this time.
const MAX_UNOBSERVED_TIME: Duration = Duration::from_secs(60);
/// The background listing is repeated after this time for each of its pages.
const REFRESH_INTERVAL_PER_PAGE: Duration = Duration::from_secs(10);

/// Objects with their keys relative to the directory.
type NamedObjects = Vec<(String, ObjectMeta)>;

/// A way to name metadata files.
#[derive(Clone, Copy)]
enum Naming {
    /// `v<version>.metadata.json`
    Hadoop,
    /// `<version>-<uuid>.metadata.json`, with at least five digits.
    Foreign,
}

impl Naming {
    fn create_complete_range(self) -> ListRange {
        match self {
            Self::Hadoop => ListRange { prefix: "v".into(), ..ListRange::default() },
            // The character that follows the digits.
            Self::Foreign => ListRange { end_before: Some(":".into()), ..ListRange::default() },
        }
    }
}

/// How the keys of one [`Naming`] were distributed in their last complete listing.
#[derive(Clone)]
struct KeyIndex {
    /// The last key of each range of [`RANGE_KEY_COUNT`] keys.
    boundaries: Vec<String>,
    /// The number of keys after the last boundary.
    remaining_key_count: usize,
}

impl KeyIndex {
    fn new(objects: &NamedObjects) -> Self {
        let last_objects = objects.iter().skip(RANGE_KEY_COUNT - 1).step_by(RANGE_KEY_COUNT);
        let boundaries = last_objects.map(|(name, _)| name.clone()).collect();
        Self { boundaries, remaining_key_count: objects.len() % RANGE_KEY_COUNT }
    }

    /// Returns ranges that together have each key of `complete_range` once.
    fn divide_range(&self, complete_range: ListRange) -> Vec<ListRange> {
        let (mut ranges, mut remainder) = (Vec::new(), complete_range);
        for boundary in &self.boundaries {
            ranges
                .push(ListRange { end_before: Some(format!("{boundary}\0")), ..remainder.clone() });
            remainder.start_after = Some(boundary.clone());
        }
        remainder.first_page_size = Some(self.remaining_key_count + PAGE_SIZE - RANGE_KEY_COUNT);
        ranges.push(remainder);
        ranges
    }
}

#[derive(Default)]
struct State {
    is_large: bool,
    /// By [`Naming`].
    key_indexes: [Option<KeyIndex>; 2],
    /// The highest version of [`Naming::Foreign`] in the last lookup, and the time of that.
    foreign_version: Option<(Option<u64>, Instant)>,
    /// The start of the last complete listing of [`Naming::Foreign`].
    refreshed_at: Option<Instant>,
    /// The highest version that a background listing has found since the last lookup.
    refreshed_version: Option<u64>,
}

pub(super) struct MetadataLister {
    storage: Storage,
    url: String,
    state: Mutex<State>,
}

impl MetadataLister {
    pub(super) fn new(storage: Storage, url: String) -> Self {
        Self { storage, url, state: Mutex::default() }
    }

    /// Returns objects that include the highest versions of both [`Naming`]s.
    pub(super) async fn list_latest_objects(self: &Arc<Self>) -> Result<NamedObjects> {
        if !self.storage.can_list_ranges(&self.url) {
            return self.list_objects(ListRange::default()).await;
        }
        if !self.state.lock().is_large {
            let range = ListRange { end_before: Some(char::MAX.into()), ..ListRange::default() };
            if let Some(objects) = self.list_at_most(range, SMALL_DIRECTORY_KEY_COUNT).await? {
                return Ok(objects);
            }
            self.state.lock().is_large = true;
        }
        let (mut objects, foreign_objects) =
            try_join!(self.list_all_objects(Naming::Hadoop), self.list_foreign_objects())?;
        self.state.lock().foreign_version =
            Some((find_foreign_version(&foreign_objects), Instant::now()));
        objects.extend(foreign_objects);
        Ok(objects)
    }

    async fn list_all_objects(&self, naming: Naming) -> Result<NamedObjects> {
        let ranges = match &self.state.lock().key_indexes[naming as usize] {
            Some(key_index) => key_index.divide_range(naming.create_complete_range()),
            None => vec![naming.create_complete_range()],
        };
        let objects = self.list_ranges(ranges).await?;
        self.state.lock().key_indexes[naming as usize] = Some(KeyIndex::new(&objects));
        Ok(objects)
    }

    async fn list_foreign_objects(self: &Arc<Self>) -> Result<NamedObjects> {
        let (page_count, recent_version) = {
            let state = self.state.lock();
            let key_index = state.key_indexes[Naming::Foreign as usize].as_ref();
            let recent_version =
                state.foreign_version.filter(|(_, time)| time.elapsed() < MAX_UNOBSERVED_TIME);
            (key_index.map(|it| it.boundaries.len() + 1), recent_version)
        };
        if page_count != Some(1)
            && let Some((known_version, _)) = recent_version
            && let Some(objects) = self.list_from_version(known_version).await?
        {
            self.refresh_foreign_version(
                page_count.unwrap_or(FOREIGN_KEY_LIMIT.div_ceil(PAGE_SIZE)),
            );
            return Ok(objects);
        }
        if page_count.is_some() {
            return self.list_all_objects(Naming::Foreign).await;
        }
        let range = Naming::Foreign.create_complete_range();
        if let Some(objects) = self.list_at_most(range, FOREIGN_KEY_LIMIT).await? {
            let mut state = self.state.lock();
            state.key_indexes[Naming::Foreign as usize] = Some(KeyIndex::new(&objects));
            state.refreshed_at = Some(Instant::now());
            return Ok(objects);
        }
        // Each prefix of two digits has a 256th of the manifests.
        let create_range =
            |number| ListRange { prefix: format!("{number:02}"), ..ListRange::default() };
        self.list_ranges((0..100).map(create_range).collect()).await
    }

    /// Starts the background listing if it is due.
    fn refresh_foreign_version(self: &Arc<Self>, page_count: usize) {
        let (mut state, lister) = (self.state.lock(), self.clone());
        let interval = REFRESH_INTERVAL_PER_PAGE * page_count as u32;
        if state.refreshed_at.is_some_and(|time| time.elapsed() < interval) {
            return;
        }
        state.refreshed_at = Some(Instant::now());
        tokio::spawn(async move {
            match lister.list_all_objects(Naming::Foreign).await {
                Ok(objects) => {
                    lister.state.lock().refreshed_version = find_foreign_version(&objects)
                }
                Err(error) => tracing::debug!(%error, "background listing failed"),
            }
        });
    }

    /// Lists `known_version` of [`Naming::Foreign`] and its successors. Returns `None` if all are missing.
    async fn list_from_version(&self, known_version: Option<u64>) -> Result<Option<NamedObjects>> {
        let create_block_range = |version: u64| ListRange {
            prefix: format!("{:02}", version / BLOCK_SIZE),
            start_after: Some(format!("{version:05}")),
            ..ListRange::default()
        };
        let mut known_version = known_version.max(self.state.lock().refreshed_version.take());
        loop {
            let start = known_version.unwrap_or(0);
            let next_start = (start / BLOCK_SIZE + 1) * BLOCK_SIZE;
            let objects =
                self.list_ranges([start, next_start].map(create_block_range).into()).await?;
            let highest_version = find_foreign_version(&objects);
            if highest_version <= Some(next_start - 1).max(known_version) {
                return Ok((highest_version >= known_version).then_some(objects));
            }
            known_version = highest_version;
        }
    }

    /// Returns `None` if `range`, which must have an end, has over `key_count` keys.
    async fn list_at_most(
        &self,
        range: ListRange,
        key_count: usize,
    ) -> Result<Option<NamedObjects>> {
        let key_limit = key_count + KEY_LIMIT_MARGIN;
        let first_page_size = Some(key_limit.min(PAGE_SIZE));
        let objects = self
            .list_objects(ListRange { key_limit: Some(key_limit), first_page_size, ..range })
            .await?;
        Ok((objects.len() <= key_count).then_some(objects))
    }

    async fn list_ranges(&self, ranges: Vec<ListRange>) -> Result<NamedObjects> {
        let listings = stream::iter(ranges).map(|range| self.list_objects(range));
        listings.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await
    }

    pub(super) async fn list_objects(&self, range: ListRange) -> Result<NamedObjects> {
        metrics::counter!("shoal_catalog_listings_total").increment(1);
        let (_, directory) = self.storage.resolve(&self.url)?;
        let add_name = |object: ObjectMeta| {
            let name =
                object.location.as_ref().strip_prefix(directory.as_ref())?.strip_prefix('/')?;
            Some((name.to_owned(), object))
        };
        let objects = self.storage.list_range(&self.url, range).await?;
        Ok(objects.into_iter().filter_map(add_name).collect())
    }
}

fn find_foreign_version(objects: &NamedObjects) -> Option<u64> {
    objects.iter().filter_map(|(name, _)| parse_foreign_version(name)).max()
}
