//! Logs the `DELETE`, `UPDATE` and `MERGE` statements of a batch in [`shoal_sql::CHANGE_LOG_TABLE`].
//!
//! The log has one row for each change: the table's columns, the identity of the row that it removes,
//! and whether it adds a row with those columns.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shoal_commit::RowClause;
use shoal_core::{Error, ErrorKind, Result};
use shoal_planner::{BatchStream, PlanRef, WriteOperator, WritePhase, measure_batch};
use shoal_sql::{CHANGE_LOG_TABLE, STAGED_TABLE, Session, Write};

use crate::columns::map_clauses;
use crate::data_files::shape_columns;
use crate::partitions::wrap_error;
use crate::report_encoding_error;
use crate::row_changes::RemovedRows;

/// One task logs a statement's changes, so a larger statement commits by itself.
const MAX_STATEMENT_BYTES: usize = 256 << 20;

/// The log's columns after those of the table.
pub(super) const REMOVED_PATH: &str = "removed/path";
pub(super) const REMOVED_POSITION: &str = "removed/position";
pub(super) const HAS_NEW_ROW: &str = "has/new_row";

/// Returns the columns of the log of a table with `columns`.
pub(crate) fn create_log_schema(columns: &Fields) -> SchemaRef {
    let columns = columns.iter().map(|it| it.as_ref().clone().with_nullable(true));
    let log_columns = [
        Field::new(REMOVED_PATH, DataType::Utf8View, true),
        Field::new(REMOVED_POSITION, DataType::Int64, true),
        Field::new(HAS_NEW_ROW, DataType::Boolean, true),
    ];
    Arc::new(Schema::new(Vec::from_iter(columns.chain(log_columns))))
}

/// The plan of [`WritePhase::LogChanges`].
#[derive(Serialize, Deserialize)]
struct LogPlan {
    clauses: Vec<RowClause>,
    is_merge: bool,
    /// For each column of the table, whether it accepts NULL.
    nullabilities: Vec<bool>,
}

/// How the rows of a statement's query become those of the log.
pub struct ChangeShape {
    /// The columns that the query's are converted to.
    pub target_columns: SchemaRef,
    log_schema: SchemaRef,
    plan: LogPlan,
}

impl ChangeShape {
    /// `write` changes the rows of the table of the batch of `session`.
    pub fn new(session: &Session, write: &Write) -> Result<Self> {
        let objects = session.get_temporary_objects()?;
        let fields = objects.get_object(STAGED_TABLE)?.schema.fields();
        let (clauses, target_columns) = map_clauses(fields, write, session.get_dialect())?;
        let nullabilities = fields.iter().map(|it| it.is_nullable()).collect();
        let plan = LogPlan { clauses, is_merge: write.get_command() == "MERGE", nullabilities };
        Ok(Self {
            target_columns,
            log_schema: objects.get_object(CHANGE_LOG_TABLE)?.schema.clone(),
            plan,
        })
    }

    /// Returns the plan that gives `rows` the log's columns, and those columns.
    pub fn create_plan(self, rows: PlanRef) -> Result<(PlanRef, SchemaRef)> {
        let plan = postcard::to_stdvec(&self.plan).map_err(report_encoding_error)?.into();
        let schema = self.log_schema;
        Ok((
            WriteOperator::create_row_plan(WritePhase::LogChanges, plan, rows, schema.clone()),
            schema,
        ))
    }
}

/// Runs [`WritePhase::LogChanges`]. `input` has all rows of the statement.
pub(crate) fn log_changes(
    plan: &[u8],
    input: BatchStream,
    schema: SchemaRef,
) -> Result<BatchStream> {
    let LogPlan { clauses, is_merge, nullabilities } =
        postcard::from_bytes(plan).map_err(report_encoding_error)?;
    let fields = schema.fields().iter().zip(nullabilities);
    let fields =
        fields.map(|(field, is_nullable)| field.as_ref().clone().with_nullable(is_nullable));
    let table_schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let (mut removed_rows, mut size_bytes) = (RemovedRows::default(), 0);
    let mut log_batch = move |batch: RecordBatch| -> Result<_> {
        let mut batches = Vec::new();
        for (clause, mask) in clauses.iter().zip(removed_rows.add_rows(&batch, &clauses, is_merge)?)
        {
            let rows = filter_record_batch(&batch, &mask).map_err(report_encoding_error)?;
            let columns = shape_changes(&rows, clause, &table_schema)?;
            let rows =
                RecordBatch::try_new(schema.clone(), columns).map_err(report_encoding_error)?;
            size_bytes += measure_batch(&rows);
            batches.push(Ok(rows));
        }
        if size_bytes > MAX_STATEMENT_BYTES {
            let message =
                format!("a statement of a batch changes over {MAX_STATEMENT_BYTES} bytes of rows");
            return Err(Error::new(ErrorKind::ActiveTransaction, message));
        }
        Ok(stream::iter(batches))
    };
    Ok(input.map(move |it| log_batch(it?).map_err(wrap_error)).try_flatten().boxed())
}

/// Returns the log's columns for `rows`, to all of which `clause` applies.
fn shape_changes(
    rows: &RecordBatch,
    clause: &RowClause,
    table_schema: &SchemaRef,
) -> Result<Vec<ArrayRef>> {
    let mut columns = match &clause.sources {
        Some(sources) => shape_columns(rows, sources, table_schema)?.columns().to_vec(),
        None => Vec::from_iter(
            table_schema.fields().iter().map(|it| new_null_array(it.data_type(), rows.num_rows())),
        ),
    };
    // An inserted row has no identity yet.
    columns.extend_from_slice(&rows.columns()[..2]);
    columns.push(Arc::new(BooleanArray::from(vec![clause.sources.is_some(); rows.num_rows()])));
    Ok(columns)
}
