//! One machine's part of a benchmark: its nodes, their faults and their usage.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};
use tokio::time::{sleep, sleep_until};

use crate::check::{Checker, Verdict};
use crate::distributed_check::check_shard;
use crate::driver::{StartTime, list_analyst_users};
use crate::exchange::{Exchange, MachineState, list_nodes};
use crate::faults::{Fault, FaultEvent, inject_faults};
use crate::launcher::{DiskCaches, LaunchOptions, LocalCluster, Machine, read_node_help};
use crate::monitor::{Monitor, NodeUsage};
use crate::network::{PacketFilter, PeerBytes, Topology, ZoneHost};
use crate::options::RunOptions;
use crate::output::{OutputDirectory, recreate_directory};
use crate::process::{get_core_count, list_allowed_cpus};
use crate::record::Class;
use crate::stand_in::{
    CATALOG_URL, StandInProcess, StoreUsage, create_launch_options, format_rest_catalog_url,
};

/// How soon a replaced node is announced to the load driver.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(100);

/// What one machine measured, from the end of the warm-up to the last reply.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct HostUsage {
    pub(crate) core_count: usize,
    pub(crate) start_up_seconds: f64,
    pub(crate) nodes: BTreeMap<String, NodeUsage>,
    pub(crate) faults: Vec<FaultEvent>,
    /// What each of this machine's packet filters counted.
    pub(crate) peer_bytes: Vec<PeerBytes>,
    pub(crate) replica: Option<StoreUsage>,
    /// On this machine's part of the answers, with `--distributed-check`.
    pub(crate) verdict: Option<Verdict>,
}

/// The nodes of one machine.
pub(crate) struct Host<'a> {
    options: &'a RunOptions,
    pub(crate) cluster: LocalCluster,
    /// One for each zone on this machine.
    pub(crate) filters: Vec<PacketFilter>,
    fault_plan: Vec<(Duration, Fault)>,
    core_count: usize,
    start_up_seconds: f64,
    _config: Option<NamedTempFile>,
    _cache_directory: TempDir,
}

impl<'a> Host<'a> {
    /// Starts the nodes of `machine`, and waits until they know all nodes of the cluster.
    pub(crate) async fn start(
        options: &'a RunOptions,
        machine: Machine,
        zone_hosts: &[ZoneHost],
        store_address: SocketAddr,
        cpu_sets: Vec<Vec<usize>>,
        output: &OutputDirectory,
    ) -> Result<Self> {
        let fault_plan = options.plan_faults()?;
        let cache_directory = TempDir::with_prefix_in("node-caches-", &output.path)?;
        let config = write_node_config(options, &read_node_help(&options.shoal).await?)?;
        let mut node_arguments = options.node_arguments.clone();
        node_arguments
            .extend(config.iter().map(|file| format!("--config={}", file.path().display())));
        let core_count = if options.pin { cpu_sets.concat().len() } else { get_core_count() };
        eprintln!("Starting {} nodes", machine.list_node_indexes(options.nodes.get()).len());
        let start = StartTime::now();
        let cluster = LocalCluster::start(LaunchOptions {
            shoal_path: options.shoal.clone(),
            node_count: options.nodes.get(),
            machine,
            zone_count: options.get_zone_count(),
            zone_hosts: zone_hosts.into(),
            catalog_url: match options.has_rest_catalog() {
                true => format_rest_catalog_url(store_address),
                false => CATALOG_URL.to_owned(),
            },
            disk_caches: options.disk_cache.map(|size| DiskCaches {
                directory: cache_directory.path().to_owned(),
                limit_bytes: size.as_u64(),
            }),
            relayed_link: options.faults.get_slow_link(),
            thread_count: options.threads.map(usize::from),
            memory_limit_bytes: options.memory_limit.map(|size| size.as_u64()),
            node_arguments,
            cpu_sets,
            log_directory: Some(recreate_directory(&output.path.join("node-logs"))?),
            ..create_launch_options(store_address)
        })
        .await?;
        let start_up_seconds = start.instant.elapsed().as_secs_f64();
        Ok(Self {
            options,
            cluster,
            filters: Vec::new(),
            fault_plan,
            core_count,
            start_up_seconds,
            _config: config,
            _cache_directory: cache_directory,
        })
    }

