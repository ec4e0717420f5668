//! The rules of aggregates.
//!
//! Each result is a scalar function of DataFusion's own aggregates, so it splits into partial and final
//! aggregation, and works as a window function, exactly as they do.

use std::mem;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::json::builders;
use shoal_functions::map_aggregates::{FIRST_BY_KEY, SUM_BY_KEY};
use shoal_functions::{
    collections, interval, interval_sums, lists, nested, nth_element, ordered_sets,
};

use super::arrays::map_elements;
use super::keys::{
    decode_ordered, encode_ordered, extract_sort_key, has_comparison_key, refuse_nested_keys,
};
use super::{
    AggregateCall, Bound, CharType, Definition, Function, INTERVAL, Kind, SortKey, SqlType, TEXT,
    Typer, call_builtin, call_function, call_kernel, create_list_type, create_signature_error,
    create_unsupported_error,
};

/// The standard error of DataFusion's HyperLogLog sketch: 1.04 divided by the root of 2^14 registers.
const SKETCH_STANDARD_ERROR: f64 = 0.008125;
/// The greatest bound on that error that Trino accepts, and the least.
const STANDARD_ERROR_RANGE: std::ops::RangeInclusive<f64> = 0.0040625..=0.26;

impl Typer {
    /// Applies `function`, which is an aggregate or a window function, to `call`.
    pub(crate) fn bind_aggregate(
        &self,
        function: &Function,
        mut call: AggregateCall,
    ) -> Result<Bound> {
        let rule = match function.definition {
            Definition::Aggregate(rule) => {
                call.order_by.clear();
                rule
            }
            Definition::OrderedAggregate(rule) | Definition::OrderedSet(rule) => rule,
            _ => return self.bind_window_function(call),
        };
        self.bind_numeric_aggregate(&call).unwrap_or_else(|| rule(self, call))
    }

    /// Calls the registered aggregate of the same name.
    pub(super) fn bind_plain_aggregate(&self, mut call: AggregateCall) -> Result<Bound> {
        call.arguments = mem::take(&mut call.arguments)
            .into_iter()
            .map(|it| self.resolve_unknown(it))
            .try_collect()?;
        // PostgreSQL removes duplicates by sorting, and queries rely on the order that results.
        if call.is_distinct
            && call.order_by.is_empty()
            && matches!(call.name, "array_agg" | "string_agg")
        {
            call.order_by.push(SortKey::from_value(call.arguments[0].clone(), true));
        }
        let result = call.apply_to_arguments(call.name)?;
        // DataFusion's result has the Arrow type of `json`.
        Ok(if call.name == "string_agg" { result.cast_to(&TEXT) } else { result })
    }

    pub(super) fn bind_count(&self, mut call: AggregateCall) -> Result<Bound> {
        let arguments = match &mem::take(&mut call.arguments)[..] {
            // DataFusion would charge each distinct array or row with the memory of its whole batch.
            values if call.is_distinct => {
                values.iter().cloned().map(extract_sort_key).try_collect()?
            }
            // A whole row is not NULL, so its columns need not be read.
            [Bound { expr: Expr::Cast(row), .. }] if matches!(&*row.expr, Expr::ScalarFunction(it) if it.name() == "named_struct") =>
            {
                vec![Bound::from_value(1_i64.into())]
            }
            [] => vec![Bound::from_value(1_i64.into())],
            values => values.to_vec(),
        };
        call.apply("count", arguments)
    }

    pub(super) fn bind_count_if(&self, call: AggregateCall) -> Result<Bound> {
        let value =
            call.arguments[0].clone().map_expr(|it| call_builtin("nullif", vec![it, lit(false)]));
        call.apply("count", vec![value])
    }

    /// Binds `sum` or `avg` of floats or intervals.
    pub(super) fn bind_sum(&self, call: AggregateCall) -> Result<Bound> {
        let value = self.convert_like(call.arguments[0].clone(), &SqlType::DOUBLE)?;
        match value.get_kind() {
            Kind::Interval | Kind::Time => self.bind_interval_sum(&call, value),
            Kind::Float if call.name == "sum" => self
                .convert_operand(call.apply("sum", vec![value.clone()])?, value.sql_type.data_type),
            Kind::Float => call.apply("avg", vec![value]),
            _ => Err(create_signature_error(&format!("function {}", call.name), [&value])),
        }
    }

