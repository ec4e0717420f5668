//! The part of the translation of Trino and Spark views that depends on types.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use datafusion::common::{Column, DFSchema, DataFusionError, Result, ScalarValue, TableReference};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr,
};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess, Operator, cast, lit, when};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use itertools::Itertools;

use super::foreign_conversions::allow_any_zone;
use super::types::Category::{
    self, Date, Decimal, Float, Integer, Interval, Null, Text, TimestampTz,
};
use super::types::{
    INTERVAL, Operand, TEXT, create_decimal_type, create_timestamptz_type, format_type,
};
use super::{Binder, call_builtin, evaluate_constant, is_constant};
use crate::IntervalFields;
use crate::kernels::{characters, foreign};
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
            let bound = self.bind_marked_operand(construct, left, right, schema);
            return bound.ok_or_else(create_refusal)?.map(PlannerResult::Planned);
        }
        if !is_equivalent_operation(&op, &left, &right) {
            return Err(create_refusal());
        }
        if let Some(operator) = find_comparison(&op) {
            [&mut left, &mut right].into_iter().for_each(|it| allow_any_zone(&mut it.expr));
            if self.dialect == Trino && types.iter().any(DataType::is_floating) {
                return self.compare_floats(left, operator, right).map(PlannerResult::Planned);
            }
        }
        if let Some(bound) = self.bind_arithmetic(&left, &op, &right) {
            return bound.map(PlannerResult::Planned);
        }
        if (self.dialect, &op) == (Spark, &BinaryOperator::Divide)
            && types.iter().all(DataType::is_integer)
        {
            left = self.binder.convert_operand(left, DataType::Float64)?;
            right = self.binder.convert_operand(right, DataType::Float64)?;
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op, left: left.expr, right: right.expr }))
    }

    /// The names are in lower case.
    fn plan_compound_identifier(
        &self,
        field: &Field,
        qualifier: Option<&TableReference>,
        nested_names: &[String],
    ) -> Result<PlannerResult<Vec<Expr>>> {
        let (mut expr, mut data_type) =
            (Expr::Column(Column::from((qualifier, field))), field.data_type());
        for name in nested_names {
            let Some(child) = find_struct_field(data_type, name) else {
                let DataType::Map(..) = data_type else {
                    return Ok(PlannerResult::Original(Vec::new()));
                };
                // DataFusion would ignore an error here.
                let map = Operand { expr, data_type: data_type.clone() };
                let expr = self.refuse_if(map.clone(), lit(true), "a map key after a dot")?;
                let key = Operand::from_value(name.as_str().into());
                return self
                    .binder
                    .bind_element_at(Operand { expr, ..map }, key)
                    .map(PlannerResult::Planned);
            };
            expr = call_builtin("get_field", vec![expr, lit(child.name())]);
            data_type = child.data_type();
        }
        Ok(PlannerResult::Planned(expr))
    }

    fn plan_field_access(
        &self,
        mut raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        if let GetFieldAccess::NamedStructField { name } = &mut raw.field_access
            && let Ok(data_type) = raw.expr.get_type(schema)
            && let Some(field) = find_struct_field(&data_type, &name.to_string())
        {
            *name = field.name().as_str().into();
        }
        Ok(PlannerResult::Original(raw))
    }
}

impl ForeignBinder {
    /// Returns `value`, which refuses `construct` in a row for which `condition` is true.
    fn refuse_if(&self, value: Operand, condition: Expr, construct: &str) -> Result<Expr> {
        let message =
            format!("a view cannot be read: {}", self.dialect.create_refusal(construct).message);
        foreign::REFUSE_IF.call([value.expr, condition, lit(message)], &value.data_type)
    }

