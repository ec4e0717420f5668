//! The `invoices` fact table: one row for a quarter of the shipments.

use arrow::array::{Date32Array, Int32Array, Int64Array, RecordBatch, StringArray};
use rand::RngExt;

use super::columns::BatchBuilder;
use super::shipments::Shipment;
use crate::iceberg::Partitioning;
use crate::spec::{NEWEST_DAY, Random};

pub(crate) const TABLE_NAME: &str = "invoices";
pub(crate) const PARTITIONING: Partitioning = Partitioning::IdentityOfDate("ship_date");
const INVOICED_SHARE: f64 = 0.25;
const PAYMENT_TERM_DAYS: i32 = 30;

struct Invoice<'a> {
    shipment: &'a Shipment,
    amount_cents: i64,
    /// Negative for a credit note.
    adjustment_cents: Option<i64>,
    paid_day: Option<i32>,
    is_disputed: bool,
}

pub(crate) fn generate_batch(shipments: &[Shipment], random: &mut Random) -> RecordBatch {
    let invoices: Vec<_> =
        shipments.iter().filter_map(|shipment| generate_invoice(shipment, random)).collect();
    BatchBuilder::new(&invoices)
        .add_required::<StringArray, _>("invoice_number", |row| {
            format!("INV-{:010}", row.shipment.id)
        })
        .add_required::<Int64Array, _>("shipment_id", |row| row.shipment.id)
        .add_required::<Int32Array, _>("shipper_id", |row| row.shipment.shipper_id)
        .add_required::<Date32Array, _>("ship_date", |row| row.shipment.get_day())
        .add_required::<Date32Array, _>("due_date", |row| {
            row.shipment.get_day() + PAYMENT_TERM_DAYS
        })
        .add_optional::<Date32Array, _>("paid_date", |row| row.paid_day)
        .add_money("amount", |row| Some(row.amount_cents))
        .add_money("adjustment", |row| row.adjustment_cents)
        .add_required::<StringArray, _>("payment_status", |row| match row.paid_day {
            Some(_) => "paid",
            None if row.is_disputed => "disputed",
            None => "open",
        })
        .build_batch()
}

fn generate_invoice<'a>(shipment: &'a Shipment, random: &mut Random) -> Option<Invoice<'a>> {
    random.random_bool(INVOICED_SHARE).then(|| {
        let is_disputed = random.random_bool(0.04);
        let paid_day = shipment.get_day() + random.random_range(1..2 * PAYMENT_TERM_DAYS);
        Invoice {
            shipment,
            amount_cents: shipment.charge_cents * random.random_range(100..130) / 100,
            adjustment_cents: random
                .random_bool(0.1)
                .then(|| shipment.charge_cents * random.random_range(-20..10) / 100),
            paid_day: (!is_disputed && paid_day <= NEWEST_DAY).then_some(paid_day),
            is_disputed,
        }
    })
}
