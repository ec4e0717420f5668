//! A whole benchmark: the stand-in and the load on this machine, and nodes on this one or others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use shoal_lake::Lake;
use tokio::time::{sleep, sleep_until};

use crate::driver::StartTime;
use crate::exchange::{Exchange, MachineState, RECORD_PATH, RETRY_PERIOD, RunState};
use crate::host::{Host, HostUsage, assign_cpus};
use crate::lake::copy_lake;
use crate::launcher::Machine;
use crate::load::measure_load;
use crate::nodes::{NodeDirectory, NodeInfo};
use crate::options::RunOptions;
use crate::output::{OutputDirectory, RunSummary, recreate_directory};
use crate::process::{list_allowed_cpus, pin_current_process};
use crate::record::get_wall_clock_micros;
use crate::stand_in::{StandInProcess, create_buckets};

/// From publishing the start time to the start, so that every machine reads it in time.
const START_DELAY_MICROS: i64 = 3_000_000;
/// How often clients learn of replaced nodes on other machines.
const DIRECTORY_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Runs the benchmark on a copy of `lake`, and leaves its record and summary in `output`.
pub async fn run_benchmark(
    options: &RunOptions,
    lake: &Lake,
    output: &OutputDirectory,
) -> Result<()> {
    options.faults.plan_faults(options.load.get_duration(), options.nodes.get())?;
    options.load.create_query_source(&lake.spec)?;
    output.prepare()?;
    let store_root = recreate_directory(&output.path.join("stand-in"))?;
    let lake = copy_lake(lake, &create_buckets(&store_root)?)?;
    let local_node_count = if options.machines.is_some() { 0 } else { options.nodes.get() };
    let (cpu_sets, harness_cpus) = assign_cpus(options, local_node_count)?;
    let allowed_cpus = options.pin.then(list_allowed_cpus).transpose()?;
    if options.pin {
        ensure!(!harness_cpus.is_empty(), "--pin leaves no CPU for the stand-in and the driver");
        pin_current_process(&harness_cpus)?;
    }

    let store = StandInProcess::start(options, &store_root).await?;
    let run = Run { options, lake, store, output };
    let (mut summary, hosts) = match options.machines {
        Some(machine_count) => run.use_other_machines(machine_count.get()).await?,
        None => run.use_this_machine(cpu_sets).await?,
    };
    summary.add_hosts(hosts);
    output.write_summary(&summary)?;
    // The checker inherits this process's CPUs.
    allowed_cpus.map_or(Ok(()), |cpus| pin_current_process(&cpus))
}

struct Run<'a> {
    options: &'a RunOptions,
    lake: Lake,
    store: StandInProcess,
    output: &'a OutputDirectory,
}

impl Run<'_> {
    async fn use_this_machine(
        &self,
        cpu_sets: Vec<Vec<usize>>,
    ) -> Result<(RunSummary, Vec<HostUsage>)> {
        let Self { options, store, output, .. } = self;
        let host =
            Host::start(options, Machine::default(), store.get_address(), cpu_sets, output).await?;
        let start = StartTime::now();
        let load = self.offer_load(host.cluster.get_directory(), start);
        let (summary, usage) = host.measure_during(start, load).await?;
        host.cluster.stop().await;
        Ok((summary, vec![usage]))
    }

    async fn use_other_machines(&self, count: usize) -> Result<(RunSummary, Vec<HostUsage>)> {
        eprintln!("Waiting for `shoal-bench host` on {count} machines");
        let exchange = Exchange::connect(&self.store.get_address().to_string()).await?;
        let machines = exchange.wait_for_machines(count, |_| true).await?;
        let expected = self.options.describe_shared_options();
        for (index, MachineState { shared_options, .. }) in machines.iter().enumerate() {
            ensure!(
                *shared_options == expected,
                "machine {index} has the options\n{shared_options}\nexpected\n{expected}"
            );
        }

        let directory: NodeDirectory = Arc::new(list_nodes(machines).into());
        let follow_replacements = async {
            loop {
                sleep(DIRECTORY_REFRESH_INTERVAL).await;
                let nodes = list_nodes(exchange.wait_for_machines(count, |_| true).await?);
                *directory.write() = nodes;
            }
        };
        let start_micros = get_wall_clock_micros() + START_DELAY_MICROS;
        exchange.publish_run(RunState { start_micros, has_ended: false }).await?;
        let load = self.offer_load(directory.clone(), StartTime::from_wall_clock(start_micros));
        let summary = tokio::select! {
            outcome = follow_replacements => return outcome,
            summary = load => summary?,
        };
        if self.options.distributed_check {
            std::fs::hard_link(self.output.get_record_path(), self.store.root.join(RECORD_PATH))?;
        }
        exchange.publish_run(RunState { start_micros, has_ended: true }).await?;
        let machines = exchange.wait_for_machines(count, |state| state.usage.is_some()).await?;
        // The stand-in ends next, and a machine that still waits for its reply would fail.
        sleep(RETRY_PERIOD).await;
        Ok((summary, machines.into_iter().filter_map(|state| state.usage).collect()))
    }

    async fn offer_load(&self, directory: NodeDirectory, start: StartTime) -> Result<RunSummary> {
        let Self { options, lake, store, output } = self;
        let password = options.secret.clone();
        let load = measure_load(&options.load, lake, directory, password, start, output);
        let (mut summary, baseline) = tokio::try_join!(load, async {
            sleep_until(start.instant + options.load.warm_up).await;
            store.measure_usage().await
        })?;
        summary.add_store("stand-in", store.measure_usage().await?.subtract(&baseline));
        Ok(summary)
    }
}

fn list_nodes(machines: Vec<MachineState>) -> Vec<NodeInfo> {
    let nodes = machines.into_iter().flat_map(|machine| machine.nodes);
    nodes.sorted_by_key(|(index, _)| *index).map(|(_, node)| node).collect()
}
