//! Answers the requests for this node's part of the index.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::physical_plan::collect;
use metrics::counter;
use shoal_core::{Priority, UserKey, WorkloadClass};
use shoal_planner::Fragment;
use shoal_scan::{IndexLookup, PartialResult, ResultScope, ScanScope, ScopedResult};
use shoal_sql::convert_error;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{LookupResponse, MAX_EMBEDDED_BYTES, MERGE_TIMEOUT, Operation, Request, ResultIndex};
use crate::attempt::resources::AttemptResources;
use crate::attempt::reuse::{can_merge_outputs, combine_results, copy_batch};
use crate::batches::{concatenate_batches, measure_batch};
use crate::shuffle::message::{create_format_error, encode_message};
use crate::shuffle::packing::{decode_page, encode_page};
use crate::{Executor, wrap_error};

/// Passing fewer bytes on to the query's next stage costs less than preparing to merge them.
const MIN_MERGED_BYTES: usize = 64 << 10;

impl ResultIndex {
    /// Answers [`IndexPeers::send_index_request`](super::IndexPeers::send_index_request).
    pub async fn serve_request(&self, request: Bytes) -> shoal_core::Result<Bytes> {
        self.handle_request(request).await.map_err(convert_error)
    }

    async fn handle_request(&self, request: Bytes) -> Result<Bytes> {
        let (rows, Request { index_key, operation }) = decode_page(request)?;
        let context = &self.executor.scan;
        match operation {
            Operation::LookUp { scan, class, user } => {
                let response = self.serve_lookup(index_key, scan, class, user).await;
                return encode_message([], &response);
            }
            Operation::Renew(keys) => {
                self.record_renewal(index_key);
                return encode_message([], &context.renew_results(index_key, keys));
            }
            Operation::Publish { fragment, results } => {
                counter!("shoal_result_index_received_total").increment(results.len() as u64);
                context.index_results(index_key, fragment, divide_rows(rows.first(), results)?);
            }
            Operation::Report(recurrence) => {
                return encode_message([], &self.recurrences.record_sighting(recurrence));
            }
            Operation::Evaluate(evaluation) => return self.serve_evaluation(evaluation).await,
            Operation::Probe => {}
            Operation::Replicate(replica) => {
                let (states, recurrences) =
                    (Arc::clone(&self.states), Arc::clone(&self.recurrences));
                let insertion =
                    spawn_blocking(move || states.insert_replica(&recurrences, replica));
                insertion.await.map_err(wrap_error)??;
            }
            Operation::Exclude => context.exclude_from_index(index_key),
        }
        Ok(Bytes::new())
    }

    async fn serve_lookup(
        &self,
        index_key: u128,
        scan: ScanScope,
        class: WorkloadClass,
        user: UserKey,
    ) -> LookupResponse {
        let (executor, started_at) = (Arc::clone(&self.executor), Instant::now());
        match executor.scan.look_up_results(index_key, &scan) {
            IndexLookup::Miss => LookupResponse::Miss,
            IndexLookup::Excluded => LookupResponse::Declined,
            IndexLookup::Hit { fragment, is_covered, results } => {
                self.record_hit(index_key, started_at);
                let merge = tokio::spawn(async move {
                    let batches = merge_results(&executor, &fragment, results, class, user).await?;
                    if batches.iter().map(measure_batch).sum::<usize>() > MAX_EMBEDDED_BYTES {
                        executor.scan.exclude_from_index(index_key);
                        return Ok(None);
                    }
                    encode_page(concatenate_batches(&batches)?, &()).map(Some)
                });
                match timeout(MERGE_TIMEOUT, merge).await {
                    Ok(Ok(Ok(Some(rows)))) => LookupResponse::Hit { is_covered, rows },
                    _ => LookupResponse::Declined,
                }
            }
        }
    }
}

/// Returns the rows of `results`, reduced by the encoded `fragment` if they are many.
async fn merge_results(
    executor: &Executor,
    fragment: &[u8],
    mut results: Vec<PartialResult>,
    class: WorkloadClass,
    user: UserKey,
) -> Result<Vec<RecordBatch>> {
    let batches = Vec::from_iter(results.iter().flat_map(PartialResult::list_cached_batches));
    if batches.iter().map(measure_batch).sum::<usize>() < MIN_MERGED_BYTES
        || matches!(results[..], [PartialResult::Cached(_)])
    {
        return Ok(batches);
    }
    let Fragment { plan, .. } = Fragment::decode(fragment, &executor.context)?;
    if !can_merge_outputs(&plan) {
        return Ok(batches);
    }
    if results.len() > 1 {
        results = vec![PartialResult::Merged(results, None)];
    }
    let plan = combine_results(&plan, results, &|_| unreachable!("the index holds no scans"))?;
    let memory = executor.store.memory.create_query_memory();
    let context = AttemptResources::new(executor, &memory, false).create_context(
        &executor.context,
        &memory,
        None,
    )?;
    // It precedes the other work of its class, because a late merge causes many more tasks.
    let priority = Priority { class, accepted_at_micros: 0 };
    let share = executor.pool.create_share(Arc::clone(&memory.account), priority, user);
    executor.pool.run_job(share, collect(plan, context)).await.0
}

fn divide_rows(
    rows: Option<&RecordBatch>,
    results: Vec<(ResultScope, usize)>,
) -> Result<Vec<ScopedResult>> {
    let mut offset = 0;
    let copy_result = |(scope, row_count)| {
        if row_count > rows.map_or(0, RecordBatch::num_rows) - offset {
            return Err(create_format_error("a published result has fewer rows than its count"));
        }
        let slice = rows.filter(|_| row_count > 0).map(|rows| rows.slice(offset, row_count));
        offset += row_count;
        Ok(ScopedResult { scope, rows: slice.iter().map(copy_batch).collect::<Result<_>>()? })
    };
    results.into_iter().map(copy_result).collect()
}
