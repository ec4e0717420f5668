//! What each statement does to a session's temporary objects.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use chrono::Utc;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_functions::decimals::ARROW_SCALE_KEY;
use shoal_ledger::Ledger;
use shoal_planner::{PlanRef, WriteOperator, WritePhase};
use shoal_sql::{
    CHANGE_LOG_TABLE, ColumnRule, Dialect, STAGED_TABLE, Session, TRINO_TYPE_KEY,
    TemporaryContents, TemporaryObject, TemporaryObjects, TemporaryView, UPLOAD_TABLE, Write,
    WriteAction,
};

use super::SavedRows;
use super::numerics::{mark_fixed_scale, widen_arrow_scales};
use super::saved_rows::encode_stream;
use crate::columns::find_columns;
use crate::data_files::shape_columns;
use crate::report_encoding_error;
use crate::schemas::UUID_EXTENSION;

/// Returns the columns of a table for the rows of a query with the columns of `source`. They get the
/// names and constraints of `write`. Without it, a repeated name gets a suffix.
pub fn define_columns(source: &Schema, write: Option<&Write>) -> Result<SchemaRef> {
    let names = write.map_or(&[][..], |it| &it.columns);
    if names.len() > source.fields().len() {
        let message = "the statement names more columns than its query has";
        return Err(Error::new(ErrorKind::Syntax, message));
    }
    let definition = write.and_then(|it| match &it.action {
        WriteAction::CreateTable { definition, .. } => Some(definition),
        _ => None,
    });
    let required_names = definition.map_or(&[][..], |it| &it.required_columns);
    let (mut fields, mut used_names) = (Vec::new(), HashSet::new());
    for (index, field) in source.fields().iter().enumerate() {
        let mut name = names.get(index).unwrap_or(field.name()).clone();
        while !used_names.insert(name.clone()) {
            if write.is_some() {
                let message = format!("column {name:?} is specified more than once");
                return Err(Error::new(ErrorKind::InvalidQuery, message));
            }
            name = format!("{name}_{}", index + 1);
        }
        let data_type = match field.data_type() {
            DataType::Null | DataType::Utf8 => DataType::Utf8View,
            other => other.clone(),
        };
        // Only this tells Trino's two intervals from PostgreSQL's.
        let interval_type = field.metadata().get(TRINO_TYPE_KEY);
        let interval_type = interval_type.filter(|_| matches!(data_type, DataType::Interval(_)));
        // A view's source may get values with a greater scale.
        let is_view = write.is_some_and(|it| matches!(it.action, WriteAction::CreateView { .. }));
        let arrow_scale = field.metadata().get(ARROW_SCALE_KEY).filter(|_| !is_view);
        // A saved result has the padding of `char(n)`, which a comparison must ignore.
        let rule = ColumnRule::from_field(field)
            .filter(|it| definition.is_some() || write.is_none() && it.is_text_type());
        let mut field = Field::new(&name, data_type, !required_names.contains(&name));
        if let Some(interval_type) = interval_type {
            field.metadata_mut().insert(TRINO_TYPE_KEY, interval_type.as_str());
        }
        if *field.data_type() == DataType::FixedSizeBinary(16) {
            field.metadata_mut().insert("ARROW:extension:name", UUID_EXTENSION);
        }
        if let Some(scale) = arrow_scale {
            field.metadata_mut().insert(ARROW_SCALE_KEY, scale.clone());
        }
        mark_fixed_scale(&mut field);
        // A temporary table stores a `numeric` with any scale.
        if let Some(rule) = rule.filter(|it| !it.is_numeric()) {
            field = rule.attach_to(field);
        }
        fields.push(field);
    }
    Ok(Arc::new(Schema::new(fields)))
}

/// How the columns of a query become those of a temporary table.
pub struct InsertionShape {
    schema: SchemaRef,
    /// The index in `schema` of each column of the query.
    indices: Vec<usize>,
}

impl InsertionShape {
    /// The query fills the columns `names` of `schema`, or its first ones if `names` is empty.
    pub fn new(schema: SchemaRef, names: &[String], dialect: Dialect) -> Result<Self> {
        let indices = match names {
            [] => (0..schema.fields().len()).collect(),
            _ => find_columns(schema.fields(), names, dialect)?,
        };
        Ok(Self { schema, indices })
    }

    /// Returns the columns that the query's are converted to.
    pub fn get_target_columns(&self) -> SchemaRef {
        Arc::new(Schema::new(Vec::from_iter(
            self.indices.iter().map(|&it| self.schema.fields()[it].clone()),
        )))
    }

