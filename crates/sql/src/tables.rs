//! From the names in a query to pinned tables.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::TableSource;
use datafusion::sql::sqlparser::ast;
use futures::future::join_all;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TableVersion};

/// A fully qualified table and its version. It displays as `<namespace>.<name>`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableName {
    /// The namespace, as written or from `search_path`.
    pub namespace: String,
    /// The table's name within `namespace`.
    pub name: String,
    /// The snapshot to read.
    pub version: TableVersion,
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.namespace, self.name)
    }
}

/// The planner's only access to data.
#[async_trait]
pub trait TableResolver: Send + Sync {
    /// Pins a table. Called at most once per distinct `name` and query, which is what gives a
    /// query one snapshot of a table that it names twice.
    ///
    /// A table that does not exist must be [`ErrorKind::UndefinedTable`], so that the next
    /// namespace in `search_path` is tried.
    async fn resolve_table(&self, name: &TableName) -> Result<Arc<dyn TableProvider>>;

    /// Returns whether the user may not read `name`, in which case `search_path` skips it.
    fn is_hidden(&self, _name: &TableName) -> bool {
        false
    }
}

/// A table as a query names it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TableMention {
    /// The name that stands for this table and version in the normalised syntax tree.
    pub(crate) reference: TableReference,
    pub(crate) database: Option<String>,
    pub(crate) namespace: Option<String>,
    pub(crate) name: String,
    pub(crate) version: Option<VersionClause>,
}

impl TableMention {
    /// Fails if the name starts with a database other than the session's `database`.
    pub(crate) fn check_database(&self, database: &str) -> Result<()> {
        let Some(other) = self.database.as_deref().filter(|name| *name != database) else {
            return Ok(());
        };
        let message = format!(
            "catalog {other:?} does not exist: omit it, or name this session's database {database:?}"
        );
        Err(Error::new(ErrorKind::UndefinedTable, message))
    }
}

/// A time travel clause whose expression is not yet evaluated.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum VersionClause {
    Snapshot(ast::Expr),
    Timestamp(ast::Expr),
}

pub(crate) type TableSources = HashMap<TableReference, Arc<dyn TableSource>>;

/// Resolves `mentions` concurrently, in one round per entry of `search_path` that is needed.
pub(crate) async fn resolve_tables(
    mut mentions: Vec<(&TableMention, TableVersion)>,
    search_path: &[String],
    resolver: &dyn TableResolver,
) -> Result<TableSources> {
    let mut outcomes = HashMap::new();
    let mut sources = TableSources::new();
    let mut path_index = 0;
    while !mentions.is_empty() {
        let mut names = Vec::new();
        for (mention, version) in &mentions {
            let namespace = mention.namespace.as_ref().or(search_path.get(path_index));
            let namespace = namespace.cloned().ok_or_else(|| create_not_found_error(mention))?;
            names.push(TableName { namespace, name: mention.name.clone(), version: *version });
        }
        let new_names = names.iter().unique().filter(|name| !outcomes.contains_key(*name));
        let new_names = new_names.cloned().collect_vec();
        let new_outcomes =
            join_all(new_names.iter().map(|name| resolver.resolve_table(name))).await;
        outcomes.extend(new_names.into_iter().zip(new_outcomes));

        let mut unresolved = Vec::new();
        for ((mention, version), name) in mentions.into_iter().zip(&names) {
            match &outcomes[name] {
                Ok(table) => {
                    sources.insert(mention.reference.clone(), provider_as_source(table.clone()));
                }
                Err(error)
                    if mention.namespace.is_none()
                        && (error.kind == ErrorKind::UndefinedTable
                            || resolver.is_hidden(name)) =>
                {
                    unresolved.push((mention, version));
                }
                Err(error) => return Err(error.clone()),
            }
        }
        mentions = unresolved;
        path_index += 1;
    }
    Ok(sources)
}

fn create_not_found_error(mention: &TableMention) -> Error {
    let message =
        format!("table {:?} does not exist in any namespace of search_path", mention.name);
    Error::new(ErrorKind::UndefinedTable, message)
}
