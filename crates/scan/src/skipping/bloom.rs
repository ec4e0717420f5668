//! Tests the values of `=` and `IN` against Parquet's Bloom filters.

use datafusion::common::ScalarValue;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use parquet::basic::Type as PhysicalType;
use parquet::bloom_filter::Sbbf;

use super::Indexes;
use crate::error::run_decoder;
use crate::loader::SharedScan;

impl SharedScan {
    /// Returns the columns that the predicate confines to a list of values.
    pub(super) fn list_value_lists(&self) -> impl Iterator<Item = &LiteralGuarantee> {
        let guarantees = self.get_pruning_predicate().map_or(&[][..], |it| it.literal_guarantees());
        guarantees.iter().filter(|it| it.guarantee == Guarantee::In)
    }
}

impl Indexes<'_> {
    /// Returns whether the row group may have a row that passes the predicate of `scan`.
    pub(super) async fn check_bloom_filters(&self, scan: &SharedScan) -> bool {
        for values in Vec::from_iter(scan.list_value_lists()) {
            if self.check_bloom_filter(scan, values).await == Some(false) {
                return false;
            }
        }
        true
    }

    async fn check_bloom_filter(
        &self,
        scan: &SharedScan,
        values: &LiteralGuarantee,
    ) -> Option<bool> {
        let column = &self.row_group.projection.columns
            [scan.spec.schema.index_of(&values.column.name).ok()?];
        let chunk = self.row_group.get_metadata().column(column.find_unconverted_index()?);
        let encoded =
            self.read_index(chunk.bloom_filter_offset(), chunk.bloom_filter_length()).await?;
        let check_values = || {
            let filter = Sbbf::from_bytes(&encoded)?;
            Ok(values.literals.iter().any(|value| {
                value.data_type() != *column.field.data_type()
                    || may_contain(&filter, chunk.column_type(), value)
            }))
        };
        run_decoder(&self.split.url, check_values).ok()
    }
}

/// A filter hashes the stored bytes, so it is used only where equal values have equal bytes.
fn may_contain(filter: &Sbbf, physical_type: PhysicalType, value: &ScalarValue) -> bool {
    use {PhysicalType::*, ScalarValue::*};
    match (physical_type, value) {
        (INT32, Int32(Some(value)) | Date32(Some(value))) => filter.check(value),
        (INT64, Int64(Some(value)) | TimestampMicrosecond(Some(value), _)) => filter.check(value),
        (BYTE_ARRAY, Utf8View(Some(text))) => filter.check(text.as_bytes()),
        (BYTE_ARRAY, BinaryView(Some(bytes)))
        | (FIXED_LEN_BYTE_ARRAY, FixedSizeBinary(_, Some(bytes))) => filter.check(&bytes[..]),
        _ => true,
    }
}
