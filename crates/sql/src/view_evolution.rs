//! Keeps the meaning that a view had at its creation, after its tables' schemas have changed.
//!
//! The view is planned against the original schemas. A plan against the current ones is valid only
//! if it has the same lineage.

use std::collections::HashSet;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, TableReference};
use datafusion::logical_expr::{Expr, cast, ident};
use itertools::Itertools;

use crate::binder::{FIELD_ID_KEY, create_stale_error};
use crate::view_columns::{VisibleColumns, select_visible_columns};
use crate::views::{PinnedView, ViewQuery};

/// Limits the combinations of candidate schemas that one view is planned against.
const MAX_COMBINATION_COUNT: usize = 64;

/// Two projections of a table's current columns onto one of its earlier schemas.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct SchemaMapping {
    /// Has the earlier names, and NULL for a dropped column. It is never executed.
    original_columns: Vec<Expr>,
    /// Has the current names, and omits dropped columns.
    retained_columns: Vec<Expr>,
}

/// Returns the distinct mappings from `current` to `candidates`, newest first, or none if no
/// candidate differs from `current` for `view`.
pub(crate) fn map_schemas(
    view: &ViewQuery,
    candidates: &[SchemaRef],
    current: &Schema,
) -> Vec<SchemaMapping> {
    // As in PostgreSQL, a whole row has the current columns, which a mapping would hide.
    if view.has_whole_row {
        return Vec::new();
    }
    let mappings = candidates.iter().rev().map(|original| map_schema(view, original, current));
    let mappings = mappings.unique().collect_vec();
    if mappings == [map_schema(view, current, current)] { Vec::new() } else { mappings }
}

fn map_schema(view: &ViewQuery, original: &Schema, current: &Schema) -> SchemaMapping {
    let [original_names, current_names]: [HashSet<_>; 2] =
        [original, current].map(|it| it.fields().iter().map(|field| field.name()).collect());
    let get_id = |field: &Field| field.metadata().get(FIELD_ID_KEY).cloned();
    let fields = current.fields().iter();
    let mut added_fields = fields.filter(|it| !original_names.contains(it.name())).collect_vec();
    let (mut original_columns, mut retained_columns) = (Vec::new(), Vec::new());
    for field in original.fields() {
        let source = match current_names.contains(field.name()) {
            true => Some(field),
            false => (added_fields.iter().position(|it| get_id(it) == get_id(field)))
                .map(|index| added_fields.remove(index)),
        };
        if let Some(source) = source {
            original_columns.push(ident(source.name()).alias(field.name()));
            retained_columns.push(ident(source.name()));
        } else if view.dialect.is_none() || contains_word(&view.query.0.text, field.name()) {
            let null = cast(Expr::default(), field.data_type().clone());
            original_columns.push(null.alias(field.name()));
        }
    }
    // In Trino and Spark, a wildcard gains added columns and loses dropped ones.
    for field in added_fields.into_iter().filter(|_| view.dialect.is_some()) {
        original_columns.push(ident(field.name()).alias(field.name()));
        retained_columns.push(ident(field.name()));
    }
    SchemaMapping { original_columns, retained_columns }
}

fn contains_word(text: &str, word: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.any(|it| it.eq_ignore_ascii_case(word))
}

/// The outcome of planning a view against one schema for each table.
pub(crate) struct TrialPlan {
    pub(crate) lineage_hash: u64,
    /// The number of columns of its query, which was the declared number at the view's creation.
    pub(crate) column_count: usize,
}

/// One candidate for each table of a view that has changed.
type Combination<'a> = Vec<(&'a TableReference, &'a SchemaMapping)>;

/// Returns the columns with which `view` has its original meaning. `plan_trial` returns `None` if
/// the view is invalid with the given columns.
pub(crate) fn select_original_columns(
    view: &PinnedView,
    plan_trial: impl Fn(VisibleColumns) -> Result<Option<TrialPlan>>,
) -> Result<VisibleColumns> {
    let current_columns = select_visible_columns(view);
    if view.schema_mappings.is_empty() {
        return Ok(current_columns);
    }
    let project_tables = |tables: &Combination, get_columns: fn(&SchemaMapping) -> &Vec<Expr>| {
        let tables = tables.iter().map(|&(table, it)| (table.clone(), get_columns(it).clone()));
        VisibleColumns::from_iter(current_columns.clone().into_iter().chain(tables))
    };
    let mut originals = Vec::new();
    for combination in list_combinations(view) {
        let plan = plan_trial(project_tables(&combination, |it| &it.original_columns))?;
        originals.extend(plan.map(|plan| (plan, combination)));
    }
    let declared_count = view.definition.schema.fields().len();
    let originals = originals.iter().max_set_by_key(|it| it.0.column_count == declared_count);
    let hashes = originals.iter().map(|it| it.0.lineage_hash).unique().collect_vec();
    let current_hash = plan_trial(current_columns.clone())?.map(|plan| plan.lineage_hash);
    let is_native = view.body.dialect.is_none();
    let tables = view.schema_mappings.keys().map(|it| format!("{:?}", it.table())).join(" or ");
    if is_native && hashes.len() > 1 {
        return Err(create_stale_error(format!(
            "its result depends on whether the columns of {tables} changed before or after its \
             creation, which the metadata does not record; recreate it with qualified column \
             names instead of * and bare names"
        )));
    }
    if hashes.is_empty() || current_hash.is_some_and(|hash| hashes.contains(&hash)) {
        return Ok(current_columns);
    }
    for (original, combination) in originals.into_iter().filter(|_| is_native) {
        let columns = project_tables(combination, |it| &it.retained_columns);
        if plan_trial(columns.clone())?.is_some_and(|it| it.lineage_hash == original.lineage_hash) {
            return Ok(columns);
        }
    }
    match current_hash {
        // Planning reports the specific error.
        None => Ok(current_columns),
        Some(_) => Err(create_stale_error(format!(
            "a column of {tables} that it depends on was moved, renamed or dropped after its creation"
        ))),
    }
}

/// Tables with equal candidates are taken to have changed together. Beyond
/// [`MAX_COMBINATION_COUNT`], so are all tables.
fn list_combinations(view: &PinnedView) -> Vec<Combination<'_>> {
    let groups = view.schema_mappings.iter().map(|(table, it)| (it, table)).into_group_map();
    let choices = groups.keys().map(|mappings| 0..mappings.len()).multi_cartesian_product();
    let mut choices = choices.take(MAX_COMBINATION_COUNT + 1).collect_vec();
    if choices.len() > MAX_COMBINATION_COUNT {
        let select_indexes = |step: usize| {
            groups.keys().map(|it| step * (it.len() - 1) / (MAX_COMBINATION_COUNT - 1)).collect()
        };
        choices = (0..MAX_COMBINATION_COUNT).map(select_indexes).dedup().collect();
    }
    let create_combination = |indexes: Vec<usize>| {
        let mut combination = Combination::new();
        for ((&mappings, tables), index) in groups.iter().zip(indexes) {
            combination.extend(tables.iter().map(|&table| (table, &mappings[index])));
        }
        combination
    };
    choices.into_iter().map(create_combination).collect()
}
