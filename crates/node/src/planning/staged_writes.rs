//! Defers a transaction's writes to one table until `COMMIT`, which makes them one write.

use arrow::datatypes::SchemaRef;
use futures::FutureExt;
use shoal_catalog::{Catalog, CatalogObject};
use shoal_core::{Error, ErrorKind, Result, TableVersion, format_table_name};
use shoal_server::QueryRequest;
use shoal_sql::{
    CHANGE_LOG_TABLE, OnCommit, OnConflict, ROW_IDENTITY_SUFFIX, STAGED_TABLE, Session, StagedKind,
    StagedPhase, StagedWrite, TEMPORARY_NAMESPACE, TableName, TableState, TemporaryObjects, Write,
    WriteAction,
};
use shoal_writer::SavedRows;
use xxhash_rust::xxh3::xxh3_64;

use super::QueryPlanner;
use super::resolver::SnapshotRecorder;

impl QueryPlanner {
    /// See [`shoal_server::WriteService::stage_write`].
    pub(crate) async fn stage_write(
        &self,
        QueryRequest { session, query, parameters, .. }: &QueryRequest,
        is_batched: bool,
    ) -> Result<TemporaryObjects> {
        let write = query.get_write().ok_or_else(|| Error::internal("no write to stage"))?;
        let (writer, mut write) = (self.get_writer(session, write)?, write.clone());
        let earlier = session.get_staged_write();
        let mut kind = match (earlier.map(|it| &it.kind), &mut write.action) {
            (None, _) if is_batched => StagedKind::Batch(None),
            (Some(kind @ StagedKind::Batch(_)), _) => kind.clone(),
            (Some(StagedKind::Drop), WriteAction::CreateTable { on_conflict, definition }) => {
                *on_conflict = OnConflict::Replace;
                StagedKind::Create(OnConflict::Replace, definition.clone())
            }
            (None, WriteAction::CreateTable { on_conflict, definition }) => {
                StagedKind::Create(*on_conflict, definition.clone())
            }
            (None | Some(StagedKind::Append), WriteAction::Insert) => StagedKind::Append,
            (None, WriteAction::Drop { is_view: false, .. }) => StagedKind::Drop,
            _ => return Err(report_unsupported_write(&write)),
        };
        let tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        let source = self.describe_source(session, query, parameters, &tables).boxed().shared();
        let prepared = writer.prepare_write(session, &write, source.clone().boxed(), None).await?;
        let mut objects = session.get_temporary_objects()?.clone();
        let Some((namespace, name)) = prepared.get_changed_table() else { return Ok(objects) };
        session.check_suspended_write(&namespace, &name)?;
        if earlier.is_some_and(|it| it.namespace != namespace || it.name != name) {
            return Err(report_unsupported_write(&write));
        }
        let phase = match &kind {
            StagedKind::Create(_, definition) if definition.has_rows => StagedPhase::Creating {
                is_dropped: earlier.is_some(),
                source_names: source.await?.fields().iter().map(|it| it.name().clone()).collect(),
            },
            _ => StagedPhase::Open,
        };
        if let (StagedKind::Batch(changes), true) = (&mut kind, write.changes_rows()) {
            if changes.is_none() {
                let log = SavedRows::default()
                    .create_object(prepared.create_log_schema()?, OnCommit::Drop)?;
                objects.insert_object(CHANGE_LOG_TABLE, log);
            }
            *changes =
                Some(tables.add_batched_change(changes.take(), &write, (&namespace, &name)).await?);
        }
        if let (Some(schema), None) = (prepared.table_columns, objects.find_object(STAGED_TABLE)) {
            let table = SavedRows::default().create_object(schema, OnCommit::Drop)?;
            objects.insert_object(STAGED_TABLE, table);
        }
        let search_path = (write.name.len() == 1).then(|| session.qualify_search_path());
        let staged = StagedWrite { search_path, namespace, name, base: prepared.base, kind, phase };
        check_pinned_snapshot(session, &staged).await?;
        if let Some(base) = staged.base.as_ref().filter(|_| staged.kind.discards_table()) {
            check_pinned_aliases(&self.tables.catalog, session, base).await?;
        }
        objects.staged_write = Some(staged.into());
        Ok(objects)
    }
}

