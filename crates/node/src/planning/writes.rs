//! Plans a write: its query, below the operators that write and commit the rows.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::scalar::ScalarValue;
use futures::FutureExt;
use futures::future::join_all;
use shoal_core::{Error, ErrorKind, Result, format_table_name};
use shoal_ledger::WriteMarker;
use shoal_server::QueryRequest;
use shoal_sql::{
    Description, PlannedQuery, Query, Session, TableName, Write, WriteAction,
    resolve_policy_sources,
};
use shoal_writer::{PreparedWrite, Writer, create_result_schema};

use super::QueryPlanner;
use super::resolver::SnapshotRecorder;
use super::staged_writes::check_pinned_aliases;
use super::temporary_writes::find_temporary_columns;
use crate::submission::service::hash_idempotency_key;

impl QueryPlanner {
    pub(super) async fn describe_write(
        &self,
        session: &Session,
        query: &Query,
        write: &Write,
        declared_types: &[Option<DataType>],
        tables: &SnapshotRecorder<'_>,
    ) -> Result<Description> {
        // Only the columns of an existing table decide the types of parameters.
        let query = query.with_target_columns(self.find_target_columns(session, query).await?);
        let description = self.sql.describe(session, &query, declared_types, tables).await?;
        Ok(Description { schema: create_result_schema(write.get_command()), ..description })
    }

    pub(crate) fn allows_writes(&self) -> bool {
        self.writer.is_some()
    }

    /// Returns the columns that the write of `query` fills, if they are those of an existing table.
    pub(crate) async fn find_target_columns(
        &self,
        session: &Session,
        query: &Query,
    ) -> Result<Option<SchemaRef>> {
        let Some(write) = query.get_write() else { return Ok(None) };
        if let Some(name) = session.find_temporary_target(write) {
            return find_temporary_columns(session, name, write);
        }
        let writer = self.get_writer(session, write)?;
        let (WriteAction::Insert | WriteAction::ChangeRows { .. }) = write.action else {
            return Ok(None);
        };
        Ok(writer
            .prepare_write(session, write, std::future::pending().boxed(), None)
            .await?
            .target_columns)
    }

    /// Returns the columns of the query of a statement that creates a table or a view.
    pub(crate) async fn describe_new_object(&self, request: &QueryRequest) -> Result<SchemaRef> {
        let tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, &request.session);
        self.describe_source(&request.session, &request.query, &request.parameters, &tables).await
    }

    pub(super) async fn describe_source(
        &self,
        session: &Session,
        query: &Query,
        parameters: &[ScalarValue],
        tables: &SnapshotRecorder<'_>,
    ) -> Result<SchemaRef> {
        let types = Vec::from_iter(
            parameters.iter().map(|it| Some(it.data_type()).filter(|it| *it != DataType::Utf8)),
        );
        let schema = self.sql.describe(session, query, &types, tables).await?.schema;
        let Some(write @ Write { action: WriteAction::CreateView { .. }, .. }) = query.get_write()
        else {
            return Ok(schema);
        };
        let message = if !parameters.is_empty() {
            "a view cannot have parameters"
        } else if tables.reads_saved_relations() && session.find_temporary_target(write).is_none() {
            "only a temporary view can read a temporary object or query_result"
        } else {
            return Ok(schema);
        };
        Err(Error::new(ErrorKind::InvalidQuery, message))
    }

    pub(super) async fn plan_write(
        &self,
        session: &Session,
        query: &Query,
        write: &Write,
        parameters: &[ScalarValue],
        idempotency_key: Option<&str>,
        tables: &SnapshotRecorder<'_>,
    ) -> Result<(PlannedQuery, Option<WriteMarker>)> {
        let policy_tables = self.tables.policy_tables.check_names(session.get_grants()).await?;
        if let Some(name) = session.find_temporary_target(write) {
            let planned =
                self.plan_temporary_write(session, query, (name, write), parameters, tables);
            return Ok((planned.await?, None));
        }
        let describe = self.describe_source(session, query, parameters, tables);
        let writer = self.get_writer(session, write)?;
        let key = idempotency_key.map(|text| {
            let parameters = Vec::from_iter(parameters.iter().map(ToString::to_string));
            writer.create_key_record(
                hash_idempotency_key(session.get_user(), text),
                query.get_text(),
                &parameters,
            )
        });
        let prepared = writer.prepare_write(session, write, describe.boxed(), key).await?;
        self.check_policy_sources(session, &policy_tables, &prepared).await?;
        let rows = match &prepared.target_columns {
            Some(columns) => {
                let query = query
                    .with_target_columns(Some(columns.clone()))
                    .with_target_namespace(prepared.get_namespace());
                self.sql.plan(session, &query, parameters, tables).await?.plan
            }
            None => Arc::new(EmptyExec::new(Arc::new(Schema::empty()))),
        };
        if let (WriteAction::CreateTable { .. }, Some(base)) = (&write.action, &prepared.base)
            && !tables.current_reads.lock().is_empty()
        {
            check_pinned_aliases(&self.tables.catalog, session, base).await?;
        }
        if let Some(changes) = session.get_batched_changes() {
            *tables.changed_snapshots.lock() = changes.read_snapshots.clone();
        }
        let (plan, schema) = prepared.create_plan(
            rows,
            &tables.changed_snapshots.lock(),
            &tables.current_reads.lock(),
        )?;
        Ok((PlannedQuery { plan, schema }, Some(prepared.create_marker())))
    }

    /// A user who could write a table that their policy reads could choose their own rows.
    async fn check_policy_sources(
        &self,
        session: &Session,
        policy_tables: &[TableName],
        prepared: &PreparedWrite,
    ) -> Result<()> {
        let sources = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        let resolve_sources = |table| resolve_policy_sources(session, table, &sources);
        let outcomes = join_all(policy_tables.iter().map(resolve_sources)).await;
        for (namespace, name) in Vec::from_iter(prepared.list_changed_names()) {
            let key = (namespace.clone(), name.clone());
            self.tables.policy_tables.check_write(session.get_grants(), &key).await?;
            if !sources.has_looked_up(namespace, name).await? {
                continue;
            }
            let name = format_table_name(namespace, name);
            let message = format!(
                "permission denied to write \"{name}\", which a row filter or a mask of the user reads"
            );
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        outcomes.into_iter().collect()
    }

    /// Fails unless the transaction of `session` and this node's `--allow-writes` permit `write`.
    pub(crate) fn check_write(&self, session: &Session, write: &Write) -> Result<()> {
        match session.find_temporary_target(write) {
            Some(_) => session.check_write_access(write),
            None => self.get_writer(session, write).map(drop),
        }
    }

    pub(super) fn get_writer(&self, session: &Session, write: &Write) -> Result<&Writer> {
        session.check_write_access(write)?;
        self.writer.as_deref().ok_or_else(|| {
            let message = format!(
                "cannot execute {}: this node is read-only, because it was started without --allow-writes",
                write.get_command()
            );
            Error::new(ErrorKind::ReadOnly, message)
        })
    }
}
