//! Follows the timestamps that a stage compares the columns of its leaves with, other than in a scan's range.
//!
//! A row between the old and the new value of a bound is removed with the old plan, and added with the new.

use std::iter::zip;
use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::Result;
use itertools::Itertools;
use shoal_planner::{PlanRef, TimeBound, replace_time_bounds, trace_leaf_column};

/// The bounds of one run. `L` identifies a leaf.
pub(super) struct MovingBounds<'a, L> {
    /// It returns `None` for a leaf whose rows are not followed.
    identify_leaf: &'a (dyn Fn(&PlanRef) -> Option<L> + Sync),
    /// A leaf and the index of its column.
    columns: Vec<(L, usize)>,
    /// The bound of each of `columns`.
    pub(super) values: Vec<i64>,
}

impl<'a, L: Copy + Ord> MovingBounds<'a, L> {
    pub(super) fn new(
        plan: &PlanRef,
        identify_leaf: &'a (dyn Fn(&PlanRef) -> Option<L> + Sync),
    ) -> Result<Self> {
        let mut bounds = Self { identify_leaf, columns: Vec::new(), values: Vec::new() };
        replace_time_bounds(plan, |bound| {
            if let Some(column) = bounds.trace_column(&bound) {
                bounds.columns.push(column);
                bounds.values.push(bound.value);
            }
            bound.value
        })?;
        Ok(bounds)
    }

    /// Returns `plan` without these bounds, and without those that it does not evaluate. The result is
    /// fit only for hashing.
    pub(super) fn remove_values(&self, plan: &PlanRef) -> Result<PlanRef> {
        replace_time_bounds(plan, |bound| {
            let is_fixed = bound.column.is_some() && self.trace_column(&bound).is_none();
            if is_fixed { bound.value } else { 0 }
        })
    }

    /// Returns `plan` with the `values` of a run whose plan differed in nothing else.
    pub(super) fn replace_values(&self, plan: &PlanRef, values: &[i64]) -> Result<PlanRef> {
        if values == self.values {
            return Ok(Arc::clone(plan));
        }
        let mut values = values.iter().copied();
        replace_time_bounds(plan, |bound| {
            self.trace_column(&bound).and_then(|_| values.next()).unwrap_or(bound.value)
        })
    }

    /// Returns the times in each column for which a comparison may differ from that with `earlier`.
    pub(super) fn list_changes(&self, earlier: &[i64]) -> Vec<((L, usize), RangeInclusive<i64>)> {
        let moves = zip(&self.columns, zip(earlier, &self.values)).filter(|(_, it)| it.0 != it.1);
        let ranges = moves.map(|(&column, (&old, &new))| (column, old.min(new), old.max(new)));
        let ranges =
            ranges.sorted().coalesce(|first, next| match first.0 == next.0 && next.1 <= first.2 {
                true => Ok((first.0, first.1, first.2.max(next.2))),
                false => Err((first, next)),
            });
        ranges.map(|(column, start, end)| (column, start..=end)).collect()
    }

    fn trace_column(&self, bound: &TimeBound) -> Option<(L, usize)> {
        let (leaf, index) = bound.column.and_then(|(plan, it)| trace_leaf_column(plan, it))?;
        Some(((self.identify_leaf)(leaf)?, index))
    }
}
