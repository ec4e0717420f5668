//! The format in which columns are cached, filtered and aggregated.
//!
//! A [`Vector`] stores one unsigned *code* for each row, in the narrowest type that holds them all.
//! Code 0 is NULL. What the others mean depends on its [`Values`]: an offset from a base, or an
//! index into a dictionary. A 16-byte decimal or string view thus usually shrinks to between 1 and
//! 4 bytes, and no loop needs a validity bitmap or more than one form for all logical types.

mod batch;
mod bit_planes;
mod buckets;
mod codes;
mod concat;
mod decode;
mod encode;
mod gather;
mod key_table;
pub mod loops;
mod packed;
mod selection;
mod serialization;
mod string_table;
#[cfg(test)]
mod tests;
mod value_index;

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::DataType;
use arrow::error::Result;

pub use crate::batch::VectorBatch;
pub use crate::codes::{Code, Codes};
pub use crate::decode::{create_integer_array, decode_integer_keys, has_integer_form};
pub use crate::encode::encode_integer_keys;
pub use crate::gather::GatherRun;
pub use crate::key_table::{KeyTable, NULL_KEY, hash_word};
pub use crate::packed::PackedVector;
pub use crate::selection::Selection;
pub use crate::serialization::{FORMAT_VERSION, read_vectors, write_vectors};
pub use crate::string_table::StringTable;
pub use crate::value_index::{SlotFunction, ValueIndex, list_search_keys};

/// A column of some rows. A clone shares its buffers.
#[derive(Clone, Debug)]
pub enum Vector {
    /// Codes and their meaning.
    Coded(CodedVector),
    /// A column without a compact form: nested values, mostly distinct strings, huge decimals.
    Plain(ArrayRef),
}

/// A column as one code for each row.
#[derive(Clone, Debug)]
pub struct CodedVector {
    /// The type of the decoded column.
    pub data_type: DataType,
    /// The code of each row.
    pub codes: Codes,
    /// Whether a code may be 0.
    pub has_nulls: bool,
    /// No code is greater.
    pub max_code: u64,
    /// What the codes other than 0 stand for.
    pub values: Values,
}

/// The meaning of the codes other than 0.
#[derive(Clone, Debug)]
pub enum Values {
    /// `base + code` is the integer that represents a number, a date, a time or a boolean. It is
    /// never `i64::MIN`.
    Integers {
        /// One less than the least value.
        base: i64,
    },
    /// The code is an index into these distinct strings, of which the first is a placeholder. The
    /// others ascend.
    Strings(Arc<StringViewArray>),
    /// The code is 1, and these are the values of the rows, with 0.0 for NULL.
    Floats(ScalarBuffer<f64>),
    /// The code is an index into these distinct integers, or bits of floats, of which the first is
    /// a placeholder. Only [`Vector::encode_group_key`] creates this form.
    Numbers(ScalarBuffer<i64>),
}

impl Vector {
    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        match self {
            Self::Coded(coded) => coded.codes.get_count(),
            Self::Plain(array) => array.len(),
        }
    }

    /// Returns the coded form, if the vector has one.
    pub fn as_coded(&self) -> Option<&CodedVector> {
        match self {
            Self::Coded(vector) => Some(vector),
            Self::Plain(_) => None,
        }
    }

    /// Returns the size of the vector's buffers.
    pub fn get_memory_bytes(&self) -> usize {
        let buffer_bytes = match self {
            Self::Plain(array) => array.get_array_memory_size(),
            Self::Coded(CodedVector { codes, values, .. }) => {
                codes.get_memory_bytes()
                    + match values {
                        Values::Integers { .. } => 0,
                        Values::Strings(strings) => strings.get_array_memory_size(),
                        Values::Floats(floats) => floats.inner().capacity(),
                        Values::Numbers(numbers) => numbers.inner().capacity(),
                    }
            }
        };
        size_of::<Self>() + buffer_bytes
    }

    /// Returns the size of the buffers that `previous` does not have too. Consecutive vectors of
    /// strings refer to the same Parquet dictionary and pages.
    pub fn measure_unshared_bytes(&self, previous: Option<&Self>) -> usize {
        let known = previous.map_or(&[][..], Self::get_string_buffers);
        let shared = (self.get_string_buffers().iter())
            .filter(|buffer| known.iter().any(|other| other.ptr_eq(buffer)));
        self.get_memory_bytes() - shared.map(Buffer::capacity).sum::<usize>()
    }

    fn get_string_buffers(&self) -> &[Buffer] {
        match self {
            Self::Plain(array) if let Some(strings) = array.as_string_view_opt() => {
                strings.data_buffers()
            }
            _ => &[],
        }
    }

    /// Returns the rows at `indices`, which must be in range.
    pub fn take_rows(&self, indices: &Codes) -> Result<Self> {
        Ok(match self {
            Self::Plain(array) => Self::Plain(indices.take_from(array, None)?),
            Self::Coded(vector) => {
                let values = match &vector.values {
                    Values::Floats(floats) => Values::Floats(indices.gather_from(floats).into()),
                    values => values.clone(),
                };
                let codes = vector.codes.take_rows(indices);
                let data_type = vector.data_type.clone();
                Self::Coded(CodedVector { codes, values, data_type, ..*vector })
            }
        })
    }
}

impl CodedVector {
    /// Returns the codes that may occur.
    pub fn get_code_range(&self) -> RangeInclusive<u64> {
        u64::from(!self.has_nulls)..=self.max_code
    }

    /// Returns a vector whose row `i` has the value of code `i`, unless it would have more than
    /// `max_row_count` rows. A function of this column can be evaluated on it, once for each
    /// distinct value, and be mapped to the rows by [`Vector::take_rows`].
    pub fn list_domain(&self, max_row_count: usize) -> Option<Vector> {
        if matches!(self.values, Values::Floats(_)) || self.max_code >= max_row_count as u64 {
            return None;
        }
        // Without this, a function's result would appear to have NULLs that no row has.
        let first_code = u64::from(!self.has_nulls).min(self.max_code);
        let codes: Vec<u64> = (0..=self.max_code).map(|code| code.max(first_code)).collect();
        Some(Vector::Coded(Self { codes: codes.into(), ..self.clone() }))
    }
}
