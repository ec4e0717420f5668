//! Finds the build rows that match each segment of one attempt.

use std::iter::zip;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::lock::Mutex as AsyncMutex;
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_scan::{RowOrigin, ScanContext, Segment, TableScanExec};
use shoal_vector::{Code, Codes, Selection, Vector, with_codes};

use super::columns::JoinedSplit;
use super::keys::KeyColumn;
use super::matching::{JoinIndex, ProbeRows, create_indexes};
use super::storage::{load_value, save_value};
use super::{IndexedJoin, compute_cache_key};
use crate::join::narrow_codes;
use crate::program::{Build, Join};

/// The probe splits whose indexes are created in one pass over the build keys have this many rows.
const PROBE_CHUNK_ROW_COUNT: u64 = 1 << 20;
/// Build splits are read concurrently until they have this many rows, or are this many.
const CONCURRENT_BUILD_ROW_COUNT: u64 = 1 << 20;
const MAX_CONCURRENT_BUILD_COUNT: usize = 128;
/// A larger directory forgets the build splits that the current query does not read.
const MAX_DIRECTORY_LENGTH: usize = 4096;
/// If fewer than one in this many probe rows are selected, only their matches are filtered.
const MIN_ROWS_PER_COPIED_ROW: usize = 32;
/// The smaller parts of a segment, which upserts and late rows add, are processed as one.
const MIN_PART_ROW_COUNT: usize = 1024;

/// Build rows that match rows of one probe segment.
pub(crate) struct JoinedRows {
    /// It selects those that are not deleted and pass the build side's filter.
    pub(crate) segment: Segment,
    /// The row of the probe segment that each matches. If `None`, it has the same index.
    pub(crate) probe_rows: Option<Codes>,
}

/// What a node knows about the indexes of one probe split, for one pair of keys.
#[derive(Default)]
struct Directory {
    /// Whether a build split has a match, by the hash of its rows. Most have none.
    has_matches: Mutex<FxHashMap<u128, bool>>,
    /// Held while indexes are created, so that concurrent queries create each once.
    creation_lock: Arc<AsyncMutex<()>>,
}

/// Indexes with their cache keys, by the index of their build split.
type IndexList = Vec<(usize, (u128, Arc<JoinIndex>))>;

/// Reads the indexes of all joins of a program.
pub(crate) struct IndexReader<'a> {
    pub(crate) context: &'a Arc<ScanContext>,
    /// It is empty if no join is indexed.
    joins: Vec<Option<JoinReader<'a>>>,
}

struct JoinReader<'a> {
    join: &'a IndexedJoin,
    context: &'a Arc<ScanContext>,
    probe: &'a TableScanExec,
    /// A hash of the two key columns.
    keys_hash: u128,
    reservation: MemoryReservation,
    /// The probe split of the last segment.
    current: Option<(usize, Vec<JoinedSplit>)>,
    /// The indexes of later probe splits that were created with those of an earlier one.
    created: FxHashMap<usize, IndexList>,
    /// The later probe splits whose columns were gathered with those of an earlier one.
    gathered: FxHashMap<usize, Vec<JoinedSplit>>,
}

impl<'a> IndexReader<'a> {
    pub(crate) fn new(
        joins: &'a [Join],
        context: &'a Arc<ScanContext>,
        probe: &'a TableScanExec,
        reservation: MemoryReservation,
    ) -> Self {
        let create_reader = |join: &'a Join| {
            let Build::Indexed(join) = &join.build else { return None };
            let keys = (
                probe.hash_column(join.probe_key_index),
                join.scan.hash_column(join.build_key_index),
            );
            let (keys_hash, reservation) = (compute_cache_key(keys), reservation.new_empty());
            let (current, created, gathered) = Default::default();
            Some(JoinReader {
                join,
                context,
                probe,
                keys_hash,
                reservation,
                current,
                created,
                gathered,
            })
        };
        let mut joins = joins.iter().map(create_reader).collect_vec();
        while joins.pop_if(|reader| reader.is_none()).is_some() {}
        Self { context, joins }
    }

    /// Returns the matches of the selected rows of `segment`, and perhaps of others, for each join.
    pub(crate) async fn load_joined_rows(
        &mut self,
        segment: &Segment,
    ) -> Result<Vec<Vec<JoinedRows>>> {
        let mut joined_rows = Vec::new();
        for reader in &mut self.joins {
            joined_rows.push(match reader {
                Some(reader) => reader.load_joined_rows(segment).await?,
                None => Vec::new(),
            });
        }
        Ok(joined_rows)
    }
}

