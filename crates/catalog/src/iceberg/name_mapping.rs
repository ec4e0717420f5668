//! Checks a table's name mapping against its schema.

use std::slice;

use arrow::datatypes::{DataType, FieldRef};
use rustc_hash::FxHashMap;
use shoal_scan::{MappedField, get_field_id};

/// The name and the parent's ID of each field of a schema, by field ID.
type FieldIndex<'a> = FxHashMap<i32, (&'a str, Option<i32>)>;

/// Describes an entry of `mapping` whose ID belongs to a field with another parent in `columns`.
///
/// No schema change moves a field to another parent. So such a mapping was numbered apart from the
/// schema, as Hive's migration does, and none of its IDs can be trusted.
pub(super) fn find_mapping_conflict(
    mapping: &[MappedField],
    columns: &[FieldRef],
) -> Option<String> {
    let mut index = FieldIndex::default();
    if !mapping.is_empty() {
        index_fields(&mut index, columns, None);
    }
    find_misplaced_entry(&index, mapping, None)
}

fn index_fields<'a>(index: &mut FieldIndex<'a>, fields: &'a [FieldRef], parent_id: Option<i32>) {
    for field in fields {
        let id = get_field_id(field);
        index.extend(id.map(|id| (id, (field.name().as_str(), parent_id))));
        let children = match field.data_type() {
            DataType::Struct(children) => &children[..],
            DataType::List(child) | DataType::Map(child, _) => slice::from_ref(child),
            _ => continue,
        };
        // The struct of a map's entries has no ID.
        index_fields(index, children, id.or(parent_id));
    }
}

fn find_misplaced_entry(
    index: &FieldIndex,
    entries: &[MappedField],
    parent_id: Option<i32>,
) -> Option<String> {
    entries.iter().find_map(|entry| {
        let id = entry.field_id?;
        match index.get(&id) {
            Some((name, actual_parent_id)) if *actual_parent_id != parent_id => Some(format!(
                "it gives {:?} the ID {id}, which the field \"{name}\" has under another parent",
                entry.names
            )),
            _ => find_misplaced_entry(index, &entry.fields, Some(id)),
        }
    })
}
