//! Aggregates by each grouping set that no other one contains. A plain `GROUP BY` has one set.
//!
//! A coarser set repeats the states of a finer one with some keys set to NULL, and the final
//! aggregate merges them. A `ROLLUP` or a `CUBE` thus takes one pass over the rows.

use std::cmp::Reverse;
use std::iter::zip;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};

use super::{EmittedGroups, Groups};
use crate::program::Aggregation;
use crate::rows::Rows;
use crate::{Sink, check_preemption};

pub(crate) struct GroupingSets<'a> {
    aggregation: &'a Aggregation,
    schema: &'a SchemaRef,
    /// The groups of each finest set, and the sets that are derived from them.
    passes: Vec<(Groups<'a>, Vec<&'a [usize]>)>,
}

impl<'a> GroupingSets<'a> {
    pub(crate) fn new(aggregation: &'a Aggregation, schema: &'a SchemaRef) -> Self {
        let mut sets: Vec<_> = aggregation.sets.iter().map(Vec::as_slice).collect();
        sets.sort_by_key(|set| Reverse(set.len()));
        let mut passes: Vec<(Groups, Vec<_>)> = Vec::new();
        for set in sets {
            let contains_set =
                |groups: &Groups| set.iter().all(|key| groups.key_indices.contains(key));
            match passes.iter_mut().rfind(|(groups, _)| contains_set(groups)) {
                Some((_, derived_sets)) => derived_sets.push(set),
                None => passes.push((Groups::new(aggregation, set), vec![set])),
            }
        }
        Self { aggregation, schema, passes }
    }

    /// Returns `groups`, which have the keys at `key_indices`, as rows of `set`.
    fn create_batch(
        &self,
        groups: &EmittedGroups<ArrayRef>,
        key_indices: &[usize],
        set: &[usize],
    ) -> Result<RecordBatch> {
        let key_count = self.aggregation.keys.len();
        let create_key = |index: usize| match zip(key_indices, &groups.keys)
            .find(|(key, _)| **key == index && set.contains(key))
        {
            Some((_, values)) => values.clone(),
            None => new_null_array(self.schema.field(index).data_type(), groups.row_count),
        };
        let mut columns: Vec<_> = (0..key_count).map(create_key).collect();
        if self.aggregation.has_grouping_id {
            let id = (0..key_count).fold(0, |id, key| id << 1 | u64::from(!set.contains(&key)));
            let id = ScalarValue::from(id).cast_to(self.schema.field(key_count).data_type())?;
            columns.push(id.to_array_of_size(groups.row_count)?);
        }
        columns.extend_from_slice(&groups.states);
        let options = RecordBatchOptions::new().with_row_count(Some(groups.row_count));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

impl Sink for GroupingSets<'_> {
    fn add_rows(&mut self, rows: &mut Rows) -> Result<()> {
        self.passes.iter_mut().try_for_each(|(groups, _)| {
            check_preemption()?;
            groups.add_rows(rows)
        })
    }

    /// It includes the NULL keys that the derived sets will allocate.
    fn get_memory_bytes(&self) -> usize {
        self.passes.iter().map(|(groups, sets)| groups.get_memory_bytes() * sets.len()).sum()
    }

    fn finish(mut self) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        for (groups, sets) in std::mem::take(&mut self.passes) {
            let key_indices = groups.key_indices;
            for groups in groups.finish(self.schema)? {
                for set in &sets {
                    check_preemption()?;
                    batches.push(self.create_batch(&groups, key_indices, set)?);
                }
            }
        }
        if batches.is_empty()
            && let Some(states) = self.aggregation.empty_total.clone()
        {
            batches.push(self.create_batch(
                &EmittedGroups { keys: Vec::new(), states, row_count: 1 },
                &[],
                &[],
            )?);
        }
        Ok(batches)
    }
}
