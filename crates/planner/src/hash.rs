//! The hash that assigns rows to buckets.
//!
//! Nodes of different platforms and versions must agree on it, which DataFusion's hash does not
//! promise. Values that compare equal have equal hashes, whatever their encoding. Changing any
//! result changes the format of a stored plan.

use arrow::array::{Array, ArrayAccessor, ArrayIter, ArrayRef, AsArray, OffsetSizeTrait};
use arrow::buffer::{OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Float16Type, Float32Type, Float64Type};
use xxhash_rust::xxh3::xxh3_64;

const NULL_HASH: u64 = 0x6a09_e667_f3bc_c908;
/// 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns the bucket of each of the `row_count` rows of `keys`. Shuffles use the `seed` 0, and
/// another seed divides the rows of one of their buckets.
pub fn assign_buckets(
    keys: &[ArrayRef],
    row_count: usize,
    bucket_count: u32,
    seed: u64,
) -> Vec<u32> {
    let hashes = hash_rows(keys, row_count).into_iter();
    let reseed = |hash| if seed == 0 { hash } else { mix(hash, seed) };
    hashes.map(|hash| select_bucket(reseed(hash), bucket_count)).collect()
}

/// Returns the bucket of a result of [`hash_rows`].
pub(crate) fn select_bucket(hash: u64, bucket_count: u32) -> u32 {
    (((mix(hash, 0) >> 32) * u64::from(bucket_count)) >> 32) as u32
}

pub(crate) fn mix(hash: u64, value: u64) -> u64 {
    let product = u128::from(hash.rotate_left(23) ^ value ^ NULL_HASH) * u128::from(MULTIPLIER);
    (product >> 64) as u64 ^ product as u64
}

/// Returns a hash of each of the `row_count` rows of `columns`.
pub fn hash_rows(columns: &[ArrayRef], row_count: usize) -> Vec<u64> {
    let mut hashes = vec![0; row_count];
    for column in columns {
        for (hash, value) in hashes.iter_mut().zip(encode_column(column)) {
            *hash = mix(*hash, value);
        }
    }
    hashes
}

/// Reduces each value to 64 bits, which need not be uniform.
fn encode_column(column: &dyn Array) -> Vec<u64> {
    let mut values = encode_valid_values(column);
    if let Some(nulls) = column.logical_nulls().filter(|nulls| nulls.null_count() > 0) {
        for (value, is_valid) in values.iter_mut().zip(&nulls) {
            *value = if is_valid { *value } else { NULL_HASH };
        }
    }
    values
}

/// Like [`encode_column`], with any result for a NULL.
fn encode_valid_values(column: &dyn Array) -> Vec<u64> {
    match column.data_type() {
        DataType::Boolean => column.as_boolean().values().iter().map(u64::from).collect(),
        DataType::Float16 => encode_floats(column.as_primitive::<Float16Type>().values()),
        DataType::Float32 => encode_floats(column.as_primitive::<Float32Type>().values()),
        DataType::Float64 => encode_floats(column.as_primitive::<Float64Type>().values()),
        DataType::Utf8 => encode_bytes(column.as_string::<i32>()),
        DataType::LargeUtf8 => encode_bytes(column.as_string::<i64>()),
        DataType::Utf8View => encode_bytes(column.as_string_view()),
        DataType::Binary => encode_bytes(column.as_binary::<i32>()),
        DataType::LargeBinary => encode_bytes(column.as_binary::<i64>()),
        DataType::BinaryView => encode_bytes(column.as_binary_view()),
        DataType::FixedSizeBinary(_) => encode_bytes(column.as_fixed_size_binary()),
        DataType::Struct(_) => hash_rows(column.as_struct().columns(), column.len()),
        DataType::List(_) => {
            encode_lists(column.as_list::<i32>().offsets(), column.as_list::<i32>().values())
        }
        DataType::LargeList(_) => {
            encode_lists(column.as_list::<i64>().offsets(), column.as_list::<i64>().values())
        }
        DataType::Map(..) => encode_lists(column.as_map().offsets(), column.as_map().entries()),
        DataType::Dictionary(..) if !column.as_any_dictionary().values().is_empty() => {
            let dictionary = column.as_any_dictionary();
            let values = encode_column(dictionary.values());
            dictionary.normalized_keys().into_iter().map(|key| values[key]).collect()
        }
        other => match other.primitive_width() {
            Some(1) => encode_integers::<i8>(column),
            Some(2) => encode_integers::<i16>(column),
            Some(4) => encode_integers::<i32>(column),
            Some(8) => encode_integers::<i64>(column),
            Some(width) => encode_wide_values(column, width),
            // One bucket for all values is slow but correct.
            None => vec![0; column.len()],
        },
    }
}

