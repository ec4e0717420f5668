//! The first row of each group in some order: an arg-min, one sort key at a time.

use std::iter::zip;

use datafusion::common::Result;
use shoal_vector::{Code, Codes, VectorBatch, with_codes};

use super::grouping::Groups;
use super::order::Ordinals;
use super::{SortKey, evaluate};
use crate::accumulators::scatter;
use crate::check_preemption;

/// Returns the first row of each of `groups` by `order`, in the order of the groups. If it
/// `keeps_ties`, all rows that no other row of their group precedes are returned.
pub(super) fn find_first_rows(
    groups: &Groups,
    order: &[SortKey],
    rows: &VectorBatch,
    keeps_ties: bool,
) -> Result<Vec<u32>> {
    // The rows that can still be first, and their groups.
    let mut candidates = Vec::from_iter(0..rows.get_row_count() as u32);
    let mut ids = groups.ids.clone();
    for (expression, options) in order {
        if candidates.len() == groups.count {
            break;
        }
        check_preemption()?;
        let mut key = evaluate(expression, rows)?;
        if candidates.len() < rows.get_row_count() {
            key = key.take_rows(&Codes::from(candidates.clone()))?;
        }
        with_codes!(&Ordinals::new(&key, *options)?.codes, |codes| {
            retain_minima(&mut candidates, &mut ids, codes, groups.count)
        });
    }
    if keeps_ties && candidates.len() > groups.count {
        return Ok(sort_by_group(&candidates, &ids, groups.count));
    }
    let mut first_rows = vec![0; groups.count];
    scatter(&mut first_rows, &ids, &candidates, |_, row| row);
    Ok(first_rows)
}

/// Keeps the `candidates`, and their `ids`, whose code is the least of their group.
fn retain_minima<C: Code>(
    candidates: &mut Vec<u32>,
    ids: &mut Vec<u32>,
    codes: &[C],
    group_count: usize,
) {
    let mut minima = vec![C::narrow(u64::MAX); group_count];
    scatter(&mut minima, ids, codes, Ord::min);
    let (rows, groups, mut kept_count) = (&mut candidates[..], &mut ids[..], 0);
    for (index, &code) in codes.iter().enumerate() {
        let group = groups[index];
        (rows[kept_count], groups[kept_count]) = (rows[index], group);
        kept_count += usize::from(code == minima[group as usize]);
    }
    candidates.truncate(kept_count);
    ids.truncate(kept_count);
}

/// A counting sort.
fn sort_by_group(rows: &[u32], ids: &[u32], group_count: usize) -> Vec<u32> {
    let (mut cursors, mut sorted) = (vec![0_u32; group_count], vec![0; rows.len()]);
    scatter(&mut cursors, ids, ids, |count, _| count + 1);
    cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
    for (&row, &group) in zip(rows, ids) {
        let cursor = &mut cursors[group as usize];
        sorted[*cursor as usize] = row;
        *cursor += 1;
    }
    sorted
}
