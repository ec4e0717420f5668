//! Runs in which the queries are writes, which the production protocol commits to a simulated `catalog`.
//!
//! A write's last two stages write files and commit them. Its result has the rows of the files that it
//! committed, so the `checker` of queries verifies those, and this module that the catalog agrees.

mod catalog;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use shoal_commit::{Change, FileLayout, WritePlan, commit_files, find_next_sequence_number};
use shoal_core::{AttemptId, Error, ErrorKind, NodeId, QueryGraph, QueryId, Result};
use shoal_ledger::{Manifest, Outcome, QueryHeader, WriteMarker, WriteResolver, WrittenTable};
use shoal_scheduler::AcceptRule;

use self::catalog::{CATALOG_DIRECTORY, CatalogClient, DataFile, TABLE_NAMES, Version, list_rows};
use crate::node::Step;
use crate::store::create_ledger_identity;
use crate::workload::{QueryShape, Row};
use crate::world::World;

/// What the protocol may add to a query's time: it waits this long to learn whether a request applied.
const COMMIT_PERIOD: Duration = Duration::from_secs(65);

/// Marks a second plan of a query, which its accept record does not name.
const UNACCEPTED_COMMAND: &str = "unaccepted";

/// The writes of a run.
#[derive(Default)]
pub(crate) struct Writes {
    clients: BTreeMap<NodeId, Arc<CatalogClient>>,
    /// Each submission has a plan of its own, whose ID is at the end of its last two fragments.
    plans: BTreeMap<u64, WritePlan>,
    /// The attempts whose operator has run.
    finished_attempts: BTreeSet<AttemptId>,
    file_count: u64,
    sent_requests: Arc<Mutex<Vec<String>>>,
    /// The plans that another ledger has accepted, of which the simulated one is a copy.
    copied_plans: BTreeSet<u64>,
}

impl World {
    /// Turns every query but those of the burst into a write.
    pub(crate) fn with_writes(mut self) -> Self {
        for query in &mut self.queries[..self.scenario.query_count] {
            (query.shape, query.accept_rule) =
                (QueryShape::generate_write(&mut self.random), AcceptRule::Keyed);
            query.is_cancel_planned |= self.random.random_bool(0.2);
        }
        self.writes = Some(Writes::default());
        self
    }

    pub(crate) fn is_write(&self, index: usize) -> bool {
        self.writes.is_some() && index < self.scenario.query_count
    }

    pub(crate) fn get_commit_period(&self) -> Duration {
        if self.writes.is_some() { COMMIT_PERIOD } else { Duration::ZERO }
    }

    /// Lets a new process end writes, and starts another engine beside it.
    pub(crate) fn start_writer(&mut self, node_id: NodeId) {
        let (Some(writes), node) = (&mut self.writes, &self.nodes[&node_id]) else { return };
        let random = SmallRng::seed_from_u64(self.random.random()).into();
        let client = Arc::new(CatalogClient {
            ledger: node.ledger.clone(),
            store: node.store.clone(),
            random,
            sent_requests: writes.sent_requests.clone(),
        });
        node.ledger.set_write_resolver(Arc::downgrade(&(client.clone() as Arc<dyn WriteResolver>)));
        writes.clients.retain(|id, _| self.nodes.contains_key(id));
        writes.clients.insert(node_id, client.clone());
        if node.machine < 2 {
            node.spawn_task(|_| async move {
                client.run_foreign_writer().await;
                Step::CollectedGarbage
            });
        }
    }

