//! Finds the tables that a query reads, and refuses every clause that would write or lock.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Ident, ObjectName, Select, TableAlias, TableFactor, VisitMut, VisitorMut,
};
use shoal_core::{Error, ErrorKind, Result};

use super::commands::create_read_only_error;
use super::{
    break_on_error, create_unsupported_error, fold_identifier, fold_object_name, time_travel,
};
use crate::tables::TableMention;

/// The table functions that compute their rows from their arguments.
const TABLE_FUNCTIONS: [&str; 3] = ["generate_series", "range", "unnest"];

/// Returns the distinct tables in `tree`, and gives each time-travelling one a name of its own.
pub(super) fn collect_tables(tree: &mut ast::Query) -> Result<Vec<TableMention>> {
    let mut collector = TableCollector::default();
    tree.visit(&mut collector).break_value().map_or(Ok(collector.tables), Err)
}

#[derive(Default)]
struct TableCollector {
    /// One per enclosing query.
    scopes: Vec<CteScope>,
    tables: Vec<TableMention>,
}

/// A non-recursive CTE is visible only after its own definition.
#[derive(Default)]
struct CteScope {
    visible: Vec<String>,
    pending: VecDeque<String>,
}

impl TableCollector {
    fn visit_factor(&mut self, factor: &mut TableFactor) -> Result<()> {
        match factor {
            TableFactor::Table { sample: Some(_), .. }
            | TableFactor::Derived { sample: Some(_), .. } => {
                Err(create_unsupported_error("TABLESAMPLE"))
            }
            TableFactor::Table { with_ordinality: true, .. }
            | TableFactor::Function { with_ordinality: true, .. } => {
                Err(create_unsupported_error("WITH ORDINALITY"))
            }
            TableFactor::Table { name, alias, args, .. } => {
                let version = args.as_ref().and_then(|args| time_travel::decode_clause(&args.args));
                if args.is_some() && version.is_none() {
                    return check_table_function(name, alias);
                }
                *args = None;
                let mut mention = parse_table_name(name)?;
                if self.is_cte(&mention) {
                    let error = || create_unsupported_error("time travel on a WITH query");
                    return version.map_or(Ok(()), |_| Err(error()));
                }
                if version.is_some() {
                    let unique_name = format!("{}@{}", mention.name, self.tables.len());
                    *name = Ident::with_quote('"', &unique_name).into();
                    alias.get_or_insert_with(|| create_alias(&mention.name));
                    mention.reference = TableReference::bare(unique_name);
                    mention.version = version;
                }
                if !self.tables.contains(&mention) {
                    self.tables.push(mention);
                }
                Ok(())
            }
            TableFactor::Function { name, alias, .. } => check_table_function(name, alias),
            TableFactor::UNNEST { alias, array_exprs, .. } if array_exprs.len() == 1 => {
                check_table_function(&mut Ident::new("unnest").into(), alias)
            }
            _ => Ok(()),
        }
    }

    fn is_cte(&self, mention: &TableMention) -> bool {
        mention.namespace.is_none()
            && self.scopes.iter().any(|scope| scope.visible.contains(&mention.name))
    }
}

impl VisitorMut for TableCollector {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        if !query.locks.is_empty() {
            return ControlFlow::Break(create_read_only_error("SELECT with a row lock"));
        }
        let mut scope = CteScope::default();
        if let Some(with) = &query.with {
            let names = with.cte_tables.iter().map(|cte| fold_identifier(&cte.alias.name));
            if with.recursive { scope.visible.extend(names) } else { scope.pending.extend(names) }
        }
        self.scopes.push(scope);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.scopes.pop();
        // A query's CTEs are its first subqueries to be visited, in order.
        if let Some(parent) = self.scopes.last_mut() {
            parent.visible.extend(parent.pending.pop_front());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        match select.into {
            Some(_) => ControlFlow::Break(create_read_only_error("SELECT INTO")),
            None => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_statement(&mut self, _: &mut ast::Statement) -> ControlFlow<Error> {
        ControlFlow::Break(create_read_only_error("a data-modifying statement in WITH"))
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        break_on_error(self.visit_factor(factor))
    }
}

/// Parses `[[<database>.]<namespace>.]<table>`. There is one database, under any name.
fn parse_table_name(name: &ObjectName) -> Result<TableMention> {
    let parts = fold_object_name(name);
    let mut identifiers = name.0.iter().filter_map(|part| part.as_ident());
    if identifiers.any(|identifier| identifier.quote_style == Some('\''))
        || parts.iter().any(|part| part.contains('/') || part == ".." || part == ".")
    {
        let message =
            format!("cannot read the path {name}: only tables in the catalog are allowed");
        return Err(Error::new(ErrorKind::ReadOnly, message));
    }
    let reference = match parts.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [table] => TableReference::bare(table),
        [namespace, table] => TableReference::partial(namespace, table),
        [database, namespace, table] => TableReference::full(database, namespace, table),
        _ => {
            return Err(Error::new(ErrorKind::Syntax, format!("{name} has too many dotted names")));
        }
    };
    let namespace = reference.schema().map(str::to_owned);
    Ok(TableMention { namespace, name: reference.table().to_owned(), reference, version: None })
}

/// Also names the function's one column as PostgreSQL does: after the alias or the function.
fn check_table_function(name: &mut ObjectName, alias: &mut Option<TableAlias>) -> Result<()> {
    let function = fold_object_name(name).pop().unwrap_or_default();
    if function == "query_result" {
        let message = "query_result must be used as SELECT * FROM query_result('<query ID>')";
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    if !TABLE_FUNCTIONS.contains(&function.as_str()) {
        let message = format!("table function {function:?} does not exist");
        return Err(Error::new(ErrorKind::UndefinedFunction, message));
    }
    let alias = alias.get_or_insert_with(|| create_alias(&function));
    if alias.columns.is_empty() {
        alias.columns.push(ast::TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
    *name = Ident::new(function).into();
    Ok(())
}

pub(super) fn create_alias(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: Ident::with_quote('"', name), columns: Vec::new(), at: None }
}
