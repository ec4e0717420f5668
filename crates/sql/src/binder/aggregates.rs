//! Exact sums, averages, variances and percentiles, and the extrema of intervals.
//!
//! Each is a scalar function of DataFusion's own aggregates, so it splits into partial and final
//! aggregation, and works as a window function, exactly as they do.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::approx_distinct::approx_distinct_udaf;
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, Operator, WindowFunctionDefinition, cast, ident, lit, when,
};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::arrays::refuse_nested_keys;
use super::clauses::get_text;
use super::comparisons::get_constant_elements;
use super::conversions::{lift_conversion, name_cast};
use super::keys::{
    encode_interval, has_comparison_key, normalize_keys, normalize_sort_keys, select_interval,
    select_nested,
};
use super::types::{
    BIGINT_SCALE, Category, INEXACT_SCALE, INTERVAL, Operand, TEXT, create_decimal_type,
};
use super::{Binder, call_builtin, create_signature_error, evaluate_constant};
use crate::context::get_shared_state;
use crate::error::wrap_error;
use crate::kernels::moving_frame::find_moving_variant;
use crate::kernels::numeric::get_scale;
use crate::kernels::{
    collections, decimal, floats, interval, interval_sums, lists, nested, ordered_sets,
};

/// DataFusion's `sum` wraps. With this many digits, 128 bits hold the sum of 10^13 values, and
/// any wider decimal is summed in 256 bits.
const MAX_PRECISION_FOR_128_BITS: u8 = 25;

impl Binder {
    /// Binds `call`, which is an aggregate or a window function.
    pub(super) fn bind_aggregate(&self, call: Expr, schema: &DFSchema) -> Result<Expr> {
        let (name, arguments) = match &call {
            Expr::AggregateFunction(aggregate) => {
                (aggregate.func.name(), &aggregate.params.args[..])
            }
            Expr::WindowFunction(window) => (window.fun.name(), &window.params.args[..]),
            _ => return Ok(call),
        };
        match (name, arguments) {
            ("string_agg", [value, separator])
                if value.get_type(schema).is_ok_and(|it| it.is_binary()) =>
            {
                return self.bind_bytes_concatenation(&call, [value, separator], schema);
            }
            ("array_agg", [value]) if has_comparison_key(&value.get_type(schema)?) => {
                return bind_distinct_values(call, schema);
            }
            // DataFusion's value for an empty frame is NULL.
            ("regr_count", _) if matches!(call, Expr::WindowFunction(_)) => {
                return Ok(call_builtin("coalesce", vec![use_moving_variant(call), lit(0_u64)]));
            }
            ("regr_r2", _) => return bind_determination(call),
            ("corr", _) => return bind_correlation(&call),
            ("stddev" | "stddev_pop" | "var" | "var_pop", [argument]) => {
                let argument = Operand::new(argument.clone(), schema)?;
                if matches!(argument.get_category(), Category::Integer | Category::Decimal) {
                    return self.bind_variance(&call, name, argument);
                } else if name.ends_with("_pop") {
                    // DataFusion's result for one value is 0, even if that value is not finite.
                    let sum = substitute_function(&call, "sum");
                    let zero = floats::MULTIPLY.call([sum, lit(0.0)], &DataType::Float64)?;
                    return floats::ADD.call([use_moving_variant(call), zero], &DataType::Float64);
                }
            }
            _ => {}
        }
        // DataFusion has no sketch of floats.
        if let ("approx_distinct", [argument]) = (name, arguments)
            && argument.get_type(schema)?.is_floating()
        {
            let mut value = argument.clone();
            normalize_keys([&mut value], schema)?;
            return Ok(replace_function(&call, approx_distinct_udaf(), cast(value, TEXT)));
        }
        let ("avg" | "max" | "min" | "sum", [argument]) = (name, arguments) else {
            return Ok(use_moving_variant(call));
        };
        let argument = Operand::new(argument.clone(), schema)?;
        if let "min" | "max" = name {
            refuse_nested_keys(&argument.data_type)?;
            let function = if name == "min" { min_udaf() } else { max_udaf() };
            return match argument.data_type {
                INTERVAL => select_interval([argument.expr], |mut values| {
                    replace_function(&call, function, values.remove(0))
                }),
                ref data_type if nested::contains_map(data_type) => {
                    Err(create_signature_error(name, [&argument]))
                }
                ref data_type if data_type.is_nested() => {
                    select_nested(argument.expr, data_type, |value| {
                        replace_function(&call, function, value)
                    })
                }
                _ => Ok(call),
            };
        }
        let sum = match argument.get_category() {
            Category::Interval | Category::Time => {
                return self.bind_interval_sum(&call, name, argument);
            }
            Category::Integer | Category::Decimal => self.create_sum(&call, argument.clone())?,
            Category::Float if has_moving_frame(&call) => {
                let values = self.convert(argument.clone(), &DataType::Float64)?;
                use_moving_variant(replace_function(&call, get_checked_aggregate("sum"), values))
            }
            Category::Float if name == "sum" => restore_sign_of_sum(&call, &argument)?,
            _ => return Ok(call),
        };
        if name == "sum" {
            return match argument.data_type {
                DataType::Float32 => floats::NARROW.call([sum], &DataType::Float32),
                _ => Ok(sum),
            };
        }
        let mut sum = Operand::new(sum, schema)?;
        if sum.data_type.is_floating() {
            // Unlike the sum of negative zeros, their average has no sign.
            sum.expr = floats::ADD.call([sum.expr, lit(0.0)], &DataType::Float64)?;
        }
        let count =
            Operand::new(replace_function(&call, count_udaf(), argument.expr.clone()), schema)?;
        if !matches!(sum.get_category(), Category::Integer | Category::Decimal) {
            return self.bind_arithmetic(sum, Operator::Divide, count);
        }
        let (sum, count) = (self.convert_to_decimal(sum)?, self.convert_to_decimal(count)?);
        let result_type = select_mean_type(&self.convert_to_decimal(argument)?.data_type);
        decimal::DIVIDE
            .kernel
            .call([lit(decimal::REFUSE_UNDERFLOW), sum.expr, count.expr], &result_type)
    }

