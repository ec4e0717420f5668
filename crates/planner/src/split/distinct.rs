//! Rewrites `count(DISTINCT x)` as an aggregate of an aggregate that has `x` among its keys.
//!
//! Otherwise its state is a set of values, and one task would merge all sets of a hot group.
//! `distinct_lists` is the cheaper remedy for arguments with many values.

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality, Result, ScalarValue};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{case, is_not_null, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, HashJoinExecBuilder, PartitionMode,
};
use itertools::{AllEqualValueError, Itertools};

use super::columns::{
    apply_filter, create_aggregate, create_column, list_columns, list_read_columns,
    name_expressions, project_expressions, reindex_columns,
};
use super::filtered_scan::{RowOperators, has_exact_order, project_to_schema};
use super::percentile_readers::PercentileReaders;
use crate::PlanRef;
use crate::analysis::{has_volatile_expression, is_deterministic};
use crate::operators::{Concat, OperatorExec};
use crate::ordering::rebuild_plan;

/// Each distinct argument costs another pass over the rows.
const MAX_ARGUMENT_COUNT: usize = 32;
/// DataFusion identifies a grouping set by one bit for each column.
const MAX_GROUPING_COLUMN_COUNT: usize = 64;

/// Returns whether [`expand_distinct`] supports the functions of `aggregate` with one pass over its input.
pub(super) fn can_expand_distinct(plan: &PlanRef, aggregate: &AggregateExec) -> bool {
    !aggregate.group_expr().has_grouping_set()
        && !has_volatile_expression(plan)
        && aggregate.aggr_expr().iter().all(|function| is_supported(function))
}

/// Returns two aggregates that equal `plan`: one by keys and value, and one of its results by keys.
pub(super) fn expand_distinct(
    plan: &PlanRef,
    aggregate: &AggregateExec,
) -> Result<Option<PlanRef>> {
    let calls = std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr());
    if !can_expand_distinct(plan, aggregate) {
        return separate_unsupported(plan, aggregate);
    }
    let mut values = Vec::new();
    let (mut plain_functions, mut plain_filters) = (Vec::new(), Vec::new());
    // For each function, the index of its argument in `values`, or its own in `plain_functions`.
    let mut indexes = Vec::new();
    for (function, filter) in calls {
        if function.is_distinct() {
            let value = apply_filter(function.expressions().remove(0), filter.as_ref())?;
            indexes.push(values.iter().position(|other| *other == value).unwrap_or(values.len()));
            if indexes[indexes.len() - 1] == values.len() {
                values.push(value);
            }
        } else {
            indexes.push(plain_functions.len());
            plain_functions.push(Arc::clone(function));
            plain_filters.push(filter.clone());
        }
    }
    if !(1..=MAX_ARGUMENT_COUNT).contains(&values.len())
        || aggregate.group_expr().expr().len() + values.len() >= MAX_GROUPING_COLUMN_COUNT
    {
        return Ok(None);
    }

    let (key_count, value_count) = (aggregate.group_expr().expr().len(), values.len());
    let plain_count = plain_functions.len();
    // Plain functions must count each row in only one of the grouping sets.
    let marks_first_set = value_count > 1 && plain_count > 0;
    let group_by = group_by_each_value(aggregate, values, marks_first_set)?;
    let inner = create_single_phase(
        group_by,
        plain_functions,
        plain_filters,
        Arc::clone(aggregate.input()),
    )?;
    let schema = inner.schema();
    let first_plain = schema.fields().len() - plain_count;
    let is_first_set = marks_first_set
        .then(|| is_not_null(create_column(&schema, key_count + value_count)))
        .transpose()?;
    let (mut functions, mut filters) = (Vec::new(), Vec::new());
    for (function, index) in std::iter::zip(aggregate.aggr_expr(), indexes) {
        let is_plain = !function.is_distinct();
        let merge = if is_plain && is_count(function) {
            sum_udaf()
        } else {
            Arc::new(function.fun().clone())
        };
        let column = index + if is_plain { first_plain } else { key_count };
        functions.push(create_aggregate(merge, create_column(&schema, column), &inner)?);
        filters.push(is_first_set.clone().filter(|_| is_plain));
    }
    let keys = name_expressions(list_columns(&schema)[..key_count].to_vec());
    let outer = create_single_phase(PhysicalGroupBy::new_single(keys), functions, filters, inner)?;

    let mut columns = list_columns(&outer.schema());
    for (column, function) in std::iter::zip(&mut columns[key_count..], aggregate.aggr_expr()) {
        if is_count(function) {
            *column = case(
                None,
                vec![(is_not_null(Arc::clone(column))?, Arc::clone(column))],
                Some(lit(0_i64)),
            )?;
        }
    }
    // It restores the names, and the precision of sums.
    Ok(Some(OperatorExec::create_plan(
        Concat,
        vec![project_expressions(outer, columns)?],
        plan.schema(),
    )))
}

