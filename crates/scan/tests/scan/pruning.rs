//! Row-group pruning skips what it can and never drops a matching row.

use std::slice;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int32Array, Int64Array, ListArray, StringViewArray};
use arrow::datatypes::{DataType, Int32Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator::{self, Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{binary, cast, col, is_not_null, is_null, lit};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use shoal_scan::Constant;

use crate::fixture::{
    Fixture, create_batch, create_comparison, create_field, create_scan, create_sequence,
    create_spec,
};

const OPERATORS: [Operator; 6] = [Eq, NotEq, Lt, LtEq, Gt, GtEq];

#[test]
fn skips_row_groups_of_promoted_renamed_and_missing_columns_correctly() {
    let fixture = Fixture::with_cache_bytes(0);
    let narrow = create_batch(vec![Arc::new(Int32Array::from_iter_values(0..100))]);
    let wide = create_sequence(100, 2).0;
    let splits = [&narrow, &wide, &narrow].map(|batch| fixture.write_row_groups(batch, 10));
    // The names are swapped with respect to the files.
    let mut spec = create_spec([
        create_field(2, "c1", DataType::Int64),
        create_field(1, "c2", DataType::Int64),
    ]);
    let rows = fixture.read_splits(&spec, &splits).unwrap();
    let count_rows = |name, operator, value: i64| {
        let predicate = create_comparison(&rows.schema(), name, operator, value);
        fixture.check_pruning(&splits, &rows, &predicate)
    };
    assert_eq!(count_rows("c2", Eq, 42), 30);
    assert_eq!(fixture.get_counter("pruned_row_groups_total"), 27);
    assert_eq!(count_rows("c2", Lt, 5_000_000_000), 300);
    assert_eq!(count_rows("c2", Gt, 5_000_000_000), 0);
    assert_eq!(count_rows("c1", GtEq, 90), 210);

    spec.defaults.insert(2, Constant::Integer(500));
    let predicate = create_comparison(&spec.schema, "c1", Eq, 500_i64);
    let scan = create_scan(&spec, Some(&predicate), &splits);
    assert_eq!(fixture.execute_scan(&scan).unwrap().num_rows(), 200);
}

#[test]
fn uses_null_counts_only_where_they_exist() {
    let fixture = Fixture::with_cache_bytes(0);
    let batch = create_batch(vec![Arc::new(Int64Array::from(vec![None, None, Some(1), Some(2)]))]);
    let schema = batch.schema();
    for (statistics, expected) in [(EnabledStatistics::Chunk, 2), (EnabledStatistics::None, 4)] {
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(Some(2))
            .set_statistics_enabled(statistics);
        let splits = [fixture.write_file_with(&batch, properties)];
        for test_null in [is_null, is_not_null] {
            let predicate = test_null(col("c1", &schema).unwrap()).unwrap();
            assert_eq!(fixture.check_pruning(&splits, &batch, &predicate), expected);
        }
    }
}

/// Writes random row groups of `values` and compares them with each value, by each operator.
fn check_random_row_groups(values: ArrayRef) {
    let fixture = Fixture::with_cache_bytes(0);
    let get_value = |index| ScalarValue::try_from_array(&values, index).unwrap();
    let values: Vec<_> = (0..values.len()).map(get_value).collect();
    let mut random = StdRng::seed_from_u64(3);
    let column = (0..200).map(|_| values.choose(&mut random).unwrap().clone());
    let batch = create_batch(vec![ScalarValue::iter_to_array(column).unwrap()]);
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(2))
        .set_statistics_truncate_length(Some(3));
    let split = fixture.write_file_with(&batch, properties);
    for value in &values {
        for operator in OPERATORS {
            let predicate = create_comparison(&batch.schema(), "c1", operator, value.clone());
            fixture.check_pruning(slice::from_ref(&split), &batch, &predicate);
        }
    }
    assert!(fixture.get_counter("pruned_row_groups_total") > 0);
}

#[test]
fn keeps_nan_and_signed_zeros() {
    let values = [f64::NAN, 0.0, -0.0, 1.5, -1.5, f64::INFINITY].map(Some);
    check_random_row_groups(Arc::new(Float64Array::from_iter(values.into_iter().chain([None]))));
}

/// x86 processors give this NaN for `0 / 0`, so writers such as pandas store it.
#[test]
fn reads_a_negative_nan_as_greater_than_any_number() {
    let fixture = Fixture::with_cache_bytes(0);
    let create_rows = |nan| create_batch(vec![Arc::new(Float64Array::from(vec![nan, 1.5]))]);
    let splits = [fixture.write_file(&create_rows(-f64::NAN.abs()))];
    let expected = create_rows(f64::NAN.abs());
    for operator in OPERATORS {
        let predicate = create_comparison(&expected.schema(), "c1", operator, 2.0);
        fixture.check_pruning(&splits, &expected, &predicate);
    }
}

#[test]
fn keeps_strings_whose_bounds_are_truncated() {
    let values = ["", "a", "abc", "abcd", "abd", "éééé", "\u{10FFFF}\u{10FFFF}", "zzzzz"].map(Some);
    check_random_row_groups(Arc::new(StringViewArray::from_iter(values.into_iter().chain([None]))));
}

#[test]
fn keeps_lists_aligned_with_the_rows_of_skipped_pages() {
    let fixture = Fixture::with_cache_bytes(0);
    let lists = (0..2000).map(|row| (row % 7 != 0).then(|| vec![Some(row); row as usize % 5]));
    let batch = create_batch(vec![
        Arc::new(Int64Array::from_iter_values(0..2000)),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
    ]);
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(500))
        .set_data_page_row_count_limit(30)
        .set_write_batch_size(10);
    let splits = [fixture.write_file_with(&batch, properties)];
    for operator in [Eq, Lt, Gt] {
        let predicate = create_comparison(&batch.schema(), "c1", operator, 1234_i64);
        assert!(fixture.check_pruning(&splits, &batch, &predicate) < 2000);
    }
}

#[test]
fn prunes_cached_row_groups_by_integer_ranges() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(100, 1);
    let splits = [fixture.write_row_groups(&batch, 10)];
    fixture.read_splits(&spec, &splits).unwrap();
    let predicate = create_comparison(&spec.schema, "c1", GtEq, 95_i64);
    let rows = fixture.execute_scan(&create_scan(&spec, Some(&predicate), &splits)).unwrap();
    assert_eq!(rows, batch.slice(95, 5));
    assert_eq!(fixture.get_counter("pruned_row_groups_total"), 9);
}

#[test]
fn ignores_bounds_under_a_cast_that_keeps_no_order() {
    let fixture = Fixture::with_cache_bytes(0);
    let rows = create_batch(vec![Arc::new(Int32Array::from(vec![-1, 0, 1, -1, 0, 0]))]);
    let (splits, schema) = ([fixture.write_row_groups(&rows, 3)], rows.schema());
    let flag = cast(col("c1", &schema).unwrap(), &schema, DataType::Boolean).unwrap();
    for value in [false, true] {
        let predicate = binary(flag.clone(), Eq, lit(value), &schema).unwrap();
        assert_eq!(fixture.check_pruning(&splits, &rows, &predicate), 6);
    }
}
