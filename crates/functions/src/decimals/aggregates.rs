//! Exact sums and variances.

use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Decimal256Type, FieldRef, i256};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
    Volatility,
};
use num_bigint::{BigInt, Sign};

use super::digits::{Digits, POWERS_OF_TEN};
use super::encoding::canonicalize_bits;
use super::powers::round_square_root;
use super::rows::{DecimalColumn, Operands};
use super::value::{BigDecimal, Decimal};
use super::{NUMERIC, create_overflow_error};
use crate::Kernel;
use crate::float_aggregates::StateSubtraction;
use crate::mergeable::{
    AccumulatorFactory, Finalizer, MergeableState, add_each_row, create_state_fields, read_bytes,
    subtract_each_state,
};

/// Followed by `sum`, `var`, `var_pop`, `stddev` or `stddev_pop`, it names an aggregate of any
/// decimal type that returns [`NUMERIC`]. With `DISTINCT`, the argument must have that type too.
pub const AGGREGATE_PREFIX: &str = "pg.numeric_";

/// `(count, sum, sum of squares, literal aggregate name) -> numeric`: a variance or a standard
/// deviation. For a sample, the count must not be 1.
pub const VARIANCE_FROM_SUMS: Kernel = Kernel::new("pg.numeric_variance", |arguments| {
    let operands = Operands::new(arguments)?;
    arguments.finish(operands.map_rows::<Decimal256Type>(|row| {
        encode_result(
            operands.get_row(row).and_then(|it| compute_variance(it, arguments.get_literal(3))),
        )
    })?)
});

pub(crate) fn create_aggregates() -> [Arc<AggregateUDF>; 5] {
    ["sum", "var", "var_pop", "stddev", "stddev_pop"]
        .map(|name| Arc::new(DecimalAggregate { name: format!("{AGGREGATE_PREFIX}{name}") }.into()))
}

/// Returns the subtraction for the aggregate of this module called `name`. It fails if the scale of a
/// result is unknown, because no term with the greatest one remains.
pub fn find_decimal_subtraction(name: &str) -> Option<StateSubtraction> {
    Some(match name.strip_prefix(AGGREGATE_PREFIX)? {
        "sum" => {
            |states, removed| subtract_each_state(states, removed, PowerSums::<1>::subtract_state)
        }
        _ => |states, removed| subtract_each_state(states, removed, PowerSums::<2>::subtract_state),
    })
}

fn compute_variance([count, sum, squares]: [BigDecimal; 3], name: &str) -> Option<BigDecimal> {
    let dividend = squares.try_multiply(&count)?.try_add(&-sum.try_multiply(&sum)?)?;
    if dividend.digits.sign() != Sign::Plus {
        return Some(BigDecimal::default());
    }
    let correction = BigDecimal::from_integer(if name.ends_with("_pop") { 0 } else { -1 });
    let variance = dividend.try_divide(&count.try_multiply(&count.try_add(&correction)?)?)?;
    if name.starts_with("stddev") {
        round_square_root(&variance, variance.scale)
    } else {
        Some(variance)
    }
}

fn encode_result(result: Option<BigDecimal>) -> Result<i256> {
    result.and_then(|it| it.encode_bits()).ok_or_else(|| create_overflow_error(&NUMERIC))
}

/// A number of any size. Only the part that overflows 256 bits is allocated.
#[derive(Clone, Debug, Default)]
struct ExactSum {
    inline_part: Decimal<i256>,
    allocated_part: Option<Box<BigDecimal>>,
}

impl ExactSum {
    #[inline(always)]
    fn new(
        inline: Option<Decimal<i256>>,
        compute: impl Fn() -> Result<BigDecimal>,
    ) -> Result<Self> {
        let allocated_part = inline.is_none().then(compute).transpose()?.map(Box::new);
        Ok(Self { inline_part: inline.unwrap_or_default(), allocated_part })
    }

    #[inline(always)]
    fn add_sum(&mut self, other: &Self) {
        match self.inline_part.try_add(&other.inline_part) {
            Some(sum) if other.allocated_part.is_none() => self.inline_part = sum,
            _ => {
                let sum = self.to_big_decimal().try_add(&other.to_big_decimal());
                let allocated_part = Some(Box::new(sum.expect("the scales are bounded")));
                *self = Self { inline_part: Decimal::default(), allocated_part };
            }
        }
    }

