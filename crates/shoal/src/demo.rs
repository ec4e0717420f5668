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
use shoal_lake::{Lake, LakeSpec, Workload, WorkloadMode};
use shoal_store::{Profile, StoreOptions, StoreServer};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::interval_at;

/// An unoptimized build scans about a tenth as fast.
const SHIPMENTS_PER_CORE: u64 = if cfg!(debug_assertions) { 20_000 } else { 200_000 };
/// More cores than this do not make the demo larger: it has to start within seconds.
const MAX_CORE_COUNT: usize = if cfg!(debug_assertions) { 4 } else { 16 };
const UNLIMITED_DURATION: Duration = Duration::from_secs(u32::MAX as u64);
/// The longest time for which the demo shows the healthy cluster, and then the slow node.
const MAX_PHASE_DURATION: Duration = Duration::from_secs(10);
const PRINT_INTERVAL: Duration = Duration::from_secs(2);
const COMMIT_INTERVAL: Duration = Duration::from_secs(5);
const SLOW_INTERVAL: Duration = Duration::from_secs(60);
/// Commits and faults end after this, which bounds the disk space of a demo that is left running.
const MAX_SCENARIO_DURATION: Duration = Duration::from_secs(600);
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
        burst_interval: None,
        analyst_rate: 0,
        time_offset: Duration::ZERO,
        seed: 1,
        client: ClientOptions::default(),
        is_checked: false,
    };
    let mut outcomes = Vec::new();
    tokio::select! {
        outcome = serve_dashboards(&cluster, &lake, &traffic, &mut outcomes) => outcome?,
        () = shutdown => {}
    }
    println!("\nIn total: {}", describe_outcomes(&outcomes));
    cluster.stop().await;
    Ok(())
}

async fn serve_dashboards(
    cluster: &LocalCluster,
    lake: &Lake,
    traffic: &Traffic,
    outcomes: &mut Vec<Outcome>,
) -> Result<()> {
    // The last node gets no fault, so that its addresses stay useful.
    let last_index = cluster.get_node_count() - 1;
    print_connection_help(&cluster.get_directory().read()[last_index]);
    println!(
        "Dashboards now send {} queries a minute while new snapshots land. Ctrl-C stops the demo.\n",
        traffic.steps[0].dashboard_rate
    );

    let phase = (traffic.get_duration() / 4).min(MAX_PHASE_DURATION);
    let faults = plan_faults(phase, traffic.get_duration().min(MAX_SCENARIO_DURATION));
    let announce_fault = |event: FaultEvent| {
        // The web UI abbreviates IDs in the same way.
        let id = format!("{:.8}", cluster.get_directory().read()[event.node_indexes[0]].id);
        match event.action.as_str() {
            "slow" => println!("Slowing node {id} to 10% of its speed for {:?}", 2 * phase),
            "kill" => println!("Killing node {id}"),
            _ => println!("Replaced it with node {id}, whose caches are empty"),
        }
    };

    let mut workload = Workload::new(&lake.spec, traffic.seed, WorkloadMode::Repeating);
    let start = StartTime::now();
    let (sender, receiver) = unbounded_channel();
    tokio::try_join!(
        drive_traffic(traffic, &mut workload, cluster.get_directory(), start, sender),
        commit_changes(lake, COMMIT_INTERVAL, traffic.get_duration().min(MAX_SCENARIO_DURATION)),
        inject_faults(cluster, last_index, &faults, start.instant, traffic.seed, announce_fault),
        print_latencies(receiver, start, outcomes),
    )?;
    Ok(())
}

/// Slows a node and kills another, and then slows one in every minute, for the web UI to show.
fn plan_faults(phase: Duration, duration: Duration) -> Vec<(Duration, Fault)> {
    let slow = Fault::Slow {
        node_count: 1,
        factor: 10,
        period: Duration::from_millis(20),
        duration: 2 * phase,
    };
    let slow_times = (0..).map(|index| phase + SLOW_INTERVAL * index);
    let slow_faults = slow_times.take_while(|&time| time + 2 * phase < duration);
    let kill = (2 * phase, Fault::Kill { is_replaced: true });
    slow_faults.map(|time| (time, slow)).chain([kill]).collect()
}

fn print_connection_help(node: &NodeInfo) {
    let NodeInfo { pg, http, .. } = node;
    let program = std::env::args().next().unwrap_or_else(|| "shoal".to_owned());
    println!(
        r#"
Watch the cluster at http://{http}/ or query it from another terminal:

  {program} sql --url http://{http} -c 'EXPLAIN ANALYZE {EXAMPLE_SQL}'
  psql postgresql://analyst@{pg}/shoal -c 'SELECT * FROM system.nodes'
  curl http://{http}/v1/queries -H 'Content-Type: application/json' \
    -d '{{"sql": "{EXAMPLE_SQL}"}}'
  curl http://{http}/v1/queries/QUERY_ID/result
"#
    );
}

/// Prints a line for each interval in which queries ended, and appends to `outcomes`.
async fn print_latencies(
    mut records: UnboundedReceiver<RequestRecord>,
    start: StartTime,
    outcomes: &mut Vec<Outcome>,
) -> Result<()> {
    let mut ticks = interval_at(start.instant + PRINT_INTERVAL, PRINT_INTERVAL);
    let mut printed_count = 0;
    loop {
        tokio::select! {
            record = records.recv() => {
                let Some(record) = record else { return Ok(()) };
                outcomes.push(match &record.error {
                    None => Outcome::Succeeded { millis: record.get_latency_millis() },
                    Some(_) if record.is_refused() => Outcome::Refused,
                    Some(error) => {
                        println!("A query failed ({}): {}", error.code, error.message);
                        Outcome::Failed
                    }
                });
            }
            tick = ticks.tick() => if printed_count < outcomes.len() {
                let seconds = (tick - start.instant).as_secs();
                println!("{seconds:>5} s  {}", describe_outcomes(&outcomes[printed_count..]));
                printed_count = outcomes.len();
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Succeeded {
        millis: f64,
    },
    /// The cluster did not accept the query, as happens when other programs occupy the machine.
    Refused,
    Failed,
}

fn describe_outcomes(outcomes: &[Outcome]) -> String {
    let count_outcomes = |expected| outcomes.iter().filter(|&&it| it == expected).count();
    let quantiles = Quantiles::compute(outcomes.iter().filter_map(|outcome| match outcome {
        Outcome::Succeeded { millis } => Some(*millis),
        Outcome::Refused => None,
        Outcome::Failed => Some(f64::INFINITY),
    }));
    let refusals = match count_outcomes(Outcome::Refused) {
        0 => String::new(),
        count => format!(", {count} more refused because the cluster was busy"),
    };
    format!(
        "{:>3} queries, {} failed, p50 {:>9}, p99 {:>9}{refusals}",
        quantiles.count,
        count_outcomes(Outcome::Failed),
        format_millis(quantiles.p50_millis),
        format_millis(quantiles.p99_millis),
    )
}
