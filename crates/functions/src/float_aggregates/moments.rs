//! Variances, covariances and regressions, from exact sums of the values and of their products.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::common::cast::as_float64_array;

use super::exact_sum::{BigFraction, ExactSum, split_float};
use super::fixed_moments::{FixedMoments, choose_unit_exponent};
use super::sums::FloatSum;
use crate::floats::create_overflow_error;
use crate::mergeable::{Finalizer, MergeableState, add_each_row, subtract_each_state};

/// With fewer rows for each state, a batch gains nothing from sums of its own.
const MIN_ROWS_PER_STATE: usize = 8;
/// The indexes of the arguments of a regression.
const Y: usize = 0;
const X: usize = 1;

pub(super) fn find_univariate_statistic(name: &str) -> Option<Finalizer<Moments<1, 1>>> {
    Some(Finalizer(match name {
        "var_pop" => |it| it.compute_covariance([Y, Y], 0),
        "var" => |it| it.compute_covariance([Y, Y], 1),
        "stddev_pop" => |it| Ok(it.compute_covariance([Y, Y], 0)?.map(f64::sqrt)),
        "stddev" => |it| Ok(it.compute_covariance([Y, Y], 1)?.map(f64::sqrt)),
        _ => return None,
    }))
}

pub(super) fn find_bivariate_statistic(name: &str) -> Option<Finalizer<Moments<2, 3>>> {
    Some(Finalizer(match name {
        "corr" => Moments::compute_correlation,
        "covar_pop" => |it| it.compute_covariance([X, Y], 0),
        "covar_samp" => |it| it.compute_covariance([X, Y], 1),
        "regr_avgx" => |it| it.sums[X].compute_average(),
        "regr_avgy" => |it| it.sums[Y].compute_average(),
        "regr_sxx" => |it| divide_exactly(it.center_products([X, X]), Some(it.get_count())),
        "regr_syy" => |it| divide_exactly(it.center_products([Y, Y]), Some(it.get_count())),
        "regr_sxy" => |it| divide_exactly(it.center_products([X, Y]), Some(it.get_count())),
        "regr_slope" => |it| divide_exactly(it.center_products([X, Y]), it.center_products([X, X])),
        "regr_intercept" => {
            |it| divide_exactly(it.compute_intercept_dividend(), it.center_products([X, X]))
        }
        "regr_r2" => Moments::compute_determination,
        _ => return None,
    }))
}

/// A function like [`FloatSum::subtract_states`].
pub type StateSubtraction = fn(&ArrayRef, &ArrayRef) -> Option<ArrayRef>;

/// Returns the subtraction for the statistic of floats called `name`. It fails for an infinite term.
pub fn find_moment_subtraction(name: &str) -> Option<StateSubtraction> {
    let univariate = find_univariate_statistic(name).map(|_| Moments::<1, 1>::subtract_states as _);
    univariate.or(find_bivariate_statistic(name).map(|_| Moments::<2, 3>::subtract_states as _))
}

/// The sums of `N` variables and of their `P` pairwise products.
#[derive(Clone, Debug)]
pub(super) struct Moments<const N: usize, const P: usize> {
    sums: [FloatSum; N],
    /// Indexed by the sum of the indexes of two variables. The high and the low bits of the products
    /// are added separately, so that neither overflows 128 bits.
    products: [[ExactSum; 2]; P],
}

impl<const N: usize, const P: usize> Default for Moments<N, P> {
    fn default() -> Self {
        Self {
            sums: std::array::from_fn(|_| FloatSum::default()),
            products: std::array::from_fn(|_| Default::default()),
        }
    }
}

/// A fraction is `None` if it depends on a value that is not finite.
impl<const N: usize, const P: usize> Moments<N, P> {
    fn subtract_states(states: &ArrayRef, removed: &ArrayRef) -> Option<ArrayRef> {
        subtract_each_state(states, removed, |mut state: Self, removed| {
            if state.sums[Y].term_count == removed.sums[Y].term_count {
                return Some(Self::default());
            }
            for (sum, removed) in state.sums.iter_mut().zip(&removed.sums) {
                sum.term_count = (sum.term_count.checked_sub(removed.term_count))
                    .filter(|_| removed.special_sum.is_finite())?;
                sum.finite_sum.subtract_sum(&removed.finite_sum);
            }
            let products = state.products.as_flattened_mut().iter_mut();
            products
                .zip(removed.products.as_flattened())
                .for_each(|(sum, it)| sum.subtract_sum(it));
            Some(state)
        })
    }

