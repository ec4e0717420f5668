//! The eight panels of a dashboard. Each reads `shipments s` under the refresh's `filter`.

use rand::RngExt;

use super::{PANEL_COUNT, WorkloadQuery, sample_charge_filter};
use crate::freight::dimensions::{ForeignKeys, REGIONS};
use crate::freight::shipments::TRANSPORT_MODES;
use crate::spec::Random;

pub(super) const PANELS: [fn(&str, &DashboardParameters) -> WorkloadQuery; PANEL_COUNT] = [
    generate_kpi,
    generate_filtered_group_by,
    generate_time_series,
    generate_one_shipper,
    generate_carrier_join,
    generate_region_join,
    generate_top_shippers,
    generate_count_distinct,
];

/// A dashboard's variables. Keys are as skewed as in the data.
#[derive(Clone, Debug)]
pub(super) struct DashboardParameters {
    pub(super) charge_filter: String,
    shipper_id: i32,
    transport_mode: &'static str,
    region: &'static str,
    max_piece_count: u32,
}

impl DashboardParameters {
    pub(super) fn sample_parameters(keys: &ForeignKeys, random: &mut Random) -> Self {
        // The minimum of two uniform indexes favours the common modes, which are listed first.
        let mut sample_index = || random.random_range(0..TRANSPORT_MODES.len());
        let mode_index = sample_index().min(sample_index());
        Self {
            charge_filter: sample_charge_filter(random),
            shipper_id: keys.sample_shipper(random),
            transport_mode: TRANSPORT_MODES[mode_index].name,
            region: REGIONS[random.random_range(0..REGIONS.len())],
            max_piece_count: random.random_range(3..12),
        }
    }
}

fn generate_kpi(filter: &str, _: &DashboardParameters) -> WorkloadQuery {
    let sql = format!(
        "SELECT count(*) AS shipment_count, sum(s.freight_charge) AS revenue, \
           sum(s.fuel_surcharge) AS surcharges, \
           count(*) FILTER (WHERE s.status = 'exception') AS exception_count, \
           avg(CAST(s.transit_hours AS double precision)) AS mean_transit_hours, \
           max(s.created_at) AS latest_created_at \
         FROM freight.shipments s WHERE {filter}"
    );
    WorkloadQuery::new_unordered("kpi", sql)
}

fn generate_filtered_group_by(filter: &str, parameters: &DashboardParameters) -> WorkloadQuery {
    let DashboardParameters { max_piece_count, .. } = parameters;
    let sql = format!(
        "SELECT s.transport_mode, s.status, count(*) AS shipment_count, \
           sum(s.freight_charge) AS revenue, avg(s.weight_kg) AS mean_weight_kg \
         FROM freight.shipments s WHERE {filter} AND s.piece_count <= {max_piece_count} \
         GROUP BY s.transport_mode, s.status"
    );
    WorkloadQuery::new_unordered("filtered_group_by", sql)
}

fn generate_time_series(filter: &str, parameters: &DashboardParameters) -> WorkloadQuery {
    let DashboardParameters { transport_mode, .. } = parameters;
    let sql = format!(
        "SELECT date_trunc('day', s.created_at) AS period_start, count(*) AS shipment_count, \
           sum(s.freight_charge) AS revenue, sum(s.weight_kg) AS total_weight_kg \
         FROM freight.shipments s WHERE {filter} AND s.transport_mode = '{transport_mode}' \
         GROUP BY 1 ORDER BY 1"
    );
    WorkloadQuery::new_ordered("time_series", sql)
}

fn generate_one_shipper(filter: &str, parameters: &DashboardParameters) -> WorkloadQuery {
    let DashboardParameters { shipper_id, .. } = parameters;
    let sql = format!(
        "SELECT s.service_level, s.status, count(*) AS shipment_count, \
           sum(s.piece_count) AS total_pieces, sum(s.freight_charge) AS revenue \
         FROM freight.shipments s WHERE {filter} AND s.shipper_id = {shipper_id} \
         GROUP BY s.service_level, s.status ORDER BY s.service_level, s.status"
    );
    WorkloadQuery::new_ordered("one_shipper", sql)
}

fn generate_carrier_join(filter: &str, _: &DashboardParameters) -> WorkloadQuery {
    let sql = format!(
        "SELECT c.carrier_name, count(*) AS shipment_count, \
           sum(CASE WHEN CAST(s.delivered_at AS date) > s.promised_date THEN 1 ELSE 0 END) \
             AS late_count \
         FROM freight.shipments s JOIN freight.carriers c ON c.carrier_id = s.carrier_id \
         WHERE {filter} \
         GROUP BY c.carrier_name ORDER BY late_count DESC, c.carrier_name LIMIT 15"
    );
    WorkloadQuery::new_ordered("carrier_join", sql)
}

fn generate_region_join(filter: &str, parameters: &DashboardParameters) -> WorkloadQuery {
    let DashboardParameters { region, .. } = parameters;
    let sql = format!(
        "SELECT p.industry, count(*) AS shipment_count, sum(s.freight_charge) AS revenue \
         FROM freight.shipments s JOIN freight.locations l ON l.location_id = s.origin_id \
           JOIN freight.shippers p ON p.shipper_id = s.shipper_id \
         WHERE {filter} AND l.region = '{region}' \
         GROUP BY p.industry ORDER BY p.industry NULLS LAST"
    );
    WorkloadQuery::new_ordered("region_join", sql)
}

fn generate_top_shippers(filter: &str, _: &DashboardParameters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.shipper_id, sum(s.freight_charge) AS revenue, count(*) AS shipment_count \
         FROM freight.shipments s WHERE {filter} AND s.status <> 'cancelled' \
         GROUP BY s.shipper_id ORDER BY revenue DESC NULLS LAST, s.shipper_id LIMIT 20"
    );
    WorkloadQuery::new_ordered("top_shippers", sql)
}

fn generate_count_distinct(filter: &str, _: &DashboardParameters) -> WorkloadQuery {
    let sql = format!(
        "SELECT s.transport_mode, count(DISTINCT s.shipper_id) AS shipper_count \
         FROM freight.shipments s WHERE {filter} \
         GROUP BY s.transport_mode ORDER BY s.transport_mode"
    );
    WorkloadQuery::new_ordered("count_distinct", sql)
}
