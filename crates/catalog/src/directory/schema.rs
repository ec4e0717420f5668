//! Merges the schemas of a directory's files by column name.
//!
//! Names that differ only in letter case are one field, as in Spark, Hive and DuckDB, unless one file
//! has both.

use std::slice;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef};
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::{MappedField, has_undeclared_zone};

use super::DataFile;
use crate::create_unsupported_error;
use crate::query_types::derive_query_type;

const EXTENSION_NAME_KEY: &str = "ARROW:extension:name";
const UUID_EXTENSION_NAME: &str = "arrow.uuid";

/// A column or a nested field of the table.
pub(super) struct MergedField {
    /// It is nullable, has no ID, and has one of the types of Iceberg's columns.
    pub field: Field,
    /// The names that the files give to it and to its descendants.
    pub mapping: MappedField,
    /// Set if no type holds the values of all files. `field` then has the type of the first files.
    pub conflict: Option<Error>,
}

/// A part of the schema of the file at a URL.
type FilePart<'a, T> = (&'a str, &'a T);

/// Returns the columns of `files`, in order of their first appearance.
pub(super) fn merge_schemas(files: &[DataFile]) -> Result<Vec<MergedField>> {
    let (mut schemas, mut distinct_schemas) = (Vec::new(), FxHashSet::default());
    for run in files.chunk_by(|left, right| left.summary.fields == right.summary.fields) {
        let (url, fields) = (&*run[0].listed.url, &run[0].summary.fields[..]);
        if let Some(name) = find_repeated_name(fields) {
            return Err(create_unsupported_error(url, format!("two fields named \"{name}\"")));
        }
        if distinct_schemas.insert(fields) {
            schemas.push((url, fields));
        }
    }
    Ok(merge_structs(&schemas))
}

/// Returns the entries of `mapping` that have several names, or a descendant that does.
pub(super) fn select_aliased_fields(mut mapping: Vec<MappedField>) -> Vec<MappedField> {
    mapping.retain_mut(|entry| {
        entry.fields = select_aliased_fields(std::mem::take(&mut entry.fields));
        entry.names.len() > 1 || !entry.fields.is_empty()
    });
    mapping
}

/// Returns the one of `spellings` that needs no quotes in SQL, or else the first.
pub(super) fn choose_spelling(spellings: &[String]) -> &str {
    spellings.iter().find(|name| **name == name.to_lowercase()).unwrap_or(&spellings[0])
}

/// Returns a name that two of `fields`, or two fields of a struct in them, have.
fn find_repeated_name(fields: &[FieldRef]) -> Option<&str> {
    let mut names = FxHashSet::default();
    fields.iter().find_map(|field| match field.data_type() {
        _ if !names.insert(field.name()) => Some(field.name().as_str()),
        data_type => find_repeated_name(get_children(data_type)),
    })
}

/// Returns the fields of a struct, the element of a list, or the key and the value of a map.
pub(super) fn get_children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::Struct(children) => children,
        DataType::List(element) => slice::from_ref(element),
        DataType::Map(entries, _) => get_children(entries.data_type()),
        _ => &[],
    }
}

fn merge_structs(structs: &[FilePart<[FieldRef]>]) -> Vec<MergedField> {
    let mut case_sensitive_names = FxHashSet::default();
    for (_, fields) in structs {
        let mut names = FxHashSet::default();
        let folded_names = fields.iter().map(|field| field.name().to_lowercase());
        case_sensitive_names.extend(folded_names.filter(|name| !names.insert(name.clone())));
    }
    let (mut group_indexes, mut groups) = (FxHashMap::default(), Vec::<Vec<_>>::new());
    for &(url, fields) in structs {
        for field in fields {
            let mut key = field.name().to_lowercase();
            if case_sensitive_names.contains(&key) {
                key.clone_from(field.name());
            }
            let index = *group_indexes.entry(key).or_insert(groups.len());
            groups.resize_with(group_indexes.len(), Vec::new);
            groups[index].push((url, field.as_ref()));
        }
    }
    let merge_group = |group: &Vec<FilePart<Field>>| {
        let mut distinct_names = FxHashSet::default();
        let names = group.iter().map(|(_, field)| field.name());
        merge_fields(group, names.filter(|&name| distinct_names.insert(name)).cloned().collect())
    };
    groups.iter().map(merge_group).collect()
}

