//! Commits a write exactly once, whichever nodes try and however late their requests arrive.
//!
//! The nodes extend one sequence of steps in the ledger. The first step either fixes the files or aborts
//! the write. A node records each request before it sends it, and only that node sends it. The last step
//! is the outcome, and it is a failure only if no recorded request has applied or still can.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{Ledger, Lookup, QueryHeader, StoreTime, report_copied_write};

use crate::authority::{Authority, find_authority, mark_failure};
use crate::observation::{Observation, RequestState, find_request_state, observe_catalog};
use crate::steps::{History, SentRequest, Step, decode_files, encode_files};
use crate::unused_files::prepare_cleanup;
use crate::{Change, CommitEnvironment, KeyRecord, Reply, WritePlan, find_next_sequence_number};

/// After this time from the first step, no request is sent, and the outcome is recorded.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A commit that another node began ends this much earlier, so that its outcome precedes the takeover timeout.
const TAKEOVER_MARGIN: Duration = Duration::from_secs(8);
/// A node leaves another's request this long for its reply.
const REPLY_WAIT: Duration = Duration::from_secs(3);
/// A query that is unknown for this long has expired, or was never accepted.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(10);
/// The least timeout of a call to the catalog, for a query that is about to expire.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A write that has succeeded.
pub struct CommittedWrite<File> {
    /// The statement's first words.
    pub command: String,
    /// The files that it has added, except the staged ones.
    pub files: Vec<File>,
    /// [`crate::StagedFiles::affected_row_count`].
    pub staged_row_count: i64,
}

/// One node's attempt to bring a committing write to its end.
struct Commit<'a, E: CommitEnvironment> {
    environment: &'a E,
    header: &'a QueryHeader,
    authority: Authority,
    history: History<'a>,
    plan: WritePlan,
    files: Vec<E::File>,
    deadline: StoreTime,
    /// The uptime at which this node first saw the last step, and the number of steps then.
    progress: (Duration, usize),
    last_error: Option<Error>,
    /// This node's last refused request, with its sequence number, until the next observation.
    refused_request: Option<(i64, E::Request)>,
    /// An observation of the table has shown that this many of the first requests have not applied.
    settled_request_count: usize,
    /// Set in a task, which another node repeats after an error. It is the number of steps at its start.
    inherited_step_count: Option<usize>,
    /// Whether the catalog has confirmed a request of this node.
    has_confirmation: bool,
}

