//! The rules of aggregates and window functions. Each applies PostgreSQL's, and so is fused as that is.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::lit;
use itertools::Itertools;
use shoal_functions::trino::types::MAX_DECIMAL_PRECISION;

use super::TrinoType::*;
use super::call_trino_kernel;
use super::coercion::get_digits;
use super::comparisons::refuse_nan;
use crate::types::{
    AggregateCall, Bound, Definition, Kind, SortKey, Typer, call_builtin, create_unsupported_error,
    list_overloads,
};

/// Keeps `1 - fraction` of a row count from being rounded up to the next row.
const FRACTION_TOLERANCE: f64 = 1e-13;

impl Typer {
    /// Applies PostgreSQL's aggregate or window function `name` to `call`.
    pub(crate) fn call_postgres_aggregate(&self, name: &str, call: AggregateCall) -> Result<Bound> {
        let overloads = list_overloads(name);
        let function = overloads
            .iter()
            .find(|it| call.window.is_some() && matches!(it.definition, Definition::Window))
            .or(overloads.first());
        let function =
            function.ok_or_else(|| internal_datafusion_err!("there is no aggregate {name}"))?;
        self.bind_aggregate(function, AggregateCall { name: function.get_name(), ..call })
    }

    pub(super) fn bind_decimal_sum(&self, call: AggregateCall) -> Result<Bound> {
        let (_, scale) = get_digits(&call.arguments[0].get_trino_type()).unwrap_or_default();
        self.convert_numeric_result(
            self.call_postgres_aggregate("sum", call)?,
            Decimal(MAX_DECIMAL_PRECISION, scale),
        )
    }

    /// The mean has the type of the values.
    pub(super) fn bind_decimal_average(&self, call: AggregateCall) -> Result<Bound> {
        let result_type = call.arguments[0].get_trino_type();
        let count =
            self.convert_to_decimal(self.call_postgres_aggregate("count", call.clone())?)?;
        call_trino_kernel("divide", [self.bind_decimal_sum(call)?.expr, count.expr], result_type)
    }

    /// Trino's maximum ignores NaN, which is Shoal's greatest number.
    pub(super) fn bind_trino_maximum(&self, call: AggregateCall) -> Result<Bound> {
        let result_type = call.arguments[0].get_trino_type();
        refuse_nan(self.call_postgres_aggregate("max", call)?.conform_to(result_type), "max")
    }

    /// Binds `corr`, `regr_slope` or `regr_intercept`, which are NULL unless they are finite.
    pub(super) fn bind_finite_statistic(&self, call: AggregateCall) -> Result<Bound> {
        let result = self.call_postgres_aggregate(call.name, call)?.cast_to(&DataType::Float64);
        let is_finite = call_builtin("abs", vec![result.expr.clone()]).lt(lit(f64::INFINITY));
        Ok(result.guard_with(is_finite))
    }

    pub(super) fn bind_trino_array_agg(&self, call: AggregateCall) -> Result<Bound> {
        let result_type = call.arguments[0].get_trino_type().create_array_type();
        let has_equal_values = call.is_distinct && has_varying_zones(&call);
        let values = self.call_postgres_aggregate("array_agg", call)?;
        match has_equal_values {
            true => call_trino_kernel("array_distinct", [values.expr], result_type),
            false => Ok(values),
        }
    }

    pub(super) fn bind_trino_histogram(&self, call: AggregateCall) -> Result<Bound> {
        if !has_varying_zones(&call) {
            return self.call_postgres_aggregate("histogram", call);
        }
        let result_type = Map(call.arguments[0].get_trino_type().into(), BigInt.into());
        let count = self.call_postgres_aggregate("count", call.clone())?.expr;
        let values = self.bind_trino_array_agg(call)?.guard_with(count.gt(lit(0_i64)));
        call_trino_kernel("array_histogram", [values.expr], result_type)
    }

    /// With `ORDER BY`, the entries have that order.
    pub(super) fn bind_trino_map_agg(&self, mut call: AggregateCall) -> Result<Bound> {
        let result_type = Map(
            call.arguments[0].get_trino_type().into(),
            call.arguments[1].get_trino_type().into(),
        );
        if call.order_by.is_empty() && !has_varying_zones(&call) {
            return Ok(self.call_postgres_aggregate("map_agg", call)?.conform_to(result_type));
        }
        call.arguments = vec![self.bind_trino_row(call.arguments)?];
        call_trino_kernel(
            "map_agg",
            [self.call_postgres_aggregate("array_agg", call)?.expr],
            result_type,
        )
    }

    /// Binds `min_by` or `max_by`, with or without a count.
    pub(super) fn bind_trino_extreme_row(&self, mut call: AggregateCall) -> Result<Bound> {
        let value_type = call.arguments[0].get_trino_type();
        let result_type =
            if call.arguments.len() > 2 { value_type.create_array_type() } else { value_type };
        if call.name == "max_by" {
            call.arguments[1] = refuse_nan(call.arguments[1].clone(), "max_by")?;
        }
        if call.window.is_none() {
            return Ok(self.bind_extreme_row(call)?.conform_to(result_type));
        } else if call.arguments.len() > 2 {
            return Err(create_unsupported_error(format!("{} with a count and OVER", call.name)));
        }
        // A window has the extreme of the pairs of a key and its value.
        let (key, value) = (call.arguments.remove(1), call.arguments.remove(0));
        let pair =
            self.bind_trino_row(vec![key.clone(), value])?.guard_with(key.expr.is_not_null());
        let extreme = self.call_postgres_aggregate(
            &call.name[..3],
            AggregateCall { arguments: vec![pair], ..call },
        )?;
        Ok(self
            .bind_row_subscript("", [extreme, Bound::from_value(2_i64.into())])?
            .conform_to(result_type))
    }

    /// The result is exact: the value at the index `fraction * count`, as in Trino's digest of few values.
    pub(super) fn bind_trino_percentile(&self, mut call: AggregateCall) -> Result<Bound> {
        let (fractions, value) = (call.arguments.remove(1), call.arguments.remove(0));
        let invert = |fraction: &Bound| match self.evaluate_constant(&fraction.expr)? {
            Some(ScalarValue::Float64(Some(fraction @ 0.0..=1.0))) => {
                Ok(Bound::from_value((1.0 - fraction - FRACTION_TOLERANCE).max(0.0).into()))
            }
            _ => Err(create_unsupported_error(
                "approx_percentile with a fraction other than a constant from 0 to 1",
            )),
        };
        let (inverse, result_type) = match self
            .list_constant_elements(&fractions)?
            .filter(|_| fractions.get_kind() == Kind::Array)
        {
            Some(elements) => (
                self.bind_trino_array(elements.iter().map(invert).try_collect()?)?,
                value.get_trino_type().create_array_type(),
            ),
            None => (invert(&fractions)?, value.get_trino_type()),
        };
        if call.window.is_some() || call.is_distinct {
            let values = self.call_postgres_aggregate(
                "array_agg",
                AggregateCall { arguments: vec![value], ..call },
            )?;
            return call_trino_kernel("percentile", [values.expr, fractions.expr], result_type);
        }
        let order_by = vec![SortKey::from_value(refuse_nan(value, "approx_percentile")?, false)];
        Ok(self
            .bind_percentile(AggregateCall {
                name: "percentile_disc",
                arguments: vec![inverse],
                order_by,
                ..call
            })?
            .conform_to(result_type))
    }
}

/// Returns whether the first argument is an instant with a zone, which Trino's equality ignores.
fn has_varying_zones(call: &AggregateCall) -> bool {
    matches!(call.arguments[0].get_trino_type(), TimestampTz(_, None))
}
