//! Drops the rows that cannot change a `min` or a `max` of strings, before they are decoded.

use std::cmp::Ordering;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::StringViewArray;
use shoal_vector::{Code, Selection, Values, Vector, with_codes};

/// With more entries for each row, clearing their ranks costs more than comparing the strings.
const MAX_ENTRIES_PER_ROW: usize = 8;

pub(super) struct ExtremeCodes {
    is_min: bool,
    /// A join's attribute has one dictionary for all segments.
    dictionary: Option<Arc<StringViewArray>>,
    /// The greatest rank of each entry among the rows with `dictionary`. NULL has the rank 0.
    ranks: Vec<u32>,
}

impl ExtremeCodes {
    /// `direction` is how a string must compare with an extremum to replace it.
    pub(super) fn new(direction: Ordering) -> Self {
        Self { is_min: direction.is_lt(), dictionary: None, ranks: Vec::new() }
    }

    /// Removes from `selection` rows whose value is no better than an earlier one of their entry.
    pub(super) fn drop_dominated_rows(
        &mut self,
        values: &Vector,
        entries: &[u32],
        entry_count: usize,
        selection: &mut Selection,
    ) {
        let Some(vector) = values.as_coded() else { return };
        let Values::Strings(strings) = &vector.values else { return };
        if !self.dictionary.as_ref().is_some_and(|it| Arc::ptr_eq(it, strings)) {
            if entry_count > MAX_ENTRIES_PER_ROW * entries.len() {
                return;
            }
            self.dictionary = Some(strings.clone());
            self.ranks.clear();
        }
        self.ranks.resize(entry_count, 0);
        // Negation reverses the order of all codes but 0.
        let factor = if self.is_min { u32::MAX } else { 1 };
        let (ranks, mask) = (&mut self.ranks[..], selection.get_mask());
        let mut is_better = vec![false; entries.len()];
        with_codes!(&vector.codes, |codes| {
            for (row, (&entry, code)) in zip(entries, codes).enumerate() {
                let rank = (code.widen() as u32).wrapping_mul(factor);
                let rank = rank * u32::from(mask[row]);
                if rank > ranks[entry as usize] {
                    (ranks[entry as usize], is_better[row]) = (rank, true);
                }
            }
        });
        selection.retain_values(&is_better, |is_better| is_better);
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.ranks)
    }
}
