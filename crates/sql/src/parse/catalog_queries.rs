//! Recognises the queries that are about the catalog and not about a table's rows.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, DataType, Expr, Ident, ObjectName, SelectItem, SetExpr, TableFactor,
    Value, Visitor,
};
use shoal_core::Result;
use shoal_traversal::Visit;

use super::fixed_text::{check_padding, get_fixed_length, pad_result_columns};
use super::take_expr;
use super::{fold_identifier, fold_object_name, get_item_name};
use crate::dialects::Dialect;

const CATALOG_PREFIX: &str = "pg_";
const CATALOG_TYPES: [&str; 6] =
    ["oid", "regclass", "regnamespace", "regproc", "regrole", "regtype"];

/// Returns whether `tree` names a system table, or has a catalog function or type and no table.
/// Trino's `information_schema` has other columns, and is planned like any table.
pub(super) fn is_catalog_query(tree: &ast::Query, dialect: Dialect) -> bool {
    let mut finder = Finder { is_trino: dialect == Dialect::Trino, ..Finder::default() };
    tree.visit(&mut finder).is_break() || finder.has_catalog_expression && !finder.has_table
}

/// Returns the catalog in the three-part names of `tree`, a catalog query.
pub(super) fn find_listed_catalog(tree: &ast::Query) -> Result<Option<String>> {
    let mut collector = CatalogCollector(Vec::new());
    _ = tree.visit(&mut collector);
    collector.0.dedup();
    match collector.0.len() {
        0 | 1 => Ok(collector.0.pop()),
        _ => Err(super::create_unsupported_error("a query on the system tables of two catalogs")),
    }
}

struct CatalogCollector(Vec<String>);

impl Visitor for CatalogCollector {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: None, .. } = factor
            && let Ok([catalog, _, _]) = <[String; 3]>::try_from(fold_object_name(name))
        {
            self.0.push(catalog);
        }
        ControlFlow::Continue(())
    }
}

/// Gives `char(n)` the rules that it has in other queries. Clients' own queries cast one-letter
/// codes and NULL to it in any position, where no padding arises.
pub(super) fn adapt_fixed_text(tree: &mut ast::Query) -> Result<()> {
    let find_padding = |expr: &Expr| match expr {
        Expr::Cast { expr, data_type, .. }
            if get_fixed_length(data_type) > Some(1) && **expr != Expr::value(Value::Null) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    if shoal_traversal::visit_expressions(tree, find_padding).is_continue() {
        return Ok(());
    }
    check_padding(tree)?;
    if let SetExpr::Select(select) = &mut *tree.body {
        for item in &mut select.projection {
            if let (Some(name), SelectItem::UnnamedExpr(expr)) = (get_item_name(item), &mut *item) {
                let alias = Ident::with_quote('"', name);
                *item = SelectItem::ExprWithAlias { expr: take_expr(expr), alias };
            }
        }
    }
    pad_result_columns(tree)
}

/// Breaks at the first system table.
#[derive(Default)]
struct Finder {
    is_trino: bool,
    common_tables: Vec<String>,
    has_table: bool,
    has_catalog_expression: bool,
}

impl Visitor for Finder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.common_tables.extend(tables.map(|table| fold_identifier(&table.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        let TableFactor::Table { name, args, .. } = factor else {
            return ControlFlow::Continue(());
        };
        match &fold_object_name(name)[..] {
            _ if args.is_some() => self.has_catalog_expression |= is_catalog_function(name),
            [table] if self.common_tables.contains(table) => {}
            [table] if crate::names::is_system_table(table) => return ControlFlow::Break(()),
            [.., namespace, _]
                if namespace == "pg_catalog"
                    || namespace == "information_schema" && !self.is_trino =>
            {
                return ControlFlow::Break(());
            }
            _ => self.has_table = true,
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.has_catalog_expression |= match expr {
            _ if self.has_table => false,
            Expr::Function(function) => is_catalog_function(&function.name),
            Expr::Cast { data_type, .. } => is_catalog_type(data_type),
            _ => false,
        };
        ControlFlow::Continue(())
    }
}

fn is_catalog_function(name: &ObjectName) -> bool {
    let name = fold_object_name(name).pop().unwrap_or_default();
    [CATALOG_PREFIX, "to_reg"].iter().any(|prefix| name.starts_with(prefix))
        || ["_privilege", "_description"].iter().any(|suffix| name.ends_with(suffix))
        || ["cancel_query", "current_schemas", "format_type", "parse_ident", "set_config"]
            .contains(&name.as_str())
}

fn is_catalog_type(data_type: &DataType) -> bool {
    match data_type {
        DataType::Regclass => true,
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => is_catalog_type(element),
        DataType::Custom(name, _) => {
            fold_object_name(name).last().is_some_and(|it| CATALOG_TYPES.contains(&it.as_str()))
        }
        _ => false,
    }
}
