//! Numbers the distinct values of a column of any type.

use std::sync::Arc;

use arrow::array::{ArrayRef, new_empty_array};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;

/// Values get IDs from 0, and are equal if `GROUP BY` finds them so. NULL is a value too.
pub(crate) struct Dictionary {
    data_type: DataType,
    values: Box<dyn GroupValues>,
}

impl Dictionary {
    /// Returns an empty dictionary for values of `data_type`.
    pub(crate) fn new(data_type: &DataType) -> Result<Self> {
        let schema = Arc::new(Schema::new(vec![Field::new("", data_type.clone(), true)]));
        Ok(Self {
            data_type: data_type.clone(),
            values: new_group_values(schema, &GroupClustering::None)?,
        })
    }

    /// Returns the ID of each of `values`.
    pub(crate) fn intern_values(&mut self, values: &ArrayRef) -> Result<Vec<usize>> {
        let mut ids = Vec::with_capacity(values.len());
        self.values.intern(std::slice::from_ref(values), &mut ids)?;
        Ok(ids)
    }

    /// Returns the number of distinct values.
    pub(crate) fn get_id_count(&self) -> usize {
        self.values.len()
    }

    /// Returns the size of the values and their hash table.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.values.size()
    }

    /// Returns the value of each ID.
    pub(crate) fn into_values(mut self) -> Result<ArrayRef> {
        if self.values.is_empty() {
            return Ok(new_empty_array(&self.data_type));
        }
        Ok(self.values.emit(EmitTo::All)?.remove(0))
    }
}
