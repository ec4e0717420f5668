//! A `numeric` parameter of over 38 digits, such as the exact value of the float 19.99.
//!
//! No column can hold it, so it is bound as a deferred error that also carries its digits. An operation
//! whose result depends only on the leading digits replaces that error with a narrower literal.

use std::cmp::Ordering;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_SCALE, DataType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use num_bigint::BigInt;
use shoal_core::ErrorKind;

use super::Binder;
use super::types::{BIGINT_SCALE, Category, Operand, create_decimal_type};
use crate::kernels::fallible::RAISE;
use crate::kernels::numeric::{get_scale, parse_decimal};

/// No value has this type, because evaluating a wide parameter fails.
const NOMINAL_TYPE: DataType = DataType::Decimal128(1, 0);

impl Binder {
    /// Returns `None` unless `value` is a wide decimal or an array of them.
    pub(super) fn bind_wide_parameter(&self, value: &ScalarValue) -> Result<Option<Expr>> {
        let operand = match value {
            ScalarValue::Decimal256(Some(_), ..) => {
                create_operand(value.cast_to(&DataType::Utf8)?, NOMINAL_TYPE)?
            }
            ScalarValue::List(list) if matches!(list.value_type(), DataType::Decimal256(..)) => {
                create_operand(value.clone(), DataType::new_list(NOMINAL_TYPE, true))?
            }
            _ => return Ok(None),
        };
        self.record_deferred_error();
        Ok(Some(operand.expr))
    }

    /// Narrows the wide parameters among `operands`, of which the last is compared with each other one.
    pub(super) fn narrow_compared_parameters(&self, operands: &mut [Operand]) -> Result<()> {
        let is_wide = |operand: &Operand| count_wide_terms(&operand.expr) > 0;
        let Some((subject, others)) = operands.split_last() else { return Ok(()) };
        if is_wide(subject) == others.iter().any(is_wide) {
            return Ok(());
        }
        self.keep_literal_scales(operands)?;
        let is_exact = |it: &Operand| {
            it.is_untyped() || matches!(it.get_category(), Category::Integer | Category::Decimal)
        };
        if operands.iter().all(is_exact) {
            let scale = operands.iter().map(|it| get_scale(&it.data_type)).fold(0, i8::max);
            operands.iter_mut().for_each(|operand| narrow_to_scale(operand, scale));
        }
        Ok(())
    }
}

fn create_operand(value: ScalarValue, data_type: DataType) -> Result<Operand> {
    let message = "this use of a numeric parameter of over 38 digits is not supported; \
                   cast the parameter to float8 or numeric(p, s)";
    let arguments = [lit(ErrorKind::NumericOverflow.get_sqlstate()), lit(message), lit(value)];
    Ok(Operand { expr: RAISE.call(arguments, &data_type)?, data_type })
}

fn get_wide_value(expr: &Expr) -> Option<&ScalarValue> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [_sqlstate, _message, value, _type_marker] = &call.args[..] else { return None };
    value.as_literal().filter(|_| RAISE.is_called_by(expr))
}

pub(super) fn is_wide_parameter(expr: &Expr) -> bool {
    get_wide_value(expr).is_some()
}

/// Returns the value as `[-]digits[.digits]` if `expr` is a wide parameter and no array.
pub(super) fn get_wide_text(expr: &Expr) -> Option<&str> {
    get_wide_value(expr)?.try_as_str()?
}

/// Returns the elements if `expr` is a wide array parameter.
pub(super) fn get_wide_elements(expr: &Expr) -> Result<Option<Vec<Operand>>> {
    let Some(ScalarValue::List(list)) = get_wide_value(expr) else { return Ok(None) };
    let texts = cast(&list.value(0), &DataType::Utf8)?;
    let elements = texts.as_string::<i32>().iter().map(|text| match text {
        Some(text) => create_operand(text.into(), NOMINAL_TYPE),
        None => ScalarValue::try_from(NOMINAL_TYPE).map(Operand::from_value),
    });
    elements.collect::<Result<_>>().map(Some)
}

