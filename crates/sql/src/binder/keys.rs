//! The keys of sorts, groups, windows and `JOIN … USING`, for which DataFusion's planner has no hook.
//!
//! Arrow compares intervals field by field, so an interval key is replaced by its length. A
//! `jsonb` key loses its text, in which `1` and `1.0` differ. Arrow sorts floats by their bits, so
//! a float key loses the sign of a zero or a NaN. Arrays, rows and maps compare by the keys of
//! [`nested`]. Every operator keeps its schema.

use std::mem;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder,
    RecursiveQuery, cast, ident,
};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::Binder;
use super::arrays::refuse_nested_keys;
use super::relations::list_columns;
use super::signed_zeros::restore_signed_zeros;
use super::types::{INTERVAL, create_decimal_type};
use crate::error::wrap_error;
use crate::kernels::json::binary::{self, JSONB};
use crate::kernels::{floats, interval, nested};
use crate::optimize::rewrite_large_counts;

impl Binder {
    /// Binds the keys of every operator in `plan` and in its subqueries.
    pub(crate) fn bind_keys(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let bind_operator = |mut plan: LogicalPlan| {
            match &mut plan {
                LogicalPlan::Join(join) => self.bind_join_keys(join)?,
                LogicalPlan::RecursiveQuery(query) => check_recursive_query(query)?,
                LogicalPlan::Sort(sort) => {
                    let keys = sort.expr.iter_mut().map(|key| &mut key.expr);
                    normalize_sort_keys(keys, sort.input.schema())?;
                }
                LogicalPlan::Limit(limit) => rewrite_large_counts(limit)?,
                LogicalPlan::Distinct(distinct) => bind_distinct_keys(distinct)?,
                LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => plan = bind_calls(plan)?,
                _ => return Ok(Transformed::no(plan)),
            }
            match plan {
                LogicalPlan::Aggregate(aggregate) => bind_group_keys(aggregate),
                _ => restore_signed_zeros(plan),
            }
            .map(Transformed::yes)
        };
        plan.transform_up_with_subqueries(bind_operator).data()
    }
}

fn check_recursive_query(query: &RecursiveQuery) -> Result<()> {
    // Such an aggregate has a row even for no input, so the recursion might never end.
    let is_total = |plan: &LogicalPlan| {
        Ok(matches!(plan, LogicalPlan::Aggregate(it)
            if matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)])
                && has_from_item(&it.input, &query.name)))
    };
    if query.recursive_term.exists(is_total)? {
        let message = "aggregate functions without GROUP BY are not allowed in a recursive term";
        return Err(wrap_error(ErrorKind::InvalidQuery, message));
    }
    if query.is_distinct {
        let row_type = DataType::Struct(query.static_term.schema().fields().clone());
        refuse_nested_keys(&row_type)?;
        if nested::contains_map(&row_type) {
            let message = "a map in the UNION of a recursive query is not supported";
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
    }
    Ok(())
}

/// Returns whether `plan` scans the table `name` outside of any derived table.
fn has_from_item(plan: &LogicalPlan, name: &str) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => scan.table_name.table() == name,
        LogicalPlan::Projection(_) => false,
        _ => plan.inputs().into_iter().any(|input| has_from_item(input, name)),
    }
}

/// Returns the length by which an interval compares.
pub(super) fn measure_interval(value: Expr) -> Result<Expr> {
    interval::TO_MICROS.call([value], &create_decimal_type(0))
}

/// Applies `select`, which returns one of its arguments, to `values` in the order of their lengths.
pub(super) fn select_interval(
    values: impl IntoIterator<Item = Expr>,
    select: impl FnOnce(Vec<Expr>) -> Expr,
) -> Result<Expr> {
    interval::DECODE
        .call([select(values.into_iter().map(encode_interval).try_collect()?)], &INTERVAL)
}

pub(super) fn encode_interval(value: Expr) -> Result<Expr> {
    interval::ENCODE.call([value], &interval::ENCODED_TYPE)
}

