//! Refuses a query that would scan more than its user may.

use bytesize::ByteSize;
use shoal_core::{Error, ErrorKind, Result};

use crate::PlanRef;
use crate::analysis::list_scans;

/// Fails if the estimated size of the scans of `plan` exceeds `limit_bytes`. Those for whose
/// [`shoal_scan::ScanSpec::table_name`] `is_exempt` holds do not count.
pub fn check_scan_size(
    plan: &PlanRef,
    limit_bytes: u64,
    is_exempt: impl Fn(&str) -> bool,
) -> Result<()> {
    let scans = Vec::from_iter(list_scans(plan).filter(|it| !is_exempt(&it.get_spec().table_name)));
    let total_bytes = scans.iter().map(|it| it.estimate_total_bytes()).fold(0, u64::saturating_add);
    let largest = scans.iter().max_by_key(|scan| scan.estimate_total_bytes());
    let Some(largest) = largest.filter(|_| total_bytes > limit_bytes) else { return Ok(()) };
    let message = format!(
        "the query would scan about {}, which exceeds limits.scan_size ({}); its largest scan reads \
         {} of {}: select fewer columns, or filter on a column by which files are pruned",
        ByteSize(total_bytes),
        ByteSize(limit_bytes),
        ByteSize(largest.estimate_total_bytes()),
        largest.get_spec().table_name,
    );
    Err(Error::new(ErrorKind::LimitExceeded, message))
}