fn encode_floats<T: Copy + Into<f64>>(values: &[T]) -> Vec<u64> {
    // Adding zero turns -0.0 into 0.0.
    let encode = |value: f64| if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() };
    values.iter().map(|&value| encode(value.into())).collect()
}

fn encode_bytes<A: ArrayAccessor<Item: AsRef<[u8]>>>(column: A) -> Vec<u64> {
    ArrayIter::new(column).map(|value| value.map_or(0, |value| xxh3_64(value.as_ref()))).collect()
}

fn encode_integers<T: ArrowNativeType + Into<i64>>(column: &dyn Array) -> Vec<u64> {
    let data = column.to_data();
    let values = ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset(), data.len());
    values.iter().map(|&value| value.into() as u64).collect()
}

/// Decimals and intervals, as their little-endian bytes.
fn encode_wide_values(column: &dyn Array, width: usize) -> Vec<u64> {
    let data = column.to_data();
    data.buffers()[0]
        .chunks_exact(width)
        .skip(data.offset())
        .take(data.len())
        .map(xxh3_64)
        .collect()
}

fn encode_lists<O: OffsetSizeTrait>(offsets: &OffsetBuffer<O>, elements: &dyn Array) -> Vec<u64> {
    let start = offsets[0].as_usize();
    let end = offsets[offsets.len() - 1].as_usize();
    let mut elements = encode_column(&elements.slice(start, end - start)).into_iter();
    offsets.lengths().map(|length| elements.by_ref().take(length).fold(0, mix)).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, ListArray, StringArray};
    use arrow::compute::cast;
    use arrow::datatypes::Int64Type;
    use itertools::Itertools;

    use super::*;

    fn hash_column(column: &dyn Array) -> Vec<u32> {
        assign_buckets(&[column.slice(0, column.len())], column.len(), u32::MAX, 0)
    }

    #[test]
    fn equal_floats_have_equal_hashes() {
        let hashes = hash_column(&Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        assert_eq!((hashes[0], hashes[2]), (hashes[1], hashes[3]));
        assert_ne!(hashes[0], hashes[2]);
    }

    #[test]
    fn hash_of_text_is_independent_of_its_encoding() {
        let text = StringArray::from(vec![Some("a"), None, Some(""), Some("longer than one view")]);
        let dictionary = DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into());
        for encoding in [DataType::LargeUtf8, DataType::Utf8View, dictionary] {
            assert_eq!(hash_column(&cast(&text, &encoding).unwrap()), hash_column(&text));
        }
        assert!(hash_column(&text).iter().all_unique());
    }

    #[test]
    fn hash_is_independent_of_slicing() {
        let rows = [Some(vec![Some(1), None]), None, Some(vec![]), Some(vec![None, Some(1)])];
        let lists: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(rows));
        let decimals = cast(&Int64Array::from(vec![1, 2, 3]), &DataType::Decimal128(9, 2)).unwrap();
        for column in [lists, decimals] {
            let hashes = hash_column(&column);
            assert!(hashes.iter().all_unique());
            assert_eq!(hash_column(&column.slice(1, column.len() - 1)), hashes[1..]);
        }
    }

    #[test]
    fn regular_keys_fill_buckets_evenly() {
        for stride in [1, 64, 1000, 1 << 32] {
            let keys = Int64Array::from_iter_values((0..64_000).map(|index| index * stride));
            let counts = assign_buckets(&[Arc::new(keys)], 64_000, 64, 0).into_iter().counts();
            assert!((0..64).all(|bucket| (850..1150).contains(&counts[&bucket])), "{counts:?}");
        }
    }

    #[test]
    fn hash_does_not_change_between_versions() {
        let keys: [ArrayRef; 2] = [
            Arc::new(Int64Array::from(vec![Some(1), Some(-1), None])),
            Arc::new(StringArray::from(vec!["a", "b", "c"])),
        ];
        assert_eq!(assign_buckets(&keys, 3, 1024, 0), [512, 510, 281]);
    }
}
