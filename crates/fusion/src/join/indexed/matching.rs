//! Creates the join indexes between some probe splits and some build splits.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use itertools::Itertools;
use shoal_scan::{RowOrigin, ScanContext, Segment, TableScanExec};
use shoal_vector::{CodedVector, Codes, Selection, Vector};

use super::key_filter::KeyFilter;
use super::{IndexedJoin, read_stored_segments};
use crate::join::index::{IndexOptions, RowIndex};
use crate::join::{Matches, narrow_codes};
use crate::{check_preemption, create_fallback_error};

/// Build splits are matched together until they have this many rows.
const BUILD_CHUNK_ROW_COUNT: usize = 2 << 20;
/// Adding a row to a [`RowIndex`] costs about this many lookups.
const LOOKUPS_PER_INSERTION: usize = 4;
/// Keys that are unique on one side give at most one pair for each row of the other.
const MAX_PAIRS_PER_ROW: usize = 4;
const MIN_PAIR_LIMIT: usize = 64 << 10;
const PAIR_BATCH_SIZE: usize = 32 << 10;
/// A pair is held as found, sorted, and in its part.
const PAIR_BYTES: usize = 28;
/// With fewer pairs for each probe row, a comparison sort is faster than counting.
const MAX_ROWS_PER_COUNTED_PAIR: usize = 16;

/// The rows of one probe split and one build split that have equal keys. There is at least one pair.
pub(super) struct JoinIndex {
    /// The positions in the build file that contain all matches.
    pub(super) build_positions: RangeInclusive<u64>,
    /// In the order of the probe file.
    pub(super) parts: Vec<IndexPart>,
}

/// The matches of one probe segment.
pub(super) struct IndexPart {
    /// The position of the segment in its file.
    pub(super) first_position: u64,
    /// Offsets from the start of [`JoinIndex::build_positions`].
    pub(super) build_rows: Codes,
    pub(super) probe_rows: ProbeRows,
}

/// The row of the probe segment that each build row of a part matches.
pub(super) enum ProbeRows {
    /// The row with the same index, if it is selected here. Otherwise the build row is arbitrary.
    Aligned(Selection),
    /// In ascending order.
    Listed(Codes),
}

impl JoinIndex {
    pub(super) fn get_memory_bytes(&self) -> usize {
        // A row number has up to four bytes, and so has its probe row or its flag.
        let row_bytes = |part: &IndexPart| match part.probe_rows {
            ProbeRows::Aligned(_) => 5,
            ProbeRows::Listed(_) => 6,
        };
        let part_bytes =
            self.parts.iter().map(|part| row_bytes(part) * part.build_rows.get_count());
        size_of_val(&*self.parts) + part_bytes.sum::<usize>()
    }
}

/// The keys of whole splits. Rows are numbered from 0 across all segments.
#[derive(Default)]
struct KeyChunk {
    keys: Vec<Vector>,
    selections: Vec<Selection>,
    origins: Vec<RowOrigin>,
    first_rows: Vec<u32>,
    row_count: usize,
    memory_bytes: usize,
}

struct ChunkIndex {
    rows: RowIndex,
    filter: Option<KeyFilter>,
}

impl KeyChunk {
    fn add_segment(&mut self, origin: RowOrigin, segment: Segment) -> Result<()> {
        let (key, first_row) = (segment.get_column(0)?, self.row_count as u32);
        self.row_count += key.get_row_count();
        if self.row_count > i32::MAX as usize {
            return Err(create_fallback_error("a split has too many rows for a join index"));
        }
        self.memory_bytes += key.get_memory_bytes();
        self.keys.push(key.clone());
        self.selections.push(segment.selection);
        self.origins.push(origin);
        self.first_rows.push(first_row);
        Ok(())
    }

    fn build_index(&self, reservation: &MemoryReservation) -> Result<ChunkIndex> {
        let options = IndexOptions { matches_nulls: false, needs_rows: true };
        let lengths = self.keys.iter().map(Vector::get_row_count).collect_vec();
        let rows =
            RowIndex::build(options, std::slice::from_ref(&self.keys), &lengths, reservation)?;
        Ok(ChunkIndex { rows, filter: KeyFilter::new(&self.keys) })
    }