/// BI tools undo the repetition of rows by a join with `sum(DISTINCT f(id, amount))`. Returns such an
/// aggregate over the distinct values of the columns that it reads, so that `f` is evaluated once for each.
pub(super) fn deduplicate_joined_rows(
    plan: &PlanRef,
    aggregate: &AggregateExec,
) -> Result<Option<PlanRef>> {
    let functions = aggregate.aggr_expr();
    let is_distinct_sum =
        |it: &Arc<AggregateFunctionExpr>| it.is_distinct() && it.fun().name().ends_with("sum");
    let is_supported = functions.iter().any(is_distinct_sum)
        && !aggregate.group_expr().has_grouping_set()
        && !has_volatile_expression(plan);
    let rows = is_supported.then(|| RowOperators::from_plan(aggregate.input())).flatten();
    let Some(rows) = rows.filter(|it| it.conditions.is_empty() && it.source.is::<HashJoinExec>())
    else {
        return Ok(None);
    };
    let is_unordered_distinct =
        |it: &AggregateFunctionExpr| it.is_distinct() && it.order_bys().is_empty();
    let calls = std::iter::zip(functions, aggregate.filter_expr());
    let operands = calls
        .filter(|(function, _)| is_unordered_distinct(function))
        .flat_map(|(function, filter)| function.expressions().into_iter().chain(filter.clone()));
    let operands = operands.chain(aggregate.group_expr().input_exprs()).collect_vec();
    let output_indexes = list_read_columns(&operands);
    let columns = list_read_columns(output_indexes.iter().map(|&index| &rows.outputs[index]));
    let schema = rows.source.schema();
    if columns.is_empty()
        || !columns.iter().all(|&it| has_exact_order(schema.field(it).data_type()))
    {
        return Ok(None);
    } else if !functions.iter().all(|it| is_unordered_distinct(it)) {
        return separate_functions(plan, aggregate, is_unordered_distinct);
    }
    let keys = name_expressions(columns.iter().map(|&it| create_column(&schema, it)).collect());
    let (group_by, source) = (PhysicalGroupBy::new_single(keys), Arc::clone(rows.source));
    let distinct_rows = create_single_phase(group_by, Vec::new(), Vec::new(), source)?;
    let input_schema = aggregate.input().schema();
    let convert_output = |(index, output)| match output_indexes.contains(&index) {
        true => reindex_columns(output, |column| columns.range(..column).count()),
        false => ScalarValue::try_from(input_schema.field(index).data_type()).map(lit),
    };
    let outputs = rows.outputs.iter().enumerate().map(convert_output).try_collect()?;
    let input = project_to_schema(distinct_rows, outputs, &input_schema)?;
    rebuild_plan(plan, vec![input]).map(Some)
}

/// Returns a join of two aggregates that equals `plan`: one of the functions that can be expanded, and
/// one of the others. Each reads the input.
fn separate_unsupported(plan: &PlanRef, aggregate: &AggregateExec) -> Result<Option<PlanRef>> {
    separate_functions(plan, aggregate, is_expandable)
}

