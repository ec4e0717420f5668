//! Generates or reuses the lake, gives each run its own copy, and commits to it during the run.

use std::fs;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shoal_lake::{Aliases, Benchmark, KeyDistribution, Lake, LakeSpec, LakeWriter};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::output::recreate_directory;

/// Which lake to generate.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Lake")]
pub struct LakeOptions {
    /// The lake's directory. An existing lake is reused [default: under target/bench]
    #[arg(long, value_name = "DIR")]
    lake: Option<PathBuf>,
    /// Use the mixed benchmark: its lake, by default 18 million shipments in 32 days, and its load
    #[arg(long, conflicts_with = "aliases")]
    mixed: bool,
    /// Rows of freight.shipments
    #[arg(default_value_if("mixed", "true", "18000000"))]
    #[arg(long, value_name = "ROWS", default_value_t = LakeSpec::default().shipment_rows)]
    shipments: u64,
    /// Daily partitions. A dashboard query reads a quarter of them
    #[arg(default_value_if("mixed", "true", "32"))]
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().days)]
    days: u32,
    /// Files of freight.shipments per partition. With --mixed: in the two newest, by default 96
    #[arg(default_value_if("mixed", "true", "96"))]
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().files_per_day)]
    files_per_day: u32,
    /// The seed of the data
    #[arg(long, value_name = "N", default_value_t = LakeSpec::default().seed)]
    lake_seed: u64,
    /// Make all shippers equally large, as a control for skew
    #[arg(long)]
    uniform_keys: bool,
    /// List each file of freight.shipments this many times, under different names
    #[arg(long, value_name = "N")]
    aliases: Option<u32>,
    /// Older partitions for analysts, each with as many files as a recent one
    #[arg(long, value_name = "N", default_value_t = 0, requires = "aliases")]
    history_days: u32,
    /// Rows per file in those partitions
    #[arg(long, value_name = "ROWS", default_value_t = 1000, requires = "aliases")]
    history_file_rows: u32,
}

impl LakeOptions {
    pub(crate) fn get_spec(&self) -> LakeSpec {
        let Self { history_days, history_file_rows, .. } = *self;
        LakeSpec {
            benchmark: if self.mixed { Benchmark::Mixed } else { Benchmark::First },
            seed: self.lake_seed,
            shipment_rows: self.shipments,
            days: self.days,
            files_per_day: self.files_per_day,
            key_distribution: match self.uniform_keys {
                true => KeyDistribution::Uniform,
                false => KeyDistribution::Skewed,
            },
            aliases: self.aliases.map(|count| Aliases { count, history_days, history_file_rows }),
        }
    }

    fn get_directory(&self) -> PathBuf {
        let Self { shipments, days, files_per_day, lake_seed, .. } = *self;
        let keys = if self.uniform_keys { "uniform" } else { "skewed" };
        let prefix = if self.mixed { "mixed" } else { "lake" };
        let mut name = format!("{prefix}-{shipments}-{days}x{files_per_day}-{keys}-{lake_seed}");
        if let Some(count) = self.aliases {
            name += &format!("-{count}-{}x{}", self.history_days, self.history_file_rows);
        }
        self.lake.clone().unwrap_or_else(|| Path::new("target/bench").join(name))
    }

    /// Returns a directory with only the lake's data files. Blocks while generating them.
    pub(crate) fn generate_data_files(&self) -> Result<PathBuf> {
        let directory = self.get_directory().with_added_extension("data");
        if !directory.exists() {
            eprintln!("Generating data files in {}", directory.display());
            let staging_directory = recreate_directory(&directory.with_added_extension("partial"))?;
            Lake::generate_data_files(&self.get_spec(), &staging_directory)?;
            fs::rename(staging_directory, &directory)?;
        }
        Ok(directory)
    }

    /// Returns the lake, whose metadata refers to it as `location`. Blocks while generating it.
    pub fn open_or_generate(&self, location: &str) -> Result<Lake> {
        let (spec, directory) = (self.get_spec(), self.get_directory());
        if !directory.join("lake.json").exists() {
            eprintln!("Generating {} shipments in {}", spec.shipment_rows, directory.display());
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

/// Copies `lake` to `directory`, so that every run starts from the same snapshots. Data files and
/// manifests are immutable, so they are hard links where the file system allows.
pub fn copy_lake(lake: &Lake, directory: &Path) -> Result<Lake> {
    copy_directory(&lake.directory, directory)
        .with_context(|| format!("cannot copy the lake to {}", directory.display()))?;
    Lake::open(directory)
}

pub(crate) fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        let is_immutable = source.extension().is_some_and(|it| it == "parquet" || it == "avro");
        if entry.file_type()?.is_dir() {
            copy_directory(&source, &target)?;
        } else if !is_immutable || fs::hard_link(&source, &target).is_err() {
            fs::copy(&source, &target)?;
        }
    }
    Ok(())
}

/// Commits one change every `interval` for `duration`, and returns the number of snapshots.
/// An `interval` of zero commits nothing.
pub async fn commit_changes(lake: &Lake, interval: Duration, duration: Duration) -> Result<usize> {
    let writer = (!interval.is_zero()).then(|| LakeWriter::open(lake)).transpose()?;
    commit_changes_until(writer, interval, 0, None, sleep(duration)).await
}

/// Commits until `end` completes, with a compaction after every `compaction_period` changes unless
/// that is zero. After a compaction, all but the newest `retained_snapshot_count` snapshots expire.
pub(crate) async fn commit_changes_until(
    writer: Option<LakeWriter>,
    interval: Duration,
    compaction_period: u32,
    retained_snapshot_count: Option<usize>,
    end: impl Future<Output = ()>,
) -> Result<usize> {
    let Some(mut writer) = writer else { return Ok(0) };
    let (start, mut end) = (Instant::now(), pin!(end));
    let mut snapshot_count = 0;
    for change_count in 1_u32.. {
        tokio::select! {
            biased;
            () = &mut end => break,
            () = sleep_until(start + interval * change_count) => {}
        }
        let commit = move || {
            let mut count = writer.commit_next_change()?.len();
            if change_count.is_multiple_of(compaction_period) {
                count += writer.compact_files()?.len();
                if let Some(retained_count) = retained_snapshot_count {
                    writer.expire_snapshots(retained_count)?;
                }
            }
            anyhow::Ok((count, writer))
        };
        let count;
        (count, writer) = spawn_blocking(commit).await?.context("cannot commit to the lake")?;
        snapshot_count += count;
    }
    Ok(snapshot_count)
}
