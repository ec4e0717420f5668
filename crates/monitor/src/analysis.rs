//! Turns a profile into figures for each stage and a critical path.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptKind, AttemptOutcome, AttemptProfile, Error, QueryProfile, StageIndex};

use crate::causes::{TimeBreakdown, describe_causes};
use crate::latency::find_percentile;
use crate::record::{QueryRecord, count_tasks, select_kind};
use crate::resources::ImpairedPeriod;

/// A report lists no more attempts than this. Its figures cover all of them.
const MAX_REPORTED_ATTEMPTS: usize = 5000;

/// A shorter wait before planning is shown as a part of the next step.
const MIN_QUEUE_STEP_MICROS: u64 = 10_000;

/// Where a query's time went. It displays as the text of `EXPLAIN ANALYZE`.
///
/// All times are microseconds since the statement's arrival.
#[derive(Debug, Serialize, Deserialize)]
pub struct QueryReport {
    /// The query's summary.
    pub query: QueryRecord,
    /// Consecutive steps that add up to the query's elapsed time.
    pub(crate) critical_path: Vec<PathStep>,
    /// Sentences on why the query took its time.
    pub(crate) causes: Vec<String>,
    /// The driver's periods that overlap the query.
    pub(crate) impaired_periods: Vec<ImpairedPeriod>,
    pub(crate) stages: Vec<StageReport>,
    /// If there are too many, the steals, copies and failures, and then the longest of the rest.
    pub(crate) attempts: Vec<AttemptProfile>,
    pub(crate) attempt_count: u64,
    /// Why the report has only `query`, if it does.
    pub(crate) profile_error: Option<Error>,
    /// Whether the query's end is the manifest's modification time, which may be a second off.
    pub(crate) is_elapsed_estimated: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathStep {
    pub(crate) kind: StepKind,
    pub(crate) start_micros: u64,
    pub(crate) end_micros: u64,
    /// The attempt that waits or runs.
    pub(crate) attempt: Option<AttemptProfile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum StepKind {
    /// Before planning: admission, and forwarding to a peer.
    Queue,
    Catalog,
    Planning,
    /// From the finished plan to the driver's start. A keyed query waits for its accept record.
    Accept,
    EarlierDrivers,
    /// From the completion of a stage's inputs to the lease of its last batch.
    Wait,
    Run,
    Commit,
    /// The rest of a query that has no result.
    Unfinished,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StageReport {
    pub(crate) plan: String,
    pub(crate) task_count: u32,
    pub(crate) batch_count: u64,
    pub(crate) node_count: u64,
    /// `None` until a batch has finished.
    pub(crate) quantiles: Option<StageQuantiles>,
    pub(crate) output_row_count: u64,
    pub(crate) output_bytes: u64,
    pub(crate) stolen_task_count: u64,
    pub(crate) copy_count: u64,
    pub(crate) won_copy_count: u64,
    pub(crate) failed_attempt_count: u64,
    pub(crate) hot_key_count: u32,
    pub(crate) hot_row_count: u64,
    pub(crate) spilled_bytes: u64,
    pub(crate) reads: shoal_core::ReadCounts,
}

/// The tasks of a batch run in one pipeline, so each counts with the mean of its batch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StageQuantiles {
    pub(crate) batch_micros: Quantiles,
    pub(crate) task_compute_micros: Quantiles,
    pub(crate) task_input_bytes: Quantiles,
}

/// The values at [`PERCENTS`].
pub(crate) type Quantiles = [u64; PERCENTS.len()];
pub(crate) const PERCENTS: [u64; 4] = [50, 90, 99, 100];

impl QueryReport {
    /// `plans` has the text of each stage's fragment.
    pub(crate) fn new(query: QueryRecord, profile: &QueryProfile, plans: Vec<String>) -> Self {
        let attempts =
            profile.attempts.iter().map(|&it| shift_attempt(&query, profile, it)).collect_vec();
        let critical_path = find_critical_path(&query, profile);
        let by_stage = attempts.iter().copied().into_group_map_by(|attempt| attempt.stage);
        let stages = (0..).zip(&profile.stages).zip(plans).map(|((index, stage), plan)| {
            let attempts = by_stage.get(&index).map_or(&[][..], Vec::as_slice);
            summarize_stage(plan, stage.task_count, attempts)
        });
        let stages = stages.collect();
        let attempt_count = attempts.len() as u64;
        let attempts = select_attempts(attempts);
        let mut report = Self {
            query,
            critical_path,
            causes: Vec::new(),
            impaired_periods: Vec::new(),
            stages,
            attempts,
            attempt_count,
            profile_error: None,
            is_elapsed_estimated: false,
        };
        report.update_causes();
        report
    }

    /// Call it again once a running query has its usage.
    pub(crate) fn update_causes(&mut self) {
        let Self { query, critical_path, stages, .. } = &*self;
        let breakdown = TimeBreakdown::new(query, critical_path);
        let reads = stages.iter().map(|stage| stage.reads).sum();
        self.causes =
            describe_causes(&breakdown, reads, query.spilled_bytes, query.unpruned_scan.as_deref());
    }

    pub(crate) fn without_profile(query: QueryRecord, cause: Error) -> Self {
        let (critical_path, stages, attempts, attempt_count) = Default::default();
        Self {
            query,
            critical_path,
            causes: Vec::new(),
            impaired_periods: Vec::new(),
            stages,
            attempts,
            attempt_count,
            profile_error: Some(cause),
            is_elapsed_estimated: false,
        }
    }
}

fn summarize_stage(plan: String, task_count: u32, attempts: &[AttemptProfile]) -> StageReport {
    let winners = attempts.iter().filter(|attempt| has_won(attempt)).collect_vec();
    let compute_quantiles = |get_sample: &dyn Fn(&AttemptProfile) -> (u64, u32)| {
        let samples = winners.iter().map(|attempt| get_sample(attempt)).sorted().collect_vec();
        PERCENTS.map(|percent| find_percentile(samples.iter().copied(), percent).unwrap_or(0))
    };
    let divide = |total: u64, task_count: u32| (total / u64::from(task_count.max(1)), task_count);
    let copies = || select_kind(attempts, AttemptKind::Speculative);
    let failures = attempts.iter().filter(|attempt| attempt.outcome == AttemptOutcome::Failed);
    StageReport {
        plan,
        task_count,
        batch_count: winners.len() as u64,
        node_count: winners.iter().map(|attempt| attempt.node).unique().count() as u64,
        quantiles: (!winners.is_empty()).then(|| StageQuantiles {
            batch_micros: compute_quantiles(&|it| (it.end_micros - it.start_micros, 1)),
            task_compute_micros: compute_quantiles(&|it| divide(it.compute_micros, it.task_count)),
            task_input_bytes: compute_quantiles(&|it| divide(it.input_bytes, it.task_count)),
        }),
        output_row_count: winners.iter().map(|attempt| attempt.output_row_count).sum(),
        output_bytes: winners.iter().map(|attempt| attempt.output_bytes).sum(),
        stolen_task_count: count_tasks(select_kind(attempts, AttemptKind::Stolen)),
        copy_count: copies().count() as u64,
        won_copy_count: copies().filter(|attempt| has_won(attempt)).count() as u64,
        failed_attempt_count: failures.count() as u64,
        hot_key_count: winners.iter().map(|attempt| attempt.hot_key_count).max().unwrap_or(0),
        hot_row_count: winners.iter().map(|attempt| attempt.hot_row_count).sum(),
        spilled_bytes: winners.iter().map(|attempt| attempt.spilled_bytes).sum(),
        reads: winners.iter().map(|attempt| attempt.reads).sum(),
    }
}

pub(crate) fn measure_breakdown(query: &QueryRecord, profile: &QueryProfile) -> TimeBreakdown {
    TimeBreakdown::new(query, &find_critical_path(query, profile))
}

/// Returns `attempt` with times since the statement's arrival.
fn shift_attempt(
    query: &QueryRecord,
    profile: &QueryProfile,
    mut attempt: AttemptProfile,
) -> AttemptProfile {
    let driver_start = query.elapsed_micros - profile.elapsed_micros;
    attempt.start_micros += driver_start;
    attempt.end_micros += driver_start;
    attempt
}

fn find_critical_path(query: &QueryRecord, profile: &QueryProfile) -> Vec<PathStep> {
    let driver_start = query.elapsed_micros - profile.elapsed_micros;
    let mut path = Vec::new();
    let mut start_micros = 0;
    let mut add_step = |kind, end_micros: u64, attempt| {
        if end_micros > start_micros {
            path.push(PathStep { kind, start_micros, end_micros, attempt });
            start_micros = end_micros;
        }
    };
    if let Some(times) = query.planning {
        let planned_at = times.get_end_micros().min(driver_start);
        let pinned_at = planned_at.saturating_sub(times.planning_micros);
        if times.queue_micros >= MIN_QUEUE_STEP_MICROS {
            add_step(StepKind::Queue, times.queue_micros.min(driver_start), None);
        }
        add_step(StepKind::Catalog, pinned_at, None);
        add_step(StepKind::Planning, planned_at, None);
    }
    let gap = if query.takeover_count > 0 { StepKind::EarlierDrivers } else { StepKind::Accept };
    add_step(gap, driver_start, None);
    for attempt in trace_last_attempts(profile).into_iter().rev() {
        let attempt = shift_attempt(query, profile, attempt);
        add_step(StepKind::Wait, attempt.start_micros, Some(attempt));
        add_step(StepKind::Run, attempt.end_micros, Some(attempt));
    }
    // A query that started early may have finished before the catalog confirmed its snapshots.
    let confirmed_at = query.planning.map_or(0, |it| it.get_end_micros());
    add_step(StepKind::Catalog, confirmed_at.min(query.elapsed_micros), None);
    let last = if query.commit_micros.is_some() { StepKind::Commit } else { StepKind::Unfinished };
    add_step(last, query.elapsed_micros, None);
    path
}

/// Returns the winner that ended last, then the last winner among its inputs, and so on.
fn trace_last_attempts(profile: &QueryProfile) -> Vec<AttemptProfile> {
    let find_last = |is_selected: &dyn Fn(&AttemptProfile) -> bool| {
        let winners =
            profile.attempts.iter().filter(|attempt| has_won(attempt) && is_selected(attempt));
        winners.max_by_key(|attempt| attempt.end_micros).copied()
    };
    let find_input = |consumer: &AttemptProfile| {
        let inputs: &[StageIndex] = &profile.stages[consumer.stage as usize].inputs;
        find_last(&|it| inputs.contains(&it.stage) && it.end_micros <= consumer.start_micros)
    };
    std::iter::successors(find_last(&|_| true), find_input).collect()
}

fn select_attempts(mut attempts: Vec<AttemptProfile>) -> Vec<AttemptProfile> {
    if attempts.len() > MAX_REPORTED_ATTEMPTS {
        attempts.sort_unstable_by_key(|attempt| {
            let is_ordinary = attempt.kind == AttemptKind::Claimed && has_won(attempt);
            (is_ordinary, std::cmp::Reverse(attempt.end_micros - attempt.start_micros))
        });
        attempts.truncate(MAX_REPORTED_ATTEMPTS);
        attempts.sort_unstable_by_key(|attempt| attempt.start_micros);
    }
    attempts
}

fn has_won(attempt: &AttemptProfile) -> bool {
    attempt.outcome == AttemptOutcome::Won
}
