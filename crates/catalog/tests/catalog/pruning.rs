//! Pruning keeps every file that has a matching row, and drops files that cannot have one.

use std::sync::Arc;

use apache_avro::types::Value as Avro;
use rand::prelude::*;
use serde_json::json;

use crate::generator::{COLUMNS, Column, generate_table};
use crate::warehouse::{Warehouse, create_session, plan_files, run_query};
use crate::writer::{Entry, NewManifest, TableWriter};

const SEED_COUNT: u64 = 16;
const FILTERS_PER_SEED: usize = 60;

/// Columns whose values may be compared with each other, which makes the planner insert casts.
const COMPARABLE_COLUMNS: [&[&str]; 5] =
    [&["i", "promoted_i", "l", "n"], &["f", "d"], &["dt", "ts", "tz"], &["s"], &["b"]];

fn generate_literal(column: &Column, rng: &mut StdRng) -> String {
    let text = format!("'{}'", column.choose_text(rng));
    let text = if rng.random_ratio(1, 30) { "NULL" } else { &text };
    format!("arrow_cast({text}, '{}')", column.arrow_type)
}

fn generate_filter(rng: &mut StdRng, depth: u32) -> String {
    if depth > 0 && rng.random_bool(0.5) {
        let (left, right) = (generate_filter(rng, depth - 1), generate_filter(rng, depth - 1));
        return match rng.random_range(0..6) {
            0 | 1 => format!("({left} AND {right})"),
            2 => format!("({left} OR {right})"),
            3 => format!("NOT ({left} AND {right})"),
            _ => format!(
                "(({left}) IS {})",
                ["TRUE", "FALSE", "NOT TRUE", "NULL"].choose(rng).unwrap()
            ),
        };
    }
    let column = COLUMNS.choose(rng).unwrap();
    let group = COMPARABLE_COLUMNS.iter().find(|group| group.contains(&column.name)).unwrap();
    let other = COLUMNS.iter().filter(|other| group.contains(&other.name)).choose(rng).unwrap();
    let (operand, other) = match rng.random_range(0..4) {
        0 => (format!("arrow_try_cast({}, '{}')", column.name, other.arrow_type), other),
        1 => (column.name.to_owned(), other),
        _ => (column.name.to_owned(), column),
    };
    let negation = ["", "NOT"].choose(rng).unwrap();
    let operator = ["=", "=", "<>", "<", "<=", ">", ">="].choose(rng).unwrap();
    let (first, second) = (generate_literal(other, rng), generate_literal(other, rng));
    match rng.random_range(0..9) {
        0 => format!("({operand} IS {negation} NULL)"),
        1 => format!("({operand} {negation} BETWEEN {first} AND {second})"),
        2 => {
            let list: Vec<_> =
                (0..rng.random_range(2..7)).map(|_| generate_literal(other, rng)).collect();
            format!("({operand} {negation} IN ({}))", list.join(", "))
        }
        3 | 4 if column.name == "s" => {
            let operator = ["LIKE", "LIKE", "ILIKE"].choose(rng).unwrap();
            format!("(s {negation} {operator} '{}%')", column.choose_text(rng))
        }
        5 => format!("({first} {operator} {operand})"),
        _ => format!("({operand} {operator} {first})"),
    }
}

#[tokio::test]
async fn random_filters_never_drop_a_matching_file() {
    let (mut pruned_count, mut prunable_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let warehouse = Warehouse::new().await;
        let columns: Vec<_> =
            (1..).zip(&COLUMNS).map(|(id, it)| (id, it.name, it.iceberg_type)).collect();
        let rows = generate_table(&mut TableWriter::new(&warehouse, "t", &columns), rng);
        let session = create_session(warehouse.load_table("t").await.unwrap());
        session.register_batch("reference", rows).unwrap();
        let file_count = plan_files(&session, "SELECT b FROM t").await.len();
        for _ in 0..FILTERS_PER_SEED {
            let filter = generate_filter(rng, 2);
            let sql = format!("SELECT file FROM reference WHERE {filter}");
            let mut expected = run_query(&session, &sql).await.unwrap();
            expected.dedup();
            let planned = plan_files(&session, &format!("SELECT b FROM t WHERE {filter}")).await;
            for file in &expected {
                assert!(planned.contains(file), "seed {seed}: {filter} drops {file}");
            }
            pruned_count += file_count - planned.len();
            prunable_count += file_count - expected.len();
        }
    }
    assert!(pruned_count * 3 > prunable_count, "pruned {pruned_count} of {prunable_count} files");
}

#[tokio::test]
async fn partition_values_alone_prune_files() {
    let long_list = Vec::from_iter((0..500).map(|it| (it * 2 + 1).to_string())).join(", ");
    let long_list = format!("c IN ({long_list})");
    let tenants = ["organisation-00000001", "organisation-00000002"].map(Avro::from);
    // The first partition value matches the filter and the second does not.
    let cases = [
        ("int", "identity", [7, 8].map(Avro::Int), long_list.as_str()),
        ("int", "identity", [7, 8].map(Avro::Int), "c <> 8"),
        ("int", "identity", [7, 8].map(Avro::Int), "c < CAST(7.5 AS decimal(5, 1))"),
        ("int", "identity", [Avro::Null, Avro::Int(8)], "c IS NULL"),
        ("int", "identity", [Avro::Int(8), Avro::Null], "c IS NOT NULL"),
        ("int", "bucket[16]", [3, 4].map(Avro::Int), "c = 34"),
        ("int", "truncate[10]", [0, 10].map(Avro::Int), "c < 10"),
        ("string", "identity", tenants, "c = 'organisation-00000001'"),
        ("string", "truncate[2]", ["ab", "ac"].map(Avro::from), "c LIKE 'abc%'"),
        ("date", "year", [54, 55].map(Avro::Int), "c < TIMESTAMP '2024-12-31 12:00:00'"),
        ("date", "month", [649, 650].map(Avro::Int), "c = '2024-02-29'"),
        ("timestamp", "day", [2, 1].map(Avro::Int), "CAST(c AS date) = '1970-01-03'"),
        ("timestamptz", "hour", [25, 24].map(Avro::Int), "c >= '1970-01-02T02:00:00+01:00'"),
        // Early Java writers gave 1969-12-31 the day 0.
        ("timestamp", "day", [0, 1].map(Avro::Int), "c = '1969-12-31T12:00:00'"),
    ];
    for (column_type, transform, partitions, filter) in cases {
        let warehouse = Warehouse::new().await;
        let mut writer = TableWriter::new(&warehouse, "t", &[(1, "c", column_type)]);
        let spec_id = writer.add_spec(&[(1, transform)]);
        let entries = ["/kept.parquet", "/pruned.parquet"].into_iter().zip(partitions);
        writer.add_manifest(NewManifest {
            spec_id,
            partition_types: vec![json!(if column_type == "string" { "string" } else { "int" })],
            summaries: Vec::new(),
            entries: entries
                .map(|(path, it)| Entry { partition: vec![it], ..Entry::new(path) })
                .collect(),
        });
        writer.commit_snapshot();
        let table = warehouse.load_table("t").await.unwrap();
        let sql = format!("SELECT * FROM t WHERE {filter}");
        let reference = create_session(Arc::new(table.without_pruning()));
        assert_eq!(plan_files(&create_session(table), &sql).await, ["/kept.parquet"], "{filter}");
        assert_eq!(plan_files(&reference, &sql).await.len(), 2, "{filter}");
    }
}
