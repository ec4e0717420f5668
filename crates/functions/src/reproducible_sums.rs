//! A sum and an average of floats whose results do not depend on the order of their terms.
//!
//! The range of `f64` is divided into bins of 64 bits. A term is split at their boundaries, and each
//! bin adds its parts as integers, without a carry. Only the three highest bins in use are kept, so
//! every order of the terms discards the same bits.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, i256};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use num_bigint::BigInt;

use super::floats::{clear_nan_sign, create_overflow_error};

const BIN_BITS: u32 = 64;
const BIN_COUNT: usize = 3;
const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
/// The exponent of the lowest bit of bin 0.
pub(super) const MIN_EXPONENT: i32 = f64::MIN_EXP - f64::MANTISSA_DIGITS as i32;

/// Returns the reproducible variant of `function` for `Float64`, if it has one.
pub fn find_reproducible_variant(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    matches!(function.name(), "avg" | "sum").then(|| {
        Arc::new(AggregateUDF::from(ReproducibleAggregate {
            name: format!("{}reproducible_{}", super::NAME_PREFIX, function.name()),
            signature: Signature::exact(vec![DataType::Float64], Volatility::Immutable),
            is_average: function.name() == "avg",
        }))
    })
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BinnedSum {
    /// The highest bin is first.
    bins: [i128; BIN_COUNT],
    top_bin_index: u8,
    /// The sum of the non-finite terms, and of a zero with the sign of each finite term.
    pub(super) special_sum: f64,
    pub(super) term_count: u64,
}

impl BinnedSum {
    pub(super) const EMPTY: Self =
        Self { bins: [0; BIN_COUNT], top_bin_index: 0, special_sum: -0.0, term_count: 0 };

    pub(super) fn from_term(term: f64) -> Self {
        if !term.is_finite() {
            return Self { special_sum: term, term_count: 1, ..Self::EMPTY };
        }
        let (mantissa, offset) = split_float(term);
        Self::from_mantissa(mantissa, offset, term.is_sign_negative())
    }

    /// Returns the exact product of `factors`, divided by `2^MIN_EXPONENT`.
    pub(super) fn from_product(factors: [f64; 2]) -> Self {
        if !factors.iter().all(|it| it.is_finite()) {
            return Self::from_term(f64::NAN);
        }
        let [(left, left_offset), (right, right_offset)] = factors.map(split_float);
        let (product, offset) = (u128::from(left) * u128::from(right), left_offset + right_offset);
        let is_negative = factors[0].is_sign_negative() != factors[1].is_sign_negative();
        let mut sum = Self::EMPTY;
        for shift in [0, BIN_BITS].into_iter().filter(|shift| product >> shift != 0) {
            sum.merge_sum(Self::from_mantissa(
                (product >> shift) as u64,
                offset + shift,
                is_negative,
            ));
        }
        Self { term_count: 1, ..sum }
    }

    /// Returns the term of the magnitude `mantissa * 2^(MIN_EXPONENT + offset)`.
    fn from_mantissa(mantissa: u64, offset: u32, is_negative: bool) -> Self {
        let mantissa = u128::from(mantissa) << (offset % BIN_BITS);
        let sign = if is_negative { -1 } else { 1 };
        let [high, low] = [mantissa >> BIN_BITS, mantissa].map(|it| sign * i128::from(it as u64));
        Self {
            bins: if high == 0 { [low, 0, 0] } else { [high, low, 0] },
            top_bin_index: (offset / BIN_BITS) as u8 + u8::from(high != 0),
            special_sum: if is_negative { -0.0 } else { 0.0 },
            term_count: 1,
        }
    }

    pub(super) fn merge_sum(&mut self, mut other: Self) {
        if other.top_bin_index > self.top_bin_index {
            std::mem::swap(self, &mut other);
        }
        let distance = usize::from(self.top_bin_index - other.top_bin_index);
        self.bins.iter_mut().skip(distance).zip(other.bins).for_each(|(bin, part)| *bin += part);
        self.special_sum += other.special_sum;
        self.term_count += other.term_count;
    }

    /// Returns the sum as a multiple of `2^MIN_EXPONENT`, if its terms are finite.
    pub(super) fn to_integer(self) -> Option<BigInt> {
        let total =
            self.bins.into_iter().fold(BigInt::ZERO, |total, bin| (total << BIN_BITS) + bin);
        let total = total << (u32::from(self.top_bin_index) * BIN_BITS);
        self.special_sum.is_finite().then(|| total >> ((BIN_COUNT as u32 - 1) * BIN_BITS))
    }

    /// Returns the float that is nearest to the sum.
    fn round_sum(&self) -> Result<f64> {
        let append_bin = |total, bin| (total << BIN_BITS as u8) + i256::from_i128(bin);
        let total: i256 = self.bins.into_iter().fold(i256::ZERO, append_bin);
        if total == i256::ZERO || !self.special_sum.is_finite() {
            return Ok(clear_nan_sign(self.special_sum));
        }
        let magnitude = total.wrapping_abs();
        let shift = (i128::BITS - magnitude.to_parts().1.leading_zeros()) as u8;
        let is_inexact = (magnitude >> shift) << shift != magnitude;
        let mantissa = ((magnitude >> shift).to_parts().0 | u128::from(is_inexact)) as f64;
        let lowest_bin_index = i32::from(self.top_bin_index) + 1 - BIN_COUNT as i32;
        let exponent = MIN_EXPONENT + lowest_bin_index * BIN_BITS as i32 + i32::from(shift);
        let sum = scale_by_power_of_two(mantissa, exponent);
        if sum.is_infinite() {
            return Err(create_overflow_error());
        }
        Ok(if total.is_negative() { -sum } else { sum })
    }

    pub(super) fn encode_state(self) -> Vec<u8> {
        let bins = self.bins.map(i128::to_le_bytes);
        let totals = [self.special_sum.to_le_bytes(), self.term_count.to_le_bytes()];
        [bins.as_flattened(), totals.as_flattened(), &[self.top_bin_index]].concat()
    }

    pub(super) fn decode_state(state: &[u8]) -> Option<Self> {
        let (&[high, middle, low, totals], &[top_bin_index]) = state.as_chunks() else {
            return None;
        };
        Some(Self {
            bins: [high, middle, low].map(i128::from_le_bytes),
            top_bin_index,
            special_sum: f64::from_le_bytes(*totals.first_chunk()?),
            term_count: u64::from_le_bytes(*totals.last_chunk()?),
        })
    }
}

/// Returns the mantissa of the finite `value`, and its exponent minus [`MIN_EXPONENT`].
fn split_float(value: f64) -> (u64, u32) {
    let bits = value.abs().to_bits();
    // The subtraction leaves the implicit leading bit of a normal number in its mantissa.
    let offset = (bits >> FRACTION_BITS).saturating_sub(1);
    (bits - (offset << FRACTION_BITS), offset as u32)
}

/// `exponent` may be outside the range of `f64`, so it is applied in halves.
pub(super) fn scale_by_power_of_two(mantissa: f64, exponent: i32) -> f64 {
    mantissa * 2.0_f64.powi(exponent / 2) * 2.0_f64.powi(exponent - exponent / 2)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ReproducibleAggregate {
    name: String,
    signature: Signature,
    is_average: bool,
}

impl AggregateUDFImpl for ReproducibleAggregate {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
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
        Ok(Box::new(SumAccumulator { is_average: self.is_average, sum: BinnedSum::EMPTY }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(SumGroups { is_average: self.is_average, sums: Vec::new() }))
    }
}

/// Returns the sum of each row alone.
fn convert_rows(
    values: &[ArrayRef],
    filter: Option<&BooleanArray>,
) -> impl Iterator<Item = BinnedSum> {
    values[0].as_primitive::<Float64Type>().iter().enumerate().map(move |(row, term)| {
        let is_selected = filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
        term.filter(|_| is_selected).map_or(BinnedSum::EMPTY, BinnedSum::from_term)
    })
}

fn encode_states(sums: impl IntoIterator<Item = BinnedSum>) -> Vec<ArrayRef> {
    let states: BinaryArray = sums.into_iter().map(|sum| Some(sum.encode_state())).collect();
    vec![Arc::new(states)]
}

fn decode_states(states: &[ArrayRef]) -> Result<Vec<BinnedSum>> {
    let sums = (states[0].as_binary::<i32>().iter())
        .map(|state| state.map_or(Some(BinnedSum::EMPTY), BinnedSum::decode_state));
    let sums: Option<_> = sums.collect();
    sums.ok_or_else(|| internal_datafusion_err!("the state of a float sum has an invalid length"))
}

fn compute_result(sum: &BinnedSum, is_average: bool) -> Result<Option<f64>> {
    let total = sum.round_sum()?;
    // Unlike the sum of negative zeros, their average has no sign.
    let result = if is_average { (total + 0.0) / sum.term_count as f64 } else { total };
    Ok((sum.term_count > 0).then_some(result))
}

#[derive(Debug)]
struct SumAccumulator {
    is_average: bool,
    sum: BinnedSum,
}

impl Accumulator for SumAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        convert_rows(values, None).for_each(|other| self.sum.merge_sum(other));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        decode_states(states)?.into_iter().for_each(|other| self.sum.merge_sum(other));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.sum.encode_state()))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        compute_result(&self.sum, self.is_average).map(ScalarValue::Float64)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

