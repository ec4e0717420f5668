//! Merges the schemas of a directory's files by column name.

use std::slice;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use rustc_hash::FxHashSet;
use shoal_core::{Error, ErrorKind, Result};

use super::DataFile;
use crate::create_unsupported_error;
use crate::query_types::derive_query_type;

const EXTENSION_NAME_KEY: &str = "ARROW:extension:name";

/// Returns the columns of `files` that satisfy `is_stored`, in order of their first appearance.
/// Each has a type that holds its values in every file.
pub(super) fn merge_schemas(
    files: &[DataFile],
    is_stored: impl Fn(&Field) -> bool,
) -> Result<Vec<Field>> {
    let mut columns: Vec<Field> = Vec::new();
    for run in files.chunk_by(|left, right| left.summary.fields == right.summary.fields) {
        if let Some(name) = find_repeated_name(&run[0].summary.fields) {
            let feature = format!("two fields named \"{name}\"");
            return Err(create_unsupported_error(&run[0].listed.url, feature));
        }
        for field in run[0].summary.fields.iter().filter(|field| is_stored(field)) {
            let field = normalize_field(field, field.name());
            merge_field(&mut columns, &field).ok_or_else(|| {
                let other = columns.iter().find(|column| column.name() == field.name());
                let message = format!(
                    "column \"{}\" has type {} in {}, which cannot be merged with its type {} in \
                     the preceding files",
                    field.name(),
                    field.data_type(),
                    run[0].listed.url,
                    other.unwrap_or(&field).data_type(),
                );
                Error::new(ErrorKind::Unsupported, message)
            })?;
        }
    }
    Ok(columns)
}

/// Returns a name that two of `fields`, or two fields of a struct in them, have.
fn find_repeated_name(fields: &[FieldRef]) -> Option<&str> {
    let mut names = FxHashSet::default();
    fields.iter().find_map(|field| match field.data_type() {
        _ if !names.insert(field.name()) => Some(field.name().as_str()),
        DataType::Struct(children) => find_repeated_name(children),
        DataType::List(child) | DataType::Map(child, _) => {
            find_repeated_name(slice::from_ref(child))
        }
        _ => None,
    })
}

/// Returns `field` as a nullable field without an ID, in the types of Iceberg's columns.
fn normalize_field(field: &Field, name: &str) -> Field {
    use DataType::*;
    let data_type = match field.data_type() {
        Int8 | Int16 | UInt8 | UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Float16 => Float32,
        Struct(children) => {
            Struct(children.iter().map(|child| normalize_field(child, child.name())).collect())
        }
        List(element) => List(Arc::new(normalize_field(element, "element"))),
        Map(entries, _) => match entries.data_type() {
            Struct(pair) if pair.len() == 2 => {
                let key = normalize_field(&pair[0], "key").with_nullable(false);
                let pair = vec![key, normalize_field(&pair[1], "value")];
                Map(Field::new_struct("key_value", pair, false).into(), false)
            }
            _ => field.data_type().clone(),
        },
        other => derive_query_type(other),
    };
    let uuid_name = field.extension_type_name().filter(|&name| name == "arrow.uuid");
    let normalized = Field::new(name, data_type, true);
    match uuid_name {
        Some(name) => normalized.with_metadata([(EXTENSION_NAME_KEY, name)]),
        None => normalized,
    }
}

/// Adds `field` to `fields` or widens the one with its name. Returns `None` if the types conflict.
fn merge_field(fields: &mut Vec<Field>, field: &Field) -> Option<()> {
    match fields.iter_mut().find(|other| other.name() == field.name()) {
        Some(other) => other.set_data_type(merge_types(other.data_type(), field.data_type())?),
        None => fields.push(field.clone()),
    }
    Some(())
}

fn merge_types(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    let merge_children = |left: &FieldRef, right: &FieldRef| {
        let data_type = merge_types(left.data_type(), right.data_type())?;
        Some(Arc::new(left.as_ref().clone().with_data_type(data_type)))
    };
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (Int32 | Int64, Int32 | Int64) => Int64,
        (Float32 | Float64, Float32 | Float64) => Float64,
        (Decimal128(left, scale), Decimal128(right, other_scale)) if scale == other_scale => {
            Decimal128(*left.max(right), *scale)
        }
        // A `uint64` is a decimal here.
        (Int32 | Int64, Decimal128(precision @ 19.., 0))
        | (Decimal128(precision @ 19.., 0), Int32 | Int64) => Decimal128(*precision, 0),
        (Struct(left), Struct(right)) => {
            let mut fields = left.iter().map(|field| field.as_ref().clone()).collect();
            right.iter().try_for_each(|field| merge_field(&mut fields, field))?;
            Struct(fields.into())
        }
        (List(left), List(right)) => List(merge_children(left, right)?),
        (Map(left, _), Map(right, _)) => Map(merge_children(left, right)?, false),
        _ => return None,
    })
}
