//! The live files of a snapshot, in chunks that snapshots share.
//!
//! Files are sorted by partition and age, and the hash of a file's URL decides whether it starts a
//! chunk. So a commit rebuilds only the chunks that it changes, and every node has the same chunks and
//! file groups, whichever checkpoint it started from. Versions that were replayed separately share
//! their equal chunks too.

use std::hash::Hash;
use std::num::NonZeroU64;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_scan::{Constant, Deletes, WeakMap};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::file_groups::{assign_groups_in_order, weigh_file};
use crate::index_memory::{IndexCharge, IndexMemory};
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};

const MEAN_CHUNK_LENGTH: u64 = 256;

pub(super) struct DataFile {
    pub url: Arc<str>,
    pub url_hash: u64,
    pub size: u64,
    pub modified_at: i64,
    pub generation: u64,
    /// It includes deleted rows, and is an estimate unless `has_row_count`.
    pub row_count: u64,
    pub has_row_count: bool,
    pub partition: Box<[Constant]>,
    pub partition_hash: u64,
    /// Of the text from which its bounds and its row count were read.
    pub statistics_hash: u64,
    pub split_offsets: Box<[u64]>,
    /// The unique ID of the deletion vector, and its deletes.
    pub vector: Option<Box<(String, Deletes)>>,
}

impl DataFile {
    fn get_sort_key(&self) -> (u64, i64, &str) {
        (self.partition_hash, self.modified_at, &self.url)
    }

    fn starts_chunk(&self) -> bool {
        self.url_hash.is_multiple_of(MEAN_CHUNK_LENGTH)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let vector_bytes = self
            .vector
            .as_ref()
            .map_or(0, |it| size_of_val(&**it) + 2 * it.0.len() + self.url.len());
        // Twice the URL's length also covers the allocations and the text of the partition values.
        size_of::<Self>() + 2 * self.url.len() + size_of_val(&*self.partition) + vector_bytes
    }
}

/// A file whose bounds are `container` of `bounds`.
pub(super) struct IndexedFile {
    pub file: Arc<DataFile>,
    pub bounds: Arc<BoundsIndex>,
    pub container: usize,
}

/// Each vector has one element for each file.
pub(super) struct Chunk {
    pub files: Vec<Arc<DataFile>>,
    pub group_ids: Vec<Option<NonZeroU64>>,
    pub bounds: Arc<BoundsIndex>,
    pub row_count: u64,
    url_hashes: Vec<u64>,
    charge: IndexCharge,
}

impl Chunk {
    fn new(entries: &[IndexedFile], memory: &Arc<IndexMemory>) -> Self {
        let mut bounds = BoundsIndexBuilder::new(entries.len());
        for (container, entry) in entries.iter().enumerate() {
            for (dimension, column) in entry.bounds.list_columns() {
                bounds.restrict_bounds(container, dimension, column.get_bounds(entry.container));
            }
        }
        let (bounds, files) =
            (Arc::new(bounds.build()), Vec::from_iter(entries.iter().map(|it| it.file.clone())));
        let partitions = files.chunk_by(|left, right| left.partition_hash == right.partition_hash);
        let group_ids = partitions.flat_map(|files| {
            assign_groups_in_order(
                files.iter().map(|it| (it.url_hash, weigh_file(it.size, it.row_count))),
            )
        });
        let file_bytes = files.iter().map(|it| it.get_memory_bytes() + 3 * size_of::<u64>());
        Self {
            group_ids: group_ids.collect(),
            row_count: files.iter().map(|it| it.row_count).fold(0, u64::saturating_add),
            url_hashes: files.iter().map(|it| it.url_hash).collect(),
            charge: memory.create_charge(bounds.get_memory_bytes() + file_bytes.sum::<usize>()),
            bounds,
            files,
        }
    }
}

/// The chunks that any snapshot has, by a digest of their content.
pub(super) struct ChunkPool {
    chunks: WeakMap<u128, SharedChunk>,
    pub memory: Arc<IndexMemory>,
}

/// Its chunk exists once it is in a [`FileIndex`].
#[derive(Default)]
pub(super) struct SharedChunk(OnceLock<Chunk>);

impl Deref for SharedChunk {
    type Target = Chunk;

    fn deref(&self) -> &Chunk {
        self.0.get().expect("only the pool has a chunk that is not built")
    }
}

impl ChunkPool {
    pub(super) fn new(memory: Arc<IndexMemory>) -> Self {
        Self { chunks: WeakMap::new(true), memory }
    }

    /// Moves `entries` into further elements of `chunks`. `schema_digest` identifies their table and the
    /// schema by which they were decoded.
    fn build_chunks(
        &self,
        schema_digest: u128,
        entries: &mut Vec<IndexedFile>,
        chunks: &mut Vec<Arc<SharedChunk>>,
    ) {
        metrics::counter!("shoal_catalog_delta_indexed_files_total")
            .increment(entries.len() as u64);
        entries.sort_by(|left, right| left.file.get_sort_key().cmp(&right.file.get_sort_key()));
        chunks.extend(entries.chunk_by(|_, next| !next.file.starts_chunk()).map(|entries| {
            let mut hasher = Xxh3Default::new();
            schema_digest.hash(&mut hasher);
            for IndexedFile { file, .. } in entries {
                let vector = file.vector.as_ref().map(|it| &it.0);
                (
                    &file.url,
                    file.size,
                    file.modified_at,
                    &file.partition,
                    file.statistics_hash,
                    vector,
                )
                    .hash(&mut hasher);
            }
            let chunk = self.chunks.get_or_create(hasher.digest128());
            chunk.0.get_or_init(|| Chunk::new(entries, &self.memory));
            chunk
        }));
        entries.clear();
    }
}