impl<E: CommitEnvironment> Commit<'_, E> {
    async fn run_to_end(&mut self) -> Result<Result<()>> {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            if let Some(outcome) = self.history.get_outcome() {
                return Ok(outcome);
            } else if self.progress.1 != self.history.steps.len() {
                self.progress = (self.history.ledger.get_uptime(), self.history.steps.len());
            }
            if !self.advance_commit().await? {
                let jitter = self.environment.draw_random_bits() as f64 / u64::MAX as f64;
                self.history.ledger.sleep(interval.mul_f64(0.5 + jitter)).await;
                interval = MAX_POLL_INTERVAL.min(interval * 3 / 2);
                self.history.read_steps().await?;
            }
        }
    }

    /// Returns `false` if the next try should wait. An error is the ledger's, or leaves the commit to another node.
    async fn advance_commit(&mut self) -> Result<bool> {
        let (environment, ledger) = (self.environment, self.history.ledger);
        // A write with an idempotency key needs its snapshot, which records the key.
        if self.files.is_empty()
            && self.header.write.as_ref().is_none_or(|it| it.binding.is_none())
            && matches!(self.plan.change, Change::UpdateTable { keeps_rows: true, .. })
        {
            return self.history.append_step(Step::Ended(Ok(()))).await;
        }
        let is_late = self.is_late();
        let requests = self.history.list_sent_requests();
        let can_write = self.authority == Authority::Write;
        if can_write && !requests.is_empty() {
            match self.limit_call(environment.settle_request(&self.plan, is_late)).await {
                Ok(None) => {}
                Ok(Some(Ok(()))) => return self.end_with_success(true, None).await,
                Ok(Some(Err(error))) => {
                    let pending_count = requests.iter().filter(|it| it.refusal.is_none()).count();
                    return self.handle_error(error, pending_count <= 1, true).await;
                }
                Err(error) => {
                    // A drop needs one call after the deadline, which renames its table back.
                    let is_drop = matches!(self.plan.change, Change::Drop { .. });
                    let is_late = if is_drop { is_late } else { self.is_late() };
                    return self.handle_error(error, false, is_late).await;
                }
            }
        }
        let observed =
            observe_catalog(environment, &self.plan, &requests, !self.files.is_empty(), can_write);
        let (observation, table) = match self.limit_call(observed).await {
            Ok(observed) => observed,
            Err(error) => {
                return self.handle_error(error, requests.is_empty(), self.is_late()).await;
            }
        };
        if let Observation::Applied = observation {
            return self.end_with_success(can_write && !requests.is_empty(), table.as_ref()).await;
        }
        let metadata = table.as_ref().map(|it| E::describe_object(it).1);
        if let Some(((number, request), table)) = self.refused_request.take().zip(table.as_ref())
            && find_request_state::<E>(table, number) == RequestState::Overtaken
        {
            environment.discard_request(request).await;
        }
        let states = Vec::from_iter(requests.iter().enumerate().map(|(index, request)| {
            let SentRequest { sequence_number, refusal } = request;
            let state = table
                .as_ref()
                .zip(*sequence_number)
                .map(|(it, number)| find_request_state::<E>(it, number));
            match (state, refusal) {
                (None, _) if index < self.settled_request_count => RequestState::Overtaken,
                // A proxy's first copy may have added its snapshot before the table was dropped.
                (None, _) if sequence_number.is_some() => RequestState::Unknown,
                // The catalog has refused it, and no object shows that it had applied before.
                (None | Some(RequestState::Open), Some(_)) => RequestState::Overtaken,
                (state, _) => state.unwrap_or(RequestState::Unknown),
            }
        }));
        let is_settled = states.iter().all(|it| *it == RequestState::Overtaken);
        if is_settled && metadata.is_some() {
            self.settled_request_count = requests.len();
        }
        let base = match observation {
            Observation::Invalid(error) => {
                // Waiting cannot show more once the table is gone and each request has its reply.
                let is_final = !is_settled
                    && metadata.is_none()
                    && requests.iter().all(|it| it.refusal.is_some());
                return self.handle_error(error, is_settled, is_late || is_final).await;
            }
            Observation::Possible(base) => base,
            Observation::Applied => unreachable!("the write has ended"),
        };
        // Java's REST server answers 400 if a commit to another branch has taken the sequence number.
        let last_number = requests.last().and_then(|it| it.sequence_number);
        let is_overtaken = last_number < metadata.map(find_next_sequence_number);
        if let Some(Step::Rejection { error, is_unsent, .. }) = self.history.steps.last()
            // The store may have refused only the node of an earlier attempt.
            && (error.kind != ErrorKind::PermissionDenied
                || self.inherited_step_count != Some(self.history.steps.len()))
            && let is_conflict = (error.kind == ErrorKind::WriteConflict
                || error.kind == ErrorKind::InvalidParameter && !is_unsent && is_overtaken)
            && (is_late || !error.kind.is_transient() && !is_conflict)
        {
            return self.handle_error(error.clone(), is_settled, is_late).await;
        } else if is_late || self.authority == Authority::Unverified {
            let error = self.last_error.clone().unwrap_or_else(|| {
                Error::new(ErrorKind::Unavailable, "the catalog has not confirmed it")
            });
            return self.handle_error(error, is_settled, true).await;
        } else if !can_write
            || states.contains(&RequestState::Unknown)
            || !is_settled && ledger.get_uptime() < self.progress.0 + REPLY_WAIT
        {
            // A second creation, drop or rename could apply to a later object of the same name.
            return Ok(false);
        }
        let sequence_number = metadata.map(find_next_sequence_number);
        let preparation = environment.prepare_request(&self.plan, &self.files, base);
        let prepared = match apply_expiry(ledger, self.header, preparation).await {
            Ok(prepared) => prepared,
            // An expiry may have deleted the files of the version that was observed.
            Err(error)
                if error.kind != ErrorKind::WriteConflict
                    && !error.kind.is_transient()
                    && self.is_outdated(table.as_ref()).await =>
            {
                self.last_error = Some(Error::new(ErrorKind::WriteConflict, error.message));
                return Ok(false);
            }
            Err(error) => return self.handle_error(error, is_settled, false).await,
        };
        let step_index = self.history.steps.len();
        let request = Step::Request { nonce: environment.draw_random_bits(), sequence_number };
        if !self.history.append_step(request).await? {
            environment.discard_request(prepared).await;
            return Ok(false);
        }
        // After a long pause, the steps may have expired, and this one be the only one again.
        let reply = if ledger.get_store_time() > self.deadline + REPLY_WAIT {
            Reply::NotSent(Error::new(ErrorKind::Unavailable, "the commit timed out"))
        } else {
            let send = async { Ok(environment.send_request(&self.plan, &prepared).await) };
            apply_expiry(ledger, self.header, send).await.unwrap_or_else(Reply::Uncertain)
        };
        self.has_confirmation = matches!(reply, Reply::Applied);
        let step = match reply {
            Reply::Applied => Step::Ended(Ok(())),
            Reply::NotSent(error) => {
                environment.discard_request(prepared).await;
                Step::Rejection { step_index, error, is_unsent: true }
            }
            Reply::Refused(error) => {
                self.refused_request = sequence_number.zip(Some(prepared));
                Step::Rejection { step_index, error, is_unsent: false }
            }
            Reply::Uncertain(error) if error.kind == ErrorKind::UnknownOutcome => {
                Step::Ended(Err(error))
            }
            Reply::Uncertain(error) => {
                self.last_error = Some(error);
                return Ok(true);
            }
        };
        self.history.append_unless_ended(step).await?;
        Ok(self.history.get_outcome().is_some())
    }

    fn is_late(&self) -> bool {
        self.history.ledger.get_store_time() > self.deadline
    }

    /// Like [`apply_expiry`], but a `call` that begins before the deadline ends soon after it.
    async fn limit_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let ledger = self.history.ledger;
        let timeout = match self.is_late() {
            true => COMMIT_TIMEOUT,
            false => self.deadline.measure_since(ledger.get_store_time()) + REPLY_WAIT,
        };
        apply_timeout(ledger, self.header, timeout, call).await
    }

    /// Returns whether the table may have changed since the version `table`.
    async fn is_outdated(&self, table: Option<&E::Object>) -> bool {
        let WritePlan { namespace, name, .. } = &self.plan;
        let Some(table) = table else { return false };
        let current = self.environment.load_object(namespace, name).await.ok().flatten();
        current.is_none_or(|it| {
            E::describe_object(&it) != E::describe_object(table)
                || E::list_snapshots(&it) != E::list_snapshots(table)
        })
    }

    async fn end_with_success(
        &mut self,
        should_announce: bool,
        table: Option<&E::Object>,
    ) -> Result<bool> {
        let announcement = self.environment.announce_commit(&self.plan, table);
        if should_announce
            && let Err(error) = apply_expiry(self.history.ledger, self.header, announcement).await
        {
            tracing::warn!(%error, "cannot tell other engines of a commit");
        }
        self.history.append_step(Step::Ended(Ok(()))).await
    }

    /// Ends the write with `error` if no request can apply (`is_settled`) and waiting cannot help.
    async fn handle_error(
        &mut self,
        error: Error,
        is_settled: bool,
        is_late: bool,
    ) -> Result<bool> {
        let outcome = if self.authority == Authority::Unverified {
            report_copied_write(self.header)
        } else if is_settled
            && !is_late
            && error.kind == ErrorKind::PermissionDenied
            && self.inherited_step_count.is_some()
        {
            return Err(error);
        } else if is_settled && (is_late || !error.kind.is_transient()) {
            error
        } else if is_late {
            let message = format!(
                "it is unknown whether {} of {} has committed, so check before you repeat it. Its snapshot would have the ID {}. The last error was: {error}",
                self.plan.command,
                self.plan.format_name(),
                self.plan.id
            );
            Error::new(ErrorKind::UnknownOutcome, message)
        } else {
            self.last_error = Some(error);
            return Ok(false);
        };
        self.history.append_step(Step::Ended(Err(outcome))).await
    }
}

