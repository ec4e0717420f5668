//! `min` and `max` of strings. Most rows take one comparison of integers.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, MAX_INLINE_VIEW_LEN, StringViewBuilder,
};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::general::convert_rows_to_states;

const PREFIX_BYTES: usize = MAX_INLINE_VIEW_LEN as usize;

pub(super) struct StringExtrema {
    /// How a string must compare with a group's extremum to replace it.
    direction: Ordering,
    extrema: Vec<Extremum>,
    /// The bytes after the prefix, for the groups that have had a long extremum.
    suffixes: Vec<Vec<u8>>,
    suffix_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Extremum {
    /// The first [`PREFIX_BYTES`], padded with zeros, and then the length plus 1, where all longer
    /// strings count as one byte longer. It is 0 for NULL. Keys that differ compare as strings do.
    key: [u64; 2],
    suffix_index: Option<u32>,
}

impl StringExtrema {
    pub(super) fn new(direction: Ordering) -> Self {
        Self { direction, extrema: Vec::new(), suffixes: Vec::new(), suffix_bytes: 0 }
    }
}

/// If `function` is a `min` or a `max` of strings, returns the `direction` of its [`StringExtrema`].
pub(crate) fn find_string_direction(function: &AggregateFunctionExpr) -> Option<Ordering> {
    match (function.fun().name(), function.field().data_type()) {
        ("min", DataType::Utf8View) => Some(Ordering::Less),
        ("max", DataType::Utf8View) => Some(Ordering::Greater),
        _ => None,
    }
}

/// `prefix` has the bytes in little-endian order, as a view does.
fn create_key(prefix: u128, length: usize) -> [u64; 2] {
    let key = prefix.swap_bytes() | (length.min(PREFIX_BYTES + 1) + 1) as u128;
    [(key >> 64) as u64, key as u64]
}

impl GroupsAccumulator for StringExtrema {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.extrema.resize(group_count, Extremum::default());
        let strings = arguments[0].as_string_view();
        let filter = filter.filter(|filter| filter.true_count() < filter.len());
        for (row, (&group, &view)) in std::iter::zip(groups, strings.views()).enumerate() {
            if strings.is_null(row) || filter.is_some_and(|it| it.is_null(row) || !it.value(row)) {
                continue;
            }
            let (length, mut prefix, mut suffix) = (view as u32 as usize, view >> 32, &[][..]);
            if length > PREFIX_BYTES {
                let (bytes, mut padded) = (strings.value(row).as_bytes(), [0; size_of::<u128>()]);
                padded[..PREFIX_BYTES].copy_from_slice(&bytes[..PREFIX_BYTES]);
                (prefix, suffix) = (u128::from_le_bytes(padded), &bytes[PREFIX_BYTES..]);
            }
            let (key, extremum) = (create_key(prefix, length), &mut self.extrema[group]);
            let order = key.cmp(&extremum.key).then_with(|| match extremum.suffix_index {
                Some(index) if !suffix.is_empty() => suffix.cmp(&self.suffixes[index as usize]),
                _ => Ordering::Equal,
            });
            if order != self.direction && extremum.key != [0, 0] {
                continue;
            }
            extremum.key = key;
            if !suffix.is_empty() {
                let index = *extremum.suffix_index.get_or_insert_with(|| {
                    self.suffixes.push(Vec::new());
                    self.suffixes.len() as u32 - 1
                });
                let stored = &mut self.suffixes[index as usize];
                self.suffix_bytes -= stored.capacity();
                suffix.clone_into(stored);
                self.suffix_bytes += stored.capacity();
            }
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(self.direction), arguments, filter)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let extrema = emit_to.take_needed(&mut self.extrema);
        let (mut strings, mut bytes) =
            (StringViewBuilder::with_capacity(extrema.len()), Vec::new());
        for Extremum { key, suffix_index } in extrema {
            let Some(length) = usize::from(key[1] as u8).checked_sub(1) else {
                strings.append_null();
                continue;
            };
            key.map(u64::to_be_bytes).as_flattened()[..length.min(PREFIX_BYTES)]
                .clone_into(&mut bytes);
            if let Some(index) = suffix_index.filter(|_| length > PREFIX_BYTES) {
                bytes.extend_from_slice(&self.suffixes[index as usize]);
            }
            strings.try_append_value(str::from_utf8(&bytes).map_err(ArrowError::from)?)?;
        }
        Ok(Arc::new(strings.finish()))
    }

    fn size(&self) -> usize {
        size_of_val(&*self.extrema) + size_of_val(&*self.suffixes) + self.suffix_bytes
    }
}
