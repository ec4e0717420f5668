//! Drops the rows whose value their group has already seen, before they are decoded for a `DISTINCT`
//! aggregate.

use std::sync::Arc;

use arrow::array::{Array, StringViewArray};
use shoal_vector::loops::update_pairs;
use shoal_vector::{Code, Selection, Values, Vector, with_codes};

/// The bitmap fits the CPU's second-level cache.
const MAX_BIT_COUNT: u64 = 8 << 20;
/// Longer dictionaries of two segments are rarely equal.
const MAX_COMPARED_LENGTH: usize = 1024;

/// A bit for each entry and each integer of a range that the first vector decides. A row whose bit
/// does not exist is kept, so this is only a filter.
#[derive(Default)]
pub(super) struct SeenValues {
    /// The first integer of the range, and its length.
    range: Option<(i64, u64)>,
    words: Vec<u64>,
    /// The integers of strings are their codes in this.
    dictionary: Option<Arc<StringViewArray>>,
}

impl SeenValues {
    /// Removes from `selection` some of the rows whose pair of `entries` and `values` an earlier row had.
    pub(super) fn drop_repeated_rows(
        &mut self,
        values: &Vector,
        entries: &[u32],
        entry_count: usize,
        selection: &mut Selection,
    ) {
        let Some(vector) = values.as_coded() else { return };
        let base = match &vector.values {
            &Values::Integers { base } => base,
            Values::Strings(strings) => {
                let is_same = |known: &Arc<StringViewArray>| {
                    Arc::ptr_eq(known, strings)
                        || strings.len() <= MAX_COMPARED_LENGTH && known == strings
                };
                if !self.dictionary.as_ref().is_some_and(is_same) {
                    *self = Self { dictionary: Some(strings.clone()), ..Self::default() };
                }
                0
            }
            _ => return,
        };
        let (first, length) = *self.range.get_or_insert_with(|| {
            let slack = vector.max_code / 16;
            (base.saturating_sub_unsigned(slack), vector.max_code.saturating_add(2 * slack + 1))
        });
        let bit_count = length.saturating_mul(entry_count as u64);
        if bit_count > MAX_BIT_COUNT {
            return;
        }
        self.words.resize(bit_count.div_ceil(64) as usize, 0);
        let (words, shift) = (&mut self.words[..], base.wrapping_sub(first) as u64);
        let has_null_bit = self.dictionary.is_some();
        // A value outside the range has the bit of a spare entry, which is never set.
        let mut positions = entries.to_vec();
        with_codes!(&vector.codes, |codes| update_pairs(
            &mut positions,
            codes,
            move |entry, code| {
                let offset = code.widen().wrapping_add(shift);
                let position = (u64::from(*entry) * length).wrapping_add(offset);
                *entry = if ((code != 0) | has_null_bit) & (offset < length) {
                    position as u32
                } else {
                    0
                };
            }
        ));
        // Only loads, so that the rows of a frequent value do not wait for each other.
        let seen_words = &*words;
        selection.retain_values(&positions, move |position| {
            seen_words[position as usize / 64] >> (position % 64) & 1 == 0
        });
        let indices = selection.list_indices();
        let mark_position = |position: u32| {
            let word = &mut words[position as usize / 64];
            let is_new = *word >> (position % 64) & 1 == 0;
            *word |= u64::from(position > 0) << (position % 64);
            is_new
        };
        let is_new = Vec::from_iter(indices.gather_from(&positions).into_iter().map(mark_position));
        if is_new.contains(&false) {
            selection.retain_indexed(&indices, &is_new);
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}
