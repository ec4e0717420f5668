//! Measures the latency and goodput that the scheduler's policy gives under load.
//!
//! The scheduler and the ledger protocol are the production code. Each node has compute threads, a
//! control thread, a cache and a link of limited bandwidth. Tasks have sizes, but no rows.

#[cfg(test)]
mod admission_tests;
mod execution;
#[cfg(test)]
mod known_bugs;
mod machine;
mod report;
#[cfg(test)]
mod tests;
mod workload;
mod world;
mod zones;

use clap::{Parser, ValueEnum};
use shoal_scheduler::Mechanism;

pub use self::report::LoadReport;
use self::zones::ZoneFault;

/// Measures latency and goodput in a simulated cluster
#[derive(Clone, Debug, Parser)]
pub struct LoadOptions {
    /// Determines the queries, the faults and every delay
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of nodes
    #[arg(long, default_value_t = 20)]
    pub nodes: usize,
    /// The number of zones, to which the nodes are assigned in turn
    #[arg(long, default_value_t = 1)]
    pub zones: usize,
    /// Starts the nodes without `--zone`, to measure what the labels gain
    #[arg(long)]
    pub hide_zones: bool,
    /// The fault of the first zone. The queries that are sent to it are not measured
    #[arg(long, value_enum, requires = "zones")]
    pub zone_fault: Option<ZoneFault>,
    /// Dedicates this many nodes to analysts, and the others to dashboards
    #[arg(long)]
    pub analyst_nodes: Option<usize>,
    /// The compute threads of each node
    #[arg(long, default_value_t = 4)]
    pub threads: u32,
    /// The cache of each node, in MB for each thread
    #[arg(long, default_value_t = 2000)]
    pub cache_megabytes: u64,
    /// A file that several attempts of a node miss at once is decoded only by the first to get a thread
    #[arg(long)]
    pub share_loads: bool,
    /// The bandwidth of each node's link in each direction, in MB/s for each thread
    #[arg(long, default_value_t = 40)]
    pub link_megabytes: u64,
    /// The queries
    #[arg(long, value_enum, default_value_t = WorkloadKind::Mixed)]
    pub workload: WorkloadKind,
    /// The offered compute time on warm caches, as a share of the cluster's
    #[arg(long, default_value_t = 0.4)]
    pub load: f64,
    /// Multiplies the compute time of the measured queries, and so their load
    #[arg(long, default_value_t = 1.0)]
    pub cost_factor: f64,
    /// The time for which each query takes a compute thread of its driver, as for planning, beyond `--load`.
    /// Above zero, a forwarded query also costs its first node 1 ms, and gets an accept record
    #[arg(long, default_value_t = 0)]
    pub driver_millis: u64,
    /// The share of all files that a compaction replaces when the measurement starts
    #[arg(long, default_value_t = 0.0)]
    pub compacted_share: f64,
    /// Adds a panel of this many CPU-seconds to `large-files`, as frequent as each other, beyond `--load`
    #[arg(long)]
    pub heavy_panel_seconds: Option<f64>,
    /// The seconds of low load before the measurement. Zero measures a cold start
    #[arg(long, default_value_t = 60)]
    pub warm_up: u64,
    /// The seconds of measured arrivals
    #[arg(long, default_value_t = 60)]
    pub duration: u64,
    /// The number of nodes that are slow. Others take their place every 20 s
    #[arg(long, default_value_t = 0)]
    pub slow_nodes: usize,
    /// Their slow resource
    #[arg(long, value_enum, default_value_t = SlowKind::Cpu)]
    pub slow_kind: SlowKind,
    /// How many times slower a slow CPU is
    #[arg(long, default_value_t = 10.0)]
    pub slowdown: f64,
    /// How many times slower some machines are, at all times
    #[arg(long, default_value_t = 1.0)]
    pub speed_ratio: f64,
    /// One machine in this many is one of those
    #[arg(long, default_value_t = 5)]
    pub slower_every: usize,
    /// The number of nodes whose threads run other work, such as incremental queries, when the measurement starts
    #[arg(long, default_value_t = 0)]
    pub stalled_nodes: usize,
    /// The seconds for which that work would occupy all threads of such a node
    #[arg(long, default_value_t = 4.0)]
    pub stall_seconds: f64,
    /// The seconds between two kills of a node, which is then replaced
    #[arg(long)]
    pub kill_every: Option<u64>,
    /// The share of attempts that take ten times as long
    #[arg(long, default_value_t = 0.0)]
    pub stragglers: f64,
    /// Gives each query an idempotency key, so that it is accepted before it starts
    #[arg(long)]
    pub keyed: bool,
    /// The scheduler's mechanisms to switch off
    #[arg(long, value_delimiter = ',')]
    pub disable: Vec<Mechanism>,
}

/// A model of one of `shoal-bench`'s workloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum WorkloadKind {
    /// Eight similar panels, which all aggregate the same files
    Uniform,
    /// Panels whose costs differ a thousandfold, a third of them with large shuffles, and analysts
    Mixed,
    /// Single queries over random days, whose few large tasks take up to 0.4 s each, and analysts
    LargeFiles,
    /// Single queries of one file each, which is drawn from 200 by a Zipf distribution
    HotFiles,
    /// Pages of cheap panels whose cost depends on a Zipf-distributed tenant, which no estimate sees;
    /// wallboards, half of them on one tick; drilldowns; and analysts
    Target,
    /// Lookups, light panels, and a panel with one shape and one scan, whose cost differs thirtyfold by
    /// shipper. The large shipper's runs are a tenth of that panel's, and count as the heavy panel
    Shippers,
    /// Single queries, nine tenths of which read up to four small files, and cost their driver about as much
    Light,
}

/// The resource of a node that is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SlowKind {
    /// The process runs for a part of every 20 ms
    Cpu,
    /// Traffic from peers takes 200 ms longer
    PeerLink,
    /// Store requests take 400 ms longer
    StoreLink,
}

/// Simulates one run.
pub fn run_load(options: &LoadOptions) -> LoadReport {
    world::LoadWorld::new(options.clone()).run()
}
