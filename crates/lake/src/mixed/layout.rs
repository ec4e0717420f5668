//! The files of a mixed lake: one for each day of the history, and many for the recent days.

use rand::RngExt;

use crate::freight::shipments::ShipmentRange;
use crate::spec::{END_MICROS, LakeSpec, MICROS_PER_DAY, NEWEST_DAY};

/// The newest partitions, which have not been compacted.
const RECENT_DAYS: u32 = 2;

/// Returns the shipments of each file. The rate of shipments varies by a tenth between files, and
/// the total is exactly `shipment_rows`.
pub(crate) fn plan_files(spec: &LakeSpec) -> Vec<ShipmentRange> {
    let random = &mut spec.create_random("file sizes");
    let (mut slices, mut total_weight) = (Vec::new(), 0);
    for age_days in (0..spec.days).rev() {
        let day_start = (i64::from(NEWEST_DAY) - i64::from(age_days)) * MICROS_PER_DAY;
        let file_count = if age_days < RECENT_DAYS { spec.files_per_day.into() } else { 1 };
        let get_start =
            |index: i64| END_MICROS.min(day_start + MICROS_PER_DAY * index / file_count);
        for index in 0..file_count {
            let micros = get_start(index)..get_start(index + 1);
            total_weight += (micros.end - micros.start) as u128 * random.random_range(95..=105);
            slices.push((micros, total_weight));
        }
    }
    let mut next_id = 1;
    let ranges = slices.into_iter().map(|(created_micros, cumulative_weight)| {
        let last_id = (u128::from(spec.shipment_rows) * cumulative_weight / total_weight) as i64;
        let ids = next_id..last_id + 1;
        next_id = ids.end;
        ShipmentRange { ids, created_micros }
    });
    ranges.filter(|range| !range.ids.is_empty()).collect()
}
