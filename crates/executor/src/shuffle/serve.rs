//! The holder's end of a fetch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use futures::future::try_join_all;
use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptId, QueryId};
use shoal_planner::compact_batch;
use shoal_vector::VectorBatch;

use crate::ResultStore;
use crate::batches::concatenate_batches;
use crate::pool::disk_stalls::await_read;
use crate::shuffle::columns::measure_decoded_rows;
use crate::shuffle::message::create_format_error;
use crate::shuffle::output::{BucketRange, Output, OutputPart, Slice};
use crate::shuffle::packing::encode_vectors;
use crate::store::QueryStore;

/// A larger page is encoded on a blocking thread, so that it does not delay other requests.
const MAX_INLINE_PAGE_BYTES: usize = 256 << 10;
/// The spilled rows of a page are decompressed in parallel, in parts of at least this size.
pub(crate) const MIN_PART_BYTES: usize = 1 << 20;
const MERGED_SLICE_COUNT: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) query_id: QueryId,
    pub(crate) attempt_ids: Vec<AttemptId>,
    pub(crate) selection: Selection,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Selection {
    /// The rows of `buckets`, from `first_slice` on, until they have `page_bytes`.
    Rows { buckets: Vec<BucketRange>, first_slice: usize, page_bytes: usize },
    /// The parts of each output.
    PartLists,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Trailer {
    LastPage,
    NextPage { first_slice: usize },
    PartLists(Vec<Vec<OutputPart>>),
    Missing(Vec<AttemptId>),
}

pub(crate) type Page = (Vec<VectorBatch>, Trailer);

/// Returns the first field of an encoded [`Request`].
pub(crate) fn peek_query_id(request: &[u8]) -> Option<QueryId> {
    postcard::from_bytes(request).ok()
}

/// Answers a request of another node.
pub(crate) async fn serve_fetch(
    store: &QueryStore,
    results: &dyn ResultStore,
    request: &[u8],
) -> Result<Bytes> {
    let request = postcard::from_bytes(request).map_err(create_format_error)?;
    let (batches, trailer) = read_page(store, results, request).await?;
    let size_bytes: usize = batches.iter().map(measure_decoded_rows).sum();
    let encode = move || encode_vectors(VectorBatch::concat(&batches)?, &trailer);
    run_blocking_if(size_bytes > MAX_INLINE_PAGE_BYTES, encode).await
}

/// Answers a request from this node's outputs.
pub(crate) async fn read_page(
    store: &QueryStore,
    results: &dyn ResultStore,
    request: Request,
) -> Result<Page> {
    let Request { query_id, attempt_ids, selection } = request;
    let (outputs, missing): (Vec<_>, Vec<_>) = attempt_ids.iter().partition_map(|&attempt_id| {
        let rows = store.get_output(query_id, attempt_id).and_then(|stored| stored.get_rows());
        let rows = rows
            .filter(|it| it.files.iter().all(|(_, file)| results.pin_file(query_id, file).is_ok()));
        rows.map_or(Either::Right(attempt_id), Either::Left)
    });
    if !missing.is_empty() {
        return Ok((Vec::new(), Trailer::Missing(missing)));
    }
    let Selection::Rows { buckets, first_slice, page_bytes } = selection else {
        let lists = outputs.iter().map(|output| output.list_parts()).collect();
        return Ok((Vec::new(), Trailer::PartLists(lists)));
    };
    let (parts, trailer) = divide_page(list_slices(&outputs, &buckets), first_slice, page_bytes);
    let has_spilled_part = parts.iter().any(|part| part.is_spilled);
    let source = Arc::new((outputs, buckets));
    let reads = parts.into_iter().map(|PagePart { slices, is_spilled, .. }| {
        let source = Arc::clone(&source);
        run_blocking_if(is_spilled, move || {
            let slices = list_slices(&source.0, &source.1).take(slices.end).skip(slices.start);
            if !is_spilled {
                return slices.map(|slice| slice.read_vectors()).flatten_ok().collect();
            }
            let batches = merge_slices(slices.map(|slice| slice.read_batches()).flatten_ok())?;
            Ok(batches.into_iter().map(VectorBatch::from).collect_vec())
        })
    });
    let reads = try_join_all(reads);
    let parts = if has_spilled_part { await_read(reads).await? } else { reads.await };
    Ok((parts?.into_iter().flatten().collect(), trailer))
}

/// Copies slices of spilled blocks into larger batches as they are read. A slice keeps its whole
/// block in memory, which has the rows of several buckets.
fn merge_slices(slices: impl Iterator<Item = Result<RecordBatch>>) -> Result<Vec<RecordBatch>> {
    let mut batches = Vec::new();
    for group in &slices.chunks(MERGED_SLICE_COUNT) {
        let rows = concatenate_batches(&group.collect::<Result<Vec<_>>>()?)?;
        batches.extend(rows.as_ref().map(compact_batch).transpose()?);
    }
    Ok(batches)
}

/// Consecutive slices of a page, which one thread reads.
struct PagePart {
    slices: Range<usize>,
    size_bytes: usize,
    is_spilled: bool,
}

fn divide_page<'a>(
    slices: impl Iterator<Item = Slice<'a>>,
    first_slice: usize,
    page_bytes: usize,
) -> (Vec<PagePart>, Trailer) {
    let (mut parts, mut total_bytes) = (Vec::<PagePart>::new(), 0);
    for (index, slice) in slices.enumerate().skip(first_slice) {
        if total_bytes >= page_bytes {
            return (parts, Trailer::NextPage { first_slice: index });
        }
        let (size_bytes, is_spilled) = (slice.estimate_bytes(), slice.is_spilled());
        total_bytes += size_bytes;
        match parts.last_mut().filter(|part| part.size_bytes < MIN_PART_BYTES) {
            Some(part) => {
                part.slices.end += 1;
                part.size_bytes += size_bytes;
                part.is_spilled |= is_spilled;
            }
            None => parts.push(PagePart { slices: index..index + 1, size_bytes, is_spilled }),
        }
    }
    (parts, Trailer::LastPage)
}

fn list_slices<'a>(
    outputs: &'a [Arc<Output>],
    buckets: &'a [BucketRange],
) -> impl Iterator<Item = Slice<'a>> {
    outputs.iter().flat_map(|output| output.slice_buckets(buckets))
}

/// Runs `work` on a blocking thread if it `is_slow`, and otherwise on the calling thread.
pub(crate) async fn run_blocking_if<T: Send + 'static>(
    is_slow: bool,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if !is_slow {
        return work();
    }
    (tokio::task::spawn_blocking(work).await)
        .map_err(|error| internal_datafusion_err!("cannot read or encode output rows: {error}"))?
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;

    use super::*;
    use crate::batches::measure_batch;

    #[test]
    fn merged_slices_do_not_keep_their_blocks() {
        let text = (0..100).map(|index| format!("longer than an inline view {index}"));
        let text = Arc::new(StringViewArray::from_iter_values(text));
        let block = RecordBatch::try_from_iter([("text", text as _)]).unwrap();

        let batches = merge_slices((0..64).map(|row| Ok(block.slice(row, 1)))).unwrap();

        assert_eq!(concatenate_batches(&batches).unwrap(), Some(block.slice(0, 64)));
        assert!(batches.iter().all(|it| it.get_array_memory_size() < 2 * measure_batch(it)));
    }
}
