//! The arguments of DataFusion's functions and aggregates, which DataFusion would convert by Arrow's
//! rules, without the session's zone, or not at all.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF, lit};
use itertools::Itertools;

use super::types::{Category, Operand, create_decimal_type, create_timestamptz_type};
use super::{Binder, call_builtin};
use crate::kernels::text;

/// The types that untyped arguments get. `i` is `integer`, `f` is `float8`, and `-` is any other.
const NUMBER_PARAMETERS: [(&str, &str); 8] = [
    ("f", "abs isnan iszero"),
    ("ff", "nanvl"),
    ("-f", "array_scale"),
    ("ii", "gcd lcm"),
    ("-i", "array_element array_length array_repeat array_resize left repeat right"),
    ("-ii", "array_slice"),
    ("--ii", "array_position array_remove_n overlay split_part substr_index"),
    ("---i", "array_replace_n"),
];

/// Returns whether [`Binder::convert_aggregate_arguments`] must see the aggregate `name`.
pub(crate) fn has_converted_arguments(name: &str) -> bool {
    takes_floats(name) || is_interpolating(name) || takes_boolean(name)
}

fn takes_boolean(name: &str) -> bool {
    matches!(name, "bool_and" | "bool_or")
}

fn takes_floats(name: &str) -> bool {
    name == "corr" || name.starts_with("covar") || name.starts_with("regr_")
}

fn is_interpolating(name: &str) -> bool {
    matches!(name, "median" | "percentile_cont" | "quantile_cont")
}

impl Binder {
    /// Converts the `arguments` of `function`. Returns the call if another expression replaces it.
    pub(super) fn convert_scalar_arguments(
        &self,
        function: &ScalarUDF,
        arguments: &mut Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<Option<Expr>> {
        let name = function.name();
        let create_operand = |argument: &Expr| Operand::new(argument.clone(), schema);
        let entry = NUMBER_PARAMETERS.iter().find(|(_, names)| names.split(' ').contains(&name));
        let is_bigint = |it| create_operand(it).is_ok_and(|it| it.data_type == DataType::Int64);
        let has_bigint = matches!(name, "gcd" | "lcm") && arguments.iter().any(is_bigint);
        let integer_type = if has_bigint { DataType::Int64 } else { DataType::Int32 };
        for (role, argument) in entry.map_or("", |(roles, _)| roles).chars().zip(&mut *arguments) {
            let target = if role == 'f' { &DataType::Float64 } else { &integer_type };
            if role != '-' && create_operand(argument)?.is_untyped() {
                *argument = self.convert(create_operand(argument)?, target)?;
            }
        }
        match (name, &mut arguments[..]) {
            ("map_extract", [map, key]) => {
                *key = self.convert_map_key(&map.get_type(schema)?, create_operand(key)?)?;
            }
            ("range", [start, stop, step]) => {
                let bounds =
                    Operand::from_list(vec![start.clone(), stop.clone(), step.clone()], schema)?;
                if bounds.iter().any(|it| matches!(it.data_type, DataType::Timestamp(..)))
                    && let Some((start, stop, step)) =
                        self.type_series_bounds(bounds)?.into_iter().collect_tuple()
                {
                    let values = self.bind_series_array(start, stop.clone(), Some(step))?;
                    return Ok(Some(call_builtin("array_remove", vec![values, stop.expr])));
                }
            }
            (_, [value]) if name.starts_with("to_timestamp_") => {
                if matches!(value, Expr::Placeholder(_)) {
                    *value = self.convert(create_operand(value)?, &DataType::Int64)?;
                } else if value.get_type(schema)?.is_string() {
                    *value = text::PARSE
                        .call([value.clone(), lit("UTC")], &create_timestamptz_type())?;
                }
            }
            _ => self.format_text_arguments(function, arguments, schema)?,
        }
        Ok(None)
    }

    /// Formats each date, time or float that DataFusion would cast to text.
    fn format_text_arguments(
        &self,
        function: &ScalarUDF,
        arguments: &mut [Expr],
        schema: &DFSchema,
    ) -> Result<()> {
        let is_formatted =
            |data_type: &DataType| data_type.is_temporal() || data_type.is_floating();
        if !arguments.iter().any(|it| it.get_type(schema).is_ok_and(|it| is_formatted(&it))) {
            return Ok(());
        }
        let fields = arguments.iter().map(|it| it.to_field(schema).map(|(_, field)| field));
        // DataFusion reports arguments that fit no signature.
        let Ok(fields) = fields.collect::<Result<Vec<_>>>() else { return Ok(()) };
        let Ok(expected) = fields_with_udf(&fields, function) else { return Ok(()) };
        for ((argument, actual), expected) in arguments.iter_mut().zip(fields).zip(expected) {
            if is_formatted(actual.data_type()) && expected.data_type().is_string() {
                *argument = self.convert_to_text(Operand::new(argument.clone(), schema)?)?;
            }
        }
        Ok(())
    }

    /// Converts the arguments of `call` if it is an aggregate or a window function.
    pub(super) fn convert_aggregate_arguments(
        &self,
        call: &mut Expr,
        schema: &DFSchema,
    ) -> Result<()> {
        let (name, arguments) = match call {
            Expr::AggregateFunction(it) => (it.func.name(), &mut it.params.args),
            Expr::WindowFunction(it) => (it.fun.name(), &mut it.params.args),
            _ => return Ok(()),
        };
        let argument_count =
            if takes_floats(name) { 2 } else { usize::from(has_converted_arguments(name)) };
        for argument in arguments.iter_mut().take(argument_count) {
            let operand = Operand::new(argument.clone(), schema)?;
            // DataFusion interpolates between decimals at their own scale.
            let target = match operand.data_type {
                DataType::Decimal128(_, scale @ ..20) if name == "median" => {
                    create_decimal_type(scale + 1)
                }
                _ if operand.is_untyped() && takes_boolean(name) => DataType::Boolean,
                _ if takes_boolean(name) => continue,
                _ if operand.is_untyped() => DataType::Float64,
                _ if name != "median" && operand.get_category() == Category::Decimal => {
                    DataType::Float64
                }
                _ => continue,
            };
            *argument = self.bind_cast(operand, &target)?;
        }
        Ok(())
    }
}
