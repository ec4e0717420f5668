//! Matches the fields of a file to the columns of a table.

use std::slice;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type as PhysicalType;
use parquet::errors::{ParquetError, Result};

use crate::conversion::{Conversion, Source, is_convertible, is_mergeable};
use crate::file_schema::FileSchema;
use crate::{MappedField, PADDED_KEY, ScanSpec, get_field_id};

/// How a scan reads the files that have one schema and the same identity partition fields.
pub(crate) struct Projection {
    pub(crate) file_schema: Arc<FileSchema>,
    /// The IDs of the fields for which the splits have constants.
    pub(crate) constant_ids: Vec<i32>,
    /// The columns of the scan, followed by the key columns if equality deletes need them.
    pub(crate) columns: Vec<ProjectedColumn>,
}

/// How a top-level column of the table is read. Each is decoded and cached by itself.
pub(crate) struct ProjectedColumn {
    pub(crate) field: FieldRef,
    pub(crate) source: Source,
    /// The Parquet columns to decode, in ascending order.
    pub(crate) column_indices: Vec<usize>,
    /// The nesting of those columns. Deriving it visits the whole schema, and few scans need it.
    levels: OnceLock<FieldLevels>,
    /// See [`ScanSpec::hash_column`].
    pub(crate) definition: u128,
}

impl ProjectedColumn {
    /// Returns the index of the Parquet column, if the file stores this one in the table's own type.
    pub(crate) fn find_unconverted_index(&self) -> Option<usize> {
        let Source::File { column_index, file_field, conversion: Conversion::Primitive, .. } =
            &self.source
        else {
            return None;
        };
        (file_field.data_type() == self.field.data_type()).then_some(*column_index)
    }
}

impl Projection {
    /// Fails if a field of the file has a type that cannot be converted to its column's type.
    pub(crate) fn new(
        spec: &ScanSpec,
        file_schema: Arc<FileSchema>,
        constant_ids: Vec<i32>,
        reads_keys: bool,
    ) -> Result<Self> {
        let fields = &file_schema.fields;
        let has_ids = fields.iter().any(|field| get_field_id(field).is_some());
        let uses_names = !has_ids && spec.name_mapping.is_empty();
        if let Some(conflict) = spec.name_mapping_conflict.as_ref().filter(|_| !has_ids) {
            return Err(ParquetError::NYI(format!(
                "it has no field IDs, and the table's name mapping (schema.name-mapping.default) \
                 contradicts its schema: {conflict}"
            )));
        }
        let children = list_children(fields, 0, &spec.name_mapping, spec.is_matched_by_name);

        let project_column = |field: &FieldRef| {
            let mut matcher = Matcher {
                file_schema: &file_schema,
                uses_names,
                is_matched_by_name: spec.is_matched_by_name,
                has_declared_types: spec.has_declared_types,
                constant_ids: &constant_ids,
                column_indices: Vec::new(),
            };
            matcher.check_ordinal(field, &children)?;
            let source = matcher.match_fields(slice::from_ref(field), &children)?.remove(0);
            if let Source::Absent { field_id: Some(id) } = &source
                && let Some(sql) =
                    spec.unsupported_defaults.get(id).filter(|_| !constant_ids.contains(id))
            {
                return Err(ParquetError::NYI(format!(
                    "it lacks the column \"{}\", whose default (EXISTS_DEFAULT) is {sql}",
                    field.name()
                )));
            }
            let mut column_indices = matcher.column_indices;
            column_indices.sort_unstable();
            column_indices.dedup();
            let levels = OnceLock::new();
            let definition = spec.hash_column(field);
            Ok(ProjectedColumn { field: field.clone(), source, column_indices, levels, definition })
        };
        let key_columns = spec.key_columns.fields().iter().filter(|_| reads_keys);
        let targets = spec.schema.fields().iter().chain(key_columns);
        let columns = targets.map(project_column).collect::<Result<_>>()?;
        Ok(Self { file_schema, constant_ids, columns })
    }

    /// Returns what the `parquet` crate needs to decode the column at `column_index`.
    pub(crate) fn get_levels(&self, column_index: usize) -> Result<&FieldLevels> {
        let ProjectedColumn { column_indices, levels, .. } = &self.columns[column_index];
        if let Some(levels) = levels.get() {
            return Ok(levels);
        }
        let FileSchema { decoder_descriptor, fields, .. } = &*self.file_schema;
        let mask = ProjectionMask::leaves(decoder_descriptor, column_indices.iter().copied());
        let derived = parquet_to_arrow_field_levels(decoder_descriptor, mask, Some(fields))?;
        Ok(levels.get_or_init(|| derived))
    }
}

