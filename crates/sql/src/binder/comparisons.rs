//! Comparisons. Where a column meets a constant of a wider type, the constant is converted, so
//! that the predicate can still be checked against a file's bounds.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, StringArray};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::{Between, Expr, Operator, binary_expr, cast, ident, lit};
use itertools::Itertools;
use shoal_core::{ErrorKind, check_preemption};

use super::arrays::refuse_nested_keys;
use super::conversions::lift_conversion;
use super::keys::extract_key;
use super::types::{
    BIGINT_SCALE, Category, Operand, TEXT, TIMESTAMP, find_common_type, prefers_real,
};
use super::wide_parameters::{compare_wide_parameters, get_wide_elements};
use super::{Binder, create_signature_error, evaluate_constant, is_constant};
use crate::alternatives::{MAX_ALTERNATIVE_COUNT, join_alternatives};
use crate::kernels::numeric::get_scale;
use crate::kernels::{IDENTITY, datetime, lists, text};
use crate::session::TimeZone;
use crate::value_set::{ValueSet, create_in_list};

impl Binder {
    pub(super) fn bind_comparison(
        &self,
        left: Operand,
        operator: Operator,
        right: Operand,
    ) -> Result<Expr> {
        use Category::{Date, Timestamp, TimestampTz};
        use Operator::{Gt, GtEq, Lt, LtEq};
        if let Some(swapped) =
            operator.swap().filter(|_| is_constant(&left.expr) && !is_constant(&right.expr))
        {
            return self.bind_comparison(right, swapped, left);
        }
        if let Some(order) = compare_wide_parameters(&left.expr, &right.expr) {
            return Ok(binary_expr(lit(order as i32), operator, lit(0)));
        }
        let categories = (left.get_category(), right.get_category());
        // With daylight saving time, one reading of the clock is not one instant.
        let is_zone_fixed = matches!(self.zone, TimeZone::Fixed(_));
        match categories {
            (Date, Timestamp | TimestampTz)
                if is_constant(&right.expr) && operator.returns_null_on_null() =>
            {
                self.compare_date(left.expr, operator, right)
            }
            // DataFusion's ranks are unsigned, and a bound on one is recognised only without a cast.
            _ if left.data_type == DataType::UInt64
                && matches!(right.expr, Expr::Literal(ScalarValue::Int32(Some(0..)), _)) =>
            {
                Ok(binary_expr(left.expr, operator, self.convert(right, &DataType::UInt64)?))
            }
            (Timestamp, TimestampTz) if is_zone_fixed && is_constant(&right.expr) => {
                self.bind_comparison(left, operator, self.convert_operand(right, TIMESTAMP)?)
            }
            _ if left.data_type.is_nested() && matches!(operator, Lt | LtEq | Gt | GtEq) => {
                self.bind_nested_inequality(left, operator, right)
            }
            // 38 digits cannot hold both operands.
            _ if [(&left, &right), (&right, &left)].iter().any(|(integer, other)| {
                integer.data_type == DataType::Int64
                    && get_scale(&other.data_type) > BIGINT_SCALE
                    && !is_constant(&other.expr)
            }) =>
            {
                let scale = get_scale(&left.data_type).max(get_scale(&right.data_type));
                let widen = |it: Operand| {
                    cast(it.expr, DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale))
                };
                Ok(binary_expr(widen(left), operator, widen(right)))
            }
            _ => {
                let operands = self.unify_for_comparison(vec![left, right])?;
                Ok(operands
                    .into_iter()
                    .reduce(|left, right| binary_expr(left, operator, right))
                    .unwrap_or_default())
            }
        }
    }

    /// Compares `date` with the first or the last date whose midnight is on the same side of
    /// `timestamp`.
    fn compare_date(&self, date: Expr, operator: Operator, timestamp: Operand) -> Result<Expr> {
        let (timestamp, zone) = self.convert_with_zone("a comparison", timestamp)?;
        let arguments = [timestamp.expr, zone];
        let ceiling = datetime::CEILING_DATE.call(arguments.clone(), &DataType::Date32)?;
        let floor = datetime::FLOOR_DATE.call(arguments, &DataType::Date32)?;
        Ok(match operator {
            Operator::Lt | Operator::GtEq => binary_expr(date, operator, ceiling),
            Operator::Gt | Operator::LtEq => binary_expr(date, operator, floor),
            Operator::Eq => date.between(ceiling, floor),
            _ => date.not_between(ceiling, floor),
        })
    }

    /// Arrow compares intervals field by field, which makes 1 day longer than 36 hours.
    pub(super) fn unify_for_comparison(&self, mut operands: Vec<Operand>) -> Result<Vec<Expr>> {
        if let Some(rows) = self.unify_fields(&operands)? {
            return Ok(rows);
        }
        operands.iter().try_for_each(|operand| refuse_nested_keys(&operand.data_type))?;
        self.record_type_conflicts(&operands);
        self.refuse_text_with_number(&operands, ErrorKind::UndefinedFunction)?;
        self.narrow_compared_parameters(&mut operands)?;
        let common = find_common_type(&operands).unwrap_or(DataType::Null);
        self.unify_operands(operands)?.into_iter().map(|it| extract_key(it, &common)).collect()
    }

    pub(super) fn bind_between(&self, between: Between, schema: &DFSchema) -> Result<Expr> {
        let value = Operand::new(*between.expr, schema)?;
        let low = self.bind_comparison(
            value.clone(),
            Operator::GtEq,
            Operand::new(*between.low, schema)?,
        )?;
        let high =
            self.bind_comparison(value, Operator::LtEq, Operand::new(*between.high, schema)?)?;
        Ok(if between.negated { !low.and(high) } else { low.and(high) })
    }

    pub(super) fn bind_in_list(
        &self,
        value: Operand,
        mut list: Vec<Operand>,
        is_negated: bool,
    ) -> Result<Expr> {
        // Several constants become an array of their common type with the value, which keeps its own.
        // PostgreSQL compares any other item by `=`.
        if list.iter().chain([&value]).any(|it| it.data_type == DataType::Float32) {
            let constants =
                list.iter_mut().filter(|it| it.is_untyped() || is_constant(&it.expr)).collect_vec();
            let operands = constants.iter().map(|it| &**it).chain([&value]).cloned().collect_vec();
            if constants.len() > 1 && prefers_real(&operands) {
                for item in constants {
                    *item = self.convert_operand(item.clone(), DataType::Float32)?;
                }
            }
        }
        list.push(value);
        let has_common_type = find_common_type(&list).is_some();
        let mut list = self.unify_for_comparison(list)?;
        let value = list.pop().unwrap_or_default();
        match has_common_type {
            true => create_in_list(value, list, is_negated),
            false => Ok(value.in_list(list, is_negated)),
        }
    }

    /// Binds `value IN (…)` with the literals in the array `json`.
    pub(super) fn bind_packed_list(
        &self,
        value: Expr,
        json: &str,
        schema: &DFSchema,
    ) -> Result<Expr> {
        // The extremes have the common type of all elements.
        let (values, extremes): (ArrayRef, _) = match serde_json::from_str::<Vec<i64>>(json) {
            Ok(integers) => {
                let (min, max) =
                    integers.iter().copied().minmax().into_option().unwrap_or_default();
                (Arc::new(Int64Array::from(integers)), vec![lit(min), lit(max)])
            }
            Err(_) => {
                let strings: Vec<String> = serde_json::from_str(json)
                    .map_err(|error| plan_datafusion_err!("invalid packed list: {error}"))?;
                (Arc::new(StringArray::from(strings)), vec![lit("")])
            }
        };
        let value = Operand::new(value, schema)?;
        if value.get_category() == Category::from_type(values.data_type())
            && let Some(common) =
                find_common_type(Operand::from_list(extremes, schema)?.iter().chain([&value]))
        {
            let set = ValueSet::new(arrow::compute::cast(&values, &common)?)?;
            return Ok(set.create_test(self.convert(value, &common)?));
        }
        let list =
            (0..values.len()).map(|index| ScalarValue::try_from_array(&values, index).map(lit));
        self.bind_in_list(value, Operand::from_list(list.try_collect()?, schema)?, false)
    }

    /// Binds `value <operator> ANY (array)`. A constant array becomes a predicate that can prune.
    pub(super) fn bind_any(
        &self,
        mut value: Operand,
        operator: Operator,
        mut array: Operand,
    ) -> Result<Expr> {
        match &array.data_type {
            DataType::List(field)
                if value.is_unknown()
                    && !field.data_type().is_nested()
                    && !field.data_type().is_null() =>
            {
                let element =
                    Operand { expr: ident("element"), data_type: field.data_type().clone() };
                value = self.convert_like(value, &element)?;
            }
            // Unlike a list of `IN`, an array does not take the type `real` from the value.
            DataType::List(field)
                if value.data_type == DataType::Float32
                    && matches!(
                        Category::from_type(field.data_type()),
                        Category::Integer | Category::Decimal
                    ) =>
            {
                value = self.convert_operand(value, DataType::Float64)?;
            }
            _ => {}
        }
        match get_constant_elements(&array)? {
            Some(elements) if operator == Operator::Eq && !elements.is_empty() => {
                return self.bind_in_list(value, elements, false);
            }
            Some(elements) if elements.len() <= MAX_ALTERNATIVE_COUNT => {
                let tests = elements
                    .into_iter()
                    .map(|element| self.bind_comparison(value.clone(), operator, element));
                return Ok(join_tests(tests.try_collect()?));
            }
            _ => self.keep_literal_scale(
                &mut array,
                &DataType::new_list(value.data_type.clone(), true),
            )?,
        }
        let common = match &array.data_type {
            DataType::List(field) => {
                let element =
                    Operand { expr: ident("element"), data_type: field.data_type().clone() };
                let operands = [value.clone(), array.clone()];
                self.refuse_text_with_number(&operands, ErrorKind::UndefinedFunction)?;
                find_common_type([&value, &element])
            }
            _ if array.is_untyped() => find_common_type([&value]).or(Some(TEXT)),
            _ => None,
        };
        let common =
            common.ok_or_else(|| create_signature_error("ANY or ALL", [&value, &array]))?;
        let array = self.convert(array, &DataType::new_list(common.clone(), true))?;
        let array = lift_conversion(extract_key(ident("element"), &common)?, array)?;
        let value = extract_key(self.convert(value, &common)?, &common)?;
        lists::COMPARE_ANY.call([value, array, lit(operator.to_string())], &DataType::Boolean)
    }
}

