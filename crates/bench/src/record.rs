//! The record of a run: one JSON line per request, read by the checker and the report.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::sync::mpsc::UnboundedReceiver;

/// The SQLSTATE of a refusal.
pub(crate) const BUSY_CODE: &str = "53000";

/// Returns the wall clock in microseconds since the epoch, the time base of every record.
pub fn get_wall_clock_micros() -> i64 {
    chrono::Utc::now().timestamp_micros()
}

/// A workload class, and the name of the user that a node maps to it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// A panel of a dashboard.
    #[default]
    Dashboard,
    /// An ad hoc query.
    Analyst,
}

impl Class {
    /// Returns the user to connect as.
    pub fn get_user(self) -> &'static str {
        match self {
            Self::Dashboard => "dashboard",
            Self::Analyst => "analyst",
        }
    }
}

/// One of the three kinds of dashboard traffic in the target benchmark.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum TargetWorkload {
    /// Customers' pages, each for one shipper.
    Portal,
    /// Repeating dashboards with several viewers.
    Wallboard,
    /// Sessions that change one filter, grouping or range at a time.
    Drilldown,
}

impl TargetWorkload {
    pub(crate) const ALL: [Self; 3] = [Self::Portal, Self::Wallboard, Self::Drilldown];

    /// Returns its queries a minute in the full load.
    pub(crate) fn get_full_rate(self) -> u32 {
        match self {
            Self::Portal => 12_000,
            Self::Wallboard => 6000,
            Self::Drilldown => 2000,
        }
    }

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Portal => "portal",
            Self::Wallboard => "wallboard",
            Self::Drilldown => "drilldown",
        }
    }
}

/// One request and its reply.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct RequestRecord {
    /// The workload class.
    pub class: Class,
    /// The workload of a dashboard query of the target benchmark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub workload: Option<TargetWorkload>,
    /// The user, unless it is the one that is named after `class`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The template that `sql` was made from.
    pub template: String,
    /// The text that was submitted.
    pub sql: String,
    /// Whether the order of the rows is part of the answer.
    pub is_ordered: bool,
    /// Shared by the panels of one dashboard refresh.
    pub refresh_id: Option<u64>,
    /// The arrival time in the schedule. Latency runs from here.
    pub scheduled_micros: i64,
    /// When the driver began its first attempt.
    pub submitted_micros: i64,
    /// When the first row arrived, or the end of an empty result.
    pub first_row_micros: Option<i64>,
    /// When the last row or the error arrived.
    pub finished_micros: i64,
    /// The ID from the `query_id` notice.
    pub query_id: Option<String>,
    /// The pinned snapshot ID of each table.
    pub snapshots: BTreeMap<String, String>,
    /// The result's columns.
    pub columns: Vec<Column>,
    /// The result, in PostgreSQL's text format.
    pub rows: Vec<Vec<Option<String>>>,
    /// Whether the answer is outside the driver's sample, and so has no rows and no snapshots.
    #[serde(default)]
    pub is_answer_discarded: bool,
    /// Why there is no answer.
    pub error: Option<RequestError>,
    /// The duration of each attempt that ended in the busy error.
    pub refusal_micros: Vec<i64>,
    /// The ID of the node of each attempt.
    pub nodes_tried: Vec<String>,
    /// Whether the last attempt went through `query_result`.
    pub is_reattached: bool,
    /// The node that drove the query, according to its status document.
    pub driver: Option<String>,
}

impl RequestRecord {
    pub(crate) fn get_user(&self) -> &str {
        self.user.as_deref().unwrap_or(self.class.get_user())
    }

    /// Returns the template's name, after the workload's if there is one.
    pub(crate) fn get_series_name(&self) -> String {
        match self.workload {
            Some(workload) => format!("{}/{}", workload.get_name(), self.template),
            None => self.template.clone(),
        }
    }

    /// Returns whether the request ended in the busy error without having been accepted.
    pub fn is_refused(&self) -> bool {
        self.query_id.is_none() && self.error.as_ref().is_some_and(|error| error.code == BUSY_CODE)
    }

    /// Returns the time from the scheduled arrival to the last row, or infinity without an answer.
    pub fn get_latency_millis(&self) -> f64 {
        match self.error {
            Some(_) => f64::INFINITY,
            None => (self.finished_micros - self.scheduled_micros) as f64 / 1e3,
        }
    }
}

/// A column of a result.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Column {
    /// The column's name.
    pub name: String,
    /// The PostgreSQL type name, such as `int8`.
    #[serde(rename = "type")]
    pub type_name: String,
}

/// A refusal, an error or a timeout.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct RequestError {
    /// The SQLSTATE, or `timeout` if the driver gave up.
    pub code: String,
    /// The server's message.
    pub message: String,
}

/// Writes each record that arrives to `path`, until every sender is gone.
pub async fn write_records(
    path: &Path,
    mut records: UnboundedReceiver<RequestRecord>,
) -> Result<()> {
    let mut file = BufWriter::new(tokio::fs::File::create(path).await?);
    while let Some(record) = records.recv().await {
        let mut line = serde_json::to_vec(&record)?;
        line.push(b'\n');
        file.write_all(&line).await?;
    }
    Ok(file.flush().await?)
}

/// Reads a record file, and drops the rows, which make up most of it.
pub fn read_records_without_rows(path: &Path) -> Result<Vec<RequestRecord>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        let record = serde_json::from_str(&line?)
            .with_context(|| format!("line {} of {}", index + 1, path.display()))?;
        Ok(RequestRecord { rows: Vec::new(), ..record })
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}
