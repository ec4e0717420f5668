//! Bloom filters, page indexes and late materialisation save reads and drop no matching row.

use std::sync::Arc;

use arrow::array::{Int64Array, ListArray, RecordBatch, StringViewArray};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::Operator::{self, Eq, Gt, Lt};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use shoal_scan::{ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_comparison};

const ROW_COUNT: i64 = 300_000;

fn scramble_row(row: i64) -> i64 {
    row.wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

/// `c1` is sorted and `c2` is not.
fn create_rows() -> RecordBatch {
    let lists = (0..ROW_COUNT).map(|row| (row % 7 != 0).then(|| vec![Some(row); row as usize % 5]));
    create_batch(vec![
        Arc::new(Int64Array::from_iter_values(0..ROW_COUNT)),
        Arc::new(Int64Array::from_iter_values((0..ROW_COUNT).map(scramble_row))),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists)),
        Arc::new(StringViewArray::from_iter(
            (0..ROW_COUNT).map(|row| ["a", "b"].get(row as usize % 3)),
        )),
    ])
}

/// Returns the percentage of the file that each comparison reads, on a first use.
fn measure_reads<const N: usize>(
    properties: WriterPropertiesBuilder,
    comparisons: [(&str, Operator, i64); N],
) -> [u64; N] {
    let (fixture, rows) = (Fixture::new(), create_rows());
    let mut splits: [Split; 1] =
        [fixture.write_file_with(&rows, properties.set_dictionary_page_size_limit(1000))];
    let percentages = comparisons.map(|(name, operator, value)| {
        splits[0].generation += 1;
        let earlier_bytes = fixture.get_counter("fetched_bytes_total");
        fixture.check_pruning(
            &splits,
            &rows,
            &create_comparison(&rows.schema(), name, operator, value),
        );
        (fixture.get_counter("fetched_bytes_total") - earlier_bytes) * 100 / splits[0].file_size
    });
    // No part of a column was cached as the whole.
    assert!(fixture.read_splits(&ScanSpec::new("test", rows.schema()), &splits).unwrap() == rows);
    percentages
}

#[test]
fn reads_only_the_pages_of_matching_segments() {
    let comparisons = [("c1", Lt, 1), ("c1", Eq, 59_999), ("c1", Eq, 150_000), ("c1", Gt, 299_000)];
    let percentages = measure_reads(WriterProperties::builder(), comparisons);
    assert!(percentages.iter().all(|&percentage| percentage < 35), "{percentages:?}");
}

#[test]
fn reads_other_columns_only_where_the_filter_matches() {
    let comparisons = [("c2", Eq, 5), ("c2", Eq, scramble_row(123_456))];
    let [absent, present] = measure_reads(WriterProperties::builder(), comparisons);
    assert!(absent < 33 && present < 50, "{absent}% and {present}%");
}

#[test]
fn skips_a_row_group_whose_bloom_filter_lacks_the_value() {
    let properties = WriterProperties::builder()
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_bloom_filter_enabled("c2".into(), true);
    let [absent, present] = measure_reads(properties, [("c2", Eq, 5), ("c2", Eq, scramble_row(9))]);
    assert!(absent < 15 && present > 25, "{absent}% and {present}%");
}
