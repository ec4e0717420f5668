//! Clients: they submit, resubmit under a key, wait, reattach, poll and cancel.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_core::{NodeId, Priority, QueryId, Result, WorkloadClass};
use shoal_ledger::{Lookup, Manifest, Outcome, QueryHeader, ResultFile, create_query_id};
use shoal_scheduler::{AcceptRule, Event, Progress, Submission};

use crate::node::{LookupPurpose, Step};
use crate::scenario::{ACTIVE_PERIOD, USER_QUERY_LIMIT, draw_duration, draw_log_millis};
use crate::store::STORE_EPOCH;
use crate::timeline::{Time, Timeline};
use crate::workload::{QueryShape, Row};
use crate::world::{Occurrence, World};

pub(crate) const TABLE_NAME: &str = "lake.table";
pub(crate) const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);
const BURST_PERIOD: Duration = Duration::from_millis(100);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) enum ClientStep {
    Submit,
    /// The catalog answers for an unchecked query at this node.
    CheckSnapshots(NodeId),
    Reattach,
    Poll {
        is_cancel: bool,
    },
}

#[derive(Clone)]
pub(crate) struct Query {
    /// It differs from `submitted_id` once the query has chosen a shared manifest.
    pub(crate) id: QueryId,
    pub(crate) submitted_id: QueryId,
    pub(crate) trial_ids: Vec<QueryId>,
    /// It stays [`AcceptRule::Unchecked`] if the snapshots are stale.
    pub(crate) accept_rule: AcceptRule,
    pub(crate) shape: QueryShape,
    pub(crate) statement_timeout: Option<Duration>,
    pub(crate) is_cancel_planned: bool,
    pub(crate) submitted_at: Option<Time>,
    /// The header that a client was first shown.
    pub(crate) acknowledged: Option<QueryHeader>,
    class: WorkloadClass,
    is_in_burst: bool,
    /// A client that never reattaches leaves its query to the standby and the sweep.
    will_reattach: bool,
    waiting_at: BTreeSet<NodeId>,
}

impl Query {
    pub(crate) fn generate(
        random: &mut SmallRng,
        timeline: &mut Timeline<Occurrence>,
        index: usize,
        retention: Duration,
        burst_start: Option<Time>,
    ) -> Self {
        let id = create_query_id(random.random::<u128>() as u64, STORE_EPOCH, retention, 0);
        let query = Self {
            id,
            submitted_id: id,
            trial_ids: Vec::new(),
            shape: match burst_start {
                Some(_) => QueryShape::generate_short(random),
                None => QueryShape::generate(random),
            },
            statement_timeout: random
                .random_bool(0.05)
                .then(|| draw_log_millis(random, 10.0, 20_000.0)),
            is_cancel_planned: random.random_bool(0.1),
            submitted_at: None,
            acknowledged: None,
            class: if random.random_bool(0.6) {
                WorkloadClass::Dashboard
            } else {
                WorkloadClass::Analyst
            },
            is_in_burst: burst_start.is_some(),
            accept_rule: match (random.random_bool(0.25), index % 3) {
                (true, _) => AcceptRule::Keyed,
                (false, 1) => AcceptRule::Unchecked,
                (false, 2) if burst_start.is_none() => AcceptRule::Immediate,
                (false, _) => AcceptRule::IfSlow,
            },
            will_reattach: random.random_bool(0.6),
            waiting_at: BTreeSet::new(),
        };
        let start = match burst_start {
            Some(start) => start + draw_duration(random, BURST_PERIOD),
            None => draw_duration(random, ACTIVE_PERIOD),
        };
        query.schedule_steps(random, timeline, index, start);
        query
    }

    fn schedule_steps(
        &self,
        random: &mut SmallRng,
        timeline: &mut Timeline<Occurrence>,
        index: usize,
        start: Time,
    ) {
        timeline.schedule_at(start, Occurrence::Client(index, ClientStep::Submit));
        let mut later_steps = vec![ClientStep::Poll { is_cancel: self.is_cancel_planned }];
        later_steps.extend([ClientStep::Poll { is_cancel: false }; 3]);
        later_steps.extend([ClientStep::Reattach; 2]);
        if self.accept_rule == AcceptRule::Keyed {
            later_steps.extend([ClientStep::Submit; 2]);
        }
        for step in later_steps {
            timeline.schedule_at(
                start + draw_log_millis(random, 10.0, 10_000.0),
                Occurrence::Client(index, step),
            );
        }
    }
}

impl World {
    pub(crate) fn find_query_index(&self, query_id: QueryId) -> usize {
        self.queries
            .iter()
            .position(|it| {
                [it.id, it.submitted_id].contains(&query_id) || it.trial_ids.contains(&query_id)
            })
            .expect("only submitted IDs occur")
    }

    pub(crate) fn is_in_burst(&self, index: usize) -> bool {
        self.queries[index].is_in_burst
    }

