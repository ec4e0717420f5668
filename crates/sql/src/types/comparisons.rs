//! Comparisons. Where a column meets a constant of a wider type, the constant is converted, so
//! that the predicate can still be checked against a file's bounds.

use std::slice;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use itertools::Itertools;
use shoal_functions::time_zone::TimeZone;
use shoal_functions::value_set::{ValueSet, create_in_list};
use shoal_functions::{IDENTITY, datetime, floats, lists};

use super::arrays::map_elements;
use super::chars::has_mixed_padding;
use super::common_type::Purpose;
use super::keys::extract_key;
use super::literals::{STEP_ELEMENT_COUNT, bind_elements};
use super::{
    Bound, Kind, Modifier, TEXT, TIMESTAMP, Typer, call_kernel, create_list_type,
    create_signature_error, is_constant, list_exprs,
};

/// DataFusion's optimiser rebuilds a chain of `OR` as a list, in quadratic time and with a stack frame
/// for each operand.
pub(super) const MAX_ALTERNATIVE_COUNT: usize = 256;

impl Typer {
    pub(crate) fn bind_comparison(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let is_right_constant = is_constant(&right.expr);
        if let Some(swapped) =
            operator.swap().filter(|_| !is_right_constant && is_constant(&left.expr))
        {
            return self.bind_comparison(right, swapped, left);
        }
        Ok(Bound::from_condition(match (left.get_kind(), right.get_kind()) {
            (Kind::Date, Kind::Timestamp | Kind::TimestampTz)
                if is_right_constant && operator.returns_null_on_null() =>
            {
                self.compare_date(left.expr, operator, right)?
            }
            // With daylight saving time, one reading of the clock is not one instant.
            (Kind::Timestamp, Kind::TimestampTz)
                if is_right_constant && matches!(self.zone, TimeZone::Fixed(_)) =>
            {
                binary_expr(
                    self.convert(left, &TIMESTAMP)?,
                    operator,
                    self.convert(right, &TIMESTAMP)?,
                )
            }
            // DataFusion's ranks are unsigned, and a bound on one is recognised only without a cast.
            _ if *left.get_type() == DataType::UInt64
                && matches!(right.expr, Expr::Literal(ScalarValue::Int32(Some(0..)), _)) =>
            {
                binary_expr(left.expr, operator, self.convert(right, &DataType::UInt64)?)
            }
            _ if operator == Operator::Eq && left.is_untrimmed_char() => {
                let [key, other] = self.unify_pair([left.clone(), right])?;
                left.add_char_range(slice::from_ref(&other.expr), key.expr.eq(other.expr.clone()))
            }
            _ => {
                let [left, right] = self.unify_pair([left, right])?;
                if !left.get_type().is_nested() || !matches!(operator, Lt | LtEq | Gt | GtEq) {
                    return Ok(Bound::from_condition(binary_expr(left.expr, operator, right.expr)));
                }
                // Arrow puts a NULL element or field first, and PostgreSQL puts it last.
                let [left, right] =
                    [left, right].map(|it| match floats::contains_floats(it.get_type()) {
                        true => floats::NORMALIZE.call([it.expr], &it.sql_type.data_type),
                        false => Ok(it.expr),
                    });
                lists::COMPARE_NESTED
                    .call([left?, right?, lit(operator.to_string())], &DataType::Boolean)?
            }
        }))
    }

