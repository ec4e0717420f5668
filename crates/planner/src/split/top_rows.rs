//! The part of `ORDER BY … LIMIT` that runs in every task of its input.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;

use super::Subplan;
use super::columns::{ComputedColumns, create_column, list_read_columns, substitute_columns};
use super::distribution::Distribution;
use super::percentile_readers::PercentileReaders;
use crate::PlanRef;
use crate::analysis::has_volatile_expression;
use crate::ordering::sort_plan;

/// Returns the first rows of `input` by `sort`. The columns that are not sort keys are computed only
/// for those rows. A fused scan does that itself, if the sort is its root.
pub(super) fn select_top_rows(input: &Subplan, sort: &SortExec) -> Result<PlanRef> {
    let key_columns = list_read_columns(sort.expr().iter().map(|key| &key.expr));
    let is_deferred = |(index, output): (usize, &ProjectionExpr)| {
        !key_columns.contains(&index) && !output.expr.children().is_empty()
    };
    let Some(projection) = input.plan.downcast_ref::<ProjectionExec>().filter(|projection| {
        !matches!(input.distribution, Distribution::Scan(_))
            && projection.expr().iter().enumerate().any(is_deferred)
            && !has_volatile_expression(&input.plan)
            // The lists of percentiles can spill only directly below their readers.
            && PercentileReaders::from_plan(&input.plan, usize::MAX, |_| false).is_none()
    }) else {
        return Ok(sort_plan(Arc::clone(&input.plan), sort.expr().clone(), sort.fetch()));
    };
    let (mut outputs, mut columns) =
        (projection.expr().to_vec(), ComputedColumns::new(projection.input()));
    let indices =
        key_columns.iter().map(|&key| columns.add_column(&outputs[key].expr)).collect_vec();
    let rows = columns.into_plan()?;
    for (&key, index) in std::iter::zip(&key_columns, indices) {
        outputs[key].expr = create_column(&rows.schema(), index);
    }
    let expressions = outputs.iter().map(|output| Arc::clone(&output.expr)).collect_vec();
    let keys = sort.expr().iter().map(|key| {
        substitute_columns(Arc::clone(&key.expr), &expressions)
            .map(|it| PhysicalSortExpr::new(it, key.options))
    });
    let top_rows = sort_plan(rows, keys.collect::<Result<Vec<_>>>()?, sort.fetch());
    Ok(Arc::new(ProjectionExec::try_new(outputs, top_rows)?))
}