    /// Plans the write of query `index`, if it is one, on the current state of its table.
    pub(crate) fn plan_write(
        &mut self,
        index: usize,
        header: &mut QueryHeader,
        graph: &mut QueryGraph,
    ) {
        if !self.is_write(index) {
            return;
        }
        let (id, name) = (self.random.random::<u64>() >> 1, TABLE_NAMES[index % TABLE_NAMES.len()]);
        let table = self.list_versions(name).pop().unwrap_or_default();
        let change = match table.find_uuid().map(str::to_owned) {
            None => Change::CreateTable {
                staged: json!({"table-uuid": id.to_string()}),
                may_exist: false,
            },
            Some(uuid) if self.random.random_bool(0.1) => {
                Change::Drop { uuid, expected_fields: Default::default() }
            }
            Some(uuid) => Change::UpdateTable {
                uuid,
                expected_fields: Value::Null,
                keeps_rows: false,
                read_snapshot_id: None,
                updates: Vec::new(),
            },
        };
        let directory_url = format!("tables/{id}");
        let is_copied = self.random.random_bool(0.05);
        header.write = Some(WriteMarker {
            plan_id: id,
            directory_url: Some(directory_url.clone()),
            binding: None,
            generation: None,
            ledger_identity: Some(create_ledger_identity(if is_copied {
                "other"
            } else {
                "original"
            })),
            table: Some(WrittenTable {
                namespace: String::new(),
                name: name.to_owned(),
                uuid: table.find_uuid().map_or(id.to_string(), str::to_owned),
                metadata_url: String::new(),
                min_sequence_number: find_next_sequence_number(&table.metadata),
                is_new: table.find_uuid().is_none(),
            }),
        });
        for stage in graph.stages.iter_mut().rev().take(2) {
            stage.is_deterministic = false;
            stage.fragment = [&stage.fragment[..], &id.to_le_bytes()].concat().into();
        }
        let layout = FileLayout {
            directory_url,
            metadata_url: String::new(),
            schema: Value::Null,
            spec: Value::Null,
            clauses: Vec::new(),
            row_changes: None,
        };
        let (command, namespace, name) =
            (header.query_id.to_string(), String::new(), name.to_owned());
        let plan = WritePlan {
            id,
            command,
            namespace,
            name,
            change,
            layout: Some(layout),
            key: None,
            staged_files: None,
        };
        let writes = self.writes.as_mut().expect("the query is a write");
        writes.copied_plans.extend(is_copied.then_some(id));
        writes.plans.insert(id, plan);
    }

    /// Returns `buckets` if they are the attempt's output. Otherwise it starts to write or to commit them,
    /// which goes on even if the attempt is aborted, and finishes the attempt again.
    pub(crate) fn run_write_operator(
        &mut self,
        node_id: NodeId,
        attempt_id: AttemptId,
        mut buckets: Vec<Vec<Row>>,
    ) -> Option<Vec<Vec<Row>>> {
        let node = &self.nodes[&node_id];
        let assignment = &node.attempts.get(&attempt_id)?.0;
        let (query_id, index) = (assignment.query_id, self.find_query_index(assignment.query_id));
        let is_commit = self.queries[index].shape.is_result_stage(assignment.stage);
        let plan_id = assignment.fragment.last_chunk().copied().map(u64::from_le_bytes);
        let Some(writes) = &mut self.writes else { return Some(buckets) };
        let plan = plan_id.and_then(|it| writes.plans.get(&it)).cloned();
        let Some(plan) = plan.filter(|_| writes.finished_attempts.insert(attempt_id)) else {
            return Some(buckets);
        };
        let (client, directory_url) =
            (writes.clients[&node_id].clone(), format!("tables/{}", plan.id));
        writes.file_count += 1;
        let file_number = writes.file_count;
        if !is_commit && file_number.is_multiple_of(8) {
            let (client, command) = (client.clone(), UNACCEPTED_COMMAND.to_owned());
            let other_plan = WritePlan { id: plan.id ^ 1, command, ..plan.clone() };
            node.spawn_task(|_| async move {
                _ = commit_files(&*client, query_id, other_plan, Vec::new()).await;
                Step::CollectedGarbage
            });
        }
        node.spawn_task(|_| async move {
            let outcome: Result<_> = if is_commit {
                let mut files = BTreeMap::<_, Vec<Row>>::new();
                for row in buckets.concat() {
                    files.entry(format!("{directory_url}/{}", row.noise)).or_default().push(row);
                }
                let files = files.into_iter().map(|(url, rows)| DataFile { url, rows }).collect();
                commit_files(&*client, query_id, plan, files)
                    .await
                    .map(|it| vec![list_rows(&it.files)])
            } else {
                buckets.iter_mut().flatten().for_each(|row| row.noise = file_number);
                client.write_file(&format!("{directory_url}/{file_number}")).await.map(|()| buckets)
            };
            match outcome {
                Ok(buckets) => Step::FinishAttempt(attempt_id, buckets),
                Err(error) => Step::Uploaded(attempt_id, Vec::new(), Err(error)),
            }
        });
        None
    }

