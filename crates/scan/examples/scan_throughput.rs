//! Measures decoded rows per second on one core and the time per split, with a warm cache.
//!
//! Run it with `cargo run --release -p shoal-scan --example scan_throughput`. The time per split
//! for files of one row is the fixed overhead.

use std::error::Error;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Decimal128Array, Int64Array, RecordBatch, StringViewArray};
use datafusion::common::Statistics;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{binary, col, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;
use futures::TryStreamExt;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_scan::{ScanContext, ScanSpec, Split, TableScanExec};
use shoal_storage::Storage;
use tokio::runtime::Handle;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Pairs of a file count and the row count of each file.
const LAYOUTS: [(usize, usize); 3] = [(2000, 1), (400, 10_000), (4, 1_000_000)];
const SPLITS_PER_BATCH: usize = 16;
const RUN_COUNT: usize = 5;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    println!("codec    rows/file  load µs/split  decode µs/split  M rows/s");
    for codec in ["snappy", "zstd(1)"] {
        for (file_count, row_count) in LAYOUTS {
            let directory = tempfile::tempdir()?;
            let scan = create_scan(directory.path(), codec, file_count, row_count)?;
            let (load, decode) = measure_median_run(&scan).await?;
            let [load, decode] =
                [load, decode].map(|sum| sum.as_secs_f64() * 1e6 / file_count as f64);
            let rate = row_count as f64 / (load + decode);
            println!("{codec:<8} {row_count:>9} {load:>14.1} {decode:>16.1} {rate:>9.1}");
        }
    }
    Ok(())
}

fn generate_rows(row_count: usize) -> Result<RecordBatch> {
    let mut random = StdRng::seed_from_u64(0);
    let mut generate_values =
        |limit: i64| Vec::from_iter((0..row_count).map(|_| random.random_range(0..limit)));
    let statuses = generate_values(8).into_iter().map(|code| format!("status_{code}"));
    let amounts = generate_values(1_000_000).into_iter().map(i128::from);
    let columns: [(&str, ArrayRef); 4] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..row_count as i64))),
        ("shipper", Arc::new(Int64Array::from(generate_values(1000)))),
        ("status", Arc::new(StringViewArray::from_iter_values(statuses))),
        (
            "amount",
            Arc::new(Decimal128Array::from_iter_values(amounts).with_precision_and_scale(12, 2)?),
        ),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(
        columns.map(|(name, column)| (name, column, true)),
    )?)
}

/// Writes the files and returns a scan whose predicate is evaluated but prunes nothing.
fn create_scan(
    directory: &Path,
    codec: &str,
    file_count: usize,
    row_count: usize,
) -> Result<TableScanExec> {
    let rows = generate_rows(row_count)?;
    let (schema, original) = (rows.schema(), directory.join("original.parquet"));
    let properties = WriterProperties::builder().set_compression(codec.parse()?).build();
    let mut writer =
        ArrowWriter::try_new(File::create(&original)?, rows.schema(), Some(properties))?;
    writer.write(&rows)?;
    writer.close()?;

    let mut splits = Vec::new();
    for index in 0..file_count {
        let path = directory.join(format!("{index}.parquet"));
        let file_size = fs::copy(&original, &path)?;
        splits.push(Split::new(path.to_string_lossy(), file_size, row_count as u64));
    }
    let predicate = binary(col("id", &schema)?, Operator::GtEq, lit(0_i64), &schema)?;
    let statistics = Statistics::new_unknown(&schema);
    let spec = Arc::new(ScanSpec::new("benchmark", schema));
    Ok(TableScanExec::new(spec, Some(predicate), splits, statistics))
}

/// Returns the durations of the load and compute phases in the median run.
async fn measure_median_run(scan: &TableScanExec) -> Result<(Duration, Duration)> {
    let context = Arc::new(ScanContext::new(Storage::new(Handle::current()), 1 << 30));
    let config = SessionConfig::new().with_extension(context.clone());
    let task = Arc::new(TaskContext::default().with_session_config(config));
    let mut runs = vec![(Duration::ZERO, Duration::ZERO); 1 + RUN_COUNT];
    for (load, decode) in &mut runs {
        for splits in scan.get_splits().chunks(SPLITS_PER_BATCH) {
            let start = Instant::now();
            let loaded = scan.with_splits(splits.to_vec()).prefetch(&context).await?;
            *load += start.elapsed();

            let start = Instant::now();
            let mut remaining_rows: u64 = splits.iter().map(|split| split.row_count).sum();
            let mut batches = loaded.execute(0, task.clone())?;
            while let Some(batch) = batches.try_next().await? {
                remaining_rows -= batch.num_rows() as u64;
            }
            *decode += start.elapsed();
            assert_eq!(remaining_rows, 0);
        }
    }
    // The first run fills the cache.
    let warm_runs = &mut runs[1..];
    warm_runs.sort_by_key(|(load, decode)| *load + *decode);
    Ok(warm_runs[RUN_COUNT / 2])
}
