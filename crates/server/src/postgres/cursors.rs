//! SQL cursors. A cursor is a position in a saved result, and holds one batch at a time.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use datafusion::scalar::ScalarValue;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::CursorCommand;
use tokio::sync::Mutex;

use super::connection::Connection;
use super::extended::{MAX_PORTALS_PER_CONNECTION, reserve_name};
use super::statements::Outcome;
use super::wire::Failure;
use crate::QueryResult;

pub(super) struct Cursor {
    pub(super) schema: SchemaRef,
    /// Whether it outlives its transaction (`WITH HOLD`).
    pub(super) is_held: bool,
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
    fn new(QueryResult { schema, batches }: QueryResult, is_held: bool) -> Self {
        let remainder = RecordBatch::new_empty(schema.clone());
        let position = Position { batches: batches.fuse().boxed(), remainder };
        Self { schema, is_held, position: Arc::new(Mutex::new(position)) }
    }

    /// The cursor advances as the result is read.
    fn fetch_rows(&self, row_count: u64) -> QueryResult {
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
                let (kind, limit) = (ErrorKind::DuplicatePortal, MAX_PORTALS_PER_CONNECTION);
                reserve_name(&mut self.cursors, name, "cursor", kind, limit)?;
                let result = self.run_query(query, parameters).await?;
                self.cursors.insert(name.clone(), Cursor::new(result, *is_held));
                "DECLARE CURSOR".to_owned()
            }
            CursorCommand::Fetch { name, row_count, is_move: false } => {
                return Ok(Outcome::Rows(self.get_cursor(name)?.fetch_rows(*row_count)));
            }
            CursorCommand::Fetch { name, row_count, is_move: true } => {
                let batches = self.get_cursor(name)?.fetch_rows(*row_count).batches;
                let count = batches.try_fold(0, async |count, batch| Ok(count + batch.num_rows()));
                format!("MOVE {}", count.await?)
            }
            CursorCommand::Close { name: Some(name) } => {
                self.get_cursor(name)?;
                self.cursors.remove(name);
                "CLOSE CURSOR".to_owned()
            }
            CursorCommand::Close { name: None } => {
                self.cursors.clear();
                "CLOSE CURSOR ALL".to_owned()
            }
        };
        Ok(Outcome::Complete(tag))
    }

    pub(super) fn get_cursor(&self, name: &str) -> Result<&Cursor> {
        self.cursors.get(name).ok_or_else(|| {
            Error::new(ErrorKind::UndefinedPortal, format!("cursor {name:?} does not exist"))
        })
    }

    /// Ends what lasts only as long as a transaction.
    pub(super) fn close_portals(&mut self) {
        self.portals.clear();
        self.cursors.retain(|_, cursor| cursor.is_held);
    }
}
