//! Row-group ownership, requests, caching and memory limits.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{BinaryViewArray, RecordBatch, StringViewArray};
use arrow::compute::concat_batches;
use futures::FutureExt;
use futures::executor::{block_on, block_on_stream};
use futures::future::try_join_all;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_scan::{ScanContext, ScanSpec, Split};
use shoal_storage::Storage;
use tempfile::TempDir;

use crate::fixture::{Fixture, create_batch, create_scan, create_sequence, create_spec};

fn project_batch(batch: &RecordBatch, indices: &[usize]) -> (RecordBatch, ScanSpec) {
    let projected = batch.project(indices).unwrap();
    let spec = ScanSpec::new("test", projected.schema());
    (projected, spec)
}

#[test]
fn reads_each_row_group_once_for_any_boundaries_and_recorded_size() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(1000, 2);
    let file = fixture.write_row_groups(&batch, 70);
    let mut random = StdRng::seed_from_u64(1);
    let real_size = file.file_size;
    for file_size in [1, 4, 5, real_size / 3, real_size, real_size * 2, 1 << 40] {
        for boundary_count in 0..20 {
            let mut boundaries = vec![0, 4.min(file_size), file_size];
            let limit = file_size.min(real_size);
            boundaries.extend((0..boundary_count).map(|_| random.random_range(0..=limit)));
            boundaries.sort_unstable();
            let create_range =
                |pair: &[u64]| Split { file_size, range: pair[0]..pair[1], ..file.clone() };
            let splits: Vec<_> = boundaries.windows(2).map(create_range).collect();
            assert_eq!(fixture.read_splits(&spec, &splits).unwrap(), batch, "{boundaries:?}");
        }
    }
}

#[test]
fn reads_a_large_file_that_is_recorded_as_small() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(200_000, 1);
    let url = fixture.write_row_groups(&batch, 50_000).url;
    for file_size in [0, 100] {
        let split = Split::new(url.clone(), file_size, 0);
        assert_eq!(fixture.read_splits(&spec, &[split]).unwrap(), batch);
    }
}

#[test]
fn reads_a_small_file_in_one_request_with_or_without_a_cache() {
    for cache_bytes in [0, 1 << 20] {
        let fixture = Fixture::with_cache_bytes(cache_bytes);
        let (batch, spec) = create_sequence(1000, 3);
        let split = fixture.write_row_groups(&batch, 300);
        assert_eq!(fixture.read_splits(&spec, &[split]).unwrap(), batch);
        assert_eq!(fixture.get_counter("requests_total"), 1);
        assert_eq!(fixture.get_counter("rows_total"), 1000);
        assert!(fixture.get_counter("bytes_total") > 3 * 8 * 1000);
        assert!(fixture.context.get_cached_bytes() <= cache_bytes);
    }
}

#[test]
fn shares_the_footer_request_and_coalesces_adjacent_chunks() {
    let fixture = Fixture::new();
    let (batch, _) = create_sequence(50_000, 4);
    let file = fixture.write_row_groups(&batch, 50_000);
    let splits = [0..1000, 1000..file.file_size].map(|range| Split { range, ..file.clone() });
    let (expected, spec) = project_batch(&batch, &[3, 0, 1]);
    assert_eq!(fixture.read_splits(&spec, &splits).unwrap(), expected);
    // The footer, columns 0 and 1 together, and column 3.
    assert_eq!(fixture.get_counter("requests_total"), 3);
    // Three vectors of two bytes a row have replaced their chunks.
    assert!(fixture.context.get_cached_bytes() < 3 * 2 * 50_000 + 10_000);
}

#[test]
fn reads_a_footer_that_is_longer_than_the_first_request() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(150_000, 1);
    let split = fixture.write_row_groups(&batch, 75);
    assert_eq!(fixture.read_splits(&spec, &[split]).unwrap(), batch);
    assert_eq!(fixture.get_counter("requests_total"), 3);
}

