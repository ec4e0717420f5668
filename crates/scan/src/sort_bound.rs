//! Lets a top-N tell its scan which rows can no longer be among the first.
//!
//! The scan reads the row groups with the best bounds first, so that most others need no reading.

use std::ops::RangeInclusive;

use arrow::compute::SortOptions;
use arrow::error::ArrowError;
use parking_lot::Mutex;
use shoal_vector::has_integer_form;

use crate::row_group::SelectedRowGroup;
use crate::{ColumnRange, ScanSpec, Segment};

/// The last value of a top-N's first sort key that can still be in its result.
pub struct SortBound {
    /// The key's column. It has all values.
    column: ColumnRange,
    options: SortOptions,
    /// `None` until the top-N has all its rows.
    last_key: Mutex<Option<i64>>,
}

impl SortBound {
    /// Returns `None` unless integers represent the column's values.
    pub(crate) fn new(spec: &ScanSpec, column_index: usize, options: SortOptions) -> Option<Self> {
        let column =
            ColumnRange { column_index, bounds: i128::MIN..=i128::MAX, is_only_use: false };
        has_integer_form(spec.schema.field(column_index).data_type()).then(|| Self {
            column,
            options,
            last_key: Mutex::default(),
        })
    }

    /// Allows the scan to skip the rows whose key follows the integer `key`.
    pub fn set_last_key(&self, key: i64) {
        *self.last_key.lock() = Some(key);
    }

    fn get_range(&self) -> Option<RangeInclusive<i128>> {
        let key = i128::from((*self.last_key.lock())?);
        Some(if self.options.descending { key..=i128::MAX } else { i128::MIN..=key })
    }

    /// Returns a key that follows no row of `row_group`, unless that is NULL or unknown.
    fn find_first_key(&self, row_group: &SelectedRowGroup) -> Option<i128> {
        let SelectedRowGroup { footer, key, projection, .. } = row_group;
        let (min, max, has_nulls) =
            self.column.find_bounds(footer, key.row_group_index, projection)?;
        (!has_nulls || !self.options.nulls_first)
            .then_some(if self.options.descending { max } else { min }.into())
    }

    /// Returns a sort key by which the row groups that may have the first rows come first.
    pub(crate) fn rank_row_group(&self, row_group: &SelectedRowGroup) -> Option<i128> {
        self.find_first_key(row_group).map(|key| if self.options.descending { -key } else { key })
    }

    pub(crate) fn excludes_row_group(&self, row_group: &SelectedRowGroup) -> bool {
        let range = self.get_range();
        range.is_some_and(|it| self.find_first_key(row_group).is_some_and(|key| !it.contains(&key)))
    }

    /// Deselects rows of `segment` that follow the bound.
    pub(crate) fn retain_rows(&self, segment: &mut Segment) -> Result<(), ArrowError> {
        if let Some(range) = self.get_range()
            && let Some(keys) = segment.get_column(self.column.column_index)?.as_coded().cloned()
            && (!keys.has_nulls || !self.options.nulls_first)
        {
            segment.selection.retain_integers(&keys, &range);
        }
        Ok(())
    }
}
