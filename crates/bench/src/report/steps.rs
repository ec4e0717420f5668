//! The dashboards' figures at each rate of a run, with admitted and refused queries apart.

use itertools::Itertools;
use serde::Serialize;

use super::{Quantiles, summarize_latency};
use crate::output::Step;
use crate::record::{Class, RequestRecord};

/// The dashboard queries that were scheduled during one step.
#[derive(Serialize)]
pub(super) struct StepReport {
    pub(super) seconds: f64,
    pub(super) offered_per_minute: f64,
    /// Answers that arrived during the step, whenever they were scheduled.
    pub(super) goodput_per_minute: f64,
    /// From the scheduled arrival, so the time of refused attempts counts.
    pub(super) admitted: Quantiles,
    /// Admitted queries that got an error or timed out.
    pub(super) failed_count: usize,
    /// Queries whose every attempt was refused.
    pub(super) refused_count: usize,
    /// The time of each refused attempt.
    pub(super) refusals: Quantiles,
}

impl StepReport {
    pub(super) fn compute(step: &Step, records: &[RequestRecord]) -> Self {
        let period = step.start_micros..step.end_micros;
        let seconds = (period.end - period.start) as f64 / 1e6;
        let dashboards = records.iter().filter(|record| record.class == Class::Dashboard);
        let is_answered_in_step = |record: &&RequestRecord| {
            record.error.is_none() && period.contains(&record.finished_micros)
        };
        let answer_count = dashboards.clone().filter(is_answered_in_step).count();
        let offered =
            dashboards.filter(|record| period.contains(&record.scheduled_micros)).collect_vec();
        let admitted = offered.iter().copied().filter(|record| !record.is_refused()).collect_vec();
        let refusals = offered.iter().flat_map(|record| &record.refusal_micros);
        Self {
            seconds,
            offered_per_minute: offered.len() as f64 * 60.0 / seconds,
            goodput_per_minute: answer_count as f64 * 60.0 / seconds,
            failed_count: admitted.iter().filter(|record| record.error.is_some()).count(),
            refused_count: offered.len() - admitted.len(),
            refusals: Quantiles::compute(refusals.map(|&micros| micros as f64 / 1e3)),
            admitted: summarize_latency(admitted),
        }
    }
}
