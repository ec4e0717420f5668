//! Withdraws a node that the store treats worse than its peers, while the store still answers it.
//!
//! No error of the store tells whether it is a file's or this node's, so peers are asked to read the
//! same URL. A file that most nodes cannot read withdraws none. A node whose ledger writes fail always
//! withdraws, but fails readiness only if those of its peers succeed. So does one whose writes alone are
//! slow, which the scheduler's probe, a read, does not show.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shoal_core::{CatalogNames, Error, ErrorKind, Result, split_namespace};
use shoal_ledger::Ledger;
use shoal_scheduler::Event;
use shoal_storage::{FailedRead, MountCheck, PROBE_TIMEOUT, Storage};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::control::ControlHandle;
use crate::forwarding::queries::Forwarder;
use crate::ledger_store::SLOW_WRITE_LATENCY;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node withdraws only if this many test writes are all slow. A store that delays 30% of all nodes'
/// writes delays them all once in 15,000 checks.
const SLOW_TEST_WRITE_COUNT: usize = 8;

pub(crate) struct StoreAccessChecker {
    storage: Storage,
    ledger: Arc<Ledger>,
    forwarder: Arc<Forwarder>,
    control: ControlHandle,
    slow_write: Arc<Notify>,
    catalogs: Arc<CatalogNames>,
    state: Mutex<State>,
}

/// Yields the examined read with this node's error, if most peers fare better.
type ReadCheck = Shared<BoxFuture<'static, Option<(FailedRead, Error)>>>;

struct State {
    failures: watch::Receiver<FailedRead>,
    /// All callers share it, so that none waits for more than one round of probes.
    running_check: Option<ReadCheck>,
    ledger_comparison: Option<Shared<BoxFuture<'static, ()>>>,
    /// Whether the ledger fails this node's writes and not those of most peers.
    is_ledger_fault_local: bool,
    /// Why the node has withdrawn, if it has.
    fault: Option<AccessFault>,
}

#[derive(Clone)]
enum AccessFault {
    UnreadableUrl(FailedRead),
    /// Successful reads do not show that this has ended.
    RefusedLedgerWrite,
    SlowLedgerWrite,
}

impl StoreAccessChecker {
    pub(crate) fn new(
        storage: Storage,
        ledger: Arc<Ledger>,
        forwarder: Arc<Forwarder>,
        control: ControlHandle,
        slow_write: Arc<Notify>,
        catalogs: Arc<CatalogNames>,
    ) -> Self {
        let state = State {
            failures: storage.watch_failures(),
            running_check: None,
            ledger_comparison: None,
            is_ledger_fault_local: false,
            fault: None,
        };

        Self { storage, ledger, forwarder, control, slow_write, catalogs, state: state.into() }
    }

    /// Makes [`Storage::check_mount`] compare this node with its peers.
    pub(crate) fn install_mount_verifier(self: &Arc<Self>) {
        let checker = Arc::downgrade(self);
        self.storage.set_mount_verifier(Box::new(move |check| {
            let checker = checker.upgrade();
            Box::pin(async move {
                let Some(checker) = checker else { return Ok(()) };
                let read = match check {
                    MountCheck::VacantDirectory(url) => FailedRead { url, table_name: None },
                    MountCheck::ProbeFile(url) => return checker.check_probe_file(url).await,
                };
                let Some(error) = checker.find_local_error(&read).await else { return Ok(()) };
                let message =
                    format!("this node lacks the files of {}: is its mount missing?", read.url);
                let fault = AccessFault::UnreadableUrl(read);
                checker.withdraw_node(&mut checker.state.lock(), fault, &error);
                Err(Error::new(ErrorKind::Unavailable, message))
            })
        }));
    }

