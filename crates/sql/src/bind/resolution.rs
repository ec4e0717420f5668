//! Resolves the names of columns and of `FROM` items.

use arrow::datatypes::DataType;
use datafusion::common::{Column, Result, TableReference};
use datafusion::logical_expr::{Expr, when};
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use itertools::Itertools;
use shoal_core::{ErrorKind, split_namespace};
use shoal_functions::error::wrap_error;
use shoal_functions::field_names::make_names_unique;

use super::scope::{Clause, FromItem};
use super::views::origins::{check_column_set, check_positions};
use super::{Binder, OutputColumn, create_invalid_error};
use crate::dialects::Dialect;
use crate::parse::{fold_identifier, fold_object_name};
use crate::types::{Bound, Kind, create_unsupported_error};

/// A qualifier is `[[<database>.]<namespace>.]<table>`.
const MAX_QUALIFIER_LENGTH: usize = 3;

/// Returns the column of a relation that is true, unless an outer join has padded its row.
pub(super) fn get_presence_column(qualifier: &TableReference) -> Column {
    Column::new(Some(qualifier.clone()), "#present")
}

impl Binder<'_> {
    /// Returns the column or whole row that `parts` start with, and the number of parts that name it.
    pub(crate) fn resolve_name(&mut self, parts: &[Ident]) -> Result<(Bound, usize)> {
        let names = parts.iter().map(fold_identifier).collect_vec();
        if let Some((level, value, length)) = self.find_longest_name(&names)? {
            self.refuse_lateral_alias(level, &names)?;
            if length == 1 {
                self.check_policy_name(&names[0], level)?;
            }
            return Ok((self.read_from_level(level, value)?, length));
        }
        if let [name] = &names[..] {
            if let Some((level, item)) = self.find_item(&names)? {
                return Ok((self.create_whole_row(level, item.clone())?, 1));
            }
            // As an extension, the clauses after `WHERE` can use a select item's name in an expression.
            let scope = self.get_scope();
            if !matches!(scope.clause, Clause::Select | Clause::Where)
                && let Some(index) = self.find_output_index(&scope.outputs, name)?
            {
                return Ok((scope.outputs[index].value.clone(), 1));
            }
        }
        let message = format!("column {:?} does not exist", names.join("."));
        Err(wrap_error(ErrorKind::UndefinedColumn, message))
    }

    /// PostgreSQL prefers a table at any level to a struct column of that name. Other dialects take
    /// the innermost of the two.
    fn find_longest_name(&self, names: &[String]) -> Result<Option<(usize, Bound, usize)>> {
        let mut best: Option<(usize, Bound, usize)> = None;
        for index in (0..names.len().min(MAX_QUALIFIER_LENGTH + 1)).rev() {
            if let Some((level, value)) = self.find_column(&names[..index], &names[index])?
                && (index + 1 == names.len()
                    || matches!(
                        value.get_kind(),
                        Kind::Array | Kind::Map | Kind::Row | Kind::Struct
                    ))
                && best.as_ref().is_none_or(|it| level > it.0)
            {
                best = Some((level, value.clone(), index + 1));
                if self.typer.dialect == Dialect::Postgres || level + 1 == self.scopes.len() {
                    break;
                }
            }
        }
        Ok(best)
    }

    /// Returns the index of the innermost scope that has the column, and its value in that scope.
    pub(super) fn find_column(
        &self,
        qualifier: &[String],
        name: &str,
    ) -> Result<Option<(usize, &Bound)>> {
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let mut items = scope.items.iter().filter(|item| self.is_item_named(item, qualifier));
            let columns = items.clone().flat_map(|item| &item.columns);
            match columns.filter(|it| self.is_same_name(&it.name, name)).at_most_one() {
                Ok(Some(column)) => {
                    self.check_original_name(column, level, !qualifier.is_empty())?;
                    return Ok(Some((level, &column.value)));
                }
                Ok(None) => {}
                Err(_) => {
                    let name = qualifier.iter().map(String::as_str).chain([name]).join(".");
                    return Err(create_invalid_error(format!(
                        "column reference {name:?} is ambiguous"
                    )));
                }
            }
            let hides_outer_tables =
                !qualifier.is_empty() && self.typer.dialect == Dialect::Postgres;
            if hides_outer_tables && items.next().is_some() {
                break;
            }
        }
        Ok(None)
    }

    /// Returns whether the current scope has an input column called `name`.
    pub(super) fn has_input_column(&self, name: &str) -> bool {
        list_visible_columns(&self.get_scope().items).any(|it| self.is_same_name(&it.name, name))
    }

    /// Returns the index of the first of `outputs` that is called `name`. All such must be equal.
    pub(super) fn find_output_index(
        &self,
        outputs: &[OutputColumn],
        name: &str,
    ) -> Result<Option<usize>> {
        let mut indexes = outputs.iter().positions(|it| self.is_same_name(&it.name, name));
        let Some(first) = indexes.next() else { return Ok(None) };
        for index in indexes {
            if !self.is_same_key(&outputs[first].value.expr, &outputs[index].value.expr)? {
                return Err(create_invalid_error(format!("output column {name:?} is ambiguous")));
            }
        }
        Ok(Some(first))
    }

    pub(super) fn is_same_name(&self, left: &str, right: &str) -> bool {
        left == right
            || self.typer.dialect != Dialect::Postgres
                && left.to_lowercase() == right.to_lowercase()
    }

    fn is_item_named(&self, item: &FromItem, qualifier: &[String]) -> bool {
        let has_name = |name| item.name.as_ref().is_some_and(|it| self.is_same_name(it, name));
        let (catalog, own_namespace) = item.namespace.as_deref().map(split_namespace).unzip();
        let has_namespace = |namespace: &str| own_namespace == Some(namespace);
        let find_catalog = |name: &str| match &self.sources.catalog_alias {
            Some((alias, catalog)) if alias == name => Some(catalog.as_deref()),
            _ => self.typer.session.resolve_catalog(name).ok(),
        };
        match qualifier {
            [] => !item.needs_qualifier,
            [name] => has_name(name),
            [namespace, name] => has_name(name) && has_namespace(namespace),
            [database, namespace, name] => {
                has_name(name) && has_namespace(namespace) && find_catalog(database) == catalog
            }
            _ => false,
        }
    }

    fn find_item(&self, qualifier: &[String]) -> Result<Option<(usize, &FromItem)>> {
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let items = scope.items.iter().filter(|item| self.is_item_named(item, qualifier));
            let item = items.at_most_one().map_err(|_| {
                create_invalid_error(format!(
                    "table reference {:?} is ambiguous",
                    qualifier.join(".")
                ))
            })?;
            if let Some(item) = item {
                return Ok(Some((level, item)));
            }
        }
        Ok(None)
    }

    fn resolve_item(&self, name: &ObjectName) -> Result<(usize, &FromItem)> {
        let qualifier = fold_object_name(name);
        self.find_item(&qualifier)?.ok_or_else(|| {
            let message = format!("FROM has no item called {:?}", qualifier.join("."));
            wrap_error(ErrorKind::UndefinedTable, message)
        })
    }

    /// Whether such a name means the outer column depends on Spark's version and settings.
    fn refuse_lateral_alias(&self, level: usize, names: &[String]) -> Result<()> {
        let scope = self.get_scope();
        if let (Dialect::Spark, Clause::Select, [name]) = (self.typer.dialect, scope.clause, names)
            && level + 1 < self.scopes.len()
            && scope.outputs.iter().any(|it| {
                it.name == *name && !matches!(it.value.expr, Expr::OuterReferenceColumn(..))
            })
        {
            return Err(create_unsupported_error(format!("Spark's lateral column alias {name}")));
        }
        Ok(())
    }

    /// Returns the form that `value`, which reads the scope at `level`, has in the current scope.
    pub(super) fn read_from_level(&self, level: usize, value: Bound) -> Result<Bound> {
        if level + 1 == self.scopes.len() {
            return Ok(value);
        }
        Ok(Bound { expr: self.scopes[level].convert_to_outer(value.expr)?, ..value })
    }

    /// Returns the columns of `<name>.*`.
    pub(super) fn list_item_columns(&self, name: &ObjectName) -> Result<Vec<OutputColumn>> {
        let (level, item) = self.resolve_item(name)?;
        let read = |column: OutputColumn| {
            Ok(OutputColumn { value: self.read_from_level(level, column.value)?, ..column })
        };
        let is_merged = |it: &OutputColumn| {
            item.merged_names.iter().any(|name| self.is_same_name(name, &it.name))
        };
        if !item.columns.is_empty() && item.columns.iter().all(is_merged) {
            return Err(create_invalid_error(format!("{name}.* has only columns of USING")));
        }
        item.columns.iter().filter(|it| !is_merged(it)).cloned().map(read).collect()
    }

    pub(crate) fn expand_qualified_wildcard(
        &mut self,
        name: &ObjectName,
    ) -> Result<Vec<(String, Bound)>> {
        let columns = self.list_item_columns(name)?;
        check_positions(&columns).and(check_column_set(&columns))?;
        Ok(columns.into_iter().map(|it| (it.name, it.value)).collect())
    }

    /// Binds `<name>.*` as one value.
    pub(crate) fn bind_whole_row(&mut self, name: &ObjectName) -> Result<Bound> {
        let (level, item) = self.resolve_item(name)?;
        self.create_whole_row(level, item.clone())
    }

    fn create_whole_row(&mut self, level: usize, item: FromItem) -> Result<Bound> {
        if item.row.is_none() {
            check_column_set(&item.columns)?;
        }
        let mut names = item.columns.iter().map(|it| it.name.clone()).collect_vec();
        make_names_unique(&mut names);
        let fields = names.into_iter().zip(item.columns.into_iter().map(|it| it.value));
        let mut row = item.row.map_or_else(|| self.typer.create_row(fields.collect()), Ok)?;
        if item.is_padded && row.expr.try_as_col().is_none() {
            let scope = &mut self.scopes[level];
            let columns = item.qualifiers.iter().map(get_presence_column);
            let columns = columns.inspect(|it| scope.add_column(it, DataType::Boolean));
            if let Some(is_present) = columns.map(Expr::Column).reduce(Expr::or) {
                row.expr = when(is_present, row.expr).end()?;
            }
            scope.presence_qualifiers.extend(item.qualifiers);
        }
        self.read_from_level(level, row)
    }
}

/// Returns the columns of `*`.
pub(super) fn list_visible_columns(items: &[FromItem]) -> impl Iterator<Item = &OutputColumn> {
    items.iter().filter(|item| !item.needs_qualifier).flat_map(|item| &item.columns)
}
