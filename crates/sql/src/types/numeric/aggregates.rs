//! Sums, averages, variances and medians of integers and `numeric`.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, lit};
use shoal_functions::decimals::{self, AGGREGATE_PREFIX, DEFAULT_ARROW_SCALE};
use shoal_functions::lists;

use super::operators::{MAX_UNPROVEN_SCALE, apply_fixed_operator};
use super::{BIGINT_SCALE, DigitLimits, MAX_PRECISION, NUMERIC};
use crate::types::{AggregateCall, Bound, Kind, SqlType, Typer, call_builtin};

/// DataFusion's `sum` wraps. With this many digits, 128 bits hold the sum of 10^13 values, and any
/// wider decimal is summed in 256 bits.
pub(super) const MAX_PRECISION_FOR_128_BITS: u8 = 25;
const ROW_COUNT_DIGITS: u8 = MAX_PRECISION - MAX_PRECISION_FOR_128_BITS;

impl Typer {
    /// Returns `None` unless the result of `call` is an exact number that needs a rule.
    pub(crate) fn bind_numeric_aggregate(&self, call: &AggregateCall) -> Option<Result<Bound>> {
        let [value] = &call.arguments[..] else { return None };
        let kind = Some(value.get_kind()).filter(|it| *it == Kind::Integer || it.is_numeric())?;
        Some(match call.name {
            "sum" if matches!(value.get_type(), DataType::Int32 | DataType::UInt32) => self
                .bind_exact_sum(call, value.clone())
                .and_then(|sum| self.bind_cast(sum, &SqlType::BIGINT)),
            "sum" => self.bind_exact_sum(call, value.clone()),
            "avg" => self.bind_exact_average(call, value.clone()),
            "stddev" | "stddev_pop" | "var" | "var_pop" => {
                self.bind_exact_variance(call, value.clone())
            }
            "median" if kind.is_numeric() => self.bind_exact_median(call, value.clone()),
            "min" | "max" if kind == Kind::Numeric => call
                .apply(call.name, vec![value.clone()])
                .map(|it| Bound { sql_type: value.sql_type.clone(), ..it }),
            _ => return None,
        })
    }

    fn bind_exact_sum(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        let limits = DigitLimits::from_type(&value.sql_type).add_integer_digits(ROW_COUNT_DIGITS);
        match *value.get_type() {
            DataType::Int64 | DataType::UInt64 => {
                call.apply("sum", vec![self.convert_to_decimal(value)?])
            }
            DataType::Int32 | DataType::UInt32 if !is_small_constant(&value.expr) => {
                let value = self.convert_operand(value, DataType::Int64)?;
                self.bind_exact_sum(call, value)
            }
            DataType::Decimal128(precision, scale) if precision > MAX_PRECISION_FOR_128_BITS => {
                let sum = call
                    .apply("sum", vec![value.cast_to(&DataType::Decimal256(precision, scale))])?;
                let sql_type = match limits.scale <= MAX_UNPROVEN_SCALE {
                    true => SqlType::new(limits.to_decimal_type()),
                    false => limits.to_numeric_type(),
                };
                self.call_numeric_kernel(decimals::CONVERT, vec![sum], sql_type)
            }
            NUMERIC => match self.find_fixed_form(&value.expr).filter(|_| !call.is_distinct) {
                Some(form) => {
                    let scale = self.convert_to_decimal(
                        call.apply("max", vec![Bound::new(form.scale, DataType::Int32)])?,
                    )?;
                    let operands = vec![self.bind_exact_sum(call, form.value)?, scale];
                    self.call_numeric_kernel(decimals::ROUND, operands, limits.to_numeric_type())
                }
                None => self.apply_numeric_aggregate(call, "sum", value, limits),
            },
            _ => call.apply("sum", vec![value]),
        }
    }

    fn bind_exact_average(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        let sql_type = get_mean_limits(&value).to_numeric_type();
        let count = call.apply("count", vec![self.remove_scales(call, value.clone())?])?;
        let operands = vec![
            self.convert_to_decimal(self.bind_exact_sum(call, value)?)?,
            self.convert_to_decimal(count)?,
        ];
        self.call_numeric_kernel(decimals::DIVIDE, operands, sql_type)
    }

