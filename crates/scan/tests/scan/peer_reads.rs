//! Nodes get the columns and the filters of a large file from its replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Int64Array, RecordBatch};
use bytes::Bytes;
use datafusion::logical_expr::Operator;
use futures::FutureExt;
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_scan::{ColumnPeers, PeerRequest, PeerRole, ScanContext, ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_comparison, create_scan};

const ROW_GROUP_ROW_COUNT: usize = 150_000;
const ROW_GROUP_COUNT: usize = 8;
/// The most that the footer and the bounds of a scan's reads add to its chunks.
const FOOTER_BYTES: u64 = 1 << 20;

struct Replica(Arc<ScanContext>);

impl ColumnPeers for Replica {
    fn has_peers(&self, role: PeerRole) -> bool {
        role != PeerRole::FormerReplica
    }

    fn send_request(
        &self,
        _: PeerRole,
        _: u64,
        request: Bytes,
    ) -> BoxFuture<'static, Option<Bytes>> {
        let (request, context) = (PeerRequest::decode(&request).unwrap(), self.0.clone());
        async move {
            match request.find_response(&context) {
                Some(response) => Some(response),
                None => request.load_response(context).await.ok(),
            }
        }
        .boxed()
    }
}

/// Returns the rows and the split of a file of over 16 MiB.
fn write_large_file(fixture: &Fixture) -> (RecordBatch, Split) {
    let mut random = StdRng::seed_from_u64(1);
    let mut create_column = || {
        let values =
            (0..ROW_GROUP_COUNT * ROW_GROUP_ROW_COUNT).map(|_| random.random::<i64>() >> 2);
        Arc::new(Int64Array::from_iter_values(values)) as _
    };
    let batch = create_batch(vec![create_column(), create_column()]);
    let split = fixture.write_row_groups(&batch, ROW_GROUP_ROW_COUNT);
    (batch, split)
}

fn create_client(replica: &Fixture) -> Fixture {
    let client = Fixture::new();
    client.context.set_column_peers(Arc::new(Replica(replica.context.clone())));
    client
}

#[test]
fn only_the_replica_reads_the_chunks_and_only_once() {
    let replica = Fixture::new();
    let (batch, split) = write_large_file(&replica);
    let (spec, splits) = (ScanSpec::new("test", batch.schema()), [split]);
    // Nodes may disagree on who the replica is.
    replica.context.set_column_peers(Arc::new(Replica(replica.context.clone())));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let client = create_client(&replica);
                assert_eq!(client.read_splits(&spec, &splits).unwrap(), batch);
                assert!(client.get_counter("fetched_bytes_total") < FOOTER_BYTES);
            });
        }
    });
    assert_eq!(replica.read_splits(&spec, &splits).unwrap(), batch);
    assert!(replica.get_counter("fetched_bytes_total") < splits[0].file_size + FOOTER_BYTES);
}

#[test]
fn client_reads_the_store_if_the_replica_keeps_no_column_or_the_file_is_retired() {
    for (cache_bytes, is_retired) in [(0, false), (256 << 20, true)] {
        let replica = Fixture::with_cache_bytes(cache_bytes);
        let ((batch, split), client) = (write_large_file(&replica), create_client(&replica));
        let spec = ScanSpec::new("test", batch.schema());
        let path = split.url.replace(".parquet", &format!("-{:032x}.parquet", u128::MAX));
        std::fs::rename(&*split.url, &path).unwrap();
        let split = Split { url: path.into(), is_retired, ..split };
        assert_eq!(client.read_splits(&spec, &[split]).unwrap(), batch);
        assert!(client.get_counter("fetched_bytes_total") > 16 << 20);
        assert_eq!(replica.get_counter("fetched_bytes_total") == 0, is_retired);
    }
}

#[test]
fn filters_from_the_replica_exclude_splits_and_keep_the_matching_row() {
    let replica = Fixture::new();
    let ((batch, file), client) = (write_large_file(&replica), create_client(&replica));
    let step = file.file_size.div_ceil(ROW_GROUP_COUNT as u64);
    let create_split = |index| Split {
        range: index * step..(index + 1) * step,
        row_count: 2 * ROW_GROUP_ROW_COUNT as u64,
        ..file.clone()
    };
    let splits = Vec::from_iter((0..ROW_GROUP_COUNT as u64).map(create_split));
    let spec = ScanSpec::new("test", batch.schema());
    let values = batch.column(0).as_any().downcast_ref::<Int64Array>().unwrap();
    let plan_lookup = |row| {
        let predicate = create_comparison(&spec.schema, "c1", Operator::Eq, values.value(row));
        create_scan(&spec, Some(&predicate), &splits).skip_absent_values(&client.context)
    };
    let expires_at = Instant::now() + Duration::from_secs(120);
    while plan_lookup(0).get_splits().len() > 2 {
        assert!(Instant::now() < expires_at, "the filters exclude too few splits");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(replica.get_counter("fetched_bytes_total") > file.file_size / 4);
    for row in (0..batch.num_rows()).step_by(100_003) {
        let rows = replica.execute_scan(&plan_lookup(row)).unwrap();
        let found = rows.column(0).as_any().downcast_ref::<Int64Array>().unwrap();
        assert!(found.values().contains(&values.value(row)), "row {row}");
    }
}
