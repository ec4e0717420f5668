//! Presents the chunks of a loaded row group to the `parquet` crate as pages.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::{Compression, Type as PhysicalType};
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use crate::footer::get_chunk_range;
use crate::row_group::LoadedRowGroup;
use crate::wide_deltas::WideDeltaPages;
use crate::zstd_pages::ZstdPages;

impl LoadedRowGroup {
    /// Returns the decompressed pages of one Parquet column.
    pub(crate) fn open_pages(&self, column_index: usize) -> Result<Box<dyn PageReader>> {
        let mut queues = self.page_queues.iter().filter(|(index, _)| *index == column_index);
        if let Some((_, queue)) = queues.find(|(_, queue)| queue.claim_pages()) {
            return Ok(Box::new(queue.clone()));
        }
        let column = self.row_group.get_metadata().column(column_index);
        let create_chunk = |contents| Chunk::new(get_chunk_range(column).start, contents);
        let mut parts =
            self.chunks.iter().filter(|(index, _)| *index == column_index).map(|it| &it.1);
        if self.row_group.pages.is_none() {
            return open_chunk(create_chunk(parts.next().cloned().unwrap_or_default()), column);
        }
        // The dictionary and the selected pages make a valid chunk of fewer rows.
        let contents = Vec::from_iter(parts.cloned()).concat();
        let shortened =
            column.clone().into_builder().set_total_compressed_size(contents.len() as i64);
        open_chunk(create_chunk(contents.into()), &shortened.build()?)
    }
}

/// Returns the decompressed pages of `column`, whose bytes are in `chunk`.
pub(crate) fn open_chunk(
    chunk: Arc<Chunk>,
    column: &ColumnChunkMetaData,
) -> Result<Box<dyn PageReader>> {
    // The row count is used only with an offset index.
    let open_pages = |column: &_| SerializedPageReader::new(chunk, column, 0, None);
    let pages: Box<dyn PageReader> = if matches!(column.compression(), Compression::ZSTD(_)) {
        let column = column.clone().into_builder().set_compression(Compression::UNCOMPRESSED);
        Box::new(ZstdPages(open_pages(&column.build()?)?))
    } else {
        Box::new(open_pages(column)?)
    };
    Ok(match column.column_type() {
        PhysicalType::INT32 => Box::new(WideDeltaPages::new(pages, column.column_descr())),
        _ => pages,
    })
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

/// A part of a column chunk that is addressed by offsets in its file.
pub(crate) struct Chunk {
    offset: u64,
    contents: Bytes,
    page_end: AtomicU64,
}

impl Chunk {
    pub(crate) fn new(offset: u64, contents: Bytes) -> Arc<Self> {
        Arc::new(Self { offset, contents, page_end: offset.into() })
    }

    /// Returns the end of the last page that a reader has asked for, even if that failed.
    pub(crate) fn get_page_end(&self) -> u64 {
        self.page_end.load(Relaxed)
    }
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.offset + self.contents.len() as u64
    }
}

impl ChunkReader for Chunk {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(self
            .contents
            .get_bytes(start - self.offset, self.len().saturating_sub(start) as usize)?
            .reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.page_end.store(start + length as u64, Relaxed);
        self.contents.get_bytes(start - self.offset, length)
    }
}
