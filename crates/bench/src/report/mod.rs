//! Turns a run's record and summary into figures, as Markdown, JSON and a plot.

mod cost;
mod latency;
mod markdown;
mod phases;
mod plot;
mod steps;

use std::collections::BTreeMap;
use std::fs;

use anyhow::Result;
use itertools::Itertools;
use serde::Serialize;

use self::cost::Cost;
use self::latency::Timeline;
pub use self::latency::{Quantiles, format_millis};
use self::phases::{PhaseReport, compute_phases};
use self::steps::StepReport;
use crate::network::PeerBytes;
use crate::nodes::Metrics;
use crate::output::{OutputDirectory, RunSummary};
use crate::record::{Class, RequestRecord, read_records_without_rows};

/// The figures of one run. Requests of the warm-up are in none of them.
#[derive(Serialize)]
pub struct Report {
    run: RunSummary,
    window_seconds: usize,
    /// The dashboard window with the highest p99, and the second at which it starts.
    worst_window: Quantiles,
    worst_window_start_second: usize,
    /// The dashboards before the first fault, if that is at least a window.
    healthy: Option<Quantiles>,
    steps: Vec<StepReport>,
    /// In the target benchmark: each phase, and then the whole run.
    phases: Vec<PhaseReport>,
    dollars_per_million_queries: Cost,
    dashboard: Quantiles,
    /// The slowest panel of each refresh.
    whole_refresh: Quantiles,
    analyst: Quantiles,
    dispatch_lag: Quantiles,
    templates: BTreeMap<String, Quantiles>,
    /// The same without the requests that have no answer.
    answered_templates: BTreeMap<String, Quantiles>,
    errors: BTreeMap<String, ErrorGroup>,
    answer_count: usize,
    retried_count: usize,
    reattached_count: usize,
    node_cpu_seconds: Option<f64>,
    /// Divided by answered queries of both classes, so that failing fast cannot lower it.
    cpu_seconds_per_query: Option<f64>,
    median_task_cpu_millis: Option<f64>,
    /// The same without the tasks that read shuffle buckets.
    median_scan_task_cpu_millis: Option<f64>,
    /// The sums over all nodes.
    counters: Metrics,
    /// The dashboard windows that start at second 0, 1, 2 and so on.
    windows: Vec<Quantiles>,
    /// The same for windows of one second.
    seconds: Vec<Quantiles>,
}

/// The requests that failed with one code.
#[derive(Serialize)]
struct ErrorGroup {
    count: usize,
    first_message: String,
}

