//! Nodes as a client sees them: addresses, the state file and the HTTP API.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::RwLock;
use prometheus_parse::{Sample, Scrape, Value};
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};

use crate::tls::create_tls_config;

const HTTP_TIMEOUT: Duration = Duration::from_secs(2);

/// The line that a node prints once it listens, and one entry of the state file.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct NodeInfo {
    /// The ID that status documents give as `driver`.
    pub id: String,
    /// The process ID on the node's machine.
    pub pid: u32,
    /// `HOST:PORT` of the PostgreSQL protocol.
    pub pg: String,
    /// `HOST:PORT` of the HTTP API.
    pub http: String,
    /// The node's other addresses, passed on unchanged.
    #[serde(flatten)]
    pub other_fields: BTreeMap<String, serde_json::Value>,
}

/// The nodes that clients connect to. A killed node stays listed until it is replaced: clients
/// learn of a death only from a broken connection.
pub type NodeDirectory = Arc<RwLock<Vec<NodeInfo>>>;

/// The document that `shoal cluster --state-file` writes.
#[derive(Deserialize, Serialize)]
pub struct StateFile {
    /// Every node that was started.
    pub nodes: Vec<NodeInfo>,
}

impl StateFile {
    /// Writes the file by renaming, so that a reader never sees a part of it.
    pub fn write(&self, path: &Path) -> Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the state file has no parent directory")?;
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.persist(path)?;
        Ok(())
    }
}

/// The counters, gauges and buckets of one node, keyed by series: `name` or `name{label="value"}`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Metrics {
    fn parse(text: &str) -> Result<Self> {
        let scrape = Scrape::parse(text.lines().map(|line| Ok(line.to_owned())))?;
        let mut series = BTreeMap::new();
        for Sample { metric, labels, value, .. } in scrape.samples {
            match value {
                Value::Counter(value) | Value::Gauge(value) | Value::Untyped(value) => {
                    let key =
                        if labels.is_empty() { metric } else { format!("{metric}{{{labels}}}") };
                    series.insert(key, value);
                }
                Value::Histogram(buckets) => series.extend(buckets.iter().map(|bucket| {
                    let bound = bucket.less_than;
                    (format!("{metric}_bucket{{{labels},le=\"{bound}\"}}"), bucket.count)
                })),
                _ => {}
            }
        }
        Ok(Self(series))
    }

    /// Returns the median of the histograms whose bucket series start with `prefix`, interpolated
    /// within its bucket, or `None` if they have no samples.
    pub fn estimate_median(&self, prefix: &str) -> Option<f64> {
        let buckets = self.0.iter().filter_map(|(series, &count)| {
            let (_, bound) = series.strip_prefix(prefix)?.rsplit_once("le=\"")?;
            Some((bound.strip_suffix("\"}")?.parse::<f64>().ok()?, count))
        });
        let cumulative_counts = (buckets.chain([(0.0, 0.0)]))
            .sorted_by(|left, right| left.0.total_cmp(&right.0))
            .coalesce(|left, right| match left.0 == right.0 {
                true => Ok((left.0, left.1 + right.1)),
                false => Err((left, right)),
            })
            .collect_vec();
        let rank = cumulative_counts.last()?.1 / 2.0;
        let ((lower_bound, lower_count), (upper_bound, upper_count)) =
            cumulative_counts.into_iter().tuple_windows().find(|&(_, (_, count))| count > rank)?;
        let share = (rank - lower_count) / (upper_count - lower_count);
        Some(lower_bound + share * (upper_bound - lower_bound))
    }

    /// Returns one series, or the sum over all labels if `selector` is a bare name.
    pub fn sum_series(&self, selector: &str) -> f64 {
        let is_selected = |series: &str| {
            series.strip_prefix(selector).is_some_and(|end| end.is_empty() || end.starts_with('{'))
        };
        let selected = self.0.iter().filter(|(series, _)| is_selected(series));
        selected.fold(0.0, |sum, (_, value)| sum + value)
    }

    /// Returns how much each counter and bucket has grown since `baseline`. Gauges are left out.
    pub fn subtract_counters(&self, baseline: &Self) -> Self {
        let is_counter = |series: &str| {
            let name = series.split('{').next().unwrap_or_default();
            name.ends_with("_total") || name.ends_with("_bucket")
        };
        let counters = self.0.iter().filter(|(series, _)| is_counter(series));
        let subtract = |(series, value): (&String, &f64)| {
            (series.clone(), value - baseline.0.get(series).unwrap_or(&0.0))
        };
        Self(counters.map(subtract).collect())
    }
}

