//! The files that a run leaves behind, from which it can be checked and reported again.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::faults::FaultEvent;
use crate::monitor::NodeUsage;

/// Everything that was observed about a run, other than its requests.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct RunSummary {
    /// The arguments of `shoal-bench`.
    pub arguments: Vec<String>,
    /// The lake that was queried, with the run's commits.
    pub lake_directory: PathBuf,
    /// The snapshots that were committed during the warm-up and the measurement.
    pub snapshot_count: usize,
    /// The end of the warm-up. Earlier requests are checked but not measured.
    pub start_micros: i64,
    /// The end of the schedule.
    pub end_micros: i64,
    /// The time over which CPU and counters were measured: until the last reply.
    pub elapsed_seconds: f64,
    /// The cores that the nodes had in total, if known.
    pub provisioned_core_count: Option<usize>,
    /// The faults, in order.
    pub faults: Vec<FaultEvent>,
    /// Each node's usage, by node ID.
    pub nodes: BTreeMap<String, NodeUsage>,
    /// The CPU time of the other programs, by name.
    pub harness_cpu_seconds: BTreeMap<String, f64>,
    /// The growth of the stand-in's counters.
    pub store_counters: BTreeMap<String, f64>,
    /// The checker's verdict, once it has run.
    pub is_correct: Option<bool>,
}

/// The directory of one run's files.
#[derive(Clone, Debug, clap::Args)]
pub struct OutputDirectory {
    /// The directory for the record, the logs and the report
    #[arg(long = "output", id = "output", value_name = "DIR", default_value = "target/bench/run")]
    pub path: PathBuf,
}

impl OutputDirectory {
    /// Creates the directory, and removes the summary and report of an earlier run from it.
    pub fn prepare(&self) -> Result<()> {
        fs::create_dir_all(&self.path)?;
        for name in ["run.json", "report.json", "report.md", "p99.svg"] {
            let path = self.path.join(name);
            if path.exists() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Returns the path of the record.
    pub fn get_record_path(&self) -> PathBuf {
        self.path.join("requests.jsonl")
    }

    /// Reads `run.json`.
    pub fn read_summary(&self) -> Result<RunSummary> {
        let path = self.path.join("run.json");
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// Writes `run.json`.
    pub fn write_summary(&self, summary: &RunSummary) -> Result<()> {
        Ok(fs::write(self.path.join("run.json"), serde_json::to_vec_pretty(summary)?)?)
    }
}
