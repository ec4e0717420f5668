//! Sorts many arrays at once by a comparator that is evaluated on batches of pairs.
//!
//! A short array gets the comparisons of Java's sort, so a comparator that is no order, such as one
//! that ignores NULL, gives Trino's result.

use std::ops::Range;

use datafusion::common::Result;
use itertools::Itertools;

/// Java sorts an array of up to this length by binary insertion.
const MAX_CHUNK_LENGTH: usize = 31;

/// Returns for each pair of indexes whether the first element is less than the second.
type Comparator<'a> = &'a dyn Fn(&[(u32, u32)]) -> Result<Vec<bool>>;

/// Returns the indexes of the elements in their new order. `lists` partition the indexes from zero.
pub(super) fn sort_lists(lists: &[Range<usize>], is_less: Comparator) -> Result<Vec<u32>> {
    let mut order = (0..lists.last().map_or(0, |it| it.end as u32)).collect_vec();
    sort_chunks(&mut order, &split_lists(lists, MAX_CHUNK_LENGTH), is_less)?;
    let mut run_length = MAX_CHUNK_LENGTH;
    while lists.iter().any(|it| it.len() > run_length) {
        merge_runs(&mut order, &split_lists(lists, 2 * run_length), run_length, is_less)?;
        run_length *= 2;
    }
    Ok(order)
}

fn split_lists(lists: &[Range<usize>], length: usize) -> Vec<Range<usize>> {
    let split_list = |list: &Range<usize>| {
        let end = list.end;
        list.clone().step_by(length).map(move |start| start..end.min(start + length))
    };
    lists.iter().flat_map(split_list).collect()
}

/// Finds the ascending or descending run that starts each chunk, and inserts the other elements.
fn sort_chunks(order: &mut [u32], chunks: &[Range<usize>], is_less: Comparator) -> Result<()> {
    // The length of each run, and whether it descends.
    let mut runs = vec![(1, false); chunks.len()];
    for length in 1..MAX_CHUNK_LENGTH {
        let indexes = (0..chunks.len()).filter(|it| runs[*it].0 == length);
        let indexes = indexes.filter(|it| chunks[*it].len() > length).collect_vec();
        let elements = indexes.iter().map(|it| (chunks[*it].start + length) as u32);
        let results = is_less(&elements.map(|it| (it, it - 1)).collect_vec())?;
        for (index, is_descending) in indexes.into_iter().zip(results) {
            if length == 1 || runs[index].1 == is_descending {
                runs[index] = (length + 1, is_descending);
            }
        }
    }
    for (chunk, (length, _)) in chunks.iter().zip(&runs).filter(|it| it.1.1) {
        order[chunk.start..][..*length].reverse();
    }
    for length in 2..MAX_CHUNK_LENGTH {
        let unsorted = chunks.iter().zip(&runs).filter(|it| (it.1.0..it.0.len()).contains(&length));
        let prefixes = unsorted.map(|(chunk, _)| chunk.start..chunk.start + length).collect_vec();
        let searches = prefixes.iter().map(|it| (order[it.end], it.clone())).collect();
        for (prefix, position) in prefixes.iter().zip(search_all(order, searches, is_less)?) {
            order[position..=prefix.end].rotate_right(1);
        }
    }
    Ok(())
}

/// Merges the first `run_length` elements of each of `pairs` with its other elements.
fn merge_runs(
    order: &mut [u32],
    pairs: &[Range<usize>],
    run_length: usize,
    is_less: Comparator,
) -> Result<()> {
    let pairs = pairs.iter().filter(|it| it.len() > run_length);
    let searches = pairs.clone().flat_map(|pair| {
        let left = pair.start..pair.start + run_length;
        order[left.end..pair.end].iter().map(move |element| (*element, left.clone()))
    });
    let mut positions = search_all(order, searches.collect(), is_less)?.into_iter();
    for pair in pairs {
        let (middle, mut next, mut merged) = (pair.start + run_length, pair.start, Vec::new());
        for (element, position) in order[middle..pair.end].iter().zip(&mut positions) {
            merged.extend_from_slice(&order[next..position.max(next)]);
            merged.push(*element);
            next = position.max(next);
        }
        merged.extend_from_slice(&order[next..middle]);
        order[pair.clone()].copy_from_slice(&merged);
    }
    Ok(())
}

/// Returns for each element the position of the first greater one in its sorted range of `order`.
fn search_all(
    order: &[u32],
    mut searches: Vec<(u32, Range<usize>)>,
    is_less: Comparator,
) -> Result<Vec<usize>> {
    let get_middle = |range: &Range<usize>| range.start.midpoint(range.end);
    loop {
        let open = searches.iter_mut().filter(|it| !it.1.is_empty()).collect_vec();
        if open.is_empty() {
            return Ok(searches.into_iter().map(|it| it.1.start).collect());
        }
        let results =
            is_less(&open.iter().map(|it| (it.0, order[get_middle(&it.1)])).collect_vec())?;
        for ((_, range), is_before) in open.into_iter().zip(results) {
            let middle = get_middle(range);
            *range = if is_before { range.start..middle } else { middle + 1..range.end };
        }
    }
}
