//! A statement as prepared statements and portals keep it.
//!
//! A query's tree is hundreds of times as large as its text. So it is kept only while the node has
//! room, and is otherwise parsed again for each use.

use std::sync::Arc;

use shoal_core::Result;
use shoal_sql::{CursorCommand, Dialect, Reattach, Statement};

use super::connection::Connection;
use super::wire::Failure;
use crate::Permit;
use crate::request_memory::MIN_CHARGED_BYTES;

/// What a prepared statement or a portal takes besides its text and its values.
const ENTRY_BYTES: usize = 512;

/// How a statement returns rows, if it does.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum RowSource {
    #[default]
    None,
    Query,
    Reattach,
    Explain,
    Show,
    /// `FETCH` from the cursor of this name.
    Fetch(String),
}

impl RowSource {
    pub(super) fn new(statement: &Statement) -> Self {
        match statement {
            Statement::Query(query) if query.get_write().is_some() => Self::None,
            Statement::Query(_) | Statement::Execute { .. } => Self::Query,
            Statement::Reattach(_) => Self::Reattach,
            Statement::Explain { .. } => Self::Explain,
            Statement::Show { .. } => Self::Show,
            Statement::Cursor(CursorCommand::Fetch { name, .. }) => Self::Fetch(name.clone()),
            _ => Self::None,
        }
    }

    /// Returns the command tag after `row_count` rows.
    pub(super) fn format_tag(&self, row_count: u64) -> String {
        match self {
            Self::Show => "SHOW".to_owned(),
            Self::Explain => "EXPLAIN".to_owned(),
            Self::Fetch(_) => format!("FETCH {row_count}"),
            _ => format!("SELECT {row_count}"),
        }
    }
}

#[derive(Default)]
pub(super) struct StoredStatement {
    pub(super) sql: String,
    pub(super) row_source: RowSource,
    /// Whether the columns may be unknown until the parameters are bound.
    pub(super) has_late_columns: bool,
    /// Absent only for a statement that has a query.
    pub(super) parsed: Option<Statement>,
    /// The session's dialect when `parsed` was parsed, if that has a query.
    dialect: Option<Dialect>,
    _permits: [Option<Permit>; 2],
}

impl StoredStatement {
    /// Returns the statement of a cursor, whose query has already run.
    pub(super) fn for_cursor() -> Arc<Self> {
        Arc::new(Self { row_source: RowSource::Query, ..Self::default() })
    }
}

impl Connection {
    /// `statement` was parsed from `sql`, and is prepared as `name`.
    pub(super) fn store_statement(
        &self,
        name: &str,
        sql: String,
        statement: Statement,
    ) -> Result<Arc<StoredStatement>> {
        let has_late_columns = match &statement {
            Statement::Reattach(reattach) => *reattach == Reattach::Parameter,
            Statement::Query(query) => query.get_parameter_count() > 0 && query.has_time_travel(),
            _ => false,
        };
        let (query, user) = (statement.get_query(), self.transaction.get_session().get_user());
        let memory = self.service.get_request_memory();
        let tree_permit = query.and_then(|it| memory.try_keep_tree(user, it.estimate_size_bytes()));
        // A command's names and values are copies of its text.
        let text_bytes = if query.is_some() { sql.len() } else { 3 * sql.len() };
        let text_permit = self.charge_entry("prepared statement", name, text_bytes)?;
        let is_kept = query.is_none() || tree_permit.is_some();
        Ok(Arc::new(StoredStatement {
            sql,
            row_source: RowSource::new(&statement),
            has_late_columns,
            dialect: query.map(|_| self.transaction.get_session().get_dialect()),
            parsed: is_kept.then_some(statement),
            _permits: [text_permit, tree_permit],
        }))
    }

    pub(super) async fn load_statement(
        &mut self,
        stored: &StoredStatement,
    ) -> Result<Option<Statement>, Failure> {
        // Drivers prepare repeated statements unasked, so a text must mean the same as when it is sent anew.
        let dialect = self.transaction.get_session().get_dialect();
        match &stored.parsed {
            Some(statement) if stored.dialect.is_none_or(|it| it == dialect) => {
                Ok(Some(statement.clone()))
            }
            _ => Ok(self.parse_script(&stored.sql).await?.0),
        }
    }

    /// Charges a prepared statement or a portal. A small unnamed one is free, because a connection
    /// has only one, so that ordinary queries run however much other connections keep.
    pub(super) fn charge_entry(
        &self,
        noun: &str,
        name: &str,
        size_bytes: usize,
    ) -> Result<Option<Permit>> {
        if name.is_empty() && size_bytes < MIN_CHARGED_BYTES {
            return Ok(None);
        }
        self.memory.try_charge(noun, ENTRY_BYTES + name.len() + size_bytes).map(Some)
    }
}
