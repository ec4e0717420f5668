//! `map_agg` and `histogram`, whose memory grows with the distinct keys and not with the rows.

use std::iter::{repeat_n, zip};
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, ListArray, UInt64Array, new_empty_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, concat, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use itertools::Itertools;

use crate::collections::{Runs, create_map_type, create_maps};
use crate::deadline::check_cancellation;

/// `(K, V) -> map(K, V)`: the first value of each key other than NULL.
pub const FIRST_BY_KEY: &str = "pg.first_by_key";
/// `(K, bigint) -> map(K, bigint)`: the sum of the values of each key other than NULL.
pub const SUM_BY_KEY: &str = "pg.sum_by_key";

/// Entries are merged when there are this many more than twice what the last merge left.
const MIN_MERGED_ENTRY_COUNT: usize = 4096;

pub(crate) fn create_aggregates() -> [Arc<AggregateUDF>; 2] {
    [FIRST_BY_KEY, SUM_BY_KEY].map(|name| Arc::new(MapAggregate { name }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MapAggregate {
    name: &'static str,
}

impl MapAggregate {
    fn create_entries(&self, arguments: &AccumulatorArgs) -> Box<Entries> {
        Box::new(Entries::new(
            self.name == SUM_BY_KEY,
            [0, 1].map(|it| arguments.expr_fields[it].data_type()),
        ))
    }
}

impl AggregateUDFImpl for MapAggregate {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> =
            LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(create_map_type(&argument_types[0], &argument_types[1]))
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(
            format!("{}[entries]", arguments.name),
            arguments.return_type().clone(),
            true,
        ))])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.create_entries(&arguments))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.create_entries(&arguments))
    }
}

/// The entries of all groups. A key may repeat until the next merge.
#[derive(Debug)]
struct Entries {
    is_sum: bool,
    /// Keys and values. There is always a chunk.
    chunks: Vec<[ArrayRef; 2]>,
    chunk_bytes: usize,
    /// The group of each entry of `chunks`.
    groups: Vec<usize>,
    group_count: usize,
    merged_entry_count: usize,
}

impl Entries {
    fn new(is_sum: bool, types: [&DataType; 2]) -> Self {
        Self {
            is_sum,
            chunks: vec![types.map(new_empty_array)],
            chunk_bytes: 0,
            groups: Vec::new(),
            group_count: 0,
            merged_entry_count: 0,
        }
    }

    /// Copies entries from `columns`. `entries` has the row and the group of each.
    fn add_entries(
        &mut self,
        columns: &[ArrayRef],
        entries: impl Iterator<Item = (u64, usize)>,
    ) -> Result<()> {
        let (rows, groups): (Vec<_>, Vec<_>) = entries.unzip();
        let rows = UInt64Array::from(rows);
        let chunk = [copy_rows(&columns[0], &rows)?, copy_rows(&columns[1], &rows)?];
        self.chunk_bytes += chunk.iter().map(|it| it.get_array_memory_size()).sum::<usize>();
        self.chunks.push(chunk);
        self.groups.extend(groups);
        Ok(())
    }

    fn merge_if_due(&mut self, group_count: usize) -> Result<()> {
        self.group_count = group_count;
        if self.groups.len()
            >= 2 * self.merged_entry_count.max(group_count) + MIN_MERGED_ENTRY_COUNT
        {
            self.take_maps(0)?;
        }
        Ok(())
    }

    /// Merges the entries that have one group and key, and removes the first `emitted_count` groups.
    fn take_maps(&mut self, emitted_count: usize) -> Result<ArrayRef> {
        check_cancellation()?;
        let mut lengths = vec![0; self.group_count];
        self.groups.iter().for_each(|&group| lengths[group] += 1);
        let order = UInt64Array::from_iter_values(
            (0..self.groups.len() as u64).sorted_by_key(|&it| self.groups[it as usize]),
        );
        let gather = |index: usize| {
            take(&concat(&self.chunks.iter().map(|it| &*it[index]).collect_vec())?, &order, None)
        };
        let (keys, values) = (gather(0)?, gather(1)?);
        let field = Arc::new(Field::new_list_field(keys.data_type().clone(), true));
        let lists = ListArray::try_new(
            field,
            OffsetBuffer::from_lengths(lengths),
            Arc::clone(&keys),
            None,
        )?;
        let weights = values.as_primitive_opt::<Int64Type>().filter(|_| self.is_sum);
        let runs = Runs::find_weighted(&lists, &keys, SortOptions::default(), false, |it| {
            weights.map_or(1, |weights| weights.value(it))
        })?;
        let values =
            if self.is_sum { Arc::new(runs.lengths) } else { take(&values, &runs.starts, None)? };
        let columns = [take(&keys, &runs.starts, None)?, values];
        let kept_groups = runs
            .offsets
            .lengths()
            .skip(emitted_count)
            .enumerate()
            .flat_map(|(group, length)| repeat_n(group, length));
        let (group_count, emitted_entry_count) =
            (self.group_count - emitted_count, runs.offsets[emitted_count] as usize);
        *self = Self::new(self.is_sum, columns.each_ref().map(|it| it.data_type()));
        self.add_entries(&columns, zip(emitted_entry_count as u64.., kept_groups))?;
        (self.group_count, self.merged_entry_count) = (group_count, self.groups.len());
        create_maps(
            runs.offsets.slice(0, emitted_count),
            columns.map(|it| it.slice(0, emitted_entry_count)),
        )
    }
}

/// A copy of strings does not keep the buffers of all `values` alive.
fn copy_rows(values: &ArrayRef, rows: &UInt64Array) -> Result<ArrayRef> {
    let copy = take(values, rows, None)?;
    Ok(copy.as_string_view_opt().map_or(Arc::clone(&copy), |strings| Arc::new(strings.gc())))
}

impl GroupsAccumulator for Entries {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let is_selected =
            |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
        self.add_entries(
            values,
            zip(0.., group_indices.iter().copied()).filter(|it| is_selected(it.0 as usize)),
        )?;
        self.merge_if_due(group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        let maps = states[0].as_map();
        let entries = zip(maps.offsets().windows(2), group_indices).flat_map(|(bounds, &group)| {
            (bounds[0] as u64..bounds[1] as u64).map(move |row| (row, group))
        });
        self.add_entries(maps.entries().columns(), entries)?;
        self.merge_if_due(group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let rows: &mut dyn GroupsAccumulator =
            &mut Self::new(self.is_sum, [0, 1].map(|it| values[it].data_type()));
        rows.update_batch(values, &Vec::from_iter(0..values[0].len()), filter, values[0].len())?;
        rows.state(EmitTo::All)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.take_maps(if let EmitTo::First(count) = emit_to { count } else { self.group_count })
    }

    fn size(&self) -> usize {
        self.chunk_bytes + self.groups.capacity() * size_of::<usize>()
    }

    fn shrink_to_fit(&mut self) {
        self.groups.shrink_to_fit();
    }
}

impl Accumulator for Entries {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    /// It consumes the entries, so these aggregates are no window functions.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.group_count = 1;
        ScalarValue::try_from_array(&self.take_maps(1)?, 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
