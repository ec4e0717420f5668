//! The part of the translation of Trino and Spark views that depends on types.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, DataFusionError, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use itertools::Itertools;

use super::types::Category::{self, Date, Decimal, Float, Integer, Interval, Null, Text};
use super::types::{Operand, TEXT, create_decimal_type, format_type};
use super::{Binder, call_builtin};
use crate::kernels::characters;
use crate::syntax::ForeignDialect::{self, Spark, Trino};

/// Spark's average of decimals has this many more fractional digits than they have.
const SPARK_AVERAGE_DIGITS: i8 = 4;

/// If the type of a sum or product would exceed 38 digits, it may keep only this scale.
const MIN_REDUCED_SCALE: i8 = 6;

/// Precedes the [`Binder`] among the planners of a foreign view.
#[derive(Debug)]
pub(crate) struct ForeignBinder {
    pub(crate) binder: Arc<Binder>,
    pub(crate) dialect: ForeignDialect,
}

impl ExprPlanner for ForeignBinder {
    fn plan_binary_op(
        &self,
        RawBinaryExpr { op, left, right }: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let (mut left, mut right) = (Operand::new(left, schema)?, Operand::new(right, schema)?);
        let types = [left.data_type.clone(), right.data_type.clone()];
        let name = op.to_string();
        let construct = name.strip_prefix(ForeignDialect::MARKER_PREFIX);
        let create_refusal = || {
            let types = types.iter().filter(|it| !it.is_null()).map(format_type).join(" and ");
            DataFusionError::External(Box::new(
                self.dialect.create_refusal(format!("{} with {types}", construct.unwrap_or(&name))),
            ))
        };
        if let Some(construct) = construct {
            let bound = self.bind_marked_operand(construct, left, right);
            return bound.ok_or_else(create_refusal)?.map(PlannerResult::Planned);
        }
        if !is_equivalent_operation(&op, &left, &right) {
            return Err(create_refusal());
        }
        if (self.dialect, &op) == (Spark, &BinaryOperator::Divide)
            && types.iter().all(DataType::is_integer)
        {
            left = self.binder.convert_operand(left, DataType::Float64)?;
            right = self.binder.convert_operand(right, DataType::Float64)?;
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op, left: left.expr, right: right.expr }))
    }
}

impl ForeignBinder {
    /// Binds an operator that the translation of the syntax added. Returns `None` to refuse it.
    fn bind_marked_operand(
        &self,
        construct: &str,
        value: Operand,
        other: Operand,
    ) -> Option<Result<Expr>> {
        let is_real = |operand: &Operand| operand.data_type == DataType::Float32;
        let target = match (construct, &value.data_type, &other.data_type) {
            ("CAST", ..) => return self.bind_cast_operand(value, &other.data_type),
            ("round", ..) => return self.bind_round(value, other),
            ("lower" | "upper", ..) => {
                let text = self.binder.convert(value, &TEXT);
                return Some(
                    text.and_then(|it| characters::MAP_CASE.call([it, lit(construct)], &TEXT)),
                );
            }
            ("a float function", ..) => DataType::Float64,
            ("avg" | "sum", ..) if is_real(&other) => return None,
            ("avg", _, &DataType::Decimal128(_, scale)) => match self.dialect {
                Trino => create_decimal_type(scale),
                Spark => create_decimal_type(scale + SPARK_AVERAGE_DIGITS),
            },
            ("avg", ..) if other.get_category().is_number() => DataType::Float64,
            ("sum", _, argument) if argument.is_integer() => DataType::Int64,
            (_, data_type, _) => {
                let is_equivalent = match construct {
                    "sum" => true,
                    "IS NULL" => !matches!(data_type, DataType::Struct(_)),
                    "a comparison" => !data_type.is_nested() && !is_real(&value),
                    "concat_ws" => matches!(value.get_category(), Text | Null),
                    "cardinality" => {
                        !matches!(data_type, DataType::List(it) if matches!(it.data_type(), DataType::List(_)))
                    }
                    "ceil or floor" | "sign" => !data_type.is_integer(),
                    "CAST to timestamp(3)" => matches!(value.get_category(), Date | Null),
                    "UNNEST" => {
                        matches!(data_type, DataType::List(it) if !it.data_type().is_nested())
                    }
                    _ => false,
                };
                return is_equivalent.then_some(Ok(value.expr));
            }
        };
        Some(self.binder.convert(value, &target))
    }

