//! What a scan of a pinned snapshot reads, and what it refuses.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apache_avro::types::Value as Avro;
use arrow::array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema};
use datafusion::catalog::TableProvider;
use datafusion::common::stats::Precision;
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use serde_json::json;
use shoal_catalog::Catalog;
use shoal_core::{ErrorKind, TableVersion};
use shoal_storage::Storage;
use tokio::runtime::Handle;

use crate::warehouse::{
    Warehouse, assert_error, create_session, plan_files, plan_splits, run_query,
};
use crate::writer::{Entry, NewManifest, Summary, TableWriter, create_schema};

const COLUMNS: [(i32, &str, &str); 2] = [(1, "id", "int"), (2, "city", "string")];

/// Writes a data file with the fields of [`COLUMNS`].
fn write_rows(writer: &TableWriter, name: &str, ids: &[i32], city: &str) -> Entry {
    let arrays: Vec<ArrayRef> = vec![
        Arc::new(Int32Array::from(ids.to_vec())),
        Arc::new(StringArray::from(vec![city; ids.len()])),
    ];
    let fields = COLUMNS.iter().zip(&arrays).map(|((id, name, _), array)| {
        let metadata = HashMap::from([("PARQUET:field_id".to_owned(), id.to_string())]);
        Field::new(*name, array.data_type().clone(), true).with_metadata(metadata)
    });
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let encode_bound = |id: Option<&i32>| vec![(1, Avro::Bytes(id.unwrap().to_le_bytes().into()))];
    Entry {
        lower_bounds: encode_bound(ids.iter().min()),
        upper_bounds: encode_bound(ids.iter().max()),
        ..writer.write_data_file(name, &RecordBatch::try_new(schema, arrays).unwrap())
    }
}

#[tokio::test]
async fn table_without_a_snapshot_is_empty() {
    let warehouse = Warehouse::new().await;
    TableWriter::new(&warehouse, "t", &COLUMNS).commit_document();
    assert_eq!(warehouse.load_table("t").await.unwrap().get_snapshot_id(), None);
    assert_eq!(warehouse.run_query("t", "SELECT count(*), max(id) FROM t").await.unwrap(), ["0|"]);
}

#[tokio::test]
async fn overwrite_does_not_affect_a_pinned_table() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let original = write_rows(&writer, "a.parquet", &[1, 2, 3], "Oslo");
    writer.append_files(vec![original.clone()]);
    let pinned = create_session(warehouse.load_table("t").await.unwrap());

    writer.manifests.clear();
    let replacement = write_rows(&writer, "b.parquet", &[1, 3], "Oslo");
    writer.append_files(vec![Entry { is_deleted: true, ..original }, replacement]);
    assert_eq!(warehouse.run_query("t", "SELECT id FROM t").await.unwrap(), ["1", "3"]);
    assert_eq!(run_query(&pinned, "SELECT id FROM t").await.unwrap(), ["1", "2", "3"]);

    writer.manifests.clear();
    writer.commit_snapshot();
    assert_eq!(warehouse.run_query("t", "SELECT count(*) FROM t").await.unwrap(), ["0"]);
}

#[tokio::test]
async fn evolved_schema_is_resolved_by_field_id() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    writer.append_files(vec![write_rows(&writer, "a.parquet", &[7], "Oslo")]);
    let sql = "SELECT * FROM t WHERE id IS NOT NULL";
    assert_eq!(warehouse.run_query("t", sql).await.unwrap(), ["7|Oslo"]);

    // The names are swapped, the integer is promoted and a column is added.
    let schema =
        create_schema(1, &[(2, "id", "string"), (1, "city", "long"), (3, "added", "date")]);
    writer.document["schemas"].as_array_mut().unwrap().push(schema);
    writer.document["current-schema-id"] = 1.into();
    writer.commit_document();
    let filtered = "SELECT * FROM t WHERE id = 'Oslo' AND city < 5000000000 AND added IS NULL";
    assert_eq!(warehouse.run_query("t", filtered).await.unwrap(), ["Oslo|7|"]);

    let original = warehouse.catalog.load_table("db", "t", TableVersion::Snapshot(1)).await;
    assert_eq!(run_query(&create_session(original.unwrap()), sql).await.unwrap(), ["7|Oslo"]);
}