    pub(crate) fn run_client(&mut self, index: usize, step: ClientStep) -> Result<(), String> {
        if let ClientStep::CheckSnapshots(node_id) = step {
            return self.check_snapshots(index, node_id);
        }
        let Some(node_id) = self.choose_serving_node() else {
            if matches!(step, ClientStep::Reattach) {
                self.schedule_reattach(index);
            }
            return Ok(());
        };
        let is_in_burst = self.is_in_burst(index);
        let query = &mut self.queries[index];
        let query_id = query.id;
        match step {
            // Only the queries of one node can share a write.
            ClientStep::Submit if is_in_burst && query.submitted_at.is_none() => {
                let burst_node = self.burst_node.filter(|id| self.is_serving(*id));
                self.burst_node = burst_node.or(Some(node_id));
                self.submit_query(index, burst_node.unwrap_or(node_id))
            }
            ClientStep::Submit => self.submit_query(index, node_id),
            ClientStep::CheckSnapshots(_) => Ok(()),
            ClientStep::Reattach if query.acknowledged.is_none() => Ok(()),
            ClientStep::Reattach => {
                query.waiting_at.insert(node_id);
                self.run_step(node_id, Step::Event(Event::OutcomeRequested(query_id)))
            }
            ClientStep::Poll { is_cancel } => {
                let purpose =
                    LookupPurpose { is_cancel, was_acknowledged: query.acknowledged.is_some() };
                self.nodes[&node_id].spawn_task(|ledger| async move {
                    Step::LookedUp(query_id, ledger.look_up(query_id).await, purpose)
                });
                self.run_tasks(node_id)
            }
        }
    }

    fn submit_query(&mut self, index: usize, node_id: NodeId) -> Result<(), String> {
        let (submission, now) = (self.plan_submission(index, node_id), self.get_now());
        let headers = self.nodes.values().flat_map(|it| it.scheduler.list_unfinished_headers());
        let mut unfinished_ids: BTreeSet<_> = headers.map(|header| header.query_id).collect();
        unfinished_ids.remove(&submission.header.query_id);
        let node = self.nodes.get_mut(&node_id).expect("the chosen node is alive");
        let submitted_count = self.queries.iter().filter(|it| it.submitted_at.is_some()).count();
        let query = &mut self.queries[index];
        let is_limited =
            self.scenario.has_query_limit() && unfinished_ids.len() >= USER_QUERY_LIMIT;
        if is_limited && submitted_count >= USER_QUERY_LIMIT {
            self.checker.refused_count += 1;
            return Ok(());
        }
        if is_limited
            || node.scheduler.check_planned_query(node.read_clock(now), &submission)
                != Poll::Ready(Ok(()))
        {
            return Err(format!("query {} was refused without an overload", query.id));
        }
        query.submitted_at.get_or_insert(now);
        query.waiting_at.insert(node_id);
        if query.accept_rule == AcceptRule::Unchecked {
            let step = Occurrence::Client(index, ClientStep::CheckSnapshots(node_id));
            self.timeline.schedule_after(draw_log_millis(&mut self.random, 1.0, 3000.0), step);
        }
        self.run_step(node_id, Step::Event(Event::Submitted(submission)))
    }

    /// A query on stale snapshots is submitted again under a new ID.
    fn check_snapshots(&mut self, index: usize, node_id: NodeId) -> Result<(), String> {
        let (query, are_current) = (&mut self.queries[index], self.random.random_bool(0.7));
        if are_current {
            query.accept_rule = AcceptRule::IfSlow;
        } else {
            query.waiting_at.clear();
        }
        let event = Event::SnapshotsChecked { query_id: query.id, are_current };
        if !are_current {
            self.resubmit_query(index);
        }
        self.run_step(node_id, Step::Event(event))
    }

    fn resubmit_query(&mut self, index: usize) {
        let id =
            create_query_id(self.random.random(), STORE_EPOCH, self.scenario.get_retention(), 0);
        let query = Query {
            id,
            submitted_id: id,
            accept_rule: AcceptRule::IfSlow,
            submitted_at: None,
            ..self.queries[index].clone()
        };
        // The deadline of `verify_progress` counts the work once.
        self.queries[index].shape.total_work = Duration::ZERO;
        let now = self.get_now();
        query.schedule_steps(&mut self.random, &mut self.timeline, self.queries.len(), now);
        self.queries.push(query);
    }

    /// Has any node repeat a failed write of shared manifests, and shows them if that succeeds.
    pub(crate) fn confirm_commit(&mut self, manifests: Arc<[Arc<Manifest>]>) -> Result<(), String> {
        for manifest in manifests.iter() {
            let index = self.find_query_index(manifest.header.query_id);
            self.queries[index].waiting_at.clear();
        }
        let Some(node_id) = self.choose_serving_node() else { return Ok(()) };
        self.nodes[&node_id].spawn_task(|ledger| async move {
            let is_committed = ledger.commit_shared(&manifests).await.is_ok();
            Step::Confirmed(if is_committed { manifests.to_vec() } else { Vec::new() })
        });
        self.run_tasks(node_id)
    }

