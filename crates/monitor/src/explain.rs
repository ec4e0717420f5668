//! The text of `EXPLAIN ANALYZE`.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use shoal_core::AttemptKind;

use crate::analysis::{PathStep, Quantiles, QueryReport, StageReport, StepKind};

impl Display for QueryReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let query = &self.query;
        writeln!(formatter, "Query {} on driver {}", query.query_id, query.driver)?;
        let elapsed = format_micros(query.elapsed_micros);
        write!(formatter, "  {} after {elapsed}: ", query.state.get_name())?;
        if let Some(row_count) = query.row_count {
            write!(formatter, "{}, ", format_count(row_count, "row"))?;
        }
        if let Some(error) = &self.profile_error {
            return writeln!(formatter, "{error}");
        }
        let compute = format_micros(query.compute_micros);
        let nodes = format_count(query.node_count.into(), "node");
        writeln!(formatter, "{compute} of compute on {nodes}")?;

        writeln!(formatter, "Critical path:")?;
        for step in &self.critical_path {
            let micros = step.end_micros - step.start_micros;
            let percent = 100.0 * micros as f64 / query.elapsed_micros as f64;
            writeln!(formatter, "  {:>9} {percent:>3.0}%  {step}", format_micros(micros))?;
        }
        self.causes.iter().try_for_each(|cause| writeln!(formatter, "{cause}"))?;
        (0..)
            .zip(&self.stages)
            .try_for_each(|(index, stage)| write!(formatter, "Stage {index}: {stage}"))
    }
}

impl Display for PathStep {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if let Some(attempt) = self.attempt {
            write!(formatter, "stage {}: ", attempt.stage)?;
        }
        formatter.write_str(match self.kind {
            StepKind::Queue => "queue",
            StepKind::Catalog => "catalog",
            StepKind::Planning => "planning",
            StepKind::Accept => "accept",
            StepKind::EarlierDrivers => "earlier drivers and takeover",
            StepKind::Wait => "until the lease of the last batch",
            StepKind::Run => "last batch",
            StepKind::Commit => "commit",
            StepKind::Unfinished => "unfinished work",
        })?;
        let Some(attempt) = self.attempt.filter(|_| self.kind == StepKind::Run) else {
            return Ok(());
        };
        let verb = match attempt.kind {
            AttemptKind::Claimed => "claimed",
            AttemptKind::Stolen => "stolen",
            AttemptKind::Speculative => "copied",
        };
        let tasks = format_count(attempt.task_count.into(), "task");
        let compute = format_micros(attempt.compute_micros);
        write!(formatter, " ({tasks} {verb} by {}, {compute} of compute)", attempt.node)
    }
}

impl Display for StageReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} in {} on {}; output {}, {}",
            format_count(self.task_count.into(), "task"),
            format_count(self.batch_count, "batch"),
            format_count(self.node_count, "node"),
            format_count(self.output_row_count, "row"),
            format_bytes(self.output_bytes),
        )?;
        if let Some(quantiles) = &self.quantiles {
            write_quantiles(formatter, "Batch time", quantiles.batch_micros, format_micros)?;
            write_quantiles(formatter, "Task time", quantiles.task_compute_micros, format_micros)?;
            write_quantiles(formatter, "Task size", quantiles.task_input_bytes, format_bytes)?;
        }
        writeln!(
            formatter,
            "  Stolen tasks: {}; copies: {}, of which {} won; failed attempts: {}",
            self.stolen_task_count, self.copy_count, self.won_copy_count, self.failed_attempt_count
        )?;
        if self.reads.row_group_count > 0 {
            writeln!(
                formatter,
                "  Read: {} of {}; {} from memory, {} from disk, {} from the store",
                self.reads.read_row_group_count,
                format_count(self.reads.row_group_count, "row group"),
                format_bytes(self.reads.memory_bytes),
                format_bytes(self.reads.disk_bytes),
                format_bytes(self.reads.store_bytes),
            )?;
        }
        if self.hot_key_count > 0 {
            let rows = format_count(self.hot_row_count, "row");
            writeln!(formatter, "  Hot keys: {}, with {rows}", self.hot_key_count)?;
        }
        if self.spilled_bytes > 0 {
            writeln!(formatter, "  Spilled: {}", format_bytes(self.spilled_bytes))?;
        }
        self.plan.lines().try_for_each(|line| writeln!(formatter, "    {line}"))
    }
}

fn write_quantiles(
    formatter: &mut Formatter<'_>,
    label: &str,
    quantiles: Quantiles,
    format_value: fn(u64) -> String,
) -> fmt::Result {
    let [p50, p90, p99, max] = quantiles.map(format_value);
    writeln!(formatter, "  {label:<10}  p50 {p50:>9}  p90 {p90:>9}  p99 {p99:>9}  max {max:>9}")
}

fn format_micros(micros: u64) -> String {
    match micros {
        ..10_000 => format!("{:.2} ms", micros as f64 / 1e3),
        10_000..10_000_000 => format!("{:.1} ms", micros as f64 / 1e3),
        10_000_000.. => format!("{:.1} s", micros as f64 / 1e6),
    }
}

fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).to_string()
}

fn format_count(count: u64, noun: &str) -> String {
    match count {
        1 => format!("1 {noun}"),
        _ if noun.ends_with("ch") => format!("{count} {noun}es"),
        _ => format!("{count} {noun}s"),
    }
}