#[test]
fn counts_rows_from_the_footer_alone() {
    let fixture = Fixture::new();
    let split = fixture.write_row_groups(&create_sequence(200_000, 1).0, 30_000);
    assert_eq!(fixture.read_splits(&create_spec([]), &[split]).unwrap().num_rows(), 200_000);
    assert_eq!(fixture.get_counter("requests_total"), 1);
    assert_eq!(fixture.get_counter("bytes_total"), 0);
}

#[test]
fn prefetches_cached_splits_without_waiting() {
    let fixture = Fixture::new();
    let (batch, _) = create_sequence(10, 2);
    let splits: Vec<_> = (0..300).map(|_| fixture.write_file(&batch)).collect();
    fixture.read_splits(&project_batch(&batch, &[0]).1, &splits).unwrap();
    splits.iter().for_each(|split| fs::remove_file(&*split.url).unwrap());

    let scan = create_scan(&project_batch(&batch, &[1]).1, None, &splits);
    let prefetched = scan.prefetch(&fixture.context).now_or_never().unwrap().unwrap();
    assert_eq!(fixture.execute_scan(&prefetched).unwrap().num_rows(), 3000);
    for entry in ["footer", "chunk"] {
        for outcome in ["hits", "misses"] {
            let name = format!("cache_{outcome}_total{{entry=\"{entry}\"}}");
            assert_eq!(fixture.get_counter(&name), 300, "{name}");
        }
    }
}

#[test]
fn executes_a_prefetched_scan_without_storage_or_cache() {
    let fixture = Fixture::with_cache_bytes(0);
    let (batch, spec) = create_sequence(200_000, 1);
    let splits = [fixture.write_row_groups(&batch, 30_000)];
    let prefetched = fixture.prefetch_scan(&create_scan(&spec, None, &splits)).unwrap();
    fs::remove_file(&*splits[0].url).unwrap();
    assert_eq!(fixture.execute_scan(&prefetched).unwrap(), batch);
}

#[test]
fn leaves_the_rest_of_a_huge_scan_to_execution() {
    let fixture = Fixture::with_cache_bytes(0);
    let values = BinaryViewArray::from_iter_values((0..10).map(|byte| vec![byte; 1 << 20]));
    let batch = create_batch(vec![Arc::new(values)]);
    let splits = vec![fixture.write_row_groups(&batch, 1); 9];
    let scan = create_scan(&ScanSpec::new("test", batch.schema()), None, &splits);

    let prefetched = fixture.prefetch_scan(&scan).unwrap();
    assert!(fixture.get_counter("fetched_bytes_total") < 70 << 20);
    let rows = fixture.execute_scan(&prefetched).unwrap();
    assert_eq!(rows.num_rows(), 90);
    assert!((0..9).all(|index| rows.slice(index * 10, 10) == batch));
}

#[test]
fn leaves_the_row_groups_beyond_a_lowered_limit_to_execution() {
    let fixture = Fixture::with_cache_bytes(0);
    let (batch, spec) = create_sequence(200_000, 1);
    let splits = [fixture.write_row_groups(&batch, 30_000)];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let context =
        ScanContext::new(Storage::new(runtime.handle().clone()), 0).with_load_limit(300_000);

    let prefetched =
        runtime.block_on(create_scan(&spec, None, &splits).prefetch(&Arc::new(context))).unwrap();

    assert_eq!(fixture.execute_scan(&prefetched).unwrap(), batch);
    assert_eq!(fixture.get_counter("requests_total"), 1);
}

#[test]
fn reads_every_codec() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(1000, 1);
    for name in ["uncompressed", "snappy", "gzip(6)", "brotli(1)", "lz4", "lz4_raw", "zstd(1)"] {
        let codec: Compression = name.parse().unwrap();
        let split =
            fixture.write_file_with(&batch, WriterProperties::builder().set_compression(codec));
        assert_eq!(fixture.read_splits(&spec, &[split]).unwrap(), batch, "{name}");
    }
}

