//! The rows that have passed every filter so far.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use arrow::error::{ArrowError, Result};

use crate::loops::{count_true, map_values, update_pairs};
use crate::{Code, CodedVector, Codes, Values, Vector, with_codes};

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
    /// Selects all of `row_count` rows.
    pub fn new(row_count: usize) -> Self {
        Self { row_count, selected_count: row_count, mask: None }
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
            *self = Self { selected_count: 0, mask: None, ..*self };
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
        if self.is_empty() {
            return;
        }
        let mask = with_codes!(codes, |codes| intersect_mask(self.mask.take(), codes, range));
        self.selected_count = count_true(&mask);
        self.mask = Some(mask);
    }

    /// Returns the indices of the selected rows, in ascending order.
    pub fn list_indices(&self) -> Codes {
        let mut indices = Vec::with_capacity(self.selected_count);
        let mask = pack_mask(&self.get_mask());
        for (mut bits, first_index) in mask.bit_chunks().iter_padded().zip((0_u32..).step_by(64)) {
            indices.extend((0..bits.count_ones()).map(|_| {
                let index = first_index + bits.trailing_zeros();
                bits &= bits - 1;
                index
            }));
        }
        indices.into()
    }
}

fn intersect_mask<C: Code>(
    mask: Option<Vec<bool>>,
    codes: &[C],
    range: RangeInclusive<u64>,
) -> Vec<bool> {
    let (first, last) = (C::narrow(*range.start()), C::narrow(*range.end()));
    let is_in_range = move |code: C| (first <= code) & (code <= last);
    let Some(mut mask) = mask else { return map_values(codes, is_in_range) };
    update_pairs(&mut mask, codes, move |is_selected, code| *is_selected &= is_in_range(code));
    mask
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
