//! `sum` and `avg`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray, Float64Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::common::cast::as_float64_array;
use itertools::Itertools;

use super::exact_sum::{ExactSum, join_float, split_float};
use crate::floats::{clear_nan_sign, create_overflow_error};
use crate::mergeable::{Finalizer, MergeableState, encode_states, read_bytes, subtract_each_state};

pub(super) const SUM: Finalizer<FloatSum> = Finalizer(FloatSum::round_sum);
pub(super) const AVERAGE: Finalizer<FloatSum> = Finalizer(FloatSum::compute_average);
/// The values of [`FloatSum::special_sum`] other than NaN.
const SPECIAL_SUMS: [f64; 4] = [0.0, -0.0, f64::INFINITY, f64::NEG_INFINITY];

/// The state of `sum` and `avg`.
#[derive(Clone, Debug)]
pub struct FloatSum {
    pub(super) finite_sum: ExactSum,
    /// The sum of the non-finite terms, of the negative zeros, and of 0.0 for each other term.
    pub(super) special_sum: f64,
    pub(super) term_count: u64,
}

impl Default for FloatSum {
    fn default() -> Self {
        Self { finite_sum: ExactSum::default(), special_sum: -0.0, term_count: 0 }
    }
}

impl FloatSum {
    /// Adds `value` without counting it as a term.
    #[inline]
    pub fn add_float(&mut self, value: f64) {
        if value.is_finite() {
            let (mantissa, exponent) = split_float(value);
            self.add_fraction(mantissa.into(), exponent);
        } else {
            self.special_sum += value;
        }
    }

    /// Adds `mantissa * 2^exponent` without counting it as a term.
    #[inline]
    pub fn add_fraction(&mut self, mantissa: i128, exponent: i32) {
        self.finite_sum.add_term(mantissa, exponent);
    }

    /// Counts terms whose values are added separately.
    #[inline]
    pub fn count_terms(&mut self, term_count: u64, are_negative_zeros: bool) {
        self.term_count += term_count;
        self.special_sum += if are_negative_zeros { -0.0 } else { 0.0 };
    }

    /// Adds the values and the term count of `other`.
    #[inline]
    pub fn add_sum(&mut self, other: &Self) {
        self.finite_sum.add_sum(&other.finite_sum);
        self.special_sum += other.special_sum;
        self.term_count += other.term_count;
    }

    /// Returns the column of partial states that `sum` and `avg` merge.
    pub fn encode_states(sums: impl IntoIterator<Item = Self>) -> ArrayRef {
        encode_states(sums)
    }

    /// Returns the partial state of each of `terms` alone.
    pub fn encode_terms(terms: &Float64Array) -> ArrayRef {
        let offsets = OffsetBuffer::from_repeated_length(size_of::<f64>(), terms.len());
        Arc::new(BinaryArray::new(offsets, terms.values().inner().clone(), terms.nulls().cloned()))
    }

    pub(super) fn write_fields(&self, output: &mut Vec<u8>) {
        self.finite_sum.write_sum(output);
        let is_special_sum = |value: &f64| value.to_bits() == self.special_sum.to_bits();
        output
            .push(SPECIAL_SUMS.iter().position(is_special_sum).unwrap_or(SPECIAL_SUMS.len()) as u8);
        // The count has 7 bits in each byte, and the eighth is set if more follow.
        let mut count = self.term_count;
        while count > 0x7f {
            output.push(count as u8 | 0x80);
            count >>= 7;
        }
        output.push(count as u8);
    }

    pub(super) fn read_fields(input: &mut &[u8]) -> Option<Self> {
        let (finite_sum, [index]) = (ExactSum::read_sum(input)?, read_bytes(input)?);
        let special_sum = SPECIAL_SUMS.get(usize::from(index)).copied().unwrap_or(f64::NAN);
        let count_bytes = input.split_off(..=input.iter().position(|&byte| byte <= 0x7f)?)?;
        let term_count =
            count_bytes.iter().rfold(0, |count, byte| count << 7 | u64::from(byte & 0x7f));
        Some(Self { finite_sum, special_sum, term_count })
    }