#[test]
fn decodes_each_column_once_for_scans_with_different_projections() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(30_000, 3);
    let splits = [fixture.write_row_groups(&batch, 20_000)];
    let (expected, first_spec) = project_batch(&batch, &[2, 0]);
    assert_eq!(fixture.read_splits(&first_spec, &splits).unwrap(), expected);
    assert_eq!(fixture.read_splits(&spec, &splits).unwrap(), batch);
    assert_eq!(fixture.get_counter("cache_misses_total{entry=\"column\"}"), 2 * 3);
    assert_eq!(fixture.get_counter("cache_hits_total{entry=\"column\"}"), 2 * 2);
}

#[test]
fn shares_chunk_requests_between_concurrent_scans() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(200_000, 1);
    let scan = create_scan(&spec, None, &[fixture.write_row_groups(&batch, 200_000)]);
    for scan in block_on(try_join_all((0..8).map(|_| scan.prefetch(&fixture.context)))).unwrap() {
        assert_eq!(fixture.execute_scan(&scan).unwrap(), batch);
    }
    // The footer and the chunk.
    assert_eq!(fixture.get_counter("requests_total"), 2);
}

#[test]
fn shares_small_files_and_columns_only_while_a_scan_waits_for_them() {
    const FILE_COUNT: u64 = 60;
    // The cache holds less than a tenth of the files.
    let fixture = Fixture::with_cache_bytes(32 << 10);
    let (batch, _) = create_sequence(1000, 3);
    let splits = Vec::from_iter((0..FILE_COUNT).map(|_| fixture.write_row_groups(&batch, 1000)));
    let prefetch_columns = |indices: [usize; 2]| {
        let (expected, spec) = project_batch(&batch, &indices);
        (fixture.prefetch_scan(&create_scan(&spec, None, &splits)).unwrap(), expected)
    };
    for (scan, expected) in [[0, 1], [1, 2], [2, 0]].map(prefetch_columns) {
        let rows = fixture.execute_scan(&scan).unwrap();
        assert!((0..splits.len()).all(|index| rows.slice(index * 1000, 1000) == expected));
    }
    assert_eq!(fixture.get_counter("requests_total"), FILE_COUNT);
    assert_eq!(fixture.get_counter("cache_misses_total{entry=\"column\"}"), 3 * FILE_COUNT);

    prefetch_columns([0, 1]);
    assert!(fixture.get_counter("requests_total") > FILE_COUNT + FILE_COUNT / 2);
}

#[test]
fn reads_the_disk_cache_after_a_restart_unless_it_is_damaged() {
    let (files, directory) = (Fixture::new(), TempDir::new().unwrap());
    let (batch, spec) = create_sequence(100_000, 2);
    let splits = [files.write_row_groups(&batch, 60_000), files.write_file(&batch.slice(0, 10))];
    let expected = files.read_splits(&spec, &splits).unwrap();
    let count_requests = || {
        let fixture = Fixture::with_caches(64 << 20, Some(directory.path()));
        assert_eq!(fixture.read_splits(&spec, &splits).unwrap(), expected);
        block_on(fixture.context.flush_disk_cache());
        fixture.get_counter("requests_total")
    };
    assert_eq!([count_requests(), count_requests()], [3, 0]);

    for entry in fs::read_dir(&directory).unwrap() {
        let file = fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        for offset in (5000..2 << 20).step_by(9001) {
            file.write_all_at(b"damage", offset).unwrap();
        }
    }
    assert!(count_requests() > 0);
}

#[test]
fn caches_a_million_distinct_strings() {
    let fixture = Fixture::with_cache_bytes(1 << 30);
    let strings = (0..1 << 20).map(|index| format!("tracking number {index}"));
    let batch = create_batch(vec![Arc::new(StringViewArray::from_iter_values(strings))]);
    let (spec, splits) = (ScanSpec::new("test", batch.schema()), [fixture.write_file(&batch)]);
    for _ in 0..2 {
        assert_eq!(fixture.read_splits(&spec, &splits).unwrap().num_rows(), 1 << 20);
    }
    assert_eq!(fixture.get_counter("cache_misses_total{entry=\"column\"}"), 1);
}