struct SumGroups {
    is_average: bool,
    sums: Vec<BinnedSum>,
}

impl SumGroups {
    fn merge_sums(
        &mut self,
        sums: impl IntoIterator<Item = BinnedSum>,
        group_indices: &[usize],
        group_count: usize,
    ) {
        self.sums.resize(group_count, BinnedSum::EMPTY);
        for (&group_index, sum) in group_indices.iter().zip(sums) {
            self.sums[group_index].merge_sum(sum);
        }
    }
}

impl GroupsAccumulator for SumGroups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.merge_sums(convert_rows(values, filter), group_indices, group_count);
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.merge_sums(decode_states(states)?, group_indices, group_count);
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        Ok(encode_states(convert_rows(values, filter)))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(encode_states(emit_to.take_needed(&mut self.sums)))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let sums = emit_to.take_needed(&mut self.sums);
        let results = sums.iter().map(|sum| compute_result(sum, self.is_average));
        Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<BinnedSum>()
    }

    fn shrink_to_fit(&mut self) {
        self.sums.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn add_terms(terms: &[f64]) -> BinnedSum {
        let mut sum = BinnedSum::EMPTY;
        terms.iter().for_each(|&term| sum.merge_sum(BinnedSum::from_term(term)));
        sum
    }

    #[test]
    fn every_order_and_split_gives_the_expected_sum() {
        let cases: [(&[f64], f64); 10] = [
            (&[0.1, 0.2, 0.3], 0.6),
            (&[1e16, -1.0, -1e16, -0.5], -1.5),
            (&[1.0, f64::EPSILON / 2.0, 1e-35], 1.0 + f64::EPSILON),
            (&[1e300, 1e-300, 1.0, 1e150], 1e300),
            (&[5e-324, 5e-324, f64::MIN_POSITIVE], f64::MIN_POSITIVE + 1e-323),
            (&[f64::MAX, f64::MAX, f64::MIN], f64::MAX),
            (&[-0.0, -0.0], -0.0),
            (&[-0.0, -1.0, 1.0], 0.0),
            (&[f64::MAX, f64::MAX, f64::NEG_INFINITY], f64::NEG_INFINITY),
            (&[f64::INFINITY, 1.0, f64::NEG_INFINITY], f64::NAN),
        ];
        for (terms, expected) in cases {
            let orders = terms.iter().copied().permutations(terms.len());
            for (terms, index) in orders.cartesian_product(0..terms.len()) {
                let (mut sum, other) = (add_terms(&terms[index..]), add_terms(&terms[..index]));
                sum.merge_sum(BinnedSum::decode_state(&other.encode_state()).unwrap());
                assert_eq!(sum.round_sum().unwrap().to_bits(), expected.to_bits(), "{terms:?}");
            }
        }
    }

    #[test]
    fn two_terms_give_their_ieee_sum_or_overflow_at_every_exponent() {
        let factors = [1.0, -1.0, 0.7, -0.999, 1e-16, -3e-17, 1e-30, -1e-70];
        for (exponent, factor) in (0..2047_u64).cartesian_product(factors) {
            let fraction = exponent.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FRACTION_BITS);
            let term = f64::from_bits(exponent << FRACTION_BITS | fraction);
            let expected = Some(term + term * factor).filter(|sum| sum.is_finite());
            assert_eq!(add_terms(&[term, term * factor]).round_sum().ok(), expected);
        }
    }
}
