//! The statements of a transaction on one table of a catalog, which changes only at `COMMIT`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result, Snapshots, qualify_namespace, split_namespace};

use crate::{
    OnConflict, Query, RowClause, Session, Statement, TEMPORARY_NAMESPACE, TableDefinition,
    TemporaryObjects, Write, WriteAction, parse,
};

/// The temporary table that has the rows of a [`StagedWrite`].
pub const STAGED_TABLE: &str = "$staged";
/// The temporary table that has the changes of the `DELETE`, `UPDATE` and `MERGE` statements of a batch.
pub const CHANGE_LOG_TABLE: &str = "$change_log";
/// The rows that such a batch removes from its table, and those that it adds.
pub const NET_CHANGES_TABLE: &str = "$net_changes";

/// What a transaction has written to a catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedWrite {
    /// The qualified search path by which the table was found, if it was named without a namespace.
    pub search_path: Option<Vec<String>>,
    /// The table's qualified namespace.
    pub namespace: String,
    /// Its name in that.
    pub name: String,
    /// What the first statement found under that name. The write commits to no other table.
    pub base: Option<TableState>,
    /// What the statements amount to.
    pub kind: StagedKind,
    /// Which statement is running.
    pub phase: StagedPhase,
}

/// The identity and the version of an Iceberg table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableState {
    /// Its `table-uuid`.
    pub uuid: String,
    /// Its `current-schema-id`.
    pub schema_id: Option<i64>,
    /// Its `current-snapshot-id`.
    pub snapshot_id: Option<i64>,
}

/// What a [`StagedWrite`] does to its table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagedKind {
    /// It drops the table.
    Drop,
    /// It creates or replaces the table, which then has only the staged rows.
    Create(OnConflict, TableDefinition),
    /// It adds the staged rows.
    Append,
    /// It is a driver's batch, which adds the staged rows and applies the changes of [`CHANGE_LOG_TABLE`].
    Batch(Option<BatchedChanges>),
}

impl StagedKind {
    /// Returns whether the write drops or replaces the table, and not only some of its rows.
    pub fn discards_table(&self) -> bool {
        matches!(self, Self::Drop | Self::Create(..))
    }
}

/// Describes the `DELETE`, `UPDATE` and `MERGE` statements of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchedChanges {
    /// Their command, if all have the same. It selects the table's isolation level.
    pub command: Option<String>,
    /// The table's snapshot before the first of them. A later commit conflicts with the batch.
    pub read_snapshots: Snapshots,
}

/// Decides what the name of a [`StagedWrite`] denotes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagedPhase {
    /// The query of `CREATE TABLE … AS` is running, and reads what the name denoted before.
    Creating {
        /// Whether an earlier statement has dropped the table.
        is_dropped: bool,
        /// The query's columns, from which the table's were derived.
        source_names: Vec<String>,
    },
    /// Statements see the effect of the earlier ones.
    Open,
    /// The result of [`Session::create_commit_query`] is running, and writes to the catalog.
    Committing,
}

impl StagedWrite {
    /// Returns whether `write` names the same table, as far as that is known without the catalog.
    pub fn is_target(&self, session: &Session, write: &Write) -> bool {
        write.name.last() == Some(&self.name)
            && match &write.name[..] {
                [_] => {
                    let search_path = session.qualify_search_path();
                    search_path.first() == Some(&self.namespace)
                        || self.search_path == Some(search_path)
                }
                [namespace, _] => session.qualify_namespace(namespace) == self.namespace,
                [catalog, namespace, _] => session
                    .resolve_catalog(catalog)
                    .is_ok_and(|it| qualify_namespace(it, namespace) == self.namespace),
                _ => false,
            }
    }
}

impl TemporaryObjects {
    /// Moves the staged write, if there is one, to `phase`.
    pub fn set_staged_phase(&mut self, phase: StagedPhase) {
        if let Some(staged) = &mut self.staged_write {
            Arc::make_mut(staged).phase = phase;
        }
    }

    /// Sets the staged write and its rows aside, so that a batch can continue with another table.
    pub fn suspend_staged_write(&mut self) -> Option<Arc<StagedWrite>> {
        let staged = self.staged_write.take()?;
        for table in [STAGED_TABLE, CHANGE_LOG_TABLE] {
            self.move_object(table, &format_suspended_name(table, &staged.namespace, &staged.name));
        }
        Some(staged)
    }

    /// Undoes [`Self::suspend_staged_write`]. No other write may be staged.
    pub fn resume_staged_write(&mut self, staged: Arc<StagedWrite>) {
        for table in [STAGED_TABLE, CHANGE_LOG_TABLE] {
            self.move_object(&format_suspended_name(table, &staged.namespace, &staged.name), table);
        }
        self.staged_write = Some(staged);
    }

    fn move_object(&mut self, old_name: &str, new_name: &str) {
        if let Some(object) = self.remove_object(old_name) {
            self.insert_object(new_name, object);
        }
    }
}

fn format_suspended_name(table: &str, namespace: &str, name: &str) -> String {
    format!("{table}/{namespace}/{name}")
}

