//! Row-by-row evaluation, for kernels with several arguments of mixed types.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float64Type, Int32Type};
use datafusion::common::Result;

use super::Arguments;

/// The arguments of one call. None of them is NULL.
pub(super) struct Row<'a> {
    /// A constant has one value.
    columns: &'a [ArrayRef],
    index: usize,
}

impl Arguments<'_> {
    /// Maps each row in which no argument is NULL, and returns NULL for the others.
    pub(super) fn map_rows<A: FromIterator<Option<T>>, T>(
        &self,
        mut apply: impl FnMut(&Row) -> Result<T>,
    ) -> Result<A> {
        let columns = self.values[..self.values.len() - 1].iter().map(|value| {
            let column = value.to_array(1)?;
            let is_text = column.data_type().is_string();
            Ok(if is_text { cast(&column, &DataType::Utf8View)? } else { column })
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let has_untyped_null = columns.iter().any(|column| column.data_type().is_null());
        let results = (0..self.row_count).map(|index| {
            let row = Row { columns: &columns, index };
            let is_null =
                has_untyped_null || columns.iter().any(|it| it.is_null(row.get_index(it)));
            (!is_null).then(|| apply(&row)).transpose()
        });
        results.collect()
    }
}

impl Row<'_> {
    pub(super) fn get_value<T: ArrowPrimitiveType>(&self, argument_index: usize) -> T::Native {
        let column = &self.columns[argument_index];
        column.as_primitive::<T>().value(self.get_index(column))
    }

    pub(super) fn get_integer(&self, argument_index: usize) -> i32 {
        self.get_value::<Int32Type>(argument_index)
    }

    pub(super) fn get_float(&self, argument_index: usize) -> f64 {
        self.get_value::<Float64Type>(argument_index)
    }

    pub(super) fn get_text(&self, argument_index: usize) -> &str {
        let column = &self.columns[argument_index];
        column.as_string_view().value(self.get_index(column))
    }

    pub(super) fn get_bytes(&self, argument_index: usize) -> &[u8] {
        let column = &self.columns[argument_index];
        column.as_binary::<i32>().value(self.get_index(column))
    }

    fn get_index(&self, column: &ArrayRef) -> usize {
        self.index.min(column.len() - 1)
    }
}