/// Applies `select`, which returns its argument for one of several rows, in the order of the arrays
/// or rows that `value` has.
pub(super) fn select_nested(
    value: Expr,
    data_type: &DataType,
    select: impl FnOnce(Expr) -> Expr,
) -> Result<Expr> {
    nested::DECODE.call([select(nested::ENCODE.call([value], &DataType::Binary)?)], data_type)
}

/// Returns whether DataFusion's equality or order of `data_type` differs from PostgreSQL's.
pub(super) fn has_comparison_key(data_type: &DataType) -> bool {
    matches!(*data_type, INTERVAL | JSONB) || data_type.is_floating() || data_type.is_nested()
}

/// Returns the key by which an interval, `jsonb` or a map compares, and any other `value` itself.
pub(crate) fn extract_key(value: Expr, data_type: &DataType) -> Result<Expr> {
    match *data_type {
        INTERVAL => measure_interval(value),
        JSONB => binary::GET_KEY.call([value], &DataType::Binary),
        _ if nested::contains_map(data_type) => {
            nested::CANONICALIZE.call([cast(value, data_type.clone())], data_type)
        }
        _ => Ok(value),
    }
}

/// Returns whether [`extract_key`] changes a value of `data_type`.
pub(super) fn has_equality_key(data_type: &DataType) -> bool {
    matches!(*data_type, INTERVAL | JSONB) || nested::contains_map(data_type)
}

fn needs_key(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|data_type| has_equality_key(&data_type))
}

pub(super) fn normalize_keys<'a>(
    keys: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for key in keys {
        match key.get_type(schema) {
            Ok(data_type) if has_equality_key(&data_type) => {
                refuse_nested_keys(&data_type)?;
                *key = extract_key(mem::take(key), &data_type)?;
            }
            Ok(data_type) if floats::contains_floats(&data_type) => {
                refuse_nested_keys(&data_type)?;
                *key = floats::NORMALIZE.call([mem::take(key)], &data_type)?;
            }
            Ok(data_type) => refuse_nested_keys(&data_type)?,
            Err(_) => {}
        }
    }
    Ok(())
}

/// As [`normalize_keys`], for keys whose order matters too.
pub(super) fn normalize_sort_keys<'a>(
    keys: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for key in keys {
        match key.get_type(schema) {
            Ok(data_type) if data_type.is_nested() => {
                refuse_nested_keys(&data_type)?;
                *key = nested::SORT_KEY.call([mem::take(key)], &DataType::Binary)?;
            }
            _ => normalize_keys([key], schema)?,
        }
    }
    Ok(())
}

fn bind_distinct_keys(distinct: &mut Distinct) -> Result<()> {
    if let Distinct::All(input) = distinct {
        let mut fields = input.schema().fields().iter();
        fields.try_for_each(|field| refuse_nested_keys(field.data_type()))?;
    }
    if let Distinct::All(input) = distinct
        && input.schema().fields().iter().any(|field| has_equality_key(field.data_type()))
    {
        let columns = list_columns(input);
        *distinct =
            Distinct::On(DistinctOn::try_new(columns.clone(), columns, None, Arc::clone(input))?);
    }
    let Distinct::On(DistinctOn { on_expr, sort_expr, input, .. }) = distinct else {
        return Ok(());
    };
    let sort_keys = sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
    normalize_sort_keys(on_expr.iter_mut().chain(sort_keys), input.schema())?;
    // DataFusion groups by the distinct keys, but skips one column of the result for each key.
    *on_expr = on_expr.drain(..).unique().collect();
    if let Some(keys) = sort_expr {
        *keys = keys.drain(..).unique_by(|key| key.expr.clone()).collect();
    }
    Ok(())
}

