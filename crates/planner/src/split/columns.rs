//! Builds the projections and expressions that the splitter adds to a plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal, case};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::distribution::get_column_index;
use crate::PlanRef;
use crate::skew::SortColumn;

const MAX_INLINED_NODE_COUNT: usize = 1024;

/// The columns of a plan, and expressions that are appended to them.
pub(super) struct ComputedColumns {
    input: PlanRef,
    expressions: Vec<PhysicalExprRef>,
}

impl ComputedColumns {
    pub(super) fn new(input: &PlanRef) -> Self {
        Self { input: Arc::clone(input), expressions: list_columns(&input.schema()) }
    }

    pub(super) fn get_input(&self) -> &PlanRef {
        &self.input
    }

    /// Returns the index of the column that has the value of `expression`.
    pub(super) fn add_column(&mut self, expression: &PhysicalExprRef) -> usize {
        let known = self.expressions.iter().position(|other| other == expression);
        get_column_index(expression).or(known).unwrap_or_else(|| {
            self.expressions.push(Arc::clone(expression));
            self.expressions.len() - 1
        })
    }

    pub(super) fn add_sort_columns(&mut self, order: &[PhysicalSortExpr]) -> Vec<SortColumn> {
        order.iter().map(|key| SortColumn::new(self.add_column(&key.expr), key.options)).collect()
    }

    pub(super) fn into_plan(self) -> Result<PlanRef> {
        if self.expressions.len() == self.input.schema().fields().len() {
            return Ok(self.input);
        }
        project_expressions(self.input, self.expressions)
    }
}

pub(super) fn create_column(schema: &Schema, index: usize) -> PhysicalExprRef {
    Arc::new(Column::new(schema.field(index).name(), index))
}

/// Returns a reference to each column of `schema`.
pub fn list_columns(schema: &Schema) -> Vec<PhysicalExprRef> {
    (0..schema.fields().len()).map(|index| create_column(schema, index)).collect()
}

pub(super) fn select_columns(
    input: PlanRef,
    columns: impl Iterator<Item = usize>,
) -> Result<PlanRef> {
    let schema = input.schema();
    project_expressions(input, columns.map(|index| create_column(&schema, index)).collect())
}

pub(super) fn project_expressions(
    input: PlanRef,
    expressions: Vec<PhysicalExprRef>,
) -> Result<PlanRef> {
    Ok(Arc::new(ProjectionExec::try_new(name_expressions(expressions), input)?))
}

/// A column keeps its name.
pub(super) fn name_expressions(
    expressions: Vec<PhysicalExprRef>,
) -> Vec<(PhysicalExprRef, String)> {
    let add_name = |(index, expression): (usize, PhysicalExprRef)| {
        let name = expression.downcast_ref().map(Column::name).map(str::to_owned);
        (expression, name.unwrap_or_else(|| format!("computed{index}")))
    };
    expressions.into_iter().enumerate().map(add_name).collect()
}

/// If `plan` is a filter or a projection, returns its output columns in terms of its input.
pub(crate) fn list_output_expressions(plan: &PlanRef) -> Option<Vec<PhysicalExprRef>> {
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return Some(projection.expr().iter().map(|item| Arc::clone(&item.expr)).collect());
    }
    let filter = plan.downcast_ref::<FilterExec>()?;
    let schema = filter.input().schema();
    Some(match filter.projection() {
        Some(columns) => columns.iter().map(|&index| create_column(&schema, index)).collect(),
        None => list_columns(&schema),
    })
}

/// Returns `expression` with `columns[i]` in place of column `i`.
pub(super) fn substitute_columns(
    expression: PhysicalExprRef,
    columns: &[PhysicalExprRef],
) -> Result<PhysicalExprRef> {
    let substitute = |expression| {
        Ok(match get_column_index(&expression) {
            Some(column) => Transformed::yes(Arc::clone(&columns[column])),
            None => Transformed::no(expression),
        })
    };
    expression.transform_up(substitute).data()
}

/// As [`substitute_columns`], but returns `None` if the result is large. Over a chain of projections
/// that each read a column twice, an expression doubles at every step.
pub(super) fn inline_columns(
    expression: PhysicalExprRef,
    columns: &[PhysicalExprRef],
) -> Option<PhysicalExprRef> {
    let (inlined, mut node_count) = (substitute_columns(expression, columns).ok()?, 0);
    let is_large = inlined.exists(|node| {
        node_count += usize::from(!node.is::<Literal>());
        Ok(node_count > MAX_INLINED_NODE_COUNT)
    });
    (!is_large.ok()?).then_some(inlined)
}

/// Returns `expression` with column `map_index(i)` in place of column `i`.
pub(crate) fn reindex_columns(
    expression: &PhysicalExprRef,
    map_index: impl Fn(usize) -> usize,
) -> Result<PhysicalExprRef> {
    let replace = |node: PhysicalExprRef| {
        Ok(match node.downcast_ref::<Column>() {
            Some(column) => Transformed::yes(Arc::new(Column::new(
                column.name(),
                map_index(column.index()),
            )) as _),
            None => Transformed::no(node),
        })
    };
    Arc::clone(expression).transform_up(replace).data()
}

/// Gives each column of `expressions` the name that it has in `input`, which DataFusion checks.
pub(super) fn rename_columns(
    expressions: Vec<PhysicalExprRef>,
    input: &PlanRef,
) -> Result<Vec<PhysicalExprRef>> {
    let columns = list_columns(&input.schema());
    expressions.into_iter().map(|expression| substitute_columns(expression, &columns)).collect()
}

pub(super) fn list_read_columns<'a>(
    expressions: impl IntoIterator<Item = &'a PhysicalExprRef>,
) -> BTreeSet<usize> {
    expressions.into_iter().flat_map(collect_columns).map(|column| column.index()).collect()
}

/// Returns `value`, or NULL where an aggregate's `filter` is not true.
pub(super) fn apply_filter(
    value: PhysicalExprRef,
    filter: Option<&PhysicalExprRef>,
) -> Result<PhysicalExprRef> {
    match filter {
        Some(filter) => case(None, vec![(Arc::clone(filter), value)], None),
        None => Ok(value),
    }
}

pub(super) fn cast_expression(value: PhysicalExprRef, data_type: &DataType) -> PhysicalExprRef {
    Arc::new(CastExpr::new(value, data_type.clone(), None))
}

/// Returns `function(argument)` over the rows of `input`.
pub fn create_aggregate(
    function: Arc<AggregateUDF>,
    argument: PhysicalExprRef,
    input: &PlanRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    let name = format!("{}({argument})", function.name());
    let builder = AggregateExprBuilder::new(function, vec![argument]).schema(input.schema());
    builder.alias(name).build().map(Arc::new)
}
