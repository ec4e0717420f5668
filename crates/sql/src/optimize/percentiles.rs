//! Computes percentiles and modes directly above their aggregate.
//!
//! Such a call is a function of the list of a group's values. Only beside its aggregate can it be
//! computed without that list, which may exceed memory. A sort, a window or a join in between would
//! also have to hold all lists.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use shoal_functions::lists::{PERCENTILE_CONTINUOUS, PERCENTILE_DISCRETE};
use shoal_functions::ordered_sets::MODE;

use super::plans::{
    any_node, create_projection, grow_stack, list_columns, name_expression, rebuild_aggregate,
    rename_columns,
};

pub(crate) fn push_down_percentiles(
    mut operator: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::{Aggregate, Filter, Join, Projection, Sort, Window};
    if !matches!(operator, Aggregate(_) | Filter(_) | Join(_) | Projection(_) | Sort(_) | Window(_))
    {
        return Ok(Transformed::no(operator));
    }
    let (schema, calls) = (Arc::clone(operator.schema()), list_distant_calls(&operator)?);
    if calls.is_empty() {
        return Ok(Transformed::no(operator));
    }
    let mut added_columns = Vec::new();
    for (call, list) in calls {
        let column = Column::new_unqualified(config.alias_generator().next("percentile"));
        let names = NamePreserver::new(&operator);
        let replace_call = |node: Expr| match node == call {
            true => Ok(Transformed::yes(Expr::Column(column.clone()))),
            false => Ok(Transformed::no(node)),
        };
        let replace_calls = |expr: Expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace_call)?.update_data(|it| name.restore(it)))
        };
        let result = name_expression(call.clone(), column.clone());
        operator = append_to_input(operator, &list, &result)?.map_expressions(replace_calls)?.data;
        added_columns.push(column);
    }
    let plan = match operator {
        Aggregate(aggregate) => {
            let input = aggregate.input.as_ref().clone();
            rebuild_aggregate(aggregate, input, &[])?
        }
        operator => {
            let operator = operator.recompute_schema()?;
            let mut columns = list_columns(operator.schema());
            columns.retain(|it| it.try_as_col().is_none_or(|it| !added_columns.contains(it)));
            rename_columns(operator, columns, &schema, &[])?
        }
    };
    Ok(Transformed::yes(plan))
}

/// Returns the calls in `operator` that should move, each with its list.
fn list_distant_calls(operator: &LogicalPlan) -> Result<Vec<(Expr, Column)>> {
    let mut calls = Vec::new();
    let mut add_call = |node: &Expr| {
        if [PERCENTILE_CONTINUOUS, PERCENTILE_DISCRETE, MODE].iter().any(|it| it.is_called_by(node))
            && let Ok(list) = node.column_refs().into_iter().exactly_one()
            && !node.is_volatile()
            && is_distant(operator, list)
            && !calls.iter().any(|(call, _)| call == node)
        {
            calls.push((node.clone(), list.clone()));
        }
        false
    };
    operator.apply_expressions(|expr| {
        any_node(expr, &mut add_call);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(calls)
}

/// Returns whether `list`, which `reader` reads, comes unchanged from an aggregate, and not only through
/// filters and projections. A limit is not counted, because the optimiser would move it below the call again.
fn is_distant(reader: &LogicalPlan, list: &Column) -> bool {
    let is_adjacent = |plan: &LogicalPlan| {
        matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Projection(_))
    };
    let (mut plan, mut is_distant) = (reader, !is_adjacent(reader));
    loop {
        let Some(input) = plan.inputs().into_iter().find(|it| it.schema().has_column(list)) else {
            return false;
        };
        plan = input;
        let is_passed = match plan {
            LogicalPlan::Aggregate(aggregate) => {
                let is_call = |it: &Expr| it.schema_name().to_string() == list.name;
                return is_distant && aggregate.aggr_expr.iter().any(is_call);
            }
            LogicalPlan::Projection(it) => it.expr.iter().any(|it| it.try_as_col() == Some(list)),
            LogicalPlan::Join(join) => {
                use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
                matches!(join.join_type, Inner | Left | LeftAnti | LeftMark | LeftSemi)
                    && join.left.schema().has_column(list)
            }
            _ => is_adjacent(plan) || matches!(plan, LogicalPlan::Sort(_) | LogicalPlan::Window(_)),
        };
        if !is_passed {
            return false;
        }
        is_distant |= !is_adjacent(plan);
    }
}

/// Adds the named `result` to the input of `operator` that has `list`. The schema of `operator` is stale.
fn append_to_input(operator: LogicalPlan, list: &Column, result: &Expr) -> Result<LogicalPlan> {
    let append_result = |input: LogicalPlan| {
        let plan = match input {
            _ if !input.schema().has_column(list) => return Ok(Transformed::no(input)),
            LogicalPlan::Aggregate(_) => {
                let columns = list_columns(input.schema()).into_iter().chain([result.clone()]);
                create_projection(input, columns.collect())?
            }
            _ => match grow_stack(|| append_to_input(input, list, result))? {
                LogicalPlan::Projection(mut projection) => {
                    let (_, name) = result.qualified_name();
                    projection.expr.push(Expr::Column(Column::new_unqualified(name)));
                    create_projection(Arc::unwrap_or_clone(projection.input), projection.expr)?
                }
                plan => plan.recompute_schema()?,
            },
        };
        Ok(Transformed::yes(plan))
    };
    Ok(operator.map_children(append_result)?.data)
}
