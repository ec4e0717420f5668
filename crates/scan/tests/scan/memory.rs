//! Large row groups and footers are read within a query's memory limit, or fail that query.

use std::sync::Arc;

use arrow::array::{Int64Array, ListArray, RecordBatch, StringViewArray};
use arrow::datatypes::Int64Type;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use shoal_core::{ErrorKind, QueryAccount, Resource, Result};
use shoal_scan::{ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_sequence};

fn read_within(
    limit_bytes: u64,
    fixture: &Fixture,
    spec: &ScanSpec,
    splits: &[Split],
) -> Result<RecordBatch> {
    let account = Arc::new(QueryAccount::default());
    account.restrict_resource(Resource::WorkingMemory, limit_bytes);
    let outcome = account.run_in_scope(|| fixture.read_splits(spec, splits));
    assert_eq!(account.get_used(Resource::WorkingMemory), 0);
    outcome
}

#[test]
fn streams_a_row_group_that_exceeds_the_memory_limit() {
    let rows = || (0..400_000_i64).map(|row| (row, row.wrapping_mul(0x1e37_79b9_7f4a_7c15)));
    let lists =
        rows().map(|(row, value)| (row % 7 != 0).then(|| vec![Some(value); row as usize % 4]));
    let batch = create_batch(vec![
        Arc::new(Int64Array::from_iter(rows().map(|(row, value)| (row > 70_000).then_some(value)))),
        Arc::new(StringViewArray::from_iter_values(rows().map(|(_, value)| value.to_string()))),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists)),
    ]);
    let spec = ScanSpec::new("test", batch.schema());
    for (version, codec) in [
        (WriterVersion::PARQUET_1_0, Compression::ZSTD(Default::default())),
        (WriterVersion::PARQUET_2_0, Compression::UNCOMPRESSED),
    ] {
        let fixture = Fixture::with_cache_bytes(0);
        let properties =
            WriterProperties::builder().set_writer_version(version).set_compression(codec);
        let splits =
            [fixture.write_file_with(&batch, properties.set_dictionary_page_size_limit(10_000))];
        let error = read_within(6 << 20, &fixture, &spec, &splits).unwrap_err();
        assert!(
            error.kind == ErrorKind::OutOfMemory && error.message.contains("row group"),
            "{error}"
        );
        fixture.context.set_load_limit(256 << 10);
        assert!(read_within(6 << 20, &fixture, &spec, &splits).unwrap() == batch);
    }
}

#[test]
fn opens_only_as_many_wide_files_as_fit_the_memory_limit() {
    let fixture = Fixture::with_cache_bytes(0);
    let splits = vec![fixture.write_row_groups(&create_sequence(8, 300).0, 1); 30];
    let spec = create_sequence(0, 1).1;
    assert_eq!(read_within(12 << 20, &fixture, &spec, &splits).unwrap().num_rows(), 8 * 30);
    let error = read_within(100_000, &fixture, &spec, &splits).unwrap_err();
    assert!(error.kind == ErrorKind::OutOfMemory && error.message.contains("footer"), "{error}");
}
