//! Encodes a result as one Parquet file, a row group at a time.

use std::mem;
use std::sync::Arc;

use arrow::record_batch::RecordBatch;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, LogicalType, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use super::{count_values, export_result, measure_batch};
use crate::request_memory::CodecMemory;
use crate::{Permit, QueryResult};

/// A transfer holds one row group in memory.
const MIN_ROW_GROUP_BYTES: usize = 8 << 20;
/// A wide result has larger row groups, so that its footer stays a small part of it.
const MIN_COLUMN_CHUNK_BYTES: usize = 16 << 10;
const MAX_ROW_GROUP_ROW_COUNT: usize = 1 << 20;
/// Bounds the time for which a row group of very compressible rows holds its memory.
const MAX_INPUT_FACTOR: usize = 32;
/// The compressor, the dictionary and the page buffers of one column.
const COLUMN_WRITER_BYTES: usize = 160 << 10;
/// The levels and the index that the writer computes for each value of a column of a batch.
const BYTES_PER_VALUE: usize = 16;
/// What the writer keeps of one column of a row group, for the footer.
const FOOTER_ENTRY_BYTES: usize = 1 << 10;

/// Returns the parts of the file, each with the number of its rows.
pub(crate) fn encode_parquet(
    result: QueryResult,
    memory: CodecMemory,
) -> Result<BoxStream<'static, Result<(Bytes, usize)>>> {
    let QueryResult { schema, batches } = export_result(result);
    for (index, field) in schema.fields().iter().enumerate() {
        if field.data_type().to_string().contains("Interval(") {
            let message = format!(
                "Parquet has no type for the interval in column {:?}; cast it",
                field.name()
            );
            return Err(Error::new(ErrorKind::Unsupported, message));
        } else if schema.fields()[..index].iter().any(|it| it.name() == field.name()) {
            let message =
                format!("a Parquet file cannot have two columns {:?}; rename one", field.name());
            return Err(Error::new(ErrorKind::InvalidQuery, message));
        }
    }
    let columns = ArrowSchemaConverter::new().convert(&schema);
    let columns = columns.and_then(|it| annotate_uuids(&it.root_schema_ptr()));
    let columns = SchemaDescriptor::new(columns.map_err(convert_parquet_error)?);
    let column_count = columns.num_columns();
    let group_bytes = MIN_ROW_GROUP_BYTES.max(column_count * MIN_COLUMN_CHUNK_BYTES);
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(None)
        // The page index would stay in memory until the end of the file.
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    // Arrow's own schema would make readers return the engine's string views.
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_parquet_schema(columns)
        .with_skip_arrow_metadata(true);
    let writer = ArrowWriter::try_new_with_options(Vec::new(), schema, options);
    let writer = writer.map_err(convert_parquet_error)?;
    let encoder = FileEncoder {
        writer,
        batches: batches.fuse().boxed(),
        next_batch: None,
        column_count,
        group_bytes,
        memory,
        footer_permits: Vec::new(),
    };
    let parts = stream::try_unfold(Some(encoder), async |encoder| {
        let Some(encoder) = encoder else { return Ok(None) };
        // A task of its own releases the memory even if the client has stopped reading.
        let task = AbortOnDropHandle::new(tokio::spawn(encoder.encode_row_group()));
        task.await.map_err(report_failed_task)?.map(Some)
    });
    Ok(parts.boxed())
}

struct FileEncoder {
    writer: ArrowWriter<Vec<u8>>,
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// The first batch of the next row group, if it has been read.
    next_batch: Option<RecordBatch>,
    /// The number of Parquet's columns, which are the leaves of the schema.
    column_count: usize,
    group_bytes: usize,
    memory: CodecMemory,
    footer_permits: Vec<Permit>,
}