    fn bind_interval_sum(&self, call: &AggregateCall, value: Bound) -> Result<Bound> {
        if call.is_distinct {
            return Err(create_unsupported_error(format!(
                "{}(DISTINCT …) of intervals",
                call.name
            )));
        }
        let packed = call_kernel(
            interval_sums::PACK,
            [self.convert(value, &INTERVAL)?],
            &interval::ENCODED_TYPE,
        )?;
        let sum = call.apply("sum", vec![packed])?.expr;
        if call.name == "sum" {
            return call_kernel(interval_sums::UNPACK, [sum], &INTERVAL);
        }
        call_kernel(
            interval_sums::AVERAGE,
            [sum, call.apply_to_arguments("count")?.expr],
            &INTERVAL,
        )
    }

    /// Binds `min` or `max`.
    pub(super) fn bind_extreme_value(&self, call: AggregateCall) -> Result<Bound> {
        let value = self.resolve_unknown(call.arguments[0].clone())?;
        if nested::contains_map(value.get_type()) {
            return Err(create_signature_error(call.name, [&value]));
        }
        let sql_type = value.sql_type.clone();
        decode_ordered(call.apply(call.name, vec![encode_ordered(value)?])?, &sql_type.data_type)
    }

    /// DataFusion's `bool_and` and `bool_or` can't remove a row from a moving frame.
    pub(super) fn bind_boolean_aggregate(&self, call: AggregateCall) -> Result<Bound> {
        call.apply_to_arguments(match call.name {
            name if call.window.is_none() => name,
            "bool_and" => "min",
            _ => "max",
        })
    }

    /// DataFusion's `any_value` ignores its `ORDER BY`.
    pub(super) fn bind_any_value(&self, call: AggregateCall) -> Result<Bound> {
        self.bind_plain_aggregate(match call.order_by.is_empty() {
            true => call,
            false => AggregateCall {
                name: "first_value",
                null_treatment: Some(NullTreatment::IgnoreNulls),
                ..call
            },
        })
    }

    /// DataFusion's `DISTINCT` removes only identical values, so those that compare as equal are removed
    /// from its result.
    pub(super) fn bind_array_agg(&self, mut call: AggregateCall) -> Result<Bound> {
        call.name = "array_agg";
        let value = call.arguments[0].clone();
        if !call.is_distinct || !has_comparison_key(value.get_type()) {
            return self.bind_plain_aggregate(call);
        }
        refuse_nested_keys(value.get_type())?;
        let options = match (call.order_by.first(), &call.window) {
            (Some(key), _) => SortOptions::new(!key.is_ascending, key.nulls_first),
            (None, window) => SortOptions::new(false, window.is_some()),
        };
        // DataFusion cannot sort every array or row.
        call.order_by.retain(|key| key.value.expr != value.expr);
        let values = call.apply_to_arguments("array_agg")?;
        let keys = values.has_char_field().then(|| values.clone().trim_all_chars()).transpose()?;
        call_kernel(
            collections::DISTINCT,
            [values.expr, lit(options.to_string())].into_iter().chain(keys.map(|it| it.expr)),
            &values.sql_type.data_type,
        )
    }

    /// Binds `array_agg(…)[position]`. For a small `position`, it does not keep the whole group in memory.
    pub(crate) fn bind_aggregated_element(
        &self,
        call: AggregateCall,
        position: i64,
    ) -> Result<Bound> {
        let (value, index) =
            (self.resolve_unknown(call.arguments[0].clone())?, Bound::from_value(position.into()));
        let is_plain = !call.is_distinct && call.window.is_none();
        match position {
            1 if is_plain => call.apply("first_value", vec![value]),
            2..=nth_element::MAX_POSITION if is_plain && call.null_treatment.is_none() => {
                call.apply(nth_element::create_function().name(), vec![value, index])
            }
            _ => self.bind_subscript(self.bind_array_agg(call)?, index),
        }
    }

    /// Binds an aggregate that builds JSON or a map from the array of a group's values, or of their pairs.
    pub(super) fn bind_collection(&self, mut call: AggregateCall) -> Result<Bound> {
        if !matches!(call.name, "histogram" | "map_agg") {
            return self.aggregate_collection(call);
        }
        let parts = [0, 1].map(|index| call.arguments.get(index));
        let modifier = CharType::describe_entries(parts);
        call.arguments = call.arguments.into_iter().map(Bound::trim_char).try_collect()?;
        Ok(self.aggregate_collection(call)?.with_modifier(modifier))
    }