    /// In Trino, NaN is neither equal to, less than nor greater than anything.
    fn compare_floats(&self, left: Operand, operator: Operator, right: Operand) -> Result<Expr> {
        // Shoal's NaN is the greatest value, so only one operand can make the comparison true.
        let is_left_constant = is_constant(&left.expr);
        let (suspect, other) = match operator {
            Operator::Lt | Operator::LtEq => (&right, &left),
            Operator::Eq | Operator::NotEq if !is_left_constant => (&right, &left),
            _ => (&left, &right),
        };
        let is_number = evaluate_constant(&suspect.expr)
            .ok()
            .flatten()
            .is_some_and(|it| it.to_string() != "NaN");
        let mut is_unordered = call_builtin("isnan", vec![suspect.expr.clone()]);
        if !is_constant(&other.expr) || other.data_type.is_null() {
            is_unordered = is_unordered.and(other.expr.clone().is_not_null());
        }
        let is_ordered = is_number || !suspect.data_type.is_floating();
        let comparison = self.binder.bind_comparison(left, operator, right)?;
        Ok(match operator {
            _ if is_ordered => comparison,
            Operator::NotEq => comparison.or(is_unordered),
            _ => comparison.and(!is_unordered),
        })
    }

    /// Returns `None` if the operation is PostgreSQL's.
    fn bind_arithmetic(
        &self,
        left: &Operand,
        operator: &BinaryOperator,
        right: &Operand,
    ) -> Option<Result<Expr>> {
        use BinaryOperator::{Minus, Modulo, Plus};
        match (left.get_category(), operator, right.get_category()) {
            (Float, Modulo, _) | (_, Modulo, Float) => {
                let is_real = [left, right].iter().all(|it| it.data_type == DataType::Float32);
                let name = if self.dialect == Spark { "checked %" } else { "%" };
                let remainder = self.compute_float(name, left.clone(), right.clone());
                Some(remainder.map(|it| if is_real { cast(it, DataType::Float32) } else { it }))
            }
            (Interval, Plus, Date | TimestampTz) => self.bind_arithmetic(right, operator, left),
            (Date | TimestampTz, Plus | Minus, Interval) => {
                Some(self.add_interval(left.clone(), *operator == Minus, right.clone()))
            }
            _ => None,
        }
    }

    /// The sum of a date and whole days or months is a date.
    fn add_interval(&self, value: Operand, is_negated: bool, interval: Operand) -> Result<Expr> {
        let has_time = match evaluate_constant(&interval.expr)? {
            Some(ScalarValue::IntervalMonthDayNano(it)) => {
                it.is_some_and(|it| IntervalFields::from(it).micros != 0)
            }
            _ if value.get_category() == Date && self.dialect == Spark => {
                let refusal = self.dialect.create_refusal("a date plus a variable interval");
                return Err(DataFusionError::External(refusal.into()));
            }
            _ => true,
        };
        let is_date = value.get_category() == Date && (self.dialect == Trino || !has_time);
        if is_date || self.dialect == Trino {
            let operator = if is_negated { Operator::Minus } else { Operator::Plus };
            let sum = self.binder.bind_arithmetic(value, operator, interval)?;
            return Ok(if is_date { cast(sum, DataType::Date32) } else { sum });
        }
        let factor = Operand::from_value(if is_negated { -1_i32 } else { 1 }.into());
        let expr = self.binder.bind_arithmetic(interval, Operator::Multiply, factor)?;
        let (interval, data_type) =
            (Operand { expr, data_type: INTERVAL }, create_timestamptz_type());
        let arguments = [
            self.binder.convert(value, &data_type)?,
            interval.expr,
            self.binder.get_zone_literal(),
        ];
        foreign::ADD_INTERVAL.call(arguments, &data_type)
    }

    /// `other` is NULL for a function of one argument.
    fn compute_float(&self, name: &str, value: Operand, other: Operand) -> Result<Expr> {
        const DOUBLE: DataType = DataType::Float64;
        let mut value = self.binder.convert(value, &DOUBLE)?;
        let other = match name {
            "%" | "checked %" | "pow" | "power" => self.binder.convert(other, &DOUBLE)?,
            _ => lit(0.0),
        };
        // Spark's logarithm is NULL unless its argument is positive or NaN.
        if self.dialect == Spark && matches!(name, "ln" | "log10") {
            value = when(value.clone().gt(lit(0.0)), value).end()?;
        }
        foreign::COMPUTE_FLOAT.call([value, other, lit(name)], &DOUBLE)
    }

