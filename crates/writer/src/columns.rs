//! Matches the columns of a statement's query with those of its table.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray, UInt32Array, new_null_array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use serde_json::{Map, Value, json};
use shoal_catalog::StoredObject;
use shoal_commit::{FileLayout, RowChanges, RowClause};
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::decimals::NUMERIC;
use shoal_sql::{
    COLUMN_RULES_PROPERTY, ColumnRule, Dialect, EARLIER_RULES_PREFIX, RowClause as SqlClause,
    Session, TextConverter, WRITE_DEFAULT_KEY, Write, WriteAction,
};

use crate::row_changes::LEADING_COLUMN_COUNT;
use crate::schemas::{conform_array, parse_fields};
use crate::temporary::has_fixed_scale;
use crate::{create_unsupported_error, report_encoding_error};

/// Returns the columns of `layout` as a statement in `dialect` supplies them. `rules` are their table's.
pub(crate) fn describe_input_columns(
    layout: &FileLayout,
    rules: Option<&str>,
    dialect: Dialect,
) -> Result<Fields> {
    let rules = rules.unwrap_or_default();
    // In Trino's dialect, a `numeric` column is the decimal that stores it.
    let is_needed = |rule: ColumnRule| dialect == Dialect::Postgres || !rule.is_numeric();
    let fields = ColumnRule::attach_all(&parse_fields(&layout.schema)?, rules, is_needed);
    Ok(fields.iter().map(|it| ColumnRule::convert_to_input(it)).collect())
}

/// Returns the [`COLUMN_RULES_PROPERTY`] of a new `schema` for `columns`, or `None` if no column has a rule.
pub(crate) fn format_column_rules(schema: &Value, columns: &Fields) -> Option<String> {
    let rules = columns.iter().enumerate().filter_map(|(index, column)| {
        let declared = ColumnRule::from_field(column);
        let mut scalar_type = column.data_type();
        while let DataType::List(element) = scalar_type {
            scalar_type = element.data_type();
        }
        let is_computed = match scalar_type {
            _ if declared == Some(ColumnRule::FixedScale(true)) => false,
            DataType::Decimal128(..) => !has_fixed_scale(column),
            other => *other == NUMERIC,
        };
        let declared = declared.filter(|it| !matches!(it, ColumnRule::FixedScale(_)));
        let computed = is_computed.then_some(ColumnRule::UnconstrainedNumeric);
        Some((schema["fields"][index]["id"].to_string(), json!(declared.or(computed)?)))
    });
    Some(Map::from_iter(rules)).filter(|it| !it.is_empty()).map(|it| Value::from(it).to_string())
}

/// Makes a commit's snapshot begin a period of rules if it changes the [`COLUMN_RULES_PROPERTY`] of `table`,
/// or if a rollback has restored other rules. The property's value is kept for the existing snapshots.
pub(crate) fn archive_column_rules(table: &StoredObject, updates: &mut Vec<Value>) {
    let metadata = &table.metadata;
    let previous = metadata["properties"][COLUMN_RULES_PROPERTY].as_str().unwrap_or("{}");
    let restored = table.get_column_rules().filter(|it| *it != previous);
    let has_rules = |update: &Value| update["updates"][COLUMN_RULES_PROPERTY].is_string();
    if let Some(rules) = restored.as_ref().filter(|_| !updates.iter().any(has_rules)) {
        updates
            .push(json!({"action": "set-properties", "updates": {COLUMN_RULES_PROPERTY: rules}}));
    }
    for update in updates.iter_mut().filter(|it| has_rules(it)) {
        if restored.is_some() || update["updates"][COLUMN_RULES_PROPERTY] != previous {
            let key = format!("{EARLIER_RULES_PREFIX}{}", metadata["last-sequence-number"]);
            update["updates"][key] = previous.into();
        }
    }
}

/// Returns `row_count` copies of the value that `field` gets if a write omits it.
pub(crate) fn create_default_column(field: &Field, row_count: usize) -> Result<ArrayRef> {
    let Some(text) = field.metadata().get(WRITE_DEFAULT_KEY) else {
        return Ok(new_null_array(field.data_type(), row_count));
    };
    let data_type = match field.data_type() {
        nested if nested.is_nested() => {
            let name = field.name();
            return Err(create_unsupported_error(format!(
                "the write-default of the nested column {name:?}"
            )));
        }
        DataType::FixedSizeBinary(_) if field.extension_type_name().is_none() => &DataType::Binary,
        other => other,
    };
    let texts = Arc::new(StringViewArray::from_iter_values([text]));
    let value = TextConverter::new(&Session::new("", ""), data_type)?.convert_column(texts)?;
    let indices = UInt32Array::from_value(0, row_count);
    take(&conform_array(&value, field)?, &indices, None).map_err(report_encoding_error)
}