    /// Returns the plan that gives `rows` the table's columns, and those columns.
    pub fn create_plan(self, rows: PlanRef) -> Result<(PlanRef, SchemaRef)> {
        let sources = self.list_sources(rows.schema().fields().len());
        let plan = postcard::to_stdvec(&sources).map_err(report_encoding_error)?.into();
        let plan =
            WriteOperator::create_row_plan(WritePhase::ShapeRows, plan, rows, self.schema.clone());
        Ok((plan, self.schema))
    }

    /// Returns `rows` with the table's columns.
    pub fn save_rows(&self, rows: &RecordBatch) -> Result<SavedRows> {
        let rows = shape_columns(rows, &self.list_sources(rows.num_columns()), &self.schema)?;
        let (inline, row_count) = (encode_stream(&rows)?, rows.num_rows() as u64);
        Ok(SavedRows { inline, row_count, ..SavedRows::default() })
    }

    /// Returns the index of each of the table's columns among the query's `column_count`.
    fn list_sources(&self, column_count: usize) -> Vec<Option<usize>> {
        let mut sources = vec![None; self.schema.fields().len()];
        for (source, &index) in self.indices.iter().enumerate().take(column_count) {
            sources[index] = Some(source);
        }
        sources
    }
}

/// Returns the objects of `session` after `write`, which [`TemporaryObjects::check_write`] has found
/// to have an effect on `name`. `rows` are those of its query, `source` has that query's columns if it
/// creates an object, and `file_id` is an unused ID.
pub async fn apply_temporary_write(
    session: &Session,
    (name, write): (&str, &Write),
    (source, rows): (&Schema, SavedRows),
    (ledger, file_id): (&Ledger, QueryId),
) -> Result<TemporaryObjects> {
    let mut objects = session.get_temporary_objects()?.clone();
    objects.remove_object(UPLOAD_TABLE);
    let name = if write.changes_rows() { CHANGE_LOG_TABLE } else { name };
    let existing = objects.remove_object(name);
    let (name, object) = match (&write.action, existing) {
        (WriteAction::CreateTable { definition, .. }, _) if name != STAGED_TABLE => {
            let (schema, mut all_rows) =
                (define_columns(source, Some(write))?, SavedRows::default());
            all_rows.append_rows(rows, &schema, ledger, file_id).await?;
            (name, all_rows.create_object(schema, definition.on_commit)?)
        }
        (WriteAction::CreateView { sql, .. }, _) => {
            let view = TemporaryView {
                sql: sql.clone(),
                dialect: session.show("shoal.dialect")?.value,
                query_column_names: source.fields().iter().map(|it| it.name().clone()).collect(),
                catalog: session.get_catalog().map(str::to_owned),
                search_path: session.get_search_path(),
                temporary_names: (session.list_temporary_objects().map(|it| it.0.clone()))
                    .filter(|it| session.is_temporary_name(it))
                    .collect(),
                created_at_ms: Utc::now().timestamp_millis(),
            };
            // The metadata has the view's binding.
            let fields = define_columns(source, Some(write))?.fields().clone();
            let schema = Arc::new(Schema::new_with_metadata(fields, source.metadata().clone()));
            (name, TemporaryObject { schema, contents: TemporaryContents::View(view) })
        }
        (
            WriteAction::Insert | WriteAction::CreateTable { .. } | WriteAction::ChangeRows { .. },
            Some(object),
        ) => {
            let mut all_rows = SavedRows::from_object(&object)?;
            let schema = match name {
                // Its scales are those of the Iceberg table.
                STAGED_TABLE | CHANGE_LOG_TABLE => object.schema.clone(),
                _ => widen_arrow_scales(&object.schema, &rows, ledger).await?,
            };
            all_rows.append_rows(rows, &schema, ledger, file_id).await?;
            let on_commit = object.get_table().map(|it| it.on_commit).unwrap_or_default();
            (name, all_rows.create_object(schema, on_commit)?)
        }
        (WriteAction::Truncate, Some(object)) => (name, object.without_rows()),
        (WriteAction::Rename { new_name, .. }, Some(object)) => {
            objects.redirect_views(name, &new_name[0]);
            (&*new_name[0], Arc::unwrap_or_clone(object))
        }
        (WriteAction::Drop { .. }, _) => return Ok(objects),
        _ => return Err(Error::internal(format!("the write to {name:?} was not checked"))),
    };
    objects.insert_object(name, object);
    Ok(objects)
}
