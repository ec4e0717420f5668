//! Commits a driver's batch of `INSERT`s as one write.
//!
//! The statements between two `Sync` messages are one transaction in PostgreSQL, so drivers report all of a
//! batch as failed if one statement fails. Consecutive `INSERT … VALUES` into one table are therefore staged.
//! Any other statement commits them first, so that a pipeline may still hold any sequence of writes.

use pgwire::messages::extendedquery::{
    MESSAGE_TYPE_BYTE_BIND, MESSAGE_TYPE_BYTE_CLOSE, MESSAGE_TYPE_BYTE_DESCRIBE,
    MESSAGE_TYPE_BYTE_EXECUTE, MESSAGE_TYPE_BYTE_PARSE,
};
use pgwire::messages::response::TransactionStatus;
use shoal_core::{Error, ErrorKind};
use shoal_sql::{Query, STAGED_TABLE, Statement};

use super::connection::Connection;
use super::wire::Failure;
use crate::writes::is_values_insert;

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
        if self.transaction.status != TransactionStatus::Idle || find_insert(statement).is_none() {
            return Ok(false);
        }
        // A client can expect no reply before it has sent `Flush` or `Sync`. Drivers close a portal after a
        // single statement, and a statement within a batch.
        let next_type = self.wire.peek_type_after(MESSAGE_TYPE_BYTE_CLOSE).await?;
        Ok(next_type.is_some_and(|it| CONTINUING_MESSAGE_TYPES.contains(&it)))
    }

    /// Returns whether `failure` is that of a statement whose subquery reads the table of the open batch.
    /// It can run once [`Self::end_batch`] has committed that.
    pub(super) fn is_blocked_by_batch(&self, failure: &Failure) -> bool {
        self.transaction.status == TransactionStatus::Idle
            && self.transaction.get_session().has_staged_rows()
            && matches!(failure, Failure::Statement(it) if it.kind == ErrorKind::ActiveTransaction)
    }

    /// Commits the open batch, if there is one, unless `next` continues it or rolls it back.
    pub(super) async fn end_batch(&mut self, next: Option<&Statement>) -> Result<(), Failure> {
        let session = self.transaction.get_session();
        let write = next.and_then(find_insert).and_then(Query::get_write);
        if self.transaction.status != TransactionStatus::Idle
            || session.get_staged_write().is_none()
            || matches!(next, Some(Statement::Rollback))
            || write.is_some_and(|it| session.find_temporary_target(it) == Some(STAGED_TABLE))
        {
            return Ok(());
        }
        // The client chooses when to send `Sync`, which is not checked itself.
        self.users.authorizer.check_revocation().await?;
        self.users.apply_changes(&mut self.transaction);
        Box::pin(self.commit_staged_write()).await?;
        let mut objects = self.transaction.get_session().get_temporary_objects()?.clone();
        objects.staged_write = None;
        objects.remove_object(STAGED_TABLE);
        Ok(self.set_temporary_objects(objects)?)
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

fn find_insert(statement: &Statement) -> Option<&Query> {
    match statement {
        Statement::Query(query) if is_values_insert(query) => Some(query),
        _ => None,
    }
}