/// Sets the clauses of `layout`, whose input columns are `fields`, and returns the types that the query's columns must have.
pub(crate) fn map_columns(
    layout: &mut FileLayout,
    fields: &Fields,
    write: &Write,
    dialect: Dialect,
) -> Result<SchemaRef> {
    if write.changes_rows() {
        let is_merge = write.get_command() == "MERGE";
        layout.row_changes = Some(RowChanges { is_merge, read_snapshot_id: None });
    }
    let (clauses, inputs) = map_clauses(fields, write, dialect)?;
    layout.clauses = clauses;
    Ok(inputs)
}

/// Returns the clauses of `write` to a table with the input columns `fields`, and the columns of its query.
pub(crate) fn map_clauses(
    fields: &Fields,
    write: &Write,
    dialect: Dialect,
) -> Result<(Vec<RowClause>, SchemaRef)> {
    let leading_fields: [_; LEADING_COLUMN_COUNT] =
        [DataType::Utf8View, DataType::Int64, DataType::Int32]
            .map(|it| Arc::new(Field::new("", it, true)));
    let value_count = if write.columns.is_empty() { fields.len() } else { write.columns.len() };
    let insertion = [SqlClause::Insert { columns: write.columns.clone(), value_count }];
    let (mut inputs, clauses) = match &write.action {
        WriteAction::ChangeRows { clauses, .. } => (leading_fields.to_vec(), &clauses[..]),
        _ => (Vec::new(), &insertion[..]),
    };
    let mut row_clauses = Vec::new();
    for clause in clauses {
        let indices = match clause {
            SqlClause::Delete => None,
            SqlClause::Insert { columns, value_count }
                if columns.is_empty() && *value_count <= fields.len() =>
            {
                Some((0..*value_count).collect())
            }
            SqlClause::Insert { columns, value_count } if columns.len() != *value_count => {
                return Err(Error::new(
                    ErrorKind::Syntax,
                    format!("INSERT has {value_count} values for another number of columns"),
                ));
            }
            SqlClause::Update(columns) | SqlClause::Insert { columns, .. } => {
                Some(find_columns(fields, columns, dialect)?)
            }
        };
        let assign_inputs = |indices: Vec<usize>| {
            let mut sources = vec![None; fields.len()];
            for index in indices {
                sources[index] = Some(inputs.len());
                inputs.push(fields[index].clone());
            }
            sources
        };
        row_clauses.push(RowClause {
            removes_row: !matches!(clause, SqlClause::Insert { .. }),
            sources: indices.map(assign_inputs),
        });
    }
    // An update keeps the other columns of its row.
    let first_old_value = inputs.len();
    for sources in row_clauses.iter_mut().filter(|it| it.removes_row).flat_map(|it| &mut it.sources)
    {
        sources
            .iter_mut()
            .zip(first_old_value..)
            .for_each(|(source, index)| _ = source.get_or_insert(index));
        if inputs.len() == first_old_value {
            inputs.extend(fields.iter().cloned());
        }
    }
    Ok((row_clauses, Arc::new(Schema::new(inputs))))
}

/// Returns the index of each of `names` in `fields`. Trino's names ignore case.
pub(crate) fn find_columns(
    fields: &Fields,
    names: &[String],
    dialect: Dialect,
) -> Result<Vec<usize>> {
    let mut indices = Vec::new();
    for name in names {
        let is_match =
            |it: &String| it == name || dialect == Dialect::Trino && it.to_lowercase() == *name;
        let index = fields.iter().position(|it| is_match(it.name()));
        let index = index.ok_or_else(|| {
            Error::new(ErrorKind::UndefinedColumn, format!("the table has no column {name:?}"))
        })?;
        if indices.contains(&index) {
            return Err(Error::new(
                ErrorKind::InvalidQuery,
                format!("column {name:?} is specified more than once"),
            ));
        }
        indices.push(index);
    }
    Ok(indices)
}
