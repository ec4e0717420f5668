//! The transaction status of a connection, and its effect on settings.
//!
//! Until its commit, a transaction changes only its session: the settings and the temporary objects. Each query
//! pins its own snapshots, except under `REPEATABLE READ`, where the first to read a table pins it.

use std::time::SystemTime;

use pgwire::messages::response::TransactionStatus;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{
    PinnedObjects, Session, StartTimes, Statement, TemporaryObjects, TransactionModes,
};

use crate::Permit;
use crate::request_memory::SessionMemory;

/// What a copy of a session takes besides the values of its settings.
const SESSION_BYTES: usize = 2 << 10;

pub(super) struct Transaction {
    pub(super) status: TransactionStatus,
    session: Session,
    /// Present once the current transaction, explicit or implicit, has changed a setting.
    outcomes: Option<Outcomes>,
    has_unreported_changes: bool,
    /// When the current transaction, explicit or implicit, ran its first statement.
    started_at: Option<SystemTime>,
    /// What the transaction has read under `REPEATABLE READ`. No savepoint undoes that.
    pinned_objects: Option<PinnedObjects>,
    /// Whether the explicit transaction has run a query, after which its modes can only be restricted.
    has_run_query: bool,
    /// From the oldest to the newest.
    savepoints: Vec<Savepoint>,
    /// The number of savepoints that the session has ever created.
    savepoint_count: u64,
    memory: SessionMemory,
    /// Covers the current temporary objects, and those that a rollback restores.
    temporary_permits: [Option<Permit>; 2],
}

struct Outcomes {
    on_commit: Session,
    on_rollback: Session,
}

struct Savepoint {
    name: String,
    /// The value of [`Transaction::savepoint_count`] that includes it.
    number: u64,
    /// Present if a setting changed while this was the newest savepoint.
    settings: Option<Box<SavedSettings>>,
    _permit: Permit,
}

struct SavedSettings {
    current: Session,
    on_commit: Session,
    _permit: Permit,
}

impl Transaction {
    pub(super) fn new(mut session: Session, memory: SessionMemory) -> Self {
        session.set_temporary_objects(TemporaryObjects::default());
        let status = TransactionStatus::Idle;
        Self {
            status,
            session,
            outcomes: None,
            has_unreported_changes: true,
            started_at: None,
            pinned_objects: None,
            has_run_query: false,
            savepoints: Vec::new(),
            savepoint_count: 0,
            memory,
            temporary_permits: [None, None],
        }
    }

    /// Fails unless the session has room to replace its temporary objects with `objects`.
    pub(super) fn charge_temporary_objects(&mut self, objects: &TemporaryObjects) -> Result<()> {
        let size_bytes = objects.measure_bytes();
        match &mut self.temporary_permits[0] {
            Some(permit) if permit.get_amount() >= size_bytes => permit.shrink_to(size_bytes),
            permit => {
                *permit = Some(self.memory.try_charge("set of temporary objects", size_bytes)?)
            }
        }
        Ok(())
    }

    /// Sets the times that the next statement's `now()` and `statement_timestamp()` return, and the
    /// snapshots that it reads.
    pub(super) fn start_statement(&mut self, has_query: bool) {
        let statement = SystemTime::now();
        let transaction = *self.started_at.get_or_insert(statement);
        self.session.set_start_times(Some(StartTimes { transaction, statement }));
        self.has_run_query |= has_query && self.status != TransactionStatus::Idle;
        self.pinned_objects = (self.session.is_repeatable_read())
            .then(|| self.pinned_objects.take().unwrap_or_default());
        self.session.set_pinned_objects(self.pinned_objects.clone());
    }

    /// Lets the following statements see a write that has committed within an implicit transaction.
    pub(super) fn release_snapshots(&mut self) {
        self.pinned_objects = None;
        self.session.set_pinned_objects(None);
    }

    /// Starts a transaction block, whose modes no later change of the defaults affects.
    pub(super) fn begin_block(&mut self, modes: &TransactionModes) -> Result<()> {
        if self.status != TransactionStatus::Idle {
            return self.set_modes(modes, false);
        }
        self.session.set_transaction_modes(modes, false);
        self.session.set_transaction_modes(&self.session.get_transaction_modes(), false);
        self.status = TransactionStatus::Transaction;
        Ok(())
    }

    /// See [`Session::set_transaction_modes`].
    pub(super) fn set_modes(&mut self, modes: &TransactionModes, is_default: bool) -> Result<()> {
        self.change_settings(!is_default, |session| {
            session.set_transaction_modes(modes, is_default);
            Ok(())
        })
    }

    /// Applies PostgreSQL's rules to a change of the block's modes from `previous`.
    fn check_mode_change(&mut self, previous: &TransactionModes) -> Result<()> {
        let modes = self.session.get_transaction_modes();
        // `RESET` has made the mode follow its default again.
        self.session.set_transaction_modes(&modes, false);
        let subject = match modes {
            _ if !self.has_run_query && self.savepoints.is_empty() => return Ok(()),
            _ if modes.isolation_level != previous.isolation_level => "isolation level",
            _ if modes.is_read_only < previous.is_read_only => "READ WRITE mode",
            _ => return Ok(()),
        };
        let message =
            format!("a transaction's {subject} must be set before any query or savepoint");
        Err(Error::new(ErrorKind::ActiveTransaction, message))
    }

    pub(super) fn get_savepoint_count(&self) -> u64 {
        self.savepoint_count
    }

