//! Plans a statement that fills a temporary table. It is a query whose result has the table's columns.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::common::collect;
use datafusion::scalar::ScalarValue;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_server::QueryRequest;
use shoal_sql::{
    PlannedQuery, Query, STAGED_TABLE, Session, TableName, TableResolver, Write, WriteAction,
    WriteEffect, convert_error, create_session_config, create_task_context,
};
use shoal_writer::{
    ChangeShape, InsertionShape, SavedRows, define_columns, remove_computed_scales,
};

use super::QueryPlanner;
use super::resolver::SnapshotRecorder;
use super::staged_writes::check_staged_source;

impl QueryPlanner {
    pub(super) async fn plan_temporary_write(
        &self,
        session: &Session,
        query: &Query,
        (name, write): (&str, &Write),
        parameters: &[ScalarValue],
        tables: &SnapshotRecorder<'_>,
    ) -> Result<PlannedQuery> {
        if session.get_temporary_objects()?.check_write(name, write)? != WriteEffect::Rows {
            return Err(Error::internal(format!("{} has no query to run", write.get_command())));
        }
        if let Some(staged) = session.get_staged_write().filter(|_| write.changes_rows()) {
            let shape = ChangeShape::new(session, write)?;
            let query = query
                .with_target_columns(Some(shape.target_columns.clone()))
                .with_target_namespace(&staged.namespace);
            let rows = self.sql.plan(session, &query, parameters, tables).await?.plan;
            tables.check_batched_join(&query)?;
            let (plan, schema) = shape.create_plan(rows)?;
            return Ok(PlannedQuery { plan, schema });
        }
        let shape = match write.action {
            WriteAction::Insert => shape_insertion(session, name, write)?,
            _ if name == STAGED_TABLE => {
                let source = self.describe_source(session, query, parameters, tables);
                check_staged_source(session, source).await?;
                let schema = session.get_temporary_objects()?.get_object(name)?.schema.clone();
                InsertionShape::new(schema, &[], query.get_dialect())?
            }
            _ => {
                let source = self.describe_source(session, query, parameters, tables).await?;
                let schema = define_columns(&remove_computed_scales(source, write), Some(write))?;
                InsertionShape::new(schema, &[], query.get_dialect())?
            }
        };
        let query = query.with_target_columns(Some(shape.get_target_columns()));
        let rows = self.sql.plan(session, &query, parameters, tables).await?.plan;
        tables.check_batched_join(&query)?;
        let (plan, schema) = shape.create_plan(rows)?;
        Ok(PlannedQuery { plan, schema })
    }

    /// Returns the temporary objects that other tables hide from the statement of a request.
    pub(crate) async fn find_shadowed_names(
        &self,
        QueryRequest { session, query, .. }: &QueryRequest,
    ) -> Result<BTreeSet<String>> {
        let tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        let mut names = BTreeSet::new();
        for (namespace, name) in session.list_shadowing_names(query) {
            let table = TableName { namespace, name, version: TableVersion::Current };
            let may_write =
                session.get_grants().check_write(&table.namespace, Some(&table.name)).is_ok();
            match tables.resolve_table(&table).await {
                Ok(_) => _ = names.insert(table.name),
                Err(error) if error.kind == ErrorKind::UndefinedTable => {}
                Err(_) if tables.is_hidden(&table) && !may_write => {}
                Err(error) => return Err(error),
            }
        }
        Ok(names)
    }

    /// Computes the rows of an `INSERT` into a temporary table, which must read no table.
    pub(crate) async fn evaluate_insertion(
        &self,
        QueryRequest { session, query, parameters, .. }: &QueryRequest,
    ) -> Result<SavedRows> {
        static CONTEXT: LazyLock<Arc<TaskContext>> =
            LazyLock::new(|| create_task_context(create_session_config(), Arc::default()).into());
        let target =
            query.get_write().and_then(|it| Some((session.find_temporary_target(it)?, it)));
        let (name, write) = target.ok_or_else(|| Error::internal("no temporary target"))?;
        let shape = shape_insertion(session, name, write)?;
        let query = query.with_target_columns(Some(shape.get_target_columns()));
        let tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        let session = &self.resolve_current_schema(session, &query).await;
        let plan = self.sql.plan(session, &query, parameters, &tables).await?.plan;
        let (schema, mut batches) = (plan.schema(), Vec::new());
        for partition in 0..plan.output_partitioning().partition_count() {
            let rows = plan.execute(partition, CONTEXT.clone()).map_err(convert_error)?;
            batches.extend(collect(rows).await.map_err(convert_error)?);
        }
        shape.save_rows(&concat_batches(&schema, &batches).map_err(|it| convert_error(it.into()))?)
    }
}

/// Returns the columns that `write` fills, unless it defines them itself.
pub(super) fn find_temporary_columns(
    session: &Session,
    name: &str,
    write: &Write,
) -> Result<Option<SchemaRef>> {
    let objects = session.get_temporary_objects()?;
    let (WriteAction::Insert | WriteAction::ChangeRows { .. }) = write.action else {
        return Ok(None);
    };
    objects.check_write(name, write)?;
    Ok(Some(match write.changes_rows() {
        true => ChangeShape::new(session, write)?.target_columns,
        false => shape_insertion(session, name, write)?.get_target_columns(),
    }))
}

fn shape_insertion(session: &Session, name: &str, write: &Write) -> Result<InsertionShape> {
    let schema = session.get_temporary_objects()?.get_object(name)?.schema.clone();
    InsertionShape::new(schema, &write.columns, session.get_dialect())
}
