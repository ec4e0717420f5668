//! Applies an operation to each row, with the narrowest [`Digits`] that do not overflow.

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, i256};
use datafusion::common::{DataFusionError, Result, internal_err};
use num_bigint::BigInt;

use super::digits::{Digits, POWERS_OF_TEN};
use super::value::{BigDecimal, Decimal};
use super::{NUMERIC, create_overflow_error};
use crate::Arguments;

/// The values of an argument. A constant has one.
pub(super) enum DecimalColumn {
    Fixed(ScalarBuffer<i128>, i32),
    WideFixed(ScalarBuffer<i256>, i32),
    Variable(ScalarBuffer<i256>),
}

impl DecimalColumn {
    pub(super) fn new(values: &dyn Array) -> Result<Self> {
        let get_wide_values = || values.as_primitive::<Decimal256Type>().values().clone();
        Ok(match *values.data_type() {
            NUMERIC => Self::Variable(get_wide_values()),
            DataType::Decimal256(_, scale) => Self::WideFixed(get_wide_values(), scale.into()),
            DataType::Decimal128(_, scale) => {
                Self::Fixed(values.as_primitive::<Decimal128Type>().values().clone(), scale.into())
            }
            // The optimiser evaluates predicates on an untyped NULL in place of each column.
            DataType::Null => Self::Fixed(vec![0].into(), 0),
            ref other => return internal_err!("a numeric kernel got an argument of type {other}"),
        })
    }

    /// Returns `None` if the digits overflow `D`.
    #[inline(always)]
    pub(super) fn get_value<D: Digits>(&self, row: usize) -> Option<Decimal<D>> {
        fn get_element<T: Copy>(values: &[T], row: usize) -> T {
            values[row.min(values.len() - 1)]
        }
        match *self {
            Self::Fixed(ref values, scale) => {
                Some(Decimal { digits: D::from_i128(get_element(values, row)), scale })
            }
            Self::WideFixed(ref values, scale) => {
                Some(Decimal { digits: D::from_i256(get_element(values, row))?, scale })
            }
            Self::Variable(ref values) => Decimal::decode_bits(get_element(values, row)),
        }
    }

    pub(super) fn get_big_value(&self, row: usize) -> Result<BigDecimal> {
        self.get_value(row).ok_or_else(|| create_overflow_error(&NUMERIC))
    }
}

/// A function of `N` numbers.
pub(super) trait Operation<const N: usize> {
    /// Returns `None` on overflow of `D`, and for operands outside the function's domain.
    fn compute_result<D: Digits>(operands: [Decimal<D>; N]) -> Option<Decimal<D>>;

    /// Returns the error for `operands` that are outside the function's domain.
    fn find_domain_error(_operands: [BigDecimal; N]) -> Option<DataFusionError> {
        None
    }
}

/// The first `N` arguments of a kernel.
pub(super) struct Operands<const N: usize> {
    columns: [DecimalColumn; N],
    nulls: Option<NullBuffer>,
    row_count: usize,
}

impl<const N: usize> Operands<N> {
    pub(super) fn new(arguments: &Arguments) -> Result<Self> {
        let (mut columns, mut nulls, row_count) = (Vec::new(), None, arguments.row_count);
        for value in &arguments.values[..N] {
            let array = value.to_array(1)?;
            let own_nulls = array.logical_nulls().filter(|it| it.null_count() > 0);
            let own_nulls = own_nulls
                .map(|it| if it.len() == row_count { it } else { NullBuffer::new_null(row_count) });
            nulls = NullBuffer::union(nulls.as_ref(), own_nulls.as_ref());
            columns.push(DecimalColumn::new(&array)?);
        }
        let columns = columns.try_into().ok().expect("the slice has N arguments");
        Ok(Self { columns, nulls, row_count })
    }

    #[inline(always)]
    pub(super) fn get_row<D: Digits>(&self, row: usize) -> Option<[Decimal<D>; N]> {
        let mut values = [const { Decimal { digits: D::ZERO, scale: 0 } }; N];
        for (value, column) in values.iter_mut().zip(&self.columns) {
            *value = column.get_value(row)?;
        }
        Some(values)
    }

