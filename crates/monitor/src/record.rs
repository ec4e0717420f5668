//! One row of `system.queries` and of the query log.

use std::sync::Arc;
use std::time::SystemTime;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{
    AttemptKind, AttemptOutcome, AttemptPhase, AttemptProfile, Error, ErrorKind, Grants, NodeId,
    QueryId, QueryProfile, QueryUsage, ReadCounts, RequiredGrants, WorkloadClass,
};
use shoal_ledger::{Manifest, Outcome, QueryHeader};

use crate::fingerprint::SqlFingerprint;
use crate::{PlanningTimes, Rejection, UnprunedScan};

/// Longer SQL and error messages are truncated. The query's manifest has the full text.
const MAX_TEXT_BYTES: usize = 8 << 10;
const MAX_APPLICATION_NAME_BYTES: usize = 256;

/// A query that a node drives, with its profile so far.
pub type DrivenQuery = (Arc<QueryHeader>, QueryProfile);

/// A statement that has no query ID.
pub struct Statement<'a> {
    /// Who sent it.
    pub user: &'a str,
    /// The session's `application_name`.
    pub application_name: &'a str,
    /// The session's workload class.
    pub class: WorkloadClass,
    /// Its text.
    pub sql: &'a str,
}

/// The summary of a query. Task figures cover only the work under `driver`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryRecord {
    pub(crate) query_id: QueryId,
    pub(crate) user: String,
    pub(crate) group: Option<String>,
    pub(crate) application_name: String,
    pub(crate) workload_class: WorkloadClass,
    pub(crate) state: RecordState,
    pub(crate) sql: String,
    /// `None` while the statement is being planned.
    pub(crate) fingerprint: Option<SqlFingerprint>,
    pub(crate) unpruned_scan: Option<Arc<UnprunedScan>>,
    /// Whether it waits for the outcome of an identical query, and runs no task.
    pub(crate) is_follower: bool,
    pub(crate) tables: Vec<String>,
    /// What a reader of the error's message needs.
    pub(crate) required_grants: RequiredGrants,
    pub(crate) driver: NodeId,
    /// Unix time, by the clock of the node that planned the query.
    pub(crate) started_at_micros: u64,
    /// From the statement's arrival to the durable manifest, or to the present.
    pub(crate) elapsed_micros: u64,
    /// How long the client waited, if it disconnected before the outcome.
    pub(crate) abandoned_after_micros: Option<u64>,
    /// `None` if another node planned the query.
    pub(crate) planning: Option<PlanningTimes>,
    /// From the end of the last attempt to the durable manifest. `None` unless it succeeded.
    pub(crate) commit_micros: Option<u64>,
    /// Once the query has succeeded, it counts only the attempts that won, as `input_bytes` does.
    pub(crate) compute_micros: u64,
    /// The part of `compute_micros` in which a node evaluated the query incrementally, during planning.
    pub(crate) evaluation_micros: u64,
    /// The estimated input of the stages that read tables.
    pub(crate) input_bytes: u64,
    /// The sum of the query's peaks on its nodes, as of each node's last attempt that won.
    pub(crate) peak_memory_bytes: u64,
    /// What the scans of those attempts read from the caches and the store, what the attempts handed
    /// to later stages or to the result, and what they wrote to disk.
    pub(crate) read_bytes: u64,
    pub(crate) output_bytes: u64,
    pub(crate) spilled_bytes: u64,
    pub(crate) row_count: Option<u64>,
    pub(crate) task_count: u64,
    pub(crate) finished_task_count: u64,
    pub(crate) stolen_task_count: u64,
    pub(crate) copied_task_count: u64,
    pub(crate) node_count: u32,
    pub(crate) takeover_count: u32,
    pub(crate) error: Option<Error>,
    /// The sum of a running query's accounts on all nodes.
    pub(crate) usage: Option<QueryUsage>,
    /// Set together with `usage`.
    pub(crate) waiting_for: Option<String>,
    /// The `--query-log-days` of the client's node.
    pub(crate) log_retention_days: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum RecordState {
    Running,
    Succeeded,
    Failed,
    Cancelled,
    /// It got the busy error. The ledger does not know its ID.
    Refused,
    /// It got another error that is no outcome in the ledger, which does not know its ID.
    Rejected,
    /// Its client disconnected before it was accepted. The ledger does not know its ID.
    Abandoned,
    /// It is not accepted yet. Only the overview lists it.
    Planning,
}

impl RecordState {
    pub(crate) fn is_accepted(self) -> bool {
        !matches!(self, Self::Refused | Self::Rejected | Self::Abandoned | Self::Planning)
    }

    pub(crate) fn is_finished(self) -> bool {
        !matches!(self, Self::Planning | Self::Running)
    }

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
            Self::Refused => "refused",
            Self::Rejected => "rejected",
            Self::Abandoned => "abandoned",
            Self::Planning => "planning",
        }
    }
}