/// Commits `files`, unless another attempt's came first.
pub async fn commit_files<E: CommitEnvironment>(
    environment: &E,
    query_id: QueryId,
    mut plan: WritePlan,
    files: Vec<E::File>,
) -> Result<CommittedWrite<E::File>> {
    let (header, started_at) = wait_for_accept(environment.get_ledger(), query_id, plan.id).await?;
    let authority = find_authority(environment, &header).await?;
    if authority == Authority::Unverified {
        return Err(report_copied_write(&header));
    }
    plan.key = KeyRecord::from_header(&header);
    let first_step =
        Step::Committing { plan: plan.into(), files: encode_files(files)?, started_at };
    let outcome = finish_write(environment, &header, authority, first_step).await?;
    outcome.ok_or_else(|| Error::new(ErrorKind::WriteConflict, "the write has been aborted"))?
}

/// Keeps any write under `query_id` from committing, unless one has begun to.
pub async fn abort_write(ledger: &Ledger, query_id: QueryId) -> Result<()> {
    ledger.create_write_step(query_id, 0, &Step::Aborted(None), Vec::new()).await.map(drop)
}

/// Aborts the write of `header` and returns `None`, or else finishes its commit and returns that outcome.
pub async fn end_write<E: CommitEnvironment>(
    environment: &E,
    header: &QueryHeader,
) -> Result<Option<Result<CommittedWrite<E::File>>>> {
    let authority = find_authority(environment, header).await?;
    let marker = header.write.as_ref().filter(|_| authority != Authority::Unverified);
    let first_step = Step::Aborted(marker.and_then(|it| it.directory_url.clone()));
    finish_write(environment, header, authority, first_step).await
}

