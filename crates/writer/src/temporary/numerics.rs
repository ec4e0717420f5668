//! Decides which `numeric` columns of a new temporary table have a fixed scale.
//!
//! The engine gives many computed values a fixed scale, such as 0 for the sum of `bigint`. In PostgreSQL only
//! a table's column or a cast passes one on, and any other column takes later values of any scale.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use shoal_functions::decimals::NUMERIC;
use shoal_functions::trino::types::TYPE_KEY;
use shoal_sql::{ColumnRule, Write, WriteAction};

/// Marks a temporary table's column with a fixed scale. Like a field ID, it passes through column references.
const FIXED_SCALE_KEY: &str = "shoal.fixed_scale";

/// Returns `source`, the columns of the query of `write`, without the scales that the query has computed.
pub fn remove_computed_scales(source: SchemaRef, write: &Write) -> SchemaRef {
    let WriteAction::CreateTable { definition, .. } = &write.action else { return source };
    let fields = source.fields().iter().enumerate().map(|(index, field)| {
        // In Trino's dialect, every decimal has a scale.
        let has_key = |key| field.metadata().contains_key(key);
        let is_fixed = match definition.column_rules.get(index) {
            Some(Some(ColumnRule::FixedScale(is_fixed))) => *is_fixed,
            _ => [PARQUET_FIELD_ID_META_KEY, FIXED_SCALE_KEY, TYPE_KEY].into_iter().any(has_key),
        };
        match find_unscaled_type(field.data_type()).filter(|_| !is_fixed) {
            Some(data_type) => field.as_ref().clone().with_data_type(data_type),
            None => field.as_ref().clone(),
        }
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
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
