//! Aggregates by each grouping set that no other one contains. A plain `GROUP BY` has one set.
//!
//! A coarser set repeats the states of a finer one with some keys set to NULL, and merges
//! them if they are many. A `ROLLUP` or a `CUBE` thus takes one pass over the rows.

use std::cmp::Reverse;
use std::iter::zip;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryReservation;
use shoal_vector::VectorBatch;

use super::{EMITTED_GROUP_COUNT, EmittedGroups, Groups};
use crate::program::Aggregation;
use crate::rows::Rows;
use crate::{Sink, VectorStep, check_preemption};

/// Fewer rows of a derived set cost less to shuffle than to merge first.
const MIN_MERGED_ROW_COUNT: usize = 1024;

pub(crate) struct GroupingSets<'a> {
    /// For merging the rows of derived sets.
    reservation: MemoryReservation,
    aggregation: &'a Aggregation,
    schema: &'a SchemaRef,
    /// The groups of each finest set, and the sets that are derived from them.
    passes: Vec<(Groups<'a>, Vec<&'a [usize]>)>,
}

impl<'a> GroupingSets<'a> {
    pub(crate) fn new(
        aggregation: &'a Aggregation,
        schema: &'a SchemaRef,
        reservation: MemoryReservation,
    ) -> Self {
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
        Self { reservation, aggregation, schema, passes }
    }

    /// Returns one row for each group of a derived set, if `rows` are many and can be merged.
    fn merge_rows(&self, rows: &[RecordBatch]) -> Option<Vec<RecordBatch>> {
        let row_count: usize = rows.iter().map(RecordBatch::num_rows).sum();
        let step = self.aggregation.merge.as_ref().filter(|_| row_count >= MIN_MERGED_ROW_COUNT)?;
        let encode_rows = |rows: &RecordBatch| {
            VectorBatch::from(rows.clone())
                .map_columns(|it| Ok::<_, ArrowError>(it.encode_values()))
        };
        let parts: Vec<_> = rows.iter().map(encode_rows).collect::<Result<_, _>>().ok()?;
        let rows = VectorStep::collect_input(&parts, self.schema, &self.reservation).ok()?;
        let groups = step.run(&rows, &self.reservation).ok()?;
        groups.divide_rows(EMITTED_GROUP_COUNT).map(|it| it.to_batch().ok()).collect()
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
            let parts = groups.finish(self.schema)?;
            for set in sets {
                check_preemption()?;
                let rows = parts.iter().map(|groups| self.create_batch(groups, key_indices, set));
                let rows = rows.collect::<Result<Vec<_>>>()?;
                let merged = (set.len() < key_indices.len()).then(|| self.merge_rows(&rows));
                batches.extend(merged.flatten().unwrap_or(rows));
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
