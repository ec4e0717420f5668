//! Variances, covariances and regressions of floats.
//!
//! DataFusion updates a rounded mean, which loses the digits in which large, close values differ.
//! Here each value is first made relative to the first one of its group, which is exact for such
//! values, and the sums are updated by the method of Youngs and Cramer, as in PostgreSQL.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::cast::as_float64_array;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};
use itertools::Itertools;

const STATE_COLUMN_COUNT: usize = 8;

/// Computes a result from the moments of at least one row.
pub(super) type Statistic = fn(&Moments) -> Option<f64>;

/// Returns the aggregate that replaces DataFusion's `function`, if that is computed from moments.
pub(super) fn find_replacement(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    find_statistic(function.name()).map(|_| Arc::new(MomentAggregate(Arc::clone(function)).into()))
}

pub(super) fn find_statistic(name: &str) -> Option<Statistic> {
    Some(match name {
        "var_pop" | "covar_pop" => |it| Some(it.products / it.count),
        "var" | "covar_samp" => |it| (it.count > 1.0).then(|| it.products / (it.count - 1.0)),
        "stddev_pop" => |it| Some((it.products / it.count).sqrt()),
        "stddev" => |it| (it.count > 1.0).then(|| (it.products / (it.count - 1.0)).sqrt()),
        "regr_avgx" => |it| Some(it.x.get_mean(it.count)),
        "regr_avgy" => |it| Some(it.y.get_mean(it.count)),
        "regr_sxx" => |it| Some(it.x.squares),
        "regr_syy" => |it| Some(it.y.squares),
        "regr_sxy" => |it| Some(it.products),
        "regr_slope" => Moments::get_slope,
        "regr_intercept" => {
            |it| Some(it.y.get_mean(it.count) - it.get_slope()? * it.x.get_mean(it.count))
        }
        "regr_r2" => |it| {
            let ratio = it.products * it.products / (it.x.squares * it.y.squares);
            (it.x.squares != 0.0).then_some(if it.y.squares == 0.0 { 1.0 } else { ratio })
        },
        _ => return None,
    })
}

#[derive(Clone, Copy, Debug, Default)]
struct Variable {
    origin: f64,
    /// The sum of the distances from `origin`.
    sum: f64,
    /// The sum of the squared distances from the mean.
    squares: f64,
}

impl Variable {
    fn from_value(value: f64) -> Self {
        match value.is_finite() {
            true => Self { origin: value, sum: 0.0, squares: 0.0 },
            false => Self { origin: 0.0, sum: value, squares: f64::NAN },
        }
    }

    fn get_mean(&self, count: f64) -> f64 {
        self.origin + self.sum / count
    }

    /// Returns the difference of the two means, multiplied by both counts.
    fn merge(&mut self, count: f64, other: &Self, other_count: f64) -> f64 {
        let other_sum = other.sum + (other.origin - self.origin) * other_count;
        let difference = other_sum * count - self.sum * other_count;
        self.sum += other_sum;
        self.squares += other.squares + difference * difference / get_weight(count, other_count);
        difference
    }
}

fn get_weight(count: f64, other_count: f64) -> f64 {
    count * other_count * (count + other_count)
}

/// For an aggregate with one argument, `x` and `y` are the same variable.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Moments {
    count: f64,
    y: Variable,
    x: Variable,
    /// The sum of the products of the distances from the two means.
    products: f64,
}

impl Moments {
    /// `means` and `squares` are those of `y` and `x`.
    pub(super) fn from_means(
        count: f64,
        means: [f64; 2],
        squares: [f64; 2],
        products: f64,
    ) -> Self {
        let [y, x] = [0, 1].map(|index| Variable {
            origin: means[index],
            sum: 0.0,
            squares: squares[index],
        });
        Self { count, y, x, products }
    }

    fn from_pair(pair: [f64; 2]) -> Self {
        let [y, x] = pair.map(Variable::from_value);
        Self { count: 1.0, y, x, products: x.squares + y.squares }
    }

    fn merge(&mut self, other: &Self) {
        if self.count == 0.0 {
            *self = *other;
        } else if other.count > 0.0 {
            let product = self.x.merge(self.count, &other.x, other.count)
                * self.y.merge(self.count, &other.y, other.count);
            self.products += other.products + product / get_weight(self.count, other.count);
            self.count += other.count;
        }
    }

    fn get_slope(&self) -> Option<f64> {
        (self.x.squares != 0.0).then(|| self.products / self.x.squares)
    }

    fn list_fields(&mut self) -> [&mut f64; STATE_COLUMN_COUNT] {
        let Self { count, y, x, products } = self;
        [
            count,
            &mut y.origin,
            &mut y.sum,
            &mut y.squares,
            &mut x.origin,
            &mut x.sum,
            &mut x.squares,
            products,
        ]
    }
}

/// Yields `[y, x]` for each row, or `None` if one of them is NULL or `filter` rejects the row.
pub(super) fn list_pairs<'a>(
    values: &'a [ArrayRef],
    filter: Option<&'a BooleanArray>,
) -> Result<impl Iterator<Item = Option<[f64; 2]>> + 'a> {
    let rows =
        as_float64_array(&values[0])?.iter().zip(as_float64_array(&values[values.len() - 1])?);
    Ok(rows.enumerate().map(move |(row, (y, x))| {
        filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)).then_some([y?, x?])
    }))
}

