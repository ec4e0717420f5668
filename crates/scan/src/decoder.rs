//! The compute phase: decodes a loaded row group into batches that have the scan's schema.

use std::iter;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use bytes::{Buf, Bytes};
use parquet::arrow::arrow_reader::RowGroups;
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use crate::chunks::LoadedRowGroup;
use crate::conversion::Converter;
use crate::decoded::ColumnReader;
use crate::deletes::RowFilter;
use crate::footer::get_chunk_range;
use crate::projection::Projection;
use crate::{ScanContext, ScanSpec, Split};

/// Decodes one row group.
pub(crate) struct RowGroupDecoder {
    pub(crate) split_index: usize,
    projection: Arc<Projection>,
    readers: Vec<ColumnReader>,
    row_filter: Option<Arc<RowFilter>>,
    /// The position in the file of the next row.
    position: u64,
    batch_size: usize,
    remaining_row_count: usize,
}

impl RowGroupDecoder {
    pub(crate) fn new(
        context: &ScanContext,
        loaded: &LoadedRowGroup,
        batch_size: usize,
    ) -> Result<Self> {
        let projection = loaded.row_group.projection.clone();
        let row_count = loaded.num_rows();
        // The reader allocates buffers for a whole batch.
        let batch_size = batch_size.min(row_count);

        Ok(Self {
            split_index: loaded.row_group.split_index,
            readers: ColumnReader::open_all(context, loaded, batch_size)?,
            projection,
            row_filter: loaded.row_group.row_filter.clone(),
            position: loaded.row_group.footer.row_group_positions[loaded.row_group.row_group_index],
            batch_size,
            remaining_row_count: row_count,
        })
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.remaining_row_count == 0
    }

    /// Decodes the next batch of a decoder that is not finished. Deletes may leave it empty.
    pub(crate) fn decode_batch(
        &mut self,
        context: &ScanContext,
        spec: &ScanSpec,
        split: &Split,
    ) -> Result<RecordBatch> {
        let row_count = self.batch_size.min(self.remaining_row_count);
        self.remaining_row_count -= row_count;
        let positions = self.position..self.position + row_count as u64;
        self.position = positions.end;
        let mut decoded = Vec::with_capacity(self.readers.len());
        for reader in &mut self.readers {
            reader.read_batch(context, row_count, &mut decoded)?;
        }
        let converter = Converter { constants: &split.constants, defaults: &spec.defaults };
        let Projection { fields, sources, .. } = &*self.projection;
        let mut columns = converter.convert_fields(fields, sources, &decoded, row_count)?;
        let keys = columns.split_off(spec.schema.fields().len());
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        let batch = RecordBatch::try_new_with_options(spec.schema.clone(), columns, &options)?;
        let Some(row_filter) = &self.row_filter else { return Ok(batch) };
        let is_live = row_filter.select_live_rows(positions, spec.key_columns.fields(), &keys)?;
        context.counters.deleted_rows.increment(is_live.false_count() as u64);
        Ok(filter_record_batch(&batch, &is_live)?)
    }
}

impl RowGroups for LoadedRowGroup {
    fn num_rows(&self) -> usize {
        self.row_group.get_metadata().num_rows() as usize
    }

    fn column_chunks(&self, column_index: usize) -> Result<Box<dyn PageIterator>> {
        let chunk_index = self.row_group.projection.column_indices.binary_search(&column_index);
        let chunk_index = chunk_index.map_err(|_| {
            ParquetError::General(format!("column {column_index} is not in the projection"))
        })?;
        let column = self.row_group.get_metadata().column(column_index);
        let offset = get_chunk_range(column).start;
        let chunk = Arc::new(Chunk { offset, contents: self.chunks[chunk_index].clone() });
        let pages = SerializedPageReader::new(chunk, column, self.num_rows(), None)?;
        Ok(Box::new(SingleChunkPages(Some(Box::new(pages)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(iter::once(self.row_group.get_metadata()))
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.row_group.footer.metadata
    }
}

struct SingleChunkPages(Option<Box<dyn PageReader>>);

impl Iterator for SingleChunkPages {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for SingleChunkPages {}

/// A column chunk that is addressed by offsets in its file.
struct Chunk {
    offset: u64,
    contents: Bytes,
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.offset + self.contents.len() as u64
    }
}

impl ChunkReader for Chunk {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(self.get_bytes(start, self.len().saturating_sub(start) as usize)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.contents.get_bytes(start - self.offset, length)
    }
}
