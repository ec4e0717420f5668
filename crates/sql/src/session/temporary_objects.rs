//! The temporary tables and views of a session. They are values, so a copy of the session is a savepoint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};

use crate::{OnCommit, OnConflict, STAGED_TABLE, Session, StagedWrite, Write, WriteAction};

/// The namespace in which each session finds its own temporary objects.
pub const TEMPORARY_NAMESPACE: &str = "pg_temp";
/// The temporary table that has the rows of an upload, for the one statement that writes them.
pub const UPLOAD_TABLE: &str = "$upload";
/// An upper bound on the memory of a column's definition, without its name.
const COLUMN_BYTES: usize = 256;

/// The objects of one session. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TemporaryObjects {
    objects: Arc<BTreeMap<String, Arc<TemporaryObject>>>,
    /// What the current transaction has written to a catalog.
    pub staged_write: Option<Arc<StagedWrite>>,
}

/// A temporary table or view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryObject {
    /// Its columns.
    #[serde(with = "crate::schema_encoding")]
    pub schema: SchemaRef,
    /// Its rows, or its query.
    pub contents: TemporaryContents,
}

/// What a [`TemporaryObject`] has besides its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TemporaryContents {
    /// A table.
    Table(TemporaryTable),
    /// A view.
    View(TemporaryView),
}

/// The rows of a temporary table. The default has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TemporaryTable {
    /// The rows or their files, in an encoding that is opaque to this crate.
    pub encoded_rows: Vec<u8>,
    /// The uncompressed size of the rows.
    pub size_bytes: u64,
    /// Unused. It keeps the position of `on_commit` in the stored states of Flight SQL sessions.
    pub reserved: Option<u64>,
    /// The IDs of the rows' files. The node that added the rows keeps those files while any clone of
    /// this exists, such as a savepoint's.
    #[serde(skip)]
    pub held_files: Arc<BTreeSet<QueryId>>,
    /// What the end of a transaction does to the table.
    pub on_commit: OnCommit,
}

/// The query of a temporary view, and what its names meant at its creation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryView {
    /// One `SELECT` statement.
    pub sql: String,
    /// The value of `shoal.dialect`.
    pub dialect: String,
    /// The query's own name for each column.
    pub query_column_names: Vec<String>,
    /// The catalog of names that have none, unless that is the default.
    pub catalog: Option<String>,
    /// The namespaces of unqualified names.
    pub search_path: Vec<String>,
    /// The unqualified names that denote temporary objects instead. After a rename, an entry is
    /// `<name>/<current name>`.
    pub temporary_names: BTreeSet<String>,
    /// The Unix time of its creation.
    pub created_at_ms: i64,
}

impl TemporaryObject {
    /// Returns `None` for a view.
    pub fn get_table(&self) -> Option<&TemporaryTable> {
        match &self.contents {
            TemporaryContents::Table(table) => Some(table),
            TemporaryContents::View(_) => None,
        }
    }

    /// Returns `None` for a table.
    pub fn get_view(&self) -> Option<&TemporaryView> {
        match &self.contents {
            TemporaryContents::Table(_) => None,
            TemporaryContents::View(view) => Some(view),
        }
    }

    /// Returns the same table without rows.
    pub fn without_rows(&self) -> Self {
        let on_commit = self.get_table().map(|it| it.on_commit).unwrap_or_default();
        let table = TemporaryTable { on_commit, ..TemporaryTable::default() };
        Self { schema: self.schema.clone(), contents: TemporaryContents::Table(table) }
    }

    fn measure_bytes(&self) -> usize {
        let columns = self.schema.fields().iter().map(|it| COLUMN_BYTES + it.name().len());
        columns.sum::<usize>()
            + match &self.contents {
                TemporaryContents::Table(table) => table.encoded_rows.len(),
                TemporaryContents::View(view) => {
                    let names = view.search_path.iter().chain(&view.temporary_names);
                    view.sql.len() + names.map(|it| size_of::<String>() + it.len()).sum::<usize>()
                }
            }
    }
}