/// Returns the order of `left` and `right` if both are wide parameters.
pub(super) fn compare_wide_parameters(left: &Expr, right: &Expr) -> Option<Ordering> {
    let parse_unscaled = |expr| {
        let (integer, fraction) = split_digits(expr)?;
        let scale = DECIMAL256_MAX_SCALE as usize;
        format!("{integer}{fraction:0<scale$}").parse::<BigInt>().ok()
    };
    Some(parse_unscaled(left)?.cmp(&parse_unscaled(right)?))
}

/// Truncates a wide `operand` to `scale` digits, and appends a sticky digit 1 if that changed it. The
/// result has the same order relative to each number of that scale.
fn narrow_to_scale(operand: &mut Operand, scale: i8) {
    if let Some(value) = truncate_parameter(&operand.expr, scale) {
        *operand = Operand::from_value(value);
    } else if count_wide_terms(&operand.expr) == 1 {
        // The other terms end before the sticky digit, so their sum with it keeps its order too.
        let scale = scale.max(get_scale(&operand.data_type));
        if narrow_wide_term(&mut operand.expr, scale) {
            operand.data_type = create_decimal_type(scale + 1);
            let sum = std::mem::take(&mut operand.expr);
            operand.expr = datafusion::logical_expr::cast(sum, operand.data_type.clone());
        }
    }
}

/// Counts the wide parameters among the terms of `expr`, which may be a sum or a difference.
fn count_wide_terms(expr: &Expr) -> usize {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            count_wide_terms(left) + count_wide_terms(right)
        }
        _ => get_wide_text(expr).is_some().into(),
    }
}

/// Truncates the first wide term of `expr` to `scale`, and returns whether that succeeded. It fails for
/// a sum with the scale of an inexact result, which may have lost digits.
fn narrow_wide_term(expr: &mut Expr, scale: i8) -> bool {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            scale < BIGINT_SCALE
                && (narrow_wide_term(left, scale) || narrow_wide_term(right, scale))
        }
        _ => truncate_parameter(expr, scale).map(|value| *expr = lit(value)).is_some(),
    }
}

fn truncate_parameter(expr: &Expr, scale: i8) -> Option<ScalarValue> {
    let (integer, fraction) = split_digits(expr)?;
    let (kept, removed) = fraction.split_at(fraction.len().min(scale.max(0) as usize));
    let sticky_digit = if removed.bytes().all(|digit| digit == b'0') { "" } else { "1" };
    let (digits, precision, scale) = parse_decimal(&format!("{integer}.{kept}{sticky_digit}"))?;
    Some(ScalarValue::Decimal128(Some(digits), precision, scale))
}

/// Narrows a wide `operand` to a value that rounds to the same number of `scale` fractional digits.
pub(super) fn narrow_for_rounding(mut operand: Operand, scale: i8) -> Operand {
    narrow_to_scale(&mut operand, scale.saturating_add(1));
    operand
}

/// Narrows a wide `operand` if an explicit cast to `target` rounds it.
pub(super) fn narrow_for_cast(operand: Operand, target: &DataType) -> Operand {
    match target.is_integer() || target.is_decimal() {
        true => narrow_for_rounding(operand, get_scale(target)),
        false => operand,
    }
}

/// Narrows a wide `operand` to 38 digits, for an operation that rounds its result.
pub(super) fn narrow_to_max_precision(mut operand: Operand) -> Operand {
    if let Some((integer, _)) = split_digits(&operand.expr) {
        let integer_digit_count = integer.trim_start_matches(['-', '0']).len() as i8;
        narrow_to_scale(&mut operand, DECIMAL128_MAX_PRECISION as i8 - 1 - integer_digit_count);
    }
    operand
}

/// Returns the signed integer part and the fractional digits if `expr` is a wide parameter.
fn split_digits(expr: &Expr) -> Option<(&str, &str)> {
    get_wide_text(expr).map(|text| text.split_once('.').unwrap_or((text, "")))
}
