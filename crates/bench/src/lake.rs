//! Generates or reuses the lake, gives each run its own copy, and commits to it during the run.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shoal_lake::{KeyDistribution, Lake, LakeSpec, LakeWriter};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

/// Which lake to generate.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Lake")]
pub struct LakeOptions {
    /// The lake's directory. An existing lake is reused [default: under target/bench]
    #[arg(long, value_name = "DIR")]
    lake: Option<PathBuf>,
    /// Rows of freight.shipments
    #[arg(long, value_name = "ROWS", default_value_t = LakeSpec::default().shipment_rows)]
    shipments: u64,
    /// Daily partitions. A dashboard query reads a quarter of them
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().days)]
    days: u32,
    /// Files of freight.shipments per partition
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().files_per_day)]
    files_per_day: u32,
    /// The seed of the data
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().seed)]
    lake_seed: u64,
    /// Make all shippers equally large, as a control for skew
    #[arg(long)]
    uniform_keys: bool,
}

impl LakeOptions {
    /// Returns the lake, whose metadata refers to it as `location`. Blocks while generating it.
    pub fn open_or_generate(&self, location: &str) -> Result<Lake> {
        let Self { shipments, days, files_per_day, lake_seed, .. } = *self;
        let (key_distribution, keys) = match self.uniform_keys {
            true => (KeyDistribution::Uniform, "uniform"),
            false => (KeyDistribution::Skewed, "skewed"),
        };
        let spec = LakeSpec {
            seed: lake_seed,
            shipment_rows: shipments,
            days,
            files_per_day,
            key_distribution,
        };
        let directory = self.lake.clone().unwrap_or_else(|| {
            format!("target/bench/lake-{shipments}-{days}x{files_per_day}-{keys}-{lake_seed}")
                .into()
        });
        if !directory.join("lake.json").exists() {
            eprintln!("Generating {shipments} shipments in {}", directory.display());
            return Lake::generate(&spec, &directory, location);
        }
        let lake = Lake::open(&directory)?;
        ensure!(
            lake.spec == spec && lake.location == location.trim_end_matches('/'),
            "{} holds {:?} at {}, expected {spec:?} at {location}: choose another --lake",
            directory.display(),
            lake.spec,
            lake.location,
        );
        Ok(lake)
    }
}

/// Copies `lake` to `directory`, so that every run starts from the same snapshots. Data files are
/// immutable, so they are hard links where the file system allows.
pub fn copy_lake(lake: &Lake, directory: &Path) -> Result<Lake> {
    copy_directory(&lake.directory, directory)
        .with_context(|| format!("cannot copy the lake to {}", directory.display()))?;
    Lake::open(directory)
}

fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        let is_data_file = source.extension().is_some_and(|extension| extension == "parquet");
        if entry.file_type()?.is_dir() {
            copy_directory(&source, &target)?;
        } else if !is_data_file || fs::hard_link(&source, &target).is_err() {
            fs::copy(&source, &target)?;
        }
    }
    Ok(())
}

/// Commits one change every `interval` for `duration`, and returns the number of snapshots.
/// An `interval` of zero commits nothing.
pub async fn commit_changes(lake: &Lake, interval: Duration, duration: Duration) -> Result<usize> {
    if interval.is_zero() {
        return Ok(0);
    }
    let start = Instant::now();
    let mut writer = LakeWriter::open(lake)?;
    let mut snapshot_count = 0;
    for time in (1..).map(|index| interval * index).take_while(|time| *time < duration) {
        sleep_until(start + time).await;
        let commits;
        (commits, writer) = spawn_blocking(move || (writer.commit_next_change(), writer)).await?;
        snapshot_count += commits.context("cannot commit to the lake")?.len();
    }
    Ok(snapshot_count)
}