impl TemporaryObjects {
    /// Returns whether there is no object.
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty() && self.staged_write.is_none()
    }

    /// Returns the object `name`.
    pub fn find_object(&self, name: &str) -> Option<&Arc<TemporaryObject>> {
        self.objects.get(name)
    }

    /// Like [`Self::find_object`], but an absent object is an error.
    pub fn get_object(&self, name: &str) -> Result<&Arc<TemporaryObject>> {
        self.find_object(name).ok_or_else(|| {
            let message = format!("this session has no temporary table or view {name:?}");
            Error::new(ErrorKind::UndefinedTable, message)
        })
    }

    /// Returns the objects that the session's statements have created.
    pub fn list_objects(&self) -> impl Iterator<Item = (&String, &Arc<TemporaryObject>)> {
        self.objects.iter().filter(|(name, _)| !is_reserved_name(name))
    }

    /// Adds or replaces the object `name`.
    pub fn insert_object(&mut self, name: &str, object: impl Into<Arc<TemporaryObject>>) {
        Arc::make_mut(&mut self.objects).insert(name.to_owned(), object.into());
    }

    /// Removes the object `name`, and returns it.
    pub fn remove_object(&mut self, name: &str) -> Option<Arc<TemporaryObject>> {
        Arc::make_mut(&mut self.objects).remove(name)
    }

    /// Makes the views that read the object `old_name` read `new_name`.
    pub fn redirect_views(&mut self, old_name: &str, new_name: &str) {
        for (name, object) in self.objects.clone().iter() {
            if let Some(view) =
                object.get_view().and_then(|it| it.follow_rename(old_name, new_name))
            {
                let (schema, contents) = (object.schema.clone(), TemporaryContents::View(view));
                self.insert_object(name, TemporaryObject { schema, contents });
            }
        }
    }

    /// Returns the uncompressed size of the rows of all tables.
    pub fn measure_stored_bytes(&self) -> u64 {
        self.objects.values().filter_map(|it| it.get_table()).map(|it| it.size_bytes).sum()
    }

    /// Returns about the memory that the objects take.
    pub fn measure_bytes(&self) -> usize {
        self.objects.iter().map(|(name, it)| COLUMN_BYTES + name.len() + it.measure_bytes()).sum()
    }

    /// Applies the `ON COMMIT` clause of each table.
    pub fn commit_transaction(&mut self) {
        self.staged_write = None;
        for (name, object) in self.objects.clone().iter() {
            match object.get_table() {
                Some(TemporaryTable { on_commit: OnCommit::Drop, .. }) => {
                    self.remove_object(name);
                }
                Some(TemporaryTable {
                    on_commit: OnCommit::DeleteRows, size_bytes: 1.., ..
                }) => {
                    self.insert_object(name, object.without_rows());
                }
                _ => {}
            }
        }
    }

    /// Fails unless `write` can apply to the object `name`.
    pub fn check_write(&self, name: &str, write: &Write) -> Result<WriteEffect> {
        let check_kind = |is_view: bool| match self.get_object(name)?.get_view().is_some() {
            found if found == is_view => Ok(WriteEffect::Definition),
            _ => {
                let kind = if is_view { "view" } else { "table" };
                Err(Error::new(ErrorKind::InvalidQuery, format!("{name:?} is not a {kind}")))
            }
        };
        let exists = self.objects.contains_key(name);
        match &write.action {
            WriteAction::Tune { .. } => check_kind(false).map(|_| WriteEffect::Nothing),
            _ if name == STAGED_TABLE && self.staged_write.is_some() => Ok(WriteEffect::Rows),
            WriteAction::CreateTable { on_conflict, .. }
            | WriteAction::CreateView { on_conflict, .. } => {
                match on_conflict {
                    OnConflict::Skip if exists => return Ok(WriteEffect::Nothing),
                    OnConflict::Replace if exists => {
                        check_kind(matches!(write.action, WriteAction::CreateView { .. }))?;
                    }
                    _ => self.check_new_name(name)?,
                }
                let WriteAction::CreateTable { definition, .. } = &write.action else {
                    return Ok(WriteEffect::Definition);
                };
                if !definition.partitioning.is_empty() {
                    let message = "a temporary table cannot have partitions";
                    return Err(Error::new(ErrorKind::Unsupported, message));
                }
                Ok(if definition.has_rows { WriteEffect::Rows } else { WriteEffect::Definition })
            }
            WriteAction::Insert => check_kind(false).map(|_| WriteEffect::Rows),
            WriteAction::Truncate => check_kind(false),
            WriteAction::Drop { is_optional: true, .. }
            | WriteAction::Rename { is_optional: true, .. }
                if !exists =>
            {
                Ok(WriteEffect::Nothing)
            }
            WriteAction::Drop { is_view, .. } => check_kind(*is_view),
            WriteAction::Rename { is_view, new_name, .. } => match &new_name[..] {
                [new_name] => self.check_new_name(new_name).and(check_kind(*is_view)),
                _ => {
                    let message = "the new name of a temporary object cannot have a schema";
                    Err(Error::new(ErrorKind::InvalidQuery, message))
                }
            },
            WriteAction::ChangeRows { .. }
            | WriteAction::CreateSchema { .. }
            | WriteAction::DropSchema { .. } => {
                let message = format!(
                    "{} of a temporary table is not supported; use CREATE OR REPLACE TEMPORARY TABLE … AS",
                    write.get_command()
                );
                Err(Error::new(ErrorKind::Unsupported, message))
            }
        }
    }

    fn check_new_name(&self, name: &str) -> Result<()> {
        if self.objects.contains_key(name) {
            let message = format!("the temporary table or view {name:?} already exists");
            return Err(Error::new(ErrorKind::DuplicateTable, message));
        } else if is_reserved_name(name) || name.contains('/') {
            let message = format!("the name {name:?} must not begin with $ or contain a slash");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        Ok(())
    }
}

