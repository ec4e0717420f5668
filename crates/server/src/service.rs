//! What the protocols need from the engine.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::scalar::ScalarValue;
use futures::TryStreamExt;
use futures::stream::{self, BoxStream};
use shoal_core::{AccountLease, Error, ErrorKind, NodeId, QueryId, QueryStatus, Result};
use shoal_monitor::{
    CostRanking, CostSelection, Overview, QueryRecord, QueryReport, StatementTrace,
};
use shoal_pgcatalog::{Backends, SystemCatalog};
use shoal_sql::{Description, Query, Session};
use tokio_util::sync::CancellationToken;

use crate::{GuardedResult, Permit, PollingService, RequestMemory, WriteService};

/// A query to accept.
#[derive(Clone, Debug)]
pub struct QueryRequest {
    /// The user and their settings at submission.
    pub session: Session,
    /// The statement.
    pub query: Query,
    /// The values of `$1`, `$2` and so on. They may be large, so the clones of a request share them.
    pub parameters: Arc<[ScalarValue]>,
    /// Requests of one user with the same key are the same query.
    pub idempotency_key: Option<String>,
    /// An ID from [`PollingService::allocate_query_id`]. Requests with the same one are the same query.
    pub query_id: Option<QueryId>,
    /// Ends the planning of the query, which has no ID to cancel yet.
    pub cancellation: CancellationToken,
    /// Tells the service that the client has disconnected, if the call continues nevertheless.
    pub disconnection: CancellationToken,
    /// The service replaces it at the start of each call.
    pub trace: StatementTrace,
}

impl QueryRequest {
    /// Creates a request without an idempotency key or an ID.
    pub fn new(session: Session, query: Query, parameters: Vec<ScalarValue>) -> Self {
        Self {
            session,
            query,
            parameters: parameters.into(),
            idempotency_key: None,
            query_id: None,
            cancellation: Default::default(),
            disconnection: Default::default(),
            trace: Default::default(),
        }
    }
}

/// The saved rows of a query.
pub struct QueryResult {
    /// The columns under their client-facing names. Each batch has these types.
    pub schema: SchemaRef,
    /// Polled only as fast as the client reads.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl QueryResult {
    /// Returns the only value of a write's result.
    pub(crate) async fn read_written_count(&mut self) -> Result<i64> {
        let batches: Vec<_> = (&mut self.batches).try_collect().await?;
        let counts =
            batches.iter().filter_map(|it| it.columns().first()?.as_primitive_opt::<Int64Type>());
        Ok(counts.flatten().flatten().sum())
    }
}

impl From<RecordBatch> for QueryResult {
    fn from(rows: RecordBatch) -> Self {
        Self { schema: rows.schema(), batches: Box::pin(stream::iter([Ok(rows)])) }
    }
}

/// Runs queries. A client's disconnect may drop any of these futures, which must neither cancel
/// a query nor leave one half accepted.
///
/// If users are configured, `user` is authenticated, and the methods that take it must report
/// another user's query as unknown.
#[async_trait]
pub trait QueryService: Send + Sync + 'static {
    /// Returns the types of the parameters and of the result.
    async fn describe(
        &self,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
    ) -> Result<Description>;

    /// Returns the plan as lines of text, without accepting the query.
    async fn explain(&self, _request: QueryRequest, _is_verbose: bool) -> Result<String> {
        Err(Error::new(ErrorKind::Unsupported, "EXPLAIN is not supported"))
    }

    /// Accepts a query, and returns once the ledger has a durable record of it.
    async fn submit(&self, request: QueryRequest) -> Result<QueryStatus>;

    /// Fails with [`ErrorKind::UnknownQuery`] if the ledger has no such query.
    async fn get_status(&self, user: &str, id: QueryId) -> Result<QueryStatus>;

    /// Waits for the outcome, and returns the saved rows or the saved error.
    async fn wait_for_result(&self, user: &str, id: QueryId) -> Result<GuardedResult>;

    /// Cancels a query, unless it already has an outcome.
    async fn cancel(&self, user: &str, id: QueryId) -> Result<QueryStatus>;

    /// Counts and logs an error for `sql` that no other method of this service returned.
    async fn record_rejection(&self, _session: &Session, _sql: &str, _error: &Error) {}

    /// Returns the quotas for clients' messages, statements and portals.
    fn get_request_memory(&self) -> &RequestMemory {
        static UNLIMITED: LazyLock<RequestMemory> = LazyLock::new(|| RequestMemory::new(u64::MAX));
        &UNLIMITED
    }

    /// Opens an account under which the node can stop work for `session` that takes too much memory.
    fn open_account(&self, _session: &Session) -> AccountLease {
        AccountLease::default()
    }

    /// Fails unless `user` may hold `size_bytes` of a catalog query's rows while it reads them. It
    /// does not wait, because the rows are already in memory.
    fn admit_catalog_rows(&self, _user: &str, _size_bytes: usize) -> Result<Option<Permit>> {
        Ok(None)
    }

    /// Returns the summary of a running or recent query.
    async fn get_progress(&self, _user: &str, _id: QueryId) -> Result<QueryRecord> {
        Err(report_missing_monitor())
    }

    /// Returns where the time of a running or recent query went.
    async fn get_report(&self, _user: &str, _id: QueryId) -> Result<QueryReport> {
        Err(report_missing_monitor())
    }

    /// Returns the cluster's nodes and latencies, and some of the queries that `user` may see.
    async fn get_overview(&self, _user: &str) -> Result<Overview> {
        Err(report_missing_monitor())
    }

    /// Ranks the queries of `selection` that `user` may see.
    async fn rank_costs(&self, _user: &str, _selection: CostSelection) -> Result<CostRanking> {
        Err(report_missing_monitor())
    }

    /// Cancels a statement that the overview lists as being planned at `node_id`.
    async fn cancel_planning(&self, _user: &str, _node_id: NodeId, _id: QueryId) -> Result<()> {
        Err(report_missing_monitor())
    }

    /// Returns what Trino's protocol needs besides this trait.
    fn get_polling_service(&self) -> Result<&dyn PollingService> {
        Err(Error::new(ErrorKind::Unsupported, "this service does not support polling"))
    }

    /// Returns what temporary objects and uploads need besides this trait.
    fn get_write_service(&self) -> Result<&dyn WriteService> {
        Err(Error::new(ErrorKind::ReadOnly, "this service does not write"))
    }

    /// Returns what lists the tables, and answers catalog queries without the ledger.
    fn get_system_catalog(&self) -> &Arc<SystemCatalog>;

    /// Returns the registry of the PostgreSQL protocol's connections.
    fn get_backends(&self) -> &Arc<Backends>;

    /// Returns whether a load balancer should send clients to this node.
    fn is_ready(&self) -> bool;

    /// Returns the metrics in Prometheus's text format.
    fn render_metrics(&self) -> String;
}

fn report_missing_monitor() -> Error {
    Error::new(ErrorKind::Unsupported, "this service does not monitor queries")
}

/// Returns whether describing a statement may have failed only for lack of its parameters' values.
pub(crate) fn needs_values(error: &Error) -> bool {
    use ErrorKind::{
        DatetimeOverflow, IntervalOverflow, InvalidData, InvalidDatetime, InvalidParameter,
        InvalidQuery, InvalidText, Unsupported, ZoneOffsetOverflow,
    };
    matches!(
        error.kind,
        DatetimeOverflow
            | IntervalOverflow
            | InvalidData
            | InvalidDatetime
            | InvalidParameter
            | InvalidQuery
            | InvalidText
            | Unsupported
            | ZoneOffsetOverflow
    )
}