/// Deletes the files that the attempts of a write have left, and that its table does not have.
pub async fn delete_unused_files<E: CommitEnvironment>(
    environment: &E,
    header: &QueryHeader,
) -> Result<()> {
    if let Some(marker) = &header.write
        && find_authority(environment, header).await? == Authority::Write
    {
        let (ledger, query_id) = (environment.get_ledger(), header.query_id);
        let mut history = History { ledger, query_id, steps: Vec::new() };
        history.read_steps().await?;
        if let Some(cleanup) = prepare_cleanup::<E>(marker, &history, true)? {
            cleanup.delete_files(environment).await?;
        }
    }
    Ok(())
}

/// Abandons `call` once a manifest would be too late to store the outcome of the write of `header`.
async fn apply_expiry<T>(
    ledger: &Ledger,
    header: &QueryHeader,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    apply_timeout(ledger, header, COMMIT_TIMEOUT, call).await
}

/// Like [`apply_expiry`], and after `max_timeout` at the latest.
pub(crate) async fn apply_timeout<T>(
    ledger: &Ledger,
    header: &QueryHeader,
    max_timeout: Duration,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let timeout = ledger.measure_remaining_time(header).clamp(MIN_CALL_TIMEOUT, max_timeout);
    match select(pin!(call), pin!(ledger.sleep(timeout))).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => {
            let message =
                format!("the catalog or the table's store has not replied within {timeout:.0?}");
            Err(Error::new(ErrorKind::Unavailable, message))
        }
    }
}

