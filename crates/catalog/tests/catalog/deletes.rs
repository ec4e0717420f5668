//! Position deletes, equality deletes and deletion vectors.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use apache_avro::types::Value as Avro;
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, StructArray};
use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::prelude::{SessionContext, col};
use roaring::RoaringTreemap;
use serde_json::json;
use shoal_core::ErrorKind;
use shoal_functions::extreme_rows::ExtremeRows;
use shoal_scan::TableScanExec;

use crate::warehouse::{Warehouse, assert_error, plan_splits, run_query};
use crate::writer::{Entry, NewManifest, Summary, TableWriter, create_batch, create_field};

const COLUMNS: [(i32, &str, &str); 2] = [(1, "id", "int"), (2, "city", "string")];
const SELECT_IDS: &str = "SELECT id FROM t ORDER BY id";

async fn create_table() -> (Warehouse, TableWriter) {
    let warehouse = Warehouse::new().await;
    let writer = TableWriter::new(&warehouse, "t", &COLUMNS);
    (warehouse, writer)
}

pub(crate) fn create_ids(ids: impl IntoIterator<Item = i32>) -> (i32, ArrayRef) {
    (1, Arc::new(Int32Array::from_iter_values(ids)))
}

fn create_cities(cities: &[Option<&str>]) -> (i32, ArrayRef) {
    (2, Arc::new(StringArray::from(cities.to_vec())))
}

fn write_ids(writer: &TableWriter, name: &str, ids: Range<i32>) -> Entry {
    writer.write_data_file(&format!("{name}.parquet"), &create_batch(vec![create_ids(ids)]))
}

pub(crate) fn write_positions(
    writer: &TableWriter,
    name: &str,
    positions: &[(&Entry, i64)],
) -> Entry {
    let paths: ArrayRef =
        Arc::new(StringArray::from_iter_values(positions.iter().map(|it| &it.0.path)));
    let positions: ArrayRef =
        Arc::new(Int64Array::from_iter_values(positions.iter().map(|it| it.1)));
    let batch = RecordBatch::try_from_iter([("file_path", paths), ("pos", positions)]).unwrap();
    Entry { content: 1, ..writer.write_data_file(&format!("{name}.parquet"), &batch) }
}

/// Writes an equality delete file that has only its key columns.
pub(crate) fn write_keys(writer: &TableWriter, name: &str, columns: Vec<(i32, ArrayRef)>) -> Entry {
    let equality_ids = columns.iter().map(|column| column.0).collect();
    let entry = writer.write_data_file(&format!("{name}.parquet"), &create_batch(columns));
    Entry { content: 2, equality_ids, ..entry }
}

pub(crate) fn write_vector(data_file: &Entry, positions: &[u64]) -> Entry {
    let mut body = vec![0xd1, 0xd3, 0x39, 0x64];
    RoaringTreemap::from_iter(positions).serialize_into(&mut body).unwrap();
    let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
    let path = format!("{}.puffin", data_file.path);
    fs::write(&path, [b"PFA1", &length.to_be_bytes(), &body[..], &checksum.to_be_bytes()].concat())
        .unwrap();
    Entry {
        content: 1,
        referenced_data_file: Some(data_file.path.clone()),
        content_range: Some((4, i64::from(length) + 8)),
        ..Entry::new(&path)
    }
}

