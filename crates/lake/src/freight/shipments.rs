//! The `shipments` fact table, from which the other fact tables are derived.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{
    AsArray, BooleanArray, Date32Array, Float64Array, Int32Array, Int64Array, RecordBatch,
    StringArray, TimestampMicrosecondArray,
};
use arrow::compute::filter_record_batch;
use rand::RngExt;
use rand_distr::{Exp1, StandardNormal};

use super::columns::BatchBuilder;
use super::dimensions::ForeignKeys;
use crate::iceberg::Partitioning;
use crate::spec::{END_MICROS, MICROS_PER_HOUR, Random, convert_to_day};

pub(crate) const TABLE_NAME: &str = "shipments";
pub(crate) const PARTITIONING: Partitioning = Partitioning::DayOfTimestamp("created_at");
pub(crate) const SHIPMENT_ID_FIELD_ID: i32 = 1;

/// Consignees of one shipper. Counts of distinct consignees therefore grow with the shipper count.
const CONSIGNEES_PER_SHIPPER: i64 = 5_000;

pub(crate) struct TransportMode {
    pub(crate) name: &'static str,
    percent: u32,
    median_weight_kg: f64,
    cents_per_kg: f64,
    typical_transit_hours: i32,
}

#[rustfmt::skip]
pub(crate) const TRANSPORT_MODES: [TransportMode; 6] = [
    TransportMode { name: "ltl", percent: 38, median_weight_kg: 450.0, cents_per_kg: 70.0, typical_transit_hours: 72 },
    TransportMode { name: "truckload", percent: 25, median_weight_kg: 9_000.0, cents_per_kg: 16.0, typical_transit_hours: 48 },
    TransportMode { name: "parcel", percent: 20, median_weight_kg: 8.0, cents_per_kg: 210.0, typical_transit_hours: 40 },
    TransportMode { name: "rail", percent: 8, median_weight_kg: 16_000.0, cents_per_kg: 9.0, typical_transit_hours: 130 },
    TransportMode { name: "ocean", percent: 5, median_weight_kg: 14_000.0, cents_per_kg: 14.0, typical_transit_hours: 480 },
    TransportMode { name: "air", percent: 4, median_weight_kg: 120.0, cents_per_kg: 460.0, typical_transit_hours: 20 },
];

/// Consecutive shipments of one day: the content of one file.
#[derive(Clone, Debug)]
pub(crate) struct ShipmentRange {
    pub(crate) ids: Range<i64>,
    pub(crate) created_micros: Range<i64>,
}

pub(crate) struct Shipment {
    pub(super) id: i64,
    pub(super) created_micros: i64,
    pub(super) shipper_id: i32,
    pub(super) origin_id: i32,
    pub(super) destination_id: i32,
    pub(super) charge_cents: i64,
    /// The total time in transit, which may end after [`END_MICROS`].
    pub(super) transit_hours: i32,
    carrier_id: Option<i32>,
    consignee_id: i64,
    mode: &'static TransportMode,
    service_level: &'static str,
    status: &'static str,
    pub(super) weight_kg: Option<f64>,
    piece_count: i32,
    surcharge_cents: Option<i64>,
    is_hazardous: bool,
}

impl Shipment {
    pub(super) fn get_day(&self) -> i32 {
        convert_to_day(self.created_micros)
    }

    fn get_delivered_hours(&self) -> Option<i32> {
        (self.status == "delivered").then_some(self.transit_hours)
    }
}

/// Generates the shipments of `range`, with `created_at` increasing with the ID.
pub(crate) fn generate_shipments(
    range: &ShipmentRange,
    keys: &ForeignKeys,
    random: &mut Random,
) -> Vec<Shipment> {
    let Range { start, end } = range.created_micros;
    let mut times: Vec<_> = range.ids.clone().map(|_| random.random_range(start..end)).collect();
    times.sort_unstable();
    let rows = range.ids.clone().zip(times);
    rows.map(|(id, created_micros)| generate_shipment(id, created_micros, keys, random)).collect()
}

