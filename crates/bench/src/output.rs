//! The files that a run leaves behind, from which it can be checked and reported again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::check::Verdict;
use crate::faults::FaultEvent;
use crate::host::HostUsage;
use crate::monitor::NodeUsage;
use crate::network::PeerBytes;
use crate::phases::Phase;
use crate::stand_in::StoreUsage;

/// Events of one action that are this close in time are one fault on several machines.
const FAULT_SPREAD_MICROS: i64 = 200_000;

/// A period of constant offered load.
#[derive(Debug, Deserialize, Serialize)]
pub struct Step {
    /// The wall clock at its start.
    pub start_micros: i64,
    /// The wall clock at its end.
    pub end_micros: i64,
    /// The mean rate of the schedule, in dashboard queries a minute.
    pub dashboard_rate: u32,
}

/// Everything that was observed about a run, other than its requests.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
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
    /// The periods from `start_micros` to `end_micros`.
    pub steps: Vec<Step>,
    /// Whether the workload is one of the target benchmark's.
    pub is_target_benchmark: bool,
    /// The value of `--phases`.
    pub phases: Vec<Phase>,
    /// The number of zones, or 0. A node's zone is its index modulo this.
    pub zone_count: usize,
    /// The traffic between nodes, which is measured only with zones.
    pub peer_bytes: Option<PeerBytes>,
    /// The outcome of a capacity search, in dashboard queries a minute.
    pub capacity: Option<u32>,
    /// The machines that ran nodes, if known.
    pub machine_count: usize,
    /// The longest time from a machine's start of its nodes until they knew all members.
    pub start_up_seconds: f64,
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
    /// The limit on the number of checked answers.
    pub check_sample_size: Option<usize>,
}

impl RunSummary {
    /// Records the outcome of a check, given the verdict of each of its shards.
    pub fn set_verdicts(&mut self, verdicts: &[Verdict]) {
        self.is_correct = verdicts.iter().map(|verdict| verdict.is_correct).min();
        self.check_sample_size = verdicts.iter().filter_map(|verdict| verdict.sample_size).min();
    }

    pub(crate) fn add_store(&mut self, name: &str, usage: StoreUsage) {
        *self.harness_cpu_seconds.entry(name.to_owned()).or_default() += usage.cpu_seconds;
        for (name, value) in usage.counters {
            *self.store_counters.entry(name).or_default() += value;
        }
    }

    pub(crate) fn add_hosts(&mut self, hosts: Vec<HostUsage>) {
        self.set_verdicts(&Vec::from_iter(hosts.iter().filter_map(|host| host.verdict)));
        self.machine_count = hosts.len();
        self.provisioned_core_count = Some(hosts.iter().map(|host| host.core_count).sum());
        for host in hosts {
            self.start_up_seconds = self.start_up_seconds.max(host.start_up_seconds);
            self.nodes.extend(host.nodes);
            self.faults.extend(host.faults);
            for bytes in host.peer_bytes {
                let total = self.peer_bytes.get_or_insert_default();
                total.same_zone += bytes.same_zone;
                total.cross_zone += bytes.cross_zone;
            }
            if let Some(replica) = host.replica {
                self.add_store("stand-in replicas", replica);
            }
        }
        self.faults.sort_by_key(|fault| fault.time_micros);
        self.faults.dedup_by(|next, first| {
            let is_same_fault = next.action == first.action
                && next.time_micros - first.time_micros < FAULT_SPREAD_MICROS;
            if is_same_fault {
                first.node_indexes.append(&mut next.node_indexes);
            }
            is_same_fault
        });
    }
}

pub(crate) fn recreate_directory(path: &Path) -> Result<PathBuf> {
    if path.exists() {
        fs::remove_dir_all(path)?;
    }
    fs::create_dir_all(path)?;
    Ok(path.to_owned())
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
    /// Fails if that run's check failed, because its record, lake and logs are the evidence.
    pub fn prepare(&self) -> Result<()> {
        let evidence_directory = self.get_evidence_directory();
        ensure!(
            !evidence_directory.exists(),
            "--output has a run whose check failed: choose another directory, or delete {}",
            evidence_directory.display()
        );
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

    /// Returns the directory that exists once a check of the run has failed.
    pub fn get_evidence_directory(&self) -> PathBuf {
        self.path.join("failed-checks")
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
