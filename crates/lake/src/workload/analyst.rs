//! The analyst mix: queries that shuffle fact rows, mostly on the skewed key `shipper_id`, and
//! return at most a few hundred rows.

use rand::RngExt;

use super::{WorkloadQuery, format_time_filter, sample_charge_filter};
use crate::spec::{LakeSpec, MICROS_PER_DAY, NEWEST_DAY, Random, convert_to_timestamp};

pub(super) const TEMPLATES: [fn(&Filters) -> WorkloadQuery; 8] = [
    generate_fact_join,
    generate_window,
    generate_exact_percentile,
    generate_top_per_key,
    generate_big_group_by,
    generate_distinct_per_key,
    generate_skewed_join,
    generate_multi_stage,
];

/// Predicates that select the same whole days in every fact table.
pub(super) struct Filters {
    /// On `shipments s`.
    shipments: String,
    /// The right-hand side of a predicate on a `ship_date` column.
    dates: String,
}

impl Filters {
    /// Samples a range of 4% to 8% of the lake's days, or one or two days of its history if it has
    /// one. Half of the ranges end at the newest such day.
    pub(super) fn sample_filters(spec: &LakeSpec, random: &mut Random) -> Self {
        let (lake_days, min_days, min_age_days) = match spec.get_history_days() {
            0 => (spec.days, spec.days.div_ceil(25), 0),
            history_days => (history_days, 1, spec.days),
        };
        let day_count = random.random_range(min_days..=2 * min_days).min(lake_days);
        let is_recent = random.random_bool(0.5);
        let age_days = if is_recent { 0 } else { random.random_range(0..=lake_days - day_count) };
        let end_micros =
            (i64::from(NEWEST_DAY) + 1 - i64::from(min_age_days + age_days)) * MICROS_PER_DAY;
        let start_micros = end_micros - i64::from(day_count) * MICROS_PER_DAY;
        let [first_date, last_date] =
            [start_micros, end_micros - 1].map(|micros| convert_to_timestamp(micros).date());
        let time_filter = format_time_filter(start_micros, end_micros);
        Self {
            shipments: format!("{time_filter} AND {}", sample_charge_filter(random)),
            dates: format!("BETWEEN DATE '{first_date}' AND DATE '{last_date}'"),
        }
    }
}

fn generate_fact_join(Filters { shipments, dates }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.transport_mode, i.payment_status, count(*) AS invoice_count, \
           sum(i.amount + coalesce(i.adjustment, 0) - s.freight_charge) AS margin \
         FROM freight.shipments s JOIN freight.invoices i ON i.shipment_id = s.shipment_id \
         WHERE {shipments} AND i.ship_date {dates} \
         GROUP BY s.transport_mode, i.payment_status"
    );
    WorkloadQuery::new_unordered("fact_join", sql)
}

fn generate_window(Filters { shipments, .. }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT shipper_id, count(*) AS increase_count, \
           max(freight_charge - previous_charge) AS largest_increase \
         FROM (SELECT s.shipper_id, s.freight_charge, lag(s.freight_charge) OVER \
             (PARTITION BY s.shipper_id ORDER BY s.created_at, s.shipment_id) AS previous_charge \
           FROM freight.shipments s WHERE {shipments}) t \
         WHERE freight_charge > previous_charge \
         GROUP BY shipper_id ORDER BY increase_count DESC, shipper_id LIMIT 50"
    );
    WorkloadQuery::new_ordered("window", sql)
}

fn generate_exact_percentile(Filters { shipments, .. }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.shipper_id, count(*) AS shipment_count, \
           percentile_cont(0.5) WITHIN GROUP (ORDER BY s.weight_kg) AS median_weight_kg, \
           percentile_cont(0.75) WITHIN GROUP (ORDER BY s.weight_kg) AS p75_weight_kg \
         FROM freight.shipments s WHERE {shipments} \
         GROUP BY s.shipper_id ORDER BY shipment_count DESC, s.shipper_id LIMIT 50"
    );
    WorkloadQuery::new_ordered("exact_percentile", sql)
}

