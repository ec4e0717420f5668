//! Recognises the fragments that differ only in their literals and their files.

use std::hash::{Hash, Hasher};

use xxhash_rust::xxh3::Xxh3;

use crate::PlanRef;
use crate::analysis::{list_operators, list_scans};
use datafusion::physical_plan::ExecutionPlan;

/// Returns a [`shoal_core::Stage::shape`]. The names of computed columns may contain literals, so
/// only those of scanned columns count.
pub(crate) fn hash_shape(plan: &PlanRef) -> u64 {
    let mut hasher = Xxh3::new();
    for operator in list_operators(plan) {
        operator.name().hash(&mut hasher);
        operator.schema().fields().iter().for_each(|field| field.data_type().hash(&mut hasher));
    }
    for scan in list_scans(plan) {
        scan.get_spec().table_name.hash(&mut hasher);
        scan.schema().fields().iter().for_each(|field| field.name().hash(&mut hasher));
    }
    hasher.finish()
}
