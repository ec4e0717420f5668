//! A single-node [`QueryService`]. A comment in a query's text selects a fault.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::physical_plan::{collect, displayable};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, NodeId, QueryId, QueryState, QueryStatus, Result};
use shoal_pgcatalog::{Backends, SystemCatalog};
use shoal_server::{
    GuardedResult, QueryRequest, QueryResult, QueryService, ServerOptions, serve_http,
    serve_postgres,
};
use shoal_sql::{
    Description, Query, Relation, Session, SqlPlanner, TableName, TableResolver, convert_error,
};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_postgres::{Client, NoTls};

/// `submit` refuses the query.
pub(crate) const BUSY: &str = "/* busy */";
/// The query runs until it is cancelled or [`TestService::finish_query`] is called.
pub(crate) const BLOCKED: &str = "/* blocked */";
/// A blocked query succeeds just before its cancellation.
pub(crate) const UNCANCELLABLE: &str = "/* uncancellable */";
/// `describe` and `explain` never return.
pub(crate) const UNPLANNABLE: &str = "/* unplannable */";
/// The result's stream ends with an error.
pub(crate) const TRUNCATED: &str = "/* truncated */";
/// The result's stream repeats its batches forever.
pub(crate) const ENDLESS: &str = "/* endless */";

/// The size of `numbers (n bigint, label text)`.
pub(crate) const NUMBER_COUNT: i64 = 20_000;

struct Record {
    request: QueryRequest,
    schema: SchemaRef,
    batches: Result<Vec<RecordBatch>>,
    state: watch::Sender<QueryState>,
}

/// Query IDs count from 0.
#[derive(Default)]
pub(crate) struct TestService {
    tables: Mutex<HashMap<String, Arc<dyn TableProvider>>>,
    records: Mutex<Vec<Arc<Record>>>,
    backends: Arc<Backends>,
    pub(crate) describe_count: AtomicUsize,
    pub(crate) is_draining: AtomicBool,
}

impl TestService {
    pub(crate) fn add_table(&self, name: &str, batch: RecordBatch) {
        let table = MemTable::try_new(batch.schema(), vec![vec![batch]]).unwrap();
        self.tables.lock().insert(name.to_owned(), Arc::new(table));
    }

    pub(crate) fn get_last_request(&self) -> QueryRequest {
        self.records.lock().last().unwrap().request.clone()
    }

    pub(crate) fn finish_query(&self, id: QueryId) {
        self.find_record(id).unwrap().commit_state(QueryState::Succeeded);
    }

    fn find_record(&self, id: QueryId) -> Result<Arc<Record>> {
        let record = self.records.lock().get(id.0 as usize).cloned();
        record.ok_or_else(|| Error::new(ErrorKind::UnknownQuery, format!("no query {id}")))
    }
}

impl Record {
    fn commit_state(&self, outcome: QueryState) {
        if *self.state.borrow() == QueryState::Running {
            self.state.send_replace(outcome);
        }
    }
}

#[async_trait]
impl TableResolver for TestService {
    async fn resolve_table(&self, name: &TableName) -> Result<Relation> {
        let table = self.tables.lock().get(&name.name).cloned().map(Relation::Table);
        table.ok_or_else(|| Error::new(ErrorKind::UndefinedTable, format!("no table {name}")))
    }
}

#[async_trait]
impl QueryService for TestService {
    async fn describe(
        &self,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
    ) -> Result<Description> {
        self.describe_count.fetch_add(1, Ordering::Relaxed);
        if query.get_text().contains(UNPLANNABLE) {
            return std::future::pending().await;
        }
        SqlPlanner::new().describe(session, query, declared_types, self).await
    }

    async fn explain(&self, request: QueryRequest, is_verbose: bool) -> Result<String> {
        let QueryRequest { session, query, parameters, .. } = &request;
        if query.get_text().contains(UNPLANNABLE) {
            self.describe_count.fetch_add(1, Ordering::Relaxed);
            return std::future::pending().await;
        }
        let planned = SqlPlanner::new().plan(session, query, parameters, self).await?;
        Ok(displayable(planned.plan.as_ref()).indent(is_verbose).to_string())
    }

