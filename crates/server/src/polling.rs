//! What a protocol needs from the engine if any node may receive any request of a statement.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_core::{Error, NodeId, QueryId, Result};

use crate::QueryResult;

/// The state of a query, as one poll finds it.
pub enum PageOutcome {
    /// The query has no outcome yet.
    Running,
    /// The saved error.
    Failed(Error),
    /// Consecutive saved rows. Every node returns the same ones for a `part_index`.
    Rows {
        /// The rows of the page.
        rows: QueryResult,
        /// The `part_index` of the next page, unless this is the last.
        next_part_index: Option<usize>,
        /// Differs if a restored ledger has run the query again, and saved its rows in other parts.
        result_digest: u64,
    },
}

/// The keys that seal a `nextUri`. No client has them.
#[derive(Clone, Copy)]
pub struct TokenKeys {
    /// Derives from the ledger and the peer secret, so that neither alone lets anyone start a statement.
    pub statement_key: [u8; 32],
    /// Derives from the ledger alone, which also has the outcomes that it gives access to.
    pub recovery_key: [u8; 32],
}

/// The state that all nodes share for Trino's protocol.
#[async_trait]
pub trait PollingService: Send + Sync {
    /// Returns an ID for [`QueryRequest::query_id`](crate::QueryRequest::query_id), and for how
    /// long the ledger is certain to remember a query that is accepted under it.
    fn allocate_query_id(&self, is_write: bool) -> (QueryId, Duration);

    /// Returns the ID of this node.
    fn get_node_id(&self) -> NodeId;

    /// Returns whether this node has run in one cluster with `node_id`.
    fn has_seen_node(&self, node_id: NodeId) -> bool;

    /// Returns the Unix time by the clock that all nodes follow.
    fn get_cluster_time(&self) -> Duration;

    /// Returns the same keys at all nodes with one ledger and one peer secret.
    async fn get_token_keys(&self) -> Result<TokenKeys>;

    /// Stores a statement that has not been submitted yet. It expires with `id`.
    async fn save_statement(&self, id: QueryId, statement: Bytes) -> Result<()>;

    /// Returns what [`Self::save_statement`] stored.
    async fn load_statement(&self, id: QueryId) -> Result<Bytes>;

    /// Returns whether a write has been accepted under `id`. If not, none can commit under it any more.
    async fn find_or_abort_write(&self, id: QueryId) -> Result<bool>;

    /// Waits at most `max_wait` for the outcome. The first page has the `part_index` 0.
    async fn wait_for_page(
        &self,
        user: &str,
        id: QueryId,
        part_index: usize,
        max_wait: Duration,
    ) -> Result<PageOutcome>;
}
