//! The transaction status of a connection, and its effect on settings.
//!
//! Nothing is written, so settings are all that a transaction can commit or roll back. Each query
//! pins its own snapshots, which is PostgreSQL's `READ COMMITTED`.

use pgwire::messages::response::TransactionStatus;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{Session, Statement};

pub(super) struct Transaction {
    pub(super) status: TransactionStatus,
    session: Session,
    /// Present once the current transaction, explicit or implicit, has changed a setting.
    outcomes: Option<Outcomes>,
    has_unreported_changes: bool,
}

struct Outcomes {
    on_commit: Session,
    on_rollback: Session,
}

impl Transaction {
    pub(super) fn new(session: Session) -> Self {
        let status = TransactionStatus::Idle;
        Self { status, session, outcomes: None, has_unreported_changes: true }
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
        self.has_unreported_changes = true;
        change(&mut self.session)?;
        if is_local { Ok(()) } else { change(&mut outcomes.on_commit) }
    }

    /// Applies a change that neither a commit nor a rollback undoes.
    pub(super) fn update_sessions(&mut self, update: impl Fn(&mut Session)) {
        update(&mut self.session);
        if let Some(Outcomes { on_commit, on_rollback }) = &mut self.outcomes {
            update(on_commit);
            update(on_rollback);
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
            Some(Statement::Commit | Statement::Rollback | Statement::NoOp { tag: "ROLLBACK" })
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
        if let Some(outcomes) = self.outcomes.take() {
            self.session = if is_commit { outcomes.on_commit } else { outcomes.on_rollback };
            self.has_unreported_changes = true;
        }
    }
}