    fn aggregate_collection(&self, mut call: AggregateCall) -> Result<Bound> {
        let types = call
            .arguments
            .iter()
            .map(|it| self.resolve_unknown(it.clone()).map(|it| it.sql_type.data_type));
        let (name, types): (_, Vec<_>) = (call.name, types.try_collect()?);
        if matches!(name, "histogram" | "map_agg")
            && call.window.is_none()
            && call.order_by.is_empty()
            && !call.is_distinct
        {
            refuse_nested_keys(&types[0])?;
            let arguments =
                call.arguments.iter().cloned().pad_using(2, |_| Bound::from_value(1_i64.into()));
            let function = if name == "histogram" { SUM_BY_KEY } else { FIRST_BY_KEY };
            return call
                .apply(function, arguments.map(|it| self.resolve_unknown(it)).try_collect()?);
        }
        if let [key, value] = &call.arguments[..] {
            let convert = |it: &Bound| self.resolve_unknown(self.pad_char(it.clone())?);
            call.arguments = vec![self.bind_row(vec![convert(key)?, convert(value)?])?];
        }
        let (call, modifier) =
            self.prepare_char_selection(AggregateCall { name: "array_agg", ..call })?;
        let values = self.pad_char(self.bind_array_agg(call)?.with_text_modifier(modifier))?;
        let kernel =
            if types.len() == 1 { builders::AGGREGATE } else { builders::AGGREGATE_OBJECT };
        let (kernel, value_type) = match name {
            "histogram" => (collections::HISTOGRAM, &DataType::Int64),
            "map_agg" => (collections::BUILD_MAP, &types[1]),
            _ if name.starts_with("jsonb") => return self.build_jsonb(kernel, vec![values]),
            _ => return self.build_json(kernel, vec![values]),
        };
        refuse_nested_keys(&types[0])?;
        call_kernel(kernel, [values.expr], &collections::create_map_type(&types[0], value_type))
    }

    /// DataFusion's `string_agg` takes only text, so it gets the hexadecimal digits of `bytea`.
    pub(super) fn bind_bytes_aggregate(&self, mut call: AggregateCall) -> Result<Bound> {
        let transcode =
            |name, value| call_function(name, vec![value, Bound::from_value("hex".into())]);
        let keys = call
            .order_by
            .iter_mut()
            .map(|key| &mut key.value)
            .filter(|it| it.get_kind() == Kind::Bytea);
        for value in call.arguments.iter_mut().chain(keys) {
            *value = transcode("encode", value.clone().cast_to(&DataType::Binary))?;
        }
        transcode("decode", self.bind_plain_aggregate(call)?.cast_to(&DataType::Utf8))
    }

    /// Trino's `max_by(x, key)` is the first `x` by descending `key`, among the rows that have a `key`.
    /// With a count, it is an array of that many.
    pub(super) fn bind_extreme_row(&self, mut call: AggregateCall) -> Result<Bound> {
        if call.window.is_some() || call.is_distinct {
            return Err(create_unsupported_error(format!("{} with OVER or DISTINCT", call.name)));
        }
        let (value, key) =
            (self.resolve_unknown(call.arguments[0].clone())?, call.arguments[1].clone());
        call.filter = call
            .filter
            .take()
            .into_iter()
            .chain([key.expr.clone().is_not_null()])
            .reduce(Expr::and);
        call.order_by = vec![SortKey::from_value(key, call.name == "min_by")];
        let Some(count) = call.arguments.get(2) else {
            return call.apply("first_value", vec![value]);
        };
        if !matches!(count.expr, Expr::Literal(ScalarValue::Int64(Some(1..)), _)) {
            return Err(create_unsupported_error(format!(
                "{} with a count other than a positive literal",
                call.name
            )));
        }
        call_function(
            "array_slice",
            vec![call.apply("array_agg", vec![value])?, Bound::from_value(1.into()), count.clone()],
        )
    }