    /// DataFusion's `string_agg` takes only text, so it gets the hexadecimal digits of `bytea`.
    fn bind_bytes_concatenation(
        &self,
        call: &Expr,
        arguments: [&Expr; 2],
        schema: &DFSchema,
    ) -> Result<Expr> {
        let [values, separator] = arguments.map(|argument| {
            let bytes = self.convert(Operand::new(argument.clone(), schema)?, &DataType::Binary)?;
            Result::<_>::Ok(call_builtin("encode", vec![bytes, lit("hex")]))
        });
        let (mut call, values, separator) = (call.clone(), values?, separator?);
        match &mut call {
            Expr::AggregateFunction(aggregate) => {
                // With `DISTINCT`, the sort key must remain the argument.
                let keys =
                    aggregate.params.order_by.iter_mut().filter(|key| key.expr == *arguments[0]);
                keys.for_each(|key| key.expr = values.clone());
                aggregate.params.args = vec![values, separator];
            }
            Expr::WindowFunction(window) => window.params.args = vec![values, separator],
            _ => {}
        }
        let digits = cast(use_moving_variant(call), DataType::Utf8);
        Ok(call_builtin("decode", vec![digits, lit("hex")]))
    }

    fn bind_variance(&self, call: &Expr, name: &str, argument: Operand) -> Result<Expr> {
        let count = replace_function(call, count_udaf(), argument.expr.clone());
        let argument = self.convert_to_decimal(argument)?;
        let result_type = select_mean_type(&argument.data_type);
        let is_padded = argument.data_type == create_decimal_type(BIGINT_SCALE)
            && decimal::FROM_FLOAT.is_called_by(&argument.expr.clone().unalias());
        let scale_mode = lit(if is_padded { decimal::TRIM_SCALE } else { "" });
        let square_type = DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0);
        let squares = decimal::ENCODE_SQUARE.call([argument.expr.clone()], &square_type)?;
        // Without a name of its own, this sum would collide with that of the same integers.
        let expr = name_cast(argument.expr, &argument.data_type);
        let sum = self.create_sum(call, Operand { expr, ..argument })?;
        let squares = replace_function(call, sum_udaf(), squares);
        decimal::VARIANCE.call(
            [lit(decimal::REFUSE_UNDERFLOW), count, sum, squares, lit(name), scale_mode],
            &result_type,
        )
    }

    /// Binds the function `name`, which is `sum` or `avg`.
    fn bind_interval_sum(&self, call: &Expr, name: &str, argument: Operand) -> Result<Expr> {
        let values = self.convert(argument, &INTERVAL)?;
        if matches!(call, Expr::AggregateFunction(it) if it.params.distinct)
            || matches!(call, Expr::WindowFunction(it) if it.params.distinct)
        {
            let message = format!("{name}(DISTINCT …) of intervals is not supported");
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
        let packed = interval_sums::PACK.call([values.clone()], &interval::ENCODED_TYPE)?;
        let sum = replace_function(call, sum_udaf(), packed);
        if name == "sum" {
            return interval_sums::UNPACK.call([sum], &INTERVAL);
        }
        interval_sums::AVERAGE.call([sum, replace_function(call, count_udaf(), values)], &INTERVAL)
    }

    fn create_sum(&self, call: &Expr, argument: Operand) -> Result<Expr> {
        let argument = match argument.data_type {
            DataType::Int64 | DataType::UInt64 => self.convert_to_decimal(argument)?,
            _ => argument,
        };
        Ok(match argument.data_type {
            DataType::Decimal128(precision, scale) if precision > MAX_PRECISION_FOR_128_BITS => {
                let widened = cast(argument.expr, DataType::Decimal256(precision, scale));
                cast(replace_function(call, sum_udaf(), widened), create_decimal_type(scale))
            }
            _ => replace_function(call, sum_udaf(), argument.expr),
        })
    }

    /// `values` is the list of a group's values. `fraction` may be a constant array.
    pub(super) fn bind_percentile(
        &self,
        is_continuous: bool,
        values: Operand,
        fraction: Operand,
        direction: Expr,
    ) -> Result<Expr> {
        let (kernel, element_type) = match &values.data_type {
            DataType::List(field) if !is_continuous => {
                (lists::PERCENTILE_DISCRETE, field.data_type().clone())
            }
            DataType::List(field) if field.data_type().is_numeric() => {
                (lists::PERCENTILE_CONTINUOUS, DataType::Float64)
            }
            DataType::List(field) if *field.data_type() == INTERVAL => {
                (lists::PERCENTILE_OF_INTERVALS, INTERVAL)
            }
            _ => return Err(create_signature_error("a percentile", [&values])),
        };
        let value_count = substitute_function(&values.expr, "count");
        let values = self.convert(values, &DataType::new_list(element_type.clone(), true))?;
        let bind_fraction = |fraction: Operand| {
            let fraction = self.convert(fraction, &DataType::Float64)?;
            if element_type != INTERVAL {
                return kernel.call([values.clone(), fraction, direction.clone()], &element_type);
            }
            let values = lift_conversion(encode_interval(ident("element"))?, values.clone())?;
            let encoded =
                kernel.call([values, fraction, direction.clone()], &interval::ENCODED_TYPE)?;
            interval::DECODE.call([encoded], &INTERVAL)
        };
        if !fraction.data_type.is_list() {
            return bind_fraction(fraction);
        }
        let fraction =
            self.convert_operand(fraction, DataType::new_list(DataType::Float64, true))?;
        let results = match get_constant_elements(&fraction)? {
            Some(fractions) if fractions.is_empty() => {
                lit(ScalarValue::List(ScalarValue::new_list_nullable(&[], &element_type)))
            }
            Some(fractions) => {
                call_builtin("make_array", fractions.into_iter().map(bind_fraction).try_collect()?)
            }
            // A parameter is also NULL while its statement is described.
            None if evaluate_constant(&fraction.expr)?.is_some_and(|it| it.is_null()) => {
                lit(ScalarValue::try_from(DataType::new_list(element_type, true))?)
            }
            None => {
                let message =
                    "a percentile's array of fractions must be a one-dimensional constant";
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
        };
        when(value_count.gt(lit(0_i64)), results).end()
    }

    /// Binds [`markers::HYPOTHETICAL_RANK`](super::markers::HYPOTHETICAL_RANK).
    pub(super) fn bind_hypothetical_rank(
        &self,
        function: &str,
        aggregate: &Expr,
        keys: &[[Expr; 3]],
        schema: &DFSchema,
    ) -> Result<Expr> {
        let (mut added_row, mut row) = (Vec::new(), Vec::new());
        for [value, key, _] in keys {
            let operands = Operand::from_list(vec![value.clone(), key.clone()], schema)?;
            let mut operands = self.unify(operands)?;
            normalize_sort_keys(&mut operands, schema)?;
            row.extend(operands.pop());
            added_row.extend(operands);
        }
        let rows = replace_function(aggregate, array_agg_udaf(), call_builtin("struct", row));
        let options = keys.iter().map(|[.., options]| get_text(options)).join(",");
        let is_integer = matches!(function, "rank" | "dense_rank");
        ordered_sets::HYPOTHETICAL_RANK.call(
            [rows, call_builtin("struct", added_row), lit(function), lit(options)],
            if is_integer { &DataType::Int64 } else { &DataType::Float64 },
        )
    }
}

/// `values` is the list of a group's values.
pub(super) fn bind_mode(values: Expr, direction: Expr, schema: &DFSchema) -> Result<Expr> {
    let operand = Operand::new(values.clone(), schema)?;
    let DataType::List(element) = &operand.data_type else {
        return Err(create_signature_error("mode", [&operand]));
    };
    refuse_nested_keys(element.data_type())?;
    ordered_sets::MODE.call([values, direction], element.data_type())
}

/// `DISTINCT` drops the sign of a zero, but the sum of negative zeros is negative.
fn restore_sign_of_sum(call: &Expr, argument: &Operand) -> Result<Expr> {
    if !matches!(call, Expr::AggregateFunction(sum) if sum.params.distinct) {
        return Ok(call.clone());
    }
    let signs = floats::HAS_SIGN.call([argument.expr.clone()], &DataType::Boolean)?;
    let is_negative = replace_function(call, get_checked_aggregate("bool_and"), signs);
    floats::SIGN_ZERO.call([call.clone(), is_negative], &DataType::Float64)
}

/// DataFusion's `array_agg(DISTINCT …)` removes only identical values, so those that compare as
/// equal are removed from its result.
fn bind_distinct_values(mut call: Expr, schema: &DFSchema) -> Result<Expr> {
    let key = match &mut call {
        // DataFusion cannot sort every array or row.
        Expr::AggregateFunction(it) if it.params.distinct => {
            let params = &mut it.params;
            let key = params.order_by.first().cloned();
            params.order_by.retain(|key| key.expr != params.args[0]);
            key
        }
        Expr::WindowFunction(it) if it.params.distinct => None,
        _ => return Ok(use_moving_variant(call)),
    };
    let options = key.map(|key| SortOptions::new(!key.asc, key.nulls_first)).unwrap_or_default();
    let data_type = call.get_type(schema)?;
    collections::DISTINCT.call([use_moving_variant(call), lit(options.to_string())], &data_type)
}

/// `values` is the list of a group's values for a histogram, and otherwise of its keys and values.
pub(super) fn bind_map_aggregate(is_histogram: bool, values: Operand) -> Option<Result<Expr>> {
    let DataType::List(element) = &values.data_type else { return None };
    let (kernel, key_type, value_type) = match element.data_type() {
        key_type if is_histogram => (collections::HISTOGRAM, key_type, &DataType::Int64),
        DataType::Struct(it) => (collections::BUILD_MAP, it[0].data_type(), it[1].data_type()),
        _ => return None,
    };
    let map_type = collections::create_map_type(key_type, value_type);
    Some(refuse_nested_keys(key_type).and_then(|()| kernel.call([values.expr], &map_type)))
}

/// Returns the type of an average or a variance of decimals of `argument_type`.
fn select_mean_type(argument_type: &DataType) -> DataType {
    let scale = get_scale(argument_type);
    let is_narrow = matches!(*argument_type, DataType::Decimal128(precision, _)
        if precision as i8 - scale + INEXACT_SCALE <= DECIMAL128_MAX_PRECISION as i8);
    create_decimal_type(scale.max(if is_narrow { INEXACT_SCALE } else { BIGINT_SCALE }))
}

/// DataFusion's `corr` is NULL for NaN, and with `GROUP BY` it subtracts sums of squares, which
/// cancel for values that are large and close.
fn bind_correlation(call: &Expr) -> Result<Expr> {
    let [sxx, syy, sxy] =
        ["regr_sxx", "regr_syy", "regr_sxy"].map(|it| substitute_function(call, it));
    let has_spread = sxx.clone().not_eq(lit(0.0)).and(syy.clone().not_eq(lit(0.0)));
    let spread = call_builtin("sqrt", vec![sxx * syy]);
    when(has_spread, floats::DIVIDE.call([sxy, spread], &DataType::Float64)?).end()
}

/// Returns `call` with another function of the same arguments.
fn substitute_function(call: &Expr, name: &str) -> Expr {
    let mut call = call.clone();
    set_function(&mut call, get_checked_aggregate(name));
    use_moving_variant(call)
}

fn get_checked_aggregate(name: &str) -> Arc<AggregateUDF> {
    Arc::clone(&get_shared_state().aggregate_functions()[name])
}

/// PostgreSQL's `regr_r2` is 1 for a horizontal line, where DataFusion's is NULL.
fn bind_determination(call: Expr) -> Result<Expr> {
    let has_spread = substitute_function(&call, "regr_sxx").gt(lit(0.0));
    Ok(call_builtin("coalesce", vec![use_moving_variant(call), when(has_spread, lit(1.0)).end()?]))
}

fn use_moving_variant(mut call: Expr) -> Expr {
    if let Expr::WindowFunction(window) = &call
        && let WindowFunctionDefinition::AggregateUDF(function) = &window.fun
        && let Some(variant) = find_moving_variant(function).filter(|_| has_moving_frame(&call))
    {
        set_function(&mut call, variant);
    }
    call
}

pub(super) fn set_function(call: &mut Expr, function: Arc<AggregateUDF>) {
    match call {
        Expr::AggregateFunction(aggregate) => aggregate.func = function,
        Expr::WindowFunction(window) => window.fun = function.into(),
        _ => {}
    }
}

fn has_moving_frame(call: &Expr) -> bool {
    matches!(call, Expr::WindowFunction(window) if !window.params.window_frame.is_ever_expanding() && !window.params.distinct)
}

/// Returns `call` with another function and argument, keeping its `DISTINCT`, `FILTER` and `OVER`.
fn replace_function(call: &Expr, function: Arc<AggregateUDF>, argument: Expr) -> Expr {
    let mut call = call.clone();
    set_function(&mut call, function);
    match &mut call {
        Expr::AggregateFunction(aggregate) => aggregate.params.args = vec![argument],
        Expr::WindowFunction(window) => window.params.args = vec![argument],
        _ => {}
    }
    call
}