impl Report {
    /// Computes the report of the run in `output`, and writes its three files there.
    pub fn write(output: &OutputDirectory) -> Result<Self> {
        let records = read_records_without_rows(&output.get_record_path())?;
        let report = Self::compute(output.read_summary()?, records);
        fs::write(output.path.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
        fs::write(output.path.join("report.md"), report.to_string())?;
        plot::draw_plot(&report, &output.path.join("p99.svg"))?;
        Ok(report)
    }

    /// Returns the closing lines of a run. The two figures that matter most come last.
    pub fn format_headline(&self) -> String {
        let cpu = self.cpu_seconds_per_query.map_or("unknown".into(), |cpu| format!("{cpu:.4}"));
        let capacity = self.run.capacity.map(|rate| {
            let cores = self.run.provisioned_core_count.unwrap_or(0);
            format!("Capacity: {rate} dashboard queries a minute on {cores} cores\n")
        });
        let ratio = self.healthy.map(|healthy| {
            let ratio = self.worst_window.p99_millis / healthy.p99_millis;
            let p99 = format_millis(healthy.p99_millis);
            format!(
                "Before the first fault: p99 {p99}; the worst window has {ratio:.2} times that\n"
            )
        });
        let task_millis = self.median_task_cpu_millis.zip(self.median_scan_task_cpu_millis);
        let task_cpu = task_millis.map(|(all, scans)| {
            format!("Median task CPU: {all:.2} ms; of scan tasks alone: {scans:.2} ms\n")
        });
        format!(
            "{}{}{}{}Queries: {} offered, {} answered; {}\n\
             Dashboards: p50 {}, p99 {}; windows of {} s\n\
             Worst-window p99: {}\n\
             CPU-seconds per query: {cpu}",
            self.format_target_headline(),
            capacity.unwrap_or_default(),
            ratio.unwrap_or_default(),
            task_cpu.unwrap_or_default(),
            self.dispatch_lag.count,
            self.answer_count,
            self.describe_verdict(),
            format_millis(self.dashboard.p50_millis),
            format_millis(self.dashboard.p99_millis),
            self.window_seconds,
            format_millis(self.worst_window.p99_millis),
        )
    }

    /// Returns the number of measured queries that were answered.
    pub fn get_answer_count(&self) -> usize {
        self.answer_count
    }

    /// Returns the lines that only the target benchmark has.
    fn format_target_headline(&self) -> String {
        let mut text = String::new();
        for PhaseReport { name, misses, .. } in &self.phases {
            text += &match misses.is_empty() {
                true => format!("Bounds of {name}: met\n"),
                false => format!("Bounds of {name}: MISSED: {}\n", misses.join("; ")),
            };
        }
        if let Some(PeerBytes { same_zone, cross_zone }) = self.run.peer_bytes {
            let [total, cross_zone] = [same_zone + cross_zone, cross_zone]
                .map(|it| it as f64 / 1e3 / self.answer_count as f64);
            text += &format!(
                "Per query: {total:.0} kB between nodes, {cross_zone:.0} kB of it between zones\n"
            );
        }
        if self.run.is_target_benchmark && !self.run.store_counters.is_empty() {
            let Cost { cores, store_requests, cross_zone_traffic } =
                self.dollars_per_million_queries;
            text += &format!(
                "Dollars per million queries: {:.2} (cores {cores:.2}, store requests \
                 {store_requests:.2}, traffic between zones {cross_zone_traffic:.2})\n",
                cores + store_requests + cross_zone_traffic
            );
        }
        text
    }

    fn describe_verdict(&self) -> String {
        match (self.run.is_correct, self.run.check_sample_size) {
            (Some(true), None) => "every answer matches DuckDB".to_owned(),
            (Some(true), Some(size)) => {
                format!("a random sample of up to {size} answers matches DuckDB")
            }
            (Some(false), _) => "THE CHECK FAILED".to_owned(),
            (None, _) => "the answers are not checked".to_owned(),
        }
    }

    fn compute(run: RunSummary, mut records: Vec<RequestRecord>) -> Self {
        let steps = run.steps.iter().map(|step| StepReport::compute(step, &records)).collect();
        records.retain(|record| record.scheduled_micros >= run.start_micros);
        let select = |class| records.iter().filter(move |record| record.class == class);
        let samples = select(Class::Dashboard).map(|record| {
            (record.scheduled_micros - run.start_micros, record.get_latency_millis())
        });
        let timeline = Timeline::new(run.end_micros - run.start_micros, samples);
        let window_seconds = timeline.choose_window_seconds(!run.faults.is_empty());
        let windows = timeline.compute_windows(window_seconds);
        let worst_window_start_second = windows
            .iter()
            .position_max_by(|left, right| left.p99_millis.total_cmp(&right.p99_millis))
            .expect("a timeline has at least one window");

        let first_fault_micros = run.faults.first().map(|fault| fault.time_micros);
        let healthy = first_fault_micros
            .filter(|micros| (micros - run.start_micros) / 1_000_000 >= window_seconds as i64 - 1)
            .map(|micros| {
                summarize_latency(select(Class::Dashboard).filter(|it| it.finished_micros < micros))
            });

        let refreshes = select(Class::Dashboard).into_group_map_by(|record| record.refresh_id);
        let templates = records.iter().into_group_map_by(|record| record.get_series_name());
        let answer_count = records.iter().filter(|record| record.error.is_none()).count();
        let node_cpu_seconds: Option<f64> = run.nodes.values().map(|node| node.cpu_seconds).sum();
        let counters = sum_counters(&run);
        let estimate_task_millis = |labels| {
            let median =
                counters.estimate_median(&format!("shoal_task_cpu_seconds_bucket{labels}"));
            median.map(|seconds| 1e3 * seconds)
        };
        Self {
            window_seconds,
            worst_window: windows[worst_window_start_second],
            worst_window_start_second,
            healthy,
            steps,
            phases: compute_phases(&run, &records),
            dollars_per_million_queries: Cost::compute(&run, answer_count),
            dashboard: summarize_latency(select(Class::Dashboard)),
            whole_refresh: Quantiles::compute(
                refreshes.into_values().map(|panels| summarize_latency(panels).max_millis),
            ),
            analyst: summarize_latency(select(Class::Analyst)),
            dispatch_lag: Quantiles::compute(
                records
                    .iter()
                    .map(|record| (record.submitted_micros - record.scheduled_micros) as f64 / 1e3),
            ),
            answered_templates: (templates.iter())
                .map(|(name, group)| {
                    let answered = group.iter().copied().filter(|record| record.error.is_none());
                    (name.clone(), summarize_latency(answered))
                })
                .collect(),
            templates: templates
                .into_iter()
                .map(|(name, group)| (name, summarize_latency(group)))
                .collect(),
            errors: group_errors(&records),
            answer_count,
            retried_count: (records.iter())
                .filter(|record| record.nodes_tried.len() > 1 + record.refusal_micros.len())
                .count(),
            reattached_count: records.iter().filter(|record| record.is_reattached).count(),
            node_cpu_seconds,
            cpu_seconds_per_query: node_cpu_seconds.map(|seconds| seconds / answer_count as f64),
            median_task_cpu_millis: estimate_task_millis(""),
            median_scan_task_cpu_millis: estimate_task_millis(r#"{kind="scan""#),
            counters,
            windows,
            seconds: timeline.compute_windows(1),
            run,
        }
    }
}

fn summarize_latency<'a>(records: impl IntoIterator<Item = &'a RequestRecord>) -> Quantiles {
    Quantiles::compute(records.into_iter().map(RequestRecord::get_latency_millis))
}

fn group_errors(records: &[RequestRecord]) -> BTreeMap<String, ErrorGroup> {
    let mut groups = BTreeMap::new();
    for error in records.iter().filter_map(|record| record.error.as_ref()) {
        let create_group = || ErrorGroup { count: 0, first_message: error.message.clone() };
        groups.entry(error.code.clone()).or_insert_with(create_group).count += 1;
    }
    groups
}

fn sum_counters(run: &RunSummary) -> Metrics {
    let mut totals = Metrics::default();
    for (series, value) in run.nodes.values().flat_map(|node| &node.counters.0) {
        *totals.0.entry(series.clone()).or_default() += value;
    }
    totals
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::FaultEvent;
    use crate::monitor::NodeUsage;
    use crate::record::RequestError;

    const START_MICROS: i64 = 10_000_000;

    fn create_panel(refresh_id: u64, scheduled_micros: i64, latency_millis: i64) -> RequestRecord {
        RequestRecord {
            refresh_id: Some(refresh_id),
            scheduled_micros,
            submitted_micros: scheduled_micros + 2000,
            finished_micros: scheduled_micros + latency_millis * 1000,
            ..Default::default()
        }
    }

    #[test]
    fn counts_refusals_as_infinite_and_leaves_out_the_warm_up() {
        let error = RequestError { code: "53000".into(), message: "busy".into() };
        let records = vec![
            create_panel(0, 0, 5000),
            create_panel(1, START_MICROS, 10),
            create_panel(1, START_MICROS, 30),
            RequestRecord { error: Some(error), ..create_panel(2, START_MICROS + 65_000_000, 3) },
        ];
        let node = NodeUsage { cpu_seconds: Some(1.5), ..Default::default() };
        let kill =
            FaultEvent { time_micros: START_MICROS, action: "kill".into(), node_indexes: vec![0] };
        let run = RunSummary {
            start_micros: START_MICROS,
            end_micros: START_MICROS + 70_000_000,
            nodes: [("a".into(), node.clone()), ("b".into(), node)].into(),
            faults: vec![kill],
            ..Default::default()
        };

        let report = Report::compute(run, records);
        assert_eq!(report.windows[0].p99_millis, 30.0);
        assert_eq!(report.whole_refresh.p50_millis, 30.0);
        assert_eq!(report.dispatch_lag.max_millis, 2.0);
        assert_eq!(report.errors["53000"].count, 1);
        let expected = "Worst-window p99: inf ms\nCPU-seconds per query: 1.5000";
        assert!(report.format_headline().ends_with(expected));

        let plot = tempfile::NamedTempFile::new().unwrap();
        plot::draw_plot(&report, plot.path()).unwrap();
        assert!(fs::read_to_string(plot.path()).unwrap().contains("kill"));
    }
}
