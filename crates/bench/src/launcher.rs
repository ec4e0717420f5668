//! Starts `shoal node` processes on this machine, for `shoal cluster`, `shoal demo` and benchmarks.

use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdout, Command};
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::{HttpClient, NodeDirectory, NodeInfo};
use crate::process::{Process, get_core_count, get_memory_bytes, raise_file_descriptor_limit};

/// Limits each of the two phases of start-up: listening, then becoming ready.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const LISTEN_FLAGS: [&str; 4] =
    ["--pg-listen", "--flight-listen", "--http-listen", "--peer-listen"];
/// The share of the machine's memory that the nodes divide among them by default.
const MEMORY_PERCENT: u64 = 60;
const MIN_DEFAULT_MEMORY_BYTES: u64 = 128 << 20;

/// How many nodes to start, and how.
#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    /// The `shoal` binary.
    pub shoal_path: PathBuf,
    /// The number of nodes.
    pub node_count: usize,
    /// The nodes' `--catalog`.
    pub catalog_url: String,
    /// The nodes' `--ledger`.
    pub ledger_url: String,
    /// Threads per node. By default the nodes divide the cores.
    pub thread_count: Option<usize>,
    /// Memory per node. By default the nodes divide most of the memory.
    pub memory_limit_bytes: Option<u64>,
    /// More arguments for every `shoal node`.
    pub node_arguments: Vec<String>,
    /// Variables added to the inherited environment.
    pub environment: Vec<(String, String)>,
    /// The CPUs of each node. Empty for no pinning.
    pub cpu_sets: Vec<Vec<usize>>,
    /// Where each node's stderr goes. By default it is inherited.
    pub log_directory: Option<PathBuf>,
}

impl LaunchOptions {
    /// Returns the threads per node, with the default applied.
    pub fn get_thread_count(&self) -> usize {
        self.thread_count.unwrap_or_else(|| (get_core_count() / self.node_count).max(1))
    }

    fn get_memory_limit_bytes(&self) -> Result<u64> {
        if let Some(bytes) = self.memory_limit_bytes {
            return Ok(bytes);
        }
        let total_bytes = get_memory_bytes()? / 100 * MEMORY_PERCENT;
        Ok((total_bytes / self.node_count as u64).max(MIN_DEFAULT_MEMORY_BYTES))
    }
}

/// One `shoal node` process.
pub struct Node {
    /// The node's position in the cluster, which a replacement inherits along with its CPUs.
    pub index: usize,
    /// What the node announced.
    pub info: NodeInfo,
    /// The process.
    pub process: Process,
    /// Kept open, so that a later write to stdout does not fail in the node.
    _stdout: BufReader<ChildStdout>,
}

/// Nodes on this machine. Dropping it kills them.
pub struct LocalCluster {
    options: LaunchOptions,
    http: HttpClient,
    directory: NodeDirectory,
    /// Every node ever started, in order, dead ones included.
    nodes: Mutex<Vec<Arc<Node>>>,
}

impl LocalCluster {
    /// Starts the nodes, and returns once each is ready and knows all the others.
    pub async fn start(mut options: LaunchOptions) -> Result<Self> {
        ensure!(options.node_count > 0, "the node count must be at least 1");
        raise_file_descriptor_limit()?;
        options.thread_count = Some(options.get_thread_count());
        options.memory_limit_bytes = Some(options.get_memory_limit_bytes()?);

        let http = HttpClient::new()?;
        let node_count = options.node_count;
        let nodes = try_join_all((0..node_count).map(|index| start_node(&options, index))).await?;
        try_join_all(nodes.iter().map(|node| wait_until_ready(&http, node, node_count))).await?;
        let directory = NodeDirectory::default();
        directory.write().extend(nodes.iter().map(|node| node.info.clone()));
        Ok(Self { options, http, directory, nodes: Mutex::new(nodes) })
    }

    /// Returns the addresses for clients, which follow replacements.
    pub fn get_directory(&self) -> NodeDirectory {
        self.directory.clone()
    }

    /// Returns every node ever started, dead ones included.
    pub fn list_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    /// Starts a new node at `index`, and directs clients to it once it is ready.
    pub async fn replace_node(&self, index: usize) -> Result<Arc<Node>> {
        let node = start_node(&self.options, index).await?;
        self.nodes.lock().push(node.clone());
        // Others may be dead or paused by now, so the full member count cannot be required.
        wait_until_ready(&self.http, &node, 1).await?;
        self.directory.write()[index] = node.info.clone();
        Ok(node)
    }

    /// Stops every node and waits for the exits.
    pub async fn stop(&self) {
        join_all(self.list_nodes().iter().map(|node| node.process.stop())).await;
    }
}

async fn start_node(options: &LaunchOptions, index: usize) -> Result<Arc<Node>> {
    let mut command = Command::new(&options.shoal_path);
    command.args(["node", "--catalog", &options.catalog_url, "--ledger", &options.ledger_url]);
    command.args(LISTEN_FLAGS.iter().flat_map(|flag| [flag, "127.0.0.1:0"]));
    command.args(["--threads", &options.get_thread_count().to_string()]);
    command.args(["--memory-limit", &format!("{}KiB", options.get_memory_limit_bytes()? >> 10)]);
    command.args(&options.node_arguments).envs(options.environment.clone());
    command.stdout(Stdio::piped());
    let log_path =
        options.log_directory.as_ref().map(|path| path.join(format!("node-{index}.log")));
    if let Some(path) = &log_path {
        command.stderr(File::options().create(true).append(true).open(path)?);
    }

    let cpus = options.cpu_sets.get(index).map_or(&[][..], Vec::as_slice);
    let (process, stdout) = Process::spawn(command, cpus)?;
    let mut stdout = BufReader::new(stdout.context("the node's stdout is not piped")?);
    let mut line = String::new();
    timeout(START_TIMEOUT, stdout.read_line(&mut line))
        .await
        .with_context(|| format!("node {index} did not listen within {START_TIMEOUT:?}"))??;
    if line.is_empty() {
        let status = process.wait_for_exit().await?;
        let log = log_path.map(std::fs::read_to_string).transpose()?.unwrap_or_default();
        bail!("node {index} exited during start-up ({status})\n{log}");
    }
    let info = serde_json::from_str(&line)
        .with_context(|| format!("node {index} printed {line:?} instead of its addresses"))?;
    Ok(Arc::new(Node { index, info, process, _stdout: stdout }))
}

async fn wait_until_ready(http: &HttpClient, node: &Node, member_count: usize) -> Result<()> {
    // A millisecond per member caps the total polling rate of a large cluster.
    let poll_interval = MIN_POLL_INTERVAL.max(Duration::from_millis(member_count as u64));
    let deadline = Instant::now() + START_TIMEOUT;
    while let Err(error) = check_readiness(http, &node.info, member_count).await {
        if let Some(status) = node.process.get_exit_status() {
            bail!("node {} exited during start-up ({status})", node.index);
        }
        if Instant::now() > deadline {
            bail!("node {} is not ready after {START_TIMEOUT:?}: {error:#}", node.index);
        }
        sleep(poll_interval).await;
    }
    Ok(())
}

/// A node may know more than `member_count` members: others can share the ledger.
async fn check_readiness(http: &HttpClient, node: &NodeInfo, member_count: usize) -> Result<()> {
    http.get(&node.http, "/health/ready").await?;
    let known_count = http.scrape_metrics(node).await?.sum_series("shoal_cluster_members");
    ensure!(known_count >= member_count as f64, "it knows {known_count} of {member_count} members");
    Ok(())
}
