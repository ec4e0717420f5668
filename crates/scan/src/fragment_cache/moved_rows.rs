//! Finds the rows that a commit has only copied to other files, as a compaction does.

use std::hash::{BuildHasher, RandomState};
use std::iter::zip;
use std::pin::pin;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::error::ArrowError;
use futures::TryStreamExt;
use shoal_core::Result;
use shoal_vector::{Code, CodedVector, Selection, Values, Vector, with_codes};
use xxhash_rust::xxh3::xxh3_64;

use crate::loader::SharedScan;
use crate::stream::report_read_error;
use crate::{RowMask, RowSet, ScanContext, TableScanExec};

/// A row that differs makes the others of its bucket count as different too.
const ROWS_PER_BUCKET: usize = 8;
const NULL_HASH: u64 = 0x6a09_e667_f3bc_c908;

/// The hash of every row of a segment, selected or not.
struct HashedSegment {
    set_index: usize,
    position: u64,
    selection: Selection,
    hashes: Vec<u64>,
}

/// Returns a part of each of the `removed` and `added` sets. The parts of both sides have the same
/// rows in the columns of `scan`, as multisets.
///
/// Each row adds its hash to a bucket, or subtracts it. The rows of a bucket whose sum is zero cancel.
pub async fn find_moved_rows(
    context: &Arc<ScanContext>,
    scan: &TableScanExec,
    [removed, added]: [&[&RowSet]; 2],
) -> Result<Vec<RowMask>> {
    let scan = scan.with_shared_scan(SharedScan::new(scan.get_spec().clone(), None));
    let mut segments = Vec::new();
    for (set_index, RowSet { split, rows, .. }) in [removed, added].concat().into_iter().enumerate()
    {
        let scan = scan.with_splits(Vec::from_iter(rows.confine_split(split)));
        let mut stream = pin!(scan.read_segments(Arc::clone(context)));
        while let Some(segment) = stream.try_next().await? {
            let mut hashes = vec![0; segment.selection.get_row_count()];
            for index in 0..scan.get_spec().schema.fields().len() {
                (segment.get_column(index).and_then(|column| mix_column(&mut hashes, column)))
                    .map_err(|error| report_read_error(scan.get_spec(), &error))?;
            }
            hashes.iter_mut().for_each(|hash| *hash = mix_value(*hash, 0));
            let position = segment.list_origins()[0].first_position;
            segments.push(HashedSegment {
                set_index,
                position,
                selection: segment.selection,
                hashes,
            });
            shoal_core::check_preemption()?;
        }
    }

    let row_count: usize = segments.iter().map(|it| it.selection.get_selected_count()).sum();
    let mut sums = vec![0_u64; (row_count / ROWS_PER_BUCKET).next_power_of_two()];
    let index_mask = sums.len() - 1;
    let get_bucket = move |hash: u64| (hash >> 32) as usize & index_mask;
    for HashedSegment { set_index, selection, hashes, .. } in &segments {
        let sign = if *set_index < removed.len() { u64::MAX } else { 1 };
        for (&hash, &is_selected) in zip(hashes, &*selection.get_mask()) {
            // The bits that select the bucket are equal in all its rows, so they are mixed again.
            let term = mix_value(hash, 1).wrapping_mul(sign * u64::from(is_selected));
            sums[get_bucket(hash)] = sums[get_bucket(hash)].wrapping_add(term);
        }
        shoal_core::check_preemption()?;
    }
    let is_balanced = Vec::from_iter(sums.into_iter().map(|sum| sum == 0));
    let mut masks = vec![RowMask::default(); removed.len() + added.len()];
    for HashedSegment { set_index, position, mut selection, hashes } in segments {
        selection.retain_values(&hashes, |hash| is_balanced[get_bucket(hash)]);
        masks[set_index].add_segment(position, &selection);
    }
    Ok(masks)
}

/// Unequal values get unequal hashes, except by chance. Those of other types are never equal.
fn mix_column(hashes: &mut [u64], column: &Vector) -> Result<(), ArrowError> {
    fn mix_values(hashes: &mut [u64], values: impl Iterator<Item = Option<u64>>) {
        for (hash, value) in zip(hashes, values) {
            let tag = u64::from(value.is_some());
            *hash = mix_value(hash.wrapping_add(tag), value.unwrap_or(NULL_HASH));
        }
    }
    let hash_string = |text: &str| xxh3_64(text.as_bytes());
    let Some(CodedVector { codes, values, .. }) = column.as_coded() else {
        let array = column.to_array()?;
        match array.as_string_view_opt() {
            Some(strings) => mix_values(hashes, strings.iter().map(|it| it.map(hash_string))),
            None => {
                let seed = RandomState::new().hash_one(());
                mix_values(hashes, (0..array.len() as u64).map(|row| Some(mix_value(seed, row))));
            }
        }
        return Ok(());
    };
    with_codes!(codes, |codes| {
        let codes = codes.iter().map(|code| Some(code.widen()).filter(|&code| code != 0));
        match values {
            &Values::Integers { base } => {
                mix_values(hashes, codes.map(|it| Some((base as u64).wrapping_add(it?))));
            }
            Values::Strings(strings) => {
                let table = Vec::from_iter(strings.iter().map(|it| it.map(hash_string)));
                mix_values(hashes, codes.map(|it| table[it? as usize]));
            }
            Values::Floats(floats) => {
                mix_values(
                    hashes,
                    zip(codes, floats).map(|(it, value)| it.map(|_| value.to_bits())),
                );
            }
            Values::Numbers(numbers) => {
                mix_values(hashes, codes.map(|it| Some(numbers[it? as usize] as u64)));
            }
        }
    });
    Ok(())
}

/// For a given `hash` it is a bijection of `value`, and the other way round.
fn mix_value(hash: u64, value: u64) -> u64 {
    let mix_bits = |bits: u64| (bits ^ (bits >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mix_bits(mix_bits(hash.rotate_left(23) ^ value ^ NULL_HASH))
}
