//! Adds to a table the columns that none of its files has yet.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_expr::expressions::{col, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::scalar::ScalarValue;

#[derive(Debug)]
struct PaddedTable {
    table: Arc<dyn TableProvider>,
    /// The columns of `table`, followed by the missing ones.
    schema: SchemaRef,
}

/// Returns `table` with NULL in each column of `expected` that it lacks.
pub(super) fn add_missing_columns(
    table: Arc<dyn TableProvider>,
    expected: &Schema,
) -> Arc<dyn TableProvider> {
    let stored = table.schema();
    let missing = expected.fields().iter().filter(|it| stored.index_of(it.name()).is_err());
    let missing = missing.map(|it| Arc::new(it.as_ref().clone().with_nullable(true)));
    let fields = Vec::from_iter(stored.fields().iter().cloned().chain(missing));
    if fields.len() == stored.fields().len() {
        return table;
    }
    Arc::new(PaddedTable { table, schema: Arc::new(Schema::new(fields)) })
}

#[async_trait]
impl TableProvider for PaddedTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        self.table.table_type()
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        _filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let stored_count = self.table.schema().fields().len();
        let indices =
            projection.map_or_else(|| (0..self.schema.fields().len()).collect(), Vec::from);
        let stored_indices =
            Vec::from_iter(indices.iter().copied().filter(|&it| it < stored_count));
        let scan = self.table.scan(session, Some(&stored_indices), &[], limit).await?;
        let columns = indices.iter().map(|&index| {
            let field = self.schema.field(index);
            let value = match index < stored_count {
                true => col(field.name(), &scan.schema())?,
                false => lit(ScalarValue::try_new_null(field.data_type())?),
            };
            Ok((value, field.name().clone()))
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        Ok(Arc::new(ProjectionExec::try_new(columns, scan)?))
    }
}
