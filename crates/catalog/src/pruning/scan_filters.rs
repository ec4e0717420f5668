//! The forms in which a scan uses its filters to skip data. The plan applies them again.

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::Session;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr::PhysicalExprRef;
use shoal_functions::extreme_rows::ExtremeRows;

use super::implied_ranges::derive_ranges;
use super::struct_fields::flatten_fields;
use super::{PartitionFilter, ThresholdFinder};

pub(crate) struct ScanFilters {
    /// The filters and the ranges that they imply, over `schema`.
    pub conjuncts: Vec<Expr>,
    /// The scan's columns, and the fields of structs that the filters read.
    pub schema: Schema,
    pub extreme_rows: Option<ExtremeRows>,
    pub partition_filters: Vec<PartitionFilter>,
    /// For row groups, pages and rows.
    pub row_predicate: Option<PhysicalExprRef>,
}

impl ScanFilters {
    /// See [`PartitionFilter::new`] for `are_all_values_exact`.
    pub(crate) fn new(
        session: &dyn Session,
        filters: &[Expr],
        output_schema: &SchemaRef,
        are_all_values_exact: bool,
    ) -> Result<Self> {
        let extreme_rows = filters.iter().find_map(ExtremeRows::parse_filter);
        let filters = filters.iter().filter(|it| ExtremeRows::parse_filter(it).is_none());
        let filters = &Vec::from_iter(filters.cloned());
        let (mut conjuncts, schema) = flatten_fields(filters, output_schema);
        let mut computed = Vec::new();
        for filter in conjuncts.iter().filter(|filter| has_computation(filter)) {
            computed.extend(create_row_predicate(session, [filter], &schema)?);
        }
        let create_filter = |it| PartitionFilter::new(it, &schema, are_all_values_exact);
        let partition_filters = computed.iter().filter_map(create_filter).collect();
        let ranges = derive_ranges(computed, &schema);
        let row_predicate =
            create_row_predicate(session, ranges.iter().chain(filters), output_schema)?;
        conjuncts.extend(ranges);
        Ok(Self { conjuncts, schema, extreme_rows, partition_filters, row_predicate })
    }

    /// `schema` has the columns whose bounds are indexed.
    pub(crate) fn create_threshold_finder(&self, schema: &Schema) -> Option<ThresholdFinder> {
        ThresholdFinder::new(self.extreme_rows.as_ref()?, &self.conjuncts, schema)
    }
}

/// Returns whether `filter` does more than compare columns with constants.
fn has_computation(filter: &Expr) -> bool {
    let is_computation = |expr: &Expr| {
        Ok(match expr {
            Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) | Expr::Between(_) => false,
            Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => false,
            Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => false,
            Expr::BinaryExpr(BinaryExpr { op, right, .. }) => {
                op.negate().is_none() || right.as_literal().is_none()
            }
            _ => true,
        })
    };
    matches!(filter.exists(is_computation), Ok(true))
}

/// Combines the filters that a scan can evaluate on `schema` ahead of the plan's own filter.
pub(crate) fn create_row_predicate<'a>(
    session: &dyn Session,
    filters: impl IntoIterator<Item = &'a Expr>,
    schema: &Schema,
) -> Result<Option<PhysicalExprRef>> {
    let is_evaluable = |filter: &&Expr| {
        let is_subquery = |expr: &Expr| {
            Ok(matches!(expr, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)))
        };
        !filter.is_volatile()
            && ExtremeRows::parse_filter(filter).is_none()
            && matches!(filter.exists(is_subquery), Ok(false))
            && filter.column_refs().iter().all(|it| schema.index_of(&it.name).is_ok())
    };
    let Some(filter) = conjunction(filters.into_iter().filter(is_evaluable).cloned()) else {
        return Ok(None);
    };
    let filter = unnormalize_col(filter);
    session.create_physical_expr(filter, &DFSchema::try_from(schema.clone())?).map(Some)
}
