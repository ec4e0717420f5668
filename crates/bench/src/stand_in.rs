//! The S3 stand-in of a run: its buckets, its process and its counters.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::launcher::LaunchOptions;
use crate::nodes::HttpClient;
use crate::process::Process;

/// Where nodes read the lake.
pub const CATALOG_URL: &str = "s3://lake/warehouse";
/// In its own bucket, so that throttled scans do not throttle the ledger.
const LEDGER_URL: &str = "s3://ledger/shoal";

/// Creates both buckets under the stand-in's `root`, and returns the directory of [`CATALOG_URL`].
pub fn create_buckets(root: &Path) -> Result<PathBuf> {
    fs::create_dir_all(root.join("lake"))?;
    fs::create_dir_all(root.join("ledger"))?;
    Ok(root.join("lake/warehouse"))
}

/// Returns the options that point nodes at the stand-in on `address`.
///
/// Every spelling of the endpoint is set, so that no inherited variable can direct the nodes to a
/// real store.
pub fn create_launch_options(address: SocketAddr) -> LaunchOptions {
    let endpoint = format!("http://{address}");
    let environment = [
        ("AWS_ENDPOINT", endpoint.as_str()),
        ("AWS_ENDPOINT_URL", &endpoint),
        ("AWS_ENDPOINT_URL_S3", &endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "stand-in"),
        ("AWS_SECRET_ACCESS_KEY", "stand-in"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
        ("NO_PROXY", "127.0.0.1"),
    ];
    LaunchOptions {
        catalog_url: CATALOG_URL.to_owned(),
        ledger_url: LEDGER_URL.to_owned(),
        environment: environment.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        ..Default::default()
    }
}

/// A `shoal-store` process. Being separate from the driver, its CPU time can be told apart.
pub(crate) struct StandInProcess {
    process: Process,
    address: SocketAddr,
}

/// What the stand-in has done.
pub(crate) struct StoreUsage {
    pub(crate) cpu_seconds: f64,
    /// Keyed by the path in the stand-in's JSON document, joined with dots.
    pub(crate) counters: BTreeMap<String, f64>,
}

impl StandInProcess {
    pub(crate) async fn start(program: &Path, root: &Path, profile: &str) -> Result<Self> {
        let mut command = Command::new(program);
        command.args(["--listen", "127.0.0.1:0", "--profile", profile, "--root"]).arg(root);
        command.stdout(Stdio::piped());
        let (process, stdout) = Process::spawn(command, &[])?;
        let stdout = BufReader::new(stdout.context("the stand-in's stdout is not piped")?);
        let line = stdout.lines().next_line().await?.context("the stand-in exited at start-up")?;
        Ok(Self { process, address: line.parse()? })
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) async fn measure_usage(&self) -> Result<StoreUsage> {
        let response = HttpClient::new()?.get(&self.address.to_string(), "/_shoal/counters").await;
        let document = response.context("cannot read the stand-in's counters")?.json().await?;
        let counters = flatten_numbers("", &document).into_iter().collect();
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
