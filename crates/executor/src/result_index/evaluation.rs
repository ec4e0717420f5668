//! Has a recurring query answered by the node that keeps its [state](crate::incremental).

use std::sync::Arc;
use std::time::Duration;

use super::client::LOOKUP_TIMEOUT;
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::common::Result;
use futures::join;
use metrics::counter;
use shoal_core::{QueryGraph, Tasks, TestSwitch, UserKey, WorkloadClass};
use shoal_planner::{PlanRef, Recurrence, SplitOptions, encode_constant_graph, plan_stages};
use tokio::time::timeout;

use super::{MAX_EMBEDDED_BYTES, Operation, Request, ResultIndex};
use crate::batches::measure_batch;
use crate::incremental::{GraphForm, evaluate_graph};
use crate::shuffle::message::decode_message;
use crate::shuffle::packing::{decode_page, encode_page};

/// A longer run continues for the next query, and the cluster answers this one.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(600);
const FORCED_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(150);
/// Decoding more splits would take longer than the rest of a run.
const MAX_DESCRIPTOR_BYTES: usize = 1 << 20;

/// The result of [`ResultIndex::encode_graph`].
pub enum EncodedGraph {
    /// The cluster has to compute it.
    Tasks(QueryGraph),
    /// It only returns the rows that the query's evaluator has computed in this time.
    Answer(QueryGraph, Duration),
}

fn get_answer_timeout() -> Duration {
    if TestSwitch::ForceIncremental.is_enabled() { FORCED_ANSWER_TIMEOUT } else { ANSWER_TIMEOUT }
}

impl ResultIndex {
    /// Splits `plan` into a graph that computes only what the cluster has not cached. `recurrence`
    /// describes the query if it may be evaluated incrementally.
    pub async fn encode_graph(
        &self,
        plan: PlanRef,
        options: &SplitOptions,
        result_schema: &Schema,
        recurrence: Option<Recurrence>,
        (class, user): (WorkloadClass, UserKey),
    ) -> shoal_core::Result<EncodedGraph> {
        let split_plan = async || {
            let stages = plan_stages(Arc::clone(&plan), options)?;
            let reused = self.look_up_stages(&stages, class, user).await;
            stages.encode_remainder(result_schema, &reused)
        };
        let Some(recurrence) = recurrence else {
            return split_plan().await.map(EncodedGraph::Tasks);
        };
        let (mut usual_graph, key) = (None, recurrence.key);
        let form = match self.evaluated_keys.get(&key) {
            Some(form) => form,
            None => {
                let (form, graph) = join!(self.report_run(&recurrence), split_plan());
                let Some(form) = form else { return graph.map(EncodedGraph::Tasks) };
                usual_graph = Some(graph?);
                form
            }
        };
        let graph = if form == GraphForm::Indexed {
            let graph = match usual_graph.take() {
                Some(graph) => graph,
                None => split_plan().await?,
            };
            Ok(usual_graph.insert(graph).clone())
        } else {
            let stages = plan_stages(Arc::clone(&plan), &options.for_incremental_run());
            stages.and_then(|stages| stages.encode_graph(result_schema))
        };
        if let Ok(graph) = graph
            && let Some((rows, compute_time)) =
                self.request_result(recurrence, (form, graph), user).await
            && let Ok(graph) = encode_constant_graph(rows, result_schema)
        {
            counter!("shoal_incremental_queries_total", "outcome" => "answered").increment(1);
            self.evaluated_keys.insert(key, form);
            return Ok(EncodedGraph::Answer(graph, compute_time));
        }
        counter!("shoal_incremental_queries_total", "outcome" => "declined").increment(1);
        self.evaluated_keys.remove(&key);
        match usual_graph {
            Some(graph) => Ok(EncodedGraph::Tasks(graph)),
            None => split_plan().await.map(EncodedGraph::Tasks),
        }
    }

    async fn report_run(&self, recurrence: &Recurrence) -> Option<GraphForm> {
        let (index_key, operation) = (recurrence.key, Operation::Report(recurrence.clone()));
        let node_id = self.choose_index_node(index_key).await?;
        let response = self.query_node(node_id, Request { index_key, operation }, LOOKUP_TIMEOUT);
        decode_message(response.await?).ok()?.1
    }

    /// Returns the result of `graph` and its compute time, unless it has to be run after all.
    async fn request_result(
        &self,
        recurrence: Recurrence,
        (form, graph): (GraphForm, QueryGraph),
        user: UserKey,
    ) -> Option<(RecordBatch, Duration)> {
        let tasks = graph.list_expected_stages().flat_map(|stage| match &stage.tasks {
            Tasks::Scan(tasks) => &tasks[..],
            Tasks::Buckets(_) => &[],
        });
        if tasks.map(|task| task.descriptor.len()).sum::<usize>() > MAX_DESCRIPTOR_BYTES {
            return None;
        }
        let index_key = recurrence.key;
        let node_id = self.choose_index_node(index_key).await?;
        let request =
            Request { index_key, operation: Operation::Evaluate { recurrence, form, graph, user } };
        let response =
            self.query_node(node_id, request, get_answer_timeout() + TRANSFER_TIMEOUT).await;
        let (mut batches, compute_time) =
            decode_page(response.filter(|it| !it.is_empty())?).ok()?;
        Some((batches.pop()?, compute_time))
    }

    /// The response is empty unless it has the result. No driver waits for a run in the background.
    pub(super) async fn serve_evaluation(
        &self,
        recurrence: Recurrence,
        (form, graph): (GraphForm, QueryGraph),
        user: UserKey,
    ) -> Result<Bytes> {
        let (executor, query) =
            (Arc::clone(&self.executor), self.recurrences.find_query(&recurrence));
        if self.recurrences.record_sighting(recurrence) != Some(form) {
            return Ok(Bytes::new());
        }
        let (states, awaited_query) = (Arc::clone(&self.states), Arc::clone(&query));
        let run = tokio::spawn(async move {
            let outcome = evaluate_graph(&executor, &states, &query, graph, user).await;
            let rows =
                outcome.inspect_err(|cause| tracing::debug!(%cause, "a query is not incremental"));
            let (rows, compute_time) = rows.ok()?;
            if measure_batch(&rows) > MAX_EMBEDDED_BYTES {
                query.record_failure(compute_time);
                return None;
            }
            Some((rows, compute_time))
        });
        tokio::select! {
            outcome = timeout(get_answer_timeout(), run) => match outcome {
                Ok(Ok(Some((rows, compute_time)))) => encode_page(Some(rows), &compute_time),
                _ => Ok(Bytes::new()),
            },
            () = awaited_query.wait_for_background_run() => Ok(Bytes::new()),
        }
    }
}