/// Returns the `OR` of `tests`.
pub(super) fn join_tests(tests: Vec<Expr>) -> Expr {
    let conceal =
        |group| IDENTITY.call([group], &DataType::Boolean).expect("a boolean can be NULL");
    join_alternatives(tests, Expr::or, conceal).unwrap_or(lit(false))
}

pub(super) fn get_constant_elements(array: &Operand) -> Result<Option<Vec<Operand>>> {
    let operands = match (array.get_text(), evaluate_constant(&array.expr)?) {
        (Some(text), _) => collect_operands(
            text::parse_array(text)?.into_iter().map(|it| Ok(ScalarValue::Utf8(it))),
        ),
        (None, Some(ScalarValue::List(list)))
            if list.is_valid(0) && !list.value_type().is_nested() =>
        {
            let elements = list.value(0);
            collect_operands(
                (0..elements.len()).map(|it| ScalarValue::try_from_array(&elements, it)),
            )
        }
        _ => return get_wide_elements(&array.expr),
    };
    operands.map(Some)
}

/// An operand is many times the size of an array element, so the result grows in steps, between
/// which its query can be stopped.
fn collect_operands(
    mut values: impl ExactSizeIterator<Item = Result<ScalarValue>>,
) -> Result<Vec<Operand>> {
    const STEP_ELEMENT_COUNT: usize = 4096;
    let mut operands = Vec::new();
    while values.len() > 0 {
        check_preemption().map_err(|error| DataFusionError::External(error.into()))?;
        if operands.len() == operands.capacity() {
            operands.reserve_exact(operands.len().max(STEP_ELEMENT_COUNT).min(values.len()));
        }
        for value in values.by_ref().take(STEP_ELEMENT_COUNT) {
            operands.push(Operand::from_value(value?));
        }
    }
    Ok(operands)
}