/// The same for the functions of the first distinct argument, if there are several such arguments.
/// Neither part then needs grouping sets, whose states are twice as wide and are not fused.
pub(super) fn separate_first_argument(
    plan: &PlanRef,
    aggregate: &AggregateExec,
) -> Result<Option<PlanRef>> {
    let functions = aggregate.aggr_expr().iter().filter(|function| function.is_distinct());
    match functions.map(|function| function.expressions()).all_equal_value() {
        Err(AllEqualValueError(Some([first, _]))) => {
            separate_functions(plan, aggregate, |it| it.is_distinct() && it.expressions() == first)
        }
        _ => Ok(None),
    }
}

/// Like [`separate_unsupported`], for the aggregate of `readers` and those. The percentiles are computed
/// below the join, because only directly above its aggregate can a list be sorted on disk.
pub(super) fn separate_percentiles(readers: &PercentileReaders) -> Result<Option<PlanRef>> {
    let aggregate: &AggregateExec = readers.plan.downcast_ref().expect("it is an aggregate");
    let Some(mut parts) = AggregateParts::new(readers.plan, aggregate, is_expandable)? else {
        return Ok(None);
    };
    let [calls, expressions] = readers.extract_calls()?;
    let (key_count, [_, others]) = (parts.key_count, &parts.functions);
    let aggregate_columns =
        (0..key_count).chain(others.iter().map(|it| key_count + it)).collect_vec();
    let mut outputs = list_columns(&parts.plans[1].schema());
    for (output, column) in std::iter::zip(&mut outputs, &aggregate_columns) {
        if readers.calls.iter().any(|call| call.0 == *column) {
            *output = lit(true);
        }
    }
    for call in &calls {
        outputs.push(reindex_columns(call, |it| {
            aggregate_columns.partition_point(|&other| other < it)
        })?);
    }
    parts.plans[1] = project_expressions(Arc::clone(&parts.plans[1]), outputs)?;
    let (joined, columns) = parts.join_parts()?;
    readers.apply_expressions(&expressions, joined, &columns).map(Some)
}

fn separate_functions(
    plan: &PlanRef,
    aggregate: &AggregateExec,
    is_expanded: impl Fn(&AggregateFunctionExpr) -> bool,
) -> Result<Option<PlanRef>> {
    let Some(parts) = AggregateParts::new(plan, aggregate, is_expanded)? else { return Ok(None) };
    let (joined, columns) = parts.join_parts()?;
    let projected = project_expressions(joined, columns)?;
    Ok(Some(OperatorExec::create_plan(Concat, vec![projected], plan.schema())))
}

/// Two aggregates of one input by the same keys: one of the functions to expand, and one of the others.
struct AggregateParts {
    key_count: usize,
    plans: [PlanRef; 2],
    /// For each part, the indexes of its functions in the original aggregate.
    functions: [Vec<usize>; 2],
}

impl AggregateParts {
    fn new(
        plan: &PlanRef,
        aggregate: &AggregateExec,
        is_expanded: impl Fn(&AggregateFunctionExpr) -> bool,
    ) -> Result<Option<Self>> {
        let functions = aggregate.aggr_expr();
        let (expanded, others): (Vec<_>, Vec<_>) =
            (0..functions.len()).partition(|&index| is_expanded(&functions[index]));
        if expanded.is_empty()
            || aggregate.group_expr().has_grouping_set()
            || has_volatile_expression(plan)
            || !is_deterministic(aggregate.input())
        {
            return Ok(None);
        }
        let create_part = |indexes: &[usize]| {
            let (functions, filters) = (indexes.iter())
                .map(|&index| {
                    (Arc::clone(&functions[index]), aggregate.filter_expr()[index].clone())
                })
                .unzip();
            let input = Arc::clone(aggregate.input());
            create_single_phase(aggregate.group_expr().clone(), functions, filters, input)
        };
        let plans = [create_part(&expanded)?, create_part(&others)?];
        let key_count = aggregate.group_expr().expr().len();
        Ok(Some(Self { key_count, plans, functions: [expanded, others] }))
    }