#[test]
fn caches_no_part_of_a_column_when_the_cache_shrinks_and_grows_during_a_scan() {
    let fixture = Fixture::new();
    let (batch, spec) = create_sequence(100_000, 1);
    let splits = [fixture.write_file(&batch)];
    let scan = create_scan(&spec, None, &splits);
    let mut segments = block_on_stream(Box::pin(scan.read_segments(fixture.context.clone())));
    for cache_bytes in [256 << 20, 0, 256 << 20, 256 << 20] {
        fixture.context.set_cache_capacity(cache_bytes);
        segments.next().unwrap().unwrap();
    }
    assert!(segments.next().is_none());
    assert_eq!(fixture.read_splits(&spec, &splits).unwrap(), batch);
}

#[test]
fn stores_a_column_on_disk_that_is_larger_than_the_memory_cache() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::with_caches(1 << 20, Some(directory.path()));
    let values = BinaryViewArray::from_iter_values((0..20).map(|byte| vec![byte; 1 << 20]));
    let batch = create_batch(vec![Arc::new(values)]);
    let (spec, splits) =
        (ScanSpec::new("test", batch.schema()), [fixture.write_row_groups(&batch, 20)]);
    for _ in 0..2 {
        assert!(fixture.read_splits(&spec, &splits).unwrap() == batch);
        block_on(fixture.context.flush_disk_cache());
    }
    assert!(fixture.get_counter("fetched_bytes_total") < 21 << 20);
}

/// The scans take turns of up to three segments, so that each of them leads and follows.
#[test]
fn interleaved_scans_decode_each_segment_once_unless_it_cannot_be_retained() {
    const SEGMENT_COUNT: usize = 8;
    for (cache_bytes, is_retained) in [(256 << 20, true), (1 << 20, false)] {
        let fixture = Fixture::with_cache_bytes(cache_bytes);
        let (batch, spec) = create_sequence(SEGMENT_COUNT as i64 * (32 << 10), 2);
        let scan = create_scan(&spec, None, &[fixture.write_file(&batch)]);
        let open_segments =
            || block_on_stream(Box::pin(scan.read_segments(fixture.context.clone())));
        let mut scans = [(); 3].map(|()| (open_segments(), Vec::new()));
        for turn in 0..4 * SEGMENT_COUNT {
            let (segments, batches) = &mut scans[turn % 3];
            for segment in segments.take((turn + 1).min(3).min(SEGMENT_COUNT - batches.len())) {
                let segment = segment.unwrap();
                let columns = [0, 1].map(|it| segment.get_column(it).unwrap().to_array().unwrap());
                batches.push(RecordBatch::try_new(spec.schema.clone(), columns.into()).unwrap());
            }
        }
        for (_, batches) in scans {
            assert_eq!(concat_batches(&spec.schema, &batches).unwrap(), batch);
        }
        let decoded_count = fixture.get_counter("decoded_vectors_total") as usize;
        assert_eq!(decoded_count == 2 * SEGMENT_COUNT, is_retained, "{decoded_count} vectors");
    }
}

/// The first scan stands for one whose query gets no compute thread.
#[test]
fn scan_that_is_not_polled_delays_no_other_scan_of_its_chunks() {
    for is_footer_cached in [false, true] {
        let fixture = Arc::new(Fixture::new());
        let (batch, spec) = create_sequence(400_000, 2);
        let splits = [fixture.write_row_groups(&batch, 400_000)];
        if is_footer_cached {
            fixture.read_splits(&create_spec([]), &splits).unwrap();
        }
        let scan = create_scan(&spec, None, &splits);
        let mut starved = Box::pin(scan.read_segments(fixture.context.clone()));
        assert!(futures::StreamExt::next(&mut starved).now_or_never().is_none());
        let ((sender, rows), other) = (std::sync::mpsc::channel(), fixture.clone());
        std::thread::spawn(move || sender.send(other.read_splits(&spec, &splits).unwrap()));
        assert_eq!(rows.recv_timeout(std::time::Duration::from_secs(60)).unwrap(), batch);
    }
}