#[tokio::test]
async fn positions_count_from_the_start_of_the_file_after_skipped_row_groups() {
    let (warehouse, mut writer) = create_table().await;
    let (large, small) = (write_ids(&writer, "a", 0..30_000), write_ids(&writer, "b", -3..0));
    writer.append_files(vec![large.clone(), small.clone()]);
    let positions = [(&large, 1), (&large, 20_002), (&large, 29_998), (&small, 0)];
    writer.append_files(vec![write_positions(&writer, "p", &positions)]);
    let cases: [(&str, &[&str]); 4] = [
        ("id FROM t WHERE id BETWEEN 20000 AND 20003", &["20000", "20001", "20003"]),
        ("id FROM t WHERE id > 29996", &["29997", "29999"]),
        ("id FROM t WHERE id < 3 ORDER BY id", &["-2", "-1", "0", "2"]),
        ("count(*) FROM t", &["29999"]),
    ];
    for (clauses, expected) in cases {
        assert_eq!(warehouse.run_query("t", &format!("SELECT {clauses}")).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn limit_does_not_count_on_files_that_have_deletes() {
    let (warehouse, mut writer) = create_table().await;
    let emptied = write_ids(&writer, "a", 0..2);
    writer.append_files(vec![
        emptied.clone(),
        write_ids(&writer, "b", 2..4),
        Entry::new("/c.parquet"),
    ]);
    let deletes = write_positions(&writer, "p", &[(&emptied, 0), (&emptied, 1)]);
    writer.append_files(vec![Entry { referenced_data_file: Some(emptied.path), ..deletes }]);
    assert_eq!(warehouse.run_query("t", "SELECT id FROM t LIMIT 2").await.unwrap(), ["2", "3"]);
}

#[tokio::test]
async fn greatest_values_are_not_bounded_by_files_that_have_deletes() {
    let (warehouse, mut writer) = create_table().await;
    let [lowest, middle, emptied] = [0, 2, 4].map(|start: i32| {
        let encode_bound = |id: i32| vec![(1, Avro::Bytes(id.to_le_bytes().into()))];
        Entry {
            lower_bounds: encode_bound(start),
            upper_bounds: encode_bound(start + 1),
            null_counts: vec![(1, Avro::Long(0))],
            ..write_ids(&writer, &start.to_string(), start..start + 2)
        }
    });
    writer.append_files(vec![lowest, middle.clone(), emptied.clone()]);
    let deletes = write_positions(&writer, "p", &[(&emptied, 0), (&emptied, 1)]);
    writer
        .append_files(vec![Entry { referenced_data_file: Some(emptied.path.clone()), ..deletes }]);
    let hint = ExtremeRows { row_count: 2, orders: vec![col("id").sort(false, true)] };

    let table = warehouse.load_table("t").await.unwrap();
    let (state, filters) = (SessionContext::new().state(), [hint.create_filter().unwrap()]);
    let scan = table.scan(&state, None, &filters, None).await.unwrap();

    let splits = scan.downcast_ref::<TableScanExec>().unwrap().get_splits();
    assert_eq!(Vec::from_iter(splits.iter().map(|it| &*it.url)), [&middle.path, &emptied.path]);
}

/// DuckDB records such deletes under the current spec, with the data file's partition values.
#[tokio::test]
async fn positions_apply_to_a_named_file_of_another_spec() {
    let (warehouse, mut writer) = create_table().await;
    let create_manifest = |spec_id, entry| NewManifest {
        spec_id,
        partition_types: vec![json!("int")],
        summaries: vec![Summary {
            contains_null: false,
            contains_nan: None,
            bounds: Some((10_i32.to_le_bytes().into(), 10_i32.to_le_bytes().into())),
        }],
        entries: vec![Entry { partition: vec![10.into()], ..entry }],
    };
    let data_file = write_ids(&writer, "a", 10..14);
    let bounds = vec![(2_147_483_646, data_file.path.as_bytes().into())];
    let deletes = write_positions(&writer, "p", &[(&data_file, 2)]);
    let deletes = Entry { lower_bounds: bounds.clone(), upper_bounds: bounds, ..deletes };
    for (transform, entry) in [("truncate[10]", data_file.clone()), ("identity", deletes)] {
        let spec_id = writer.add_spec(&[(1, transform)]);
        writer.add_manifest(create_manifest(spec_id, entry));
        writer.commit_snapshot();
    }
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["10", "11", "13"]);
    assert_eq!(warehouse.run_query("t", "SELECT id FROM t WHERE id > 11").await.unwrap(), ["13"]);

    let spec_id = writer.add_spec(&[(1, "identity"), (2, "identity")]);
    writer.add_manifest(create_manifest(spec_id, write_vector(&data_file, &[0, 2])));
    writer.commit_snapshot();
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["11", "13"]);
}

/// DuckDB does not count the removal of a vector that it replaces.
#[tokio::test]
async fn uncounted_replacement_of_a_vector_is_no_truncation() {
    let (warehouse, mut writer) = create_table().await;
    writer.document["format-version"] = 3.into();
    let data_file = write_ids(&writer, "a", 0..3);
    writer.append_files(vec![data_file.clone()]);
    writer.append_files(vec![write_vector(&data_file, &[0])]);
    writer.manifests.pop();
    writer.append_files(vec![write_vector(&data_file, &[0, 1])]);
    writer.document["snapshots"][2]["parent-snapshot-id"] = 2.into();
    writer.document["snapshots"][2]["summary"] = json!({
        "total-delete-files": "2", "total-position-deletes": "20", "removed-delete-files": "0",
        "added-delete-files": "1", "added-position-deletes": "10",
    });
    writer.commit_document();
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["2"]);
}