impl Session {
    /// Fails if a write to the table `name` is suspended, whose rows no statement can see.
    pub fn check_suspended_write(&self, namespace: &str, name: &str) -> Result<()> {
        if !self.has_temporary_objects()
            || self
                .find_temporary_object(&format_suspended_name(STAGED_TABLE, namespace, name))
                .is_none()
        {
            return Ok(());
        }
        let message =
            format!("the batch must commit its changes of {name:?} before this statement");
        Err(Error::new(ErrorKind::ActiveTransaction, message))
    }

    /// Returns what the current transaction has written to a catalog.
    pub fn get_staged_write(&self) -> Option<&StagedWrite> {
        self.temporary_objects.as_ref()?.staged_write.as_deref()
    }

    /// Returns the row changes of the open batch, if it has any.
    pub fn get_batched_changes(&self) -> Option<&BatchedChanges> {
        match &self.get_staged_write()?.kind {
            StagedKind::Batch(changes) => changes.as_ref(),
            _ => None,
        }
    }

    /// Returns whether [`STAGED_TABLE`] or [`CHANGE_LOG_TABLE`] has any row.
    pub fn has_staged_rows(&self) -> bool {
        self.has_temporary_rows(STAGED_TABLE) || self.has_temporary_rows(CHANGE_LOG_TABLE)
    }

    fn has_temporary_rows(&self, name: &str) -> bool {
        let table = self.find_temporary_object(name).and_then(|it| it.get_table());
        table.is_some_and(|it| it.size_bytes > 0)
    }

    pub(super) fn is_committing_staged_write(&self) -> bool {
        self.get_staged_write().is_some_and(|it| it.phase == StagedPhase::Committing)
    }

    /// Returns [`STAGED_TABLE`] if the rows of `write` belong there, or in [`CHANGE_LOG_TABLE`].
    pub(super) fn find_staged_target(&self, write: &Write) -> Option<&'static str> {
        let staged = self.get_staged_write()?;
        let is_staged = match (&staged.phase, &write.action) {
            (StagedPhase::Creating { .. }, WriteAction::CreateTable { .. }) => true,
            (StagedPhase::Open, WriteAction::Insert | WriteAction::Tune { .. }) => {
                !matches!(staged.kind, StagedKind::Drop) && staged.is_target(self, write)
            }
            (StagedPhase::Open, WriteAction::ChangeRows { command, .. }) => {
                let changes = self.get_batched_changes();
                changes.is_some_and(|it| it.command.as_ref().is_none_or(|it| it == command))
                    && staged.is_target(self, write)
            }
            _ => false,
        };
        is_staged.then_some(STAGED_TABLE)
    }

    /// Returns the one write that has the effect of the staged statements. Its text is `COMMIT`.
    pub fn create_commit_query(&self) -> Result<Query> {
        let staged =
            self.get_staged_write().ok_or_else(|| Error::internal("no write is staged"))?;
        let mut source_table = STAGED_TABLE;
        let action = match staged.kind.clone() {
            StagedKind::Drop => WriteAction::Drop { is_view: false, is_optional: false },
            StagedKind::Append | StagedKind::Batch(None) => WriteAction::Insert,
            // A statement that has changed no row conflicts with no commit.
            StagedKind::Batch(_) if !self.has_temporary_rows(CHANGE_LOG_TABLE) => {
                WriteAction::Insert
            }
            StagedKind::Batch(Some(changes)) => {
                source_table = NET_CHANGES_TABLE;
                let value_count =
                    self.get_temporary_objects()?.get_object(STAGED_TABLE)?.schema.fields().len();
                let mut commands = ["DELETE", "UPDATE", "MERGE"].into_iter();
                WriteAction::ChangeRows {
                    command: commands
                        .find(|it| changes.command.as_deref() == Some(it))
                        .unwrap_or("COMMIT"),
                    clauses: vec![
                        RowClause::Delete,
                        RowClause::Insert { columns: Vec::new(), value_count },
                    ],
                }
            }
            StagedKind::Create(on_conflict, definition) => WriteAction::CreateTable {
                // Skipping would discard the rows. A replacement fails unless the name is still free.
                on_conflict: match on_conflict {
                    OnConflict::Skip if self.has_staged_rows() => OnConflict::Replace,
                    other => other,
                },
                definition: TableDefinition { has_rows: true, ..definition },
            },
        };
        let (catalog, namespace) = split_namespace(&staged.namespace);
        let name = [self.get_catalog_name(catalog), namespace, &staged.name].map(str::to_owned);
        let source = format!("SELECT * FROM {TEMPORARY_NAMESPACE}.\"{source_table}\"");
        let Some(Statement::Query(mut query)) = parse(&source)?.pop() else {
            return Err(Error::internal("the source of a staged write is not a query"));
        };
        Arc::get_mut(&mut query.parsed).expect("the query is new").text = "COMMIT".to_owned();
        query.write = Some(Write { name: name.into(), columns: Vec::new(), action }.into());
        Ok(query)
    }
}