impl QueryRecord {
    /// Summarises a running query.
    pub(crate) fn new(
        header: &QueryHeader,
        driver: NodeId,
        planning: Option<PlanningTimes>,
        profile: &QueryProfile,
    ) -> Self {
        let attempts = &profile.attempts;
        let winners = || attempts.iter().filter(|attempt| attempt.outcome == AttemptOutcome::Won);
        let scans = winners().filter(|attempt| profile.stages[attempt.stage as usize].is_scan);
        let task_count = profile.stages.iter().map(|stage| u64::from(stage.task_count)).sum();
        let peaks = winners().map(|it| (it.node, it.peak_memory_bytes)).into_grouping_map();
        let reads: ReadCounts = winners().map(|attempt| attempt.reads).sum();
        let started_at_micros = header.priority.accepted_at_micros;
        let elapsed_micros = get_unix_micros().saturating_sub(started_at_micros);
        let application_name = header.settings.get("application_name").map_or("", String::as_str);
        Self {
            query_id: header.query_id,
            user: header.user.clone(),
            group: header.membership.get_primary_group().cloned(),
            application_name: truncate_application_name(application_name),
            workload_class: header.priority.class,
            state: RecordState::Running,
            sql: truncate_text(&header.sql, MAX_TEXT_BYTES),
            fingerprint: Some(SqlFingerprint::new(&header.sql)),
            unpruned_scan: None,
            is_follower: header.followed_key.is_some() && attempts.is_empty(),
            tables: header
                .tables
                .iter()
                .map(|(namespace, name)| format!("{namespace}.{name}"))
                .collect(),
            required_grants: header.get_required_grants(),
            driver,
            started_at_micros,
            elapsed_micros: elapsed_micros.max(profile.elapsed_micros),
            abandoned_after_micros: None,
            planning,
            commit_micros: None,
            compute_micros: winners().map(|attempt| attempt.compute_micros).sum(),
            evaluation_micros: 0,
            input_bytes: scans.map(|attempt| attempt.input_bytes).sum(),
            peak_memory_bytes: peaks.max().into_values().sum(),
            read_bytes: reads.memory_bytes + reads.disk_bytes + reads.store_bytes,
            output_bytes: winners().map(|attempt| attempt.output_bytes).sum(),
            spilled_bytes: winners().map(|attempt| attempt.spilled_bytes).sum(),
            row_count: None,
            task_count,
            // A task whose output was lost wins more than once.
            finished_task_count: count_tasks(winners()).min(task_count),
            stolen_task_count: count_tasks(select_kind(attempts, AttemptKind::Stolen)),
            copied_task_count: count_tasks(select_kind(attempts, AttemptKind::Speculative)),
            node_count: attempts.iter().map(|attempt| attempt.node).unique().count() as u32,
            takeover_count: profile.takeover_count,
            error: None,
            usage: None,
            waiting_for: None,
            log_retention_days: header.query_log_days,
        }
    }

    /// Summarises a finished query without its profile. `written_at_micros` is the time of `manifest`.
    pub(crate) fn from_manifest(manifest: &Manifest, written_at_micros: u64) -> Self {
        let (Manifest { header, driver, outcome }, profile) = (manifest, QueryProfile::default());
        let mut record = Self::new(header, *driver, None, &profile);
        record.set_outcome(outcome, &profile);
        record.elapsed_micros = written_at_micros.saturating_sub(header.accepted_at.0);
        record
    }

    /// Summarises a statement that has just failed at `node_id`.
    pub(crate) fn from_rejection(rejection: &Rejection<'_>, node_id: NodeId) -> Self {
        let &Rejection { user, group, application_name, class, sql, elapsed, error, grants } =
            rejection;
        let required_grants = grants.filter(|_| error.kind != ErrorKind::Busy);
        let required_grants = required_grants.map(|it| it.to_required().with_policies_of(it));
        let elapsed_micros = elapsed.as_micros() as u64;
        let is_busy = error.kind == ErrorKind::Busy;
        let state = if is_busy { RecordState::Refused } else { RecordState::Rejected };
        Self {
            started_at_micros: get_unix_micros().saturating_sub(elapsed_micros),
            elapsed_micros,
            group: group.cloned(),
            fingerprint: Some(SqlFingerprint::new(sql)),
            error: Some(truncate_error(error)),
            required_grants: required_grants.unwrap_or_default(),
            ..Self::from_statement(
                &Statement { user, application_name, class, sql },
                node_id,
                state,
            )
        }
    }

