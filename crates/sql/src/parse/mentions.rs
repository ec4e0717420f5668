//! Finds the tables that a query reads, and refuses every clause that would write or lock.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::ptr;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{self, Select, TableFactor, Visitor};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::Visit;

use super::commands::create_read_only_error;
use super::{
    ROW_IDENTITY_SUFFIX, break_on_error, create_unsupported_error, find_changed_table,
    fold_identifier, fold_object_name, time_travel,
};

/// The namespace of `query_result`, whose argument is that table's version.
pub const SAVED_RESULT_NAMESPACE: &str = "$results";
const SAVED_RESULT_FUNCTION: &str = "query_result";

/// A table as a query names it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TableMention {
    /// Identifies this name and version among those of one text.
    pub(crate) reference: TableReference,
    pub(crate) database: Option<String>,
    pub(crate) namespace: Option<String>,
    pub(crate) name: String,
    pub(crate) version: Option<VersionClause>,
    /// Whether the statement changes its rows.
    pub(crate) is_target: bool,
}

impl TableMention {
    /// Returns whether it is a temporary object or a saved result, which are in no catalog.
    pub(crate) fn is_saved_relation(&self) -> bool {
        matches!(
            self.namespace.as_deref(),
            Some(crate::TEMPORARY_NAMESPACE | SAVED_RESULT_NAMESPACE)
        )
    }
}

/// A time travel clause whose expression is not yet evaluated.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum VersionClause {
    Snapshot(ast::Expr),
    Timestamp(ast::Expr),
}

/// Returns the distinct tables in `tree`, without the `WITH` queries that it defines.
pub(crate) fn collect_mentions(tree: &ast::Query) -> Result<Vec<TableMention>> {
    let mut collector = MentionCollector::default();
    tree.visit(&mut collector).break_value().map_or(Ok(collector.mentions), Err)
}

/// Like [`collect_mentions`], for a `DELETE`, an `UPDATE` or a `MERGE`.
pub(super) fn collect_row_change_mentions(tree: &ast::Query) -> Result<Vec<TableMention>> {
    let mut collector =
        MentionCollector { target: find_changed_table(&tree.body), ..MentionCollector::default() };
    tree.visit(&mut collector).break_value().map_or(Ok(collector.mentions), Err)
}

/// Returns the mention that selects the rows of the changed table `factor` with their identities.
pub(crate) fn parse_target_mention(factor: &TableFactor) -> Result<TableMention> {
    let table = parse_table_mention(factor)?.ok_or_else(|| Error::internal("no target table"))?;
    Ok(TableMention {
        // No table's name has a slash.
        reference: TableReference::bare(format!("{}/TARGET", table.reference.to_quoted_string())),
        name: format!("{}{ROW_IDENTITY_SUFFIX}", table.name),
        is_target: true,
        ..table
    })
}

/// Parses `[[<database>.]<namespace>.]<table>` and its version. Returns `None` for any other `factor`.
pub(crate) fn parse_table_mention(factor: &TableFactor) -> Result<Option<TableMention>> {
    let TableFactor::Table { name, args, with_ordinality, .. } = factor else { return Ok(None) };
    let mut version = args.as_ref().and_then(|list| time_travel::decode_clause(&list.args));
    let parts = fold_object_name(name);
    if let Some(args) = args.as_ref().filter(|_| version.is_none()) {
        return Ok(mention_saved_result(&args.args)
            .filter(|_| parts == [SAVED_RESULT_FUNCTION] && !with_ordinality));
    }
    let mut identifiers = name.0.iter().filter_map(|part| part.as_ident());
    if identifiers.any(|identifier| identifier.quote_style == Some('\''))
        || parts.iter().any(|part| part.contains('/') || part == ".." || part == ".")
    {
        let message =
            format!("cannot read the path {name}: only tables in the catalog are allowed");
        return Err(Error::new(ErrorKind::ReadOnly, message));
    }
    let mut reference = match parts.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [table] => TableReference::bare(table),
        [namespace, table] => TableReference::partial(namespace, table),
        [database, namespace, table] => TableReference::full(database, namespace, table),
        _ => {
            return Err(Error::new(ErrorKind::Syntax, format!("{name} has too many dotted names")));
        }
    };
    let [database, namespace] = match [reference.catalog(), reference.schema()] {
        // Trino's catalog `system` is part of every database.
        [Some("system"), Some(name @ ("jdbc" | "metadata"))] => {
            [None, Some(format!("system.{name}"))]
        }
        names => names.map(|it| it.map(str::to_owned)),
    };
    let name = reference.table().to_owned();
    if let Some(clause) = &mut version {
        let (kind, operand) = match clause {
            VersionClause::Snapshot(operand) => ("VERSION", operand),
            VersionClause::Timestamp(operand) => ("TIMESTAMP", operand),
        };
        time_travel::keep_stated_zones(operand);
        // No table's name has a slash.
        reference =
            TableReference::bare(format!("{}/{kind}/{operand}", reference.to_quoted_string()));
    }
    Ok(Some(TableMention { reference, database, namespace, name, version, is_target: false }))
}

