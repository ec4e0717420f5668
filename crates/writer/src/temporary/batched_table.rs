//! Reads a table as the statements of an open batch have left it, and the batch's net changes.
//!
//! The identity of a row that the batch has added is the name of its temporary table and its index there.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Column, Result, ScalarValue, TableReference, internal_err};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Expr, JoinType, LogicalPlan, LogicalPlanBuilder, TableType, ident, lit,
};
use shoal_planner::PlanRef;
use shoal_sql::{CHANGE_LOG_TABLE, ROW_IDENTITY_COLUMNS, STAGED_TABLE};

use super::change_log::{HAS_NEW_ROW, REMOVED_PATH, REMOVED_POSITION, create_log_schema};
use super::{SavedRows, SavedTable};

const ROW_INDEX: &str = "row/index";
const CLAUSE_INDEX: &str = "clause/index";

/// What the statements of a batch have staged.
pub struct BatchedRows {
    /// The rows of [`STAGED_TABLE`].
    pub inserted: SavedRows,
    /// The rows of [`CHANGE_LOG_TABLE`].
    pub change_log: SavedRows,
}

/// A relation that the planner replaces with its plan.
#[derive(Debug)]
pub struct BatchedTable {
    /// The committed rows that it reads, with their identities.
    pub committed: Option<Arc<dyn TableProvider>>,
    plan: LogicalPlan,
}

impl BatchedRows {
    /// Returns the rows of `committed`, which has row identities, after the batch's statements.
    pub fn overlay_table(
        &self,
        committed: Arc<dyn TableProvider>,
        has_identities: bool,
    ) -> Result<BatchedTable> {
        let fields = committed.schema().fields().clone();
        let columns = Fields::from(&fields[..fields.len() - ROW_IDENTITY_COLUMNS.len()]);
        let rows = scan_table("$committed", committed.clone())?
            .union(self.scan_added_rows(&columns)?.build()?)?;
        let output = if has_identities { &fields } else { &columns };
        let plan =
            self.skip_removed_rows(rows, &columns)?.project(list_columns(output))?.build()?;
        Ok(BatchedTable { committed: Some(committed), plan })
    }

    /// Returns the input of a write whose clauses are a deletion and an insertion of all columns.
    /// `log_schema` is that of [`CHANGE_LOG_TABLE`].
    pub fn compute_net_changes(&self, log_schema: &Schema) -> Result<BatchedTable> {
        let fields = log_schema.fields();
        let column_count = fields.len() - create_log_schema(&Fields::empty()).fields().len();
        let columns = Fields::from(&fields[..column_count]);
        let [path, position] = ROW_IDENTITY_COLUMNS;
        let create_null = |it: &DataType| ScalarValue::try_from(it).map(lit);

        let mut deletion = vec![
            ident(REMOVED_PATH).alias(path),
            ident(REMOVED_POSITION).alias(position),
            lit(0).alias(CLAUSE_INDEX),
        ];
        for field in &columns {
            deletion.push(create_null(field.data_type())?.alias(field.name()));
        }
        let is_committed =
            [STAGED_TABLE, CHANGE_LOG_TABLE].map(|it| ident(REMOVED_PATH).not_eq(create_path(it)));
        let [first, second] = is_committed;
        let deletions =
            self.scan_change_log(&columns)?.filter(first.and(second))?.project(deletion)?;

        let insertion = [
            create_null(&DataType::Utf8View)?.alias(path),
            create_null(&DataType::Int64)?.alias(position),
            lit(1).alias(CLAUSE_INDEX),
        ];
        let insertions = self
            .skip_removed_rows(self.scan_added_rows(&columns)?, &columns)?
            .project(insertion.into_iter().chain(list_columns(&columns)))?;
        Ok(BatchedTable { committed: None, plan: deletions.union(insertions.build()?)?.build()? })
    }

    /// Returns `columns` and the identity of each row that the batch has added, even if it was removed later.
    fn scan_added_rows(&self, columns: &Fields) -> Result<LogicalPlanBuilder> {
        let add_identities = |rows: LogicalPlanBuilder, table_name| {
            let [path, position] = ROW_IDENTITY_COLUMNS;
            let identity = [create_path(table_name).alias(path), ident(ROW_INDEX).alias(position)];
            rows.project(list_columns(columns).chain(identity))
        };
        let inserted = scan_saved_rows(STAGED_TABLE, &self.inserted, columns)?;
        let changed = self.scan_change_log(columns)?.filter(ident(HAS_NEW_ROW))?;
        add_identities(inserted, STAGED_TABLE)?
            .union(add_identities(changed, CHANGE_LOG_TABLE)?.build()?)
    }

    fn skip_removed_rows(
        &self,
        rows: LogicalPlanBuilder,
        columns: &Fields,
    ) -> Result<LogicalPlanBuilder> {
        let keys = [REMOVED_PATH, REMOVED_POSITION];
        let removed = self.scan_change_log(columns)?.project(keys.map(ident))?.build()?;
        let [left, right] =
            [ROW_IDENTITY_COLUMNS, keys].map(|it| it.map(Column::from_name).to_vec());
        rows.join(removed, JoinType::LeftAnti, (left, right), None)
    }

    fn scan_change_log(&self, columns: &Fields) -> Result<LogicalPlanBuilder> {
        scan_saved_rows(CHANGE_LOG_TABLE, &self.change_log, create_log_schema(columns).fields())
    }
}

fn scan_saved_rows(name: &str, rows: &SavedRows, fields: &Fields) -> Result<LogicalPlanBuilder> {
    let index = Arc::new(Field::new(ROW_INDEX, DataType::Int64, true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields.iter().cloned().chain([index]))));
    scan_table(
        name,
        Arc::new(SavedTable {
            name: name.to_owned(),
            schema,
            rows: rows.clone(),
            has_row_indexes: true,
        }),
    )
}

fn scan_table(name: &str, table: Arc<dyn TableProvider>) -> Result<LogicalPlanBuilder> {
    LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(table), None)
}

fn create_path(table_name: &str) -> Expr {
    lit(ScalarValue::Utf8View(Some(table_name.to_owned())))
}

fn list_columns(fields: &Fields) -> impl Iterator<Item = Expr> {
    fields.iter().map(|it| ident(it.name()))
}

#[async_trait]
impl TableProvider for BatchedTable {
    fn schema(&self) -> SchemaRef {
        self.plan.schema().inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.plan))
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<PlanRef> {
        internal_err!("the plan of a batch's table was not inlined")
    }
}
