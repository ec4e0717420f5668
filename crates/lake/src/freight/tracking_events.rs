//! The `tracking_events` fact table: the scans of the shipments that carry a tracker.

use arrow::array::{
    Date32Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::columns::BatchBuilder;
use super::dimensions::ForeignKeys;
use super::shipments::Shipment;
use crate::iceberg::Partitioning;
use crate::spec::{Benchmark, END_MICROS, MICROS_PER_HOUR, Random};

pub(crate) const TABLE_NAME: &str = "tracking_events";
pub(crate) const PARTITIONING: Partitioning = Partitioning::IdentityOfDate("ship_date");
const REMARKS: [&str; 5] = [
    "Held at terminal: paperwork incomplete",
    "Weather delay, rerouted",
    "Consignee's dock closed; second attempt scheduled",
    "Packaging damaged, contents inspected",
    "Seal replaced after customs inspection",
];

struct TrackingEvent<'a> {
    shipment: &'a Shipment,
    index: i32,
    event_micros: i64,
    event_type: &'static str,
    location_id: i32,
    temperature_celsius: Option<f64>,
    remark: Option<&'static str>,
}

pub(crate) fn generate_batch(
    shipments: &[Shipment],
    benchmark: Benchmark,
    keys: &ForeignKeys,
    random: &mut Random,
) -> RecordBatch {
    let counts = benchmark.get_cardinalities();
    let mut events = Vec::new();
    for shipment in shipments {
        if random.random_bool(counts.tracked_share) {
            let last_index = random.random_range(counts.last_event_indexes.clone());
            append_events(&mut events, shipment, last_index, keys, random);
        }
    }
    events.sort_by_key(|event| event.event_micros);
    BatchBuilder::new(&events)
        .add_required::<Int64Array, _>("shipment_id", |row| row.shipment.id)
        .add_required::<Int32Array, _>("event_index", |row| row.index)
        .add_required::<Int32Array, _>("shipper_id", |row| row.shipment.shipper_id)
        .add_required::<Date32Array, _>("ship_date", |row| row.shipment.get_day())
        .add_required::<TimestampMicrosecondArray, _>("event_at", |row| row.event_micros)
        .add_required::<StringArray, _>("event_type", |row| row.event_type)
        .add_required::<Int32Array, _>("location_id", |row| row.location_id)
        .add_optional::<Float64Array, _>("temperature_celsius", |row| row.temperature_celsius)
        .add_optional::<StringArray, _>("remark", |row| row.remark)
        .build_batch()
}

/// Appends the events of `shipment` that happen before [`END_MICROS`].
fn append_events<'a>(
    events: &mut Vec<TrackingEvent<'a>>,
    shipment: &'a Shipment,
    last_index: i32,
    keys: &ForeignKeys,
    random: &mut Random,
) {
    let transit_micros = i64::from(shipment.transit_hours) * MICROS_PER_HOUR;
    let is_refrigerated = random.random_bool(0.3);
    for index in 0..=last_index {
        let event_micros =
            shipment.created_micros + transit_micros * i64::from(index) / i64::from(last_index);
        if event_micros >= END_MICROS {
            return;
        }
        let (event_type, location_id) = match index {
            0 => ("picked_up", shipment.origin_id),
            _ if index == last_index => ("delivered", shipment.destination_id),
            _ if random.random_bool(0.1) => ("delayed", keys.locations.sample_key(random)),
            _ => ("hub_scan", keys.locations.sample_key(random)),
        };
        events.push(TrackingEvent {
            shipment,
            index,
            event_micros,
            event_type,
            location_id,
            temperature_celsius: is_refrigerated
                .then(|| f64::from(random.random_range(-200..80)) / 10.0),
            remark: REMARKS.choose(random).copied().filter(|_| event_type == "delayed"),
        });
    }
}
