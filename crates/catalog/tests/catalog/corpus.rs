//! Tables that Spark, Flink, Hive, Impala and pyiceberg wrote.
//!
//! They are not in the repository. `SHOAL_CORPUS` names their directory.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use apache_avro::Reader;
use apache_avro::types::Value;
use apache_avro::writer::datum::GenericDatumWriter;
use arrow_avro::reader::read_header_info;
use shoal_core::ErrorKind;

use crate::warehouse::Warehouse;

const DUCKDB: &str = "duckdb-iceberg";
const IMPALA: &str = "impala";

fn find_corpus() -> Option<PathBuf> {
    let default = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/corpus");
    let directory = std::env::var_os("SHOAL_CORPUS").map_or(default, PathBuf::from);
    let corpus = directory.canonicalize().ok();
    if corpus.is_none() {
        // The test harness captures `eprintln!`, but not this.
        let notice = b"left out: other engines' Iceberg tables (set SHOAL_CORPUS)\n";
        std::io::stderr().write_all(notice).unwrap();
    }
    corpus
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Returns the first `metadata` directory below a directory called `name`.
fn find_metadata_directory(directory: &Path, name: &str) -> Option<PathBuf> {
    if directory.ends_with("metadata") && directory.iter().any(|segment| segment == name) {
        return Some(directory.to_owned());
    }
    list_paths(directory).iter().find_map(|child| find_metadata_directory(child, name))
}

/// Copies a table's metadata into a warehouse, and makes the paths in it absolute.
struct Stager {
    source_root: PathBuf,
    target: PathBuf,
}

impl Stager {
    fn stage_table(warehouse: &Warehouse, source_root: PathBuf, name: &str) {
        let source = find_metadata_directory(&source_root, name).expect(name);
        let stager =
            Self { source_root, target: warehouse.get_table_directory(name).join("metadata") };
        fs::create_dir_all(&stager.target).unwrap();
        for path in list_paths(&source) {
            let file_name = path.file_name().unwrap().to_str().unwrap();
            let bytes = fs::read(&path).unwrap();
            let (file_name, bytes) = match path.extension().and_then(|it| it.to_str()) {
                Some("avro") => (file_name.to_owned(), stager.rewrite_avro(&bytes)),
                Some("json") => (rename_metadata_file(file_name), stager.rewrite_json(&bytes)),
                _ => (file_name.to_owned(), bytes),
            };
            fs::write(stager.target.join(file_name), bytes).unwrap();
        }
    }

    fn relocate_path(&self, path: &str) -> String {
        let path = path.trim_start_matches("hdfs://localhost:20500").trim_start_matches('/');
        let relocated = match path.rsplit_once('/') {
            Some((_, name)) if name.ends_with(".avro") => self.target.join(name),
            _ => self.source_root.join(path.trim_start_matches("./")),
        };
        relocated.to_str().unwrap().to_owned()
    }

    fn rewrite_json(&self, bytes: &[u8]) -> Vec<u8> {
        let mut decompressed = Vec::new();
        if flate2::read::GzDecoder::new(bytes).read_to_end(&mut decompressed).is_ok() {
            let json = self.rewrite_json(&decompressed);
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(&json).unwrap();
            return encoder.finish().unwrap();
        }
        let mut document: serde_json::Value = serde_json::from_slice(bytes).unwrap();
        for snapshot in document["snapshots"].as_array_mut().into_iter().flatten() {
            let path = &mut snapshot["manifest-list"];
            *path = self.relocate_path(path.as_str().unwrap()).into();
        }
        serde_json::to_vec(&document).unwrap()
    }

    /// Keeps the header, so that the catalog sees the original writer's schema and codec.
    fn rewrite_avro(&self, bytes: &[u8]) -> Vec<u8> {
        let header = read_header_info(bytes).unwrap();
        let reader = Reader::new(bytes).unwrap();
        let schema = reader.writer_schema().clone();
        let writer = GenericDatumWriter::builder(&schema).build().unwrap();
        let long_schema = apache_avro::Schema::Long;
        let long_writer = GenericDatumWriter::builder(&long_schema).build().unwrap();
        let mut output = bytes[..header.header_len() as usize].to_vec();
        for record in reader {
            let mut record = record.unwrap();
            self.relocate_record(&mut record);
            let mut block = writer.write_value_to_vec(record).unwrap();
            if header.compression().unwrap().is_some() {
                apache_avro::Codec::Deflate(Default::default()).compress(&mut block).unwrap();
            }
            long_writer.write_value(&mut output, 1_i64).unwrap();
            long_writer.write_value(&mut output, block.len() as i64).unwrap();
            output.extend(block);
            output.extend(header.sync());
        }
        output
    }

    fn relocate_record(&self, record: &mut Value) {
        let Value::Record(fields) = record else { return };
        for (name, value) in fields {
            match (name.as_str(), value) {
                ("manifest_path" | "file_path", Value::String(path)) => {
                    *path = self.relocate_path(path)
                }
                (_, value) => self.relocate_record(value),
            }
        }
    }
}

/// Gives the metadata files of other catalogs their names in the Hadoop layout.
fn rename_metadata_file(name: &str) -> String {
    match name.split_once('-').and_then(|(version, _)| version.parse::<u32>().ok()) {
        Some(version) => format!("v{version}.metadata.json"),
        None => name.replace("vfinal", "v1"),
    }
}

#[tokio::test]
async fn tables_without_deletes_return_their_rows() {
    let Some(corpus) = find_corpus() else { return };
    let count_rows = "SELECT count(*) FROM t";
    let cases = [
        (
            DUCKDB,
            "hive_partitioned_table",
            "SELECT count(event_date), count(event_type) FROM t",
            "6|6",
        ),
        (DUCKDB, "name_mapping", "SELECT count(*), count(a), count(b) FROM t", "10000|10000|0"),
        (DUCKDB, "add_columns_with_defaults", count_rows, "3"),
        (
            DUCKDB,
            "add_columns_with_defaults",
            "SELECT DISTINCT * EXCEPT (col1) FROM t WHERE col_integer = 342342",
            "true|342342|-9223372036854775808|0.34234|0.342343242342342|12345.00|2003-10-20|\
             00:00:00.012345|1970-01-01T00:00:00.012345|1970-01-01T00:00:00.012345Z|HELLO|\
             f79c3e09677c4bbda4793f349cb785e7|010203ff03|0102",
        ),
        (DUCKDB, "partition_timestamptz", "SELECT count(partition_col) FROM t", "2"),
        (DUCKDB, "null_stats", count_rows, "9"),
        (DUCKDB, "null_stats", "SELECT count(*) FROM t WHERE flag IS NULL", "5"),
        (DUCKDB, "null_stats", "SELECT count(*) FROM t WHERE flag IS NOT NULL", "4"),
        (DUCKDB, "lineitem_iceberg_gz", "SELECT count(l_orderkey) FROM t", "111968"),
        (IMPALA, "iceberg_timestamptz_part", count_rows, "7"),
        (
            IMPALA,
            "iceberg_timestamptz_part",
            "SELECT count(*) FROM t a WHERE ts < '1970-01-01T00:00:00Z' OR ts >= '1970-01-01T00:00:00Z'",
            "7",
        ),
        (IMPALA, "iceberg_migrated_alter_test", "SELECT count(string_col) FROM t", "3"),
    ];
    let warehouse = Warehouse::new().await;
    for (source, name, sql, expected) in cases {
        if !warehouse.get_table_directory(name).exists() {
            Stager::stage_table(&warehouse, corpus.join(source), name);
        }
        assert_eq!(
            warehouse.run_query(name, sql).await,
            Ok(vec![expected.into()]),
            "{name}: {sql}"
        );
    }
}

#[tokio::test]
async fn tables_with_deletes_are_refused_by_name() {
    let Some(corpus) = find_corpus() else { return };
    let cases = [
        (DUCKDB, "generated_spec2_0_001", "delete files"),
        (DUCKDB, "equality_deletes", "delete files"),
        (IMPALA, "iceberg_v3_deletion_vectors", "format version 3"),
        (IMPALA, "iceberg_v2_delete_positional", "delete files"),
        (IMPALA, "iceberg_v2_partitioned_position_deletes", "delete files"),
        (IMPALA, "iceberg_v2_positional_delete_all_rows", "delete files"),
        (IMPALA, "iceberg_lineitem_multiblock", "delete files"),
        (IMPALA, "iceberg_v2_delete_both_eq_and_pos", "delete files"),
        (IMPALA, "iceberg_v2_delete_equality_partitioned", "delete files"),
        (IMPALA, "iceberg_v2_delete_equality_nulls", "delete files"),
        (IMPALA, "iceberg_v2_delete_equality_partition_evolution", "delete files"),
        (IMPALA, "iceberg_v2_equality_delete_schema_evolution", "delete files"),
    ];
    let warehouse = Warehouse::new().await;
    for (source, name, feature) in cases {
        Stager::stage_table(&warehouse, corpus.join(source), name);
        let error = warehouse.run_query(name, "SELECT count(*) FROM t").await.expect_err(name);
        assert_eq!(error.kind, ErrorKind::Unsupported, "{name}: {error}");
        assert!(error.message.contains(feature), "{name}: {error}");
    }
}

#[tokio::test]
async fn snapshot_id_beyond_64_bits_is_named_in_the_error() {
    let Some(corpus) = find_corpus() else { return };
    let (warehouse, name) = (Warehouse::new().await, "equality_delete_cross_partition");
    Stager::stage_table(&warehouse, corpus.join(DUCKDB), name);
    let error = warehouse.load_table(name).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Corrupt);
    assert!(error.message.contains("9876543210123456789"), "{error}");
}
