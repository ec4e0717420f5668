//! Keeps the values that follow the minimum or maximum of a group, so that a removed one can be replaced.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, new_null_array};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use serde::{Deserialize, Serialize};

use crate::wrap_error;

/// The distinct values that a group keeps. It is computed again once all of them have been removed.
const MAX_VALUE_COUNT: usize = 64;
/// About the memory of one value, for the pool.
const BYTES_PER_VALUE: usize = 64;

/// An aggregate function whose state is the [`FirstValues`] in the order of a `min` or a `max`.
#[derive(Clone, Debug)]
pub(super) struct Ranking {
    field: SortField,
    /// Its bytes sort the extreme first.
    converter: Arc<RowConverter>,
    signature: Signature,
}

/// The exact count of each encoded value that precedes `cutoff`, or of all values if there is none.
#[derive(Debug, Default, Serialize, Deserialize)]
struct FirstValues {
    counts: BTreeMap<Vec<u8>, i64>,
    cutoff: Option<Vec<u8>>,
}

#[derive(Debug)]
struct RankingAccumulator {
    converter: Arc<RowConverter>,
    values: FirstValues,
}

impl Ranking {
    /// Returns `None` unless `extreme` is a `min` or `max` that compares its arguments as they sort.
    pub(super) fn new(extreme: &AggregateFunctionExpr, argument_type: &DataType) -> Option<Self> {
        let descending = matches!(extreme.fun().name(), "max" | "bool_or");
        let is_supported = extreme.field().data_type() == argument_type
            && !matches!(
                argument_type,
                DataType::Interval(_) | DataType::Dictionary(..) | DataType::Null
            );
        let options = SortOptions { descending, nulls_first: false };
        let field = SortField::new_with_options(argument_type.clone(), options);
        let converter = RowConverter::new(vec![field.clone()]).ok().filter(|_| is_supported)?;
        Some(Self {
            field,
            converter: converter.into(),
            signature: Signature::any(1, Volatility::Immutable),
        })
    }

    /// Returns the extremes of the `later` states, given the `extremes` of the `earlier` ones. Returns
    /// `None` if one is unknown, and its group `has_rows`.
    pub(super) fn update_extremes(
        &self,
        extremes: &ArrayRef,
        [earlier, later]: [&ArrayRef; 2],
        has_rows: &BooleanArray,
    ) -> Result<Option<ArrayRef>> {
        let null = self.converter.convert_columns(&[new_null_array(extremes.data_type(), 1)])?;
        let encoded = self.converter.convert_columns(std::slice::from_ref(extremes))?;
        let (mut rows, parser) =
            (self.converter.empty_rows(extremes.len(), 0), self.converter.parser());
        for (row, (earlier, later)) in
            zip(earlier.as_binary::<i32>(), later.as_binary::<i32>()).enumerate()
        {
            let (earlier, later) = (FirstValues::decode(earlier)?, FirstValues::decode(later)?);
            // The function may rank a negative NaN differently.
            let is_consistent =
                earlier.get_first(null.row(0).data()) == Some(encoded.row(row).data());
            match later.get_first(null.row(0).data()).filter(|_| is_consistent) {
                Some(first) => rows.push(parser.parse(first)),
                None if has_rows.value(row) => return Ok(None),
                None => rows.push(null.row(0)),
            }
        }
        Ok(self.converter.convert_rows(&rows)?.pop())
    }
}

/// Returns the difference of two columns of states. A NULL in `removed` leaves the state.
pub(super) fn subtract_rankings(states: &ArrayRef, removed: &ArrayRef) -> Result<ArrayRef> {
    let differences =
        zip(states.as_binary::<i32>(), removed.as_binary::<i32>()).map(|(state, removed)| {
            let mut values = FirstValues::decode(state)?;
            values.merge_values(FirstValues::decode(removed)?, -1);
            values.encode()
        });
    Ok(Arc::new(BinaryArray::from_iter_values(differences.collect::<Result<Vec<_>>>()?)))
}

impl FirstValues {
    fn decode(state: Option<&[u8]>) -> Result<Self> {
        state.map_or(Ok(Self::default()), |it| postcard::from_bytes(it).map_err(wrap_error))
    }

    fn encode(&self) -> Result<Vec<u8>> {
        postcard::to_stdvec(self).map_err(wrap_error)
    }

    /// Returns the extreme if it is known, which is `null` for no values.
    fn get_first<'a>(&'a self, null: &'a [u8]) -> Option<&'a [u8]> {
        self.counts.keys().next().map(Vec::as_slice).or(self.cutoff.is_none().then_some(null))
    }

    fn add_value(&mut self, value: &[u8], count: i64) {
        if self.cutoff.as_deref().is_some_and(|cutoff| value >= cutoff) {
            return;
        }
        match self.counts.get_mut(value) {
            Some(total) if *total + count != 0 => *total += count,
            Some(_) => _ = self.counts.remove(value),
            None => _ = self.counts.insert(value.to_vec(), count),
        }
        if self.counts.len() > MAX_VALUE_COUNT {
            self.cutoff = self.counts.pop_last().map(|(value, _)| value);
        }
    }

    /// Adds the counts of `other` times `sign`.
    fn merge_values(&mut self, other: Self, sign: i64) {
        self.cutoff = [self.cutoff.take(), other.cutoff].into_iter().flatten().min();
        if let Some(cutoff) = &self.cutoff {
            self.counts.retain(|value, _| value < cutoff);
        }
        other.counts.iter().for_each(|(value, count)| self.add_value(value, sign * count));
    }
}

impl PartialEq for Ranking {
    fn eq(&self, other: &Self) -> bool {
        self.field == other.field
    }
}

impl Eq for Ranking {}

impl Hash for Ranking {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name().hash(hasher);
    }
}

impl AggregateUDFImpl for Ranking {
    fn name(&self) -> &str {
        "ranking"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(arguments.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let converter = Arc::clone(&self.converter);
        Ok(Box::new(RankingAccumulator { converter, values: FirstValues::default() }))
    }
}

impl Accumulator for RankingAccumulator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let rows = self.converter.convert_columns(arguments)?;
        let rows = rows.iter().enumerate().filter(|(index, _)| arguments[0].is_valid(*index));
        rows.for_each(|(_, row)| self.values.add_value(row.data(), 1));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i32>() {
            self.values.merge_values(FirstValues::decode(state)?, 1);
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Binary(Some(self.values.encode()?)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + BYTES_PER_VALUE * self.values.counts.len()
    }
}
