//! Presents the chunks of a loaded row group to the `parquet` crate as pages.

use std::iter;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::Compression;
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use crate::footer::get_chunk_range;
use crate::row_group::LoadedRowGroup;
use crate::zstd_pages::ZstdPages;

impl LoadedRowGroup {
    /// Returns the decompressed pages of one Parquet column.
    pub(crate) fn open_pages(&self, column_index: usize) -> Result<Box<dyn PageReader>> {
        let chunk = self.chunks.iter().find(|(index, _)| *index == column_index);
        let (_, contents) = chunk.ok_or_else(|| {
            ParquetError::General(format!("column {column_index} was not loaded"))
        })?;
        let column = self.row_group.get_metadata().column(column_index);
        let offset = get_chunk_range(column).start;
        let chunk = Arc::new(Chunk { offset, contents: contents.clone() });
        let open_pages =
            |column: &_| SerializedPageReader::new(chunk, column, self.num_rows(), None);
        Ok(if matches!(column.compression(), Compression::ZSTD(_)) {
            let column = column.clone().into_builder().set_compression(Compression::UNCOMPRESSED);
            Box::new(ZstdPages(open_pages(&column.build()?)?))
        } else {
            Box::new(open_pages(column)?)
        })
    }
}

impl RowGroups for LoadedRowGroup {
    fn num_rows(&self) -> usize {
        self.row_group.get_metadata().num_rows() as usize
    }

    fn column_chunks(&self, column_index: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(SingleChunkPages(Some(self.open_pages(column_index)?))))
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