#[tokio::test]
async fn sequence_numbers_decide_which_deletes_apply() {
    let (warehouse, mut writer) = create_table().await;
    writer.append_files(vec![write_ids(&writer, "old", 0..3)]);
    // In its own commit, a position delete applies and an equality delete does not.
    let upserted = write_ids(&writer, "upserted", 1..5);
    let positions = write_positions(&writer, "p", &[(&upserted, 3)]);
    let keys = write_keys(&writer, "e", vec![create_ids(1..5)]);
    writer.add_manifest(NewManifest { entries: vec![positions, keys], ..NewManifest::default() });
    writer.append_files(vec![upserted]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["0", "1", "2", "3"]);

    writer.append_files(vec![write_keys(&writer, "f", vec![create_ids([2])])]);
    // A compaction keeps the sequence number of the files that it read.
    let compacted = Entry { sequence_number: Some(1), ..write_ids(&writer, "compacted", 4..6) };
    writer.append_files(vec![compacted, write_ids(&writer, "new", 2..3)]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["0", "1", "2", "3", "5"]);
}

#[tokio::test]
async fn null_key_matches_only_null() {
    let (warehouse, mut writer) = create_table().await;
    let cities = create_cities(&[Some("Oslo"), None, Some(""), None]);
    let batch = create_batch(vec![create_ids(0..4), cities]);
    writer.append_files(vec![writer.write_data_file("a.parquet", &batch)]);
    writer.append_files(vec![write_keys(&writer, "e", vec![create_cities(&[Some("Oslo")])])]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["1", "2", "3"]);
    let keys = vec![create_cities(&[None, None]), create_ids([1, 2])];
    writer.append_files(vec![write_keys(&writer, "f", keys)]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["2", "3"]);
    assert_eq!(warehouse.run_query("t", "SELECT count(*) FROM t").await.unwrap(), ["2"]);
}

#[tokio::test]
async fn delete_file_needs_its_key_columns_and_no_others() {
    let (warehouse, mut writer) = create_table().await;
    writer.document["schemas"][0]["fields"][0]["required"] = true.into();
    let batch = create_batch(vec![create_ids(0..2), create_cities(&[Some("Oslo"), None])]);
    writer.append_files(vec![writer.write_data_file("a.parquet", &batch)]);
    let without_ids = RecordBatch::try_from_iter([("city", create_cities(&[Some("Oslo")]).1)]);
    let entry = writer.write_data_file("e.parquet", &without_ids.unwrap());
    writer.append_files(vec![Entry { content: 2, equality_ids: vec![2], ..entry }]);
    assert_eq!(warehouse.run_query("t", "SELECT * FROM t").await.unwrap(), ["1|"]);

    let entry = Entry { equality_ids: vec![2], ..write_keys(&writer, "f", vec![create_ids([7])]) };
    writer.append_files(vec![entry.clone()]);
    assert_error(warehouse.run_query("t", SELECT_IDS).await, ErrorKind::Corrupt, &entry.path);
    fs::remove_file(&entry.path).unwrap();
    assert_error(warehouse.run_query("t", SELECT_IDS).await, ErrorKind::MissingFile, &entry.path);
}

