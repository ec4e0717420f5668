//! Finds the tables that a query reads, and refuses every clause that would write or lock.

use std::collections::{HashMap, HashSet};
use std::mem;
use std::ops::ControlFlow;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, Ident, ObjectName, Select, TableAlias, TableFactor,
    TableFunctionArgs, VisitorMut,
};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::{Visit, VisitMut, visit_expressions};

use super::commands::create_read_only_error;
use super::ctes::CteScopes;
use super::field_names::list_own_tables;
use super::macros::list_result_columns;
use super::name_counts::count_bare_names;
use super::normalize::{create_call, create_number, take_expr};
use super::qualified_columns::SEARCH_PATH_MARKER;
use super::sampling::rewrite_sample;
use super::sort_keys::has_wildcard;
use super::volatile::is_volatile_call;
use super::whole_rows::hide_column;
use super::{
    break_on_error, create_unsupported_error, fold_identifier, fold_object_name, time_travel,
};
use crate::binder::markers;
use crate::tables::TableMention;

/// The table functions that compute their rows from their arguments.
const TABLE_FUNCTIONS: [&str; 3] = ["generate_series", "range", "unnest"];

/// Returns the distinct tables in `tree`, and gives each time-travelling one a name of its own.
pub(super) fn collect_tables(tree: &mut ast::Query) -> Result<Vec<TableMention>> {
    let mut collector =
        TableCollector { total_name_counts: count_bare_names(tree), ..TableCollector::default() };
    let _: ControlFlow<()> = visit_expressions(tree, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr {
            collector.column_names.extend(parts.last().map(fold_identifier));
        }
        ControlFlow::Continue(())
    });
    collector.column_names.extend(collector.total_name_counts.keys().cloned());
    VisitMut::visit(tree, &mut collector).break_value().map_or(Ok(collector.tables), Err)
}

#[derive(Default)]
struct TableCollector {
    /// The last part of each name in the statement that may mean an input column.
    column_names: HashSet<String>,
    /// For each enclosing `SELECT`, the aliases of functions that are also a copy of their column.
    copied_columns: Vec<Vec<Ident>>,
    /// For each enclosing query, how often each unqualified name occurs in it. `None` if it has a
    /// wildcard, through which any other query may read its columns.
    name_counts: Vec<Option<HashMap<String, usize>>>,
    /// The same for the whole statement.
    total_name_counts: HashMap<String, usize>,
    /// Whether the next query is the operand of `EXISTS`, whose columns nothing reads.
    is_at_exists: bool,
    /// The names of the `FROM` items of each enclosing `SELECT`.
    item_names: Vec<Vec<String>>,
    ctes: CteScopes,
    tables: Vec<TableMention>,
    /// One for each enclosing `SELECT`, so that the repetitions of a subquery stay equal.
    unnamed_table_counts: Vec<usize>,
}

impl TableCollector {
    /// Returns whether the `alias` of a function occurs as a name that could mean it, which none in the
    /// function's own `arguments` can.
    fn is_read_as_value(&self, alias: &Ident, arguments: &impl Visit) -> bool {
        let name = fold_identifier(alias);
        self.get_name_counts().get(&name) > count_bare_names(arguments).get(&name)
    }

    fn get_name_counts(&self) -> &HashMap<String, usize> {
        self.name_counts.last().and_then(Option::as_ref).unwrap_or(&self.total_name_counts)
    }

    fn create_element_column(&self, alias: &Ident) -> ast::TableAliasColumnDef {
        let names = self.get_name_counts().keys().cloned().sorted().collect();
        let items = self.item_names.last().into_iter().flatten().map(String::as_str);
        let path = [markers::WHOLE_ELEMENT].into_iter().chain(items);
        let path = path.map(|part| Ident::with_quote('"', part)).collect_vec();
        let data_type = ast::DataType::Custom(path.into(), names);
        ast::TableAliasColumnDef { name: alias.clone(), data_type: Some(data_type) }
    }

