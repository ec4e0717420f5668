//! Collects the elements of an array parameter.
//!
//! A `ScalarValue` is many times as large as its value in an Arrow array, so only a few are kept.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Field};
use datafusion::scalar::ScalarValue;

const CHUNK_VALUE_COUNT: usize = 4096;

/// Its methods return `None` if a value does not fit the common type.
pub(super) struct ListBuilder {
    data_type: DataType,
    /// Each decimal has its own scale, and a list needs one that loses no digit.
    max_scale: Option<i8>,
    values: Vec<ScalarValue>,
    chunks: Vec<ArrayRef>,
}

impl ListBuilder {
    pub(super) fn new(data_type: DataType) -> Self {
        Self { data_type, max_scale: None, values: Vec::new(), chunks: Vec::new() }
    }

    pub(super) fn add_value(mut self, value: ScalarValue) -> Option<Self> {
        if let ScalarValue::Decimal128(Some(_), _, scale)
        | ScalarValue::Decimal256(Some(_), _, scale) = value
        {
            self.max_scale = self.max_scale.max(Some(scale));
            self.data_type = match (&self.data_type, &value) {
                (DataType::Decimal128(..), ScalarValue::Decimal128(..)) => {
                    DataType::Decimal128(DECIMAL128_MAX_PRECISION, self.max_scale?)
                }
                _ => DataType::Decimal256(DECIMAL256_MAX_PRECISION, self.max_scale?),
            };
        }
        self.values.push(value);
        if self.values.len() == CHUNK_VALUE_COUNT {
            self.flush_values()?;
        }
        Some(self)
    }

    pub(super) fn finish(mut self) -> Option<ScalarValue> {
        self.flush_values()?;
        let options = CastOptions { safe: false, ..CastOptions::default() };
        for chunk in &mut self.chunks {
            *chunk = cast_with_options(chunk, &self.data_type, &options).ok()?;
        }
        let values = concat(&Vec::from_iter(self.chunks.iter().map(AsRef::as_ref))).ok()?;
        let field = Arc::new(Field::new_list_field(self.data_type, true));
        let offsets = OffsetBuffer::from_lengths([values.len()]);
        Some(ScalarValue::List(Arc::new(ListArray::try_new(field, offsets, values, None).ok()?)))
    }

    fn flush_values(&mut self) -> Option<()> {
        let values = self.values.drain(..).map(|value| value.cast_to(&self.data_type).ok());
        let values: Vec<_> = values.collect::<Option<_>>()?;
        self.chunks.push(ScalarValue::new_list_nullable(&values, &self.data_type).value(0));
        Some(())
    }
}
