//! Flattens filters, projections and joins into expressions over their inputs.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use shoal_scan::{RowExpression, ScanSpec, TableScanExec};

use crate::create_fallback_error;
use crate::join::is_indexed_build;

/// A plan as a function of a row of its scan and of a row of each build side.
pub(crate) struct Pipeline {
    pub(crate) spec: Arc<ScanSpec>,
    /// What the expressions refer to: the scan's columns, then each join's build columns.
    pub(crate) fields: Vec<FieldRef>,
    pub(crate) joins: Vec<PipelineJoin>,
    /// A row is in the output if it passes the joins and all of these are true.
    pub(crate) conditions: Vec<PhysicalExprRef>,
    pub(crate) outputs: Vec<PhysicalExprRef>,
}

pub(crate) struct PipelineJoin {
    /// The original operator.
    pub(crate) plan: Arc<dyn ExecutionPlan>,
    pub(crate) probe_keys: Vec<PhysicalExprRef>,
    /// Whether a join index finds the pairs. Then the only probe key is a column of the scan, and the
    /// other equalities are conditions on the pairs.
    pub(crate) is_indexed: bool,
    /// What a pair must satisfy to match. That of an inner join is among the pipeline's conditions.
    pub(crate) filter: Vec<PhysicalExprRef>,
    /// The build columns among the pipeline's fields.
    pub(crate) field_indices: Range<usize>,
}

/// What hash, nested-loop and cross joins have in common.
pub(crate) struct JoinParts<'a> {
    pub(crate) build: &'a Arc<dyn ExecutionPlan>,
    pub(crate) probe: &'a Arc<dyn ExecutionPlan>,
    pub(crate) join_type: JoinType,
    /// Pairs of a build key and a probe key.
    pub(crate) keys: &'a [(PhysicalExprRef, PhysicalExprRef)],
    pub(crate) matches_nulls: bool,
    pub(crate) filter: Option<&'a JoinFilter>,
    pub(crate) projection: Option<&'a [usize]>,
}

impl<'a> JoinParts<'a> {
    pub(crate) fn from_plan(plan: &'a Arc<dyn ExecutionPlan>) -> Result<Self> {
        let (join_type, filter, projection) = if let Some(join) = plan.downcast_ref() {
            return Self::from_hash_join(join);
        } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            (*join.join_type(), join.filter(), join.projection().as_deref())
        } else if plan.is::<CrossJoinExec>() {
            (JoinType::Inner, None, None)
        } else {
            return Err(create_fallback_error(
                "an operator is not a filter, a projection or a join",
            ));
        };
        let (build, probe) = (plan.children()[0], plan.children()[1]);
        Ok(Self { build, probe, join_type, keys: &[], matches_nulls: false, filter, projection })
    }

    fn from_hash_join(join: &'a HashJoinExec) -> Result<Self> {
        if join.null_aware {
            return Err(create_fallback_error("a join is null-aware"));
        }
        Ok(Self {
            build: join.left(),
            probe: join.right(),
            join_type: join.join_type,
            keys: join.on(),
            matches_nulls: join.null_equality == NullEquality::NullEqualsNull,
            filter: join.filter(),
            projection: join.projection.as_deref(),
        })
    }
}

impl Pipeline {
    pub(crate) fn flatten(plan: &Arc<dyn ExecutionPlan>) -> Result<Self> {
        Self::flatten_above(plan, None)
    }

