//! Samples the nodes' counters and CPU time during a run, so that killed nodes count too.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::launcher::LocalCluster;
use crate::nodes::{HttpClient, Metrics, NodeDirectory};

/// A killed node's counters miss at most this much of its work.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// What one node did while the load was measured.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeUsage {
    /// The node's position in the cluster, which its replacement shares.
    pub index: usize,
    /// User and system time. Unknown for a node that this process did not start.
    pub cpu_seconds: Option<f64>,
    /// How the node ended, if it did.
    pub exit_status: Option<String>,
    /// The growth of its counters.
    pub counters: Metrics,
}

/// Keeps the first and the latest sample of each node, by node ID.
pub struct Monitor<'a> {
    http: HttpClient,
    directory: NodeDirectory,
    cluster: Option<&'a LocalCluster>,
    baseline: BTreeMap<String, NodeUsage>,
    latest: BTreeMap<String, NodeUsage>,
}

impl<'a> Monitor<'a> {
    /// Creates a monitor of `directory`. CPU time is measured only if `cluster` is given.
    pub fn new(directory: NodeDirectory, cluster: Option<&'a LocalCluster>) -> Result<Self> {
        let (baseline, latest) = Default::default();
        Ok(Self { http: HttpClient::new()?, directory, cluster, baseline, latest })
    }

    /// Takes the baseline, then samples until the future is dropped.
    pub async fn sample_forever(&mut self) -> ! {
        self.take_sample().await;
        self.baseline = self.latest.clone();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.take_sample().await;
        }
    }

    /// Takes a last sample, and returns each node's usage since the baseline, by node ID.
    pub async fn finish(mut self) -> BTreeMap<String, NodeUsage> {
        self.take_sample().await;
        for (id, usage) in &mut self.latest {
            let baseline = self.baseline.remove(id).unwrap_or_default();
            usage.counters = usage.counters.subtract_counters(&baseline.counters);
            if let Some(cpu_seconds) = &mut usage.cpu_seconds {
                *cpu_seconds -= baseline.cpu_seconds.unwrap_or(0.0);
            }
        }
        self.latest
    }

    async fn take_sample(&mut self) {
        for node in self.cluster.map(LocalCluster::list_nodes).unwrap_or_default() {
            let usage = self.latest.entry(node.info.id.clone()).or_default();
            usage.index = node.index;
            usage.cpu_seconds = Some(node.process.measure_cpu_seconds());
            usage.exit_status = node.process.get_exit_status().map(|status| status.to_string());
        }
        let nodes = self.directory.read().clone();
        let scrapes = join_all(nodes.iter().map(|node| self.http.scrape_metrics(node))).await;
        for (index, (node, scrape)) in nodes.into_iter().zip(scrapes).enumerate() {
            let usage = self.latest.entry(node.id).or_default();
            usage.index = index;
            // A dead or paused node keeps its previous sample.
            if let Ok(counters) = scrape {
                usage.counters = counters;
            }
        }
    }
}