    fn bind_cast_operand(&self, value: Operand, target: &DataType) -> Option<Result<Expr>> {
        let is_equivalent = match (value.get_category(), Category::from_type(target)) {
            (Decimal | Float, Integer) => {
                return match self.dialect {
                    Trino => self.bind_round(value, Operand::from_value(0_i32.into())),
                    Spark => Some(self.binder.bind_builtin("trunc", vec![value])),
                };
            }
            (Null, _) | (Text | Integer | Decimal | Date, Text) => true,
            (Text, to) => to.is_number() || to.is_datetime(),
            _ if value.data_type == DataType::Boolean => true,
            (from, to) => {
                from.is_number() && to.is_number() || from.is_datetime() && to.is_datetime()
            }
        };
        is_equivalent.then_some(Ok(value.expr))
    }

    /// Rounds halves away from zero, for floats too.
    fn bind_round(&self, value: Operand, scale: Operand) -> Option<Result<Expr>> {
        let is_whole = scale.data_type.is_null();
        let scale = if is_whole { Operand::from_value(0_i32.into()) } else { scale };
        match value.data_type {
            // Trino keeps the scale of the type.
            DataType::Decimal128(_, type_scale) if self.dialect == Trino && !is_whole => {
                let rounded = self.binder.bind_builtin("round", vec![value, scale]);
                Some(rounded.map(|it| cast(it, create_decimal_type(type_scale))))
            }
            DataType::Decimal128(..) => Some(self.binder.bind_builtin("round", vec![value, scale])),
            // Spark rounds the decimal digits of a float, and Trino its multiple of a power of ten.
            DataType::Float64 if self.dialect == Trino || scale.expr == lit(0_i32) => {
                Some(Ok(call_builtin("round", vec![value.expr, scale.expr])))
            }
            _ => None,
        }
    }
}

fn is_equivalent_operation(operator: &BinaryOperator, left: &Operand, right: &Operand) -> bool {
    use BinaryOperator::{Divide, Minus, Multiply, Plus, StringConcat};
    let types = [&left.data_type, &right.data_type];
    match (operator, left.get_category(), right.get_category()) {
        _ if types.iter().any(|it| it.is_nested()) => false,
        // The engines disagree on whether the other operand becomes a `real` or both a `double`.
        _ if types.contains(&&DataType::Float32) => types.iter().all(|it| it.is_floating()),
        (StringConcat, left, right) => matches!((left, right), (Text | Null, Text | Null)),
        (Minus, left, right) if left.is_datetime() && right.is_datetime() => false,
        (Multiply | Divide, Interval, _) | (Multiply, _, Interval) => false,
        (_, Float, _) | (_, _, Float) => true,
        // The scale of the quotient differs between the engines and between their versions.
        (Divide, Decimal, _) | (Divide, _, Decimal) => false,
        (Plus | Minus | Multiply, Decimal, _) | (Plus | Minus | Multiply, _, Decimal) => {
            let [(left_digits, left_scale), (right_digits, right_scale)] =
                types.map(measure_decimal);
            let (integer_digits, scale) = match operator {
                Multiply => (left_digits + right_digits, left_scale + right_scale),
                _ => (left_digits.max(right_digits), left_scale.max(right_scale)),
            };
            scale <= MIN_REDUCED_SCALE || integer_digits + scale < DECIMAL128_MAX_PRECISION as i8
        }
        _ => true,
    }
}

/// Returns the numbers of digits before and after the point. An integer counts as a `bigint`.
fn measure_decimal(data_type: &DataType) -> (i8, i8) {
    match *data_type {
        DataType::Decimal128(precision, scale) => (precision as i8 - scale, scale),
        _ => (20, 0),
    }
}
