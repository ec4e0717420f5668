//! The statements of a transaction on one table of a catalog, which changes only at `COMMIT`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_core::{Error, Result, qualify_namespace, split_namespace};

use crate::{
    OnConflict, Query, Session, Statement, TEMPORARY_NAMESPACE, TableDefinition, TemporaryObjects,
    Write, WriteAction, parse,
};

/// The temporary table that has the rows of a [`StagedWrite`].
pub const STAGED_TABLE: &str = "$staged";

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
    fn is_target(&self, session: &Session, write: &Write) -> bool {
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
}

impl Session {
    /// Returns what the current transaction has written to a catalog.
    pub fn get_staged_write(&self) -> Option<&StagedWrite> {
        self.temporary_objects.as_ref()?.staged_write.as_deref()
    }

    /// Returns whether [`STAGED_TABLE`] has any row.
    pub fn has_staged_rows(&self) -> bool {
        let table = self.find_temporary_object(STAGED_TABLE).and_then(|it| it.get_table());
        table.is_some_and(|it| it.size_bytes > 0)
    }

    pub(super) fn is_committing_staged_write(&self) -> bool {
        self.get_staged_write().is_some_and(|it| it.phase == StagedPhase::Committing)
    }

    /// Returns [`STAGED_TABLE`] if the rows of `write` belong there.
    pub(super) fn find_staged_target(&self, write: &Write) -> Option<&'static str> {
        let staged = self.get_staged_write()?;
        let is_staged = match (&staged.phase, &write.action) {
            (StagedPhase::Creating { .. }, WriteAction::CreateTable { .. }) => true,
            (StagedPhase::Open, WriteAction::Insert | WriteAction::Tune { .. }) => {
                !matches!(staged.kind, StagedKind::Drop) && staged.is_target(self, write)
            }
            _ => false,
        };
        is_staged.then_some(STAGED_TABLE)
    }

    /// Returns the one write that has the effect of the staged statements. Its text is `COMMIT`.
    pub fn create_commit_query(&self) -> Result<Query> {
        let staged =
            self.get_staged_write().ok_or_else(|| Error::internal("no write is staged"))?;
        let action = match staged.kind.clone() {
            StagedKind::Drop => WriteAction::Drop { is_view: false, is_optional: false },
            StagedKind::Append => WriteAction::Insert,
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
        let source = format!("SELECT * FROM {TEMPORARY_NAMESPACE}.\"{STAGED_TABLE}\"");
        let Some(Statement::Query(mut query)) = parse(&source)?.pop() else {
            return Err(Error::internal("the source of a staged write is not a query"));
        };
        Arc::get_mut(&mut query.parsed).expect("the query is new").text = "COMMIT".to_owned();
        query.write = Some(Write { name: name.into(), columns: Vec::new(), action }.into());
        Ok(query)
    }
}