    pub(super) fn create_savepoint(&mut self, name: &str) -> Result<()> {
        self.check_explicit("SAVEPOINT")?;
        let _permit =
            self.memory.try_charge("savepoint", 2 * size_of::<Savepoint>() + name.len())?;
        self.savepoint_count += 1;
        let (name, number) = (name.to_owned(), self.savepoint_count);
        self.savepoints.push(Savepoint { name, number, settings: None, _permit });
        Ok(())
    }

    /// Removes the savepoint `name` and all later ones, and keeps their changes.
    pub(super) fn release_savepoint(&mut self, name: &str) -> Result<()> {
        let index = self.find_savepoint("RELEASE SAVEPOINT", name)?;
        let settings = self.savepoints.drain(index..).find_map(|savepoint| savepoint.settings);
        if let Some(parent) = self.savepoints.last_mut() {
            parent.settings = parent.settings.take().or(settings);
        }
        Ok(())
    }

    /// Undoes all that followed the savepoint `name`, errors included, and returns its number.
    pub(super) fn restore_savepoint(&mut self, name: &str) -> Result<u64> {
        let index = self.find_savepoint("ROLLBACK TO SAVEPOINT", name)?;
        let settings = self.savepoints[index..].iter_mut().find_map(|it| it.settings.take());
        self.savepoints.truncate(index + 1);
        if let (Some(settings), Some(outcomes)) = (settings, &mut self.outcomes) {
            (self.session, outcomes.on_commit) = (settings.current, settings.on_commit);
            self.has_unreported_changes = true;
        }
        self.status = TransactionStatus::Transaction;
        Ok(self.savepoints[index].number)
    }

    fn find_savepoint(&self, command: &str, name: &str) -> Result<usize> {
        self.check_explicit(command)?;
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            Error::new(ErrorKind::UndefinedSavepoint, format!("savepoint {name:?} does not exist"))
        })
    }

    pub(super) fn check_explicit(&self, command: &str) -> Result<()> {
        if self.status != TransactionStatus::Idle {
            return Ok(());
        }
        let message = format!("{command} can only be used in transaction blocks");
        Err(Error::new(ErrorKind::NoActiveTransaction, message))
    }

    pub(super) fn get_session(&self) -> &Session {
        &self.session
    }

    /// Applies `change`, until the end of the transaction if `is_local`.
    pub(super) fn change_settings(
        &mut self,
        is_local: bool,
        change: impl Fn(&mut Session) -> Result<()>,
    ) -> Result<()> {
        let outcomes = self.outcomes.get_or_insert_with(|| Outcomes {
            on_commit: self.session.clone(),
            on_rollback: self.session.clone(),
        });
        if let Some(Savepoint { settings: settings @ None, .. }) = self.savepoints.last_mut() {
            let (current, on_commit) = (self.session.clone(), outcomes.on_commit.clone());
            let size_bytes = estimate_session_bytes(&current) + estimate_session_bytes(&on_commit);
            let _permit = self.memory.try_charge("savepoint", size_bytes)?;
            *settings = Some(Box::new(SavedSettings { current, on_commit, _permit }));
        }
        self.has_unreported_changes = true;
        let previous_modes = self.session.get_transaction_modes();
        change(&mut self.session)?;
        if !is_local {
            change(&mut outcomes.on_commit)?;
        }
        match self.status {
            TransactionStatus::Idle => Ok(()),
            _ => self.check_mode_change(&previous_modes),
        }
    }

    /// Applies a change that neither a commit nor a rollback undoes.
    pub(super) fn update_sessions(&mut self, update: impl Fn(&mut Session)) {
        update(&mut self.session);
        if let Some(Outcomes { on_commit, on_rollback }) = &mut self.outcomes {
            update(on_commit);
            update(on_rollback);
        }
        for settings in self.savepoints.iter_mut().filter_map(|it| it.settings.as_mut()) {
            update(&mut settings.current);
            update(&mut settings.on_commit);
        }
    }

    /// Returns whether settings may have changed since the previous call.
    pub(super) fn take_unreported_changes(&mut self) -> bool {
        std::mem::take(&mut self.has_unreported_changes)
    }

    /// An aborted transaction accepts only the statements that end it or return to a savepoint.
    pub(super) fn check_statement(&self, statement: Option<&Statement>) -> Result<()> {
        let is_exit = matches!(
            statement,
            Some(
                Statement::Commit
                    | Statement::Rollback
                    | Statement::ChainTransaction { .. }
                    | Statement::RollbackToSavepoint { .. }
            )
        );
        if is_exit || self.status != TransactionStatus::Error {
            return Ok(());
        }
        let message =
            "current transaction is aborted, commands ignored until end of transaction block";
        Err(Error::new(ErrorKind::TransactionAborted, message))
    }

    pub(super) fn finish(&mut self, is_commit: bool) {
        self.status = TransactionStatus::Idle;
        (self.started_at, self.has_run_query, self.savepoints) = (None, false, Vec::new());
        if let Some(outcomes) = self.outcomes.take() {
            self.session = if is_commit { outcomes.on_commit } else { outcomes.on_rollback };
            self.has_unreported_changes = true;
        }
        if let Some(mut objects) =
            self.session.get_temporary_objects().ok().filter(|it| !it.is_empty()).cloned()
        {
            objects.commit_transaction();
            self.session.set_temporary_objects(objects);
        }
        if let Some(permit) = self.temporary_permits[0].take().filter(|_| is_commit) {
            self.temporary_permits[1] = Some(permit);
        }
        self.session.set_start_times(None);
        self.session.reset_transaction_modes();
        self.release_snapshots();
    }
}

fn estimate_session_bytes(session: &Session) -> usize {
    SESSION_BYTES
        + session.get_temporary_objects().map_or(0, TemporaryObjects::measure_bytes)
        + session.get_settings().values().map(String::len).sum::<usize>()
}
