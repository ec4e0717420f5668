//! The S3 stand-in of a run: its buckets, its process and its counters.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::{Instant, sleep_until};

use crate::exchange;
use crate::host::resolve_address;
use crate::lake::copy_directory;
use crate::launcher::{LaunchOptions, get_listen_ip};
use crate::nodes::HttpClient;
use crate::options::RunOptions;
use crate::output::{OutputDirectory, recreate_directory};
use crate::phases::{FAILED_ZONE, Phase, PhaseKind};
use crate::process::Process;

/// Where nodes read the lake.
pub const CATALOG_URL: &str = "s3://lake/warehouse";
/// The same, relative to the stand-in's root.
pub(crate) const LAKE_PATH: &str = "lake/warehouse";
/// In its own bucket, so that throttled scans do not throttle the ledger.
const LEDGER_URL: &str = "s3://ledger/shoal";

/// Long, because a timeout ends the run and the machine may be overloaded.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(60);

/// The stand-in of a benchmark.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Stand-in")]
pub(crate) struct StandInOptions {
    /// The shoal-store binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    store: Option<PathBuf>,
    /// The stand-in's profile
    #[arg(long, default_value = "s3", value_parser = ["s3", "s3-cold", "s3-strict", "express", "instant"])]
    profile: String,
    /// The share of store requests that take 10 times as long, such as 0.01
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    store_stragglers: f64,
    /// Where other machines reach the stand-in. It accepts any client, so use a private network
    #[arg(long, value_name = "HOST:PORT", requires = "machines")]
    pub(crate) stand_in: Option<String>,
    /// Serve the generated data files from a replica on each machine
    #[arg(long, requires = "machines")]
    pub(crate) replicas: bool,
}

/// Creates the buckets under the stand-in's `root`, and returns the directory of [`CATALOG_URL`].
pub fn create_buckets(root: &Path) -> Result<PathBuf> {
    fs::create_dir_all(root.join("lake"))?;
    fs::create_dir_all(root.join("ledger"))?;
    fs::create_dir_all(root.join(exchange::BUCKET))?;
    Ok(root.join(LAKE_PATH))
}

/// Returns the options that point nodes at the stand-in on `address`.
///
/// Every spelling of the endpoint is set, so that no inherited variable can direct the nodes to a
/// real store.
pub fn create_launch_options(address: SocketAddr) -> LaunchOptions {
    let endpoint = format!("http://{address}");
    let direct_hosts = format!("127.0.0.1,{}", address.ip());
    let environment = [
        ("AWS_ENDPOINT", endpoint.as_str()),
        ("AWS_ENDPOINT_URL", &endpoint),
        ("AWS_ENDPOINT_URL_S3", &endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "stand-in"),
        ("AWS_SECRET_ACCESS_KEY", "stand-in"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
        ("NO_PROXY", &direct_hosts),
    ];
    LaunchOptions {
        catalog_url: CATALOG_URL.to_owned(),
        ledger_url: LEDGER_URL.to_owned(),
        environment: environment.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        ..Default::default()
    }
}

/// Returns the URL of the REST catalog of the stand-in on `address`.
pub(crate) fn format_rest_catalog_url(address: SocketAddr) -> String {
    format!("http://{address}/_iceberg/{LAKE_PATH}")
}

/// A `shoal-store` process. Being separate from the driver, its CPU time can be told apart.
pub(crate) struct StandInProcess {
    process: Process,
    pub(crate) root: PathBuf,
    address: SocketAddr,
}

/// What the stand-in has done.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct StoreUsage {
    pub(crate) cpu_seconds: f64,
    /// Keyed by the path in the stand-in's JSON document, joined with dots.
    pub(crate) counters: BTreeMap<String, f64>,
}

impl StandInProcess {
    /// Starts the stand-in that holds all objects, on `--stand-in` or else on `default_ip`.
    pub(crate) async fn start(
        options: &RunOptions,
        root: &Path,
        default_ip: Ipv4Addr,
    ) -> Result<Self> {
        let address = match &options.stand_in.stand_in {
            Some(text) => resolve_address(text)?,
            None => (default_ip, 0).into(),
        };
        let listen = SocketAddr::new(get_listen_ip(address.ip()), address.port());
        let mut store = Self::spawn(options, root, &[format!("--listen={listen}")]).await?;
        store.address.set_ip(address.ip());
        Ok(store)
    }

