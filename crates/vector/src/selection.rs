//! The rows that have passed every filter so far.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use arrow::error::{ArrowError, Result};

use crate::loops::{count_true, map_values, update_pairs};
use crate::{Code, CodedVector, Codes, Values, Vector, with_codes};

/// Reading one selected row costs as much as streaming this many.
const MIN_ROWS_PER_RANDOM_READ: usize = 64;

/// A subset of `row_count` rows.
///
/// Its mask has a byte for each row, not a bit, so that loops over codes need no packing.
#[derive(Clone, Debug)]
pub struct Selection {
    row_count: usize,
    selected_count: usize,
    /// `None` if all rows are selected, or none.
    mask: Option<Vec<bool>>,
}

impl Selection {
    /// The number of values that [`Self::retain_listed`] compares in one pass.
    pub const LIST_LENGTH: usize = 8;

    /// Selects all of `row_count` rows.
    pub fn new(row_count: usize) -> Self {
        Self { row_count, selected_count: row_count, mask: None }
    }

    /// Selects the rows whose bit is set.
    pub fn from_bits(bits: &BooleanBuffer) -> Self {
        let mask = Some(unpack_mask(bits));
        Self { row_count: bits.len(), selected_count: bits.count_set_bits(), mask }
    }

    /// Returns a bit for each row, which is set if it is selected.
    pub fn to_bitmap(&self) -> BooleanBuffer {
        pack_mask(&self.get_mask())
    }

    /// Deselects all rows.
    pub fn clear_rows(&mut self) {
        *self = Self { selected_count: 0, mask: None, ..*self };
    }

    /// Also selects the rows that `other` does.
    pub fn add_rows(&mut self, other: Self) {
        if self.is_empty() || other.is_full() {
            *self = other;
        } else if let (Some(mask), Some(other)) = (&mut self.mask, &other.mask) {
            update_pairs(mask, other, |is_selected, other| *is_selected |= other);
            self.selected_count = count_true(mask);
        }
    }

    /// Returns the number of rows, selected or not.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of selected rows.
    pub fn get_selected_count(&self) -> usize {
        self.selected_count
    }

    /// Returns whether no row is selected.
    pub fn is_empty(&self) -> bool {
        self.selected_count == 0
    }

    /// Returns whether every row is selected.
    pub fn is_full(&self) -> bool {
        self.selected_count == self.row_count
    }

