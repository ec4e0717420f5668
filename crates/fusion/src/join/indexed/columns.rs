//! Gathers the columns of a build split, and its deletes, in the order of a join index.

use std::pin::pin;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, NullArray};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use futures::lock::Mutex as AsyncMutex;
use itertools::Itertools;
use shoal_scan::{ScanContext, Split, WeakMap};
use shoal_vector::loops::{fold_values, map_values};
use shoal_vector::{Code, CodedVector, Codes, PackedVector, Selection, Values, Vector, with_codes};

use super::matching::JoinIndex;
use super::storage::{load_vectors, save_vectors};
use super::{IndexedJoin, compute_cache_key, read_stored_segments};
use crate::check_preemption;
use crate::join::narrow_codes;

/// A part keeps the dictionary of its whole split if it has this many rows for each entry.
const MIN_ROWS_PER_ENTRY: usize = 64;
/// With this many build rows for each pair, only the matched rows are unpacked and concatenated.
const MIN_ROWS_PER_SPARSE_PAIR: usize = 32;

/// Held while columns of an index are gathered, so that concurrent queries gather them once.
static GATHER_LOCKS: LazyLock<WeakMap<u128, AsyncMutex<()>>> = LazyLock::new(|| WeakMap::new(true));

/// A join index with all that one query reads through it. Each list has an entry for each part.
pub(super) struct JoinedSplit {
    /// The index among the splits of the build scan.
    pub(super) build_index: usize,
    /// Determines `index`.
    pub(super) cache_key: u128,
    pub(super) index: Arc<JoinIndex>,
    /// For each column of the build scan, unless the query does not read it.
    columns: Vec<Option<Arc<Vec<PackedVector>>>>,
    /// The ascending indices of the build rows that are deleted.
    deleted_rows: Option<Arc<Vec<Vec<u32>>>>,
}

impl JoinedSplit {
    /// Takes the columns that are in the memory cache. [`Self::load_remainder`] must follow.
    pub(super) fn look_up_columns(
        join: &IndexedJoin,
        context: &ScanContext,
        build_index: usize,
        (cache_key, index): (u128, Arc<JoinIndex>),
    ) -> Self {
        let columns = vec![None; join.scan.get_spec().schema.fields().len()];
        let mut joined = Self { build_index, cache_key, index, columns, deleted_rows: None };
        joined.take_cached_columns(join, context);
        joined
    }

    /// Returns the columns of the build scan that the query reads and that are not loaded.
    pub(super) fn list_missing_columns(&self, join: &IndexedJoin) -> Vec<usize> {
        join.column_indices.iter().copied().filter(|&it| self.columns[it].is_none()).collect()
    }

    /// Loads the missing columns and the deleted rows.
    pub(super) async fn load_remainder(
        &mut self,
        join: &IndexedJoin,
        context: &Arc<ScanContext>,
        reservation: &MemoryReservation,
    ) -> Result<()> {
        let split = &join.scan.get_splits()[self.build_index];
        if !self.list_missing_columns(join).is_empty() {
            Box::pin(self.load_columns(join, context, split, reservation)).await?;
        }
        if !split.deletes.is_empty() {
            self.deleted_rows = Some(self.load_deleted_rows(join, context, split).await?);
        }
        Ok(())
    }

    fn compute_column_key(&self, join: &IndexedJoin, column: usize) -> u128 {
        compute_cache_key(("column", self.cache_key, join.scan.hash_column(column)))
    }

    fn take_cached_columns(&mut self, join: &IndexedJoin, context: &ScanContext) {
        for &column in &join.column_indices {
            if self.columns[column].is_none() {
                self.columns[column] =
                    context.get_join_tables(self.compute_column_key(join, column));
            }
        }
    }

    async fn load_columns(
        &mut self,
        join: &IndexedJoin,
        context: &Arc<ScanContext>,
        split: &Split,
        reservation: &MemoryReservation,
    ) -> Result<()> {
        let keys = self.list_missing_columns(join).into_iter();
        let keys = keys.map(|column| self.compute_column_key(join, column)).collect_vec();
        let lock = GATHER_LOCKS.get_or_create(compute_cache_key(keys));
        let _guard = lock.lock().await;
        self.take_cached_columns(join, context);
        let insert_column = |key, vectors: Vec<PackedVector>| {
            let (memory_bytes, vectors) = (measure_vectors(&vectors), Arc::new(vectors));
            context.insert_join_tables(key, vectors.clone(), memory_bytes);
            vectors
        };
        for column in self.list_missing_columns(join) {
            let key = self.compute_column_key(join, column);
            let data_type = join.scan.get_spec().schema.field(column).data_type();
            let vectors = load_vectors(context, key, data_type).await;
            self.columns[column] = vectors.map(|vectors| insert_column(key, vectors));
        }
        let missing = self.list_missing_columns(join);
        if missing.is_empty() {
            return Ok(());
        }
        let gathered = gather_columns(join, context, split, &self.index, &missing, reservation);
        for (column, vectors) in missing.iter().copied().zip(gathered.await?) {
            let key = self.compute_column_key(join, column);
            save_vectors(context, key, measure_vectors(&vectors), || vectors.clone());
            self.columns[column] = Some(insert_column(key, vectors));
        }
        Ok(())
    }