    /// Generates the lake's data files, whose names are hashes of their content, and starts one of
    /// `replica_count` replicas that serve them.
    pub(crate) async fn start_replica(
        options: &RunOptions,
        upstream: &str,
        replica_count: usize,
        output: &OutputDirectory,
    ) -> Result<Self> {
        let root = recreate_directory(&output.path.join("replica"))?;
        copy_directory(&options.lake.generate_data_files()?, &create_buckets(&root)?)?;
        let arguments = [
            "--listen=127.0.0.1:0".to_owned(),
            "--immutable=.avro,.metadata.json".to_owned(),
            format!("--upstream={upstream}"),
            format!("--replica-count={replica_count}"),
            format!("--seed={}", rand::random::<u64>()),
        ];
        Self::spawn(options, &root, &arguments).await
    }

    async fn spawn(options: &RunOptions, root: &Path, arguments: &[String]) -> Result<Self> {
        let StandInOptions { store, profile, store_stragglers, .. } = &options.stand_in;
        let default_program = std::env::current_exe()?.with_file_name("shoal-store");
        let mut command = Command::new(store.as_ref().unwrap_or(&default_program));
        command.args(arguments).args(["--profile", profile, "--root"]).arg(root);
        if *store_stragglers != 0.0 {
            command.arg(format!("--straggler-probability={store_stragglers}"));
        }
        if options.lake.get_spec().aliases.is_some() {
            command.arg("--aliases");
        }
        command.stdout(Stdio::piped());
        let (process, stdout) = Process::spawn(command, &[])?;
        let stdout = BufReader::new(stdout.context("the stand-in's stdout is not piped")?);
        let line = stdout.lines().next_line().await?.context("the stand-in exited at start-up")?;
        Ok(Self { process, root: root.to_owned(), address: line.parse()? })
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Runs `task`, and returns what the stand-in did meanwhile.
    pub(crate) async fn measure_during<T>(
        &self,
        task: impl Future<Output = Result<T>>,
    ) -> Result<StoreUsage> {
        let baseline = self.measure_usage().await?;
        task.await?;
        Ok(self.measure_usage().await?.subtract(&baseline))
    }

    /// Changes the profile during `phases`, whose times count from `start`. `zone` is that of a
    /// replica's machine.
    pub(crate) async fn follow_phases(
        &self,
        phases: &[Phase],
        start: Instant,
        zone: Option<usize>,
    ) -> Result<()> {
        for phase in phases {
            let changes = match phase.kind {
                PhaseKind::SlowNodes => json!({"straggler_probability": 0.01}),
                PhaseKind::Brownout => {
                    json!({"duration_factor": 3, "unavailable_probability": 0.05})
                }
                // A replica is on its nodes' side of the partition, but stands for the remote store.
                PhaseKind::ZoneSilent if zone == Some(FAILED_ZONE) => json!({"outage": "hang"}),
                _ => continue,
            };
            let profile = self.send_admin_request("profile", None).await?;
            sleep_until(start + phase.start).await;
            self.send_admin_request("profile", Some(changes)).await?;
            sleep_until(start + phase.get_end()).await;
            self.send_admin_request("profile", Some(profile)).await?;
        }
        Ok(())
    }

    /// Sends a PUT if there is a `body`, and otherwise a GET.
    async fn send_admin_request(&self, endpoint: &str, body: Option<Value>) -> Result<Value> {
        let (address, path) = (self.address.to_string(), format!("/_shoal/{endpoint}"));
        let http = HttpClient::new()?;
        let request = match body {
            Some(body) => http.create_request(Method::PUT, &address, &path).json(&body),
            None => http.create_request(Method::GET, &address, &path),
        };
        let send =
            async { request.timeout(ADMIN_TIMEOUT).send().await?.error_for_status()?.json().await };
        send.await.with_context(|| format!("the request for the stand-in's {endpoint} failed"))
    }

    pub(crate) async fn measure_usage(&self) -> Result<StoreUsage> {
        let document = self.send_admin_request("counters", None).await?;
        let mut counters = BTreeMap::from_iter(flatten_numbers("", &document));
        counters.retain(|name, _| !name.starts_with(&format!("buckets.{}.", exchange::BUCKET)));
        Ok(StoreUsage { cpu_seconds: self.process.measure_cpu_seconds(), counters })
    }
}

impl StoreUsage {
    pub(crate) fn subtract(mut self, baseline: &Self) -> Self {
        self.cpu_seconds -= baseline.cpu_seconds;
        for (name, value) in &mut self.counters {
            *value -= baseline.counters.get(name).unwrap_or(&0.0);
        }
        self
    }
}

fn flatten_numbers(path: &str, value: &Value) -> Vec<(String, f64)> {
    match value {
        Value::Object(fields) => fields
            .iter()
            .flat_map(|(name, field)| flatten_numbers(&format!("{path}.{name}"), field))
            .collect(),
        _ => Vec::from_iter(
            value.as_f64().map(|number| (path.trim_start_matches('.').to_owned(), number)),
        ),
    }
}