impl JoinReader<'_> {
    async fn load_joined_rows(&mut self, probe: &Segment) -> Result<Vec<JoinedRows>> {
        let (mut joined_rows, mut copied) = (Vec::new(), CopiedRows::default());
        let mut first_row = 0;
        for origin in probe.list_origins() {
            if self.current.as_ref().is_none_or(|(index, _)| *index != origin.split_index) {
                let splits = Box::pin(self.load_split(origin.split_index)).await?;
                self.current = Some((origin.split_index, splits));
            }
            let selected = list_sparse_rows(&probe.selection, &origin, &mut first_row);
            for split in self.current.iter().flat_map(|(_, splits)| splits) {
                let parts = &split.index.parts;
                let Ok(index) =
                    parts.binary_search_by_key(&origin.first_position, |it| it.first_position)
                else {
                    continue;
                };
                let part = &parts[index];
                match (&selected, &part.probe_rows) {
                    (Some(selected), rows) => {
                        copied.add_pairs(split, index, find_pairs(rows, selected))?
                    }
                    (None, ProbeRows::Listed(rows)) if rows.get_count() < MIN_PART_ROW_COUNT => {
                        copied.add_pairs(split, index, zip(narrow_codes(rows), 0..).collect())?
                    }
                    (None, _) => joined_rows.push(read_part(split, index)),
                }
            }
        }
        joined_rows.extend(copied.finish()?);
        for rows in &mut joined_rows {
            self.join.filter.apply(self.context, &mut rows.segment)?;
        }
        joined_rows.retain(|rows| !rows.segment.selection.is_empty());
        if let Some(grouping) = self.join.grouping.as_ref().filter(|_| !joined_rows.is_empty()) {
            let keys = (probe, self.join.probe_key_index);
            joined_rows = vec![grouping.aggregate_rows(self.context, keys, &joined_rows)?];
        }
        Ok(joined_rows)
    }

    /// If a column is missing, it also gathers those of the next probe splits that have their indexes.
    async fn load_split(&mut self, probe_index: usize) -> Result<Vec<JoinedSplit>> {
        if let Some(splits) = self.gathered.remove(&probe_index) {
            return Ok(splits);
        }
        let indexes = match self.created.remove(&probe_index) {
            Some(indexes) => indexes,
            None => self.load_indexes(probe_index).await?,
        };
        let Self { join, context, probe, .. } = *self;
        let look_up_columns = |indexes: IndexList| {
            let look_up =
                |(build, index)| JoinedSplit::look_up_columns(join, context, build, index);
            indexes.into_iter().map(look_up).collect_vec()
        };
        let mut splits = look_up_columns(indexes);
        if splits.iter().all(|split| split.list_missing_columns(join).is_empty()) {
            for split in &mut splits {
                split.load_remainder(join, context, &self.reservation).await?;
            }
            return Ok(splits);
        }
        let mut chunk = FxHashMap::from_iter([(probe_index, splits)]);
        let mut row_count = probe.get_splits()[probe_index].row_count;
        for (index, split) in probe.get_splits().iter().enumerate().skip(probe_index + 1) {
            row_count = row_count.saturating_add(split.row_count);
            if row_count > PROBE_CHUNK_ROW_COUNT {
                break;
            }
            let indexes = self.created.remove(&index).or_else(|| {
                let lookup = self.look_up_indexes(index);
                lookup.missing.is_empty().then_some(lookup.found)
            });
            chunk.extend(indexes.map(|indexes| (index, look_up_columns(indexes))));
        }
        self.load_concurrently(chunk.values_mut().flatten().collect()).await?;
        self.gathered = chunk;
        Ok(self.gathered.remove(&probe_index).expect("the chunk starts at probe_index"))
    }

    /// Completes `splits` so that the requests for different build splits overlap. The indexes of one
    /// build split follow each other, because the first leaves its columns in the cache.
    async fn load_concurrently(&self, splits: Vec<&mut JoinedSplit>) -> Result<()> {
        let Self { join, context, ref reservation, .. } = *self;
        let mut by_build = splits.into_iter().into_group_map_by(|split| split.build_index);
        let build = KeyColumn { context, scan: &join.scan, column_index: join.build_key_index };
        let build_indices = by_build.keys().copied();
        let build_indices =
            build_indices.sorted_by_key(|&it| (build.count_rows(&[it]), it)).collect_vec();
        for indices in build.group_splits(&build_indices, CONCURRENT_BUILD_ROW_COUNT) {
            let mut loads = Vec::new();
            for index in indices {
                let splits = by_build.remove(index).expect("each index is a key of by_build");
                loads.push(async move {
                    for split in splits {
                        split.load_remainder(join, context, reservation).await?;
                    }
                    Result::<()>::Ok(())
                });
            }
            let loads = stream::iter(loads).buffer_unordered(MAX_CONCURRENT_BUILD_COUNT);
            loads.try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Returns the indexes of a probe split. It creates those that are missing, and with them those
    /// of the next splits that lack the same.
    async fn load_indexes(&mut self, probe_index: usize) -> Result<IndexList> {
        let mut first = self.look_up_indexes(probe_index);
        if first.missing.is_empty() {
            return Ok(first.found);
        }
        let mut guards = vec![first.directory.creation_lock.clone().lock_owned().await];
        first = self.look_up_indexes(probe_index);
        self.restore_indexes(&mut first).await;
        if first.missing.is_empty() {
            return Ok(first.found);
        }
        let splits = self.probe.get_splits();
        let (mut row_count, mut lookups) = (splits[probe_index].row_count, vec![first]);
        for (index, split) in splits.iter().enumerate().skip(probe_index + 1) {
            if row_count.saturating_add(split.row_count) > PROBE_CHUNK_ROW_COUNT {
                break;
            }
            let lookup = self.look_up_indexes(index);
            if lookup.missing == lookups[0].missing
                && let Some(guard) = lookup.directory.creation_lock.try_lock_owned()
            {
                row_count += split.row_count;
                guards.push(guard);
                lookups.push(lookup);
            }
        }
        let (probe_indices, missing) =
            (lookups.iter().map(|it| it.probe_index).collect_vec(), lookups[0].missing.clone());
        let Self { join, context, probe, .. } = *self;
        let reservation = self.reservation.new_empty();
        let columns = [(probe, join.probe_key_index), (&join.scan, join.build_key_index)]
            .map(|(scan, column_index)| KeyColumn { context, scan, column_index });
        let mut created = create_indexes(columns, [&probe_indices, &missing], reservation).await?;
        let build_keys = join.hash_build_splits(context);
        for Lookup { probe_index, key, directory, mut found, .. } in lookups {
            let mut has_matches = directory.has_matches.lock();
            if has_matches.len() > MAX_DIRECTORY_LENGTH {
                *has_matches =
                    build_keys.iter().filter_map(|it| has_matches.remove_entry(it)).collect();
            }
            for &build_index in &missing {
                let index = created.remove(&[probe_index, build_index]).map(Arc::new);
                has_matches.insert(build_keys[build_index], index.is_some());
                if let Some(index) = index {
                    let index_key = compute_cache_key((key, build_keys[build_index]));
                    save_value(context, index_key, &*index, index.get_memory_bytes());
                    context.insert_join_tables(index_key, index.clone(), index.get_memory_bytes());
                    found.push((build_index, (index_key, index)));
                }
            }
            let memory_bytes = has_matches.capacity() * size_of::<(u128, bool)>();
            drop(has_matches);
            context.insert_join_tables(key, directory, memory_bytes);
            self.created.insert(probe_index, found);
        }
        Ok(self.created.remove(&probe_index).expect("the first lookup is for probe_index"))
    }

    /// Moves the missing indexes that are on disk to those that are found.
    async fn restore_indexes(&self, lookup: &mut Lookup) {
        let build_keys = self.join.hash_build_splits(self.context);
        for build_index in std::mem::take(&mut lookup.missing) {
            let key = compute_cache_key((lookup.key, build_keys[build_index]));
            match load_value::<JoinIndex>(self.context, key).await.map(Arc::new) {
                Some(index) => {
                    self.context.insert_join_tables(key, index.clone(), index.get_memory_bytes());
                    lookup.found.push((build_index, (key, index)));
                }
                None => lookup.missing.push(build_index),
            }
        }
    }

    fn look_up_indexes(&self, probe_index: usize) -> Lookup {
        let Self { join, context, probe, keys_hash, .. } = *self;
        let rows_key = TableScanExec::hash_stored_rows(context, &probe.get_splits()[probe_index]);
        let key = compute_cache_key(("directory", keys_hash, rows_key));
        let directory = context.get_join_tables(key).unwrap_or_else(|| {
            let directory = Arc::<Directory>::default();
            context.insert_join_tables(key, directory.clone(), size_of::<Directory>());
            directory
        });
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        let has_matches = directory.has_matches.lock();
        for (build_index, build_key) in join.hash_build_splits(context).iter().enumerate() {
            if has_matches.get(build_key) != Some(&false) {
                let index_key = compute_cache_key((key, build_key));
                match context.get_join_tables(index_key) {
                    Some(index) => found.push((build_index, (index_key, index))),
                    None => missing.push(build_index),
                }
            }
        }
        drop(has_matches);
        Lookup { probe_index, key, directory, found, missing }
    }
}

/// The cached indexes of one probe split.
struct Lookup {
    probe_index: usize,
    /// The cache key of `directory`.
    key: u128,
    directory: Arc<Directory>,
    found: IndexList,
    /// The build splits that may have matches, and no index.
    missing: Vec<usize>,
}

/// If few rows of the stored segment at `origin` are selected, returns each one's index there and in
/// `selection`, where they start at `first_row`. It advances `first_row` to the next origin.
fn list_sparse_rows(
    selection: &Selection,
    origin: &RowOrigin,
    first_row: &mut u32,
) -> Option<Vec<(u32, u32)>> {
    let Some(indices) = &origin.indices else {
        let is_sparse =
            selection.get_selected_count() * MIN_ROWS_PER_COPIED_ROW < selection.get_row_count();
        let list_rows =
            || narrow_codes(&selection.list_indices()).into_iter().map(|row| (row, row));
        return is_sparse.then(|| list_rows().collect());
    };
    let (rows, mask) = (zip(narrow_codes(indices), *first_row..), selection.get_mask());
    *first_row += indices.get_count() as u32;
    Some(rows.filter(|&(_, row)| mask[row as usize]).collect())
}

/// Returns the probe row and the index in its part of each match of the rows of [`list_sparse_rows`].
fn find_pairs(probe_rows: &ProbeRows, selected: &[(u32, u32)]) -> Vec<(u32, u32)> {
    let mut pairs = Vec::new();
    match probe_rows {
        ProbeRows::Aligned(matched) => {
            let mask = (!matched.is_full()).then(|| matched.get_mask());
            let rows =
                selected.iter().filter(|it| mask.as_ref().is_none_or(|mask| mask[it.0 as usize]));
            pairs.extend(rows.map(|&(stored_row, row)| (row, stored_row)));
        }
        ProbeRows::Listed(listed) => with_codes!(listed, |listed| {
            for &(stored_row, row) in selected {
                let start = listed.partition_point(|it| it.widen() < stored_row.into());
                let matches =
                    listed[start..].iter().take_while(|it| it.widen() == u64::from(stored_row));
                pairs.extend(zip(matches, start as u32..).map(|(_, index)| (row, index)));
            }
        }),
    }
    pairs
}

/// Returns a whole part, without copying its columns.
fn read_part(split: &JoinedSplit, part_index: usize) -> JoinedRows {
    let (mut selection, probe_rows) = match &split.index.parts[part_index].probe_rows {
        ProbeRows::Aligned(matched) => (matched.clone(), None),
        ProbeRows::Listed(rows) => (Selection::new(rows.get_count()), Some(rows.clone())),
    };
    if let deleted_rows @ [_, ..] = split.get_deleted_rows(part_index) {
        let mut is_live = vec![true; selection.get_row_count()];
        deleted_rows.iter().for_each(|&row| is_live[row as usize] = false);
        selection.retain_values(&is_live, |is_live| is_live);
    }
    let cache_key = compute_cache_key(("part", split.cache_key, part_index));
    let segment = Segment::from_columns(split.list_columns(part_index), selection, Some(cache_key));
    JoinedRows { segment, probe_rows }
}

/// Live build rows from several parts.
#[derive(Default)]
struct CopiedRows {
    probe_rows: Vec<u32>,
    /// The pieces of each column.
    columns: Vec<Vec<Vector>>,
}

impl CopiedRows {
    /// Each of `pairs` is a probe row and the index of a build row in the part.
    fn add_pairs(
        &mut self,
        split: &JoinedSplit,
        part_index: usize,
        mut pairs: Vec<(u32, u32)>,
    ) -> Result<()> {
        let deleted_rows = split.get_deleted_rows(part_index);
        pairs.retain(|(_, index)| deleted_rows.binary_search(index).is_err());
        if pairs.is_empty() {
            return Ok(());
        }
        let (probe_rows, indices): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        let (columns, indices) = (split.list_columns(part_index), indices.into());
        self.probe_rows.extend(probe_rows);
        self.columns.resize(columns.len(), Vec::new());
        for (pieces, column) in zip(&mut self.columns, columns) {
            pieces.push(column.take_rows(&indices)?);
        }
        Ok(())
    }

    fn finish(self) -> Result<Option<JoinedRows>> {
        if self.probe_rows.is_empty() {
            return Ok(None);
        }
        let concatenate = |mut pieces: Vec<_>| match pieces.len() {
            1 => Ok(pieces.remove(0)),
            _ => Vector::concat(&pieces),
        };
        let columns = self.columns.into_iter().map(concatenate).try_collect()?;
        let segment = Segment::from_columns(columns, Selection::new(self.probe_rows.len()), None);
        Ok(Some(JoinedRows { segment, probe_rows: Some(self.probe_rows.into()) }))
    }
}
