//! Starts `shoal node` processes on this machine, for `shoal cluster`, `shoal demo` and benchmarks.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdout, Command};
use tokio::time::{Instant, sleep, timeout};

use crate::network::{ZoneHost, create_command};
use crate::nodes::{HttpClient, NodeDirectory, NodeInfo};
use crate::output::recreate_directory;
use crate::process::{Process, get_core_count, get_memory_bytes, raise_file_descriptor_limit};
use crate::relay::Relay;

/// Limits each of the two phases of start-up: listening, then becoming ready.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// PostgreSQL, HTTP, peers, and a relay in front of the peer port.
const PORTS_PER_NODE: usize = 4;
/// Early versions lack these flags.
const FLIGHT_FLAG: &str = "--flight-listen";
const ZONE_FLAG: &str = "--zone";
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

    /// Returns the address for port `offset` of the group of ports `slot` to listen on.
    fn get_listen_address(&self, slot: usize, offset: usize) -> Result<SocketAddr> {
        let offset = slot * PORTS_PER_NODE + offset;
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

/// The nodes' disk caches.
#[derive(Clone, Debug)]
pub struct DiskCaches {
    /// Each node gets a subdirectory.
    pub directory: PathBuf,
    /// The size of each cache.
    pub limit_bytes: u64,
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
    /// The network namespace of each zone. Empty if the nodes run in this process's.
    pub zone_hosts: Vec<ZoneHost>,
    /// By default, nodes have no disk cache.
    pub disk_caches: Option<DiskCaches>,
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

    fn find_zone_host(&self, node_index: usize) -> Option<&ZoneHost> {
        self.zone_hosts.get(node_index.checked_rem(self.zone_hosts.len())?)
    }

    fn get_local_node_count(&self) -> usize {
        self.node_count.div_ceil(self.machine.count)
    }
}

/// One `shoal node` process.
pub struct Node {
    /// The node's position in the cluster, which a replacement inherits along with its CPUs.
    pub index: usize,
    /// How often the machine at this index has been replaced.
    generation: usize,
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
        let help = read_node_help(&options.shoal_path).await?;
        let has_flight = help.contains(FLIGHT_FLAG);
        if !help.contains(ZONE_FLAG) {
            options.zone_count = 0;
        }
        let indexes = options.machine.list_node_indexes(node_count).into_iter();
        let nodes = try_join_all(indexes.map(|it| start_node(&options, it, 0, has_flight))).await?;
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
        self.start_successor(previous.index, previous.generation).await
    }

    /// Like [`Self::replace_node`], with an empty disk cache and other ports.
    pub(crate) async fn replace_machine(&self, previous: &Node) -> Result<Arc<Node>> {
        previous.wait_for_exit().await?;
        if let Some(caches) = &self.options.disk_caches {
            let directory = caches.directory.join(previous.index.to_string());
            tokio::task::spawn_blocking(move || recreate_directory(&directory)).await??;
        }
        self.start_successor(previous.index, previous.generation + 1).await
    }

    async fn start_successor(&self, index: usize, generation: usize) -> Result<Arc<Node>> {
        let node = start_node(&self.options, index, generation, self.has_flight).await?;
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

/// Returns the output of `shoal node --help`, which names the settings of that version.
pub(crate) async fn read_node_help(shoal_path: &Path) -> Result<String> {
    let help = Command::new(shoal_path).args(["node", "--help"]).output().await;
    let help = help.with_context(|| format!("cannot start {}", shoal_path.display()))?;
    Ok(String::from_utf8_lossy(&help.stdout).into_owned())
}

/// Adds the node's addresses and environment to `command`, and starts its relay if it has one.
async fn configure_network(
    command: &mut Command,
    options: &LaunchOptions,
    machine: Machine,
    slot: usize,
) -> Result<Option<Relay>> {
    let mut peer_address = machine.get_listen_address(slot, 2)?;
    let mut advertised_address = machine.address.to_string();
    command.envs(options.environment.clone());
    let relay = match options.relayed_link {
        None => None,
        Some(Link::Peers) => {
            // The node announces the relay's port, so its own must be known in advance.
            peer_address = TcpListener::bind(peer_address)?.local_addr()?;
            let target = SocketAddr::new(machine.address, peer_address.port());
            let relay = Relay::start(machine.get_listen_address(slot, 3)?, target).await?;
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
    command.args(["--pg-listen", &machine.get_listen_address(slot, 0)?.to_string()]);
    command.args(["--http-listen", &machine.get_listen_address(slot, 1)?.to_string()]);
    command.args(["--peer-listen", &peer_address.to_string()]);
    if advertised_address != peer_address.ip().to_string() {
        command.args(["--advertise", &advertised_address]);
    }
    Ok(relay)
}

async fn start_node(
    options: &LaunchOptions,
    index: usize,
    generation: usize,
    has_flight: bool,
) -> Result<Arc<Node>> {
    let host = options.find_zone_host(index);
    let address = host.map_or(options.machine.address, |host| host.address);
    let machine = Machine { address, ..options.machine };
    let port_slot = generation * options.get_local_node_count() + index / machine.count;
    let namespace = host.map(|host| host.namespace.as_path());
    let mut command = Command::from(create_command(namespace, &options.shoal_path));
    command.args(["node", "--catalog", &options.catalog_url, "--ledger", &options.ledger_url]);
    let relay = configure_network(&mut command, options, machine, port_slot).await?;
    if let Some(caches) = &options.disk_caches {
        command.arg("--cache-dir").arg(caches.directory.join(index.to_string()));
        command.args(["--disk-cache-limit", &format!("{}KiB", caches.limit_bytes >> 10)]);
    }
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
        *address = SocketAddr::new(machine.address, port).to_string();
    }
    Ok(Arc::new(Node { index, generation, info, process, relay: relay.into(), _stdout: stdout }))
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
