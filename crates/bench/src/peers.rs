//! The commands through which `python -m shoal_peers` gives other engines this crate's workload.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use shoal_lake::{
    Benchmark, Lake, MixedWorkload, TemplateCase, TemplateSet, Workload, WorkloadMode,
    WorkloadQuery,
};
use tokio::time::sleep_until;

use crate::driver::{StartTime, Target, TrinoClient};
use crate::load::{LoadOptions, measure_load};
use crate::monitor::NodeUsage;
use crate::output::OutputDirectory;
use crate::process::{get_core_count, measure_cpu_seconds};

/// The options of `shoal-bench trino`.
#[derive(Clone, Debug, clap::Args)]
pub struct TrinoOptions {
    /// The coordinator. Its catalog `lake` must have the current snapshots of --lake
    #[arg(long)]
    url: String,
    /// A session property, such as retry_policy=TASK
    #[arg(long, value_name = "NAME=VALUE")]
    session: Vec<String>,
    /// The IDs of Trino's processes on this machine, for their CPU time
    #[arg(long, value_name = "IDS", value_delimiter = ',', required = true)]
    pids: Vec<u32>,
    /// The directory of the lake that Trino reads
    #[arg(long, value_name = "DIR")]
    lake: PathBuf,
    #[command(flatten)]
    load: LoadOptions,
}

/// Offers the load to Trino, and leaves the record and the summary in `output`.
pub async fn measure_trino(options: &TrinoOptions, output: &OutputDirectory) -> Result<()> {
    let TrinoOptions { url, session, pids, lake, load } = options;
    ensure!(load.commit_every.is_zero(), "Trino reads fixed snapshots: set --commit-every 0s");
    let lake = Lake::open(lake)?;
    let commits = lake.read_commit_log()?.into_iter();
    let snapshots = commits.map(|commit| (commit.table, commit.snapshot_id)).collect();
    let target = Target::Trino(Arc::new(TrinoClient::new(url, session, snapshots)?));
    ensure!(load.get_phases().is_empty(), "--phases needs `shoal-bench run`");
    let prepared_load = load.prepare_load(&lake)?;
    output.prepare()?;

    let start = StartTime::now();
    let sum_cpu_seconds = || pids.iter().copied().map(measure_cpu_seconds).sum::<f64>();
    let (mut summary, baseline_cpu_seconds) =
        tokio::try_join!(measure_load(prepared_load, target, None, start, output), async {
            sleep_until(start.instant + load.warm_up).await;
            Ok(sum_cpu_seconds())
        })?;
    let cpu_seconds = Some(sum_cpu_seconds() - baseline_cpu_seconds);
    summary.nodes.insert("trino".to_owned(), NodeUsage { cpu_seconds, ..Default::default() });
    summary.provisioned_core_count = Some(get_core_count());
    output.write_summary(&summary)
}

/// Returns `count` never-repeating dashboard queries of the benchmark that `lake` is for.
pub fn generate_dashboard_queries(
    lake: &Lake,
    seed: u64,
    count: usize,
) -> Result<Vec<WorkloadQuery>> {
    Ok(match lake.spec.benchmark {
        Benchmark::First => {
            let mut workload = Workload::new(&lake.spec, seed, WorkloadMode::NeverRepeating);
            let queries = (0..).flat_map(|index| workload.generate_refresh(index, Duration::ZERO));
            queries.take(count).collect()
        }
        Benchmark::Mixed => {
            let workload = MixedWorkload::new(&lake.spec, TemplateSet::load_panels(None)?, seed)?;
            (0..count).map(|index| workload.generate_panel_query(index, Duration::ZERO)).collect()
        }
    })
}

/// The options of `shoal-bench templates`.
#[derive(Clone, Debug, clap::Args)]
pub struct TemplateOptions {
    /// The directory of a mixed lake
    #[arg(long, value_name = "DIR")]
    lake: PathBuf,
    /// A file of templates [default: the built-in panels]
    #[arg(long, value_name = "FILE")]
    panels: Option<PathBuf>,
    /// How often to print each range of each template, with one refresh interval between rounds
    #[arg(long, value_name = "N", default_value_t = 1)]
    rounds: u32,
    /// End all ranges at the current time, instead of one in four
    #[arg(long)]
    live: bool,
    /// The seed of the parameters
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

/// Returns the cases of all rounds, in order.
pub fn list_template_cases(options: &TemplateOptions) -> Result<Vec<TemplateCase>> {
    let panels = TemplateSet::load_panels(options.panels.as_deref())?;
    let workload = MixedWorkload::new(&Lake::open(&options.lake)?.spec, panels, options.seed)?;
    Ok((0..options.rounds).flat_map(|round| workload.list_cases(round, options.live)).collect())
}
