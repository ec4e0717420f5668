//! Turns the outputs of the last stage into the chunks that the ledger saves.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use rustc_hash::FxHashMap;
use shoal_core::OutputLocation;
use shoal_planner::{BatchStream, cast_batch, decode_schema};

use crate::batches::BatchGroup;
use crate::fetch::Fetcher;
use crate::output::ALL_BUCKETS;
use crate::serve::run_blocking_if;

/// The most buckets whose first page is fetched ahead of the one being encoded.
const READ_AHEAD_BUCKET_COUNT: usize = 8;
const MIN_CHUNK_BYTES: usize = 2 << 20;

/// A part of a query's result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultChunk {
    /// A self-contained Arrow IPC stream of a few MiB at most.
    pub ipc: Bytes,
    /// The number of rows in `ipc`.
    pub row_count: u64,
}

pub(crate) fn read_result(
    fetcher: Fetcher,
    schema: Bytes,
    outputs: Vec<OutputLocation>,
) -> BoxStream<'static, Result<ResultChunk>> {
    let thread_count = fetcher.store.memory.limits.result_thread_count;
    let open_chunks = async move {
        let (batches, schema) = (read_rows(fetcher, &outputs).await?, decode_schema(&schema)?);
        let groups = stream::try_unfold((batches, true), async |(mut batches, is_first)| {
            let group = read_chunk_rows(&mut batches).await?;
            // An empty result has one chunk, for its schema.
            Ok((is_first || !group.is_empty()).then_some((group, (batches, false))))
        });
        let chunks = groups.map_ok(move |group| {
            let (schema, is_slow) =
                (Arc::clone(&schema), group.get_size_bytes() >= MIN_CHUNK_BYTES);
            run_blocking_if(is_slow, move || encode_chunk(group, &schema))
        });
        Ok(chunks.try_buffered(thread_count))
    };
    open_chunks.try_flatten_stream().boxed()
}

/// Returns the rows in the order of their buckets, which is the order of a sorted result.
async fn read_rows(fetcher: Fetcher, outputs: &[OutputLocation]) -> Result<BatchStream> {
    if let [output] = outputs {
        // Listing the buckets would cost a round trip, and one output has them in order.
        return Ok(fetcher.stream_output(*output, ALL_BUCKETS));
    }
    let mut buckets = fetcher.list_buckets(outputs).await?;
    let indexes: FxHashMap<_, _> =
        outputs.iter().map(|output| output.attempt_id).zip(0..).collect();
    buckets.sort_by_key(|(output, bucket)| (*bucket, indexes[&output.attempt_id]));
    let mut unopened = (buckets.into_iter())
        .map(move |(output, bucket)| fetcher.stream_output(output, (bucket, bucket + 1)));
    let mut opened: VecDeque<_> = unopened.by_ref().take(READ_AHEAD_BUCKET_COUNT).collect();
    let streams = std::iter::from_fn(move || {
        opened.extend(unopened.next());
        opened.pop_front()
    });
    Ok(stream::iter(streams).flatten().fuse().boxed())
}

async fn read_chunk_rows(batches: &mut BatchStream) -> Result<BatchGroup> {
    let mut group = BatchGroup::default();
    while group.get_size_bytes() < MIN_CHUNK_BYTES
        && let Some(rows) = batches.try_next().await?
    {
        group.push(rows);
    }
    Ok(group)
}

fn encode_chunk(mut group: BatchGroup, schema: &SchemaRef) -> Result<ResultChunk> {
    let rows = group.take_concatenated()?;
    let row_count = rows.as_ref().map_or(0, RecordBatch::num_rows) as u64;
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    if let Some(rows) = rows {
        writer.write(&cast_batch(rows, schema)?)?;
    }
    Ok(ResultChunk { ipc: writer.into_inner()?.into(), row_count })
}
