//! Reads buckets of outputs from the nodes that hold them.
//!
//! A consumer sends each holder one request for all its outputs and buckets, and further ones only
//! if the rows exceed a page. It gets every row or an error, never fewer rows.

use std::sync::Arc;

use datafusion::common::{DataFusionError, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::{AttemptId, NodeId, OutputLocation, QueryId, Resource, WorkloadClass};
use shoal_planner::{BatchStream, RowSource};
use shoal_vector::VectorBatch;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::shuffle::message::create_format_error;
use crate::shuffle::output::{BucketRange, OutputPart};
use crate::shuffle::packing::decode_vectors;
use crate::shuffle::serve::{MIN_PART_BYTES, Page, Request, Selection, Trailer, read_page};
use crate::store::QueryStore;
use crate::{PeerFetcher, ResultStore};

/// For an input that fits in memory.
const LOADING: Pacing = Pacing { holder_count: 64, page_bytes: 4 << 20 };
/// For an input that is consumed as it arrives.
const STREAMING: Pacing = Pacing { holder_count: 4, page_bytes: 1 << 20 };

type VectorStream = stream::BoxStream<'static, Result<VectorBatch>>;

#[derive(Clone, Copy)]
struct Pacing {
    /// The most holders that one read waits for at a time.
    holder_count: usize,
    page_bytes: usize,
}

/// Carries [`shoal_core::AttemptError::InputsLost`] through the operators of a pipeline.
#[derive(Debug, thiserror::Error)]
#[error("{} inputs are lost", .0.len())]
pub(crate) struct LostInputs(pub(crate) Vec<OutputLocation>);

/// The consumer's end, for one query.
#[derive(Clone)]
pub(crate) struct Fetcher {
    pub(crate) node_id: NodeId,
    pub(crate) query_id: QueryId,
    pub(crate) store: Arc<QueryStore>,
    pub(crate) peers: Arc<dyn PeerFetcher>,
    pub(crate) results: Arc<dyn ResultStore>,
}

impl Fetcher {
    /// Returns the rows in `buckets` of `outputs`, once all are in memory.
    pub(crate) async fn load_rows(
        &self,
        outputs: &[OutputLocation],
        buckets: &[BucketRange],
    ) -> Result<RowSource> {
        let batches: Vec<_> = self.read_outputs(outputs, buckets, LOADING).try_collect().await?;
        Ok(RowSource::Coded(batches.into()))
    }

    /// Returns the same rows as a stream that compute threads may poll. Its requests run on the
    /// caller's runtime, a few pages ahead.
    pub(crate) fn stream_rows(
        self,
        outputs: Vec<OutputLocation>,
        buckets: Vec<BucketRange>,
    ) -> RowSource {
        let runtime = Handle::current();
        RowSource::Streamed(Arc::new(move || {
            read_ahead(self.read_outputs(&outputs, &buckets, STREAMING), &runtime)
        }))
    }

    /// Returns the rows in `buckets` of `output` in their stored order, and starts to fetch them.
    pub(crate) fn stream_output(
        &self,
        output: OutputLocation,
        buckets: BucketRange,
    ) -> BatchStream {
        // Pages are requested one at a time, so only the parts of one are read in parallel.
        let page_bytes = self.store.memory.limits.result_thread_count * MIN_PART_BYTES;
        let batches = self.read_outputs(&[output], &[buckets], Pacing { page_bytes, ..STREAMING });
        read_ahead(batches, &Handle::current())
    }

    /// Returns the parts of each of `outputs`, in their stored order.
    pub(crate) async fn list_parts(
        &self,
        outputs: &[OutputLocation],
    ) -> Result<Vec<(OutputLocation, OutputPart)>> {
        let list_at_holder = async |(holder, request): (NodeId, Request)| {
            let (_, Trailer::PartLists(lists)) = self.fetch_page(holder, &request).await? else {
                return Err(create_format_error("the reply has no part lists"));
            };
            let mut parts = Vec::new();
            for (attempt_id, list) in std::iter::zip(request.attempt_ids, lists) {
                let output = OutputLocation { holder, attempt_id };
                parts.extend(list.into_iter().map(|part| (output, part)));
            }
            Ok(parts)
        };
        let requests = self.create_requests(outputs, &Selection::PartLists);
        Ok(futures::future::try_join_all(requests.into_iter().map(list_at_holder)).await?.concat())
    }

    fn create_requests(
        &self,
        outputs: &[OutputLocation],
        selection: &Selection,
    ) -> Vec<(NodeId, Request)> {
        let by_holder = outputs.iter().map(|output| (output.holder, output.attempt_id));
        let create_request = |(holder, attempt_ids)| {
            (holder, Request { query_id: self.query_id, attempt_ids, selection: selection.clone() })
        };
        by_holder.into_group_map().into_iter().map(create_request).collect()
    }

    /// The rows of one output keep their order. The first failure is reported at once, because
    /// another holder might take a timeout to fail.
    fn read_outputs(
        &self,
        outputs: &[OutputLocation],
        buckets: &[BucketRange],
        Pacing { holder_count, page_bytes }: Pacing,
    ) -> VectorStream {
        let selection = Selection::Rows { buckets: buckets.to_vec(), first_slice: 0, page_bytes };
        let fetcher = self.clone();
        let permits = Arc::new(Semaphore::new(if self.must_yield() { 1 } else { holder_count }));
        stream::iter(self.create_requests(outputs, &selection))
            .flat_map_unordered(holder_count, move |(holder, request)| {
                fetcher.clone().read_pages(holder, request, Arc::clone(&permits))
            })
            .map_ok(|batches| stream::iter(batches).map(Ok))
            .try_flatten()
            .boxed()
    }

    /// Returns whether this is an analyst's query beside dashboards. A link has no priorities, so
    /// their fetches and messages wait behind every byte that it has requested.
    fn must_yield(&self) -> bool {
        let query = self.store.get_query(self.query_id);
        query.is_some_and(|it| it.has_class(WorkloadClass::Analyst))
            && self.store.has_dashboard_query()
    }

    /// Each request needs one of the read's own `permits`, or one that all reads share.
    fn read_pages(
        self,
        holder: NodeId,
        request: Request,
        permits: Arc<Semaphore>,
    ) -> stream::BoxStream<'static, Result<Vec<VectorBatch>>> {
        let pages = stream::try_unfold(Some((self, request, permits)), move |state| async move {
            let Some((fetcher, mut request, permits)) = state else { return Ok(None) };
            let (batches, trailer) = {
                let _permit = tokio::select! {
                    biased;
                    permit = permits.acquire() => permit,
                    permit = fetcher.store.analyst_fetch_permits.acquire() => permit,
                };
                fetcher.fetch_page(holder, &request).await?
            };
            match (trailer, &mut request.selection) {
                (Trailer::LastPage, _) => Ok(Some((batches, None))),
                (Trailer::NextPage { first_slice: next }, Selection::Rows { first_slice, .. }) => {
                    *first_slice = next;
                    Ok(Some((batches, Some((fetcher, request, permits)))))
                }
                _ => Err(create_format_error("the reply has no rows")),
            }
        });
        pages.boxed()
    }

    /// Any failure, even of this node's disk, means that the outputs must be computed again.
    async fn fetch_page(&self, holder: NodeId, request: &Request) -> Result<Page> {
        let page = if holder == self.node_id {
            read_page(&self.store, &*self.results, request.clone()).await
        } else {
            self.fetch_remote_page(holder, request).await
        };
        match page {
            Ok((_, Trailer::Missing(attempt_ids))) => Err(report_lost(holder, &attempt_ids)),
            Ok(page) => Ok(page),
            Err(error) => {
                tracing::debug!(%holder, %error, "cannot fetch outputs");
                Err(report_lost(holder, &request.attempt_ids))
            }
        }
    }

    async fn fetch_remote_page(&self, holder: NodeId, request: &Request) -> Result<Page> {
        let request = postcard::to_stdvec(request).map_err(create_format_error)?;
        let response = (self.peers.fetch(holder, request.into()).await)
            .map_err(|error| DataFusionError::External(error.into()))?;
        metrics::counter!("shoal_executor_fetched_bytes_total").increment(response.len() as u64);
        if let Some(query) = self.store.get_query(self.query_id) {
            query.memory.account.charge(Resource::NetworkBytes, response.len() as u64);
        }
        decode_vectors(response)
    }
}

fn report_lost(holder: NodeId, attempt_ids: &[AttemptId]) -> DataFusionError {
    let lost = attempt_ids.iter().map(|&attempt_id| OutputLocation { holder, attempt_id });
    DataFusionError::External(Box::new(LostInputs(lost.collect())))
}

/// Polls `batches` on `runtime`, one batch ahead of the returned stream, until that is dropped.
fn read_ahead(mut batches: VectorStream, runtime: &Handle) -> BatchStream {
    let (sender, receiver) = mpsc::channel(1);
    let task = AbortOnDropHandle::new(runtime.spawn(async move {
        while let Some(batch) = batches.next().await
            && sender.send(batch).await.is_ok()
        {}
    }));
    let batches = stream::try_unfold((receiver, task), |(mut receiver, task)| async move {
        match receiver.recv().await {
            Some(batch) => Ok(Some((batch?.to_batch()?, (receiver, task)))),
            // A task that panicked or was cancelled must not look like the end of the rows.
            None => {
                task.await.map(|()| None).map_err(|error| DataFusionError::External(error.into()))
            }
        }
    });
    batches.fuse().boxed()
}
