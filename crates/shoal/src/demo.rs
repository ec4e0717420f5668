//! `shoal demo`: a lake, a store, a cluster, dashboards and faults, from one binary.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use shoal_bench::driver::{ClientOptions, RateStep, StartTime, Traffic, drive_traffic};
use shoal_bench::faults::{Fault, FaultEvent, inject_faults};
use shoal_bench::lake::commit_changes;
use shoal_bench::launcher::{LaunchOptions, LocalCluster};
use shoal_bench::nodes::NodeInfo;
use shoal_bench::process::{get_core_count, listen_for_shutdown};
use shoal_bench::record::RequestRecord;
use shoal_bench::report::{Quantiles, format_millis};
use shoal_bench::stand_in::{CATALOG_URL, create_buckets, create_launch_options};
use shoal_lake::{Lake, LakeSpec, WorkloadMode};
use shoal_store::{Profile, StoreOptions, StoreServer};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::interval_at;

/// An unoptimized build scans about a tenth as fast.
const SHIPMENTS_PER_CORE: u64 = if cfg!(debug_assertions) { 20_000 } else { 200_000 };
/// More cores than this do not make the demo larger: it has to start within seconds.
const MAX_CORE_COUNT: usize = 16;
const UNLIMITED_DURATION: Duration = Duration::from_secs(u32::MAX as u64);
/// The longest time for which the demo shows the healthy cluster, and then the slow node.
const MAX_PHASE_DURATION: Duration = Duration::from_secs(10);
const PRINT_INTERVAL: Duration = Duration::from_secs(2);
const COMMIT_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the disk space of a demo that is left running.
const MAX_COMMIT_DURATION: Duration = Duration::from_secs(600);
const EXAMPLE_SQL: &str = "SELECT status, count(*) FROM freight.shipments GROUP BY status";

#[derive(clap::Args)]
pub(crate) struct DemoArguments {
    /// Stop after this many seconds of load [default: run until Ctrl-C]
    #[arg(long, value_name = "SECONDS")]
    duration: Option<u32>,
}

/// Runs the demo in a temporary directory.
pub(crate) fn run_demo(arguments: DemoArguments) -> Result<()> {
    let directory = tempfile::Builder::new().prefix("shoal-demo-").tempdir()?;
    let duration = arguments.duration.map(|seconds| Duration::from_secs(seconds.into()));
    // The runtime is dropped first, so nothing writes to the directory while it is removed.
    run_in_directory(directory.path(), duration.unwrap_or(UNLIMITED_DURATION))?;
    Ok(directory.close()?)
}

#[tokio::main]
async fn run_in_directory(directory: &Path, duration: Duration) -> Result<()> {
    let mut shutdown = pin!(listen_for_shutdown()?);
    let core_count = get_core_count().min(MAX_CORE_COUNT);
    let spec = LakeSpec {
        shipment_rows: SHIPMENTS_PER_CORE * core_count as u64,
        days: 28,
        files_per_day: core_count.max(2) as u32,
        ..LakeSpec::default()
    };
    println!(
        "Generating an Iceberg lake of {} shipments in {}",
        spec.shipment_rows,
        directory.display()
    );
    let store_root = directory.join("store");
    let lake = Lake::generate(&spec, &create_buckets(&store_root)?, CATALOG_URL)?;
    let store = StoreServer::start(StoreOptions::new(store_root, Profile::S3))?;

    let node_count = (core_count / 2).max(3);
    println!("Starting {node_count} nodes on a local store that has the latency and errors of S3");
    let options = LaunchOptions {
        shoal_path: std::env::current_exe()?,
        node_count,
        thread_count: Some((core_count / node_count).max(1)),
        log_directory: Some(directory.to_owned()),
        ..create_launch_options(store.get_address())
    };
    let cluster = tokio::select! {
        cluster = LocalCluster::start(options) => cluster?,
        () = &mut shutdown => return Ok(()),
    };

    let traffic = Traffic {
        steps: vec![RateStep { duration, dashboard_rate: 60 * core_count.max(4) as u32 }],
        analyst_rate: 0,
        mode: WorkloadMode::Repeating,
        seed: 1,
        client: ClientOptions::default(),
        is_checked: false,
    };
    let mut latencies = Vec::new();
    tokio::select! {
        outcome = serve_dashboards(&cluster, &lake, &traffic, &mut latencies) => outcome?,
        () = shutdown => {}
    }
    println!("\nIn total: {}", describe_latencies(&latencies));
    cluster.stop().await;
    Ok(())
}

