//! The statements that change a catalog or a temporary object. Each is a [`Query`] for its rows or columns, with a [`Write`].

mod definitions;
mod parser;
mod row_changes;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;
use serde::{Deserialize, Serialize};
use shoal_core::Result;

use self::parser::WriteParser;
pub(crate) use self::row_changes::find_changed_table;
pub use self::row_changes::{ROW_IDENTITY_COLUMNS, ROW_IDENTITY_SUFFIX, RowClause};
use super::{
    Query, Statement, TextCursor, create_query_with_write, create_unsupported_error, parse_tree,
};
use crate::dialects::Dialect;
use crate::{TEMPORARY_NAMESPACE, UPLOAD_TABLE};

/// The key under which the only column of a write's result has [`Write::get_command`].
pub const COMMAND_METADATA_KEY: &str = "shoal.command";

/// What a statement does with the rows of its query.
#[derive(Clone, Debug)]
pub struct Write {
    /// The parts of the name of the table, view or schema.
    pub name: Vec<String>,
    /// The columns that the statement lists, if any.
    pub columns: Vec<String>,
    /// What happens to that object.
    pub action: WriteAction,
}

/// The kind of a [`Write`].
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants and fields are SQL's clauses")]
pub enum WriteAction {
    CreateTable {
        on_conflict: OnConflict,
        definition: TableDefinition,
    },
    CreateView {
        on_conflict: OnConflict,
        sql: String,
    },
    CreateSchema {
        on_conflict: OnConflict,
    },
    Insert,
    ChangeRows {
        command: &'static str,
        clauses: Vec<RowClause>,
    },
    Truncate,
    /// `ANALYZE` or `CREATE INDEX`, which has no effect.
    Tune {
        command: &'static str,
    },
    Drop {
        is_view: bool,
        is_optional: bool,
    },
    DropSchema {
        is_optional: bool,
    },
    Rename {
        is_view: bool,
        is_optional: bool,
        new_name: Vec<String>,
    },
}

/// What `CREATE` does if the name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnConflict {
    /// The default.
    Fail,
    /// `IF NOT EXISTS`.
    Skip,
    /// `OR REPLACE`.
    Replace,
}

/// What the end of a transaction does to a temporary table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are SQL's clauses")]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}

/// The parts of `CREATE TABLE` other than its columns' names and types.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableDefinition {
    /// The columns that are `NOT NULL`.
    pub required_columns: Vec<String>,
    /// The name and the comment of each column that has one.
    pub column_comments: Vec<(String, String)>,
    /// The column of each partition field, and its transform as Iceberg names it.
    pub partitioning: Vec<(String, String)>,
    /// The table's comment.
    pub comment: Option<String>,
    /// Whether the query's rows are written.
    pub has_rows: bool,
    /// Only a temporary table has another value than the default.
    pub on_commit: OnCommit,
}

impl Write {
    /// Returns the statement's first words.
    pub fn get_command(&self) -> &'static str {
        match self.action {
            WriteAction::CreateTable { .. } => "CREATE TABLE",
            WriteAction::CreateView { .. } => "CREATE VIEW",
            WriteAction::CreateSchema { .. } => "CREATE SCHEMA",
            WriteAction::Insert => "INSERT",
            WriteAction::ChangeRows { command, .. } | WriteAction::Tune { command } => command,
            WriteAction::Truncate => "TRUNCATE TABLE",
            WriteAction::Drop { is_view: false, .. } => "DROP TABLE",
            WriteAction::Drop { is_view: true, .. } => "DROP VIEW",
            WriteAction::DropSchema { .. } => "DROP SCHEMA",
            WriteAction::Rename { is_view: false, .. } => "ALTER TABLE",
            WriteAction::Rename { is_view: true, .. } => "ALTER VIEW",
        }
    }

    /// Returns whether the statement is a `DELETE`, an `UPDATE` or a `MERGE`.
    pub fn changes_rows(&self) -> bool {
        matches!(self.action, WriteAction::ChangeRows { .. })
    }

    /// Returns PostgreSQL's command tag.
    pub fn format_tag(&self, row_count: i64) -> String {
        match &self.action {
            WriteAction::Insert => format!("INSERT 0 {row_count}"),
            WriteAction::ChangeRows { command, .. } => format!("{command} {row_count}"),
            WriteAction::CreateTable { definition, .. } if definition.has_rows => {
                format!("SELECT {row_count}")
            }
            _ => self.get_command().to_owned(),
        }
    }
}

/// Returns `None` for any other statement.
pub(super) fn parse_write(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    if let Some((write, tree)) = row_changes::parse_row_statement(tokens, dialect)? {
        return create_write(tree, write, text, dialect).map(|it| Some(Statement::Query(it)));
    }
    let mut parser = WriteParser { tokens, dialect };
    let Some((mut write, source)) = parser.parse_definition()? else { return Ok(None) };
    if let WriteAction::CreateView { sql, .. } = &mut write.action {
        let mut cursor = TextCursor { rest: text, location: tokens[0].span.start };
        cursor.advance_to(
            source.first().ok_or_else(|| parser.report_expected("a query"))?.span.start,
        );
        *sql = cursor.rest.to_owned();
    }
    let ast::Statement::Query(tree) = parse_tree(&source, dialect)? else {
        return Err(parser.report_expected("a query"));
    };
    create_write(tree, write, text, dialect).map(|it| Some(Statement::Query(it)))
}

/// Returns the `INSERT` of an upload into the table and the columns that `tokens` name.
pub(super) fn parse_upload_target(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Query> {
    let mut parser = WriteParser { tokens, dialect };
    let (name, columns) = (parser.parse_name()?, parser.parse_column_names()?);
    parser.expect_end()?;
    let source = format!("SELECT * FROM {TEMPORARY_NAMESPACE}.\"{UPLOAD_TABLE}\"");
    let ast::Statement::Query(tree) =
        parse_tree(&WriteParser::tokenize_fixed_text(&source)?, dialect)?
    else {
        return Err(parser.report_expected("a query"));
    };
    create_write(tree, Write { name, columns, action: WriteAction::Insert }, text, dialect)
}

fn create_write(
    tree: Box<ast::Query>,
    write: Write,
    text: &str,
    dialect: Dialect,
) -> Result<Query> {
    let query = create_query_with_write(tree, Some(write), text, dialect)?;
    if query.is_catalog_query() {
        return Err(create_unsupported_error("a write from the system catalogs"));
    }
    Ok(query)
}
