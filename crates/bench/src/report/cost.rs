//! What a run would cost in a cloud, at the prices that `docs/contributing/target-benchmark.md` assumes.

use serde::Serialize;

use crate::output::RunSummary;

const DOLLARS_PER_CORE_HOUR: f64 = 0.05;
const DOLLARS_PER_READ: f64 = 0.0004 / 1e3;
const DOLLARS_PER_WRITE_OR_LISTING: f64 = 0.005 / 1e3;
/// A cent for each gigabyte at the sender, and one at the receiver.
const DOLLARS_PER_CROSS_ZONE_BYTE: f64 = 0.02 / 1e9;

/// Dollars per million answered queries.
#[derive(Serialize)]
pub(super) struct Cost {
    pub(super) cores: f64,
    pub(super) store_requests: f64,
    pub(super) cross_zone_traffic: f64,
}

impl Cost {
    pub(super) fn compute(run: &RunSummary, answer_count: usize) -> Self {
        let hours = (run.end_micros - run.start_micros) as f64 / 3600e6;
        let core_hours = run.provisioned_core_count.unwrap_or(0) as f64 * hours;
        let request_dollars =
            run.store_counters.iter().map(|(name, count)| count * get_price(name));
        let cross_zone_bytes = run.peer_bytes.unwrap_or_default().cross_zone as f64;
        let scale = 1e6 / answer_count as f64;
        Self {
            cores: scale * core_hours * DOLLARS_PER_CORE_HOUR,
            store_requests: scale * request_dollars.sum::<f64>(),
            cross_zone_traffic: scale * cross_zone_bytes * DOLLARS_PER_CROSS_ZONE_BYTE,
        }
    }
}

/// Returns the price of one unit of the stand-in's counter `name`. The catalog's requests are free.
fn get_price(name: &str) -> f64 {
    match name.split_once(".requests.") {
        None | Some(("buckets._iceberg", _)) => 0.0,
        Some((_, "DeleteObject" | "DeleteObjects" | "AbortMultipartUpload")) => 0.0,
        Some((_, "GetObject" | "HeadObject" | "Other")) => DOLLARS_PER_READ,
        Some(_) => DOLLARS_PER_WRITE_OR_LISTING,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::PeerBytes;

    #[test]
    fn prices_cores_requests_and_traffic_between_zones() {
        let counters = [
            ("buckets.lake.requests.GetObject", 10e6),
            ("buckets.lake.requests.ListObjects", 1e6),
            ("buckets.lake.read_bytes", 1e12),
            ("buckets.ledger.requests.PutObject", 1e6),
            ("buckets._iceberg.requests.GetObject", 1e9),
        ];
        let run = RunSummary {
            end_micros: 3_600_000_000,
            provisioned_core_count: Some(120),
            store_counters: counters.map(|(name, count)| (name.to_owned(), count)).into(),
            peer_bytes: Some(PeerBytes { same_zone: 1 << 50, cross_zone: 500_000_000_000 }),
            ..Default::default()
        };
        let Cost { cores, store_requests, cross_zone_traffic } = Cost::compute(&run, 2_000_000);
        let cents = [cores, store_requests, cross_zone_traffic].map(|it| (100.0 * it).round());
        assert_eq!(cents, [300.0, 700.0, 500.0]);
    }
}
