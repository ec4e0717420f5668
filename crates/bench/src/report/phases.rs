//! Each phase of the target benchmark against its bounds.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;

use super::latency::Timeline;
use super::{Quantiles, format_millis, summarize_latency};
use crate::output::RunSummary;
use crate::phases::{FAILED_ZONE, Phase, PhaseKind};
use crate::record::{Class, RequestRecord, TargetWorkload};

const FAULT_BOUND_MILLIS: f64 = 3000.0;
const HEALTHY_BOUND_MILLIS: f64 = 1500.0;
const HEALTHY_PORTAL_BOUND_MILLIS: f64 = 1000.0;
const MAX_SLOW_NODE_RATIO: f64 = 1.5;
const ANALYST_BOUND_MILLIS: f64 = 60_000.0;
const MIN_ANSWERED_SHARE: f64 = 0.99;
/// For this long after the loss of a zone, the queries that were sent to it may fail.
const GRACE_MICROS: i64 = 10_000_000;

/// The queries that were scheduled during one phase, or during the whole run.
#[derive(Serialize)]
pub(super) struct PhaseReport {
    pub(super) name: String,
    pub(super) workloads: BTreeMap<TargetWorkload, WorkloadReport>,
    pub(super) analyst: Quantiles,
    /// The answered share of each template's queries.
    pub(super) answered_shares: BTreeMap<String, f64>,
    /// A description of each bound that is missed.
    pub(super) misses: Vec<String>,
}

#[derive(Serialize)]
pub(super) struct WorkloadReport {
    pub(super) offered: Quantiles,
    pub(super) answered: Quantiles,
    /// The slowest panel of each page or refresh.
    pub(super) pages: Quantiles,
    pub(super) window_seconds: usize,
    pub(super) worst_window: Quantiles,
    pub(super) bound_millis: f64,
}

/// Returns the report of each phase and then of the whole run, whose windows also cross the
/// phases' boundaries. Returns none for another benchmark than the target.
pub(super) fn compute_phases(run: &RunSummary, records: &[RequestRecord]) -> Vec<PhaseReport> {
    if !run.is_target_benchmark {
        return Vec::new();
    }
    let grace_periods = run.phases.iter().filter_map(|it| get_grace_period(run, it)).collect_vec();
    let is_exempt = |record: &RequestRecord| {
        grace_periods.iter().any(|grace| {
            let is_interrupted = record.error.is_some()
                && (record.scheduled_micros..=record.finished_micros).contains(&grace.start);
            grace.contains(&record.scheduled_micros)
                || (is_interrupted && is_sent_to_failed_zone(run, record))
        })
    };
    let counted_records = records.iter().filter(|record| !is_exempt(record)).collect_vec();
    let is_healthy =
        run.faults.is_empty() && run.phases.iter().all(|it| it.kind == PhaseKind::Healthy);
    let healthy_periods = run.phases.iter().filter(|phase| phase.kind == PhaseKind::Healthy);
    let healthy_periods = healthy_periods.map(|phase| get_period(run, phase)).collect_vec();
    let get_bound_millis = |kind, workload| match (kind, workload) {
        (PhaseKind::Healthy, TargetWorkload::Portal) => HEALTHY_PORTAL_BOUND_MILLIS,
        (PhaseKind::Healthy, _) => HEALTHY_BOUND_MILLIS,
        (PhaseKind::SlowNodes, _) if !healthy_periods.is_empty() => {
            let healthy = summarize_latency(counted_records.iter().copied().filter(|record| {
                record.workload == Some(workload)
                    && healthy_periods.iter().any(|it| it.contains(&record.scheduled_micros))
            }));
            FAULT_BOUND_MILLIS.min(MAX_SLOW_NODE_RATIO * healthy.p99_millis)
        }
        _ => FAULT_BOUND_MILLIS,
    };
    let compute_report = |name, kind, period: Range<i64>| {
        let get_bound_millis = |workload| get_bound_millis(kind, workload);
        PhaseReport::compute(name, period, &counted_records, !is_healthy, get_bound_millis)
    };

    let phases = run.phases.iter().map(|phase| {
        let (period, grace) = (get_period(run, phase), get_grace_period(run, phase));
        let start_micros = grace.as_ref().map_or(period.start, |grace| grace.end);
        let mut report =
            compute_report(phase.kind.get_name(), phase.kind, start_micros..period.end);
        let failures = records.iter().filter(|record| {
            record.error.is_some()
                && grace.as_ref().is_some_and(|grace| grace.contains(&record.scheduled_micros))
                && !is_sent_to_failed_zone(run, record)
        });
        if let count @ 1.. = failures.count() {
            report.misses.push(format!("{count} queries failed in other zones in the first 10 s"));
        }
        let is_answered_by_silent_zone = |record: &RequestRecord| {
            record.error.is_none()
                && start_micros <= record.scheduled_micros
                && record.finished_micros < period.end
                && is_sent_to_failed_zone(run, record)
        };
        if phase.kind == PhaseKind::ZoneSilent && records.iter().any(is_answered_by_silent_zone) {
            report
                .misses
                .push("the zone answered queries, so its packets were not dropped".to_owned());
        }
        report
    });
    let kind = if is_healthy { PhaseKind::Healthy } else { PhaseKind::Recovery };
    let whole_run = compute_report("whole run".to_owned(), kind, run.start_micros..run.end_micros);
    phases.chain([whole_run]).collect()
}

