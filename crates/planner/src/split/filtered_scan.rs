//! A table scan with its filters and projections, in a form in which two can be compared.

use std::iter::zip;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::physical_expr::{PhysicalExprRef, conjunction_opt, split_conjunction};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use shoal_functions::fallibility::can_physical_expr_fail;
use shoal_scan::{Split, TableScanExec};

use super::columns::{
    create_column, inline_columns, list_columns, list_output_expressions, substitute_columns,
};
use crate::PlanRef;
use crate::analysis::{has_limit, has_volatile_expression};

/// The filters and projections at the root of a plan, as expressions on the columns of `source`.
pub(super) struct RowOperators<'a> {
    pub(super) source: &'a PlanRef,
    pub(super) conditions: Vec<PhysicalExprRef>,
    pub(super) outputs: Vec<PhysicalExprRef>,
}

impl<'a> RowOperators<'a> {
    /// Returns `None` if the operators cannot be merged into one filter and one projection.
    pub(super) fn from_plan(plan: &'a PlanRef) -> Option<Self> {
        let (mut operators, mut source) = (Vec::new(), plan);
        while let Some(outputs) = list_output_expressions(source) {
            (!has_limit(source) && !has_volatile_expression(source)).then_some(())?;
            operators.push((source, outputs));
            source = source.children()[0];
        }
        let schema = source.schema();
        let mut merged = Self { source, conditions: Vec::new(), outputs: list_columns(&schema) };
        for (operator, outputs) in operators.into_iter().rev() {
            if let Some(filter) = operator.downcast_ref::<FilterExec>() {
                let predicate = merged.inline_outputs(filter.predicate())?;
                // It would be evaluated for the rows that a lower filter drops.
                if !merged.conditions.is_empty() && can_physical_expr_fail(&predicate, &schema) {
                    return None;
                }
                merged.conditions.extend(split_conjunction(&predicate).into_iter().cloned());
            }
            merged.outputs =
                outputs.iter().map(|it| merged.inline_outputs(it)).collect::<Option<_>>()?;
        }
        Some(merged)
    }

    /// Converts an `expression` on the outputs to one on the columns of the source.
    pub(super) fn inline_outputs(&self, expression: &PhysicalExprRef) -> Option<PhysicalExprRef> {
        inline_columns(Arc::clone(expression), &self.outputs)
    }

    /// If both sources scan the same rows and that of `self` has all columns of the other, returns
    /// those columns. Two snapshots of a table have the same name, so the files are compared.
    pub(super) fn map_scan_columns(&self, other: &Self) -> Option<Vec<PhysicalExprRef>> {
        let [scan, other_scan] = [self, other].map(|it| it.source.downcast_ref::<TableScanExec>());
        let (scan, other_scan) = scan.zip(other_scan)?;
        let is_same_split = |(left, right): (&Split, &Split)| {
            (&left.url, left.generation, &left.e_tag, &left.range, &left.deletes)
                == (&right.url, right.generation, &right.e_tag, &right.range, &right.deletes)
        };
        let (spec, other_spec) = (scan.get_spec(), other_scan.get_spec());
        let has_same_rows = !scan.has_hidden_rows()
            && !other_scan.has_hidden_rows()
            && spec.table_name == other_spec.table_name
            && spec.delete_groups == other_spec.delete_groups
            && scan.get_splits().len() == other_scan.get_splits().len()
            && zip(scan.get_splits(), other_scan.get_splits()).all(is_same_split);
        let find_column = |field| {
            let index = spec.schema.fields().iter().position(|it| it == field)?;
            Some(create_column(&spec.schema, index))
        };
        has_same_rows.then(|| other_spec.schema.fields().iter().map(find_column).collect())?
    }

    /// Returns the scan of `self` with the predicate of the scan of `other`. `columns` is the result of
    /// [`Self::map_scan_columns`].
    pub(super) fn replace_scan_predicate(
        &self,
        other: &Self,
        columns: &[PhysicalExprRef],
    ) -> Result<PlanRef> {
        let [scan, other_scan] = [self, other]
            .map(|it| it.source.downcast_ref::<TableScanExec>().expect("both sources are scans"));
        let predicate = other_scan.get_predicate().cloned();
        let predicate = predicate.map(|it| substitute_columns(it, columns)).transpose()?;
        let statistics =
            StatisticsContext::new().compute_arc(self.source, &StatisticsArgs::new())?;
        let (spec, splits) = (Arc::clone(scan.get_spec()), scan.get_splits().to_vec());
        let replaced =
            TableScanExec::new(spec, predicate, splits, Arc::unwrap_or_clone(statistics));
        Ok(Arc::new(replaced.with_table_file_count(scan.get_table_file_count())))
    }
}

/// Returns the rows of `input` that meet all `conditions`.
pub(super) fn filter_rows(
    input: PlanRef,
    conditions: impl IntoIterator<Item = PhysicalExprRef>,
) -> Result<PlanRef> {
    match conjunction_opt(conditions) {
        Some(predicate) => Ok(Arc::new(FilterExec::try_new(predicate, input)?)),
        None => Ok(input),
    }
}

/// Projects `outputs` under the names of the fields of `schema`.
pub(super) fn project_to_schema(
    input: PlanRef,
    outputs: Vec<PhysicalExprRef>,
    schema: &Schema,
) -> Result<PlanRef> {
    let names = schema.fields().iter().map(|field| field.name().clone());
    Ok(Arc::new(ProjectionExec::try_new(zip(outputs, names), input)?))
}

/// Returns whether a sort, `min`, `max` and a comparison agree on the values of `data_type`.
pub(super) fn has_exact_order(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date32, Decimal128, Timestamp};
    data_type.is_integer()
        || data_type.is_string()
        || matches!(data_type, Boolean | Date32 | Decimal128(..) | Timestamp(..))
}