fn generate_shipment(
    id: i64,
    created_micros: i64,
    keys: &ForeignKeys,
    random: &mut Random,
) -> Shipment {
    let shipper_id = keys.sample_shipper(random);
    let mode = sample_mode(random);
    let (service_level, price_factor) = match random.random_range(0..10) {
        0 => ("express", 1.6),
        1..=2 => ("economy", 0.85),
        _ => ("standard", 1.0),
    };
    let weight_kg = mode.median_weight_kg * (0.6 * random.sample::<f64, _>(StandardNormal)).exp();
    let rate = mode.cents_per_kg * price_factor * random.random_range(0.8..1.25);
    let charge_cents = 900 + (weight_kg * rate) as i64;
    let delay_factor = 0.6 + 0.35 * random.sample::<f64, _>(Exp1);
    let transit_hours = (f64::from(mode.typical_transit_hours) * delay_factor) as i32;
    let status = sample_status(created_micros, transit_hours, random);
    Shipment {
        id,
        created_micros,
        shipper_id,
        origin_id: keys.locations.sample_key(random),
        destination_id: keys.locations.sample_key(random),
        charge_cents,
        transit_hours,
        carrier_id: (status != "cancelled").then(|| keys.carriers.sample_key(random)),
        consignee_id: i64::from(shipper_id) * CONSIGNEES_PER_SHIPPER
            + (random.random::<f64>().powi(3) * CONSIGNEES_PER_SHIPPER as f64) as i64,
        mode,
        service_level,
        status,
        weight_kg: random.random_bool(0.97).then(|| (weight_kg * 10.0).round() / 10.0),
        piece_count: 1 + (4.0 * random.sample::<f64, _>(Exp1)) as i32,
        surcharge_cents: random
            .random_bool(0.8)
            .then(|| charge_cents * random.random_range(8..22) / 100),
        is_hazardous: random.random_bool(0.03),
    }
}

fn sample_mode(random: &mut Random) -> &'static TransportMode {
    let point = random.random_range(0..100);
    let mut cumulative_percent = 0;
    let mode = TRANSPORT_MODES.iter().find(|mode| {
        cumulative_percent += mode.percent;
        point < cumulative_percent
    });
    mode.expect("the percentages sum to 100")
}

/// Status depends on age, so that open shipments cluster in the newest partitions.
fn sample_status(created_micros: i64, transit_hours: i32, random: &mut Random) -> &'static str {
    let age_hours = (END_MICROS - created_micros) / MICROS_PER_HOUR;
    match random.random_range(0..100) {
        0..2 => "cancelled",
        2 => "exception",
        _ if age_hours >= transit_hours.into() => "delivered",
        _ if age_hours < 6 => "booked",
        _ => "in_transit",
    }
}

pub(crate) fn build_batch(shipments: &[Shipment]) -> RecordBatch {
    BatchBuilder::new(shipments)
        .add_required::<Int64Array, _>("shipment_id", |row| row.id)
        .add_required::<TimestampMicrosecondArray, _>("created_at", |row| row.created_micros)
        .add_required::<Int32Array, _>("shipper_id", |row| row.shipper_id)
        .add_optional::<Int32Array, _>("carrier_id", |row| row.carrier_id)
        .add_required::<Int64Array, _>("consignee_id", |row| row.consignee_id)
        .add_required::<Int32Array, _>("origin_id", |row| row.origin_id)
        .add_required::<Int32Array, _>("destination_id", |row| row.destination_id)
        .add_required::<StringArray, _>("transport_mode", |row| row.mode.name)
        .add_required::<StringArray, _>("service_level", |row| row.service_level)
        .add_required::<StringArray, _>("status", |row| row.status)
        .add_optional::<Float64Array, _>("weight_kg", |row| row.weight_kg)
        .add_required::<Int32Array, _>("piece_count", |row| row.piece_count)
        .add_money("freight_charge", |row| Some(row.charge_cents))
        .add_money("fuel_surcharge", |row| row.surcharge_cents)
        .add_required::<BooleanArray, _>("is_hazardous", |row| row.is_hazardous)
        .add_required::<Date32Array, _>("promised_date", |row| {
            row.get_day() + 1 + row.mode.typical_transit_hours / 24
        })
        .add_optional::<TimestampMicrosecondArray, _>("delivered_at", |row| {
            Some(row.created_micros + i64::from(row.get_delivered_hours()?) * MICROS_PER_HOUR)
        })
        .add_optional::<Int32Array, _>("transit_hours", Shipment::get_delivered_hours)
        .add_required::<StringArray, _>("tracking_number", |row| {
            format!("VF{:03}-{:010}", row.origin_id, row.id)
        })
        .build_batch()
}

/// Applies a copy-on-write update: deletes the cancelled shipments, and moves the booked ones
/// and those with an exception to `in_transit`.
pub(crate) fn update_statuses(batch: &RecordBatch) -> Result<RecordBatch> {
    let status_index = batch.schema_ref().index_of("status")?;
    let statuses = batch.column(status_index).as_string::<i32>();
    let is_retained = BooleanArray::from_unary(statuses, |status| status != "cancelled");
    let updated = statuses.iter().map(|status| match status {
        Some("booked" | "exception") => Some("in_transit"),
        other => other,
    });
    let mut columns = batch.columns().to_vec();
    columns[status_index] = Arc::new(updated.collect::<StringArray>());
    Ok(filter_record_batch(&RecordBatch::try_new(batch.schema(), columns)?, &is_retained)?)
}