    /// Follows the fault schedule from `start` on, and measures the nodes until `load` completes.
    pub(crate) async fn measure_during<T>(
        &self,
        start: StartTime,
        load: impl Future<Output = Result<T>>,
    ) -> Result<(T, HostUsage)> {
        let measurement_start = start.instant + self.options.load.warm_up;
        let events = Mutex::new(Vec::new());
        let record_event = |event: FaultEvent| {
            eprintln!("Fault: {} nodes {:?}", event.action, event.node_indexes);
            events.lock().push(event);
        };
        let seed = self.options.load.seed;
        let faults = inject_faults(
            &self.cluster,
            self.options.faults.count_candidates(self.cluster.get_node_count()),
            &self.fault_plan,
            measurement_start,
            seed,
            record_event,
        );
        let monitor = Monitor::watch_cluster(&self.cluster)?;
        let phases = self.options.load.get_phases();
        let partitions = self.filters.iter().map(|it| it.follow_phases(phases, measurement_start));
        let run = async { tokio::try_join!(load, faults, try_join_all(partitions)) };
        let ((outcome, (), _), nodes) = monitor.measure_during(measurement_start, run).await?;
        let Self { core_count, start_up_seconds, .. } = *self;
        let faults = events.into_inner();
        let peer_bytes =
            self.filters.iter().map(PacketFilter::read_counters).collect::<Result<_>>()?;
        Ok((
            outcome,
            HostUsage {
                core_count,
                start_up_seconds,
                nodes,
                faults,
                peer_bytes,
                ..Default::default()
            },
        ))
    }
}

/// Returns the CPUs of each of `node_count` nodes under `--pin`, and the CPUs that remain.
pub(crate) fn assign_cpus(
    options: &RunOptions,
    node_count: usize,
) -> Result<(Vec<Vec<usize>>, Vec<usize>)> {
    match options.threads.filter(|_| options.pin) {
        Some(thread_count) => divide_cpus(&list_allowed_cpus()?, node_count, thread_count.get()),
        None => Ok(Default::default()),
    }
}

fn divide_cpus(
    cpus: &[usize],
    node_count: usize,
    thread_count: usize,
) -> Result<(Vec<Vec<usize>>, Vec<usize>)> {
    let cpu_count = node_count * thread_count;
    let (nodes, remainder) = cpus.split_at_checked(cpu_count).with_context(|| {
        format!("--pin needs {cpu_count} CPUs for the nodes, but {} are available", cpus.len())
    })?;
    Ok((nodes.chunks(thread_count).map(Vec::from).collect(), remainder.into()))
}

/// Writes the nodes' `--config`, readable only by this user, if they need one.
fn write_node_config(options: &RunOptions, node_help: &str) -> Result<Option<NamedTempFile>> {
    let read = |path| fs::read_to_string(path).context("cannot read --node-config");
    let mut text = options.node_config.as_ref().map(read).transpose()?.unwrap_or_default();
    if let Some(secret) = &options.secret {
        // A JSON string is also a TOML string.
        let secret = serde_json::to_string(secret)?;
        text = format!("peer_secret = {secret}\n{text}");
        // The load driver uses no TLS. Earlier versions, which runs compare with, lack the key.
        if node_help.contains("tls_terminated_by_proxy") {
            text = format!("tls_terminated_by_proxy = true\n{text}");
        }
        let class_users =
            [Class::Dashboard, Class::Analyst].map(|class| class.get_user().to_owned());
        for user in class_users.into_iter().chain(list_analyst_users()) {
            text += &format!("\n[users.{user}]\npassword = {secret}\ntables = [\"*\"]\n");
        }
    }
    if text.is_empty() {
        return Ok(None);
    }
    let mut file = NamedTempFile::new()?;
    file.write_all(text.as_bytes())?;
    Ok(Some(file))
}

/// What distinguishes the machines of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "This machine")]
pub struct HostOptions {
    /// This machine's index, from 0. Node I runs on machine I modulo --machines
    #[arg(long, value_name = "N", requires = "machines")]
    machine_index: usize,
    /// The host name or address at which other machines reach this one
    #[arg(long, value_name = "HOST")]
    advertise: String,
    /// The first of the consecutive ports for nodes, four for each [default: free ports]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
}

