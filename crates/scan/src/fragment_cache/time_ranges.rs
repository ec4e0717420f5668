//! Separates the time ranges of a scan, which move between refreshes, from its other conditions.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::physical_expr::expressions::{Literal, lit};
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;

use super::RowSetReader;
use crate::TableScanExec;
use crate::cache::compute_hash;
use crate::loader::SharedScan;
use crate::ranges::{
    ColumnRange, declare_ranges, parse_column_range, remove_deletes, remove_ranges,
};

/// The bound of a timestamp moves by less than this between two refreshes.
const MAX_STEP_SECONDS: i128 = 300;

/// Returns `fragment` without the deletes and the time ranges of its tasks' scan, and a reader of
/// the rows that those select. The plan has the original's output for the splits that it masks.
pub fn separate_row_sets(
    fragment: Arc<dyn ExecutionPlan>,
) -> Result<(Arc<dyn ExecutionPlan>, RowSetReader)> {
    let (mut reader, mut unread) = (None, Vec::new());
    declare_ranges(fragment.clone())?.apply(|operator| {
        let scan = operator.downcast_ref::<TableScanExec>();
        if let Some(scan) = scan.filter(|scan| scan.get_splits().is_empty()) {
            let (schema, mut ranges) =
                (scan.schema(), Vec::from_iter(&scan.get_shared_scan().ranges));
            ranges.retain(|range| is_time(schema.field(range.column_index).data_type()));
            reader = Some(RowSetReader::new(scan, &ranges)?);
            ranges.retain(|range| range.is_only_use);
            let bounds = i128::MIN..=i128::MAX;
            unread.extend(ranges.iter().map(|&it| ColumnRange { bounds: bounds.clone(), ..*it }));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let reader =
        reader.ok_or_else(|| internal_datafusion_err!("the fragment has no tasks' scan"))?;
    // A placeholder stands in for a column that only the removed ranges have read.
    let declare_unread = |operator: Arc<dyn ExecutionPlan>| {
        let scan = operator.downcast_ref::<TableScanExec>();
        let Some(scan) = scan.filter(|scan| scan.get_splits().is_empty()) else {
            return Ok(Transformed::no(operator));
        };
        let mut shared = SharedScan::new(scan.get_spec().clone(), scan.get_predicate().cloned());
        shared.ranges = unread.clone();
        Ok(Transformed::yes(Arc::new(scan.with_shared_scan(shared)) as _))
    };
    let fragment = remove_deletes(remove_ranges(fragment, is_time)?)?;
    Ok((fragment.transform_up(declare_unread).data()?, reader))
}

fn is_time(data_type: &DataType) -> bool {
    find_max_step(data_type).is_some()
}

/// Returns how far a bound of `data_type` moves between two refreshes, if it is a date or a timestamp.
pub(super) fn find_max_step(data_type: &DataType) -> Option<i128> {
    match data_type {
        DataType::Date32 => Some(1),
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(MAX_STEP_SECONDS * 1_000_000),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(MAX_STEP_SECONDS * 1_000_000_000),
        _ => None,
    }
}

impl TableScanExec {
    /// Returns this scan with `predicate`, which must read the same columns as its own.
    pub fn with_predicate(&self, predicate: Option<PhysicalExprRef>) -> Self {
        let mut shared = SharedScan::new(self.get_spec().clone(), predicate);
        shared.ranges = self.get_shared_scan().ranges.clone();
        self.with_shared_scan(shared)
    }

    /// Returns a hash of the table and of the predicate without its time ranges and other timestamps.
    /// Adds those to `time_bounds`, in units by which they move at most once between two refreshes.
    pub fn hash_fixed_conditions(&self, time_bounds: &mut Vec<i64>) -> u128 {
        let spec = self.get_spec();
        let mut conjuncts =
            Vec::from_iter(self.get_predicate().into_iter().flat_map(split_conjunction));
        conjuncts.retain(|conjunct| {
            let Some((index, range)) = parse_column_range(conjunct, spec) else { return true };
            let Some(step) = find_max_step(spec.schema.field(index).data_type()) else {
                return true;
            };
            let bounds = [range.start(), range.end()].map(|bound| i64::try_from(bound / step));
            time_bounds.extend(bounds.into_iter().flatten());
            false
        });
        let mut remove_timestamp = |expression: PhysicalExprRef| {
            let value = expression.downcast_ref::<Literal>().map(Literal::value);
            if let Some(
                value @ (ScalarValue::TimestampMicrosecond(Some(time), _)
                | ScalarValue::TimestampNanosecond(Some(time), _)),
            ) = value
            {
                time_bounds
                    .extend(find_max_step(&value.data_type()).map(|step| time / step as i64));
                return Ok(Transformed::yes(lit(ScalarValue::try_from(&value.data_type())?)));
            }
            Ok(Transformed::no(expression))
        };
        let conjuncts = conjuncts.into_iter().map(|conjunct| {
            let fixed = Arc::clone(conjunct).transform_up(&mut remove_timestamp).data();
            fixed.unwrap_or_else(|_| Arc::clone(conjunct))
        });
        compute_hash((&spec.table_name, Vec::from_iter(conjuncts)))
    }
}
