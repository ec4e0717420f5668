//! How the rows of a subplan are spread over tasks.

use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use crate::PlanRef;
use crate::operators::{Concat, OperatorExec};

/// The indexes of the columns whose hash selected each row's bucket, in the order of hashing.
pub(super) type KeyColumns = Vec<usize>;

/// The tasks that will run a subplan.
#[derive(Clone)]
pub(super) enum Distribution {
    /// One task produces all rows.
    Single,
    /// One task for each split of these table scans.
    Scan(Vec<PlanRef>),
    /// One task for each of the query's buckets. Each entry describes the same partitioning: a
    /// join's output is partitioned by the keys of either input. The list may be empty.
    Buckets(Vec<KeyColumns>),
    /// Like `Buckets`, but a row of a hot key is in the bucket of any of the key's `cells`, and a
    /// row with a NULL key may be in any bucket.
    Routed { keys: Vec<KeyColumns>, cells: PlanRef },
}

impl Distribution {
    /// Returns the distribution above an operator that moves column `i` to `map_column(i)`.
    pub(super) fn map_columns(mut self, map_column: impl Fn(usize) -> Option<usize>) -> Self {
        if let Self::Buckets(keys) | Self::Routed { keys, .. } = &mut self {
            let map_key = |key: KeyColumns| key.into_iter().map(&map_column).collect();
            *keys = keys.drain(..).filter_map(map_key).collect();
        }
        self
    }

    pub(super) fn get_keys(&self) -> &[KeyColumns] {
        match self {
            Self::Buckets(keys) => keys,
            Self::Single | Self::Scan(_) | Self::Routed { .. } => &[],
        }
    }

    /// If rows that agree on `expressions` are in one bucket, returns the indexes of the
    /// expressions that were hashed.
    pub(super) fn find_hashed_subset(&self, expressions: &[PhysicalExprRef]) -> Option<Vec<usize>> {
        let find_key = |key: &KeyColumns| -> Option<Vec<usize>> {
            key.iter().map(|&column| find_column(expressions, column)).collect()
        };
        self.get_keys().iter().find_map(find_key)
    }
}

/// Returns the index of the column that `expression` names, if it is only a column.
pub(super) fn get_column_index(expression: &PhysicalExprRef) -> Option<usize> {
    expression.downcast_ref().map(Column::index)
}

pub(super) fn get_key_columns(keys: &[PhysicalExprRef]) -> Option<KeyColumns> {
    keys.iter().map(get_column_index).collect()
}

fn find_column<'a>(
    expressions: impl IntoIterator<Item = &'a PhysicalExprRef>,
    column: usize,
) -> Option<usize> {
    expressions.into_iter().position(|expression| get_column_index(expression) == Some(column))
}

/// Returns the index of `column` after an operator's optional projection.
pub(super) fn project_column(projection: Option<&[usize]>, column: usize) -> Option<usize> {
    projection.map_or(Some(column), |columns| columns.iter().position(|&kept| kept == column))
}

/// Returns the output column of a unary operator that is a copy of its input's `column`.
pub(super) fn trace_column(operator: &PlanRef, column: usize) -> Option<usize> {
    if let Some(filter) = operator.downcast_ref::<FilterExec>() {
        project_column(filter.projection().as_deref(), column)
    } else if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        find_column(projection.expr().iter().map(|item| &item.expr), column)
    } else if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        // Grouping sets replace keys with NULL.
        let group_by = aggregate.group_expr();
        find_column(group_by.expr().iter().map(|(key, _)| key), column)
            .filter(|_| !group_by.has_grouping_set())
    } else {
        is_identity(operator).then_some(column)
    }
}

/// Returns whether `operator` is a union of one input, which only hides the order of its rows.
pub(super) fn is_identity(operator: &PlanRef) -> bool {
    operator.is::<OperatorExec<Concat>>() && operator.children().len() == 1
}
