//! The arguments of array functions, arrays from a subquery or a series, and the order of arrays.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlanBuilder, Operator, Subquery, cast, ident, lit, when,
};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::conversions::lift_conversion;
use super::keys::normalize_keys;
use super::relations::list_columns;
use super::structs::check_field_names;
use super::types::{
    Category, INTERVAL, Operand, TEXT, TIMESTAMP, create_timestamptz_type, find_common_type,
    find_element_type,
};
use super::{Binder, call_builtin, create_signature_error};
use crate::error::wrap_error;
use crate::kernels::json::binary::JSONB;
use crate::kernels::{floats, lists, nested, series};

/// The functions whose first arguments share an element type. `a` is an array and `e` an element.
const ARRAY_PARAMETERS: [(&str, &str); 4] = [
    ("aa", "array_concat array_except array_has_all array_has_any array_intersect array_union"),
    (
        "ae",
        "array_append array_has array_position array_positions array_remove array_remove_all array_remove_n",
    ),
    ("aee", "array_replace array_replace_all array_replace_n"),
    ("ea", "array_prepend"),
];

/// The functions that compare the elements of their first argument, without their prefix `array_`.
const COMPARING_VERBS: &str = "distinct except has has_all has_any intersect max min position \
    positions remove remove_all remove_n replace replace_all replace_n sort union";

