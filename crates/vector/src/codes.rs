//! Arrays of unsigned integers of any width.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, PrimitiveArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, UInt8Type, UInt16Type, UInt32Type, UInt64Type};
use arrow::error::Result;

use crate::loops::map_values;

const SMALL_TABLE_LENGTH: usize = 16;

/// The codes of a vector, or the indices of rows.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants are named after their types")]
pub enum Codes {
    U8(ScalarBuffer<u8>),
    U16(ScalarBuffer<u16>),
    U32(ScalarBuffer<u32>),
    U64(ScalarBuffer<u64>),
}

/// Evaluates `$body` with `$buffer` bound to the typed buffer of a `&Codes`.
#[macro_export]
macro_rules! with_codes {
    ($codes:expr, |$buffer:ident| $body:expr) => {
        match $codes {
            $crate::Codes::U8($buffer) => $body,
            $crate::Codes::U16($buffer) => $body,
            $crate::Codes::U32($buffer) => $body,
            $crate::Codes::U64($buffer) => $body,
        }
    };
}

/// An element of [`Codes`].
pub trait Code: ArrowNativeType + Ord {
    /// The Arrow type of an array of these.
    type Arrow: ArrowPrimitiveType<Native = Self>;

    /// Returns the low bits of `value`.
    fn narrow(value: u64) -> Self;

    /// Returns this code as the widest type.
    fn widen(self) -> u64;
}

macro_rules! implement_code {
    ($($native:ty, $variant:ident, $arrow:ty;)*) => {$(
        impl Code for $native {
            type Arrow = $arrow;

            #[inline(always)]
            fn narrow(value: u64) -> Self {
                value as Self
            }

            #[inline(always)]
            fn widen(self) -> u64 {
                self as u64
            }
        }

        impl From<Vec<$native>> for Codes {
            fn from(codes: Vec<$native>) -> Self {
                Self::$variant(codes.into())
            }
        }
    )*};
}

implement_code! {
    u8, U8, UInt8Type;
    u16, U16, UInt16Type;
    u32, U32, UInt32Type;
    u64, U64, UInt64Type;
}

impl Codes {
    /// Returns `compute_code` of each of `values`, in the narrowest type that holds `max_code`.
    pub fn from_values<T: Copy>(
        values: &[T],
        max_code: u64,
        compute_code: impl Fn(T) -> u64,
    ) -> Self {
        match max_code {
            0..=0xff => map_values(values, |value| compute_code(value) as u8).into(),
            0x100..=0xffff => map_values(values, |value| compute_code(value) as u16).into(),
            0x1_0000..=0xffff_ffff => map_values(values, |value| compute_code(value) as u32).into(),
            _ => map_values(values, compute_code).into(),
        }
    }

    /// Returns the number of codes.
    pub fn get_count(&self) -> usize {
        with_codes!(self, |codes| codes.len())
    }

    /// Returns the code of one row.
    pub fn get_code(&self, row_index: usize) -> u64 {
        with_codes!(self, |codes| codes[row_index].widen())
    }

    /// Returns the element of `table` at each code.
    pub fn gather_from<T: Copy + Default>(&self, table: &[T]) -> Vec<T> {
        with_codes!(self, |codes| gather_values(table, codes))
    }

    /// Returns the codes at `indices`.
    pub fn take_rows(&self, indices: &Self) -> Self {
        match (self, indices) {
            (Self::U8(table), Self::U8(indices)) if table.len() <= SMALL_TABLE_LENGTH => {
                gather_small_values(table, indices).into()
            }
            _ => with_codes!(self, |codes| indices.gather_from(codes).into()),
        }
    }

    /// Returns the row of `array` at each code, or NULL where `nulls` has one.
    pub(crate) fn take_from(
        &self,
        array: &dyn Array,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        with_codes!(self, |codes| take(array, &create_index_array(codes, nulls), None))
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        with_codes!(self, |codes| codes.inner().capacity())
    }
}

fn gather_values<T: Copy + Default, C: Code>(table: &[T], indices: &[C]) -> Vec<T> {
    // The compiler does not unroll a loop that has a bounds check.
    let (index_groups, last_indices) = indices.as_chunks::<8>();
    let mut groups = Vec::<[T; 8]>::with_capacity(indices.len().div_ceil(8));
    groups.extend(index_groups.iter().map(|&[a, b, c, d, e, f, g, h]| {
        let get = |index: C| table[index.as_usize()];
        [get(a), get(b), get(c), get(d), get(e), get(f), get(g), get(h)]
    }));
    let mut values = groups.into_flattened();
    values.extend(last_indices.iter().map(|index| table[index.as_usize()]));
    values
}

/// Compares each index with every position in `table`, which vectorises where a lookup does not.
fn gather_small_values(table: &[u8], indices: &[u8]) -> Vec<u8> {
    let mut padded = [0; SMALL_TABLE_LENGTH];
    padded[..table.len()].copy_from_slice(table);
    map_values(indices, move |index| {
        let mask_entry =
            |position: usize| padded[position] & u8::from(index == position as u8).wrapping_neg();
        (0..SMALL_TABLE_LENGTH).map(mask_entry).fold(0, |value, entry| value | entry)
    })
}

fn create_index_array<C: Code>(
    codes: &ScalarBuffer<C>,
    nulls: Option<NullBuffer>,
) -> PrimitiveArray<C::Arrow> {
    PrimitiveArray::new(codes.clone(), nulls)
}
