//! Commits a driver's batch of statements only once all have succeeded.
//!
//! The statements between two `Sync` messages are one transaction in PostgreSQL, so drivers report all of a
//! batch as failed if one statement fails. Consecutive changes of rows are therefore staged, and each table's
//! commit as one write after the last. Any other statement commits them first, so that a pipeline may still
//! hold any sequence of writes.

use datafusion::scalar::ScalarValue;
use pgwire::messages::extendedquery::{
    MESSAGE_TYPE_BYTE_BIND, MESSAGE_TYPE_BYTE_CLOSE, MESSAGE_TYPE_BYTE_DESCRIBE,
    MESSAGE_TYPE_BYTE_EXECUTE, MESSAGE_TYPE_BYTE_PARSE, MESSAGE_TYPE_BYTE_SYNC,
};
use pgwire::messages::response::TransactionStatus;
use shoal_core::{Error, ErrorKind};
use shoal_sql::{CHANGE_LOG_TABLE, Query, STAGED_TABLE, Statement, Write, WriteAction};

use super::connection::Connection;
use super::statements::{Outcome, run_cancellably};
use super::wire::Failure;
use crate::parsing::parse_script;
use crate::writes::{is_constant_insert, is_values_insert};

/// A statement on a further table commits the batch first.
const MAX_TABLE_COUNT: usize = 64;

/// The messages that lead to a further statement before `Sync`.
const CONTINUING_MESSAGE_TYPES: [u8; 4] = [
    MESSAGE_TYPE_BYTE_BIND,
    MESSAGE_TYPE_BYTE_DESCRIBE,
    MESSAGE_TYPE_BYTE_EXECUTE,
    MESSAGE_TYPE_BYTE_PARSE,
];

impl Connection {
    /// Returns whether `statement`, which a portal is about to run, may begin a batch.
    pub(super) async fn may_begin_batch(&mut self, statement: &Statement) -> Result<bool, Failure> {
        if self.transaction.status != TransactionStatus::Idle
            || find_batchable_write(statement).is_none()
        {
            return Ok(false);
        }
        // A client can expect no reply before it has sent `Flush` or `Sync`. Drivers close a portal after a
        // single statement, and a statement within a batch.
        let next_type = self.wire.peek_type_after(MESSAGE_TYPE_BYTE_CLOSE).await?;
        Ok(next_type.is_some_and(|it| CONTINUING_MESSAGE_TYPES.contains(&it)))
    }

    /// Like [`Self::may_begin_batch`], for a statement of a simple query that `next_sql` follows.
    pub(super) async fn may_begin_script_batch(
        &mut self,
        statement: &Statement,
        next_sql: Option<&String>,
    ) -> Result<bool, Failure> {
        let may_begin = self.transaction.status == TransactionStatus::Idle
            && !self.has_open_batch()
            && find_batchable_write(statement).is_some();
        let Some(sql) = next_sql.filter(|_| may_begin) else { return Ok(false) };
        let parsing = parse_script(&*self.service, self.transaction.get_session(), sql);
        let next = run_cancellably(parsing, &mut self.cancel).await?.first;
        Ok(next.as_ref().and_then(find_batchable_write).is_some())
    }

    pub(super) fn has_open_batch(&self) -> bool {
        self.transaction.status == TransactionStatus::Idle
            && (self.transaction.get_session().get_staged_write().is_some()
                || !self.suspended_writes.is_empty())
    }

    /// Returns whether `failure` is that of a statement that cannot be part of the open batch, because of
    /// its size, a policy, or its use of a suspended write's table. It can run once [`Self::end_batch`] has ended that.
    pub(super) fn is_blocked_by_batch(&self, failure: &Failure) -> bool {
        let Failure::Statement(error) = failure else { return false };
        // The limits on results and temporary tables do not apply to a write that runs alone.
        self.has_open_batch()
            && matches!(error.kind, ErrorKind::ActiveTransaction | ErrorKind::LimitExceeded)
    }

