//! Variances, covariances and regressions whose results do not depend on the order of their rows.
//!
//! The values and their exact products are added in [bins](super::reproducible_sums), and the
//! moments are computed from those sums as integers.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use num_bigint::BigInt;

use super::floats::{clear_nan_sign, create_overflow_error};
use super::moments::{Moments, Statistic, find_statistic, list_pairs};
use super::reproducible_sums::{BinnedSum, MIN_EXPONENT, scale_by_power_of_two};

/// Returns the reproducible variant of `function` for `Float64`, if it is computed from moments.
pub fn find_reproducible_moment(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    find_statistic(function.name())?;
    let name = format!("{}reproducible_{}", super::NAME_PREFIX, function.name());
    Some(Arc::new(ReproducibleMoment { name, original: Arc::clone(function) }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ReproducibleMoment {
    name: String,
    original: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for ReproducibleMoment {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.original.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(format!("{}[bins]", arguments.name), DataType::Binary, true))])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let statistic = find_statistic(self.original.name()).expect("`original` has a statistic");
        Ok(Box::new(MomentSums { statistic, sums: [BinnedSum::EMPTY; _] }))
    }
}

#[derive(Debug)]
struct MomentSums {
    statistic: Statistic,
    /// The sums of `y`, `x`, `y * y`, `x * x` and `x * y`.
    sums: [BinnedSum; 5],
}

impl Accumulator for MomentSums {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for [y, x] in list_pairs(values, None)?.flatten() {
            let products = [[y, y], [x, x], [x, y]].map(BinnedSum::from_product);
            let terms = [y, x].map(BinnedSum::from_term).into_iter().chain(products);
            self.sums.iter_mut().zip(terms).for_each(|(sum, term)| sum.merge_sum(term));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i32>().iter().flatten() {
            let parts = state.chunks((state.len() / self.sums.len()).max(1));
            for (sum, part) in self.sums.iter_mut().zip(parts) {
                sum.merge_sum(BinnedSum::decode_state(part).ok_or_else(|| {
                    internal_datafusion_err!("the state of a float moment has an invalid length")
                })?);
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.sums.map(BinnedSum::encode_state).concat()))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let [y, x, y_squares, x_squares, products] = &self.sums;
        if x.term_count == 0 {
            return Ok(ScalarValue::Float64(None));
        }
        let means = [y, x].map(|sum| match sum.to_integer() {
            Some(total) => round_quotient(total, sum.term_count, MIN_EXPONENT),
            None => sum.special_sum,
        });
        let y_squares = center_products(y, y, y_squares);
        let x_squares = center_products(x, x, x_squares);
        // The bins drop the bits of far smaller terms, which must not correlate with a constant.
        let has_constant = [&y_squares, &x_squares].contains(&&Some(BigInt::ZERO));
        let products =
            center_products(x, y, products).map(|it| if has_constant { BigInt::ZERO } else { it });
        let centered @ [y_squares, x_squares, products] =
            [y_squares, x_squares, products].map(|sum| {
                sum.map_or(f64::NAN, |it| round_quotient(it, x.term_count, 2 * MIN_EXPONENT))
            });
        let moments =
            Moments::from_means(x.term_count as f64, means, [y_squares, x_squares], products);
        let result = (self.statistic)(&moments);
        if means.into_iter().all(f64::is_finite)
            && !centered.into_iter().chain(result).all(f64::is_finite)
        {
            return Err(create_overflow_error());
        }
        Ok(result.map(clear_nan_sign).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

/// Returns the sum of the products of two variables' distances from their means, multiplied by the row
/// count, in units of `2^(2 * MIN_EXPONENT)`. It is `None` if a value is not finite.
fn center_products(left: &BinnedSum, right: &BinnedSum, products: &BinnedSum) -> Option<BigInt> {
    Some(products.to_integer()? * left.term_count - left.to_integer()? * right.to_integer()?)
}

/// Returns `dividend / divisor * 2^exponent`.
fn round_quotient(dividend: BigInt, divisor: u64, exponent: i32) -> f64 {
    let quotient: BigInt = (dividend << i128::BITS) / divisor;
    let shift = quotient.bits().saturating_sub(u64::from(i128::BITS) - 2) as i32;
    let mantissa = i128::try_from(quotient >> shift).expect("`shift` leaves at most 126 bits");
    scale_by_power_of_two(mantissa as f64, exponent + shift - i128::BITS as i32)
}
