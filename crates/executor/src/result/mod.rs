//! Turns the outputs of the last stage into the parts of a result that the ledger saves.

pub(crate) mod upload;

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
use shoal_ledger::{ResultChunk, ResultPart};
use shoal_planner::{cast_batch, decode_schema};

use crate::batches::{BatchGroup, measure_batch};
use crate::shuffle::fetch::Fetcher;
use crate::shuffle::output::OutputPart;
use crate::shuffle::serve::run_blocking_if;

/// The most parts whose first page is fetched ahead of the one being encoded.
const READ_AHEAD_PART_COUNT: usize = 8;
/// The size from which rows are worth an object of their own.
pub(crate) const MIN_CHUNK_BYTES: usize = 2 << 20;
/// The metadata and padding of one column in one IPC message, rounded up.
const COLUMN_OVERHEAD_BYTES: usize = 256;

type PartStream<Rows> = BoxStream<'static, Result<ResultPart<Rows>>>;

pub(crate) fn read_result(
    fetcher: Fetcher,
    schema: Bytes,
    outputs: Vec<OutputLocation>,
) -> PartStream<ResultChunk> {
    let thread_count = fetcher.store.memory.limits.result_thread_count;
    let open_parts = async move {
        let (parts, schema) = (read_parts(fetcher, &outputs).await?, decode_schema(&schema)?);
        let parts = group_rows(parts).map_ok(move |part| encode_part(part, Arc::clone(&schema)));
        Ok(parts.try_buffered(thread_count))
    };
    open_parts.try_flatten_stream().boxed()
}

/// Returns the parts in the order of their buckets, which is the order of a sorted result.
async fn read_parts(
    fetcher: Fetcher,
    outputs: &[OutputLocation],
) -> Result<PartStream<RecordBatch>> {
    let mut parts = fetcher.list_parts(outputs).await?;
    let indexes: FxHashMap<_, _> =
        outputs.iter().map(|output| output.attempt_id).zip(0..).collect();
    parts.sort_by_key(|(output, part)| (part.bucket, indexes[&output.attempt_id]));
    let open_part = move |(output, OutputPart { bucket, file })| match file {
        Some(file) => stream::iter([Ok(ResultPart::File(file))]).boxed(),
        None => {
            fetcher.stream_output(output, (bucket, bucket + 1)).map_ok(ResultPart::Rows).boxed()
        }
    };
    let mut unopened = parts.into_iter().map(open_part);
    let mut opened: VecDeque<_> = unopened.by_ref().take(READ_AHEAD_PART_COUNT).collect();
    let streams = std::iter::from_fn(move || {
        opened.extend(unopened.next());
        opened.pop_front()
    });
    Ok(stream::iter(streams).flatten().fuse().boxed())
}

/// Combines consecutive batches into groups of a chunk's size.
fn group_rows(parts: PartStream<RecordBatch>) -> PartStream<BatchGroup> {
    let steps = stream::try_unfold((parts, true), async |(mut parts, is_first)| {
        let (mut group, mut file) = (BatchGroup::default(), None);
        while group.get_size_bytes() < MIN_CHUNK_BYTES && file.is_none() {
            match parts.try_next().await? {
                Some(ResultPart::Rows(rows)) => group.push(rows),
                Some(ResultPart::File(next)) => file = Some(ResultPart::File(next)),
                None => break,
            }
        }
        // An empty result has one chunk, for its schema.
        let has_chunk = !group.is_empty() || (is_first && file.is_none());
        let is_end = !has_chunk && file.is_none();
        let step = has_chunk.then_some(ResultPart::Rows(group)).into_iter().chain(file);
        Result::<_>::Ok((!is_end).then(|| (stream::iter(step).map(Ok), (parts, false))))
    });
    steps.try_flatten().boxed()
}

async fn encode_part(part: ResultPart<BatchGroup>, schema: SchemaRef) -> Result<ResultPart> {
    match part {
        ResultPart::File(file) => Ok(ResultPart::File(file)),
        ResultPart::Rows(mut group) => {
            let is_slow = group.get_size_bytes() >= MIN_CHUNK_BYTES / 2;
            let encode = move || encode_chunk(Vec::from_iter(group.take_concatenated()?), &schema);
            run_blocking_if(is_slow, encode).await.map(ResultPart::Rows)
        }
    }
}

pub(crate) fn encode_chunk(batches: Vec<RecordBatch>, schema: &SchemaRef) -> Result<ResultChunk> {
    let row_count: usize = batches.iter().map(RecordBatch::num_rows).sum();
    // The writer adds a validity bitmap to each column. Growing the buffer would copy it.
    let column_bytes = row_count / 8 + (batches.len() + 1) * COLUMN_OVERHEAD_BYTES;
    let capacity =
        batches.iter().map(measure_batch).sum::<usize>() + schema.fields().len() * column_bytes;
    let mut writer = StreamWriter::try_new(Vec::with_capacity(capacity), schema)?;
    for batch in batches {
        writer.write(&cast_batch(batch, schema)?)?;
    }
    Ok(ResultChunk::new(writer.into_inner()?.into(), row_count as u64))
}
