//! Collects the elements of an array parameter.
//!
//! A `ScalarValue` is many times as large as its value in an Arrow array, so only a few are kept.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::concat;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use datafusion::common::{Result, ScalarValue};
use shoal_functions::decimals::{CONVERT, NUMERIC};

const CHUNK_VALUE_COUNT: usize = 4096;

/// Its methods return `None` if a value does not fit the common type.
pub(super) struct ListBuilder {
    data_type: DataType,
    has_decimal: bool,
    values: Vec<ScalarValue>,
    chunks: Vec<ArrayRef>,
}

impl ListBuilder {
    pub(super) fn new(data_type: DataType) -> Self {
        Self { data_type, has_decimal: false, values: Vec::new(), chunks: Vec::new() }
    }

    pub(super) fn add_value(mut self, value: ScalarValue) -> Option<Self> {
        if value.data_type().is_decimal() && !value.is_null() {
            let own_type = match value {
                ScalarValue::Decimal128(_, _, scale) => {
                    DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale)
                }
                _ => NUMERIC,
            };
            let has_one_scale = !self.has_decimal || own_type == self.data_type;
            (self.data_type, self.has_decimal) =
                (if has_one_scale { own_type } else { NUMERIC }, true);
        }
        self.values.push(value);
        if self.values.len() == CHUNK_VALUE_COUNT {
            self.flush_values()?;
        }
        Some(self)
    }

    pub(super) fn finish(mut self) -> Option<ScalarValue> {
        self.flush_values()?;
        for chunk in self.chunks.iter_mut().filter(|it| *it.data_type() != self.data_type) {
            *chunk = CONVERT.evaluate_column(chunk, &self.data_type).ok()?;
        }
        let values = concat(&Vec::from_iter(self.chunks.iter().map(AsRef::as_ref))).ok()?;
        let field = Arc::new(Field::new_list_field(self.data_type, true));
        let offsets = OffsetBuffer::from_lengths([values.len()]);
        Some(ScalarValue::List(Arc::new(ListArray::try_new(field, offsets, values, None).ok()?)))
    }

    fn flush_values(&mut self) -> Option<()> {
        let values = self.values.drain(..).map(|value| convert_value(&value, &self.data_type).ok());
        let values: Vec<_> = values.collect::<Option<_>>()?;
        self.chunks.push(ScalarValue::new_list_nullable(&values, &self.data_type).value(0));
        Some(())
    }
}

fn convert_value(value: &ScalarValue, target: &DataType) -> Result<ScalarValue> {
    match target.is_decimal() {
        true => {
            ScalarValue::try_from_array(&CONVERT.evaluate_column(&value.to_array()?, target)?, 0)
        }
        false => value.cast_to(target),
    }
}
