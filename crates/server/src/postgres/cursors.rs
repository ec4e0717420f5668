//! Positions in saved results, and the SQL commands that create and advance them.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use datafusion::scalar::ScalarValue;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use shoal_core::Result;
use shoal_sql::{CursorCommand, Statement};
use tokio::sync::Mutex;

use super::connection::Connection;
use super::portals::{Lifetime, Portal, PortalState};
use super::statements::{Outcome, run_interruptibly};
use super::wire::Failure;
use crate::QueryResult;

/// Clones share their position.
#[derive(Clone)]
pub(super) struct Cursor {
    pub(super) schema: SchemaRef,
    position: Arc<Mutex<Position>>,
}

struct Position {
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// The rows of the current batch that no `FETCH` has taken.
    remainder: RecordBatch,
}

impl Position {
    /// Returns between 1 and `max_rows` rows, or `None` at the end.
    async fn take_rows(&mut self, max_rows: u64) -> Result<Option<RecordBatch>> {
        while self.remainder.num_rows() == 0 {
            let Some(batch) = self.batches.try_next().await? else { return Ok(None) };
            self.remainder = batch;
        }
        let available = self.remainder.num_rows();
        let count = max_rows.min(available as u64) as usize;
        let rows = self.remainder.slice(0, count);
        self.remainder = self.remainder.slice(count, available - count);
        Ok(Some(rows))
    }
}

impl Cursor {
    pub(super) fn new(QueryResult { schema, batches }: QueryResult) -> Self {
        let remainder = RecordBatch::new_empty(schema.clone());
        let position = Position { batches: batches.fuse().boxed(), remainder };
        Self { schema, position: Arc::new(Mutex::new(position)) }
    }

    /// The cursor advances as the result is read.
    pub(super) fn fetch_rows(&self, row_count: u64) -> QueryResult {
        let batches =
            stream::try_unfold((self.position.clone(), row_count), async |(position, count)| {
                let rows =
                    if count > 0 { position.lock().await.take_rows(count).await? } else { None };
                Ok(rows.map(|rows| (rows.clone(), (position, count - rows.num_rows() as u64))))
            });
        QueryResult { schema: self.schema.clone(), batches: batches.boxed() }
    }
}

impl Connection {
    pub(super) async fn run_cursor_command(
        &mut self,
        command: &CursorCommand,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome, Failure> {
        let tag = match command {
            CursorCommand::Declare { name, query, is_held } => {
                self.reserve_portal_name(name)?;
                let portal = Portal {
                    statement: Some(Statement::Query(query.clone())),
                    state: PortalState::Open(Cursor::new(self.run_query(query, parameters).await?)),
                    lifetime: if *is_held {
                        Lifetime::SessionIfCommitted
                    } else {
                        Lifetime::Transaction
                    },
                    ..Portal::default()
                };
                self.portals.insert(name.clone(), portal);
                "DECLARE CURSOR".to_owned()
            }
            CursorCommand::Fetch { name, row_count, is_move: false } => {
                return Ok(Outcome::Rows(self.open_cursor(name).await?.fetch_rows(*row_count)));
            }
            CursorCommand::Fetch { name, row_count, is_move: true } => {
                let batches = self.open_cursor(name).await?.fetch_rows(*row_count).batches;
                let count = batches.try_fold(0, async |count, batch| Ok(count + batch.num_rows()));
                let outcome = run_interruptibly(count, &mut self.wire, &mut self.cancel).await;
                format!("MOVE {}", outcome.inspect_err(|_| self.fail_portal(name))?)
            }
            CursorCommand::Close { name: Some(name) } => {
                self.get_portal(name)?;
                self.portals.remove(name);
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
