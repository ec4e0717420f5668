//! Measures a running cluster: traffic, snapshots landing, and the nodes' usage meanwhile.

use std::time::Duration;

use anyhow::Result;
use humantime::parse_duration;
use shoal_lake::{Lake, WorkloadMode};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::sleep_until;

use crate::driver::{StartTime, Traffic, drive_traffic};
use crate::lake::commit_changes;
use crate::monitor::Monitor;
use crate::nodes::NodeDirectory;
use crate::output::{OutputDirectory, RunSummary};
use crate::process::{measure_cpu_seconds, raise_file_descriptor_limit};
use crate::record::write_records;

/// The load of a benchmark.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Dashboard queries a minute, in refreshes of 8 panels
    #[arg(long, value_name = "N", default_value_t = 1920)]
    rate: u32,
    /// Analysts' queries a minute
    #[arg(long, value_name = "N", default_value_t = 20)]
    analyst_rate: u32,
    /// Whether only the time range of a dashboard changes, or its other predicates too
    #[arg(long, value_name = "repeating|never-repeating", default_value = "never-repeating", value_parser = parse_mode)]
    workload: WorkloadMode,
    /// Load before the measurement, checked but not measured. 0s measures cold caches
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// The length of the measurement
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_duration)]
    pub duration: Duration,
    /// The interval between changes to the lake. 0s makes none
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = parse_duration)]
    commit_every: Duration,
    /// When a client gives up on a query
    #[arg(long, value_name = "TIME", default_value = "90s", value_parser = parse_duration)]
    timeout: Duration,
    /// The seed of the arrivals, the queries and the faults
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
}

fn parse_mode(text: &str) -> serde_json::Result<WorkloadMode> {
    serde_json::from_value(text.into())
}

/// Runs the warm-up and the measurement from `start` on, and writes the record to `output`.
pub async fn measure_load(
    options: &LoadOptions,
    lake: &Lake,
    directory: NodeDirectory,
    mut monitor: Monitor<'_>,
    start: StartTime,
    output: &OutputDirectory,
) -> Result<RunSummary> {
    raise_file_descriptor_limit()?;
    eprintln!("Warming up for {:?}, then measuring for {:?}", options.warm_up, options.duration);
    let traffic = Traffic {
        dashboard_rate: options.rate,
        analyst_rate: options.analyst_rate,
        mode: options.workload,
        seed: options.seed,
        duration: options.warm_up + options.duration,
        request_timeout: options.timeout,
        is_checked: true,
    };
    let (sender, receiver) = unbounded_channel();
    let record_path = output.get_record_path();
    let run_load = async {
        tokio::try_join!(
            drive_traffic(&traffic, &lake.spec, directory, start, sender),
            write_records(&record_path, receiver),
            commit_changes(lake, options.commit_every, traffic.duration),
        )
    };

    let measurement_start = start.instant + options.warm_up;
    let mut baseline_cpu_seconds = 0.0;
    let observe = async {
        sleep_until(measurement_start).await;
        baseline_cpu_seconds = measure_cpu_seconds(std::process::id());
        monitor.sample_forever().await
    };
    let ((), (), snapshot_count) = tokio::select! {
        outcome = run_load => outcome?,
        never = observe => never,
    };

    let driver_cpu_seconds = measure_cpu_seconds(std::process::id()) - baseline_cpu_seconds;
    Ok(RunSummary {
        arguments: std::env::args().skip(1).collect(),
        lake_directory: std::path::absolute(&lake.directory)?,
        snapshot_count,
        start_micros: start.get_micros_after(options.warm_up),
        end_micros: start.get_micros_after(traffic.duration),
        elapsed_seconds: measurement_start.elapsed().as_secs_f64(),
        nodes: monitor.finish().await,
        harness_cpu_seconds: [("driver and lake writer".to_owned(), driver_cpu_seconds)].into(),
        ..Default::default()
    })
}
