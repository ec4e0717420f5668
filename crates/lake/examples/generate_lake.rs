//! Generates a lake, applies live commits to it, and prints sample queries as JSON lines.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use shoal_lake::{Lake, LakeSpec, LakeWriter, Workload, WorkloadMode};

#[derive(Parser)]
struct Arguments {
    /// The warehouse root, which must be empty or absent.
    directory: PathBuf,
    #[arg(long, default_value_t = 20_000)]
    shipment_rows: u64,
    #[arg(long, default_value_t = 8)]
    days: u32,
    #[arg(long, default_value_t = 4)]
    files_per_day: u32,
    /// Live changes to commit. They are followed by a compaction and a snapshot expiry.
    #[arg(long, default_value_t = 12)]
    change_count: u32,
    /// Dashboard refreshes to print, each followed by an analyst query.
    #[arg(long, default_value_t = 8)]
    refresh_count: usize,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Arguments { shipment_rows, days, files_per_day, .. } = arguments;
    let spec = LakeSpec { shipment_rows, days, files_per_day, ..LakeSpec::default() };
    let directory = std::path::absolute(&arguments.directory)?;
    let lake = Lake::generate(&spec, &directory, &format!("file://{}", directory.display()))?;

    let mut writer = LakeWriter::open(&lake)?;
    for _ in 0..arguments.change_count {
        writer.commit_next_change()?;
    }
    writer.compact_files()?;
    writer.expire_snapshots(6)?;

    let mut workload = Workload::new(&spec, 1, WorkloadMode::NeverRepeating);
    for index in 0..arguments.refresh_count {
        let panels = workload.generate_refresh(index, Duration::from_secs(index as u64));
        for query in panels.into_iter().chain([workload.generate_analyst_query()]) {
            println!("{}", serde_json::to_string(&query)?);
        }
    }
    Ok(())
}
