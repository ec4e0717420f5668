//! The `invoices` fact table: one row for a quarter of the shipments.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Date32Array, Int32Array, Int64Array, RecordBatch, StringArray};
use rand::RngExt;
use uuid::Uuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::columns::BatchBuilder;
use super::shipments::Shipment;
use crate::iceberg::Partitioning;
use crate::spec::{Benchmark, NEWEST_DAY, Random};

pub(crate) const TABLE_NAME: &str = "invoices";
pub(crate) const PARTITIONING: Partitioning = Partitioning::IdentityOfDate("ship_date");
const PAYMENT_TERM_DAYS: i32 = 30;

struct Invoice<'a> {
    shipment: &'a Shipment,
    amount_cents: i64,
    /// Negative for a credit note.
    adjustment_cents: Option<i64>,
    paid_day: Option<i32>,
    is_disputed: bool,
}

pub(crate) fn generate_batch(
    shipments: &[Shipment],
    benchmark: Benchmark,
    random: &mut Random,
) -> RecordBatch {
    let share = benchmark.get_cardinalities().invoiced_share;
    let invoices: Vec<_> =
        shipments.iter().filter_map(|shipment| generate_invoice(shipment, share, random)).collect();
    let builder = BatchBuilder::new(&invoices)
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
        });
    match benchmark {
        Benchmark::First => builder.build_batch(),
        Benchmark::Mixed => builder
            .add_required::<StringArray, _>("reference_number", |row| {
                format_reference_number(row.shipment.id)
            })
            .add_required::<StringArray, _>("purchase_order_number", |row| {
                format_purchase_order_number(row.shipment.id)
            })
            .build_batch(),
    }
}

pub(crate) fn format_reference_number(shipment_id: i64) -> String {
    Uuid::from_u128(xxh3_128(&shipment_id.to_le_bytes())).to_string()
}

pub(crate) fn format_purchase_order_number(shipment_id: i64) -> String {
    format!("PO-{:013}", xxh3_64(&shipment_id.to_le_bytes()) >> 24)
}

/// Marks all invoices of `batch` as paid on the newest day.
pub(crate) fn record_payments(batch: &RecordBatch) -> Result<RecordBatch> {
    let (schema, mut columns, row_count) = batch.clone().into_parts();
    columns[schema.index_of("paid_date")?] =
        Arc::new(Date32Array::from_value(NEWEST_DAY, row_count));
    columns[schema.index_of("payment_status")?] =
        Arc::new(StringArray::from(vec!["paid"; row_count]));
    Ok(RecordBatch::try_new(schema, columns)?)
}

fn generate_invoice<'a>(
    shipment: &'a Shipment,
    share: f64,
    random: &mut Random,
) -> Option<Invoice<'a>> {
    random.random_bool(share).then(|| {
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
