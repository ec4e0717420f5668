//! Missing and damaged files.

use std::fs;
use std::sync::Arc;

use arrow::array::{Int64Array, ListArray, StringViewArray};
use arrow::datatypes::Int32Type;
use datafusion::logical_expr::Operator;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_core::{Error, ErrorKind};
use shoal_scan::{ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_comparison, create_scan, create_sequence};

fn assert_file_error(error: &Error, kind: ErrorKind, split: &Split) {
    assert_eq!(error.kind, kind, "{error}");
    assert!(error.message.contains(&*split.url), "{error}");
}

#[test]
fn names_a_missing_file_in_both_phases_and_does_not_cache_the_failure() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(10, 1);
    let splits = [fixture.write_file(&batch), fixture.write_file(&batch)];
    let contents = fs::read(&*splits[1].url).unwrap();
    fs::remove_file(&*splits[1].url).unwrap();

    let scan = create_scan(&spec, None, &splits);
    for error in [fixture.prefetch_scan(&scan).err(), fixture.execute_scan(&scan).err()] {
        assert_file_error(&error.unwrap(), ErrorKind::MissingFile, &splits[1]);
    }
    fs::write(&*splits[1].url, contents).unwrap();
    assert_eq!(fixture.execute_scan(&scan).unwrap().num_rows(), 20);
}

#[test]
fn reads_a_retired_split_only_from_the_cache() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(10, 1);
    let current = [fixture.write_file(&batch)];
    let retired = [Split { is_retired: true, ..current[0].clone() }];
    assert_file_error(
        &fixture.read_splits(&spec, &retired).unwrap_err(),
        ErrorKind::Internal,
        &current[0],
    );
    let expected = fixture.read_splits(&spec, &current).unwrap();
    assert_eq!(fixture.read_splits(&spec, &retired).unwrap(), expected);
}

#[test]
fn names_a_truncated_file() {
    let fixture = Fixture::with_cache_bytes(0);
    let (batch, spec) = create_sequence(10_000, 1);
    let splits = [fixture.write_row_groups(&batch, 5000)];
    let contents = fs::read(&*splits[0].url).unwrap();
    let length = contents.len();
    for range in [0..0, 0..3, 0..length / 2, length - 20..length, length - 2000..length] {
        fs::write(&*splits[0].url, &contents[range]).unwrap();
        let error = fixture.read_splits(&spec, &splits).unwrap_err();
        assert_file_error(&error, ErrorKind::Corrupt, &splits[0]);
    }
}

/// Pages have no checksum, so a changed byte may also give other values.
#[test]
fn survives_any_changed_byte() {
    let fixture = Fixture::with_cache_bytes(0);
    let lists = (0..20).map(|length| Some((0..length % 4).map(Some)));
    let batch = create_batch(vec![
        Arc::new(Int64Array::from_iter_values(0..20)),
        Arc::new(StringViewArray::from_iter_values((0..20).map(|row| format!("s{}", row % 3)))),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
    ]);
    let splits = [fixture.write_file(&batch)];
    let predicate = create_comparison(&batch.schema(), "c1", Operator::Gt, 3_i64);
    let scan = create_scan(&ScanSpec::new("test", batch.schema()), Some(&predicate), &splits);
    let contents = fs::read(&*splits[0].url).unwrap();
    let mut random = StdRng::seed_from_u64(2);
    let mut error_count = 0;
    for offset in 0..contents.len() {
        let mut damaged = contents.clone();
        damaged[offset] ^= random.random_range(1..=u8::MAX);
        fs::write(&*splits[0].url, damaged).unwrap();
        if let Err(error) = fixture.execute_scan(&scan) {
            assert_file_error(&error, ErrorKind::Corrupt, &splits[0]);
            error_count += 1;
        }
    }
    assert!(error_count > 100, "{error_count}");
}