    /// Returns each row of this chunk with each row of `index` that has its key.
    fn find_pairs(
        &self,
        ChunkIndex { rows: index, filter }: &ChunkIndex,
        max_count: usize,
        reservation: &MemoryReservation,
    ) -> Result<Vec<[u32; 2]>> {
        let mut pairs = Vec::new();
        for (key, selection, first_row) in
            itertools::izip!(&self.keys, &self.selections, &self.first_rows)
        {
            check_preemption()?;
            let mut selection = selection.clone();
            filter.iter().for_each(|filter| filter.apply(key, &mut selection));
            let is_sparse = 2 * selection.get_selected_count() < key.get_row_count();
            let candidates = is_sparse.then(|| selection.list_indices());
            let key =
                candidates.as_ref().map_or_else(|| Ok(key.clone()), |it| key.take_rows(it))?;
            let row_count = key.get_row_count();
            let mut matches =
                Matches::new(&index.find_rows(&[key], row_count)?, Selection::new(row_count));
            while let Some([rows, indexed_rows]) = matches.take_pairs(index, PAIR_BATCH_SIZE, &[]) {
                if pairs.len() > max_count {
                    return Err(create_fallback_error("a join key is repeated on both sides"));
                }
                reservation.try_grow(PAIR_BYTES * rows.len())?;
                let rows = match &candidates {
                    Some(candidates) => narrow_codes(&candidates.take_rows(&rows.into())),
                    None => rows,
                };
                let rows = std::iter::zip(rows, indexed_rows);
                pairs.extend(rows.map(|(row, indexed_row)| [first_row + row, indexed_row - 1]));
            }
        }
        Ok(pairs)
    }

    /// Returns the index of the segment that has `row`.
    fn find_segment(&self, row: u32) -> usize {
        self.first_rows.partition_point(|&first_row| first_row <= row) - 1
    }
}

/// Returns the indexes that are not empty, by the positions of their splits in `probe_indices` and
/// `build_indices`. Those refer to the splits of `probe` and of the build side.
pub(super) async fn create_indexes(
    join: &IndexedJoin,
    context: &Arc<ScanContext>,
    probe: &TableScanExec,
    [probe_indices, build_indices]: [&[usize]; 2],
    reservation: MemoryReservation,
) -> Result<BTreeMap<[usize; 2], JoinIndex>> {
    let splits = probe_indices.iter().map(|&index| &probe.get_splits()[index]);
    let scan = probe.scan_stored_rows(&[join.probe_key_index], splits, None)?;
    let (mut segments, mut chunk) =
        (pin!(read_stored_segments(&scan, context)), KeyChunk::default());
    while let Some((origin, segment)) = segments.try_next().await? {
        chunk.add_segment(origin, segment)?;
        reservation.try_resize(chunk.memory_bytes)?;
    }
    let keys: Option<Vec<_>> = chunk.keys.iter().map(Vector::as_coded).collect();
    let (base, max_code) = (keys.and_then(|keys| CodedVector::find_common_range(&keys)))
        .ok_or_else(|| create_fallback_error("the key of a join index has no coded form"))?;
    let range = i128::from(base) + 1..=i128::from(base) + i128::from(max_code);
    let mut matcher =
        Matcher { probe: chunk, probe_index: None, reservation, indexes: BTreeMap::new() };

    let splits = build_indices.iter().map(|&index| &join.scan.get_splits()[index]);
    let scan = join.scan.scan_stored_rows(&[join.build_key_index], splits, Some(range))?;
    let (mut segments, mut chunk) =
        (pin!(read_stored_segments(&scan, context)), KeyChunk::default());
    let chunk_reservation = matcher.reservation.new_empty();
    while let Some((origin, segment)) = segments.try_next().await? {
        if chunk.row_count >= BUILD_CHUNK_ROW_COUNT
            && chunk.origins.last().is_some_and(|last| last.split_index != origin.split_index)
        {
            matcher.match_chunk(&std::mem::take(&mut chunk))?;
        }
        if !segment.selection.is_empty() {
            chunk.add_segment(origin, segment)?;
            chunk_reservation.try_resize(chunk.memory_bytes)?;
        }
    }
    matcher.match_chunk(&chunk)?;
    Ok(matcher.indexes)
}

struct Matcher {
    probe: KeyChunk,
    probe_index: Option<ChunkIndex>,
    reservation: MemoryReservation,
    indexes: BTreeMap<[usize; 2], JoinIndex>,
}

/// The rows of one probe segment, and the positions of their matches in one build file.
struct PartPairs {
    segment_index: usize,
    probe_rows: Vec<u32>,
    build_positions: Vec<u64>,
}

