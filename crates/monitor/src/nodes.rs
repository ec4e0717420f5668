//! One row of `system.nodes`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_core::NodeId;

/// A member of the cluster.
#[derive(Clone, Debug, Serialize)]
pub struct NodeRecord {
    /// The ID of its incarnation.
    pub node_id: NodeId,
    /// Where peers reach it.
    pub peer_address: SocketAddr,
    /// Its `--zone`.
    pub zone: Option<String>,
    /// `None` if it did not answer in time.
    pub status: Option<NodeStatus>,
}

/// What a node reports about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether it takes work.
    pub condition: NodeCondition,
    /// Its engine version.
    pub version: String,
    /// Where it serves the web UI.
    pub http_address: SocketAddr,
    /// Unix time in microseconds.
    pub started_at_micros: u64,
    /// The number of compute threads.
    pub thread_count: u32,
    /// The number of queries that it drives.
    pub running_query_count: u32,
    /// The CPU time of the process.
    pub cpu_seconds: f64,
    /// The resident memory of the process.
    pub memory_bytes: u64,
    /// The value of `--memory-limit`.
    pub memory_limit_bytes: u64,
}

/// Whether a node takes work, by its own judgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeCondition {
    /// It does.
    Active,
    /// It is much slower than its peers.
    Slow,
    /// It is shutting down.
    Draining,
    /// It cannot reach the ledger.
    Isolated,
}

impl NodeRecord {
    pub(crate) fn get_state_name(&self) -> &'static str {
        match self.status.as_ref().map(|status| status.condition) {
            Some(NodeCondition::Active) => "active",
            Some(NodeCondition::Slow) => "slow",
            Some(NodeCondition::Draining) => "draining",
            Some(NodeCondition::Isolated) => "isolated",
            None => "unreachable",
        }
    }
}
