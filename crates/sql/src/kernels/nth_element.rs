//! `(array_agg(value ORDER BY …))[position]` as an aggregate that keeps only `position` rows.
//!
//! DataFusion's `nth_value` requires sorted input, so two calls with different orders conflict.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::utils::{compare_rows, get_row_at_idx};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};
use datafusion::physical_plan::expressions::Literal;
use itertools::Itertools;

/// An insertion moves up to this many rows.
pub(crate) const MAX_POSITION: i64 = 1000;

/// Returns the aggregate, whose arguments are the value and the position as a `bigint` literal.
pub(crate) fn create_function() -> Arc<AggregateUDF> {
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
        let literal = arguments.exprs[1].downcast_ref::<Literal>();
        let Some(&ScalarValue::Int64(Some(position @ 1..))) = literal.map(Literal::value) else {
            return internal_err!("the position of an element is not a positive literal");
        };
        let exprs =
            arguments.exprs[..1].iter().chain(arguments.order_bys.iter().map(|it| &it.expr));
        Ok(Box::new(FirstRows {
            position: position as usize,
            data_types: exprs.map(|expr| expr.data_type(arguments.schema)).try_collect()?,
            sort_options: arguments.order_bys.iter().map(|key| key.options).collect(),
            rows: Vec::new(),
            row_bytes: 0,
        }))
    }
}

#[derive(Debug)]
struct FirstRows {
    position: usize,
    /// The types of a row, which has the value and then its sort keys.
    data_types: Vec<DataType>,
    sort_options: Vec<SortOptions>,
    /// Sorted. Peers are in their order of arrival.
    rows: Vec<Vec<ScalarValue>>,
    row_bytes: usize,
}

impl FirstRows {
    /// `columns` have the types `data_types`.
    fn insert_rows(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for row_index in 0..columns[0].len() {
            let keys = get_row_at_idx(&columns[1..], row_index)?;
            let precedes = |row: &Vec<_>| {
                compare_rows(&row[1..], &keys, &self.sort_options).is_ok_and(|it| it.is_le())
            };
            if self.rows.get(self.position - 1).is_some_and(precedes) {
                continue;
            }
            let index = self.rows.partition_point(precedes);
            let mut row = get_row_at_idx(columns, row_index)?;
            // A nested value is a slice, which would retain the whole batch.
            row.iter_mut().for_each(ScalarValue::compact);
            self.row_bytes += ScalarValue::size_of_vec(&row);
            self.rows.insert(index, row);
            let removed_rows = self.rows.drain(self.position.min(self.rows.len())..);
            self.row_bytes -= removed_rows.map(|it| ScalarValue::size_of_vec(&it)).sum::<usize>();
        }
        Ok(())
    }
}

impl Accumulator for FirstRows {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.insert_rows(&[&arguments[..1], &arguments[2..]].concat())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for index in (0..states[0].len()).filter(|index| states[0].is_valid(*index)) {
            let columns = states.iter().map(|lists| lists.as_list::<i32>().value(index));
            self.insert_rows(&columns.collect_vec())?;
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let lists = self.data_types.iter().enumerate().map(|(index, data_type)| {
            let values = self.rows.iter().map(|row| row[index].clone()).collect_vec();
            // The buffer of a list of strings has at least 8 KiB.
            ScalarValue::List(ScalarValue::new_list_nullable(&values, data_type)).compacted()
        });
        Ok(lists.collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        match self.rows.get(self.position - 1) {
            Some(row) => Ok(row[0].clone()),
            None => ScalarValue::try_from(&self.data_types[0]),
        }
    }

    fn size(&self) -> usize {
        size_of_val(self)
            + size_of_val(&*self.data_types)
            + size_of_val(&*self.sort_options)
            + self.row_bytes
    }
}
