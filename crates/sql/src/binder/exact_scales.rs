//! Replaces the estimated scales of inexact `numeric` columns with [derived ones](super::scale_columns).

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DataFusionError, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCteId, MaterializedCtePlan};

use super::decimals::rewrite_expressions;
use super::scale_columns::{
    ScaleInputs, add_scale_column, get_scale_column, get_value_column, list_readable_columns,
};
use crate::kernels::decimal::ESTIMATE_SCALE;
use crate::optimize::plans::{any_expression, any_node, any_operator, rename_columns};

/// Replaces all estimates of `plan` that affect a result, or none if one scale cannot be derived. Two
/// quotients of the same value thus stay equal.
pub(super) fn replace_estimated_scales(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_operator(&plan, has_estimate) {
        return Ok(plan);
    }
    let replaced = plan.clone().transform_up_with_subqueries(replace_node_estimates);
    match replaced.data().and_then(supply_scale_columns) {
        Err(DataFusionError::NotImplemented(_)) => Ok(plan),
        result => result,
    }
}

fn has_estimate(node: &LogicalPlan) -> bool {
    any_expression(node, |expr| any_node(expr, |it| ESTIMATE_SCALE.is_called_by(it)))
}

fn replace_node_estimates(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !has_estimate(&node) {
        return Ok(Transformed::no(node));
    }
    let (schema, mut inputs) = (Arc::clone(node.schema()), ScaleInputs::from_node(&node));
    // The inputs must have their scale columns before `node` is rebuilt.
    for expr in node.expressions() {
        inputs.replace_estimates(expr, true)?;
    }
    let node = inputs.attach_inputs(node)?;
    let node = rewrite_expressions(node, |expr| inputs.replace_estimates(expr, true), |_| true)?;
    restore_schema(node, &schema).map(Transformed::yes)
}

/// Removes the columns of `plan` that `schema` lacks.
fn restore_schema(plan: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    if plan.schema().columns() == schema.columns() {
        return Ok(plan);
    }
    rename_columns(plan, list_readable_columns(schema), schema, &[])
}

/// Adds the scale columns that outer references and scans of materialised `WITH` queries read. Each
/// of them can read further ones.
fn supply_scale_columns(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    loop {
        let scanned_columns = list_scanned_columns(&plan)?;
        let supplied = plan.transform_up_with_subqueries(|node| {
            supply_cte_scales(node, &scanned_columns)?.transform_data(supply_outer_scales)
        })?;
        plan = supplied.data;
        if !supplied.transformed {
            return align_cte_scans(plan, &scanned_columns);
        }
    }
}

/// The columns of each materialised `WITH` query whose scales a scan reads.
type ScannedColumns = HashMap<MaterializedCteId, Vec<Column>>;

fn list_scanned_columns(plan: &LogicalPlan) -> Result<ScannedColumns> {
    let mut columns = ScannedColumns::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = node {
            for column in scan.schema.columns().iter().filter_map(get_value_column) {
                columns.entry(scan.id).or_default().push(column);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(columns)
}

fn supply_cte_scales(
    mut node: LogicalPlan,
    scanned_columns: &ScannedColumns,
) -> Result<Transformed<LogicalPlan>> {
    let mut is_changed = false;
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(it)) = &mut node {
        for column in scanned_columns.get(&it.id).into_iter().flatten() {
            if let Some(index) = find_unscaled_column(it.cte.schema(), column) {
                add_scale_column(Arc::make_mut(&mut it.cte), index)?;
                is_changed = true;
            }
        }
    }
    Ok(Transformed::new_transformed(node, is_changed))
}

/// Returns the index of `column` if `schema` has it, but not its scale column.
fn find_unscaled_column(schema: &DFSchema, column: &Column) -> Option<usize> {
    schema.maybe_index_of_column(column).filter(|_| !schema.has_column(&get_scale_column(column)))
}

/// Adds to the inputs of `node` the scale columns that its subqueries or its lateral input read.
fn supply_outer_scales(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut references = Vec::new();
    node.apply_subqueries(|query| collect_outer_scales(query, &mut references))?;
    if let LogicalPlan::Join(join) = &node {
        collect_outer_scales(&join.right, &mut references)?;
    }
    references.retain(|column| {
        let input = node.inputs().into_iter().find(|it| it.schema().has_column(column));
        input.is_some_and(|it| find_unscaled_column(it.schema(), column).is_some())
    });
    if references.is_empty() {
        return Ok(Transformed::no(node));
    }
    let (schema, mut inputs) = (Arc::clone(node.schema()), ScaleInputs::from_node(&node));
    for column in references {
        inputs.add_input_scale(&column)?;
    }
    restore_schema(inputs.attach_inputs(node)?, &schema).map(Transformed::yes)
}

/// Adds to `references` each outer column whose scale `plan` reads.
fn collect_outer_scales(
    plan: &LogicalPlan,
    references: &mut Vec<Column>,
) -> Result<TreeNodeRecursion> {
    let mut collect = |expr: &Expr| {
        if let Expr::OuterReferenceColumn(_, column) = expr {
            references.extend(get_value_column(column));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut collect)))
}

/// Gives each scan of an extended `WITH` query all columns of that query.
fn align_cte_scans(plan: LogicalPlan, scanned_columns: &ScannedColumns) -> Result<LogicalPlan> {
    let mut schemas = HashMap::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(it)) = node
            && scanned_columns.contains_key(&it.id)
        {
            schemas.insert(it.id, Arc::clone(it.cte.schema()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let align_scan = |mut node| {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = &mut node
            && let Some(schema) = schemas.get(&scan.id)
        {
            let read_schema = std::mem::replace(&mut scan.schema, Arc::clone(schema));
            return restore_schema(node, &read_schema).map(Transformed::yes);
        }
        Ok(Transformed::no(node))
    };
    plan.transform_up_with_subqueries(align_scan).data()
}