async fn serve_dashboards(
    cluster: &LocalCluster,
    lake: &Lake,
    traffic: &Traffic,
    latencies: &mut Vec<f64>,
) -> Result<()> {
    let nodes = cluster.get_directory().read().clone();
    print_connection_help(&nodes[0]);
    println!(
        "Dashboards now send {} queries a minute while new snapshots land. Ctrl-C stops the demo.\n",
        traffic.steps[0].dashboard_rate
    );

    let phase = (traffic.get_duration() / 4).min(MAX_PHASE_DURATION);
    let slow = Fault::Slow {
        node_count: 1,
        factor: 10,
        period: Duration::from_millis(20),
        duration: 2 * phase,
    };
    let faults = [(phase, slow), (2 * phase, Fault::Kill { is_replaced: false })];
    let announce_fault = |event: FaultEvent| match (event.action.as_str(), event.node_indexes[0]) {
        ("slow", index) => println!("Slowing node {index} to 10% of its speed for {:?}", 2 * phase),
        (_, index) => {
            println!("Killing node {index}");
            if index == 0 {
                print_connection_help(&nodes[1]);
            }
        }
    };

    let start = StartTime::now();
    let (sender, receiver) = unbounded_channel();
    tokio::try_join!(
        drive_traffic(traffic, &lake.spec, cluster.get_directory(), start, sender),
        commit_changes(lake, COMMIT_INTERVAL, traffic.get_duration().min(MAX_COMMIT_DURATION)),
        inject_faults(cluster, &faults, start.instant, traffic.seed, announce_fault),
        print_latencies(receiver, start, latencies),
    )?;
    Ok(())
}

fn print_connection_help(node: &NodeInfo) {
    let NodeInfo { pg, http, .. } = node;
    println!(
        r#"
Every node accepts queries. From another terminal:

  psql postgresql://analyst@{pg}/shoal -c '{EXAMPLE_SQL}'

  curl http://{http}/v1/queries -H 'Content-Type: application/json' \
    -d '{{"sql": "{EXAMPLE_SQL}"}}'
  curl http://{http}/v1/queries/QUERY_ID/result
"#
    );
}

/// Prints a line for each interval in which queries finished, and appends to `latencies`.
async fn print_latencies(
    mut records: UnboundedReceiver<RequestRecord>,
    start: StartTime,
    latencies: &mut Vec<f64>,
) -> Result<()> {
    let mut ticks = interval_at(start.instant + PRINT_INTERVAL, PRINT_INTERVAL);
    let mut printed_count = 0;
    loop {
        tokio::select! {
            record = records.recv() => {
                let Some(record) = record else { return Ok(()) };
                if let Some(error) = &record.error {
                    println!("A query failed ({}): {}", error.code, error.message);
                }
                latencies.push(record.get_latency_millis());
            }
            tick = ticks.tick() => if printed_count < latencies.len() {
                let seconds = (tick - start.instant).as_secs();
                println!("{seconds:>5} s  {}", describe_latencies(&latencies[printed_count..]));
                printed_count = latencies.len();
            }
        }
    }
}

fn describe_latencies(latencies: &[f64]) -> String {
    let quantiles = Quantiles::compute(latencies.iter().copied());
    format!(
        "{:>3} queries, {} failed, p50 {:>9}, p99 {:>9}",
        quantiles.count,
        latencies.iter().filter(|latency| latency.is_infinite()).count(),
        format_millis(quantiles.p50_millis),
        format_millis(quantiles.p99_millis),
    )
}
