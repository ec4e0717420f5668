//! A whole benchmark on this machine: the stand-in, a cluster, load and faults.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use parking_lot::Mutex;
use shoal_lake::Lake;
use tokio::time::sleep_until;

use crate::driver::StartTime;
use crate::faults::{FaultEvent, FaultOptions, inject_faults};
use crate::lake::{LakeOptions, copy_lake};
use crate::launcher::{LaunchOptions, LocalCluster};
use crate::load::{LoadOptions, measure_load};
use crate::monitor::Monitor;
use crate::output::OutputDirectory;
use crate::process::{get_core_count, list_allowed_cpus, pin_current_process};
use crate::stand_in::{StandInProcess, create_buckets, create_launch_options};

/// The options of `shoal-bench run`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct RunOptions {
    /// The shoal binary to measure
    #[arg(long, value_name = "PATH")]
    shoal: PathBuf,
    /// The number of nodes
    #[arg(long, value_name = "N", default_value = "8")]
    nodes: NonZeroUsize,
    /// Threads per node [default: the cores divided by the nodes]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Memory per node [default: 60% of the memory divided by the nodes]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// Give each node its own CPU per thread, and the stand-in and the driver the remaining CPUs
    #[arg(long, requires = "threads")]
    pin: bool,
    /// The shoal-store binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    store: Option<PathBuf>,
    /// The stand-in's profile
    #[arg(long, default_value = "s3", value_parser = ["s3", "express", "instant"])]
    profile: String,
    /// More arguments for every `shoal node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
    /// The lake to generate or reuse.
    #[command(flatten)]
    pub lake: LakeOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

/// Which CPUs each program runs on. All empty without pinning.
#[derive(Debug, Default, PartialEq)]
struct CpuAssignment {
    nodes: Vec<Vec<usize>>,
    harness: Vec<usize>,
}

impl CpuAssignment {
    fn divide(cpus: &[usize], node_count: usize, thread_count: usize) -> Result<Self> {
        let node_cpu_count = node_count * thread_count;
        ensure!(
            node_cpu_count < cpus.len(),
            "--pin needs {node_cpu_count} CPUs for the nodes and at least one for the stand-in \
             and the driver, but {} are available",
            cpus.len()
        );
        let (nodes, harness) = cpus.split_at(node_cpu_count);
        Ok(Self {
            nodes: nodes.chunks(thread_count).map(Vec::from).collect(),
            harness: harness.into(),
        })
    }
}

/// Runs the benchmark on a copy of `lake`, and leaves its record and summary in `output`.
pub async fn run_benchmark(
    options: &RunOptions,
    lake: &Lake,
    output: &OutputDirectory,
) -> Result<()> {
    let Some(thread_count) = options.threads.filter(|_| options.pin) else {
        return run_on_cpus(options, lake, output, CpuAssignment::default()).await;
    };
    let allowed_cpus = list_allowed_cpus()?;
    let cpus = CpuAssignment::divide(&allowed_cpus, options.nodes.get(), thread_count.get())?;
    pin_current_process(&cpus.harness)?;
    run_on_cpus(options, lake, output, cpus).await?;
    // The checker inherits this process's CPUs.
    pin_current_process(&allowed_cpus)
}

async fn run_on_cpus(
    options: &RunOptions,
    lake: &Lake,
    output: &OutputDirectory,
    cpus: CpuAssignment,
) -> Result<()> {
    let fault_plan = options.faults.plan_faults(options.load.duration)?;
    output.prepare()?;
    let store_root = recreate_directory(&output.path.join("stand-in"))?;
    let lake = copy_lake(lake, &create_buckets(&store_root)?)?;
    let store_path = match &options.store {
        Some(path) => path.clone(),
        None => std::env::current_exe()?.with_file_name("shoal-store"),
    };
    let store = StandInProcess::start(&store_path, &store_root, &options.profile).await?;

    let core_count = if options.pin { cpus.nodes.concat().len() } else { get_core_count() };
    eprintln!("Starting {} nodes", options.nodes);
    let cluster = LocalCluster::start(LaunchOptions {
        shoal_path: options.shoal.clone(),
        node_count: options.nodes.get(),
        thread_count: options.threads.map(usize::from),
        memory_limit_bytes: options.memory_limit.map(|size| size.as_u64()),
        node_arguments: options.node_arguments.clone(),
        cpu_sets: cpus.nodes,
        log_directory: Some(recreate_directory(&output.path.join("node-logs"))?),
        ..create_launch_options(store.get_address())
    })
    .await?;

    let monitor = Monitor::new(cluster.get_directory(), Some(&cluster))?;
    let start = StartTime::now();
    let measurement_start = start.instant + options.load.warm_up;
    let events = Mutex::new(Vec::new());
    let record_event = |event: FaultEvent| {
        eprintln!("Fault: {} nodes {:?}", event.action, event.node_indexes);
        events.lock().push(event);
    };
    let (mut summary, store_baseline, ()) = tokio::try_join!(
        measure_load(&options.load, &lake, cluster.get_directory(), monitor, start, output),
        async {
            sleep_until(measurement_start).await;
            store.measure_usage().await
        },
        inject_faults(&cluster, &fault_plan, measurement_start, options.load.seed, record_event),
    )?;

    let store_usage = store.measure_usage().await?.subtract(&store_baseline);
    summary.harness_cpu_seconds.insert("stand-in".to_owned(), store_usage.cpu_seconds);
    summary.store_counters = store_usage.counters;
    summary.provisioned_core_count = Some(core_count);
    summary.faults = events.into_inner();
    cluster.stop().await;
    output.write_summary(&summary)
}

fn recreate_directory(path: &Path) -> Result<PathBuf> {
    if path.exists() {
        fs::remove_dir_all(path)?;
    }
    fs::create_dir_all(path)?;
    Ok(path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_each_node_its_own_cpus_and_the_harness_the_rest() {
        let expected = CpuAssignment { nodes: vec![vec![2, 3], vec![6, 7]], harness: vec![9] };
        assert_eq!(CpuAssignment::divide(&[2, 3, 6, 7, 9], 2, 2).unwrap(), expected);
        assert!(CpuAssignment::divide(&[2, 3, 6, 7], 2, 2).is_err());
    }
}
