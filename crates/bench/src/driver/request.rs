//! The life of one request: submit, retry a broken connection, then complete the record.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::{DbError, Severity, SqlState};

use super::balancer::LoadBalancer;
use super::connection::{Answer, ConnectionPool, QueryIdSlot};
use crate::nodes::{HttpClient, NodeDirectory, NodeInfo};
use crate::record::{BUSY_CODE, Column, RequestError, RequestRecord, get_wall_clock_micros};

/// The delay before a retry once as many attempts as there are nodes have failed.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How many nodes are asked for an answer's snapshots and types, and for how long each.
const MAX_LOOKUP_ATTEMPTS: usize = 10;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// Makes the attempts outlast the load balancer's detection of a dead node.
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The number of each template's first answers that are kept whatever the sampled share.
const MIN_SAMPLED_ANSWERS: usize = 50;
/// The SQLSTATE that client libraries give a broken connection.
const CONNECTION_FAILURE_CODE: &str = "08006";

/// How clients log in and retry.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The password of all users, if the nodes have users.
    pub password: Option<String>,
    /// If set, connections use TLS and trust the certificates in this file.
    pub ca_certificate: Option<PathBuf>,
    /// If false, each query opens its own connection.
    pub reuses_connections: bool,
    /// How long a request may take, retries included.
    pub request_timeout: Duration,
    /// How often a refused query is resubmitted, without a delay.
    pub max_refusal_retries: usize,
    /// If true, clients are behind a load balancer, and a broken connection fails its query.
    pub has_load_balancer: bool,
    /// The share of the answers that are kept for the checker.
    pub sampled_share: f64,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            password: None,
            ca_certificate: None,
            reuses_connections: true,
            request_timeout: Duration::from_secs(60),
            max_refusal_retries: 0,
            has_load_balancer: false,
            sampled_share: 1.0,
        }
    }
}

/// Sends requests to a cluster as an application would.
pub(super) struct ClusterClient {
    directory: NodeDirectory,
    options: ClientOptions,
    pool: ConnectionPool,
    http: HttpClient,
    balancer: Option<LoadBalancer>,
    answer_counts_by_template: Mutex<HashMap<String, usize>>,
    /// Separate rotations, so that lookups do not skew the spread of queries over the nodes.
    query_rotation: AtomicUsize,
    lookup_rotation: AtomicUsize,
    /// tokio-postgres hides the types of a simple query's columns, so each template is described
    /// once.
    columns_by_template: Mutex<HashMap<String, Arc<OnceCell<Vec<Column>>>>>,
}

impl ClusterClient {
    pub(super) fn new(directory: NodeDirectory, options: ClientOptions) -> Result<Self> {
        let http = HttpClient::with_ca_certificate(options.ca_certificate.as_deref())?;
        Ok(Self {
            balancer: options
                .has_load_balancer
                .then(|| LoadBalancer::new(directory.clone(), http.clone())),
            answer_counts_by_template: Mutex::default(),
            directory,
            pool: ConnectionPool::new(options.clone())?,
            http,
            options,
            query_rotation: AtomicUsize::new(0),
            lookup_rotation: AtomicUsize::new(0),
            columns_by_template: Mutex::default(),
        })
    }

    /// Submits `record.sql` and fills in the outcome. This is the timed path.
    pub(super) async fn execute_request(&self, record: &mut RequestRecord) {
        let slot = QueryIdSlot::default();
        record.submitted_micros = get_wall_clock_micros();
        let request = async {
            match &self.balancer {
                Some(balancer) => self.send_through_balancer(balancer, record, &slot).await,
                None => self.retry_until_reply(record, &slot).await,
            }
        };
        let outcome = timeout(self.options.request_timeout, request).await;
        record.finished_micros = get_wall_clock_micros();
        record.query_id = slot.lock().take();
        match outcome {
            Ok(Ok(answer)) => {
                let create_column = |name| Column { name, type_name: "unknown".to_owned() };
                record.columns = answer.column_names.into_iter().map(create_column).collect();
                record.rows = answer.rows;
                record.first_row_micros = Some(answer.first_row_micros);
            }
            Ok(Err(error)) => record.error = Some(error),
            Err(_) => {
                let message = format!("no reply within {:?}", self.options.request_timeout);
                record.error = Some(RequestError { code: "timeout".to_owned(), message });
            }
        }
    }

    /// Drops the rows of an answer unless it is sampled. No node can know the sample in advance.
    pub(super) fn discard_unsampled_answer(&self, record: &mut RequestRecord) {
        if record.error.is_some() {
            return;
        }
        let mut counts = self.answer_counts_by_template.lock();
        let answer_count = counts.entry(record.template.clone()).or_default();
        *answer_count += 1;
        if *answer_count > MIN_SAMPLED_ANSWERS && !rand::random_bool(self.options.sampled_share) {
            (record.columns, record.rows) = Default::default();
            record.is_answer_discarded = true;
        }
    }

