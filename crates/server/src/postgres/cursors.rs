//! Positions in saved results, and the SQL commands that create and advance them.

use std::pin::Pin;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use datafusion::scalar::ScalarValue;
use futures::stream::{self, BoxStream, Peekable};
use futures::{FutureExt, StreamExt, TryStreamExt};
use shoal_core::{QueryId, Result};
use shoal_sql::CursorCommand;
use tokio::sync::Mutex;

use super::connection::Connection;
use super::portals::{Lifetime, Portal, PortalState};
use super::statements::{Outcome, run_interruptibly};
use super::stored_statement::StoredStatement;
use super::wire::Failure;
use crate::QueryResult;
use crate::logins::RowGuard;

/// The largest result that counts as no transfer. A cursor or a named portal may keep one.
pub(super) const SMALL_RESULT_BYTES: usize = 32 << 10;

/// Clones share their position.
#[derive(Clone)]
pub(super) struct Cursor {
    pub(super) schema: SchemaRef,
    /// `None` if the rows are no saved result.
    query_id: Option<QueryId>,
    position: Arc<Mutex<Position>>,
    /// It also covers the rows that `position` has already taken from the result.
    guard: RowGuard,
}

struct Position {
    /// `None` once every row has been sent. It holds a share of the node's quota for transfers.
    batches: Option<Peekable<BoxStream<'static, Result<RecordBatch>>>>,
    /// The rows of the current batch that no `FETCH` has taken.
    remainder: RecordBatch,
}

impl Position {
    /// Returns between 1 and `max_rows` rows, or `None` at the end.
    async fn take_rows(&mut self, max_rows: u64) -> Result<Option<RecordBatch>> {
        while self.remainder.num_rows() == 0 {
            let Some(batches) = &mut self.batches else { return Ok(None) };
            let Some(batch) = batches.try_next().await? else { return Ok(None) };
            self.remainder = batch;
        }
        let available = self.remainder.num_rows();
        let count = max_rows.min(available as u64) as usize;
        let rows = self.remainder.slice(0, count);
        self.remainder = self.remainder.slice(count, available - count);
        Ok(Some(rows))
    }
}

/// Frees what the result holds if it has been read to its end when the guard is dropped.
struct FetchGuard(Arc<Mutex<Position>>);

impl Drop for FetchGuard {
    fn drop(&mut self) {
        if let Ok(mut position) = self.0.try_lock()
            && position.remainder.num_rows() == 0
            && let Some(batches) = &mut position.batches
            && let Some(None) = Pin::new(batches).peek().now_or_never()
        {
            let remainder = RecordBatch::new_empty(position.remainder.schema());
            *position = Position { batches: None, remainder };
        }
    }
}

impl Cursor {
    /// Returns the query of a saved result that has not been read to its end.
    pub(super) fn get_unread_query_id(&self) -> Option<QueryId> {
        self.query_id.filter(|_| !self.position.try_lock().is_ok_and(|it| it.batches.is_none()))
    }

    /// The cursor advances as the result is read.
    pub(super) fn fetch_rows(&self, row_count: u64) -> QueryResult {
        let batches =
            stream::try_unfold((self.position.clone(), row_count), async |(position, count)| {
                let rows =
                    if count > 0 { position.lock().await.take_rows(count).await? } else { None };
                Ok(rows.map(|rows| (rows.clone(), (position, count - rows.num_rows() as u64))))
            });
        let guard = FetchGuard(self.position.clone());
        let batches = batches.inspect(move |_| {
            let _held_until_the_stream_drops = &guard;
        });
        let rows = QueryResult { schema: self.schema.clone(), batches: batches.boxed() };
        self.guard.clone().guard_rows(rows)
    }
}

impl Connection {
    /// Returns a cursor before the first row of the current statement's result.
    pub(super) fn create_cursor(&self, QueryResult { schema, batches }: QueryResult) -> Cursor {
        let remainder = RecordBatch::new_empty(schema.clone());
        let position = Position { batches: Some(batches.peekable()), remainder };
        Cursor {
            schema,
            query_id: self.result_query_id,
            position: Arc::new(Mutex::new(position)),
            guard: self
                .users
                .create_guard(self.result_grants.clone(), self.transaction.get_session()),
        }
    }

    pub(super) async fn run_cursor_command(
        &mut self,
        command: CursorCommand,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome, Failure> {
        let tag = match command {
            CursorCommand::Declare { name, query, is_held } => {
                self.reserve_portal_name(&name)?;
                let _permit = self.charge_entry("cursor", &name, SMALL_RESULT_BYTES)?;
                let result = self.run_query(query, parameters).await?;
                let portal = Portal {
                    statement: Some(StoredStatement::for_cursor()),
                    _permit,
                    state: PortalState::Open(self.create_cursor(result)),
                    lifetime: if is_held {
                        Lifetime::SessionIfCommitted
                    } else {
                        Lifetime::Transaction
                    },
                    ..Portal::default()
                };
                self.add_portal(name, portal);
                "DECLARE CURSOR".to_owned()
            }
            CursorCommand::Fetch { name, row_count, is_move: false } => {
                return Ok(Outcome::Rows(self.open_cursor(&name).await?.fetch_rows(row_count)));
            }
            CursorCommand::Fetch { name, row_count, is_move: true } => {
                let batches = self.open_cursor(&name).await?.fetch_rows(row_count).batches;
                let count = batches.try_fold(0, async |count, batch| Ok(count + batch.num_rows()));
                let outcome = run_interruptibly(count, &mut self.wire, &mut self.cancel).await;
                format!("MOVE {}", outcome.inspect_err(|_| self.fail_portal(&name))?)
            }
            CursorCommand::Close { name: Some(name) } => {
                self.get_portal(&name)?;
                self.portals.remove(&name);
                "CLOSE CURSOR".to_owned()
            }
            CursorCommand::Close { name: None } => {
                self.portals.clear();
                "CLOSE CURSOR ALL".to_owned()
            }
        };
        Ok(Outcome::Complete(tag))
    }
}