impl Binder {
    /// Gives the arguments of the function `name` one element type. DataFusion would convert
    /// timestamps without the session's zone.
    pub(super) fn unify_array_arguments(
        &self,
        name: &str,
        arguments: &mut Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<()> {
        if let (Some(verb), Some(array)) = (name.strip_prefix("array_"), arguments.first())
            && COMPARING_VERBS.split(' ').any(|other| other == verb)
        {
            refuse_searched_type(&array.get_type(schema).unwrap_or(DataType::Null))?;
        }
        if let ("array_resize", [array, _, filler]) = (name, &mut arguments[..]) {
            let operands = Operand::from_list(vec![array.clone(), filler.clone()], schema)?;
            (*array, *filler) =
                self.unify_elements(operands)?.into_iter().collect_tuple().unwrap_or_default();
        }
        let entry =
            ARRAY_PARAMETERS.iter().find(|(_, names)| names.split(' ').any(|it| it == name));
        let Some((roles, _)) = entry.filter(|(roles, _)| roles.len() <= arguments.len()) else {
            return Ok(());
        };
        let mut operands = Operand::from_list(arguments.drain(..roles.len()).collect(), schema)?;
        if let ("aa", [left, right]) = (*roles, &mut operands[..]) {
            (*left, *right) = self.convert_alike(left.clone(), right.clone())?;
        }
        if let ("ae" | "aee", [array, element, ..]) | ("ea", [element, array]) =
            (*roles, &mut operands[..])
        {
            *array = self.type_array(array.clone(), element)?;
        }
        arguments.splice(..0, self.unify_elements(operands)?);
        Ok(())
    }

    /// Makes `array`, if it is a string literal or a parameter, an array of the type of `element`.
    fn type_array(&self, array: Operand, element: &Operand) -> Result<Operand> {
        let element_type = find_common_type([element]).unwrap_or(TEXT);
        let expr = ident("array");
        self.convert_like(
            array,
            &Operand { expr, data_type: DataType::new_list(element_type, true) },
        )
    }

    /// Converts one-dimensional arrays and scalars to their common element type, if they have one.
    pub(super) fn unify_elements(&self, mut operands: Vec<Operand>) -> Result<Vec<Expr>> {
        let element_type = operands.iter().find_map(|operand| match &operand.data_type {
            DataType::List(field) => Some(field.data_type().clone()),
            _ => None,
        });
        if let Some(element_type) = element_type {
            operands.iter_mut().try_for_each(|it| self.keep_literal_scale(it, &element_type))?;
        }
        let elements = operands.iter().map(|operand| match &operand.data_type {
            DataType::List(field) => {
                Operand { expr: ident("element"), data_type: field.data_type().clone() }
            }
            _ => operand.clone(),
        });
        let elements: Vec<_> = elements.collect();
        self.refuse_text_with_number(&operands, ErrorKind::UndefinedFunction)?;
        for pair in elements.windows(2) {
            check_field_names(&pair[0].data_type, &pair[1].data_type)?;
        }
        let is_flat = elements.iter().all(|element| !element.data_type.is_nested());
        let common = find_element_type(&elements).filter(|_| is_flat);
        let convert = |operand: Operand| match (&operand.data_type, &common) {
            (DataType::List(field), Some(common)) if field.data_type() != common => {
                self.convert(operand, &DataType::new_list(common.clone(), true))
            }
            (DataType::List(_), _) | (_, None) => Ok(operand.expr),
            (_, Some(common)) => self.convert(operand, common),
        };
        operands.into_iter().map(convert).collect()
    }

    /// DataFusion's `array_position` cannot compare rows, so it gets their sort keys.
    pub(super) fn encode_searched_rows(
        &self,
        name: &str,
        arguments: &mut [Expr],
        schema: &DFSchema,
    ) -> Result<()> {
        if let ("array_position" | "array_positions", [array, value, ..]) = (name, arguments)
            && let (list, row) =
                (Operand::new(array.clone(), schema)?, Operand::new(value.clone(), schema)?)
            && let DataType::List(field) = &list.data_type
            && let Some(common @ DataType::Struct(_)) =
                find_common_type([&Operand::from_element(field), &row])
        {
            let encode = |row| nested::SORT_KEY.call([row], &DataType::Binary);
            let rows = self.convert(list, &DataType::new_list(common.clone(), true))?;
            *array = lift_conversion(encode(ident("element"))?, rows)?;
            *value = encode(self.convert(row, &common)?)?;
        }
        Ok(())
    }

    /// Binds `@>` or `&&` with DataFusion's function `name`, in which NULL would match NULL.
    pub(super) fn bind_array_test(
        &self,
        name: &str,
        left: Operand,
        right: Operand,
    ) -> Result<Expr> {
        let (left, right) = self.convert_alike(left, right)?;
        refuse_searched_type(&left.data_type)?;
        let is_known = left.expr.clone().is_not_null().and(right.expr.clone().is_not_null());
        let has_floats = [&left, &right].iter().any(|it| floats::contains_floats(&it.data_type));
        let mut arrays = self.unify_elements(vec![left, right])?;
        for array in arrays.iter_mut().filter(|_| has_floats) {
            *array = floats::NORMALIZE
                .call([std::mem::take(array)], &DataType::new_list(DataType::Float64, true))?;
        }
        arrays[0] = call_builtin("array_compact", vec![std::mem::take(&mut arrays[0])]);
        when(is_known, call_builtin(name, arrays)).end()
    }

    /// Binds Trino's `contains(array, value)`, or DataFusion's `contains(text, part)`.
    pub(super) fn bind_contains(&self, container: Operand, value: Operand) -> Result<Expr> {
        if container.data_type.is_list() {
            let is_known = value.expr.clone().is_not_null();
            return when(is_known, self.bind_any(value, Operator::Eq, container)?).end();
        }
        let [text, part] = [container, value].map(|it| self.expect_text("contains", it));
        Ok(call_builtin("contains", vec![text?, part?]))
    }

    /// Binds Trino's `sequence`. The default step is one, or one day, towards `stop`.
    pub(super) fn bind_sequence(
        &self,
        start: Operand,
        stop: Operand,
        step: Option<Operand>,
    ) -> Result<Expr> {
        let common = find_common_type([&start, &stop]).unwrap_or(DataType::Int64);
        let step = match step {
            Some(step) => step,
            None => {
                let create_step = |count| match common.is_integer() {
                    true => ScalarValue::from(count),
                    false => ScalarValue::new_interval_mdn(0, count, 0),
                };
                let is_ascending =
                    self.bind_comparison(start.clone(), Operator::LtEq, stop.clone())?;
                let expr =
                    when(is_ascending, lit(create_step(1))).otherwise(lit(create_step(-1)))?;
                Operand { expr, data_type: create_step(1).data_type() }
            }
        };
        match Category::from_type(&common) {
            Category::Integer => self.bind_series_array(
                self.convert_operand(start, DataType::Int64)?,
                stop,
                Some(step),
            ),
            Category::Date | Category::Timestamp => {
                let arguments = [
                    self.convert(start, &TIMESTAMP)?,
                    self.convert(stop, &TIMESTAMP)?,
                    self.convert(step, &INTERVAL)?,
                ];
                let values = series::GENERATE_MULTIPLES
                    .call(arguments, &DataType::new_list(TIMESTAMP, true))?;
                Ok(cast(values, DataType::new_list(common, true)))
            }
            _ => Err(create_signature_error("function sequence", [&start, &stop])),
        }
    }

    /// Applies [`Self::convert_like`] in both directions.
    pub(super) fn convert_alike(
        &self,
        left: Operand,
        right: Operand,
    ) -> Result<(Operand, Operand)> {
        let left = self.convert_like(left, &right)?;
        let right = self.convert_like(right, &left)?;
        Ok((left, right))
    }

    /// Converts the start and the stop of a series of timestamps to their common type.
    pub(super) fn type_series_bounds(&self, mut operands: Vec<Operand>) -> Result<Vec<Operand>> {
        let [start, stop, step] = &mut operands[..] else { return Ok(operands) };
        let common = match find_common_type([&*start, &*stop]) {
            Some(common @ DataType::Timestamp(..)) => common,
            Some(DataType::Date32) => create_timestamptz_type(),
            None if step.data_type == INTERVAL => create_timestamptz_type(),
            _ => return Ok(operands),
        };
        for bound in [start, stop] {
            *bound = self.convert_operand(bound.clone(), common.clone())?;
        }
        Ok(operands)
    }

    /// Binds `generate_series` as an array.
    pub(super) fn bind_series_array(
        &self,
        start: Operand,
        stop: Operand,
        step: Option<Operand>,
    ) -> Result<Expr> {
        let integer_step = step.iter().filter(|step| step.get_category().is_number());
        let common = find_common_type([&start, &stop].into_iter().chain(integer_step));
        let has_interval = step.as_ref().is_some_and(|step| step.data_type == INTERVAL);
        let common =
            common.unwrap_or(if has_interval { DataType::Date32 } else { DataType::Int32 });
        let (element_type, step_type, zone) = match Category::from_type(&common) {
            Category::Integer => (common.clone(), common, lit("UTC")),
            Category::Timestamp if step.is_some() => (common, INTERVAL, lit("UTC")),
            Category::Date | Category::TimestampTz if step.is_some() => {
                (create_timestamptz_type(), INTERVAL, self.get_zone_literal())
            }
            _ => return Err(create_signature_error("generate_series", [&start, &stop])),
        };
        let step = self.convert(step.unwrap_or(Operand::from_value(1.into())), &step_type)?;
        let (start, stop) =
            (self.convert(start, &element_type)?, self.convert(stop, &element_type)?);
        series::GENERATE.call([start, stop, step, zone], &DataType::new_list(element_type, true))
    }

    /// Gives a string literal or NULL the type of `other`.
    pub(super) fn convert_like(&self, mut value: Operand, other: &Operand) -> Result<Operand> {
        self.keep_literal_scale(&mut value, &other.data_type)?;
        if value.is_untyped() {
            self.convert_operand(value, other.data_type.clone())
        } else {
            Ok(value)
        }
    }

    /// Arrow puts a NULL element or field first, and PostgreSQL puts it last.
    pub(super) fn bind_nested_inequality(
        &self,
        left: Operand,
        operator: Operator,
        right: Operand,
    ) -> Result<Expr> {
        let common = find_common_type([&left, &right]).unwrap_or(DataType::Null);
        let mut arguments = self.unify_for_comparison(vec![left, right])?;
        if floats::contains_floats(&common) {
            let normalize = |value| floats::NORMALIZE.call([value], &common);
            arguments = arguments.into_iter().map(normalize).collect::<Result<_>>()?;
        }
        arguments.push(lit(operator.to_string()));
        lists::COMPARE_NESTED.call(arguments, &DataType::Boolean)
    }
}

/// Binds `ARRAY(subquery)`.
pub(super) fn bind_array_subquery(mut subquery: Subquery) -> Result<Expr> {
    let plan = Arc::clone(&subquery.subquery);
    let [field] = &plan.schema().fields()[..] else {
        return Err(wrap_error(ErrorKind::Syntax, "the subquery must return only one column"));
    };
    let rows = array_agg(list_columns(&plan).remove(0)).alias("rows");
    let builder = LogicalPlanBuilder::from(Arc::clone(&plan));
    subquery.subquery = Arc::new(builder.aggregate(Vec::<Expr>::new(), [rows])?.build()?);
    let empty = ScalarValue::List(ScalarValue::new_list_nullable(&[], field.data_type()));
    Ok(call_builtin("coalesce", vec![Expr::ScalarSubquery(subquery), lit(empty)]))
}

/// The functions that search an array compare floats by their bits, so they get normalised ones.
pub(super) fn normalize_searched_floats(
    name: &str,
    arguments: &mut [Expr],
    schema: &DFSchema,
) -> Result<()> {
    let ([array, value, ..], Some(verb)) = (arguments, name.strip_prefix("array_")) else {
        return Ok(());
    };
    let Ok(DataType::List(element)) = array.get_type(schema) else { return Ok(()) };
    match verb {
        _ if !element.data_type().is_floating() => {}
        "has_all" | "has_any" | "position" | "positions" => normalize_keys([array, value], schema)?,
        // Unless the zeros are all replaced, they keep their signs.
        "remove_all" | "replace_all" => {
            let mut normalized = array.clone();
            normalize_keys([&mut normalized, &mut *value], schema)?;
            *array = when(value.clone().eq(lit(0.0)), normalized).otherwise(array.clone())?;
        }
        _ => {}
    }
    Ok(())
}

/// DataFusion's array functions would also compare maps by the order of their entries.
fn refuse_searched_type(data_type: &DataType) -> Result<()> {
    if nested::contains_map(data_type) {
        let message = "searching or sorting an array that holds maps is not supported";
        return Err(wrap_error(ErrorKind::Unsupported, message));
    }
    refuse_nested_keys(data_type)
}

/// Refuses to compare values that hold intervals, which Arrow would compare field by field.
pub(super) fn refuse_nested_keys(data_type: &DataType) -> Result<()> {
    let fields = match data_type {
        DataType::List(field) => std::slice::from_ref(field),
        DataType::Struct(fields) => fields,
        _ => &[],
    };
    fields.iter().try_for_each(|field| match field.data_type() {
        &INTERVAL | &JSONB => {
            let message = "comparing arrays or rows that hold intervals or jsonb is not supported";
            Err(wrap_error(ErrorKind::Unsupported, message))
        }
        other => refuse_nested_keys(other),
    })
}
