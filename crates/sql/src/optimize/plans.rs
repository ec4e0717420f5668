//! Inspects and builds logical plans. Unlike `LogicalPlanBuilder`, nothing here resolves a name.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, JoinConstraint, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, grouping_set_to_exprlist};
use datafusion::logical_expr::{
    Aggregate, Expr, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, MaterializedCteId,
    MaterializedCtePlan, Projection, Sort, SortExpr, Subquery, Window, lit, scalar_subquery, when,
};
use itertools::Itertools;
use shoal_functions::simplify::coerce_and_simplify;

/// More stack than the rewrite of one operator uses.
const STACK_RESERVE_BYTES: usize = 512 << 10;

/// Runs one level of a recursion over a plan.
pub(crate) fn grow_stack<T>(run: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_RESERVE_BYTES, 8 * STACK_RESERVE_BYTES, run)
}

pub(crate) fn get_subquery(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        Expr::SetComparison(test) => Some(&test.subquery),
        _ => None,
    }
}

pub(crate) fn get_subquery_mut(expr: &mut Expr) -> Option<&mut Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&mut test.subquery),
        Expr::InSubquery(test) => Some(&mut test.subquery),
        Expr::SetComparison(test) => Some(&mut test.subquery),
        _ => None,
    }
}

pub(crate) fn contains_subquery(expr: &Expr) -> bool {
    any_node(expr, |node| get_subquery(node).is_some())
}

/// Returns whether an expression of `operator` itself contains a subquery.
pub(crate) fn has_subquery(operator: &LogicalPlan) -> bool {
    any_expression(operator, contains_subquery)
}

/// Tests the nodes of `expr`, but not those of its subqueries.
pub(crate) fn any_node(expr: &Expr, mut predicate: impl FnMut(&Expr) -> bool) -> bool {
    matches!(expr.exists(|node| Ok(predicate(node))), Ok(true))
}

/// Tests the expressions of `operator`, but not those of its inputs.
pub(crate) fn any_expression(
    operator: &LogicalPlan,
    mut predicate: impl FnMut(&Expr) -> bool,
) -> bool {
    let outcome = operator.apply_expressions(|expr| Ok(stop_if(predicate(expr))));
    matches!(outcome, Ok(TreeNodeRecursion::Stop))
}

/// Tests the operators of `plan` and of its subqueries.
pub(crate) fn any_operator(
    plan: &LogicalPlan,
    mut predicate: impl FnMut(&LogicalPlan) -> bool,
) -> bool {
    let outcome = plan.apply_with_subqueries(|operator| Ok(stop_if(predicate(operator))));
    matches!(outcome, Ok(TreeNodeRecursion::Stop))
}

fn stop_if(condition: bool) -> TreeNodeRecursion {
    if condition { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }
}

/// Returns whether `plan` is certain to return no more than one row.
pub(crate) fn has_at_most_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Values(values) => values.values.len() == 1,
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Limit(limit)
            if matches!(limit.fetch.as_deref().and_then(evaluate_integer), Some(0 | 1)) =>
        {
            true
        }
        LogicalPlan::Distinct(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Window(_) => has_at_most_one_row(plan.inputs()[0]),
        _ => false,
    }
}

/// Like `==`, which takes a `timestamp` constant for a `timestamptz` with the same stored value.
pub(crate) fn is_same_expr(left: &Expr, right: &Expr) -> bool {
    let list_literal_types = |expr| {
        let mut types = Vec::new();
        any_node(expr, |node| {
            types.extend(node.as_literal().map(|it| it.data_type()));
            false
        });
        types
    };
    left == right && list_literal_types(left) == list_literal_types(right)
}

/// Simplifies `expr`. One that fails is returned unchanged, to fail only if a row evaluates it.
pub(crate) fn simplify_expression(expr: Expr, schema: &DFSchemaRef) -> Expr {
    coerce_and_simplify(expr.clone().unalias_nested().data, schema).unwrap_or(expr)
}

/// Returns the value of `expr` if it is a constant that is not NULL.
pub(crate) fn evaluate_integer(expr: &Expr) -> Option<i64> {
    let value = simplify_expression(expr.clone(), &DFSchema::empty().into());
    value.as_literal()?.cast_to(&DataType::Int64).ok()?.try_into().ok()
}

/// Replaces each column of `schema` in `expr` with the element of `values` at its index.
pub(crate) fn replace_columns(expr: Expr, schema: &DFSchema, values: &[Expr]) -> Result<Expr> {
    let replace = |node: Expr| {
        Ok(match node.try_as_col().and_then(|column| schema.maybe_index_of_column(column)) {
            Some(index) => Transformed::yes(values[index].clone()),
            None => Transformed::no(node),
        })
    };
    expr.unalias().transform_up(replace).data()
}

pub(crate) fn list_columns(schema: &DFSchema) -> Vec<Expr> {
    convert_columns(&schema.columns())
}

pub(crate) fn convert_columns(columns: &[Column]) -> Vec<Expr> {
    columns.iter().cloned().map(Expr::Column).collect()
}

/// Returns `expr` under the name of `column`.
pub(crate) fn name_expression(expr: Expr, column: Column) -> Expr {
    match expr {
        Expr::Column(ref current) if *current == column => expr,
        Expr::Alias(ref it) if it.relation == column.relation && it.name == column.name => expr,
        _ => expr.unalias().alias_qualified(column.relation, column.name),
    }
}

