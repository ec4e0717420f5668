//! Conversion of rows to a record batch, one named column at a time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Decimal128Array, RecordBatch};
use arrow::datatypes::{Field, Schema};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

/// Defines a table's schema and fills its columns in one pass. A column's field ID is its index
/// plus one.
pub(super) struct BatchBuilder<'a, Row> {
    rows: &'a [Row],
    fields: Vec<Field>,
    columns: Vec<ArrayRef>,
}

impl<'a, Row> BatchBuilder<'a, Row> {
    pub(super) fn new(rows: &'a [Row]) -> Self {
        Self { rows, fields: Vec::new(), columns: Vec::new() }
    }

    pub(super) fn add_required<A, T>(self, name: &str, get_value: impl Fn(&Row) -> T) -> Self
    where
        A: Array + FromIterator<Option<T>> + 'static,
    {
        let column: A = self.rows.iter().map(|row| Some(get_value(row))).collect();
        self.add_column(name, false, Arc::new(column))
    }

    pub(super) fn add_optional<A, T>(
        self,
        name: &str,
        get_value: impl Fn(&Row) -> Option<T>,
    ) -> Self
    where
        A: Array + FromIterator<Option<T>> + 'static,
    {
        let column: A = self.rows.iter().map(get_value).collect();
        self.add_column(name, true, Arc::new(column))
    }

    /// Adds a nullable `decimal(12, 2)` column.
    pub(super) fn add_money(self, name: &str, get_cents: impl Fn(&Row) -> Option<i64>) -> Self {
        let cents: Decimal128Array =
            self.rows.iter().map(|row| get_cents(row).map(i128::from)).collect();
        let column = cents.with_precision_and_scale(12, 2).expect("decimal(12, 2) is a valid type");
        self.add_column(name, true, Arc::new(column))
    }

    pub(super) fn build_batch(self) -> RecordBatch {
        RecordBatch::try_new(Arc::new(Schema::new(self.fields)), self.columns)
            .expect("each field is derived from its column")
    }

    fn add_column(mut self, name: &str, is_nullable: bool, column: ArrayRef) -> Self {
        let mut field = Field::new(name, column.data_type().clone(), is_nullable);
        let field_id = self.fields.len() + 1;
        field.metadata_mut().insert(PARQUET_FIELD_ID_META_KEY.to_owned(), field_id.to_string());
        self.fields.push(field);
        self.columns.push(column);
        self
    }
}
