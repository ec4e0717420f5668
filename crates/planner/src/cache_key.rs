//! Identifies the fragments whose partial results a worker may cache.

use datafusion::common::Result;

use itertools::Itertools;
use shoal_scan::{TableScanExec, remove_ranges};
use xxhash_rust::xxh3::xxh3_128;

use crate::analysis::{has_volatile_expression, is_reducing, list_operators, list_scans};
use crate::codec::encode_plan;
use crate::nesting::run_with_stack;
use crate::{PlanRef, StagedPlan};

pub(crate) fn add_cache_keys(mut plan: StagedPlan) -> Result<StagedPlan> {
    for stage in &mut plan.stages {
        stage.fragment.cache_key = compute_cache_key(&stage.fragment.plan)?;
    }
    Ok(plan)
}

/// Returns a key if `plan` reduces the splits of one scan, and its encoding holds all else that
/// its output depends on.
fn compute_cache_key(plan: &PlanRef) -> Result<Option<u128>> {
    let is_self_contained = |operator: &PlanRef| {
        (!operator.children().is_empty() || operator.is::<TableScanExec>())
            && !has_volatile_expression(operator)
    };
    let is_cacheable = is_reducing(plan)
        && list_operators(plan).all(is_self_contained)
        && list_scans(plan).filter(|scan| scan.get_splits().is_empty()).exactly_one().is_ok();
    if !is_cacheable {
        return Ok(None);
    }
    Ok(Some(xxh3_128(&encode_plan(&run_with_stack(|| remove_ranges(plan.clone()))?)?)))
}
