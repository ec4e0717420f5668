//! Loads column chunks: from memory or by coalesced reads that scans share.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::Result;

use crate::cache::{ChunkClaim, ChunkLookup, FileKey};
use crate::row_group::{LoadedRowGroup, SelectedRowGroup};
use crate::sharing::SmallFile;
use crate::{ScanContext, Split};

/// Chunks this close are read in one request: the gap costs less than another request.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// Coalescing stops at this length, because parallel requests have more bandwidth than one.
const MAX_COALESCED_BYTES: u64 = 8 << 20;
/// The number of requests that one scan has in flight.
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 128;

/// A chunk that is not in memory.
struct MissingChunk<'a> {
    split: &'a Split,
    file: FileKey,
    small_file: Option<&'a SmallFile>,
    range: Range<u64>,
    /// Its slot in a loaded row group.
    contents: &'a mut Bytes,
}

/// One ranged read and the chunks of one file that it covers.
struct Request<'a> {
    range: Range<u64>,
    chunks: Vec<(MissingChunk<'a>, ChunkClaim<'a>)>,
}

/// Loads the chunks of `row_groups` concurrently. It does not wait if all are in memory.
pub(crate) async fn load_chunks(
    context: &ScanContext,
    splits: &[Split],
    row_groups: Vec<SelectedRowGroup>,
) -> Result<Vec<LoadedRowGroup>> {
    let mut loaded: Vec<_> = row_groups
        .into_iter()
        .map(|row_group| LoadedRowGroup { row_group, chunks: Vec::new(), page_queues: Vec::new() })
        .collect();
    let (mut claimed, mut awaited) = (Vec::new(), Vec::new());
    let (mut chunk_count, mut hit_count) = (0, 0);
    for LoadedRowGroup { row_group, chunks, .. } in &mut loaded {
        let (split, file) = (&splits[row_group.split_index], row_group.file);
        let small_file = row_group.small_file.as_deref();
        chunks.extend(row_group.list_loaded_chunks().map(|(index, _)| (index, Bytes::new())));
        for ((_, contents), (_, range)) in chunks.iter_mut().zip(row_group.list_loaded_chunks()) {
            chunk_count += 1;
            // A lookup right after the insertion would count as reuse and defeat scan resistance.
            if let Some(chunk) = small_file.and_then(|file| file.get_range(&range)) {
                *contents = chunk;
                continue;
            }
            let lookup = context.cache.claim_chunk(file, range.clone());
            let chunk = MissingChunk { split, file, small_file, range, contents };
            match lookup {
                ChunkLookup::Cached(cached) => {
                    (*chunk.contents, hit_count) = (cached, hit_count + 1)
                }
                ChunkLookup::Claimed(claim) => claimed.push((chunk, claim)),
                ChunkLookup::Loading => awaited.push(chunk),
            }
        }
    }
    context.counters.chunk_hits.increment(hit_count);
    context.counters.chunk_misses.increment(chunk_count - hit_count);

    let waits = awaited.into_iter().map(|chunk| wait_for_chunk(context, chunk));
    if let Err(error) = try_join(load_claimed_chunks(context, claimed), try_join_all(waits)).await {
        // A damaged footer may have a range beyond the end of its file.
        let mut splits = loaded.iter().map(|it| &splits[it.row_group.split_index]);
        if let Some(split) = splits.find(|split| error.message.contains(&*split.url)) {
            context.abandon_if_corrupt(split, &error);
        }
        return Err(error);
    }
    Ok(loaded)
}

async fn wait_for_chunk(context: &ScanContext, chunk: MissingChunk<'_>) -> Result<()> {
    let load = read_range(context, &chunk, chunk.range.clone());
    *chunk.contents = context.cache.wait_for_chunk(chunk.file, chunk.range.clone(), load).await?;
    Ok(())
}

async fn load_claimed_chunks<'a>(
    context: &ScanContext,
    chunks: Vec<(MissingChunk<'a>, ChunkClaim<'a>)>,
) -> Result<()> {
    if let Some(disk_cache) = context.disk_cache.as_ref().filter(|_| !chunks.is_empty()) {
        disk_cache.wait_for_writer(context).await;
    }
    let requests: Vec<_> =
        coalesce_chunks(chunks).into_iter().map(|request| send_request(context, request)).collect();
    stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
}

fn coalesce_chunks<'a>(mut chunks: Vec<(MissingChunk<'a>, ChunkClaim<'a>)>) -> Vec<Request<'a>> {
    chunks.sort_unstable_by_key(|(chunk, _)| (chunk.file.0, chunk.range.start));
    let mut requests: Vec<Request> = Vec::new();
    for (chunk, claim) in chunks {
        let range = chunk.range.clone();
        match requests.last_mut() {
            Some(request)
                if request.chunks[0].0.file == chunk.file
                    && range.start.saturating_sub(request.range.end) <= MAX_GAP_BYTES
                    && range.end - request.range.start <= MAX_COALESCED_BYTES =>
            {
                request.range.end = request.range.end.max(range.end);
                request.chunks.push((chunk, claim));
            }
            _ => requests.push(Request { range, chunks: vec![(chunk, claim)] }),
        }
    }
    requests
}

async fn send_request(context: &ScanContext, Request { range, chunks }: Request<'_>) -> Result<()> {
    let response = read_range(context, &chunks[0].0, range.clone()).await?;
    for (chunk, claim) in chunks {
        let offsets =
            (chunk.range.start - range.start) as usize..(chunk.range.end - range.start) as usize;
        // A slice would keep the whole response allocated.
        *chunk.contents =
            if offsets.len() == response.len() && response.len() as u64 > MAX_GAP_BYTES {
                response.clone()
            } else {
                Bytes::copy_from_slice(&response[offsets])
            };
        claim.insert_chunk(chunk.contents.clone());
    }
    Ok(())
}

/// Returns `range` of the file that `chunk` is in.
async fn read_range(
    context: &ScanContext,
    chunk: &MissingChunk<'_>,
    range: Range<u64>,
) -> Result<Bytes> {
    if let Some(file) = chunk.small_file {
        file.load_suffix(context, chunk.split).await?;
        if let Some(contents) = file.get_range(&range) {
            return Ok(contents);
        }
    }
    context.read_range(chunk.split, range).await
}