    /// Binds an operator that the translation of the syntax added. Returns `None` to refuse it.
    fn bind_marked_operand(
        &self,
        construct: &str,
        mut value: Operand,
        other: Operand,
        schema: &DFSchema,
    ) -> Option<Result<Expr>> {
        if matches!(construct, "a comparison" | "a compared value") {
            allow_any_zone(&mut value.expr);
        }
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
            ("exp" | "ln" | "log10" | "pow" | "power" | "sqrt", ..) => {
                return Some(self.compute_float(construct, value, other));
            }
            ("a compared value" | "an ordered value", DataType::Float64 | DataType::Float32, _)
                if self.dialect == Trino
                    && (construct == "an ordered value" || !is_real(&value)) =>
            {
                let is_nan = call_builtin("isnan", vec![value.expr.clone()]);
                return Some(self.refuse_if(value, is_nan, &format!("NaN as {construct}")));
            }
            ("a pattern", ..) if value.get_category() == Text => {
                // `[:name:]`, or `[:` within a bracket. `[:.]` alone is an ordinary bracket,
                // and an escaped `[` opens none.
                let class = lit(r"(^|[^\\])(\\\\)*\[(:[^\]]*:\]|[^\]]*\[:)");
                let has_class = call_builtin("regexp_like", vec![value.expr.clone(), class]);
                return Some(self.refuse_if(value, has_class, "a POSIX class in a pattern"));
            }
            ("IN with a subquery", ..) => {
                let is_null = value.expr.clone().is_null();
                let construct = format!("NULL from {construct} outside of a condition");
                return Some(self.refuse_if(value, is_null, &construct));
            }
            // Spark casts the default to the type of the value.
            ("a default", _, data_type)
                if !data_type.is_null() && *data_type != value.data_type =>
            {
                let expr = self.bind_cast_operand(value, data_type)?;
                let value = expr.and_then(|expr| Operand::new(expr, schema));
                return Some(value.and_then(|value| self.binder.convert(value, data_type)));
            }
            ("a date", ..) if value.get_category() == Text => DataType::Date32,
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
                    "sum" | "a date" | "a default" | "a pattern" | "an ordered value" => true,
                    "IS NULL" => !matches!(data_type, DataType::Struct(_)),
                    "a comparison" | "a compared value" => {
                        !data_type.is_nested() && !is_real(&value)
                    }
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
            // Spark adds no digits.
            DataType::Decimal128(_, type_scale) if matches!(scale.expr, Expr::Literal(ScalarValue::Int32(Some(it)), _) if it >= type_scale.into()) => {
                Some(Ok(value.expr))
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

/// Returns the field of the struct `data_type` that has `name`, in any case.
pub(super) fn find_struct_field<'a>(data_type: &'a DataType, name: &str) -> Option<&'a Field> {
    let DataType::Struct(fields) = data_type else { return None };
    let matches = fields.iter().filter(|field| field.name().to_lowercase() == name.to_lowercase());
    matches.exactly_one().ok().map(AsRef::as_ref)
}

fn find_comparison(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

fn is_equivalent_operation(operator: &BinaryOperator, left: &Operand, right: &Operand) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
    let types = [&left.data_type, &right.data_type];
    match (operator, left.get_category(), right.get_category()) {
        _ if types.iter().any(|it| it.is_nested()) => false,
        // The engines disagree on whether the other operand becomes a `real` or both a `double`.
        _ if types.contains(&&DataType::Float32) => types.iter().all(|it| it.is_floating()),
        (StringConcat, left, right) => matches!((left, right), (Text | Null, Text | Null)),
        // Spark reads the text as a `double` or a `bigint`, depending on its settings.
        (Plus | Minus | Multiply | Divide | Modulo, Text, _)
        | (Plus | Minus | Multiply | Divide | Modulo, _, Text) => false,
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