    /// A write is in the catalog once if it has succeeded, never if it has failed, and else at most once.
    pub(crate) fn verify_writes(
        &mut self,
        manifests: &BTreeMap<QueryId, Manifest>,
    ) -> Result<u64, String> {
        let versions = TABLE_NAMES.map(|name| self.list_versions(name)).concat();
        if versions.iter().any(|it| it.author.as_deref() == Some(UNACCEPTED_COMMAND)) {
            return Err("a plan has committed under another plan's accept record".to_owned());
        }
        let mut unknown_count = 0;
        for index in Vec::from_iter((0..self.queries.len()).filter(|it| self.is_write(*it))) {
            let query_id = self.queries[index].id;
            let author = Some(query_id.to_string());
            let commits = Vec::from_iter(versions.iter().filter(|it| it.author == author));
            if !self.may_have_expired(index) {
                self.verify_requests(query_id)?;
            }
            let manifest = manifests.get(&query_id);
            let plan_id = manifest.and_then(|it| it.header.write.as_ref()).map(|it| it.plan_id);
            let plan =
                plan_id.map(|it| &self.writes.as_ref().expect("the query is a write").plans[&it]);
            let expected_counts = match (manifest.map(|it| &it.outcome), plan.map(|it| &it.change))
            {
                _ if plan_id.is_some_and(|id| {
                    self.writes.as_ref().is_some_and(|it| it.copied_plans.contains(&id))
                }) =>
                {
                    if !matches!(
                        manifest.map(|it| &it.outcome),
                        Some(Outcome::Failed(Error { kind: ErrorKind::UnknownOutcome, .. }))
                    ) {
                        return Err(format!(
                            "write {query_id} has a definite outcome on a copy of its ledger"
                        ));
                    }
                    0..=0
                }
                (Some(Outcome::Failed(Error { kind: ErrorKind::UnknownOutcome, .. })), _) => {
                    unknown_count += 1;
                    0..=1
                }
                // A drop also succeeds if another has removed its table.
                (Some(Outcome::Succeeded(_)), Some(Change::Drop { uuid, .. })) => {
                    usize::from(self.has_table(uuid)) * 2..=1
                }
                (Some(Outcome::Succeeded(_)), _) => 1..=1,
                (Some(_), _) => 0..=0,
                (None, _) => 0..=usize::from(self.may_have_expired(index)),
            };
            if !expected_counts.contains(&commits.len()) {
                let outcome = manifest.map(|it| match &it.outcome {
                    Outcome::Succeeded(_) => "success".to_owned(),
                    Outcome::Failed(error) | Outcome::Cancelled(error) => error.to_string(),
                });
                return Err(format!(
                    "write {query_id} has applied {} times, and its outcome is {outcome:?}",
                    commits.len()
                ));
            }
            for Version { files, manifest_url, .. } in commits {
                let mut urls = files.iter().map(|it| &it.url).chain([manifest_url]);
                if let Some(url) = urls.find(|it| self.objects.get_object(it).is_none()) {
                    return Err(format!("write {query_id} has committed {url}, which is deleted"));
                } else if manifest.is_some() {
                    self.verify_result(query_id, Ok(list_rows(files)))?;
                }
            }
        }
        Ok(unknown_count)
    }

    /// Each request that was sent has a step of its own.
    fn verify_requests(&self, query_id: QueryId) -> Result<(), String> {
        let (author, step_infix) = (query_id.to_string(), format!("{query_id}.step-"));
        let sent_requests =
            self.writes.as_ref().expect("the query is a write").sent_requests.lock();
        let sent_count = sent_requests.iter().filter(|it| **it == author).count();
        let entries = self.objects.list_directory("results");
        let steps = entries
            .iter()
            .filter(|it| it.key.contains(&step_infix))
            .filter_map(|it| self.objects.get_object(&it.key));
        let step_count =
            steps.filter(|it| String::from_utf8_lossy(it).contains("{\"Request\":")).count();
        if sent_count > step_count {
            return Err(format!(
                "write {query_id} has sent {sent_count} requests, and recorded {step_count}"
            ));
        }
        Ok(())
    }

    fn has_table(&self, uuid: &str) -> bool {
        let mut current = TABLE_NAMES.into_iter().filter_map(|name| self.list_versions(name).pop());
        current.any(|it| it.find_uuid() == Some(uuid))
    }

    fn list_versions(&self, name: &str) -> Vec<Version> {
        let entries = self.objects.list_directory(&format!("{CATALOG_DIRECTORY}/{name}"));
        entries
            .iter()
            .filter_map(|it| self.objects.get_object(&it.key))
            .map(|it| Version::decode(it))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn quick_seeds_commit_each_write_exactly_once() {
        let statistics = crate::run_seeds(0..300, true).unwrap();
        assert!(
            statistics.succeeded_count > 300 && statistics.takeover_count > 50,
            "{statistics:?}"
        );
        assert!(statistics.unknown_outcome_count > 0, "{statistics:?}");
    }
}
