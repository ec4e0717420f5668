//! Has a recurring query answered by the node that keeps its [state](crate::incremental).

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::client::LOOKUP_TIMEOUT;
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::common::Result;
use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use metrics::counter;
use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, QueryGraph, Tasks, TestSwitch, UserKey, WorkloadClass};
use shoal_planner::{PlanRef, Recurrence, SplitOptions, encode_constant_graph, plan_stages};
use tokio::time::{sleep, timeout, timeout_at};

use super::{MAX_EMBEDDED_BYTES, Operation, Request, ResultIndex};
use crate::batches::measure_batch;
use crate::incremental::{FileSet, GraphForm, evaluate_graph};
use crate::shuffle::message::decode_message;
use crate::shuffle::packing::{decode_page, encode_page};

/// A longer run continues for the next query, and the cluster answers this one.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1800);
const FORCED_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(150);
/// A driver that waits checks the evaluator at this interval. It asks the backup too if the evaluator
/// has become slow, or does not answer a probe within [`PROBE_TIMEOUT`].
const PROBE_INTERVAL: Duration = Duration::from_millis(80);
const PROBE_TIMEOUT: Duration = Duration::from_millis(120);
/// Decoding more splits would take longer than the rest of a run.
const MAX_DESCRIPTOR_BYTES: usize = 1 << 20;

/// The result of [`ResultIndex::encode_graph`].
pub enum EncodedGraph {
    /// The cluster has to compute it.
    Tasks(QueryGraph),
    /// It only returns the rows that the query's evaluator has computed in this time.
    Answer(QueryGraph, Duration),
}

/// A request for the result of `graph`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Evaluation {
    recurrence: Recurrence,
    form: GraphForm,
    graph: QueryGraph,
    files: FileSet,
    user: UserKey,
}

fn get_answer_timeout() -> Duration {
    if TestSwitch::ForceIncremental.is_enabled() { FORCED_ANSWER_TIMEOUT } else { ANSWER_TIMEOUT }
}

impl ResultIndex {
    /// Splits `plan` into a graph that computes only what the cluster has not cached. `recurrence`
    /// describes the query if it may be evaluated incrementally. It times out at `deadline`.
    pub async fn encode_graph(
        &self,
        plan: PlanRef,
        options: &SplitOptions,
        result_schema: &Schema,
        recurrence: Option<Recurrence>,
        (class, user): (WorkloadClass, UserKey),
        deadline: Instant,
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
                let form =
                    match select(pin!(self.report_run(&recurrence)), pin!(split_plan())).await {
                        Either::Left((Some(form @ GraphForm::Incremental), _)) => Some(form),
                        Either::Left((form, graph)) => {
                            usual_graph = Some(graph.await?);
                            form
                        }
                        Either::Right((graph, form)) => {
                            usual_graph = Some(graph?);
                            form.await
                        }
                    };
                match (form, usual_graph.take_if(|_| form.is_none())) {
                    (Some(form), _) => form,
                    (None, graph) => {
                        return Ok(EncodedGraph::Tasks(graph.expect("it is set above")));
                    }
                }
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
            && let files = FileSet::from_plan(&plan)
            && let evaluation = (Evaluation { recurrence, form, graph, files, user })
            && let Ok(Some((rows, compute_time))) =
                timeout_at(deadline.into(), self.request_result(evaluation)).await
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

    /// Reports to the evaluator, or to its backup if that does not answer.
    async fn report_run(&self, recurrence: &Recurrence) -> Option<GraphForm> {
        let index_key = recurrence.key;
        for node_id in self.peers.list_index_nodes(index_key) {
            let request = Request { index_key, operation: Operation::Report(recurrence.clone()) };
            if self.is_available(node_id).await
                && let Some(response) = self.query_node(node_id, request, LOOKUP_TIMEOUT).await
            {
                return decode_message(response).ok()?.1;
            }
        }
        None
    }

    /// Returns the result and its compute time, unless the graph has to be run after all.
    async fn request_result(&self, evaluation: Evaluation) -> Option<(RecordBatch, Duration)> {
        let tasks = evaluation.graph.list_expected_stages().flat_map(|stage| match &stage.tasks {
            Tasks::Scan(tasks) => &tasks[..],
            Tasks::Buckets(_) => &[],
        });
        if tasks.map(|task| task.descriptor.len()).sum::<usize>() > MAX_DESCRIPTOR_BYTES {
            return None;
        }
        let (index_key, mut responses) = (evaluation.recurrence.key, FuturesUnordered::new());
        for node_id in self.peers.list_index_nodes(index_key) {
            if !self.is_available(node_id).await {
                continue;
            } else if !responses.is_empty() {
                counter!("shoal_incremental_hedges_total").increment(1);
            }
            let request = Request { index_key, operation: Operation::Evaluate(evaluation.clone()) };
            let response =
                self.query_node(node_id, request, get_answer_timeout() + TRANSFER_TIMEOUT);
            responses.push(async move { (node_id, response.await) });
            let mut stall = pin!(self.wait_for_stall(node_id, index_key));
            while let Either::Left((Some((sender, response)), _)) =
                select(responses.next(), &mut stall).await
            {
                match response {
                    Some(page) if !page.is_empty() => {
                        let (mut batches, compute_time) = decode_page(page).ok()?;
                        return Some((batches.pop()?, compute_time));
                    }
                    Some(_) if sender == node_id => return None,
                    _ => {}
                }
                if sender == node_id {
                    break;
                }
            }
        }
        None
    }

    /// Returns once `node_id` is silent or slow.
    async fn wait_for_stall(&self, node_id: NodeId, index_key: u128) {
        // A test needs each answer to be incremental, also on a loaded machine.
        let is_forced = TestSwitch::ForceIncremental.is_enabled();
        loop {
            sleep(if is_forced { FORCED_ANSWER_TIMEOUT } else { PROBE_INTERVAL }).await;
            let probe = Request { index_key, operation: Operation::Probe };
            if !self.peers.is_eligible(node_id).await
                || self.query_node(node_id, probe, PROBE_TIMEOUT).await.is_none()
            {
                return;
            }
        }
    }

    /// The response is empty unless it has the result.
    pub(super) async fn serve_evaluation(&self, evaluation: Evaluation) -> Result<Bytes> {
        let (Evaluation { recurrence, form, graph, files, user }, arrived_at) =
            (evaluation, Instant::now());
        let (executor, query) =
            (Arc::clone(&self.executor), self.recurrences.find_query(&recurrence));
        if self.recurrences.record_sighting(recurrence) != Some(form) {
            return Ok(Bytes::new());
        }
        let (states, awaited_query) = (Arc::clone(&self.states), Arc::clone(&query));
        let run = tokio::spawn(async move {
            let outcome = evaluate_graph(&executor, &states, &query, (graph, files), user).await;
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
            () = awaited_query.wait_for_release(arrived_at) => Ok(Bytes::new()),
        }
    }
}