    /// Either side may lack the mount, so no node withdraws.
    async fn check_probe_file(&self, url: String) -> Result<()> {
        let read = FailedRead { url, table_name: None };
        let outcomes = self.forwarder.probe_at_peers(&read).await;
        if outcomes.iter().map(rank_outcome).max() != Some(1) {
            return Ok(());
        }
        let message = format!(
            "other nodes do not see {}, which this node has written: does a node lack the mount?",
            read.url
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Runs for as long as the node does.
    pub(crate) async fn run_checks(self: Arc<Self>) {
        tokio::join!(
            self.maintain_withdrawal(),
            self.locate_ledger_faults(),
            self.check_slow_writes()
        );
    }

    async fn check_slow_writes(&self) {
        loop {
            self.slow_write.notified().await;
            let is_withdrawn = self.state.lock().fault.is_some();
            if !is_withdrawn && self.are_only_local_writes_slow(SLOW_TEST_WRITE_COUNT).await {
                let message = "writes to the ledger are much slower than those of its peers";
                let (error, mut state) =
                    (Error::new(ErrorKind::Unavailable, message), self.state.lock());
                if state.fault.is_none() {
                    self.withdraw_node(&mut state, AccessFault::SlowLedgerWrite, &error);
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns whether each of `write_count` test writes is slow, while a read and the test writes of
    /// most peers are fast.
    async fn are_only_local_writes_slow(&self, write_count: usize) -> bool {
        let written = Arc::new(Notify::new());
        for _ in 0..write_count {
            let (nonce, ledger) = (rand::random(), Arc::clone(&self.ledger));
            let written = Arc::clone(&written);
            tokio::spawn(async move {
                _ = ledger.write_challenge(nonce).await;
                written.notify_one();
                ledger.delete_challenge(nonce).await
            });
        }
        if timeout(SLOW_WRITE_LATENCY, written.notified()).await.is_ok()
            || self.ledger.is_store_full()
        {
            return false;
        }
        let (nonce, started_at) = (rand::random(), Instant::now());
        let (read, peer_writes) =
            tokio::join!(self.ledger.has_challenge(nonce), self.forwarder.probe_ledger_at_peers());
        // A peer's probe has four requests.
        read.is_ok()
            && has_majority_above(&peer_writes, 0)
            && started_at.elapsed() < SLOW_WRITE_LATENCY
    }

    async fn locate_ledger_faults(self: &Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let has_fault = self.control.inspect_scheduler(|it| it.has_store_fault()).await;
            if has_fault == Ok(true) && !self.has_table_fault() {
                self.compare_ledger_access().await;
            } else {
                let mut state = self.state.lock();
                state.is_ledger_fault_local &= state.fault.is_some();
            }
        }
    }

    /// Updates [`State::is_ledger_fault_local`]. Concurrent callers share one round of probes.
    fn compare_ledger_access(self: &Arc<Self>) -> Shared<BoxFuture<'static, ()>> {
        let checker = Arc::clone(self);
        let comparison = async move {
            let is_local = has_majority_above(&checker.forwarder.probe_ledger_at_peers().await, 0)
                && checker.probe_ledger_briefly().await.is_err();
            let mut state = checker.state.lock();
            (state.is_ledger_fault_local, state.ledger_comparison) = (is_local, None);
        };
        self.state
            .lock()
            .ledger_comparison
            .get_or_insert_with(|| comparison.boxed().shared())
            .clone()
    }

    async fn maintain_withdrawal(self: &Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(error) = self.ledger.take_commit_error()
                && !self.has_table_fault()
            {
                _ = self.observe_ledger::<()>(Err(error)).await;
            }
            let fault = self.state.lock().fault.clone();
            let has_recovered = match &fault {
                None => false,
                Some(AccessFault::UnreadableUrl(read)) => {
                    self.find_local_error(read).await.is_none()
                }
                Some(AccessFault::RefusedLedgerWrite) => self.probe_ledger_write().await.is_ok(),
                Some(AccessFault::SlowLedgerWrite) => !self.are_only_local_writes_slow(1).await,
            };
            if has_recovered {
                tracing::info!("this node has the same access to the store as its peers again");
                let mut state = self.state.lock();
                state.fault = None;
                self.control.send_event(Event::StoreAccessChanged(true));
            }
            self.check_access().await;
        }
    }

    /// Examines the latest failed read, if it is new. Returns false while the node is withdrawn.
    pub(crate) async fn check_access(self: &Arc<Self>) -> bool {
        if let Some(check) = self.join_read_check() {
            let fault = check.clone().await;
            let mut state = self.state.lock();
            if state.running_check.take_if(|running| running.ptr_eq(&check)).is_some()
                && let Some((read, error)) = fault
            {
                self.withdraw_node(&mut state, AccessFault::UnreadableUrl(read), &error);
            }
        }
        self.state.lock().fault.is_none()
    }

    fn join_read_check(self: &Arc<Self>) -> Option<ReadCheck> {
        let mut state = self.state.lock();
        if state.running_check.is_none()
            && state.fault.is_none()
            && state.failures.has_changed().unwrap_or(false)
        {
            let (checker, read) = (Arc::clone(self), state.failures.borrow_and_update().clone());
            let check = async move { checker.find_local_error(&read).await.map(|it| (read, it)) };
            state.running_check = Some(check.boxed().shared());
        }
        state.running_check.clone()
    }

    /// Returns whether the store is known to treat this node worse than its peers.
    pub(crate) fn has_local_fault(&self) -> bool {
        let state = self.state.lock();
        matches!(state.fault, Some(AccessFault::UnreadableUrl(_) | AccessFault::SlowLedgerWrite))
            || state.is_ledger_fault_local
    }

    /// Returns whether this node has withdrawn because of a table's file.
    pub(crate) fn has_table_fault(&self) -> bool {
        matches!(self.state.lock().fault, Some(AccessFault::UnreadableUrl(_)))
    }

    /// Returns the `result` of a read of the catalog. If it `is_empty` or failed, and this node has
    /// withdrawn because of a table's file, it returns a transient error, since peers see more.
    pub(crate) async fn observe_catalog<T>(
        self: &Arc<Self>,
        result: Result<T>,
        is_empty: impl FnOnce(&T) -> bool,
    ) -> Result<T> {
        if !result.as_ref().map_or_else(may_be_local_fault, is_empty) || self.check_access().await {
            return result;
        }
        self.replace_after_fault(result)
    }

    /// Returns `result`, or a transient error if [`Self::has_table_fault`].
    pub(crate) fn replace_after_fault<T>(&self, result: Result<T>) -> Result<T> {
        if !self.has_table_fault() {
            return result;
        }
        let message = "this node cannot read tables that its peers can: connect to another node";
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns the `result` of calls to the ledger, after withdrawing the node if they were refused
    /// or failed. A full store fails every node's writes, and its results remain readable.
    pub(crate) async fn observe_ledger<T>(self: &Arc<Self>, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::Unavailable)
            && !self.ledger.is_store_full()
        {
            let is_withdrawn = self.state.lock().fault.is_some();
            if !is_withdrawn {
                self.compare_ledger_access().await;
            }
            self.withdraw_node(&mut self.state.lock(), AccessFault::RefusedLedgerWrite, error);
        }
        result
    }

    fn withdraw_node(&self, state: &mut State, fault: AccessFault, error: &Error) {
        if state.fault.replace(fault).is_none() {
            tracing::warn!(%error, "this node takes no work until it no longer gets this error");
            self.control.send_event(Event::StoreAccessChanged(false));
        }
    }

    /// Tests the writes of a query, without waiting for all their retries.
    pub(crate) async fn probe_ledger_briefly(&self) -> Result<()> {
        let outcome = timeout(PROBE_TIMEOUT, self.probe_ledger_write()).await;
        outcome
            .map_err(|_| Error::new(ErrorKind::Unavailable, "a write to the ledger timed out"))?
    }

    async fn probe_ledger_write(&self) -> Result<()> {
        let nonce = rand::random();
        self.ledger.write_challenge(nonce).await?;
        _ = self.ledger.delete_challenge(nonce).await;
        self.ledger.probe_result_write(nonce).await
    }

    /// Returns this node's error for `read` if most peers fare better. They read first, so that an
    /// object that has just been created makes no difference.
    async fn find_local_error(&self, read: &FailedRead) -> Option<Error> {
        // While a catalog is added node by node, those without it lack only its credentials.
        let catalog = read.table_name.as_deref().and_then(|it| split_namespace(it).0);
        if !self.catalogs.list_catalogs().any(|it| it == catalog) {
            return None;
        }
        let peer_outcomes = self.forwarder.probe_at_peers(read).await;

        if !has_majority_above(&peer_outcomes, 0) {
            return None;
        }
        let storage = self.storage.for_table(read.table_name.clone());
        let outcome = match storage.probe_access(&read.url).await {
            // A store that stalls some requests of every node can fail one probe by chance.
            Err(error) if error.kind.is_transient() => storage.probe_access(&read.url).await,
            outcome => outcome,
        };
        let is_worse = has_majority_above(&peer_outcomes, rank_outcome(&outcome));
        outcome.err().filter(|_| is_worse)
    }
}

/// The tables of a warehouse whose mount is missing are undefined.
pub(crate) fn may_be_local_fault(error: &Error) -> bool {
    error.kind.may_be_node_local() || error.kind == ErrorKind::UndefinedTable
}

fn has_majority_above(outcomes: &[Result<()>], rank: u8) -> bool {
    2 * outcomes.iter().filter(|it| rank_outcome(it) > rank).count() > outcomes.len()
}

/// A listing's directory and a probed name have no object, so "missing" can be a healthy answer.
fn rank_outcome(outcome: &Result<()>) -> u8 {
    match outcome {
        Ok(()) => 2,
        Err(error) if error.kind == ErrorKind::MissingFile => 1,
        Err(_) => 0,
    }
}
