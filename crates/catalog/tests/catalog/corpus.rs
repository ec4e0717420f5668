//! Tables and files that Spark, Flink, Hive, Impala, pyiceberg and others wrote.
//!
//! They are not in the repository. `SHOAL_CORPUS` names their directory.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use crate::stager::{Stager, list_paths};
use crate::warehouse::Warehouse;

const DUCKDB: &str = "duckdb-iceberg";
const IMPALA: &str = "impala";

fn find_corpus() -> Option<PathBuf> {
    let default = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/corpus");
    let directory = std::env::var_os("SHOAL_CORPUS").map_or(default, PathBuf::from);
    let corpus = directory.canonicalize().ok();
    if corpus.is_none() {
        // The test harness captures `eprintln!`, but not this.
        let notice = b"left out: other engines' tables and Parquet files (set SHOAL_CORPUS)\n";
        std::io::stderr().write_all(notice).unwrap();
    }
    corpus
}

/// The source, name and row count of each table.
const TABLES: [(&str, &str, usize); 21] = [
    (DUCKDB, "generated_spec2_0_001", 6592),
    (DUCKDB, "equality_deletes", 2),
    (DUCKDB, "equality_delete_cross_partition", 3),
    (DUCKDB, "hive_partitioned_table", 6),
    (DUCKDB, "name_mapping", 10_000),
    (DUCKDB, "add_columns_with_defaults", 3),
    (DUCKDB, "partition_timestamptz", 2),
    (DUCKDB, "null_stats", 9),
    (DUCKDB, "lineitem_iceberg_gz", 111_968),
    (IMPALA, "iceberg_v3_deletion_vectors", 3),
    (IMPALA, "iceberg_v2_delete_positional", 2),
    (IMPALA, "iceberg_v2_partitioned_position_deletes", 10),
    (IMPALA, "iceberg_v2_positional_delete_all_rows", 0),
    (IMPALA, "iceberg_lineitem_multiblock", 17_886),
    (IMPALA, "iceberg_v2_delete_both_eq_and_pos", 2),
    (IMPALA, "iceberg_v2_delete_equality_partitioned", 6),
    (IMPALA, "iceberg_v2_delete_equality_nulls", 3),
    (IMPALA, "iceberg_v2_delete_equality_partition_evolution", 2),
    (IMPALA, "iceberg_v2_equality_delete_schema_evolution", 3),
    (IMPALA, "iceberg_timestamptz_part", 7),
    (IMPALA, "iceberg_migrated_alter_test", 3),
];

/// A table's name, a query and its rows.
const QUERIES: [(&str, &str, &[&str]); 14] = [
    ("equality_deletes", "SELECT id FROM t ORDER BY 1", &["4", "5"]),
    ("hive_partitioned_table", "SELECT count(event_date), count(event_type) FROM t", &["6|6"]),
    ("name_mapping", "SELECT count(a), count(b) FROM t", &["10000|0"]),
    (
        "add_columns_with_defaults",
        "SELECT DISTINCT * EXCEPT (col1) FROM t WHERE col_integer = 342342",
        &["true|342342|-9223372036854775808|0.34234|0.342343242342342|12345.00|2003-10-20|\
           00:00:00.012345|1970-01-01T00:00:00.012345|1970-01-01T00:00:00.012345Z|HELLO|\
           f79c3e09677c4bbda4793f349cb785e7|010203ff03|0102"],
    ),
    ("partition_timestamptz", "SELECT count(partition_col) FROM t", &["2"]),
    ("null_stats", "SELECT count(*) FROM t WHERE flag IS NULL", &["5"]),
    ("null_stats", "SELECT count(*) FROM t WHERE flag IS NOT NULL", &["4"]),
    ("iceberg_v3_deletion_vectors", "SELECT i FROM t ORDER BY 1", &["1", "3", "5"]),
    ("iceberg_v2_delete_both_eq_and_pos", "SELECT i FROM t ORDER BY 1", &["2", "3"]),
    ("iceberg_v2_delete_equality_nulls", "SELECT i FROM t ORDER BY 1", &["1", "4", ""]),
    ("iceberg_v2_delete_equality_partition_evolution", "SELECT i FROM t ORDER BY 1", &["2", "111"]),
    (
        "iceberg_v2_equality_delete_schema_evolution",
        "SELECT i FROM t ORDER BY 1",
        &["1", "5", "44"],
    ),
    (
        "iceberg_timestamptz_part",
        "SELECT count(*) FROM t WHERE ts < '1970-01-01T00:00:00Z' OR ts >= '1970-01-01T00:00:00Z'",
        &["7"],
    ),
    ("iceberg_migrated_alter_test", "SELECT count(string_col) FROM t", &["3"]),
];