#[tokio::test]
async fn filter_beyond_the_old_type_keeps_the_files_of_a_promoted_column() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let ids = [i32::MIN, i32::MAX];
    let [lower_bounds, upper_bounds] =
        ids.map(|id| vec![(1, Avro::Bytes(id.to_le_bytes().into()))]);
    let entry = write_rows(&writer, "a.parquet", &ids, "Oslo");
    writer.append_files(vec![Entry { lower_bounds, upper_bounds, ..entry }]);
    let schema = create_schema(1, &[(1, "id", "long")]);
    writer.document["schemas"].as_array_mut().unwrap().push(schema);
    writer.document["current-schema-id"] = 1.into();
    writer.commit_document();
    for filter in ["id < 2147483648", "id > -2147483649", "id < 5000000000"] {
        let sql = format!("SELECT count(*) FROM t WHERE {filter}");
        assert_eq!(warehouse.run_query("t", &sql).await.unwrap(), ["2"], "{filter}");
    }
}

#[tokio::test]
async fn statistics_are_estimates_and_answer_no_query() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let entry = write_rows(&writer, "a.parquet", &[1, 2], "Oslo");
    let upper_bounds = vec![(1, Avro::Bytes(9_i32.to_le_bytes().into()))];
    writer.append_files(vec![Entry { upper_bounds, ..entry }]);
    let statistics = warehouse.load_table("t").await.unwrap().statistics().unwrap();
    assert_eq!(statistics.num_rows, Precision::Inexact(2));
    assert_eq!(warehouse.run_query("t", "SELECT count(*), max(id) FROM t").await.unwrap(), ["2|2"]);

    let entry = write_rows(&writer, "b.parquet", &[3], "Oslo");
    writer.append_files(vec![Entry { row_count: 50, ..entry }]);
    let outcome = warehouse.run_query("t", "SELECT count(*) FROM t").await;
    assert_error(outcome, ErrorKind::Corrupt, "its manifest records 50");
}

#[tokio::test]
async fn limit_plans_only_the_files_that_it_needs() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    writer.append_files(["/a.parquet", "/b.parquet", "/c.parquet"].map(Entry::new).into());
    let session = create_session(warehouse.load_table("t").await.unwrap());
    let cases = [
        ("LIMIT 10", 1),
        ("LIMIT 10 OFFSET 1", 2),
        ("WHERE id > 0 LIMIT 1", 3),
        ("ORDER BY id LIMIT 1", 3),
    ];
    for (clause, expected) in cases {
        let files = plan_files(&session, &format!("SELECT * FROM t {clause}")).await;
        assert_eq!(files.len(), expected, "{clause}");
    }
}

#[tokio::test]
async fn large_file_is_divided_at_row_groups() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let split_offsets = vec![4, 10 << 20, 20 << 20, 30 << 20];
    let entry = Entry { size: 40 << 20, split_offsets, ..Entry::new("/a.parquet") };
    writer.append_files(vec![entry]);
    let session = create_session(warehouse.load_table("t").await.unwrap());
    let splits = plan_splits(&session, "SELECT * FROM t").await;
    let ranges: Vec<_> = splits.into_iter().map(|split| (split.range, split.row_count)).collect();
    assert_eq!(ranges, [(0..20 << 20, 5), (20 << 20..40 << 20, 5)]);
}

