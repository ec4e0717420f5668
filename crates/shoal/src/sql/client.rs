//! Requests to the HTTP API, repeated at the next node when one fails.
//!
//! Every request is safe to repeat: a submission carries an idempotency key, and a result is
//! immutable and readable from any node.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Seek, Write};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use reqwest::{Certificate, Method, RequestBuilder, Response, Url, header, redirect};
use serde::Deserialize;
use serde_json::json;
use shoal_core::{ErrorKind, QueryId};
use shoal_sql::Statement;
use tokio::time::sleep;
use uuid::Uuid;

use super::progress::print_notice;

use super::output::escape_control_characters;

/// How often each node is tried for one request.
const MAX_ROUND_COUNT: u32 = 5;
/// The delay after the first round in which every node failed. It doubles with each round.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) enum Credentials {
    Basic { user: String, password: Option<String> },
    Token(String),
}

pub(super) struct Client {
    http: reqwest::Client,
    node_urls: Vec<Url>,
    /// The node that receives requests until it fails.
    node_index: Cell<usize>,
    credentials: Credentials,
}

enum Failure {
    /// The same request may succeed later or at another node.
    Transient(anyhow::Error),
    /// The same, and this request may have taken effect.
    Uncertain(anyhow::Error),
    Permanent(anyhow::Error),
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let create_failure = if error.is_connect() { Self::Transient } else { Self::Uncertain };
        create_failure(error.without_url().into())
    }
}

#[derive(Deserialize)]
struct StatusDocument {
    query_id: String,
    state: String,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct TaskCounts {
    pub(super) finished_task_count: u64,
    pub(super) task_count: u64,
}

#[derive(Deserialize)]
struct ErrorDocument {
    error: ErrorFields,
}

#[derive(Deserialize)]
struct ErrorFields {
    code: String,
    message: String,
}

impl Client {
    /// `node_urls` must not be empty. `roots` replace the system's trusted certificates.
    pub(super) fn new(
        node_urls: Vec<Url>,
        credentials: Credentials,
        roots: Option<Vec<Certificate>>,
    ) -> Result<Self> {
        let mut http = reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none());
        if let Some(roots) = roots {
            http = http.tls_certs_only(roots);
        }
        Ok(Self { http: http.build()?, node_urls, node_index: Cell::new(0), credentials })
    }

    pub(super) async fn submit_query(
        &self,
        sql: &str,
        settings: BTreeMap<String, String>,
    ) -> Result<QueryId> {
        let body = json!({"sql": sql, "settings": settings, "idempotency_key": Uuid::new_v4()});
        // An attempt counts from its start, because the failover may abandon it.
        let unanswered_count = Cell::new(0);
        let submit = async || {
            unanswered_count.update(|it| it + 1);
            let request = self.create_request(Method::POST, "/v1/queries").json(&body);
            let outcome = fetch_status(request).await;
            if !matches!(outcome, Err(Failure::Uncertain(_))) {
                unanswered_count.update(|it| it - 1);
            }
            outcome
        };
        match self.run_with_failover(submit).await {
            Ok(status) => Ok(status.query_id.parse()?),
            Err(error) if unanswered_count.get() > 0 && is_write(sql) => Err(anyhow!(
                "{error:#}. An attempt may have been accepted, so it is unknown whether the write \
                 commits: check before you repeat it (SQLSTATE {})",
                ErrorKind::UnknownOutcome.get_sqlstate()
            )),
            Err(error) => Err(error),
        }
    }

    /// Returns the state of the query, which is not `cancelled` if it finished first.
    pub(super) async fn cancel_query(&self, query_id: QueryId) -> Result<String> {
        let path = format!("/v1/queries/{query_id}");
        let cancel = async || fetch_status(self.create_request(Method::DELETE, &path)).await;
        Ok(self.run_with_failover(cancel).await?.state)
    }

    /// Waits for the outcome and returns the complete body in an unnamed temporary file, so that
    /// no row is printed from a transfer that later fails.
    pub(super) async fn fetch_result(&self, query_id: QueryId, media_type: &str) -> Result<File> {
        let path = format!("/v1/queries/{query_id}/result");
        let report_file_error = |error| {
            Failure::Permanent(anyhow!("cannot write the result to a temporary file: {error}"))
        };
        let download = async || {
            let request = self.create_request(Method::GET, &path);
            let mut response = send_request(request.header(header::ACCEPT, media_type)).await?;
            let mut file = tempfile::tempfile().map_err(report_file_error)?;
            while let Some(chunk) = response.chunk().await? {
                file.write_all(&chunk).map_err(report_file_error)?;
            }
            file.rewind().map_err(report_file_error)?;
            Ok(file)
        };
        self.run_with_failover(download).await.with_context(|| format!("query {query_id}"))
    }