fn encode_states(mut groups: Vec<Moments>) -> Vec<ArrayRef> {
    let encode_column = |index: usize| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(
            groups.iter_mut().map(|it| *it.list_fields()[index]),
        ))
    };
    (0..STATE_COLUMN_COUNT).map(encode_column).collect()
}

fn decode_states(columns: &[ArrayRef]) -> Vec<Moments> {
    let mut groups = vec![Moments::default(); columns[0].len()];
    for (index, column) in columns.iter().enumerate() {
        for (group, value) in groups.iter_mut().zip(column.as_primitive::<Float64Type>().values()) {
            *group.list_fields()[index] = *value;
        }
    }
    groups
}

/// Has the names and the signature of the function that it replaces.
#[derive(Debug, PartialEq, Eq, Hash)]
struct MomentAggregate(Arc<AggregateUDF>);

impl MomentAggregate {
    fn get_statistic(&self) -> Statistic {
        find_statistic(self.name()).expect("only a function that has a statistic is replaced")
    }
}

impl AggregateUDFImpl for MomentAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let (column_count, data_type) = match arguments.is_distinct {
            true => (2, DataType::new_list(DataType::Float64, true)),
            false => (STATE_COLUMN_COUNT, DataType::Float64),
        };
        let create_field =
            |index| Field::new(format!("{}[{index}]", arguments.name), data_type.clone(), true);
        Ok((0..column_count).map(create_field).map(Arc::new).collect())
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let statistic = self.get_statistic();
        Ok(match arguments.is_distinct {
            true => Box::new(DistinctAccumulator { statistic, pairs: BTreeSet::new() }),
            false => Box::new(MomentAccumulator { statistic, moments: Moments::default() }),
        })
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(MomentGroups { statistic: self.get_statistic(), groups: Vec::new() }))
    }
}

fn apply_statistic(statistic: Statistic, moments: &Moments) -> Option<f64> {
    (moments.count > 0.0).then(|| statistic(moments))?
}

#[derive(Debug)]
struct MomentAccumulator {
    statistic: Statistic,
    moments: Moments,
}

impl Accumulator for MomentAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        list_pairs(values, None)?
            .flatten()
            .for_each(|pair| self.moments.merge(&Moments::from_pair(pair)));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        decode_states(states).iter().for_each(|other| self.moments.merge(other));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.moments.list_fields().map(|field| ScalarValue::from(*field)).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(apply_statistic(self.statistic, &self.moments).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

#[derive(Debug)]
struct DistinctAccumulator {
    statistic: Statistic,
    /// The bits of each `[y, x]`.
    pairs: BTreeSet<[u64; 2]>,
}

impl Accumulator for DistinctAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        // Adding 0 makes the two zeros equal.
        self.pairs.extend(
            list_pairs(values, None)?.flatten().map(|pair| pair.map(|it| (it + 0.0).to_bits())),
        );
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let rows = states[0].as_list::<i32>().iter().zip(states[1].as_list::<i32>().iter());
        rows.filter_map(|(y, x)| Some([y?, x?])).try_for_each(|values| self.update_batch(&values))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let create_list = |index: usize| {
            let values = self.pairs.iter().map(|pair| f64::from_bits(pair[index]));
            SingleRowListArrayBuilder::new(Arc::new(Float64Array::from_iter_values(values)))
                .build_list_scalar()
        };
        Ok(vec![create_list(0), create_list(1)])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut moments = Moments::default();
        self.pairs
            .iter()
            .for_each(|pair| moments.merge(&Moments::from_pair(pair.map(f64::from_bits))));
        Ok(apply_statistic(self.statistic, &moments).into())
    }

    fn size(&self) -> usize {
        // A node of the tree is at least half full.
        size_of::<Self>() + 2 * self.pairs.len() * size_of::<[u64; 2]>()
    }
}

struct MomentGroups {
    statistic: Statistic,
    groups: Vec<Moments>,
}

impl GroupsAccumulator for MomentGroups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, Moments::default());
        for (pair, &group) in list_pairs(values, filter)?.zip(group_indices) {
            if let Some(pair) = pair {
                self.groups[group].merge(&Moments::from_pair(pair));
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
        self.groups.resize(group_count, Moments::default());
        for (other, &group) in decode_states(states).iter().zip(group_indices) {
            self.groups[group].merge(other);
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let rows = list_pairs(values, filter)?;
        Ok(encode_states(
            rows.map(|pair| pair.map(Moments::from_pair).unwrap_or_default()).collect(),
        ))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(encode_states(emit_to.take_needed(&mut self.groups)))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let groups = emit_to.take_needed(&mut self.groups);
        let results = groups.iter().map(|moments| apply_statistic(self.statistic, moments));
        Ok(Arc::new(Float64Array::from(results.collect_vec())))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Moments>()
    }

    fn shrink_to_fit(&mut self) {
        self.groups.shrink_to_fit();
    }
}