    /// Returns the columns of the build scan for one part. Those that are not read have no type.
    pub(super) fn list_columns(&self, part_index: usize) -> Vec<PackedVector> {
        let row_count = self.index.parts[part_index].build_rows.get_count();
        let get_vector = |column: &Option<Arc<Vec<PackedVector>>>| match column {
            Some(vectors) => vectors[part_index].clone(),
            None => Vector::Plain(Arc::new(NullArray::new(row_count))).into(),
        };
        self.columns.iter().map(get_vector).collect()
    }

    pub(super) fn get_deleted_rows(&self, part_index: usize) -> &[u32] {
        self.deleted_rows.as_ref().map_or(&[], |rows| &rows[part_index])
    }

    async fn load_deleted_rows(
        &self,
        join: &IndexedJoin,
        context: &Arc<ScanContext>,
        split: &Split,
    ) -> Result<Arc<Vec<Vec<u32>>>> {
        let deletes_key = join.scan.hash_live_rows(context, split);
        let cache_key = compute_cache_key(("deleted rows", self.cache_key, deletes_key));
        if let Some(rows) = context.get_join_tables(cache_key) {
            return Ok(rows);
        }
        let positions = Box::pin(load_deleted_positions(join, context, split, deletes_key)).await?;
        let offset = self.index.first_build_position;
        let [first, last] = [self.index.build_rows.start(), self.index.build_rows.end()]
            .map(|&row| offset + u64::from(row));
        let positions = &positions[positions.partition_point(|&it| it < first)..];
        let positions = &positions[..positions.partition_point(|&it| it <= last)];
        let mut rows = vec![Vec::new(); self.index.parts.len()];
        if !positions.is_empty() {
            let mut words = vec![0_u32; (last - offset) as usize / 32 + 1];
            for row in positions.iter().map(|position| (position - offset) as usize) {
                words[row / 32] |= 1 << (row % 32);
            }
            let (words, last_word) = (&words[..], words.len() - 1);
            for (rows, part) in rows.iter_mut().zip(&self.index.parts) {
                let mut selection = Selection::new(part.build_rows.get_count());
                with_codes!(&part.build_rows, |rows| selection.retain_values(rows, move |row| {
                    let row = row.widen() as u32;
                    words[last_word.min(row as usize / 32)] >> (row % 32) & 1 == 1
                }));
                *rows = narrow_codes(&selection.list_indices());
            }
        }
        let memory_bytes = rows.iter().map(|it| size_of_val(it) + size_of_val(&**it)).sum();
        let rows = Arc::new(rows);
        context.insert_join_tables(cache_key, rows.clone(), memory_bytes);
        Ok(rows)
    }
}

fn measure_vectors(vectors: &[PackedVector]) -> usize {
    vectors.iter().map(|it| it.measure_unshared_bytes(None)).sum()
}

/// Returns the ascending positions of the deleted rows of `split`, which `deletes_key` determines.
async fn load_deleted_positions(
    join: &IndexedJoin,
    context: &Arc<ScanContext>,
    split: &Split,
    deletes_key: u128,
) -> Result<Arc<Vec<u64>>> {
    let cache_key = compute_cache_key(("deleted positions", deletes_key));
    if let Some(positions) = context.get_join_tables(cache_key) {
        return Ok(positions);
    }
    let mut segments = pin!(read_stored_segments(&join.scan.scan_live_rows(split), context));
    let mut positions = Vec::new();
    while let Some((origin, segment)) = segments.try_next().await? {
        check_preemption()?;
        if !segment.selection.is_full() {
            let mask = segment.selection.get_mask();
            let indices = mask.iter().positions(|is_live| !is_live);
            positions.extend(indices.map(|index| origin.first_position + index as u64));
        }
    }
    let positions = Arc::new(positions);
    context.insert_join_tables(cache_key, positions.clone(), size_of_val(&**positions));
    Ok(positions)
}

