//! The statements that a client may send.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use shoal_core::{Error, ErrorKind, QueryId, Result, split_namespace};

use shoal_traversal::visit_expressions;

use super::{TableMention, Write};
use crate::TransactionModes;
use crate::dialects::Dialect;

/// One parsed statement. No variant can read outside the catalog.
#[derive(Clone, Debug)]
pub enum Statement {
    /// `SELECT`, `VALUES`, `WITH`, or a statement that writes.
    Query(Query),
    /// `EXPLAIN [ANALYZE] [VERBOSE] <query>`.
    Explain {
        /// The query to explain.
        query: Query,
        /// Whether the client asked to execute the query.
        analyze: bool,
        /// Whether the client asked for more detail.
        verbose: bool,
    },
    /// `COPY <table> TO STDOUT` or `COPY (<query>) TO STDOUT`.
    Copy {
        /// The query whose rows are sent.
        query: Query,
        /// How they are encoded.
        options: CopyOptions,
    },
    /// `COPY <table> FROM STDIN`.
    CopyFrom {
        /// The `INSERT` of the rows of [`UPLOAD_TABLE`](crate::UPLOAD_TABLE).
        query: Query,
        /// How the client encodes them.
        options: CopyOptions,
    },
    /// `SELECT * FROM query_result(<id>)`.
    Reattach(Reattach),
    /// `DECLARE`, `FETCH`, `MOVE` or `CLOSE`.
    Cursor(CursorCommand),
    /// `SET`, in any of its forms, for [`Session::set`](crate::Session::set).
    Set {
        /// The setting, in lower case.
        name: String,
        /// The new value.
        value: String,
        /// Whether the value lasts only until the transaction ends (`SET LOCAL`).
        is_local: bool,
    },
    /// `RESET` or `SET <name> TO DEFAULT`, for [`Session::reset`](crate::Session::reset).
    Reset {
        /// The setting, or `None` for `RESET ALL`.
        name: Option<String>,
    },
    /// `SET LOCAL <name> TO DEFAULT`: resets a setting until the transaction ends.
    ResetLocal {
        /// The setting, in lower case.
        name: String,
    },
    /// `SHOW`, for [`Session::show`](crate::Session::show).
    Show {
        /// The setting, or `None` for `SHOW ALL`.
        name: Option<String>,
    },
    /// `USE [<database>.]<namespace>`, for [`Session::use_namespace`](crate::Session::use_namespace).
    Use {
        /// What Trino calls the catalog.
        database: Option<String>,
        /// The namespace of unqualified names.
        namespace: String,
    },
    /// `BEGIN` or `START TRANSACTION`.
    Begin(TransactionModes),
    /// `SET TRANSACTION`, or `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetTransaction {
        /// The modes that the statement names.
        modes: TransactionModes,
        /// Whether they apply to later transactions instead of the current one.
        is_default: bool,
    },
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    /// `COMMIT AND CHAIN` or `ROLLBACK AND CHAIN`, which also start the next transaction.
    ChainTransaction {
        /// Whether the statement is `COMMIT`.
        is_commit: bool,
    },
    /// `SAVEPOINT`.
    Savepoint {
        /// The new savepoint.
        name: String,
    },
    /// `RELEASE`.
    ReleaseSavepoint {
        /// The oldest savepoint to remove.
        name: String,
    },
    /// `ROLLBACK TO`.
    RollbackToSavepoint {
        /// The savepoint to return to.
        name: String,
    },
    /// `PREPARE`.
    Prepare {
        /// The new prepared statement.
        name: String,
        /// Its text. In Trino's dialect it has not been parsed.
        sql: String,
        /// The names of the types of its first parameters.
        parameter_types: Vec<String>,
    },
    /// `EXECUTE`.
    Execute {
        /// The prepared statement.
        name: String,
        /// The text of each parameter's expression.
        arguments: Vec<String>,
    },
    /// Trino's `DESCRIBE INPUT` or `DESCRIBE OUTPUT`.
    DescribePrepared {
        /// The prepared statement.
        name: String,
        /// Whether its parameters are described, and not its columns.
        is_input: bool,
    },
    /// `DEALLOCATE`.
    Deallocate {
        /// The prepared statement, or `None` for `DEALLOCATE ALL`.
        name: Option<String>,
    },
    /// `DISCARD ALL`: resets the settings and drops the prepared statements and temporary objects.
    Discard,
    /// `DISCARD TEMPORARY`.
    DiscardTemporary,
    /// A statement that has no effect here, such as `UNLISTEN *`.
    NoOp {
        /// The command tag to reply with.
        tag: &'static str,
    },
}

