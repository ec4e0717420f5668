//! Checks what clients are told against the promises, using the store's contents as the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use shoal_core::{AttemptId, ErrorKind, NodeId, QueryId, Result};
use shoal_ledger::{Epoch, Manifest, Outcome, Period, QueryHeader};
use shoal_scheduler::AcceptRule;

use crate::clients::{TABLE_NAME, TAKEOVER_TIMEOUT, decode_rows};
use crate::scenario::FAULTS_END;
use crate::timeline::Time;
use crate::workload::Row;
use crate::world::World;

/// After the faults end, a query may take this long beyond the work of all queries together.
const RECOVERY_PERIOD: Duration = Duration::from_secs(45);

/// Totals over one or more runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Queries whose rows were saved, and were right. Those of the burst are not counted.
    pub succeeded_count: u64,
    /// Queries that ended by their own error, a statement timeout or a cancellation.
    pub expected_failure_count: u64,
    /// Queries that were failed because of the faults.
    pub fault_failure_count: u64,
    /// Epochs after the first.
    pub takeover_count: u64,
    /// Batches that started to run.
    pub attempt_count: u64,
    /// Processes that ended.
    pub death_count: u64,
    /// Submissions that admission refused.
    pub refused_count: u64,
    /// Result files that attempts wrote.
    pub upload_count: u64,
    /// Queries that were committed without an accept record, after another in the same write.
    pub shared_count: u64,
    /// Runs of keyed queries under a private ID.
    pub trial_count: u64,
    /// Writes of which the catalog no longer showed whether they had applied.
    pub unknown_outcome_count: u64,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.succeeded_count += other.succeeded_count;
        self.expected_failure_count += other.expected_failure_count;
        self.fault_failure_count += other.fault_failure_count;
        self.takeover_count += other.takeover_count;
        self.attempt_count += other.attempt_count;
        self.death_count += other.death_count;
        self.refused_count += other.refused_count;
        self.upload_count += other.upload_count;
        self.shared_count += other.shared_count;
        self.trial_count += other.trial_count;
        self.unknown_outcome_count += other.unknown_outcome_count;
    }
}

/// What has happened in a run, as seen from outside the nodes.
#[derive(Default)]
pub(crate) struct Checker {
    attempts: BTreeSet<AttemptId>,
    deaths: BTreeMap<NodeId, Time>,
    /// For each query with an accept record, the drivers that have not released it, by epoch.
    drivers: BTreeMap<QueryId, BTreeMap<u32, NodeId>>,
    /// The first manifest of each query.
    manifests: BTreeMap<QueryId, Manifest>,
    /// When the store received each of `manifests`.
    commit_times: BTreeMap<QueryId, Time>,
    takeover_count: u64,
    pub(crate) refused_count: u64,
    long_pauses_end: Time,
}

impl Checker {
    pub(crate) fn record_attempt(&mut self, attempt_id: AttemptId) -> Result<(), String> {
        if self.attempts.insert(attempt_id) {
            Ok(())
        } else {
            Err(format!("{attempt_id:?} ran twice"))
        }
    }

    pub(crate) fn record_death(&mut self, now: Time, node_id: NodeId) {
        self.deaths.insert(node_id, now);
    }

    pub(crate) fn record_long_pause(&mut self, until: Time) {
        self.long_pauses_end = self.long_pauses_end.max(until);
    }

    pub(crate) fn record_write(&mut self, now: Time, key: &str, value: &[u8]) {
        let parse_query_id = || -> QueryId {
            key.split('/').nth(1).and_then(|id| id.parse().ok()).expect("the key names a query")
        };
        if key.starts_with("active/") {
            let header: QueryHeader = parse_record(value).0;
            self.drivers.entry(header.query_id).or_insert([(0, header.accepted_by)].into());
        } else if key.ends_with(".epoch") {
            self.takeover_count += 1;
            let epoch: Epoch = parse_record(value).0;
            self.drivers.entry(parse_query_id()).or_default().insert(epoch.number, epoch.driver);
        } else if let Some((_, number)) = key.split_once("/released-") {
            let number = number.parse().expect("the key names an epoch");
            self.drivers.entry(parse_query_id()).or_default().remove(&number);
        } else if key.ends_with(".manifest") {
            for manifest in parse_manifests(value) {
                self.commit_times.entry(manifest.header.query_id).or_insert(now);
                self.manifests.entry(manifest.header.query_id).or_insert(manifest);
            }
        }
    }
}