#[tokio::test]
async fn manifest_is_read_once_and_only_if_its_summary_matches() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let spec_id = writer.add_spec(&[(1, "identity")]);
    let paths = [1_i32, 2].map(|id| {
        let bounds = Some((id.to_le_bytes().into(), id.to_le_bytes().into()));
        writer.add_manifest(NewManifest {
            spec_id,
            partition_types: vec![json!("int")],
            summaries: vec![Summary { contains_null: false, contains_nan: None, bounds }],
            entries: vec![Entry {
                partition: vec![id.into()],
                ..Entry::new(&format!("/{id}.parquet"))
            }],
        })
    });
    writer.commit_snapshot();
    let sql = "SELECT * FROM t WHERE id = 1";
    for deleted_path in [&paths[1], &paths[0]] {
        fs::remove_file(deleted_path).unwrap();
        let session = create_session(warehouse.load_table("t").await.unwrap());
        assert_eq!(plan_files(&session, sql).await, ["/1.parquet"]);
        writer.commit_snapshot();
    }
    let error = warehouse.run_query("t", "SELECT * FROM t").await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::MissingFile);
    assert!(error.message.contains(paths[1].to_str().unwrap()), "{error}");
}

#[tokio::test]
async fn index_larger_than_the_memory_limit_is_usable() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    writer.append_files(vec![write_rows(&writer, "a.parquet", &[1], "Oslo")]);
    let url = warehouse.directory.path().to_str().unwrap();
    let catalog = Catalog::open(url, Storage::new(Handle::current()), 0).await.unwrap();
    let table = catalog.load_table("db", "t", TableVersion::Current).await.unwrap();
    assert_eq!(run_query(&create_session(table), "SELECT * FROM t").await.unwrap(), ["1|Oslo"]);
}

/// Records the counter of manifest loads and ignores other metrics.
#[derive(Default)]
struct LoadRecorder(Arc<AtomicU64>);

impl Recorder for LoadRecorder {
    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        match key.name() {
            "shoal_catalog_manifest_loads_total" => Counter::from_arc(self.0.clone()),
            _ => Counter::noop(),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}

#[tokio::test]
async fn new_manifests_are_prefetched_without_a_query() {
    let recorder = LoadRecorder::default();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    writer.append_files(vec![Entry::new("/a.parquet")]);
    warehouse.load_table("t").await.unwrap();

    writer.append_files(vec![Entry::new("/b.parquet")]);
    let wait_until_loaded = async {
        while recorder.0.load(Ordering::Relaxed) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_loaded).await.unwrap();
    let session = create_session(warehouse.load_table("t").await.unwrap());
    assert_eq!(plan_files(&session, "SELECT * FROM t").await.len(), 2);
    assert_eq!(recorder.0.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn truncated_manifest_is_an_error_at_every_length() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    let path = writer.append_files(vec![Entry::new("/a.parquet")]);
    let bytes = fs::read(&path).unwrap();
    let session = create_session(warehouse.load_table("t").await.unwrap());
    for length in (0..bytes.len()).filter(|it| it % 100 == 0 || it + 100 > bytes.len()) {
        fs::write(&path, &bytes[..length]).unwrap();
        let error = run_query(&session, "SELECT * FROM t").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt, "length {length}: {error}");
    }
}

#[tokio::test]
async fn unsupported_features_are_refused_by_name() {
    type Edit = fn(&mut TableWriter, &mut Entry);
    let cases: [(&str, Edit); 6] = [
        ("ORC data files", |_, entry| entry.path = "/a.orc".into()),
        ("AVRO data files", |_, entry| entry.path = "/a.avro".into()),
        ("encryption", |_, entry| entry.key_metadata = Some(vec![1])),
        ("encryption", |it, _| it.document["properties"] = json!({"encryption.key-id": "k"})),
        ("format version 9", |it, _| it.document["format-version"] = 9.into()),
        ("type variant of column \"id\"", |it, _| {
            it.document["schemas"][0]["fields"][0]["type"] = "variant".into();
        }),
    ];
    for (feature, edit) in cases {
        let warehouse = Warehouse::new().await;
        let mut writer = TableWriter::new(&warehouse, "t", &COLUMNS);
        let mut entry = Entry::new("/a.parquet");
        edit(&mut writer, &mut entry);
        writer.append_files(vec![entry]);
        let error = warehouse.run_query("t", "SELECT * FROM t").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsupported, "{error}");
        assert!(error.message.contains(feature), "{error}");
    }
}
