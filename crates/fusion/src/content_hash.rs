//! Identifies arrays by the bytes of their buffers.

use std::hash::Hash;

use arrow::array::{ArrayData, ArrayRef};
use arrow::buffer::Buffer;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

/// Returns a hash that determines the values of `arrays`, given their type. Equal values in another
/// layout have another hash.
pub(crate) fn hash_arrays<'a>(arrays: impl Iterator<Item = &'a ArrayRef>) -> u128 {
    // Arrays of strings share buffers. Each is retained, so that its address is not reused.
    let mut known_buffers = FxHashMap::default();
    let mut hash_buffer = |buffer: &Buffer| {
        let entry = known_buffers.entry((buffer.as_ptr(), buffer.len()));
        entry.or_insert_with(|| (xxh3_128(buffer), buffer.clone())).0
    };
    let mut hasher = Xxh3Default::new();
    let mut pending: Vec<ArrayData> = arrays.map(|array| array.to_data()).collect();
    while let Some(data) = pending.pop() {
        let nulls = data.nulls().map(|nulls| (nulls.offset(), hash_buffer(nulls.buffer())));
        let buffers: Vec<_> = data.buffers().iter().map(&mut hash_buffer).collect();
        (data.offset(), data.len(), nulls, buffers).hash(&mut hasher);
        pending.extend_from_slice(data.child_data());
    }
    hasher.digest128()
}
