//! Finds the build rows that have a join key.

use std::collections::VecDeque;
use std::iter::zip;
use std::mem::replace;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, Codes, Selection, Vector, with_codes};

use super::integer_map::IntegerMap;
use super::key_ids::KeyIds;

/// Looking up each code once pays if a key has this many times more rows.
const MIN_ROWS_PER_CODE: usize = 4;

#[derive(Clone, Copy, Hash)]
pub(super) struct IndexOptions {
    pub(super) matches_nulls: bool,
    /// Whether it matters which rows have a key, and not only whether any does.
    pub(super) needs_rows: bool,
}

/// One column of a join key.
struct KeyPart {
    /// If the combined ID would exceed 64 bits, that of the earlier columns is replaced by a row that has it.
    prefix_rows: Option<IntegerMap>,
    ids: KeyIds,
}

pub(crate) struct RowIndex {
    keys: Vec<KeyPart>,
    /// The last row of each combination of IDs. Without keys, there is one combination.
    last_rows: IntegerMap,
    /// For each row, the previous one that has its key. It is empty if no key has several.
    previous_rows: Vec<u32>,
}

impl RowIndex {
    /// Each of `keys` is a column in parts of `part_lengths`.
    pub(super) fn build(
        options: IndexOptions,
        keys: &[Vec<Vector>],
        part_lengths: &[usize],
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let row_count = part_lengths.iter().sum();
        let (mut key_ids, mut max_id) = (Vec::new(), 1_u64);
        for parts in keys {
            let ids = KeyIds::new(parts, keys.len() > 1, options.matches_nulls, reservation)?;
            let mut prefix_rows = None;
            if max_id.checked_mul(ids.max_id).is_none() {
                let (prefixes, ignore_row) = (list_ids(&key_ids, keys, part_lengths), |_, _| ());
                let rows =
                    IntegerMap::build(prefixes, row_count, max_id, Some(ignore_row), reservation)?;
                (prefix_rows, max_id) = (Some(rows), row_count as u64);
            }
            max_id *= ids.max_id;
            key_ids.push(KeyPart { prefix_rows, ids });
        }
        let batches = list_ids(&key_ids, keys, part_lengths);
        reservation.try_grow(row_count * size_of::<u32>())?;
        let mut previous_rows = Vec::new();
        let link_rows = options.needs_rows.then_some(|row: u32, previous: u32| {
            previous_rows.resize(row_count + 1, 0);
            previous_rows[row as usize] = previous;
        });
        let last_rows = IntegerMap::build(batches, row_count, max_id, link_rows, reservation)?;
        Ok(Self { keys: key_ids, last_rows, previous_rows })
    }

    pub(crate) fn has_duplicates(&self) -> bool {
        !self.previous_rows.is_empty()
    }

    /// Returns the mean number of rows that have a row's key.
    pub(super) fn measure_repetition(&self) -> usize {
        let mut earlier_counts = vec![0_u32; self.previous_rows.len()];
        for (row, &previous) in self.previous_rows.iter().enumerate().filter(|it| *it.1 != 0) {
            earlier_counts[row] = earlier_counts[previous as usize] + 1;
        }
        let pair_count: usize = earlier_counts.iter().map(|&count| count as usize).sum();
        1 + 2 * pair_count / earlier_counts.len().max(1)
    }

    /// Returns the last row that has the key of each of the row numbers below `end`.
    pub(super) fn list_last_rows(&self, end: usize) -> Vec<u32> {
        let mut last_rows = (0..end as u32).collect_vec();
        for (row, &previous) in self.previous_rows.iter().enumerate().rev().filter(|it| *it.1 != 0)
        {
            last_rows[previous as usize] = last_rows[row];
        }
        last_rows
    }

    /// Returns the last build row that each of the `row_count` rows of `keys` matches.
    pub(crate) fn find_rows(&self, keys: &[Vector], row_count: usize) -> Result<Codes> {
        if let [Vector::Coded(key)] = keys
            && let Some(domain) = key.list_domain(row_count / MIN_ROWS_PER_CODE)
        {
            let rows = self.last_rows.find_rows(&self.keys[0].ids.find_ids(&domain)?);
            let max_row = rows.iter().copied().max().unwrap_or(0);
            return Ok(Codes::from_values(&rows, max_row.into(), u64::from).take_rows(&key.codes));
        }
        Ok(self.last_rows.find_rows(&combine_ids(&self.keys, keys, row_count)?).into())
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let measure_part = |KeyPart { prefix_rows, ids }: &KeyPart| {
            prefix_rows.as_ref().map_or(0, IntegerMap::get_memory_bytes) + ids.get_memory_bytes()
        };
        let key_bytes: usize = self.keys.iter().map(measure_part).sum();
        key_bytes + self.last_rows.get_memory_bytes() + size_of_val(&*self.previous_rows)
    }
}

