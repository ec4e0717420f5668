//! Tells whether two runs of a nondeterministic stage gave the same rows, as most do.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::hash::hash_rows;

/// Returns the wrapping sum of a hash of each row and its bucket, which depends neither on the rows'
/// order nor on their division into batches. Bucket `i` starts at row `offsets[i]`.
///
/// Returns `None` if unequal rows could be mistaken for equal ones by more than chance.
pub fn compute_digest(rows: &RecordBatch, offsets: &[u32]) -> Option<u64> {
    if !rows.columns().iter().all(is_hashed_exactly) {
        return None;
    }
    let hashes = hash_rows(rows.columns(), rows.num_rows());
    let buckets = offsets.windows(2).map(|range| &hashes[range[0] as usize..range[1] as usize]);
    let terms = buckets.zip(0..).flat_map(|(hashes, bucket)| {
        hashes.iter().map(move |hash| xxh3_64_with_seed(&hash.to_le_bytes(), bucket))
    });
    Some(terms.fold(0, u64::wrapping_add))
}

/// [`hash_rows`] ignores the sign of a zero, and the contents of some nested types.
fn is_hashed_exactly(column: &ArrayRef) -> bool {
    let is_exact = |value: f64| value != 0.0 || value.is_sign_positive();
    match column.data_type() {
        DataType::Float16 => false,
        DataType::Float32 => {
            column.as_primitive::<Float32Type>().values().iter().all(|&it| is_exact(it.into()))
        }
        DataType::Float64 => {
            column.as_primitive::<Float64Type>().values().iter().all(|&it| is_exact(it))
        }
        DataType::Dictionary(..) => is_hashed_exactly(column.as_any_dictionary().values()),
        DataType::RunEndEncoded(..) => false,
        other => !other.is_nested(),
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::record_batch;
    use itertools::Itertools;

    use super::*;

    fn digest_ranks(ids: Vec<i64>, ranks: Vec<i64>, offsets: &[u32]) -> u64 {
        let rows = record_batch!(("id", Int64, ids), ("rank", Int64, ranks)).unwrap();
        compute_digest(&rows, offsets).unwrap()
    }

    #[test]
    fn digest_ignores_order_and_batching() {
        let first = digest_ranks(vec![2, 3], vec![20, 30], &[0, 1, 2]);
        let second = digest_ranks(vec![1], vec![10], &[0, 1, 1]);
        let whole = digest_ranks(vec![1, 2, 3], vec![10, 20, 30], &[0, 2, 3]);
        assert_eq!(first.wrapping_add(second), whole);
    }

    #[test]
    fn digest_differs_for_each_tie_break_and_bucket() {
        let cases = (1..=6).permutations(6).cartesian_product(0..=6);
        let mut digests =
            cases.map(|(ranks, split)| digest_ranks((1..=6).collect(), ranks, &[0, split, 6]));
        assert!(digests.all_unique());
    }

    #[test]
    fn negative_zero_has_no_digest() {
        let rows = record_batch!(("x", Float64, [0.0, -0.0])).unwrap();
        assert!(compute_digest(&rows.slice(0, 1), &[0, 1]).is_some());
        assert_eq!(compute_digest(&rows, &[0, 2]), None);
    }
}