/// Runs this machine's nodes for one `shoal-bench run --machines`.
pub async fn run_host(
    options: &RunOptions,
    host: &HostOptions,
    checker: &Checker,
    output: &OutputDirectory,
) -> Result<()> {
    let count = options.machines.context("--machines is required")?.get();
    let index = host.machine_index;
    ensure!(index < count, "--machine-index is {index}, expected less than --machines {count}");
    ensure!(
        options.get_zone_count() == 0 || host.first_port.is_some(),
        "--zones needs --first-port"
    );
    let address = resolve_address(&format!("{}:0", host.advertise))?.ip();
    let machine = Machine { index, count, address, first_port: host.first_port };
    let upstream = options.stand_in.stand_in.as_deref().context("--stand-in is required")?;

    if options.distributed_check {
        checker.verify_installation().await?;
    }
    output.prepare()?;
    let replica = match options.stand_in.replicas {
        true => Some(StandInProcess::start_replica(options, upstream, count, output).await?),
        false => None,
    };
    let exchange = Exchange::connect(upstream, options.load.get_phases()).await?;
    let outcome = serve_run(options, machine, upstream, replica, &exchange, checker, output).await;
    if let Err(error) = &outcome {
        let state = MachineState { error: Some(format!("{error:#}")), ..Default::default() };
        // The first error is the one to report.
        let _ = exchange.publish_machine(index, &state).await;
    }
    outcome
}

async fn serve_run(
    options: &RunOptions,
    machine: Machine,
    upstream: &str,
    replica: Option<StandInProcess>,
    exchange: &Exchange,
    checker: &Checker,
    output: &OutputDirectory,
) -> Result<()> {
    let store_address = match &replica {
        Some(replica) => replica.get_address(),
        None => resolve_address(upstream)?,
    };
    let node_indexes = machine.list_node_indexes(options.nodes.get());
    let (cpu_sets, _) = assign_cpus(options, node_indexes.len())?;
    let mut host = Host::start(options, machine, &[], store_address, cpu_sets, output).await?;
    let directory = host.cluster.get_directory();
    let get_state = || MachineState {
        shared_options: options.describe_shared_options(),
        nodes: node_indexes.iter().copied().zip(directory.read().clone()).collect(),
        ..Default::default()
    };
    let publish_changes = async {
        let mut published_nodes = Vec::new();
        loop {
            let state = get_state();
            if state.nodes != published_nodes {
                exchange.publish_machine(machine.index, &state).await?;
                published_nodes = state.nodes;
            }
            sleep(PUBLISH_INTERVAL).await;
        }
    };
    let follow_schedule = async {
        let start = StartTime::from_wall_clock(exchange.wait_for_run(|_| true).await?.start_micros);
        let zone = machine.index.checked_rem(options.get_zone_count());
        if zone.is_some() {
            let nodes = list_nodes(exchange.wait_for_machines(machine.count, |_| true).await?);
            let topology =
                Topology::new(&nodes, options.get_zone_count(), resolve_address(upstream)?)?;
            host.filters.push(PacketFilter::install(&topology, zone, None).await?);
        }
        let wait_for_end = async {
            let measurement_start = start.instant + options.load.warm_up;
            sleep_until(measurement_start).await;
            let wait = exchange.wait_for_run(|run| run.has_ended);
            let Some(replica) = &replica else { return wait.await.map(|_| None) };
            let faults = replica.follow_phases(options.load.get_phases(), measurement_start, zone);
            replica.measure_during(async { tokio::try_join!(wait, faults) }).await.map(Some)
        };
        let (replica, usage) = host.measure_during(start, wait_for_end).await?;
        anyhow::Ok(HostUsage { replica, ..usage })
    };
    let mut usage = tokio::select! {
        outcome = publish_changes => return outcome,
        usage = follow_schedule => usage?,
    };
    if let Some(replica) = replica.filter(|_| options.distributed_check) {
        // The checker needs the nodes' memory.
        drop(host);
        let checker = &checker.adapt_to_benchmark(options.load.is_target_benchmark());
        usage.verdict = Some(check_shard(checker, output, exchange, &replica.root, machine).await?);
    }
    exchange
        .publish_machine(machine.index, &MachineState { usage: Some(usage), ..get_state() })
        .await
}

pub(crate) fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
    address.with_context(|| format!("{text} does not resolve to an IPv4 address and a port"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_each_node_its_own_cpus() {
        let expected = (vec![vec![2, 3], vec![6, 7]], vec![9]);
        assert_eq!(divide_cpus(&[2, 3, 6, 7, 9], 2, 2).unwrap(), expected);
        assert!(divide_cpus(&[2, 3, 6], 2, 2).is_err());
    }
}