    /// Adds the snapshots and column types that the checker needs to an answered request.
    pub(super) async fn complete_record(&self, record: &mut RequestRecord) -> Result<()> {
        let query_id = record.query_id.clone().ok_or(anyhow!("no query_id notice arrived"))?;
        let mut error = anyhow!("no lookup was attempted");
        let mut failed_id = None;
        for _ in 0..MAX_LOOKUP_ATTEMPTS {
            let nodes = self.balancer.iter().flat_map(LoadBalancer::list_eligible_nodes);
            let node =
                nodes.filter(|node| Some(&node.id) != failed_id.as_ref()).choose(&mut rand::rng());
            let node = node.unwrap_or_else(|| self.choose_node(&self.lookup_rotation, None));
            match timeout(LOOKUP_TIMEOUT, self.look_up(&node, &query_id, record)).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(cause)) => error = cause,
                Err(elapsed) => error = elapsed.into(),
            }
            failed_id = Some(node.id);
            sleep(LOOKUP_RETRY_DELAY).await;
        }
        Err(error.context(format!("cannot get the snapshots and types of query {query_id}")))
    }

    async fn retry_until_reply(
        &self,
        record: &mut RequestRecord,
        slot: &QueryIdSlot,
    ) -> Result<Answer, RequestError> {
        loop {
            let node = self.choose_node(&self.query_rotation, record.nodes_tried.last());
            record.nodes_tried.push(node.id.clone());
            let reattach_sql =
                slot.lock().as_ref().map(|id| format!("SELECT * FROM query_result('{id}')"));
            record.is_reattached = reattach_sql.is_some();
            let sql = reattach_sql.as_ref().unwrap_or(&record.sql);

            let start_micros = get_wall_clock_micros();
            let outcome = match self.pool.acquire(&node.pg, record.get_user()).await {
                Ok(connection) => {
                    let outcome = connection.run_query(sql, slot).await;
                    if outcome.as_ref().is_err_and(is_connection_fatal) {
                        drop(connection);
                    } else {
                        self.pool.release(&node.pg, record.get_user(), connection);
                    }
                    outcome
                }
                Err(error) => Err(error),
            };
            let error = match outcome {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if let Some(reply) = error.as_db_error().filter(|reply| !is_shutdown_notice(reply)) {
                self.handle_error_reply(reply, start_micros, record, slot)?;
                continue;
            }
            if record.nodes_tried.len() >= self.directory.read().len() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Sends the query as an ordinary application does, which neither reattaches nor resubmits.
    async fn send_through_balancer(
        &self,
        balancer: &LoadBalancer,
        record: &mut RequestRecord,
        slot: &QueryIdSlot,
    ) -> Result<Answer, RequestError> {
        let create_error =
            |message| RequestError { code: CONNECTION_FAILURE_CODE.to_owned(), message };
        let user = record.get_user().to_owned();
        loop {
            let start_micros = get_wall_clock_micros();
            let session =
                balancer.acquire_session(&user, &self.pool, &mut record.nodes_tried).await;
            let session = session.map_err(|error| create_error(format!("{error:#}")))?;
            let query = session.connection.run_query(&record.sql, slot);
            let outcome = (session.shutdown.run_until_cancelled(query).await).ok_or_else(|| {
                create_error("the load balancer closed the connection".to_owned())
            })?;
            if self.options.reuses_connections && !outcome.as_ref().is_err_and(is_connection_fatal)
            {
                balancer.release_session(&user, session);
            }
            let error = match outcome {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            let reply = error.as_db_error().ok_or_else(|| create_error(error.to_string()))?;
            self.handle_error_reply(reply, start_micros, record, slot)?;
        }
    }

    /// Returns `Ok` if `reply` is a refusal after which the query is to be resubmitted.
    fn handle_error_reply(
        &self,
        reply: &DbError,
        start_micros: i64,
        record: &mut RequestRecord,
        slot: &QueryIdSlot,
    ) -> Result<(), RequestError> {
        let code = reply.code().code().to_owned();
        if code == BUSY_CODE && slot.lock().is_none() {
            record.refusal_micros.push(get_wall_clock_micros() - start_micros);
            if record.refusal_micros.len() <= self.options.max_refusal_retries {
                return Ok(());
            }
        }
        Err(RequestError { code, message: reply.message().to_owned() })
    }

    async fn look_up(&self, node: &NodeInfo, id: &str, record: &mut RequestRecord) -> Result<()> {
        let status = self
            .http
            .get_query_status(node, id, record.get_user(), self.options.password.as_deref())
            .await?;
        (record.snapshots, record.driver) = (status.snapshots, status.driver);

        let cell =
            self.columns_by_template.lock().entry(record.template.clone()).or_default().clone();
        let describe = || async {
            let connection = self.pool.acquire(&node.pg, record.get_user()).await?;
            let columns = connection.describe_query(&record.sql).await?;
            self.pool.release(&node.pg, record.get_user(), connection);
            anyhow::Ok(columns)
        };
        let described_columns = cell.get_or_try_init(describe).await?;
        for (column, described) in record.columns.iter_mut().zip(described_columns) {
            column.type_name.clone_from(&described.type_name);
        }
        Ok(())
    }

    /// Returns the next node in `rotation`, slow and dead ones included, other than `failed_id`.
    fn choose_node(&self, rotation: &AtomicUsize, failed_id: Option<&String>) -> NodeInfo {
        let nodes = self.directory.read();
        let index = rotation.fetch_add(1, Ordering::Relaxed) % nodes.len();
        let skip_count = usize::from(Some(&nodes[index].id) == failed_id);
        nodes[(index + skip_count) % nodes.len()].clone()
    }
}

/// Whether `reply` is how a server that shuts down breaks a connection.
fn is_shutdown_notice(reply: &DbError) -> bool {
    reply.parsed_severity() == Some(Severity::Fatal)
        && [SqlState::ADMIN_SHUTDOWN, SqlState::CANNOT_CONNECT_NOW].contains(reply.code())
}

/// Whether the connection is unusable after `error`.
fn is_connection_fatal(error: &tokio_postgres::Error) -> bool {
    error.as_db_error().is_none_or(|reply| reply.parsed_severity() == Some(Severity::Fatal))
}