    /// Runs a write, by itself if a batch cannot hold it.
    pub(super) async fn run_or_batch_write(
        &mut self,
        query: Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome, Failure> {
        let may_be_blocked = !self.suspended_writes.is_empty()
            || (self.is_batched || self.has_open_batch()) && !is_constant_insert(&query);
        let retry = may_be_blocked.then(|| (query.clone(), parameters.clone()));
        match (Box::pin(self.run_write(query, parameters)).await, retry) {
            (Err(failure), Some((query, parameters))) if self.is_blocked_by_batch(&failure) => {
                self.end_batch(None).await?;
                self.is_batched = false;
                Box::pin(self.run_write(query, parameters)).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Commits the open batch, if there is one, unless `next` continues it or rolls it back.
    pub(super) async fn end_batch(&mut self, next: Option<&Statement>) -> Result<(), Failure> {
        if !self.has_open_batch() || matches!(next, Some(Statement::Rollback)) {
            return Ok(());
        }
        let session = self.transaction.get_session();
        let write = next.and_then(find_batchable_write);
        if let Some(write) =
            write.filter(|it| session.find_temporary_target(it).is_none_or(|it| it == STAGED_TABLE))
        {
            if session.get_staged_write().is_some_and(|it| it.is_target(session, write)) {
                return Ok(());
            }
            let index = self.suspended_writes.iter().position(|it| it.is_target(session, write));
            if index.is_some() || self.suspended_writes.len() + 1 < MAX_TABLE_COUNT {
                return Ok(self.switch_staged_write(index)?);
            }
        }
        // The tables commit in the order of their last statements.
        while self.has_open_batch() {
            if !self.suspended_writes.is_empty() {
                self.switch_staged_write(Some(0))?;
            }
            if self.transaction.get_session().has_staged_rows() {
                Box::pin(self.commit_staged_write()).await?;
            }
            let mut objects = self.transaction.get_session().get_temporary_objects()?.clone();
            objects.staged_write = None;
            objects.remove_object(STAGED_TABLE);
            objects.remove_object(CHANGE_LOG_TABLE);
            self.set_temporary_objects(objects)?;
        }
        Ok(())
    }

    /// Commits the open batch if `Sync` follows, so that an error replaces the completion of its last
    /// statement. psycopg loses track of its pipeline after an error that belongs to no statement.
    pub(super) async fn end_batch_before_sync(&mut self) -> Result<(), Failure> {
        if self.has_open_batch()
            && self.wire.peek_type_after(MESSAGE_TYPE_BYTE_CLOSE).await?
                == Some(MESSAGE_TYPE_BYTE_SYNC)
        {
            self.end_batch(None).await?;
        }
        Ok(())
    }

    /// Suspends the staged write, and resumes the one at `index` of the suspended ones.
    fn switch_staged_write(&mut self, index: Option<usize>) -> shoal_core::Result<()> {
        let mut objects = self.transaction.get_session().get_temporary_objects()?.clone();
        self.suspended_writes.extend(objects.suspend_staged_write());
        if let Some(index) = index {
            objects.resume_staged_write(self.suspended_writes.remove(index));
        }
        self.set_temporary_objects(objects)
    }

    /// Tells the client that `error` undoes none of the writes that its message or pipeline has committed.
    pub(super) fn add_committed_writes(&self, error: Error) -> Error {
        match self.committed_write_count {
            0 => error,
            count => Error::new(
                error.kind,
                format!(
                    "{error} (earlier writes of this message or pipeline have committed and are not rolled back: {count})"
                ),
            ),
        }
    }
}

/// An `INSERT … SELECT` without parameters is usually a large step of a script, which staging would write twice.
fn find_batchable_write(statement: &Statement) -> Option<&Write> {
    let Statement::Query(query) = statement else { return None };
    query.get_write().filter(|write| match write.action {
        WriteAction::Insert => query.get_parameter_count() > 0 || is_values_insert(query),
        _ => write.changes_rows(),
    })
}