/// Fails if the query of a staged `CREATE TABLE … AS` no longer has the columns that defined the table.
pub(super) async fn check_staged_source(
    session: &Session,
    source: impl Future<Output = Result<SchemaRef>>,
) -> Result<()> {
    let phase = session.get_staged_write().map(|it| &it.phase);
    let Some(StagedPhase::Creating { source_names, .. }) = phase else { return Ok(()) };
    if source.await?.fields().iter().map(|it| it.name()).eq(source_names) {
        return Ok(());
    }
    let message = "another transaction has changed the columns of the statement's query";
    Err(Error::new(ErrorKind::WriteConflict, message))
}

/// Under `REPEATABLE READ`, a drop or a replacement must not discard rows that the transaction cannot see.
async fn check_pinned_snapshot(session: &Session, staged: &StagedWrite) -> Result<()> {
    let key = (staged.namespace.clone(), staged.name.clone());
    let pinned = session.get_pinned_objects().and_then(|it| it.find_object(&key));
    let Some(CatalogObject::Table(versions)) = pinned else { return Ok(()) };
    let snapshot_id = versions.load_table(&TableVersion::Current).await?.get_snapshot_id();
    if !staged.kind.discards_table()
        || snapshot_id == staged.base.as_ref().and_then(|it| it.snapshot_id)
    {
        return Ok(());
    }
    Err(report_changed_table(&key.0, &key.1))
}

/// Like [`check_pinned_snapshot`], for any name under which the transaction has read the UUID of `base`.
/// A name that still has the snapshot that was read is that of a copy.
pub(super) async fn check_pinned_aliases(
    catalog: &Catalog,
    session: &Session,
    base: &TableState,
) -> Result<()> {
    let read_snapshot_id = async |object| match object {
        CatalogObject::Table(table)
            if table.find_uuid_hash() == Some(xxh3_64(base.uuid.as_bytes())) =>
        {
            Result::<_>::Ok(Some(table.load_table(&TableVersion::Current).await?.get_snapshot_id()))
        }
        _ => Ok(None),
    };
    let objects = session.get_pinned_objects().map(|it| it.list_objects()).unwrap_or_default();
    for ((namespace, name), object) in objects {
        let Some(pinned_id) = read_snapshot_id(object).await?.filter(|it| *it != base.snapshot_id)
        else {
            continue;
        };
        let current_id = match catalog.pin_object(&namespace, &name).await {
            Err(Error { kind: ErrorKind::UndefinedTable, .. }) => None,
            current => read_snapshot_id(current?).await?,
        };
        if current_id != Some(pinned_id) {
            return Err(report_changed_table(&namespace, &name));
        }
    }
    Ok(())
}

fn report_changed_table(namespace: &str, name: &str) -> Error {
    let name = format_table_name(namespace, name);
    let message = format!("another transaction has changed \"{name}\" since this one read it");
    Error::new(ErrorKind::WriteConflict, message)
}

fn report_unsupported_write(write: &Write) -> Error {
    let message = format!(
        "{} cannot run here: a transaction block can only drop, create and insert into one Iceberg table, in that order; use autocommit",
        write.get_command()
    );
    Error::new(ErrorKind::ActiveTransaction, message)
}

/// Returns the table that has the rows of `name`, if an earlier statement of the transaction has created that.
pub(super) fn find_staged_table(session: &Session, name: &TableName) -> Result<Option<TableName>> {
    let table_name = name.name.strip_suffix(ROW_IDENTITY_SUFFIX).unwrap_or(&name.name);
    session.check_suspended_write(&name.namespace, table_name)?;
    let is_written = |it: &&StagedWrite| it.namespace == name.namespace && it.name == table_name;
    let Some(staged) = session.get_staged_write().filter(is_written) else { return Ok(None) };
    session.get_grants().check_table(&name.namespace, table_name)?;
    let (kind, cause) = match (&staged.phase, &staged.kind) {
        (StagedPhase::Creating { is_dropped: true, .. }, _)
        | (StagedPhase::Open, StagedKind::Drop) => (ErrorKind::UndefinedTable, "dropped it"),
        (StagedPhase::Open, StagedKind::Create(..)) => {
            let (namespace, version) = (TEMPORARY_NAMESPACE.to_owned(), name.version.clone());
            return Ok(Some(TableName { namespace, name: STAGED_TABLE.to_owned(), version }));
        }
        (StagedPhase::Open, StagedKind::Append) if session.has_staged_rows() => {
            (ErrorKind::ActiveTransaction, "inserted into it; commit first")
        }
        _ => return Ok(None),
    };
    Err(Error::new(kind, format!("cannot read \"{name}\", because this transaction has {cause}")))
}
