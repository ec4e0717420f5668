//! Finds the accumulator entry of each row, and turns the entries into partial results.
//!
//! If the keys span few values, the entry is computed from their codes (`slots`). Otherwise it is
//! looked up (`hashed`). A segment may take either route, so a group may be emitted more than
//! once, which the final aggregate resolves.

mod hashed;
mod slots;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;

use self::hashed::HashedGroups;
use self::slots::SlotLayout;
use crate::accumulators::{Accumulators, Assignment};
use crate::keys::{IntegerKey, KeyEncoder};
use crate::program::Aggregation;
use crate::rows::Rows;
use crate::{Sink, create_fallback_error};

/// With more groups, aggregating before the shuffle saves little, and DataFusion can spill.
const MAX_GROUP_COUNT: usize = 1 << 20;

/// The groups of one attempt.
pub(crate) struct Groups<'a> {
    aggregation: &'a Aggregation,
    schema: &'a SchemaRef,
    encoders: Vec<KeyEncoder>,
    hashed: (HashedGroups, Accumulators<'a>),
    slotted: Option<(SlotLayout, Accumulators<'a>)>,
    /// The groups of the layouts that have been replaced.
    results: Vec<RecordBatch>,
    result_row_count: usize,
    result_bytes: usize,
}

impl<'a> Groups<'a> {
    pub(crate) fn new(aggregation: &'a Aggregation, schema: &'a SchemaRef) -> Result<Self> {
        Ok(Self {
            aggregation,
            schema,
            encoders: aggregation.keys.iter().map(|_| KeyEncoder::default()).collect(),
            hashed: (
                HashedGroups::new(aggregation.keys.len()),
                Accumulators::new(&aggregation.aggregates, 1)?,
            ),
            slotted: None,
            results: Vec::new(),
            result_row_count: 0,
            result_bytes: 0,
        })
    }

    /// Returns slots that cover `keys`, unless there would be too many for `row_count` rows.
    fn fit_slots(
        &mut self,
        keys: &[IntegerKey],
        row_count: usize,
    ) -> Result<Option<&mut (SlotLayout, Accumulators<'a>)>> {
        let current = self.slotted.as_ref().map(|(layout, _)| layout);
        if !current.is_some_and(|layout| layout.contains_keys(keys)) {
            let Some(layout) =
                SlotLayout::plan(current, keys, row_count, self.aggregation.is_native())
            else {
                return Ok(None);
            };
            self.emit_slots()?;
            let accumulators =
                Accumulators::new(&self.aggregation.aggregates, layout.get_lane_count())?;
            self.slotted = Some((layout, accumulators));
        }
        Ok(self.slotted.as_mut())
    }

    fn emit_slots(&mut self) -> Result<()> {
        let Some((layout, accumulators)) = self.slotted.take() else { return Ok(()) };
        let list_keys = |key_index, slots: &[u32]| layout.list_keys(key_index, slots);
        let batch = create_batch(self.schema, &self.encoders, accumulators, list_keys)?;
        self.result_row_count += batch.num_rows();
        self.result_bytes += batch.get_array_memory_size();
        self.results.push(batch);
        Ok(())
    }
}

impl Sink for Groups<'_> {
    fn add_rows(&mut self, rows: &mut Rows) -> Result<()> {
        if self.hashed.0.get_count() + self.result_row_count > MAX_GROUP_COUNT {
            return Err(create_fallback_error("there are many groups"));
        }
        let keys = self.aggregation.keys.iter().zip(&mut self.encoders);
        let keys = keys.map(|(key, encoder)| encoder.encode_key(rows.evaluate(key)?));
        let (keys, selection) = (keys.collect::<Result<Vec<_>>>()?, rows.get_selection());

        let is_constant = keys.iter().all(IntegerKey::is_constant);
        if !is_constant
            && let Some((layout, accumulators)) =
                self.fit_slots(&keys, selection.get_row_count())?
        {
            let assignment = Assignment::Each(layout.assign_entries(&keys, selection));
            return accumulators.add_rows(rows, &assignment, layout.get_slot_count());
        }
        let (groups, accumulators) = &mut self.hashed;
        let assignment = if is_constant {
            Assignment::Single(groups.find_entry(&keys, 0) as usize)
        } else {
            Assignment::Each(groups.assign_entries(&keys, selection))
        };
        accumulators.add_rows(rows, &assignment, groups.get_count())
    }

    fn get_memory_bytes(&self) -> usize {
        let slot_bytes =
            self.slotted.as_ref().map_or(0, |(_, accumulators)| accumulators.get_memory_bytes());
        let key_bytes = self.encoders.iter().map(KeyEncoder::get_memory_bytes).sum::<usize>();
        self.hashed.0.get_memory_bytes()
            + self.hashed.1.get_memory_bytes()
            + slot_bytes
            + key_bytes
            + self.result_bytes
    }

    fn finish(mut self) -> Result<Vec<RecordBatch>> {
        self.emit_slots()?;
        let Self { schema, encoders, hashed: (groups, accumulators), mut results, .. } = self;
        if groups.get_count() > 0 {
            results.push(create_batch(schema, &encoders, accumulators, |key_index, _| {
                groups.list_keys(key_index)
            })?);
        }
        Ok(results)
    }
}

/// Returns a row for each group that has rows. `list_keys` returns one key of the given groups.
fn create_batch(
    schema: &SchemaRef,
    encoders: &[KeyEncoder],
    accumulators: Accumulators,
    list_keys: impl Fn(usize, &[u32]) -> Vec<i64>,
) -> Result<RecordBatch> {
    let (key_fields, state_fields) = schema.fields().split_at(encoders.len());
    let groups = accumulators.list_used_groups();
    let decode_keys = |index: usize| {
        encoders[index].decode_keys(&list_keys(index, &groups), key_fields[index].data_type())
    };
    let mut columns = (0..encoders.len()).map(decode_keys).collect::<Result<Vec<_>>>()?;
    columns.extend(accumulators.finish(&groups, state_fields)?);
    let options = RecordBatchOptions::new().with_row_count(Some(groups.len()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}