impl FileEncoder {
    /// Returns the next part with its number of rows, and `self` unless that has the footer. The writers of
    /// the columns exist only during this call.
    async fn encode_row_group(mut self) -> Result<((Bytes, usize), Option<Self>)> {
        if self.next_batch.is_none() {
            self.next_batch = self.batches.try_next().await?;
        }
        let batch_bytes = self.next_batch.as_ref().map_or(0, estimate_batch_bytes);
        let batch_bytes = batch_bytes.max(MIN_ROW_GROUP_BYTES);
        let size_bytes = self.column_count * COLUMN_WRITER_BYTES + self.group_bytes + batch_bytes;
        let noun = "a row group of this result in Parquet";
        let permit = Arc::new(self.memory.reserve_buffers(noun, size_bytes).await?);
        let (mut row_count, mut input_bytes) = (0, 0);
        while row_count < MAX_ROW_GROUP_ROW_COUNT
            && input_bytes < MAX_INPUT_FACTOR * self.group_bytes
            && self.writer.in_progress_size() < self.group_bytes
            && let Some(batch) =
                self.next_batch.take_if(|it| estimate_batch_bytes(it) <= batch_bytes)
        {
            row_count += batch.num_rows();
            input_bytes += measure_batch(&batch);
            self = self.run_blocking(&permit, move |writer| writer.write(&batch)).await?;
            self.next_batch = self.batches.try_next().await?;
        }
        let is_last = self.next_batch.is_none();
        if !is_last {
            let size_bytes = self.column_count * FOOTER_ENTRY_BYTES;
            self.footer_permits.push(self.memory.try_keep_encoded(size_bytes)?);
        }
        let finish = move |writer: &mut ArrowWriter<_>| match is_last {
            true => writer.finish().map(drop),
            false => writer.flush(),
        };
        self = self.run_blocking(&permit, finish).await?;
        let part = mem::take(self.writer.inner_mut()).into();
        Ok(((part, row_count), (!is_last).then_some(self)))
    }

    /// The thread continues if the caller is cancelled, so it holds `permit`.
    async fn run_blocking(
        mut self,
        permit: &Arc<OwnedSemaphorePermit>,
        write: impl FnOnce(&mut ArrowWriter<Vec<u8>>) -> Result<(), ParquetError> + Send + 'static,
    ) -> Result<Self> {
        let permit = Arc::clone(permit);
        let task = spawn_blocking(move || {
            let _permit = permit;
            write(&mut self.writer).map(|()| self)
        });
        task.await.map_err(report_failed_task)?.map_err(convert_parquet_error)
    }
}

/// Returns what the writer needs for `batch` besides its usual buffers. It writes one field at a time.
fn estimate_batch_bytes(batch: &RecordBatch) -> usize {
    let value_count = batch.columns().iter().map(count_values).max().unwrap_or(0);
    // A long value is in the dictionary or in a page, and then compressed.
    value_count * BYTES_PER_VALUE + 2 * measure_batch(batch)
}

fn report_failed_task(error: JoinError) -> Error {
    Error::internal(format!("cannot encode the result as Parquet: {error}"))
}

/// Gives each `uuid` in `node` its logical type. No other column has 16 plain bytes.
fn annotate_uuids(node: &TypePtr) -> Result<TypePtr, ParquetError> {
    Ok(match &**node {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(annotate_uuids).collect::<Result<_, _>>()?;
            Type::GroupType { basic_info: basic_info.clone(), fields }.into()
        }
        Type::PrimitiveType { basic_info, physical_type, type_length: 16, .. }
            if basic_info.logical_type_ref().is_none() =>
        {
            let builder = Type::primitive_type_builder(node.name(), *physical_type).with_length(16);
            let builder = builder.with_repetition(basic_info.repetition());
            builder.with_logical_type(Some(LogicalType::Uuid)).build()?.into()
        }
        _ => node.clone(),
    })
}

fn convert_parquet_error(error: ParquetError) -> Error {
    Error::new(ErrorKind::Unsupported, format!("cannot encode the result as Parquet: {error}"))
}
