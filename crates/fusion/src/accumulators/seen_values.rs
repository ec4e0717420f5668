//! Drops the rows whose value their group has already seen, before they are decoded for a `DISTINCT`
//! aggregate.

use shoal_vector::loops::update_pairs;
use shoal_vector::{Code, Selection, Values, Vector, with_codes};

/// The bitmap fits the CPU's second-level cache.
const MAX_BIT_COUNT: u64 = 8 << 20;

/// A bit for each entry and each integer of a range that the first vector decides. A row whose bit
/// does not exist is kept, so this is only a filter.
#[derive(Default)]
pub(super) struct SeenValues {
    /// The first integer of the range, and its length.
    range: Option<(i64, u64)>,
    words: Vec<u64>,
}

impl SeenValues {
    /// Removes from `selection` some of the rows whose pair of `entries` and `values` an earlier call had.
    pub(super) fn drop_repeated_rows(
        &mut self,
        values: &Vector,
        entries: &[u32],
        entry_count: usize,
        selection: &mut Selection,
    ) {
        let Some(vector) = values.as_coded() else { return };
        let Values::Integers { base } = vector.values else { return };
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
        // A value outside the range has the bit of a spare entry, which is never set.
        let mut positions = entries.to_vec();
        with_codes!(&vector.codes, |codes| update_pairs(
            &mut positions,
            codes,
            move |entry, code| {
                let offset = code.widen().wrapping_add(shift);
                let position = (u64::from(*entry) * length).wrapping_add(offset);
                *entry = if (code != 0) & (offset < length) { position as u32 } else { 0 };
            }
        ));
        // Only loads, so that the rows of a frequent value do not wait for each other.
        let seen_words = &*words;
        selection.retain_values(&positions, move |position| {
            seen_words[position as usize / 64] >> (position % 64) & 1 == 0
        });
        for position in selection.list_indices().gather_from(&positions) {
            words[position as usize / 64] |= u64::from(position > 0) << (position % 64);
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}