    /// Returns an argument that equals `value`, for an aggregate that does not depend on its scale.
    fn remove_scales(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        Ok(match value.get_kind() {
            Kind::Numeric if let Some(form) = self.find_fixed_form(&value.expr) => form.value,
            Kind::Numeric if call.is_distinct => {
                Bound { expr: super::get_numeric_key(value.expr)?, ..value }
            }
            _ => value,
        })
    }

    /// The variance of a narrow column is computed from plain sums, which the fused operators have.
    fn bind_exact_variance(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        let (limits, number) = (get_mean_limits(&value), self.convert_to_decimal(value.clone())?);
        let limits = limits.add_integer_digits(limits.integer_digits).add_integer_digits(1);
        let is_narrow = matches!(*number.get_type(), DataType::Decimal128(precision, _) if 2 * precision < MAX_PRECISION_FOR_128_BITS);
        if call.is_distinct || !is_narrow {
            return self.apply_numeric_aggregate(call, call.name, number, limits);
        }
        let count = call.apply("count", vec![value])?.expr;
        let count = if call.name.ends_with("_pop") {
            count
        } else {
            call_builtin("nullif", vec![count, lit(1_i64)])
        };
        let count = self.convert_to_decimal(Bound::new(count, DataType::Int64))?.expr;
        let square = apply_fixed_operator(Operator::Multiply, [number.clone(), number.clone()])?;
        let arguments = [
            count,
            call.apply("sum", vec![number])?.expr,
            call.apply("sum", vec![square])?.expr,
            lit(call.name),
        ];
        Ok(Bound {
            expr: decimals::VARIANCE_FROM_SUMS.call(arguments, &NUMERIC)?,
            sql_type: limits.to_numeric_type(),
        })
    }

    /// The result has one more fractional digit than the values.
    fn bind_exact_median(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        let limits = DigitLimits::from_type(&value.sql_type);
        let limits =
            DigitLimits { scale: limits.scale + u8::from(limits.scale < BIGINT_SCALE), ..limits };
        let mut sql_type = limits.to_numeric_type();
        if value.get_kind() == Kind::Decimal && limits.scale < BIGINT_SCALE {
            sql_type = SqlType::new(DataType::Decimal128(MAX_PRECISION, limits.scale as i8));
            // DataFusion's median has moving frames, but cannot spill.
            if call.window.is_some() {
                return call.apply("median", vec![value.cast_to(&sql_type.data_type)]);
            }
        }
        let value = if call.is_distinct { self.remove_scales(call, value)? } else { value };
        let values = call.apply("array_agg", vec![value.clone()])?.expr;
        let [lower, upper] = ["ASC", "DESC"].map(|it| {
            lists::PERCENTILE_DISCRETE.call([values.clone(), lit(0.5), lit(it)], value.get_type())
        });
        let factors = [
            decimals::ADD.call([lower?, upper?], &NUMERIC)?,
            lit(decimals::parse_constant("0.5")?),
        ];
        Ok(Bound { expr: decimals::MULTIPLY.call(factors, &sql_type.data_type)?, sql_type })
    }

    fn apply_numeric_aggregate(
        &self,
        call: &AggregateCall,
        name: &str,
        value: Bound,
        limits: DigitLimits,
    ) -> Result<Bound> {
        // With a single argument, the optimiser would replace `DISTINCT` with a grouping by its bits,
        // in which 1.0 and 1.00 differ.
        let arguments = match call.is_distinct {
            true => vec![self.convert_operand(value, NUMERIC)?, Bound::from_value(true.into())],
            false => vec![value],
        };
        let result = call.apply(&format!("{AGGREGATE_PREFIX}{name}"), arguments)?;
        Ok(Bound { sql_type: limits.to_numeric_type(), ..result })
    }
}

/// Returns whether each value of `expr` is a constant in the range of `smallint`, as in a conditional
/// count. Like a `smallint`, it needs 2^48 rows to overflow a `bigint`.
fn is_small_constant(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(value, _) => value.cast_to(&DataType::Int16).is_ok(),
        Expr::Case(case) => {
            let mut branches = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            branches.all(|it| is_small_constant(it))
        }
        _ => false,
    }
}

fn get_mean_limits(value: &Bound) -> DigitLimits {
    let limits = DigitLimits::from_type(&value.sql_type);
    let is_narrow = DigitLimits { scale: DEFAULT_ARROW_SCALE, ..limits }.fits_decimal();
    DigitLimits {
        scale: limits.scale.max(if is_narrow { DEFAULT_ARROW_SCALE } else { BIGINT_SCALE }),
        ..limits
    }
}
