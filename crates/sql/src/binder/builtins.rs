//! The arguments of the functions that DataFusion defines.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, cast, lit, when};
use shoal_core::ErrorKind;

use super::decimals::declare_scale;
use super::keys::{has_comparison_key, select_interval};
use super::types::{Category, INTERVAL, Operand, TEXT, create_decimal_type, find_common_type};
use super::wide_parameters::{is_wide_parameter, narrow_for_rounding};
use super::{Binder, call_builtin, create_signature_error, evaluate_conditional_constant};
use crate::error::wrap_error;
use crate::kernels::{buckets, floats, numeric, strings};

/// The functions whose arguments or results [`Binder::bind_builtin`] converts.
pub(super) const ADAPTED_FUNCTIONS: &str = "acos acosh array_to_string asin asinh atan atan2 atanh \
    cbrt ceil coalesce concat concat_ws cos cosh cot date_bin degrees encode floor gcd greatest lcm \
    least ln log10 log2 make_array nullif nvl radians round sha224 sha256 sha384 sha512 signum sin \
    sinh sqrt tan tanh to_hex trunc";

impl Binder {
    pub(super) fn bind_builtin(&self, name: &str, mut operands: Vec<Operand>) -> Result<Expr> {
        if let Some(bound) = self.bind_decimal_function(name, &operands) {
            return bound;
        }
        let common = find_common_type(&operands);
        let arguments = match (name, &mut operands[..]) {
            ("greatest" | "least", _) if common == Some(INTERVAL) => {
                return select_interval(self.unify(operands)?, |it| call_builtin(name, it));
            }
            ("greatest" | "least", _) if common.as_ref().is_some_and(DataType::is_nested) => {
                let message = format!("{name} of arrays or rows is not supported");
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
            ("nullif", [value, other]) => return self.bind_nullif(value.clone(), other.clone()),
            ("coalesce", [first, ..])
                if is_wide_parameter(&first.expr)
                    && common.as_ref().is_some_and(DataType::is_decimal) =>
            {
                return Ok(first.expr.clone());
            }
            ("coalesce" | "greatest" | "least" | "make_array" | "nvl", _) => {
                self.unify(operands)?
            }
            ("concat" | "concat_ws", _) => {
                let texts = operands.into_iter().map(|it| self.convert_to_output_text(it));
                texts.collect::<Result<_>>()?
            }
            ("array_to_string", [array, ..]) => {
                *array = self.convert_to_output_texts(array.clone())?;
                list_exprs(operands)
            }
            ("date_bin", _) => return self.bind_date_bin(operands),
            ("encode", [value, format]) if format.get_text() == Some("base64") => {
                let bytes = self.convert(value.clone(), &DataType::Binary)?;
                let text = call_builtin(name, vec![bytes, lit("base64pad")]);
                return strings::WRAP_LINES.call([text], &TEXT);
            }
            ("encode" | "sha224" | "sha256" | "sha384" | "sha512", [value, ..]) => {
                if value.is_untyped() {
                    *value = self.convert_operand(value.clone(), DataType::Binary)?;
                }
                list_exprs(operands)
            }
            ("ceil" | "floor", [value]) if value.get_category() == Category::Decimal => {
                list_exprs(operands)
            }
            ("trunc", [value]) if value.data_type == DataType::Float32 => {
                vec![self.convert(value.clone(), &DataType::Float64)?]
            }
            ("round", [value]) if value.get_category() != Category::Decimal => {
                return self.call_on_floats(numeric::ROUND_TO_EVEN, [value.clone()]);
            }
            ("trunc", [value]) if value.get_category() == Category::Decimal => {
                return self.bind_rounding(name, value.clone(), Operand::from_value(0.into()));
            }
            ("round" | "trunc", [value, scale]) if value.get_category() != Category::Float => {
                return self.bind_rounding(name, value.clone(), scale.clone());
            }
            ("signum", [value]) if value.get_category() == Category::Decimal => {
                return Ok(cast(
                    call_builtin(name, list_exprs(operands)),
                    DataType::Decimal128(1, 0),
                ));
            }
            ("signum", [value]) => return self.call_on_floats(floats::SIGN, [value.clone()]),
            ("to_hex", [value]) if value.data_type == DataType::Int32 => {
                vec![cast(value.expr.clone(), DataType::Int64) & lit(i64::from(u32::MAX))]
            }
            ("round" | "signum" | "to_hex" | "trunc", _) => list_exprs(operands),
            ("gcd" | "lcm", _) if common == Some(DataType::Int32) => {
                return Ok(cast(call_builtin(name, self.unify(operands)?), DataType::Int32));
            }
            ("atan2", _) => {
                let values = operands.into_iter().map(|it| self.convert(it, &DataType::Float64));
                values.collect::<Result<_>>()?
            }
            ("degrees", [value]) => {
                let unit = Operand::from_value(1_f64.to_radians().into());
                return self.call_on_floats(floats::DIVIDE, [value.clone(), unit]);
            }
            ("ln" | "log10" | "log2", [value]) => {
                vec![self.call_on_floats(floats::EXPECT_POSITIVE, [value.clone()])?]
            }
            // DataFusion computes the others in the argument's type, and gives NaN outside their domain.
            (_, [value]) => {
                let value = self.convert(value.clone(), &DataType::Float64)?;
                match floats::get_domain_limits(name) {
                    Some((low, high)) => {
                        let arguments = [value, lit(low), lit(high)];
                        vec![floats::EXPECT_BETWEEN.call(arguments, &DataType::Float64)?]
                    }
                    None => vec![value],
                }
            }
            _ => list_exprs(operands),
        };
        Ok(call_builtin(name, arguments))
    }

    /// The result has the type that `=` converts `value` to. That has a variant for any two integers,
    /// any two floats and any two dates or timestamps.
    fn bind_nullif(&self, value: Operand, other: Operand) -> Result<Expr> {
        self.refuse_text_with_number(
            &[value.clone(), other.clone()],
            ErrorKind::UndefinedFunction,
        )?;
        let value = match (value.get_category(), other.get_category()) {
            (Category::Integer | Category::Text, Category::Decimal) => {
                self.convert_to_decimal(value)?
            }
            (Category::Integer | Category::Decimal, Category::Float) => {
                self.convert_operand(value, DataType::Float64)?
            }
            _ if other.is_untyped() => value,
            _ => self.convert_like(value, &other)?,
        };
        // DataFusion's function returns the common type, and compares the bits of intervals and floats.
        let needs_case =
            |common: DataType| common != value.data_type || has_comparison_key(&common);
        if value.get_category() != Category::Text
            && find_common_type([&value, &other]).is_some_and(needs_case)
        {
            let is_equal = self.bind_comparison(value.clone(), Operator::Eq, other)?;
            return when(is_equal, lit(ScalarValue::Null)).otherwise(value.expr);
        }
        Ok(call_builtin("nullif", self.unify(vec![value, other])?))
    }

    pub(super) fn bind_width_bucket(&self, mut operands: Vec<Operand>) -> Result<Expr> {
        let (kernel, arguments) = match &operands[..] {
            [value, thresholds]
                if thresholds.data_type.is_list() && value.data_type != INTERVAL =>
            {
                (buckets::OF_THRESHOLDS, self.unify_elements(operands)?)
            }
            [.., count] if operands.len() == 4 => {
                let count = self.convert(count.clone(), &DataType::Int32)?;
                operands.pop();
                let (kernel, mut arguments) =
                    if find_common_type(&operands).is_some_and(|it| it.is_decimal()) {
                        (buckets::OF_DECIMAL, self.unify_operands(operands)?)
                    } else {
                        let values =
                            operands.into_iter().map(|it| self.convert(it, &DataType::Float64));
                        (buckets::OF_FLOAT, values.collect::<Result<_>>()?)
                    };
                arguments.push(count);
                (kernel, arguments)
            }
            _ => return Err(create_signature_error("function width_bucket", &operands)),
        };
        kernel.call(arguments, &DataType::Int32)
    }

    /// Binds `round` or `trunc`. The result has exactly `scale` fractional digits, if that is constant.
    fn bind_rounding(&self, name: &str, value: Operand, scale: Operand) -> Result<Expr> {
        let mut value = self.convert_to_decimal(value)?;
        let scale = self.convert(scale, &DataType::Int32)?;
        let digit_count = evaluate_conditional_constant(&scale)?;
        if let Some(ScalarValue::Int32(Some(count @ ..=20))) = digit_count {
            value = narrow_for_rounding(value, count.max(0) as i8);
        }
        match digit_count {
            Some(ScalarValue::Int32(Some(count @ ..=20)))
                if count > numeric::get_scale(&value.data_type).into() =>
            {
                let target = create_decimal_type(count as i8);
                declare_scale(self.bind_cast(value, &target)?, &target)
            }
            Some(ScalarValue::Int32(Some(count @ ..=20))) if name == "trunc" => {
                let result = call_builtin(name, vec![value.expr, scale]);
                Ok(cast(result, create_decimal_type(count.max(0) as i8)))
            }
            Some(count) => Ok(call_builtin(name, vec![value.expr, lit(count)])),
            // The type of DataFusion's `round` would change if the optimiser made `scale` a literal.
            None if let ("round", DataType::Decimal128(precision, value_scale)) =
                (name, &value.data_type) =>
            {
                let precision = DECIMAL128_MAX_PRECISION.min(precision + 1);
                numeric::ROUND_DECIMAL
                    .call([value.expr, scale], &DataType::Decimal128(precision, *value_scale))
            }
            None => Ok(call_builtin(name, vec![value.expr, scale])),
        }
    }
}

fn list_exprs(operands: Vec<Operand>) -> Vec<Expr> {
    operands.into_iter().map(|operand| operand.expr).collect()
}
