//! The columns that Spark records in a table's parameters, with the attributes that Hive's lack.

use arrow::datatypes::DataType;
use delta_kernel::table_features::ColumnMappingMode;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::Constant;

use super::TableDefinition;
use crate::declared_schema::{DeclaredField, DeclaredType, parse_constant};
use crate::spark_schema::{convert_spark_fields, restore_char_types};

const SCHEMA_KEY: &str = "spark.sql.sources.schema";
const PARTITION_COUNT_KEY: &str = "spark.sql.sources.schema.numPartCols";

pub(super) struct SparkColumns {
    json: Value,
    /// One for each field of `json`, including the partition columns.
    pub columns: Vec<DeclaredField>,
    pub partition_names: Vec<String>,
}

impl SparkColumns {
    /// Returns `None` if `definition` has no schema of Spark. `table_name` is for error messages.
    pub(super) fn parse(table_name: &str, definition: &TableDefinition) -> Result<Option<Self>> {
        let read_list = |count_key: &str, name: &str| {
            let count: usize = definition.find_parameter(count_key).unwrap_or("0").parse().ok()?;
            let keys = (0..count).map(|index| format!("{SCHEMA_KEY}.{name}.{index}"));
            keys.map(|key| Some(definition.find_parameter(&key)?.to_owned()))
                .collect::<Option<Vec<_>>>()
        };
        let text = (definition.find_parameter(SCHEMA_KEY).map(str::to_owned))
            .or_else(|| Some(read_list(&format!("{SCHEMA_KEY}.numParts"), "part")?.concat()));
        if text.as_deref() == Some("") {
            return Ok(None);
        }
        let parse = || {
            let json = serde_json::from_str(&text?).ok()?;
            let columns = convert_spark_fields(&json, ColumnMappingMode::None)?;
            Some(Self {
                json,
                columns,
                partition_names: read_list(PARTITION_COUNT_KEY, "partCol")?,
            })
        };
        parse().map(Some).ok_or_else(|| {
            Error::new(ErrorKind::Corrupt, format!("{table_name} has an invalid {SCHEMA_KEY}"))
        })
    }

    /// Adds to each of `columns` its default, and the `char(n)` types that the metastore has as
    /// `string`. A column with a collation becomes unreadable.
    pub(super) fn apply_attributes(&self, columns: &mut [DeclaredField]) {
        for (index, spark_column) in self.columns.iter().enumerate() {
            let (field, name) = (&self.json["fields"][index], spark_column.name.to_lowercase());
            let Some(column) = columns.iter_mut().find(|it| it.name.to_lowercase() == name) else {
                continue;
            };
            restore_char_types(&mut column.declared_type, &spark_column.declared_type);
            // Spark gives this value to the rows of files that lack the column.
            if let Some(literal) = field["metadata"]["EXISTS_DEFAULT"].as_str() {
                let value = parse_default(literal, &column.declared_type);
                column.default = Some(value.ok_or_else(|| literal.to_owned()));
            }
            if let Some(collation) = find_collation(field) {
                let feature = format!("string with the collation {collation}");
                column.declared_type = DeclaredType::Unsupported(feature);
            }
        }
    }
}

/// Returns a collation of a string at any depth of `field`, other than the binary one.
fn find_collation(field: &Value) -> Option<&str> {
    let collations = field["metadata"]["__COLLATIONS"].as_object().into_iter().flatten();
    let mut names = collations.filter_map(|(_, name)| name.as_str());
    let children = ["type", "elementType", "keyType", "valueType"].map(|key| field.get(key));
    let fields = field["fields"].as_array().into_iter().flatten();
    (names.find(|name| !name.ends_with("UTF8_BINARY")))
        .or_else(|| children.into_iter().flatten().chain(fields).find_map(find_collation))
}

/// Parses a constant as Spark prints it, such as `7L`, `CAST(1.5BD AS DOUBLE)`, `'it\'s'` or `DATE '2026-01-01'`.
fn parse_default(literal: &str, declared_type: &DeclaredType) -> Option<Constant> {
    // The cast is to the type of the column.
    let cast_input = literal.strip_prefix("CAST(").and_then(|it| it.rsplit_once(" AS "));
    let literal = cast_input.map_or(literal, |it| it.0);
    if literal.eq_ignore_ascii_case("NULL") {
        return Some(Constant::Null);
    }
    let text = match literal.split_once('\'') {
        // The time zone of a `TIMESTAMP` is that of the session, which is not recorded.
        Some(("" | "DATE " | "TIMESTAMP_NTZ ", rest)) => unescape_string(rest.strip_suffix('\'')?)?,
        Some(_) => return None,
        None => literal.trim_end_matches(['B', 'D', 'F', 'L', 'S', 'Y']).to_owned(),
    };
    match declared_type {
        DeclaredType::Char => Some(Constant::String(text.trim_end_matches(' ').to_owned())),
        DeclaredType::Primitive(DataType::Utf8View | DataType::BinaryView)
            if !literal.starts_with('\'') =>
        {
            None
        }
        DeclaredType::Primitive(DataType::Decimal128(_, scale))
            if text.split_once('.').is_some_and(|it| it.1.len() > *scale as usize) =>
        {
            None
        }
        DeclaredType::Primitive(data_type) => parse_constant(&text, data_type),
        _ => None,
    }
}

/// Spark escapes only backslashes and quotes in the literals that it prints.
fn unescape_string(text: &str) -> Option<String> {
    let (mut output, mut characters) = (String::new(), text.chars());
    while let Some(character) = characters.next() {
        output.push(match character {
            '\\' => characters.next().filter(|it| matches!(it, '\\' | '\''))?,
            '\'' => return None,
            other => other,
        });
    }
    Some(output)
}
