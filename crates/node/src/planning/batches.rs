//! Resolves the table of an open batch, whose statements see the effect of the earlier ones.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::catalog::TableProvider;
use datafusion::sql::sqlparser::ast::{SetExpr, Statement};
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::get_field_id;
use shoal_sql::{
    BatchedChanges, CHANGE_LOG_TABLE, NET_CHANGES_TABLE, Query, ROW_IDENTITY_COLUMNS,
    ROW_IDENTITY_SUFFIX, Relation, STAGED_TABLE, Session, StagedKind, TEMPORARY_NAMESPACE,
    TableName, TableResolver, Write, convert_error,
};
use shoal_writer::{BatchedRows, SavedRows, SavedTable};

use super::resolver::SnapshotRecorder;

/// A join's filter does not reach the scan below a batch's changes, so the join shuffles the whole table.
const MAX_JOINED_ROW_COUNT: usize = 100_000;

fn may_join(query: &Query) -> bool {
    let has_one_input = query.inspect_tree(|tree| match &*tree.body {
        SetExpr::Update(Statement::Update(update)) => update.from.is_none(),
        SetExpr::Delete(Statement::Delete(delete)) => delete.using.is_none(),
        _ => false,
    });
    !has_one_input || query.has_subquery()
}

impl SnapshotRecorder<'_> {
    /// Returns `None` unless `name` has rows that the batch of `session` has changed.
    pub(super) async fn resolve_batched_table(
        &self,
        session: &Session,
        name: &TableName,
    ) -> Result<Option<Relation>> {
        let staged =
            session.get_staged_write().filter(|it| matches!(it.kind, StagedKind::Batch(_)));
        let Some(staged) = staged else { return Ok(None) };
        let objects = session.get_temporary_objects()?;
        if name.namespace == TEMPORARY_NAMESPACE && name.name == NET_CHANGES_TABLE {
            let log_schema = &objects.get_object(CHANGE_LOG_TABLE)?.schema;
            let table = self.load_batched_rows(session).await?.compute_net_changes(log_schema);
            return Ok(Some(Relation::Table(Arc::new(table.map_err(convert_error)?))));
        }
        let plain_name = name.name.strip_suffix(ROW_IDENTITY_SUFFIX);
        if name.namespace != staged.namespace
            || plain_name.unwrap_or(&name.name) != staged.name
            || name.version != TableVersion::Current
            || !session.has_staged_rows()
        {
            return Ok(None);
        }
        if session.get_grants().find_policy(&staged.namespace, &staged.name).is_some() {
            let message = format!(
                "a policy cannot apply to the rows that this batch has inserted into \"{name}\""
            );
            return Err(Error::new(ErrorKind::ActiveTransaction, message));
        }
        let committed = self.load_identified_rows(&staged.namespace, &staged.name).await?;
        let row_count = committed.statistics().and_then(|it| it.num_rows.get_value().copied());
        *self.overlaid_row_count.lock() = row_count.unwrap_or(usize::MAX);
        let list_ids =
            |schema: &Schema| Vec::from_iter(schema.fields().iter().map(|it| get_field_id(it)));
        let read_ids = list_ids(&committed.schema());
        if read_ids[..read_ids.len() - ROW_IDENTITY_COLUMNS.len()]
            != list_ids(&objects.get_object(STAGED_TABLE)?.schema)
        {
            let message = format!(
                "another transaction has changed the columns of \"{name}\" during this batch"
            );
            return Err(Error::new(ErrorKind::WriteConflict, message));
        }
        let table =
            self.load_batched_rows(session).await?.overlay_table(committed, plain_name.is_some());
        Ok(Some(Relation::Table(Arc::new(table.map_err(convert_error)?))))
    }

    /// Fails if the planned `query` of a batch must run by itself, after the batch's commit.
    pub(super) fn check_batched_join(&self, query: &Query) -> Result<()> {
        if *self.overlaid_row_count.lock() <= MAX_JOINED_ROW_COUNT || !may_join(query) {
            return Ok(());
        }
        let message = format!(
            "a batch cannot join a table of over {MAX_JOINED_ROW_COUNT} rows that it has changed"
        );
        Err(Error::new(ErrorKind::ActiveTransaction, message))
    }

    /// Returns `earlier` with the row change `write` to the table `name`.
    pub(super) async fn add_batched_change(
        &self,
        earlier: Option<BatchedChanges>,
        write: &Write,
        (namespace, name): (&str, &str),
    ) -> Result<BatchedChanges> {
        if let Some(changes) = earlier {
            return Ok(BatchedChanges { command: None, ..changes });
        }
        self.load_identified_rows(namespace, name).await?;
        let read_snapshots = self.changed_snapshots.lock().clone();
        Ok(BatchedChanges { command: Some(write.get_command().to_owned()), read_snapshots })
    }

    /// Returns the committed rows of a table, with their identities.
    async fn load_identified_rows(
        &self,
        namespace: &str,
        name: &str,
    ) -> Result<Arc<dyn TableProvider>> {
        let name = format!("{name}{ROW_IDENTITY_SUFFIX}");
        let name =
            TableName { namespace: namespace.to_owned(), name, version: TableVersion::Current };
        match self.load_relation(&name).await? {
            Relation::Table(table) => Ok(table),
            Relation::View(_) => Err(Error::internal("a view has no row identities")),
        }
    }

    async fn load_batched_rows(&self, session: &Session) -> Result<BatchedRows> {
        let change_log = match session.find_temporary_object(CHANGE_LOG_TABLE) {
            Some(_) => self.load_saved_rows(CHANGE_LOG_TABLE).await?,
            None => SavedRows::default(),
        };
        Ok(BatchedRows { inserted: self.load_saved_rows(STAGED_TABLE).await?, change_log })
    }

    /// The resolver checks and records the grants that the rows need.
    async fn load_saved_rows(&self, name: &str) -> Result<SavedRows> {
        let (namespace, name) = (TEMPORARY_NAMESPACE.to_owned(), name.to_owned());
        match &self
            .resolve_table(&TableName { namespace, name, version: TableVersion::Current })
            .await?
        {
            Relation::Table(table) if let Some(table) = table.downcast_ref::<SavedTable>() => {
                Ok(table.rows.clone())
            }
            _ => Err(Error::internal("the rows of a batch are not a temporary table")),
        }
    }
}