/// The fields of a query's status document that the record needs.
#[derive(Deserialize)]
pub struct QueryStatus {
    /// The pinned snapshot ID of each table.
    pub snapshots: BTreeMap<String, String>,
    /// The node that drove the query.
    pub driver: Option<String>,
}

/// A client for the nodes' HTTP API. Cheap to clone.
#[derive(Clone)]
pub struct HttpClient {
    client: reqwest::Client,
    scheme: &'static str,
}

impl HttpClient {
    /// Creates a client that ignores proxy settings and has a short timeout.
    pub fn new() -> Result<Self> {
        Self::with_ca_certificate(None)
    }

    /// Like [`Self::new`], with HTTPS if there is a file of certificates to trust.
    pub(crate) fn with_ca_certificate(path: Option<&Path>) -> Result<Self> {
        let builder = reqwest::Client::builder().no_proxy().timeout(HTTP_TIMEOUT);
        let client = builder.tls_backend_preconfigured(create_tls_config(path)?).build()?;
        Ok(Self { client, scheme: if path.is_some() { "https" } else { "http" } })
    }

    /// Sends a GET to `address` (`HOST:PORT`), and fails unless the status is a success.
    pub async fn get(&self, address: &str, path: &str) -> Result<reqwest::Response> {
        Ok(self.create_request(Method::GET, address, path).send().await?.error_for_status()?)
    }

    pub(crate) fn create_request(
        &self,
        method: Method,
        address: &str,
        path: &str,
    ) -> RequestBuilder {
        self.client.request(method, format!("{}://{address}{path}", self.scheme))
    }

    /// Reads `/metrics`.
    pub async fn scrape_metrics(&self, node: &NodeInfo) -> Result<Metrics> {
        Metrics::parse(&self.get(&node.http, "/metrics").await?.text().await?)
    }

    /// Reads the status document of `query_id`, as the user who submitted it.
    pub async fn get_query_status(
        &self,
        node: &NodeInfo,
        query_id: &str,
        user: &str,
        password: Option<&str>,
    ) -> Result<QueryStatus> {
        let request =
            self.create_request(Method::GET, &node.http, &format!("/v1/queries/{query_id}"));
        let response = request.basic_auth(user, password).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_series_and_subtracts_counters() {
        let baseline = Metrics::parse("won_total{kind=\"home\"} 2\n").unwrap();
        let text = "# TYPE won_total counter\nwon_total{kind=\"home\"} 5\n\
                    won_total{kind=\"stolen\"} 1\nwon_total_bytes 100\nmembers 4\n";
        let metrics = Metrics::parse(text).unwrap();
        assert_eq!(metrics.sum_series("won_total"), 6.0);
        assert_eq!(metrics.sum_series("won_total{kind=\"stolen\"}"), 1.0);

        let growth = metrics.subtract_counters(&baseline);
        assert_eq!(growth.sum_series("won_total"), 4.0);
        assert_eq!(growth.0.len(), 2);
    }

    #[test]
    fn estimates_the_median_of_one_histogram_and_of_their_sum() {
        let mut text = "# TYPE cpu histogram\n".to_owned();
        for (kind, counts) in [("scan", [0, 8, 8]), ("bucket", [12, 12, 16])] {
            for (bound, count) in ["2", "10", "+Inf"].into_iter().zip(counts) {
                text += &format!("cpu_bucket{{kind=\"{kind}\",le=\"{bound}\"}} {count}\n");
            }
        }
        let metrics = Metrics::parse(&text).unwrap();
        let growth = metrics.subtract_counters(&Metrics::default());
        assert_eq!(growth.estimate_median("cpu_bucket{kind=\"scan\""), Some(6.0));
        assert_eq!(growth.estimate_median("cpu_bucket"), Some(2.0));
        assert_eq!(metrics.subtract_counters(&metrics).estimate_median("cpu_bucket"), None);
    }
}
