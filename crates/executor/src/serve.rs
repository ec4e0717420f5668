//! The holder's end of a fetch.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptId, QueryId};

use crate::batches::{compact_batch, concatenate_batches};
use crate::message::{create_format_error, encode_message};
use crate::output::{BucketRange, Output, Slice};
use crate::store::QueryStore;

/// A larger page is encoded on a blocking thread, so that it does not delay other requests.
const MAX_INLINE_PAGE_BYTES: usize = 256 << 10;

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
    /// The buckets in which each output has rows.
    BucketLists,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Trailer {
    LastPage,
    NextPage { first_slice: usize },
    BucketLists(Vec<Vec<u32>>),
    Missing(Vec<AttemptId>),
}

pub(crate) type Page = (Vec<RecordBatch>, Trailer);

/// Answers a request of another node.
pub(crate) async fn serve_fetch(store: &QueryStore, request: &[u8]) -> Result<Bytes> {
    let request = postcard::from_bytes(request).map_err(create_format_error)?;
    let (batches, trailer) = read_page(store, request).await?;
    let value_count: usize = batches.iter().map(|rows| rows.num_rows() * rows.num_columns()).sum();
    let encode_page = move || {
        let rows = concatenate_batches(&batches)?.as_ref().map(compact_batch).transpose()?;
        encode_message(&rows, &trailer)
    };
    run_blocking_if(value_count * size_of::<u128>() > MAX_INLINE_PAGE_BYTES, encode_page).await
}

/// Answers a request from this node's outputs.
pub(crate) async fn read_page(store: &QueryStore, request: Request) -> Result<Page> {
    let Request { query_id, attempt_ids, selection } = request;
    let (outputs, missing): (Vec<_>, Vec<_>) = attempt_ids.iter().partition_map(|&attempt_id| {
        let rows = store.get_output(query_id, attempt_id).and_then(|stored| stored.get_rows());
        rows.map_or(Either::Right(attempt_id), Either::Left)
    });
    if !missing.is_empty() {
        return Ok((Vec::new(), Trailer::Missing(missing)));
    }
    let Selection::Rows { buckets, first_slice, page_bytes } = selection else {
        let lists = outputs.iter().map(|output| output.list_buckets()).collect();
        return Ok((Vec::new(), Trailer::BucketLists(lists)));
    };
    let is_spilled = list_slices(&outputs, &buckets).any(|slice| slice.is_spilled());
    let read_rows = move || {
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        for (index, slice) in list_slices(&outputs, &buckets).enumerate().skip(first_slice) {
            if size_bytes >= page_bytes {
                return Ok((batches, Trailer::NextPage { first_slice: index }));
            }
            size_bytes += slice.estimate_bytes();
            batches.extend(slice.read_batches()?);
        }
        Ok((batches, Trailer::LastPage))
    };
    run_blocking_if(is_spilled, read_rows).await
}

fn list_slices<'a>(
    outputs: &'a [Arc<Output>],
    buckets: &'a [BucketRange],
) -> impl Iterator<Item = Slice<'a>> {
    outputs.iter().flat_map(|output| output.slice_buckets(buckets))
}

async fn run_blocking_if<T: Send + 'static>(
    is_slow: bool,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if !is_slow {
        return work();
    }
    (tokio::task::spawn_blocking(work).await)
        .map_err(|error| internal_datafusion_err!("cannot read a shuffle page: {error}"))?
}