pub(crate) fn create_projection(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

/// Returns `(SELECT expr)`.
pub(crate) fn convert_to_subquery(expr: Expr) -> Result<Expr> {
    let one_row = LogicalPlanBuilder::empty(true).build()?;
    Ok(scalar_subquery(Arc::new(create_projection(one_row, vec![expr])?)))
}

/// Projects `exprs` under the names of the columns of `schema`, followed by `extra_columns`.
pub(crate) fn rename_columns(
    input: LogicalPlan,
    exprs: Vec<Expr>,
    schema: &DFSchema,
    extra_columns: &[Column],
) -> Result<LogicalPlan> {
    let exprs = exprs.into_iter().zip(schema.columns()).map(|(it, name)| name_expression(it, name));
    create_projection(input, exprs.chain(convert_columns(extra_columns)).collect())
}

/// Projects the columns of `schema`.
pub(crate) fn restore_columns(input: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    create_projection(input, list_columns(schema))
}

pub(crate) fn add_filter(
    input: LogicalPlan,
    conditions: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(predicate) => Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

pub(crate) fn create_join(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    conditions: impl IntoIterator<Item = Expr>,
) -> Result<Join> {
    let filter = conjunction(conditions).map(|condition| condition.unalias_nested().data);
    Join::try_new(
        Arc::new(left),
        Arc::new(right),
        Vec::new(),
        filter.or_else(|| (join_type != JoinType::Inner).then(|| lit(true))),
        join_type,
        JoinConstraint::On,
        NullEquality::NullEqualsNothing,
        false,
    )
}

/// Computes `aggregate` over `input` for each value of `partition_keys`. The result has the column
/// names of `aggregate.schema`, whatever its expressions are now called, and then those keys.
pub(crate) fn rebuild_aggregate(
    aggregate: Aggregate,
    input: LogicalPlan,
    partition_keys: &[Column],
) -> Result<LogicalPlan> {
    let keys = [convert_columns(partition_keys), aggregate.group_expr.clone()].concat();
    let rebuilt = Aggregate::try_new(Arc::new(input), keys, aggregate.aggr_expr)?;
    let (outputs, keys) =
        (list_columns(&rebuilt.schema), grouping_set_to_exprlist(&rebuilt.group_expr)?);
    let mut columns = grouping_set_to_exprlist(&aggregate.group_expr)?
        .into_iter()
        .filter_map(|key| Some(outputs[keys.iter().position(|other| *other == key)?].clone()))
        .collect_vec();
    if let [Expr::GroupingSet(_)] = aggregate.group_expr[..] {
        // No query can read the grouping ID, and the analyser may remove it from the aggregate.
        columns.push(lit(0_u8));
    }
    columns.extend_from_slice(&outputs[rebuilt.group_expr_len()?..]);
    rename_columns(LogicalPlan::Aggregate(rebuilt), columns, &aggregate.schema, partition_keys)
}

pub(crate) fn is_null_literal(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|value| value.is_null())
}

/// Returns `columns`, with `default_row` instead where an outer join has made `marker` NULL.
pub(crate) fn fill_default_row(
    columns: Vec<Expr>,
    marker: &Expr,
    default_row: Vec<Expr>,
) -> Result<Vec<Expr>> {
    let fill = |(column, default)| {
        if is_null_literal(&default) {
            return Ok(column);
        }
        when(marker.clone().is_null(), default).otherwise(column)
    };
    columns.into_iter().zip(default_row).map(fill).collect()
}

/// Appends the result of the window function `call` as `column`.
pub(crate) fn add_window(input: LogicalPlan, call: Expr, column: &Column) -> Result<LogicalPlan> {
    let call = name_expression(call, column.clone());
    Window::try_new(vec![call], Arc::new(input)).map(LogicalPlan::Window)
}

pub(crate) fn add_sort(input: LogicalPlan, keys: Vec<SortExpr>) -> LogicalPlan {
    if keys.is_empty() {
        return input;
    }
    LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(input), fetch: None })
}

/// Replaces each scan of the materialised query `id` in `plan` with `body`.
pub(crate) fn inline_cte(
    plan: LogicalPlan,
    id: MaterializedCteId,
    body: &LogicalPlan,
) -> Result<LogicalPlan> {
    let replace_scan = |operator| match operator {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id == id => {
            Ok(Transformed::yes(body.clone()))
        }
        _ => Ok(Transformed::no(operator)),
    };
    plan.transform_up_with_subqueries(replace_scan).data()
}

/// Returns whether `plan` or one of its subqueries calls a volatile function.
pub(crate) fn is_volatile(plan: &LogicalPlan) -> bool {
    any_operator(plan, |operator| any_expression(operator, Expr::is_volatile))
}

/// Skips the operators at the root of `plan` that keep the order of their input.
pub(crate) fn find_order_source(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Filter(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_) => find_order_source(plan.inputs()[0]),
        _ => plan,
    }
}

/// Returns whether `condition` should be repeated above a join when it moves below. Only from there
/// does the optimiser apply a condition on a key to the other input too, where it can prune.
pub(crate) fn may_restrict_join_key(condition: &Expr) -> bool {
    condition.column_refs().len() == 1 && !condition.is_volatile() && !condition.contains_outer()
}