    /// Returns whether each row is selected.
    pub fn get_mask(&self) -> Cow<'_, [bool]> {
        self.mask.as_ref().map_or_else(|| vec![self.is_full(); self.row_count].into(), Cow::from)
    }

    /// Keeps the rows whose integer is in `range`. Returns false, and does nothing, if `vector`
    /// does not hold integers. A vector that lies wholly inside or outside the range is not read.
    pub fn retain_integers(&mut self, vector: &CodedVector, range: &RangeInclusive<i128>) -> bool {
        let Values::Integers { base } = vector.values else { return false };
        let first = range.start().saturating_sub(base.into()).max(1);
        let last = range.end().saturating_sub(base.into()).min(vector.max_code.into());
        if first > last {
            self.clear_rows();
        } else if (first as u64..=last as u64) != vector.get_code_range() {
            self.retain_codes(&vector.codes, first as u64..=last as u64);
        }
        true
    }

    /// Keeps the rows in which `vector` is true. It fails if `vector` is not boolean.
    pub fn retain_true(&mut self, vector: &Vector) -> Result<()> {
        match vector.as_coded() {
            Some(vector) if vector.data_type == DataType::Boolean => {
                self.retain_integers(vector, &(1..=1));
                Ok(())
            }
            _ => Err(ArrowError::ComputeError("a condition is not boolean".into())),
        }
    }

    /// Keeps the rows whose code is in `range`. Its bounds must fit the type of `codes`, except
    /// that it may end at `u64::MAX`.
    pub fn retain_codes(&mut self, codes: &Codes, range: RangeInclusive<u64>) {
        with_codes!(codes, |codes| self.retain_range(codes, range));
    }

    fn retain_range<C: Code>(&mut self, codes: &[C], range: RangeInclusive<u64>) {
        let (first, last) = (C::narrow(*range.start()), C::narrow(*range.end()));
        self.retain_values(codes, move |code| (first <= code) & (code <= last));
    }

    /// Keeps the rows that are not NULL and whose integer is in `list`, or is not if `is_negated`.
    /// Returns false, and does nothing, if `vector` does not hold integers.
    pub fn retain_listed(
        &mut self,
        vector: &CodedVector,
        list: &[i128; Self::LIST_LENGTH],
        is_negated: bool,
    ) -> bool {
        let Values::Integers { base } = vector.values else { return false };
        let list = list.map(|value| {
            let code = u64::try_from(value.saturating_sub(base.into())).ok();
            code.filter(|&code| code <= vector.max_code).unwrap_or(0)
        });
        with_codes!(&vector.codes, |codes| self.retain_listed_codes(codes, list, is_negated));
        true
    }

    fn retain_listed_codes<C: Code>(
        &mut self,
        codes: &[C],
        list: [u64; Self::LIST_LENGTH],
        is_negated: bool,
    ) {
        let list = list.map(C::narrow);
        self.retain_values(codes, move |code| {
            // With a loop over `list`, the compiler vectorises that loop instead of the rows.
            let [a, b, c, d, e, f, g, h] = list;
            let matches_pair = |left: C, right: C| (code == left) | (code == right);
            let is_listed =
                matches_pair(a, b) | matches_pair(c, d) | matches_pair(e, f) | matches_pair(g, h);
            (is_listed != is_negated) & (code != C::narrow(0))
        });
    }

    /// Keeps the rows whose element of `values` satisfies `predicate`, which should have no branch.
    pub fn retain_values<T: Copy + Default>(
        &mut self,
        values: &[T],
        predicate: impl Fn(T) -> bool,
    ) {
        if self.is_empty() {
            return;
        }
        if self.selected_count * MIN_ROWS_PER_RANDOM_READ < self.row_count {
            let indices = self.list_indices();
            return self
                .retain_indexed(&indices, &map_values(&indices.gather_from(values), predicate));
        }
        let mask = match self.mask.take() {
            None => map_values(values, predicate),
            Some(mut mask) => {
                update_pairs(&mut mask, values, move |is_selected, value| {
                    *is_selected &= predicate(value)
                });
                mask
            }
        };
        self.selected_count = count_true(&mask);
        self.mask = Some(mask);
    }

    /// Keeps the rows for which `results` is true. It corresponds to `indices`, which must be the
    /// result of [`Self::list_indices`].
    pub fn retain_indexed(&mut self, indices: &Codes, results: &[bool]) {
        let mask = self.mask.get_or_insert_with(|| vec![false; self.row_count]);
        with_codes!(indices, |indices| for (index, &result) in indices.iter().zip(results) {
            mask[index.widen() as usize] = result;
        });
        self.selected_count = count_true(results);
    }

    /// Returns the indices of the selected rows, in ascending order.
    pub fn list_indices(&self) -> Codes {
        if self.is_full() {
            return Vec::from_iter(0..self.row_count as u32).into();
        }
        // Eight indices are written at a time, so that their number is rarely mispredicted.
        let (mut indices, mut count) = (vec![0; self.selected_count + 8], 0);
        let mask = pack_mask(&self.get_mask());
        for (mut bits, first_index) in mask.bit_chunks().iter_padded().zip((0_u32..).step_by(64)) {
            let end = count + bits.count_ones() as usize;
            if bits == u64::MAX {
                indices[count..][..64]
                    .iter_mut()
                    .zip(first_index..)
                    .for_each(|(it, index)| *it = index);
                count = end;
            }
            while count < end {
                for index in &mut indices[count..][..8] {
                    *index = first_index + bits.trailing_zeros();
                    bits &= bits.wrapping_sub(1);
                }
                count += 8;
            }
            count = end;
        }
        indices.truncate(count);
        indices.into()
    }
}

/// Converts a byte for each row to a bit for each row.
pub(crate) fn pack_mask(mask: &[bool]) -> BooleanBuffer {
    // The product has the low bit of each of the eight bytes in its highest byte.
    let pack_byte = |bits: [bool; 8]| {
        (u64::from_le_bytes(bits.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let (chunks, remainder) = mask.as_chunks();
    let mut bytes = map_values(chunks, pack_byte);
    bytes.push(pack_byte(std::array::from_fn(|index| remainder.get(index) == Some(&true))));
    BooleanBuffer::new(bytes.into(), 0, mask.len())
}

/// Converts a bit for each row to a byte for each row.
pub(crate) fn unpack_mask(bits: &BooleanBuffer) -> Vec<bool> {
    let unpack_byte = |byte: u8| std::array::from_fn::<_, 8, _>(|index| byte >> index & 1 == 1);
    let mut mask = map_values(&bits.sliced(), unpack_byte).into_flattened();
    mask.truncate(bits.len());
    mask
}
