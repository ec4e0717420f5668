//! The content of one file of the query log.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch, RecordBatchReader};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use itertools::Itertools;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use shoal_checksums::add_page_checksums;
use shoal_core::{Error, QueryId, Result};
use shoal_ledger::StoreTime;

use crate::QueryRecord;
use crate::latency::{MINUTE_MICROS, round_down};
use crate::log_files::{Series, convert_store_time};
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
            let (footer, mut content) = (writer.finish()?, std::mem::take(writer.inner_mut()));
            add_page_checksums(&mut content, footer)?;
            Ok(content.into())
        })
        .await
    }

    /// `parts` is not empty, and all have the same columns.
    pub(crate) fn concatenate(parts: &[Self]) -> Result<Self> {
        let batch = concat_batches(&parts[0].0.schema(), parts.iter().map(|part| &part.0));
        batch.map(Self).map_err(report_codec_error)
    }

    pub(crate) fn list_column_names(&self) -> Vec<String> {
        self.0.schema().fields().iter().map(|field| field.name().clone()).collect()
    }

    pub(crate) fn measure_bytes(&self) -> usize {
        self.0.get_array_memory_size()
    }

    pub(crate) fn list_ids(&self) -> HashSet<QueryId> {
        self.parse_ids().flatten().collect()
    }

    /// Returns the first row of each of `ids`.
    pub(crate) fn select_rows(&self, mut ids: HashSet<QueryId>) -> Self {
        let mask = self.parse_ids().map(|id| id.is_some_and(|id| ids.remove(&id)));
        let batch = filter_record_batch(&self.0, &BooleanArray::from_iter(mask));
        Self(batch.expect("the mask has at most one value for each row"))
    }

    /// A row whose ID is of an earlier format belongs to the minute of its start.
    pub(crate) fn group_ids(&self, retention_days: u32) -> HashMap<Series, Vec<QueryId>> {
        let assign_series = |(id, minute): (Option<QueryId>, _)| {
            let series = Series::from_id(id?).filter(|it| it.retention_days == retention_days);
            Some((series.unwrap_or(Series { minute, retention_days }), id?))
        };
        self.parse_ids().zip(self.list_start_times()).filter_map(assign_series).into_group_map()
    }

    /// The times are rounded down to minutes.
    pub(crate) fn list_start_times(&self) -> impl Iterator<Item = DateTime<Utc>> {
        let column = self.0.column_by_name("started_at");
        let column = column.and_then(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
        let micros = column.into_iter().flat_map(|it| it.values());
        micros.map(|&it| convert_store_time(StoreTime(round_down(it as u64, MINUTE_MICROS))))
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
