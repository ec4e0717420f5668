//! The scheduler's calls to the ledger, as values.

use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{QueryGraph, QueryId, Result};
use shoal_ledger::{
    Epoch, Ledger, Lookup, Manifest, Orphan, Outcome, RunningQuery, SweepScope, report_copied_write,
};

use crate::lease_table::Checkpoint;
use crate::{AcceptRule, Submission};

/// A call that the scheduler wants made.
#[derive(Debug)]
pub struct LedgerRequest(pub(crate) Request);

/// The result of a [`LedgerRequest`].
#[derive(Debug)]
pub struct LedgerResponse(pub(crate) Response);

#[derive(Debug)]
pub(crate) enum Request {
    Accept(Submission),
    /// Carries the time of the request.
    LookUp(QueryId, Instant),
    TakeOver {
        query: Box<RunningQuery>,
        epoch: Epoch,
    },
    Checkpoint {
        query_id: QueryId,
        epoch_number: u32,
        /// Whether to release the query instead if the driver has a successor.
        is_replaceable: bool,
        was_interrupted: bool,
        /// Whether to call [`Ledger::write_outage_marker`] first.
        reports_outage: bool,
        checkpoint: Checkpoint,
    },
    Commit(Box<Manifest>),
    CommitShared(Arc<[Arc<Manifest>]>),
    CleanUp {
        query_id: QueryId,
        has_progress: bool,
    },
    Sweep {
        scope: SweepScope,
        min_silence: Duration,
    },
    Probe {
        timeout: Duration,
    },
}

#[derive(Debug)]
pub(crate) enum Response {
    /// The value is the query that another submission defined under the same ID, if any.
    Accepted(Submission, Result<Option<Lookup>>),
    LookedUp(QueryId, Instant, Result<Lookup>),
    TookOver(QueryId, Result<Takeover>),
    /// The value is whether the query has a manifest.
    Checkpointed(QueryId, Result<bool>),
    /// A checkpoint was not written, because its driver has a successor.
    Replaced(QueryId),
    Committed(QueryId, Result<Arc<Manifest>>),
    CommittedShared(Arc<[Arc<Manifest>]>, Result<()>),
    CleanedUp(Result<()>),
    Swept(SweepScope, Result<Vec<Orphan>>),
    Probed(Duration),
}

#[derive(Debug)]
pub(crate) enum Takeover {
    Won(Box<Inheritance>),
    /// Another node created the epoch first.
    Lost(Epoch),
    /// The node has no memory for the graph now. It has written no epoch.
    Deferred(Box<RunningQuery>),
}

/// What a new driver takes from the ledger. It never plans the query again.
#[derive(Debug)]
pub(crate) struct Inheritance {
    pub(crate) query: RunningQuery,
    pub(crate) epoch: Epoch,
    pub(crate) graph: Arc<QueryGraph>,
    pub(crate) checkpoint: Option<Checkpoint>,
}

