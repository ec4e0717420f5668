//! `(array_agg(value ORDER BY …))[position]` as an aggregate that keeps only `position` rows.
//!
//! DataFusion's `nth_value` requires sorted input, so two calls with different orders conflict.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, new_empty_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::utils::{compare_rows, get_row_at_idx};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_plan::expressions::Literal;
use itertools::Itertools;

/// An insertion moves up to this many rows.
pub const MAX_POSITION: i64 = 1000;

/// Returns the aggregate, whose arguments are the value and the position as a `bigint` literal.
pub fn create_function() -> Arc<AggregateUDF> {
    Arc::new(NthElement(Signature::any(2, Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct NthElement(Signature);

impl AggregateUDFImpl for NthElement {
    fn name(&self) -> &str {
        "pg.nth_element"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    /// One list for the values, and one for each sort key.
    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let fields = arguments.input_fields[..1].iter().chain(arguments.ordering_fields);
        let fields = fields.enumerate().map(|(index, field)| {
            let name = format_state_name(arguments.name, &index.to_string());
            Arc::new(Field::new(name, DataType::new_list(field.data_type().clone(), true), true))
        });
        Ok(fields.collect())
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::SoftRequirement
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let mut first_rows = FirstRows::new(&arguments)?;
        first_rows.groups.push(Vec::new());
        Ok(Box::new(first_rows))
    }

    /// With an accumulator for each group, the states of a spill would be far larger than the rows.
    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(FirstRows::new(&arguments)?))
    }
}

/// A value and then its sort keys.
type Row = Vec<ScalarValue>;

#[derive(Debug)]
struct FirstRows {
    position: usize,
    /// The types of a [`Row`].
    data_types: Vec<DataType>,
    sort_options: Vec<SortOptions>,
    /// The sorted rows of each group. Peers are in their order of arrival.
    groups: Vec<Vec<Row>>,
    row_bytes: usize,
}

impl FirstRows {
    fn new(arguments: &AccumulatorArgs) -> Result<Self> {
        let literal = arguments.exprs[1].downcast_ref::<Literal>();
        let Some(&ScalarValue::Int64(Some(position @ 1..))) = literal.map(Literal::value) else {
            return internal_err!("the position of an element is not a positive literal");
        };
        let exprs =
            arguments.exprs[..1].iter().chain(arguments.order_bys.iter().map(|it| &it.expr));
        Ok(Self {
            position: position as usize,
            data_types: exprs.map(|expr| expr.data_type(arguments.schema)).try_collect()?,
            sort_options: arguments.order_bys.iter().map(|key| key.options).collect(),
            groups: Vec::new(),
            row_bytes: 0,
        })
    }

    /// `columns` have the types `data_types`.
    fn insert_row(
        &mut self,
        columns: &[ArrayRef],
        row_index: usize,
        group_index: usize,
    ) -> Result<()> {
        let (rows, keys) =
            (&mut self.groups[group_index], get_row_at_idx(&columns[1..], row_index)?);
        let precedes = |row: &Row| {
            compare_rows(&row[1..], &keys, &self.sort_options).is_ok_and(|it| it.is_le())
        };
        if rows.get(self.position - 1).is_some_and(precedes) {
            return Ok(());
        }
        let index = rows.partition_point(precedes);
        let mut row = Row::with_capacity(columns.len());
        row.push(ScalarValue::try_from_array(&columns[0], row_index)?);
        row.extend(keys);
        // A nested value is a slice, which would retain the whole batch.
        row.iter_mut().for_each(ScalarValue::compact);
        if rows.len() == self.position {
            self.row_bytes -= rows.pop().as_ref().map_or(0, measure_row);
        }
        self.row_bytes += measure_row(&row);
        rows.insert(index, row);
        Ok(())
    }

    fn take_groups(&mut self, emit_to: EmitTo) -> Vec<Vec<Row>> {
        let groups = emit_to.take_needed(&mut self.groups);
        self.row_bytes -= groups.iter().flatten().map(measure_row).sum::<usize>();
        groups
    }

    fn create_states(&self, groups: &[Vec<Row>]) -> Result<Vec<ArrayRef>> {
        let offsets = OffsetBuffer::from_lengths(groups.iter().map(Vec::len));
        let lists = self.data_types.iter().enumerate().map(|(index, data_type)| {
            let values = groups.iter().flatten().map(|row| row[index].clone());
            create_lists(collect_values(values, data_type)?, offsets.clone(), None)
        });
        lists.collect()
    }

    fn select_elements(&self, groups: &[Vec<Row>]) -> Result<ArrayRef> {
        let null = ScalarValue::try_from(&self.data_types[0])?;
        let rows = groups.iter().map(|rows| rows.get(self.position - 1));
        collect_values(rows.map(|row| row.map_or(&null, |it| &it[0]).clone()), &self.data_types[0])
    }
}

/// Includes as much again as the row's slot, for the spare capacity of its group.
fn measure_row(row: &Row) -> usize {
    ScalarValue::size_of_vec(row) + size_of::<Row>()
}

/// Returns the columns of a [`Row`], which are the `arguments` without the position.
fn remove_position(arguments: &[ArrayRef]) -> Vec<ArrayRef> {
    [&arguments[..1], &arguments[2..]].concat()
}

fn collect_values(
    values: impl Iterator<Item = ScalarValue>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let mut values = values.peekable();
    match values.peek() {
        Some(_) => ScalarValue::iter_to_array(values),
        None => Ok(new_empty_array(data_type)),
    }
}

fn create_lists(
    values: ArrayRef,
    offsets: OffsetBuffer<i32>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let field = Field::new_list_field(values.data_type().clone(), true);
    Ok(Arc::new(ListArray::try_new(field.into(), offsets, values, nulls)?))
}

impl GroupsAccumulator for FirstRows {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize_with(group_count, Vec::new);
        let columns = remove_position(arguments);
        for (row_index, &group_index) in group_indices.iter().enumerate() {
            if filter.is_none_or(|it| it.is_valid(row_index) && it.value(row_index)) {
                self.insert_row(&columns, row_index, group_index)?;
            }
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize_with(group_count, Vec::new);
        for (index, &group_index) in group_indices.iter().enumerate() {
            if states[0].is_valid(index) {
                let columns =
                    states.iter().map(|it| it.as_list::<i32>().value(index)).collect_vec();
                (0..columns[0].len())
                    .try_for_each(|it| self.insert_row(&columns, it, group_index))?;
            }
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let offsets = OffsetBuffer::from_repeated_length(1, arguments[0].len());
        let nulls = filter.map(|filter| filter.iter().map(|it| it == Some(true)).collect());
        let columns = remove_position(arguments).into_iter();
        columns.map(|values| create_lists(values, offsets.clone(), nulls.clone())).collect()
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = self.take_groups(emit_to);
        self.create_states(&groups)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let groups = self.take_groups(emit_to);
        self.select_elements(&groups)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.groups.capacity() * size_of::<Vec<Row>>() + self.row_bytes
    }
}

/// Without `GROUP BY` there is one group.
impl Accumulator for FirstRows {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, arguments, &vec![0; arguments[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        get_row_at_idx(&self.create_states(&self.groups)?, 0)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.select_elements(&self.groups)?, 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