impl Matcher {
    fn match_chunk(&mut self, build: &KeyChunk) -> Result<()> {
        if build.row_count == 0 {
            return Ok(());
        }
        let (probe, reservation) = (&self.probe, self.reservation.new_empty());
        let max_count = MIN_PAIR_LIMIT + MAX_PAIRS_PER_ROW * (probe.row_count + build.row_count);
        // After a commit, only its few rows are new.
        if self.probe_index.is_none() && LOOKUPS_PER_INSERTION * build.row_count > probe.row_count {
            self.probe_index = Some(probe.build_index(&self.reservation)?);
        }
        let pairs = match &self.probe_index {
            None => probe.find_pairs(&build.build_index(&reservation)?, max_count, &reservation)?,
            Some(index) => {
                let mut pairs = build.find_pairs(index, max_count, &reservation)?;
                pairs.iter_mut().for_each(|pair| pair.reverse());
                pairs
            }
        };
        let mut remaining = &sort_pairs(pairs, probe.row_count)[..];
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        while let Some(&[probe_row, _]) = remaining.first() {
            check_preemption()?;
            let segment_index = probe.find_segment(probe_row);
            let first_row = probe.first_rows[segment_index];
            let end_row = first_row + probe.keys[segment_index].get_row_count() as u32;
            let pairs;
            (pairs, remaining) =
                remaining.split_at(remaining.partition_point(|it| it[0] < end_row));
            for (split_index, part) in divide_pairs(pairs, segment_index, first_row, build) {
                let splits = [probe.origins[segment_index].split_index, split_index];
                parts.entry(splits).or_default().push(part);
            }
        }
        for (splits, parts) in parts {
            let index = create_index(&parts, probe);
            self.reservation.try_grow(index.get_memory_bytes())?;
            self.indexes.insert(splits, index);
        }
        Ok(())
    }
}

/// Sorts `pairs` by their probe rows, which are less than `row_count`.
fn sort_pairs(mut pairs: Vec<[u32; 2]>, row_count: usize) -> Vec<[u32; 2]> {
    if pairs.len() * MAX_ROWS_PER_COUNTED_PAIR < row_count || pairs.is_sorted_by_key(|it| it[0]) {
        pairs.sort_unstable_by_key(|pair| pair[0]);
        return pairs;
    }
    let mut offsets = vec![0_usize; row_count + 1];
    pairs.iter().for_each(|pair| offsets[pair[0] as usize + 1] += 1);
    (0..row_count).for_each(|row| offsets[row + 1] += offsets[row]);
    let mut sorted = vec![[0; 2]; pairs.len()];
    for pair in pairs {
        let offset = &mut offsets[pair[0] as usize];
        sorted[*offset] = pair;
        *offset += 1;
    }
    sorted
}

/// Divides the `pairs` of the probe segment that starts at `first_row` by their build splits.
fn divide_pairs(
    pairs: &[[u32; 2]],
    segment_index: usize,
    first_row: u32,
    build: &KeyChunk,
) -> impl Iterator<Item = (usize, PartPairs)> {
    let split_count = build.origins.last().map_or(0, |last| last.split_index + 1);
    let create_part =
        |_| PartPairs { segment_index, probe_rows: Vec::new(), build_positions: Vec::new() };
    let mut parts = (0..split_count).map(create_part).collect_vec();
    for &[probe_row, build_row] in pairs {
        let index = build.find_segment(build_row);
        let RowOrigin { split_index, first_position, .. } = build.origins[index];
        let part = &mut parts[split_index];
        part.probe_rows.push(probe_row - first_row);
        part.build_positions.push(first_position + u64::from(build_row - build.first_rows[index]));
    }
    parts.into_iter().enumerate().filter(|(_, part)| !part.probe_rows.is_empty())
}

fn create_index(parts: &[PartPairs], probe: &KeyChunk) -> JoinIndex {
    let positions = parts.iter().flat_map(|part| &part.build_positions);
    let (first, last) = positions.fold((u64::MAX, 0), |(min, max), &it| (min.min(it), max.max(it)));
    let encode_positions = |it: &[u64]| Codes::from_values(it, last - first, |it| it - first);
    let create_part = |PartPairs { segment_index, probe_rows, build_positions }: &PartPairs| {
        let row_count = probe.keys[*segment_index].get_row_count();
        let first_position = probe.origins[*segment_index].first_position;
        if 2 * probe_rows.len() < row_count || !probe_rows.is_sorted_by(|left, right| left < right)
        {
            let probe_rows = Codes::from_values(probe_rows, row_count as u64, u64::from);
            let build_rows = encode_positions(build_positions);
            return IndexPart {
                first_position,
                build_rows,
                probe_rows: ProbeRows::Listed(probe_rows),
            };
        }
        let (mut positions, mut is_matched) =
            (vec![build_positions[0]; row_count], vec![false; row_count]);
        for (&row, &position) in std::iter::zip(probe_rows, build_positions) {
            (positions[row as usize], is_matched[row as usize]) = (position, true);
        }
        let mut selection = Selection::new(row_count);
        if probe_rows.len() < row_count {
            selection.retain_values(&is_matched, |is_matched| is_matched);
        }
        let build_rows = encode_positions(&positions);
        IndexPart { first_position, build_rows, probe_rows: ProbeRows::Aligned(selection) }
    };
    JoinIndex { build_positions: first..=last, parts: parts.iter().map(create_part).collect() }
}
