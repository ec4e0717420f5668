//! Rejects most keys that a small set lacks, for a tenth of the cost of a lookup in its hash table.

use shoal_vector::{Code, CodedVector, Selection, Values, Vector, with_codes};

/// A larger filter would not stay in the CPU's cache.
const MAX_KEY_COUNT: usize = 128 << 10;
const BITS_PER_KEY: usize = 32;
const MIN_BIT_COUNT: usize = 128 << 10;

/// One bit for each hash of a key.
pub(super) struct KeyFilter {
    words: Vec<u32>,
}

impl KeyFilter {
    /// Returns `None` if `keys` are many, or not all coded as integers.
    pub(super) fn new(keys: &[Vector]) -> Option<Self> {
        let key_count = keys.iter().map(Vector::get_row_count).sum::<usize>();
        let bit_count = MIN_BIT_COUNT.max(BITS_PER_KEY * key_count).next_power_of_two();
        let mut words = (key_count <= MAX_KEY_COUNT).then(|| vec![0; bit_count / 32])?;
        for key in keys {
            for hash in hash_keys(key, bit_count)? {
                words[hash as usize / 32] |= 1 << (hash % 32);
            }
        }
        Some(Self { words })
    }

    /// Deselects rows of `keys` that are certainly not in the set.
    pub(super) fn apply(&self, keys: &Vector, selection: &mut Selection) {
        if let Some(hashes) = hash_keys(keys, 32 * self.words.len()) {
            let (words, last_index) = (&self.words[..], self.words.len() - 1);
            let has_bit =
                move |hash: u32| words[(hash as usize / 32) & last_index] >> (hash % 32) & 1 == 1;
            selection.retain_values(&hashes, has_bit);
        }
    }
}

/// Returns numbers below `bit_count`, which is a power of two. That of a NULL is arbitrary.
fn hash_keys(keys: &Vector, bit_count: usize) -> Option<Vec<u32>> {
    let &CodedVector { ref codes, values: Values::Integers { base }, .. } = keys.as_coded()? else {
        return None;
    };
    let shift = u32::BITS - bit_count.ilog2();
    Some(with_codes!(codes, |codes| shoal_vector::loops::map_values(codes, move |code| {
        let key = base.wrapping_add_unsigned(code.widen());
        ((key ^ key >> 32) as u32).wrapping_mul(0x9e37_79b1) >> shift
    })))
}