    /// Returns `None`, and does nothing, unless `value` fits 128 bits at the scale of the sum. It has
    /// no branch on the scale, which differs unpredictably among quotients.
    #[inline(always)]
    fn add_narrow_value(&mut self, value: Decimal<i128>) -> Option<()> {
        let Decimal { digits, scale } = &mut self.inline_part;
        let factor = *POWERS_OF_TEN.get(usize::try_from(*scale - value.scale).ok()?)? as i128;
        let fits = value.digits.count_bits() + factor.count_bits() < i128::BITS;
        *digits = digits.try_add(&i256::from_i128(fits.then(|| value.digits * factor)?))?;
        Some(())
    }

    fn get_scale(&self) -> i32 {
        self.allocated_part.as_ref().map_or(self.inline_part.scale, |it| it.scale)
    }

    fn to_big_decimal(&self) -> BigDecimal {
        let Decimal { digits, scale } = self.inline_part;
        let allocated_part = self.allocated_part.clone().unwrap_or_default();
        let sum = BigInt::from_i256(digits)
            .and_then(|digits| allocated_part.try_add(&Decimal { digits, scale }));
        sum.expect("the scales are bounded")
    }

    fn write_sum(&self, output: &mut Vec<u8>) {
        let mut write = |digits: &[u8], scale: i32| {
            output.extend([scale as i16, digits.len() as i16].map(i16::to_le_bytes).as_flattened());
            output.extend(digits);
        };
        match (self.inline_part.digits.to_i128(), &self.allocated_part) {
            (Some(digits), None) => write(&digits.to_le_bytes(), self.inline_part.scale),
            _ => {
                let total = self.to_big_decimal();
                write(&total.digits.to_signed_bytes_le(), total.scale);
            }
        }
    }

    fn read_sum(input: &mut &[u8]) -> Option<Self> {
        let scale = i16::from_le_bytes(read_bytes(input)?).into();
        let length = usize::from(u16::from_le_bytes(read_bytes(input)?));
        let bytes = input.split_off(..length)?;
        let digits = bytes.try_into().ok().map(|it| i256::from_i128(i128::from_le_bytes(it)));
        let read_wide = || Ok(Decimal { digits: BigInt::from_signed_bytes_le(bytes), scale });
        Self::new(digits.map(|digits| Decimal { digits, scale }), read_wide).ok()
    }
}

/// The sum of the values and, if `N` is 2, of their squares.
#[derive(Clone, Debug)]
struct PowerSums<const N: usize> {
    row_count: u64,
    sums: [ExactSum; N],
    /// The greatest scale of a value, and the number of values that have it.
    max_scale: (i32, u64),
}

impl<const N: usize> Default for PowerSums<N> {
    fn default() -> Self {
        Self { row_count: 0, sums: std::array::from_fn(|_| ExactSum::default()), max_scale: (0, 0) }
    }
}

impl<const N: usize> PowerSums<N> {
    /// Records `count` further values of `scale`. It has no branch on the usual, lesser scales.
    #[inline(always)]
    fn count_scale(&mut self, (scale, count): (i32, u64)) {
        if scale > self.max_scale.0 {
            self.max_scale = (scale, 0);
        }
        self.max_scale.1 += count * u64::from(scale == self.max_scale.0);
    }

    fn subtract_state(mut self, removed: Self) -> Option<Self> {
        self.row_count = self.row_count.checked_sub(removed.row_count)?;
        if self.row_count == 0 {
            return Some(Self::default());
        } else if removed.max_scale.0 == self.max_scale.0 {
            self.max_scale.1 = self.max_scale.1.checked_sub(removed.max_scale.1)?;
        }
        for (sum, removed) in self.sums.iter_mut().zip(&removed.sums) {
            sum.add_sum(&ExactSum::new(None, || Ok(-removed.to_big_decimal())).ok()?);
        }
        // No sum has a scale under 0.
        (self.max_scale.0 == 0 || self.max_scale.1 > 0).then_some(self)
    }
}

impl<const N: usize> MergeableState for PowerSums<N> {
    const DATA_TYPE: DataType = NUMERIC;
    type Arrow = Decimal256Type;
    type Term = Self;
    type Key = i256;

    fn visit_terms(arguments: &[ArrayRef], mut visit: impl FnMut(usize, Self)) -> Result<()> {
        let (column, nulls) = (DecimalColumn::new(&arguments[0])?, arguments[0].logical_nulls());
        for row in
            (0..arguments[0].len()).filter(|row| nulls.as_ref().is_none_or(|it| it.is_valid(*row)))
        {
            let (value, mut term) =
                (column.get_value(row), Self { row_count: 1, ..Self::default() });
            term.sums[0] = ExactSum::new(value, || column.get_big_value(row))?;
            term.max_scale = (term.sums[0].get_scale(), 1);
            if let Some(square) = term.sums.get_mut(1) {
                *square = ExactSum::new(value.and_then(|it| it.try_multiply(&it)), || {
                    column
                        .get_big_value(row)
                        .map(|it| Decimal { digits: it.digits.pow(2), scale: 2 * it.scale })
                })?;
            }
            visit(row, term);
        }
        Ok(())
    }