/// A field of the file, at any depth.
struct FileField<'a> {
    field: &'a FieldRef,
    /// The ID from the file or else from the name mapping.
    id: Option<i32>,
    /// The index of the field's first Parquet column.
    column_index: usize,
    /// The names in the field's entry of the name mapping.
    aliases: &'a [String],
    child_mapping: &'a [MappedField],
}

impl<'a> FileField<'a> {
    fn new(field: &'a FieldRef, name: &str, column_index: usize, map: &'a [MappedField]) -> Self {
        let entry = map.iter().find(|entry| entry.names.iter().any(|mapped| mapped == name));
        let id = get_field_id(field).or(entry.and_then(|entry| entry.field_id));
        let aliases = entry.map_or(&[][..], |entry| &entry.names);
        Self {
            field,
            id,
            column_index,
            aliases,
            child_mapping: entry.map_or(&[], |entry| &entry.fields),
        }
    }

    /// Returns the child that a name mapping calls `name`, whatever the file calls it.
    fn get_child(&self, child: &'a FieldRef, name: &str, column_offset: usize) -> Self {
        Self::new(child, name, self.column_index + column_offset, self.child_mapping)
    }
}

fn list_children<'a>(
    fields: &'a Fields,
    mut column_index: usize,
    mapping: &'a [MappedField],
    is_matched_by_name: bool,
) -> Vec<FileField<'a>> {
    let describe_field = |field: &'a FieldRef| {
        let mut child = FileField::new(field, field.name(), column_index, mapping);
        if is_matched_by_name {
            // Another case counts only if no field of the file has the exact name.
            let is_match = |name: &String| {
                name == field.name()
                    || is_equal_ignoring_case(name, field.name()) && fields.find(name).is_none()
            };
            let entry = mapping.iter().find(|entry| entry.names.iter().any(is_match));
            child.id = entry.and_then(|entry| entry.field_id);
            child.child_mapping = entry.map_or(&[], |entry| &entry.fields);
        }
        column_index += count_columns(field);
        child
    };
    fields.iter().map(describe_field).collect()
}

fn is_equal_ignoring_case(left: &str, right: &str) -> bool {
    left.eq_ignore_ascii_case(right)
        || !left.is_ascii() && left.to_lowercase() == right.to_lowercase()
}

fn count_columns(field: &Field) -> usize {
    match field.data_type() {
        DataType::Struct(children) => children.iter().map(|child| count_columns(child)).sum(),
        DataType::List(child) | DataType::Map(child, _) => count_columns(child),
        _ => 1,
    }
}

/// Walks the table's schema and the file's together, and collects the Parquet columns to decode.
struct Matcher<'a> {
    file_schema: &'a FileSchema,
    /// Whether neither the file nor a name mapping provides IDs.
    uses_names: bool,
    is_matched_by_name: bool,
    has_declared_types: bool,
    constant_ids: &'a [i32],
    column_indices: Vec<usize>,
}

