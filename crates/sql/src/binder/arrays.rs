//! Arrays that are made from a subquery or a series, and the order of arrays and rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlanBuilder, Operator, Subquery, lit, when,
};
use shoal_core::ErrorKind;

use super::keys::normalize_keys;
use super::relations::list_columns;
use super::types::{Category, INTERVAL, Operand, create_timestamptz_type, find_common_type};
use super::{Binder, call_builtin, create_signature_error};
use crate::error::wrap_error;
use crate::kernels::{floats, lists, series};

impl Binder {
    /// Binds `generate_series` as an array.
    pub(super) fn bind_series_array(
        &self,
        start: Operand,
        stop: Operand,
        step: Option<Operand>,
    ) -> Result<Expr> {
        let integer_step = step.iter().filter(|step| step.get_category().is_number());
        let common = find_common_type([&start, &stop].into_iter().chain(integer_step));
        let common = common.unwrap_or(DataType::Int32);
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
    pub(super) fn convert_like(&self, value: Operand, other: &Operand) -> Result<Operand> {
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

/// Refuses to compare values that hold intervals, which Arrow would compare field by field.
pub(super) fn refuse_nested_intervals(data_type: &DataType) -> Result<()> {
    let fields = match data_type {
        DataType::List(field) => std::slice::from_ref(field),
        DataType::Struct(fields) => fields,
        _ => &[],
    };
    fields.iter().try_for_each(|field| match field.data_type() {
        &INTERVAL => {
            let message = "comparing arrays or rows that hold intervals is not supported";
            Err(wrap_error(ErrorKind::Unsupported, message))
        }
        other => refuse_nested_intervals(other),
    })
}
