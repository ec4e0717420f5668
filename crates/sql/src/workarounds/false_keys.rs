//! Keeps DataFusion from skipping a sort because it takes the wrong column for a unique key.
//!
//! An aggregate declares its keys unique by their indexes, and a projection that moves them doesn't
//! update those. Rows that are already sorted by the column now at such an index then count as
//! sorted by any further keys. Both the optimiser and a running sort decide that, so the keys are
//! wrapped in a function, which matches no existing order.

use std::mem;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::datasource::source_as_provider;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use crate::kernels::IDENTITY;

/// Returns whether the rows of `plan` may have both an order and the keys of an aggregate.
pub(crate) fn may_have_false_key(plan: &LogicalPlan) -> Result<bool> {
    let groups = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_)))
    };
    // An aggregate keeps the order of an input that is sorted by its keys.
    plan.exists(|node| {
        Ok(creates_order(node)? && node.exists(groups)?
            || groups(node)? && node.exists(creates_order)?)
    })
}

fn creates_order(node: &LogicalPlan) -> Result<bool> {
    Ok(match node {
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::TableScan(scan) => {
            source_as_provider(&scan.source).is_ok_and(|table| table.is::<GenerateSeriesTable>())
        }
        _ => false,
    })
}

/// Wraps the first `leading_count` of `keys`, any of which a sort may start with. A single key is
/// never mistaken.
pub(crate) fn hide_keys(
    keys: Vec<&mut Expr>,
    leading_count: usize,
    schema: &DFSchema,
) -> Result<()> {
    let wrapped_count = if keys.len() > 1 { leading_count.max(1) } else { 0 };
    for key in keys.into_iter().take(wrapped_count) {
        let data_type = key.get_type(schema)?;
        *key = IDENTITY.call([mem::take(key)], &data_type)?;
    }
    Ok(())
}
