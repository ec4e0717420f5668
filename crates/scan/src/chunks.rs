//! Loads the column chunks of row groups, from the cache or by coalesced ranged reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::file::metadata::RowGroupMetaData;
use shoal_core::Result;

use crate::cache::{CachedVectors, ColumnKey, FileKey, RowGroupKey};
use crate::deletes::RowFilter;
use crate::footer::{Footer, get_chunk_range};
use crate::projection::{ProjectedColumn, Projection};
use crate::{ScanContext, Split};

/// Chunks this close are read in one request: the gap costs less than another request.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// Coalescing stops at this length, because parallel requests have more bandwidth than one.
const MAX_COALESCED_BYTES: u64 = 8 << 20;
/// The number of requests that one scan has in flight.
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 128;

/// A row group that a scan will decode.
#[derive(Clone)]
pub(crate) struct SelectedRowGroup {
    pub(crate) split_index: usize,
    pub(crate) file: FileKey,
    /// The whole file, if it was read together with its footer.
    pub(crate) file_contents: Option<Bytes>,
    pub(crate) footer: Arc<Footer>,
    pub(crate) key: RowGroupKey,
    pub(crate) projection: Arc<Projection>,
    /// `None` if the split has no deletes.
    pub(crate) row_filter: Option<Arc<RowFilter>>,
    /// The vectors of each of the projection's columns, if they were cached.
    pub(crate) cached_columns: Vec<Option<CachedVectors>>,
}

impl SelectedRowGroup {
    pub(crate) fn get_metadata(&self) -> &RowGroupMetaData {
        self.footer.metadata.row_group(self.key.row_group_index)
    }

    pub(crate) fn get_column_key(&self, column: &ProjectedColumn) -> ColumnKey {
        ColumnKey { row_group: self.key, definition: column.definition }
    }

    /// Returns the index and the byte range of each Parquet column that `column` is decoded from.
    pub(crate) fn list_chunks(
        &self,
        column: &ProjectedColumn,
    ) -> impl Iterator<Item = (usize, Range<u64>)> {
        let indices = column.column_indices.iter();
        indices.map(|&index| (index, get_chunk_range(self.get_metadata().column(index))))
    }

    /// Returns the chunks of the columns that were not cached.
    fn list_required_chunks(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        let columns = self.projection.columns.iter().zip(&self.cached_columns);
        columns
            .filter(|(_, cached)| cached.is_none())
            .flat_map(|(column, _)| self.list_chunks(column))
    }

    /// Returns the memory that the row group holds once it is loaded.
    pub(crate) fn get_loaded_bytes(&self) -> u64 {
        let vectors = self.cached_columns.iter().flatten().map(|column| column.memory_bytes as u64);
        let chunks = self.list_required_chunks().map(|(_, range)| range.end - range.start);
        vectors.chain(chunks).fold(0, u64::saturating_add)
    }
}

/// A row group that can be decoded without I/O.
#[derive(Clone)]
pub(crate) struct LoadedRowGroup {
    pub(crate) row_group: SelectedRowGroup,
    /// The compressed chunks of the columns that were not cached, by Parquet column index.
    pub(crate) chunks: Vec<(usize, Bytes)>,
}

/// A chunk that is not in memory, and where it belongs in the list of loaded row groups.
struct MissingChunk {
    split_index: usize,
    range: Range<u64>,
    loaded_index: usize,
    chunk_index: usize,
}

/// One ranged read and the chunks that it covers, which all belong to one split.
struct Request {
    split_index: usize,
    range: Range<u64>,
    chunks: Vec<MissingChunk>,
}

/// Loads the chunks of `row_groups` concurrently. It does not wait if all are cached.
pub(crate) async fn load_chunks(
    context: &ScanContext,
    splits: &[Split],
    row_groups: Vec<SelectedRowGroup>,
) -> Result<Vec<LoadedRowGroup>> {
    let (mut loaded, missing) = find_chunks_in_memory(context, row_groups);
    let mut responses = stream::iter(coalesce_chunks(missing))
        .map(|request| send_request(context, splits, request))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS);
    while let Some((request, response)) = responses.try_next().await? {
        for MissingChunk { range, loaded_index, chunk_index, .. } in request.chunks {
            let start = (range.start - request.range.start) as usize;
            let contents = &response[start..][..(range.end - range.start) as usize];
            let LoadedRowGroup { row_group, chunks } = &mut loaded[loaded_index];
            chunks[chunk_index].1 = context.cache.insert_chunk(row_group.file, range, contents);
        }
    }
    Ok(loaded)
}

/// Returns the row groups with an empty placeholder for each missing chunk, and those chunks.
fn find_chunks_in_memory(
    context: &ScanContext,
    row_groups: Vec<SelectedRowGroup>,
) -> (Vec<LoadedRowGroup>, Vec<MissingChunk>) {
    let mut loaded = Vec::with_capacity(row_groups.len());
    let mut missing = Vec::new();
    let (mut chunk_count, mut hit_count) = (0, 0);
    for (loaded_index, mut row_group) in row_groups.into_iter().enumerate() {
        let (file_contents, split_index) = (row_group.file_contents.take(), row_group.split_index);
        let find_chunk = |(chunk_index, (column_index, range)): (usize, (usize, Range<u64>))| {
            chunk_count += 1;
            // A lookup right after the insertion would count as reuse and defeat scan resistance.
            let chunk = match &file_contents {
                Some(contents) => contents
                    .get(range.start as usize..range.end as usize)
                    .map(Bytes::copy_from_slice),
                None => context
                    .cache
                    .get_chunk(row_group.file, range.clone())
                    .inspect(|_| hit_count += 1),
            };
            let chunk = chunk.unwrap_or_else(|| {
                missing.push(MissingChunk { split_index, range, loaded_index, chunk_index });
                Bytes::new()
            });
            (column_index, chunk)
        };
        let chunks = row_group.list_required_chunks().enumerate().map(find_chunk).collect();
        loaded.push(LoadedRowGroup { row_group, chunks });
    }
    context.counters.chunk_hits.increment(hit_count);
    context.counters.chunk_misses.increment(chunk_count - hit_count);
    (loaded, missing)
}

fn coalesce_chunks(mut chunks: Vec<MissingChunk>) -> Vec<Request> {
    chunks.sort_unstable_by_key(|chunk| (chunk.split_index, chunk.range.start));
    let mut requests: Vec<Request> = Vec::new();
    for chunk in chunks {
        let (split_index, range) = (chunk.split_index, chunk.range.clone());
        match requests.last_mut() {
            Some(request)
                if request.split_index == split_index
                    && range.start.saturating_sub(request.range.end) <= MAX_GAP_BYTES
                    && range.end - request.range.start <= MAX_COALESCED_BYTES =>
            {
                request.range.end = request.range.end.max(range.end);
                request.chunks.push(chunk);
            }
            _ => requests.push(Request { split_index, range, chunks: vec![chunk] }),
        }
    }
    requests
}

async fn send_request(
    context: &ScanContext,
    splits: &[Split],
    request: Request,
) -> Result<(Request, Bytes)> {
    let (Split { url, e_tag, .. }, range) = (&splits[request.split_index], request.range.clone());
    let response = context.storage.read_range_if_match(url, range, e_tag.as_deref()).await?;
    context.counters.record_response(&response);
    Ok((request, response))
}