impl Matcher<'_> {
    fn match_fields(
        &mut self,
        targets: &[FieldRef],
        children: &[FileField],
    ) -> Result<Vec<Source>> {
        let matches: Vec<_> =
            targets.iter().map(|target| self.find_field(target, children)).collect();
        // The decoder returns only the matched fields, in the order of the file.
        let mut decoded: Vec<usize> = matches.iter().flatten().copied().collect();
        decoded.sort_unstable();
        decoded.dedup();
        let create_source = |(target, child_index): (&FieldRef, Option<usize>)| {
            let Some(child_index) = child_index else {
                return Ok(Source::Absent { field_id: get_field_id(target) });
            };
            let child = &children[child_index];
            Ok(Source::File {
                array_index: decoded.partition_point(|&index| index < child_index),
                column_index: child.column_index,
                file_field: child.field.clone(),
                conversion: self.match_types(target, child)?,
            })
        };
        targets.iter().zip(matches).map(create_source).collect()
    }

    fn find_field(&self, target: &Field, children: &[FileField]) -> Option<usize> {
        let target_id = get_field_id(target);
        let is_constant = target_id.is_some_and(|id| self.constant_ids.contains(&id));
        children.iter().position(|child| match (target_id, child.id) {
            _ if is_constant => !self.is_matched_by_name && get_field_id(child.field) == target_id,
            (Some(target_id), Some(child_id)) => target_id == child_id,
            (Some(_), None) if !self.uses_names => false,
            (None, _) if child.aliases.contains(target.name()) => true,
            _ => target.name() == child.field.name(),
        })
    }

    /// Fails if the name of the column `target` and its ID, as an ordinal, select different fields.
    fn check_ordinal(&self, target: &Field, children: &[FileField]) -> Result<()> {
        let id =
            get_field_id(target).filter(|id| self.uses_names && !self.constant_ids.contains(id));
        let Some(id) = id else { return Ok(()) };
        let ordinal_index = (id as usize).checked_sub(1).filter(|&index| index < children.len());
        if ordinal_index == self.find_field(target, children) {
            return Ok(());
        }
        Err(ParquetError::NYI(format!(
            "it has no field IDs, and its names and positions disagree on the column \"{}\"; give \
             the table a name mapping (schema.name-mapping.default)",
            target.name()
        )))
    }

    fn is_iceberg_field(&self, target: &Field) -> bool {
        !self.has_declared_types && get_field_id(target).is_some()
    }

    /// Selects at least one Parquet column of `file`.
    fn match_types(&mut self, target: &Field, file: &FileField) -> Result<Conversion> {
        Ok(match (file.field.data_type(), target.data_type()) {
            (DataType::Struct(children), DataType::Struct(targets)) => {
                let children = list_children(
                    children,
                    file.column_index,
                    file.child_mapping,
                    self.is_matched_by_name,
                );
                if !self.uses_names
                    && file.child_mapping.is_empty()
                    && get_field_id(target).is_some()
                    && children.iter().all(|child| child.id.is_none())
                {
                    return Err(ParquetError::NYI(format!(
                        "the fields of its struct \"{}\" have no IDs, and no entries in the table's \
                         name mapping (schema.name-mapping.default)",
                        file.field.name()
                    )));
                }
                let sources = self.match_fields(targets, &children)?;
                if sources.iter().all(|source| matches!(source, Source::Absent { .. })) {
                    // Only the columns of a struct record the rows in which it is NULL.
                    let column_count = count_columns(children[0].field);
                    self.column_indices.extend((file.column_index..).take(column_count));
                }
                Conversion::Struct(sources)
            }
            (DataType::List(element), DataType::List(target)) => {
                let element = file.get_child(element, "element", 0);
                Conversion::List(Box::new(self.match_types(target, &element)?))
            }
            (DataType::Map(entries, _), DataType::Map(target, _)) => {
                let (key, value) = get_key_and_value(entries)?;
                let (target_key, target_value) = get_key_and_value(target)?;
                let value = file.get_child(value, "value", count_columns(key));
                let key = self.match_types(target_key, &file.get_child(key, "key", 0))?;
                Conversion::Map(Box::new([key, self.match_types(target_value, &value)?]))
            }
            (file_type, target_type)
                if is_convertible(file_type, target_type)
                    || !self.is_iceberg_field(target) && is_mergeable(file_type, target_type) =>
            {
                self.column_indices.push(file.column_index);
                let FileSchema { descriptor, calendar, .. } = self.file_schema;
                let physical_type = descriptor.column(file.column_index).physical_type();
                let is_declared_instant = self.has_declared_types
                    && matches!(target_type, DataType::Timestamp(_, Some(_)));
                match &calendar.int96_zone_name {
                    _ if target.metadata().contains_key(PADDED_KEY) => Conversion::Trimmed,
                    // Iceberg's readers and bounds take the values of an imported file as stored.
                    _ if self.is_iceberg_field(target) => Conversion::Primitive,
                    Some(name) if physical_type == PhysicalType::INT96 && !is_declared_instant => {
                        Conversion::LocalTime(name.clone())
                    }
                    _ if calendar.is_used_by(physical_type, file_type) => {
                        Conversion::Julian(calendar.clone())
                    }
                    _ => Conversion::Primitive,
                }
            }
            (file_type, target_type) => {
                return Err(ParquetError::General(format!(
                    "field \"{}\" has type {file_type}, but the table's field \"{}\" has type \
                     {target_type}",
                    file.field.name(),
                    target.name(),
                )));
            }
        })
    }
}

fn get_key_and_value(entries: &Field) -> Result<(&FieldRef, &FieldRef)> {
    match entries.data_type() {
        DataType::Struct(fields) if fields.len() == 2 => Ok((&fields[0], &fields[1])),
        other => Err(ParquetError::General(format!("a map has entries of type {other}"))),
    }
}
