//! Flattens filters, projections and joins into expressions over their inputs.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::ColumnIndex;
use datafusion::physical_plan::projection::ProjectionExec;
use shoal_scan::{RowExpression, ScanSpec, TableScanExec};

use crate::create_fallback_error;

/// A plan as a function of each row of its scan. That holds because no join may repeat a row.
pub(crate) struct Pipeline {
    pub(crate) spec: Arc<ScanSpec>,
    /// What the expressions refer to: the scan's columns, then each join's build columns.
    pub(crate) fields: Vec<FieldRef>,
    pub(crate) joins: Vec<PipelineJoin>,
    /// A row is in the output if it passes the joins and all of these are true.
    pub(crate) conditions: Vec<PhysicalExprRef>,
    outputs: Vec<PhysicalExprRef>,
}

pub(crate) struct PipelineJoin {
    pub(crate) join_type: JoinType,
    pub(crate) probe_keys: Vec<PhysicalExprRef>,
    pub(crate) build_keys: Vec<PhysicalExprRef>,
    /// Whether NULL keys are equal.
    pub(crate) matches_nulls: bool,
    /// The build columns among the pipeline's fields.
    pub(crate) field_indices: Range<usize>,
}

impl Pipeline {
    pub(crate) fn flatten(plan: &Arc<dyn ExecutionPlan>) -> Result<Self> {
        if plan.fetch().is_some() {
            Err(create_fallback_error("an operator has a limit"))
        } else if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
            let (spec, fields) = (scan.get_spec().clone(), plan.schema().fields().to_vec());
            let outputs = create_columns(0..fields.len());
            Ok(Self { spec, fields, joins: Vec::new(), conditions: Vec::new(), outputs })
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            let mut pipeline = Self::flatten(filter.input())?;
            for conjunct in split_conjunction(filter.predicate()) {
                pipeline.conditions.push(pipeline.resolve(conjunct)?);
            }
            Ok(pipeline.project(filter.projection().as_deref()))
        } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let pipeline = Self::flatten(projection.input())?;
            let outputs = projection.expr().iter().map(|output| pipeline.resolve(&output.expr));
            Ok(Self { outputs: outputs.collect::<Result<_>>()?, ..pipeline })
        } else if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            Self::flatten(join.right())?.add_join(join)
        } else {
            Err(create_fallback_error("an operator is not a filter, a projection or a hash join"))
        }
    }

    /// Rewrites an expression over the pipeline's output as one over its fields.
    pub(crate) fn resolve(&self, expression: &PhysicalExprRef) -> Result<PhysicalExprRef> {
        substitute_columns(expression, &self.outputs)
    }

    fn add_join(mut self, join: &HashJoinExec) -> Result<Self> {
        use JoinType::{Inner, Right, RightAnti, RightSemi};
        if !matches!(join.join_type, Inner | Right | RightSemi | RightAnti)
            || join.filter.is_some() && join.join_type != Inner
            || join.null_aware
            || join.on().is_empty()
        {
            return Err(create_fallback_error("a join is not a lookup of each probe row"));
        }
        let first_index = self.fields.len();
        self.fields.extend_from_slice(join.left.schema().fields());
        let field_indices = first_index..self.fields.len();
        let build_columns = create_columns(field_indices.clone());
        let (mut build_keys, mut probe_keys) = (Vec::new(), Vec::new());
        for (build_key, probe_key) in join.on() {
            if build_key.data_type(&join.left.schema())?
                != probe_key.data_type(&join.right.schema())?
            {
                return Err(create_fallback_error("the keys of a join have different types"));
            }
            build_keys.push(substitute_columns(build_key, &build_columns)?);
            probe_keys.push(self.resolve(probe_key)?);
        }
        if let Some(filter) = &join.filter {
            let get_column = |column: &ColumnIndex| match column.side {
                JoinSide::Left => build_columns[column.index].clone(),
                _ => self.outputs[column.index].clone(),
            };
            let columns: Vec<_> = filter.column_indices().iter().map(get_column).collect();
            self.conditions.push(substitute_columns(filter.expression(), &columns)?);
        }
        if matches!(join.join_type, Inner | Right) {
            self.outputs.splice(..0, build_columns);
        }
        self.joins.push(PipelineJoin {
            join_type: join.join_type,
            probe_keys,
            build_keys,
            matches_nulls: join.null_equality == NullEquality::NullEqualsNull,
            field_indices,
        });
        Ok(self.project(join.projection.as_deref()))
    }

    fn project(mut self, indices: Option<&[usize]>) -> Self {
        if let Some(indices) = indices {
            self.outputs = indices.iter().map(|&index| self.outputs[index].clone()).collect();
        }
        self
    }
}

/// Returns `expression` with `columns[i]` instead of column `i`.
fn substitute_columns(
    expression: &PhysicalExprRef,
    columns: &[PhysicalExprRef],
) -> Result<PhysicalExprRef> {
    RowExpression::check_support(expression)?;
    let substituted = expression.clone().transform_up(|node| {
        Ok(match node.downcast_ref::<Column>() {
            Some(column) => Transformed::yes(columns[column.index()].clone()),
            None => Transformed::no(node),
        })
    })?;
    // Substitution can grow an expression exponentially in the number of projections.
    RowExpression::check_support(&substituted.data)?;
    Ok(substituted.data)
}

pub(crate) fn create_columns(indices: impl IntoIterator<Item = usize>) -> Vec<PhysicalExprRef> {
    indices.into_iter().map(|index| Arc::new(Column::new("", index)) as _).collect()
}