    fn get_count(&self) -> BigFraction {
        BigFraction::from_integer(self.sums[Y].term_count.into())
    }

    fn get_sum(&self, variable: usize) -> Option<BigFraction> {
        let sum = &self.sums[variable];
        sum.special_sum.is_finite().then(|| sum.finite_sum.to_fraction())
    }

    fn get_product_sum(&self, [left, right]: [usize; 2]) -> BigFraction {
        let [mut high, low] = self.products[left + right].each_ref().map(ExactSum::to_fraction);
        high.add_fraction(low);
        high
    }

    /// Returns the sum of the products of two variables' distances from their means, multiplied by the
    /// row count.
    fn center_products(&self, variables @ [left, right]: [usize; 2]) -> Option<BigFraction> {
        let sums = [self.get_sum(left)?, self.get_sum(right)?];
        Some(subtract_products([self.get_product_sum(variables), self.get_count()], sums))
    }

    fn compute_covariance(&self, variables: [usize; 2], correction: i128) -> Result<Option<f64>> {
        let count = i128::from(self.sums[Y].term_count);
        divide_exactly(
            self.center_products(variables),
            Some(BigFraction::from_integer(count * (count - correction))),
        )
    }
}

impl Moments<2, 3> {
    fn compute_intercept_dividend(&self) -> Option<BigFraction> {
        Some(subtract_products(
            [self.get_sum(Y)?, self.get_product_sum([X, X])],
            [self.get_sum(X)?, self.get_product_sum([X, Y])],
        ))
    }

    fn compute_squared_correlation(&self) -> Result<Option<f64>> {
        let multiply = |left, right| {
            Some(self.center_products(left)?.multiply_by(&self.center_products(right)?))
        };
        // As in PostgreSQL, a sum of squares must be in the range of a float.
        for variable in [X, Y] {
            divide_exactly(self.center_products([variable; 2]), Some(self.get_count()))?;
        }
        if self.is_constant(X) || self.is_constant(Y) {
            return Ok(None);
        }
        divide_exactly(multiply([X, Y], [X, Y]), multiply([X, X], [Y, Y]))
    }

    fn compute_correlation(&self) -> Result<Option<f64>> {
        let get_sign =
            || self.center_products([X, Y]).map_or(1.0, |it| it.round_quotient(&self.get_count()));
        Ok(self.compute_squared_correlation()?.map(|square| square.sqrt().copysign(get_sign())))
    }

    /// As in PostgreSQL, it is 1 for a horizontal line.
    fn compute_determination(&self) -> Result<Option<f64>> {
        Ok(self.compute_squared_correlation()?.or((!self.is_constant(X)).then_some(1.0)))
    }

    fn is_constant(&self, variable: usize) -> bool {
        self.center_products([variable; 2]).is_some_and(|it| it.is_zero())
    }
}

fn subtract_products(left: [BigFraction; 2], right: [BigFraction; 2]) -> BigFraction {
    let [mut left, right] = [left, right].map(|[first, second]| first.multiply_by(&second));
    left.add_fraction(right.multiply_by(&BigFraction::from_integer(-1)));
    left
}

/// Returns NULL if `divisor` is zero, and otherwise NaN if an operand is missing.
fn divide_exactly(
    dividend: Option<BigFraction>,
    divisor: Option<BigFraction>,
) -> Result<Option<f64>> {
    match (dividend, divisor) {
        (_, Some(divisor)) if divisor.is_zero() => Ok(None),
        (Some(dividend), Some(divisor)) => {
            let quotient = dividend.round_quotient(&divisor);
            quotient.is_finite().then_some(Some(quotient)).ok_or_else(create_overflow_error)
        }
        _ => Ok(Some(f64::NAN)),
    }
}

impl<const N: usize, const P: usize> MergeableState for Moments<N, P> {
    const DATA_TYPE: DataType = DataType::Float64;
    type Arrow = Float64Type;
    type Term = [f64; N];
    type Key = u64;