fn get_period(run: &RunSummary, phase: &Phase) -> Range<i64> {
    let [start, end] = [phase.start, phase.get_end()].map(|it| it.as_micros() as i64);
    run.start_micros + start..run.start_micros + end
}

/// A slow zone is not lost, and so has no grace period.
fn get_grace_period(run: &RunSummary, phase: &Phase) -> Option<Range<i64>> {
    let Range { start, end } = get_period(run, phase);
    (phase.kind.is_zone_fault() && phase.kind != PhaseKind::ZoneSlow)
        .then(|| start..end.min(start + GRACE_MICROS))
}

fn is_sent_to_failed_zone(run: &RunSummary, record: &RequestRecord) -> bool {
    let node = record.nodes_tried.last().and_then(|id| run.nodes.get(id));
    node.is_some_and(|node| node.index.checked_rem(run.zone_count) == Some(FAILED_ZONE))
}

impl PhaseReport {
    fn compute(
        name: String,
        period: Range<i64>,
        records: &[&RequestRecord],
        has_faults: bool,
        get_bound_millis: impl Fn(TargetWorkload) -> f64,
    ) -> Self {
        let records = records.iter().copied().filter(|it| period.contains(&it.scheduled_micros));
        let groups = records.clone().filter_map(|it| Some((it.workload?, it))).into_group_map();
        let workloads = groups.into_iter().map(|(workload, records)| {
            let bound_millis = get_bound_millis(workload);
            (workload, WorkloadReport::compute(&period, &records, has_faults, bound_millis))
        });
        let templates = records.clone().into_group_map_by(|record| record.get_series_name());
        let answered_shares = templates.into_iter().map(|(name, records)| {
            let answer_count = records.iter().filter(|record| record.error.is_none()).count();
            (name, answer_count as f64 / records.len() as f64)
        });
        let report = Self {
            name,
            workloads: workloads.collect(),
            analyst: summarize_latency(records.filter(|record| record.class == Class::Analyst)),
            answered_shares: answered_shares.collect(),
            misses: Vec::new(),
        };
        Self { misses: report.list_misses(), ..report }
    }

    fn list_misses(&self) -> Vec<String> {
        let mut misses = Vec::new();
        if self.workloads.is_empty() {
            misses.push("no dashboard query was measured".to_owned());
        }
        for (workload, WorkloadReport { worst_window, bound_millis, .. }) in &self.workloads {
            if worst_window.p99_millis >= *bound_millis {
                let [p99, bound] = [worst_window.p99_millis, *bound_millis].map(format_millis);
                misses.push(format!("{} p99 {p99} (bound {bound})", workload.get_name()));
            }
        }
        let shares = self.answered_shares.iter().filter(|(_, share)| **share < MIN_ANSWERED_SHARE);
        if let Some((name, share)) = shares.clone().min_by(|left, right| left.1.total_cmp(right.1))
        {
            let (count, percent) = (shares.count(), 100.0 * share);
            misses.push(format!("{count} templates under 99% answered ({name}: {percent:.1}%)"));
        }
        if self.analyst.p99_millis > ANALYST_BOUND_MILLIS {
            misses.push(format!(
                "analyst p99 {} (bound 60 s)",
                format_millis(self.analyst.p99_millis)
            ));
        }
        misses
    }
}