    fn add_rows(
        states: &mut [Self],
        arguments: &[ArrayRef],
        get_index: impl Fn(usize) -> Option<usize>,
    ) -> Result<()> {
        if N > 1 {
            return add_each_row(states, arguments, get_index);
        }
        let column = DecimalColumn::new(&arguments[0])?;
        let add_row = |row: usize| {
            let Some(index) = get_index(row) else { return Ok(()) };
            let (state, value) = (&mut states[index], column.get_value(row));
            state.row_count += 1;
            match value.filter(|&it| state.sums[0].add_narrow_value(it).is_some()) {
                Some(value) => state.count_scale((value.scale, 1)),
                None => {
                    let term = ExactSum::new(column.get_value(row), || column.get_big_value(row))?;
                    state.sums[0].add_sum(&term);
                    state.count_scale((term.get_scale(), 1));
                }
            }
            Ok(())
        };
        match arguments[0].logical_nulls() {
            Some(nulls) => nulls.valid_indices().try_for_each(add_row),
            None => (0..arguments[0].len()).try_for_each(add_row),
        }
    }

    fn get_distinct_key(value: i256) -> i256 {
        canonicalize_bits(value)
    }

    #[inline(always)]
    fn add_term(&mut self, term: Self) {
        self.merge_state(&term);
    }

    #[inline(always)]
    fn merge_state(&mut self, other: &Self) {
        self.row_count += other.row_count;
        self.count_scale(other.max_scale);
        self.sums.iter_mut().zip(&other.sums).for_each(|(sum, other)| sum.add_sum(other));
    }

    fn write_state(&self, output: &mut Vec<u8>) {
        output.extend(self.row_count.to_le_bytes());
        output.extend(self.max_scale.0.to_le_bytes());
        output.extend(self.max_scale.1.to_le_bytes());
        self.sums.iter().for_each(|sum| sum.write_sum(output));
    }

    fn read_state(input: &mut &[u8]) -> Option<Self> {
        let mut state =
            Self { row_count: u64::from_le_bytes(read_bytes(input)?), ..Self::default() };
        state.max_scale =
            (i32::from_le_bytes(read_bytes(input)?), u64::from_le_bytes(read_bytes(input)?));
        for sum in &mut state.sums {
            *sum = ExactSum::read_sum(input)?;
        }
        Some(state)
    }
}

const SUM: Finalizer<PowerSums<1>> = Finalizer(|PowerSums { row_count, sums: [sum], .. }| {
    let bits = sum.inline_part.encode_bits().filter(|_| sum.allocated_part.is_none());
    let bits = bits.map_or_else(|| encode_result(Some(sum.to_big_decimal())), Ok)?;
    Ok((*row_count > 0).then_some(bits))
});

fn finalize_variance(state: &PowerSums<2>, name: &str) -> Result<Option<i256>> {
    let [sum, squares] = state.sums.each_ref().map(ExactSum::to_big_decimal);
    let sums = [BigDecimal::from_integer(state.row_count.into()), sum, squares];
    let is_defined = state.row_count > u64::from(!name.ends_with("_pop"));
    is_defined.then(|| encode_result(compute_variance(sums, name))).transpose()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DecimalAggregate {
    name: String,
}

impl DecimalAggregate {
    fn create_factory(&self) -> Box<dyn AccumulatorFactory> {
        Box::new(Finalizer(match &self.name[AGGREGATE_PREFIX.len()..] {
            "var" => |state| finalize_variance(state, "var"),
            "var_pop" => |state| finalize_variance(state, "var_pop"),
            "stddev" => |state| finalize_variance(state, "stddev"),
            "stddev_pop" => |state| finalize_variance(state, "stddev_pop"),
            _ => return Box::new(SUM),
        }))
    }
}

impl AggregateUDFImpl for DecimalAggregate {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(NUMERIC)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(create_state_fields(&arguments))
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.create_factory().create_accumulator(arguments.is_distinct, false))
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        Ok(self.create_factory().create_accumulator(arguments.is_distinct, true))
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.create_factory().create_groups_accumulator())
    }
}
