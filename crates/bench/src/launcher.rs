//! Starts `shoal node` processes on this machine, for `shoal cluster`, `shoal demo` and benchmarks.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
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
use crate::relay::Relay;

/// Limits each of the two phases of start-up: listening, then becoming ready.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// PostgreSQL, HTTP, peers, and a relay in front of the peer port.
const PORTS_PER_NODE: usize = 4;
/// Early versions lack this flag.
const FLIGHT_FLAG: &str = "--flight-listen";
/// The share of the machine's memory that the nodes divide among them by default.
const MEMORY_PERCENT: u64 = 60;
const MIN_DEFAULT_MEMORY_BYTES: u64 = 128 << 20;

/// One of the machines that share a cluster's nodes. The default is the only one, on loopback.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// This machine runs the nodes whose index, modulo `count`, is this.
    pub index: usize,
    /// The number of machines.
    pub count: usize,
    /// The address at which clients and peers reach the nodes.
    pub address: IpAddr,
    /// The first of the nodes' consecutive ports. By default they get free ports.
    pub first_port: Option<u16>,
}

impl Default for Machine {
    fn default() -> Self {
        Self { index: 0, count: 1, address: Ipv4Addr::LOCALHOST.into(), first_port: None }
    }
}

impl Machine {
    /// Returns this machine's share of `0..node_count`.
    pub fn list_node_indexes(&self, node_count: usize) -> Vec<usize> {
        (self.index..node_count).step_by(self.count).collect()
    }

    /// Returns the address for port `offset` of node `node_index` to listen on.
    fn get_listen_address(&self, node_index: usize, offset: usize) -> Result<SocketAddr> {
        let offset = node_index / self.count * PORTS_PER_NODE + offset;
        let port = self.first_port.map_or(0, |port| usize::from(port) + offset);
        let port = port.try_into().with_context(|| format!("port {port} is out of range"))?;
        Ok(SocketAddr::new(get_listen_ip(self.address), port))
    }
}

/// Returns the address to listen on in order to be reached at `address`, which may be translated.
pub(crate) fn get_listen_ip(address: IpAddr) -> IpAddr {
    if address.is_loopback() { address } else { Ipv4Addr::UNSPECIFIED.into() }
}

/// A link of a node that can be given a delay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Link {
    /// The connections that peers open to the node, in both directions, and the gossip to it.
    Peers,
    /// Its connections to the stand-in at the address in [`LaunchOptions::environment`].
    Store,
}

/// How many nodes to start, and how.
#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    /// The `shoal` binary.
    pub shoal_path: PathBuf,
    /// The number of nodes, on all machines together.
    pub node_count: usize,
    /// Node `index` is in the zone `zone-{index % zone_count}`. With 0, nodes have no zone.
    pub zone_count: usize,
    /// Which of the nodes to start, and their addresses.
    pub machine: Machine,
    /// The link that passes through a relay at every node.
    pub relayed_link: Option<Link>,
    /// The nodes' `--catalog`.
    pub catalog_url: String,
    /// The nodes' `--ledger`.
    pub ledger_url: String,
    /// Threads per node. By default the nodes divide the cores.
    pub thread_count: Option<usize>,
    /// Memory per node. By default the nodes divide most of the memory.
    pub memory_limit_bytes: Option<u64>,
    /// More arguments for every `shoal node`, in which `{index}` stands for the node's index.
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
        self.thread_count.unwrap_or_else(|| (get_core_count() / self.get_local_node_count()).max(1))
    }

    fn get_memory_limit_bytes(&self) -> Result<u64> {
        if let Some(bytes) = self.memory_limit_bytes {
            return Ok(bytes);
        }
        let total_bytes = get_memory_bytes()? / 100 * MEMORY_PERCENT;
        Ok((total_bytes / self.get_local_node_count() as u64).max(MIN_DEFAULT_MEMORY_BYTES))
    }

    fn get_local_node_count(&self) -> usize {
        self.node_count.div_ceil(self.machine.count)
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
    /// See [`LaunchOptions::relayed_link`].
    pub(crate) relay: Mutex<Option<Relay>>,
    /// Kept open, so that a later write to stdout does not fail in the node.
    _stdout: BufReader<ChildStdout>,
}

impl Node {
    /// Waits until the process has exited, then closes its relay, as the node's own ports are.
    pub(crate) async fn wait_for_exit(&self) -> Result<()> {
        self.process.wait_for_exit().await?;
        let relay = self.relay.lock().take();
        if let Some(relay) = relay {
            relay.stop().await;
        }
        Ok(())
    }
}

