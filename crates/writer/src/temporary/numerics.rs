//! Decides which `numeric` columns of a new temporary table have a fixed scale.
//!
//! The engine gives many computed values a fixed scale, such as 0 for the sum of `bigint`. In PostgreSQL only
//! a table's column or a cast passes one on, and any other column takes later values of any scale. Its
//! Arrow scale, which Arrow clients and a copy to an Iceberg table get, is the computed one until a value has more.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Decimal256Type, Field, Schema, SchemaRef};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use shoal_core::Result;
use shoal_functions::decimals::{
    ARROW_SCALE_KEY, DEFAULT_ARROW_SCALE, NUMERIC, get_arrow_scale, visit_digits,
};
use shoal_functions::trino::types::TYPE_KEY;
use shoal_ledger::Ledger;
use shoal_sql::{ColumnRule, Write, WriteAction};

use super::saved_rows::{SavedRows, decode_stream};
use crate::report_encoding_error;

/// Marks a temporary table's column with a fixed scale. Like a field ID, it passes through column references.
const FIXED_SCALE_KEY: &str = "shoal.fixed_scale";

/// Returns `source`, the columns of the query of `write`, without the scales that the query has computed.
pub fn remove_computed_scales(source: SchemaRef, write: &Write) -> SchemaRef {
    let WriteAction::CreateTable { .. } = &write.action else { return source };
    let fields = source.fields().iter().map(|field| {
        let is_fixed = has_fixed_scale(field);
        let mut field = field.as_ref().clone();
        if let Some(data_type) = find_unscaled_type(field.data_type()).filter(|_| !is_fixed) {
            if let &DataType::Decimal128(_, scale) = field.data_type() {
                field.metadata_mut().insert(ARROW_SCALE_KEY, scale.to_string());
            }
            field.set_data_type(data_type);
        }
        field
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// Returns whether PostgreSQL fixes the scale of `field`, a column of a new table's query.
pub(crate) fn has_fixed_scale(field: &Field) -> bool {
    let has_key = |key| field.metadata().contains_key(key);
    match ColumnRule::from_field(field) {
        Some(ColumnRule::FixedScale(is_fixed)) => is_fixed,
        Some(ColumnRule::UnconstrainedNumeric) => false,
        // In Trino's dialect, every decimal has a scale.
        _ => [PARQUET_FIELD_ID_META_KEY, FIXED_SCALE_KEY, TYPE_KEY].into_iter().any(has_key),
    }
}

/// Returns a temporary table's `schema` with Arrow scales that also hold the inserted `rows`, up to
/// [`DEFAULT_ARROW_SCALE`].
pub(super) async fn widen_arrow_scales(
    schema: &SchemaRef,
    rows: &SavedRows,
    ledger: &Ledger,
) -> Result<SchemaRef> {
    let max_scale = DEFAULT_ARROW_SCALE as i8;
    let mut fields = Vec::from_iter(schema.fields().iter().map(|it| it.as_ref().clone()));
    let indices = Vec::from_iter((0..fields.len()).filter(|&index| {
        *fields[index].data_type() == NUMERIC && get_arrow_scale(&fields[index]) < max_scale
    }));
    if indices.is_empty() {
        return Ok(Arc::clone(schema));
    }
    let projected = Arc::new(schema.project(&indices).map_err(report_encoding_error)?);
    for file in rows.files.iter().map(Some).chain([None]) {
        let stream = match file {
            Some(file) => file.decompress_content(ledger.read_result_file(file).await?)?,
            None => rows.inline.clone(),
        };
        for batch in decode_stream(&stream, Some(&indices), &projected)? {
            for (&index, values) in indices.iter().zip(batch.columns()) {
                let mut scale = i16::from(get_arrow_scale(&fields[index]));
                for bits in values.as_primitive::<Decimal256Type>().iter().flatten() {
                    visit_digits(bits, |_, value_scale| scale = scale.max(value_scale));
                }
                let scale = scale.min(max_scale.into());
                fields[index].metadata_mut().insert(ARROW_SCALE_KEY, scale.to_string());
            }
        }
    }
    Ok(Arc::new(Schema::new(fields)))
}

pub(super) fn mark_fixed_scale(field: &mut Field) {
    if find_unscaled_type(field.data_type()).is_some() {
        field.metadata_mut().insert(FIXED_SCALE_KEY, "true");
    }
}

/// Returns `None` unless `data_type` is a decimal or an array of those.
fn find_unscaled_type(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Decimal128(..) => Some(NUMERIC),
        DataType::List(item) => {
            Some(DataType::new_list(find_unscaled_type(item.data_type())?, true))
        }
        _ => None,
    }
}
