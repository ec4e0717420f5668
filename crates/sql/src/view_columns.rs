//! Restores the columns that a view's wildcards had before its tables' schemas changed.
//!
//! A view records only its output columns. They reveal the added columns, and a table's field IDs
//! reveal the order before a move.

use std::collections::HashMap;
use std::iter::zip;

use datafusion::common::{Result, TableReference};
use itertools::Itertools;

use crate::binder::{FIELD_ID_KEY, create_stale_error};
use crate::syntax::{MAX_ITEM_COUNT, OutputItem, QueryOutput};
use crate::views::PinnedView;

/// The columns that the query of a view sees, for each table whose own could give other rows.
pub(crate) type VisibleColumns = HashMap<TableReference, Vec<String>>;

#[derive(Clone, Copy, PartialEq)]
enum ColumnOrder {
    Current,
    FieldId,
}

pub(crate) fn select_visible_columns(view: &PinnedView) -> Result<VisibleColumns> {
    let (wildcards, mut columns) = (&view.body.wildcards, VisibleColumns::new());
    let count_matching_names = |order| {
        let pairs = wildcards.operand_pairs.iter().flat_map(|[left, right]| {
            zip(list_output_names(view, left, order), list_output_names(view, right, order))
        });
        pairs.filter(|(left, right)| left == right).count()
    };
    if count_matching_names(ColumnOrder::FieldId) > count_matching_names(ColumnOrder::Current) {
        // Trino and Spark expand the wildcards again, and would combine different columns.
        if view.body.dialect.is_some() {
            return Err(create_stale_error("a column of * in a set operation has moved".into()));
        }
        for table in wildcards.operand_pairs.iter().flatten().flat_map(|it| &it.tables).unique() {
            columns.insert(table.clone(), list_column_names(view, table, ColumnOrder::FieldId));
        }
    }
    if view.body.dialect.is_none() && wildcards.output.is_compared {
        let fields = view.definition.schema.fields().iter();
        let declared_names = (view.definition.query_column_names.clone())
            .unwrap_or_else(|| fields.map(|field| field.name().clone()).collect());
        let names = list_output_names(view, &wildcards.output, ColumnOrder::Current);
        let added_names = names.iter().filter(|it| !declared_names.contains(it)).collect_vec();
        // A list of column aliases gives the output other names than those of the tables.
        if !added_names.is_empty() && declared_names.iter().all(|it| names.contains(it)) {
            for table in &wildcards.output.tables {
                let list_names = || list_column_names(view, table, ColumnOrder::Current);
                let visible_names = columns.entry(table.clone()).or_insert_with(list_names);
                visible_names.retain(|name| !added_names.contains(&name));
            }
        }
    }
    Ok(columns)
}

fn list_output_names(view: &PinnedView, output: &QueryOutput, order: ColumnOrder) -> Vec<String> {
    let list_names = |item: &OutputItem| match item {
        OutputItem::Column(name) => vec![name.to_string()],
        OutputItem::Table(table) => list_column_names(view, table, order),
    };
    output.items.iter().flat_map(list_names).take(MAX_ITEM_COUNT).collect()
}

fn list_column_names(view: &PinnedView, table: &TableReference, order: ColumnOrder) -> Vec<String> {
    let schema = (view.sources.tables.get(table).map(|it| it.schema()))
        .or_else(|| Some(view.sources.views.get(table)?.definition.schema.clone()));
    let mut fields = schema.iter().flat_map(|it| it.fields()).collect_vec();
    if order == ColumnOrder::FieldId {
        fields.sort_by_cached_key(|it| it.metadata().get(FIELD_ID_KEY)?.parse::<i32>().ok());
    }
    fields.into_iter().map(|field| field.name().clone()).collect()
}