    /// Returns the join, and its columns in the order of the original aggregate's. Any further columns
    /// of the second part follow.
    fn join_parts(self) -> Result<(PlanRef, Vec<PhysicalExprRef>)> {
        let Self { key_count, plans: [left, right], functions: [expanded, others] } = self;
        let keys = list_columns(&left.schema()).into_iter().take(key_count);
        let joined: PlanRef = if key_count == 0 {
            Arc::new(CrossJoinExec::new(left, right))
        } else {
            let keys = keys.map(|key| (Arc::clone(&key), key)).collect();
            HashJoinExecBuilder::new(left, right, keys, JoinType::Inner)
                .with_partition_mode(PartitionMode::CollectLeft)
                .with_null_equality(NullEquality::NullEqualsNull)
                .build_exec()?
        };
        let mut columns = list_columns(&joined.schema());
        let mut results = columns.split_off(key_count);
        results.drain(expanded.len()..expanded.len() + key_count);
        let further_columns = results.split_off(expanded.len() + others.len());
        let results =
            expanded.iter().chain(&others).zip(results).sorted_by_key(|(index, _)| **index);
        columns.extend(results.map(|(_, column)| column).chain(further_columns));
        Ok((joined, columns))
    }
}

fn is_expandable(function: &AggregateFunctionExpr) -> bool {
    function.is_distinct() && is_supported(function)
}

fn is_count(function: &AggregateFunctionExpr) -> bool {
    function.fun().name() == "count"
}

/// These ignore NULL, and their results over parts of a group can be merged.
fn is_supported(function: &AggregateFunctionExpr) -> bool {
    matches!(function.fun().name(), "count" | "sum" | "min" | "max")
        && function.expressions().len() == 1
        && function.order_bys().is_empty()
        // As a group key, `-0.0` would lose its sign. A sum of sums would be rounded twice.
        && !(function.field().data_type().is_floating() && (function.is_distinct() || function.fun().name() == "sum"))
}

/// Returns one grouping set for each of `values`. If it `marks_first_set`, a constant follows the
/// values, and is NULL in all sets but the first.
fn group_by_each_value(
    aggregate: &AggregateExec,
    values: Vec<PhysicalExprRef>,
    marks_first_set: bool,
) -> Result<PhysicalGroupBy> {
    let keys = aggregate.group_expr().input_exprs();
    let (key_count, value_count) = (keys.len(), values.len());
    if value_count == 1 {
        return Ok(PhysicalGroupBy::new_single(name_expressions([keys, values].concat())));
    }
    let marker = Vec::from_iter(marks_first_set.then(|| lit(true)));
    let expressions = name_expressions([keys, values, marker].concat());
    let create_null = |(expression, name): &(PhysicalExprRef, String)| {
        let null = ScalarValue::try_from(expression.data_type(&aggregate.input().schema())?)?;
        Ok((lit(null), name.clone()))
    };
    let nulls = expressions.iter().map(create_null).collect::<Result<_>>()?;
    let list_nulled = |set: usize| {
        let values = (0..value_count).map(|value| value != set);
        std::iter::repeat_n(false, key_count)
            .chain(values)
            .chain(marks_first_set.then_some(set != 0))
            .collect_vec()
    };
    Ok(PhysicalGroupBy::new(expressions, nulls, (0..value_count).map(list_nulled).collect(), true))
}

/// Returns an aggregate of raw rows with final results.
pub fn create_single_phase(
    group_by: PhysicalGroupBy,
    functions: Vec<Arc<AggregateFunctionExpr>>,
    filters: Vec<Option<PhysicalExprRef>>,
    input: PlanRef,
) -> Result<PlanRef> {
    let schema = input.schema();
    Ok(Arc::new(AggregateExec::try_new(
        AggregateMode::Single,
        group_by,
        functions,
        filters,
        input,
        schema,
    )?))
}