    async fn submit(&self, request: QueryRequest) -> Result<QueryStatus> {
        let QueryRequest { session, query, parameters, .. } = &request;
        if query.get_text().contains(BUSY) {
            return Err(Error::new(ErrorKind::Busy, "the cluster is busy"));
        }
        let planned = SqlPlanner::new().plan(session, query, parameters, self).await?;
        let context =
            shoal_sql::create_task_context(shoal_sql::create_session_config(), Arc::default());
        let batches = collect(planned.plan, Arc::new(context)).await.map_err(convert_error);
        let state = watch::Sender::new(match &batches {
            Err(error) => QueryState::Failed(error.clone()),
            Ok(_) if query.get_text().contains(BLOCKED) => QueryState::Running,
            Ok(_) => QueryState::Succeeded,
        });
        let id = {
            let mut records = self.records.lock();
            records.push(Arc::new(Record { request, schema: planned.schema, batches, state }));
            QueryId(records.len() as u128 - 1)
        };
        self.get_status("", id).await
    }

    async fn get_status(&self, _user: &str, id: QueryId) -> Result<QueryStatus> {
        let state = self.find_record(id)?.state.borrow().clone();
        let snapshots = [("public.numbers".to_owned(), "42".to_owned())].into();
        Ok(QueryStatus { query_id: id, state, driver: NodeId(7), snapshots, manifest_url: None })
    }

    async fn wait_for_result(&self, _user: &str, id: QueryId) -> Result<GuardedResult> {
        let record = self.find_record(id)?;
        let mut states = record.state.subscribe();
        let state = states.wait_for(|state| *state != QueryState::Running).await.unwrap().clone();
        if let QueryState::Cancelled(error) = state {
            return Err(error);
        }
        let text = record.request.query.get_text();
        let batches = stream::iter(record.batches.clone()?.into_iter().map(Ok));
        let batches = if text.contains(TRUNCATED) {
            batches
                .chain(stream::iter([Err(Error::new(ErrorKind::Corrupt, "bad checksum"))]))
                .boxed()
        } else if text.contains(ENDLESS) {
            batches.cycle().boxed()
        } else {
            batches.boxed()
        };
        let rows = QueryResult { schema: record.schema.clone(), batches };
        Ok(GuardedResult::new(rows, Some(Default::default())))
    }

    async fn cancel(&self, user: &str, id: QueryId) -> Result<QueryStatus> {
        if self.find_record(id)?.request.query.get_text().contains(UNCANCELLABLE) {
            self.finish_query(id);
        }
        let error = Error::new(ErrorKind::Cancelled, "cancelled");
        self.find_record(id)?.commit_state(QueryState::Cancelled(error));
        self.get_status(user, id).await
    }

    fn get_system_catalog(&self) -> &Arc<SystemCatalog> {
        unreachable!("python/tests/clients tests catalog queries against real nodes")
    }

    fn get_backends(&self) -> &Arc<Backends> {
        &self.backends
    }

    fn is_ready(&self) -> bool {
        !self.is_draining.load(Ordering::Relaxed)
    }

    fn render_metrics(&self) -> String {
        "shoal_cluster_members 1\n".to_owned()
    }
}

pub(crate) struct TestServer {
    pub(crate) service: Arc<TestService>,
    pub(crate) postgres_address: SocketAddr,
    pub(crate) http_address: SocketAddr,
    _tasks: JoinSet<std::io::Result<()>>,
}

impl TestServer {
    pub(crate) async fn start() -> Self {
        Self::start_with_options(ServerOptions::default()).await
    }

    pub(crate) async fn start_with_options(options: ServerOptions) -> Self {
        let service = Arc::new(TestService::default());
        let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..NUMBER_COUNT));
        let labels =
            StringViewArray::from_iter_values((0..NUMBER_COUNT).map(|n| format!("row {n}")));
        let columns = [("n", numbers), ("label", Arc::new(labels))];
        service.add_table("numbers", RecordBatch::try_from_iter(columns).unwrap());

        let postgres = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let http = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (postgres_address, http_address) =
            (postgres.local_addr().unwrap(), http.local_addr().unwrap());
        let mut tasks = JoinSet::new();
        tasks.spawn(serve_postgres(postgres, service.clone(), options.clone()));
        tasks.spawn(serve_http(http, service.clone(), options));
        Self { service, postgres_address, http_address, _tasks: tasks }
    }

    pub(crate) async fn connect(&self) -> Client {
        self.connect_with("user=analyst").await.unwrap()
    }

    pub(crate) async fn connect_with(
        &self,
        keywords: &str,
    ) -> Result<Client, tokio_postgres::Error> {
        let config = format!("host=127.0.0.1 port={} {keywords}", self.postgres_address.port());
        let (client, connection) = tokio_postgres::connect(&config, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    pub(crate) fn get_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.http_address)
    }
}

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("the test timed out")
}