    /// Summarises a statement that has just arrived at `node_id`.
    pub(crate) fn from_statement(
        statement: &Statement<'_>,
        node_id: NodeId,
        state: RecordState,
    ) -> Self {
        Self {
            query_id: QueryId(rand::random()),
            user: statement.user.to_owned(),
            group: None,
            application_name: statement.application_name.to_owned(),
            workload_class: statement.class,
            state,
            sql: truncate_text(statement.sql, MAX_TEXT_BYTES),
            fingerprint: None,
            unpruned_scan: None,
            is_follower: false,
            tables: Vec::new(),
            required_grants: RequiredGrants::default(),
            driver: node_id,
            started_at_micros: get_unix_micros(),
            elapsed_micros: 0,
            abandoned_after_micros: None,
            planning: None,
            commit_micros: None,
            compute_micros: 0,
            evaluation_micros: 0,
            input_bytes: 0,
            peak_memory_bytes: 0,
            read_bytes: 0,
            output_bytes: 0,
            spilled_bytes: 0,
            row_count: None,
            task_count: 0,
            finished_task_count: 0,
            stolen_task_count: 0,
            copied_task_count: 0,
            node_count: 0,
            takeover_count: 0,
            error: None,
            usage: None,
            waiting_for: None,
            log_retention_days: 0,
        }
    }

    pub(crate) fn set_usage(&mut self, usage: QueryUsage) {
        self.compute_micros = self.compute_micros.max(usage.compute_micros);
        self.usage = Some(usage);
        let count_attempts = |phase: &AttemptPhase| usage.attempt_counts[*phase as usize];
        let phases = AttemptPhase::ALL.into_iter().filter(|phase| count_attempts(phase) > 0);
        let resource = match phases.max_by_key(count_attempts) {
            Some(AttemptPhase::AwaitingMemory) => "memory",
            Some(AttemptPhase::LoadingInput) => "input",
            Some(AttemptPhase::Computing) => "cpu",
            None if self.finished_task_count < self.task_count => "worker",
            None => "commit",
        };
        self.waiting_for = Some(resource.to_owned());
    }

    pub(crate) fn set_outcome(&mut self, outcome: &Outcome, profile: &QueryProfile) {
        let (state, error) = match outcome {
            Outcome::Succeeded(result) => {
                let last_end = profile.attempts.iter().map(|attempt| attempt.end_micros).max();
                let confirmed_at = self.planning.map_or(0, |it| it.get_end_micros());
                let commit_micros = profile.elapsed_micros - last_end.unwrap_or(0);
                self.commit_micros =
                    Some(commit_micros.min(self.elapsed_micros.saturating_sub(confirmed_at)));
                self.row_count = Some(result.row_count);
                self.finished_task_count = self.task_count;
                (RecordState::Succeeded, None)
            }
            Outcome::Failed(error) => (RecordState::Failed, Some(error)),
            Outcome::Cancelled(error) => (RecordState::Cancelled, Some(error)),
        };
        self.state = state;
        self.error = error.map(truncate_error);
    }

    /// Withholds the error's message unless `grants` still allow what the query read.
    pub fn redact_error(&mut self, grants: &Grants) {
        self.error = self.error.as_ref().map(|it| grants.redact_error(it, &self.required_grants));
    }

    /// Returns how the statement ended for its client, and after how many microseconds.
    pub(crate) fn get_client_outcome(&self) -> (RecordState, u64) {
        match self.abandoned_after_micros {
            Some(elapsed_micros) => (RecordState::Abandoned, elapsed_micros),
            None => (self.state, self.elapsed_micros),
        }
    }

    /// Returns whether the query can be among the slowest dashboard queries.
    pub(crate) fn has_dashboard_latency(&self) -> bool {
        self.workload_class == WorkloadClass::Dashboard
            && self.state.is_finished()
            && self.state != RecordState::Refused
    }

    /// `owner` is `None` for a viewer who may see every user's queries.
    pub(crate) fn is_visible(&self, owner: Option<&str>) -> bool {
        owner.is_none_or(|owner| owner == self.user)
    }

    pub(crate) fn measure_bytes(&self) -> usize {
        let error_bytes = self.error.as_ref().map_or(0, |error| error.message.len());
        let table_bytes = self.tables.iter().map(String::len).sum::<usize>()
            + self.required_grants.measure_bytes();
        let name_bytes = self.user.len()
            + self.group.as_ref().map_or(0, String::len)
            + self.application_name.len();
        size_of::<Self>() + name_bytes + self.sql.len() + table_bytes + error_bytes
    }
}

pub(crate) fn select_kind(
    attempts: &[AttemptProfile],
    kind: AttemptKind,
) -> impl Iterator<Item = &AttemptProfile> {
    attempts.iter().filter(move |attempt| attempt.kind == kind)
}

pub(crate) fn count_tasks<'a>(attempts: impl Iterator<Item = &'a AttemptProfile>) -> u64 {
    attempts.map(|attempt| u64::from(attempt.task_count)).sum()
}

/// Returns as much of `name` as a record holds.
pub fn truncate_application_name(name: &str) -> String {
    truncate_text(name, MAX_APPLICATION_NAME_BYTES)
}

fn truncate_error(error: &Error) -> Error {
    Error::new(error.kind, truncate_text(&error.message, MAX_TEXT_BYTES))
}

pub(crate) fn truncate_text(text: &str, max_bytes: usize) -> String {
    let prefix = &text[..text.floor_char_boundary(max_bytes)];
    if prefix.len() == text.len() { text.to_owned() } else { format!("{prefix}…") }
}

pub(crate) fn get_unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