/// Returns [`combine_ids`] of each part of the build side's `keys`.
fn list_ids(
    key_ids: &[KeyPart],
    keys: &[Vec<Vector>],
    part_lengths: &[usize],
) -> impl Iterator<Item = Result<Vec<u64>>> + Clone {
    part_lengths.iter().enumerate().map(move |(part_index, &length)| {
        let keys = keys.iter().map(|parts| parts[part_index].clone()).collect_vec();
        combine_ids(key_ids, &keys, length)
    })
}

/// Returns a mixed-radix number from 1 for each row, or 0 if any of its keys cannot match.
fn combine_ids(key_ids: &[KeyPart], keys: &[Vector], row_count: usize) -> Result<Vec<u64>> {
    let mut keys = zip(key_ids, keys);
    let Some((first_ids, first_key)) = keys.next() else { return Ok(vec![1; row_count]) };
    let mut combined = first_ids.ids.find_ids(first_key)?;
    for (KeyPart { prefix_rows, ids }, key) in keys {
        if let Some(rows) = prefix_rows {
            combined = map_values(&rows.find_rows(&combined), u64::from);
        }
        let radix = ids.max_id;
        update_pairs(&mut combined, &ids.find_ids(key)?, move |prefix, id| {
            let number = prefix.wrapping_sub(1).wrapping_mul(radix).wrapping_add(id);
            *prefix = if (*prefix == 0) | (id == 0) { 0 } else { number };
        });
    }
    Ok(combined)
}

/// The pairs of a probe row and a build row that have not been returned yet. Probe rows take turns.
#[derive(Default)]
pub(crate) struct Matches(VecDeque<(u32, u32)>);

impl Matches {
    /// `last_rows` is the result of [`RowIndex::find_rows`] for the rows of `selection`.
    pub(crate) fn new(last_rows: &Codes, mut selection: Selection) -> Self {
        selection.retain_codes(last_rows, 1..=u64::MAX);
        let indices = selection.list_indices();
        let [probe_rows, build_rows] = [&indices, &last_rows.take_rows(&indices)].map(narrow_codes);
        Self(zip(probe_rows, build_rows).collect())
    }

    /// Returns up to `max_count` probe rows and their build rows, or `None` at the end. The probe
    /// rows that are true in `is_finished`, which may be empty, get no further pairs.
    pub(crate) fn take_pairs(
        &mut self,
        index: &RowIndex,
        max_count: usize,
        is_finished: &[bool],
    ) -> Option<[Vec<u32>; 2]> {
        let mut pairs = (Vec::new(), Vec::new());
        while pairs.0.len() < max_count && !self.0.is_empty() {
            let start = pairs.0.len();
            let round = self.0.drain(..self.0.len().min(max_count - start));
            match is_finished {
                [] => pairs.extend(round),
                _ => pairs.extend(round.filter(|&(probe_row, _)| !is_finished[probe_row as usize])),
            }
            if index.has_duplicates() {
                // A pass without branches, so that the loads wait for memory together.
                let previous_rows =
                    pairs.1[start..].iter().map(|&row| index.previous_rows[row as usize]);
                let next_round = zip(pairs.0[start..].iter().copied(), previous_rows.collect_vec());
                self.0.extend(next_round.filter(|&(_, build_row)| build_row != 0));
            }
        }
        (!pairs.0.is_empty()).then(|| pairs.into())
    }

    /// Like [`Self::take_pairs`], for an `index` with duplicates, but it is the build rows in `is_finished`
    /// that get no further pairs. `links` is empty at first, and remembers how to skip those.
    pub(super) fn take_unfinished_pairs(
        &mut self,
        index: &RowIndex,
        max_count: usize,
        is_finished: &[bool],
        links: &mut Vec<u32>,
    ) -> Option<[Vec<u32>; 2]> {
        if links.is_empty() {
            links.clone_from(&index.previous_rows);
        }
        let (mut probe_rows, mut build_rows) = (Vec::new(), Vec::new());
        // Probe rows take no turns: they would all meet a build row before the first has finished it.
        while probe_rows.len() < max_count
            && let Some((probe_row, next_row)) = self.0.front_mut()
        {
            let mut row = *next_row;
            while row != 0 && is_finished[row as usize] {
                row = links[row as usize];
            }
            while *next_row != row {
                *next_row = replace(&mut links[*next_row as usize], row);
            }
            if row == 0 {
                self.0.pop_front();
            } else {
                probe_rows.push(*probe_row);
                build_rows.push(row);
                *next_row = links[row as usize];
            }
        }
        (!probe_rows.is_empty()).then_some([probe_rows, build_rows])
    }
}

pub(crate) fn narrow_codes(codes: &Codes) -> Vec<u32> {
    with_codes!(codes, |codes| codes.iter().map(|code| code.widen() as u32).collect())
}
