//! The content of one file of the query log.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch, RecordBatchReader};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{Float64Type, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use shoal_core::{Error, QueryId, Result};

use crate::QueryRecord;
use crate::tables::create_log_batch;

const ID_COLUMN: &str = "query_id";

/// A spool may have the columns of another version, and they are kept.
#[derive(Clone)]
pub(crate) struct LogRows(RecordBatch);

impl LogRows {
    pub(crate) fn new(mut records: Vec<Arc<QueryRecord>>) -> Self {
        records.sort_unstable_by_key(|record| record.started_at_micros);
        Self(create_log_batch(&records))
    }

    pub(crate) async fn decode(content: Bytes) -> Result<Self> {
        run_codec(|| read_batch(content, false)).await.map(Self)
    }

    pub(crate) async fn decode_ids(content: Bytes) -> Result<HashSet<QueryId>> {
        run_codec(|| Ok(Self(read_batch(content, true)?).list_ids())).await
    }

    pub(crate) async fn encode(self) -> Result<Bytes> {
        run_codec(move || {
            let compression = Compression::ZSTD(ZstdLevel::default());
            let properties = WriterProperties::builder().set_compression(compression).build();
            let mut writer = ArrowWriter::try_new(Vec::new(), self.0.schema(), Some(properties))?;
            writer.write(&self.0)?;
            writer.into_inner().map(Bytes::from)
        })
        .await
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.num_rows() == 0
    }

    pub(crate) fn list_ids(&self) -> HashSet<QueryId> {
        self.parse_ids().flatten().collect()
    }

    /// Returns the rows whose query is one of `ids`.
    pub(crate) fn select_rows(&self, ids: &HashSet<QueryId>) -> Self {
        let mask = self.parse_ids().map(|id| id.is_some_and(|id| ids.contains(&id)));
        let batch = filter_record_batch(&self.0, &BooleanArray::from_iter(mask));
        Self(batch.expect("the mask has at most one value for each row"))
    }

    /// Returns the Unix time in microseconds at which the first of the queries ended.
    pub(crate) fn find_earliest_end(&self) -> Option<u64> {
        let starts = self.0.column_by_name("started_at")?;
        let starts = starts.as_primitive_opt::<TimestampMicrosecondType>()?.values();
        let durations = self.0.column_by_name("elapsed_ms")?;
        let durations = durations.as_primitive_opt::<Float64Type>()?.values();
        let ends = starts.iter().zip(durations).map(|(&start, ms)| start as f64 + 1e3 * ms);
        ends.map(|micros| micros as u64).min()
    }

    fn parse_ids(&self) -> impl Iterator<Item = Option<QueryId>> {
        let column = self.0.column_by_name(ID_COLUMN).and_then(|it| it.as_string_opt::<i32>());
        column.into_iter().flatten().map(|id| id?.parse().ok())
    }
}

fn read_batch(content: Bytes, is_id_only: bool) -> Result<RecordBatch, ParquetError> {
    let mut builder = ParquetRecordBatchReaderBuilder::try_new(content)?;
    if is_id_only {
        let mask = ProjectionMask::columns(builder.parquet_schema(), [ID_COLUMN]);
        builder = builder.with_projection(mask);
    }
    let reader = builder.build()?;
    let schema = reader.schema();
    Ok(concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?)
}

async fn run_codec<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ParquetError> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(work).await;
    result.map_err(report_codec_error)?.map_err(report_codec_error)
}

fn report_codec_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("cannot encode or decode a file of the query log: {error}"))
}