/// Binds the `ORDER BY`, `PARTITION BY` and `DISTINCT` of each aggregate or window function.
fn bind_calls(plan: LogicalPlan) -> Result<LogicalPlan> {
    let (names, schema) = (NamePreserver::new(&plan), Arc::clone(plan.inputs()[0].schema()));
    let bind_call = |mut call: Expr| {
        let is_aggregate = matches!(call, Expr::AggregateFunction(_));
        let (name, is_distinct, arguments, partition_keys, sort_keys) = match &mut call {
            Expr::AggregateFunction(aggregate) => {
                let params = &mut aggregate.params;
                (
                    aggregate.func.name(),
                    params.distinct,
                    &mut params.args,
                    &mut [][..],
                    &mut params.order_by,
                )
            }
            Expr::WindowFunction(window) => {
                let params = &mut window.params;
                (
                    window.fun.name(),
                    params.distinct,
                    &mut params.args,
                    &mut params.partition_by[..],
                    &mut params.order_by,
                )
            }
            _ => return Ok(Transformed::no(call)),
        };
        if is_distinct && name == "array_agg" {
            // It must return the values themselves: see `bind_distinct_values`.
            refuse_nested_keys(&arguments[0].get_type(&schema)?)?;
            if is_aggregate {
                return Ok(Transformed::no(call));
            }
        } else if is_distinct && name == "count" {
            // DataFusion would charge each distinct array or row with the memory of its whole batch.
            normalize_sort_keys(arguments, &schema)?;
        } else if is_distinct && !matches!(name, "min" | "max") {
            if arguments.iter().any(|argument| needs_key(argument, &schema)) {
                let message =
                    format!("{name}(DISTINCT …) of intervals, jsonb or maps is not supported");
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
            normalize_keys(arguments, &schema)?;
        }
        let sort_keys = sort_keys.iter_mut().map(|key| &mut key.expr);
        normalize_sort_keys(partition_keys.iter_mut().chain(sort_keys), &schema)?;
        Ok(Transformed::yes(call))
    };
    let bind_expr = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(bind_call)?.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(bind_expr).data()
}

/// Groups intervals, `jsonb` and maps by their keys, and returns one of the group's values for each.
fn bind_group_keys(aggregate: Aggregate) -> Result<LogicalPlan> {
    let input_schema = aggregate.input.schema();
    if let [Expr::GroupingSet(sets)] = &aggregate.group_expr[..]
        && sets.distinct_expr().into_iter().any(|key| needs_key(key, input_schema))
    {
        let message =
            "an interval, jsonb or map key in ROLLUP, CUBE or GROUPING SETS is not supported";
        return Err(wrap_error(ErrorKind::Unsupported, message));
    }
    if matches!(&aggregate.group_expr[..], [Expr::GroupingSet(sets)] if sets.distinct_expr().is_empty())
    {
        return Err(wrap_error(
            ErrorKind::Unsupported,
            "GROUPING SETS without a key is not supported",
        ));
    }
    let mut key_types = aggregate.group_expr.iter().flat_map(|key| key.get_type(input_schema));
    key_types.try_for_each(|data_type| refuse_nested_keys(&data_type))?;
    // The schema has one column for each distinct key.
    let mut group_expr = aggregate.group_expr.iter().unique().cloned().collect_vec();
    let indices = group_expr.iter().positions(|key| needs_key(key, input_schema)).collect_vec();
    if indices.is_empty() {
        return restore_signed_zeros(LogicalPlan::Aggregate(aggregate));
    }
    let Aggregate { input, mut aggr_expr, schema, .. } = aggregate;
    let mut columns = schema.columns().into_iter().map(Expr::Column).collect_vec();
    for index in indices {
        let (key, name) = (mem::take(&mut group_expr[index]), format!("value#{index}"));
        let (qualifier, field) = schema.qualified_field(index);
        group_expr[index] =
            extract_key(key.clone(), field.data_type())?.alias(format!("key#{index}"));
        let (encoded, value) = match *field.data_type() {
            INTERVAL => (encode_interval(key)?, interval::DECODE.call([ident(&name)], &INTERVAL)?),
            JSONB => (key, ident(&name)),
            ref data_type => (
                nested::ENCODE.call([key], &DataType::Binary)?,
                nested::DECODE.call([ident(&name)], data_type)?,
            ),
        };
        aggr_expr.push(min(encoded).alias(name));
        columns[index] = value.alias_qualified(qualifier.cloned(), field.name());
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input, group_expr, aggr_expr)?);
    LogicalPlanBuilder::from(restore_signed_zeros(grouped)?).project(columns)?.build()
}