impl Statement {
    /// Returns the query that the statement runs or explains.
    pub fn get_query(&self) -> Option<&Query> {
        match self {
            Self::Query(query)
            | Self::Explain { query, .. }
            | Self::Copy { query, .. }
            | Self::CopyFrom { query, .. }
            | Self::Cursor(CursorCommand::Declare { query, .. }) => Some(query),
            _ => None,
        }
    }
}

/// The options of `COPY`, with the format's defaults filled in.
#[derive(Clone, Debug)]
pub struct CopyOptions {
    /// The encoding of the rows.
    pub format: CopyFormat,
    /// Whether the first line has the column names.
    pub has_header: bool,
    /// Whether those names must be the columns' (`HEADER MATCH`).
    pub checks_header: bool,
    /// Encloses a value of CSV.
    pub quote: u8,
    /// Precedes a quote within such a value.
    pub escape: u8,
    /// The columns in which `null_text` in quotes is NULL too.
    pub force_null: Vec<String>,
    /// The columns in which `null_text` is never NULL.
    pub force_not_null: Vec<String>,
    /// Separates the values of a line.
    pub delimiter: u8,
    /// Represents NULL in a line.
    pub null_text: String,
}

/// The `FORMAT` of `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    /// Lines with backslash escapes.
    Text,
    /// Lines with quoted values.
    Csv,
    /// Binary values, each after its length.
    Binary,
    /// One Parquet file, only to a client.
    Parquet,
}

/// A statement on a cursor. A cursor moves only forward.
#[derive(Clone, Debug)]
pub enum CursorCommand {
    /// `DECLARE <name> CURSOR [WITH HOLD] FOR <query>`.
    Declare {
        /// The cursor.
        name: String,
        /// The query whose rows it returns.
        query: Query,
        /// Whether it outlives its transaction.
        is_held: bool,
    },
    /// `FETCH` or `MOVE`.
    Fetch {
        /// The cursor.
        name: String,
        /// The maximum number of rows to advance by.
        row_count: u64,
        /// Whether the rows are skipped instead of returned.
        is_move: bool,
    },
    /// `CLOSE`.
    Close {
        /// The cursor, or `None` for `CLOSE ALL`.
        name: Option<String>,
    },
}

/// The argument of `query_result`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reattach {
    /// A literal ID.
    Id(QueryId),
    /// `$1`, a text parameter.
    Parameter,
}

impl Reattach {
    /// Returns the ID of the query whose result is requested.
    pub fn get_query_id(&self, parameters: &[ScalarValue]) -> Result<QueryId> {
        match (self, parameters.first().and_then(ScalarValue::try_as_str).flatten()) {
            (Self::Id(id), _) => Ok(*id),
            (Self::Parameter, Some(text)) => text.parse(),
            (Self::Parameter, None) => Err(Error::new(
                ErrorKind::InvalidParameter,
                "parameter $1 of query_result must be a query ID as text",
            )),
        }
    }
}

/// A validated query, whose rows a statement may write. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) parsed: Arc<ParsedQuery>,
    pub(crate) write: Option<Arc<Write>>,
    pub(crate) target_columns: Option<SchemaRef>,
    pub(crate) target_namespace: Option<String>,
    pub(crate) listed_catalog: Option<Arc<str>>,
}

#[derive(Debug)]
pub(crate) struct ParsedQuery {
    pub(crate) text: String,
    pub(crate) dialect: Dialect,