    /// Calls `compute` with the index of each row in which no operand is NULL.
    #[inline(always)]
    pub(super) fn map_rows<T: ArrowPrimitiveType>(
        &self,
        mut compute: impl FnMut(usize) -> Result<T::Native>,
    ) -> Result<PrimitiveArray<T>> {
        let mut results = vec![T::Native::default(); self.row_count];
        for (row, result) in results.iter_mut().enumerate() {
            if self.nulls.as_ref().is_none_or(|it| it.is_valid(row)) {
                *result = compute(row)?;
            }
        }
        Ok(PrimitiveArray::new(results.into(), self.nulls.clone()))
    }
}

/// The representation of a kernel's results.
pub(super) trait Output: Copy {
    type Arrow: ArrowPrimitiveType;

    /// Returns `None` if `value` is out of range, or rounding it overflows `D`.
    fn encode_value<D: Digits>(self, value: Decimal<D>) -> Option<Native<Self>>;
}

pub(super) type Native<O> = <<O as Output>::Arrow as ArrowPrimitiveType>::Native;

/// A `Decimal128` with this precision and scale.
#[derive(Clone, Copy)]
pub(super) struct FixedOutput(pub(super) u8, pub(super) i8);

/// [`NUMERIC`].
#[derive(Clone, Copy)]
pub(super) struct VariableOutput;

impl Output for FixedOutput {
    type Arrow = Decimal128Type;

    #[inline(always)]
    fn encode_value<D: Digits>(self, value: Decimal<D>) -> Option<i128> {
        let digits = value.round_to(self.1.into())?.digits.to_i128()?;
        (digits.unsigned_abs() < POWERS_OF_TEN[usize::from(self.0)]).then_some(digits)
    }
}

impl Output for VariableOutput {
    type Arrow = Decimal256Type;

    #[inline(always)]
    fn encode_value<D: Digits>(self, value: Decimal<D>) -> Option<i256> {
        value.encode_bits()
    }
}

/// Evaluates a kernel whose return type is [`NUMERIC`] or a `Decimal128`.
pub(super) fn apply_operation<const N: usize, F: Operation<N>>(
    arguments: &Arguments,
) -> Result<ArrayRef> {
    match *arguments.return_type {
        DataType::Decimal128(precision, scale) => {
            compute_rows::<N, F, _>(arguments, FixedOutput(precision, scale))
        }
        _ => compute_rows::<N, F, _>(arguments, VariableOutput),
    }
}

fn compute_rows<const N: usize, F: Operation<N>, O: Output>(
    arguments: &Arguments,
    output: O,
) -> Result<ArrayRef> {
    let operands = Operands::<N>::new(arguments)?;
    arguments.finish(operands.map_rows::<O::Arrow>(|row| {
        match compute_row::<N, F, O, i128>(&operands, row, output) {
            Some(result) => Ok(result),
            None => compute_wide_row::<N, F, O>(&operands, row, output, arguments.return_type),
        }
    })?)
}

#[inline(always)]
fn compute_row<const N: usize, F: Operation<N>, O: Output, D: Digits>(
    operands: &Operands<N>,
    row: usize,
    output: O,
) -> Option<Native<O>> {
    output.encode_value(F::compute_result::<D>(operands.get_row(row)?)?)
}

#[cold]
fn compute_wide_row<const N: usize, F: Operation<N>, O: Output>(
    operands: &Operands<N>,
    row: usize,
    output: O,
    return_type: &DataType,
) -> Result<Native<O>> {
    compute_row::<N, F, O, i256>(operands, row, output)
        .or_else(|| compute_row::<N, F, O, BigInt>(operands, row, output))
        .ok_or_else(|| {
            let domain_error = operands.get_row(row).and_then(F::find_domain_error);
            domain_error.unwrap_or_else(|| create_overflow_error(return_type))
        })
}
