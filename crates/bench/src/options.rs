//! The options of a benchmark, which are the same on all of its machines.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use crate::faults::{Fault, FaultOptions, plan_phase_faults};
use crate::lake::LakeOptions;
use crate::load::LoadOptions;
use crate::network::PrivateNetwork;
use crate::stand_in::StandInOptions;

/// How nodes find the tables.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum CatalogKind {
    /// The stand-in's Iceberg REST catalog
    Rest,
    /// The warehouse's files
    Hadoop,
}

/// The options of `shoal-bench run` and `shoal-bench host`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct RunOptions {
    /// The shoal binary to measure
    #[arg(long, value_name = "PATH")]
    pub(crate) shoal: PathBuf,
    /// The number of nodes, on all machines together
    #[arg(long, value_name = "N", default_value = "8")]
    pub(crate) nodes: NonZeroUsize,
    /// Threads per node [default: a machine's cores divided by its nodes]
    #[arg(long, value_name = "N")]
    pub(crate) threads: Option<NonZeroUsize>,
    /// Memory per node [default: 60% of a machine's memory divided by its nodes]
    #[arg(long, value_name = "SIZE")]
    pub(crate) memory_limit: Option<ByteSize>,
    /// Put node I in zone I modulo N. Needs Linux and `nft`; on one machine also `ip`, `nsenter` and `unshare`
    #[arg(long, value_name = "N")]
    zones: Option<NonZeroUsize>,
    /// Give each node a disk cache of this size, in --output
    #[arg(long, value_name = "SIZE")]
    pub(crate) disk_cache: Option<ByteSize>,
    /// How nodes find the tables [default: rest in the target benchmark, otherwise hadoop]
    #[arg(long, value_enum)]
    catalog: Option<CatalogKind>,
    /// Give each node its own CPU per thread, and the stand-in and the driver the remaining CPUs
    #[arg(long, requires = "threads")]
    pub(crate) pin: bool,
    /// Run the nodes on this many other machines, each with `shoal-bench host` and the same options
    #[arg(long, value_name = "N", requires_all = ["stand_in", "secret"])]
    pub(crate) machines: Option<NonZeroUsize>,
    /// Divide the check of the answers among the nodes' machines, each of which needs the checker
    #[arg(long, requires = "replicas", conflicts_with_all = ["aliases", "retain_snapshots"])]
    pub distributed_check: bool,
    /// The nodes' peer secret and the password of all users; at least 16 bytes
    #[arg(long, value_name = "TEXT", env = "SHOAL_BENCH_SECRET", hide_env_values = true)]
    pub(crate) secret: Option<String>,
    /// TOML to put at the start of the nodes' --config
    #[arg(long, value_name = "FILE")]
    pub(crate) node_config: Option<PathBuf>,
    /// More arguments for every `shoal node`, in which {index} stands for the node's index
    #[arg(last = true)]
    pub(crate) node_arguments: Vec<String>,
    #[command(flatten)]
    pub(crate) stand_in: StandInOptions,
    /// The lake to generate or reuse.
    #[command(flatten)]
    pub lake: LakeOptions,
    #[command(flatten)]
    pub(crate) load: LoadOptions,
    #[command(flatten)]
    pub(crate) faults: FaultOptions,
}

impl RunOptions {
    /// If the run has zones on this machine, moves this process to a private network. It must not
    /// have started a thread yet.
    pub fn prepare_local_zones(&mut self) -> Result<Option<PrivateNetwork>> {
        if self.zones.is_none() || self.machines.is_some() {
            return Ok(None);
        }
        // Without a secret, nodes listen only on loopback.
        self.secret.get_or_insert_with(|| format!("{:032x}", rand::random::<u128>()));
        PrivateNetwork::enter().map(Some)
    }

    /// Returns 0 for a run without zones.
    pub(crate) fn get_zone_count(&self) -> usize {
        self.zones.map_or(0, usize::from)
    }

    pub(crate) fn has_rest_catalog(&self) -> bool {
        self.catalog.map_or(self.load.is_target_benchmark(), |kind| kind == CatalogKind::Rest)
    }

    /// Returns each fault of a process, with its start time. Fails if the cluster cannot have one.
    pub(crate) fn plan_faults(&self) -> Result<Vec<(Duration, Fault)>> {
        let (node_count, zone_count) = (self.nodes.get(), self.get_zone_count());
        ensure!(
            zone_count <= node_count,
            "--zones is {zone_count}, expected at most --nodes {node_count}"
        );
        if let Some((machines, zones)) = self.machines.zip(self.zones) {
            ensure!(
                machines.get() % zones == 0,
                "--machines is {machines}, expected a multiple of --zones {zones}"
            );
        }
        let mut plan = self.faults.plan_faults(self.load.get_duration(), node_count)?;
        let phases = self.load.get_phases();
        ensure!(
            phases.is_empty() || plan.is_empty(),
            "--phases cannot be combined with other faults"
        );
        let has_relays = self.faults.get_slow_link().is_some();
        ensure!(zone_count == 0 || !has_relays, "--zones needs --slow-kind cpu");
        for phase in phases {
            let name = phase.kind.get_name();
            ensure!(
                zone_count > 1 || !phase.kind.is_zone_fault(),
                "the phase {name} needs --zones 2 or more"
            );
            plan.extend(plan_phase_faults(phase, node_count, zone_count));
        }
        Ok(plan)
    }

    /// Describes the options that decide the lake and the fault schedule.
    pub(crate) fn describe_shared_options(&self) -> String {
        let Self { nodes, machines, zones, catalog, load, faults, distributed_check, .. } = self;
        format!(
            "{nodes} nodes, {machines:?} machines, {:?}, {load:?}, {faults:?}, \
             {zones:?} zones, catalog: {catalog:?}, distributed check: {distributed_check}",
            self.lake.get_spec()
        )
    }
}
