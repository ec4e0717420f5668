//! The report as Markdown.

use std::fmt::{Display, Formatter, Result};

use itertools::Itertools;

use super::latency::MIN_WINDOW_SAMPLES;
use super::phases::PhaseReport;
use super::{Quantiles, Report, format_millis};

/// The title and the selector of each column of the table of nodes.
const NODE_COLUMNS: [(&str, &str); 7] = [
    ("Queries driven", "shoal_queries_driven_total"),
    ("Tasks run", "shoal_tasks_executed_total"),
    ("Steals leased", r#"shoal_tasks_leased_total{kind="stolen"}"#),
    ("Steals won", r#"shoal_tasks_won_total{kind="stolen"}"#),
    ("Copies leased", r#"shoal_tasks_leased_total{kind="speculative"}"#),
    ("Copies won", r#"shoal_tasks_won_total{kind="speculative"}"#),
    ("Takeovers", "shoal_takeovers_total"),
];

/// The title and the selector of each row of the table of work.
const WORK_ROWS: [(&str, &str); 5] = [
    ("Tasks won", "shoal_tasks_won_total"),
    ("Tasks run", "shoal_tasks_executed_total"),
    ("Rows scanned", "shoal_scan_rows_total"),
    ("Bytes scanned", "shoal_scan_bytes_total"),
    ("Ledger writes", "shoal_ledger_writes_total"),
];

impl Display for Report {
    fn fmt(&self, output: &mut Formatter) -> Result {
        writeln!(output, "# Shoal benchmark\n\n`shoal-bench {}`\n", self.run.arguments.join(" "))?;
        self.format_headline().lines().try_for_each(|line| writeln!(output, "- {line}"))?;
        writeln!(output, "\n![Dashboard p99 over time](p99.svg)")?;
        self.write_phases(output)?;
        self.write_latency(output)?;
        self.write_steps(output)?;
        self.write_incidents(output)?;
        self.write_cpu(output)?;
        self.write_nodes(output)?;
        self.write_work(output)?;
        self.write_templates(output)
    }
}

impl Report {
    fn write_phases(&self, output: &mut Formatter) -> Result {
        let mut rows = Vec::new();
        for PhaseReport { name, workloads, analyst, .. } in &self.phases {
            rows.extend(workloads.iter().map(|(workload, report)| {
                format!(
                    "{name} | {} | {} | {:.2}% | {} | {} | {} | {} in {} s | {}",
                    workload.get_name(),
                    report.offered.count,
                    100.0 * report.answered.count as f64 / report.offered.count as f64,
                    format_millis(report.offered.p50_millis),
                    format_millis(report.answered.p99_millis),
                    format_millis(report.pages.p99_millis),
                    format_millis(report.worst_window.p99_millis),
                    report.window_seconds,
                    format_millis(report.bound_millis),
                )
            }));
            let [p50, p99] = [analyst.p50_millis, analyst.p99_millis].map(format_millis);
            rows.push(format!(
                "{name} | analysts | {} | | {p50} | | | {p99} in all | 60 s",
                analyst.count
            ));
        }
        let header = "Phase | Workload | Offered | Answered | p50 | p99 of answers | Whole-page p99 | \
                      Worst-window p99 | Bound";
        write_table(output, "Phases", header, rows.into_iter())
    }

    fn write_templates(&self, output: &mut Formatter) -> Result {
        let rows = self.templates.iter().map(|(name, offered)| {
            let answered = &self.answered_templates[name];
            let percent = 100.0 * answered.count as f64 / offered.count as f64;
            let latencies =
                [offered.p50_millis, offered.p99_millis, offered.max_millis, answered.p99_millis];
            let latencies = latencies.map(format_millis).join(" | ");
            format!("{name} | {} | {latencies} | {percent:.1}%", offered.count)
        });
        let header = "Series | Samples | p50 | p99 | Maximum | p99 of answers | Answered";
        write_table(output, "Templates", header, rows)
    }

    fn write_latency(&self, output: &mut Formatter) -> Result {
        let worst = format!("Dashboards, worst window (from {} s)", self.worst_window_start_second);
        let rows = [
            (worst.as_str(), &self.worst_window),
            ("Dashboards, whole run", &self.dashboard),
            ("Whole refreshes", &self.whole_refresh),
            ("Analysts", &self.analyst),
            ("The driver's dispatch lag", &self.dispatch_lag),
        ];
        write_quantiles(output, "Latency", rows)?;
        let minutes = (self.run.end_micros - self.run.start_micros) as f64 / 60e6;
        let min_count = self.windows.iter().map(|window| window.count).min().unwrap_or(0);
        writeln!(
            output,
            "\nOffered: {:.0} dashboard and {:.0} analyst queries a minute. Latency runs from the \
             scheduled arrival to the last row, and is infinite without an answer. Windows are \
             {} s long, slide by 1 s and hold at least {min_count} samples.",
            self.dashboard.count as f64 / minutes,
            self.analyst.count as f64 / minutes,
            self.window_seconds,
        )?;
        if min_count < MIN_WINDOW_SAMPLES {
            writeln!(output, "**A reliable p99 needs {MIN_WINDOW_SAMPLES} samples a window.**")?;
        }
        writeln!(
            output,
            "{} queries met a broken connection, and {} of them reattached by query ID. \
             {} snapshots were committed.",
            self.retried_count, self.reattached_count, self.run.snapshot_count
        )
    }

    fn write_steps(&self, output: &mut Formatter) -> Result {
        let rows = self.steps.iter().map(|step| {
            format!(
                "{:.0} s | {:.0} | {:.0} | {} | {} | {} | {} | {} | {} | {}",
                step.seconds,
                step.offered_per_minute,
                step.goodput_per_minute,
                step.admitted.count,
                format_millis(step.admitted.p50_millis),
                format_millis(step.admitted.p99_millis),
                step.failed_count,
                step.refused_count,
                step.refusals.count,
                format_millis(step.refusals.p99_millis),
            )
        });
        let header = "Length | Offered a minute | Answered a minute | Admitted | p50 | p99 | \
                      Admitted and failed | Never admitted | Refusals | Refusal p99";
        write_table(output, "Dashboards by step", header, rows)
    }

    fn write_incidents(&self, output: &mut Formatter) -> Result {
        let faults = self.run.faults.iter().map(|fault| {
            let seconds = (fault.time_micros - self.run.start_micros) as f64 / 1e6;
            format!("{seconds:.1} s | {} | {}", fault.action, fault.node_indexes.iter().join(", "))
        });
        write_table(output, "Faults", "Time | Action | Nodes", faults)?;
        let errors = self.errors.iter().map(|(code, group)| {
            let message = group.first_message.replace('|', "\\|").replace('\n', " ");
            format!("{code} | {} | {message}", group.count)
        });
        write_table(output, "Errors", "Code | Count | First message", errors)
    }

    fn write_cpu(&self, output: &mut Formatter) -> Result {
        let nodes = self.node_cpu_seconds.map(|seconds| ("nodes", seconds));
        let harness = self.run.harness_cpu_seconds.iter().map(|(name, cpu)| (name.as_str(), *cpu));
        let rows = nodes.into_iter().chain(harness).map(|(name, seconds)| {
            format!("{name} | {seconds:.1} | {:.2}", seconds / self.run.elapsed_seconds)
        });
        write_table(output, "CPU", "Program | CPU-seconds | Cores in use", rows)?;
        if let Some((seconds, cores)) = self.node_cpu_seconds.zip(self.run.provisioned_core_count) {
            let percent = 100.0 * seconds / self.run.elapsed_seconds / cores as f64;
            writeln!(
                output,
                "\nThe nodes used {percent:.0}% of {cores} provisioned cores on {} machines. \
                 They formed a cluster in {:.1} s.",
                self.run.machine_count, self.run.start_up_seconds
            )?;
        }
        Ok(())
    }

    fn write_nodes(&self, output: &mut Formatter) -> Result {
        let titles = NODE_COLUMNS.iter().map(|(title, _)| title).join(" | ");
        let nodes = self.run.nodes.iter().sorted_by_key(|(_, usage)| usage.index);
        let rows = nodes.map(|(id, usage)| {
            format!(
                "{} | {id} | {} | {} | {}",
                usage.index,
                usage.cpu_seconds.map_or("unknown".into(), |seconds| format!("{seconds:.1}")),
                NODE_COLUMNS
                    .iter()
                    .map(|(_, series)| usage.counters.sum_series(series))
                    .join(" | "),
                usage.exit_status.as_deref().unwrap_or("running"),
            )
        });
        write_table(output, "Nodes", &format!("Node | ID | CPU-seconds | {titles} | State"), rows)?;
        writeln!(output, "\nSteals and speculative copies are counted at the query's driver.")
    }

    fn write_rates(&self, output: &mut Formatter) -> Result {
        let sum = |selector: &str| self.counters.sum_series(selector);
        let minutes = (self.run.end_micros - self.run.start_micros) as f64 / 60e6;
        let task_count = sum("shoal_tasks_executed_total");
        writeln!(
            output,
            "\n{:.0} tasks won a minute, of {:.0} rows on average.",
            sum("shoal_tasks_won_total") / minutes,
            sum("shoal_scan_rows_total") / task_count,
        )?;
        let hit_rates = self.counters.0.iter().filter_map(|(series, hit_count)| {
            let labels = series.strip_prefix("shoal_scan_cache_hits_total")?;
            let lookup_count = hit_count + sum(&format!("shoal_scan_cache_misses_total{labels}"));
            (lookup_count > 0.0)
                .then(|| format!("`{labels}` | {:.1}%", 100.0 * hit_count / lookup_count))
        });
        write_table(output, "Scan caches", "Entry | Hit rate", hit_rates)
    }

    fn write_work(&self, output: &mut Formatter) -> Result {
        let store_counters = self.run.store_counters.iter();
        let store_requests = store_counters
            .filter_map(|(name, total)| name.contains(".requests.").then_some(*total))
            .sum1();
        let rows = WORK_ROWS
            .iter()
            .map(|&(title, selector)| (title, self.counters.sum_series(selector)))
            .chain(store_requests.map(|total| ("Store requests", total)))
            .map(|(title, total)| format!("{title} | {:.1}", total / self.answer_count as f64));
        write_table(output, "Work", "Measure | Per answered query", rows)?;
        self.write_rates(output)?;
        let sections = [
            ("Counters of all nodes", &self.counters.0),
            ("Counters of the stand-in", &self.run.store_counters),
        ];
        for (title, counters) in sections {
            let totals = counters.iter().filter(|(name, _)| !name.contains("_bucket{"));
            let rows = totals.map(|(name, total)| {
                format!("`{name}` | {total} | {:.2}", total / self.answer_count as f64)
            });
            write_table(output, title, "Counter | Total | Per answered query", rows)?;
        }
        Ok(())
    }
}

fn write_quantiles<'a>(
    output: &mut Formatter,
    title: &str,
    rows: impl IntoIterator<Item = (&'a str, &'a Quantiles)>,
) -> Result {
    let rows = rows.into_iter().filter(|(_, row)| row.count > 0).map(|(name, row)| {
        let latencies = [row.p50_millis, row.p99_millis, row.max_millis].map(format_millis);
        format!("{name} | {} | {}", row.count, latencies.join(" | "))
    });
    write_table(output, title, "Series | Samples | p50 | p99 | Maximum", rows)
}

/// Writes a section with one table, or nothing if there are no rows.
fn write_table(
    output: &mut Formatter,
    title: &str,
    header: &str,
    rows: impl Iterator<Item = String>,
) -> Result {
    let mut rows = rows.peekable();
    if rows.peek().is_some() {
        let separator = "---|".repeat(header.split('|').count());
        writeln!(output, "\n## {title}\n\n| {header} |\n|{separator}")?;
    }
    rows.try_for_each(|row| writeln!(output, "| {row} |"))
}