/// What a write changes in a temporary object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteEffect {
    /// Nothing, as after `IF NOT EXISTS`.
    Nothing,
    /// Only the session's state: no query runs.
    Definition,
    /// It adds the saved result of its query.
    Rows,
}

fn is_reserved_name(name: &str) -> bool {
    name.starts_with('$')
}

impl Session {
    /// Replaces the temporary objects. Until the first call, the session cannot have any.
    pub fn set_temporary_objects(&mut self, objects: TemporaryObjects) {
        self.temporary_objects = Some(objects);
    }

    /// Fails if the session's protocol keeps no state between statements.
    pub fn get_temporary_objects(&self) -> Result<&TemporaryObjects> {
        self.temporary_objects.as_ref().ok_or_else(|| {
            let message = "temporary tables and views need a session of the PostgreSQL protocol or of Flight SQL; over HTTP, read an earlier result with query_result('<query ID>')";
            Error::new(ErrorKind::Unsupported, message)
        })
    }

    /// Returns whether an unqualified name may denote a temporary object.
    pub fn has_temporary_objects(&self) -> bool {
        self.temporary_objects.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Returns the temporary object `name`.
    pub fn find_temporary_object(&self, name: &str) -> Option<&Arc<TemporaryObject>> {
        self.temporary_objects.as_ref()?.find_object(name)
    }

    /// Returns the temporary objects that listings show.
    pub fn list_temporary_objects(&self) -> impl Iterator<Item = (&String, &Arc<TemporaryObject>)> {
        self.temporary_objects.iter().flat_map(TemporaryObjects::list_objects)
    }

    /// Returns the name of the object of `write`, if that is temporary.
    pub fn find_temporary_target<'a>(&self, write: &'a Write) -> Option<&'a str> {
        match (&write.action, &write.name[..]) {
            (WriteAction::CreateSchema { .. } | WriteAction::DropSchema { .. }, _) => None,
            (_, [.., namespace, name]) if namespace == TEMPORARY_NAMESPACE => Some(name),
            (WriteAction::CreateTable { .. } | WriteAction::CreateView { .. }, [name])
                if self.creates_temporary_objects() =>
            {
                Some(name)
            }
            (WriteAction::CreateTable { .. }, _) => self.find_staged_target(write),
            (WriteAction::CreateView { .. }, _) => None,
            (_, [name]) if self.is_temporary_name(name) => Some(name),
            _ => self.find_staged_target(write),
        }
    }

    /// Returns the search path, with each namespace qualified by the session's catalog.
    pub fn qualify_search_path(&self) -> Vec<String> {
        self.get_search_path().iter().map(|it| self.qualify_namespace(it)).collect()
    }
}
