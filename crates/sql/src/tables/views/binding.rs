//! The schemas that the sources of a view had at its creation, and their relation to the current ones.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::Schema;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::TableName;
use crate::dialects::Dialect;
use crate::types::FIELD_ID_KEY;

/// What the catalog's metadata showed, at the first use of a view's version, of the schemas that its
/// sources had at its creation. It is stored, because that metadata expires.
#[derive(Debug, Serialize, Deserialize)]
pub struct ViewBinding {
    pub(crate) sources: Vec<SourceBinding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SourceBinding {
    pub(crate) namespace: String,
    pub(crate) name: String,
    /// Identifies the table to which the field IDs belong. It is `None` for a view.
    pub(crate) table_id: Option<u64>,
    /// The schemas that the source may have had, oldest first. There is none if it was recreated.
    pub(crate) candidates: Vec<Vec<SourceColumn>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SourceColumn {
    pub(super) field_id: Option<i64>,
    name: String,
}

pub(crate) fn list_source_columns(schema: &Schema) -> Vec<SourceColumn> {
    let columns = schema.fields().iter().map(|field| SourceColumn {
        field_id: field.metadata().get(FIELD_ID_KEY).and_then(|id| id.parse().ok()),
        name: field.name().clone(),
    });
    columns.collect()
}

pub(crate) fn has_prefix(columns: &[SourceColumn], names: &[&str]) -> bool {
    columns.iter().take(names.len()).map(|it| it.name.as_str()).eq(names.iter().copied())
}

/// The columns that a view sees of a source whose schema may have changed.
#[derive(Debug)]
pub(crate) struct SourceMapping {
    pub(crate) source_name: String,
    pub(crate) columns: Vec<MappedColumn>,
    /// The names that the source may have had, and that `columns` lacks. `None` stands for all names.
    pub(crate) former_names: Option<Vec<String>>,
    /// The number of leading `columns` that are known to have their original positions.
    pub(crate) known_position_count: usize,
    /// Whether `*` is known to stand for exactly the set of `columns`.
    pub(crate) has_known_columns: bool,
    /// Whether a set operation may pair one of `columns` with another of its name at any position.
    pub(crate) can_pair_by_name: bool,
    /// Whether the original schema is known.
    pub(crate) has_known_schema: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MappedColumn {
    pub(crate) name: String,
    /// The index in the current schema. It is `None` if the column was dropped, or is not known.
    pub(crate) current_index: Option<usize>,
    /// Whether only some candidate schemas have `name`.
    pub(crate) is_optional: bool,
}

impl ViewBinding {
    pub(crate) fn find_source(&self, name: &TableName) -> Option<&SourceBinding> {
        self.sources.iter().find(|it| it.namespace == name.namespace && it.name == name.name)
    }
}

impl SourceBinding {
    /// Removes the columns that follow `names` from each candidate that starts with them.
    pub(crate) fn truncate_candidates(&mut self, names: &[&str]) {
        for columns in self.candidates.iter_mut().filter(|it| has_prefix(it, names)) {
            columns.truncate(names.len());
        }
    }

    /// Narrows the candidates of a source whose `*` is the select list of an operand of the view's query.
    /// That operand had one column for each of `declared_names`, and those names if it `is_first`.
    pub(crate) fn narrow_candidates(&mut self, declared_names: &[&str], is_first: bool) {
        if self.candidates.is_empty() && is_first {
            let create_column = |name: &&str| SourceColumn { field_id: None, name: (*name).into() };
            self.candidates.push(declared_names.iter().map(create_column).collect());
        }
        let is_consistent = |columns: &Vec<_>| {
            columns.len() == declared_names.len()
                && (!is_first || has_prefix(columns, declared_names))
        };
        if self.candidates.iter().any(is_consistent) {
            self.candidates.retain(is_consistent);
        }
    }

    /// Returns `None` if a view in `dialect` sees exactly the `current` columns of the table `table_id`.
    pub(crate) fn map_columns(
        &self,
        current: &[SourceColumn],
        table_id: Option<u64>,
        dialect: Dialect,
    ) -> Option<Arc<SourceMapping>> {
        let has_same_ids = table_id.is_some() && table_id == self.table_id;
        let candidates =
            self.candidates.iter().rev().map(|it| match_columns(it, current, has_same_ids));
        let (candidates, current) =
            (candidates.unique().collect_vec(), match_columns(current, current, false));
        let has_known_schema = candidates.len() == 1;
        if has_known_schema && candidates[0] == current {
            return None;
        }
        // Trino and Spark resolve names and expand wildcards again at each query.
        let is_late_bound = dialect != Dialect::Postgres;
        let columns = if is_late_bound || candidates.is_empty() {
            current
        } else {
            merge_candidates(&candidates)
        };
        let has_known_position = |(index, column): &(usize, &MappedColumn)| {
            let is_same = |original: &MappedColumn| {
                original.name == column.name
                    || is_late_bound && original.current_index == column.current_index
            };
            !candidates.is_empty()
                && candidates.iter().all(|it| it.get(*index).map_or(is_late_bound, is_same))
        };
        let names = candidates.iter().flatten().map(|it| &it.name).unique();
        let former_names =
            names.filter(|name| !columns.iter().any(|it| it.name == **name)).cloned().collect();
        let list_indexes =
            |columns: &[MappedColumn]| columns.iter().map(|it| it.current_index).collect_vec();
        let column_sets =
            candidates.iter().map(|it| list_indexes(it).into_iter().sorted().collect_vec());
        let is_in_current_order = |it: &Vec<_>| list_indexes(it).into_iter().flatten().is_sorted();
        Some(Arc::new(SourceMapping {
            source_name: self.name.clone(),
            former_names: (!candidates.is_empty()).then_some(former_names),
            known_position_count: columns.iter().enumerate().take_while(has_known_position).count(),
            has_known_columns: is_late_bound || column_sets.dedup().count() == 1,
            can_pair_by_name: is_late_bound
                || !candidates.is_empty() && candidates.iter().all(is_in_current_order),
            has_known_schema,
            columns,
        }))
    }
}

/// Finds each `original` column by its field ID, or else by its name among the columns added since.
fn match_columns(
    original: &[SourceColumn],
    current: &[SourceColumn],
    has_same_ids: bool,
) -> Vec<MappedColumn> {
    let get_id = |column: &SourceColumn| column.field_id.filter(|_| has_same_ids);
    let original_ids: HashSet<_> = original.iter().filter_map(get_id).collect();
    let (mut indexes_by_id, mut indexes_by_name) = (HashMap::new(), HashMap::new());
    for (index, column) in current.iter().enumerate() {
        match get_id(column).filter(|id| original_ids.contains(id)) {
            Some(id) => indexes_by_id.insert(id, index),
            None => indexes_by_name.insert(&column.name, index),
        };
    }
    let map_column = |column: &SourceColumn| {
        let index = get_id(column)
            .and_then(|id| indexes_by_id.get(&id))
            .or(indexes_by_name.get(&column.name));
        MappedColumn {
            name: column.name.clone(),
            current_index: index.copied(),
            is_optional: false,
        }
    };
    original.iter().map(map_column).collect()
}

/// Returns a column for each name that all `candidates` have, or that denotes a current column.
fn merge_candidates(candidates: &[Vec<MappedColumn>]) -> Vec<MappedColumn> {
    let indexes_by_name =
        candidates.iter().flatten().map(|it| (&it.name, it.current_index)).into_group_map();
    let merge_column = |name: &String| {
        let indexes = &indexes_by_name[name];
        let is_optional = indexes.len() < candidates.len();
        let current_index = indexes.iter().copied().all_equal_value().ok().flatten();
        (!is_optional || current_index.is_some()).then(|| MappedColumn {
            name: name.clone(),
            current_index,
            is_optional,
        })
    };
    candidates.iter().flatten().map(|it| &it.name).unique().filter_map(merge_column).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_binding_maps_by_field_id_only_within_its_table() {
        let stored = r#"{"sources": [{"namespace": "db", "name": "t", "table_id": 7,
            "candidates": [[{"field_id": 1, "name": "a"}]]}]}"#;
        let binding: ViewBinding = serde_json::from_str(stored).unwrap();
        let current = [(1, "b"), (2, "a")]
            .map(|(id, name)| SourceColumn { field_id: Some(id), name: name.into() });
        let find_index = |table_id| {
            binding.sources[0]
                .map_columns(&current, Some(table_id), Dialect::Postgres)
                .unwrap()
                .columns[0]
                .current_index
        };
        assert_eq!([7, 8].map(find_index), [Some(0), Some(1)]);
    }
}