    /// A bound on the standard error that the sketch cannot meet gets the exact count.
    pub(super) fn bind_approximate_distinct(&self, mut call: AggregateCall) -> Result<Bound> {
        if let Some(bound) = call.arguments.split_off(1).first() {
            match self.evaluate_constant(&bound.expr)? {
                Some(ScalarValue::Float64(Some(error)))
                    if STANDARD_ERROR_RANGE.contains(&error) =>
                {
                    if error < SKETCH_STANDARD_ERROR {
                        return self.bind_count(AggregateCall { is_distinct: true, ..call });
                    }
                }
                Some(_)
                    if self.is_describing()
                        && bound.expr.as_literal().is_some_and(ScalarValue::is_null) => {}
                _ => {
                    let message = format!(
                        "the standard error of approx_distinct must be a constant in {STANDARD_ERROR_RANGE:?}"
                    );
                    return Err(wrap_error(ErrorKind::InvalidParameter, message));
                }
            }
        }
        // A row cannot leave a sketch.
        if call.has_moving_frame() {
            return self.bind_count(AggregateCall { is_distinct: true, ..call });
        }
        let key = extract_sort_key(self.resolve_unknown(call.arguments[0].clone())?)?;
        // DataFusion has no sketch of floats.
        let key = if key.get_kind() == Kind::Float { key.cast_to(&TEXT) } else { key };
        Ok(call.apply(call.name, vec![key])?.normalize())
    }

    /// Binds a variance, a standard deviation or a median of floats.
    pub(super) fn bind_variance(&self, mut call: AggregateCall) -> Result<Bound> {
        call.arguments[0] = self.convert_like(call.arguments[0].clone(), &SqlType::DOUBLE)?;
        let result = call.apply_to_arguments(call.name)?;
        if call.name != "median" || call.is_distinct || call.window.is_some() {
            return Ok(result);
        }
        // DataFusion's median cannot spill.
        let order_by = vec![SortKey::from_value(call.arguments.remove(0), true)];
        let call = AggregateCall {
            name: "percentile_cont",
            arguments: vec![Bound::from_value(0.5.into())],
            order_by,
            ..call
        };
        Ok(self.bind_percentile(call)?.cast_to(result.get_type()))
    }

    /// Binds a statistic of two floats.
    pub(super) fn bind_regression(&self, call: AggregateCall) -> Result<Bound> {
        let result = call.apply_to_arguments(call.name)?;
        // DataFusion's count for an empty frame is NULL.
        Ok(match call.name == "regr_count" && call.window.is_some() {
            true => result.map_expr(|it| call_builtin("coalesce", vec![it, lit(0_u64)])),
            false => result,
        })
    }

    /// Binds one of DataFusion's interpolating aggregates, whose value may be the key of `WITHIN GROUP`.
    pub(super) fn bind_quantile(&self, mut call: AggregateCall) -> Result<Bound> {
        // DataFusion's function has windows and `DISTINCT`, but cannot spill.
        let value = call.order_by.first().map_or(&call.arguments[0], |key| &key.value);
        if call.window.is_none()
            && !call.is_distinct
            && call.arguments.len() + call.order_by.len() == 2
            && value.get_kind().is_number()
            && *value.get_type() != DataType::Float32
        {
            if call.order_by.is_empty() {
                call.order_by = vec![SortKey::from_value(call.arguments.remove(0), true)];
            }
            return self.bind_percentile(AggregateCall { name: "percentile_cont", ..call });
        }
        if !call.order_by.is_empty() {
            call.arguments.insert(0, get_single_key(&call)?.value);
        }
        // DataFusion would interpolate between decimals at their own scale.
        if call.arguments[0].get_kind().is_numeric() {
            call.arguments[0] = self.coerce(call.arguments[0].clone(), &SqlType::DOUBLE)?;
        }
        call.apply_to_arguments(call.name)
    }

    /// Trino's `approx_percentile(x, fraction)` is exact here, so it doesn't depend on the split into tasks.
    pub(super) fn bind_approximate_percentile(&self, mut call: AggregateCall) -> Result<Bound> {
        call.order_by = vec![SortKey::from_value(call.arguments.remove(0), true)];
        self.bind_percentile(call)
    }

