//! Lists a `metadata` directory on an object store, in one round trip however long its history is.
//!
//! Keys sort as text, so `v1000` lies between `v100` and `v101`, and only a complete listing finds
//! every later version. A small directory takes one request. In a large one, the keys of the previous
//! listing divide the next into pages that are requested concurrently.
//!
//! Another catalog's files only show that a commit has not been published, and most manifests sort
//! among them. A lookup skips the keys that sort before every version above their highest known one.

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

/// How the keys of one [`Naming`] were distributed in their last listing.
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
        let start = remainder.start_after.clone();
        for boundary in self.boundaries.iter().filter(|it| Some(*it) > start.as_ref()) {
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
    /// The highest version of [`Naming::Foreign`] in the last lookup.
    foreign_version: Option<u64>,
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
    pub(super) async fn list_latest_objects(&self) -> Result<NamedObjects> {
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
            try_join!(self.list_pages(Naming::Hadoop, None), self.list_foreign_objects())?;
        self.state.lock().foreign_version = find_foreign_version(&foreign_objects);
        objects.extend(foreign_objects);
        Ok(objects)
    }

    /// Lists all keys of `naming` that sort after `start_after`.
    async fn list_pages(
        &self,
        naming: Naming,
        start_after: Option<String>,
    ) -> Result<NamedObjects> {
        let range = ListRange { start_after, ..naming.create_complete_range() };
        let ranges = match &self.state.lock().key_indexes[naming as usize] {
            Some(key_index) => key_index.divide_range(range),
            None => vec![range],
        };
        let objects = self.list_ranges(ranges).await?;
        self.state.lock().key_indexes[naming as usize] = Some(KeyIndex::new(&objects));
        Ok(objects)
    }

    async fn list_foreign_objects(&self) -> Result<NamedObjects> {
        let (has_index, known_version) = {
            let state = self.state.lock();
            (state.key_indexes[Naming::Foreign as usize].is_some(), state.foreign_version)
        };
        if has_index {
            // Only the versions below 10,000 start with a zero. The others differ in their lengths.
            let start_after = known_version.map(|it| format!("{it:05}").min("1".to_owned()));
            let objects = self.list_pages(Naming::Foreign, start_after).await?;
            return match find_foreign_version(&objects) < known_version {
                true => self.list_pages(Naming::Foreign, None).await,
                false => Ok(objects),
            };
        }
        let range = Naming::Foreign.create_complete_range();
        let objects = match self.list_at_most(range, FOREIGN_KEY_LIMIT).await? {
            Some(objects) => objects,
            None => {
                // Each prefix of two digits has a 256th of the manifests.
                let create_range =
                    |number| ListRange { prefix: format!("{number:02}"), ..ListRange::default() };
                self.list_ranges((0..100).map(create_range).collect()).await?
            }
        };
        self.state.lock().key_indexes[Naming::Foreign as usize] = Some(KeyIndex::new(&objects));
        Ok(objects)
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
