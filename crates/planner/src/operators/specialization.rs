//! Replaces operators of DataFusion with faster ones for their common cases.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use shoal_core::TestSwitch;

use super::OperatorExec;
use super::packed_sort::PackedSort;
use super::positional_window::PositionalWindow;
use crate::PlanRef;

/// Applies to a decoded `plan`. The replacements keep the properties of the originals.
pub fn specialize_operators(plan: PlanRef) -> Result<PlanRef> {
    if TestSwitch::NoFusion.is_enabled() || TestSwitch::CheckClaims.is_enabled() {
        return Ok(plan);
    }
    let replace = |operator: PlanRef| {
        let inputs = operator.children().into_iter().cloned().collect();
        Ok(if let Some(window) = PositionalWindow::from_plan(&operator) {
            Transformed::yes(OperatorExec::create_replacement(window, inputs, &operator))
        } else if let Some(sort) = PackedSort::from_plan(&operator) {
            Transformed::yes(OperatorExec::create_replacement(sort, inputs, &operator))
        } else {
            Transformed::no(operator)
        })
    };
    plan.transform_up(replace).data()
}