/// Tasks start before the accept record exists, and another plan's record may get the query's ID.
///
/// Also returns a time at which the query had not ended. The commit's deadline counts from it, so a node
/// that is paused until the steps have expired sends no request.
async fn wait_for_accept(
    ledger: &Ledger,
    query_id: QueryId,
    plan_id: u64,
) -> Result<(Arc<QueryHeader>, StoreTime)> {
    let deadline = ledger.get_uptime() + ACCEPT_TIMEOUT;
    loop {
        let time = ledger.get_store_time();
        match ledger.look_up(query_id).await? {
            Lookup::Unknown if ledger.get_uptime() < deadline => {
                ledger.sleep(5 * MIN_POLL_INTERVAL).await
            }
            Lookup::Running(query)
                if query.header.write.as_ref().is_some_and(|it| it.plan_id == plan_id) =>
            {
                if ledger.confirm_binding(&query.header).await? {
                    return Ok((query.header, time));
                }
                let message = "the write's idempotency_key now belongs to a later submission";
                return Err(Error::new(ErrorKind::WriteConflict, message));
            }
            _ => {
                return Err(Error::new(
                    ErrorKind::Cancelled,
                    "the write's query is no longer running",
                ));
            }
        }
    }
}

/// Proposes `first_step`, and continues the write from the one that is stored. Returns `None` if that
/// aborts it, and otherwise its outcome.
async fn finish_write<E: CommitEnvironment>(
    environment: &E,
    header: &QueryHeader,
    authority: Authority,
    first_step: Step,
) -> Result<Option<Result<CommittedWrite<E::File>>>> {
    let ledger = environment.get_ledger();
    let clean_up = async |history: &History<'_>| {
        let Some(marker) = &header.write else { return Ok(()) };
        if history.has_failed() && authority != Authority::Unverified {
            let is_marked = authority == Authority::Write
                && apply_expiry(ledger, header, mark_failure(environment, marker)).await.is_ok();
            if !is_marked && marker.directory_url.is_some() && marker.generation.is_some() {
                ledger.end_write_generation().await?;
            }
        }
        if authority == Authority::Write
            && let Ok(Some(cleanup)) = prepare_cleanup::<E>(marker, history, false)
        {
            let run = environment.run_cleanup(cleanup).map(Ok);
            _ = apply_expiry(ledger, header, run).await;
        }
        Result::<_>::Ok(())
    };
    let mut history = History { ledger, query_id: header.query_id, steps: Vec::new() };
    let is_task = matches!(first_step, Step::Committing { .. });
    let is_inherited = !history.append_step(first_step).await?;
    let timeout = if is_inherited { COMMIT_TIMEOUT - TAKEOVER_MARGIN } else { COMMIT_TIMEOUT };
    let inherited_step_count = is_task.then_some(history.steps.len());
    let Step::Committing { plan, files, started_at } = &history.steps[0] else {
        clean_up(&history).await?;
        return Ok((authority == Authority::Unverified).then(|| Err(report_copied_write(header))));
    };
    let (plan, files, started_at) = (WritePlan::clone(plan), decode_files(files)?, *started_at);
    let mut commit = Commit {
        environment,
        header,
        authority,
        history,
        plan,
        files,
        deadline: (ledger.get_store_time() + ledger.measure_remaining_time(header))
            .min(started_at + timeout),
        progress: (ledger.get_uptime(), 0),
        last_error: None,
        refused_request: None,
        settled_request_count: 0,
        inherited_step_count,
        has_confirmation: false,
    };
    let outcome = commit.run_to_end().await?;
    // A request without a reply may be that of a lost node.
    let requests = commit.history.list_sent_requests();
    let unanswered_count = requests.iter().filter(|it| it.refusal.is_none()).count();
    if authority == Authority::Write && unanswered_count > usize::from(commit.has_confirmation) {
        _ = apply_expiry(ledger, header, environment.release_locks(&commit.plan)).await;
    }
    clean_up(&commit.history).await?;
    let Commit { plan: WritePlan { command, change, staged_files, .. }, files, .. } = commit;
    let staged_row_count = staged_files.map_or(0, |it| it.affected_row_count);
    Ok(Some(match (outcome, change) {
        (
            Err(Error { kind: ErrorKind::DuplicateTable, .. }),
            Change::CreateTable { may_exist: true, .. },
        ) => Ok(CommittedWrite { command, files: Vec::new(), staged_row_count: 0 }),
        (outcome, _) => outcome.map(|()| CommittedWrite { command, files, staged_row_count }),
    }))
}
