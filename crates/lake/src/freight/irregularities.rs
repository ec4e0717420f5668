//! What makes the column bounds of a mixed lake misleading: unordered IDs and outliers.

use rand::RngExt;
use xxhash_rust::xxh3::xxh3_64;

use super::shipments::Shipment;
use crate::spec::{LakeSpec, Random};

/// IDs are permuted within blocks of this size, which is a power of two.
const ID_BLOCK_SIZE: i64 = 4096;
/// Each booking system issues the IDs of one residue class, and has its own delay.
const BOOKING_SYSTEM_COUNT: i64 = 64;
const MAX_DELAY_DAYS: i64 = 3;
const OUTLIER_SHARE: f64 = 0.001;
const MAX_OUTLIER_FACTOR: f64 = 10_000.0;

/// Maps consecutive IDs injectively to IDs that arrive up to [`MAX_DELAY_DAYS`] out of order.
pub(crate) fn reorder_ids(shipments: &mut [Shipment], spec: &LakeSpec) {
    let rows_per_day = (spec.shipment_rows / u64::from(spec.days)) as i64;
    let max_delay = MAX_DELAY_DAYS * rows_per_day / BOOKING_SYSTEM_COUNT;
    for Shipment { id, .. } in shipments {
        let (block, offset) = (*id / ID_BLOCK_SIZE, *id % ID_BLOCK_SIZE);
        let odd_multiplier = i64::from(xxh3_64(&block.to_le_bytes()) as u32 | 1);
        let permuted = block * ID_BLOCK_SIZE + offset * odd_multiplier % ID_BLOCK_SIZE;
        let system = permuted % BOOKING_SYSTEM_COUNT;
        let delay = max_delay * system.pow(4) / BOOKING_SYSTEM_COUNT.pow(4);
        *id = permuted + (max_delay - delay) * BOOKING_SYSTEM_COUNT;
    }
}

/// Multiplies the charge and the weight of a few shipments by a Pareto-distributed factor.
pub(crate) fn add_outliers(shipments: &mut [Shipment], random: &mut Random) {
    for shipment in shipments {
        if random.random_bool(OUTLIER_SHARE) {
            let factor = random.random::<f64>().powi(-2).min(MAX_OUTLIER_FACTOR).round();
            shipment.charge_cents *= factor as i64;
            shipment.weight_kg = shipment.weight_kg.map(|weight| (weight * factor).round());
        }
    }
}