/// Returns the parts of each of the build scan's `column_indices`.
async fn gather_columns(
    join: &IndexedJoin,
    context: &Arc<ScanContext>,
    split: &Split,
    index: &JoinIndex,
    column_indices: &[usize],
    reservation: &MemoryReservation,
) -> Result<Vec<Vec<PackedVector>>> {
    let (scan, reservation) =
        (join.scan.scan_stored_rows(column_indices, [split])?, reservation.new_empty());
    let (first, last) = index.build_rows.clone().into_inner();
    let pair_count: usize = index.parts.iter().map(|part| part.build_rows.get_count()).sum();
    let is_sparse = pair_count * MIN_ROWS_PER_SPARSE_PAIR < (last - first) as usize;
    let list_rows = || index.parts.iter().flat_map(|part| narrow_codes(&part.build_rows));
    let sparse_rows = is_sparse.then(|| list_rows().sorted_unstable().dedup().collect_vec());
    let (mut sources, mut first_source_row) = (vec![Vec::new(); column_indices.len()], first);
    let mut segments = pin!(read_stored_segments(&scan, context));
    // Reading on past `last` leaves the columns in the cache, for the indexes of other probe splits.
    while let Some((origin, segment)) = segments.try_next().await? {
        check_preemption()?;
        let start = (origin.first_position - index.first_build_position) as u32;
        let end = start + segment.selection.get_row_count() as u32;
        let indices = sparse_rows.as_ref().map(|rows| {
            let [start_index, end_index] =
                [start, end].map(|limit| rows.partition_point(|&row| row < limit));
            Codes::from(map_values(&rows[start_index..end_index], |row| row - start))
        });
        if start > last || end <= first || indices.as_ref().is_some_and(|it| it.get_count() == 0) {
            continue;
        }
        first_source_row = first_source_row.min(start);
        for (column, vectors) in sources.iter_mut().enumerate() {
            let vector = match &indices {
                Some(indices) => segment.take_column(column, indices)?,
                None => segment.get_column(column)?.clone(),
            };
            // The concatenation and the parts are two further copies.
            reservation.try_grow(3 * vector.measure_unshared_bytes(vectors.last()))?;
            vectors.push(vector);
        }
    }
    let gather_column = |vectors: Vec<Vector>| {
        let source = Vector::concat(&vectors)?;
        let parts = index.parts.iter().map(|part| {
            check_preemption()?;
            let rows = with_codes!(&part.build_rows, |rows| match &sparse_rows {
                Some(known) => Codes::from(map_values(rows, |row| {
                    known.partition_point(|&it| u64::from(it) < row.widen()) as u32
                })),
                None if first_source_row == 0 => part.build_rows.clone(),
                None => map_values(rows, move |row| row.widen() as u32 - first_source_row).into(),
            });
            Ok(PackedVector::pack(&compact_vector(source.take_rows(&rows)?)?))
        });
        parts.collect()
    };
    sources.into_iter().map(gather_column).collect()
}

/// Returns `vector` in its narrowest form, and without the strings of other rows.
fn compact_vector(vector: Vector) -> Result<Vector> {
    let vector = match vector {
        Vector::Coded(coded) => match &coded.values {
            &Values::Integers { base } => Vector::Coded(narrow_integers(coded, base)),
            Values::Strings(it) if it.len() * MIN_ROWS_PER_ENTRY > coded.codes.get_count() => {
                Vector::from_array(&Vector::Coded(coded).to_array()?)
            }
            _ => Vector::Coded(coded),
        },
        plain => plain,
    };
    Ok(match vector {
        Vector::Plain(ref array) if let Some(strings) = array.as_string_view_opt() => {
            Vector::Plain(Arc::new(strings.gc()))
        }
        vector => vector,
    })
}

/// Returns `vector` with the bounds of its own rows, by which filters decide whole parts.
fn narrow_integers(vector: CodedVector, base: i64) -> CodedVector {
    with_codes!(&vector.codes, |codes| {
        // NULL wraps around to the greatest number.
        let offset =
            fold_values(codes, u64::MAX, |min, code| min.min(code.widen().wrapping_sub(1)));
        if offset == u64::MAX {
            return vector;
        }
        let max_code = fold_values(codes, 0, |max, code| code.widen().max(max)) - offset;
        let codes =
            Codes::from_values(codes, max_code, move |code| code.widen().saturating_sub(offset));
        let values = Values::Integers { base: base.wrapping_add_unsigned(offset) };
        CodedVector { codes, max_code, values, ..vector }
    })
}