/// Merges `versions`, which are one field in different files.
fn merge_fields(versions: &[FilePart<Field>], names: Vec<String>) -> MergedField {
    use DataType::{List, Map, Null, Struct, Timestamp};
    let name = choose_spelling(&names);
    let types = || versions.iter().map(|(_, field)| field.data_type());
    let zoned_type = types().find(|data_type| matches!(data_type, Timestamp(_, Some(_))));
    let (mut data_type, mut conflict, mut parents) = (Null, None, Vec::new());
    for &(url, field) in versions {
        let file_type = zoned_type.filter(|_| has_undeclared_zone(field));
        let file_type = normalize_type(file_type.unwrap_or(field.data_type()));
        if let Some(merged_type) = merge_types(&data_type, &file_type) {
            data_type = merged_type;
            parents.push((url, get_children(field.data_type())));
        } else if conflict.is_none() {
            let message = format!(
                "field \"{name}\" has type {file_type} in {url}, which cannot be merged with its \
                 type {data_type} in the preceding files"
            );
            conflict = Some(Error::new(ErrorKind::Unsupported, message));
        }
    }
    let merge_child = |index: usize, name: &str| {
        let children = parents.iter().filter_map(|(url, it)| Some((*url, &**it.get(index)?)));
        merge_fields(&Vec::from_iter(children), vec![name.to_owned()])
    };
    let children = match data_type {
        Struct(_) => merge_structs(&parents),
        List(_) => vec![merge_child(0, "element")],
        Map(..) => vec![merge_child(0, "key"), merge_child(1, "value")],
        _ => Vec::new(),
    };
    let conflict = conflict.or_else(|| children.iter().find_map(|child| child.conflict.clone()));
    let (mut fields, child_mapping): (Vec<_>, _) =
        children.into_iter().map(|child| (child.field, child.mapping)).unzip();
    let data_type = match data_type {
        Struct(_) => Struct(fields.into()),
        List(_) => List(Arc::new(fields.remove(0))),
        Map(..) => {
            fields[0].set_nullable(false);
            Map(Field::new_struct("key_value", fields, false).into(), false)
        }
        primitive_type => primitive_type,
    };
    let mut field = Field::new(name, data_type, true);
    if conflict.is_none()
        && versions.iter().any(|(_, it)| it.extension_type_name() == Some(UUID_EXTENSION_NAME))
    {
        field = field.with_metadata([(EXTENSION_NAME_KEY, UUID_EXTENSION_NAME)]);
    }
    let mapping = MappedField { field_id: None, names, fields: child_mapping };
    MergedField { field, mapping, conflict }
}

fn normalize_type(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Int8 | Int16 | UInt8 | UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Float16 => Float32,
        other => derive_query_type(other),
    }
}

/// Returns a type that holds the values of both. It does not examine the children of nested types.
fn merge_types(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Struct(_), Struct(_)) | (List(_), List(_)) | (Map(..), Map(..)) => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (Date32, other @ Timestamp(_, None)) | (other @ Timestamp(_, None), Date32) => {
            other.clone()
        }
        // Impala does not annotate its strings.
        (Utf8View, BinaryView) | (BinaryView, Utf8View) => Utf8View,
        (Int32 | Int64, Int32 | Int64) => Int64,
        (Float32 | Float64, Int32 | Int64 | Decimal128(..) | Float32 | Float64)
        | (Int32 | Int64 | Decimal128(..), Float32 | Float64) => Float64,
        _ => {
            let (left, right) = (count_digits(left)?, count_digits(right)?);
            let (integer_digit_count, scale) = (left.0.max(right.0), left.1.max(right.1));
            Decimal128(DECIMAL128_MAX_PRECISION.min((integer_digit_count + scale) as u8), scale)
        }
    })
}

/// Returns the number of digits before and after the decimal point of an exact numeric type.
fn count_digits(data_type: &DataType) -> Option<(i8, i8)> {
    match *data_type {
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale) => Some((precision as i8 - scale, scale)),
        _ => None,
    }
}