fn generate_top_per_key(Filters { shipments, .. }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT shipper_id, charge_rank, shipment_id, tracking_number, freight_charge \
         FROM (SELECT s.shipper_id, s.shipment_id, s.tracking_number, s.freight_charge, \
             row_number() OVER (PARTITION BY s.shipper_id \
               ORDER BY s.freight_charge DESC NULLS LAST, s.shipment_id) AS charge_rank \
           FROM freight.shipments s WHERE {shipments}) t \
         WHERE charge_rank <= 3 \
         ORDER BY freight_charge DESC NULLS LAST, shipment_id, charge_rank LIMIT 200"
    );
    WorkloadQuery::new_ordered("top_per_key", sql)
}

fn generate_big_group_by(Filters { shipments, .. }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.shipper_id, s.origin_id, s.destination_id, count(*) AS shipment_count, \
           sum(s.freight_charge) AS revenue, avg(s.weight_kg) AS mean_weight_kg \
         FROM freight.shipments s WHERE {shipments} \
         GROUP BY s.shipper_id, s.origin_id, s.destination_id \
         ORDER BY revenue DESC NULLS LAST, s.shipper_id, s.origin_id, s.destination_id LIMIT 100"
    );
    WorkloadQuery::new_ordered("big_group_by", sql)
}

fn generate_distinct_per_key(Filters { shipments, .. }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.shipper_id, count(DISTINCT s.consignee_id) AS consignee_count \
         FROM freight.shipments s WHERE {shipments} \
         GROUP BY s.shipper_id ORDER BY consignee_count DESC, s.shipper_id LIMIT 50"
    );
    WorkloadQuery::new_ordered("distinct_per_key", sql)
}

/// An outer join on the skewed key alone, whose output has as many rows as its left input.
fn generate_skewed_join(Filters { shipments, dates }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "WITH billing AS (SELECT i.shipper_id, max(i.amount) AS largest_invoice \
           FROM freight.invoices i WHERE i.ship_date {dates} GROUP BY i.shipper_id) \
         SELECT s.service_level, count(*) AS shipment_count, \
           count(b.shipper_id) AS billed_count, \
           count(*) FILTER (WHERE s.freight_charge > b.largest_invoice) AS outlier_count \
         FROM freight.shipments s LEFT JOIN billing b ON b.shipper_id = s.shipper_id \
         WHERE {shipments} GROUP BY s.service_level ORDER BY s.service_level"
    );
    WorkloadQuery::new_ordered("skewed_join", sql)
}

fn generate_multi_stage(Filters { shipments, dates }: &Filters) -> WorkloadQuery {
    let sql = format!(
        "WITH tracking AS (SELECT e.shipment_id, count(*) AS event_count, \
             count(*) FILTER (WHERE e.event_type = 'delayed') AS delay_count \
           FROM freight.tracking_events e WHERE e.ship_date {dates} GROUP BY e.shipment_id), \
         billing AS (SELECT i.shipment_id, i.amount FROM freight.invoices i \
           WHERE i.ship_date {dates} AND i.payment_status <> 'disputed'), \
         totals AS (SELECT s.shipper_id, count(*) AS shipment_count, \
             sum(t.event_count) AS event_count, sum(t.delay_count) AS delay_count, \
             sum(b.amount) AS billed_amount \
           FROM freight.shipments s JOIN tracking t ON t.shipment_id = s.shipment_id \
             LEFT JOIN billing b ON b.shipment_id = s.shipment_id \
           WHERE {shipments} GROUP BY s.shipper_id), \
         ranking AS (SELECT p.industry, p.shipper_name, x.shipment_count, x.event_count, \
             x.delay_count, x.billed_amount, row_number() OVER (PARTITION BY p.industry \
               ORDER BY x.delay_count DESC, x.shipper_id) AS delay_rank \
           FROM totals x JOIN freight.shippers p ON p.shipper_id = x.shipper_id) \
         SELECT industry, delay_rank, shipper_name, shipment_count, event_count, delay_count, \
           billed_amount \
         FROM ranking WHERE delay_rank <= 5 ORDER BY industry NULLS LAST, delay_rank"
    );
    WorkloadQuery::new_ordered("multi_stage", sql)
}