    /// The fraction may be a constant array.
    pub(super) fn bind_percentile(&self, call: AggregateCall) -> Result<Bound> {
        let (key, fraction) = (get_single_key(&call)?, call.arguments[0].clone());
        let (call, value) = (
            AggregateCall { order_by: Vec::new(), ..call },
            self.resolve_unknown(key.value.clone())?,
        );
        // The kernels ignore NULL, and a list without it is copied faster.
        let is_known = value.expr.try_as_col().map(|_| value.expr.clone().is_not_null());
        let filter = call.filter.clone().into_iter().chain(is_known).reduce(Expr::and);
        let call = AggregateCall { filter, ..call };
        let (kernel, element_type) = match value.get_kind() {
            _ if call.name != "percentile_cont" => {
                (lists::PERCENTILE_DISCRETE, value.sql_type.normalize())
            }
            Kind::Interval => (lists::PERCENTILE_OF_INTERVALS, SqlType::INTERVAL),
            kind if kind.is_number() => (lists::PERCENTILE_CONTINUOUS, SqlType::DOUBLE),
            _ => return Err(create_signature_error("a percentile", [&value])),
        };
        let values = self.coerce(
            call.apply("array_agg", vec![value.clone()])?,
            &element_type.create_array_type(),
        )?;
        let bind_fraction = |fraction: Bound| {
            let fraction = self.convert_implicitly("a percentile", fraction, &DataType::Float64)?;
            if element_type.kind != Kind::Interval {
                return call_kernel(
                    kernel,
                    [values.expr.clone(), fraction, lit(get_direction(&key))],
                    &element_type.data_type,
                );
            }
            let arguments = [
                map_elements(values.clone(), encode_ordered)?.expr,
                fraction,
                lit(get_direction(&key)),
            ];
            decode_ordered(call_kernel(kernel, arguments, &interval::ENCODED_TYPE)?, &INTERVAL)
        };
        if fraction.get_kind() != Kind::Array {
            return bind_fraction(fraction);
        }
        let fractions = self.convert_operand(fraction, create_list_type(DataType::Float64))?;
        let results = match self.list_constant_elements(&fractions)? {
            Some(fractions) if fractions.is_empty() => self.create_empty_array(&element_type),
            Some(fractions) => call_function(
                "make_array",
                fractions.into_iter().map(bind_fraction).try_collect()?,
            )?,
            // A parameter is also NULL while its statement is described.
            None if self.evaluate_constant(&fractions.expr)?.is_some_and(|it| it.is_null()) => {
                Bound::create_null(&element_type.create_array_type().data_type)?
            }
            None => {
                let message =
                    "a percentile's array of fractions must be a one-dimensional constant";
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
        };
        Ok(results.guard_with(call.apply("count", vec![value])?.expr.gt(lit(0_i64))))
    }

    pub(super) fn bind_mode(&self, call: AggregateCall) -> Result<Bound> {
        let key = get_single_key(&call)?;
        let value = self.resolve_unknown(key.value.clone())?;
        refuse_nested_keys(value.get_type())?;
        let values = AggregateCall { order_by: Vec::new(), ..call }
            .apply("array_agg", vec![value.clone()])?;
        call_kernel(ordered_sets::MODE, [values.expr, lit(get_direction(&key))], value.get_type())
    }

    /// Binds `rank(values…) WITHIN GROUP (ORDER BY keys…)`, or another ranking function.
    pub(super) fn bind_hypothetical_rank(&self, mut call: AggregateCall) -> Result<Bound> {
        let keys = mem::take(&mut call.order_by);
        if keys.len() != call.arguments.len() || call.is_distinct {
            let feature = format!(
                "{} WITHIN GROUP with DISTINCT, or without one argument for each key,",
                call.name
            );
            return Err(create_unsupported_error(feature));
        }
        let mut rows = [Vec::new(), Vec::new()];
        for (value, key) in call.arguments.iter().zip(&keys) {
            let (pair, sql_type) = self.unify(vec![key.value.clone(), value.clone()], call.name)?;
            for (row, expr) in rows.iter_mut().zip(pair) {
                row.push(extract_sort_key(Bound { expr, sql_type: sql_type.clone() })?);
            }
        }
        let [row, added_row] = rows.map(|fields| call_function("struct", fields));
        let format_options = |key: &SortKey| {
            format!(
                "{} NULLS {}",
                get_direction(key),
                if key.nulls_first { "FIRST" } else { "LAST" }
            )
        };
        let options = lit(keys.iter().map(format_options).join(","));
        let data_type = if matches!(call.name, "rank" | "dense_rank") {
            DataType::Int64
        } else {
            DataType::Float64
        };
        let arguments =
            [call.apply("array_agg", vec![row?])?.expr, added_row?.expr, lit(call.name), options];
        call_kernel(ordered_sets::HYPOTHETICAL_RANK, arguments, &data_type)
    }
}

fn get_single_key(call: &AggregateCall) -> Result<SortKey> {
    match &call.order_by[..] {
        [key] if !call.is_distinct && call.window.is_none() => Ok(key.clone()),
        _ => Err(create_unsupported_error(format!(
            "{} with OVER, DISTINCT or several sort keys",
            call.name
        ))),
    }
}

fn get_direction(key: &SortKey) -> &'static str {
    if key.is_ascending { "ASC" } else { "DESC" }
}
