//! `shoal node`: runs one node until SIGINT or SIGTERM.

mod catalogs;
mod config;
mod document;
mod policies;
mod reload;
mod single_sign_on;
mod source_files;
mod users;

use std::future::pending;
use std::io::{Write, stdout};
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use bytesize::ByteSize;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;
use shoal_bench::process::get_memory_bytes;
use shoal_core::{TestSwitch, WorkloadClass};
use shoal_node::{Mechanism, Node, NodeAddresses, NodeOptions, SchedulerOptions};
use shoal_server::ServerOptions;
use shoal_storage::Storage;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use self::catalogs::CatalogFlags;
use self::config::read_config;
use self::reload::ConfigReloader;
use self::source_files::SourceFiles;
use crate::telemetry::{LogFormat, install_logger, install_metrics_recorder};

/// One runtime thread serves the clients and the store requests of this many compute threads.
const COMPUTE_THREADS_PER_RUNTIME_THREAD: usize = 4;

/// The rest is for the kernel, its cache of spill files and other processes.
const DEFAULT_MEMORY_PERCENT: u64 = 80;

/// The limit of a Kubernetes label value. Gossip packets carry the name.
const MAX_ZONE_BYTES: usize = 63;

/// How long a node that exits waits for a blocked standard error.
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

// A later flag replaces an earlier one, so that those of a wrapper script can be overridden.
// `--catalog` is the exception: each adds a catalog.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct NodeArguments {
    /// Where tables are found: s3://bucket/prefix, file:///directory, https://rest-catalog, glue://, thrift://host:port, sqlite:///file or postgres://host/database. Repeat it with names for several catalogs
    #[arg(long, value_name = "[NAME=]URL", required = true)]
    catalog: Vec<String>,
    /// Where queries and results are recorded; nodes with the same ledger form one cluster
    #[arg(long, value_name = "URL")]
    ledger: String,
    /// Port for the PostgreSQL protocol
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:5432", value_parser = resolve_address)]
    pg_listen: SocketAddr,
    /// Port for Arrow Flight SQL; port 0 picks a free one
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0", value_parser = resolve_address)]
    flight_listen: SocketAddr,
    /// Port for the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8080", value_parser = resolve_address)]
    http_listen: SocketAddr,
    /// Port for other nodes, over TCP and UDP
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0", value_parser = resolve_address)]
    peer_listen: SocketAddr,
    /// Host that other nodes connect to, or HOST:PORT behind a port mapping [default: the host of --peer-listen]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// The failure domain of this node, such as its availability zone [default: the node alone]
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
    /// The classes whose queries this node drives and computes; it forwards the others
    #[arg(long, value_name = "CLASSES", value_delimiter = ',', action = clap::ArgAction::Set)]
    #[arg(default_value = "dashboard,analyst")]
    workload_classes: Vec<WorkloadClass>,
    /// TOML file with users, [tls] or tls_terminated_by_proxy, the peer secret and catalog credentials; required to listen beyond loopback
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Compute threads [default: the available cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Memory for caches and queries, such as 512MiB or 2GiB [default: 80% of the container's or the machine's memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The most table data in memory; it never takes over 70% of --memory-limit [default: 35%, and what queries leave idle]
    #[arg(long, value_name = "SIZE")]
    memory_cache_limit: Option<ByteSize>,
    /// Directory for the disk cache and spilled data [default: no disk cache; the temporary directory]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most table data in --cache-dir; it never takes over half the free space [default: 10 times --memory-limit]
    #[arg(long, value_name = "SIZE", requires = "cache_dir")]
    disk_cache_limit: Option<ByteSize>,
    /// The most spilled data of all queries; one query never takes over half the free space [default: 20 times --memory-limit]
    #[arg(long, value_name = "SIZE")]
    spill_limit: Option<ByteSize>,
    /// How long the results of the queries that this node accepts stay readable; at least one minute
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    result_retention: Duration,
    /// A query fails once this node's tasks have written this much of its result to the ledger
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    result_limit: ByteSize,
    /// The most that one session's temporary tables, or one upload, may hold, uncompressed
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    temporary_limit: ByteSize,
    // It lets analysts save tables and run dbt. It is off because a node's credentials could then
    // change the lake for any client: turn it on where `write_tables` says who may. See journal/writes.md.
    /// Allow statements that write Iceberg tables; with users, each also needs `write_tables`
    #[arg(long)]
    allow_writes: bool,
    /// The most that the result files of the whole cluster take in the ledger; keep it below the store's capacity [default: no limit]
    #[arg(long, value_name = "SIZE")]
    result_storage_limit: Option<ByteSize>,
    /// How many days the query log keeps; 0 turns it off
    #[arg(long, value_name = "N", default_value_t = 7)]
    query_log_days: u32,
    /// The format of the log on standard error; SHOAL_LOG sets its level
    #[arg(long, value_name = "FORMAT", value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// The latency that admitted dashboard queries should stay under; further ones are refused
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = humantime::parse_duration)]
    dashboard_latency_objective: Duration,
    /// Mechanisms to switch off, in order to measure them: stealing, speculation, avoidance,
    /// hedging, warming, balancing, grouping, admission, skew
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    disable: Vec<Mechanism>,
    /// For tests only: force rare paths, such as tiny-tasks,no-caches
    /// (docs/contributing/differential-testing.md)
    #[arg(long, value_name = "NAMES", value_delimiter = ',', hide_short_help = true)]
    test_switch: Vec<TestSwitch>,
    /// Added to those of --test-switch
    #[arg(long, env = "SHOAL_TEST_SWITCH", value_delimiter = ',', hide = true)]
    inherited_test_switch: Vec<TestSwitch>,
}

