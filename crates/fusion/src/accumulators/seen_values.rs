//! Drops the rows whose value their group has already seen, before they are decoded for a `DISTINCT`
//! aggregate.

use std::iter::zip;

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
    /// Removes some of the repeated pairs of `entries` and `values` from `selection`. The entries of the
    /// rows that it does not have must be spare ones.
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
        let mut test_row = |entry: u32, code: u64| {
            let offset = code.wrapping_add(shift);
            if code == 0 || offset >= length {
                return code != 0;
            }
            let position = u64::from(entry) * length + offset;
            let (word, bit) = (&mut words[position as usize / 64], 1 << (position % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        let is_new = with_codes!(&vector.codes, |codes| {
            Vec::from_iter(
                zip(entries, &codes[..]).map(|(&entry, code)| test_row(entry, code.widen())),
            )
        });
        selection.retain_values(&is_new, |is_new| is_new);
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}