impl LedgerRequest {
    /// Makes the call. `admit_graph` decodes the graph for a takeover, or defers that with `None`.
    pub async fn execute(
        self,
        ledger: &Ledger,
        admit_graph: impl AsyncFnOnce(&RunningQuery) -> Result<Option<Arc<QueryGraph>>>,
    ) -> LedgerResponse {
        LedgerResponse(match self.0 {
            Request::Accept(submission) => {
                let Submission { header, graph, accept_rule, .. } = &submission;
                let result = if *accept_rule == AcceptRule::Keyed {
                    ledger.accept_keyed(header, graph).await
                } else {
                    ledger.accept(header, graph).await.map(|()| None)
                };
                Response::Accepted(submission, result)
            }
            Request::LookUp(query_id, started_at) => {
                Response::LookedUp(query_id, started_at, ledger.look_up(query_id).await)
            }
            Request::TakeOver { query, epoch } => {
                let query_id = query.header.query_id;
                match fail_copied_write(ledger, &query).await.transpose() {
                    Some(result) => Response::Committed(query_id, result),
                    None => Response::TookOver(
                        query_id,
                        take_over(ledger, *query, epoch, admit_graph).await,
                    ),
                }
            }
            Request::Checkpoint {
                query_id,
                epoch_number,
                is_replaceable,
                was_interrupted,
                reports_outage,
                checkpoint,
            } => {
                let is_replaced = async {
                    if reports_outage {
                        ledger.write_outage_marker(query_id, epoch_number).await?;
                    }
                    Ok(is_replaceable
                        && ledger
                            .release_if_replaced(query_id, epoch_number, was_interrupted)
                            .await?)
                };
                let result = match is_replaced.await {
                    Ok(true) => return LedgerResponse(Response::Replaced(query_id)),
                    Ok(false) => ledger.write_checkpoint(query_id, epoch_number, &checkpoint).await,
                    Err(error) => Err(error),
                };
                Response::Checkpointed(query_id, result)
            }
            Request::Commit(manifest) => {
                Response::Committed(manifest.header.query_id, ledger.commit(*manifest).await)
            }
            Request::CommitShared(manifests) => {
                let result = ledger.commit_shared(&manifests).await;
                Response::CommittedShared(manifests, result)
            }
            Request::CleanUp { query_id, has_progress } => {
                Response::CleanedUp(ledger.clean_up(query_id, has_progress).await)
            }
            Request::Sweep { scope, min_silence } => {
                Response::Swept(scope, ledger.find_orphans(scope, min_silence).await)
            }
            Request::Probe { timeout } => Response::Probed(ledger.measure_latency(timeout).await),
        })
    }
}

impl Response {
    /// Returns whether the store failed to answer or refused this node. A probe or a complete sweep
    /// does not show it.
    pub(crate) fn is_store_failure(&self) -> Option<bool> {
        let error = match self {
            Self::Accepted(_, result) => result.as_ref().err(),
            Self::LookedUp(.., result) => result.as_ref().err(),
            Self::TookOver(_, result) => result.as_ref().err(),
            Self::Checkpointed(_, result) => result.as_ref().err(),
            Self::Committed(_, result) => result.as_ref().err(),
            Self::CommittedShared(_, result) => result.as_ref().err(),
            // Queries succeed without the permission to delete.
            Self::CleanedUp(Err(error)) if !error.kind.is_transient() => return None,
            Self::CleanedUp(result) => result.as_ref().err(),
            Self::Swept(SweepScope::Recent, result) => result.as_ref().err(),
            Self::Replaced(_) => None,
            Self::Probed(_) | Self::Swept(SweepScope::Complete, _) => return None,
        };
        Some(error.is_some_and(|error| error.kind.may_be_node_local()))
    }
}

/// Ends `query` if it is a write that another ledger may have accepted, so that none of its tasks runs.
async fn fail_copied_write(ledger: &Ledger, query: &RunningQuery) -> Result<Option<Arc<Manifest>>> {
    let header = &*query.header;
    if header.write.is_none() || ledger.has_accepted_write(header).await? {
        return Ok(None);
    }
    let outcome = Outcome::Failed(report_copied_write(header));
    ledger
        .commit(Manifest { header: header.clone(), driver: query.epoch.driver, outcome })
        .await
        .map(Some)
}

async fn take_over(
    ledger: &Ledger,
    mut query: RunningQuery,
    epoch: Epoch,
    admit_graph: impl AsyncFnOnce(&RunningQuery) -> Result<Option<Arc<QueryGraph>>>,
) -> Result<Takeover> {
    let Some(graph) = admit_graph(&query).await? else {
        if !query.is_released && query.time_since_loss.is_none() {
            query.time_since_loss = ledger.measure_checkpoint_age(&query).await;
        }
        ledger.update_staleness(&mut query);
        return Ok(Takeover::Deferred(Box::new(query)));
    };
    let (stored, checkpoint) = futures::try_join!(
        ledger.acquire_epoch(query.header.query_id, epoch),
        ledger.read_checkpoint(&query),
    )?;
    if stored.driver != epoch.driver {
        return Ok(Takeover::Lost(stored));
    }
    ledger.update_staleness(&mut query);
    Ok(Takeover::Won(Box::new(Inheritance { query, epoch: stored, graph, checkpoint })))
}
