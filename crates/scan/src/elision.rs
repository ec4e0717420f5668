//! Skips a column that only a filter reads, where statistics prove that all its rows pass.
//!
//! A dashboard's time range contains all but its first and last files. In the others, one value in
//! the range stands in for the time column, which is then neither fetched, decoded nor cached.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use parquet::file::statistics::Statistics;
use shoal_core::TestSwitch;
use shoal_vector::{CodedVector, Vector};

use crate::TableScanExec;
use crate::cache::CachedVectors;
use crate::conversion::Source;
use crate::decoder::list_segment_row_counts;
use crate::filter::parse_range;
use crate::projection::ProjectedColumn;
use crate::pruning::has_valid_bounds;
use crate::row_group::SelectedRowGroup;

/// For each column of a scan, the range of values that its consumer cannot tell apart, if any.
pub(crate) type ElidableRanges = Vec<Option<RangeInclusive<i128>>>;

/// Tells each scan in `plan` which of its columns the filter above it only compares with literals.
pub fn elide_filter_columns(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let rewrite_filter = |operator: Arc<dyn ExecutionPlan>| {
        if !TestSwitch::NoPruning.is_enabled()
            && let Some(filter) = operator.downcast_ref::<FilterExec>()
            && let Some(scan) = filter.input().downcast_ref::<TableScanExec>()
            && let Some(ranges) = find_elidable_ranges(filter, scan)
        {
            let scan = Arc::new(scan.with_elidable_ranges(ranges));
            let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
            return operator.replace_children(vec![scan], options).map(Transformed::yes);
        }
        Ok(Transformed::no(operator))
    };
    plan.transform_up(rewrite_filter).data()
}

fn find_elidable_ranges(filter: &FilterExec, scan: &TableScanExec) -> Option<ElidableRanges> {
    let spec = scan.get_spec();
    let mut ranges: ElidableRanges = vec![None; spec.schema.fields().len()];
    let mut read_indices = filter.projection().as_deref()?.to_vec();
    // The scan evaluates its own predicate on the same vectors.
    let predicates = scan.get_predicate().into_iter().chain([filter.predicate()]);
    for conjunct in predicates.flat_map(split_conjunction) {
        if let Some((operand, bounds)) = parse_range(conjunct, spec)
            && let Some(column) = operand.downcast_ref::<Column>()
        {
            let range = ranges[column.index()].get_or_insert(i128::MIN..=i128::MAX);
            *range = *range.start().max(bounds.start())..=*range.end().min(bounds.end());
        } else {
            read_indices.extend(collect_columns(conjunct).iter().map(Column::index));
        }
    }
    read_indices.into_iter().for_each(|index| ranges[index] = None);
    ranges.iter().any(Option::is_some).then_some(ranges)
}

/// Returns a stand-in for `column`, if its statistics prove that every value is in `range`.
pub(crate) fn create_stand_in(
    row_group: &SelectedRowGroup,
    column: &ProjectedColumn,
    range: &RangeInclusive<i128>,
) -> Option<CachedVectors> {
    let Source::File { column_index, file_field, .. } = &column.source else { return None };
    let (data_type, metadata) = (column.field.data_type(), row_group.get_metadata());
    let statistics = metadata.column(*column_index).statistics()?;
    let (min, max) = match statistics {
        Statistics::Int32(bounds) => (i64::from(*bounds.min_opt()?), i64::from(*bounds.max_opt()?)),
        Statistics::Int64(bounds) => (*bounds.min_opt()?, *bounds.max_opt()?),
        _ => return None,
    };
    let is_proven = file_field.data_type() == data_type
        && statistics.null_count_opt() == Some(0)
        && range.contains(&min.into())
        && range.contains(&max.into())
        && has_valid_bounds(row_group, *column_index);
    let repeat_min = |row_count| {
        CodedVector::repeat_integer(data_type.clone(), min, row_count).map(Vector::Coded)
    };
    let vectors = is_proven
        .then(|| list_segment_row_counts(metadata).map(repeat_min).collect::<Option<_>>())??;
    Some(CachedVectors { vectors, memory_bytes: 0 })
}
