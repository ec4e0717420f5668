//! The 22 TPC-H queries on a small data set.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::csv::ReaderBuilder;
use arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use tpchgen::distribution::Distributions;
use tpchgen::q_and_a::queries::query;
use tpchgen::text::TextPool;
use tpchgen::{csv, generators};

use crate::harness::Cluster;
use crate::tables::Tables;

const SCALE_FACTOR: f64 = 0.005;

/// Each query's substitution parameters, chosen to select rows at this scale.
const PARAMETERS: [&str; 22] = [
    "90",
    "15,BRASS,EUROPE",
    "BUILDING,1995-03-15",
    "1993-07-01",
    "ASIA,1994-01-01",
    "1994-01-01,0.06,24",
    "PERU,CHINA",
    "BRAZIL,AMERICA,ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "PERU,0.001",
    "MAIL,SHIP,1994-01-01",
    "special,requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
    "Brand#13,JUMBO PKG",
    "250",
    "Brand#12,Brand#23,Brand#34,1,10,20",
    "f,1994-01-01,PERU",
    "PERU",
    "13,31,23,29,30,18,17",
];

fn create_query(number: usize) -> String {
    let mut sql = query(number as i32).unwrap().replace(" day (3)", " day").replace(":s", "");
    for (index, value) in PARAMETERS[number - 1].split(',').enumerate().collect_vec().iter().rev() {
        sql = sql.replace(&format!(":{}", index + 1), value);
    }
    // Query 15 creates and drops a view.
    match sql.split(';').collect_vec()[..] {
        [view, select, _, _] => {
            format!(
                "{}) {select}",
                view.replace("create view", "with").replacen(") as", ") as (", 1)
            )
        }
        _ => sql,
    }
}

fn get_column_type(name: &str) -> DataType {
    let has_suffix = |suffixes: &[&str]| suffixes.iter().any(|suffix| name.ends_with(suffix));
    if has_suffix(&["key", "size", "qty", "number", "shippriority"]) {
        DataType::Int64
    } else if has_suffix(&["price", "acctbal", "cost", "quantity", "discount", "tax"]) {
        DataType::Decimal128(15, 2)
    } else if has_suffix(&["date"]) {
        DataType::Date32
    } else {
        DataType::Utf8View
    }
}

fn parse_rows(header: &str, mut rows: impl Iterator<Item: Display>) -> RecordBatch {
    let fields = header.split(',').map(|name| Field::new(name, get_column_type(name), false));
    let reader = ReaderBuilder::new(Arc::new(Schema::new(fields.collect_vec())));
    let text = rows.join("\n");
    reader
        .with_batch_size(1 << 16)
        .build(text.as_bytes())
        .unwrap()
        .exactly_one()
        .ok()
        .unwrap()
        .unwrap()
}

fn create_tables() -> Tables {
    let distributions = Distributions::static_default();
    // The default pool of 300 MiB takes long to generate.
    let text = TextPool::new(1 << 20, distributions);
    let mut tables = Tables::new();
    macro_rules! add_table {
        ($name:literal, $generator:ident, $format:ident $(, $argument:expr)*) => {
            let generator = generators::$generator::new_with_distributions_and_text_pool(
                $($argument,)* distributions, &text
            );
            let rows = generator.iter().map(csv::$format::new);
            tables.add_table($name, &parse_rows(csv::$format::header(), rows), 4);
        };
    }
    add_table!("nation", NationGenerator, NationCsv);
    add_table!("region", RegionGenerator, RegionCsv);
    add_table!("part", PartGenerator, PartCsv, SCALE_FACTOR, 1, 1);
    add_table!("supplier", SupplierGenerator, SupplierCsv, SCALE_FACTOR, 1, 1);
    add_table!("customer", CustomerGenerator, CustomerCsv, SCALE_FACTOR, 1, 1);
    add_table!("orders", OrderGenerator, OrderCsv, SCALE_FACTOR, 1, 1);
    add_table!("lineitem", LineItemGenerator, LineItemCsv, SCALE_FACTOR, 1, 1);
    let generator = generators::PartSuppGenerator::new_with_text_pool(SCALE_FACTOR, 1, 1, &text);
    let rows = generator.iter().map(csv::PartSuppCsv::new);
    tables.add_table("partsupp", &parse_rows(csv::PartSuppCsv::header(), rows), 4);
    tables
}

#[tokio::test]
async fn all_queries_match_the_unsplit_plan() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let mut without_rows = Vec::new();
    for number in 1..=22 {
        if cluster.check_query(&tables, &create_query(number), true).await == 0 {
            without_rows.push(number);
        }
    }
    assert_eq!(without_rows, [0; 0]);
}
