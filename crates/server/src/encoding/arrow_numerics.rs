//! Gives each `numeric` of a result a fixed scale, since Arrow has no type with one for each value.

use std::sync::Arc;

use arrow::datatypes::{Fields, Schema, SchemaRef};
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use datafusion::common::Result;
use futures::StreamExt;
use itertools::Itertools;
use shoal_functions::decimals::{export_field, export_values};
use shoal_functions::error::convert_error;

use crate::QueryResult;

pub(crate) fn export_schema(schema: &Schema) -> SchemaRef {
    let fields: Fields = schema.fields().iter().map(export_field).collect();
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// Every batch of the returned result has exactly its schema.
pub(crate) fn export_result(mut result: QueryResult) -> QueryResult {
    let schema = export_schema(&result.schema);
    result.schema = schema.clone();
    result.batches =
        result.batches.map(move |it| export_batch(&it?, &schema).map_err(convert_error)).boxed();
    result
}

fn export_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns =
        columns.map(|(column, field)| export_values(column, field.data_type())).try_collect()?;
    let options = RecordBatchOptions::new()
        .with_row_count(Some(batch.num_rows()))
        .with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}