impl WorkloadReport {
    fn compute(
        period: &Range<i64>,
        records: &[&RequestRecord],
        has_faults: bool,
        bound_millis: f64,
    ) -> Self {
        let records = records.iter().copied();
        let samples =
            records.clone().map(|it| (it.scheduled_micros - period.start, it.get_latency_millis()));
        let timeline = Timeline::new(period.end - period.start, samples);
        let window_seconds = timeline.choose_window_seconds(has_faults);
        let worst_window = (timeline.compute_windows(window_seconds).into_iter())
            .max_by(|left, right| left.p99_millis.total_cmp(&right.p99_millis))
            .expect("a timeline has at least one window");
        let pages = records.clone().into_group_map_by(|record| record.refresh_id).into_values();
        Self {
            offered: summarize_latency(records.clone()),
            answered: summarize_latency(records.filter(|record| record.error.is_none())),
            pages: Quantiles::compute(pages.map(|panels| summarize_latency(panels).max_millis)),
            window_seconds,
            worst_window,
            bound_millis,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::NodeUsage;
    use crate::phases::parse_phases;
    use crate::record::RequestError;

    /// Sends 30 portal queries a second to three nodes in three zones, and returns the misses of
    /// each phase. `get_latency_millis` takes the second and the node's index, and `None` is a failure.
    fn list_misses(
        phases: &str,
        get_latency_millis: impl Fn(i64, i64) -> Option<i64>,
    ) -> Vec<Vec<String>> {
        let phases = parse_phases(phases).unwrap();
        let second_count = phases.last().unwrap().get_end().as_secs() as i64;
        let records = (0..30 * second_count).map(|index| {
            let scheduled_micros = index * 1_000_000 / 30;
            let latency_millis = get_latency_millis(index / 30, index % 3);
            let error = RequestError { code: "08006".into(), message: String::new() };
            RequestRecord {
                workload: Some(TargetWorkload::Portal),
                template: "list".to_owned(),
                scheduled_micros,
                finished_micros: scheduled_micros + 1000 * latency_millis.unwrap_or(5000),
                error: latency_millis.is_none().then_some(error),
                nodes_tried: vec![(index % 3).to_string()],
                ..Default::default()
            }
        });
        let nodes =
            (0..3).map(|index| (index.to_string(), NodeUsage { index, ..Default::default() }));
        let run = RunSummary {
            is_target_benchmark: true,
            end_micros: second_count * 1_000_000,
            zone_count: 3,
            nodes: nodes.collect(),
            phases,
            ..Default::default()
        };
        compute_phases(&run, &records.collect_vec()).into_iter().map(|it| it.misses).collect()
    }

    #[test]
    fn each_phase_has_its_own_bound() {
        let phases = "1m@healthy,1m@slow-nodes,1m@brownout";
        let misses = list_misses(phases, |second, _| Some(if second < 60 { 1200 } else { 1900 }));
        assert_eq!(misses[0], ["portal p99 1200.0 ms (bound 1000.0 ms)"]);
        assert_eq!(misses[1], ["portal p99 1900.0 ms (bound 1800.0 ms)"]);
        assert!(misses[2..].concat().is_empty());
    }

    #[test]
    fn a_silent_zone_that_answers_is_reported() {
        let expected = ["the zone answered queries, so its packets were not dropped"];
        assert_eq!(list_misses("1m@zone-silent", |_, _| Some(100))[0], expected);
    }

    #[test]
    fn only_the_lost_zone_may_fail_and_only_for_ten_seconds() {
        let list_misses_with_failures = |seconds: Range<i64>, failed_node| {
            list_misses("1m@healthy,2m@zone-killed", |second, node| {
                (node != failed_node || !seconds.contains(&second)).then_some(100)
            })
        };
        assert!(list_misses_with_failures(57..70, 0).concat().is_empty());
        assert_eq!(
            list_misses_with_failures(57..72, 0)[1],
            ["portal p99 inf ms (bound 3000.0 ms)"]
        );
        let expected = ["10 queries failed in other zones in the first 10 s"];
        assert_eq!(list_misses_with_failures(65..66, 1).concat(), expected);
        let expected = "1 templates under 99% answered (portal/list: 94.4%)";
        assert_eq!(list_misses_with_failures(10..20, 0)[0][1], expected);
    }
}
