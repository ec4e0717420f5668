//! Turns the outputs of the last stage into the chunks that the ledger saves.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use shoal_core::{AttemptError, OutputLocation, QueryId};
use shoal_planner::{cast_batch, decode_schema};

use crate::convert_failure;
use crate::fetch::Fetcher;
use crate::output::{ALL_BUCKETS, BatchGroup, CHUNK_BYTES, Slice, measure_batch};

/// The most outputs that are fetched ahead of the one being encoded.
const READ_AHEAD_OUTPUT_COUNT: usize = 8;

/// A part of a query's result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultChunk {
    /// A self-contained Arrow IPC stream of about 8 MiB at most.
    pub ipc: Bytes,
    /// The number of rows in `ipc`.
    pub row_count: u64,
}

type BatchStream = BoxStream<'static, Result<RecordBatch, AttemptError>>;

pub(crate) fn read_result(
    fetcher: Fetcher,
    query_id: QueryId,
    schema: &[u8],
    outputs: Vec<OutputLocation>,
) -> BoxStream<'static, Result<ResultChunk, AttemptError>> {
    let schema = match decode_schema(schema) {
        Ok(schema) => schema,
        Err(error) => return stream::iter([Err(convert_failure(error))]).boxed(),
    };
    let batches = stream::iter(outputs)
        .map(move |output| read_output(fetcher.clone(), query_id, output))
        .buffered(READ_AHEAD_OUTPUT_COUNT)
        .try_flatten()
        .fuse()
        .boxed();
    stream::try_unfold((batches, true), move |(mut batches, is_first)| {
        let schema = schema.clone();
        async move {
            let rows = read_group(&mut batches).await?.take_concatenated();
            let chunk = match rows.map_err(convert_failure)? {
                None if !is_first => return Ok(None),
                rows => encode_chunk(rows, &schema).map_err(convert_failure)?,
            };
            Ok(Some((chunk, (batches, false))))
        }
    })
    .boxed()
}

async fn read_output(
    fetcher: Fetcher,
    query_id: QueryId,
    output: OutputLocation,
) -> Result<BatchStream, AttemptError> {
    let reservation = MemoryConsumer::new("query result").register(&fetcher.memory);
    let batches = fetcher.fetch_rows(query_id, &[output], &[ALL_BUCKETS], &reservation).await?;
    let batches = stream::iter(batches).map(move |batch| {
        let _held_until_read = &reservation;
        Ok(batch)
    });
    Ok(batches.boxed())
}

/// Reads half a chunk or more, since the last batch may itself be as large as a chunk.
async fn read_group(batches: &mut BatchStream) -> Result<BatchGroup, AttemptError> {
    let mut group = BatchGroup::default();
    while group.get_size_bytes() < CHUNK_BYTES / 2
        && let Some(rows) = batches.try_next().await?
    {
        group.push(Slice { size_bytes: measure_batch(&rows), rows });
    }
    Ok(group)
}

fn encode_chunk(
    rows: Option<RecordBatch>,
    schema: &SchemaRef,
) -> datafusion::common::Result<ResultChunk> {
    let row_count = rows.as_ref().map_or(0, RecordBatch::num_rows) as u64;
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    if let Some(rows) = rows {
        writer.write(&cast_batch(rows, schema)?)?;
    }
    Ok(ResultChunk { ipc: writer.into_inner()?.into(), row_count })
}