/// Nodes on this machine. Dropping it kills them.
pub struct LocalCluster {
    options: LaunchOptions,
    has_flight: bool,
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
        let has_flight = has_flight_flag(&options).await?;
        let indexes = options.machine.list_node_indexes(node_count).into_iter();
        let nodes = try_join_all(indexes.map(|it| start_node(&options, it, has_flight))).await?;
        try_join_all(nodes.iter().map(|node| wait_until_ready(&http, node, node_count))).await?;
        let directory = NodeDirectory::default();
        directory.write().extend(nodes.iter().map(|node| node.info.clone()));
        Ok(Self { options, has_flight, http, directory, nodes: Mutex::new(nodes) })
    }

    /// Returns the addresses for clients, which follow replacements.
    pub fn get_directory(&self) -> NodeDirectory {
        self.directory.clone()
    }

    /// Returns every node ever started, dead ones included.
    pub fn list_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    /// Returns the number of nodes on all machines together.
    pub fn get_node_count(&self) -> usize {
        self.options.node_count
    }

    /// Returns the latest node at `index`, unless it belongs to another machine.
    pub fn find_node(&self, index: usize) -> Option<Arc<Node>> {
        self.nodes.lock().iter().rfind(|node| node.index == index).cloned()
    }

    /// Waits for the exit of `previous`, starts a new node at its index, and directs clients to it once it is ready.
    pub async fn replace_node(&self, previous: &Node) -> Result<Arc<Node>> {
        previous.wait_for_exit().await?;
        let node = start_node(&self.options, previous.index, self.has_flight).await?;
        self.nodes.lock().push(node.clone());
        // Others may be dead or paused by now, so the full member count cannot be required.
        wait_until_ready(&self.http, &node, 1).await?;
        self.directory.write()[node.index / self.options.machine.count] = node.info.clone();
        Ok(node)
    }

    /// Stops every node and waits for the exits.
    pub async fn stop(&self) {
        join_all(self.list_nodes().iter().map(|node| node.process.stop())).await;
    }
}

async fn has_flight_flag(options: &LaunchOptions) -> Result<bool> {
    let help = Command::new(&options.shoal_path).args(["node", "--help"]).output().await;
    let help = help.with_context(|| format!("cannot start {}", options.shoal_path.display()))?;
    Ok(String::from_utf8_lossy(&help.stdout).contains(FLIGHT_FLAG))
}

/// Adds the node's addresses and environment to `command`, and starts its relay if it has one.
async fn configure_network(
    command: &mut Command,
    options: &LaunchOptions,
    index: usize,
) -> Result<Option<Relay>> {
    let machine = options.machine;
    let mut peer_address = machine.get_listen_address(index, 2)?;
    let mut advertised_address = machine.address.to_string();
    command.envs(options.environment.clone());
    let relay = match options.relayed_link {
        None => None,
        Some(Link::Peers) => {
            // The node announces the relay's port, so its own must be known in advance.
            peer_address = TcpListener::bind(peer_address)?.local_addr()?;
            let target = SocketAddr::new(machine.address, peer_address.port());
            let relay = Relay::start(machine.get_listen_address(index, 3)?, target).await?;
            advertised_address = format!("{}:{}", machine.address, relay.get_address().port());
            Some(relay)
        }
        Some(Link::Store) => {
            let is_endpoint = |(name, _): &&(String, String)| name.starts_with("AWS_ENDPOINT");
            let variables = options.environment.iter().filter(is_endpoint);
            let (_, url) = variables.clone().next().context("the store has no endpoint")?;
            let target = url.trim_start_matches("http://").parse()?;
            let relay = Relay::start((Ipv4Addr::LOCALHOST, 0).into(), target).await?;
            let url = format!("http://{}", relay.get_address());
            command.envs(variables.map(|(name, _)| (name, &url)));
            Some(relay)
        }
    };
    command.args(["--pg-listen", &machine.get_listen_address(index, 0)?.to_string()]);
    command.args(["--http-listen", &machine.get_listen_address(index, 1)?.to_string()]);
    command.args(["--peer-listen", &peer_address.to_string()]);
    if advertised_address != peer_address.ip().to_string() {
        command.args(["--advertise", &advertised_address]);
    }
    Ok(relay)
}

async fn start_node(options: &LaunchOptions, index: usize, has_flight: bool) -> Result<Arc<Node>> {
    let mut command = Command::new(&options.shoal_path);
    command.args(["node", "--catalog", &options.catalog_url, "--ledger", &options.ledger_url]);
    let relay = configure_network(&mut command, options, index).await?;
    if has_flight {
        command.args([FLIGHT_FLAG, "127.0.0.1:0"]);
    }
    command.args(["--threads", &options.get_thread_count().to_string()]);
    command.args(["--memory-limit", &format!("{}KiB", options.get_memory_limit_bytes()? >> 10)]);
    if let Some(zone_index) = index.checked_rem(options.zone_count) {
        command.args(["--zone", &format!("zone-{zone_index}")]);
    }
    let index_text = index.to_string();
    command.args(options.node_arguments.iter().map(|it| it.replace("{index}", &index_text)));
    command.stdout(Stdio::piped());
    let log_path =
        options.log_directory.as_ref().map(|path| path.join(format!("node-{index}.log")));
    if let Some(path) = &log_path {
        command.stderr(File::options().create(true).append(true).open(path)?);
    }

    let cpus = options.cpu_sets.get(index / options.machine.count).map_or(&[][..], Vec::as_slice);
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
    let mut info: NodeInfo = serde_json::from_str(&line)
        .with_context(|| format!("node {index} printed {line:?} instead of its addresses"))?;
    for address in [&mut info.pg, &mut info.http] {
        let port = address.parse::<SocketAddr>()?.port();
        *address = SocketAddr::new(options.machine.address, port).to_string();
    }
    Ok(Arc::new(Node { index, info, process, relay: relay.into(), _stdout: stdout }))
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
