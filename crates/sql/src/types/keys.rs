//! The keys by which values are compared, grouped and sorted.
//!
//! Arrow compares intervals field by field, so the key of an interval is its length. That of `jsonb` or
//! `numeric` omits the scale, in which `1` and `1.0` differ. Arrow sorts floats by their bits, so a float
//! key loses the sign of a zero or a NaN. Arrays, rows and maps have the keys of [`nested`].

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::{Expr, cast};
use shoal_functions::characters::TRIM_SPACES;
use shoal_functions::decimals::TRIM_SCALE;
use shoal_functions::json::binary;
use shoal_functions::{floats, interval, nested};

use shoal_functions::trino::types::is_zoned_type;

use super::common_type::contains_type;
use super::numeric::{NUMERIC, get_numeric_key};
use super::trino::split_zoned;
use super::{Bound, INTERVAL, JSONB, Kind, call_kernel, create_unsupported_error};

/// The type of an interval's length in microseconds.
pub(super) const WIDE_INTEGER: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);

/// Returns the expression by which `value` is grouped, or `None` if that is `value` itself.
pub(crate) fn get_equality_key(value: &Bound) -> Result<Option<Expr>> {
    refuse_nested_keys(value.get_type())?;
    (has_equality_key(value.get_type()) || value.is_untrimmed_char() || value.has_char_field())
        .then(|| Ok(extract_key(value.clone())?.expr))
        .transpose()
}

/// Returns the expression by which `value` is sorted or partitioned.
pub(crate) fn get_sort_key(value: &Bound) -> Result<Expr> {
    Ok(extract_sort_key(value.clone())?.expr)
}

/// Returns the value from which [`get_sort_key`] has derived `key`.
pub(crate) fn get_sorted_value(key: &mut Expr) -> &mut Expr {
    let kernels = [
        floats::NORMALIZE,
        nested::SORT_KEY,
        interval::TO_MICROS,
        binary::GET_KEY,
        TRIM_SCALE,
        TRIM_SPACES,
    ];
    match (kernels.iter().any(|kernel| kernel.is_called_by(key)), key) {
        (true, Expr::ScalarFunction(call)) => &mut call.args[0],
        (_, value) => value,
    }
}

/// Returns an expression around one aggregate, whose result is `value` for one row of a group.
pub(crate) fn select_group_value(value: &Bound) -> Result<Expr> {
    let encoded = encode_ordered(value.clone())?;
    Ok(decode_ordered(encoded.map_expr(min), value.get_type())?.expr)
}

/// Returns whether [`extract_key`] changes a value of `data_type`.
pub(crate) fn has_equality_key(data_type: &DataType) -> bool {
    contains_type(data_type, &|it| {
        matches!(*it, INTERVAL | JSONB | NUMERIC | DataType::Map(..)) || is_zoned_type(it)
    })
}

/// Returns whether DataFusion's equality or order of `data_type` differs from PostgreSQL's.
pub(super) fn has_comparison_key(data_type: &DataType) -> bool {
    has_equality_key(data_type) || data_type.is_floating() || data_type.is_nested()
}

/// Returns the operand that DataFusion's comparison operators get in place of `value`.
pub(crate) fn extract_key(value: Bound) -> Result<Bound> {
    let value = value.trim_all_chars()?;
    let data_type = &value.sql_type.data_type;
    refuse_nested_keys(data_type)?;
    match value.sql_type.kind {
        Kind::Interval => {
            call_kernel(interval::TO_MICROS, [value.cast_to(&INTERVAL).expr], &WIDE_INTEGER)
        }
        Kind::Jsonb => call_kernel(binary::GET_KEY, [value.expr], &DataType::Binary),
        Kind::Numeric => Bound::from_kernel_call(get_numeric_key(value.expr)?),
        _ if is_zoned_type(data_type) => Ok(split_zoned(value).0),
        _ if has_equality_key(data_type) => {
            call_kernel(nested::CANONICALIZE, [cast(value.expr, data_type.clone())], data_type)
        }
        _ => Ok(value),
    }
}

/// As [`extract_key`], for a function that compares floats by their bits.
pub(super) fn extract_bitwise_key(value: Bound) -> Result<Bound> {
    let key = extract_key(value)?;
    match floats::contains_floats(key.get_type()) && !has_equality_key(key.get_type()) {
        true => call_kernel(floats::NORMALIZE, [key.expr], &key.sql_type.data_type),
        false => Ok(key),
    }
}

pub(super) fn extract_sort_key(value: Bound) -> Result<Bound> {
    if !value.get_type().is_nested() || is_zoned_type(value.get_type()) {
        return extract_bitwise_key(value);
    }
    refuse_nested_keys(value.get_type())?;
    call_kernel(nested::SORT_KEY, [value.trim_all_chars()?.expr], &DataType::Binary)
}

/// Returns a form of `value` that Arrow orders as PostgreSQL does, and that [`decode_ordered`] inverts.
pub(super) fn encode_ordered(value: Bound) -> Result<Bound> {
    refuse_nested_keys(value.get_type())?;
    match value.get_type() {
        &INTERVAL => call_kernel(interval::ENCODE, [value.expr], &interval::ENCODED_TYPE),
        data_type if data_type.is_nested() => {
            call_kernel(nested::ENCODE, [value.expr], &DataType::Binary)
        }
        _ => Ok(value),
    }
}

pub(super) fn decode_ordered(encoded: Bound, data_type: &DataType) -> Result<Bound> {
    match data_type {
        &INTERVAL => call_kernel(interval::DECODE, [encoded.expr], data_type),
        _ if data_type.is_nested() => call_kernel(nested::DECODE, [encoded.expr], data_type),
        _ => Ok(encoded),
    }
}

/// Refuses to compare arrays and rows whose parts have a key that [`nested`] lacks.
pub(crate) fn refuse_nested_keys(data_type: &DataType) -> Result<()> {
    if data_type.is_nested() && contains_type(data_type, &|it| matches!(*it, INTERVAL | JSONB)) {
        return Err(create_unsupported_error(
            "comparing arrays or rows that hold intervals or jsonb",
        ));
    } else if !is_zoned_type(data_type) && contains_type(data_type, &is_zoned_type) {
        return Err(create_unsupported_error(
            "comparing arrays or rows that hold timestamps in varying time zones",
        ));
    }
    Ok(())
}
