//! Hides from a view's `DISTINCT *` the columns that its tables gained after its creation.
//!
//! A view records only its output columns, so only a `*` that is its whole output reveals them.

use std::collections::HashMap;

use datafusion::common::TableReference;
use datafusion::logical_expr::{Expr, ident};

use crate::views::PinnedView;

/// The columns that the query of a view sees, for each table whose own could give other rows.
pub(crate) type VisibleColumns = HashMap<TableReference, Vec<Expr>>;

pub(crate) fn select_visible_columns(view: &PinnedView) -> VisibleColumns {
    let mut columns = VisibleColumns::new();
    // Trino and Spark expand the wildcards again at each query.
    if view.body.dialect.is_some() {
        return columns;
    }
    let fields = view.definition.schema.fields().iter();
    let declared_names = (view.definition.query_column_names.clone())
        .unwrap_or_else(|| fields.map(|field| field.name().clone()).collect());
    for table in &view.body.compared_tables {
        let names = list_column_names(view, table);
        if !names.starts_with(&declared_names) {
            return VisibleColumns::new();
        }
        if names.len() > declared_names.len() {
            columns.insert(table.clone(), declared_names.iter().map(ident).collect());
        }
    }
    columns
}

fn list_column_names(view: &PinnedView, table: &TableReference) -> Vec<String> {
    let schema = (view.sources.tables.get(table).map(|it| it.schema()))
        .or_else(|| Some(view.sources.views.get(table)?.definition.schema.clone()));
    schema.iter().flat_map(|it| it.fields()).map(|field| field.name().clone()).collect()
}