    /// Like [`Self::flatten`], with the output of `source` in place of a scan's.
    pub(crate) fn flatten_above(
        plan: &Arc<dyn ExecutionPlan>,
        source: Option<&Arc<dyn ExecutionPlan>>,
    ) -> Result<Self> {
        if source.is_some_and(|source| Arc::ptr_eq(source, plan)) {
            Ok(Self::from_spec(Arc::new(ScanSpec::new(plan.name(), plan.schema()))))
        } else if plan.fetch().is_some() {
            Err(create_fallback_error("an operator has a limit"))
        } else if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
            Ok(Self::from_spec(scan.get_spec().clone()))
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            let mut pipeline = Self::flatten_above(filter.input(), source)?;
            for conjunct in split_conjunction(filter.predicate()) {
                pipeline.conditions.push(pipeline.resolve(conjunct)?);
            }
            Ok(pipeline.project(filter.projection().as_deref()))
        } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let pipeline = Self::flatten_above(projection.input(), source)?;
            let outputs = projection.expr().iter().map(|output| pipeline.resolve(&output.expr));
            Ok(Self { outputs: outputs.collect::<Result<_>>()?, ..pipeline })
        } else {
            let join = JoinParts::from_plan(plan)?;
            Self::flatten(join.probe)?.add_join(plan, &join)
        }
    }

    fn from_spec(spec: Arc<ScanSpec>) -> Self {
        let fields = spec.schema.fields().to_vec();
        let outputs = create_columns(0..fields.len());
        Self { spec, fields, joins: Vec::new(), conditions: Vec::new(), outputs }
    }

    /// Rewrites an expression over the pipeline's output as one over its fields.
    pub(crate) fn resolve(&self, expression: &PhysicalExprRef) -> Result<PhysicalExprRef> {
        substitute_columns(expression, &self.outputs)
    }

    fn add_join(mut self, plan: &Arc<dyn ExecutionPlan>, join: &JoinParts) -> Result<Self> {
        use JoinType::{Inner, Right, RightAnti, RightSemi};
        if !matches!(join.join_type, Inner | Right | RightSemi | RightAnti) {
            return Err(create_fallback_error("a join is not a lookup of each probe row"));
        }
        let first_index = self.fields.len();
        self.fields.extend_from_slice(join.build.schema().fields());
        let field_indices = first_index..self.fields.len();
        let mut build_columns = create_columns(field_indices.clone());
        let mut probe_keys: Vec<_> =
            join.keys.iter().map(|(_, key)| self.resolve(key)).collect::<Result<_>>()?;
        let mut conjuncts = Vec::new();
        let is_indexed = is_indexed_build(join.build);
        if is_indexed {
            for ((key, _), probe_key) in std::iter::zip(&join.keys[1..], probe_keys.split_off(1)) {
                let key = substitute_columns(key, &build_columns)?;
                conjuncts.push(Arc::new(BinaryExpr::new(probe_key, Operator::Eq, key)) as _);
            }
            // The build side's key then need not be gathered.
            if let Some(key) = join.keys[0].0.downcast_ref::<Column>()
                && join.join_type == Inner
            {
                build_columns[key.index()] = probe_keys[0].clone();
            }
            probe_keys[0] = self.find_equal_probe_key(&probe_keys[0])?;
        }
        if let Some(filter) = join.filter {
            let get_column = |column: &ColumnIndex| match column.side {
                JoinSide::Left => build_columns[column.index].clone(),
                _ => self.outputs[column.index].clone(),
            };
            let columns: Vec<_> = filter.column_indices().iter().map(get_column).collect();
            for conjunct in split_conjunction(filter.expression()) {
                conjuncts.push(substitute_columns(conjunct, &columns)?);
            }
        }
        if join.join_type == Inner {
            self.conditions.append(&mut conjuncts);
        }
        if matches!(join.join_type, Inner | Right) {
            self.outputs.splice(..0, build_columns);
        }
        self.joins.push(PipelineJoin {
            plan: plan.clone(),
            probe_keys,
            is_indexed,
            filter: conjuncts,
            field_indices,
        });
        Ok(self.project(join.projection))
    }

    /// If `key` is a build key of an inner join, returns the probe key that it equals.
    fn find_equal_probe_key(&self, key: &PhysicalExprRef) -> Result<PhysicalExprRef> {
        let get_index = |key: &PhysicalExprRef| key.downcast_ref().map(Column::index);
        let mut key = key.clone();
        for join in self.joins.iter().rev() {
            let parts = JoinParts::from_plan(&join.plan)?;
            let is_equal = |(build_key, _): &(_, _)| {
                get_index(build_key)
                    .is_some_and(|it| Some(join.field_indices.start + it) == get_index(&key))
            };
            let index =
                parts.keys.iter().position(is_equal).filter(|_| parts.join_type == JoinType::Inner);
            key = index.and_then(|index| join.probe_keys.get(index)).unwrap_or(&key).clone();
        }
        Ok(key)
    }

    fn project(mut self, indices: Option<&[usize]>) -> Self {
        if let Some(indices) = indices {
            self.outputs = indices.iter().map(|&index| self.outputs[index].clone()).collect();
        }
        self
    }
}

/// Returns `expression` with `columns[i]` instead of column `i`.
pub(crate) fn substitute_columns(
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
