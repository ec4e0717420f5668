//! A client of Trino's HTTP protocol, so that a peer engine gets the same load and the same record.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;

use crate::record::{Column, RequestError, RequestRecord, get_wall_clock_micros};
use crate::tls::create_tls_config;

/// Sends requests to a Trino coordinator that has the lake in its catalog `lake`.
pub struct TrinoClient {
    http: reqwest::Client,
    url: String,
    /// Comma-separated `NAME=VALUE` pairs.
    session_properties: String,
    /// Trino does not report the snapshots that it read, so they must not change.
    snapshots: BTreeMap<String, String>,
}

/// One response of the statement protocol.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Page {
    id: String,
    next_uri: Option<String>,
    columns: Option<Vec<Column>>,
    #[serde(default)]
    data: Vec<Vec<Value>>,
    error: Option<QueryError>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct QueryError {
    error_name: String,
    message: String,
}

impl TrinoClient {
    /// Creates a client whose answers are recorded as being from `snapshots`.
    pub fn new(
        url: &str,
        session_properties: &[String],
        snapshots: BTreeMap<String, String>,
    ) -> Result<Self> {
        let builder = reqwest::Client::builder().no_proxy();
        Ok(Self {
            http: builder.tls_backend_preconfigured(create_tls_config(None)?).build()?,
            url: url.to_owned(),
            session_properties: session_properties.join(","),
            snapshots,
        })
    }

    /// Submits `record.sql` and fills in the outcome. A query that times out is cancelled.
    pub(super) async fn execute_request(
        &self,
        record: &mut RequestRecord,
        request_timeout: Duration,
    ) {
        record.submitted_micros = get_wall_clock_micros();
        let outcome = timeout(request_timeout, self.read_pages(record)).await;
        record.finished_micros = get_wall_clock_micros();
        record.snapshots.clone_from(&self.snapshots);
        let (code, message) = match outcome {
            Ok(Ok(None)) => return,
            Ok(Ok(Some(error))) => (error.error_name, error.message),
            Ok(Err(error)) => ("http".to_owned(), error.to_string()),
            Err(_) => ("timeout".to_owned(), format!("no reply within {request_timeout:?}")),
        };
        record.error = Some(RequestError { code, message });
        if let Some(id) = &record.query_id {
            let url = format!("{}/v1/query/{id}", self.url);
            // Trino also abandons a query that no client polls.
            let _ = self.create_request(Method::DELETE, &url, record).send().await;
        }
    }

    async fn read_pages(&self, record: &mut RequestRecord) -> reqwest::Result<Option<QueryError>> {
        let url = format!("{}/v1/statement", self.url);
        let mut request = self.create_request(Method::POST, &url, record).body(record.sql.clone());
        loop {
            let page: Page = request.send().await?.error_for_status()?.json().await?;
            record.query_id = Some(page.id);
            if let Some(columns) = page.columns {
                record.columns = columns;
            }
            for row in page.data {
                record.first_row_micros.get_or_insert_with(get_wall_clock_micros);
                record.rows.push(row.into_iter().map(format_value).collect());
            }
            let Some(next_url) = page.next_uri else { return Ok(page.error) };
            request = self.create_request(Method::GET, &next_url, record);
        }
    }

    fn create_request(&self, method: Method, url: &str, record: &RequestRecord) -> RequestBuilder {
        (self.http.request(method, url))
            .header("X-Trino-User", record.get_user())
            .header("X-Trino-Catalog", "lake")
            .header("X-Trino-Session", &self.session_properties)
            // Without this, timestamps are rounded to milliseconds.
            .header("X-Trino-Client-Capabilities", "PARAMETRIC_DATETIME")
    }
}

/// Converts a value of the workload's types to PostgreSQL's text format.
fn format_value(value: Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::String(text) => Some(text),
        number => Some(number.to_string()),
    }
}
