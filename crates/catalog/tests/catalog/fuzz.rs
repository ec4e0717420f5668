//! A damaged file of any kind gives rows or an error that blames the data, and never a panic.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::array::Int64Array;
use datafusion::error::DataFusionError;
use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_catalog::Catalog;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_fuzz::generate_inputs;
use shoal_storage::Storage;
use tokio::runtime::Handle;

use crate::deletes::{create_ids, write_keys, write_positions, write_vector};
use crate::generator::{COLUMNS, generate_table};
use crate::stager::list_paths;
use crate::warehouse::{CACHE_BYTES, Warehouse, create_session};
use crate::writer::{TableWriter, create_batch, write_parquet};

/// Reads `db.t` with empty caches, and returns the number of rows.
async fn read_table(warehouse: &Warehouse, sql: &str) -> Result<usize> {
    let url = warehouse.directory.path().to_str().unwrap();
    let catalog = Catalog::open(url, Storage::new(Handle::current()), CACHE_BYTES).await?;
    let session = create_session(catalog.load_table("db", "t", TableVersion::Current).await?);
    let batches = async { session.sql(sql).await?.collect().await }.await;
    let batches = batches.map_err(|error| match error.find_root() {
        DataFusionError::External(source) => source.downcast_ref::<Error>().unwrap().clone(),
        // The damage renamed a column or changed its type.
        _ => Error::new(ErrorKind::InvalidQuery, error.to_string()),
    })?;
    Ok(batches.iter().map(|batch| batch.num_rows()).sum())
}

/// A decoder's panic is an internal error. The `parquet` crate's are caught and blame the file.
async fn check_table(warehouse: &Warehouse, sql: &str) {
    if let Err(error) = read_table(warehouse, sql).await {
        assert_ne!(error.kind, ErrorKind::Internal, "{error}");
    }
}

async fn fuzz_file(warehouse: &Warehouse, path: &Path, sql: &str, count: u64) {
    let original = fs::read(path).unwrap();
    for input in generate_inputs(&[&original], count) {
        fs::write(path, &*input).unwrap();
        check_table(warehouse, sql).await;
    }
    fs::write(path, original).unwrap();
}

#[tokio::test]
async fn fuzz_every_file_of_a_table_with_deletes() {
    let warehouse = Warehouse::new().await;
    let mut writer = TableWriter::new(&warehouse, "t", &[(1, "id", "int")]);
    let [first, second] = ["a.parquet", "b.parquet"]
        .map(|name| writer.write_data_file(name, &create_batch(vec![create_ids(0..9)])));
    writer.append_files(vec![first.clone(), second.clone()]);
    writer.append_files(vec![
        write_positions(&writer, "p", &[(&first, 1)]),
        write_keys(&writer, "e", vec![create_ids([2])]),
        write_vector(&second, &[3]),
    ]);
    let sql = "SELECT id FROM t WHERE id > 0";
    assert_eq!(read_table(&warehouse, sql).await, Ok(12));
    let directory = warehouse.get_table_directory("t");
    let paths = [list_paths(&directory), list_paths(&directory.join("metadata"))].concat();
    for path in paths.into_iter().filter(|path| path.is_file()) {
        fuzz_file(&warehouse, &path, sql, 30).await;
    }
}

#[tokio::test]
async fn fuzz_metadata_with_every_type_and_transform() {
    let warehouse = Warehouse::new().await;
    let columns: Vec<_> =
        COLUMNS.iter().zip(1..).map(|(it, id)| (id, it.name, it.iceberg_type)).collect();
    let mut writer = TableWriter::new(&warehouse, "t", &columns);
    generate_table(&mut writer, &mut StdRng::seed_from_u64(1));
    let conditions: Vec<_> = COLUMNS.iter().map(|it| format!("{} IS NULL", it.name)).collect();
    let sql = format!("EXPLAIN SELECT * FROM t WHERE {}", conditions.join(" AND "));
    read_table(&warehouse, &sql).await.unwrap();
    for path in list_paths(&warehouse.get_table_directory("t").join("metadata")) {
        fuzz_file(&warehouse, &path, &sql, 1).await;
    }
}

#[tokio::test]
async fn fuzz_partition_directories() {
    let warehouse = Warehouse::new().await;
    let directory = warehouse.get_table_directory("t");
    let batch = create_batch(vec![(1, Arc::new(Int64Array::from(vec![1])))]);
    let corpus = ["day=2024-02-29", "at=2024-02-29 01%3A02%3A03.5", "n=-12", "s=%C3%BC"];
    for input in generate_inputs(&corpus, 100) {
        let name = input.to_text().replace(['/', '\0'], "").chars().take(50).collect::<String>();
        write_parquet(&directory.join(format!("k{name}/a.parquet")), &batch);
        check_table(&warehouse, "SELECT * FROM t").await;
        fs::remove_dir_all(&directory).unwrap();
    }
}
