//! Lets the scan on one side of a join skip the data outside the other side's range of keys.
//!
//! IDs usually grow with time, so a filter on the time of one table also bounds the IDs that it joins.

use std::sync::Arc;

use datafusion::common::{Result, ScalarValue, Statistics};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_expr::{PhysicalExprRef, conjunction};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use shoal_core::TestSwitch;
use shoal_scan::TableScanExec;

use super::columns::{create_column, list_output_expressions};
use super::distribution::get_column_index;
use super::join::{Join, SIDES};
use crate::analysis::{has_limit, read_integer};
use crate::ordering::rebuild_plan;
use crate::{PlanRef, SplitOptions};

/// An integer column of a scan, with the bounds of its files.
struct ScanColumn<'a> {
    /// The filters and projections from a join's input down, and then the scan.
    path: Vec<&'a PlanRef>,
    index: usize,
    bounds: [ScalarValue; 2],
    statistics: Arc<Statistics>,
}

/// Returns the inputs of `join`. The scan of one may have gained a predicate.
pub(super) fn restrict_key_ranges(join: &Join, options: &SplitOptions) -> Result<[PlanRef; 2]> {
    // The bounds change with each commit, and an incremental state depends on the predicate.
    let is_enabled =
        !options.is_incremental && !join.matches_nulls() && !TestSwitch::NoPruning.is_enabled();
    let [left, right] = SIDES.map(|side| {
        let find_columns = |side| {
            join.get_keys(side)
                .into_iter()
                .map(move |key| ScanColumn::trace(join.get_input(side), &key))
        };
        let mut pairs = std::iter::zip(find_columns(side), find_columns(side.negate()))
            .filter_map(|(target, source)| target.zip(source));
        match pairs.find(|(target, source)| {
            source.measure_range() < target.measure_range().map(|range| range / 2)
        }) {
            Some((target, source)) if is_enabled && join.drops_unmatched_rows(side) => {
                target.restrict(source.bounds)
            }
            _ => Ok(Arc::clone(join.get_input(side))),
        }
    });
    Ok([left?, right?])
}

impl<'a> ScanColumn<'a> {
    fn trace(mut plan: &'a PlanRef, key: &PhysicalExprRef) -> Option<Self> {
        let (mut path, mut index) = (vec![plan], get_column_index(key)?);
        while !plan.is::<TableScanExec>() {
            index = get_column_index(
                &list_output_expressions(plan).filter(|_| !has_limit(plan))?[index],
            )?;
            plan = plan.children()[0];
            path.push(plan);
        }
        let statistics = StatisticsContext::new().compute_arc(plan, &StatisticsArgs::new()).ok()?;
        let column = &statistics.column_statistics[index];
        let bounds = [column.min_value.get_value()?.clone(), column.max_value.get_value()?.clone()];
        Some(Self { path, index, bounds, statistics }).filter(|it| it.measure_range().is_some())
    }

    fn measure_range(&self) -> Option<i64> {
        read_integer(&self.bounds[1])?
            .checked_sub(read_integer(&self.bounds[0])?)
            .filter(|&range| range >= 0)
    }

    fn restrict(mut self, bounds: [ScalarValue; 2]) -> Result<PlanRef> {
        let scan: &TableScanExec =
            self.path.pop().and_then(|it| it.downcast_ref()).expect("the path ends at a scan");
        let column = create_column(&scan.get_spec().schema, self.index);
        let limits =
            std::iter::zip([Operator::GtEq, Operator::LtEq], bounds).map(|(operator, bound)| {
                Arc::new(BinaryExpr::new(Arc::clone(&column), operator, lit(bound))) as _
            });
        let predicate = conjunction(scan.get_predicate().cloned().into_iter().chain(limits));
        let (spec, splits) = (Arc::clone(scan.get_spec()), scan.get_splits().to_vec());
        let scan = TableScanExec::new(
            spec,
            Some(predicate),
            splits,
            Arc::unwrap_or_clone(self.statistics),
        );
        self.path
            .iter()
            .try_rfold(Arc::new(scan) as _, |input, plan| rebuild_plan(plan, vec![input]))
    }
}