    fn plan_submission(&mut self, index: usize, node_id: NodeId) -> Submission {
        let now = self.get_now();
        let snapshot = (now.as_millis() / SNAPSHOT_INTERVAL.as_millis()) as u8;
        let node = &self.nodes[&node_id];
        let query = &self.queries[index];
        // The wall clock may be anything.
        let priority = Priority { class: query.class, accepted_at_micros: self.random.random() };
        let mut header = QueryHeader {
            snapshots: [(TABLE_NAME.to_owned(), snapshot.to_string())].into(),
            statement_timeout: query.statement_timeout,
            ..node.create_header(now, query.id, priority)
        };
        let (mut graph, accept_rule) = (query.shape.plan_graph(snapshot), query.accept_rule);
        self.plan_write(index, &mut header, &mut graph);
        Submission {
            header: Arc::new(header),
            graph: Arc::new(graph),
            accept_rule,
            planning_time: Duration::ZERO,
        }
    }

    pub(crate) fn notify_client(
        &mut self,
        node_id: NodeId,
        query_id: QueryId,
        progress: Result<Progress>,
    ) -> Result<(), String> {
        let index = self.find_query_index(query_id);
        match progress {
            Ok(Progress::Accepted { header, .. }) => {
                self.verify_accepted(index, &header)?;
                self.queries[index].waiting_at.insert(node_id);
                self.schedule_step(
                    node_id,
                    Duration::ZERO,
                    Step::Event(Event::OutcomeRequested(query_id)),
                );
            }
            Ok(Progress::Finished(manifest)) => {
                self.queries[index].waiting_at.remove(&node_id);
                self.receive_outcome(node_id, manifest)?;
            }
            Err(error) => {
                let was_waiting = self.queries[index].waiting_at.remove(&node_id);
                if was_waiting && error.kind.is_transient() {
                    self.schedule_reattach(index);
                } else if was_waiting && !self.may_have_expired(index) {
                    return Err(format!("a client of query {query_id} was told: {error}"));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn receive_outcome(
        &mut self,
        node_id: NodeId,
        manifest: Arc<Manifest>,
    ) -> Result<(), String> {
        let query_id = manifest.header.query_id;
        self.verify_outcome(self.find_query_index(query_id), &manifest)?;
        if let Outcome::Succeeded(result) = manifest.outcome.clone() {
            self.nodes[&node_id].spawn_task(|ledger| async move {
                let chunks = match &result.files[..] {
                    [] => Ok(vec![result.inline]),
                    files => {
                        let read_file = async |file: &ResultFile| {
                            file.decompress_content(ledger.read_result_file(file).await?)
                        };
                        try_join_all(files.iter().map(read_file)).await
                    }
                };
                Step::ResultRead(
                    query_id,
                    chunks
                        .map(|chunks| chunks.iter().flat_map(|chunk| decode_rows(chunk)).collect()),
                )
            });
        }
        Ok(())
    }

    pub(crate) fn handle_lookup(
        &mut self,
        node_id: NodeId,
        query_id: QueryId,
        lookup: Result<Lookup>,
        purpose: LookupPurpose,
    ) -> Result<(), String> {
        let index = self.find_query_index(query_id);
        match lookup {
            Ok(Lookup::Finished(manifest)) => self.receive_outcome(node_id, manifest),
            Ok(Lookup::Running(query)) => {
                self.verify_accepted(index, &query.header)?;
                if !purpose.is_cancel {
                    return Ok(());
                }
                self.handle_event(
                    node_id,
                    Event::Cancelled { header: query.header, driver: query.epoch.driver },
                )
            }
            Ok(Lookup::Unknown) if purpose.was_acknowledged && !self.may_have_expired(index) => {
                Err(format!("accepted query {query_id} was reported as unknown"))
            }
            Ok(Lookup::Unknown) | Err(_) => Ok(()),
        }
    }

    pub(crate) fn disconnect_clients(&mut self, node_id: NodeId) {
        for index in 0..self.queries.len() {
            if self.queries[index].waiting_at.remove(&node_id) {
                self.schedule_reattach(index);
            }
        }
    }

    /// Returns whether a client still waits for the query on some node.
    pub(crate) fn has_waiting_client(&self, index: usize) -> bool {
        !self.queries[index].waiting_at.is_empty()
    }

    fn schedule_reattach(&mut self, index: usize) {
        if self.queries[index].will_reattach && self.queries[index].acknowledged.is_some() {
            let delay = draw_log_millis(&mut self.random, 1.0, 2000.0);
            self.timeline.schedule_after(delay, Occurrence::Client(index, ClientStep::Reattach));
        }
    }
}

pub(crate) fn decode_rows(chunk: &[u8]) -> Vec<Row> {
    postcard::from_bytes(chunk).expect("a chunk holds encoded rows")
}
