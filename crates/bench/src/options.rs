//! The options of a benchmark, which are the same on all of its machines.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use bytesize::ByteSize;

use crate::faults::FaultOptions;
use crate::lake::LakeOptions;
use crate::load::LoadOptions;
use crate::stand_in::StandInOptions;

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
    /// Describes the options that decide the lake and the fault schedule.
    pub(crate) fn describe_shared_options(&self) -> String {
        let Self { nodes, machines, load, faults, distributed_check, .. } = self;
        format!(
            "{nodes} nodes, {machines:?} machines, {:?}, {load:?}, {faults:?}, \
             distributed check: {distributed_check}",
            self.lake.get_spec()
        )
    }
}