async fn check_tables(warehouse: &Warehouse, corpus: &Path, is_on_s3: bool) {
    for (source, name, row_count) in TABLES {
        Stager::stage_table(warehouse, corpus.join(source), name, is_on_s3).await;
        let count = warehouse.run_query(name, "SELECT count(*) FROM t").await;
        assert_eq!(count, Ok(vec![row_count.to_string()]), "{name}");
        let rows = warehouse.run_query(name, "SELECT * FROM t").await;
        assert_eq!(rows.map(|rows| rows.len()), Ok(row_count), "{name}");
    }
    for (name, sql, expected) in QUERIES {
        assert_eq!(warehouse.run_query(name, sql).await.unwrap(), expected, "{name}: {sql}");
    }
}

#[tokio::test]
async fn tables_return_their_rows_from_a_local_disk() {
    let Some(corpus) = find_corpus() else { return };
    check_tables(&Warehouse::new().await, &corpus, false).await;
}

#[tokio::test]
async fn tables_return_their_rows_from_s3() {
    let Some(corpus) = find_corpus() else { return };
    check_tables(&Warehouse::with_s3().await, &corpus, true).await;
}

fn copy_into_table(warehouse: &Warehouse, name: &str, path: &Path) {
    let directory = warehouse.get_table_directory(name);
    fs::create_dir_all(&directory).unwrap();
    fs::copy(path, directory.join(path.file_name().unwrap())).unwrap();
}

#[tokio::test]
async fn table_with_position_deletes_matches_the_result_of_spark() {
    let Some(corpus) = find_corpus() else { return };
    let (warehouse, name) = (Warehouse::new().await, "generated_spec2_0_001");
    Stager::stage_table(&warehouse, corpus.join(DUCKDB), name, false).await;
    let results = corpus.join(DUCKDB).join("data/iceberg").join(name).join("expected_results");
    for path in list_paths(&results.join("last/data")) {
        copy_into_table(&warehouse, "expected", &path);
    }
    // Spark's INT96 does not say whether a timestamp has a time zone.
    let read_rows = async |name| {
        let rows = warehouse.run_query(name, "SELECT * FROM t").await.unwrap();
        let mut rows = Vec::from_iter(rows.iter().map(|row| row.replace("Z|", "|")));
        rows.sort_unstable();
        rows
    };
    let (actual, expected) = (read_rows(name).await, read_rows("expected").await);
    assert_eq!(actual.len(), expected.len());
    actual.iter().zip(&expected).for_each(|(actual, expected)| assert_eq!(actual, expected));
}

/// The scan crate's tests check the values of these files.
#[tokio::test]
async fn every_parquet_file_is_readable_as_a_directory() {
    let Some(corpus) = find_corpus() else { return };
    let warehouse = Warehouse::new().await;
    let mut paths = list_paths(&corpus.join("parquet-testing"));
    paths.retain(|path| path.extension().unwrap() == "parquet");
    assert_eq!(paths.len(), 53);
    for path in paths {
        let name = path.file_stem().unwrap().to_str().unwrap();
        copy_into_table(&warehouse, name, &path);
        let rows = warehouse.run_query(name, "SELECT * FROM t").await;
        let count = warehouse.run_query(name, "SELECT count(*) FROM t").await.unwrap();
        assert_eq!(rows.map(|rows| vec![rows.len().to_string()]), Ok(count), "{name}");
    }
}
