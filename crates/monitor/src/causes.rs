//! What the latency of one query, or of many, was spent on, as figures and as text.

use std::ops::AddAssign;

use bytesize::ByteSize;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::ReadCounts;

use crate::QueryRecord;
use crate::analysis::{PathStep, StepKind};

/// A scan that has most of its query's input, and reads nearly all files of its table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnprunedScan {
    /// The qualified name.
    pub table_name: String,
    /// The files that the scan reads.
    pub file_count: u64,
    /// The files of the table.
    pub table_file_count: u64,
    /// Some of the columns in the scan's filter.
    pub filter_columns: Vec<String>,
}

/// What a query waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    Admission,
    Catalog,
    Planning,
    Takeover,
    Queueing,
    Input,
    Streaming,
    Computing,
    Following,
    Commit,
    Unfinished,
}

impl Activity {
    const ALL: [Self; 11] = [
        Self::Admission,
        Self::Catalog,
        Self::Planning,
        Self::Takeover,
        Self::Queueing,
        Self::Input,
        Self::Streaming,
        Self::Computing,
        Self::Following,
        Self::Commit,
        Self::Unfinished,
    ];

    /// The text completes "the time went to".
    pub(crate) fn get_description(self) -> &'static str {
        match self {
            Self::Admission => "waiting to be admitted and accepted",
            Self::Catalog => "waiting for the catalog",
            Self::Planning => "planning and reading table metadata",
            Self::Takeover => "drivers that were replaced",
            Self::Queueing => "waiting for a free thread",
            Self::Input => "reading input from the store or from peers",
            Self::Streaming => "waiting for a thread or for further reads from the store",
            Self::Computing => "computing",
            Self::Following => "waiting for an identical query",
            Self::Commit => "saving the result in the ledger",
            Self::Unfinished => "tasks that did not finish",
        }
    }

    /// Returns what `query` was doing after the last step that it finished.
    pub(crate) fn find_current(query: &QueryRecord) -> Self {
        match query.waiting_for.as_deref() {
            _ if !query.state.is_accepted() => Self::Planning,
            _ if query.is_follower => Self::Following,
            Some("worker" | "memory") => Self::Queueing,
            Some("input") => Self::Input,
            Some("cpu") => Self::Computing,
            Some("commit") => Self::Commit,
            _ => Self::Unfinished,
        }
    }
}

/// The microseconds of critical paths, by [`Activity`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimeBreakdown([u64; Activity::ALL.len()]);

impl TimeBreakdown {
    pub(crate) fn new(query: &QueryRecord, critical_path: &[PathStep]) -> Self {
        let mut breakdown = Self::default();
        for step in critical_path {
            let mut micros = step.end_micros - step.start_micros;
            let activity = match step.kind {
                StepKind::Accept if !query.state.is_accepted() => Activity::Planning,
                StepKind::Accept if query.planning.is_none() => Activity::Unfinished,
                StepKind::Queue | StepKind::Accept => Activity::Admission,
                StepKind::Catalog => Activity::Catalog,
                StepKind::Planning => Activity::Planning,
                StepKind::EarlierDrivers => Activity::Takeover,
                StepKind::Run if step.attempt.is_some_and(|it| it.reads.store_bytes > 0) => {
                    Activity::Streaming
                }
                StepKind::Wait | StepKind::Run => Activity::Queueing,
                StepKind::Commit if !query.is_follower => Activity::Commit,
                StepKind::Commit | StepKind::Unfinished => Activity::find_current(query),
            };
            if let Some(attempt) = step.attempt.filter(|_| step.kind == StepKind::Run) {
                let compute_micros = attempt.compute_micros.min(micros);
                let input_micros = attempt.input_micros.min(micros - compute_micros);
                breakdown.add_time(Activity::Computing, compute_micros);
                breakdown.add_time(Activity::Input, input_micros);
                micros -= compute_micros + input_micros;
            }
            if step.kind == StepKind::Planning {
                breakdown.add_time(Activity::Computing, query.evaluation_micros.min(micros));
                micros = micros.saturating_sub(query.evaluation_micros);
            }
            breakdown.add_time(activity, micros);
        }
        breakdown
    }

    pub(crate) fn add_time(&mut self, activity: Activity, micros: u64) {
        self.0[activity as usize] += micros;
    }

    pub(crate) fn get_micros(&self, activity: Activity) -> u64 {
        self.0[activity as usize]
    }

    pub(crate) fn sum_micros(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Returns each activity with its percentage of the time, largest first.
    pub(crate) fn rank_activities(&self) -> impl Iterator<Item = (Activity, u64)> {
        let total_micros = self.sum_micros();
        let times = Activity::ALL.into_iter().zip(self.0).filter(|&(_, micros)| micros > 0);
        (times.sorted_by_key(|&(_, micros)| std::cmp::Reverse(micros)))
            .map(move |(it, micros)| (it, (100.0 * micros as f64 / total_micros as f64) as u64))
    }
}

impl AddAssign for TimeBreakdown {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, micros)| *total += micros);
    }
}

/// An activity with a smaller percentage of the time is not mentioned, unless it is the largest.
const MIN_MENTIONED_PERCENT: u64 = 15;

/// Returns sentences on where the time went, and on what a change of the SQL or the cluster may remove.
pub(crate) fn describe_causes(
    breakdown: &TimeBreakdown,
    reads: ReadCounts,
    spilled_bytes: u64,
    unpruned_scan: Option<&UnprunedScan>,
) -> Vec<String> {
    let mut sentences = Vec::new();
    let mut activities = breakdown.rank_activities();
    if let Some((largest, percent)) = activities.next() {
        let others = activities.take_while(|&(_, percent)| percent >= MIN_MENTIONED_PERCENT);
        let others =
            others.map(|(it, percent)| format!(", {percent}% to {}", it.get_description()));
        let (largest, others) = (largest.get_description(), others.collect::<String>());
        sentences.push(format!("{percent}% of the time went to {largest}{others}."));
    }
    let has_skipped_row_groups = 2 * reads.read_row_group_count < reads.row_group_count;
    if let Some(scan) = unpruned_scan.filter(|_| !has_skipped_row_groups) {
        let UnprunedScan { table_name, file_count, table_file_count, filter_columns } = scan;
        let subject = match filter_columns.is_empty() {
            true => "No filter prunes the scan".to_owned(),
            false if file_count == table_file_count => {
                format!("The filter on {} prunes nothing", filter_columns.join(", "))
            }
            false => format!("The filter on {} prunes little", filter_columns.join(", ")),
        };
        sentences.push(format!(
            "{subject}: it reads {file_count} of the {table_file_count} files of {table_name}. \
             To prune, compare a partition or sort column directly with constants."
        ));
    }
    // Chunks are compressed and cached values are not, so the store's share of the rows is larger.
    if 4 * reads.store_bytes > reads.memory_bytes + reads.disk_bytes {
        let [store, cached] =
            [reads.store_bytes, reads.memory_bytes + reads.disk_bytes].map(ByteSize);
        sentences.push(format!(
            "Much of the input was not cached: {store} came from the store, and {cached} from caches."
        ));
    }
    if spilled_bytes > 0 {
        sentences.push(format!("{} was spilled to disk.", ByteSize(spilled_bytes)));
    }
    sentences
}