/// Reads a record as `docs/contributing/ledger-format.md` describes it, without the ledger's own decoder.
fn parse_record<T: DeserializeOwned>(bytes: &[u8]) -> (T, &[u8]) {
    #[derive(Deserialize)]
    struct Envelope<T> {
        record: T,
    }
    let line_end =
        bytes.iter().position(|&byte| byte == b'\n').expect("a record has a header line");
    let envelope: Envelope<T> =
        serde_json::from_slice(&bytes[..line_end]).expect("the header is JSON");
    (envelope.record, &bytes[line_end + 1..])
}

/// The bits of an ID that hold its index in a shared manifest.
const SHARED_INDEX_MASK: u128 = 0xf << 31;

fn parse_manifests(bytes: &[u8]) -> Vec<Manifest> {
    let (serde_json::Value::Array(sizes), mut body) = parse_record(bytes) else {
        return vec![parse_manifest(bytes)];
    };
    let records = sizes.iter().map(|size| body.split_off(..size.as_u64()? as usize));
    records.map(|record| parse_manifest(record.expect("the body has each size"))).collect()
}

fn parse_manifest(bytes: &[u8]) -> Manifest {
    let (mut manifest, body) = parse_record::<Manifest>(bytes);
    if let Outcome::Succeeded(result) = &mut manifest.outcome {
        result.inline = body.to_vec().into();
    }
    manifest
}

impl World {
    pub(crate) fn may_have_expired(&self, index: usize) -> bool {
        let (query, retention) = (&self.queries[index], self.scenario.get_retention());
        query.submitted_at.is_some_and(|submitted_at| {
            // The period starts at the commit, unless the commit may have been late.
            let committed_at = self.checker.commit_times.get(&query.id).copied();
            let period_start = committed_at.filter(|&time| time <= submitted_at + retention);
            self.get_now() > period_start.unwrap_or(submitted_at) + retention
        })
    }

    /// P2 and P3: a query has records under one ID only, and none until its snapshots are confirmed.
    pub(crate) fn verify_paths(&self) -> Result<(), String> {
        let Checker { drivers, manifests, .. } = &self.checker;
        let has_record = |id| drivers.contains_key(&id) || manifests.contains_key(&id);
        for query in &self.queries {
            if query.id != query.submitted_id && has_record(query.submitted_id) {
                return Err(format!("query {} took both paths", query.id));
            }
            if query.trial_ids.iter().copied().any(has_record) {
                return Err(format!("a trial of query {} has a record", query.id));
            }
            if query.accept_rule == AcceptRule::Unchecked && has_record(query.id) {
                return Err(format!("query {} was recorded on unconfirmed snapshots", query.id));
            }
        }
        Ok(())
    }

    /// P2 and P3: a client learns only of a durable query, and always of the same snapshots.
    pub(crate) fn verify_accepted(
        &mut self,
        index: usize,
        header: &QueryHeader,
    ) -> Result<(), String> {
        let query = &mut self.queries[index];
        if !self.checker.drivers.contains_key(&query.id)
            && !self.checker.manifests.contains_key(&query.id)
        {
            return Err(format!("query {} was acknowledged before it was durable", query.id));
        }
        if query.acknowledged.get_or_insert_with(|| header.clone()) != header {
            return Err(format!("query {} was shown with two different accept records", query.id));
        }
        Ok(())
    }

    /// P3: a client is shown only the first manifest that the store received.
    pub(crate) fn verify_outcome(
        &mut self,
        index: usize,
        manifest: &Manifest,
    ) -> Result<(), String> {
        let query_id = manifest.header.query_id;
        match self.checker.manifests.get(&query_id) {
            None => {
                return Err(format!("the outcome of query {query_id} was sent before its commit"));
            }
            Some(first) if first != manifest => {
                return Err(format!("query {query_id} had two outcomes"));
            }
            Some(_) => {}
        }
        self.verify_accepted(index, &manifest.header)
    }

    /// P1: the rows are those of one machine on the pinned snapshot.
    pub(crate) fn verify_result(
        &mut self,
        query_id: QueryId,
        rows: Result<Vec<Row>>,
    ) -> Result<(), String> {
        let index = self.find_query_index(query_id);
        let rows = match rows {
            Ok(rows) => rows,
            Err(error) if error.kind.is_transient() || self.may_have_expired(index) => {
                return Ok(());
            }
            Err(error) => {
                return Err(format!("the saved result of query {query_id} is unreadable: {error}"));
            }
        };
        let snapshot = self.checker.manifests[&query_id].header.snapshots[TABLE_NAME]
            .parse()
            .expect("a number");
        let verdict = self.queries[index].shape.verify_rows(&mut self.random, snapshot, &rows);
        verdict.map_err(|cause| format!("query {query_id} gave a wrong answer: {cause}"))
    }