    pub(crate) tree: Box<ast::Query>,
    pub(crate) is_catalog_query: bool,
    pub(crate) tables: Vec<TableMention>,

    pub(crate) parameter_count: usize,
    pub(crate) has_repeated_parameter: bool,
    /// An upper bound on the stack that planning uses.
    pub(crate) stack_bytes: usize,
}

impl Query {
    /// Returns the name of the catalog that a [`Self::is_catalog_query`] describes, if it has one.
    pub fn get_listed_catalog(&self) -> Option<&str> {
        self.listed_catalog.as_deref()
    }

    /// Returns what the statement does with the rows, unless it returns them.
    pub fn get_write(&self) -> Option<&Write> {
        self.write.as_deref()
    }

    /// Returns the query with its columns converted to the types of `columns`, as for storing them.
    pub fn with_target_columns(&self, target_columns: Option<SchemaRef>) -> Self {
        Self { target_columns, ..self.clone() }
    }

    /// Makes a statement that changes rows read its table from the qualified `namespace`, in which the
    /// writer has found it, instead of searching the path again.
    pub fn with_target_namespace(self, namespace: &str) -> Self {
        Self { target_namespace: Some(split_namespace(namespace).1.to_owned()), ..self }
    }

    /// Returns the statement as the client wrote it.
    pub fn get_text(&self) -> &str {
        &self.parsed.text
    }

    /// Returns the dialect in which the query was parsed, and in which it is bound.
    pub fn get_dialect(&self) -> Dialect {
        self.parsed.dialect
    }

    /// Returns whether the query names a table. Common table expressions don't count.
    pub fn has_tables(&self) -> bool {
        !self.parsed.tables.is_empty()
    }

    /// Returns whether any expression of the query has a subquery.
    pub fn has_subquery(&self) -> bool {
        let find_subquery = |expr: &ast::Expr| match expr {
            ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } | ast::Expr::Subquery(_) => {
                ControlFlow::Break(())
            }
            ast::Expr::Function(ast::Function {
                args: ast::FunctionArguments::Subquery(_),
                ..
            }) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        self.inspect_tree(|tree| visit_expressions(tree, find_subquery).is_break())
    }

    /// Returns whether the statement's outcome may depend on its session's temporary objects.
    pub fn may_use_temporary_objects(&self) -> bool {
        let mut namespaces = self.parsed.tables.iter().map(|it| it.namespace.as_deref());
        self.write.is_some()
            || self.is_catalog_query()
            || namespaces.any(|it| matches!(it, None | Some(crate::TEMPORARY_NAMESPACE)))
    }

    /// Returns whether the query names a version of a table.
    pub fn has_time_travel(&self) -> bool {
        self.parsed.tables.iter().any(|table| table.version.is_some())
    }

    /// Returns whether the query may call the function `name`, which is in lower case.
    pub fn may_call_function(&self, name: &str) -> bool {
        self.parsed.text.to_ascii_lowercase().contains(name)
    }

    /// Returns whether the query's own text may create a `jsonb` value.
    pub fn may_have_jsonb(&self) -> bool {
        self.may_call_function("jsonb")
    }

    /// Returns whether the query is about `pg_catalog` or `information_schema`. Such a query is
    /// not for [`SqlPlanner`](crate::SqlPlanner).
    pub fn is_catalog_query(&self) -> bool {
        self.parsed.is_catalog_query
    }

    /// Calls `inspect` with the syntax tree, on a stack that is large enough to recurse over it.
    pub fn inspect_tree<T>(&self, inspect: impl FnOnce(&ast::Query) -> T) -> T {
        stacker::maybe_grow(self.parsed.stack_bytes, self.parsed.stack_bytes, || {
            inspect(&self.parsed.tree)
        })
    }

    /// Returns the highest `n` among the query's `$n`.
    pub fn get_parameter_count(&self) -> usize {
        self.parsed.parameter_count
    }

    /// Returns whether some `$n` occurs twice. Its first use then decides its type in the others.
    pub fn has_repeated_parameter(&self) -> bool {
        self.parsed.has_repeated_parameter
    }
}
