//! Tests of the public API. `python/tests/tools/test_lake.py` checks the Iceberg metadata with pyiceberg.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::time::Duration;

use apache_avro::Reader;
use arrow::array::AsArray;
use arrow::datatypes::{Int32Type, Int64Type};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use shoal_lake::{
    CommitRecord, DASHBOARD_COUNT, KeyDistribution, Lake, LakeSpec, LakeWriter, Operation,
    PANEL_COUNT, Workload, WorkloadMode,
};
use tempfile::TempDir;

const LOCATION: &str = "s3://lake/warehouse";

fn create_spec() -> LakeSpec {
    LakeSpec { shipment_rows: 10_000, days: 4, files_per_day: 5, ..LakeSpec::default() }
}

fn generate_lake(spec: &LakeSpec) -> (TempDir, Lake) {
    let directory = TempDir::new().unwrap();
    let lake = Lake::generate(spec, directory.path(), LOCATION).unwrap();
    (directory, lake)
}

fn read_commits(lake: &Lake) -> Vec<CommitRecord> {
    let log = fs::read_to_string(lake.directory.join("commits.jsonl")).unwrap();
    log.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Replays the commit log to find the current files of `shipments`.
fn list_shipment_files(lake: &Lake) -> BTreeSet<String> {
    let mut files = BTreeSet::new();
    for commit in read_commits(lake).into_iter().filter(|item| item.table == "freight.shipments") {
        assert!(commit.removed_files.iter().all(|path| files.remove(path)));
        assert!(commit.added_files.into_iter().all(|path| files.insert(path)));
    }
    files
}

fn open_parquet(lake: &Lake, path: &str) -> ParquetRecordBatchReaderBuilder<File> {
    ParquetRecordBatchReaderBuilder::try_new(File::open(lake.directory.join(path)).unwrap())
        .unwrap()
}

/// Returns the current `(shipment_id, shipper_id)` pairs, sorted.
fn read_shipment_keys(lake: &Lake) -> Vec<(i64, i32)> {
    let mut keys = Vec::new();
    for path in list_shipment_files(lake) {
        for batch in open_parquet(lake, &path).build().unwrap().map(Result::unwrap) {
            let shipment_ids = batch["shipment_id"].as_primitive::<Int64Type>().values().to_vec();
            let shipper_ids = batch["shipper_id"].as_primitive::<Int32Type>().values().to_vec();
            keys.extend(shipment_ids.into_iter().zip(shipper_ids));
        }
    }
    keys.sort_unstable();
    keys
}

fn compute_largest_shipper_share(key_distribution: KeyDistribution) -> f64 {
    let (_directory, lake) = generate_lake(&LakeSpec { key_distribution, ..create_spec() });
    let mut row_counts = HashMap::<i32, u32>::new();
    for (_, shipper_id) in read_shipment_keys(&lake) {
        *row_counts.entry(shipper_id).or_default() += 1;
    }
    f64::from(row_counts.into_values().max().unwrap()) / lake.spec.shipment_rows as f64
}

#[test]
fn lake_has_the_requested_rows_in_uneven_files() {
    let spec = LakeSpec { shipment_rows: 30_000, days: 10, files_per_day: 10, ..create_spec() };
    let (_directory, lake) = generate_lake(&spec);
    assert!(read_shipment_keys(&lake).into_iter().map(|(id, _)| id).eq(1..=30_000));
    let files = list_shipment_files(&lake);
    let footers: Vec<_> =
        files.iter().map(|path| open_parquet(&lake, path).metadata().clone()).collect();
    assert_eq!(footers.len(), 100);
    assert!(footers.iter().any(|footer| footer.file_metadata().num_rows() < 10));
    assert!(footers.iter().any(|footer| footer.num_row_groups() > 2));
}

#[test]
fn key_distribution_controls_the_hot_shipper() {
    assert!((0.28..0.32).contains(&compute_largest_shipper_share(KeyDistribution::Skewed)));
    assert!(compute_largest_shipper_share(KeyDistribution::Uniform) < 0.002);
}

#[test]
fn seed_determines_the_data_files() {
    // File names include a hash of the content.
    let list_added_files = |seed| -> Vec<String> {
        let (_directory, lake) = generate_lake(&LakeSpec { seed, ..create_spec() });
        for _ in 0..5 {
            LakeWriter::open(&lake).unwrap().commit_next_change().unwrap();
        }
        read_commits(&lake).into_iter().flat_map(|commit| commit.added_files).collect()
    };
    let files = list_added_files(7);
    assert_eq!(files, list_added_files(7));
    assert!(list_added_files(8).iter().all(|path| !files.contains(path)));
}

#[test]
fn reopened_writer_keeps_ids_unique_and_manifest_lists_short() {
    let (directory, lake) = generate_lake(&create_spec());
    let mut commits = Vec::new();
    for _ in 0..30 {
        let mut writer = LakeWriter::open(&Lake::open(directory.path()).unwrap()).unwrap();
        commits.extend(writer.commit_next_change().unwrap());
    }
    assert!(read_commits(&lake).ends_with(&commits));
    assert!(commits.iter().any(|commit| commit.operation == Operation::Overwrite));
    assert!(read_shipment_keys(&lake).is_sorted_by(|left, right| left.0 < right.0));
    for CommitRecord { table, snapshot_id, .. } in commits {
        let path = format!("{}/metadata/snap-{snapshot_id}.avro", table.replace('.', "/"));
        let manifest_list = File::open(lake.directory.join(path)).unwrap();
        assert!(Reader::new(manifest_list).unwrap().count() <= 8);
    }
}

#[test]
fn compaction_keeps_rows_and_expiry_archives_replaced_files() {
    let (_directory, lake) = generate_lake(&create_spec());
    let mut writer = LakeWriter::open(&lake).unwrap();
    writer.append_shipments(100).unwrap();
    let keys = read_shipment_keys(&lake);
    let commits = writer.compact_files().unwrap();
    let replaced: Vec<_> = commits.into_iter().flat_map(|commit| commit.removed_files).collect();
    assert!(replaced.len() >= 2);

    writer.append_shipments(1).unwrap();
    assert_eq!(writer.expire_snapshots(3).unwrap(), 0);
    assert_eq!(writer.expire_snapshots(2).unwrap(), replaced.len());
    assert_eq!(writer.expire_snapshots(0).unwrap(), 0);
    for path in replaced {
        assert!(!lake.directory.join(&path).exists());
        assert!(lake.directory.join("_archive").join(&path).exists());
    }
    assert_eq!(read_shipment_keys(&lake).split_last().unwrap().1, keys);
    LakeWriter::open(&lake).unwrap().overwrite_shipments().unwrap().unwrap();
}

#[test]
fn invalid_input_is_refused_with_its_cause() {
    let (directory, _) = generate_lake(&create_spec());
    let get_error =
        |spec| Lake::generate(&spec, directory.path(), LOCATION).unwrap_err().to_string();
    assert!(get_error(create_spec()).contains("is not empty"));
    assert!(get_error(LakeSpec { days: 0, ..create_spec() }).contains("days is 0"));
    assert!(
        get_error(LakeSpec { shipment_rows: 3, ..create_spec() }).contains("shipment_rows is 3")
    );
    let error = Lake::open(&directory.path().join("freight")).unwrap_err();
    assert!(error.to_string().contains("lake.json"));
}

#[test]
fn repeating_refreshes_differ_only_in_their_time_range() {
    let mut workload = Workload::new(&LakeSpec::default(), 1, WorkloadMode::Repeating);
    let first = workload.generate_refresh(3, Duration::ZERO);
    let later = workload.generate_refresh(3, Duration::from_secs(61));
    assert_eq!(first.len(), PANEL_COUNT);
    for (first, later) in first.iter().zip(&later) {
        assert!(
            first.sql.contains("'2026-06-04 12:00:00' AND s.created_at < TIMESTAMP '2026-06-30")
        );
        assert_eq!(first.sql.replace("12:00:00", "12:01:01"), later.sql);
    }
    assert_ne!(first, workload.generate_refresh(4, Duration::ZERO));
}

#[test]
fn never_repeating_queries_are_distinct_within_one_time_range() {
    let mut workload = Workload::new(&LakeSpec::default(), 1, WorkloadMode::NeverRepeating);
    let mut texts = HashSet::new();
    for index in 0..25 * DASHBOARD_COUNT {
        let panels = workload.generate_refresh(index, Duration::ZERO);
        for query in panels.into_iter().chain([workload.generate_analyst_query()]) {
            assert!(texts.insert(query.sql));
        }
    }
}