    /// Returns the partial states of the terms that are in `states` but not in their subsets `removed`,
    /// in which NULL has no terms. Returns `None` if one of those is not finite, or if a difference is
    /// a zero, whose sign is unknown.
    pub fn subtract_states(states: &ArrayRef, removed: &ArrayRef) -> Option<ArrayRef> {
        subtract_each_state(states, removed, |mut state: Self, removed| {
            state.term_count = state.term_count.checked_sub(removed.term_count)?;
            if state.term_count == 0 {
                return Some(Self::default());
            }
            state.finite_sum.subtract_sum(&removed.finite_sum);
            let is_known = removed.special_sum == 0.0 && state.finite_sum.round_to_float() != 0.0;
            (removed.term_count == 0 || is_known).then_some(state)
        })
    }

    fn round_sum(&self) -> Result<Option<f64>> {
        let sum = self.finite_sum.round_to_float();
        if sum == 0.0 || !self.special_sum.is_finite() {
            return Ok((self.term_count > 0).then_some(clear_nan_sign(self.special_sum)));
        }
        sum.is_finite().then_some(Some(sum)).ok_or_else(create_overflow_error)
    }

    pub(super) fn compute_average(&self) -> Result<Option<f64>> {
        // Unlike the sum of negative zeros, their average has no sign.
        Ok(self.round_sum()?.map(|sum| (sum + 0.0) / self.term_count as f64))
    }
}

impl MergeableState for FloatSum {
    const DATA_TYPE: DataType = DataType::Float64;
    type Arrow = Float64Type;
    type Term = f64;
    type Key = u64;

    fn visit_terms(arguments: &[ArrayRef], mut visit: impl FnMut(usize, f64)) -> Result<()> {
        let values = as_float64_array(&arguments[0])?;
        match values.nulls() {
            Some(nulls) => nulls.valid_indices().for_each(|row| visit(row, values.value(row))),
            None => values.values().iter().enumerate().for_each(|(row, value)| visit(row, *value)),
        }
        Ok(())
    }

    fn get_distinct_key(value: f64) -> u64 {
        clear_nan_sign(value + 0.0).to_bits()
    }

    #[inline]
    fn add_term(&mut self, term: f64) {
        self.add_float(term);
        self.count_terms(1, term == 0.0 && term.is_sign_negative());
    }

    #[inline]
    fn merge_state(&mut self, other: &Self) {
        self.add_sum(other);
    }

    /// The state of one term is that term, which is shorter than any other state.
    #[inline]
    fn write_state(&self, output: &mut Vec<u8>) {
        match (self.term_count == 1).then(|| self.round_sum()) {
            Some(Ok(Some(term))) => output.extend(term.to_le_bytes()),
            _ => self.write_fields(output),
        }
    }

    #[inline]
    fn read_state(input: &mut &[u8]) -> Option<Self> {
        if input.len() != size_of::<f64>() {
            return Self::read_fields(input);
        }
        let mut sum = Self::default();
        sum.add_term(f64::from_le_bytes(read_bytes(input)?));
        Some(sum)
    }
}