    /// Returns the text of `EXPLAIN`.
    pub(super) async fn fetch_plan(
        &self,
        sql: &str,
        settings: BTreeMap<String, String>,
    ) -> Result<String> {
        let body = json!({"sql": sql, "settings": settings});
        let request = || self.create_request(Method::POST, "/v1/explain").json(&body);
        self.run_with_failover(async || fetch_text(request()).await).await
    }

    /// Returns the text of `EXPLAIN ANALYZE`.
    pub(super) async fn fetch_profile(&self, query_id: QueryId) -> Result<String> {
        let path = format!("/v1/queries/{query_id}/profile");
        let request =
            || self.create_request(Method::GET, &path).header(header::ACCEPT, "text/plain");
        self.run_with_failover(async || fetch_text(request()).await).await
    }

    /// Makes one attempt, since the status line can do without the answer.
    pub(super) async fn fetch_task_counts(&self, query_id: QueryId) -> Option<TaskCounts> {
        let request = self.create_request(Method::GET, &format!("/v1/queries/{query_id}/progress"));
        send_request(request.timeout(PROBE_TIMEOUT)).await.ok()?.json().await.ok()
    }

    async fn run_with_failover<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T> {
        let node_count = self.node_urls.len() as u32;
        let mut failure_count = 0;
        loop {
            let result = tokio::select! {
                result = attempt() => result,
                error = self.wait_for_node_failure() => Err(error.into()),
            };
            let error = match result {
                Ok(value) => return Ok(value),
                Err(Failure::Permanent(error)) => return Err(error),
                Err(Failure::Transient(error) | Failure::Uncertain(error)) => {
                    error.context(self.get_node_url().to_string())
                }
            };
            failure_count += 1;
            if failure_count == MAX_ROUND_COUNT * node_count {
                return Err(error.context(format!("{failure_count} attempts failed")));
            }
            self.node_index.set((self.node_index.get() + 1) % self.node_urls.len());
            print_notice(format_args!("{error:#}; retrying at {}", self.get_node_url()));
            if failure_count % node_count == 0 {
                sleep(INITIAL_RETRY_DELAY * 2u32.pow(failure_count / node_count - 1)).await;
            }
        }
    }

    /// Detects a paused or partitioned node, whose connections stay open. The request itself can
    /// have no timeout, because a query may run for hours. Any HTTP status counts as alive.
    async fn wait_for_node_failure(&self) -> reqwest::Error {
        loop {
            sleep(PROBE_INTERVAL).await;
            let probe = self.create_request(Method::GET, "/health/ready").timeout(PROBE_TIMEOUT);
            if let Err(error) = probe.send().await {
                return error;
            }
        }
    }

    fn get_node_url(&self) -> &Url {
        &self.node_urls[self.node_index.get()]
    }

    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.get_node_url().as_str().trim_end_matches('/'));
        let request = self.http.request(method, url);
        match &self.credentials {
            Credentials::Basic { user, password } => request.basic_auth(user, password.as_ref()),
            Credentials::Token(token) => request.bearer_auth(token),
        }
    }
}

fn is_write(sql: &str) -> bool {
    matches!(shoal_sql::parse(sql).as_deref(), Ok([Statement::Query(it)]) if it.get_write().is_some())
}

async fn fetch_status(request: RequestBuilder) -> Result<StatusDocument, Failure> {
    Ok(send_request(request).await?.json().await?)
}

async fn fetch_text(request: RequestBuilder) -> Result<String, Failure> {
    Ok(send_request(request).await?.text().await?)
}

/// Returns the response if its status is a success.
async fn send_request(request: RequestBuilder) -> Result<Response, Failure> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    Err(match serde_json::from_slice(&response.bytes().await?) {
        Ok(ErrorDocument { error: ErrorFields { code, message } }) => {
            let error = anyhow!("{} (SQLSTATE {code})", escape_control_characters(&message));
            match ErrorKind::from(code) {
                ErrorKind::UnknownOutcome => Failure::Uncertain(error),
                kind if kind.is_transient() || kind == ErrorKind::TooManyConnections => {
                    Failure::Transient(error)
                }
                _ => Failure::Permanent(error),
            }
        }
        // The response is from a load balancer, or from a server that is not a node.
        Err(_) => {
            let error = anyhow!("unexpected HTTP status {status}");
            if status.is_server_error() {
                Failure::Uncertain(error)
            } else {
                Failure::Permanent(error)
            }
        }
    })
}
