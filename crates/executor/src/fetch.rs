//! Reads buckets of outputs from the nodes that hold them.
//!
//! A consumer sends each holder one request for all its outputs and buckets, and further ones only
//! if the rows exceed a page. It gets every row or an error, never fewer rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use futures::{StreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptError, AttemptId, Error, NodeId, OutputLocation, QueryId, Result};
use shoal_sql::convert_error;

use crate::message::{create_format_error, decode_message, encode_message};
use crate::output::{BatchGroup, BucketRange, CHUNK_BYTES, Slice, compact_batch};
use crate::store::QueryStore;
use crate::{PeerFetcher, convert_failure};

/// The most holders that one read waits for at a time.
const MAX_CONCURRENT_REQUESTS: usize = 64;
/// A larger page is encoded on a blocking thread, so that it does not delay control traffic.
const MAX_INLINE_PAGE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Request {
    query_id: QueryId,
    attempt_ids: Vec<AttemptId>,
    buckets: Vec<BucketRange>,
    /// The number of slices that earlier pages returned.
    first_slice: usize,
}

#[derive(Serialize, Deserialize)]
enum Trailer {
    LastPage,
    NextPage { first_slice: usize },
    Missing(Vec<AttemptId>),
}

/// The consumer's end.
#[derive(Clone)]
pub(crate) struct Fetcher {
    pub(crate) node_id: NodeId,
    pub(crate) store: Arc<QueryStore>,
    pub(crate) peers: Arc<dyn PeerFetcher>,
    pub(crate) memory: Arc<dyn MemoryPool>,
}

impl Fetcher {
    /// Returns the rows in `buckets` of `outputs`. Those of one output keep their order. Rows from
    /// other nodes are charged to `reservation`.
    pub(crate) async fn fetch_rows(
        &self,
        query_id: QueryId,
        outputs: &[OutputLocation],
        buckets: &[BucketRange],
        reservation: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>, AttemptError> {
        let by_holder = outputs.iter().map(|output| (output.holder, output.attempt_id));
        let mut responses = stream::iter(by_holder.into_group_map())
            .map(|(holder, attempt_ids)| {
                let buckets = buckets.to_vec();
                let request = Request { query_id, attempt_ids, buckets, first_slice: 0 };
                self.fetch_from_holder(holder, request, reservation)
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut batches = Vec::new();
        // The first failure is reported at once: another holder might take a timeout to fail.
        while let Some(response) = responses.next().await {
            batches.extend(response?);
        }
        Ok(batches)
    }

    async fn fetch_from_holder(
        &self,
        holder: NodeId,
        mut request: Request,
        reservation: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>, AttemptError> {
        let report_lost = |attempt_ids: Vec<AttemptId>| {
            let lost =
                attempt_ids.into_iter().map(|attempt_id| OutputLocation { holder, attempt_id });
            AttemptError::InputsLost(lost.collect())
        };
        if holder == self.node_id {
            let slices = slice_outputs(&self.store, &request).map_err(report_lost)?;
            return Ok(slices.into_iter().map(|slice| slice.rows).collect());
        }
        let mut batches = Vec::new();
        loop {
            let (page, trailer, size_bytes) = match self.fetch_page(holder, &request).await {
                Ok(response) => response,
                Err(error) => {
                    tracing::debug!(%holder, %error, "cannot fetch outputs");
                    return Err(report_lost(request.attempt_ids));
                }
            };
            reservation.try_grow(size_bytes).map_err(convert_failure)?;
            batches.extend(page);
            match trailer {
                Trailer::LastPage => return Ok(batches),
                Trailer::NextPage { first_slice } => request.first_slice = first_slice,
                Trailer::Missing(attempt_ids) => return Err(report_lost(attempt_ids)),
            }
        }
    }

    async fn fetch_page(
        &self,
        holder: NodeId,
        request: &Request,
    ) -> Result<(Vec<RecordBatch>, Trailer, usize)> {
        let request = postcard::to_stdvec(request).map_err(convert_format_error)?;
        let response = self.peers.fetch(holder, request.into()).await?;
        let size_bytes = response.len();
        metrics::counter!("shoal_executor_fetched_bytes_total").increment(size_bytes as u64);
        let (page, trailer) = decode_message(response).map_err(convert_error)?;
        Ok((page, trailer, size_bytes))
    }
}

/// The holder's end.
pub(crate) async fn serve_fetch(store: &QueryStore, request: &[u8]) -> Result<Bytes> {
    let request: Request = postcard::from_bytes(request).map_err(convert_format_error)?;
    let slices = match slice_outputs(store, &request) {
        Ok(slices) => slices,
        Err(missing) => return encode_page(BatchGroup::default(), &Trailer::Missing(missing)),
    };
    let mut page = BatchGroup::default();
    let mut trailer = Trailer::LastPage;
    for (index, slice) in slices.into_iter().enumerate().skip(request.first_slice) {
        if page.get_size_bytes() >= CHUNK_BYTES {
            trailer = Trailer::NextPage { first_slice: index };
            break;
        }
        page.push(slice);
    }
    if page.get_size_bytes() <= MAX_INLINE_PAGE_BYTES {
        return encode_page(page, &trailer);
    }
    (tokio::task::spawn_blocking(move || encode_page(page, &trailer)).await)
        .map_err(|error| Error::internal(format!("cannot encode a shuffle page: {error}")))?
}

fn encode_page(mut page: BatchGroup, trailer: &Trailer) -> Result<Bytes> {
    page.take_concatenated()
        .and_then(|rows| rows.as_ref().map(compact_batch).transpose())
        .and_then(|rows| encode_message(&rows, trailer))
        .map_err(convert_error)
}

/// Returns the requested rows, or the attempts whose output this node lacks.
fn slice_outputs(store: &QueryStore, request: &Request) -> Result<Vec<Slice>, Vec<AttemptId>> {
    let mut slices = Vec::new();
    let mut missing = Vec::new();
    for &attempt_id in &request.attempt_ids {
        let stored = store.get_output(request.query_id, attempt_id);
        match stored.as_ref().and_then(|stored| stored.get_rows()) {
            Some(output) => slices.extend(output.slice_buckets(&request.buckets)),
            None => missing.push(attempt_id),
        }
    }
    if missing.is_empty() { Ok(slices) } else { Err(missing) }
}

fn convert_format_error(error: postcard::Error) -> Error {
    convert_error(create_format_error(error))
}
