//! Samples the nodes' counters and CPU time during a run, so that killed nodes count too.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::launcher::LocalCluster;
use crate::nodes::{HttpClient, Metrics, NodeInfo};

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

enum Subject<'a> {
    Cluster(&'a LocalCluster),
    Nodes(&'a [NodeInfo]),
}

/// Keeps the latest sample of each node, by node ID.
pub struct Monitor<'a> {
    http: HttpClient,
    subject: Subject<'a>,
    latest: BTreeMap<String, NodeUsage>,
}

impl<'a> Monitor<'a> {
    /// Creates a monitor of child processes.
    pub fn watch_cluster(cluster: &'a LocalCluster) -> Result<Self> {
        Self::new(Subject::Cluster(cluster))
    }

    /// Creates a monitor of nodes that another program started, whose CPU time is unknown.
    pub fn watch_nodes(nodes: &'a [NodeInfo]) -> Result<Self> {
        Self::new(Subject::Nodes(nodes))
    }

    fn new(subject: Subject<'a>) -> Result<Self> {
        Ok(Self { http: HttpClient::new()?, subject, latest: BTreeMap::new() })
    }

    /// Runs `task`, and returns each node's usage from `start` to the task's end, by node ID.
    pub async fn measure_during<T>(
        mut self,
        start: Instant,
        task: impl Future<Output = Result<T>>,
    ) -> Result<(T, BTreeMap<String, NodeUsage>)> {
        let mut baseline = BTreeMap::new();
        let sample_forever = async {
            sleep_until(start).await;
            self.take_sample().await;
            baseline = self.latest.clone();
            loop {
                sleep(SAMPLE_INTERVAL).await;
                self.take_sample().await;
            }
        };
        let outcome = tokio::select! {
            outcome = task => outcome?,
            never = sample_forever => never,
        };
        self.take_sample().await;
        for (id, usage) in &mut self.latest {
            let baseline = baseline.remove(id).unwrap_or_default();
            usage.counters = usage.counters.subtract_counters(&baseline.counters);
            if let Some(cpu_seconds) = &mut usage.cpu_seconds {
                *cpu_seconds -= baseline.cpu_seconds.unwrap_or(0.0);
            }
        }
        Ok((outcome, self.latest))
    }

    async fn take_sample(&mut self) {
        let mut nodes = Vec::new();
        match self.subject {
            Subject::Nodes(all) => nodes.extend(all.iter().cloned().enumerate()),
            Subject::Cluster(cluster) => {
                for node in cluster.list_nodes() {
                    let usage = self.latest.entry(node.info.id.clone()).or_default();
                    usage.index = node.index;
                    usage.cpu_seconds = Some(node.process.measure_cpu_seconds());
                    usage.exit_status = node.process.get_exit_status().map(|it| it.to_string());
                    // A dead node's port may belong to its replacement.
                    if usage.exit_status.is_none() {
                        nodes.push((node.index, node.info.clone()));
                    }
                }
            }
        }
        let scrapes = join_all(nodes.iter().map(|(_, node)| self.http.scrape_metrics(node))).await;
        for ((index, node), scrape) in nodes.into_iter().zip(scrapes) {
            let usage = self.latest.entry(node.id).or_default();
            usage.index = index;
            // A dead or paused node keeps its previous sample.
            if let Ok(counters) = scrape {
                usage.counters = counters;
            }
        }
    }
}
