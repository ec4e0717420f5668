//! The life of one request: submit, retry a broken connection, then complete the record.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::{DbError, Severity, SqlState};

use super::connection::{Answer, ConnectionPool, QueryIdSlot};
use crate::nodes::{HttpClient, NodeDirectory, NodeInfo};
use crate::record::{BUSY_CODE, Column, RequestError, RequestRecord, get_wall_clock_micros};

/// The delay before a retry once as many attempts as there are nodes have failed.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How many nodes are asked for an answer's snapshots and types, and for how long each.
const MAX_LOOKUP_ATTEMPTS: usize = 10;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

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
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            password: None,
            ca_certificate: None,
            reuses_connections: true,
            request_timeout: Duration::from_secs(60),
            max_refusal_retries: 0,
        }
    }
}

/// Sends requests to a cluster as an application would.
pub(super) struct ClusterClient {
    directory: NodeDirectory,
    options: ClientOptions,
    pool: ConnectionPool,
    http: HttpClient,
    /// Separate rotations, so that lookups do not skew the spread of queries over the nodes.
    query_rotation: AtomicUsize,
    lookup_rotation: AtomicUsize,
    /// tokio-postgres hides the types of a simple query's columns, so each template is described
    /// once.
    columns_by_template: Mutex<HashMap<String, Arc<OnceCell<Vec<Column>>>>>,
}

impl ClusterClient {
    pub(super) fn new(directory: NodeDirectory, options: ClientOptions) -> Result<Self> {
        Ok(Self {
            directory,
            pool: ConnectionPool::new(options.clone())?,
            http: HttpClient::with_ca_certificate(options.ca_certificate.as_deref())?,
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
        let outcome =
            timeout(self.options.request_timeout, self.retry_until_reply(record, &slot)).await;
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

    /// Adds the snapshots and column types that the checker needs to an answered request.
    pub(super) async fn complete_record(&self, record: &mut RequestRecord) -> Result<()> {
        let query_id = record.query_id.clone().ok_or(anyhow!("no query_id notice arrived"))?;
        let mut error = anyhow!("no lookup was attempted");
        for _ in 0..MAX_LOOKUP_ATTEMPTS {
            let node = self.choose_node(&self.lookup_rotation, None);
            match timeout(LOOKUP_TIMEOUT, self.look_up(&node, &query_id, record)).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(cause)) => error = cause,
                Err(elapsed) => error = elapsed.into(),
            }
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
                let code = reply.code().code().to_owned();
                if code == BUSY_CODE && slot.lock().is_none() {
                    record.refusal_micros.push(get_wall_clock_micros() - start_micros);
                    if record.refusal_micros.len() <= self.options.max_refusal_retries {
                        continue;
                    }
                }
                return Err(RequestError { code, message: reply.message().to_owned() });
            }
            if record.nodes_tried.len() >= self.directory.read().len() {
                sleep(RETRY_DELAY).await;
            }
        }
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