/// Converts `terms` to integers with a common unit, lets `add_subsets` sum subsets of them, and rounds
/// its results as `sum` does. Returns `None` for non-finite terms, `-0.0`, or too wide a range.
pub fn sum_as_integers(
    terms: &[f64],
    add_subsets: impl FnOnce(Vec<i128>) -> Vec<i128>,
) -> Option<Vec<f64>> {
    let exponents = terms.iter().filter(|term| **term != 0.0).map(|term| split_float(*term).1);
    let (min_exponent, max_exponent) = exponents.minmax().into_option().unwrap_or_default();
    let sum_bits = max_exponent.abs_diff(min_exponent)
        + f64::MANTISSA_DIGITS
        + terms.len().next_power_of_two().ilog2();
    if sum_bits >= i128::BITS
        || terms.iter().any(|it| !it.is_finite() || *it == 0.0 && it.is_sign_negative())
    {
        return None;
    }
    let integers = terms.iter().map(|term| split_float(*term));
    let integers = integers
        .map(|(mantissa, exponent)| i128::from(mantissa) << (exponent - min_exponent).max(0));
    let sums = add_subsets(integers.collect()).into_iter();
    sums.map(|sum| Some(join_float(sum, min_exponent)).filter(|it| it.is_finite())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_terms(terms: &[f64]) -> FloatSum {
        let mut sum = FloatSum::default();
        terms.iter().for_each(|&term| sum.add_term(term));
        sum
    }

    fn encode_state(sum: &FloatSum) -> Vec<u8> {
        let mut bytes = Vec::new();
        sum.write_state(&mut bytes);
        bytes
    }

    #[test]
    fn every_order_and_split_gives_the_expected_sum_and_one_state() {
        let cases: [(&[f64], f64); 11] = [
            (&[0.1, 0.2, 0.3], 0.6),
            (&[1e16, -1.0, -1e16, -0.5], -1.5),
            (&[1.0, f64::EPSILON / 2.0, 1e-35], 1.0 + f64::EPSILON),
            (&[1e300, 1e-300, 1.0, 1e150], 1e300),
            (&[1e300, 1e-300, -1e300], 1e-300),
            (&[5e-324, 5e-324, f64::MIN_POSITIVE], f64::MIN_POSITIVE + 1e-323),
            (&[f64::MAX, f64::MAX, f64::MIN], f64::MAX),
            (&[-0.0, -0.0], -0.0),
            (&[-0.0, -1.0, 1.0], 0.0),
            (&[f64::MAX, f64::MAX, f64::NEG_INFINITY], f64::NEG_INFINITY),
            (&[f64::INFINITY, 1.0, f64::NEG_INFINITY], f64::NAN),
        ];
        for (terms, expected) in cases {
            let expected_state = encode_state(&add_terms(terms));
            let orders = terms.iter().copied().permutations(terms.len());
            for (terms, index) in orders.cartesian_product(0..terms.len()) {
                let (mut sum, other) = (add_terms(&terms[index..]), add_terms(&terms[..index]));
                sum.merge_state(&FloatSum::read_state(&mut &encode_state(&other)[..]).unwrap());
                assert_eq!(
                    sum.round_sum().unwrap().unwrap().to_bits(),
                    expected.to_bits(),
                    "{terms:?}"
                );
                assert_eq!(encode_state(&sum), expected_state, "{terms:?}");
            }
        }
    }

    #[test]
    fn subtraction_gives_the_state_of_the_remaining_terms_or_fails() {
        let encode_terms = |terms: &[f64]| encode_states([add_terms(terms)]);
        let cases: [(&[f64], &[f64], bool); 7] = [
            (&[0.1, 0.2], &[0.3, 1e16], true),
            (&[1e-300], &[1e300, 1.0], true),
            (&[], &[f64::NAN], true),
            (&[-0.0], &[], true),
            (&[f64::INFINITY, 1.0], &[2.0], true),
            (&[1.0], &[f64::INFINITY], false),
            (&[-0.0], &[1.0], false),
        ];
        for (remaining, removed, is_known) in cases {
            let states = encode_terms(&[remaining, removed].concat());
            let difference = FloatSum::subtract_states(&states, &encode_terms(removed));
            assert_eq!(difference, is_known.then(|| encode_terms(remaining)), "{remaining:?}");
        }
    }

    #[test]
    fn two_terms_give_their_ieee_sum_or_overflow_at_every_exponent() {
        let factors = [1.0, -1.0, 0.7, -0.999, 1e-16, -3e-17, 1e-30, -1e-70];
        for (exponent, factor) in (0..2047_u64).cartesian_product(factors) {
            let term =
                f64::from_bits(exponent << 52 | exponent.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 12);
            let (terms, expected) =
                ([term, term * factor], Some(term + term * factor).filter(|sum| sum.is_finite()));
            assert_eq!(add_terms(&terms).round_sum().ok().flatten(), expected);
            let sums = sum_as_integers(&terms, |integers| vec![integers.iter().sum()]);
            assert!(sums.is_none_or(|it| Some(it[0]) == expected));
        }
    }
}
