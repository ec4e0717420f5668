//! Withdraws a node that the store treats worse than its peers, while the store still answers it.
//!
//! No error of the store tells whether it is a file's or this node's, so peers are asked to read the
//! same URL. A file that most nodes cannot read withdraws none.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::Ledger;
use shoal_scheduler::Event;
use shoal_storage::{FailedRead, Storage};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use crate::control::ControlHandle;
use crate::forwarding::queries::Forwarder;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct StoreAccessChecker {
    storage: Storage,
    ledger: Arc<Ledger>,
    forwarder: Arc<Forwarder>,
    control: ControlHandle,
    /// It is held while peers are probed.
    state: Mutex<State>,
    /// Whether [`State::fault`] is [`AccessFault::UnreadableUrl`].
    has_table_fault: AtomicBool,
}

struct State {
    failures: watch::Receiver<FailedRead>,
    /// The failed read that is being examined. It remains if that check is dropped.
    unchecked_read: Option<FailedRead>,
    /// Why the node has withdrawn, if it has.
    fault: Option<AccessFault>,
}

#[derive(Clone)]
enum AccessFault {
    UnreadableUrl(FailedRead),
    /// Successful reads do not show that this has ended.
    RefusedLedgerWrite,
}

impl StoreAccessChecker {
    pub(crate) fn new(
        storage: Storage,
        ledger: Arc<Ledger>,
        forwarder: Arc<Forwarder>,
        control: ControlHandle,
    ) -> Self {
        let state = State { failures: storage.watch_failures(), unchecked_read: None, fault: None };
        let has_table_fault = AtomicBool::new(false);
        Self { storage, ledger, forwarder, control, state: state.into(), has_table_fault }
    }

    /// Runs for as long as the node does.
    pub(crate) async fn run_checks(self: Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(error) = self.ledger.take_commit_error()
                && !self.has_table_fault()
            {
                _ = self.observe_ledger::<()>(Err(error)).await;
            }
            let fault = self.state.lock().await.fault.clone();
            let has_recovered = match &fault {
                None => false,
                Some(AccessFault::UnreadableUrl(read)) => {
                    self.find_local_error(read).await.is_none()
                }
                Some(AccessFault::RefusedLedgerWrite) => self.probe_ledger_write().await.is_ok(),
            };
            if has_recovered {
                tracing::info!("this node has the same access to the store as its peers again");
                let mut state = self.state.lock().await;
                state.fault = None;
                self.has_table_fault.store(false, Ordering::Relaxed);
                self.control.send_event(Event::StoreAccessChanged(true));
            }
            self.check_access().await;
        }
    }

    /// Examines the latest failed read, if it is new. Returns false while the node is withdrawn.
    pub(crate) async fn check_access(&self) -> bool {
        if self.has_table_fault() {
            return false;
        }
        let mut state = self.state.lock().await;
        if state.fault.is_none() && state.failures.has_changed().unwrap_or(false) {
            let read = state.failures.borrow_and_update().clone();
            state.unchecked_read = Some(read);
        }
        if let Some(read) = state.unchecked_read.clone() {
            if let Some(error) = self.find_local_error(&read).await {
                self.withdraw_node(&mut state, AccessFault::UnreadableUrl(read), &error);
            }
            state.unchecked_read = None;
        }
        state.fault.is_none()
    }

    /// Returns whether this node has withdrawn because of a table's file.
    pub(crate) fn has_table_fault(&self) -> bool {
        self.has_table_fault.load(Ordering::Relaxed)
    }

    /// Returns the `result` of a read of the catalog. If it `is_empty` or failed, and this node has
    /// withdrawn because of a table's file, it returns a transient error, since peers see more.
    pub(crate) async fn observe_catalog<T>(
        &self,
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
    pub(crate) async fn observe_ledger<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::Unavailable)
            && !self.ledger.is_store_full()
        {
            self.withdraw_node(
                &mut *self.state.lock().await,
                AccessFault::RefusedLedgerWrite,
                error,
            );
        }
        result
    }

    fn withdraw_node(&self, state: &mut State, fault: AccessFault, error: &Error) {
        let is_table_fault = matches!(fault, AccessFault::UnreadableUrl(_));
        self.has_table_fault.store(is_table_fault, Ordering::Relaxed);
        if state.fault.replace(fault).is_none() {
            tracing::warn!(%error, "this node takes no work until it no longer gets this error");
            self.control.send_event(Event::StoreAccessChanged(false));
        }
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
        let peer_outcomes = self.forwarder.probe_at_peers(read).await;
        let has_majority_above = |rank| {
            2 * peer_outcomes.iter().filter(|it| rank_outcome(it) > rank).count()
                > peer_outcomes.len()
        };
        if !has_majority_above(0) {
            return None;
        }
        let storage = self.storage.for_table(read.table_name.clone());
        let outcome = match storage.probe_access(&read.url).await {
            // A store that stalls some requests of every node can fail one probe by chance.
            Err(error) if error.kind.is_transient() => storage.probe_access(&read.url).await,
            outcome => outcome,
        };
        let is_worse = has_majority_above(rank_outcome(&outcome));
        outcome.err().filter(|_| is_worse)
    }
}

/// The tables of a warehouse whose mount is missing are undefined.
pub(crate) fn may_be_local_fault(error: &Error) -> bool {
    error.kind.may_be_node_local() || error.kind == ErrorKind::UndefinedTable
}

/// A listing's directory and a probed name have no object, so "missing" can be a healthy answer.
fn rank_outcome(outcome: &Result<()>) -> u8 {
    match outcome {
        Ok(()) => 2,
        Err(error) if error.kind == ErrorKind::MissingFile => 1,
        Err(_) => 0,
    }
}