/// Each element is the URL of a file and the unique ID of its deletion vector.
pub(super) type FileKeys = Vec<(String, Option<String>)>;

#[derive(Default)]
pub(super) struct FileIndex {
    pub chunks: Vec<Arc<SharedChunk>>,
}

impl FileIndex {
    pub(super) fn get_memory_bytes(&self) -> usize {
        self.chunks.iter().map(|it| it.charge.get_size_bytes()).sum()
    }

    /// Returns the size of the chunks that `other` lacks.
    pub(super) fn measure_difference(&self, other: &Self) -> usize {
        let shared = FxHashSet::from_iter(other.chunks.iter().map(Arc::as_ptr));
        let own = self.chunks.iter().filter(|it| !shared.contains(&Arc::as_ptr(it)));
        own.map(|it| it.charge.get_size_bytes()).sum::<usize>() + size_of_val(&self.chunks[..])
    }

    /// Returns the index without the files `removed`, and with `added`.
    pub(super) fn apply_changes(
        &self,
        (pool, schema_digest): (&ChunkPool, u128),
        mut added: Vec<IndexedFile>,
        removed: &FileKeys,
    ) -> Self {
        let hashes = FxHashSet::from_iter(removed.iter().map(|it| xxh3_64(it.0.as_bytes())));
        let keys =
            FxHashSet::from_iter(removed.iter().map(|(url, id)| (url.as_str(), id.as_deref())));
        let is_removed = |it: &DataFile| {
            hashes.contains(&it.url_hash)
                && keys.contains(&(&*it.url, it.vector.as_ref().map(|it| it.0.as_str())))
        };
        let mut additions = FxHashMap::<usize, Vec<IndexedFile>>::default();
        if !self.chunks.is_empty() {
            for entry in added.drain(..) {
                let index = self
                    .chunks
                    .partition_point(|it| it.files[0].get_sort_key() <= entry.file.get_sort_key());
                additions.entry(index.saturating_sub(1)).or_default().push(entry);
            }
        }
        let mut is_changed =
            Vec::from_iter((0..self.chunks.len()).map(|it| additions.contains_key(&it)));
        for (index, chunk) in self.chunks.iter().enumerate() {
            is_changed[index] |= chunk.url_hashes.iter().any(|it| hashes.contains(it));
            // Without its first file, a chunk continues the previous one.
            is_changed[index.saturating_sub(1)] |= is_changed[index] && is_removed(&chunk.files[0]);
        }
        let (mut chunks, mut pending) = (Vec::new(), added);
        for (index, chunk) in self.chunks.iter().enumerate() {
            if !is_changed[index] {
                pool.build_chunks(schema_digest, &mut pending, &mut chunks);
                chunks.push(chunk.clone());
                continue;
            }
            let kept = chunk.files.iter().enumerate().filter(|(_, file)| !is_removed(file));
            pending.extend(kept.map(|(container, file)| IndexedFile {
                file: file.clone(),
                bounds: chunk.bounds.clone(),
                container,
            }));
            pending.extend(additions.remove(&index).unwrap_or_default());
        }
        pool.build_chunks(schema_digest, &mut pending, &mut chunks);
        Self { chunks }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_file(&number: &u64) -> IndexedFile {
        let url = number.to_string();
        let file = DataFile {
            url_hash: xxh3_64(url.as_bytes()),
            url: url.into(),
            size: 1,
            modified_at: (number / 7) as i64,
            generation: 0,
            row_count: 10_000 * (number % 9),
            has_row_count: true,
            partition: Box::default(),
            partition_hash: number % 3,
            statistics_hash: 0,
            split_offsets: Box::default(),
            vector: None,
        };
        IndexedFile {
            file: file.into(),
            bounds: BoundsIndexBuilder::new(1).build().into(),
            container: 0,
        }
    }

    #[test]
    fn index_depends_only_on_its_files() {
        let describe = |index: &FileIndex| {
            Vec::from_iter(
                index.chunks.iter().map(|it| (it.url_hashes.clone(), it.group_ids.clone())),
            )
        };
        let (mut random, mut live, mut index) =
            (StdRng::seed_from_u64(1), BTreeSet::new(), FileIndex::default());
        let mut max_chunk_count = 0;
        let pool = ChunkPool::new(IndexMemory::new(u64::MAX));
        for _ in 0..300 {
            let mut numbers = BTreeSet::from_iter(
                (0..random.random_range(1..40)).map(|_| random.random_range(0..4000)),
            );
            // The first file of a chunk is the hard case.
            numbers.extend(
                index
                    .chunks
                    .get(random.random_range(0..16))
                    .map(|it| it.files[0].url.parse::<u64>().unwrap()),
            );
            let removed = numbers.intersection(&live).map(|it| (it.to_string(), None)).collect();
            index = index.apply_changes(
                (&pool, 0),
                numbers.difference(&live).map(create_file).collect(),
                &removed,
            );
            live = &live ^ &numbers;
            let expected = FileIndex::default().apply_changes(
                (&pool, 1),
                live.iter().map(create_file).collect(),
                &Vec::new(),
            );
            assert_eq!(describe(&index), describe(&expected));
            max_chunk_count = max_chunk_count.max(index.chunks.len());
        }
        assert!(max_chunk_count > 3);
    }
}