    fn visit_terms(arguments: &[ArrayRef], mut visit: impl FnMut(usize, [f64; N])) -> Result<()> {
        let columns = [as_float64_array(&arguments[0])?, as_float64_array(&arguments[N - 1])?];
        let nulls = NullBuffer::union(columns[0].nulls(), columns[1].nulls());
        let values = columns.map(|column| &column.values()[..]);
        for row in
            (0..values[0].len()).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row)))
        {
            visit(row, std::array::from_fn(|index| values[index][row]));
        }
        Ok(())
    }

    fn get_distinct_key(value: f64) -> u64 {
        FloatSum::get_distinct_key(value)
    }

    #[inline]
    fn add_term(&mut self, values: [f64; N]) {
        const LOW_BITS: u32 = f64::MANTISSA_DIGITS;
        self.sums.iter_mut().zip(values).for_each(|(sum, value)| sum.add_term(value));
        let factors = values.map(|value| split_float(if value.is_finite() { value } else { 0.0 }));
        for (index, [high, low]) in self.products.iter_mut().enumerate() {
            let (left, right) = (factors[index / 2], factors[index.div_ceil(2)]);
            let (product, exponent) = (i128::from(left.0) * i128::from(right.0), left.1 + right.1);
            high.add_term(product >> LOW_BITS, exponent + LOW_BITS as i32);
            low.add_term(product & ((1 << LOW_BITS) - 1), exponent);
        }
    }

    fn add_rows(
        states: &mut [Self],
        arguments: &[ArrayRef],
        get_index: impl Fn(usize) -> Option<usize>,
    ) -> Result<()> {
        if arguments[0].len() < MIN_ROWS_PER_STATE * states.len() {
            return add_each_row(states, arguments, get_index);
        }
        let mut unit_exponents = [0; N];
        for (exponent, argument) in unit_exponents.iter_mut().zip(arguments) {
            *exponent = choose_unit_exponent(as_float64_array(argument)?.values());
        }
        let mut batch_states = vec![FixedMoments::<N, P>::ZERO; states.len()];
        Self::visit_terms(arguments, |row, values| {
            if let Some(index) = get_index(row)
                && !batch_states[index].try_add(values, unit_exponents)
            {
                states[index].add_term(values);
            }
        })?;
        for (state, batch_state) in states.iter_mut().zip(&batch_states) {
            batch_state.add_to(&mut state.sums, &mut state.products, unit_exponents);
        }
        Ok(())
    }

    fn merge_state(&mut self, other: &Self) {
        self.sums.iter_mut().zip(&other.sums).for_each(|(sum, other)| sum.add_sum(other));
        let products = self.products.as_flattened_mut().iter_mut();
        products.zip(other.products.as_flattened()).for_each(|(sum, other)| sum.add_sum(other));
    }

    fn write_state(&self, output: &mut Vec<u8>) {
        self.sums.iter().for_each(|sum| sum.write_fields(output));
        self.products.as_flattened().iter().for_each(|sum| sum.write_sum(output));
    }

    fn read_state(input: &mut &[u8]) -> Option<Self> {
        let mut state = Self::default();
        for sum in &mut state.sums {
            *sum = FloatSum::read_fields(input)?;
        }
        for sum in state.products.as_flattened_mut() {
            *sum = ExactSum::read_sum(input)?;
        }
        Some(state)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Float64Array;

    use super::*;

    #[test]
    fn batch_in_fixed_point_gives_the_results_of_its_single_rows() {
        for special in [0.0, -0.0, 5e-324, 1e-9, -6.2e8, 1e150, f64::INFINITY, f64::NAN] {
            let create_column = |factor: f64| {
                let get_value = |row: i32| {
                    if row == 40 { special } else { f64::from(row * row % 97 - 30) * factor }
                };
                Arc::new(Float64Array::from_iter(
                    (0..300).map(|row| (row % 11 > 0).then(|| get_value(row))),
                )) as _
            };
            let (arguments, get_index) =
                ([0.37, -1e5 / 3.0].map(create_column), |row| (row % 7 > 0).then_some(row % 3));
            let [mut states, mut expected] = [(); 2].map(|()| vec![Moments::<2, 3>::default(); 4]);

            Moments::add_rows(&mut states, &arguments, get_index).unwrap();

            add_each_row(&mut expected, &arguments, get_index).unwrap();
            for name in
                ["corr", "covar_samp", "regr_avgx", "regr_sxx", "regr_syy", "regr_intercept"]
            {
                let Finalizer(finish) = find_bivariate_statistic(name).unwrap();
                let list_results = |states: &[_]| {
                    format!("{:?}", Vec::from_iter(states.iter().map(|it| finish(it).ok())))
                };
                assert_eq!(list_results(&states), list_results(&expected), "{name} with {special}");
            }
        }
    }
}