    /// Compares `date` with the first or the last date whose midnight is on the same side of `timestamp`.
    fn compare_date(&self, date: Expr, operator: Operator, timestamp: Bound) -> Result<Expr> {
        let (timestamp, zone) = self.convert_with_zone(timestamp)?;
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

    /// Returns the keys by which two values are compared, which have one type.
    pub(crate) fn unify_pair(&self, pair: [Bound; 2]) -> Result<[Bound; 2]> {
        Ok(self.unify_for_comparison(pair.into())?.try_into().expect("each operand has one key"))
    }

    /// Returns the keys by which `operands` are compared, which have one type.
    pub(super) fn unify_for_comparison(&self, mut operands: Vec<Bound>) -> Result<Vec<Bound>> {
        if let Some(rows) = self.unify_fields(&operands)? {
            return Ok(rows);
        }
        operands = self.trim_compared_chars(operands)?;
        for operand in operands.iter_mut().filter(|it| it.get_kind() == Kind::Json) {
            *operand = self.convert_to_text(operand.clone())?;
        }
        self.resolve_type_conflicts(&mut operands);
        let common = self.unify_types(&operands, Purpose::Comparison, "a comparison")?.data_type;
        operands
            .into_iter()
            .map(|it| extract_key(self.convert_operand(it, common.clone())?))
            .collect()
    }

    pub(crate) fn bind_in_list(
        &self,
        value: Bound,
        mut list: Vec<Bound>,
        is_negated: bool,
    ) -> Result<Expr> {
        if has_mixed_padding(&value, &list) {
            let (chars, others) = list.into_iter().partition(|it| it.get_char_type().is_some());
            let test = self.bind_in_list(value.clone(), chars, is_negated)?;
            let other_test = self.bind_in_list(value, others, is_negated)?;
            return Ok(if is_negated { test.and(other_test) } else { test.or(other_test) });
        }
        // Several constants become an array of their common type with the value, which keeps its own.
        // PostgreSQL compares any other item by `=`.
        if list.iter().chain([&value]).any(|it| *it.get_type() == DataType::Float32) {
            let constants =
                list.iter_mut().filter(|it| it.is_unknown() || is_constant(&it.expr)).collect_vec();
            let common = self.unify_types(
                constants.iter().map(|it| &**it).chain([&value]),
                Purpose::Selection,
                "IN",
            );
            if constants.len() > 1 && common.is_ok_and(|it| it.data_type == DataType::Float32) {
                for item in constants {
                    *item = self.convert_operand(item.clone(), DataType::Float32)?;
                }
            }
        }
        let char_value = (!is_negated && value.is_untrimmed_char()).then(|| value.clone());
        list.push(value);
        let mut list = list_exprs(self.unify_for_comparison(list)?);
        let key = list.pop().unwrap_or_default();
        match char_value {
            Some(value) => {
                Ok(value.add_char_range(&list, create_in_list(key, list.clone(), false)?))
            }
            None => create_in_list(key, list, is_negated),
        }
    }

    /// Binds `value IN (…)` with the integers or the strings in the array `json`.
    pub(crate) fn bind_packed_list(&self, value: Bound, json: &str) -> Result<Expr> {
        // The extremes have the common type of all elements.
        let (values, extremes): (ArrayRef, Vec<_>) = match serde_json::from_str::<Vec<i64>>(json) {
            Ok(integers) => {
                let (min, max) =
                    integers.iter().copied().minmax().into_option().unwrap_or_default();
                let extremes = [min, max].into_iter().map(|it| self.bind_number(&it.to_string()));
                (Arc::new(Int64Array::from(integers)), extremes.try_collect()?)
            }
            Err(_) => {
                let strings: Vec<String> = serde_json::from_str(json)
                    .map_err(|error| plan_datafusion_err!("invalid packed list: {error}"))?;
                (Arc::new(StringArray::from(strings)), Vec::new())
            }
        };
        if value.get_kind() == Kind::from_type(values.data_type())
            && value.get_char_type().is_none()
            && let Some(common) = self.find_operand_type(extremes.iter().chain([&value]))
        {
            let set = ValueSet::new(arrow::compute::cast(&values, &common)?)?;
            return Ok(set.create_test(self.convert(value, &common)?));
        }
        let list = (0..values.len())
            .map(|it| ScalarValue::try_from_array(&values, it).map(Bound::from_value));
        self.bind_in_list(value, list.try_collect()?, false)
    }

    /// Binds `value IN (elements)` in parts, because a bound element takes hundreds of bytes. Returns `None` if
    /// `elements` are few, or unless each part becomes a [`ValueSet`] of the same key.
    fn bind_long_array(&self, value: &Bound, elements: &ArrayRef) -> Result<Option<Expr>> {
        let (part_count, mut key, mut sets) =
            (elements.len() / STEP_ELEMENT_COUNT, None, Vec::new());
        for index in 0..part_count {
            let [start, end] = [index, index + 1].map(|it| it * elements.len() / part_count);
            let part = bind_elements(&elements.slice(start, end - start))?;
            let Expr::ScalarFunction(call) = self.bind_in_list(value.clone(), part, false)? else {
                return Ok(None);
            };
            let Some(values) = ValueSet::find(&call.func).map(ValueSet::get_values) else {
                return Ok(None);
            };
            let part_key = (call.args[0].clone(), values.data_type().clone());
            if *key.get_or_insert_with(|| part_key.clone()) != part_key {
                return Ok(None);
            }
            sets.push(values.clone());
        }
        let Some((key, _)) = key else { return Ok(None) };
        let values = arrow::compute::concat(&sets.iter().map(AsRef::as_ref).collect_vec())?;
        Ok(Some(ValueSet::new(values)?.create_test(key)))
    }

    /// Binds `value <operator> ANY (array)`. A constant array becomes a predicate that can prune.
    pub(crate) fn bind_any(
        &self,
        mut value: Bound,
        operator: Operator,
        mut array: Bound,
    ) -> Result<Expr> {
        match array.sql_type.get_element_type() {
            Some(element) if element.get_char_type().is_some() => {
                let [trimmed, _] = self.unify_pair([value, Bound::create_element(element)])?;
                value = trimmed;
                array = array.trim_char()?;
            }
            Some(element) if value.is_unknown() && !element.data_type.is_nested() => {
                value = self.convert_like(value, &element)?;
            }
            // Unlike a list of `IN`, an array does not take the type `real` from the value.
            Some(element)
                if *value.get_type() == DataType::Float32
                    && element.kind.is_number()
                    && element.kind != Kind::Float =>
            {
                value = self.convert_operand(value, DataType::Float64)?;
            }
            _ => {}
        }
        if value.get_char_type().is_some() {
            if let Expr::Placeholder(placeholder) = &array.expr {
                self.record_varchar_parameter(placeholder, true);
            } else if array.sql_type.modifier == Modifier::Varchar {
                array = array.trim_spaces()?;
            } else if array.get_kind() == Kind::Array && array.sql_type.has_text_scalars() {
                // The string literals of `ARRAY[…]` have become `text`.
                array = array.cast_to(&create_list_type(TEXT));
            }
        }
        match self.find_constant_elements(&array)? {
            Some(elements) if operator == Operator::Eq && !elements.is_empty() => {
                return match self.bind_long_array(&value, &elements)? {
                    Some(test) => Ok(test),
                    None => self.bind_in_list(value, bind_elements(&elements)?, false),
                };
            }
            Some(elements) if elements.len() <= MAX_ALTERNATIVE_COUNT => {
                let tests = bind_elements(&elements)?
                    .into_iter()
                    .map(|it| self.bind_comparison(value.clone(), operator, it));
                return Ok(join_tests(tests.map_ok(|test| test.expr).try_collect()?));
            }
            _ => {}
        }
        let value = self.resolve_unknown(value)?;
        let mut array =
            self.convert_like(array, &value.sql_type.normalize().create_array_type())?;
        let Some(element) = array.sql_type.get_element_type().map(Bound::create_element) else {
            return Err(create_signature_error("ANY or ALL", [&value, &array]));
        };
        if value.get_char_type().is_some() {
            array = map_elements(array, |it| {
                Ok(self.trim_compared_chars(vec![it, value.clone()])?.remove(0))
            })?;
        }
        let is_untyped = element.get_kind() == Kind::Text && self.converts_implicitly(&array);
        let operands = [&value].into_iter().chain((!is_untyped).then_some(&element));
        let common = self.unify_types(operands, Purpose::Comparison, "ANY or ALL")?.data_type;
        let array = map_elements(
            self.convert_operand(array, create_list_type(common.clone()))?,
            extract_key,
        )?;
        let value = extract_key(self.convert_operand(value, common)?)?;
        let arguments = [value.expr, array.expr, lit(operator.to_string())];
        Ok(call_kernel(lists::COMPARE_ANY, arguments, &DataType::Boolean)?.expr)
    }
}

/// Returns the `OR` of `tests`. The parts of a long chain are wrapped in a call that the optimiser does
/// not look through.
pub(crate) fn join_tests(mut tests: Vec<Expr>) -> Expr {
    let conceal =
        |group| IDENTITY.call([group], &DataType::Boolean).expect("a boolean can be NULL");
    let (is_long, group_size) =
        (tests.len() > MAX_ALTERNATIVE_COUNT, MAX_ALTERNATIVE_COUNT.isqrt());
    while is_long && tests.len() > group_size {
        let groups = tests.into_iter().chunks(group_size);
        tests = groups.into_iter().filter_map(|it| it.tree_reduce(Expr::or)).map(conceal).collect();
    }
    tests.into_iter().tree_reduce(Expr::or).unwrap_or(lit(false))
}