    /// Gives `function`, which `factor` calls, a second column if the statement reads its only one both
    /// by the alias and by its own name, as in `e` and `e.value`.
    fn copy_function_column(&mut self, factor: &mut TableFactor, function: &str) {
        if let TableFactor::UNNEST { alias: Some(alias), array_exprs, .. } = factor
            && let [(_, name)] = list_result_columns(function)[..]
            && alias.columns.is_empty()
            && self.column_names.contains(name)
            && fold_identifier(&alias.name) != name
            && let Some(copied_columns) = self.copied_columns.last_mut()
        {
            array_exprs.push(array_exprs[0].clone());
            let names = [Ident::new(name), alias.name.clone()];
            alias.columns =
                names.map(|name| ast::TableAliasColumnDef { name, data_type: None }).into();
            copied_columns.push(alias.name.clone());
        }
    }

    fn visit_factor(&mut self, factor: &mut TableFactor) -> Result<()> {
        let function = get_called_function(factor);
        convert_to_unnest(factor, &function, |alias, arguments| {
            self.is_read_as_value(alias, arguments)
        });
        self.copy_function_column(factor, &function);
        match factor {
            TableFactor::Table { name, alias, args, .. } => {
                let version = args.as_ref().and_then(|args| time_travel::decode_clause(&args.args));
                if args.is_some() && version.is_none() {
                    return check_table_function(name, alias);
                }
                *args = None;
                let mut mention = parse_table_name(name)?;
                if let (None, Some(cte)) =
                    (mention.reference.schema(), self.ctes.find_cte(&mention.name))
                {
                    *name = cte.clone().into();
                    alias.get_or_insert_with(|| create_alias(&mention.name));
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
            // DataFusion's `ORDER BY` takes an input column without a table for an output column.
            TableFactor::Derived { alias: alias @ None, .. } => {
                *alias = self.unnamed_table_counts.last_mut().map(|count| {
                    *count += 1;
                    create_alias(&format!("unnamed:{count}"))
                });
                Ok(())
            }
            TableFactor::Function { name, alias, .. } => check_table_function(name, alias),
            TableFactor::UNNEST { alias, array_exprs, with_ordinality, .. } => {
                if array_exprs.len() == 1 {
                    let alias = alias.get_or_insert_with(|| create_alias("unnest"));
                    if alias.columns.is_empty() {
                        // An alias that is used as a value stands for the whole element.
                        let is_value = self.is_read_as_value(&alias.name, array_exprs);
                        let column = match is_value {
                            true => self.create_element_column(&alias.name),
                            false => ast::TableAliasColumnDef::from_name(markers::UNNAMED_COLUMN),
                        };
                        alias.columns.push(column);
                    }
                } else {
                    let columns = &mut alias.get_or_insert_with(|| create_alias("unnest")).columns;
                    let column = ast::TableAliasColumnDef::from_name("unnest");
                    columns.resize(columns.len().max(array_exprs.len()), column);
                }
                if alias.as_ref().is_some_and(|alias| alias.columns.len() > array_exprs.len()) {
                    for array in array_exprs.iter_mut() {
                        *array = create_call("$entries", [take_expr(array)]);
                    }
                }
                if mem::take(with_ordinality) {
                    add_ordinality(array_exprs, alias);
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

impl VisitorMut for TableCollector {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        if !query.locks.is_empty() {
            return ControlFlow::Break(create_read_only_error("SELECT with a row lock"));
        }
        let is_closed = mem::take(&mut self.is_at_exists)
            || query.body.as_select().is_some_and(|select| !has_wildcard(select));
        self.name_counts.push(is_closed.then(|| count_bare_names(query)));
        break_on_error(self.ctes.enter_query(query))
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.name_counts.pop();
        break_on_error(self.ctes.leave_query(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        self.unnamed_table_counts.push(0);
        self.item_names.push(list_own_tables(select));
        self.copied_columns.push(Vec::new());
        match select.into {
            Some(_) => ControlFlow::Break(create_read_only_error("SELECT INTO")),
            None => ControlFlow::Continue(()),
        }
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        self.unnamed_table_counts.pop();
        self.item_names.pop();
        for alias in self.copied_columns.pop().unwrap_or_default() {
            let relation = fold_identifier(&alias);
            select.projection.iter_mut().for_each(|it| hide_column(it, &relation, alias.clone()));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.is_at_exists = matches!(expr, Expr::Exists { .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_statement(&mut self, _: &mut ast::Statement) -> ControlFlow<Error> {
        ControlFlow::Break(create_read_only_error("a data-modifying statement in WITH"))
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        break_on_error(self.visit_factor(factor))
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        break_on_error(rewrite_sample(factor))
    }
}

/// Returns the name of the function that `factor` calls, which is empty for any other item.
fn get_called_function(factor: &TableFactor) -> String {
    match factor {
        TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } => {
            fold_object_name(name).pop().unwrap_or_default()
        }
        _ => String::new(),
    }
}

/// Rewrites a call that returns rows, unless it is a plain `generate_series` of constants, to the
/// form that DataFusion evaluates for each row.
fn convert_to_unnest(
    factor: &mut TableFactor,
    function: &str,
    is_read_as_value: impl Fn(&Ident, &Vec<FunctionArg>) -> bool,
) {
    let (TableFactor::Table {
        args: Some(TableFunctionArgs { args, .. }),
        alias,
        with_ordinality,
        ..
    }
    | TableFactor::Function { args, alias, with_ordinality, .. }) = factor
    else {
        return;
    };
    let arguments = args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    });
    let Some(mut array_exprs) = arguments.collect::<Option<Vec<_>>>() else { return };
    let is_variable = |expr: &Expr| match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_) => {
            ControlFlow::Break(())
        }
        _ if is_volatile_call(expr) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    match function {
        "unnest" => {}
        "generate_series"
            if *with_ordinality || visit_expressions(&array_exprs, is_variable).is_break() =>
        {
            array_exprs = vec![create_call(markers::SERIES, array_exprs)];
        }
        _ => {
            let columns = list_result_columns(function);
            if columns.is_empty() {
                return;
            }
            array_exprs =
                columns.iter().map(|(name, _)| create_call(name, array_exprs.clone())).collect();
            let alias = alias.get_or_insert_with(|| create_alias(function));
            // The alias of a function with one column also stands for that column.
            if columns.len() > 1 || !is_read_as_value(&alias.name, args) {
                let names = columns.iter().skip(alias.columns.len()).map(|(_, name)| *name);
                alias.columns.extend(
                    names.filter(|name| !name.is_empty()).map(ast::TableAliasColumnDef::from_name),
                );
            }
        }
    }
    *factor = TableFactor::UNNEST {
        alias: alias.take().or_else(|| Some(create_alias(function))),
        array_exprs,
        with_offset: false,
        with_offset_alias: None,
        with_ordinality: *with_ordinality,
    };
}

/// Appends an array of the positions in the longest of `arrays`.
fn add_ordinality(arrays: &mut Vec<Expr>, alias: &mut Option<TableAlias>) {
    if let Some(alias) = alias.as_mut().filter(|alias| alias.columns.len() == arrays.len()) {
        alias.columns.push(ast::TableAliasColumnDef::from_name("ordinality"));
    }
    let lengths = arrays.iter().map(|array| create_call("list_length", [array.clone()]));
    arrays.push(create_call(markers::SERIES, [create_number(1), create_call("greatest", lengths)]));
}

/// Parses `[[<database>.]<namespace>.]<table>`.
pub(super) fn parse_table_name(name: &ObjectName) -> Result<TableMention> {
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
    let namespace = reference.schema().filter(|it| *it != SEARCH_PATH_MARKER).map(str::to_owned);
    Ok(TableMention {
        database: reference.catalog().map(str::to_owned),
        namespace,
        name: reference.table().to_owned(),
        reference,
        version: None,
    })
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

pub(crate) fn get_alias(factor: &mut TableFactor) -> Option<&mut Option<TableAlias>> {
    match factor {
        TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::Function { alias, .. }
        | TableFactor::UNNEST { alias, .. }
        | TableFactor::NestedJoin { alias, .. } => Some(alias),
        _ => None,
    }
}