#[tokio::test]
async fn equality_deletes_stay_in_their_partition_unless_they_have_none() {
    let (warehouse, mut writer) = create_table().await;
    let spec_ids = [(); 2].map(|()| writer.add_spec(&[(2, "identity")]));
    let commit_file = |writer: &mut TableWriter, spec_id, city: &str, entry| {
        let entries = vec![Entry { partition: vec![city.into()], ..entry }];
        let partition_types = vec![json!("string")];
        writer.add_manifest(NewManifest { spec_id, partition_types, entries, summaries: vec![] });
        writer.commit_snapshot();
    };
    for city in ["Oslo", "Rome"] {
        let entry = write_ids(&writer, city, 0..3);
        commit_file(&mut writer, spec_ids[0], city, entry);
    }
    for (spec_id, id) in spec_ids.into_iter().zip(0..) {
        let entry = write_keys(&writer, &format!("e{id}"), vec![create_ids([id])]);
        commit_file(&mut writer, spec_id, "Oslo", entry);
    }
    writer.append_files(vec![write_keys(&writer, "global", vec![create_ids([2])])]);
    let rows = warehouse.run_query("t", "SELECT * FROM t").await.unwrap();
    assert_eq!(rows, ["1|Oslo", "0|Rome", "1|Rome"]);

    // The data files store no city: it is their partition value.
    writer.append_files(vec![write_keys(&writer, "f", vec![create_cities(&[Some("Rome")])])]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn key_column_may_be_renamed_promoted_and_dropped() {
    let (warehouse, mut writer) = create_table().await;
    let cities = create_cities(&[Some("Oslo"), Some("Rome"), Some("Bern")]);
    let batch = create_batch(vec![create_ids(0..3), cities]);
    writer.append_files(vec![writer.write_data_file("a.parquet", &batch)]);
    writer.append_files(vec![write_keys(&writer, "e", vec![create_ids([0])])]);
    writer.commit_schema(&[(2, "id", "string"), (1, "number", "long")]);
    writer.append_files(vec![write_keys(
        &writer,
        "f",
        vec![(1, Arc::new(Int64Array::from(vec![1])))],
    )]);
    assert_eq!(warehouse.run_query("t", "SELECT * FROM t").await.unwrap(), ["Bern|2"]);
    writer.commit_schema(&[(2, "id", "string"), (3, "number", "long")]);
    assert_eq!(warehouse.run_query("t", "SELECT * FROM t").await.unwrap(), ["Bern|"]);
}

#[tokio::test]
async fn key_may_be_a_field_of_a_struct() {
    let (warehouse, mut writer) = create_table().await;
    let fields = json!([
        {"id": 3, "name": "zone", "type": "int", "required": true},
        {"id": 4, "name": "code", "type": "int", "required": true},
    ]);
    writer.document["schemas"][0]["fields"][1]["type"] =
        json!({"type": "struct", "fields": fields});
    let create_struct = |field_ids: &[i32], values: Range<i32>| -> (i32, ArrayRef) {
        let create_child = |&id| {
            (
                Arc::new(create_field(id, &format!("c{id}"), DataType::Int32)),
                create_ids(values.clone()).1,
            )
        };
        (2, Arc::new(StructArray::from(Vec::from_iter(field_ids.iter().map(create_child)))))
    };
    let batch = create_batch(vec![create_ids(0..2), create_struct(&[3, 4], 5..7)]);
    writer.append_files(vec![writer.write_data_file("a.parquet", &batch)]);
    let keys = write_keys(&writer, "e", vec![create_struct(&[4], 5..6)]);
    writer.append_files(vec![Entry { equality_ids: vec![4], ..keys }]);
    assert_eq!(warehouse.run_query("t", SELECT_IDS).await.unwrap(), ["1"]);
    assert_eq!(
        warehouse.run_query("t", "SELECT * FROM t").await.unwrap(),
        ["1|{zone: 6, code: 6}"]
    );
}

/// A reader that compares each row with each key would make 10^10 comparisons.
#[tokio::test]
async fn many_equality_delete_files_are_one_cached_hash_table_and_one_reference() {
    let (warehouse, mut writer) = create_table().await;
    writer.append_files(vec![write_ids(&writer, "a", 0..100_005)]);
    let write_file = |index: i32| {
        write_keys(&writer, &format!("e{index}"), vec![create_ids(index * 500..index * 500 + 500)])
    };
    let entries = Vec::from_iter((0..200).map(write_file));
    writer.append_files(entries.clone());
    let session = warehouse.pin_table("t").await.unwrap();
    assert_eq!(plan_splits(&session, "SELECT id FROM t").await[0].deletes.len(), 1);
    assert_eq!(run_query(&session, "SELECT count(*) FROM t").await.unwrap(), ["5"]);
    entries.iter().for_each(|entry| fs::remove_file(&entry.path).unwrap());
    assert_eq!(run_query(&session, "SELECT min(id) FROM t").await.unwrap(), ["100000"]);
}

#[tokio::test]
async fn deletion_vector_replaces_position_deletes_and_is_checksummed() {
    let (warehouse, mut writer) = create_table().await;
    writer.document["format-version"] = 3.into();
    let (first, second) = (write_ids(&writer, "a", 0..30_000), write_ids(&writer, "b", -2..0));
    writer.append_files(vec![first.clone(), second.clone()]);
    writer.append_files(vec![write_positions(&writer, "p", &[(&first, 29_997), (&second, 0)])]);
    let vector = write_vector(&first, &[0, 29_998, 1 << 40]);
    writer.append_files(vec![vector.clone()]);
    let sql = "SELECT id FROM t WHERE id < 2 OR id > 29996 ORDER BY id";
    assert_eq!(warehouse.run_query("t", sql).await.unwrap(), ["-1", "1", "29997", "29999"]);

    let bytes = fs::read(&vector.path).unwrap();
    for offset in (4..bytes.len()).step_by(5) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        fs::write(&vector.path, damaged).unwrap();
        assert_error(warehouse.run_query("t", sql).await, ErrorKind::Corrupt, &vector.path);
    }
}

#[tokio::test]
async fn delete_files_in_other_formats_are_refused_by_name() {
    let (warehouse, mut writer) = create_table().await;
    writer.append_files(vec![Entry { content: 1, ..Entry::new("/p.orc") }]);
    assert_error(
        warehouse.run_query("t", SELECT_IDS).await,
        ErrorKind::Unsupported,
        "ORC delete files",
    );
}

#[tokio::test]
async fn commit_extends_cached_masks_and_earlier_snapshots_keep_theirs() {
    let (warehouse, mut writer) = create_table().await;
    writer.append_files(vec![write_ids(&writer, "a", 0..4)]);
    let (session, mut tables) = (warehouse.pin_table("t").await.unwrap(), Vec::new());
    let find_minimum = async |table| {
        session.deregister_table("t").unwrap();
        session.register_table("t", table).unwrap();
        run_query(&session, "SELECT min(id) FROM t").await.unwrap()
    };
    for id in 0..3 {
        let keys = write_keys(&writer, &format!("e{id}"), vec![create_ids(id..id + 1)]);
        writer.append_files(vec![keys]);
        tables.push(warehouse.load_table("t").await.unwrap());
        for (index, table) in tables.iter().enumerate().rev() {
            assert_eq!(find_minimum(table.clone()).await, [(index + 1).to_string()]);
        }
    }
}