/// The line that a node prints once it listens, for whatever launched it.
#[derive(Serialize)]
struct Announcement {
    #[serde(flatten)]
    addresses: NodeAddresses,
    pid: u32,
    zone: Option<String>,
}

pub(crate) fn run_node(arguments: NodeArguments) -> anyhow::Result<()> {
    let catalogs = CatalogFlags::parse(&arguments.catalog)?;
    let log_guard = install_logger(arguments.log_format)?;
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit)?;

    for switch in arguments.test_switch.into_iter().chain(arguments.inherited_test_switch) {
        tracing::warn!(?switch, "a test switch is on");
        switch.enable();
    }
    let mut files = SourceFiles::default();
    let client_addresses = [arguments.pg_listen, arguments.flight_listen, arguments.http_listen];
    let config =
        arguments.config.as_deref().map(|path| read_config(path, &client_addresses, &mut files));
    let config = config.transpose()?.unwrap_or_default();
    let defaults = ServerOptions::default();
    let server = ServerOptions {
        max_connections: config.max_connections.unwrap_or(defaults.max_connections),
        users: Arc::new(ArcSwap::from_pointee(config.users.with_catalogs(catalogs.names.clone()))),
        tls: config.tls.map(|tls| Arc::new(ArcSwap::from_pointee(tls))),
        ..defaults
    };
    let memory_limit = match arguments.memory_limit {
        Some(limit) => limit,
        None => ByteSize(get_memory_bytes()? / 100 * DEFAULT_MEMORY_PERCENT),
    };
    let options = NodeOptions {
        catalogs: catalogs.create_definitions(&config.catalogs)?,
        catalog_names: catalogs.names.clone(),
        ledger_url: arguments.ledger,
        postgres_listen: arguments.pg_listen,
        flight_listen: arguments.flight_listen,
        http_listen: arguments.http_listen,
        peer_listen: arguments.peer_listen,
        advertise_host: arguments.advertise,
        zone: arguments.zone,
        workload_classes: arguments.workload_classes.into_iter().collect(),
        server,
        grant_mode: config.grant_mode,
        is_tls_terminated_by_proxy: config.is_tls_terminated_by_proxy,
        peer_secret: config.peer_secret,
        thread_count: arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
        memory_limit_bytes: memory_limit.as_u64(),
        memory_cache_bytes: arguments.memory_cache_limit.map(|size| size.as_u64()),
        cache_directory: arguments.cache_dir,
        disk_cache_bytes: arguments.disk_cache_limit.unwrap_or(memory_limit * 10_u64).as_u64(),
        spill_limit_bytes: arguments.spill_limit.unwrap_or(memory_limit * 20_u64).as_u64(),
        result_retention: arguments.result_retention,
        temporary_limit_bytes: arguments.temporary_limit.as_u64(),
        allows_writes: arguments.allow_writes,
        result_storage_limit_bytes: arguments.result_storage_limit.map(|size| size.as_u64()),
        result_limit_bytes: arguments.result_limit.as_u64(),
        limits: Arc::new(ArcSwap::from_pointee(config.limits)),
        query_log_days: arguments.query_log_days,
        scheduler: SchedulerOptions {
            disabled_mechanisms: arguments.disable.into_iter().collect(),
            dashboard_latency_objective: arguments.dashboard_latency_objective,
        },
    };
    let runtime = Builder::new_multi_thread()
        .worker_threads(1 + options.thread_count.div_ceil(COMPUTE_THREADS_PER_RUNTIME_THREAD))
        .thread_name("runtime")
        .thread_stack_size(shoal_node::RUNTIME_STACK_BYTES)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_until_signal(options, catalogs, arguments.config, files));
    let flush_log = runtime.spawn_blocking(|| drop(log_guard));
    runtime.block_on(async { _ = timeout(LOG_FLUSH_TIMEOUT, flush_log).await });
    runtime.shutdown_background();
    result
}

/// Runs on the main thread, which serves no client, so a reload may block it.
async fn serve_until_signal(
    options: NodeOptions,
    catalogs: CatalogFlags,
    config_path: Option<PathBuf>,
    files: SourceFiles,
) -> anyhow::Result<()> {
    let metrics = install_metrics_recorder()?;
    // Tokio's handler outlives the stream, so a node without `--config` ignores SIGHUP.
    let hangups = signal(SignalKind::hangup())?;
    let mut reloader =
        config_path.map(|path| ConfigReloader::new(path, files, hangups, catalogs, &options));
    let zone = options.zone.clone();
    let node = Node::start(options, Storage::new(Handle::current()), metrics).await?;
    if let Some(reloader) = &mut reloader {
        reloader.reload_if_changed(&node).await;
    }
    node.serve_clients();
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let announcement =
        Announcement { addresses: node.get_addresses(), pid: std::process::id(), zone };
    // Standard output may be the log, on a full disk.
    _ = writeln!(stdout(), "{}", serde_json::to_string(&announcement)?);

    let mut reloads = pin!(async {
        match reloader {
            Some(reloader) => reloader.run_reloads(&node).await,
            None => pending().await,
        }
    });
    tokio::select! {
        error = node.wait_for_failure() => return Err(error.into()),
        () = &mut reloads => {}
        _ = interrupts.recv() => {}
        _ = terminations.recv() => {}
    }
    tracing::info!("draining; SIGINT stops the node at once");
    tokio::select! {
        () = node.drain() => {}
        () = reloads => {}
        _ = interrupts.recv() => {}
    }
    Ok(())
}

fn parse_zone(text: &str) -> anyhow::Result<String> {
    anyhow::ensure!(
        (1..=MAX_ZONE_BYTES).contains(&text.len()),
        "a zone name has 1 to {MAX_ZONE_BYTES} bytes"
    );
    Ok(text.to_owned())
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the host has no address")
}
