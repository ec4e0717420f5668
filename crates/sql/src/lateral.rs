//! Lateral joins whose right side reads no table, such as `unnest` of a column.
//!
//! That side is a chain of operators on one empty row. It is evaluated on the rows of the left
//! side instead, and passes their columns through, so that no join remains.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{NullHandling, Result};
use datafusion::logical_expr::{
    Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Projection, ident, lit,
};
use itertools::Itertools;

use crate::subqueries::rename_columns;

/// Rewrites each such inner join, and each such left join that is `ON true`.
pub(crate) fn inline_lateral_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Join(join) => {
            Ok(inline_join(join)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })
    .data()
}

fn inline_join(join: &Join) -> Result<Option<LogicalPlan>> {
    let is_lateral = match &*join.right {
        LogicalPlan::SubqueryAlias(alias) => matches!(*alias.input, LogicalPlan::Subquery(_)),
        right => matches!(right, LogicalPlan::Subquery(_)),
    };
    let is_outer = join.join_type == JoinType::Left && join.filter == Some(lit(true));
    if !is_lateral || !join.on.is_empty() || !(is_outer || join.join_type == JoinType::Inner) {
        return Ok(None);
    }
    let Some(plan) = (Inliner { left: &join.left, is_outer }).inline(&join.right)? else {
        return Ok(None);
    };
    let columns = plan.schema().columns().into_iter().map(Expr::Column);
    let plan = LogicalPlanBuilder::from(rename_columns(plan, columns, &join.schema)?);
    plan.filter(join.filter.clone().unwrap_or(lit(true)))?.build().map(Some)
}

struct Inliner<'a> {
    left: &'a Arc<LogicalPlan>,
    /// Whether each left row must appear even if the right side has none for it.
    is_outer: bool,
}

impl Inliner<'_> {
    /// Returns a plan with the left columns and then those of `plan`, if `plan` is such a chain.
    fn inline(&self, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        let input = match plan {
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => {
                let columns = self.left.schema().columns().into_iter().enumerate();
                let copies = columns.map(|(index, it)| Expr::Column(it).alias(name_copy(index)));
                return create_projection(copies, Arc::clone(self.left));
            }
            LogicalPlan::Subquery(subquery) => return self.inline(&subquery.subquery),
            _ => match plan.inputs()[..] {
                [input] => self.inline(input)?,
                _ => None,
            },
        };
        let Some(input) = input else { return Ok(None) };
        let exprs = match plan {
            LogicalPlan::Projection(projection)
                if !self.is_outer || !computes_above_unnest(projection)? =>
            {
                let exprs = projection.expr.iter().zip(projection.schema.columns());
                exprs.map(|(expr, column)| (self.bind_references(expr), column)).collect_vec()
            }
            LogicalPlan::SubqueryAlias(alias) => {
                let exprs = alias.input.schema().columns().into_iter().map(Expr::Column);
                exprs.zip(alias.schema.columns()).collect()
            }
            LogicalPlan::Filter(filter) if !self.is_outer => {
                let predicate = self.bind_references(&filter.predicate);
                return LogicalPlanBuilder::from(input).filter(predicate)?.build().map(Some);
            }
            LogicalPlan::Unnest(unnest) => {
                let mut options = unnest.options.clone();
                if self.is_outer {
                    options.null_handling = NullHandling::PreserveAndExpandEmpty;
                }
                let (builder, columns) = (LogicalPlanBuilder::from(input), &unnest.exec_columns);
                return builder
                    .unnest_columns_with_options(columns.clone(), options)?
                    .build()
                    .map(Some);
            }
            _ => return Ok(None),
        };
        let copies = (0..self.left.schema().fields().len()).map(|index| ident(name_copy(index)));
        let exprs =
            exprs.into_iter().map(|(it, to)| it.unalias().alias_qualified(to.relation, to.name));
        create_projection(copies.chain(exprs), Arc::new(input))
    }

    /// Replaces each reference to a left column with the copy that is passed through.
    fn bind_references(&self, expr: &Expr) -> Expr {
        let bind = |node: Expr| {
            if let Expr::OuterReferenceColumn(_, column) = &node
                && let Some(index) = self.left.schema().maybe_index_of_column(column)
            {
                return Ok(Transformed::yes(ident(name_copy(index))));
            }
            Ok(Transformed::no(node))
        };
        expr.clone().transform_up(bind).data().expect("`bind` never fails")
    }
}

/// In an outer join, such an expression would also be computed for the row that pads an empty array.
fn computes_above_unnest(projection: &Projection) -> Result<bool> {
    let is_column = |expr: &Expr| matches!(expr.clone().unalias_nested().data, Expr::Column(_));
    Ok(!projection.expr.iter().all(is_column)
        && projection.input.exists(|node| Ok(matches!(node, LogicalPlan::Unnest(_))))?)
}

fn name_copy(index: usize) -> String {
    format!("lateral#{index}")
}

fn create_projection(
    exprs: impl Iterator<Item = Expr>,
    input: Arc<LogicalPlan>,
) -> Result<Option<LogicalPlan>> {
    Ok(Some(LogicalPlan::Projection(Projection::try_new(exprs.collect(), input)?)))
}
