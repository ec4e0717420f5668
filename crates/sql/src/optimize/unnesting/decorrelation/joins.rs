//! Joins inside a correlated subquery, which include `INTERSECT` and `EXCEPT`.

use std::mem;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Join, JoinType, LogicalPlan, Operator};
use itertools::Itertools;

use super::{Decorrelator, Relation};
use crate::optimize::plans::{create_join, create_projection, get_subquery, list_columns};
use crate::optimize::unnesting::lateral::is_lateral;
use crate::optimize::unnesting::references::reads_schema;

impl Decorrelator<'_> {
    pub(super) fn rewrite_join(&self, join: &Join) -> Result<Relation> {
        let left = self.add_default_rows(self.decorrelate(&join.left)?)?;
        let filter = join.filter.clone().map(|filter| filter.unalias_nested().data);
        let (mut correlated, local): (Vec<_>, Vec<_>) = (filter.into_iter())
            .flat_map(split_conjunction_owned)
            .partition(|condition| self.parameters.occur_in(condition));
        let mut inputs = if is_lateral(join)? {
            self.bind_lateral_input(left, &join.right)?
        } else {
            [left, self.add_default_rows(self.decorrelate(&join.right)?)?]
        };

        // The conditions of the *driving* input move above the join. Any others become part of it,
        // and read the parameters from that input.
        let driving_index = match join.join_type {
            JoinType::Inner if inputs.iter().all(|input| input.bindings.is_none()) => {
                let conditions = inputs.iter().flat_map(|it| it.conditions.clone()).collect_vec();
                let mut joined = Relation::from_plan(rebuild_join(join, inputs, local)?);
                conditions.into_iter().try_for_each(|condition| joined.add_condition(condition))?;
                return match conjunction(correlated) {
                    Some(predicate) => self.rewrite_filter(joined, predicate),
                    None => Ok(joined),
                };
            }
            JoinType::Inner => usize::from(inputs[0].bindings.is_none()),
            JoinType::Full => {
                let [left, right] = inputs;
                inputs = [self.join_domain(left)?, self.join_domain(right)?];
                // A subquery must read only one input, so it takes the parameters from that one.
                let bind_subquery = |expr: Expr| match get_subquery(&expr) {
                    Some(_) if reads_schema(&expr, join.right.schema())? => {
                        self.bind_expression(expr, &inputs[1]).map(Transformed::yes)
                    }
                    _ => Ok(Transformed::no(expr)),
                };
                for condition in &mut correlated {
                    *condition = mem::take(condition).transform_down(bind_subquery)?.data;
                }
                0
            }
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => 0,
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => 1,
        };
        let correlated = [inputs[1 - driving_index].conditions.clone(), correlated].concat();
        let driving = &mut inputs[driving_index];
        if !correlated.is_empty() {
            *driving = self.join_domain(mem::take(driving))?;
        }
        let correlated = correlated.into_iter().map(|it| self.bind_expression(it, driving));
        let join_conditions = correlated.chain(local.into_iter().map(Ok)).try_collect()?;
        let (conditions, bindings) = (driving.conditions.clone(), driving.bindings.clone());
        let keys = inputs.iter().flat_map(|it| &it.bindings).map(|it| Expr::Column(it.key.clone()));
        let keys = keys.collect_vec();
        let plan = rebuild_join(join, inputs, join_conditions)?;
        if join.join_type != JoinType::Full {
            return Ok(Relation { plan, conditions, bindings, ..Relation::default() });
        }
        let (key, mut columns) = (self.unnester.create_column(), list_columns(&join.schema));
        columns.push(coalesce(keys).alias(&key.name));
        self.create_keyed_relation(create_projection(plan, columns)?, key)
    }

    /// A lateral input stays correlated. It gets the parameters as further columns of `left`.
    fn bind_lateral_input(&self, mut left: Relation, right: &LogicalPlan) -> Result<[Relation; 2]> {
        if self.parameters.occur_in_plan(right) {
            left = self.join_domain(left)?;
        }
        let right = match &left.bindings {
            Some(bindings) => self.parameters.redirect(right.clone(), &bindings.values)?,
            None => right.clone(),
        };
        Ok([left, Relation::from_plan(right)])
    }
}

/// Returns `join` with other `inputs`, and with `conditions` in place of its filter.
fn rebuild_join(join: &Join, inputs: [Relation; 2], conditions: Vec<Expr>) -> Result<LogicalPlan> {
    let [left, right] = inputs.map(|input| input.plan);
    let conditions = conditions.into_iter().flat_map(|condition| match &condition {
        // The optimiser makes an equality a key, and the keys of a set operation match on NULL.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, .. })
            if join.null_equality == NullEquality::NullEqualsNull =>
        {
            vec![left.as_ref().clone().is_not_null(), condition]
        }
        _ => vec![condition],
    });
    let rebuilt = create_join(left, right, join.join_type, conditions)?;
    Ok(LogicalPlan::Join(Join {
        on: join.on.clone(),
        null_equality: join.null_equality,
        ..rebuilt
    }))
}
