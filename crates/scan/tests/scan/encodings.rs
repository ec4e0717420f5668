//! Every layout of pages gives the rows that were written, whichever reader decodes it.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringViewArray,
    TimestampMicrosecondArray,
};
use parquet::basic::Encoding;
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shoal_scan::ScanSpec;

use crate::fixture::{Fixture, create_batch};

/// Returns a column of each type. A column without NULLs is required.
fn generate_batch(row_count: usize, random: &mut StdRng) -> RecordBatch {
    let null_probability = *[0.0, 0.01, 0.5, 1.0].choose(random).unwrap();
    let repeat_probability = *[0.0, 0.9].choose(random).unwrap();
    let (distinct_count, mut value) = (1 << random.random_range(0..18), None);
    let mut generate_value = || {
        if !random.random_bool(repeat_probability) {
            let integer = random.random_range(0..distinct_count) - distinct_count / 2;
            value = (!random.random_bool(null_probability)).then_some(integer);
        }
        value
    };
    let integers: Int32Array = (0..row_count).map(|_| generate_value()).collect();
    let longs: Int64Array = integers.unary(|it| i64::from(it) << 40);
    let times: TimestampMicrosecondArray = integers.unary(i64::from);
    let decimals: Decimal128Array = integers.unary(i128::from);
    let create_decimals =
        |precision| Arc::new(decimals.clone().with_precision_and_scale(precision, 2).unwrap());
    let floats: Float64Array = integers.unary(|it| f64::from(it) / 8.0);
    let strings: StringViewArray =
        integers.iter().map(|it| it.map(|it| format!("Zürich {it}"))).collect();
    let columns: [(&str, ArrayRef); 8] = [
        ("integer", Arc::new(integers)),
        ("long", Arc::new(longs)),
        ("time", Arc::new(times)),
        ("decimal9", create_decimals(9)),
        ("decimal18", create_decimals(18)),
        ("decimal19", create_decimals(19)),
        ("float", Arc::new(floats)),
        ("string", Arc::new(strings)),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

#[test]
fn reads_generated_columns_in_every_page_layout() {
    let fixture = Fixture::with_cache_bytes(0);
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        // The larger files have two segments.
        let row_count = if seed % 12 == 0 { 33_000 } else { random.random_range(1..2000) };
        let batch = generate_batch(row_count, random);
        let versions = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0];
        let page_row_count = *[97, 1000, 1 << 20].choose(random).unwrap();
        let mut properties = WriterProperties::builder()
            .set_writer_version(*versions.choose(random).unwrap())
            .set_dictionary_enabled(random.random_bool(0.7))
            .set_dictionary_page_size_limit(*[500, 1 << 20].choose(random).unwrap())
            .set_write_batch_size(page_row_count)
            .set_data_page_row_count_limit(page_row_count);
        if random.random_bool(0.7) {
            properties = properties.set_encoding(Encoding::PLAIN);
        }
        let split = fixture.write_file_with(&batch, properties);
        let rows = fixture.read_splits(&ScanSpec::new("test", batch.schema()), &[split]).unwrap();
        assert!(rows == batch, "seed {seed}");
    }
}

#[test]
fn continues_at_the_same_row_when_the_direct_reader_declines_a_later_segment() {
    let fixture = Fixture::new();
    // `i64::MIN` has no code, and the distinct strings overflow the dictionary page.
    let integers = (0..70_000).map(|index| if index == 40_000 { i64::MIN } else { index });
    let strings = (0..70_000).map(|it| if it < 40_000 { it % 7 } else { it }.to_string());
    let batch = create_batch(vec![
        Arc::new(Int64Array::from_iter_values(integers)),
        Arc::new(StringViewArray::from_iter_values(strings)),
    ]);
    let properties =
        WriterProperties::builder().set_dictionary_page_size_limit(500).set_write_batch_size(100);
    let split = fixture.write_file_with(&batch, properties);
    assert!(
        fixture.read_splits(&ScanSpec::new("test", batch.schema()), &[split]).unwrap() == batch
    );
}
