//! What operators see of a cluster: its nodes, its queries and where their time went.
//!
//! Each node keeps a [`History`] of the queries that it drove, and replicates it to two peers.
//! A [`Monitor`] answers for the whole cluster with one request to each member, and a
//! [`QueryLog`] writes all members' histories to one file for each interval. No query waits for
//! any of this, and no answer depends on it.

mod analysis;
mod capacity;
mod causes;
mod cost_replicas;
mod costs;
mod departures;
mod error_causes;
mod explain;
mod fingerprint;
mod history;
mod latency;
mod local_spools;
mod log_files;
mod log_manifests;
mod log_recovery;
mod log_rows;
mod monitor;
mod nodes;
mod overview;
mod partial_records;
mod planning;
mod query_log;
mod record;
mod rejections;
mod replicas;
mod resources;
mod tables;
#[cfg(test)]
mod tests;
mod trace;
mod usage;

pub use analysis::QueryReport;
pub use causes::UnprunedScan;
pub use costs::{CostDimension, CostRanking, CostSelection};
pub use error_causes::report_query_quota;
pub use history::{History, PlanningTimes};
pub use latency::{LATENCY_BUCKETS_SECONDS, LATENCY_METRIC};
pub use log_manifests::ManifestLogger;
pub use monitor::{Monitor, MonitoredNode};
pub use nodes::{NodeCondition, NodeRecord, NodeStatus};
pub use overview::Overview;
pub use planning::PlanningGuard;
pub use query_log::{LogLedger, QueryLog};
pub use record::{DrivenQuery, QueryRecord, Statement, truncate_application_name};
pub use rejections::Rejection;
pub use resources::{ResourceSample, SAMPLE_INTERVAL};
pub use tables::{
    create_capacity_batch, create_cost_batch, create_empty_log_batch, create_node_batch,
    create_query_batch, create_resource_batch,
};
pub use trace::StatementTrace;