    /// P3: queries end in time. Returns whether all of them have, and their clients know it.
    pub(crate) fn verify_progress(&self) -> Result<bool, String> {
        let (now, checker) = (self.get_now(), &self.checker);
        let total_work: Duration = self.queries.iter().map(|query| query.shape.total_work).sum();
        let deadline = FAULTS_END.max(checker.long_pauses_end)
            + RECOVERY_PERIOD
            + 2 * total_work
            + self.get_commit_period();
        let mut have_all_ended = true;
        for (index, query) in self.queries.iter().enumerate() {
            let driver = checker.drivers.get(&query.id).and_then(|drivers| drivers.values().next());
            let is_running = driver.is_some()
                && !checker.manifests.contains_key(&query.id)
                && !self.may_have_expired(index);
            have_all_ended &= !is_running && !self.has_waiting_client(index);
            if (is_running || self.has_waiting_client(index)) && now > deadline {
                return Err(format!(
                    "query {} or its client made no progress after the faults ended",
                    query.id
                ));
            }
            let lost_at = driver.and_then(|driver| checker.deaths.get(driver));
            let is_overdue = lost_at.is_some_and(|&lost_at| {
                now > lost_at + TAKEOVER_TIMEOUT + self.get_commit_period()
            });
            // A long pause may stop the only nodes that there are.
            if is_running
                && is_overdue
                && query.acknowledged.is_some()
                && checker.long_pauses_end.is_zero()
            {
                return Err(format!(
                    "query {} has no outcome 60 s after losing its driver",
                    query.id
                ));
            }
        }
        Ok(have_all_ended)
    }

    /// P1 and P3 at the end of a run: the store alone still holds each first outcome, and is right.
    pub(crate) fn verify_saved_results(&mut self) -> Result<Statistics, String> {
        let mut statistics = Statistics {
            takeover_count: self.checker.takeover_count,
            attempt_count: self.checker.attempts.len() as u64,
            death_count: self.checker.deaths.len() as u64,
            refused_count: self.checker.refused_count,
            upload_count: self.uploaded_files.len() as u64,
            trial_count: self.queries.iter().map(|it| it.trial_ids.len() as u64).sum(),
            unknown_outcome_count: self.verify_writes(&self.checker.manifests.clone())?,
            ..Statistics::default()
        };
        for (query_id, manifest) in self.checker.manifests.clone() {
            let index = self.find_query_index(query_id);
            if self.may_have_expired(index) {
                continue;
            }
            let period = Period::from_id(query_id).expect("the ID is of format 3");
            let key_id = QueryId(query_id.0 & !SHARED_INDEX_MASK);
            statistics.shared_count += u64::from(key_id != query_id);
            let stored = self.objects.get_object(&format!("results/{period}/{key_id}.manifest"));
            if stored.is_none_or(|stored| !parse_manifests(stored).contains(&manifest)) {
                return Err(format!("the manifest of query {query_id} was lost or replaced"));
            }
            let query = &self.queries[index];
            match manifest.outcome {
                Outcome::Succeeded(result) => {
                    let files = result.files.iter().filter_map(|file| {
                        file.decompress_content(self.objects.get_object(&file.key)?.clone()).ok()
                    });
                    let chunks = files.chain([result.inline]).filter(|chunk| !chunk.is_empty());
                    let rows = chunks.flat_map(|chunk| decode_rows(&chunk)).collect();
                    self.verify_result(query_id, Ok(rows))?;
                    statistics.succeeded_count += u64::from(!self.is_in_burst(index));
                }
                Outcome::Cancelled(_) if query.is_cancel_planned => {
                    statistics.expected_failure_count += 1
                }
                Outcome::Failed(error) | Outcome::Cancelled(error) => match error.kind {
                    ErrorKind::DivisionByZero if query.shape.can_fail() => {
                        statistics.expected_failure_count += 1
                    }
                    ErrorKind::Cancelled if query.statement_timeout.is_some() => {
                        statistics.expected_failure_count += 1
                    }
                    ErrorKind::WriteConflict
                    | ErrorKind::DuplicateTable
                    | ErrorKind::UnknownOutcome
                        if self.is_write(index) =>
                    {
                        statistics.expected_failure_count += 1
                    }
                    ErrorKind::OutOfMemory
                        if !self.scenario.has_spill_space(manifest.header.priority.class) =>
                    {
                        statistics.fault_failure_count += 1;
                    }
                    ErrorKind::DriverLost | ErrorKind::Unavailable
                        if !self.scenario.is_harmless(manifest.header.priority.class) =>
                    {
                        statistics.fault_failure_count += 1;
                    }
                    _ => return Err(format!("query {query_id} failed without a cause: {error}")),
                },
            }
        }
        Ok(statistics)
    }
}