fn mention_saved_result(arguments: &[ast::FunctionArg]) -> Option<TableMention> {
    let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(query_id))] = arguments else {
        return None;
    };
    let text = ast::Expr::BinaryOp {
        left: Box::new(ast::Expr::value(ast::Value::SingleQuotedString(String::new()))),
        op: ast::BinaryOperator::StringConcat,
        right: Box::new(query_id.clone()),
    };
    Some(TableMention {
        reference: TableReference::bare(format!("{SAVED_RESULT_FUNCTION}/{query_id}")),
        database: None,
        namespace: Some(SAVED_RESULT_NAMESPACE.to_owned()),
        name: SAVED_RESULT_FUNCTION.to_owned(),
        version: Some(VersionClause::Snapshot(text)),
        is_target: false,
    })
}

#[derive(Default)]
struct MentionCollector<'a> {
    /// The table that the outermost query's body changes.
    target: Option<&'a TableFactor>,
    /// One for each enclosing query.
    scopes: Vec<CteScope>,
    mentions: Vec<TableMention>,
}

/// Without `RECURSIVE`, a `WITH` query is visible only after its own definition.
#[derive(Default)]
struct CteScope {
    visible_names: Vec<String>,
    pending_names: VecDeque<String>,
}

impl MentionCollector<'_> {
    fn visit_factor(&mut self, factor: &TableFactor) -> Result<()> {
        if self.target.is_some_and(|target| ptr::eq(target, factor)) {
            return parse_target_mention(factor).map(|mention| self.mentions.push(mention));
        }
        let Some(mention) = parse_table_mention(factor)? else {
            return check_table_function(factor);
        };
        let is_cte = mention.namespace.is_none()
            && self.scopes.iter().any(|scope| scope.visible_names.contains(&mention.name));
        if is_cte && mention.version.is_some() {
            return Err(create_unsupported_error("time travel on a WITH query"));
        }
        if !is_cte && !self.mentions.contains(&mention) {
            self.mentions.push(mention);
        }
        Ok(())
    }
}

fn check_table_function(factor: &TableFactor) -> Result<()> {
    if let TableFactor::Table { name, .. } | TableFactor::Function { name, .. } = factor
        && fold_object_name(name).last().is_some_and(|name| name == SAVED_RESULT_FUNCTION)
    {
        let message = "query_result must be used as FROM query_result('<query ID>')";
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    Ok(())
}

impl Visitor for MentionCollector<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Error> {
        if !query.locks.is_empty() {
            return ControlFlow::Break(create_read_only_error("SELECT with a row lock"));
        }
        let mut scope = CteScope::default();
        if let Some(with) = &query.with {
            let names = with.cte_tables.iter().map(|cte| fold_identifier(&cte.alias.name));
            match with.recursive {
                true => scope.visible_names.extend(names),
                false => scope.pending_names.extend(names),
            }
        }
        self.scopes.push(scope);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Error> {
        self.scopes.pop();
        // A query's `WITH` queries are its first subqueries to be visited, in order.
        if let Some(parent) = self.scopes.last_mut() {
            parent.visible_names.extend(parent.pending_names.pop_front());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        match select.into {
            Some(_) => ControlFlow::Break(create_read_only_error("SELECT INTO")),
            None => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_statement(&mut self, _: &ast::Statement) -> ControlFlow<Error> {
        if self.target.is_some() && self.scopes.len() == 1 {
            return ControlFlow::Continue(());
        }
        ControlFlow::Break(create_read_only_error("a data-modifying statement in WITH"))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
        break_on_error(self.visit_factor(factor))
    }
}
